//! Finds the read-only transactions whose result a later record may have changed.
//!
//! A [`ReadTracker`] collects what a transaction reads, applying a record lists its [`WrittenKeys`], and a
//! [`WatchIndex`] matches the two. A read is kept as a hash, and a range as the prefix that its keys share,
//! so a match may be spurious. A write to anything that was read always matches.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, HashMap};

use curlew_btree::KeyRange;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::store::{TreeId, append_access, list_accesses};

/// A transaction with more reads depends on the whole of each tree that it read, which bounds its memory.
const MAX_READ_COUNT: usize = 64;
/// Holds a listed key, so that most records allocate once.
const TYPICAL_ENTRY_BYTES: usize = 64;
/// The `prefix_length` of a read of one key.
const WHOLE_KEY: u32 = u32::MAX;

/// A set of trees. It may also contain trees that were never inserted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TreeSet(u64);

impl TreeSet {
    fn from_tree(tree: TreeId) -> Self {
        Self(1 << (tree % u64::BITS))
    }

    /// Adds the trees of `other`.
    pub fn insert_all(&mut self, other: Self) {
        self.0 |= other.0;
    }

    /// Returns whether the sets have a tree in common.
    pub fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }
}

impl FromIterator<TreeId> for TreeSet {
    fn from_iter<I: IntoIterator<Item = TreeId>>(trees: I) -> Self {
        Self(trees.into_iter().fold(0, |bits, tree| bits | Self::from_tree(tree).0))
    }
}

/// The keys of rows, indexes and tasks that one record wrote.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WrittenKeys {
    /// The keys in the trees that [`State::watch_trees`](crate::State::watch_trees) named.
    bytes: Vec<u8>,
    /// The other trees that the record wrote to.
    pub unlisted_trees: TreeSet,
}

impl WrittenKeys {
    #[inline]
    pub(crate) fn add_key<K: AsRef<[u8]>>(
        &mut self,
        watched_trees: TreeSet,
        tree: TreeId,
        get_key: impl FnOnce() -> K,
    ) {
        if watched_trees.intersects(TreeSet::from_tree(tree)) {
            self.bytes.reserve(TYPICAL_ENTRY_BYTES);
            append_access(&mut self.bytes, (tree, get_key().as_ref(), None));
        } else {
            self.unlisted_trees.insert_all(TreeSet::from_tree(tree));
        }
    }

    /// Adds the keys of `other`.
    pub(crate) fn merge(&mut self, other: Self) {
        self.unlisted_trees.insert_all(other.unlisted_trees);
        if self.bytes.is_empty() {
            self.bytes = other.bytes;
        } else {
            self.bytes.extend_from_slice(&other.bytes);
        }
    }

    /// Returns the size of the listed keys, which is 0 if there are none.
    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len()
    }
}

/// A read of one key, or of the keys with one prefix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Read {
    tree: TreeId,
    prefix_length: u32,
    hash: u64,
}

fn hash_key(tree: TreeId, key: &[u8]) -> u64 {
    xxh3_64_with_seed(key, tree.into())
}

impl Read {
    fn from_prefix(tree: TreeId, prefix: &[u8]) -> Self {
        Self { tree, prefix_length: prefix.len() as u32, hash: hash_key(tree, prefix) }
    }
}

/// Collects the reads of a transaction from [`Version::begin_tracked`](crate::Version::begin_tracked).
#[derive(Default)]
pub struct ReadTracker {
    reads: RefCell<Vec<Read>>,
    has_read_time: Cell<bool>,
}

impl ReadTracker {
    pub(crate) fn add_key(&self, tree: TreeId, key: &[u8]) {
        self.reads.borrow_mut().push(Read { tree, prefix_length: WHOLE_KEY, hash: hash_key(tree, key) });
    }

    pub(crate) fn add_range(&self, tree: TreeId, range: KeyRange<'_>) {
        let bounds = range.start.iter().zip(range.end.unwrap_or_default());
        let prefix_length = bounds.take_while(|(start, end)| start == end).count();
        self.reads.borrow_mut().push(Read::from_prefix(tree, &range.start[..prefix_length]));
    }

    pub(crate) fn add_time(&self) {
        self.has_read_time.set(true);
    }

    /// Returns what the transaction's result depends on.
    pub fn into_dependencies(self) -> Dependencies {
        let mut reads = self.reads.into_inner();
        reads.sort_unstable();
        reads.dedup();
        let mut dependencies = Dependencies { reads: reads.into(), has_read_time: self.has_read_time.get() };
        if dependencies.get_read_count() > MAX_READ_COUNT {
            dependencies.widen_to_trees();
        }
        dependencies
    }
}

/// What a read-only transaction's result depends on, apart from its inputs and the deployed application.
#[derive(Clone, Debug, Default)]
pub struct Dependencies {
    reads: Box<[Read]>,
    /// Whether it read the cluster time.
    pub has_read_time: bool,
}

impl Dependencies {
    /// Returns whether the transaction read neither the state nor the time.
    pub fn is_empty(&self) -> bool {
        self.reads.is_empty() && !self.has_read_time
    }

    /// Returns the number of keys and ranges that it depends on.
    pub fn get_read_count(&self) -> usize {
        self.reads.len()
    }

    /// Replaces the reads of each tree by one of the whole tree, unless that saves none.
    pub fn widen_to_trees(&mut self) {
        let mut reads = Vec::from_iter(self.reads.iter().map(|read| Read::from_prefix(read.tree, &[])));
        reads.dedup();
        if reads.len() < self.reads.len() {
            self.reads = reads.into();
        }
    }

    /// Returns the trees that it read.
    pub fn get_trees(&self) -> TreeSet {
        self.reads.iter().map(|read| read.tree).collect()
    }
}

/// Maps a written key to the watchers that depend on it.
pub struct WatchIndex<Watcher> {
    /// The number of reads of each tree and prefix length. A written key costs one hash for each length.
    prefix_lengths: BTreeMap<(TreeId, u32), usize>,
    /// Never iterated, so its order cannot affect behaviour.
    watchers: HashMap<u64, Watchers<Watcher>>,
}

/// Most keys have one watcher, and some have every listener.
enum Watchers<Watcher> {
    One(Watcher),
    Many(BTreeSet<Watcher>),
}

impl<Watcher> Default for WatchIndex<Watcher> {
    fn default() -> Self {
        Self { prefix_lengths: BTreeMap::new(), watchers: HashMap::new() }
    }
}

impl<Watcher: Copy + Ord> WatchIndex<Watcher> {
    /// Adds `watcher`, which must not be in the index.
    pub fn insert(&mut self, watcher: Watcher, dependencies: &Dependencies) {
        for read in &dependencies.reads {
            *self.prefix_lengths.entry((read.tree, read.prefix_length)).or_default() += 1;
            let watchers = self.watchers.entry(read.hash).or_insert(Watchers::One(watcher));
            match watchers {
                Watchers::One(other) if *other == watcher => {}
                Watchers::One(other) => *watchers = Watchers::Many([*other, watcher].into()),
                Watchers::Many(others) => _ = others.insert(watcher),
            }
        }
    }

    /// Removes `watcher`, which was inserted with `dependencies`.
    pub fn remove(&mut self, watcher: Watcher, dependencies: &Dependencies) {
        for read in &dependencies.reads {
            let length_key = (read.tree, read.prefix_length);
            let read_count = self.prefix_lengths.get_mut(&length_key).expect("the watcher was inserted");
            *read_count -= 1;
            if *read_count == 0 {
                self.prefix_lengths.remove(&length_key);
            }
            let is_last = match self.watchers.get_mut(&read.hash) {
                Some(Watchers::Many(watchers)) => watchers.remove(&watcher) && watchers.is_empty(),
                Some(Watchers::One(only)) => *only == watcher,
                // Two of the watcher's reads have one hash.
                None => false,
            };
            if is_last {
                self.watchers.remove(&read.hash);
            }
        }
    }

    /// Returns the trees that any watcher read.
    pub fn get_trees(&self) -> TreeSet {
        self.prefix_lengths.keys().map(|&(tree, _)| tree).collect()
    }

    /// Returns the watchers that depend on a listed key of `written_keys`.
    pub fn find_watchers(&self, written_keys: &WrittenKeys) -> BTreeSet<Watcher> {
        let (mut hashes, mut found) = (BTreeSet::new(), BTreeSet::new());
        for (tree, key, _) in list_accesses(&written_keys.bytes) {
            for (&(_, length), _) in self.prefix_lengths.range((tree, 0)..=(tree, WHOLE_KEY)) {
                let prefix = if length == WHOLE_KEY { Some(key) } else { key.get(..length as usize) };
                let Some(hash) = prefix.map(|prefix| hash_key(tree, prefix)) else { continue };
                // Every key of a bulk write may have the same prefix, whose watchers are added once.
                match self.watchers.get(&hash).filter(|_| hashes.insert(hash)) {
                    Some(Watchers::One(watcher)) => _ = found.insert(*watcher),
                    Some(Watchers::Many(watchers)) => found.extend(watchers),
                    None => {}
                }
            }
        }
        found
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TREE: TreeId = 70;

    fn track_reads(read: impl FnOnce(&ReadTracker)) -> Dependencies {
        let tracker = ReadTracker::default();
        read(&tracker);
        tracker.into_dependencies()
    }

    fn find_watchers(index: &WatchIndex<u32>, tree: TreeId, key: &[u8]) -> Vec<u32> {
        let mut written_keys = WrittenKeys::default();
        written_keys.add_key(index.get_trees(), tree, || key);
        index.find_watchers(&written_keys).into_iter().collect()
    }

    #[test]
    fn a_write_finds_the_readers_of_its_key_and_of_its_ranges_until_they_are_removed() {
        let watchers = [
            track_reads(|tracker| tracker.add_key(TREE, b"ann")),
            track_reads(|tracker| tracker.add_range(TREE, KeyRange::between(b"an", b"an\xff"))),
            track_reads(|tracker| {
                tracker.add_key(TREE, b"ann");
                tracker.add_range(TREE, KeyRange::between(b"ann", b"ann\xff"));
            }),
        ];
        let mut index = WatchIndex::default();
        (0..).zip(&watchers).for_each(|(id, dependencies)| index.insert(id, dependencies));
        assert_eq!(find_watchers(&index, TREE, b"ann"), [0, 1, 2]);
        assert_eq!(find_watchers(&index, TREE, b"andy"), [1]);
        assert!(find_watchers(&index, TREE, b"a").is_empty());
        assert!(find_watchers(&index, TREE + u64::BITS, b"ann").is_empty());

        index.remove(2, &watchers[2]);
        assert_eq!(find_watchers(&index, TREE, b"ann"), [0, 1]);
        (0..2).for_each(|id| index.remove(id, &watchers[id as usize]));
        assert!(index.watchers.is_empty() && index.prefix_lengths.is_empty());
    }

    #[test]
    fn too_many_reads_become_one_read_of_the_tree() {
        let dependencies = track_reads(|tracker| {
            (0..=MAX_READ_COUNT).for_each(|key| tracker.add_key(TREE, &key.to_be_bytes()))
        });
        let mut index = WatchIndex::default();
        index.insert(0, &dependencies);
        assert_eq!((dependencies.reads.len(), find_watchers(&index, TREE, b"other")), (1, vec![0]));
    }

    #[test]
    fn a_key_of_a_tree_without_watchers_is_not_listed() {
        let mut written_keys = WrittenKeys::default();
        written_keys
            .add_key(TreeSet::from_tree(TREE), TREE + 1, || -> &[u8] { panic!("the key is not needed") });
        assert_eq!(
            (written_keys.get_size_bytes(), written_keys.unlisted_trees),
            (0, TreeSet::from_tree(TREE + 1))
        );
    }
}
