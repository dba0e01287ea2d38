//! Open bugs that refuse a stored application, a cursor or a command. Each test asserts the right behaviour.

use std::process::Command;

use curlew_protocol::link::{NodeStatus, Role};
use serde_json::json;

use crate::stored_formats::prepare_node;
use crate::support::*;

/// The fixture is a backup that release 0.3.0 took of `own_env_app/app.ts`.
#[test]
fn a_stored_application_gets_no_context_member_of_a_later_release() {
    let directory = tempfile::tempdir().unwrap();
    let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/own_env_app/backup-0.3.0.tar.gz");
    run_successful(Command::new("tar").args(["-xzf", archive, "-C"]).arg(directory.path()));
    let mut cluster = prepare_node();
    cluster.nodes_mut()[0].start().unwrap();
    cluster.run_admin_command(["restore".into(), directory.path().join("backup")]).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    for member in ["config", "env", "crypto"] {
        assert_eq!(admin.call("getCurrency", json!({ "member": member })), "EUR", "{member}");
    }
}

#[test]
fn an_export_from_a_sealed_node_says_that_it_is_sealed() {
    let (mut cluster, _) = start_cluster(2);
    cluster.nodes_mut()[1].kill().unwrap();
    cluster.run_admin_command(["recover", "--accept-data-loss", "--lost=n2"]).unwrap();
    cluster.wait_for_leader().unwrap();
    cluster.nodes_mut()[1].start().unwrap();
    let is_sealed = |status: &NodeStatus| status.role == Role::Sealed;
    cluster.wait_for_statuses("n2 to be sealed", |statuses| statuses[1].clone().filter(is_sealed)).unwrap();
    let mut command = cluster.create_command();
    command.args(["export", "jobs", "--timeout=3s", "--url", &cluster.urls()[1]]);
    let error = run_failing(command.arg("--secret-file").arg(cluster.secret_file()));
    assert!(!error.contains("Usage:"), "{error}");
    assert!(error.contains("sealed"), "{error}");
}
