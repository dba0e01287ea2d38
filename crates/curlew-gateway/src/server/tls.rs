//! TLS handshakes. They run on the HTTP threads, so that they never delay a shard's deliveries.
//!
//! Clients repeat a handshake that times out. So once they give up in the queue, the key exchange is spent only on those
//! that can still finish: otherwise every handshake would end just too late, and the overload would outlast its cause.
//! While clients keep waiting, no work is lost, and the queue serves them all.

use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use rustls::server::Acceptor;
use rustls::{HandshakeKind, ServerConfig};
use tokio::io::{AsyncWriteExt, Interest};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout_at};
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use super::http_connections::BlockedState;
use super::lifecycle::close_gracefully;
use crate::CertificateStore;
use crate::response::{create_error_response, encode_head};
use crate::session_tickets::ConnectionTicketer;
use crate::validation::create_malformed_error;

/// The handshakes in progress at once, each of which can buffer 64 KiB. Further ones wait their turn.
const MAX_HANDSHAKE_COUNT: usize = 4096;
/// The key exchanges that a started handshake's next step, or any other task, can wait behind.
const MAX_KEY_EXCHANGE_COUNT: usize = 32;
/// The part of the timeout within which the key exchange must start while clients give up. The rest is for the round
/// trips after it.
const KEY_EXCHANGE_TIMEOUT_SHARE: f64 = 0.8;
/// The same, as a multiple of the timeout, while none gives up.
const MAX_QUEUE_TIMEOUT_FACTOR: u32 = 6;
/// A handshake that fails after this part of the timeout in the queues counts as given up because of them. It is also
/// the interval at which an overdue handshake checks for that.
const LONG_WAIT_TIMEOUT_SHARE: f64 = 0.1;
/// The first byte of every TLS connection.
const HANDSHAKE_RECORD_TYPE: u8 = 22;

pub(super) struct Handshaker {
    certificates: Arc<CertificateStore>,
    config: ServerConfig,
    permits: Semaphore,
    key_exchange_permits: Semaphore,
    timeout: Duration,
    /// When a client last gave up after a long wait.
    abandoned_at: Mutex<Option<Instant>>,
}

/// The times of one handshake.
struct HandshakeClock {
    started_at: Instant,
    /// The time in the gateway's queues, which does not count towards the timeout.
    queue_time: Duration,
}

impl Handshaker {
    pub fn new(certificates: Arc<CertificateStore>, timeout: Duration) -> Self {
        let config = certificates.clone().create_server_config();
        let [permits, key_exchange_permits] =
            [MAX_HANDSHAKE_COUNT, MAX_KEY_EXCHANGE_COUNT].map(Semaphore::new);
        Self { certificates, config, permits, key_exchange_permits, timeout, abandoned_at: Mutex::new(None) }
    }

    /// Returns the encrypted stream, or closes the connection.
    pub async fn accept_stream(
        &self,
        stream: TcpStream,
        state: &BlockedState,
    ) -> Option<TlsStream<TcpStream>> {
        let mut clock = HandshakeClock { started_at: Instant::now(), queue_time: Duration::ZERO };
        let result = self.run_handshake(stream, state, &mut clock).await;
        if result.as_ref().is_err_and(|error| error.kind() != io::ErrorKind::TimedOut)
            && clock.queue_time >= self.timeout.mul_f64(LONG_WAIT_TIMEOUT_SHARE)
        {
            *self.abandoned_at.lock() = Some(Instant::now());
        }
        result.inspect_err(|error| tracing::debug!(%error, "a client's TLS handshake failed")).ok()
    }

    async fn run_handshake(
        &self,
        mut stream: TcpStream,
        state: &BlockedState,
        clock: &mut HandshakeClock,
    ) -> io::Result<TlsStream<TcpStream>> {
        // A connection that sends nothing takes no permit.
        let mut first_byte = [0];
        if self.wait_for_client(clock, stream.peek(&mut first_byte)).await? == 1
            && first_byte != [HANDSHAKE_RECORD_TYPE]
        {
            let message = "this port requires TLS: use https:// or wss://";
            let mut response = create_error_response(create_malformed_error(message));
            let body_bytes = response.body().len();
            response.headers_mut().insert("content-length", body_bytes.into());
            let bytes = [&encode_head(&response), &response.body()[..]].concat();
            self.wait_for_client(clock, stream.write_all(&bytes)).await?;
            close_gracefully(stream).await;
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the client sent plain text"));
        }
        let _permit = self
            .wait_in_queue(clock, state, self.permits.acquire())
            .await?
            .expect("the semaphore is never closed");
        let handshake =
            self.wait_for_client(clock, LazyConfigAcceptor::new(Acceptor::default(), stream)).await?;
        self.wait_for_key_exchange(&handshake.io, state, clock).await?;
        let ticketer = Arc::new(ConnectionTicketer::new(self.certificates.get_ticket_sealer()));
        let (mut config, mut kind) = (self.config.clone(), None);
        config.ticketer = ticketer.clone();
        let mut handshake = handshake.into_stream_with(config.into(), |session| {
            ticketer.set_version(session.protocol_version());
            kind = session.handshake_kind();
        });
        // A client without a key share of the chosen group, such as a browser, sends one in a second `ClientHello`.
        if kind == Some(HandshakeKind::FullWithHelloRetryRequest) {
            if let Some(result) = (&mut handshake).now_or_never() {
                return result;
            }
            let stream = handshake.get_ref().expect("the handshake is pending");
            self.wait_for_client(clock, stream.readable()).await?;
            self.wait_for_key_exchange(stream, state, clock).await?;
        }
        self.wait_for_client(clock, handshake).await
    }

    async fn wait_for_client<T>(
        &self,
        clock: &HandshakeClock,
        step: impl Future<Output = io::Result<T>>,
    ) -> io::Result<T> {
        timeout_at(clock.started_at + clock.queue_time + self.timeout, step).await?
    }

    /// Runs `wait`, which is for a resource of the gateway. Fails once the key exchange could only start too late.
    async fn wait_in_queue<T>(
        &self,
        clock: &mut HandshakeClock,
        state: &BlockedState,
        wait: impl Future<Output = T>,
    ) -> io::Result<T> {
        let (queued_at, mut wait) = (Instant::now(), pin!(state.track_queueing(wait)));
        let deadline = clock.started_at + self.timeout.mul_f64(KEY_EXCHANGE_TIMEOUT_SHARE);
        loop {
            let check_at = deadline.max(Instant::now() + self.timeout.mul_f64(LONG_WAIT_TIMEOUT_SHARE));
            let output = timeout_at(check_at, &mut wait).await;
            let now = Instant::now();
            let are_clients_leaving =
                || self.abandoned_at.lock().is_some_and(|time| now < time + self.timeout);
            if now >= clock.started_at + self.timeout * MAX_QUEUE_TIMEOUT_FACTOR
                || (now >= deadline && are_clients_leaving())
            {
                return Err(io::Error::new(io::ErrorKind::TimedOut, "the key exchange would start too late"));
            }
            if let Ok(output) = output {
                clock.queue_time += now - queued_at;
                return Ok(output);
            }
        }
    }

    /// Waits until a `ClientHello` of `stream` may be answered. Fails if that is too late, or if the client has left.
    async fn wait_for_key_exchange(
        &self,
        stream: &TcpStream,
        state: &BlockedState,
        clock: &mut HandshakeClock,
    ) -> io::Result<()> {
        let wait = async {
            let _permit = self.key_exchange_permits.acquire().await.expect("the semaphore is never closed");
            // The other ready tasks run first, so further handshakes wait for a permit and not in the runtime's queue.
            tokio::task::yield_now().await;
        };
        self.wait_in_queue(clock, state, wait).await?;
        match stream.ready(Interest::READABLE).now_or_never().transpose()? {
            Some(readiness) if readiness.is_read_closed() => {
                Err(io::Error::new(io::ErrorKind::UnexpectedEof, "the client left before the key exchange"))
            }
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests;
