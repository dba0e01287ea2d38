//! One test's application: the production state and interpreter, in memory, with a clock that the test advances.

use std::sync::Arc;
use std::time::Instant;

use curlew_bundler::Bundle;
use curlew_gateway::token::{Identity, create_invalid_token_error};
use curlew_protocol::admin::DEPLOY_PROCEDURE;
use curlew_replica::{LinkId, check_call};
use curlew_script::{CallContext, Interpreter, TestBackend};
use curlew_state::{BatchId, CallOrigin, DueTask, Overlay, State};
use curlew_types::http::{AttemptOutcome, HttpResponse, InboundRequest, count_header_bytes};
use curlew_types::internal_calls::{
    BuiltRequest, CLAIM_ATTEMPTS_PROCEDURE, ClaimId, FINISH_ATTEMPT_PROCEDURE, FinishArguments,
    RequestArguments, VERIFY_REQUEST_PROCEDURE, decode_result, encode_arguments,
};
use curlew_types::limits::{
    MAX_ATTEMPTS_PER_ADVANCE, MAX_HTTP_BODY_BYTES, MAX_HTTP_HEAD_BYTES, MAX_REQUEST_BYTES, MAX_TOKEN_BYTES,
};
use curlew_types::{
    Arguments, Auth, CallError, CallId, CallResult, CallbackKind, Dialect, Environment, ErrorOutcome,
    Manifest, Payload, Procedure, ProcedureKind, SystemCode, TaskId, inline,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use super::presence::TestPresence;
use crate::local_interpreter::SharedEnvironment;

/// The mutation that `sdk/server/src/testing-application-entry.ts` adds.
const OPERATION_PROCEDURE: &str = "curlewTestOperation";

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
enum Request {
    Deploy { time_ms: u64 },
    Call { claims: Claims, kind: ProcedureKind, name: String, args: InlineValue },
    Join { claims: Claims, name: String, key: InlineValue },
    Operate { operation: InlineValue },
    AdvanceTime { end_ms: u64, allow_failures: bool },
    FinishAttempt { outcome: AttemptOutcome },
    CallEndpoint { request: InboundRequest },
    SetConnection { claims: Claims, is_open: bool },
    SetEnvironment { variables: Environment },
}

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
struct InlineValue(#[serde(with = "inline")] Payload);

/// The claims of a caller's token, or `None` without a token.
type Claims = Option<InlineValue>;

/// A caller that has joined the room at `address`, and has not lost its access.
struct Listener {
    /// The number of successful joins before its own.
    index: usize,
    claims: Claims,
    address: String,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct EndedListener {
    index: usize,
    /// How many of the response's events precede the end.
    event_count: usize,
    error: Failure,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Response {
    result: InlineValue,
    /// The HTTP status of `error`.
    status: Option<u16>,
    error: Option<Failure>,
    events: Vec<CapturedEvent>,
    attempts: Vec<TaskAttempt>,
    ended_listeners: Vec<EndedListener>,
}

#[derive(Serialize)]
struct Failure {
    code: Box<str>,
    message: Box<str>,
    data: Option<InlineValue>,
}

#[derive(Serialize)]
struct CapturedEvent {
    room: Arc<str>,
    name: Arc<str>,
    data: InlineValue,
}

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct TaskAttempt {
    name: Arc<str>,
    key: Option<String>,
    due_ms: u64,
    attempt: u32,
    error: Option<Failure>,
}

impl From<CallError> for Failure {
    fn from(error: CallError) -> Self {
        let message = error.admin_message.unwrap_or(error.message);
        Self { code: error.code, message, data: error.data.map(InlineValue) }
    }
}

pub struct TestApplication<'a> {
    interpreter: &'a mut Interpreter,
    environment: &'a SharedEnvironment,
    bundle: &'a Bundle,
    manifest: &'a Manifest,
    deadline: Instant,
    state: State,
    overlay: Overlay,
    time_ms: u64,
    /// It has a fixed seed, so that a failure can be reproduced.
    random: StdRng,
    last_batch_number: u64,
    listeners: Vec<Listener>,
    join_count: usize,
    presence: TestPresence,
    /// The open connections. Those with equal claims are interchangeable, and end together.
    connections: Vec<(Claims, Identity, LinkId)>,
    /// The attempts that stubs are answering, innermost last.
    claims: Vec<(TaskId, ClaimId)>,
    /// The events, task attempts and ended listeners of the request in progress.
    events: Vec<CapturedEvent>,
    ended_listeners: Vec<EndedListener>,
    attempts: Vec<TaskAttempt>,
}

impl<'a> TestApplication<'a> {
    /// Creates an empty state, to which the test deploys `bundle`. Requests fail after `deadline`.
    pub fn new(
        interpreter: &'a mut Interpreter,
        environment: &'a SharedEnvironment,
        bundle: &'a Bundle,
        manifest: &'a Manifest,
        deadline: Instant,
    ) -> Self {
        let mut state = State::new();
        let presence = TestPresence::new(state.publish().catalog());
        Self {
            interpreter,
            environment,
            bundle,
            manifest,
            deadline,
            overlay: Overlay::new(state.publish()),
            state,
            time_ms: 0,
            random: StdRng::seed_from_u64(0),
            last_batch_number: 0,
            listeners: Vec::new(),
            join_count: 0,
            presence,
            connections: Vec::new(),
            claims: Vec::new(),
            events: Vec::new(),
            ended_listeners: Vec::new(),
            attempts: Vec::new(),
        }
    }

    fn deploy_bundle(&mut self) -> CallResult {
        let deploy = self.overlay.prepare_deploy(self.manifest.clone(), &[])?;
        let origin = self.create_origin(&Auth::ANONYMOUS, DEPLOY_PROCEDURE);
        let Bundle { code, source_map, .. } = self.bundle;
        self.overlay.commit_deploy(self.time_ms, origin, &deploy, code, source_map, Payload::NULL);
        self.apply_batches();
        self.presence = TestPresence::new(self.overlay.base().catalog());
        Ok(Payload::NULL)
    }

    /// Checks a token with `claims` as a gateway does after its signature, and then as a node does.
    fn authenticate_caller(&self, claims: &Claims) -> Result<Identity, CallError> {
        let identity = Self::identify_caller(claims, self.time_ms)?;
        self.overlay.check_revocation(&identity.auth).map(|()| identity)
    }

    fn identify_caller(claims: &Claims, time_ms: u64) -> Result<Identity, CallError> {
        let Some(InlineValue(claims)) = claims else {
            return Ok(Identity { auth: Arc::new(Auth::ANONYMOUS), expires_ms: None, key_fingerprint: None });
        };
        let claims = claims.to_value().map_err(|_| create_invalid_token_error("its claims are not JSON"))?;
        // A token holds its claims in base64.
        if serde_json::Value::to_string(&claims).len() * 4 / 3 > MAX_TOKEN_BYTES {
            return Err(create_invalid_token_error(&format!("it is longer than {MAX_TOKEN_BYTES} bytes")));
        }
        Identity::from_claims(&claims, time_ms)
    }

    fn call_procedure(
        &mut self,
        claims: &Claims,
        kind: ProcedureKind,
        name: &str,
        payload: Payload,
    ) -> CallResult {
        let auth = &self.authenticate_caller(claims)?.auth;
        if payload.0.len() > MAX_REQUEST_BYTES {
            let message = format!("args has {} bytes, and the limit is {MAX_REQUEST_BYTES}", payload.0.len());
            return Err(CallError::system(SystemCode::RequestTooLarge, message));
        }
        let catalog = Arc::clone(self.overlay.base().catalog());
        let arguments = Arguments { payload, dialect: Dialect::Native };
        let (procedure, arguments) = check_call(&catalog, kind, auth, name, &arguments)?;
        self.run_procedure(auth, procedure, &arguments)
    }

    /// The operation's values have no declared type, so they are not validated as arguments.
    fn run_operation(&mut self, operation: &Payload) -> CallResult {
        let catalog = Arc::clone(self.overlay.base().catalog());
        let procedure = catalog.get_procedure(OPERATION_PROCEDURE).expect("the entry module declares it");
        self.run_procedure(&Auth::ANONYMOUS, procedure, operation)
    }

    fn run_procedure(&mut self, auth: &Auth, procedure: &Procedure, arguments: &Payload) -> CallResult {
        let context = CallContext { auth, random_seed: self.random.random() };
        if procedure.kind == ProcedureKind::Query {
            let mut transaction = self.overlay.base().begin(self.time_ms);
            return self.interpreter.run_procedure(&mut transaction, procedure, arguments, &context);
        }
        let origin = self.create_origin(auth, &procedure.name);
        let mut transaction = self.overlay.begin(self.time_ms);
        let result = self.interpreter.run_procedure(&mut transaction, procedure, arguments, &context);
        if result.as_ref().is_err_and(|error| error.outcome == ErrorOutcome::NotExecuted) {
            return result;
        }
        transaction.commit_call(origin, result.clone());
        self.apply_batches();
        result
    }

    fn run_internal_call(&mut self, auth: &Auth, name: &str, arguments: &impl Serialize) -> CallResult {
        let catalog = Arc::clone(self.overlay.base().catalog());
        let procedure = catalog.get_procedure(name).expect("an internal call names a built-in or a callback");
        self.run_procedure(auth, procedure, &encode_arguments(arguments).payload)
    }

    fn call_endpoint(&mut self, request: &InboundRequest) -> CallResult {
        let auth = &Auth::ANONYMOUS.to_endpoint_caller();
        let name: String =
            decode_result(&self.run_internal_call(auth, VERIFY_REQUEST_PROCEDURE, request)?)?;
        let response: HttpResponse = decode_result(&self.run_internal_call(auth, &name, request)?)?;
        Ok(Payload::from_value(&response).expect("a response is a value"))
    }

    fn set_connection(&mut self, claims: Claims, is_open: bool) -> CallResult {
        if is_open {
            let identity = self.authenticate_caller(&claims)?;
            let link = self.presence.open_connection(&identity.auth, self.time_ms);
            self.connections.push((claims, identity, link));
            return self.run_presence_calls();
        }
        if let Some(index) = self.connections.iter().position(|(other, ..)| *other == claims) {
            let (_, identity, link) = self.connections.swap_remove(index);
            self.presence.close_connection(link, &identity.auth, self.time_ms);
        }
        Ok(Payload::NULL)
    }

    /// Closes each connection whose token is revoked, or expires by `end_ms`, at the time at which a gateway would.
    fn close_refused_connections(&mut self, end_ms: u64) {
        self.connections.retain(|(_, Identity { auth, expires_ms, .. }, link)| {
            let close_ms = match self.overlay.check_revocation(auth) {
                Ok(()) => expires_ms.filter(|time_ms| *time_ms <= end_ms),
                Err(_) => Some(self.time_ms),
            };
            let Some(close_ms) = close_ms else { return true };
            self.presence.close_connection(*link, auth, close_ms);
            false
        });
    }

    /// Runs the calls of presence that are due, and returns the first failure.
    fn run_presence_calls(&mut self) -> CallResult {
        let mut first_error = None;
        while let Some(call) = self.presence.take_call(self.overlay.base(), self.time_ms) {
            let result = self.run_internal_call(&Auth::create_for_leader(), &call.format_procedure(), &call);
            self.presence.finish_call(call, &result, self.time_ms);
            first_error = first_error.or(result.err());
        }
        first_error.map_or(Ok(Payload::NULL), Err)
    }

    /// Claims an attempt at the occurrence that the run of `task` has queued, if any. Returns the action's name and the
    /// request, or null.
    fn claim_attempt(&mut self, task: &DueTask) -> CallResult {
        let Some(key) = self.overlay.base().list_queued_occurrences(task.handler, None, 1).pop() else {
            return Ok(Payload::NULL);
        };
        let (auth, claim, name) =
            (&Auth::create_for_leader(), ClaimId(self.random.random()), &task.occurrence.name);
        self.run_internal_call(auth, CLAIM_ATTEMPTS_PROCEDURE, &vec![(key, claim)])?;
        self.claims.push((task.handler, claim));
        match self.run_internal_call(
            auth,
            &CallbackKind::ActionRequest.format_name(name),
            &RequestArguments::Claimed(claim),
        ) {
            Ok(result) => {
                let request = decode_result::<Option<BuiltRequest>>(&result)?.and_then(|built| built.request);
                Ok(Payload::from_value(&(name, request)).expect("a request is a value"))
            }
            Err(error) => self.finish_attempt(AttemptOutcome::from_request_error(&error)).and(Err(error)),
        }
    }

    /// Stores `outcome`. A retry or the handler then runs as a task does.
    fn finish_attempt(&mut self, outcome: AttemptOutcome) -> CallResult {
        let Some((action, claim)) = self.claims.pop() else { return Ok(Payload::NULL) };
        let outcome = check_response_size(&outcome).err().unwrap_or(outcome);
        self.run_internal_call(
            &Auth::create_for_leader(),
            FINISH_ATTEMPT_PROCEDURE,
            &FinishArguments { action, claim, outcome },
        )
    }

    /// Returns the room's address.
    fn join_room(&mut self, claims: Claims, name: &str, key: &Payload) -> CallResult {
        let version = self.overlay.base();
        let create_error = |message: String| CallError::system(SystemCode::UnknownRoom, message);
        let room = version.catalog().get_room(name).ok_or_else(|| create_error(format!("no room {name}")))?;
        let mut address = String::new();
        room.write_address(&key.0, &mut address)
            .map_err(|error| create_error(error.in_field("key").to_string()))?;
        let listener = Listener { index: self.join_count, claims, address };
        self.check_listener(&listener)?;
        let result = Payload::from_value(&listener.address).expect("an address is a string");
        self.listeners.push(listener);
        self.join_count += 1;
        Ok(result)
    }

    fn check_listener(&mut self, Listener { claims, address, .. }: &Listener) -> Result<(), CallError> {
        let (auth, version) = (&self.authenticate_caller(claims)?.auth, self.overlay.base());
        let (room, key) = version.catalog().parse_room_address(address)?;
        let _ = room.access.check(auth, address)?;
        let context = CallContext { auth, random_seed: self.random.random() };
        self.interpreter.check_room_access(&mut version.begin(self.time_ms), room, &key, &context)
    }

    /// Ends each listener that could not join now. It must run whenever the state or the time changes.
    fn end_refused_listeners(&mut self) {
        for listener in std::mem::take(&mut self.listeners) {
            match self.check_listener(&listener) {
                Ok(()) => self.listeners.push(listener),
                Err(error) => self.ended_listeners.push(EndedListener {
                    index: listener.index,
                    event_count: self.events.len(),
                    error: error.into(),
                }),
            }
        }
    }

    fn advance_clock(&mut self, time_ms: u64) {
        if time_ms > self.time_ms {
            self.time_ms = time_ms;
            self.end_refused_listeners();
        }
    }

    /// Runs what is due by `end_ms`. It stops early at a failure, or with the result of [`Self::claim_attempt`].
    fn advance_time(&mut self, end_ms: u64, allow_failures: bool) -> Result<CallResult, String> {
        // The tasks that were scheduled for a past time, and run first in the millisecond `listed_ms`.
        let (mut listed_ms, mut postponed_tasks) = (None, Vec::new().into_iter());
        loop {
            self.check_deadline()?;
            let run_at_ms = self.overlay.get_next_task_time_ms().filter(|&time_ms| time_ms <= end_ms);
            self.close_refused_connections(run_at_ms.unwrap_or(end_ms));
            if let Some(time_ms) =
                self.presence.get_next_time_ms().filter(|it| *it <= run_at_ms.unwrap_or(end_ms))
            {
                self.advance_clock(time_ms);
                match self.run_presence_calls() {
                    Err(error) if !allow_failures => return Ok(Err(error)),
                    _ => continue,
                }
            }
            let Some(run_at_ms) = run_at_ms else { break };
            if self.attempts.len() == MAX_ATTEMPTS_PER_ADVANCE {
                return Err(format!("one advanceTime may run at most {MAX_ATTEMPTS_PER_ADVANCE} tasks"));
            }
            self.advance_clock(run_at_ms);
            if listed_ms.replace(run_at_ms) != Some(run_at_ms) {
                postponed_tasks =
                    self.overlay.list_postponed_tasks(run_at_ms, MAX_ATTEMPTS_PER_ADVANCE).into_iter();
            }
            let task = (postponed_tasks.find_map(|(position, _)| self.overlay.read_task_at(&position)))
                .or_else(|| self.overlay.get_due_task(self.time_ms))
                .expect("the earliest task is due");
            let mut transaction = self.overlay.begin_task(self.time_ms, &task);
            let result = self.interpreter.run_task(&mut transaction, &task, self.random.random());
            transaction.commit_task(result.clone());
            self.apply_batches();
            let result = result.and_then(|_| self.claim_attempt(&task));
            let must_stop = result.as_ref().map_or(!allow_failures, |request| *request != Payload::NULL);
            let occurrence = task.occurrence;
            self.attempts.push(TaskAttempt {
                key: occurrence.key.as_str().map(str::to_owned),
                name: occurrence.name,
                due_ms: occurrence.due_ms,
                attempt: occurrence.attempt,
                error: result.clone().err().map(Failure::from),
            });
            if must_stop {
                return Ok(result.or(Ok(Payload::NULL)));
            }
        }
        self.advance_clock(end_ms);
        Ok(Ok(Payload::NULL))
    }

    fn check_deadline(&self) -> Result<(), String> {
        if Instant::now() > self.deadline { Err("the test passed its timeout".to_owned()) } else { Ok(()) }
    }

    fn apply_batches(&mut self) {
        while self.overlay.has_batch() {
            self.last_batch_number += 1;
            let id = BatchId { number: self.last_batch_number, ..BatchId::default() };
            let batch = self.overlay.take_batch(id).expect("the overlay has a batch");
            let applied = self.state.apply_batch(&batch.bytes).expect("the overlay's batch is valid");
            let events = applied.records.into_iter().flat_map(|record| record.events);
            self.events.extend(events.map(|event| CapturedEvent {
                room: event.room,
                name: event.name,
                data: InlineValue(self.overlay.base().catalog().restore_names(event.data)),
            }));
        }
        assert!(self.overlay.advance(self.state.publish()), "the state has only this overlay's batches");
        self.end_refused_listeners();
    }

    fn create_origin(&mut self, auth: &Auth, procedure: &str) -> CallOrigin {
        CallOrigin {
            subject: auth.subject.clone(),
            address_group: None,
            call_id: CallId::Generated(self.random.random()),
            order: None,
            first_sent_ms: self.time_ms,
            procedure: procedure.into(),
            fingerprint: 0,
        }
    }
}

/// Fails with the outcome that a node gives a response past its limits.
fn check_response_size(outcome: &AttemptOutcome) -> Result<(), AttemptOutcome> {
    let AttemptOutcome::Answered(response) = outcome else { return Ok(()) };
    let parts = [
        ("head", count_header_bytes(&response.headers), MAX_HTTP_HEAD_BYTES),
        ("body", response.body.len(), MAX_HTTP_BODY_BYTES),
    ];
    parts.into_iter().find(|(_, size_bytes, max_bytes)| size_bytes > max_bytes).map_or(
        Ok(()),
        |(name, _, max_bytes)| {
            Err(AttemptOutcome::Oversized(format!("the response's {name} is larger than {max_bytes} bytes")))
        },
    )
}

impl TestBackend for TestApplication<'_> {
    fn get_time_ms(&self) -> u64 {
        self.time_ms
    }

    fn handle_request(&mut self, request: &Payload) -> Result<Payload, String> {
        self.check_deadline()?;
        self.attempts.clear();
        let result = match request.to_value().map_err(|error| format!("invalid argument: {error}"))? {
            Request::Deploy { time_ms } => {
                self.time_ms = time_ms;
                self.deploy_bundle()
            }
            Request::Call { claims, kind, name, args } => self.call_procedure(&claims, kind, &name, args.0),
            Request::Join { claims, name, key } => self.join_room(claims, &name, &key.0),
            Request::Operate { operation } => self.run_operation(&operation.0),
            Request::AdvanceTime { end_ms, allow_failures } => self.advance_time(end_ms, allow_failures)?,
            Request::FinishAttempt { outcome } => self.finish_attempt(outcome),
            Request::CallEndpoint { request } => self.call_endpoint(&request),
            Request::SetConnection { claims, is_open } => self.set_connection(claims, is_open),
            Request::SetEnvironment { variables } => {
                self.environment.replace(Arc::new(variables));
                Ok(Payload::NULL)
            }
        };
        let response = Response {
            result: InlineValue(result.clone().unwrap_or(Payload::NULL)),
            status: result.as_ref().err().map(CallError::http_status),
            error: result.err().map(Failure::from),
            events: std::mem::take(&mut self.events),
            attempts: std::mem::take(&mut self.attempts),
            ended_listeners: std::mem::take(&mut self.ended_listeners),
        };
        Payload::from_value(&response).map_err(|error| format!("cannot encode the response: {error}"))
    }
}
