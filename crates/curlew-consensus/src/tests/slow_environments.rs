//! Clusters whose disks or links are all slow.

use super::cluster::{Cluster, Route, milliseconds, seconds};
use super::disk_faults::start_cluster;
use crate::message::GroupMessage;

/// Proposes an entry every 100 ms for `second_count` seconds, and calls `check` after each.
fn run_load(cluster: &mut Cluster, second_count: u64, check: impl Fn(&Cluster)) {
    for _ in 0..second_count * 10 {
        if let Some(leader) = cluster.find_leader() {
            cluster.propose(leader);
        }
        cluster.run_for(milliseconds(100));
        check(cluster);
    }
}

#[test]
fn leader_does_not_hand_over_to_a_disk_that_is_as_slow() {
    for sync_ms in [1200, 2000] {
        let (mut cluster, [first_leader, ..]) = start_cluster::<5>();
        cluster.latency = milliseconds(5)..milliseconds(15);
        cluster.nodes.iter_mut().for_each(|node| node.sync_latency = milliseconds(sync_ms));
        run_load(&mut cluster, 5, |_| {});
        cluster.kill(first_leader);
        cluster.restart(first_leader);
        cluster.wait_until("a node leads", |cluster| cluster.find_leader().is_some());
        let (leader, index) = (cluster.get_leader(), cluster.get_committed_index());
        run_load(&mut cluster, 30, |cluster| assert_eq!(cluster.find_leader(), Some(leader)));
        assert!(cluster.get_committed_index().0 > index.0 + 200);

        let fast = (leader + 1) % 5;
        cluster.nodes[fast].sync_latency = milliseconds(1);
        run_load(&mut cluster, 20, |_| {});
        assert_eq!(cluster.find_leader(), Some(fast));
    }
}

#[test]
fn followers_stay_ready_on_long_links_and_stop_within_a_second_of_a_partition() {
    for round_trip_ms in [450, 700, 900, 950, 996] {
        let (mut cluster, _) = start_cluster::<5>();
        cluster.latency = milliseconds(round_trip_ms / 2)..milliseconds(round_trip_ms / 2 + 1);
        run_load(&mut cluster, 40, |_| {});
        run_load(&mut cluster, 10, |cluster| assert!((0..5).all(|index| cluster.is_ready(index))));

        let minority = [cluster.get_leader(), (cluster.get_leader() + 1) % 5];
        cluster.isolate(&minority);
        cluster.run_for(seconds(1));
        assert!(minority.iter().all(|&index| !cluster.get_status(index).has_majority));
    }
}

#[test]
fn follower_is_not_ready_while_the_leaders_heartbeats_fall_seconds_behind() {
    let (mut cluster, [leader, follower, _]) = start_cluster::<3>();
    cluster.latency = milliseconds(200)..milliseconds(201);
    run_load(&mut cluster, 20, |_| {});
    assert!(cluster.is_ready(follower) && cluster.get_leader() == leader);
    cluster.filter = Box::new(move |from, to, message| match message {
        Some(GroupMessage::Heartbeat(_)) if (from, to) == (leader, follower) => Route::Hold,
        _ => Route::Deliver,
    });
    // They arrive at half the rate at which they are sent.
    for step in 0..250 {
        cluster.run_for(milliseconds(40));
        cluster.release_oldest_held_messages(1);
        assert!(step < 200 || !cluster.get_status(follower).has_majority);
    }
}
