use rustls::{ClientConfig, ClientConnection, RootCertStore};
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

/// Returns the client's and the server's end of a connection on which a `ClientHello` has arrived.
async fn send_client_hello() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    #[allow(deprecated, reason = "ring is the only provider that is built")]
    let config = ClientConfig::builder().with_root_certificates(RootCertStore::empty()).with_no_client_auth();
    let mut client_hello = Vec::new();
    let mut session = ClientConnection::new(Arc::new(config), "localhost".try_into().unwrap()).unwrap();
    session.write_tls(&mut client_hello).unwrap();
    client.write_all(&client_hello).await.unwrap();
    let (server, _) = listener.accept().await.unwrap();
    server.readable().await.unwrap();
    (client, server)
}

#[tokio::test]
async fn a_client_that_has_left_gets_no_key_exchange() {
    let (mut client, server) = send_client_hello().await;
    client.shutdown().await.unwrap();
    while !server.ready(Interest::READABLE).await.unwrap().is_read_closed() {
        tokio::task::yield_now().await;
    }
    assert!(create_handshaker().accept_stream(server, &BlockedState::new()).await.is_none());
    assert_eq!(client.read_to_end(&mut Vec::new()).await.unwrap(), 0);
}

#[tokio::test]
async fn a_key_exchange_that_could_only_start_just_before_the_timeout_is_skipped() {
    let (handshaker, (mut client, server)) = (create_handshaker(), send_client_hello().await);
    let permits = handshaker.key_exchange_permits.acquire_many(MAX_KEY_EXCHANGE_COUNT as u32).await.unwrap();
    tokio::time::pause();
    let release_permits = async {
        tokio::time::sleep(TIMEOUT.mul_f64(0.9)).await;
        drop(permits);
    };
    let state = BlockedState::new();
    assert!(tokio::join!(handshaker.accept_stream(server, &state), release_permits).0.is_none());
    assert_eq!(client.read_to_end(&mut Vec::new()).await.unwrap(), 0);
}

#[tokio::test]
async fn a_burst_of_key_exchanges_does_not_delay_other_tasks_by_all_of_them() {
    let (handshaker, mut clients, mut servers) = (Arc::new(create_handshaker()), Vec::new(), Vec::new());
    for _ in 0..4 * MAX_KEY_EXCHANGE_COUNT {
        let (client, server) = send_client_hello().await;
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
