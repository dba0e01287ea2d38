//! Finds the leader for a shard's mutations.
//!
//! A shard that sends mutations keeps a link to every node, so it learns of a new leader from that node
//! itself. If it reaches no leader while its own node follows one, that node relays the link.

use std::time::Duration;

use curlew_protocol::link::{LinkRequest, LinkStatus, Role, UnavailableReason};
use curlew_types::Epoch;
use curlew_types::limits::MAJORITY_TIMEOUT_MS;

use super::output::{LinkId, Output, OutputQueue};
use super::upstream::{LINK_TIMEOUT, RECONNECT_DELAY, SILENCE_TIMEOUT};
use crate::LinkTarget;

/// How long after its last mutation a shard keeps its links to the followers.
const STANDBY_DURATION: Duration = Duration::from_secs(60);
/// How long a shard tries to reach the leader that its node follows before it asks that node to relay.
const RELAY_DELAY: Duration = Duration::from_millis(150);
/// How long a relayed link may take to reach the leader.
const RELAY_TIMEOUT: Duration = Duration::from_secs(1);
/// How long links to all nodes may take to open, before their silence shows that the shard is cut off.
const CONNECT_GRACE: Duration = Duration::from_millis(400);

struct Slot {
    target: LinkTarget,
    is_relayed: bool,
    link: Option<Link>,
    reconnect_at: Duration,
}

struct Link {
    id: LinkId,
    opened_at: Duration,
    /// When the link last delivered a message, or else when it was opened.
    heard_at: Duration,
    status: Option<Box<LinkStatus>>,
}

impl Link {
    fn get_fresh_status(&self, now: Duration) -> Option<&LinkStatus> {
        self.status.as_deref().filter(|_| now < self.heard_at + SILENCE_TIMEOUT)
    }
}

/// What the shard's choice of a node for its queries and events tells about the cluster.
pub(super) struct ClusterView<'a> {
    pub targets: Vec<&'a LinkTarget>,
    /// The node that serves the shard, and its status.
    pub serving_node: Option<(&'a LinkTarget, &'a LinkStatus)>,
    /// The epoch of the shard's event stream.
    pub epoch: Option<Epoch>,
}

#[derive(Default)]
pub(super) struct LeaderLinks {
    slots: Vec<Slot>,
    leader: Option<LinkId>,
    standby_until: Duration,
    /// Since when the shard has kept links to all nodes, if it does.
    linked_to_all_since: Option<Duration>,
    majority_heard_at: Option<Duration>,
    /// Since when the serving node has followed a leader that the shard does not reach directly.
    unreachable_since: Option<Duration>,
}

impl LeaderLinks {
    pub fn get_leader_id(&self) -> Option<LinkId> {
        self.leader
    }

    /// Returns whether the shard hears a leader, or a majority of the voters, which can elect one.
    ///
    /// A leader that is cut off takes up to `MAJORITY_TIMEOUT_MS` to step down. So the shard's own node does not
    /// count as one for that long after the other nodes fell silent.
    pub fn check_contact(&mut self, now: Duration) -> bool {
        if self.linked_to_all_since.is_none_or(|since| now < since + CONNECT_GRACE) {
            return true;
        }
        let statuses = self.slots.iter().filter_map(|slot| slot.link.as_ref()?.get_fresh_status(now));
        let has_majority = |status: &LinkStatus| {
            let voters = status.node.members.iter().filter(|member| member.voter);
            let heard =
                voters.clone().filter(|voter| statuses.clone().any(|other| other.node.name == voter.name));
            heard.count() * 2 > voters.count()
        };
        if statuses.clone().any(has_majority) {
            self.majority_heard_at = Some(now);
            return true;
        }
        let step_down_time = Duration::from_millis(MAJORITY_TIMEOUT_MS);
        let doubts_own_node = self.majority_heard_at.is_some_and(|time| now < time + step_down_time);
        let is_leader = |slot: &&Slot| slot.link.as_ref().is_some_and(|link| self.leader == Some(link.id));
        let leader_slot = self.slots.iter().find(is_leader);
        leader_slot
            .is_some_and(|slot| slot.is_relayed || slot.target != LinkTarget::Local || !doubts_own_node)
    }

    pub fn record_mutation(&mut self, now: Duration) {
        self.standby_until = now + STANDBY_DURATION;
    }

    fn find_link(&mut self, id: LinkId) -> Option<&mut Link> {
        self.slots.iter_mut().filter_map(|slot| slot.link.as_mut()).find(|link| link.id == id)
    }

    /// Notes that link `id` has delivered a message, and returns whether it is one of these links.
    pub fn record_activity(&mut self, now: Duration, id: LinkId) -> bool {
        self.find_link(id).map(|link| link.heard_at = now).is_some()
    }

    pub fn handle_status(&mut self, id: LinkId, status: Box<LinkStatus>) {
        if let Some(link) = self.find_link(id) {
            link.status = Some(status);
        }
    }

    /// Closes link `id`, if it is one of these links.
    pub fn close_link(&mut self, now: Duration, id: LinkId, outputs: &mut OutputQueue) {
        for slot in &mut self.slots {
            if slot.link.take_if(|link| link.id == id).is_some() {
                slot.reconnect_at = now + RECONNECT_DELAY;
                outputs.close_link(id);
            }
        }
    }

    /// Chooses the leader's link, and opens and closes the others.
    pub fn update_links(&mut self, now: Duration, view: &ClusterView<'_>, outputs: &mut OutputQueue) {
        let leader_slot = self.find_leader(now, view);
        let is_direct = leader_slot.is_some_and(|slot| !slot.is_relayed);
        self.leader = leader_slot.and_then(|slot| Some(slot.link.as_ref()?.id));
        let relay = view.serving_node.filter(|(_, status)| !is_direct && status.node.leader.is_some());
        self.unreachable_since = relay.map(|_| self.unreachable_since.unwrap_or(now));
        let is_relay_due = self.unreachable_since.is_some_and(|since| now >= since + RELAY_DELAY);
        let relay_target = relay.filter(|_| is_relay_due).map(|(target, _)| (target, true));
        self.update_slots(
            now,
            view.targets.iter().map(|&target| (target, false)).chain(relay_target),
            outputs,
        );

        let needs_all = !is_direct || now < self.standby_until;
        self.linked_to_all_since = needs_all.then(|| self.linked_to_all_since.unwrap_or(now));
        for slot in &mut self.slots {
            if let Some(link) = &slot.link {
                let is_unused = !needs_all && self.leader != Some(link.id);
                // A relay reaches the node that led when it was opened, if any did.
                let is_misdirected =
                    slot.is_relayed && self.leader != Some(link.id) && now >= link.opened_at + RELAY_TIMEOUT;
                if is_unused || is_misdirected || now >= link.heard_at + LINK_TIMEOUT {
                    outputs.close_link(link.id);
                    (slot.link, slot.reconnect_at) = (None, now + RECONNECT_DELAY);
                }
            } else if needs_all && now >= slot.reconnect_at {
                let id = outputs.open_link(slot.target.clone());
                if slot.is_relayed {
                    outputs.push(Output::Send { link: id, requests: vec![LinkRequest::RelayToLeader] });
                }
                slot.link = Some(Link { id, opened_at: now, heard_at: now, status: None });
            }
        }
    }

    /// Makes the slots equal to `expected`, which says of each target whether it is to relay.
    fn update_slots<'a>(
        &mut self,
        now: Duration,
        expected: impl Iterator<Item = (&'a LinkTarget, bool)> + Clone,
        outputs: &mut OutputQueue,
    ) {
        let is_same = |slot: &Slot, key: (&LinkTarget, bool)| (&slot.target, slot.is_relayed) == key;
        self.slots.retain(|slot| {
            let is_kept = expected.clone().any(|key| is_same(slot, key));
            if let Some(link) = slot.link.as_ref().filter(|_| !is_kept) {
                self.leader.take_if(|id| *id == link.id);
                outputs.close_link(link.id);
            }
            is_kept
        });
        for (target, is_relayed) in expected {
            if !self.slots.iter().any(|slot| is_same(slot, (target, is_relayed))) {
                self.slots.push(Slot { target: target.clone(), is_relayed, link: None, reconnect_at: now });
            }
        }
    }

    /// Returns the slot of the node that leads in the highest term for which any node knows a leader.
    fn find_leader(&self, now: Duration, view: &ClusterView<'_>) -> Option<&Slot> {
        let is_current =
            |status: &&LinkStatus| Some(status.node.epoch) == view.epoch && status.node.leader.is_some();
        let statuses = self
            .slots
            .iter()
            .filter_map(|slot| Some((slot, slot.link.as_ref()?.get_fresh_status(now).filter(is_current)?)));
        let serving_status = view.serving_node.map(|(_, status)| status).filter(is_current);
        let term = statuses
            .clone()
            .map(|(_, status)| status)
            .chain(serving_status)
            .map(|status| status.node.term)
            .max()?;
        let leaders = statuses.filter(|(_, status)| {
            (status.node.role, status.node.term) == (Role::Leader, term)
                && status.unavailable != Some(UnavailableReason::NoMajority)
        });
        // Two addresses may reach one node. Changing between them would resend every pending mutation.
        let rank_slot =
            |slot: &&Slot| (slot.is_relayed, slot.link.as_ref().map(|link| link.id) != self.leader);
        leaders.map(|(slot, _)| slot).min_by_key(rank_slot)
    }
}
