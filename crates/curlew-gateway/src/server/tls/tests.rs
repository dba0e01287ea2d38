use rustls::{ClientConfig, ClientConnection, NamedGroup, RootCertStore};
use tempfile::TempDir;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(10);

fn create_handshaker() -> Handshaker {
    let (directory, pair) =
        (TempDir::new().unwrap(), rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap());
    let [chain_file, key_file] = ["chain", "key"].map(|name| directory.path().join(name));
    std::fs::write(&chain_file, pair.cert.pem()).unwrap();
    std::fs::write(&key_file, pair.signing_key.serialize_pem()).unwrap();
    Handshaker::new(Arc::new(CertificateStore::load(&chain_file, &key_file).unwrap()), TIMEOUT)
}

/// Returns a session whose only key share is for X25519, as a browser's is, or one that needs no second `ClientHello`.
fn create_session(is_browser: bool) -> ClientConnection {
    #[allow(deprecated, reason = "ring is the only provider that is built")]
    let mut provider = rustls::crypto::ring::default_provider();
    provider.kx_groups.sort_by_key(|group| (group.name() == NamedGroup::X25519) != is_browser);
    let builder = ClientConfig::builder_with_provider(Arc::new(provider))
        .with_safe_default_protocol_versions()
        .unwrap();
    let config = builder.with_root_certificates(RootCertStore::empty()).with_no_client_auth();
    ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap()
}

async fn send_output(session: &mut ClientConnection, client: &mut TcpStream) {
    let mut output = Vec::new();
    while session.write_tls(&mut output).unwrap() > 0 {}
    client.write_all(&output).await.unwrap();
}

/// Returns the client's and the server's end of a connection on which the `ClientHello` of `session` has arrived.
async fn send_client_hello(session: &mut ClientConnection) -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    send_output(session, &mut client).await;
    let (server, _) = listener.accept().await.unwrap();
    server.readable().await.unwrap();
    (client, server)
}

#[tokio::test]
async fn a_client_that_has_left_gets_no_key_exchange() {
    let (mut client, server) = send_client_hello(&mut create_session(false)).await;
    client.shutdown().await.unwrap();
    while !server.ready(Interest::READABLE).await.unwrap().is_read_closed() {
        tokio::task::yield_now().await;
    }
    assert!(create_handshaker().accept_stream(server, &BlockedState::new()).await.is_none());
    assert_eq!(client.read_to_end(&mut Vec::new()).await.unwrap(), 0);
}

/// Runs `handshake` while no key exchange can start for `duration`.
async fn delay_key_exchanges<T>(
    handshaker: &Handshaker,
    duration: Duration,
    handshake: impl Future<Output = T>,
) -> T {
    let permits = handshaker.key_exchange_permits.acquire_many(MAX_KEY_EXCHANGE_COUNT as u32).await.unwrap();
    tokio::time::pause();
    let release_permits = async {
        tokio::time::sleep(duration).await;
        drop(permits);
    };
    let (output, ()) = tokio::join!(handshake, release_permits);
    tokio::time::resume();
    output
}

/// Returns whether a client that waits for `duration` in the queue gets a `ServerHello`.
async fn is_answered_after(handshaker: &Handshaker, duration: Duration) -> bool {
    let ((mut client, server), state) =
        (send_client_hello(&mut create_session(false)).await, BlockedState::new());
    // The client never finishes its handshake.
    assert!(
        delay_key_exchanges(handshaker, duration, handshaker.accept_stream(server, &state)).await.is_none()
    );
    client.read_to_end(&mut Vec::new()).await.unwrap() > 0
}

#[tokio::test]
async fn a_key_exchange_that_could_only_start_just_before_the_timeout_is_skipped() {
    let (handshaker, state) = (create_handshaker(), BlockedState::new());
    let (mut client, server) = send_client_hello(&mut create_session(false)).await;
    client.shutdown().await.unwrap();
    while !server.ready(Interest::READABLE).await.unwrap().is_read_closed() {
        tokio::task::yield_now().await;
    }
    assert!(
        delay_key_exchanges(&handshaker, TIMEOUT, handshaker.accept_stream(server, &state)).await.is_none()
    );
    assert!(!is_answered_after(&handshaker, TIMEOUT.mul_f64(0.9)).await);
    // No client has left since.
    tokio::time::pause();
    tokio::time::advance(TIMEOUT).await;
    tokio::time::resume();
    assert!(is_answered_after(&handshaker, TIMEOUT.mul_f64(0.9)).await);
}

#[tokio::test]
async fn clients_wait_for_up_to_a_minute_while_none_gives_up() {
    let handshaker = create_handshaker();
    for (duration_s, expected) in [(9, true), (55, true), (65, false)] {
        assert_eq!(
            is_answered_after(&handshaker, Duration::from_secs(duration_s)).await,
            expected,
            "{duration_s} s"
        );
    }
}

#[tokio::test]
async fn the_time_in_a_queue_does_not_count_towards_the_timeout() {
    let (handshaker, state) = (create_handshaker(), BlockedState::new());
    let (_client, server) = send_client_hello(&mut create_session(false)).await;
    let started_at = Instant::now();
    delay_key_exchanges(&handshaker, 2 * TIMEOUT, handshaker.accept_stream(server, &state)).await;
    assert!((3 * TIMEOUT..4 * TIMEOUT).contains(&started_at.elapsed()), "{:?}", started_at.elapsed());
}

#[tokio::test]
async fn a_burst_of_key_exchanges_does_not_delay_other_tasks_by_all_of_them() {
    let (handshaker, mut clients, mut servers) = (Arc::new(create_handshaker()), Vec::new(), Vec::new());
    for _ in 0..4 * MAX_KEY_EXCHANGE_COUNT {
        let (client, server) = send_client_hello(&mut create_session(false)).await;
        clients.push(client.into_std().unwrap());
        servers.push(server);
    }
    for server in servers {
        let handshaker = Arc::clone(&handshaker);
        tokio::spawn(async move { handshaker.accept_stream(server, &BlockedState::new()).await });
    }
    let count_answers = async move { clients.iter().filter(|client| client.peek(&mut [0]).is_ok()).count() };
    let answered_count = tokio::spawn(count_answers).await.unwrap();
    assert!(answered_count <= 2 * MAX_KEY_EXCHANGE_COUNT, "{answered_count} key exchanges ran first");
}

#[tokio::test]
async fn a_second_client_hello_waits_for_its_key_exchange_too() {
    let (handshaker, state, mut session) = (create_handshaker(), BlockedState::new(), create_session(true));
    let (mut client, server) = send_client_hello(&mut session).await;
    let retry_handshake = async {
        while !session.wants_write() {
            let mut input = [0; 1024];
            let byte_count = client.read(&mut input).await.unwrap();
            session.read_tls(&mut &input[..byte_count]).unwrap();
            session.process_new_packets().unwrap();
        }
        assert_eq!(session.handshake_kind(), Some(HandshakeKind::FullWithHelloRetryRequest));
        handshaker.key_exchange_permits.acquire_many(MAX_KEY_EXCHANGE_COUNT as u32).await.unwrap().forget();
        send_output(&mut session, &mut client).await;
        tokio::time::pause();
    };
    assert!(tokio::join!(handshaker.accept_stream(server, &state), retry_handshake).0.is_none());
    // The unread hello makes the close a reset.
    let mut answer = Vec::new();
    _ = client.read_to_end(&mut answer).await;
    assert!(answer.is_empty());
}
