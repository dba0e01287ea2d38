//! Everything that one run consists of, and the queue of events that advances it.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BinaryHeap};
use std::ops::Range;
use std::time::Duration;

use rand::SeedableRng;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::check::Checker;
use crate::clients::Clients;
use crate::config::Config;
use crate::faults::FaultState;
use crate::host::{ReceivedRequests, Server};
use crate::network::Network;
use crate::random::Random;

/// The true Unix time at which a run starts.
const START_TIME_MS: u64 = 1_800_000_000_000;
/// A run with more events than this is in a livelock.
const MAX_EVENT_COUNT: u64 = 20_000_000;
/// How long a cluster without faults may take to reach a condition.
pub(crate) const PROGRESS_TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// Prints a line of the trace, if the run has one.
macro_rules! trace {
    ($world:expr, $($argument:tt)*) => {
        if $world.is_tracing {
            println!("{:>10.6} {}", $world.now.as_secs_f64(), format_args!($($argument)*));
        }
    };
}
pub(crate) use trace;

/// A machine's index: first the nodes, then the standalone gateways, then the clients.
pub(crate) type HostId = usize;

pub(crate) type Action = Box<dyn FnOnce(&mut World)>;

struct Event {
    /// The time in microseconds, and a number that keeps simultaneous events in their order.
    order: (u64, u64),
    action: Action,
}

impl Ord for Event {
    fn cmp(&self, other: &Self) -> Ordering {
        other.order.cmp(&self.order)
    }
}

impl PartialOrd for Event {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Event {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl Eq for Event {}

/// One simulated cluster with its clients. A violated promise panics.
pub(crate) struct World {
    pub config: Config,
    pub random: Random,
    pub now: Duration,
    pub network: Network,
    pub servers: Vec<Server>,
    pub clients: Clients,
    pub faults: FaultState,
    pub checker: Checker,
    /// What the origins of actions have received, by body.
    pub origin_requests: BTreeMap<String, ReceivedRequests>,
    pub is_tracing: bool,
    /// A hash of every event's time and of every byte that was sent.
    pub trace_hash: u64,
    pub event_count: u64,
    events: BinaryHeap<Event>,
    last_id: u64,
}

impl World {
    /// Creates the machines, with no process running.
    pub fn new(config: Config, seed: u64, is_tracing: bool) -> Self {
        let mut random = Random::seed_from_u64(seed);
        random.set_stream(1);
        let node_count = config.member_count + 1;
        let server_count = node_count + config.standalone_gateway_count;
        Self {
            servers: (0..server_count)
                .map(|host| Server::new(host, host < node_count, &mut random))
                .collect(),
            network: Network::new(server_count),
            clients: Clients::default(),
            faults: FaultState::new(config.member_count),
            checker: Checker::new(&config),
            now: Duration::ZERO,
            origin_requests: BTreeMap::new(),
            trace_hash: 0,
            event_count: 0,
            events: BinaryHeap::new(),
            last_id: 0,
            config,
            random,
            is_tracing,
        }
    }

    pub fn get_nodes(&self) -> Range<HostId> {
        0..self.config.member_count + 1
    }

    pub fn get_standalone_gateways(&self) -> Range<HostId> {
        self.get_nodes().end..self.servers.len()
    }

    /// Returns the true Unix time.
    pub fn get_time_ms(&self) -> u64 {
        START_TIME_MS + self.now.as_millis() as u64
    }

    /// Returns a number that this run has not used before.
    pub fn allocate_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    pub fn hash_bytes(&mut self, bytes: &[u8]) {
        self.trace_hash = xxh3_64_with_seed(bytes, self.trace_hash);
    }

    /// Runs `action` at `time`, rounded up to a microsecond.
    pub fn schedule_action(&mut self, time: Duration, action: Action) {
        let time = time.max(self.now);
        let time_us = time.as_secs() * 1_000_000 + u64::from(time.subsec_nanos().div_ceil(1000));
        let order = (time_us, self.allocate_id());
        self.events.push(Event { order, action });
    }

    pub fn schedule_after(&mut self, delay: Duration, action: impl FnOnce(&mut Self) + 'static) {
        self.schedule_action(self.now + delay, Box::new(action));
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end_us = (self.now + duration).as_micros() as u64;
        while self.events.peek().is_some_and(|event| event.order.0 <= end_us) {
            let Event { order: (time_us, id), action } = self.events.pop().expect("an event was peeked");
            self.now = Duration::from_micros(time_us);
            self.trace_hash =
                (self.trace_hash.rotate_left(7) ^ time_us ^ id << 32).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            self.event_count += 1;
            assert!(self.event_count < MAX_EVENT_COUNT, "livelock: the run has {MAX_EVENT_COUNT} events");
            action(self);
        }
        self.now = Duration::from_micros(end_us);
    }

    /// Runs until `is_reached`, which is polled each `interval`, and fails after [`PROGRESS_TIMEOUT`].
    pub fn poll_until(&mut self, interval: Duration, goal: &str, is_reached: impl FnMut(&mut Self) -> bool) {
        self.poll_with_timeout(interval, PROGRESS_TIMEOUT, goal, is_reached);
    }

    pub fn poll_with_timeout(
        &mut self,
        interval: Duration,
        timeout: Duration,
        goal: &str,
        mut is_reached: impl FnMut(&mut Self) -> bool,
    ) {
        trace!(self, "waiting until {goal}");
        let deadline = self.now + timeout;
        while !is_reached(self) {
            assert!(self.now < deadline, "no progress: expected that {goal}\n{}", self.describe_servers());
            self.run_for(interval);
        }
    }

    pub fn wait_until(&mut self, goal: &str, is_reached: impl FnMut(&mut Self) -> bool) {
        self.poll_until(POLL_INTERVAL, goal, is_reached);
    }
}
