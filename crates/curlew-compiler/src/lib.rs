//! Compiles an application's functions to a register IR, and interprets that without QuickJS.
//!
//! The input is a dump of QuickJS's heap after the bundle's top level. [`Program::compile`] copies its values
//! (`import.rs`) and translates its bytecode (`translate/`). A [`Machine`] runs the result (`vm/`, `builtins/`, `host/`).
//!
//! Every instruction and builtin either does exactly what QuickJS would, or ends the call with a [`BailOut`].
//! `docs/guide/compiler.md` describes the design.

mod builtins;
mod coverage;
mod dump;
mod exit;
mod heap;
mod host;
mod import;
mod intrinsics;
mod ir;
mod machine;
mod matcher;
mod program;
mod translate;
mod value;
mod vm;

pub use coverage::Obstacle;
pub use exit::BailOut;
pub use host::{Invocation, Role, create_generator, descriptions};
pub use intrinsics::create_root_script;
pub use machine::Machine;
pub use program::{EntryPoint, Export, Program};
