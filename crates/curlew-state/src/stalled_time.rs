//! Marks a cluster time that stands still, because the times of its records say nothing about when they were written.

use curlew_types::{ClusterVersion, Payload};

use crate::builtin_tables::BuiltinTable;
use crate::encoding::{decode_value, encode_value};
use crate::store::{ReadStore, TreeId};
use crate::transaction::record_entry_write;
use crate::{Origin, Overlay, Version};

const TABLE: BuiltinTable = BuiltinTable::ActionValues;
/// The tree that [`decode_stalled_time_ms`] reads.
pub const STALLED_TIME_TREE: TreeId = TABLE as TreeId;
/// In [`TABLE`], the last time that stood still.
const STALLED_TIME_KEY: &[u8] = b"t";
/// A leader's clock can be behind its predecessor's last record by less than this without a step, as on slow links.
const MIN_STALL_MS: u64 = 2000;

/// Returns the last time that stood still, if `key` and `value` are its entry in [`STALLED_TIME_TREE`].
pub fn decode_stalled_time_ms(key: &[u8], value: &[u8]) -> Option<u64> {
    (key == STALLED_TIME_KEY).then(|| decode_value(value))
}

fn is_time_stalled(store: &impl ReadStore, time_ms: u64) -> bool {
    store.get(STALLED_TIME_TREE, STALLED_TIME_KEY).map(decode_value) == Some(time_ms)
}

impl Overlay {
    /// Adds a record that marks the last record's time as stalled, if the leader's clock `clock_ms` is far behind it.
    /// Returns false, and adds none, otherwise or if that time has its mark.
    pub fn commit_stall_mark(&mut self, clock_ms: u64) -> bool {
        let time_ms = self.time_ms();
        if time_ms.saturating_sub(clock_ms) < MIN_STALL_MS
            || self.get_cluster_version() < ClusterVersion::SECOND
            || is_time_stalled(&self.store, time_ms)
        {
            return false;
        }
        record_entry_write(self, TABLE, STALLED_TIME_KEY, Some(&encode_value(&time_ms)));
        self.append_record(time_ms, &Origin::Time, &Ok(Payload::NULL));
        true
    }
}

impl Version {
    /// Returns whether a leader has [marked](Overlay::commit_stall_mark) the time of this version.
    pub fn is_time_stalled(&self) -> bool {
        is_time_stalled(self.store(), self.time_ms())
    }
}
