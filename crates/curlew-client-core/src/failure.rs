//! The policy for failures: which are retried, after what delay, and how they are reported.

use std::time::Duration;

use curlew_protocol::frame::ErrorBody;
use curlew_types::{CallError, ErrorOutcome, SystemCode};
use rand::Rng;

const FIRST_CEILING: Duration = Duration::from_millis(50);
const MAX_CEILING: Duration = Duration::from_secs(3);
/// Keeps the backoff that a procedure's calls share below a second, unless a node names a longer one.
const MAX_CALL_DOUBLINGS: u32 = 4;
/// The longest `retryAfterMs` that is honoured.
const MAX_RETRY_AFTER: Duration = Duration::from_secs(60);
/// The `retryAfterMs` of a caller's own rate limit. That of an overload is random.
const RATE_LIMIT_RETRY_AFTER: Duration = Duration::from_secs(1);
/// A full retry budget, which outlasts a burst.
const MAX_BUDGET: Duration = Duration::from_secs(5);
/// What each call that ran adds to it. In a lasting overload, the calls that all clients together hold back
/// are therefore about what the cluster runs in this time.
const BUDGET_PER_ADMISSION: Duration = Duration::from_millis(250);
/// A budget that no call has needed for this long is full again.
const BUDGET_RESET_DELAY: Duration = Duration::from_secs(60);
/// The start of the message that distinguishes an access function's timeout from a lack of capacity.
const ACCESS_TIMEOUT_PREFIX: &str = "the access function failed with time_limit_exceeded";

/// Why a backoff is needed.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum BackoffCause {
    /// The cluster has more calls than it can run. Only this cause spends the retry budget.
    Overload,
    /// The caller has passed its own rate limit.
    RateLimit,
    /// An error without `retryAfterMs`, as during a failover.
    Failure,
}

/// The time for which a client may hold back calls that have not run, because of an overload.
#[derive(Debug, Default)]
pub struct RetryBudget {
    spent: Duration,
    last_needed_at: Duration,
}

impl RetryBudget {
    /// Takes `delay` from the budget, or returns `false` if less is left.
    pub fn spend(&mut self, now: Duration, delay: Duration) -> bool {
        if now >= std::mem::replace(&mut self.last_needed_at, now) + BUDGET_RESET_DELAY {
            self.spent = Duration::ZERO;
        }
        let is_affordable = self.spent + delay <= MAX_BUDGET;
        if is_affordable {
            self.spent += delay;
        }
        is_affordable
    }

    /// Adds the share of a call that ran.
    pub fn record_admission(&mut self) {
        self.spent = self.spent.saturating_sub(BUDGET_PER_ADMISSION);
    }
}

/// Returns the delay that an `overloaded` error names, and why it is needed.
pub fn read_retry_hint(error: &CallError) -> Option<(Duration, BackoffCause)> {
    #[derive(serde::Deserialize)]
    #[serde(rename_all = "camelCase")]
    struct Hint {
        retry_after_ms: u64,
    }
    let data = error.data.as_ref().filter(|_| error.system_code() == Some(SystemCode::Overloaded))?;
    let delay = Duration::from_millis(data.to_value::<Hint>().ok()?.retry_after_ms).min(MAX_RETRY_AFTER);
    Some((
        delay,
        if delay == RATE_LIMIT_RETRY_AFTER { BackoffCause::RateLimit } else { BackoffCause::Overload },
    ))
}

/// Returns the backoff of a request that has got the transient `error`, after `failure_count` earlier ones.
pub fn choose_backoff(rng: &mut impl Rng, error: &CallError, failure_count: u32) -> (Duration, BackoffCause) {
    read_retry_hint(error)
        .unwrap_or_else(|| (draw_backoff(rng, failure_count.min(MAX_CALL_DOUBLINGS)), BackoffCause::Failure))
}

/// Draws the delay that follows `failure_count` earlier failures. It is uniform up to a ceiling
/// that doubles, so that clients that failed together do not retry together.
pub fn draw_backoff(rng: &mut impl Rng, failure_count: u32) -> Duration {
    let ceiling = (FIRST_CEILING * (1 << failure_count.min(16))).min(MAX_CEILING);
    rng.random_range(ceiling / 10..=ceiling)
}

/// Returns the error that a frame or an HTTP body holds.
pub fn convert_error_body(body: ErrorBody) -> CallError {
    let ErrorBody { source, code, message, outcome, data } = body;
    CallError { source_kind: source, code, message, outcome, data, admin_message: None }
}

/// Returns whether another attempt may succeed, given that `error` is not a stored outcome.
pub fn is_transient(error: &CallError) -> bool {
    matches!(
        error.system_code(),
        Some(
            SystemCode::Overloaded
                | SystemCode::Unavailable
                | SystemCode::UnknownEpoch
                | SystemCode::OutcomeUnknown
        )
    )
}

/// Returns whether `error` refuses a watch because its access function has passed its time limit.
pub(crate) fn is_access_timeout(error: &CallError) -> bool {
    error.system_code() == Some(SystemCode::Overloaded) && error.message.starts_with(ACCESS_TIMEOUT_PREFIX)
}

/// Returns whether the leader runs a session's next mutation without the one that ended with `error`.
pub(crate) fn is_skipped_by_leader(error: &CallError) -> bool {
    match error.system_code() {
        // The session is past that mutation, or the next one is about as old and expires too.
        Some(SystemCode::CallExpired) => true,
        Some(SystemCode::RequestTooLarge) => false,
        _ => error.outcome == ErrorOutcome::NotExecuted && !is_transient(error),
    }
}

/// Returns the error to report for a call that ends without a stored outcome because of `cause`.
///
/// A refusal covers one attempt only, so it stands for the call only if no attempt may have run.
pub fn report_unstored(cause: CallError, may_have_run: bool) -> CallError {
    if may_have_run && cause.refuses_only_attempt() {
        CallError::system(SystemCode::OutcomeUnknown, format!("the call may have committed ({cause})"))
    } else {
        cause
    }
}
