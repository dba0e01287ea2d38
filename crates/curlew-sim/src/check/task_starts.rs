//! When each attempt of a recurring task was sent to a worker, by the clock that its executor had been given.
//!
//! A slow task's next occurrence is the first after that start, which its record does not hold.

use std::collections::BTreeMap;

use curlew_state::TaskOccurrence;

use super::model::SWEEP_KEY;

#[derive(Default)]
pub(crate) struct TaskStarts {
    /// By the line that the attempt logs.
    times_ms: BTreeMap<String, Vec<u64>>,
}

impl TaskStarts {
    pub fn add_run(&mut self, report: String, start_ms: u64) {
        self.times_ms.entry(report).or_default().push(start_ms);
    }

    /// Returns the earliest and the latest time at which the run of a record with `time_ms` can have started. The
    /// estimate of cluster time can move back, so that may be after `time_ms`.
    pub(super) fn get_start_range_ms(&self, occurrence: &TaskOccurrence, time_ms: u64) -> (u64, u64) {
        let TaskOccurrence { key, due_ms, attempt, .. } = occurrence;
        let report = format!("{} {due_ms} {attempt}", key.as_str().unwrap_or(SWEEP_KEY));
        let starts_ms = self.times_ms.get(&report).into_iter().flatten();
        starts_ms.fold((time_ms, time_ms), |(min_ms, max_ms), &start_ms| {
            (min_ms.min(start_ms), max_ms.max(start_ms))
        })
    }
}
