//! The keys that committed records have written.

use curlew_btree::KeyRange;
use curlew_types::Seq;

use super::ReadSet;
use crate::store::{TreeId, Write, WriteLog, append_access, hash_key, list_accesses};

/// Holds a listed key, so that most records allocate once.
const TYPICAL_ENTRY_BYTES: usize = 64;
/// A [`TreeSet`] treats the trees whose ids are equal modulo this as one.
pub(super) const TREE_BIT_COUNT: usize = u64::BITS as usize;

/// A set of trees. It may also contain trees that were never inserted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct TreeSet(u64);

impl TreeSet {
    pub(crate) const ALL: Self = Self(u64::MAX);

    fn from_tree(tree: TreeId) -> Self {
        Self(1 << (tree % u64::BITS))
    }

    pub(crate) fn insert(&mut self, tree: TreeId) {
        self.insert_all(Self::from_tree(tree));
    }

    /// Adds the trees of `other`.
    pub fn insert_all(&mut self, other: Self) {
        self.0 |= other.0;
    }

    pub(super) fn contains(self, tree: TreeId) -> bool {
        self.intersects(Self::from_tree(tree))
    }

    pub(super) fn intersects(self, other: Self) -> bool {
        self.0 & other.0 != 0
    }

    /// Returns the trees' ids modulo [`TREE_BIT_COUNT`].
    pub(super) fn list_bit_indexes(mut self) -> impl Iterator<Item = usize> {
        std::iter::from_fn(move || {
            let index = (self.0 != 0).then(|| self.0.trailing_zeros() as usize)?;
            self.0 &= self.0 - 1;
            Some(index)
        })
    }
}

/// The keys that records wrote, as far as application code can read them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WrittenKeys {
    /// The keys in the trees that [`State::watch_trees`](crate::State::watch_trees) named.
    bytes: Vec<u8>,
    /// The other trees that the records wrote to.
    pub(super) unlisted_trees: TreeSet,
}

impl WrittenKeys {
    #[inline]
    pub(crate) fn add_key<K: AsRef<[u8]>>(
        &mut self,
        watched_trees: TreeSet,
        tree: TreeId,
        get_key: impl FnOnce() -> K,
    ) {
        if watched_trees.contains(tree) {
            self.bytes.reserve(TYPICAL_ENTRY_BYTES);
            append_access(&mut self.bytes, (tree, get_key().as_ref(), None));
        } else {
            self.unlisted_trees.insert(tree);
        }
    }

    /// Adds the keys of `other`.
    pub fn merge(&mut self, other: Self) {
        self.unlisted_trees.insert_all(other.unlisted_trees);
        if self.bytes.is_empty() {
            self.bytes = other.bytes;
        } else {
            self.bytes.extend_from_slice(&other.bytes);
        }
    }

    /// Returns the size of the listed keys.
    pub fn get_size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the hash, the tree and the bytes of each listed key.
    pub(super) fn list_keys(&self) -> impl Iterator<Item = (u64, TreeId, &[u8])> {
        list_accesses(&self.bytes).map(|(tree, key, _)| (hash_key(tree, key), tree, key))
    }
}

/// The keys that the latest records wrote. A read set is checked against them when its transaction has finished,
/// since records commit while it runs.
pub struct RecentWrites {
    log: WriteLog,
    /// The writes through this record are unknown.
    start_seq: Seq,
    /// For each bit of a [`TreeSet`], the last record that wrote to such a tree without listing its keys.
    unlisted_seqs: [Seq; TREE_BIT_COUNT],
}

impl RecentWrites {
    /// Creates the list of the writes after record `start_seq`.
    pub fn new(start_seq: Seq) -> Self {
        Self { log: WriteLog::default(), start_seq, unlisted_seqs: [start_seq; TREE_BIT_COUNT] }
    }

    /// Adds the `written_keys` of the next records, of which `seq` is the last.
    pub fn append(&mut self, seq: Seq, written_keys: &WrittenKeys) {
        for (hash, tree, key) in written_keys.list_keys() {
            self.log.append(Write { seq, hash, tree, key, value: None });
        }
        self.log.keep_writes();
        written_keys.unlisted_trees.list_bit_indexes().for_each(|index| self.unlisted_seqs[index] = seq);
    }

    /// Forgets the writes through record `seq`.
    pub fn remove_through(&mut self, seq: Seq) {
        self.start_seq = self.start_seq.max(seq);
        self.log.remove_through(seq);
    }

    /// Returns true only if no record after `seq` has written to `reads`.
    pub fn is_unchanged_since(&self, seq: Seq, reads: &ReadSet) -> bool {
        let ranges = (reads.intervals.iter()).map(|interval| {
            (interval.tree, KeyRange { start: interval.get_start(), end: interval.get_end() })
        });
        seq >= self.start_seq
            && reads.trees.list_bit_indexes().all(|index| self.unlisted_seqs[index] <= seq)
            && self.log.is_unchanged_since(seq, reads.key_hashes.iter().copied(), ranges)
    }
}
