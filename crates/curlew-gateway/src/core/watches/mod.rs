//! A shard's live queries.
//!
//! A round of the node only records results and wakes their watchers' connections. A connection's frames are chosen
//! and encoded when its socket can take them, so a slow client skips results and holds no queue.
//!
//! [`registrations`] talks to the node, [`evaluations`] keeps what it reports, [`group`] chooses what a connection
//! gets, and [`encoding`] writes that.

mod encoding;
mod evaluations;
mod group;
mod ranges;
mod registrations;
mod results;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::watch_link::{Binding, MAX_WATCH_LAG_MS, Round, WatchRequest, WatchResponse};
use curlew_types::limits::{MAX_WATCHED_BYTES_PER_CONNECTION, MAX_WATCHES_PER_CONNECTION};
use curlew_types::{Auth, CallError, Cursor, Position, Seq, SystemCode};
use slotmap::{SecondaryMap, new_key_type};

pub(super) use self::encoding::Recipient;
pub(crate) use self::encoding::WatchCounts;
use self::encoding::{FrameWriter, UpdateCache};
use self::evaluations::Evaluations;
use self::group::{Group, LinkView, WakeConditions};
use self::registrations::Registrations;
pub use self::registrations::WatchedQuery;
pub(super) use self::registrations::Watcher;
use super::output::{ConnectionId, DisconnectReason};
use super::schedule::Priority;
use crate::GatewayConfig;
use crate::input_pool::Reservation;
use crate::validation::check_limit;

const MAX_LAG: Duration = Duration::from_millis(MAX_WATCH_LAG_MS);

new_key_type! {
    /// Names a watch for as long as its client has it. Its id on the link changes with each restart.
    pub(super) struct WatchKey;
}

/// What [`Watches`] asks the core to do.
pub(super) enum WatchOutput {
    /// Write to the connection, which then calls [`Watches::take_frames`].
    Wake(ConnectionId, Priority),
    /// Tell the client that its watch has ended.
    Ended(Watcher, Box<CallError>),
    /// End the connection, whose results may be of records that a rollback has lost.
    RolledBack(ConnectionId),
}

/// A connection that has at least one watch.
#[derive(Default)]
struct WatchingConnection {
    group: Group,
    /// Whether `group` may be able to advance.
    is_woken: bool,
    /// Since when it has been woken, or has had a watch whose result waits for the output pool.
    owed_since: Option<Duration>,
    /// Its entries in [`Watches::wake_times`] and [`Watches::wake_seqs`].
    wake_conditions: WakeConditions,
    /// The size of its watches, which `reservation` covers.
    size_bytes: usize,
    reservation: Reservation,
}

impl WatchingConnection {
    fn mark_woken(&mut self, now: Duration) {
        self.is_woken = true;
        self.owed_since.get_or_insert(now);
    }
}

#[derive(Default)]
pub(super) struct Watches {
    connections: SecondaryMap<ConnectionId, Box<WatchingConnection>>,
    registrations: Registrations,
    evaluations: Evaluations,
    cache: UpdateCache,
    wake_times: BTreeSet<(Duration, ConnectionId)>,
    wake_seqs: BTreeSet<(Seq, ConnectionId)>,
    outputs: VecDeque<WatchOutput>,
    /// Since when the shard has had no node that is current.
    node_behind_since: Option<Duration>,
    /// The record that the event stream had reached [`MAX_LAG`] ago.
    overdue_seq: Seq,
    /// See [`LinkView::is_overdue`].
    is_link_overdue: bool,
    result_limit_bytes: usize,
    /// The time of the last round, tick or timeout.
    now: Duration,
    counts: WatchCounts,
}

impl Watches {
    pub fn new(config: &GatewayConfig) -> Self {
        Self {
            evaluations: Evaluations::new(config.hot_delivery_count),
            result_limit_bytes: config.watch_result_bytes / config.shard_count.max(1),
            ..Self::default()
        }
    }

    /// Returns the number of watches, and the size of their results.
    pub fn get_size(&self) -> (usize, usize) {
        (self.registrations.count_watches(), self.evaluations.get_size_bytes() + self.cache.get_size_bytes())
    }

    pub fn take_counts(&mut self) -> WatchCounts {
        std::mem::take(&mut self.counts)
    }

    pub fn poll_output(&mut self) -> Option<WatchOutput> {
        self.outputs.pop_front()
    }

    pub fn list_connections(&self) -> Vec<ConnectionId> {
        self.connections.keys().collect()
    }

    pub fn find_key(&self, watcher: Watcher) -> Option<WatchKey> {
        self.connections.get(watcher.connection)?.group.find_key(watcher.frame_id)
    }

    /// Returns what covers the watches of connection `id`, if it has any.
    pub(super) fn get_reservation(&self, id: ConnectionId) -> Option<&Reservation> {
        self.connections.get(id).map(|connection| &connection.reservation)
    }

    /// Adds a watch whose id is unused, if `reserve` can make its connection's reservation cover the given size.
    pub fn add_watch(
        &mut self,
        now: Duration,
        watcher: Watcher,
        auth: &Arc<Auth>,
        query: WatchedQuery,
        reserve: impl FnOnce(&mut Reservation, usize) -> bool,
    ) -> Result<(), CallError> {
        let connection =
            self.connections.entry(watcher.connection).expect("the connection is open").or_default();
        let watch_count = connection.group.count_watches();
        check_limit("the connection's number of watches", watch_count + 1, MAX_WATCHES_PER_CONNECTION)?;
        if !reserve(&mut connection.reservation, connection.size_bytes + query.get_size_bytes()) {
            if watch_count == 0 {
                self.connections.remove(watcher.connection);
            }
            let message = "the caller's watches exceed its share of the gateway's memory; end some, or retry";
            return Err(CallError::system(SystemCode::Overloaded, message));
        }
        connection.size_bytes += query.get_size_bytes();
        let key = self.registrations.add_watch(now, watcher, Arc::clone(auth), query);
        connection.group.add_watch(now, watcher.frame_id, key);
        Ok(())
    }

    pub fn remove_watch(&mut self, key: WatchKey) {
        let Watcher { connection: id, frame_id } = self.registrations.get_watcher(key);
        if self.connections[id].group.count_watches() == 1 {
            return self.remove_connection(id);
        }
        self.unsubscribe_watch(key);
        let connection = &mut self.connections[id];
        connection.size_bytes -= self.registrations.remove_watch(key).get_size_bytes();
        connection.reservation.shrink_to(connection.size_bytes);
        connection.group.remove_watch(frame_id);
        // The others may have been waiting for it.
        self.wake_connection(id, Priority::Urgent);
    }

    fn end_watch(&mut self, key: WatchKey, error: CallError) {
        self.outputs.push_back(WatchOutput::Ended(self.registrations.get_watcher(key), Box::new(error)));
        self.remove_watch(key);
    }

    /// Removes the watches of connection `id`, without a notice.
    pub fn remove_connection(&mut self, id: ConnectionId) {
        let Some(connection) = self.connections.get(id) else { return };
        for key in connection.group.list_keys() {
            self.unsubscribe_watch(key);
            self.registrations.remove_watch(key);
        }
        self.set_wake_conditions(id, WakeConditions::default());
        self.connections.remove(id);
    }

    fn unsubscribe_watch(&mut self, key: WatchKey) {
        if let Some(binding) = self.registrations.get_binding(key) {
            self.evaluations.set_subscribed(binding, key, false);
        }
    }

    fn restart_watch(&mut self, key: WatchKey, start_at: Duration) {
        self.unsubscribe_watch(key);
        self.registrations.restart_watch(key, start_at, self.evaluations.get_cursor());
        self.wake_watch(key, Priority::Backlog);
    }

    /// Makes the watches of connection `id` continue under `auth`. No later result is computed for the old identity.
    pub fn replace_auth(&mut self, now: Duration, id: ConnectionId, auth: &Arc<Auth>) {
        for key in self.connections.get(id).map(|connection| connection.group.list_keys()).unwrap_or_default()
        {
            self.registrations.set_auth(key, Arc::clone(auth));
            self.restart_watch(key, now);
        }
    }

    /// Makes every watch continue on the next link, from the cursor of the previous one.
    pub fn handle_link_change(&mut self, now: Duration) {
        self.registrations.forget_link();
        self.registrations.list_keys().into_iter().for_each(|key| self.restart_watch(key, now));
        self.evaluations.clear();
    }

    /// Records that connection `id` was sent the outcome of the mutation of record `seq`.
    pub fn record_reply(&mut self, now: Duration, id: ConnectionId, seq: Seq) {
        // The reply has queued the connection's write.
        if let Some(connection) = self.connections.get_mut(id)
            && connection.group.record_reply(seq)
        {
            connection.mark_woken(now);
        }
    }

    pub fn handle_response(&mut self, now: Duration, response: WatchResponse) {
        self.now = now;
        match response {
            WatchResponse::Round(round) => self.handle_round(now, round),
            WatchResponse::Ended { watches, error } => {
                for id in watches {
                    let Some(key) = self.registrations.take_ended_key(id) else { continue };
                    match self.registrations.take_retry_delay(key, &error) {
                        Some(delay) => self.restart_watch(key, now + delay),
                        None => self.end_watch(key, error.clone()),
                    }
                }
            }
        }
    }

    fn handle_round(&mut self, now: Duration, round: Round) {
        for update in round.updates {
            match self.evaluations.apply_update(now, update) {
                Ok((keys, priority)) => keys.into_iter().for_each(|key| self.wake_watch(key, priority)),
                Err(error) => {
                    tracing::error!(%error, "a node sent an invalid patch");
                    self.end_orphaned_watches(&CallError::system(SystemCode::Unavailable, error.to_string()));
                }
            }
        }
        self.evaluations.advance_cursor(now, round.cursor);
        round.bindings.into_iter().for_each(|binding| self.handle_binding(binding));
        round.released.into_iter().for_each(|id| self.evaluations.remove_evaluation(id));
        while let Some(&(seq, id)) = self.wake_seqs.first()
            && seq <= round.cursor.position.seq
        {
            self.set_wake_conditions(id, WakeConditions::default());
            self.wake_connection(id, Priority::Urgent);
        }
        self.check_link_lag(now);
        self.enforce_result_limit(now);
    }

    fn handle_binding(&mut self, binding: Binding) {
        let Some(key) = self.registrations.find_key(binding.watch) else { return };
        if !self.evaluations.contains_binding(&binding) {
            return self.end_watch(key, create_eviction_error());
        }
        if self.registrations.is_rolled_back(key, &binding) {
            return self
                .outputs
                .push_back(WatchOutput::RolledBack(self.registrations.get_watcher(key).connection));
        }
        self.unsubscribe_watch(key);
        self.registrations.bind_watch(key, binding);
        self.wake_watch(key, Priority::Urgent);
    }

    /// Frees the superseded results, then the bases of waiting clients' patches, and then the largest current results.
    fn enforce_result_limit(&mut self, now: Duration) {
        self.evaluations.remove_old_intervals(now, self.result_limit_bytes);
        if self.evaluations.get_size_bytes() <= self.result_limit_bytes {
            return;
        }
        self.connections.values_mut().for_each(|connection| connection.group.drop_patch_bases());
        // The margin keeps these passes over all watches rare.
        self.evaluations.evict_largest(self.result_limit_bytes / 8 * 7);
        self.end_orphaned_watches(&create_eviction_error());
    }

    /// Ends the watches that are bound to a removed evaluation.
    fn end_orphaned_watches(&mut self, error: &CallError) {
        for key in self.registrations.list_keys() {
            if self
                .registrations
                .get_binding(key)
                .is_some_and(|binding| !self.evaluations.contains_binding(binding))
            {
                self.end_watch(key, error.clone());
            }
        }
    }

    /// Takes the state of the event stream: whether it is current, and its frontier of [`MAX_LAG`] ago.
    pub fn handle_tick(
        &mut self,
        now: Duration,
        is_stream_current: bool,
        overdue_position: Option<Position>,
    ) {
        self.now = now;
        self.node_behind_since = (!is_stream_current).then(|| self.node_behind_since.unwrap_or(now));
        self.overdue_seq = overdue_position.map_or(Seq(0), |position| position.seq);
        self.check_link_lag(now);
        self.evaluations.remove_old_intervals(now, self.result_limit_bytes);
        self.cache.enforce_limits(now);
        while let Some(key) = self.registrations.find_expired_key(now) {
            self.end_watch(key, DisconnectReason::Unreachable.to_error());
        }
    }

    fn check_link_lag(&mut self, now: Duration) {
        let is_overdue = self.node_behind_since.is_some_and(|since| now >= since + MAX_LAG)
            || self.evaluations.get_cursor().is_some_and(|cursor| cursor.position.seq < self.overdue_seq);
        if std::mem::replace(&mut self.is_link_overdue, is_overdue) != is_overdue {
            self.registrations
                .list_keys()
                .into_iter()
                .for_each(|key| self.wake_watch(key, Priority::Backlog));
        }
    }

    pub fn handle_timeout(&mut self, now: Duration) {
        self.now = now;
        while let Some(&(wake_at, id)) = self.wake_times.first()
            && wake_at <= now
        {
            self.set_wake_conditions(id, WakeConditions::default());
            self.wake_connection(id, Priority::Backlog);
        }
    }

    /// Returns when there is next work to do. Requests count only if the link `can_send` them.
    pub fn get_next_time(&self, can_send: bool) -> Option<Duration> {
        let start_time = self.registrations.get_next_start_time().filter(|_| can_send);
        let wake_time = self.wake_times.first().map(|&(wake_at, _)| wake_at);
        [start_time, wake_time, self.outputs.front().map(|_| Duration::ZERO)].into_iter().flatten().min()
    }

    /// Passes the due requests for the active link to `send`.
    pub fn send_requests(&mut self, now: Duration, send: impl FnMut(WatchRequest)) {
        self.registrations.send_requests(now, send);
    }

    fn wake_watch(&mut self, key: WatchKey, priority: Priority) {
        let Watcher { connection: id, frame_id } = self.registrations.get_watcher(key);
        self.connections[id].group.unsettle_watch(frame_id);
        self.wake_connection(id, priority);
    }

    fn wake_connection(&mut self, id: ConnectionId, priority: Priority) {
        self.connections[id].mark_woken(self.now);
        self.outputs.push_back(WatchOutput::Wake(id, priority));
    }

    fn set_wake_conditions(&mut self, id: ConnectionId, conditions: WakeConditions) {
        let previous = std::mem::replace(&mut self.connections[id].wake_conditions, conditions);
        if let Some(time) = previous.time {
            self.wake_times.remove(&(time, id));
        }
        if let Some(seq) = previous.seq {
            self.wake_seqs.remove(&(seq, id));
        }
        self.wake_times.extend(conditions.time.map(|time| (time, id)));
        self.wake_seqs.extend(conditions.seq.map(|seq| (seq, id)));
    }

    /// Returns whether [`Self::take_frames`] may have something for connection `id`.
    pub fn is_woken(&self, id: ConnectionId) -> bool {
        self.connections.get(id).is_some_and(|connection| connection.is_woken)
    }

    /// Returns whether connection `id` has waited for [`MAX_LAG`] for frames that are not in its outbox.
    pub fn has_overdue_frames(&self, now: Duration, id: ConnectionId) -> bool {
        let owed_since = self.connections.get(id).and_then(|connection| connection.owed_since);
        owed_since.is_some_and(|since| now >= since + MAX_LAG)
    }

    /// Returns the bytes that advance the woken connection `id`, all of which must enter its outbox. Unless that
    /// `has_capacity` for their size, the watches with the largest updates are postponed, and the others advance.
    /// The second value is the size of the smallest postponed update, or 0.
    pub fn take_frames(
        &mut self,
        now: Duration,
        id: ConnectionId,
        recipient: Recipient,
        has_capacity: impl Fn(usize) -> bool,
    ) -> (Vec<u8>, usize) {
        self.end_oversized_watches(id);
        let Self { registrations, evaluations, cache, counts, .. } = self;
        let Some(connection) = self.connections.get_mut(id) else { return (Vec::new(), 0) };
        for key in connection.group.iterate_unsettled_keys() {
            if let Some(binding) = registrations.get_binding(key) {
                evaluations.set_subscribed(binding, key, true);
            }
        }
        cache.enforce_limits(now);
        let mut writer = FrameWriter::new(cache, counts, recipient, evaluations.get_cursor());
        let link = LinkView { now, registrations, evaluations, is_overdue: self.is_link_overdue };
        let postponement = connection.group.postpone_updates(&link, &mut writer, has_capacity);
        let conditions = connection.group.advance(&link, &postponement, &mut writer);
        connection.is_woken = false;
        connection.owed_since.take_if(|_| postponement.is_empty());
        let output = writer.into_output();
        self.set_wake_conditions(id, conditions);
        for key in postponement.expired_keys {
            let message =
                "the gateway's memory for unread output had no capacity for the result in time; retry";
            self.end_watch(key, CallError::system(SystemCode::Unavailable, message));
        }
        (output, postponement.required_bytes)
    }

    /// Bounds the frames of connection `id`, in which each watch of a shared result has its own copy.
    fn end_oversized_watches(&mut self, id: ConnectionId) {
        let measure_results = |key, min_seq| {
            Some(self.evaluations.measure_largest_result(self.registrations.get_binding(key)?, min_seq))
        };
        for key in self.connections[id].group.update_result_sizes(measure_results) {
            let message = format!(
                "the results of a connection's watches can have at most {MAX_WATCHED_BYTES_PER_CONNECTION} bytes"
            );
            self.end_watch(key, CallError::system(SystemCode::LimitExceeded, message));
        }
    }

    /// Returns the newest cursor at which the last result of the event stream `id` holds, if it watches a query.
    pub fn confirm_stream_cursor(&mut self, id: ConnectionId, frontier: Cursor) -> Option<Cursor> {
        let link_cursor = self.evaluations.get_cursor().unwrap_or(frontier);
        let seq = self.connections.get_mut(id)?.group.confirm_only_watch(link_cursor.position.seq)?;
        Some(Cursor { position: Position::end_of(seq), ..link_cursor })
    }
}

fn create_eviction_error() -> CallError {
    let message = "the results of live queries exceed the gateway's memory, and this one is among the largest; \
                   return fewer rows, or retry";
    CallError::system(SystemCode::Overloaded, message)
}
