//! Clusters whose disks or links are all slow.

use bytes::Bytes;
use curlew_protocol::link::Role;

use super::cluster::{Cluster, LinkFault, Route, milliseconds, seconds};
use super::disk_faults::start_cluster;
use crate::Timeouts;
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
        run_load(&mut cluster, 30, |cluster| {
            assert!(cluster.find_leader() == Some(leader), "{}", cluster.describe())
        });
        assert!(cluster.get_committed_index().0 > index.0 + 200);

        let fast = (leader + 1) % 5;
        cluster.nodes[fast].sync_latency = milliseconds(1);
        run_load(&mut cluster, 20, |_| {});
        assert_eq!(cluster.find_leader(), Some(fast));
    }
}

fn start_cluster_on_long_links(round_trip_ms: u64) -> Cluster {
    let (mut cluster, _) = start_cluster::<5>();
    cluster.latency = milliseconds(round_trip_ms / 2)..milliseconds(round_trip_ms / 2 + 1);
    run_load(&mut cluster, 40, |_| {});
    cluster
}

#[test]
fn followers_stay_ready_on_long_links_and_stop_within_a_second_of_a_partition() {
    for round_trip_ms in [450, 700, 900] {
        let mut cluster = start_cluster_on_long_links(round_trip_ms);
        run_load(&mut cluster, 10, |cluster| assert!((0..5).all(|index| cluster.is_ready(index))));
        check_minority_stops(&mut cluster);
    }
}

#[test]
fn nodes_stop_within_a_second_of_a_partition_on_round_trips_just_below_a_second() {
    for round_trip_ms in [950, 996] {
        check_minority_stops(&mut start_cluster_on_long_links(round_trip_ms));
    }
}

fn check_minority_stops(cluster: &mut Cluster) {
    let minority = [cluster.get_leader(), (cluster.get_leader() + 1) % 5];
    cluster.isolate(&minority);
    cluster.run_for(seconds(1));
    assert!(minority.iter().all(|&index| !cluster.get_status(index).has_majority));
}

#[test]
fn nodes_stay_ready_on_round_trips_just_below_a_second() {
    for round_trip_ms in [950, 996] {
        let mut cluster = start_cluster_on_long_links(round_trip_ms);
        assert!(!cluster.run_load_until(seconds(10), Cluster::has_unready_node), "{round_trip_ms} ms");
    }
}

#[test]
fn nodes_stay_ready_on_long_links_with_a_long_election_timeout() {
    let mut cluster = Cluster::start(5, 1);
    for index in 0..5 {
        cluster.nodes[index].timeouts = Timeouts::with_election_timeout(milliseconds(500));
        cluster.restart(index);
        cluster.wait_until_converged();
    }
    cluster.latency = milliseconds(470)..milliseconds(471);
    run_load(&mut cluster, 20, |_| {});
    assert!(!cluster.run_load_until(seconds(10), Cluster::has_unready_node), "{}", cluster.describe());
    check_minority_stops(&mut cluster);
}

#[test]
fn follower_near_a_leader_that_is_far_from_a_majority_stays_ready() {
    let (mut cluster, [leader, near, ..]) = start_cluster::<5>();
    cluster.latency = milliseconds(50)..milliseconds(51);
    for (from, to) in (0..25).map(|index| (index / 5, index % 5)) {
        if ![(leader, near), (near, leader)].contains(&(from, to)) {
            cluster.link_faults.insert((from, to), LinkFault::Delay(milliseconds(410)));
        }
    }
    run_load(&mut cluster, 40, |_| {});
    assert!([leader, near].contains(&cluster.get_leader()));
    assert!(!cluster.run_load_until(seconds(10), Cluster::has_unready_node), "{}", cluster.describe());
}

#[test]
fn nodes_stay_ready_when_the_round_trip_rises_to_660_ms() {
    for (node_count, round_trip_ms) in [(5, 660), (3, 660), (5, 300), (5, 500), (3, 800), (5, 800)] {
        for seed in 0..4 {
            let mut cluster = Cluster::start(node_count, seed);
            let term = cluster.get_status(0).term;
            assert!(!cluster.run_load_until(milliseconds(2_000 + seed * 60), Cluster::has_unready_node));
            cluster.latency = milliseconds(round_trip_ms / 2)..milliseconds(round_trip_ms / 2 + 1);
            assert!(
                !cluster.run_load_until(seconds(20), Cluster::has_unready_node)
                    && cluster.get_status(0).term == term,
                "round_trip_ms {round_trip_ms}, seed {seed}, at {:?}:\n{}",
                cluster.now,
                cluster.describe()
            );
        }
    }
}

/// Starts a cluster, and raises its round trip to 660 ms. Each connection then sends one burst in each round trip.
pub(super) fn start_cluster_with_small_windows(node_count: usize) -> Cluster {
    let mut cluster = Cluster::start(node_count, 1);
    run_load(&mut cluster, 2, |_| {});
    cluster.wait_until("a period starts", |cluster| cluster.now.as_millis().is_multiple_of(660));
    cluster.latency = milliseconds(330)..milliseconds(331);
    let links = (0..node_count * node_count).map(|index| (index / node_count, index % node_count));
    cluster.link_faults.extend(links.map(|link| (link, LinkFault::Bursts(milliseconds(660)))));
    cluster
}

#[test]
fn sudden_round_trip_with_small_congestion_windows_causes_no_election() {
    for node_count in [3, 5] {
        let mut cluster = start_cluster_with_small_windows(node_count);
        let term = cluster.get_status(0).term;
        run_load(&mut cluster, 3, |_| {});
        cluster.link_faults.clear();
        run_load(&mut cluster, 5, |_| {});
        assert!(cluster.get_status(0).term == term && !cluster.has_unready_node(), "{}", cluster.describe());
    }
}

#[test]
fn follower_that_reaches_a_majority_stops_within_a_second_of_the_last_heartbeat() {
    for latency_ms in [1, 300] {
        let (mut cluster, [leader, follower, _]) = start_cluster();
        cluster.latency = milliseconds(latency_ms)..milliseconds(latency_ms + 1);
        run_load(&mut cluster, 10, |_| {});
        assert!(cluster.is_ready(follower) && cluster.get_leader() == leader);
        cluster.blocked_links.insert((leader, follower));
        cluster.run_for(seconds(1) + milliseconds(latency_ms));
        assert!(!cluster.run_until(seconds(3), |cluster| cluster.get_status(follower).has_majority));
    }
}

#[test]
fn node_on_long_links_stops_within_a_second_of_losing_its_outgoing_messages() {
    for (round_trip_ms, offset) in [(800, 0), (800, 1), (900, 0), (900, 1), (996, 0), (996, 1)] {
        let mut cluster = start_cluster_on_long_links(round_trip_ms);
        let node = (cluster.get_leader() + offset) % 5;
        cluster.wait_until("the node has a majority", |cluster| cluster.get_status(node).has_majority);
        cluster.filter = Box::new(move |from, _, _| if from == node { Route::Drop } else { Route::Deliver });
        cluster.run_for(seconds(1));
        assert!(
            !cluster.run_until(seconds(3), |cluster| cluster.get_status(node).has_majority),
            "round_trip_ms {round_trip_ms}, offset {offset}"
        );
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

fn drop_entries_from(cluster: &mut Cluster, sender: usize) {
    cluster.filter = Box::new(move |from, _, message| match message {
        Some(GroupMessage::Append { entries, .. }) if from == sender && !entries.is_empty() => Route::Drop,
        _ => Route::Deliver,
    });
}

#[test]
fn leader_whose_entries_do_not_arrive_is_replaced_in_one_election() {
    for (node_count, latency_ms) in [(3, 1), (5, 1), (3, 120), (5, 120)] {
        let mut cluster = Cluster::start(node_count, 1);
        cluster.latency = milliseconds(latency_ms)..milliseconds(latency_ms + 1);
        run_load(&mut cluster, 20, |_| {});
        cluster.wait_until_converged();
        let (leader, index) = (cluster.get_leader(), cluster.get_committed_index());
        let term = cluster.get_status(leader).term;
        drop_entries_from(&mut cluster, leader);
        run_load(&mut cluster, 10, |_| {});
        assert!(cluster.get_committed_index() > index, "nothing commits:\n{}", cluster.describe());
        run_load(&mut cluster, 30, |_| {});
        assert_eq!(cluster.get_status(cluster.get_leader()).term.0, term.0 + 1);
    }
}

#[test]
fn leadership_leaves_a_zone_whose_entries_do_not_arrive_elsewhere() {
    for offset in 1..5 {
        let (mut cluster, [leader, ..]) = start_cluster::<5>();
        let (zone, index) = ([leader, (leader + offset) % 5], cluster.get_committed_index());
        cluster.filter = Box::new(move |from, to, message| match message {
            Some(GroupMessage::Append { entries, .. })
                if zone.contains(&from) != zone.contains(&to) && !entries.is_empty() =>
            {
                Route::Drop
            }
            _ => Route::Deliver,
        });
        run_load(&mut cluster, 10, |_| {});
        assert!(cluster.get_committed_index() > index, "nothing commits:\n{}", cluster.describe());
    }
}

#[test]
fn leader_that_cannot_commit_steps_down_and_returns_when_its_link_works() {
    let (mut cluster, [leader, follower, _]) = start_cluster::<3>();
    cluster.kill(follower);
    drop_entries_from(&mut cluster, leader);
    cluster.propose(leader).unwrap();
    assert!(cluster.run_until(seconds(6), |cluster| cluster.find_leader().is_none()));
    cluster.heal();
    assert!(cluster.run_until(seconds(6), Cluster::is_converged));
}

#[test]
fn three_nodes_commit_whenever_one_of_their_links_works() {
    const WORKING: usize = 0;
    const CUT: usize = 1;
    for assignment in 0..27 {
        // The state of the link between the two other nodes. The third state loses entries.
        let states = [1, 3, 9].map(|divisor| assignment / divisor % 3);
        let (mut cluster, _) = start_cluster::<3>();
        let index = cluster.get_committed_index();
        cluster.filter = Box::new(move |from, to, message| match (states[3 - from - to], message) {
            (WORKING, _) => Route::Deliver,
            (CUT, _) => Route::Drop,
            (_, Some(GroupMessage::Append { entries, .. })) if !entries.is_empty() => Route::Drop,
            _ => Route::Deliver,
        });
        run_load(&mut cluster, 10, |_| {});
        assert_eq!(cluster.get_committed_index().0 > index.0 + 30, states.contains(&WORKING), "{states:?}");
    }
}

#[test]
fn leader_is_replaced_if_one_follower_is_cut_off_from_it_and_the_other_gets_no_entries() {
    let (mut cluster, [leader, follower, _]) = start_cluster::<3>();
    let index = cluster.get_committed_index();
    cluster.blocked_links.extend([(leader, follower), (follower, leader)]);
    drop_entries_from(&mut cluster, leader);
    run_load(&mut cluster, 30, |_| {});
    assert!(cluster.get_committed_index() > index, "nothing commits:\n{}", cluster.describe());
}

#[test]
fn leader_stays_while_all_disks_take_longer_than_an_appends_timeout() {
    let (mut cluster, [leader, ..]) = start_cluster::<5>();
    let index = cluster.get_committed_index();
    cluster.nodes.iter_mut().for_each(|node| node.sync_latency = seconds(12));
    run_load(&mut cluster, 60, |cluster| assert_eq!(cluster.get_status(leader).role, Role::Leader));
    assert!(cluster.get_committed_index() > index);
}

#[test]
fn leader_stays_while_large_entries_cross_slow_links() {
    for (entry_count, size_bytes) in [(1, 4 << 20), (100, 64 << 10)] {
        let (mut cluster, [leader, ..]) = start_cluster::<3>();
        cluster.link_bytes_per_s = 70_000.0;
        let writable = cluster.get_status(leader).writable.unwrap();
        let end_index = cluster.get_committed_index().0 + entry_count;
        cluster.call(leader, |consensus, now| {
            for _ in 0..entry_count {
                let data = Bytes::from(vec![0; size_bytes]);
                consensus.propose(now, writable.term, writable.generation, data).unwrap();
            }
        });
        assert!(cluster.run_until(seconds(120), |cluster| cluster.get_committed_index().0 >= end_index));
        assert_eq!(cluster.get_status(leader).writable, Some(writable));
    }
}
