//! A sequential model of the dispatch application: what each change does, returns and emits.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashMap;

use crate::app::{
    DeletedEvent, DriverId, JOBS_PAGE_SIZE, JobEvent, JobId, JobPhase, MovedEvent, Room, ZoneId, compute_hash,
};
use crate::dataset::{Dataset, DriverState, JobState};
use crate::history::{Change, Digest, ReadTarget, Rejection, Write};
use crate::mix::Mix;

/// What one change returns and emits.
pub struct Effects {
    /// The returned row.
    pub row: Digest,
    /// The rooms that get the event, in the order of emission.
    pub rooms: [Option<Room>; 2],
    /// The hash of the event's name and data.
    pub event_hash: u32,
}

/// What decides a query's result. Building a row is most of a comparison's cost, and needs no model.
pub enum CapturedResult {
    Known(Digest),
    SeededJob(JobId),
    Driver(DriverId, DriverState),
}

impl CapturedResult {
    pub fn compute_digest(&self, dataset: &Dataset) -> Digest {
        match self {
            Self::Known(digest) => *digest,
            Self::SeededJob(id) => dataset
                .get_seeded_job(*id)
                .map_or(Digest::MISSING, |(state, _)| Digest::from_job(&dataset.build_job_row(*id, &state))),
            Self::Driver(id, state) => Digest::from_driver(&dataset.build_driver_row(*id, state)),
        }
    }
}

/// The application's state after some prefix of the order.
pub struct Model<'a> {
    dataset: &'a Dataset,
    /// The live jobs, and the finished ones that differ from the seeded rows. Most reads ask for these.
    jobs: HashMap<JobId, (JobState, Digest)>,
    /// The keys of `jobs`.
    job_ids: BTreeSet<JobId>,
    deleted_through: JobId,
    drivers: Vec<DriverState>,
    /// Each in order of id.
    open_jobs_by_zone: Vec<VecDeque<(JobId, Digest)>>,
}

impl<'a> Model<'a> {
    /// Creates the seeded state.
    pub fn new(dataset: &'a Dataset) -> Self {
        let mut model = Self {
            dataset,
            jobs: HashMap::default(),
            job_ids: BTreeSet::new(),
            deleted_through: 0,
            drivers: vec![dataset.get_seeded_driver(); dataset.spec.driver_count as usize],
            open_jobs_by_zone: vec![VecDeque::new(); dataset.get_zone_count() as usize],
        };
        for id in dataset.get_live_job_ids() {
            let (state, _) = dataset.get_seeded_job(id).expect("live jobs are seeded");
            model.store_job(id, state, Digest::from_job(&dataset.build_job_row(id, &state)));
        }
        model
    }

    pub fn get_job(&self, id: JobId) -> Option<JobState> {
        let get_seeded = || Some(self.dataset.get_seeded_job(id).filter(|_| id > self.deleted_through)?.0);
        self.jobs.get(&id).map(|(state, _)| *state).or_else(get_seeded)
    }

    /// Returns the live jobs with ids up to `through`.
    pub fn list_live_jobs(&self, through: JobId) -> impl Iterator<Item = (&JobId, &JobState)> {
        self.job_ids
            .range(..=through)
            .map(|id| (id, &self.jobs[id].0))
            .filter(|(_, state)| state.phase.is_live())
    }

    /// Returns the id and the driver of each job up to `through` that has a driver.
    pub fn list_job_drivers(&self, through: JobId) -> impl Iterator<Item = (JobId, DriverId)> {
        let seeded_ids = (self.deleted_through + 1..self.dataset.get_live_job_ids().start)
            .take_while(move |id| *id <= through);
        let ids = seeded_ids.chain(self.job_ids.range(..=through).copied());
        ids.filter_map(|id| Some((id, self.get_job(id)?.driver?)))
    }

    pub fn get_driver(&self, id: DriverId) -> DriverState {
        self.drivers[id.0 as usize]
    }

    /// Returns the result of a query.
    pub fn read_target(&self, target: ReadTarget) -> Digest {
        self.capture_result(target).compute_digest(self.dataset)
    }

    /// Returns the result of a query, without building its row yet.
    pub fn capture_result(&self, target: ReadTarget) -> CapturedResult {
        let result = match target {
            ReadTarget::Job(id) if let Some((_, digest)) = self.jobs.get(&id) => {
                Some(CapturedResult::Known(*digest))
            }
            ReadTarget::Job(id) => (id > self.deleted_through).then_some(CapturedResult::SeededJob(id)),
            ReadTarget::Driver(id) => {
                self.drivers.get(id.0 as usize).map(|state| CapturedResult::Driver(id, *state))
            }
            ReadTarget::OpenJobs(zone) => self.open_jobs_by_zone.get(zone as usize).map(|jobs| {
                CapturedResult::Known(Digest::from_list(
                    jobs.iter().map(|(_, digest)| *digest).take(JOBS_PAGE_SIZE),
                ))
            }),
        };
        result.unwrap_or(CapturedResult::Known(Digest::MISSING))
    }

    /// Returns the error with which the application rejects `change` in this state, if it does.
    pub fn find_rejection(&self, change: Change) -> Option<Rejection> {
        let get_assignment = |id| self.get_job(id).map(|job| (job.phase, job.driver));
        match change {
            Change::Create(id) => self.get_job(id).map(|_| Rejection::DuplicateKey),
            Change::Accept(id, _) => {
                (get_assignment(id) != Some((JobPhase::Open, None))).then_some(Rejection::NotOpen)
            }
            Change::Complete(id, driver) => (get_assignment(id) != Some((JobPhase::Assigned, Some(driver))))
                .then_some(Rejection::NotAssigned),
            Change::Move(..) | Change::Expire(..) | Change::DeleteThrough(_) => None,
        }
    }

    /// Applies `change`, allowed or not, so that one violation does not make all later answers wrong.
    /// Returns `None` if it names a job that does not exist.
    pub fn apply_change(&mut self, change: Change, write: Option<&Write>, at_ms: u64) -> Option<Effects> {
        let new_deadline_ms = write.map(|write| at_ms + u64::from(write.timeout_ms));
        let (id, job) = match change {
            Change::Move(driver, sampled_at_ms) => {
                return Some(self.move_driver(driver, sampled_at_ms, at_ms));
            }
            Change::DeleteThrough(through_id) => return Some(self.delete_jobs(through_id, at_ms)),
            Change::Create(id) => (id, build_new_job(write?.zone, at_ms, new_deadline_ms?)),
            Change::Accept(id, driver) => {
                let (phase, deadline_ms) = (JobPhase::Assigned, new_deadline_ms?);
                (id, JobState { phase, driver: Some(driver), deadline_ms, ..self.get_job(id)? })
            }
            Change::Complete(id, _) => (id, JobState { phase: JobPhase::Completed, ..self.get_job(id)? }),
            Change::Expire(id, deadline_ms) => {
                (id, JobState { phase: JobPhase::Expired, deadline_ms, ..self.get_job(id)? })
            }
        };
        Some(self.change_job(id, JobState { revision: job.revision + 1, updated_at_ms: at_ms, ..job }))
    }

    fn store_job(&mut self, id: JobId, state: JobState, digest: Digest) {
        let open_jobs = &mut self.open_jobs_by_zone[state.zone as usize];
        match (open_jobs.binary_search_by_key(&id, |(id, _)| *id), state.phase) {
            (Ok(index), JobPhase::Open) => open_jobs[index].1 = digest,
            (Err(index), JobPhase::Open) => open_jobs.insert(index, (id, digest)),
            (Ok(index), _) => drop(open_jobs.remove(index)),
            (Err(_), _) => {}
        }
        if self.jobs.insert(id, (state, digest)).is_none() {
            self.job_ids.insert(id);
        }
    }

    fn change_job(&mut self, id: JobId, state: JobState) -> Effects {
        let row = self.dataset.build_job_row(id, &state);
        let digest = Digest::from_job(&row);
        self.store_job(id, state, digest);
        if let Some(driver) = state.driver {
            let driver = self.touch_driver(driver, state.updated_at_ms);
            driver.accepted_count += u32::from(state.phase == JobPhase::Assigned);
            driver.completed_count += u32::from(state.phase == JobPhase::Completed);
            driver.expired_count += u32::from(state.phase == JobPhase::Expired);
        }
        let event = JobEvent {
            job_id: id,
            revision: row.revision,
            driver_id: row.driver_id,
            lat: row.lat,
            lng: row.lng,
            deadline_ms: row.deadline_ms,
            at_ms: row.updated_at_ms,
        };
        Effects {
            row: digest,
            rooms: [Some(Room::Zone(state.zone)), state.driver.map(Room::Driver)],
            event_hash: compute_hash(&(state.phase.get_event_name(), event)),
        }
    }

    fn touch_driver(&mut self, id: DriverId, at_ms: u64) -> &mut DriverState {
        let driver = &mut self.drivers[id.0 as usize];
        driver.revision += 1;
        driver.updated_at_ms = at_ms;
        driver
    }

    fn move_driver(&mut self, id: DriverId, sampled_at_ms: u64, at_ms: u64) -> Effects {
        self.touch_driver(id, at_ms).sampled_at_ms = sampled_at_ms;
        let row = self.dataset.build_driver_row(id, &self.drivers[id.0 as usize]);
        let event = MovedEvent {
            driver_id: id,
            revision: row.revision,
            lat: row.lat,
            lng: row.lng,
            heading_degrees: row.heading_degrees,
            sampled_at_ms,
            at_ms,
        };
        Effects {
            row: Digest::from_driver(&row),
            rooms: [
                Some(Room::Zone(row.zone)),
                (self.dataset.spec.mix == Mix::National).then_some(Room::Tracking(id)),
            ],
            event_hash: compute_hash(&("moved", event)),
        }
    }

    fn delete_jobs(&mut self, through_id: JobId, at_ms: u64) -> Effects {
        let kept_ids = self.job_ids.split_off(&through_id.saturating_add(1));
        for id in std::mem::replace(&mut self.job_ids, kept_ids) {
            self.jobs.remove(&id);
        }
        self.deleted_through = self.deleted_through.max(through_id);
        Effects {
            row: Digest::MISSING,
            rooms: [Some(Room::Archive), None],
            event_hash: compute_hash(&("deleted", DeletedEvent { through_id, at_ms })),
        }
    }
}

fn build_new_job(zone: ZoneId, at_ms: u64, deadline_ms: u64) -> JobState {
    JobState {
        zone,
        phase: JobPhase::Open,
        driver: None,
        revision: 0,
        created_at_ms: at_ms,
        updated_at_ms: at_ms,
        deadline_ms,
    }
}
