//! Converts between the state's trees and a checkpoint's files.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering};

use curlew_btree::KeyRange;
use curlew_consensus::AppliedState;
use curlew_state::{BackupContents, LoadError, State, StateLoader, Version};
use curlew_storage::{Checkpoint, CheckpointSource, KeyBounds, RangeEntries, StorageError};
use curlew_types::parallel::RunParallel;
use parking_lot::Mutex;

use crate::driver::CheckpointSummary;

/// The first byte of a manifest's metadata. Version 2 has the encoding of version 1, and its trees may hold kinds of
/// entries that a reader of version 1 does not know. Version 3 adds members' roles and the retired epochs.
const METADATA_VERSION: u8 = 3;

/// Why a checkpoint cannot be loaded.
#[derive(Debug, thiserror::Error)]
pub enum LoadCheckpointError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "the checkpoint's metadata has format version {0}, and this release reads only versions 1 to {METADATA_VERSION}"
    )]
    UnknownMetadataVersion(u8),
    #[error("the checkpoint's metadata is malformed: {0}")]
    MalformedMetadata(#[from] postcard::Error),
    #[error(transparent)]
    State(#[from] LoadError),
}

pub(super) fn encode_metadata(applied: &AppliedState) -> Vec<u8> {
    postcard::to_extend(applied, vec![METADATA_VERSION]).expect("an applied state is serializable")
}

pub(super) fn decode_metadata(checkpoint: &Checkpoint) -> Result<AppliedState, LoadCheckpointError> {
    match postcard::take_from_bytes(&checkpoint.get_manifest().metadata)? {
        (1 | 2, body) => Ok(AppliedState::decode_version_1(body)?),
        (METADATA_VERSION, body) => Ok(postcard::from_bytes(body)?),
        (version, _) => Err(LoadCheckpointError::UnknownMetadataVersion(version)),
    }
}

pub(crate) fn summarize_checkpoint(checkpoint: &Checkpoint) -> CheckpointSummary {
    let manifest = checkpoint.get_manifest();
    CheckpointSummary { index: manifest.index, size_bytes: manifest.get_total_bytes() }
}

/// What takes the place of the applier's state.
pub enum Replacement {
    /// The state before the first entry.
    Empty,
    /// A committed checkpoint, and the threads to load its remaining ranges on.
    Stored(Box<CheckpointLoad>, RunParallel),
    /// The state of a committed checkpoint, already in memory.
    Loaded(Box<State>, AppliedState),
}

impl Replacement {
    pub(crate) fn from_checkpoint(checkpoint: Checkpoint, run_parallel: RunParallel) -> Self {
        Self::Stored(Box::new(CheckpointLoad::new(checkpoint)), run_parallel)
    }

    pub(crate) fn load(self) -> Result<(State, AppliedState), LoadCheckpointError> {
        match self {
            Self::Empty => Ok(Default::default()),
            Self::Stored(load, run_parallel) => {
                let applied = decode_metadata(&load.checkpoint)?;
                Ok((load.finish(run_parallel)?, applied))
            }
            Self::Loaded(state, applied) => Ok((*state, applied)),
        }
    }
}

/// A state that is built from the ranges of one checkpoint, in any order and on any threads.
pub struct CheckpointLoad {
    checkpoint: Checkpoint,
    loader: StateLoader,
    /// One for each range of the manifest.
    is_range_added: Vec<AtomicBool>,
    outcome: Mutex<Result<(), LoadCheckpointError>>,
}

impl CheckpointLoad {
    pub(super) fn new(checkpoint: Checkpoint) -> Self {
        let is_range_added =
            checkpoint.get_manifest().ranges.iter().map(|_| AtomicBool::new(false)).collect();
        Self { checkpoint, loader: StateLoader::new(), is_range_added, outcome: Mutex::new(Ok(())) }
    }

    pub(super) fn is_of_checkpoint(&self, checkpoint: &Checkpoint) -> bool {
        self.checkpoint.get_id() == checkpoint.get_id()
    }

    /// Adds the range at `range_index`, unless it has been added. [`Self::finish`] reports any error.
    pub(super) fn add_range(&self, range_index: usize, entries: &RangeEntries) {
        let tree = self.checkpoint.get_manifest().ranges[range_index].tree;
        if !self.is_range_added[range_index].swap(true, Ordering::Relaxed)
            && let Err(error) = self.loader.add_run(tree, entries.iter())
        {
            *self.outcome.lock() = Err(error.into());
        }
    }

    /// Reads the ranges that have not been added from disk, and returns the state.
    pub(super) fn finish(self, run_parallel: RunParallel) -> Result<State, LoadCheckpointError> {
        run_parallel(self.is_range_added.len(), &|range_index| {
            if self.is_range_added[range_index].load(Ordering::Relaxed) || self.outcome.lock().is_err() {
                return;
            }
            match self.checkpoint.load_range(range_index) {
                Ok(entries) => self.add_range(range_index, &entries),
                Err(error) => *self.outcome.lock() = Err(error.into()),
            }
        });
        self.outcome.into_inner()?;
        Ok(self.loader.finish()?)
    }
}

/// A pinned version, as the checkpoint writer reads it.
pub(super) struct VersionSource(pub Version);

impl CheckpointSource for VersionSource {
    fn get_tree_ids(&self) -> Vec<u32> {
        self.0.list_stored_trees()
    }

    fn scan_range(
        &self,
        tree: u32,
        bounds: KeyBounds<'_>,
        visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) {
        self.0.scan_entries(tree, convert_bounds(bounds), visit);
    }

    fn get_version(&self) -> Option<u64> {
        Some(self.0.store().version())
    }

    fn is_range_unchanged(&self, tree: u32, bounds: KeyBounds<'_>, version: u64) -> bool {
        let snapshot = self.0.store();
        version <= snapshot.version()
            && snapshot.get_tree(tree).is_range_unchanged(convert_bounds(bounds), version)
    }
}

/// The entries of a backup, as the store selects them from a checkpoint.
pub(super) struct BackupSource<'a>(pub BackupContents<'a>);

impl CheckpointSource for BackupSource<'_> {
    fn get_tree_ids(&self) -> Vec<u32> {
        self.0.list_tree_ids()
    }

    fn scan_range(
        &self,
        tree: u32,
        bounds: KeyBounds<'_>,
        visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) {
        self.0.scan_range(tree, convert_bounds(bounds), visit);
    }
}

fn convert_bounds(bounds: KeyBounds<'_>) -> KeyRange<'_> {
    KeyRange { start: bounds.start, end: bounds.end }
}

#[cfg(test)]
mod tests {
    use curlew_storage::{CheckpointStore, Manifest, MemoryDisk};
    use curlew_types::LogIndex;

    use super::*;

    #[test]
    fn metadata_has_a_version_that_a382b02_refuses() {
        assert!(encode_metadata(&AppliedState::default())[0] > 1);
    }

    #[test]
    fn an_unknown_metadata_version_is_refused_by_name() {
        let store = CheckpointStore::new(MemoryDisk::new(0).to_shared());
        let manifest = Manifest { index: LogIndex(1), metadata: vec![9].into(), ranges: Vec::new() };
        store.commit_manifest(manifest).unwrap();
        let error = decode_metadata(&store.get_current().unwrap()).unwrap_err().to_string();
        assert!(error.contains("format version 9, and this release reads only"), "{error}");
    }
}
