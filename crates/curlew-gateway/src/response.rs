//! Builds HTTP responses with JSON bodies.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_protocol::Encoding;
use curlew_protocol::http::CallResponse;
use curlew_types::{CallError, CallResult, Cursor, SystemCode};
use hyper::header::{self, HeaderValue};
use hyper::{Response, StatusCode};

pub(crate) fn create_json_response(status: StatusCode, body: impl Into<Bytes>) -> Response<Bytes> {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    let mut insert_header =
        |name, value| response.headers_mut().insert(name, HeaderValue::from_static(value));
    insert_header(header::CONTENT_TYPE, "application/json");
    insert_header(header::CACHE_CONTROL, "no-store");
    insert_header(header::X_CONTENT_TYPE_OPTIONS, "nosniff");
    match status {
        StatusCode::UNAUTHORIZED => insert_header(header::WWW_AUTHENTICATE, "Bearer"),
        StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
            insert_header(header::RETRY_AFTER, "1")
        }
        _ => None,
    };
    response
}

/// Returns the size of the value or the error in `result`, before it is encoded for a client.
pub(crate) fn measure_result(result: &CallResult) -> usize {
    result.as_ref().map_or_else(measure_error, |payload| payload.0.len())
}

pub(crate) fn measure_error(error: &CallError) -> usize {
    let admin_bytes = error.admin_message.as_ref().map_or(0, |message| message.len());
    error.message.len() + admin_bytes + error.data.as_ref().map_or(0, |data| data.0.len())
}

pub(crate) fn create_call_response(
    result: CallResult,
    cursor: Option<Cursor>,
    is_admin: bool,
) -> Response<Bytes> {
    let status = result.as_ref().map_or_else(CallError::http_status, |_| 200);
    let retry_after_s = result.as_ref().err().and_then(read_window_end_s);
    let mut body = Vec::with_capacity(256);
    let mut response = match Encoding::Json.encode(&CallResponse::new(result, cursor, is_admin), &mut body) {
        Ok(()) => create_json_response(
            StatusCode::from_u16(status).expect("each error code has a valid status"),
            body,
        ),
        Err(error) => create_error_response(CallError::system(SystemCode::OutcomeUnknown, error.to_string())),
    };
    response
        .headers_mut()
        .extend(retry_after_s.map(|delay_s| (Some(header::RETRY_AFTER), HeaderValue::from(delay_s))));
    response
}

/// Returns the seconds until the caller's window ends, if `error` is `rate_limited`.
fn read_window_end_s(error: &CallError) -> Option<u64> {
    let data = error.data.as_ref().filter(|_| error.system_code() == Some(SystemCode::RateLimited))?;
    Some(data.to_value::<BTreeMap<String, u64>>().ok()?.get("retryAfterMs")?.div_ceil(1000))
}

pub(crate) fn create_error_response(error: CallError) -> Response<Bytes> {
    create_call_response(Err(error), None, false)
}

/// Encodes a response's status line and headers, for a socket that the HTTP server no longer owns.
pub(crate) fn encode_head<T>(response: &Response<T>) -> Vec<u8> {
    let mut head = Vec::new();
    tungstenite::handshake::server::write_response(&mut head, response).expect("the headers are ASCII");
    head
}
