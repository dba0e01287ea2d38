//! A multi-version delta in front of a forest: a hash index for point reads, and sorted runs for scans.

use std::cmp::Ordering;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{Arc, OnceLock};

use curlew_btree::{Direction, KeyRange, Snapshot, TreeId};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Write;

const NO_ENTRY: u32 = u32::MAX;
/// A run is merged into the one before it unless that is this many times as long.
const RUN_GROWTH_FACTOR: usize = 4;

struct Entry<'a> {
    write: Write<'a>,
    /// The earlier entry of the same bucket.
    previous_index: u32,
}

/// The writes since the last merge. They borrow from their batches. One thread appends, and any thread reads.
struct Window<'a> {
    entries: Box<[OnceLock<Entry<'a>>]>,
    buckets: Box<[AtomicU32]>,
}

/// The tree and the first 12 bytes of the key, so that most comparisons read no entry, and the entry's index.
type RunEntry = (u128, u32);

/// One version of the delta.
#[derive(Clone)]
pub struct Delta<'a> {
    window: Arc<Window<'a>>,
    entry_count: u32,
    /// Oldest first. Each has the last write to each of its keys, in key order.
    runs: Vec<Arc<Vec<RunEntry>>>,
}

fn compute_head(tree: TreeId, key: &[u8]) -> u128 {
    let (mut bytes, length) = ([0; 16], key.len().min(12));
    bytes[..4].copy_from_slice(&tree.to_be_bytes());
    bytes[4..4 + length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(bytes)
}

impl<'a> Delta<'a> {
    pub fn new(capacity: usize) -> Self {
        let entries = (0..capacity).map(|_| OnceLock::new()).collect();
        let buckets = (0..capacity.next_power_of_two()).map(|_| NO_ENTRY.into()).collect();
        Self { window: Arc::new(Window { entries, buckets }), entry_count: 0, runs: Vec::new() }
    }

    pub fn has_capacity(&self, write_count: usize) -> bool {
        self.entry_count as usize + write_count <= self.window.entries.len()
    }

    fn get_entry(&self, index: u32) -> &Entry<'a> {
        self.window.entries[index as usize].get().expect("an indexed entry is written")
    }

    fn get_bucket(&self, tree: TreeId, key: &[u8]) -> &AtomicU32 {
        &self.window.buckets[xxh3_64_with_seed(key, tree.into()) as usize & (self.window.buckets.len() - 1)]
    }

    fn compare_keys(&self, left: &RunEntry, right: &RunEntry) -> Ordering {
        left.0
            .cmp(&right.0)
            .then_with(|| self.get_entry(left.1).write.key.cmp(self.get_entry(right.1).write.key))
    }

    pub fn append_writes(&mut self, writes: &[Write<'a>]) {
        let mut run = Vec::with_capacity(writes.len());
        for &write in writes {
            let bucket = self.get_bucket(write.tree, write.key);
            let entry = Entry { write, previous_index: bucket.load(Acquire) };
            assert!(self.window.entries[self.entry_count as usize].set(entry).is_ok());
            bucket.store(self.entry_count, Release);
            run.push((compute_head(write.tree, write.key), self.entry_count));
            self.entry_count += 1;
        }
        run.sort_unstable_by(|left, right| self.compare_keys(left, right).then(right.1.cmp(&left.1)));
        run.dedup_by(|left, right| self.compare_keys(left, right).is_eq());
        while let Some(older) = self.runs.pop_if(|older| older.len() < RUN_GROWTH_FACTOR * run.len()) {
            run = self.merge_runs(&older, &run);
        }
        self.runs.push(Arc::new(run));
    }

    fn merge_runs(&self, mut older: &[RunEntry], mut newer: &[RunEntry]) -> Vec<RunEntry> {
        let mut merged = Vec::with_capacity(older.len() + newer.len());
        while let (Some(left), Some(right)) = (older.first(), newer.first()) {
            let ordering = self.compare_keys(left, right);
            merged.push(if ordering.is_lt() { *left } else { *right });
            (older, newer) =
                (&older[usize::from(ordering.is_le())..], &newer[usize::from(ordering.is_ge())..]);
        }
        merged.extend(older.iter().chain(newer));
        merged
    }

    /// Returns the last write to each key, in key order.
    pub fn list_sorted_writes(&self) -> Vec<Write<'a>> {
        let run = self.runs.iter().rev().fold(Vec::new(), |newer, older| self.merge_runs(older, &newer));
        run.iter().map(|(_, index)| self.get_entry(*index).write).collect()
    }

    /// Returns the last write to `key` that this version has.
    pub fn find_write(&self, tree: TreeId, key: &[u8]) -> Option<Write<'a>> {
        let mut index = self.get_bucket(tree, key).load(Acquire);
        while index != NO_ENTRY {
            let Entry { write, previous_index } = *self.get_entry(index);
            if index < self.entry_count && (write.tree, write.key) == (tree, key) {
                return Some(write);
            }
            index = previous_index;
        }
        None
    }

    /// Calls `visit` with each key of `tree` from `start` on, over those of `base`, until it returns false.
    pub fn scan_keys(
        &self,
        base: &Snapshot,
        tree: TreeId,
        start: &[u8],
        mut visit: impl FnMut(&[u8]) -> bool,
    ) {
        let start_head = compute_head(tree, start);
        let is_before = |&(head, index): &RunEntry| {
            head < start_head || (head == start_head && self.get_entry(index).write.key < start)
        };
        let mut runs: SmallVec<[_; 8]> =
            self.runs.iter().rev().map(|run| &run[run.partition_point(is_before)..]).collect();
        let mut take_write = || {
            // Of equal keys, the newest run's comes first.
            let least = *runs.iter().filter_map(|run| run.first()).min_by(|a, b| self.compare_keys(a, b))?;
            for run in &mut runs {
                *run = &run[usize::from(
                    run.first().is_some_and(|first| self.compare_keys(first, &least).is_eq()),
                )..];
            }
            Some(self.get_entry(least.1).write).filter(|write| write.tree == tree)
        };
        let mut cursor = base.get_tree(tree).range(KeyRange::starting_at(start), Direction::Ascending);
        let mut next_write = take_write();
        loop {
            let base_key = cursor.get_entry().map(|(key, _)| key);
            match (next_write, base_key) {
                (Some(write), _) if base_key.is_none_or(|key| write.key <= key) => {
                    if write.value.is_some() && !visit(write.key) {
                        return;
                    }
                    if base_key == Some(write.key) {
                        cursor.advance();
                    }
                    next_write = take_write();
                }
                (_, Some(key)) if visit(key) => cursor.advance(),
                _ => return,
            }
        }
    }
}
