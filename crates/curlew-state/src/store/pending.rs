//! The writes of records that are executed but not applied, layered over a committed version.

use std::collections::btree_map::{Entry, Range};
use std::collections::{BTreeMap, VecDeque};

use curlew_btree::{Direction, KeyRange};
use curlew_types::Seq;
use smallvec::SmallVec;

use super::{ReadStore, StoreCursor, TASKS_BY_TIME_TREE, TreeId, WriteStore};
use crate::Version;
use crate::encoding::Key;

/// Shorter than [`Key`], because a map node holds its keys inline.
type PendingKey = SmallVec<[u8; 32]>;

/// The latest pending write to a key.
struct PendingWrite {
    seq: Seq,
    /// `None` for a deletion.
    value: Option<Box<[u8]>>,
}

/// A committed version with pending writes on top.
pub(crate) struct PendingStore {
    base: Version,
    trees: BTreeMap<TreeId, BTreeMap<PendingKey, PendingWrite>>,
    /// Every pending write, oldest first, so that pruning visits only the applied ones.
    write_log: VecDeque<(Seq, TreeId, PendingKey)>,
    /// What each write of the open record replaced. It is parallel to the tail of `write_log`.
    undo_log: Vec<Option<PendingWrite>>,
    /// The last finished record. The open record follows it.
    last_seq: Seq,
    /// No visible key of `TASKS_BY_TIME_TREE` is less. Without it, each search for a due task would
    /// step over the deletions of all pending occurrences, which is quadratic in a burst.
    task_search_start: Key,
}

impl PendingStore {
    pub(crate) fn new(base: Version) -> Self {
        Self {
            last_seq: base.seq(),
            base,
            trees: BTreeMap::new(),
            write_log: VecDeque::new(),
            undo_log: Vec::new(),
            task_search_start: Key::new(),
        }
    }

    pub(crate) fn base(&self) -> &Version {
        &self.base
    }

    pub(crate) fn last_seq(&self) -> Seq {
        self.last_seq
    }

    /// Keeps the open record's writes, and opens the next record.
    pub(crate) fn finish_record(&mut self) {
        self.undo_log.clear();
        self.last_seq = self.last_seq.next();
    }

    /// Undoes the open record's writes.
    pub(crate) fn roll_back(&mut self) {
        while let Some(replaced) = self.undo_log.pop() {
            let (_, tree, key) = self.write_log.pop_back().expect("each undo entry has a logged write");
            let writes = self.trees.entry(tree).or_default();
            match replaced {
                Some(write) => writes.insert(key, write),
                None => writes.remove(&key),
            };
        }
    }

    /// Moves onto `base`, which must have applied a prefix of the finished records, and forgets their writes.
    pub(crate) fn rebase(&mut self, base: Version) {
        let applied_seq = base.seq();
        while let Some((_, tree, key)) = self.write_log.pop_front_if(|(seq, ..)| *seq <= applied_seq) {
            if let Entry::Occupied(entry) = self.trees.entry(tree).or_default().entry(key)
                && entry.get().seq <= applied_seq
            {
                entry.remove();
            }
        }
        self.base = base;
    }

    /// Returns the least key of `TASKS_BY_TIME_TREE`. No record may be open with writes.
    pub(crate) fn find_first_task_key(&mut self) -> Option<Key> {
        let key = self.get_first_key(TASKS_BY_TIME_TREE, KeyRange::starting_at(&self.task_search_start));
        self.task_search_start = key.clone().unwrap_or_else(|| Key::from_slice(&u64::MAX.to_be_bytes()));
        key
    }

    fn write(&mut self, tree: TreeId, key: &[u8], value: Option<Box<[u8]>>) {
        let seq = self.last_seq.next();
        let write = PendingWrite { seq, value };
        self.undo_log.push(self.trees.entry(tree).or_default().insert(PendingKey::from_slice(key), write));
        self.write_log.push_back((seq, tree, PendingKey::from_slice(key)));
    }
}

impl ReadStore for PendingStore {
    fn get(&self, tree: TreeId, key: &[u8]) -> Option<&[u8]> {
        match self.trees.get(&tree).and_then(|writes| writes.get(key)) {
            Some(write) => write.value.as_deref(),
            None => self.base.store().get(tree, key),
        }
    }

    fn range(&self, tree: TreeId, range: KeyRange<'_>, direction: Direction) -> StoreCursor<'_> {
        let cursor = self.base.store().range(tree, range, direction);
        let Some(writes) = self.trees.get(&tree) else { return cursor };
        let mut pending =
            PendingCursor { writes: writes.range::<[u8], _>(range.to_bounds()), direction, current: None };
        pending.advance();
        cursor.merge_pending(pending)
    }
}

impl WriteStore for PendingStore {
    fn put(&mut self, tree: TreeId, key: &[u8], value: &[u8]) {
        if tree == TASKS_BY_TIME_TREE && key < self.task_search_start.as_slice() {
            self.task_search_start = Key::from_slice(key);
        }
        self.write(tree, key, Some(value.into()));
    }

    fn delete(&mut self, tree: TreeId, key: &[u8]) {
        self.write(tree, key, None);
    }
}

/// A position in a range of pending writes.
pub(super) struct PendingCursor<'a> {
    writes: Range<'a, PendingKey, PendingWrite>,
    pub(super) direction: Direction,
    current: Option<(&'a PendingKey, &'a PendingWrite)>,
}

impl<'a> PendingCursor<'a> {
    /// Returns the key at the cursor, and its value unless it is deleted.
    pub(super) fn get_entry(&self) -> Option<(&'a [u8], Option<&'a [u8]>)> {
        self.current.map(|(key, write)| (key.as_slice(), write.value.as_deref()))
    }

    pub(super) fn advance(&mut self) {
        let is_ascending = self.direction == Direction::Ascending;
        self.current = if is_ascending { self.writes.next() } else { self.writes.next_back() };
    }
}
