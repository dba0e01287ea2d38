//! Gives each restore its own block of serial keys, by leaving a file for each beside the backup.

use anyhow::Context;
use curlew_archive::{Store, Timeline, list_timelines};
use curlew_state::{SERIALS_TREE, decode_skipped_block_count};
use curlew_storage::{Checkpoint, RangeInfo};
use tokio::task::block_in_place;

use crate::backup_source::LocalBackup;
use crate::output::print_notice;

/// A block's number follows it in a file's name. The blocks of a single backup are numbered from the backup's own.
/// Those of an archive are numbered from its cluster's first, because its timelines are in different blocks.
const FILE_PREFIX: &str = "restored-";

/// Returns how many blocks a restore of `checkpoint` from `store` skips: `requested_count`, or else enough to pass
/// every earlier restore and every timeline.
/// A read-only backup must still restore, so a failure to store the block's number is only reported.
pub async fn reserve_serial_blocks(
    store: &Store,
    checkpoint: &Checkpoint,
    requested_count: Option<u16>,
) -> anyhow::Result<u16> {
    let (mut restored_block, mut max_timeline_block) = (0, 0);
    if store.is_archive().await? {
        restored_block = read_block_number(checkpoint)?;
        for timeline in list_timelines(store).await? {
            max_timeline_block = max_timeline_block.max(find_timeline_block(store, &timeline).await);
        }
    }
    loop {
        let block_count = match requested_count {
            Some(block_count) => block_count,
            None => {
                let max_block = find_max_restore_block(store).await?.max(max_timeline_block);
                u16::try_from(u64::from(max_block.saturating_sub(restored_block)) + 1).with_context(|| {
                    format!("the restore would skip over {} blocks; pass --serial-blocks", u16::MAX)
                })?
            }
        };
        let block = restored_block + u32::from(block_count);
        match store.create_empty_file(&format!("{FILE_PREFIX}{block}")).await {
            // A concurrent restore took that block.
            Ok(false) if requested_count.is_none() => continue,
            Ok(_) => {}
            Err(error) => print_notice(format!(
                "Cannot record this restore in {}: {error}. Pass --serial-blocks {} to the next restore of this backup.",
                store.target(),
                u32::from(block_count) + 1
            )),
        }
        return Ok(block_count);
    }
}

async fn find_max_restore_block(store: &Store) -> anyhow::Result<u32> {
    let names = store.list_directory("").await?;
    Ok(names.iter().filter_map(|name| name.strip_prefix(FILE_PREFIX)?.parse().ok()).max().unwrap_or(0))
}

/// Returns the block of `timeline`, or 0 with a warning if it has no readable base. Damage to one timeline must not
/// prevent the restore of another.
async fn find_timeline_block(archive: &Store, timeline: &Timeline) -> u32 {
    for base in timeline.bases.iter().rev() {
        let path = timeline.name.format_base_path(base);
        let download = LocalBackup::download_base(archive, &path, has_serial_keys).await;
        match download.and_then(|backup| read_block_number(&backup.checkpoint)) {
            Ok(block) => return block,
            Err(error) => print_notice(format_args!("warning: {error:#}")),
        }
    }
    print_notice(format_args!(
        "warning: timeline {} has no readable base. If a recovery began it, this restore may reuse its serial keys.",
        timeline.name.number
    ));
    0
}

fn has_serial_keys(range: &RangeInfo) -> bool {
    range.tree == SERIALS_TREE
}

/// Returns how many blocks the state of `checkpoint` has skipped since its cluster's creation.
fn read_block_number(checkpoint: &Checkpoint) -> anyhow::Result<u32> {
    let ranges = checkpoint.get_manifest().ranges.iter().enumerate();
    for (range_index, _) in ranges.filter(|(_, range)| has_serial_keys(range)) {
        let entries = block_in_place(|| checkpoint.load_range(range_index))?;
        if let Some(block) = entries.iter().find_map(|(key, value)| decode_skipped_block_count(key, value)) {
            return Ok(block);
        }
    }
    Ok(0)
}
