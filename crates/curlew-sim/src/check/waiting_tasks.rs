//! The tasks whose results wait on a leader for their `ctx.now`, because a fault prolonged their runs on a worker.
//! The check of lateness excuses these tasks for that wait, and no others.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_state::TaskOccurrence;

use super::model::SWEEP_KEY;

/// The wait of a shorter run's result ends within the allowed lateness of tasks.
const MIN_PROLONGED_RUN_TIME: Duration = Duration::from_millis(400);
/// A result may wait for twice its run time and this much.
const MIN_TIME_WAIT: Duration = Duration::from_millis(20);
/// Covers the commit after the wait, and that of an occurrence which fell due meanwhile.
const COMMIT_MARGIN: Duration = Duration::from_millis(180);

#[derive(Default)]
pub(crate) struct WaitingTasks {
    /// By the task's key, in the leader's monotonic time.
    deadlines: BTreeMap<String, Duration>,
}

impl WaitingTasks {
    /// Notes a result that the executor takes at `now`, after a run of `run_time` that a fault disturbed. Its
    /// `ctx.now` is `wait` ahead.
    pub fn add_result(&mut self, task: &TaskOccurrence, now: Duration, run_time: Duration, wait: Duration) {
        if run_time >= MIN_PROLONGED_RUN_TIME && !wait.is_zero() && wait <= 2 * run_time + MIN_TIME_WAIT {
            self.deadlines.insert(task.key.as_str().unwrap_or(SWEEP_KEY).into(), now + wait + COMMIT_MARGIN);
        }
    }

    pub fn is_waiting(&self, key: &str, now: Duration) -> bool {
        self.deadlines.get(key).is_some_and(|deadline| now < *deadline)
    }
}
