//! A recovery is final: the old side stops at first contact, and moves only on an operator's command.

use super::administration::{add_member, remove_member};
use super::cluster::{Cluster, get_name, milliseconds, seconds};
use super::disk_faults::{compact_everywhere, get_reason, move_to_new_disk, start_cluster, wipe};
use super::operator::{
    list_sealed, readmit_member, recover_on, run_recovery, start_recovery, wait_until_sealed,
};
use crate::AdminError;

pub(super) fn commit_on(cluster: &mut Cluster, side: &[usize], entry_count: usize) {
    let find_leader = |cluster: &Cluster| {
        side.iter()
            .copied()
            .find(|&index| cluster.is_ready(index) && cluster.get_status(index).writable.is_some())
    };
    cluster.wait_until("the side has a leader", |cluster| find_leader(cluster).is_some());
    let leader = find_leader(cluster).unwrap();
    if let Some(last_index) = (0..entry_count).map(|_| cluster.propose(leader).unwrap()).max() {
        cluster.wait_until("the entries commit", |cluster| {
            cluster.get_status(leader).commit_index >= last_index
        });
    }
    cluster.run_for(milliseconds(100));
}

/// Cuts off a follower and recovers it alone, beside a working majority. Returns it first.
pub(super) fn recover_beside_majority<const N: usize>() -> (Cluster, [usize; N]) {
    let (mut cluster, mut nodes) = start_cluster::<N>();
    nodes.rotate_right(1);
    cluster.isolate(&nodes[..1]);
    recover_on(&mut cluster, nodes[0]);
    (cluster, nodes)
}

/// Heals the network, and checks that `old_side` stops with its data while `recovered` keeps serving its own. Then
/// readmits `old_side`, which holds `missing_count` records that `recovered` lacks.
#[track_caller]
pub(super) fn check_recovery_is_final(
    cluster: &mut Cluster,
    recovered: usize,
    old_side: &[usize],
    missing_count: u64,
) {
    cluster.wait_until("the recovered node is ready", |cluster| cluster.is_ready(recovered));
    cluster.run_for(milliseconds(10));
    let state = cluster.get_process(recovered).state.clone();
    cluster.heal();
    let is_sealed = |cluster: &Cluster| old_side.iter().all(|index| list_sealed(cluster).contains(index));
    assert!(cluster.run_until(milliseconds(300), is_sealed), "{}", cluster.describe());
    assert!(!cluster.run_until(seconds(5), |cluster| !is_sealed(cluster) || !cluster.is_ready(recovered)));
    assert_eq!((&cluster.get_process(recovered).state, cluster.get_count("state replaced")), (&state, 0));
    for &index in old_side {
        assert!(get_reason(cluster, index).contains(&format!("`curlew member readmit n{index}`")));
        let report = readmit_member(cluster, recovered, index).unwrap();
        assert_eq!((report.kept_prefix.is_some(), report.missing_record_count), (true, Some(missing_count)));
    }
    cluster.wait_until_converged();
    assert!(old_side.iter().all(|&index| cluster.get_epoch(index) == state.applied.get_epoch()));
}

/// Each combination used to decide differently which side wins.
#[test]
fn recovery_is_final_whichever_side_writes_restarts_or_is_recovered_again() {
    for combination in 0..64 {
        let [is_stopped, has_old_writes, has_new_writes, restarts_old, restarts_new, recovers_again] =
            std::array::from_fn(|bit| combination >> bit & 1 == 1);
        let (mut cluster, [a, b, recovered]) = start_cluster();
        cluster.isolate(&[recovered]);
        commit_on(&mut cluster, &[a, b], 2);
        [a, b].into_iter().filter(|_| is_stopped).for_each(|index| cluster.kill(index));
        recover_on(&mut cluster, recovered);
        [a, b].into_iter().filter(|_| is_stopped).for_each(|index| cluster.restart(index));
        let old_write_count = if has_old_writes { 5 } else { 0 };
        commit_on(&mut cluster, &[a, b], old_write_count);
        commit_on(&mut cluster, &[recovered], if has_new_writes { 20 } else { 0 });
        [a, b].into_iter().filter(|_| restarts_old).for_each(|index| cluster.restart(index));
        if recovers_again {
            move_to_new_disk(&mut cluster, recovered);
            recover_on(&mut cluster, recovered);
        }
        if restarts_new {
            cluster.restart(recovered);
        }
        check_recovery_is_final(&mut cluster, recovered, &[a, b], 2 + old_write_count as u64);
    }
}

#[test]
fn recovery_that_has_sealed_a_serving_majority_restarts_without_an_operator() {
    let (mut cluster, [recovered, a, b]) = recover_beside_majority();
    commit_on(&mut cluster, &[a, b], 5);
    cluster.heal();
    wait_until_sealed(&mut cluster, &[a, b]);
    cluster.restart(recovered);
    check_recovery_is_final(&mut cluster, recovered, &[a, b], 5);
}

#[test]
fn recovery_keeps_the_pending_entries_that_a_running_majority_has_replaced() {
    let (mut cluster, [recovered, a, b]) = start_cluster();
    cluster.isolate(&[recovered]);
    let pending_index = (0..10).map(|_| cluster.propose(recovered).unwrap()).max().unwrap();
    recover_on(&mut cluster, recovered);
    assert!(cluster.get_status(recovered).commit_index > pending_index);
    commit_on(&mut cluster, &[a, b], 3);
    check_recovery_is_final(&mut cluster, recovered, &[a, b], 3);
}

#[test]
fn entry_that_was_pending_on_lost_nodes_and_commits_later_is_reported() {
    let (mut cluster, [leader, follower, recovered]) = start_cluster();
    cluster.isolate(&[recovered]);
    cluster.kill(follower);
    cluster.propose(leader).unwrap();
    recover_on(&mut cluster, recovered);
    cluster.restart(follower);
    commit_on(&mut cluster, &[leader, follower], 0);
    check_recovery_is_final(&mut cluster, recovered, &[leader, follower], 1);
}

#[test]
fn recovery_on_a_node_that_missed_its_removal_is_final() {
    let (mut cluster, [a, b, removed]) = start_cluster();
    cluster.isolate(&[removed]);
    assert_eq!(remove_member(&mut cluster, a, removed), Ok(()));
    recover_on(&mut cluster, removed);
    commit_on(&mut cluster, &[a, b], 4);
    check_recovery_is_final(&mut cluster, removed, &[a, b], 4);
}

#[test]
fn missing_records_are_counted_after_compaction() {
    let (mut cluster, [recovered, a, b]) = recover_beside_majority();
    commit_on(&mut cluster, &[a, b], 7);
    compact_everywhere(&mut cluster);
    commit_on(&mut cluster, &[a, b], 1);
    check_recovery_is_final(&mut cluster, recovered, &[a, b], 8);
}

#[test]
fn missing_records_are_not_counted_once_compaction_hides_replaced_entries() {
    let (mut cluster, [recovered, a, b]) = start_cluster();
    cluster.isolate(&[recovered]);
    for _ in 0..10 {
        cluster.propose(recovered).unwrap();
    }
    recover_on(&mut cluster, recovered);
    commit_on(&mut cluster, &[a, b], 10);
    compact_everywhere(&mut cluster);
    commit_on(&mut cluster, &[a, b], 1);
    cluster.heal();
    wait_until_sealed(&mut cluster, &[a, b]);
    assert_eq!(readmit_member(&mut cluster, recovered, a).unwrap().missing_record_count, None);
}

#[test]
fn missing_records_are_not_counted_if_a_later_term_may_have_replaced_a_recovered_tail() {
    let (mut cluster, [abandoned, a, b]) = start_cluster();
    cluster.isolate(&[abandoned]);
    for _ in 0..10 {
        cluster.propose(abandoned).unwrap();
    }
    recover_on(&mut cluster, abandoned);
    commit_on(&mut cluster, &[abandoned], 1);
    commit_on(&mut cluster, &[a, b], 10);
    cluster.heal();
    wait_until_sealed(&mut cluster, &[a, b]);
    cluster.isolate(&[abandoned]);
    recover_on(&mut cluster, a);
    cluster.heal();
    wait_until_sealed(&mut cluster, &[abandoned]);
    assert_eq!(readmit_member(&mut cluster, a, abandoned).unwrap().missing_record_count, None);
}

#[test]
fn missing_records_are_not_counted_if_the_previous_epoch_may_have_replaced_an_abandoned_tail() {
    let (mut cluster, [founder, learner, majority @ ..]) = start_cluster::<5>();
    let epoch = cluster.get_epoch(founder);
    cluster.isolate(&[founder, learner]);
    for _ in 0..10 {
        cluster.propose(founder).unwrap();
    }
    commit_on(&mut cluster, &majority, 10);
    cluster.run_for(seconds(3));
    cluster.accepts_data_loss = true;
    start_recovery(&mut cluster, founder, &majority, Some(founder));
    cluster.wait_until("the epoch starts", |cluster| cluster.get_epoch(founder) != epoch);
    cluster.kill(learner);
    cluster.heal();
    cluster.run_for(seconds(3));
    assert_eq!(readmit_member(&mut cluster, majority[0], founder).unwrap().missing_record_count, None);
}

#[test]
fn member_whose_removal_the_recovery_lost_is_sealed_and_can_be_readmitted() {
    let (mut cluster, [recovered, a, b]) = recover_beside_majority();
    assert_eq!(remove_member(&mut cluster, a, recovered), Ok(()));
    assert_eq!(remove_member(&mut cluster, a, b), Ok(()));
    cluster.wait_until("the node knows of its removal", |cluster| cluster.get_status(b).is_removed);
    check_recovery_is_final(&mut cluster, recovered, &[a, b], 0);
}

#[test]
fn readmission_that_took_effect_is_not_reported_as_refused() {
    let (mut cluster, [_, a, b]) = recover_beside_majority();
    cluster.heal();
    wait_until_sealed(&mut cluster, &[a, b]);
    cluster.nodes[a].sync_latency = milliseconds(10);
    let id = cluster.start_admin(b, |consensus, now, id| consensus.readmit_member(now, id, get_name(a)));
    cluster.wait_until("the node has its permission", |cluster| list_sealed(cluster) == [b]);
    cluster.isolate(&[b]);
    cluster.wait_until("the node has rejoined", |cluster| cluster.is_ready(a));
    cluster.restart(a);
    cluster.heal();
    assert_eq!(cluster.wait_for_admin(id), Err(AdminError::RecoveryInterrupted(get_name(a))));
}

#[test]
fn acknowledged_recovery_survives_a_crash_of_its_node() {
    let (mut cluster, [a, b, recovered]) = start_cluster();
    cluster.isolate(&[recovered]);
    (cluster.accepts_data_loss, cluster.nodes[recovered].sync_latency) = (true, milliseconds(300));
    assert_eq!(run_recovery(&mut cluster, recovered, &[a, b]), Ok(()));
    cluster.restart(recovered);
    cluster.wait_until("the new epoch is ready", |cluster| cluster.is_ready(recovered));
}

#[test]
fn recovery_stays_final_while_the_next_one_cannot_form() {
    let (mut cluster, [old_side @ .., recovered, wiped]) = start_cluster::<5>();
    cluster.isolate(&[recovered, wiped]);
    recover_on(&mut cluster, recovered);
    commit_on(&mut cluster, &[recovered, wiped], 3);
    let last_seq = cluster.get_process(recovered).state.last_seq;
    wipe(&mut cluster, wiped);
    cluster.nodes[wiped].sync_latency = seconds(5);
    cluster.run_for(seconds(2));
    assert_eq!(run_recovery(&mut cluster, recovered, &old_side), Ok(()));
    cluster.kill(wiped);
    assert!(cluster.get_status(recovered).membership.is_forming());

    cluster.heal();
    wait_until_sealed(&mut cluster, &old_side);
    assert_eq!(
        readmit_member(&mut cluster, recovered, recovered),
        Err(AdminError::NotSealed(get_name(recovered)))
    );
    recover_on(&mut cluster, recovered);
    assert_eq!(cluster.get_process(recovered).state.last_seq, last_seq);
}

#[test]
fn recovery_that_fails_after_sealing_is_not_reported_as_refused() {
    let (mut cluster, [a, b, removed]) = start_cluster();
    cluster.isolate(&[removed]);
    assert_eq!(remove_member(&mut cluster, a, removed), Ok(()));
    cluster.nodes[removed].sync_latency = milliseconds(500);
    let id = start_recovery(&mut cluster, removed, &[a, b], None);
    wait_until_sealed(&mut cluster, &[removed]);
    cluster.heal();
    assert_eq!(cluster.wait_for_admin(id), Err(AdminError::RecoveryInterrupted(get_name(removed))));
}

#[test]
fn sealed_majority_cannot_recover_around_a_recovered_node_that_it_has_removed() {
    let (mut cluster, [recovered, a, b]) = recover_beside_majority();
    assert_eq!(remove_member(&mut cluster, a, recovered), Ok(()));
    cluster.heal();
    wait_until_sealed(&mut cluster, &[a, b]);
    assert_eq!(run_recovery(&mut cluster, a, &[]), Err(AdminError::RecoveryNotNeeded));
    cluster.kill(recovered);
    [a, b].into_iter().for_each(|index| cluster.restart(index));
    let message = run_recovery(&mut cluster, a, &[]).unwrap_err().to_string();
    assert!(message.contains(&format!("--lost n{recovered}`")), "{message}");
    cluster.restart(recovered);
    check_recovery_is_final(&mut cluster, recovered, &[a, b], 0);
}

#[test]
fn recovery_retires_no_epoch_that_only_an_empty_node_knows_without_asking_its_members() {
    let (mut cluster, [recovered, old, wiped]) = recover_beside_majority();
    assert_eq!(remove_member(&mut cluster, old, recovered), Ok(()));
    cluster.heal();
    cluster.isolate(&[old]);
    // The stalled disk keeps the wiped node from joining the recovered epoch.
    cluster.nodes[recovered].sync_latency = seconds(5);
    wipe(&mut cluster, wiped);
    cluster.run_for(milliseconds(500));
    cluster.kill(recovered);
    cluster.heal();
    assert!(run_recovery(&mut cluster, old, &[]).is_err());
    let message = run_recovery(&mut cluster, old, &[]).unwrap_err().to_string();
    assert!(message.contains(&format!("--lost n{recovered}`")), "{message}");
}

#[test]
fn seal_is_passed_on_and_survives_restarts_without_the_recovered_side() {
    let (mut cluster, [recovered, old_side @ ..]) = recover_beside_majority::<5>();
    cluster.blocked_links.retain(|&(from, to)| from != old_side[3] && to != old_side[3]);
    wait_until_sealed(&mut cluster, &old_side);
    cluster.run_for(milliseconds(10));
    cluster.kill(recovered);
    old_side.into_iter().for_each(|index| cluster.restart(index));
    assert!(!cluster.run_until(seconds(20), |cluster| list_sealed(cluster).len() < 4));
}

#[test]
fn wiped_lost_member_rejoins_by_itself_beside_a_sealed_one() {
    let (mut cluster, [recovered, wiped, sealed]) = recover_beside_majority();
    cluster.heal();
    wait_until_sealed(&mut cluster, &[wiped, sealed]);
    wipe(&mut cluster, wiped);
    cluster.wait_until("the wiped node votes", |cluster| cluster.is_ready(wiped));
    assert_eq!(
        (cluster.get_epoch(wiped), list_sealed(&cluster)),
        (cluster.get_epoch(recovered), vec![sealed])
    );
}

#[test]
fn two_recoveries_of_one_parent_both_stop_until_one_is_chosen() {
    for chosen in 0..2 {
        let mut cluster = Cluster::start(3, 1);
        cluster.kill(2);
        cluster.isolate(&[0]);
        for index in 0..2 {
            recover_on(&mut cluster, index);
            commit_on(&mut cluster, &[index], 3 + 5 * index);
        }
        let (epochs, expected) =
            ([0, 1].map(|index| cluster.get_epoch(index)), cluster.get_process(chosen).state.clone());
        cluster.heal();
        cluster.restart(2);
        wait_until_sealed(&mut cluster, &[0, 1, 2]);
        assert!(matches!(run_recovery(&mut cluster, 2, &[]), Err(AdminError::EpochsDiverged(_))));

        let id = start_recovery(&mut cluster, 2, &[], Some(chosen));
        assert_eq!(cluster.wait_for_admin(id), Ok(()));
        cluster.wait_until_converged();
        for index in 0..3 {
            let state = &cluster.get_process(index).state;
            assert_eq!(state.last_seq, expected.last_seq);
            assert!(epochs.iter().all(|epoch| state.applied.get_lineage().retired_epochs.contains(epoch)));
            assert_eq!(state.applied.membership.count_lossy_recoveries(), 1);
        }
    }
}

#[test]
fn majority_that_a_mistaken_recovery_stopped_is_recovered_without_loss() {
    let (mut cluster, [mistaken, a, b]) = recover_beside_majority();
    commit_on(&mut cluster, &[a, b], 5);
    let last_seq = cluster.get_process(a).state.last_seq;
    cluster.heal();
    wait_until_sealed(&mut cluster, &[a, b]);
    assert_eq!(run_recovery(&mut cluster, a, &[]), Err(AdminError::RecoveryNotNeeded));
    cluster.kill(mistaken);
    recover_on(&mut cluster, a);
    // The mistaken epoch has advanced its serial keys once.
    assert_eq!(cluster.get_status(a).membership.count_lossy_recoveries(), 2);
    cluster.restart(mistaken);
    check_recovery_is_final(&mut cluster, a, &[mistaken], 0);
    assert_eq!(cluster.get_process(mistaken).state.last_seq, last_seq);
}

#[test]
fn recovery_on_the_old_side_asks_the_members_that_only_the_new_epoch_has() {
    let (mut cluster, [recovered, a, b]) = recover_beside_majority();
    for index in [a, b] {
        assert_eq!(remove_member(&mut cluster, recovered, index), Ok(()));
        let added = cluster.add_node(recovered..recovered + 1);
        assert_eq!(add_member(&mut cluster, recovered, added), Ok(()));
        cluster.wait_until("the added node votes", |cluster| cluster.is_ready(added));
    }
    cluster.heal();
    wait_until_sealed(&mut cluster, &[a, b]);
    assert_eq!(run_recovery(&mut cluster, a, &[]), Err(AdminError::RecoveryNotNeeded));

    assert!(get_reason(&cluster, a).contains("after `curlew member add`"));
    assert_eq!(add_member(&mut cluster, recovered, a), Ok(()));
    readmit_member(&mut cluster, recovered, a).unwrap();
    cluster.wait_until("the removed node votes again", |cluster| cluster.is_ready(a));
}

#[test]
fn recovery_that_abandons_a_wiped_epoch_counts_as_lossy() {
    let (mut cluster, [wiped, a, b]) = recover_beside_majority();
    cluster.heal();
    wait_until_sealed(&mut cluster, &[a, b]);
    wipe(&mut cluster, wiped);
    recover_on(&mut cluster, a);
    assert_eq!(cluster.get_status(a).membership.count_lossy_recoveries(), 2);
}

#[test]
fn recovered_node_of_another_cluster_seals_nothing() {
    let mut other = Cluster::start(3, 2);
    other.isolate(&[0]);
    recover_on(&mut other, 0);
    let mut cluster = Cluster::start(3, 1);
    cluster.accepts_data_loss = true;
    cluster.nodes[0].restore_image(&other.nodes[0].capture_image(), false);
    cluster.restart(0);
    assert!(!cluster.run_until(seconds(10), |cluster| !list_sealed(cluster).is_empty()));
    cluster.commit(1);
}

#[test]
fn refused_recovery_changes_nothing() {
    let (mut cluster, [slow, a, b, c, d]) = start_cluster();
    let epoch = cluster.get_epoch(a);
    [c, d].into_iter().for_each(|index| cluster.kill(index));
    // The survivor with the newest log is slow, and must not be dropped for that.
    cluster.isolate(&[slow]);
    for lost in [&[][..], &[c, d]] {
        let mut silent = [slow, c, d].map(get_name);
        silent.sort();
        let message = run_recovery(&mut cluster, a, lost).unwrap_err().to_string();
        assert!(
            message.contains(&format!("`curlew recover --accept-data-loss --lost {}`", silent.join(","))),
            "{message}"
        );
    }
    assert_eq!(
        run_recovery(&mut cluster, a, &[slow, b, c, d]),
        Err(AdminError::LostMemberAnswers(get_name(b)))
    );
    assert_eq!(run_recovery(&mut cluster, a, &[slow, c, d, 9]), Err(AdminError::UnknownMember(get_name(9))));
    let id = start_recovery(&mut cluster, a, &[slow, c, d], Some(c));
    assert_eq!(cluster.wait_for_admin(id), Err(AdminError::NoSourceLog(get_name(c))));
    assert_eq!(list_sealed(&cluster), [0; 0]);
    cluster.heal();
    assert_eq!(run_recovery(&mut cluster, a, &[c, d]), Err(AdminError::RecoveryNotNeeded));
    cluster.commit(1);
    cluster.wait_until_converged();
    assert_eq!(cluster.get_epoch(a), epoch);
}

#[test]
fn readmission_is_refused_for_a_node_that_is_unknown_unsealed_or_silent() {
    let (mut cluster, [recovered, a, _]) = recover_beside_majority();
    assert_eq!(readmit_member(&mut cluster, recovered, 9), Err(AdminError::UnknownMember(get_name(9))));
    assert_eq!(
        readmit_member(&mut cluster, recovered, recovered),
        Err(AdminError::NotSealed(get_name(recovered)))
    );
    assert_eq!(readmit_member(&mut cluster, recovered, a), Err(AdminError::MemberSilent(get_name(a))));
}

#[test]
fn readmission_on_a_full_disk_leaves_the_node_sealed_with_its_data() {
    let (mut cluster, [recovered, a, b]) = recover_beside_majority();
    commit_on(&mut cluster, &[a, b], 5);
    cluster.heal();
    wait_until_sealed(&mut cluster, &[a, b]);
    cluster.nodes[a].can_keep_files = false;
    assert_eq!(readmit_member(&mut cluster, recovered, a), Err(AdminError::DiskFull(get_name(a))));
    cluster.nodes[a].can_keep_files = true;
    check_recovery_is_final(&mut cluster, recovered, &[a, b], 5);
}

#[test]
fn acknowledged_readmission_survives_a_crash_at_any_moment() {
    for elapsed_ms in (0..400).step_by(4) {
        let (mut cluster, [recovered, a, b]) = recover_beside_majority();
        commit_on(&mut cluster, &[a, b], 5);
        cluster.heal();
        wait_until_sealed(&mut cluster, &[a, b]);
        cluster.nodes[a].sync_latency = milliseconds(10);
        // The command may go to the sealed node itself.
        readmit_member(&mut cluster, a, a).unwrap();
        cluster.run_for(milliseconds(elapsed_ms));
        cluster.restart(a);
        cluster.wait_until("the node rejoins", |cluster| cluster.is_ready(a));
        assert_eq!(cluster.get_epoch(a), cluster.get_epoch(recovered));
    }
}

#[test]
fn recovered_node_repairs_a_damaged_log_without_an_operator() {
    let (mut cluster, nodes @ [a, ..]) = start_cluster::<3>();
    compact_everywhere(&mut cluster);
    nodes.into_iter().for_each(|index| move_to_new_disk(&mut cluster, index));
    let id = cluster
        .start_admin(a, |consensus, now, id| consensus.recover(now, id, Vec::new(), None, false, true));
    assert_eq!(cluster.wait_for_admin(id), Ok(()));
    cluster.wait_until_converged();
    assert_eq!(cluster.get_status(a).membership.count_lossy_recoveries(), 0);
    cluster.run_for(seconds(1));
    cluster.nodes[a].damage_log(true);
    cluster.restart(a);
    cluster.wait_until_converged();
}
