//! Decides what a committed version lets a request do.

use curlew_protocol::link::{Call, CallMode};
use curlew_state::Version;
use curlew_types::{Arguments, Auth, CallError, CallId, Cursor, ProcedureKind, RoomAddress, SystemCode};

use crate::call::check_call;

/// Larger arguments are not validated on the router's thread, which all callers share.
const MAX_ROUTER_ARGUMENT_BYTES: usize = 4096;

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
    if let Some(refusal) = refuse_unknown_epoch(version, after) {
        return refusal;
    }
    let end = version.cursor();
    let after = after.filter(|after| after.epoch == end.epoch);
    let has_applied = after.is_some_and(|after| after.position <= end.position);
    match after {
        // Its branch may start after this version.
        Some(after) if has_applied && !passed_barrier && version.excludes_cursor(after) => Route::Wait(None),
        _ if has_applied => Route::Read,
        _ if !passed_barrier => Route::Wait(after),
        Some(after) if after.branch == end.branch || version.read_ended_branches().is_plain_cursor(after) => {
            let message = format!("the cursor {after} is past the last record, {}", end.position.seq);
            Route::Refuse(CallError::system(SystemCode::MalformedRequest, message))
        }
        // As with another epoch, the position of another branch is not comparable.
        _ => Route::Read,
    }
}

/// A caller that has seen an epoch which `version` has not retired may have seen writes that it lacks.
fn refuse_unknown_epoch(version: &Version, after: Option<Cursor>) -> Option<Route> {
    let after = after.filter(|after| after.epoch != version.epoch())?;
    version.get_lineage().check_epoch(after.epoch).err().map(Route::Refuse)
}

/// As [`choose_read_route`], for a read that names something in the catalog. A name, an argument or a role that this
/// node would refuse may come from a deploy that it has not applied, so only a barrier decides.
fn choose_named_read_route(
    version: &Version,
    after: Option<Cursor>,
    is_accepted: impl FnOnce() -> bool,
    passed_barrier: bool,
) -> Route {
    refuse_unknown_epoch(version, after).unwrap_or_else(|| {
        choose_read_route(version, after.filter(|_| passed_barrier || is_accepted()), passed_barrier)
    })
}

pub(crate) fn choose_call_route(version: &Version, call: &Call, passed_barrier: bool) -> Route {
    let is_query = || has_query(version, &call.name);
    let is_accepted = || is_query_accepted(version, &call.auth, &call.name, &call.arguments);
    let route = match &call.mode {
        CallMode::Query { after } => choose_named_read_route(version, *after, is_accepted, passed_barrier),
        CallMode::Any { call_id, after, .. } if call.refusal.is_none() && is_query() => {
            // The name may have been a mutation's when this key was first used.
            let has_outcome = || version.get_outcome(call.auth.subject.as_deref(), call_id).is_some();
            let is_retry = matches!(call_id, CallId::Key(_)) && has_outcome();
            if is_retry {
                refuse_unknown_epoch(version, *after).unwrap_or(Route::Mutate)
            } else {
                choose_named_read_route(version, *after, is_accepted, passed_barrier)
            }
        }
        CallMode::Any { after, .. } => refuse_unknown_epoch(version, *after).unwrap_or(Route::Mutate),
        CallMode::Session { .. } => Route::Mutate,
    };
    refuse_revoked_read(version, &call.auth, route)
}

pub(crate) fn choose_join_route(
    version: &Version,
    auth: &Auth,
    rooms: &[RoomAddress],
    query: Option<(&str, &Arguments)>,
    after: Option<Cursor>,
    passed_barrier: bool,
) -> Route {
    let is_room_accepted = |address: &RoomAddress| {
        version
            .catalog()
            .parse_room_address(address)
            .is_ok_and(|(room, _)| room.access.check(auth, address).is_ok())
    };
    let is_accepted = || {
        query.is_none_or(|(name, arguments)| is_query_accepted(version, auth, name, arguments))
            && rooms.iter().all(is_room_accepted)
    };
    // A resume has no query, and its gateway answers a cursor past the last record with a gap notice.
    let after = after.filter(|_| query.is_some() || !passed_barrier);
    refuse_revoked_read(version, auth, choose_named_read_route(version, after, is_accepted, passed_barrier))
}

/// Returns whether the query `name` is known to pass the checks that need no application code.
fn is_query_accepted(version: &Version, auth: &Auth, name: &str, arguments: &Arguments) -> bool {
    arguments.payload.0.len() <= MAX_ROUTER_ARGUMENT_BYTES
        && check_call(version.catalog(), ProcedureKind::Query, auth, name, arguments).is_ok()
}

fn has_query(version: &Version, name: &str) -> bool {
    version.catalog().get_procedure(name).is_some_and(|found| found.kind == ProcedureKind::Query)
}

/// A read is checked on the version that it reads.
fn refuse_revoked_read(version: &Version, auth: &Auth, route: Route) -> Route {
    match route {
        Route::Read => version.check_revocation(auth).map_or_else(Route::Refuse, |()| route),
        _ => route,
    }
}
