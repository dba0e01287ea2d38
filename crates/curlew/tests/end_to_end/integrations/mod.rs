//! Actions, endpoints, `ctx.env`, presence and rate limits on real clusters, and what their tests share.

mod actions;
mod endpoints;
mod handovers;
mod known_issues;
mod orders;
mod origin;
mod presence;
mod rate_limits;
mod secrets;
pub mod stored_state;

use std::path::{Path, PathBuf};

use curlew_launcher::{ClusterConfig, LocalCluster};
use serde_json::{Value, json};

use self::origin::Origin;
use crate::support::*;

pub const APP_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/integrations_app");
/// The value of `ctx.env.KEY`.
const KEY: &str = "k3y-4f9a1c77e2";

fn get_env_file(cluster: &LocalCluster, index: usize) -> PathBuf {
    cluster.directory().join(format!("{index}.env"))
}

/// Returns stopped nodes that have `variables`, and may send requests to this machine.
fn prepare_cluster(node_count: usize, variables: &str, flags: &[&str]) -> LocalCluster {
    let node_arguments = flags.iter().map(Into::into).collect();
    let config = ClusterConfig { timeout: TIMEOUT, node_arguments, ..ClusterConfig::new(BINARY, node_count) };
    let mut cluster = LocalCluster::prepare(config).unwrap();
    for index in 0..node_count {
        let path = get_env_file(&cluster, index);
        std::fs::write(&path, variables).unwrap();
        cluster.nodes_mut()[index].extra_arguments.extend([
            "--env-file".into(),
            path.into(),
            "--allow-egress=127.0.0.1".into(),
        ]);
    }
    cluster
}

/// Starts a cluster with the application, and returns it with an admin on its first node.
fn start_application(node_count: usize, flags: &[&str]) -> (LocalCluster, Caller) {
    let mut cluster = prepare_cluster(node_count, &format!("KEY={KEY}"), flags);
    cluster.start_all().unwrap();
    cluster.deploy(Path::new(APP_DIRECTORY)).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    (cluster, admin)
}

/// Kills the leader, and starts it again once another node leads.
fn replace_leader(cluster: &mut LocalCluster) {
    let leader = cluster.wait_for_leader().unwrap();
    cluster.nodes_mut()[leader].kill().unwrap();
    cluster.wait_for_leader().unwrap();
    cluster.start_all().unwrap();
}

fn run_command(cluster: &LocalCluster, arguments: &[&str]) -> String {
    cluster.run_admin_command(arguments).unwrap()
}

fn list_notes(admin: &Caller, topic: &str) -> Vec<Value> {
    serde_json::from_value(admin.call("listNotes", json!({ "topic": topic }))).unwrap()
}

/// Waits until `topic` has `count` notes, and returns the last.
#[track_caller]
fn wait_for_notes(admin: &Caller, topic: &str, count: usize) -> Value {
    wait_until(&format!("{topic} has {count} notes"), || list_notes(admin, topic).len() >= count);
    let mut notes = list_notes(admin, topic);
    assert_eq!(notes.len(), count, "{notes:?}");
    notes.remove(count - 1)
}
