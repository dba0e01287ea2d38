//! Groups the executor's batches into replication rounds.
//!
//! A round costs every node a sync and several wake-ups, however little it holds. So while calls
//! overlap, rounds are kept apart by a fixed interval. A call that finds nothing uncommitted never waits.
//! See `journal/thread-hand-offs.md`.

use std::time::Duration;

use bytes::Bytes;

/// A round of this size is worth its fixed cost.
const FULL_ROUND_BYTES: usize = 256 << 10;

pub(super) struct RoundPacer {
    interval: Duration,
    /// The batches of the next round, each with the generation of its permit.
    batches: Vec<(u32, Bytes)>,
    size_bytes: usize,
    /// Whether the first of `batches` arrived while an earlier round was uncommitted.
    is_overlapping: bool,
    next_round_at: Duration,
}

impl RoundPacer {
    pub fn new(interval: Duration) -> Self {
        Self {
            interval,
            batches: Vec::new(),
            size_bytes: 0,
            is_overlapping: false,
            next_round_at: Duration::ZERO,
        }
    }

    pub fn add_batch(&mut self, generation: u32, batch: Bytes, has_uncommitted_round: bool) {
        if self.batches.is_empty() {
            self.is_overlapping = has_uncommitted_round;
        }
        self.size_bytes += batch.len();
        self.batches.push((generation, batch));
    }

    /// Returns when the next round starts, if any batch waits for it.
    pub fn get_start_time(&self) -> Option<Duration> {
        let must_wait = self.is_overlapping && self.size_bytes < FULL_ROUND_BYTES;
        (!self.batches.is_empty()).then_some(if must_wait { self.next_round_at } else { Duration::ZERO })
    }

    /// Returns the batches of the round that starts at `now`.
    pub fn start_round(&mut self, now: Duration) -> Vec<(u32, Bytes)> {
        self.next_round_at = now + self.interval;
        self.size_bytes = 0;
        std::mem::take(&mut self.batches)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INTERVAL: Duration = Duration::from_millis(1);

    #[test]
    fn only_a_small_batch_that_overlaps_a_round_waits() {
        for (size_bytes, overlaps, expected) in
            [(1, false, Duration::ZERO), (1, true, 8 * INTERVAL), (FULL_ROUND_BYTES, true, Duration::ZERO)]
        {
            let mut pacer = RoundPacer::new(INTERVAL);
            pacer.start_round(7 * INTERVAL);
            assert_eq!(pacer.get_start_time(), None);
            pacer.add_batch(1, vec![0; size_bytes].into(), overlaps);
            pacer.add_batch(1, vec![0].into(), true);
            assert_eq!(pacer.get_start_time(), Some(expected));
            assert_eq!(pacer.start_round(expected).len(), 2);
        }
    }
}
