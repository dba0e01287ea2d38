//! Which side continues when nodes restart, or lose their majority, between a recovery and the meeting of the sides.

use super::cluster::{Cluster, get_name, milliseconds, seconds};
use super::disk_faults::{get_reason, move_to_new_disk, start_cluster};
use super::histories::{
    check_both_sides_keep_data, meet_recovery_without_leader, recover_beside_running_majority, recover_on,
};
use crate::message::Condition;

fn restart_until_ready(cluster: &mut Cluster, index: usize) {
    cluster.restart(index);
    cluster.wait_until("the restarted node is ready", |cluster| cluster.is_ready(index));
}

/// Heals the network, and returns whether all nodes then serve the epoch of `index`.
fn is_epoch_adopted(cluster: &mut Cluster, index: usize) -> bool {
    let epoch = cluster.get_epoch(index);
    cluster.heal();
    cluster.run_for(seconds(10));
    (0..cluster.nodes.len()).all(|index| cluster.is_ready(index) && cluster.get_epoch(index) == epoch)
}

#[test]
fn last_node_of_a_cut_off_majority_keeps_its_writes_after_the_founder_restarts() {
    let (mut cluster, [founder, _, follower]) = recover_beside_running_majority(5);
    cluster.kill(follower);
    cluster.run_for(seconds(5));
    restart_until_ready(&mut cluster, founder);
    check_both_sides_keep_data(&mut cluster, founder);
}

#[test]
fn last_node_of_a_cut_off_majority_keeps_its_writes_after_a_second_recovery() {
    let (mut cluster, [founder, _, follower]) = recover_beside_running_majority(5);
    cluster.kill(follower);
    cluster.run_for(seconds(5));
    move_to_new_disk(&mut cluster, founder);
    recover_on(&mut cluster, founder);
    check_both_sides_keep_data(&mut cluster, founder);
}

#[test]
fn cut_off_majority_keeps_its_writes_through_overlapping_restarts() {
    let (mut cluster, [founder, leader, follower]) = recover_beside_running_majority(5);
    for (restarted, stopped) in [(follower, leader), (leader, follower), (follower, leader)] {
        cluster.kill(restarted);
        cluster.run_for(seconds(2));
        cluster.restart(restarted);
        cluster.run_for(seconds(1));
        assert!(!cluster.is_ready(restarted));
        cluster.kill(stopped);
    }
    check_both_sides_keep_data(&mut cluster, founder);
    cluster.restart(leader);
    check_both_sides_keep_data(&mut cluster, founder);
    assert!(cluster.is_ready(leader) && cluster.is_ready(follower));
}

#[test]
fn idle_majority_that_runs_during_the_command_keeps_its_earlier_writes() {
    for has_outage_before_command in [false, true] {
        let (mut cluster, [a, b, founder]) = start_cluster();
        cluster.isolate(&[founder]);
        cluster.commit(1);
        // After an election, the write is of an earlier term.
        cluster.nodes[a].paused_until = cluster.now + milliseconds(900);
        cluster.run_for(seconds(3));
        let restart_majority =
            |cluster: &mut Cluster| [a, b].into_iter().for_each(|index| restart_until_ready(cluster, index));
        if has_outage_before_command {
            restart_majority(&mut cluster);
        }
        recover_on(&mut cluster, founder);
        cluster.propose(founder).unwrap();
        if !has_outage_before_command {
            restart_majority(&mut cluster);
        }
        check_both_sides_keep_data(&mut cluster, founder);
    }
}

/// Three of five nodes have no majority during a recovery on the other two, and then regain it. One of the three
/// keeps running. Returns the cluster and the recovered nodes.
fn regain_majority_after_recovery() -> (Cluster, [usize; 2]) {
    let (mut cluster, [a, b, c, founder, other]) = start_cluster();
    cluster.isolate(&[founder, other]);
    cluster.commit(1);
    [a, b].into_iter().for_each(|index| cluster.kill(index));
    recover_on(&mut cluster, founder);
    cluster.commit(5);
    [a, b].into_iter().for_each(|index| cluster.restart(index));
    cluster.wait_until("the majority is ready", |cluster| {
        [a, b, c].iter().all(|&index| cluster.is_ready(index))
    });
    (cluster, [founder, other])
}

#[test]
fn majority_that_returns_without_a_write_joins_the_recovery() {
    for restarts_recovered_nodes in [false, true] {
        let (mut cluster, recovered) = regain_majority_after_recovery();
        for index in recovered.into_iter().filter(|_| restarts_recovered_nodes) {
            restart_until_ready(&mut cluster, index);
        }
        assert!(is_epoch_adopted(&mut cluster, recovered[0]));
    }
}

#[test]
#[should_panic(expected = "known issue: a recovery whose nodes have all restarted has no age")]
fn majority_that_returns_without_a_write_joins_a_recovery_that_has_restarted() {
    let (mut cluster, recovered) = regain_majority_after_recovery();
    recovered.into_iter().for_each(|index| cluster.restart(index));
    cluster.wait_until("the founder is ready", |cluster| cluster.is_ready(recovered[0]));
    assert!(
        is_epoch_adopted(&mut cluster, recovered[0]),
        "known issue: a recovery whose nodes have all restarted has no age"
    );
}

/// The leader appends an entry without a majority, and commits it only after a recovery with `entry_count` entries.
/// Returns the cluster, the founder and that leader.
fn commit_pending_entry_after_recovery(entry_count: usize) -> (Cluster, [usize; 2]) {
    let (mut cluster, [leader, follower, founder]) = start_cluster();
    cluster.isolate(&[founder]);
    cluster.kill(follower);
    let index = cluster.propose(leader).unwrap();
    recover_on(&mut cluster, founder);
    cluster.commit(entry_count);
    restart_until_ready(&mut cluster, follower);
    cluster.wait_until("the entry commits", |cluster| cluster.get_status(follower).commit_index >= index);
    (cluster, [founder, leader])
}

#[test]
fn unanswered_call_from_before_the_command_does_not_stop_the_recovery() {
    let (mut cluster, [founder, _]) = commit_pending_entry_after_recovery(5);
    assert!(is_epoch_adopted(&mut cluster, founder));
}

#[test]
#[should_panic(expected = "known issue: a pending call that commits after the command is superseded")]
fn call_that_commits_after_the_command_survives_a_recovery_with_writes() {
    let (mut cluster, [_, leader]) = commit_pending_entry_after_recovery(5);
    let epoch = cluster.get_epoch(leader);
    cluster.heal();
    assert!(
        !cluster.run_until(seconds(10), |cluster| cluster.get_epoch(leader) != epoch),
        "known issue: a pending call that commits after the command is superseded"
    );
}

#[test]
fn call_that_commits_after_the_command_survives_an_unused_recovery() {
    let (mut cluster, [_, leader]) = commit_pending_entry_after_recovery(0);
    assert!(is_epoch_adopted(&mut cluster, leader));
}

#[test]
fn majority_that_regains_its_links_keeps_its_later_writes() {
    let (mut cluster, [a, b, founder]) = start_cluster();
    [a, b].into_iter().for_each(|index| cluster.isolate(&[index]));
    recover_on(&mut cluster, founder);
    cluster.propose(founder).unwrap();
    cluster.heal();
    cluster.isolate(&[founder]);
    let find_leader =
        |cluster: &Cluster| [a, b].into_iter().find(|&index| cluster.get_status(index).writable.is_some());
    cluster.wait_until("the majority has a leader", |cluster| find_leader(cluster).is_some());
    cluster.run_for(seconds(1));
    let leader = find_leader(&cluster).unwrap();
    let index = cluster.propose(leader).unwrap();
    cluster.wait_until("the entry commits", |cluster| cluster.get_status(leader).commit_index >= index);
    cluster.kill(leader);
    check_both_sides_keep_data(&mut cluster, founder);
}

/// Starts the stopped node of a protected majority, which hears only the founder, and gives up its id.
fn start_beside_founder(cluster: &mut Cluster, survivor: usize, stopped: usize) {
    cluster.blocked_links.insert((survivor, stopped));
    cluster.restart(stopped);
    cluster.wait_until("the id is given up", |cluster| cluster.get_condition(stopped) == Condition::Damaged);
    cluster.run_for(seconds(1));
}

#[test]
fn protected_majority_resumes_when_its_stopped_node_hears_the_recovery_first() {
    for entry_count in [0, 5] {
        let (mut cluster, [founder, survivor, stopped]) = meet_recovery_without_leader(entry_count);
        start_beside_founder(&mut cluster, survivor, stopped);
        assert_eq!(is_epoch_adopted(&mut cluster, survivor), entry_count == 0);
        assert!(entry_count == 0 || get_reason(&cluster, founder).contains("a rival history"));
        restart_until_ready(&mut cluster, stopped);
        assert_eq!(cluster.get_epoch(stopped), cluster.get_epoch(survivor));
    }
}

#[test]
#[should_panic(expected = "known issue: a restart makes the loss of a superseded id final")]
fn protected_majority_resumes_when_its_node_restarts_after_hearing_only_the_recovery() {
    let (mut cluster, [_, survivor, stopped]) = meet_recovery_without_leader(0);
    start_beside_founder(&mut cluster, survivor, stopped);
    cluster.restart(stopped);
    let is_resumed = is_epoch_adopted(&mut cluster, survivor);
    assert_eq!(cluster.get_count("state replaced"), 0);
    assert!(is_resumed, "known issue: a restart makes the loss of a superseded id final");
}

#[test]
fn node_with_an_old_disk_does_not_reclaim_its_id() {
    let (mut cluster, [_, survivor, stopped]) = recover_beside_running_majority(5);
    let image = cluster.nodes[stopped].capture_image();
    cluster.propose(survivor).unwrap();
    cluster.run_for(seconds(1));
    cluster.kill(stopped);
    cluster.nodes[stopped].restore_image(&image, true);
    cluster.run_for(seconds(2));
    cluster.heal();
    cluster.run_for(seconds(2));
    start_beside_founder(&mut cluster, survivor, stopped);
    cluster.heal();
    assert!(!cluster.run_until(seconds(10), |cluster| cluster.get_condition(stopped).has_valid_id()));
    assert!(cluster.get_process(stopped).consensus.rejoin.distrust_reason.contains("its disk is old"));
}

/// Pauses a majority that has committed an entry which the founder lacks, for the time of a recovery with writes.
/// The sides stay apart. Returns the cluster, the paused leader and the founder.
fn pause_majority_during_recovery(has_pending_entry: bool) -> (Cluster, [usize; 2]) {
    let (mut cluster, [leader, follower, founder]) = start_cluster();
    cluster.isolate(&[founder]);
    cluster.commit(1);
    // Both nodes learn of the commit.
    cluster.run_for(milliseconds(100));
    if has_pending_entry {
        cluster.propose(leader).unwrap();
    }
    let term = cluster.get_status(leader).term;
    [leader, follower]
        .into_iter()
        .for_each(|index| cluster.nodes[index].paused_until = cluster.now + seconds(8));
    recover_on(&mut cluster, founder);
    cluster.propose(founder).unwrap();
    cluster.run_for(seconds(8));
    assert!(cluster.is_ready(leader) && cluster.get_status(leader).term == term);
    (cluster, [leader, founder])
}

#[test]
fn paused_majority_that_resumes_without_a_write_joins_the_recovery() {
    let (mut cluster, [_, founder]) = pause_majority_during_recovery(false);
    assert!(is_epoch_adopted(&mut cluster, founder));
}

/// Resumes a paused majority `resume_delay_ms` after a recovery with a write, over links with a round trip of 350 ms.
/// Returns whether all nodes then serve the recovered epoch.
fn is_recovery_adopted_over_slow_links(resume_delay_ms: u64) -> bool {
    let (mut cluster, [leader, follower, founder]) = start_cluster();
    cluster.isolate(&[founder]);
    cluster.commit(1);
    cluster.run_for(milliseconds(100));
    let resumed_at = cluster.now + seconds(10) + milliseconds(resume_delay_ms);
    for index in [leader, follower] {
        cluster.nodes[index].paused_until = resumed_at;
    }
    // The command waits another 2 s for the members.
    cluster.run_for(seconds(8));
    recover_on(&mut cluster, founder);
    cluster.propose(founder).unwrap();
    cluster.run_for(resumed_at.checked_sub(cluster.now).expect("the recovery ends before resumed_at"));
    // The majority regains its proof before the latency rises.
    cluster.run_for(milliseconds(50));
    let normal_latency = std::mem::replace(&mut cluster.latency, milliseconds(175)..milliseconds(176));
    cluster.heal();
    cluster.run_for(seconds(8));
    cluster.latency = normal_latency;
    is_epoch_adopted(&mut cluster, founder)
}

#[test]
fn majority_that_resumes_seconds_after_the_command_joins_over_slow_links() {
    assert!(is_recovery_adopted_over_slow_links(3_000));
}

#[test]
#[should_panic(expected = "known issue: a majority without a new write is a rival")]
fn majority_that_resumes_within_a_round_trip_of_the_command_joins_the_recovery() {
    assert!(
        is_recovery_adopted_over_slow_links(80),
        "known issue: a majority without a new write is a rival"
    );
}

#[test]
fn paused_majority_keeps_a_write_that_its_leader_commits_after_the_pause() {
    for has_pending_entry in [false, true] {
        let (mut cluster, [leader, founder]) = pause_majority_during_recovery(has_pending_entry);
        if !has_pending_entry {
            cluster.propose(leader).unwrap();
        }
        cluster.run_for(seconds(1));
        cluster.kill(leader);
        check_both_sides_keep_data(&mut cluster, founder);
    }
}

#[test]
fn majority_that_runs_during_the_command_keeps_its_writes_through_outages_before_and_after_it() {
    let interrupt_majority = |cluster: &mut Cluster, index: usize| {
        cluster.kill(index);
        cluster.run_for(seconds(3));
        restart_until_ready(cluster, index);
        cluster.run_for(seconds(1));
    };
    // The last count exceeds the number of periods that a node remembers.
    for outage_count in [1, 2, 20] {
        let (mut cluster, [leader, follower, founder]) = start_cluster();
        cluster.isolate(&[founder]);
        cluster.commit(1);
        interrupt_majority(&mut cluster, follower);
        recover_on(&mut cluster, founder);
        cluster.propose(founder).unwrap();
        for index in [follower, leader].into_iter().cycle().take(outage_count) {
            interrupt_majority(&mut cluster, index);
        }
        check_both_sides_keep_data(&mut cluster, founder);
    }
}

#[test]
fn delayed_probe_does_not_date_the_command_before_the_outage() {
    let (mut cluster, [_, follower, founder]) = start_cluster();
    cluster.isolate(&[founder]);
    cluster.commit(1);
    cluster.kill(follower);
    recover_on(&mut cluster, founder);
    cluster.commit(1);
    cluster.run_for(seconds(5));
    cluster.nodes[founder].paused_until = cluster.now + seconds(10);
    cluster.heal();
    cluster.run_for(seconds(10));
    cluster.restart(follower);
    assert!(is_epoch_adopted(&mut cluster, founder));
}

#[test]
fn stale_node_joins_a_recovery_although_it_first_hears_a_restarted_node() {
    let (mut cluster, [stale, a, b, founder, restarted]) = start_cluster();
    cluster.isolate(&[founder, restarted]);
    cluster.commit(1);
    [a, b].into_iter().for_each(|index| cluster.kill(index));
    recover_on(&mut cluster, founder);
    cluster.commit(5);
    cluster.run_for(seconds(1));
    cluster.heal();
    cluster.isolate(&[founder]);
    cluster.restart(restarted);
    cluster.run_for(seconds(1));
    cluster.heal();
    cluster.wait_until("the stale node has joined", |cluster| {
        cluster.is_ready(stale) && cluster.get_epoch(stale) == cluster.get_epoch(founder)
    });
}

#[test]
fn node_protects_its_writes_when_no_report_dates_the_command() {
    let (mut cluster, [survivor, a, b, founder, restarted]) = start_cluster();
    cluster.isolate(&[founder, restarted]);
    cluster.commit(1);
    recover_on(&mut cluster, founder);
    [a, b, founder].into_iter().for_each(|index| cluster.kill(index));
    cluster.restart(restarted);
    cluster.run_for(seconds(3));
    cluster.heal();
    cluster.run_for(seconds(3));
    assert!(cluster.get_process(survivor).consensus.rejoin.protected_write.is_some());
}

/// Pauses `founder` for 10 s. It then answers the probes that `prober` sent in the first second of
/// that pause. Later probes are lost until the network is healed.
fn deliver_late_reports(cluster: &mut Cluster, [founder, prober]: [usize; 2]) {
    cluster.nodes[founder].paused_until = cluster.now + seconds(10);
    cluster.heal();
    cluster.run_for(seconds(1));
    cluster.blocked_links.insert((prober, founder));
    cluster.run_for(milliseconds(9100));
}

#[test]
fn deferred_protection_survives_a_restart() {
    for restart_delay in [seconds(0), seconds(5)] {
        let (mut cluster, [founder, survivor, stopped]) = recover_beside_running_majority(5);
        cluster.kill(stopped);
        cluster.run_for(seconds(5));
        deliver_late_reports(&mut cluster, [founder, survivor]);
        cluster.run_for(restart_delay);
        cluster.restart(survivor);
        check_both_sides_keep_data(&mut cluster, founder);
    }
}

/// Returns a founder, and a running node that lost its majority before the command and has only had late reports.
fn defer_protection_on_stale_node() -> (Cluster, [usize; 2]) {
    let (mut cluster, [stale, stopped, founder]) = start_cluster();
    cluster.isolate(&[founder]);
    cluster.commit(1);
    cluster.kill(stopped);
    recover_on(&mut cluster, founder);
    cluster.commit(1);
    deliver_late_reports(&mut cluster, [founder, stale]);
    assert_eq!(cluster.get_condition(stale), Condition::Trusted);
    cluster.transfer_duration = seconds(30);
    (cluster, [founder, stale])
}

#[test]
fn precise_report_removes_a_deferred_protection_from_the_disk() {
    let (mut cluster, [founder, stale]) = defer_protection_on_stale_node();
    cluster.heal();
    cluster.run_for(seconds(1));
    assert_eq!(cluster.get_condition(stale), Condition::Damaged);
    cluster.restart(stale);
    cluster.wait_until_converged();
    assert_eq!(cluster.get_leader(), founder);
}

#[test]
fn late_report_does_not_turn_back_a_node_that_fetches_the_recovered_data() {
    let (mut cluster, [founder, stale]) = defer_protection_on_stale_node();
    cluster.heal();
    cluster.run_for(seconds(3));
    // A report carries the configuration again after this change.
    let stopped = cluster.get_others(&[founder, stale])[0];
    cluster.isolate(&[stale]);
    let result =
        cluster.run_admin(founder, |consensus, now, id| consensus.remove_member(now, id, get_name(stopped)));
    assert_eq!(result, Ok(()));
    deliver_late_reports(&mut cluster, [founder, stale]);
    assert_eq!(cluster.get_count("state replaced"), 0);
    cluster.heal();
    cluster.wait_until_converged();
    assert_eq!(cluster.get_leader(), founder);
}

#[test]
fn late_report_does_not_date_the_command_before_the_majority_returned() {
    let (mut cluster, [leader, follower, founder]) = start_cluster();
    cluster.isolate(&[founder]);
    cluster.commit(1);
    cluster.kill(follower);
    cluster.run_for(seconds(20));
    restart_until_ready(&mut cluster, follower);
    recover_on(&mut cluster, founder);
    cluster.propose(founder).unwrap();
    cluster.run_for(seconds(1));
    cluster.kill(follower);
    deliver_late_reports(&mut cluster, [founder, leader]);
    check_both_sides_keep_data(&mut cluster, founder);
}

#[test]
fn first_write_after_an_outage_is_protected_from_a_report_that_follows_it_at_once() {
    for offset_ms in (0..20).step_by(4) {
        let (mut cluster, [leader, founder]) = pause_majority_during_recovery(false);
        cluster.run_for(milliseconds(offset_ms));
        let index = cluster.propose(leader).unwrap();
        cluster.wait_until("the entry commits", |cluster| cluster.get_status(leader).commit_index >= index);
        cluster.heal();
        (0..3).for_each(|index| {
            _ = cluster.call(index, |consensus, _| consensus.send_probe(&get_name(founder)))
        });
        check_both_sides_keep_data(&mut cluster, founder);
    }
}

/// Recovers a cut-off node, which commits an entry. The running majority holds a write that the recovery lacks,
/// and has taken none since its nodes started. Returns the founder and a node of the majority.
fn recover_beside_idle_majority() -> (Cluster, [usize; 2]) {
    let (mut cluster, [a, b, founder]) = start_cluster();
    cluster.isolate(&[founder]);
    cluster.commit(1);
    [a, b].into_iter().for_each(|index| cluster.restart(index));
    cluster.wait_until("the majority is ready", |cluster| cluster.is_ready(a) && cluster.is_ready(b));
    recover_on(&mut cluster, founder);
    cluster.propose(founder).unwrap();
    cluster.run_for(seconds(1));
    (cluster, [founder, a])
}

/// Cuts off the leader with an uncommitted entry, and returns it first. The other nodes commit another entry.
fn isolate_leader_with_pending_entry() -> (Cluster, [usize; 3]) {
    let (mut cluster, nodes @ [leader, _, _]) = start_cluster();
    cluster.isolate(&[leader]);
    cluster.propose(leader).unwrap();
    cluster.wait_until("the others elect", |cluster| cluster.find_leader() != Some(leader));
    cluster.commit(1);
    (cluster, nodes)
}

#[test]
fn idle_majority_joins_a_restarted_recovery_that_has_committed_only_a_pending_entry() {
    let (mut cluster, [founder, a, b]) = isolate_leader_with_pending_entry();
    [a, b].into_iter().for_each(|index| cluster.kill(index));
    recover_on(&mut cluster, founder);
    [a, b, founder].into_iter().for_each(|index| cluster.restart(index));
    cluster.wait_until("the majority is ready", |cluster| cluster.is_ready(a) && cluster.is_ready(b));
    assert!(is_epoch_adopted(&mut cluster, founder));
}

#[test]
fn idle_majority_keeps_its_writes_after_a_second_recovery() {
    let (mut cluster, [founder, _]) = recover_beside_idle_majority();
    move_to_new_disk(&mut cluster, founder);
    recover_on(&mut cluster, founder);
    check_both_sides_keep_data(&mut cluster, founder);
}

#[test]
#[should_panic(expected = "known issue: an idle majority yields to a restarted recovery")]
fn idle_majority_keeps_its_writes_after_the_recovery_restarts() {
    let (mut cluster, [founder, _]) = recover_beside_idle_majority();
    restart_until_ready(&mut cluster, founder);
    assert!(
        !is_epoch_adopted(&mut cluster, founder),
        "known issue: an idle majority yields to a restarted recovery"
    );
}

#[test]
#[should_panic(expected = "known issue: a recovery yields a pending call that it has committed")]
fn recovery_keeps_a_pending_entry_that_it_has_committed_beside_a_running_majority() {
    let (mut cluster, [founder, a, _]) = isolate_leader_with_pending_entry();
    recover_on(&mut cluster, founder);
    assert!(
        !is_epoch_adopted(&mut cluster, a),
        "known issue: a recovery yields a pending call that it has committed"
    );
}
