//! One worker's connections: sends their calls, and records what arrives on them.
//!
//! They are polled by one task, each with its own waker, so that a call costs no task switch.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Poll, Waker};

use curlew_client::{
    ConnectionState, CoreConfig, Driver, Notification, Reply, RequestId, RoomEvent, SubscriptionItem,
    TokenSource,
};
use curlew_types::{CallError, Seq};
use tokio::sync::mpsc;

use super::calls::{
    decode_event, decode_outcome, decode_read, encode_read, encode_write, is_caused_by_fault,
};
use super::link::Link;
use super::ready_signal::ReadySignal;
use super::traffic::{Action, ScheduledAction};
use super::{Counters, MAX_OPENING_COUNT, Partition, WorkerResults};
use crate::clock::Clock;
use crate::cluster::ClusterAccess;
use crate::dataset::{ClientSpec, Dataset};
use crate::goodput::EndedCall;
use crate::history::{
    AnnouncementCache, Change, ClientId, Delivery, GapNotice, Listener, NodeIndex, Outage, OutageCause,
    Outcome, Read, ReadTarget, Write,
};
use crate::link_load::{MemoryClient, WorkerGateway};
use crate::live_queries::watcher::Watcher;
use crate::measure::{LATE_THRESHOLD_US, SLOT_US};
use crate::search::MAX_WRITE_P99_US;
use crate::valkey::link::{ConnectionPool, ValkeyLink};

/// What the TypeScript client uses in a visible page, which a dashboard is.
const PAGE_HEARTBEAT_INTERVAL: std::time::Duration = std::time::Duration::from_millis(500);
const MAX_ANOMALY_COUNT: usize = 1_000;
/// The deliveries of one event reach a worker within fewer records than this, unless a listener resumes.
const CACHED_RECORD_COUNT: usize = 1 << 13;

struct PendingCall {
    kind: CallKind,
    scheduled_us: u64,
    /// When its last attempt was sent if attempts are tracked, and else `scheduled_us`.
    attempted_us: u64,
}

enum CallKind {
    /// An index into the history's writes.
    Write(usize),
    Read {
        target: ReadTarget,
        known_seq: Seq,
    },
}

struct Connection {
    link: Link,
    signal: Arc<ReadySignal>,
    waker: Waker,
    node: NodeIndex,
    is_away: bool,
    /// The subscription to the listener's rooms, once it is joined.
    subscription: Option<RequestId>,
    /// A second join of one room, made only to advance the stream's cursor.
    probe: Option<RequestId>,
    watcher: Option<Box<Watcher>>,
    /// In order of their ids.
    pending_calls: VecDeque<(RequestId, PendingCall)>,
    known_seq: Seq,
    delivery_count: usize,
    /// Its deliveries are added when the run ends.
    listener: Listener,
}

impl Connection {
    fn join_rooms(&mut self, room_count: usize) -> Result<RequestId, CallError> {
        let rooms = self.listener.rooms[..room_count].iter().map(|room| room.to_string().into()).collect();
        self.waker.wake_by_ref();
        self.link.join_rooms(rooms)
    }

    fn take_call(&mut self, id: RequestId) -> Option<PendingCall> {
        let position = self.pending_calls.binary_search_by_key(&id, |(id, _)| *id).ok()?;
        self.pending_calls.remove(position).map(|(_, call)| call)
    }

    fn find_location(&self) -> Option<NodeIndex> {
        let is_vanished =
            |outage: &Outage| outage.cause == OutageCause::Vanished && outage.end_us == u64::MAX;
        (!self.listener.outages.last().is_some_and(is_vanished)).then_some(self.node)
    }

    fn get_current_outage(&mut self) -> Option<&mut Outage> {
        self.listener.outages.last_mut().filter(|outage| outage.end_us == u64::MAX)
    }

    fn start_outage(&mut self, cause: OutageCause, start_us: u64) {
        if let Some(outage) = self.get_current_outage() {
            if cause == OutageCause::Server {
                return;
            }
            outage.end_us = start_us;
        }
        self.listener.outages.push(Outage { cause, start_us, end_us: u64::MAX });
    }

    fn force_reconnect(&mut self) {
        self.link.reconnect();
        self.is_away = false;
        self.waker.wake_by_ref();
    }
}

pub struct Clients {
    clock: Clock,
    partition: Partition,
    access: ClusterAccess,
    valkey_pool: Option<Arc<ConnectionPool>>,
    /// With `--link-load`, the gateway of all these clients.
    pub gateway: Option<Rc<RefCell<WorkerGateway>>>,
    ready_queue: mpsc::UnboundedSender<usize>,
    /// In order of their client ids.
    connections: Vec<Connection>,
    /// The result of `locate_client` for each connection. Unlike the connections, it fits the cache.
    locations: Vec<Option<NodeIndex>>,
    /// All deliveries, each with its connection's index. One vector can be reserved ahead of the load.
    pub deliveries: Vec<(u32, Delivery)>,
    announcement_cache: AnnouncementCache,
    /// The indexes of the writes that were answered since they were last taken.
    new_answers: Vec<usize>,
    /// Calls that are scheduled in this interval count towards the histograms.
    pub measured_us: Range<u64>,
    pub records_goodput: bool,
    /// Whether the goodput counts from a call's last attempt.
    pub tracks_attempts: bool,
    pub counters: Counters,
    pub joined_count: usize,
    /// When the last event arrived of a timeout that was due by the history's `due_by_ms`.
    pub last_overdue_timeout_us: u64,
    pub results: WorkerResults,
}

impl Clients {
    /// Returns no clients yet, and the queue of indexes to pass to `poll_connection`.
    pub fn new(
        clock: Clock,
        partition: Partition,
        access: ClusterAccess,
    ) -> (Self, mpsc::UnboundedReceiver<usize>) {
        let (ready_queue, receiver) = mpsc::unbounded_channel();
        let clients = Self {
            clock,
            partition,
            valkey_pool: access
                .valkey
                .as_ref()
                .map(|valkey| ConnectionPool::open(valkey, partition.index as usize).into()),
            access,
            gateway: None,
            ready_queue,
            connections: Vec::new(),
            locations: Vec::new(),
            deliveries: Vec::new(),
            announcement_cache: AnnouncementCache::new(CACHED_RECORD_COUNT),
            new_answers: Vec::new(),
            measured_us: 0..0,
            records_goodput: false,
            tracks_attempts: false,
            counters: Counters::default(),
            joined_count: 0,
            last_overdue_timeout_us: 0,
            results: WorkerResults::default(),
        };
        (clients, receiver)
    }

    /// Connects the partition's next client, and joins `rooms`.
    pub fn add_client(
        &mut self,
        client: ClientId,
        ClientSpec { subject, role, rooms }: ClientSpec,
        retries_overloaded: bool,
    ) -> Result<(), CallError> {
        let index = self.connections.len();
        assert_eq!(index, self.partition.get_offset(client), "clients are added in order");
        let endpoint_count = if self.gateway.is_some() { 1 } else { self.access.endpoints.urls().len() };
        let node_index = (index + self.partition.index as usize) % endpoint_count;
        let config = CoreConfig {
            first_endpoint_index: Some(node_index),
            retries_overloaded,
            heartbeat_interval: (role == "dispatcher").then_some(PAGE_HEARTBEAT_INTERVAL),
            ..CoreConfig::default()
        };
        let signal = Arc::new(ReadySignal::new(index, self.ready_queue.clone()));
        let waker = Waker::from(signal.clone());
        let link = match &self.valkey_pool {
            Some(pool) => Link::Valkey(ValkeyLink::new(pool.clone(), index, subject, waker.clone())),
            None if let Some(gateway) = &self.gateway => Link::Memory(MemoryClient::new(
                gateway.clone(),
                self.access.mint_token(&subject, role),
                config,
            )),
            None => {
                let token = TokenSource::Fixed(self.access.mint_token(&subject, role));
                let endpoints = self.access.build_client_endpoints(self.partition.index, index);
                Link::Curlew(Driver::new(endpoints, token, config))
            }
        };
        let mut connection = Connection {
            link,
            waker,
            signal,
            node: node_index as NodeIndex,
            is_away: false,
            subscription: None,
            probe: None,
            watcher: None,
            pending_calls: VecDeque::with_capacity(1),
            known_seq: Seq(0),
            delivery_count: 0,
            listener: Listener { client, rooms, ..Listener::default() },
        };
        connection.join_rooms(connection.listener.rooms.len())?;
        self.locations.push(Some(connection.node));
        self.connections.push(connection);
        Ok(())
    }

    pub fn count_clients(&self) -> usize {
        self.connections.len()
    }

    /// Returns the node that `client` uses or is trying, or `None` from when it vanishes until it is back.
    pub fn locate_client(&self, client: ClientId) -> Option<NodeIndex> {
        self.locations[self.partition.get_offset(client)]
    }

    pub fn perform_action(&mut self, dataset: &Dataset, scheduled: ScheduledAction) {
        let ScheduledAction { client, scheduled_us, action, can_retry } = scheduled;
        let index = self.partition.get_offset(client);
        let connection = &mut self.connections[index];
        let sent_us = self.clock.read_us();
        let (request, kind) = match action {
            Action::Vanish { .. } => {
                (connection.is_away, self.locations[index]) = (true, None);
                return connection.start_outage(OutageCause::Vanished, sent_us);
            }
            Action::Write { change, zone, timeout_ms } => {
                let writes = &mut self.results.history.writes;
                let (received_us, node, outcome) = (u64::MAX, connection.node, Outcome::Unknown);
                writes.push(Write {
                    client,
                    change,
                    zone,
                    timeout_ms,
                    scheduled_us,
                    sent_us,
                    received_us,
                    node,
                    outcome,
                });
                let (name, arguments) = encode_write(dataset, change, zone, timeout_ms);
                let request = connection.link.submit_call(true, name, arguments, can_retry);
                (request, CallKind::Write(writes.len() - 1))
            }
            Action::Read(target) => {
                let (name, arguments) = encode_read(target);
                let request = connection.link.submit_call(false, name, arguments, can_retry);
                (request, CallKind::Read { target, known_seq: connection.known_seq })
            }
        };
        let call = PendingCall { kind, scheduled_us, attempted_us: scheduled_us };
        self.counters.pending_call_count += 1;
        match request {
            Ok(id) => connection.pending_calls.push_back((id, call)),
            Err(error) => self.record_reply(index, call, &error.into()),
        }
        self.poll_connection(index);
    }

    /// Starts to load connection `index`, which is out of cache at nearly every use.
    pub fn prefetch_connection(&self, index: usize) {
        curlew_btree::prefetch_value(&self.connections[index]);
    }

    /// Brings a vanished phone back, on another node.
    pub fn return_client(&mut self, client: ClientId) {
        self.connections[self.partition.get_offset(client)].force_reconnect();
    }

    /// Closes the connection of every `stride`th client that is not away.
    pub fn drop_connections(&mut self, stride: usize) {
        let now_us = self.clock.read_us();
        // The stride applies to whole rounds of the nodes, so that every node loses its share.
        let rounds = self.connections.chunks_mut(self.access.endpoints.urls().len()).step_by(stride);
        for connection in rounds.flatten().filter(|connection| !connection.is_away) {
            connection.start_outage(OutageCause::Dropped, now_us);
            connection.force_reconnect();
        }
    }

    /// Returns whether every client is connected and has no unanswered call.
    pub fn is_idle(&mut self) -> bool {
        self.counters.pending_call_count == 0
            && self.connections.iter_mut().all(|connection| connection.get_current_outage().is_none())
    }

    /// Asks for the cursor of each stream that is not known to have reached `seq`, and counts those.
    pub fn probe_streams(&mut self, seq: Seq) -> usize {
        let mut behind_count = 0;
        for connection in &mut self.connections {
            let cursor = connection.link.get_stream_cursor();
            if cursor.is_none_or(|cursor| cursor.position < curlew_types::Position::end_of(seq)) {
                behind_count += 1;
                // All clients' joins at once would be a burst that no part of the workload has.
                if connection.probe.is_none() && behind_count <= MAX_OPENING_COUNT {
                    connection.probe = connection.join_rooms(1).ok();
                }
            }
        }
        behind_count
    }

    /// Makes connection `index` watch the query of each of its rooms.
    pub fn start_watches(&mut self, index: usize, board_row_count: u32) -> Result<(), CallError> {
        let connection = &mut self.connections[index];
        let (core, now) = connection.link.get_core().expect("the peer runs no profile with watches");
        connection.watcher =
            Watcher::start(core, now, &connection.listener.rooms, board_row_count)?.map(Box::new);
        connection.waker.wake_by_ref();
        Ok(())
    }

    /// Counts the clients that have a watch which is not live at `seq` or later.
    pub fn count_watchers_behind(&self, seq: Seq) -> usize {
        let watchers = self.connections.iter().filter_map(|connection| connection.watcher.as_ref());
        watchers.filter(|watcher| !watcher.has_reached(seq)).count()
    }

    /// Asks for the cursor of the watches that are not known to have reached `seq`, and counts their clients.
    pub fn probe_watches(&mut self, seq: Seq) -> usize {
        let behind = self.connections.iter_mut().filter_map(|Connection { link, watcher, waker, .. }| {
            Some((watcher.as_mut().filter(|watcher| !watcher.has_reached(seq))?, link.get_core()?, waker))
        });
        for (watcher, (core, now), waker) in behind.take(MAX_OPENING_COUNT) {
            watcher.send_probe(core, now);
            waker.wake_by_ref();
        }
        self.count_watchers_behind(seq)
    }

    pub fn take_new_answers(&mut self) -> impl Iterator<Item = &Write> {
        self.new_answers.drain(..).map(|index| &self.results.history.writes[index])
    }

    /// Closes the connections, and returns all records.
    pub fn finish(mut self) -> WorkerResults {
        for index in 0..self.connections.len() {
            let event_count =
                self.connections[index].link.get_core().map_or(0, |(core, _)| core.ignored_event_count());
            if event_count > 0 {
                self.record_anomaly(
                    index,
                    format_args!("{event_count} events of rooms that it had not joined"),
                );
            }
        }
        for connection in &mut self.connections {
            connection.listener.watch_records =
                connection.watcher.take().map(|watcher| watcher.into_records());
            connection.listener.last_node = connection.node;
        }
        for (index, delivery) in self.deliveries {
            self.connections[index as usize].listener.deliveries.push(delivery);
        }
        self.connections.iter_mut().for_each(|connection| connection.listener.deliveries.shrink_to_fit());
        let listeners = self.connections.into_iter().map(|connection| connection.listener);
        self.results.history.listeners.extend(listeners);
        self.results
    }

    /// Sends what the connection has queued, and records everything that it has received.
    pub fn poll_connection(&mut self, index: usize) {
        self.connections[index].signal.mark_dequeued();
        loop {
            let connection = &mut self.connections[index];
            if connection.is_away {
                return;
            }
            let record_attempt = |id: RequestId| {
                let calls = &mut connection.pending_calls;
                if self.tracks_attempts
                    && let Ok(position) = calls.binary_search_by_key(&id, |(id, _)| *id)
                {
                    calls[position].1.attempted_us = self.clock.read_us();
                }
            };
            match connection.link.poll_notification(&connection.waker, record_attempt) {
                Poll::Ready(notification @ (Notification::Reply { .. } | Notification::Item { .. })) => {
                    self.handle_notification(index, notification)
                }
                Poll::Ready(notification) => {
                    self.handle_notification(index, notification);
                    self.locations[index] = self.connections[index].find_location();
                }
                Poll::Pending => return,
            }
        }
    }

    fn handle_notification(&mut self, index: usize, notification: Notification) {
        let now_us = self.clock.read_us();
        let connection = &mut self.connections[index];
        match notification {
            Notification::Reply { id, reply } => match connection.take_call(id) {
                Some(call) => self.record_reply(index, call, &reply),
                None => self.record_anomaly(index, format_args!("a second reply to call {id}: {reply:?}")),
            },
            Notification::Joined { id, .. } if connection.probe == Some(id) => {
                connection.probe = None;
                if let Some((core, _)) = connection.link.get_core() {
                    core.leave(id);
                }
            }
            Notification::Joined { id, result: Ok(joined) } => {
                connection.subscription = Some(id);
                connection.listener.joined_seq = joined.cursor.position.seq;
                self.joined_count += 1;
            }
            Notification::Item { id, .. } if connection.subscription != Some(id) => {}
            Notification::Item { item: SubscriptionItem::Event(event), .. } => {
                self.record_event(index, &event)
            }
            Notification::Item { item: SubscriptionItem::Gap { rooms, seq, .. }, .. } => {
                let listener = &mut connection.listener;
                let rooms = rooms.iter().filter_map(|room| room.parse().ok()).collect();
                listener.gaps.push(GapNotice {
                    delivery_count: connection.delivery_count,
                    rooms,
                    through: seq,
                });
            }
            Notification::State(ConnectionState::Connected { .. }) => {
                if let Some(outage) = connection.get_current_outage() {
                    outage.end_us = now_us;
                }
            }
            Notification::State(ConnectionState::Reconnecting { .. }) => {
                // Resent calls may be answered before `Connected`, which waits for the rooms to resume.
                connection.node =
                    connection.link.get_core().map_or(0, |(core, _)| core.endpoint_index()) as NodeIndex;
                connection.start_outage(OutageCause::Server, now_us);
            }
            Notification::Watches { live_cursor, items } => {
                let live_seq = live_cursor.map(|cursor| cursor.position.seq);
                if let (Some(watcher), Some((core, _))) =
                    (&mut connection.watcher, connection.link.get_core())
                    && let Err(description) = watcher.record_items(core, live_seq, items, now_us)
                {
                    self.record_anomaly(index, format_args!("{description}"));
                }
            }
            Notification::Moved { endpoint_index } => {
                connection.node = endpoint_index as NodeIndex;
                connection.listener.move_count += 1;
                connection.start_outage(OutageCause::Server, now_us);
            }
            Notification::State(ConnectionState::Connecting) => {}
            Notification::Joined { result: Err(error), .. }
            | Notification::Item { item: SubscriptionItem::Removed { error, .. }, .. }
            | Notification::State(ConnectionState::Closed { error }) => {
                self.record_anomaly(index, format_args!("the error {error} instead of its rooms' events"));
            }
        }
    }

    fn record_anomaly(&mut self, index: usize, description: fmt::Arguments<'_>) {
        let (connection, anomalies) = (&self.connections[index], &mut self.results.history.anomalies);
        if anomalies.len() < MAX_ANOMALY_COUNT {
            let (client, node) = (connection.listener.client, connection.node);
            anomalies.push(format!("client {client} on node index {node} got {description}"));
        }
    }

    fn record_reply(&mut self, index: usize, call: PendingCall, reply: &Reply) {
        let received_us = self.clock.read_us();
        let connection = &mut self.connections[index];
        connection.known_seq = connection.known_seq.max(reply.seq().unwrap_or_default());
        self.counters.pending_call_count -= 1;
        let PendingCall { kind, scheduled_us, attempted_us } = call;
        let is_healthy = !connection.listener.was_unhealthy(scheduled_us..received_us);
        if is_healthy {
            let is_write = matches!(kind, CallKind::Write(_));
            let is_successful = !reply.result.as_ref().is_err_and(is_caused_by_fault);
            let call = EndedCall { is_write, is_successful, scheduled_us, attempted_us, received_us };
            if let Some(error) = reply.result.as_ref().err().filter(|_| !is_successful) {
                self.results.count_failures(&error.message, 1);
            }
            self.counters.healthy_call_count += 1;
            self.counters.late_call_count += u64::from(call.is_late());
            self.counters.healthy_write_count += u64::from(is_write);
            self.counters.late_write_count += u64::from(is_write && call.is_late());
            if self.records_goodput {
                self.results.goodput.record_call(&call);
            }
        }
        match kind {
            CallKind::Write(write_index) => {
                if let (Some(watcher), Some(seq)) = (&mut connection.watcher, reply.seq()) {
                    watcher.record_mutation_reply(seq, received_us);
                }
                let write = &mut self.results.history.writes[write_index];
                (write.received_us, write.node) = (received_us, connection.node);
                let change = write.change;
                match decode_outcome(change, reply) {
                    Ok(outcome) => write.outcome = outcome,
                    Err(error) => return self.record_anomaly(index, format_args!("for {change:?}: {error}")),
                }
                self.counters.write_count += u64::from(write.outcome.get_seq().is_some());
                let is_slow = is_healthy && received_us.saturating_sub(scheduled_us) > MAX_WRITE_P99_US;
                self.counters.slow_write_count += u64::from(is_slow || write.outcome.get_seq().is_none());
                self.new_answers.push(write_index);
            }
            CallKind::Read { target, known_seq } => {
                let listener = &connection.listener;
                let is_measured = self.measured_us.contains(&scheduled_us) && is_healthy;
                if is_measured {
                    let slot = (scheduled_us - self.measured_us.start) / SLOT_US;
                    let is_late = reply.result.is_err() || received_us > scheduled_us + LATE_THRESHOLD_US;
                    self.results.read_slots.entry(slot).or_default().add(is_late);
                }
                match (decode_read(target, reply), reply.seq()) {
                    (Ok(Some(result)), Some(seq)) => {
                        self.results.history.reads.push(Read {
                            client: listener.client,
                            target,
                            known_seq,
                            seq,
                            result,
                        });
                        self.counters.read_count += 1;
                        if is_measured {
                            self.results
                                .read_latencies
                                .record_duration(received_us.saturating_sub(scheduled_us));
                        }
                    }
                    (Ok(None), _) => self.results.failed_read_count += u64::from(is_measured),
                    (decoded, seq) => {
                        self.record_anomaly(
                            index,
                            format_args!("for {target:?}: {decoded:?} at seq {seq:?}"),
                        );
                    }
                }
            }
        }
    }

    fn record_event(&mut self, index: usize, event: &RoomEvent) {
        let received_us = self.clock.read_us();
        let (announcement, room, hash) = match decode_event(event) {
            Ok(decoded) => decoded,
            Err(error) => return self.record_anomaly(index, format_args!("{event:?}: {error}")),
        };
        let history = &mut self.results.history;
        if matches!(announcement.change, Change::Expire(_, due_ms) if due_ms <= history.due_by_ms) {
            self.last_overdue_timeout_us = received_us;
        }
        self.announcement_cache.add_announcement(&mut history.announcements, announcement);
        let connection = &mut self.connections[index];
        connection.delivery_count += 1;
        let delivery =
            Delivery { position: event.cursor.position, room, hash, node: connection.node, received_us };
        self.deliveries.push((index as u32, delivery));
        self.counters.delivery_count += 1;
    }
}
