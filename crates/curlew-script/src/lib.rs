//! The QuickJS sandbox that runs one procedure against one transaction.
//!
//! An [`Interpreter`] loads a bundle once, snapshots the engine's memory, and restores that snapshot after every
//! call. Each call therefore starts from the state that the bundle's top level left, on every node.
//!
//! The first interpreter installs handlers for `SIGSEGV` and `SIGBUS`, which track writes to the snapshot and
//! pass other faults to the previous handlers. A handler installed later must do the same. In a debugger, pass
//! these signals on (`handle SIGSEGV nostop noprint pass`).

mod application;
mod bindings;
mod call;
mod convert;
mod database;
mod decode;
mod engine;
mod failure;
mod host;
mod interpreter;
mod options;
mod source_map;
mod test_file;

pub use host::{Host, LogLevel};
pub use interpreter::{CallContext, Interpreter, THREAD_STACK_BYTES};
pub use test_file::{TestBackend, TestFile};
