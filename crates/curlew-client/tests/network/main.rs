//! Tests of the tokio clients against scripted servers on loopback.

mod http;
mod websocket;

use tokio::net::TcpListener;

/// Returns a listener on a free port, and its base URL with `scheme`.
async fn bind_listener(scheme: &str) -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("{scheme}://{}", listener.local_addr().unwrap());
    (listener, url)
}
