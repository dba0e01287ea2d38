//! The binding to QuickJS. It holds all of the crate's unsafe code, and offers a safe API to the rest.
//!
//! All of a runtime's state lives in one [`memory::Memory`]. After the application has loaded, that memory is
//! snapshotted, and every call ends by restoring it. `journal/call-isolation.md` compares the alternatives.
//!
//! The engine's code runs on a stack of its own, and is abandoned if it crashes or does not stop at a limit. See
//! [`containment`] and `journal/engine-containment.md`.

#![allow(unsafe_code)]

mod allocator;
mod arenas;
mod budget;
mod callbacks;
mod containment;
mod layout;
mod memory;
mod object;
mod runtime;
mod shared_memory;
mod signals;
mod timer;
mod value;

pub(crate) use budget::Limit;
pub(crate) use callbacks::{Arguments, Natives, ResultUse};
pub(crate) use object::Template;
pub(crate) use runtime::{Atom, Pinned, Runtime, Scope};
pub use shared_memory::{
    limit_call_memory, mark_executor_thread, mark_query_thread, run_with_memory_priority,
};
pub use signals::set_crash_handler;
pub use timer::read_running_time;
pub(crate) use value::{Kind, Thrown, Value};
