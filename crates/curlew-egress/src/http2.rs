//! The HTTP/2 connections of every origin. The pool of `hyper-util` keeps one for each, queues requests behind its stream
//! limit, and does not report which of them were sent. Here a request gets a stream at once, or another connection.

#[cfg(test)]
mod tests;

use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::{Duration, Instant};

use bytes::Bytes;
use h2::client::SendRequest;
use h2::{Ping, PingPong, RecvStream};
use hyper::body::{Body, Frame, SizeHint};
use hyper::header::CONTENT_LENGTH;
use hyper::{Method, Request, Response, StatusCode};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{sleep, timeout};

use crate::limits::{IDLE_CONNECTION_TIMEOUT, MAX_BUFFER_BYTES};
use crate::resolver::SharedByName;

/// Streams that wait for a permit fill their windows, and must not fill that of their connection.
const CONNECTION_WINDOW_BYTES: u32 = 1 << 30;
/// Many requests share a connection, so a dead one must be noticed.
const PING_INTERVAL: Duration = Duration::from_secs(8);
const PING_TIMEOUT: Duration = Duration::from_secs(20);
/// How long an expired connection still sends the bodies of requests that the origin has answered early.
const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);

struct Connection {
    sender: SendRequest<Bytes>,
    stream_count: usize,
    /// When it was opened, or a stream last ended.
    used_at: Instant,
}

impl Connection {
    fn is_expired(&self) -> bool {
        self.stream_count == 0 && self.used_at.elapsed() >= IDLE_CONNECTION_TIMEOUT
    }

    fn can_open_stream(&self) -> bool {
        // A clone has no pending stream, so it is ready unless the connection has failed or got a GOAWAY.
        let poll_clone = || self.sender.clone().poll_ready(&mut Context::from_waker(Waker::noop()));
        self.stream_count < self.sender.current_max_send_streams()
            && !self.is_expired()
            && matches!(poll_clone(), Poll::Ready(Ok(())))
    }
}

pub(crate) struct Http2Pool {
    /// Each connection's task keeps its origin's list alive.
    origins: SharedByName<Mutex<Vec<Arc<Mutex<Connection>>>>>,
}

impl Http2Pool {
    pub fn new() -> Self {
        Self { origins: SharedByName::new() }
    }

    /// Reserves a stream on the oldest connection to `origin` that has a free one, so that surplus connections expire.
    pub fn reserve_stream(&self, origin: &str) -> Option<ReservedStream> {
        let connections = self.origins.get_or_create(origin, Mutex::default);
        connections.lock().iter().find_map(|shared| {
            let mut connection = shared.lock();
            connection.can_open_stream().then(|| {
                connection.stream_count += 1;
                ReservedStream(Arc::clone(shared))
            })
        })
    }

    /// Starts a connection to `origin` on `socket`, and reserves its first stream.
    pub async fn add_connection(
        &self,
        origin: &str,
        socket: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    ) -> Result<ReservedStream, h2::Error> {
        let (sender, mut driver) = h2::client::Builder::new()
            // The origin's limit is unknown until its SETTINGS arrive.
            .initial_max_send_streams(1)
            .initial_window_size(MAX_BUFFER_BYTES as u32)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_header_list_size(MAX_BUFFER_BYTES as u32)
            .enable_push(false)
            .handshake(socket)
            .await?;
        let ping_pong = driver.ping_pong().expect("a new connection has its ping handle");
        let connection =
            Arc::new(Mutex::new(Connection { sender, stream_count: 1, used_at: Instant::now() }));
        let (stream, connections) =
            (ReservedStream(Arc::clone(&connection)), self.origins.get_or_create(origin, Mutex::default));
        connections.lock().push(Arc::clone(&connection));
        tokio::spawn(async move {
            let mut driver = pin!(driver);
            let is_expired = tokio::select! {
                _ = &mut driver => false,
                () = wait_for_ping_failure(ping_pong) => false,
                () = wait_until_expired(&connection) => true,
            };
            connections.lock().retain(|other| !Arc::ptr_eq(other, &connection));
            // Without a sender, the driver sends GOAWAY and closes the socket.
            drop(connection);
            if is_expired {
                let expired_at = Instant::now();
                _ = timeout(UPLOAD_TIMEOUT, &mut driver).await;
                // Closing discards the kernel's unsent bytes, which an upload that delayed the driver has left.
                sleep(expired_at.elapsed().min(IDLE_CONNECTION_TIMEOUT)).await;
            }
        });
        Ok(stream)
    }
}

async fn wait_for_ping_failure(mut ping_pong: PingPong) {
    loop {
        sleep(PING_INTERVAL).await;
        if !matches!(timeout(PING_TIMEOUT, ping_pong.ping(Ping::opaque())).await, Ok(Ok(_))) {
            return;
        }
    }
}

async fn wait_until_expired(connection: &Mutex<Connection>) {
    while !connection.lock().is_expired() {
        sleep(IDLE_CONNECTION_TIMEOUT / 2).await;
    }
}

/// Why a request got no response head.
pub(crate) enum StreamError {
    /// The request was not sent, or a GOAWAY excludes it (RFC 9113, section 8.7).
    Unprocessed(h2::Error),
    /// The origin may have processed it.
    Unanswered(h2::Error),
}

/// One of the streams that a connection's origin allows, until it is dropped.
pub(crate) struct ReservedStream(Arc<Mutex<Connection>>);

impl Drop for ReservedStream {
    fn drop(&mut self) {
        let mut connection = self.0.lock();
        connection.stream_count -= 1;
        connection.used_at = Instant::now();
    }
}

impl ReservedStream {
    pub async fn send_request(self, request: Request<Bytes>) -> Result<Response<Http2Body>, StreamError> {
        let (mut head, body) = request.into_parts();
        // It is the only header that HTTP/2 forbids and an application may set.
        head.headers.remove("proxy-connection");
        if !body.is_empty() {
            head.headers.insert(CONTENT_LENGTH, body.len().into());
        }
        let (is_head, mut sender) = (head.method == Method::HEAD, self.0.lock().sender.clone());
        let (response, mut upload) = (sender.send_request(Request::from_parts(head, ()), body.is_empty()))
            .map_err(StreamError::Unprocessed)?;
        if !body.is_empty() {
            // This fails only if the stream has ended, which `response` reports.
            _ = upload.send_data(body, true);
        }
        let (head, stream) = response.await.map_err(classify_stream_error)?.into_parts();
        let has_no_body = is_head || matches!(head.status, StatusCode::NO_CONTENT | StatusCode::NOT_MODIFIED);
        let length = (head.headers.get(CONTENT_LENGTH).filter(|_| !has_no_body))
            .and_then(|value| value.to_str().ok()?.parse().ok());
        let size_hint = length.map_or_else(SizeHint::new, SizeHint::with_exact);
        Ok(Response::from_parts(head, Http2Body { stream, size_hint, _reservation: self }))
    }
}

fn classify_stream_error(error: h2::Error) -> StreamError {
    // The library gives a remote GOAWAY only to the streams above its last stream id.
    // REFUSED_STREAM proves nothing: HAProxy also sends it when its backend runs a request and closes the connection.
    if error.is_remote() && error.is_go_away() {
        StreamError::Unprocessed(error)
    } else {
        StreamError::Unanswered(error)
    }
}

pub(crate) struct Http2Body {
    stream: RecvStream,
    /// The size of the unread body, which the library enforces.
    size_hint: SizeHint,
    _reservation: ReservedStream,
}

impl Body for Http2Body {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        let Some(data) = ready!(self.stream.poll_data(context)?) else { return Poll::Ready(None) };
        _ = self.stream.flow_control().release_capacity(data.len());
        if let Some(size_bytes) = self.size_hint.exact() {
            self.size_hint.set_exact(size_bytes.saturating_sub(data.len() as u64));
        }
        Poll::Ready(Some(Ok(Frame::data(data))))
    }

    fn size_hint(&self) -> SizeHint {
        self.size_hint
    }
}
