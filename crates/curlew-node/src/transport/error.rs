//! The errors of connections and of sending.

use std::io;

use curlew_types::{NodeName, VersionRange};

/// The size of one message.
pub const MAX_MESSAGE_BYTES: usize = 64 << 20;

/// Why a connection could not be opened, or has ended.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    /// The other end does not speak this protocol.
    #[error("the other end does not speak Curlew's peer protocol; check that the address is a peer port")]
    UnknownProtocol,
    /// The other end speaks another version of this protocol.
    #[error(
        "the other end speaks peer protocol version {version}, but this build speaks only version {supported_version}"
    )]
    UnknownVersion {
        /// The other end's version.
        version: u16,
        /// This build's version.
        supported_version: u16,
    },
    /// The two ends support no common cluster version.
    #[error(
        "the other end supports cluster version {remote}, but this build supports only version {local}; run the same release on both"
    )]
    NoCommonVersion {
        /// The other end's versions.
        remote: VersionRange,
        /// This end's versions.
        local: VersionRange,
    },
    /// The handshake or a record failed authentication.
    #[error("authentication failed: the two ends have different cluster secrets, or the data was altered")]
    AuthenticationFailed,
    /// The address belongs to another node than the dialer expected.
    #[error("expected node {expected:?} at the address, but found node {actual:?}")]
    WrongNode {
        /// The name that the dialer has for the address.
        expected: NodeName,
        /// The name of the node at the address.
        actual: NodeName,
    },
    /// The other end announced a message above [`MAX_MESSAGE_BYTES`].
    #[error("the other end sent a message of {0} bytes, but the limit is {MAX_MESSAGE_BYTES}")]
    MessageTooLarge(usize),
    /// A holder of the gateway credential announced a larger message than any gateway sends.
    #[error("the other end sent a request of {length} bytes, but the limit is {max_length}")]
    RequestTooLarge {
        /// The announced length.
        length: usize,
        /// The limit.
        max_length: usize,
    },
    /// A message could not be queued, so this end closed the gateway link.
    #[error("the link was closed because {0}")]
    SendFailed(SendError),
    /// The handshake timeout or the idle timeout passed.
    #[error("the connection timed out")]
    TimedOut,
    /// One of the two ends closed the connection.
    #[error("the connection was closed")]
    Closed,
    /// Name resolution or a socket operation failed.
    #[error(transparent)]
    Io(io::Error),
}

impl From<io::Error> for TransportError {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::WouldBlock | io::ErrorKind::TimedOut => Self::TimedOut,
            io::ErrorKind::UnexpectedEof | io::ErrorKind::ConnectionReset | io::ErrorKind::BrokenPipe => {
                Self::Closed
            }
            _ => Self::Io(error),
        }
    }
}

impl From<snow::Error> for TransportError {
    fn from(_: snow::Error) -> Self {
        Self::AuthenticationFailed
    }
}

/// Why a message was dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SendError {
    /// There is no open connection.
    #[error("there is no open connection")]
    Disconnected,
    /// The message does not fit into the connection's queue.
    #[error("the send queue is full")]
    QueueFull,
    /// The message is above [`MAX_MESSAGE_BYTES`].
    #[error("a message has {0} bytes, but the limit is {MAX_MESSAGE_BYTES}")]
    MessageTooLarge(usize),
}
