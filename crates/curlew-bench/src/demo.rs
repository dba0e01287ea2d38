//! Simulates one small city for `curlew demo`: orders come in, and couriers race for them and deliver.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use curlew_client::Client;
use curlew_gateway::token::read_unix_time_ms;
use curlew_types::{ADMIN_ROLE, ClusterSecret, Payload, SystemCode};
use futures_util::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;
use serde_json::json;

use crate::app::{Degrees, DriverId, DriverRow, JobRow, Location, Rows, ZoneId, encode_arguments};
use crate::cluster::require_success;
use crate::{BenchError, ClusterAccess, Dataset, DatasetSpec};

/// The city's zones have the ids from 0 up to this.
pub const ZONE_COUNT: u32 = 6;
const COURIERS_PER_ZONE: u32 = 7;
const STEP_INTERVAL: Duration = Duration::from_millis(250);
/// Far faster than real traffic, so that a delivery takes seconds.
const DEGREES_PER_STEP: f64 = 0.000_25;
const DISPLAYED_SPEED_KPH: u32 = 28;
/// Idle couriers look for jobs at the same instants, so that they race.
const STEPS_PER_SEARCH: u64 = 8;
const MEAN_ORDER_INTERVAL_MS: u64 = 450;
const OPEN_TIMEOUTS_MS: Range<u32> = 8_000..30_000;
const DELIVERY_TIMEOUT_MS: u32 = 40_000;
const RETENTION_MS: u64 = 10 * 60_000;

/// Seeds the city, unless it exists, and simulates it until the future is dropped.
///
/// The dispatch application must be deployed at `urls`. The simulation carries on through any outage.
pub async fn run_couriers(urls: &[String], secret: &ClusterSecret) -> Result<Infallible, BenchError> {
    let access = ClusterAccess::new(urls, secret)?;
    let now_ms = read_unix_time_ms();
    let dataset = Dataset::new(DatasetSpec {
        seed: 1,
        driver_count: ZONE_COUNT * COURIERS_PER_ZONE,
        dashboard_count: ZONE_COUNT,
        finished_job_count: 0,
        live_job_count: 0,
        lifetime_ms: 0,
        seeded_at_ms: now_ms,
        live_origin_ms: now_ms,
        has_timer_burst: false,
    });
    let couriers =
        seed_city(&access, &dataset).await?.into_iter().map(|row| Courier::new(&access, &dataset, row));
    let dispatcher = access.connect_client("order-desk", "dispatcher");
    let (never, _) =
        tokio::join!(create_orders(&dispatcher, &dataset), join_all(couriers.map(Courier::run_shift)));
    Ok(never)
}

async fn seed_city(access: &ClusterAccess, dataset: &Dataset) -> Result<Vec<DriverRow>, BenchError> {
    let mut drivers = dataset.build_seeded_driver_rows(0..dataset.spec.driver_count);
    let mut rng = SmallRng::seed_from_u64(dataset.spec.seed);
    for driver in &mut drivers {
        driver.zone = driver.id.0 % ZONE_COUNT;
        (driver.lat, driver.lng) = dataset.sample_point(&mut rng, driver.zone);
    }
    let zones = (0..ZONE_COUNT).map(|id| dataset.build_zone_row(id)).collect();
    let admin = access.connect_client("demo", ADMIN_ROLE);
    for (name, arguments) in [
        ("seedZones", encode_arguments(&Rows { rows: zones })),
        ("seedDrivers", encode_arguments(&Rows { rows: drivers.clone() })),
        ("setRetention", encode_arguments(&json!({"retentionMs": RETENTION_MS, "batchSize": 10}))),
    ] {
        let reply = admin.mutate(name, arguments).await;
        if !reply.result.as_ref().is_err_and(|error| error.system_code() == Some(SystemCode::DuplicateKey)) {
            require_success(name, reply)?;
        }
    }
    Ok(drivers)
}

async fn create_orders(dispatcher: &Client, dataset: &Dataset) -> Infallible {
    let mut rng = SmallRng::from_os_rng();
    // Ids count tenths of a second, so that a restarted demo does not repeat recent ones.
    let mut id = (read_unix_time_ms() / 100 % 1_000_000) as u32;
    loop {
        id += 1;
        let order =
            dataset.build_order(id, rng.random_range(0..ZONE_COUNT), rng.random_range(OPEN_TIMEOUTS_MS));
        // An order that fails is skipped.
        dispatcher.mutate("createJob", encode_arguments(&order)).await;
        tokio::time::sleep(Duration::from_millis(rng.random_range(0..2 * MEAN_ORDER_INTERVAL_MS))).await;
    }
}

struct Courier<'a> {
    client: Client,
    dataset: &'a Dataset,
    rng: SmallRng,
    zone: ZoneId,
    position: (Degrees, Degrees),
    destination: (Degrees, Degrees),
    job: Option<JobRow>,
}

fn decode_result<T: DeserializeOwned>(result: Result<Payload, curlew_types::CallError>) -> Option<T> {
    result.ok()?.to_value().ok()
}

impl<'a> Courier<'a> {
    fn new(access: &ClusterAccess, dataset: &'a Dataset, row: DriverRow) -> Self {
        let DriverRow { id: id @ DriverId(index), zone, lat, lng, .. } = row;
        Self {
            client: access.connect_client(&id.to_string(), "driver"),
            dataset,
            rng: SmallRng::seed_from_u64(index.into()),
            zone,
            position: (lat, lng),
            destination: (lat, lng),
            job: None,
        }
    }

    async fn run_shift(mut self) {
        let step_ms = STEP_INTERVAL.as_millis() as u64;
        loop {
            let now_ms = read_unix_time_ms();
            tokio::time::sleep(Duration::from_millis(step_ms - now_ms % step_ms)).await;
            if self.job.is_none() && (now_ms / step_ms).is_multiple_of(STEPS_PER_SEARCH) {
                self.race_for_job().await;
            }
            if self.position != self.destination {
                self.drive_one_step().await;
            } else if let Some(job) = self.job.take() {
                // The call is rejected if the job has expired meanwhile, and the courier moves on.
                self.client.mutate("completeJob", encode_arguments(&json!({"jobId": job.id}))).await;
            } else {
                self.destination = self.dataset.sample_point(&mut self.rng, self.zone);
            }
        }
    }

    async fn race_for_job(&mut self) {
        let reply = self.client.query("listOpenJobs", encode_arguments(&json!({"zone": self.zone}))).await;
        let open_jobs: Vec<JobRow> = decode_result(reply.result).unwrap_or_default();
        // Half of the searches pass, so that jobs stay open long enough to be seen.
        let Some(job) = open_jobs.choose(&mut self.rng).filter(|_| self.rng.random()) else { return };
        let arguments = encode_arguments(&json!({"jobId": job.id, "timeoutMs": DELIVERY_TIMEOUT_MS}));
        self.job = decode_result(self.client.mutate("acceptJob", arguments).await.result);
        if let Some(job) = &self.job {
            self.destination = (job.lat, job.lng);
        }
    }

    async fn drive_one_step(&mut self) {
        let (Degrees(lat), Degrees(lng)) = self.position;
        let (north, east) = (self.destination.0.0 - lat, self.destination.1.0 - lng);
        // A degree of longitude is shorter than one of latitude, by this factor.
        let east_scale = lat.to_radians().cos();
        let fraction = DEGREES_PER_STEP / north.hypot(east * east_scale);
        self.position = if fraction >= 1.0 {
            self.destination
        } else {
            (Degrees(lat + north * fraction), Degrees(lng + east * fraction))
        };
        let location = Location {
            lat: self.position.0,
            lng: self.position.1,
            heading_degrees: (east * east_scale).atan2(north).to_degrees().rem_euclid(360.0) as u32,
            speed_kph: DISPLAYED_SPEED_KPH,
            sampled_at_ms: read_unix_time_ms(),
        };
        self.client.mutate("updateLocation", encode_arguments(&location)).await;
    }
}
