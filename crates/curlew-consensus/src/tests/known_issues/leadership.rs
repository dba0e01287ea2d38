//! Handovers that should not happen.

use super::{make_node_distant, run_load_until};
use crate::tests::cluster::{Cluster, milliseconds, seconds};
use crate::tests::disk_faults::start_cluster;
use crate::tests::placement::transfer_leadership;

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
#[should_panic(expected = "known issue: the new leader cannot reach the distant voter")]
fn failed_link_between_two_followers_leaves_every_node_ready() {
    let (mut cluster, [leader, near, distant]) = start_cluster();
    make_node_distant(&mut cluster, distant);
    cluster.run_for(seconds(20));
    assert!(cluster.get_leader() == leader && cluster.is_converged());
    cluster.blocked_links.extend([(near, distant), (distant, near)]);
    cluster.run_for(seconds(20));
    assert!(cluster.is_ready(leader) && cluster.is_ready(near));
    assert!(cluster.is_ready(distant), "known issue: the new leader cannot reach the distant voter");
}

#[test]
#[should_panic(expected = "known issue: a stalled leader returns without backoff")]
fn leader_that_handed_over_for_a_stalled_disk_does_not_return_by_priority_within_30_s() {
    let mut cluster = start_cluster_with_priority();
    cluster.nodes[PREFERRED_NODE].sync_latency = milliseconds(1500);
    let has_other_leader =
        |cluster: &Cluster| cluster.find_leader().is_some_and(|leader| leader != PREFERRED_NODE);
    assert!(run_load_until(&mut cluster, seconds(10), has_other_leader));
    cluster.nodes[PREFERRED_NODE].sync_latency = milliseconds(1);
    let has_returned = run_load_until(&mut cluster, seconds(30), is_preferred_node_leading);
    assert!(!has_returned, "known issue: a stalled leader returns without backoff");
}

#[test]
#[should_panic(expected = "known issue: a transfer to the current leader has no effect")]
fn transfer_to_the_current_leader_outranks_a_priority_for_another_minute() {
    let mut cluster = start_cluster_with_priority();
    assert_eq!(transfer_leadership(&mut cluster, 0, 1), Ok(()));
    assert!(!cluster.run_until(seconds(50), is_preferred_node_leading));
    assert_eq!(transfer_leadership(&mut cluster, 0, 1), Ok(()));
    let has_moved = cluster.run_until(seconds(59), is_preferred_node_leading);
    assert!(!has_moved, "known issue: a transfer to the current leader has no effect");
}
