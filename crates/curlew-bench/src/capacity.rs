//! The rule by which a run of `capacity` or `national` passes, and the search for the highest multiple that does.

use std::ops::Range;
use std::path::Path;

use serde::Serialize;

use crate::fault_cost::compute_fault_costs;
use crate::measure::{LateSlots, sum_slots};
use crate::{BenchError, LocalOptions, Profile, Summary, Workload};

const FULL_RUN_US: u64 = 600_000_000;
const MAX_LATE_SHARE: f64 = 0.001;
/// In a shorter run, the fault and the remaining time each get half of a full run's allowance.
const MAX_LATE_SECONDS: f64 = 0.3;
const MAX_REMAINING_LATE_SHARE: f64 = 0.0005;
const FIRST_MULTIPLE: f64 = 4.0;
const MULTIPLE_LIMITS: Range<f64> = 0.5..32.0;
/// The search ends once the lowest failed multiple is within this factor of the highest passed one.
const SEARCH_PRECISION: f64 = 1.15;

/// One run of a search for the capacity.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "the fields are those of the run's summary")]
pub struct CapacityAttempt {
    pub multiple: f64,
    pub capacity_passed: bool,
    pub late_seconds: Vec<f64>,
    pub remaining_late_share: Option<f64>,
    pub server_cores: Option<f64>,
    pub generator_saturated: bool,
}

/// One kind of answer that must be on time for a load to be carried.
#[derive(Clone, Debug, Serialize)]
#[expect(missing_docs, reason = "docs/internals/benchmark.md is the one definition of the fields")]
pub struct CapacityCriterion {
    pub kind: &'static str,
    pub is_met: bool,
    pub late_share: Option<f64>,
    pub late_seconds: Option<f64>,
    pub remaining_late_share: Option<f64>,
}

impl CapacityCriterion {
    /// Judges `slots`. Only the fault nearest to the middle of `interval_us` has an allowance, so that an
    /// election which the load caused counts towards the remaining time. A run without a fault fails.
    pub(crate) fn new(
        kind: &'static str,
        slots: &LateSlots,
        interval_us: &Range<u64>,
        faults_us: &[u64],
    ) -> Self {
        let middle_us = interval_us.start.midpoint(interval_us.end);
        let fault_us = faults_us.iter().copied().min_by_key(|fault_us| fault_us.abs_diff(middle_us));
        let costs = compute_fault_costs(slots, interval_us, fault_us.as_slice());
        let (late_share, late_seconds) =
            (sum_slots(slots).compute_share(), costs.late_seconds.first().copied());
        let is_met = late_seconds.is_some_and(|late_seconds| {
            if interval_us.end - interval_us.start >= FULL_RUN_US {
                late_share.is_some_and(|share| share <= MAX_LATE_SHARE)
            } else {
                late_seconds <= MAX_LATE_SECONDS
                    && costs.remaining_late_share.is_some_and(|share| share <= MAX_REMAINING_LATE_SHARE)
            }
        });
        Self { kind, is_met, late_share, late_seconds, remaining_late_share: costs.remaining_late_share }
    }
}

/// Returns the multiple to try after the highest one that passed and the lowest one that failed, if any.
fn choose_multiple(passed: Option<f64>, failed: Option<f64>) -> Option<f64> {
    match (passed, failed) {
        (None, None) => Some(FIRST_MULTIPLE),
        (Some(passed), None) => (passed < MULTIPLE_LIMITS.end).then_some(passed * 2.0),
        (None, Some(failed)) => (failed > MULTIPLE_LIMITS.start).then_some(failed / 2.0),
        (Some(passed), Some(failed)) => {
            (failed > passed * SEARCH_PRECISION).then(|| ((passed + failed) * 50.0).round() / 100.0)
        }
    }
}

/// Runs `capacity` on a new cluster for each multiple of `workload` that a bisection needs. Returns the summary
/// of the highest one that passed, or else of the last. A violation ends the search.
pub async fn search_capacity(
    workload: &Workload,
    curlew_binary: &Path,
    options: &LocalOptions,
) -> Result<Summary, BenchError> {
    let (mut passed, mut failed, mut attempts, mut best) = (None, None, Vec::new(), Summary::default());
    while let Some(multiple) = choose_multiple(passed, failed) {
        let data_directory = options.data_directory.as_ref().map(|path| path.join(multiple.to_string()));
        let options = LocalOptions { data_directory, ..options.clone() };
        let workload = Workload { multiple, ..workload.clone() };
        let summary = Profile::Capacity.run_locally(&workload, curlew_binary, &options).await?;
        let attempt = CapacityAttempt {
            multiple,
            capacity_passed: summary.capacity_passed == Some(true),
            late_seconds: summary.late_seconds.clone(),
            remaining_late_share: summary.remaining_late_share,
            server_cores: summary.server_cores,
            generator_saturated: summary.generator_saturated,
        };
        if workload.shows_progress {
            eprintln!("{attempt:?}");
        }
        *(if attempt.capacity_passed { &mut passed } else { &mut failed }) = Some(multiple);
        if summary.violation_count > 0 {
            return Ok(summary);
        } else if attempt.capacity_passed || passed.is_none() {
            best = summary;
        }
        attempts.push(attempt);
    }
    Ok(Summary { capacity_multiple: passed.or(Some(0.0)), attempts, ..best })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::measure::LateCount;

    #[test]
    fn the_search_ends_just_below_the_capacity() {
        for capacity in (5..320).map(|tenths| f64::from(tenths) / 10.0) {
            let (mut passed, mut failed, mut run_count) = (None, None, 0);
            while let Some(multiple) = choose_multiple(passed, failed) {
                *(if multiple <= capacity { &mut passed } else { &mut failed }) = Some(multiple);
                run_count += 1;
            }
            assert!(passed.unwrap() * SEARCH_PRECISION >= capacity && run_count <= 7, "capacity {capacity}");
        }
    }

    fn is_criterion_met(duration_s: u64, late_slots: &[u64], faults_us: &[u64]) -> bool {
        let count_slot =
            |slot| (slot, LateCount { owed: 100, late: 100 * u64::from(late_slots.contains(&slot)) });
        let slots = (0..duration_s * 20).map(count_slot).collect();
        CapacityCriterion::new("read", &slots, &(0..duration_s * 1_000_000), faults_us).is_met
    }

    #[test]
    fn a_run_of_ten_minutes_is_judged_by_its_late_share_alone() {
        assert!(is_criterion_met(600, &Vec::from_iter(6_000..6_012), &[300_000_000]));
        assert!(!is_criterion_met(600, &Vec::from_iter(6_000..6_013), &[300_000_000]));
        assert!(!is_criterion_met(600, &[], &[]));
    }

    #[test]
    fn only_one_fault_has_an_allowance_and_one_is_required() {
        let is_passed = |late_slots: &[u64], faults_us: &[u64]| is_criterion_met(120, late_slots, faults_us);
        assert!(is_passed(&[200, 1_200, 1_201, 1_202, 1_203, 1_204, 1_205], &[60_000_000]));
        assert!(!is_passed(&[1_200, 1_201, 1_202, 1_203, 1_204, 1_205, 1_206], &[60_000_000]));
        assert!(!is_passed(&[200, 201], &[10_000_000, 60_000_000]));
        assert!(!is_passed(&[], &[]));
    }
}
