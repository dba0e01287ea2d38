//! Empty, old and damaged data directories on a minority of the nodes.

use std::fs;
use std::path::Path;

use curlew_protocol::admin::{AdminRequest, BackupRequest};
use serde::de::IgnoredAny;

use crate::support::*;

const NEW_ID_MESSAGE: &str = "joining under a new id";

/// Starts the stopped nodes at `indexes`, and kills and restarts the leader while they rejoin.
/// Each must notice that it cannot trust its disk.
async fn rejoin_amid_an_election(cluster: &mut Cluster<'_>, indexes: &[usize]) -> Result<()> {
    let count_joins = |cluster: &Cluster<'_>, index: usize| cluster.count_log_messages(index, NEW_ID_MESSAGE);
    let join_counts: Vec<usize> = indexes.iter().map(|&index| count_joins(cluster, index)).collect();
    let leader = cluster.wait_for_leader()?;
    cluster.start_nodes(indexes)?;
    cluster.kill_nodes(&[leader])?;
    cluster.start_all()?;
    for (&index, join_count) in indexes.iter().zip(join_counts) {
        assert!(count_joins(cluster, index) > join_count, "node index {index} trusted its disk");
    }
    cluster.commit_increments().await;
    Ok(())
}

#[test]
fn wiping_every_node_in_turn_and_then_two_at_once_loses_nothing() {
    let summary = Setup::default().run_under_load(async |cluster, _| {
        cluster.write_past_retention(&ALL_NODES).await;
        for index in cluster.list_leader_first()? {
            cluster.wipe_node(index)?;
            cluster.start_all()?;
        }
        let targets = cluster.list_leader_first()?[..2].to_vec();
        targets.iter().try_for_each(|&index| cluster.wipe_node(index))?;
        rejoin_amid_an_election(cluster, &targets).await
    });
    assert_eq!(summary.gap_count, 0);
}

#[test]
fn old_copies_restored_as_new_files_and_in_place_lose_nothing() {
    let summary = Setup::default().run_under_load(async |cluster, _| {
        let targets = cluster.list_leader_first()?[..2].to_vec();
        let backups = [tempfile::tempdir()?, tempfile::tempdir()?];
        cluster.kill_nodes(&targets)?;
        for (&index, backup) in targets.iter().zip(&backups) {
            copy_directory(&cluster.data_directory(index), backup.path())?;
        }
        cluster.start_all()?;
        cluster.commit_increments().await;

        cluster.kill_nodes(&targets)?;
        fs::remove_dir_all(cluster.data_directory(targets[1]))?;
        for (&index, backup) in targets.iter().zip(&backups) {
            copy_directory(backup.path(), &cluster.data_directory(index))?;
        }
        rejoin_amid_an_election(cluster, &targets).await
    });
    assert_eq!(summary.gap_count, 0);
}

/// Flips one bit in every 512 bytes, since much of a log segment is unused.
fn flip_bits(path: &Path) -> std::io::Result<()> {
    let mut bytes = fs::read(path)?;
    bytes.iter_mut().skip(20).step_by(512).for_each(|byte| *byte ^= 4);
    fs::write(path, bytes)
}

fn truncate_file(path: &Path) -> std::io::Result<()> {
    let file = fs::File::options().write(true).open(path)?;
    file.set_len(file.metadata()?.len() / 2)
}

/// Damages the leader's log segments and a follower's checkpoint, and then everything on both.
fn check_damage_is_repaired(damage_file: fn(&Path) -> std::io::Result<()>) {
    let summary = Setup::default().run_under_load(async |cluster, _| {
        for prefixes in [["wal-0", "checkpoint-"], ["", ""]] {
            let targets = cluster.list_leader_first()?[..2].to_vec();
            // A node that still has its whole log needs no checkpoint, and keeps its id.
            let find_first_segment = |cluster: &Cluster<'_>| {
                list_files(&cluster.data_directory(targets[1]), "wal-0").unwrap().into_iter().min()
            };
            let first_segment = find_first_segment(cluster);
            wait_until("the follower's first segment is deleted", async || {
                cluster.write_filler().await;
                let has_no_retired_start = |cluster: &Cluster<'_>| {
                    list_files(&cluster.data_directory(targets[1]), "log-0000000000000001-")
                        .unwrap()
                        .is_empty()
                };
                find_first_segment(cluster) != first_segment && has_no_retired_start(cluster)
            })
            .await;
            cluster.kill_nodes(&targets)?;
            for (&index, prefix) in targets.iter().zip(prefixes) {
                let paths = list_files(&cluster.data_directory(index), prefix)?;
                assert!(!paths.is_empty(), "node index {index} has no file that starts with {prefix:?}");
                paths.iter().try_for_each(|path| damage_file(path))?;
            }
            rejoin_amid_an_election(cluster, &targets).await?;
        }
        Ok(())
    });
    assert_eq!(summary.gap_count, 0);
}

#[test]
fn a_node_with_a_damaged_checkpoint_and_its_whole_log_keeps_its_id() {
    let summary =
        Setup { has_default_retention: true, ..Setup::default() }.run_under_load(async |cluster, _| {
            let target = cluster.list_leader_first()?[1];
            let list_paths =
                |cluster: &Cluster<'_>, prefix| list_files(&cluster.data_directory(target), prefix).unwrap();
            let first_segment = list_paths(cluster, "wal-0").into_iter().min();
            // A backup makes its node write a checkpoint, long before the log is due for compaction.
            cluster.write_filler().await;
            let begin_backup = AdminRequest::Backup(BackupRequest::Begin {});
            cluster.create_http_client(target, TIMEOUT).send_admin::<IgnoredAny>(&begin_backup).await?;
            wait_until("the follower has a checkpoint", async || {
                cluster.data_directory(target).join("checkpoint-manifest").exists()
            })
            .await;
            cluster.write_filler().await;
            cluster.kill_nodes(&[target])?;
            assert_eq!(list_paths(cluster, "wal-0").into_iter().min(), first_segment);
            list_paths(cluster, "checkpoint-").iter().try_for_each(|path| flip_bits(path))?;
            let join_count = cluster.count_log_messages(target, NEW_ID_MESSAGE);
            cluster.start_all()?;
            assert_eq!(cluster.count_log_messages(target, NEW_ID_MESSAGE), join_count);
            assert_eq!(cluster.count_log_messages(target, "the checkpoint is damaged"), 1);
            Ok(())
        });
    assert_eq!(summary.gap_count, 0);
}

#[test]
fn flipped_bits_on_two_nodes_are_repaired() {
    check_damage_is_repaired(flip_bits);
}

#[test]
fn truncated_files_on_two_nodes_are_repaired() {
    check_damage_is_repaired(truncate_file);
}

#[test]
fn deleted_files_on_two_nodes_are_repaired() {
    check_damage_is_repaired(|path| fs::remove_file(path));
}

#[test]
fn a_node_that_lost_a_write_forms_no_majority_with_two_that_never_had_it() {
    Setup::default().run_idle(async |cluster| {
        let (restored, holders, unaware) = (0, [1, 2], [3, 4]);
        let backup = tempfile::tempdir()?;
        cluster.kill_nodes(&[restored])?;
        copy_directory(&cluster.data_directory(restored), backup.path())?;
        cluster.start_all()?;
        cluster.kill_nodes(&unaware)?;
        cluster.commit_increments().await;

        cluster.kill_nodes(&holders)?;
        cluster.wipe_node(restored)?;
        copy_directory(backup.path(), &cluster.data_directory(restored))?;
        let stale_majority = list_other_nodes(&holders);
        cluster.start_nodes(&stale_majority)?;
        cluster.check_stays_unavailable(&stale_majority).await?;

        cluster.start_all()?;
        cluster.commit_increment().await;
        Ok(())
    });
}
