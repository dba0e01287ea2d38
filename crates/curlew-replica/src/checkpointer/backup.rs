//! Serves backups. A backup is the part that a restore uses of a checkpoint that is written on request. It is pinned
//! while it is read.

use std::time::Duration;

use curlew_protocol::admin::{BACKUP_CHUNK_BYTES, BackupStatus, BackupSummary, Binary, BulkSessionId};
use curlew_state::{BackupContents, Version};
use curlew_storage::{Checkpoint, CheckpointStore, StorageError};
use curlew_types::parallel::RunParallel;
use curlew_types::{CallError, Cursor};

use super::stored::{BackupSource, VersionSource};
use crate::bulk_sessions::{BulkSessions, create_precondition_error};
use crate::{DriverInput, Outbox, Output};

#[derive(Clone)]
enum Backup {
    /// It needs a checkpoint that holds this record, and the start of its epoch.
    Waiting(Cursor),
    Ready(Checkpoint, BackupSummary),
    Failed(String),
}

pub(super) struct Backups(BulkSessions<Backup>);

pub(super) fn summarize_version(version: &Version, run_parallel: RunParallel) -> BackupSummary {
    let state_hash = format!("{:032x}", version.compute_hash_in_parallel(run_parallel));
    BackupSummary { seq: version.seq(), time_ms: version.time_ms(), state_hash }
}

fn select_backup_entries(
    store: &CheckpointStore,
    checkpoint: &Checkpoint,
    source: &VersionSource,
    run_parallel: RunParallel,
) -> Result<Checkpoint, StorageError> {
    let backup = BackupSource(BackupContents::new(&source.0, run_parallel));
    store.select_entries(checkpoint, &backup, |tree| backup.0.is_tree_unchanged(tree), run_parallel)
}

/// A recovery skips serial keys and pauses actions without a record, so the sequence number does not decide it alone.
fn has_reached_cursor(version: &Version, cursor: Cursor) -> bool {
    cursor.position.seq <= version.seq()
        && (cursor.epoch == version.epoch() || version.get_lineage().contains_epoch(cursor.epoch))
}

impl Backups {
    pub fn new() -> Self {
        Self(BulkSessions::new("backup"))
    }

    pub fn begin(
        &mut self,
        now: Duration,
        id: BulkSessionId,
        min_cursor: Cursor,
        outbox: &mut Outbox,
    ) -> Result<BulkSessionId, CallError> {
        self.0.insert(now, id, Backup::Waiting(min_cursor))?;
        outbox.push(Output::Driver(DriverInput::CheckpointRequested));
        Ok(id)
    }

    /// Derives a backup from `checkpoint`, which holds `source`, for the sessions that wait for it.
    pub fn handle_written(
        &mut self,
        store: &CheckpointStore,
        checkpoint: &Checkpoint,
        source: &VersionSource,
        run_parallel: RunParallel,
    ) {
        let create_backup = || match select_backup_entries(store, checkpoint, source, run_parallel) {
            Ok(files) => Backup::Ready(files, summarize_version(&source.0, run_parallel)),
            Err(error) => Backup::Failed(format!("the node cannot write the backup's files: {error}")),
        };
        let mut created = None;
        for backup in self.0.iter_mut() {
            if matches!(backup, Backup::Waiting(min_cursor) if has_reached_cursor(&source.0, *min_cursor)) {
                *backup = created.get_or_insert_with(create_backup).clone();
            }
        }
    }

    pub fn fail_waiting(&mut self, reason: impl std::fmt::Display) {
        for backup in self.0.iter_mut().filter(|backup| matches!(backup, Backup::Waiting(_))) {
            *backup = Backup::Failed(format!("the node cannot write the backup's checkpoint: {reason}"));
        }
    }

    pub fn get_status(
        &mut self,
        now: Duration,
        id: BulkSessionId,
        store: &CheckpointStore,
        finished_bytes: u64,
    ) -> Result<BackupStatus, CallError> {
        match self.0.renew(now, id)? {
            Backup::Waiting(_) => {
                let previous_bytes =
                    store.get_current().map(|current| current.get_manifest().get_total_bytes());
                Ok(BackupStatus::Writing { finished_bytes, estimated_bytes: previous_bytes.unwrap_or(0) })
            }
            Backup::Ready(checkpoint, summary) => Ok(BackupStatus::Ready {
                summary: summary.clone(),
                manifest: Binary(checkpoint.get_encoded_manifest()),
            }),
            Backup::Failed(reason) => Err(create_precondition_error(reason)),
        }
    }

    pub fn read_chunk(
        &mut self,
        now: Duration,
        id: BulkSessionId,
        (range_index, offset): (usize, u64),
        store: &CheckpointStore,
        outbox: &mut Outbox,
    ) -> Result<Binary, CallError> {
        let Backup::Ready(checkpoint, _) = self.0.renew(now, id)? else {
            return Err(create_precondition_error("the backup's checkpoint is not complete"));
        };
        let range = (checkpoint.get_manifest().ranges.get(range_index))
            .ok_or_else(|| create_precondition_error(format!("the backup has no range {range_index}")))?;
        // A file that earlier checkpoints shared may have decayed. Scrubbing removes it, so that the
        // next backup writes it again.
        let scrubbed = if offset == 0 { store.scrub_range(range) } else { Ok(()) };
        let result = scrubbed.and_then(|()| store.read_chunk(range, offset, BACKUP_CHUNK_BYTES as u64));
        result.map(|data| Binary(data.into())).map_err(|error| {
            if matches!(error, StorageError::Damaged(_)) {
                outbox.push(Output::Driver(DriverInput::CheckpointDamaged));
            }
            create_precondition_error(format!("the node cannot read its checkpoint; try again: {error}"))
        })
    }

    pub fn end(&mut self, id: BulkSessionId) {
        self.0.remove(id);
    }

    pub fn remove_expired(&mut self, now: Duration) -> Option<Duration> {
        self.0.remove_expired(now)
    }
}

#[cfg(test)]
mod tests {
    use curlew_state::{State, StateConfig};
    use curlew_storage::{CheckpointConfig, CheckpointWriter, MemoryDisk, WriterStep};
    use curlew_types::parallel::run_serially;
    use curlew_types::{Epoch, LogIndex, Seq};

    use super::*;

    #[test]
    fn a_checkpoint_from_before_a_recovery_is_no_backup_of_the_recovered_cluster() {
        let (store, mut state) = (CheckpointStore::new(MemoryDisk::new(0).to_shared()), State::new());
        let (mut backups, id) = (Backups::new(), BulkSessionId(1));
        let min_cursor = Cursor::end_of(Epoch(2), Seq(0));
        backups.begin(Duration::ZERO, id, min_cursor, &mut Outbox::new("n1".into())).unwrap();
        for (number, is_expected_ready) in [(1, false), (2, true)] {
            state.set_epoch(Epoch(number), StateConfig::default());
            let (source, config) = (VersionSource(state.publish()), CheckpointConfig::default());
            let mut writer =
                CheckpointWriter::new(&store, source, LogIndex(number), Default::default(), config).unwrap();
            while matches!(writer.step().unwrap(), WriterStep::Advanced { .. }) {}
            backups.handle_written(&store, &store.get_current().unwrap(), writer.source(), run_serially);
            let status = backups.get_status(Duration::ZERO, id, &store, 0).unwrap();
            assert_eq!(matches!(status, BackupStatus::Ready { .. }), is_expected_ready, "epoch {number}");
        }
    }
}
