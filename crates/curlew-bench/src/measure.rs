//! Computes latencies, late shares and stalls from a checked history.

use std::ops::Range;

use foldhash::{HashMap, HashMapExt};
use rayon::prelude::*;

use crate::app::Room;
use crate::check::streams::{OwedEvent, match_deliveries};
use crate::check::{Cause, EventLog};
use crate::history::{Change, ClientId, History, Listener, OutageCause, Outcome, Write};
use crate::latency::{FAILURE_LATENCY_US, Latencies};

/// A delivery is late if it arrives more than this long after its call's scheduled send time.
pub const LATE_THRESHOLD_US: u64 = 100_000;
/// The finest resolution of a time series.
pub const SLOT_US: u64 = 50_000;
/// Each task has its own histogram, so there must be few.
pub const MIN_LISTENERS_PER_TASK: usize = 64;
/// A stall that begins this long after a crash is no longer attributed to it.
const CRASH_STALL_WINDOW_US: u64 = 5_000_000;

/// Owed deliveries, and those among them that were late or never came.
#[derive(Clone, Copy, Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct LateCount {
    pub owed: u64,
    pub late: u64,
}

impl LateCount {
    pub fn merge(&mut self, other: Self) {
        self.owed += other.owed;
        self.late += other.late;
    }

    pub fn add(&mut self, is_late: bool) {
        self.owed += 1;
        self.late += u64::from(is_late);
    }

    pub fn compute_share(self) -> Option<f64> {
        (self.owed > 0).then(|| self.late as f64 / self.owed as f64)
    }
}

/// Counts by the scheduled time's distance from an interval's start, in units of [`SLOT_US`].
pub type LateSlots = HashMap<u64, LateCount>;

pub fn merge_slots(slots: &mut LateSlots, other: LateSlots) {
    other.into_iter().for_each(|(slot, count)| slots.entry(slot).or_default().merge(count));
}

pub fn sum_slots(slots: &LateSlots) -> LateCount {
    let mut total = LateCount::default();
    slots.values().for_each(|count| total.merge(*count));
    total
}

/// The deliveries owed for the calls and timeouts that were scheduled in one interval.
#[derive(Default)]
pub struct DeliveryMetrics {
    pub all: LateCount,
    pub zone: LateCount,
    pub driver: LateCount,
    pub tracking: LateCount,
    /// Those of `acceptJob`.
    pub accept: LateCount,
    /// Those whose caller and listener both kept their connections.
    pub surviving: LateCount,
    pub latencies: Latencies,
    pub delivered_count: u64,
    /// `all` and `accept` over time.
    pub slots: LateSlots,
    pub accept_slots: LateSlots,
    start_us: u64,
}

impl DeliveryMetrics {
    /// Creates empty metrics for an interval that begins at `start_us`.
    pub fn new(start_us: u64) -> Self {
        Self { start_us, ..Self::default() }
    }

    pub fn merge(mut self, other: Self) -> Self {
        self.all.merge(other.all);
        self.zone.merge(other.zone);
        self.driver.merge(other.driver);
        self.tracking.merge(other.tracking);
        self.accept.merge(other.accept);
        self.surviving.merge(other.surviving);
        self.latencies.merge(&other.latencies);
        self.delivered_count += other.delivered_count;
        merge_slots(&mut self.slots, other.slots);
        merge_slots(&mut self.accept_slots, other.accept_slots);
        self
    }
}

/// The writes that were scheduled in one interval.
#[derive(Default)]
pub struct WriteMetrics {
    pub latencies: Latencies,
    /// Without the failed writes.
    pub answered_latencies: Latencies,
    /// How long after their scheduled times the generator sent them.
    pub send_lags: Latencies,
    pub committed_count: u64,
    pub rejected_count: u64,
    pub failed_count: u64,
}

/// A checked history, indexed for measuring.
pub struct Measurer<'a> {
    history: &'a History,
    log: &'a EventLog,
    clients: HashMap<ClientId, &'a Listener>,
}

impl<'a> Measurer<'a> {
    pub fn new(history: &'a History, log: &'a EventLog) -> Self {
        Self {
            history,
            log,
            clients: history.listeners.iter().map(|listener| (listener.client, listener)).collect(),
        }
    }

    pub fn list_writes(&self, interval_us: &Range<u64>) -> impl Iterator<Item = &'a Write> {
        self.history.writes.iter().filter(|write| interval_us.contains(&write.scheduled_us))
    }

    /// Returns the latency that `write` counts with, or `None` if its caller was away.
    pub fn get_latency_us(&self, write: &Write) -> Option<u64> {
        let is_healthy = |caller: &&Listener| !caller.was_unhealthy(write.scheduled_us..write.received_us);
        match write.outcome.get_seq() {
            None => Some(FAILURE_LATENCY_US),
            Some(_) => (self.clients.get(&write.client).is_none_or(is_healthy))
                .then(|| write.received_us.saturating_sub(write.scheduled_us)),
        }
    }

    pub fn measure_writes(&self, interval_us: &Range<u64>) -> WriteMetrics {
        let mut metrics = WriteMetrics::default();
        for write in self.list_writes(interval_us) {
            metrics.send_lags.record_duration(write.sent_us.saturating_sub(write.scheduled_us));
            match write.outcome {
                Outcome::Committed { .. } => metrics.committed_count += 1,
                Outcome::Rejected { .. } => metrics.rejected_count += 1,
                Outcome::Refused | Outcome::Unknown => metrics.failed_count += 1,
            }
            if let Some(latency_us) = self.get_latency_us(write) {
                metrics.latencies.record_duration(latency_us);
                metrics.answered_latencies.record_many(latency_us, write.outcome.get_seq().is_some().into());
            }
        }
        metrics
    }

    /// Returns whether `write` got no answer from the application, and did not commit.
    fn has_failed(&self, write: &Write) -> bool {
        write.outcome.get_seq().is_none() && !self.log.unanswered_commits.contains(&write.change)
    }

    /// Counts the rejections owed to healthy callers. An `acceptJob` that failed is owed one that never came.
    pub fn measure_rejections(&self, interval_us: &Range<u64>) -> LateSlots {
        let mut slots = LateSlots::default();
        for write in self.list_writes(interval_us) {
            let is_failed_accept = matches!(write.change, Change::Accept(..)) && self.has_failed(write);
            let deadline_us = write.scheduled_us + LATE_THRESHOLD_US;
            let was_unhealthy = |caller: &&Listener| {
                caller.was_unhealthy(write.scheduled_us..write.received_us.min(deadline_us))
            };
            if (is_failed_accept || matches!(write.outcome, Outcome::Rejected { .. }))
                && !self.clients.get(&write.client).is_some_and(was_unhealthy)
            {
                let slot = slots.entry((write.scheduled_us - interval_us.start) / SLOT_US).or_default();
                slot.add(is_failed_accept || write.received_us > deadline_us);
            }
        }
        slots
    }

    pub fn measure_deliveries(&self, interval_us: &Range<u64>) -> DeliveryMetrics {
        let create_metrics = || DeliveryMetrics::new(interval_us.start);
        let mut listeners_by_room = HashMap::<Room, Vec<&Listener>>::new();
        for listener in &self.history.listeners {
            listener.rooms.iter().for_each(|room| listeners_by_room.entry(*room).or_default().push(listener));
        }
        let measure_listener = |mut metrics: DeliveryMetrics, listener| {
            for (OwedEvent { room, change, .. }, received_us) in match_deliveries(self.log, listener) {
                if interval_us.contains(&change.cause.scheduled_us) {
                    self.count_delivery(&mut metrics, listener, room, change.cause, received_us);
                }
            }
            metrics
        };
        let listeners = self.history.listeners.par_iter().with_min_len(MIN_LISTENERS_PER_TASK);
        let mut metrics =
            listeners.fold(create_metrics, measure_listener).reduce(create_metrics, DeliveryMetrics::merge);
        // A write that was refused or never answered owes what it would have emitted.
        for write in self.list_writes(interval_us).filter(|write| self.has_failed(write)) {
            let cause = Cause::from(write);
            let driver_room = match write.change {
                Change::Accept(_, driver) | Change::Complete(_, driver) => Some(Room::Driver(driver)),
                Change::Move(driver, _) => Some(Room::Tracking(driver)),
                _ => None,
            };
            for room in [Some(Room::Zone(write.zone)), driver_room].into_iter().flatten() {
                for listener in listeners_by_room.get(&room).into_iter().flatten() {
                    self.count_delivery(&mut metrics, listener, room, cause, None);
                }
            }
        }
        metrics
    }

    /// Adds one delivery to `metrics`, and returns whether it was owed and late.
    pub fn count_delivery(
        &self,
        metrics: &mut DeliveryMetrics,
        listener: &Listener,
        room: Room,
        Cause { caller, scheduled_us, is_accept }: Cause,
        received_us: Option<u64>,
    ) -> bool {
        let class_count = match room {
            Room::Zone(_) => &mut metrics.zone,
            Room::Driver(_) => &mut metrics.driver,
            Room::Tracking(_) => &mut metrics.tracking,
            Room::Archive => return false,
        };
        metrics.delivered_count += u64::from(received_us.is_some());
        let latency_us = received_us.map(|received_us| received_us.saturating_sub(scheduled_us));
        let owed_us = scheduled_us..scheduled_us + latency_us.unwrap_or(u64::MAX).min(LATE_THRESHOLD_US);
        let ends = [Some(listener), caller.and_then(|caller| self.clients.get(&caller).copied())];
        if ends.iter().flatten().any(|client| client.was_unhealthy(owed_us.clone())) {
            return false;
        }
        let is_late = latency_us.is_none_or(|latency_us| latency_us > LATE_THRESHOLD_US);
        class_count.add(is_late);
        metrics.all.add(is_late);
        let slot = (scheduled_us - metrics.start_us) / SLOT_US;
        if is_accept {
            metrics.accept_slots.entry(slot).or_default().add(is_late);
            metrics.accept.add(is_late);
        }
        metrics.slots.entry(slot).or_default().add(is_late);
        // A client notices the silent loss of its gateway only seconds later.
        let transit_us = scheduled_us..received_us.unwrap_or(owed_us.end).max(owed_us.end);
        if ends.iter().flatten().all(|client| client.stayed_connected(transit_us.clone())) {
            metrics.surviving.add(is_late);
        }
        match latency_us {
            Some(latency_us) => metrics.latencies.record_duration(latency_us),
            None => metrics.latencies.record_failures(1),
        }
        is_late
    }

    /// Returns how long after their due times the timeouts ran that were due in `interval_us`.
    pub fn measure_task_lateness(&self, interval_us: &Range<u64>) -> Latencies {
        let mut latencies = Latencies::default();
        for (due_ms, at_ms) in
            self.log.timeouts_ms.iter().filter(|(due_ms, _)| interval_us.contains(&(due_ms * 1_000)))
        {
            latencies.record_duration(at_ms.saturating_sub(*due_ms) * 1_000);
        }
        latencies
    }

    /// Returns the ascending times at which a write was answered from a newer record than all earlier ones.
    pub fn list_progress_times_us(&self) -> Vec<u64> {
        let writes = self.history.writes.iter();
        let mut answers: Vec<_> =
            writes.filter_map(|write| Some((write.received_us, write.outcome.get_seq()?))).collect();
        answers.par_sort_unstable();
        // A lagging node's answers to older writes must not hide that nothing new commits.
        answers.dedup_by(|later, newest| later.1 <= newest.1);
        answers.into_iter().map(|(received_us, _)| received_us).collect()
    }

    /// Returns the longest time without an answer from a newer record in `interval_us`, and after each crash.
    pub fn measure_stalls_us(&self, interval_us: &Range<u64>, crashes_us: &[u64]) -> (u64, Vec<u64>) {
        let mut times_us = self.list_progress_times_us();
        if times_us.first().is_none_or(|first_us| *first_us > interval_us.start) {
            times_us.insert(0, interval_us.start);
        }
        times_us.extend(Some(interval_us.end).filter(|end_us| times_us.last() < Some(end_us)));
        let find_longest_us = |start_us: u64, end_us: u64| {
            let overlapping = times_us.windows(2).filter(|pair| pair[1] > start_us && pair[0] < end_us);
            overlapping.map(|pair| pair[1] - pair[0]).max().unwrap_or(0)
        };
        let next_crashes_us = crashes_us.iter().skip(1).chain([&interval_us.end]);
        let crash_stalls_us = (crashes_us.iter().zip(next_crashes_us)).map(|(crash_us, next_us)| {
            find_longest_us(*crash_us, (crash_us + CRASH_STALL_WINDOW_US).min(*next_us))
        });
        (find_longest_us(interval_us.start, interval_us.end), crash_stalls_us.collect())
    }

    /// Returns how long the slowest client took to resume after a mass disconnection.
    pub fn measure_mass_resume_us(&self) -> Option<u64> {
        let outages = self.history.listeners.iter().flat_map(|listener| &listener.outages);
        let dropped = outages.filter(|outage| outage.cause == OutageCause::Dropped);
        dropped.map(|outage| outage.end_us - outage.start_us).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::tests::{Scenario, get_time_us};
    use crate::check_history;
    use crate::history::Outage;

    const DASHBOARD: ClientId = 2;
    const OTHER_DASHBOARD: ClientId = 3;

    fn measure_scenario<T>(edit: impl FnOnce(&mut Scenario), measure: impl FnOnce(&Measurer<'_>) -> T) -> T {
        let mut scenario = Scenario::build_valid();
        edit(&mut scenario);
        let findings = check_history(&scenario.dataset, &scenario.history);
        measure(&Measurer::new(&scenario.history, &findings.event_log))
    }

    /// Returns the late and owed counts of the zone rooms, the driver rooms and the surviving connections.
    fn count_late(edit: impl FnOnce(&mut Scenario)) -> [(u64, u64); 3] {
        let metrics = measure_scenario(edit, |measurer| measurer.measure_deliveries(&(0..u64::MAX)));
        [metrics.zone, metrics.driver, metrics.surviving].map(|count| (count.late, count.owed))
    }

    #[test]
    fn a_refused_write_owes_its_deliveries_and_a_rejected_one_owes_none() {
        // Two dashboards get seven events each, and neither gets that of the refused location update.
        assert_eq!(count_late(|_| {}), [(2, 16), (0, 2), (2, 18)]);
    }

    #[test]
    fn a_delivery_is_late_past_100_ms_from_the_scheduled_time_or_if_it_never_comes() {
        // A delivery of the scenario arrives 4 ms after its call was scheduled.
        let delay = |delay_us| {
            move |scenario: &mut Scenario| scenario.edit_deliveries(0, |list| list[0].received_us += delay_us)
        };
        assert_eq!(count_late(delay(96_000))[1], (0, 2));
        assert_eq!(count_late(delay(96_001))[1], (1, 2));
        assert_eq!(count_late(|scenario| scenario.edit_deliveries(0, Vec::clear))[1], (2, 2));
    }

    #[test]
    fn a_client_is_owed_deliveries_while_its_node_is_down_but_not_while_it_is_away() {
        let disconnect = |client, cause| {
            move |scenario: &mut Scenario| {
                let listener = scenario.get_listener(client);
                listener.outages.push(Outage {
                    cause,
                    start_us: get_time_us(1),
                    end_us: get_time_us(2) + 500_000,
                });
                scenario.edit_deliveries(client, |list| list[0].received_us += 500_000);
            }
        };
        assert_eq!(count_late(disconnect(OTHER_DASHBOARD, OutageCause::Server)), [(3, 16), (0, 2), (2, 17)]);
        assert_eq!(
            count_late(disconnect(OTHER_DASHBOARD, OutageCause::Vanished)),
            [(2, 15), (0, 2), (2, 17)]
        );
        // This dashboard made the call, so nobody is owed its event on time.
        assert_eq!(count_late(disconnect(DASHBOARD, OutageCause::Vanished)), [(2, 14), (0, 2), (2, 16)]);
    }

    #[test]
    fn a_rejection_is_late_past_100_ms_or_if_the_accept_fails() {
        let count_late = |edit: fn(&mut Write)| {
            let edit_rejected = |scenario: &mut Scenario| edit(&mut scenario.history.writes[2]);
            let slots =
                measure_scenario(edit_rejected, |measurer| measurer.measure_rejections(&(0..u64::MAX)));
            sum_slots(&slots)
        };
        assert_eq!(count_late(|write| write.received_us += 96_000), LateCount { owed: 1, late: 0 });
        assert_eq!(count_late(|write| write.received_us += 96_001), LateCount { owed: 1, late: 1 });
        assert_eq!(count_late(|write| write.outcome = Outcome::Refused), LateCount { owed: 1, late: 1 });
    }

    #[test]
    fn a_stall_is_the_longest_time_without_an_answer_from_a_newer_record() {
        // Writes are answered at 2, 3, 4, 5, 6, 7 and 9 s, and the one of 4 s is delayed to 10 s.
        let delay_answer = |scenario: &mut Scenario| scenario.history.writes[2].received_us = get_time_us(10);
        let interval_us = get_time_us(2)..get_time_us(12) + 2_000;
        let crashes_us = [get_time_us(3) + 500_000, get_time_us(5) + 500_000, get_time_us(7)];
        let stalls_us =
            measure_scenario(delay_answer, |measurer| measurer.measure_stalls_us(&interval_us, &crashes_us));
        assert_eq!(stalls_us, (3_000_000, vec![2_000_000, 1_000_000, 3_000_000]));
    }
}
