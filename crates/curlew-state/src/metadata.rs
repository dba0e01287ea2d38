//! The counters of the replicated state.

use curlew_types::{Epoch, Seq};
use serde::{Deserialize, Serialize};

use crate::history::HistorySummary;
use crate::{BatchId, StateConfig};

/// The version of the layout of all trees. It is the first field of [`Metadata`].
pub(crate) const STATE_FORMAT_VERSION: u32 = 2;

/// The value of `METADATA_TREE`. It changes with every record, so the applier keeps it decoded and
/// stores it once for each published version.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Metadata {
    pub(crate) format_version: u32,
    pub(crate) epoch: Epoch,
    pub(crate) config: StateConfig,
    pub(crate) seq: Seq,
    pub(crate) time_ms: u64,
    pub(crate) last_batch_id: BatchId,
    pub(crate) outcome_bytes: u64,
    pub(crate) history: HistorySummary,
}

impl Default for Metadata {
    fn default() -> Self {
        Self {
            format_version: STATE_FORMAT_VERSION,
            epoch: Epoch::default(),
            config: StateConfig::default(),
            seq: Seq(0),
            time_ms: 0,
            last_batch_id: BatchId::default(),
            outcome_bytes: 0,
            history: HistorySummary::default(),
        }
    }
}
