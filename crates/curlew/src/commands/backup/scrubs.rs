//! The scrubs of `backup --follow`, which reread the archive, and copy a damaged log file from the nodes again.

use std::cell::Cell;
use std::time::Duration;

use curlew_archive::{ArchiveError, ArchivePosition, BaseName, Defect, LogRecords, Scrubber, Store};
use tokio::sync::Notify;

use super::log_copier::LogCopier;
use super::refills::copy_records;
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

    /// Writes the file of `records` again from its parity, and returns whether that has succeeded.
    async fn rebuild_records(&self, LogRecords { timeline, previous_seq, last_seq, .. }: LogRecords) -> bool {
        let (store, mut reached_seq) = (self.scrubber.store, previous_seq);
        while reached_seq < last_seq
            && let Some((name, file)) = timeline.rebuild_log_file(store, reached_seq.next()).await
            && store.write_file(&timeline.format_log_path(&name), &file).await.is_ok()
        {
            reached_seq = name.last_seq;
        }
        reached_seq >= last_seq
    }

    async fn handle_defect(&self, Defect { position, records, error }: Defect) {
        if position < self.first_kept.get() {
            return;
        }
        let effect = match records {
            None => "the points after that base need an earlier one".into(),
            Some(records) => match copy_records(self.session, self.scrubber.store, records).await {
                Ok(_) => "its records were copied from the cluster again".into(),
                Err(_) if self.rebuild_records(records).await => "it was rebuilt from its parity".into(),
                Err(cause) => format!("the points from there to the next base cannot be restored: {cause:#}"),
            },
        };
        print_notice(format_args!("warning: {error}; {effect}"));
    }
}

fn print_scrub_failure(error: &ArchiveError) {
    print_notice(format_args!("warning: cannot scrub the archive, and will try again: {error}"));
}
