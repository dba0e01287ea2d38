//! One WebSocket that carries MessagePack frames, over TCP or TLS.

use std::cell::RefCell;
use std::io;
use std::net::Ipv4Addr;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_protocol::parts::FrameAssembler;
use curlew_protocol::{CodecError, Encoding};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, ReadBuf};
use tokio::net::{TcpSocket, TcpStream};
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tungstenite::client::IntoClientRequest;
use tungstenite::handshake::client::{Response, generate_request};
use tungstenite::handshake::derive_accept_key;
use tungstenite::handshake::machine::TryParse;
use tungstenite::http::StatusCode;
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};

use crate::endpoint::{Endpoints, is_tls};
use crate::framing::{FramingError, Message, MessageReader, append_frame};

const READ_BUFFER_BYTES: usize = 64 << 10;
const MAX_HANDSHAKE_BYTES: usize = 64 << 10;
/// A ping is not answered while more than this is unsent, so that pings cannot fill memory.
const MAX_UNSENT_BYTES_FOR_PONG: usize = 64 << 10;

thread_local! {
    /// Shared by a thread's sockets, so that it stays in cache.
    static READ_BUFFER: RefCell<Vec<u8>> = RefCell::new(vec![0; READ_BUFFER_BYTES]);
    /// The same for a frame that is being encoded.
    static ENCODE_BUFFER: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) };
}

#[derive(Debug, thiserror::Error)]
pub(crate) enum SocketError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Handshake(#[from] tungstenite::Error),
    #[error("the server answered the WebSocket handshake with status {0} and no matching accept key")]
    NotUpgraded(StatusCode),
    #[error(transparent)]
    Framing(#[from] FramingError),
    #[error(transparent)]
    Codec(#[from] CodecError),
    #[error("the node closed the connection")]
    Closed,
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
    reader: MessageReader,
    assembler: FrameAssembler,
    /// Bounded by the core's window of requests.
    output: Vec<u8>,
    written_bytes: usize,
}

impl Socket {
    pub(crate) async fn connect(endpoints: Endpoints, index: usize) -> Result<Self, SocketError> {
        let mut url = endpoints.build_url(index, &["v1", "ws"]);
        let host = url.host_str().expect("an HTTP URL has a host").trim_matches(['[', ']']);
        let port = url.port_or_known_default().expect("HTTP has a default port");
        let tcp_stream = match endpoints.source_address.zip(host.parse::<Ipv4Addr>().ok()) {
            Some((source_address, address)) => {
                let socket = TcpSocket::new_v4()?;
                socket.bind((source_address, 0).into())?;
                socket.connect((address, port).into()).await?
            }
            None => TcpStream::connect((host, port)).await?,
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
        let mut socket = Self {
            stream,
            reader: MessageReader::default(),
            assembler: FrameAssembler::default(),
            output: Vec::new(),
            written_bytes: 0,
        };
        socket.upgrade_stream(url.as_str()).await?;
        Ok(socket)
    }

    async fn upgrade_stream(&mut self, url: &str) -> Result<(), SocketError> {
        let (request, key) = generate_request(url.into_client_request()?)?;
        let mut stream = self.stream.as_pin();
        stream.write_all(&request).await?;
        stream.flush().await?;
        let mut input = Vec::with_capacity(512);
        let (head_bytes, response) = loop {
            if input.len() > MAX_HANDSHAKE_BYTES {
                return Err(io::Error::other(format!(
                    "the handshake's answer exceeds {MAX_HANDSHAKE_BYTES} bytes"
                ))
                .into());
            }
            if stream.read_buf(&mut input).await? == 0 {
                return Err(SocketError::Closed);
            }
            if let Some(parsed) = Response::try_parse(&input)? {
                break parsed;
            }
        };
        let accept_key = response.headers().get("Sec-WebSocket-Accept");
        let is_accepted = accept_key.is_some_and(|value| *value == derive_accept_key(key.as_bytes()));
        if response.status() != StatusCode::SWITCHING_PROTOCOLS || !is_accepted {
            return Err(SocketError::NotUpgraded(response.status()));
        }
        self.reader.append_bytes(&input[head_bytes..]);
        Ok(())
    }

    pub(crate) fn queue_frame(&mut self, frame: &ClientFrame) -> Result<(), SocketError> {
        ENCODE_BUFFER.with_borrow_mut(|payload| {
            payload.clear();
            Encoding::MessagePack.encode(frame, payload)?;
            append_frame(&mut self.output, OpCode::Data(Data::Binary), payload);
            payload.clear();
            payload.shrink_to(READ_BUFFER_BYTES);
            Ok(())
        })
    }

    /// Writes the queued frames, all in one system call if the socket accepts them.
    pub(crate) fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<Result<(), SocketError>> {
        if self.output.is_empty() {
            return Poll::Ready(Ok(()));
        }
        while self.written_bytes < self.output.len() {
            // A socket that never drains entirely must not keep what it has written.
            if self.written_bytes > self.output.len() / 2 {
                self.output.drain(..std::mem::take(&mut self.written_bytes));
            }
            match ready!(self.stream.as_pin().poll_write(context, &self.output[self.written_bytes..]))? {
                0 => return Poll::Ready(Err(SocketError::Closed)),
                byte_count => self.written_bytes += byte_count,
            }
        }
        ready!(self.stream.as_pin().poll_flush(context))?;
        (self.output, self.written_bytes) = (Vec::new(), 0);
        Poll::Ready(Ok(()))
    }

    pub(crate) fn poll_frame(&mut self, context: &mut Context<'_>) -> Poll<Result<ServerFrame, SocketError>> {
        loop {
            match self.reader.read_message()? {
                Some(Message::Binary(bytes)) => {
                    return Poll::Ready(Ok(self.assembler.decode_message(Encoding::MessagePack, &bytes)?));
                }
                // A gateway that refuses a connection before `hello` cannot know its encoding.
                Some(Message::Text(bytes)) => return Poll::Ready(Ok(Encoding::Json.decode(&bytes)?)),
                Some(Message::Close) => return Poll::Ready(Err(SocketError::Closed)),
                Some(Message::Ping(_)) if self.output.len() > MAX_UNSENT_BYTES_FOR_PONG => {}
                Some(Message::Ping(payload)) => {
                    append_frame(&mut self.output, OpCode::Control(Control::Pong), payload);
                    let _is_written = self.poll_write(context)?;
                }
                None => ready!(self.poll_read(context))?,
            }
        }
    }

    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<Result<(), SocketError>> {
        READ_BUFFER.with_borrow_mut(|bytes| {
            let mut buffer = ReadBuf::new(bytes);
            ready!(self.stream.as_pin().poll_read(context, &mut buffer))?;
            self.reader.append_bytes(buffer.filled());
            Poll::Ready(if buffer.filled().is_empty() { Err(SocketError::Closed) } else { Ok(()) })
        })
    }
}
