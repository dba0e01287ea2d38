//! Detects that a shard's paths to all nodes, or to its clients, have become slower than they were.
//!
//! The leader compares that with the other gateways, and lets a slow gateway *withdraw*: it reports that it is not
//! ready, and advises its clients to move. See `journal/slow-gateways.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_paths::{Backoff, is_clearly_slower, is_within_margin};
use curlew_protocol::link::{GatewayHealth, HealthVerdict};
use curlew_types::NodeName;

use super::link::Link;
use crate::LinkTarget;

/// How long a path's shortest round trip stays its baseline.
const BASELINE_LIFETIME: Duration = Duration::from_secs(3600);
/// The slowest probes of a window that do not count. One pause of the process delays that many, and has ended.
const IGNORED_PROBE_COUNT: usize = 2;
/// How long reports stay frequent after the shard was last slow, so that the leader learns of the recovery at once.
const RECOVERY_REPORT_DURATION: Duration = Duration::from_millis(300);
/// How long a gateway stays withdrawn after it was last slow, times the backoff factor. It has no load meanwhile.
const WITHDRAWAL_DURATION: Duration = Duration::from_secs(15);
const MAX_WITHDRAWAL_DURATION: Duration = Duration::from_secs(300);
/// How many times the withdrawal's duration the probation after it lasts.
const PROBATION_FACTOR: u32 = 8;

#[derive(Default)]
pub(crate) struct HealthMonitor {
    /// The shortest round trip to each node, and when it was measured.
    baselines: BTreeMap<NodeName, (Duration, Duration)>,
    /// The mean of the baselines, and the mean delay beyond them, unless the shard is idle.
    measurement: Option<(Duration, Duration)>,
    /// The excess delay of the paths to the clients.
    client_delay: Duration,
    has_slow_path: bool,
    degraded_until: Duration,
    withdrawn_until: Duration,
    probation_ends_at: Duration,
    backoff: Backoff,
}

impl HealthMonitor {
    /// Takes the round trips of the probed `links`. `timer_delay` is the mean lateness of the shard's own timers.
    pub(super) fn measure_links<'a>(
        &mut self,
        now: Duration,
        links: impl Iterator<Item = &'a Link> + Clone,
        timer_delay: Duration,
    ) {
        self.baselines.retain(|_, (_, measured_at)| now < *measured_at + BASELINE_LIFETIME);
        let measure_link = |link: &Link| {
            let (name, mut round_trips) =
                (&link.status.as_ref()?.node.name, link.meter.list_round_trips(now)?);
            round_trips.sort_unstable();
            let shortest = (round_trips[0], now);
            let baseline = self.baselines.entry(name.clone()).or_insert(shortest);
            *baseline = shortest.min(*baseline);
            let counted = &round_trips[..round_trips.len() - IGNORED_PROBE_COUNT];
            Some((counted.iter().sum::<Duration>() / counted.len() as u32 - baseline.0, baseline.0))
        };
        // An embedded gateway probes few other nodes while it is healthy, and slow ones are compared with it.
        let has_local_link = links.clone().any(|link| link.target == LinkTarget::Local);
        let mut paths =
            Vec::from_iter(links.filter(|link| link.target != LinkTarget::Local).filter_map(measure_link));
        // One slow node says nothing about this gateway.
        paths.sort_unstable();
        self.has_slow_path =
            paths.pop().is_some_and(|(excess, baseline)| is_clearly_slower(baseline + excess, baseline));
        self.measurement = (!paths.is_empty() || has_local_link).then(|| {
            let (excess, baseline) = paths
                .iter()
                .fold(Default::default(), |sum: (Duration, Duration), path| (sum.0 + path.0, sum.1 + path.1));
            let path_count = paths.len().max(1) as u32;
            (baseline / path_count, excess / path_count + timer_delay + self.client_delay)
        });
        if self.is_slow() {
            self.degraded_until = now + RECOVERY_REPORT_DURATION;
        }
    }

    pub(super) fn set_client_delay(&mut self, delay: Duration) {
        self.client_delay = delay;
    }

    fn is_slow(&self) -> bool {
        self.measurement.is_some_and(|(baseline, excess)| is_clearly_slower(baseline + excess, baseline))
    }

    pub fn get_report(&self, now: Duration) -> GatewayHealth {
        GatewayHealth {
            excess_delay_us: self.measurement.map(|(_, excess)| excess.as_micros() as u64),
            is_slow: self.is_slow(),
            is_withdrawn: self.is_withdrawn(now),
            is_on_probation: self.is_on_probation(now),
        }
    }

    pub fn handle_verdict(&mut self, now: Duration, verdict: HealthVerdict) {
        match verdict {
            HealthVerdict::Unchanged => {}
            HealthVerdict::Serve => self.withdrawn_until = Duration::ZERO,
            HealthVerdict::Withdraw => {
                if !self.is_withdrawn(now) {
                    let excess_delay_ms = self.measurement.map(|(_, excess)| excess.as_millis() as u64);
                    tracing::warn!(
                        excess_delay_ms,
                        "this gateway is slower than the others, so it moves its clients"
                    );
                    self.backoff.record_change(now);
                }
                let duration =
                    (WITHDRAWAL_DURATION * self.backoff.get_factor(now)).min(MAX_WITHDRAWAL_DURATION);
                self.withdrawn_until = now + duration;
                self.probation_ends_at = self.withdrawn_until + duration * PROBATION_FACTOR;
            }
        }
    }

    /// Returns whether the paths have lately been clearly slower than their baselines.
    pub fn is_degraded(&self, now: Duration) -> bool {
        now < self.degraded_until
    }

    /// Returns whether some path is clearly slower than its baseline. Only probes of the others show which end is slow.
    pub(super) fn has_slow_path(&self) -> bool {
        self.has_slow_path
    }

    pub fn is_withdrawn(&self, now: Duration) -> bool {
        now < self.withdrawn_until
    }

    /// See [`GatewayHealth::is_on_probation`].
    pub fn is_on_probation(&self, now: Duration) -> bool {
        now < self.probation_ends_at
    }

    /// Returns whether further clients should leave. A gateway that lacks bandwidth or CPU time keeps those that it
    /// can serve on time.
    pub fn must_shed_clients(&self, now: Duration) -> bool {
        self.is_withdrawn(now)
            && self
                .measurement
                .is_some_and(|(baseline, excess)| !is_within_margin(baseline + excess, baseline))
    }
}
