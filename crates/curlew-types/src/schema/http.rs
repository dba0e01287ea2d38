//! The HTTP messages that actions and endpoints exchange with other systems.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::type_error::quote_text;
use crate::CallError;
use crate::limits::{MAX_HTTP_BODY_BYTES, MAX_HTTP_HEAD_BYTES};

/// Pairs of a lower-case name and a value, in their order. A name may repeat.
pub type Headers = Vec<(String, String)>;

/// The headers that frame a message or manage its connection. An application's own would desynchronize a connection.
const RESERVED_HEADERS: [&str; 8] =
    ["connection", "content-length", "host", "keep-alive", "te", "trailer", "transfer-encoding", "upgrade"];

/// A request to an endpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InboundRequest {
    /// Its method.
    pub method: String,
    /// Its path after `/v1/http`, and its query string, as they were sent.
    pub target: String,
    /// The decoded segments of that path.
    pub segments: Vec<String>,
    /// The decoded query string.
    pub query: Vec<(String, String)>,
    /// Its headers.
    pub headers: Headers,
    /// Its body.
    pub body: Bytes,
}

/// The request of one attempt at an action. Any part may hold a secret, so it does not implement `Debug`.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutboundRequest {
    /// Its method.
    pub method: String,
    /// Its absolute `http` or `https` URL.
    pub url: String,
    /// Its headers.
    pub headers: Headers,
    /// Its body.
    pub body: Bytes,
}

/// The response of an endpoint or an origin.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HttpResponse {
    /// Its status.
    pub status: u16,
    /// Its headers.
    pub headers: Headers,
    /// Its body.
    pub body: Bytes,
}

/// How one attempt at an action ended. No text quotes the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AttemptOutcome {
    /// The origin answered.
    Answered(HttpResponse),
    /// The request was not sent, for this reason.
    NotSent(String),
    /// The request may have arrived, and no complete response did.
    Unanswered(String),
    /// The request was not sent, and no later attempt would be.
    Forbidden(String),
    /// The response passed a limit on size, as that of a later attempt would.
    Oversized(String),
    /// The request was not sent because its node stopped leading, so the attempt does not count.
    Abandoned,
}

impl AttemptOutcome {
    /// Returns the size of the response's headers and body, or 0 without a response.
    pub fn count_response_bytes(&self) -> usize {
        match self {
            Self::Answered(response) => count_header_bytes(&response.headers) + response.body.len(),
            _ => 0,
        }
    }

    /// Returns the outcome of an attempt whose request callback has failed with `error`.
    pub fn from_request_error(CallError { code, message, admin_message, .. }: &CallError) -> Self {
        Self::NotSent(format!("request failed with {code}: {}", admin_message.as_ref().unwrap_or(message)))
    }
}

/// What an action's handler receives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ActionResponse {
    /// The last attempt's status, or 0 if it got no response.
    pub status: u16,
    /// The response's headers.
    pub headers: Headers,
    /// The response's body.
    pub body: Bytes,
    /// Why `status` is 0.
    pub error: Option<String>,
    /// Whether some attempt may have taken effect without saying so.
    pub is_uncertain: bool,
}

/// Returns the first value of the header `name`, which is in lower case.
pub fn find_header<'a>(headers: &'a Headers, name: &str) -> Option<&'a str> {
    headers.iter().find(|header| header.0 == name).map(|header| &*header.1)
}

/// Returns the size of the names and values of `headers`.
pub fn count_header_bytes(headers: &Headers) -> usize {
    headers.iter().map(|(name, value)| name.len() + value.len() + ": \r\n".len()).sum()
}

/// Returns whether `text` is a token of RFC 9110, as a method or a header's name must be.
pub fn is_token(text: &str) -> bool {
    !text.is_empty()
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"!#$%&'*+-.^_`|~".contains(&byte))
}

/// Checks the `headers` and the `body` of a message that the application has built. The error quotes no value.
pub fn check_outgoing_message(headers: &Headers, body: &[u8]) -> Result<(), String> {
    for (name, value) in headers {
        if !is_token(name) || RESERVED_HEADERS.contains(&&**name) {
            return Err(format!("the header name {} is invalid or reserved", quote_text(name)));
        } else if value.contains(|character: char| character.is_ascii_control() && character != '\t') {
            return Err(format!("the value of the header {} has a control character", quote_text(name)));
        }
    }
    match (count_header_bytes(headers), body.len()) {
        (size_bytes, _) if size_bytes > MAX_HTTP_HEAD_BYTES => {
            Err(format!("the headers have {size_bytes} bytes, expected at most {MAX_HTTP_HEAD_BYTES}"))
        }
        (_, size_bytes) if size_bytes > MAX_HTTP_BODY_BYTES => {
            Err(format!("the body has {size_bytes} bytes, expected at most {MAX_HTTP_BODY_BYTES}"))
        }
        _ => Ok(()),
    }
}
