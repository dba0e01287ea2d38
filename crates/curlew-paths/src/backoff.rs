//! Slows down changes of path that do not help.

use std::time::Duration;

use crate::delay::Delay;

/// The factor is at most 2 to the power of this.
const MAX_EXPONENT: u32 = 6;
/// Each such interval without a change halves the factor.
const DECAY_INTERVAL: Duration = Duration::from_secs(30);
/// The base duration of a probation.
const PROBATION_DURATION: Duration = Duration::from_secs(30);
/// The limit of a penalty's duration, and of its probation's.
const MAX_PENALTY_DURATION: Duration = Duration::from_secs(300);

/// Counts recent changes. A change that another one follows has not helped, and doubles the factor.
#[derive(Default)]
pub struct Backoff {
    change_count: u32,
    decay_starts_at: Duration,
}

impl Backoff {
    /// Counts a change at `now`.
    pub fn record_change(&mut self, now: Duration) {
        self.change_count = self.count_changes(now).min(MAX_EXPONENT) + 1;
        self.decay_starts_at = now;
    }

    /// Returns the multiplier of the wait before the next change.
    pub fn get_factor(&self, now: Duration) -> u32 {
        1 << self.count_changes(now).saturating_sub(1)
    }

    /// Returns the factor that a change at `now` would set.
    pub fn get_next_factor(&self, now: Duration) -> u32 {
        1 << self.count_changes(now).min(MAX_EXPONENT)
    }

    fn count_changes(&self, now: Duration) -> u32 {
        let interval_count = now.saturating_sub(self.decay_starts_at).as_secs() / DECAY_INTERVAL.as_secs();
        self.change_count.saturating_sub(interval_count as u32)
    }
}

/// The delay that a path had when it lost its load. Without load it may measure as fast, so that delay stays its
/// lower bound for a period.
/// A *probation* follows, and both double if the path fails again soon after that.
#[derive(Default)]
pub struct Penalty {
    delay: Duration,
    expires_at: Duration,
    probation_ends_at: Duration,
    backoff: Backoff,
}

impl Penalty {
    /// Sets the lower bound to `delay` for `base_duration`, times the backoff factor.
    pub fn record_delay(&mut self, now: Duration, delay: Duration, base_duration: Duration) {
        self.backoff.record_change(now);
        let duration = base_duration * self.backoff.get_factor(now);
        (self.delay, self.expires_at) = (delay, now + duration.min(MAX_PENALTY_DURATION));
        let probation = (PROBATION_DURATION * self.backoff.get_factor(now)).min(MAX_PENALTY_DURATION);
        self.probation_ends_at = self.expires_at + probation;
        self.backoff.decay_starts_at = self.probation_ends_at;
    }

    /// Returns `measured`, raised to the lower bound while the penalty lasts.
    pub fn adjust_delay(&self, now: Duration, measured: Delay) -> Delay {
        let min_delay = if now < self.expires_at { self.delay } else { Duration::ZERO };
        Delay { low: measured.low.max(min_delay), high: measured.high.max(min_delay) }
    }

    /// Ends the penalty and starts the decay, because the path has load again.
    pub fn record_retry(&mut self, now: Duration) {
        (self.expires_at, self.probation_ends_at) = (now, now);
        self.backoff.decay_starts_at = self.backoff.decay_starts_at.min(now);
    }

    /// Returns whether the penalty or its probation lasts.
    pub fn is_on_probation(&self, now: Duration) -> bool {
        now < self.probation_ends_at
    }

    /// Returns whether the next penalty would have its base duration.
    pub fn has_decayed(&self, now: Duration) -> bool {
        self.backoff.count_changes(now) == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_factor_doubles_is_capped_and_decays() {
        let mut backoff = Backoff::default();
        let factors = [(); 9].map(|()| {
            backoff.record_change(Duration::ZERO);
            backoff.get_factor(Duration::ZERO)
        });
        assert_eq!(factors, [1, 2, 4, 8, 16, 32, 64, 64, 64]);
        assert_eq!([1, 2, 6, 100].map(|count| backoff.get_factor(DECAY_INTERVAL * count)), [32, 16, 1, 1]);
    }
}
