//! What a connection is for, and the keys that follow from that.

use curlew_types::ClusterSecret;

use super::lane::{CONNECTION_COUNT, ConnectionIndex};

/// What a connection carries, which decides the key that opens it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// The messages of another node.
    Peer(ConnectionIndex),
    /// The link of a gateway that has the cluster secret.
    GatewayLink,
    /// The link of a gateway that has only a gateway credential.
    RestrictedLink,
    /// The tokens that such a gateway needs verified.
    TokenChecks,
    /// A gateway's link that another node relays.
    RelayedLink,
    /// Nothing: its close tells the dialing node that the acceptor's process has died.
    ExitWatch,
}

impl Purpose {
    pub(super) fn list_all() -> impl Iterator<Item = Self> {
        let peer_purposes = (0..CONNECTION_COUNT).map(|index| Self::Peer(ConnectionIndex(index)));
        peer_purposes.chain([
            Self::GatewayLink,
            Self::RestrictedLink,
            Self::TokenChecks,
            Self::RelayedLink,
            Self::ExitWatch,
        ])
    }

    /// Returns the last byte of the dialer's preamble.
    pub(super) fn get_code(self) -> u8 {
        match self {
            Self::Peer(ConnectionIndex(index @ 0..2)) => index as u8 + 1,
            Self::Peer(ConnectionIndex(index)) => index as u8 + 16,
            Self::GatewayLink => 3,
            Self::RestrictedLink => 4,
            Self::TokenChecks => 5,
            Self::RelayedLink => 6,
            Self::ExitWatch => 7,
        }
    }

    /// Returns the keys that `secret` accepts for this purpose. A dialer tries them in order.
    pub(super) fn derive_keys(self, secret: &ClusterSecret) -> Vec<[u8; 32]> {
        match self {
            Self::Peer(_) | Self::RelayedLink | Self::ExitWatch => {
                secret.derive_accepted_keys("peer connection")
            }
            Self::GatewayLink => secret.derive_accepted_keys("gateway link"),
            Self::RestrictedLink | Self::TokenChecks => {
                secret.to_gateway_credential().derive_accepted_keys("restricted gateway")
            }
        }
    }
}
