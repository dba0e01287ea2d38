//! Copies records that a timeline lacks although later ones are archived: those of a damaged log file, and those between
//! its end and the next timeline.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use curlew_archive::{HeadFile, LogFile, LogName, LogRecords, Store, Timeline, TimelineName, list_timelines};
use curlew_protocol::admin::LogHead;
use curlew_types::{Cursor, Seq};

use super::bases::read_log_head;
use super::log_source::{MissingRecords, read_batch_end, read_batches};
use crate::admin_session::AdminSession;
use crate::output::print_notice;

/// Returns the last record of the epoch of `timeline` that the history of `head` holds.
fn find_last_seq(head: &LogHead, timeline: TimelineName) -> Option<Seq> {
    let mut epoch_ends =
        head.ended_epochs.iter().copied().chain([(head.cursor.epoch, head.cursor.position.seq)]);
    epoch_ends.find(|(epoch, _)| *epoch == timeline.epoch).map(|(_, seq)| seq)
}

/// Returns whether the history of `head` holds the records of `timeline` through `seq`. A rollback of all disks keeps the
/// epoch, and gives the numbers of its lost records to others.
pub fn has_records(head: &LogHead, timeline: &Timeline, seq: Seq) -> bool {
    let cursor = Cursor {
        epoch: head.cursor.epoch,
        ..timeline.name.create_cursor(seq.min(timeline.end.seq), timeline.end.branch)
    };
    find_last_seq(head, timeline.name) >= Some(seq) && head.contains_cursor(cursor)
}

/// Writes the file of `records`, or files that fill their hole, and returns the last record.
pub async fn copy_records(
    session: &AdminSession,
    store: &Store,
    records: LogRecords,
) -> anyhow::Result<HeadFile> {
    let LogRecords { timeline, previous_seq, last_seq, file } = records;
    let timelines = list_timelines(store).await?;
    let listed =
        timelines.iter().find(|listed| listed.name == timeline).ok_or_else(|| anyhow!("it was pruned"))?;
    let epoch = read_log_head(session).await?.cursor.epoch;
    let (mut entries, mut first_seq, mut reached_seq, mut last_id) =
        (Vec::new(), previous_seq.next(), previous_seq, None);
    loop {
        let after = Cursor { branch: None, ..Cursor::end_of(epoch, reached_seq) };
        let batches = read_batches(session, after, last_id, Duration::ZERO).await??;
        let head = read_log_head(session).await?;
        ensure!(
            head.cursor.epoch == epoch && has_records(&head, listed, last_seq),
            "the cluster has another history"
        );
        let mut page_end = None;
        for entry in batches.entries {
            let batch_end = read_batch_end(&entry)?;
            if batch_end.seq <= last_seq {
                page_end = Some(batch_end);
                entries.push(entry);
            }
        }
        let page_end =
            page_end.ok_or_else(|| anyhow!("no batch of the cluster ends with record {last_seq}"))?;
        (reached_seq, last_id) = (page_end.seq, batches.last.map(|(id, _)| id));
        // A hole may have any size, so each of its pages gets a file.
        if file.is_none() || reached_seq == last_seq {
            let name = LogName {
                first_seq,
                last_seq: reached_seq,
                last_time_ms: page_end.time_ms,
                branch: page_end.branch,
            };
            store
                .write_file(
                    &timeline.format_log_path(&name),
                    &LogFile { entries: std::mem::take(&mut entries) },
                )
                .await?;
            first_seq = reached_seq.next();
        }
        if reached_seq == last_seq {
            return Ok(page_end);
        }
    }
}

/// Extends the timeline before `next` through the record at which a recovery ended it, or through `first_seq`, at which
/// `next` starts. It fails only if another attempt may copy more.
pub async fn extend_previous_timeline(
    session: &AdminSession,
    store: &Store,
    next: TimelineName,
    first_seq: Seq,
) -> anyhow::Result<()> {
    let timelines = list_timelines(store).await?;
    let Some(timeline) = find_previous_timeline(&timelines, next, first_seq) else { return Ok(()) };
    let head = read_log_head(session).await?;
    let last_seq = find_last_seq(&head, timeline.name).unwrap_or_default().min(first_seq);
    if last_seq <= timeline.end.seq || !has_records(&head, timeline, last_seq) {
        return Ok(());
    }
    let records =
        LogRecords { timeline: timeline.name, previous_seq: timeline.end.seq, last_seq, file: None };
    match copy_records(session, store, records).await {
        Ok(end) => {
            store.write_file(&timeline.name.format_head_path(), &end).await?;
            print_notice(format_args!("timeline {} now reaches seq {last_seq}", timeline.name.number));
            Ok(())
        }
        Err(error) if matches!(error.downcast_ref(), Some(MissingRecords { is_confirmed: true, .. })) => {
            Ok(())
        }
        Err(error) => Err(error),
    }
}

/// Returns the timeline before `next`, if it is of the same cluster and ends before record `first_seq`.
pub fn find_previous_timeline(
    timelines: &[Timeline],
    next: TimelineName,
    first_seq: Seq,
) -> Option<&Timeline> {
    // One without a base covers nothing.
    let previous =
        timelines.iter().rfind(|timeline| timeline.name.number < next.number && !timeline.bases.is_empty());
    previous.filter(|timeline| timeline.name.cluster_id == next.cluster_id && timeline.end.seq < first_seq)
}
