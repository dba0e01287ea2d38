//! Shares the executor's time between calls and tasks while both are ready.
//!
//! Taking turns one by one would let a slow recurring task limit calls to its own rate.

use std::time::Duration;

use curlew_types::limits::MAX_CALL_DURATION_MS;

/// The most time that calls can be owed: one task's run.
const MAX_TASK_LEAD_US: i64 = MAX_CALL_DURATION_MS as i64 * 1000;
/// The most time that tasks can be owed. It is short, because callers wait while it is repaid.
const MAX_CALL_LEAD_US: i64 = 10_000;
/// How long calls run after a turn of tasks in which none was due.
const TASK_POLL_INTERVAL_US: i64 = 20;

#[derive(Clone, Copy)]
pub(super) enum WorkKind {
    Call,
    Task,
}

#[derive(Default)]
pub(super) struct Turns {
    /// How much longer tasks have run than calls.
    task_lead_us: i64,
}

impl Turns {
    pub fn is_turn_of_tasks(&self) -> bool {
        self.task_lead_us <= 0
    }

    /// Gives the turn to `kind` if it is not its turn already. The other kind forfeits what it is owed.
    pub fn pass_turn(&mut self, kind: WorkKind) {
        match kind {
            WorkKind::Call if self.is_turn_of_tasks() => self.task_lead_us = TASK_POLL_INTERVAL_US,
            WorkKind::Call => {}
            WorkKind::Task => self.task_lead_us = self.task_lead_us.min(0),
        }
    }

    pub fn charge(&mut self, kind: WorkKind, run_time: Duration) {
        let run_time_us = run_time.as_micros() as i64;
        let lead_us = match kind {
            WorkKind::Call => self.task_lead_us - run_time_us,
            WorkKind::Task => self.task_lead_us + run_time_us,
        };
        self.task_lead_us = lead_us.clamp(-MAX_CALL_LEAD_US, MAX_TASK_LEAD_US);
    }
}
