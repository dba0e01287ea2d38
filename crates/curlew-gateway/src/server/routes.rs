//! The HTTP endpoints. `docs/reference/http.md` specifies them for users.

use std::borrow::Cow;
use std::hash::Hash;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_protocol::Encoding;
use curlew_protocol::admin::{AdminRequest, DEPLOY_PROCEDURE, MAX_COMMAND_DELAY_MS};
use curlew_protocol::http::{
    ClockReading, ONLY_ATTEMPT_HEADER, SENT_TIME_HEADER, SentTimeRefusal, UPLOAD_TIME_HEADER,
};
use curlew_protocol::link::{Call, CallMode, NodeStatus};
use curlew_types::internal_calls::encode_arguments;
use curlew_types::limits::{MAX_DEPLOY_BYTES, MAX_REQUEST_BYTES};
use curlew_types::{
    Arguments, Auth, CallError, CallId, CallResult, Cursor, Dialect, Epoch, ErrorOutcome, Payload, SystemCode,
};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, CONNECTION, CONTENT_LENGTH, HeaderValue};
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, Request, Response, StatusCode, Version};
use tokio::sync::Semaphore;

use super::body::{BodyReader, IncomingBody, reserve_response};
use super::console;
use super::endpoints::{
    ENDPOINT_PATH_PREFIX, RouteCache, add_sandbox_headers, convert_request, convert_response,
};
use super::input_age::InputAge;
use super::log_stream::open_log_stream;
use super::mailbox::{CallResponder, Handover, Mailbox, ShardMessage};
use super::metrics::Exporter;
use super::token_workers::TokenWorkers;
use crate::core::{
    DisconnectReason, EventStreamRequest, HttpCallOptions, SessionStep, WatchStreamRequest, WatchedQuery,
};
use crate::fingerprint::compute_fingerprint;
use crate::input_pool::InputPool;
use crate::query_string::EventStreamQuery;
use crate::rate_limits::{Caller, RateLimits, RequestClass, add_retry_hint};
use crate::response::{create_call_response, create_error_response, create_json_response, encode_head};
use crate::token::{
    Identity, add_network, create_invalid_token_error, read_unix_time_ms, report_unchecked_expiry,
};
use crate::validation::{
    create_malformed_error, validate_idempotency_key, validate_procedure_name, validate_rooms,
};
use crate::verifier::MAX_ACTIVATION_DELAY;
use crate::{CrashGuard, GatewayConfig, OriginPattern, TokenVerifier, cors, sse};

const CALL_PATH_PREFIX: &str = "/v1/call/";
const ADMIN_ROLE_MESSAGE: &str = "an admin request needs a token with the `admin` role, or `curlew:reader` if it only reads tables or the log";
const WATCH_PATH_PREFIX: &str = "/v1/watch/";
/// Each check takes one of a shard's admin links, which scrapes must not exhaust.
const MAX_REVOCATION_CHECKS: usize = 8;
/// Shorter than a scraper's timeout, so that a gateway without a node still reports its public metrics.
const REVOCATION_CHECK_TIMEOUT: Duration = Duration::from_secs(3);
/// How long `/v1/status` waits for the check of its token. The command line waits 2 s for the response.
const STATUS_CHECK_TIMEOUT: Duration = Duration::from_secs(1);
/// How far a request's send time may be behind and ahead of the gateway's clock. Together they are half of
/// `IDEMPOTENCY_WINDOW_MS`, and a caller has the other half for its retries.
const MAX_SENT_TIME_LAG_MS: u64 = 4 * 60_000;
const MAX_SENT_TIME_LEAD_MS: u64 = 60_000;
/// A caller may spend its half on an upload instead.
const MAX_UPLOAD_TIME_MS: u64 = 5 * 60_000;

pub(super) enum Routed {
    Response(Response<Bytes>),
    /// A shard takes the socket and writes the response.
    Handover(Handover),
}

pub(super) struct Router {
    pub read_timeout: Duration,
    pub stall_timeout: Duration,
    pub max_transfer_gap: Duration,
    mailboxes: Vec<Arc<Mailbox>>,
    tokens: TokenVerifier,
    token_workers: TokenWorkers,
    crash_guard: CrashGuard,
    allowed_origins: Vec<OriginPattern>,
    bodies: BodyReader,
    /// The calls' responses that sockets have not accepted.
    response_pool: InputPool,
    rate_limits: RateLimits,
    exporter: Exporter,
    revocation_checks: Semaphore,
    endpoint_routes: RouteCache,
}

/// Returns what a retry repeats of the request with `head`, unless all clients send that request alike.
fn identify_request(head: &Parts) -> Option<impl Hash> {
    let (path, query) = (head.uri.path(), head.uri.query());
    let headers = [AUTHORIZATION, CONTENT_LENGTH].map(|name| head.headers.get(name));
    (headers != [None; 2] || query.is_some() || path.starts_with(ENDPOINT_PATH_PREFIX))
        .then_some((path, query, headers))
        .filter(|_| !matches!(path, "/healthz" | "/readyz" | "/v1/ws"))
}

impl Router {
    pub fn new(config: &GatewayConfig, mailboxes: Vec<Arc<Mailbox>>, token_workers: TokenWorkers) -> Self {
        Self {
            read_timeout: config.request_read_timeout,
            stall_timeout: config.stall_timeout,
            max_transfer_gap: config.max_transfer_gap,
            response_pool: InputPool::new(config.queue_bytes),
            mailboxes,
            exporter: Exporter::register(&config.metrics),
            revocation_checks: Semaphore::new(MAX_REVOCATION_CHECKS),
            endpoint_routes: RouteCache::default(),
            rate_limits: config.rate_limits.clone(),
            tokens: config.tokens.clone(),
            token_workers,
            crash_guard: config.crash_guard.clone(),
            allowed_origins: config.allowed_origins.clone(),
            bodies: BodyReader::new(config.queue_bytes, config.request_read_timeout),
        }
    }

    pub fn get_mailbox(&self, client: Client) -> &Arc<Mailbox> {
        &self.mailboxes[client.shard_index % self.mailboxes.len()]
    }

    pub fn get_input_pool(&self) -> InputPool {
        self.bodies.pool.clone()
    }

    /// Passes `call` to the client's shard, and awaits its outcome.
    async fn forward_call(
        &self,
        mut call: Call,
        options: HttpCallOptions,
        client: Client,
        input_age: &Arc<InputAge>,
    ) -> (CallResult, Option<Cursor>) {
        add_network(&mut call.auth, client.address);
        let (pool, caller) = (self.response_pool.clone(), Caller::identify(&call.auth, client.address));
        let create_message = |sender| {
            let responder = CallResponder { sender, pool, caller };
            ShardMessage::Call(
                call,
                options,
                Arc::clone(input_age),
                self.crash_guard.get_running_input(),
                responder,
            )
        };
        let (result, cursor, _reservation) = self.get_mailbox(client).request(create_message).await;
        (result, cursor)
    }

    pub async fn route(
        &self,
        request: Request<Incoming>,
        client: Client,
        input_age: &Arc<InputAge>,
    ) -> Routed {
        let (head, incoming) = request.into_parts();
        let mut body = IncomingBody::new(incoming);
        let mut routed = match cors::check_origin(&self.allowed_origins, &head.headers) {
            Err(error) => Routed::Response(create_error_response(error)),
            Ok(Some(origin)) if head.method == Method::OPTIONS => {
                Routed::Response(cors::create_preflight_response(origin, &head.headers))
            }
            Ok(origin) => {
                let admission = self.crash_guard.admit_input(identify_request(&head));
                let mut routed = match admission {
                    Ok(input) => {
                        let request = Request::from_parts(head, &mut body);
                        input.run_future(self.dispatch_request(request, client, input_age)).await
                    }
                    Err(error) => Routed::Response(create_error_response(error)),
                };
                if let (Routed::Response(response), Some(origin)) = (&mut routed, origin) {
                    cors::allow_origin(response.headers_mut(), origin);
                }
                routed
            }
        };
        if let Routed::Response(response) = &routed {
            self.exporter.count_response(response.status());
        }
        // hyper decides to close after an unread body only once the head is written. Without the header,
        // a client would return the connection to its pool and lose the next request. So it would with a stale one.
        if let Routed::Response(response) = &mut routed
            && (!body.is_consumed
                || input_age.is_stale()
                || response.status() == StatusCode::PAYLOAD_TOO_LARGE)
        {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        routed
    }

    async fn dispatch_request(
        &self,
        request: Request<&mut IncomingBody>,
        client: Client,
        input_age: &Arc<InputAge>,
    ) -> Routed {
        let mailbox = self.get_mailbox(client);
        let result = match (request.method(), request.uri().path()) {
            (&Method::POST, path) if path.starts_with(CALL_PATH_PREFIX) => {
                self.call_procedure(request, client, input_age).await.map(Routed::Response)
            }
            (_, path) if path.starts_with(ENDPOINT_PATH_PREFIX) => {
                let result =
                    self.call_endpoint(request, client, input_age).await.map_err(add_random_retry_hint);
                Ok(Routed::Response(add_sandbox_headers(result.unwrap_or_else(create_error_response))))
            }
            (&Method::POST, "/v1/admin") => {
                self.send_admin_request(request, client, input_age).await.map(Routed::Response)
            }
            (&Method::GET | &Method::HEAD, "/metrics") => {
                self.scrape_metrics(request.headers(), client).await.map(Routed::Response)
            }
            (&Method::GET, "/v1/log") => self.read_log(&request, client).await.map(Routed::Response),
            (&Method::GET, "/v1/ws") => accept_websocket(&request, client),
            (&Method::GET, "/v1/events") => self.accept_stream(&request, client, parse_event_request).await,
            (&Method::GET, path) if path.starts_with(WATCH_PATH_PREFIX) => {
                self.accept_stream(&request, client, parse_watch_request).await
            }
            (&Method::GET | &Method::HEAD, "/v1/status") => {
                let status = self.read_status(request.headers(), client).await;
                let body = serde_json::to_vec(&status).expect("a status has only JSON types");
                Ok(Routed::Response(create_json_response(StatusCode::OK, body)))
            }
            (&Method::GET | &Method::HEAD, path @ ("/healthz" | "/readyz")) => {
                // Liveness also asks a shard, so that a stuck one fails the probe.
                let needs_readiness = path == "/readyz";
                let status = mailbox.request(ShardMessage::Status).await;
                if status.ready || !needs_readiness {
                    Ok(Routed::Response(create_json_response(StatusCode::OK, "{}")))
                } else {
                    let message = status.detail.unwrap_or_else(|| "the node is not ready".to_owned());
                    Err(CallError::system(SystemCode::Unavailable, message))
                }
            }
            (&Method::GET, "/console/session") => {
                self.check_console_session(request.headers(), client).await.map(Routed::Response)
            }
            (&Method::GET | &Method::HEAD, path)
                if let Some(response) = console::serve_file(path, &self.allowed_origins) =>
            {
                Ok(Routed::Response(response))
            }
            _ => Err(CallError::system(
                SystemCode::NotFound,
                "no such method and path; the endpoints are POST /v1/call/NAME, POST /v1/admin, \
                 and GET /v1/events, /v1/watch/NAME, /v1/log, /v1/ws, /v1/status, /metrics, /console/, /console/session, /healthz and /readyz",
            )),
        };
        result.unwrap_or_else(|error| Routed::Response(create_error_response(add_random_retry_hint(error))))
    }

    /// Verifies the `Authorization` header, or else `query_token`. A caller with neither is anonymous.
    async fn authenticate(
        &self,
        client: Client,
        headers: &HeaderMap,
        query_token: Option<&str>,
    ) -> Result<Identity, CallError> {
        let token = read_bearer_token(headers)?.or(query_token);
        let Some(token) = token else { return Ok(Identity::create_anonymous(client.address)) };
        let identity = match self.tokens.verify_locally(token, read_unix_time_ms(), true) {
            Some(result) => result?,
            None => self.token_workers.verify_token(token).await?,
        };
        let delay = self.tokens.get_activation_delay(&identity, read_unix_time_ms(), MAX_ACTIVATION_DELAY)?;
        if delay.is_zero() {
            return Ok(identity);
        }
        tokio::time::sleep(delay).await;
        self.tokens.check_expiry(&identity, read_unix_time_ms()).map(|()| identity)
    }

    /// Authenticates a call. One with a key and an expired token may be the retry of a call that committed,
    /// so its refusal is returned for the leader to complete.
    async fn authenticate_caller(
        &self,
        client: Client,
        headers: &HeaderMap,
    ) -> Result<(Arc<Auth>, Option<Box<CallError>>), CallError> {
        let error = match self.authenticate(client, headers, None).await {
            Ok(identity) => return Ok((identity.auth, None)),
            Err(error) => error,
        };
        if error.system_code() != Some(SystemCode::TokenExpired) || !headers.contains_key("Idempotency-Key") {
            return Err(error);
        }
        let (tokens, token) =
            (self.tokens.clone(), read_bearer_token(headers)?.unwrap_or_default().to_owned());
        match tokio::task::spawn_blocking(move || tokens.identify_expired(&token)).await {
            // An expired token grants nothing, not even an admin's exemption from the limits.
            Ok(Some(Identity { auth, .. })) => {
                Ok((Arc::new(Auth { roles: Vec::new(), ..Auth::clone(&auth) }), Some(Box::new(error))))
            }
            _ => Err(report_unchecked_expiry(error)),
        }
    }

    /// Authenticates an admin, or a caller with the role `curlew:reader`.
    async fn authenticate_reader(&self, client: Client, headers: &HeaderMap) -> Result<Identity, CallError> {
        let identity = self.authenticate(client, headers, None).await?;
        let auth = &identity.auth;
        if !auth.can_read_all() {
            let code =
                if auth.subject.is_some() { SystemCode::AccessDenied } else { SystemCode::Unauthenticated };
            return Err(CallError::system(code, ADMIN_ROLE_MESSAGE));
        }
        Ok(identity)
    }

    /// Checks the token of a request that the gateway answers by itself.
    async fn check_revocation(&self, auth: &Arc<Auth>, client: Client) -> Result<(), CallError> {
        if auth.subject.is_none() {
            return Ok(());
        }
        let check = async {
            let _permit = self.revocation_checks.acquire().await.expect("the semaphore is never closed");
            let create_message = |responder| ShardMessage::CheckRevocation(Arc::clone(auth), responder);
            self.get_mailbox(client).request(create_message).await
        };
        match tokio::time::timeout(REVOCATION_CHECK_TIMEOUT, check).await {
            Ok(Ok(_)) => Ok(()),
            Ok(Err(error)) if error.system_code() != Some(SystemCode::OutcomeUnknown) => Err(error),
            _ => Err(CallError::system(SystemCode::Unavailable, "no node answered the check of the token")),
        }
    }

    /// Returns the status, with peer addresses only for an admin or a reader. No token makes it fail or wait long.
    async fn read_status(&self, headers: &HeaderMap, client: Client) -> NodeStatus {
        let check_reader = async { self.check_console_session(headers, client).await.is_ok() };
        let can_read_all = tokio::time::timeout(STATUS_CHECK_TIMEOUT, check_reader).await.unwrap_or(false);
        let mut status = self.get_mailbox(client).request(ShardMessage::Status).await;
        if !can_read_all {
            for member in &mut status.members {
                member.peer_address.clear();
                member.client_url = None;
            }
        }
        status
    }

    async fn check_console_session(
        &self,
        headers: &HeaderMap,
        client: Client,
    ) -> Result<Response<Bytes>, CallError> {
        self.check_revocation(&self.authenticate_reader(client, headers).await?.auth, client).await?;
        Ok(create_json_response(StatusCode::OK, "{}"))
    }

    async fn call_procedure(
        &self,
        request: Request<&mut IncomingBody>,
        client: Client,
        input_age: &Arc<InputAge>,
    ) -> Result<Response<Bytes>, CallError> {
        let (head, incoming) = request.into_parts();
        let arrived_ms = read_unix_time_ms();
        // Only the leader can tell whether the key has an outcome. Even a request that says it is the only attempt may
        // be a browser's or a proxy's resend. The refusals that still say `not_executed` are those that every attempt gets.
        let options = read_call_options(&head.headers);
        let has_key = head.headers.contains_key("Idempotency-Key");
        let refuse_attempt = |error| {
            if has_key { CallError { outcome: ErrorOutcome::Unknown, ..error } } else { error }
        };
        let (auth, refusal) =
            self.authenticate_caller(client, &head.headers).await.map_err(refuse_attempt)?;
        let admission =
            self.rate_limits.count_request(read_unix_time_ms(), &auth, client.address, RequestClass::Call);
        admission.map_err(refuse_attempt)?;
        let name = parse_procedure_name(&head.uri.path()[CALL_PATH_PREFIX.len()..])?;
        let call_id = match get_header(&head.headers, "Idempotency-Key")? {
            Some(key) => {
                validate_idempotency_key(key)?;
                CallId::Key(key.into())
            }
            None => CallId::Generated(rand::random()),
        };
        let after =
            get_header(&head.headers, "Curlew-After").and_then(|text| parse_cursor("Curlew-After", text));
        let after = after.map_err(refuse_attempt)?;

        let limit_bytes =
            if auth.is_admin() && name == DEPLOY_PROCEDURE { MAX_DEPLOY_BYTES } else { MAX_REQUEST_BYTES };
        let caller = Caller::identify(&auth, client.address);
        let mut body = self.bodies.read(incoming, limit_bytes, caller.clone()).await.map_err(|error| {
            // An expired token has lost the larger limit of a deploy.
            let is_final = error.system_code() == Some(SystemCode::RequestTooLarge) && refusal.is_none();
            if is_final { error } else { refuse_attempt(error) }
        })?;
        // The token may have expired, or its key may have been removed, while the body arrived.
        let (auth, refusal) =
            self.authenticate_caller(client, &head.headers).await.map_err(refuse_attempt)?;
        if let Some(error) = refusal.as_deref().filter(|_| body.bytes.len() > MAX_REQUEST_BYTES) {
            return Err(refuse_attempt(error.clone()));
        }
        check_age(&head.headers, arrived_ms, input_age, false).map_err(refuse_attempt)?;
        let is_admin = auth.is_admin();
        let payload = parse_arguments("the body", &body.bytes)?;
        // Its reservation stays, and covers the arguments while they wait for the shard.
        body.bytes = Vec::new();
        let fingerprint = compute_fingerprint(&call_id, &name, &payload);
        let arguments = Arguments { payload, dialect: Dialect::Json };
        let mode = CallMode::Any { call_id, fingerprint, after, epoch: Epoch::default(), sent_ms: 0 };
        let call = Call { auth, name: name.into(), arguments, mode, refusal };
        let (result, cursor) = self.forward_call(call, options, client, input_age).await;
        let result = result.map_err(|error| {
            if cursor.is_none() && error.is_admission_refusal() { refuse_attempt(error) } else { error }
        });
        let response = create_call_response(result.map_err(add_random_retry_hint), cursor, is_admin);
        reserve_response(&self.response_pool, response, caller)
    }

    /// Runs the endpoint's `verify` as a query, so that a refused request never reaches the leader, and then its handler.
    async fn call_endpoint(
        &self,
        request: Request<&mut IncomingBody>,
        client: Client,
        input_age: &Arc<InputAge>,
    ) -> Result<Response<Bytes>, CallError> {
        let (head, incoming) = request.into_parts();
        let auth = Arc::new(Identity::create_anonymous(client.address).auth.to_endpoint_caller());
        self.rate_limits.count_request(read_unix_time_ms(), &auth, client.address, RequestClass::Call)?;
        let caller = Caller::identify(&auth, client.address);
        let mut body = self.bodies.read(incoming, MAX_REQUEST_BYTES, caller.clone()).await?;
        input_age.check_request()?;
        let mut request = convert_request(&head, std::mem::take(&mut body.bytes))?;
        let arguments = encode_arguments(&request);
        // The reservation of `body` covers only the copy in `arguments`.
        request.body = Bytes::new();
        let send_call = |name, arguments, mode| {
            let call = Call { auth: Arc::clone(&auth), name, arguments, mode, refusal: None };
            self.forward_call(call, read_call_options(&head.headers), client, input_age)
        };
        let send_query = |name, arguments| {
            let reply = send_call(name, arguments, CallMode::Query { after: None });
            async { reply.await.0 }
        };
        let handler_name = self.endpoint_routes.verify_request(&request, &arguments, send_query).await?;
        let call_id = CallId::Generated(rand::random());
        let mode =
            CallMode::Any { call_id, fingerprint: 0, after: None, epoch: Epoch::default(), sent_ms: 0 };
        let response = match send_call(handler_name, arguments, mode).await {
            (Ok(result), _) => convert_response(&result)?,
            (Err(error), cursor) => create_call_response(Err(add_random_retry_hint(error)), cursor, false),
        };
        reserve_response(&self.response_pool, response, caller)
    }

    async fn read_log(
        &self,
        request: &Request<&mut IncomingBody>,
        client: Client,
    ) -> Result<Response<Bytes>, CallError> {
        let identity = self.authenticate_reader(client, request.headers()).await?;
        let query = request.uri().query().unwrap_or_default();
        open_log_stream(Arc::clone(self.get_mailbox(client)), self.tokens.clone(), query, identity).await
    }

    async fn send_admin_request(
        &self,
        request: Request<&mut IncomingBody>,
        client: Client,
        input_age: &InputAge,
    ) -> Result<Response<Bytes>, CallError> {
        let (head, incoming) = request.into_parts();
        let arrived_ms = read_unix_time_ms();
        self.authenticate_reader(client, &head.headers).await?;
        let body = self.bodies.read(incoming, MAX_REQUEST_BYTES, None).await?;
        // The token may have expired, or its key may have been removed, while the body arrived.
        let auth = self.authenticate_reader(client, &head.headers).await?.auth;
        let request =
            Encoding::Json.decode(&body.bytes).map_err(|error| create_malformed_error(error.to_string()))?;
        let checked_at = ClockReading::now();
        check_age(&head.headers, arrived_ms, input_age, AdminRequest::is_command(&request))?;
        if !auth.is_admin() && !AdminRequest::is_for_readers(&request) {
            return Err(CallError::system(SystemCode::AccessDenied, ADMIN_ROLE_MESSAGE));
        }
        // A session has several connections, and only the shard that began it knows its node.
        let is_session_step = SessionStep::from_request(&request).is_some();
        let mailbox = if is_session_step { &self.mailboxes[0] } else { self.get_mailbox(client) };
        Ok(
            match mailbox.request(|responder| ShardMessage::Admin(auth, request, checked_at, responder)).await
            {
                Ok(text) => create_json_response(StatusCode::OK, text),
                Err(error) => create_call_response(Err(error), None, true),
            },
        )
    }

    async fn scrape_metrics(
        &self,
        headers: &HeaderMap,
        client: Client,
    ) -> Result<Response<Bytes>, CallError> {
        let auth = self.authenticate(client, headers, None).await?.auth;
        self.rate_limits.count_request(read_unix_time_ms(), &auth, client.address, RequestClass::Join)?;
        let auth = match self.check_revocation(&auth, client).await {
            Ok(()) => auth,
            Err(error) if error.http_status() == 401 => return Err(error),
            // A token that cannot be checked grants nothing, and the public metrics need none.
            Err(_) => Identity::create_anonymous(client.address).auth,
        };
        let status = self.get_mailbox(client).request(ShardMessage::Status).await;
        Ok(self.exporter.create_response(&status, &auth))
    }

    /// Accepts a request for Server-Sent Events, whose other parts `parse_request` reads.
    async fn accept_stream(
        &self,
        request: &Request<&mut IncomingBody>,
        client: Client,
        parse_request: impl FnOnce(
            &Request<&mut IncomingBody>,
            EventStreamQuery<'_>,
            Identity,
        ) -> Result<Handover, CallError>,
    ) -> Result<Routed, CallError> {
        let query_text = request.uri().query().unwrap_or_default();
        // `query` would have U+FFFD in place of such bytes, which is another room or other arguments.
        if percent_encoding::percent_decode_str(query_text).decode_utf8().is_err() {
            return Err(create_malformed_error("the query string is not UTF-8"));
        }
        let query = EventStreamQuery::parse(query_text);
        let create_retry_response = |reason| {
            Routed::Response(sse::create_retry_response(reason, rand::random_range(sse::RETRY_RANGE_MS)))
        };
        let identity = match self.authenticate(client, request.headers(), query.access_token.as_deref()).await
        {
            Ok(identity) => identity,
            Err(error) => {
                return DisconnectReason::from_token_error(&error).map(create_retry_response).ok_or(error);
            }
        };
        let auth = Arc::clone(&identity.auth);
        let handover = parse_request(request, query, identity)?;
        let count =
            || self.rate_limits.count_request(read_unix_time_ms(), &auth, client.address, RequestClass::Join);
        if client.is_spare || count().is_err() {
            return Ok(create_retry_response(DisconnectReason::Overloaded));
        }
        Ok(Routed::Handover(handover))
    }
}

fn parse_event_request(
    request: &Request<&mut IncomingBody>,
    EventStreamQuery { rooms, after, marks_record_ends, .. }: EventStreamQuery<'_>,
    identity: Identity,
) -> Result<Handover, CallError> {
    if rooms.is_empty() {
        return Err(create_malformed_error("name at least one room, as in /v1/events?room=zone:42"));
    }
    validate_rooms(&rooms)?;
    let after = match parse_cursor("Last-Event-ID", get_header(request.headers(), "Last-Event-ID")?)? {
        Some(cursor) => Some(cursor),
        None => parse_cursor("after", after.as_deref())?,
    };
    let is_chunked = request.version() > Version::HTTP_10;
    Ok(Handover::EventStream(EventStreamRequest { identity, rooms, after, marks_record_ends, is_chunked }))
}

fn parse_watch_request(
    request: &Request<&mut IncomingBody>,
    query: EventStreamQuery<'_>,
    identity: Identity,
) -> Result<Handover, CallError> {
    let name = parse_procedure_name(&request.uri().path()[WATCH_PATH_PREFIX.len()..])?.into();
    let payload = parse_arguments("the parameter args", query.arguments.unwrap_or_default().as_bytes())?;
    let query = WatchedQuery { name, arguments: Arguments { payload, dialect: Dialect::Json }, after: None };
    let last_cursor = parse_cursor("Last-Event-ID", get_header(request.headers(), "Last-Event-ID")?)?;
    Ok(Handover::WatchStream(WatchStreamRequest {
        previous_epoch: last_cursor.map(|cursor| cursor.epoch),
        identity,
        query,
        is_chunked: request.version() > Version::HTTP_10,
    }))
}

fn parse_procedure_name(path_segment: &str) -> Result<Cow<'_, str>, CallError> {
    let name = percent_encoding::percent_decode_str(path_segment).decode_utf8();
    let name = name.map_err(|_| create_malformed_error("the procedure name is not UTF-8"))?;
    validate_procedure_name(&name).map(|()| name)
}

/// Parses the JSON `text` of the request's part `part_name`. An empty one stands for `{}`.
fn parse_arguments(part_name: &str, text: &[u8]) -> Result<Payload, CallError> {
    match text.trim_ascii() {
        [] => Ok(Payload::EMPTY_OBJECT),
        text => Payload::from_json(text)
            .map_err(|error| create_malformed_error(format!("cannot read {part_name} as JSON: {error}"))),
    }
}

/// Refuses a request that may be old, and whose head was read at the Unix time `arrived_ms`.
///
/// It follows the read of the body, so that a caller that is still sending does not get a reset in place of the error.
fn check_age(
    headers: &HeaderMap,
    arrived_ms: u64,
    input_age: &InputAge,
    is_command: bool,
) -> Result<(), CallError> {
    input_age.check_request()?;
    let Some(sent_ms) = parse_time_header(headers, SENT_TIME_HEADER)? else { return Ok(()) };
    let upload_ms = parse_time_header(headers, UPLOAD_TIME_HEADER)?.unwrap_or(0).min(MAX_UPLOAD_TIME_MS);
    // A slow body can take longer than an outcome is kept.
    let now_ms = read_unix_time_ms();
    let min_sent_ms = arrived_ms.max(now_ms.saturating_sub(upload_ms)).saturating_sub(MAX_SENT_TIME_LAG_MS);
    let is_late_command = is_command && sent_ms.abs_diff(now_ms) > MAX_COMMAND_DELAY_MS;
    if (min_sent_ms..=arrived_ms + MAX_SENT_TIME_LEAD_MS).contains(&sent_ms) && !is_late_command {
        return Ok(());
    }
    let message =
        format!("{SENT_TIME_HEADER} is {sent_ms}, but the request arrived from {arrived_ms} to {now_ms}");
    let data = Payload::from_value(&SentTimeRefusal { gateway_time_ms: now_ms }).ok();
    Err(CallError { data, ..CallError::system(SystemCode::Unavailable, message) })
}

fn parse_time_header(headers: &HeaderMap, name: &str) -> Result<Option<u64>, CallError> {
    let result = get_header(headers, name)?.map(str::parse).transpose();
    result.map_err(|_| create_malformed_error(format!("{name} is not a time in milliseconds")))
}

fn read_bearer_token(headers: &HeaderMap) -> Result<Option<&str>, CallError> {
    let Some(value) = headers.get("authorization") else { return Ok(None) };
    match value.to_str().ok().and_then(|text| text.split_once(' ')) {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(Some(token.trim())),
        _ => Err(create_invalid_token_error("the Authorization header must be `Bearer TOKEN`")),
    }
}

fn accept_websocket(request: &Request<&mut IncomingBody>, client: Client) -> Result<Routed, CallError> {
    // The library reads only the first `Connection` header, and a proxy may add its own.
    let mut handshake = Request::new(());
    (*handshake.version_mut(), *handshake.headers_mut()) = (request.version(), request.headers().clone());
    let options: Vec<_> = request.headers().get_all(CONNECTION).iter().map(HeaderValue::as_bytes).collect();
    if let Ok(value) = HeaderValue::from_bytes(&options.join(&b", "[..])) {
        handshake.headers_mut().insert(CONNECTION, value);
    }
    let response =
        tungstenite::handshake::server::create_response_with_body(&handshake, || ()).map_err(|error| {
            create_malformed_error(format!("the request is not a WebSocket handshake: {error}"))
        })?;
    if client.is_spare {
        return Err(CallError::system(SystemCode::Overloaded, "the gateway is at its limit of connections"));
    }
    Ok(Routed::Handover(Handover::WebSocket {
        handshake_response: encode_head(&response),
        address: client.address,
    }))
}

fn add_random_retry_hint(error: CallError) -> CallError {
    add_retry_hint(error, || rand::random_range(sse::RETRY_RANGE_MS))
}

fn read_call_options(headers: &HeaderMap) -> HttpCallOptions {
    let is_only_attempt = headers.get(ONLY_ATTEMPT_HEADER).is_some_and(|value| value == "true");
    HttpCallOptions { traceparent: read_traceparent(headers), is_only_attempt }
}

/// Returns the four hexadecimal fields of a W3C `traceparent` header. Any other value is ignored, and so never logged.
fn read_traceparent(headers: &HeaderMap) -> Option<Box<str>> {
    let text = headers.get("traceparent")?.to_str().ok()?;
    let has_fields = text.split('-').map(str::len).eq([2, 32, 16, 2]);
    (has_fields && text.bytes().all(|byte| byte == b'-' || byte.is_ascii_hexdigit())).then(|| text.into())
}

fn get_header<'a>(headers: &'a HeaderMap, name: &str) -> Result<Option<&'a str>, CallError> {
    let text = headers.get(name).map(|value| str::from_utf8(value.as_bytes())).transpose();
    text.map_err(|_| create_malformed_error(format!("the {name} header is not UTF-8")))
}

/// Parses the cursor in the header or parameter `name`. An empty one stands for none.
fn parse_cursor(name: &str, text: Option<&str>) -> Result<Option<Cursor>, CallError> {
    let cursor = text.filter(|text| !text.is_empty()).map(str::parse).transpose();
    cursor.map_err(|_| create_malformed_error(format!("{name} is not a cursor")))
}

/// What the routes need to know about a request's connection.
#[derive(Clone, Copy)]
pub(super) struct Client {
    /// Taken modulo the number of shards.
    pub shard_index: usize,
    pub address: IpAddr,
    /// A time at which the connection was not yet in the accept queue.
    pub opened_after: ClockReading,
    /// Whether the gateway is too full to keep the connection open.
    pub is_spare: bool,
    /// Whether it serves only one request, whose head must arrive at once. That may be a WebSocket's handshake.
    pub is_short_lived: bool,
}
