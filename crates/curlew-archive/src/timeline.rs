//! Lists an archive's timelines, and what each covers.

use std::fmt;

use curlew_types::Seq;
use futures_util::future::try_join_all;

use crate::error::{ArchiveError, Result};
use crate::files::HeadFile;
use crate::names::{BROKEN_SUFFIX, BaseName, LogName, TIMELINES_DIRECTORY, TimelineName};
use crate::point::format_time;
use crate::store::Store;

/// A timeline at the time of its listing.
#[derive(Debug)]
pub struct Timeline {
    /// Its directory.
    pub name: TimelineName,
    /// Its complete bases, oldest first. Without one it covers nothing.
    pub bases: Vec<BaseName>,
    /// The bases that the writer found not to lead to the end, because of a file of theirs or of the log.
    pub broken_bases: Vec<BaseName>,
    /// The time from which its cluster is known to have had the state of its first base. That base's last record can be
    /// much older, as after a restore.
    pub start_time_ms: u64,
    /// The furthest that its head, a log file or a base reaches.
    pub end: HeadFile,
    /// Why its head file was ignored.
    pub head_error: Option<ArchiveError>,
}

/// Returns the directories of the timelines, in the order of their numbers.
pub(crate) async fn list_timeline_names(store: &Store) -> Result<Vec<TimelineName>> {
    let names = store.list_directory(TIMELINES_DIRECTORY).await?;
    if names.is_empty() {
        store.check_available().await?;
    }
    Ok(names.iter().filter_map(|name| TimelineName::parse(name)).collect())
}

/// Returns the timelines that have a base, a log file or a head, in the order of their numbers.
pub async fn list_timelines(store: &Store) -> Result<Vec<Timeline>> {
    let loads = list_timeline_names(store).await?.into_iter().map(|name| load_timeline(store, name));
    let mut timelines = Vec::from_iter(try_join_all(loads).await?.into_iter().flatten());
    for index in 0..timelines.len() {
        let (name, Some(&base)) = (timelines[index].name, timelines[index].bases.first()) else { continue };
        let has_own_record = match timelines[..index].last() {
            Some(previous) => previous.name.epoch == name.epoch && previous.end.seq <= base.seq,
            None => name.number == 1 && !store.has_restored_cluster(name.cluster_id).await?,
        };
        if has_own_record {
            timelines[index].start_time_ms = base.time_ms;
        }
    }
    Ok(timelines)
}

/// Returns the bases of all `timelines`, oldest first.
pub(crate) fn list_bases(timelines: &[Timeline]) -> Vec<(TimelineName, BaseName)> {
    timelines.iter().flat_map(|timeline| timeline.bases.iter().map(|base| (timeline.name, *base))).collect()
}

async fn load_timeline(store: &Store, name: TimelineName) -> Result<Option<Timeline>> {
    let names = store.list_directory(&name.format_bases_directory()).await?;
    let bases = Vec::from_iter(names.iter().filter_map(|name| BaseName::parse(name)));
    let broken_bases =
        Vec::from_iter(names.iter().filter_map(|name| BaseName::parse(name.strip_suffix(BROKEN_SUFFIX)?)));
    let (head, head_error) = match store.read_optional_file::<HeadFile>(&name.format_head_path()).await {
        Err(error) if error.is_file_failure() => (None, Some(error)),
        head => (head?, None),
    };
    let base_end = bases.last().map(|base| HeadFile {
        seq: base.seq,
        branch: base.branch,
        // A record that was committing as the copy began has an earlier time. The head allows for those.
        time_ms: if head.is_some() { base.time_ms } else { base.time_ms.max(base.copied_at_ms) },
    });
    let logs = name.list_log_files(store, head.or(base_end).map_or(Seq(0), |end| end.seq)).await?;
    let log_end = (logs.last()).map(|(log, _)| HeadFile {
        seq: log.last_seq,
        branch: log.branch,
        // The next record may have the same time.
        time_ms: log.last_time_ms.saturating_sub(1),
    });
    let end = [base_end, log_end, head].into_iter().flatten().max_by_key(|end| (end.seq, end.time_ms));
    let start_time_ms = bases.first().map_or(0, |base| base.time_ms.max(base.copied_at_ms));
    Ok(end.map(|end| Timeline { name, bases, broken_bases, start_time_ms, end, head_error }))
}

impl Timeline {
    /// Returns the newest base, unless it has been found not to lead to the end.
    pub fn find_unbroken_base(&self) -> Option<BaseName> {
        let is_unbroken =
            |base: &BaseName| self.broken_bases.iter().all(|broken| broken != base && broken.seq <= base.seq);
        self.bases.iter().copied().rfind(is_unbroken)
    }
}

impl TimelineName {
    /// Returns its log files that reach record `seq`, each with its size, in the order of their last records.
    pub async fn list_log_files(&self, store: &Store, seq: Seq) -> Result<Vec<(LogName, u64)>> {
        let files =
            store.list_files_after(&self.format_log_directory(), &LogName::format_offset(seq)).await?;
        Ok(files.iter().filter_map(|file| Some((LogName::parse(&file.name)?, file.size_bytes))).collect())
    }
}

impl fmt::Display for Timeline {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (number, end) = (self.name.number, self.end);
        let Some(first) = self.bases.first() else {
            return write!(formatter, "timeline {number}: no complete base");
        };
        let (start_time, end_time) =
            (format_time(self.start_time_ms.min(end.time_ms)), format_time(end.time_ms));
        write!(formatter, "timeline {number}: seq {} to {}, {start_time} to {end_time}", first.seq, end.seq)
    }
}
