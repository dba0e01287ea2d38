//! Simulates three small cities for `curlew demo`: orders come in, and couriers race for them and deliver.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use anyhow::Context;
use curlew_client::{Client, ClientOptions, CoreConfig, Endpoints, TokenSource};
use curlew_dispatch::{
    Degrees, DriverId, DriverRow, JobRow, Location, Rows, ZoneArea, ZoneId, encode_arguments,
    generate_driver_name,
};
use curlew_gateway::token::{TokenKey, read_unix_time_ms};
use curlew_types::{ADMIN_ROLE, ClusterSecret, Payload, SystemCode};
use futures_util::future::join_all;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde::de::DeserializeOwned;
use serde_json::json;

const ZONES_PER_CITY: u32 = 6;
/// Indexed by city.
const COURIERS_PER_ZONE: [usize; 3] = [7, 4, 2];
const ZONE_IDS: Range<ZoneId> = 0..ZONES_PER_CITY * COURIERS_PER_ZONE.len() as u32;
const STEP_INTERVAL: Duration = Duration::from_millis(250);
/// Far faster than real traffic, so that a delivery takes seconds.
const DEGREES_PER_STEP: f64 = 0.000_25;
const DISPLAYED_SPEED_KPH: u32 = 28;
/// Idle couriers look for jobs at the same instants, so that they race.
const STEPS_PER_SEARCH: u64 = 8;
const MEAN_ORDER_INTERVAL_MS: u64 = 240;
const OPEN_TIMEOUTS_MS: Range<u32> = 8_000..30_000;
const DELIVERY_TIMEOUT_MS: u32 = 40_000;
const RETENTION_MS: u64 = 10 * 60_000;
/// Long enough for a call to outlast an outage.
const CALL_TIMEOUT: Duration = Duration::from_secs(300);
const TOKEN_TTL: Duration = Duration::from_secs(30 * 24 * 3_600);

/// Seeds the cities, unless they exist, and simulates them until the future is dropped.
///
/// The dispatch application must be deployed at `urls`. The simulation carries on through any outage.
pub async fn run_couriers(urls: &[String], secret: &ClusterSecret) -> anyhow::Result<Infallible> {
    let (endpoints, token_key) = (Endpoints::parse(urls)?, TokenKey::new(secret));
    let connect_client = |subject: &str, role: &str| {
        let token = token_key.mint(subject, &[role.to_owned()], read_unix_time_ms(), TOKEN_TTL);
        let token = TokenSource::Fixed(token.expect("the demo's subjects and roles are within the limits"));
        let core = CoreConfig { call_timeout: CALL_TIMEOUT, ..CoreConfig::default() };
        Client::new(endpoints.clone(), ClientOptions { token, core, ..ClientOptions::default() })
    };
    let drivers = seed_cities(&connect_client("demo", ADMIN_ROLE)).await?;
    let driver_zones: Vec<_> = drivers.iter().map(|row| row.zone).collect();
    let couriers =
        drivers.into_iter().map(|row| Courier::new(connect_client(&row.id.to_string(), "driver"), row));
    let dispatcher = connect_client("order-desk", "dispatcher");
    let (never, _) =
        tokio::join!(create_orders(&dispatcher, &driver_zones), join_all(couriers.map(Courier::run_shift)));
    Ok(never)
}

fn get_area(id: ZoneId) -> ZoneArea {
    ZoneArea { id, zones_per_city: ZONES_PER_CITY }
}

fn generate_driver(rng: &mut SmallRng, index: u32, zone: ZoneId) -> DriverRow {
    let now_ms = read_unix_time_ms();
    let (lat, lng) = get_area(zone).sample_point(rng);
    DriverRow {
        id: DriverId(index),
        name: generate_driver_name(rng),
        zone,
        revision: 1,
        lat,
        lng,
        heading_degrees: 0,
        speed_kph: 0,
        sampled_at_ms: now_ms,
        accepted_count: 0,
        completed_count: 0,
        expired_count: 0,
        updated_at_ms: now_ms,
    }
}

async fn seed_cities(admin: &Client) -> anyhow::Result<Vec<DriverRow>> {
    let mut rng = SmallRng::seed_from_u64(1);
    let zones = ZONE_IDS.map(|id| get_area(id).generate_row(&mut rng)).collect();
    let driver_zones =
        ZONE_IDS.flat_map(|id| std::iter::repeat_n(id, COURIERS_PER_ZONE[get_area(id).get_city() as usize]));
    let drivers: Vec<_> =
        (0..).zip(driver_zones).map(|(index, zone)| generate_driver(&mut rng, index, zone)).collect();
    for (name, arguments) in [
        ("seedZones", encode_arguments(&Rows { rows: zones })),
        ("seedDrivers", encode_arguments(&Rows { rows: drivers.clone() })),
        ("setRetention", encode_arguments(&json!({"retentionMs": RETENTION_MS, "batchSize": 10}))),
    ] {
        let reply = admin.mutate(name, arguments).await;
        if !reply.result.as_ref().is_err_and(|error| error.system_code() == Some(SystemCode::DuplicateKey)) {
            reply.result.with_context(|| format!("{name} failed"))?;
        }
    }
    Ok(drivers)
}

/// Each order is for a random element of `driver_zones`, so a zone's orders are proportional to its couriers.
async fn create_orders(dispatcher: &Client, driver_zones: &[ZoneId]) -> Infallible {
    let mut rng = SmallRng::from_os_rng();
    // Ids count tenths of a second, so that a restarted demo does not repeat recent ones.
    let mut id = (read_unix_time_ms() / 100 % 1_000_000) as u32;
    loop {
        id += 1;
        let zone = *driver_zones.choose(&mut rng).expect("the cities have couriers");
        let timeout_ms = rng.random_range(OPEN_TIMEOUTS_MS);
        let order = get_area(zone).generate_order(&mut rng, id, timeout_ms);
        // An order that fails is skipped.
        dispatcher.mutate("createJob", encode_arguments(&order)).await;
        tokio::time::sleep(Duration::from_millis(rng.random_range(0..2 * MEAN_ORDER_INTERVAL_MS))).await;
    }
}

struct Courier {
    client: Client,
    rng: SmallRng,
    zone: ZoneId,
    position: (Degrees, Degrees),
    destination: (Degrees, Degrees),
    job: Option<JobRow>,
}

fn decode_result<T: DeserializeOwned>(result: Result<Payload, curlew_types::CallError>) -> Option<T> {
    result.ok()?.to_value().ok()
}

impl Courier {
    fn new(client: Client, row: DriverRow) -> Self {
        let DriverRow { id: DriverId(index), zone, lat, lng, .. } = row;
        Self {
            client,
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
                self.destination = get_area(self.zone).sample_point(&mut self.rng);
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
