//! The counters of the replicated state.

use curlew_types::limits::MAX_LARGE_OUTCOME_BYTES;
use curlew_types::{Branch, ClusterVersion, EndedBranches, Epoch, Seq, Term};
use serde::{Deserialize, Serialize};

use crate::cluster_version::CLUSTER_VERSION_KEY;
use crate::encoding::{Value, decode_value, encode_value};
use crate::history::LegacySummary;
use crate::outcome_budget::OutcomeBytes;
use crate::store::{METADATA_TREE, RESTORE_TIME_KEY, ReadStore, WriteStore};
use crate::{BatchId, SizeLimit, StateConfig, Version};

/// The version of the layout of all trees. It is the first field of [`Metadata`].
pub(crate) const STATE_FORMAT_VERSION: u32 = 4;

/// The format of the test version, in which this number precedes the [`Metadata`].
pub(crate) const TEST_STATE_FORMAT_VERSION: u32 = 0x70;

/// The key of [`EndedBranches`] in `METADATA_TREE`. It is absent in the first branch.
const ENDED_BRANCHES_KEY: &[u8] = b"b";

/// The value of the empty key of `METADATA_TREE`. It changes with every record, so the applier keeps it decoded and
/// stores it once for each published version.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Metadata {
    pub(crate) format_version: u32,
    pub(crate) epoch: Epoch,
    /// The limits that were set with the epoch.
    pub(crate) epoch_config: StateConfig,
    pub(crate) size_limit: SizeLimit,
    /// `epoch_config`, with its sizes lowered to fit `size_limit`.
    pub(crate) config: StateConfig,
    pub(crate) seq: Seq,
    pub(crate) time_ms: u64,
    pub(crate) last_batch_id: BatchId,
    pub(crate) outcome_bytes: OutcomeBytes,
    /// It is stored under [`CLUSTER_VERSION_KEY`].
    #[serde(skip)]
    pub(crate) cluster_version: ClusterVersion,
}

impl Default for Metadata {
    fn default() -> Self {
        Self {
            format_version: STATE_FORMAT_VERSION,
            epoch: Epoch::default(),
            epoch_config: StateConfig::default(),
            size_limit: SizeLimit::NONE,
            config: StateConfig::default(),
            seq: Seq(0),
            time_ms: 0,
            last_batch_id: BatchId::default(),
            outcome_bytes: OutcomeBytes::default(),
            cluster_version: ClusterVersion::FIRST,
        }
    }
}

impl Metadata {
    /// Returns the stored form, in the format of the cluster version.
    pub(crate) fn encode(&self) -> Value {
        if self.cluster_version.is_test_version() {
            return encode_value(&(TEST_STATE_FORMAT_VERSION, self));
        }
        encode_value(self)
    }

    pub(crate) fn raise_cluster_version(&mut self, store: &mut impl WriteStore, version: ClusterVersion) {
        self.cluster_version = self.cluster_version.max(version);
        store.put(METADATA_TREE, CLUSTER_VERSION_KEY, &encode_value(&self.cluster_version));
    }

    pub(crate) fn set_limits(&mut self, epoch_config: StateConfig, size_limit: SizeLimit) {
        (self.epoch_config, self.size_limit) = (epoch_config, size_limit);
        self.config = size_limit.fit_config(epoch_config);
    }

    /// Makes `id` the last batch, before any of its records is counted.
    pub(crate) fn set_last_batch(&mut self, store: &mut impl WriteStore, id: BatchId) {
        let previous = std::mem::replace(&mut self.last_batch_id, id).get_branch();
        if previous != id.get_branch() {
            let mut branches = read_ended_branches(store);
            branches.push(previous, self.seq);
            store.put(METADATA_TREE, ENDED_BRANCHES_KEY, &encode_value(&branches));
        }
    }
}

pub(crate) fn read_ended_branches(store: &impl ReadStore) -> EndedBranches {
    store.get(METADATA_TREE, ENDED_BRANCHES_KEY).map(decode_value).unwrap_or_default()
}

/// Returns a state's ended branches, if the entry with `key` and `value` is the one of `METADATA_TREE` that holds them.
pub fn decode_ended_branches(key: &[u8], value: &[u8]) -> Option<EndedBranches> {
    (key == ENDED_BRANCHES_KEY).then(|| decode_value(value))
}

impl Version {
    /// Returns the time of [`State::set_restore_time`](crate::State::set_restore_time).
    pub fn read_restore_time_ms(&self) -> Option<u64> {
        self.store().get(METADATA_TREE, RESTORE_TIME_KEY).map(decode_value)
    }
}

impl BatchId {
    /// Returns the id of batch `batch_count` of a leader's `generation`. A later branch takes the upper half of
    /// `number`, and the counters then wrap at 65,536, which is more than are ever pending.
    pub fn new(term: Term, branch: Branch, generation: u32, batch_count: u32) -> Self {
        let (upper, lower) = match branch {
            Branch::FIRST => (generation & (u32::MAX >> 1), batch_count),
            Branch(name) => (name, generation << 16 | batch_count & 0xffff),
        };
        Self { term, number: u64::from(upper) << 32 | u64::from(lower) }
    }

    /// Returns the branch of the batch's records.
    pub fn get_branch(self) -> Branch {
        Some(Branch((self.number >> 32) as u32)).filter(|branch| branch.is_random()).unwrap_or(Branch::FIRST)
    }
}

/// [`Metadata`] as format version 3 stores it.
pub(crate) type MetadataV3 = (Metadata, LegacySummary);

/// [`Metadata`] as format version 2 stores it.
#[derive(Deserialize)]
pub(crate) struct MetadataV2 {
    _format_version: u32,
    epoch: Epoch,
    /// The fields of [`StateConfig`] through `backfill_rows_per_record`, each of which is a varint.
    config: [u64; 9],
    seq: Seq,
    time_ms: u64,
    last_batch_id: BatchId,
    _outcome_bytes: u64,
    history: LegacySummary,
}

impl MetadataV2 {
    /// Returns the form of format version 3. The caller must count the outcomes again.
    pub(crate) fn upgrade(self) -> postcard::Result<MetadataV3> {
        let Self { epoch, config, seq, time_ms, last_batch_id, history, .. } = self;
        let config = postcard::from_bytes(&encode_value(&(config, MAX_LARGE_OUTCOME_BYTES)))?;
        let metadata = Metadata {
            format_version: 3,
            epoch,
            epoch_config: config,
            config,
            seq,
            time_ms,
            last_batch_id,
            ..Metadata::default()
        };
        Ok((metadata, history))
    }
}
