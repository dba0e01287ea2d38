//! Forced recoveries that a further fault interrupts.

use super::cluster::{Cluster, get_name, milliseconds, seconds};
use super::disk_faults::{get_reason, move_to_new_disk, start_cluster};
use super::histories::recover_on;
use super::node::Checkpoint;
use crate::{AdminError, Consensus};

#[test]
fn recovery_does_not_fall_back_to_an_older_log_when_members_stop_answering() {
    let (mut cluster, nodes @ [_, _, behind]) = start_cluster();
    cluster.isolate(&[behind]);
    cluster.commit(5);
    cluster.run_for(seconds(1));
    let committed_index = cluster.get_committed_index();
    nodes.into_iter().for_each(|index| move_to_new_disk(&mut cluster, index));
    cluster.heal();
    cluster.run_for(seconds(1));

    // The addressed node has asked the founder, but hears nothing of the new history.
    let id = cluster.start_admin(behind, Consensus::recover);
    cluster.run_for(milliseconds(20));
    cluster.blocked_links.extend(cluster.get_others(&[behind]).into_iter().map(|index| (index, behind)));
    assert!(matches!(cluster.wait_for_admin(id), Err(AdminError::TimedOut(_))));
    assert!(!cluster.is_ready(behind));
    cluster.heal();
    cluster.wait_until_converged();
    assert!(cluster.get_committed_index() > committed_index);
}

/// A recovery commits its founder's uncommitted entries. They still belong to the old history, at indexes where a
/// later recovery from that history has other entries.
#[test]
fn entries_that_only_a_lost_recovery_committed_are_not_kept_in_the_next() {
    let (mut cluster, [lost_founder, founder, learner]) = start_cluster();
    cluster.isolate(&[lost_founder]);
    let tail_index = (0..3).filter_map(|_| cluster.propose(lost_founder)).last().unwrap();
    cluster.run_for(seconds(2));
    cluster.commit(10);
    cluster.run_for(seconds(1));
    [founder, learner].into_iter().for_each(|index| cluster.kill(index));
    cluster.heal();

    cluster.accepts_data_loss = true;
    cluster.nodes[lost_founder].apply_latency = seconds(3600);
    assert_eq!(cluster.run_admin(lost_founder, Consensus::recover), Ok(()));
    cluster.run_for(seconds(1));
    let process = cluster.get_process(lost_founder);
    let mut state = process.state.clone();
    process
        .unapplied
        .iter()
        .take_while(|entry| entry.index <= tail_index)
        .for_each(|entry| state.apply(entry));
    assert_eq!(state.applied.index, tail_index);
    // The learner has received the founder's checkpoint from just before the founding entry.
    cluster.nodes[learner].wipe();
    cluster.nodes[learner].checkpoint = Checkpoint::Intact(state);
    cluster.nodes[lost_founder].wipe();

    cluster.restart(founder);
    recover_on(&mut cluster, founder);
    cluster.restart(learner);
    cluster.wait_until("the learner has an id", |cluster| cluster.get_condition(learner).has_valid_id());
    assert_eq!(cluster.get_count("state replaced"), 1);
    cluster.commit(1);
    cluster.wait_until_converged();
    assert_eq!(cluster.get_process(learner).state.hash, cluster.get_process(founder).state.hash);
}

/// The founder's log ends before the removal, so the removed node takes the new history for a rival.
#[test]
fn recovery_through_a_removed_node_succeeds_when_the_founder_lacks_the_removal() {
    let (mut cluster, [wiped, founder, removed]) = start_cluster();
    let image = cluster.nodes[founder].capture_image();
    let result =
        cluster.run_admin(wiped, |consensus, now, id| consensus.remove_member(now, id, get_name(removed)));
    assert_eq!(result, Ok(()));
    cluster.wait_until("the node knows of its removal", |cluster| cluster.get_status(removed).is_removed);
    let removal_index = cluster.get_status(removed).membership.position.index;
    assert_eq!(cluster.get_process(removed).consensus.membership.position.index, removal_index);
    let old_epoch = cluster.get_epoch(removed);

    cluster.accepts_data_loss = true;
    cluster.nodes[wiped].wipe();
    cluster.nodes[founder].restore_image(&image, false);
    [wiped, founder].into_iter().for_each(|index| cluster.restart(index));
    cluster.run_for(seconds(1));
    assert_eq!(cluster.run_admin(removed, Consensus::recover), Ok(()));
    cluster.wait_until_converged();
    cluster.commit(1);
    assert_ne!(cluster.get_epoch(founder), old_epoch);
    assert!(cluster.get_status(removed).is_removed);
    assert_eq!(cluster.get_epoch(removed), old_epoch);
}

#[test]
fn recovery_waits_for_links_to_reconnect_after_a_start_or_a_pause() {
    for is_paused in [false, true] {
        let (mut cluster, nodes @ [_, _, behind]) = start_cluster();
        cluster.isolate(&[behind]);
        cluster.commit(5);
        cluster.run_for(seconds(1));
        let committed_index = cluster.get_committed_index();
        nodes.into_iter().for_each(|index| move_to_new_disk(&mut cluster, index));
        cluster.run_for(if is_paused { seconds(5) } else { milliseconds(100) });

        let id = cluster.start_admin(behind, Consensus::recover);
        if is_paused {
            cluster.nodes[behind].paused_until = cluster.now + seconds(4);
            cluster.run_for(seconds(4));
        }
        // Three round trips of 1 s.
        cluster.run_for(seconds(3));
        cluster.heal();
        assert_eq!(cluster.wait_for_admin(id), Ok(()));
        cluster.wait_until_converged();
        assert!(cluster.get_committed_index() > committed_index);
    }
}

/// Returns a node whose first install of the recovered data has failed, and the founder.
fn fail_replacement() -> (Cluster, [usize; 2]) {
    let (mut cluster, [superseded, lost, founder]) = start_cluster();
    cluster.isolate(&[founder]);
    cluster.commit(5);
    [superseded, lost].into_iter().for_each(|index| cluster.kill(index));
    recover_on(&mut cluster, founder);
    cluster.heal();
    cluster.restart(superseded);
    cluster.wait_until("the node needs a replacement", |cluster| {
        cluster.get_process(superseded).consensus.find_superseded_end().is_some()
    });
    cluster.call(superseded, |consensus, _| consensus.cancel_checkpoint_install());
    (cluster, [superseded, founder])
}

#[test]
fn status_names_a_failed_replacement_of_superseded_data() {
    let (mut cluster, [superseded, _]) = fail_replacement();
    assert!(get_reason(&cluster, superseded).contains("needs space for a copy"));
    cluster.wait_until("the next attempt succeeds", |cluster| cluster.is_ready(superseded));
}

#[test]
fn status_forgets_a_failed_replacement_after_another_recovery() {
    let (mut cluster, [superseded, founder]) = fail_replacement();
    cluster.transfer_duration = seconds(30);
    cluster.nodes[superseded].paused_until = cluster.now + seconds(10);
    move_to_new_disk(&mut cluster, founder);
    recover_on(&mut cluster, founder);
    cluster.run_for(seconds(10));
    assert!(get_reason(&cluster, superseded).contains("fetching a checkpoint"));
}
