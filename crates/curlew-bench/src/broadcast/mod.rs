//! The broadcast load: one publisher sends numbered events to rooms whose listeners check every one.
//!
//! The [`schedule`] is a function of the seed, so a listener knows which event is due next and when it was
//! to be sent. [`check`] compares each listener's bytes with that event's, [`worker`] runs the listeners'
//! sockets, and [`publisher`] sends the events.

mod check;
pub(crate) mod publisher;
pub(crate) mod schedule;
mod socket;
#[cfg(test)]
mod tests;
pub(crate) mod wire;
pub(crate) mod worker;

use std::ops::Range;
use std::time::Duration;

use curlew_types::limits::{MAX_EVENT_BYTES, MAX_ROOMS_PER_CONNECTION};
use serde::{Deserialize, Serialize};

pub(crate) use self::check::ListenerResults;
use self::publisher::{Destination, PublisherResults};
pub use self::wire::Transport;
use self::worker::{ListenCommand, ListenSetup, ListenWorker};
use crate::cluster::ClusterAccess;
use crate::error::require_option;
use crate::pool::{PoolOptions, WorkerPool};
use crate::workload::{MAX_SOCKETS_PER_PROCESS, WARM_UP_US};
use crate::{BenchError, Clock};

/// The bytes that one worker reads each second on about half a core.
const BYTES_PER_S_PER_WORKER: f64 = 160e6;
/// About what a frame adds to an event's data.
const ENVELOPE_BYTES: f64 = 25.0;
const MAX_WORKERS_FOR_RATE: u32 = 12;
const MAX_LISTENER_COUNT: u32 = 9_000_000;
/// Every worker holds the whole schedule, at 24 bytes an event.
const MAX_EVENT_COUNT: f64 = 50e6;
/// An event's index counts as 8 bytes, as a number in a row does.
const INDEX_BYTES: u32 = 8;

/// The sizes and rates of a broadcast load.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct BroadcastSpec {
    /// The connections that listen.
    pub listener_count: u32,
    /// The rooms. Each event goes to one of them, chosen uniformly.
    pub room_count: u32,
    /// The adjacent rooms that each listener joins. It divides `room_count`.
    pub rooms_per_listener: u32,
    /// The events a second, over all rooms.
    pub events_per_s: f64,
    /// The size of an event's data.
    pub event_bytes: u32,
    /// The share of the listeners that repeatedly stop reading.
    pub stalled_share: f64,
    /// How the listeners receive events.
    pub transport: Transport,
}

impl BroadcastSpec {
    /// Returns the load of one room that gets 500 events of 100 bytes a second.
    pub fn with_listeners(listener_count: u32) -> Self {
        Self {
            listener_count,
            room_count: 1,
            rooms_per_listener: 1,
            events_per_s: 500.0,
            event_bytes: 100,
            stalled_share: 0.0,
            transport: Transport::MessagePack,
        }
    }

    /// Returns the number of disjoint sets of rooms. Listener `id` joins set `id` modulo that number.
    fn count_groups(&self) -> u32 {
        self.room_count / self.rooms_per_listener
    }

    fn list_rooms(&self, listener_id: u32) -> Range<u32> {
        let first = listener_id % self.count_groups() * self.rooms_per_listener;
        first..first + self.rooms_per_listener
    }

    /// Returns the number of workers that the rate and the connections need.
    pub(crate) fn count_workers(&self) -> u32 {
        let deliveries_per_s =
            self.events_per_s * f64::from(self.listener_count) / f64::from(self.count_groups());
        let bytes_per_s = deliveries_per_s * (f64::from(self.event_bytes) + ENVELOPE_BYTES);
        let for_rate = ((bytes_per_s / BYTES_PER_S_PER_WORKER).ceil() as u32).clamp(1, MAX_WORKERS_FOR_RATE);
        for_rate.max(self.listener_count.div_ceil(MAX_SOCKETS_PER_PROCESS))
    }

    /// Checks the parameters of a load that lasts `duration`.
    pub(crate) fn check_limits(&self, duration: Duration) -> Result<(), BenchError> {
        let Self { listener_count, room_count, rooms_per_listener, events_per_s, event_bytes, .. } = *self;
        let require_range = |name: &str, value: u32, min: u32, max: u32| {
            require_option(
                (min..=max).contains(&value),
                format!("{name} is {value}, expected {min} to {max}"),
            )
        };
        require_range("listeners", listener_count, 1, MAX_LISTENER_COUNT)?;
        require_range("rooms per listener", rooms_per_listener, 1, MAX_ROOMS_PER_CONNECTION as u32)?;
        require_range("event bytes", event_bytes, INDEX_BYTES, MAX_EVENT_BYTES as u32 / 2)?;
        require_option(
            room_count % rooms_per_listener == 0 && (1..=listener_count).contains(&self.count_groups()),
            format!("rooms is {room_count}, expected {rooms_per_listener} times 1 to {listener_count}"),
        )?;
        let event_count = events_per_s * duration.as_secs_f64();
        require_option(
            (1.0..=MAX_EVENT_COUNT).contains(&event_count),
            format!("{events_per_s} events/s make {event_count} events, expected 1 to {MAX_EVENT_COUNT}"),
        )?;
        let stalled_share = self.stalled_share;
        require_option(
            (0.0..=1.0).contains(&stalled_share),
            format!("the stalled share is {stalled_share}, expected 0 to 1"),
        )
    }
}

/// What the publisher and the listeners recorded.
pub(crate) struct BroadcastResults {
    pub publisher: PublisherResults,
    pub listeners: ListenerResults,
    pub clock_error_us: Option<u64>,
}

/// The coordinator's side of a broadcast load.
pub(crate) struct Broadcast {
    clock: Clock,
    setup: ListenSetup,
    pub workers: WorkerPool<ListenWorker>,
    publisher_results: PublisherResults,
}

impl Broadcast {
    /// Starts the workers, and waits until every listener has joined its rooms at one of `urls`.
    pub async fn connect_listeners(
        clock: Clock,
        access: &ClusterAccess,
        urls: &[String],
        setup: ListenSetup,
        options: &PoolOptions,
    ) -> Result<Self, BenchError> {
        let mut workers = WorkerPool::start(clock, access, urls, &setup, options)?;
        workers.run_phase("connecting the listeners", ListenCommand::Connect).await?;
        Ok(Self { clock, setup, workers, publisher_results: PublisherResults::default() })
    }

    /// Sends all events. Those of the warm-up precede `measured_start_us`.
    pub async fn run_load(
        &mut self,
        destination: Destination,
        measured_start_us: u64,
    ) -> Result<(), BenchError> {
        let start_us = measured_start_us - WARM_UP_US;
        let publishing = publisher::publish_events(self.clock, self.setup.clone(), destination, start_us);
        let listening = self.workers.run_phase("broadcast", ListenCommand::Listen { start_us });
        (self.publisher_results, _) = tokio::try_join!(publishing, listening)?;
        Ok(())
    }

    /// Waits until the listeners have read everything, and returns the merged results.
    pub async fn finish(mut self) -> Result<BroadcastResults, BenchError> {
        let command = ListenCommand::Finish { outcomes: self.publisher_results.outcomes.clone() };
        self.workers.run_phase("draining the listeners", command).await?;
        let mut clock_error_us = None;
        let mut listeners = ListenerResults::default();
        for (results, drift) in self.workers.into_results()? {
            // Listeners compute their latencies themselves, so these cannot be corrected.
            clock_error_us = clock_error_us.max(drift.map(|drift| drift.compute_uncorrected_error_us()));
            listeners.merge(results);
        }
        Ok(BroadcastResults { publisher: self.publisher_results, listeners, clock_error_us })
    }
}
