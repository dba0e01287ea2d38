//! Has a node write a backup, and downloads its files.

use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use bytes::Bytes;
use curlew_protocol::admin::{
    AdminRequest, BackupRequest, BackupStatus, BackupSummary, Binary, BulkSessionId,
};
use curlew_storage::{Manifest, RangeInfo};
use serde::de::IgnoredAny;

use crate::admin_session::AdminSession;
use crate::progress::create_byte_bar;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A complete backup on a node's disk.
pub struct NodeBackup {
    pub summary: BackupSummary,
    pub manifest: Manifest,
    pub encoded_manifest: Bytes,
    pub files: Arc<BackupFiles>,
}

/// The node keeps the files until this is released or dropped.
pub struct BackupFiles {
    /// It is pinned to that node.
    pub session: AdminSession,
    id: BulkSessionId,
}

impl NodeBackup {
    /// Waits until a node has written a backup with every write that was acknowledged before this call.
    pub async fn create(session: &AdminSession) -> anyhow::Result<Self> {
        // A concurrent request must not move it between the answer and the pin.
        let mut session = session.create_independent();
        let id = session.send(AdminRequest::Backup(BackupRequest::Begin {})).await?;
        session.pin_endpoint();
        let (files, bar) =
            (Arc::new(BackupFiles { session, id }), create_byte_bar("writing a checkpoint", 0));
        loop {
            match files.session.send(AdminRequest::Backup(BackupRequest::GetStatus(id))).await? {
                BackupStatus::Ready { summary, manifest: Binary(encoded_manifest) } => {
                    let manifest = Manifest::decode_and_validate(&encoded_manifest)?;
                    return Ok(Self { summary, manifest, encoded_manifest, files });
                }
                BackupStatus::Writing { finished_bytes, estimated_bytes } => {
                    bar.set_length(estimated_bytes.max(finished_bytes));
                    bar.set_position(finished_bytes);
                }
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

impl BackupFiles {
    /// Returns the verified contents of the file of `range`.
    pub async fn download_file(&self, range_index: usize, range: &RangeInfo) -> anyhow::Result<Bytes> {
        let mut contents = Vec::with_capacity(range.file_bytes as usize);
        while (contents.len() as u64) < range.file_bytes {
            let request =
                BackupRequest::ReadChunk { id: self.id, range_index, offset: contents.len() as u64 };
            let chunk: Binary = self.session.send(AdminRequest::Backup(request)).await?;
            ensure!(!chunk.0.is_empty(), "the node's file of range {range_index} is too short");
            contents.extend_from_slice(&chunk.0);
        }
        range.check_contents(&contents)?;
        Ok(contents.into())
    }

    /// Lets the node delete the files. If this fails, the node does so when the backup has been idle.
    pub fn release(&self) -> impl Future<Output = ()> + use<> {
        let (session, request) = (self.session.clone(), AdminRequest::Backup(BackupRequest::End(self.id)));
        async move { _ = session.send::<IgnoredAny>(request).await }
    }
}

impl Drop for BackupFiles {
    fn drop(&mut self) {
        tokio::spawn(self.release());
    }
}
