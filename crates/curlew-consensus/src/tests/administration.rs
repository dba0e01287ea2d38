//! `init`, membership changes, and nodes that belong elsewhere.

use curlew_protocol::link::Role;
use curlew_types::{ClusterVersion, Term};

use super::cluster::{Cluster, Route, get_name, milliseconds, seconds};
use super::node::Node;
use super::operator::{run_recovery, start_recovery};
use crate::message::Condition;
use crate::{AdminError, Consensus};

pub(super) fn add_member(cluster: &mut Cluster, via: usize, index: usize) -> Result<(), AdminError> {
    cluster.run_admin(via, |consensus, now, id| {
        consensus.add_member(now, id, get_name(index), format!("host{index}"))
    })
}

pub(super) fn remove_member(cluster: &mut Cluster, via: usize, index: usize) -> Result<(), AdminError> {
    cluster.run_admin(via, |consensus, now, id| consensus.remove_member(now, id, get_name(index)))
}

#[test]
fn empty_nodes_create_nothing_by_themselves() {
    let mut cluster = Cluster::start_empty(3, 1);
    cluster.run_for(seconds(10));
    assert!((0..3).all(|index| cluster.get_status(index).role == Role::Uninitialized));
}

#[test]
fn concurrent_and_repeated_init_creates_one_cluster() {
    let mut cluster = Cluster::start_empty(5, 1);
    let ids: Vec<_> = (0..5).map(|index| cluster.start_admin(index, Consensus::initialize)).collect();
    assert!(cluster.wait_until("it is ready", Cluster::is_converged) < milliseconds(300));
    assert!(ids.into_iter().all(|id| cluster.wait_for_admin(id).is_ok()));
    assert!(matches!(cluster.run_admin(2, Consensus::initialize), Err(AdminError::AlreadyInitialized(_))));
}

#[test]
fn init_survives_a_power_loss_at_any_moment() {
    for elapsed_ms in 0..150 {
        let mut cluster = Cluster::start_empty(3, elapsed_ms);
        cluster.start_admin(1, Consensus::initialize);
        cluster.run_for(milliseconds(elapsed_ms));
        (0..3)
            .filter(|index| elapsed_ms % 4 == 3 || elapsed_ms % 4 == *index as u64)
            .for_each(|index| cluster.restart(index));
        let result = cluster.run_admin(2, Consensus::initialize);
        assert!(matches!(result, Ok(()) | Err(AdminError::AlreadyInitialized(_))), "{result:?}");
        cluster.commit(1);
        cluster.wait_until_converged();
    }
}

#[test]
fn new_cluster_takes_no_write_until_every_node_votes() {
    let mut cluster = Cluster::start_empty(3, 1);
    cluster.filter =
        Box::new(|_, to, message| if to == 2 && message.is_some() { Route::Drop } else { Route::Deliver });
    cluster.start_admin(0, Consensus::initialize);
    cluster.run_for(seconds(3));
    assert_eq!((cluster.get_status(0).role, cluster.find_leader()), (Role::Leader, None));
    cluster.heal();
    cluster.wait_until_converged();
}

#[test]
fn init_needs_every_peer_and_one_peer_list() {
    let mut cluster = Cluster::start_empty(3, 1);
    cluster.kill(2);
    assert_eq!(
        cluster.run_admin(0, Consensus::initialize),
        Err(AdminError::TimedOut("no answer from n2".into()))
    );
    cluster.nodes[2].peers.remove("n0");
    cluster.restart(2);
    assert_eq!(cluster.run_admin(0, Consensus::initialize), Err(AdminError::PeerListMismatch(get_name(2))));
    assert!((0..3).all(|index| cluster.get_condition(index) == Condition::Empty));
}

#[test]
fn init_creates_no_second_cluster_over_wiped_nodes() {
    let mut cluster = Cluster::start(3, 1);
    for index in [0, 1] {
        cluster.nodes[index].wipe();
        cluster.restart(index);
    }
    assert_eq!(cluster.run_admin(0, Consensus::initialize), Err(AdminError::AlreadyInitialized(get_name(2))));
    cluster.nodes[2].damage_log(false);
    cluster.restart(2);
    assert_eq!(cluster.run_admin(0, Consensus::initialize), Err(AdminError::AlreadyInitialized(get_name(2))));
}

#[test]
fn node_of_another_cluster_is_ignored_and_keeps_its_data() {
    let mut other = Cluster::start(3, 2);
    other.commit(20);
    other.wait_until("the entries are durable", |other| {
        other.get_status(1).durable_index == other.get_committed_index()
    });
    other.write_checkpoint(1, 0);
    let mut cluster = Cluster::start(3, 1);
    let image = other.nodes[1].capture_image();
    cluster.nodes[1].restore_image(&image, true);
    cluster.restart(1);
    cluster.nodes[1].apply_latency = seconds(3600);
    cluster.commit(3);
    cluster.run_for(seconds(10));
    assert_eq!(cluster.get_condition(1), Condition::Quarantined);
    assert_eq!(cluster.get_epoch(1), other.get_epoch(1));
}

#[test]
fn new_node_waits_for_add_member_and_then_votes() {
    let mut cluster = Cluster::start(3, 1);
    // It is told of one follower only.
    let follower = (cluster.get_leader() + 1) % 3;
    let index = cluster.add_node(follower..follower + 1);
    cluster.run_for(seconds(2));
    assert_eq!(cluster.get_status(index).not_ready_reason.unwrap(), "waiting for `curlew member add`");
    assert_eq!(add_member(&mut cluster, follower, index), Ok(()));
    cluster.wait_until("it is ready", |cluster| cluster.is_ready(index));
    assert_eq!(add_member(&mut cluster, follower, index), Ok(()));
    let mut add_at = |name: usize, address: &str| {
        cluster
            .run_admin(0, |consensus, now, id| consensus.add_member(now, id, get_name(name), address.into()))
    };
    assert_eq!(add_at(index, "elsewhere"), Err(AdminError::NameTaken(get_name(index))));
    assert_eq!(add_at(9, ""), Err(AdminError::InvalidMember));
}

#[test]
fn removed_leader_hands_over_and_stays_out_even_when_wiped() {
    let mut cluster = Cluster::start(3, 1);
    let leader = cluster.get_leader();
    assert_eq!(remove_member(&mut cluster, leader, leader), Ok(()));
    cluster.wait_until("it knows", |cluster| cluster.get_status(leader).is_removed);
    cluster.commit(1);
    cluster.nodes[leader].wipe();
    cluster.restart(leader);
    cluster.run_for(seconds(5));
    assert_eq!(
        cluster.get_status(leader).not_ready_reason.unwrap(),
        "this node was removed from the cluster"
    );
    assert_eq!(add_member(&mut cluster, leader, leader), Ok(()));
    cluster.wait_until("it is ready again", |cluster| cluster.is_ready(leader));
}

#[test]
fn node_that_missed_its_removal_is_not_ready_once_it_is_added_again() {
    let mut cluster = Cluster::start(3, 1);
    let leader = cluster.get_leader();
    let follower = (leader + 1) % 3;
    cluster.isolate(&[follower]);
    assert_eq!(remove_member(&mut cluster, leader, follower), Ok(()));
    assert!(cluster.is_ready(follower));
    assert_eq!(add_member(&mut cluster, leader, follower), Ok(()));
    assert!(!cluster.is_ready(follower));
    cluster.heal();
    cluster.wait_until("it is ready again", |cluster| cluster.is_ready(follower));
}

#[test]
fn removal_that_would_stop_the_cluster_is_refused() {
    let mut cluster = Cluster::start(3, 1);
    let leader = cluster.get_leader();
    let (dead, alive) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.kill(dead);
    cluster.run_for(seconds(1));
    assert_eq!(
        remove_member(&mut cluster, alive, alive),
        Err(AdminError::WouldLoseMajority(get_name(alive)))
    );
    assert_eq!(remove_member(&mut cluster, alive, 7), Err(AdminError::UnknownMember(get_name(7))));
    assert_eq!(remove_member(&mut cluster, alive, dead), Ok(()));
    assert_eq!(remove_member(&mut cluster, alive, alive), Ok(()));
    assert_eq!(
        remove_member(&mut cluster, leader, leader),
        Err(AdminError::WouldLoseMajority(get_name(leader)))
    );
    cluster.commit(1);
}

#[test]
fn isolated_leader_told_to_remove_its_peers_commits_nothing() {
    for node_count in [2, 3, 5] {
        let mut cluster = Cluster::start(node_count, 1);
        let leader = cluster.get_leader();
        let commit_index = cluster.get_status(leader).commit_index;
        cluster.isolate(&[leader]);
        let start_removal = |peer| {
            cluster.start_admin(leader, |consensus, now, id| consensus.remove_member(now, id, get_name(peer)))
        };
        let ids: Vec<_> = (0..node_count).filter(|peer| *peer != leader).map(start_removal).collect();
        cluster.run_for(milliseconds(10));
        cluster.propose(leader).unwrap();
        assert!(ids.into_iter().all(|id| matches!(cluster.wait_for_admin(id), Err(AdminError::TimedOut(_)))));
        assert_eq!(cluster.get_status(leader).commit_index, commit_index);
        cluster.heal();
        cluster.commit(1);
        cluster.wait_until_converged();
    }
}

#[test]
fn acknowledged_removal_survives_a_power_loss_of_an_idle_cluster() {
    for node_count in [2, 4] {
        for seed in 0..20 {
            let mut cluster = Cluster::start(node_count, seed);
            let leader = cluster.get_leader();
            let removed = (leader + 1) % node_count;
            cluster.nodes.iter_mut().for_each(|node| node.sync_latency = milliseconds(20));
            assert_eq!(remove_member(&mut cluster, leader, removed), Ok(()));
            cluster.nodes.iter_mut().for_each(Node::crash);
            // Only a majority of the new configuration returns, without the leader if there is one.
            let absent = if node_count == 2 { vec![removed] } else { vec![removed, leader] };
            cluster.get_others(&absent).into_iter().for_each(|index| cluster.restart(index));
            cluster.commit(1);
        }
    }
}

#[test]
fn repetition_of_a_refused_removal_does_not_run_once_the_majority_returns() {
    let mut cluster = Cluster::start(3, 1);
    let leader = cluster.get_leader();
    let (dead, alive) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.kill(dead);
    cluster.run_for(seconds(1));
    cluster.filter = Box::new(move |from, to, message| match message {
        None if (from, to) == (leader, alive) => Route::Hold,
        _ => Route::Deliver,
    });
    let id =
        cluster.start_admin(alive, |consensus, now, id| consensus.remove_member(now, id, get_name(alive)));
    cluster.run_for(milliseconds(500));
    cluster.restart(dead);
    cluster.run_for(seconds(3));
    cluster.release_held_messages();
    assert_eq!(cluster.wait_for_admin(id), Err(AdminError::WouldLoseMajority(get_name(alive))));
    assert_eq!(cluster.get_status(leader).membership.members.len(), 3);
}

#[test]
fn refusal_is_uncertain_if_an_earlier_leader_may_still_get_the_request() {
    let mut cluster = Cluster::start(3, 1);
    let leader = cluster.get_leader();
    let follower = (leader + 1) % 3;
    cluster.isolate(&[leader]);
    let result = remove_member(&mut cluster, follower, follower);
    assert!(
        matches!(&result, Err(AdminError::TimedOut(cause)) if cause.contains("no reachable majority")),
        "{result:?}"
    );
}

#[test]
fn removal_just_after_a_crash_is_refused() {
    let mut cluster = Cluster::start(3, 1);
    let leader = cluster.get_leader();
    let (dead, alive) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.nodes[dead].crash();
    assert_eq!(
        remove_member(&mut cluster, leader, alive),
        Err(AdminError::WouldLoseMajority(get_name(alive)))
    );
    cluster.commit(1);
}

#[test]
fn removal_does_not_count_on_a_voter_that_cannot_write() {
    let mut cluster = Cluster::start(3, 1);
    let leader = cluster.get_leader();
    let (stalled, alive) = ((leader + 1) % 3, (leader + 2) % 3);
    cluster.nodes[stalled].sync_latency = seconds(3600);
    assert!(remove_member(&mut cluster, leader, alive).is_err());
    cluster.commit(1);
}

/// Returns a cluster that grew from `first_count` to `2 * first_count + 1` nodes. The first nodes keep their `--peers`.
fn start_grown_cluster(first_count: usize) -> Cluster {
    let mut cluster = Cluster::start(first_count, 1);
    for _ in 0..=first_count {
        let index = cluster.add_node(0..first_count);
        assert_eq!(add_member(&mut cluster, 0, index), Ok(()));
        cluster.wait_until_converged();
    }
    cluster.commit(3);
    cluster
}

#[test]
fn init_at_the_start_of_a_wiped_first_node_finds_the_members_outside_its_peers() {
    let mut cluster = start_grown_cluster(1);
    cluster.kill(0);
    cluster.nodes[0].wipe();
    cluster.commit(1);
    cluster.wait_until_converged();
    cluster.restart(0);
    assert!(matches!(cluster.run_admin(0, Consensus::initialize), Err(AdminError::AlreadyInitialized(_))));
    cluster.wait_until_converged();
    assert_eq!(cluster.get_epoch(0), cluster.get_epoch(1));
}

#[test]
fn init_is_refused_while_members_outside_its_peers_hold_or_may_hold_data() {
    let mut cluster = start_grown_cluster(2);
    (0..3).for_each(|index| cluster.kill(index));
    for index in [0, 1] {
        cluster.nodes[index].wipe();
        cluster.restart(index);
    }
    cluster.run_for(seconds(2));
    assert_eq!(cluster.run_admin(0, Consensus::initialize), Err(AdminError::AlreadyInitialized(get_name(3))));
    (3..5).for_each(|index| cluster.kill(index));
    assert_eq!(
        cluster.run_admin(0, Consensus::initialize),
        Err(AdminError::TimedOut("no answer from n2, n3, n4".into()))
    );
}

#[test]
fn recovery_does_not_wait_for_a_node_of_another_cluster() {
    let other = Cluster::start(3, 2);
    let mut cluster = Cluster::start(3, 1);
    cluster.accepts_data_loss = true;
    cluster.kill(1);
    cluster.nodes[2].restore_image(&other.nodes[2].capture_image(), true);
    cluster.restart(2);
    cluster.run_for(seconds(2));
    for (index, foreign_name) in [(0, "n2"), (2, "n0")] {
        let reason = cluster.get_status(index).not_ready_reason.unwrap();
        assert!(reason.contains(&format!("another cluster's data is on {foreign_name}")), "{reason}");
    }
    assert_eq!(run_recovery(&mut cluster, 0, &[1, 2]), Ok(()));
    cluster.commit(1);
}

#[test]
fn only_one_of_concurrent_restores_and_an_init_founds() {
    for seed in 0..20 {
        let mut cluster = Cluster::start_empty(3, seed);
        if seed % 2 == 0 {
            cluster.start_admin(0, Consensus::initialize);
        }
        let (mut pending, mut founder_count) = (vec![1, 2], 0);
        while !pending.is_empty() {
            pending.retain(|&index| {
                let result =
                    cluster.call(index, |consensus, now| consensus.begin_restore(now, Term(1))).unwrap();
                founder_count += usize::from(result.is_ok());
                result == Err(AdminError::Discovering)
            });
            cluster.run_for(milliseconds(1));
        }
        cluster.run_for(seconds(2));
        founder_count += usize::from(cluster.get_condition(0) != Condition::Empty);
        assert_eq!(founder_count, 1);
    }
}

#[test]
fn empty_nodes_forget_a_cluster_whose_members_are_all_empty() {
    let mut cluster = Cluster::start(3, 1);
    for index in [0, 1, 2] {
        cluster.nodes[index].wipe();
        // Without a majority, the wiped nodes hear of the cluster but cannot rejoin it.
        if index == 0 {
            cluster.nodes[1].crash();
        }
        cluster.restart(index);
        cluster.run_for(seconds(2));
    }
    assert!((0..3).all(|index| cluster.get_status(index).role == Role::Uninitialized));
}

#[test]
fn recovery_is_neither_advised_nor_allowed_while_members_run_another_release() {
    let mut cluster = Cluster::start(3, 1);
    cluster.isolate(&[0]);
    cluster.run_for(seconds(2));
    let id = start_recovery(&mut cluster, 0, &[1, 2], None);
    for _ in 0..12 {
        cluster.call(0, |consensus, now| consensus.handle_incompatible_peer(now, get_name(1)));
        cluster.run_for(milliseconds(250));
    }
    let error = AdminError::OtherRelease("n1".into());
    assert_eq!(cluster.get_status(0).not_ready_reason, Some(error.to_string()));
    assert_eq!(cluster.wait_for_admin(id), Err(error));
    cluster.run_for(seconds(2));
    assert!(cluster.get_status(0).not_ready_reason.unwrap().contains("curlew recover"));
}

#[test]
fn older_release_votes_only_while_it_supports_the_cluster_version() {
    for version in [ClusterVersion::FIRST, ClusterVersion::SECOND] {
        let mut cluster = Cluster::start(3, 1);
        (0..3)
            .for_each(|index| _ = cluster.call(index, |consensus, _| consensus.set_cluster_version(version)));
        let added = cluster.add_node(0..3);
        cluster.nodes[added].max_cluster_version = ClusterVersion::FIRST;
        cluster.restart(added);
        assert_eq!(add_member(&mut cluster, 0, added), Ok(()));
        let is_voter = cluster.run_until(seconds(5), |cluster| cluster.is_ready(added));
        assert_eq!(is_voter, version == ClusterVersion::FIRST);
        cluster.nodes[added].max_cluster_version = ClusterVersion::SECOND;
        cluster.restart(added);
        cluster.wait_until_converged();
    }
}
