//! Measures the packet loss and the delay on the paths to a gateway's clients, against its own past. See `journal/slow-gateways.md`.
//!
//! Each shard reads the kernel's counters of some sockets before a write, and again after a retransmission timeout.

use std::collections::{HashSet, VecDeque};
use std::os::fd::{AsRawFd, BorrowedFd, RawFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::tcp_info::{TcpInfo, read_tcp_info};
use crate::core::ConnectionId;

const ROUND_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLES_PER_ROUND: usize = 48;
const SAMPLE_DURATION: Duration = Duration::from_millis(400);
const WINDOW_DURATION: Duration = Duration::from_secs(3);
/// The time constant of the baseline's moving average.
const BASELINE_DURATION: Duration = Duration::from_secs(600);
/// The weight in the baseline of the samples of a degraded period. A short past would soon take the fault for normal.
const DEGRADED_WEIGHT: f64 = 0.02;
/// Chance alone exceeds twice the expected number of lossy clients by this many in about one window of a million.
const CLIENT_COUNT_MARGIN: f64 = 8.0;
/// A connection is *delayed* if its round trip exceeds its shortest by this, which delayed acknowledgements do not cause.
const MIN_QUEUE_DELAY: Duration = Duration::from_millis(50);
/// Fewer samples show no common delay.
const MIN_DELAY_SAMPLE_COUNT: usize = 100;
/// The excess delay that a significant excess of lossy or delayed clients counts as. It is the least at which a gateway
/// withdraws. Smaller excesses count in proportion, so that the leader sees a burst that all gateways share.
const SIGNIFICANT_DELAY: Duration = Duration::from_millis(25);
const MAX_DELAY: Duration = Duration::from_secs(1);

struct Sample {
    ended_at: Instant,
    descriptor: RawFd,
    segment_count: u32,
    has_loss: bool,
    is_delayed: bool,
}

/// The samples of all shards of a gateway.
#[derive(Default)]
pub(super) struct LossWindow {
    samples: VecDeque<Sample>,
    /// Decaying sums of the samples that have left the window.
    past_segment_count: f64,
    past_loss_count: f64,
    past_sample_count: f64,
    past_delayed_count: f64,
    updated_at: Option<Instant>,
    is_degraded: bool,
}

impl LossWindow {
    /// Returns the delay by which the paths to the clients count as worse than they were.
    fn measure_excess_delay(&mut self, now: Instant) -> Duration {
        let elapsed = now - self.updated_at.replace(now).unwrap_or(now);
        let weight = (-elapsed.div_duration_f64(BASELINE_DURATION)).exp();
        self.past_segment_count *= weight;
        self.past_loss_count *= weight;
        self.past_sample_count *= weight;
        self.past_delayed_count *= weight;
        let weight = if self.is_degraded { DEGRADED_WEIGHT } else { 1.0 };
        while let Some(sample) = self.samples.pop_front_if(|sample| now >= sample.ended_at + WINDOW_DURATION)
        {
            self.past_segment_count += weight * f64::from(sample.segment_count);
            self.past_loss_count += weight * f64::from(sample.has_loss);
            self.past_sample_count += weight;
            self.past_delayed_count += weight * f64::from(sample.is_delayed);
        }
        let excess = self.compute_lossy_excess().max(self.compute_delayed_excess());
        self.is_degraded = excess >= 1.0;
        SIGNIFICANT_DELAY.mul_f64(excess.max(0.0)).min(MAX_DELAY)
    }

    /// Returns the excess of delayed samples, which is 1 if their share exceeds twice its past value by a third.
    fn compute_delayed_excess(&self) -> f64 {
        let delayed_count = self.samples.iter().filter(|sample| sample.is_delayed).count();
        let past_share = (self.past_delayed_count + 1.0) / (self.past_sample_count + 1.0);
        let share = delayed_count as f64 / self.samples.len().max(MIN_DELAY_SAMPLE_COUNT) as f64;
        (share - past_share) / (past_share + 1.0 / 3.0)
    }

    /// Returns the excess of clients that lose segments, which is significant from 1. A client counts once, however much
    /// it loses.
    fn compute_lossy_excess(&self) -> f64 {
        let segment_count: f64 = self.samples.iter().map(|sample| f64::from(sample.segment_count)).sum();
        let lossy_descriptors: HashSet<RawFd> =
            self.samples.iter().filter(|sample| sample.has_loss).map(|sample| sample.descriptor).collect();
        // The added loss makes a short past predict a high rate.
        let expected_count = segment_count * (self.past_loss_count + 1.0) / (self.past_segment_count + 1.0);
        (lossy_descriptors.len() as f64 - expected_count) / (expected_count + CLIENT_COUNT_MARGIN)
    }
}

/// One shard's samples in progress.
pub(super) struct LossSampler {
    window: Arc<Mutex<LossWindow>>,
    /// Each with its end time, and the counters at its start.
    pending: VecDeque<(ConnectionId, Duration, TcpInfo)>,
    remaining_count: usize,
    next_round_at: Duration,
}

impl LossSampler {
    pub fn new(window: Arc<Mutex<LossWindow>>) -> Self {
        Self { window, pending: VecDeque::new(), remaining_count: 0, next_round_at: Duration::ZERO }
    }

    /// Starts a sample of connection `id`, which is about to be written, unless the round has all its samples.
    pub fn record_write<'a>(
        &mut self,
        now: Duration,
        id: ConnectionId,
        find_socket: impl FnOnce() -> Option<BorrowedFd<'a>>,
    ) {
        let Some(remaining_count) = self.remaining_count.checked_sub(1) else { return };
        self.remaining_count = remaining_count;
        if self.pending.iter().all(|(other_id, ..)| *other_id != id)
            && let Some(info) = find_socket().and_then(read_tcp_info)
        {
            self.pending.push_back((id, now + SAMPLE_DURATION, info));
        }
    }

    /// Ends the due samples, and returns the excess delay of the gateway's clients, if a round is due.
    pub fn finish_round<'a>(
        &mut self,
        now: Duration,
        find_socket: impl Fn(ConnectionId) -> Option<BorrowedFd<'a>>,
    ) -> Option<Duration> {
        if now < self.next_round_at {
            return None;
        }
        (self.remaining_count, self.next_round_at) = (SAMPLES_PER_ROUND, now + ROUND_INTERVAL);
        let (mut samples, ended_at) = (Vec::new(), Instant::now());
        while let Some((id, _, start)) = self.pending.pop_front_if(|(_, ends_at, _)| now >= *ends_at) {
            let Some(socket) = find_socket(id) else { continue };
            // A receiver with a full buffer drops segments itself.
            samples.extend(read_tcp_info(socket).filter(|end| !end.has_slow_reader).map(|end| {
                Sample {
                    ended_at,
                    descriptor: socket.as_raw_fd(),
                    // A stalled connection sends nothing until its next timeout.
                    segment_count: (end.segments.sent_count.wrapping_sub(start.segments.sent_count))
                        .max(end.is_stalled.into()),
                    has_loss: end.is_stalled
                        || end.segments.lost_count.wrapping_sub(start.segments.lost_count).cast_signed() > 0,
                    is_delayed: end.queue_delay >= MIN_QUEUE_DELAY,
                }
            }));
        }
        let mut window = self.window.lock();
        window.samples.extend(samples.into_iter().filter(|sample| sample.segment_count > 0));
        Some(window.measure_excess_delay(Instant::now()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Samples one segment to each of 1,000 clients a second, and returns the first second with an excess.
    fn find_excess_time_s(has_loss: impl Fn(u64, u64) -> bool) -> Option<u64> {
        list_degraded_times_s(has_loss, |_, _| false).first().copied()
    }

    fn list_degraded_times_s(
        has_loss: impl Fn(u64, u64) -> bool,
        is_delayed: impl Fn(u64, u64) -> bool,
    ) -> Vec<u64> {
        let (mut window, start) = (LossWindow::default(), Instant::now());
        (0..60)
            .filter(|&time_s| {
                let ended_at = start + Duration::from_secs(time_s);
                window.samples.extend((0..1000).map(|index| Sample {
                    ended_at,
                    descriptor: index as RawFd,
                    segment_count: 1,
                    has_loss: has_loss(time_s, index),
                    is_delayed: is_delayed(time_s, index),
                }));
                window.measure_excess_delay(ended_at) > SIGNIFICANT_DELAY
            })
            .collect()
    }

    #[test]
    fn new_loss_of_one_percent_is_an_excess() {
        assert_eq!(find_excess_time_s(|time_s, index| time_s >= 30 && index % 100 == time_s), Some(30));
    }

    #[test]
    fn a_new_delay_of_most_clients_is_an_excess_but_a_constant_one_or_that_of_a_minority_is_not() {
        assert_eq!(list_degraded_times_s(|_, _| false, |time_s, _| time_s >= 30), Vec::from_iter(31..60));
        assert!(list_degraded_times_s(|_, _| false, |_, index| index % 5 > 0).is_empty());
        assert!(list_degraded_times_s(|_, _| false, |time_s, index| time_s >= 30 && index < 300).is_empty());
    }

    #[test]
    fn loss_that_starts_early_stays_an_excess() {
        let has_loss = |time_s, index| time_s >= 6 && index % 10 == time_s % 10;
        assert_eq!(list_degraded_times_s(has_loss, |_, _| false), Vec::from_iter(6..60));
    }

    #[test]
    fn constant_loss_is_no_excess() {
        assert_eq!(find_excess_time_s(|time_s, index| index % 20 == time_s % 20), None);
    }

    #[test]
    fn a_few_clients_that_lose_every_segment_are_no_excess() {
        assert_eq!(find_excess_time_s(|time_s, index| time_s >= 30 && index < 5), None);
    }
}
