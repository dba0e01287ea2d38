//! Chooses the link for a shard's mutations.
//!
//! A shard that sends mutations keeps a standby link to every node, so it learns of a new leader from that node
//! itself. If it reaches no leader while its own node follows one, that node relays a link. The shard also uses a
//! relay that the [`RelayPolicy`] finds clearly faster than the direct link.

use std::time::Duration;

use curlew_protocol::link::{LinkRequest, LinkStatus, Role, UnavailableReason};
use curlew_types::{Epoch, NodeName};

use super::link::{Link, RECONNECT_DELAY};
use super::relay_policy::RelayPolicy;
use crate::core::output::{LinkId, Output, OutputQueue};

/// How long a shard tries to reach the leader that its node follows before it asks that node to relay.
const RELAY_DELAY: Duration = Duration::from_millis(150);
/// How long a relayed link may take to reach the leader.
const RELAY_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct LeaderRoute {
    leader: Option<LinkId>,
    pub relay: Option<Link>,
    /// When to open a relay, while the serving node follows a leader that the shard reaches slowly or not at all.
    relay_due_at: Option<Duration>,
    relay_policy: RelayPolicy,
    logged_term: u64,
}

impl LeaderRoute {
    pub fn get_leader_id(&self) -> Option<LinkId> {
        self.leader
    }

    /// Returns whether the direct link is being compared with a relay.
    pub fn is_comparing(&self) -> bool {
        self.relay_policy.needs_relay()
    }

    /// Closes link `id`, if it is the relay.
    pub fn close_link(&mut self, now: Duration, id: LinkId, outputs: &mut OutputQueue) {
        self.leader.take_if(|leader| *leader == id);
        if self.relay.take_if(|relay| relay.id == id).is_some() {
            self.relay_due_at = self.relay_due_at.map(|_| now + RECONNECT_DELAY);
            outputs.close_link(id);
        }
    }

    /// Chooses among the `standbys` and the relay, and opens or closes the relay. `serving_link` and `epoch` are
    /// those of the shard's event stream. Returns the leader's name if a faster relay has just replaced its link.
    pub fn update_route<'a>(
        &mut self,
        now: Duration,
        standbys: impl Iterator<Item = &'a Link> + Clone,
        serving_link: Option<&Link>,
        epoch: Option<Epoch>,
        outputs: &mut OutputQueue,
    ) -> Option<NodeName> {
        let serving_status = serving_link.and_then(|link| link.status.as_deref());
        let term = (standbys.clone().filter_map(|link| link.get_fresh_status(now)))
            .chain(self.relay.as_ref().and_then(|relay| relay.get_fresh_status(now)))
            .chain(serving_status)
            .filter(|status| Some(status.node.epoch) == epoch && status.node.leader.is_some())
            .map(|status| status.node.term)
            .max();
        let is_current_leader = |status: &LinkStatus| {
            (status.node.role, Some(status.node.term), Some(status.node.epoch)) == (Role::Leader, term, epoch)
                && status.unavailable != Some(UnavailableReason::NoMajority)
        };
        let reaches_leader = |link: &&Link| link.get_fresh_status(now).is_some_and(is_current_leader);
        // Two addresses may reach one node. Changing between them would resend every pending mutation.
        let direct_link = standbys.filter(reaches_leader).min_by_key(|link| Some(link.id) != self.leader);
        let relay = self.relay.as_ref().filter(reaches_leader);
        let is_relay_connected = relay.is_some();
        let was_relay_faster = self.relay_policy.is_relay_faster();
        self.relay_policy.compare_links(now, direct_link, relay, serving_link);
        let faster_relay = relay.filter(|_| self.relay_policy.is_relay_faster());
        let bypassed_leader = faster_relay
            .filter(|_| !was_relay_faster)
            .and_then(|relay| Some(relay.status.as_ref()?.node.name.clone()));
        let link = faster_relay.or(direct_link).or(relay);
        self.leader = link.map(|link| link.id);
        if let Some((link, term)) = link.zip(term)
            && ![0, term].contains(&std::mem::replace(&mut self.logged_term, term))
        {
            tracing::info!(node = link.get_node_name(), term, "sending mutations to a new leader");
        }

        let follows_leader = serving_status.is_some_and(|status| status.node.leader.is_some());
        let needs_relay = follows_leader && (direct_link.is_none() || self.is_comparing());
        let relay_target = serving_link.filter(|_| needs_relay).map(|link| &link.target);
        let delay = if self.is_comparing() { Duration::ZERO } else { RELAY_DELAY };
        self.relay_due_at = relay_target.map(|_| self.relay_due_at.unwrap_or(now + delay));
        if let Some(relay) = &self.relay {
            // A relay reaches the node that led when it was opened, if any did.
            let is_misdirected = !is_relay_connected && now >= relay.opened_at + RELAY_TIMEOUT;
            let is_unused = relay_target != Some(&relay.target) && !self.relay_policy.is_relay_faster();
            if is_unused || is_misdirected || relay.has_timed_out(now) {
                self.close_link(now, relay.id, outputs);
            }
        } else if let Some(target) = relay_target.filter(|_| self.relay_due_at <= Some(now)) {
            let relay = self.relay.insert(Link::open(now, target, outputs));
            outputs.push(Output::Send { link: relay.id, requests: vec![LinkRequest::RelayToLeader] });
        }
        bypassed_leader
    }
}
