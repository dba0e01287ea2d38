//! The mutations and tasks that are too slow for the executor's thread, or whose records must wait for being large, from
//! their first turn until their last. This module calls both *slow calls*.
//!
//! A slow call waits for a worker, which runs it on a committed version. It then takes another turn, with every check of
//! the first. After a few conflicts it moves to `contended_calls`.
//!
//! No call may see an earlier time than a record before it. So a run gets a time at which it is expected to have ended. If
//! its result depends on that time, it waits until then, and takes its turn before any later record.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_queue::{Caller, FairQueue, QueueItem, Share};
use curlew_state::{Admission, DueTask, Overlay, ReadSet, SerialCounts, Speculation, UnrecordedReads};
use curlew_types::limits::{MAX_MUTATION_WAIT_MS, MAX_PENDING_BYTES, MAX_PENDING_MUTATIONS};
use curlew_types::{CallError, Seq, SystemCode};

use super::blame::WorkId;
use super::contended_calls::ContendedCalls;
use super::large_records::MIN_LARGE_BYTES;
use super::pipeline::Pipeline;
use super::profiles::{ProfileId, Profiles};
use super::reruns::Reruns;
use super::runner::{Inputs, Unrecorded};
use super::speculation::{SlowJob, SpeculationJob};
use super::window::Work;
use crate::{ClockOffset, Outbox, Output};

const MAX_WAITING_COUNT: usize = 4_096;
/// With this many tasks of one declaration waiting, the others stay in the state.
const MAX_WAITING_TASK_COUNT: usize = 32;
/// What a byte of a large record is charged. It is about the time that replicating and applying it takes.
const TIME_PER_LARGE_BYTE: Duration = Duration::from_nanos(10);
const MAX_WAIT: Duration = Duration::from_millis(MAX_MUTATION_WAIT_MS);
/// A result waits for its time if that is at most twice its run time and this much away. Otherwise another run is quicker.
const MIN_TIME_WAIT: Duration = Duration::from_millis(20);
/// A result waits this much longer for its time, if the estimate of cluster time has moved back.
const MAX_CLOCK_WAIT: Duration = Duration::from_millis(50);
/// The overlay keeps the writes of this many applied records to validate a result. An older one counts as a conflict.
const MAX_RETAINED_RECORDS: u64 = 1 << 16;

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
    /// The time that it saw, if it depends on that.
    pub(super) required_time_ms: Option<u64>,
    /// What a final refusal has read, if that includes the time.
    pub(super) refusal_reads: Option<UnrecordedReads>,
    /// What [`Runner::run_call`](super::runner::Runner::run_call) returned.
    pub(super) ending: Result<Option<CallError>, Unrecorded>,
    /// The attempt that it ran, if that was a task's.
    pub(super) task: Option<DueTask>,
}

impl SlowResult {
    /// Returns what the run has read, if that is known.
    pub(super) fn create_reservation(&self) -> Option<ReadSet> {
        (self.speculation.as_ref().map(Speculation::create_reservation))
            .or_else(|| self.refusal_reads.as_ref().map(UnrecordedReads::create_reservation))
    }

    /// Returns the task's attempt that it ran and the time that this saw, if the result depends on that time.
    pub fn get_timed_task(&self) -> Option<(&DueTask, u64)> {
        self.task.as_ref().zip(self.required_time_ms)
    }
}

/// How the executor is to treat a call that passes admission.
pub(super) enum Turn {
    /// It may move the call to a worker, or make it wait for being large.
    First,
    /// The call has waited for being large, and may still move to a worker.
    Large,
    /// It commits the result if that is valid. The worker took `run_time`. The turn's time is at least `min_time_ms`.
    Returned { result: Box<SlowResult>, run_time: Duration, reruns: Reruns, min_time_ms: u64 },
    /// It runs the call to its end.
    Serial,
}

impl Turn {
    pub fn get_min_time_ms(&self) -> u64 {
        if let Self::Returned { min_time_ms, .. } = self { *min_time_ms } else { 0 }
    }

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
    /// How far its time was in the future.
    lead: Duration,
}

struct ReturnedCall {
    call: SlowCall,
    turn: Turn,
    /// The version that its result has read.
    base_seq: Seq,
    /// Set if it returned before the time that it saw. It then waits for that time, but not past this deadline.
    deadline: Option<Duration>,
}

impl ReturnedCall {
    fn is_due(&self, now: Duration, time_ms: u64) -> bool {
        self.deadline.is_none_or(|deadline| now >= deadline || time_ms >= self.turn.get_min_time_ms())
    }
}

#[derive(Default)]
pub(super) struct SlowCalls {
    /// With 0, every call stays on the executor's thread.
    pub max_running_count: usize,
    waiting: FairQueue<SlowCall>,
    /// The calls that wait until fewer large records are pending.
    large: FairQueue<SlowCall>,
    /// The calls whose last run missed its time. They go first, or an overload would leave workers only for first runs.
    missed: VecDeque<SlowCall>,
    pub contended: ContendedCalls,
    /// The calls that have written to the reservation, and run again after it.
    held: FairQueue<SlowCall>,
    /// Whether a large result could not wait for its turn among large records. No new run starts until one may be added.
    has_excess_large_record: bool,
    job_count: u64,
    runs: BTreeMap<u64, Run>,
    returned: VecDeque<ReturnedCall>,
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
    (queue, max_count): (&mut FairQueue<SlowCall>, usize),
    attempt_counts: &mut BTreeMap<WorkId, usize>,
    call: SlowCall,
    outbox: &mut Outbox,
) {
    if matches!(call.work, Work::Call(_)) && !queue.has_capacity_for(&call, max_count, MAX_PENDING_BYTES) {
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
        if !call.reruns.is_contended() && !call.reruns.has_missed_time() {
            return push_within_limits(
                (&mut self.waiting, MAX_WAITING_COUNT),
                &mut self.attempt_counts,
                call,
                outbox,
            );
        }
        *self.attempt_counts.entry(call.work.get_id()).or_default() += 1;
        if call.reruns.is_contended() { self.contended.push_call(call) } else { self.missed.push_back(call) }
    }

    /// Holds `call` until another large record may be added, or refuses it.
    pub fn push_large(&mut self, call: SlowCall, outbox: &mut Outbox) {
        push_within_limits((&mut self.large, MAX_WAITING_COUNT), &mut self.attempt_counts, call, outbox);
    }

    /// Holds `call`, which is no task, until the reservation ends, or refuses it.
    pub fn push_held(&mut self, call: SlowCall, outbox: &mut Outbox) {
        push_within_limits((&mut self.held, MAX_PENDING_MUTATIONS), &mut self.attempt_counts, call, outbox);
    }

    /// Removes the call that a worker is to run next, if one is free.
    fn pop_runnable(&mut self, now: Duration, time_ms: u64, overlay: &Overlay) -> Option<SlowCall> {
        // The limit counts the calls that wait for the executor's thread or a reservation, and so bounds them.
        let busy_count =
            self.runs.len() + self.returned.iter().filter(|call| call.is_due(now, time_ms)).count();
        let free_count = self.max_running_count.checked_sub(busy_count).filter(|count| *count > 0)?;
        let has_base = |call: &SlowCall| call.min_base_seq <= overlay.base().seq();
        if self.held.is_empty() {
            self.contended.start_reservation(now, overlay);
        }
        if let Some(call) = self.contended.get_reserving_call() {
            return call.take_if(|call| has_base(call));
        } else if !self.missed.is_empty() {
            return self.missed.pop_front_if(|call| has_base(call));
        }
        let is_ready = self.contended.len() / 2 < free_count
            && !self.has_excess_large_record
            && self.waiting.peek().is_some_and(has_base);
        is_ready.then(|| self.waiting.pop()).flatten()
    }

    /// Sends the next call to a worker if one is free, and returns whether a call has left the queue.
    pub fn start_run(
        &mut self,
        (now, time_ms): (Duration, u64),
        Pipeline { overlay, large_records, .. }: &Pipeline,
        profiles: &Profiles,
        outbox: &mut Outbox,
    ) -> bool {
        self.has_excess_large_record &= !large_records.has_capacity(now);
        let (base, time_ms) = (overlay.base(), time_ms.max(overlay.time_ms()));
        let Some(mut call) = self.pop_runnable(now, time_ms, overlay) else { return false };
        let base_seq = base.seq();
        call.record_wait(now, &self.waiting);
        let is_finished = match &call.work {
            Work::Call(received) => matches!(
                overlay.admit_call(&received.mutation.to_origin(), time_ms),
                Admission::AlreadyExecuted | Admission::Expired
            ),
            Work::Task(task) => overlay.get_runnable_handler(&task.position).is_none(),
        };
        if is_finished {
            self.returned.push_back(ReturnedCall { call, turn: Turn::First, base_seq, deadline: None });
            return true;
        }
        self.job_count += 1;
        let lead = call.reruns.get_lead(profiles.get_timed_run_time(call.profile));
        let start_ms = call.choose_time_ms(time_ms);
        let first_start_ms = start_ms.min(*call.reruns.first_start_ms.get_or_insert(start_ms));
        outbox.push(Output::SpeculationWorker(SpeculationJob::from(SlowJob {
            id: self.job_count,
            has_reservation: call.reruns.reservation.is_some(),
            base: base.clone(),
            work: call.work.share_with_worker(),
            inputs: Inputs {
                time_ms: start_ms + lead.as_millis() as u64,
                random_seed: call.random_seed,
                may_catch_up: profiles.may_catch_up(call.profile, &call.work, first_start_ms),
            },
            prediction: overlay
                .predict_turn(0, &SerialCounts::default(), &SerialCounts::default())
                .set_slow_run(self.job_count, first_start_ms),
        })));
        self.runs.insert(self.job_count, Run { call: Some(call), base_seq, started_at: now, lead });
        true
    }

    pub fn finish_run(&mut self, now: Duration, result: Box<SlowResult>) {
        let Some(Run { call: Some(call), base_seq, started_at, lead }) = self.runs.remove(&result.job_id)
        else {
            return;
        };
        let (run_time, reruns) = (now.saturating_sub(started_at), call.reruns.clone());
        let wait = lead.saturating_sub(run_time);
        // A refusal never misses its time.
        let may_wait = wait <= run_time * 2 + MIN_TIME_WAIT || result.speculation.is_none();
        let min_time_ms = result.required_time_ms.filter(|_| may_wait);
        let deadline = (min_time_ms.is_some() && !wait.is_zero()).then_some(now + wait + MAX_CLOCK_WAIT);
        let turn = Turn::Returned { result, run_time, reruns, min_time_ms: min_time_ms.unwrap_or(0) };
        self.waiting.charge(&call, run_time + TIME_PER_LARGE_BYTE * turn.get_record_bytes() as u32);
        self.returned.push_back(ReturnedCall { call, turn, base_seq, deadline });
    }

    /// Returns `time_ms`, or the earlier time for which a result waits. No record may pass that.
    pub fn limit_time_ms(&self, time_ms: u64) -> u64 {
        let waiting_calls = self.returned.iter().filter(|call| call.deadline.is_some());
        waiting_calls.map(|call| call.turn.get_min_time_ms()).fold(time_ms, u64::min)
    }

    /// Removes the next call that is to take a turn at `now`, which is cluster time `time_ms`. It has a large record only
    /// if `may_be_large`, or if it would otherwise miss its time.
    pub fn pop_turn(&mut self, now: Duration, time_ms: u64, may_be_large: bool) -> Option<(SlowCall, Turn)> {
        if self.is_empty() {
            return None;
        }
        let is_excess = |turn: &Turn| !may_be_large && turn.get_record_bytes() >= MIN_LARGE_BYTES;
        let ready_calls = self.returned.iter().enumerate().filter(|(_, call)| {
            call.is_due(now, time_ms) && (call.turn.get_min_time_ms() > 0 || !is_excess(&call.turn))
        });
        // Those that depend on no time go last.
        let earliest = ready_calls.min_by_key(|(_, call)| call.turn.get_min_time_ms().wrapping_sub(1));
        let index = earliest.map(|(index, _)| index);
        let (call, turn) = if let Some(returned) = index.and_then(|index| self.returned.remove(index)) {
            self.has_excess_large_record |= is_excess(&returned.turn);
            self.contended.end_reservation(now, &returned.call);
            (returned.call, returned.turn)
        } else if let Some(mut call) =
            self.contended.get_reservation().is_none().then(|| self.held.pop()).flatten()
        {
            call.record_wait(now, &self.held);
            (call, Turn::First)
        } else if let Some(call) = self.contended.pop_call(now, false) {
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

    /// Returns when, after `now`, a call may take a turn or start a run even without an input.
    pub fn get_next_turn_time(&self, now: Duration, clock: ClockOffset) -> Option<Duration> {
        let due_times = self
            .returned
            .iter()
            .filter_map(|call| Some(call.deadline?.min(clock.to_monotonic(call.turn.get_min_time_ms()))));
        due_times.chain(self.contended.get_next_turn_time()).filter(|time| *time > now).min()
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
        expired.extend(self.held.take_expired(is_expired));
        expired.extend(self.contended.take_calls(is_expired));
        // A second run follows at once, unless nothing commits.
        expired.extend(std::iter::from_fn(|| {
            self.missed.pop_front_if(|call| call.is_expired(now.saturating_sub(MAX_WAIT)))
        }));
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
        for call in
            running.chain(returned).chain(self.missed.drain(..)).chain(self.contended.take_all()).chain(
                std::iter::from_fn(|| {
                    self.waiting.pop().or_else(|| self.large.pop()).or_else(|| self.held.pop())
                }),
            )
        {
            if let Work::Call(received) = call.work {
                outbox.redirect(received.address, false);
            }
        }
    }
}
