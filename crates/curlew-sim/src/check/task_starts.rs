//! When each attempt of a recurring task was sent to a worker, by the clock that its executor had been given.
//!
//! A slow task's next occurrence is the first after that start, which its record does not hold. The exception is an
//! occurrence that came due during slow runs of its declaration which depended on their times.

use std::collections::BTreeMap;

use curlew_state::TaskOccurrence;

use super::model::SWEEP_KEY;

/// How long after a timed run a task that it has delayed may still catch up.
const MAX_CATCH_UP_GAP_MS: u64 = 1_000;

/// The span of cluster time from the first start of an attempt whose result depended on its time.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TimedPeriod {
    start_ms: u64,
    end_ms: u64,
    /// Which of the two recurring declarations it belongs to.
    is_sweep: bool,
}

#[derive(Default)]
pub(crate) struct TaskStarts {
    /// By the line that the attempt logs.
    times_ms: BTreeMap<String, Vec<u64>>,
    /// By that line too. Each ends when an executor could first commit the result, which may then have been lost.
    timed_periods: BTreeMap<String, TimedPeriod>,
}

fn format_report(TaskOccurrence { key, due_ms, attempt, .. }: &TaskOccurrence) -> String {
    format!("{} {due_ms} {attempt}", key.as_str().unwrap_or(SWEEP_KEY))
}

impl TaskStarts {
    pub fn add_run(&mut self, report: String, start_ms: u64) {
        self.times_ms.entry(report).or_default().push(start_ms);
    }

    /// Returns the earliest and the latest time at which the run of a record with `time_ms` can have started. The
    /// estimate of cluster time can move back, so that may be after `time_ms`.
    pub(super) fn get_start_range_ms(&self, occurrence: &TaskOccurrence, time_ms: u64) -> (u64, u64) {
        let starts_ms = self.times_ms.get(&format_report(occurrence)).into_iter().flatten();
        starts_ms.fold((time_ms, time_ms), |(min_ms, max_ms), &start_ms| {
            (min_ms.min(start_ms), max_ms.max(start_ms))
        })
    }

    /// Notes a worker's result for `occurrence` that depends on its time, and can commit at `end_ms`.
    pub fn add_timed_result(&mut self, occurrence: &TaskOccurrence, end_ms: u64) {
        let report = format_report(occurrence);
        if self.times_ms.contains_key(&report) {
            let (start_ms, is_sweep) =
                (self.get_start_range_ms(occurrence, end_ms).0, occurrence.key.as_str().is_none());
            let period =
                self.timed_periods.entry(report).or_insert(TimedPeriod { start_ms, end_ms, is_sweep });
            period.end_ms = period.end_ms.max(end_ms);
        }
    }

    /// Returns the period of `occurrence` through its record at `time_ms`, if it had a timed result.
    pub(super) fn find_committed_period(
        &self,
        occurrence: &TaskOccurrence,
        time_ms: u64,
    ) -> Option<TimedPeriod> {
        self.timed_periods
            .get(&format_report(occurrence))
            .map(|period| TimedPeriod { end_ms: time_ms, ..*period })
    }

    /// Returns the span that timed runs of the declaration of `occurrence` have filled, if the attempt started in it or
    /// soon after it. `committed_periods` are those of the records before its own, which has `time_ms`.
    pub(super) fn find_delayed_period_ms(
        &self,
        occurrence: &TaskOccurrence,
        time_ms: u64,
        committed_periods: &[TimedPeriod],
    ) -> Option<(u64, u64)> {
        let (first_start_ms, is_sweep) =
            (self.get_start_range_ms(occurrence, time_ms).0, occurrence.key.as_str().is_none());
        let own_period = self.timed_periods.get(&format_report(occurrence));
        let other_periods = self.timed_periods.values().filter(|period| Some(*period) != own_period);
        let mut periods = Vec::from_iter(
            other_periods
                .chain(committed_periods)
                .filter(|period| period.is_sweep == is_sweep && period.start_ms <= time_ms),
        );
        periods.sort_unstable();
        let mut span_ms = None;
        for &TimedPeriod { start_ms, end_ms, .. } in periods {
            span_ms = match span_ms {
                Some((first_ms, last_ms)) if start_ms <= last_ms + MAX_CATCH_UP_GAP_MS => {
                    Some((first_ms, end_ms.max(last_ms)))
                }
                Some(_) if start_ms > first_start_ms => break,
                _ => Some((start_ms, end_ms)),
            };
        }
        span_ms.filter(|(_, last_ms)| first_start_ms <= last_ms + MAX_CATCH_UP_GAP_MS)
    }
}
