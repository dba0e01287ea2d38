//! Changes of a connection's rooms: joins, resumes, leaves and access checks after a token refresh.
//!
//! A connection runs one operation at a time. While a node authorizes it, the stream is *held* at a
//! position that the authorized version cannot precede. A join then lets the stream run up to that
//! version and sends `joined` exactly there, so that one cursor stays valid for all of the rooms.
//!
//! A resume or a token refresh has rooms of any number of joins, whose rules together may exceed the time limit
//! of one request. It is therefore authorized in parts, and counts as authorized on the first part's version.

use std::sync::Arc;

use curlew_protocol::frame::ServerFrame;
use curlew_protocol::link::{Authorization, LinkRequest, RequestId};
use curlew_types::limits::MAX_REQUEST_BYTES;
use curlew_types::{
    Arguments, CallError, Cursor, EndedBranches, GapReason, Payload, Position, RoomAddress, Seq, SystemCode,
};

use super::connection::{Connection, Phase};
use super::operation_queue::{Operation, OperationKind, RunningOperation};
use super::output::{ConnectionId, DisconnectReason};
use super::requests::{Requester, measure_rooms};
use super::rooms::{RoomKey, measure_membership};
use super::schedule::Priority;
use super::shard::ShardState;
use super::{closing, heartbeats, listeners, outbox};
use crate::input_pool::Reservation;
use crate::rate_limits::Caller;
use crate::validation::{create_malformed_error, validate_room_count};
use crate::wire::Format;

/// The size of a connection's waiting operations past which it gets no more.
const MAX_QUEUED_BYTES: usize = MAX_REQUEST_BYTES;
/// The rooms in a part, until a part exceeds its time limit. Each such part divides the count by the divisor.
const INITIAL_PART_ROOM_COUNT: usize = 256;
const PART_ROOM_COUNT_DIVISOR: usize = 4;

pub(super) fn enqueue_operation(shard: &mut ShardState, id: ConnectionId, mut operation: Operation) {
    // Clients do not count the operations that have no id against their limit of requests.
    let has_id = matches!(operation.kind, OperationKind::Join { .. } | OperationKind::Resume { .. });
    let admission = if has_id { shard.admit_request(id) } else { Ok(()) };
    operation.rooms.sort_unstable();
    operation.rooms.dedup();
    operation.rooms.shrink_to_fit();
    let connection = &mut shard.connections[id];
    let queue = connection.operations.get_or_insert_default();
    let (waiting_bytes, is_idle) = (queue.waiting_bytes + operation.measure(), queue.running.is_none());
    let identify_caller = || Caller::identify(&connection.identity.auth, connection.address);
    let admission = admission.and_then(|()| {
        let has_capacity = queue.waiting_bytes <= MAX_QUEUED_BYTES
            && shard.input_pool.resize(&mut queue.reservation, waiting_bytes, identify_caller);
        let message = "too many joins are in progress; retry";
        has_capacity.then_some(()).ok_or_else(|| CallError::system(SystemCode::Overloaded, message))
    });
    match admission {
        Ok(()) => {
            queue.waiting_bytes = waiting_bytes;
            // A recheck precedes the waiting joins, each of which would advance the stream of unchecked rooms.
            let index = if operation.kind.is_recheck() {
                queue.waiting.partition_point(|waiting| waiting.kind.is_recheck())
            } else {
                queue.waiting.len()
            };
            queue.waiting.insert(index, operation);
        }
        Err(error) => refuse_operation(shard, id, &operation.kind, error),
    }
    // A frame advances neither a running operation nor a refused membership, and no rate limit counts `leave`.
    if is_idle {
        run_operations(shard, id);
    }
}

/// Finishes and starts the operations of connection `id` until one must wait.
pub(super) fn advance_operations(shard: &mut ShardState, id: ConnectionId) {
    listeners::end_refused_memberships(shard, id);
    listeners::end_revoked_stream(shard, id);
    run_operations(shard, id);
}

fn run_operations(shard: &mut ShardState, id: ConnectionId) {
    while let Some(connection) = shard.connections.get_mut(id)
        && connection.phase == Phase::Open
        && connection.suspension.is_none()
        && let Some(queue) = &mut connection.operations
    {
        if queue.running.is_some() {
            let is_finished = try_finish_operation(shard, id);
            listeners::continue_stream(shard, id, Priority::Urgent);
            if !is_finished {
                return;
            }
        } else if let Some(operation) = queue.waiting.pop_front() {
            queue.waiting_bytes -= operation.measure();
            queue.reservation.shrink_to(queue.waiting_bytes);
            start_operation(shard, id, operation);
        } else {
            connection.operations = None;
            connection.shrink_room_reservation();
            listeners::continue_stream(shard, id, Priority::Urgent);
            closing::close_if_drained(shard, id);
        }
    }
}

fn start_operation(shard: &mut ShardState, id: ConnectionId, Operation { mut kind, mut rooms }: Operation) {
    let frontier =
        shard.stream.get_frontier().expect("a connection is open only while the shard has a stream");
    let connection = &shard.connections[id];
    let listener = &connection.listener;
    let room_count = listener.get_room_count();
    let (query, after) = match &mut kind {
        OperationKind::Join { query, after, .. } => (query.take(), *after),
        OperationKind::Resume { cursor, .. } if room_count == 0 => (None, Some(*cursor)),
        OperationKind::Resume { .. } => {
            let message = "resume is allowed only while the connection is in no room";
            return refuse_operation(shard, id, &kind, create_malformed_error(message));
        }
        OperationKind::Leave => {
            let keys = rooms.iter().filter_map(|address| shard.rooms.find(address));
            let keys: Vec<_> = keys.filter(|&key| listener.is_in(key)).collect();
            return closing::leave_rooms(shard, id, &keys);
        }
        OperationKind::Recheck { .. } => {
            rooms = listener.iterate_rooms().map(|key| shard.rooms.get_address(key)).collect();
            (None, None)
        }
    };
    let is_new = |address: &&RoomAddress| shard.rooms.find(address).is_none_or(|key| !listener.is_in(key));
    let new_rooms: Vec<_> = rooms.iter().filter(is_new).collect();
    if let Err(error) = validate_room_count(room_count + new_rooms.len()) {
        return refuse_operation(shard, id, &kind, error);
    }

    // A refused operation must not queue a subscription behind the backlog that refuses it.
    let query_bytes = query.as_ref().map_or(0, |(_, arguments)| arguments.payload.0.len());
    let used_bytes = shard.get_pending_bytes() + query_bytes + measure_rooms(&rooms);
    let check_share =
        |()| shard.call_shares.check_share(&connection.identity.auth, used_bytes, shard.queue_limit_bytes);
    if let Err(error) = shard.check_request_capacity().and_then(check_share)
        && !kind.is_recheck()
    {
        return refuse_operation(shard, id, &kind, error);
    }
    let room_bytes = listener.get_size_bytes() + new_rooms.into_iter().map(measure_membership).sum::<usize>();
    let connection = &mut shard.connections[id];
    let identify_caller = || Caller::identify(&connection.identity.auth, connection.address);
    if !kind.is_recheck()
        && !shard.room_pool.resize(&mut connection.room_reservation, room_bytes, identify_caller)
    {
        let message = "the caller's rooms exceed its share of the gateway's memory; leave some, or retry";
        return refuse_operation(shard, id, &kind, CallError::system(SystemCode::Overloaded, message));
    }

    // The version includes the hold: through `after`, or through the barrier that its absence or another epoch causes.
    let start = if let OperationKind::Recheck { since, .. } = kind { since } else { frontier.position };
    let hold = connection.listener.position.max(start);
    let after = after.map(|after| Cursor { position: after.position.max(hold), ..after });
    let auth = connection.identity.auth.clone();
    let (mut keys, mut new_keys) = (Vec::with_capacity(rooms.len()), Vec::new());
    for address in &rooms {
        let (key, is_new) = shard.rooms.retain(address);
        keys.push(key);
        new_keys.extend(is_new.then_some(key));
    }
    if !new_keys.is_empty() {
        shard.subscribe(new_keys);
    }
    let is_join = matches!(kind, OperationKind::Join { .. });
    let part_room_count = if is_join { keys.len() } else { keys.len().min(INITIAL_PART_ROOM_COUNT) };
    shard.connections[id].operations.get_or_insert_default().running = Some(RunningOperation {
        kind,
        rooms: keys,
        hold,
        auth,
        after,
        request_id: None,
        checked_room_count: 0,
        part_room_count,
        authorization: None,
        result_reservation: Reservation::default(),
    });
    request_authorization(shard, id, query);
}

/// Asks the node to authorize the next part of the running operation.
fn request_authorization(shard: &mut ShardState, id: ConnectionId, query: Option<(Arc<str>, Arguments)>) {
    let Some(running) = shard.connections[id].get_running_operation() else { return };
    let request_id = *running.request_id.insert(shard.requests.allocate_id());
    let keys = &running.rooms[running.checked_room_count..][..running.part_room_count];
    let rooms = keys.iter().map(|&key| shard.rooms.get_address(key)).collect();
    let (auth, after) = (running.auth.clone(), running.after);
    let resumed_from =
        if let OperationKind::Resume { cursor, .. } = running.kind { Some(cursor) } else { None };
    let request = LinkRequest::Authorize { id: request_id, auth, rooms, query, after, resumed_from };
    if let Err(error) = shard.submit_request(request_id, request, Requester::Operation(id)) {
        fail_running_operation(shard, id, error);
    }
}

/// Handles the answer to request `request_id` of connection `id`, unless its operation was cancelled.
pub(super) fn handle_authorization(
    shard: &mut ShardState,
    id: ConnectionId,
    request_id: RequestId,
    result: Result<Authorization, CallError>,
) {
    let running = shard.connections.get_mut(id).and_then(Connection::get_running_operation);
    let Some(running) = running.filter(|running| running.request_id == Some(request_id)) else { return };
    match result {
        Ok(part) => handle_authorized_part(shard, id, part),
        Err(error)
            if error.system_code() == Some(SystemCode::TimeLimitExceeded)
                && running.part_room_count > 1
                && !matches!(running.kind, OperationKind::Join { .. }) =>
        {
            running.part_room_count = running.part_room_count.div_ceil(PART_ROOM_COUNT_DIVISOR);
            request_authorization(shard, id, None);
        }
        Err(error) => fail_running_operation(shard, id, error),
    }
    advance_operations(shard, id);
    if !reserve_query_result(shard, id) {
        let message = "too many results of joins await their listeners; retry";
        fail_running_operation(shard, id, CallError::system(SystemCode::Overloaded, message));
        advance_operations(shard, id);
    }
}

/// Returns whether the input pool covers the result, if any, that the running join of connection `id` keeps.
fn reserve_query_result(shard: &mut ShardState, id: ConnectionId) -> bool {
    let Connection { operations, identity, address, .. } = &mut shard.connections[id];
    let Some(running) = operations.as_mut().and_then(|queue| queue.running.as_mut()) else { return true };
    let Some(Authorization { query_result: Some(Ok(result)), .. }) = &running.authorization else {
        return true;
    };
    let identify_caller = || Caller::identify(&identity.auth, *address);
    shard.input_pool.resize(&mut running.result_reservation, result.0.len(), identify_caller)
}

fn handle_authorized_part(shard: &mut ShardState, id: ConnectionId, part: Authorization) {
    let is_event_stream = shard.connections[id].format == Format::EventStream;
    let Some(running) = shard.connections[id].get_running_operation() else { return };
    let version @ Cursor { epoch, position, .. } = part.cursor;
    running.add_part(part);
    let is_complete = running.part_room_count == 0;
    if is_complete && let Some(error) = running.find_error(is_event_stream).cloned() {
        return fail_running_operation(shard, id, error);
    }
    if shard.stream.get_frontier().is_none_or(|frontier| frontier.epoch != epoch) || position < running.hold {
        // The node is in another history, and the restart of its stream has yet to arrive.
        return closing::disconnect(shard, id, DisconnectReason::EpochChanged);
    }
    shard.grants.record_version(position);
    running.request_id = None;
    if running.must_reach_hold() {
        running.hold = Position::end_of(running.hold.seq);
    }
    if matches!(running.kind, OperationKind::Join { .. }) {
        running.hold = position;
    }
    heartbeats::observe_branch(shard, version);
    if !is_complete {
        request_authorization(shard, id, None);
    }
}

/// Finishes the running operation, unless it must wait for the node or for the stream.
fn try_finish_operation(shard: &mut ShardState, id: ConnectionId) -> bool {
    let Some(limit) = shard.get_stream_limit(id) else { return false };
    let Connection { listener, operations, outbox, .. } = &mut shard.connections[id];
    let running = operations.as_ref().and_then(|queue| queue.running.as_ref());
    let Some(running) = running.filter(|running| running.request_id.is_none()) else { return false };
    if running.must_reach_hold() && listener.get_room_count() > 0 {
        listener.skip_to(limit.position);
        if listener.position < running.hold {
            if limit.position < running.hold {
                shard.stream.add_position_waiter(running.hold, id);
            }
            return false;
        }
    }
    if !running.rooms.iter().all(|&key| shard.rooms.is_confirmed(key)) {
        shard.stream.add_position_waiter(Position::end_of(Seq(0)), id);
        return false;
    }
    if let Some(Authorization { query_result: Some(Ok(result)), .. }) = &running.authorization
        && !shard.output_pool.request_capacity(shard.now, id, outbox.len(), result.0.len())
    {
        return false;
    }
    let last_version = running.after.expect("the operation is authorized");
    if running.kind.is_recheck()
        && running.must_reach_hold()
        && running.hold < last_version.position
        && listener.get_room_count() > 0
    {
        extend_recheck(shard, id, last_version.position);
        return try_finish_operation(shard, id);
    }
    // A client discards the events of an open record when it leaves their room.
    if running.kind.is_recheck() && running.must_reach_hold() && shard.connections[id].has_open_record {
        heartbeats::send_heartbeat(shard, id);
    }

    let running = shard.connections[id].take_running_operation().expect("the operation was just accessed");
    let Authorization {
        cursor: version,
        ended_branches,
        mut refused,
        late_grants,
        has_dependencies,
        query_result,
    } = running.authorization.expect("the operation is authorized");
    let mut refused_keys: Vec<_> =
        refused.iter().filter_map(|(address, _)| shard.rooms.find(address)).collect();
    refused_keys.sort_unstable();
    if running.kind.is_recheck() {
        // A room whose access was withdrawn meanwhile has had its notice.
        let listener = &shard.connections[id].listener;
        refused.retain(|(address, _)| shard.rooms.find(address).is_some_and(|key| listener.is_in(key)));
    }
    closing::leave_rooms(shard, id, &refused_keys);
    // A resume gets no events of a refused room, since any caller could claim a cursor at which the rule allowed it.
    if let OperationKind::Resume { cursor, .. } = running.kind
        && (cursor.epoch, cursor.position) != (last_version.epoch, last_version.position)
    {
        let rooms = refused.iter().map(|(address, _)| address.clone()).collect();
        outbox::send_withdrawal_gap(shard, id, rooms, last_version.position.seq);
    }
    outbox::send_left_frames(shard, id, refused);
    let allowed_keys: Vec<_> =
        running.rooms.iter().copied().filter(|key| refused_keys.binary_search(key).is_err()).collect();
    match running.kind {
        OperationKind::Join { id: frame_id, .. } => {
            enter_rooms(shard, id, frame_id, &allowed_keys, version, query_result.and_then(Result::ok));
        }
        OperationKind::Resume { id: frame_id, cursor } => {
            let start = validate_resume_cursor(shard, id, &allowed_keys, cursor, version, &ended_branches);
            enter_rooms(shard, id, frame_id, &allowed_keys, start, None);
            skip_events_before_grants(shard, id, late_grants);
        }
        OperationKind::Recheck { .. } => confirm_authentication(shard, id),
        OperationKind::Leave => unreachable!("a leave finishes when it starts"),
    }
    let Connection { listener, identity, .. } = &shard.connections[id];
    let caller = identity.auth.get_caller();
    for membership in allowed_keys.iter().filter_map(|&key| listener.find_membership(key)) {
        shard.grants.record_authorization(id, membership, caller, version.position, has_dependencies);
    }
    shard.request_permits(id, &allowed_keys);
    running.rooms.into_iter().for_each(|key| shard.rooms.release(key));
    true
}

/// Lets the running recheck of connection `id`, whose listener is at its hold, continue through `end`, where the
/// last room was refused. A record after the hold may be the cause, so checks decide on those rooms' events.
fn extend_recheck(shard: &mut ShardState, id: ConnectionId, end: Position) {
    let Connection { listener, operations, identity, .. } = &mut shard.connections[id];
    let caller = identity.auth.get_caller();
    let Some(running) = operations.as_mut().and_then(|queue| queue.running.as_mut()) else { return };
    let Some(Authorization { cursor, refused, has_dependencies, .. }) = &running.authorization else {
        return;
    };
    for membership in running.rooms.iter().filter_map(|&key| listener.find_membership(key)) {
        shard.grants.record_authorization(id, membership, caller, cursor.position, *has_dependencies);
    }
    let refused_keys = refused.iter().filter_map(|(address, _)| shard.rooms.find(address));
    for membership in refused_keys.filter_map(|key| listener.find_membership(key)) {
        shard.grants.restart_check(id, membership, caller, running.hold);
    }
    running.hold = end;
    let keys = running.rooms.clone();
    shard.request_permits(id, &keys);
}

/// Returns where a resume from `cursor` starts. If this history never issued it, that is `version`,
/// and the gap notice precedes `joined`: a client that stored the new cursor has seen the notice.
fn validate_resume_cursor(
    shard: &mut ShardState,
    id: ConnectionId,
    keys: &[RoomKey],
    cursor: Cursor,
    version: Cursor,
    ended_branches: &EndedBranches,
) -> Cursor {
    let reason = if cursor.epoch != version.epoch {
        GapReason::EpochChanged
    } else if cursor.position > version.position || ended_branches.excludes_cursor(version.branch, cursor) {
        GapReason::UnknownCursor
    } else {
        return cursor;
    };
    if !keys.is_empty() {
        let rooms = keys.iter().map(|&key| shard.rooms.get_address(key)).collect();
        outbox::send_frame(shard, id, &ServerFrame::Gap { rooms, reason, seq: version.position.seq });
    }
    version
}

/// Sends `joined`, and adds rooms `keys` to the connection's stream from `start` on.
fn enter_rooms(
    shard: &mut ShardState,
    id: ConnectionId,
    frame_id: u64,
    keys: &[RoomKey],
    start: Cursor,
    result: Option<Payload>,
) {
    outbox::send_joined(shard, id, frame_id, start, result);
    // No history page is awaited here: the listener has reached its hold, or is in no room.
    let listener = &mut shard.connections[id].listener;
    listener.position = start.position;
    let (mut gap_rooms, mut last_gap) = (Vec::new(), None);
    for &key in keys {
        if !listener.is_in(key) {
            shard.rooms.add_member(id, listener, key);
        }
        // A member has had the notice, but ahead of this join's result, which it also concerns.
        if let Some((through, reason)) = shard.rooms.get_gap_after(key, start.position) {
            gap_rooms.push(key);
            last_gap =
                last_gap.filter(|&(last_through, _)| last_through > through).or(Some((through, reason)));
        }
    }
    shard.rooms.park_memberships(listener);
    if let Some((through, reason)) = last_gap {
        outbox::send_gap(shard, id, &gap_rooms, through, reason);
    }
}

/// Gives connection `id`, which has just resumed, a gap notice in place of each room's events through its record.
fn skip_events_before_grants(shard: &mut ShardState, id: ConnectionId, mut grants: Vec<(RoomAddress, Seq)>) {
    grants.sort_by_key(|(_, seq)| *seq);
    for grants in grants.chunk_by(|left, right| left.1 == right.1) {
        let (keys, seq) =
            (Vec::from_iter(grants.iter().filter_map(|(room, _)| shard.rooms.find(room))), grants[0].1);
        outbox::send_gap(shard, id, &keys, seq, GapReason::HistoryExpired);
        shard.connections[id].listener.hide_events(&keys, Position::end_of(seq));
    }
}

fn confirm_authentication(shard: &mut ShardState, id: ConnectionId) {
    let token_expires_ms = shard.connections[id].identity.expires_ms;
    outbox::send_frame(shard, id, &ServerFrame::Authenticated { token_expires_ms });
}

/// Stops the running operation of connection `id`, whose token has expired. A recheck starts again under the
/// next token, and the client repeats a join or a resume.
pub(super) fn interrupt_operation(shard: &mut ShardState, id: ConnectionId) {
    let Some(queue) = &mut shard.connections[id].operations else { return };
    if let Some(running) = queue.running.take_if(|running| running.kind.is_recheck()) {
        running.rooms.into_iter().for_each(|key| shard.rooms.release(key));
        let operation = Operation { kind: running.kind, rooms: Vec::new() };
        queue.waiting_bytes += operation.measure();
        queue.waiting.push_front(operation);
    }
    let message = "the token expired before the join finished; retry";
    fail_running_operation(shard, id, CallError::system(SystemCode::Unavailable, message));
}

fn fail_running_operation(shard: &mut ShardState, id: ConnectionId, error: CallError) {
    if let Some(running) = shard.connections[id].take_running_operation() {
        running.rooms.into_iter().for_each(|key| shard.rooms.release(key));
        refuse_operation(shard, id, &running.kind, error);
    }
}

fn refuse_operation(shard: &mut ShardState, id: ConnectionId, kind: &OperationKind, error: CallError) {
    let is_event_stream = shard.connections[id].format == Format::EventStream;
    let is_temporary = error.is_temporary();
    match *kind {
        // The worker was abandoned without a verdict, and a reply would make the client drop every room.
        OperationKind::Resume { .. } if error.system_code() == Some(SystemCode::TimeLimitExceeded) => {
            closing::disconnect(shard, id, DisconnectReason::Overloaded);
        }
        OperationKind::Join { id: frame_id, .. } | OperationKind::Resume { id: frame_id, .. }
            if !is_event_stream =>
        {
            outbox::send_reply(shard, id, frame_id, Err(error), None);
        }
        _ if is_event_stream && !is_temporary => closing::refuse_http_stream(shard, id, error),
        _ => closing::close_after_refusal(shard, id, error),
    }
}
