//! SIGKILL and SIGTERM under load.

use crate::support::*;

#[test]
fn killing_leaders_and_followers_breaks_no_promise() {
    Setup::default().run_under_load(async |cluster, _| {
        // The leader, two followers, and the leader with a follower.
        for victim_range in [0..1, 1..3, 0..2] {
            let victims = cluster.list_leader_first()?[victim_range].to_vec();
            cluster.kill_nodes(&victims)?;
            cluster.commit_increments().await;
            cluster.start_all()?;
        }
        // Each leader is killed while its predecessor is still rejoining.
        for _ in 0..4 {
            let leader = cluster.wait_for_leader()?;
            cluster.kill_nodes(&[leader])?;
            cluster.start_nodes(&[leader])?;
            cluster.commit_increment().await;
        }
        Ok(())
    });
}

#[test]
fn killing_all_nodes_breaks_no_promise_and_any_majority_resumes() {
    let summary = Setup::default().run_under_load(async |cluster, _| {
        cluster.write_past_retention(&ALL_NODES).await;
        cluster.kill_nodes(&ALL_NODES)?;
        cluster.start_all()?;
        cluster.commit_increments().await;

        let nodes = cluster.list_leader_first()?;
        cluster.kill_nodes(&nodes)?;
        cluster.start_nodes(&nodes[2..])?;
        cluster.commit_increments().await;
        cluster.start_nodes(&nodes[..2])
    });
    assert_eq!(summary.gap_count, 0);
}

#[test]
fn terminating_each_node_in_turn_hands_over_and_fails_no_call() {
    let summary = Setup::default().run_under_load(async |cluster, _| {
        for index in cluster.list_leader_first()? {
            let status = cluster.nodes_mut()[index].terminate(TIMEOUT)?;
            assert!(status.success(), "{status}");
            let log = cluster.read_log(index);
            let last_change = log.lines().rfind(|line| line.contains("the role or leader changed")).unwrap();
            assert!(!last_change.contains("role=Leader"), "it exited as the leader: {last_change}");
            cluster.commit_increments().await;
            cluster.start_all()?;
        }
        Ok(())
    });
    assert_eq!((summary.failed_write_count, summary.failed_read_count, summary.gap_count), (0, 0, 0));
}
