//! A worker that runs its share of the listeners on one thread: it connects, reads, stalls and resumes them.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io;
use std::time::Duration;

use curlew_protocol::frame::ClientFrame;
use mio::{Events, Interest, Poll, Token};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc::{self, error::TryRecvError};

use super::check::{Checker, Stream};
use super::publisher::PublishOutcome;
use super::socket::{ReadBuffers, Server, Socket};
use super::wire::{Message, Protocol, parse_response_head};
use super::{BroadcastSpec, ListenerResults};
use crate::cluster::{ClusterAccess, RECOVERY_TIMEOUT};
use crate::pool::{Assignment, PROGRESS_INTERVAL_US, Report, WorkerContext, WorkerKind};
use crate::worker::{Counters, MAX_OPENING_COUNT, Partition};
use crate::workload::WARM_UP_US;
use crate::{BenchError, Clock};

const MAX_POLL_DURATION: Duration = Duration::from_millis(20);
/// The pause after a turn with few reads. On loopback the server's write would pay for waking a worker that
/// waits for each socket, which a server with remote clients does not.
const IDLE_PAUSE: Duration = Duration::from_micros(500);
/// A worker waits for its sockets only after this many turns without a read.
const MIN_IDLE_TURN_COUNT: u32 = 20;
/// On Linux it applies to the worker's thread alone.
#[cfg(target_os = "linux")]
const LISTENER_NICE_INCREMENT: i32 = 5;
const GOLDEN_RATIO: f64 = 1.618_034;
const MIN_BUSY_READ_COUNT: u64 = 64;
const RECONNECT_DELAYS_US: std::ops::Range<u64> = 50_000..1_000_000;
/// Twice the time after which a gateway resets a stalled connection, so that both cases occur.
const MAX_STALL_US: u64 = 60_000_000;
/// A listener stalls again once it is less than this far behind.
const CAUGHT_UP_LAG_US: u64 = 1_000_000;
/// Draining ends after this long without a delivery, and whatever is still owed counts as missing.
const DRAIN_IDLE_TIMEOUT_US: u64 = 30_000_000;
const DRAIN_CHECK_INTERVAL_US: u64 = 100_000;

/// What the listeners and the publisher need to agree on the events.
#[derive(Clone, Serialize, Deserialize)]
pub struct ListenSetup {
    pub seed: u64,
    pub spec: BroadcastSpec,
    /// The measured time, which follows the warm-up.
    pub duration: Duration,
    pub protocol: Protocol,
}

/// A phase of the load, in the order in which the coordinator sends them.
#[derive(Clone, Serialize, Deserialize)]
pub enum ListenCommand {
    Connect,
    /// Lasts until the end of the schedule that starts at `start_us`.
    Listen {
        start_us: u64,
    },
    /// Waits for what is still owed. Answered by the results.
    Finish {
        outcomes: Vec<PublishOutcome>,
    },
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    Connect,
    /// For the listener's connection of that number.
    Ping(u32),
    Stall,
    Continue,
}

struct Listener {
    stream: Stream,
    socket: Option<Socket>,
    /// The connections so far. Each goes to the next server.
    connection_count: u32,
    has_response_head: bool,
    has_joined: bool,
    is_stalled: bool,
    /// Whether the server has closed its end, which a short read does not show.
    is_closing: bool,
    /// The start of a message whose end has not arrived.
    partial_input: Vec<u8>,
}

pub struct ListenWorker {
    clock: Clock,
    partition: Partition,
    access: ClusterAccess,
    spec: BroadcastSpec,
    servers: Vec<Server>,
    checker: Checker,
    listeners: Vec<Listener>,
    poll: Poll,
    events: Events,
    /// The listeners whose sockets may hold bytes. Each reads once a turn, so that none starves the others.
    readable_indexes: Vec<usize>,
    /// The turns since the last read.
    idle_turn_count: u32,
    timers: BinaryHeap<Reverse<(u64, usize, Action)>>,
    rng: SmallRng,
    ping_interval_us: u64,
    joined_count: usize,
    /// When the schedule ends, and with it every stall.
    end_us: u64,
    last_error: Option<io::Error>,
}

impl WorkerKind for ListenWorker {
    type Setup = ListenSetup;
    type Command = ListenCommand;
    type Results = ListenerResults;

    fn build_assignment(setup: ListenSetup) -> Assignment {
        Assignment::Listen(setup)
    }

    fn run_worker(
        context: WorkerContext,
        setup: ListenSetup,
        mut commands: mpsc::Receiver<ListenCommand>,
        send_report: impl Fn(Report<ListenerResults>) + Clone + 'static,
    ) -> Result<(), BenchError> {
        let mut worker = Self::new(&context, &setup)?;
        // Real listeners run on other machines, and take no CPU from the servers or from the other clients.
        #[cfg(target_os = "linux")]
        rustix::process::nice(LISTENER_NICE_INCREMENT).map_err(io::Error::from)?;
        let mut buffers = ReadBuffers::default();
        let (mut command, mut next_progress_us, mut next_check_us) = (None, 0, 0);
        // When a listener last joined or got an event, and the count of those.
        let mut last_change = (0, 0);
        loop {
            worker.run_turn(&mut buffers)?;
            let (now_us, delivery_count) = (worker.clock.read_us(), worker.checker.results.delivery_count);
            if now_us >= next_progress_us {
                next_progress_us = now_us + PROGRESS_INTERVAL_US;
                send_report(Report::Progress(Counters { delivery_count, ..Counters::default() }));
            }
            if last_change.1 != delivery_count + worker.joined_count as u64 {
                last_change = (now_us, delivery_count + worker.joined_count as u64);
            }
            match commands.try_recv() {
                Ok(received) => {
                    if let ListenCommand::Listen { start_us } = received {
                        worker.start_schedule(start_us, setup.duration);
                    }
                    (command, last_change.0) = (Some(received), now_us);
                }
                Err(TryRecvError::Empty) => {}
                Err(TryRecvError::Disconnected) => return Ok(()),
            }
            let idle_us = now_us - last_change.0;
            match &command {
                Some(ListenCommand::Connect) if !worker.connect_listeners(idle_us)? => continue,
                Some(ListenCommand::Connect) => {}
                Some(ListenCommand::Listen { .. }) if now_us >= worker.end_us => {}
                Some(ListenCommand::Finish { outcomes }) if now_us >= next_check_us => {
                    next_check_us = now_us + DRAIN_CHECK_INTERVAL_US;
                    let is_complete =
                        |listener: &Listener| worker.checker.is_complete(&listener.stream, outcomes);
                    if idle_us < DRAIN_IDLE_TIMEOUT_US && !worker.listeners.iter().all(is_complete) {
                        continue;
                    }
                    let streams = worker.listeners.into_iter().map(|listener| listener.stream).collect();
                    send_report(Report::Results(Box::new(worker.checker.finish(streams, outcomes))));
                    return Ok(());
                }
                _ => continue,
            }
            command = None;
            send_report(Report::Done(Default::default()));
        }
    }
}

impl ListenWorker {
    fn new(context: &WorkerContext, setup: &ListenSetup) -> Result<Self, BenchError> {
        let access = context.create_access()?;
        let mut servers = Vec::new();
        for url in access.endpoints.urls() {
            let address =
                *url.socket_addrs(|| None)?.first().ok_or(io::Error::from(io::ErrorKind::NotFound))?;
            let name = url.host_str().unwrap_or_default().trim_matches(['[', ']']).to_owned();
            let name = name.try_into().map_err(io::Error::other)?;
            let tls = (url.scheme() == "https").then(|| (access.endpoints.tls_config().clone(), name));
            servers.push(Server { address, host: url.authority().to_owned(), tls });
        }
        let socket_count = setup.spec.listener_count.div_ceil(context.partition.count) as usize;
        Ok(Self {
            clock: context.clock,
            partition: context.partition,
            access,
            spec: setup.spec.clone(),
            servers,
            checker: Checker::new(setup),
            listeners: Vec::with_capacity(socket_count),
            poll: Poll::new()?,
            events: Events::with_capacity(socket_count),
            readable_indexes: Vec::new(),
            idle_turn_count: 0,
            timers: BinaryHeap::new(),
            rng: SmallRng::seed_from_u64(setup.seed ^ u64::from(context.partition.index) << 32),
            ping_interval_us: 0,
            joined_count: 0,
            end_us: 0,
            last_error: None,
        })
    }

    /// Opens further connections, and returns whether all listeners have joined.
    fn connect_listeners(&mut self, idle_us: u64) -> Result<bool, BenchError> {
        let violations = &self.checker.results.violations;
        if violations.count_all() > 0 || idle_us > RECOVERY_TIMEOUT.as_micros() as u64 {
            let error = &self.last_error;
            return Err(BenchError::Worker(format!("a listener could not join: {violations}{error:?}")));
        }
        while self.listeners.len() < self.joined_count + MAX_OPENING_COUNT {
            let index = self.listeners.len();
            let listener_id = index as u32 * self.partition.count + self.partition.index;
            if listener_id >= self.spec.listener_count {
                return Ok(self.joined_count == index);
            }
            // Multiples of the golden ratio spread evenly, whatever the numbers of workers and servers.
            let is_healthy = (f64::from(listener_id) * GOLDEN_RATIO).fract() >= self.spec.stalled_share;
            self.listeners.push(Listener {
                stream: self.checker.create_stream(listener_id, is_healthy),
                socket: None,
                connection_count: 0,
                has_response_head: false,
                has_joined: false,
                is_stalled: false,
                is_closing: false,
                partial_input: Vec::new(),
            });
            self.perform_action(index, Action::Connect);
        }
        Ok(false)
    }

    fn start_schedule(&mut self, start_us: u64, duration: Duration) {
        self.checker.start_us = start_us;
        self.end_us = start_us + WARM_UP_US + duration.as_micros() as u64;
        let stalling = self.listeners.iter().enumerate().filter(|(_, listener)| !listener.stream.is_healthy);
        self.timers.extend(stalling.map(|(index, _)| Reverse((start_us, index, Action::Stall))));
    }

    fn run_turn(&mut self, buffers: &mut ReadBuffers) -> io::Result<()> {
        let timeout = if self.idle_turn_count >= MIN_IDLE_TURN_COUNT && self.readable_indexes.is_empty() {
            MAX_POLL_DURATION
        } else {
            Duration::ZERO
        };
        match self.poll.poll(&mut self.events, Some(timeout)) {
            Err(error) if error.kind() == io::ErrorKind::Interrupted => return Ok(()),
            result => result?,
        }
        let start_us = self.clock.read_us();
        let mut indexes = std::mem::take(&mut self.readable_indexes);
        for event in &self.events {
            let listener = &mut self.listeners[event.token().0];
            listener.is_closing |= event.is_read_closed();
            if let Some(socket) = listener.socket.as_mut().filter(|socket| socket.has_output()) {
                // The read that follows reports a broken connection.
                let _ = socket.send_bytes(&[]);
            }
            indexes.push(event.token().0);
        }
        if indexes.len() > self.listeners.len() {
            indexes.sort_unstable();
            indexes.dedup();
        }
        let read_count = indexes.len() as u64;
        self.idle_turn_count = if read_count == 0 { self.idle_turn_count.saturating_add(1) } else { 0 };
        for index in indexes {
            if let Err(error) = self.read_socket(index, buffers) {
                self.close_connection(index, error);
            }
        }
        while let Some(&Reverse((_, index, action))) =
            self.timers.peek().filter(|timer| timer.0.0 <= start_us)
        {
            self.timers.pop();
            self.perform_action(index, action);
        }
        if read_count < MIN_BUSY_READ_COUNT && self.readable_indexes.is_empty() {
            std::thread::sleep(IDLE_PAUSE);
        }
        if (self.checker.start_us + WARM_UP_US..self.end_us).contains(&start_us) {
            self.checker.results.read_lags.record_many(self.clock.read_us() - start_us, read_count);
        }
        Ok(())
    }

    fn read_socket(&mut self, index: usize, buffers: &mut ReadBuffers) -> io::Result<()> {
        let listener = &mut self.listeners[index];
        let Some(socket) = listener.socket.as_mut().filter(|_| !listener.is_stalled) else { return Ok(()) };
        let (mut input, has_more) = socket.receive_bytes(buffers)?;
        self.readable_indexes.extend((has_more || listener.is_closing).then_some(index));
        let mut joined_input = std::mem::take(&mut listener.partial_input);
        if !joined_input.is_empty() {
            joined_input.extend_from_slice(input);
            input = &joined_input;
        }
        self.consume_input(index, &mut input)?;
        self.listeners[index].partial_input = input.to_vec();
        Ok(())
    }

    fn consume_input(&mut self, index: usize, input: &mut &[u8]) -> io::Result<()> {
        let (now_us, listener) = (self.clock.read_us(), &mut self.listeners[index]);
        if !listener.has_response_head {
            let Some((status, length)) = parse_response_head(input) else { return Ok(()) };
            if !matches!(status, Some(101 | 200)) {
                return Err(io::Error::other(String::from_utf8_lossy(input).into_owned()));
            }
            (*input, listener.has_response_head) = (&input[length..], true);
            let Stream { listener_id, cursor, .. } = listener.stream;
            let (token, rooms) = (mint_token(&self.access, listener_id), self.spec.list_rooms(listener_id));
            let greeting = self.checker.get_protocol().build_greeting(&token, rooms, cursor);
            listener.socket.as_mut().map_or(Ok(()), |socket| socket.send_bytes(&greeting))?;
        }
        while let Some(message) = self.checker.consume_input(&mut listener.stream, input, now_us) {
            match message {
                Message::Welcome { heartbeat_ms, .. } => {
                    self.ping_interval_us = heartbeat_ms.max(1) * 1_000;
                    let ping_us = now_us + self.rng.random_range(0..self.ping_interval_us);
                    self.timers.push(Reverse((ping_us, index, Action::Ping(listener.connection_count))));
                }
                Message::Joined(_) => {
                    self.joined_count += usize::from(!std::mem::replace(&mut listener.has_joined, true));
                }
                _ => return Err(io::Error::other("the server ended the connection")),
            }
        }
        Ok(())
    }

    fn close_connection(&mut self, index: usize, error: io::Error) {
        let listener = &mut self.listeners[index];
        let was_served = listener.has_joined && listener.has_response_head;
        self.checker.results.reconnect_count += u64::from(was_served && listener.stream.is_healthy);
        (listener.socket, listener.has_response_head, listener.partial_input) = (None, false, Vec::new());
        listener.is_closing = false;
        listener.connection_count += 1;
        self.last_error = Some(error);
        let connect_us = self.clock.read_us() + self.rng.random_range(RECONNECT_DELAYS_US);
        self.timers.push(Reverse((connect_us, index, Action::Connect)));
    }

    fn open_connection(&mut self, index: usize) -> io::Result<()> {
        let listener = &mut self.listeners[index];
        let Stream { listener_id, cursor, is_healthy, .. } = listener.stream;
        let server_index = index + (self.partition.index + listener.connection_count) as usize;
        let server = &self.servers[server_index % self.servers.len()];
        let socket = listener.socket.insert(Socket::connect(server, !is_healthy)?);
        self.poll.registry().register(
            &mut socket.stream,
            Token(index),
            Interest::READABLE | Interest::WRITABLE,
        )?;
        let (token, rooms) = (mint_token(&self.access, listener_id), self.spec.list_rooms(listener_id));
        socket.send_bytes(
            self.checker.get_protocol().build_request(&server.host, &token, rooms, cursor).as_bytes(),
        )
    }

    fn perform_action(&mut self, index: usize, action: Action) {
        let (now_us, listener) = (self.clock.read_us(), &mut self.listeners[index]);
        let mut schedule_action = |time_us, action| self.timers.push(Reverse((time_us, index, action)));
        match action {
            Action::Connect => {
                if let Err(error) = self.open_connection(index) {
                    self.close_connection(index, error);
                }
            }
            // A stalled listener keeps pinging, so that only its full socket gives it away.
            Action::Ping(connection_count) => {
                let ping = self.checker.get_protocol().encode_frame(&ClientFrame::Ping { id: None });
                let socket =
                    listener.socket.as_mut().filter(|_| listener.connection_count == connection_count);
                if socket.is_some_and(|socket| socket.send_bytes(&ping).is_ok()) {
                    schedule_action(now_us + self.ping_interval_us, action);
                }
            }
            Action::Stall if now_us >= self.end_us => {}
            Action::Stall => {
                let next_event = self.checker.schedule.events.get(listener.stream.next_index as usize);
                let due_us = next_event.map_or(now_us, |event| self.checker.start_us + event.offset_us);
                if due_us + CAUGHT_UP_LAG_US < now_us || !listener.has_response_head {
                    return schedule_action(now_us + CAUGHT_UP_LAG_US, action);
                }
                listener.is_stalled = true;
                self.checker.results.stall_count += 1;
                let stall_us =
                    self.rng.random_range(0..MAX_STALL_US.min(self.end_us - self.checker.start_us));
                schedule_action((now_us + stall_us).min(self.end_us), Action::Continue);
            }
            Action::Continue => {
                listener.is_stalled = false;
                schedule_action(now_us + CAUGHT_UP_LAG_US, Action::Stall);
                if self.rng.random() {
                    self.close_connection(
                        index,
                        io::Error::other("the listener gave up its stalled connection"),
                    );
                } else {
                    self.readable_indexes.push(index);
                }
            }
        }
    }
}

fn mint_token(access: &ClusterAccess, listener_id: u32) -> String {
    access.mint_token(&format!("listener{listener_id}"), "driver")
}
