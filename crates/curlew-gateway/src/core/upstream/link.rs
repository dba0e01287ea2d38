//! One link to a node, and what its statuses say about that node.

use std::time::Duration;

use curlew_protocol::link::{LinkStatus, Role};
use curlew_types::Seq;

use super::binding::Affiliation;
use crate::LinkTarget;
use crate::core::output::{LinkId, OutputQueue};

/// A status is out of date once its link has been silent for this long, and so has missed two more.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// A link that is silent for this long is closed, because its socket may be half-open.
const LINK_TIMEOUT: Duration = Duration::from_secs(2);
/// The same until its first message, which takes three round trips of up to 1 s.
const OPEN_TIMEOUT: Duration = Duration::from_millis(3_500);
/// How long a new link may take to deliver its first status, before its address counts as silent.
const FIRST_STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// A node lags if it has not applied what most other members reported this long ago.
const LAG_TIMEOUT: Duration = Duration::from_millis(150);
/// The delay before a closed link is opened again.
pub(super) const RECONNECT_DELAY: Duration = Duration::from_millis(100);

pub(super) struct Link {
    pub id: LinkId,
    pub target: LinkTarget,
    pub opened_at: Duration,
    /// When the link last delivered a message, or else when it was opened.
    pub heard_at: Duration,
    /// The last status, unless the node is foreign.
    pub status: Option<Box<LinkStatus>>,
    /// The cluster in the last status.
    pub affiliation: Affiliation,
    /// Whether that cluster is not known to be the shard's. The link then carries nothing but statuses.
    pub is_foreign: bool,
    /// Since when the node has been ready without lagging.
    pub ready_since: Option<Duration>,
    /// A record that most other members have applied and this node has not, and when that was reported.
    unapplied: Option<(Seq, Duration)>,
    is_lagging: bool,
}

impl Link {
    pub fn open(now: Duration, target: &LinkTarget, outputs: &mut OutputQueue) -> Self {
        Self {
            id: outputs.open_link(target.clone()),
            target: target.clone(),
            opened_at: now,
            heard_at: now,
            status: None,
            affiliation: Affiliation::Pending,
            is_foreign: false,
            ready_since: None,
            unapplied: None,
            is_lagging: false,
        }
    }

    pub fn get_fresh_status(&self, now: Duration) -> Option<&LinkStatus> {
        self.status.as_deref().filter(|_| now < self.heard_at + SILENCE_TIMEOUT)
    }

    pub fn get_node_name(&self) -> Option<&str> {
        self.status.as_ref().map(|status| &*status.node.name)
    }

    /// Returns the record that the node lacks, if it lags.
    pub fn get_overdue_seq(&self) -> Option<Seq> {
        self.unapplied.filter(|_| self.is_lagging).map(|(seq, _)| seq)
    }

    pub fn expire_pending_affiliation(&mut self, now: Duration) {
        if self.affiliation == Affiliation::Pending && now >= self.opened_at + FIRST_STATUS_TIMEOUT {
            self.affiliation = Affiliation::Unknown;
        }
    }

    pub fn has_timed_out(&self, now: Duration) -> bool {
        now >= self.heard_at + if self.heard_at == self.opened_at { OPEN_TIMEOUT } else { LINK_TIMEOUT }
    }

    pub fn is_serving(&self, now: Duration) -> bool {
        self.get_fresh_status(now).is_some_and(|status| status.unavailable.is_none())
    }

    pub fn is_healthy(&self, now: Duration) -> bool {
        self.is_serving(now) && !self.is_lagging
    }

    /// Returns whether the node's last status, however old, says that it does not serve.
    pub fn is_unavailable(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.unavailable.is_some())
    }

    pub fn is_leader(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.node.role == Role::Leader)
    }

    pub fn mark_foreign(&mut self) {
        (self.status, self.ready_since, self.is_foreign) = (None, None, true);
    }

    pub fn record_status(&mut self, now: Duration, status: Box<LinkStatus>) {
        let node = &status.node;
        let other_members = node.members.iter().filter(|member| member.ready && member.name != node.name);
        let mut applied_seqs = Vec::from_iter(other_members.filter_map(|member| member.applied_seq));
        applied_seqs.sort_unstable();
        // Under load every follower trails the leader. A node that is as slow as the others does not lag.
        let median_seq = applied_seqs.get(applied_seqs.len().saturating_sub(1) / 2).copied();
        self.unapplied = (self.unapplied.filter(|&(seq, _)| seq > node.applied_seq))
            .or(median_seq.filter(|&seq| seq > node.applied_seq).map(|seq| (seq, now)));
        self.is_lagging = self.unapplied.is_some_and(|(_, reported_at)| now >= reported_at + LAG_TIMEOUT);
        let is_ready = node.ready && status.unavailable.is_none() && !self.is_lagging;
        self.ready_since = is_ready.then(|| self.ready_since.unwrap_or(now));
        (self.status, self.is_foreign) = (Some(status), false);
    }
}
