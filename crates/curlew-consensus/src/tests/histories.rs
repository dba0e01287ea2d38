//! Old copies that must start no epoch, and the choice of the log that starts one.

use curlew_types::LogIndex;

use super::administration::add_member;
use super::cluster::{Cluster, Route, get_name, milliseconds, seconds};
use super::damaged_logs::corrupt_proposal;
use super::disk_faults::{get_reason, move_to_new_disk, start_cluster};
use super::node::{Checkpoint, Image};
use super::operator::{readmit_member, recover_on, run_recovery, start_recovery};
use crate::message::{Condition, GroupMessage};
use crate::{AdminError, Consensus};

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
    for elapsed_ms in 0..80 {
        let (mut cluster, nodes) = start_cluster::<3>();
        nodes.into_iter().for_each(|index| move_to_new_disk(&mut cluster, index));
        cluster.run_for(seconds(1));
        start_recovery(&mut cluster, 2, &[], None);
        cluster.run_for(milliseconds(elapsed_ms * 3));
        (0..2).for_each(|index| cluster.kill(index));
        // Files that were not adopted yet are still copies at the next start.
        move_to_new_disk(&mut cluster, 2);
        assert!(!cluster.run_until(seconds(10), |cluster| cluster.find_leader().is_some()));
    }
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
        readmit_member(&mut cluster, founder, leader).unwrap();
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

/// Commits writes and loses a majority. Returns the two stopped survivors, of which the first holds those writes and the
/// second a later term's empty entry, and the index of the last write.
fn lose_majority_beside_empty_entry() -> (Cluster, [usize; 2], LogIndex) {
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
    (cluster, [holder, second_leader], write_index)
}

#[test]
fn recovery_names_damaged_writes_beside_a_later_leaders_empty_entry() {
    let (mut cluster, survivors @ [holder, second_leader], _) = lose_majority_beside_empty_entry();
    corrupt_proposal(&cluster, holder, 2);
    survivors.into_iter().for_each(|index| cluster.restart(index));
    cluster.accepts_data_loss = true;
    let majority = cluster.get_others(&survivors);
    let result = run_recovery(&mut cluster, second_leader, &majority);
    assert!(matches!(result, Err(AdminError::DamagedLogIsNewer { .. })), "{result:?}");
}

#[test]
fn recovery_prefers_writes_to_a_later_leaders_empty_entry() {
    let (mut cluster, [holder, second_leader], write_index) = lose_majority_beside_empty_entry();
    let majority = cluster.get_others(&[holder, second_leader]);
    // The harness compares the new epoch's entries with the committed ones.
    [holder, second_leader].into_iter().for_each(|index| cluster.restart(index));
    cluster.hashes.retain(|(_, index), _| *index <= write_index);
    assert_eq!(run_recovery(&mut cluster, second_leader, &majority), Ok(()));
    cluster.wait_until_converged();
    assert!(cluster.get_status(second_leader).commit_index > write_index);
}

#[test]
fn node_does_not_reuse_an_id_that_another_history_has_admitted() {
    for founds_history in [false, true] {
        let mut cluster = Cluster::start(3, 1);
        cluster.commit(3);
        (0..3).for_each(|index| cluster.kill(index));
        for index in 0..2 {
            cluster.restart(index);
            recover_on(&mut cluster, index);
            cluster.commit(5);
            cluster.kill(0);
        }
        cluster.nodes[2].wipe();
        if founds_history {
            cluster.nodes[2].checkpoint = Checkpoint::Intact(cluster.get_process(1).state.clone());
        }
        cluster.nodes[1].sync_latency = milliseconds(20);
        cluster.restart(2);
        let find_admitted_id = |cluster: &Cluster| {
            cluster.get_process(1).consensus.get_node().group.get_log_end_membership().members[&get_name(2)]
                .learner_id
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
