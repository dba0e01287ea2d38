//! Copies a node's backup to an archive as a base, and decides when the next base is due.

use std::time::Duration;

use curlew_archive::{BaseFile, BaseName, RangePaths, Store, TimelineName};
use curlew_protocol::admin::{AdminRequest, ArchiveRequest, LogHead};

use super::log_copier::LogProgress;
use super::node_backup::NodeBackup;
use crate::admin_session::AdminSession;
use crate::file_transfers::transfer_files;

/// A base is due when the log since the last is this many times that one's size, which bounds a restore's replay.
const LOG_BYTES_PER_BASE_BYTE: u64 = 4;
const MIN_LOG_BYTES: u64 = 512 << 20;
/// A base is also due after this time, or after half of `--retain`, which bounds how long old data stays.
const MAX_BASE_INTERVAL: Duration = Duration::from_secs(24 * 3600);

/// A backup that a node holds, with its position in the cluster's history.
pub struct PendingBase {
    pub backup: NodeBackup,
    pub name: BaseName,
    /// The cluster's history just after the backup.
    pub head: LogHead,
}

pub async fn read_log_head(session: &AdminSession) -> anyhow::Result<LogHead> {
    Ok(session.send(AdminRequest::Archive(ArchiveRequest::GetHead {})).await?)
}

impl PendingBase {
    pub async fn create(session: &AdminSession) -> anyhow::Result<Self> {
        let earlier_head = read_log_head(session).await?;
        let backup = NodeBackup::create(session).await?;
        // Only the node that wrote it knows its history. Another URL may be in another epoch.
        let (head, seq) = (read_log_head(&backup.files.session).await?, backup.summary.seq);
        anyhow::ensure!(
            head.contains_cursor(earlier_head.cursor) && seq <= head.cursor.position.seq,
            "the cluster was restored or recovered during the backup"
        );
        let branch = head.ended_branches.find_branch(seq).or(head.cursor.branch).unwrap_or_default();
        let name =
            BaseName { seq, time_ms: backup.summary.time_ms, copied_at_ms: earlier_head.time_ms, branch };
        Ok(Self { backup, name, head })
    }

    /// Stores the range files, and reads them back. One that an earlier base has stored is shared only if it is intact.
    pub async fn upload_files(&self, store: &Store, paths: &RangePaths) -> anyhow::Result<()> {
        transfer_files(
            "copying a base",
            self.backup.manifest.ranges.iter().enumerate(),
            |range_index, range| {
                let (files, store, path) =
                    (self.backup.files.clone(), store.clone(), paths.choose_path(range.file_hash));
                async move {
                    // An unreadable file is replaced too. If the store has failed, so does the write.
                    let stored = store.read_optional_bytes(&path).await;
                    if !matches!(stored, Ok(Some(bytes)) if range.check_contents(&bytes).is_ok()) {
                        store
                            .write_and_compare(&path, files.download_file(range_index, &range).await?)
                            .await?;
                    }
                    Ok(())
                }
            },
        )
        .await
    }

    /// Makes the base part of `timeline`, after [`Self::upload_files`].
    pub async fn commit(&self, store: &Store, timeline: TimelineName) -> anyhow::Result<()> {
        let NodeBackup { summary, manifest, encoded_manifest, files } = &self.backup;
        let file_hashes = manifest.ranges.iter().map(|range| range.file_hash).collect();
        let file = BaseFile { summary: summary.clone(), manifest: encoded_manifest.clone(), file_hashes };
        store.write_file(&timeline.format_base_path(&self.name), &file).await?;
        files.release().await;
        Ok(())
    }
}

/// The newest base of a timeline.
pub struct LatestBase {
    pub name: BaseName,
    pub size_bytes: u64,
    /// The size of the log after it, less [`LogProgress::written_bytes`].
    pub log_offset_bytes: i64,
}

impl LatestBase {
    pub fn is_next_due(
        &self,
        LogProgress { end, written_bytes }: LogProgress,
        retention: Option<Duration>,
    ) -> bool {
        let interval = retention.map_or(MAX_BASE_INTERVAL, |retention| MAX_BASE_INTERVAL.min(retention / 2));
        let max_log_bytes = MIN_LOG_BYTES.max(self.size_bytes * LOG_BYTES_PER_BASE_BYTE);
        end.seq > self.name.seq
            && (written_bytes.saturating_add_signed(self.log_offset_bytes) >= max_log_bytes
                || Duration::from_millis(end.time_ms.saturating_sub(self.name.copied_at_ms)) >= interval)
    }
}
