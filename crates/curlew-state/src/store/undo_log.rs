//! The values that the latest records replaced, from which the state between two published versions is read.
//!
//! It is local to a node, and is in no checkpoint or hash.

use std::cell::{Cell, OnceCell};
use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use curlew_btree::{Direction, KeyRange};
use curlew_types::{Catalog, Seq};
use parking_lot::Mutex;

use super::{
    PendingStore, ReadStore, StoreCursor, TASKS_TREE, TreeId, WriteStore, append_access, list_accesses,
};
use crate::Version;
use crate::deploy::Deployment;
use crate::rows::{get_index_tree, get_table_tree};

const MAX_LOG_BYTES: usize = 8 << 20;
/// What a chunk counts besides its times and values.
const CHUNK_OVERHEAD_BYTES: usize = 384;
/// A [`PastState`] restores the trees in this many groups, each at its first read.
const TREE_GROUP_COUNT: usize = 64;

/// Keys with the values that they had before a write, in the order of the writes.
#[derive(Default)]
pub(crate) struct ReplacedValues {
    accesses: Vec<u8>,
    /// For each access, the index of its record in the chunk.
    record_indexes: Vec<u32>,
}

impl ReplacedValues {
    pub(crate) fn push_value(&mut self, record_index: usize, tree: TreeId, key: &[u8], value: Option<&[u8]>) {
        append_access(&mut self.accesses, (tree, key, value));
        self.record_indexes.push(record_index as u32);
    }
}

/// What undoes the records that were applied together.
pub(crate) struct UndoChunk {
    /// The record before the first one.
    pub(crate) previous_seq: Seq,
    /// The cluster time of each record.
    pub(crate) times_ms: Vec<u64>,
    /// All writes to one tree are in the same list.
    pub(crate) values: Vec<ReplacedValues>,
    /// Whether the records wrote rows or tasks whose values were not kept.
    pub(crate) has_lost_values: bool,
    /// The trees that its deploy has removed or rewritten.
    pub(crate) lost_trees: Vec<TreeId>,
    /// The application that the first record replaced, if it is a deploy.
    pub(crate) replaced_deployment: Option<Deployment>,
}

impl UndoChunk {
    fn get_last_seq(&self) -> Seq {
        Seq(self.previous_seq.0 + self.times_ms.len() as u64)
    }

    fn get_size_bytes(&self) -> usize {
        let measure_values = |values: &ReplacedValues| {
            values.accesses.capacity() + values.record_indexes.capacity() * size_of::<u32>()
        };
        CHUNK_OVERHEAD_BYTES
            + size_of_val(&*self.times_ms)
            + self.values.iter().map(measure_values).sum::<usize>()
    }
}

/// Returns the trees that a deploy from `old` to `new` may have removed or rewritten.
pub(crate) fn list_changed_trees(old: &Catalog, new: &Catalog) -> Vec<TreeId> {
    let list_trees = |catalog: &Catalog| -> BTreeSet<TreeId> {
        let index_trees =
            catalog.tables().flat_map(|table| &table.indexes).map(|index| get_index_tree(index.id));
        catalog.tables().map(|table| get_table_tree(table.id)).chain(index_trees).collect()
    };
    let has_changed_tasks = old.tasks().any(|task| new.get_task_by_id(task.id) != Some(task));
    list_trees(old)
        .difference(&list_trees(new))
        .copied()
        .chain(has_changed_tasks.then_some(TASKS_TREE))
        .collect()
}

#[derive(Default)]
struct ChunkQueue {
    /// Each continues its predecessor.
    chunks: VecDeque<Arc<UndoChunk>>,
    size_bytes: usize,
}

/// The log of one state. A clone shares it.
#[derive(Clone, Default)]
pub(crate) struct UndoLog(Arc<Mutex<ChunkQueue>>);

impl UndoLog {
    pub(crate) fn push_chunk(&self, chunk: UndoChunk) {
        let queue = &mut *self.0.lock();
        // The size does not count applications, so only one is retained.
        let mut removed_count = (chunk.replaced_deployment.as_ref())
            .and_then(|_| queue.chunks.iter().position(|chunk| chunk.replaced_deployment.is_some()))
            .map_or(0, |index| index + 1);
        queue.size_bytes += chunk.get_size_bytes();
        queue.chunks.push_back(Arc::new(chunk));
        while (removed_count > 0 || queue.size_bytes > MAX_LOG_BYTES)
            && let Some(oldest) = queue.chunks.pop_front()
        {
            queue.size_bytes -= oldest.get_size_bytes();
            removed_count = removed_count.saturating_sub(1);
        }
    }

    /// Returns the earliest record after which the log holds every record, unless it is empty.
    pub(crate) fn get_start_seq(&self) -> Option<Seq> {
        self.0.lock().chunks.front().map(|chunk| chunk.previous_seq)
    }

    /// Returns the state after record `seq`, if that precedes `version` and the log holds the records between them.
    pub(crate) fn rewind_version(&self, version: &Version, seq: Seq) -> Option<PastState> {
        let queue = self.0.lock();
        let start_index = queue.chunks.partition_point(|chunk| chunk.get_last_seq() <= seq);
        let chunks = queue.chunks.range(start_index..).take_while(|chunk| chunk.previous_seq < version.seq());
        let chunks = Vec::from_iter(chunks.cloned());
        drop(queue);
        let record_index = seq.0.checked_sub(chunks.first()?.previous_seq.0)?;
        let time_ms = chunks[0].times_ms[record_index as usize];
        let replaced_deployment = (chunks.iter().filter(|chunk| chunk.previous_seq >= seq))
            .find_map(|chunk| chunk.replaced_deployment.as_ref());
        let deployment = replaced_deployment.unwrap_or(version.deployment()).clone();
        let has_lost_values = chunks.iter().any(|chunk| chunk.has_lost_values);
        let lost_trees = chunks.iter().flat_map(|chunk| &chunk.lost_trees).copied().collect();
        let (stores, has_read_lost_tree) = (std::array::from_fn(|_| OnceCell::new()), Cell::new(false));
        let version = version.clone();
        Some(PastState {
            version,
            deployment,
            time_ms,
            seq,
            chunks,
            has_lost_values,
            lost_trees,
            stores,
            has_read_lost_tree,
        })
    }
}

/// The rows, indexes and keyed tasks after a record that precedes `version`.
pub(crate) struct PastState {
    pub(crate) version: Version,
    pub(crate) deployment: Deployment,
    /// The cluster time of the next record.
    pub(crate) time_ms: u64,
    seq: Seq,
    chunks: Vec<Arc<UndoChunk>>,
    has_lost_values: bool,
    lost_trees: BTreeSet<TreeId>,
    stores: [OnceCell<Box<PendingStore>>; TREE_GROUP_COUNT],
    /// Whether a read may have returned a later value.
    pub(crate) has_read_lost_tree: Cell<bool>,
}

impl PastState {
    fn get_store(&self, tree: TreeId) -> &PendingStore {
        if self.has_lost_values || self.lost_trees.contains(&tree) {
            self.has_read_lost_tree.set(true);
        }
        let group_index = tree as usize % TREE_GROUP_COUNT;
        self.stores[group_index].get_or_init(|| Box::new(self.restore_group(group_index)))
    }

    fn restore_group(&self, group_index: usize) -> PendingStore {
        let mut undone_accesses = Vec::new();
        for chunk in &self.chunks {
            let kept_record_count = self.seq.0.saturating_sub(chunk.previous_seq.0);
            for values in &chunk.values {
                for (access, &record_index) in list_accesses(&values.accesses).zip(&values.record_indexes) {
                    if access.0 as usize % TREE_GROUP_COUNT == group_index
                        && u64::from(record_index) >= kept_record_count
                    {
                        undone_accesses.push(access);
                    }
                }
            }
        }
        let mut store = PendingStore::new(self.version.clone());
        for (tree, key, value) in undone_accesses.into_iter().rev() {
            match value {
                Some(value) => store.put(tree, key, value),
                None => store.delete(tree, key),
            }
        }
        store
    }
}

impl ReadStore for PastState {
    fn get(&self, tree: TreeId, key: &[u8]) -> Option<&[u8]> {
        self.get_store(tree).get(tree, key)
    }

    fn range(&self, tree: TreeId, range: KeyRange<'_>, direction: Direction) -> StoreCursor<'_> {
        self.get_store(tree).range(tree, range, direction)
    }
}
