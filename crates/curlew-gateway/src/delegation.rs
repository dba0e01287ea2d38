//! What a node does for a gateway that has only a gateway credential, and is therefore not trusted.
//!
//! Such a gateway has a node verify each token. The identity that it gets back carries the token in its
//! `claims`. The node believes nothing else in a request's [`Auth`]: it verifies that token again.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::access::{
    AccessCheck, AccessRequest, AccessResponse, AccessVerdict, MAX_CHECKS_PER_REQUEST,
};
use curlew_protocol::link::{Call, CallMode, LinkRequest, LinkResponse};
use curlew_protocol::presence::{MAX_CHANGES_PER_REPORT, PresenceChange, PresenceReport};
use curlew_protocol::watch_link::{WatchRequest, WatchResponse};
use curlew_types::limits::MAX_REQUEST_BYTES;
use curlew_types::{Arguments, Auth, CallError, CallId, Payload, SystemCode};
use serde::{Deserialize, Serialize};

use crate::TokenVerifier;
use crate::token::{ANONYMOUS_AUTHS, Identity, create_invalid_token_error, report_unchecked_expiry};
use crate::validation::{
    check_limit, create_malformed_error, validate_idempotency_key, validate_procedure_name, validate_rooms,
    validate_session_call,
};
use crate::verifier::{MAX_ACTIVATION_DELAY, create_removed_key_error};

/// A JSON number of 3 bytes becomes 9 in MessagePack.
const MAX_ARGUMENT_BYTES: usize = 3 * MAX_REQUEST_BYTES;
/// How long a request, and the link's other requests behind it, wait for the login service's keys.
const MAX_KEY_FETCH_WAIT: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct DelegatedClaims {
    token: String,
    /// The gateway compares it with revocations.
    iat_ms: u64,
}

/// Verifies `token` for such a gateway, and returns the identity that the gateway is to use.
pub fn delegate_token(tokens: &TokenVerifier, token: String, now_ms: u64) -> Result<Identity, CallError> {
    let Identity { auth, expires_ms, key_fingerprint } =
        refuse_admin(tokens.verify_delegated_token(&token, now_ms, Duration::MAX)?)?;
    let claims = Payload::from_value(&DelegatedClaims { token, iat_ms: auth.get_issue_time_ms() });
    let claims = claims.map_err(|_| create_invalid_token_error("its issue time is out of range"))?;
    Ok(Identity { auth: Arc::new(Auth { claims, ..Auth::clone(&auth) }), expires_ms, key_fingerprint })
}

/// A request that [`check_request`] refused.
#[derive(Debug, PartialEq)]
pub enum Refusal {
    /// The node answers it with this.
    Respond(Box<LinkResponse>),
    /// The node answers the refused part with this, and handles what remains of the request.
    Partial(Box<LinkResponse>),
    /// No gateway sends it, and the node closes the link.
    CloseLink,
}

/// Gives `request` the identity that its token proves, and checks what a trusted gateway would have checked.
pub fn check_request(tokens: &TokenVerifier, request: &mut LinkRequest, now_ms: u64) -> Result<(), Refusal> {
    let respond = |response| Refusal::Respond(Box::new(response));
    match request {
        LinkRequest::Call { id, call } => {
            let has_key = matches!(call.mode, CallMode::Any { call_id: CallId::Key(_), .. });
            check_call(call).and_then(|()| restore_auth(tokens, &mut call.auth, now_ms)).map_err(|error| {
                let result = Err(if has_key { report_unchecked_expiry(error) } else { error });
                respond(LinkResponse::Reply {
                    id: *id,
                    result,
                    cursor: None,
                    queue_delay_us: 0,
                    stage_times: None,
                })
            })
        }
        LinkRequest::Authorize { id, auth, rooms, query, .. } => validate_rooms(rooms)
            .and_then(|()| {
                query.as_ref().map_or(Ok(()), |(name, arguments)| check_procedure(name, arguments))
            })
            .and_then(|()| restore_auth(tokens, auth, now_ms))
            .map_err(|error| respond(LinkResponse::Authorized { id: *id, result: Err(error) })),
        LinkRequest::CheckRevocation { id, auth } => restore_auth(tokens, auth, now_ms)
            .map_err(|error| respond(LinkResponse::RevocationChecked { id: *id, result: Err(error) })),
        LinkRequest::Admin { id, .. } => {
            Err(respond(LinkResponse::Admin { id: *id, result: Err(create_admin_error()) }))
        }
        LinkRequest::Subscribe { rooms, .. }
        | LinkRequest::Unsubscribe { rooms }
        | LinkRequest::ReadHistory { rooms, .. } => validate_rooms(rooms).map_err(|_| Refusal::CloseLink),
        LinkRequest::Access(AccessRequest::Check { checks, .. }) if checks.len() > MAX_CHECKS_PER_REQUEST => {
            Err(Refusal::CloseLink)
        }
        LinkRequest::Access(AccessRequest::Check { id, checks, .. }) => {
            restore_check_auths(tokens, checks, now_ms).map_err(|verdicts| {
                respond(LinkResponse::Access(AccessResponse::Checked { id: *id, verdicts }))
            })
        }
        LinkRequest::Watch(WatchRequest::Start(watch)) => check_procedure(&watch.name, &watch.arguments)
            .and_then(|()| restore_auth(tokens, &mut watch.auth, now_ms))
            .map_err(|error| {
                respond(LinkResponse::Watch(WatchResponse::Ended { watches: vec![watch.id], error }))
            }),
        LinkRequest::Presence(report) if report.changes.len() > MAX_CHANGES_PER_REPORT => {
            Err(Refusal::CloseLink)
        }
        LinkRequest::Presence(report) => restore_report_auths(tokens, report, now_ms),
        LinkRequest::RelayToLeader
        | LinkRequest::Watch(WatchRequest::Stop(_))
        | LinkRequest::Probe { .. }
        | LinkRequest::ReportLoad(_)
        | LinkRequest::SpentCredits(_)
        | LinkRequest::ReturnedCredits(_)
        | LinkRequest::StartStream { .. }
        | LinkRequest::Access(AccessRequest::Release(_)) => Ok(()),
    }
}

/// Fails with the subjects of `report` whose tokens are not accepted. The gateway reports those again, so no token
/// waits for a login service.
fn restore_report_auths(
    tokens: &TokenVerifier,
    report: &mut PresenceReport,
    now_ms: u64,
) -> Result<(), Refusal> {
    let mut subjects = Vec::new();
    report.changes.retain_mut(|(_, change)| {
        let auth = match change {
            PresenceChange::Connected(auth) => auth,
            PresenceChange::Disconnected(_) | PresenceChange::Evicted(_) => return true,
            PresenceChange::Unverified(_) => return false,
        };
        let Err(error) = restore_auth_within(tokens, auth, now_ms, Duration::ZERO) else { return true };
        let Some(subject) = auth.subject.clone() else { return false };
        subjects.push(Arc::clone(&subject));
        *change = PresenceChange::Unverified(subject);
        error.is_temporary()
    });
    if subjects.is_empty() {
        Ok(())
    } else {
        Err(Refusal::Partial(Box::new(LinkResponse::UnverifiedSubjects(subjects))))
    }
}

/// Fails with a verdict for each of `checks` if any token is refused. The gateway sends the others again.
fn restore_check_auths(
    tokens: &TokenVerifier,
    checks: &mut [AccessCheck],
    now_ms: u64,
) -> Result<(), Vec<AccessVerdict>> {
    let restore_check = |check: &mut AccessCheck| match restore_auth(tokens, &mut check.auth, now_ms) {
        Ok(()) => AccessVerdict::Postponed,
        Err(_) => AccessVerdict::Failed,
    };
    let verdicts: Vec<_> = checks.iter_mut().map(restore_check).collect();
    if verdicts.contains(&AccessVerdict::Failed) { Err(verdicts) } else { Ok(()) }
}

fn create_admin_error() -> CallError {
    CallError::system(
        SystemCode::AccessDenied,
        "this gateway does not serve the `admin` role or `curlew:reader`; use a node",
    )
}

fn refuse_admin(identity: Identity) -> Result<Identity, CallError> {
    if identity.auth.can_read_all() { Err(create_admin_error()) } else { Ok(identity) }
}

/// A gateway forwards only tokens that a node has accepted, so one that is now invalid has lost its key. Clients
/// fetch another token and repeat a request only after `token_expired`.
fn report_removed_key(error: CallError) -> CallError {
    if error.system_code() == Some(SystemCode::InvalidToken) { create_removed_key_error() } else { error }
}

fn restore_auth(tokens: &TokenVerifier, auth: &mut Arc<Auth>, now_ms: u64) -> Result<(), CallError> {
    restore_auth_within(tokens, auth, now_ms, MAX_KEY_FETCH_WAIT)
}

fn restore_auth_within(
    tokens: &TokenVerifier,
    auth: &mut Arc<Auth>,
    now_ms: u64,
    timeout: Duration,
) -> Result<(), CallError> {
    *auth = if auth.subject.is_some() {
        let claims: DelegatedClaims = auth
            .claims
            .to_value()
            .map_err(|_| create_invalid_token_error("the gateway did not forward it"))?;
        let result = tokens.verify_delegated_token(&claims.token, now_ms, timeout);
        let identity = refuse_admin(result.map_err(report_removed_key)?)?;
        // The gateway has waited for the issue time by its own estimate of the cluster time.
        tokens.get_activation_delay(&identity, now_ms, MAX_ACTIVATION_DELAY)?;
        identity.auth
    } else {
        let known_auth = ANONYMOUS_AUTHS.iter().find(|known| known.address_group == *auth.get_caller());
        let known_auth = known_auth.unwrap_or(&ANONYMOUS_AUTHS[0]);
        // It grants nothing, because the leader runs an endpoint's `verify` itself.
        let mut restored_auth = if auth.is_endpoint_caller() {
            Arc::new(known_auth.to_endpoint_caller())
        } else {
            Arc::clone(known_auth)
        };
        restored_auth.set_network(auth.get_address_group().and_then(|group| group.network));
        restored_auth
    };
    Ok(())
}

fn check_procedure(name: &str, arguments: &Arguments) -> Result<(), CallError> {
    validate_procedure_name(name)?;
    check_limit("the arguments' size in bytes", arguments.payload.0.len(), MAX_ARGUMENT_BYTES)
}

fn check_call(call: &Call) -> Result<(), CallError> {
    check_procedure(&call.name, &call.arguments)?;
    match &call.mode {
        CallMode::Query { .. } | CallMode::Any { call_id: CallId::Generated(_), .. } => Ok(()),
        CallMode::Any { call_id: CallId::Key(key), .. } => validate_idempotency_key(key),
        CallMode::Session { call_id: CallId::Session { number, .. }, order, .. } => {
            validate_session_call(*number, *order)
        }
        _ => Err(create_malformed_error("the call's id does not fit its mode")),
    }
}
