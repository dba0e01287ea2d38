//! A node that starts on the directory of another cluster.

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

#[test]
fn a_recovered_node_waits_for_its_peers_only_if_its_secret_and_its_addresses_have_changed() {
    let (mut other, _) = start_cluster(2);
    other.nodes_mut()[1].kill().unwrap();
    other.run_admin_command(["recover", "--accept-data-loss", "--lost=n2"]).unwrap();
    other.wait_for_leader().unwrap();
    let settings_path = other.data_directory(0).join("node-settings.json");
    wait_until("the settings are stored", || {
        std::fs::read(&settings_path).is_ok_and(|bytes| bytes.ends_with(b"}"))
    });
    other.nodes_mut()[0].kill().unwrap();

    let new_secret = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&new_secret, curlew_types::ClusterSecret::generate([7; 32]).expose_text()).unwrap();
    let silent_sockets = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [first, second] = silent_sockets.each_ref().map(|socket| socket.local_addr().unwrap());
    for (secret_file, is_served) in [(new_secret.path(), false), (other.secret_file(), true)] {
        let mut command = other.create_command();
        command.args(["node", "--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", "--name=n1"]);
        command.arg(format!("--peers=n1={first},n2={second}")).arg("--secret-file").arg(secret_file);
        let node = BackgroundCommand::spawn(command.arg("--data-dir").arg(other.data_directory(0)));
        let url = format!("http://{}", node.wait_for_notice("listening for clients address="));
        let mut is_ready = false;
        wait_until("the node serves or names the file", || {
            is_ready = create_http_client().get(format!("{url}/readyz")).send().unwrap().status() == 200;
            let mut command = other.create_command();
            let output =
                command.args(["status", "--url", &url, "--secret-file"]).arg(secret_file).output().unwrap();
            is_ready || String::from_utf8_lossy(&output.stdout).contains("node-settings.json")
        });
        assert_eq!(is_ready, is_served);
    }
}
