//! Open bugs. Each test asserts the right behaviour, and is expected to fail at its last assertion.

mod catch_up;
mod leadership;
mod readiness;
mod recovery;

use std::time::Duration;

use super::cluster::{Cluster, LinkFault, get_name, milliseconds};

/// Adds a replica, and returns its index once it is ready.
fn add_replica(cluster: &mut Cluster) -> usize {
    let index = cluster.add_node(0..3);
    let (name, address) = (get_name(index), format!("host{index}"));
    let result = cluster.run_admin(0, |consensus, now, id| consensus.add_replica(now, id, name, address));
    assert_eq!(result, Ok(()));
    cluster.wait_until_converged();
    index
}

/// Gives every link of node `index` a round trip of 60 ms.
fn make_node_distant(cluster: &mut Cluster, index: usize) {
    let fault = LinkFault::Delay(milliseconds(30));
    for other in cluster.get_others(&[index]) {
        cluster.link_faults.extend([((index, other), fault), ((other, index), fault)]);
    }
}

/// Proposes an entry every 20 ms for `duration`, and returns whether `condition` held at any time.
fn run_load_until(cluster: &mut Cluster, duration: Duration, condition: impl Fn(&Cluster) -> bool) -> bool {
    (0..duration.as_millis() / 20).any(|_| {
        if let Some(leader) = cluster.find_leader() {
            cluster.propose(leader);
        }
        cluster.run_until(milliseconds(20), &condition)
    })
}
