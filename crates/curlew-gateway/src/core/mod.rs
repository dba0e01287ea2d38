//! One shard of a gateway as a state machine. It has no socket, thread, clock or source of randomness,
//! so the same inputs always give the same outputs.
//!
//! After each batch of `open_*`, `start_*` and `handle_*` calls, the caller runs [`Core::handle_timeout`]
//! and [`Core::flush`], and empties [`Core::poll_output`]. It does so again by [`Core::poll_timeout`].
//! A caller that simulates clients passes their frames to [`Core::handle_frame`], and decodes what
//! `flush` writes with a [`FrameDecoder`](crate::FrameDecoder).

mod access;
mod admin;
mod admission;
mod balance;
mod block_store;
mod bulk_targets;
mod byte_queue;
mod call_shares;
mod calls;
mod check_queue;
mod closing;
mod connection;
mod deadlines;
mod delivery;
mod dispatch;
mod frames;
mod grants;
mod heartbeats;
mod history;
mod history_queue;
mod hot_window;
mod input_coalescing;
mod listeners;
mod login_state;
mod logins;
mod moves;
mod operation_queue;
mod operations;
mod outbox;
mod outbox_buffer;
mod output;
mod output_eviction;
mod output_pool;
mod permits;
mod presence;
mod replies;
mod request_failures;
mod request_windows;
mod requests;
mod revocations;
mod room_buffer;
mod rooms;
mod schedule;
mod service;
mod shapes;
mod shard;
mod small_buffers;
mod statistics;
mod status;
mod stream;
mod stream_state;
mod timeouts;
mod upstream;
mod watch_frames;
mod watches;
mod write_buffer;

use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::Encoding;
use curlew_protocol::admin::AdminRequest;
use curlew_protocol::frame::ClientFrame;
use curlew_protocol::link::{Call, LinkRequest, LinkResponse, NodeStatus, RequestId};
use curlew_types::{Auth, CallError};

pub use self::admission::EventStreamRequest;
pub use self::balance::ConnectionCounter;
pub(crate) use self::bulk_targets::SessionStep;
pub use self::calls::HttpCallOptions;
pub(crate) use self::deadlines::DRAIN_REPLY_STALL_TIMEOUT;
pub use self::delivery::WriteResult;
pub(crate) use self::moves::MOVE_TIMEOUT;
pub(crate) use self::output::DisconnectReason;
pub use self::output::{ConnectionId, LinkId, Output};
pub(crate) use self::requests::REQUEST_OVERHEAD_BYTES;
pub use self::schedule::WriteThread;
use self::shard::ShardState;
use self::statistics::{Counts, Sizes};
pub use self::upstream::{EpochStore, SharedEpoch};
pub use self::watch_frames::WatchStreamRequest;
pub use self::watches::WatchedQuery;
use crate::GatewayConfig;
use crate::token::Identity;

/// The connections, rooms, pending requests and links of one shard.
pub struct Core {
    shard: ShardState,
}

impl Core {
    /// Creates one of `config.shard_count` shards. `seed` decides its jitter and its order of nodes, and
    /// `unix_time_ms` is the process's wall clock.
    pub fn new(now: Duration, unix_time_ms: u64, config: GatewayConfig, seed: u64) -> Self {
        Self { shard: ShardState::new(now, unix_time_ms, config, seed) }
    }

    /// Adds a WebSocket connection. `handshake_response` is written ahead of its frames.
    pub fn open_websocket(
        &mut self,
        now: Duration,
        address: IpAddr,
        handshake_response: &[u8],
    ) -> ConnectionId {
        admission::open_websocket(&mut self.shard, now, address, handshake_response)
    }

    /// Adds a Server-Sent Events connection. The core writes its whole HTTP response.
    pub fn open_event_stream(&mut self, now: Duration, request: EventStreamRequest) -> ConnectionId {
        admission::open_event_stream(&mut self.shard, now, request)
    }

    /// Forgets connection `id`, whose socket has closed or failed. Its calls may still commit.
    pub fn remove_connection(&mut self, id: ConnectionId) {
        closing::remove_connection(&mut self.shard, id)
    }

    /// Sets whether clients send more than the shard can read, so that it refuses WebSocket calls other than an admin's.
    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.shard.service.set_overloaded(is_overloaded);
    }

    /// Sets whether the shard's thread is short of CPU, so that [`Core::flush`] names other threads for writes.
    pub fn set_busy(&mut self, is_busy: bool) {
        delivery::set_busy(&mut self.shard, is_busy)
    }

    /// Sets by how much the paths to the gateway's clients are slower than they were.
    pub fn set_client_delay(&mut self, delay: Duration) {
        self.shard.upstream.set_client_delay(delay);
    }

    /// Writes to every connection with a reply or a quiet room's event, and then to some of the others.
    pub fn flush(
        &mut self,
        now: Duration,
        write: impl FnMut(ConnectionId, &[u8], WriteThread) -> WriteResult,
    ) {
        delivery::flush(&mut self.shard, now, write)
    }

    /// Reports that the socket of connection `id` accepts bytes again.
    pub fn handle_writable(&mut self, now: Duration, id: ConnectionId) {
        delivery::handle_writable(&mut self.shard, now, id)
    }

    /// Reports that the caller keeps `size_bytes` of the accepted writes to connection `id`, until the next report or
    /// [`Core::handle_writable`].
    pub(crate) fn set_unsent_bytes(&mut self, id: ConnectionId, size_bytes: usize) {
        delivery::set_unsent_bytes(&mut self.shard, id, size_bytes)
    }

    /// Reports that the thread to which connection `id` was lent has made its write.
    pub fn handle_returned(&mut self, now: Duration, id: ConnectionId) {
        delivery::handle_returned(&mut self.shard, now, id)
    }

    /// Handles bytes from the socket of connection `id`, and unmasks them in place.
    pub fn handle_bytes(&mut self, now: Duration, id: ConnectionId, bytes: &mut [u8]) {
        frames::handle_bytes(&mut self.shard, now, id, bytes)
    }

    /// Handles a frame that connection `id` sent in `encoding`, for callers that simulate no bytes.
    pub fn handle_frame(&mut self, now: Duration, id: ConnectionId, encoding: Encoding, frame: ClientFrame) {
        frames::handle_frame(&mut self.shard, now, id, encoding, frame)
    }

    /// Returns a token to pass to [`TokenVerifier::verify`](crate::TokenVerifier::verify), on another thread.
    /// There is none unless the verifier has an authority. [`Core::handle_token_result`] must follow.
    pub fn poll_token(&mut self) -> Option<(ConnectionId, String)> {
        logins::poll_token(&mut self.shard)
    }

    /// Reports the verification of the token of connection `id`.
    pub fn handle_token_result(
        &mut self,
        now: Duration,
        id: ConnectionId,
        result: Result<Identity, CallError>,
    ) {
        logins::handle_token_result(&mut self.shard, now, id, result)
    }

    /// Corrects the process's Unix time, after the system clock was stepped.
    pub fn set_unix_time(&mut self, now: Duration, unix_time_ms: u64) {
        self.shard.unix_time = (unix_time_ms, now);
    }

    /// Handles the next response of `link`. Those of a link that the core has closed are ignored.
    pub fn handle_link_response(&mut self, now: Duration, link: LinkId, response: LinkResponse) {
        dispatch::handle_link_response(&mut self.shard, now, link, response)
    }

    /// Reports that bytes have arrived on `link` which complete no response yet.
    pub fn handle_partial_response(&mut self, now: Duration, link: LinkId) {
        self.shard.upstream.record_partial_response(now, link);
        self.shard.admin_links.renew_link(now, link);
        if self.shard.stream.get_link() == Some(link) {
            self.shard.history.record_partial_response(now);
        }
    }

    /// Reports that `link` has closed or could not be opened.
    pub fn handle_link_closed(&mut self, now: Duration, link: LinkId) {
        dispatch::handle_link_closed(&mut self.shard, now, link)
    }

    /// Does whatever is due at `now`.
    pub fn handle_timeout(&mut self, now: Duration) {
        dispatch::handle_timeout(&mut self.shard, now)
    }

    /// Returns when [`Core::handle_timeout`] and [`Core::flush`] next have work. It may be in the past.
    pub fn poll_timeout(&self) -> Duration {
        dispatch::poll_timeout(&self.shard)
    }

    /// Returns the least time that the caller should leave between two batches of inputs, to save CPU.
    pub fn get_input_interval(&self) -> Duration {
        self.shard
            .input_coalescing
            .get_interval(self.shard.requests.count_pending() + self.shard.calls.get_size().0)
    }

    /// Sends an admin's request, once. [`Output::AdminReply`] answers it.
    pub fn start_admin_request(
        &mut self,
        now: Duration,
        auth: Arc<Auth>,
        request: AdminRequest,
    ) -> RequestId {
        let id = self.shard.requests.allocate_id();
        self.shard.admin_links.start_request(
            now,
            id,
            LinkRequest::Admin { id, auth, request },
            &self.shard.upstream,
            &mut self.shard.outputs,
        );
        id
    }

    /// Asks whether the token of `auth` was revoked, even of a node that does not serve.
    /// [`Output::AdminReply`] answers it, without text.
    pub fn start_revocation_check(&mut self, now: Duration, auth: Arc<Auth>) -> RequestId {
        let id = self.shard.requests.allocate_id();
        self.shard.admin_links.start_request(
            now,
            id,
            LinkRequest::CheckRevocation { id, auth },
            &self.shard.upstream,
            &mut self.shard.outputs,
        );
        id
    }

    /// Starts to shut down. Each connection, at a random time within the drain's spread, is advised to move. If
    /// it cannot, it takes no more requests, gets the answers that it awaits, and is closed.
    pub fn begin_drain(&mut self, now: Duration) {
        dispatch::begin_drain(&mut self.shard, now)
    }

    /// Returns when a sampled event arrived, if the last [`Core::flush`] wrote it to its listener.
    pub(crate) fn take_emit_start(&mut self) -> Option<Duration> {
        self.shard.statistics.take_emit_start()
    }

    pub(crate) fn take_statistics(&mut self) -> (Counts, Sizes) {
        status::take_statistics(&mut self.shard)
    }

    /// Returns the next action for the caller.
    pub fn poll_output(&mut self) -> Option<Output> {
        dispatch::poll_output(&mut self.shard)
    }

    /// Returns whether the shard has no connection and no unanswered request.
    pub fn is_idle(&self) -> bool {
        self.shard.connections.is_empty()
            && self.shard.requests.is_empty()
            && self.shard.calls.get_size().0 == 0
            && self.shard.admin_links.is_empty()
    }

    /// Returns the body of `GET /v1/status`: the embedding node's, or a standalone gateway's own.
    pub fn get_status(&self, now: Duration) -> NodeStatus {
        status::get_status(&self.shard, now)
    }

    /// Starts a call that arrived over HTTP. [`Output::CallReply`] answers it.
    pub fn start_call(&mut self, now: Duration, call: Call) -> RequestId {
        self.start_call_with_options(now, call, HttpCallOptions::default())
    }

    /// Like [`Self::start_call`], with the request's optional headers.
    pub fn start_call_with_options(
        &mut self,
        now: Duration,
        call: Call,
        options: HttpCallOptions,
    ) -> RequestId {
        replies::start_call(&mut self.shard, now, call, options)
    }

    /// Adds a Server-Sent Events connection that watches a query. The core writes its whole HTTP response.
    pub fn open_watch_stream(&mut self, now: Duration, request: WatchStreamRequest) -> ConnectionId {
        watch_frames::open_watch_stream(&mut self.shard, now, request)
    }
}
