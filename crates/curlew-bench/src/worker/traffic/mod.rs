//! Decides which calls one worker's clients make, and when. It performs no I/O.
//!
//! Arrivals never wait for answers. An answer only puts its job into the pool from which a later
//! arrival takes one, as a driver can accept only a job that exists.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::{Deserialize, Serialize};

use super::Partition;
use crate::app::{DriverId, JobId, JobPhase, ZoneId};
use crate::dataset::{Dataset, PhasePlan, Stream, TIMEOUT_SHARE};
use crate::history::{Change, ClientId, NodeIndex, ReadTarget};

/// When racers call relative to the timeout, such that either side can win.
const TIMEOUT_RACE_OFFSETS_US: Range<i64> = -4_000..2_000;
const BURST_PERIOD_US: u64 = 60_000_000;
const BURST_OFFSETS_US: Range<u64> = 20_000_000..30_000_000;
const BURST_FACTOR: f64 = 3.0;
const VANISH_SHARE_PER_S: f64 = 0.001;
const AWAY_DURATIONS_US: Range<u64> = 1_000_000..10_000_000;
/// The number of a city's most recently changed jobs, which most reads ask for.
const RECENT_JOB_COUNT: usize = 32;
/// How often a choice is redrawn because the driver is away, or shares a node with another racer.
const MAX_DRAW_COUNT: usize = 16;

/// A period with constant rates, which count the calls of all workers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LoadStep {
    pub start_us: u64,
    pub end_us: u64,
    /// The writes of the usual mix.
    pub writes_per_s: f64,
    /// The location updates on top of those.
    pub extra_moves_per_s: f64,
    pub reads_per_s: f64,
    /// Further reads of the same mix.
    pub extra_reads_per_s: f64,
    /// Whether the extra calls are retried, as all others are.
    pub retries_extra_calls: bool,
    /// Whether one city bursts for a part of each minute.
    pub has_bursts: bool,
}

impl LoadStep {
    /// Returns the usual calls alone, for no time yet.
    pub fn new(writes_per_s: f64, reads_per_s: f64) -> Self {
        Self {
            start_us: 0,
            end_us: 0,
            writes_per_s,
            extra_moves_per_s: 0.0,
            reads_per_s,
            extra_reads_per_s: 0.0,
            retries_extra_calls: true,
            has_bursts: true,
        }
    }

    /// Returns the same rates for `duration_us` from `start_us`.
    pub fn move_to(self, start_us: u64, duration_us: u64) -> Self {
        Self { start_us, end_us: start_us + duration_us, ..self }
    }

    /// Adds reads and location updates, in the proportion of the usual reads and writes, up to `calls_per_s`.
    pub fn add_extra_calls(self, calls_per_s: f64) -> Self {
        let factor = (calls_per_s / (self.writes_per_s + self.reads_per_s) - 1.0).max(0.0);
        Self {
            extra_moves_per_s: self.writes_per_s * factor,
            extra_reads_per_s: self.reads_per_s * factor,
            ..self
        }
    }

    pub fn sum_write_rates(&self) -> f64 {
        self.writes_per_s + self.extra_moves_per_s
    }

    pub fn sum_read_rates(&self) -> f64 {
        self.reads_per_s + self.extra_reads_per_s
    }

    /// Returns all calls a second, outside a burst.
    pub fn sum_call_rates(&self) -> f64 {
        self.sum_write_rates() + self.sum_read_rates()
    }
}

/// Something that a client does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    Write {
        change: Change,
        zone: ZoneId,
        timeout_ms: u32,
    },
    Read(ReadTarget),
    /// The phone stops using its socket until this time.
    Vanish {
        until_us: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ScheduledAction {
    pub client: ClientId,
    pub scheduled_us: u64,
    pub action: Action,
    /// Whether the client may send the call again.
    pub can_retry: bool,
}

#[derive(Clone, Copy)]
enum Arrival {
    Create,
    Race,
    Complete,
    Move,
    ExtraMove,
    GetAnyJob,
    GetRecentJob,
    GetDriver,
    ListOpenJobs,
    Vanish,
    CustomerVanish,
}

/// A live job that waits for its next call. The earliest planned one is taken first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct WaitingJob {
    planned_us: u64,
    id: JobId,
    zone: ZoneId,
    driver: Option<DriverId>,
    deadline_us: u64,
}

type JobPool = BinaryHeap<Reverse<WaitingJob>>;

#[derive(Default)]
struct City {
    drivers: Vec<DriverId>,
    open_jobs: JobPool,
    assigned_jobs: JobPool,
    recent_jobs: Vec<JobId>,
}

/// Returns the node that a client uses, or `None` while the phone is away.
pub type LocateClient<'a> = &'a dyn Fn(ClientId) -> Option<NodeIndex>;

pub struct Traffic {
    dataset: Arc<Dataset>,
    partition: Partition,
    rng: SmallRng,
    step: Option<LoadStep>,
    later_steps: VecDeque<LoadStep>,
    next_arrival_us: f64,
    /// The drivers in the order in which they send their extra location updates.
    location_queue: VecDeque<DriverId>,
    drivers: Vec<DriverId>,
    dashboards: Vec<ClientId>,
    customers: Vec<ClientId>,
    cities: Vec<City>,
    timeout_races: JobPool,
    next_job_id: JobId,
    /// In the order of `drivers`.
    last_samples_ms: Vec<u64>,
}

impl Traffic {
    /// Creates the traffic of `partition`, with its seeded live jobs in the pools and no load yet.
    pub fn new(dataset: Arc<Dataset>, partition: Partition) -> Self {
        let spec = &dataset.spec;
        let mut traffic = Self {
            partition,
            rng: dataset.create_rng(Stream::Traffic, partition.index.into()),
            step: None,
            later_steps: VecDeque::new(),
            next_arrival_us: 0.0,
            location_queue: VecDeque::new(),
            drivers: partition.list_members(0..spec.driver_count).map(DriverId).collect(),
            dashboards: partition
                .list_members(spec.driver_count..spec.driver_count + spec.dashboard_count)
                .collect(),
            customers: partition
                .list_members(dataset.count_clients() - spec.customer_count..dataset.count_clients())
                .collect(),
            cities: dataset.get_city_weights().iter().map(|_| City::default()).collect(),
            timeout_races: JobPool::new(),
            next_job_id: dataset.get_live_job_ids().end + partition.index,
            last_samples_ms: vec![0; spec.driver_count.div_ceil(partition.count) as usize],
            dataset: dataset.clone(),
        };
        for &driver in &traffic.drivers {
            traffic.cities[dataset.get_city(dataset.get_driver_zone(driver))].drivers.push(driver);
        }
        traffic.location_queue.extend(&traffic.drivers);
        traffic.location_queue.make_contiguous().shuffle(&mut traffic.rng);
        // The jobs of a timer burst are left alone, so that all their timeouts fire.
        for id in dataset.get_live_job_ids().filter(|_| !spec.has_timer_burst) {
            let Some((job, Some(plan))) = dataset.get_seeded_job(id) else { continue };
            if partition.contains(job.driver.map_or(id, |driver| driver.0)) {
                traffic.add_job(id, job.zone, job.driver, spec.live_origin_ms, plan);
            }
        }
        traffic
    }

    /// Starts the load of `step`. Each of `later_steps` must start when the one before it ends.
    pub fn start_load(&mut self, step: LoadStep, later_steps: Vec<LoadStep>) {
        self.later_steps = later_steps.into();
        self.timeout_races.retain(|job| job.0.planned_us >= step.start_us);
        (self.step, self.next_arrival_us) = (Some(step), step.start_us as f64);
    }

    pub fn stop_load(&mut self) {
        self.step = None;
    }

    /// Returns this worker's calls a second, which are 0 without a load.
    pub fn get_call_rate(&self) -> f64 {
        self.step.map_or(0.0, |step| step.sum_call_rates() / f64::from(self.partition.count))
    }

    /// Returns an id above that of every job that this worker created.
    pub fn get_next_job_id(&self) -> JobId {
        self.next_job_id
    }

    /// Returns when `generate_actions` is next due, or `None` once the load has ended.
    pub fn get_next_time_us(&self) -> Option<u64> {
        let race_us = self.timeout_races.peek().map_or(u64::MAX, |job| job.0.planned_us);
        self.step.map(|_| race_us.min(self.next_arrival_us as u64))
    }

    /// Reports a committed write, so that its job's next call can be planned.
    pub fn handle_commit(&mut self, change: Change, zone: ZoneId, at_ms: u64) {
        let (id, driver, phase) = match change {
            Change::Create(id) => (id, None, JobPhase::Open),
            Change::Accept(id, driver) => (id, Some(driver), JobPhase::Assigned),
            _ => return,
        };
        self.add_job(id, zone, driver, at_ms, self.dataset.plan_phase(id, phase));
    }

    fn add_job(&mut self, id: JobId, zone: ZoneId, driver: Option<DriverId>, start_ms: u64, plan: PhasePlan) {
        let [planned_us, deadline_us] =
            [plan.duration_ms, plan.timeout_ms].map(|offset_ms| (start_ms + u64::from(offset_ms)) * 1_000);
        let job = WaitingJob { planned_us, id, zone, driver, deadline_us };
        let city = &mut self.cities[self.dataset.get_city(zone)];
        match (driver, plan.ends_at_timeout()) {
            (None, false) => city.open_jobs.push(Reverse(job)),
            (Some(_), false) => city.assigned_jobs.push(Reverse(job)),
            (None, true) => {
                let mut rng = self.dataset.create_rng(Stream::Traffic, u64::from(id) << 32);
                let planned_us = deadline_us.saturating_add_signed(rng.random_range(TIMEOUT_RACE_OFFSETS_US));
                self.timeout_races.push(Reverse(WaitingJob { planned_us, ..job }));
            }
            (Some(_), true) => {}
        }
        if city.recent_jobs.len() == RECENT_JOB_COUNT {
            city.recent_jobs.remove(0);
        }
        city.recent_jobs.push(id);
    }

    /// Appends the actions that are scheduled for `get_next_time_us`, and advances that time.
    pub fn generate_actions(&mut self, locate_client: LocateClient<'_>, output: &mut Vec<ScheduledAction>) {
        let (Some(scheduled_us), Some(step)) = (self.get_next_time_us(), self.step) else { return };
        let first_index = output.len();
        let mut emit =
            |client, action| output.push(ScheduledAction { client, scheduled_us, action, can_retry: true });
        if let Some(&Reverse(job)) = self.timeout_races.peek().filter(|job| job.0.planned_us == scheduled_us)
        {
            self.timeout_races.pop();
            return self.start_race(job, locate_client, &mut emit);
        }

        let arrivals = self.list_arrival_rates(&step);
        let (arrival, _) =
            *arrivals.choose_weighted(&mut self.rng, |(_, rate)| *rate).expect("rates are positive");
        let (burst_city, extra_share) =
            if step.has_bursts { self.get_burst(scheduled_us - step.start_us) } else { (0, 0.0) };
        let is_burst_arrival = self.rng.random_bool(extra_share / (1.0 + extra_share));
        let city = if is_burst_arrival { burst_city } else { self.dataset.sample_city(&mut self.rng) };
        let is_extra = match arrival {
            Arrival::ExtraMove => true,
            Arrival::GetAnyJob | Arrival::GetRecentJob | Arrival::GetDriver | Arrival::ListOpenJobs => {
                self.rng.random_bool(step.extra_reads_per_s / step.sum_read_rates())
            }
            _ => false,
        };
        let arrival =
            if is_burst_arrival && matches!(arrival, Arrival::ExtraMove) { Arrival::Move } else { arrival };
        self.handle_arrival(arrival, city, scheduled_us, locate_client, &mut emit);
        output[first_index..]
            .iter_mut()
            .for_each(|scheduled| scheduled.can_retry = !is_extra || step.retries_extra_calls);

        let rate_per_s = arrivals.iter().map(|(_, rate)| rate).sum::<f64>() * (1.0 + extra_share);
        self.next_arrival_us -= (1.0 - self.rng.random::<f64>()).ln() * 1e6 / rate_per_s;
        if step.end_us <= self.next_arrival_us as u64 {
            self.step = self.later_steps.pop_front();
        }
    }

    /// Returns this worker's arrivals per second, outside a burst.
    fn list_arrival_rates(&self, step: &LoadStep) -> [(Arrival, f64); 11] {
        let mix = self.dataset.spec.mix.get_parameters();
        let worker_count = f64::from(self.partition.count);
        let (writes, reads) = (step.writes_per_s / worker_count, step.sum_read_rates() / worker_count);
        [
            (Arrival::Create, writes * mix.create_share),
            // Each job is raced once. A race against the timeout is scheduled by the job's deadline instead.
            (Arrival::Race, writes * (mix.create_share * (1.0 - TIMEOUT_SHARE))),
            (Arrival::Complete, writes * mix.complete_share),
            (Arrival::Move, writes * mix.move_share),
            (Arrival::ExtraMove, step.extra_moves_per_s / worker_count),
            (Arrival::GetAnyJob, reads * 0.20),
            (Arrival::GetRecentJob, reads * 0.40),
            (Arrival::GetDriver, reads * 0.25),
            (Arrival::ListOpenJobs, reads * 0.15),
            (Arrival::Vanish, self.drivers.len() as f64 * VANISH_SHARE_PER_S),
            (Arrival::CustomerVanish, self.customers.len() as f64 * VANISH_SHARE_PER_S),
        ]
    }

    /// Returns the bursting city `elapsed_us` into a step, and its added traffic as a share of the usual total.
    fn get_burst(&self, elapsed_us: u64) -> (usize, f64) {
        if !BURST_OFFSETS_US.contains(&(elapsed_us % BURST_PERIOD_US)) {
            return (0, 0.0);
        }
        let mut rng = self.dataset.create_rng(Stream::Traffic, !(elapsed_us / BURST_PERIOD_US));
        let city = rng.random_range(0..self.cities.len());
        (city, (BURST_FACTOR - 1.0) * self.dataset.get_city_weights()[city])
    }

    fn handle_arrival(
        &mut self,
        arrival: Arrival,
        city: usize,
        now_us: u64,
        locate_client: LocateClient<'_>,
        emit: &mut impl FnMut(ClientId, Action),
    ) {
        let is_present = |driver: DriverId| locate_client(driver.0).is_some();
        let driver = match arrival {
            Arrival::ExtraMove => self.rotate_location_queue().filter(|driver| is_present(*driver)),
            _ => self.choose_driver(city, is_present),
        };
        let Some(driver) = driver else { return };
        let zone = self.dataset.sample_zone_of_city(&mut self.rng, city);
        let any_job = self.rng.random_range(1..=self.next_job_id);
        match arrival {
            Arrival::Create => {
                let id = self.next_job_id;
                self.next_job_id += self.partition.count;
                let timeout_ms = self.dataset.plan_phase(id, JobPhase::Open).timeout_ms;
                let dashboard = *self.dashboards.choose(&mut self.rng).expect("each worker has a dashboard");
                emit(dashboard, Action::Write { change: Change::Create(id), zone, timeout_ms });
            }
            // An arrival that finds its pool empty becomes the call that fills the pool.
            Arrival::Race => match pop_live_job(&mut self.cities[city].open_jobs, now_us) {
                Some(job) => self.start_race(job, locate_client, emit),
                None => self.handle_arrival(Arrival::Create, city, now_us, locate_client, emit),
            },
            Arrival::Complete => match self.pop_completable_job(city, now_us, locate_client) {
                Some((WaitingJob { id, zone, .. }, holder)) => {
                    emit(
                        holder.0,
                        Action::Write { change: Change::Complete(id, holder), zone, timeout_ms: 0 },
                    );
                }
                None => self.handle_arrival(Arrival::Race, city, now_us, locate_client, emit),
            },
            Arrival::Move | Arrival::ExtraMove => {
                let sampled_at_ms = &mut self.last_samples_ms[self.partition.get_offset(driver.0)];
                *sampled_at_ms = (now_us / 1_000).max(*sampled_at_ms + 1);
                let (change, zone) =
                    (Change::Move(driver, *sampled_at_ms), self.dataset.get_driver_zone(driver));
                emit(driver.0, Action::Write { change, zone, timeout_ms: 0 });
            }
            Arrival::GetAnyJob => emit(driver.0, Action::Read(ReadTarget::Job(any_job))),
            Arrival::GetRecentJob => {
                let job = *self.cities[city].recent_jobs.choose(&mut self.rng).unwrap_or(&any_job);
                emit(driver.0, Action::Read(ReadTarget::Job(job)));
            }
            Arrival::GetDriver => emit(driver.0, Action::Read(ReadTarget::Driver(driver))),
            Arrival::ListOpenJobs => emit(driver.0, Action::Read(ReadTarget::OpenJobs(zone))),
            Arrival::Vanish => emit(driver.0, self.plan_absence(now_us)),
            Arrival::CustomerVanish => {
                let customer =
                    *self.customers.choose(&mut self.rng).expect("the rate is 0 without customers");
                if locate_client(customer).is_some() {
                    emit(customer, self.plan_absence(now_us));
                }
            }
        }
    }

    fn plan_absence(&mut self, now_us: u64) -> Action {
        Action::Vanish { until_us: now_us + self.rng.random_range(AWAY_DURATIONS_US) }
    }

    fn rotate_location_queue(&mut self) -> Option<DriverId> {
        let driver = self.location_queue.pop_front()?;
        self.location_queue.push_back(driver);
        Some(driver)
    }

    /// Draws a suitable driver of `city`, or of any city if that fails.
    fn choose_driver(&mut self, city: usize, is_suitable: impl Fn(DriverId) -> bool) -> Option<DriverId> {
        [&self.cities[city].drivers, &self.drivers].into_iter().find_map(|drivers| {
            let draw_driver = |_| drivers.choose(&mut self.rng).copied();
            (0..MAX_DRAW_COUNT).filter_map(draw_driver).find(|driver| is_suitable(*driver))
        })
    }

    fn pop_completable_job(
        &mut self,
        city: usize,
        now_us: u64,
        locate_client: LocateClient<'_>,
    ) -> Option<(WaitingJob, DriverId)> {
        let pool = &mut self.cities[city].assigned_jobs;
        let mut postponed = Vec::new();
        let found = std::iter::from_fn(|| pop_live_job(pool, now_us)).find_map(|job| {
            let holder = job.driver.filter(|driver| locate_client(driver.0).is_some());
            if holder.is_none() {
                postponed
                    .push(Reverse(WaitingJob { planned_us: job.planned_us + AWAY_DURATIONS_US.end, ..job }));
            }
            Some((job, holder?))
        });
        pool.extend(postponed);
        found
    }

    /// Makes a random number of drivers accept `job` at once through different nodes.
    fn start_race(
        &mut self,
        job: WaitingJob,
        locate_client: LocateClient<'_>,
        emit: &mut impl FnMut(ClientId, Action),
    ) {
        let racer_count = self.dataset.spec.mix.sample_racer_count(&mut self.rng);
        let timeout_ms = self.dataset.plan_phase(job.id, JobPhase::Assigned).timeout_ms;
        let city = self.dataset.get_city(job.zone);
        let mut racers: Vec<DriverId> = Vec::with_capacity(racer_count);
        for _ in 0..racer_count {
            let is_new = |driver: DriverId| locate_client(driver.0).is_some() && !racers.contains(&driver);
            let has_new_node = |driver: DriverId| {
                racers.iter().all(|racer| locate_client(racer.0) != locate_client(driver.0))
            };
            let racer = self.choose_driver(city, |driver| is_new(driver) && has_new_node(driver));
            racers.extend(racer.or_else(|| self.choose_driver(city, is_new)));
        }
        for racer in racers {
            emit(
                racer.0,
                Action::Write { change: Change::Accept(job.id, racer), zone: job.zone, timeout_ms },
            );
        }
    }
}

/// Takes the earliest planned job whose timeout has not passed.
fn pop_live_job(pool: &mut JobPool, now_us: u64) -> Option<WaitingJob> {
    std::iter::from_fn(|| pool.pop()).map(|job| job.0).find(|job| job.deadline_us > now_us)
}

#[cfg(test)]
mod tests;
