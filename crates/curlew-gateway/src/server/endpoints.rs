//! Converts the requests and responses of the application's endpoints, which are served under `/v1/http/`.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_types::http::{HttpResponse, InboundRequest};
use curlew_types::internal_calls::{
    LIST_ENDPOINTS_PROCEDURE, VERIFY_REQUEST_PROCEDURE, decode_result, encode_arguments,
};
use curlew_types::{Arguments, CallError, CallResult, CallbackKind, Endpoint, Name, Payload, SystemCode};
use hyper::Response;
use hyper::header::{self, HeaderValue};
use hyper::http::request::Parts;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;

use crate::validation::create_malformed_error;

pub(super) const ENDPOINT_PATH_PREFIX: &str = "/v1/http/";
/// The age at which the next request fetches the routes again.
const MAX_ROUTE_AGE: Duration = Duration::from_secs(1);

type Routes = Arc<[(Name, Endpoint)]>;

/// A recent copy of the endpoints' routes, with the time at which it was last asked for. It only chooses the procedure
/// whose share of a node's time a request uses. The node matches each request itself, so the copy may be outdated.
#[derive(Default)]
pub(super) struct RouteCache(Mutex<Option<(Instant, Routes)>>);

impl RouteCache {
    /// Runs the `verify` of `request`, which `arguments` encode, with `send_query`. Returns the name of its handler.
    pub async fn verify_request<F: Future<Output = CallResult>>(
        &self,
        request: &InboundRequest,
        arguments: &Arguments,
        send_query: impl Fn(Arc<str>, Arguments) -> F,
    ) -> Result<Arc<str>, CallError> {
        // After a deploy, or from a node of 0.4.0.
        let is_unknown = |error: &CallError| error.system_code() == Some(SystemCode::UnknownProcedure);
        let (mut routes, is_due) = self.read_routes();
        if is_due {
            match send_query(LIST_ENDPOINTS_PROCEDURE.into(), encode_arguments(&())).await {
                Ok(result) => routes = decode_result(&result)?,
                Err(error) if is_unknown(&error) || error.system_code() == Some(SystemCode::Overloaded) => {}
                Err(error) => return Err(error),
            }
            *self.0.lock() = Some((Instant::now(), Arc::clone(&routes)));
        }
        let found = Endpoint::find_match(routes.iter().map(|(name, endpoint)| (name, endpoint)), request);
        if let Some((name, _)) = found {
            match send_query(CallbackKind::EndpointVerify.format_name(name).into(), arguments.clone()).await {
                Err(error) if is_unknown(&error) => {}
                result => return decode_result(&result?),
            }
        }
        decode_result(&send_query(VERIFY_REQUEST_PROCEDURE.into(), arguments.clone()).await?)
    }

    /// Returns the routes, and whether the caller is to fetch them again.
    fn read_routes(&self) -> (Routes, bool) {
        let Some((requested_at, routes)) = &mut *self.0.lock() else { return (Routes::default(), true) };
        let is_due = requested_at.elapsed() >= MAX_ROUTE_AGE;
        if is_due {
            *requested_at = Instant::now();
        }
        (Arc::clone(routes), is_due)
    }
}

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
