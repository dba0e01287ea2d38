//! The writer's hash index of a forest's cells, which also decides which keys get one.
//!
//! A bucket is one cache line. It holds a few cells, and counts the updates of a few keys that have none. A key gets a
//! cell at its third counted update, so a row that changes only once or twice stays in its leaf. A full bucket evicts
//! a cell, whose value then returns to its leaf. So the index bounds the cells' memory, and colliding keys only lose
//! their speed.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::TreeId;
use crate::cell::get_cell_key;
use crate::node::{NodePointer, prefetch_value};

const CELLS_PER_BUCKET: usize = 5;
const COUNTERS_PER_BUCKET: usize = 7;
/// The low bits of a counter hold its count, and the others those of its key's tag.
const COUNT_MASK: u16 = 3;
const UPDATES_BEFORE_CELL: u16 = 2;
/// With more entries for each bucket, over one key in 200 would find its bucket full if all had cells.
const ENTRIES_PER_BUCKET: usize = 2;

#[derive(Clone, Copy, Default)]
#[repr(align(64))]
struct Bucket {
    cells: [Option<NodePointer>; CELLS_PER_BUCKET],
    tags: [u16; CELLS_PER_BUCKET],
    /// Newest first.
    counters: [u16; COUNTERS_PER_BUCKET],
}

/// Every cell in it is in one of the forest's trees.
#[derive(Default)]
pub(crate) struct CellIndex {
    /// None, or a power of two.
    buckets: Vec<Bucket>,
    /// A cell that has left the index, and that the forest must now replace by its value.
    pub(crate) evicted_cell: Option<NodePointer>,
    eviction_count: usize,
    pub(crate) max_cell_count: usize,
}

#[inline]
pub(crate) fn hash_key(tree: TreeId, key: &[u8]) -> u64 {
    xxh3_64_with_seed(key, tree.into())
}

#[inline]
fn get_tag(hash: u64) -> u16 {
    (hash >> 48) as u16
}

impl CellIndex {
    #[inline]
    fn find_bucket_index(&self, hash: u64) -> usize {
        hash as usize & self.buckets.len().wrapping_sub(1)
    }

    #[inline]
    fn get_bucket(&self, hash: u64) -> Option<&Bucket> {
        self.buckets.get(self.find_bucket_index(hash))
    }

    #[inline]
    fn get_bucket_mut(&mut self, hash: u64) -> Option<&mut Bucket> {
        let index = self.find_bucket_index(hash);
        self.buckets.get_mut(index)
    }

    pub(crate) fn get_size_bytes(&self) -> usize {
        size_of_val(self.buckets.as_slice())
    }

    #[inline]
    pub(crate) fn prefetch_bucket(&self, hash: u64) {
        self.get_bucket(hash).inspect(|bucket| prefetch_value(*bucket));
    }

    /// Returns the cells whose keys may have `hash`.
    #[inline]
    pub(crate) fn list_candidates(&self, hash: u64) -> impl Iterator<Item = NodePointer> {
        let entries =
            self.get_bucket(hash).into_iter().flat_map(|bucket| bucket.tags.iter().zip(&bucket.cells));
        entries.filter_map(move |(tag, cell)| cell.filter(|_| *tag == get_tag(hash)))
    }

    /// Counts an update of a key without a cell, and returns whether it should get one now.
    #[inline]
    pub(crate) fn count_update(&mut self, hash: u64) -> bool {
        let Some(Bucket { counters, .. }) = self.get_bucket_mut(hash) else { return false };
        let tag = get_tag(hash) & !COUNT_MASK;
        let Some(counter) = counters.iter_mut().find(|counter| **counter & !COUNT_MASK == tag) else {
            counters.copy_within(..COUNTERS_PER_BUCKET - 1, 1);
            counters[0] = tag | 1;
            return false;
        };
        let is_due = *counter & COUNT_MASK >= UPDATES_BEFORE_CELL;
        *counter = if is_due { 0 } else { *counter + 1 };
        is_due
    }

    /// Adds a cell after [`Self::count_update`] or [`Self::remove_cell`] has found its bucket. It may evict another.
    pub(crate) fn insert_cell(&mut self, hash: u64, cell: NodePointer) {
        let victim_index = self.eviction_count % CELLS_PER_BUCKET;
        let Bucket { cells, tags, .. } = self.get_bucket_mut(hash).expect("an index with a cell has buckets");
        let index = cells.iter().position(Option::is_none).unwrap_or(victim_index);
        tags[index] = get_tag(hash);
        if let Some(victim) = cells[index].replace(cell) {
            assert!(self.evicted_cell.replace(victim).is_none(), "one write evicts at most one cell");
            self.eviction_count += 1;
        }
    }

    /// Removes `cell` if it is in the index.
    pub(crate) fn remove_cell(&mut self, hash: u64, cell: NodePointer) {
        let cells = self.get_bucket_mut(hash).into_iter().flat_map(|bucket| &mut bucket.cells);
        cells.for_each(|other| _ = other.take_if(|other| *other == cell));
    }

    /// Removes the cells of `tree`, in time proportional to the number of all cells.
    pub(crate) fn remove_tree_cells(&mut self, tree: TreeId) {
        for cell in self.buckets.iter_mut().flat_map(|bucket| &mut bucket.cells) {
            // SAFETY: A cell in the index is allocated.
            cell.take_if(|cell| get_cell_key(unsafe { cell.as_node() }).0 == tree);
        }
    }

    /// Grows the index for a forest of `entry_count` entries, as far as it then holds at most `max_cell_count` cells.
    pub(crate) fn grow_for_entries(&mut self, entry_count: usize) {
        let max_bucket_count =
            (self.max_cell_count / CELLS_PER_BUCKET).checked_ilog2().map_or(0, |bits| 1 << bits);
        let bucket_count = (entry_count / ENTRIES_PER_BUCKET).next_power_of_two().min(max_bucket_count);
        if bucket_count <= self.buckets.len() {
            return;
        }
        let old_buckets = std::mem::replace(&mut self.buckets, vec![Bucket::default(); bucket_count]);
        // Each new bucket takes the cells of one old bucket at most, so none is evicted.
        for cell in old_buckets.iter().flat_map(|bucket| bucket.cells).flatten() {
            // SAFETY: A cell in the index is allocated.
            let (tree, key) = get_cell_key(unsafe { cell.as_node() });
            self.insert_cell(hash_key(tree, key), cell);
        }
    }

    #[cfg(any(test, feature = "oracles"))]
    pub(crate) fn list_cells(&self) -> impl Iterator<Item = NodePointer> {
        self.buckets.iter().flat_map(|bucket| bucket.cells).flatten()
    }
}
