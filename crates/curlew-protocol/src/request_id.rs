//! The id that requests of every kind have on a link.

/// Matches a response to its request. The gateway chooses it, uniquely within the link.
pub type RequestId = u64;
