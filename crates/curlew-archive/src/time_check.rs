//! Refuses a time at which the records' cluster times contradict the times at which the store wrote their files.

use curlew_types::Seq;

use crate::error::{ArchiveError, Result};
use crate::names::{BaseName, LogName};
use crate::plan::RestorePlan;
use crate::point::{Point, format_time};
use crate::store::Store;

/// A smaller difference is no evidence. S3 reports whole seconds, and the backup reads twice a second.
const TOLERANCE_MS: u64 = 2000;

/// A base or a log file.
struct DatedFile {
    last_seq: Seq,
    last_time_ms: u64,
    /// By the store's clock.
    written_at_ms: u64,
}

/// Returns whether record `seq` may have followed `until_ms`, and has `time_ms` only because cluster time stood still.
fn has_stalled_time(files: &[DatedFile], seq: Seq, time_ms: u64, until_ms: u64) -> bool {
    let mut earlier_files =
        Vec::from_iter(files.iter().filter(|file| file.last_seq < seq && file.last_time_ms == time_ms));
    earlier_files.dedup_by_key(|file| file.last_seq);
    let (Some(first), Some(last)) = (earlier_files.first(), files.iter().find(|file| file.last_seq >= seq))
    else {
        return false;
    };
    // The records of one millisecond can be in two consecutive files.
    last.written_at_ms > until_ms
        && (earlier_files.len() > 1 || last.written_at_ms >= first.written_at_ms + TOLERANCE_MS)
}

/// Returns whether the record after `seq` was archived before `until_ms`, although its cluster time is later.
fn has_early_successor(files: &[DatedFile], seq: Seq, until_ms: u64) -> bool {
    let (included_files, later_files) = files.split_at(files.partition_point(|file| file.last_seq <= seq));
    // A constant difference between the two clocks does not matter.
    let lags_ms = included_files.iter().map(|file| file.last_time_ms.saturating_sub(file.written_at_ms));
    let store_lag_ms = lags_ms.max().unwrap_or(0);
    later_files.first().is_some_and(|file| file.written_at_ms + store_lag_ms + TOLERANCE_MS < until_ms)
}

impl RestorePlan {
    /// Fails if the point is a time, and it is uncertain that record `seq`, of cluster time `time_ms`, was the last by then.
    /// `has_stall_mark` says whether the state at `seq` marks `time_ms` as a time that stood still.
    pub async fn check_time(
        &self,
        store: &Store,
        seq: Seq,
        time_ms: u64,
        has_stall_mark: bool,
    ) -> Result<()> {
        let Point::TimeMs(until_ms) = self.until else { return Ok(()) };
        let first_seq = self.bases.iter().find(|base| base.time_ms < time_ms).map_or(Seq(0), |base| base.seq);
        let bases = store.list_files_after(&self.timeline.format_bases_directory(), "").await?;
        let logs = store
            .list_files_after(&self.timeline.format_log_directory(), &LogName::format_offset(first_seq))
            .await?;
        let bases = bases.iter().filter_map(|file| {
            let base = BaseName::parse(&file.name).filter(|base| base.seq >= first_seq)?;
            Some(DatedFile {
                last_seq: base.seq,
                last_time_ms: base.time_ms,
                written_at_ms: file.written_at_ms,
            })
        });
        let logs = logs.iter().filter_map(|file| {
            let log = LogName::parse(&file.name)?;
            Some(DatedFile {
                last_seq: log.last_seq,
                last_time_ms: log.last_time_ms,
                written_at_ms: file.written_at_ms,
            })
        });
        let mut files = Vec::from_iter(bases.chain(logs));
        files.sort_by_key(|file| (file.last_seq, file.written_at_ms));
        let was_archived = files.iter().any(|file| file.last_seq >= seq && file.written_at_ms <= until_ms);
        let reason = if (has_stall_mark && !was_archived) || has_stalled_time(&files, seq, time_ms, until_ms)
        {
            format!(
                "cluster time stood still at {}, so the records through seq {seq} may be later",
                format_time(time_ms)
            )
        } else if has_early_successor(&files, seq, until_ms) {
            format!(
                "the cluster's clock was ahead of the store's, so the records after seq {seq} may be earlier"
            )
        } else {
            return Ok(());
        };
        Err(ArchiveError::Point(format!(
            "the state at {} is uncertain: {reason}; pass a sequence number to --until",
            self.until
        )))
    }
}
