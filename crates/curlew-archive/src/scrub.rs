//! Rereads the files that a restore of the newest point needs, so that the writer can replace them by a new base.

use curlew_storage::Manifest;

use crate::error::Result;
use crate::files::{BaseFile, LogFile};
use crate::names::format_range_path;
use crate::plan::plan_restore;
use crate::store::Store;
use crate::timeline::list_timelines;

/// Verifies the newest base and the log after it. It awaits `throttle` with the size of each file that it has read.
///
/// # Errors
/// [`Damaged`](crate::ArchiveError::Damaged) for the first missing or altered file.
pub async fn scrub_newest_point(store: &Store, throttle: impl AsyncFn(usize)) -> Result<()> {
    let plan = plan_restore(&list_timelines(store).await?, None, None)?;
    for log in plan.list_log_files(store, &plan.bases[0]).await? {
        let file: LogFile = store.read_file(&plan.timeline.format_log_path(&log)).await?;
        throttle(file.entries.iter().map(|entry| entry.len()).sum()).await;
    }
    let path = plan.timeline.format_base_path(&plan.bases[0]);
    let manifest = Manifest::decode_and_validate(&store.read_file::<BaseFile>(&path).await?.manifest);
    for range in manifest.map_err(|error| store.create_damage_error(&path, error))?.ranges {
        let path = format_range_path(range.file_hash);
        let bytes = store.read_bytes(&path).await?;
        range.check_contents(&bytes).map_err(|error| store.create_damage_error(&path, error))?;
        throttle(bytes.len()).await;
    }
    Ok(())
}
