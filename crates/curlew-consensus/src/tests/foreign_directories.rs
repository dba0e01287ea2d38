//! Nodes that start on the directories of another cluster with the same member names.

use super::administration::remove_member;
use super::cluster::{Cluster, seconds};
use super::disk_faults::get_reason;
use super::histories::recover_on;

/// Returns a cluster of three nodes that was recovered on n0 alone.
fn start_sole_voter() -> Cluster {
    let mut cluster = Cluster::start(3, 2);
    (1..3).for_each(|index| cluster.kill(index));
    recover_on(&mut cluster, 0);
    cluster
}

/// Starts the first `foreign_count` nodes of a new cluster of `node_count` on the directories of `other`, and
/// checks that only the remaining nodes serve.
fn check_foreign_nodes_do_not_serve(other: &Cluster, foreign_count: usize, node_count: usize) {
    let mut cluster = Cluster::start(node_count, 1);
    cluster.accepts_data_loss = true;
    for index in 0..foreign_count {
        cluster.nodes[index].restore_image(&other.nodes[index].capture_image(), true);
        cluster.restart(index);
    }
    let is_serving = |cluster: &Cluster, index| {
        let status = cluster.get_status(index);
        status.has_majority || status.writable.is_some()
    };
    assert!(
        !cluster.run_until(seconds(10), |cluster| (0..foreign_count).any(|index| is_serving(cluster, index)))
    );
    assert!(get_reason(&cluster, 0).contains("its data directory is of another cluster"));
    assert!((foreign_count..node_count).all(|index| cluster.is_ready(index)));
}

#[test]
fn sole_voter_of_another_cluster_does_not_serve() {
    check_foreign_nodes_do_not_serve(&start_sole_voter(), 1, 3);
}

#[test]
fn sole_member_of_another_cluster_does_not_serve_before_its_peers_answer() {
    let mut other = start_sole_voter();
    (1..3).for_each(|index| assert_eq!(remove_member(&mut other, 0, index), Ok(())));
    check_foreign_nodes_do_not_serve(&other, 1, 3);
}

#[test]
fn majority_of_a_smaller_cluster_does_not_serve() {
    check_foreign_nodes_do_not_serve(&Cluster::start(3, 2), 2, 5);
}

#[test]
fn recovery_forgets_stopped_peers_of_another_cluster() {
    let (other, mut cluster) = (Cluster::start(3, 2), Cluster::start(3, 1));
    cluster.accepts_data_loss = true;
    for index in [0, 1] {
        cluster.nodes[index].restore_image(&other.nodes[index].capture_image(), true);
        cluster.restart(index);
    }
    cluster.run_for(seconds(3));
    [0, 1].into_iter().for_each(|index| cluster.kill(index));
    cluster.run_for(seconds(3));
    recover_on(&mut cluster, 2);
    cluster.wait_until("the recovered node is ready", |cluster| cluster.is_ready(2));
}
