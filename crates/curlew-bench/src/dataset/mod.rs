//! The workload's data as a pure function of the seed, so that no process has to store the seeded rows.

use std::ops::Range;

use curlew_dispatch::{ZoneArea, generate_driver_name};
use curlew_types::ADMIN_ROLE;
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde::{Deserialize, Serialize};

use crate::app::{DriverId, DriverRow, JobId, JobPhase, JobRow, Location, Order, Room, ZoneId, ZoneRow};
use crate::mix::Mix;

const MAX_ZONES_PER_CITY: u32 = 40;
const MIN_ZONES_PER_DASHBOARD: u32 = 4;
const CITY_ZIPF_EXPONENT: f64 = 1.0;
const ZONE_ZIPF_EXPONENT: f64 = 0.8;
/// The share of jobs that are raced just as they time out, and also the share that are abandoned.
pub(crate) const TIMEOUT_SHARE: f64 = 0.05;
/// With one mean lifetime, how long after its planned next step a job's timeout is due.
const TIMEOUT_MARGIN_MS: u32 = 5_000;

/// The parameters that decide every seeded row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatasetSpec {
    /// The seed of all randomness.
    pub seed: u64,
    /// The proportions of the calls.
    pub mix: Mix,
    /// The drivers, each with one connection.
    pub driver_count: u32,
    /// The dashboards. There are four zones for each.
    pub dashboard_count: u32,
    /// The customers, each of whom tracks one driver.
    pub customer_count: u32,
    /// The seeded jobs that are completed or expired. They have the lowest ids, from 1.
    pub finished_job_count: u32,
    /// The seeded jobs that have a timeout task.
    pub live_job_count: u32,
    /// The mean time from a job's creation to its end.
    pub lifetime_ms: u32,
    /// The creation time of the newest seeded job, in Unix milliseconds.
    pub seeded_at_ms: u64,
    /// The Unix time from which the seeded live jobs' remaining lifetimes count.
    pub live_origin_ms: u64,
    /// Whether every seeded live job times out at `live_origin_ms` instead.
    pub has_timer_burst: bool,
}

/// A client's identity, and the rooms that it joins.
pub(crate) struct ClientSpec {
    pub subject: String,
    pub role: &'static str,
    pub rooms: Vec<Room>,
}

/// The fields of a job that calls decide.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct JobState {
    pub zone: ZoneId,
    pub phase: JobPhase,
    pub driver: Option<DriverId>,
    pub revision: u32,
    pub created_at_ms: u64,
    pub updated_at_ms: u64,
    pub deadline_ms: u64,
}

/// The fields of a driver that calls decide. The location is a function of `sampled_at_ms`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct DriverState {
    pub revision: u32,
    pub sampled_at_ms: u64,
    pub accepted_count: u32,
    pub completed_count: u32,
    pub expired_count: u32,
    pub updated_at_ms: u64,
}

/// What is planned for a job in its current live phase.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct PhasePlan {
    /// How long the phase should last.
    pub duration_ms: u32,
    /// When the job's timeout is due, from the start of the phase.
    pub timeout_ms: u32,
}

impl PhasePlan {
    /// Returns whether the phase is planned to last until the timeout.
    pub fn ends_at_timeout(self) -> bool {
        self.duration_ms == self.timeout_ms
    }
}

/// Keeps the random streams of different purposes apart.
#[derive(Clone, Copy)]
pub(crate) enum Stream {
    Zone,
    Dashboard,
    Driver,
    Location,
    Order,
    JobPlan,
    SeededJob,
    Traffic,
}

/// The zones, drivers, dashboards and jobs of one run.
#[derive(Clone, Debug)]
pub struct Dataset {
    /// The parameters.
    pub spec: DatasetSpec,
    zones_per_city: u32,
    city_weights: Vec<f64>,
    city_distribution: WeightedIndex<f64>,
    zone_distribution: WeightedIndex<f64>,
}

pub(crate) fn compute_zipf_weights(count: u32, exponent: f64) -> Vec<f64> {
    let weights = (1..=count).map(|rank| f64::from(rank).powf(-exponent));
    let total: f64 = weights.clone().sum();
    weights.map(|weight| weight / total).collect()
}

impl Dataset {
    /// Creates the dataset. `spec` must have at least one dashboard and one driver.
    pub fn new(spec: DatasetSpec) -> Self {
        let coverable_zone_count = spec.dashboard_count * MIN_ZONES_PER_DASHBOARD;
        let zones_per_city = coverable_zone_count.min(MAX_ZONES_PER_CITY);
        let city_weights = compute_zipf_weights(coverable_zone_count / zones_per_city, CITY_ZIPF_EXPONENT);
        let build_distribution = |weights: &[f64]| WeightedIndex::new(weights).expect("weights are positive");
        Self {
            city_distribution: build_distribution(&city_weights),
            zone_distribution: build_distribution(&compute_zipf_weights(zones_per_city, ZONE_ZIPF_EXPONENT)),
            spec,
            zones_per_city,
            city_weights,
        }
    }

    pub(crate) fn create_rng(&self, stream: Stream, index: u64) -> SmallRng {
        let mut bytes = [stream as u8; 9];
        bytes[1..].copy_from_slice(&index.to_le_bytes());
        SmallRng::seed_from_u64(xxhash_rust::xxh3::xxh3_64_with_seed(&bytes, self.spec.seed))
    }

    /// Returns each city's share of the traffic.
    pub(crate) fn get_city_weights(&self) -> &[f64] {
        &self.city_weights
    }

    /// Returns the number of zones.
    pub fn get_zone_count(&self) -> u32 {
        self.city_weights.len() as u32 * self.zones_per_city
    }

    pub(crate) fn get_city(&self, zone: ZoneId) -> usize {
        self.get_area(zone).get_city() as usize
    }

    /// Returns the ids of the seeded live jobs. New jobs' ids follow them.
    pub(crate) fn get_live_job_ids(&self) -> Range<JobId> {
        let first = self.spec.finished_job_count + 1;
        first..first + self.spec.live_job_count
    }

    /// Returns how long the seeded jobs took to create, at the workload's rate.
    pub(crate) fn compute_history_span_ms(&self) -> u64 {
        self.compute_age_ms(0)
    }

    fn compute_age_ms(&self, job: JobId) -> u64 {
        let newer_job_count = u64::from(self.get_live_job_ids().end - 1 - job);
        newer_job_count * u64::from(self.spec.lifetime_ms) / u64::from(self.spec.live_job_count.max(1))
    }

    pub(crate) fn sample_city(&self, rng: &mut SmallRng) -> usize {
        rng.sample(&self.city_distribution)
    }

    pub(crate) fn sample_zone_of_city(&self, rng: &mut SmallRng, city: usize) -> ZoneId {
        city as u32 * self.zones_per_city + rng.sample(&self.zone_distribution) as u32
    }

    fn sample_zone(&self, rng: &mut SmallRng) -> ZoneId {
        let city = self.sample_city(rng);
        self.sample_zone_of_city(rng, city)
    }

    /// Returns 4 to 40 adjacent zones of one city. All dashboards together cover every zone.
    pub(crate) fn list_dashboard_zones(&self, dashboard: u32) -> Vec<ZoneId> {
        let first = dashboard * MIN_ZONES_PER_DASHBOARD % self.get_zone_count();
        let city_start = first - first % self.zones_per_city;
        let mut rng = self.create_rng(Stream::Dashboard, dashboard.into());
        let zone_count = rng.random_range(MIN_ZONES_PER_DASHBOARD..=self.zones_per_city);
        (first..first + zone_count).map(|zone| city_start + zone % self.zones_per_city).collect()
    }

    /// Returns the driver whom `customer` tracks. The reverse order keeps their gateways independent.
    pub(crate) fn get_tracked_driver(&self, customer: u32) -> DriverId {
        DriverId(self.spec.driver_count - 1 - customer % self.spec.driver_count)
    }

    /// Returns the number of clients: the drivers, the dashboards, the archive's listener and the customers.
    pub(crate) fn count_clients(&self) -> u32 {
        self.spec.driver_count + self.spec.dashboard_count + 1 + self.spec.customer_count
    }

    pub(crate) fn describe_client(&self, client: u32) -> ClientSpec {
        let (subject, role, rooms) = match client.checked_sub(self.spec.driver_count) {
            None => (DriverId(client).to_string(), "driver", vec![Room::Driver(DriverId(client))]),
            Some(index) if index < self.spec.dashboard_count => {
                let rooms = self.list_dashboard_zones(index).into_iter().map(Room::Zone);
                (format!("dispatcher{index}"), "dispatcher", rooms.collect())
            }
            Some(index) => match index.checked_sub(self.spec.dashboard_count + 1) {
                None => ("archiver".to_owned(), ADMIN_ROLE, vec![Room::Archive]),
                Some(index) => (
                    format!("customer{index}"),
                    "customer",
                    vec![Room::Tracking(self.get_tracked_driver(index))],
                ),
            },
        };
        ClientSpec { subject, role, rooms }
    }

    fn get_area(&self, id: ZoneId) -> ZoneArea {
        ZoneArea { id, zones_per_city: self.zones_per_city }
    }

    pub(crate) fn build_zone_row(&self, id: ZoneId) -> ZoneRow {
        self.get_area(id).generate_row(&mut self.create_rng(Stream::Zone, id.into()))
    }

    pub(crate) fn get_driver_zone(&self, driver: DriverId) -> ZoneId {
        self.sample_zone(&mut self.create_rng(Stream::Driver, driver.0.into()))
    }

    pub(crate) fn get_seeded_driver(&self) -> DriverState {
        let seeded_at_ms = self.spec.seeded_at_ms;
        DriverState {
            revision: 1,
            sampled_at_ms: seeded_at_ms,
            accepted_count: 0,
            completed_count: 0,
            expired_count: 0,
            updated_at_ms: seeded_at_ms,
        }
    }

    pub(crate) fn build_location(&self, driver: DriverId, sampled_at_ms: u64) -> Location {
        let mut rng = self.create_rng(Stream::Location, sampled_at_ms ^ u64::from(driver.0) << 41);
        let (lat, lng) = self.get_area(self.get_driver_zone(driver)).sample_point(&mut rng);
        let (heading_degrees, speed_kph) = (rng.random_range(0..360), rng.random_range(0..60));
        Location { lat, lng, heading_degrees, speed_kph, sampled_at_ms }
    }

    pub(crate) fn build_driver_row(&self, id: DriverId, state: &DriverState) -> DriverRow {
        let mut rng = self.create_rng(Stream::Driver, id.0.into());
        let zone = self.sample_zone(&mut rng);
        let location = self.build_location(id, state.sampled_at_ms);
        DriverRow {
            id,
            name: generate_driver_name(&mut rng),
            zone,
            revision: state.revision,
            lat: location.lat,
            lng: location.lng,
            heading_degrees: location.heading_degrees,
            speed_kph: location.speed_kph,
            sampled_at_ms: state.sampled_at_ms,
            accepted_count: state.accepted_count,
            completed_count: state.completed_count,
            expired_count: state.expired_count,
            updated_at_ms: state.updated_at_ms,
        }
    }

    pub(crate) fn build_order(&self, id: JobId, zone: ZoneId, timeout_ms: u32) -> Order {
        self.get_area(zone).generate_order(&mut self.create_rng(Stream::Order, id.into()), id, timeout_ms)
    }

    pub(crate) fn build_job_row(&self, id: JobId, state: &JobState) -> JobRow {
        let Order { address, note, lat, lng, fee_cents, .. } = self.build_order(id, state.zone, 0);
        JobRow {
            id,
            zone: state.zone,
            state: state.phase,
            driver_id: state.driver,
            revision: state.revision,
            address,
            note,
            lat,
            lng,
            fee_cents,
            created_at_ms: state.created_at_ms,
            updated_at_ms: state.updated_at_ms,
            deadline_ms: state.deadline_ms,
        }
    }

    /// Plans a live `phase` of `job`. Each phase lasts a uniform time that averages half a lifetime.
    pub(crate) fn plan_phase(&self, job: JobId, phase: JobPhase) -> PhasePlan {
        let mut rng = self.create_rng(Stream::JobPlan, job.into());
        let (fate, open_fraction, assigned_fraction): (f64, f64, f64) = rng.random();
        match phase {
            JobPhase::Open => self.build_phase_plan(open_fraction, fate < TIMEOUT_SHARE),
            // A job whose race against the timeout was won is abandoned too, so that a tenth expire.
            _ => self.build_phase_plan(assigned_fraction, fate < 2.0 * TIMEOUT_SHARE),
        }
    }

    fn build_phase_plan(&self, lifetime_fraction: f64, ends_at_timeout: bool) -> PhasePlan {
        let duration_ms = 1 + (lifetime_fraction * f64::from(self.spec.lifetime_ms)) as u32;
        let margin_ms = if ends_at_timeout { 0 } else { self.spec.lifetime_ms + TIMEOUT_MARGIN_MS };
        PhasePlan { duration_ms, timeout_ms: duration_ms + margin_ms }
    }

    /// Returns a seeded job's state and, for a live one, the plan for the rest of its phase.
    pub(crate) fn get_seeded_job(&self, id: JobId) -> Option<(JobState, Option<PhasePlan>)> {
        let live_ids = self.get_live_job_ids();
        if id == 0 || id >= live_ids.end {
            return None;
        }
        let mut rng = self.create_rng(Stream::SeededJob, id.into());
        let zone = self.sample_zone(&mut rng);
        let driver = DriverId(rng.random_range(0..self.spec.driver_count));
        let created_at_ms = self.spec.seeded_at_ms.saturating_sub(self.compute_age_ms(id));
        let (draw, time_fraction): (f64, f64) = rng.random();
        let (phase, driver, revision) = match live_ids.contains(&id) {
            true if draw < 0.5 => (JobPhase::Open, None, 1),
            true => (JobPhase::Assigned, Some(driver), 2),
            false if draw < TIMEOUT_SHARE => (JobPhase::Expired, None, 2),
            false if draw < 2.0 * TIMEOUT_SHARE => (JobPhase::Expired, Some(driver), 3),
            false => (JobPhase::Completed, Some(driver), 3),
        };
        // The remainder of a uniform duration, seen at a random instant, has a triangular distribution.
        let plan = phase.is_live().then(|| {
            // About half of the races against a timeout are lost, and those jobs are never assigned.
            let can_time_out = phase == JobPhase::Open || rng.random_ratio(3, 4);
            let ends_at_timeout = can_time_out && self.plan_phase(id, phase).ends_at_timeout();
            self.build_phase_plan(1.0 - time_fraction.sqrt(), ends_at_timeout)
        });
        let lifetime_ms = u64::from(self.spec.lifetime_ms);
        let elapsed_ms = (time_fraction * lifetime_ms as f64) as u64 * u64::from(revision - 1);
        let updated_at_ms = self.spec.seeded_at_ms.min(created_at_ms + elapsed_ms);
        let deadline_ms = match plan {
            Some(_) if self.spec.has_timer_burst => self.spec.live_origin_ms,
            Some(plan) => self.spec.live_origin_ms + u64::from(plan.timeout_ms),
            None => updated_at_ms + rng.random_range(0..=lifetime_ms),
        };
        Some((JobState { zone, phase, driver, revision, created_at_ms, updated_at_ms, deadline_ms }, plan))
    }

    pub(crate) fn build_seeded_job_rows(&self, ids: Range<JobId>) -> Vec<JobRow> {
        ids.filter_map(|id| Some(self.build_job_row(id, &self.get_seeded_job(id)?.0))).collect()
    }

    pub(crate) fn build_seeded_driver_rows(&self, indexes: Range<u32>) -> Vec<DriverRow> {
        indexes.map(|index| self.build_driver_row(DriverId(index), &self.get_seeded_driver())).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    fn create_dataset(dashboard_count: u32) -> Dataset {
        Dataset::new(DatasetSpec {
            seed: 1,
            mix: Mix::Dispatch,
            customer_count: 0,
            driver_count: 1_000,
            dashboard_count,
            finished_job_count: 50_000,
            live_job_count: 40_000,
            lifetime_ms: 400_000,
            seeded_at_ms: 1_800_000_000_000,
            live_origin_ms: 1_800_000_000_000,
            has_timer_burst: false,
        })
    }

    #[test]
    fn job_rows_average_133_bytes() {
        let rows = create_dataset(30).build_seeded_job_rows(1..50_001);
        let count_bytes = |row: &JobRow| {
            let driver_bytes = row.driver_id.map_or(0, |driver| driver.to_string().len());
            9 * 8 + row.state.get_event_name().len() + driver_bytes + row.address.len() + row.note.len()
        };
        let mean_bytes = rows.iter().map(count_bytes).sum::<usize>() as f64 / rows.len() as f64;
        assert!((mean_bytes - 133.0).abs() < 0.5, "rows average {mean_bytes} bytes");
    }

    #[test]
    fn dashboards_cover_every_zone_with_4_to_40_distinct_zones_each() {
        for dashboard_count in [1, 7, 19, 225, 3_000] {
            let dataset = create_dataset(dashboard_count);
            let mut covered = HashSet::new();
            for dashboard in 0..dashboard_count {
                let zones = dataset.list_dashboard_zones(dashboard);
                assert!((4..=40).contains(&zones.len()));
                assert_eq!(zones.iter().collect::<HashSet<_>>().len(), zones.len());
                covered.extend(zones);
            }
            assert_eq!(covered, (0..dataset.get_zone_count()).collect());
        }
        assert_eq!(create_dataset(3_000).get_zone_count(), 12_000);
    }

    #[test]
    fn seeded_live_jobs_leave_each_phase_at_the_rate_of_creation() {
        // 40,000 jobs that live 400 s are created at 100 a second.
        let dataset = create_dataset(30);
        for phase in [JobPhase::Open, JobPhase::Assigned] {
            let jobs = dataset.get_live_job_ids().filter_map(|id| dataset.get_seeded_job(id));
            let plans = jobs.filter(|(state, _)| state.phase == phase).filter_map(|(_, plan)| plan);
            let leaving_count = plans.filter(|plan| plan.duration_ms <= 20_000).count();
            assert!((1_800..2_200).contains(&leaving_count), "{leaving_count} jobs leave {phase:?} in 20 s");
        }
    }
}
