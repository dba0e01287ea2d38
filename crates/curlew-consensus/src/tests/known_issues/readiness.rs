//! The status of intact nodes while links or disks are slow or faulty.

use crate::tests::cluster::{Cluster, LinkFault, get_name, milliseconds, seconds};
use crate::tests::disk_faults::start_cluster;
use crate::tests::leaderless_catch_up::propose_behind_fault;

fn has_unready_node(cluster: &Cluster) -> bool {
    (0..cluster.nodes.len()).any(|index| !cluster.is_ready(index))
}

#[test]
#[should_panic(expected = "known issue: a sudden round trip of 660 ms interrupts the service")]
fn nodes_stay_ready_when_the_round_trip_rises_to_660_ms() {
    let (mut cluster, _) = start_cluster::<5>();
    assert!(!cluster.run_load_until(seconds(2), has_unready_node));
    cluster.latency = milliseconds(330)..milliseconds(331);
    let was_interrupted = cluster.run_load_until(seconds(20), has_unready_node);
    assert!(!was_interrupted, "known issue: a sudden round trip of 660 ms interrupts the service");
}

#[test]
#[should_panic(expected = "known issue: a transfer fails or interrupts the service on slow disks")]
fn transfer_succeeds_and_nodes_stay_ready_when_syncs_take_500_ms() {
    let (mut cluster, [leader, successor, ..]) = start_cluster::<5>();
    cluster.nodes.iter_mut().for_each(|node| node.sync_latency = milliseconds(500));
    assert!(!cluster.run_load_until(seconds(5), has_unready_node));
    let id = cluster.start_admin(leader, |consensus, now, id| {
        consensus.transfer_leadership(now, id, get_name(successor))
    });
    let was_interrupted = cluster.run_load_until(seconds(12), has_unready_node);
    assert_eq!(
        (cluster.wait_for_admin(id), was_interrupted),
        (Ok(()), false),
        "known issue: a transfer fails or interrupts the service on slow disks"
    );
}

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
#[should_panic(expected = "known issue: a replica that only followers reach has no leader")]
fn replica_that_reaches_every_follower_but_not_the_leader_serves() {
    let (mut cluster, [leader, ..]) = start_cluster::<3>();
    let replica = cluster.add_ready_replica();
    cluster.blocked_links.extend([(leader, replica), (replica, leader)]);
    cluster.run_for(seconds(20));
    assert!(cluster.is_ready(replica), "known issue: a replica that only followers reach has no leader");
}
