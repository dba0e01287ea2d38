//! A WebSocket client: the production [`ClientCore`] on a simulated socket.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;
use std::time::Duration;

use curlew_client::{
    ClientCore, Command, ConnectionState, CoreConfig, Joined, Notification, Reply, RequestId, RequestOptions,
    SubscriptionItem,
};
use curlew_gateway::FrameDecoder;
use curlew_gateway::token::TokenKey;
use curlew_protocol::Encoding;
use curlew_protocol::frame::{ClientFrame, JoinQuery, ServerFrame};
use curlew_types::{CallError, CallId, Payload, RoomAddress, SystemCode};
use rand::Rng;

use super::watches::{SessionWatches, record_watch_frame};
use crate::application::{Mutation, QUERY_NAME, USER_ROLE};
use crate::check::{CallIndex, DEPLOY_ROOM, ReadFloor, StreamCheck};
use crate::coverage::Path;
use crate::host::{SECRET, SocketAddress, SocketOwner};
use crate::random::Draw;
use crate::world::{HostId, World, trace};

/// Stands for the HTTP response that accepts a WebSocket.
const HANDSHAKE_RESPONSE: &[u8] = b"H";

static TOKEN_KEY: LazyLock<TokenKey> = LazyLock::new(|| TokenKey::new(&SECRET));

enum Request {
    Mutation(CallIndex),
    Query(ReadFloor),
    Join(ReadFloor, Vec<RoomAddress>),
}

pub(crate) struct Session {
    pub core: ClientCore,
    pub host: HostId,
    pub socket: Option<SocketAddress>,
    pub standby_socket: Option<SocketAddress>,
    pub subscriptions: BTreeMap<RequestId, StreamCheck>,
    pub watches: SessionWatches,
    /// The final reply to each mutation.
    pub replies: BTreeMap<CallIndex, Reply>,
    pub encoding: Encoding,
    pub standby_count: usize,
    pub move_count: usize,
    pub loss_count: usize,
    /// The attempts that passed the rate limit, and were then refused as `overloaded`.
    pub shed_call_count: u32,
    /// The total length of the backoffs that gateways have named, and the end of the last. Overlaps count once.
    backoff_duration: Duration,
    backoff_end: Duration,
    /// The `backoff_duration` at the first mutation that failed as `overloaded`.
    pub backoff_duration_at_failure: Option<Duration>,
    /// The mutations whose last attempt has no reply.
    pub unanswered_ids: BTreeSet<RequestId>,
    endpoints: Vec<HostId>,
    /// By the id of each open socket whose handshake's response has arrived.
    decoders: BTreeMap<u64, FrameDecoder>,
    requests: BTreeMap<RequestId, Request>,
    /// The newest cursor that the application has seen.
    pub(super) floor: ReadFloor,
    timer_at: Option<Duration>,
}

impl Session {
    pub(super) fn is_standby(&self, socket: SocketAddress) -> bool {
        self.standby_socket.is_some_and(|standby| standby.id == socket.id)
    }

    fn record_backoff(&mut self, now: Duration, error_data: Option<&Payload>) {
        let data = error_data.and_then(|data| data.to_value::<serde_json::Value>().ok());
        let Some(delay_ms) = data.and_then(|data| data["retryAfterMs"].as_u64()) else { return };
        let start = self.backoff_end.max(now);
        self.backoff_end = start.max(now + Duration::from_millis(delay_ms));
        self.backoff_duration += self.backoff_end - start;
    }

    /// Counts the subscriptions and the pending joins.
    pub fn count_subscriptions(&self) -> usize {
        self.subscriptions.len()
            + self.requests.values().filter(|request| matches!(request, Request::Join(..))).count()
    }
}

impl World {
    pub fn add_session(&mut self, endpoints: Vec<HostId>) -> usize {
        let heartbeat_interval = self.random.random_bool(0.3).then_some(Duration::from_millis(500));
        let config = CoreConfig {
            call_timeout: self.config.call_timeout,
            heartbeat_interval,
            ..CoreConfig::default()
        };
        self.clients.sessions.push(Session {
            core: ClientCore::with_token_provider(config, endpoints.len(), self.random.random()),
            host: self.network.add_host(),
            socket: None,
            standby_socket: None,
            subscriptions: BTreeMap::new(),
            watches: SessionWatches::default(),
            replies: BTreeMap::new(),
            standby_count: 0,
            move_count: 0,
            loss_count: 0,
            shed_call_count: 0,
            backoff_duration: Duration::ZERO,
            backoff_end: Duration::ZERO,
            backoff_duration_at_failure: None,
            unanswered_ids: BTreeSet::new(),
            endpoints,
            encoding: self.random.draw_item(&[Encoding::Json, Encoding::MessagePack]),
            decoders: BTreeMap::new(),
            requests: BTreeMap::new(),
            floor: ReadFloor(None),
            timer_at: None,
        });
        let index = self.clients.sessions.len() - 1;
        self.drive_session(index);
        index
    }

    pub fn mutate_in_session(&mut self, index: usize, mutation: Mutation) -> CallIndex {
        self.mutate_in_session_with(index, mutation, RequestOptions::default())
    }

    pub fn mutate_in_session_with(
        &mut self,
        index: usize,
        mutation: Mutation,
        options: RequestOptions,
    ) -> CallIndex {
        let (name, arguments) = mutation.encode();
        let call = self.checker.calls.add_call(mutation);
        self.checker.calls.begin_attempt(call);
        self.checker.calls.set_floor(call, self.clients.sessions[index].floor);
        if !options.retry {
            self.checker.calls.allow_skipping(call);
        }
        let result =
            self.clients.sessions[index].core.mutate_with_options(self.now, name.into(), arguments, options);
        trace!(
            self,
            "session {index} makes call {call} as {result:?}: {:?}",
            self.checker.calls.get_mutation(call)
        );
        self.track_request(index, result, Request::Mutation(call));
        call
    }

    pub fn query_in_session(&mut self, index: usize, options: RequestOptions) {
        let session = &mut self.clients.sessions[index];
        let result =
            session.core.query_with_options(self.now, QUERY_NAME.into(), Payload::EMPTY_OBJECT, options);
        let request = Request::Query(session.floor);
        self.track_request(index, result, request);
    }

    pub fn join_rooms(&mut self, index: usize, mut rooms: Vec<RoomAddress>, has_query: bool) {
        if has_query {
            rooms.insert(0, DEPLOY_ROOM.into());
        }
        let session = &mut self.clients.sessions[index];
        let query = has_query.then(|| JoinQuery { name: QUERY_NAME.into(), args: Payload::EMPTY_OBJECT });
        let result = session.core.join(self.now, rooms.clone(), query);
        let request = Request::Join(session.floor, rooms);
        self.track_request(index, result, request);
    }

    pub fn leave_subscription(&mut self, index: usize) {
        let session = &mut self.clients.sessions[index];
        if let Some((id, _)) = session.subscriptions.pop_first() {
            session.core.leave(id);
            self.drive_session(index);
        }
    }

    fn track_request(&mut self, index: usize, id: Result<RequestId, CallError>, request: Request) {
        match id {
            Ok(id) => drop(self.clients.sessions[index].requests.insert(id, request)),
            Err(error) => {
                assert_eq!(
                    error.system_code(),
                    Some(SystemCode::Overloaded),
                    "only a backoff refuses a call"
                );
                self.check_reply(index, request, error.into());
            }
        }
        self.drive_session(index);
    }

    pub(super) fn disconnect_session(&mut self, index: usize) {
        self.clients.sessions[index].core.handle_disconnected(self.now, "the socket has closed");
        self.drive_session(index);
    }

    pub(super) fn disconnect_standby(&mut self, index: usize) {
        self.clients.sessions[index].core.handle_standby_disconnected(self.now);
        self.drive_session(index);
    }

    pub(super) fn receive_frames(&mut self, index: usize, socket: SocketAddress, mut bytes: &[u8]) {
        let session = &mut self.clients.sessions[index];
        if !session.decoders.contains_key(&socket.id) {
            let Some(rest) = bytes.strip_prefix(HANDSHAKE_RESPONSE) else { return };
            bytes = rest;
            if session.is_standby(socket) {
                session.core.handle_standby_connected();
            } else {
                session.core.handle_connected();
            }
        }
        let decoder = session.decoders.entry(socket.id).or_default();
        let frames = decoder.decode(bytes).expect("a gateway's frames can be decoded");
        self.drive_session(index);
        for frame in frames {
            if !self.is_socket_open(socket) {
                return;
            }
            trace!(
                self,
                "session {index} <- {}: {:.300}",
                self.servers[socket.gateway].name,
                format!("{frame:?}")
            );
            let is_expiry = matches!(&frame, ServerFrame::Closed { error } if *error.code == *SystemCode::TokenExpired.as_str());
            self.checker.coverage.record_if(is_expiry, Path::TokenExpired);
            self.checker.coverage.record_if(matches!(frame, ServerFrame::Move { .. }), Path::MoveAdvised);
            record_watch_frame(&mut self.checker.coverage, &frame);
            if let ServerFrame::Reply { id, .. } = &frame {
                self.clients.sessions[index].unanswered_ids.remove(id);
            }
            if let ServerFrame::Reply { error: Some(error), .. } = &frame {
                self.checker.record_excess(&error.message);
                let is_shed = *error.code == *SystemCode::Overloaded.as_str()
                    && !error.message.contains("calls a second");
                self.clients.sessions[index].shed_call_count += u32::from(is_shed);
                self.clients.sessions[index].record_backoff(self.now, error.data.as_ref());
            }
            let session = &mut self.clients.sessions[index];
            if session.is_standby(socket) {
                session.core.handle_standby_frame(self.now, frame);
            } else {
                session.core.handle_frame(self.now, frame);
            }
            self.drive_session(index);
        }
    }

    /// Carries out the core's commands, checks its notifications and sets its timer.
    pub(super) fn drive_session(&mut self, index: usize) {
        while let Some(command) = self.clients.sessions[index].core.poll_command() {
            self.run_command(index, command);
        }
        while let Some(notification) = self.clients.sessions[index].core.poll_notification() {
            self.check_notification(index, notification);
        }
        let session = &mut self.clients.sessions[index];
        if let Some(cursor) = session.core.stream_cursor() {
            session.subscriptions.values_mut().for_each(|stream| stream.check_cursor(&self.checker, cursor));
        }
        let time = session.core.next_timeout().expect("the client is not closed");
        if session.timer_at.is_none_or(|timer_at| time < timer_at) {
            session.timer_at = Some(time);
            self.schedule_after(time.saturating_sub(self.now), move |world| {
                let session = &mut world.clients.sessions[index];
                if session.timer_at.take_if(|timer_at| *timer_at == time).is_some() {
                    session.core.handle_timeout(world.now);
                    world.drive_session(index);
                }
            });
        }
    }

    fn run_command(&mut self, index: usize, command: Command) {
        let session = &mut self.clients.sessions[index];
        match command {
            Command::Connect { endpoint_index } => {
                self.clients.sessions[index].socket = self.open_session_socket(index, endpoint_index);
            }
            Command::ConnectStandby { endpoint_index } => {
                session.standby_count += 1;
                self.clients.sessions[index].standby_socket = self.open_session_socket(index, endpoint_index);
            }
            Command::Send(frame) => {
                if let ClientFrame::Mutate { id: number, session: session_id, .. } = frame
                    && let Some(&Request::Mutation(call)) = session.requests.get(&number)
                {
                    session.unanswered_ids.insert(number);
                    self.checker.calls.set_id(call, CallId::Session { session: session_id, number });
                    self.checker
                        .coverage
                        .record_if(self.checker.has_committed(call), Path::StoredOutcomeRetry);
                }
                self.checker.coverage.record_if(matches!(frame, ClientFrame::Resume { .. }), Path::Resume);
                self.send_frame(index, self.clients.sessions[index].socket, frame);
            }
            Command::SendStandby(frame) => {
                self.send_frame(index, self.clients.sessions[index].standby_socket, frame)
            }
            Command::Close | Command::PromoteStandby => {
                let socket = std::mem::replace(&mut session.socket, session.standby_socket.take());
                self.close_session_socket(index, socket);
            }
            Command::CloseStandby => {
                let socket = session.standby_socket.take();
                self.close_session_socket(index, socket);
            }
            Command::FetchToken => {
                let delay = self.random.draw_millis(1, 50);
                self.schedule_after(delay, move |world| world.provide_token(index));
            }
        }
    }

    fn open_session_socket(&mut self, index: usize, endpoint_index: usize) -> Option<SocketAddress> {
        let session = &self.clients.sessions[index];
        let (client, gateway) = (session.host, session.endpoints[endpoint_index]);
        let socket = self.create_socket(SocketOwner::Session(index), client, gateway);
        self.open_socket(socket, |core, now| {
            core.open_websocket(now, [127, 0, 0, 1].into(), HANDSHAKE_RESPONSE)
        });
        Some(socket)
    }

    fn send_frame(&mut self, index: usize, socket: Option<SocketAddress>, frame: ClientFrame) {
        let socket = socket.expect("the core sends on an open socket");
        let encoding = self.clients.sessions[index].encoding;
        trace!(
            self,
            "session {index} -> {}: {:.300}",
            self.servers[socket.gateway].name,
            format!("{frame:?}")
        );
        self.send_on_socket(socket, move |gateway, now, id| {
            gateway.sockets.get_mut(&id).expect("an open connection has a socket").awaits_hello = false;
            gateway.core.handle_frame(now, id, encoding, frame)
        });
    }

    fn close_session_socket(&mut self, index: usize, socket: Option<SocketAddress>) {
        if let Some(socket) = socket {
            self.clients.sessions[index].decoders.remove(&socket.id);
            self.close_socket_at_gateway(socket);
        }
    }

    fn provide_token(&mut self, index: usize) {
        let lifetime = self.config.token_lifetime;
        let is_stale = self.now < self.clients.stale_tokens_until;
        let age_ms = if is_stale { lifetime.as_millis() as u64 + 2000 } else { 0 };
        let (subject, roles) = (format!("session-{index}"), [USER_ROLE.to_owned()]);
        let token = TOKEN_KEY.mint(&subject, &roles, self.get_time_ms() - age_ms, lifetime);
        self.clients.sessions[index].core.handle_token(self.now, Ok(token.expect("the subject is valid")));
        self.drive_session(index);
    }

    fn check_reply(&mut self, index: usize, request: Request, reply: Reply) {
        let (session, checker) = (&mut self.clients.sessions[index], &mut self.checker);
        checker.raise_floor(&mut session.floor, reply.cursor);
        match request {
            Request::Mutation(call) => {
                checker.check_mutation_reply(call, &reply.result, reply.cursor);
                session.watches.raise_live_floor(checker, reply.cursor);
                if reply
                    .result
                    .as_ref()
                    .is_err_and(|error| error.system_code() == Some(SystemCode::Overloaded))
                {
                    session.backoff_duration_at_failure.get_or_insert(session.backoff_duration);
                }
                session.replies.insert(call, reply);
            }
            Request::Query(floor) => checker.check_read(floor, Some(&reply.result), reply.cursor),
            Request::Join(..) => panic!("session {index} got a call's reply to a join"),
        }
    }

    fn check_notification(&mut self, index: usize, notification: Notification) {
        let (session, checker) = (&mut self.clients.sessions[index], &mut self.checker);
        match notification {
            Notification::Reply { id, reply } => {
                let request = session.requests.remove(&id).expect("a reply is for a pending request");
                self.check_reply(index, request, reply);
            }
            Notification::Joined { id, result } => {
                let Some(Request::Join(floor, rooms)) = session.requests.remove(&id) else {
                    panic!("session {index} joined {id}, which is not a pending join");
                };
                match result {
                    Ok(Joined { result, cursor }) => {
                        checker.check_read(floor, result.map(Ok).as_ref(), Some(cursor));
                        checker.raise_floor(&mut session.floor, Some(cursor));
                        session.subscriptions.insert(id, StreamCheck::new(rooms, cursor));
                    }
                    Err(error) => checker.check_read(floor, Some(&Err(error)), None),
                }
            }
            Notification::Item { id, item } => match (item, session.subscriptions.get_mut(&id)) {
                (SubscriptionItem::Removed { error, .. }, _) => {
                    assert!(checker.is_loss_accepted, "session {index} lost a room: {error}");
                    session.subscriptions.remove(&id);
                    session.core.leave(id);
                }
                (SubscriptionItem::Event(event), Some(stream)) => {
                    stream.check_event(checker, &event.room, &event.data, event.cursor);
                    stream.check_list_event(checker, &event);
                    checker.raise_floor(&mut session.floor, Some(event.cursor));
                }
                (SubscriptionItem::Gap { rooms, reason, seq }, Some(stream)) => {
                    stream.check_gap(checker, rooms, reason, seq)
                }
                (item, None) => panic!("session {index} got {item:?} for {id}, which is not a subscription"),
            },
            Notification::State(ConnectionState::Closed { error }) => {
                panic!("session {index} was closed: {error}")
            }
            Notification::Watches { live_cursor, items } => self.check_watch_items(index, live_cursor, items),
            Notification::Moved { .. } => {
                session.move_count += 1;
                checker.coverage.record(Path::ClientMoved);
            }
            Notification::State(ConnectionState::Reconnecting { .. }) => session.loss_count += 1,
            Notification::State(_) => {}
        }
    }
}
