//! The scrubs of `backup --follow`, which reread the archive, and copy a damaged log file from the nodes again.

use std::cell::Cell;
use std::time::Duration;

use anyhow::{anyhow, ensure};
use curlew_archive::{
    ArchiveError, ArchivePosition, BaseName, Defect, LogFile, LogName, LogRecords, Scrubber, Store,
};
use curlew_types::Cursor;
use tokio::sync::Notify;

use super::bases::read_log_head;
use super::log_copier::LogCopier;
use super::log_source::{read_batch_end, read_batches};
use crate::admin_session::AdminSession;
use crate::output::print_notice;

/// The pause between two scrubs doubles from the first of these to the second, or to the third for the earlier files.
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(5);
const MAX_SCRUB_INTERVAL: Duration = Duration::from_secs(3600);
const MAX_EARLIER_SCRUB_INTERVAL: Duration = Duration::from_secs(24 * 3600);
const SCRUB_BYTES_PER_S: f64 = 32e6;

pub struct Scrubs<'a> {
    session: &'a AdminSession,
    scrubber: Scrubber<'a>,
    /// The files before this position may have been pruned.
    pub first_kept: Cell<ArchivePosition>,
    /// Starts the scrub of the earlier files again, because a new base has followed a damaged file.
    pub restart_request: Notify,
}

impl<'a> Scrubs<'a> {
    pub fn new(session: &'a AdminSession, store: &'a Store) -> Self {
        let scrubber = Scrubber { store, max_bytes_per_s: Some(SCRUB_BYTES_PER_S) };
        Self { session, scrubber, first_kept: Cell::default(), restart_request: Notify::new() }
    }

    /// Scrubs `base` and the log after it repeatedly, until one of their files is unusable.
    pub async fn wait_for_damage(&self, copier: &LogCopier<'_>, base: BaseName) -> ArchiveError {
        let mut interval = MIN_SCRUB_INTERVAL;
        loop {
            tokio::time::sleep(interval).await;
            match self.scrubber.check_point(copier.timeline(), base, copier.get_progress().end.seq).await {
                Err(error @ ArchiveError::Store { .. }) => print_scrub_failure(&error),
                Err(error) => return error,
                Ok(()) => {}
            }
            interval = MAX_SCRUB_INTERVAL.min(interval * 2);
        }
    }

    /// Scrubs the files before the newest base repeatedly.
    pub async fn scrub_earlier_files(&self) -> std::convert::Infallible {
        let (mut interval, mut known_bases) = (Duration::ZERO, Vec::new());
        loop {
            let run_scrub = async {
                tokio::time::sleep(interval).await;
                self.scrubber
                    .check_earlier_files(&mut known_bases, async |defect| self.handle_defect(defect).await)
                    .await
            };
            interval = tokio::select! {
                result = run_scrub => {
                    result.unwrap_or_else(|error| print_scrub_failure(&error));
                    (interval * 2).clamp(MIN_SCRUB_INTERVAL, MAX_EARLIER_SCRUB_INTERVAL)
                }
                () = self.restart_request.notified() => Duration::ZERO,
            };
        }
    }

    async fn handle_defect(&self, Defect { position, records, error }: Defect) {
        if position < self.first_kept.get() {
            return;
        }
        let effect = match records {
            None => "the points after that base need an earlier one".into(),
            Some(records) => match self.copy_records_again(records).await {
                Ok(()) => "its records were copied from the cluster again".into(),
                Err(cause) => format!("the points from there to the next base cannot be restored: {cause:#}"),
            },
        };
        print_notice(format_args!("warning: {error}; {effect}"));
    }

    /// Replaces the file of `records`, or fills their hole.
    async fn copy_records_again(&self, records: LogRecords) -> anyhow::Result<()> {
        let (store, LogRecords { timeline, previous_seq, last_seq, file }) = (self.scrubber.store, records);
        // A rollback of all disks keeps the epoch, and gives the numbers of its lost records to others.
        let timelines = curlew_archive::list_timelines(store).await?;
        let end = timelines
            .iter()
            .find(|listed| listed.name == timeline)
            .ok_or_else(|| anyhow!("it was pruned"))?
            .end;
        let (mut entries, mut first_seq, mut reached_seq, mut last_id) =
            (Vec::new(), previous_seq.next(), previous_seq, None);
        while reached_seq < last_seq {
            let after = Cursor { branch: None, ..Cursor::end_of(timeline.epoch, reached_seq) };
            let batches = read_batches(self.session, after, last_id, Duration::ZERO)
                .await?
                .map_err(anyhow::Error::msg)?;
            let head = read_log_head(self.session).await?;
            ensure!(
                head.contains_cursor(timeline.create_cursor(end.seq, end.branch)),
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
        }
        Ok(())
    }
}

fn print_scrub_failure(error: &ArchiveError) {
    print_notice(format_args!("warning: cannot scrub the archive, and will try again: {error}"));
}
