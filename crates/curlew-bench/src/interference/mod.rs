//! The load that `interference` adds to the peak: slow and large mutations, one kind after another.

use std::ops::Range;

use futures_util::future::join_all;
use rand::distr::{Alphanumeric, SampleString};
use serde::Serialize;
use serde_json::{Value, json};

use crate::app::{Extension, encode_arguments};
use crate::cluster::{ClusterAccess, POLL_INTERVAL, require_success};
use crate::latency::Latencies;
use crate::measure::Measurer;
use crate::{BenchError, Clock};

pub(crate) const EXTENSION: Extension =
    Extension { file_name: "interference.ts", text: include_str!("interference.ts") };

const ROLE: &str = "dispatcher";
const SUBJECT_COUNT: u64 = 1_000;
const SLOW_CALL_US: u64 = 400_000;
const SLOW_CALL_INTERVAL_US: u64 = 250_000;
const CALIBRATION_ITERATION_COUNT: u64 = 500_000;
const CALIBRATION_CALL_COUNT: usize = 5;
/// Takes far longer than any time limit.
const ENDLESS_ITERATION_COUNT: u64 = 1 << 52;
const DOCUMENT_BYTES: usize = 1_000_000;
const CONCURRENT_WRITE_COUNT: u64 = 16;
const DOCUMENTS_PER_RECORD: u64 = 7;
const RECORD_INTERVAL_US: u64 = 1_000_000;

/// A kind of interference. They run in this order.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Slow,
    Endless,
    LargeWrites,
    LargeRecords,
    SlowContended,
}

const KINDS: [Kind; 5] =
    [Kind::Slow, Kind::Endless, Kind::LargeWrites, Kind::LargeRecords, Kind::SlowContended];

/// What the calls of one kind did.
pub(crate) struct InterferenceStep {
    kind: Kind,
    interval_us: Range<u64>,
    /// Those of the calls that committed.
    latencies: Latencies,
    call_count: usize,
}

/// One kind of interference, and the dispatch traffic beside it.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "docs/internals/benchmark.md is the one definition of the fields")]
pub struct InterferenceSummary {
    kind: Kind,
    pub late_share: Option<f64>,
    pub write_p99_ms: Option<f64>,
    pub call_count: usize,
    pub commit_count: u64,
    pub commit_p50_ms: Option<f64>,
}

impl InterferenceStep {
    pub fn build_summary(&self, measurer: &Measurer<'_>) -> InterferenceSummary {
        InterferenceSummary {
            kind: self.kind,
            late_share: measurer.measure_deliveries(&self.interval_us).all.compute_share(),
            write_p99_ms: measurer.measure_writes(&self.interval_us).latencies.get_quantile_ms(0.99),
            call_count: self.call_count,
            commit_count: self.latencies.count_samples(),
            commit_p50_ms: self.latencies.get_quantile_ms(0.5),
        }
    }
}

pub(crate) struct Interference {
    clock: Clock,
    access: ClusterAccess,
    /// The iterations that take a server [`SLOW_CALL_US`].
    slow_iteration_count: u64,
    document_text: String,
}

impl Interference {
    /// Measures the speed of the idle servers behind `access`, because a procedure cannot read a clock.
    pub async fn prepare(clock: Clock, access: ClusterAccess) -> Result<Self, BenchError> {
        let client = access.connect_client("calibration", ROLE);
        let mut durations_us = [u64::MAX; 2];
        for _ in 0..CALIBRATION_CALL_COUNT {
            for (count, duration_us) in [0, CALIBRATION_ITERATION_COUNT].into_iter().zip(&mut durations_us) {
                let (start_us, arguments) =
                    (clock.read_us(), encode_arguments(&json!({"iterationCount": count})));
                require_success("runIterations", client.query("runIterations", arguments).await)?;
                *duration_us = (clock.read_us() - start_us).min(*duration_us);
            }
        }
        let calibration_us = durations_us[1].saturating_sub(durations_us[0]).max(1);
        Ok(Self {
            clock,
            access,
            slow_iteration_count: CALIBRATION_ITERATION_COUNT * SLOW_CALL_US / calibration_us,
            document_text: Alphanumeric.sample_string(&mut rand::rng(), DOCUMENT_BYTES),
        })
    }

    /// Runs each kind for an equal part of `measured_us`.
    pub async fn run_load(&self, measured_us: &Range<u64>) -> Vec<InterferenceStep> {
        let step_us = (measured_us.end - measured_us.start) / KINDS.len() as u64;
        let mut steps = Vec::new();
        for (kind, start_us) in KINDS.into_iter().zip((0..).map(|index| measured_us.start + index * step_us))
        {
            let interval_us = start_us..start_us + step_us;
            self.clock.sleep_until(start_us).await;
            let durations_us = match kind {
                Kind::Slow | Kind::SlowContended => {
                    self.call_at_intervals(kind, &interval_us, SLOW_CALL_INTERVAL_US).await
                }
                Kind::LargeRecords => self.call_at_intervals(kind, &interval_us, RECORD_INTERVAL_US).await,
                Kind::Endless => self.call_in_loops(kind, interval_us.end, 1).await,
                Kind::LargeWrites => self.call_in_loops(kind, interval_us.end, CONCURRENT_WRITE_COUNT).await,
            };
            let mut latencies = Latencies::default();
            durations_us.iter().flatten().for_each(|duration_us| latencies.record_duration(*duration_us));
            steps.push(InterferenceStep { kind, interval_us, latencies, call_count: durations_us.len() });
        }
        steps
    }

    async fn call_at_intervals(
        &self,
        kind: Kind,
        interval_us: &Range<u64>,
        period_us: u64,
    ) -> Vec<Option<u64>> {
        let call_at = async |(index, time_us)| {
            self.clock.sleep_until(time_us).await;
            self.call_once(kind, index, interval_us.end).await
        };
        join_all((0..).zip(interval_us.clone().step_by(period_us as usize)).map(call_at)).await
    }

    async fn call_in_loops(&self, kind: Kind, end_us: u64, loop_count: u64) -> Vec<Option<u64>> {
        let run_loop = async |first_index: u64| {
            let mut durations_us = Vec::new();
            while self.clock.read_us() < end_us {
                let index = first_index + durations_us.len() as u64 * loop_count;
                let duration_us = self.call_once(kind, index, end_us).await;
                if duration_us.is_none() {
                    tokio::time::sleep(POLL_INTERVAL).await;
                }
                durations_us.push(duration_us);
            }
            durations_us
        };
        join_all((0..loop_count).map(run_loop)).await.concat()
    }

    fn build_call(&self, kind: Kind, index: u64) -> (&'static str, Value) {
        let store_checksum = |iteration_count: u64| {
            let (id, is_contended) = (index % SUBJECT_COUNT, kind == Kind::SlowContended);
            (
                "storeChecksum",
                json!({"id": id, "iterationCount": iteration_count, "isContended": is_contended}),
            )
        };
        let store_documents = |offset: u64, count: u64| {
            (
                "storeDocuments",
                json!({"firstId": SUBJECT_COUNT + offset, "count": count, "text": self.document_text}),
            )
        };
        match kind {
            Kind::Slow | Kind::SlowContended => store_checksum(self.slow_iteration_count),
            Kind::Endless => store_checksum(ENDLESS_ITERATION_COUNT),
            Kind::LargeWrites => store_documents(index % CONCURRENT_WRITE_COUNT, 1),
            Kind::LargeRecords => store_documents(0, DOCUMENTS_PER_RECORD),
        }
    }

    /// Makes call number `index` on a new connection, and returns its duration if it commits by `end_us`.
    async fn call_once(&self, kind: Kind, index: u64, end_us: u64) -> Option<u64> {
        let (name, arguments) = self.build_call(kind, index);
        let client = self.access.connect_client(&format!("neighbor{}", index % SUBJECT_COUNT), ROLE);
        let start_us = self.clock.read_us();
        tokio::select! {
            reply = client.mutate(name, encode_arguments(&arguments)) => {
                reply.result.is_ok().then(|| self.clock.read_us() - start_us)
            }
            () = self.clock.sleep_until(end_us) => None,
        }
    }
}
