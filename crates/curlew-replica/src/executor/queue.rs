//! The mutations that wait for the executor, and which of them it refuses.
//!
//! Gateways keep this queue short, by the delay that each reply reports. Its own limits stop only what their
//! credits do not: the onset of an overload, and many gateways that each send one slow call.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::LinkResponse;
use curlew_queue::{FAIRNESS_DELAY, FairQueue, FlowIds, QueueItem};
use curlew_types::limits::{
    BACKLOG_BATCH_INTERVAL_MS, BACKLOG_BATCH_RETENTION_MS, MAX_MUTATION_WAIT_MS, MAX_PENDING_BYTES,
    MAX_PREVIOUS_WAIT_MS, STANDING_BACKLOG_MS, TARGET_QUEUE_DELAY_MS,
};
use curlew_types::{CallError, CallId, SessionId, SystemCode};

use super::attempt_index::AttemptIndex;
use crate::mutation::SessionPosition;
use crate::{Mutation, Outbox, ReceivedMutation};

const MAX_WAIT: Duration = Duration::from_millis(MAX_MUTATION_WAIT_MS);
const MAX_PREVIOUS_WAIT: Duration = Duration::from_millis(MAX_PREVIOUS_WAIT_MS);
/// A backlog has ended once no call has been delayed for this long.
const MAX_BACKLOG_PAUSE: Duration = Duration::from_millis(40);
/// The sessions in one generation of `refused_numbers`. Forgetting one only makes its next call wait.
const MAX_REFUSED_SESSION_COUNT: usize = 16_384;

type SessionKey = (SessionId, Option<Arc<str>>);

pub(super) struct CallQueue {
    max_count: usize,
    ready: FairQueue<ReceivedMutation>,
    ready_attempts: AttemptIndex,
    /// Attempts that wait for an earlier call of their session, by session, number and arrival, each with
    /// the time at which it is refused.
    parked: BTreeMap<(u64, u64, u64), (ReceivedMutation, Duration)>,
    parked_bytes: usize,
    /// The times at which the first and the last delayed call of the latest backlog left the queue.
    backlog_times: Range<Duration>,
    backlog_interval_until: Duration,
    park_count: u64,
    /// The value of `park_count` at the last [`Self::report_parked`].
    reported_park_count: u64,
    /// Each session's last call that was refused for good without a record: the newer and the older generation.
    /// They are never iterated, so their order cannot affect behaviour.
    refused_numbers: [HashMap<SessionKey, u64>; 2],
}

fn get_session_position(mutation: &Mutation) -> Option<(SessionKey, u64)> {
    let CallId::Session { session, number } = mutation.call_id else { return None };
    Some(((session, mutation.auth.subject.clone()), number))
}

fn refuse_as_overloaded(received: &ReceivedMutation, message: &str, outbox: &mut Outbox) {
    outbox.refuse(received.address, CallError::system(SystemCode::Overloaded, message));
}

impl CallQueue {
    pub fn new(max_count: usize) -> Self {
        Self {
            max_count,
            ready: FairQueue::default(),
            ready_attempts: AttemptIndex::default(),
            parked: BTreeMap::new(),
            parked_bytes: 0,
            backlog_times: Range::default(),
            backlog_interval_until: Duration::ZERO,
            park_count: 0,
            reported_park_count: 0,
            refused_numbers: Default::default(),
        }
    }

    pub fn push(&mut self, received: ReceivedMutation, outbox: &mut Outbox) {
        if self.ready.has_capacity_for(&received, self.max_count, MAX_PENDING_BYTES) {
            self.ready_attempts.insert_attempt(&received.mutation);
            self.ready.push_back(received);
        } else {
            refuse_as_overloaded(&received, "too many mutations are waiting on the leader", outbox);
        }
    }

    /// Returns the calls and their bytes.
    pub fn get_size(&self) -> (usize, usize) {
        let (ready_count, ready_bytes) = self.ready.get_size();
        (ready_count + self.parked.len(), ready_bytes + self.parked_bytes)
    }

    pub fn peek(&self) -> Option<&ReceivedMutation> {
        self.ready.peek()
    }

    /// Removes the next call, and notes the delay that its reply is to report.
    pub fn pop(&mut self, now: Duration) -> Option<ReceivedMutation> {
        let mut received = self.ready.pop()?;
        self.ready_attempts.remove_attempt(&received.mutation);
        let wait = now.saturating_sub(received.received_at);
        if wait >= FAIRNESS_DELAY {
            self.ready.enable_fairness();
        }
        if wait >= Duration::from_millis(TARGET_QUEUE_DELAY_MS) {
            self.record_delayed_call(now);
        }
        let backlog_count = self.ready.count_item_backlog(&received);
        received.address.record_wait(wait, &received.share, backlog_count);
        Some(received)
    }

    fn record_delayed_call(&mut self, now: Duration) {
        let Range { start, end } = self.backlog_times;
        self.backlog_times = if now < end + MAX_BACKLOG_PAUSE { start..now } else { now..now };
        if now >= self.backlog_times.start + Duration::from_millis(STANDING_BACKLOG_MS) {
            self.backlog_interval_until = now + Duration::from_millis(BACKLOG_BATCH_RETENTION_MS);
        }
    }

    /// Returns the least time between two rounds. With a standing backlog, fewer rounds leave more time for the calls.
    pub fn get_min_batch_interval(&self, now: Duration) -> Duration {
        Duration::from_millis(if now < self.backlog_interval_until { BACKLOG_BATCH_INTERVAL_MS } else { 0 })
    }

    /// Makes a call that was taken out the next of its caller to be popped.
    pub fn push_front(&mut self, received: ReceivedMutation) {
        self.ready_attempts.insert_attempt(&received.mutation);
        self.ready.push_front(received);
    }

    /// Charges `run_time` to the procedure and the caller of `flow_ids`.
    pub fn charge_call(&mut self, flow_ids: FlowIds, run_time: Duration) {
        if run_time >= FAIRNESS_DELAY {
            self.ready.enable_fairness();
        }
        self.ready.charge_flows(flow_ids, run_time);
    }

    /// Holds a call until `take_successors` is called for an earlier call of its session.
    pub fn park(&mut self, now: Duration, received: ReceivedMutation, outbox: &mut Outbox) {
        if self.parked.len() >= self.max_count || self.parked_bytes >= MAX_PENDING_BYTES {
            return refuse_as_overloaded(&received, "too many mutations wait for an earlier one", outbox);
        }
        let SessionPosition { session_hash: session, number, .. } =
            received.summary.position.expect("only a session's call waits for another");
        self.park_count += 1;
        self.parked_bytes += received.size_bytes();
        self.parked.insert((session, number, self.park_count), (received, now + MAX_PREVIOUS_WAIT));
    }

    /// Returns whether another attempt of `received` is queued or parked.
    pub fn has_attempt(&mut self, received: &ReceivedMutation) -> bool {
        self.ready_attempts.has_attempt(&self.ready, &received.mutation)
            || received.summary.position.is_some_and(|SessionPosition { session_hash, number, .. }| {
                self.parked
                    .range((session_hash, number, 0)..=(session_hash, number, u64::MAX))
                    .next()
                    .is_some()
            })
    }

    /// Removes the parked attempts of the next call of the session of `received`, oldest first. Those of `received`
    /// itself go too once it `is_decided`. Before that it may be parked again, and they would release it in turn.
    pub fn take_successors(
        &mut self,
        received: &ReceivedMutation,
        is_decided: bool,
    ) -> Vec<ReceivedMutation> {
        let Some(SessionPosition { session_hash: session, number, .. }) =
            received.summary.position.filter(|_| !self.parked.is_empty())
        else {
            return Vec::new();
        };
        let later_keys = (session, number, u64::MAX)..=(session, u64::MAX, u64::MAX);
        let last_number = self.parked.range(later_keys).next().map_or(number, |((_, number, _), _)| *number);
        let keys =
            (session, number, if is_decided { 0 } else { u64::MAX })..=(session, last_number, u64::MAX);
        let successors = self.parked.extract_if(keys, |_, _| true).map(|(_, (received, _))| received);
        successors.inspect(|received| self.parked_bytes -= received.size_bytes()).collect()
    }

    /// Notes that `mutation` will get no outcome, so that the next call of its session does not wait for one.
    pub fn record_refusal(&mut self, mutation: &Mutation) {
        if self.refused_numbers[0].len() >= MAX_REFUSED_SESSION_COUNT {
            self.refused_numbers[1] = std::mem::take(&mut self.refused_numbers[0]);
        }
        if let Some((session, number)) = get_session_position(mutation) {
            let highest = self.refused_numbers[0].entry(session).or_default();
            *highest = number.max(*highest);
        }
    }

    /// Returns whether the call that `mutation` names as its previous one was refused for good.
    pub fn is_previous_refused(&self, mutation: &Mutation) -> bool {
        get_session_position(mutation).zip(mutation.order).is_some_and(|((session, _), order)| {
            self.refused_numbers.iter().any(|numbers| numbers.get(&session) >= Some(&order.previous))
        })
    }

    pub fn refuse_expired(&mut self, now: Duration, outbox: &mut Outbox) {
        for received in self.ready.take_expired(|received| now >= received.received_at + MAX_WAIT) {
            self.ready_attempts.remove_attempt(&received.mutation);
            refuse_as_overloaded(&received, "the mutation waited too long for the leader", outbox);
        }
        for (_, (received, _)) in self.parked.extract_if(.., |_, (_, deadline)| now >= *deadline) {
            self.parked_bytes -= received.size_bytes();
            refuse_as_overloaded(&received, "the session's previous mutation has not run", outbox);
        }
        self.report_parked(outbox);
    }

    /// Tells the gateways of the newly parked calls, whose credits other callers would otherwise wait for.
    fn report_parked(&mut self, outbox: &mut Outbox) {
        let reported_count = std::mem::replace(&mut self.reported_park_count, self.park_count);
        for (_, (received, _)) in self.parked.iter().filter(|((_, _, count), _)| *count > reported_count) {
            outbox.respond(received.address.link, LinkResponse::Parked { id: received.address.id });
        }
    }

    /// Returns every call to its gateway, because this node does not lead.
    pub fn redirect_all(&mut self, outbox: &mut Outbox) {
        let mut queue = std::mem::replace(self, Self::new(self.max_count));
        let parked = queue.parked.into_values().map(|(received, _)| received);
        for received in parked.chain(std::iter::from_fn(|| queue.ready.pop())) {
            outbox.redirect(received.address, false);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_standing_backlog_lengthens_the_rounds_and_for_a_second() {
        for (gap_ms, expected_intervals_ms) in [(1, [6, 0]), (50, [0, 0])] {
            let mut queue = CallQueue::new(1);
            (0..=200)
                .step_by(gap_ms)
                .for_each(|time_ms| queue.record_delayed_call(Duration::from_millis(time_ms)));
            let get_interval_ms =
                |time_ms| queue.get_min_batch_interval(Duration::from_millis(time_ms)).as_millis();
            assert_eq!([1_199, 1_200].map(get_interval_ms), expected_intervals_ms);
        }
    }
}
