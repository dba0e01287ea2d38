//! The source and the number of a returning node's checkpoint transfers.

use super::cluster::{Cluster, LinkFault, milliseconds, seconds};
use super::disk_faults::{compact_everywhere, start_cluster};
use super::node::Checkpoint;
use super::operator::{readmit_member, wait_until_sealed};
use super::sealing::{commit_on, recover_beside_majority};

fn get_checkpoint_index(cluster: &Cluster, index: usize) -> u64 {
    let Checkpoint::Intact(state) = &cluster.nodes[index].checkpoint else {
        panic!("n{index} has no checkpoint")
    };
    state.applied.index.0
}

#[test]
fn voter_that_the_majority_needs_fetches_from_the_near_leader() {
    let (mut cluster, [leader, returning, failing]) = start_cluster();
    let replica = cluster.add_ready_replica();
    cluster.make_node_distant(replica);
    cluster.link_faults.insert((replica, returning), LinkFault::BytesPerSecond(100_000.0));
    cluster.kill(returning);
    cluster.commit(5);
    compact_everywhere(&mut cluster);
    // The index of the installed checkpoint identifies its source.
    cluster.commit(1);
    cluster.run_for(milliseconds(100));
    cluster.write_checkpoint(replica, u64::MAX);
    let leader_index = get_checkpoint_index(&cluster, leader);
    assert!(get_checkpoint_index(&cluster, replica) > leader_index);

    cluster.restart(returning);
    cluster.kill(failing);
    cluster.wait_until("the voter has a checkpoint", |cluster| cluster.get_count("checkpoint installed") > 0);
    assert_eq!(
        get_checkpoint_index(&cluster, returning),
        leader_index,
        "a voter fetches from a distant replica"
    );
}

#[test]
fn compaction_during_the_transfer_of_a_readmitted_node_does_not_repeat_it() {
    let (mut cluster, [recovered, readmitted, other]) = recover_beside_majority();
    commit_on(&mut cluster, &[readmitted, other], 3);
    cluster.heal();
    wait_until_sealed(&mut cluster, &[readmitted, other]);
    cluster.transfer_duration = seconds(5);
    readmit_member(&mut cluster, recovered, readmitted).unwrap();
    cluster.wait_until("the transfer starts", |cluster| cluster.get_count("checkpoint fetched") == 1);
    commit_on(&mut cluster, &[recovered], 5);
    cluster.write_checkpoint(recovered, 0);
    // The node has neither a seal nor an id between the install and its admission, which a slow sync delays.
    cluster.nodes[recovered].sync_latency = milliseconds(600);
    while !cluster.run_until(milliseconds(1), |cluster| cluster.is_ready(readmitted)) {
        assert!(cluster.now < seconds(120), "{}", cluster.describe());
        cluster.write_checkpoint(recovered, 0);
    }
    let transfer_count = cluster.get_count("checkpoint fetched");
    assert_eq!(transfer_count, 1, "a readmitted node fetches a second checkpoint");
}
