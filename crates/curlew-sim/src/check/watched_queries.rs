//! The calls that clients watch, and a model of their results and access rules. `app/watched.ts` declares the queries.

use curlew_types::{Payload, SystemCode};
use rand::Rng;
use serde_json::{Value, json};

use super::model::Rows;
use crate::application::{FIELD_VERSION, INDEX_VERSION, JOB_COUNT, ZONE_COUNT};
use crate::random::{Draw, Random};

const LABEL_BYTES: usize = 24;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum WatchedQuery {
    JoinNotes,
    SumZones,
    ListTopJobs,
    ListJobRange,
    GetJob,
    CountJobs,
    ListOwnJobs,
    GetViewer,
    RequireDriver,
    ReadTime,
    GetGuardedCount,
}

impl WatchedQuery {
    pub const ALL: [Self; 11] = [
        Self::JoinNotes,
        Self::SumZones,
        Self::ListTopJobs,
        Self::ListJobRange,
        Self::GetJob,
        Self::CountJobs,
        Self::ListOwnJobs,
        Self::GetViewer,
        Self::RequireDriver,
        Self::ReadTime,
        Self::GetGuardedCount,
    ];
}

/// One caller's call of a query.
#[derive(Clone, Copy, Debug)]
pub(crate) struct WatchedCall {
    pub query: WatchedQuery,
    /// The query's argument, below [`JOB_COUNT`].
    pub key: usize,
    /// The digit that ends the caller's subject.
    pub caller: usize,
}

impl WatchedCall {
    /// Draws a call of caller 0.
    pub fn draw(random: &mut Random) -> Self {
        Self {
            query: random.draw_item(&WatchedQuery::ALL),
            key: random.random_range(0..JOB_COUNT),
            caller: 0,
        }
    }

    /// Returns the query's name and its arguments.
    pub fn encode(&self) -> (String, Payload) {
        let mut name = format!("{:?}", self.query);
        name[..1].make_ascii_lowercase();
        (name, Payload::from_value(&json!({ "key": self.key })).expect("JSON is a value"))
    }

    /// Returns the code that ends a watch of the call on `rows`.
    pub(super) fn predict_refusal(&self, rows: &Rows) -> Option<SystemCode> {
        let denying_key = (self.caller + self.key) % JOB_COUNT;
        match (self.query, rows.version) {
            (_, 0) | (WatchedQuery::CountJobs, INDEX_VERSION) => Some(SystemCode::UnknownProcedure),
            (_, INDEX_VERSION) => None,
            (WatchedQuery::GetGuardedCount, _) if list_jobs(rows).any(|job| job.sort_key == denying_key) => {
                Some(SystemCode::AccessDenied)
            }
            _ => None,
        }
    }

    /// Returns the result on `rows` without its time, or the code that the query throws.
    pub(super) fn predict_result(&self, rows: &Rows) -> Result<Value, &'static str> {
        let Self { query, key, caller } = *self;
        let find_job = |id| list_jobs(rows).find(|job| job.id == id);
        Ok(match query {
            WatchedQuery::JoinNotes => (rows.notes.iter().enumerate())
                .filter_map(|(id, note)| {
                    Some(json!({ "id": id, "driver": (*note)?.1.and_then(find_job).map(|job| job.driver) }))
                })
                .collect(),
            WatchedQuery::SumZones => rows.counts.iter().sum::<u64>().into(),
            WatchedQuery::ListTopJobs if key % 2 == 0 => encode_list(list_jobs(rows).take(1 + key % 3)),
            WatchedQuery::ListTopJobs => encode_list(list_jobs(rows).rev().take(1 + key % 3)),
            WatchedQuery::ListJobRange => {
                encode_list(list_jobs(rows).filter(|job| (key..key + 2).contains(&job.sort_key)))
            }
            WatchedQuery::GetJob => find_job(key).map(Job::encode).into(),
            WatchedQuery::CountJobs => list_jobs(rows).count().into(),
            WatchedQuery::ListOwnJobs => {
                encode_list(list_jobs(rows).filter(|job| job.driver % 3 == caller % 3))
            }
            WatchedQuery::GetViewer => find_job(key).map(|_| caller).into(),
            WatchedQuery::RequireDriver => find_job(key).ok_or("open")?.driver.into(),
            WatchedQuery::ReadTime => json!({ "timeMs": null, "job": find_job(key).map(Job::encode) }),
            WatchedQuery::GetGuardedCount => rows.counts[key % ZONE_COUNT].into(),
        })
    }
}

struct Job {
    id: usize,
    driver: usize,
    /// `None` in the version without that field.
    priority: Option<i64>,
    /// Its driver in the versions with that index, and otherwise its id.
    sort_key: usize,
}

impl Job {
    fn encode(self) -> Value {
        let mut row = json!({ "id": self.id, "driver": self.driver });
        if let Some(priority) = self.priority {
            row["priority"] = priority.into();
        }
        row
    }
}

/// Returns the jobs in the order in which the queries scan them.
fn list_jobs(rows: &Rows) -> std::vec::IntoIter<Job> {
    let jobs = rows.jobs.iter().enumerate().filter_map(|(id, job)| {
        let (driver, priority) = job.map(|(driver, priority)| (driver as usize, priority))?;
        let sort_key = if rows.version >= INDEX_VERSION { driver } else { id };
        Some(Job { id, driver, priority: (rows.version >= FIELD_VERSION).then_some(priority), sort_key })
    });
    let mut jobs = Vec::from_iter(jobs);
    jobs.sort_by_key(|job| job.sort_key);
    jobs.into_iter()
}

fn encode_list(jobs: impl Iterator<Item = Job>) -> Value {
    let add_label = |mut row: Value| {
        row["label"] = "x".repeat(LABEL_BYTES).into();
        row
    };
    jobs.map(Job::encode).map(add_label).collect()
}
