//! The simulated network: a one-way route between each pair of hosts.
//!
//! A *stream* (a gateway's link or a client's socket) is reliable and ordered, so a closed route
//! only delays it. A *datagram* (a peer message) may also be lost, repeated and reordered.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;

use crate::random::Draw;
use crate::world::{Action, HostId, World};

/// The most that a delayed message is late by.
pub(crate) const MAX_EXTRA_DELAY_MS: u64 = 400;

/// What a closed route does with datagrams.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Closure {
    Drop,
    /// They arrive when it opens, as after TCP's retransmissions.
    Hold,
}

#[derive(Default)]
struct Route {
    /// The overlapping faults that keep it closed.
    closure_count: u32,
    closed_at: Duration,
    opened_at: Duration,
    is_dropping: bool,
    /// Whether `held` has a datagram.
    has_held_datagram: bool,
    held: Vec<Action>,
    last_arrival: Duration,
    /// The rate of the connection that carries entries, if it is limited. Only scenarios set it.
    replication_bytes_per_s: Option<f64>,
    replication_busy_until: Duration,
    /// Overrides [`Network::long_distance`].
    distance: Option<LongDistance>,
}

/// What every connection between two hosts suffers, as TCP presents it.
#[derive(Clone, Copy)]
pub(crate) struct LongDistance {
    pub one_way_delay: Duration,
    pub loss_probability: f64,
    /// How much later a lost segment arrives, and with it all that follow.
    pub retransmission_delay: Duration,
}

/// A chance for each message, until a time.
#[derive(Clone, Copy, Default)]
pub(crate) struct Disturbance {
    pub probability: f64,
    pub until: Duration,
}

pub(crate) struct Network {
    routes: BTreeMap<(HostId, HostId), Route>,
    host_count: usize,
    pub loss: Disturbance,
    pub delay: Disturbance,
    pub duplication: Disturbance,
    /// When the last message that a [`Fault::SlowLink`](crate::coverage::Fault::SlowLink) delays arrives.
    pub slow_until: Duration,
    /// When a route last opened with datagrams that it had held.
    pub datagrams_released_at: Duration,
    /// Only scenarios set it.
    pub long_distance: Option<LongDistance>,
}

impl Network {
    pub fn new(host_count: usize) -> Self {
        let (routes, loss, delay, duplication, slow_until, datagrams_released_at) = Default::default();
        Self {
            routes,
            host_count,
            loss,
            delay,
            duplication,
            slow_until,
            datagrams_released_at,
            long_distance: None,
        }
    }

    pub fn add_host(&mut self) -> HostId {
        self.host_count += 1;
        self.host_count - 1
    }

    /// Returns since when the route has been closed.
    pub fn get_closed_at(&self, from: HostId, to: HostId) -> Option<Duration> {
        self.routes.get(&(from, to)).filter(|route| route.closure_count > 0).map(|route| route.closed_at)
    }

    /// Returns since when the routes between the two hosts have been open, and free of losses and delays.
    pub fn get_reliable_since(&self, first: HostId, second: HostId) -> Option<Duration> {
        let disturbed_until =
            self.loss.until.max(self.delay.until).max(self.duplication.until).max(self.slow_until);
        let mut routes =
            [(first, second), (second, first)].into_iter().filter_map(|key| self.routes.get(&key));
        routes.try_fold(disturbed_until, |since, route| {
            (route.closure_count == 0).then_some(since.max(route.opened_at).max(route.replication_busy_until))
        })
    }

    #[cfg(test)]
    pub fn set_replication_rate(&mut self, routes: &[(HostId, HostId)], bytes_per_s: Option<f64>) {
        for &(from, to) in routes {
            self.get_route(from, to).replication_bytes_per_s = bytes_per_s;
        }
    }

    pub fn set_distance(&mut self, routes: &[(HostId, HostId)], distance: Option<LongDistance>) {
        for &(from, to) in routes {
            self.get_route(from, to).distance = distance;
        }
    }

    fn get_route(&mut self, from: HostId, to: HostId) -> &mut Route {
        self.routes.entry((from, to)).or_default()
    }
}

/// Returns the routes from each of `senders` to each of `receivers`.
pub(crate) fn list_routes(senders: &[HostId], receivers: &[HostId]) -> Vec<(HostId, HostId)> {
    senders.iter().flat_map(|&from| receivers.iter().map(move |&to| (from, to))).collect()
}

/// Returns the routes between the two groups, in both directions.
pub(crate) fn list_routes_between(first: &[HostId], second: &[HostId]) -> Vec<(HostId, HostId)> {
    [list_routes(first, second), list_routes(second, first)].concat()
}

impl World {
    pub fn close_routes(&mut self, routes: &[(HostId, HostId)], closure: Closure) {
        for &(from, to) in routes {
            let route = self.network.get_route(from, to);
            if route.closure_count == 0 {
                route.closed_at = self.now;
            }
            route.closure_count += 1;
            route.is_dropping = closure == Closure::Drop;
        }
    }

    pub fn open_routes(&mut self, routes: &[(HostId, HostId)]) {
        for &(from, to) in routes {
            let route = self.network.get_route(from, to);
            route.closure_count -= 1;
            route.opened_at = self.now;
            let held = std::mem::take(&mut route.held);
            if route.closure_count == 0 && std::mem::take(&mut route.has_held_datagram) {
                self.network.datagrams_released_at = self.now;
            }
            for action in held {
                self.send_in_order(from, to, Duration::ZERO, action);
            }
        }
    }

    pub fn send_on_stream(&mut self, from: HostId, to: HostId, deliver: impl FnOnce(&mut Self) + 'static) {
        let extra_delay = if from == to { None } else { self.draw_extra_delay(0.1) };
        self.send_in_order(from, to, extra_delay.unwrap_or_default(), Box::new(deliver));
    }

    /// Queues `size_bytes` for replication. Returns the time until they are sent, if the route's rate is limited.
    pub fn reserve_replication_time(
        &mut self,
        from: HostId,
        to: HostId,
        size_bytes: usize,
    ) -> Option<Duration> {
        let route = self.network.get_route(from, to);
        let transfer_time = Duration::from_secs_f64(size_bytes as f64 / route.replication_bytes_per_s?);
        route.replication_busy_until = route.replication_busy_until.max(self.now) + transfer_time;
        Some(route.replication_busy_until - self.now)
    }

    pub fn send_datagram(
        &mut self,
        from: HostId,
        to: HostId,
        deliver: impl FnOnce(&mut Self) + Clone + 'static,
    ) {
        let route = self.network.get_route(from, to);
        let is_closed = route.closure_count > 0;
        if (is_closed && route.is_dropping) || self.is_disturbed(self.network.loss, 1.0) {
            return;
        }
        self.network.get_route(from, to).has_held_datagram |= is_closed;
        if !is_closed && self.is_disturbed(self.network.duplication, 1.0) {
            let delay = self.random.draw_millis(1, MAX_EXTRA_DELAY_MS);
            self.schedule_after(delay, deliver.clone());
        }
        match self.draw_extra_delay(1.0).filter(|_| !is_closed) {
            Some(delay) => self.schedule_after(delay, deliver),
            None => self.send_in_order(from, to, Duration::ZERO, Box::new(deliver)),
        }
    }

    fn is_disturbed(&mut self, disturbance: Disturbance, weight: f64) -> bool {
        self.now < disturbance.until && self.random.random_bool(disturbance.probability * weight)
    }

    fn draw_extra_delay(&mut self, weight: f64) -> Option<Duration> {
        self.is_disturbed(self.network.delay, weight).then(|| self.random.draw_millis(1, MAX_EXTRA_DELAY_MS))
    }

    fn send_in_order(&mut self, from: HostId, to: HostId, extra_delay: Duration, action: Action) {
        let long_distance = self.network.long_distance.filter(|_| from != to);
        let route = self.network.get_route(from, to);
        if route.closure_count > 0 {
            return route.held.push(action);
        }
        let delay = if from == to {
            Duration::ZERO
        } else {
            self.random.draw_micros(50, self.config.max_network_delay_us)
        };
        let distance_delay = route.distance.or(long_distance).map_or(Duration::ZERO, |distance| {
            distance.one_way_delay
                + distance.retransmission_delay * self.random.random_bool(distance.loss_probability).into()
        });
        route.last_arrival = route.last_arrival.max(self.now + delay + extra_delay + distance_delay);
        let arrival = route.last_arrival;
        self.schedule_action(arrival, action);
    }
}
