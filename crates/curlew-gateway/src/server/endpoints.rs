//! Converts the requests and responses of the application's endpoints, which are served under `/v1/http/`.

use bytes::Bytes;
use curlew_types::http::{HttpResponse, InboundRequest};
use curlew_types::internal_calls::decode_result;
use curlew_types::{CallError, Payload, SystemCode};
use hyper::Response;
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use percent_encoding::percent_decode_str;

use crate::validation::create_malformed_error;

pub(super) const ENDPOINT_PATH_PREFIX: &str = "/v1/http/";

/// Returns the request with `head`, whose path starts with [`ENDPOINT_PATH_PREFIX`], and `body`.
pub(super) fn convert_request(head: &Parts, body: Vec<u8>) -> Result<InboundRequest, CallError> {
    let (path, query) = (&head.uri.path()[ENDPOINT_PATH_PREFIX.len()..], head.uri.query());
    let decode_segment = |segment| percent_decode_str(segment).decode_utf8().map(String::from);
    let headers = head
        .headers
        .iter()
        .map(|(name, value)| (name.to_string(), String::from_utf8_lossy(value.as_bytes()).into()));
    Ok(InboundRequest {
        method: head.method.to_string(),
        target: query.map_or_else(|| format!("/{path}"), |query| format!("/{path}?{query}")),
        segments: (path.split('/').map(decode_segment).collect::<Result<_, _>>())
            .map_err(|_| create_malformed_error("the path is not UTF-8"))?,
        query: form_urlencoded::parse(query.unwrap_or_default().as_bytes()).into_owned().collect(),
        headers: headers.collect(),
        body: body.into(),
    })
}

/// Returns the response that an endpoint's handler has committed as its `result`.
pub(super) fn convert_response(result: &Payload) -> Result<Response<Bytes>, CallError> {
    let HttpResponse { status, headers, body } = decode_result(result)?;
    let builder = Response::builder().status(status);
    // As a string, a value would have to be ASCII. As bytes, it may be anything that the node has accepted.
    let builder =
        headers.iter().fold(builder, |builder, (name, value)| builder.header(name, value.as_bytes()));
    let mut response = builder
        .body(body)
        .map_err(|error| CallError::system(SystemCode::OutcomeUnknown, error.to_string()))?;
    let headers = response.headers_mut();
    headers.entry(header::CONTENT_TYPE).or_insert(HeaderValue::from_static("text/plain; charset=utf-8"));
    headers.entry(header::CACHE_CONTROL).or_insert(HeaderValue::from_static("no-store"));
    Ok(response)
}

/// Keeps a browser from running `response` in the gateway's origin, where the console keeps an admin's token.
pub(super) fn add_sandbox_headers(mut response: Response<Bytes>) -> Response<Bytes> {
    let headers = response.headers_mut();
    // A browser enforces every policy of a list, so the application's own can only restrict it further.
    let mut policies = vec![&b"sandbox"[..]];
    policies.extend(headers.get_all(header::CONTENT_SECURITY_POLICY).iter().map(HeaderValue::as_bytes));
    let policy = HeaderValue::from_bytes(&policies.join(&b", "[..])).expect("each part is a header's value");
    headers.insert(header::CONTENT_SECURITY_POLICY, policy);
    headers.insert(header::X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}
