//! A shard's links to the nodes, and the choice of a node for its event stream, its queries and its mutations.
//!
//! One link is *active*: it carries the event stream. The others are *standby* links, and the stream moves to one
//! of them when its link closes, its node does not serve, or the [`PathSelector`] finds a better path.

mod availability;
mod binding;
mod changes;
mod epochs;
mod freshness;
mod health;
mod leader;
mod link;
mod meter;
mod relay_policy;
mod selector;
mod stall;
mod standby;
mod timeline;

use std::time::Duration;

use curlew_paths::is_clearly_slower;
use curlew_protocol::link::{
    HealthVerdict, LinkRequest, LinkResponse, LinkStatus, MemberStatus, Role, UnavailableReason,
};
use curlew_types::limits::MAJORITY_TIMEOUT_MS;
use curlew_types::{Cursor, Epoch, Lineage, Position, Seq};
use rand_chacha::ChaCha8Rng;

use self::availability::{Availability, Refusals, SILENT_OUTAGE_GRACE};
use self::binding::{Affiliation, ClusterBinding};
pub(crate) use self::changes::PathStatistics;
use self::changes::{Cause, RELAYED_LABEL, Verdict};
use self::epochs::FollowedEpoch;
pub use self::epochs::{EpochStore, SharedEpoch};
use self::freshness::StreamFreshness;
use self::health::HealthMonitor;
use self::leader::LeaderRoute;
use self::link::Link;
use self::meter::PathRole;
use self::selector::PathSelector;
use self::standby::StandbyLinks;
use super::calls::Routes;
use super::output::{LinkId, Output, OutputQueue};
use crate::{GatewayConfig, LinkTarget, Topology};

/// How long after its last mutation or comparison of nodes a shard keeps its links to all of them.
const STANDBY_DURATION: Duration = Duration::from_secs(60);
/// How long a candidate that is still connecting keeps its precedence over later ones.
const PREFERENCE_TIMEOUT: Duration = Duration::from_millis(50);
/// How long links to all nodes may take to open, before their silence shows that the shard is cut off.
const CONNECT_GRACE: Duration = Duration::from_millis(400);

/// A shard's links to nodes.
pub(super) struct Upstream {
    is_embedded: bool,
    binding: ClusterBinding,
    followed_epoch: FollowedEpoch,
    active: Option<Link>,
    /// Requests for the active link, sent as one batch.
    outgoing: Vec<LinkRequest>,
    standbys: StandbyLinks,
    standby_until: Duration,
    /// Since when the shard has kept links to all nodes, if it does.
    linked_to_all_since: Option<Duration>,
    majority_heard_at: Option<Duration>,
    leader_route: LeaderRoute,
    selector: PathSelector,
    health: HealthMonitor,
    statistics: PathStatistics,
    freshness: StreamFreshness,
    availability: Availability,
    /// The node whose active link closed last. Its standby link is probably about to close too.
    failed_target: Option<LinkTarget>,
    /// Since when the active node has stated that it does not serve. The cause may have hit other nodes too, so
    /// only one that has been heard since can replace it.
    unavailable_since: Option<Duration>,
    /// The latest status of the embedding node, or of a standalone gateway's node, and its time.
    reported_status: Option<(Box<LinkStatus>, Duration)>,
    /// The active node's latest cluster time, and when it arrived.
    cluster_time: (u64, Duration),
}

/// Returns whether the node of `status` may be removed or sealed, so that its data may be of any age or history.
pub(crate) fn is_excluded_node(status: &LinkStatus) -> bool {
    status.unavailable == Some(UnavailableReason::ShuttingDown) || status.node.role == Role::Sealed
}

impl Upstream {
    pub fn new(now: Duration, config: &GatewayConfig, rng: &mut ChaCha8Rng) -> Self {
        let topology = &config.topology;
        Self {
            is_embedded: *topology == Topology::Embedded,
            binding: ClusterBinding::default(),
            followed_epoch: FollowedEpoch::new(config.shared_epoch.clone()),
            active: None,
            outgoing: Vec::new(),
            standbys: StandbyLinks::new(now, topology, rng),
            standby_until: now,
            linked_to_all_since: None,
            majority_heard_at: None,
            leader_route: LeaderRoute::default(),
            selector: PathSelector::new(config.zone.clone()),
            health: HealthMonitor::default(),
            statistics: PathStatistics::default(),
            freshness: StreamFreshness::default(),
            availability: Availability::new(now),
            failed_target: None,
            unavailable_since: None,
            reported_status: None,
            cluster_time: (0, now),
        }
    }

    pub fn get_active_id(&self) -> Option<LinkId> {
        self.active.as_ref().map(|link| link.id)
    }

    pub fn get_active_status(&self) -> Option<&LinkStatus> {
        self.active.as_ref()?.status.as_deref()
    }

    pub fn get_leader_id(&self) -> Option<LinkId> {
        self.leader_route.get_leader_id()
    }

    /// Returns the newest epoch that the shard has followed.
    pub fn get_lineage(&self) -> Option<&Lineage> {
        self.followed_epoch.get_lineage()
    }

    pub fn get_health(&self) -> &HealthMonitor {
        &self.health
    }

    pub fn handle_health_verdict(&mut self, now: Duration, verdict: HealthVerdict) {
        self.health.handle_verdict(now, verdict);
    }

    pub fn set_client_delay(&mut self, delay: Duration) {
        self.health.set_client_delay(delay);
    }

    pub fn is_embedded(&self) -> bool {
        self.is_embedded
    }

    pub fn is_serving(&self, now: Duration) -> bool {
        self.active.as_ref().is_some_and(|link| link.is_serving(now))
    }

    /// Returns whether the stream has what its node had applied a moment ago.
    pub fn is_stream_current(&self, now: Duration) -> bool {
        self.is_serving(now) && !self.freshness.is_late(now)
    }

    /// Returns the position through which every listener should have been sent its events.
    pub fn get_overdue_position(&self, now: Duration) -> Option<Position> {
        self.freshness.get_overdue_position(now)
    }

    /// Starts a measurement for [`Self::is_stream_current`], unless one is recent.
    pub fn probe_stream(&mut self, now: Duration) {
        if let Some(id) = self.freshness.start_probe(now, || self.selector.allocate_probe_id()) {
            self.send(LinkRequest::Probe {
                id,
                padding: String::new(),
                has_clients: false,
                is_avoiding: false,
            });
        }
    }

    /// Returns the measurements and the changes since the last call.
    pub fn take_statistics(&mut self) -> PathStatistics {
        std::mem::take(&mut self.statistics)
    }

    /// Returns whether the shard hears a leader, or a majority of the voters, which can elect one.
    ///
    /// A leader that is cut off takes up to `MAJORITY_TIMEOUT_MS` to step down. So the shard's own node does not
    /// count as one for that long after the other nodes fell silent.
    pub fn check_contact(&mut self, now: Duration) -> bool {
        if self.linked_to_all_since.is_none_or(|since| now < since + CONNECT_GRACE) {
            return true;
        }
        let links = self.standbys.iterate_links().chain(&self.leader_route.relay);
        let statuses = links.clone().filter_map(|link| link.get_fresh_status(now));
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
        let is_own_node = |link: &Link| {
            link.target == LinkTarget::Local
                && self.leader_route.relay.as_ref().is_none_or(|relay| relay.id != link.id)
        };
        links
            .clone()
            .any(|link| self.get_leader_id() == Some(link.id) && !(doubts_own_node && is_own_node(link)))
    }

    /// Returns the status that `/v1/status` is based on, and whether it is recent.
    pub fn get_reported_status(&self, now: Duration) -> Option<(&LinkStatus, bool)> {
        let (status, received_at) = self.reported_status.as_ref()?;
        Some((status, now < *received_at + SILENT_OUTAGE_GRACE))
    }

    /// Returns whether a node that serves has reported the cluster time.
    pub fn has_cluster_time(&self) -> bool {
        self.cluster_time.0 > 0
    }

    pub fn get_cluster_time_ms(&self, now: Duration) -> u64 {
        let (time_ms, received_at) = self.cluster_time;
        time_ms + now.saturating_sub(received_at).as_millis() as u64
    }

    /// Returns the cluster time that a node last reported. Unlike an estimate, it does not advance in a pause.
    pub fn get_reported_time_ms(&self) -> u64 {
        self.cluster_time.0
    }

    /// Returns the links for calls. There is none for queries unless the shard `is_forwarding`.
    pub fn get_routes(&self, now: Duration, is_forwarding: bool) -> Routes {
        let active = self.active.as_ref().filter(|_| is_forwarding);
        let is_slow = |link: &Link| {
            let delays = link.delay.zip(active.and_then(|active| active.delay));
            delays.is_some_and(|(delay, active_delay)| is_clearly_slower(delay.low, active_delay.high))
        };
        let followers = self.iterate_alternatives().filter(|link| link.is_serving(now) && !link.is_leader());
        // A new leader has a backlog, and queries need not wait until the stream has left it.
        let follower = (active.filter(|link| link.is_leader() && !self.is_embedded)).and_then(|leader| {
            followers.clone().find(|link| !is_slow(link) && self.selector.prefers_link(link, leader))
        });
        let hedges = followers.filter(|link| follower.is_none_or(|follower| follower.id != link.id));
        Routes {
            reader: follower.or(active).map(|link| link.id),
            hedge: active.and_then(|_| hedges.min_by_key(|link| is_slow(link))).map(|link| link.id),
            leader: self.get_leader_id(),
        }
    }

    /// Returns the node for an admin request: the embedding one, or else the best one that answers.
    pub fn get_admin_target(&self, now: Duration) -> Option<LinkTarget> {
        let links = || self.iterate_links().filter(|_| !self.is_embedded);
        let link = (links().find(|link| link.is_serving(now))).or_else(|| {
            let answers = links().filter_map(|link| Some((link, link.get_fresh_status(now)?)));
            answers.min_by_key(|(_, status)| is_excluded_node(status)).map(|(link, _)| link)
        });
        link.map(|link| &link.target).or(self.standbys.iterate_targets().next()).cloned()
    }

    /// Returns whether the node of `status` is of the shard's cluster, or of none.
    pub fn accepts_node(&self, status: &LinkStatus) -> bool {
        self.binding.accepts(status, self.standbys.iterate_answers(self.active.as_ref()))
    }

    /// Returns why the node of `status` must not be used, if it lacks an epoch that the gateway has served.
    pub fn explain_epoch_refusal(&self, status: &LinkStatus) -> Option<String> {
        self.followed_epoch.explain_refusal(status)
    }

    /// Returns why no node serves a standalone gateway.
    pub fn explain_outage(&self) -> &'static str {
        match (self.standbys.has_foreign_link(), self.binding.get_cluster_id()) {
            (false, _) => "waiting for a node that serves",
            (true, None) => {
                "waiting until most addresses in --nodes are known to be of one cluster; remove outdated ones, \
                 and write the others as the nodes' --peers does"
            }
            (true, Some(_)) => "waiting for a node that serves; the nodes of another cluster are ignored",
        }
    }

    /// Returns why clients are refused instead of held for a switch.
    pub fn get_refusals(&self, now: Duration) -> Refusals {
        let stated_reason = self.iterate_links().find_map(|link| link.get_fresh_status(now)?.unavailable);
        self.availability.get_refusals(now, stated_reason)
    }

    /// Discounts a period in which this process did not run.
    pub fn discount_pause(&mut self, now: Duration, pause: Duration) {
        self.availability.discount_pause(now, pause);
        self.freshness.record_pause(now, pause);
    }

    /// See [`StreamFreshness::follows_pause`].
    pub fn follows_pause(&self, now: Duration, tick_delay: Duration) -> bool {
        self.freshness.follows_pause(now, tick_delay)
    }

    /// Keeps the links to all nodes open for a while.
    pub fn extend_standby(&mut self, now: Duration) {
        self.standby_until = now + STANDBY_DURATION;
    }

    /// Queues `request` on the active link. Without one it is dropped: activation resends the state.
    pub fn send(&mut self, request: LinkRequest) {
        if self.active.is_some() {
            self.outgoing.push(request);
        }
    }

    pub fn take_outgoing(&mut self) -> Option<Output> {
        let link = self.get_active_id().filter(|_| !self.outgoing.is_empty())?;
        Some(Output::Send { link, requests: std::mem::take(&mut self.outgoing) })
    }

    /// Notes that link `id` has delivered `response`, and returns whether it is one of these links.
    pub fn record_response(&mut self, now: Duration, id: LinkId, response: &LinkResponse) -> bool {
        let is_active = self.get_active_id() == Some(id);
        match *response {
            _ if !is_active => {}
            LinkResponse::StreamStarted { frontier } => {
                self.freshness.record_stream_start(now, frontier.position)
            }
            LinkResponse::Events { frontier, .. } => self.freshness.record_frontier(now, frontier),
            LinkResponse::Probed { id, applied_seq, .. } => {
                self.freshness.record_answer(now, id, applied_seq)
            }
            _ => {}
        }
        let link = self.active.iter_mut().chain(&mut self.leader_route.relay).find(|link| link.id == id);
        let Some(link) = link.or_else(|| self.standbys.find_link(id)) else { return false };
        link.heard_at = now;
        self.selector.record_response(now, link, response);
        if is_active {
            self.selector.record_stream_response(now, link, response);
        }
        true
    }

    /// Notes that link `id` has delivered a part of a large message, behind which a probe's answer would wait.
    pub fn record_partial_response(&mut self, now: Duration, id: LinkId) {
        if let Some(link) = self.find_link(id) {
            link.heard_at = now;
        }
        if self.get_active_id() == Some(id) {
            self.selector.record_progress(now);
        }
    }

    pub fn handle_status(
        &mut self,
        now: Duration,
        id: LinkId,
        mut status: Box<LinkStatus>,
        rng: &mut ChaCha8Rng,
        outputs: &mut OutputQueue,
    ) {
        if let Some(relay) = self.leader_route.relay.as_mut().filter(|relay| relay.id == id) {
            return match status.cluster_id == self.binding.get_cluster_id() {
                true => relay.record_status(status),
                false => relay.mark_foreign(),
            };
        }
        let Some(link) = self.find_link(id) else { return };
        link.affiliation = status.cluster_id.map_or(Affiliation::Unknown, Affiliation::Cluster);
        let is_local = link.target == LinkTarget::Local;
        if !is_local && !self.accepts_node(&status) {
            return self.ignore_node(now, id, &status.node.name, outputs);
        }
        if let Some(previous_epoch) = self.followed_epoch.review_status(&mut status) {
            self.leave_epoch(now, previous_epoch, Some(id), outputs);
        }
        let is_active = self.get_active_id() == Some(id);
        let is_authoritative = is_active || !self.is_serving(now);
        self.availability.record_status(now, &status);
        // A node that does not serve may have no estimate, and then reports its own clock.
        if status.unavailable.is_none() && is_authoritative {
            self.cluster_time = (status.time_ms, now);
        }
        if is_local || (!self.is_embedded && is_authoritative) {
            self.reported_status = Some((status.clone(), now));
        }
        let local_status = self.reported_status.as_ref().filter(|_| self.is_embedded);
        let local_name = local_status.map(|(status, _)| status.node.name.clone());
        let members = &status.node.members;
        let is_remote = |member: &MemberStatus| Some(&member.name) != local_name.as_ref();
        let is_new_cluster = status.cluster_id != self.binding.get_cluster_id();
        if let Some(cluster_id) = status.cluster_id
            && (is_active || (is_new_cluster && (is_local || status.unavailable.is_none())))
        {
            let get_target = |member: &MemberStatus| match is_remote(member) {
                true => LinkTarget::Remote(member.peer_address.as_str().into()),
                false => LinkTarget::Local,
            };
            self.leave_other_cluster(now, cluster_id, outputs);
            self.binding.bind(cluster_id, members.iter().map(get_target));
        }
        // A node that is no member lists those of whichever cluster it has heard of, unless that one removed it.
        let is_member = members.iter().any(|member| member.name == status.node.name);
        let is_removed = is_local && status.unavailable == Some(UnavailableReason::ShuttingDown);
        // A shard without a stream cannot wait for the active link's list: that node may be removed before it sends one.
        let is_current = is_authoritative && status.unavailable.is_none();
        if (is_member || is_removed) && (is_active || is_current || (is_local && self.active.is_none())) {
            self.standbys.update_members(
                now,
                members.iter().filter(|member| is_remote(member)),
                rng,
                outputs,
            );
        }
        let link = self.active.as_mut().filter(|link| link.id == id);
        if let Some(link) = link.or_else(|| self.standbys.find_link(id)) {
            if link.status.is_none() {
                self.statistics.add_node(&status.node.name);
            }
            link.record_status(status);
            self.selector.record_status(now, link, is_active);
        }
    }

    /// Closes the links to the shard's cluster, unless that is `cluster_id`.
    fn leave_other_cluster(&mut self, now: Duration, cluster_id: u64, outputs: &mut OutputQueue) {
        let Some(previous_id) = self.binding.get_cluster_id().filter(|id| *id != cluster_id) else { return };
        tracing::warn!(
            "following another cluster, which has the gateway's own node or every member's address"
        );
        let links = self.iterate_links().filter(|link| link.affiliation == Affiliation::Cluster(previous_id));
        for id in Vec::from_iter(links.chain(&self.leader_route.relay).map(|link| link.id)) {
            self.close_link(now, id, outputs);
        }
    }

    /// Leaves an epoch whose successor another shard has met, and returns whether it has.
    pub fn follow_other_shards(&mut self, now: Duration, outputs: &mut OutputQueue) -> bool {
        let Some(previous_epoch) = self.followed_epoch.follow_other_shards() else { return false };
        self.leave_epoch(now, previous_epoch, None, outputs);
        true
    }

    /// Closes the links whose nodes last served `epoch`, except `kept_id`, which has just reported its successor.
    fn leave_epoch(
        &mut self,
        now: Duration,
        epoch: Epoch,
        kept_id: Option<LinkId>,
        outputs: &mut OutputQueue,
    ) {
        let is_serving = |status: &LinkStatus| status.unavailable.is_none() && status.lineage.epoch == epoch;
        let links = (self.iterate_links().chain(&self.leader_route.relay))
            .filter(|link| Some(link.id) != kept_id && link.status.as_deref().is_some_and(is_serving));
        for id in Vec::from_iter(links.map(|link| link.id)) {
            self.close_link(now, id, outputs);
        }
    }

    /// Stops using link `id`, whose node `name` is not known to be of the shard's cluster.
    fn ignore_node(&mut self, now: Duration, id: LinkId, name: &str, outputs: &mut OutputQueue) {
        let is_bound = self.binding.get_cluster_id().is_some();
        let Some(link) = self.find_link(id) else { return };
        if is_bound && !link.is_foreign {
            tracing::warn!(node = name, address = ?link.target, "ignoring a node of another cluster");
        }
        link.mark_foreign();
        if self.get_active_id() == Some(id) {
            self.close_link(now, id, outputs);
        }
    }

    /// Closes link `id`, if it is one of these links.
    pub fn close_link(&mut self, now: Duration, id: LinkId, outputs: &mut OutputQueue) {
        self.standbys.close_link(now, id, outputs);
        self.leader_route.close_link(now, id, outputs);
        if let Some(link) = self.active.take_if(|link| link.id == id) {
            let silence_ms = now.saturating_sub(link.heard_at).as_millis() as u64;
            tracing::warn!(
                node = link.get_node_name(),
                silence_ms,
                "lost the link to the node that streams events"
            );
            if let Some(status) = &link.status {
                self.statistics.count_change(&status.node.name, Cause::Closed.get_label());
            }
            outputs.close_link(id);
            self.outgoing.clear();
            self.failed_target = Some(link.target);
        }
    }

    /// Returns when [`Self::check_paths`] is due.
    pub fn get_next_check_time(&self) -> Option<Duration> {
        let has_choice = self.active.is_some() && self.standbys.iterate_targets().nth(1).is_some();
        has_choice.then(|| self.selector.get_next_check_time())
    }

    /// Compares the active path, whose stream has reached `frontier`, with the others, and activates a better one.
    pub fn check_paths(&mut self, now: Duration, frontier: Option<Cursor>, outputs: &mut OutputQueue) {
        let Some(active) = &mut self.active else { return };
        let mut links =
            Vec::from_iter(self.standbys.iterate_links_mut().filter(|link| !link.has_same_node(active)));
        links.push(active);
        self.selector.update_delays(now, &mut links);
        let probed_links =
            links.iter().filter(|link| self.selector.get_round_id().is_some() && !link.is_unavailable());
        self.health.measure_links(
            now,
            probed_links.clone().map(|link| &**link),
            self.selector.get_timer_delay(),
        );
        for link in probed_links {
            if let Some((status, delay)) = link.status.as_ref().zip(link.delay) {
                self.statistics.delays.insert(status.node.name.clone(), Some(delay.high));
            }
        }

        let frontier_seq = frontier.map_or(Seq(0), |frontier| frontier.position.seq);
        let standbys = iterate_other_nodes(&self.standbys, Some(active));
        let verdict = self.selector.check_paths(now, active, frontier_seq, standbys);
        // No path can be clearly faster than the embedding node while that has almost no delay.
        let is_optimal = active.target == LinkTarget::Local
            && !self.selector.is_stream_quiet()
            && !self.health.has_slow_path()
            && active.delay.is_none_or(|delay| !is_clearly_slower(delay.high, Duration::ZERO));
        if !is_optimal && self.selector.get_round_id().is_some() {
            self.extend_standby(now);
            self.standbys.update_links(now, |_| true, outputs);
        }
        match verdict {
            Some(verdict) => self.activate_link(now, verdict, outputs),
            None => self.send_probes(now, !is_optimal, outputs),
        }
    }

    /// Sends the current round's probe on the links that carry data, and with `includes_standbys` on those to all
    /// other nodes.
    fn send_probes(&mut self, now: Duration, includes_standbys: bool, outputs: &mut OutputQueue) {
        let Some((active, round_id)) = self.active.as_mut().zip(self.selector.get_round_id()) else { return };
        let role = if self.selector.has_traffic(now) { PathRole::ServesClients } else { PathRole::Other };
        active.send_probe(now, round_id, role, outputs);
        let is_urgent = self.selector.is_stream_quiet() || active.is_unavailable();
        let standbys = self
            .standbys
            .iterate_links_mut()
            .filter(|link| link.is_leader() || (includes_standbys && !link.has_same_node(active)));
        let standbys = standbys.filter(|link| is_urgent || (link.status.is_some() && !link.is_unavailable()));
        // A relay takes no request before the leader's first status.
        for link in standbys.chain(self.leader_route.relay.as_mut().filter(|relay| relay.is_leader())) {
            link.send_probe(now, round_id, self.selector.get_standby_role(now, link), outputs);
        }
    }

    /// Activates a better link if there is one, chooses the leader's, and opens and closes the others.
    pub fn update_links(&mut self, now: Duration, frontier: Option<Cursor>, outputs: &mut OutputQueue) {
        if let Some(link) = self.active.as_ref().filter(|link| link.has_timed_out(now)) {
            self.close_link(now, link.id, outputs);
        }
        let is_unavailable = self.active.as_ref().is_some_and(Link::is_unavailable);
        if is_unavailable && self.unavailable_since.is_none() {
            self.selector.extend_probing(now);
            self.selector.start_round(now);
            self.standbys.update_links(now, |_| true, outputs);
            self.send_probes(now, true, outputs);
        }
        self.unavailable_since = is_unavailable.then(|| self.unavailable_since.unwrap_or(now));
        if self.needs_measurement(now) {
            self.selector.extend_probing(now);
        }
        if let Some(verdict) = self.choose_replacement(now) {
            self.activate_link(now, verdict, outputs);
        }
        let serving_link = self.active.as_ref().filter(|link| link.is_serving(now));
        let epoch = frontier.map(|frontier| frontier.epoch);
        let standbys = self.standbys.iterate_links();
        if let Some(leader) = self.leader_route.update_route(now, standbys, serving_link, epoch, outputs) {
            self.statistics.count_change(&leader, RELAYED_LABEL);
        }

        let leader_link = self.standbys.iterate_links().find(|link| self.get_leader_id() == Some(link.id));
        let (leader_target, home_target) =
            (leader_link.map(|link| link.target.clone()), self.get_home_target());
        let needs_all = leader_target.is_none() || !self.is_serving(now) || now < self.standby_until;
        self.linked_to_all_since = needs_all.then(|| self.linked_to_all_since.unwrap_or(now));
        let is_needed = |target: &LinkTarget| {
            needs_all || [&leader_target, &home_target].iter().any(|needed| needed.as_ref() == Some(target))
        };
        self.standbys.update_links(now, is_needed, outputs);
    }

    /// Returns whether a decision awaits probes, even if the shard has no traffic.
    fn needs_measurement(&self, now: Duration) -> bool {
        let is_awaited = |link: &Link| match self.is_embedded {
            true => self.get_home_target().as_ref() == Some(&link.target),
            false => link.delay.is_none(),
        };
        let mut links = self.active.iter().chain(self.iterate_alternatives());
        self.leader_route.is_comparing()
            || self.health.is_withdrawn(now)
            || links.any(|link| link.is_serving(now) && is_awaited(link))
    }

    fn activate_link(&mut self, now: Duration, Verdict { link, cause }: Verdict, outputs: &mut OutputQueue) {
        let link = self.standbys.take_link(link).expect("a replacement is a standby link");
        let previous = self.active.as_ref();
        if previous.is_some() || self.failed_target.is_some() {
            let get_delay_ms = |link: &Link| link.delay.map(|delay| delay.high.as_millis() as u64);
            tracing::info!(
                from = previous.and_then(Link::get_node_name),
                to = link.get_node_name(),
                cause = cause.get_label(),
                from_delay_ms = previous.and_then(get_delay_ms),
                to_delay_ms = get_delay_ms(&link),
                silence_ms = previous.map(|link| now.saturating_sub(link.heard_at).as_millis() as u64),
                "moving the event stream"
            );
        }
        if let Some(status) = previous.and_then(|link| link.status.as_ref()) {
            self.statistics.count_change(&status.node.name, cause.get_label());
        }
        self.selector.record_move(now, previous, cause);
        // A link streams only once, so the previous one is of no further use.
        if let Some(previous) = self.active.replace(link) {
            outputs.close_link(previous.id);
        }
        (self.failed_target, self.unavailable_since) = (None, None);
        self.outgoing.clear();
    }

    /// Returns the embedding node, if there is one and the stream is elsewhere.
    fn get_home_target(&self) -> Option<LinkTarget> {
        let is_remote = self.active.as_ref().is_none_or(|link| link.target != LinkTarget::Local);
        (self.is_embedded && is_remote).then_some(LinkTarget::Local)
    }

    /// Returns the best standby link that serves, if the active link has closed or its node does not serve.
    fn choose_replacement(&self, now: Duration) -> Option<Verdict> {
        let (cause, asked_at) = match self.active {
            Some(_) => (Cause::Unavailable, self.unavailable_since?),
            None => (Cause::Closed, Duration::ZERO),
        };
        let mut links = self.selector.rank_standbys(now, self.iterate_alternatives());
        links.sort_by_key(|link| self.failed_target.as_ref() == Some(&link.target));
        let has_answered = |link: &Link| link.status.is_some() && link.heard_at >= asked_at;
        let link = links.into_iter().find(|link| match has_answered(link) {
            true => link.is_serving(now),
            false => now < link.opened_at.max(asked_at) + PREFERENCE_TIMEOUT,
        })?;
        has_answered(link).then_some(Verdict { link: link.id, cause })
    }

    fn iterate_links(&self) -> impl Iterator<Item = &Link> {
        self.active.iter().chain(self.standbys.iterate_links())
    }

    fn iterate_alternatives(&self) -> impl Iterator<Item = &Link> + Clone {
        iterate_other_nodes(&self.standbys, self.active.as_ref())
    }

    fn find_link(&mut self, id: LinkId) -> Option<&mut Link> {
        let link = self.active.iter_mut().chain(&mut self.leader_route.relay).find(|link| link.id == id);
        link.or_else(|| self.standbys.find_link(id))
    }
}

/// Returns the links of `standbys` that do not lead to the node of `active`.
fn iterate_other_nodes<'a>(
    standbys: &'a StandbyLinks,
    active: Option<&'a Link>,
) -> impl Iterator<Item = &'a Link> + Clone {
    standbys.iterate_links().filter(move |link| active.is_none_or(|active| !link.has_same_node(active)))
}
