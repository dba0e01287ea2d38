//! Nodes that start on the directories of another cluster with the same member names.

use curlew_protocol::link::Role;
use curlew_types::Term;

use super::administration::remove_member;
use super::cluster::{Cluster, get_name, seconds};
use super::disk_faults::{get_reason, wipe};
use super::operator::{readmit_member, recover_on, wait_until_sealed};
use crate::AdminError;

/// Returns a cluster of three nodes that was recovered on n0 alone.
fn start_sole_voter() -> Cluster {
    let mut cluster = Cluster::start(3, 2);
    (1..3).for_each(|index| cluster.kill(index));
    recover_on(&mut cluster, 0);
    cluster
}

/// Starts `index` on the directory that the node of that name has in `other`.
fn start_on_foreign_directory(cluster: &mut Cluster, other: &Cluster, index: usize) {
    cluster.nodes[index].restore_image(&other.nodes[index].capture_image(), true);
    cluster.nodes[index].is_rolled_back = false;
    cluster.restart(index);
}

/// Starts the first `foreign_count` nodes of a new cluster of `node_count` on the directories of `other`, and
/// checks that only the remaining nodes serve.
fn check_foreign_nodes_do_not_serve(other: &Cluster, foreign_count: usize, node_count: usize) {
    let mut cluster = Cluster::start(node_count, 1);
    cluster.accepts_data_loss = true;
    for index in 0..foreign_count {
        start_on_foreign_directory(&mut cluster, other, index);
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
        start_on_foreign_directory(&mut cluster, &other, index);
    }
    cluster.run_for(seconds(3));
    [0, 1].into_iter().for_each(|index| cluster.kill(index));
    cluster.run_for(seconds(3));
    recover_on(&mut cluster, 2);
    cluster.wait_until("the recovered node is ready", |cluster| cluster.is_ready(2));
}

#[test]
fn sole_voter_of_another_cluster_does_not_serve_while_its_peers_are_silent() {
    check_unknown_silent_peers_prevent_service(start_sole_voter());
}

#[test]
fn node_that_reaches_another_cluster_does_not_serve_it_while_its_peers_are_silent() {
    check_unknown_silent_peers_prevent_service(Cluster::start(3, 2));
}

/// Restarts n0 with `--peers` of which only its own name is a member, and then with one further member.
fn check_unknown_silent_peers_prevent_service(mut cluster: Cluster) {
    let cluster_id = get_cluster_id(&cluster, 0);
    for peer_indexes in [&[0, 7, 8][..], &[0, 1, 7, 8]] {
        cluster.nodes[0].peers =
            peer_indexes.iter().map(|&peer| (get_name(peer), format!("host{peer}"))).collect();
        cluster.restart(0);
        let is_serving = |cluster: &Cluster| {
            let status = cluster.get_status(0);
            cluster.is_ready(0) || status.has_majority || status.cluster_id == Some(cluster_id)
        };
        assert!(!cluster.run_until(seconds(10), is_serving));
        assert!(get_reason(&cluster, 0).contains("no answer from n7, n8"));
    }
}

#[test]
fn sole_voter_of_another_cluster_with_the_same_names_does_not_serve() {
    let (other, mut cluster) = (start_sole_voter(), Cluster::start(3, 1));
    cluster.accepts_data_loss = true;
    cluster.isolate(&[0]);
    cluster.nodes[0].has_foreign_settings = true;
    start_on_foreign_directory(&mut cluster, &other, 0);
    assert!(
        !cluster.run_until(seconds(10), |cluster| cluster.is_ready(0) || cluster.get_status(0).has_majority)
    );
    assert!(get_reason(&cluster, 0).contains("node-settings.json"));
    cluster.heal();
    assert!(!cluster.run_until(seconds(10), |cluster| cluster.is_ready(0)));
}

#[test]
fn directories_with_new_settings_serve_once_most_peers_or_a_recovery_confirm_them() {
    for is_recovered in [false, true] {
        let mut cluster = Cluster::start(3, 1);
        for index in 0..3 {
            cluster.kill(index);
            cluster.nodes[index].has_foreign_settings = true;
        }
        cluster.restart(0);
        if is_recovered {
            recover_on(&mut cluster, 0);
        } else {
            cluster.restart(1);
        }
        cluster.wait_until("n0 serves", |cluster| cluster.is_ready(0));
        cluster.commit(1);
    }
}

#[test]
fn every_recovered_or_readmitted_directory_with_new_settings_serves_beside_lost_peers() {
    for is_readmitted in [false, true] {
        let mut cluster = Cluster::start(5, 1);
        for index in 0..5 {
            cluster.kill(index);
            cluster.nodes[index].has_foreign_settings = true;
        }
        cluster.restart(0);
        if is_readmitted {
            recover_on(&mut cluster, 0);
            cluster.restart(1);
            wait_until_sealed(&mut cluster, &[1]);
            readmit_member(&mut cluster, 0, 1).unwrap();
        } else {
            cluster.restart(1);
            recover_on(&mut cluster, 0);
        }
        cluster.wait_until("n0 and n1 serve", |cluster| cluster.is_ready(0) && cluster.is_ready(1));
        cluster.commit(1);
    }
}

/// The clusters share their secret or an address. While its peers are silent, this node has the files, flags and messages
/// of the one in the next test, after a change of the other setting.
#[test]
#[should_panic(expected = "known issue: a node serves the directory of another cluster")]
fn sole_voter_of_another_cluster_with_the_same_names_and_secret_does_not_serve() {
    let (other, mut cluster) = (start_sole_voter(), Cluster::start(3, 1));
    cluster.accepts_data_loss = true;
    cluster.isolate(&[0]);
    start_on_foreign_directory(&mut cluster, &other, 0);
    let has_served = cluster.run_until(seconds(10), |cluster| cluster.is_ready(0));
    cluster.heal();
    assert!(cluster.run_until(seconds(1), |cluster| !cluster.is_ready(0)));
    cluster.isolate(&[0]);
    assert!(!cluster.run_until(seconds(60), |cluster| cluster.is_ready(0)), "it forgot the answers");
    assert!(!has_served, "known issue: a node serves the directory of another cluster");
}

#[test]
fn recovered_sole_voter_serves_after_a_restart_while_its_lost_members_are_silent() {
    let mut cluster = start_sole_voter();
    cluster.restart(0);
    assert!(cluster.run_until(seconds(4), |cluster| cluster.is_ready(0)));
}

fn get_cluster_id(cluster: &Cluster, index: usize) -> u64 {
    cluster.get_process(index).state.applied.get_cluster_id()
}

#[test]
fn empty_node_joins_the_cluster_of_most_of_its_peers() {
    let other = start_sole_voter();
    for seed in 3..13 {
        let mut cluster = Cluster::start(5, seed);
        cluster.accepts_data_loss = true;
        // n0 hears only n1, so it has no evidence against its own directory, and leads.
        cluster.isolate(&[0]);
        cluster.nodes[0].peers.retain(|name, _| *name < get_name(3));
        start_on_foreign_directory(&mut cluster, &other, 0);
        cluster.wait_until("n0 serves alone", |cluster| cluster.is_ready(0));
        cluster.blocked_links.retain(|&(from, to)| from != 1 && to != 1);
        wipe(&mut cluster, 1);
        cluster.wait_until("n1 joins", |cluster| cluster.is_ready(1));
        assert_eq!(get_cluster_id(&cluster, 1), get_cluster_id(&cluster, 2));
    }
}

#[test]
fn empty_node_offers_another_raft_id_to_each_cluster() {
    let (other, mut cluster) = (start_sole_voter(), Cluster::start(5, 3));
    cluster.accepts_data_loss = true;
    cluster.isolate(&[0]);
    cluster.nodes[0].peers.retain(|name, _| *name < get_name(3));
    start_on_foreign_directory(&mut cluster, &other, 0);
    cluster.wait_until("n0 serves alone", |cluster| cluster.is_ready(0));
    cluster.heal();
    cluster.isolate(&[0, 1]);
    wipe(&mut cluster, 1);
    let get_admitted_id =
        |cluster: &Cluster| cluster.get_status(0).membership.members[&get_name(1)].learner_id;
    let previous_id = get_admitted_id(&cluster);
    cluster.wait_until("n0 admits n1", |cluster| get_admitted_id(cluster) != previous_id);
    let foreign_id = get_admitted_id(&cluster).unwrap();
    // n1 never learns of that admission.
    cluster.kill(0);
    cluster.heal();
    cluster.wait_until("n1 joins", |cluster| cluster.is_ready(1));
    assert_eq!(get_cluster_id(&cluster, 1), get_cluster_id(&cluster, 2));
    assert_ne!(cluster.get_raft_id(1), foreign_id);
}

#[test]
fn empty_node_does_not_join_a_cluster_without_any_of_its_peers() {
    let mut cluster = Cluster::start(3, 1);
    // The machine of n0 is reused for a cluster with n3, while n1 and n2 still list it.
    let new_index = cluster.add_node(0..1);
    cluster.nodes[0].peers = cluster.nodes[new_index].peers.clone();
    cluster.isolate(&[new_index]);
    wipe(&mut cluster, 0);
    assert!(!cluster.run_until(seconds(10), |cluster| cluster.is_ready(0)));
    assert!(get_reason(&cluster, 0).contains("none of the other nodes in --peers"));

    assert_eq!(remove_member(&mut cluster, 1, 0), Ok(()));
    cluster.heal();
    cluster.run_for(seconds(2));
    assert_eq!(get_reason(&cluster, 0), "waiting for `curlew init`");
}

#[test]
fn emptied_node_with_other_peers_shows_its_gateway_nothing_of_its_former_cluster() {
    for is_removed in [false, true] {
        let mut cluster = Cluster::start(3, 1);
        if is_removed {
            assert_eq!(remove_member(&mut cluster, 1, 0), Ok(()));
        }
        let new_index = cluster.add_node(0..1);
        cluster.nodes[0].peers = cluster.nodes[new_index].peers.clone();
        cluster.isolate(&[new_index]);
        wipe(&mut cluster, 0);
        let shows_cluster = |cluster: &Cluster| {
            let status = cluster.get_status(0);
            status.cluster_id.is_some() || status.is_removed || status.membership.get_members().count() > 0
        };
        assert!(!cluster.run_until(seconds(5), shows_cluster));
    }
}

#[test]
fn node_on_a_foreign_directory_reports_neither_cluster() {
    let (other, mut cluster) = (Cluster::start(3, 2), Cluster::start(3, 1));
    cluster.accepts_data_loss = true;
    start_on_foreign_directory(&mut cluster, &other, 0);
    cluster.run_for(seconds(1));
    let cluster_id = cluster.get_status(0).cluster_id.unwrap();
    assert!(cluster_id != get_cluster_id(&other, 0) && cluster_id != get_cluster_id(&cluster, 1));
}

#[test]
fn restore_ignores_members_outside_its_peers_once_their_cluster_has_been_silent() {
    let mut cluster = Cluster::start(3, 1);
    cluster.kill(1);
    cluster.nodes[0].peers.retain(|name, _| *name == get_name(0));
    wipe(&mut cluster, 0);
    cluster.run_for(seconds(2));
    cluster.kill(2);
    let restore = |cluster: &mut Cluster| {
        cluster.call(0, |consensus, now| consensus.begin_restore(now, Term(1)).map(drop)).unwrap()
    };
    cluster.run_for(seconds(3));
    assert!(matches!(restore(&mut cluster), Err(AdminError::NotAnswering(_))));
    cluster.run_for(seconds(10));
    assert_eq!(cluster.get_status(0).role, Role::Uninitialized);
    assert_eq!(restore(&mut cluster), Ok(()));
}

#[test]
fn restore_ignores_a_removed_node_that_still_runs() {
    let mut cluster = Cluster::start(3, 1);
    assert_eq!(remove_member(&mut cluster, 0, 2), Ok(()));
    assert!(cluster.run_until(seconds(5), |cluster| cluster.get_status(2).is_removed));
    cluster.kill(1);
    cluster.nodes[0].peers.retain(|name, _| *name == get_name(0));
    wipe(&mut cluster, 0);
    cluster.run_for(seconds(15));
    assert_eq!(cluster.get_status(0).role, Role::Uninitialized);
    // The first call asks the removed node for a new report.
    for expected in [Err(AdminError::Discovering), Ok(())] {
        assert_eq!(
            cluster.call(0, |consensus, now| consensus.begin_restore(now, Term(1)).map(drop)),
            Some(expected)
        );
        cluster.run_for(seconds(1));
    }
}
