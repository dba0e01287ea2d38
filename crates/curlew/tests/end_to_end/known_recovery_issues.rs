//! Open bugs of gateways after a forced recovery. Each test asserts the right behaviour.

use std::fs;
use std::path::Path;

use curlew_launcher::LocalCluster;
use curlew_protocol::link::NodeStatus;

use crate::support::*;

/// Recovers the last of three nodes alone, serves it through a gateway, and then brings back only the lost members.
/// Returns whether the gateway serves those after a restart. `change_directory` gets its state directory
/// before the recovery with `false`, and before the restart with `true`.
fn is_retired_epoch_served(change_directory: impl Fn(&Path, bool)) -> bool {
    let mut cluster = start_empty_cluster(3);
    cluster.add_gateway(Vec::new()).unwrap();
    cluster.wait_until_ready().unwrap();
    let state_directory = cluster.directory().join(cluster.gateways()[0].name());
    change_directory(&state_directory, false);
    let old_epoch = cluster.get_statuses().unwrap()[0].as_ref().unwrap().epoch;
    let wait_for_epoch = |cluster: &mut LocalCluster, index: usize, is_recovered: bool| {
        let is_serving = |statuses: &[Option<NodeStatus>]| {
            let status = statuses[index].as_ref()?;
            (status.ready && (status.epoch != old_epoch) == is_recovered).then_some(())
        };
        cluster.wait_for_statuses("a server to serve its epoch", is_serving).unwrap();
    };

    cluster.nodes_mut()[..2].iter_mut().for_each(|node| node.kill().unwrap());
    wait_until("the recovery succeeds", || {
        cluster.run_admin_command(["recover", "--accept-data-loss", "--lost", "n1,n2"]).is_ok()
    });
    wait_for_epoch(&mut cluster, 3, true);
    cluster.nodes_mut()[2].kill().unwrap();
    cluster.gateways_mut()[0].kill().unwrap();
    cluster.nodes_mut()[..2].iter_mut().for_each(|node| node.start().unwrap());
    wait_for_epoch(&mut cluster, 0, false);

    change_directory(&state_directory, true);
    cluster.gateways_mut()[0].start().unwrap();
    cluster
        .wait_for_statuses("the gateway to serve", |statuses| statuses[3].as_ref()?.ready.then_some(()))
        .is_ok()
}

#[test]
#[should_panic(expected = "known issue: a gateway without its stored epoch")]
fn a_replaced_gateway_does_not_serve_lost_members() {
    let is_served = is_retired_epoch_served(|directory, is_restart| {
        if is_restart {
            fs::remove_dir_all(directory).unwrap();
        }
    });
    assert!(!is_served, "known issue: a gateway without its stored epoch serves the lost members");
}

#[test]
#[should_panic(expected = "known issue: a gateway that could not store its epoch")]
fn a_gateway_that_cannot_store_a_recovery_does_not_serve_lost_members_after_a_restart() {
    let is_served = is_retired_epoch_served(|directory, is_restart| {
        if !is_restart {
            fs::remove_dir(directory).unwrap();
        }
    });
    assert!(!is_served, "known issue: a gateway that could not store its epoch serves the lost members");
}
