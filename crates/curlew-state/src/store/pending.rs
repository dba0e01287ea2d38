//! The writes of records that are executed but not applied, layered over a committed version.

use std::cell::RefCell;

use curlew_btree::{Direction, KeyRange};
use curlew_types::Seq;

use super::footprint::{Footprint, ReadSet, append_access, list_accesses};
use super::write_log::{Write, WriteLog, hash_key};
use super::{ReadStore, Reservation, StoreCursor, TASKS_BY_TIME_TREE, TreeId, WriteStore};
use crate::Version;
use crate::encoding::Key;

/// A committed version with pending writes on top.
pub(crate) struct PendingStore {
    base: Version,
    /// Those of every record after `pruned_seq`. One that the base has applied repeats what the base holds.
    writes: WriteLog,
    pruned_seq: Seq,
    /// The last finished record. The open record follows it.
    last_seq: Seq,
    /// The keys that were put in `TASKS_BY_TIME_TREE` since [`Self::take_task_keys`] was last called, if it ever was.
    task_keys: Option<Vec<Key>>,
    /// Only a speculative store tracks them.
    reads: Option<RefCell<ReadSet>>,
    /// The values that a speculation reads instead of the base's, as a list of accesses.
    predictions: Vec<u8>,
}

impl PendingStore {
    pub(crate) fn new(base: Version) -> Self {
        Self {
            last_seq: base.seq(),
            pruned_seq: base.seq(),
            base,
            writes: WriteLog::default(),
            task_keys: None,
            reads: None,
            predictions: Vec::new(),
        }
    }

    pub(crate) fn base(&self) -> &Version {
        &self.base
    }

    pub(crate) fn last_seq(&self) -> Seq {
        self.track_read(|reads| reads.has_read_seq = true);
        self.last_seq
    }

    /// Keeps the open record's writes, and opens the next record.
    pub(crate) fn finish_record(&mut self) {
        self.writes.keep_writes();
        self.last_seq = self.last_seq.next();
    }

    /// Undoes the open record's writes.
    pub(crate) fn roll_back(&mut self) {
        self.writes.roll_back();
    }

    /// Moves onto `base`, which must have applied a prefix of the finished records, and forgets the writes
    /// of that prefix as far as `prunable_seq`.
    pub(crate) fn rebase(&mut self, base: Version, prunable_seq: Seq) {
        self.pruned_seq = self.pruned_seq.max(prunable_seq.min(base.seq()));
        self.writes.remove_through(self.pruned_seq);
        self.base = base;
    }

    /// Returns the keys that were put in `TASKS_BY_TIME_TREE` since the last call, or `None` at the first call.
    pub(crate) fn take_task_keys(&mut self) -> Option<Vec<Key>> {
        self.task_keys.replace(Vec::new())
    }

    /// Returns whether the store runs a speculation.
    pub(crate) fn is_speculative(&self) -> bool {
        self.reads.is_some()
    }

    /// Notes that the open record's effects or result depend on its time.
    pub(crate) fn track_time_read(&self) {
        self.track_read(|reads| reads.has_read_time = true);
    }

    /// Returns whether the last speculation depends on its time.
    pub(crate) fn has_read_time(&self) -> bool {
        self.reads.as_ref().is_some_and(|reads| reads.borrow().has_read_time)
    }

    /// Starts to track the reads of a record that is expected to become `seq`. No record may be finished.
    pub(crate) fn begin_speculation(&mut self, seq: Seq) {
        self.last_seq = Seq(seq.0 - 1);
        self.reads.get_or_insert_default().get_mut().clear();
        self.predictions.clear();
    }

    /// Makes the speculation read `value` at `key`, and be valid only if the key then has it. `tree` is never scanned.
    pub(crate) fn predict_value(&mut self, tree: TreeId, key: &[u8], value: &[u8]) {
        append_access(&mut self.predictions, (tree, key, Some(value)));
    }

    /// Returns the footprint of the speculation whose encoding is `record`, and its number if it has used that.
    pub(crate) fn build_footprint(&self, record: &[u8]) -> (Footprint, Option<Seq>) {
        let reads = self.reads.as_ref().expect("only a speculative store has a footprint").borrow();
        (
            Footprint::new(&reads, self.writes.list_writes(), record),
            reads.has_read_seq.then(|| self.last_seq.next()),
        )
    }

    /// Returns true only if no record after `base_seq` has written to what `footprint` read, and its predictions hold.
    pub(crate) fn is_unchanged_since(&self, base_seq: Seq, footprint: &Footprint) -> bool {
        let write_hashes = footprint.list_writes(self.last_seq).map(|write| write.hash);
        footprint.list_read_hashes().chain(write_hashes).for_each(|hash| self.writes.prefetch_bucket(hash));
        let is_key_unchanged = |hash| !self.writes.has_write_after(hash, base_seq);
        let is_range_unchanged = |(tree, range)| {
            let Some(mut cursor) = self.writes.scan(tree, range, Direction::Ascending) else { return true };
            while cursor.current.is_some_and(|write| write.seq <= base_seq) {
                cursor.advance();
            }
            cursor.current.is_none()
        };
        base_seq >= self.pruned_seq
            && footprint.list_read_hashes().all(is_key_unchanged)
            && footprint.list_read_predictions().all(|(tree, key, value)| self.get(tree, key) == value)
            && footprint.list_read_ranges().all(is_range_unchanged)
    }

    /// Returns whether the open record has written to `reservation`.
    pub(crate) fn has_written_to(&self, reservation: &Reservation) -> bool {
        let mut writes = self.writes.list_writes().rev().take_while(|write| write.seq > self.last_seq);
        writes.any(|write| reservation.covers_write(&write))
    }

    /// Makes the writes of `footprint` in the open record.
    pub(crate) fn install_writes(&mut self, footprint: &Footprint) {
        footprint.list_writes(self.last_seq.next()).for_each(|write| self.append_write(write));
    }

    /// Notes that the last scan, which was of `range`, stopped at `last_key`. What follows that key was not read.
    pub(crate) fn shorten_last_scan(
        &self,
        tree: TreeId,
        range: KeyRange<'_>,
        direction: Direction,
        last_key: &[u8],
    ) {
        self.track_read(|reads| {
            let mut successor = Key::from_slice(last_key);
            successor.push(0);
            reads.replace_last_range(
                tree,
                match direction {
                    Direction::Ascending => KeyRange { end: Some(&successor), ..range },
                    Direction::Descending => KeyRange { start: last_key, ..range },
                },
            );
        });
    }

    fn track_read(&self, update: impl FnOnce(&mut ReadSet)) {
        if let Some(reads) = &self.reads {
            update(&mut reads.borrow_mut());
        }
    }

    fn open_cursor(&self, tree: TreeId, range: KeyRange<'_>, direction: Direction) -> StoreCursor<'_> {
        let cursor = self.base.store().range(tree, range, direction);
        match self.writes.scan(tree, range, direction) {
            Some(pending) => cursor.merge_pending(pending),
            None => cursor,
        }
    }

    fn write(&mut self, tree: TreeId, key: &[u8], value: Option<&[u8]>) {
        self.append_write(Write { seq: self.last_seq.next(), hash: hash_key(tree, key), tree, key, value });
    }

    fn append_write(&mut self, write: Write<'_>) {
        if let (TASKS_BY_TIME_TREE, Some(_), Some(keys)) = (write.tree, write.value, &mut self.task_keys) {
            keys.push(Key::from_slice(write.key));
        }
        self.writes.append(write);
    }
}

impl ReadStore for PendingStore {
    fn get(&self, tree: TreeId, key: &[u8]) -> Option<&[u8]> {
        if let Some(write) = self.writes.find_write(tree, key) {
            return write.value;
        }
        if let Some(prediction) =
            list_accesses(&self.predictions).find(|other| (other.0, other.1) == (tree, key))
        {
            self.track_read(|reads| reads.add_prediction(prediction));
            return prediction.2;
        }
        self.track_read(|reads| reads.add_key(tree, key));
        self.base.store().get(tree, key)
    }

    fn range(&self, tree: TreeId, range: KeyRange<'_>, direction: Direction) -> StoreCursor<'_> {
        self.track_read(|reads| reads.add_range(tree, range));
        self.open_cursor(tree, range, direction)
    }

    /// Only the range through the found key counts as read, since unique checks pass no upper bound.
    fn get_first_key(&self, tree: TreeId, range: KeyRange<'_>) -> Option<Key> {
        let key =
            self.range(tree, range, Direction::Ascending).get_entry().map(|(key, _)| Key::from_slice(key));
        key.as_ref().inspect(|key| self.shorten_last_scan(tree, range, Direction::Ascending, key));
        key
    }
}

impl WriteStore for PendingStore {
    fn put(&mut self, tree: TreeId, key: &[u8], value: &[u8]) {
        self.write(tree, key, Some(value));
    }

    fn delete(&mut self, tree: TreeId, key: &[u8]) {
        self.write(tree, key, None);
    }
}
