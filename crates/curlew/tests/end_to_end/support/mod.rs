//! A cluster with the fixture application, and helpers to drive it as a user does.

mod disk_snapshot;
mod http;
mod process;

use std::path::Path;
use std::time::{Duration, Instant};

use curlew_launcher::{ClusterConfig, LocalCluster};
pub use disk_snapshot::Snapshot;
pub use http::{Caller, create_http_client};
pub use process::{BackgroundCommand, run_failing, run_successful};
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_curlew");
pub const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixture");
/// Only a failing test waits this long.
pub const TIMEOUT: Duration = Duration::from_secs(60);

/// Starts a cluster without an application.
pub fn start_empty_cluster(node_count: usize) -> LocalCluster {
    LocalCluster::start(ClusterConfig { timeout: TIMEOUT, ..ClusterConfig::new(BINARY, node_count) }).unwrap()
}

/// Starts a cluster with the fixture application, and returns it with an admin on its first node.
pub fn start_cluster(node_count: usize) -> (LocalCluster, Caller) {
    let cluster = start_empty_cluster(node_count);
    cluster.deploy(Path::new(FIXTURE_DIRECTORY)).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    (cluster, admin)
}

/// Returns a caller on the first node.
pub fn create_caller(cluster: &LocalCluster, subject: &str, role: &str) -> Caller {
    Caller::new(&cluster.urls()[0]).with_token(Some(&cluster.mint_token(subject, &[role]).unwrap()))
}

/// Writes `app.ts` with the usual imports followed by `source`.
pub fn write_application(directory: &Path, source: &str) {
    let imports = r#"import { mutation, publishTo, query, room, t, table, task } from "@curlew/server";"#;
    std::fs::write(directory.join("app.ts"), format!("{imports}\n{source}")).unwrap();
}

pub fn create_application(source: &str) -> TempDir {
    let directory = TempDir::new().unwrap();
    write_application(directory.path(), source);
    directory
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn assert_contains(text: impl ToString, expected: &str) {
    let text = text.to_string();
    assert!(text.contains(expected), "expected {expected:?} in: {text}");
}
