//! The link messages by which each shard of a gateway tells the leader which subjects are connected to it.

use std::sync::Arc;

use curlew_types::{Auth, Catalog, Name, Presence};
use serde::{Deserialize, Serialize};

/// The changes in one [`PresenceReport`]. A node may have to verify the token of each.
pub const MAX_CHANGES_PER_REPORT: usize = 512;

/// What the leader wants reported. It follows each of its statuses while the application declares a presence.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PresenceRequest {
    /// A random number that changes whenever the leader starts anew, and so needs the full lists.
    pub generation: u64,
    /// The declarations, with their export names.
    pub presences: Vec<(Name, Presence)>,
}

impl PresenceRequest {
    /// Creates the request for the presences of `catalog`.
    pub fn new(generation: u64, catalog: &Catalog) -> Self {
        let presences = catalog.list_presences().map(|(name, presence)| (name.clone(), presence.clone()));
        Self { generation, presences: presences.collect() }
    }
}

/// Names one list of a shard. Its next list replaces it, on whichever link that arrives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListId {
    /// A random number.
    pub shard_id: u64,
    /// It grows with each list that the shard starts.
    pub number: u64,
}

/// The next changes of a list, which starts empty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PresenceReport {
    /// That of the request.
    pub generation: u64,
    /// The list.
    pub list: ListId,
    /// Each with the index of its declaration in the request.
    pub changes: Vec<(u8, PresenceChange)>,
    /// The age of the oldest change that did not fit into this report. The leader extends grace periods by that.
    #[serde(default)]
    pub backlog_ms: u64,
}

/// One change of a list.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PresenceChange {
    /// This identity's subject has a connection.
    Connected(Arc<Auth>),
    /// The subject's last connection has ended.
    Disconnected(Arc<str>),
    /// The same, but the gateway ended it for a reason of its own, so the client is about to reconnect.
    Evicted(Arc<str>),
    /// A node's replacement for a `Connected` whose token it cannot verify yet. It extends an online subject's grace period,
    /// and has no effect on an offline one.
    Unverified(Arc<str>),
}
