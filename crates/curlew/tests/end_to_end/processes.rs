//! A server's process survives SIGHUP and a standard error that fails.

use std::fs::File;
use std::process::{Child, Stdio};

use curlew_launcher::{LocalCluster, ReservedPort};
use rustix::process::{Pid, Signal, kill_process};

use crate::deploys::deploy_source;
use crate::support::*;

/// Starts a node or a gateway, which ends with `cluster`, and returns it with its URL once it answers.
fn spawn_server(cluster: &LocalCluster, arguments: &[&str], stderr: Stdio) -> (Child, String) {
    let port = ReservedPort::reserve_any().unwrap();
    let mut command = cluster.create_command();
    command.args(arguments).arg(format!("--listen={}", port.address()));
    let child = command.arg("--secret-file").arg(cluster.secret_file()).stderr(stderr).spawn().unwrap();
    let url = format!("http://{}", port.address());
    wait_until("the server is ready", || {
        create_http_client()
            .get(format!("{url}/readyz"))
            .send()
            .is_ok_and(|response| response.status() == 200)
    });
    (child, url)
}

fn has_dropped_lines(url: &str) -> bool {
    let text = create_http_client().get(format!("{url}/metrics")).send().unwrap().text().unwrap();
    text.lines().find_map(|line| line.strip_prefix("curlew_log_dropped_lines_total ")).unwrap() != "0"
}

fn stop_server(mut child: Child) {
    kill_process(Pid::from_child(&child), Signal::TERM).unwrap();
    wait_until("the server exits", || child.try_wait().unwrap().is_some());
    assert!(child.wait().unwrap().success());
}

fn create_closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

#[test]
fn a_node_serves_and_counts_dropped_lines_when_standard_error_fails() {
    let mut cluster = start_empty_cluster(1);
    let source = "export const logLines = mutation({ handler() {
        for (let index = 0; index < 100; index++) console.log('x'.repeat(4000));
    } });";
    deploy_source(&cluster, source, &[]).unwrap();
    let admin = create_caller(&cluster, "admin", "admin");
    cluster.nodes_mut()[0].kill().unwrap();
    let (name, peer_address) = (cluster.nodes()[0].name(), cluster.peer_address(0));
    let arguments = [
        "node",
        &format!("--name={name}"),
        &format!("--peers={name}={peer_address}"),
        &format!("--peer-listen={peer_address}"),
        &format!("--data-dir={}", cluster.data_directory(0).display()),
    ];
    let full_device = File::options().write(true).open("/dev/full").ok().map(Stdio::from);
    for stderr in [create_closed_pipe(), Stdio::piped()].into_iter().chain(full_device) {
        let (node, url) = spawn_server(&cluster, &arguments, stderr);
        // 8 MB of lines overflow the unread pipe and the queue.
        for _ in 0..20 {
            admin.with_url(&url).call("logLines", "{}");
        }
        wait_until("lines are counted as dropped", || has_dropped_lines(&url));
        stop_server(node);
    }
}

#[test]
fn a_gateway_serves_when_standard_error_is_closed() {
    let (cluster, admin) = start_cluster(1);
    let arguments = ["gateway", &format!("--nodes={}", cluster.peer_address(0))];
    let (gateway, url) = spawn_server(&cluster, &arguments, create_closed_pipe());
    admin.with_url(&url).call("getCount", "{}");
    wait_until("lines are counted as dropped", || has_dropped_lines(&url));
    stop_server(gateway);
}

#[test]
fn sighup_stops_neither_a_node_nor_a_gateway_without_tls() {
    let (mut cluster, admin) = start_cluster(1);
    let arguments = ["gateway", &format!("--nodes={}", cluster.peer_address(0))];
    let (gateway, url) = spawn_server(&cluster, &arguments, Stdio::null());
    kill_process(Pid::from_child(&gateway), Signal::HUP).unwrap();
    cluster.nodes()[0].reload_certificate().unwrap();
    admin.with_url(&url).call("getCount", "{}");
    stop_server(gateway);
    assert!(cluster.nodes_mut()[0].terminate(TIMEOUT).unwrap().success());
}
