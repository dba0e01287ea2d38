//! Owns the checkpoint files: writes this node's, serves them to peers, and fetches a peer's. Backups
//! and restores are checkpoints too.

mod backup;
mod fetch;
mod keep;
mod replay;
mod restore;
mod stored;
mod write;

use std::time::Duration;

use bytes::Bytes;
use curlew_consensus::AppliedState;
use curlew_protocol::admin::{BackupRequest, BulkSessionId, RestoreRequest};
use curlew_state::Version;
use curlew_storage::{
    CheckpointConfig, CheckpointStore, CheckpointWriter, StorageError, TransferRequest, TransferResponse,
    TransferServer, WriterStep,
};
use curlew_types::parallel::RunParallel;
use curlew_types::{CallError, Cursor, LogIndex, NodeName};

use self::backup::Backups;
use self::fetch::Fetch;
use self::keep::KeepOutcome;
pub(crate) use self::keep::KeepRequest;
pub use self::replay::BackupReplay;
pub(crate) use self::restore::VerifiedBackup;
use self::restore::{PartialManifest, Restore};
pub(crate) use self::stored::{LoadCheckpointError, Replacement, summarize_checkpoint};
use self::stored::{VersionSource, encode_metadata};
use self::write::PacedWrite;
use crate::bulk_sessions::create_precondition_error;
use crate::{
    ApplierInput, CommittedLogInput, DriverInput, Now, Outbox, Output, PeerMessage, ReplicaConfig,
    ReplyAddress, StateMachine,
};

/// How long a superseded checkpoint's files are kept after a peer last asked for one of them.
const PIN_TIMEOUT: Duration = Duration::from_secs(20);

/// An input of the [`Checkpointer`].
pub enum CheckpointerInput {
    /// Writes a checkpoint of a version, which ends at a durable entry.
    Write(Version, AppliedState),
    /// No checkpoint can start, because the log is not durable. The backups that wait for one fail.
    FailBackups,
    /// Starts to fetch a checkpoint, or updates the running fetch.
    Fetch {
        /// The lowest index that is of use.
        min_index: LogIndex,
        /// Whether the local checkpoint is of a superseded history, so that its index is no lower bound.
        is_current_superseded: bool,
        /// The peers that can serve one, best first.
        peers: Vec<NodeName>,
        /// The size of the applied log that the local checkpoint does not cover, before compression.
        uncovered_log_bytes: u64,
    },
    /// Stops the running fetch.
    CancelFetch,
    /// Commits the fetched checkpoint with this state, and has the applier load it.
    Install(AppliedState),
    /// Keeps the log and the checkpoint under other names, before the node replaces them.
    KeepFiles(KeepRequest),
    /// Removes the kept files whose label starts with this text.
    RemoveKeptFiles(String),
    /// Deletes the checkpoint, and has the applier empty its state.
    Discard,
    /// A peer asks for a part of this node's checkpoint.
    Request(NodeName, TransferRequest),
    /// A peer answers this node's request.
    Response(NodeName, TransferResponse),
    /// Whether the cluster commits so little that a checkpoint need not be throttled.
    SetIdle(bool),
    /// A step of a backup.
    Backup {
        /// Where the answer goes.
        address: ReplyAddress,
        /// The step.
        request: BackupRequest,
        /// The id for a backup that it begins.
        new_id: BulkSessionId,
        /// The record and the epoch that such a backup must hold.
        min_cursor: Cursor,
    },
    /// A step of a restore.
    Restore(ReplyAddress, RestoreRequest),
    /// Commits a backup as the checkpoint of this founding entry, and passes its state to the applier.
    CommitRestore(VerifiedBackup, AppliedState),
}

/// The state machine that owns the checkpoint files.
pub struct Checkpointer {
    store: CheckpointStore,
    config: CheckpointConfig,
    bytes_per_s: u64,
    run_parallel: RunParallel,
    server: TransferServer,
    write: Option<PacedWrite>,
    is_cluster_idle: bool,
    fetch: Option<Fetch>,
    backups: Backups,
    restore: Option<Restore>,
    partial_manifest: PartialManifest,
    /// It waits for a checkpoint from memory, because the stored data is damaged.
    keep_request: Option<KeepRequest>,
}

impl Checkpointer {
    pub(crate) fn new(store: CheckpointStore, config: &ReplicaConfig, run_parallel: RunParallel) -> Self {
        Self {
            server: TransferServer::new(&store, PIN_TIMEOUT),
            store,
            config: config.checkpoint,
            bytes_per_s: config.checkpoint_bytes_per_s,
            run_parallel,
            write: None,
            is_cluster_idle: false,
            fetch: None,
            backups: Backups::new(),
            restore: None,
            partial_manifest: PartialManifest::default(),
            keep_request: None,
        }
    }

    fn try_handle_input(
        &mut self,
        now: Duration,
        input: CheckpointerInput,
        outbox: &mut Outbox,
    ) -> Result<(), LoadCheckpointError> {
        match input {
            CheckpointerInput::Write(version, applied) => {
                tracing::info!(index = applied.index.0, "writing a checkpoint");
                let (source, metadata) = (VersionSource(version), encode_metadata(&applied).into());
                let writer =
                    CheckpointWriter::new(&self.store, source, applied.index, metadata, self.config)?;
                // The files of a restore that was abandoned for `init` become garbage.
                (self.write, self.restore) = (Some(PacedWrite::new(writer, now)), None);
            }
            CheckpointerInput::FailBackups => {
                self.backups.fail_waiting("it cannot write its log, because its disk is full or stalled")
            }
            CheckpointerInput::Fetch { min_index, is_current_superseded, peers, uncovered_log_bytes } => {
                let fetch = self.fetch.get_or_insert_with(|| {
                    Fetch::new(now, &self.store, min_index, peers.clone(), uncovered_log_bytes)
                });
                fetch.receiver.set_current_superseded(is_current_superseded);
                fetch.renew_request(now, min_index, peers);
            }
            // Its files stay until the next checkpoint, so that another fetch can reuse them.
            CheckpointerInput::CancelFetch => self.fetch = None,
            CheckpointerInput::Install(applied) => self.install_fetched(&applied, outbox)?,
            CheckpointerInput::KeepFiles(request) => self.keep_files(request, None, outbox)?,
            CheckpointerInput::RemoveKeptFiles(label_prefix) => {
                if let Err(error) = self.store.remove_superseded_files(&label_prefix) {
                    tracing::warn!(%error, "cannot remove the kept files of a repair, and tries again at the next start");
                }
            }
            CheckpointerInput::Discard => {
                (self.write, self.fetch) = (None, None);
                self.backups.fail_waiting("it is discarding its state");
                self.server = TransferServer::new(&self.store, PIN_TIMEOUT);
                self.store.discard_current()?;
                outbox.push(Output::Applier(ApplierInput::ReplaceState(Replacement::Empty)));
            }
            CheckpointerInput::Request(from, request) => {
                outbox.send(&from, PeerMessage::TransferResponse(self.server.handle_request(now, &request)?));
                if let Some(damage) = self.server.take_damage() {
                    tracing::warn!(%damage, "this node's checkpoint is damaged, and will be written again");
                    outbox.push(Output::Driver(DriverInput::CheckpointDamaged));
                }
            }
            CheckpointerInput::Response(from, response) => {
                if let Some(fetch) = &mut self.fetch {
                    fetch.handle_response(now, &from, response);
                }
            }
            CheckpointerInput::SetIdle(is_idle) => self.is_cluster_idle = is_idle,
            CheckpointerInput::Backup { address, request, new_id, min_cursor } => match request {
                BackupRequest::Begin {} => {
                    let result = self.backups.begin(now, new_id, min_cursor, outbox);
                    outbox.finish_admin(address, result);
                }
                BackupRequest::GetStatus(id) => {
                    let finished_bytes =
                        self.write.as_ref().map_or(0, |write| write.writer.get_finished_bytes());
                    outbox
                        .finish_admin(address, self.backups.get_status(now, id, &self.store, finished_bytes));
                }
                BackupRequest::ReadChunk { id, range_index, offset } => {
                    let result = self.backups.read_chunk(now, id, (range_index, offset), &self.store, outbox);
                    outbox.finish_admin(address, result);
                }
                BackupRequest::End(id) => {
                    self.backups.end(id);
                    outbox.acknowledge_admin(address, Ok(()));
                }
            },
            CheckpointerInput::Restore(address, request) => {
                self.handle_restore_request(address, request, outbox)
            }
            CheckpointerInput::CommitRestore(backup, applied) => match backup.commit(&self.store, applied) {
                Ok(replacement) => {
                    self.restore = None;
                    outbox.push(Output::Applier(ApplierInput::ReplaceState(replacement)));
                }
                Err(error) if error.is_disk_full() => outbox.push(Output::Driver(DriverInput::InstallFailed)),
                Err(error) => return Err(error.into()),
            },
        }
        Ok(())
    }

    /// Returns the indexes of the ranges whose files are missing.
    fn begin_restore(&mut self, manifest: Bytes) -> Result<Vec<usize>, CallError> {
        let (restore, missing_indexes) = Restore::begin(&self.store, manifest, self.run_parallel)?;
        self.restore = Some(restore);
        Ok(missing_indexes)
    }

    fn handle_restore_request(
        &mut self,
        address: ReplyAddress,
        request: RestoreRequest,
        outbox: &mut Outbox,
    ) {
        let create_missing_error = || {
            create_precondition_error(
                "no restore is in progress: the node has restarted, or the request reached another",
            )
        };
        match request {
            RestoreRequest::Begin { manifest } => {
                outbox.finish_admin(address, self.begin_restore(manifest.0))
            }
            RestoreRequest::WriteManifest { offset, total_bytes, data } => {
                let manifest = self.partial_manifest.write_chunk(offset, total_bytes, &data.0);
                let result = manifest
                    .and_then(|manifest| manifest.map(|manifest| self.begin_restore(manifest)).transpose());
                outbox.finish_admin(address, result);
            }
            RestoreRequest::WriteChunk { range_index, offset, data } => {
                let restore = self.restore.as_mut().ok_or_else(create_missing_error);
                let write_chunk =
                    |restore: &mut Restore| restore.write_chunk(&self.store, (range_index, offset), &data.0);
                outbox.acknowledge_admin(address, restore.and_then(write_chunk));
            }
            RestoreRequest::Finish {
                summary: expected,
                pause_tasks,
                skipped_key_count,
                is_from_block_start,
                time_ms,
            } => {
                let restore = self.restore.as_ref().ok_or_else(create_missing_error);
                let backup = (restore.and_then(|restore| restore.verify(&expected, self.run_parallel)))
                    .and_then(|backup| {
                        backup.prepare_first_state(
                            &self.store,
                            (skipped_key_count, is_from_block_start),
                            pause_tasks,
                            time_ms,
                        )
                    });
                match backup {
                    Ok(backup) => outbox.push(Output::Driver(DriverInput::BackupVerified(address, backup))),
                    Err(error) => outbox.refuse_admin(address, error),
                }
            }
        }
    }

    fn keep_files(
        &mut self,
        request: KeepRequest,
        written_index: Option<LogIndex>,
        outbox: &mut Outbox,
    ) -> Result<(), StorageError> {
        let input;
        (input, self.keep_request) =
            match request.keep_files(&self.store, written_index, self.run_parallel)? {
                KeepOutcome::Finished(prefix) => (DriverInput::FilesKept(prefix), None),
                KeepOutcome::NeedsCheckpoint => (DriverInput::CheckpointDamaged, Some(request)),
            };
        outbox.push(Output::Driver(input));
        Ok(())
    }

    fn install_fetched(&mut self, applied: &AppliedState, outbox: &mut Outbox) -> Result<(), StorageError> {
        self.write = None;
        self.backups.fail_waiting("it is installing a peer's");
        let fetch = self.fetch.take().filter(|fetch| fetch.has_received(applied));
        match fetch.map_or(Ok(None), |fetch| fetch.commit_checkpoint(self.run_parallel)) {
            Ok(Some(replacement)) => {
                tracing::info!(index = applied.index.0, "installing a checkpoint");
                outbox.push(Output::Applier(ApplierInput::ReplaceState(replacement)));
            }
            Err(error) if !error.is_disk_full() => return Err(error),
            Ok(None) | Err(_) => outbox.push(Output::Driver(DriverInput::InstallFailed)),
        }
        Ok(())
    }

    /// Takes a step of the write if the throttle allows it, and returns when to take the next.
    fn step_write(&mut self, now: Duration, outbox: &mut Outbox) -> Result<Option<Duration>, StorageError> {
        let Some(write) = &mut self.write else { return Ok(None) };
        if now < write.step_at {
            return Ok(Some(write.step_at));
        }
        let bytes_per_s = (!self.is_cluster_idle).then_some(self.bytes_per_s);
        let step = write.run_step(now, bytes_per_s, self.run_parallel);
        for damage in write.writer.take_damages() {
            tracing::warn!(%damage, "a file of the previous checkpoint is damaged, and is written again");
        }
        let summary = match step {
            Ok(WriterStep::Advanced { .. }) => return Ok(Some(write.step_at)),
            Ok(WriterStep::Committed(checkpoint)) => {
                self.backups.handle_written(
                    &self.store,
                    &checkpoint,
                    write.writer.source(),
                    self.run_parallel,
                );
                let summary = summarize_checkpoint(&checkpoint);
                tracing::info!(
                    index = summary.index.0,
                    size_bytes = summary.size_bytes,
                    "wrote a checkpoint"
                );
                Some(summary)
            }
            Ok(WriterStep::Superseded) => None,
            Err(error @ (StorageError::DiskFull { .. } | StorageError::Damaged(_))) => {
                tracing::warn!(%error, "cannot write a checkpoint, and will try again");
                if error.is_disk_full() {
                    // The retention must not free space by removing a log that is about to be kept.
                    outbox.push(match self.keep_request.take() {
                        Some(_) => Output::Driver(DriverInput::FilesKept(None)),
                        None => Output::CommittedLog(CommittedLogInput::DiskFull),
                    });
                }
                self.backups.fail_waiting(error);
                None
            }
            Err(error) => return Err(error),
        };
        self.write = None;
        outbox.push(Output::Driver(DriverInput::CheckpointWritten(summary)));
        if let Some(request) = self.keep_request.take_if(|_| summary.is_some()) {
            self.keep_files(request, summary.map(|summary| summary.index), outbox)?;
        }
        Ok(None)
    }

    fn try_run_step(
        &mut self,
        now: Duration,
        outbox: &mut Outbox,
    ) -> Result<Option<Duration>, LoadCheckpointError> {
        self.server.expire_pins(now)?;
        self.fetch.take_if(|fetch| fetch.is_obsolete(now));
        let unpin_at = self.server.get_lowest_pinned_index().map(|_| now + PIN_TIMEOUT);
        let fetch_at =
            self.fetch.as_mut().map_or(Ok(None), |fetch| fetch.run_step(now, self.run_parallel, outbox))?;
        let expire_at = self.backups.remove_expired(now);
        Ok([unpin_at, fetch_at, expire_at, self.step_write(now, outbox)?].into_iter().flatten().min())
    }
}

fn stop_on_error<T: Default>(result: Result<T, LoadCheckpointError>, outbox: &mut Outbox) -> T {
    result.unwrap_or_else(|error| {
        outbox.push(Output::Fatal(format!("cannot maintain checkpoints: {error}")));
        T::default()
    })
}

impl StateMachine for Checkpointer {
    type Input = CheckpointerInput;

    fn handle_input(&mut self, now: Now, input: CheckpointerInput, outbox: &mut Outbox) {
        stop_on_error(self.try_handle_input(now.monotonic, input, outbox), outbox);
    }

    fn run_step(&mut self, now: Now, outbox: &mut Outbox) -> Option<Duration> {
        stop_on_error(self.try_run_step(now.monotonic, outbox), outbox)
    }
}
