//! The client's protocol logic as a deterministic state machine. This file has its connection's life.

mod acknowledgement;
mod answers;
mod backoffs;
mod codec;
mod delay_probe;
pub mod failure;
mod interface;
mod liveness;
mod records;
mod requests;
mod rooms;
mod save_queue;
mod saved_state;
mod saving;
mod standby;
mod subject;
mod submission;
mod token;
mod watches;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_protocol::frame::{ClientFrame, Features, PROTOCOL_VERSION};
use curlew_types::{
    Branch, CallError, Cursor, Epoch, Event, NodeName, RoomAddress, Seq, SessionId, SystemCode,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub use self::codec::{SocketCodec, SocketError};
pub use self::interface::{
    Command, ConnectionState, CoreConfig, Joined, Notification, Reply, RequestId, RequestOptions, RoomEvent,
    SubscriptionItem, WatchItem, WatchSnapshot, format_variant,
};
use self::liveness::{Liveness, Verdict};
use self::requests::{Body, Requests, SendContext};
use self::rooms::Rooms;
pub use self::saved_state::{
    FirstSend, Identity, LogError, SavedMutation, SavedOutcome, SavedState, StateChange,
};
use self::standby::{MoveCause, Standby};
use self::subject::ClientSubject;
use self::token::Token;
use self::watches::Watches;
use crate::failure::{draw_backoff, is_skipped_by_leader, report_unstored};

/// How long a connection may take to reach `welcome`. Each failure in a row adds a second.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long a connection must last to reset the backoff.
const STABLE_CONNECTION_AGE: Duration = Duration::from_secs(1);
/// A client that has made no request and got no event for this long is idle. It spreads its reconnect over as
/// long, so that the busy clients of a dead node do not queue behind the idle ones.
const IDLE_TIME: Duration = Duration::from_secs(1);
/// A wall clock that gains this much on the monotonic one shows that the machine slept.
const MIN_SUSPENSION: Duration = Duration::from_secs(5);

#[expect(clippy::large_enum_variant, reason = "a client has one phase, and is nearly always open")]
enum Phase {
    /// Without a socket, until `connect_at` and until there is a token.
    Waiting {
        connect_at: Duration,
        /// The part of that wait which a request cancels.
        idle_delay: Duration,
    },
    /// Between `Command::Connect` and `welcome`.
    Connecting {
        started_at: Duration,
        deadline: Duration,
    },
    Open(Connection),
    Closed(CallError),
}

struct Connection {
    node: NodeName,
    opened_at: Duration,
    /// When the last frame other than a heartbeat arrived.
    active_at: Duration,
    liveness: Liveness,
    /// Cluster time, and the monotonic time at which the node's report of it arrived.
    clock: (u64, Duration),
    resume: Resume,
    /// The rooms of each unanswered join or resume, abandoned ones included. They are pinned.
    unanswered_joins: BTreeMap<RequestId, Vec<RoomAddress>>,
}

impl Connection {
    fn estimate_cluster_time_ms(&self, now: Duration) -> u64 {
        let (time_ms, received_at) = self.clock;
        time_ms.saturating_add(now.saturating_sub(received_at).as_millis() as u64)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Resume {
    Sent { id: RequestId, failure_count: u32 },
    Waiting { retry_at: Duration, failure_count: u32 },
    Done,
}

/// One client, without I/O, a clock or OS randomness.
///
/// After any `&mut` call, drain [`poll_command`](Self::poll_command) before reporting more about
/// the socket, drain [`poll_notification`](Self::poll_notification), and arrange for
/// [`handle_timeout`](Self::handle_timeout) at [`next_timeout`](Self::next_timeout). `now` is
/// monotonic time from any origin. The first timeout is due at once, and starts the connection.
pub struct ClientCore {
    config: CoreConfig,
    rng: ChaCha8Rng,
    endpoint_count: usize,
    endpoint_index: usize,
    /// The endpoints that are yet to be tried before a failed one is tried again.
    untried_endpoint_indexes: Vec<usize>,
    phase: Phase,
    /// The move in progress. Only an open connection has one.
    standby: Option<Box<Standby>>,
    /// The connections in a row that failed before they were stable.
    failure_count: u32,
    /// The connections that were dropped for an unanswered ping, since the last answer on a stable one.
    failed_probe_count: u32,
    token: Token,
    subject: ClientSubject,
    /// The epoch of the last `welcome`, and of every pending mutation that was sent.
    epoch: Epoch,
    /// The branch that the connection last named.
    branch: Option<Branch>,
    session: SessionId,
    requests: Requests,
    rooms: Rooms,
    watches: Watches,
    /// Every event of every subscription up to this cursor was delivered, or a gap notice for it.
    stream_cursor: Option<Cursor>,
    /// The events of a record whose end has not arrived. The next connection repeats them.
    open_record: Vec<Event>,
    /// The newest cursor of `epoch` in any frame.
    newest_cursor: Option<Cursor>,
    /// Whether an earlier client may have seen a newer cursor. Reads have no `after` until a query is answered.
    needs_read_barrier: bool,
    /// The end of the newest gap of `epoch`. Reads have no `after` until `newest_cursor` has reached it.
    gap_seq: Seq,
    /// The failures that wait for the deletion of their saved mutations.
    unsaved_failures: Vec<(RequestId, CallError)>,
    /// The saved outcomes of earlier clients, until this one has proved to be their owner.
    withheld_outcomes: BTreeMap<RequestId, Reply>,
    has_closed_with_unsaved_mutations: bool,
    /// The wall clock less the monotonic one, at the last check.
    wall_clock_offset: Option<Duration>,
    ignored_event_count: u64,
    commands: VecDeque<Command>,
    notifications: VecDeque<Notification>,
}

impl ClientCore {
    /// Creates a client of `endpoint_count` endpoints with a fixed `token`, or with none.
    ///
    /// `seed` determines the session id, so no two clients of one subject may share it.
    ///
    /// # Panics
    ///
    /// If `endpoint_count` is 0.
    pub fn new(config: CoreConfig, endpoint_count: usize, token: Option<String>, seed: u128) -> Self {
        assert!(endpoint_count > 0, "endpoint_count must be positive");
        let mut seed_bytes = [0; 32];
        seed_bytes[..16].copy_from_slice(&seed.to_le_bytes());
        let mut rng = ChaCha8Rng::from_seed(seed_bytes);
        let first_index = config.first_endpoint_index.unwrap_or_else(|| rng.random_range(0..endpoint_count));
        let mut subject = ClientSubject::from_option(config.subject.clone());
        if let Some(token) = &token {
            // If this refuses the token, it also refuses its `welcome`.
            subject.accept_token(token);
        }
        Self {
            subject,
            config,
            session: SessionId(rng.random()),
            rng,
            endpoint_count,
            endpoint_index: first_index % endpoint_count,
            untried_endpoint_indexes: Vec::new(),
            phase: Phase::Waiting { connect_at: Duration::ZERO, idle_delay: Duration::ZERO },
            standby: None,
            failure_count: 0,
            failed_probe_count: 0,
            token: Token::from_value(token),
            epoch: Epoch::default(),
            branch: None,
            requests: Requests::default(),
            rooms: Rooms::default(),
            watches: Watches::default(),
            stream_cursor: None,
            open_record: Vec::new(),
            newest_cursor: None,
            needs_read_barrier: false,
            gap_seq: Seq(0),
            unsaved_failures: Vec::new(),
            withheld_outcomes: BTreeMap::new(),
            has_closed_with_unsaved_mutations: false,
            wall_clock_offset: None,
            ignored_event_count: 0,
            commands: VecDeque::new(),
            notifications: VecDeque::new(),
        }
    }

    /// As [`new`](Self::new), but tokens come from [`Command::FetchToken`]. They must all have one
    /// subject, because call ids are scoped to it. Another closes the client with `invalid_token`.
    pub fn with_token_provider(config: CoreConfig, endpoint_count: usize, seed: u128) -> Self {
        Self { token: Token::from_provider(), ..Self::new(config, endpoint_count, None, seed) }
    }

    /// Stops permanently. Pending requests fail, subscriptions lose their rooms, and watches end.
    pub fn close(&mut self) {
        self.close_with(CallError::system(SystemCode::Unavailable, "the client is closed"));
    }

    /// Reports that the WebSocket of [`Command::Connect`] is open.
    pub fn handle_connected(&mut self) {
        if let Phase::Connecting { .. } = self.phase {
            self.commands.push_back(Command::Send(create_hello(
                self.token.take_for_hello(),
                None,
                self.epoch,
            )));
        }
    }

    /// Reports that the WebSocket was lost or could not be opened. The core then commands `Close`, or
    /// `PromoteStandby`.
    pub fn handle_disconnected(&mut self, now: Duration, reason: impl Into<String>) {
        match &self.phase {
            Phase::Waiting { .. } | Phase::Closed(_) => return,
            Phase::Open(connection) if now >= connection.opened_at + STABLE_CONNECTION_AGE => {
                self.failure_count = 0;
            }
            Phase::Open(_) | Phase::Connecting { .. } => {}
        }
        let mut is_idle = self.config.heartbeat_interval.is_none() && self.requests.pending_count() == 0;
        is_idle &= matches!(&self.phase, Phase::Open(connection) if now >= connection.active_at + IDLE_TIME);
        if let Phase::Open(_) = self.phase {
            self.reset_connection();
        }
        self.notify_state(ConnectionState::Reconnecting { reason: reason.into() });
        if self.standby.is_some() {
            self.promote_standby(now);
            return self.flush_requests(now);
        }
        self.endpoint_index = self.draw_next_endpoint();
        let idle_delay = if is_idle { IDLE_TIME.mul_f64(self.rng.random()) } else { Duration::ZERO };
        let connect_at = now + draw_backoff(&mut self.rng, self.failure_count) + idle_delay;
        self.phase = Phase::Waiting { connect_at, idle_delay };
        self.failure_count = self.failure_count.saturating_add(1);
        self.commands.push_back(Command::Close);
    }

    /// Replaces the connection at once, without a backoff, because the process was suspended or the network changed.
    /// The socket may then be dead without notice, and the estimate of cluster time wrong.
    pub fn reconnect(&mut self, now: Duration, reason: &str) {
        self.close_standby();
        self.handle_disconnected(now, reason);
        if let Phase::Waiting { .. } = self.phase {
            self.phase = Phase::Waiting { connect_at: now, idle_delay: Duration::ZERO };
            (self.failure_count, self.failed_probe_count) = (0, 0);
            self.token.cancel_backoff(now);
        }
    }

    /// Reconnects if the machine slept, which stops most monotonic clocks. Call it before each request and input.
    /// A mutation would otherwise carry a `firstSentMs` so old that every node refuses it.
    pub fn check_wall_clock(&mut self, now: Duration, unix_time: Duration) {
        let offset = unix_time.saturating_sub(now);
        if self.wall_clock_offset.replace(offset).is_some_and(|previous| offset > previous + MIN_SUSPENSION) {
            self.reconnect(now, "the machine was suspended");
        }
    }

    /// Answers [`Command::FetchToken`] with a token, or with why there is none.
    pub fn handle_token(&mut self, now: Duration, token: Result<String, String>) {
        match token {
            Ok(token) => {
                if !self.check_subject(now, |subject| subject.accept_token(&token)) {
                    return;
                }
                self.token.set_value(token);
                self.flush_requests(now);
            }
            Err(error) => {
                self.token.retry_fetch(now, &mut self.rng);
                if let Phase::Waiting { .. } = self.phase {
                    let reason = format!("the token provider failed: {error}");
                    self.notify_state(ConnectionState::Reconnecting { reason });
                }
            }
        }
    }

    /// Does what is due at `now`. Calling it early is harmless.
    pub fn handle_timeout(&mut self, now: Duration) {
        if let Phase::Closed(_) = self.phase {
            return;
        }
        if self.token.start_due_fetch(now) {
            self.refuse_unbound_mutations();
            self.apply_verification(now);
            self.commands.push_back(Command::FetchToken);
        }
        while let Some(id) = self.requests.find_expired(now) {
            let cause =
                self.requests.get_mut(id).expect("an expired request is pending").take_timeout_error();
            self.abandon_request(id, cause);
        }
        self.requests.release_due_retries(now);
        self.watches.handle_timeout(now, &mut self.notifications);
        if self.standby.as_ref().is_some_and(|standby| now >= standby.deadline) {
            self.handle_standby_disconnected(now);
        }
        self.check_connection_timers(now);
        if let Phase::Open(connection) = &mut self.phase
            && let Some(id) = self.watches.check_probe(now, &mut self.notifications)
        {
            connection.liveness.record_ping(now);
            self.commands.push_back(Command::Send(ClientFrame::Ping { id: Some(id) }));
        }
        self.flush_requests(now);
    }

    /// Returns when `handle_timeout` is next due, or `None` if the client is closed.
    pub fn next_timeout(&self) -> Option<Duration> {
        let phase_timeout = match &self.phase {
            Phase::Closed(_) => return None,
            Phase::Waiting { connect_at, .. } => Some(*connect_at).filter(|_| !self.token.is_missing()),
            Phase::Connecting { deadline, .. } => Some(*deadline),
            Phase::Open(Connection { liveness, resume: Resume::Waiting { retry_at, .. }, .. }) => {
                Some(liveness.next_timeout().min(*retry_at))
            }
            Phase::Open(connection) => Some(connection.liveness.next_timeout()),
        };
        let standby_timeout = self.standby.as_ref().map(|standby| standby.deadline);
        let can_send = matches!(self.phase, Phase::Open(_)) && self.standby.is_none();
        let watch_timeout = self.watches.next_timeout(can_send);
        [
            phase_timeout,
            standby_timeout,
            watch_timeout,
            self.watches.next_probe_timeout().filter(|_| matches!(self.phase, Phase::Open(_))),
            self.token.next_timeout(),
            self.requests.next_timeout(),
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// Returns the next I/O to perform.
    pub fn poll_command(&mut self) -> Option<Command> {
        self.commands.pop_front()
    }

    /// Returns the next notification for the application.
    pub fn poll_notification(&mut self) -> Option<Notification> {
        self.notifications.pop_front()
    }

    /// Returns whether the client has stopped permanently.
    pub fn is_closed(&self) -> bool {
        matches!(self.phase, Phase::Closed(_))
    }

    /// Returns the id of the current session, which changes with the epoch.
    pub fn session(&self) -> SessionId {
        self.session
    }

    /// Returns the endpoint that is in use or being tried. Its replies may precede
    /// [`ConnectionState::Connected`], which also waits for the rooms to resume.
    pub fn endpoint_index(&self) -> usize {
        self.endpoint_index
    }

    /// Returns the cursor through which every subscription's items have been queued.
    pub fn stream_cursor(&self) -> Option<Cursor> {
        self.stream_cursor
    }

    /// Returns the number of calls and joins that have not ended.
    pub fn pending_count(&self) -> usize {
        self.requests.pending_count()
    }

    /// Returns the number of events that no subscription took. Only those that were in flight when
    /// a room was left, or a join abandoned, are legitimate.
    pub fn ignored_event_count(&self) -> u64 {
        self.ignored_event_count
    }

    /// Until the subject is known, the user may have changed since a mutation that precedes a repeated fetch.
    fn refuse_unbound_mutations(&mut self) {
        if self.subject.is_known() || !self.token.has_repeated_fetch() {
            return;
        }
        let message =
            "the token provider gave no first token, so the call's user is unknown: set the option subject";
        for id in self.requests.list_ids() {
            if self.requests.get_mut(id).is_some_and(|request| matches!(request.body, Body::Mutation { .. }))
            {
                self.abandon_request(id, CallError::system(SystemCode::InvalidToken, message));
            }
        }
    }

    /// Closes the client and returns `false` if `accept` does, because its requests belong to another user.
    fn check_subject(&mut self, now: Duration, accept: impl FnOnce(&mut ClientSubject) -> bool) -> bool {
        if self.is_closed() {
            return false;
        }
        let previous_identity = self.subject.create_identity(self.epoch);
        if accept(&mut self.subject) {
            self.apply_verification(now);
            if self.subject.create_identity(self.epoch) != previous_identity {
                self.save_identity();
            }
            return true;
        }
        let error =
            CallError::system(SystemCode::InvalidToken, "the token must have the subject of the client");
        // The saved state is another user's, so this client's own mutations must not stay in it.
        self.abandon_deferred_mutations(&error);
        for id in self.requests.list_ids() {
            if self.subject.is_unverified()
                && self.requests.get_mut(id).is_some_and(|request| !request.may_have_run())
            {
                self.abandon_request(id, error.clone());
            }
        }
        self.close_with(error);
        false
    }

    fn cancel_idle_delay(&mut self) {
        if let Phase::Waiting { connect_at, idle_delay } = &mut self.phase {
            *connect_at -= std::mem::take(idle_delay);
        }
    }

    /// Forgets what belonged to the open connection, and queues its requests for the next one.
    fn reset_connection(&mut self) {
        for id in self.requests.list_sent_without_retry() {
            let message = "the connection was lost, and the call has retry: false";
            self.abandon_request(id, CallError::system(SystemCode::Unavailable, message));
        }
        self.requests.reset_connection();
        self.rooms.reset_connection();
        self.watches.reset_connection(&mut self.notifications);
        self.open_record.clear();
    }

    /// Returns a random endpoint, which is the current one only if there is no other.
    fn draw_other_endpoint(&mut self) -> usize {
        let step = if self.endpoint_count > 1 { self.rng.random_range(1..self.endpoint_count) } else { 0 };
        (self.endpoint_index + step) % self.endpoint_count
    }

    /// Returns the endpoint to try after a failure. The attempts visit every endpoint, in random order: in the order
    /// of the list, a lost zone's clients would wait for each of its endpoints, and all reach the same live one.
    fn draw_next_endpoint(&mut self) -> usize {
        if self.failure_count == 0 || self.untried_endpoint_indexes.is_empty() {
            self.untried_endpoint_indexes =
                (0..self.endpoint_count).filter(|index| *index != self.endpoint_index).collect();
        }
        match self.untried_endpoint_indexes.len() {
            0 => self.endpoint_index,
            count => self.untried_endpoint_indexes.swap_remove(self.rng.random_range(0..count)),
        }
    }

    fn is_answer_owed(&self) -> bool {
        let Phase::Open(connection) = &self.phase else { return false };
        self.requests.is_answer_owed()
            || self.watches.is_answer_owed()
            || !connection.unanswered_joins.is_empty()
    }

    /// Sends a new token, and the ready requests that fit the window.
    fn flush_requests(&mut self, now: Duration) {
        if !self.try_finish_move(now) {
            return;
        }
        let Phase::Open(connection) = &mut self.phase else { return };
        if let Some(token) = self.token.take_unsent() {
            self.commands.push_back(Command::Send(ClientFrame::Authenticate { token }));
        }
        let context = SendContext {
            session: self.session,
            epoch: self.epoch,
            cluster_time_ms: connection.estimate_cluster_time_ms(now),
            after: self
                .newest_cursor
                .filter(|cursor| !self.needs_read_barrier && cursor.position.seq >= self.gap_seq),
            is_resuming: connection.resume != Resume::Done,
        };
        self.requests.prepare_first_sends(&context);
        while let Some(frame) =
            self.requests.pop_frame(&context).or_else(|| self.watches.pop_frame(now, context.after))
        {
            if let ClientFrame::Join { id, rooms, .. } = &frame {
                self.rooms.pin_rooms(rooms);
                connection.unanswered_joins.insert(*id, rooms.clone());
            }
            connection.liveness.record_request(now);
            self.commands.push_back(Command::Send(frame));
        }
    }

    fn check_connection_timers(&mut self, now: Duration) {
        match &mut self.phase {
            Phase::Waiting { connect_at, .. } if now >= *connect_at && !self.token.is_missing() => {
                let timeout = CONNECT_TIMEOUT + Duration::from_secs(self.failure_count.min(7).into());
                self.phase = Phase::Connecting { started_at: now, deadline: now + timeout };
                self.commands.push_back(Command::Connect { endpoint_index: self.endpoint_index });
            }
            Phase::Connecting { deadline, .. } if now >= *deadline => {
                self.handle_disconnected(now, "the connection attempt timed out");
            }
            Phase::Open(connection) => {
                let resume = connection.resume;
                match connection.liveness.check_timers(now) {
                    Verdict::Healthy => {}
                    Verdict::SendPing => self
                        .commands
                        .push_back(Command::Send(ClientFrame::Ping { id: self.watches.start_probe(now) })),
                    Verdict::Silent => {
                        self.handle_disconnected(now, "the node sent nothing for two heartbeat intervals");
                    }
                    Verdict::Suspect => self.start_move(now, MoveCause::Silence),
                    Verdict::Unresponsive => {
                        self.failed_probe_count = self.failed_probe_count.saturating_add(1);
                        self.handle_disconnected(now, "the node did not answer a ping");
                    }
                }
                if let Resume::Waiting { retry_at, failure_count } = resume
                    && now >= retry_at
                {
                    self.start_resume(now, failure_count);
                }
            }
            Phase::Waiting { .. } | Phase::Connecting { .. } | Phase::Closed(_) => {}
        }
    }

    fn start_resume(&mut self, now: Duration, failure_count: u32) {
        let Phase::Open(connection) = &mut self.phase else { return };
        let rooms = self.rooms.list_addresses();
        let Some(cursor) = self.stream_cursor.filter(|_| !rooms.is_empty()) else {
            return self.finish_resume();
        };
        let id = self.requests.allocate_id();
        self.rooms.pin_rooms(&rooms);
        connection.unanswered_joins.insert(id, rooms.clone());
        connection.resume = Resume::Sent { id, failure_count };
        connection.liveness.record_request(now);
        self.commands.push_back(Command::Send(ClientFrame::Resume { id, rooms, cursor }));
    }

    fn finish_resume(&mut self) {
        let Phase::Open(connection) = &mut self.phase else { return };
        connection.resume = Resume::Done;
        let node = connection.node.clone();
        self.notify_state(ConnectionState::Connected { node, endpoint_index: self.endpoint_index });
    }

    /// Ends a request that has no stored outcome.
    fn abandon_request(&mut self, id: RequestId, cause: CallError) {
        let Some(request) = self.requests.remove_request(id) else { return };
        if request.is_awaited_by_successor() && !is_skipped_by_leader(&cause) {
            self.requests.resend_successor(id);
        }
        let error = report_unstored(cause, request.may_have_run());
        self.requests.save_outcome(id, &request, &Err(error.clone()), None);
        match request.body {
            Body::Join { .. } => {
                self.notifications.push_back(Notification::Joined { id, result: Err(error) })
            }
            Body::Query { .. } | Body::Mutation { .. } => self.report_failure(id, error, true),
        }
    }

    fn evict_room(&mut self, room: &RoomAddress, error: &CallError) {
        for id in self.rooms.evict_room(room) {
            let item = SubscriptionItem::Removed { room: room.clone(), error: error.clone() };
            self.notifications.push_back(Notification::Item { id, item });
        }
    }

    fn send_leave(&mut self, rooms: Vec<RoomAddress>) {
        if !rooms.is_empty() {
            self.commands.push_back(Command::Send(ClientFrame::Leave { rooms }));
        }
    }

    fn close_with(&mut self, error: CallError) {
        match self.phase {
            Phase::Closed(_) => return,
            Phase::Waiting { .. } => {}
            Phase::Connecting { .. } | Phase::Open(_) => self.commands.push_back(Command::Close),
        }
        self.close_standby();
        self.phase = Phase::Closed(error.clone());
        self.close_saved_mutations(&error);
        for id in self.requests.list_ids() {
            self.abandon_request(id, error.clone());
        }
        self.watches.end_all(&error, &mut self.notifications);
        for room in self.rooms.list_addresses() {
            self.evict_room(&room, &error);
        }
        self.notify_state(ConnectionState::Closed { error });
    }

    fn notify_state(&mut self, state: ConnectionState) {
        self.notifications.push_back(Notification::State(state));
    }
}

fn create_hello(token: Option<String>, max_connections: Option<u64>, epoch: Epoch) -> ClientFrame {
    let epoch = (epoch != Epoch::default()).then_some(epoch);
    let features = Features { progress: true, record_ends: true, moves: true, ..Features::default() };
    ClientFrame::Hello { version: PROTOCOL_VERSION, token, features: Some(features), max_connections, epoch }
}
