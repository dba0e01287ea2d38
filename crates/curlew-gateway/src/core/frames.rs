//! Handles what a WebSocket client sends: bytes, then messages, then frames.

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::frame::{ClientFrame, PROTOCOL_VERSION, ServerFrame};
use curlew_protocol::link::{Call, CallMode};
use curlew_protocol::{Encoding, decode_client_frame};
use curlew_types::limits::MAX_TOKEN_BYTES;
use curlew_types::{Arguments, CallError, CallId, RoomAddress, SessionCall};
use tungstenite::protocol::frame::coding::CloseCode;

use super::connection::Phase;
use super::operation_queue::{Operation, OperationKind};
use super::output::{ConnectionId, DisconnectReason};
use super::schedule::Priority;
use super::shard::ShardState;
use super::watches::WatchedQuery;
use super::{
    admission, closing, deadlines, heartbeats, operations, outbox, replies, small_buffers, watch_frames,
};
use crate::rate_limits::{Caller, RequestClass};
use crate::token::add_network;
use crate::token::create_expiry_error;
use crate::validation::{
    create_malformed_error, validate_procedure_name, validate_rooms, validate_session_call,
};
use crate::websocket;
use crate::websocket::Message;
use crate::wire::Format;

/// The shortest time between a connection's `progress` frames.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
/// An incomplete message gets `progress` frames from this size on, so that small ones cost nothing.
pub(super) const MIN_PROGRESS_BYTES: usize = 4 << 10;
/// A longer message is deferred without being decoded.
const MAX_PING_BYTES: usize = 64;
/// The same for `authenticate`.
const MAX_AUTHENTICATE_BYTES: usize = MAX_TOKEN_BYTES + 64;

/// All clients send the same short messages, such as a `hello` without a token.
const MAX_COMMON_MESSAGE_BYTES: usize = 128;

pub(super) fn handle_bytes(shard: &mut ShardState, now: Duration, id: ConnectionId, bytes: &mut [u8]) {
    shard.now = now;
    if !record_input(shard, id) {
        return;
    }
    let mut reader = std::mem::take(&mut shard.connections[id].reader);
    if let Some(suspension) = &mut shard.connections[id].suspension {
        let elapsed = now.saturating_sub(std::mem::replace(&mut suspension.input_at, now));
        suspension.idle_time = if reader.get_buffered_bytes() > 0 { Duration::ZERO } else { elapsed };
        suspension.deadline += elapsed - suspension.idle_time;
    }
    let result = reader.read(bytes, |message| handle_message(shard, id, message));
    if let Err(error) = result {
        return closing::close_with_error(shard, id, error.to_call_error(), error.get_close_code());
    }
    let connection = &mut shard.connections[id];
    if connection.phase == Phase::Closing {
        return;
    }
    let identify_caller = || Caller::identify(&connection.identity.auth, connection.address);
    if shard.input_pool.resize(
        &mut connection.input_reservation,
        reader.get_buffered_bytes(),
        identify_caller,
    ) {
        let min_bytes = if connection.suspension.is_some() { 1 } else { MIN_PROGRESS_BYTES };
        let is_incomplete = reader.get_buffered_bytes() >= min_bytes;
        connection.reader = reader;
        if is_incomplete {
            report_progress(shard, id);
        }
        small_buffers::enforce_small_buffer_limits(shard);
    } else {
        closing::disconnect(shard, id, DisconnectReason::Overloaded);
    }
}

/// Tells connection `id` that its large message is arriving, because its pings wait behind that message.
/// A suspended connection gets no replies, so there the same holds for a backlog of small messages.
fn report_progress(shard: &mut ShardState, id: ConnectionId) {
    let connection = &mut shard.connections[id];
    if connection.features.progress && connection.phase == Phase::Open && shard.now >= connection.progress_at
    {
        connection.progress_at = shard.now + PROGRESS_INTERVAL;
        outbox::send_frame(shard, id, &ServerFrame::Progress { needs_token: false });
    }
}

pub(super) fn handle_frame(
    shard: &mut ShardState,
    now: Duration,
    id: ConnectionId,
    encoding: Encoding,
    frame: ClientFrame,
) {
    shard.now = now;
    if !record_input(shard, id) {
        return;
    }
    if shard.connections[id].is_deferring_messages() {
        let mut bytes = Vec::new();
        encoding.encode(&frame, &mut bytes).expect("a frame is encodable");
        return handle_data(shard, id, encoding, &bytes);
    }
    handle_decoded_frame(shard, id, encoding, Ok(frame));
}

/// Notes that connection `id` is alive, and returns whether it takes input.
fn record_input(shard: &mut ShardState, id: ConnectionId) -> bool {
    let Some(connection) = shard.connections.get_mut(id) else { return false };
    if connection.phase != Phase::AwaitingHello {
        connection.heard_at = shard.now;
        shard.moves.record_input(shard.now, id);
    }
    connection.phase != Phase::Closing && connection.format != Format::EventStream && !connection.is_revoked
}

fn handle_message(shard: &mut ShardState, id: ConnectionId, message: Message<'_>) {
    match message {
        _ if shard.connections[id].phase == Phase::Closing => {}
        Message::Data(encoding, bytes) => handle_data(shard, id, encoding, bytes),
        Message::Ping(payload) => {
            outbox::append_output(shard, id, Priority::Urgent, |bytes| websocket::write_pong(payload, bytes));
        }
        Message::Close(code) => closing::close_with_code(shard, id, code),
    }
}

fn handle_data(shard: &mut ShardState, id: ConnectionId, encoding: Encoding, bytes: &[u8]) {
    let connection = &shard.connections[id];
    if connection.phase == Phase::Closing {
        return;
    }
    // A client whose ping waited for a slow token refresh would abandon the connection.
    let is_ping =
        || bytes.len() <= MAX_PING_BYTES && matches!(encoding.decode(bytes), Ok(ClientFrame::Ping { .. }));
    let is_awaited_token = || {
        connection.suspension.is_some()
            && connection.pending_token.is_none()
            && bytes.len() <= MAX_AUTHENTICATE_BYTES
            && matches!(encoding.decode(bytes), Ok(ClientFrame::Authenticate { .. }))
    };
    if connection.is_deferring_messages()
        && !(connection.phase == Phase::Open && (is_ping() || is_awaited_token()))
    {
        defer_message(shard, id, encoding, bytes);
        return check_backlog_age(shard, id, encoding, bytes);
    }
    let frame = decode_message(shard, id, encoding, bytes);
    handle_decoded_frame(shard, id, encoding, frame);
}

fn decode_message(
    shard: &ShardState,
    id: ConnectionId,
    encoding: Encoding,
    bytes: &[u8],
) -> Result<ClientFrame, CallError> {
    let connection = &shard.connections[id];
    let decode_frame =
        || decode_client_frame(encoding, bytes).map_err(|error| create_malformed_error(error.to_string()));
    let content =
        (bytes.len() > MAX_COMMON_MESSAGE_BYTES).then_some((&connection.identity.auth.subject, bytes));
    shard.config.crash_guard.admit_input(content).and_then(|input| input.run(decode_frame))
}

/// Decides by a deferred mutation's `first_sent_ms` whether connection `id`, if it is suspended, may have a token
/// behind it. A mutation that was sent before the backlog had arrived is part of it, even if it arrives whole. A much
/// later one shows that the client had no token by the time at which an idle connection closes.
fn check_backlog_age(shard: &mut ShardState, id: ConnectionId, encoding: Encoding, bytes: &[u8]) {
    let connection = &shard.connections[id];
    if connection.suspension.is_none()
        || connection.pending_token.is_some()
        || connection.phase != Phase::Open
    {
        return;
    }
    let (frame, now_ms) =
        (decode_message(shard, id, encoding, bytes), shard.upstream.get_cluster_time_ms(shard.now));
    let Some(suspension) = &mut shard.connections[id].suspension else { return };
    let backlog_end_ms = suspension.backlog_end_ms.get_or_insert(now_ms);
    let Ok(ClientFrame::Mutate { first_sent_ms, .. }) = frame else { return };
    if first_sent_ms <= suspension.token_due_ms {
        *backlog_end_ms = now_ms;
    }
    let lateness = Duration::from_millis(first_sent_ms.saturating_sub(*backlog_end_ms));
    if lateness.is_zero() {
        suspension.deadline += std::mem::take(&mut suspension.idle_time);
        report_progress(shard, id);
    } else if lateness > shard.config.hello_timeout {
        closing::close_with_error(shard, id, create_expiry_error(), CloseCode::Policy);
    }
}

fn handle_decoded_frame(
    shard: &mut ShardState,
    id: ConnectionId,
    encoding: Encoding,
    frame: Result<ClientFrame, CallError>,
) {
    let connection = &mut shard.connections[id];
    if connection.phase == Phase::AwaitingHello {
        connection.format = Format::WebSocket(encoding);
    }
    let result = if connection.format.get_encoding() != Some(encoding) {
        Err(create_malformed_error("every message must be of the same type as hello: text or binary"))
    } else if deadlines::get_token_deadline(shard, &shard.connections[id])
        .is_some_and(|deadline| shard.now >= deadline)
    {
        Err(create_expiry_error())
    } else {
        frame.and_then(|frame| {
            let subject = &shard.connections[id].identity.auth.subject;
            let input = shard
                .config
                .crash_guard
                .admit_input(identify_frame(&frame).map(|content| (subject, content)))?;
            input.run(|| dispatch_frame(shard, id, encoding, frame))
        })
    };
    if let Err(error) = result {
        closing::close_with_error(shard, id, error, CloseCode::Policy);
    }
}

/// Returns what a retry of `frame` on another connection repeats, unless all clients send that frame alike.
fn identify_frame(frame: &ClientFrame) -> Option<impl Hash> {
    let (text, arguments, rooms) = match frame {
        ClientFrame::Hello { token: Some(token), .. } | ClientFrame::Authenticate { token } => {
            (&**token, None, &[][..])
        }
        ClientFrame::Query { name, args, .. }
        | ClientFrame::Mutate { name, args, .. }
        | ClientFrame::Watch { name, args, .. } => (&**name, Some(args), &[][..]),
        ClientFrame::Join { rooms, query: Some(query), .. } => (&*query.name, Some(&query.args), &rooms[..]),
        ClientFrame::Join { rooms, .. }
        | ClientFrame::Resume { rooms, .. }
        | ClientFrame::Leave { rooms } => ("", None, &rooms[..]),
        ClientFrame::Hello { .. }
        | ClientFrame::Unwatch { .. }
        | ClientFrame::Ping { .. }
        | ClientFrame::Stay {} => {
            return None;
        }
    };
    Some((text, arguments, rooms))
}

/// Acts on `frame`. An error closes the connection.
fn dispatch_frame(
    shard: &mut ShardState,
    id: ConnectionId,
    encoding: Encoding,
    frame: ClientFrame,
) -> Result<(), CallError> {
    let expects_hello = shard.connections[id].phase == Phase::AwaitingHello;
    if expects_hello != matches!(frame, ClientFrame::Hello { .. }) {
        return Err(create_malformed_error("hello must be the first frame, and must be sent only once"));
    }
    let to_arguments = |payload| Arguments { payload, dialect: encoding.dialect() };
    match frame {
        ClientFrame::Hello { version, token, features, max_connections, epoch } => {
            shard.connections[id].previous_epoch = epoch;
            shard.connections[id].features = features.unwrap_or_default();
            handle_hello(shard, id, version, token, max_connections)?;
        }
        ClientFrame::Authenticate { token } => admission::authenticate_connection(shard, id, token),
        ClientFrame::Query { id: frame_id, name, args, after } => {
            forward_call(shard, id, frame_id, name, to_arguments(args), CallMode::Query { after });
        }
        ClientFrame::Mutate { id: number, name, args, session, epoch, first_sent_ms, previous, lowest } => {
            let (call_id, order) = (CallId::Session { session, number }, SessionCall { previous, lowest });
            validate_session_call(number, order)?;
            let mode = CallMode::Session { call_id, order, epoch, first_sent_ms };
            forward_call(shard, id, number, name, to_arguments(args), mode);
        }
        ClientFrame::Join { id: frame_id, rooms, query, after } => {
            match query.as_ref().map_or(Ok(()), |query| validate_procedure_name(&query.name)) {
                Ok(()) => {
                    let query = query.map(|query| (query.name, to_arguments(query.args)));
                    request_rooms(
                        shard,
                        id,
                        frame_id,
                        OperationKind::Join { id: frame_id, query, after },
                        rooms,
                    );
                }
                Err(error) => outbox::send_reply(shard, id, frame_id, Err(error), None),
            }
        }
        ClientFrame::Resume { id: frame_id, rooms, cursor } => {
            request_rooms(shard, id, frame_id, OperationKind::Resume { id: frame_id, cursor }, rooms);
        }
        ClientFrame::Leave { rooms } => {
            validate_rooms(&rooms)?;
            operations::enqueue_operation(shard, id, Operation { kind: OperationKind::Leave, rooms })
        }
        ClientFrame::Watch { id: frame_id, name, args, after } => {
            watch_frames::handle_watch(
                shard,
                id,
                frame_id,
                WatchedQuery { name, arguments: to_arguments(args), after },
            )?;
        }
        ClientFrame::Unwatch { id: frame_id } => watch_frames::handle_unwatch(shard, id, frame_id),
        ClientFrame::Ping { id: ping_id } => heartbeats::answer_ping(shard, id, ping_id),
        ClientFrame::Stay {} => {
            let (moves, mut context) = shard.borrow_moves();
            if moves.handle_stay(&mut context, id) {
                closing::drain_connection(shard, id, shard.now);
            }
        }
    }
    Ok(())
}

fn handle_hello(
    shard: &mut ShardState,
    id: ConnectionId,
    version: u32,
    token: Option<String>,
    max_connections: Option<u64>,
) -> Result<(), CallError> {
    if version != PROTOCOL_VERSION {
        let message = format!("protocol version {version} is not supported; use version {PROTOCOL_VERSION}");
        return Err(create_malformed_error(message));
    }
    let call_refusal = shard.service.get_call_refusal();
    let (moves, context) = shard.borrow_moves();
    if let Some(reason) = moves
        .reject_migration(&context, max_connections, call_refusal)
        .filter(|_| shard.connections[id].features.moves)
    {
        closing::disconnect(shard, id, reason);
        return Ok(());
    }
    match token {
        Some(token) => admission::authenticate_connection(shard, id, token),
        None => admission::admit_connection(shard, id),
    }
    Ok(())
}

fn request_rooms(
    shard: &mut ShardState,
    id: ConnectionId,
    frame_id: u64,
    kind: OperationKind,
    rooms: Vec<RoomAddress>,
) {
    match validate_rooms(&rooms).and_then(|()| shard.count_request(id, RequestClass::Join)) {
        Ok(()) => operations::enqueue_operation(shard, id, Operation { kind, rooms }),
        Err(error) => outbox::send_reply(shard, id, frame_id, Err(error), None),
    }
}

fn forward_call(
    shard: &mut ShardState,
    id: ConnectionId,
    frame_id: u64,
    name: Arc<str>,
    arguments: Arguments,
    mode: CallMode,
) {
    let auth = Arc::clone(&shard.connections[id].identity.auth);
    let mut call = Call { auth, name, arguments, mode, refusal: None };
    if !matches!(call.mode, CallMode::Query { .. }) {
        add_network(&mut call.auth, shard.connections[id].address);
    }
    if let Err(error) = validate_procedure_name(&call.name) {
        if matches!(call.mode, CallMode::Query { .. }) {
            return outbox::send_reply(shard, id, frame_id, Err(error), None);
        }
        (call.name, call.refusal) = (Arc::default(), Some(Box::new(error)));
    }
    let admission = shard
        .admit_request(id)
        .and_then(|()| shard.service.check_overload(shard.connections[id].caller_hash.is_none()))
        .and_then(|()| shard.count_request(id, RequestClass::Call));
    shard.connections[id].call_count += 1;
    replies::submit_call(shard, call, Some((id, frame_id)), None, admission);
}

/// Handles the deferred messages of connection `id`, until one of them starts another token check.
pub(super) fn handle_deferred_messages(shard: &mut ShardState, id: ConnectionId) {
    while let connection = &mut shard.connections[id]
        && !connection.is_deferring_messages()
        && let Some(deferred) = &mut connection.deferred_messages
    {
        let Some((encoding, bytes)) = deferred.pop_message() else {
            connection.deferred_messages = None;
            return closing::close_if_drained(shard, id);
        };
        handle_data(shard, id, encoding, &bytes);
    }
}

/// Keeps a message of connection `id` until its pending token takes effect, and until its `welcome`.
fn defer_message(shard: &mut ShardState, id: ConnectionId, encoding: Encoding, bytes: &[u8]) {
    let connection = &mut shard.connections[id];
    let deferred = connection.deferred_messages.get_or_insert_default();
    let identify_caller = || Caller::identify(&connection.identity.auth, connection.address);
    if !deferred.push_message(encoding, bytes, |reservation, size_bytes| {
        shard.input_pool.resize(reservation, size_bytes, identify_caller)
    }) {
        closing::disconnect(shard, id, DisconnectReason::Overloaded);
    }
}
