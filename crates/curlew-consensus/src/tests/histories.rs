//! Old copies that must start no epoch, and rival histories that return.

use super::administration::add_member;
use super::cluster::{Cluster, milliseconds, seconds};
use super::disk_faults::{get_reason, move_to_new_disk, start_cluster};
use super::node::Image;
use crate::Consensus;

/// Returns a cluster that grew from n0 to three nodes, and n0's directory from when it was alone.
pub(super) fn grow_from_one_node() -> (Cluster, Image) {
    let mut cluster = Cluster::start(1, 1);
    cluster.commit(3);
    let image = cluster.nodes[0].capture_image();
    for _ in 0..2 {
        let index = cluster.add_node(0..1);
        assert_eq!(add_member(&mut cluster, 0, index), Ok(()));
        cluster.wait_until_converged();
    }
    cluster.commit(10);
    cluster.wait_until_converged();
    (cluster, image)
}

#[test]
fn copy_of_a_former_sole_voter_starts_no_epoch() {
    let (mut cluster, image) = grow_from_one_node();
    let epoch = cluster.get_epoch(0);
    cluster.isolate(&[0]);
    cluster.nodes[0].restore_image(&image, false);
    cluster.restart(0);
    cluster.run_for(seconds(20));
    assert!(get_reason(&cluster, 0).contains("copied files"));
    cluster.heal();
    cluster.commit(1);
    cluster.wait_until_converged();
    assert_eq!([0, 1, 2].map(|index| cluster.get_epoch(index)), [epoch; 3]);
}

#[test]
fn copy_from_any_moment_of_init_starts_no_epoch() {
    for elapsed_ms in 0..60 {
        let mut cluster = Cluster::start_empty(3, elapsed_ms);
        cluster.start_admin(0, Consensus::initialize);
        cluster.run_for(milliseconds(elapsed_ms));
        let image = cluster.nodes[0].capture_image();
        cluster.commit(3);
        cluster.wait_until_converged();
        let epoch = cluster.get_epoch(0);
        (0..3).for_each(|index| cluster.kill(index));
        cluster.nodes[0].restore_image(&image, false);
        cluster.restart(0);
        cluster.run_for(seconds(5));
        (1..3).for_each(|index| cluster.restart(index));
        cluster.wait_until_converged();
        assert_eq!(cluster.get_epoch(0), epoch);
    }
}

#[test]
fn founder_that_crashes_at_any_moment_after_a_move_takes_no_write_alone() {
    for elapsed_ms in 0..30 {
        let (mut cluster, nodes) = start_cluster::<3>();
        nodes.into_iter().for_each(|index| move_to_new_disk(&mut cluster, index));
        cluster.run_for(seconds(1));
        cluster.start_admin(2, Consensus::recover);
        cluster.run_for(milliseconds(elapsed_ms * 3));
        (0..2).for_each(|index| cluster.kill(index));
        // Files that were not adopted yet are still copies at the next start.
        move_to_new_disk(&mut cluster, 2);
        assert!(!cluster.run_until(seconds(10), |cluster| cluster.find_leader().is_some()));
    }
}
