//! Old copies that must start no epoch, and rival histories that return.

use super::administration::add_member;
use super::cluster::{Cluster, Route, get_name, milliseconds, seconds};
use super::disk_faults::{get_reason, move_to_new_disk, start_cluster, wipe};
use super::node::{Checkpoint, Image};
use super::random_faults::check_rivalry;
use crate::Consensus;
use crate::message::{Condition, GroupMessage};

/// Returns a cluster that grew from n0 to three nodes, and n0's directory from when it was alone.
pub(super) fn grow_from_one_node() -> (Cluster, Image) {
    let mut cluster = Cluster::start(1, 1);
    cluster.commit(3);
    let image = cluster.nodes[0].capture_image();
    for _ in 0..2 {
        let index = cluster.add_node(0..1);
        assert_eq!(add_member(&mut cluster, 0, index), Ok(()));
        cluster.wait_until_converged();
    }
    cluster.commit(10);
    cluster.wait_until_converged();
    (cluster, image)
}

#[test]
fn copy_of_a_former_sole_voter_starts_no_epoch() {
    let (mut cluster, image) = grow_from_one_node();
    let epoch = cluster.get_epoch(0);
    cluster.isolate(&[0]);
    cluster.nodes[0].restore_image(&image, false);
    cluster.restart(0);
    cluster.run_for(seconds(20));
    assert!(get_reason(&cluster, 0).contains("copied files"));
    cluster.heal();
    cluster.commit(1);
    cluster.wait_until_converged();
    assert_eq!([0, 1, 2].map(|index| cluster.get_epoch(index)), [epoch; 3]);
}

#[test]
fn copy_from_any_moment_of_init_starts_no_epoch() {
    for elapsed_ms in 0..60 {
        let mut cluster = Cluster::start_empty(3, elapsed_ms);
        cluster.start_admin(0, Consensus::initialize);
        cluster.run_for(milliseconds(elapsed_ms));
        let image = cluster.nodes[0].capture_image();
        cluster.commit(3);
        cluster.wait_until_converged();
        let epoch = cluster.get_epoch(0);
        (0..3).for_each(|index| cluster.kill(index));
        cluster.nodes[0].restore_image(&image, false);
        cluster.restart(0);
        cluster.run_for(seconds(5));
        (1..3).for_each(|index| cluster.restart(index));
        cluster.wait_until_converged();
        assert_eq!(cluster.get_epoch(0), epoch);
    }
}

#[test]
fn founder_that_crashes_at_any_moment_after_a_move_takes_no_write_alone() {
    for elapsed_ms in 0..30 {
        let (mut cluster, nodes) = start_cluster::<3>();
        nodes.into_iter().for_each(|index| move_to_new_disk(&mut cluster, index));
        cluster.run_for(seconds(1));
        cluster.start_admin(2, Consensus::recover);
        cluster.run_for(milliseconds(elapsed_ms * 3));
        (0..2).for_each(|index| cluster.kill(index));
        // Files that were not adopted yet are still copies at the next start.
        move_to_new_disk(&mut cluster, 2);
        assert!(!cluster.run_until(seconds(10), |cluster| cluster.find_leader().is_some()));
    }
}

/// Runs a forced recovery on `index`, and waits until it takes writes.
pub(super) fn recover_on(cluster: &mut Cluster, index: usize) {
    cluster.accepts_data_loss = true;
    assert_eq!(cluster.run_admin(index, Consensus::recover), Ok(()));
    cluster.wait_until("the new epoch is ready", |cluster| cluster.is_ready(index));
}

/// Recovers n0 alone `recovery_count` times, commits `entry_count` entries on it, and stops it. Then recovers n1 alone.
fn start_rival_histories(seed: u64, recovery_count: usize, entry_count: usize) -> Cluster {
    let mut cluster = Cluster::start(3, seed);
    cluster.commit(3);
    cluster.run_for(seconds(1));
    (1..3).for_each(|index| cluster.kill(index));
    for _ in 0..recovery_count {
        move_to_new_disk(&mut cluster, 0);
        recover_on(&mut cluster, 0);
    }
    cluster.commit(entry_count);
    cluster.run_for(seconds(1));
    cluster.kill(0);
    cluster.restart(1);
    recover_on(&mut cluster, 1);
    cluster.commit(5);
    cluster
}

#[test]
fn rival_minority_stops_serving_and_neither_side_deletes_data() {
    for (seed, recovery_count) in (0..8).zip([1, 2].repeat(4)) {
        let mut cluster = start_rival_histories(seed, recovery_count, 5);
        cluster.restart(2);
        cluster.wait_until_converged();
        let epoch = cluster.get_epoch(1);
        cluster.restart(0);
        assert!(!cluster.run_until(seconds(10), |cluster| cluster.is_ready(0) || !cluster.is_ready(1)));
        assert!(get_reason(&cluster, 0).contains("a rival history is on n1, n2"));
        assert_eq!((cluster.get_epoch(1), cluster.get_count("state replaced")), (epoch, 0));
        assert_ne!(cluster.get_epoch(0), epoch);

        cluster.isolate(&[0]);
        assert!(!cluster.run_until(seconds(10), |cluster| cluster.is_ready(0)));
        cluster.heal();
        wipe(&mut cluster, 0);
        cluster.wait_until_converged();
        assert_eq!(cluster.get_epoch(0), epoch);
    }
}

#[test]
fn rival_without_writes_of_its_own_rejoins_the_majority() {
    for (seed, recovery_count) in (0..8).zip([1, 2].repeat(4)) {
        let mut cluster = start_rival_histories(seed, recovery_count, 0);
        cluster.restart(2);
        cluster.wait_until_converged();
        let epoch = cluster.get_epoch(1);
        cluster.restart(0);
        cluster.wait_until_converged();
        assert_eq!([0, 1, 2].map(|index| cluster.get_epoch(index)), [epoch; 3]);
    }
}

#[test]
fn two_rival_minorities_both_stop_until_one_is_given_up() {
    let mut cluster = start_rival_histories(1, 1, 5);
    cluster.restart(0);
    cluster.run_for(seconds(10));
    assert!((0..2).all(|index| get_reason(&cluster, index).contains("a rival history")));
    assert_eq!(cluster.find_leader(), None);
    let epoch = cluster.get_epoch(0);
    wipe(&mut cluster, 1);
    cluster.wait_until_converged();
    assert_eq!(cluster.get_epoch(1), epoch);
}

#[test]
fn recovery_from_before_the_committed_configuration_replaces_nothing() {
    let (mut cluster, image) = grow_from_one_node();
    let epoch = cluster.get_epoch(1);
    cluster.isolate(&[0]);
    cluster.nodes[0].restore_image(&image, false);
    cluster.restart(0);
    recover_on(&mut cluster, 0);
    cluster.propose(0).unwrap();
    cluster.run_for(seconds(1));
    cluster.heal();
    cluster.run_for(seconds(10));
    assert!(get_reason(&cluster, 0).contains("a rival history is on n1, n2"));
    assert!((1..3).all(|index| cluster.is_ready(index) && cluster.get_epoch(index) == epoch));
}

/// Stops all nodes but the leader, and recovers that alone with `entry_count` further entries. Then stops it, and
/// starts the others. The leader's log ends with `uncommitted_count` entries that they lack.
fn resume_without_founder<const N: usize>(
    uncommitted_count: usize,
    entry_count: usize,
) -> (Cluster, [usize; N]) {
    let (mut cluster, nodes) = start_cluster::<N>();
    cluster.run_for(seconds(1));
    nodes[1..].iter().for_each(|&index| cluster.kill(index));
    (0..uncommitted_count).for_each(|_| _ = cluster.propose(nodes[0]).unwrap());
    recover_on(&mut cluster, nodes[0]);
    cluster.commit(entry_count);
    cluster.run_for(seconds(1));
    cluster.kill(nodes[0]);
    nodes[1..].iter().for_each(|&index| cluster.restart(index));
    cluster.wait_until_converged();
    (cluster, nodes)
}

#[test]
fn unused_recovery_yields_to_a_majority_that_resumed_with_writes() {
    for restarts_majority in [false, true] {
        let (mut cluster, [founder, a, b]) = resume_without_founder(0, 0);
        let epoch = cluster.get_epoch(a);
        cluster.commit(5);
        cluster.run_for(seconds(1));
        [a, b].into_iter().filter(|_| restarts_majority).for_each(|index| cluster.restart(index));
        cluster.restart(founder);
        cluster.run_for(seconds(10));
        cluster.wait_until_converged();
        assert_eq!([founder, a, b].map(|index| cluster.get_epoch(index)), [epoch; 3]);
    }
}

#[test]
fn majority_that_resumed_with_writes_is_a_rival_of_a_recovery_with_writes() {
    for uncommitted_count in [0, 20] {
        let (mut cluster, [founder, a, b]) = resume_without_founder(uncommitted_count, 5);
        let epoch = cluster.get_epoch(a);
        cluster.commit(5);
        cluster.restart(founder);
        cluster.run_for(seconds(10));
        assert!([a, b].into_iter().all(|index| cluster.is_ready(index) && cluster.get_epoch(index) == epoch));
        assert!(get_reason(&cluster, founder).contains("a rival history"));
        assert_eq!(cluster.get_count("state replaced"), 0);
    }
}

#[test]
fn resumption_is_remembered_through_a_rolling_restart_before_the_first_write() {
    let (mut cluster, [founder, others @ ..]) = resume_without_founder::<5>(0, 0);
    let epoch = cluster.get_epoch(others[0]);
    for index in others {
        cluster.restart(index);
        cluster.wait_until_converged();
    }
    cluster.commit(5);
    cluster.restart(founder);
    cluster.run_for(seconds(10));
    cluster.wait_until_converged();
    assert_eq!(cluster.get_epoch(founder), epoch);
}

#[test]
fn majority_that_resumed_without_writes_joins_the_recovered_history() {
    let (mut cluster, nodes) = resume_without_founder::<3>(0, 5);
    let superseded_epoch = cluster.get_epoch(nodes[1]);
    cluster.restart(nodes[0]);
    cluster.run_for(seconds(10));
    cluster.wait_until_converged();
    assert!(nodes.into_iter().all(|index| cluster.get_epoch(index) != superseded_epoch));
}

#[test]
fn superseded_node_keeps_its_data_until_it_holds_the_replacement() {
    let mut replaced_count = 0;
    for elapsed_ms in (0..600).step_by(10) {
        let (mut cluster, [leader, founder, lost]) = start_cluster();
        let kept_index = cluster.get_committed_index();
        cluster.isolate(&[founder]);
        cluster.commit(5);
        [leader, lost].into_iter().for_each(|index| cluster.kill(index));
        cluster.heal();
        recover_on(&mut cluster, founder);
        cluster.nodes[leader].sync_latency = milliseconds(30);
        cluster.restart(leader);
        cluster.run_for(milliseconds(elapsed_ms));
        replaced_count += cluster.get_count("state replaced");

        cluster.nodes[founder].wipe();
        cluster.restart(leader);
        recover_on(&mut cluster, leader);
        assert!(cluster.get_status(leader).commit_index > kept_index);
    }
    assert!((1..60).contains(&replaced_count), "the founder was lost before and after the replacement");
}

#[test]
fn superseded_log_does_not_continue_a_replacement_that_ends_at_one_of_its_positions() {
    let (mut cluster, [leader, founder, lost]) = start_cluster();
    cluster.isolate(&[founder]);
    cluster.commit(10);
    let mut applied = cluster.get_process(leader).state.applied.clone();
    [leader, lost].into_iter().for_each(|index| cluster.kill(index));
    recover_on(&mut cluster, founder);
    // The manifest is committed, and the power fails before a new log replaces the old one.
    let mut state = cluster.get_process(founder).state.clone();
    (applied.index.0, applied.membership) = (applied.index.0 - 3, state.applied.membership);
    state.applied = applied;
    let index = state.applied.index;
    cluster.nodes[leader].checkpoint = Checkpoint::Intact(state);
    cluster.restart(leader);
    assert_eq!(
        (cluster.get_condition(leader), cluster.get_status(leader).commit_index),
        (Condition::Damaged, index)
    );
}

#[test]
fn recovery_prefers_writes_to_a_later_leaders_empty_entry() {
    let (mut cluster, [leader, holder, a, b, c]) = start_cluster();
    [a, b, c].into_iter().for_each(|index| cluster.kill(index));
    let write_index = (0..3).filter_map(|_| cluster.propose(leader)).last().unwrap();
    cluster.run_for(milliseconds(50));
    [leader, holder].into_iter().for_each(|index| cluster.kill(index));

    // The next leader's first entry reaches no other node.
    cluster.filter = Box::new(|_, _, message| match message {
        Some(GroupMessage::Append { .. }) => Route::Drop,
        _ => Route::Deliver,
    });
    [a, b, c].into_iter().for_each(|index| cluster.restart(index));
    cluster.wait_until("the three elect a leader", |cluster| cluster.find_leader().is_some());
    let second_leader = cluster.get_leader();
    cluster.run_for(milliseconds(10));
    [a, b, c].into_iter().for_each(|index| cluster.kill(index));
    cluster.heal();

    let majority = cluster.get_others(&[holder, second_leader]);
    majority.iter().for_each(|&index| cluster.restart(index));
    cluster.wait_until("the writes commit", |cluster| cluster.get_committed_index() >= write_index);
    majority.iter().for_each(|&index| cluster.nodes[index].wipe());
    // The harness compares the new epoch's entries with the committed ones.
    [holder, second_leader].into_iter().for_each(|index| cluster.restart(index));
    cluster.hashes.retain(|(_, index), _| *index <= write_index);
    assert_eq!(cluster.run_admin(second_leader, Consensus::recover), Ok(()));
    cluster.wait_until_converged();
    assert!(cluster.get_status(second_leader).commit_index > write_index);
}

#[test]
fn first_write_of_a_resumed_majority_survives_a_power_loss_before_its_commit_is_stored() {
    let (mut cluster, [founder, a, b]) = resume_without_founder(0, 0);
    let epoch = cluster.get_epoch(a);
    cluster.nodes.iter_mut().for_each(|node| node.sync_latency = milliseconds(20));
    cluster.commit(1);
    [a, b].into_iter().for_each(|index| cluster.nodes[index].crash());
    cluster.restart(founder);
    cluster.run_for(seconds(5));
    [a, b].into_iter().for_each(|index| cluster.restart(index));
    cluster.run_for(seconds(10));
    cluster.wait_until_converged();
    assert_eq!([founder, a, b].map(|index| cluster.get_epoch(index)), [epoch; 3]);
}

#[test]
#[should_panic(expected = "known issue: an outage before the recovery makes its nodes rivals")]
fn node_whose_outage_and_writes_precede_the_recovery_rejoins() {
    let (mut cluster, [a, b, founder]) = start_cluster();
    cluster.kill(founder);
    cluster.kill(b);
    cluster.run_for(seconds(5));
    cluster.restart(b);
    cluster.wait_until_converged();
    cluster.commit(1);
    cluster.run_for(seconds(1));
    [a, b].into_iter().for_each(|index| cluster.kill(index));
    cluster.restart(founder);
    recover_on(&mut cluster, founder);
    cluster.commit(5);
    cluster.restart(a);
    cluster.run_for(seconds(20));
    assert!(cluster.is_ready(a), "known issue: an outage before the recovery makes its nodes rivals");
}

#[test]
fn leader_whose_first_write_after_an_outage_did_not_commit_rejoins() {
    let (mut cluster, [absent, a, b]) = start_cluster();
    [absent, a, b].into_iter().for_each(|index| cluster.kill(index));
    cluster.run_for(seconds(5));
    [a, b].into_iter().for_each(|index| cluster.restart(index));
    cluster.wait_until_converged();
    let leader = cluster.get_leader();
    let follower = cluster.get_others(&[absent, leader])[0];
    cluster.kill(follower);
    cluster.propose(leader).unwrap();
    cluster.run_for(seconds(1));
    cluster.kill(leader);
    cluster.restart(follower);
    recover_on(&mut cluster, follower);
    cluster.commit(5);
    cluster.restart(leader);
    cluster.run_for(seconds(20));
    assert!(cluster.is_ready(leader) && cluster.get_epoch(leader) == cluster.get_epoch(follower));
}

/// Cuts off a follower and recovers it alone, with `entry_count` further entries. Returns it first. The others
/// keep running, and then commit five entries.
pub(super) fn recover_beside_running_majority<const N: usize>(entry_count: usize) -> (Cluster, [usize; N]) {
    let (mut cluster, mut nodes) = start_cluster::<N>();
    nodes.rotate_right(1);
    split_by_recovery(&mut cluster, &nodes, entry_count);
    (cluster, nodes)
}

/// Cuts off and recovers `nodes[0]`, with `entry_count` further entries. The leader `nodes[1]` commits five entries.
fn split_by_recovery(cluster: &mut Cluster, nodes: &[usize], entry_count: usize) {
    cluster.isolate(&nodes[..1]);
    cluster.run_for(seconds(2));
    recover_on(cluster, nodes[0]);
    for (index, count) in [(nodes[0], entry_count), (nodes[1], 5)] {
        (0..count).for_each(|_| _ = cluster.propose(index).unwrap());
    }
    cluster.run_for(seconds(5));
}

/// Heals the network, and checks that `founder` stops as a rival, and that no node replaces its data.
pub(super) fn check_both_sides_keep_data(cluster: &mut Cluster, founder: usize) {
    cluster.heal();
    cluster.run_for(seconds(10));
    assert_eq!(cluster.get_count("state replaced"), 0);
    assert!(get_reason(cluster, founder).contains("a rival history"));
}

#[test]
fn cut_off_majority_keeps_writes_of_a_term_in_which_a_node_left_quarantine_unconfirmed() {
    let (mut cluster, [leader, follower, founder]) = start_cluster();
    cluster.blocked_links.extend([(leader, founder), (founder, leader)]);
    cluster.restart(founder);
    cluster.run_for(seconds(6));
    cluster.heal();
    cluster.commit(1);
    cluster.wait_until_converged();
    split_by_recovery(&mut cluster, &[founder, leader], 5);
    check_both_sides_keep_data(&mut cluster, founder);
    assert!(cluster.is_ready(leader) && cluster.is_ready(follower));
}

#[test]
fn cut_off_majority_keeps_its_writes_through_a_rolling_restart() {
    let (mut cluster, [founder, a, b]) = recover_beside_running_majority(5);
    for index in [a, b] {
        cluster.restart(index);
        cluster.run_for(seconds(10));
    }
    check_both_sides_keep_data(&mut cluster, founder);
    assert!(cluster.is_ready(a) && cluster.is_ready(b));
}

/// Returns the founder, the last running node of the cut-off majority, which has met it, and the stopped node.
pub(super) fn meet_recovery_without_leader(entry_count: usize) -> (Cluster, [usize; 3]) {
    let (mut cluster, nodes @ [_, _, stopped]) = recover_beside_running_majority(entry_count);
    cluster.kill(stopped);
    cluster.run_for(seconds(2));
    cluster.heal();
    cluster.run_for(seconds(2));
    (cluster, nodes)
}

#[test]
fn side_without_a_leader_keeps_its_writes_after_a_restart() {
    let (mut cluster, [founder, survivor, stopped]) = meet_recovery_without_leader(5);
    cluster.restart(survivor);
    check_both_sides_keep_data(&mut cluster, founder);
    assert!(get_reason(&cluster, survivor).contains("a rival history"));
    cluster.restart(stopped);
    check_both_sides_keep_data(&mut cluster, founder);
}

#[test]
fn recovery_of_a_side_with_protected_writes_does_not_yield_to_the_rival() {
    let (mut cluster, [founder, survivor, stopped]) = meet_recovery_without_leader(5);
    cluster.isolate(&[survivor]);
    cluster.restart(founder);
    cluster.restart(stopped);
    cluster.wait_until("the stopped node joins the founder", |cluster| cluster.is_ready(stopped));
    recover_on(&mut cluster, survivor);
    let epoch = cluster.get_epoch(survivor);
    cluster.restart(survivor);
    cluster.heal();
    cluster.run_for(seconds(10));
    assert_eq!(cluster.get_epoch(survivor), epoch);
    assert!(get_reason(&cluster, survivor).contains("a rival history"));
}

#[test]
fn unused_recovery_yields_to_a_majority_that_was_only_cut_off() {
    for restarts_founder in [false, true] {
        let (mut cluster, nodes) = recover_beside_running_majority::<5>(0);
        let epoch = cluster.get_epoch(nodes[1]);
        if restarts_founder {
            cluster.restart(nodes[0]);
        }
        cluster.heal();
        cluster.run_for(seconds(10));
        cluster.wait_until_converged();
        assert_eq!(nodes.map(|index| cluster.get_epoch(index)), [epoch; 5]);
    }
}

#[test]
fn majority_that_was_only_cut_off_keeps_its_writes_also_after_a_restart() {
    // Only one node of the majority hears the founder at first.
    for contact_offset in [1, 2] {
        let (mut cluster, nodes @ [founder, a, b]) = recover_beside_running_majority(5);
        let (epoch, contact) = (cluster.get_epoch(a), nodes[contact_offset]);
        cluster.blocked_links.retain(|&(from, to)| from != contact && to != contact);
        cluster.run_for(seconds(2));
        cluster.heal();
        nodes.into_iter().for_each(|index| cluster.restart(index));
        cluster.run_for(seconds(10));
        assert!([a, b].into_iter().all(|index| cluster.is_ready(index) && cluster.get_epoch(index) == epoch));
        assert!(get_reason(&cluster, founder).contains("a rival history"));
        assert_eq!(cluster.get_count("state replaced"), 0);
    }
}

#[test]
fn last_node_of_a_majority_that_was_only_cut_off_keeps_its_writes() {
    let (mut cluster, [_, a, b]) = recover_beside_running_majority(5);
    cluster.kill(a);
    cluster.run_for(seconds(10));
    cluster.heal();
    cluster.run_for(seconds(10));
    assert!(get_reason(&cluster, b).contains("a rival history"));
    assert_eq!(cluster.get_count("state replaced"), 0);
}

#[test]
fn running_node_whose_majority_ended_before_the_recovery_rejoins() {
    let (mut cluster, [leader, lost, founder]) = start_cluster();
    cluster.isolate(&[founder]);
    cluster.commit(5);
    cluster.kill(lost);
    recover_on(&mut cluster, founder);
    cluster.run_for(seconds(10));
    cluster.heal();
    cluster.wait_until_converged();
    assert_eq!((cluster.get_leader(), cluster.get_count("state replaced")), (founder, 1));
    assert!(cluster.is_ready(leader));
}

#[test]
#[should_panic(
    expected = "known issue: a cut-off majority that restarts before it meets the recovery yields"
)]
fn majority_that_was_cut_off_and_then_stopped_keeps_its_writes() {
    let (mut cluster, [_, a, b]) = recover_beside_running_majority(5);
    [a, b].into_iter().for_each(|index| cluster.restart(index));
    cluster.heal();
    cluster.run_for(seconds(10));
    assert!(
        cluster.get_count("state replaced") == 0,
        "known issue: a cut-off majority that restarts before it meets the recovery yields"
    );
}

#[test]
fn node_that_answers_a_recovery_right_after_it_lost_its_majority_rejoins() {
    let (mut cluster, [leader, a, b]) = start_cluster();
    cluster.isolate(&[leader]);
    (0..5).for_each(|_| _ = cluster.propose(leader).unwrap());
    cluster
        .wait_until("the others elect", |cluster| cluster.find_leader().is_some_and(|index| index != leader));
    cluster.commit(1);
    [a, b].into_iter().for_each(|index| move_to_new_disk(&mut cluster, index));
    cluster.heal();
    recover_on(&mut cluster, a);
    cluster.wait_until_converged();
}

/// Recovers the leader with `uncommitted_count` entries, and lets the others resume with writes. One of those then loses
/// its disk, the leader returns as a rival, and the other is recovered.
fn check_second_recovery_keeps_its_writes(uncommitted_count: usize) {
    let (mut cluster, [rival, survivor, lost]) = resume_without_founder(uncommitted_count, 0);
    cluster.commit(5);
    cluster.run_for(seconds(1));
    let last_write = cluster.get_process(survivor).consensus.get_log().get_last();
    wipe(&mut cluster, lost);
    cluster.run_for(seconds(2));
    cluster.restart(rival);
    cluster.run_for(seconds(5));
    cluster.nodes[lost].sync_latency = milliseconds(400);
    cluster.start_admin(survivor, Consensus::recover);
    cluster
        .wait_until("the history is founded", |cluster| cluster.get_status(survivor).membership.is_forming());
    // The rival leads again before the empty node hears of that.
    cluster.blocked_links.insert((survivor, lost));
    cluster.run_for(milliseconds(800));
    cluster.heal();
    cluster.run_for(seconds(20));
    let membership = cluster.get_status(survivor).membership;
    assert!(cluster.is_ready(survivor) && cluster.get_epoch(lost) == cluster.get_epoch(survivor));
    assert!(membership.extends(membership.forks[0].history, last_write));
}

#[test]
fn recovery_with_resumed_writes_does_not_yield_to_a_longer_fork_of_an_earlier_term() {
    check_second_recovery_keeps_its_writes(20);
}

#[test]
fn awaited_node_does_not_leave_a_founder_that_answers_for_a_rival() {
    check_second_recovery_keeps_its_writes(0);
}

#[test]
fn majority_that_resumed_keeps_its_writes_against_a_recovery_on_a_removed_node() {
    let (mut cluster, [a, b, removed]) = start_cluster();
    let (epoch, position) = (cluster.get_epoch(a), cluster.get_status(a).membership.position);
    cluster.start_admin(a, |consensus, now, id| consensus.remove_member(now, id, get_name(removed)));
    // The removed node stores its removal, and does not learn that it commits.
    cluster.nodes[b].sync_latency = milliseconds(100);
    cluster.nodes[a].sync_latency = milliseconds(100);
    cluster.wait_until("the removal is replicated", |cluster| {
        cluster.get_process(removed).consensus.get_log_end_membership().position > position
    });
    cluster.isolate(&[removed]);
    cluster.run_for(seconds(2));
    cluster.commit(1);
    cluster.run_for(seconds(1));
    [a, b].into_iter().for_each(|index| cluster.kill(index));
    recover_on(&mut cluster, removed);
    cluster.kill(removed);
    cluster.heal();
    [a, b].into_iter().for_each(|index| cluster.restart(index));
    cluster.commit(5);
    cluster.run_for(seconds(1));
    [a, b, removed].into_iter().for_each(|index| cluster.restart(index));
    cluster.run_for(seconds(10));
    assert!([a, b].into_iter().all(|index| cluster.is_ready(index) && cluster.get_epoch(index) == epoch));
}

#[test]
fn node_does_not_reuse_an_id_that_another_history_has_admitted() {
    for founds_history in [false, true] {
        let mut cluster = start_rival_histories(1, 1, 5);
        cluster.nodes[1].sync_latency = milliseconds(20);
        cluster.restart(2);
        let find_admitted_id = |cluster: &Cluster| {
            cluster.get_process(1).consensus.get_log_end_membership().members[&get_name(2)].learner_id
        };
        cluster.wait_until("n1 appends the admission", |cluster| find_admitted_id(cluster).is_some());
        let admitted_id = find_admitted_id(&cluster).unwrap();
        cluster.isolate(&[1]);
        cluster.run_for(seconds(1));
        cluster.kill(1);
        if founds_history {
            recover_on(&mut cluster, 2);
        } else {
            cluster.restart(0);
            cluster.wait_until("n2 joins n0", |cluster| cluster.is_ready(2));
        }
        assert_ne!(cluster.get_raft_id(2), admitted_id);
    }
}

/// Returns a founder, and a node that lost power before it stored the commit of its resumption and first write.
fn meet_recovery_with_uncommitted_resumption() -> (Cluster, [usize; 2]) {
    let (mut cluster, [founder, a, b]) = resume_without_founder(0, 5);
    cluster.nodes.iter_mut().for_each(|node| node.sync_latency = milliseconds(20));
    cluster.commit(1);
    [a, b].into_iter().for_each(|index| cluster.nodes[index].crash());
    [founder, a].into_iter().for_each(|index| cluster.restart(index));
    cluster.run_for(seconds(10));
    assert!(get_reason(&cluster, a).contains("a rival history"));
    (cluster, [founder, a])
}

#[test]
fn rivalry_check_accepts_an_uncommitted_resumption_record() {
    let (cluster, nodes) = meet_recovery_with_uncommitted_resumption();
    check_rivalry(&cluster, nodes);
}

#[test]
#[should_panic(expected = "are rivals, although")]
fn rivalry_check_rejects_a_resumption_without_a_write() {
    let (mut cluster, [founder, a, _]) = resume_without_founder(0, 5);
    cluster.restart(founder);
    check_rivalry(&cluster, [founder, a]);
}

#[test]
#[should_panic(expected = "known issue: a recovery awaits a rival whose resumption is uncommitted")]
fn second_recovery_does_not_await_a_rival_with_an_uncommitted_resumption() {
    let (mut cluster, [founder, _]) = meet_recovery_with_uncommitted_resumption();
    move_to_new_disk(&mut cluster, founder);
    cluster.start_admin(founder, Consensus::recover);
    cluster.run_for(seconds(20));
    assert!(
        !cluster.get_status(founder).membership.is_forming(),
        "known issue: a recovery awaits a rival whose resumption is uncommitted"
    );
}

#[test]
fn resumption_under_a_running_leader_is_recorded_once_in_that_leaders_term() {
    for has_election_after_removal in [true, false] {
        let (mut cluster, [first_leader, _, _, removed]) = start_cluster();
        let result = cluster.run_admin(first_leader, |consensus, now, id| {
            consensus.remove_member(now, id, get_name(removed))
        });
        assert_eq!(result, Ok(()));
        cluster.kill(removed);
        if has_election_after_removal {
            cluster.restart(first_leader);
        }
        cluster.run_for(seconds(5));
        let get_position = |cluster: &Cluster| cluster.get_status(cluster.get_leader()).membership.position;
        let (leader, old_position) = (cluster.get_leader(), get_position(&cluster));
        let term = cluster.get_status(leader).term;
        cluster.get_others(&[leader, removed]).into_iter().for_each(|index| cluster.restart(index));
        // The leader must not step down while the others wait for the removed node.
        cluster.nodes[leader].paused_until = cluster.now + seconds(1);
        cluster.run_for(seconds(2));
        cluster.commit(1);
        let position = get_position(&cluster);
        assert!(position > old_position && position.term == term.0);
        cluster.kill(leader);
        cluster.commit(1);
        assert_eq!(get_position(&cluster), position);
    }
}

#[test]
#[should_panic(expected = "known issue: internal records do not wait for a removed node")]
fn internal_records_wait_after_an_outage_while_a_removed_node_is_silent() {
    let (mut cluster, [a, b, removed]) = start_cluster();
    let result =
        cluster.run_admin(a, |consensus, now, id| consensus.remove_member(now, id, get_name(removed)));
    assert_eq!(result, Ok(()));
    cluster.kill(removed);
    [a, b].into_iter().for_each(|index| cluster.restart(index));
    cluster.run_for(seconds(5));
    assert!(
        !cluster.get_process(cluster.get_leader()).consensus.may_propose_internal_records(),
        "known issue: internal records do not wait for a removed node"
    );
}
