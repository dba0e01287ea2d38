//! The set of trees that holds all replicated state, and the traits through which it is accessed.

mod committed;
mod packed_run;
mod partitions;
mod pending;
mod prefetch;
mod undo_log;
mod write_log;

pub use curlew_btree::TreeId;
use curlew_btree::{Change, Cursor, Direction, FoundValues, KeyRange};

pub(crate) use packed_run::{PackedRun, append_access, list_accesses};
pub(crate) use partitions::{APPLICATION_PARTITION_COUNT, Partitions, Trees, TreesLoader, find_partition};
pub(crate) use pending::PendingStore;
pub(crate) use prefetch::{DeferringStore, KeyList, write_prefetched};
pub(crate) use undo_log::{
    PastState, ReplacedValues, UndoChunk, UndoLog, list_application_trees, list_changed_trees,
};
use write_log::PendingCursor;
pub(crate) use write_log::{Write, WriteLog, hash_key};

use crate::encoding::Key;

/// One entry, with the empty key: the counters in `Metadata`.
pub const METADATA_TREE: TreeId = 0;
/// The key in `METADATA_TREE` of the time of the restore that created the cluster. It is absent after `init`.
pub const RESTORE_TIME_KEY: &[u8] = b"e";
/// The code and the source map of the deployed bundle.
pub(crate) const BUNDLE_TREE: TreeId = 1;
/// The sequence number of a recent deploy to its catalog. The last one is current.
pub(crate) const CATALOGS_TREE: TreeId = 2;
/// A table's id to the highest serial key that it has held.
pub const SERIALS_TREE: TreeId = 3;
/// A task's key to the task.
pub(crate) const TASKS_TREE: TreeId = 4;
/// The time of a pending task's next attempt, followed by its key.
pub(crate) const TASKS_BY_TIME_TREE: TreeId = 5;
/// A subject and a call id to the outcome, and a subject and a session id to the session.
pub(crate) const OUTCOMES_TREE: TreeId = 6;
/// A time, followed by the key of a session or an outcome that expires no earlier.
pub(crate) const OUTCOME_EXPIRY_TREE: TreeId = 7;
/// A subject, or an address group of the callers without one, to the size of its sessions and outcomes.
pub(crate) const SUBJECT_BYTES_TREE: TreeId = 8;
/// A position to its event. Only a checkpoint has this tree and the next, since a node keeps the history in a ring.
pub(crate) const HISTORY_TREE: TreeId = 9;
/// One entry, with the empty key: the events that have left the history.
pub(crate) const HISTORY_GAPS_TREE: TreeId = 16;
/// The position of an eviction marker to its room, in format versions 2 and 3.
pub(crate) const LEGACY_MARKERS_TREE: TreeId = 11;
/// That tree, and the history's index by room in those versions.
pub(crate) const LEGACY_HISTORY_TREES: [TreeId; 5] = [10, LEGACY_MARKERS_TREE, 12, 13, 32];
/// The fingerprint of each idempotency key whose outcome has expired.
pub(crate) const USED_KEYS_TREE: TreeId = 14;
/// The commit time of such a key, followed by its fingerprint, if that was added at cluster version 1.
pub(crate) const USED_KEYS_BY_TIME_TREE: TreeId = 15;
/// For any other such key, a hash of its subject, its commit time and its fingerprint.
pub(crate) const USED_KEYS_BY_SUBJECT_TREE: TreeId = 17;
/// Each subject of that tree to its number of keys, and those subjects by that number and by their oldest keys.
pub(crate) const KEY_SUBJECTS_TREE: TreeId = 18;
/// A ring of the unkeyed tasks that failed last: a slot to a task's key, and the empty key to the next slot.
/// Only batches of format versions 2 and 3 use it.
pub(crate) const FAILED_TASKS_TREE: TreeId = 20;
/// The number of a failed unkeyed task's last failure to its key.
pub(crate) const FAILURE_ORDER_TREE: TreeId = 21;
/// The key of such a task to that number, and the empty key to the next number and the count of those tasks.
pub(crate) const FAILURE_NUMBERS_TREE: TreeId = 22;
/// A subject to the time and the record of its last revocation.
pub const REVOCATIONS_TREE: TreeId = 24;
/// The record of a subject's last revocation, followed by the subject, to its time and the previous one's record.
pub(crate) const REVOCATIONS_BY_SEQ_TREE: TreeId = 25;
/// The name of each paused procedure and task.
pub const PAUSES_TREE: TreeId = 40;
/// What is to replace `TASKS_TREE` at the end of the deploy in progress.
pub(crate) const STAGED_TASKS_TREE: TreeId = 48;
/// The same for `TASKS_BY_TIME_TREE`.
pub(crate) const STAGED_TASKS_BY_TIME_TREE: TreeId = 49;
/// The `TaskKey::Started` of each keyed action that cluster version 1 has claimed, and so stored under `TaskKey::Unkeyed`.
/// Each node derives it from its tasks. Release 0.4.0 lacks it, so no record, hash, checkpoint or data size includes it.
/// A deploy can drop a task without its entry, which then stays until the state is loaded again.
pub(crate) const UNKEYED_ACTIONS_TREE: TreeId = 50;
/// Lower ids are reserved for system trees, which include those of [`BuiltinTable`](crate::BuiltinTable).
/// Tables and indexes have the rest.
pub(crate) const FIRST_APPLICATION_TREE: TreeId = 64;

/// Read access to the trees. A tree that was never written is empty.
pub(crate) trait ReadStore {
    fn get(&self, tree: TreeId, key: &[u8]) -> Option<&[u8]>;

    /// Returns the value of each of `keys`.
    fn get_many(&self, tree: TreeId, keys: &[&[u8]]) -> FoundValues<'_> {
        keys.iter().map(|key| self.get(tree, key)).collect()
    }

    fn range(&self, tree: TreeId, range: KeyRange<'_>, direction: Direction) -> StoreCursor<'_>;

    /// Returns a copy of the least key in `range`.
    fn get_first_key(&self, tree: TreeId, range: KeyRange<'_>) -> Option<Key> {
        self.range(tree, range, Direction::Ascending).get_entry().map(|(key, _)| Key::from_slice(key))
    }
}

/// Write access to the trees: the committed ones, or the executor's overlay.
pub(crate) trait WriteStore: ReadStore {
    fn put(&mut self, tree: TreeId, key: &[u8], value: &[u8]);

    fn delete(&mut self, tree: TreeId, key: &[u8]);

    /// Makes the change that `decide` returns for the value of `key`. The committed trees search once.
    fn update<V: AsRef<[u8]>>(
        &mut self,
        tree: TreeId,
        key: &[u8],
        decide: impl FnOnce(Option<&[u8]>) -> Change<V>,
    ) {
        let old_value = self.get(tree, key);
        match decide(old_value) {
            Change::Put(value) => self.put(tree, key, value.as_ref()),
            Change::Remove if old_value.is_some() => self.delete(tree, key),
            Change::Remove | Change::Keep => {}
        }
    }

    /// Adds or removes a key of an index, whose values are empty.
    fn write_index_key(&mut self, tree: TreeId, key: &[u8], is_added: bool) {
        if is_added { self.put(tree, key, &[]) } else { self.delete(tree, key) }
    }
}

/// A position in a range of committed entries, merged with the pending writes to that range.
pub(crate) struct StoreCursor<'a> {
    committed: Cursor<'a>,
    pending: Option<PendingCursor<'a>>,
    /// Whether the current entry is the pending cursor's, which is then not a deletion.
    is_at_pending: bool,
}

impl<'a> StoreCursor<'a> {
    fn new(committed: Cursor<'a>) -> Self {
        Self { committed, pending: None, is_at_pending: false }
    }

    fn merge_pending(mut self, pending: PendingCursor<'a>) -> Self {
        self.pending = Some(pending);
        self.select_source();
        self
    }

    /// Returns the key and the value at the cursor, or `None` past the end of the range.
    pub(crate) fn get_entry(&self) -> Option<(&[u8], &'a [u8])> {
        if self.is_at_pending {
            let (key, value) = self.pending.as_ref()?.get_entry()?;
            return Some((key, value?));
        }
        self.committed.get_entry()
    }

    pub(crate) fn advance(&mut self) {
        match &mut self.pending {
            Some(pending) if self.is_at_pending => pending.advance(),
            _ => self.committed.advance(),
        }
        self.select_source();
    }

    /// Skips pending deletions and the committed entries that pending writes replace.
    fn select_source(&mut self) {
        self.is_at_pending = false;
        let Some(pending) = &mut self.pending else { return };
        while let Some((pending_key, pending_value)) = pending.get_entry() {
            if let Some((committed_key, _)) = self.committed.get_entry() {
                if committed_key == pending_key {
                    self.committed.advance();
                } else if (committed_key < pending_key) == (pending.direction == Direction::Ascending) {
                    return;
                }
            }
            if pending_value.is_some() {
                self.is_at_pending = true;
                return;
            }
            pending.advance();
        }
    }
}
