//! Disks that are rolled back without a trace: the evidence that exposes them, and the forks that they can cause.

use curlew_types::LogIndex;

use super::cluster::{Cluster, Route, milliseconds, seconds};
use super::disk_faults::{get_reason, start_cluster, wipe};
use super::histories::grow_from_one_node;
use super::node::Image;
use super::operator::{readmit_member, run_recovery};
use crate::message::GroupMessage;

const CONTRADICTION: &str = "its log contradicts the cluster's";

/// Starts `index` on `image`, and keeps the cluster running even if the node takes part.
fn roll_back(cluster: &mut Cluster, index: usize, image: &Image) {
    cluster.nodes[index].restore_image(image, true);
    cluster.nodes[index].is_rolled_back = false;
    cluster.allows_two_leaders = true;
    cluster.restart(index);
}

#[test]
fn old_disk_elects_no_older_log_than_those_that_answer() {
    for seed in 0..30 {
        let mut cluster = Cluster::start(5, seed);
        let leader = cluster.get_leader();
        let [old, _, absent @ ..] = [1, 2, 3, 4].map(|offset| (leader + offset) % 5);
        absent.into_iter().for_each(|index| cluster.kill(index));
        cluster.commit(1);
        cluster.run_for(seconds(1));
        let image = cluster.nodes[old].capture_image();
        cluster.commit(1);
        (0..5).for_each(|index| cluster.kill(index));
        roll_back(&mut cluster, old, &image);
        cluster.get_others(&[old]).into_iter().for_each(|index| cluster.restart(index));
        cluster.commit(1);
        cluster.wait_until_converged();
    }
}

#[test]
fn old_disk_never_elects_a_log_behind_a_commit_that_a_holder_with_a_stalled_disk_reports() {
    let (mut cluster, [holder, old, behind]) = start_cluster();
    (0..3).for_each(|index| cluster.kill(index));
    let image = cluster.nodes[old].capture_image();
    [holder, old].into_iter().for_each(|index| cluster.restart(index));
    cluster.commit(5);
    cluster.run_for(milliseconds(100));
    cluster.commit(1);
    let committed_index = cluster.get_committed_index();
    cluster.kill(old);
    cluster.restart(holder);
    // It would otherwise expose the old disk.
    cluster.call(holder, |consensus, now| {
        consensus.advance_time(now).context.peers.set_sync_records(Default::default())
    });
    cluster.nodes[holder].sync_latency = seconds(40);
    roll_back(&mut cluster, old, &image);
    cluster.restart(behind);
    // No copy of the holder's entries arrives at first.
    cluster.filter = Box::new(|_, _, message| match message {
        Some(GroupMessage::Tail(_)) => Route::Drop,
        _ => Route::Deliver,
    });
    assert!(!cluster.run_until(seconds(30), |cluster| cluster.find_leader().is_some()));
    assert!(get_reason(&cluster, old).contains(&format!("n{holder} reports as committed")));
    cluster.heal();
    // The cluster compares each node's entries with those that committed.
    assert!(cluster.run_until(seconds(8), |cluster| cluster.find_leader().is_some()));
    cluster.commit(1);
    assert!(cluster.get_process(cluster.get_leader()).state.applied.index >= committed_index);
    cluster.nodes[holder].sync_latency = milliseconds(1);
    cluster.wait_until_converged();
}

#[test]
fn old_disk_loses_no_entry_whose_stalled_holder_does_not_know_of_its_commit() {
    for seed in 0..10 {
        let mut cluster = Cluster::start(3, seed);
        let old = cluster.get_leader();
        let [holder, behind] = [1, 2].map(|offset| (old + offset) % 3);
        cluster.run_for(seconds(1));
        let image = cluster.nodes[old].capture_image();
        cluster.kill(behind);
        cluster.commit(1);
        let committed_index = cluster.get_committed_index();
        [old, holder].into_iter().for_each(|index| cluster.kill(index));
        cluster.restart(holder);
        assert!(cluster.get_status(holder).commit_index < committed_index);
        // It would otherwise expose the old disk.
        cluster.call(holder, |consensus, now| {
            consensus.advance_time(now).context.peers.set_sync_records(Default::default())
        });
        cluster.nodes[holder].sync_latency = seconds(3600);
        roll_back(&mut cluster, old, &image);
        cluster.restart(behind);
        // The cluster compares each node's entry at `committed_index` with the one that committed.
        cluster.commit(1);
        let has_applied =
            |cluster: &Cluster| cluster.get_process(behind).state.applied.index >= committed_index;
        assert!(cluster.run_until(milliseconds(20), has_applied), "seed {seed}");
    }
}

#[test]
fn old_disks_lose_no_entry_of_a_former_leader_that_a_silent_successor_has_committed() {
    let mut cluster = Cluster::start(5, 0);
    let holder = cluster.get_leader();
    let [successor, first_old, second_old, behind] = [1, 2, 3, 4].map(|offset| (holder + offset) % 5);
    cluster.run_for(seconds(1));
    let images = [first_old, second_old].map(|index| (index, cluster.nodes[index].capture_image()));
    cluster.isolate(&[holder, successor]);
    cluster.isolate(&[behind]);
    let entry_index = cluster.propose(holder).unwrap();
    cluster.run_for(milliseconds(10));
    cluster.heal();
    cluster.isolate(&[holder]);
    cluster.isolate(&[behind]);
    cluster.filter = Box::new(move |from, _, message| match message {
        Some(GroupMessage::VoteRequest { .. }) if from != successor => Route::Drop,
        _ => Route::Deliver,
    });
    cluster.wait_until("the successor commits the entry", |cluster| {
        cluster.get_status(successor).commit_index > entry_index
    });
    cluster.run_for(seconds(2));
    cluster.kill(successor);
    images.iter().for_each(|(index, image)| roll_back(&mut cluster, *index, image));
    cluster.heal();
    cluster.filter = Box::new(move |from, _, message| match message {
        Some(GroupMessage::Tail(_) | GroupMessage::VoteRequest { .. }) if from == holder => Route::Drop,
        _ => Route::Deliver,
    });
    assert!(!cluster.run_until(seconds(20), |cluster| cluster.find_leader().is_some()));
    cluster.heal();
    // The cluster compares each node's entry at `entry_index` with the one that committed.
    cluster.hashes.retain(|(_, index), _| *index <= entry_index);
    cluster.wait_until_converged();
}

#[test]
fn newest_log_that_cannot_win_only_delays_the_election() {
    let (mut cluster, [leader, ..]) = start_cluster::<3>();
    cluster.isolate(&[leader]);
    cluster.propose(leader).unwrap();
    cluster.run_for(milliseconds(10));
    (0..3).for_each(|index| cluster.restart(index));
    cluster.nodes[leader].sync_latency = seconds(3600);
    cluster.heal();
    assert!(cluster.wait_until("the others elect", |cluster| cluster.find_leader().is_some()) < seconds(8));
}

#[test]
fn old_disk_waits_for_peers_that_its_membership_lacks() {
    let (mut cluster, image) = grow_from_one_node();
    cluster.nodes[0].peers = cluster.nodes[1..].iter().flat_map(|node| node.peers.clone()).collect();
    cluster.isolate(&[0]);
    roll_back(&mut cluster, 0, &image);
    assert!(!cluster.run_until(seconds(20), |cluster| cluster.is_ready(0)));
    assert!(get_reason(&cluster, 0).contains("no answer from n1, n2, which --peers lists"));
    cluster.heal();
    cluster.wait_until_converged();
}

/// Commits `lost_count` entries on three of five nodes, rolls one of those back, and starts it with the two that
/// lack them. Returns the two stopped holders, and the index of the last of those entries.
fn lose_entries(cluster: &mut Cluster, lost_count: usize) -> ([usize; 2], LogIndex) {
    cluster.commit(3);
    cluster.run_for(seconds(1));
    (0..5).for_each(|index| cluster.kill(index));
    let image = cluster.nodes[2].capture_image();
    (0..3).for_each(|index| cluster.restart(index));
    cluster.commit(lost_count);
    let lost_index = cluster.get_committed_index();
    cluster.run_for(milliseconds(100));
    cluster.commit(1);
    (0..3).for_each(|index| cluster.kill(index));
    cluster.hashes.clear();
    roll_back(cluster, 2, &image);
    (3..5).for_each(|index| cluster.restart(index));
    ([0, 1], lost_index)
}

#[test]
fn intact_nodes_whose_logs_have_forked_take_no_part_until_they_are_emptied() {
    for (seed, (lost_count, new_count)) in (0..12).zip([(6, 30), (30, 2), (6, 7)].repeat(4)) {
        let mut cluster = Cluster::start(5, seed);
        let (holders, lost_index) = lose_entries(&mut cluster, lost_count);
        cluster.commit(new_count);
        // The holders replay entries that the cluster has replaced.
        for index in holders {
            cluster.nodes[index].apply_latency = seconds(3600);
            cluster.restart(index);
            // They would otherwise expose the old disk, and leave the cluster without a majority.
            cluster.call(index, |consensus, now| {
                consensus.advance_time(now).context.peers.set_sync_records(Default::default())
            });
        }
        let is_holder_ready = |cluster: &Cluster| holders.iter().any(|&index| cluster.is_ready(index));
        assert!(!cluster.run_until(seconds(5), is_holder_ready));

        // After a restart they still form no majority with a third node.
        cluster.isolate(&[3, 4]);
        holders.into_iter().for_each(|index| cluster.restart(index));
        assert!(!cluster.run_until(seconds(10), is_holder_ready));
        for index in holders {
            assert!(get_reason(&cluster, index).contains(CONTRADICTION));
            assert!(cluster.get_status(index).commit_index >= lost_index);
            cluster.nodes[index].apply_latency = milliseconds(1);
            wipe(&mut cluster, index);
        }
        cluster.heal();
        cluster.commit(1);
        cluster.wait_until_converged();
    }
}

#[test]
fn recovery_does_not_start_from_a_forked_log() {
    let (mut cluster, [leader, forked, other]) = start_cluster();
    cluster.isolate(&[other]);
    cluster.commit(1);
    let index = cluster.get_committed_index();
    cluster.call(forked, |consensus, _| consensus.handle_skipped_batch(index));
    cluster.kill(leader);
    cluster.heal();
    cluster.accepts_data_loss = true;
    assert_eq!(run_recovery(&mut cluster, forked, &[leader]), Ok(()));
    cluster.wait_until_converged();
    assert_eq!((cluster.get_leader(), cluster.get_count("state replaced")), (other, 1));
}

#[test]
fn old_disk_that_committed_entries_of_its_own_does_not_rejoin_with_them() {
    for own_count in [2, 60] {
        let (mut cluster, image) = grow_from_one_node();
        cluster.isolate(&[0]);
        cluster.nodes[0].apply_latency = seconds(3600);
        roll_back(&mut cluster, 0, &image);
        cluster.wait_until("it serves alone", |cluster| cluster.is_ready(0));
        (0..own_count).for_each(|_| _ = cluster.propose(0).unwrap());
        cluster.run_for(seconds(1));
        cluster.heal();
        cluster.run_for(seconds(5));
        assert!(get_reason(&cluster, 0).contains(CONTRADICTION));
        cluster.commit(1);
    }
}

#[test]
fn skipped_batch_stops_a_node_unless_it_replays_an_old_entry() {
    let (mut cluster, [_, follower, _]) = start_cluster();
    let old_index = cluster.get_committed_index();
    cluster.restart(follower);
    cluster.commit(1);
    cluster.wait_until_converged();
    cluster.call(follower, |consensus, _| consensus.handle_skipped_batch(old_index));
    assert!(cluster.is_ready(follower));
    let new_index = cluster.get_committed_index();
    cluster.call(follower, |consensus, _| consensus.handle_skipped_batch(new_index));
    cluster.run_for(seconds(5));
    assert!(get_reason(&cluster, follower).contains(CONTRADICTION));
    assert!(readmit_member(&mut cluster, follower, follower).unwrap().kept_prefix.is_some());
    cluster.wait_until_converged();
    assert_eq!(cluster.get_count("state replaced"), 1);
}

/// The three nodes equal those of a run without the write, which must serve.
#[test]
#[should_panic(expected = "known issue: an undetected rollback loses a committed entry")]
fn old_disk_forms_no_majority_without_a_write_whose_other_copies_are_unreachable() {
    let mut cluster = Cluster::start(5, 1);
    let (_, lost_index) = lose_entries(&mut cluster, 5);
    cluster.run_for(seconds(20));
    assert!(
        cluster.find_leader().is_none_or(|leader| cluster.get_status(leader).commit_index >= lost_index),
        "known issue: an undetected rollback loses a committed entry"
    );
}

/// The node equals one whose cluster never grew.
#[test]
#[should_panic(expected = "known issue: a former sole voter serves its old data")]
fn former_sole_voter_with_its_old_disk_and_peers_does_not_serve() {
    let (mut cluster, image) = grow_from_one_node();
    cluster.isolate(&[0]);
    cluster.nodes[0].apply_latency = seconds(3600);
    roll_back(&mut cluster, 0, &image);
    let has_served = cluster.run_until(seconds(60), |cluster| cluster.is_ready(0));
    cluster.heal();
    assert!(cluster.run_until(seconds(1), |cluster| !cluster.is_ready(0)));
    assert!(!has_served, "known issue: a former sole voter serves its old data");
}
