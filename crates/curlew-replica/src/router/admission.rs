//! Decides whether the node takes another mutation, so that those it takes keep their latency.
//!
//! A forwarded mutation can no longer be refused, so the delay must be predicted. By Little's law it is
//! the number pending divided by the rate at which they complete, and that rate shows the cluster's
//! capacity only while calls queue. Until then only the fixed limits apply. See `journal/overload.md`.

use std::collections::HashMap;
use std::time::Duration;

use curlew_protocol::link::is_within_share;
use curlew_types::limits::{MAX_PENDING_BYTES, OVERLOAD_GRACE_MS, TARGET_QUEUE_DELAY_MS};

use crate::AdmissionConfig;
use crate::fair_queue::Caller;

const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(TARGET_QUEUE_DELAY_MS);
/// The predicted delay that a burst may reach, and how long a queue may stand before that shrinks.
const GRACE: Duration = Duration::from_millis(OVERLOAD_GRACE_MS);
/// The least time over which a rate is measured.
const WINDOW: Duration = Duration::from_millis(100);
/// A measurement is void after this long without a completion. It is longer than any one call runs.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(2);
/// After a refusal the overload counts as continuing for this long, although the delay is on target.
const SHEDDING_RETENTION: Duration = Duration::from_millis(500);
/// How long the least delay is remembered.
const BASE_DELAY_LIFETIME: Duration = Duration::from_secs(30);
/// A backlog that grows by this share of the completions is an overload, and not the rest of a burst.
const OVERLOAD_GROWTH_SHARE: f64 = 0.1;
/// The allowed delay shrinks this much slower than time passes, so that half of the capacity serves
/// new calls while a backlog drains.
const DRAIN_SLOWDOWN: u32 = 2;

/// While one caller is the overload, the others together may have this many times `min_pending_mutations`.
const OTHER_CALLERS_LIMIT_FACTOR: usize = 4;

const CALLER_REFUSAL: &str = "too many mutations are pending on this node for this caller to add one";

/// Measures the rate of completions while even the fastest of them is delayed.
#[derive(Default)]
struct BacklogMeter {
    window_start: Duration,
    window_count: u32,
    window_min_delay: Duration,
    /// The part of the window in which nothing was pending. It says nothing about the capacity.
    window_idle_time: Duration,
    last_completed_at: Duration,
    /// During a run of delayed windows, when the allowed delay will have shrunk to zero.
    drained_at: Option<Duration>,
    /// The last three windows of that run, newest first.
    windows: [Window; 3],
}

#[derive(Clone, Copy, Default)]
struct Window {
    rate_per_s: f64,
    completed_count: u32,
    /// The calls that were pending at its end.
    pending_count: usize,
}

impl BacklogMeter {
    /// Records a completion. If it ends a window, returns the window's least delay.
    fn record(
        &mut self,
        now: Duration,
        delay: Duration,
        threshold: Duration,
        pending_count: usize,
    ) -> Option<Duration> {
        if now >= self.window_start + MEASUREMENT_LIFETIME {
            *self = Self { window_start: now, ..Self::default() };
        }
        self.window_min_delay = if self.window_count == 0 { delay } else { self.window_min_delay.min(delay) };
        self.window_count += 1;
        self.last_completed_at = now;
        let elapsed = now.checked_sub(self.window_start).filter(|&elapsed| elapsed >= WINDOW)?;
        if self.window_min_delay >= threshold {
            let busy_time = elapsed.saturating_sub(self.window_idle_time).max(Duration::from_millis(1));
            let rate_per_s = f64::from(self.window_count) / busy_time.as_secs_f64();
            self.windows.rotate_right(1);
            self.windows[0] = Window { rate_per_s, completed_count: self.window_count, pending_count };
            let drain_time = self
                .predict_growing_delay()
                .map_or(GRACE + GRACE * DRAIN_SLOWDOWN, |delay| delay * DRAIN_SLOWDOWN);
            self.drained_at = Some(self.drained_at.unwrap_or(Duration::MAX).min(now + drain_time));
        } else {
            (self.drained_at, self.windows) = Default::default();
        }
        (self.window_start, self.window_count, self.window_idle_time) = (now, 0, Duration::ZERO);
        Some(self.window_min_delay)
    }

    /// Returns the delay of a new call, up to `GRACE`, if the backlog grew in each of the last two windows.
    fn predict_growing_delay(&self) -> Option<Duration> {
        let has_grown = |pair: &[Window]| {
            let growth_count = pair[0].pending_count.saturating_sub(pair[1].pending_count);
            growth_count as f64 > f64::from(pair[0].completed_count) * OVERLOAD_GROWTH_SHARE
        };
        let rate_per_s = self.get_rate_per_s().filter(|_| self.windows.windows(2).all(has_grown))?;
        Some(Duration::from_secs_f64(self.windows[0].pending_count as f64 / rate_per_s).min(GRACE))
    }

    /// Returns the best of three windows, because one that holds a stall says nothing about the capacity.
    fn get_rate_per_s(&self) -> Option<f64> {
        let rates_per_s = self.windows.map(|window| window.rate_per_s);
        (rates_per_s[2] > 0.0).then(|| rates_per_s.into_iter().fold(0.0, f64::max))
    }

    /// Returns the calls that complete within `delay`, if there is a backlog.
    fn predict_count(&self, now: Duration, delay: Duration) -> Option<usize> {
        let rate_per_s = self.get_rate_per_s().filter(|_| now < self.window_start + MEASUREMENT_LIFETIME)?;
        Some((rate_per_s * delay.as_secs_f64()) as usize)
    }
}

#[derive(Default)]
struct Load {
    count: usize,
    size_bytes: usize,
    meter: BacklogMeter,
}

pub(super) struct AdmissionControl {
    config: AdmissionConfig,
    node: Load,
    /// The callers with a pending mutation. Never iterated, so its order cannot affect behaviour.
    callers: HashMap<Caller, Load>,
    /// The delay without queueing, which is that of the network and the disks, and when it expires.
    base_delay: Option<(Duration, Duration)>,
    /// Since when every window has ended at the least limit.
    min_limit_since: Option<Duration>,
    shedding_until: Duration,
    /// The caller that was lately refused while it had most of the pending calls, and when that expires.
    dominant_caller: Option<(Caller, Duration)>,
    /// The meters take no completion of a call that was accepted before this time.
    measured_from: Duration,
}

impl AdmissionControl {
    pub fn new(config: AdmissionConfig) -> Self {
        let (node, callers, base_delay, shedding_until, measured_from) = Default::default();
        Self {
            config,
            node,
            callers,
            base_delay,
            min_limit_since: None,
            shedding_until,
            dominant_caller: None,
            measured_from,
        }
    }

    /// Returns the pending calls and their bytes.
    pub fn get_size(&self) -> (usize, usize) {
        (self.node.count, self.node.size_bytes)
    }

    /// Returns whether half of one of the fixed limits is in use.
    pub fn is_half_full(&self) -> bool {
        self.node.count >= self.config.max_pending_mutations / 2
            || self.node.size_bytes >= MAX_PENDING_BYTES / 2
    }

    /// Returns whether a mutation was lately refused because of the node's delay.
    pub fn is_shedding(&self, now: Duration) -> bool {
        now < self.shedding_until
    }

    /// Returns why another mutation of `caller` is refused, if it is.
    pub fn check_caller(&mut self, now: Duration, caller: &Caller) -> Result<(), &'static str> {
        self.check_share(caller)?;
        let idle = Load::default();
        let own = self.callers.get(caller).unwrap_or(&idle);
        // The executor serves the others first, so this caller's backlog does not show in the node's meter.
        let own_limit = own.meter.predict_count(now, GRACE).unwrap_or(usize::MAX);
        let own_count = own.count;
        if own_count >= own_limit.max(self.config.min_pending_mutations) {
            self.record_refusal(now, caller, own_count);
            return Err(CALLER_REFUSAL);
        }
        // In fair order, the call waits for no more calls of each other caller than its own has pending.
        let ahead_count = self.node.count.min(self.callers.len() * (own_count + 1));
        if self.compute_limit(now).is_some_and(|limit| !is_within_share(own_count, ahead_count, limit))
            && !self.is_delayed_by_other_caller(now, caller, own_count)
        {
            self.shedding_until = now + SHEDDING_RETENTION;
            self.record_refusal(now, caller, own_count);
            return Err("mutations arrive faster than the cluster commits them");
        }
        Ok(())
    }

    fn get_dominant_caller(&self, now: Duration) -> Option<&Caller> {
        self.dominant_caller.as_ref().filter(|(_, expires_at)| now < *expires_at).map(|(caller, _)| caller)
    }

    fn record_refusal(&mut self, now: Duration, caller: &Caller, own_count: usize) {
        if 2 * own_count > self.node.count
            && self.get_dominant_caller(now).is_none_or(|dominant| dominant == caller)
        {
            self.dominant_caller = Some((caller.clone(), now + SHEDDING_RETENTION));
        }
    }

    /// Returns whether the node's measured rate is that of another caller's calls. The executor shares time,
    /// so that rate does not predict the wait of `caller`, whose calls may be far shorter.
    fn is_delayed_by_other_caller(&self, now: Duration, caller: &Caller, own_count: usize) -> bool {
        let min_count = self.config.min_pending_mutations;
        self.get_dominant_caller(now).filter(|dominant| *dominant != caller).is_some_and(|dominant| {
            let dominant_count = self.callers.get(dominant).map_or(0, |load| load.count);
            own_count < min_count && self.node.count - dominant_count < OTHER_CALLERS_LIMIT_FACTOR * min_count
        })
    }

    /// Returns why `caller` may hold no more of the fixed limits, if it may not.
    pub fn check_share(&self, caller: &Caller) -> Result<(), &'static str> {
        let (count, size_bytes) = self.callers.get(caller).map_or((0, 0), |own| (own.count, own.size_bytes));
        let is_allowed = is_within_share(count, self.node.count, self.config.max_pending_mutations)
            && is_within_share(size_bytes, self.node.size_bytes, MAX_PENDING_BYTES);
        if is_allowed { Ok(()) } else { Err(CALLER_REFUSAL) }
    }

    fn compute_limit(&self, now: Duration) -> Option<usize> {
        let meter = &self.node.meter;
        let delay =
            (meter.drained_at?.saturating_sub(now) / DRAIN_SLOWDOWN).clamp(self.get_target_delay(), GRACE);
        Some(meter.predict_count(now, delay)?.max(self.compute_min_limit(now)?))
    }

    fn compute_min_limit(&self, now: Duration) -> Option<usize> {
        let min_count = self.config.min_pending_mutations;
        Some(self.node.meter.predict_count(now, GRACE)?.clamp(min_count.div_ceil(4), min_count))
    }

    fn get_target_delay(&self) -> Duration {
        (TARGET_QUEUE_DELAY + 2 * self.base_delay.map_or(Duration::ZERO, |(delay, _)| delay)).min(GRACE)
    }

    pub fn add_call(&mut self, now: Duration, caller: &Caller, size_bytes: usize) {
        if self.node.count == 0 {
            self.node.meter.window_idle_time += now.saturating_sub(self.node.meter.last_completed_at);
        }
        for load in [&mut self.node, self.callers.entry(caller.clone()).or_default()] {
            load.count += 1;
            load.size_bytes += size_bytes;
        }
    }

    /// Removes a call that was accepted at `accepted_at`, and that has been answered.
    pub fn remove_call(&mut self, now: Duration, caller: &Caller, size_bytes: usize, accepted_at: Duration) {
        let (delay, target_delay) = (now.saturating_sub(accepted_at), self.get_target_delay());
        let is_measured = accepted_at >= self.measured_from;
        let own = self.callers.get_mut(caller).expect("the caller has a pending call");
        for load in [&mut self.node, &mut *own] {
            load.count -= 1;
            load.size_bytes -= size_bytes;
        }
        if own.count == 0 {
            self.callers.remove(caller);
        } else if is_measured {
            own.meter.record(now, delay, target_delay, own.count);
        }
        let threshold = if self.is_shedding(now) { Duration::ZERO } else { target_delay };
        if is_measured && let Some(min_delay) = self.node.meter.record(now, delay, threshold, self.node.count)
        {
            self.update_base_delay(now, min_delay);
        }
    }

    fn update_base_delay(&mut self, now: Duration, min_delay: Duration) {
        // A delay that remains at the least limit is not queueing: a disk or the network has slowed down.
        let min_limit = self.compute_min_limit(now);
        let is_at_min_limit =
            min_limit.is_some_and(|limit| self.node.count <= limit) && self.compute_limit(now) == min_limit;
        self.min_limit_since = is_at_min_limit.then(|| self.min_limit_since.unwrap_or(now));
        // Calls that were admitted under a higher limit, and single stalls, say nothing about that.
        let is_proven = self.min_limit_since.is_some_and(|since| now >= since + min_delay + GRACE);
        let is_replaced = |(delay, expires_at)| {
            min_delay <= delay || is_proven || (now >= expires_at && !self.is_shedding(now))
        };
        if self.base_delay.is_none_or(is_replaced) {
            self.base_delay = Some((min_delay, now + BASE_DELAY_LIFETIME));
        }
    }

    /// Forgets the backlog, because the leader changed: the pending calls waited for that, not in a queue.
    pub fn restart_measurement(&mut self, now: Duration) {
        self.measured_from = now;
        (self.node.meter, self.shedding_until, self.dominant_caller) = Default::default();
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    /// One millisecond of a cluster that executes calls in arrival order.
    #[derive(Clone, Copy)]
    struct Conditions {
        arrival_count: u64,
        capacity: usize,
        commit_delay_ms: u64,
    }

    const NORMAL: Conditions = Conditions { arrival_count: 10, capacity: 20, commit_delay_ms: 2 };

    #[derive(Debug, Default)]
    struct Summary {
        refused_count: u64,
        completed_count: u64,
        max_delay_ms: u64,
    }

    /// Runs 5 s of `NORMAL` and then `phases` of the given milliseconds. Returns each one's summary.
    fn run_phases(caller_count: u64, phases: &[(u64, Conditions)]) -> Vec<Summary> {
        let mut control = AdmissionControl::new(AdmissionConfig::default());
        let (mut queued, mut executed) = (VecDeque::new(), VecDeque::new());
        let (mut now_ms, mut call_count) = (0, 0);
        let mut run_phase = |&(duration_ms, conditions): &(u64, Conditions)| {
            let mut summary = Summary::default();
            for _ in 0..duration_ms {
                now_ms += 1;
                let now = Duration::from_millis(now_ms);
                for _ in 0..conditions.arrival_count {
                    call_count += 1;
                    let caller = Some((call_count % caller_count).to_string().into());
                    if control.check_caller(now, &caller).is_ok() {
                        control.add_call(now, &caller, 100);
                        queued.push_back((caller, now_ms));
                    } else {
                        summary.refused_count += 1;
                    }
                }
                let batch = queued.drain(..conditions.capacity.min(queued.len()));
                executed.extend(batch.map(|call| (now_ms + conditions.commit_delay_ms, call)));
                while let Some((_, (caller, accepted_ms))) =
                    executed.pop_front_if(|(due_ms, _)| *due_ms <= now_ms)
                {
                    control.remove_call(now, &caller, 100, Duration::from_millis(accepted_ms));
                    summary.completed_count += 1;
                    summary.max_delay_ms = summary.max_delay_ms.max(now_ms - accepted_ms);
                }
            }
            summary
        };
        run_phase(&(5_000, NORMAL));
        phases.iter().map(run_phase).collect()
    }

    #[test]
    fn lasting_overload_keeps_the_throughput_and_the_target_delay() {
        for (caller_count, arrival_count) in [(1, 40), (1, 100), (5_000, 40), (5_000, 100)] {
            let overload = Conditions { arrival_count, ..NORMAL };
            let phases = [(4_000, overload), (40_000, overload), (100, NORMAL), (2_000, NORMAL)];
            let [_, steady, _, after] = &run_phases(caller_count, &phases)[..] else { unreachable!() };
            assert_eq!(steady.completed_count, 40_000 * 20, "{steady:?}");
            assert!(steady.max_delay_ms <= TARGET_QUEUE_DELAY_MS + 10, "{steady:?}");
            assert_eq!(after.refused_count, 0);
        }
    }

    #[test]
    fn the_backlog_of_the_onset_is_not_taken_for_the_base_delay() {
        let overload = Conditions { arrival_count: 12, capacity: 1, commit_delay_ms: 2 };
        let summaries = run_phases(5_000, &[(10_000, overload), (10_000, overload)]);
        assert!(summaries[1].max_delay_ms <= 250, "{summaries:?}");
    }

    #[test]
    fn a_growing_backlog_is_shed_without_the_grace_of_a_burst() {
        for caller_count in [1, 5_000] {
            let overload = Conditions { arrival_count: 30, ..NORMAL };
            let summaries = run_phases(caller_count, &[(1_500, overload), (3_000, overload)]);
            assert!(summaries[0].max_delay_ms <= 350, "{summaries:?}");
            assert!(summaries[1].max_delay_ms <= TARGET_QUEUE_DELAY_MS + 10, "{summaries:?}");
        }
    }

    #[test]
    fn the_limit_follows_a_hundredfold_rise_of_the_capacity_within_half_a_second() {
        let slow = Conditions { arrival_count: 150, capacity: 2, commit_delay_ms: 5 };
        let fast = Conditions { capacity: 200, ..slow };
        for caller_count in [1, 5_000] {
            let summaries = run_phases(caller_count, &[(30_000, slow), (500, fast), (2_000, fast)]);
            assert_eq!(summaries[2].refused_count, 0, "{summaries:?}");
        }
    }

    #[test]
    fn idle_time_between_retries_does_not_lower_the_measured_capacity() {
        let overload = Conditions { arrival_count: 40, ..NORMAL };
        let (retry, backoff) =
            (Conditions { arrival_count: 1_000, ..NORMAL }, Conditions { arrival_count: 0, ..NORMAL });
        let phases = [vec![(5_000, overload)], [(399, backoff), (1, retry)].repeat(30)].concat();
        let last_retry = run_phases(1, &phases).pop().unwrap();
        assert!(last_retry.refused_count < 500, "{last_retry:?}");
    }

    /// One caller keeps up to 700 calls of 7 ms pending. Another sends `burst_size` short ones every 700 ms.
    fn check_light_caller(burst_size: usize) {
        let mut control = AdmissionControl::new(AdmissionConfig::default());
        let (heavy, light): (Caller, Caller) = (Some("heavy".into()), Some("light".into()));
        let (mut accepted_times, mut refused_count) = (VecDeque::new(), 0);
        for step in 0..2_000 {
            let now = Duration::from_millis(7 * step);
            while accepted_times.len() < 700 && control.check_caller(now, &heavy).is_ok() {
                control.add_call(now, &heavy, 100);
                accepted_times.push_back(now);
            }
            refused_count += usize::from(accepted_times.len() < 700);
            // A session's pipelined calls, which are short and so complete before the next slow one.
            let pipelined_count = if step > 0 && step % 100 == 0 { burst_size } else { 0 };
            for index in 0..pipelined_count {
                assert_eq!(control.check_caller(now, &light), Ok(()), "call {index} at {now:?}");
                control.add_call(now, &light, 100);
            }
            (0..pipelined_count).for_each(|_| control.remove_call(now, &light, 100, now));
            assert_eq!(control.check_caller(now, &light), Ok(()), "at {now:?}");
            control.remove_call(now, &heavy, 100, accepted_times.pop_front().unwrap());
        }
        assert!(refused_count > 1_000 && accepted_times.len() * 7 < 1_000, "{refused_count} refusals");
    }

    #[test]
    fn one_callers_backlog_refuses_no_other_caller_from_its_onset() {
        check_light_caller(0);
    }

    #[test]
    fn one_callers_backlog_refuses_no_other_callers_pipelined_calls() {
        check_light_caller(60);
    }

    #[test]
    fn a_stall_and_a_burst_refuse_nothing() {
        let (stall, burst) =
            (Conditions { capacity: 0, ..NORMAL }, Conditions { arrival_count: 900, ..NORMAL });
        for caller_count in [1, 5_000] {
            let summaries =
                run_phases(caller_count, &[(800, stall), (3_000, NORMAL), (10, burst), (3_000, NORMAL)]);
            assert!(summaries.iter().all(|summary| summary.refused_count == 0), "{summaries:?}");
        }
    }

    #[test]
    fn slow_commits_do_not_count_as_overload_for_long() {
        let slow = Conditions { commit_delay_ms: 200, ..NORMAL };
        for caller_count in [1, 5_000] {
            let summaries = run_phases(caller_count, &[(10_000, slow), (10_000, slow)]);
            assert_eq!(summaries[1].refused_count, 0, "{summaries:?}");
        }
    }

    #[test]
    fn one_caller_leaves_a_share_of_the_bytes_to_the_others() {
        let mut control = AdmissionControl::new(AdmissionConfig::default());
        while control.check_caller(Duration::ZERO, &None).is_ok() {
            control.add_call(Duration::ZERO, &None, 4 << 20);
        }
        assert_eq!(control.node.count, 12);
        assert_eq!(control.check_caller(Duration::ZERO, &Some("ann".into())), Ok(()));
    }
}
