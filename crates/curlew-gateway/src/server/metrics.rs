//! The gateway's own metrics, and `GET /metrics`. `docs/operations/monitoring.md` lists them for users.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use curlew_protocol::link::{NodeStatus, Role};
use curlew_queue::Share;
use curlew_types::Auth;
use hyper::header::{CONTENT_TYPE, HeaderValue};
use hyper::{Response, StatusCode};
use parking_lot::Mutex;
use prometheus::{GaugeVec, Histogram, HistogramVec, IntCounter, IntCounterVec, IntGauge, IntGaugeVec, Opts};

use crate::Metrics;
use crate::core::Core;
use crate::process_counters::PROCESS_COUNTERS;
use crate::response::create_json_response;

/// The role, besides `admin`, whose scrapes get the metrics that hold the application's names.
const METRICS_ROLE: &str = "metrics";
/// How often a shard adds its statistics to the shared metrics.
const PUBLISH_INTERVAL: Duration = Duration::from_millis(100);
/// The least time between two warnings about the shed calls of one procedure.
const SHED_WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// One shard's handle on the metrics that the shards share. Each shard needs its own clone.
#[derive(Clone)]
pub(super) struct ShardMetrics {
    emit_durations: Histogram,
    events: IntCounter,
    gaps: IntCounter,
    written_bytes: IntCounter,
    disconnections: IntCounterVec,
    shed_calls: IntCounter,
    path_delays: HistogramVec,
    path_changes: IntCounterVec,
    /// Whole results, patches, watches that fell behind, and watches that got `overloaded`.
    watch_counters: [IntCounter; 4],
    /// When the gateway last warned of each procedure.
    shed_warning_times: Arc<Mutex<BTreeMap<Share, Instant>>>,
    /// Each gauge, and this shard's part of its value.
    gauges: [(IntGauge, i64); 10],
    publish_at: Duration,
}

impl ShardMetrics {
    pub fn register(Metrics { public, stages, queue_lengths, queue_bytes, .. }: &Metrics) -> Self {
        let gauges = [
            public.add_gauge("curlew_connections", "The open WebSockets and event streams."),
            public.add_gauge("curlew_stalled_connections", "The connections whose socket accepts no bytes."),
            public.add_gauge("curlew_rooms", "The rooms with a listener, counted once for each thread."),
            queue_lengths.with_label_values(&["history_readers"]),
            queue_lengths.with_label_values(&["gateway_requests"]),
            queue_bytes.with_label_values(&["gateway_requests"]),
            queue_bytes.with_label_values(&["gateway_output"]),
            queue_bytes.with_label_values(&["room_buffers"]),
            public.add_gauge("curlew_gateway_watches", "The live queries that the connections watch."),
            queue_bytes.with_label_values(&["gateway_watch_results"]),
        ];
        let watch_updates =
            public.add_counters("curlew_watch_updates_total", &["form"], "The results sent to watchers.");
        let watch_counters = [
            watch_updates.with_label_values(&["whole"]),
            watch_updates.with_label_values(&["patch"]),
            public.add_counter(
                "curlew_watches_behind_total",
                "The times that a live watch fell over 1 s behind.",
            ),
            public
                .add_counter("curlew_watches_overloaded_total", "The watches that ended with `overloaded`."),
        ];
        let disconnections = public.add_counters(
            "curlew_disconnections_total",
            &["reason"],
            "The connections that the gateway ended.",
        );
        // A counter that appears with its first increment shows no increase, so no alert would fire.
        for reason in ["stalled", "slow_consumer"] {
            disconnections.with_label_values(&[reason]);
        }
        Self {
            emit_durations: stages.with_label_values(&["emit"]),
            events: public
                .add_counter("curlew_events_received_total", "The events that the threads received."),
            gaps: public.add_counter("curlew_gap_notices_total", "The gap notices sent to listeners."),
            written_bytes: public.add_counter("curlew_sent_bytes_total", "The bytes sent on connections."),
            disconnections,
            shed_calls: public
                .add_counter("curlew_shed_calls_total", "The calls that the gateway refused as excess."),
            path_delays: public.add_histograms(
                "curlew_path_delay_seconds",
                "node",
                "The measured delay of events and queries from each node.",
            ),
            path_changes: public.add_counters(
                "curlew_path_changes_total",
                &["node", "cause"],
                "The times that a thread took its event stream or its mutations off the path to a node.",
            ),
            watch_counters,
            shed_warning_times: Arc::default(),
            gauges: gauges.map(|gauge| (gauge, 0)),
            publish_at: Duration::ZERO,
        }
    }

    /// Ends the turn that began at `now`.
    pub fn record_turn(&mut self, now: Duration, core: &mut Core, read_clock: impl FnOnce() -> Duration) {
        if let Some(started_at) = core.take_emit_start() {
            self.emit_durations.observe(read_clock().saturating_sub(started_at).as_secs_f64());
        }
        if now < self.publish_at {
            return;
        }
        self.publish_at = now + PUBLISH_INTERVAL;
        let (counts, sizes) = core.take_statistics();
        self.events.inc_by(counts.event_count);
        self.gaps.inc_by(counts.gap_count);
        self.written_bytes.inc_by(counts.written_bytes);
        for (reason, count) in counts.disconnections {
            self.disconnections.with_label_values(&[reason]).inc_by(count);
        }
        counts.shed_counts.into_iter().for_each(|(share, count)| self.record_shed_calls(share, count));
        for (node, delay) in counts.paths.delays {
            let histogram = self.path_delays.with_label_values(&[&*node]);
            if let Some(delay) = delay {
                histogram.observe(delay.as_secs_f64());
            }
        }
        for ((node, cause), count) in counts.paths.change_counts {
            self.path_changes.with_label_values(&[&*node, cause]).inc_by(count);
        }
        let updates = &counts.watch_counts;
        let watch_counts =
            [updates.whole_count, updates.patch_count, updates.behind_count, counts.overloaded_watch_count];
        self.watch_counters.iter().zip(watch_counts).for_each(|(counter, count)| counter.inc_by(count));
        let values = [
            sizes.connection_count,
            sizes.stalled_count,
            sizes.room_count,
            sizes.history_reader_count,
            sizes.request_count,
            sizes.request_bytes,
            sizes.outbox_bytes,
            sizes.room_buffer_bytes,
            sizes.watch_count,
            sizes.watch_result_bytes,
        ];
        for ((gauge, share), value) in self.gauges.iter_mut().zip(values) {
            gauge.add(value as i64 - std::mem::replace(share, value as i64));
        }
    }

    fn record_shed_calls(&self, share: Share, call_count: u64) {
        self.shed_calls.inc_by(call_count);
        let mut warning_times = self.shed_warning_times.lock();
        warning_times.retain(|_, warned_at| warned_at.elapsed() < SHED_WARNING_INTERVAL);
        warning_times.entry(share).or_insert_with_key(|share| {
            let procedure = match share {
                Share::Calls(name) | Share::AdminCalls(name) => name,
                _ => "built-in",
            };
            tracing::warn!(procedure, "refusing calls, because the cluster gets more than it can run");
            Instant::now()
        });
    }
}

/// Answers scrapes.
pub(super) struct Exporter {
    metrics: Metrics,
    responses: IntCounterVec,
    /// A copy of each of [`PROCESS_COUNTERS`], which a scrape updates.
    process_counters: Vec<IntCounter>,
    /// Locked from setting the gauges until they are encoded.
    status: Mutex<StatusGauges>,
}

/// The gauges that a scrape derives from the body of `/v1/status`.
struct StatusGauges {
    ready: IntGauge,
    is_leader: IntGauge,
    is_sealed: IntGauge,
    has_leader: IntGauge,
    term: IntGauge,
    applied_seq: IntGauge,
    member_ready: IntGaugeVec,
    member_voter: IntGaugeVec,
    member_lag: IntGaugeVec,
    member_round_trip: GaugeVec,
}

impl Exporter {
    pub fn register(metrics: &Metrics) -> Self {
        let public = &metrics.public;
        public.add_process_metrics();
        (public.add_gauges("curlew_build_info", "version", "Always 1, with the release as a label."))
            .with_label_values(&[env!("CARGO_PKG_VERSION")])
            .set(1);
        let status = StatusGauges {
            ready: public.add_gauge("curlew_ready", "1 if /readyz succeeds."),
            is_leader: public.add_gauge("curlew_is_leader", "1 if this node is the leader."),
            is_sealed: public
                .add_gauge("curlew_is_sealed", "1 if this node is sealed, and waits for an operator."),
            has_leader: public.add_gauge("curlew_has_leader", "1 if this process knows of a leader."),
            term: public.add_gauge("curlew_term", "The Raft term."),
            applied_seq: public
                .add_gauge("curlew_applied_seq", "The sequence number of the last applied record."),
            member_ready: public.add_gauges(
                "curlew_member_ready",
                "member",
                "1 if the member reports that it is ready.",
            ),
            member_voter: public.add_gauges("curlew_member_voter", "member", "1 if the member votes."),
            member_round_trip: public.add_metric(GaugeVec::new(
                Opts::new("curlew_member_round_trip_seconds", "The node's recent round trip to the member."),
                &["member"],
            )),
            member_lag: public.add_gauges(
                "curlew_member_lag_records",
                "member",
                "The records by which the member's last report is behind the most advanced member's.",
            ),
        };
        let responses =
            public.add_counters("curlew_http_responses_total", &["status"], "The HTTP responses.");
        responses.with_label_values(&[StatusCode::OK.as_str()]);
        let process_counters =
            PROCESS_COUNTERS.map(|counter| public.add_counter(counter.name, counter.help)).into();
        Self { metrics: metrics.clone(), responses, process_counters, status: Mutex::new(status) }
    }

    pub fn count_response(&self, status: StatusCode) {
        self.responses.with_label_values(&[status.as_str()]).inc();
    }

    pub fn create_response(&self, status: &NodeStatus, auth: &Auth) -> Response<Bytes> {
        let mut text = String::new();
        {
            let gauges = self.status.lock();
            gauges.update(status);
            for (copy, counter) in self.process_counters.iter().zip(PROCESS_COUNTERS) {
                copy.inc_by(counter.get_value() - copy.get());
            }
            self.metrics.public.append_text(&mut text);
        }
        if auth.can_read_all() || auth.roles.iter().any(|role| **role == *METRICS_ROLE) {
            self.metrics.application.append_text(&mut text);
        }
        let mut response = create_json_response(StatusCode::OK, text);
        response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(prometheus::TEXT_FORMAT));
        response
    }
}

impl StatusGauges {
    fn update(&self, status: &NodeStatus) {
        self.ready.set(status.ready.into());
        self.is_leader.set((status.role == Role::Leader).into());
        self.is_sealed.set((status.role == Role::Sealed).into());
        self.has_leader.set(status.leader.is_some().into());
        self.term.set(status.term as i64);
        self.applied_seq.set(status.applied_seq.0 as i64);
        self.member_ready.reset();
        self.member_voter.reset();
        self.member_lag.reset();
        self.member_round_trip.reset();
        let newest_seq = status.members.iter().filter_map(|member| member.applied_seq).max();
        for member in &status.members {
            self.member_ready.with_label_values(&[&*member.name]).set(member.ready.into());
            if !member.replica {
                self.member_voter.with_label_values(&[&*member.name]).set(member.voter.into());
            }
            if let Some(time_us) = member.round_trip_us {
                self.member_round_trip.with_label_values(&[&*member.name]).set(time_us as f64 / 1e6);
            }
            if let Some((seq, newest_seq)) = member.applied_seq.zip(newest_seq) {
                self.member_lag.with_label_values(&[&*member.name]).set((newest_seq.0 - seq.0) as i64);
            }
        }
    }
}
