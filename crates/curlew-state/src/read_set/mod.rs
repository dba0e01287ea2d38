//! What a transaction has read, in the form against which later writes are checked.
//!
//! A [`ReadTracker`] collects the reads of a speculation, an access function or a live query, and yields a [`ReadSet`].
//! Applying a record lists its [`WrittenKeys`]. [`RecentWrites`] checks one read set against past records, and a
//! [`ReadIndex`] checks one record against many read sets.

mod index;
mod interval_tree;
mod tracker;
mod writes;

use std::cmp::Ordering;
use std::sync::Arc;

use curlew_btree::KeyRange;
use curlew_types::Catalog;

pub use self::index::ReadIndex;
pub use self::tracker::ReadTracker;
pub(crate) use self::tracker::TrackedReads;
pub use self::writes::{RecentWrites, TreeSet, WrittenKeys};
use crate::store::{TASKS_TREE, TreeId, list_application_trees};

/// The memory of a key, and of an interval besides its bounds, in a read set and in a [`ReadIndex`].
const KEY_BYTES: usize = 48;
const INTERVAL_OVERHEAD_BYTES: usize = 160;

/// What a transaction has read besides the trees.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReadInputs {
    /// Whether it read the cluster time.
    pub has_read_time: bool,
    /// Whether it read its caller, so that no other caller may get its result.
    pub is_private: bool,
    /// Whether it read a random number, so that no other request may get its result, even of the same caller.
    pub has_read_random: bool,
    /// Whether it read the number of its own record.
    pub(crate) has_read_seq: bool,
}

/// The keys of one tree from an inclusive start to an exclusive end. A clone shares the bounds.
#[derive(Clone, Debug)]
struct Interval {
    tree: TreeId,
    start_length: u32,
    /// The start, followed by the end. An interval is never empty, so an empty end stands for none.
    bounds: Arc<[u8]>,
}

impl Interval {
    fn new(tree: TreeId, range: KeyRange<'_>) -> Self {
        let bounds = range.start.iter().chain(range.end.unwrap_or_default()).copied().collect();
        Self { tree, start_length: range.start.len() as u32, bounds }
    }

    fn get_start(&self) -> &[u8] {
        &self.bounds[..self.start_length as usize]
    }

    fn get_end(&self) -> Option<&[u8]> {
        Some(&self.bounds[self.start_length as usize..]).filter(|end| !end.is_empty())
    }

    fn ends_after(&self, key: &[u8]) -> bool {
        self.get_end().is_none_or(|end| key < end)
    }
}

/// Orders the ends of intervals. `None` is the greatest.
fn compare_ends(left: Option<&[u8]>, right: Option<&[u8]>) -> Ordering {
    (left.is_none(), left).cmp(&(right.is_none(), right))
}

/// What a transaction's result depends on, apart from its arguments and the deployed application.
///
/// A key counts whether or not it had a value, and is kept as a 64-bit hash with a secret seed. Two keys with one hash
/// would only cause a needless rerun. A scan counts as the interval that it covered, with the gaps between its entries.
#[derive(Clone, Debug, Default)]
pub struct ReadSet {
    /// Sorted and distinct.
    key_hashes: Box<[u64]>,
    /// Sorted and disjoint.
    intervals: Box<[Interval]>,
    trees: TreeSet,
    inputs: ReadInputs,
}

impl ReadSet {
    pub(crate) fn new(reads: TrackedReads<'_>, trees: TreeSet, inputs: ReadInputs) -> Self {
        let mut key_hashes = Vec::from_iter(reads.list_key_hashes());
        key_hashes.sort_unstable();
        key_hashes.dedup();
        let has_keys = |(_, range): &(_, KeyRange<'_>)| range.end.is_none_or(|end| range.start < end);
        let mut ranges = Vec::from_iter(reads.list_ranges().filter(has_keys));
        ranges.sort_unstable_by_key(|(tree, range)| (*tree, range.start));
        ranges.dedup_by(|(tree, range), (previous_tree, previous)| {
            let overlaps = tree == previous_tree && previous.end.is_none_or(|end| range.start <= end);
            if overlaps && compare_ends(previous.end, range.end).is_lt() {
                previous.end = range.end;
            }
            overlaps
        });
        let intervals = ranges.into_iter().map(|(tree, range)| Interval::new(tree, range)).collect();
        Self { key_hashes: key_hashes.into(), intervals, trees, inputs }
    }

    /// Returns whether the transaction read neither the state nor the time.
    pub fn is_empty(&self) -> bool {
        self.key_hashes.is_empty() && self.intervals.is_empty() && !self.inputs.has_read_time
    }

    /// Returns what the transaction read besides the trees.
    pub fn get_inputs(&self) -> ReadInputs {
        self.inputs
    }

    /// Returns the trees that the transaction read.
    pub fn get_trees(&self) -> TreeSet {
        self.trees
    }

    /// Returns the memory of the read set and of its entries in a [`ReadIndex`].
    pub fn get_size_bytes(&self) -> usize {
        let measure_interval = |interval: &Interval| INTERVAL_OVERHEAD_BYTES + interval.bounds.len();
        KEY_BYTES * self.key_hashes.len() + self.intervals.iter().map(measure_interval).sum::<usize>()
    }

    /// Replaces the reads of a room's access function by reads of their whole trees, unless that saves no memory.
    pub fn widen_to_trees(&mut self, catalog: &Catalog) {
        let trees = [TASKS_TREE].into_iter().chain(list_application_trees(catalog));
        let intervals = (trees.filter(|&tree| self.trees.contains(tree)))
            .map(|tree| Interval::new(tree, KeyRange::starting_at(&[])));
        let widened = Self { key_hashes: Box::default(), intervals: intervals.collect(), ..*self };
        if widened.get_size_bytes() < self.get_size_bytes() {
            *self = widened;
        }
    }

    /// Returns the read set with each table and index of the application that is in `trees`, as a whole.
    pub(crate) fn cover_whole_tables(self, catalog: &Catalog, trees: TreeSet) -> Self {
        let trees = list_application_trees(catalog).into_iter().filter(|&tree| trees.contains(tree));
        let mut intervals = Vec::from_iter(trees.map(|tree| Interval::new(tree, KeyRange::starting_at(&[]))));
        let whole_trees = Vec::from_iter(intervals.iter().map(|interval| interval.tree));
        intervals
            .extend(self.intervals.iter().filter(|interval| !whole_trees.contains(&interval.tree)).cloned());
        intervals.sort_by_key(|interval| interval.tree);
        Self { intervals: intervals.into(), ..self }
    }

    /// Returns whether the transaction read `key` of `tree`, whose hash is `hash`.
    pub(crate) fn covers_key(&self, hash: u64, tree: TreeId, key: &[u8]) -> bool {
        let count = self.intervals.partition_point(|other| (other.tree, other.get_start()) <= (tree, key));
        self.intervals[..count].last().is_some_and(|last| last.tree == tree && last.ends_after(key))
            || self.key_hashes.binary_search(&hash).is_ok()
    }
}

#[cfg(test)]
mod tests;
