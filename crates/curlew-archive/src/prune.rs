//! Removes what no point within an archive's retention needs. It first reads what stays, and any failure removes nothing.

use std::collections::BTreeSet;

use curlew_types::Seq;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::error::{ArchiveError, Result};
use crate::files::BaseFile;
use crate::lock::WriterLock;
use crate::names::{BaseName, RANGES_DIRECTORY, TimelineName, parse_range_name};
use crate::scrub::{ArchivePosition, Scrubber};
use crate::store::Store;
use crate::timeline::{Timeline, list_bases, list_timeline_names, list_timelines};

const PARALLEL_READ_COUNT: usize = 16;

/// The start of the retention. A base precedes it only if both clocks say so.
#[derive(Clone, Copy, Debug)]
pub struct Cutoff {
    /// In cluster time. It is compared with the times in a base's name.
    pub cluster_time_ms: u64,
    /// By this machine's clock. It is compared with the time at which the store wrote a file.
    pub local_time_ms: u64,
}

/// The files that precede an intact base.
pub struct PrunePlan {
    /// That base.
    pub first_kept: ArchivePosition,
    base_paths: Vec<String>,
    /// The log files, parities, heads and marks.
    timeline_paths: Vec<String>,
    range_paths: Vec<String>,
}

/// Returns the newest base that precedes `cutoff`.
async fn find_first_kept_base(
    store: &Store,
    timelines: &[Timeline],
    cutoff: Cutoff,
) -> Result<Option<(TimelineName, BaseName)>> {
    for timeline in timelines.iter().rev() {
        let files = store.list_files_after(&timeline.name.format_bases_directory(), "").await?;
        let old_files = files.iter().filter(|file| file.written_at_ms <= cutoff.local_time_ms);
        let mut bases = old_files.filter_map(|file| BaseName::parse(&file.name));
        if let Some(base) = bases.rfind(|base| base.copied_at_ms.max(base.time_ms) <= cutoff.cluster_time_ms)
        {
            return Ok(Some((timeline.name, base)));
        }
    }
    Ok(None)
}

/// Plans to keep the newest base that precedes `cutoff`, and everything after it. No base may be uploading.
///
/// It returns `None` if there is nothing to remove. It fails unless it has read every file of that base, and the
/// manifest of every later one.
pub async fn plan_prune(store: &Store, cutoff: Cutoff) -> Result<Option<PrunePlan>> {
    // This listing precedes every check of the lock, so it has no file of a later writer.
    let range_files = store.list_files_after(RANGES_DIRECTORY, "").await?;
    let timelines = list_timelines(store).await?;
    let Some((first_timeline, first_base)) = find_first_kept_base(store, &timelines, cutoff).await? else {
        return Ok(None);
    };
    let first_kept = ArchivePosition::from_base(first_timeline, &first_base);
    let is_obsolete = |timeline, base: &BaseName| ArchivePosition::from_base(timeline, base) < first_kept;
    let format_paths = |bases: Vec<(TimelineName, BaseName)>| {
        Vec::from_iter(bases.iter().map(|(timeline, base)| timeline.format_base_path(base)))
    };
    let (obsolete_bases, kept_bases) =
        list_bases(&timelines).into_iter().partition(|(timeline, base)| is_obsolete(*timeline, base));

    let mut timeline_paths = Vec::new();
    for Timeline { name, broken_bases, .. } in
        timelines.iter().filter(|timeline| timeline.name.number <= first_timeline.number)
    {
        let logs = name.list_log_files(store, Seq(0)).await?;
        let obsolete_logs =
            logs.iter().filter(|(log, _)| ArchivePosition::from_log(*name, log.last_seq) < first_kept);
        timeline_paths.extend(obsolete_logs.map(|(log, _)| name.format_log_path(log)));
        let obsolete_marks = broken_bases.iter().filter(|base| is_obsolete(*name, base));
        timeline_paths.extend(obsolete_marks.map(|base| name.format_broken_mark_path(base)));
        timeline_paths.extend((name.number < first_timeline.number).then(|| name.format_head_path()));
    }
    // A parity holds the data of each file in its group. Release 0.4.0 removes all of a timeline but its parities.
    let names = list_timeline_names(store).await?;
    for name in names.into_iter().filter(|name| name.number <= first_timeline.number) {
        let groups = name.list_parity_files(store, Seq(0)).await?;
        let obsolete_groups =
            groups.iter().filter(|group| ArchivePosition::from_log(name, group.first_seq) < first_kept);
        timeline_paths.extend(obsolete_groups.map(|group| name.format_parity_path(group)));
    }

    let reads = stream::iter(format_paths(kept_bases))
        .map(|path| async move { store.read_file::<BaseFile>(&path).await });
    let (mut reads, mut used_hashes) = (reads.buffer_unordered(PARALLEL_READ_COUNT), BTreeSet::new());
    while let Some(base) = reads.try_next().await? {
        used_hashes.extend(base.file_hashes);
    }
    // A later file may be that of a base which the listing lacks.
    let unused_files = range_files.iter().filter(|file| {
        file.written_at_ms <= cutoff.local_time_ms
            && parse_range_name(&file.name).is_some_and(|hash| !used_hashes.contains(&hash))
    });
    let range_paths = Vec::from_iter(unused_files.map(|file| format!("{RANGES_DIRECTORY}/{}", file.name)));
    let base_paths = format_paths(obsolete_bases);
    if base_paths.is_empty() && timeline_paths.is_empty() && range_paths.is_empty() {
        return Ok(None);
    }

    Scrubber { store, max_bytes_per_s: None }.check_base(first_timeline, first_base).await?;
    if list_bases(&list_timelines(store).await?) != list_bases(&timelines) {
        let (location, reason) = (store.target().to_string(), "two listings of its bases differ".into());
        return Err(ArchiveError::Store { location, reason });
    }
    Ok(Some(PrunePlan { first_kept, base_paths, timeline_paths, range_paths }))
}

impl PrunePlan {
    /// Bases go first, so an interruption leaves no base without its log or its range files. The next plan has the rest.
    pub async fn remove_files(self, store: &Store, lock: &WriterLock) -> Result<()> {
        for paths in [self.base_paths, self.timeline_paths, self.range_paths] {
            lock.renew().await?;
            store.remove_files(paths).await?;
        }
        Ok(())
    }
}
