//! A serial model of the application and its tasks, which predicts each committed record.

use std::collections::BTreeMap;

use curlew_state::{Effect, TaskOccurrence};
use curlew_types::SystemCode;
use serde_json::{Value, json};

use crate::application::{
    CRON_INTERVAL_MS, FIELD_VERSION, INDEX_VERSION, JOB_COUNT, Mutation, NOTE_COUNT, NoteField,
    REFERENCE_VERSION, ZONE_COUNT,
};

const MAX_ATTEMPTS: u32 = 3;
const BACKOFF_MS: u64 = 50;
const DEFAULT_PRIORITY: i64 = -1;
/// Stands for the key of the declared cron task, which has none.
pub(super) const SWEEP_KEY: &str = "";

/// The application's rows.
#[derive(Clone, Copy, Default)]
pub(crate) struct Rows {
    /// The deployed version, or 0.
    pub version: usize,
    pub(super) counts: [u64; ZONE_COUNT],
    /// Each job's one driver, and its priority.
    pub(super) jobs: [Option<(u64, i64)>; JOB_COUNT],
    /// The one field of each note that may be set, and its job.
    pub(super) notes: [Option<(NoteField, Option<usize>)>; NOTE_COUNT],
}

impl Rows {
    /// Returns the result of the query.
    pub fn read_state(&self) -> Value {
        let jobs =
            self.jobs.iter().enumerate().filter_map(|(id, job)| job.map(|job| json!([id, job.0, job.1])));
        let notes = self.notes.iter().enumerate().filter_map(|(id, note)| {
            let (field, job) = (*note)?;
            let [owner, mention, pin] = NoteField::ALL.map(|other| job.filter(|_| other == field));
            Some(json!([id, owner, mention, pin]))
        });
        let (jobs, notes): (Vec<_>, Vec<_>) = (jobs.collect(), notes.collect());
        json!({ "version": self.version, "counts": self.counts, "jobs": jobs, "notes": notes })
    }

    /// Returns whether the rows keep the constraints of `version`.
    fn fit_version(&self, version: usize) -> bool {
        let is_unique = self.jobs.iter().flatten().all(|job| self.count_jobs_of(job.0) == 1);
        let has_targets =
            self.notes.iter().flatten().filter_map(|note| note.1).all(|job| self.jobs[job].is_some());
        (version < INDEX_VERSION || is_unique) && (version < REFERENCE_VERSION || has_targets)
    }

    /// Deletes `job`, and applies the references to it if they are deployed.
    fn delete_job(&mut self, job: usize) -> Result<(), &'static str> {
        if self.version >= REFERENCE_VERSION {
            if self.notes.contains(&Some((NoteField::Pin, Some(job)))) {
                return Err(SystemCode::BrokenReference.as_str());
            }
            for note in self.notes.iter_mut().filter(|note| note.is_some_and(|note| note.1 == Some(job))) {
                *note = note.filter(|note| note.0 == NoteField::Mention).map(|note| (note.0, None));
            }
        }
        self.jobs[job] = None;
        Ok(())
    }

    fn count_jobs_of(&self, driver: u64) -> usize {
        self.jobs.iter().flatten().filter(|job| job.0 == driver).count()
    }
}

/// The documented number of intervals behind at which a delayed task coalesces.
const MAX_CATCH_UP_COUNT: u64 = 4;

#[derive(Clone, Copy, Debug)]
enum Handler {
    ExpireJob {
        job: usize,
    },
    /// It does not recur if `every_ms` is 0.
    Tick {
        zone: usize,
        every_ms: u64,
        failure_count: u32,
    },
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

/// What limits the times that a task's attempt can have used.
#[derive(Clone, Copy)]
pub(super) struct TaskTimes {
    /// When its run started, at the earliest and at the latest.
    pub start_range_ms: (u64, u64),
    /// The span that slow runs of its declaration which depended on their times have filled just before it.
    pub delayed_period_ms: Option<(u64, u64)>,
    /// The times of the record before its own, and of its own. Its `ctx.now` lies between them.
    pub previous_time_ms: u64,
    pub time_ms: u64,
    /// When its record makes the task run again, if it may be slow. It selects a time within those limits.
    pub next_run_at_ms: Option<u64>,
}

/// A record's return value, unless the model does not predict it, or its error code.
pub(super) type Expected = Result<Option<Value>, &'static str>;

#[derive(Default)]
pub(super) struct Model {
    pub rows: Rows,
    tasks: BTreeMap<String, Task>,
    /// The rows after each record since the deploy in progress began, or none without one.
    staged_rows: Vec<Rows>,
    /// Whether a new epoch has begun since the deploy in progress did.
    pub is_deploy_interrupted: bool,
    /// The zone and count of each event of the last record.
    pub events: Vec<(usize, u64)>,
}

impl Model {
    /// Returns the key and the time of the earliest task whose key satisfies `is_counted`.
    pub fn find_next_task(&self, is_counted: impl Fn(&str) -> bool) -> Option<(&str, u64)> {
        let tasks = self.tasks.iter().map(|(key, task)| (key.as_str(), task.run_at_ms));
        tasks.filter(|(key, _)| is_counted(key)).min_by_key(|(_, run_at_ms)| *run_at_ms)
    }

    /// Returns whether each task that `effects` write is left with the model's time of its next run.
    pub fn has_written_tasks(&self, effects: &[Effect<'_>]) -> bool {
        let writes = effects.iter().filter_map(|effect| match effect {
            Effect::WriteTask { key, task } => Some((key.as_str().unwrap_or(SWEEP_KEY), task)),
            _ => None,
        });
        BTreeMap::from_iter(writes).into_iter().all(|(key, task)| {
            task.as_ref().and_then(|task| task.run_at_ms) == self.tasks.get(key).map(|task| task.run_at_ms)
        })
    }

    pub fn has_staged_deploy(&self) -> bool {
        !self.staged_rows.is_empty()
    }

    pub fn stage_deploy(&mut self) {
        assert!(!self.has_staged_deploy(), "a deploy began while another was in progress");
        self.staged_rows.push(self.rows);
        self.is_deploy_interrupted = false;
    }

    /// Runs the last record of the deploy in progress. It must fail if the rows break a constraint of
    /// `version` now, and may fail only if they have done so since it began. It must also fail in a later epoch.
    pub fn finish_deploy(&mut self, version: usize, time_ms: u64, has_failed: bool) -> Expected {
        let may_fail = self.staged_rows.drain(..).any(|rows| !rows.fit_version(version));
        if self.is_deploy_interrupted || (has_failed && may_fail) {
            Err(SystemCode::InvalidDeploy.as_str())
        } else {
            self.deploy(version, time_ms)
        }
    }

    /// Runs a call that the size limit rejects. The model knows no sizes, so `size_limit` checks the cause.
    pub fn refuse_growth(&mut self, ends_deploy: bool) -> Expected {
        if ends_deploy {
            self.staged_rows.clear();
        }
        Err(SystemCode::StorageFull.as_str())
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
            Mutation::Deploy { version } => return self.deploy(version, time_ms),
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
                self.rows.jobs[job].ok_or("open")?;
                self.rows.delete_job(job)?;
                self.tasks.remove(&format!("job:{job}"));
                self.change_zone(job % ZONE_COUNT).into()
            }
            Mutation::PutNote { note, field, job } => {
                let job = self.rows.jobs[job].map(|_| job);
                if job.is_none() && self.rows.version >= REFERENCE_VERSION {
                    return Err(SystemCode::BrokenReference.as_str());
                }
                self.rows.notes[note] = Some((field, job));
                time_ms.into()
            }
            #[cfg(test)]
            Mutation::RevokeListeners => Value::Null,
            Mutation::LabelZone { zone } if self.rows.version < FIELD_VERSION => {
                self.change_zone(zone).into()
            }
            Mutation::LabelZone { .. } | Mutation::Invalid(_) => {
                panic!("{mutation:?} added a record, although version {} refuses it", self.rows.version)
            }
            Mutation::GetDriver { job } => self.rows.jobs[job].map(|(driver, _)| driver).into(),
            Mutation::Post { ref zones, .. } => zones.iter().map(|&zone| self.change_zone(zone)).collect(),
            Mutation::ScheduleTick { zone, every_ms, failure_count } => {
                let start_ms =
                    if every_ms == CRON_INTERVAL_MS { time_ms - time_ms % every_ms } else { time_ms };
                let task = Task::new(Handler::Tick { zone, every_ms, failure_count }, start_ms + every_ms);
                self.tasks.insert(format!("tick:{zone}"), task);
                Value::Null
            }
        }))
    }

    fn deploy(&mut self, version: usize, time_ms: u64) -> Expected {
        if self.has_staged_deploy() || !self.rows.fit_version(version) {
            return Err(SystemCode::InvalidDeploy.as_str());
        }
        let rows = &mut self.rows;
        if version < FIELD_VERSION {
            rows.jobs.iter_mut().flatten().for_each(|job| job.1 = DEFAULT_PRIORITY);
        }
        if std::mem::replace(&mut rows.version, version) != version {
            let every_ms = if version.is_multiple_of(2) { version as u64 / 2 * CRON_INTERVAL_MS } else { 0 };
            let handler = Handler::Tick { zone: 0, every_ms, failure_count: 0 };
            // An occurrence that is already due still runs, and the new schedule starts after it.
            let task = match self.tasks.remove(SWEEP_KEY).filter(|task| task.due_ms <= time_ms) {
                Some(task) => Some(Task { handler, ..task }),
                None => (every_ms > 0).then(|| Task::new(handler, time_ms - time_ms % every_ms + every_ms)),
            };
            self.tasks.extend(task.map(|task| (SWEEP_KEY.into(), task)));
        }
        Ok(None)
    }

    /// Runs an attempt, which must be the task's next one and be due. Returns its result, and
    /// whether it stands for several missed intervals.
    pub fn run_task(
        &mut self,
        occurrence: &TaskOccurrence,
        TaskTimes { start_range_ms, delayed_period_ms, previous_time_ms, time_ms, next_run_at_ms }: TaskTimes,
        is_blamed: bool,
    ) -> (Expected, bool) {
        let key = occurrence.key.as_str().unwrap_or(SWEEP_KEY);
        let task =
            self.tasks.remove(key).unwrap_or_else(|| panic!("P4: {occurrence:?} ran, but is not scheduled"));
        let is_next = (task.due_ms, task.attempt) == (occurrence.due_ms, occurrence.attempt);
        assert!(is_next, "P4: {occurrence:?} ran, but the next attempt is {task:?}");
        assert!(time_ms >= task.run_at_ms, "P4: {task:?} ran early, at {time_ms}");

        let result = match task.handler {
            _ if is_blamed => Err(SystemCode::ProcedureFailed.as_str()),
            Handler::Tick { failure_count, .. } if task.attempt <= failure_count => Err("failed"),
            Handler::Tick { zone, .. } => Ok(self.change_zone(zone)),
            Handler::ExpireJob { job } => {
                if self.rows.version < REFERENCE_VERSION {
                    self.rows.notes = self.rows.notes.map(|note| note.filter(|note| note.1 != Some(job)));
                }
                self.rows.delete_job(job).map(|()| self.change_zone(job % ZONE_COUNT))
            }
        };
        let find_run_time_ms = |delay_ms: u64, (min_ms, max_ms): (u64, u64)| {
            next_run_at_ms
                .map_or(time_ms, |next_ms| (next_ms - delay_ms).clamp(min_ms.max(task.run_at_ms), max_ms))
        };
        let mut interval_count = 1;
        if is_blamed {
            // It has failed for good, even if it recurs.
        } else if result.is_err() && task.attempt < MAX_ATTEMPTS {
            let backoff_ms = BACKOFF_MS << (task.attempt - 1);
            let run_at_ms = find_run_time_ms(backoff_ms, (previous_time_ms, time_ms)) + backoff_ms;
            self.tasks.insert(key.to_owned(), Task { run_at_ms, attempt: task.attempt + 1, ..task });
        } else if let Handler::Tick { every_ms: every_ms @ 1.., .. } = task.handler {
            // A cron occurrence that a deploy kept need not be on the new schedule.
            let origin_ms = task.due_ms - if key == SWEEP_KEY { task.due_ms % every_ms } else { 0 };
            // One that came due in that span, and is only a few occurrences behind, may skip none.
            let count_intervals = |time_ms: u64| time_ms.saturating_sub(origin_ms) / every_ms;
            let own_count = count_intervals(task.run_at_ms);
            let is_catching_up = next_run_at_ms == Some(origin_ms + (own_count + 1) * every_ms)
                && delayed_period_ms
                    .is_some_and(|(start_ms, end_ms)| (start_ms..=end_ms).contains(&task.run_at_ms))
                && count_intervals(start_range_ms.0) < own_count + MAX_CATCH_UP_COUNT;
            interval_count += if is_catching_up {
                own_count
            } else {
                count_intervals(find_run_time_ms(every_ms, start_range_ms))
            };
            self.tasks.insert(key.to_owned(), Task::new(task.handler, origin_ms + interval_count * every_ms));
        }
        (result.map(|_| Some(Value::Null)), interval_count > 1)
    }
}
