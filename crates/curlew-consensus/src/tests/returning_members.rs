//! The members that a recovery left out meet it after faults of their own.

use super::cluster::{milliseconds, seconds};
use super::disk_faults::{start_cluster, wipe};
use super::operator::{readmit_member, recover_on, start_recovery, wait_until_sealed};
use super::sealing::{check_recovery_is_final, commit_on, recover_beside_majority};

#[test]
fn majority_that_was_paused_during_the_command_is_sealed() {
    for pending_count in 0..2 {
        let (mut cluster, [leader, follower, recovered]) = start_cluster();
        cluster.isolate(&[recovered]);
        commit_on(&mut cluster, &[leader], 1);
        (0..pending_count).for_each(|_| _ = cluster.propose(leader).unwrap());
        let term = cluster.get_status(leader).term;
        for index in [leader, follower] {
            cluster.nodes[index].paused_until = cluster.now + seconds(8);
        }
        recover_on(&mut cluster, recovered);
        commit_on(&mut cluster, &[recovered], 1);
        cluster.run_for(seconds(8));
        assert!(cluster.is_ready(leader) && cluster.get_status(leader).term == term);
        check_recovery_is_final(&mut cluster, recovered, &[leader, follower], 1 + pending_count);
    }
}

#[test]
fn majority_is_sealed_within_three_round_trips_of_a_slow_link() {
    let (mut cluster, [recovered, old_side @ ..]) = recover_beside_majority::<3>();
    commit_on(&mut cluster, &old_side, 5);
    let normal_latency = std::mem::replace(&mut cluster.latency, milliseconds(175)..milliseconds(176));
    cluster.heal();
    let deadline = cluster.now + cluster.latency.end * 6;
    wait_until_sealed(&mut cluster, &old_side);
    assert!(cluster.now <= deadline);
    assert!(!cluster.run_until(seconds(8), |cluster| !cluster.is_ready(recovered)));
    cluster.latency = normal_latency;
    check_recovery_is_final(&mut cluster, recovered, &old_side, 5);
}

#[test]
fn last_node_of_a_majority_keeps_its_writes_through_overlapping_restarts() {
    let (mut cluster, [recovered, leader, follower]) = recover_beside_majority();
    commit_on(&mut cluster, &[leader], 5);
    for (restarted, stopped) in [(follower, leader), (leader, follower), (follower, leader)] {
        cluster.kill(restarted);
        cluster.run_for(seconds(2));
        cluster.restart(restarted);
        cluster.run_for(seconds(1));
        cluster.kill(stopped);
    }
    check_recovery_is_final(&mut cluster, recovered, &[follower], 5);
}

#[test]
fn lost_member_on_an_old_disk_gets_no_id_until_it_is_readmitted() {
    let (mut cluster, [recovered, leader, rolled_back]) = recover_beside_majority();
    commit_on(&mut cluster, &[leader], 5);
    let image = cluster.nodes[rolled_back].capture_image();
    commit_on(&mut cluster, &[leader], 1);
    cluster.run_for(seconds(1));
    cluster.nodes[rolled_back].restore_image(&image, true);
    cluster.restart(rolled_back);
    cluster.heal();
    cluster.run_for(seconds(2));
    assert!(!cluster.run_until(seconds(10), |cluster| cluster.get_condition(rolled_back).has_valid_id()));
    cluster.kill(leader);
    check_recovery_is_final(&mut cluster, recovered, &[rolled_back], 5);
}

#[test]
fn lost_member_is_sealed_by_a_restarted_node_that_has_no_leader() {
    let (mut cluster, [lost, a, b, founder, restarted]) = start_cluster();
    cluster.isolate(&[founder, restarted]);
    commit_on(&mut cluster, &[lost], 1);
    [a, b].into_iter().for_each(|index| cluster.kill(index));
    recover_on(&mut cluster, founder);
    commit_on(&mut cluster, &[founder, restarted], 5);
    cluster.heal();
    cluster.isolate(&[founder]);
    cluster.restart(restarted);
    wait_until_sealed(&mut cluster, &[lost]);
    cluster.heal();
    commit_on(&mut cluster, &[founder, restarted], 1);
    check_recovery_is_final(&mut cluster, founder, &[lost], 1);
}

#[test]
fn old_side_that_was_recovered_onto_a_wiped_node_continues_if_the_operator_chooses_it() {
    let (mut cluster, nodes @ [rival, survivor, wiped]) = recover_beside_majority();
    commit_on(&mut cluster, &[survivor], 5);
    let last_seq = cluster.get_process(survivor).state.last_seq;
    wipe(&mut cluster, wiped);
    cluster.run_for(seconds(2));
    recover_on(&mut cluster, survivor);
    cluster.heal();
    wait_until_sealed(&mut cluster, &nodes);
    assert!(readmit_member(&mut cluster, rival, survivor).is_err());
    let id = start_recovery(&mut cluster, rival, &[], Some(wiped));
    assert_eq!(cluster.wait_for_admin(id), Ok(()));
    cluster.wait_until_converged();
    assert_eq!(nodes.map(|index| cluster.get_process(index).state.last_seq), [last_seq; 3]);
}
