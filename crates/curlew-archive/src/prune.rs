//! Removes what no point within an archive's retention needs.

use std::collections::BTreeSet;

use curlew_types::Seq;
use futures_util::{StreamExt, stream};

use crate::error::{ArchiveError, Result};
use crate::files::BaseFile;
use crate::lock::WriterLock;
use crate::names::{RANGES_DIRECTORY, parse_range_name};
use crate::store::Store;
use crate::timeline::list_timelines;

const PARALLEL_READ_COUNT: usize = 16;

/// Keeps the newest base that was copied by `cutoff_ms`, and everything after it. No base may be uploading.
///
/// Bases go first, so an interruption leaves no base without its log or its range files. The next call removes the rest.
pub async fn prune_archive(store: &Store, lock: &WriterLock, cutoff_ms: u64) -> Result<()> {
    // This listing precedes every check of the lock, so it has no file of a later writer.
    let names = store.list_directory(RANGES_DIRECTORY).await?;
    let timelines = list_timelines(store).await?;
    let bases = Vec::from_iter(
        (timelines.iter().enumerate())
            .flat_map(|(index, timeline)| timeline.bases.iter().map(move |base| (index, base))),
    );
    let position = bases.iter().rposition(|(_, base)| base.copied_at_ms.max(base.time_ms) <= cutoff_ms);
    let (removed_bases, kept_bases) = bases.split_at(position.unwrap_or(0));
    let Some(&(first_index, first_base)) = kept_bases.first() else { return Ok(()) };
    let [removed_paths, kept_paths] = [removed_bases, kept_bases].map(|bases| {
        Vec::from_iter(bases.iter().map(|(index, base)| timelines[*index].name.format_base_path(base)))
    });
    lock.renew().await?;
    store.remove_files(removed_paths).await?;

    for (index, timeline) in timelines[..=first_index].iter().enumerate() {
        let logs = timeline.name.list_log_files(store, Seq(0)).await?;
        let obsolete_logs =
            logs.iter().filter(|(log, _)| index < first_index || log.last_seq <= first_base.seq);
        let head_path = (index < first_index).then(|| timeline.name.format_head_path());
        let log_paths = obsolete_logs.map(|(log, _)| timeline.name.format_log_path(log));
        store.remove_files(log_paths.chain(head_path).collect()).await?;
    }

    let mut unused_hashes = BTreeSet::from_iter(names.iter().filter_map(|name| parse_range_name(name)));
    let reads = stream::iter(kept_paths).map(|path| async move { store.read_file::<BaseFile>(&path).await });
    let mut results = reads.buffer_unordered(PARALLEL_READ_COUNT);
    while let Some(result) = results.next().await {
        match result {
            // Without its manifest, a base's range files are of no use.
            Err(ArchiveError::Damaged { .. }) => {}
            base => base?.file_hashes.iter().for_each(|hash| _ = unused_hashes.remove(hash)),
        }
    }
    lock.renew().await?;
    let unused_names =
        names.iter().filter(|name| parse_range_name(name).is_some_and(|hash| unused_hashes.contains(&hash)));
    store.remove_files(unused_names.map(|name| format!("{RANGES_DIRECTORY}/{name}")).collect()).await
}
