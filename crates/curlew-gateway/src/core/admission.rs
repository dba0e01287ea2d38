//! Opens connections, and starts the checks that precede their `welcome` or a new token.

use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use curlew_protocol::Encoding;
use curlew_protocol::frame::{Features, ServerFrame};
use curlew_protocol::link::LinkRequest;
use curlew_types::{CallError, Cursor, RoomAddress, SystemCode};
use tungstenite::protocol::frame::coding::CloseCode;

use super::connection::{Connection, Phase};
use super::history_queue::HistoryState;
use super::login_state::PendingToken;
use super::operation_queue::{Operation, OperationKind};
use super::outbox_buffer::OutboxBuffer;
use super::output::{ConnectionId, DisconnectReason};
use super::requests::Requester;
use super::rooms::Listener;
use super::schedule::{FlushState, Priority};
use super::shard::ShardState;
use super::{closing, deadlines, operations, outbox};
use crate::input_pool::Reservation;
use crate::rate_limits::RequestClass;
use crate::token::Identity;
use crate::verifier::{MAX_ACTIVATION_DELAY, MAX_REFRESH_DELAY};
use crate::websocket::MessageReader;
use crate::wire::Format;

/// A request for a Server-Sent Events stream.
#[derive(Debug)]
pub struct EventStreamRequest {
    /// The caller.
    pub identity: Identity,
    /// The rooms to join.
    pub rooms: Vec<RoomAddress>,
    /// The cursor to resume from.
    pub after: Option<Cursor>,
    /// Whether the stream has `end` events.
    pub marks_record_ends: bool,
    /// Whether the body is chunked, which HTTP/1.0 does not allow. Some clients hold any other body back until
    /// their buffer is full.
    pub is_chunked: bool,
}

pub(super) fn open_websocket(
    shard: &mut ShardState,
    now: Duration,
    address: IpAddr,
    handshake_response: &[u8],
) -> ConnectionId {
    let id =
        open_connection(shard, now, Format::WebSocket(Encoding::Json), Identity::create_anonymous(address));
    shard.connections[id].address = address;
    outbox::append_output(shard, id, Priority::Urgent, |bytes| bytes.extend_from_slice(handshake_response));
    id
}

pub(super) fn open_event_stream(
    shard: &mut ShardState,
    now: Duration,
    request: EventStreamRequest,
) -> ConnectionId {
    let id = open_http_stream(shard, now, request.identity, request.is_chunked);
    if shard.connections[id].phase == Phase::Closing {
        return id;
    }
    shard.connections[id].features.record_ends = request.marks_record_ends;
    let kind = match request.after {
        Some(cursor) => OperationKind::Resume { id: 0, cursor },
        None => OperationKind::Join { id: 0, query: None, after: None },
    };
    operations::enqueue_operation(shard, id, Operation { kind, rooms: request.rooms });
    admit_connection(shard, id);
    id
}

/// Adds a Server-Sent Events connection, which is closing already if the key of its token has been removed.
pub(super) fn open_http_stream(
    shard: &mut ShardState,
    now: Duration,
    identity: Identity,
    is_chunked: bool,
) -> ConnectionId {
    let key_check = shard.config.tokens.check_key(&identity);
    let id = open_connection(shard, now, Format::EventStream, identity);
    shard.connections[id].is_chunked = is_chunked;
    if let Err(error) = key_check {
        closing::close_with_error(shard, id, error, CloseCode::Policy);
    }
    id
}

fn open_connection(
    shard: &mut ShardState,
    now: Duration,
    format: Format,
    identity: Identity,
) -> ConnectionId {
    shard.now = now;
    let id = shard.connections.insert(Connection {
        format,
        features: Features::default(),
        phase: Phase::AwaitingHello,
        previous_epoch: None,
        identity,
        address: Ipv4Addr::UNSPECIFIED.into(),
        caller_hash: None,
        listener: Listener::new(),
        room_reservation: Reservation::default(),
        has_open_record: false,
        reader: MessageReader::default(),
        input_reservation: Reservation::default(),
        outbox: OutboxBuffer::default(),
        needs_response_head: format == Format::EventStream,
        is_chunked: false,
        flush_state: FlushState::Idle,
        history_state: HistoryState::Idle,
        operations: None,
        pending_token: None,
        suspension: None,
        deferred_messages: None,
        needs_branch: false,
        call_count: 0,
        answered_at: Duration::ZERO,
        has_unsent_reply: false,
        is_revoked: false,
        last_events: None,
        heard_at: now,
        stalled_since: None,
        progress_at: now,
        heartbeat_at: deadlines::get_next_heartbeat_time(shard),
        drain_at: shard.moves.is_draining().then_some(now),
        timer_at: Duration::MAX,
    });
    shard.config.connections.increment();
    deadlines::update_timer(shard, id);
    id
}

/// Welcomes or refuses an authenticated connection, or lets it wait for the stream to start.
pub(super) fn admit_connection(shard: &mut ShardState, id: ConnectionId) {
    let connection = &mut shard.connections[id];
    if connection.phase == Phase::Closing {
        return;
    }
    connection.phase = Phase::AwaitingStream;
    connection.caller_hash =
        shard.config.rate_limits.hash_caller(&connection.identity.auth, connection.address);
    connection.heard_at = shard.now;
    if let Some(reason) = shard
        .moves
        .is_draining()
        .then_some(DisconnectReason::ShuttingDown)
        .or(shard.service.get_call_refusal())
    {
        return closing::disconnect(shard, id, reason);
    }
    deadlines::update_timer(shard, id);
    let connection = &shard.connections[id];
    // An event stream's first operation checks its token before anything is sent.
    if connection.identity.auth.subject.is_some() && connection.format != Format::EventStream {
        start_hello_check(shard, id);
    } else {
        welcome_or_await_stream(shard, id);
    }
}

pub(super) fn welcome_or_await_stream(shard: &mut ShardState, id: ConnectionId) {
    if shard.stream.get_frontier().is_some() {
        welcome_connection(shard, id);
    } else {
        shard.stream.add_start_waiter(id);
    }
}

pub(super) fn welcome_connection(shard: &mut ShardState, id: ConnectionId) {
    let connection = &mut shard.connections[id];
    let Some(frontier) = shard.stream.get_frontier().filter(|_| connection.phase == Phase::AwaitingStream)
    else {
        return;
    };
    // The drain began after its admission. It would get no advice, and be closed while it sends its first calls.
    if shard.moves.is_draining() {
        return closing::disconnect(shard, id, DisconnectReason::ShuttingDown);
    }
    if let Some(epoch) = connection.previous_epoch.filter(|epoch| *epoch != frontier.epoch) {
        let lineage = shard.upstream.get_lineage().filter(|lineage| lineage.epoch == frontier.epoch);
        match lineage.map(|lineage| lineage.check_epoch(epoch)) {
            Some(Ok(())) => {}
            Some(Err(error)) if connection.format == Format::EventStream => {
                return closing::close_after_refusal(shard, id, error);
            }
            Some(Err(error)) => return closing::close_with_error(shard, id, error, CloseCode::Policy),
            // The stream is about to move to another epoch.
            None => return closing::disconnect(shard, id, DisconnectReason::EpochChanged),
        }
    }
    connection.phase = Phase::Open;
    if connection.is_accepted() {
        shard.presence.set_identity(id, &connection.identity.auth);
    }
    if connection.format != Format::EventStream {
        let welcome = ServerFrame::Welcome {
            name: shard.config.name.clone(),
            epoch: frontier.epoch,
            branch: frontier.branch,
            subject: connection.identity.auth.subject.clone(),
            time_ms: shard.upstream.get_cluster_time_ms(shard.now),
            heartbeat_ms: shard.config.heartbeat_interval.as_millis() as u64,
            token_expires_ms: connection.identity.expires_ms,
        };
        outbox::send_frame(shard, id, &welcome);
        let (moves, context) = shard.borrow_moves();
        moves.record_welcome(&context, id);
    }
    operations::advance_operations(shard, id);
}

/// Asks a node whether `identity` was revoked. The request is no operation, because a join may wait for the
/// listener's whole backlog, and the deferred calls must not.
fn start_refresh_check(shard: &mut ShardState, id: ConnectionId, identity: Identity) {
    let (request_id, auth) = (shard.requests.allocate_id(), identity.auth.clone());
    let frontier =
        shard.stream.get_frontier().expect("a connection is open only while the shard has a stream");
    let connection = &mut shard.connections[id];
    let since = connection.suspension.as_ref().map_or(frontier.position, |suspension| suspension.since);
    connection.pending_token = Some(Box::new(PendingToken::Revocation(identity, since)));
    let request = LinkRequest::Authorize {
        id: request_id,
        auth,
        rooms: Vec::new(),
        query: None,
        after: None,
        resumed_from: None,
    };
    if let Err(error) = shard.submit_request(request_id, request, Requester::Refresh(id)) {
        closing::close_after_refusal(shard, id, error);
    }
}

pub(super) fn authenticate_connection(shard: &mut ShardState, id: ConnectionId, token: String) {
    if let Some(result) = shard.config.tokens.verify_locally(&token, shard.get_unix_time_ms(), false) {
        if let Err(error) = result.and_then(|identity| accept_verified_identity(shard, id, identity)) {
            closing::refuse_token(shard, id, error);
        }
    } else {
        shard.connections[id].pending_token = Some(Box::new(PendingToken::Signature));
        shard.logins.push_token(id, token);
    }
}

/// Starts the next check of `identity`, whose signature is valid.
pub(super) fn accept_verified_identity(
    shard: &mut ShardState,
    id: ConnectionId,
    identity: Identity,
) -> Result<(), CallError> {
    shard.config.tokens.check_key(&identity)?;
    let is_hello = shard.connections[id].phase == Phase::AwaitingHello;
    let max_delay = if is_hello { MAX_ACTIVATION_DELAY } else { MAX_REFRESH_DELAY };
    let delay = shard.config.tokens.get_activation_delay(&identity, shard.get_unix_time_ms(), max_delay)?;
    let connection = &mut shard.connections[id];
    if !is_hello && identity.auth.subject != connection.identity.auth.subject {
        let message = "the new token must have the connection's subject";
        return Err(CallError::system(SystemCode::InvalidToken, message));
    }
    if !delay.is_zero() {
        connection.heard_at = shard.now;
        let create_token = if delay > MAX_ACTIVATION_DELAY {
            PendingToken::DistantIssueTime
        } else {
            PendingToken::IssueTime
        };
        connection.pending_token = Some(Box::new(create_token(identity, shard.now + delay)));
        deadlines::update_timer(shard, id);
    } else if is_hello {
        connection.identity = identity;
        admit_connection(shard, id);
    } else {
        shard.count_request(id, RequestClass::Join)?;
        start_refresh_check(shard, id, identity);
    }
    Ok(())
}

/// Asks the node whether the token of connection `id` was revoked. The stream reports later revocations.
fn start_hello_check(shard: &mut ShardState, id: ConnectionId) {
    let (request_id, auth) = (shard.requests.allocate_id(), shard.connections[id].identity.auth.clone());
    let request = LinkRequest::CheckRevocation { id: request_id, auth };
    if shard.submit_request(request_id, request, Requester::Hello(id)).is_err() {
        closing::disconnect(shard, id, DisconnectReason::Overloaded);
    }
}
