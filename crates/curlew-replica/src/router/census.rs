//! Collects the gateways' connection counts and delays, so that each learns whether another is far emptier or faster.
//!
//! Every shard reports to the leader. A new leader has the full list one report interval later.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use curlew_paths::{Backoff, is_clearly_slower};
use curlew_protocol::link::{
    GatewayHealth, GatewayLoad, HealthVerdict, LOAD_REPORT_INTERVAL_MS, LoadSummary,
};

use crate::LinkId;

const SUMMARY_LIFETIME: Duration = Duration::from_millis(LOAD_REPORT_INTERVAL_MS / 2);
const REPORT_LIFETIME: Duration = Duration::from_millis(LOAD_REPORT_INTERVAL_MS * 5 / 2);
/// At most one in this many gateways is withdrawn at once.
const WITHDRAWAL_DIVISOR: usize = 3;
const COMPARISON_INTERVAL: Duration = Duration::from_millis(100);
/// A smaller excess delay costs the clients less than their moves would.
const MIN_EXCESS_DELAY: Duration = Duration::from_millis(25);
/// How long a gateway must be slower than the others before it withdraws, times the backoff factor.
const CONFIRMATION_PERIOD: Duration = Duration::from_secs(1);
const COMMON_DELAY_HALF_LIFE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct GatewayCensus {
    /// Each link's last report and its time. A link has one entry, whatever its gateway sends.
    reports: BTreeMap<LinkId, (GatewayLoad, Duration)>,
    /// Of the standalone gateways, and of the embedded ones.
    summaries: [LoadSummary; 2],
    summaries_expire_at: Duration,
    /// In the order of `summaries`.
    comparisons: [Comparison; 2],
}

impl GatewayCensus {
    /// Records `load`, and returns the summary of the gateways of its kind.
    pub fn handle_report(&mut self, now: Duration, link: LinkId, load: GatewayLoad) -> LoadSummary {
        self.reports.insert(link, (load, now));
        if now >= self.summaries_expire_at {
            self.reports.retain(|_, (_, received_at)| now < *received_at + REPORT_LIFETIME);
            self.summaries = [false, true].map(|is_embedded| self.summarize_reports(is_embedded));
            self.summaries_expire_at = now + SUMMARY_LIFETIME;
        }
        let kind_index = usize::from(load.is_embedded);
        let comparison = &mut self.comparisons[kind_index];
        if now >= comparison.compared_at + COMPARISON_INTERVAL {
            let loads = self.reports.values().map(|(other, _)| other);
            let gateways = merge_shards(loads.filter(|other| other.is_embedded == load.is_embedded));
            comparison.compare_gateways(now, gateways);
        }
        let verdict = comparison.gateways.get(&load.gateway_id).map(|gateway| gateway.verdict);
        LoadSummary { verdict: verdict.unwrap_or_default(), ..self.summaries[kind_index] }
    }

    fn summarize_reports(&self, is_embedded: bool) -> LoadSummary {
        let loads = self
            .reports
            .values()
            .map(|(load, _)| load)
            .filter(|load| load.is_embedded == is_embedded)
            .filter(|load| !load.health.is_withdrawn && !load.health.is_on_probation);
        let counts: BTreeMap<u64, u64> = loads.map(|load| (load.gateway_id, load.connection_count)).collect();
        LoadSummary {
            gateway_count: counts.len() as u64,
            min_connection_count: counts.values().copied().min(),
            membership_hash: counts.keys().fold(0, |hash, id| hash ^ id),
            verdict: HealthVerdict::Unchanged,
        }
    }
}

/// Returns each gateway's id with the health of its median shard, the slowest gateway first.
fn merge_shards<'a>(loads: impl Iterator<Item = &'a GatewayLoad>) -> Vec<(u64, GatewayHealth)> {
    let mut shards = Vec::from_iter(loads.map(|load| (load.gateway_id, load.health)));
    shards.sort_unstable_by_key(|(id, health)| (*id, Reverse(health.excess_delay_us)));
    let merge_gateway = |shards: &[(u64, GatewayHealth)]| {
        let measured_count = shards.partition_point(|(_, health)| health.excess_delay_us.is_some());
        let (id, median) = shards[measured_count / 2];
        (id, GatewayHealth { is_withdrawn: shards.iter().any(|(_, health)| health.is_withdrawn), ..median })
    };
    let mut gateways = Vec::from_iter(shards.chunk_by(|left, right| left.0 == right.0).map(merge_gateway));
    gateways.sort_by_key(|(_, health)| Reverse(health.excess_delay_us));
    gateways
}

/// Decides which gateways of one kind withdraw. See `journal/slow-gateways.md`.
#[derive(Default)]
struct Comparison {
    gateways: BTreeMap<u64, ComparedGateway>,
    compared_at: Duration,
    /// The decaying maximum of the excess delay that two thirds of the serving gateways stay within. On a busy machine
    /// the gateways are slow in turn, so the present value alone would often make one an outlier.
    common_delay: Duration,
    backoff: Backoff,
}

#[derive(Clone, Copy, Default)]
struct ComparedGateway {
    /// The time for which it was slower than the others, less the time for which it was not.
    slow_duration: Duration,
    verdict: HealthVerdict,
}

impl Comparison {
    /// Updates the verdicts. `gateways` is the result of [`merge_shards`].
    fn compare_gateways(&mut self, now: Duration, mut gateways: Vec<(u64, GatewayHealth)>) {
        let elapsed = now - std::mem::replace(&mut self.compared_at, now);
        let previous_gateways = std::mem::take(&mut self.gateways);
        let get_previous = |id: &u64| previous_gateways.get(id).copied().unwrap_or_default();
        for (id, health) in &mut gateways {
            health.is_withdrawn |= get_previous(id).verdict == HealthVerdict::Withdraw;
        }
        let common_delay = self.update_common_delay(elapsed, &gateways);

        // A gateway that has withdrawn precedes any that is slower, because its clients have already moved.
        gateways.sort_by_key(|(_, health)| !health.is_withdrawn);
        let mut remaining_count = gateways.len() / WITHDRAWAL_DIVISOR;
        let interval = elapsed.min(COMPARISON_INTERVAL * 2);
        for (id, health) in gateways {
            let delay = Duration::from_micros(health.excess_delay_us.unwrap_or(0));
            let is_slower = health.is_slow
                && delay >= MIN_EXCESS_DELAY
                && common_delay.is_some_and(|common_delay| is_clearly_slower(delay, common_delay * 2));
            let period =
                CONFIRMATION_PERIOD * if health.is_withdrawn { 1 } else { self.backoff.get_next_factor(now) };
            let slow_duration = match is_slower {
                true => (get_previous(&id).slow_duration + interval).min(period),
                false => get_previous(&id).slow_duration.saturating_sub(interval),
            };
            let verdict = match remaining_count {
                0 => HealthVerdict::Serve,
                _ if is_slower && slow_duration == period => HealthVerdict::Withdraw,
                _ => HealthVerdict::Unchanged,
            };
            let is_new = verdict == HealthVerdict::Withdraw && !health.is_withdrawn;
            if is_new {
                self.backoff.record_change(now);
            }
            remaining_count = remaining_count.saturating_sub(usize::from(is_new || health.is_withdrawn));
            self.gateways.insert(id, ComparedGateway { slow_duration, verdict });
        }
    }

    /// Returns the new `common_delay`, unless all serving gateways are idle.
    fn update_common_delay(
        &mut self,
        elapsed: Duration,
        gateways: &[(u64, GatewayHealth)],
    ) -> Option<Duration> {
        let serving = gateways.iter().filter(|(_, health)| !health.is_withdrawn);
        let delays_us = Vec::from_iter(serving.filter_map(|(_, health)| health.excess_delay_us));
        let delay_us = delays_us.get((delays_us.len() / WITHDRAWAL_DIVISOR).max(1)).or(delays_us.first());
        let decayed = self.common_delay.mul_f64((-elapsed.div_duration_f64(COMMON_DELAY_HALF_LIFE)).exp2());
        self.common_delay = decayed.max(Duration::from_micros(delay_us.copied().unwrap_or(0)));
        delay_us.map(|_| self.common_delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs six gateways for 60 s, and returns the index and the time in ms of each withdrawal. `get_delay_ms` takes both.
    fn list_withdrawals(get_delay_ms: impl Fn(u64, u64) -> u64) -> Vec<(u64, u64)> {
        let (mut census, mut withdrawals) = (GatewayCensus::default(), Vec::new());
        for time_ms in (0..60_000).step_by(100) {
            for index in 0..6 {
                let delay_ms = get_delay_ms(index, time_ms);
                let is_withdrawn = withdrawals.iter().any(|&(other_index, _)| other_index == index);
                let health = GatewayHealth {
                    excess_delay_us: Some(delay_ms * 1000),
                    is_slow: delay_ms > 10,
                    is_withdrawn,
                    is_on_probation: is_withdrawn,
                };
                let load = GatewayLoad { gateway_id: index, is_embedded: false, connection_count: 1, health };
                let summary = census.handle_report(Duration::from_millis(time_ms), LinkId(index), load);
                if summary.verdict == HealthVerdict::Withdraw && !is_withdrawn {
                    withdrawals.push((index, time_ms));
                }
            }
        }
        withdrawals
    }

    #[test]
    fn each_withdrawal_doubles_the_confirmation_period_and_at_most_a_third_withdraw() {
        let get_delay_ms = |index, time_ms| if index < 3 && time_ms >= index * 10_000 { 50 } else { 1 };
        assert_eq!(list_withdrawals(get_delay_ms), [(0, 1_000), (1, 12_000)]);
    }

    #[test]
    fn gateways_that_are_briefly_slow_in_turn_do_not_withdraw() {
        assert_eq!(list_withdrawals(|index, time_ms| if time_ms / 800 % 6 == index { 300 } else { 1 }), []);
    }

    #[test]
    fn the_last_gateway_to_recover_from_a_common_delay_does_not_withdraw() {
        let get_delay_ms =
            |index, time_ms| if time_ms % 10_000 < if index == 0 { 4_000 } else { 1_000 } { 200 } else { 1 };
        assert_eq!(list_withdrawals(get_delay_ms), []);
    }

    #[test]
    fn a_small_excess_delay_causes_no_withdrawal() {
        assert_eq!(list_withdrawals(|index, _| if index == 0 { 20 } else { 0 }), []);
    }
}
