//! TLS handshakes. They run on the HTTP threads, so that they never delay a shard's deliveries.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use rustls::ServerConfig;
use rustls::server::Acceptor;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use super::lifecycle::close_gracefully;
use crate::CertificateStore;
use crate::response::{create_error_response, encode_head};
use crate::session_tickets::ConnectionTicketer;
use crate::validation::create_malformed_error;

/// The handshakes in progress at once, each of which can buffer 64 KiB. Further ones wait their turn.
const MAX_HANDSHAKE_COUNT: usize = 4096;
/// The first byte of every TLS connection.
const HANDSHAKE_RECORD_TYPE: u8 = 22;

pub(super) struct Handshaker {
    certificates: Arc<CertificateStore>,
    config: ServerConfig,
    permits: Semaphore,
    timeout: Duration,
}

impl Handshaker {
    pub fn new(certificates: Arc<CertificateStore>, timeout: Duration) -> Self {
        let config = certificates.clone().create_server_config();
        Self { certificates, config, permits: Semaphore::new(MAX_HANDSHAKE_COUNT), timeout }
    }

    /// Returns the encrypted stream, or closes the connection.
    pub async fn accept_stream(&self, stream: TcpStream) -> Option<TlsStream<TcpStream>> {
        let result = timeout(self.timeout, self.run_handshake(stream)).await;
        let result = result.unwrap_or_else(|elapsed| Err(elapsed.into()));
        result.inspect_err(|error| tracing::debug!(%error, "a client's TLS handshake failed")).ok()
    }

    async fn run_handshake(&self, mut stream: TcpStream) -> io::Result<TlsStream<TcpStream>> {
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
        let _permit = self.permits.acquire().await.expect("the semaphore is never closed");
        let handshake = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
        let ticketer = Arc::new(ConnectionTicketer::new(self.certificates.get_ticket_sealer()));
        let mut config = self.config.clone();
        config.ticketer = ticketer.clone();
        handshake
            .into_stream_with(config.into(), |session| ticketer.set_version(session.protocol_version()))
            .await
    }
}
