//! Reserves loopback ports for servers that are killed and restarted.

use std::net::{Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;

use crate::LaunchError;
use crate::error::IoContext;

/// Below the ephemeral ports of Linux and macOS, so no outgoing connection takes a stopped server's port.
const PORT_RANGE: Range<u16> = 10_000..32_768;
const MAX_ATTEMPTS: usize = 1_000;

/// A TCP port that no other launcher, in any process, uses while this value lives.
#[derive(Debug)]
pub struct ReservedPort {
    address: SocketAddr,
    /// The UDP port of the same number is the lock. The kernel releases it when its holder dies.
    _lock: UdpSocket,
}

impl ReservedPort {
    /// Reserves `port`, if nothing listens on it.
    pub fn reserve(port: u16) -> Result<Self, LaunchError> {
        let address = SocketAddr::from((Ipv4Addr::LOCALHOST, port));
        UdpSocket::bind(address)
            .and_then(|lock| TcpListener::bind(address).map(|_| Self { address, _lock: lock }))
            .describe_action(|| format!("reserve {address}"))
    }

    /// Reserves a random free port.
    pub fn reserve_any() -> Result<Self, LaunchError> {
        let reserve_random = || Self::reserve(rand::random_range(PORT_RANGE));
        (1..MAX_ATTEMPTS).find_map(|_| reserve_random().ok()).map_or_else(reserve_random, Ok)
    }

    /// Returns the loopback address with this port.
    pub fn address(&self) -> SocketAddr {
        self.address
    }
}
