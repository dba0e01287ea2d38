//! Finds the read sets that a record has written to.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, Hash};

use hashbrown::hash_map::Entry;
use hashbrown::{HashMap, HashSet};

use super::interval_tree::IntervalTree;
use super::writes::TREE_BIT_COUNT;
use super::{ReadSet, TreeSet, WrittenKeys};
use crate::store::TreeId;

/// The read sets of many readers. The order of its hash tables affects no result.
pub struct ReadIndex<Reader> {
    read_sets: HashMap<Reader, ReadSet>,
    keys: HashMap<u64, KeyReaders<Reader>>,
    intervals: BTreeMap<TreeId, IntervalTree<Reader>>,
    /// The read sets that have each bit of a [`TreeSet`].
    tree_counts: [usize; TREE_BIT_COUNT],
}

/// Most keys have one reader, and some have all.
enum KeyReaders<Reader> {
    One(Reader),
    Many(Box<HashSet<Reader>>),
}

impl<Reader> Default for ReadIndex<Reader> {
    fn default() -> Self {
        Self {
            read_sets: HashMap::new(),
            keys: HashMap::new(),
            intervals: BTreeMap::new(),
            tree_counts: [0; TREE_BIT_COUNT],
        }
    }
}

impl<Reader: Copy + Ord + Hash> ReadIndex<Reader> {
    /// Returns whether the index has no reader.
    pub fn is_empty(&self) -> bool {
        self.read_sets.is_empty()
    }

    /// Sets the read set of `reader`.
    pub fn insert(&mut self, reader: Reader, reads: ReadSet) {
        self.remove(reader);
        for &hash in &reads.key_hashes {
            let readers = self.keys.entry(hash).or_insert(KeyReaders::One(reader));
            match readers {
                KeyReaders::One(other) if *other == reader => {}
                KeyReaders::One(other) => *readers = KeyReaders::Many(Box::new([*other, reader].into())),
                KeyReaders::Many(others) => _ = others.insert(reader),
            }
        }
        for interval in &reads.intervals {
            let priority = self.keys.hasher().hash_one((interval.get_start(), reader));
            self.intervals.entry(interval.tree).or_default().insert(interval, reader, priority);
        }
        reads.trees.list_bit_indexes().for_each(|index| self.tree_counts[index] += 1);
        self.read_sets.insert(reader, reads);
    }

    /// Removes `reader`, and returns its read set.
    pub fn remove(&mut self, reader: Reader) -> Option<ReadSet> {
        let reads = self.read_sets.remove(&reader)?;
        for &hash in &reads.key_hashes {
            let Entry::Occupied(mut entry) = self.keys.entry(hash) else { continue };
            let is_last = match entry.get_mut() {
                KeyReaders::One(only) => *only == reader,
                KeyReaders::Many(readers) => readers.remove(&reader) && readers.is_empty(),
            };
            if is_last {
                entry.remove();
            }
        }
        for interval in &reads.intervals {
            self.intervals.entry(interval.tree).or_default().remove(interval, reader);
        }
        reads.trees.list_bit_indexes().for_each(|index| self.tree_counts[index] -= 1);
        Some(reads)
    }

    /// Returns the trees that any reader has read.
    pub fn get_trees(&self) -> TreeSet {
        let mut trees = TreeSet::default();
        (0..).zip(self.tree_counts).filter(|(_, count)| *count > 0).for_each(|(tree, _)| trees.insert(tree));
        trees
    }

    /// Returns the readers whose read sets may cover any of `written_keys`, in ascending order.
    ///
    /// The keys and intervals that matched do not match again until their readers are inserted again. So a hot key with
    /// many readers costs nothing while they wait for their reruns.
    pub fn take_readers(&mut self, written_keys: &WrittenKeys) -> Vec<Reader> {
        let mut readers = Vec::new();
        if self.is_empty() {
            return readers;
        }
        // A tree is unlisted only until the applier hears of its first reader.
        if written_keys.unlisted_trees.list_bit_indexes().any(|index| self.tree_counts[index] > 0) {
            let is_affected =
                |(_, reads): &(_, &ReadSet)| reads.trees.intersects(written_keys.unlisted_trees);
            readers.extend(self.read_sets.iter().filter(is_affected).map(|(reader, _)| *reader));
        }
        for (hash, tree, key) in written_keys.list_keys() {
            match self.keys.remove(&hash) {
                Some(KeyReaders::One(reader)) => readers.push(reader),
                Some(KeyReaders::Many(others)) => readers.extend(*others),
                None => {}
            }
            if let Some(intervals) = self.intervals.get_mut(&tree) {
                intervals.take_readers(key, &mut readers);
            }
        }
        readers.sort_unstable();
        readers.dedup();
        readers
    }
}
