//! A serial model of the application and its tasks, which predicts each committed record.

use std::collections::BTreeMap;

use curlew_state::TaskOccurrence;
use curlew_types::SystemCode;
use serde_json::{Value, json};

use crate::application::{FIELD_VERSION, INDEX_VERSION, JOB_COUNT, Mutation, ZONE_COUNT};

const MAX_ATTEMPTS: u32 = 3;
const BACKOFF_MS: u64 = 50;
const DEFAULT_PRIORITY: i64 = -1;

/// The application's rows.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rows {
    /// The deployed version, or 0.
    pub version: usize,
    counts: [u64; ZONE_COUNT],
    /// Each job's one driver, and its priority.
    jobs: [Option<(u64, i64)>; JOB_COUNT],
}

impl Rows {
    /// Returns the result of the query.
    pub fn read_state(&self) -> Value {
        let jobs =
            self.jobs.iter().enumerate().filter_map(|(id, job)| job.map(|job| json!([id, job.0, job.1])));
        json!({ "version": self.version, "counts": self.counts, "jobs": jobs.collect::<Vec<_>>() })
    }

    /// Returns whether the rows keep the constraints of `version`.
    fn fit_version(&self, version: usize) -> bool {
        version < INDEX_VERSION || self.jobs.iter().flatten().all(|job| self.count_jobs_of(job.0) == 1)
    }

    fn count_jobs_of(&self, driver: u64) -> usize {
        self.jobs.iter().flatten().filter(|job| job.0 == driver).count()
    }
}

#[derive(Clone, Copy, Debug)]
enum Handler {
    ExpireJob { job: usize },
    Tick { zone: usize, every_ms: u64, failure_count: u32 },
}

#[derive(Clone, Copy, Debug)]
struct Task {
    handler: Handler,
    due_ms: u64,
    run_at_ms: u64,
    attempt: u32,
}

impl Task {
    fn new(handler: Handler, due_ms: u64) -> Self {
        Self { handler, due_ms, run_at_ms: due_ms, attempt: 1 }
    }
}

/// A record's return value, unless the model does not predict it, or its error code.
pub(super) type Expected = Result<Option<Value>, &'static str>;

#[derive(Default)]
pub(super) struct Model {
    pub rows: Rows,
    tasks: BTreeMap<String, Task>,
    /// The rows after each record since the deploy in progress began, or none without one.
    staged_rows: Vec<Rows>,
    /// The zone and count of each event of the last record.
    pub events: Vec<(usize, u64)>,
}

impl Model {
    pub fn get_next_task_time_ms(&self) -> Option<u64> {
        self.tasks.values().map(|task| task.run_at_ms).min()
    }

    pub fn has_staged_deploy(&self) -> bool {
        !self.staged_rows.is_empty()
    }

    pub fn stage_deploy(&mut self) {
        assert!(!self.has_staged_deploy(), "a deploy began while another was in progress");
        self.staged_rows.push(self.rows);
    }

    /// Runs the last record of the deploy in progress. It must fail if the rows break a constraint of
    /// `version` now, and may fail only if they have done so since it began.
    pub fn finish_deploy(&mut self, version: usize, has_failed: bool) -> Expected {
        let may_fail = self.staged_rows.drain(..).any(|rows| !rows.fit_version(version));
        if has_failed && may_fail { Err(SystemCode::InvalidDeploy.as_str()) } else { self.deploy(version) }
    }

    pub fn finish_record(&mut self) {
        if self.has_staged_deploy() {
            self.staged_rows.push(self.rows);
        }
    }

    fn change_zone(&mut self, zone: usize) -> u64 {
        self.rows.counts[zone] += 1;
        self.events.push((zone, self.rows.counts[zone]));
        self.rows.counts[zone]
    }

    pub fn run_mutation(&mut self, mutation: &Mutation, time_ms: u64) -> Expected {
        Ok(Some(match *mutation {
            Mutation::Deploy { version } => return self.deploy(version),
            _ if self.rows.version == 0 => return Err(SystemCode::UnknownProcedure.as_str()),
            Mutation::AcceptJob { job, .. } if self.rows.jobs[job].is_some() => return Err("taken"),
            Mutation::AcceptJob { job, driver, delay_ms } => {
                if self.rows.version >= INDEX_VERSION && self.rows.count_jobs_of(driver) > 0 {
                    return Err(SystemCode::DuplicateKey.as_str());
                }
                let priority = if self.rows.version >= FIELD_VERSION { job as i64 } else { DEFAULT_PRIORITY };
                self.rows.jobs[job] = Some((driver, priority));
                self.tasks
                    .insert(format!("job:{job}"), Task::new(Handler::ExpireJob { job }, time_ms + delay_ms));
                self.change_zone(job % ZONE_COUNT).into()
            }
            Mutation::CompleteJob { job } => {
                self.rows.jobs[job].take().ok_or("open")?;
                self.tasks.remove(&format!("job:{job}"));
                self.change_zone(job % ZONE_COUNT).into()
            }
            Mutation::GetDriver { job } => self.rows.jobs[job].map(|(driver, _)| driver).into(),
            Mutation::Post { ref zones, .. } => zones.iter().map(|&zone| self.change_zone(zone)).collect(),
            Mutation::ScheduleTick { zone, every_ms, failure_count } => {
                let task = Task::new(Handler::Tick { zone, every_ms, failure_count }, time_ms + every_ms);
                self.tasks.insert(format!("tick:{zone}"), task);
                Value::Null
            }
        }))
    }

    fn deploy(&mut self, version: usize) -> Expected {
        if self.has_staged_deploy() || !self.rows.fit_version(version) {
            return Err(SystemCode::InvalidDeploy.as_str());
        }
        let rows = &mut self.rows;
        if version < FIELD_VERSION {
            rows.jobs.iter_mut().flatten().for_each(|job| job.1 = DEFAULT_PRIORITY);
        }
        rows.version = version;
        Ok(None)
    }

    /// Runs an attempt, which must be the task's next one and be due. Returns its result, and
    /// whether it stands for several missed intervals.
    pub fn run_task(
        &mut self,
        occurrence: &TaskOccurrence,
        time_ms: u64,
        is_abandoned: bool,
    ) -> (Expected, bool) {
        let key = occurrence.key.as_str().expect("the application's tasks have keys");
        let task =
            self.tasks.remove(key).unwrap_or_else(|| panic!("P4: {occurrence:?} ran, but is not scheduled"));
        let is_next = (task.due_ms, task.attempt) == (occurrence.due_ms, occurrence.attempt);
        assert!(is_next, "P4: {occurrence:?} ran, but the next attempt is {task:?}");
        assert!(time_ms >= task.run_at_ms, "P4: {task:?} ran early, at {time_ms}");

        let result = match task.handler {
            _ if is_abandoned => Err(SystemCode::TimeLimitExceeded.as_str()),
            Handler::Tick { failure_count, .. } if task.attempt <= failure_count => Err("failed"),
            Handler::Tick { zone, .. } => Ok(self.change_zone(zone)),
            Handler::ExpireJob { job } => {
                self.rows.jobs[job] = None;
                Ok(self.change_zone(job % ZONE_COUNT))
            }
        };
        let mut interval_count = 1;
        if result.is_err() && task.attempt < MAX_ATTEMPTS {
            let run_at_ms = time_ms + (BACKOFF_MS << (task.attempt - 1));
            self.tasks.insert(key.to_owned(), Task { run_at_ms, attempt: task.attempt + 1, ..task });
        } else if let Handler::Tick { every_ms, .. } = task.handler {
            interval_count += (time_ms - task.due_ms) / every_ms;
            self.tasks
                .insert(key.to_owned(), Task::new(task.handler, task.due_ms + interval_count * every_ms));
        }
        (result.map(|_| Some(Value::Null)), interval_count > 1)
    }
}
