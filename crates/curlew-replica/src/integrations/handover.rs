//! Lets the attempts that a node started as the leader end under another leader.
//!
//! The former leader *holds* them: it lists them to the current leader, and forwards each outcome until that has
//! committed. It may write requests only under a *lease*, which its own leadership or the leader's answers renew. The
//! leader ends an attempt as unanswered only after that lease has expired, so no request follows its handler.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::TaskId;
use curlew_types::http::AttemptOutcome;
use curlew_types::internal_calls::{ClaimId, FinishArguments};
use curlew_types::limits::MAJORITY_TIMEOUT_MS;
use serde::{Deserialize, Serialize};

pub(super) const LEASE_DURATION: Duration = Duration::from_secs(2);
/// How long the leader waits for a node to list an attempt. A deposed leader can still renew a lease until it misses
/// its majority.
pub(super) const ORPHAN_TIMEOUT: Duration =
    LEASE_DURATION.saturating_add(Duration::from_millis(MAJORITY_TIMEOUT_MS));
/// How often a lease is renewed.
pub(super) const RENEWAL_INTERVAL: Duration = Duration::from_millis(200);
/// The time until an outcome is forwarded again, which doubles up to the maximum.
const MIN_RESEND_DELAY: Duration = Duration::from_millis(500);
const MAX_RESEND_DELAY: Duration = Duration::from_secs(8);
/// No further outcome is forwarded while the unconfirmed ones have this size.
const MAX_FORWARDED_BYTES: usize = 4 << 20;
/// An outcome that no leader has confirmed for this long is dropped.
const OUTCOME_TIMEOUT: Duration = Duration::from_secs(600);

/// A message between a former leader and the current one. It needs
/// [`ClusterVersion::SECOND`](curlew_types::ClusterVersion::SECOND).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum HandoverMessage {
    /// Lists the held attempts, and asks for a lease.
    Hold {
        /// The sender's monotonic time.
        sent_at: Duration,
        /// The attempts by origin, which is empty for those without a request.
        claims: BTreeMap<Arc<str>, Vec<ClaimId>>,
    },
    /// Answers `Hold`.
    Lease {
        /// Its `sent_at`.
        started_at: Duration,
    },
    /// Asks the leader to commit the outcome of a held attempt.
    Finish(FinishArguments),
    /// Answers `Finish` after that commit.
    Finished(ClaimId),
}

pub(super) struct HeldAttempt {
    pub action: TaskId,
    pub origin: Arc<str>,
    /// It is `None` while the request is in flight.
    pub outcome: Option<AttemptOutcome>,
}

/// The forwarding of one outcome.
struct Forwarding {
    started_at: Duration,
    resend_at: Duration,
    resend_delay: Duration,
    is_sent: bool,
}

#[derive(Default)]
pub(super) struct HeldAttempts {
    attempts: BTreeMap<ClaimId, (HeldAttempt, Option<Forwarding>)>,
    hold_at: Duration,
}

impl HeldAttempts {
    pub fn is_empty(&self) -> bool {
        self.attempts.is_empty()
    }

    pub fn add_attempts(&mut self, attempts: impl Iterator<Item = (ClaimId, HeldAttempt)>) {
        self.attempts.extend(attempts.map(|(claim, attempt)| (claim, (attempt, None))));
    }

    /// Stores `outcome`, or returns it if `claim` is not held.
    pub fn end_attempt(&mut self, claim: ClaimId, outcome: AttemptOutcome) -> Option<AttemptOutcome> {
        let Some((attempt, _)) = self.attempts.get_mut(&claim) else { return Some(outcome) };
        attempt.outcome = Some(outcome);
        None
    }

    pub fn remove_attempt(&mut self, claim: ClaimId) {
        self.attempts.remove(&claim);
    }

    /// Makes every message due, because another node leads.
    pub fn restart_forwarding(&mut self) {
        self.hold_at = Duration::ZERO;
        self.attempts.values_mut().for_each(|(_, forwarding)| *forwarding = None);
    }

    /// Returns the messages for the leader that are due.
    pub fn take_messages(&mut self, now: Duration) -> Vec<HandoverMessage> {
        self.attempts.retain(|_, (_, forwarding)| {
            forwarding.as_ref().is_none_or(|forwarding| now < forwarding.started_at + OUTCOME_TIMEOUT)
        });
        let mut messages = Vec::new();
        if now >= self.hold_at && !self.is_empty() {
            self.hold_at = now + RENEWAL_INTERVAL;
            let mut claims = BTreeMap::<_, Vec<_>>::new();
            for (claim, (attempt, _)) in &self.attempts {
                claims.entry(Arc::clone(&attempt.origin)).or_default().push(*claim);
            }
            messages.push(HandoverMessage::Hold { sent_at: now, claims });
        }
        let mut forwarded_bytes: usize = (self.attempts.values())
            .filter(|(_, forwarding)| forwarding.as_ref().is_some_and(|forwarding| forwarding.is_sent))
            .filter_map(|(attempt, _)| attempt.outcome.as_ref().map(AttemptOutcome::count_response_bytes))
            .sum();
        for (&claim, (attempt, forwarding)) in &mut self.attempts {
            let Some(outcome) = &attempt.outcome else { continue };
            let forwarding = forwarding.get_or_insert(Forwarding {
                started_at: now,
                resend_at: now,
                resend_delay: MIN_RESEND_DELAY,
                is_sent: false,
            });
            if now < forwarding.resend_at || (!forwarding.is_sent && forwarded_bytes >= MAX_FORWARDED_BYTES) {
                continue;
            }
            if !std::mem::replace(&mut forwarding.is_sent, true) {
                forwarded_bytes += outcome.count_response_bytes();
            }
            forwarding.resend_at = now + forwarding.resend_delay;
            forwarding.resend_delay = (2 * forwarding.resend_delay).min(MAX_RESEND_DELAY);
            let (action, outcome) = (attempt.action, outcome.clone());
            messages.push(HandoverMessage::Finish(FinishArguments { action, claim, outcome }));
        }
        messages
    }
}
