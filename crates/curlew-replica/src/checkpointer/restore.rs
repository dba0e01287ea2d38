//! Receives a backup on an empty node, and verifies it before a cluster is founded on it.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_btree::{Direction, KeyRange};
use curlew_consensus::AppliedState;
use curlew_protocol::admin::BackupSummary;
use curlew_state::{METADATA_TREE, PAUSES_TREE, RESTORE_TIME_KEY, SERIALS_TREE, State};
use curlew_storage::{Checkpoint, CheckpointStore, Manifest, StorageError};
use curlew_types::parallel::{RunParallel, map_in_parallel};
use curlew_types::{CallError, Term};

use super::replay::load_backup;
use super::stored::{Replacement, decode_metadata, encode_metadata};
use crate::bulk_sessions::create_precondition_error;

/// The files that may be partly received. They are held in memory.
const MAX_PARTIAL_FILES: usize = 16;

/// A manifest has the first key of each range, so this is over a terabyte of ranges with the longest keys.
const MAX_MANIFEST_BYTES: u64 = 1 << 30;

/// The parts of a large manifest that have arrived.
#[derive(Default)]
pub(super) struct PartialManifest(Vec<u8>);

impl PartialManifest {
    /// Returns the manifest once it has `total_bytes`.
    pub fn write_chunk(
        &mut self,
        offset: u64,
        total_bytes: u64,
        data: &[u8],
    ) -> Result<Option<Bytes>, CallError> {
        let mut contents = Some(std::mem::take(&mut self.0)).filter(|_| offset > 0).unwrap_or_default();
        if total_bytes > MAX_MANIFEST_BYTES {
            let reason =
                format!("its manifest has {total_bytes} bytes, and the limit is {MAX_MANIFEST_BYTES}");
            return Err(create_backup_error(reason));
        } else if offset != contents.len() as u64 || offset + data.len() as u64 > total_bytes {
            return Err(create_backup_error(format!(
                "the chunk at offset {offset} does not continue its manifest"
            )));
        }
        contents.extend_from_slice(data);
        if contents.len() as u64 == total_bytes {
            return Ok(Some(contents.into()));
        }
        self.0 = contents;
        Ok(None)
    }
}

pub(super) struct Restore {
    /// Pins the files. It never becomes current, because its metadata is the old cluster's.
    backup: Checkpoint,
    backup_term: Term,
    /// By range index.
    partial_files: BTreeMap<usize, Vec<u8>>,
}

/// A backup that is loaded, and holds the expected state.
pub struct VerifiedBackup {
    backup: Checkpoint,
    state: Box<State>,
    /// The term of the backup's last entry.
    pub(crate) term: Term,
}

fn create_backup_error(error: impl std::fmt::Display) -> CallError {
    create_precondition_error(format!("cannot restore the backup: {error}"))
}

impl Restore {
    /// Also returns the ranges whose files are missing. Those of an interrupted restore are reused.
    pub fn begin(
        store: &CheckpointStore,
        manifest: Bytes,
        run_parallel: RunParallel,
    ) -> Result<(Self, Vec<usize>), CallError> {
        let backup = store.pin_encoded_manifest(manifest).map_err(create_backup_error)?;
        let backup_term = decode_metadata(&backup).map_err(create_backup_error)?.term;
        store.collect_garbage().map_err(create_backup_error)?;
        let ranges = &backup.get_manifest().ranges;
        let is_stored = map_in_parallel(run_parallel, ranges, |range| store.scrub_range(range).is_ok());
        let missing_indexes = (0..ranges.len()).filter(|&index| !is_stored[index]).collect();
        Ok((Self { backup, backup_term, partial_files: BTreeMap::new() }, missing_indexes))
    }

    pub fn write_chunk(
        &mut self,
        store: &CheckpointStore,
        (range_index, offset): (usize, u64),
        data: &[u8],
    ) -> Result<(), CallError> {
        let range = (self.backup.get_manifest().ranges.get(range_index))
            .ok_or_else(|| create_backup_error(format!("it has no range {range_index}")))?;
        let mut contents = self.partial_files.remove(&range_index).unwrap_or_default();
        if offset != contents.len() as u64 || offset + data.len() as u64 > range.file_bytes {
            let reason = format!("the chunk at offset {offset} does not continue range {range_index}");
            return Err(create_backup_error(reason));
        }
        contents.extend_from_slice(data);
        if contents.len() as u64 == range.file_bytes {
            return store.store_range(range, &contents).map_err(create_backup_error);
        }
        if self.partial_files.len() == MAX_PARTIAL_FILES {
            return Err(create_backup_error(format!("more than {MAX_PARTIAL_FILES} files are incomplete")));
        }
        self.partial_files.insert(range_index, contents);
        Ok(())
    }

    pub fn verify(
        &self,
        expected: &BackupSummary,
        run_parallel: RunParallel,
    ) -> Result<VerifiedBackup, CallError> {
        let mut state = load_backup(&self.backup, expected, run_parallel).map_err(create_backup_error)?;
        // A point of an archive has the metadata of its base, and later batches.
        let term = self.backup_term.max(state.publish().last_batch_id().term);
        Ok(VerifiedBackup { backup: self.backup.clone(), state: Box::new(state), term })
    }
}

impl VerifiedBackup {
    /// Skips `skipped_key_count` serial keys, which records after the backup may have assigned, pauses every task if
    /// `should_pause_tasks`, and stores `time_ms`. It changes the loaded state, and the files that peers and restarts load.
    pub(super) fn prepare_first_state(
        mut self,
        store: &CheckpointStore,
        (skipped_key_count, is_from_block_start): (u64, bool),
        should_pause_tasks: bool,
        time_ms: Option<u64>,
    ) -> Result<Self, CallError> {
        self.state.skip_serial_keys(skipped_key_count, is_from_block_start);
        time_ms.inspect(|time_ms| self.state.set_restore_time(*time_ms));
        // The backup may be a staging copy of a cluster that sends the same requests.
        self.state.pause_restored_actions();
        if should_pause_tasks {
            self.state.pause_all_tasks();
        }
        let version = self.state.publish();
        for tree in [SERIALS_TREE, PAUSES_TREE] {
            let mut entries = Vec::new();
            let cursor = version.store().get_tree(tree).range(KeyRange::ALL, Direction::Ascending);
            cursor.for_each(|key, value| entries.push((key.to_vec(), value.to_vec())));
            self.backup = store.replace_tree(&self.backup, tree, entries).map_err(create_backup_error)?;
        }
        if let Some(value) = version.store().get_tree(METADATA_TREE).get(RESTORE_TIME_KEY) {
            self.backup =
                self.add_metadata_entry(store, RESTORE_TIME_KEY, value).map_err(create_backup_error)?;
        }
        Ok(self)
    }

    /// The other entries stay as the files have them, because they say how to load the other trees.
    fn add_metadata_entry(
        &self,
        store: &CheckpointStore,
        key: &[u8],
        value: &[u8],
    ) -> Result<Checkpoint, StorageError> {
        let (ranges, mut entries) = (self.backup.get_manifest().ranges.iter().enumerate(), BTreeMap::new());
        for (range_index, _) in ranges.filter(|(_, range)| range.tree == METADATA_TREE) {
            let stored = self.backup.load_range(range_index)?;
            entries.extend(stored.iter().map(|(key, value)| (key.to_vec(), value.to_vec())));
        }
        entries.insert(key.to_vec(), value.to_vec());
        store.replace_tree(&self.backup, METADATA_TREE, entries)
    }

    /// Makes the backup this node's checkpoint, at the founding entry `applied`.
    pub(super) fn commit(
        self,
        store: &CheckpointStore,
        applied: AppliedState,
    ) -> Result<Replacement, StorageError> {
        let (metadata, ranges) =
            (encode_metadata(&applied).into(), self.backup.get_manifest().ranges.clone());
        store.commit_manifest(Manifest { index: applied.index, metadata, ranges })?;
        Ok(Replacement::Loaded(self.state, applied))
    }
}
