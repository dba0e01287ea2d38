//! Shares the process's descriptors between clients, the peer port and files.
//!
//! The kernel gives each new descriptor the lowest free number. So sockets that are kept only below some number
//! leave all higher numbers to others, however many descriptors those others already hold.

use std::os::fd::{AsFd, AsRawFd};

use rustix::process::{Resource, getrlimit};

/// The descriptors that clients never get, unless that is over a quarter of the limit.
const MAX_RESERVED_COUNT: usize = 512;
/// The part of the reserve that only files get is a quarter of it, and at least this many or half of it.
const MIN_FILE_COUNT: usize = 32;

/// The descriptors that one kind of socket may have.
#[derive(Clone, Copy, Debug)]
pub struct DescriptorRange {
    /// The lowest number that is not in the range.
    pub end: usize,
}

/// Returns the limit on descriptors, and how many of them clients never get.
fn read_limit() -> (usize, usize) {
    let limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize);
    (limit, MAX_RESERVED_COUNT.min(limit / 4))
}

impl DescriptorRange {
    /// Returns the range of clients' connections.
    pub fn for_clients() -> Self {
        let (limit, reserved_count) = read_limit();
        Self { end: limit - reserved_count }
    }

    /// Returns the range of the connections between nodes and gateways, which includes that of clients.
    pub fn for_peers() -> Self {
        let (limit, reserved_count) = read_limit();
        Self { end: limit - (reserved_count / 4).max(MIN_FILE_COUNT).min(reserved_count / 2) }
    }

    /// Returns whether the descriptor of `socket` is in the range.
    pub fn contains(self, socket: &impl AsFd) -> bool {
        (socket.as_fd().as_raw_fd() as usize) < self.end
    }

    /// Returns whether the range has a free descriptor, which it finds by duplicating `socket`.
    pub(crate) fn has_free_descriptor(self, socket: &impl AsFd) -> bool {
        socket.as_fd().try_clone_to_owned().is_ok_and(|duplicate| self.contains(&duplicate))
    }
}
