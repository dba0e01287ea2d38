//! Runs one attempt: connects, sends the request, reads a response of bounded size, and classifies any failure.

#[cfg(test)]
mod known_issues;

use std::error::Error;
use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use curlew_types::http::{AttemptOutcome, HttpResponse, OutboundRequest, count_header_bytes, find_header};
use curlew_types::limits::{MAX_HTTP_BODY_BYTES, MAX_HTTP_HEAD_BYTES};
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use hyper::{Request, Response};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::capture_connection;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use rustls::{ClientConfig, RootCertStore};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use url::{Host, Position, Url};

use crate::AddressGuard;
use crate::connector::TcpConnector;
use crate::deadline::SendDeadline;
use crate::permits::{Permit, PermitPool};
use crate::resolver::{GuardedResolver, ResolveError};

/// Below the 5 s after which common servers close an idle connection. A request that meets that close is uncertain.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(4);
/// A response's body grows past this size only with a permit.
const MAX_SMALL_BODY_BYTES: usize = 16 << 10;
const MAX_LARGE_BODIES: usize = 128;
const MAX_LARGE_BODIES_PER_ORIGIN: usize = 16;
/// Bounds a connection's read buffer, and the unread bytes of one HTTP/2 stream.
const MAX_BUFFER_BYTES: usize = MAX_HTTP_HEAD_BYTES + (8 << 10);
/// Streams that wait for a permit fill their windows, and must not fill that of their connection.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
/// The headers that a request gets unless it has its own. No response is decompressed.
const DEFAULT_HEADERS: [(&str, &str); 3] = [
    ("user-agent", concat!("curlew/", env!("CARGO_PKG_VERSION"))),
    ("accept", "*/*"),
    ("accept-encoding", "identity"),
];

/// The limits of an [`EgressClient`].
#[derive(Clone, Debug)]
pub struct EgressConfig {
    /// The addresses that it may connect to.
    pub guard: AddressGuard,
    /// Its threads.
    pub thread_count: usize,
    /// The requests that have a socket at once. One origin gets a quarter of them, and the others wait.
    pub max_socket_count: usize,
    /// It keeps no socket with this or a higher descriptor, which leaves those to the node's files and peers.
    pub descriptor_limit: usize,
}

/// An HTTP/1.1 and HTTP/2 client with its own threads.
pub struct EgressClient {
    runtime: Runtime,
    sender: Arc<Sender>,
    /// Each attempt has a receiver until it has ended.
    cancellation: watch::Sender<()>,
}

struct Sender {
    client: Client<HttpsConnector<TcpConnector>, Full<Bytes>>,
    guard: Arc<AddressGuard>,
    deadline: SendDeadline,
    sockets: PermitPool,
    large_bodies: PermitPool,
}

/// A response's body, which keeps its permit until the handler has committed.
struct ResponseBody {
    bytes: Vec<u8>,
    permit: Option<Permit>,
}

impl AsRef<[u8]> for ResponseBody {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl EgressClient {
    /// Starts the threads, and loads the system's root certificates, or those of `SSL_CERT_FILE`.
    pub fn start(config: EgressConfig) -> io::Result<Self> {
        Self::start_with_deadline(config, SendDeadline::default())
    }

    /// Like [`Self::start`]. An attempt that has no connection at `deadline` is abandoned.
    pub fn start_with_deadline(
        EgressConfig { guard, thread_count, max_socket_count, descriptor_limit }: EgressConfig,
        deadline: SendDeadline,
    ) -> io::Result<Self> {
        let runtime = (tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count))
            .thread_name("egress")
            .enable_all()
            .build()?;
        let (guard, mut roots) = (Arc::new(guard), RootCertStore::empty());
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        #[allow(deprecated, reason = "the alternative with post-quantum key exchange needs cmake to build")]
        let tls_config =
            ClientConfig::builder_with_provider(Arc::new(rustls::crypto::ring::default_provider()))
                .with_safe_default_protocol_versions()
                .map_err(io::Error::other)?
                .with_root_certificates(roots)
                .with_no_client_auth();
        let connector = TcpConnector::new(GuardedResolver::new(Arc::clone(&guard)), descriptor_limit);
        let builder =
            HttpsConnectorBuilder::new().with_tls_config(tls_config).https_or_http().enable_all_versions();
        let client = Client::builder(TokioExecutor::new())
            .timer(TokioTimer::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .http1_max_buf_size(MAX_BUFFER_BYTES)
            .http2_max_header_list_size(MAX_BUFFER_BYTES as u32)
            .http2_initial_stream_window_size(MAX_BUFFER_BYTES as u32)
            .http2_initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            // All of an origin's requests share one connection, so a dead one must be noticed.
            .http2_keep_alive_interval(2 * IDLE_CONNECTION_TIMEOUT)
            .build(builder.wrap_connector(connector));
        let sockets = PermitPool::new(max_socket_count, max_socket_count.div_ceil(4));
        let large_bodies = PermitPool::new(MAX_LARGE_BODIES, MAX_LARGE_BODIES_PER_ORIGIN);
        let sender = Arc::new(Sender { client, guard, deadline, sockets, large_bodies });
        Ok(Self { runtime, sender, cancellation: watch::Sender::new(()) })
    }

    /// Ends every attempt with its outcome, and resets every connection.
    pub fn cancel_attempts(self) {
        self.cancellation.send_replace(());
        self.runtime.block_on(self.cancellation.closed());
        self.runtime.shutdown_background();
    }

    /// Sends `request` once, and calls `handle_outcome` on one of the client's threads within `timeout`.
    pub fn send_request(
        &self,
        request: OutboundRequest,
        timeout: Duration,
        handle_outcome: impl FnOnce(AttemptOutcome) + Send + 'static,
    ) {
        let (sender, mut cancellation) = (Arc::clone(&self.sender), self.cancellation.subscribe());
        self.runtime.spawn(async move {
            handle_outcome(
                sender
                    .run_attempt(request, timeout, &mut cancellation)
                    .await
                    .map_or_else(|outcome| outcome, AttemptOutcome::Answered),
            );
        });
    }
}

impl Sender {
    async fn run_attempt(
        &self,
        request: OutboundRequest,
        timeout: Duration,
        cancellation: &mut watch::Receiver<()>,
    ) -> Result<HttpResponse, AttemptOutcome> {
        let (mut request, origin) = self.convert_request(request).map_err(AttemptOutcome::Forbidden)?;
        let connection = capture_connection(&mut request);
        let classify_failure = |reason: String| match *connection.connection_metadata() {
            Some(_) => AttemptOutcome::Unanswered(reason),
            None => AttemptOutcome::NotSent(reason),
        };
        let exchange = async {
            let _socket = self.sockets.acquire_permit(&origin).await;
            let response = self.client.request(request).await.map_err(|error| {
                let cause = find_root_cause(&error);
                if let Some(ResolveError::Forbidden) = cause.downcast_ref() {
                    AttemptOutcome::Forbidden(cause.to_string())
                } else if cause.downcast_ref().is_some_and(hyper::Error::is_parse) {
                    AttemptOutcome::Unanswered(format!("the response is malformed: {cause}"))
                } else if error.is_connect() {
                    classify_failure(format!("cannot connect: {cause}"))
                } else {
                    classify_failure(format!("the connection failed: {cause}"))
                }
            })?;
            self.read_response(response, &origin).await
        };
        let (mut exchange, mut cancelled) = (pin!(exchange), pin!(cancellation.changed()));
        // The check precedes each step, because the process may have been paused since the previous one.
        let exchange = poll_fn(|context| {
            let is_cancelled = cancelled.as_mut().poll(context).is_ready();
            if connection.connection_metadata().is_none() && (is_cancelled || self.deadline.is_overdue()) {
                Poll::Ready(Err(AttemptOutcome::Abandoned))
            } else if is_cancelled {
                Poll::Ready(Err(AttemptOutcome::Unanswered("the leader changed during the attempt".into())))
            } else {
                exchange.as_mut().poll(context)
            }
        });
        let create_timeout_outcome =
            |_| classify_failure(format!("the attempt timed out after {} ms", timeout.as_millis()));
        tokio::time::timeout(timeout, exchange).await.map_err(create_timeout_outcome)?
    }

    /// Returns `request` in the library's form, with its origin.
    fn convert_request(&self, request: OutboundRequest) -> Result<(Request<Full<Bytes>>, String), String> {
        let OutboundRequest { method, url, headers, body } = request;
        // The parser turns every notation of an address into the usual one. The connector does not resolve those.
        let url = Url::parse(&url).map_err(|error| format!("the url is invalid: {error}"))?;
        let address = match url.host() {
            Some(Host::Ipv4(address)) => Some(IpAddr::from(address)),
            Some(Host::Ipv6(address)) => Some(IpAddr::from(address)),
            _ => None,
        };
        if !matches!(url.scheme(), "http" | "https") {
            return Err("the url must start with http:// or https://".into());
        } else if address.is_some_and(|address| !self.guard.allows_address(address)) {
            return Err(ResolveError::Forbidden.to_string());
        }
        let defaults = DEFAULT_HEADERS.into_iter().filter(|(name, _)| find_header(&headers, name).is_none());
        // Some servers refuse such a request without a length, which the library omits for an empty body.
        let length = (body.is_empty() && ["POST", "PUT", "PATCH"].contains(&&*method))
            .then_some(("content-length", "0"));
        let builder = Request::builder().method(&*method).uri(&url[..Position::AfterQuery]);
        let builder = (headers.iter().map(|(name, value)| (&**name, &**value)).chain(defaults).chain(length))
            .fold(builder, |builder, (name, value)| builder.header(name, value.as_bytes()));
        let request =
            builder.body(Full::new(body)).map_err(|error| format!("the request is invalid: {error}"))?;
        Ok((request, url.origin().ascii_serialization()))
    }

    async fn read_response(
        &self,
        response: Response<Incoming>,
        origin: &str,
    ) -> Result<HttpResponse, AttemptOutcome> {
        let check_size = |part_name: &str, size_bytes: u64, max_bytes: usize| {
            (size_bytes <= max_bytes as u64).then_some(()).ok_or_else(|| {
                AttemptOutcome::Oversized(format!(
                    "the response's {part_name} is larger than {max_bytes} bytes"
                ))
            })
        };
        let (head, mut incoming) = response.into_parts();
        let headers = (head.headers.iter())
            .map(|(name, value)| (name.to_string(), String::from_utf8_lossy(value.as_bytes()).into_owned()))
            .collect();
        check_size("head", count_header_bytes(&headers) as u64, MAX_HTTP_HEAD_BYTES)?;
        check_size("body", incoming.size_hint().lower(), MAX_HTTP_BODY_BYTES)?;
        let mut body = ResponseBody { bytes: Vec::new(), permit: None };
        while let Some(frame) = incoming.frame().await {
            let frame = frame.map_err(|error| {
                AttemptOutcome::Unanswered(format!("the response is incomplete: {}", find_root_cause(&error)))
            })?;
            let Some(data) = frame.data_ref() else { continue };
            let size_bytes = body.bytes.len() + data.len();
            check_size("body", size_bytes as u64, MAX_HTTP_BODY_BYTES)?;
            if size_bytes > MAX_SMALL_BODY_BYTES && body.permit.is_none() {
                body.permit = Some(self.large_bodies.acquire_permit(origin).await);
            }
            body.bytes.extend_from_slice(data);
        }
        Ok(HttpResponse { status: head.status.as_u16(), headers, body: Bytes::from_owner(body) })
    }
}

/// The outer errors name only the library's layers.
fn find_root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a (dyn Error + 'static) {
    error.source().map_or(error, find_root_cause)
}
