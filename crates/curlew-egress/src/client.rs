//! Runs one attempt: connects, sends the request, reads a response of bounded size, and classifies any failure.

use std::error::Error;
use std::future::poll_fn;
use std::io;
use std::net::IpAddr;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use curlew_types::http::{AttemptOutcome, HttpResponse, OutboundRequest, count_header_bytes, find_header};
use curlew_types::limits::{MAX_HTTP_BODY_BYTES, MAX_HTTP_HEAD_BYTES};
use http_body_util::{BodyExt, Full};
use hyper::body::Body;
use hyper::{Request, Response};
use hyper_rustls::HttpsConnectorBuilder;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::capture_connection;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::{ClientConfig, RootCertStore};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use url::{Host, Position, Url};

use crate::AddressGuard;
use crate::attempt_timer::{AttemptTimer, classify_failure};
use crate::connector::{Http1Connector, Http2Socket, TcpConnector};
use crate::deadline::SendDeadline;
use crate::http2::{Http2Pool, StreamError};
use crate::limits::{IDLE_CONNECTION_TIMEOUT, MAX_BUFFER_BYTES};
use crate::permits::{Permit, PermitPool};
use crate::resolver::{GuardedResolver, ResolveError};
use crate::socket::{AttemptSocket, Socket};

/// A response's body grows past this size only with a permit for its bytes.
const MAX_SMALL_BODY_BYTES: usize = 16 << 10;
const MAX_LARGE_BODY_BYTES: usize = 128 * MAX_HTTP_BODY_BYTES;
const MAX_LARGE_BODY_BYTES_PER_ORIGIN: usize = 16 * MAX_HTTP_BODY_BYTES;
/// As many of the shortest fields as the read buffer holds, so that only its size limits a head.
const MAX_HEADER_COUNT: usize = MAX_BUFFER_BYTES / "a:\r\n".len();
/// How often one attempt sends a request that an HTTP/2 origin declares unprocessed.
const MAX_SEND_COUNT: usize = 4;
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
    http1: Client<Http1Connector, Full<Bytes>>,
    http2: Http2Pool,
    guard: Arc<AddressGuard>,
    deadline: SendDeadline,
    sockets: PermitPool,
    large_bodies: PermitPool,
}

enum Http1Result {
    Answered(HttpResponse),
    /// The origin chose HTTP/2 on this new connection, and nothing was sent.
    Declined(Box<TokioIo<Socket>>),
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
    pub fn start_with_deadline(config: EgressConfig, deadline: SendDeadline) -> io::Result<Self> {
        let mut roots = RootCertStore::empty();
        roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        Self::start_with_roots(config, deadline, roots)
    }

    pub(crate) fn start_with_roots(
        EgressConfig { guard, thread_count, max_socket_count, descriptor_limit }: EgressConfig,
        deadline: SendDeadline,
        roots: RootCertStore,
    ) -> io::Result<Self> {
        let runtime = (tokio::runtime::Builder::new_multi_thread().worker_threads(thread_count))
            .thread_name("egress")
            .enable_all()
            .build()?;
        let guard = Arc::new(guard);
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
        let http1 = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .http1_max_buf_size(MAX_BUFFER_BYTES)
            .http1_max_headers(MAX_HEADER_COUNT)
            .http1_allow_obsolete_multiline_headers_in_responses(true)
            .http1_allow_spaces_after_header_name_in_responses(true)
            .build(Http1Connector(builder.wrap_connector(connector)));
        let sockets = PermitPool::new(max_socket_count, max_socket_count.div_ceil(4));
        let large_bodies = PermitPool::new(MAX_LARGE_BODY_BYTES, MAX_LARGE_BODY_BYTES_PER_ORIGIN);
        let sender =
            Arc::new(Sender { http1, http2: Http2Pool::new(), guard, deadline, sockets, large_bodies });
        Ok(Self { runtime, sender, cancellation: watch::Sender::new(()) })
    }

    /// Ends every attempt with its outcome, and resets every connection.
    pub fn cancel_attempts(self) {
        self.cancellation.send_replace(());
        self.runtime.block_on(self.cancellation.closed());
        self.runtime.shutdown_background();
    }

    /// Sends `request` once, and calls `handle_outcome` on one of the client's threads. `timeout` applies to connecting,
    /// and again from each time that the request is sent. It excludes the waits for a socket and for a body's memory.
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
        let (request, origin) = self.convert_request(request).map_err(AttemptOutcome::Forbidden)?;
        let timer = &mut AttemptTimer::new(timeout, &self.deadline, cancellation);
        let _socket = timer.run_untimed_step(self.sockets.acquire_permit(&origin, 1), || false).await?;
        let mut send_count = 0;
        loop {
            send_count += 1;
            // After two refusals the request opens a connection, whose first stream no request count excludes.
            let reserve_stream = || (send_count <= 2).then(|| self.http2.reserve_stream(&origin)).flatten();
            let stream = match reserve_stream() {
                Some(stream) => stream,
                None => match self.send_over_http1(&request, &origin, timer).await? {
                    Http1Result::Answered(response) => return Ok(response),
                    // Another attempt may have added a connection meanwhile.
                    Http1Result::Declined(socket) => match reserve_stream() {
                        Some(stream) => stream,
                        None => (timer
                            .run_timed_step(self.http2.add_connection(&origin, socket), || false)
                            .await?)
                            .map_err(|error| AttemptOutcome::NotSent(format!("cannot connect: {error}")))?,
                    },
                },
            };
            // The last check of the deadline and the cancellation.
            timer.run_untimed_step(async {}, || false).await?;
            timer.reset_timeout();
            match timer.run_timed_step(stream.send_request(request.clone()), || true).await? {
                Ok(response) => return self.read_response(response, &origin, timer).await,
                Err(StreamError::Unprocessed(_)) if send_count < MAX_SEND_COUNT => timer.reset_timeout(),
                Err(StreamError::Unprocessed(error)) => {
                    return Err(AttemptOutcome::NotSent(format!("the origin refused the request: {error}")));
                }
                Err(StreamError::Unanswered(error)) => {
                    return Err(AttemptOutcome::Unanswered(format!("the connection failed: {error}")));
                }
            }
        }
    }

    async fn send_over_http1(
        &self,
        request: &Request<Bytes>,
        origin: &str,
        timer: &mut AttemptTimer<'_>,
    ) -> Result<Http1Result, AttemptOutcome> {
        let mut socket = None;
        let result = self.run_http1_exchange(request, origin, timer, &mut socket).await;
        if let Some(socket) = socket {
            socket.finish_attempt(!matches!(result, Err(AttemptOutcome::Unanswered(_))));
        }
        result
    }

    /// Stores the connection's `socket`, so that it stays open until the caller has the result.
    async fn run_http1_exchange(
        &self,
        request: &Request<Bytes>,
        origin: &str,
        timer: &mut AttemptTimer<'_>,
        socket: &mut Option<AttemptSocket>,
    ) -> Result<Http1Result, AttemptOutcome> {
        let mut request = request.clone().map(Full::new);
        let connection = capture_connection(&mut request);
        let is_sent = || connection.connection_metadata().is_some();
        let mut pending_response = self.http1.request(request);
        // The client takes another connection if the first has closed before the request's first byte.
        let mut response = poll_fn(|context| {
            let poll = Pin::new(&mut pending_response).poll(context);
            if let Some(connected) = &*connection.connection_metadata() {
                AttemptSocket::update_handle(socket, connected);
            }
            poll
        });
        // The client takes a connection and passes the request to it in one poll.
        let connecting = poll_fn(|context| match Pin::new(&mut response).poll(context) {
            Poll::Pending if !is_sent() => Poll::Pending,
            poll => Poll::Ready(poll),
        });
        let poll = timer.run_timed_step(connecting, is_sent).await?;
        timer.reset_timeout();
        let result = match poll {
            Poll::Ready(result) => result,
            Poll::Pending => timer.run_timed_step(response, is_sent).await?,
        };
        let error = match result {
            Ok(response) => {
                return self.read_response(response, origin, timer).await.map(Http1Result::Answered);
            }
            Err(error) => error,
        };
        let cause = find_root_cause(&error);
        if let Some(socket) = cause.downcast_ref().and_then(Http2Socket::take_socket) {
            Ok(Http1Result::Declined(Box::new(socket)))
        } else if let Some(ResolveError::Forbidden) = cause.downcast_ref() {
            Err(AttemptOutcome::Forbidden(cause.to_string()))
        } else if cause.downcast_ref().is_some_and(hyper::Error::is_parse) {
            Err(AttemptOutcome::Unanswered(format!("the response is malformed: {cause}")))
        } else if error.is_connect() {
            // The client connects only for a request that no earlier connection has started to write.
            Err(AttemptOutcome::NotSent(format!("cannot connect: {cause}")))
        } else {
            Err(classify_failure(is_sent(), format!("the connection failed: {cause}")))
        }
    }

    /// Returns `request` in the library's form, with its origin.
    fn convert_request(&self, request: OutboundRequest) -> Result<(Request<Bytes>, String), String> {
        let OutboundRequest { method, url, headers, body } = request;
        // The parser turns every notation of an address into the usual one.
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
        let request = builder.body(body).map_err(|error| format!("the request is invalid: {error}"))?;
        Ok((request, url.origin().ascii_serialization()))
    }

    async fn read_response(
        &self,
        response: Response<impl Body<Data = Bytes, Error: Error + 'static>>,
        origin: &str,
        timer: &mut AttemptTimer<'_>,
    ) -> Result<HttpResponse, AttemptOutcome> {
        let check_size = |part_name: &str, size_bytes: u64, max_bytes: usize| {
            (size_bytes <= max_bytes as u64).then_some(()).ok_or_else(|| {
                AttemptOutcome::Oversized(format!(
                    "the response's {part_name} is larger than {max_bytes} bytes"
                ))
            })
        };
        let (head, incoming) = response.into_parts();
        let mut incoming = pin!(incoming);
        let headers = (head.headers.iter())
            .map(|(name, value)| (name.to_string(), String::from_utf8_lossy(value.as_bytes()).into_owned()))
            .collect();
        check_size("head", count_header_bytes(&headers) as u64, MAX_HTTP_HEAD_BYTES)?;
        check_size("body", incoming.size_hint().lower(), MAX_HTTP_BODY_BYTES)?;
        let mut body = ResponseBody { bytes: Vec::new(), permit: None };
        let max_bytes =
            incoming.size_hint().exact().map_or(MAX_HTTP_BODY_BYTES, |size_bytes| size_bytes as usize);
        while let Some(frame) = timer.run_timed_step(incoming.frame(), || true).await? {
            let frame = frame.map_err(|error| {
                AttemptOutcome::Unanswered(format!("the response is incomplete: {}", find_root_cause(&error)))
            })?;
            let Some(data) = frame.data_ref() else { continue };
            let size_bytes = body.bytes.len() + data.len();
            check_size("body", size_bytes as u64, MAX_HTTP_BODY_BYTES)?;
            if size_bytes > MAX_SMALL_BODY_BYTES && body.permit.is_none() {
                // Bodies that reserved in steps could each wait for the others' bytes.
                let acquisition = self.large_bodies.acquire_permit(origin, max_bytes as u32);
                body.permit = Some(timer.run_untimed_step(acquisition, || true).await?);
                body.bytes.reserve_exact(max_bytes.saturating_sub(body.bytes.len()));
            }
            body.bytes.extend_from_slice(data);
        }
        if let Some(permit) = &mut body.permit {
            // An allocator may keep the pages of a block that shrinks, so a smaller body is copied.
            if body.bytes.len() < max_bytes {
                body.bytes = body.bytes.to_vec();
            }
            permit.shrink_to(body.bytes.len());
        }
        Ok(HttpResponse { status: head.status.as_u16(), headers, body: Bytes::from_owner(body) })
    }
}

/// The outer errors name only the library's layers.
fn find_root_cause<'a>(error: &'a (dyn Error + 'static)) -> &'a (dyn Error + 'static) {
    error.source().map_or(error, find_root_cause)
}
