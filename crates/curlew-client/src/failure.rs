//! The policy for failures: which are retried, after what delay, and how they are reported.

use std::time::Duration;

use curlew_protocol::frame::ErrorBody;
use curlew_types::{CallError, ErrorOutcome, SystemCode};
use rand::Rng;

const FIRST_CEILING: Duration = Duration::from_millis(50);
const MAX_CEILING: Duration = Duration::from_secs(3);

/// Draws the delay that follows `failure_count` earlier failures. It is uniform up to a ceiling
/// that doubles, so that clients that failed together do not retry together.
pub(crate) fn draw_backoff(rng: &mut impl Rng, failure_count: u32) -> Duration {
    let ceiling = (FIRST_CEILING * (1 << failure_count.min(16))).min(MAX_CEILING);
    rng.random_range(ceiling / 10..=ceiling)
}

pub(crate) fn convert_error_body(body: ErrorBody) -> CallError {
    let ErrorBody { source, code, message, outcome, data } = body;
    CallError { source_kind: source, code, message, outcome, data, admin_message: None }
}

/// Returns whether another attempt may succeed, given that `error` is not a stored outcome.
pub(crate) fn is_transient(error: &CallError) -> bool {
    matches!(
        error.system_code(),
        Some(SystemCode::Overloaded | SystemCode::Unavailable | SystemCode::OutcomeUnknown)
    )
}

/// Returns the error to report for a call that ends without a stored outcome because of `cause`.
///
/// A refusal covers one attempt only, so it stands for the call only if no attempt may have run.
pub(crate) fn report_unstored(cause: CallError, may_have_run: bool) -> CallError {
    if may_have_run && cause.outcome != ErrorOutcome::Unknown {
        CallError::system(SystemCode::OutcomeUnknown, format!("the call may have committed ({cause})"))
    } else {
        cause
    }
}
