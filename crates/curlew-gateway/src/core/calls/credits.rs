//! The credits of one procedure for which a node has reported a queue: how many of its calls a shard may
//! have at the node, the short queue of the others, and when that queue refuses them.
//!
//! See `journal/credits.md`.

use std::collections::HashMap;
use std::time::Duration;

use curlew_protocol::link::RequestId;
use curlew_queue::{Caller, FairQueue, QueueItem, Share};
use curlew_types::limits::{
    MAX_MUTATION_WAIT_MS, MAX_RETRY_AFTER_MS, OVERLOAD_GRACE_MS, STANDING_BACKLOG_MS, TARGET_QUEUE_DELAY_MS,
};

use super::demand::CallerDemand;

pub(super) const TARGET_DELAY: Duration = Duration::from_millis(TARGET_QUEUE_DELAY_MS);
/// A backlog is a burst until it has lasted this long, and overload afterwards.
const GRACE: Duration = Duration::from_millis(OVERLOAD_GRACE_MS);
/// How long a light caller's call may wait. A flood's first calls reach the node before there are credits, and can delay
/// their return for as long as the node lets a call wait. A shard cannot detect that: the flood may use another shard.
const MAX_LIGHT_WAIT: Duration = Duration::from_millis(MAX_MUTATION_WAIT_MS + OVERLOAD_GRACE_MS);
/// How often an overloaded queue refuses the calls that have waited for longer than `TARGET_DELAY`.
const SHED_INTERVAL: Duration = Duration::from_millis(5);
/// How often the counts behind the retry hint are halved.
const COUNT_HALF_LIFE: Duration = Duration::from_millis(250);
/// Refusals and their backoffs empty the queues for moments. Only a pause this long ends an overload.
const MAX_OVERLOAD_PAUSE: Duration = Duration::from_millis(250);
/// A caller with at most this many waiting calls may only be pipelining them, and would then never lengthen the queue.
const MAX_PIPELINED_COUNT: usize = 8;
/// If such callers together have more waiting calls, they are an overload themselves.
const MAX_TOTAL_PIPELINED_COUNT: usize = 64;

struct WaitingCall {
    id: RequestId,
    caller: Caller,
    queued_at: Duration,
}

impl QueueItem for WaitingCall {
    /// A window is for one share, so only the callers differ.
    fn get_share(&self) -> &Share {
        &Share::UnknownProcedures
    }

    fn get_caller(&self) -> &Caller {
        &self.caller
    }

    fn size_bytes(&self) -> usize {
        0
    }
}

pub(super) struct CreditWindow {
    credit_count: f32,
    in_flight_count: u32,
    waiting: FairQueue<WaitingCall>,
    /// Since when calls have waited without a break, here or at the node.
    backlog_since: Duration,
    /// When a call was last refused, or reported more than `TARGET_DELAY`. A wait for a credit is no such
    /// evidence: a slow commit causes one too.
    congested_at: Duration,
    refused_at: Option<Duration>,
    next_shed_at: Duration,
    sent_count: u32,
    refused_count: u32,
    next_halving_at: Duration,
    demand: CallerDemand,
    /// The value of `backlog_since` when `MAX_TOTAL_PIPELINED_COUNT` was last passed.
    shared_overload_since: Option<Duration>,
}

impl CreditWindow {
    /// Creates a window that is full with the `in_flight_count` calls that are at the node.
    pub fn new(now: Duration, in_flight_count: u32) -> Self {
        Self {
            credit_count: in_flight_count as f32,
            in_flight_count,
            waiting: FairQueue::default(),
            backlog_since: now,
            congested_at: now,
            refused_at: None,
            next_shed_at: now,
            sent_count: 0,
            refused_count: 0,
            next_halving_at: now,
            demand: CallerDemand::new(now),
            shared_overload_since: None,
        }
    }

    fn has_credit(&self) -> bool {
        (self.in_flight_count as f32) < self.credit_count.max(1.0)
    }

    /// Returns whether a new call may be sent at once.
    pub fn is_open(&self) -> bool {
        self.has_credit() && self.waiting.is_empty()
    }

    /// Returns whether nothing has waited for so long that the window can be dropped.
    pub fn is_idle(&self, now: Duration) -> bool {
        self.waiting.is_empty() && now >= self.congested_at + GRACE
    }

    /// Returns whether calls wait here, and have waited here or at the node for more than a short burst.
    pub fn has_standing_backlog(&self, now: Duration) -> bool {
        !self.waiting.is_empty() && now >= self.backlog_since + Duration::from_millis(STANDING_BACKLOG_MS)
    }

    /// Takes a credit, even if there is none. Returns the calls in flight with this one.
    pub fn take_credit(&mut self) -> u32 {
        self.sent_count += 1;
        self.demand.count_sent_call();
        self.in_flight_count += 1;
        self.in_flight_count
    }

    pub fn return_credit(&mut self) {
        self.in_flight_count -= 1;
    }

    /// Returns the credit of a call that has caused the node no work, so the window was too small by that call.
    pub fn return_unused_credit(&mut self) {
        self.return_credit();
        self.credit_count += 1.0;
    }

    /// Resizes the window by an answer that took `latency`, of which `queue_delay` was in the node's queue.
    /// `in_flight_count` is what [`Self::take_credit`] returned for its call.
    pub fn resize(&mut self, now: Duration, in_flight_count: u32, latency: Duration, queue_delay: Duration) {
        // By Little's law, this many in flight would have given the same throughput at the target delay.
        // One more makes the windows of all shards converge to the same size.
        let target_latency = latency.saturating_sub(queue_delay) + TARGET_DELAY;
        let ideal_count =
            in_flight_count as f32 * target_latency.div_duration_f32(latency.max(queue_delay)) + 1.0;
        let has_spare_capacity = queue_delay <= TARGET_DELAY / 2;
        // Only a queue shrinks the window. Without one it doubles in each round trip, however long that is.
        let max_count = match () {
            () if has_spare_capacity => ideal_count.max(2.0 * in_flight_count as f32).max(self.credit_count),
            () if queue_delay <= TARGET_DELAY => ideal_count.max(self.credit_count),
            () => ideal_count,
        };
        self.credit_count = (self.credit_count + 1.0).min(max_count);
        if queue_delay > TARGET_DELAY {
            self.restart_ended_backlog(now);
            self.congested_at = now;
        } else if has_spare_capacity
            && self.waiting.is_empty()
            && self.refused_at.is_none_or(|refused_at| now >= refused_at + MAX_OVERLOAD_PAUSE)
        {
            self.backlog_since = now;
        }
    }

    fn restart_ended_backlog(&mut self, now: Duration) {
        if self.waiting.is_empty() && now >= self.congested_at + MAX_OVERLOAD_PAUSE {
            self.backlog_since = now;
        }
    }

    pub fn push_call(&mut self, now: Duration, id: RequestId, caller: Caller) {
        self.restart_ended_backlog(now);
        self.demand.count_queued_call(&caller);
        self.waiting.push_back(WaitingCall { id, caller, queued_at: now });
        self.waiting.enable_fairness();
    }

    /// Removes the next call, if there is a credit for it.
    pub fn pop_call(&mut self) -> Option<RequestId> {
        let call = self.has_credit().then(|| self.waiting.pop())??;
        self.waiting.charge(&call, Duration::from_millis(1));
        Some(call.id)
    }

    /// Returns when [`Self::take_excess`] may next return calls.
    pub fn get_shed_time(&self) -> Option<Duration> {
        (!self.waiting.is_empty()).then(|| self.next_shed_at.max(self.backlog_since + GRACE))
    }

    /// Returns the callers with few waiting calls, each with their number, unless they cause this backlog together.
    fn find_pipelining_callers(&mut self, is_waiting: impl Fn(RequestId) -> bool) -> HashMap<Caller, usize> {
        // Only its sum and its keys are used, so the map's order cannot affect behaviour.
        let mut counts = HashMap::new();
        if self.shared_overload_since != Some(self.backlog_since) {
            self.waiting.visit_items(|call| {
                let count = counts.entry(call.caller.clone()).or_default();
                *count += usize::from(*count <= MAX_PIPELINED_COUNT && is_waiting(call.id));
            });
            counts.retain(|_, count| *count <= MAX_PIPELINED_COUNT);
        }
        if counts.values().sum::<usize>() > MAX_TOTAL_PIPELINED_COUNT {
            self.shared_overload_since = Some(self.backlog_since);
            counts.clear();
        }
        counts
    }

    /// Removes the calls that are to be refused. The queue keeps the calls that were since lent a credit or answered,
    /// for which `is_waiting` is false.
    pub fn take_excess(&mut self, now: Duration, is_waiting: impl Fn(RequestId) -> bool) -> Vec<RequestId> {
        if now >= self.next_halving_at {
            self.next_halving_at = now + COUNT_HALF_LIFE;
            (self.sent_count, self.refused_count) = (self.sent_count / 2, self.refused_count / 2);
        }
        self.demand.update_threshold(now);
        if self.get_shed_time().is_none_or(|shed_at| now < shed_at) {
            return Vec::new();
        }
        self.next_shed_at = now + SHED_INTERVAL;
        // A window's worth of answers takes `TARGET_DELAY`, so beyond two windows no credit returns in time.
        let is_overdrawn = self.in_flight_count as f32 > 2.0 * self.credit_count.max(1.0);
        let timeout = if is_overdrawn { Duration::ZERO } else { TARGET_DELAY };
        // An overload by heavy callers is only a burst to the light ones, whose turn comes with one of the next credits.
        let pipelining_callers = self.find_pipelining_callers(is_waiting);
        let is_light =
            |caller: &Caller| self.demand.is_light(caller) || pipelining_callers.contains_key(caller);
        let excess = self.waiting.take_expired(|call| {
            now >= call.queued_at + timeout
                && (now >= call.queued_at + MAX_LIGHT_WAIT || !is_light(&call.caller))
        });
        if !excess.is_empty() {
            (self.congested_at, self.refused_at) = (now, Some(now));
        }
        self.refused_count += excess.len() as u32;
        excess.into_iter().map(|call| call.id).collect()
    }

    /// Returns the mean delay after which refused callers should retry. It grows with the square of the
    /// ratio of offered to admitted calls, so that retries which arrive too early push the next ones back.
    pub fn get_retry_after_ms(&self) -> u32 {
        let load_ratio = 1.0 + self.refused_count as f32 / self.sent_count.max(1) as f32;
        (TARGET_QUEUE_DELAY_MS as f32 * load_ratio * load_ratio).min(MAX_RETRY_AFTER_MS as f32) as u32
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const CAPACITY: usize = 20;

    /// Shards that share one node, in steps of a millisecond.
    struct Model {
        now: Duration,
        windows: Vec<CreditWindow>,
        /// Each call's shard, send time and result of `take_credit`.
        node_queue: VecDeque<(usize, Duration, u32)>,
        /// The same with the time at which the node ran the call.
        answers: VecDeque<((usize, Duration, u32), Duration)>,
        call_count: u64,
        /// The time from a call's run to its answer.
        round_trip: Duration,
        /// The calls that the node runs in a millisecond.
        capacity: usize,
    }

    #[derive(Default)]
    struct Totals {
        answered_count: usize,
        refused_count: usize,
        max_queue_delay: Duration,
    }

    impl Model {
        fn new(shard_count: usize) -> Self {
            let windows = (0..shard_count).map(|_| CreditWindow::new(Duration::ZERO, 0)).collect();
            Self {
                now: Duration::ZERO,
                windows,
                node_queue: VecDeque::new(),
                answers: VecDeque::new(),
                call_count: 0,
                round_trip: Duration::from_millis(3),
                capacity: CAPACITY,
            }
        }

        fn run_for(&mut self, duration_ms: u64, calls_per_ms: usize) -> Totals {
            let mut totals = Totals::default();
            for _ in 0..duration_ms {
                self.now += Duration::from_millis(1);
                let now = self.now;
                while let Some(((shard, sent_at, count), ran_at)) =
                    self.answers.pop_front_if(|(_, ran_at)| now >= *ran_at + self.round_trip)
                {
                    self.windows[shard].return_credit();
                    self.windows[shard].resize(now, count, now - sent_at, ran_at - sent_at);
                    totals.answered_count += 1;
                    totals.max_queue_delay = totals.max_queue_delay.max(ran_at - sent_at);
                }
                for _ in 0..calls_per_ms {
                    self.call_count += 1;
                    let shard = self.call_count as usize % self.windows.len();
                    self.windows[shard].push_call(
                        now,
                        self.call_count,
                        Some(self.call_count.to_string().into()),
                    );
                }
                for (shard, window) in self.windows.iter_mut().enumerate() {
                    while window.pop_call().is_some() {
                        self.node_queue.push_back((shard, now, window.take_credit()));
                    }
                    totals.refused_count += window.take_excess(now, |_| true).len();
                }
                let run_count = self.capacity.min(self.node_queue.len());
                self.answers.extend(self.node_queue.drain(..run_count).map(|call| (call, now)));
            }
            totals
        }
    }

    #[test]
    fn overload_by_a_few_callers_refuses_no_call_of_another() {
        const LIGHT_ID: RequestId = 0;
        for heavy_caller_count in [1, 2, 5] {
            let mut window = CreditWindow::new(Duration::ZERO, 0);
            let (mut light_sent_count, mut refused) = (0, Vec::new());
            for elapsed_ms in 1..=4_000 {
                let now = Duration::from_millis(elapsed_ms);
                let caller = format!("heavy{}", elapsed_ms % heavy_caller_count);
                window.push_call(now, elapsed_ms, Some(caller.into()));
                if elapsed_ms % 500 == 1 {
                    (0..3).for_each(|_| window.push_call(now, LIGHT_ID, Some("light".into())));
                }
                // A credit returns less often than `TARGET_DELAY`.
                if elapsed_ms % (50 / heavy_caller_count.min(2)) == 0 {
                    light_sent_count += usize::from(window.pop_call() == Some(LIGHT_ID));
                    window.take_credit();
                    window.return_credit();
                }
                refused.extend(window.take_excess(now, |_| true));
            }
            assert!(!refused.contains(&LIGHT_ID), "{heavy_caller_count} heavy callers");
            assert_eq!(light_sent_count, 24);
            assert!(refused.len() > 3_800, "{}", refused.len());
        }
    }

    /// Runs a node with one call every `call_ms` for 5 s. Each of five callers keeps `pipelined_count` calls unanswered, and
    /// one more sends `flood_count` calls every millisecond. Returns the refusals of the five, and of that one.
    fn count_refusals_beside_flood(pipelined_count: u64, flood_count: u64, call_ms: u64) -> (usize, usize) {
        const FLOOD_ID: RequestId = 100;
        let mut window = CreditWindow::new(Duration::ZERO, 0);
        let mut answered = Vec::from_iter((0..5 * pipelined_count).map(|index| index % 5));
        let mut refusal_counts = (0, 0);
        for elapsed_ms in 1..=5_000 {
            let now = Duration::from_millis(elapsed_ms);
            for id in answered.drain(..).chain((0..flood_count).map(|_| FLOOD_ID)) {
                window.push_call(now, id, Some(id.to_string().into()));
            }
            if elapsed_ms % call_ms == 0 {
                answered.extend(window.pop_call().filter(|id| *id != FLOOD_ID));
                window.take_credit();
                window.return_credit();
            }
            for id in window.take_excess(now, |_| true) {
                *if id == FLOOD_ID { &mut refusal_counts.1 } else { &mut refusal_counts.0 } += 1;
                answered.extend((id != FLOOD_ID).then_some(id));
            }
        }
        refusal_counts
    }

    /// One caller keeps 700 calls of 7 ms unanswered. Another sends `burst_count` short ones every 700 ms.
    fn check_light_caller(burst_count: usize) {
        const LIGHT_ID: RequestId = 0;
        let (mut window, mut heavy_count) = (CreditWindow::new(Duration::ZERO, 0), 0);
        let (mut light_count, mut refused_count) = (0, 0);
        for step in 0..2_000 {
            let now = Duration::from_millis(7 * step);
            (heavy_count..700).for_each(|_| window.push_call(now, 1, Some("heavy".into())));
            if step % 100 == 0 {
                (0..burst_count).for_each(|_| window.push_call(now, LIGHT_ID, Some("light".into())));
            }
            while let Some(id) = window.pop_call() {
                window.take_credit();
                window.return_credit();
                if id != LIGHT_ID {
                    break;
                }
                light_count += 1;
            }
            let refused = window.take_excess(now, |_| true);
            assert!(!refused.contains(&LIGHT_ID), "at {now:?}");
            (heavy_count, refused_count) = (699 - refused.len(), refused_count + refused.len());
        }
        assert!(
            refused_count > 1_000 && light_count == 20 * burst_count,
            "{refused_count} and {light_count}"
        );
    }

    #[test]
    fn one_callers_backlog_refuses_no_other_caller_from_its_onset() {
        check_light_caller(1);
    }

    #[test]
    fn one_callers_backlog_refuses_no_other_callers_pipelined_calls() {
        check_light_caller(60);
    }

    /// Without `flood_count`, the flood reaches the node through another shard.
    #[test]
    fn a_flood_refuses_no_pipelined_call_of_other_callers() {
        for (pipelined_count, flood_count) in [(1, 1), (6, 0), (6, 1), (8, 20)] {
            let (refused_count, refused_flood_count) =
                count_refusals_beside_flood(pipelined_count, flood_count, 3);
            assert_eq!(refused_count, 0, "{pipelined_count} calls beside {flood_count} each millisecond");
            assert!(refused_flood_count as u64 >= 4_500 * flood_count, "{refused_flood_count}");
        }
    }

    #[test]
    fn a_flood_refuses_no_call_of_other_callers_on_a_slow_node() {
        let (refused_count, _) = count_refusals_beside_flood(6, 1, 40);
        assert_eq!(refused_count, 0);
    }

    #[test]
    fn a_light_call_outlasts_the_calls_that_a_flood_sent_before_the_window_opened() {
        let mut window = CreditWindow::new(Duration::ZERO, 1_000);
        window.resize(Duration::ZERO, 1, 2 * TARGET_DELAY, 2 * TARGET_DELAY);
        window.push_call(Duration::ZERO, 1, Some("light".into()));
        let node_timeout = Duration::from_millis(MAX_MUTATION_WAIT_MS);
        assert!(window.pop_call().is_none() && window.take_excess(node_timeout, |_| true).is_empty());
        assert_eq!(window.take_excess(MAX_LIGHT_WAIT, |_| true), [1]);
    }

    /// The flood has stopped sending, or uses another shard, so this window has no heavy caller and is not overdrawn.
    #[test]
    fn a_flood_that_is_only_at_the_node_refuses_no_call_of_other_callers() {
        let mut window = CreditWindow::new(Duration::ZERO, 40);
        (1..=6).for_each(|id| window.push_call(Duration::ZERO, id, Some("light".into())));
        for elapsed_ms in 0..=MAX_MUTATION_WAIT_MS {
            assert_eq!(window.pop_call(), None);
            let refused = window.take_excess(Duration::from_millis(elapsed_ms), |_| true);
            assert!(refused.is_empty(), "{refused:?} at {elapsed_ms} ms");
        }
        window.return_credit();
        assert_eq!(window.pop_call(), Some(1));
    }

    #[test]
    fn equal_callers_are_an_overload_once_their_calls_exceed_the_pipelining_limit() {
        let limit = MAX_TOTAL_PIPELINED_COUNT;
        for (caller_count, timeout) in [(limit, MAX_LIGHT_WAIT), (limit + 1, GRACE)] {
            let mut window = CreditWindow::new(Duration::ZERO, 1);
            for id in 0..caller_count as u64 {
                window.push_call(Duration::ZERO, id, Some(id.to_string().into()));
            }
            assert!(window.take_excess(timeout - SHED_INTERVAL, |_| true).is_empty());
            assert_eq!(window.take_excess(timeout, |_| true).len(), caller_count);
        }
    }

    #[test]
    fn calls_that_were_lent_a_credit_do_not_make_their_caller_heavy() {
        let mut window = CreditWindow::new(Duration::ZERO, 0);
        window.take_credit();
        window.push_call(Duration::ZERO, 0, Some("other".into()));
        (1..=20).for_each(|id| window.push_call(GRACE / 2, id, Some("light".into())));
        assert!(window.take_excess(GRACE, |id| id == 0 || id > 14).is_empty());
        assert_eq!(window.take_excess(GRACE + SHED_INTERVAL, |_| true).len(), 20);
    }

    #[test]
    fn lasting_overload_keeps_the_throughput_and_the_target_delay() {
        for shard_count in [1, 8, 120] {
            let mut model = Model::new(shard_count);
            model.run_for(1_500, 4 * CAPACITY);
            let totals = model.run_for(1_000, 4 * CAPACITY);
            assert_eq!(totals.answered_count, 1_000 * CAPACITY);
            assert!(
                totals.refused_count.abs_diff(3_000 * CAPACITY) < 30 * CAPACITY,
                "{}",
                totals.refused_count
            );
            assert!(totals.max_queue_delay < 2 * TARGET_DELAY, "{:?}", totals.max_queue_delay);
            let hint_ms =
                model.windows.iter().map(CreditWindow::get_retry_after_ms).sum::<u32>() / shard_count as u32;
            assert!((250..450).contains(&hint_ms), "{hint_ms}");

            model.run_for(100, CAPACITY / 2);
            assert_eq!(model.run_for(1_000, CAPACITY / 2).refused_count, 0);
        }
    }

    #[test]
    fn short_stalls_and_long_round_trips_below_the_capacity_refuse_nothing() {
        for (shard_count, executor_stall_ms) in [(1, 0), (8, 0), (120, 0), (1, 40), (8, 40), (120, 40)] {
            let mut model = Model::new(shard_count);
            // A window opens with the calls that are in flight.
            model.windows.iter_mut().for_each(|window| window.credit_count = 400.0 / shard_count as f32);
            for cycle_index in 0..20 {
                // The executor stalls, the commits are slow, and then they stall.
                for (duration_ms, capacity, round_trip_ms) in
                    [(executor_stall_ms, 0, 20), (80, CAPACITY, 20), (40, CAPACITY, 40), (40, CAPACITY, 90)]
                {
                    (model.capacity, model.round_trip) = (capacity, Duration::from_millis(round_trip_ms));
                    let totals = model.run_for(duration_ms, CAPACITY / 2);
                    assert_eq!(totals.refused_count, 0, "{shard_count} shards, cycle {cycle_index}");
                }
            }
        }
    }

    #[test]
    fn a_burst_of_most_of_a_second_is_queued() {
        let mut model = Model::new(8);
        let refused_count = model.run_for(1, 800 * CAPACITY).refused_count;
        let totals = model.run_for(1_000, 0);
        assert_eq!((refused_count + totals.refused_count, totals.answered_count), (0, 800 * CAPACITY));
    }

    #[test]
    fn a_caller_with_one_call_overtakes_a_caller_with_many() {
        let mut window = CreditWindow::new(Duration::ZERO, 0);
        (1..=100).for_each(|id| window.push_call(Duration::ZERO, id, Some("bob".into())));
        window.push_call(Duration::ZERO, 101, Some("ann".into()));
        assert_eq!([window.pop_call(), window.pop_call(), window.pop_call()], [1, 101, 2].map(Some));
    }
}
