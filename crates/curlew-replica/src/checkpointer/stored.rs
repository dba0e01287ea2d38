//! Converts between the state's trees and a checkpoint's files.

use std::ops::ControlFlow;

use curlew_btree::{Direction, KeyRange, OrderError, SortedRun};
use curlew_consensus::AppliedState;
use curlew_state::{LoadError, State, StateLoader, Version};
use curlew_storage::{Checkpoint, CheckpointSource, KeyBounds, StorageError};
use parking_lot::Mutex;

use crate::driver::CheckpointSummary;

/// The first byte of a manifest's metadata.
const METADATA_VERSION: u8 = 1;

/// Calls the function once with each number below the count, on as many threads as the host likes.
pub type RunParallel = fn(usize, &(dyn Fn(usize) + Sync));

/// Why a checkpoint cannot be loaded.
#[derive(Debug, thiserror::Error)]
pub enum LoadCheckpointError {
    #[error(transparent)]
    Storage(#[from] StorageError),
    #[error(
        "the checkpoint's metadata has format version {0}, and this release reads only version {METADATA_VERSION}"
    )]
    UnknownMetadataVersion(u8),
    #[error("the checkpoint's metadata is malformed: {0}")]
    MalformedMetadata(#[from] postcard::Error),
    #[error("the checkpoint's keys are out of order: {0}")]
    Order(#[from] OrderError),
    #[error(transparent)]
    State(#[from] LoadError),
}

pub(super) fn encode_metadata(applied: &AppliedState) -> Vec<u8> {
    postcard::to_extend(applied, vec![METADATA_VERSION]).expect("an applied state is serializable")
}

pub(super) fn decode_metadata(checkpoint: &Checkpoint) -> Result<AppliedState, LoadCheckpointError> {
    match postcard::take_from_bytes(&checkpoint.get_manifest().metadata)? {
        (METADATA_VERSION, body) => Ok(postcard::from_bytes(body)?),
        (version, _) => Err(LoadCheckpointError::UnknownMetadataVersion(version)),
    }
}

pub(crate) fn summarize_checkpoint(checkpoint: &Checkpoint) -> CheckpointSummary {
    let manifest = checkpoint.get_manifest();
    CheckpointSummary { index: manifest.index, size_bytes: manifest.get_total_bytes() }
}

/// A committed checkpoint, ready to be loaded.
pub struct StoredCheckpoint {
    pub(crate) checkpoint: Checkpoint,
    pub(crate) run_parallel: RunParallel,
}

impl StoredCheckpoint {
    pub(crate) fn load(&self) -> Result<(State, AppliedState), LoadCheckpointError> {
        let applied = decode_metadata(&self.checkpoint)?;
        let ranges = &self.checkpoint.get_manifest().ranges;
        let loader = Mutex::new(Ok(StateLoader::new()));
        (self.run_parallel)(ranges.len(), &|range_index| {
            if loader.lock().is_err() {
                return;
            }
            let run = self.load_run(range_index);
            match (run, &mut *loader.lock()) {
                (Ok(run), Ok(loader)) => loader.add_run(ranges[range_index].tree, run),
                (Err(error), loader) => *loader = Err(error),
                (Ok(_), Err(_)) => {}
            }
        });
        Ok((loader.into_inner()?.finish()?, applied))
    }

    fn load_run(&self, range_index: usize) -> Result<SortedRun, LoadCheckpointError> {
        let mut run = SortedRun::new();
        self.checkpoint.load_range(range_index)?.iter().try_for_each(|(key, value)| run.push(key, value))?;
        Ok(run)
    }
}

/// A pinned version, as the checkpoint writer reads it.
pub(super) struct VersionSource(pub Version);

impl CheckpointSource for VersionSource {
    fn get_tree_ids(&self) -> Vec<u32> {
        self.0.trees().map(|(id, _)| id).collect()
    }

    fn scan_range(
        &self,
        tree: u32,
        bounds: KeyBounds<'_>,
        mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    ) {
        let (_, snapshot) =
            self.0.trees().find(|(id, _)| *id == tree).expect("the tree is one of the version's");
        let mut cursor =
            snapshot.range(KeyRange { start: bounds.start, end: bounds.end }, Direction::Ascending);
        while cursor.get_entry().is_some_and(|(key, value)| visit(key, value).is_continue()) {
            cursor.advance();
        }
    }
}
