//! Authenticated, encrypted TCP connections between nodes, and from gateways to nodes.
//!
//! [`PeerTransport`] owns a node's peer port. It keeps a connection for each [`Lane`] to each peer, and may lose
//! messages, as Raft permits. A gateway link is one [`Connection`], which closes instead of losing one.

mod config;
mod connection;
mod error;
mod exit_watch;
mod handshake;
mod lane;
mod listener;
#[cfg(feature = "oracles")]
pub mod oracles;
mod peers;
mod polled;
mod poller;
mod purpose;
mod record;
mod sender;
mod sessions;
#[cfg(test)]
pub(crate) mod test_node;

pub use self::config::TransportConfig;
pub use self::connection::Connection;
pub use self::error::{MAX_MESSAGE_BYTES, SendError, TransportError};
pub use self::lane::Lane;
pub use self::peers::{PeerTransport, TransportHandler};
pub use self::polled::PolledConnection;
pub use self::poller::ConnectionPoller;
pub use self::purpose::Purpose;
pub use self::sender::{MessageSender, OutgoingMessage};
pub use self::sessions::OpenSessions;

/// Opens a gateway link to the node whose peer port is at `address`. It blocks until the handshake ends.
pub fn dial_gateway_link(config: &TransportConfig, address: &str) -> Result<Connection, TransportError> {
    let purpose =
        if config.secret.is_gateway_credential() { Purpose::RestrictedLink } else { Purpose::GatewayLink };
    Connection::start(config, handshake::dial(config, address, purpose, None)?)
}

/// Like [`dial_gateway_link`], for a connection of [`Purpose::TokenChecks`].
pub fn dial_token_checks(config: &TransportConfig, address: &str) -> Result<Connection, TransportError> {
    Connection::start(config, handshake::dial(config, address, Purpose::TokenChecks, None)?)
}

/// Like [`dial_gateway_link`], for a connection of [`Purpose::RelayedLink`].
pub fn dial_relayed_link(config: &TransportConfig, address: &str) -> Result<Connection, TransportError> {
    Connection::start(config, handshake::dial(config, address, Purpose::RelayedLink, None)?)
}
