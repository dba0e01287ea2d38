//! Writes Server-Sent Events responses.
//!
//! Only fixed names and cursors appear outside `data`, which is one line of JSON. Every character at which
//! some reader ends a line is escaped in it, so no user's text can end one.

use std::io::Write;
use std::ops::Range;

use bytes::Bytes;
use curlew_protocol::frame::ServerFrame;
use curlew_protocol::{CodecError, Encoding};
use curlew_types::inline::Inline;
use curlew_types::json::escape_line_separators;
use curlew_types::{CallError, Cursor, Event, Seq};
use hyper::header::{self, HeaderValue};
use hyper::{Response, StatusCode};
use serde::Serialize;
use serde_json::json;

use crate::core::DisconnectReason;
use crate::response;

/// The delays before `EventSource` reconnects, and before a retry after `overloaded`. The spread keeps clients from returning together.
pub(crate) const RETRY_RANGE_MS: Range<u32> = 250..2000;

/// Without the charset, Python's `requests` decodes any `text/*` body as ISO-8859-1.
const CONTENT_TYPE: &str = "text/event-stream; charset=utf-8";

/// Ends a chunked body.
pub(crate) const LAST_CHUNK: &[u8] = b"0\r\n\r\n";

#[derive(Serialize)]
struct MessageData<'a> {
    room: &'a str,
    name: &'a str,
    data: Inline<'a>,
    seq: Seq,
}

/// Appends the response's head.
///
/// `X-Accel-Buffering` keeps nginx from holding events back. A request from an origin that is not allowed
/// never reaches a shard, so the wildcard grants nothing, and no connection has to store its origin.
pub(crate) fn write_head(is_chunked: bool, output: &mut Vec<u8>) {
    let transfer_encoding = if is_chunked { "transfer-encoding: chunked\r\n" } else { "" };
    write!(
        output,
        "HTTP/1.1 200 OK\r\ncontent-type: {CONTENT_TYPE}\r\n{transfer_encoding}cache-control: no-store\r\n\
         x-accel-buffering: no\r\naccess-control-allow-origin: *\r\nconnection: close\r\n\r\n"
    )
    .expect("a Vec accepts every write");
}

/// Frames `output[start..]` as one chunk of a chunked body, unless it is empty.
pub(crate) fn frame_chunk(output: &mut Vec<u8>, start: usize) {
    let end = output.len();
    if end > start {
        write!(output, "{:x}\r\n", end - start).expect("a Vec accepts every write");
        let header_bytes = output.len() - end;
        output[start..].rotate_right(header_bytes);
        output.extend_from_slice(b"\r\n");
    }
}

/// Appends a `retry` field, which is part of the next event.
pub(crate) fn write_retry(retry_ms: u32, output: &mut Vec<u8>) {
    writeln!(output, "retry: {retry_ms}").expect("a Vec accepts every write");
}

/// Appends the `message` event that carries `event`.
pub(crate) fn write_message(event: &Event, frontier: Cursor, output: &mut Vec<u8>) -> Result<(), CodecError> {
    let Event { position, room, name, data } = event;
    let message = MessageData { room, name, data: Inline(&data.0), seq: position.seq };
    write_event("message", Some(&Cursor { position: *position, ..frontier }), &message, output)
}

/// Appends the `end` event, which says that no more events of record `seq` follow.
pub(crate) fn write_record_end(seq: Seq, output: &mut Vec<u8>) {
    write!(output, "event: end\ndata: {{\"seq\":{seq}}}\n\n").expect("a Vec accepts every write");
}

/// Appends the event that stands for `frame`. Frames that only WebSockets get have none.
pub(crate) fn write_frame(frame: &ServerFrame, output: &mut Vec<u8>) -> Result<(), CodecError> {
    match frame {
        ServerFrame::Joined { seq, cursor, .. } => {
            write_event("joined", Some(cursor), &json!({ "seq": seq }), output)
        }
        ServerFrame::Gap { rooms, reason, seq } => {
            write_event("gap", None, &json!({ "rooms": rooms, "reason": reason, "seq": seq }), output)
        }
        ServerFrame::Heartbeat { seq, cursor, .. } => {
            write_event("heartbeat", cursor.as_ref(), &json!({ "seq": seq }), output)
        }
        ServerFrame::Unavailable { reason } => {
            write_event("unavailable", None, &json!({ "reason": reason }), output)
        }
        ServerFrame::Closed { error } => write_event("closed", None, &json!({ "code": error.code }), output),
        ServerFrame::Left { room, error } => {
            write_event("left", None, &json!({ "room": room, "code": error.code }), output)
        }
        ServerFrame::Welcome { .. }
        | ServerFrame::Authenticated { .. }
        | ServerFrame::Parts { .. }
        | ServerFrame::Progress { .. }
        | ServerFrame::Move { .. }
        | ServerFrame::Reply { .. }
        | ServerFrame::Results { .. }
        | ServerFrame::Behind { .. }
        | ServerFrame::Unwatched { .. }
        | ServerFrame::Events { .. } => Ok(()),
    }
}

fn write_event(
    name: &str,
    id: Option<&Cursor>,
    data: &impl Serialize,
    output: &mut Vec<u8>,
) -> Result<(), CodecError> {
    match id {
        Some(cursor) => write!(output, "event: {name}\nid: {cursor}\ndata: "),
        None => write!(output, "event: {name}\ndata: "),
    }
    .expect("a Vec accepts every write");
    let start = output.len();
    Encoding::Json.encode(data, output)?;
    escape_line_separators(output, start);
    output.extend_from_slice(b"\n\n");
    Ok(())
}

/// Appends the whole response to a request whose join was refused for good.
pub(crate) fn write_refusal(error: CallError, is_admin: bool, output: &mut Vec<u8>) {
    let (mut parts, body) = response::create_call_response(Err(error), None, is_admin).into_parts();
    parts.headers.insert(header::CONTENT_LENGTH, body.len().into());
    parts.headers.insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
    parts.headers.insert(header::CONNECTION, HeaderValue::from_static("close"));
    output.extend_from_slice(&response::encode_head(&Response::from_parts(parts, ())));
    output.extend_from_slice(&body);
}

/// Returns a stream that ends at once with `unavailable`. `EventSource` would not retry an error status.
pub(crate) fn create_retry_response(reason: DisconnectReason, retry_ms: u32) -> Response<Bytes> {
    let mut body = Vec::new();
    write_retry(retry_ms, &mut body);
    write_frame(&reason.to_frame(), &mut body).expect("a disconnect reason is representable in JSON");
    let mut response = response::create_json_response(StatusCode::OK, body);
    response.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(CONTENT_TYPE));
    response
}
