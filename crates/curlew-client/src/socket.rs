//! One WebSocket that carries MessagePack frames, over TCP or TLS.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io;
use std::net::Ipv4Addr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use curlew_client_core::{SocketCodec, SocketError};
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::endpoint::{Endpoints, is_tls};
use crate::tcp::connect_to_host;

const READ_BUFFER_BYTES: usize = 64 << 10;

thread_local! {
    /// Shared by a thread's sockets, so that it stays in cache.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
}

trait ByteStream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> ByteStream for T {}

enum Stream {
    Plain(TcpStream),
    Tls(Box<TlsStream<TcpStream>>),
}

impl Stream {
    fn as_pin(&mut self) -> Pin<&mut dyn ByteStream> {
        Pin::new(match self {
            Self::Plain(stream) => stream,
            Self::Tls(stream) => stream,
        })
    }
}

pub(crate) struct Socket {
    stream: Stream,
    codec: SocketCodec,
    /// Whether TLS may hold written bytes that it has not sent.
    needs_flush: bool,
}

impl Socket {
    pub(crate) async fn connect(
        endpoints: Endpoints,
        index: usize,
        attempt_index: usize,
    ) -> Result<Self, SocketError> {
        let mut url = endpoints.build_url(index, &["v1", "ws"]);
        let host = url.host_str().expect("an HTTP URL has a host").trim_matches(['[', ']']);
        let port = url.port_or_known_default().expect("HTTP has a default port");
        let tcp_stream = match endpoints.source_address.zip(host.parse::<Ipv4Addr>().ok()) {
            Some((source_address, address)) => {
                let socket = TcpSocket::new_v4()?;
                socket.bind((source_address, 0).into())?;
                socket.connect((address, port).into()).await?
            }
            None => connect_to_host(host, port, attempt_index).await?,
        };
        tcp_stream.set_nodelay(true)?;
        let (stream, scheme) = if is_tls(&url) {
            let server_name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
            let connector = TlsConnector::from(endpoints.tls_config().clone());
            (Stream::Tls(Box::new(connector.connect(server_name, tcp_stream).await?)), "wss")
        } else {
            (Stream::Plain(tcp_stream), "ws")
        };
        url.set_scheme(scheme).expect("an HTTP URL converts to a WebSocket URL");
        let mut socket = Self { stream, codec: SocketCodec::new(url.as_str())?, needs_flush: false };
        poll_fn(|context| socket.poll_write(context)).await?;
        while !socket.codec.is_open() {
            socket.codec.poll_frame()?;
            poll_fn(|context| socket.poll_read(context)).await?;
        }
        Ok(socket)
    }

    pub(crate) fn queue_frame(&mut self, frame: &ClientFrame) -> Result<(), SocketError> {
        self.codec.queue_frame(frame)
    }

    /// Writes the queued frames, all in one system call if the socket accepts them.
    pub(crate) fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<Result<(), SocketError>> {
        while !self.codec.get_output().is_empty() {
            self.needs_flush = true;
            match ready!(self.stream.as_pin().poll_write(context, self.codec.get_output()))? {
                0 => return Poll::Ready(Err(SocketError::Closed)),
                byte_count => self.codec.consume_output(byte_count),
            }
        }
        if self.needs_flush {
            ready!(self.stream.as_pin().poll_flush(context))?;
            self.needs_flush = false;
        }
        Poll::Ready(Ok(()))
    }

    pub(crate) fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<ServerFrame, SocketError>> {
        loop {
            if let Some(frame) = self.codec.poll_frame()? {
                return Poll::Ready(Ok(frame));
            }
            // The last read may have queued a pong.
            let _is_written = self.poll_write(context)?;
            ready!(self.poll_read(context))?;
        }
    }

    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<Result<(), SocketError>> {
        READ_BUFFER.with_borrow_mut(|bytes| {
            let mut buffer = ReadBuf::new(bytes);
            ready!(self.stream.as_pin().poll_read(context, &mut buffer))?;
            self.codec.handle_input(buffer.filled_mut());
            Poll::Ready(if buffer.filled().is_empty() { Err(SocketError::Closed) } else { Ok(()) })
        })
    }
}
