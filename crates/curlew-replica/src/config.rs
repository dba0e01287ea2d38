//! The settings of one replica.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_consensus::Timeouts;
use curlew_state::{SizeLimit, StateConfig};
use curlew_storage::{CheckpointConfig, WalConfig};
use curlew_types::{NodeName, Release};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use xxhash_rust::xxh3::xxh3_64;

/// The default of [`ReplicaConfig::log_memory_bytes`].
pub const LOG_MEMORY_BYTES: u64 = 256 << 20;

/// The settings of one replica.
#[derive(Clone, Debug)]
pub struct ReplicaConfig {
    /// The node's name.
    pub name: NodeName,
    /// The release that the node reports.
    pub release: Release,
    /// The node's `--zone`.
    pub zone: Option<Arc<str>>,
    /// The node's `--leader-priority`.
    pub leader_priority: u32,
    /// The `--peers` list, with this node in it.
    pub peers: BTreeMap<NodeName, String>,
    /// See [`curlew_consensus::Config::has_foreign_settings`].
    pub has_foreign_settings: bool,
    /// The URL for clients that the node reports to the other members.
    pub client_url: Option<String>,
    /// Seeds everything that the replica draws. It must be secret, and differ at every start.
    pub seed: [u8; 32],
    /// The timers of consensus.
    pub timeouts: Timeouts,
    /// The size of the log that is kept although a checkpoint covers it.
    pub log_retention_bytes: u64,
    /// The age at which records leave the log, however small it is.
    pub log_retention_time: Duration,
    /// The size of the newest log that stays in memory. The rest is only on disk.
    pub log_memory_bytes: u64,
    /// The rate at which a checkpoint reads the state.
    pub checkpoint_bytes_per_s: u64,
    /// The sizes of the log's files.
    pub wal: WalConfig,
    /// The sizes of a checkpoint's files.
    pub checkpoint: CheckpointConfig,
    /// The limits that a new epoch starts with. They must be the same on every node.
    pub state: StateConfig,
    /// The size limit that this node can hold. The cluster takes the least of its voters'.
    pub size_limit: SizeLimit,
    /// The number of queries that run at once.
    pub query_worker_count: usize,
    /// The node's interpreters, each of which holds a copy of the bundle's top level.
    pub interpreter_count: usize,
    /// The memory for live queries, and the same again for the verdicts of rooms' access functions.
    pub max_watch_bytes: usize,
    /// The memory for the rooms that links subscribe to.
    pub max_subscription_bytes: usize,
}

impl ReplicaConfig {
    /// Returns the default settings.
    pub fn new(name: NodeName, peers: BTreeMap<NodeName, String>, seed: [u8; 32]) -> Self {
        Self {
            name,
            release: Release::get_current(),
            zone: None,
            leader_priority: 0,
            has_foreign_settings: false,
            peers,
            seed,
            client_url: None,
            timeouts: Timeouts::default(),
            log_retention_bytes: 1 << 30,
            log_retention_time: Duration::from_secs(7 * 24 * 3600),
            log_memory_bytes: LOG_MEMORY_BYTES,
            checkpoint_bytes_per_s: 256 << 20,
            wal: WalConfig::default(),
            checkpoint: CheckpointConfig::default(),
            state: StateConfig::default(),
            size_limit: SizeLimit::NONE,
            query_worker_count: 2,
            interpreter_count: 1,
            max_watch_bytes: usize::MAX,
            max_subscription_bytes: usize::MAX,
        }
    }

    /// Returns a seed for one machine, independent of the other machines' seeds.
    pub(crate) fn derive_seed(&self, purpose: &str) -> [u8; 32] {
        let mut random = ChaCha8Rng::from_seed(self.seed);
        random.set_stream(xxh3_64(purpose.as_bytes()));
        random.random()
    }
}
