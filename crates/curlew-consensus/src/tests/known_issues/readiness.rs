//! The status of intact nodes after a start, and while all links or disks are slow.

use super::run_load_until;
use crate::tests::cluster::{Cluster, get_name, milliseconds, seconds};
use crate::tests::disk_faults::{get_reason, start_cluster};

fn has_unready_node(cluster: &Cluster) -> bool {
    (0..cluster.nodes.len()).any(|index| !cluster.is_ready(index))
}

#[test]
#[should_panic(expected = "known issue: the status advises a recovery before any peer could answer")]
fn restarted_node_advises_no_recovery_while_its_peers_are_up() {
    let (mut cluster, [_, follower, _]) = start_cluster();
    cluster.restart(follower);
    let reason = get_reason(&cluster, follower);
    cluster.wait_until_converged();
    assert!(
        !reason.contains("curlew recover"),
        "known issue: the status advises a recovery before any peer could answer: {reason}"
    );
}

#[test]
#[should_panic(expected = "known issue: a sudden round trip of 660 ms interrupts the service")]
fn nodes_stay_ready_when_the_round_trip_rises_to_660_ms() {
    let (mut cluster, _) = start_cluster::<5>();
    assert!(!run_load_until(&mut cluster, seconds(2), has_unready_node));
    cluster.latency = milliseconds(330)..milliseconds(331);
    let was_interrupted = run_load_until(&mut cluster, seconds(20), has_unready_node);
    assert!(!was_interrupted, "known issue: a sudden round trip of 660 ms interrupts the service");
}

#[test]
#[should_panic(expected = "known issue: a transfer fails or interrupts the service on slow disks")]
fn transfer_succeeds_and_nodes_stay_ready_when_syncs_take_500_ms() {
    let (mut cluster, [leader, successor, ..]) = start_cluster::<5>();
    cluster.nodes.iter_mut().for_each(|node| node.sync_latency = milliseconds(500));
    assert!(!run_load_until(&mut cluster, seconds(5), has_unready_node));
    let id = cluster.start_admin(leader, |consensus, now, id| {
        consensus.transfer_leadership(now, id, get_name(successor))
    });
    let was_interrupted = run_load_until(&mut cluster, seconds(12), has_unready_node);
    assert_eq!(
        (cluster.wait_for_admin(id), was_interrupted),
        (Ok(()), false),
        "known issue: a transfer fails or interrupts the service on slow disks"
    );
}
