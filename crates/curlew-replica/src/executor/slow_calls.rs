//! The mutations and tasks that are too slow for the executor's thread, or whose records must wait for being large, from
//! their first turn until their last. This module calls both *slow calls*.
//!
//! A slow call waits for a worker, which runs it on a committed version. It then takes another turn, with every check of
//! the first. After a few conflicts it runs on the executor's thread after all, within a share of that thread's time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_queue::{Caller, FairQueue, QueueItem, Share};
use curlew_state::{Admission, DueTask, Overlay, SerialCounts, Speculation};
use curlew_types::limits::{MAX_MUTATION_WAIT_MS, MAX_PENDING_BYTES};
use curlew_types::{CallError, Seq, SystemCode};

use super::blame::WorkId;
use super::large_records::MIN_LARGE_BYTES;
use super::profiles::ProfileId;
use super::runner::{Inputs, Unrecorded};
use super::speculation::{SlowJob, SpeculationJob};
use super::window::Work;
use crate::{Outbox, Output};

const MAX_WAITING_COUNT: usize = 4_096;
/// With this many tasks of one declaration waiting, the others stay in the state.
const MAX_WAITING_TASK_COUNT: usize = 32;
/// What a byte of a large record is charged. It is about the time that replicating and applying it takes.
const TIME_PER_LARGE_BYTE: Duration = Duration::from_nanos(10);
const MAX_WAIT: Duration = Duration::from_millis(MAX_MUTATION_WAIT_MS);
/// After this many conflicts, a call runs on the executor's thread.
const MAX_CONFLICT_COUNT: u8 = 2;
/// After a slow call on the executor's thread, other work has this many times as long.
const SERIAL_PAUSE_FACTOR: u32 = 3;
/// The overlay keeps the writes of this many applied records to validate a result. An older one counts as a conflict.
const MAX_RETAINED_RECORDS: u64 = 1 << 16;

/// Why a worker's result cannot be used.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RerunCause {
    Conflict,
    /// A deploy has replaced the code that it ran.
    Deploy,
}

pub(super) struct SlowCall {
    pub work: Work,
    pub share: Share,
    pub profile: ProfileId,
    /// Every run keeps it.
    pub random_seed: [u8; 32],
    pub conflict_count: u8,
    /// The last record before its last turn. A run on an earlier version would often conflict.
    pub min_base_seq: Seq,
}

impl SlowCall {
    /// A task has no caller to give up, so it never expires.
    fn is_expired(&self, now: Duration) -> bool {
        matches!(&self.work, Work::Call(received) if now >= received.received_at + MAX_WAIT)
    }

    /// Returns the time of a run at cluster time `time_ms`, whose estimate may have moved back since a task was due.
    pub fn choose_time_ms(&self, time_ms: u64) -> u64 {
        match &self.work {
            Work::Call(_) => time_ms,
            Work::Task(task) => time_ms.max(task.position.get_run_at_ms()),
        }
    }

    /// Notes the delay that a call's reply is to report.
    fn record_wait(&mut self, now: Duration, queue: &FairQueue<Self>) {
        if let Work::Call(received) = &mut self.work {
            let wait = now.saturating_sub(received.received_at);
            received.address.record_wait(wait, &self.share, queue.count_backlog(&self.share));
        }
    }
}

impl QueueItem for SlowCall {
    fn get_share(&self) -> &Share {
        &self.share
    }

    fn get_caller(&self) -> &Caller {
        self.work.get_caller()
    }

    fn size_bytes(&self) -> usize {
        if let Work::Call(received) = &self.work { received.size_bytes() } else { 0 }
    }
}

/// What a worker made of a slow call.
pub struct SlowResult {
    pub(super) job_id: u64,
    /// The hash of the code that it ran.
    pub(super) bundle_hash: Option<u128>,
    pub(super) speculation: Option<Speculation>,
    /// What [`Runner::run_call`](super::runner::Runner::run_call) returned.
    pub(super) ending: Result<Option<CallError>, Unrecorded>,
    /// The attempt that it ran, if that was a task's.
    pub(super) task: Option<DueTask>,
}

/// How the executor is to treat a call that passes admission.
pub(super) enum Turn {
    /// It may move the call to a worker, or make it wait for being large.
    First,
    /// The call has waited for being large, and may still move to a worker.
    Large,
    /// It commits the result if that is valid. The worker took `run_time`.
    Returned { result: Box<SlowResult>, run_time: Duration, conflict_count: u8 },
    /// It runs the call to its end.
    Serial,
}

impl Turn {
    fn get_record_bytes(&self) -> usize {
        let Self::Returned { result, .. } = self else { return 0 };
        result.speculation.as_ref().map_or(0, Speculation::get_record_bytes)
    }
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
    /// The calls that wait until fewer large records are pending.
    large: FairQueue<SlowCall>,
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
    if let Work::Call(received) = &call.work {
        let message = "too many slow or large mutations are waiting on the leader";
        outbox.refuse(received.address, CallError::system(SystemCode::Overloaded, message));
    }
}

/// It never refuses a task, which no caller would send again. [`SlowCalls::has_task_backlog`] bounds those.
fn push_within_limits(
    queue: &mut FairQueue<SlowCall>,
    attempt_counts: &mut BTreeMap<WorkId, usize>,
    call: SlowCall,
    outbox: &mut Outbox,
) {
    if matches!(call.work, Work::Call(_))
        && !queue.has_capacity_for(&call, MAX_WAITING_COUNT, MAX_PENDING_BYTES)
    {
        return refuse_as_overloaded(&call, outbox);
    }
    *attempt_counts.entry(call.work.get_id()).or_default() += 1;
    queue.push_back(call);
    queue.enable_fairness();
}

impl SlowCalls {
    pub fn is_empty(&self) -> bool {
        self.attempt_counts.is_empty()
    }

    /// Returns whether an attempt of `work` may still commit from here.
    pub fn has_attempt(&self, work: &Work) -> bool {
        !self.is_empty() && self.attempt_counts.contains_key(&work.get_id())
    }

    /// Returns whether enough tasks of the share that `get_share` returns wait here.
    pub fn has_task_backlog(&self, get_share: impl FnOnce() -> Share) -> bool {
        (!self.is_empty()).then(get_share).is_some_and(|share| {
            self.waiting.count_backlog(&share) + self.large.count_backlog(&share) >= MAX_WAITING_TASK_COUNT
        })
    }

    pub fn has_large_calls(&self) -> bool {
        !self.large.is_empty()
    }

    fn forget_attempt(&mut self, call: &SlowCall) {
        let id = call.work.get_id();
        let count = self.attempt_counts.remove(&id).expect("each held attempt is counted");
        self.attempt_counts.extend((count > 1).then_some((id, count - 1)));
    }

    /// Holds `call` until it has run on a worker or may run serially, or refuses it.
    pub fn push(&mut self, call: SlowCall, outbox: &mut Outbox) {
        if call.conflict_count >= MAX_CONFLICT_COUNT {
            *self.attempt_counts.entry(call.work.get_id()).or_default() += 1;
            self.serial.push_back(call);
        } else {
            push_within_limits(&mut self.waiting, &mut self.attempt_counts, call, outbox);
        }
    }

    /// Holds `call` until another large record may be added, or refuses it.
    pub fn push_large(&mut self, call: SlowCall, outbox: &mut Outbox) {
        push_within_limits(&mut self.large, &mut self.attempt_counts, call, outbox);
    }

    /// Sends the next call to a worker if one is free, and returns whether a call has left the queue.
    pub fn start_run(&mut self, now: Duration, time_ms: u64, overlay: &Overlay, outbox: &mut Outbox) -> bool {
        let base = overlay.base();
        // The limit counts the calls that wait for the executor's thread, and so bounds them.
        let is_ready = self.runs.len() + self.returned.len() + self.serial.len() / 2 < self.max_running_count
            && self.waiting.peek().is_some_and(|call| call.min_base_seq <= base.seq());
        let Some(mut call) = is_ready.then(|| self.waiting.pop()).flatten() else { return false };
        call.record_wait(now, &self.waiting);
        let is_finished = match &call.work {
            Work::Call(received) => matches!(
                overlay.admit_call(&received.mutation.to_origin(), time_ms),
                Admission::AlreadyExecuted | Admission::Expired
            ),
            Work::Task(task) => overlay.get_runnable_handler(&task.position).is_none(),
        };
        if is_finished {
            self.returned.push_back((call, Turn::First, base.seq()));
            return true;
        }
        self.job_count += 1;
        let time_ms = call.choose_time_ms(time_ms.max(overlay.time_ms()));
        outbox.push(Output::SpeculationWorker(SpeculationJob::from(SlowJob {
            id: self.job_count,
            base: base.clone(),
            work: call.work.share_with_worker(),
            inputs: Inputs { time_ms, random_seed: call.random_seed },
            prediction: overlay
                .predict_turn(0, &SerialCounts::default(), &SerialCounts::default())
                .name_tasks_after_run(self.job_count),
        })));
        self.runs.insert(self.job_count, Run { call: Some(call), base_seq: base.seq(), started_at: now });
        true
    }

    pub fn finish_run(&mut self, now: Duration, result: Box<SlowResult>) {
        if let Some(Run { call: Some(call), base_seq, started_at }) = self.runs.remove(&result.job_id) {
            let (run_time, conflict_count) = (now.saturating_sub(started_at), call.conflict_count);
            let turn = Turn::Returned { result, run_time, conflict_count };
            self.waiting.charge(&call, run_time + TIME_PER_LARGE_BYTE * turn.get_record_bytes() as u32);
            self.returned.push_back((call, turn, base_seq));
        }
    }

    /// Removes the next call that is to take a turn at `now`. It has a large record only if `may_be_large`.
    pub fn pop_turn(&mut self, now: Duration, may_be_large: bool) -> Option<(SlowCall, Turn)> {
        if self.is_empty() {
            return None;
        }
        let is_ready = |turn: &Turn| may_be_large || turn.get_record_bytes() < MIN_LARGE_BYTES;
        let index = self.returned.iter().position(|(_, turn, _)| is_ready(turn));
        let (call, turn) = if let Some((call, turn, _)) = index.and_then(|index| self.returned.remove(index))
        {
            (call, turn)
        } else if let Some(call) = self.serial.pop_front_if(|_| now >= self.next_serial_at) {
            (call, Turn::Serial)
        } else {
            let mut call = may_be_large.then(|| self.large.pop()).flatten()?;
            call.record_wait(now, &self.large);
            (call, Turn::Large)
        };
        self.forget_attempt(&call);
        Some((call, turn))
    }

    /// Charges the procedure and the caller of `call`, which has waited for being large, for its record.
    pub fn charge_record(&mut self, call: &SlowCall, size_bytes: usize) {
        self.large.charge(call, TIME_PER_LARGE_BYTE * size_bytes as u32);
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
        let is_expired = |call: &SlowCall| call.is_expired(now);
        let mut expired = self.waiting.take_expired(is_expired);
        expired.extend(self.large.take_expired(is_expired));
        let (serial_expired, serial): (Vec<_>, Vec<_>) = self.serial.drain(..).partition(is_expired);
        self.serial.extend(serial);
        expired.extend(serial_expired);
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
            .chain(std::iter::from_fn(|| self.waiting.pop().or_else(|| self.large.pop())))
        {
            if let Work::Call(received) = call.work {
                outbox.redirect(received.address, false);
            }
        }
    }
}
