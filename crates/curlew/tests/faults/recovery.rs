//! Clusters without a trusted majority, which start a new epoch.

use std::fs;
use std::os::unix::fs::MetadataExt;

use crate::support::*;

#[test]
fn a_cluster_moved_to_new_disks_waits_for_recover_and_loses_nothing() {
    Setup::default().run_under_load(async |cluster, _| {
        cluster.write_past_retention(&ALL_NODES).await;
        let old_epoch = cluster.wait_for_status(0, "to answer", |_| true)?.epoch;
        cluster.kill_nodes(&ALL_NODES)?;
        for index in ALL_NODES {
            let directory = cluster.data_directory(index);
            let old_directory = directory.with_extension("old");
            fs::rename(&directory, &old_directory)?;
            copy_directory(&old_directory, &directory)?;
        }
        cluster.start_nodes(&ALL_NODES)?;
        cluster.check_stays_unavailable(&ALL_NODES).await?;
        cluster.run_admin_command(["recover", "--accept-data-loss"])?;
        cluster.wait_until_ready()?;
        assert_ne!(cluster.wait_for_status(0, "to answer", |_| true)?.epoch, old_epoch);
        Ok(())
    });
}

#[test]
fn copies_of_running_nodes_that_are_restored_in_place_wait_for_recover_and_give_a_gap_notice() {
    Setup::default().run_idle(async |cluster| {
        let get_marker_inodes = |cluster: &Cluster<'_>| {
            ALL_NODES
                .map(|index| fs::metadata(cluster.data_directory(index).join("wal-marker")).unwrap().ino())
        };
        let backups = ALL_NODES.map(|_| tempfile::tempdir().unwrap());
        cluster.nodes_mut().iter_mut().try_for_each(|node| node.pause())?;
        for (index, backup) in backups.iter().enumerate() {
            // A temporary file can be renamed until the signal has taken effect.
            let directory = cluster.data_directory(index);
            wait_until("the directory is copied", async || copy_directory(&directory, backup.path()).is_ok())
                .await;
        }
        let (copied_count, copied_inodes) = (cluster.count, get_marker_inodes(cluster));
        cluster.nodes_mut().iter_mut().try_for_each(|node| node.resume())?;

        let mut listener = Listener::join(&cluster.connect_to(&ALL_NODES)).await;
        cluster.commit_increments().await;
        listener.expect_events_through(cluster.count).await;
        // A later marker may reuse an inode number.
        let mut is_renewed = ALL_NODES.map(|_| false);
        wait_until("every node has renewed its marker", async || {
            let inodes = get_marker_inodes(cluster);
            ALL_NODES
                .into_iter()
                .for_each(|index| is_renewed[index] |= inodes[index] != copied_inodes[index]);
            !is_renewed.contains(&false)
        })
        .await;

        cluster.kill_nodes(&ALL_NODES)?;
        for (index, backup) in backups.iter().enumerate() {
            copy_directory(backup.path(), &cluster.data_directory(index))?;
        }
        cluster.count = copied_count;
        cluster.start_nodes(&ALL_NODES)?;
        cluster.check_stays_unavailable(&ALL_NODES).await?;
        cluster.run_admin_command(["recover", "--accept-data-loss"])?;
        cluster.wait_until_ready()?;
        cluster.commit_increments().await;
        listener.expect_epoch_gap().await;
        Ok(())
    });
}

#[test]
fn a_lost_majority_needs_recover_and_old_cursors_get_a_gap_notice() {
    Setup::default().run_idle(async |cluster| {
        let (survivors, lost) = ALL_NODES.split_at(2);
        cluster.commit_increments().await;
        let surviving_count = cluster.count;
        for &index in survivors {
            Listener::join(&cluster.connect_to(&[index])).await.expect_events_through(surviving_count).await;
        }
        // A clean stop has synced all that the node has applied.
        survivors.iter().try_for_each(|&index| cluster.nodes_mut()[index].terminate(TIMEOUT).map(drop))?;

        // This listener's cursor points into records that will be lost, and it resumes only at the end.
        let mut listener = Listener::join(&cluster.connect_to(&lost[..1])).await;
        cluster.commit_increments().await;
        listener.expect_events_through(cluster.count).await;
        lost.iter().try_for_each(|&index| cluster.wipe_node(index))?;
        cluster.start_nodes(survivors)?;
        cluster.start_nodes(&lost[1..])?;
        cluster.check_stays_unavailable(&list_other_nodes(&lost[..1])).await?;

        assert!(cluster.run_admin_command(["recover"]).is_err());
        cluster.run_admin_command(["recover", "--accept-data-loss"])?;
        cluster.wait_until_ready()?;
        // The new epoch's sequence numbers pass the listener's.
        cluster.count = surviving_count;
        for _ in 0..2 {
            cluster.commit_increments().await;
        }
        cluster.start_all()?;
        listener.expect_epoch_gap().await;
        Ok(())
    });
}

#[test]
fn writes_that_a_recovery_lacks_stay_readable_in_the_files_of_a_node_that_has_rejoined() {
    Setup::default().run_idle(async |cluster| {
        let (founder, others) = (0, list_other_nodes(&[0]));
        cluster.commit_increment().await;
        let recovered_count = cluster.count;
        Listener::join(&cluster.connect_to(&[founder])).await.expect_events_through(recovered_count).await;
        cluster.nodes_mut()[founder].terminate(TIMEOUT)?;
        cluster.client = cluster.connect_to(&others);
        // Some of the missing writes are only in a checkpoint, and the last is only in the log.
        cluster.write_past_retention(&others).await;
        cluster.commit_increment().await;
        let holder = cluster.wait_for_leader_among(&others)?;
        Listener::join(&cluster.connect_to(&[holder])).await.expect_events_through(cluster.count).await;
        cluster.nodes_mut()[holder].terminate(TIMEOUT)?;
        cluster.kill_nodes(&list_other_nodes(&[founder, holder]))?;

        assert_eq!(recover_alone(cluster, founder).await?, recovered_count);
        cluster.start_nodes(&[holder])?;
        cluster.wait_for_status(holder, "to rejoin", |status| status.ready)?;
        assert_eq!(call_query(&cluster.connect_to(&[holder]), "getCount", json!({})).await, recovered_count);

        cluster.kill_nodes(&[founder, holder])?;
        let (directory, old_files) = (cluster.data_directory(holder), tempfile::tempdir()?);
        for path in list_files(&directory, "node-superseded-")? {
            fs::copy(&path, old_files.path().join(path.extension().expect("a dot ends the prefix")))?;
        }
        fs::remove_dir_all(&directory)?;
        copy_directory(old_files.path(), &directory)?;
        assert_eq!(recover_alone(cluster, holder).await?, cluster.count);
        let absent_indexes = list_other_nodes(&[holder]);
        absent_indexes.iter().try_for_each(|&index| cluster.wipe_node(index))?;
        cluster.start_nodes(&absent_indexes)
    });
}

/// Starts the node `index` while no other runs, recovers it, and returns its counter.
async fn recover_alone(cluster: &mut Cluster<'_>, index: usize) -> Result<serde_json::Value> {
    cluster.start_nodes(&[index])?;
    cluster.wait_for_status(index, "to explain why it waits", |status| status.detail.is_some())?;
    cluster.run_admin_command(["recover", "--accept-data-loss"])?;
    cluster.wait_for_status(index, "to be ready", |status| status.ready)?;
    Ok(call_query(&cluster.connect_to(&[index]), "getCount", json!({})).await)
}
