//! Changes of a connection's rooms: joins, resumes, leaves and access checks after a token refresh.
//!
//! A connection runs one operation at a time. While a node authorizes it, the stream is *held* at a
//! position that the authorized version cannot precede. A join then lets the stream run up to that
//! version and sends `joined` exactly there, so that one cursor stays valid for all of the rooms.
//!
//! A resume or a token refresh has rooms of any number of joins, whose rules together may exceed the time limit
//! of one request. It is therefore authorized in parts, and counts as authorized on the first part's version.

use std::collections::VecDeque;
use std::sync::Arc;

use curlew_protocol::frame::ServerFrame;
use curlew_protocol::link::{Authorization, LinkRequest, RequestId};
use curlew_types::limits::MAX_REQUEST_BYTES;
use curlew_types::{
    Arguments, Auth, CallError, Cursor, EndedBranches, GapReason, Payload, Position, RoomAddress, Seq,
    SystemCode,
};

use tungstenite::protocol::frame::coding::CloseCode;

use super::connection::{Connection, Phase};
use super::history::HistoryState;
use super::output::DisconnectReason;
use super::requests::{Requester, measure_rooms};
use super::rooms::{RoomKey, measure_membership};
use super::schedule::Priority;
use super::{ConnectionId, Core};
use crate::input_pool::Reservation;
use crate::rate_limits::Caller;
use crate::validation::{create_malformed_error, validate_room_count};
use crate::wire::Format;

/// The size of a connection's waiting operations past which it gets no more.
const MAX_QUEUED_BYTES: usize = MAX_REQUEST_BYTES;
/// The rooms in a part, until a part exceeds its time limit. Each such part divides the count by the divisor.
const INITIAL_PART_ROOM_COUNT: usize = 256;
const PART_ROOM_COUNT_DIVISOR: usize = 4;

pub(super) enum OperationKind {
    Join {
        id: u64,
        query: Option<(Arc<str>, Arguments)>,
        after: Option<Cursor>,
    },
    Resume {
        id: u64,
        cursor: Cursor,
    },
    Leave,
    /// Checks the connection's rooms under its new identity, whose token arrived when the frontier was at `since`.
    Recheck {
        since: Position,
        /// A version with every record that had committed by then. The frontier may have lacked some.
        replaced_token_end: Position,
    },
}

impl OperationKind {
    fn is_recheck(&self) -> bool {
        matches!(self, Self::Recheck { .. })
    }
}

pub(super) struct Operation {
    pub kind: OperationKind,
    pub rooms: Vec<RoomAddress>,
}

impl Operation {
    fn measure(&self) -> usize {
        let query_bytes = match &self.kind {
            OperationKind::Join { query: Some((_, arguments)), .. } => arguments.payload.0.len(),
            _ => 0,
        };
        size_of::<Self>() + query_bytes + measure_rooms(&self.rooms)
    }
}

struct RunningOperation {
    kind: OperationKind,
    /// The operation holds a reference to each.
    rooms: Vec<RoomKey>,
    /// The stream does not pass this position.
    hold: Position,
    auth: Arc<Auth>,
    /// The cursor that the next part's version must include.
    after: Option<Cursor>,
    /// The only request whose answer applies to this operation, or `None` once every room has its verdict.
    request_id: Option<RequestId>,
    /// The length of the prefix of `rooms` that `authorization` covers.
    checked_room_count: usize,
    /// The rooms in the awaited part.
    part_room_count: usize,
    authorization: Option<Authorization>,
    /// The share of the input pool that the query's result holds while the join waits for the stream.
    result_reservation: Reservation,
}

impl RunningOperation {
    /// Adds the authorization of the awaited part.
    fn add_part(&mut self, part: Authorization) {
        self.checked_room_count += self.part_room_count;
        self.part_room_count = self.part_room_count.min(self.rooms.len() - self.checked_room_count);
        self.after = Some(part.cursor);
        if let Some(authorization) = &mut self.authorization {
            authorization.refused.extend(part.refused);
            authorization.has_dependencies |= part.has_dependencies;
        } else {
            self.authorization = Some(part);
        }
    }

    /// Returns whether it finishes only once the listener has its events through the hold. Those of a room that
    /// a new token loses were permitted by the old one.
    fn must_reach_hold(&self) -> bool {
        let has_refusal =
            self.authorization.as_ref().is_some_and(|authorization| !authorization.refused.is_empty());
        matches!(self.kind, OperationKind::Join { .. }) || (self.kind.is_recheck() && has_refusal)
    }

    /// Returns the error with which its complete authorization fails it, if there is one.
    fn find_error(&self, is_event_stream: bool) -> Option<&CallError> {
        let Authorization { refused, query_result, .. } = self.authorization.as_ref()?;
        let is_join = matches!(self.kind, OperationKind::Join { .. });
        // `EventSource` resumes with its first URL, which still names the rooms that it has left.
        let is_all_refused = refused.len() == self.rooms.len();
        let fails_operation = |error: &&CallError| {
            let is_unknown = error.system_code() == Some(SystemCode::UnknownRoom);
            is_join || (is_event_stream && (is_all_refused || is_unknown))
        };
        let room_error = refused.iter().map(|(_, error)| error).find(fails_operation);
        room_error.or(query_result.as_ref().and_then(|result| result.as_ref().err()))
    }
}

/// A connection's unfinished operations.
#[derive(Default)]
pub(super) struct OperationQueue {
    running: Option<RunningOperation>,
    waiting: VecDeque<Operation>,
    waiting_bytes: usize,
    /// The share of the input pool that `waiting` holds.
    reservation: Reservation,
}

impl Connection {
    pub fn get_hold(&self) -> Option<Position> {
        match self.operations.as_ref().and_then(|queue| queue.running.as_ref()) {
            Some(running) => Some(running.hold),
            // The recheck that follows the refresh continues this hold.
            None => (self.suspension.as_ref().map(|suspension| suspension.since))
                .or_else(|| self.get_refresh().map(|(_, since)| since))
                .map(|since| since.max(self.listener.position)),
        }
    }

    /// Returns the frontier at its earliest token refresh whose recheck has not finished.
    pub fn get_recheck_start(&self) -> Option<Position> {
        let queue = self.operations.as_ref()?;
        // A waiting recheck precedes the other waiting operations.
        let kinds = [
            queue.running.as_ref().map(|running| &running.kind),
            queue.waiting.front().map(|next| &next.kind),
        ];
        kinds.into_iter().find_map(|kind| match kind? {
            OperationKind::Recheck { since, .. } => Some(*since),
            _ => None,
        })
    }

    /// Returns a version with every record from before its token refreshes whose rechecks have not finished.
    pub fn get_replaced_token_end(&self) -> Option<Position> {
        let queue = self.operations.as_ref()?;
        let waiting_kinds = queue.waiting.iter().map(|next| &next.kind).take_while(|kind| kind.is_recheck());
        let get_end = |kind: &OperationKind| match kind {
            OperationKind::Recheck { replaced_token_end, .. } => Some(*replaced_token_end),
            _ => None,
        };
        queue.running.iter().map(|running| &running.kind).chain(waiting_kinds).filter_map(get_end).max()
    }

    pub fn get_operation_count(&self) -> usize {
        self.operations.as_ref().map_or(0, |queue| queue.waiting.len() + usize::from(queue.running.is_some()))
    }

    /// Releases the room pool's bytes for rooms that it is not in, unless an operation may still enter them.
    fn shrink_room_reservation(&mut self) {
        if self.operations.is_none() {
            self.room_reservation.shrink_to(self.listener.get_size_bytes());
        }
    }

    fn get_running_operation(&mut self) -> Option<&mut RunningOperation> {
        self.operations.as_mut()?.running.as_mut()
    }

    fn take_running_operation(&mut self) -> Option<RunningOperation> {
        self.operations.as_mut()?.running.take()
    }
}

impl Core {
    pub(super) fn enqueue_operation(&mut self, id: ConnectionId, mut operation: Operation) {
        // Clients do not count the operations that have no id against their limit of requests.
        let has_id = matches!(operation.kind, OperationKind::Join { .. } | OperationKind::Resume { .. });
        let admission = if has_id { self.admit_request(id) } else { Ok(()) };
        operation.rooms.sort_unstable();
        operation.rooms.dedup();
        operation.rooms.shrink_to_fit();
        let connection = &mut self.connections[id];
        let queue = connection.operations.get_or_insert_default();
        let (waiting_bytes, is_idle) = (queue.waiting_bytes + operation.measure(), queue.running.is_none());
        let identify_caller = || Caller::identify(&connection.identity.auth, connection.address);
        let admission = admission.and_then(|()| {
            let has_capacity = queue.waiting_bytes <= MAX_QUEUED_BYTES
                && self.input_pool.resize(&mut queue.reservation, waiting_bytes, identify_caller);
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
            Err(error) => self.refuse_operation(id, &operation.kind, error),
        }
        // A frame advances neither a running operation nor a refused membership, and no rate limit counts `leave`.
        if is_idle {
            self.run_operations(id);
        }
    }

    /// Finishes and starts the operations of connection `id` until one must wait.
    pub(super) fn advance_operations(&mut self, id: ConnectionId) {
        self.end_refused_memberships(id);
        self.run_operations(id);
    }

    fn run_operations(&mut self, id: ConnectionId) {
        while let Some(connection) = self.connections.get_mut(id)
            && connection.phase == Phase::Open
            && connection.suspension.is_none()
            && let Some(queue) = &mut connection.operations
        {
            if queue.running.is_some() {
                let is_finished = self.try_finish_operation(id);
                self.continue_stream(id, Priority::Urgent);
                if !is_finished {
                    return;
                }
            } else if let Some(operation) = queue.waiting.pop_front() {
                queue.waiting_bytes -= operation.measure();
                queue.reservation.shrink_to(queue.waiting_bytes);
                self.start_operation(id, operation);
            } else {
                connection.operations = None;
                connection.shrink_room_reservation();
                self.continue_stream(id, Priority::Urgent);
                self.close_if_drained(id);
            }
        }
    }

    fn start_operation(&mut self, id: ConnectionId, Operation { mut kind, mut rooms }: Operation) {
        let frontier = self.frontier.expect("a connection is open only while the shard has a stream");
        let connection = &self.connections[id];
        let listener = &connection.listener;
        let room_count = listener.get_room_count();
        let (query, after) = match &mut kind {
            OperationKind::Join { query, after, .. } => (query.take(), *after),
            OperationKind::Resume { cursor, .. } if room_count == 0 => (None, Some(*cursor)),
            OperationKind::Resume { .. } => {
                let message = "resume is allowed only while the connection is in no room";
                return self.refuse_operation(id, &kind, create_malformed_error(message));
            }
            OperationKind::Leave => {
                let keys = rooms.iter().filter_map(|address| self.rooms.find(address));
                let keys: Vec<_> = keys.filter(|&key| listener.is_in(key)).collect();
                return self.leave_rooms(id, &keys);
            }
            OperationKind::Recheck { .. } => {
                rooms = listener.iterate_rooms().map(|key| self.rooms.get_address(key)).collect();
                (None, None)
            }
        };
        let is_new = |address: &&RoomAddress| self.rooms.find(address).is_none_or(|key| !listener.is_in(key));
        let new_rooms: Vec<_> = rooms.iter().filter(is_new).collect();
        if let Err(error) = validate_room_count(room_count + new_rooms.len()) {
            return self.refuse_operation(id, &kind, error);
        }

        // A refused operation must not queue a subscription behind the backlog that refuses it.
        if let Err(error) = self.check_request_capacity()
            && !kind.is_recheck()
        {
            return self.refuse_operation(id, &kind, error);
        }
        let room_bytes =
            listener.get_size_bytes() + new_rooms.into_iter().map(measure_membership).sum::<usize>();
        let connection = &mut self.connections[id];
        let identify_caller = || Caller::identify(&connection.identity.auth, connection.address);
        if !kind.is_recheck()
            && !self.room_pool.resize(&mut connection.room_reservation, room_bytes, identify_caller)
        {
            let message = "the caller's rooms exceed its share of the gateway's memory; leave some, or retry";
            return self.refuse_operation(id, &kind, CallError::system(SystemCode::Overloaded, message));
        }

        // The version includes the hold: through `after`, or through the barrier that its absence or another epoch causes.
        let start = if let OperationKind::Recheck { since, .. } = kind { since } else { frontier.position };
        let hold = connection.listener.position.max(start);
        let after = after.map(|after| Cursor { position: after.position.max(hold), ..after });
        let auth = connection.identity.auth.clone();
        let (mut keys, mut new_keys) = (Vec::with_capacity(rooms.len()), Vec::new());
        for address in &rooms {
            let (key, is_new) = self.rooms.retain(address);
            keys.push(key);
            new_keys.extend(is_new.then_some(key));
        }
        if !new_keys.is_empty() {
            self.subscribe(new_keys);
        }
        let is_join = matches!(kind, OperationKind::Join { .. });
        let part_room_count = if is_join { keys.len() } else { keys.len().min(INITIAL_PART_ROOM_COUNT) };
        self.connections[id].operations.get_or_insert_default().running = Some(RunningOperation {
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
        self.request_authorization(id, query);
    }

    /// Asks the node to authorize the next part of the running operation.
    fn request_authorization(&mut self, id: ConnectionId, query: Option<(Arc<str>, Arguments)>) {
        let Some(running) = self.connections[id].get_running_operation() else { return };
        let request_id = *running.request_id.insert(self.requests.allocate_id());
        let keys = &running.rooms[running.checked_room_count..][..running.part_room_count];
        let rooms = keys.iter().map(|&key| self.rooms.get_address(key)).collect();
        let (auth, after) = (running.auth.clone(), running.after);
        let request = LinkRequest::Authorize { id: request_id, auth, rooms, query, after };
        if let Err(error) = self.submit_request(request_id, request, Requester::Operation(id)) {
            self.fail_running_operation(id, error);
        }
    }

    /// Handles the answer to request `request_id` of connection `id`, unless its operation was cancelled.
    pub(super) fn handle_authorization(
        &mut self,
        id: ConnectionId,
        request_id: RequestId,
        result: Result<Authorization, CallError>,
    ) {
        let running = self.connections.get_mut(id).and_then(Connection::get_running_operation);
        let Some(running) = running.filter(|running| running.request_id == Some(request_id)) else { return };
        match result {
            Ok(part) => self.handle_authorized_part(id, part),
            Err(error)
                if error.system_code() == Some(SystemCode::TimeLimitExceeded)
                    && running.part_room_count > 1
                    && !matches!(running.kind, OperationKind::Join { .. }) =>
            {
                running.part_room_count = running.part_room_count.div_ceil(PART_ROOM_COUNT_DIVISOR);
                self.request_authorization(id, None);
            }
            Err(error) => self.fail_running_operation(id, error),
        }
        self.advance_operations(id);
        if !self.reserve_query_result(id) {
            let message = "too many results of joins await their listeners; retry";
            self.fail_running_operation(id, CallError::system(SystemCode::Overloaded, message));
            self.advance_operations(id);
        }
    }

    /// Returns whether the input pool covers the result, if any, that the running join of connection `id` keeps.
    fn reserve_query_result(&mut self, id: ConnectionId) -> bool {
        let Connection { operations, identity, address, .. } = &mut self.connections[id];
        let Some(running) = operations.as_mut().and_then(|queue| queue.running.as_mut()) else { return true };
        let Some(Authorization { query_result: Some(Ok(result)), .. }) = &running.authorization else {
            return true;
        };
        let identify_caller = || Caller::identify(&identity.auth, *address);
        self.input_pool.resize(&mut running.result_reservation, result.0.len(), identify_caller)
    }

    fn handle_authorized_part(&mut self, id: ConnectionId, part: Authorization) {
        let is_event_stream = self.connections[id].format == Format::EventStream;
        let Some(running) = self.connections[id].get_running_operation() else { return };
        let version @ Cursor { epoch, position, .. } = part.cursor;
        running.add_part(part);
        let is_complete = running.part_room_count == 0;
        if is_complete && let Some(error) = running.find_error(is_event_stream).cloned() {
            return self.fail_running_operation(id, error);
        }
        if self.frontier.is_none_or(|frontier| frontier.epoch != epoch) || position < running.hold {
            // The node is in another history, and the restart of its stream has yet to arrive.
            return self.disconnect(id, DisconnectReason::EpochChanged);
        }
        self.grants.record_version(position);
        running.request_id = None;
        if running.must_reach_hold() {
            running.hold = Position::end_of(running.hold.seq);
        }
        if matches!(running.kind, OperationKind::Join { .. }) {
            running.hold = position;
        }
        self.observe_branch(version);
        if !is_complete {
            self.request_authorization(id, None);
        }
    }

    /// Finishes the running operation, unless it must wait for the node or for the stream.
    fn try_finish_operation(&mut self, id: ConnectionId) -> bool {
        let Some(limit) = self.get_stream_limit(id) else { return false };
        let Connection { listener, operations, .. } = &mut self.connections[id];
        let running = operations.as_ref().and_then(|queue| queue.running.as_ref());
        let Some(running) = running.filter(|running| running.request_id.is_none()) else { return false };
        if running.must_reach_hold() && listener.get_room_count() > 0 {
            listener.skip_to(limit.position);
            if listener.position < running.hold {
                if limit.position < running.hold {
                    self.waiting_joins.insert((running.hold, id));
                }
                return false;
            }
        }
        if !running.rooms.iter().all(|&key| self.rooms.is_confirmed(key)) {
            self.waiting_joins.insert((Position::end_of(Seq(0)), id));
            return false;
        }
        let last_version = running.after.expect("the operation is authorized");
        if running.kind.is_recheck()
            && running.must_reach_hold()
            && running.hold < last_version.position
            && listener.get_room_count() > 0
        {
            self.extend_recheck(id, last_version.position);
            return self.try_finish_operation(id);
        }
        // A client discards the events of an open record when it leaves their room.
        if running.kind.is_recheck() && running.must_reach_hold() && self.connections[id].has_open_record {
            self.send_heartbeat(id);
        }

        let running = self.connections[id].take_running_operation().expect("the operation was just accessed");
        let Authorization { cursor: version, ended_branches, mut refused, has_dependencies, query_result } =
            running.authorization.expect("the operation is authorized");
        let mut refused_keys: Vec<_> =
            refused.iter().filter_map(|(address, _)| self.rooms.find(address)).collect();
        refused_keys.sort_unstable();
        if running.kind.is_recheck() {
            // A room whose access was withdrawn meanwhile has had its notice.
            let listener = &self.connections[id].listener;
            refused.retain(|(address, _)| self.rooms.find(address).is_some_and(|key| listener.is_in(key)));
        }
        self.leave_rooms(id, &refused_keys);
        // A resume gets no events of a refused room, since any caller could claim a cursor at which the rule allowed it.
        if let OperationKind::Resume { cursor, .. } = running.kind
            && (cursor.epoch, cursor.position) != (last_version.epoch, last_version.position)
        {
            let rooms = refused.iter().map(|(address, _)| address.clone()).collect();
            self.send_withdrawal_gap(id, rooms, last_version.position.seq);
        }
        self.send_left_frames(id, refused);
        let allowed_keys: Vec<_> =
            running.rooms.iter().copied().filter(|key| refused_keys.binary_search(key).is_err()).collect();
        match running.kind {
            OperationKind::Join { id: frame_id, .. } => {
                self.enter_rooms(id, frame_id, &allowed_keys, version, query_result.and_then(Result::ok));
            }
            OperationKind::Resume { id: frame_id, cursor } => {
                let start = self.validate_resume_cursor(id, &allowed_keys, cursor, version, &ended_branches);
                self.enter_rooms(id, frame_id, &allowed_keys, start, None);
            }
            OperationKind::Recheck { .. } => self.confirm_authentication(id),
            OperationKind::Leave => unreachable!("a leave finishes when it starts"),
        }
        let Connection { listener, identity, .. } = &self.connections[id];
        let caller = identity.auth.get_caller();
        for membership in allowed_keys.iter().filter_map(|&key| listener.find_membership(key)) {
            self.grants.record_authorization(id, membership, caller, version.position, has_dependencies);
        }
        running.rooms.into_iter().for_each(|key| self.rooms.release(key));
        true
    }

    /// Lets the running recheck of connection `id`, whose listener is at its hold, continue through `end`, where the
    /// last room was refused. A record after the hold may be the cause, so checks decide on those rooms' events.
    fn extend_recheck(&mut self, id: ConnectionId, end: Position) {
        let Connection { listener, operations, identity, .. } = &mut self.connections[id];
        let caller = identity.auth.get_caller();
        let Some(running) = operations.as_mut().and_then(|queue| queue.running.as_mut()) else { return };
        let Some(Authorization { cursor, refused, has_dependencies, .. }) = &running.authorization else {
            return;
        };
        for membership in running.rooms.iter().filter_map(|&key| listener.find_membership(key)) {
            self.grants.record_authorization(id, membership, caller, cursor.position, *has_dependencies);
        }
        let refused_keys = refused.iter().filter_map(|(address, _)| self.rooms.find(address));
        for membership in refused_keys.filter_map(|key| listener.find_membership(key)) {
            self.grants.restart_check(id, membership, caller, running.hold);
        }
        running.hold = end;
    }

    /// Returns where a resume from `cursor` starts. If this history never issued it, that is `version`,
    /// and the gap notice precedes `joined`: a client that stored the new cursor has seen the notice.
    fn validate_resume_cursor(
        &mut self,
        id: ConnectionId,
        keys: &[RoomKey],
        cursor: Cursor,
        version: Cursor,
        ended_branches: &EndedBranches,
    ) -> Cursor {
        let reason = if cursor.epoch != version.epoch {
            GapReason::EpochChanged
        } else if cursor.position > version.position || ended_branches.excludes_cursor(version.branch, cursor)
        {
            GapReason::UnknownCursor
        } else {
            return cursor;
        };
        if !keys.is_empty() {
            let rooms = keys.iter().map(|&key| self.rooms.get_address(key)).collect();
            self.send_frame(id, &ServerFrame::Gap { rooms, reason, seq: version.position.seq });
        }
        version
    }

    /// Sends `joined`, and adds rooms `keys` to the connection's stream from `start` on.
    fn enter_rooms(
        &mut self,
        id: ConnectionId,
        frame_id: u64,
        keys: &[RoomKey],
        start: Cursor,
        result: Option<Payload>,
    ) {
        self.send_joined(id, frame_id, start, result);
        // No history page is awaited here: the listener has reached its hold, or is in no room.
        let listener = &mut self.connections[id].listener;
        listener.position = start.position;
        let (mut gap_rooms, mut last_gap) = (Vec::new(), None);
        for &key in keys {
            if !listener.is_in(key) {
                self.rooms.add_member(id, listener, key);
            }
            // A member has had the notice, but ahead of this join's result, which it also concerns.
            if let Some((through, reason)) = self.rooms.get_gap_after(key, start.position) {
                gap_rooms.push(key);
                last_gap =
                    last_gap.filter(|&(last_through, _)| last_through > through).or(Some((through, reason)));
            }
        }
        self.rooms.park_memberships(listener);
        if let Some((through, reason)) = last_gap {
            self.send_gap(id, &gap_rooms, through, reason);
        }
    }

    pub(super) fn send_left_frames(&mut self, id: ConnectionId, refusals: Vec<(RoomAddress, CallError)>) {
        for (room, error) in refusals {
            let error = self.connections[id].describe_error(error);
            self.send_frame(id, &ServerFrame::Left { room, error });
        }
    }

    pub(super) fn leave_rooms(&mut self, id: ConnectionId, keys: &[RoomKey]) {
        let connection = &mut self.connections[id];
        for membership in keys.iter().filter_map(|&key| connection.listener.find_membership(key)) {
            self.grants.remove_membership(id, membership);
        }
        if !keys.is_empty() {
            connection.history_state = HistoryState::Idle;
            self.rooms.remove_member(&mut connection.listener, keys);
        }
        connection.shrink_room_reservation();
    }

    fn confirm_authentication(&mut self, id: ConnectionId) {
        let token_expires_ms = self.connections[id].identity.expires_ms;
        self.send_frame(id, &ServerFrame::Authenticated { token_expires_ms });
    }

    /// Stops the running operation of connection `id`, whose token has expired. A recheck starts again under the
    /// next token, and the client repeats a join or a resume.
    pub(super) fn interrupt_operation(&mut self, id: ConnectionId) {
        let Some(queue) = &mut self.connections[id].operations else { return };
        if let Some(running) = queue.running.take_if(|running| running.kind.is_recheck()) {
            running.rooms.into_iter().for_each(|key| self.rooms.release(key));
            let operation = Operation { kind: running.kind, rooms: Vec::new() };
            queue.waiting_bytes += operation.measure();
            queue.waiting.push_front(operation);
        }
        let message = "the token expired before the join finished; retry";
        self.fail_running_operation(id, CallError::system(SystemCode::Unavailable, message));
    }

    fn fail_running_operation(&mut self, id: ConnectionId, error: CallError) {
        if let Some(running) = self.connections[id].take_running_operation() {
            running.rooms.into_iter().for_each(|key| self.rooms.release(key));
            self.refuse_operation(id, &running.kind, error);
        }
    }

    fn refuse_operation(&mut self, id: ConnectionId, kind: &OperationKind, error: CallError) {
        let is_event_stream = self.connections[id].format == Format::EventStream;
        let is_temporary = error.is_temporary();
        match *kind {
            // The worker was abandoned without a verdict, and a reply would make the client drop every room.
            OperationKind::Resume { .. } if error.system_code() == Some(SystemCode::TimeLimitExceeded) => {
                self.disconnect(id, DisconnectReason::Overloaded);
            }
            OperationKind::Join { id: frame_id, .. } | OperationKind::Resume { id: frame_id, .. }
                if !is_event_stream =>
            {
                self.send_reply(id, frame_id, Err(error), None);
            }
            _ if is_event_stream && !is_temporary => self.refuse_http_stream(id, error),
            _ => self.close_after_refusal(id, error),
        }
    }

    /// Ends connection `id`. No frame refuses a leave or a check, and the stream must not go on as if it had been done.
    pub(super) fn close_after_refusal(&mut self, id: ConnectionId, error: CallError) {
        let reason = match error.system_code() {
            _ if error.http_status() == 401 => return self.close_with_error(id, error, CloseCode::Policy),
            Some(SystemCode::Overloaded) => DisconnectReason::Overloaded,
            Some(SystemCode::UnknownEpoch) => DisconnectReason::UnknownEpoch,
            _ if self.connections[id].is_draining(self.now) => DisconnectReason::ShuttingDown,
            _ => self.call_refusal.unwrap_or(DisconnectReason::Unreachable),
        };
        self.disconnect(id, reason);
    }

    /// Cancels the operations of connection `id` and removes it from its rooms.
    pub(super) fn release_rooms(&mut self, id: ConnectionId) {
        let connection = &mut self.connections[id];
        if let Some(running) = connection.operations.take().and_then(|queue| queue.running) {
            running.rooms.into_iter().for_each(|key| self.rooms.release(key));
        }
        let keys: Vec<_> = connection.listener.iterate_rooms().collect();
        self.leave_rooms(id, &keys);
    }
}
