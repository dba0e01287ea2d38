//! The settings of one node.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use curlew_types::{ClusterVersion, NodeName};

/// The settings of one node.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node's name.
    pub name: NodeName,
    /// The `--peers` list, with this node in it. An address here overrides the membership's.
    pub peers: BTreeMap<NodeName, String>,
    /// The data directory last served under settings that have nothing in common with these, so it may be another cluster's.
    pub has_foreign_settings: bool,
    /// The source of Raft ids, boot ids and epochs. **It must differ at every start of every node.**
    pub seed: u64,
    /// The timers.
    pub timeouts: Timeouts,
    /// The `--leader-priority`. Among the voters that are about as fast, one with the highest leads.
    pub leader_priority: u32,
    /// The newest cluster version that this node's release supports.
    pub max_cluster_version: ClusterVersion,
    /// Lets `member readmit` count the records that the cluster lacks.
    pub read_seq_range: ReadSeqRange,
}

/// Returns the first and the last sequence number of the records in an entry's data.
pub type ReadSeqRange = fn(&Bytes) -> Option<(u64, u64)>;

/// The timers of one node. All nodes of a cluster should use the same values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// How often a leader sends heartbeats. At most a third of `min_election`.
    pub heartbeat: Duration,
    /// The silence after which the first follower campaigns.
    pub min_election: Duration,
    /// The silence by which every follower has campaigned.
    pub max_election: Duration,
    /// How long a restarted node that reaches a majority waits for a leader to confirm it.
    pub quarantine: Duration,
    /// How long a write or a committed entry may be pending before a leader hands over.
    pub stall: Duration,
    /// How long an admin operation may take.
    pub admin: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self::with_election_timeout(Duration::from_millis(100))
    }
}

impl Timeouts {
    /// Returns the default timers, with those of elections scaled to `min_election`.
    pub fn with_election_timeout(min_election: Duration) -> Self {
        Self {
            heartbeat: (min_election / 5).min(Duration::from_millis(100)),
            min_election,
            max_election: min_election * 2,
            quarantine: Duration::from_secs(3).max(min_election * 6),
            stall: Duration::from_secs(1),
            admin: Duration::from_secs(10),
        }
    }
}
