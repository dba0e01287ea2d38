//! Gateways whose state directories fail around a forced recovery. The tests of open bugs assert the right behaviour.

use std::fs;
use std::path::Path;

use curlew_launcher::LocalCluster;
use curlew_protocol::link::NodeStatus;

use crate::support::*;

#[derive(PartialEq)]
enum Stage {
    BeforeRecovery,
    /// The gateway serves the recovered epoch.
    AfterRecovery,
    /// The gateway has been killed.
    BeforeRestart,
}

/// Makes `directory` unwritable, also for root.
fn replace_with_file(directory: &Path) {
    fs::remove_dir_all(directory).unwrap();
    fs::write(directory, "").unwrap();
}

/// Recovers the last of three nodes alone, serves it through a gateway, and then brings back only the lost members.
/// Returns whether the gateway serves those after a restart. `change_directory` gets its state directory
/// at each stage.
fn is_retired_epoch_served(change_directory: impl Fn(&Path, Stage)) -> bool {
    let mut cluster = start_empty_cluster(3);
    cluster.add_gateway(Vec::new()).unwrap();
    cluster.wait_until_ready().unwrap();
    let state_directory = cluster.directory().join(cluster.gateways()[0].name());
    change_directory(&state_directory, Stage::BeforeRecovery);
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
    change_directory(&state_directory, Stage::AfterRecovery);
    cluster.nodes_mut()[2].kill().unwrap();
    cluster.gateways_mut()[0].kill().unwrap();
    cluster.nodes_mut()[..2].iter_mut().for_each(|node| node.start().unwrap());
    wait_for_epoch(&mut cluster, 0, false);

    change_directory(&state_directory, Stage::BeforeRestart);
    cluster.gateways_mut()[0].start().unwrap();
    let mut is_served = false;
    wait_until("the gateway serves or refuses the lost members", || {
        let mut command = cluster.create_command();
        command.args(["verify", "--timeout=2s", "--url", &cluster.gateways()[0].url(), "--secret-file"]);
        let output = command.arg(cluster.secret_file()).output().unwrap();
        is_served = cluster
            .wait_for_statuses("the gateway to answer", |statuses| Some(statuses[3].as_ref()?.ready))
            .unwrap();
        is_served || String::from_utf8_lossy(&output.stderr).contains("has served epoch")
    });
    is_served
}

#[test]
#[should_panic(expected = "known issue: a gateway without its stored epoch")]
fn a_replaced_gateway_does_not_serve_lost_members() {
    let is_served = is_retired_epoch_served(|directory, stage| {
        if stage == Stage::BeforeRestart {
            fs::remove_dir_all(directory).unwrap();
        }
    });
    assert!(!is_served, "known issue: a gateway without its stored epoch serves the lost members");
}

#[test]
fn a_gateway_whose_directory_is_deleted_before_a_recovery_does_not_serve_lost_members() {
    assert!(!is_retired_epoch_served(|directory, stage| {
        if stage == Stage::BeforeRecovery {
            fs::remove_dir_all(directory).unwrap();
        }
    }));
}

#[test]
fn a_gateway_that_cannot_store_a_recovery_does_not_serve_lost_members_after_a_restart() {
    let is_served = is_retired_epoch_served(|directory, stage| match stage {
        Stage::BeforeRecovery => replace_with_file(directory),
        Stage::AfterRecovery => {
            fs::remove_file(directory).unwrap();
            wait_until("the gateway stores the epoch", || {
                let mut entries = fs::read_dir(directory).into_iter().flatten().flatten();
                entries.any(|entry| entry.path().extension().is_some_and(|extension| extension == "json"))
            });
        }
        Stage::BeforeRestart => {}
    });
    assert!(!is_served);
}

#[test]
#[should_panic(expected = "known issue: a gateway that could never store its epoch")]
fn a_gateway_whose_directory_is_unwritable_until_its_exit_does_not_serve_lost_members() {
    let is_served = is_retired_epoch_served(|directory, stage| match stage {
        Stage::BeforeRecovery => replace_with_file(directory),
        Stage::AfterRecovery => {}
        Stage::BeforeRestart => fs::remove_file(directory).unwrap(),
    });
    assert!(!is_served, "known issue: a gateway that could never store its epoch serves the lost members");
}
