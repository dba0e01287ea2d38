//! Collects every revocation that an archive holds, so that a restore of an earlier point revives no token.

use curlew_archive::{
    ArchiveError, BaseName, LogFile, LogName, Store, Timeline, list_timelines, plan_restore,
};
use curlew_gateway::token::read_unix_time_ms;
use curlew_state::{Batch, BatchError, REVOCATIONS_TREE, RevocationTimes};
use curlew_types::Seq;
use futures_util::{StreamExt, stream};

use crate::backup_source::{find_base_entry, read_log_file};
use crate::connection::MINTED_TOKEN_TTL;
use crate::output::print_notice;
use crate::progress::create_spinner;

const PARALLEL_READ_COUNT: usize = 8;

/// Returns the revocations at the end of each timeline. A file that cannot be read is reported, and does not prevent the
/// restore of a point that does not need it. `base_time_ms` is the time of the base that is restored.
pub async fn read_revocations(archive: &Store, base_time_ms: u64) -> anyhow::Result<RevocationTimes> {
    let (_spinner, mut revocations) =
        (create_spinner("reading the later revocations"), RevocationTimes::default());
    for timeline in list_timelines(archive).await? {
        add_timeline(archive, &timeline, &mut revocations).await?;
    }
    // A fast clock of the old cluster must not refuse new tokens. This machine's clock is not the wrong one if it has passed
    // the base, and is right to within the lifetime of the command's own token.
    let time_ms = read_unix_time_ms();
    if time_ms >= base_time_ms
        && let subject_count @ 1.. =
            revocations.replace_later_times(time_ms + MINTED_TOKEN_TTL.as_millis() as u64, time_ms)
    {
        print_notice(format_args!(
            "warning: subjects whose revocation has a time in the future, and now covers the tokens issued until now: {subject_count}"
        ));
    }
    Ok(revocations)
}

/// Returns the log files of `timeline` after `base`, in order. They include a missing one that its parity can rebuild.
async fn list_later_logs(
    archive: &Store,
    timeline: &Timeline,
    base: Option<BaseName>,
) -> anyhow::Result<Vec<LogName>> {
    if let Some(base) = base {
        match plan_restore(std::slice::from_ref(timeline), None, None)?.list_log_files(archive, &base).await {
            Err(error) if error.is_file_failure() => print_notice(format_args!("warning: {error}")),
            logs => return Ok(logs?),
        }
    }
    let logs = timeline.name.list_log_files(archive, base.map_or(Seq(0), |base| base.seq).next()).await?;
    let mut logs = Vec::from_iter(logs.into_iter().map(|(log, _)| log));
    logs.sort_by_key(|log| log.first_seq);
    Ok(logs)
}

fn add_log_file(file: LogFile, revocations: &mut RevocationTimes) -> Result<(), BatchError> {
    for entry in file.entries {
        let bytes = Batch::decompress(&entry)?;
        Batch::decode(&bytes)?.records.iter().for_each(|record| revocations.add_record(record));
    }
    Ok(())
}

async fn add_timeline(
    archive: &Store,
    timeline: &Timeline,
    revocations: &mut RevocationTimes,
) -> anyhow::Result<()> {
    let add_entry = |key: &[u8], value: &[u8]| {
        revocations.add_entry(key, value);
        None::<()>
    };
    let base =
        find_base_entry(archive, timeline.name, timeline.bases.iter().rev(), REVOCATIONS_TREE, add_entry)
            .await
            .map(|(base, _)| base);
    let (mut reached_seq, logs) =
        (base.map(|base| base.seq), list_later_logs(archive, timeline, base).await?);
    let reads = stream::iter(logs).map(async |log| (log, read_log_file(archive, timeline.name, log).await));
    let (mut reads, mut is_complete) = (reads.buffered(PARALLEL_READ_COUNT), true);
    while let Some((log, file)) = reads.next().await {
        is_complete &= reached_seq.is_some_and(|seq| log.first_seq <= seq.next());
        // A newer release may have written the records after the point.
        match file.map(|file| add_log_file(file, revocations)) {
            Ok(Ok(())) => reached_seq = reached_seq.max(Some(log.last_seq)),
            Ok(Err(error)) => print_notice(format_args!(
                "warning: cannot read {}: {error}",
                timeline.name.format_log_path(&log)
            )),
            Err(error) if error.is_file_failure() || matches!(error, ArchiveError::UnknownVersion { .. }) => {
                print_notice(format_args!("warning: {error}"))
            }
            Err(error) => return Err(error.into()),
        }
    }
    if !is_complete || reached_seq < Some(timeline.end.seq) {
        print_notice(format_args!(
            "warning: some records of timeline {} cannot be read, so repeat any revocations that they made",
            timeline.name.number
        ));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use curlew_archive::{Target, TimelineName};
    use curlew_types::{Branch, Epoch};

    use super::*;

    #[tokio::test]
    async fn a_later_batch_of_an_unknown_version_does_not_prevent_a_restore() {
        let directory = tempfile::tempdir().unwrap();
        let store = Store::open_or_create_archive(&Target::Directory(directory.path().into())).await.unwrap();
        let timeline = TimelineName { number: 2, cluster_id: 7, epoch: Epoch(1), branch: Branch::FIRST };
        let log = LogName { first_seq: Seq(1), last_seq: Seq(1), last_time_ms: 1, branch: Branch::FIRST };
        let file = LogFile { entries: vec![vec![0x6f; 32].into()] };
        assert!(add_log_file(LogFile { entries: file.entries.clone() }, &mut Default::default()).is_err());
        store.write_file(&timeline.format_log_path(&log), &file).await.unwrap();
        assert!(read_revocations(&store, 0).await.unwrap().is_empty());
    }
}
