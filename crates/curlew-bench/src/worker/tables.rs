//! Bulk access to the tables: seeding them before the load, and reading every row after it.

use std::cell::Cell;
use std::ops::Range;

use curlew_types::{ADMIN_ROLE, Payload, Seq};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use super::Partition;
use crate::app::{DriverId, DriverRow, JobId, JobRow, Rows, encode_arguments};
use crate::caller::Caller;
use crate::cluster::{ClusterAccess, require_success};
use crate::dataset::Dataset;
use crate::history::{Digest, FinalPage, Table};
use crate::{BenchError, Clock};

/// Small enough that a call stays far below its time limit on a busy machine.
const BATCH_ROW_COUNT: u32 = 500;
const CALLS_IN_FLIGHT: usize = 4;

/// One worker's connection for bulk calls.
pub struct Tables {
    client: Caller,
    partition: Partition,
    /// The rows that were seeded or read so far.
    pub row_count: Cell<u64>,
}

impl Tables {
    pub fn connect(access: &ClusterAccess, partition: Partition) -> Self {
        Self {
            client: Caller::connect(access, Some(partition.index as usize), "bench", ADMIN_ROLE),
            partition,
            row_count: Cell::new(0),
        }
    }

    /// Splits `ids` into batches, and returns this worker's share of them.
    fn list_batches(&self, ids: Range<u32>) -> impl Iterator<Item = Range<u32>> + use<> {
        let batch_count = (ids.len() as u32).div_ceil(BATCH_ROW_COUNT);
        self.partition.list_members(0..batch_count).map(move |batch| {
            let start = ids.start + batch * BATCH_ROW_COUNT;
            start..ids.end.min(start + BATCH_ROW_COUNT)
        })
    }

    /// Inserts this worker's share of the rows with `ids`, and returns the last record that it made.
    async fn seed_rows<T: serde::Serialize>(
        &self,
        name: &'static str,
        ids: Range<u32>,
        build_rows: impl Fn(Range<u32>) -> Vec<T>,
    ) -> Result<Seq, BenchError> {
        let seed_batch = async |ids: Range<u32>| {
            let rows = build_rows(ids.clone());
            let reply = self.client.mutate(name, encode_arguments(&Rows { rows })).await;
            self.row_count.set(self.row_count.get() + ids.len() as u64);
            require_success(name, reply).map(|(_, seq)| seq)
        };
        let seqs = stream::iter(self.list_batches(ids)).map(seed_batch).buffered(CALLS_IN_FLIGHT);
        seqs.try_fold(Seq(0), async |last_seq, seq| Ok(last_seq.max(seq))).await
    }

    /// Seeds the zones, the drivers and the finished jobs.
    pub async fn seed_static_rows(&self, dataset: &Dataset) -> Result<Seq, BenchError> {
        let build_zones = |ids: Range<u32>| ids.map(|id| dataset.build_zone_row(id)).collect();
        let zones_seq = self.seed_rows("seedZones", 0..dataset.get_zone_count(), build_zones).await?;
        let build_drivers = |indexes| dataset.build_seeded_driver_rows(indexes);
        let drivers_seq = self.seed_rows("seedDrivers", 0..dataset.spec.driver_count, build_drivers).await?;
        let jobs_seq = self.seed_jobs(dataset, 1..dataset.get_live_job_ids().start).await?;
        Ok(zones_seq.max(drivers_seq).max(jobs_seq))
    }

    pub async fn seed_jobs(&self, dataset: &Dataset, ids: Range<JobId>) -> Result<Seq, BenchError> {
        self.seed_rows("seedJobs", ids, |ids| dataset.build_seeded_job_rows(ids)).await
    }

    /// Commits a record that changes no row.
    pub async fn commit_empty_record(&self) -> Result<Seq, BenchError> {
        let reply = self.client.mutate("seedZones", encode_arguments(&json!({"rows": []}))).await;
        require_success("seedZones", reply).map(|(_, seq)| seq)
    }

    /// Reads this worker's share of all drivers, and of the jobs below `end_job_id`. The connection must
    /// be new, so that it reads behind a barrier.
    pub async fn read_final_pages(
        &self,
        clock: Clock,
        driver_count: u32,
        end_job_id: JobId,
    ) -> Result<Vec<FinalPage>, BenchError> {
        let sent_us = clock.read_us();
        let batches = [(Table::Drivers, 0..driver_count), (Table::Jobs, 1..end_job_id)]
            .into_iter()
            .flat_map(|(table, ids)| self.list_batches(ids).map(move |ids| (table, ids)));
        let pages = stream::iter(batches).map(|(table, ids)| self.read_page(table, ids, sent_us));
        pages.buffer_unordered(CALLS_IN_FLIGHT).try_collect().await
    }

    async fn read_page(&self, table: Table, ids: Range<u32>, sent_us: u64) -> Result<FinalPage, BenchError> {
        let (name, arguments) = match table {
            Table::Drivers => {
                ("exportDrivers", json!({"fromId": DriverId(ids.start), "toId": DriverId(ids.end)}))
            }
            Table::Jobs => ("exportJobs", json!({"fromId": ids.start, "toId": ids.end})),
        };
        let (payload, seq) =
            require_success(name, self.client.query(name, encode_arguments(&arguments)).await)?;
        let describe_error = |error| BenchError::Worker(format!("{name} with {arguments} returned {error}"));
        let mut rows = vec![Digest::MISSING; ids.len()];
        for (id, digest) in decode_rows(table, &payload).map_err(|error| describe_error(error.to_string()))? {
            if !ids.contains(&id) {
                return Err(describe_error(format!("row {id}")));
            }
            rows[(id - ids.start) as usize] = digest;
        }
        self.row_count.set(self.row_count.get() + ids.len() as u64);
        Ok(FinalPage { table, first_id: ids.start, sent_us, seq, rows })
    }
}

fn decode_rows(table: Table, payload: &Payload) -> Result<Vec<(u32, Digest)>, curlew_types::ValueError> {
    Ok(match table {
        Table::Drivers => payload
            .to_value::<Vec<DriverRow>>()?
            .iter()
            .map(|row| (row.id.0, Digest::from_driver(row)))
            .collect(),
        Table::Jobs => {
            payload.to_value::<Vec<JobRow>>()?.iter().map(|row| (row.id, Digest::from_job(row))).collect()
        }
    })
}
