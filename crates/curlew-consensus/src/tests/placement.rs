//! Where the leadership goes when paths differ, and when it must stay.

use std::time::Duration;

use curlew_types::Term;

use super::cluster::{Cluster, LinkFault, get_name, milliseconds, seconds};
use crate::AdminError;

/// The region of each of five nodes, and the round trips between the regions. The second region is central.
const REGIONS: [usize; 5] = [0, 0, 1, 1, 2];
const ROUND_TRIPS_MS: [[u64; 3]; 3] = [[0, 20, 70], [20, 0, 30], [70, 30, 0]];

/// Proposes an entry every 2 ms for `duration`, and returns the longest time without a commit.
fn run_load(cluster: &mut Cluster, duration: Duration) -> Duration {
    let (deadline, mut committed_at, mut max_stall) = (cluster.now + duration, cluster.now, Duration::ZERO);
    while cluster.now < deadline {
        let committed_index = cluster.get_committed_index();
        if let Some(leader) = cluster.find_leader() {
            cluster.propose(leader);
        }
        cluster.run_for(milliseconds(2));
        max_stall = max_stall.max(cluster.now - committed_at);
        if cluster.get_committed_index() > committed_index {
            committed_at = cluster.now;
        }
    }
    max_stall
}

fn get_term(cluster: &Cluster) -> Term {
    cluster.get_status(cluster.get_leader()).term
}

fn inject_egress_fault(cluster: &mut Cluster, index: usize, fault: LinkFault) {
    cluster.link_faults.extend((0..cluster.nodes.len()).map(|other| ((index, other), fault)));
}

fn set_priority(cluster: &mut Cluster, index: usize, priority: u32) {
    cluster.nodes[index].leader_priority = priority;
    cluster.restart(index);
}

pub(super) fn transfer_leadership(cluster: &mut Cluster, via: usize, index: usize) -> Result<(), AdminError> {
    cluster.run_admin(via, |consensus, now, id| consensus.transfer_leadership(now, id, get_name(index)))
}

fn start_regions(seed: u64) -> Cluster {
    let mut cluster = Cluster::start(5, seed);
    for (from, to) in (0..25).map(|pair| (pair / 5, pair % 5)) {
        let delay = milliseconds(ROUND_TRIPS_MS[REGIONS[from]][REGIONS[to]] / 2);
        cluster.link_faults.insert((from, to), LinkFault::Delay(delay));
    }
    cluster
}

const FAULTS: [LinkFault; 5] = [
    LinkFault::Delay(milliseconds(50)),
    LinkFault::Delay(milliseconds(200)),
    LinkFault::Timeouts(0.005),
    LinkFault::BytesPerSecond(30_000.0),
    LinkFault::MaxMessageBytes(600),
];

#[test]
fn slow_leader_hands_over_within_two_seconds_and_is_retried_ever_more_rarely() {
    for (seed, fault) in (0..).zip(FAULTS.repeat(2)) {
        let mut cluster = Cluster::start([3, 5][seed as usize % 2], seed);
        set_priority(&mut cluster, 1, 10);
        cluster.run_for(seconds(15));
        run_load(&mut cluster, seconds(1));
        assert_eq!(cluster.get_leader(), 1);
        inject_egress_fault(&mut cluster, 1, fault);
        let stall = run_load(&mut cluster, seconds(2));
        assert!(cluster.get_leader() != 1 && stall < milliseconds(800), "{fault:?}: a stall of {stall:?}");
        let term = get_term(&cluster);
        run_load(&mut cluster, seconds(35));
        assert_eq!(get_term(&cluster), term, "{fault:?}");
        // Without load, a narrow or lossy link can measure as fast. The second retry is 80 s after the first.
        run_load(&mut cluster, seconds(75));
        assert!(get_term(&cluster).0 <= term.0 + 2, "{fault:?}, from term {term}: {}", cluster.describe());
    }
}

/// Runs load for `duration` while the nodes lose the packets that they send on the paths `(from, to)`.
fn run_lossy_load(cluster: &mut Cluster, paths: &[(usize, usize)], duration: Duration) {
    for _ in 0..duration.as_millis() / 200 {
        for &(from, to) in paths {
            cluster.call(from, |consensus, _| consensus.record_loss_delay(&get_name(to), milliseconds(30)));
        }
        run_load(cluster, milliseconds(200));
    }
}

#[test]
fn packet_loss_in_either_direction_moves_the_leadership_only_from_the_lossy_node() {
    for (seed, is_ingress) in [(1, false), (2, true)] {
        let mut cluster = Cluster::start(5, seed);
        let (leader, term) = (cluster.get_leader(), get_term(&cluster));
        for lossy in [(leader + 1) % 5, leader] {
            let others = (0..5).filter(|other| *other != lossy);
            let paths =
                Vec::from_iter(others.map(|other| if is_ingress { (other, lossy) } else { (lossy, other) }));
            run_lossy_load(&mut cluster, &paths, seconds(2));
            for index in 0..5 {
                let delay = cluster.call(index, |consensus, _| consensus.compute_loss_delay());
                assert_eq!(delay, Some(milliseconds(if index == lossy { 30 } else { 0 })), "node {index}");
            }
            assert_eq!(get_term(&cluster).0, term.0 + u64::from(lossy == leader));
        }
    }
}

#[test]
fn successive_slow_leaders_are_each_replaced_at_once() {
    let mut cluster = Cluster::start(5, 1);
    for _ in 0..4 {
        let leader = cluster.get_leader();
        cluster.link_faults.clear();
        inject_egress_fault(&mut cluster, leader, FAULTS[0]);
        run_load(&mut cluster, seconds(2));
        assert_ne!(cluster.get_leader(), leader);
        run_load(&mut cluster, seconds(3));
    }
}

#[test]
fn slow_followers_cause_no_handover() {
    for (seed, fault) in (0..).zip(FAULTS) {
        let mut cluster = Cluster::start(5, seed);
        let (leader, term) = (cluster.get_leader(), get_term(&cluster));
        for offset in [1, 2] {
            inject_egress_fault(&mut cluster, (leader + offset) % 5, fault);
            run_load(&mut cluster, seconds(10));
        }
        assert_eq!(get_term(&cluster), term, "{fault:?}");
    }
}

#[test]
fn equally_slow_machines_cause_at_most_three_handovers_in_ten_minutes() {
    for fault in [FAULTS[0], LinkFault::BytesPerSecond(40_000.0)] {
        let mut cluster = Cluster::start(3, 1);
        (0..3).for_each(|index| inject_egress_fault(&mut cluster, index, fault));
        let term = get_term(&cluster);
        // The callers keep 50 entries in flight, which fill each leader's narrow links.
        for _ in 0..30_000 {
            let max_index = cluster.get_committed_index().0 + 50;
            while cluster
                .find_leader()
                .and_then(|leader| cluster.propose(leader))
                .is_some_and(|at| at.0 < max_index)
            {}
            cluster.run_for(milliseconds(20));
        }
        assert!(get_term(&cluster).0 <= term.0 + 3, "{fault:?}: {}", cluster.describe());
    }
}

#[test]
fn central_region_leads_whatever_the_priorities() {
    for first_leader in [0, 4] {
        let mut cluster = start_regions(1);
        set_priority(&mut cluster, first_leader, 1);
        cluster.wait_until_converged();
        assert_eq!(transfer_leadership(&mut cluster, 1, first_leader), Ok(()));
        cluster.run_for(seconds(70));
        let term = get_term(&cluster);
        run_load(&mut cluster, seconds(20));
        assert_eq!((REGIONS[cluster.get_leader()], get_term(&cluster)), (1, term));
    }
}

#[test]
fn region_with_all_clients_leads() {
    let mut cluster = start_regions(2);
    cluster.run_for(seconds(10));
    assert_eq!(REGIONS[cluster.get_leader()], 1);
    cluster.call(1, |consensus, _| consensus.record_clients());
    cluster.run_for(seconds(10));
    let term = get_term(&cluster);
    cluster.run_for(seconds(200));
    assert_eq!((REGIONS[cluster.get_leader()], get_term(&cluster)), (0, term));
}

#[test]
fn transfer_through_any_node_moves_the_leadership_in_one_term() {
    let mut cluster = Cluster::start(3, 1);
    for via_offset in 0..3 {
        let (leader, term) = (cluster.get_leader(), get_term(&cluster));
        let (via, successor) = ((leader + via_offset) % 3, (leader + 1) % 3);
        for _ in 0..2 {
            assert_eq!(transfer_leadership(&mut cluster, via, successor), Ok(()));
            assert_eq!((cluster.get_leader(), get_term(&cluster).0), (successor, term.0 + 1));
        }
    }
}

#[test]
fn transfer_to_an_unknown_or_stopped_member_changes_nothing() {
    let mut cluster = Cluster::start(3, 1);
    let leader = cluster.get_leader();
    let (writable, stopped) = (cluster.get_status(leader).writable, (leader + 1) % 3);
    cluster.kill(stopped);
    assert_eq!(
        transfer_leadership(&mut cluster, leader, stopped),
        Err(AdminError::MemberSilent(get_name(stopped)))
    );
    assert_eq!(transfer_leadership(&mut cluster, leader, 9), Err(AdminError::UnknownMember(get_name(9))));
    assert_eq!(cluster.get_status(leader).writable, writable);
}

#[test]
fn restarted_node_keeps_the_leadership_after_an_immediate_transfer() {
    for (seed, downtime_ms) in (0..).zip([100, 200, 300, 400, 600].repeat(2)) {
        let mut cluster = Cluster::start([3, 5][seed as usize % 2], seed);
        let (leader, term) = (cluster.get_leader(), get_term(&cluster));
        let restarted = (leader + 1) % cluster.nodes.len();
        run_load(&mut cluster, seconds(1));
        cluster.kill(restarted);
        run_load(&mut cluster, milliseconds(downtime_ms));
        cluster.restart(restarted);
        run_load(&mut cluster, milliseconds(50));
        assert_eq!(transfer_leadership(&mut cluster, leader, restarted), Ok(()));
        run_load(&mut cluster, seconds(3));
        assert_eq!((cluster.get_leader(), get_term(&cluster).0), (restarted, term.0 + 1), "{downtime_ms} ms");
    }
}

#[test]
fn operators_choice_outranks_a_priority_for_a_minute() {
    let mut cluster = Cluster::start(3, 1);
    set_priority(&mut cluster, 2, 1);
    cluster.run_for(seconds(6));
    assert_eq!((cluster.get_leader(), transfer_leadership(&mut cluster, 0, 1)), (2, Ok(())));
    let has_moved = cluster.run_until(seconds(59), |cluster| cluster.find_leader() != Some(1));
    cluster.run_for(seconds(6));
    assert_eq!((has_moved, cluster.get_leader()), (false, 2));
}
