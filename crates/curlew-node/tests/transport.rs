//! The peer transport and gateway links, on loopback.

use std::collections::HashSet;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Barrier, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use curlew_node::transport::{
    Connection, ConnectionPoller, Lane, MAX_MESSAGE_BYTES, OutgoingMessage, PeerTransport, PolledConnection,
    SendError, TransportConfig, TransportError, TransportHandler, dial_gateway_link,
};
use curlew_types::NodeName;
use parking_lot::Mutex;
use rand::{Rng, RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

const TIMEOUT: Duration = Duration::from_secs(60);
const SECRET: &str = "0123456789abcdef0123456789abcdef0123456789abcdef";

fn create_config(name: &str) -> TransportConfig {
    let config = TransportConfig::new(name.into(), SECRET.parse().unwrap());
    TransportConfig { handshake_timeout: TIMEOUT, idle_timeout: TIMEOUT, ..config }
}

fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not become true");
        thread::sleep(Duration::from_millis(2));
    }
}

fn bind_loopback() -> (TcpListener, String) {
    let socket = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (socket, address)
}

fn connect_socket(address: &str) -> TcpStream {
    let socket = TcpStream::connect(address).unwrap();
    socket.set_read_timeout(Some(TIMEOUT)).unwrap();
    socket
}

/// Returns what the other end sent before it closed the connection.
fn read_until_closed(mut socket: TcpStream) -> Vec<u8> {
    let mut bytes = Vec::new();
    if let Err(error) = socket.read_to_end(&mut bytes) {
        assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
    }
    bytes
}

/// Its channels have no buffer, so a test that does not receive stalls the connection.
struct ChannelHandler {
    /// One for each lane, so that a stalled lane holds no thread of another.
    pollers: [Arc<ConnectionPoller>; 3],
    idle_timeout: Duration,
    disconnects: mpsc::Sender<NodeName>,
    verified_addresses: mpsc::Sender<String>,
    links: mpsc::Sender<Connection>,
}

impl TransportHandler for ChannelHandler {
    fn serve_peer_connection(&self, lane: Lane, connection: Connection) -> TransportError {
        self.pollers[lane as usize].serve_connection(connection, self.idle_timeout)
    }

    fn handle_peer_disconnected(&self, peer: &NodeName) {
        let _ = self.disconnects.send(peer.clone());
    }

    fn handle_verified_address(&self, _peer: &NodeName, address: &str) {
        let _ = self.verified_addresses.send(address.to_owned());
    }

    fn serve_gateway_link(&self, link: Connection) {
        let _ = self.links.send(link);
    }
}

/// Starts a poller with three threads, which pass each message to `messages`.
fn start_poller(messages: mpsc::SyncSender<(NodeName, Vec<u8>)>) -> Arc<ConnectionPoller> {
    let poller = Arc::new(ConnectionPoller::new().unwrap());
    for _ in 0..3 {
        let (poller, messages) = (Arc::clone(&poller), messages.clone());
        thread::spawn(move || {
            loop {
                poller.read_messages(|peer, message| drop(messages.send((peer.clone(), message.to_vec()))));
            }
        });
    }
    poller
}

struct TestNode {
    name: NodeName,
    address: String,
    transport: PeerTransport,
    lanes: [mpsc::Receiver<(NodeName, Vec<u8>)>; 3],
    disconnects: mpsc::Receiver<NodeName>,
    verified_addresses: mpsc::Receiver<String>,
    links: mpsc::Receiver<Connection>,
}

impl TestNode {
    fn start(config: TransportConfig) -> Self {
        let (socket, address) = bind_loopback();
        let [(control_sender, control), (replication_sender, replication), (bulk_sender, bulk)] =
            std::array::from_fn(|_| mpsc::sync_channel(0));
        let ((disconnect_sender, disconnects), (link_sender, links)) = (mpsc::channel(), mpsc::channel());
        let (address_sender, verified_addresses) = mpsc::channel();
        let handler = ChannelHandler {
            verified_addresses: address_sender,
            pollers: [control_sender, replication_sender, bulk_sender].map(start_poller),
            idle_timeout: config.idle_timeout,
            disconnects: disconnect_sender,
            links: link_sender,
        };
        let name = config.name.clone();
        let config = TransportConfig { advertised_address: Some(address.clone()), ..config };
        let transport = PeerTransport::start(config, socket, Arc::new(handler)).unwrap();
        Self {
            name,
            address,
            transport,
            lanes: [control, replication, bulk],
            disconnects,
            verified_addresses,
            links,
        }
    }

    fn set_peer(&self, name: &str, address: &str) {
        self.transport.set_peers([(name.into(), address.to_owned())]).unwrap();
    }

    fn wait_until_connected(&self, other: &Self) {
        for lane in [Lane::Control, Lane::Replication, Lane::Bulk] {
            wait_until(|| self.transport.is_connected(&other.name, lane));
            wait_until(|| other.transport.is_connected(&self.name, lane));
        }
    }

    fn receive_message(&self, sender: &Self, lane: Lane) -> Vec<u8> {
        let (name, message) = self.lanes[lane as usize].recv_timeout(TIMEOUT).unwrap();
        assert_eq!(name, sender.name);
        message
    }

    fn check_round_trip(&self, other: &Self) {
        for (sender, receiver) in [(self, other), (other, self)] {
            sender.transport.send(&receiver.name, Lane::Control, b"ping".to_vec()).unwrap();
            assert_eq!(receiver.receive_message(sender, Lane::Control), b"ping");
        }
    }

    fn wait_for_dial_error(&self, peer: &str, expected_text: &str) {
        wait_until(|| self.transport.get_dial_error(peer).is_some_and(|error| error.contains(expected_text)));
    }
}

fn start_pair(config: TransportConfig) -> (TestNode, TestNode) {
    let (first, second) = (TestNode::start(config), TestNode::start(create_config("n2")));
    first.set_peer("n2", &second.address);
    first.wait_until_connected(&second);
    (first, second)
}

/// Forwards connections. It records what dialers send, and can drop or alter bytes.
#[derive(Default)]
struct Proxy {
    is_dropping: AtomicBool,
    is_corrupting: AtomicBool,
    /// Whether new connections are closed at once. The open ones go on.
    is_refusing: AtomicBool,
    dialer_bytes: Mutex<Vec<u8>>,
    /// The dialer's side of an exit watch that has sent a keepalive.
    held_exit_watch: Mutex<Option<TcpStream>>,
}

impl Proxy {
    fn start(target: &str) -> (Arc<Self>, String) {
        let (socket, address) = bind_loopback();
        let (proxy, target) = (Arc::new(Self::default()), target.to_owned());
        let result = (Arc::clone(&proxy), address);
        thread::spawn(move || {
            for dialer in socket.incoming().map(Result::unwrap).filter(|_| !proxy.is_refusing.load(SeqCst)) {
                let Ok(acceptor) = TcpStream::connect(&target) else { return };
                let (dialer, acceptor) = (Arc::new(dialer), Arc::new(acceptor));
                for (input, output, is_dialer) in
                    [(dialer.clone(), acceptor.clone(), true), (acceptor, dialer, false)]
                {
                    let proxy = Arc::clone(&proxy);
                    thread::spawn(move || proxy.forward_bytes(&input, &output, is_dialer));
                }
            }
        });
        result
    }

    fn forward_bytes(&self, mut input: &TcpStream, mut output: &TcpStream, is_dialer: bool) {
        let mut buffer = [0; 4096];
        while let Ok(length @ 1..) = input.read(&mut buffer) {
            if is_dialer && buffer[..length] == [0] {
                *self.held_exit_watch.lock() = input.try_clone().ok();
            }
            if is_dialer {
                self.dialer_bytes.lock().extend_from_slice(&buffer[..length]);
                buffer[length - 1] ^= u8::from(self.is_corrupting.load(SeqCst));
            }
            if !self.is_dropping.load(SeqCst) && output.write_all(&buffer[..length]).is_err() {
                break;
            }
        }
        if !self.is_dropping.load(SeqCst) {
            let _ = output.shutdown(Shutdown::Both);
        }
    }
}

#[test]
fn an_unlisted_peer_is_answered() {
    let (first, second) = start_pair(create_config("n1"));
    first.check_round_trip(&second);
    assert_eq!(second.transport.get_advertised_address("n1"), Some(first.address.clone()));
    assert_eq!(first.transport.send("n3", Lane::Control, vec![1]), Err(SendError::Disconnected));
}

#[test]
fn the_advertised_address_replaces_a_listed_one_only_if_that_fails() {
    let (first, second) = start_pair(create_config("n1"));
    let other = TestNode::start(create_config("n3"));
    let (_proxy, proxy_address) = Proxy::start(&first.address);
    let (refusing_proxy, refusing_address) = Proxy::start(&first.address);
    refusing_proxy.is_refusing.store(true, SeqCst);
    for (listed_address, expected_address) in [
        (&other.address, &first.address),
        (&proxy_address, &proxy_address),
        (&refusing_address, &first.address),
    ] {
        second.set_peer("n1", listed_address);
        assert_eq!(&second.verified_addresses.recv_timeout(TIMEOUT).unwrap(), expected_address);
    }
}

#[test]
fn peers_that_dial_each_other_exchange_messages() {
    for _ in 0..10 {
        let (first, second) = (TestNode::start(create_config("n1")), TestNode::start(create_config("n2")));
        first.set_peer("n2", &second.address);
        second.set_peer("n1", &first.address.replace("127.0.0.1", "localhost"));
        first.wait_until_connected(&second);
        first.check_round_trip(&second);
        assert!(first.disconnects.try_recv().is_err());
    }
}

#[test]
fn messages_of_any_size_from_several_threads_keep_their_order() {
    fn generate_messages(thread_index: u8) -> impl Iterator<Item = Vec<u8>> {
        let mut random = ChaCha8Rng::seed_from_u64(thread_index.into());
        (0..600).map(move |_| {
            let max_length = 1 << random.random_range(1..18);
            let mut message = vec![0; random.random_range(1..max_length)];
            random.fill_bytes(&mut message);
            message[0] = thread_index;
            message
        })
    }
    let (first, second) = start_pair(create_config("n1"));
    let transport = &first.transport;
    thread::scope(|scope| {
        for thread_index in 0..3 {
            scope.spawn(move || {
                generate_messages(thread_index)
                    .for_each(|message| transport.send("n2", Lane::Control, message).unwrap());
            });
        }
        let mut expected = [0, 1, 2].map(generate_messages);
        for _ in 0..3 * 600 {
            let message = second.receive_message(&first, Lane::Control);
            assert!(expected[usize::from(message[0])].next() == Some(message));
        }
    });
}

#[test]
fn the_size_limit_is_exact() {
    let (first, second) = start_pair(create_config("n1"));
    let result = first.transport.send("n2", Lane::Bulk, vec![0; MAX_MESSAGE_BYTES + 1]);
    assert_eq!(result, Err(SendError::MessageTooLarge(MAX_MESSAGE_BYTES + 1)));
    for length in [0, MAX_MESSAGE_BYTES].into_iter().chain(65_510..65_540) {
        first.transport.send("n2", Lane::Bulk, vec![7; length]).unwrap();
        assert!(second.receive_message(&first, Lane::Bulk) == vec![7; length]);
    }
}

#[test]
fn a_full_replication_queue_drops_messages_and_does_not_block_control() {
    let (first, second) = start_pair(TransportConfig { max_queue_bytes: 1 << 20, ..create_config("n1") });
    let create_message = |index: usize| vec![index as u8; 50_000];
    let send_message = |index| first.transport.send("n2", Lane::Replication, create_message(index));
    let accepted_count = (0..).find(|index| send_message(*index) == Err(SendError::QueueFull)).unwrap();
    first.check_round_trip(&second);
    for index in 0..accepted_count {
        assert!(second.receive_message(&first, Lane::Replication) == create_message(index));
    }
    send_message(accepted_count + 1).unwrap();
    assert!(second.receive_message(&first, Lane::Replication) == create_message(accepted_count + 1));
}

#[test]
fn shared_parts_follow_the_head_of_a_message() {
    let (first, second) = start_pair(create_config("n1"));
    for part_bytes in [0, 10, 200_000] {
        let parts = [vec![1; 3], vec![2; part_bytes], vec![3; part_bytes]];
        let shared_parts = parts[1..].iter().cloned().map(Into::into).collect();
        let message = OutgoingMessage { head: parts[0].clone(), shared_parts };
        first.transport.send("n2", Lane::Replication, message).unwrap();
        assert!(second.receive_message(&first, Lane::Replication) == parts.concat());
    }
}

#[test]
fn bulk_messages_are_spread_over_eight_connections() {
    /// Reports the thread that reads each message, which is that of its connection.
    struct ThreadHandler(mpsc::Sender<thread::ThreadId>);

    impl TransportHandler for ThreadHandler {
        fn serve_peer_connection(&self, _lane: Lane, connection: Connection) -> TransportError {
            connection.receive_messages(|_| _ = self.0.send(thread::current().id()))
        }

        fn handle_peer_disconnected(&self, _peer: &NodeName) {}

        fn serve_gateway_link(&self, _link: Connection) {}
    }

    let ((socket, address), (id_sender, thread_ids)) = (bind_loopback(), mpsc::channel());
    let _receiver =
        PeerTransport::start(create_config("n2"), socket, Arc::new(ThreadHandler(id_sender))).unwrap();
    let sender = TestNode::start(create_config("n1"));
    sender.set_peer("n2", &address);
    wait_until(|| sender.transport.is_connected("n2", Lane::Bulk));
    wait_until(|| {
        (0..8).for_each(|_| sender.transport.send("n2", Lane::Bulk, vec![1]).unwrap());
        HashSet::<_>::from_iter((0..8).map(|_| thread_ids.recv_timeout(TIMEOUT).unwrap())).len() == 8
    });
}

#[test]
fn a_stopped_peer_is_reported_and_reached_at_its_new_address() {
    let (first, second) = start_pair(create_config("n1"));
    first.transport.set_peers([]).unwrap();
    drop(second);
    assert_eq!(&*first.disconnects.recv_timeout(TIMEOUT).unwrap(), "n2");
    assert_eq!(first.transport.send("n2", Lane::Control, vec![1]), Err(SendError::Disconnected));
    wait_until(|| !first.transport.is_connected("n2", Lane::Bulk));
    let second = TestNode::start(create_config("n2"));
    first.set_peer("n2", &second.address);
    first.wait_until_connected(&second);
    first.check_round_trip(&second);
}

/// A dying process closes its other connections only after its memory is freed.
#[test]
fn a_peer_is_reported_when_its_exit_watch_alone_closes() {
    let (first, second) = (TestNode::start(create_config("n1")), TestNode::start(create_config("n2")));
    let (proxy, address) = Proxy::start(&second.address);
    first.set_peer("n2", &address);
    first.wait_until_connected(&second);
    wait_until(|| proxy.held_exit_watch.lock().is_some());
    assert!(first.disconnects.try_recv().is_err());
    // A dying process completes no handshake. One that completed at once would make the report unnecessary.
    proxy.is_refusing.store(true, SeqCst);
    proxy.held_exit_watch.lock().take().unwrap().shutdown(Shutdown::Both).unwrap();
    assert_eq!(&*first.disconnects.recv_timeout(TIMEOUT).unwrap(), "n2");
}

#[cfg(target_os = "linux")]
#[test]
fn the_watched_socket_is_only_in_the_descriptor_table_of_one_thread() {
    let list_files = |task: &std::path::Path| -> Vec<_> {
        let entries = std::fs::read_dir(task.join("fd")).into_iter().flatten().flatten();
        entries.filter_map(|entry| std::fs::read_link(entry.path()).ok()).collect()
    };
    let _nodes = start_pair(create_config("n1"));
    wait_until(|| {
        let shared_files = list_files("/proc/self".as_ref());
        let mut tasks = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        tasks.any(|task| matches!(&list_files(&task.path())[..], [file] if !shared_files.contains(file)))
    });
}

#[test]
fn traffic_resumes_after_a_silent_partition() {
    let short_timeout = Duration::from_secs(1);
    let [first, second] = ["n1", "n2"].map(|name| {
        TestNode::start(TransportConfig {
            handshake_timeout: short_timeout,
            idle_timeout: short_timeout,
            keepalive_interval: short_timeout / 20,
            ..create_config(name)
        })
    });
    let (proxy, address) = Proxy::start(&second.address);
    first.set_peer("n2", &address);
    first.wait_until_connected(&second);
    proxy.is_dropping.store(true, SeqCst);
    assert_eq!(&*first.disconnects.recv_timeout(TIMEOUT).unwrap(), "n2");
    assert_eq!(&*second.disconnects.recv_timeout(TIMEOUT).unwrap(), "n1");
    proxy.is_dropping.store(false, SeqCst);
    wait_until(|| {
        let _ = first.transport.send("n2", Lane::Control, vec![1]);
        second.lanes[Lane::Control as usize].try_recv().is_ok()
    });
}

#[test]
fn a_connection_is_read_while_the_threads_that_read_its_earlier_messages_block() {
    let node = TestNode::start(create_config("n1"));
    let link = dial_gateway_link(&create_config("g1"), &node.address).unwrap();
    let (poller, accepted) = (ConnectionPoller::new().unwrap(), node.links.recv_timeout(TIMEOUT).unwrap());
    let ((message_sender, messages), barrier) = (mpsc::channel(), Barrier::new(4));
    thread::scope(|scope| {
        let server = scope.spawn(|| poller.serve_connection(accepted, TIMEOUT));
        for _ in 0..3 {
            scope.spawn(|| {
                let mut received = None;
                while received.is_none() {
                    poller.read_messages(|_, message| received = Some(message.to_vec()));
                }
                message_sender.send(received).unwrap();
                barrier.wait();
            });
        }
        for index in 0..3 {
            link.get_sender().send(vec![index]).unwrap();
            assert_eq!(messages.recv_timeout(TIMEOUT).unwrap(), Some(vec![index]));
        }
        barrier.wait();
        drop(link);
        poller.read_messages(|_, _| panic!("the connection has no further message"));
        assert!(matches!(server.join().unwrap(), TransportError::Closed));
    });
}

#[test]
fn an_idle_connection_sends_keepalives() {
    let node = TestNode::start(create_config("n1"));
    let (proxy, address) = Proxy::start(&node.address);
    let config = TransportConfig { keepalive_interval: Duration::from_millis(5), ..create_config("g1") };
    let link = dial_gateway_link(&config, &address).unwrap();
    let accepted = node.links.recv_timeout(TIMEOUT).unwrap();
    let handshake_bytes = proxy.dialer_bytes.lock().len();
    wait_until(|| proxy.dialer_bytes.lock().len() > handshake_bytes + 100);
    drop(link);
    assert!(matches!(
        accepted.receive_messages(|_| panic!("a keepalive is no message")),
        TransportError::Closed
    ));
}

#[test]
fn a_wrong_secret_is_refused() {
    let secret = SECRET.replace('0', "1").parse().unwrap();
    let first = TestNode::start(TransportConfig { secret, ..create_config("n1") });
    let second = TestNode::start(create_config("n2"));
    first.set_peer("n2", &second.address);
    first.wait_for_dial_error("n2", "different cluster secrets");
    assert!(!second.transport.is_connected("n1", Lane::Control));
    let result = dial_gateway_link(&create_config("g1"), &first.address);
    assert!(matches!(result, Err(TransportError::AuthenticationFailed)));
}

#[test]
fn a_dialer_tries_its_accepted_secrets() {
    let node = TestNode::start(create_config("n1"));
    let secret = format!("{}\naccept {SECRET}", SECRET.replace('0', "1")).parse().unwrap();
    assert!(dial_gateway_link(&TransportConfig { secret, ..create_config("g1") }, &node.address).is_ok());
}

#[test]
fn a_wrong_name_and_a_reflection_are_refused() {
    let (first, second) = (TestNode::start(create_config("n1")), TestNode::start(create_config("n2")));
    first.set_peer("n3", &second.address);
    first.wait_for_dial_error("n3", r#"found node "n2""#);
    first.set_peer("n3", &first.address);
    first.wait_for_dial_error("n3", r#"found node "n1""#);
    assert!(!second.transport.is_connected("n1", Lane::Control));
    assert!(!first.transport.is_connected("n1", Lane::Control));
}

#[test]
fn an_unknown_version_is_refused_by_name() {
    let node = TestNode::start(create_config("n1"));
    let mut socket = connect_socket(&node.address);
    socket.write_all(b"CURLEWPP\x09\x00\x01 and the rest of a newer handshake").unwrap();
    assert_eq!(read_until_closed(socket), b"CURLEWPP\x01\x00\x01");

    let (newer_node, address) = bind_loopback();
    let dialer = thread::spawn(move || dial_gateway_link(&create_config("g1"), &address).err());
    let (mut socket, _) = newer_node.accept().unwrap();
    socket.write_all(b"CURLEWPP\x09\x00\x01").unwrap();
    assert!(matches!(dialer.join().unwrap(), Some(TransportError::UnknownVersion { version: 9, .. })));
}

#[test]
fn a_handshake_settles_on_the_newest_common_cluster_version() {
    use curlew_types::{ClusterVersion, VersionRange};
    let configure_versions = |name, min, max| TransportConfig {
        versions: VersionRange { min: ClusterVersion(min), max: ClusterVersion(max) },
        ..create_config(name)
    };
    let node = TestNode::start(configure_versions("n1", 3, 4));
    for (min, max, expected) in [(2, 3, 3), (3, 4, 4), (4, 5, 4)] {
        let link = dial_gateway_link(&configure_versions("g1", min, max), &node.address).unwrap();
        let accepted = node.links.recv_timeout(TIMEOUT).unwrap();
        assert_eq!([link.get_version(), accepted.get_version()], [ClusterVersion(expected); 2]);
    }
    let error = dial_gateway_link(&configure_versions("g1", 5, 6), &node.address).err().unwrap().to_string();
    assert!(error.contains("version 3 to 4, but this build supports only version 5 to 6"), "{error}");
    assert!(node.links.try_recv().is_err());
}

#[test]
fn replayed_mutated_and_arbitrary_handshakes_open_no_link() {
    let node = TestNode::start(create_config("n1"));
    let (proxy, address) = Proxy::start(&node.address);
    let _link = dial_gateway_link(&create_config("g1"), &address).unwrap();
    let _accepted = node.links.recv_timeout(TIMEOUT).unwrap();
    let recorded = proxy.dialer_bytes.lock().clone();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for round in 0..300 {
        let mut bytes = recorded.clone();
        let offset = random.random_range(0..bytes.len());
        match round % 4 {
            0 => {}
            1 => bytes[offset] ^= 1 << random.random_range(0..8),
            2 => bytes.truncate(offset),
            _ => random.fill_bytes(&mut bytes[offset..]),
        }
        let mut socket = connect_socket(&node.address);
        socket.write_all(&bytes).unwrap();
        let _ = socket.shutdown(Shutdown::Write);
        read_until_closed(socket);
    }
    assert!(node.links.try_recv().is_err());
    assert!(dial_gateway_link(&create_config("g2"), &node.address).is_ok());
}

#[test]
fn messages_are_encrypted_and_an_altered_one_closes_the_link() {
    let node = TestNode::start(create_config("n1"));
    let (proxy, address) = Proxy::start(&node.address);
    let link = dial_gateway_link(&create_config("g1"), &address).unwrap();
    let accepted = node.links.recv_timeout(TIMEOUT).unwrap();
    assert_eq!((&**link.get_remote_name(), &**accepted.get_remote_name()), ("n1", "g1"));
    link.get_sender().send(b"plaintext".to_vec()).unwrap();
    let mut messages = Vec::new();
    let reason = accepted.receive_messages(|message| {
        messages.push(message);
        proxy.is_corrupting.store(true, SeqCst);
        link.get_sender().send(b"altered".to_vec()).unwrap();
    });
    assert!(matches!(reason, TransportError::AuthenticationFailed));
    assert_eq!(messages, [b"plaintext"]);
    assert!(!proxy.dialer_bytes.lock().windows(9).any(|window| window == b"plaintext"));
}

#[test]
fn silent_sockets_are_evicted_or_time_out() {
    let node = TestNode::start(TransportConfig { max_pending_handshakes: 2, ..create_config("n1") });
    let [oldest, _second] = [(); 2].map(|()| connect_socket(&node.address));
    assert!(dial_gateway_link(&create_config("g1"), &node.address).is_ok());
    assert!(read_until_closed(oldest).is_empty());

    let node = TestNode::start(TransportConfig {
        handshake_timeout: Duration::from_millis(50),
        ..create_config("n1")
    });
    assert!(read_until_closed(connect_socket(&node.address)).is_empty());
}

#[test]
fn a_gateway_link_closes_on_overflow_and_delivers_a_prefix() {
    let node = TestNode::start(create_config("n1"));
    let config = TransportConfig { max_queue_bytes: 1 << 20, ..create_config("g1") };
    let link = dial_gateway_link(&config, &node.address).unwrap();
    let accepted = node.links.recv_timeout(TIMEOUT).unwrap();
    let sender = link.get_sender();
    let error = (0..).find_map(|index: usize| sender.send(vec![index as u8; 10_000]).err());
    assert_eq!(error, Some(SendError::QueueFull));
    assert_eq!((sender.send(vec![1]), sender.get_queued_bytes()), (Err(SendError::Disconnected), 0));
    let mut index = 0_usize;
    accepted.receive_messages(|message| {
        assert!(message == vec![index as u8; 10_000]);
        index += 1;
    });
    assert!(index > 0);
    assert!(matches!(link.receive_messages(drop), TransportError::SendFailed(SendError::QueueFull)));
}

#[test]
fn stopping_a_node_closes_its_gateway_links() {
    let node = TestNode::start(create_config("n1"));
    let link = dial_gateway_link(&create_config("g1"), &node.address).unwrap();
    let _accepted = node.links.recv_timeout(TIMEOUT).unwrap();
    drop(node);
    assert!(matches!(link.receive_messages(drop), TransportError::Closed));
}

#[test]
fn a_polled_link_gets_messages_of_any_size_and_then_its_end() {
    let node = TestNode::start(create_config("n1"));
    let mut link = PolledConnection::new(dial_gateway_link(&create_config("g1"), &node.address).unwrap());
    let accepted = node.links.recv_timeout(TIMEOUT).unwrap();
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let create_message = |index: usize| vec![index as u8; random.random_range(0..1 << (index % 20))];
    let expected: Vec<_> = (0..100).map(create_message).collect();
    expected.iter().for_each(|message| accepted.get_sender().send(message.clone()).unwrap());
    let mut messages = Vec::new();
    wait_until(|| {
        while link.read_messages(|message| messages.push(message.to_vec())).unwrap() {}
        messages.len() == expected.len()
    });
    assert!(messages == expected);
    drop(accepted);
    wait_until(|| link.read_messages(|_| panic!("no further message was sent")).is_err());
}
