//! The checks of a history that depend on no application. The benchmark and the simulator share them.
//!
//! Each supplies the committed order: the simulator reads it from the log, and the benchmark rebuilds it from
//! what clients saw.

mod stream;
mod violations;

pub use stream::{GapCoverage, StreamChecker, StreamEvent};
pub use violations::{ViolationKind, Violations};
