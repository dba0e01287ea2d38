//! The status of intact nodes while links or disks are slow or faulty.

use crate::tests::cluster::{Cluster, LinkFault, milliseconds, seconds};
use crate::tests::disk_faults::start_cluster;
use crate::tests::leaderless_catch_up::propose_behind_fault;
use crate::tests::slow_environments::start_cluster_with_small_windows;

#[test]
#[should_panic(expected = "known issue: a majority waits for an entry that cannot arrive")]
fn majority_elects_beside_a_restarted_voter_whose_last_entry_cannot_arrive() {
    let (mut cluster, [holder, follower, restarted]) = start_cluster();
    cluster.kill(restarted);
    propose_behind_fault(&mut cluster, holder, LinkFault::MaxMessageBytes(1400), 8000);
    let committed_index = cluster.get_committed_index();
    [holder, restarted].into_iter().for_each(|index| cluster.restart(index));
    let has_committed = cluster.run_until(seconds(30), |cluster| {
        cluster.get_process(follower).state.applied.index > committed_index
    });
    assert!(has_committed, "known issue: a majority waits for an entry that cannot arrive");
}

#[test]
#[should_panic(expected = "known issue: a sudden round trip interrupts the service")]
fn nodes_stay_ready_when_the_round_trip_rises_and_congestion_windows_are_small() {
    let was_interrupted =
        start_cluster_with_small_windows(5).run_load_until(seconds(3), Cluster::has_unready_node);
    assert!(!was_interrupted, "known issue: a sudden round trip interrupts the service");
}

#[test]
#[should_panic(expected = "known issue: a failover on slow disks interrupts the service")]
fn followers_stay_ready_when_the_leader_dies_and_syncs_take_500_ms() {
    let (mut cluster, [leader, follower, ..]) = start_cluster::<5>();
    cluster.nodes.iter_mut().for_each(|node| node.sync_latency = milliseconds(500));
    assert!(!cluster.run_load_until(seconds(5), Cluster::has_unready_node));
    cluster.kill(leader);
    let was_interrupted = cluster.run_load_until(seconds(12), |cluster| !cluster.is_ready(follower));
    assert!(!was_interrupted, "known issue: a failover on slow disks interrupts the service");
}

#[test]
#[should_panic(expected = "known issue: a member that the leader cannot reach does not serve")]
fn every_member_serves_while_each_voter_has_a_failed_link() {
    let (mut cluster, [first, second, third, fourth]) = start_cluster::<4>();
    cluster.blocked_links.extend([(first, second), (second, first), (third, fourth), (fourth, third)]);
    cluster.run_for(seconds(30));
    assert!(!cluster.has_unready_node(), "known issue: a member that the leader cannot reach does not serve");
}
