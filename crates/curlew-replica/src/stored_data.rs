//! Reads a data directory without a cluster, for `curlew export --data-dir` and `curlew log --data-dir`.
//!
//! It applies every entry of the log. A node records its commit index late, so any later entry may have been acknowledged.

use std::sync::Arc;

use curlew_consensus::{AppliedState, EntryPayload, StoredLog};
use curlew_protocol::admin::LogPage;
use curlew_state::{Batch, BatchError, State, StateConfig, Version};
use curlew_storage::{CheckpointStore, Disk, LoadLimit, StorageError, Wal, WalConfig};
use curlew_types::parallel::RunParallel;
use curlew_types::{CallError, LogIndex, Seq};

use crate::LogQuery;
use crate::applier::start_epoch;
use crate::checkpointer::{LoadCheckpointError, Replacement};
use crate::committed_log::{BatchReader, LogWindow};
use crate::executor::BlamedWork;

/// Why a data directory cannot be read.
#[derive(Debug, thiserror::Error)]
pub enum StoredDataError {
    /// A file cannot be read.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The checkpoint cannot be loaded, and the log does not start at the first entry.
    #[error(transparent)]
    Checkpoint(#[from] LoadCheckpointError),
    /// An entry of the log is of another release.
    #[error("cannot decode an entry of the log: {0}")]
    Batch(#[from] BatchError),
    /// The log lacks the requested record or table.
    #[error(transparent)]
    Query(#[from] CallError),
    /// The directory has neither a log nor a checkpoint.
    #[error("it holds no log and no checkpoint")]
    Empty,
    /// The log is unusable for this reason, and there is no checkpoint.
    #[error("it has no checkpoint, and {0}")]
    Log(String),
}

/// The state and the retained records of a data directory.
pub struct StoredData {
    /// The state after the last stored record.
    pub version: Version,
    /// The last record that the node had noted as committed.
    pub committed_seq: Seq,
    /// Why the log was not read whole. `version` then has only the entries that continue the checkpoint without a gap.
    pub log_error: Option<String>,
    /// The reader works only while its `Wal` is open.
    log: Option<(BatchReader, LogWindow, Wal)>,
}

impl StoredData {
    /// Loads the checkpoint on `disk`, and applies the log. Opening a log writes, so `disk` should discard writes.
    pub fn load(disk: Arc<dyn Disk>, run_parallel: RunParallel) -> Result<Self, StoredDataError> {
        let (loaded, checkpoint_error) = match load_checkpoint(Arc::clone(&disk), run_parallel) {
            Ok(loaded) => (loaded, None),
            Err(error) => (Default::default(), Some(error)),
        };
        let (mut state, mut applied): (State, AppliedState) = loaded;
        let limit = LoadLimit { checkpoint_index: applied.index, ..LoadLimit::NONE };
        let (wal, log) = StoredLog::split(Wal::open_with_limit(disk, WalConfig::default(), limit)?);
        let later_entries = log.list_entries_after(&applied);
        let has_entries = later_entries.as_ref().is_some_and(|(entries, _)| !entries.is_empty());
        if let Some(error) = checkpoint_error.filter(|_| !has_entries) {
            return Err(error.into());
        }
        let log_damage = match &log {
            StoredLog::Damaged { reason, .. } => Some(format!("its log cannot be read: {reason}")),
            _ => None,
        };
        state.set_epoch(applied.get_epoch(), StateConfig::default());
        let mut committed_seq = state.publish().seq();
        let Some((entries, commit_index)) = later_entries.filter(|_| has_entries || log_damage.is_none())
        else {
            let has_checkpoint = applied != AppliedState::default();
            let reason = match log {
                StoredLog::Empty if !has_checkpoint => return Err(StoredDataError::Empty),
                _ => log_damage.unwrap_or("its log does not continue its checkpoint".to_owned()),
            };
            if !has_checkpoint {
                return Err(StoredDataError::Log(reason));
            }
            let version = state.publish();
            return Ok(Self { version, committed_seq, log_error: Some(reason), log: None });
        };
        for entry in entries {
            applied.advance(&entry);
            match &entry.payload {
                EntryPayload::Empty => {}
                EntryPayload::Epoch(_) => start_epoch(&mut state, &applied, StateConfig::default()),
                EntryPayload::Data(bytes) => {
                    let records = state.apply_batch(&Batch::decompress(bytes)?)?.records;
                    if let Some(record) = records.last().filter(|_| entry.index <= commit_index) {
                        committed_seq = record.seq;
                    }
                }
            }
        }
        let window = LogWindow { first_index: LogIndex(0), last_index: applied.index, unsynced: Vec::new() };
        let log = wal.map(|wal| (BatchReader::new(wal.create_reader()), window, wal));
        Ok(Self { version: state.publish(), committed_seq, log_error: log_damage, log })
    }

    /// Returns whether [`Self::read_log_page`] reaches every segment. Otherwise
    /// [`SalvagedRecords`](crate::SalvagedRecords) may hold more.
    pub fn is_log_whole(&mut self) -> bool {
        let is_whole = |(reader, _, wal): &mut (BatchReader, _, Wal)| {
            wal.get_skipped_damage().is_none() && !reader.wal_mut().has_gap()
        };
        self.log.as_mut().is_some_and(is_whole)
    }

    /// Returns the first page of the records that `query` selects.
    pub fn read_log_page(&mut self, query: &LogQuery) -> Result<LogPage, StoredDataError> {
        let batches =
            self.log.as_mut().map(|(reader, window, _)| query.read_batches(reader, window, &self.version));
        Ok(query.format_page(
            &self.version,
            &batches.transpose()?.unwrap_or_default(),
            &BlamedWork::default(),
        )?)
    }
}

fn load_checkpoint(
    disk: Arc<dyn Disk>,
    run_parallel: RunParallel,
) -> Result<(State, AppliedState), LoadCheckpointError> {
    let checkpoint = CheckpointStore::new(disk).read_manifest()?;
    checkpoint
        .map_or(Replacement::Empty, |checkpoint| Replacement::from_checkpoint(checkpoint, run_parallel))
        .load()
}
