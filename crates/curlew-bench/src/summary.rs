//! The summary of a run. Its field names are stable, because versions are compared by them.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use curlew_gateway::process_counters::{ALLOCATED_BYTES, ALLOCATION_COUNT, CLUSTER_SENT_BYTES};
use serde::Serialize;
use serde_json::{Map, Value};

use crate::broadcast::{BroadcastResults, ListenerResults};
use crate::capacity::{CapacityAttempt, CapacityCriterion};
use crate::check::{HistoryFindings, Violations};
use crate::fault_cost::{FAULT_WINDOW_US, compute_fault_costs, detect_leader_failures};
use crate::history::Listener;
use crate::interference::InterferenceSummary;
use crate::latency::Latencies;
use crate::live_queries::summary::WatchSummary;
use crate::measure::{DeliveryMetrics, Measurer, WriteMetrics, sum_slots};
use crate::overload::OverloadSummary;
use crate::search::SearchStep;
use crate::series::Series;
use crate::threads::{ProcessClass, ThreadCores};
use crate::timeline::Observations;
use crate::usage::{compute_trend, round_cores};
use crate::worker::{LoadPlan, WorkerResults};
use crate::{LoadShape, Workload};

/// How long after an action the `around_action_delivery` percentiles go on.
const AFTER_ACTION_US: u64 = 1_000_000;

/// The p99 of the generator's own delay in sending, past which it counts as saturated.
const MAX_SEND_LAG_P99_MS: f64 = 5.0;
/// The same for its delay in reading its sockets: a tenth of the time that a delivery may take.
const MAX_READ_LAG_P99_MS: f64 = 10.0;

/// What `fan-out` and `hot-room` report of their listeners. `docs/internals/benchmark.md` defines each field.
#[derive(Clone, Debug, Default, Serialize)]
#[expect(missing_docs, reason = "docs/internals/benchmark.md is the one definition of the fields")]
pub struct BroadcastSummary {
    pub bytes_per_delivery: Option<u64>,
    pub listener_reconnect_count: u64,
    pub stall_count: u64,
    pub stalled_complete_count: u64,
    pub stalled_gap_count: u64,
}

impl BroadcastSummary {
    pub(crate) fn new(results: &ListenerResults) -> Self {
        Self {
            bytes_per_delivery: results.delivered_bytes.checked_div(results.delivery_count),
            listener_reconnect_count: results.reconnect_count,
            stall_count: results.stall_count,
            stalled_complete_count: results.stalled_complete_count,
            stalled_gap_count: results.stalled_gap_count,
        }
    }
}

/// One step of a search for the highest write rate.
#[derive(Clone, Debug, Serialize)]
pub struct StepSummary {
    /// The rate that the step was to offer.
    pub target_writes_per_s: f64,
    /// The writes that were committed or rejected.
    pub writes_per_s: f64,
    /// Their median latency.
    pub write_p50_ms: f64,
    /// Their 99th percentile latency.
    pub write_p99_ms: f64,
    /// The writes that the system refused or never answered.
    pub failed_write_count: u64,
    /// The 99th percentile latency without those.
    pub admitted_write_p99_ms: Option<f64>,
    /// The 99th percentile of the generator's own delay in sending them.
    pub send_lag_p99_ms: f64,
    /// The CPU use of the local servers.
    pub server_cores: Option<f64>,
    /// Whether the step ran to its end, with a write p99 within the limit.
    pub is_sustained: bool,
    /// Whether the step held a rate for the whole duration, after the search.
    pub is_confirmation: bool,
    /// The checkpoints that local nodes completed in it.
    pub checkpoint_count: usize,
}

/// The result of a run. `docs/internals/benchmark.md` defines each field. Those that do not apply are omitted.
#[derive(Clone, Debug, Default, Serialize)]
#[expect(missing_docs, reason = "docs/internals/benchmark.md is the one definition of the fields")]
pub struct Summary {
    /// It comes first, so that the end of a printed summary has the other figures.
    pub series: Option<Series>,
    pub thread_cores: Vec<ThreadCores>,
    pub seed: u64,
    pub start_unix_s: f64,
    pub duration_s: f64,
    pub row_count: u32,
    pub task_count: u32,
    pub connection_count: u32,
    pub worker_count: u32,
    pub multiple: Option<f64>,
    pub measures_nodes_only: Option<bool>,
    pub violation_count: u64,
    pub unchecked_count: u64,
    pub late_share: Option<f64>,
    pub late_share_zone: Option<f64>,
    pub late_share_driver: Option<f64>,
    pub late_share_tracking: Option<f64>,
    pub late_share_hot: Option<f64>,
    pub late_share_accept: Option<f64>,
    pub late_share_surviving: Option<f64>,
    pub late_share_read: Option<f64>,
    pub late_share_rejection: Option<f64>,
    pub late_seconds: Vec<f64>,
    pub remaining_late_share: Option<f64>,
    pub settled_late_share: Option<f64>,
    pub fault_period_late_share: Option<f64>,
    pub capacity_passed: Option<bool>,
    pub capacity_criteria: Vec<CapacityCriterion>,
    pub capacity_multiple: Option<f64>,
    pub attempts: Vec<CapacityAttempt>,
    pub writes_per_s: f64,
    pub commits_per_s: f64,
    pub reads_per_s: f64,
    pub deliveries_per_s: f64,
    pub failed_write_count: u64,
    pub failed_read_count: u64,
    pub failure_counts: BTreeMap<String, u64>,
    pub timeout_count: u64,
    /// `NAME_p50_ms`, `NAME_p99_ms`, `NAME_p999_ms` and `NAME_max_ms` of each kind of latency.
    #[serde(flatten)]
    pub percentiles: Map<String, Value>,
    pub max_write_stall_ms: f64,
    pub crash_count: usize,
    pub crash_times_s: Vec<f64>,
    pub crash_write_stalls_ms: Vec<f64>,
    pub median_crash_write_stall_ms: Option<f64>,
    pub catch_up_times_ms: Vec<f64>,
    pub caught_up_during_load: Option<bool>,
    pub checkpoint_install_counts: Vec<usize>,
    pub restart_ms: Option<f64>,
    pub action_ms: Option<f64>,
    pub action_outlasted_load: Option<bool>,
    pub before_action_late_share: Option<f64>,
    pub during_action_late_share: Option<f64>,
    pub mass_resume_ms: Option<f64>,
    pub move_count: u64,
    pub final_connection_counts: Vec<u32>,
    pub final_imbalance: f64,
    pub election_count: usize,
    pub gap_count: usize,
    pub server_cores: Option<f64>,
    pub node_cores: Option<f64>,
    pub class_cores: BTreeMap<ProcessClass, f64>,
    pub cpu_us_per_write: BTreeMap<ProcessClass, f64>,
    pub allocations_per_write: BTreeMap<ProcessClass, f64>,
    pub allocated_bytes_per_write: BTreeMap<ProcessClass, f64>,
    pub cluster_bytes_per_write: BTreeMap<ProcessClass, f64>,
    pub max_rss_bytes: Option<u64>,
    pub steady_rss_bytes: Option<u64>,
    pub checkpoint_rss_bytes: Option<u64>,
    pub checkpoint_count: usize,
    pub max_checkpoint_ms: Option<f64>,
    pub rss_bytes_per_connection: Option<u64>,
    pub gateway_rss_bytes_per_connection: Option<u64>,
    /// `NAME_first_minute_bytes`, `NAME_last_minute_bytes` and `NAME_slope_bytes_per_minute`.
    #[serde(flatten)]
    pub memory_trends: Map<String, Value>,
    pub hot_listener_count: Option<u32>,
    #[serde(flatten)]
    pub hot_room: Option<BroadcastSummary>,
    pub generator_cores: Option<f64>,
    pub worker_cores: f64,
    pub max_worker_cores: f64,
    pub generator_saturated: bool,
    pub clock_error_bound_ms: Option<f64>,
    pub steps: Vec<StepSummary>,
    pub interference_steps: Vec<InterferenceSummary>,
    #[serde(flatten)]
    pub overload: Option<OverloadSummary>,
    #[serde(flatten)]
    pub watches: Option<WatchSummary>,
    #[serde(skip)]
    pub violations: Violations,
}

pub(crate) fn convert_to_ms(duration_us: u64) -> f64 {
    duration_us as f64 / 1_000.0
}

pub(crate) fn compute_rate(count: u64, interval_us: &Range<u64>) -> f64 {
    (count as f64 * 1e6 / (interval_us.end - interval_us.start).max(1) as f64).round()
}

fn compute_write_rate(writes: &WriteMetrics, interval_us: &Range<u64>) -> f64 {
    compute_rate(writes.committed_count + writes.rejected_count, interval_us)
}

/// Divides each class's amount a second in `interval_us` by the answered writes. That of the followers is one follower's.
fn divide_by_writes(
    class_rates: impl IntoIterator<Item = (ProcessClass, f64)>,
    measurer: &Measurer<'_>,
    observations: &Observations,
    interval_us: &Range<u64>,
) -> BTreeMap<ProcessClass, f64> {
    let writes = measurer.list_writes(interval_us).filter(|write| write.outcome.get_seq().is_some());
    let writes_per_s = compute_rate(writes.count() as u64, interval_us);
    let follower_count = observations.node_process_ids.len().saturating_sub(1).max(1);
    let convert_rate = |(class, rate): (_, f64)| {
        let process_count = if class == ProcessClass::Follower { follower_count as f64 } else { 1.0 };
        (class, (rate * 10.0 / process_count / writes_per_s).round() / 10.0)
    };
    class_rates.into_iter().filter(|_| writes_per_s > 0.0).map(convert_rate).collect()
}

/// Returns the steps of a search, and the interval of the confirmed one.
fn summarize_search(measurer: &Measurer<'_>, observations: &Observations) -> (Vec<StepSummary>, Range<u64>) {
    let summarize_step = |&SearchStep { step, is_sustained, is_confirmation }: &SearchStep| {
        let interval_us = step.start_us..step.end_us;
        let writes = measurer.measure_writes(&interval_us);
        let write_p99_ms = writes.latencies.get_quantile_ms(0.99)?;
        let summary = StepSummary {
            target_writes_per_s: step.writes_per_s.round(),
            writes_per_s: compute_write_rate(&writes, &interval_us),
            write_p50_ms: writes.latencies.get_quantile_ms(0.5)?,
            write_p99_ms,
            failed_write_count: writes.failed_count,
            admitted_write_p99_ms: writes.answered_latencies.get_quantile_ms(0.99),
            send_lag_p99_ms: writes.send_lags.get_quantile_ms(0.99)?,
            server_cores: observations.compute_server_cores(&interval_us),
            is_sustained,
            is_confirmation,
            checkpoint_count: observations
                .checkpoints_us
                .iter()
                .filter(|times_us| interval_us.contains(&times_us.end))
                .count(),
        };
        Some((summary, interval_us))
    };
    let steps: Vec<_> = observations.search_steps.iter().filter_map(summarize_step).collect();
    let best = steps.iter().find(|(step, _)| step.is_sustained && step.is_confirmation);
    // Without a confirmed step, the empty interval makes every rate 0.
    let interval_us = best.map_or(0..0, |(_, interval_us)| interval_us.clone());
    (steps.into_iter().map(|(step, _)| step).collect(), interval_us)
}

impl Summary {
    pub(crate) fn new(
        workload: &Workload,
        plan: &LoadPlan,
        results: &WorkerResults,
        hot_results: Option<&BroadcastResults>,
        findings: HistoryFindings,
        observations: &Observations,
    ) -> Self {
        let measurer = Measurer::new(&results.history, &findings.event_log);
        let (steps, interval_us) = if plan.is_search {
            summarize_search(&measurer, observations)
        } else {
            (Vec::new(), plan.measured_us.clone())
        };
        let writes = measurer.measure_writes(&interval_us);
        let deliveries = measurer.measure_deliveries(&interval_us);
        let task_lateness = measurer.measure_task_lateness(&interval_us);
        let mut read_latencies = results.read_latencies.clone();
        read_latencies.record_failures(results.failed_read_count);
        let crashes_us = if observations.detects_faults {
            detect_leader_failures(
                &measurer,
                &Vec::from_iter(observations.leader_terms.values().skip(1).copied()),
            )
        } else {
            observations.crashes_us.clone()
        };
        let costs = compute_fault_costs(&deliveries.slots, &interval_us, &crashes_us);
        // A fault that an election revealed can be in the warm-up.
        let first_fault_us =
            crashes_us.first().map(|&time_us| time_us.clamp(interval_us.start, interval_us.end));
        let before_faults_us = interval_us.start..first_fault_us.unwrap_or(interval_us.end);
        let class_cores = observations.threads.sum_class_cores(&before_faults_us);
        let cpu_us_per_s = class_cores.into_iter().map(|(class, cores)| (class, cores * 1e6));
        let count_per_write = |counter| {
            let rates = observations.counters.compute_class_rates(counter, &before_faults_us);
            divide_by_writes(rates, &measurer, observations, &before_faults_us)
        };
        let is_capacity = workload.shape == LoadShape::Capacity;
        let rejection_slots = measurer.measure_rejections(&interval_us);
        let criteria = [
            ("delivery", &deliveries.slots),
            ("accept", &deliveries.accept_slots),
            ("read", &results.read_slots),
            ("rejection", &rejection_slots),
        ]
        .map(|(kind, slots)| CapacityCriterion::new(kind, slots, &interval_us, &crashes_us));
        let (max_stall_us, crash_stalls_us) = measurer.measure_stalls_us(&interval_us, &crashes_us);
        let mut sorted_stalls_us = crash_stalls_us.clone();
        sorted_stalls_us.sort_unstable();
        let checkpoints_us = &observations.checkpoints_us;
        let is_in_checkpoint =
            |time_us| checkpoints_us.iter().any(|checkpoint_us| checkpoint_us.contains(&time_us));
        let mut summary = Self {
            series: (!plan.is_search).then(|| Series::new(&measurer, &deliveries, &interval_us, &crashes_us)),
            crash_times_s: crashes_us
                .iter()
                .map(|time_us| (*time_us as f64 - interval_us.start as f64) / 1e6)
                .collect(),
            restart_ms: observations.restart_us.map(convert_to_ms),
            steady_rss_bytes: observations
                .servers
                .find_max_rss_bytes(|time_us| interval_us.contains(&time_us) && !is_in_checkpoint(time_us)),
            checkpoint_rss_bytes: observations.servers.find_max_rss_bytes(is_in_checkpoint),
            checkpoint_count: checkpoints_us.len(),
            max_checkpoint_ms: checkpoints_us
                .iter()
                .map(|times_us| times_us.end.saturating_sub(times_us.start))
                .max()
                .map(convert_to_ms),
            measures_nodes_only: workload.is_link_load.then_some(true),
            seed: workload.seed,
            start_unix_s: plan.measured_us.start as f64 / 1e6,
            multiple: (is_capacity || workload.multiple != 1.0).then_some(workload.multiple),
            late_seconds: costs.late_seconds,
            settled_late_share: costs.settled_late_share,
            remaining_late_share: costs.remaining_late_share.filter(|_| !crashes_us.is_empty()),
            capacity_passed: is_capacity.then(|| {
                findings.violations.count_all() == 0 && criteria.iter().all(|criterion| criterion.is_met)
            }),
            capacity_criteria: criteria.into_iter().filter(|_| is_capacity).collect(),
            cpu_us_per_write: divide_by_writes(cpu_us_per_s, &measurer, observations, &before_faults_us),
            allocations_per_write: count_per_write(&ALLOCATION_COUNT),
            allocated_bytes_per_write: count_per_write(&ALLOCATED_BYTES),
            cluster_bytes_per_write: count_per_write(&CLUSTER_SENT_BYTES),
            node_cores: observations.threads.sum_node_cores(&before_faults_us),
            watches: WatchSummary::new(&results.history, &findings.event_log, &interval_us, &crashes_us),
            class_cores: observations.threads.sum_class_cores(&interval_us),
            thread_cores: observations.threads.list_busy_threads(&interval_us),
            worker_cores: round_cores(results.worker_cores.iter().sum()),
            max_worker_cores: round_cores(results.worker_cores.iter().copied().fold(0.0, f64::max)),
            duration_s: workload.duration.as_secs_f64(),
            row_count: workload.row_count,
            task_count: workload.task_count,
            connection_count: workload.connection_count,
            worker_count: workload.count_workers(),
            violation_count: findings.violations.count_all(),
            unchecked_count: findings.unchecked_count,
            late_share: deliveries.all.compute_share(),
            late_share_zone: deliveries.zone.compute_share(),
            late_share_driver: deliveries.driver.compute_share(),
            late_share_tracking: deliveries.tracking.compute_share(),
            late_share_read: sum_slots(&results.read_slots).compute_share(),
            late_share_rejection: sum_slots(&rejection_slots).compute_share(),
            late_share_accept: deliveries.accept.compute_share(),
            late_share_surviving: deliveries.surviving.compute_share(),
            writes_per_s: compute_write_rate(&writes, &interval_us),
            commits_per_s: compute_rate(writes.committed_count, &interval_us),
            reads_per_s: compute_rate(results.read_latencies.count_samples(), &interval_us),
            deliveries_per_s: compute_rate(deliveries.delivered_count, &interval_us),
            failed_write_count: writes.failed_count,
            failed_read_count: results.failed_read_count,
            failure_counts: results.failure_counts.clone(),
            timeout_count: task_lateness.count_samples(),
            percentiles: list_percentiles([
                ("write", &writes.latencies),
                ("read", &read_latencies),
                ("delivery", &deliveries.latencies),
                ("task_lateness", &task_lateness),
                ("send_lag", &writes.send_lags),
                ("read_lag", &results.read_lags),
            ])
            .into_iter()
            .chain(observations.burst_us.into_iter().flat_map(|burst_us| measure_burst(&measurer, burst_us)))
            .collect(),
            max_write_stall_ms: convert_to_ms(max_stall_us),
            crash_count: crashes_us.len(),
            crash_write_stalls_ms: crash_stalls_us.into_iter().map(convert_to_ms).collect(),
            median_crash_write_stall_ms: sorted_stalls_us
                .get(sorted_stalls_us.len() / 2)
                .copied()
                .map(convert_to_ms),
            catch_up_times_ms: observations
                .catch_ups_us
                .iter()
                .map(|times_us| convert_to_ms(times_us.end - times_us.start))
                .collect(),
            caught_up_during_load: observations
                .catch_ups_us
                .last()
                .filter(|times_us| times_us.start < plan.measured_us.end)
                .map(|times_us| times_us.end <= plan.measured_us.end),
            overload: observations
                .overload_schedule
                .as_ref()
                .map(|schedule| schedule.build_summary(&measurer, &results.goodput, observations)),
            checkpoint_install_counts: observations.checkpoint_install_counts.clone(),
            mass_resume_ms: measurer.measure_mass_resume_us().map(convert_to_ms),
            election_count: observations.leader_terms.len().saturating_sub(1),
            gap_count: results.history.listeners.iter().map(|listener| listener.gaps.len()).sum(),
            server_cores: observations.compute_server_cores(&interval_us),
            max_rss_bytes: observations.servers.max_rss_bytes,
            rss_bytes_per_connection: observations.rss_bytes_per_connection,
            gateway_rss_bytes_per_connection: observations
                .gateway_rss_bytes
                .and_then(|bytes| bytes.checked_div(workload.count_sockets().into())),
            memory_trends: list_memory_trends(observations, &interval_us),
            hot_listener_count: workload.hot_room.as_ref().map(|spec| spec.listener_count),
            generator_cores: observations.generator.compute_core_count(&interval_us),
            generator_saturated: is_generator_saturated(
                &writes.send_lags,
                Some(&results.read_lags).filter(|_| !plan.is_search),
            ),
            clock_error_bound_ms: results.history.clock_error_us.map(convert_to_ms),
            steps,
            interference_steps: observations
                .interference_steps
                .iter()
                .map(|step| step.build_summary(&measurer))
                .collect(),
            violations: findings.violations.clone(),
            ..Self::default()
        };
        summary.add_balance(&results.history.listeners, observations.endpoint_count);
        if let [first_us, .., last_us] = crashes_us[..] {
            let period_us = first_us.max(interval_us.start)..(last_us + FAULT_WINDOW_US).min(interval_us.end);
            summary.fault_period_late_share = measurer.measure_deliveries(&period_us).all.compute_share();
        }
        if let Some(action_us) = &observations.action_us {
            summary.add_action(&measurer, action_us, &plan.measured_us);
        }
        if let Some((hot_results, baseline_us)) = hot_results.zip(plan.baseline_us.as_ref()) {
            summary.add_hot_room(hot_results, deliveries, &interval_us);
            summary.percentiles.extend(list_percentiles([
                ("baseline_write", &measurer.measure_writes(baseline_us).latencies),
                ("baseline_delivery", &measurer.measure_deliveries(baseline_us).latencies),
            ]));
        }
        summary
    }

    /// Counts the clients' moves, and the clients that each of `endpoint_count` URLs had at the end.
    fn add_balance(&mut self, listeners: &[Listener], endpoint_count: usize) {
        self.final_connection_counts = vec![0; endpoint_count];
        for listener in listeners {
            self.move_count += u64::from(listener.move_count);
            self.final_connection_counts[usize::from(listener.last_node)] += 1;
        }
        let mean = listeners.len().max(1) as f64 / endpoint_count as f64;
        let deviations =
            self.final_connection_counts.iter().map(|&count| (f64::from(count) / mean - 1.0).abs());
        self.final_imbalance = (deviations.fold(0.0, f64::max) * 1e3).round() / 1e3;
    }

    /// Compares the calls that were scheduled during the action with those before it.
    fn add_action(&mut self, measurer: &Measurer<'_>, action_us: &Range<u64>, measured_us: &Range<u64>) {
        let before_us = measured_us.start..action_us.start;
        self.action_ms = Some(convert_to_ms(action_us.end - action_us.start));
        self.action_outlasted_load = Some(action_us.end > measured_us.end);
        let before = measurer.measure_deliveries(&before_us);
        // A deploy's command returns when its record commits, and the listeners' checks only begin then.
        let around = measurer.measure_deliveries(&(action_us.start..action_us.end + AFTER_ACTION_US));
        self.before_action_late_share = before.all.compute_share();
        self.during_action_late_share = measurer.measure_deliveries(action_us).all.compute_share();
        self.percentiles.extend(list_percentiles([
            ("before_action_write", &measurer.measure_writes(&before_us).latencies),
            ("during_action_write", &measurer.measure_writes(action_us).latencies),
            ("before_action_delivery", &before.latencies),
            ("around_action_delivery", &around.latencies),
        ]));
    }

    /// Counts the hot room's deliveries towards the totals, and lists both classes' latencies apart.
    fn add_hot_room(
        &mut self,
        results: &BroadcastResults,
        mut deliveries: DeliveryMetrics,
        interval_us: &Range<u64>,
    ) {
        let BroadcastResults { publisher, listeners, .. } = results;
        self.percentiles.extend(list_percentiles([
            ("ordinary_delivery", &deliveries.latencies),
            ("hot_delivery", &listeners.latencies),
            ("hot_write", &publisher.writes.latencies),
            ("read_lag", &listeners.read_lags),
        ]));
        deliveries.latencies.merge(&listeners.latencies);
        deliveries.all.merge(listeners.late_count);
        self.percentiles.extend(list_percentiles([("delivery", &deliveries.latencies)]));
        self.late_share = deliveries.all.compute_share();
        self.late_share_hot = listeners.late_count.compute_share();
        self.deliveries_per_s += compute_rate(listeners.delivery_count, interval_us);
        self.failed_write_count += publisher.writes.failed_count;
        self.gap_count += listeners.gap_count;
        self.hot_room = Some(BroadcastSummary::new(listeners));
        self.generator_saturated |=
            is_generator_saturated(&publisher.writes.send_lags, Some(&listeners.read_lags));
    }

    /// Returns the fields that apply, as a JSON object's entries.
    pub fn list_fields(&self) -> Map<String, Value> {
        list_fields(self)
    }
}

/// Returns the fields of `summary` that are neither null nor empty.
pub(crate) fn list_fields(summary: &impl Serialize) -> Map<String, Value> {
    let Ok(Value::Object(mut fields)) = serde_json::to_value(summary) else {
        unreachable!("a struct of numbers serializes as an object")
    };
    fields.retain(|_, value| !value.is_null() && value.as_array().is_none_or(|items| !items.is_empty()));
    fields
}

pub(crate) fn is_generator_saturated(send_lags: &Latencies, read_lags: Option<&Latencies>) -> bool {
    send_lags.get_quantile_ms(0.99) > Some(MAX_SEND_LAG_P99_MS)
        || read_lags.and_then(|lags| lags.get_quantile_ms(0.99)) > Some(MAX_READ_LAG_P99_MS)
}

pub(crate) fn list_percentiles<const N: usize>(histograms: [(&str, &Latencies); N]) -> Map<String, Value> {
    let mut fields = Map::new();
    for (name, latencies) in histograms {
        for (suffix, quantile) in [("p50", 0.5), ("p99", 0.99), ("p999", 0.999), ("max", 1.0)] {
            fields.extend(
                latencies.get_quantile_ms(quantile).map(|ms| (format!("{name}_{suffix}_ms"), ms.into())),
            );
        }
    }
    fields
}

/// Returns the lateness of the timeouts that were due at `burst_us`, and what else was late until the last had run.
fn measure_burst(measurer: &Measurer<'_>, burst_us: u64) -> Map<String, Value> {
    let lateness = measurer.measure_task_lateness(&(burst_us..burst_us + 1));
    let end_us = burst_us + (lateness.get_quantile_ms(1.0).unwrap_or_default() * 1_000.0) as u64;
    list_percentiles([
        ("burst_lateness", &lateness),
        ("burst_write", &measurer.measure_writes(&(burst_us..end_us)).latencies),
        ("burst_other_lateness", &measurer.measure_task_lateness(&(burst_us + 1..end_us))),
    ])
}

fn list_memory_trends(observations: &Observations, interval_us: &Range<u64>) -> Map<String, Value> {
    let rss_samples = observations.servers.list_rss_samples();
    let mut fields = Map::new();
    for (name, samples) in [("total_rss", &rss_samples), ("tcp_memory", &observations.tcp_memory_samples)] {
        let suffixes = ["first_minute_bytes", "last_minute_bytes", "slope_bytes_per_minute"];
        let values = compute_trend(samples, interval_us).into_iter().flatten().zip(suffixes);
        fields.extend(values.map(|(value, suffix)| (format!("{name}_{suffix}"), value.into())));
    }
    fields
}

/// Returns a summary's `fields` as text, one to a line, without the time series.
pub fn format_fields(fields: &Map<String, Value>) -> String {
    let format_field = |(name, value): (&String, &Value)| match value.as_array() {
        Some(items) if items.iter().all(Value::is_object) => {
            items.iter().map(|item| format!("{name:<32} {item}\n")).collect()
        }
        _ => format!("{name:<32} {value}\n"),
    };
    fields.iter().filter(|(name, _)| !name.ends_with("series")).map(format_field).collect()
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format_fields(&self.list_fields()))
    }
}
