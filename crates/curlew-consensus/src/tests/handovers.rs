//! Handovers that should not happen, or whose successor does not campaign or win at once.

use std::cell::Cell;
use std::time::Duration;

use super::cluster::{Cluster, LinkFault, Route, get_name, milliseconds, seconds};
use super::disk_faults::start_cluster;
use super::placement::transfer_leadership;
use crate::message::GroupMessage;
use crate::{AdminError, Consensus};

#[test]
fn successor_that_missed_the_request_to_campaign_is_asked_again() {
    let (mut cluster, [leader, _, _]) = start_cluster();
    let has_dropped = Cell::new(false);
    cluster.filter = Box::new(move |_, _, message| match message {
        Some(GroupMessage::TimeoutNow(_)) if !has_dropped.replace(true) => Route::Drop,
        _ => Route::Deliver,
    });
    cluster.call(leader, Consensus::begin_shutdown);
    let delay = cluster.wait_until("another node leads", |cluster| {
        cluster.find_leader().is_some_and(|successor| successor != leader)
    });
    assert!(delay < milliseconds(50), "no node took writes for {delay:?}");
}

/// Proposes an entry every 20 ms for `duration`, and returns how many terms began meanwhile.
fn count_terms_under_load(cluster: &mut Cluster, observer: usize, duration: Duration) -> u64 {
    let first_term = cluster.get_status(observer).term.0;
    cluster.run_load_until(duration, |_| false);
    cluster.get_status(observer).term.0 - first_term
}

fn delay_outgoing_links(cluster: &mut Cluster, from: usize) {
    let fault = LinkFault::Delay(milliseconds(80));
    cluster.link_faults.extend(cluster.get_others(&[from]).into_iter().map(|to| ((from, to), fault)));
}

#[test]
fn slow_leader_does_not_hand_over_to_a_quorum_with_a_voter_that_is_catching_up() {
    let (mut cluster, [leader, follower, restarted]) = start_cluster();
    cluster.kill(restarted);
    delay_outgoing_links(&mut cluster, leader);
    assert_eq!(count_terms_under_load(&mut cluster, follower, seconds(5)), 0);
    cluster.filter = Box::new(move |_, to, message| match message {
        Some(GroupMessage::Append { .. }) if to == restarted => Route::Drop,
        _ => Route::Deliver,
    });
    cluster.restart(restarted);
    assert_eq!(count_terms_under_load(&mut cluster, follower, seconds(20)), 0);
}

#[test]
fn slow_leader_whose_successors_lose_their_elections_backs_off() {
    let (mut cluster, [leader, follower, _]) = start_cluster();
    cluster.filter = Box::new(move |from, _, message| match message {
        Some(GroupMessage::VoteRequest { .. }) if from != leader => Route::Drop,
        _ => Route::Deliver,
    });
    delay_outgoing_links(&mut cluster, leader);
    // Each of the two attempts takes the successor's term, and the next one of the leader.
    let term_count = count_terms_under_load(&mut cluster, follower, seconds(60));
    assert!((2..=4).contains(&term_count), "{term_count} terms");
}

const PREFERRED_NODE: usize = 2;

/// Returns a cluster that [`PREFERRED_NODE`] leads because of its priority.
fn start_cluster_with_priority() -> Cluster {
    let mut cluster = Cluster::start(3, 1);
    cluster.nodes[PREFERRED_NODE].leader_priority = 1;
    cluster.restart(PREFERRED_NODE);
    cluster.run_for(seconds(15));
    assert_eq!(cluster.get_leader(), PREFERRED_NODE);
    cluster
}

fn is_preferred_node_leading(cluster: &Cluster) -> bool {
    cluster.find_leader() == Some(PREFERRED_NODE)
}

#[test]
fn failed_link_between_two_followers_leaves_every_node_ready() {
    let (mut cluster, [leader, near, distant]) = start_cluster();
    cluster.make_node_distant(distant);
    cluster.run_for(seconds(20));
    assert!(cluster.get_leader() == leader && cluster.is_converged());
    cluster.blocked_links.extend([(near, distant), (distant, near)]);
    cluster.run_for(seconds(20));
    assert!(cluster.is_ready(leader) && cluster.is_ready(near));
    assert!(cluster.is_ready(distant), "the new leader cannot reach the distant voter");
}

#[test]
fn leader_that_handed_over_for_a_stalled_disk_does_not_return_by_priority_within_30_s() {
    let mut cluster = start_cluster_with_priority();
    cluster.nodes[PREFERRED_NODE].sync_latency = milliseconds(1500);
    let has_other_leader =
        |cluster: &Cluster| cluster.find_leader().is_some_and(|leader| leader != PREFERRED_NODE);
    assert!(cluster.run_load_until(seconds(10), has_other_leader));
    cluster.nodes[PREFERRED_NODE].sync_latency = milliseconds(1);
    let has_returned = cluster.run_load_until(seconds(30), is_preferred_node_leading);
    assert!(!has_returned, "a stalled leader returns without backoff");
}

#[test]
fn transfer_to_the_current_leader_outranks_a_priority_for_another_minute() {
    let mut cluster = start_cluster_with_priority();
    assert_eq!(transfer_leadership(&mut cluster, 0, 1), Ok(()));
    assert!(!cluster.run_until(seconds(50), is_preferred_node_leading));
    assert_eq!(transfer_leadership(&mut cluster, 0, 1), Ok(()));
    let has_moved = cluster.run_until(seconds(59), is_preferred_node_leading);
    assert!(!has_moved, "a transfer to the current leader has no effect");
}

#[test]
fn priority_moves_the_leadership_only_to_a_voter_that_reaches_the_replica() {
    let mut cluster = start_cluster_with_priority();
    let replica = cluster.add_ready_replica();
    assert_eq!(transfer_leadership(&mut cluster, 0, 1), Ok(()));
    cluster.blocked_links.extend([(PREFERRED_NODE, replica), (replica, PREFERRED_NODE)]);
    assert!(!cluster.run_until(seconds(80), is_preferred_node_leading));
    cluster.heal();
    assert!(cluster.run_until(seconds(10), is_preferred_node_leading));
}

#[test]
fn transfer_succeeds_and_nodes_stay_ready_when_syncs_take_500_ms() {
    for (node_count, sync_ms) in [(5, 500), (3, 500), (5, 200), (3, 300), (5, 450)] {
        for seed in 0..9 {
            let mut cluster = Cluster::start(node_count, seed);
            let leader = cluster.get_leader();
            let (successor, term) = ((leader + 1) % node_count, cluster.get_status(leader).term);
            // Unequal latencies vary which voter has the last entry first.
            for (index, node) in cluster.nodes.iter_mut().enumerate() {
                node.sync_latency = milliseconds(sync_ms - seed * index as u64);
            }
            let fast_indexes = match seed {
                6 => vec![successor],
                7 => vec![(successor + 1) % node_count],
                8 => cluster.get_others(&[successor]),
                _ => Vec::new(),
            };
            fast_indexes.into_iter().for_each(|index| cluster.nodes[index].sync_latency = milliseconds(1));
            assert!(!cluster.run_load_until(milliseconds(5_000 + seed * 100), Cluster::has_unready_node));
            let id = cluster.start_admin(leader, |consensus, now, id| {
                consensus.transfer_leadership(now, id, get_name(successor))
            });
            let was_interrupted = cluster.run_load_until(seconds(12), Cluster::has_unready_node);
            assert_eq!(
                (cluster.wait_for_admin(id), was_interrupted, cluster.get_status(successor).term.0),
                (Ok(()), false, term.0 + 1),
                "node_count {node_count}, sync_ms {sync_ms}, seed {seed}"
            );
        }
    }
}

#[test]
fn nodes_stay_ready_when_a_stopping_leader_hands_over_on_slow_disks() {
    let (mut cluster, [leader, ..]) = start_cluster::<5>();
    cluster.nodes.iter_mut().for_each(|node| node.sync_latency = milliseconds(400));
    assert!(!cluster.run_load_until(seconds(5), Cluster::has_unready_node));
    cluster.call(leader, Consensus::begin_shutdown);
    assert!(!cluster.run_load_until(seconds(5), Cluster::has_unready_node));
    assert_ne!(cluster.get_leader(), leader);
}

#[test]
fn nodes_stay_ready_while_a_successors_first_entry_is_in_transit() {
    let (mut cluster, [leader, successor, _]) = start_cluster();
    cluster.filter = Box::new(move |from, _, message| match message {
        Some(GroupMessage::Append { .. }) if from == successor => Route::Hold,
        _ => Route::Deliver,
    });
    cluster.start_admin(leader, |consensus, now, id| {
        consensus.transfer_leadership(now, id, get_name(successor))
    });
    assert!(!cluster.run_until(seconds(3), Cluster::has_unready_node));
    assert_eq!(cluster.get_leader(), successor);
}

#[test]
fn successor_does_not_lead_before_its_own_vote_is_durable() {
    let (mut cluster, [leader, successor, voter]) = start_cluster();
    let term = cluster.get_status(leader).term;
    cluster.nodes[successor].sync_latency = milliseconds(80);
    cluster.start_admin(leader, |consensus, now, id| {
        consensus.transfer_leadership(now, id, get_name(successor))
    });
    cluster.wait_until("the successor campaigns", |cluster| cluster.get_status(successor).term > term);
    assert!(!cluster.run_until(milliseconds(75), |cluster| cluster.get_status(successor).writable.is_some()));
    assert!(cluster.get_status(voter).term > term);
    assert!(cluster.run_until(milliseconds(10), |cluster| cluster.find_leader() == Some(successor)));
}

#[test]
fn replica_that_reaches_every_follower_but_not_the_leader_serves() {
    let (mut cluster, [leader, ..]) = start_cluster::<3>();
    let replica = cluster.add_ready_replica();
    cluster.blocked_links.extend([(leader, replica), (replica, leader)]);
    cluster.run_for(seconds(20));
    assert!(cluster.is_ready(replica));
}

#[test]
fn leadership_leaves_a_failed_link_once_and_does_not_return_by_priority() {
    let mut cluster = start_cluster_with_priority();
    cluster.blocked_links.extend([(PREFERRED_NODE, 0), (0, PREFERRED_NODE)]);
    assert_eq!(count_terms_under_load(&mut cluster, 1, seconds(14)), 0);
    assert_eq!(count_terms_under_load(&mut cluster, 1, seconds(100)), 1);
    assert!(!cluster.has_unready_node());
}

#[test]
fn leadership_stays_if_no_voter_reaches_more_members() {
    let (mut cluster, [leader, first, second, third, fourth]) = start_cluster::<5>();
    cluster.kill(fourth);
    for (from, to) in [(leader, first), (second, third)] {
        cluster.blocked_links.extend([(from, to), (to, from)]);
    }
    assert_eq!(count_terms_under_load(&mut cluster, second, seconds(60)), 0);
}

#[test]
fn leadership_does_not_move_to_a_slow_voter_that_reaches_more_members() {
    let faults = [
        LinkFault::MaxMessageBytes(1400),
        LinkFault::Delay(milliseconds(100)),
        LinkFault::Delay(milliseconds(1200)),
    ];
    for (fault, has_load) in faults.into_iter().flat_map(|fault| [(fault, false), (fault, true)]) {
        let (mut cluster, [leader, follower, slow]) = start_cluster();
        let replica = cluster.add_ready_replica();
        cluster.link_faults.extend([leader, follower].map(|to| ((slow, to), fault)));
        cluster.run_for(seconds(10));
        for voter in [leader, follower] {
            cluster.blocked_links.extend([(voter, replica), (replica, voter)]);
        }
        let has_moved = |cluster: &Cluster| cluster.find_leader() != Some(leader);
        match has_load {
            true => assert!(!cluster.run_load_until(seconds(40), has_moved)),
            false => assert!(!cluster.run_until(seconds(40), has_moved)),
        }
    }
}

#[test]
fn leader_with_a_faulty_link_hands_over_although_it_alone_reaches_a_member() {
    for fault in [LinkFault::MaxMessageBytes(1400), LinkFault::Delay(milliseconds(300))] {
        let (mut cluster, [leader, first, second]) = start_cluster();
        let replica = cluster.add_ready_replica();
        for voter in [first, second] {
            cluster.blocked_links.extend([(voter, replica), (replica, voter)]);
        }
        cluster.run_for(seconds(5));
        cluster.link_faults.extend([first, second].map(|from| ((from, leader), fault)));
        let has_moved = |cluster: &Cluster| cluster.find_leader().is_some_and(|new| new != leader);
        assert!(cluster.run_load_until(seconds(5), has_moved));
        assert!(!cluster.run_load_until(seconds(90), |cluster| cluster.find_leader() == Some(leader)));
    }
}

#[test]
fn brief_delays_do_not_postpone_the_handover_to_a_voter_that_reaches_more_members() {
    let (mut cluster, [leader, follower, successor]) = start_cluster();
    let replica = cluster.add_ready_replica();
    for voter in [leader, follower] {
        cluster.blocked_links.extend([(voter, replica), (replica, voter)]);
    }
    for _ in 0..7 {
        cluster
            .link_faults
            .extend([leader, follower].map(|to| ((successor, to), LinkFault::Delay(milliseconds(30)))));
        cluster.run_load_until(milliseconds(400), |_| false);
        cluster.link_faults.clear();
        cluster.run_load_until(milliseconds(2600), |_| false);
    }
    assert!(cluster.get_leader() == successor && cluster.is_ready(replica));
}

#[test]
fn idle_leader_that_loses_large_incoming_packets_hands_over() {
    let (mut cluster, [leader, first, second]) = start_cluster();
    cluster.run_for(seconds(3));
    cluster
        .link_faults
        .extend([first, second].map(|from| ((from, leader), LinkFault::MaxMessageBytes(1400))));
    assert!(cluster.run_until(seconds(4), |cluster| cluster.find_leader().is_some_and(|new| new != leader)));
    let successor = cluster.get_leader();
    assert!(!cluster.run_until(seconds(120), |cluster| cluster.find_leader() != Some(successor)));
}

#[test]
fn idle_leader_stays_while_a_follower_or_every_node_loses_large_packets() {
    for is_every_node_faulty in [false, true] {
        let (mut cluster, [leader, first, second]) = start_cluster();
        cluster.run_for(seconds(3));
        let links = [(leader, first), (second, first), (leader, second)];
        let faults = links.map(|link| (link, LinkFault::MaxMessageBytes(1400)));
        cluster.link_faults.extend(faults.into_iter().take(2 + usize::from(is_every_node_faulty)));
        assert!(!cluster.run_until(seconds(60), |cluster| cluster.find_leader() != Some(leader)));
    }
}

#[test]
fn transfer_through_a_removed_node_is_refused_so_that_another_node_gets_it() {
    let (mut cluster, [leader, successor, _, removed]) = start_cluster::<4>();
    let result =
        cluster.run_admin(leader, |consensus, now, id| consensus.remove_member(now, id, get_name(removed)));
    assert_eq!(result, Ok(()));
    cluster.run_for(seconds(6));
    let result = transfer_leadership(&mut cluster, removed, successor);
    assert!(matches!(result, Err(AdminError::NoLeader(_))), "{result:?}");
    assert_eq!(cluster.get_leader(), leader);
}
