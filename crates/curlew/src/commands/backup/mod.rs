//! `curlew backup`: copies the cluster's state to a directory, or its state and its log to an archive.

mod archiver;
mod bases;
mod epoch_check;
mod log_copier;
mod log_source;
mod node_backup;
mod refills;
mod retry;
mod scrubs;

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, ensure};
use curlew_archive::{Target, format_time};
use curlew_protocol::admin::BackupSummary;
use curlew_types::{Epoch, Seq};
use serde_json::json;
use tokio::task::block_in_place;

use self::bases::read_log_head;
use self::epoch_check::leave_lost_members;
use self::node_backup::NodeBackup;
use crate::admin_session::AdminSession;
use crate::backup_directory::BackupWriter;
use crate::backup_source::{open_archive, read_timelines};
use crate::connection::ConnectionOptions;
use crate::file_transfers::transfer_files;
use crate::output::{print_notice, print_result};

#[derive(clap::Args)]
pub struct Options {
    /// A directory or s3://BUCKET/PREFIX: new, empty, an archive, or an interrupted backup
    target: Target,
    /// Keep copying the log and new bases, so that any point in time can be restored
    #[arg(long)]
    follow: bool,
    /// Delete what no point within this period needs, such as 7d [default: delete nothing]
    #[arg(long, value_name = "DURATION", value_parser = humantime::parse_duration)]
    retain: Option<Duration>,
    /// Start the next timeline although the newest one, with this number, is of a cluster that may have replaced this one
    #[arg(long, value_name = "NUMBER")]
    after_timeline: Option<u32>,
    /// Print what the archive covers as JSON Lines, without a cluster
    #[arg(long, conflicts_with_all = ["follow", "retain", "after_timeline"])]
    list: bool,
    #[command(flatten)]
    connection: ConnectionOptions,
}

pub async fn run(
    Options { target, follow, retain, after_timeline, list, connection }: Options,
) -> anyhow::Result<()> {
    if list {
        return list_archive(&target).await;
    }
    let session = AdminSession::new(connection.resolve()?)?;
    let retired_epochs = leave_lost_members(&session).await;
    let summary = match &target {
        Target::Directory(path) if !follow && retain.is_none() && open_archive(&target).await?.is_none() => {
            Some(copy_to_directory(&session, path, &retired_epochs).await?)
        }
        _ => archiver::run_archiver(session, &target, follow, retain, after_timeline).await?,
    };
    summary.map_or(Ok(()), |summary| print_result(serde_json::to_string(&summary)?))
}

async fn list_archive(target: &Target) -> anyhow::Result<()> {
    let store = open_archive(target).await?.with_context(|| format!("{target} is not an archive"))?;
    read_timelines(&store).await?.iter().try_for_each(|timeline| {
        let format_point = |seq, time_ms| json!({ "seq": seq, "time": format_time(time_ms) });
        // An alert on the age of `end.time` must fire while that point cannot be restored.
        let end = if timeline.find_unbroken_base().is_some() {
            format_point(timeline.end.seq, timeline.end.time_ms)
        } else {
            print_notice(format_args!(
                "warning: no base of timeline {} is known to lead to its last record, seq {}",
                timeline.name.number, timeline.end.seq
            ));
            format_point(Seq(0), 0)
        };
        print_result(json!({
            "timeline": timeline.name.number,
            "bases": Vec::from_iter(timeline.bases.iter().map(|base| format_point(base.seq, base.time_ms))),
            "end": end,
        }))
    })
}

async fn copy_to_directory(
    session: &AdminSession,
    path: &Path,
    retired_epochs: &[Epoch],
) -> anyhow::Result<BackupSummary> {
    let writer = BackupWriter::open(path)?;
    let backup = NodeBackup::create(session).await?;
    let copy_files = async {
        if !retired_epochs.is_empty() {
            let epoch = read_log_head(&backup.files.session).await?.cursor.epoch;
            ensure!(
                !retired_epochs.contains(&epoch),
                "only a lost member, of the retired epoch {epoch}, has answered"
            );
        }
        let checkpoint = writer.store.pin_encoded_manifest(backup.encoded_manifest.clone())?;
        let ranges = checkpoint.get_manifest().ranges.iter().enumerate();
        let downloads = transfer_files("downloading", ranges, |range_index, range| {
            let (files, store) = (backup.files.clone(), writer.store.clone());
            async move {
                // An interrupted backup may have stored it.
                if block_in_place(|| store.scrub_range(&range)).is_err() {
                    let contents = files.download_file(range_index, &range).await?;
                    block_in_place(|| {
                        store.store_range(&range, &contents).and_then(|()| store.scrub_range(&range))
                    })?;
                }
                Ok(())
            }
        });
        downloads.await.context("the backup is incomplete; run the command again to resume it")?;
        writer.finish(&checkpoint, &backup.summary)
    };
    let result = copy_files.await;
    backup.files.release().await;
    result.map(|()| backup.summary)
}
