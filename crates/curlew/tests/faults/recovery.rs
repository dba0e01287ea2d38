//! Clusters without a trusted majority, which start a new epoch.

use std::fs;
use std::os::unix::fs::MetadataExt;

use curlew_protocol::link::Role;
use curlew_types::GapReason;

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
        cluster.stop_nodes(survivors)?;

        // This listener's cursor points into records that will be lost, and it resumes only at the end.
        let mut listener = Listener::join(&cluster.connect_to(&lost[..1])).await;
        cluster.commit_increments().await;
        listener.expect_events_through(cluster.count).await;
        lost.iter().try_for_each(|&index| cluster.wipe_node(index))?;
        cluster.start_nodes(survivors)?;
        cluster.start_nodes(&lost[1..])?;
        cluster.check_stays_unavailable(&list_other_nodes(&lost[..1])).await?;

        assert!(cluster.run_admin_command(["recover"]).is_err());
        cluster.run_admin_command(["recover", "--accept-data-loss", "--lost", "n3"])?;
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

        assert_eq!(cluster.read_stored_count(&cluster.data_directory(holder))?, cluster.count);

        cluster.start_nodes(&[founder])?;
        cluster.recover_nodes(&[founder], &["--lost", "n2,n3,n4,n5"])?;
        cluster.start_nodes(&[holder])?;
        assert_eq!(cluster.run_admin_command(["verify"])?.matches(" lost").count(), 4);
        let (_, kept_path) = cluster.readmit_node(holder)?;
        assert_eq!(cluster.run_admin_command(["verify"])?.matches(" lost").count(), 3);
        assert_eq!(call_query(&cluster.connect_to(&[holder]), "getCount", json!({})).await, recovered_count);
        assert_eq!(cluster.read_stored_count(&kept_path)?, cluster.count);

        // The kept files share no bytes with the log that the node writes from now on.
        let kept_count = std::mem::replace(&mut cluster.count, recovered_count);
        cluster.client = cluster.connect_to(&[holder]);
        cluster.write_past_retention(&[holder]).await;
        assert_eq!(cluster.read_stored_count(&kept_path)?, kept_count);
        let absent_indexes = list_other_nodes(&[founder, holder]);
        absent_indexes.iter().try_for_each(|&index| cluster.wipe_node(index))?;
        cluster.start_nodes(&absent_indexes)
    });
}

#[test]
fn a_listener_of_records_that_a_restored_uncommitted_tail_replaces_gets_a_gap_notice() {
    Setup { has_slow_elections: true, has_default_retention: true, ..Setup::with_proxies() }.run_idle(
        async |cluster| {
            let indexes = cluster.list_leader_first()?;
            let (leader, followers) = (indexes[0], &indexes[1..]);
            cluster.client = cluster.connect_to(&[leader]);
            cluster.commit_increment().await;
            let mut listener = Listener::join(&cluster.connect_to(&followers[3..])).await;

            // The leader appends records that reach no other node, and the others cannot start a term.
            ALL_NODES.into_iter().for_each(|index| cluster.network().isolate_nodes(&[index]));
            let pending_calls = [(); 5]
                .map(|()| tokio::spawn(cluster.client.mutate("increment", encode_arguments(&json!({})))));
            cluster.wait_for_status(leader, "to step down", |status| status.role != Role::Leader)?;
            cluster.kill_nodes(&[leader])?;
            followers.iter().try_for_each(|&index| cluster.nodes_mut()[index].pause())?;
            let snapshot = Snapshot::capture(cluster);
            followers.iter().try_for_each(|&index| cluster.nodes_mut()[index].resume())?;
            let restored_count = cluster.count + 5;
            assert_eq!(cluster.read_stored_count(&cluster.data_directory(leader))?, restored_count);

            cluster.network().unblock_among(followers);
            cluster.client = cluster.connect_to(followers);
            cluster.commit_increment().await;
            listener.expect_events_through(cluster.count).await;

            // Among three nodes only the longest log wins, so the restored records commit.
            cluster.kill_nodes(followers)?;
            snapshot.restore(cluster);
            cluster.network().heal_partitions();
            cluster.start_nodes(&indexes[..3])?;
            for call in pending_calls {
                call.await?.result?;
            }
            cluster.count = restored_count;
            cluster.commit_increment().await;
            cluster.start_nodes(&indexes[3..])?;
            listener.expect_gap(GapReason::UnknownCursor).await;
            Ok(())
        },
    );
}
