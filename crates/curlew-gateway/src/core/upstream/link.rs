//! One link to a node, and what its statuses and its probes say about that node.

use std::time::Duration;

use curlew_paths::Delay;
use curlew_protocol::link::{LinkStatus, NodeLoad, RequestId, Role};

use super::binding::Affiliation;
use super::meter::{PathMeter, PathRole};
use crate::LinkTarget;
use crate::core::output::{LinkId, Output, OutputQueue};

/// A status is out of date once its link has been silent for this long, and so has missed two more.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// A link that is silent for this long is closed, because its socket may be half-open.
const LINK_TIMEOUT: Duration = Duration::from_secs(2);
/// The same until its first message, which takes three round trips of up to 1 s.
const OPEN_TIMEOUT: Duration = Duration::from_millis(3_500);
/// How long a new link may take to deliver its first status, before its address counts as silent.
const FIRST_STATUS_TIMEOUT: Duration = Duration::from_secs(1);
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
    pub meter: PathMeter,
    /// The delay of events and queries on this path, as of the last round of probes.
    pub delay: Option<Delay>,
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
            meter: PathMeter::default(),
            delay: None,
        }
    }

    pub fn get_fresh_status(&self, now: Duration) -> Option<&LinkStatus> {
        self.status.as_deref().filter(|_| now < self.heard_at + SILENCE_TIMEOUT)
    }

    pub fn get_node_name(&self) -> Option<&str> {
        self.status.as_ref().map(|status| &*status.node.name)
    }

    pub fn get_load(&self) -> NodeLoad {
        self.status.as_ref().map(|status| status.load).unwrap_or_default()
    }

    /// Sends the probe of round `round_id`, unless the link has had it.
    pub fn send_probe(
        &mut self,
        now: Duration,
        round_id: RequestId,
        role: PathRole,
        outputs: &mut OutputQueue,
    ) {
        if let Some(probe) = self.meter.start_probe(now, round_id, role) {
            outputs.push(Output::Send { link: self.id, requests: vec![probe] });
        }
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

    pub fn is_ready(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.node.ready)
    }

    pub fn has_same_node(&self, other: &Self) -> bool {
        self.target == other.target || self.get_node_name() == other.get_node_name()
    }

    /// Returns whether the node's last status, however old, says that it does not serve.
    pub fn is_unavailable(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.unavailable.is_some())
    }

    pub fn is_leader(&self) -> bool {
        self.status.as_ref().is_some_and(|status| status.node.role == Role::Leader)
    }

    pub fn mark_foreign(&mut self) {
        (self.status, self.is_foreign) = (None, true);
    }

    pub fn record_status(&mut self, status: Box<LinkStatus>) {
        if self.is_unavailable() && status.unavailable.is_none() {
            (self.meter, self.delay) = (PathMeter::default(), None);
        }
        (self.status, self.is_foreign) = (Some(status), false);
    }
}
