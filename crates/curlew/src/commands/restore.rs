//! `curlew restore`: sends a backup to one empty node, which verifies it and founds the cluster on it.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use bytes::Bytes;
use curlew_archive::{Store, Target};
use curlew_gateway::token::read_unix_time_ms;
use curlew_protocol::admin::{
    AdminRequest, ArchiveRequest, BACKUP_CHUNK_BYTES, Binary, LogHead, RestoreRequest,
};
use curlew_protocol::link::NodeStatus;
use curlew_storage::{CheckpointStore, RangeInfo};
use serde::de::IgnoredAny;
use tokio::task::block_in_place;
use tokio::time::Instant;

use crate::admin_session::AdminSession;
use crate::archived_revocations::read_revocations;
use crate::backup_source::{LocalBackup, PointOptions, open_archive};
use crate::connection::{Connection, ConnectionOptions};
use crate::file_transfers::transfer_files;
use crate::output::{print_notice, print_result};
use crate::progress::create_spinner;
use crate::serial_blocks::reserve_serial_blocks;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The rate of loading and transferring that the timeouts allow for, beyond `--timeout`.
const MIN_BYTES_PER_S: u64 = 5 << 20;

#[derive(clap::Args)]
pub struct Options {
    /// The directory or s3://BUCKET/PREFIX that `curlew backup` wrote
    target: Target,
    #[command(flatten)]
    point: PointOptions,
    /// Pause every task before the cluster starts, so that overdue ones wait for `curlew resume`
    #[arg(long)]
    pause_tasks: bool,
    /// Skip N times 2^32 serial keys [default: enough to pass every earlier restore and recovery]
    #[arg(long = "serial-blocks", value_name = "N")]
    serial_block_count: Option<u16>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let mut backup = LocalBackup::open(&options.target, options.point).await?;
    let mut connection = options.connection.resolve()?;
    let status = wait_for_any_endpoint(&connection).await?;
    // The node checks this too, but only after a replay that may take minutes.
    ensure!(
        !(status.ready && backup.has_log()),
        "{} already belongs to a cluster; a restore needs empty nodes",
        status.name
    );
    let revocations = match open_archive(&options.target).await? {
        Some(archive) => read_revocations(&archive, backup.summary.time_ms).await?,
        None => Default::default(),
    };
    backup.advance_to_point(revocations).await?;
    let LocalBackup { store, checkpoint, summary, .. } = &backup;
    let manifest = checkpoint.get_manifest();
    connection.timeout += Duration::from_secs(manifest.get_total_bytes() / MIN_BYTES_PER_S);
    let mut session = AdminSession::new(connection)?;
    let missing_indexes = upload_manifest(&mut session, checkpoint.get_encoded_manifest()).await?;

    let missing_ranges =
        missing_indexes.iter().filter_map(|&index| Some((index, manifest.ranges.get(index)?)));
    let upload = |range_index, range| upload_file(session.clone(), store.clone(), range_index, range);
    transfer_files("uploading", missing_ranges, upload).await.context("nothing was restored")?;

    let (target_store, time_ms) = (Store::open(&options.target)?, read_unix_time_ms());
    let skipped_key_count =
        reserve_serial_blocks(&target_store, checkpoint, options.serial_block_count, time_ms).await?;
    let spinner = create_spinner("loading the backup and verifying its state hash");
    let finish = RestoreRequest::Finish {
        summary: summary.clone(),
        pause_tasks: options.pause_tasks,
        skipped_key_count,
        is_from_block_start: options.serial_block_count.is_none(),
        time_ms: Some(time_ms),
    };
    session.send::<IgnoredAny>(AdminRequest::Restore(finish)).await?;
    spinner.set_message("copying it to the other nodes");
    wait_for_members(&session.connection).await?;
    drop(spinner);
    if let Err(error) = record_cluster(&options.target, &session).await {
        print_notice(format_args!("warning: cannot record the restored cluster in the archive: {error:#}"));
    }
    // A backup keeps its cluster version, and deploys wait while that is older than the nodes' release.
    let client = session.connection.create_http_client()?;
    if let Err(error) = client.send_admin::<IgnoredAny>(&AdminRequest::FinalizeUpgrade {}).await {
        print_notice(format_args!(
            "Run `curlew upgrade finalize` if an earlier release took the backup: {error}"
        ));
    }
    if options.pause_tasks {
        print_notice(
            "All tasks are paused. `curlew pause --list` names them, and `curlew resume NAME` starts one.",
        );
    } else {
        print_notice(super::pause::PAUSED_ACTIONS_NOTICE);
    }
    print_result(serde_json::to_string(&summary)?)
}

/// Lets the restored cluster continue the archive at `target`, if that is one.
async fn record_cluster(target: &Target, session: &AdminSession) -> anyhow::Result<()> {
    if let Some(archive) = open_archive(target).await? {
        let head: LogHead = session.send(AdminRequest::Archive(ArchiveRequest::GetHead {})).await?;
        archive.add_restored_cluster(head.cluster_id, head.time_ms).await?;
    }
    Ok(())
}

/// Begins the restore, pins `session` to its node, and returns the indexes of the ranges that the node lacks.
async fn upload_manifest(session: &mut AdminSession, manifest: Bytes) -> anyhow::Result<Vec<usize>> {
    let (total_bytes, mut missing_indexes) = (manifest.len() as u64, None);
    for offset in (0..manifest.len()).step_by(BACKUP_CHUNK_BYTES) {
        let data = Binary(manifest.slice(offset..manifest.len().min(offset + BACKUP_CHUNK_BYTES)));
        let request = if data.0.len() == manifest.len() {
            RestoreRequest::Begin { manifest: data }
        } else {
            RestoreRequest::WriteManifest { offset: offset as u64, total_bytes, data }
        };
        missing_indexes = session.send(AdminRequest::Restore(request)).await?;
        session.pin_endpoint();
    }
    missing_indexes.context("the node did not begin the restore")
}

async fn upload_file(
    session: AdminSession,
    store: CheckpointStore,
    range_index: usize,
    range: RangeInfo,
) -> anyhow::Result<()> {
    let contents =
        Bytes::from(block_in_place(|| store.read_range_file(&range)).context("the backup is damaged")?);
    for offset in (0..contents.len()).step_by(BACKUP_CHUNK_BYTES) {
        let data = Binary(contents.slice(offset..contents.len().min(offset + BACKUP_CHUNK_BYTES)));
        let request = RestoreRequest::WriteChunk { range_index, offset: offset as u64, data };
        session.send::<IgnoredAny>(AdminRequest::Restore(request)).await?;
    }
    Ok(())
}

/// Like `init`, a restore may be started together with its nodes.
async fn wait_for_any_endpoint(connection: &Connection) -> anyhow::Result<NodeStatus> {
    let (client, deadline) = (connection.create_http_client()?, Instant::now() + connection.timeout);
    loop {
        match client.get_status().await {
            Err(_) if Instant::now() < deadline => tokio::time::sleep(POLL_INTERVAL).await,
            result => return Ok(result?),
        }
    }
}

/// Waits until every member votes, which is when the cluster starts to take writes.
async fn wait_for_members(connection: &Connection) -> anyhow::Result<()> {
    let (client, deadline) = (connection.create_http_client()?, Instant::now() + connection.timeout);
    loop {
        let reason = match client.get_status().await {
            Ok(status) => match status.members.iter().find(|member| !member.ready) {
                None if status.ready => return Ok(()),
                member => format!("{} is not ready", member.map_or(&status.name, |member| &member.name)),
            },
            Err(error) => error.to_string(),
        };
        if Instant::now() >= deadline {
            bail!(
                "a node has loaded the backup, but {reason} after {:?}; `curlew status` says whether to repeat the restore",
                connection.timeout
            );
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}
