//! A node that starts on the directory of another cluster, whose members still run.

use std::net::TcpListener;
use std::time::{Duration, Instant};

use curlew_launcher::{ClusterConfig, LocalCluster};

use crate::deploys::deploy_source;
use crate::support::*;

const SOURCE: &str = r#"export const getName = query({ access: "public", handler: () => "other" });"#;

#[test]
fn a_gateway_on_a_foreign_directory_does_not_serve_while_its_peers_are_silent() {
    let mut other =
        LocalCluster::start(ClusterConfig { timeout: TIMEOUT, ..ClusterConfig::new(BINARY, 3) }).unwrap();
    deploy_source(&other, SOURCE, &[]).unwrap();
    other.nodes_mut()[0].kill().unwrap();

    // The other cluster cannot dial the node, and none of its members is in `--peers`.
    let silent_sockets = [(); 3].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let name = other.nodes()[0].name();
    let peers = [name, "x", "y"].into_iter().zip(&silent_sockets);
    let peers =
        Vec::from_iter(peers.map(|(name, socket)| format!("{name}={}", socket.local_addr().unwrap())));
    let mut command = other.create_command();
    command.args(["node", "--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--name", name]);
    command.args(["--peers", &peers.join(",")]).arg("--secret-file").arg(other.secret_file());
    let node = BackgroundCommand::spawn(command.arg("--data-dir").arg(other.data_directory(0)));
    let url = format!("http://{}/v1/call/getName", node.wait_for_notice("listening for clients address="));

    let deadline = Instant::now() + TIMEOUT;
    while Instant::now() < deadline {
        assert_eq!(create_http_client().post(&url).body("{}").send().unwrap().status(), 503);
        std::thread::sleep(Duration::from_millis(20));
    }
}
