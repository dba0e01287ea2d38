//! Forced recoveries that a further fault interrupts.

use super::cluster::{Cluster, get_name, milliseconds, seconds};
use super::disk_faults::{get_reason, move_to_new_disk, start_cluster, wipe};
use super::node::Checkpoint;
use super::operator::{
    list_sealed, readmit_member, recover_as_advised, recover_on, run_recovery, start_recovery,
    wait_until_sealed,
};
use crate::AdminError;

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

    // The addressed node has sealed the others, but hears no report of their logs.
    let id = start_recovery(&mut cluster, behind, &[], None);
    wait_until_sealed(&mut cluster, &[behind]);
    cluster.blocked_links.extend(cluster.get_others(&[behind]).into_iter().map(|index| (index, behind)));
    assert!(matches!(cluster.wait_for_admin(id), Err(AdminError::TimedOut(_))));
    assert!(!cluster.is_ready(behind));
    cluster.heal();
    assert_eq!(run_recovery(&mut cluster, behind, &[]), Ok(()));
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
    assert_eq!(run_recovery(&mut cluster, lost_founder, &[founder, learner]), Ok(()));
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
    readmit_member(&mut cluster, founder, learner).unwrap();
    cluster.wait_until("the learner has an id", |cluster| cluster.get_condition(learner).has_valid_id());
    assert_eq!(cluster.get_count("state replaced"), 1);
    cluster.commit(1);
    cluster.wait_until_converged();
    assert_eq!(cluster.get_process(learner).state.hash, cluster.get_process(founder).state.hash);
}

#[test]
fn recovery_through_a_removed_node_succeeds_when_the_founder_lacks_the_removal() {
    let (mut cluster, [wiped, founder, removed]) = start_cluster();
    let image = cluster.nodes[founder].capture_image();
    let result =
        cluster.run_admin(wiped, |consensus, now, id| consensus.remove_member(now, id, get_name(removed)));
    assert_eq!(result, Ok(()));
    cluster.wait_until("the node knows of its removal", |cluster| cluster.get_status(removed).is_removed);
    let removal_index = cluster.get_status(removed).membership.position.index;
    assert_eq!(
        cluster.get_process(removed).consensus.get_node().group.get_membership().position.index,
        removal_index
    );
    let old_epoch = cluster.get_epoch(removed);

    cluster.accepts_data_loss = true;
    cluster.nodes[wiped].wipe();
    cluster.nodes[founder].restore_image(&image, false);
    [wiped, founder].into_iter().for_each(|index| cluster.restart(index));
    cluster.run_for(seconds(1));
    assert_eq!(run_recovery(&mut cluster, removed, &[]), Ok(()));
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

        let id = start_recovery(&mut cluster, behind, &[], None);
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

/// Returns five nodes, of which only the first two run. The first holds records that the second lacks.
fn lose_majority() -> (Cluster, [usize; 5], u64) {
    let (mut cluster, nodes @ [holder, behind, ..]) = start_cluster::<5>();
    cluster.isolate(&[behind]);
    cluster.commit(5);
    nodes[2..].iter().for_each(|&index| cluster.kill(index));
    cluster.run_for(seconds(5));
    cluster.heal();
    let last_seq = cluster.get_process(holder).state.last_seq;
    (cluster, nodes, last_seq)
}

/// Repeats the command if the cluster needs that, and checks that `survivors` then hold record `last_seq`.
#[track_caller]
fn check_recovery_completes(cluster: &mut Cluster, survivors: [usize; 2], last_seq: u64) {
    if !cluster.run_until(seconds(11), Cluster::is_converged) {
        assert!(
            survivors.iter().any(|&index| get_reason(cluster, index).contains("curlew recover")),
            "{}",
            cluster.describe()
        );
        assert_eq!(recover_as_advised(cluster, survivors[1]), Ok(()), "{}", cluster.describe());
    }
    cluster.wait_until_converged();
    assert_eq!(survivors.map(|index| cluster.get_process(index).state.last_seq), [last_seq; 2]);
    cluster.commit(1);
}

#[test]
fn recovery_survives_a_crash_or_a_wipe_after_each_step() {
    for (elapsed_ms, fault) in
        (0..300).step_by(3).flat_map(|elapsed_ms| (0..4).map(move |fault| (elapsed_ms, fault)))
    {
        let (mut cluster, [holder, behind, lost @ ..], last_seq) = lose_majority();
        cluster.nodes.iter_mut().for_each(|node| node.sync_latency = milliseconds(7));
        start_recovery(&mut cluster, [holder, behind][elapsed_ms as usize % 2], &lost, None);
        cluster.wait_until("a node is sealed", |cluster| !list_sealed(cluster).is_empty());
        cluster.run_for(milliseconds(elapsed_ms));
        match fault {
            0 => cluster.restart(holder),
            1 => cluster.restart(behind),
            2 => [holder, behind].into_iter().for_each(|index| cluster.restart(index)),
            _ => wipe(&mut cluster, behind),
        }
        check_recovery_completes(&mut cluster, [holder, behind], last_seq);
    }
}

#[test]
fn concurrent_commands_start_one_epoch() {
    for delay_ms in (0..2400).step_by(37) {
        let (mut cluster, [holder, behind, lost @ ..], last_seq) = lose_majority();
        let nodes = if delay_ms % 2 == 0 { [holder, behind] } else { [behind, holder] };
        let first_id = start_recovery(&mut cluster, nodes[0], &lost, None);
        cluster.run_for(milliseconds(delay_ms));
        let later_ids = nodes.map(|index| start_recovery(&mut cluster, index, &lost, None));
        let results = [first_id, later_ids[0], later_ids[1]].map(|id| cluster.wait_for_admin(id));
        assert_eq!(results.iter().filter(|result| result.is_ok()).count(), 1, "{results:?}");
        cluster.wait_until_converged();
        let state = &cluster.get_process(behind).state;
        assert_eq!((state.last_seq, state.applied.get_lineage().retired_epochs.len()), (last_seq, 1));
    }
}

#[test]
fn commands_that_share_one_member_leave_one_epoch_serving() {
    for delay_ms in (0..300).step_by(7) {
        let (mut cluster, nodes @ [a, b, shared]) = start_cluster();
        cluster.accepts_data_loss = true;
        nodes.into_iter().for_each(|index| move_to_new_disk(&mut cluster, index));
        cluster.blocked_links.extend([(a, b), (b, a)]);
        cluster.run_for(seconds(5));
        start_recovery(&mut cluster, a, &[b], None);
        cluster.run_for(milliseconds(delay_ms));
        start_recovery(&mut cluster, b, &[a], None);
        cluster.run_for(seconds(5));
        assert!(
            cluster.is_ready(shared) && cluster.is_ready(a) != cluster.is_ready(b),
            "{}",
            cluster.describe()
        );
    }
}

#[test]
fn sealed_survivor_acknowledges_nothing_with_returning_nodes() {
    for restarts_survivor in [false, true] {
        let (mut cluster, [holder, behind, lost @ ..], last_seq) = lose_majority();
        cluster.held_command_target = Some(behind);
        start_recovery(&mut cluster, holder, &lost, None);
        wait_until_sealed(&mut cluster, &[holder]);
        cluster.isolate(&[behind]);
        cluster.run_for(milliseconds(10));
        if restarts_survivor {
            cluster.restart(holder);
        }
        lost[..2].iter().for_each(|&index| cluster.restart(index));
        assert!(!cluster.run_until(seconds(20), |cluster| cluster.find_leader().is_some()));
        lost.into_iter().for_each(|index| cluster.kill(index));
        cluster.held_command_target = None;
        cluster.heal();
        check_recovery_completes(&mut cluster, [holder, behind], last_seq);
    }
}

#[test]
fn delayed_seal_stops_neither_a_later_epoch_nor_a_returned_majority() {
    for has_returned in [false, true] {
        let (mut cluster, [holder, behind, lost @ ..], _) = lose_majority();
        let epoch = cluster.get_epoch(holder);
        cluster.held_command_target = Some(behind);
        assert!(matches!(run_recovery(&mut cluster, holder, &lost), Err(AdminError::TimedOut(_))));
        cluster.held_command_target = None;
        if has_returned {
            lost.into_iter().for_each(|index| cluster.restart(index));
            cluster.run_for(seconds(3));
            // Its epoch still runs, so it replaces nothing.
            assert_eq!(readmit_member(&mut cluster, behind, holder).unwrap().kept_prefix, None);
        } else {
            assert_eq!(run_recovery(&mut cluster, holder, &lost), Ok(()));
        }
        cluster.wait_until_converged();
        cluster.release_held_messages();
        assert!(!cluster.run_until(seconds(5), |cluster| !cluster.is_converged()));
        assert_eq!(cluster.get_epoch(holder) == epoch, has_returned);
    }
}

#[test]
fn member_that_is_lost_while_the_epoch_forms_is_named_in_the_next_command() {
    let (mut cluster, [holder, behind, lost @ ..], last_seq) = lose_majority();
    start_recovery(&mut cluster, holder, &lost, None);
    cluster.wait_until("the epoch starts", |cluster| cluster.get_status(holder).membership.is_forming());
    cluster.kill(behind);
    assert!(!cluster.run_until(seconds(10), |cluster| cluster.is_ready(holder)));
    recover_on(&mut cluster, holder);
    assert_eq!(cluster.get_process(holder).state.last_seq, last_seq);
}

#[test]
fn recovery_replaces_no_log_that_it_cannot_keep() {
    let (mut cluster, [deposed, a, b]) = start_cluster();
    cluster.isolate(&[deposed]);
    (0..5).for_each(|_| _ = cluster.propose(deposed).unwrap());
    cluster.wait_until("the others elect", |cluster| {
        cluster.find_leader().is_some_and(|index| index != deposed)
    });
    cluster.commit(1);
    [a, b].into_iter().for_each(|index| move_to_new_disk(&mut cluster, index));
    cluster.nodes[deposed].can_keep_files = false;
    cluster.heal();
    assert_eq!(run_recovery(&mut cluster, a, &[]), Ok(()));
    cluster.run_for(seconds(10));
    assert!(get_reason(&cluster, deposed).contains("needs space for a copy"));
    assert_eq!(cluster.get_count("state replaced"), 0);
    cluster.nodes[deposed].can_keep_files = true;
    cluster.wait_until_converged();
}
