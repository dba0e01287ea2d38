//! The mutations that are too slow for the executor's thread, from their first turn until their last.
//!
//! Such a call waits for a worker, which runs it on a committed version. It then takes another turn, with every check of
//! the first. After a few conflicts it runs on the executor's thread after all, within a share of that thread's time.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use curlew_queue::{Caller, FairQueue, QueueItem, Share};
use curlew_state::{Admission, Overlay, SerialCounts, Speculation};
use curlew_types::limits::{MAX_MUTATION_WAIT_MS, MAX_PENDING_BYTES};
use curlew_types::{CallError, Seq, SystemCode};

use super::blame::WorkId;
use super::profiles::ProfileId;
use super::runner::{Inputs, Unrecorded};
use super::speculation::{SlowJob, SpeculationJob};
use crate::{Mutation, Outbox, Output, ReceivedMutation};

const MAX_WAITING_COUNT: usize = 4_096;
const MAX_WAIT: Duration = Duration::from_millis(MAX_MUTATION_WAIT_MS);
/// A call runs on a worker at most this often.
const MAX_CONFLICT_COUNT: u8 = 2;
/// After a slow call on the executor's thread, other work has this many times as long.
const SERIAL_PAUSE_FACTOR: u32 = 3;
/// The overlay keeps the writes of this many applied records to validate a result. An older one counts as a conflict.
const MAX_RETAINED_RECORDS: u64 = 1 << 16;

pub(super) struct SlowCall {
    pub received: ReceivedMutation,
    pub profile: ProfileId,
    /// Every run keeps it.
    pub random_seed: [u8; 32],
    pub conflict_count: u8,
    /// The last record before its last turn. A run on an earlier version would often conflict.
    pub min_base_seq: Seq,
}

impl QueueItem for SlowCall {
    fn get_share(&self) -> &Share {
        self.received.get_share()
    }

    fn get_caller(&self) -> &Caller {
        self.received.get_caller()
    }

    fn size_bytes(&self) -> usize {
        self.received.size_bytes()
    }
}

/// What a worker made of a slow call.
pub struct SlowResult {
    pub(super) job_id: u64,
    pub(super) speculation: Option<Speculation>,
    /// What [`Runner::run_call`](super::runner::Runner::run_call) returned.
    pub(super) ending: Result<Option<CallError>, Unrecorded>,
}

/// How the executor is to treat a call that passes admission.
pub(super) enum Turn {
    /// It may move the call to a worker.
    First,
    /// It commits the result if that is valid. The worker took `run_time`.
    Returned { result: Box<SlowResult>, run_time: Duration, conflict_count: u8 },
    /// It runs the call to its end.
    Serial,
}

struct Run {
    /// `None` once the call is cancelled. The worker is still busy.
    call: Option<SlowCall>,
    base_seq: Seq,
    started_at: Duration,
}

#[derive(Default)]
pub(super) struct SlowCalls {
    /// With 0, every call stays on the executor's thread.
    pub max_running_count: usize,
    waiting: FairQueue<SlowCall>,
    job_count: u64,
    runs: BTreeMap<u64, Run>,
    /// Each with the version that its result has read.
    returned: VecDeque<(SlowCall, Turn, Seq)>,
    serial: VecDeque<SlowCall>,
    next_serial_at: Duration,
    /// The number of attempts of each call in any of the above.
    attempt_counts: BTreeMap<WorkId, usize>,
}

fn refuse_as_overloaded(call: &SlowCall, outbox: &mut Outbox) {
    let error =
        CallError::system(SystemCode::Overloaded, "too many slow mutations are waiting on the leader");
    outbox.refuse(call.received.address, error);
}

impl SlowCalls {
    pub fn is_empty(&self) -> bool {
        self.attempt_counts.is_empty()
    }

    /// Returns whether an attempt of `mutation` may still commit from here.
    pub fn has_attempt(&self, mutation: &Mutation) -> bool {
        !self.is_empty() && self.attempt_counts.contains_key(&WorkId::from_call(mutation))
    }

    fn forget_attempt(&mut self, call: &SlowCall) {
        let id = WorkId::from_call(&call.received.mutation);
        let count = self.attempt_counts.remove(&id).expect("each held attempt is counted");
        self.attempt_counts.extend((count > 1).then_some((id, count - 1)));
    }

    /// Holds `call` until its next turn, or refuses it.
    pub fn push(&mut self, call: SlowCall, outbox: &mut Outbox) {
        let is_serial = call.conflict_count >= MAX_CONFLICT_COUNT;
        if !is_serial && !self.waiting.has_capacity_for(&call, MAX_WAITING_COUNT, MAX_PENDING_BYTES) {
            return refuse_as_overloaded(&call, outbox);
        }
        *self.attempt_counts.entry(WorkId::from_call(&call.received.mutation)).or_default() += 1;
        if is_serial {
            self.serial.push_back(call);
        } else {
            self.waiting.push_back(call);
            self.waiting.enable_fairness();
        }
    }

    /// Sends the next call to a worker if one is free, and returns whether a call has left the queue.
    pub fn start_run(&mut self, now: Duration, time_ms: u64, overlay: &Overlay, outbox: &mut Outbox) -> bool {
        let base = overlay.base();
        // The limit counts the calls that wait for the executor's thread, and so bounds them.
        let is_ready = self.runs.len() + self.serial.len() / 2 < self.max_running_count
            && self.waiting.peek().is_some_and(|call| call.min_base_seq <= base.seq());
        let Some(mut call) = is_ready.then(|| self.waiting.pop()).flatten() else { return false };
        let ReceivedMutation { address, share, received_at, .. } = &mut call.received;
        address.record_wait(now.saturating_sub(*received_at), share, self.waiting.count_backlog(share));
        let mutation = Arc::clone(&call.received.mutation);
        if let Admission::AlreadyExecuted | Admission::Expired =
            overlay.admit_call(&mutation.to_origin(), time_ms)
        {
            self.returned.push_back((call, Turn::First, base.seq()));
            return true;
        }
        self.job_count += 1;
        outbox.push(Output::SpeculationWorker(SpeculationJob::from(SlowJob {
            id: self.job_count,
            base: base.clone(),
            mutation,
            inputs: Inputs { time_ms: time_ms.max(overlay.time_ms()), random_seed: call.random_seed },
            prediction: overlay.predict_turn(0, &SerialCounts::default(), &SerialCounts::default()),
        })));
        self.runs.insert(self.job_count, Run { call: Some(call), base_seq: base.seq(), started_at: now });
        true
    }

    pub fn finish_run(&mut self, now: Duration, result: Box<SlowResult>) {
        if let Some(Run { call: Some(call), base_seq, started_at }) = self.runs.remove(&result.job_id) {
            let (run_time, conflict_count) = (now.saturating_sub(started_at), call.conflict_count);
            self.waiting.charge(&call, run_time);
            self.returned.push_back((call, Turn::Returned { result, run_time, conflict_count }, base_seq));
        }
    }

    /// Removes the next call that is to take a turn at `now`.
    pub fn pop_turn(&mut self, now: Duration) -> Option<(SlowCall, Turn)> {
        let (call, turn) = match self.returned.pop_front() {
            Some((call, turn, _)) => (call, turn),
            None => (self.serial.pop_front_if(|_| now >= self.next_serial_at)?, Turn::Serial),
        };
        self.forget_attempt(&call);
        Some((call, turn))
    }

    /// Notes that a slow call has just held the executor's thread for `run_time` while other work waited.
    pub fn pause_serial_calls(&mut self, now: Duration, run_time: Duration) {
        self.next_serial_at = now + run_time * SERIAL_PAUSE_FACTOR;
    }

    /// Returns when [`Self::pop_turn`] has a call even without an input.
    pub fn get_next_turn_time(&self) -> Option<Duration> {
        (!self.serial.is_empty()).then_some(self.next_serial_at)
    }

    /// Returns the oldest version whose results are to be validated once `applied_seq` is applied.
    pub fn get_oldest_base_seq(&self, applied_seq: Seq) -> Option<Seq> {
        let running_seqs = self.runs.values().filter(|run| run.call.is_some()).map(|run| run.base_seq);
        let seqs = running_seqs.chain(self.returned.iter().map(|(_, _, seq)| *seq));
        seqs.filter(|seq| seq.0 + MAX_RETAINED_RECORDS > applied_seq.0).min()
    }

    pub fn refuse_expired(&mut self, now: Duration, outbox: &mut Outbox) {
        let is_expired = |call: &SlowCall| now >= call.received.received_at + MAX_WAIT;
        let mut expired = self.waiting.take_expired(is_expired);
        expired.extend(std::iter::from_fn(|| self.serial.pop_front_if(|call| is_expired(call))));
        for call in expired {
            self.forget_attempt(&call);
            refuse_as_overloaded(&call, outbox);
        }
    }

    /// Returns every call to its gateway, because the overlay is dropped. No result of a running worker is used.
    pub fn redirect_all(&mut self, outbox: &mut Outbox) {
        self.attempt_counts.clear();
        let running = self.runs.values_mut().filter_map(|run| run.call.take());
        let returned = self.returned.drain(..).map(|(call, ..)| call);
        for call in running
            .chain(returned)
            .chain(self.serial.drain(..))
            .chain(std::iter::from_fn(|| self.waiting.pop()))
        {
            outbox.redirect(call.received.address, false);
        }
    }
}
