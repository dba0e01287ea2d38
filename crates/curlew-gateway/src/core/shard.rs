//! The parts of one shard. The modules above this one pass each input between them.

use std::collections::BTreeSet;
use std::time::Duration;

use curlew_protocol::link::{LinkRequest, RequestId};
use curlew_types::limits::{MAX_REQUESTS_PER_CONNECTION, MAX_ROOMS_PER_CONNECTION};
use curlew_types::{CallError, Cursor, Position, SystemCode};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use slotmap::SlotMap;

use super::admin::AdminLinks;
use super::call_shares::CallShares;
use super::calls::CallTable;
use super::connection::Connection;
use super::grants::Grants;
use super::history_queue::HistoryQueue;
use super::input_coalescing::InputCoalescing;
use super::login_state::Logins;
use super::moves::{MoveContext, Moves};
use super::output::{ConnectionId, DisconnectReason, OutputQueue};
use super::output_pool::OutputPool;
use super::presence::PresenceReporter;
use super::request_windows::RequestWindows;
use super::requests::{RequestTable, Requester, measure_request};
use super::rooms::{MembershipKey, RoomKey, RoomTable};
use super::schedule::{FlushQueue, Priority};
use super::service::ServiceState;
use super::shapes::LinkShapes;
use super::statistics::Statistics;
use super::stream_state::StreamState;
use super::upstream::Upstream;
use super::watches::Watches;
use super::write_buffer::WriteBuffer;
use crate::GatewayConfig;
use crate::input_pool::InputPool;
use crate::rate_limits::RequestClass;

pub(super) struct ShardState {
    pub config: GatewayConfig,
    /// The shard's share of [`GatewayConfig::queue_bytes`].
    pub queue_limit_bytes: usize,
    pub room_buffer_limit_bytes: usize,
    pub logins: Logins,
    pub rng: ChaCha8Rng,
    pub outputs: OutputQueue,

    /// The time of the current input.
    pub now: Duration,
    /// A Unix time in milliseconds, and the monotonic time at which it held.
    pub unix_time: (u64, Duration),
    pub next_tick_at: Duration,
    pub moves: Moves,
    pub presence: PresenceReporter,

    pub upstream: Upstream,
    pub stream: StreamState,
    pub service: ServiceState,
    pub requests: RequestTable,
    pub calls: CallTable,
    pub call_shares: CallShares,
    pub request_windows: RequestWindows,
    pub shapes: LinkShapes,
    pub input_coalescing: InputCoalescing,
    pub admin_links: AdminLinks,

    pub rooms: RoomTable,
    pub grants: Grants,
    pub watches: Watches,
    pub connections: SlotMap<ConnectionId, Connection>,
    pub timers: BTreeSet<(Duration, ConnectionId)>,
    pub flush_queue: FlushQueue,
    pub history: HistoryQueue,
    pub write_buffer: WriteBuffer,
    pub output_pool: OutputPool,
    pub input_pool: InputPool,
    pub room_pool: InputPool,
    pub statistics: Statistics,
}

impl ShardState {
    pub fn new(now: Duration, unix_time_ms: u64, config: GatewayConfig, seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        let shard_count = config.shard_count.max(1);
        Self {
            queue_limit_bytes: config.queue_bytes / shard_count,
            room_buffer_limit_bytes: config.room_buffer_bytes / shard_count,
            logins: Logins::default(),
            outputs: OutputQueue::default(),
            now,
            unix_time: (unix_time_ms, now),
            next_tick_at: now,
            moves: Moves::default(),
            presence: PresenceReporter::new(seed, config.tokens.is_delegating()),
            upstream: Upstream::new(now, &config, &mut rng),
            stream: StreamState::default(),
            service: ServiceState::default(),
            requests: RequestTable::default(),
            calls: CallTable::new(config.slow_call_time),
            call_shares: CallShares::default(),
            request_windows: RequestWindows::new(config.link_window_bytes),
            shapes: LinkShapes::default(),
            input_coalescing: InputCoalescing::default(),
            admin_links: AdminLinks::default(),
            rooms: RoomTable::new(config.hot_delivery_count),
            grants: Grants::new(shard_count),
            watches: Watches::new(&config),
            connections: SlotMap::default(),
            timers: BTreeSet::new(),
            flush_queue: FlushQueue::new(&config),
            history: HistoryQueue::new(config.history_bytes_per_s / shard_count as u64),
            write_buffer: WriteBuffer::default(),
            output_pool: OutputPool::new(&config),
            input_pool: InputPool::new(config.queue_bytes / shard_count),
            room_pool: InputPool::new(config.room_pool_bytes / shard_count),
            statistics: Statistics::default(),
            rng,
            config,
        }
    }

    /// Returns how far the stream of connection `id` may advance now, if the shard has a stream.
    pub fn get_stream_limit(&self, id: ConnectionId) -> Option<Cursor> {
        let frontier = self.stream.get_frontier()?;
        let connection = &self.connections[id];
        let holds = [connection.get_hold(), self.grants.get_hold(connection.listener.get_unread())];
        let pauses = self.rooms.iterate_pauses(&connection.listener).map(|pause| pause.position);
        let hold: Option<Position> = holds.into_iter().flatten().chain(pauses).min();
        Some(Cursor {
            position: hold.map_or(frontier.position, |hold| hold.min(frontier.position)),
            ..frontier
        })
    }

    /// Has `membership` checked at once, if its room is paused.
    pub fn request_permit(&mut self, membership: MembershipKey) {
        let (id, room) = self.rooms.get_membership(membership);
        if let Some((_, frontier)) = self.rooms.get_pause(room).zip(self.stream.get_frontier()) {
            let Connection { identity, listener, .. } = &self.connections[id];
            let through = frontier.position.max(listener.position);
            self.grants.request_permit_check(membership, identity.auth.get_caller(), through);
        }
    }

    /// Does the same for those of the rooms `keys` that connection `id` is in.
    pub fn request_permits(&mut self, id: ConnectionId, keys: &[RoomKey]) {
        for &key in keys {
            if let Some(membership) = self.connections[id].listener.find_membership(key) {
                self.request_permit(membership);
            }
        }
    }

    pub fn schedule_flush(&mut self, id: ConnectionId, priority: Priority) {
        self.flush_queue.push(self.now, id, &mut self.connections[id].flush_state, priority);
    }

    /// Returns whether a message of `size_bytes` may enter the outbox of connection `id`. If not, the connection is
    /// flushed again after a delay.
    pub fn request_output_capacity(&mut self, id: ConnectionId, size_bytes: usize) -> bool {
        self.output_pool.request_capacity(self.now, id, self.connections[id].outbox.len(), size_bytes)
    }

    pub fn count_request(&self, id: ConnectionId, class: RequestClass) -> Result<(), CallError> {
        self.config.rate_limits.count_hashed_request(
            self.get_unix_time_ms(),
            self.connections[id].caller_hash,
            class,
        )
    }

    /// Checks that connection `id` may start another call or operation.
    pub fn admit_request(&self, id: ConnectionId) -> Result<(), CallError> {
        let connection = &self.connections[id];
        if connection.is_draining(self.now) {
            return Err(DisconnectReason::ShuttingDown.to_error());
        }
        if connection.call_count as usize + connection.get_operation_count() >= MAX_REQUESTS_PER_CONNECTION {
            let message =
                format!("a connection can have at most {MAX_REQUESTS_PER_CONNECTION} unanswered requests");
            return Err(CallError::system(SystemCode::Overloaded, message));
        }
        Ok(())
    }

    /// Returns the time against which tokens expire.
    pub fn get_token_time_ms(&self) -> u64 {
        self.config.tokens.get_token_time_ms(self.get_unix_time_ms())
    }

    pub fn get_unix_time_ms(&self) -> u64 {
        let (unix_time_ms, set_at) = self.unix_time;
        unix_time_ms + self.now.saturating_sub(set_at).as_millis() as u64
    }

    /// Returns the size of the unanswered calls and other requests.
    pub fn get_pending_bytes(&self) -> usize {
        self.requests.get_size_bytes() + self.calls.get_size().1
    }

    /// Returns why the shard takes no further call or other request now, if it does not.
    pub fn check_request_capacity(&self) -> Result<(), CallError> {
        if let Some(reason) = self.service.get_call_refusal() {
            return Err(reason.to_error());
        }
        if self.get_pending_bytes().max(self.request_windows.get_held_bytes()) >= self.queue_limit_bytes {
            return Err(CallError::system(
                SystemCode::Overloaded,
                "too many requests await an answer; retry",
            ));
        }
        Ok(())
    }

    /// Forwards `request`, or holds it until a node serves, or refuses it without having sent it.
    pub fn submit_request(
        &mut self,
        id: RequestId,
        request: LinkRequest,
        requester: Requester,
    ) -> Result<(), CallError> {
        self.check_request_capacity()?;
        let is_in_flight = self.service.is_forwarding();
        if is_in_flight {
            self.upstream.send(request.clone());
        }
        if let LinkRequest::Authorize { auth, .. } = &request {
            let size_bytes = measure_request(&request);
            let used_bytes = self.get_pending_bytes() + size_bytes;
            self.call_shares.charge_request(id, auth, size_bytes, used_bytes, self.queue_limit_bytes);
        }
        self.requests.insert_request(self.now, id, request, requester, is_in_flight);
        Ok(())
    }

    /// Removes request `id` and returns its requester.
    pub fn complete_request(&mut self, id: RequestId) -> Option<Requester> {
        self.call_shares.release_call(id);
        self.requests.complete(id)
    }

    pub fn subscribe(&mut self, keys: Vec<RoomKey>) {
        self.unsubscribe_released_rooms();
        let id = self.requests.allocate_id();
        let rooms = keys.iter().map(|&key| self.rooms.get_address(key)).collect();
        self.upstream.send(LinkRequest::Subscribe { id, rooms });
        self.stream.insert_subscription(id, keys);
    }

    pub fn unsubscribe_released_rooms(&mut self) {
        for rooms in self.rooms.take_released().chunks(MAX_ROOMS_PER_CONNECTION) {
            self.upstream.send(LinkRequest::Unsubscribe { rooms: rooms.to_vec() });
        }
    }

    pub fn borrow_moves(&mut self) -> (&mut Moves, MoveContext<'_>) {
        let Self { now, config, connections, upstream, rng, moves, .. } = self;
        (moves, MoveContext { now: *now, config, connections, upstream, rng })
    }
}
