//! One node's process: threads, the real disk and the peer transport around a replica.

pub mod disk;
pub mod transport;
