//! Writes the failures and the slow runs of an application's code to the node's log, at a bounded rate.

use std::time::Duration;

use curlew_state::TaskOccurrence;
use curlew_types::{CallError, SystemCode};

/// The failures that one thread logs in one second of cluster time.
const MAX_LOGGED_FAILURES_PER_S: u32 = 10;
/// The least time between two lines about slow runs.
const SLOW_RUN_INTERVAL_MS: u64 = 1_000;

/// Returns whether `error` is a bug in the application's code, or a limit that the code passed.
pub(crate) fn is_application_bug(error: &CallError) -> bool {
    use SystemCode::{InvalidValue, LimitExceeded, ProcedureFailed, TimeLimitExceeded};
    matches!(error.system_code(), Some(ProcedureFailed | InvalidValue | LimitExceeded | TimeLimitExceeded))
}

#[derive(Default)]
pub(crate) struct FailureLog {
    time_s: u64,
    /// The failures in the second `time_s`.
    failure_count: u32,
    next_slow_run_ms: u64,
}

impl FailureLog {
    /// Logs `error` if it is a bug in `source`, which is a procedure's name or a room's address.
    pub fn log_call_failure(&mut self, time_ms: u64, source: &str, error: &CallError) {
        if is_application_bug(error) && self.count_failure(time_ms) {
            let (code, error) = (&*error.code, get_detail(error));
            tracing::warn!(target: "application", source, code, error, "a call failed");
        }
    }

    pub fn log_task_failure(&mut self, time_ms: u64, occurrence: &TaskOccurrence, error: &CallError) {
        if self.count_failure(time_ms) {
            let (source, attempt) = (&*occurrence.name, occurrence.attempt);
            let (code, error) = (&*error.code, get_detail(error));
            tracing::warn!(target: "application", source, attempt, code, error, "a task failed");
        }
    }

    /// Logs that the mutation or task `source` took `run_time` on a worker, after `conflict_count` discarded runs.
    pub fn log_slow_run(&mut self, time_ms: u64, source: &str, run_time: Duration, conflict_count: u8) {
        if time_ms >= self.next_slow_run_ms {
            self.next_slow_run_ms = time_ms + SLOW_RUN_INTERVAL_MS;
            let run_time_ms = run_time.as_millis() as u64;
            tracing::warn!(target: "application", source, run_time_ms, conflict_count, "a slow call ran on a worker");
        }
    }

    /// Returns whether the failure is within the rate.
    fn count_failure(&mut self, time_ms: u64) -> bool {
        // A query's time may be earlier than its predecessor's, which must not reset the count.
        if time_ms / 1000 > self.time_s {
            *self = Self { time_s: time_ms / 1000, failure_count: 0, ..*self };
        }
        self.failure_count = self.failure_count.saturating_add(1);
        if self.failure_count == MAX_LOGGED_FAILURES_PER_S + 1 {
            tracing::warn!(
                target: "application",
                "further failures in this second are not logged; `curlew log` has those of mutations and tasks"
            );
        }
        self.failure_count <= MAX_LOGGED_FAILURES_PER_S
    }
}

fn get_detail(error: &CallError) -> &str {
    error.admin_message.as_ref().unwrap_or(&error.message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rate_is_bounded_in_each_second() {
        let mut log = FailureLog::default();
        let counts = [5_000, 5_999, 4_000, 6_000]
            .map(|time_ms| (0..100).filter(|_| log.count_failure(time_ms)).count() as u32);
        assert_eq!(counts, [MAX_LOGGED_FAILURES_PER_S, 0, 0, MAX_LOGGED_FAILURES_PER_S]);
    }
}
