//! Reads the data directory, and creates the state machines that depend on what it holds.

use std::sync::Arc;
use std::time::Duration;

use curlew_consensus::{AppliedState, Config, Consensus, LocalCheckpoint, StartError, StoredLog};
use curlew_state::State;
use curlew_storage::{CheckpointStore, Disk, StorageError, Wal, check_directory};
use curlew_types::parallel::RunParallel;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::checkpointer::{LoadCheckpointError, Replacement, summarize_checkpoint};
use crate::committed_log::read_seq_range;
use crate::driver::CheckpointSummary;
use crate::{Applier, Checkpointer, Driver, LogWriter, Outbox, ReplicaConfig};

/// Why a node cannot start. Damage is not among the reasons: a damaged node starts, and repairs itself.
#[derive(Debug, thiserror::Error)]
pub enum BootError {
    /// The directory cannot be read, or is not this release's.
    #[error(transparent)]
    Storage(#[from] StorageError),
    /// The checkpoint is whole, but this release cannot read it.
    #[error(transparent)]
    Checkpoint(#[from] LoadCheckpointError),
    /// The settings or the log do not suit consensus.
    #[error(transparent)]
    Consensus(#[from] StartError),
}

/// The state machines that start from the disk's contents.
pub struct StorageMachines {
    /// The driver, with the log in memory.
    pub driver: Driver,
    /// The log writer.
    pub log_writer: LogWriter,
    /// The applier, with the latest checkpoint's state. The driver replays the rest of the log to it.
    pub applier: Applier,
    /// The checkpointer.
    pub checkpointer: Checkpointer,
}

/// Reads `disk`. That can take long, so `read_clock` gives the monotonic time after it.
pub fn boot_from_disk(
    config: &ReplicaConfig,
    disk: Arc<dyn Disk>,
    run_parallel: RunParallel,
    read_clock: impl FnOnce() -> Duration,
    outbox: &mut Outbox,
) -> Result<StorageMachines, BootError> {
    check_directory(&*disk)?;
    let mut store = CheckpointStore::new(Arc::clone(&disk));
    let (local_checkpoint, (mut state, applied, summary)) = match load_latest(&store, run_parallel) {
        Ok(Some(loaded)) => (LocalCheckpoint::Intact(loaded.1.clone()), loaded),
        Ok(None) => (LocalCheckpoint::Absent, Default::default()),
        Err(LoadCheckpointError::Storage(StorageError::Damaged(damage))) => {
            tracing::warn!(%damage, "the checkpoint is damaged");
            // The new store has no current checkpoint to offer to peers.
            store = CheckpointStore::new(Arc::clone(&disk));
            let checkpoint =
                if damage.is_unreadable { LocalCheckpoint::Unreadable } else { LocalCheckpoint::Damaged };
            (checkpoint, Default::default())
        }
        Err(error) => return Err(error.into()),
    };
    let limit = StoredLog::create_load_limit(applied.index, config.log_memory_bytes);
    let (mut wal, log) = StoredLog::split(Wal::inspect(Arc::clone(&disk), config.wal, limit)?);
    if let Some(damage) = wal.as_ref().and_then(Wal::get_skipped_damage) {
        tracing::warn!(%damage, "the checkpoint covers a damaged segment, so the retained log starts after it");
    }
    let mut random = ChaCha8Rng::from_seed(config.derive_seed("consensus"));
    let (name, peers, timeouts) = (config.name.clone(), config.peers.clone(), config.timeouts);
    let consensus_config = Config {
        name,
        peers,
        seed: random.random(),
        timeouts,
        leader_priority: config.leader_priority,
        has_foreign_settings: config.has_foreign_settings,
        max_cluster_version: config.release.versions.max,
        read_seq_range,
    };
    let mut consensus = Consensus::new(consensus_config, log, local_checkpoint, read_clock())?;
    let version = state.publish();
    consensus.record_applied_seq(version.seq().0);
    consensus.record_branches(version.read_ended_branches(), version.cursor().branch);
    if let Some(wal) = wal.as_mut().filter(|_| consensus.has_resumed_wal()) {
        wal.repair()?;
    }
    Ok(StorageMachines {
        driver: Driver::new(consensus, summary, config, random.random()),
        log_writer: LogWriter::new(disk, config, wal, outbox),
        applier: Applier::new(state, applied, config.state, outbox),
        checkpointer: Checkpointer::new(store, config, run_parallel),
    })
}

fn load_latest(
    store: &CheckpointStore,
    run_parallel: RunParallel,
) -> Result<Option<(State, AppliedState, CheckpointSummary)>, LoadCheckpointError> {
    let Some(checkpoint) = store.recover()? else { return Ok(None) };
    let summary = summarize_checkpoint(&checkpoint);
    let (state, applied) = Replacement::from_checkpoint(checkpoint, run_parallel).load()?;
    Ok(Some((state, applied, summary)))
}

#[cfg(test)]
mod tests {
    use curlew_storage::{MemoryDisk, WalBatch};
    use curlew_types::parallel::run_serially;

    use super::*;

    #[test]
    fn a_refused_start_changes_no_file() {
        let disk = MemoryDisk::new(0);
        let config = ReplicaConfig::new("n1".into(), [("n1".into(), "host".to_owned())].into(), [0; 32]);
        let mut wal = Wal::create(disk.to_shared(), config.wal).unwrap();
        wal.append(&WalBatch { state: Some(vec![99].into()), ..WalBatch::default() });
        wal.sync().unwrap();
        drop(wal);
        let (image, mut outbox) = (disk.capture_image(), Outbox::new("n1".into()));
        let result = boot_from_disk(&config, disk.to_shared(), run_serially, || Duration::ZERO, &mut outbox);
        assert!(matches!(result, Err(BootError::Consensus(StartError::UnknownStateVersion(99)))));
        assert!(disk.capture_image() == image);
    }
}
