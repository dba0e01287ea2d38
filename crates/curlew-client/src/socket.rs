//! One WebSocket that carries MessagePack frames, over TCP or TLS.

use std::collections::VecDeque;
use std::io;
use std::task::{Context, Poll, ready};

use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_protocol::{CodecError, Encoding};
use futures_util::{SinkExt, StreamExt};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{self, Message};

use crate::endpoint::{Endpoints, is_tls};

/// Small, so that one process can hold many idle connections. Larger messages grow the buffers.
const READ_BUFFER_BYTES: usize = 4 << 10;
const WRITE_BUFFER_BYTES: usize = 16 << 10;

#[derive(Debug, thiserror::Error)]
pub(crate) enum SocketError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    WebSocket(#[from] tungstenite::Error),
    #[error(transparent)]
    Codec(#[from] CodecError),
    #[error("the node closed the connection")]
    Closed,
}

trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

pub(crate) struct Socket {
    stream: WebSocketStream<Box<dyn ByteStream>>,
    /// Bounded by the core's window of requests.
    outbox: VecDeque<ClientFrame>,
    needs_flush: bool,
}

impl Socket {
    pub(crate) async fn connect(endpoints: Endpoints, index: usize) -> Result<Self, SocketError> {
        let mut url = endpoints.build_url(index, &["v1", "ws"]);
        let host = url.host_str().expect("an HTTP URL has a host").trim_matches(['[', ']']);
        let port = url.port_or_known_default().expect("HTTP has a default port");
        let tcp_stream = TcpStream::connect((host, port)).await?;
        tcp_stream.set_nodelay(true)?;
        let (stream, scheme): (Box<dyn ByteStream>, _) = if is_tls(&url) {
            let server_name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
            let connector = TlsConnector::from(endpoints.tls_config().clone());
            (Box::new(connector.connect(server_name, tcp_stream).await?), "wss")
        } else {
            (Box::new(tcp_stream), "ws")
        };
        url.set_scheme(scheme).expect("an HTTP URL converts to a WebSocket URL");
        let config = WebSocketConfig::default()
            .read_buffer_size(READ_BUFFER_BYTES)
            .write_buffer_size(WRITE_BUFFER_BYTES);
        let (stream, _) =
            tokio_tungstenite::client_async_with_config(url.as_str(), stream, Some(config)).await?;
        Ok(Self { stream, outbox: VecDeque::new(), needs_flush: false })
    }

    pub(crate) fn queue_frame(&mut self, frame: ClientFrame) {
        self.outbox.push_back(frame);
    }

    /// Writes the queued frames, in as few system calls as the buffer allows.
    pub(crate) fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<Result<(), SocketError>> {
        while let Some(frame) = self.outbox.front() {
            ready!(self.stream.poll_ready_unpin(context))?;
            let mut bytes = Vec::with_capacity(256);
            Encoding::MessagePack.encode(frame, &mut bytes)?;
            self.outbox.pop_front();
            self.stream.start_send_unpin(Message::binary(bytes))?;
            self.needs_flush = true;
        }
        if self.needs_flush {
            ready!(self.stream.poll_flush_unpin(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }

    pub(crate) fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<ServerFrame, SocketError>> {
        loop {
            let frame = match ready!(self.stream.poll_next_unpin(context)).transpose()? {
                Some(Message::Binary(bytes)) => Encoding::MessagePack.decode(&bytes),
                // A gateway that refuses a connection before `hello` cannot know its encoding.
                Some(Message::Text(text)) => Encoding::Json.decode(text.as_bytes()),
                Some(Message::Ping(_) | Message::Pong(_) | Message::Frame(_)) => continue,
                Some(Message::Close(_)) | None => return Poll::Ready(Err(SocketError::Closed)),
            };
            return Poll::Ready(Ok(frame?));
        }
    }
}
