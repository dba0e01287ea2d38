//! Advises clients to move to another gateway: in a drain, while the shard is slow or cut off from the cluster, and to
//! even out the gateways' connections.
//!
//! A client follows `move` by closing its connection once it has another, and otherwise answers `stay`.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use curlew_protocol::frame::ServerFrame;
use curlew_protocol::link::{GatewayLoad, LinkRequest, LoadSummary};
use rand::Rng;
use rand::seq::IteratorRandom;
use rand_chacha::ChaCha8Rng;
use slotmap::SlotMap;

use super::balance::{Balancer, REPORT_INTERVAL, compute_target_limit};
use super::connection::Connection;
use super::output::{ConnectionId, DisconnectReason, Output};
use super::upstream::Upstream;
use crate::GatewayConfig;

/// The connections per second that a draining gateway sends away, unless `max_drain_spread` needs more.
const DRAIN_RATE: f64 = 2_000.0;
/// How long a draining shard still serves a client that it has advised.
pub(crate) const MOVE_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a shard must be out of touch, after its links have fallen silent, before its clients should leave.
/// An election among the other nodes has ended by then.
const ISOLATION_DELAY: Duration = Duration::from_millis(100);
/// How long links take to work again after the process was paused. Their silence meanwhile shows no isolation.
const PAUSE_RECOVERY_TIME: Duration = Duration::from_secs(1);
/// The idle connections per second that an isolated gateway sends away. Those of a higher rate would queue at
/// the other gateways, ahead of the clients that wait for an answer.
const ISOLATION_RATE: f64 = 15_000.0;
/// The rate rises so that all have left before the gateway disconnects its listeners.
const MAX_ISOLATION_SPREAD: Duration = Duration::from_secs(1);
/// The mean delay before a client that could not leave is advised again.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The attempts to leave that a client gets in a drain or an isolation.
const MAX_ATTEMPT_COUNT: u8 = 3;
/// The interval between load reports while the shard's paths are degraded.
const DEGRADED_REPORT_INTERVAL: Duration = Duration::from_millis(100);
/// The time in which a slow gateway advises all its clients. From the fourth pass over those that stayed, it doubles.
const SHEDDING_SPREAD: Duration = Duration::from_secs(1);
const MAX_SHEDDING_EXPONENT: u32 = 8;
/// The `max_connections` of a slow gateway's advice. Every gateway accepts it, except a slow one.
const UNLIMITED_CONNECTIONS: u64 = u32::MAX as u64;

struct Advice {
    /// `Unbalanced`, `SlowGateway`, `ShuttingDown` or `NoMajority`.
    reason: DisconnectReason,
    /// The number of `move` frames sent.
    attempt_count: u8,
    /// When the next is due, or `None` while the last is unanswered.
    send_at: Option<Duration>,
}

/// The parts of the shard by which [`Moves`] decides.
pub(super) struct MoveContext<'a> {
    pub now: Duration,
    pub config: &'a GatewayConfig,
    pub connections: &'a SlotMap<ConnectionId, Connection>,
    pub upstream: &'a mut Upstream,
    pub rng: &'a mut ChaCha8Rng,
}

impl MoveContext<'_> {
    /// Returns how long the gateway takes to advise all its connections, at `rate` a second.
    fn compute_spread(&self, rate: f64, max_spread: Duration) -> Duration {
        Duration::from_secs_f64(self.config.connections.get_count() as f64 / rate).min(max_spread)
    }
}

#[derive(Default)]
pub(super) struct Moves {
    is_draining: bool,
    advices: BTreeMap<ConnectionId, Advice>,
    schedule: BTreeSet<(Duration, ConnectionId)>,
    balancer: Balancer,
    reported_at: Option<Duration>,
    shedding_pass_count: u32,
    next_shedding_at: Duration,
    out_of_touch_since: Option<Duration>,
    is_isolated: bool,
    recovered_at: Duration,
}

impl Moves {
    pub fn get_next_time(&self) -> Option<Duration> {
        self.schedule.first().map(|&(time, _)| time)
    }

    pub fn discount_pause(&mut self, now: Duration) {
        self.recovered_at = now + PAUSE_RECOVERY_TIME;
    }

    /// Makes the first advice of an isolation due at once, because connection `id` is no longer idle.
    pub fn record_input(&mut self, now: Duration, id: ConnectionId) {
        if self.is_isolated && self.advices.get(&id).is_some_and(|advice| advice.attempt_count == 0) {
            self.schedule_advice(id, now, DisconnectReason::NoMajority, 0);
        }
    }

    /// Replaces any earlier advice for connection `id`.
    fn schedule_advice(
        &mut self,
        id: ConnectionId,
        send_at: Duration,
        reason: DisconnectReason,
        attempt_count: u8,
    ) {
        self.take_advice(id);
        self.advices.insert(id, Advice { reason, attempt_count, send_at: Some(send_at) });
        self.schedule.insert((send_at, id));
    }

    fn take_advice(&mut self, id: ConnectionId) -> Option<Advice> {
        let advice = self.advices.remove(&id)?;
        if let Some(send_at) = advice.send_at {
            self.schedule.remove(&(send_at, id));
        }
        Some(advice)
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        if let Some(Advice { reason: DisconnectReason::Unbalanced, send_at: None, .. }) = self.take_advice(id)
        {
            self.balancer.record_move();
        }
    }

    /// Returns whether connection `id` has got an advice that it has not declined, or the shard drains.
    pub fn may_be_moving(&self, id: ConnectionId) -> bool {
        self.is_draining || self.advices.get(&id).is_some_and(|advice| advice.send_at.is_none())
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining
    }

    /// Schedules each connection's advice within the drain's spread. Returns when each takes no more requests.
    pub fn begin_drain(&mut self, context: &mut MoveContext<'_>) -> Vec<(ConnectionId, Duration)> {
        self.is_draining = true;
        let spread = context.compute_spread(DRAIN_RATE, context.config.max_drain_spread);
        let schedule_drain = |(id, connection): (_, &Connection)| {
            let mut drain_at = context.now + spread.mul_f64(context.rng.random());
            if connection.can_move() {
                self.schedule_advice(id, drain_at, DisconnectReason::ShuttingDown, 0);
                drain_at += MOVE_TIMEOUT;
            }
            (id, drain_at)
        };
        context.connections.iter().map(schedule_drain).collect()
    }

    /// Returns why a client that can move should look for another gateway, instead of being welcomed.
    pub fn reject_migration(
        &self,
        context: &MoveContext<'_>,
        max_connections: Option<u64>,
        call_refusal: Option<DisconnectReason>,
    ) -> Option<DisconnectReason> {
        let is_full = max_connections.is_some_and(|limit| context.config.connections.get_count() > limit);
        let isolation = self.is_isolated.then(|| call_refusal.unwrap_or(DisconnectReason::NoMajority));
        let health = context.upstream.get_health();
        let is_slow = match max_connections {
            None => false,
            Some(UNLIMITED_CONNECTIONS) => health.is_withdrawn(context.now),
            Some(_) => health.is_on_probation(context.now),
        };
        isolation
            .or(is_slow.then_some(DisconnectReason::SlowGateway))
            .or(is_full.then_some(DisconnectReason::Unbalanced))
    }

    /// Advises the new connection `id` at once if the gateway is slow, because the next pass may be minutes away.
    pub fn record_welcome(&mut self, context: &MoveContext<'_>, id: ConnectionId) {
        if context.upstream.get_health().must_shed_clients(context.now)
            && context.connections[id].can_move()
            && !self.advices.contains_key(&id)
        {
            self.schedule_advice(id, context.now, DisconnectReason::SlowGateway, 0);
        }
    }

    /// Looks for an isolation, and sends the clients of a slow gateway away.
    pub fn update_advices(&mut self, context: &mut MoveContext<'_>, has_frontier: bool) {
        let now = context.now;
        let is_in_touch = !has_frontier || now < self.recovered_at || context.upstream.check_contact(now);
        let out_of_touch_since = (!is_in_touch).then(|| self.out_of_touch_since.unwrap_or(now));
        let is_isolated = out_of_touch_since.is_some_and(|since| now >= since + ISOLATION_DELAY);
        self.out_of_touch_since = out_of_touch_since;
        if !std::mem::replace(&mut self.is_isolated, is_isolated) && is_isolated {
            let spread = context.compute_spread(ISOLATION_RATE, MAX_ISOLATION_SPREAD);
            for (id, connection) in context.connections.iter().filter(|(_, connection)| connection.can_move())
            {
                let is_idle = connection.call_count == 0 && connection.operations.is_none();
                let delay = if is_idle { spread.mul_f64(context.rng.random()) } else { Duration::ZERO };
                self.schedule_advice(id, now + delay, DisconnectReason::NoMajority, 0);
            }
        }
        self.shed_clients(context);
    }

    /// Returns the report of the gateway's load, if one is due.
    pub fn take_load_report(&mut self, context: &mut MoveContext<'_>) -> Option<Output> {
        let now = context.now;
        let health = context.upstream.get_health();
        let interval = if health.is_degraded(now) { DEGRADED_REPORT_INTERVAL } else { REPORT_INTERVAL };
        if self.reported_at.is_none_or(|reported_at| now >= reported_at + interval)
            && !self.is_draining
            && let Some(link) = context.upstream.get_leader_id()
        {
            self.reported_at = Some(now);
            let load = GatewayLoad {
                gateway_id: *context.config.connections.gateway_id.get_or_init(|| context.rng.random()),
                is_embedded: context.upstream.is_embedded(),
                connection_count: context.config.connections.get_count(),
                health: health.get_report(now),
            };
            return Some(Output::Send { link, requests: vec![LinkRequest::ReportLoad(load)] });
        }
        None
    }

    fn shed_clients(&mut self, context: &mut MoveContext<'_>) {
        let (now, health) = (context.now, context.upstream.get_health());
        if !health.is_withdrawn(now) {
            (self.shedding_pass_count, self.next_shedding_at) = (0, now);
        } else if now >= self.next_shedding_at && health.must_shed_clients(now) && !self.is_draining {
            let spread = SHEDDING_SPREAD
                * (1 << self.shedding_pass_count.saturating_sub(2).min(MAX_SHEDDING_EXPONENT));
            (self.shedding_pass_count, self.next_shedding_at) = (self.shedding_pass_count + 1, now + spread);
            for (id, _) in context.connections.iter().filter(|(_, connection)| connection.can_move()) {
                if !self.advices.contains_key(&id) {
                    self.schedule_advice(
                        id,
                        now + spread.mul_f64(context.rng.random()),
                        DisconnectReason::SlowGateway,
                        0,
                    );
                }
            }
        }
    }

    pub fn handle_load_summary(&mut self, context: &mut MoveContext<'_>, summary: LoadSummary) {
        context.upstream.handle_health_verdict(context.now, summary.verdict);
        let connection_count = context.config.connections.get_count();
        let total_count = self.balancer.handle_summary(
            context.now,
            summary,
            connection_count,
            context.config.min_connection_surplus,
        );
        if total_count == 0 || self.is_draining {
            return;
        }
        let own_count = (total_count * context.connections.len() as u64).div_ceil(connection_count);
        let candidates = (context.connections.iter())
            .filter(|(id, connection)| connection.can_move() && !self.advices.contains_key(id));
        for (id, _) in candidates.choose_multiple(&mut context.rng, own_count as usize) {
            let send_at = context.now + REPORT_INTERVAL.mul_f64(context.rng.random());
            self.schedule_advice(id, send_at, DisconnectReason::Unbalanced, 0);
        }
    }

    /// Returns the next `move` frame that is due.
    pub fn take_due_advice(&mut self, context: &MoveContext<'_>) -> Option<(ConnectionId, ServerFrame)> {
        while let Some(&(send_at, id)) = self.schedule.first()
            && send_at <= context.now
        {
            let advice = self.take_advice(id).expect("a scheduled connection has an advice");
            let reason = match advice.reason {
                DisconnectReason::NoMajority if self.is_isolated => advice.reason,
                _ if self.is_draining => DisconnectReason::ShuttingDown,
                DisconnectReason::NoMajority => continue,
                DisconnectReason::SlowGateway
                    if !context.upstream.get_health().must_shed_clients(context.now) =>
                {
                    continue;
                }
                reason => reason,
            };
            let attempt_count = advice.attempt_count + 1;
            self.advices.insert(id, Advice { reason, attempt_count, send_at: None });
            let urgent = reason == DisconnectReason::NoMajority;
            let max_connections = (reason == DisconnectReason::Unbalanced).then(|| {
                compute_target_limit(
                    context.config.connections.get_count(),
                    context.config.min_connection_surplus,
                )
            });
            let max_connections = max_connections
                .or((reason == DisconnectReason::SlowGateway).then_some(UNLIMITED_CONNECTIONS));
            return Some((
                id,
                ServerFrame::Move { reason: reason.as_str().to_owned(), urgent, max_connections },
            ));
        }
        None
    }

    /// Handles the answer of a client that could not move. Returns whether its drain must start now.
    pub fn handle_stay(&mut self, context: &mut MoveContext<'_>, id: ConnectionId) -> bool {
        let Some(&Advice { reason, attempt_count, send_at: None }) = self.advices.get(&id) else {
            return false;
        };
        self.take_advice(id);
        if reason == DisconnectReason::Unbalanced {
            self.balancer.record_failure();
        } else if attempt_count < MAX_ATTEMPT_COUNT {
            let send_at = context.now + RETRY_DELAY.mul_f64(context.rng.random_range(0.5..1.5));
            self.schedule_advice(id, send_at, reason, attempt_count);
        } else {
            return self.is_draining;
        }
        false
    }
}
