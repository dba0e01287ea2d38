//! The sizes and rates of a run, and the dataset and load schedule that follow from them.

use std::path::PathBuf;
use std::time::Duration;

use crate::app::{SourceEdit, TABLE_ACCESS_EDITS, edit_sources};
use crate::dataset::DatasetSpec;
use crate::error::require_option;
use crate::mix::{Mix, TRACKING_EXTENSION};
use crate::overload::OVERLOAD_FACTORS;
use crate::pool::PoolOptions;
use crate::worker::LoadPlan;
use crate::worker::traffic::LoadStep;
use crate::{BenchError, BroadcastSpec, Overload, interference, live_queries};

/// A process may hold 20,000 descriptors, and needs some for files and peers.
pub(crate) const MAX_SOCKETS_PER_PROCESS: u32 = 18_000;
/// The workers grow with the square root of the rate in this unit: five at the peak, and 16 at ten times
/// that. An idle worker adds less to the latencies that it measures, but a busy one wakes less per call.
const WORKER_RATE_UNIT_PER_S: f64 = 1_000.0;
const MAX_WORKERS_FOR_RATE: u32 = 16;
/// A worker that is also a gateway saturates at the rate that 16 would have in `national --multiple 2`.
const MAX_LINK_LOAD_WORKERS: u32 = 32;
const MIN_CONNECTION_COUNT: u32 = 20;
/// Driver ids have seven digits.
const MAX_CONNECTION_COUNT: u32 = 9_000_000;
/// Leaves half of the job ids for new jobs.
const MAX_ROW_COUNT: u32 = u32::MAX / 2;
/// A job's timeout is up to two lifetimes away, and the application allows a day.
const MAX_LIFETIME_MS: f64 = 8.0 * 3_600_000.0;
pub(crate) const WARM_UP_US: u64 = 3_000_000;
/// One period of the city burst, so that the baseline has the same share of it as the measured time.
const MAX_BASELINE_US: u64 = 60_000_000;
const GPS_FACTOR: f64 = 10.0;
/// The rate for which a search has workers, as a multiple of the rate at which it starts.
const SEARCH_CAPACITY_FACTOR: f64 = 60.0;
/// The same for the sustained rate that `overload` finds, as a multiple of the peak's.
const OVERLOAD_CAPACITY_FACTOR: f64 = 3.0;
/// The share of the duration after which a mass disconnection happens.
pub(crate) const MASS_DISCONNECT_FRACTION: f64 = 0.85;

/// What sets a run's load apart from the steady peak.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoadShape {
    /// Nothing.
    Steady,
    /// Late in the run, a fifth of the clients lose their connections at once.
    MassDisconnect,
    /// Every seeded timeout is due at one instant, a third into the run.
    TimerBurst,
    /// Only the writes, in steps that search for the highest sustained rate.
    WriteSearch,
    /// Only the writes, at this many a second.
    Writes(u32),
    /// Ten times the calls. The added writes are location updates.
    Gps,
    /// Every driver also sends a location update each second.
    Locations,
    /// Extra reads and location updates bring twice and then four times what the servers sustain.
    Overload(Overload),
    /// Other clients make slow and large mutations.
    Interference,
    /// Every driver watches its jobs, and every dashboard a join of each zone's open jobs and drivers.
    LiveQueries {
        /// The most open jobs, and the most drivers, in one zone's result.
        board_row_count: u32,
    },
    /// Nothing, but the summary says whether the run meets the rule of the capacity.
    Capacity,
    /// There is no warm-up, and the load ends when the fault injector returns, or else after the duration.
    UntilFaultsEnd,
}

/// The parameters of one run of the dispatch workload.
#[derive(Clone, Debug)]
pub struct Workload {
    /// The seed of the data and the traffic.
    pub seed: u64,
    /// The rows of all tables together.
    pub row_count: u32,
    /// The live jobs, each with a timeout task.
    pub task_count: u32,
    /// The drivers, dashboards and customers.
    pub connection_count: u32,
    /// The proportions of the clients and of the calls.
    pub mix: Mix,
    /// The calls a second. A search starts at the writes among them.
    pub calls_per_s: f64,
    /// Multiplies `calls_per_s`. Jobs live that much shorter, so that as many are live.
    pub multiple: f64,
    /// The measured time, which follows a warm-up of 3 s.
    pub duration: Duration,
    /// How the load varies.
    pub shape: LoadShape,
    /// A broadcast that runs beside the measured load, after a baseline without it.
    pub hot_room: Option<BroadcastSpec>,
    /// Whether the access rule of the zones' rooms reads two tables, instead of naming a role.
    pub has_table_access: bool,
    /// Whether each worker is a gateway, whose clients have no sockets.
    pub is_link_load: bool,
    /// The number of workers, or `None` for as many as the rate and the connections need.
    pub worker_count: Option<u32>,
    /// The `curlew-bench` binary, to run each worker as a process of it. `None` runs them as threads.
    pub worker_program: Option<PathBuf>,
    /// The addresses of the worker hosts on which the workers run instead, as copies of `worker_program`.
    pub host_addresses: Vec<String>,
    /// If the cluster already holds the zones, drivers and finished jobs, their `seeded_at_ms`.
    pub preseeded_at_ms: Option<u64>,
    /// With a cluster that others disturb, a file that holds the Unix times of the faults once the load has ended.
    pub fault_times_file: Option<PathBuf>,
    /// Whether to print progress to standard error.
    pub shows_progress: bool,
}

impl Workload {
    /// Returns the steady workload with all rows, clients and rates multiplied by `scale`.
    pub fn at_scale(scale: f64, duration: Duration) -> Self {
        Self::with_mix(Mix::Dispatch, scale, duration)
    }

    pub(crate) fn with_mix(mix: Mix, scale: f64, duration: Duration) -> Self {
        let full = mix.get_parameters();
        let scale_count = |full_count: f64| (full_count * scale).round() as u32;
        Self {
            seed: 1,
            row_count: scale_count(full.row_count),
            task_count: scale_count(full.task_count),
            connection_count: scale_count(full.connection_count),
            mix,
            calls_per_s: full.calls_per_s * scale,
            multiple: 1.0,
            fault_times_file: None,
            duration,
            shape: LoadShape::Steady,
            hot_room: None,
            has_table_access: false,
            is_link_load: false,
            worker_count: None,
            worker_program: None,
            host_addresses: Vec::new(),
            preseeded_at_ms: None,
            shows_progress: false,
        }
    }

    /// Returns the name and the text of each file of its application, after `later_edits`.
    pub(crate) fn build_sources(&self, later_edits: &[SourceEdit]) -> Vec<(&'static str, String)> {
        let access_edits = if self.has_table_access { TABLE_ACCESS_EDITS } else { &[] };
        let mut sources = edit_sources(&[access_edits, later_edits].concat());
        match self.shape {
            LoadShape::Interference => interference::EXTENSION.extend_sources(&mut sources),
            LoadShape::LiveQueries { .. } => live_queries::EXTENSION.extend_sources(&mut sources),
            _ => {}
        }
        if self.mix == Mix::National {
            TRACKING_EXTENSION.extend_sources(&mut sources);
        }
        sources
    }

    fn count_dashboards(&self) -> u32 {
        (f64::from(self.connection_count) * self.mix.get_parameters().dashboard_share).ceil() as u32
    }

    fn count_customers(&self) -> u32 {
        (f64::from(self.connection_count) * self.mix.get_parameters().customer_share).round() as u32
    }

    fn count_drivers(&self) -> u32 {
        self.connection_count - self.count_dashboards() - self.count_customers()
    }

    /// Returns the peak's writes a second, without the positions of `national`.
    pub(crate) fn get_write_rate(&self) -> f64 {
        self.calls_per_s * self.multiple * self.mix.get_parameters().write_share
    }

    /// Returns the jobs that the peak creates each second.
    pub(crate) fn get_creation_rate(&self) -> f64 {
        self.get_write_rate() * self.mix.get_parameters().create_share
    }

    /// Returns the number of workers. Each needs a dashboard, through which it creates jobs.
    pub(crate) fn count_workers(&self) -> u32 {
        let calls_per_s = self.build_step().sum_call_rates();
        let peak_calls_per_s = match self.shape {
            LoadShape::WriteSearch => calls_per_s * SEARCH_CAPACITY_FACTOR,
            LoadShape::Overload(Overload { sustained_calls_per_s, .. }) => {
                sustained_calls_per_s.map_or(calls_per_s * OVERLOAD_CAPACITY_FACTOR, f64::from)
                    * OVERLOAD_FACTORS[1]
            }
            _ => calls_per_s,
        };
        let max_count = if self.is_link_load { MAX_LINK_LOAD_WORKERS } else { MAX_WORKERS_FOR_RATE };
        let for_rate = ((peak_calls_per_s / WORKER_RATE_UNIT_PER_S).sqrt().ceil() as u32).min(max_count);
        let for_sockets = self.count_worker_sockets().div_ceil(MAX_SOCKETS_PER_PROCESS);
        self.worker_count
            .unwrap_or(for_rate.max(for_sockets).max(self.host_addresses.len() as u32))
            .clamp(1, self.count_dashboards().max(1))
    }

    pub(crate) fn build_pool_options(&self) -> PoolOptions {
        let (program, shows_progress) = (self.worker_program.clone(), self.shows_progress);
        PoolOptions {
            worker_count: self.count_workers(),
            program,
            host_addresses: self.host_addresses.clone(),
            shows_progress,
        }
    }

    fn count_worker_sockets(&self) -> u32 {
        if self.is_link_load { 0 } else { self.connection_count }
    }

    /// Returns the sockets of all clients, the hot room's listeners included.
    pub fn count_sockets(&self) -> u32 {
        self.count_worker_sockets()
            .saturating_add(self.hot_room.as_ref().map_or(0, |spec| spec.listener_count))
    }

    /// Checks the parameters, and returns the dataset's for a run that is seeded at `now_ms`.
    pub(crate) fn build_dataset_spec(&self, now_ms: u64) -> Result<DatasetSpec, BenchError> {
        let Self { row_count, task_count, connection_count, .. } = *self;
        let calls_per_s = self.calls_per_s * self.multiple;
        require_option(
            (MIN_CONNECTION_COUNT..=MAX_CONNECTION_COUNT).contains(&connection_count),
            format!(
                "connections is {connection_count}, expected {MIN_CONNECTION_COUNT} to {MAX_CONNECTION_COUNT}"
            ),
        )?;
        self.build_pool_options().check_socket_count(self.count_worker_sockets())?;
        self.hot_room.iter().try_for_each(|spec| spec.check_limits(self.duration))?;
        require_option(!self.duration.is_zero(), "the duration is 0, expected more".to_owned())?;
        if let LoadShape::Overload(Overload { sustained_calls_per_s: Some(sustained), .. }) = self.shape {
            require_option(
                f64::from(sustained) >= calls_per_s,
                format!(
                    "the sustained rate is {sustained} calls/s, expected at least the peak's {calls_per_s}"
                ),
            )?;
        }
        let lifetime_ms = f64::from(task_count) / self.get_creation_rate() * 1_000.0;
        require_option(
            (1.0..=MAX_LIFETIME_MS).contains(&lifetime_ms),
            format!(
                "{task_count} tasks at {calls_per_s} calls/s make jobs live {lifetime_ms} ms, expected 1 ms to 8 h"
            ),
        )?;
        let mut spec = DatasetSpec {
            seed: self.seed,
            mix: self.mix,
            driver_count: self.count_drivers(),
            dashboard_count: self.count_dashboards(),
            customer_count: self.count_customers(),
            finished_job_count: 0,
            live_job_count: task_count,
            lifetime_ms: lifetime_ms as u32,
            seeded_at_ms: now_ms,
            live_origin_ms: now_ms,
            has_timer_burst: self.shape == LoadShape::TimerBurst,
        };
        let zone_count = crate::Dataset::new(spec.clone()).get_zone_count();
        let min_row_count = task_count.saturating_add(spec.driver_count + zone_count);
        require_option(
            (min_row_count..=MAX_ROW_COUNT).contains(&row_count),
            format!(
                "rows is {row_count}, expected {min_row_count} (live jobs, drivers and zones) to {MAX_ROW_COUNT}"
            ),
        )?;
        spec.finished_job_count = row_count - min_row_count;
        Ok(spec)
    }

    /// Returns a load that has at least as many calls as the whole run, or as a search's first steps.
    pub(crate) fn estimate_load(&self) -> LoadStep {
        let plan = self.plan_load(0);
        // Such a load nearly always ends long before its duration.
        self.build_step().move_to(0, if plan.ends_with_faults { WARM_UP_US } else { plan.step.end_us })
    }

    /// Returns the rates of the load, or of a search's first step.
    pub(crate) fn build_step(&self) -> LoadStep {
        let (calls_per_s, writes_per_s) = (self.calls_per_s * self.multiple, self.get_write_rate());
        let positions_per_s = calls_per_s * self.mix.get_parameters().position_share;
        let peak = LoadStep {
            extra_moves_per_s: positions_per_s,
            retries_extra_calls: self.mix != Mix::National,
            ..LoadStep::new(writes_per_s, calls_per_s - writes_per_s - positions_per_s)
        };
        match self.shape {
            LoadShape::WriteSearch => LoadStep::new(writes_per_s, 0.0),
            LoadShape::Writes(writes_per_s) => LoadStep::new(writes_per_s.into(), 0.0),
            LoadShape::Gps => peak.add_extra_calls(calls_per_s * GPS_FACTOR),
            LoadShape::Locations => LoadStep { extra_moves_per_s: self.count_drivers().into(), ..peak },
            // Retries would let one failed step of the search spoil the next.
            LoadShape::Overload(_) => LoadStep { retries_extra_calls: false, ..peak },
            _ => peak,
        }
    }

    /// Returns the time from the start of the warm-up to a timer burst.
    pub(crate) fn get_burst_delay_us(&self) -> u64 {
        WARM_UP_US + self.duration.as_micros() as u64 / 3
    }

    /// Returns the schedule of a load whose warm-up starts at `warm_up_start_us`.
    pub(crate) fn plan_load(&self, warm_up_start_us: u64) -> LoadPlan {
        let ends_with_faults = self.shape == LoadShape::UntilFaultsEnd;
        let start_us = warm_up_start_us + if ends_with_faults { 0 } else { WARM_UP_US };
        let duration_us = self.duration.as_micros() as u64;
        let baseline_us =
            self.hot_room.as_ref().map(|_| start_us..start_us + duration_us.min(MAX_BASELINE_US));
        // The hot room has a warm-up of its own.
        let start_us = baseline_us.as_ref().map_or(start_us, |baseline_us| baseline_us.end + WARM_UP_US);
        let is_search = matches!(self.shape, LoadShape::WriteSearch | LoadShape::Overload(_));
        // A search plans only its warm-up. Each further step depends on the last one's result.
        let end_us = if is_search { start_us } else { start_us + duration_us };
        let disconnect_us = start_us + (duration_us as f64 * MASS_DISCONNECT_FRACTION) as u64;
        LoadPlan {
            step: self.build_step().move_to(warm_up_start_us, end_us - warm_up_start_us),
            later_steps: Vec::new(),
            records_goodput: false,
            measured_us: start_us..start_us + duration_us,
            baseline_us,
            is_search,
            ends_with_faults,
            mass_disconnect_us: (self.shape == LoadShape::MassDisconnect).then_some(disconnect_us),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scale_1_is_the_full_workload() {
        let program = Some(PathBuf::from("curlew-bench"));
        let workload =
            Workload { worker_program: program, ..Workload::at_scale(1.0, Duration::from_secs(60)) };
        let spec = workload.build_dataset_spec(0).unwrap();
        assert_eq!((spec.driver_count, spec.dashboard_count), (197_000, 3_000));
        assert_eq!((spec.live_job_count, spec.lifetime_ms), (400_000, 400_000));
        assert_eq!(spec.finished_job_count, 60_000_000 - 400_000 - 197_000 - 12_000);
        assert_eq!(workload.count_workers(), 12);
    }

    #[test]
    fn national_at_scale_1_has_a_million_clients_and_its_multiple_changes_only_the_calls() {
        let worker_program = Some(PathBuf::from("curlew-bench"));
        let workload =
            Workload { worker_program, multiple: 2.0, ..crate::Profile::National.build_workload(1.0) };
        let spec = workload.build_dataset_spec(0).unwrap();
        assert_eq!(
            (spec.driver_count, spec.customer_count, spec.dashboard_count),
            (500_000, 490_000, 10_000)
        );
        assert_eq!(spec.live_job_count, 3_600_000);
        assert_eq!(spec.finished_job_count, 80_000_000 - 3_600_000 - 500_000 - 40_000);
        let step = workload.build_step();
        let rates = [step.extra_moves_per_s, step.writes_per_s, step.sum_read_rates()];
        assert_eq!(rates.map(f64::round), [250_000.0, 40_000.0, 310_000.0]);
    }

    #[test]
    fn impossible_sizes_are_refused_by_name() {
        let valid = Workload::at_scale(0.01, Duration::from_secs(1));
        for (workload, expected_text) in [
            (Workload { row_count: 100, ..valid.clone() }, "rows is 100"),
            (Workload { connection_count: 3, ..valid.clone() }, "connections is 3"),
            (Workload { connection_count: 19_000, ..valid.clone() }, "19000 sockets"),
            (Workload { calls_per_s: f64::NAN, ..valid.clone() }, "NaN calls/s"),
            (Workload { task_count: 0, ..valid.clone() }, "0 tasks"),
            (Workload { duration: Duration::ZERO, ..valid.clone() }, "duration is 0"),
        ] {
            let message = workload.build_dataset_spec(0).unwrap_err().to_string();
            assert!(message.contains(expected_text), "{message}");
        }
    }
}
