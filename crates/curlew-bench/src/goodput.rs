//! Counts the calls that succeeded within 100 ms, over time.

use std::ops::Range;

use foldhash::HashMap;
use serde::{Deserialize, Serialize};

use crate::measure::{LATE_THRESHOLD_US, LateCount};

pub(crate) const GOODPUT_SLOT_US: u64 = 100_000;
/// The share of the calls that may fail or be late in a load that counts as sustained, or as back to normal.
pub(crate) const MAX_LATE_CALL_SHARE: f64 = 0.01;
/// How long the calls must stay normal for a recovery.
const RECOVERED_SLOT_COUNT: usize = 30;

/// One call of a healthy client that has ended.
pub(crate) struct EndedCall {
    pub is_write: bool,
    /// Whether it has a result, or an error of the application.
    pub is_successful: bool,
    pub scheduled_us: u64,
    /// When its last attempt was sent if that is tracked, and else `scheduled_us`.
    pub attempted_us: u64,
    pub received_us: u64,
}

impl EndedCall {
    pub fn is_late(&self) -> bool {
        !self.is_successful || self.received_us > self.scheduled_us + LATE_THRESHOLD_US
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Slot {
    /// The calls that were scheduled in the slot.
    calls: LateCount,
    /// The reads and the writes that succeeded in the slot, within 100 ms of `attempted_us`.
    success_counts: [u64; 2],
}

/// Counts by time, in units of [`GOODPUT_SLOT_US`].
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Goodput {
    slots: HashMap<u64, Slot>,
}

impl Goodput {
    pub fn record_call(&mut self, call: &EndedCall) {
        self.slots.entry(call.scheduled_us / GOODPUT_SLOT_US).or_default().calls.add(call.is_late());
        if call.is_successful && call.received_us <= call.attempted_us + LATE_THRESHOLD_US {
            let slot = self.slots.entry(call.received_us / GOODPUT_SLOT_US).or_default();
            slot.success_counts[usize::from(call.is_write)] += 1;
        }
    }

    pub fn merge(&mut self, other: Self) {
        for (index, Slot { calls, success_counts }) in other.slots {
            let slot = self.slots.entry(index).or_default();
            slot.calls.merge(calls);
            slot.success_counts = [0, 1].map(|kind| slot.success_counts[kind] + success_counts[kind]);
        }
    }

    fn list_slots(&self, interval_us: &Range<u64>) -> impl Iterator<Item = Slot> {
        let indexes = interval_us.start / GOODPUT_SLOT_US..interval_us.end / GOODPUT_SLOT_US;
        indexes.map(|index| self.slots.get(&index).copied().unwrap_or_default())
    }

    /// Returns the reads and the writes that succeeded in time during `interval_us`.
    pub fn count_successes(&self, interval_us: &Range<u64>) -> [u64; 2] {
        [0, 1].map(|kind| self.list_slots(interval_us).map(|slot| slot.success_counts[kind]).sum())
    }

    /// Returns the time from the start of `interval_us` until the calls were normal for 3 s, or for a third
    /// of a shorter interval.
    pub fn measure_recovery_us(&self, interval_us: &Range<u64>) -> Option<u64> {
        let is_normal =
            |slot: Slot| slot.calls.compute_share().is_none_or(|share| share <= MAX_LATE_CALL_SHARE);
        let states: Vec<bool> = self.list_slots(interval_us).map(is_normal).collect();
        let mut windows = states.windows((states.len() / 3).clamp(1, RECOVERED_SLOT_COUNT));
        windows.position(|window| !window.contains(&false)).map(|index| index as u64 * GOODPUT_SLOT_US)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn goodput_counts_from_the_last_attempt_and_recovery_from_the_schedule() {
        let mut goodput = Goodput::default();
        for index in 0..100 {
            // Calls of the first second need a retry, and the one at 2 s fails.
            let scheduled_us = index * GOODPUT_SLOT_US;
            let attempted_us = scheduled_us + if index < 10 { 500_000 } else { 0 };
            let received_us = attempted_us + if index == 5 { 100_001 } else { 1_000 };
            let (is_write, is_successful) = (index % 2 == 1, index != 20);
            goodput.record_call(&EndedCall {
                is_write,
                is_successful,
                scheduled_us,
                attempted_us,
                received_us,
            });
        }
        assert_eq!(goodput.count_successes(&(0..10_000_000)), [49, 49]);
        assert_eq!(goodput.measure_recovery_us(&(0..10_000_000)), Some(2_100_000));
        assert_eq!(goodput.measure_recovery_us(&(0..1_000_000)), None);
    }
}
