//! Searches for the highest sustained rate, for `max-writes` and `overload`.
//!
//! It is a staircase: up after a sustained step and down after another, by a factor that shrinks at each
//! reversal. Unlike a bisection, it recovers from a step that one unlucky stall has failed.

use crate::pool::WorkerPool;
use crate::run::START_DELAY_US;
use crate::worker::traffic::LoadStep;
use crate::worker::{Command, Counters, LoadPlan, Worker};
use crate::{BenchError, Clock};

/// The write p99 up to which a step counts as sustained.
pub const MAX_WRITE_P99_US: u64 = 25_000;
/// The steps of full length that fit the duration. One that is far too fast ends early.
const STEP_COUNT: u64 = 20;
const MAX_FACTOR: f64 = 2.0;
const MIN_FACTOR: f64 = 1.02;
/// After this many steps in one direction, the factor grows again.
const ACCELERATION_STEP_COUNT: u32 = 3;
/// Keeps enough calls in a step for a percentile.
const MIN_RATE_PER_S: f64 = 50.0;

/// The shares of the best step's rate that are held for the whole duration, until one is sustained.
pub const CONFIRMATION_SHARES: [f64; 5] = [1.0, 0.92, 0.82, 0.68, 0.5];

/// A step that `max-writes` has run.
pub struct SearchStep {
    pub step: LoadStep,
    pub is_sustained: bool,
    pub is_confirmation: bool,
}

/// Runs the rates of `plan`'s step for `duration_us` from now. Returns the step as it ran, and its calls unless
/// it ended early.
pub async fn run_step(
    clock: Clock,
    workers: &mut WorkerPool<Worker>,
    plan: &LoadPlan,
    duration_us: u64,
) -> Result<(LoadStep, Option<Counters>), BenchError> {
    workers.run_phase("reserving memory", Command::ReserveHistory(plan.step.move_to(0, duration_us))).await?;
    let step =
        LoadStep { has_bursts: false, ..plan.step.move_to(clock.read_us() + START_DELAY_US, duration_us) };
    let before = workers.sum_counters();
    let label = format!("{:.0} calls/s", step.sum_call_rates());
    let marks = workers.run_phase(&label, Command::RunLoad(LoadPlan { step, ..plan.clone() })).await?;
    let counters = Counters::combine(workers.sum_counters(), before, u64::saturating_sub);
    Ok((
        LoadStep { end_us: step.end_us.min(clock.read_us()), ..step },
        (!marks.has_aborted).then_some(counters),
    ))
}

/// Runs short steps until the plan's measured time has passed, and then confirms the best for as long.
pub async fn search_max_writes(
    clock: Clock,
    workers: &mut WorkerPool<Worker>,
    plan: &LoadPlan,
) -> Result<Vec<SearchStep>, BenchError> {
    let duration_us = plan.measured_us.end - plan.measured_us.start;
    let mut steps = Vec::new();
    let mut run_writes = async |writes_per_s: f64, is_confirmation: bool| {
        let plan = LoadPlan { step: LoadStep { writes_per_s, ..plan.step }, ..plan.clone() };
        let step_us = if is_confirmation { duration_us } else { duration_us / STEP_COUNT };
        let (step, counters) = run_step(clock, workers, &plan, step_us).await?;
        let is_sustained =
            counters.is_some_and(|counters| counters.slow_write_count * 100 <= counters.write_count);
        steps.push(SearchStep { step, is_sustained, is_confirmation });
        Ok::<bool, BenchError>(is_sustained)
    };
    let (mut search, mut best_writes_per_s) = (RateSearch::new(plan.step.writes_per_s), 0.0_f64);
    loop {
        let is_sustained = run_writes(search.rate_per_s, false).await?;
        if is_sustained {
            best_writes_per_s = best_writes_per_s.max(search.rate_per_s);
        }
        search.record_step(is_sustained);
        if clock.read_us() >= plan.measured_us.end {
            break;
        }
    }
    for share in CONFIRMATION_SHARES {
        if best_writes_per_s == 0.0 || run_writes(best_writes_per_s * share, true).await? {
            break;
        }
    }
    Ok(steps)
}

pub struct RateSearch {
    pub rate_per_s: f64,
    factor: f64,
    is_rising: bool,
    /// The steps since the last reversal.
    run_length: u32,
}

impl RateSearch {
    pub fn new(rate_per_s: f64) -> Self {
        Self { rate_per_s, factor: MAX_FACTOR, is_rising: true, run_length: 0 }
    }

    /// Moves to the next rate, given whether the current one `was_sustained`.
    pub fn record_step(&mut self, was_sustained: bool) {
        self.run_length += 1;
        if was_sustained != self.is_rising {
            (self.is_rising, self.run_length) = (was_sustained, 1);
            self.factor = self.factor.sqrt().max(MIN_FACTOR);
        } else if self.run_length >= ACCELERATION_STEP_COUNT {
            self.factor = self.factor.powi(2).min(MAX_FACTOR);
        }
        let factor = if was_sustained { self.factor } else { self.factor.recip() };
        self.rate_per_s = (self.rate_per_s * factor).max(MIN_RATE_PER_S);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the best sustained rate as a share of `capacity`, if the step at `stalled_index` fails anyway.
    fn find_share(capacity: f64, stalled_index: Option<u64>) -> f64 {
        let (mut search, mut best) = (RateSearch::new(5_000.0), 0.0_f64);
        for index in 0..STEP_COUNT {
            let is_sustained = search.rate_per_s <= capacity && stalled_index != Some(index);
            best = best.max(if is_sustained { search.rate_per_s } else { 0.0 });
            search.record_step(is_sustained);
        }
        best / capacity
    }

    #[test]
    fn a_maximum_up_to_300000_is_found_within_3_percent_and_within_10_despite_a_stall() {
        for capacity in (2_000..=300_000).step_by(1_000).map(f64::from) {
            assert!(find_share(capacity, None) > 0.97, "capacity {capacity}");
            for index in 0..STEP_COUNT {
                assert!(
                    find_share(capacity, Some(index)) > 0.9,
                    "capacity {capacity}, stall in step {index}"
                );
            }
        }
    }
}
