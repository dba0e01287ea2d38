//! Connecting to a host that has several addresses.

use tokio::net::{TcpListener, TcpSocket};

use super::*;

/// Returns a listener whose backlog is full, so that Linux drops its connection requests, and that backlog.
fn create_silent_listener() -> (TcpListener, Vec<std::net::TcpStream>) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let listener = socket.listen(0).unwrap();
    let address = listener.local_addr().unwrap();
    let open_connection = || std::net::TcpStream::connect_timeout(&address, Duration::from_millis(500)).ok();
    (listener, Vec::from_iter(std::iter::from_fn(open_connection)))
}

#[tokio::test]
async fn a_silent_address_leaves_a_short_attempt_time_for_the_next() {
    let (silent_listener, _backlog) = create_silent_listener();
    let healthy_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let refusing_socket = TcpSocket::new_v4().unwrap();
    refusing_socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let [silent, healthy, refusing] =
        [silent_listener.local_addr(), healthy_listener.local_addr(), refusing_socket.local_addr()]
            .map(Result::unwrap);
    for addresses in [&[silent, healthy][..], &[refusing, silent, healthy], &[healthy, silent]] {
        // Without a race, the silent address would take its whole part of `CONNECT_TIMEOUT`.
        let result = timeout(CONNECT_TIMEOUT / 4, connect_to_any_address(addresses)).await;
        assert_eq!(
            result.expect("the silent address delays the next").unwrap().peer_addr().unwrap(),
            healthy
        );
    }
    let error = connect_to_any_address(&[refusing; 6]).await.unwrap_err();
    assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
}

#[test]
fn the_second_address_is_of_the_other_family() {
    let addresses = ["[::1]:1", "[::1]:2", "[::1]:3", "127.0.0.1:4"].map(|text| text.parse().unwrap());
    assert_eq!(Vec::from_iter(interleave_families(&addresses).iter().map(SocketAddr::port)), [1, 4, 2, 3]);
}
