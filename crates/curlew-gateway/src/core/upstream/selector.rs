//! Chooses the node for a shard's event stream and queries, by comparing the shard's paths with each other.
//!
//! A *round* probes all links at once. A path's *delay* is the probes' round trip, plus the age of the node's last
//! record, plus the wait of the node's queries and its loss delay. The stream leaves a path that is clearly slower than the best. Among
//! the paths within a margin of the best it prefers the embedding node, then the gateway's zone, then a follower,
//! and then the node with the fewest streams. See `journal/path-selection.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use curlew_paths::{Backoff, Delay, Penalty, is_clearly_slower, is_within_margin};
use curlew_protocol::link::{LinkResponse, RequestId, STATUS_INTERVAL_MS};
use curlew_types::{NodeName, Seq};

use super::changes::{Cause, Verdict};
use super::link::Link;
use super::meter::{PathMeter, PathRole};
use super::stall::{StallAction, StallDetector, StreamProgress};
use super::timeline::RecordTimeline;
use crate::LinkTarget;

const ROUND_INTERVAL: Duration = Duration::from_millis(STATUS_INTERVAL_MS);
/// How long rounds continue after the last traffic. An idle shard sends no probes.
const PROBING_DURATION: Duration = Duration::from_secs(2);
/// The rounds over which their lateness is averaged.
const TIMER_DELAY_ROUND_COUNT: u32 = 4;
/// A cause must persist for this many times the best path's delay, times the backoff factor, within these bounds.
const CONFIRMATION_DELAY_COUNT: u32 = 20;
const MIN_CONFIRMATION_PERIOD: Duration = Duration::from_millis(200);
const MAX_CONFIRMATION_PERIOD: Duration = Duration::from_secs(20);
/// The base duration of the penalty for a slow path, and for one that stopped, which is often a single pause.
const SLOW_PENALTY_DURATION: Duration = Duration::from_secs(10);
const STALL_PENALTY_DURATION: Duration = Duration::from_millis(500);
/// A node whose queries wait this long needs the others' capacity, so it balances even towards an avoided one.
const BUSY_QUERY_WAIT_US: u32 = 1_000;

/// The order of the paths within the margin. The least is preferred.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Preference {
    is_remote: bool,
    is_in_other_zone: bool,
    is_leader: bool,
}

#[derive(Default)]
pub(super) struct PathSelector {
    zone: Option<Arc<str>>,
    timeline: RecordTimeline,
    stall_detector: StallDetector,
    last_probe_id: RequestId,
    round_id: RequestId,
    next_round_at: Duration,
    /// Whether another round follows at `next_round_at`.
    is_probing: bool,
    probing_until: Duration,
    traffic_until: Duration,
    /// The mean lateness of the rounds. A shard that gets little CPU time has it, although its probes are fast.
    timer_delay: Duration,
    /// When the active link last completed a message, if its stream has started.
    last_message_at: Option<Duration>,
    /// A cause to move that is not yet confirmed, and since when it has held.
    pending_cause: Option<(Cause, Duration)>,
    /// Whether the active node has given this stream the turn to move to a node with fewer streams.
    has_balancing_turn: bool,
    backoff: Backoff,
    /// The nodes that the stream has recently left for a fault.
    penalties: BTreeMap<NodeName, Penalty>,
    /// Those of them that it has left for [`Cause::Slow`].
    avoided_names: BTreeSet<NodeName>,
}

impl PathSelector {
    pub fn new(zone: Option<Arc<str>>) -> Self {
        Self { zone, ..Self::default() }
    }

    /// Returns an id that no probe has had.
    pub fn allocate_probe_id(&mut self) -> RequestId {
        self.last_probe_id += 1;
        self.last_probe_id
    }

    /// Returns the id of the round whose probe every link should get, unless the shard is idle.
    pub fn get_round_id(&self) -> Option<RequestId> {
        (self.is_probing || self.is_stream_quiet()).then_some(self.round_id)
    }

    pub fn start_round(&mut self, now: Duration) {
        (self.round_id, self.next_round_at) = (self.allocate_probe_id(), now + ROUND_INTERVAL);
    }

    pub fn extend_probing(&mut self, now: Duration) {
        if !self.is_probing {
            self.next_round_at = self.next_round_at.max(now);
        }
        (self.is_probing, self.probing_until) = (true, now + PROBING_DURATION);
    }

    pub fn get_timer_delay(&self) -> Duration {
        self.timer_delay
    }

    fn record_traffic(&mut self, now: Duration) {
        self.extend_probing(now);
        self.traffic_until = self.probing_until;
    }

    /// Returns whether the shard has lately got replies, results or events for its clients.
    pub fn has_traffic(&self, now: Duration) -> bool {
        now < self.traffic_until
    }

    /// Returns whether the stream has been quiet for longer than usual.
    pub fn is_stream_quiet(&self) -> bool {
        self.stall_detector.is_comparing()
    }

    /// Returns when [`Self::check_paths`] is due.
    pub fn get_next_check_time(&self) -> Duration {
        let times = [
            self.is_probing.then_some(self.next_round_at),
            self.has_balancing_turn.then_some(Duration::ZERO),
        ];
        times.into_iter().flatten().fold(self.stall_detector.get_next_check_time(), Duration::min)
    }

    /// Takes the measurements from a `response` of any `link`.
    pub fn record_response(&mut self, now: Duration, link: &mut Link, response: &LinkResponse) {
        match response {
            LinkResponse::Events { events, frontier, .. } => {
                self.insert_record(now, link, frontier.seq);
                if !events.is_empty() {
                    self.record_traffic(now);
                }
            }
            &LinkResponse::Probed { id, applied_seq, .. } => {
                self.insert_record(now, link, applied_seq);
                let load = link.get_load();
                let delay_us = u64::from(load.query_wait_us) + u64::from(load.loss_delay_us);
                link.meter.record_answer(now, id, applied_seq, Duration::from_micros(delay_us));
            }
            LinkResponse::Reply { .. } | LinkResponse::Authorized { .. } | LinkResponse::Watch(_) => {
                self.record_traffic(now)
            }
            _ => {}
        }
    }

    /// Takes the measurements from the status that `link` has just recorded.
    pub fn record_status(&mut self, now: Duration, link: &Link, is_active: bool) {
        let Some(status) = &link.status else { return };
        self.insert_record(now, link, status.node.applied_seq);
        if is_active {
            self.has_balancing_turn = status.load.is_balancing_turn;
            self.record_liveness(now, status.node.applied_seq);
        }
    }

    /// Notes a `response` of the `active` link, in addition to [`Self::record_response`].
    pub fn record_stream_response(&mut self, now: Duration, active: &mut Link, response: &LinkResponse) {
        self.last_message_at = self.last_message_at.and(Some(now));
        match *response {
            LinkResponse::StreamStarted { .. } => {
                // The earlier probes waited behind the subscriptions, as they would on any path.
                (active.meter, self.last_message_at) = (PathMeter::default(), Some(now));
                if let Some(penalty) = active.get_node_name().and_then(|name| self.penalties.get_mut(name)) {
                    penalty.record_retry(now);
                }
                self.record_progress(now);
            }
            LinkResponse::Events { .. } => self.record_progress(now),
            LinkResponse::Probed { applied_seq, .. } => self.record_liveness(now, applied_seq),
            _ => {}
        }
    }

    fn insert_record(&mut self, now: Duration, link: &Link, applied_seq: Seq) {
        if let Some(status) = link.status.as_ref().filter(|_| link.is_leader() && !link.is_unavailable()) {
            self.timeline.insert_record(now, status.node.epoch, applied_seq);
        }
    }

    fn record_liveness(&mut self, now: Duration, applied_seq: Seq) {
        self.stall_detector.record_status(now, self.timeline.compute_age(now, applied_seq).is_zero());
    }

    /// Notes that the stream has advanced, if only by a part of a message.
    pub fn record_progress(&mut self, now: Duration) {
        self.stall_detector.record_progress(now);
    }

    /// Notes that the stream has left the `previous` link for `cause`.
    pub fn record_move(&mut self, now: Duration, previous: Option<&Link>, cause: Cause) {
        self.penalties.retain(|_, penalty| !penalty.has_decayed(now));
        self.avoided_names.retain(|name| self.penalties.contains_key(name));
        if let Some(Link { status: Some(status), delay, .. }) = previous
            && matches!(cause, Cause::Silent | Cause::Stalled | Cause::Slow)
        {
            let (delay, duration) = match cause {
                Cause::Slow => (delay.unwrap_or_default().high, SLOW_PENALTY_DURATION),
                _ => (self.stall_detector.get_gap(now), STALL_PENALTY_DURATION),
            };
            self.penalties.entry(status.node.name.clone()).or_default().record_delay(now, delay, duration);
            self.avoided_names.extend((cause == Cause::Slow).then(|| status.node.name.clone()));
            self.backoff.record_change(now);
        }
        (self.last_message_at, self.pending_cause, self.has_balancing_turn) = (None, None, false);
        self.stall_detector.reset(now);
    }

    /// Sets the `delay` of `links`, which lead to different nodes.
    pub fn update_delays(&self, now: Duration, links: &mut [&mut Link]) {
        // A leader applies first and gets few queries. If that counted, followers that are all busy would pass their
        // load to the busiest node.
        let followers = links.iter().filter(|link| link.is_serving(now) && !link.is_leader());
        let follower_delay =
            followers.clone().filter_map(|link| link.meter.estimate_node_delay(now, &self.timeline)).min();
        let min_leader_delay = follower_delay.filter(|_| followers.count() > 1);
        for link in links {
            let node_delay = link
                .meter
                .estimate_node_delay(now, &self.timeline)
                .max(min_leader_delay.filter(|_| link.is_leader()));
            let delays = link.meter.estimate_round_trip(now).zip(node_delay);
            link.delay = delays.map(|(round_trip, node_delay)| round_trip + node_delay);
        }
    }

    fn find_penalty(&self, now: Duration, link: &Link) -> Option<&Penalty> {
        self.penalties.get(link.get_node_name()?).filter(|penalty| penalty.is_on_probation(now))
    }

    /// Returns what the probes of the standby `link` tell its node.
    pub fn get_standby_role(&self, now: Duration, link: &Link) -> PathRole {
        let name = link.get_node_name().filter(|name| self.avoided_names.contains(*name));
        match name.and_then(|name| self.penalties.get(name)) {
            Some(penalty) if !penalty.has_decayed(now) => PathRole::Avoided,
            _ => PathRole::Other,
        }
    }

    /// Returns the delay that the standby `link` is expected to have under load, if it serves and is measured.
    fn predict_delay(&self, now: Duration, link: &Link) -> Option<Delay> {
        let delay = link.delay.filter(|_| link.is_serving(now))?;
        Some(self.find_penalty(now, link).map_or(delay, |penalty| penalty.adjust_delay(now, delay)))
    }

    fn get_preference(&self, link: &Link) -> Preference {
        let zone = link.status.as_ref().map(|status| &status.node.zone);
        Preference {
            is_remote: link.target != LinkTarget::Local,
            is_in_other_zone: self.zone.is_some() && zone.is_some_and(|zone| *zone != self.zone),
            is_leader: link.is_leader(),
        }
    }

    /// Returns whether `link` precedes `other`, provided that both are within the margin.
    pub fn prefers_link(&self, link: &Link, other: &Link) -> bool {
        self.get_preference(link) < self.get_preference(other)
    }

    /// Returns `standbys` with the best replacement of the active link first. Equal ones keep their order.
    pub fn rank_standbys<'a>(
        &self,
        now: Duration,
        standbys: impl Iterator<Item = &'a Link>,
    ) -> Vec<&'a Link> {
        let mut links = Vec::from_iter(standbys);
        let get_delay = |link: &Link| self.predict_delay(now, link).map(|delay| delay.high);
        let best_delay = links.iter().filter_map(|link| get_delay(link)).min().unwrap_or_default();
        links.sort_by_key(|link| {
            let excessive_delay = get_delay(link).filter(|&delay| !is_within_margin(delay, best_delay));
            let has_failed = self.find_penalty(now, link).is_some() || link.get_load().is_avoided;
            (excessive_delay, self.get_preference(link), has_failed)
        });
        links
    }

    /// Starts a round if one is due, and returns the link among `standbys` that should replace `active`, whose stream
    /// has reached `frontier_seq`. The caller has read all links up to `now`.
    pub fn check_paths<'a>(
        &mut self,
        now: Duration,
        active: &Link,
        frontier_seq: Seq,
        standbys: impl Iterator<Item = &'a Link>,
    ) -> Option<Verdict> {
        let standbys = self.rank_standbys(now, standbys);
        let progress = StreamProgress {
            has_started: self.last_message_at.is_some(),
            last_seq: frontier_seq,
            lag: self.timeline.compute_age(now, frontier_seq),
        };
        if self.is_probing && now >= self.next_round_at {
            let delay = (now - self.next_round_at).min(ROUND_INTERVAL);
            self.timer_delay =
                (self.timer_delay * (TIMER_DELAY_ROUND_COUNT - 1) + delay) / TIMER_DELAY_ROUND_COUNT;
        }
        self.is_probing = now < self.probing_until;
        match self.stall_detector.check_stream(now, active, progress, &standbys, self.backoff.get_factor(now))
        {
            Some(StallAction::MoveStream(verdict)) => return Some(verdict),
            Some(StallAction::StartRound) => self.start_round(now),
            None if self.is_probing && now >= self.next_round_at => self.start_round(now),
            None => {}
        }

        let (previous_cause, proposal) =
            (self.pending_cause.take(), self.propose_move(now, active, &standbys));
        self.has_balancing_turn = false;
        let (verdict, best_delay) = proposal?;
        if verdict.cause == Cause::Balance {
            return Some(verdict);
        }
        let since =
            previous_cause.filter(|&(cause, _)| cause == verdict.cause).map_or(now, |(_, since)| since);
        self.pending_cause = Some((verdict.cause, since));
        self.extend_probing(now);
        let period = (best_delay * CONFIRMATION_DELAY_COUNT).max(MIN_CONFIRMATION_PERIOD)
            * self.backoff.get_factor(now);
        // A move discards an incomplete message. One that is large for every path would otherwise never arrive.
        let has_completed_message = self.last_message_at > Some(since);
        (now >= since + period.min(MAX_CONFIRMATION_PERIOD) && has_completed_message).then_some(verdict)
    }

    /// Returns the move that the present delays justify, and the best path's delay. `standbys` are ranked.
    fn propose_move(&self, now: Duration, active: &Link, standbys: &[&Link]) -> Option<(Verdict, Duration)> {
        let active_delay = active.delay.filter(|_| self.last_message_at.is_some())?;
        let ready_links = standbys.iter().filter(|link| link.is_ready());
        let paths = ready_links.filter_map(|&link| Some((link, self.predict_delay(now, link)?)));
        let best = paths.clone().fold(active_delay, |best, (_, delay)| Delay {
            low: best.low.min(delay.low),
            high: best.high.min(delay.high),
        });
        let mut fast_paths = paths.filter(|(_, delay)| is_within_margin(delay.high, best.high));
        let create_proposal = |link: &Link, cause| (Verdict { link: link.id, cause }, best.low);
        if is_clearly_slower(active_delay.low, best.high) {
            return fast_paths.next().map(|(link, _)| create_proposal(link, Cause::Slow));
        }

        // The remaining moves gain no latency, so they do not justify a retry of a node that was recently at fault.
        let links = fast_paths
            .filter_map(|(link, delay)| is_within_margin(delay.low, best.low).then_some(link))
            .filter(|link| link.target == LinkTarget::Local || self.find_penalty(now, link).is_none());
        let preference = self.get_preference(active);
        if let Some(link) = links.clone().find(|link| self.prefers_link(link, active)) {
            return Some(create_proposal(link, Cause::Preferred));
        }
        let link = (links.filter(|link| self.has_balancing_turn && self.get_preference(link) == preference))
            .filter(|link| {
                !link.get_load().is_avoided || active.get_load().query_wait_us >= BUSY_QUERY_WAIT_US
            })
            .min_by_key(|link| link.get_load().stream_count)?;
        (link.get_load().stream_count < active.get_load().stream_count.saturating_sub(1))
            .then(|| create_proposal(link, Cause::Balance))
    }
}
