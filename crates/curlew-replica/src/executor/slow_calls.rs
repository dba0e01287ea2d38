//! The mutations and tasks that are too slow for the executor's thread, or whose records must wait for being large, from
//! their first turn until their last. This module calls both *slow calls*.
//!
//! A slow call waits for a worker, which runs it on a committed version. It then takes another turn, with every check of
//! the first. After a few conflicts it runs on the executor's thread after all, within a share of that thread's time.
//!
//! A call that depends on its time must get that time in its record. If later records have passed it, its next run gets a
//! time in the future, and its result waits until then.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_queue::{Caller, FairQueue, QueueItem, Share};
use curlew_state::{Admission, DueTask, Overlay, SerialCounts, Speculation};
use curlew_types::limits::{MAX_CALL_DURATION_MS, MAX_MUTATION_WAIT_MS, MAX_PENDING_BYTES};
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
/// After this many conflicts, or results that missed their time, a call runs on the executor's thread.
const MAX_CONFLICT_COUNT: u8 = 2;
const MAX_LATE_COUNT: u8 = 4;
/// A run that needs a future time gets one and a half times its last run's duration, and this much more.
const LEAD_MARGIN_MS: u64 = 5;
const MAX_LEAD_MS: u64 = 2 * MAX_CALL_DURATION_MS;
/// A result waits this much longer for its time, if the estimate of cluster time has moved back.
const MAX_CLOCK_WAIT: Duration = Duration::from_millis(50);
/// After a slow call on the executor's thread, other work has this many times as long.
const SERIAL_PAUSE_FACTOR: u32 = 3;
/// The overlay keeps the writes of this many applied records to validate a result. An older one counts as a conflict.
const MAX_RETAINED_RECORDS: u64 = 1 << 16;

/// Why a worker's result cannot be used.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum RerunCause {
    Conflict,
    /// It depends on its time, and a record with a later time precedes it.
    Late,
    /// A deploy has replaced the code that it ran.
    Deploy,
}

/// What a slow call's runs on workers have come to.
#[derive(Clone, Copy, Default)]
pub(super) struct Reruns {
    pub conflict_count: u8,
    late_count: u8,
    /// How far the time of its next run is in the future.
    lead_ms: u64,
}

impl Reruns {
    /// Counts a run of `run_time` that is to be repeated.
    pub fn add_run(self, cause: RerunCause, run_time: Duration, has_read_time: bool) -> Self {
        let lead_ms = (run_time.as_millis() as u64 * 3 / 2 + LEAD_MARGIN_MS).min(MAX_LEAD_MS);
        Self {
            conflict_count: self.conflict_count + u8::from(cause == RerunCause::Conflict),
            late_count: self.late_count + u8::from(cause == RerunCause::Late),
            lead_ms: if has_read_time && cause != RerunCause::Deploy { lead_ms } else { 0 },
        }
    }
}

pub(super) struct SlowCall {
    pub work: Work,
    pub share: Share,
    pub profile: ProfileId,
    /// Every run keeps it.
    pub random_seed: [u8; 32],
    pub reruns: Reruns,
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

impl SlowResult {
    /// Returns whether it may depend on the time of its run. Nothing shows that a refusal or a timeout does not.
    pub(super) fn has_read_time(&self) -> bool {
        self.speculation.as_ref().is_none_or(|speculation| speculation.get_required_time_ms().is_some())
    }
}

/// How the executor is to treat a call that passes admission.
pub(super) enum Turn {
    /// It may move the call to a worker, or make it wait for being large.
    First,
    /// The call has waited for being large, and may still move to a worker.
    Large,
    /// It commits the result if that is valid. The worker took `run_time`.
    Returned { result: Box<SlowResult>, run_time: Duration, reruns: Reruns },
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
    /// The time that the run sees.
    time_ms: u64,
}

/// A call that is back from a worker, or needs none.
struct ReturnedCall {
    call: SlowCall,
    turn: Turn,
    /// The version that its result has read.
    base_seq: Seq,
    /// The cluster time that its turn waits for, and the monotonic time at which that is expected.
    ready_time: Option<(u64, Duration)>,
}

impl ReturnedCall {
    fn is_ready(&self, now: Duration, time_ms: u64) -> bool {
        self.ready_time
            .is_none_or(|(ready_ms, ready_at)| ready_ms <= time_ms || ready_at + MAX_CLOCK_WAIT <= now)
    }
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
    returned: VecDeque<ReturnedCall>,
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
        if call.reruns.conflict_count >= MAX_CONFLICT_COUNT || call.reruns.late_count >= MAX_LATE_COUNT {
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
        // The limit counts the calls that wait for the executor's thread, and so bounds them. One that waits for its
        // time has had a run of about that length before.
        let returned_count =
            self.returned.iter().filter(|call| call.is_ready(now, time_ms.max(overlay.time_ms()))).count();
        let is_ready = self.runs.len() + returned_count + self.serial.len() / 2 < self.max_running_count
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
            self.returned.push_back(ReturnedCall {
                call,
                turn: Turn::First,
                base_seq: base.seq(),
                ready_time: None,
            });
            return true;
        }
        self.job_count += 1;
        let time_ms = call.choose_time_ms((time_ms + call.reruns.lead_ms).max(overlay.time_ms()));
        outbox.push(Output::SpeculationWorker(SpeculationJob::from(SlowJob {
            id: self.job_count,
            base: base.clone(),
            work: call.work.share_with_worker(),
            inputs: Inputs { time_ms, random_seed: call.random_seed },
            prediction: overlay
                .predict_turn(0, &SerialCounts::default(), &SerialCounts::default())
                .name_tasks_after_run(self.job_count),
        })));
        self.runs
            .insert(self.job_count, Run { call: Some(call), base_seq: base.seq(), started_at: now, time_ms });
        true
    }

    pub fn finish_run(&mut self, now: Duration, result: Box<SlowResult>) {
        if let Some(Run { call: Some(call), base_seq, started_at, time_ms }) =
            self.runs.remove(&result.job_id)
        {
            let (run_time, reruns) = (now.saturating_sub(started_at), call.reruns);
            let ready_at = started_at + Duration::from_millis(reruns.lead_ms);
            let ready_time = result.has_read_time().then_some((time_ms, ready_at));
            let turn = Turn::Returned { result, run_time, reruns };
            self.waiting.charge(&call, run_time + TIME_PER_LARGE_BYTE * turn.get_record_bytes() as u32);
            self.returned.push_back(ReturnedCall { call, turn, base_seq, ready_time });
        }
    }

    /// Removes the next call that is to take a turn ahead of work with the time `time_ms`. It has a large record only
    /// if `may_be_large`.
    pub fn pop_turn(
        &mut self,
        (now, time_ms): (Duration, u64),
        may_be_large: bool,
    ) -> Option<(SlowCall, Turn)> {
        if self.is_empty() {
            return None;
        }
        let ready_calls = self.returned.iter().enumerate().filter(|(_, call)| {
            call.is_ready(now, time_ms) && (may_be_large || call.turn.get_record_bytes() < MIN_LARGE_BYTES)
        });
        // Any other order would put a later time ahead of a result that needs an earlier one.
        let earliest = ready_calls.min_by_key(|(_, call)| call.ready_time.map_or(u64::MAX, |time| time.0));
        let index = earliest.map(|(index, _)| index);
        let (call, turn) = if let Some(returned) = index.and_then(|index| self.returned.remove(index)) {
            (returned.call, returned.turn)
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

    /// Returns when, after `now`, [`Self::pop_turn`] may have a call even without an input.
    pub fn get_next_turn_time(&self, now: Duration) -> Option<Duration> {
        let ready_times = self.returned.iter().filter_map(|call| call.ready_time);
        let turn_times = ready_times.flat_map(|(_, ready_at)| [ready_at, ready_at + MAX_CLOCK_WAIT]);
        turn_times
            .chain((!self.serial.is_empty()).then_some(self.next_serial_at))
            .filter(|time| *time > now)
            .min()
    }

    /// Returns the oldest version whose results are to be validated once `applied_seq` is applied.
    pub fn get_oldest_base_seq(&self, applied_seq: Seq) -> Option<Seq> {
        let running_seqs = self.runs.values().filter(|run| run.call.is_some()).map(|run| run.base_seq);
        let seqs = running_seqs.chain(self.returned.iter().map(|call| call.base_seq));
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
        let returned = self.returned.drain(..).map(|returned| returned.call);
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
