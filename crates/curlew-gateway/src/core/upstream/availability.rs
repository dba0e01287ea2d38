//! Decides when a shard stops holding its clients for a switch of nodes, and refuses them.

use std::time::Duration;

use curlew_protocol::link::{LinkStatus, STATUS_INTERVAL_MS, UnavailableReason};

use crate::core::output::DisconnectReason;

/// How long clients wait for a switch while a node states why it does not serve. Nodes notice a lost
/// majority after 1 s, and listeners must be told within 2 s.
const STATED_OUTAGE_GRACE: Duration = Duration::from_millis(600);
/// How long clients wait for a switch while no node answers.
pub(super) const SILENT_OUTAGE_GRACE: Duration = Duration::from_millis(1500);
/// A pause extends that for listeners only to this, because they must be told within 2 s.
const MAX_SILENT_OUTAGE: Duration = Duration::from_millis(1900);
/// How long a node that runs takes to be heard after a pause: three intervals between its statuses.
const PAUSE_RECOVERY_TIME: Duration = Duration::from_millis(3 * STATUS_INTERVAL_MS);
/// A status that is older than this on arrival has waited in a queue, as during a pause.
const MAX_STATUS_AGE: Duration = Duration::from_millis(250);

pub(super) struct Availability {
    /// When a node last said that it serves.
    served_at: Duration,
    /// When a node last said that it is in touch with a majority.
    in_majority_at: Duration,
    /// When listeners are told that no node answers, even after a pause. A pause that leaves no time to hear the
    /// nodes before it removes it: the links may have timed out, and the notice would only disconnect everybody.
    notice_deadline: Option<Duration>,
    /// The cluster time and the arrival time of the last status that had not waited, by which later ones are dated.
    time_reference: Option<(u64, Duration)>,
}

/// Why clients are refused, if they are.
pub(in crate::core) struct Refusals {
    /// For calls, joins and new connections.
    pub calls: Option<DisconnectReason>,
    /// For listeners, which must be told to go elsewhere.
    pub listeners: Option<DisconnectReason>,
}

impl Availability {
    pub fn new(now: Duration) -> Self {
        Self { served_at: now, in_majority_at: now, notice_deadline: None, time_reference: None }
    }

    pub fn record_status(&mut self, now: Duration, status: &LinkStatus) {
        let (unavailable, mut sent_at) = (status.unavailable, now);
        if unavailable.is_none() {
            self.served_at = now;
            sent_at = self.estimate_send_time(now, status.time_ms);
        }
        if matches!(unavailable, None | Some(UnavailableReason::CatchingUp)) {
            self.in_majority_at = now;
            self.notice_deadline = self.notice_deadline.max(Some(sent_at + MAX_SILENT_OUTAGE));
        }
    }

    /// Returns when the status with the cluster time `time_ms` was sent. One that waited in its socket during a pause
    /// does not show that its node still runs. The result leaves [`PAUSE_RECOVERY_TIME`] before the notice.
    fn estimate_send_time(&mut self, now: Duration, time_ms: u64) -> Duration {
        if let Some((reference_ms, arrived_at)) = self.time_reference
            && now + PAUSE_RECOVERY_TIME <= arrived_at + MAX_SILENT_OUTAGE
            && let sent_at =
                arrived_at.saturating_add(Duration::from_millis(time_ms.saturating_sub(reference_ms)))
            && now.saturating_sub(sent_at) > MAX_STATUS_AGE
        {
            return sent_at;
        }
        self.time_reference = Some((time_ms, now));
        now
    }

    /// Discounts a period in which this process did not run, which says nothing about the nodes.
    pub fn discount_pause(&mut self, now: Duration, pause: Duration) {
        self.served_at = (self.served_at + pause).min(now);
        self.in_majority_at = (self.in_majority_at + pause).min(now);
        self.notice_deadline.take_if(|deadline| now + PAUSE_RECOVERY_TIME > *deadline);
    }

    /// `stated_reason` is why some node has lately said that it does not serve.
    pub fn get_refusals(&self, now: Duration, stated_reason: Option<UnavailableReason>) -> Refusals {
        let get_refusal = |outage_start: Duration| {
            let stated_reason = stated_reason.filter(|_| now >= outage_start + STATED_OUTAGE_GRACE);
            let has_timed_out = now >= outage_start + SILENT_OUTAGE_GRACE;
            stated_reason
                .map(DisconnectReason::from)
                .or(has_timed_out.then_some(DisconnectReason::Unreachable))
        };
        let is_notice_due =
            stated_reason.is_none() && self.notice_deadline.is_some_and(|deadline| now >= deadline);
        let notice = is_notice_due.then_some(DisconnectReason::Unreachable);
        Refusals {
            calls: get_refusal(self.served_at).or(notice),
            listeners: get_refusal(self.in_majority_at).or(notice),
        }
    }
}
