//! Live queries.

pub mod harness;
mod http;
pub mod model;
mod random_faults;
mod scenarios;
