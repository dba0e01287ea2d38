//! The node of a recovery is stopped, and later returns to the majority that the recovery left out.

use curlew_protocol::link::Role;

use super::cluster::{Cluster, milliseconds, seconds};
use super::disk_faults::{compact_everywhere, get_reason, start_cluster, wipe};
use super::operator::{
    list_sealed, readmit_member, recover_on, run_recovery, start_recovery, wait_until_sealed,
};
use super::sealing::{commit_on, recover_beside_majority};
use crate::AdminError;

/// Stops the `abandoned` node, heals the network, and lets `majority` write.
fn abandon_recovery(cluster: &mut Cluster, abandoned: usize, majority: &[usize]) {
    cluster.kill(abandoned);
    cluster.heal();
    commit_on(cluster, majority, 5);
}

/// Restarts `abandoned` three times, and checks that `is_violated` never holds.
#[track_caller]
fn check_restarts(cluster: &mut Cluster, abandoned: usize, is_violated: impl Fn(&Cluster) -> bool) {
    // The first crash follows the first contact, and precedes the sync of the seal.
    cluster.nodes[abandoned].sync_latency = seconds(1);
    for duration in [milliseconds(100), seconds(10), seconds(10)] {
        cluster.restart(abandoned);
        assert!(!cluster.run_until(duration, &is_violated), "{}", cluster.describe());
        cluster.nodes[abandoned].sync_latency = milliseconds(1);
    }
}

/// Checks that nobody serves once `abandoned` has returned, until a recovery from `source` keeps all of its records.
#[track_caller]
fn check_operator_decides(cluster: &mut Cluster, abandoned: usize, source: usize) {
    let last_seq = cluster.get_process(source).state.last_seq;
    check_restarts(cluster, abandoned, |cluster| cluster.is_ready(abandoned));
    wait_until_sealed(cluster, &[0, 1, 2]);
    assert!(matches!(run_recovery(cluster, abandoned, &[]), Err(AdminError::EpochsDiverged(_))));
    let id = start_recovery(cluster, abandoned, &[], Some(source));
    assert_eq!(cluster.wait_for_admin(id), Ok(()));
    cluster.wait_until_converged();
    assert_eq!(cluster.get_process(abandoned).state.last_seq, last_seq);
}

/// Returns a cluster whose first node has given up its unused recovery.
fn start_cluster_with_unused_recovery() -> (Cluster, [usize; 3]) {
    let (mut cluster, nodes @ [abandoned, a, b]) = recover_beside_majority();
    abandon_recovery(&mut cluster, abandoned, &[a, b]);
    cluster.restart(abandoned);
    wait_until_sealed(&mut cluster, &[abandoned]);
    (cluster, nodes)
}

#[test]
fn both_sides_stop_when_a_recovery_with_a_write_returns_to_a_majority_that_has_written() {
    let (mut cluster, [abandoned, a, b]) = recover_beside_majority();
    commit_on(&mut cluster, &[abandoned], 1);
    abandon_recovery(&mut cluster, abandoned, &[a, b]);
    check_operator_decides(&mut cluster, abandoned, a);
}

#[test]
fn both_sides_stop_when_a_returning_recovery_has_committed_entries_that_the_majority_replaced() {
    let (mut cluster, [abandoned, a, b]) = start_cluster();
    cluster.isolate(&[abandoned]);
    cluster.propose(abandoned).unwrap();
    recover_on(&mut cluster, abandoned);
    abandon_recovery(&mut cluster, abandoned, &[a, b]);
    check_operator_decides(&mut cluster, abandoned, a);
}

#[test]
fn majority_keeps_serving_when_an_unused_recovery_returns() {
    let (mut cluster, [abandoned, a, b]) = recover_beside_majority();
    let epoch = cluster.get_epoch(a);
    abandon_recovery(&mut cluster, abandoned, &[a, b]);
    check_restarts(&mut cluster, abandoned, |cluster| {
        cluster.is_ready(abandoned) || !cluster.is_ready(a) || !cluster.is_ready(b)
    });
    assert!(get_reason(&cluster, abandoned).contains("empty its data directory"));
    wipe(&mut cluster, abandoned);
    cluster.wait_until_converged();
    assert_eq!(cluster.get_epoch(abandoned), epoch);
}

#[test]
fn majority_restarts_beside_a_recovery_that_was_given_up() {
    let (mut cluster, [abandoned, a, b]) = start_cluster_with_unused_recovery();
    [a, b].into_iter().for_each(|index| cluster.restart(index));
    commit_on(&mut cluster, &[a, b], 1);
    assert_eq!(list_sealed(&cluster), [abandoned]);
}

#[test]
fn wiped_member_rejoins_the_majority_beside_a_recovery_that_was_given_up() {
    let (mut cluster, [abandoned, majority @ ..]) = recover_beside_majority::<5>();
    abandon_recovery(&mut cluster, abandoned, &majority);
    cluster.restart(abandoned);
    wait_until_sealed(&mut cluster, &[abandoned]);
    wipe(&mut cluster, majority[0]);
    cluster.wait_until("the wiped node votes", |cluster| cluster.is_ready(majority[0]));
    assert_eq!(cluster.get_epoch(majority[0]), cluster.get_epoch(majority[1]));
}

#[test]
fn crash_during_the_readmission_of_an_unused_recovery_does_not_stop_the_majority() {
    for elapsed_ms in (0..200).step_by(8) {
        let (mut cluster, [abandoned, a, _]) = start_cluster_with_unused_recovery();
        let epoch = cluster.get_epoch(a);
        cluster.nodes[abandoned].sync_latency = milliseconds(10);
        readmit_member(&mut cluster, a, abandoned).unwrap();
        cluster.run_for(milliseconds(elapsed_ms));
        cluster.restart(abandoned);
        cluster.wait_until_converged();
        assert_eq!(cluster.get_epoch(abandoned), epoch);
    }
}

/// Recovers the last `abandoned_count` nodes, which commit `write_count` proposals and stop. The others then write.
fn abandon_recovery_of_last_nodes<const N: usize>(
    abandoned_count: usize,
    write_count: usize,
) -> (Cluster, Vec<usize>, Vec<usize>) {
    let (mut cluster, nodes) = start_cluster::<N>();
    let (majority, abandoned) = nodes.split_at(N - abandoned_count);
    cluster.isolate(abandoned);
    recover_on(&mut cluster, abandoned[0]);
    cluster.wait_until("all vote", |cluster| abandoned.iter().all(|&index| cluster.is_ready(index)));
    (0..write_count).for_each(|_| commit_on(&mut cluster, abandoned, 1));
    abandoned[1..].iter().for_each(|&index| cluster.kill(index));
    abandon_recovery(&mut cluster, abandoned[0], majority);
    (cluster, majority.to_vec(), abandoned.to_vec())
}

#[test]
fn majority_keeps_serving_when_an_unused_recovery_of_two_nodes_returns() {
    for (first, delay) in
        [0, 1].into_iter().flat_map(|first| [0, 500, 10_000].map(|ms| (first, milliseconds(ms))))
    {
        let (mut cluster, majority, abandoned) = abandon_recovery_of_last_nodes::<5>(2, 0);
        let is_violated = |cluster: &Cluster| {
            majority.iter().any(|&index| !cluster.is_ready(index))
                || abandoned.iter().any(|&index| cluster.is_ready(index))
        };
        for (index, duration) in [(abandoned[first], delay), (abandoned[1 - first], seconds(10))] {
            cluster.restart(index);
            assert!(!cluster.run_until(duration, is_violated), "{}", cluster.describe());
        }
        assert_eq!(list_sealed(&cluster).len(), 2);

        // The majority no longer holds the entry at which the recovery left it.
        compact_everywhere(&mut cluster);
        abandoned.iter().for_each(|&index| cluster.restart(index));
        assert!(!cluster.run_until(seconds(10), is_violated), "{}", cluster.describe());
        abandoned.iter().for_each(|&index| wipe(&mut cluster, index));
        cluster.wait_until_converged();
    }
}

#[test]
fn both_sides_stop_when_a_recovery_of_two_nodes_with_a_write_returns() {
    let (mut cluster, majority, abandoned) = abandon_recovery_of_last_nodes::<5>(2, 1);
    abandoned.iter().for_each(|&index| cluster.restart(index));
    assert!(
        !cluster.run_until(seconds(10), |cluster| abandoned.iter().any(|&index| cluster.is_ready(index)))
    );
    wait_until_sealed(&mut cluster, &majority);
}

/// The other two can complete that change, and write, without the returning node.
#[test]
fn voter_whose_log_ends_in_the_admission_of_a_third_does_not_give_up_its_recovery() {
    let (mut cluster, [majority @ .., first, second, third]) = start_cluster::<7>();
    cluster.isolate(&[first, second]);
    cluster.kill(third);
    recover_on(&mut cluster, first);
    cluster.wait_until("both vote", |cluster| cluster.is_ready(second));
    let is_first_leading = cluster.get_status(first).role == Role::Leader;
    let (leader, follower) = if is_first_leading { (first, second) } else { (second, first) };
    cluster.nodes[leader].sync_latency = milliseconds(20);
    cluster.heal();
    cluster.isolate(&[first, second, third]);
    wipe(&mut cluster, third);
    let is_joint = |cluster: &Cluster| {
        cluster.get_process(follower).consensus.get_node().group.get_log_end_membership().is_joint()
    };
    cluster.wait_until("the follower holds the joint configuration", is_joint);
    cluster.run_for(milliseconds(12));
    [first, second].into_iter().for_each(|index| cluster.kill(index));
    abandon_recovery(&mut cluster, third, &majority);
    cluster.restart(follower);
    assert!(is_joint(&cluster));
    wait_until_sealed(&mut cluster, &majority);
}

/// The returning node has the disk of one whose two peers have acknowledged writes without it.
#[test]
#[should_panic(expected = "known issue: an abandoned recovery of three nodes stops the majority")]
fn majority_keeps_serving_when_a_node_of_an_unused_recovery_of_three_returns() {
    let (mut cluster, majority, abandoned) = abandon_recovery_of_last_nodes::<7>(3, 0);
    cluster.restart(abandoned[0]);
    let has_stopped = cluster.run_until(seconds(10), |cluster| !cluster.is_ready(majority[0]));
    assert!(!has_stopped, "known issue: an abandoned recovery of three nodes stops the majority");
}

/// Such members do not report that they were serving, so they equal lost members that have returned with older writes.
#[test]
#[should_panic(expected = "known issue: an abandoned recovery replaces a majority on release 0.4.0")]
fn returning_recovery_does_not_replace_a_majority_that_runs_release_0_4_0() {
    let (mut cluster, [abandoned, majority @ ..]) = recover_beside_majority::<3>();
    cluster.old_report_senders = majority.to_vec();
    abandon_recovery(&mut cluster, abandoned, &majority);
    cluster.restart(abandoned);
    let has_served = cluster.run_until(seconds(10), |cluster| cluster.is_ready(abandoned));
    assert!(!has_served, "known issue: an abandoned recovery replaces a majority on release 0.4.0");
}

/// No node can tell this from a recovery that is in use.
#[test]
#[should_panic(expected = "known issue: an abandoned recovery replaces a cluster that was down")]
fn unused_recovery_that_starts_first_does_not_replace_a_majority_that_has_written() {
    let (mut cluster, [abandoned, a, b]) = recover_beside_majority();
    cluster.kill(abandoned);
    cluster.heal();
    commit_on(&mut cluster, &[a, b], 5);
    [a, b].into_iter().for_each(|index| cluster.kill(index));
    for index in [abandoned, a, b] {
        cluster.restart(index);
        cluster.run_for(seconds(5));
    }
    assert!(
        !cluster.is_ready(abandoned),
        "known issue: an abandoned recovery replaces a cluster that was down"
    );
}
