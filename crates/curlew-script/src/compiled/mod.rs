//! Compiled code as an engine: compiling a bundle once for all threads, running it, and checking it against QuickJS.

mod comparison;
mod compiler;
mod explanation;
mod runner;

use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind};

pub use comparison::{CallKind, Comparison, SampledCall};
pub(crate) use compiler::{CompileResult, MAX_LOADED_BUNDLES, RunCounters};
pub use compiler::{Compiler, RunCounts};
pub(crate) use explanation::explain_program;
pub use explanation::{FunctionKind, FunctionReport};
pub(crate) use runner::CompiledEngine;

thread_local! {
    static IS_PANIC_CONTAINED: Cell<bool> = const { Cell::new(false) };
}

/// Returns whether a panic on this thread only selects QuickJS. A panic hook must then not stop the process.
pub fn is_panic_contained() -> bool {
    IS_PANIC_CONTAINED.get()
}

/// Returns `None` if `run` panics.
fn contain_panic<T>(run: impl FnOnce() -> T) -> Option<T> {
    IS_PANIC_CONTAINED.set(true);
    let result = catch_unwind(AssertUnwindSafe(run)).ok();
    IS_PANIC_CONTAINED.set(false);
    result
}
