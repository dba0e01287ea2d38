//! TLS on a gateway's port, over loopback.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::{CertificateError, CertificateStore, GatewayConfig};
use rustls::{ClientConfig, ClientConnection, HandshakeKind, RootCertStore, StreamOwned};
use serde_json::json;
use tempfile::TempDir;

use crate::hot_rooms::{check_lent_writes, lend_every_write};
use crate::loopback::{HttpResponse, TestGateway, TestSocket, wait_until};
use crate::server::check_small_writes_to_a_full_socket;

type Pair = rcgen::CertifiedKey<rcgen::KeyPair>;
type TlsStream = StreamOwned<ClientConnection, TcpStream>;

fn generate_pair() -> Pair {
    rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap()
}

struct TlsGateway {
    gateway: TestGateway,
    store: Arc<CertificateStore>,
    directory: TempDir,
    pair: Pair,
}

impl TlsGateway {
    fn start(configure: impl FnOnce(&mut GatewayConfig)) -> Self {
        let (directory, pair) = (TempDir::new().unwrap(), generate_pair());
        let [chain_file, key_file] = ["chain", "key"].map(|name| directory.path().join(name));
        fs::write(&chain_file, pair.cert.pem()).unwrap();
        fs::write(&key_file, pair.signing_key.serialize_pem()).unwrap();
        let store = Arc::new(CertificateStore::load(&chain_file, &key_file).unwrap());
        let gateway = TestGateway::start(|config| {
            config.certificates = Some(store.clone());
            configure(config);
        });
        Self { gateway, store, directory, pair }
    }

    /// Replaces a file, and polls until the store has acted on it.
    fn replace_file(&self, name: &str, text: &str) -> Result<(), CertificateError> {
        fs::write(self.directory.path().join(name), text).unwrap();
        assert!(self.store.poll_files().is_none(), "a file that may still be growing was loaded");
        let result = self.store.poll_files().unwrap();
        assert!(self.store.poll_files().is_none());
        result
    }

    fn connect(&self, trusted: &Pair) -> std::io::Result<TlsStream> {
        let mut roots = RootCertStore::empty();
        roots.add(trusted.cert.der().clone()).unwrap();
        #[allow(deprecated, reason = "ring is the only provider that is built")]
        let config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        let session = ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
        let mut stream = StreamOwned::new(session, self.gateway.connect());
        stream.conn.complete_io(&mut stream.sock)?;
        Ok(stream)
    }

    fn open_listener(&self) -> TestSocket<TlsStream> {
        let stream = self.connect(&self.pair).unwrap();
        TestSocket(tungstenite::client("ws://localhost/v1/ws", stream).unwrap().0).join_room("a")
    }
}

#[test]
fn every_transport_works_over_tls_and_ends_with_close_notify() {
    let mut server = TlsGateway::start(|_| {});
    let send_request = |request_line: &str| {
        let mut stream = server.connect(&server.pair).unwrap();
        write!(stream, "{request_line} HTTP/1.1\r\nHost: test\r\nConnection: close\r\n\r\n").unwrap();
        HttpResponse::read(stream)
    };
    let (mut socket, mut events) = (server.open_listener(), send_request("GET /v1/events?room=a"));
    events.read_event();
    assert_eq!(send_request("POST /v1/call/readSeq").into_json().0, 200);

    let text = "x".repeat(300_000);
    socket.0.get_mut().conn.refresh_traffic_keys().unwrap();
    socket.send_json(json!({ "query": { "id": 2, "name": "readSeq", "args": { "text": text } } }));
    assert_eq!(socket.read_json("reply")["id"], 2);
    server.gateway.cluster.lock().commit(&["a"], &json!(text));
    assert_eq!(socket.read_json("events")["items"][0][3], text);
    assert!(events.read_event().concat().contains(&text));

    server.gateway.handle.take().unwrap().drain();
    assert!(events.read_event().concat().contains("shutting_down"));
    assert!(events.read_event().is_empty());
}

#[test]
fn hot_room_s_threads_encrypt_every_event_in_commit_order() {
    let server = TlsGateway::start(|config| lend_every_write(config, true));
    check_lent_writes(&server.gateway, || server.open_listener());
}

#[test]
fn stalled_tls_listener_later_gets_every_event() {
    let server = TlsGateway::start(|config| config.room_buffer_bytes = 1 << 20);
    check_small_writes_to_a_full_socket(&server.gateway, || server.open_listener());
    let mut stalled = server.open_listener();
    for _ in 0..2_000 {
        server.gateway.cluster.lock().commit(&["a"], &json!("x".repeat(5_000)));
    }
    std::thread::sleep(Duration::from_millis(300));
    assert_eq!(stalled.read_event_seqs(2_000), Vec::from_iter(151..=2_150));
}

#[test]
fn the_records_that_stalled_sockets_have_not_sent_count_against_the_output_pool() {
    // The pool holds the rest of one run of events for each listener.
    let server = TlsGateway::start(|config| {
        let timeout = Duration::from_secs(3_600);
        (config.queue_bytes, config.stall_timeout, config.heartbeat_interval) = (400_000, timeout, timeout);
    });
    let listeners: Vec<_> = (0..30).map(|_| server.open_listener()).collect();
    let mut cluster = server.gateway.cluster.lock();
    // Each event nearly fills a record, so a blocked socket holds about one record however few events a run has.
    for _ in 0..500 {
        cluster.commit(&["a"], &json!("x".repeat(16_200)));
    }
    drop(cluster);
    wait_until(|| listeners.iter().any(|socket| socket.0.get_ref().sock.take_error().unwrap().is_some()));
}

#[test]
fn plain_text_is_refused_and_an_unfinished_handshake_times_out() {
    let server = TlsGateway::start(|config| config.tls_handshake_timeout = Duration::from_secs(2));
    let (mut silent, mut slow) = (server.gateway.connect(), server.gateway.connect());
    slow.write_all(&[22, 3, 1]).unwrap();
    let (status, body) = server.gateway.send_request("GET /v1/status", &[], b"").into_json();
    assert_eq!(status, 400);
    assert_eq!(body["error"]["message"], "this port requires TLS: use https:// or wss://");
    assert_eq!((silent.read(&mut [0]).unwrap(), slow.read(&mut [0]).unwrap()), (0, 0));
}

#[test]
fn reload_keeps_the_old_pair_until_the_new_one_is_complete_and_keeps_connections() {
    let (server, renewed) = (TlsGateway::start(|_| {}), generate_pair());
    let mut socket = server.open_listener();
    let chain = renewed.cert.pem();
    assert!(matches!(server.replace_file("chain", &chain[..200]), Err(CertificateError::InvalidChain(_))));
    assert!(matches!(server.replace_file("chain", &chain), Err(CertificateError::UnusablePair { .. })));
    assert!(matches!(server.replace_file("key", ""), Err(CertificateError::InvalidKey(_))));
    assert!(server.connect(&server.pair).is_ok() && server.connect(&renewed).is_err());

    server.replace_file("key", &renewed.signing_key.serialize_pem()).unwrap();
    assert!(server.connect(&server.pair).is_err() && server.connect(&renewed).is_ok());
    server.gateway.cluster.lock().commit(&["a"], &json!(1));
    assert_eq!(socket.read_event_seqs(1), [1]);
}

#[test]
fn only_a_tls_13_session_resumes_on_another_gateway_with_the_certificate() {
    let (first, second) = (TlsGateway::start(|_| {}), TlsGateway::start(|_| {}));
    for name in ["chain", "key"] {
        fs::copy(first.directory.path().join(name), second.directory.path().join(name)).unwrap();
    }
    second.store.reload().unwrap();
    for (version, expected) in
        [(&rustls::version::TLS13, HandshakeKind::Resumed), (&rustls::version::TLS12, HandshakeKind::Full)]
    {
        let mut roots = RootCertStore::empty();
        roots.add(first.pair.cert.der().clone()).unwrap();
        #[allow(deprecated, reason = "ring is the only provider that is built")]
        let builder = ClientConfig::builder_with_protocol_versions(&[version]);
        let config = Arc::new(builder.with_root_certificates(roots).with_no_client_auth());
        let kinds = [&first, &second].map(|server| {
            let session = ClientConnection::new(config.clone(), "localhost".try_into().unwrap()).unwrap();
            let mut stream = StreamOwned::new(session, server.gateway.connect());
            stream.write_all(b"GET /v1/status HTTP/1.1\r\nHost: test\r\n\r\n").unwrap();
            // The tickets precede the response.
            stream.read_exact(&mut [0]).unwrap();
            stream.conn.handshake_kind().unwrap()
        });
        assert_eq!(kinds, [HandshakeKind::Full, expected]);
    }
}
