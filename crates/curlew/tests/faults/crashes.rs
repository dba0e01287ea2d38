//! SIGKILL and SIGTERM under load.

use std::time::Duration;

use curlew_client::{CallOptions, Endpoints, HttpClient};

use crate::support::*;

#[test]
fn killing_leaders_and_followers_breaks_no_promise() {
    Setup::default().run_under_load(async |cluster, _| {
        // The leader, two followers, and the leader with a follower.
        for target_range in [0..1, 1..3, 0..2] {
            let targets = cluster.list_leader_first()?[target_range].to_vec();
            cluster.kill_nodes(&targets)?;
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

/// Follows the rolling restart of `docs/operations/operations.md`, with a listener and a continuous HTTP caller.
#[test]
fn a_rolling_restart_of_nodes_and_gateways_fails_no_call_and_leaves_no_gap() {
    let summary = Setup { gateway_count: 2, ..Setup::default() }.run_under_load(async |cluster, _| {
        cluster.client = cluster.connect_to_gateways(&[0, 1]);
        let mut listener = Listener::join(&cluster.client).await;
        let endpoints = Endpoints::parse(cluster.gateways().iter().map(|gateway| gateway.url()))?;
        let caller = HttpClient::new(endpoints, Some(&cluster.mint_admin_token()?))?.with_timeout(TIMEOUT);
        let (stop_sender, stop_receiver) = tokio::sync::watch::channel(false);
        let calls = tokio::spawn(async move {
            let (args, mut call_count) = (encode_arguments(&json!({})), 0);
            while !*stop_receiver.borrow() {
                caller.call("increment", &args, &CallOptions::default()).await?.result?;
                call_count += 1;
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            anyhow::Ok(call_count)
        });
        for index in cluster.list_leader_first()? {
            assert!(cluster.nodes_mut()[index].terminate(TIMEOUT)?.success());
            cluster.start_all()?;
        }
        for index in [0, 1] {
            assert!(cluster.gateways_mut()[index].terminate(TIMEOUT)?.success());
            cluster.start_all()?;
        }
        stop_sender.send(true)?;
        cluster.count += calls.await??;
        cluster.commit_increment().await;
        listener.expect_events_through(cluster.count).await;
        Ok(())
    });
    assert_eq!((summary.failed_write_count, summary.failed_read_count, summary.gap_count), (0, 0, 0));
}
