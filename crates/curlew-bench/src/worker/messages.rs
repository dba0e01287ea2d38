//! The commands that a dispatch worker gets from the coordinator, and the contents of its reports.

use std::collections::BTreeMap;
use std::ops::Range;

use curlew_types::Seq;
use serde::{Deserialize, Serialize};

use super::traffic::LoadStep;
use crate::app::JobId;
use crate::goodput::Goodput;
use crate::history::{AnnouncementCache, History};
use crate::latency::Latencies;
use crate::measure::{LateSlots, merge_slots};

/// The distinct messages of failed calls that are counted.
const MAX_FAILURE_MESSAGES: usize = 16;

/// When the load runs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LoadPlan {
    pub step: LoadStep,
    /// The steps that follow it without a pause.
    pub later_steps: Vec<LoadStep>,
    pub measured_us: Range<u64>,
    /// The time before a hot room starts, with which the measured time is compared.
    pub baseline_us: Option<Range<u64>>,
    /// Whether the step belongs to a search: it ends early if it fails, and waits for its answers.
    pub is_search: bool,
    /// Whether [`Command::RunLoad`] is answered at once, and the load goes on until [`Command::Drain`].
    pub ends_with_faults: bool,
    /// Whether the results include the goodput over time.
    pub records_goodput: bool,
    /// When a fifth of the clients lose their connections.
    pub mass_disconnect_us: Option<u64>,
}

/// A phase of the run. The coordinator sends them in this order, each after all workers finished the last.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Command {
    SeedStaticRows,
    /// Makes room for the records of this much more load.
    ReserveHistory(LoadStep),
    Connect {
        retries_overloaded: bool,
        /// With `--link-load`, the nodes of the worker's own gateway.
        peer_addresses: Option<Vec<String>>,
    },
    SeedLiveJobs {
        live_origin_ms: u64,
    },
    /// Starts every client's watches, and waits until they are live.
    StartWatches {
        board_row_count: u32,
    },
    RunLoad(LoadPlan),
    /// Waits for every answer and every due timeout.
    Drain,
    ReadFinalState {
        end_job_id: JobId,
    },
    /// Waits for every stream and watch to reach `final_seq`, and closes the connections.
    Finish {
        final_seq: Seq,
    },
    /// Answered by [`Report::Results`](crate::pool::Report::Results).
    SendResults,
}

/// A worker's running totals.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Counters {
    pub bulk_row_count: u64,
    pub write_count: u64,
    pub read_count: u64,
    pub delivery_count: u64,
    pub pending_call_count: u64,
    /// The writes that failed or passed a search's latency limit.
    pub slow_write_count: u64,
    /// The ended calls of clients that were not away.
    pub healthy_call_count: u64,
    /// Those among them that failed or took more than 100 ms.
    pub late_call_count: u64,
    /// The writes among each of those two.
    pub healthy_write_count: u64,
    pub late_write_count: u64,
}

impl Counters {
    /// Applies `operator` to each pair of fields.
    pub fn combine(self, other: Self, operator: fn(u64, u64) -> u64) -> Self {
        Self {
            bulk_row_count: operator(self.bulk_row_count, other.bulk_row_count),
            write_count: operator(self.write_count, other.write_count),
            read_count: operator(self.read_count, other.read_count),
            delivery_count: operator(self.delivery_count, other.delivery_count),
            pending_call_count: operator(self.pending_call_count, other.pending_call_count),
            slow_write_count: operator(self.slow_write_count, other.slow_write_count),
            healthy_call_count: operator(self.healthy_call_count, other.healthy_call_count),
            late_call_count: operator(self.late_call_count, other.late_call_count),
            healthy_write_count: operator(self.healthy_write_count, other.healthy_write_count),
            late_write_count: operator(self.late_write_count, other.late_write_count),
        }
    }
}

/// What a worker knows at the end of a phase. The coordinator takes the maximum of each field.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Watermarks {
    pub next_job_id: JobId,
    pub final_seq: Seq,
    /// Whether a search's step ended early.
    pub has_aborted: bool,
}

/// Everything that a worker recorded.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct WorkerResults {
    pub history: History,
    pub read_latencies: Latencies,
    pub failed_read_count: u64,
    /// The measured reads of healthy clients.
    pub read_slots: LateSlots,
    /// The failed calls by their error's message.
    pub failure_counts: BTreeMap<String, u64>,
    /// For each socket that was read, how long the worker's turn had lasted by its end.
    pub read_lags: Latencies,
    /// Each worker's CPU use in the measured time.
    pub worker_cores: Vec<f64>,
    pub goodput: Goodput,
}

impl WorkerResults {
    pub fn count_failures(&mut self, message: &str, count: u64) {
        if let Some(total) = self.failure_counts.get_mut(message) {
            *total += count;
        } else if self.failure_counts.len() < MAX_FAILURE_MESSAGES {
            self.failure_counts.insert(message.to_owned(), count);
        }
    }

    pub fn merge(&mut self, other: Self, cache: &mut AnnouncementCache) {
        self.history.merge(other.history, cache);
        self.read_latencies.merge(&other.read_latencies);
        self.failed_read_count += other.failed_read_count;
        other.failure_counts.iter().for_each(|(message, count)| self.count_failures(message, *count));
        merge_slots(&mut self.read_slots, other.read_slots);
        self.read_lags.merge(&other.read_lags);
        self.goodput.merge(other.goodput);
        self.worker_cores.extend(other.worker_cores);
    }
}
