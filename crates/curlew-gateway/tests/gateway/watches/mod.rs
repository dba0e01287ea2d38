//! Live queries.

mod harness;
mod http;
pub mod model;
mod random_faults;
mod scenarios;
