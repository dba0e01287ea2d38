//! Serves a page to browsers on this machine.

use std::convert::Infallible;
use std::net::Ipv4Addr;
use std::time::Duration;

use anyhow::Context;
use bytes::Bytes;
use futures_util::StreamExt;
use http_body_util::Full;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HOST, X_CONTENT_TYPE_OPTIONS};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode, Uri};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};

const MAX_CONNECTIONS: usize = 256;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// The media type and body of a response, or the status and message of a refusal.
pub type PageResult = Result<(&'static str, Bytes), (StatusCode, String)>;

pub fn create_not_found() -> (StatusCode, String) {
    (StatusCode::NOT_FOUND, "not found".to_owned())
}

pub async fn bind_listener(port: u16) -> anyhow::Result<TcpListener> {
    TcpListener::bind((Ipv4Addr::LOCALHOST, port))
        .await
        .with_context(|| format!("cannot listen on port {port}"))
}

/// Answers each `GET` with `get_resource`.
pub async fn serve_pages(listener: TcpListener, get_resource: impl Fn(&Uri) -> PageResult) -> Infallible {
    let connections = futures_util::stream::repeat(()).then(|()| listener.accept());
    let serve_accepted = async |accepted: std::io::Result<(TcpStream, _)>| {
        let Ok((stream, _)) = accepted else { return tokio::time::sleep(ACCEPT_RETRY_DELAY).await };
        let service = service_fn(|request| std::future::ready(build_response(&request, &get_resource)));
        // An error concerns only this browser connection.
        let _ = http1::Builder::new()
            .timer(TokioTimer::new())
            .serve_connection(TokioIo::new(stream), service)
            .await;
    };
    connections.for_each_concurrent(MAX_CONNECTIONS, &serve_accepted).await;
    unreachable!("the stream of connections is endless")
}

fn build_response<B>(
    request: &Request<B>,
    get_resource: impl Fn(&Uri) -> PageResult,
) -> hyper::http::Result<Response<Full<Bytes>>> {
    let host = request.headers().get(HOST).and_then(|host| host.to_str().ok());
    let result = if !host.is_some_and(is_loopback_host) {
        Err((StatusCode::FORBIDDEN, "the Host header must be 127.0.0.1 or localhost".to_owned()))
    } else if request.method() == Method::GET {
        get_resource(request.uri())
    } else {
        Err(create_not_found())
    };
    let (status, content_type, body) = match result {
        Ok((content_type, body)) => (StatusCode::OK, content_type, body),
        Err((status, message)) => (status, "text/plain", message.into()),
    };
    Response::builder()
        .status(status)
        .header(CONTENT_TYPE, format!("{content_type}; charset=utf-8"))
        .header(CACHE_CONTROL, "no-store")
        .header(X_CONTENT_TYPE_OPTIONS, "nosniff")
        .body(Full::new(body))
}

/// Another site whose name resolves to loopback (DNS rebinding) must not be able to read a token.
fn is_loopback_host(host: &str) -> bool {
    matches!(host.rsplit_once(':').map_or(host, |(name, _)| name), "127.0.0.1" | "localhost")
}
