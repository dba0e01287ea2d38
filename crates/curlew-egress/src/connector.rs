//! Opens the connections of actions, within a range of descriptors and a time.

#[cfg(all(test, target_os = "linux"))]
mod tests;

use std::error::Error;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;
use std::{fmt, io};

use hyper::Uri;
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::connect::Connection;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tower_service::Service;

use crate::resolver::GuardedResolver;
use crate::socket::{Http1Socket, Socket};

/// It is divided among a host's addresses.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(20);
/// The time after which the next address is tried beside those that have not answered (RFC 8305, section 5).
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
const MAX_PENDING_ADDRESS_COUNT: usize = 4;

type BoxedError = Box<dyn Error + Send + Sync>;
type Connecting<T> = Pin<Box<dyn Future<Output = Result<T, BoxedError>> + Send>>;

/// Returns a connection to the first of `addresses` that accepts one. A silent address delays the next by 250 ms.
pub async fn connect_to_any_address(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let address_timeout = CONNECT_TIMEOUT / addresses.len().max(1) as u32;
    let (mut untried, mut pending) = (interleave_families(addresses).into_iter(), JoinSet::new());
    let mut last_error = io::Error::other("the host has no address");
    loop {
        if pending.len() < MAX_PENDING_ADDRESS_COUNT
            && let Some(address) = untried.next()
        {
            pending.spawn(async move { timeout(address_timeout, TcpStream::connect(address)).await? });
        }
        tokio::select! {
            biased;
            result = pending.join_next() => match result.transpose()? {
                Some(Ok(stream)) => return Ok(stream),
                Some(Err(error)) => last_error = error,
                None => return Err(last_error),
            },
            () = sleep(NEXT_ADDRESS_DELAY), if untried.len() > 0 => {}
        }
    }
}

/// Alternates between IPv4 and IPv6, since a broken route silences a whole family. The first address stays first.
fn interleave_families(addresses: &[SocketAddr]) -> Vec<SocketAddr> {
    let (preferred, others): (Vec<_>, Vec<_>) =
        addresses.iter().partition(|address| address.is_ipv4() == addresses[0].is_ipv4());
    (0..addresses.len())
        .flat_map(|index| [preferred.get(index), others.get(index)])
        .flatten()
        .copied()
        .collect()
}

#[derive(Clone)]
pub(crate) struct TcpConnector {
    resolver: GuardedResolver,
    descriptor_limit: usize,
}

impl TcpConnector {
    pub fn new(resolver: GuardedResolver, descriptor_limit: usize) -> Self {
        Self { resolver, descriptor_limit }
    }
}

impl Service<Uri> for TcpConnector {
    type Response = TokioIo<TcpStream>;
    type Error = BoxedError;
    type Future = Connecting<Self::Response>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), BoxedError>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let Self { resolver, descriptor_limit } = self.clone();
        Box::pin(async move {
            let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
            let port = uri.port_u16().unwrap_or(if uri.scheme_str() == Some("https") { 443 } else { 80 });
            let stream = connect_to_any_address(&resolver.resolve_host(host, port).await?).await?;
            stream.set_nodelay(true)?;
            // Otherwise the kernel would still deliver a request after its attempt has ended and closed the socket.
            stream.set_zero_linger()?;
            if stream.as_raw_fd() as usize >= descriptor_limit {
                return Err("the node is at its limit of open files".into());
            }
            Ok(TokioIo::new(stream))
        })
    }
}

/// Connects the HTTP/1.1 client. Only the TLS handshake shows an origin's protocol, so it fails with [`Http2Socket`] if
/// that is HTTP/2.
#[derive(Clone)]
pub(crate) struct Http1Connector(pub HttpsConnector<TcpConnector>);

/// A socket whose origin has chosen HTTP/2. The client lends only a reference to its error.
#[derive(thiserror::Error)]
#[error("the origin uses HTTP/2")]
pub(crate) struct Http2Socket(Mutex<Option<Socket>>);

impl Http2Socket {
    pub fn take_socket(&self) -> Option<TokioIo<Socket>> {
        self.0.lock().take().map(TokioIo::new)
    }
}

impl fmt::Debug for Http2Socket {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("Http2Socket")
    }
}

impl Service<Uri> for Http1Connector {
    type Response = TokioIo<Http1Socket>;
    type Error = BoxedError;
    type Future = Connecting<Self::Response>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), BoxedError>> {
        self.0.poll_ready(context)
    }

    fn call(&mut self, uri: Uri) -> Self::Future {
        let connecting = self.0.call(uri);
        Box::pin(async move {
            let socket = connecting.await?;
            if socket.connected().is_negotiated_h2() {
                return Err(Http2Socket(Mutex::new(Some(socket))).into());
            }
            Ok(TokioIo::new(Http1Socket::new(socket)))
        })
    }
}
