//! The TLS flags of servers and of client commands.

use std::fs;
use std::path::Path;
use std::process::Command;

use curlew_launcher::{ClusterConfig, LocalCluster, TlsFiles};
use tempfile::TempDir;

use crate::support::*;

fn start_tls_cluster() -> LocalCluster {
    LocalCluster::start(ClusterConfig { timeout: TIMEOUT, has_tls: true, ..ClusterConfig::new(BINARY, 1) })
        .unwrap()
}

fn create_client_command(cluster: &LocalCluster, url: &str, ca_file: &Path, arguments: &[&str]) -> Command {
    let mut command = cluster.create_command();
    command.args(arguments).args(["--url", url, "--secret-file"]).arg(cluster.secret_file());
    command.arg("--ca-file").arg(ca_file);
    command
}

#[test]
fn commands_reach_nodes_and_gateways_over_tls() {
    let mut cluster = start_tls_cluster();
    cluster.deploy(Path::new(FIXTURE_DIRECTORY)).unwrap();
    cluster.add_gateway(Vec::new()).unwrap();
    cluster.wait_until_ready().unwrap();
    let (url, ca_file) = (cluster.gateways()[0].url(), cluster.ca_file().unwrap());
    let listen =
        BackgroundCommand::spawn(&mut create_client_command(&cluster, &url, ca_file, &["listen", "zone:1"]));
    listen.wait_for_notice("joined");
    cluster.run_admin_command(["call", "createJob", r#"{"zone": 1}"#]).unwrap();
    assert_contains(listen.read_result(), "zone:1");

    let arguments = ["call", "getCount", "--timeout=2s"];
    let run_call =
        |url: &str, ca_file| run_failing(&mut create_client_command(&cluster, url, ca_file, &arguments));
    assert_contains(run_call(&url.replace("https", "http"), ca_file), "this port requires TLS");
    assert_contains(run_call(&url, cluster.secret_file()), "holds no PEM certificate");
}

#[test]
fn a_certificate_is_reloaded_when_its_files_change_and_on_sighup() {
    let cluster = start_tls_cluster();
    let (node, files, directory) =
        (&cluster.nodes()[0], cluster.tls_files().unwrap(), TempDir::new().unwrap());
    let renewed = TlsFiles::generate(directory.path()).unwrap();
    let arguments = ["status", "--timeout=1s"];
    let mut status = create_client_command(&cluster, &node.url(), &renewed.certificate_file, &arguments);
    assert_contains(run_failing(&mut status), "certificate");

    fs::copy(&renewed.certificate_file, &files.certificate_file).unwrap();
    wait_until("the mismatch is logged", || {
        node.read_log_tail().contains("keeping the previous TLS certificate")
    });
    fs::copy(&renewed.key_file, &files.key_file).unwrap();
    wait_until("the new certificate is served", || status.output().unwrap().status.success());

    node.reload_certificate().unwrap();
    wait_until("SIGHUP reloads", || {
        node.read_log_tail().matches("reloaded the TLS certificate").count() == 2
    });
}

#[test]
fn pem_files_may_start_with_a_byte_order_mark() {
    let cluster = start_tls_cluster();
    let (files, directory) = (cluster.tls_files().unwrap(), TempDir::new().unwrap());
    let renewed = TlsFiles::generate(directory.path()).unwrap();
    for (source, target) in
        [(&renewed.certificate_file, &files.certificate_file), (&renewed.key_file, &files.key_file)]
    {
        fs::write(target, format!("\u{feff}{}", fs::read_to_string(source).unwrap())).unwrap();
    }
    let url = cluster.nodes()[0].url();
    let mut status =
        create_client_command(&cluster, &url, &files.certificate_file, &["status", "--timeout=1s"]);
    wait_until("the new certificate is served and trusted", || status.output().unwrap().status.success());
}
