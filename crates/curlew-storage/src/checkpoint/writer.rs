//! Writes a checkpoint from an immutable source, one range at a time.
//!
//! Ranges keep the previous checkpoint's boundaries, so a change rewrites only its own range. A range
//! splits when it exceeds twice the target size, and joins its successor when it falls below a quarter.
//!
//! The log is compacted behind a new checkpoint, so a file is shared only after it is read and verified.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use bytes::Bytes;
use curlew_types::LogIndex;
use curlew_types::parallel::{RunParallel, map_in_parallel, run_serially};
use parking_lot::Mutex;

use super::manifest::{KeyBounds, Manifest, RangeInfo, compute_hash};
use super::range_file::{append_entry, encode_file};
use super::source::CheckpointSource;
use super::store::{Checkpoint, CheckpointStore, FilePins};
use crate::error::{Damage, Result, StorageError};

/// The size of ranges.
#[derive(Clone, Copy, Debug)]
pub struct CheckpointConfig {
    /// The uncompressed size of a new range. One step scans at most twice as much, plus one entry.
    pub target_range_bytes: usize,
}

impl Default for CheckpointConfig {
    fn default() -> Self {
        Self { target_range_bytes: 4 << 20 }
    }
}

/// The result of [`CheckpointWriter::step`].
#[derive(Debug)]
pub enum WriterStep {
    /// One or more ranges are done. The sizes let the caller throttle.
    Advanced {
        /// The uncompressed bytes that were read from the source.
        scanned_bytes: u64,
        /// The bytes of shared files that were read from the disk.
        verified_bytes: u64,
        /// The bytes that were written to the disk.
        written_bytes: u64,
    },
    /// The checkpoint is durable and current, and obsolete files are removed.
    Committed(Checkpoint),
    /// The store's current checkpoint changed after this one began, so this one was dropped.
    Superseded,
}

/// A checkpoint in progress. The files of a dropped writer go at the next garbage collection.
pub struct CheckpointWriter<Source> {
    store: CheckpointStore,
    source: Source,
    config: CheckpointConfig,
    manifest: Manifest,
    previous: Option<Checkpoint>,
    previous_id: Option<u128>,
    /// The files that existed at the start. Only these can be shared.
    existing_hashes: BTreeSet<u128>,
    pins: FilePins,
    /// The unfinished trees in descending order. The last is the one in progress.
    trees: Vec<u32>,
    /// The first key of that tree that no range covers yet.
    next_key: Bytes,
    entries: Vec<u8>,
    /// The ranges of the current step whose files are to be written, by their index in the manifest.
    unwritten: Vec<(usize, Vec<u8>)>,
    damages: Vec<Damage>,
    is_finished: bool,
}

/// The part of a tree from the writer's next key to the previous checkpoint's next boundary.
struct Span {
    end_key: Option<Bytes>,
    /// The previous checkpoint's range with exactly these bounds.
    previous_range: Option<RangeInfo>,
}

impl<Source: CheckpointSource> CheckpointWriter<Source> {
    /// Begins a checkpoint of `source`, which is the state after log entry `index`.
    pub fn new(
        store: &CheckpointStore,
        source: Source,
        index: LogIndex,
        metadata: Bytes,
        config: CheckpointConfig,
    ) -> Result<Self> {
        // The files of a checkpoint that a crash has interrupted.
        store.collect_garbage()?;
        let previous = store.get_current();
        Ok(Self {
            store: store.clone(),
            config,
            manifest: Manifest { index, metadata, ranges: Vec::new() },
            previous_id: previous.as_ref().map(Checkpoint::get_id),
            previous,
            existing_hashes: store.list_file_hashes()?,
            pins: store.create_pins(),
            trees: BTreeSet::from_iter(source.get_tree_ids()).into_iter().rev().collect(),
            source,
            next_key: Bytes::new(),
            entries: Vec::new(),
            unwritten: Vec::new(),
            damages: Vec::new(),
            is_finished: false,
        })
    }

    /// Writes or shares one range or, after the last, commits the manifest.
    ///
    /// An error ends the writer and removes its files. After [`DiskFull`](crate::StorageError::DiskFull),
    /// or [`Damaged`](crate::StorageError::Damaged) for a shared file that has vanished, the previous
    /// checkpoint is still current, and a new writer may try again.
    ///
    /// # Panics
    /// If an earlier step returned anything but [`WriterStep::Advanced`].
    pub fn step(&mut self) -> Result<WriterStep> {
        self.step_in_parallel(1, run_serially)
    }

    /// Like [`Self::step`], but takes up to `range_count` ranges, and compresses and writes them in parallel.
    pub fn step_in_parallel(&mut self, range_count: usize, run_parallel: RunParallel) -> Result<WriterStep> {
        assert!(!self.is_finished, "the checkpoint writer has already finished");
        let result =
            if self.trees.is_empty() { self.commit() } else { self.write_ranges(range_count, run_parallel) };
        if matches!(result, Ok(WriterStep::Advanced { .. })) {
            return result;
        }
        self.is_finished = true;
        self.previous = None;
        self.pins = self.store.create_pins();
        let cleanup = self.store.collect_garbage();
        result.and_then(|step| cleanup.map(|()| step))
    }

    fn commit(&self) -> Result<WriterStep> {
        let checkpoint = self.store.pin_manifest(self.manifest.clone(), self.source.get_version());
        let is_committed =
            self.store.commit(&checkpoint, |current| current.map(Checkpoint::get_id) == self.previous_id)?;
        Ok(if is_committed { WriterStep::Committed(checkpoint) } else { WriterStep::Superseded })
    }

    /// Returns the damage that was found since the last call in the previous checkpoint's files. Their ranges
    /// are written again.
    pub fn take_damages(&mut self) -> Vec<Damage> {
        std::mem::take(&mut self.damages)
    }

    /// Returns what is being written.
    pub fn source(&self) -> &Source {
        &self.source
    }

    /// Returns the size of the files that are written or shared so far.
    pub fn get_finished_bytes(&self) -> u64 {
        self.manifest.get_total_bytes()
    }

    fn write_ranges(&mut self, range_count: usize, run_parallel: RunParallel) -> Result<WriterStep> {
        let (mut scanned_bytes, mut written_bytes) = (0, 0);
        let (passed_count, finished_count) = (self.list_passed_ranges().len(), self.manifest.ranges.len());
        for _ in 0..range_count {
            let Some(&tree) = self.trees.last() else { break };
            scanned_bytes += self.take_range(tree)? as u64;
        }
        // The unwritten ranges have no size yet.
        let verified_bytes =
            self.manifest.ranges[finished_count..].iter().map(|range| range.file_bytes).sum();
        // The new files reuse the cache's pages of those that they supersede. Otherwise removing the old files
        // frees gigabytes at once, and a virtual machine that reports free pages to its host then loses its
        // network for about an election timeout. See journal/fleet.md.
        for previous in &self.list_passed_ranges()[passed_count..] {
            if !self.manifest.ranges[finished_count..].contains(previous) {
                self.store.evict_from_cache(previous);
            }
        }
        let (store, pins) = (&self.store, Mutex::new(&mut self.pins));
        let results = map_in_parallel(run_parallel, &self.unwritten, |(_, entries)| {
            let file = encode_file(entries);
            let file_hash = compute_hash(&file);
            pins.lock().add_file(file_hash);
            store.write_file(file_hash, &file).map(|()| (file_hash, file.len() as u64, compute_hash(entries)))
        });
        for ((range_index, entries), result) in self.unwritten.drain(..).zip(results) {
            let range = &mut self.manifest.ranges[range_index];
            (range.file_hash, range.file_bytes, range.entries_hash) = result?;
            written_bytes += range.file_bytes;
            self.entries = entries;
        }
        Ok(WriterStep::Advanced { scanned_bytes, verified_bytes, written_bytes })
    }

    /// Shares the next range of `tree`, or adds it to `unwritten`. Returns the bytes that it scanned.
    fn take_range(&mut self, tree: u32) -> Result<usize> {
        let start_key = self.next_key.clone();
        let Span { end_key, previous_range } = self.find_span(tree, &start_key);
        let target_bytes = self.config.target_range_bytes;
        let limit_bytes = if previous_range.is_some() { 2 * target_bytes } else { target_bytes };
        let mut shareable = previous_range.filter(|range| self.existing_hashes.contains(&range.file_hash));
        let bounds = KeyBounds { start: &start_key, end: end_key.as_deref() };
        self.entries.clear();

        let previous_version = self.previous.as_ref().and_then(Checkpoint::get_source_version);
        if let Some(version) = previous_version
            && let Some(range) = shareable.take_if(|_| self.source.is_range_unchanged(tree, bounds, version))
            && self.verify_file(&range)?
        {
            return Ok(self.finish_range(Some(range), end_key));
        }

        let mut cut = None;
        let mut is_complete = self.scan_span(tree, bounds, limit_bytes, &mut cut);
        if is_complete && self.entries.is_empty() {
            return Ok(self.finish_range(None, end_key));
        }
        if let Some(range) =
            shareable.filter(|range| is_complete && range.entries_hash == compute_hash(&self.entries))
            && self.verify_file(&range)?
        {
            return Ok(self.finish_range(Some(range), end_key));
        }

        let mut end_key = end_key;
        while is_complete
            && self.entries.len() < target_bytes / 4
            && let Some(merged_key) = end_key.take()
        {
            end_key = self.find_span(tree, &merged_key).end_key;
            let bounds = KeyBounds { start: &merged_key, end: end_key.as_deref() };
            is_complete = self.scan_span(tree, bounds, 2 * target_bytes, &mut cut);
        }
        let mut range_bytes = self.entries.len();
        if let Some((offset, key)) = cut.filter(|_| !is_complete) {
            (range_bytes, end_key) = (offset, Some(key));
        }

        let range_index = self.manifest.ranges.len();
        let range = RangeInfo { tree, start_key, file_hash: 0, file_bytes: 0, entries_hash: 0 };
        let scanned_bytes = self.finish_range(Some(range), end_key);
        self.entries.truncate(range_bytes);
        self.unwritten.push((range_index, std::mem::take(&mut self.entries)));
        Ok(scanned_bytes)
    }

    /// Returns whether the device holds the file of `range` intact. The page cache would hide its damage.
    fn verify_file(&mut self, range: &RangeInfo) -> Result<bool> {
        self.store.evict_from_cache(range);
        match self.store.scrub_range(range) {
            Err(StorageError::Damaged(damage)) => {
                self.damages.push(damage);
                Ok(false)
            }
            result => result.map(|()| true),
        }
    }

    fn list_previous_ranges(&self) -> &[RangeInfo] {
        self.previous.as_ref().map_or(&[], |previous| &previous.get_manifest().ranges)
    }

    /// Returns the previous checkpoint's ranges that start before the next key to take.
    fn list_passed_ranges(&self) -> &[RangeInfo] {
        let ranges = self.list_previous_ranges();
        let Some(&tree) = self.trees.last() else { return ranges };
        &ranges[..ranges.partition_point(|range| (range.tree, &range.start_key) < (tree, &self.next_key))]
    }

    fn find_span(&self, tree: u32, start_key: &Bytes) -> Span {
        let ranges = self.list_previous_ranges();
        let (before, after) = ranges
            .split_at(ranges.partition_point(|range| (range.tree, &range.start_key) <= (tree, start_key)));
        Span {
            end_key: after.first().filter(|range| range.tree == tree).map(|range| range.start_key.clone()),
            previous_range: before
                .last()
                .filter(|range| (range.tree, &range.start_key) == (tree, start_key))
                .cloned(),
        }
    }

    /// Appends the entries within `bounds` until they reach `limit_bytes`, and returns whether all fitted.
    /// `cut` gets the offset and the key of the first entry past the target size, where a split would be.
    fn scan_span(
        &mut self,
        tree: u32,
        bounds: KeyBounds<'_>,
        limit_bytes: usize,
        cut: &mut Option<(usize, Bytes)>,
    ) -> bool {
        let mut is_complete = true;
        self.source.scan_range(tree, bounds, |key, value| {
            let offset = self.entries.len();
            if offset > 0 && offset >= self.config.target_range_bytes {
                cut.get_or_insert_with(|| (offset, Bytes::copy_from_slice(key)));
                if offset >= limit_bytes {
                    is_complete = false;
                    return ControlFlow::Break(());
                }
            }
            append_entry(&mut self.entries, key, value);
            ControlFlow::Continue(())
        });
        is_complete
    }

    /// Adds `range` to the manifest and moves to `end_key`. An empty span has no range: a neighbour covers it.
    /// Returns the bytes that were scanned for it.
    fn finish_range(&mut self, range: Option<RangeInfo>, end_key: Option<Bytes>) -> usize {
        if let Some(mut range) = range {
            if self.manifest.ranges.last().is_none_or(|last| last.tree != range.tree) {
                range.start_key = Bytes::new();
            }
            self.manifest.ranges.push(range);
        }
        if end_key.is_none() {
            self.trees.pop();
        }
        self.next_key = end_key.unwrap_or_default();
        self.entries.len()
    }
}
