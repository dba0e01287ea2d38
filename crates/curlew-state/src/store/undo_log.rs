//! The values that the latest records replaced, from which the state between two published versions is read.
//!
//! It is local to a node, and is in no checkpoint or hash.

use std::cell::{Cell, OnceCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, OnceLock};

use curlew_btree::{Direction, KeyRange};
use curlew_types::{Catalog, Seq};
use parking_lot::Mutex;

use super::{
    PendingStore, ReadStore, StoreCursor, TASKS_TREE, TreeId, WriteStore, append_access, list_accesses,
};
use crate::Version;
use crate::deploy::{Deployment, list_narrowed_tables};
use crate::rows::{get_index_tree, get_table_tree};

const MAX_LOG_BYTES: usize = 8 << 20;
/// What a chunk counts besides its times and values.
const CHUNK_OVERHEAD_BYTES: usize = 384;
/// A read searches each segment once, and the last one is sorted again after each chunk.
const SEGMENT_BYTES: usize = 64 << 10;
/// The later writes that the scans of one [`PastState`] may visit, and the scans that may find any. A withdrawal
/// can need a past state for each of a room's listeners, so a read past these limits gives up.
const MAX_SCANNED_ENTRY_COUNT: usize = 1024;
const MAX_CHANGED_RANGE_COUNT: usize = 32;

/// Keys with the values that they had before a write, in the order of the writes.
#[derive(Default)]
pub(crate) struct ReplacedValues {
    accesses: Vec<u8>,
    /// For each access, the index of its record in the chunk, and its offset.
    locations: Vec<(u32, u32)>,
}

impl ReplacedValues {
    /// Allocates for about `count` more keys, which have `size_bytes` with their values.
    pub(crate) fn reserve_values(&mut self, count: usize, size_bytes: usize) {
        /// Exceeds the header of an access, so that a slightly longer value needs no reallocation.
        const OVERHEAD_BYTES: usize = 16;
        self.locations.reserve(count);
        self.accesses.reserve(size_bytes + count * OVERHEAD_BYTES);
    }

    pub(crate) fn push_value(&mut self, record_index: usize, tree: TreeId, key: &[u8], value: Option<&[u8]>) {
        self.locations.push((record_index as u32, self.accesses.len() as u32));
        append_access(&mut self.accesses, (tree, key, value));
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
            values.accesses.capacity()
                + size_of::<(u32, u32)>() * values.locations.capacity()
                + size_of::<IndexEntry>() * values.locations.len()
        };
        CHUNK_OVERHEAD_BYTES
            + size_of_val(&*self.times_ms)
            + self.values.iter().map(measure_values).sum::<usize>()
    }
}

/// Returns the trees that a deploy from `old` to `new` may have removed or rewritten.
pub(crate) fn list_changed_trees(old: &Catalog, new: &Catalog) -> Vec<TreeId> {
    let has_changed_tasks = old.tasks().any(|task| new.get_task_by_id(task.id) != Some(task));
    list_application_trees(old)
        .difference(&list_application_trees(new))
        .copied()
        .chain(list_narrowed_tables(old, new).map(|table| get_table_tree(table.id)))
        .chain(has_changed_tasks.then_some(TASKS_TREE))
        .collect()
}

/// Returns the trees of the tables and indexes of `catalog`.
pub(crate) fn list_application_trees(catalog: &Catalog) -> BTreeSet<TreeId> {
    let index_trees = catalog.tables().flat_map(|table| &table.indexes).map(|index| get_index_tree(index.id));
    catalog.tables().map(|table| get_table_tree(table.id)).chain(index_trees).collect()
}

/// Locates a replaced value in a [`Segment`].
#[derive(Clone, Copy)]
struct IndexEntry {
    /// The record that replaced it.
    seq: Seq,
    chunk_index: u16,
    list_index: u16,
    offset: u32,
}

/// Consecutive chunks. A deploy's chunk has a segment of its own.
#[derive(Clone, Default)]
struct Segment {
    chunks: Vec<Arc<UndoChunk>>,
    size_bytes: usize,
    has_lost_values: bool,
    /// By tree, key and order of writing. The first reader builds it, so the applier sorts nothing.
    index: OnceLock<Vec<IndexEntry>>,
}

impl Segment {
    fn is_deploy(&self) -> bool {
        self.chunks[0].replaced_deployment.is_some()
    }

    fn get_previous_seq(&self) -> Seq {
        self.chunks[0].previous_seq
    }

    fn read_entry(&self, entry: &IndexEntry) -> ((TreeId, &[u8]), Option<&[u8]>) {
        let values = &self.chunks[usize::from(entry.chunk_index)].values[usize::from(entry.list_index)];
        let access = list_accesses(&values.accesses[entry.offset as usize..]).next();
        let (tree, key, value) = access.expect("an access starts at the offset");
        ((tree, key), value)
    }

    fn build_index(&self) -> Vec<IndexEntry> {
        let mut index = Vec::new();
        for (chunk_index, chunk) in (0..).zip(&self.chunks) {
            for (list_index, values) in (0..).zip(&chunk.values) {
                index.extend(values.locations.iter().map(|&(record_index, offset)| {
                    let seq = Seq(chunk.previous_seq.0 + 1 + u64::from(record_index));
                    IndexEntry { seq, chunk_index, list_index, offset }
                }));
            }
        }
        // The sort is stable, so the writes of one key keep their order.
        index.sort_by_key(|entry| self.read_entry(entry).0);
        index
    }

    /// Returns the entries from the first write of `key` after record `seq` on, or else from the next key on.
    fn list_entries_from(&self, key: (TreeId, &[u8]), seq: Seq) -> &[IndexEntry] {
        let index = self.index.get_or_init(|| self.build_index());
        &index[index.partition_point(|entry| (self.read_entry(entry).0, entry.seq) <= (key, seq))..]
    }
}

#[derive(Default)]
struct SegmentQueue {
    /// Each continues its predecessor, and none is empty.
    segments: VecDeque<Arc<Segment>>,
    size_bytes: usize,
}

/// The log of one state. A clone shares it.
#[derive(Clone, Default)]
pub(crate) struct UndoLog(Arc<Mutex<SegmentQueue>>);

impl UndoLog {
    pub(crate) fn push_chunk(&self, chunk: UndoChunk) {
        let SegmentQueue { segments, size_bytes } = &mut *self.0.lock();
        let is_deploy = chunk.replaced_deployment.is_some();
        // The size does not count applications, so only one is retained.
        let mut removed_count = (chunk.replaced_deployment.as_ref())
            .and_then(|_| segments.iter().position(|segment| segment.is_deploy()))
            .map_or(0, |index| index + 1);
        let is_sealed = |segment: &Arc<Segment>| segment.size_bytes >= SEGMENT_BYTES || segment.is_deploy();
        if is_deploy || segments.back().is_none_or(is_sealed) {
            segments.push_back(Arc::default());
        }
        let (segment, chunk_bytes) =
            (Arc::make_mut(segments.back_mut().expect("the queue has a segment")), chunk.get_size_bytes());
        (segment.index, segment.size_bytes) = (OnceLock::new(), segment.size_bytes + chunk_bytes);
        segment.has_lost_values |= chunk.has_lost_values;
        segment.chunks.push(Arc::new(chunk));
        *size_bytes += chunk_bytes;
        while (removed_count > 0 || *size_bytes > MAX_LOG_BYTES)
            && let Some(oldest) = segments.pop_front()
        {
            *size_bytes -= oldest.size_bytes;
            removed_count = removed_count.saturating_sub(1);
        }
    }

    /// Returns the earliest record after which the log holds every record, unless it is empty.
    pub(crate) fn get_start_seq(&self) -> Option<Seq> {
        self.0.lock().segments.front().map(|segment| segment.get_previous_seq())
    }

    /// Returns the record of the one deploy that the log holds.
    pub(crate) fn find_deploy_seq(&self) -> Option<Seq> {
        let queue = self.0.lock();
        queue
            .segments
            .iter()
            .find(|segment| segment.is_deploy())
            .map(|segment| segment.get_previous_seq().next())
    }

    /// Returns the state after record `seq`, if that precedes `version` and the log holds the records between them.
    pub(crate) fn rewind_version(&self, version: &Version, seq: Seq) -> Option<PastState> {
        if seq >= version.seq() {
            return None;
        }
        let queue = self.0.lock();
        let start_index = queue.segments.partition_point(|segment| segment.get_previous_seq() <= seq);
        // The last segment may pass `version`. The first value that it has for a key is then the version's own.
        let segments = queue.segments.range(start_index.checked_sub(1)?..);
        let segments = Vec::from_iter(
            segments.take_while(|segment| segment.get_previous_seq() < version.seq()).cloned(),
        );
        drop(queue);
        let chunk = segments[0].chunks.iter().find(|chunk| chunk.get_last_seq() > seq)?;
        let time_ms = chunk.times_ms[(seq.0 - chunk.previous_seq.0) as usize];
        let deploy = (segments.iter().map(|segment| &segment.chunks[0]))
            .find(|chunk| chunk.previous_seq >= seq && chunk.replaced_deployment.is_some());
        let deployment = deploy.and_then(|chunk| chunk.replaced_deployment.as_ref());
        Some(PastState {
            version: version.clone(),
            deployment: deployment.unwrap_or(version.deployment()).clone(),
            time_ms,
            seq,
            has_lost_values: segments.iter().any(|segment| segment.has_lost_values),
            lost_trees: deploy.map(|chunk| chunk.lost_trees.clone()).unwrap_or_default(),
            segments,
            stores: std::array::from_fn(|_| OnceCell::new()),
            scanned_entry_count: Cell::new(0),
            has_read_lost_tree: Cell::new(false),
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
    segments: Vec<Arc<Segment>>,
    has_lost_values: bool,
    lost_trees: Vec<TreeId>,
    /// One for each scan of a range that has changed, since its cursor borrows the restored values.
    stores: [OnceCell<Box<PendingStore>>; MAX_CHANGED_RANGE_COUNT],
    scanned_entry_count: Cell<usize>,
    /// Whether a read has needed a value that is not known. From then on every tree is empty, since later values would
    /// contradict the earlier rows and catalog.
    pub(crate) has_read_lost_tree: Cell<bool>,
}

impl PastState {
    /// Returns whether `tree` and all earlier reads are known.
    fn check_tree(&self, tree: TreeId) -> bool {
        if self.has_lost_values || self.lost_trees.contains(&tree) {
            self.has_read_lost_tree.set(true);
        }
        !self.has_read_lost_tree.get()
    }

    /// Returns the earlier values of the changed keys in `range`, or `None` past [`MAX_SCANNED_ENTRY_COUNT`].
    fn list_replaced_values(
        &self,
        tree: TreeId,
        range: KeyRange<'_>,
    ) -> Option<BTreeMap<&[u8], Option<&[u8]>>> {
        let mut values = BTreeMap::new();
        for segment in &self.segments {
            let entries = segment.list_entries_from((tree, range.start), self.seq);
            let range_entry_count = entries.partition_point(|entry| {
                let (entry_tree, key) = segment.read_entry(entry).0;
                entry_tree == tree && range.end.is_none_or(|end| key < end)
            });
            // The first segment also holds earlier writes, which are skipped without being decoded.
            for entry in entries[..range_entry_count].iter().filter(|entry| entry.seq > self.seq) {
                if self.scanned_entry_count.replace(self.scanned_entry_count.get() + 1)
                    >= MAX_SCANNED_ENTRY_COUNT
                {
                    return None;
                }
                let ((_, key), value) = segment.read_entry(entry);
                values.entry(key).or_insert(value);
            }
        }
        Some(values)
    }
}

impl ReadStore for PastState {
    fn get(&self, tree: TreeId, key: &[u8]) -> Option<&[u8]> {
        if !self.check_tree(tree) {
            return None;
        }
        let replaced_value = self.segments.iter().find_map(|segment| {
            let (entry_key, value) =
                segment.read_entry(segment.list_entries_from((tree, key), self.seq).first()?);
            (entry_key == (tree, key)).then_some(value)
        });
        replaced_value.unwrap_or_else(|| self.version.store().get(tree, key))
    }

    fn range(&self, tree: TreeId, range: KeyRange<'_>, direction: Direction) -> StoreCursor<'_> {
        let values = self.check_tree(tree).then(|| self.list_replaced_values(tree, range)).flatten();
        match (values, self.stores.iter().find(|cell| cell.get().is_none())) {
            (Some(values), _) if values.is_empty() => self.version.store().range(tree, range, direction),
            (Some(values), Some(cell)) => {
                let mut store = Box::new(PendingStore::new(self.version.clone()));
                for (key, value) in values {
                    match value {
                        Some(value) => store.put(tree, key, value),
                        None => store.delete(tree, key),
                    }
                }
                cell.get_or_init(|| store).range(tree, range, direction)
            }
            _ => {
                self.has_read_lost_tree.set(true);
                self.version.store().range(tree, KeyRange::between(range.start, range.start), direction)
            }
        }
    }
}
