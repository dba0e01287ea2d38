//! A peer port on loopback, for the unit tests of what runs over a connection.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::ClusterSecret;

use super::Connection;
use super::config::TransportConfig;
use super::listener::Listener;

/// Returns a configuration whose timers never fire in a test, so that a test that depends on one hangs.
pub fn create_config() -> TransportConfig {
    let timeout = Duration::from_secs(3600);
    let config = TransportConfig::new("test".into(), ClusterSecret::generate([7; 32]));
    TransportConfig {
        handshake_timeout: timeout,
        keepalive_interval: timeout,
        idle_timeout: timeout,
        ..config
    }
}

/// Calls `serve` with each accepted connection, on a thread of its own, until the process exits. Returns the address.
pub fn start_node(config: TransportConfig, serve: impl Fn(Connection) + Send + Sync + 'static) -> Arc<str> {
    let socket = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = socket.local_addr().unwrap().to_string();
    let listener = Listener::start(config.clone(), socket, move |session| {
        Connection::start(&config, session).map(&serve)
    });
    std::mem::forget(listener.unwrap());
    address.into()
}
