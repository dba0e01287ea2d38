//! `curlew backup`: has a node write a checkpoint, and copies its files to the caller's disk.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, ensure};
use curlew_protocol::admin::{
    AdminRequest, BackupRequest, BackupStatus, BackupSummary, Binary, BulkSessionId,
};
use curlew_storage::CheckpointStore;
use curlew_storage::RangeInfo;
use futures_util::{StreamExt, TryStreamExt, stream};
use serde::de::IgnoredAny;
use tokio::task::block_in_place;

use crate::admin_session::AdminSession;
use crate::backup_directory::BackupWriter;
use crate::connection::ConnectionOptions;
use crate::output::print_result;
use crate::progress::create_byte_bar;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The files that a backup or a restore has in transfer.
pub const PARALLEL_FILE_COUNT: usize = 6;

#[derive(clap::Args)]
pub struct Options {
    /// A new or empty directory, or that of an interrupted backup
    #[arg(value_name = "DIR")]
    directory: PathBuf,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let mut session = AdminSession::new(options.connection.resolve()?)?;
    let writer = BackupWriter::open(&options.directory)?;
    let id = session.send(AdminRequest::Backup(BackupRequest::Begin {})).await?;
    session.pin_endpoint();
    let result = copy_backup(&session, id, writer).await;
    // If this fails, the node ends the backup when it has been idle.
    let _ = session.send::<IgnoredAny>(AdminRequest::Backup(BackupRequest::End(id))).await;
    print_result(serde_json::to_string(&result?)?)
}

async fn copy_backup(
    session: &AdminSession,
    id: BulkSessionId,
    writer: BackupWriter,
) -> anyhow::Result<BackupSummary> {
    let (summary, manifest) = wait_for_checkpoint(session, id).await?;
    let checkpoint = writer.store.pin_encoded_manifest(manifest.0)?;
    let ranges = checkpoint.get_manifest().ranges.iter().enumerate();
    // Ranges with equal entries share a file.
    let files: BTreeMap<_, _> =
        ranges.map(|(index, range)| (range.file_hash, (index, range.clone()))).collect();
    let bar = create_byte_bar("downloading", files.values().map(|(_, range)| range.file_bytes).sum());
    let downloads = stream::iter(files.into_values()).map(|(range_index, range)| {
        let download =
            tokio::spawn(download_file(session.clone(), id, writer.store.clone(), range_index, range));
        async { download.await? }
    });
    (downloads.buffer_unordered(PARALLEL_FILE_COUNT))
        .try_for_each(|file_bytes| {
            bar.inc(file_bytes);
            std::future::ready(Ok(()))
        })
        .await
        .context("the backup is incomplete; run the command again to resume it")?;
    writer.finish(&checkpoint, &summary)?;
    Ok(summary)
}

async fn wait_for_checkpoint(
    session: &AdminSession,
    id: BulkSessionId,
) -> anyhow::Result<(BackupSummary, Binary)> {
    let bar = create_byte_bar("writing a checkpoint", 0);
    loop {
        match session.send(AdminRequest::Backup(BackupRequest::GetStatus(id))).await? {
            BackupStatus::Ready { summary, manifest } => return Ok((summary, manifest)),
            BackupStatus::Writing { finished_bytes, estimated_bytes } => {
                bar.set_length(estimated_bytes.max(finished_bytes));
                bar.set_position(finished_bytes);
            }
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Stores the file of `range`, unless an interrupted backup has. Returns its size.
async fn download_file(
    session: AdminSession,
    id: BulkSessionId,
    store: CheckpointStore,
    range_index: usize,
    range: RangeInfo,
) -> anyhow::Result<u64> {
    if block_in_place(|| store.scrub_range(&range)).is_err() {
        let mut contents = Vec::with_capacity(range.file_bytes as usize);
        while (contents.len() as u64) < range.file_bytes {
            let request = BackupRequest::ReadChunk { id, range_index, offset: contents.len() as u64 };
            let chunk: Binary = session.send(AdminRequest::Backup(request)).await?;
            ensure!(!chunk.0.is_empty(), "the node's file of range {range_index} is too short");
            contents.extend_from_slice(&chunk.0);
        }
        block_in_place(|| store.store_range(&range, &contents))?;
    }
    Ok(range.file_bytes)
}
