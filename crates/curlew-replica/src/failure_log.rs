//! Writes the failures of an application's code to the node's log, at a bounded rate.

use curlew_state::TaskOccurrence;
use curlew_types::{CallError, SystemCode};

/// The failures that one thread logs in one second of cluster time.
const MAX_LOGGED_FAILURES_PER_S: u32 = 10;

/// Returns whether `error` is a bug in the application, whose cause a caller without the admin role does not get.
pub(crate) fn is_application_bug(error: &CallError) -> bool {
    matches!(error.system_code(), Some(SystemCode::ProcedureFailed | SystemCode::InvalidValue))
}

#[derive(Default)]
pub(crate) struct FailureLog {
    time_s: u64,
    /// The failures in the second `time_s`.
    failure_count: u32,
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

    /// Returns whether the failure is within the rate.
    fn count_failure(&mut self, time_ms: u64) -> bool {
        // A query's time may be earlier than its predecessor's, which must not reset the count.
        if time_ms / 1000 > self.time_s {
            *self = Self { time_s: time_ms / 1000, failure_count: 0 };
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
