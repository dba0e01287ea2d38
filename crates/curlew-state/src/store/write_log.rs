//! The pending writes in their order, with an index by key.
//!
//! Each write links to the previous one in its hash bucket, and a link to a removed write ends the chain. So a
//! write is an append that compares no key and allocates nothing, and removing old writes changes no bucket.
//! Most trees are never scanned by a mutation, so a tree's keys are sorted only from its first scan until a
//! while after its last.

use std::cell::{Cell, OnceCell};
use std::collections::btree_map::Range;
use std::collections::{BTreeMap, VecDeque};
use std::hash::{BuildHasher, Hasher};
use std::sync::LazyLock;

use curlew_btree::{Direction, KeyRange, prefetch_spare_capacity, prefetch_value};
use curlew_types::Seq;
use hashbrown::DefaultHashBuilder;
use smallvec::SmallVec;

use super::TreeId;

/// A tree stays sorted for this many writes after a scan, plus the length of the log. Sorting it again
/// reads the whole log, so that costs a constant for each write.
const SORTED_RETENTION_WRITES: u64 = 1024;
const MIN_BUCKET_COUNT: usize = 64;

/// Counts all writes that were ever appended and not rolled back, from 1.
type WriteIndex = u64;
/// Precedes every write.
const NO_WRITE: WriteIndex = 0;

/// A key in the order of its bytes. Most comparisons end in `head`, without a call of `memcmp`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct SortedKey {
    /// The first 24 bytes, padded with zeros.
    head: (u64, u64, u64),
    tail: SmallVec<[u8; 16]>,
    length: usize,
}

impl SortedKey {
    #[inline]
    fn from_slice(key: &[u8]) -> Self {
        let read_word = |offset: usize| {
            let bytes = key.get(offset..).unwrap_or_default();
            match bytes.first_chunk() {
                Some(word) => u64::from_be_bytes(*word),
                None => bytes.iter().rfold(0, |word, byte| word >> 8 | u64::from(*byte) << 56),
            }
        };
        let tail = key.get(24..).map_or_else(SmallVec::new, SmallVec::from_slice);
        Self { head: (read_word(0), read_word(8), read_word(16)), tail, length: key.len() }
    }
}

/// Returns the hash by which every log of this process finds `key`. Its seed is random, so callers cannot choose
/// keys that share a bucket.
#[inline]
pub(crate) fn hash_key(tree: TreeId, key: &[u8]) -> u64 {
    static HASH_BUILDER: LazyLock<DefaultHashBuilder> = LazyLock::new(DefaultHashBuilder::default);
    let mut hasher = HASH_BUILDER.build_hasher();
    hasher.write_u64(u64::from(tree) << 32 | key.len() as u64);
    hasher.write(key);
    hasher.finish()
}

/// The write of one key.
#[derive(Clone, Copy)]
pub(crate) struct Write<'a> {
    pub seq: Seq,
    /// The [`hash_key`] of `tree` and `key`.
    pub hash: u64,
    pub tree: TreeId,
    pub key: &'a [u8],
    /// `None` for a deletion.
    pub value: Option<&'a [u8]>,
}

#[derive(Clone, Copy)]
struct Header {
    seq: Seq,
    hash: u64,
    /// The previous write in the same bucket.
    previous: WriteIndex,
    /// Where the key starts, in all bytes that were ever appended. The value follows it.
    offset: u64,
    tree: TreeId,
    key_length: u32,
    value_length: Option<u32>,
}

struct Entries {
    headers: VecDeque<Header>,
    first_index: WriteIndex,
    bytes: Vec<u8>,
    first_offset: u64,
    /// The latest write in each bucket. Their number is a power of two, and at least twice that of `headers`.
    buckets: Vec<WriteIndex>,
    /// The end of the log when the number of buckets last changed.
    resized_at: WriteIndex,
}

impl Default for Entries {
    fn default() -> Self {
        Self {
            headers: VecDeque::new(),
            first_index: NO_WRITE + 1,
            bytes: Vec::new(),
            first_offset: 0,
            buckets: vec![NO_WRITE; MIN_BUCKET_COUNT],
            resized_at: NO_WRITE,
        }
    }
}

impl Entries {
    fn get_end_index(&self) -> WriteIndex {
        self.first_index + self.headers.len() as u64
    }

    fn get_header(&self, index: WriteIndex) -> &Header {
        &self.headers[(index - self.first_index) as usize]
    }

    fn get_write(&self, index: WriteIndex) -> Write<'_> {
        let Header { seq, hash, offset, tree, key_length, value_length, .. } = *self.get_header(index);
        let (key, rest) = self.bytes[(offset - self.first_offset) as usize..].split_at(key_length as usize);
        Write { seq, hash, tree, key, value: value_length.map(|length| &rest[..length as usize]) }
    }

    fn get_bucket_index(&self, hash: u64) -> usize {
        hash as usize & (self.buckets.len() - 1)
    }

    /// Returns the writes with `hash`, latest first.
    fn list_indexes(&self, hash: u64) -> impl Iterator<Item = WriteIndex> {
        let mut next_index = self.buckets[self.get_bucket_index(hash)];
        std::iter::from_fn(move || {
            while next_index >= self.first_index {
                let header = self.get_header(next_index);
                let index = std::mem::replace(&mut next_index, header.previous);
                if header.hash == hash {
                    return Some(index);
                }
            }
            None
        })
    }

    fn find_latest_index(&self, hash: u64, tree: TreeId, key: &[u8]) -> Option<WriteIndex> {
        self.list_indexes(hash).find(|&index| {
            let write = self.get_write(index);
            write.tree == tree && write.key == key
        })
    }

    /// Sets the number of buckets to between four and eight for each write.
    #[cold]
    fn resize_buckets(&mut self) {
        let bucket_count = (4 * self.headers.len()).next_power_of_two().max(MIN_BUCKET_COUNT);
        (self.buckets, self.resized_at) = (vec![NO_WRITE; bucket_count], self.get_end_index());
        for (index, header) in (self.first_index..).zip(&mut self.headers) {
            let bucket = &mut self.buckets[header.hash as usize & (bucket_count - 1)];
            header.previous = std::mem::replace(bucket, index);
        }
    }
}

#[derive(Default)]
struct TreeIndex {
    /// No write of the tree is later.
    last_index: WriteIndex,
    /// The latest write of each key.
    sorted: OnceCell<BTreeMap<SortedKey, WriteIndex>>,
    /// The end of the log at the last scan.
    scanned_at: Cell<WriteIndex>,
}

#[derive(Default)]
pub(crate) struct WriteLog {
    entries: Entries,
    /// By tree id.
    trees: Vec<TreeIndex>,
    /// The number of writes at the end of the log that can still be rolled back.
    open_write_count: usize,
}

impl WriteLog {
    fn find_written_tree(&self, tree: TreeId) -> Option<&TreeIndex> {
        let Entries { headers, first_index, .. } = &self.entries;
        self.trees.get(tree as usize).filter(|index| index.last_index >= *first_index && !headers.is_empty())
    }

    /// Returns the latest write of `key`.
    pub fn find_write(&self, tree: TreeId, key: &[u8]) -> Option<Write<'_>> {
        self.find_written_tree(tree)?;
        let index = self.entries.find_latest_index(hash_key(tree, key), tree, key)?;
        Some(self.entries.get_write(index))
    }

    /// Starts to load the bucket of `hash` into the cache.
    pub fn prefetch_bucket(&self, hash: u64) {
        prefetch_value(&self.entries.buckets[self.entries.get_bucket_index(hash)]);
    }

    /// Returns whether a record after `seq` has written any key with `hash`.
    fn has_write_after(&self, hash: u64, seq: Seq) -> bool {
        self.entries.list_indexes(hash).next().is_some_and(|index| self.entries.get_header(index).seq > seq)
    }

    /// Returns whether no record after `seq` has written a key with one of `key_hashes`, or a key in one of `ranges`.
    #[inline]
    pub fn is_unchanged_since<'a>(
        &self,
        seq: Seq,
        mut key_hashes: impl Iterator<Item = u64>,
        mut ranges: impl Iterator<Item = (TreeId, KeyRange<'a>)>,
    ) -> bool {
        let is_range_unchanged = |(tree, range)| {
            let Some(mut cursor) = self.scan(tree, range, Direction::Ascending) else { return true };
            while cursor.current.is_some_and(|write| write.seq <= seq) {
                cursor.advance();
            }
            cursor.current.is_none()
        };
        key_hashes.all(|hash| !self.has_write_after(hash, seq)) && ranges.all(is_range_unchanged)
    }

    /// Returns the latest write of each key in `range`. It may be `None` if the tree has no writes.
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
        let (start, end) = range.to_bounds();
        let indexes = sorted.range((start.map(SortedKey::from_slice), end.map(SortedKey::from_slice)));
        let mut cursor = PendingCursor { entries, indexes, direction, current: None };
        cursor.advance();
        Some(cursor)
    }

    /// Returns all writes, oldest first.
    pub fn list_writes(&self) -> impl DoubleEndedIterator<Item = Write<'_>> + Clone {
        (self.entries.first_index..self.entries.get_end_index()).map(|index| self.entries.get_write(index))
    }

    pub fn append(&mut self, Write { seq, hash, tree, key, value }: Write<'_>) {
        let entries = &mut self.entries;
        if entries.headers.len() >= entries.buckets.len() / 2 {
            entries.resize_buckets();
        }
        let (index, bucket_index) = (entries.get_end_index(), entries.get_bucket_index(hash));
        entries.headers.push_back(Header {
            seq,
            hash,
            previous: std::mem::replace(&mut entries.buckets[bucket_index], index),
            offset: entries.first_offset + entries.bytes.len() as u64,
            tree,
            key_length: key.len() as u32,
            value_length: value.map(|value| value.len() as u32),
        });
        entries.bytes.extend_from_slice(key);
        value.inspect(|value| entries.bytes.extend_from_slice(value));
        prefetch_spare_capacity(&entries.bytes, key.len() + value.map_or(0, <[u8]>::len));
        self.open_write_count += 1;

        if self.trees.len() <= tree as usize {
            self.trees.resize_with(tree as usize + 1, TreeIndex::default);
        }
        let tree_index = &mut self.trees[tree as usize];
        tree_index.last_index = index;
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
        self.open_write_count = 0;
    }

    /// Removes the writes since [`Self::keep_writes`].
    pub fn roll_back(&mut self) {
        let entries = &mut self.entries;
        for _ in 0..std::mem::take(&mut self.open_write_count) {
            let index = entries.get_end_index() - 1;
            let Header { hash, previous, offset, tree, .. } = *entries.get_header(index);
            let bucket_index = entries.get_bucket_index(hash);
            entries.buckets[bucket_index] = previous;
            if let Some(sorted) = self.trees[tree as usize].sorted.get_mut() {
                let key = entries.get_write(index).key;
                match entries.find_latest_index(hash, tree, key) {
                    Some(replaced) => sorted.insert(SortedKey::from_slice(key), replaced),
                    None => sorted.remove(&SortedKey::from_slice(key)),
                };
            }
            entries.headers.pop_back();
            entries.bytes.truncate((offset - entries.first_offset) as usize);
        }
    }

    /// Removes the writes of the records through `seq`, none of which can be rolled back.
    pub fn remove_through(&mut self, seq: Seq) {
        let entries = &mut self.entries;
        let removed_count = entries.headers.partition_point(|header| header.seq <= seq);
        let first_index = entries.first_index + removed_count as u64;
        for (tree, tree_index) in (0..).zip(&mut self.trees) {
            let Some(sorted) = tree_index.sorted.get_mut() else { continue };
            // One pass over the map is cheaper than a search for each key, unless few are removed.
            if removed_count >= entries.headers.len() / 8 {
                sorted.retain(|_, index| *index >= first_index);
                continue;
            }
            for index in
                (entries.first_index..first_index).filter(|&index| entries.get_header(index).tree == tree)
            {
                let Write { hash, key, .. } = entries.get_write(index);
                if entries.find_latest_index(hash, tree, key) == Some(index) {
                    sorted.remove(&SortedKey::from_slice(key));
                }
            }
        }
        entries.headers.drain(..removed_count);
        entries.first_index = first_index;
        let Entries { headers, bytes, first_offset, .. } = entries;
        let unused_bytes =
            headers.front().map_or(bytes.len(), |header| (header.offset - *first_offset) as usize);
        if unused_bytes >= bytes.len() / 4 * 3 {
            bytes.drain(..unused_bytes);
            *first_offset += unused_bytes as u64;
        }
        // The buckets of a past burst would no longer fit the processor's cache.
        let bucket_count = entries.buckets.len() as u64;
        if entries.get_end_index() > entries.resized_at + 16 * bucket_count
            && 32 * (removed_count + entries.headers.len() + MIN_BUCKET_COUNT) < bucket_count as usize
        {
            entries.resize_buckets();
        }
    }
}

/// A position in a range of pending writes.
pub(crate) struct PendingCursor<'a> {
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

    #[test]
    fn sorted_keys_have_the_order_of_their_bytes() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..100_000 {
            // Mostly zeros, which the padding must not be confused with.
            let [left, right] = [(); 2].map(|()| {
                let length = random.random_range(0..48);
                Vec::from_iter(
                    (0..length).map(|_| if random.random_ratio(1, 24) { random.random() } else { 0u8 }),
                )
            });
            assert_eq!(SortedKey::from_slice(&left).cmp(&SortedKey::from_slice(&right)), left.cmp(&right));
        }
    }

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
                        hash: hash_key(tree, &[key]),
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
