//! Repeats the steps of `backup --follow` through outages of the cluster and of the store.

use std::time::{Duration, Instant};

use curlew_archive::ArchiveError;
use curlew_client::HttpError;
use curlew_types::SystemCode;

use super::log_source::NewerRelease;
use crate::output::print_notice;

const MIN_DELAY: Duration = Duration::from_millis(100);
const NOTICE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone, Copy)]
pub struct RetryPolicy {
    /// The delay at which the doubling stops, or `None` if the first failure is final.
    pub max_delay: Option<Duration>,
    /// Whether each request has a new token, which only a node with a fast clock calls expired.
    pub has_secret: bool,
}

/// Returns whether only the operator can end `error`: a refused token, a second writer, another cluster's archive, or a
/// newer release's data.
fn is_permanent(error: &anyhow::Error, has_secret: bool) -> bool {
    matches!(
        error.downcast_ref(),
        Some(ArchiveError::Locked(_) | ArchiveError::InvalidTarget(_) | ArchiveError::UnknownVersion { .. })
    ) || error.is::<NewerRelease>()
        || matches!(error.downcast_ref(), Some(HttpError::Refused(refusal)) if matches!(refusal.http_status(), 401 | 403)
            && !(has_secret && refusal.system_code() == Some(SystemCode::TokenExpired)))
}

impl RetryPolicy {
    /// Runs `attempt` until it succeeds. `action` completes the sentence "cannot ...".
    pub async fn run_step<T>(
        self,
        action: &str,
        mut attempt: impl AsyncFnMut() -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let (mut delay, mut noticed_at) = (MIN_DELAY, None::<Instant>);
        loop {
            match (attempt().await, self.max_delay) {
                (Ok(value), _) => {
                    noticed_at.inspect(|_| print_notice(format_args!("can {action} again")));
                    return Ok(value);
                }
                (Err(error), Some(max_delay)) if !is_permanent(&error, self.has_secret) => {
                    if noticed_at.is_none_or(|noticed_at| noticed_at.elapsed() >= NOTICE_INTERVAL) {
                        noticed_at = Some(Instant::now());
                        print_notice(format_args!(
                            "warning: cannot {action}, and will keep trying: {error:#}"
                        ));
                    }
                    tokio::time::sleep(delay).await;
                    delay = max_delay.min(delay * 2);
                }
                (Err(error), _) => return Err(error.context(format!("cannot {action}"))),
            }
        }
    }
}
