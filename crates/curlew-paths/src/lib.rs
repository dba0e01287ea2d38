//! The rules that leaders and gateways share when they route around a slow machine.
//!
//! A path is compared with other paths and never with a constant, so a distant region or a busy cluster moves nothing.

mod backoff;
mod delay;
mod loss;

pub use backoff::{Backoff, Penalty};
pub use delay::{Delay, Evidence, is_clearly_slower, is_within_margin};
pub use loss::{LossMeter, SegmentCounts};
