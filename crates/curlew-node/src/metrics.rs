//! Turns the replica's measurements into Prometheus metrics. `docs/operations/monitoring.md` lists them for users.
//!
//! The executor's and the tasks' measurements are the most frequent. They are summed in plain memory, and
//! added to the shared metrics at their machine's periodic report. Those of answered calls are added by each scrape.
//! See `journal/metrics.md`.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use curlew_gateway::Metrics;
use curlew_replica::{CallStart, Measurement, Observer, Queue, Stage, WatchCounts};
use curlew_state::Version;
use curlew_types::{CallError, Catalog, ErrorSource, Procedure, ProcedureKind, SystemCode};
use parking_lot::Mutex;
use prometheus::local::{LocalCounter, LocalCounterVec, LocalHistogram, LocalIntCounter, LocalIntCounterVec};
use prometheus::{
    Counter, CounterVec, Gauge, Histogram, HistogramVec, IntCounter, IntCounterVec, IntGauge, IntGaugeVec,
    Opts,
};

/// The `procedure` label of every call whose name is not deployed. No export can have this name.
const UNKNOWN_PROCEDURE: &str = "(unknown)";
const SUCCESS_CODE: &str = "ok";
/// The `code` label of every `AppError`, whose own code may be any text.
const APPLICATION_CODE: &str = "app";

pub(crate) struct NodeMetrics {
    shared: Metrics,
    /// The origin of the replica's monotonic times.
    started_at: Instant,
    /// By procedure id. It grows only by deployed names.
    procedures: Mutex<Vec<ProcedureMetrics>>,
    call_totals: Arc<Mutex<Vec<Weak<Mutex<CallTotals>>>>>,
    calls: IntCounterVec,
    call_durations: HistogramVec,
    procedure_calls: IntCounterVec,
    procedure_durations: HistogramVec,
    procedure_run_times: CounterVec,
    task_attempts: IntCounterVec,
    task_failures: IntCounter,
    task_lateness: Histogram,
    task_overdue: Gauge,
    tasks: IntGaugeVec,
    actions: IntGaugeVec,
    paused_actions: IntGauge,
    online_subjects: IntGauge,
    table_rows: IntGaugeVec,
    state_bytes: IntGaugeVec,
    key_window: Gauge,
    clock_offset: Gauge,
    elections: IntCounter,
    live_queries: IntGaugeVec,
    live_query_bytes: IntGauge,
    live_query_refusals: IntCounter,
    checkpoint_durations: Histogram,
    checkpoint_failures: IntCounter,
    checkpoint_bytes: IntGauge,
    checkpoint_installs: IntCounter,
    disk_full_errors: IntCounter,
}

struct ProcedureMetrics {
    name: Arc<str>,
    kind: ProcedureKind,
    /// The procedure's own, and that of its kind.
    durations: [Histogram; 2],
    run_time: Counter,
}

/// What one thread has measured of its calls since the last scrape. Only a scrape contends for its lock.
struct CallTotals {
    query_queue_durations: LocalHistogram,
    query_durations: LocalHistogram,
    /// By procedure id.
    procedures: Vec<Option<Box<ProcedureTotals>>>,
}

/// One thread's part of a [`ProcedureMetrics`].
struct ProcedureTotals {
    name: Arc<str>,
    durations: [LocalHistogram; 2],
    /// By the label `code`.
    calls: Vec<(&'static str, [LocalIntCounter; 2])>,
    run_time: LocalCounter,
}

impl CallTotals {
    fn get_procedure(&mut self, metrics: &NodeMetrics, id: u32) -> &mut ProcedureTotals {
        self.procedures.resize_with(self.procedures.len().max(id as usize + 1), || None);
        self.procedures[id as usize].get_or_insert_with(|| {
            let ProcedureMetrics { name, durations, run_time, .. } = &metrics.procedures.lock()[id as usize];
            let (durations, run_time) = (durations.each_ref().map(Histogram::local), run_time.local());
            Box::new(ProcedureTotals { name: Arc::clone(name), durations, calls: Vec::new(), run_time })
        })
    }

    fn flush(&self) {
        self.query_queue_durations.flush();
        self.query_durations.flush();
        for procedure in self.procedures.iter().flatten() {
            procedure.durations.iter().for_each(LocalHistogram::flush);
            procedure.calls.iter().flat_map(|(_, counters)| counters).for_each(LocalIntCounter::flush);
            procedure.run_time.flush();
        }
    }
}

impl Drop for CallTotals {
    fn drop(&mut self) {
        self.flush();
    }
}

impl NodeMetrics {
    pub fn register(shared: &Metrics, started_at: Instant) -> Self {
        let Metrics { public, application, .. } = shared;
        let run_time_options = Opts::new(
            "curlew_procedure_run_seconds_total",
            "The time for which the procedure occupied the executor, a query worker or a watch worker.",
        );
        let calls =
            public.add_counters("curlew_calls_total", &["code"], "The calls that this node answered.");
        // A counter that appears with its first increment shows no increase, so no alert would fire.
        for code in SystemCode::ALL.iter().map(|code| code.as_str()).chain([SUCCESS_CODE, APPLICATION_CODE]) {
            calls.with_label_values(&[code]);
        }
        let call_durations = public.add_histograms(
            "curlew_call_duration_seconds",
            "kind",
            "The time from a call's arrival at this node to its answer.",
        );
        for kind in [ProcedureKind::Query, ProcedureKind::Mutation] {
            call_durations.with_label_values(&[get_kind_label(kind)]);
        }
        let call_totals = Arc::<Mutex<Vec<Weak<Mutex<CallTotals>>>>>::default();
        for registry in [public, application] {
            let call_totals = Arc::clone(&call_totals);
            registry.set_flush_function(move || {
                call_totals.lock().iter().filter_map(Weak::upgrade).for_each(|totals| totals.lock().flush());
            });
        }
        Self {
            shared: shared.clone(),
            call_totals,
            started_at,
            procedures: Mutex::default(),
            calls,
            call_durations,
            procedure_calls: application.add_counters(
                "curlew_procedure_calls_total",
                &["procedure", "code"],
                "The procedure's calls that this node answered.",
            ),
            procedure_durations: application.add_histograms(
                "curlew_procedure_duration_seconds",
                "procedure",
                "The time from the arrival of the procedure's call at this node to its answer.",
            ),
            procedure_run_times: application.add_metric(CounterVec::new(run_time_options, &["procedure"])),
            task_attempts: application.add_counters(
                "curlew_task_attempts_total",
                &["task", "result"],
                "The task's attempts that committed while this node led.",
            ),
            task_failures: public
                .add_counter("curlew_task_failures_total", "The attempts that failed while this node led."),
            task_lateness: public.add_histogram(
                "curlew_task_lateness_seconds",
                "The time from a task's due time to its first attempt, while this node led.",
            ),
            task_overdue: public.add_metric(Gauge::new(
                "curlew_task_overdue_seconds",
                "How long ago the oldest pending attempt should have run.",
            )),
            actions: public.add_gauges("curlew_actions", "state", "The due occurrences of actions."),
            paused_actions: public.add_gauge("curlew_paused_actions", "The declared actions that are paused."),
            online_subjects: public.add_gauge("curlew_online_subjects", "The online subjects of all presences."),
            tasks: public.add_gauges("curlew_tasks", "state", "The stored tasks."),
            table_rows: application.add_gauges("curlew_table_rows", "table", "The rows in the table."),
            state_bytes: public.add_gauges(
                "curlew_state_bytes",
                "kind",
                "The memory of the replicated state.",
            ),
            key_window: public.add_metric(Gauge::new(
                "curlew_idempotency_window_seconds",
                "For how long after its commit the budget for fingerprints keeps an idempotency key from running again.",
            )),
            clock_offset: public.add_metric(Gauge::new(
                "curlew_clock_offset_seconds",
                "How far this node's wall clock is ahead of cluster time.",
            )),
            live_queries: public.add_gauges(
                "curlew_live_queries",
                "kind",
                "This node's watches, the evaluations that serve them, and those that are lagging.",
            ),
            live_query_bytes: public
                .add_gauge("curlew_live_query_bytes", "The memory of this node's live queries."),
            live_query_refusals: public.add_counter(
                "curlew_live_query_refusals_total",
                "The watches that a subject's or this node's budget refused or ended.",
            ),
            elections: public
                .add_counter("curlew_elections_total", "The elections whose winner this node learned of."),
            checkpoint_durations: public
                .add_histogram("curlew_checkpoint_duration_seconds", "The time to write a checkpoint."),
            checkpoint_failures: public.add_counter(
                "curlew_checkpoint_failures_total",
                "The checkpoints that could not be written.",
            ),
            checkpoint_bytes: public.add_gauge(
                "curlew_checkpoint_bytes",
                "The size of the last checkpoint that this process wrote.",
            ),
            checkpoint_installs: public
                .add_counter("curlew_checkpoint_installs_total", "The checkpoints received from peers."),
            disk_full_errors: public.add_counter(
                "curlew_disk_full_errors_total",
                "The writes of the log that found the disk full.",
            ),
        }
    }

    pub fn create_observer(self: &Arc<Self>) -> Box<dyn Observer> {
        let get_stage = |stage: &str| self.shared.stages.with_label_values(&[stage]);
        let call_totals = Arc::new(Mutex::new(CallTotals {
            query_queue_durations: get_stage("query_queue").local(),
            query_durations: get_stage("query").local(),
            procedures: Vec::new(),
        }));
        let all_totals = &mut *self.call_totals.lock();
        all_totals.retain(|totals| totals.strong_count() > 0);
        all_totals.push(Arc::downgrade(&call_totals));
        Box::new(MetricsObserver {
            metrics: Arc::clone(self),
            procedure_ids: HashMap::new(),
            call_totals,
            catalog: Arc::default(),
            replicate_durations: get_stage("replicate"),
            sync_durations: get_stage("sync"),
            apply_durations: get_stage("apply"),
            live_query_durations: get_stage("live_query"),
            state_bytes: ["live", "pinned", "reserved"]
                .map(|kind| self.state_bytes.with_label_values(&[kind])),
            queue_durations: get_stage("queue").local(),
            execute_durations: get_stage("execute").local(),
            run_times: self.procedure_run_times.local(),
            task_attempts: self.task_attempts.local(),
            task_lateness: self.task_lateness.local(),
        })
    }

    fn register_procedure(&self, Procedure { name, kind, .. }: &Procedure) -> u32 {
        let mut procedures = self.procedures.lock();
        let index = procedures.iter().position(|known| (&known.name, known.kind) == (name, *kind));
        let index = index.unwrap_or_else(|| {
            self.get_call_counters(name, SUCCESS_CODE);
            procedures.push(ProcedureMetrics {
                name: Arc::clone(name),
                kind: *kind,
                durations: [
                    self.procedure_durations.with_label_values(&[&**name]),
                    self.call_durations.with_label_values(&[get_kind_label(*kind)]),
                ],
                run_time: self.procedure_run_times.with_label_values(&[&**name]),
            });
            procedures.len() - 1
        });
        index as u32
    }

    fn get_call_counters(&self, procedure: &str, code: &str) -> [IntCounter; 2] {
        [self.procedure_calls.with_label_values(&[procedure, code]), self.calls.with_label_values(&[code])]
    }

    fn record_watches(&self, counts: WatchCounts) {
        for (kind, count) in [
            ("watches", counts.watch_count),
            ("evaluations", counts.evaluation_count),
            ("lagging", counts.lagging_count),
        ] {
            self.live_queries.with_label_values(&[kind]).set(count as i64);
        }
        self.live_query_bytes.set(counts.size_bytes as i64);
        self.live_query_refusals.inc_by(counts.refused_count - self.live_query_refusals.get());
    }

    fn measure_elapsed_s(&self, since: Duration) -> f64 {
        self.started_at.elapsed().saturating_sub(since).as_secs_f64()
    }
}

/// One machine's handles on the [`NodeMetrics`].
struct MetricsObserver {
    metrics: Arc<NodeMetrics>,
    procedure_ids: HashMap<Arc<str>, (ProcedureKind, u32)>,
    call_totals: Arc<Mutex<CallTotals>>,
    /// The catalog whose tables have gauges.
    catalog: Arc<Catalog>,
    replicate_durations: Histogram,
    sync_durations: Histogram,
    apply_durations: Histogram,
    live_query_durations: Histogram,
    state_bytes: [IntGauge; 3],
    queue_durations: LocalHistogram,
    execute_durations: LocalHistogram,
    run_times: LocalCounterVec,
    task_attempts: LocalIntCounterVec,
    task_lateness: LocalHistogram,
}

impl MetricsObserver {
    fn record_answer(&mut self, call: CallStart, duration_s: f64, error: Option<&CallError>) {
        let (metrics, code) = (&*self.metrics, error.map_or(SUCCESS_CODE, get_code_label));
        let Some(id) = call.procedure_id else {
            return metrics.get_call_counters(UNKNOWN_PROCEDURE, code).iter().for_each(IntCounter::inc);
        };
        let mut totals = self.call_totals.lock();
        let ProcedureTotals { name, durations, calls, .. } = totals.get_procedure(metrics, id);
        durations.iter().for_each(|histogram| histogram.observe(duration_s));
        let index = calls.iter().position(|(label, _)| *label == code).unwrap_or_else(|| {
            calls.push((code, metrics.get_call_counters(name, code).each_ref().map(IntCounter::local)));
            calls.len() - 1
        });
        calls[index].1.iter().for_each(LocalIntCounter::inc);
    }

    fn record_queue(&mut self, queue: Queue, (length, size_bytes): (usize, usize)) {
        let label = [match queue {
            Queue::Mutations => "mutations",
            Queue::Executor => "executor",
            Queue::Queries => "queries",
        }];
        self.metrics.shared.queue_lengths.with_label_values(&label).set(length as i64);
        self.metrics.shared.queue_bytes.with_label_values(&label).set(size_bytes as i64);
        self.queue_durations.flush();
        self.execute_durations.flush();
        self.run_times.flush();
        self.task_attempts.flush();
        self.task_lateness.flush();
    }

    fn record_state(&mut self, version: &Version, time_ms: u64) {
        let (metrics, backlog) = (&self.metrics, version.get_task_backlog());
        metrics.tasks.with_label_values(&["pending"]).set(backlog.pending_count as i64);
        let ((queued_count, claimed_count), catalog) = (version.count_actions(), version.catalog());
        metrics.actions.with_label_values(&["queued"]).set(queued_count as i64);
        metrics.actions.with_label_values(&["claimed"]).set(claimed_count as i64);
        let actions = catalog.tasks().filter(|task| catalog.get_action(task.id).is_some());
        metrics.paused_actions.set(actions.filter(|task| version.is_paused(&task.name)).count() as i64);
        metrics.online_subjects.set(version.count_online_subjects() as i64);
        metrics.tasks.with_label_values(&["failed"]).set(backlog.failed_count as i64);
        let overdue_ms = backlog.next_run_at_ms.map_or(0, |run_at_ms| time_ms.saturating_sub(run_at_ms));
        metrics.task_overdue.set(overdue_ms as f64 / 1e3);
        metrics.key_window.set(version.estimate_key_window_ms() as f64 / 1e3);
        for (kind, size_bytes) in [
            ("data", version.data_bytes()),
            ("data_limit", version.size_limit().max_data_bytes.min(i64::MAX as u64)),
            ("outcomes", version.outcome_bytes()),
            ("large_outcomes", version.large_outcome_bytes()),
            ("key_fingerprints", version.count_fingerprint_bytes()),
            ("history", version.history_bytes()),
        ] {
            metrics.state_bytes.with_label_values(&[kind]).set(size_bytes as i64);
        }
        if !Arc::ptr_eq(&self.catalog, version.catalog()) {
            self.catalog = Arc::clone(version.catalog());
            metrics.table_rows.reset();
        }
        for table in self.catalog.tables() {
            metrics
                .table_rows
                .with_label_values(&[&*table.name])
                .set(version.get_rows(table.id).len() as i64);
        }
    }
}

fn get_kind_label(kind: ProcedureKind) -> &'static str {
    if kind == ProcedureKind::Query { "query" } else { "mutation" }
}

fn get_code_label(error: &CallError) -> &'static str {
    let mut codes = SystemCode::ALL.iter().map(|code| code.as_str());
    (codes.find(|code| error.source_kind == ErrorSource::System && **code == *error.code))
        .unwrap_or(APPLICATION_CODE)
}

impl Observer for MetricsObserver {
    fn identify_procedure(&mut self, procedure: &Procedure) -> u32 {
        if let Some((_, id)) =
            self.procedure_ids.get(&procedure.name).filter(|(kind, _)| *kind == procedure.kind)
        {
            return *id;
        }
        let id = self.metrics.register_procedure(procedure);
        self.procedure_ids.insert(Arc::clone(&procedure.name), (procedure.kind, id));
        id
    }

    fn read_clock(&self) -> Duration {
        self.metrics.started_at.elapsed()
    }

    fn record(&mut self, measurement: Measurement<'_>) {
        let metrics = &*self.metrics;
        match measurement {
            Measurement::StageFinished(stage, started_at) => {
                let duration_s = metrics.measure_elapsed_s(started_at);
                let histogram = match stage {
                    Stage::Replicate => &self.replicate_durations,
                    Stage::Sync => &self.sync_durations,
                    Stage::Apply => &self.apply_durations,
                    Stage::QueryQueue => {
                        return self.call_totals.lock().query_queue_durations.observe(duration_s);
                    }
                };
                histogram.observe(duration_s);
            }
            Measurement::MutationDequeued(wait) => self.queue_durations.observe(wait.as_secs_f64()),
            Measurement::Executed { procedure, run_time } => {
                self.execute_durations.observe(run_time.as_secs_f64());
                if let Some(name) = procedure {
                    self.run_times.with_label_values(&[name]).inc_by(run_time.as_secs_f64());
                }
            }
            Measurement::QueryFinished(call, started_at) => {
                let run_time_s = metrics.measure_elapsed_s(started_at);
                let mut totals = self.call_totals.lock();
                totals.query_durations.observe(run_time_s);
                if let Some(id) = call.and_then(|call| call.procedure_id) {
                    totals.get_procedure(metrics, id).run_time.inc_by(run_time_s);
                }
            }
            Measurement::WatchEvaluated(name, run_time) => {
                self.live_query_durations.observe(run_time.as_secs_f64());
                metrics.procedure_run_times.with_label_values(&[name]).inc_by(run_time.as_secs_f64());
            }
            Measurement::Watches(counts) => metrics.record_watches(counts),
            Measurement::CallAnswered(call, duration, error) => {
                self.record_answer(call, duration.as_secs_f64(), error)
            }
            Measurement::TaskCommitted(task) => {
                let result = if task.has_failed { "failed" } else { "ok" };
                self.task_attempts.with_label_values(&[&task.name, result]).inc();
                if task.has_failed {
                    metrics.task_failures.inc();
                }
                task.lateness_ms.inspect(|lateness_ms| self.task_lateness.observe(*lateness_ms as f64 / 1e3));
            }
            Measurement::QueueSize(queue, size) => self.record_queue(queue, size),
            Measurement::State(version, time_ms) => self.record_state(version, time_ms),
            Measurement::ClockOffset(offset_ms) => metrics.clock_offset.set(offset_ms as f64 / 1e3),
            Measurement::Memory(usage) => {
                let sizes_bytes = [usage.live_bytes, usage.pinned_bytes, usage.reserved_bytes];
                self.state_bytes.iter().zip(sizes_bytes).for_each(|(gauge, size)| gauge.set(size as i64));
            }
            Measurement::LeaderElected => metrics.elections.inc(),
            Measurement::CheckpointWritten(duration, Some(size_bytes)) => {
                metrics.checkpoint_durations.observe(duration.as_secs_f64());
                metrics.checkpoint_bytes.set(size_bytes as i64);
            }
            Measurement::CheckpointWritten(_, None) => metrics.checkpoint_failures.inc(),
            Measurement::CheckpointReceived => metrics.checkpoint_installs.inc(),
            Measurement::DiskFull => metrics.disk_full_errors.inc(),
        }
    }
}
