//! A gateway at the process's limit on descriptors. The limit is shared by all threads, so this binary
//! has one test.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::{
    Connector, Gateway, GatewayConfig, GatewaySink, LinkSender, LinkTarget, TokenVerifier, Topology,
};
use curlew_protocol::link::LinkRequest;
use curlew_types::ClusterSecret;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use socket2::{Domain, Socket, Type};

const DESCRIPTOR_LIMIT: u16 = 96;
/// The time after which a request without a response counts as not accepted.
const ACCEPT_TIMEOUT: Duration = Duration::from_millis(500);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(30);

struct SilentNode;

impl Connector for SilentNode {
    fn connect(&self, _target: LinkTarget, _sink: Arc<dyn GatewaySink>) -> Box<dyn LinkSender> {
        Box::new(SilentNode)
    }
}

impl LinkSender for SilentNode {
    fn send(&mut self, _requests: Vec<LinkRequest>) {}
}

/// Creates a socket whose descriptor is above the limit, where it does not count against it.
fn create_client() -> Socket {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    rustix::io::fcntl_dupfd_cloexec(socket, DESCRIPTOR_LIMIT.into()).unwrap().into()
}

fn send_request(mut client: &Socket, address: SocketAddr) {
    client.connect(&address.into()).unwrap();
    client.write_all(b"GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n").unwrap();
}

fn read_response(mut client: &Socket, timeout: Duration) -> io::Result<()> {
    let mut status_line = [0; 12];
    client.set_read_timeout(Some(timeout))?;
    client.read_exact(&mut status_line)?;
    assert_eq!(&status_line, b"HTTP/1.1 200");
    Ok(())
}

#[test]
fn gateway_survives_a_lack_of_descriptors_and_leaves_a_reserve() {
    let clients: Vec<_> = (0..DESCRIPTOR_LIMIT).map(|_| create_client()).collect();
    let limit = Rlimit { current: Some(DESCRIPTOR_LIMIT.into()), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    let config = GatewayConfig::new(
        "n1".into(),
        TokenVerifier::new(ClusterSecret::generate([1; 32]), None),
        Topology::Embedded,
    );
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let gateway =
        Gateway::start(GatewayConfig { shard_count: 1, ..config }, listener, Arc::new(SilentNode)).unwrap();
    let address = gateway.get_local_address();

    let files: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
    send_request(&clients[0], address);
    assert!(read_response(&clients[0], ACCEPT_TIMEOUT).is_err());
    drop(files);
    read_response(&clients[0], RESPONSE_TIMEOUT).unwrap();

    // The process itself holds more than the reserve, as a leader with many links does.
    let _own_files = [(); 30].map(|()| File::open("/dev/null").unwrap());
    // All of these clients stay connected, and would together take every descriptor.
    for client in &clients[1..] {
        send_request(client, address);
        read_response(client, RESPONSE_TIMEOUT).unwrap();
        File::open("/dev/null").unwrap();
    }
}
