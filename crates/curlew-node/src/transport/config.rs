//! The transport's settings.

use std::time::Duration;

use curlew_gateway::DescriptorRange;
use curlew_types::{ClusterSecret, NodeName, VersionRange};

use super::sessions::OpenSessions;

/// Anyone can open a pending handshake, so they get at most one of this many descriptors. That is less than what
/// clients leave to the peer port.
const DESCRIPTORS_PER_HANDSHAKE: usize = 16;

/// The identity and limits of one end of a connection.
#[derive(Clone)]
pub struct TransportConfig {
    /// The name of this node or gateway.
    pub name: NodeName,
    /// The `HOST:PORT` of this node's peer port, which its peers learn. A gateway has none.
    pub advertised_address: Option<String>,
    /// The cluster versions that this end supports.
    pub versions: VersionRange,
    /// The secret from which the keys are derived.
    pub secret: ClusterSecret,
    /// The connections that were opened with `secret`.
    pub open_sessions: OpenSessions,
    /// The unsent bytes of one connection. An empty queue accepts a message of any permitted size.
    pub max_queue_bytes: usize,
    /// The time for opening a TCP connection, and again for the handshake.
    pub handshake_timeout: Duration,
    /// The time after which an idle connection sends a keepalive.
    pub keepalive_interval: Duration,
    /// The time without any received byte after which a connection is closed.
    pub idle_timeout: Duration,
    /// The number of accepted connections in their handshake. One more closes the oldest.
    pub max_pending_handshakes: usize,
}

impl TransportConfig {
    /// Returns the default configuration for the node or gateway called `name`.
    pub fn new(name: NodeName, secret: ClusterSecret) -> Self {
        Self {
            name,
            advertised_address: None,
            versions: VersionRange::SUPPORTED,
            secret,
            open_sessions: OpenSessions::default(),
            max_queue_bytes: 64 << 20,
            handshake_timeout: Duration::from_secs(2),
            keepalive_interval: Duration::from_millis(500),
            idle_timeout: Duration::from_secs(3),
            max_pending_handshakes: (DescriptorRange::for_peers().end / DESCRIPTORS_PER_HANDSHAKE)
                .clamp(1, 256),
        }
    }
}
