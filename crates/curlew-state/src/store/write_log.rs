//! The pending writes in their order, with an index by key.
//!
//! A write is an append and a hash table insertion, and allocates nothing. Most trees are never scanned by
//! a mutation, so a tree's keys are sorted only from its first scan until a while after its last.

use std::cell::{Cell, OnceCell};
use std::collections::btree_map::Range;
use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

use curlew_btree::{Direction, KeyRange};
use curlew_types::Seq;
use hashbrown::hash_table::Entry;
use hashbrown::{DefaultHashBuilder, HashTable};
use smallvec::SmallVec;

use super::TreeId;

/// A tree stays sorted for this many writes after a scan, plus the length of the log. Sorting it again
/// reads the whole log, so that costs a constant for each write.
const SORTED_RETENTION_WRITES: u64 = 1024;

/// Counts all writes that were ever appended and not rolled back.
type WriteIndex = u64;

/// Shorter than `Key`, because a map node holds its keys inline.
type SortedKey = SmallVec<[u8; 32]>;

/// The write of one key.
#[derive(Clone, Copy)]
pub(super) struct Write<'a> {
    pub seq: Seq,
    pub tree: TreeId,
    pub key: &'a [u8],
    /// `None` for a deletion.
    pub value: Option<&'a [u8]>,
}

#[derive(Clone, Copy)]
struct Header {
    seq: Seq,
    hash: u64,
    /// Where the key starts, in all bytes that were ever appended. The value follows it.
    offset: u64,
    tree: TreeId,
    key_length: u32,
    value_length: Option<u32>,
}

#[derive(Default)]
struct Entries {
    headers: VecDeque<Header>,
    first_index: WriteIndex,
    bytes: Vec<u8>,
    first_offset: u64,
}

impl Entries {
    fn get_end_index(&self) -> WriteIndex {
        self.first_index + self.headers.len() as u64
    }

    fn get_header(&self, index: WriteIndex) -> &Header {
        &self.headers[(index - self.first_index) as usize]
    }

    fn get_write(&self, index: WriteIndex) -> Write<'_> {
        let Header { seq, offset, tree, key_length, value_length, .. } = *self.get_header(index);
        let (key, rest) = self.bytes[(offset - self.first_offset) as usize..].split_at(key_length as usize);
        Write { seq, tree, key, value: value_length.map(|length| &rest[..length as usize]) }
    }

    fn has_key(&self, index: WriteIndex, tree: TreeId, key: &[u8]) -> bool {
        let write = self.get_write(index);
        write.tree == tree && write.key == key
    }
}

#[derive(Default)]
struct TreeIndex {
    write_count: usize,
    /// The latest write of each key.
    sorted: OnceCell<BTreeMap<SortedKey, WriteIndex>>,
    /// The end of the log at the last scan.
    scanned_at: Cell<WriteIndex>,
}

#[derive(Default)]
pub(super) struct WriteLog {
    entries: Entries,
    /// The latest write of each key. It is never iterated, so its order cannot affect behaviour.
    latest: HashTable<WriteIndex>,
    hasher: DefaultHashBuilder,
    /// By tree id.
    trees: Vec<TreeIndex>,
    /// What each write that can still be rolled back replaced. It is parallel to the tail of the log.
    undo_log: Vec<Option<WriteIndex>>,
}

impl WriteLog {
    fn find_written_tree(&self, tree: TreeId) -> Option<&TreeIndex> {
        self.trees.get(tree as usize).filter(|index| index.write_count > 0)
    }

    /// Returns the latest write of `key`.
    pub fn find_write(&self, tree: TreeId, key: &[u8]) -> Option<Write<'_>> {
        self.find_written_tree(tree)?;
        let hash = self.hasher.hash_one((tree, key));
        let index = self.latest.find(hash, |&index| self.entries.has_key(index, tree, key))?;
        Some(self.entries.get_write(*index))
    }

    /// Returns the latest write of each key in `range`, or `None` if the tree has no writes.
    pub fn scan(&self, tree: TreeId, range: KeyRange<'_>, direction: Direction) -> Option<PendingCursor<'_>> {
        let (tree_index, entries) = (self.find_written_tree(tree)?, &self.entries);
        tree_index.scanned_at.set(entries.get_end_index());
        let sorted = tree_index.sorted.get_or_init(|| {
            let mut sorted = BTreeMap::new();
            for index in entries.first_index..entries.get_end_index() {
                if entries.get_header(index).tree == tree {
                    sorted.insert(SortedKey::from_slice(entries.get_write(index).key), index);
                }
            }
            sorted
        });
        let indexes = sorted.range::<[u8], _>(range.to_bounds());
        let mut cursor = PendingCursor { entries, indexes, direction, current: None };
        cursor.advance();
        Some(cursor)
    }

    /// Returns all writes, oldest first.
    pub fn list_writes(&self) -> impl Iterator<Item = Write<'_>> {
        (self.entries.first_index..self.entries.get_end_index()).map(|index| self.entries.get_write(index))
    }

    pub fn append(&mut self, Write { seq, tree, key, value }: Write<'_>) {
        let entries = &mut self.entries;
        let (index, hash) = (entries.get_end_index(), self.hasher.hash_one((tree, key)));
        entries.headers.push_back(Header {
            seq,
            hash,
            offset: entries.first_offset + entries.bytes.len() as u64,
            tree,
            key_length: key.len() as u32,
            value_length: value.map(|value| value.len() as u32),
        });
        entries.bytes.extend_from_slice(key);
        entries.bytes.extend_from_slice(value.unwrap_or_default());

        let has_key = |&other: &WriteIndex| entries.has_key(other, tree, key);
        self.undo_log.push(match self.latest.entry(hash, has_key, |&other| entries.get_header(other).hash) {
            Entry::Occupied(mut entry) => Some(std::mem::replace(entry.get_mut(), index)),
            Entry::Vacant(entry) => {
                entry.insert(index);
                None
            }
        });
        if self.trees.len() <= tree as usize {
            self.trees.resize_with(tree as usize + 1, TreeIndex::default);
        }
        let tree_index = &mut self.trees[tree as usize];
        tree_index.write_count += 1;
        if let Some(sorted) = tree_index.sorted.get_mut() {
            let retention = SORTED_RETENTION_WRITES + entries.headers.len() as u64;
            if index > tree_index.scanned_at.get() + retention {
                tree_index.sorted.take();
            } else {
                sorted.insert(SortedKey::from_slice(key), index);
            }
        }
    }

    /// Ends the possibility of rolling back the writes so far.
    pub fn keep_writes(&mut self) {
        self.undo_log.clear();
    }

    /// Removes the writes since [`Self::keep_writes`].
    pub fn roll_back(&mut self) {
        while let Some(replaced) = self.undo_log.pop() {
            self.remove_from_indexes(self.entries.get_end_index() - 1, replaced);
            let header = self.entries.headers.pop_back().expect("each undo entry has a write");
            self.entries.bytes.truncate((header.offset - self.entries.first_offset) as usize);
        }
    }

    /// Removes the writes of the records through `seq`, none of which can be rolled back.
    pub fn remove_through(&mut self, seq: Seq) {
        while self.entries.headers.front().is_some_and(|header| header.seq <= seq) {
            self.remove_from_indexes(self.entries.first_index, None);
            self.entries.headers.pop_front();
            self.entries.first_index += 1;
        }
        let Entries { headers, bytes, first_offset, .. } = &mut self.entries;
        let unused_bytes =
            headers.front().map_or(bytes.len(), |header| (header.offset - *first_offset) as usize);
        if unused_bytes >= bytes.len() / 2 {
            bytes.drain(..unused_bytes);
            *first_offset += unused_bytes as u64;
        }
    }

    /// If the write at `index` is its key's latest, makes `replacement` the latest instead.
    fn remove_from_indexes(&mut self, index: WriteIndex, replacement: Option<WriteIndex>) {
        let Header { hash, tree, .. } = *self.entries.get_header(index);
        let tree_index = &mut self.trees[tree as usize];
        tree_index.write_count -= 1;
        let Ok(mut entry) = self.latest.find_entry(hash, |&latest| latest == index) else { return };
        match replacement {
            Some(replacement) => *entry.get_mut() = replacement,
            None => drop(entry.remove()),
        }
        if let Some(sorted) = tree_index.sorted.get_mut() {
            let key = self.entries.get_write(index).key;
            match replacement {
                Some(replacement) => sorted.insert(SortedKey::from_slice(key), replacement),
                None => sorted.remove(key),
            };
        }
    }
}

/// A position in a range of pending writes.
pub(super) struct PendingCursor<'a> {
    entries: &'a Entries,
    indexes: Range<'a, SortedKey, WriteIndex>,
    pub direction: Direction,
    pub current: Option<Write<'a>>,
}

impl<'a> PendingCursor<'a> {
    /// Returns the key at the cursor, and its value unless it is deleted.
    pub fn get_entry(&self) -> Option<(&'a [u8], Option<&'a [u8]>)> {
        self.current.map(|write| (write.key, write.value))
    }

    pub fn advance(&mut self) {
        let is_ascending = self.direction == Direction::Ascending;
        let next = if is_ascending { self.indexes.next() } else { self.indexes.next_back() };
        self.current = next.map(|(_, &index)| self.entries.get_write(index));
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// Tree 0 is scanned so rarely that it stops being sorted in between.
    #[test]
    fn lookups_and_scans_agree_with_a_list_of_the_writes() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let (mut log, mut model) = (WriteLog::default(), Vec::<(Seq, TreeId, u8, Option<u8>)>::new());
        let mut seq = Seq(1);
        for step in 0..100_000 {
            let (tree, key) = (random.random_range(0..2), random.random_range(0..40));
            match random.random_range(0..10) {
                0 => {
                    log.roll_back();
                    model.retain(|write| write.0 < seq);
                }
                1 | 2 => {
                    log.keep_writes();
                    let applied_seq = Seq(seq.0.saturating_sub(random.random_range(0..100)));
                    log.remove_through(applied_seq);
                    model.retain(|write| write.0 > applied_seq);
                    seq = seq.next();
                }
                _ => {
                    let value = random.random_bool(0.7).then(|| random.random());
                    log.append(Write {
                        seq,
                        tree,
                        key: &[key],
                        value: value.as_ref().map(std::slice::from_ref),
                    });
                    model.push((seq, tree, key, value));
                }
            }
            let tree = if step % 5_000 == 0 { 0 } else { 1 };
            let writes = model.iter().filter(|write| write.1 == tree);
            let expected = BTreeMap::from_iter(writes.map(|&(seq, _, key, value)| (key, (seq, value))));
            let describe = |write: Write<'_>| (write.seq, write.value.map(|value| value[0]));
            assert_eq!(log.find_write(tree, &[key]).map(describe), expected.get(&key).copied());
            let mut scanned = BTreeMap::new();
            let mut cursor = log.scan(tree, KeyRange::ALL, Direction::Ascending);
            while let Some(cursor) = &mut cursor
                && let Some(write) = cursor.current
            {
                scanned.insert(write.key[0], describe(write));
                cursor.advance();
            }
            assert_eq!(scanned, expected);
        }
    }
}
