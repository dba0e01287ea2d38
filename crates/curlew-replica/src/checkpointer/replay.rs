//! Applies later batches to a backup, without a cluster, for a restore or an export at a point in time.

use bytes::Bytes;
use curlew_protocol::admin::BackupSummary;
use curlew_state::{
    AppliedRecords, BackupContents, BatchError, RevocationTimes, State, StateConfig, Version,
};
use curlew_storage::{
    Checkpoint, CheckpointConfig, CheckpointStore, CheckpointWriter, StorageError, WriterStep,
};
use curlew_types::Epoch;
use curlew_types::parallel::RunParallel;

use super::backup::summarize_version;
use super::stored::{BackupSource, CheckpointLoad};

/// The ranges that are compressed and written at once.
const PARALLEL_RANGE_COUNT: usize = 16;

/// The state of a backup, and of the batches that were applied to it.
pub struct BackupReplay {
    base: Checkpoint,
    state: State,
    run_parallel: RunParallel,
}

/// Loads `backup`, or says why its files do not hold the `expected` state.
pub(super) fn load_backup(
    backup: &Checkpoint,
    expected: &BackupSummary,
    run_parallel: RunParallel,
) -> Result<State, String> {
    let mut state =
        CheckpointLoad::new(backup.clone()).finish(run_parallel).map_err(|error| error.to_string())?;
    let actual = summarize_version(&state.publish(), run_parallel);
    let hash = u128::from_str_radix(&actual.state_hash, 16).expect("a summary's hash is hexadecimal");
    let is_expected = |hash| BackupSummary { state_hash: format!("{hash:032x}"), ..actual } == *expected;
    if !state.list_stored_hashes(hash).any(is_expected) {
        return Err(format!("its files hold {actual:?}, expected {expected:?}"));
    }
    Ok(state)
}

impl BackupReplay {
    /// Loads the backup `base`, or says why its files do not hold the `expected` state.
    pub fn load(
        base: Checkpoint,
        expected: &BackupSummary,
        run_parallel: RunParallel,
    ) -> Result<Self, String> {
        let mut state = load_backup(&base, expected, run_parallel)?;
        // A backup lacks the sessions and the history of its own epoch. A restore starts yet another one.
        state.set_epoch(Epoch::default(), StateConfig::default());
        Ok(Self { base, state, run_parallel })
    }

    /// Applies the decompressed `batches`. It skips each that does not follow the last applied one.
    pub fn apply_batches(&mut self, mut batches: &[Bytes]) -> Result<(), BatchError> {
        while let [first, following @ ..] = batches {
            let batch_count = self.state.apply_batches(first, following, &mut AppliedRecords::default())?;
            batches = &batches[batch_count.max(1)..];
        }
        Ok(())
    }

    /// See [`State::add_revocations`].
    pub fn add_revocations(&mut self, revocations: &RevocationTimes) -> usize {
        self.state.add_revocations(revocations)
    }

    /// Returns the present state.
    pub fn publish_version(&mut self) -> Version {
        self.state.publish()
    }

    /// Writes a backup of the present state to `store`, and calls `report_bytes` with the size of its files so far.
    pub fn write_backup(
        mut self,
        store: &CheckpointStore,
        mut report_bytes: impl FnMut(u64),
    ) -> Result<(Checkpoint, BackupSummary), StorageError> {
        let (version, manifest) = (self.state.publish(), self.base.get_manifest());
        let source = BackupSource(BackupContents::new(&version, self.run_parallel));
        let mut writer = CheckpointWriter::new(
            store,
            source,
            manifest.index,
            manifest.metadata.clone(),
            CheckpointConfig::default(),
        )?;
        loop {
            match writer.step_in_parallel(PARALLEL_RANGE_COUNT, self.run_parallel)? {
                WriterStep::Advanced { .. } => report_bytes(writer.get_finished_bytes()),
                WriterStep::Committed(backup) => {
                    return Ok((backup, summarize_version(&version, self.run_parallel)));
                }
                WriterStep::Superseded => unreachable!("nothing else writes to the store"),
            }
        }
    }
}
