//! Chooses how many serial keys a restore skips: enough to pass the clusters that its target knows of, by a file for each
//! restore beside the backup, and those that it cannot know of, by the time.

use curlew_archive::{Store, Timeline, list_timelines};
use curlew_state::{
    SERIAL_BLOCK_KEY_COUNT, SERIALS_TREE, choose_serial_offset, create_max_offset_decoder,
    decode_skipped_key_count,
};
use curlew_storage::Checkpoint;

use crate::backup_source::{find_base_entry, find_tree_entry};
use crate::output::print_notice;

/// A block's number follows it in a file's name. The blocks of a single backup are numbered from the backup's own.
/// Those of an archive are numbered from its cluster's first, because its timelines are in different blocks.
const FILE_PREFIX: &str = "restored-";
/// The block of the greatest key. A file with a greater number comes from a wrong clock, and is ignored.
const MAX_BLOCK: u32 = 1 << 21;

/// Returns how many keys a restore of `checkpoint` from `store` at `time_ms` skips: `requested_count` blocks, or else
/// enough to pass every earlier restore and recovery.
/// A read-only backup must still restore, so a failure to store the block's number is only reported.
pub async fn reserve_serial_blocks(
    store: &Store,
    checkpoint: &Checkpoint,
    requested_count: Option<u16>,
    time_ms: u64,
) -> anyhow::Result<u64> {
    let restored_offset = find_tree_entry(checkpoint, SERIALS_TREE, decode_skipped_key_count)?.unwrap_or(0);
    let mut max_state_offset =
        find_tree_entry(checkpoint, SERIALS_TREE, create_max_offset_decoder(time_ms))?.unwrap_or(0);
    let mut first_block_offset = restored_offset;
    if store.is_archive().await? {
        first_block_offset = 0;
        for timeline in list_timelines(store).await? {
            max_state_offset = max_state_offset.max(find_timeline_offset(store, &timeline, time_ms).await);
        }
    }
    loop {
        let offset = match requested_count {
            Some(block_count) => restored_offset + u64::from(block_count) * SERIAL_BLOCK_KEY_COUNT,
            None => {
                let max_block = u64::from(find_max_restore_block(store).await?);
                let max_offset =
                    max_state_offset.max(first_block_offset + max_block * SERIAL_BLOCK_KEY_COUNT);
                // The keys count from the start of a table's block, of which it may have used nearly all.
                choose_serial_offset(time_ms, max_offset) + SERIAL_BLOCK_KEY_COUNT
            }
        };
        let block = (offset - first_block_offset).div_ceil(SERIAL_BLOCK_KEY_COUNT);
        match store.create_empty_file(&format!("{FILE_PREFIX}{block}")).await {
            // A concurrent restore took that block.
            Ok(false) if requested_count.is_none() && block <= MAX_BLOCK.into() => continue,
            Ok(_) => {}
            Err(error) => print_notice(format!("Cannot record this restore in {}: {error}", store.target())),
        }
        return Ok(offset - restored_offset);
    }
}

async fn find_max_restore_block(store: &Store) -> anyhow::Result<u32> {
    let names = store.list_directory("").await?;
    let blocks = names.iter().filter_map(|name| name.strip_prefix(FILE_PREFIX)?.parse().ok());
    Ok(blocks.filter(|block| *block <= MAX_BLOCK).max().unwrap_or(0))
}

/// Returns the offset of `timeline` by `time_ms`, or 0 with a warning if it has no readable base. Damage to one timeline must not
/// prevent the restore of another.
async fn find_timeline_offset(archive: &Store, timeline: &Timeline, time_ms: u64) -> u64 {
    let decode_offset = create_max_offset_decoder(time_ms.max(timeline.end.time_ms));
    let bases = timeline.bases.iter().rev();
    match find_base_entry(archive, timeline.name, bases, SERIALS_TREE, decode_offset).await {
        Some((_, offset)) => offset.unwrap_or(0),
        None => {
            print_notice(format_args!(
                "warning: timeline {} has no readable base, so only the time separates its serial keys from this restore's",
                timeline.name.number
            ));
            0
        }
    }
}
