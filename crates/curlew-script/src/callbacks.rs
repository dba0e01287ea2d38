//! Runs the internal calls of actions, endpoints, presence and rate limits, and the application's callbacks in them.
//!
//! `sdk/server/src/integrations.ts` has the other side of each callback's input and result.

use curlew_state::{ActionInputs, DueTask, TaskKey, TaskOccurrence, Transaction};
use curlew_types::http::{
    ActionResponse, HttpResponse, InboundRequest, OutboundRequest, check_outgoing_message, find_header,
    is_token,
};
use curlew_types::internal_calls::{
    BuiltRequest, CLAIM_ATTEMPTS_PROCEDURE, EXPIRE_RATE_WINDOWS_PROCEDURE, FINISH_ATTEMPT_PROCEDURE,
    FinishArguments, LIST_ENDPOINTS_PROCEDURE, PresenceArguments, RequestArguments, SET_PRESENCE_PROCEDURE,
    SetPresenceArguments, VERIFY_REQUEST_PROCEDURE, decode_arguments, encode_result,
};
use curlew_types::limits::MAX_HTTP_HEAD_BYTES;
use curlew_types::{
    Auth, CallError, CallResult, Callback, CallbackKind, ErrorOutcome, Name, Payload, RESERVED_PREFIX,
    SystemCode, msgpack,
};
use serde::Serialize;
use url::Url;

use crate::failure::Failure;
use crate::invocation::{Entry, Invocation, is_exception};
use crate::{CallContext, Interpreter};

/// Returns whether a call of the procedure `name` by `auth` is for [`InternalCall::run_procedure`].
#[inline]
pub(crate) fn is_internal_call(transaction: &Transaction<'_>, name: &str, auth: &Auth) -> bool {
    if name.starts_with(RESERVED_PREFIX) {
        auth.is_leader() || auth.is_endpoint_caller()
    } else {
        transaction.catalog().get_callback(name).is_some()
    }
}

/// Makes the refusal of an access function a rejection, whose record counts against any rate limit of the mutation.
pub(crate) fn record_denial(error: CallError) -> CallError {
    if error.system_code() == Some(SystemCode::AccessDenied) || is_exception(&error) {
        CallError { outcome: ErrorOutcome::Rejected, ..error }
    } else {
        error
    }
}

/// One call that the cluster makes to itself. Its callbacks see a caller without a token.
pub(crate) struct InternalCall<'a, 't> {
    pub(crate) interpreter: &'a mut Interpreter,
    pub(crate) transaction: &'a mut Transaction<'t>,
    pub(crate) random_seed: [u8; 32],
}

impl InternalCall<'_, '_> {
    pub(crate) fn run_procedure(&mut self, name: &str, auth: &Auth, arguments: &Payload) -> CallResult {
        let callback = self.transaction.catalog().get_callback(name);
        let callback = callback.map(|Callback { owner, kind, .. }| (String::from(&**owner), *kind));
        match (name, callback) {
            (LIST_ENDPOINTS_PROCEDURE, _) if auth.is_endpoint_caller() => {
                return Ok(encode_result(&Vec::from_iter(self.transaction.catalog().list_endpoints())));
            }
            (VERIFY_REQUEST_PROCEDURE, _) | (_, Some((_, CallbackKind::EndpointVerify)))
                if auth.is_endpoint_caller() =>
            {
                let (owner, _) = self.verify_request(&decode_arguments(arguments)?)?;
                return Ok(encode_result(&CallbackKind::EndpointHandler.format_name(&owner)));
            }
            (_, Some((_, CallbackKind::EndpointHandler))) if auth.is_endpoint_caller() => {
                return self.handle_request(&decode_arguments(arguments)?);
            }
            _ if !auth.is_leader() => return Err(create_unknown_error(name)),
            (_, Some((owner, CallbackKind::ActionRequest))) => {
                return Ok(encode_result(&self.build_request(&owner, &decode_arguments(arguments)?)?));
            }
            (_, Some((owner, CallbackKind::ActionHandler))) => {
                self.finish_attempt(&owner, decode_arguments(arguments)?)?;
            }
            (_, Some((owner, CallbackKind::Online | CallbackKind::Offline))) => {
                self.transaction.check_not_paused(&owner)?;
                let change: PresenceArguments = decode_arguments(arguments)?;
                if self.transaction.set_presence(&change)? {
                    self.run_callback(name, Entry::Task, &encode_input(&change.subject), None)?;
                }
            }
            (CLAIM_ATTEMPTS_PROCEDURE, _) => self.transaction.claim_attempts(decode_arguments(arguments)?)?,
            (FINISH_ATTEMPT_PROCEDURE, _) => {
                _ = self.transaction.finish_attempt(decode_arguments(arguments)?, false)?
            }
            (SET_PRESENCE_PROCEDURE, _) => match decode_arguments(arguments)? {
                SetPresenceArguments::Change(change) => _ = self.transaction.set_presence(&change)?,
                SetPresenceArguments::MarkUndetermined(change) => {
                    self.transaction.mark_undetermined(&change.name, &change.subject)?
                }
                SetPresenceArguments::Transfer { start } => {
                    return Ok(encode_result(&self.transaction.transfer_subjects(&start)?));
                }
            },
            (EXPIRE_RATE_WINDOWS_PROCEDURE, _) => self.transaction.expire_rate_windows()?,
            _ => return Err(create_unknown_error(name)),
        }
        Ok(Payload::NULL)
    }

    /// Runs the due `task` of an action. Without a stored response, starting its transaction has already queued it.
    pub(crate) fn run_action_task(&mut self, task: &DueTask) -> CallResult {
        let answered = task.answered_action.as_deref();
        let Some((key, Some(response))) = answered.map(|action| (&action.key, &action.response)) else {
            return Ok(Payload::NULL);
        };
        let key = key.clone().map_or_else(|| task.occurrence.key.clone(), TaskKey::Named);
        self.run_action_handler(&TaskOccurrence { key, ..task.occurrence.clone() }, &task.arguments, response)
    }

    fn run_callback(
        &mut self,
        name: &str,
        entry: Entry<'_>,
        arguments: &Payload,
        task: Option<&TaskOccurrence>,
    ) -> CallResult {
        let context = &CallContext { auth: &Auth::ANONYMOUS, random_seed: self.random_seed };
        self.interpreter.run_entries(
            self.transaction,
            &[entry],
            Invocation { name, arguments, context, task },
        )
    }

    /// Returns the export name of the endpoint that accepts `request`, and the input of its callbacks.
    fn verify_request(&mut self, request: &InboundRequest) -> Result<(Name, Payload), CallError> {
        let (owner, endpoint) = self.transaction.catalog().find_endpoint(request)?;
        let (owner, input) = (owner.clone(), encode_input(&(request, endpoint.read_parameters(request))));
        self.transaction.check_not_paused(&owner)?;
        let entry = Entry::Handler { returns: None, may_write: false };
        let verdict =
            self.run_callback(&CallbackKind::EndpointVerify.format_name(&owner), entry, &input, None)?;
        if !matches!(verdict.to_value(), Ok(true)) {
            return Err(CallError::system(
                SystemCode::Unauthenticated,
                "the endpoint's verify refuses the request",
            ));
        }
        Ok((owner, input))
    }

    /// It matches and verifies `request` again, so it relies neither on the gateway nor on an earlier state.
    fn handle_request(&mut self, request: &InboundRequest) -> CallResult {
        let (owner, input) = self.verify_request(request)?;
        let entry = Entry::Handler { returns: None, may_write: true };
        let result =
            self.run_callback(&CallbackKind::EndpointHandler.format_name(&owner), entry, &input, None)?;
        let response: HttpResponse = result.to_value().map_err(create_value_error)?;
        check_outgoing_message(&response.headers, &response.body).map_err(create_value_error)?;
        Ok(encode_result(&response))
    }

    /// Returns `None` if the occurrence is no longer in the state that `arguments` name.
    fn build_request(
        &mut self,
        owner: &str,
        arguments: &RequestArguments,
    ) -> Result<Option<BuiltRequest>, CallError> {
        let Some(inputs) = self.transaction.read_action_inputs(arguments) else { return Ok(None) };
        let ActionInputs { occurrence, idempotency_key, .. } = &inputs;
        if *occurrence.name != *owner {
            return Err(create_unknown_error(owner));
        }
        let (name, input) =
            (CallbackKind::ActionRequest.format_name(owner), encode_pair(&inputs.arguments, idempotency_key));
        let entry = Entry::Handler { returns: None, may_write: false };
        let result = self.run_callback(&name, entry, &input, Some(occurrence))?;
        let mut request: OutboundRequest = result.to_value().map_err(create_value_error)?;
        let origin = check_request(&request).map_err(create_value_error)?;
        if find_header(&request.headers, "idempotency-key").is_none() {
            request.headers.push(("idempotency-key".into(), inputs.idempotency_key));
        }
        let request = matches!(arguments, RequestArguments::Claimed(_)).then_some(request);
        Ok(Some(BuiltRequest { origin, request }))
    }

    fn finish_attempt(&mut self, owner: &str, arguments: FinishArguments) -> Result<(), CallError> {
        // A deploy may have given the name to another action since the leader chose it.
        if self.transaction.catalog().get_task(owner).is_none_or(|task| task.id != arguments.action) {
            return Err(create_unknown_error(owner));
        }
        let runs_handler = self.transaction.check_not_paused(owner).is_ok();
        if let Some((inputs, response)) = self.transaction.finish_attempt(arguments, runs_handler)? {
            self.run_action_handler(&inputs.occurrence, &inputs.arguments, &response)?;
        }
        Ok(())
    }

    fn run_action_handler(
        &mut self,
        occurrence: &TaskOccurrence,
        arguments: &Payload,
        response: &ActionResponse,
    ) -> CallResult {
        let name = CallbackKind::ActionHandler.format_name(&occurrence.name);
        self.run_callback(&name, Entry::Task, &encode_pair(arguments, response), Some(occurrence))
    }
}

/// Returns the origin of `request`. The error quotes no part that may hold a secret.
fn check_request(request: &OutboundRequest) -> Result<String, String> {
    check_outgoing_message(&request.headers, &request.body)?;
    if !is_token(&request.method) || request.method == "CONNECT" {
        return Err("the method of the request is invalid".into());
    } else if request.url.len() > MAX_HTTP_HEAD_BYTES {
        return Err(format!(
            "the url has {} bytes, expected at most {MAX_HTTP_HEAD_BYTES}",
            request.url.len()
        ));
    }
    match Url::parse(&request.url) {
        Ok(url) if !url.username().is_empty() || url.password().is_some() => {
            Err("the url of the request has credentials; send them in the authorization header".into())
        }
        Ok(url) if matches!(url.scheme(), "http" | "https") => Ok(url.origin().ascii_serialization()),
        Ok(_) => Err("the url of the request must start with http:// or https://".into()),
        Err(error) => Err(format!("the url of the request is invalid: {error}")),
    }
}

fn encode_input(value: &impl Serialize) -> Payload {
    Payload::from_value(value).expect("a callback's input has only strings, bytes and small integers")
}

/// Returns the array of an action's `arguments` and `value`.
fn encode_pair(arguments: &Payload, value: &impl Serialize) -> Payload {
    let mut bytes = Vec::new();
    msgpack::write_array_len(&mut bytes, 2);
    bytes.extend_from_slice(&arguments.0);
    bytes.extend_from_slice(&encode_input(value).0);
    Payload(bytes.into())
}

fn create_value_error(detail: impl ToString) -> CallError {
    Failure::from_invalid_value(detail).into_call_error(String::new)
}

fn create_unknown_error(name: &str) -> CallError {
    let message = format!("the application has no query or mutation named {name:?}");
    CallError::system(SystemCode::UnknownProcedure, message)
}
