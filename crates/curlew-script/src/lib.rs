//! Runs one procedure against one transaction: as compiled code if possible, and otherwise in the QuickJS sandbox.
//!
//! An [`Interpreter`] loads a bundle once, snapshots the engine's memory, and restores that snapshot after every
//! call. Each call therefore starts from the state that the bundle's top level left, on every node.
//!
//! A call always returns on the thread that made it, at most 100 ms after its time limit, even if the engine crashes or
//! cannot be interrupted. It runs on a stack of its own, so any thread that Rust started can run an interpreter.
//!
//! The first interpreter starts a timer thread, and installs handlers for `SIGURG` and the signals of faults. They track
//! writes to the snapshot, abandon the engine, and pass other faults to the previous handlers. A handler installed later
//! must do the same. In a debugger, pass the faults on (`handle SIGSEGV nostop noprint pass`).

mod application;
mod bindings;
mod call;
mod callbacks;
mod compiled;
mod convert;
mod cryptography;
mod database;
mod decode;
mod engine;
mod engines;
mod failure;
mod host;
mod interpreter;
mod invocation;
mod natives;
mod redaction;
mod rows;
mod source_map;
mod test_file;
mod top_level_budget;
mod web;

pub use compiled::{
    CallKind, Comparison, Compiler, FunctionKind, FunctionReport, RunCounts, SampledCall, is_panic_contained,
};
pub use engine::{
    limit_call_memory, mark_executor_thread, mark_query_thread, read_running_time, run_with_memory_priority,
    set_crash_handler,
};
pub use host::{Host, LogLevel};
pub use interpreter::Interpreter;
pub use invocation::CallContext;
pub use test_file::{TestBackend, TestFile};
pub use top_level_budget::TopLevelBudget;
