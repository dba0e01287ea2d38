//! Decides what a committed version lets a request do.

use curlew_protocol::link::{Call, CallMode};
use curlew_state::Version;
use curlew_types::{CallError, CallId, Cursor, ProcedureKind};

pub(crate) enum Route {
    /// Answer it from the version.
    Read,
    /// Wait for a read barrier, or until the node has applied the cursor.
    Wait(Option<Cursor>),
    /// Only the leader's executor can answer it.
    Mutate,
    Refuse(CallError),
}

/// `passed_barrier` says whether `version` holds everything that committed before the request arrived.
pub(crate) fn choose_read_route(version: &Version, after: Option<Cursor>, passed_barrier: bool) -> Route {
    let end = version.cursor();
    let after = after.filter(|after| after.epoch == end.epoch);
    let has_applied = after.is_some_and(|after| after.position <= end.position);
    if passed_barrier || has_applied { Route::Read } else { Route::Wait(after) }
}

pub(crate) fn choose_call_route(version: &Version, call: &Call, passed_barrier: bool) -> Route {
    let is_query = || {
        version.catalog().get_procedure(&call.name).is_some_and(|found| found.kind == ProcedureKind::Query)
    };
    let route = match &call.mode {
        // A procedure that this node does not know may come from a deploy that it has not applied.
        CallMode::Query { after } => choose_read_route(version, after.filter(|_| is_query()), passed_barrier),
        CallMode::Any { call_id, after, .. } if call.refusal.is_none() && is_query() => {
            // The name may have been a mutation's when this key was first used.
            let has_outcome = || version.get_outcome(call.auth.subject.as_deref(), call_id).is_some();
            let is_retry = matches!(call_id, CallId::Key(_)) && has_outcome();
            if is_retry { Route::Mutate } else { choose_read_route(version, *after, passed_barrier) }
        }
        CallMode::Any { .. } | CallMode::Session { .. } => Route::Mutate,
    };
    match route {
        // A read is checked on the version that it reads.
        Route::Read => version.check_revocation(&call.auth).map_or_else(Route::Refuse, |()| route),
        _ => route,
    }
}
