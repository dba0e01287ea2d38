//! TLS handshakes. They run on the HTTP threads, so that they never delay a shard's deliveries.
//!
//! Clients repeat a handshake that times out. So under overload the key exchange is spent only on those that can still finish:
//! otherwise every handshake would end just too late, and the overload would outlast its cause.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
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
/// The part of the timeout within which the key exchange must start. The rest is for the round trips after it.
const KEY_EXCHANGE_TIMEOUT_SHARE: f64 = 0.8;
/// The first byte of every TLS connection.
const HANDSHAKE_RECORD_TYPE: u8 = 22;

pub(super) struct Handshaker {
    certificates: Arc<CertificateStore>,
    config: ServerConfig,
    permits: Semaphore,
    key_exchange_permits: Semaphore,
    timeout: Duration,
}

impl Handshaker {
    pub fn new(certificates: Arc<CertificateStore>, timeout: Duration) -> Self {
        let config = certificates.clone().create_server_config();
        let [permits, key_exchange_permits] =
            [MAX_HANDSHAKE_COUNT, MAX_KEY_EXCHANGE_COUNT].map(Semaphore::new);
        Self { certificates, config, permits, key_exchange_permits, timeout }
    }

    /// Returns the encrypted stream, or closes the connection.
    pub async fn accept_stream(
        &self,
        stream: TcpStream,
        state: &BlockedState,
    ) -> Option<TlsStream<TcpStream>> {
        let started_at = Instant::now();
        let key_exchange_deadline = started_at + self.timeout.mul_f64(KEY_EXCHANGE_TIMEOUT_SHARE);
        let handshake = self.run_handshake(stream, state, key_exchange_deadline);
        let result = timeout_at(started_at + self.timeout, handshake).await;
        let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
        result.inspect_err(|error| tracing::debug!(%error, "a client's TLS handshake failed")).ok()
    }

    async fn run_handshake(
        &self,
        mut stream: TcpStream,
        state: &BlockedState,
        key_exchange_deadline: Instant,
    ) -> io::Result<TlsStream<TcpStream>> {
        // A connection that sends nothing takes no permit.
        let mut first_byte = [0];
        if stream.peek(&mut first_byte).await? == 1 && first_byte != [HANDSHAKE_RECORD_TYPE] {
            let message = "this port requires TLS: use https:// or wss://";
            let mut response = create_error_response(create_malformed_error(message));
            let body_bytes = response.body().len();
            response.headers_mut().insert("content-length", body_bytes.into());
            stream.write_all(&[&encode_head(&response), &response.body()[..]].concat()).await?;
            close_gracefully(stream).await;
            return Err(io::Error::new(io::ErrorKind::InvalidData, "the client sent plain text"));
        }
        let _permit =
            state.track_queueing(self.permits.acquire()).await.expect("the semaphore is never closed");
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        self.wait_for_key_exchange(&handshake.io, state, key_exchange_deadline).await?;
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
            stream.readable().await?;
            self.wait_for_key_exchange(stream, state, key_exchange_deadline).await?;
        }
        handshake.await
    }

    /// Waits until a `ClientHello` of `stream` may be answered. Fails at `deadline`, or if the client has left.
    async fn wait_for_key_exchange(
        &self,
        stream: &TcpStream,
        state: &BlockedState,
        deadline: Instant,
    ) -> io::Result<()> {
        let wait = async {
            let _permit = self.key_exchange_permits.acquire().await.expect("the semaphore is never closed");
            // The other ready tasks run first, so further handshakes wait for a permit and not in the runtime's queue.
            tokio::task::yield_now().await;
        };
        state.track_queueing(timeout_at(deadline, wait)).await?;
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
