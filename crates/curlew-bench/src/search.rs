//! Chooses the rates at which `max-writes` looks for the highest sustained one.
//!
//! It is a staircase: up after a sustained step and down after another, by a factor that shrinks at each
//! reversal. Unlike a bisection, it recovers from a step that one unlucky stall has failed.

/// The write p99 up to which a step counts as sustained.
pub const MAX_WRITE_P99_US: u64 = 25_000;
/// The steps of full length that fit the duration. One that is far too fast ends early.
pub const STEP_COUNT: u64 = 20;
const MAX_FACTOR: f64 = 2.0;
const MIN_FACTOR: f64 = 1.02;
/// After this many steps in one direction, the factor grows again.
const ACCELERATION_STEP_COUNT: u32 = 3;
/// Keeps enough writes in a step for a percentile.
const MIN_WRITES_PER_S: f64 = 50.0;

pub struct RateSearch {
    pub writes_per_s: f64,
    factor: f64,
    is_rising: bool,
    /// The steps since the last reversal.
    run_length: u32,
}

impl RateSearch {
    pub fn new(writes_per_s: f64) -> Self {
        Self { writes_per_s, factor: MAX_FACTOR, is_rising: true, run_length: 0 }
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
        self.writes_per_s = (self.writes_per_s * factor).max(MIN_WRITES_PER_S);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the best sustained rate as a share of `capacity`, if the step at `stalled_index` fails anyway.
    fn find_share(capacity: f64, stalled_index: Option<u64>) -> f64 {
        let (mut search, mut best) = (RateSearch::new(5_000.0), 0.0_f64);
        for index in 0..STEP_COUNT {
            let is_sustained = search.writes_per_s <= capacity && stalled_index != Some(index);
            best = best.max(if is_sustained { search.writes_per_s } else { 0.0 });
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
