//! The correct handling of a host name with several addresses, where a known issue prevents it.

use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use tower_service::Service;

use super::*;
use crate::connector::TcpConnector;

#[test]
#[should_panic(expected = "known issue: a silent address delays the next for 10 s")]
fn a_silent_address_leaves_a_short_attempt_time_for_the_next() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let _context = runtime.enter();
    // Linux drops the connection requests of a listener whose backlog is full.
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let (silent_listener, healthy_listener) =
        (socket.listen(0).unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let addresses = vec![silent_listener.local_addr().unwrap(), healthy_listener.local_addr().unwrap()];
    let open_connection = || TcpStream::connect_timeout(&addresses[0], Duration::from_millis(500)).ok();
    let _backlog = Vec::from_iter(std::iter::from_fn(open_connection));

    let resolver = GuardedResolver::new(Arc::new(AddressGuard::new(Vec::new())));
    let _lookup = resolver.lookups.get_or_create("localhost", || Lookup::from(Ok(addresses)));
    // Without a port in the URL, the connector uses each address's own.
    let connecting = TcpConnector::new(resolver, usize::MAX).call("http://localhost".parse().unwrap());
    let result = runtime.block_on(tokio::time::timeout(Duration::from_secs(2), connecting));
    assert!(result.map(Result::unwrap).is_ok(), "known issue: a silent address delays the next for 10 s");
}
