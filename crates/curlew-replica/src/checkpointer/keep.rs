//! Keeps a node's files before it gives them up, and only once they hold all of the state in its memory.

use curlew_storage::{CheckpointStore, StorageError};
use curlew_types::LogIndex;
use curlew_types::parallel::RunParallel;

use crate::{DriverInput, Outbox, Output};

/// See [`curlew_consensus::Output::KeepFiles`].
pub struct KeepRequest {
    pub(crate) label: String,
    pub(crate) applied_index: LogIndex,
}

impl KeepRequest {
    /// Keeps the files if they are intact, or if `written_index` is that of a new checkpoint which suffices. Otherwise
    /// it asks for a checkpoint from memory, and returns the request, to be repeated after that.
    pub(super) fn keep_files(
        self,
        store: &CheckpointStore,
        written_index: Option<LogIndex>,
        run_parallel: RunParallel,
        outbox: &mut Outbox,
    ) -> Result<Option<Self>, StorageError> {
        if written_index < Some(self.applied_index) {
            match store.verify_stored_data(self.applied_index, run_parallel) {
                Err(StorageError::Damaged(damage)) => {
                    tracing::warn!(%damage, "this node writes a checkpoint from memory before it keeps its files");
                    outbox.push(Output::Driver(DriverInput::CheckpointDamaged));
                    return Ok(Some(self));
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
        let prefix = prefix.map(|prefix| prefix.trim_end_matches('.').to_owned());
        outbox.push(Output::Driver(DriverInput::FilesKept(prefix)));
        Ok(None)
    }
}
