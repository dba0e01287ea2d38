//! Checks of this crate's private decoders. Each panics on a violation, and returns whether the
//! input was accepted.

use std::io::{self, Read, Write};

use curlew_protocol::Encoding;
use tungstenite::WebSocket;
use tungstenite::protocol::Role;

use crate::query_string::EventStreamQuery;
use crate::websocket::{Message, MessageReader};

/// Checks that the reader gives the same result for any split of `bytes`, and the same messages as
/// the server of `tungstenite`.
pub fn check_websocket(bytes: &[u8]) -> bool {
    let (messages, is_valid) = read_in_pieces(bytes, bytes.len().max(1));
    for piece_bytes in [1, 7] {
        assert_eq!(read_in_pieces(bytes, piece_bytes), (messages.clone(), is_valid));
    }
    let (expected, has_invalid_text) = read_with_tungstenite(bytes);
    // `tungstenite` checks text at each fragment, and this reader at the last, so it may answer more pings.
    let extra =
        messages.strip_prefix(&expected[..]).unwrap_or_else(|| panic!("{messages:?} != {expected:?}"));
    assert!(extra.iter().all(|message| has_invalid_text && message.starts_with("Ping")), "{extra:?}");
    is_valid && !messages.is_empty()
}

/// Returns the messages before the first close frame or error, and whether there was no error.
fn read_in_pieces(bytes: &[u8], piece_bytes: usize) -> (Vec<String>, bool) {
    let (mut reader, mut messages, mut is_closed) = (MessageReader::default(), Vec::new(), false);
    let result = bytes.to_vec().chunks_mut(piece_bytes).try_for_each(|piece| {
        reader.read(piece, |message| {
            is_closed |= matches!(message, Message::Close(_));
            messages.extend((!is_closed).then(|| format!("{message:?}")));
        })
    });
    assert!(reader.get_buffered_bytes() <= bytes.len());
    (messages, result.is_ok())
}

/// Returns the messages before the first close frame or error, and whether that error is invalid text.
fn read_with_tungstenite(bytes: &[u8]) -> (Vec<String>, bool) {
    let mut socket = WebSocket::from_raw_socket(InputOnly(bytes), Role::Server, None);
    let mut messages = Vec::new();
    loop {
        let received = socket.read();
        let message = match &received {
            Ok(tungstenite::Message::Text(text)) => Message::Data(Encoding::Json, text.as_bytes()),
            Ok(tungstenite::Message::Binary(bytes)) => Message::Data(Encoding::MessagePack, bytes),
            Ok(tungstenite::Message::Ping(bytes)) => Message::Ping(bytes),
            Ok(tungstenite::Message::Pong(_)) => continue,
            Ok(_) | Err(_) => return (messages, matches!(received, Err(tungstenite::Error::Utf8(_)))),
        };
        messages.push(format!("{message:?}"));
    }
}

/// A socket that discards its output.
struct InputOnly<'a>(&'a [u8]);

impl Read for InputOnly<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer)
    }
}

impl Write for InputOnly<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Checks that the parameters of `text` survive a round trip, and that no value becomes a parameter.
pub fn check_query_string(text: &str) -> bool {
    let query = EventStreamQuery::parse(text);
    assert!(query.rooms.len() <= text.matches('&').count() + 1);
    let encoded = form_urlencoded::Serializer::new(String::new())
        .extend_pairs(query.access_token.iter().map(|token| ("access_token", token)))
        .extend_pairs(query.after.iter().map(|after| ("after", after)))
        .extend_pairs(query.arguments.iter().map(|arguments| ("args", arguments)))
        .extend_pairs(query.rooms.iter().map(|room| ("room", room)))
        .append_pair("other", text)
        .finish();
    let again = EventStreamQuery::parse(&encoded);
    assert_eq!(
        (&again.rooms, again.after, again.access_token, again.arguments),
        (&query.rooms, query.after, query.access_token, query.arguments)
    );
    !query.rooms.is_empty()
}
