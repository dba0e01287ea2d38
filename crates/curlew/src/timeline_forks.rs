//! Refuses a sequence number that a later timeline's cluster has given, or will give, to another record.

use anyhow::{Context, ensure};
use curlew_archive::{Point, RestorePlan, Store, Timeline};
use curlew_state::{Batch, METADATA_TREE, decode_ended_branches};
use curlew_types::{Branch, Cursor, Seq};

use crate::backup_source::{find_base_entry, read_log_file};

/// Fails if the point of `plan` is a record that the history of a later one of `timelines` lacks. That timeline need not
/// cover the number: its cluster may have written the record before its first base, or after its end.
pub async fn check_later_timelines(
    archive: &Store,
    timelines: &[Timeline],
    plan: &RestorePlan,
) -> anyhow::Result<()> {
    let later_timelines =
        Vec::from_iter(timelines.iter().filter(|later| later.name.number > plan.timeline.number));
    let (Point::Seq(seq), [_, ..]) = (plan.until, &later_timelines[..]) else { return Ok(()) };
    let cursor = plan.timeline.create_cursor(seq, read_branch(archive, plan, seq).await?);
    for later in later_timelines {
        ensure!(
            has_record(archive, later, cursor).await,
            "seq {seq} is ambiguous, because a restore, a recovery or a rollback has given it a second history, that of \
             timeline {}; pass --timeline {} for the earlier one{}",
            later.name.number,
            plan.timeline.number,
            String::from_iter(timelines.iter().map(|timeline| format!("\n  {timeline}")))
        );
    }
    Ok(())
}

/// Returns the branch of record `seq`, which is the point of `plan`.
async fn read_branch(archive: &Store, plan: &RestorePlan, seq: Seq) -> anyhow::Result<Branch> {
    let base = &plan.bases[0];
    let Some(log) = plan.list_log_files(archive, base).await?.pop() else { return Ok(base.branch) };
    let path = plan.timeline.format_log_path(&log);
    for entry in read_log_file(archive, plan.timeline, log).await?.entries {
        let bytes = Batch::decompress(&entry)?;
        let batch = Batch::decode(&bytes)?;
        if batch.records.iter().any(|record| record.seq == seq) {
            return Ok(batch.id.get_branch());
        }
    }
    None.with_context(|| archive.create_damage_error(&path, format!("it lacks record {seq}")))
}

/// Returns whether the history of `timeline` is known to hold the record of `cursor`.
async fn has_record(archive: &Store, timeline: &Timeline, cursor: Cursor) -> bool {
    // The oldest base has forgotten the fewest branches.
    match find_base_entry(archive, timeline.name, &timeline.bases, METADATA_TREE, decode_ended_branches).await
    {
        Some((base, ended_branches)) => {
            cursor.position.seq <= base.seq
                && !ended_branches.unwrap_or_default().excludes_cursor(Some(base.branch), cursor)
        }
        None => timeline.name.epoch == cursor.epoch,
    }
}
