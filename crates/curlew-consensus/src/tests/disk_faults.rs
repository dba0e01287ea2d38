//! Empty, damaged, copied and rolled-back disks, checkpoint installs, and forced recovery.

use std::time::Duration;

use bytes::Bytes;
use curlew_storage::{LogEntry, SalvagedLog, Wal, WalBatch, WalContents};
use curlew_types::{LogIndex, Term};

use super::cluster::{Cluster, Route, get_name, milliseconds, seconds};
use super::node::{Checkpoint, State, WAL_CONFIG, read_seq_range};
use super::operator::{readmit_member, run_recovery};
use crate::message::{Body, Condition, GroupMessage, JoinRequest};
use crate::{
    AdminError, CheckpointRefused, Config, Consensus, LocalCheckpoint, StartError, StoredLog, Timeouts,
};

/// Returns a cluster, with its leader first and then its followers.
pub(super) fn start_cluster<const N: usize>() -> (Cluster, [usize; N]) {
    let mut cluster = Cluster::start(N, 1);
    cluster.commit(3);
    cluster.run_for(seconds(1));
    let leader = cluster.get_leader();
    (cluster, std::array::from_fn(|offset| (leader + offset) % N))
}

pub(super) fn wipe(cluster: &mut Cluster, index: usize) {
    cluster.nodes[index].wipe();
    cluster.restart(index);
}

pub(super) fn move_to_new_disk(cluster: &mut Cluster, index: usize) {
    cluster.nodes[index].crash();
    let image = cluster.nodes[index].capture_image();
    cluster.nodes[index].restore_image(&image, false);
    cluster.restart(index);
}

pub(super) fn compact_everywhere(cluster: &mut Cluster) {
    cluster.run_for(seconds(11));
    for index in cluster.get_running() {
        cluster.write_checkpoint(index, 0);
        // A power loss could otherwise bring the compacted segments back, and a start would use them.
        cluster.nodes[index].disk.to_shared().sync_directory().unwrap();
    }
}

fn get_checkpoint(cluster: &Cluster, index: usize) -> State {
    let Checkpoint::Intact(state) = &cluster.nodes[index].checkpoint else {
        panic!("n{index} has no checkpoint")
    };
    state.clone()
}

pub(super) fn get_reason(cluster: &Cluster, index: usize) -> String {
    cluster.get_status(index).not_ready_reason.expect("the node is not ready")
}

#[test]
fn rolling_disk_replacement_keeps_the_quorum() {
    let (mut cluster, nodes) = start_cluster::<3>();
    for index in nodes.repeat(2) {
        let old_id = cluster.get_raft_id(index);
        compact_everywhere(&mut cluster);
        wipe(&mut cluster, index);
        cluster.wait_until("it is ready", |cluster| cluster.is_ready(index));
        assert_ne!(cluster.get_raft_id(index), old_id);
        // The next disk goes at the first moment that an operator could see this one ready.
        let next = (index + 1) % 3;
        wipe(&mut cluster, next);
        cluster.commit(1);
        cluster.wait_until_converged();
    }
}

#[test]
fn wiped_node_does_not_acknowledge_a_deposed_leader() {
    let (mut cluster, [deposed, wiped, other]) = start_cluster();
    let commit_index = cluster.get_status(deposed).commit_index;
    cluster.isolate(&[deposed]);
    cluster.nodes[deposed].paused_until = cluster.now + seconds(1);
    cluster.run_for(milliseconds(500));
    cluster.commit(1);
    cluster.heal();
    cluster.isolate(&[other]);
    wipe(&mut cluster, wiped);
    cluster.run_for(milliseconds(510));
    cluster.propose(deposed).expect("it does not know that it was deposed");
    cluster.run_for(seconds(10));
    assert_eq!(cluster.get_status(deposed).commit_index, commit_index);
    cluster.heal();
    cluster.wait_until_converged();
}

#[test]
fn rolled_back_node_does_not_vote_while_its_acknowledged_append_is_in_flight() {
    let (mut cluster, [leader, target, a, b, c]) = start_cluster();
    let image = cluster.nodes[target].capture_image();
    // Only the leader and the target get the entry, and only the leader sees the target's sync count.
    cluster.blocked_links.extend([a, b, c].map(|other| (target, other)));
    cluster.filter = Box::new(move |from, to, message| match message {
        Some(GroupMessage::Append { .. }) if from == leader && to != target => Route::Drop,
        _ => Route::Deliver,
    });
    let index = cluster.propose(leader).unwrap();
    cluster.run_for(milliseconds(5));
    cluster.nodes[target].restore_image(&image, true);
    cluster.blocked_links = [(target, leader), (leader, target)].into();
    cluster.restart(target);
    cluster.run_for(milliseconds(60));

    // Three peers have told the target that they lack nothing that it has. Now the append arrives.
    cluster.heal();
    cluster.isolate(&[leader, a]);
    cluster.wait_until("it commits", |cluster| cluster.get_committed_index() == index);
    cluster.run_for(seconds(2));
    assert_eq!((cluster.get_condition(target), cluster.find_leader()), (Condition::Quarantined, None));
    cluster.heal();
    cluster.wait_until_converged();
}

#[test]
fn forgotten_vote_is_void_once_the_fence_commits() {
    let (mut cluster, [leader, target, candidate, a, b]) = start_cluster();
    let image = cluster.nodes[target].capture_image();
    cluster
        .blocked_links
        .extend([leader, a, b].into_iter().flat_map(|other| [(target, other), (other, target)]));
    cluster.filter = Box::new(move |from, to, message| match message {
        Some(GroupMessage::VoteRequest { .. }) if to == a => Route::Hold,
        // A report of the fence's commit would make `a` ignore the request.
        None if to == a => Route::Drop,
        Some(_) if (from == candidate || to == candidate) && from != target && to != target => Route::Drop,
        _ => Route::Deliver,
    });
    // A handover makes a campaign that ignores the leader's lease. The target's vote arrives.
    let (term, leader_id) = (cluster.get_status(leader).term, cluster.get_raft_id(leader));
    cluster.call(candidate, |consensus, now| {
        let node = consensus.advance_time(now);
        node.group.step(leader_id, term.0, GroupMessage::TimeoutNow(Default::default()));
        node.observe_group();
    });
    cluster.run_for(milliseconds(5));
    assert_eq!(
        cluster.get_process(target).consensus.get_node().group.get_state().vote,
        cluster.get_raft_id(candidate)
    );

    cluster.nodes[candidate].paused_until = cluster.now + milliseconds(300);
    cluster.nodes[target].restore_image(&image, true);
    cluster.blocked_links = [(target, candidate), (candidate, target)].into();
    cluster.restart(target);
    cluster.run_for(milliseconds(295));
    assert_eq!(cluster.get_condition(target), Condition::Trusted);

    // With a third vote the candidate would lead, while the target helps the old leader to commit.
    cluster.filter =
        Box::new(move |from, to, _| if (from, to) == (a, leader) { Route::Drop } else { Route::Deliver });
    cluster
        .blocked_links
        .extend([leader, b].into_iter().flat_map(|other| [(candidate, other), (other, candidate)]));
    cluster.release_held_messages();
    assert!(!cluster.run_until(seconds(1), |cluster| cluster.get_status(candidate).writable.is_some()));
    assert!(cluster.get_status(a).term > term);
    cluster.heal();
    cluster.wait_until_converged();
}

#[test]
fn follower_whose_log_went_backwards_without_a_trace_is_repaired() {
    let (mut cluster, [_, target, _]) = start_cluster();
    let (image, id) = (cluster.nodes[target].capture_image(), cluster.get_raft_id(target));
    cluster.commit(10);
    // The checkpoint that it will need is older than what it has acknowledged.
    compact_everywhere(&mut cluster);
    cluster.commit(10);
    cluster.nodes[target].restore_image(&image, true);
    for process in cluster.nodes.iter_mut().filter_map(|node| node.process.as_mut()) {
        let peers = &mut process.consensus.advance_time(Duration::ZERO).context.peers;
        let mut records = peers.get_sync_records().clone();
        records.insert(id, Default::default());
        peers.set_sync_records(records);
    }
    cluster.restart(target);
    cluster.wait_until_converged();
    assert_eq!((cluster.get_raft_id(target), cluster.get_count("confirmed by a fence")), (id, 1));
}

#[test]
fn peer_that_remembers_a_higher_sync_count_exposes_an_old_disk_for_good() {
    let (mut cluster, [leader, target, lagging]) = start_cluster();
    let image = cluster.nodes[target].capture_image();
    cluster.run_for(seconds(1));
    cluster.filter = Box::new(move |_, to, message| match message {
        Some(GroupMessage::Append { .. }) if to == lagging => Route::Drop,
        _ => Route::Deliver,
    });
    cluster.commit(1);
    cluster.run_for(seconds(1));
    cluster.kill(leader);
    cluster.heal();
    cluster.nodes[target].restore_image(&image, true);
    cluster.restart(target);
    cluster.run_for(seconds(5));
    assert!(get_reason(&cluster, target).contains("its disk is old"));
    // Recording that fact was a sync, so the counts are equal now.
    cluster.restart(target);
    cluster.run_for(seconds(10));
    assert_eq!((cluster.get_condition(target), cluster.find_leader()), (Condition::Damaged, None));
    cluster.restart(leader);
    cluster.wait_until_converged();
}

#[test]
fn truncated_log_is_not_mistaken_for_a_rollback() {
    let (mut cluster, [deposed, ..]) = start_cluster::<3>();
    let id = cluster.get_raft_id(deposed);
    cluster.isolate(&[deposed]);
    (0..20).for_each(|_| _ = cluster.propose(deposed));
    cluster.run_for(seconds(1));
    cluster.heal();
    cluster.wait_until_converged();
    cluster.restart(deposed);
    cluster.wait_until_converged();
    assert_eq!(cluster.get_raft_id(deposed), id);
}

#[test]
fn work_resumes_when_any_majority_restarts() {
    let (mut cluster, nodes) = start_cluster::<5>();
    let epoch = cluster.get_epoch(0);
    nodes.iter().for_each(|&index| cluster.restart(index));
    assert!(cluster.wait_until("all are back", Cluster::is_converged) < milliseconds(500));
    nodes.iter().for_each(|&index| cluster.kill(index));
    nodes[2..].iter().for_each(|&index| cluster.restart(index));
    assert!((seconds(3)..seconds(4)).contains(&cluster.wait_until("three are back", Cluster::is_converged)));
    assert_eq!(cluster.get_epoch(nodes[2]), epoch);
}

#[test]
fn damaged_minority_repairs_itself() {
    let (mut cluster, [a, b, c, d, _]) = start_cluster();
    compact_everywhere(&mut cluster);
    cluster.commit(200);
    cluster.nodes[a].damage_log(false);
    cluster.nodes[b].damage_log(true);
    [a, b].into_iter().for_each(|index| cluster.restart(index));
    cluster.wait_until_converged();
    // Their checkpoints were intact, so the log was enough.
    assert_eq!(cluster.get_count("checkpoint installed"), 0);
    compact_everywhere(&mut cluster);
    cluster.nodes[c].checkpoint = Checkpoint::Damaged;
    cluster.nodes[d].checkpoint = Checkpoint::Absent;
    [c, d].into_iter().for_each(|index| cluster.restart(index));
    cluster.wait_until_converged();
    assert_eq!(cluster.get_count("rejoined after damage"), 4);
}

#[test]
fn stale_join_request_does_not_evict_a_newer_incarnation() {
    let (mut cluster, [leader, target, _]) = start_cluster();
    let membership = cluster.get_status(leader).membership;
    let join_index = membership.members[&get_name(target)].join_index;
    wipe(&mut cluster, target);
    cluster.wait_until_converged();
    let expected = cluster.get_status(leader).membership;
    let sender = cluster.get_process(target).consensus.get_node().context.sender;
    let body = Body::Join(JoinRequest { id: 12345, history: membership.history, join_index });
    cluster.call(leader, |consensus, now| {
        consensus.handle_message(now, &get_name(target), crate::Message { sender, body })
    });
    cluster.run_for(seconds(1));
    assert_eq!(cluster.get_status(leader).membership, expected);
}

#[test]
fn node_that_briefly_ran_on_an_empty_directory_returns_to_its_own() {
    let (mut cluster, [leader, target, _]) = start_cluster();
    let (image, id) = (cluster.nodes[target].capture_image(), cluster.get_raft_id(target));
    cluster.filter = Box::new(
        move |_, to, message| if to == target && message.is_some() { Route::Drop } else { Route::Deliver },
    );
    wipe(&mut cluster, target);
    cluster.run_for(seconds(1));
    let is_every_member_a_voter =
        |cluster: &Cluster| cluster.get_status(leader).membership.get_members().all(|member| member.is_voter);
    assert!(!is_every_member_a_voter(&cluster));
    cluster.heal();
    cluster.nodes[target].restore_image(&image, true);
    cluster.restart(target);
    cluster.wait_until("the learner is dropped", is_every_member_a_voter);
    assert_eq!(cluster.get_raft_id(target), id);
}

#[test]
fn copy_under_another_name_does_not_disturb_the_original() {
    let (mut cluster, [_, original, _]) = start_cluster();
    let (image, id) = (cluster.nodes[original].capture_image(), cluster.get_raft_id(original));
    let copy = cluster.add_node(0..3);
    cluster.nodes[copy].restore_image(&image, false);
    cluster.restart(copy);
    cluster.commit(100);
    cluster.run_for(seconds(2));
    cluster.wait_until_converged();
    assert_eq!(cluster.get_raft_id(original), id);
}

#[test]
fn start_is_refused_for_another_name_an_unknown_version_and_bad_timeouts() {
    let (mut cluster, _) = start_cluster::<3>();
    cluster.kill(0);
    let node = &cluster.nodes[0];
    let open_log = || StoredLog::split(Wal::open(node.disk.to_shared(), WAL_CONFIG).unwrap());
    let start_from = |name, timeouts, log| {
        let config = Config {
            leader_priority: 0,
            has_foreign_settings: false,
            max_cluster_version: curlew_types::ClusterVersion::LATEST,
            name: get_name(name),
            peers: node.peers.clone(),
            seed: 1,
            timeouts,
            read_seq_range,
        };
        Consensus::new(config, log, LocalCheckpoint::Absent, Duration::ZERO).err()
    };
    let start = |name, timeouts| start_from(name, timeouts, open_log().1);
    let (timeouts, bad_timeouts) = (Timeouts::default(), Timeouts::with_election_timeout(Duration::ZERO));
    assert_eq!(start(1, timeouts), Some(StartError::WrongName(get_name(0))));
    assert_eq!(start(9, timeouts), Some(StartError::NameNotInPeers(get_name(9))));
    assert_eq!(start(0, bad_timeouts), Some(StartError::InvalidTimeouts(bad_timeouts)));
    let mut wal = open_log().0.unwrap();
    wal.append(&WalBatch { state: Some(vec![99].into()), ..WalBatch::default() });
    wal.sync().unwrap();
    drop(wal);
    assert_eq!(start(0, timeouts), Some(StartError::UnknownStateVersion(99)));

    let damaged = StoredLog::Damaged {
        reason: "a checksum is wrong".into(),
        is_unreadable: false,
        salvaged: SalvagedLog { state: Some(vec![99].into()), ..SalvagedLog::default() },
    };
    assert_eq!(start_from(0, timeouts, damaged), Some(StartError::UnknownStateVersion(99)));
    let entries = vec![LogEntry { index: LogIndex(1), term: Term(1), kind: 7, data: Bytes::new() }];
    let log = StoredLog::Intact(WalContents { entries, ..WalContents::default() });
    assert_eq!(start_from(0, timeouts, log), Some(StartError::UnknownEntryKind(7)));
}

#[test]
fn one_slow_transfer_is_enough_for_a_divergent_log_under_compaction() {
    let (mut cluster, [lagging, ..]) = start_cluster::<5>();
    cluster.isolate(&[lagging]);
    (0..50).for_each(|_| _ = cluster.propose(lagging));
    cluster.run_for(seconds(1));
    cluster.commit(10);
    compact_everywhere(&mut cluster);
    cluster.transfer_duration = seconds(20);
    cluster.heal();
    for step in 0..25 {
        cluster.run_for(seconds(1));
        cluster.commit(5);
        cluster.get_others(&[lagging]).into_iter().for_each(|index| cluster.write_checkpoint(index, 0));
        if step == 10 {
            cluster.call(cluster.get_leader(), Consensus::begin_shutdown);
        }
    }
    cluster.wait_until_converged();
    assert_eq!((cluster.get_count("checkpoint fetched"), cluster.get_count("checkpoint installed")), (1, 1));
}

#[test]
fn checkpoint_is_judged_before_the_state_is_replaced_and_a_crash_then_is_no_damage() {
    let (mut cluster, [leader, lagging, _]) = start_cluster();
    let id = cluster.get_raft_id(lagging);
    cluster.kill(lagging);
    cluster.commit(5);
    cluster.write_checkpoint(leader, u64::MAX);
    let old = get_checkpoint(&cluster, leader);
    cluster.commit(5);
    compact_everywhere(&mut cluster);
    let latest = get_checkpoint(&cluster, leader);
    let mut foreign = Cluster::start(1, 2);
    foreign.commit(50);

    cluster.transfer_duration = seconds(3600);
    cluster.restart(lagging);
    cluster.wait_until("it fetches", |cluster| cluster.get_count("checkpoint fetched") == 1);
    let check = |cluster: &Cluster, state: &State| {
        cluster.get_process(lagging).consensus.check_checkpoint(&state.applied)
    };
    assert_eq!(check(&cluster, &old), Err(CheckpointRefused::TooOld { min_index: latest.applied.index }));
    assert_eq!(check(&cluster, &foreign.get_process(0).state), Err(CheckpointRefused::WrongHistory));
    assert_eq!(
        cluster.call(lagging, |consensus, _| consensus.begin_checkpoint_install(&latest.applied)),
        Some(Ok(()))
    );
    cluster.call(lagging, |consensus, _| consensus.cancel_checkpoint_install());
    assert_eq!(check(&cluster, &latest), Ok(()));

    // The manifest is committed, and the power fails before the log restarts.
    cluster.nodes[lagging].checkpoint = Checkpoint::Intact(latest.clone());
    cluster.restart(lagging);
    cluster.wait_until_converged();
    assert_eq!(
        (cluster.get_raft_id(lagging), check(&cluster, &latest)),
        (id, Err(CheckpointRefused::NotNeeded))
    );
}

#[test]
fn cluster_moved_to_new_disks_waits_for_recover_and_loses_nothing() {
    let (mut cluster, [leader, a, b, c, absent]) = start_cluster();
    let epoch = cluster.get_epoch(leader);
    compact_everywhere(&mut cluster);
    cluster.isolate(&[a, b]);
    cluster.commit(5);
    cluster.kill(absent);
    [leader, a, b].into_iter().for_each(|index| move_to_new_disk(&mut cluster, index));
    wipe(&mut cluster, c);
    cluster.heal();
    cluster.run_for(seconds(20));
    assert!(get_reason(&cluster, a).contains(&format!("no answer from n{absent}")));
    move_to_new_disk(&mut cluster, absent);
    cluster.run_for(seconds(20));
    assert!((0..5).all(|index| get_reason(&cluster, index).contains("a majority runs on copied files")));
    assert_eq!(run_recovery(&mut cluster, c, &[]), Ok(()));
    cluster.wait_until_converged();
    assert_ne!(cluster.get_epoch(leader), epoch);
    assert_eq!(["state discarded", "state replaced"].map(|path| cluster.get_count(path)), [0, 0]);

    // The files are their own now.
    let epoch = cluster.get_epoch(leader);
    (0..5).for_each(|index| cluster.restart(index));
    cluster.wait_until_converged();
    assert_eq!(cluster.get_epoch(leader), epoch);
}

#[test]
fn moved_cluster_keeps_the_removal_of_its_founder() {
    for is_acknowledged in [false, true] {
        check_move_keeps_removal(is_acknowledged);
    }
}

fn check_move_keeps_removal(is_acknowledged: bool) {
    let (mut cluster, [leader, _, _]) = start_cluster();
    // Of equal logs, the last name founds. It must not lead now, so that the removal is the only new entry.
    let removed = 2;
    if leader == removed {
        cluster.restart(leader);
        cluster.wait_until_converged();
    }
    let (leader, name) = (cluster.get_leader(), get_name(removed));
    assert_ne!(leader, removed);
    let epoch = cluster.get_epoch(leader);
    let id = cluster.start_admin(leader, |node, now, id| node.remove_member(now, id, get_name(removed)));
    // After the leader's confirmation, every node stores the removal, but none learns that it commits.
    cluster.run_for(milliseconds(10));
    cluster.blocked_links.extend(cluster.get_others(&[leader]).into_iter().map(|index| (index, leader)));
    cluster.run_for(milliseconds(80));
    if is_acknowledged {
        // Only the removed node stays unaware.
        cluster.heal();
        cluster.isolate(&[removed]);
        assert_eq!(cluster.wait_for_admin(id), Ok(()));
    }
    (0..3).for_each(|index| cluster.kill(index));
    cluster.heal();
    (0..3).for_each(|index| move_to_new_disk(&mut cluster, index));
    let is_member = |cluster: &Cluster, index| {
        cluster.get_status(index).membership.get_members().any(|member| *member.name == name)
    };
    cluster.run_for(seconds(1));
    let is_unknown = (0..3).all(|index| is_member(&cluster, index));
    assert_eq!(is_unknown, !is_acknowledged, "only an acknowledged removal is known to have committed");

    assert_eq!(run_recovery(&mut cluster, 0, &[]), Ok(()));
    cluster.run_for(seconds(20));
    assert_ne!(cluster.get_epoch(leader), epoch);
    assert!((0..2).all(|index| cluster.is_ready(index) && !is_member(&cluster, index)));
    cluster.commit(3);
}

#[test]
fn lost_majority_needs_recover_and_a_returning_node_replaces_its_state() {
    let (mut cluster, [leader, wiped, survivor]) = start_cluster();
    assert_eq!(run_recovery(&mut cluster, wiped, &[]), Err(AdminError::RecoveryNotNeeded));
    let epoch = cluster.get_epoch(leader);
    cluster.isolate(&[survivor]);
    cluster.commit(5);
    cluster.write_checkpoint(leader, 0);
    cluster.kill(leader);
    cluster.heal();
    wipe(&mut cluster, wiped);
    cluster.run_for(seconds(20));
    assert!(get_reason(&cluster, survivor).contains("curlew recover --accept-data-loss"));

    cluster.accepts_data_loss = true;
    assert_eq!(run_recovery(&mut cluster, wiped, &[leader]), Ok(()));
    cluster.commit(1);
    cluster.restart(leader);
    assert_eq!(readmit_member(&mut cluster, wiped, leader).unwrap().missing_record_count, Some(5));
    cluster.wait_until_converged();
    assert_ne!(cluster.get_epoch(leader), epoch);
    assert_eq!(cluster.get_count("state replaced"), 1);
}

#[test]
fn damaged_majority_is_reported_as_lost_data() {
    let (mut cluster, [a, b, _]) = start_cluster();
    cluster.nodes[a].damage_log(false);
    cluster.restart(a);
    wipe(&mut cluster, b);
    cluster.run_for(seconds(30));
    assert_eq!(cluster.find_leader(), None);
    assert!(get_reason(&cluster, a).contains("a majority has lost data"));
}

#[test]
fn history_whose_founder_is_lost_does_not_block_the_next_recovery() {
    let (mut cluster, [founder, empty, survivor]) = start_cluster();
    cluster.accepts_data_loss = true;
    cluster.kill(survivor);
    wipe(&mut cluster, empty);
    // Only the empty node ever hears of the new history, which even gets as far as taking writes.
    cluster.isolate(&[empty]);
    assert_eq!(run_recovery(&mut cluster, founder, &[empty, survivor]), Ok(()));
    cluster.commit(1);
    cluster.nodes[founder].sync_latency = seconds(3600);
    cluster.heal();
    cluster.run_for(seconds(1));
    cluster.nodes[founder].wipe();

    cluster.restart(survivor);
    assert_eq!(run_recovery(&mut cluster, survivor, &[founder]), Ok(()));
    cluster.commit(1);
    cluster.wait_until_converged();
}

#[test]
fn majority_of_disks_known_to_be_old_is_reported_as_lost_data() {
    let (mut cluster, [leader, a, b]) = start_cluster();
    let images = [a, b].map(|index| (index, cluster.nodes[index].capture_image()));
    cluster.commit(3);
    cluster.run_for(seconds(1));
    for (index, image) in images {
        cluster.nodes[index].restore_image(&image, false);
        cluster.restart(index);
    }
    cluster.run_for(seconds(30));
    assert!(get_reason(&cluster, leader).contains("a majority has lost data"));
}

#[test]
fn confirmed_node_does_not_vote_before_it_has_caught_up() {
    let (mut cluster, [leader, restarted, other]) = start_cluster();
    cluster.filter = Box::new(move |_, to, message| match message {
        Some(GroupMessage::Append { .. }) if to == restarted => Route::Drop,
        _ => Route::Deliver,
    });
    cluster.restart(restarted);
    cluster
        .wait_until("it is confirmed", |cluster| cluster.get_condition(restarted) == Condition::CatchingUp);
    cluster.nodes[leader].crash();
    assert!(
        cluster.wait_until("the fallback elects", |cluster| cluster.find_leader() == Some(other))
            > seconds(1)
    );
}

#[test]
fn learner_of_a_lost_history_returns_to_the_live_one() {
    let (mut cluster, [majority @ .., a, b]) = start_cluster::<5>();
    cluster.accepts_data_loss = true;
    let epoch = cluster.get_epoch(a);
    cluster.isolate(&[a, b]);
    // The learner is admitted, but gets no entry of the new history before its founder is wiped.
    cluster.filter = Box::new(move |_, to, message| match message {
        Some(GroupMessage::Append { .. }) if to == a || to == b => Route::Drop,
        _ => Route::Deliver,
    });
    assert_eq!(run_recovery(&mut cluster, a, &majority), Ok(()));
    cluster.run_for(seconds(1));
    let (founder, learner) =
        if cluster.get_process(a).consensus.get_node().leadership.is_some() { (a, b) } else { (b, a) };
    wipe(&mut cluster, founder);
    cluster.restart(learner);
    cluster.heal();
    cluster.run_for(seconds(5));
    assert!(get_reason(&cluster, learner).contains("curlew member readmit"), "{}", cluster.describe());
    readmit_member(&mut cluster, majority[0], learner).unwrap();
    cluster.commit(1);
    cluster.wait_until_converged();
    // Its state could have held entries that only the lost history committed.
    assert_eq!((cluster.get_epoch(learner), cluster.get_count("state replaced")), (epoch, 1));
}

#[test]
fn no_node_advises_a_recovery_during_init() {
    for seed in 0..10 {
        let mut cluster = Cluster::start_empty(3, seed);
        cluster.start_admin(0, crate::Consensus::initialize);
        cluster.wait_until("all nodes are ready", |cluster| {
            let reasons =
                Vec::from_iter((0..3).filter_map(|index| cluster.get_status(index).not_ready_reason));
            assert!(!reasons.iter().any(|reason| reason.contains("curlew recover")), "{reasons:?}");
            reasons.is_empty()
        });
    }
}

#[test]
fn restarted_or_wiped_node_advises_no_recovery_while_its_peers_are_up() {
    let (mut cluster, [_, follower, _]) = start_cluster();
    cluster.latency = milliseconds(20)..milliseconds(40);
    for start_node in [Cluster::restart, wipe] {
        start_node(&mut cluster, follower);
        cluster.wait_until("the node is ready", |cluster| {
            let reason = cluster.get_status(follower).not_ready_reason;
            assert!(reason.as_ref().is_none_or(|reason| !reason.contains("curlew recover")), "{reason:?}");
            reason.is_none()
        });
    }
}
