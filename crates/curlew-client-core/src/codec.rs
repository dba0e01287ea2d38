//! Turns one WebSocket's bytes into frames and back, from its handshake on.
//!
//! It holds memory only while bytes are in transit. A library's stream keeps two buffers for each
//! connection, which are out of cache at nearly every use in a process that has thousands.

use std::collections::VecDeque;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_protocol::parts::FrameAssembler;
use curlew_protocol::{CodecError, Encoding};
use curlew_websocket::{FramingError, Message, MessageReader, write_masked_message, write_masked_pong};
use percent_encoding::percent_decode_str;
use tungstenite::client::IntoClientRequest;
use tungstenite::handshake::client::{Response, generate_request};
use tungstenite::handshake::derive_accept_key;
use tungstenite::handshake::machine::TryParse;
use tungstenite::http::header::AUTHORIZATION;
use tungstenite::http::{HeaderValue, StatusCode, Uri};

const MAX_HANDSHAKE_BYTES: usize = 64 << 10;
/// A ping is not answered while more than this is unsent, so that pings cannot fill memory.
const MAX_UNSENT_BYTES_FOR_PONG: usize = 64 << 10;

/// Why a WebSocket is of no further use.
#[derive(Debug, thiserror::Error)]
pub enum SocketError {
    /// The transport under the WebSocket failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
    /// The URL or the handshake's answer is malformed.
    #[error(transparent)]
    Handshake(#[from] tungstenite::Error),
    /// The handshake's answer does not end.
    #[error("the handshake's answer exceeds {MAX_HANDSHAKE_BYTES} bytes")]
    HandshakeTooLarge,
    /// The server refused the handshake.
    #[error("the server answered the WebSocket handshake with status {0} and no matching accept key")]
    NotUpgraded(StatusCode),
    /// The bytes are not WebSocket messages.
    #[error(transparent)]
    Framing(#[from] FramingError),
    /// A message is not a frame.
    #[error(transparent)]
    Codec(#[from] CodecError),
    /// The node sent a close message, or ended the stream.
    #[error("the node closed the connection")]
    Closed,
}

struct Handshake {
    accept_key: String,
    input: Vec<u8>,
}

/// The client's end of one WebSocket that carries MessagePack frames. Its masks come from the OS's randomness.
#[derive(Default)]
pub struct SocketCodec {
    handshake: Option<Box<Handshake>>,
    reader: MessageReader,
    assembler: FrameAssembler,
    /// Bounded by the caller's read size.
    frames: VecDeque<ServerFrame>,
    /// It follows `frames`.
    error: Option<Box<SocketError>>,
    /// Bounded by the core's window of requests.
    output: Vec<u8>,
    written_bytes: usize,
}

impl SocketCodec {
    /// Queues the handshake for `url`, whose scheme is `ws` or `wss`. Its user and password become Basic authentication.
    pub fn new(url: &str) -> Result<Self, SocketError> {
        let mut request = url.into_client_request()?;
        if let Some(value) = format_basic_authorization(request.uri()) {
            request.headers_mut().insert(AUTHORIZATION, value);
        }
        let (output, key) = generate_request(request)?;
        let handshake = Handshake { accept_key: derive_accept_key(key.as_bytes()), input: Vec::new() };
        Ok(Self { handshake: Some(Box::new(handshake)), output, ..Self::default() })
    }

    /// Returns whether the server has accepted the handshake.
    pub fn is_open(&self) -> bool {
        self.handshake.is_none()
    }

    /// Decodes received bytes. Drain [`poll_frame`](Self::poll_frame) afterwards.
    pub fn handle_input(&mut self, input: &mut [u8]) {
        let result = if self.is_open() { self.read_messages(input) } else { self.read_handshake(input) };
        self.error = result.err().map(Box::new);
    }

    /// Returns the next received frame. An error comes after the frames that preceded it.
    pub fn poll_frame(&mut self) -> Result<Option<ServerFrame>, SocketError> {
        if let Some(frame) = self.frames.pop_front() {
            return Ok(Some(frame));
        }
        self.frames = VecDeque::new();
        self.error.take().map_or(Ok(None), |error| Err(*error))
    }

    /// Appends `frame` to the output of an open WebSocket.
    pub fn queue_frame(&mut self, frame: &ClientFrame) -> Result<(), SocketError> {
        Ok(write_masked_message(Encoding::MessagePack, frame, rand::random(), &mut self.output)?)
    }

    /// Returns the bytes to send.
    pub fn get_output(&self) -> &[u8] {
        &self.output[self.written_bytes..]
    }

    /// Records that the first `byte_count` bytes of the output were sent.
    pub fn consume_output(&mut self, byte_count: usize) {
        self.written_bytes += byte_count;
        // A socket that never drains entirely must not keep what it has written.
        if self.written_bytes > self.output.len() / 2 {
            self.output = self.output[std::mem::take(&mut self.written_bytes)..].to_vec();
        }
    }

    fn read_handshake(&mut self, input: &[u8]) -> Result<(), SocketError> {
        let handshake = self.handshake.as_mut().expect("the WebSocket is not open");
        handshake.input.extend_from_slice(input);
        let Some((head_bytes, response)) = Response::try_parse(&handshake.input)? else {
            return if handshake.input.len() > MAX_HANDSHAKE_BYTES {
                Err(SocketError::HandshakeTooLarge)
            } else {
                Ok(())
            };
        };
        let accept_key = response.headers().get("Sec-WebSocket-Accept");
        let is_accepted = accept_key.is_some_and(|value| *value == handshake.accept_key);
        if response.status() != StatusCode::SWITCHING_PROTOCOLS || !is_accepted {
            return Err(SocketError::NotUpgraded(response.status()));
        }
        let mut messages = handshake.input.split_off(head_bytes);
        self.handshake = None;
        self.read_messages(&mut messages)
    }

    fn read_messages(&mut self, input: &mut [u8]) -> Result<(), SocketError> {
        let (mut reader, mut result) = (std::mem::take(&mut self.reader), Ok(()));
        let framing_result = reader.read_from_server(input, |message| {
            if result.is_ok() {
                result = self.handle_message(message);
            }
        });
        self.reader = reader;
        result.and(framing_result.map_err(SocketError::from))
    }

    fn handle_message(&mut self, message: Message<'_>) -> Result<(), SocketError> {
        match message {
            // A gateway that refuses a connection before `hello` cannot know its encoding, and sends JSON.
            Message::Data(encoding, bytes) => {
                self.frames.push_back(self.assembler.decode_message(encoding, bytes)?)
            }
            Message::Ping(_) if self.output.len() > MAX_UNSENT_BYTES_FOR_PONG => {}
            Message::Ping(payload) => write_masked_pong(payload, rand::random(), &mut self.output),
            Message::Close(_) => return Err(SocketError::Closed),
        }
        Ok(())
    }
}

fn format_basic_authorization(uri: &Uri) -> Option<HeaderValue> {
    let (user_info, _) = uri.authority()?.as_str().rsplit_once('@')?;
    let separator = if user_info.contains(':') { "" } else { ":" };
    let credentials: Vec<u8> = percent_decode_str(user_info).chain(separator.bytes()).collect();
    Some(
        format!("Basic {}", BASE64_STANDARD.encode(credentials))
            .parse()
            .expect("base64 is a valid header value"),
    )
}
