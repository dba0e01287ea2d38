//! How soon the watches showed each change, and how soon they were current after a fault.

use std::ops::Range;

use rayon::prelude::*;
use serde::Serialize;
use serde_json::{Map, Value};

use super::check::{Finding, trace_watches};
use crate::check::EventLog;
use crate::fault_cost::compute_fault_costs;
use crate::history::{History, Listener};
use crate::latency::FAILURE_LATENCY_US;
use crate::measure::{DeliveryMetrics, MIN_LISTENERS_PER_TASK, Measurer};
use crate::summary::{compute_rate, convert_to_ms, list_percentiles};

/// A watch can be this far behind and still be live, so until then only its late changes reveal a fault.
const MAX_LIVE_LAG_US: u64 = 1_000_000;

/// What `live-queries` reports of its watches. `docs/internals/benchmark.md` defines each field.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "docs/internals/benchmark.md is the one definition of the fields")]
pub struct WatchSummary {
    pub board_row_count: u32,
    pub watch_count: usize,
    pub watch_changes_per_s: f64,
    pub watch_late_share: Option<f64>,
    pub watch_late_share_zone: Option<f64>,
    pub watch_late_share_driver: Option<f64>,
    pub watch_late_seconds: Vec<f64>,
    pub watch_remaining_late_share: Option<f64>,
    pub watch_recovery_ms: Vec<f64>,
    pub watch_not_live_count: usize,
    #[serde(flatten)]
    pub percentiles: Map<String, Value>,
}

/// Those of healthy clients. An interval ends when its client vanishes, since no server can reach that client.
struct WatchMetrics {
    changes: DeliveryMetrics,
    /// For each late change, from its scheduled time until it was shown.
    late_changes_us: Vec<Range<u64>>,
    not_live_us: Vec<Range<u64>>,
}

impl WatchMetrics {
    fn merge(mut self, other: Self) -> Self {
        self.late_changes_us.extend(other.late_changes_us);
        self.not_live_us.extend(other.not_live_us);
        Self { changes: self.changes.merge(other.changes), ..self }
    }

    /// Returns how long after `fault_us` the last watch that the fault affected was current.
    /// `not_live_us` must be in order of their starts.
    fn compute_recovery_us(&self, fault_us: u64) -> u64 {
        let late_changes_us =
            self.late_changes_us.iter().filter(|late_us| late_us.start < fault_us + MAX_LIVE_LAG_US);
        let mut end_us = late_changes_us.map(|late_us| late_us.end).fold(fault_us, u64::max);
        for not_live_us in &self.not_live_us {
            // A later interval has another cause, such as a client's move to an emptier gateway.
            if not_live_us.start <= end_us.max(fault_us + 2 * MAX_LIVE_LAG_US) {
                end_us = end_us.max(not_live_us.end);
            }
        }
        if end_us == u64::MAX { FAILURE_LATENCY_US } else { end_us - fault_us }
    }
}

impl WatchSummary {
    /// Summarizes the changes that were scheduled in `interval_us`, or returns `None` if nothing was watched.
    pub(crate) fn new(
        history: &History,
        log: &EventLog,
        interval_us: &Range<u64>,
        faults_us: &[u64],
    ) -> Option<Self> {
        let board_row_count = history.board_row_count?;
        let (measurer, known_seqs) = (Measurer::new(history, log), history.get_known_seqs());
        let create_metrics = || WatchMetrics {
            changes: DeliveryMetrics::new(interval_us.start),
            late_changes_us: Vec::new(),
            not_live_us: Vec::new(),
        };
        let measure_listener = |mut metrics: WatchMetrics, listener: &Listener| {
            trace_watches(listener, &log.watch_results, &known_seqs, |room, finding| match finding {
                Finding::Change(cause, shown_us) if interval_us.contains(&cause.scheduled_us) => {
                    let is_late =
                        measurer.count_delivery(&mut metrics.changes, listener, room, cause, shown_us);
                    let delay_us = cause.scheduled_us..shown_us.unwrap_or(u64::MAX);
                    metrics.late_changes_us.extend(is_late.then(|| listener.clip_to_healthy(delay_us)));
                }
                Finding::NotLive(Range { start, end })
                    if interval_us.contains(&start) && !listener.was_unhealthy(start..start) =>
                {
                    metrics.not_live_us.push(listener.clip_to_healthy(start..end));
                }
                _ => {}
            });
            metrics
        };
        let listeners = history.listeners.par_iter().with_min_len(MIN_LISTENERS_PER_TASK);
        let mut metrics =
            listeners.fold(create_metrics, measure_listener).reduce(create_metrics, WatchMetrics::merge);
        metrics.not_live_us.sort_unstable_by_key(|not_live_us| not_live_us.start);
        let changes = &metrics.changes;
        let costs = compute_fault_costs(&changes.slots, interval_us, faults_us);
        let recoveries_us = faults_us.iter().map(|&fault_us| metrics.compute_recovery_us(fault_us));
        let watchers = history.listeners.iter().filter(|listener| listener.watch_records.is_some());
        Some(Self {
            board_row_count,
            watch_count: watchers.map(|listener| listener.rooms.len()).sum(),
            watch_changes_per_s: compute_rate(changes.all.owed, interval_us),
            watch_late_share: changes.all.compute_share(),
            watch_late_share_zone: changes.zone.compute_share(),
            watch_late_share_driver: changes.driver.compute_share(),
            watch_late_seconds: costs.late_seconds,
            watch_remaining_late_share: costs.remaining_late_share.filter(|_| !faults_us.is_empty()),
            watch_recovery_ms: recoveries_us.map(convert_to_ms).collect(),
            watch_not_live_count: metrics.not_live_us.len(),
            percentiles: list_percentiles([("watch", &changes.latencies)]),
        })
    }
}
