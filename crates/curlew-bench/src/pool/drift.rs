//! How a worker host's clock drifted from the coordinator's after its workers had started.

/// What to add to a host's clock to get the coordinator's, at one time.
#[derive(Clone, Copy)]
pub(super) struct ClockShift {
    /// When it was measured.
    pub at_us: u64,
    pub shift_us: i64,
    /// Half of the shortest round trip, within which the host read its clock.
    pub error_us: u64,
}

/// A host's shifts in order of time. Its workers use the first throughout.
#[derive(Clone)]
pub(crate) struct ClockDrift(pub(super) Vec<ClockShift>);

impl ClockDrift {
    /// Converts a time that a worker recorded to the coordinator's clock. `u64::MAX`, for never, stays.
    pub fn correct_time_us(&self, time_us: u64) -> u64 {
        if time_us == u64::MAX {
            return time_us;
        }
        let index = self.0.partition_point(|shift| shift.at_us <= time_us);
        let (before, after) = (self.0[index.saturating_sub(1)], self.0[index.min(self.0.len() - 1)]);
        let fraction =
            time_us.saturating_sub(before.at_us) as f64 / (after.at_us - before.at_us).max(1) as f64;
        let change_us = ((after.shift_us - before.shift_us) as f64 * fraction) as i64;
        time_us.saturating_add_signed(before.shift_us + change_us - self.0[0].shift_us)
    }

    /// Returns how far a corrected time can be off, if the drift kept its direction between two shifts.
    pub fn compute_corrected_error_us(&self) -> u64 {
        let compute_error_us = |pair: &[ClockShift]| {
            pair[0].error_us.max(pair[1].error_us) + pair[0].shift_us.abs_diff(pair[1].shift_us)
        };
        self.0.windows(2).map(compute_error_us).fold(self.0[0].error_us, u64::max)
    }

    /// Returns how far a time that was not corrected can be off.
    pub fn compute_uncorrected_error_us(&self) -> u64 {
        self.0
            .iter()
            .map(|shift| shift.error_us + shift.shift_us.abs_diff(self.0[0].shift_us))
            .fold(0, u64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_corrected_by_the_drift_between_the_nearest_shifts() {
        let shifts = [(10_000, 500), (20_000, 600), (30_000, 700), (40_000, 660)];
        let drift =
            ClockDrift(shifts.map(|(at_us, shift_us)| ClockShift { at_us, shift_us, error_us: 7 }).into());
        let corrected =
            [5_000, 15_000, 30_000, 35_000, 50_000, u64::MAX].map(|time| drift.correct_time_us(time));
        assert_eq!(corrected, [5_000, 15_050, 30_200, 35_180, 50_160, u64::MAX]);
        assert_eq!((drift.compute_corrected_error_us(), drift.compute_uncorrected_error_us()), (107, 207));
    }
}
