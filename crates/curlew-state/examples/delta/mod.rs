//! Compares two ways to apply the same writes to rows and indexes: to the trees, or to a delta that is merged into them.
//!
//! Both get their index keys for nothing, as if records carried them. The merge runs on the applying thread, and its
//! time is counted. Reads alternate with the batches, and both sides must return the same rows.

mod window;

use std::collections::VecDeque;
use std::time::Duration;

use curlew_btree::{Change, Forest, Snapshot, TreeId};
use curlew_state::{Batch, Effect};
use curlew_types::Catalog;

use self::window::Delta;
use crate::measure;

/// About 16,000 dispatch records, and 56,000 location updates.
const WINDOW_WRITE_COUNT: usize = 56_000;
const SCANNED_ROW_COUNT: usize = 20;
const READ_INTERVAL_BATCHES: usize = 16;
const READS_PER_INTERVAL: usize = 128;

#[derive(Clone, Copy)]
pub struct Write<'a> {
    tree: TreeId,
    key: &'a [u8],
    value: Option<&'a [u8]>,
}

type OwnedWrite = (TreeId, Vec<u8>, Option<Vec<u8>>);

/// The first 20 rows from an index key on. Each index key ends with a primary key of `primary_key_bytes`.
struct Scan<'a> {
    table: TreeId,
    index: TreeId,
    start: &'a [u8],
    primary_key_bytes: usize,
}

#[derive(Default)]
struct Side {
    forest: Forest,
    snapshots: VecDeque<Snapshot>,
    /// Of applying, merging, point reads and scans.
    times: [Duration; 4],
}

impl Side {
    fn write_trees(forest: &mut Forest, snapshots: &mut VecDeque<Snapshot>, writes: &[Write<'_>]) {
        for chunk in writes.chunks(64) {
            forest.prefetch_writes(chunk.iter().map(|write| (write.tree, write.key)));
            chunk
                .iter()
                .for_each(|write| _ = forest.update(write.tree, write.key, |_| Change::from(write.value)));
        }
        snapshots.push_front(forest.take_snapshot());
        snapshots.truncate(2);
    }

    fn merge_delta(&mut self, delta: &mut Delta<'_>) {
        measure(&mut self.times[1], || {
            // A snapshot for each part lets the merge reuse the memory of the leaves that it has copied.
            for writes in delta.list_sorted_writes().chunks(1024) {
                Self::write_trees(&mut self.forest, &mut self.snapshots, writes);
            }
            *delta = Delta::new(WINDOW_WRITE_COUNT);
        });
    }

    fn get_row(&mut self, delta: &Delta<'_>, write: Write<'_>) -> Option<Vec<u8>> {
        measure(&mut self.times[2], || {
            let read_tree = || self.snapshots[0].get_tree(write.tree).get(write.key);
            delta
                .find_write(write.tree, write.key)
                .map_or_else(read_tree, |write| write.value)
                .map(<[u8]>::to_vec)
        })
    }

    fn scan_rows(&mut self, delta: &Delta<'_>, scan: &Scan<'_>) -> Vec<u8> {
        measure(&mut self.times[3], || {
            let (base, mut keys, mut rows) = (&self.snapshots[0], Vec::with_capacity(512), Vec::new());
            delta.scan_keys(base, scan.index, scan.start, |key| {
                keys.extend_from_slice(&key[key.len() - scan.primary_key_bytes..]);
                keys.len() < SCANNED_ROW_COUNT * scan.primary_key_bytes
            });
            let keys = Vec::from_iter(keys.chunks(scan.primary_key_bytes));
            let writes = Vec::from_iter(keys.iter().map(|key| delta.find_write(scan.table, key)));
            let missing_keys =
                Vec::from_iter(keys.iter().zip(&writes).filter(|pair| pair.1.is_none()).map(|pair| *pair.0));
            let mut stored_rows = base.get_tree(scan.table).get_many(&missing_keys).into_iter();
            for write in writes {
                rows.extend(write.map_or_else(|| stored_rows.next().flatten(), |write| write.value));
            }
            rows.concat()
        })
    }
}

#[derive(Default)]
pub struct Comparison {
    /// Supplies the old rows, outside the measurement.
    rows: Forest,
    direct: Side,
    buffered: Side,
    /// The records, and the reads of each kind.
    counts: [usize; 2],
    /// Earlier index writes, each with its table and its row's key. Reads follow their distribution.
    read_targets: Vec<(TreeId, Vec<u8>, TreeId, Vec<u8>)>,
}

impl Comparison {
    fn list_writes(&mut self, catalog: &Catalog, bytes: &[u8]) -> Vec<OwnedWrite> {
        let (mut writes, batch) = (Vec::new(), Batch::decode(bytes).unwrap());
        self.counts[0] += batch.records.len();
        for effect in batch.records.iter().flat_map(|record| &record.effects) {
            let Effect::WriteRow { table, key, row } = *effect else { continue };
            let schema = catalog.get_table_by_id(table).unwrap();
            for (position, index) in schema.indexes.iter().enumerate() {
                let [old_key, new_key] = [self.rows.get_tree(table.0).get(key), row].map(|row| {
                    let mut index_key = Vec::new();
                    row.map(|row| schema.write_index_key(index, row, &mut index_key).unwrap())
                        .map(|_| index_key)
                });
                if let Some(new_key) = new_key.clone().filter(|_| position == 0) {
                    self.read_targets.push((table.0, key.to_vec(), index.id.0, new_key));
                }
                if old_key != new_key {
                    writes.extend(old_key.map(|key| (index.id.0, key, None)));
                    writes.extend(new_key.map(|key| (index.id.0, key, Some(Vec::new()))));
                }
            }
            writes.push((table.0, key.to_vec(), row.map(<[u8]>::to_vec)));
            self.rows.update(table.0, key, |_| Change::from(row));
        }
        writes
    }

    /// Applies `batches` to both sides. It reads between them if `should_read`.
    pub fn apply_batches<'a>(
        &mut self,
        catalog: &Catalog,
        batches: impl Iterator<Item = &'a [u8]>,
        should_read: bool,
    ) {
        let targets = std::mem::take(&mut self.read_targets);
        let owned_batches = Vec::from_iter(batches.map(|bytes| self.list_writes(catalog, bytes)));
        let borrow_write =
            |(tree, key, value): &'_ OwnedWrite| (*tree, key.len(), value.as_ref().map(Vec::len));
        // Each batch's bytes are contiguous, as in a record.
        let buffers = Vec::from_iter(owned_batches.iter().map(|writes| {
            Vec::from_iter(
                writes.iter().flat_map(|(_, key, value)| key.iter().chain(value.iter().flatten())).copied(),
            )
        }));
        let batches =
            Vec::from_iter(owned_batches.iter().zip(&buffers).map(|(writes, buffer)| {
                let mut rest = buffer.as_slice();
                let mut take_bytes = |length| rest.split_off(..length).unwrap();
                Vec::from_iter(writes.iter().map(borrow_write).map(|(tree, key_length, value_length)| {
                    Write { tree, key: take_bytes(key_length), value: value_length.map(&mut take_bytes) }
                }))
            }));
        let (mut delta, empty_delta) =
            (Delta::new(if should_read { WINDOW_WRITE_COUNT } else { 0 }), Delta::new(0));
        let (direct, buffered, mut targets) =
            (&mut self.direct, &mut self.buffered, targets.iter().rev().step_by(7));
        for group in batches.chunks(READ_INTERVAL_BATCHES) {
            for writes in group {
                measure(&mut direct.times[0], || {
                    Side::write_trees(&mut direct.forest, &mut direct.snapshots, writes)
                });
            }
            for writes in group {
                if !should_read {
                    Side::write_trees(&mut buffered.forest, &mut buffered.snapshots, writes);
                    continue;
                }
                if !delta.has_capacity(writes.len()) {
                    buffered.merge_delta(&mut delta);
                }
                measure(&mut buffered.times[0], || {
                    delta.append_writes(writes);
                    drop(std::hint::black_box(delta.clone()));
                });
            }
            for (table, key, index, start) in
                targets.by_ref().take(READS_PER_INTERVAL * usize::from(should_read))
            {
                let write = Write { tree: *table, key, value: None };
                assert_eq!(direct.get_row(&empty_delta, write), buffered.get_row(&delta, write));
                let scan = Scan { table: *table, index: *index, start, primary_key_bytes: key.len() };
                assert_eq!(direct.scan_rows(&empty_delta, &scan), buffered.scan_rows(&delta, &scan));
                self.counts[1] += 1;
            }
        }
        if should_read {
            buffered.merge_delta(&mut delta);
        }
    }

    /// Returns the times since the last call.
    pub fn take_report(&mut self) -> String {
        let [record_count, read_count] = std::mem::take(&mut self.counts).map(|count| count.max(1) as u128);
        let [direct, buffered] = [&mut self.direct, &mut self.buffered].map(|side| {
            let [apply, merge, get, scan] = std::mem::take(&mut side.times).map(|time| time.as_nanos());
            let (apply, merge) = (apply / record_count, merge / record_count);
            format!("apply {apply}, merge {merge}, get {}, scan {}", get / read_count, scan / read_count)
        });
        format!("  ns, trees: {direct}; delta: {buffered}")
    }
}
