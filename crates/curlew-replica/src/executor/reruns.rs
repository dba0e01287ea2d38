//! What a slow call's runs on workers have come to, and how that changes its next run.

use std::rc::Rc;
use std::time::Duration;

use curlew_state::ReadSet;

use super::slow_calls::SlowResult;

/// After a call's second conflict, this many calls of its procedure reserve after their first.
const EARLY_RESERVATION_COUNT: u8 = 32;
/// After this many results that missed their time, a call runs on the executor's thread.
const MAX_MISS_COUNT: u8 = 4;
/// Covers the passage of a job and its result between threads.
const LEAD_MARGIN: Duration = Duration::from_millis(5);

/// Why a worker's result cannot be used.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RerunCause {
    Conflict,
    /// It depends on its time, which a record has passed or which is still far off.
    MissedTime,
    /// A deploy has replaced the code that it ran.
    Deploy,
}

/// Whether the second runs of a procedure's calls are likely to conflict. Otherwise they run in parallel, without reservations.
#[derive(Default)]
pub(super) struct ConflictHistory {
    early_reservation_count: u8,
}

#[derive(Clone, Default)]
pub(super) struct Reruns {
    has_early_reservation: bool,
    pub conflict_count: u8,
    miss_count: u8,
    /// The cluster time at which the first run started. A recurring task misses no occurrence that follows it.
    pub first_start_ms: Option<u64>,
    /// The cause and the duration of the last run.
    last_run: Option<(RerunCause, Duration)>,
    /// What the next run is to reserve. A contended call without one runs on the executor's thread.
    pub reservation: Option<Rc<ReadSet>>,
}

impl Reruns {
    /// Counts a run that took `run_time` and is to be repeated.
    pub fn add_run(
        mut self,
        cause: RerunCause,
        run_time: Duration,
        result: &SlowResult,
        history: &mut ConflictHistory,
    ) -> Self {
        if cause == RerunCause::Conflict && self.conflict_count == 0 {
            self.has_early_reservation = history.early_reservation_count > 0;
            history.early_reservation_count = history.early_reservation_count.saturating_sub(1);
        } else if cause == RerunCause::Conflict {
            history.early_reservation_count = EARLY_RESERVATION_COUNT;
        }
        let conflict_count = self.conflict_count + u8::from(cause == RerunCause::Conflict);
        let miss_count = self.miss_count + u8::from(cause == RerunCause::MissedTime);
        let reservation = (conflict_count == self.get_reserving_conflict_count()
            && miss_count < MAX_MISS_COUNT)
            .then(|| result.create_reservation().map(Rc::new))
            .flatten();
        Self { conflict_count, miss_count, last_run: Some((cause, run_time)), reservation, ..self }
    }

    /// After this many conflicts, the next run has a reservation. After one more, it runs on the executor's thread.
    fn get_reserving_conflict_count(&self) -> u8 {
        if self.has_early_reservation { 1 } else { 2 }
    }

    /// Returns whether the next run must delay other work, by a reservation or on the executor's thread.
    pub fn is_contended(&self) -> bool {
        self.conflict_count >= self.get_reserving_conflict_count() || self.miss_count >= MAX_MISS_COUNT
    }

    pub fn is_first_run(&self) -> bool {
        self.last_run.is_none()
    }

    pub fn has_missed_time(&self) -> bool {
        matches!(self.last_run, Some((RerunCause::MissedTime, _)))
    }

    /// Returns how far the time of the next run is to be in the future, so that the run ends before it.
    /// `expected_time` is the estimate for a first run.
    pub fn get_lead(&self, expected_time: Option<Duration>) -> Duration {
        let run_time = self.last_run.map(|(_, run_time)| run_time).or(expected_time);
        let quarter_count = 5 + u32::from(self.miss_count).pow(2);
        run_time.map_or(Duration::ZERO, |run_time| run_time * quarter_count / 4 + LEAD_MARGIN)
    }
}
