//! The writes of records that are executed but not applied, layered over a committed version.

use curlew_btree::{Direction, KeyRange};
use curlew_types::Seq;

use super::write_log::{Write, WriteLog};
use super::{ReadStore, StoreCursor, TASKS_BY_TIME_TREE, TreeId, WriteStore};
use crate::Version;
use crate::encoding::Key;

/// A committed version with pending writes on top.
pub(crate) struct PendingStore {
    base: Version,
    writes: WriteLog,
    /// The last finished record. The open record follows it.
    last_seq: Seq,
    /// No visible key of `TASKS_BY_TIME_TREE` is less. Without it, each search for a due task would
    /// step over the deletions of all pending occurrences, which is quadratic in a burst.
    task_search_start: Key,
}

impl PendingStore {
    pub(crate) fn new(base: Version) -> Self {
        Self { last_seq: base.seq(), base, writes: WriteLog::default(), task_search_start: Key::new() }
    }

    pub(crate) fn base(&self) -> &Version {
        &self.base
    }

    pub(crate) fn last_seq(&self) -> Seq {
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

    /// Moves onto `base`, which must have applied a prefix of the finished records, and forgets their writes.
    pub(crate) fn rebase(&mut self, base: Version) {
        self.writes.remove_through(base.seq());
        self.base = base;
    }

    /// Returns the least key of `TASKS_BY_TIME_TREE`. No record may be open with writes.
    pub(crate) fn find_first_task_key(&mut self) -> Option<Key> {
        let key = self.get_first_key(TASKS_BY_TIME_TREE, KeyRange::starting_at(&self.task_search_start));
        self.task_search_start = key.clone().unwrap_or_else(|| Key::from_slice(&u64::MAX.to_be_bytes()));
        key
    }

    fn write(&mut self, tree: TreeId, key: &[u8], value: Option<&[u8]>) {
        if tree == TASKS_BY_TIME_TREE && value.is_some() && key < self.task_search_start.as_slice() {
            self.task_search_start = Key::from_slice(key);
        }
        self.writes.append(Write { seq: self.last_seq.next(), tree, key, value });
    }
}

impl ReadStore for PendingStore {
    fn get(&self, tree: TreeId, key: &[u8]) -> Option<&[u8]> {
        match self.writes.find_write(tree, key) {
            Some(write) => write.value,
            None => self.base.store().get(tree, key),
        }
    }

    fn range(&self, tree: TreeId, range: KeyRange<'_>, direction: Direction) -> StoreCursor<'_> {
        let cursor = self.base.store().range(tree, range, direction);
        match self.writes.scan(tree, range, direction) {
            Some(pending) => cursor.merge_pending(pending),
            None => cursor,
        }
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
