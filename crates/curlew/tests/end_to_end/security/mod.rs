//! Authentication and authorization, and what the tests of both share.

mod deleted_values;
mod endpoints;
mod gateway_credential;
#[cfg(target_os = "linux")]
mod gateway_memory;
#[cfg(target_os = "linux")]
mod hostile_input;
#[cfg(target_os = "linux")]
mod link_memory;
mod malformed_links;
mod outside_logins;
mod permits;
mod refusals;
mod revocation;
mod rotation;
mod slow_access;
mod withdrawn_access;

use std::ffi::OsString;
use std::net::TcpStream;
use std::path::Path;
use std::time::Duration;

use curlew_gateway::token::{TokenKey, read_unix_time_ms};
use curlew_launcher::{ClusterConfig, LocalCluster};
use curlew_types::ClusterSecret;
use serde_json::{Value, json};
use tungstenite::client::IntoClientRequest;
use tungstenite::stream::MaybeTlsStream;

use crate::support::*;

pub fn start_cluster_with_flags(node_count: usize, flags: &[&str]) -> LocalCluster {
    let node_arguments = flags.iter().map(OsString::from).collect();
    let config = ClusterConfig { timeout: TIMEOUT, node_arguments, ..ClusterConfig::new(BINARY, node_count) };
    let cluster = LocalCluster::start(config).unwrap();
    cluster.deploy(Path::new(FIXTURE_DIRECTORY)).unwrap();
    cluster
}

fn read_secret(cluster: &LocalCluster) -> ClusterSecret {
    std::fs::read_to_string(cluster.secret_file()).unwrap().parse().unwrap()
}

fn mint_token(secret: &ClusterSecret, subject: &str, role: &str) -> String {
    TokenKey::new(secret)
        .mint(subject, &[role.into()], read_unix_time_ms(), Duration::from_secs(3600))
        .unwrap()
}

fn write_gateway_credential(cluster: &LocalCluster) {
    let credential =
        run_successful(cluster.create_command().args(["secret", "--gateway"]).arg(cluster.secret_file()));
    std::fs::write(cluster.directory().join("credential"), credential).unwrap();
}

/// Starts a gateway that has only the file `credential` in the cluster's directory, and returns its URL.
pub fn start_restricted_gateway(cluster: &LocalCluster) -> (BackgroundCommand, String) {
    start_restricted_gateway_with_flags(cluster, &[])
}

pub fn start_restricted_gateway_with_flags(
    cluster: &LocalCluster,
    flags: &[&str],
) -> (BackgroundCommand, String) {
    write_gateway_credential(cluster);
    let mut command = cluster.create_command();
    command.args([
        "gateway",
        "--listen=127.0.0.1:0",
        &format!("--nodes={}", cluster.peer_address(0)),
        "--secret-file",
    ]);
    let gateway = BackgroundCommand::spawn(command.arg(cluster.directory().join("credential")).args(flags));
    let url = format!("http://{}", gateway.wait_for_notice("listening for clients address="));
    wait_until("the gateway serves", || {
        let response = Caller::new(&url).send("getCount", "{}");
        // Only a node can say that the deployed application has no such query.
        response.status == 200 || response.body["error"]["code"] == "unknown_procedure"
    });
    (gateway, url)
}

/// A WebSocket that speaks JSON.
pub struct Socket(tungstenite::WebSocket<MaybeTlsStream<TcpStream>>);

impl Socket {
    /// Returns the status of a refused handshake.
    fn connect_from(url: &str, origin: Option<&str>) -> Result<Self, u16> {
        let mut request = format!("{}/v1/ws", url.replace("http", "ws")).into_client_request().unwrap();
        request.headers_mut().extend(origin.map(|origin| (hyper::header::ORIGIN, origin.parse().unwrap())));
        match tungstenite::connect(request) {
            Ok((socket, _)) => {
                let MaybeTlsStream::Plain(stream) = socket.get_ref() else {
                    unreachable!("the URL has no TLS")
                };
                stream.set_read_timeout(Some(TIMEOUT)).unwrap();
                Ok(Self(socket))
            }
            Err(tungstenite::Error::Http(response)) => Err(response.status().as_u16()),
            Err(error) => panic!("{error}"),
        }
    }

    /// Connects and sends `hello`, without waiting for its answer.
    pub fn open(url: &str, token: Option<&str>) -> Self {
        let mut socket = Self::connect_from(url, None).unwrap();
        socket.send(json!({"hello": {"version": curlew_protocol::frame::PROTOCOL_VERSION, "token": token}}));
        socket
    }

    fn send(&mut self, frame: Value) {
        self.0.send(frame.to_string().into()).unwrap();
    }

    /// Returns the next frame other than a heartbeat.
    #[track_caller]
    fn read_any_frame(&mut self) -> Value {
        loop {
            let frame: Value = serde_json::from_slice(&self.0.read().unwrap().into_data()).unwrap();
            if frame.get("heartbeat").is_none() {
                return frame;
            }
        }
    }

    /// Returns the fields of the next frame other than a heartbeat, which must be of `expected_kind`.
    #[track_caller]
    pub fn read_frame(&mut self, expected_kind: &str) -> Value {
        let mut frame = self.read_any_frame();
        assert!(frame.get(expected_kind).is_some(), "expected {expected_kind}, got {frame}");
        frame[expected_kind].take()
    }

    #[track_caller]
    fn expect_error(&mut self, expected_kind: &str, expected_code: &str) {
        let frame = self.read_frame(expected_kind);
        assert_eq!(frame["error"]["code"], expected_code, "{frame}");
    }
}
