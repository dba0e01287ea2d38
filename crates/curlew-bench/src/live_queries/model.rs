//! Computes every result that each watched query had, from the row changes of the replayed history.

use std::collections::BTreeMap;

use curlew_types::Seq;
use foldhash::HashMap;
use rayon::prelude::*;

use super::board::Board;
use crate::app::{DriverId, JOBS_PAGE_SIZE, JobId, JobPhase, Room};
use crate::check::Cause;
use crate::dataset::{Dataset, DriverState, JobState};
use crate::history::Digest;

/// A query's result, from the record `seq` until the next version.
#[derive(Clone, Copy, Debug)]
pub struct ResultVersion {
    pub seq: Seq,
    pub result: Digest,
    pub cause: Cause,
}

/// The versions of each room's query, in order. The first is that of the seeded rows, at seq 0.
pub type ExpectedResults = HashMap<Room, Vec<ResultVersion>>;

#[derive(Clone, Copy)]
enum RowChange {
    /// The job's new state, or `None` if it has left the query's index range.
    Job(JobId, Option<JobState>),
    Driver(DriverId, DriverState),
}

/// The rows in the index ranges of one query.
#[derive(Default)]
struct QueryRows {
    seeded_jobs: Vec<JobId>,
    seeded_drivers: Vec<DriverId>,
    changes: Vec<(Seq, Cause, RowChange)>,
}

pub struct WatchModel<'a> {
    dataset: &'a Dataset,
    board_row_count: usize,
    queries: HashMap<Room, QueryRows>,
}

impl<'a> WatchModel<'a> {
    /// Creates the seeded state.
    pub fn new(dataset: &'a Dataset, board_row_count: u32) -> Self {
        let zones = (0..dataset.get_zone_count()).map(Room::Zone);
        let drivers = (0..dataset.spec.driver_count).map(DriverId);
        let rooms = zones.chain(drivers.clone().map(Room::Driver));
        let queries = rooms.map(|room| (room, QueryRows::default())).collect();
        let mut model = Self { dataset, board_row_count: board_row_count as usize, queries };
        for driver in drivers {
            model.get_rows(Room::Zone(dataset.get_driver_zone(driver))).seeded_drivers.push(driver);
        }
        // Jobs are deleted in order of id, so one that is not on its driver's first page never gets there.
        let mut unfilled_page_count = dataset.spec.driver_count;
        for id in (1..dataset.get_live_job_ids().end).rev() {
            let (job, _) = dataset.get_seeded_job(id).expect("the id is that of a seeded job");
            if unfilled_page_count == 0 && !job.phase.is_live() {
                break;
            } else if job.phase == JobPhase::Open {
                model.get_rows(Room::Zone(job.zone)).seeded_jobs.push(id);
            } else if let Some(driver) = job.driver {
                let page = &mut model.get_rows(Room::Driver(driver)).seeded_jobs;
                if page.len() < JOBS_PAGE_SIZE {
                    page.push(id);
                    unfilled_page_count -= u32::from(page.len() == JOBS_PAGE_SIZE);
                }
            }
        }
        model
    }

    fn get_rows(&mut self, room: Room) -> &mut QueryRows {
        self.queries.get_mut(&room).expect("every zone and driver has a query")
    }

    /// Notes that the record `seq` changed job `id` to `job`.
    pub fn update_job(&mut self, seq: Seq, cause: Cause, id: JobId, job: JobState) {
        let open_job = Some(job).filter(|job| job.phase == JobPhase::Open);
        self.get_rows(Room::Zone(job.zone)).changes.push((seq, cause, RowChange::Job(id, open_job)));
        if let Some(driver) = job.driver {
            self.get_rows(Room::Driver(driver)).changes.push((seq, cause, RowChange::Job(id, Some(job))));
        }
    }

    /// Notes that the record `seq` deleted the finished job `id` of `driver`.
    pub fn delete_job(&mut self, seq: Seq, cause: Cause, id: JobId, driver: DriverId) {
        self.get_rows(Room::Driver(driver)).changes.push((seq, cause, RowChange::Job(id, None)));
    }

    /// Notes that the record `seq` changed driver `id` to `driver`.
    pub fn update_driver(&mut self, seq: Seq, cause: Cause, id: DriverId, driver: DriverState) {
        let room = Room::Zone(self.dataset.get_driver_zone(id));
        self.get_rows(room).changes.push((seq, cause, RowChange::Driver(id, driver)));
    }

    pub fn compute_results(&self) -> ExpectedResults {
        self.queries.par_iter().map(|(room, rows)| (*room, self.list_versions(*room, rows))).collect()
    }

    fn list_versions(&self, room: Room, rows: &QueryRows) -> Vec<ResultVersion> {
        let dataset = self.dataset;
        let get_seeded_job = |&id: &JobId| RowChange::Job(id, dataset.get_seeded_job(id).map(|(job, _)| job));
        let get_seeded_driver = |&id: &DriverId| RowChange::Driver(id, dataset.get_seeded_driver());
        let (mut jobs, mut drivers) = (BTreeMap::new(), BTreeMap::new());
        let mut apply_changes = |changes: &mut dyn Iterator<Item = RowChange>| {
            for change in changes {
                match change {
                    RowChange::Job(id, Some(job)) => drop(jobs.insert(id, dataset.build_job_row(id, &job))),
                    RowChange::Job(id, None) => drop(jobs.remove(&id)),
                    RowChange::Driver(id, driver) => {
                        drivers.insert(id, dataset.build_driver_row(id, &driver));
                    }
                }
            }
            if let Room::Zone(_) = room {
                let limit = self.board_row_count;
                Board::from_rows(jobs.values().take(limit), drivers.values().take(limit)).compute_digest()
            } else {
                Digest::from_list(jobs.values().rev().take(JOBS_PAGE_SIZE).map(Digest::from_job))
            }
        };
        let seeded_jobs = rows.seeded_jobs.iter().map(get_seeded_job);
        let result = apply_changes(&mut seeded_jobs.chain(rows.seeded_drivers.iter().map(get_seeded_driver)));
        let mut versions = vec![ResultVersion { seq: Seq(0), result, cause: Cause::default() }];
        for record in rows.changes.chunk_by(|left, right| left.0 == right.0) {
            let (seq, cause, _) = record[0];
            let result = apply_changes(&mut record.iter().map(|(_, _, change)| *change));
            versions.push(ResultVersion { seq, result, cause });
        }
        versions.dedup_by_key(|version| version.result);
        versions
    }
}
