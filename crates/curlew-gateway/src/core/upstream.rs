//! Chooses the node that serves a shard, and decides when the shard must refuse its clients.
//!
//! One link is *active*: it carries the queries and the event stream. While it is unhealthy, the shard
//! opens a link to every other candidate, reads their statuses, and activates a healthy one. An embedded
//! gateway returns to its own node once that is ready. A standalone one moves when its node advises it to.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::{LinkRequest, LinkStatus, UnavailableReason};
use curlew_types::{Epoch, NodeName, Seq};
use rand::Rng;
use rand::seq::SliceRandom;
use rand_chacha::ChaCha8Rng;

use super::leader::ClusterView;
use super::output::{DisconnectReason, LinkId, Output, OutputQueue};
use crate::{LinkTarget, Topology};

/// A link that is silent for this long is unhealthy: it has missed two statuses.
pub(super) const SILENCE_TIMEOUT: Duration = Duration::from_millis(250);
/// A link that is silent for this long is closed, because its socket may be half-open.
pub(super) const LINK_TIMEOUT: Duration = Duration::from_secs(2);
/// A node lags if it has not applied what another member reported this long ago.
const LAG_TIMEOUT: Duration = Duration::from_millis(150);
/// The delay before a closed link is opened again.
pub(super) const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// How long a candidate that is still connecting keeps its precedence over later ones.
const PREFERENCE_TIMEOUT: Duration = Duration::from_millis(50);
/// How long a shard's first candidate must stay ready before the shard returns to it.
const RETURN_DELAY: Duration = Duration::from_millis(500);
/// How long a shard tries to follow the advice to move.
const ADVICE_LIFETIME: Duration = Duration::from_millis(500);
/// How long clients wait for a switch while a node states why it does not serve. Nodes notice a lost
/// majority after 1 s, and listeners must be told within 2 s.
const STATED_OUTAGE_GRACE: Duration = Duration::from_millis(600);
/// How long clients wait for a switch while no node answers.
const SILENT_OUTAGE_GRACE: Duration = Duration::from_millis(1500);

struct Candidate {
    target: LinkTarget,
    /// Whether it comes from the configuration rather than from a node's member list.
    is_configured: bool,
    /// The name in its last status. A configured address need not be the one in the member list.
    name: Option<NodeName>,
    link: Option<Link>,
    reconnect_at: Duration,
}

struct Link {
    id: LinkId,
    /// When the link last delivered a message, or else when it was opened.
    heard_at: Duration,
    status: Option<Box<LinkStatus>>,
    /// A record that another member has applied and this node has not, and when that was reported.
    unapplied: Option<(Seq, Duration)>,
    is_lagging: bool,
    ready_since: Option<Duration>,
}

impl Link {
    fn get_fresh_status(&self, now: Duration) -> Option<&LinkStatus> {
        self.status.as_deref().filter(|_| now < self.heard_at + SILENCE_TIMEOUT)
    }

    fn is_serving(&self, now: Duration) -> bool {
        self.get_fresh_status(now).is_some_and(|status| status.unavailable.is_none())
    }

    fn is_healthy(&self, now: Duration) -> bool {
        self.is_serving(now) && !self.is_lagging
    }

    fn record_status(&mut self, now: Duration, status: Box<LinkStatus>) {
        let node = &status.node;
        let ready_members = node.members.iter().filter(|member| member.ready);
        let newest_seq = ready_members.filter_map(|member| member.applied_seq).max();
        self.unapplied = (self.unapplied.filter(|&(seq, _)| seq > node.applied_seq))
            .or(newest_seq.filter(|&seq| seq > node.applied_seq).map(|seq| (seq, now)));
        self.is_lagging = self.unapplied.is_some_and(|(_, reported_at)| now >= reported_at + LAG_TIMEOUT);
        let is_ready = node.ready && status.unavailable.is_none() && !self.is_lagging;
        self.ready_since = is_ready.then(|| self.ready_since.unwrap_or(now));
        self.status = Some(status);
    }
}

/// A shard's links to nodes.
pub(super) struct Upstream {
    /// In order of preference. Remote ones are shuffled, so that shards spread over the nodes.
    candidates: Vec<Candidate>,
    active: Option<LinkId>,
    /// The member to which the active node has advised a move, and when that advice expires.
    advice: Option<(NodeName, Duration)>,
    /// Requests for the active link, sent as one batch.
    outgoing: Vec<LinkRequest>,
    /// The latest status of the embedding node, or of a standalone gateway's node, and its time.
    reported_status: Option<(Box<LinkStatus>, Duration)>,
    /// The active node's latest cluster time, and when it arrived.
    cluster_time: (u64, Duration),
    /// When a node last said that it serves.
    served_at: Duration,
    /// When a node last said that it is in touch with a majority.
    in_majority_at: Duration,
}

impl Upstream {
    pub fn new(now: Duration, topology: &Topology, rng: &mut ChaCha8Rng) -> Self {
        let mut targets = match topology {
            Topology::Embedded => vec![LinkTarget::Local],
            Topology::Standalone(addresses) => addresses.iter().cloned().map(LinkTarget::Remote).collect(),
        };
        targets.shuffle(rng);
        let create_candidate =
            |target| Candidate { target, is_configured: true, name: None, link: None, reconnect_at: now };
        Self {
            candidates: targets.into_iter().map(create_candidate).collect(),
            active: None,
            advice: None,
            outgoing: Vec::new(),
            reported_status: None,
            cluster_time: (0, now),
            served_at: now,
            in_majority_at: now,
        }
    }

    pub fn get_active_id(&self) -> Option<LinkId> {
        self.active
    }

    pub fn get_active_status(&self) -> Option<&LinkStatus> {
        self.get_active_link()?.status.as_deref()
    }

    pub fn is_embedded(&self) -> bool {
        self.candidates.first().is_some_and(|candidate| candidate.target == LinkTarget::Local)
    }

    /// Returns the status that `/v1/status` is based on, and whether it is recent.
    pub fn get_reported_status(&self, now: Duration) -> Option<(&LinkStatus, bool)> {
        let (status, received_at) = self.reported_status.as_ref()?;
        Some((status, now < *received_at + SILENT_OUTAGE_GRACE))
    }

    pub fn get_cluster_time_ms(&self, now: Duration) -> u64 {
        let (time_ms, received_at) = self.cluster_time;
        time_ms + now.saturating_sub(received_at).as_millis() as u64
    }

    /// Returns the cluster time that a node last reported. Unlike an estimate, it does not advance in a pause.
    pub fn get_reported_time_ms(&self) -> u64 {
        self.cluster_time.0
    }

    pub fn describe_cluster(&self, now: Duration, epoch: Option<Epoch>) -> ClusterView<'_> {
        let serving_node = self.candidates.iter().find_map(|candidate| {
            let link = candidate
                .link
                .as_ref()
                .filter(|link| self.active == Some(link.id) && link.is_serving(now))?;
            Some((&candidate.target, link.status.as_deref()?))
        });
        ClusterView {
            targets: self.candidates.iter().map(|candidate| &candidate.target).collect(),
            serving_node,
            epoch,
        }
    }

    /// Returns the node for an admin request: the embedding one, or else the best one that answers.
    pub fn get_admin_target(&self, now: Duration) -> Option<LinkTarget> {
        let rank_candidate = |candidate: &&Candidate| match &candidate.link {
            _ if candidate.target == LinkTarget::Local => 0,
            Some(link) if link.is_serving(now) => 1,
            Some(link) if link.get_fresh_status(now).is_some() => 2,
            _ => 3,
        };
        self.candidates.iter().min_by_key(rank_candidate).map(|candidate| candidate.target.clone())
    }

    pub fn is_serving(&self, now: Duration) -> bool {
        self.get_active_link().is_some_and(|link| link.is_serving(now))
    }

    pub fn is_healthy(&self, now: Duration) -> bool {
        self.get_active_link().is_some_and(|link| link.is_healthy(now))
    }

    /// Returns why calls, joins and new connections are refused instead of held for a switch.
    pub fn get_call_refusal(&self, now: Duration) -> Option<DisconnectReason> {
        self.get_refusal(now, self.served_at)
    }

    /// Returns why listeners must be told to go elsewhere.
    pub fn get_listener_refusal(&self, now: Duration) -> Option<DisconnectReason> {
        self.get_refusal(now, self.in_majority_at)
    }

    fn get_refusal(&self, now: Duration, outage_start: Duration) -> Option<DisconnectReason> {
        if now < outage_start + STATED_OUTAGE_GRACE {
            return None;
        }
        let stated_reason = self.iterate_links().find_map(|link| link.get_fresh_status(now)?.unavailable);
        let has_timed_out = now >= outage_start + SILENT_OUTAGE_GRACE;
        stated_reason.map(DisconnectReason::from).or(has_timed_out.then_some(DisconnectReason::Unreachable))
    }

    /// Discounts a period in which this process did not run, which says nothing about the nodes.
    pub fn discount_pause(&mut self, now: Duration, pause: Duration) {
        self.served_at = (self.served_at + pause).min(now);
        self.in_majority_at = (self.in_majority_at + pause).min(now);
    }

    /// Queues `request` on the active link. Without one it is dropped: activation resends the state.
    pub fn send(&mut self, request: LinkRequest) {
        if self.active.is_some() {
            self.outgoing.push(request);
        }
    }

    pub fn take_outgoing(&mut self) -> Option<Output> {
        let link = self.active.filter(|_| !self.outgoing.is_empty())?;
        Some(Output::Send { link, requests: std::mem::take(&mut self.outgoing) })
    }

    /// Notes that link `id` has delivered a message, and returns whether it is a candidate's.
    pub fn record_activity(&mut self, now: Duration, id: LinkId) -> bool {
        let link = self.find_candidate(id).and_then(|candidate| candidate.link.as_mut());
        link.map(|link| link.heard_at = now).is_some()
    }

    pub fn handle_status(
        &mut self,
        now: Duration,
        id: LinkId,
        status: Box<LinkStatus>,
        rng: &mut ChaCha8Rng,
        outputs: &mut OutputQueue,
    ) {
        let Some(is_local) = self.find_candidate(id).map(|candidate| candidate.target == LinkTarget::Local)
        else {
            return;
        };
        let is_active = self.active == Some(id);
        if status.unavailable.is_none() {
            self.served_at = now;
        }
        if matches!(status.unavailable, None | Some(UnavailableReason::CatchingUp)) {
            self.in_majority_at = now;
        }
        // A node that does not serve may have no estimate, and then reports its own clock.
        if status.unavailable.is_none() && (is_active || !self.is_serving(now)) {
            self.cluster_time = (status.time_ms, now);
        }
        if is_local || (!self.is_embedded() && (is_active || !self.is_serving(now))) {
            self.reported_status = Some((status.clone(), now));
        }
        if is_active || (is_local && self.active.is_none()) {
            self.update_members(now, &status, rng, outputs);
        }
        if let Some(Candidate { link: Some(link), name, .. }) = self.find_candidate(id) {
            *name = Some(status.node.name.clone());
            link.record_status(now, status);
        }
    }

    /// Makes the candidates that are not configured equal to the members in `status`.
    fn update_members(
        &mut self,
        now: Duration,
        status: &LinkStatus,
        rng: &mut ChaCha8Rng,
        outputs: &mut OutputQueue,
    ) {
        let local_status = self.reported_status.as_ref().filter(|_| self.is_embedded());
        let local_name = local_status.map(|(status, _)| &status.node.name);
        let members = status.node.members.iter().filter(|member| Some(&member.name) != local_name);
        let mut targets: Vec<_> =
            members.map(|member| LinkTarget::Remote(Arc::from(&*member.peer_address))).collect();
        if targets.is_empty() {
            return;
        }
        self.candidates.retain(|candidate| {
            let link_id = candidate.link.as_ref().map(|link| link.id);
            let is_active = link_id.is_some() && link_id == self.active;
            let is_kept = candidate.is_configured || is_active || targets.contains(&candidate.target);
            if let Some(link) = link_id.filter(|_| !is_kept) {
                outputs.close_link(link);
            }
            is_kept
        });
        targets.retain(|target| self.candidates.iter().all(|candidate| candidate.target != *target));
        let configured_count = self.candidates.iter().filter(|candidate| candidate.is_configured).count();
        for target in targets {
            let index = rng.random_range(configured_count..=self.candidates.len());
            self.candidates.insert(
                index,
                Candidate { target, is_configured: false, name: None, link: None, reconnect_at: now },
            );
        }
    }

    /// Closes link `id`, if it is a candidate's.
    pub fn close_link(&mut self, now: Duration, id: LinkId, outputs: &mut OutputQueue) {
        let Some(candidate) = self.find_candidate(id) else { return };
        candidate.link = None;
        candidate.reconnect_at = now + RECONNECT_DELAY;
        outputs.close_link(id);
        if self.active == Some(id) {
            self.active = None;
            self.outgoing.clear();
        }
    }

    /// Activates a better link if there is one, and opens and closes the others.
    pub fn update_links(&mut self, now: Duration, outputs: &mut OutputQueue) {
        if let Some(replacement) = self.choose_replacement(now) {
            // A link streams only once, so the previous one is of no further use.
            if let Some(previous) = self.active {
                self.close_link(now, previous, outputs);
            }
            (self.active, self.advice) = (Some(replacement), None);
        }
        let (is_healthy, home_index) = (self.is_healthy(now), self.find_home_index(now));
        for index in 0..self.candidates.len() {
            let candidate = &mut self.candidates[index];
            let is_needed = !is_healthy || Some(index) == home_index;
            match &candidate.link {
                Some(link) => {
                    let is_unused = !is_needed && self.active != Some(link.id);
                    if is_unused || now >= link.heard_at + LINK_TIMEOUT {
                        let id = link.id;
                        self.close_link(now, id, outputs);
                    }
                }
                None if is_needed && now >= candidate.reconnect_at => {
                    candidate.link = Some(Link {
                        id: outputs.open_link(candidate.target.clone()),
                        heard_at: now,
                        status: None,
                        unapplied: None,
                        is_lagging: false,
                        ready_since: None,
                    });
                }
                None => {}
            }
        }
    }

    /// Follows the active node's advice to move to the member `name`.
    pub fn handle_advice(&mut self, now: Duration, name: NodeName) {
        self.advice = Some((name, now + ADVICE_LIFETIME));
    }

    /// Returns the candidate that the shard moves to although its node is healthy: the embedding or the advised one.
    fn find_home_index(&self, now: Duration) -> Option<usize> {
        if self.is_embedded() {
            return Some(0);
        }
        let (name, _) = self.advice.as_ref().filter(|(_, expires_at)| now < *expires_at)?;
        let member = self.get_active_status()?.node.members.iter().find(|member| member.name == *name)?;
        self.candidates.iter().position(|candidate| match &candidate.name {
            Some(candidate_name) => candidate_name == name,
            None => {
                matches!(&candidate.target, LinkTarget::Remote(address) if **address == member.peer_address)
            }
        })
    }

    fn choose_replacement(&self, now: Duration) -> Option<LinkId> {
        let serving_link = self.get_active_link().filter(|link| link.is_serving(now));
        if serving_link.is_some_and(|link| !link.is_lagging) {
            let first_link = self.candidates[self.find_home_index(now)?].link.as_ref()?;
            let is_stable = first_link
                .ready_since
                .is_some_and(|since| !self.is_embedded() || now >= since + RETURN_DELAY);
            let is_better = is_stable && first_link.is_healthy(now) && self.active != Some(first_link.id);
            return is_better.then_some(first_link.id);
        }
        // A node that serves late is only replaced by one that has what it lacks.
        let required_seq = serving_link.and_then(|link| link.unapplied).map(|(seq, _)| seq);
        let mut other_links = self.iterate_links().filter(|link| self.active != Some(link.id));
        let preferred_link = other_links.find(|link| match &link.status {
            Some(status) => link.is_healthy(now) && Some(status.node.applied_seq) >= required_seq,
            None => now < link.heard_at + PREFERENCE_TIMEOUT,
        });
        match preferred_link {
            Some(link) => link.status.is_some().then_some(link.id),
            None if serving_link.is_some() => None,
            None => self.iterate_links().find(|link| link.is_serving(now)).map(|link| link.id),
        }
    }

    fn iterate_links(&self) -> impl Iterator<Item = &Link> {
        self.candidates.iter().filter_map(|candidate| candidate.link.as_ref())
    }

    fn get_active_link(&self) -> Option<&Link> {
        self.iterate_links().find(|link| self.active == Some(link.id))
    }

    fn find_candidate(&mut self, id: LinkId) -> Option<&mut Candidate> {
        self.candidates.iter_mut().find(|candidate| candidate.link.as_ref().is_some_and(|link| link.id == id))
    }
}
