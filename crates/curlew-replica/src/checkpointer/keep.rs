//! Keeps a node's files before it gives them up, and only once they hold all of the state in its memory.

use curlew_storage::{CheckpointStore, StorageError};
use curlew_types::LogIndex;
use curlew_types::parallel::RunParallel;

/// See [`curlew_consensus::Output::KeepFiles`].
pub struct KeepRequest {
    pub(crate) label: String,
    pub(crate) applied_index: LogIndex,
}

pub(super) enum KeepOutcome {
    /// The prefix of the kept files, or `None` if the disk is full.
    Finished(Option<String>),
    /// The stored data is damaged. The request must be repeated after a checkpoint from memory.
    NeedsCheckpoint,
}

impl KeepRequest {
    /// Keeps the files if they are intact, or if `written_index` is that of a new checkpoint which suffices.
    pub(super) fn keep_files(
        &self,
        store: &CheckpointStore,
        written_index: Option<LogIndex>,
        run_parallel: RunParallel,
    ) -> Result<KeepOutcome, StorageError> {
        if written_index < Some(self.applied_index) {
            match store.verify_stored_data(self.applied_index, run_parallel) {
                Err(StorageError::Damaged(damage)) => {
                    tracing::warn!(%damage, "this node writes a checkpoint from memory before it keeps its files");
                    return Ok(KeepOutcome::NeedsCheckpoint);
                }
                result => result?,
            }
        }
        let prefix = match store.keep_superseded_files(&self.label) {
            Err(error) if error.is_disk_full() => None,
            result => Some(result?),
        };
        if let Some(prefix) = &prefix {
            tracing::warn!(
                "this node's data may hold writes that the cluster lacks; it stays in the data directory as {prefix}* \
                 until you delete those files, or until the node has caught up if their names contain `repair`"
            );
        }
        Ok(KeepOutcome::Finished(prefix.map(|prefix| prefix.trim_end_matches('.').to_owned())))
    }
}
