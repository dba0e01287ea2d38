//! Rereads an archive's files: before a point is reported as saved, before older files are deleted, and periodically.

use std::collections::BTreeSet;
use std::time::Duration;

use curlew_storage::RangeInfo;
use curlew_types::Seq;
use futures_util::{TryStreamExt, stream};

use crate::error::{ArchiveError, Result};
use crate::files::LogFile;
use crate::names::{BaseName, LogName, TimelineName};
use crate::plan::RestorePlan;
use crate::store::Store;
use crate::timeline::{list_bases, list_timelines};

const PARALLEL_READ_COUNT: usize = 8;

/// Orders the bases and log files of an archive as they are pruned.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ArchivePosition {
    timeline_number: u32,
    seq: Seq,
    /// 0 for a log file, which precedes a base of its last record.
    copied_at_ms: u64,
}

impl ArchivePosition {
    pub(crate) fn from_base(timeline: TimelineName, base: &BaseName) -> Self {
        Self { timeline_number: timeline.number, seq: base.seq, copied_at_ms: base.copied_at_ms.max(1) }
    }

    pub(crate) fn from_log(timeline: TimelineName, last_seq: Seq) -> Self {
        Self { timeline_number: timeline.number, seq: last_seq, copied_at_ms: 0 }
    }
}

/// The records of one log file, or of a hole between two.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LogRecords {
    /// Their timeline.
    pub timeline: TimelineName,
    /// The record before the first.
    pub previous_seq: Seq,
    /// The last record.
    pub last_seq: Seq,
    /// Their file, unless it is missing.
    pub file: Option<LogName>,
}

/// A file that a scrub could not use.
pub struct Defect {
    /// Where it is, or its base. A prune may have removed it on purpose.
    pub position: ArchivePosition,
    /// Its records, if it is a log file.
    pub records: Option<LogRecords>,
    /// It names the file.
    pub error: ArchiveError,
}

/// Reads files of one archive, and checks their contents.
#[derive(Clone, Copy)]
pub struct Scrubber<'a> {
    /// The archive.
    pub store: &'a Store,
    /// The limit of its reads. Without one, it reads several files at once.
    pub max_bytes_per_s: Option<f64>,
}

impl Scrubber<'_> {
    async fn throttle_read(self, size_bytes: usize) {
        if let Some(max_bytes_per_s) = self.max_bytes_per_s {
            tokio::time::sleep(Duration::from_secs_f64(size_bytes as f64 / max_bytes_per_s)).await;
        }
    }

    async fn check_each<T>(self, items: Vec<T>, check: impl AsyncFn(T) -> Result<()>) -> Result<()> {
        let parallel_count = if self.max_bytes_per_s.is_some() { 1 } else { PARALLEL_READ_COUNT };
        stream::iter(items.into_iter().map(Ok))
            .try_for_each_concurrent(parallel_count, |item| check(item))
            .await
    }

    async fn check_range(self, range: RangeInfo) -> Result<()> {
        self.throttle_read(self.store.read_range(&range).await?.len()).await;
        Ok(())
    }

    async fn check_log_file(self, timeline: TimelineName, log: LogName) -> Result<()> {
        let file: LogFile = self.store.read_file(&timeline.format_log_path(&log)).await?;
        self.throttle_read(file.entries.iter().map(|entry| entry.len()).sum()).await;
        Ok(())
    }

    /// Fails for the first unusable file of `base`.
    pub async fn check_base(self, timeline: TimelineName, base: BaseName) -> Result<()> {
        let (_, manifest) = self.store.read_base(&timeline.format_base_path(&base)).await?;
        self.check_each(manifest.ranges, async |range| self.check_range(range).await).await
    }

    /// Fails for the first unusable or missing log file between `base` and record `end_seq`.
    pub async fn check_log(self, timeline: TimelineName, base: BaseName, end_seq: Seq) -> Result<()> {
        let logs = RestorePlan::from_base(timeline, base, end_seq).list_log_files(self.store, &base).await?;
        self.check_each(logs, async |log| self.check_log_file(timeline, log).await).await
    }

    /// Fails unless record `end_seq` can be restored from `base`.
    pub async fn check_point(self, timeline: TimelineName, base: BaseName, end_seq: Seq) -> Result<()> {
        self.check_base(timeline, base).await?;
        self.check_log(timeline, base, end_seq).await
    }

    /// Checks the files that precede the newest base, newest first, and passes each that is unusable to `handle_defect`.
    ///
    /// `known_bases` has the bases of the previous call, so that a deleted one is reported once. It is updated.
    pub async fn check_earlier_files(
        self,
        known_bases: &mut Vec<(TimelineName, BaseName)>,
        handle_defect: impl AsyncFn(Defect),
    ) -> Result<()> {
        let handle_result = async |position, records, result: Result<()>| match result {
            Err(error) if error.is_file_failure() => {
                handle_defect(Defect { position, records, error }).await;
                Ok(())
            }
            result => result,
        };
        let timelines = list_timelines(self.store).await?;
        for (index, timeline) in timelines.iter().enumerate().rev() {
            let (Some(first), Some(last)) = (timeline.bases.first(), timeline.bases.last()) else { continue };
            let end_seq = if index + 1 < timelines.len() { timeline.end.seq } else { last.seq };
            for records in self.list_log_records(timeline.name, first.seq, end_seq).await?.into_iter().rev() {
                let LogRecords { timeline, previous_seq, last_seq, file } = records;
                let result = match file {
                    Some(log) => self.check_log_file(timeline, log).await,
                    None => Err(timeline.create_hole_error(self.store, previous_seq, last_seq)),
                };
                handle_result(ArchivePosition::from_log(timeline, last_seq), Some(records), result).await?;
            }
        }

        let (listed_bases, mut checked_hashes) = (list_bases(&timelines), BTreeSet::new());
        let unlisted_bases = known_bases.iter().filter(|base| !listed_bases.contains(base));
        for (timeline, base) in unlisted_bases.chain(listed_bases.iter().rev().skip(1)) {
            let position = ArchivePosition::from_base(*timeline, base);
            match self.store.read_base(&timeline.format_base_path(base)).await {
                Ok((_, manifest)) => {
                    for range in
                        manifest.ranges.into_iter().filter(|range| checked_hashes.insert(range.file_hash))
                    {
                        handle_result(position, None, self.check_range(range).await).await?;
                    }
                }
                Err(error) => handle_result(position, None, Err(error)).await?,
            }
        }
        *known_bases = listed_bases;
        Ok(())
    }

    /// Returns the log files and the holes after record `reached_seq`, through record `end_seq`.
    async fn list_log_records(
        self,
        timeline: TimelineName,
        mut reached_seq: Seq,
        end_seq: Seq,
    ) -> Result<Vec<LogRecords>> {
        let mut logs = timeline.list_log_files(self.store, reached_seq.next()).await?;
        self.store.check_available().await?;
        logs.sort_by_key(|(log, _)| log.first_seq);
        let create_hole = |previous_seq, last_seq| {
            (previous_seq < last_seq).then_some(LogRecords { timeline, previous_seq, last_seq, file: None })
        };
        let mut records = Vec::new();
        for (log, _) in logs {
            let previous_seq = Seq(log.first_seq.0.saturating_sub(1));
            records.extend(create_hole(reached_seq, previous_seq));
            if log.first_seq > end_seq {
                return Ok(records);
            }
            records.push(LogRecords { timeline, previous_seq, last_seq: log.last_seq, file: Some(log) });
            reached_seq = reached_seq.max(log.last_seq);
        }
        records.extend(create_hole(reached_seq, end_seq));
        Ok(records)
    }
}
