//! Symmetric, one-way and partial partitions.

use std::time::{Duration, Instant};

use curlew_bench::Timeline;
use curlew_client::{CallOptions, ConnectionState, SubscriptionItem};
use curlew_types::ErrorOutcome;

use crate::support::*;

/// What P5 promises. A busy machine can only add to a delay, so most of several must be within it.
const PROMISED_NOTICE_DELAY: Duration = Duration::from_secs(2);
const MAX_ISOLATION_COUNT: usize = 10;
/// The limit of each delay, with slack for a busy machine.
const NOTICE_TIMEOUT: Duration = Duration::from_secs(6);

/// Keeps the partition until `minority` has noticed it and the others have committed, and then heals it.
async fn outlast_partition(
    cluster: &mut Cluster<'_>,
    minority: &[usize],
    timeline: Option<&Timeline>,
) -> Result<()> {
    let start_us = timeline.map(|timeline| timeline.clock.read_us());
    cluster.wait_for_leader_among(&list_other_nodes(minority))?;
    cluster.commit_increments().await;
    for &index in minority {
        cluster.wait_for_status(index, "to lose the majority", |status| !status.ready)?;
    }
    cluster.commit_increments().await;
    if let Some((timeline, start_us)) = timeline.zip(start_us) {
        minority.iter().for_each(|&index| timeline.record_isolation(index, start_us));
    }
    cluster.network().heal_partitions();
    Ok(cluster.wait_until_ready()?)
}

#[test]
fn an_isolated_minority_serves_nothing_and_the_majority_goes_on() {
    let summary = Setup::with_proxies().run_under_load(async |cluster, timeline| {
        // The leader, the leader with a follower, and two followers.
        for minority_range in [0..1, 0..2, 1..3] {
            let minority = cluster.list_leader_first()?[minority_range].to_vec();
            cluster.network().isolate_nodes(&minority);
            outlast_partition(cluster, &minority, Some(timeline)).await?;
        }
        Ok(())
    });
    assert_eq!(summary.gap_count, 0);
}

#[test]
fn one_way_and_partial_partitions_of_the_leader_break_no_promise() {
    let summary = Setup::with_proxies().run_under_load(async |cluster, timeline| {
        let network = cluster.network();
        let nodes = cluster.list_leader_first()?;
        network.block_gateway_links();
        network.block_one_way(&nodes[1..], &nodes[..1]);
        outlast_partition(cluster, &nodes[..1], Some(timeline)).await?;

        // A node that still hears the majority may emit what that commits, so it is not isolated.
        let nodes = cluster.list_leader_first()?;
        network.block_gateway_links();
        network.block_one_way(&nodes[..1], &nodes[1..]);
        outlast_partition(cluster, &nodes[..1], None).await?;

        // The leader reaches one follower, which reaches everyone.
        let nodes = cluster.list_leader_first()?;
        network.block_both_ways(&nodes[..1], &nodes[2..]);
        cluster.wait_for_leader_among(&nodes[1..])?;
        cluster.commit_increments().await;
        network.heal_partitions();
        Ok(())
    });
    assert_eq!(summary.gap_count, 0);
}

#[test]
fn listeners_of_an_isolated_node_are_told_and_resume_elsewhere() {
    Setup::with_proxies().run_idle(async |cluster| {
        let mut delays = Vec::new();
        while 2 * delays.iter().filter(|delay| **delay <= PROMISED_NOTICE_DELAY).count() <= delays.len() {
            assert!(delays.len() < MAX_ISOLATION_COUNT, "the listener was told only after {delays:?}");
            cluster.wait_until_ready()?;
            let nodes = cluster.list_leader_first()?;
            let client = cluster.connect_to(&nodes);
            let mut listener = Listener::join(&client).await;
            let mut state = client.watch_state();
            assert!(matches!(
                *state.borrow_and_update(),
                ConnectionState::Connected { endpoint_index: 0, .. }
            ));

            cluster.network().isolate_nodes(&nodes[..1]);
            let isolated_at = Instant::now();
            tokio::time::timeout(NOTICE_TIMEOUT, state.changed()).await??;
            delays.push(isolated_at.elapsed());
            eprintln!("told after {:?}: {:?}", isolated_at.elapsed(), *state.borrow());
            cluster.commit_increments().await;
            listener.expect_events_through(cluster.count).await;
            assert!(matches!(*state.borrow(), ConnectionState::Connected { endpoint_index: 1.., .. }));
            cluster.network().heal_partitions();
        }
        Ok(())
    });
}

#[test]
fn a_write_without_a_quorum_is_revealed_by_no_read_event_or_rejection() {
    Setup { has_slow_elections: true, ..Setup::with_proxies() }.run_idle(async |cluster| {
        let nodes = cluster.list_leader_first()?;
        let (minority, majority) = nodes.split_at(2);
        let mut subscriptions = Vec::new();
        for &index in minority {
            subscriptions.push(cluster.connect_to(&[index]).join(vec!["claim".into()], None).await?);
        }
        let callers = [0, 1].map(|rank| cluster.create_http_client(minority[rank], Duration::from_secs(2)));
        let cursor = Some(subscriptions[0].start_cursor());
        // One claim is logged on both nodes, and the other is rejected because of it.
        let check_nothing_is_revealed = async || {
            let check_node = async |(caller, owner): (&curlew_client::HttpClient, &str)| {
                let arguments = encode_arguments(&json!({ "owner": owner }));
                let reply = caller.call("takeClaim", &arguments, &CallOptions::default()).await.unwrap();
                assert!(
                    reply.result.as_ref().is_err_and(|error| error.outcome != ErrorOutcome::Rejected),
                    "{reply:?}"
                );
                reply.result.unwrap_err().outcome
            };
            let read_owner = async || {
                // With a cursor, a read needs no quorum.
                let options = CallOptions { after: cursor, idempotency_key: None };
                for _ in 0..10 {
                    tokio::time::sleep(Duration::from_millis(20)).await;
                    let reply =
                        callers[0].call("getClaimOwner", &encode_arguments(&json!({})), &options).await;
                    let Ok(owner) = reply.unwrap().result else { break };
                    assert_eq!(decode_payload(&owner), json!(null));
                }
            };
            tokio::join!(check_node((&callers[0], "ann")), check_node((&callers[1], "bob")), read_owner())
        };

        cluster.network().isolate_nodes(minority);
        let (first_outcome, second_outcome, ()) = check_nothing_is_revealed().await;
        assert_eq!([first_outcome, second_outcome], [ErrorOutcome::Unknown; 2]);
        cluster.kill_nodes(minority)?;
        cluster.start_nodes(minority)?;
        for &index in minority {
            cluster.wait_for_status(index, "to restart", |_| true)?;
        }
        check_nothing_is_revealed().await;

        call_mutation(&cluster.connect_to(majority), "takeClaim", json!({ "owner": "cam" })).await;
        cluster.network().heal_partitions();
        for mut subscription in subscriptions {
            let item = tokio::time::timeout(TIMEOUT, subscription.next_item()).await?;
            let Some(SubscriptionItem::Event(event)) = item else {
                panic!("expected an event, got {item:?}")
            };
            assert_eq!(decode_payload(&event.data), "cam");
        }
        assert_eq!(call_query(&cluster.connect_to(minority), "getClaimOwner", json!({})).await, "cam");
        Ok(())
    });
}
