//! The result of `getZoneBoard`, as a client decodes it and as the model computes it.

use serde::Deserialize;

use crate::app::{Degrees, DriverId, DriverRow, JobId, JobRow, compute_hash};
use crate::history::Digest;

const METERS_PER_DEGREE: f64 = 111_000.0;

#[derive(Hash, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct BoardJob<'a> {
    id: JobId,
    address: &'a str,
    fee_cents: u32,
    driver_name: Option<&'a str>,
    distance_meters: u32,
}

#[derive(Hash, Deserialize)]
#[serde(deny_unknown_fields)]
struct BoardDriver<'a> {
    id: DriverId,
    revision: u32,
    name: &'a str,
    lat: Degrees,
    lng: Degrees,
}

#[derive(Hash, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Board<'a> {
    #[serde(borrow)]
    jobs: Vec<BoardJob<'a>>,
    drivers: Vec<BoardDriver<'a>>,
}

impl<'a> Board<'a> {
    /// Joins the rows that the query's two scans return.
    pub fn from_rows(
        open_jobs: impl Iterator<Item = &'a JobRow>,
        drivers: impl Iterator<Item = &'a DriverRow>,
    ) -> Self {
        let drivers = Vec::from_iter(drivers.map(|row| {
            let DriverRow { id, revision, lat, lng, .. } = *row;
            BoardDriver { id, revision, name: &row.name, lat, lng }
        }));
        let join_driver = |job: &'a JobRow| {
            let driver = (job.id as usize).checked_rem(drivers.len()).map(|index| &drivers[index]);
            let degrees = driver
                .map_or(0.0, |driver| (driver.lat.0 - job.lat.0).abs() + (driver.lng.0 - job.lng.0).abs());
            BoardJob {
                id: job.id,
                address: &job.address,
                fee_cents: job.fee_cents,
                driver_name: driver.map(|driver| driver.name),
                distance_meters: (degrees * METERS_PER_DEGREE) as u32,
            }
        };
        Self { jobs: open_jobs.map(join_driver).collect(), drivers }
    }

    pub fn compute_digest(&self) -> Digest {
        Digest { revision: (self.jobs.len() + self.drivers.len()) as u32, hash: compute_hash(self) }
    }
}
