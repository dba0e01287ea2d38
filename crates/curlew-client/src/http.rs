//! Calls, status and administrative requests over HTTP, with retries on other nodes.

use std::error::Error;
use std::sync::atomic::{AtomicI64, AtomicUsize, Ordering};
use std::sync::{Arc, RwLock};
use std::time::Duration;

use curlew_protocol::Encoding;
use curlew_protocol::admin::{AdminRequest, DEPLOY_PROCEDURE};
use curlew_protocol::http::{
    CallResponse, ClockReading, ONLY_ATTEMPT_HEADER, SENT_TIME_HEADER, SentTimeRefusal, UPLOAD_TIME_HEADER,
};
use curlew_protocol::link::NodeStatus;
use curlew_types::limits::{CALL_TIMEOUT_MS, IDEMPOTENCY_WINDOW_MS, MAX_DEPLOY_BYTES, MAX_REQUEST_BYTES};
use curlew_types::{CallError, Cursor, ErrorOutcome, Payload, SystemCode};
use reqwest::header::{AUTHORIZATION, CONTENT_TYPE, HeaderMap, HeaderValue};
use reqwest::{Method, StatusCode};
use serde::de::DeserializeOwned;
use tokio::time::Instant;
use url::Url;

use crate::endpoint::{Endpoints, is_loopback};
use curlew_client_core::Reply;
use curlew_client_core::failure::{
    BackoffCause, RetryBudget, convert_error_body, draw_backoff, is_transient, read_retry_hint,
    report_unstored,
};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(30);
/// Half of the window, so that even a delayed last retry finds the first attempt's outcome.
const MAX_TIMEOUT: Duration = Duration::from_millis(IDEMPOTENCY_WINDOW_MS / 2);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
/// A node answers a call within `CALL_TIMEOUT_MS` of receiving it.
const CALL_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(CALL_TIMEOUT_MS + 2_000);
/// The timeouts allow for a request's upload at this rate. The client cannot observe its progress.
const MIN_UPLOAD_BYTES_PER_S: u32 = 32 << 10;

/// Why a request has no result.
#[derive(Debug, thiserror::Error)]
pub enum HttpError {
    /// A node refused a status or administrative request.
    #[error(transparent)]
    Refused(CallError),
    /// No connection could be opened, so the request had no effect.
    #[error("cannot connect to {url}: {reason}")]
    Unreachable {
        /// The last endpoint that was tried.
        url: String,
        /// What failed.
        reason: String,
    },
    /// The request was sent, and no valid response arrived. It may have had its effect.
    #[error("no valid response from {url}: {reason}")]
    NoResponse {
        /// The last endpoint that was tried.
        url: String,
        /// What failed.
        reason: String,
    },
    /// The request cannot be built, and was not sent.
    #[error("invalid request: {0}")]
    InvalidRequest(String),
}

/// The optional headers of a call.
#[derive(Clone, Debug, Default)]
pub struct CallOptions {
    /// Identifies a mutation across retries. Without one, each `call` makes a random key.
    pub idempotency_key: Option<String>,
    /// A cursor that a query's version must include, in place of a read barrier.
    pub after: Option<Cursor>,
}

/// Signs a client's own tokens, with a clock that may be ahead of the cluster's.
pub trait TokenIssuer: std::fmt::Debug + Send + Sync {
    /// Returns a token that is issued at the cluster time `time_ms`, in place of one that was refused as too early.
    fn reissue_token(&self, time_ms: u64) -> String;
}

/// An HTTP client of a cluster. It stays with one endpoint until that one fails. Clones share
/// their connections.
#[derive(Clone, Debug)]
pub struct HttpClient {
    endpoints: Endpoints,
    authorization: Arc<RwLock<Option<HeaderValue>>>,
    token_issuer: Option<Arc<dyn TokenIssuer>>,
    timeout: Duration,
    /// For loopback endpoints, which no proxy could reach.
    direct_client: reqwest::Client,
    /// For the others. It honours the proxy environment variables.
    proxied_client: reqwest::Client,
    endpoint_index: Arc<AtomicUsize>,
    /// Whether retries stay on that endpoint.
    is_pinned: bool,
    /// The gateway's clock less this host's, from the last refusal of a send time.
    clock_offset_ms: Arc<AtomicI64>,
    /// The endpoint that has reported `clock_offset_ms`, or `usize::MAX`.
    clock_endpoint_index: Arc<AtomicUsize>,
    /// What `MAX_TIMEOUT` counts from, if not from the start of each request.
    retry_start: Option<Box<ClockReading>>,
    /// See [`Self::with_unused_key`].
    has_unused_key: bool,
}

struct Request<'a> {
    method: Method,
    path: &'a [&'a str],
    headers: HeaderMap,
    body: bytes::Bytes,
    /// How long the response may take to start after the upload, and how long it may pause.
    attempt_timeout: Duration,
    /// Whether it may be sent again after an attempt whose effect is unknown.
    is_idempotent: bool,
    /// A time at which the call had no outcome. It is unknown for a key that the caller may have sent before.
    undecided_at: Option<ClockReading>,
    /// Whether it has an idempotency key with which no earlier request may run.
    has_unused_key: bool,
    /// See [`AdminRequest::is_command`].
    is_command: bool,
}

impl Request<'_> {
    fn estimate_upload_time(&self) -> Duration {
        Duration::from_secs(self.body.len() as u64) / MIN_UPLOAD_BYTES_PER_S
    }
}

enum Response {
    /// The body of status 200.
    Success(Vec<u8>),
    Failure(CallError, Option<Cursor>),
}

impl HttpClient {
    /// Creates a client that authenticates with `token`, and starts with the first endpoint.
    pub fn new(endpoints: Endpoints, token: Option<&str>) -> Result<Self, HttpError> {
        let build_client = |builder: reqwest::ClientBuilder| {
            builder
                .use_preconfigured_tls(rustls::ClientConfig::clone(endpoints.tls_config()))
                .redirect(reqwest::redirect::Policy::none())
                .connect_timeout(CONNECT_TIMEOUT)
                .build()
                .map_err(|error| HttpError::InvalidRequest(describe_error(&error)))
        };
        Ok(Self {
            direct_client: build_client(reqwest::Client::builder().no_proxy())?,
            proxied_client: build_client(reqwest::Client::builder())?,
            endpoints,
            authorization: Arc::new(create_authorization(token)?.into()),
            token_issuer: None,
            timeout: DEFAULT_TIMEOUT,
            endpoint_index: Arc::default(),
            is_pinned: false,
            clock_offset_ms: Arc::default(),
            clock_endpoint_index: Arc::new(usize::MAX.into()),
            retry_start: None,
            has_unused_key: false,
        })
    }

    /// Returns a clone that authenticates with `token`.
    pub fn with_token(&self, token: Option<&str>) -> Result<Self, HttpError> {
        Ok(Self { authorization: Arc::new(create_authorization(token)?.into()), ..self.clone() })
    }

    /// Makes `issuer` replace the token if a gateway refuses its issue time as too far ahead.
    #[must_use]
    pub fn with_token_issuer(self, issuer: Arc<dyn TokenIssuer>) -> Self {
        Self { token_issuer: Some(issuer), ..self }
    }

    /// Returns a clone that never leaves the current endpoint, for requests that must reach one node.
    #[must_use]
    pub fn pin_endpoint(&self) -> Self {
        Self { is_pinned: true, ..self.create_independent() }
    }

    /// Returns a clone that starts at the current endpoint, and then moves independently of this client.
    #[must_use]
    pub fn create_independent(&self) -> Self {
        Self { endpoint_index: Arc::new(self.get_endpoint_index().into()), ..self.clone() }
    }

    /// Returns the endpoint at which the next request starts.
    pub fn get_endpoint_index(&self) -> usize {
        self.endpoint_index.load(Ordering::Relaxed)
    }

    /// Makes this client and its clones start their next request at endpoint `index`.
    pub fn select_endpoint(&self, index: usize) {
        self.endpoint_index.store(index % self.endpoints.urls().len(), Ordering::Relaxed);
    }

    /// Sets how long a request is retried: 30 s by default, and at most 5 min. The time that its body
    /// needs at 32 KiB/s is added, and a response is read for as long as it keeps arriving.
    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout: timeout.min(MAX_TIMEOUT), ..self }
    }

    /// For the repetition of a call whose key had no outcome at `retry_start`. No attempt is sent over 5 min after that
    /// time, since the outcome may have expired. The call then ends with `outcome_unknown`.
    #[must_use]
    pub fn with_retry_start(self, retry_start: ClockReading) -> Self {
        Self { retry_start: Some(Box::new(retry_start)), ..self }
    }

    /// States whether no earlier request with the call's own `idempotency_key` may run. Only then can its refusal have
    /// the outcome `not_executed`.
    #[must_use]
    pub fn with_unused_key(self, has_unused_key: bool) -> Self {
        Self { has_unused_key, ..self }
    }

    /// Returns the endpoints.
    pub fn endpoints(&self) -> &Endpoints {
        &self.endpoints
    }

    /// Calls a query or mutation. A mutation runs at most once, however often it is retried.
    ///
    /// `Err` means that the call had no effect. Every other failure is in [`Reply::result`].
    pub async fn call(&self, name: &str, args: &Payload, options: &CallOptions) -> Result<Reply, HttpError> {
        let body = args.to_json().map_err(|error| HttpError::InvalidRequest(format!("args: {error}")))?;
        let max_bytes = if name == DEPLOY_PROCEDURE { MAX_DEPLOY_BYTES } else { MAX_REQUEST_BYTES };
        if body.len() > max_bytes {
            let message = format!("the request has {} bytes, and the limit is {max_bytes}", body.len());
            return Ok(CallError::system(SystemCode::RequestTooLarge, message).into());
        }
        let key =
            options.idempotency_key.clone().unwrap_or_else(|| format!("{:032x}", rand::random::<u128>()));
        let mut headers = HeaderMap::new();
        headers.insert("idempotency-key", parse_header("idempotency_key", &key)?);
        if let Some(cursor) = options.after {
            headers.insert("curlew-after", parse_header("after", &cursor.to_string())?);
        }
        let request = Request {
            method: Method::POST,
            path: &["v1", "call", name],
            headers,
            body: body.into(),
            attempt_timeout: CALL_ATTEMPT_TIMEOUT,
            is_idempotent: true,
            undecided_at: self
                .retry_start
                .as_deref()
                .copied()
                .or_else(|| options.idempotency_key.is_none().then(ClockReading::now)),
            has_unused_key: self.has_unused_key || options.idempotency_key.is_none(),
            is_command: false,
        };
        let response = self.send_with_retries(&request).await.and_then(|response| match response {
            Response::Success(body) => {
                let CallResponse { result, cursor, .. } = decode_body(self.get_current_url(), &body)?;
                Ok(Reply { result: Ok(result.unwrap_or(Payload::NULL)), cursor })
            }
            // The caller may have sent its own key before.
            Response::Failure(error, None) if !request.has_unused_key && error.is_admission_refusal() => {
                Ok(error.into_unknown().into())
            }
            Response::Failure(error, cursor) => Ok(Reply { result: Err(error), cursor }),
        });
        response.or_else(|error| match error {
            HttpError::NoResponse { .. } => {
                Ok(CallError::system(SystemCode::OutcomeUnknown, error.to_string()).into())
            }
            _ => Err(error),
        })
    }

    /// Sends an administrative request. `T` is its documented response, or `serde_json::Value`.
    pub async fn send_admin<T: DeserializeOwned>(&self, request: &AdminRequest) -> Result<T, HttpError> {
        let is_short_read = matches!(
            request,
            AdminRequest::ReadLog { .. }
                | AdminRequest::Archive(_)
                | AdminRequest::Backup(_)
                | AdminRequest::Table(_)
        );
        let mut attempt_timeout = self.timeout;
        if !self.is_pinned && self.endpoints.urls().len() > 1 {
            if is_short_read {
                attempt_timeout = CALL_ATTEMPT_TIMEOUT.min(self.timeout / 2);
            } else {
                // The request may take all of `timeout` or must not be resent, so it has one attempt in effect.
                self.select_responsive_endpoint().await;
            }
        }
        let request = Request {
            method: Method::POST,
            path: &["v1", "admin"],
            headers: HeaderMap::new(),
            body: serde_json::to_vec(request).expect("an admin request is valid JSON").into(),
            attempt_timeout,
            is_idempotent: is_short_read
                || matches!(request, AdminRequest::Verify {} | AdminRequest::GetUpgradeStatus {}),
            undecided_at: None,
            has_unused_key: false,
            is_command: request.is_command(),
        };
        let response = self.send_with_retries(&request).await?;
        decode_response(self.get_current_url(), response)
    }

    /// Returns the status of the first endpoint that answers.
    pub async fn get_status(&self) -> Result<NodeStatus, HttpError> {
        let mut result = self.get_endpoint_status(0).await;
        for index in 1..self.endpoints.urls().len() {
            if result.is_err() {
                result = self.get_endpoint_status(index).await;
            }
        }
        result
    }

    /// Returns the status of endpoint `index`, in one attempt.
    ///
    /// # Panics
    ///
    /// If there is no such endpoint.
    pub async fn get_endpoint_status(&self, index: usize) -> Result<NodeStatus, HttpError> {
        let request = Request {
            method: Method::GET,
            path: &["v1", "status"],
            headers: HeaderMap::new(),
            body: bytes::Bytes::new(),
            attempt_timeout: STATUS_TIMEOUT,
            is_idempotent: true,
            undecided_at: None,
            has_unused_key: false,
            is_command: false,
        };
        let response =
            self.send_attempt(index, &request, ClockReading::now(), request.attempt_timeout, false).await?;
        decode_response(&self.endpoints.urls()[index], response)
    }

    /// Moves to the first endpoint, from the current one on, that answers a status request. Without one, it stays.
    async fn select_responsive_endpoint(&self) {
        let (first_index, endpoint_count) =
            (self.endpoint_index.load(Ordering::Relaxed), self.endpoints.urls().len());
        for index in (0..endpoint_count).map(|offset| (first_index + offset) % endpoint_count) {
            if let Ok(_) | Err(HttpError::Refused(_)) = self.get_endpoint_status(index).await {
                return self.endpoint_index.store(index, Ordering::Relaxed);
            }
        }
    }

    fn get_current_url(&self) -> &Url {
        &self.endpoints.urls()[self.endpoint_index.load(Ordering::Relaxed)]
    }

    /// Has the token reissued, if `error` refuses its issue time and so names the cluster time.
    fn replace_early_token(&self, error: &CallError) {
        #[derive(serde::Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct ErrorData {
            time_ms: u64,
        }
        if let (Some(issuer), Some(data)) = (&self.token_issuer, &error.data)
            && error.system_code() == Some(SystemCode::Unavailable)
            && let Ok(ErrorData { time_ms }) = data.to_value()
            && let Ok(authorization) = create_authorization(Some(&issuer.reissue_token(time_ms)))
        {
            *self.authorization.write().expect("no holder of the lock panics") = authorization;
        }
    }

    /// Adopts the clock of endpoint `index` if its `error` refuses a send time, and returns whether it does.
    fn correct_clock(&self, index: usize, error: &CallError) -> bool {
        let data = error.data.as_ref().filter(|_| error.system_code() == Some(SystemCode::Unavailable));
        let Some(Ok(SentTimeRefusal { gateway_time_ms })) = data.map(Payload::to_value) else { return false };
        let offset_ms = gateway_time_ms.wrapping_sub(ClockReading::now().get_unix_time_ms()).cast_signed();
        self.clock_offset_ms.store(offset_ms, Ordering::Relaxed);
        self.clock_endpoint_index.store(index, Ordering::Relaxed);
        true
    }

    /// Returns whether `request` must learn the clock of endpoint `index` before it may run there. If this process's
    /// clock is ahead, a command that is delayed by as much would pass for a new one.
    fn needs_gateway_clock(&self, index: usize, request: &Request<'_>) -> bool {
        request.is_command && self.clock_endpoint_index.load(Ordering::Relaxed) != index
    }

    /// Tries the endpoints in turn until the timeout, but only once each if none can be reached.
    async fn send_with_retries(&self, request: &Request<'_>) -> Result<Response, HttpError> {
        let (start, upload_time) = (Instant::now(), request.estimate_upload_time());
        let deadline = start + self.timeout + upload_time;
        let endpoint_count = if self.is_pinned { 1 } else { self.endpoints.urls().len() };
        let mut index = self.endpoint_index.load(Ordering::Relaxed);
        let (mut attempt_count, mut has_connected, mut may_have_run) = (0, false, false);
        // The last result from a node that was reached says more than a refused connection does.
        let mut last_failure = None;
        // The first endpoint that has called the token expired. A second one confirms it.
        let mut expired_index = None;
        let mut budget = RetryBudget::default();
        let retry_start = self.retry_start.as_deref().copied().unwrap_or_else(ClockReading::now);
        loop {
            // The process may have been paused. If that happens after this check, the gateway refuses `sent_at`.
            let sent_at = ClockReading::now();
            let timeout = request.attempt_timeout.min(deadline.saturating_duration_since(Instant::now()));
            if sent_at.duration_since(retry_start) >= MAX_TIMEOUT || (timeout.is_zero() && attempt_count > 0)
            {
                let reason = format!("the request is over {MAX_TIMEOUT:?} old, so it is not sent again");
                let error = HttpError::NoResponse { url: self.get_current_url().to_string(), reason };
                return report_failure(last_failure.unwrap_or(Err(error)), may_have_run);
            }
            let is_only_attempt = request.has_unused_key && !may_have_run;
            let needs_clock = self.needs_gateway_clock(index, request);
            let mut result = self.send_attempt(index, request, sent_at, timeout, is_only_attempt).await;
            // A gateway says `unknown` for the call's other attempts, which `may_have_run` covers.
            if let Ok(Response::Failure(error, None)) = &mut result
                && error.is_admission_refusal()
            {
                error.outcome = ErrorOutcome::NotExecuted;
            }
            let is_unreachable = matches!(result, Err(HttpError::Unreachable { .. }));
            let mut is_clock_corrected = false;
            let is_transient = match &result {
                Ok(Response::Success(_) | Response::Failure(_, Some(_))) => return result,
                Ok(Response::Failure(error, None)) => {
                    may_have_run |= error.outcome == ErrorOutcome::Unknown;
                    self.replace_early_token(error);
                    is_clock_corrected = self.correct_clock(index, error);
                    if needs_clock && is_clock_corrected && Instant::now() < deadline {
                        continue;
                    }
                    // One gateway's fast clock expires even a token that was just issued.
                    let may_have_fast_clock = self.token_issuer.is_some()
                        && error.system_code() == Some(SystemCode::TokenExpired)
                        && endpoint_count > 1
                        && *expired_index.get_or_insert(index) == index;
                    is_transient(error) || may_have_fast_clock
                }
                Err(_) => {
                    may_have_run |= !is_unreachable;
                    true
                }
            };
            let hint =
                if let Ok(Response::Failure(error, _)) = &result { read_retry_hint(error) } else { None };
            let is_budget_spent = matches!(hint, Some((delay, BackoffCause::Overload)) if !may_have_run && !budget.spend(start.elapsed(), delay));
            attempt_count += 1;
            has_connected |= !is_unreachable;
            let failure = last_failure.take().filter(|_| is_unreachable).unwrap_or(result);
            let round_count = attempt_count / endpoint_count;
            let delay =
                hint.map_or_else(|| draw_backoff(&mut rand::rng(), round_count as u32), |(delay, _)| delay);
            if !is_transient
                || is_budget_spent
                || (may_have_run && !request.is_idempotent)
                || (!has_connected && round_count > 0)
                || Instant::now() + delay >= deadline
                || (may_have_run && start.elapsed() + delay + upload_time >= MAX_TIMEOUT)
            {
                return report_failure(failure, may_have_run);
            }
            last_failure = Some(failure);
            // The next gateway may have another clock.
            if !self.is_pinned && !is_clock_corrected {
                index = (index + 1) % endpoint_count;
            }
            self.endpoint_index.store(index, Ordering::Relaxed);
            tokio::time::sleep(delay).await;
        }
    }

    async fn send_attempt(
        &self,
        index: usize,
        request: &Request<'_>,
        sent_at: ClockReading,
        timeout: Duration,
        is_only_attempt: bool,
    ) -> Result<Response, HttpError> {
        let base_url = &self.endpoints.urls()[index];
        let client = if is_loopback(base_url) { &self.direct_client } else { &self.proxied_client };
        // The gateway refuses the time 0, and reports its own.
        let sent_ms = match self.needs_gateway_clock(index, request) {
            true => 0,
            false => {
                sent_at.get_unix_time_ms().wrapping_add_signed(self.clock_offset_ms.load(Ordering::Relaxed))
            }
        };
        let mut builder = client
            .request(request.method.clone(), self.endpoints.build_url(index, request.path))
            .headers(request.headers.clone())
            .header(SENT_TIME_HEADER, sent_ms)
            .header(CONTENT_TYPE, "application/json")
            .body(request.body.clone());
        if is_only_attempt {
            builder = builder.header(ONLY_ATTEMPT_HEADER, "true");
        }
        // Only a deploy is that large.
        if let Some(undecided_at) = request.undecided_at.filter(|_| request.body.len() > MAX_REQUEST_BYTES) {
            let upload_time = MAX_TIMEOUT.saturating_sub(sent_at.duration_since(undecided_at));
            builder = builder.header(UPLOAD_TIME_HEADER, upload_time.as_millis() as u64);
        }
        if let Some(authorization) = &*self.authorization.read().expect("no holder of the lock panics") {
            builder = builder.header(AUTHORIZATION, authorization);
        }
        let convert_error = |error: reqwest::Error| {
            let (url, reason) = (base_url.to_string(), describe_error(&error));
            if error.is_connect() {
                HttpError::Unreachable { url, reason }
            } else {
                HttpError::NoResponse { url, reason }
            }
        };
        let convert_timeout =
            |_| HttpError::NoResponse { url: base_url.to_string(), reason: "operation timed out".to_owned() };
        let head = tokio::time::timeout(timeout + request.estimate_upload_time(), builder.send()).await;
        let mut response = head.map_err(convert_timeout)?.map_err(convert_error)?;
        let (status, mut body) = (response.status(), Vec::new());
        while let Some(chunk) = tokio::time::timeout(timeout, response.chunk())
            .await
            .map_err(convert_timeout)?
            .map_err(convert_error)?
        {
            body.extend_from_slice(&chunk);
        }
        if status == StatusCode::OK {
            return Ok(Response::Success(body));
        }
        match Encoding::Json.decode(&body) {
            Ok(CallResponse { error: Some(error), cursor, .. }) => {
                Ok(Response::Failure(convert_error_body(error), cursor))
            }
            _ => Err(HttpError::NoResponse {
                url: base_url.to_string(),
                reason: format!("status {status} without an error body"),
            }),
        }
    }
}

/// Returns the result of a request that is not retried after `failure`.
fn report_failure(failure: Result<Response, HttpError>, may_have_run: bool) -> Result<Response, HttpError> {
    match failure {
        Ok(Response::Failure(error, _)) => Ok(Response::Failure(report_unstored(error, may_have_run), None)),
        failure => failure,
    }
}

fn decode_response<T: DeserializeOwned>(url: &Url, response: Response) -> Result<T, HttpError> {
    match response {
        Response::Success(body) => decode_body(url, &body),
        Response::Failure(error, _) => Err(HttpError::Refused(error)),
    }
}

fn decode_body<T: DeserializeOwned>(url: &Url, body: &[u8]) -> Result<T, HttpError> {
    Encoding::Json
        .decode(body)
        .map_err(|error| HttpError::NoResponse { url: url.to_string(), reason: error.to_string() })
}

fn create_authorization(token: Option<&str>) -> Result<Option<HeaderValue>, HttpError> {
    let mut authorization =
        token.map(|token| parse_header("token", &format!("Bearer {token}"))).transpose()?;
    authorization.iter_mut().for_each(|value| value.set_sensitive(true));
    Ok(authorization)
}

fn parse_header(parameter: &str, text: &str) -> Result<HeaderValue, HttpError> {
    HeaderValue::from_str(text).map_err(|_| {
        HttpError::InvalidRequest(format!("{parameter} has a character that a header cannot hold"))
    })
}

/// Returns the root cause, since the errors that wrap it only repeat the URL.
fn describe_error(error: &reqwest::Error) -> String {
    let causes = std::iter::successors(Some(error as &dyn Error), |&error| error.source());
    causes.last().map(ToString::to_string).unwrap_or_default()
}
