//! The history of one entry's slow runs, which decides the isolation and the time of its next run.

use std::rc::Rc;
use std::time::Duration;

use curlew_state::{ReadSet, Speculation};
use curlew_types::limits::MAX_CALL_DURATION_MS;
use curlew_types::{Catalog, Seq};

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
    /// It is a refusal that depends on a predicted time, at which its version was no longer current.
    PredictedRefusal,
    /// A deploy has replaced the code that it ran.
    Deploy,
}

/// What protects a run from conflicts. Each conflict selects the next.
#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum Isolation {
    #[default]
    Optimistic,
    /// One conflict is often chance.
    OptimisticAgain,
    /// Writers wait for the keys and ranges that the last run read.
    ReservedKeys,
    /// Writers wait for the whole tables that the last run read.
    ReservedTables,
    /// It runs on the executor's thread, and all other work waits.
    Serial,
}

/// Whether the second runs of a procedure's calls are likely to conflict.
#[derive(Default)]
pub(super) struct ConflictHistory {
    early_reservation_count: u8,
}

#[derive(Default)]
pub(super) struct Reruns {
    /// The last record before its last turn. A run on an earlier version would often conflict.
    pub min_base_seq: Seq,
    /// The cluster time at which the first run started. A recurring task misses no occurrence that follows it.
    pub first_start_ms: Option<u64>,
    pub conflict_count: u8,
    miss_count: u8,
    isolation: Isolation,
    /// The cause and the duration of the last run.
    last_run: Option<(RerunCause, Duration)>,
    /// What the next run is to reserve. A refusal reserves nothing.
    reservation: Option<Rc<ReadSet>>,
}

impl Reruns {
    /// Counts a run that took `duration`, gave `speculation`, and is to be repeated.
    pub fn add_run(
        &mut self,
        cause: RerunCause,
        duration: Duration,
        speculation: Option<&Speculation>,
        catalog: &Catalog,
        history: &mut ConflictHistory,
    ) {
        match cause {
            RerunCause::Conflict => self.count_conflict(history),
            RerunCause::MissedTime | RerunCause::PredictedRefusal => self.miss_count += 1,
            RerunCause::Deploy => {}
        }
        if self.miss_count >= MAX_MISS_COUNT {
            self.isolation = Isolation::Serial;
        }
        self.reservation = speculation.and_then(|speculation| match self.isolation {
            Isolation::ReservedKeys => Some(Rc::new(speculation.create_reservation())),
            Isolation::ReservedTables => Some(Rc::new(speculation.create_table_reservation(catalog))),
            _ => None,
        });
        self.last_run = Some((cause, duration));
    }

    fn count_conflict(&mut self, history: &mut ConflictHistory) {
        self.isolation = match self.isolation {
            Isolation::Optimistic if history.early_reservation_count == 0 => Isolation::OptimisticAgain,
            Isolation::Optimistic | Isolation::OptimisticAgain => Isolation::ReservedKeys,
            Isolation::ReservedKeys => Isolation::ReservedTables,
            Isolation::ReservedTables | Isolation::Serial => Isolation::Serial,
        };
        history.early_reservation_count = if self.conflict_count == 0 {
            history.early_reservation_count.saturating_sub(1)
        } else {
            EARLY_RESERVATION_COUNT
        };
        self.conflict_count += 1;
    }

    pub fn get_reservation(&self) -> Option<&Rc<ReadSet>> {
        self.reservation.as_ref()
    }

    /// Returns whether the next run delays other work, by a reservation or on the executor's thread.
    pub fn is_exclusive(&self) -> bool {
        self.reservation.is_some() || self.isolation == Isolation::Serial
    }

    pub fn is_first_run(&self) -> bool {
        self.last_run.is_none()
    }

    /// Returns how far the time of the next run is to be in the future, so that the run ends before it.
    ///
    /// `expected_duration` is the estimate for a first run. A recurring task's first run has `time_to_recurrence` until its next occurrence.
    pub fn compute_lead(
        &self,
        expected_duration: Option<Duration>,
        time_to_recurrence: Option<Duration>,
    ) -> Duration {
        let add_margin =
            |duration: Duration| duration * (5 + u32::from(self.miss_count).pow(2)) / 4 + LEAD_MARGIN;
        match (self.last_run, expected_duration, time_to_recurrence) {
            (Some((RerunCause::PredictedRefusal, _)), ..) | (None, None, None) => Duration::ZERO,
            (Some((_, duration)), ..) | (None, Some(duration), None) => add_margin(duration),
            // The margin takes at most a quarter of the slack, unless there is no time for a second run. A task that is
            // behind has no slack, and so catches up.
            (None, Some(duration), Some(available)) => {
                let lead = ((duration * 3 + available) / 4)
                    .clamp(duration * 65 / 64 + LEAD_MARGIN, add_margin(duration));
                if duration * 2 > available { lead.max(available * 19 / 20) } else { lead }
            }
            // Repeating a run that proves short costs less than repeating one that nearly fills the interval.
            (None, None, Some(available)) => available.min(Duration::from_millis(MAX_CALL_DURATION_MS)),
        }
    }
}
