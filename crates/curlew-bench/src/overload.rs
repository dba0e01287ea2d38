//! The load of `overload`: a search for the sustained rate, twice and four times that rate, and then the peak.

use serde::Serialize;

use crate::goodput::{GOODPUT_SLOT_US, Goodput, MAX_LATE_CALL_SHARE};
use crate::measure::Measurer;
use crate::pool::WorkerPool;
use crate::run::START_DELAY_US;
use crate::search::{CONFIRMATION_SHARES, RateSearch, run_step};
use crate::summary::{compute_rate, convert_to_ms};
use crate::timeline::Observations;
use crate::worker::traffic::LoadStep;
use crate::worker::{Command, LoadPlan, Worker};
use crate::workload::WARM_UP_US;
use crate::{BenchError, Clock};

/// The multiples of the sustained rate, each for a third of the duration. The peak has the last third.
pub(crate) const OVERLOAD_FACTORS: [f64; 2] = [2.0, 4.0];
const SEARCH_STEP_COUNT: u32 = 12;
/// A step of the search lasts this part of the duration: 3 s by default.
const SEARCH_STEPS_PER_DURATION: u64 = 30;
/// The best step is confirmed for this many steps' time, because a short one can end before its backlog is late.
const CONFIRMATION_STEP_COUNT: u64 = 4;

/// The parameters of `overload`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Overload {
    /// The calls a second that the servers sustain, or `None` to search for them first.
    pub sustained_calls_per_s: Option<u32>,
    /// Whether the extra calls are retried like all others, instead of being sent with `retry: false`.
    pub retries_all: bool,
}

/// The load that a run of `overload` chose.
pub(crate) struct OverloadSchedule {
    sustained: LoadStep,
    overloads: [LoadStep; 2],
    recovery: LoadStep,
}

/// One period of overload.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "docs/internals/benchmark.md is the one definition of the fields")]
pub struct OverloadStepSummary {
    pub offered_calls_per_s: f64,
    pub read_goodput_per_s: f64,
    pub write_goodput_per_s: f64,
    pub read_goodput_share: f64,
    pub write_goodput_share: f64,
    pub late_share_accept: Option<f64>,
    pub send_lag_p99_ms: Option<f64>,
    pub server_cores: Option<f64>,
}

/// What `overload` adds to the summary.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "docs/internals/benchmark.md is the one definition of the fields")]
pub struct OverloadSummary {
    pub sustained_calls_per_s: f64,
    pub retries_all: bool,
    pub overload_steps: Vec<OverloadStepSummary>,
    pub has_recovered: bool,
    pub recovery_ms: Option<f64>,
}

/// Returns the highest of several rates at which nearly all calls, and nearly all writes, succeeded in time. `plan` has the peak.
async fn search_sustained_rate(
    clock: Clock,
    workers: &mut WorkerPool<Worker>,
    plan: &LoadPlan,
) -> Result<f64, BenchError> {
    let peak_calls_per_s = plan.step.sum_call_rates();
    let step_us = (plan.measured_us.end - plan.measured_us.start) / SEARCH_STEPS_PER_DURATION;
    let mut run_calls = async |calls_per_s: f64, duration_us: u64| {
        let step_plan =
            LoadPlan { step: plan.step.add_extra_calls(calls_per_s), measured_us: 0..0, ..plan.clone() };
        let (_, counters) = run_step(clock, workers, &step_plan, duration_us).await?;
        let is_timely = |late_count: u64, count: u64| late_count as f64 <= count as f64 * MAX_LATE_CALL_SHARE;
        Ok::<bool, BenchError>(counters.is_some_and(|counters| {
            is_timely(counters.late_call_count, counters.healthy_call_count)
                && is_timely(counters.late_write_count, counters.healthy_write_count)
        }))
    };
    let (mut search, mut best_calls_per_s) = (RateSearch::new(peak_calls_per_s), 0.0_f64);
    for _ in 0..SEARCH_STEP_COUNT {
        search.rate_per_s = search.rate_per_s.max(peak_calls_per_s);
        let is_sustained = run_calls(search.rate_per_s, step_us).await?;
        if is_sustained {
            best_calls_per_s = best_calls_per_s.max(search.rate_per_s);
        }
        search.record_step(is_sustained);
    }
    for share in CONFIRMATION_SHARES.into_iter().filter(|_| best_calls_per_s > 0.0) {
        let calls_per_s = peak_calls_per_s.max(best_calls_per_s * share);
        if run_calls(calls_per_s, step_us * CONFIRMATION_STEP_COUNT).await? {
            return Ok(calls_per_s);
        }
    }
    Err(BenchError::InvalidOptions(format!(
        "the servers did not sustain the peak's {peak_calls_per_s} calls/s: raise --node-cores"
    )))
}

impl Overload {
    /// Runs the load that follows `plan`'s warm-up, and moves the plan's measured time to it.
    pub(crate) async fn run_load(
        self,
        clock: Clock,
        workers: &mut WorkerPool<Worker>,
        plan: &mut LoadPlan,
    ) -> Result<OverloadSchedule, BenchError> {
        let sustained_calls_per_s = match self.sustained_calls_per_s {
            Some(calls_per_s) => calls_per_s.into(),
            None => search_sustained_rate(clock, workers, plan).await?,
        };
        let peak = LoadStep { retries_extra_calls: self.retries_all, ..plan.step };
        let step_us = ((plan.measured_us.end - plan.measured_us.start) / 3).next_multiple_of(GOODPUT_SLOT_US);
        let total_calls_per_s = sustained_calls_per_s * (OVERLOAD_FACTORS.iter().sum::<f64>() + 1.0);
        let estimate = peak.add_extra_calls(total_calls_per_s).move_to(0, step_us);
        workers.run_phase("reserving memory", Command::ReserveHistory(estimate)).await?;

        let start_us = (clock.read_us() + START_DELAY_US + WARM_UP_US).next_multiple_of(GOODPUT_SLOT_US);
        let overloads = [0, 1].map(|index| {
            let step = peak.add_extra_calls(sustained_calls_per_s * OVERLOAD_FACTORS[index]);
            step.move_to(start_us + index as u64 * step_us, step_us)
        });
        let recovery = peak.move_to(overloads[1].end_us, step_us);
        *plan = LoadPlan {
            step: peak.move_to(start_us - WARM_UP_US, WARM_UP_US),
            later_steps: [&overloads[..], &[recovery]].concat(),
            measured_us: start_us..recovery.end_us,
            is_search: false,
            records_goodput: true,
            ..plan.clone()
        };
        workers.run_phase("overload", Command::RunLoad(plan.clone())).await?;
        Ok(OverloadSchedule { sustained: peak.add_extra_calls(sustained_calls_per_s), overloads, recovery })
    }
}

impl OverloadSchedule {
    pub fn build_summary(
        &self,
        measurer: &Measurer<'_>,
        goodput: &Goodput,
        observations: &Observations,
    ) -> OverloadSummary {
        let summarize_step = |step: &LoadStep| {
            let interval_us = step.start_us..step.end_us;
            let [reads_per_s, writes_per_s] =
                goodput.count_successes(&interval_us).map(|count| compute_rate(count, &interval_us));
            let round_share = |share: f64| (share * 1e3).round() / 1e3;
            OverloadStepSummary {
                offered_calls_per_s: step.sum_call_rates().round(),
                read_goodput_per_s: reads_per_s,
                write_goodput_per_s: writes_per_s,
                read_goodput_share: round_share(reads_per_s / self.sustained.sum_read_rates()),
                write_goodput_share: round_share(writes_per_s / self.sustained.sum_write_rates()),
                late_share_accept: measurer.measure_deliveries(&interval_us).accept.compute_share(),
                send_lag_p99_ms: measurer.measure_writes(&interval_us).send_lags.get_quantile_ms(0.99),
                server_cores: observations.compute_server_cores(&interval_us),
            }
        };
        let recovery_us = goodput.measure_recovery_us(&(self.recovery.start_us..self.recovery.end_us));
        OverloadSummary {
            sustained_calls_per_s: self.sustained.sum_call_rates().round(),
            retries_all: self.sustained.retries_extra_calls,
            overload_steps: self.overloads.iter().map(summarize_step).collect(),
            has_recovered: recovery_us.is_some(),
            recovery_ms: recovery_us.map(convert_to_ms),
        }
    }
}
