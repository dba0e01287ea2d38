//! Collects every revocation that an archive holds, so that a restore of an earlier point revives no token.

use curlew_archive::{Store, Timeline, list_timelines};
use curlew_state::{Batch, REVOCATIONS_TREE, RevocationTimes};
use curlew_types::Seq;
use futures_util::{StreamExt, stream};

use crate::backup_source::{find_base_entry, read_log_file};
use crate::output::print_notice;
use crate::progress::create_spinner;

const PARALLEL_READ_COUNT: usize = 8;

/// Returns the revocations at the end of each timeline. A file that cannot be read is reported, and does not prevent the
/// restore of a point that does not need it.
pub async fn read_revocations(archive: &Store) -> anyhow::Result<RevocationTimes> {
    let (_spinner, mut revocations) =
        (create_spinner("reading the later revocations"), RevocationTimes::default());
    for timeline in list_timelines(archive).await? {
        add_timeline(archive, &timeline, &mut revocations).await?;
    }
    Ok(revocations)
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
            .await;
    let mut reached_seq = base.map(|(base, _)| base.seq);
    let mut logs = timeline.name.list_log_files(archive, reached_seq.unwrap_or(Seq(0)).next()).await?;
    logs.sort_by_key(|(log, _)| log.first_seq);
    let reads =
        stream::iter(logs).map(async |(log, _)| (log, read_log_file(archive, timeline.name, log).await));
    let (mut reads, mut is_complete) = (reads.buffered(PARALLEL_READ_COUNT), true);
    while let Some((log, file)) = reads.next().await {
        is_complete &= reached_seq.is_some_and(|seq| log.first_seq <= seq.next());
        let entries = match file {
            Err(error) if error.is_file_failure() => {
                print_notice(format_args!("warning: {error}"));
                continue;
            }
            file => file?.entries,
        };
        for entry in entries {
            let bytes = Batch::decompress(&entry)?;
            Batch::decode(&bytes)?.records.iter().for_each(|record| revocations.add_record(record));
        }
        reached_seq = reached_seq.max(Some(log.last_seq));
    }
    if !is_complete || reached_seq < Some(timeline.end.seq) {
        print_notice(format_args!(
            "warning: some records of timeline {} cannot be read, so repeat any revocations that they made",
            timeline.name.number
        ));
    }
    Ok(())
}
