//! The launcher's directory, ports and errors. The `curlew` crate's tests run it with real nodes.

use std::fs;
use std::net::TcpListener;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use curlew_launcher::{ClusterConfig, LaunchError, LocalCluster, ReservedPort};
use tempfile::TempDir;

/// The binary is `cat`, which refuses the flags of a node and exits.
fn create_config(directory: &Path) -> ClusterConfig {
    ClusterConfig { directory: Some(directory.into()), ..ClusterConfig::new("cat", 2) }
}

#[test]
fn a_reserved_port_can_be_bound_but_not_reserved_again() {
    let port = ReservedPort::reserve_any().unwrap();
    assert!(ReservedPort::reserve(port.address().port()).is_err());
    TcpListener::bind(port.address()).unwrap();
}

#[test]
fn a_reopened_directory_keeps_its_private_secret_and_peer_ports() {
    let directory = TempDir::new().unwrap();
    let [first, second] = [(); 2].map(|()| {
        let cluster = LocalCluster::prepare(create_config(directory.path())).unwrap();
        assert_eq!(cluster.secret_file().metadata().unwrap().permissions().mode() & 0o777, 0o600);
        (fs::read(cluster.secret_file()).unwrap(), cluster.peer_address(0), cluster.peer_address(1))
    });
    assert_eq!(first, second);
}

#[test]
fn an_unknown_layout_version_is_refused() {
    let directory = TempDir::new().unwrap();
    fs::write(directory.path().join("cluster.json"), r#"{"version":2}"#).unwrap();
    let error = LocalCluster::prepare(create_config(directory.path())).unwrap_err();
    assert!(error.to_string().contains("has format version 2, expected 1"), "{error}");
}

#[test]
fn a_node_that_exits_at_startup_is_reported_with_its_log() {
    let directory = TempDir::new().unwrap();
    let error = LocalCluster::start(create_config(directory.path())).unwrap_err();
    assert!(
        matches!(&error, LaunchError::ProcessExited { log_tail, .. } if log_tail.contains("cat")),
        "{error}"
    );
}
