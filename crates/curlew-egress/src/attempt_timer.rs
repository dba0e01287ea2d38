//! Ends the steps of an attempt at its timeout, at its cancellation, or at the node's deadline for sending.

use std::future::poll_fn;
use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use curlew_types::http::AttemptOutcome;
use tokio::sync::watch;
use tokio::time::{Instant, timeout_at};

use crate::deadline::SendDeadline;

/// Each step comes with `is_sent`, which returns whether the origin may have the request.
pub(crate) struct AttemptTimer<'a> {
    timeout: Duration,
    expires_at: Instant,
    deadline: &'a SendDeadline,
    cancellation: &'a mut watch::Receiver<()>,
}

impl<'a> AttemptTimer<'a> {
    pub fn new(
        timeout: Duration,
        deadline: &'a SendDeadline,
        cancellation: &'a mut watch::Receiver<()>,
    ) -> Self {
        Self { timeout, expires_at: Instant::now() + timeout, deadline, cancellation }
    }

    pub fn reset_timeout(&mut self) {
        self.expires_at = Instant::now() + self.timeout;
    }

    /// Runs a step that waits for the origin, and so counts against the timeout.
    pub async fn run_timed_step<T>(
        &mut self,
        step: impl Future<Output = T>,
        is_sent: impl Fn() -> bool + Sync,
    ) -> Result<T, AttemptOutcome> {
        let result = timeout_at(self.expires_at, self.run_step(step, &is_sent)).await;
        result.map_err(|_| {
            classify_failure(
                is_sent(),
                format!("the attempt timed out after {} ms", self.timeout.as_millis()),
            )
        })?
    }

    /// Runs a step that waits for one of the node's own resources.
    pub async fn run_untimed_step<T>(
        &mut self,
        step: impl Future<Output = T>,
        is_sent: impl Fn() -> bool,
    ) -> Result<T, AttemptOutcome> {
        let started_at = Instant::now();
        let result = self.run_step(step, is_sent).await;
        self.expires_at += started_at.elapsed();
        result
    }

    async fn run_step<T>(
        &mut self,
        step: impl Future<Output = T>,
        is_sent: impl Fn() -> bool,
    ) -> Result<T, AttemptOutcome> {
        let (mut step, mut cancelled) = (pin!(step), pin!(self.cancellation.changed()));
        let deadline = self.deadline;
        // The check precedes each poll, because the process may have been paused since the previous one.
        poll_fn(move |context| {
            let is_cancelled = cancelled.as_mut().poll(context).is_ready();
            if !is_sent() && (is_cancelled || deadline.is_overdue()) {
                Poll::Ready(Err(AttemptOutcome::Abandoned))
            } else if is_cancelled {
                Poll::Ready(Err(AttemptOutcome::Unanswered("the leader changed during the attempt".into())))
            } else {
                step.as_mut().poll(context).map(Ok)
            }
        })
        .await
    }
}

pub(crate) fn classify_failure(is_sent: bool, reason: String) -> AttemptOutcome {
    if is_sent { AttemptOutcome::Unanswered(reason) } else { AttemptOutcome::NotSent(reason) }
}
