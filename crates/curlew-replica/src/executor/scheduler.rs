//! Chooses the next call or task for the window, and executes the item at its front.

use std::time::Duration;

use curlew_protocol::admin::DEPLOY_PROCEDURE;
use curlew_queue::FlowIds;
use curlew_state::{Admission, CallOrigin, Overlay};
use curlew_types::limits::MAX_PENDING_MUTATIONS;
use curlew_types::{CallError, ErrorOutcome, RESERVED_PREFIX, SystemCode};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::SpeculationCounts;
use super::blame::{BlamedWork, WorkId};
use super::entered_sessions::EnteredSessions;
use super::pipeline::Pipeline;
use super::profiles::{ProfileId, Profiles};
use super::queue::CallQueue;
use super::runner::{Inputs, Runner, Unrecorded};
use super::slow_calls::{SlowCall, SlowCalls, SlowResult, Turn};
use super::turns::{Turns, WorkKind};
use super::window::{Item, Window, Work};
use crate::failure_log::FailureLog;
use crate::{Measurement, Mutation, Outbox, ReceivedMutation};

/// How long a mutation may run on this thread while other procedures or tasks use it too.
const SHARED_TIME_LIMIT: Duration = Duration::from_millis(5);
/// The same otherwise, as in a bulk load, which a worker would only slow down.
const EXCLUSIVE_TIME_LIMIT: Duration = Duration::from_millis(50);
/// The thread counts as shared for this long after it has changed between procedures.
const SHARING_PERIOD: Duration = Duration::from_secs(1);

/// What a call's turn came to, if the call was not refused.
#[derive(PartialEq)]
enum Progress {
    Recorded,
    /// It is a slow call, and takes another turn.
    Postponed,
}

/// What a call's turn did.
#[derive(Clone, Copy)]
struct TurnEnding {
    /// Whether the call was admitted, and no speculation of the window took its place.
    has_run: bool,
    /// Whether the overlay's last record answers the call.
    is_executed: bool,
}

/// A run on this thread. The next step's time tells how long it took.
struct LastRun {
    profile: Option<ProfileId>,
    /// `None` for a task.
    flow_ids: Option<FlowIds>,
    charged_time: Duration,
    started_at: Duration,
}

impl LastRun {
    fn new(item: &Item, started_at: Duration) -> Self {
        Self {
            profile: item.profile,
            flow_ids: item.work.get_flow_ids(),
            charged_time: item.charged_time,
            started_at,
        }
    }
}

pub(super) struct Scheduler {
    pub calls: CallQueue,
    pub turns: Turns,
    pub window: Window,
    entered_sessions: EnteredSessions,
    pub slow_calls: SlowCalls,
    pub runner: Runner,
    pub blamed_work: BlamedWork,
    failure_log: FailureLog,
    pub counts: SpeculationCounts,
    profiles: Profiles,
    random: ChaCha8Rng,
    last_run: Option<LastRun>,
    /// Whether that run had [`Turn::Serial`].
    has_run_slow_call: bool,
    /// The profile of the last item, and until when the thread counts as shared.
    last_profile: Option<ProfileId>,
    shared_until: Duration,
}

impl Scheduler {
    pub fn new(runner: Runner, seed: [u8; 32]) -> Self {
        Self {
            calls: CallQueue::new(MAX_PENDING_MUTATIONS),
            turns: Turns::default(),
            window: Window::default(),
            entered_sessions: EnteredSessions::default(),
            slow_calls: SlowCalls::default(),
            runner,
            blamed_work: BlamedWork::default(),
            failure_log: FailureLog::default(),
            counts: SpeculationCounts::default(),
            profiles: Profiles::default(),
            random: ChaCha8Rng::from_seed(seed),
            last_run: None,
            has_run_slow_call: false,
            last_profile: None,
            shared_until: Duration::ZERO,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.calls.peek().is_none() && self.window.peek().is_none()
    }

    pub fn start_step(&mut self, now: Duration, outbox: &mut Outbox) {
        if let Some(LastRun { profile, flow_ids, charged_time, started_at }) = self.last_run.take() {
            // Time must pass even on a simulated clock.
            let run_time = now.saturating_sub(started_at).max(Duration::from_micros(1));
            if let Some(id) = profile {
                self.profiles.get_mut(id).record_run(run_time);
            }
            if std::mem::take(&mut self.has_run_slow_call) && started_at < self.shared_until {
                self.slow_calls.pause_serial_calls(now, run_time);
            }
            let procedure = profile.and_then(|id| self.profiles.get_mut(id).name.as_ref());
            outbox.record(Measurement::Executed { procedure, run_time });
            self.charge_work(flow_ids, run_time.saturating_sub(charged_time));
        }
        // The queue shares time fairly, which the window does only while its predictions hold.
        if self.window.is_stale(now) {
            self.clear_window();
        }
    }

    /// Returns the window's calls to the queue.
    pub fn clear_window(&mut self) {
        self.window.take_calls().rev().for_each(|queued| self.calls.push_front(queued));
    }

    /// Charges a call's procedure and caller, or without `flow_ids` the tasks.
    fn charge_work(&mut self, flow_ids: Option<FlowIds>, run_time: Duration) {
        match flow_ids {
            Some(flow_ids) => {
                self.turns.charge(WorkKind::Call, run_time);
                self.calls.charge_call(flow_ids, run_time);
            }
            None => self.turns.charge(WorkKind::Task, run_time),
        }
    }

    fn draw_seed(&mut self) -> [u8; 32] {
        let mut seed = [0; 32];
        self.random.fill_bytes(&mut seed);
        seed
    }

    /// Moves work into the window. Returns whether it stopped because it has sent a job to the workers.
    pub fn fill_window(
        &mut self,
        now: Duration,
        time_ms: u64,
        pipeline: &mut Pipeline,
        outbox: &mut Outbox,
    ) -> bool {
        while !self.window.is_full() {
            let may_add_task = match self.calls.peek() {
                Some(_) => self.turns.is_turn_of_tasks(),
                None => pipeline.has_capacity_for_task(self.window.len()),
            };
            let overlay = &mut pipeline.overlay;
            let task = may_add_task.then(|| overlay.find_due_task(self.window.get_last_task(), time_ms));
            let (work, profile) = if let Some(position) = task.flatten() {
                self.turns.pass_turn(WorkKind::Task);
                (Work::Task(position), Some(ProfileId::TASKS))
            } else if let Some(queued) = self.calls.pop(now) {
                self.turns.pass_turn(WorkKind::Call);
                // Fair order mixes up a session's calls. They must enter in order, or none could use its speculation.
                let (call, position) = (&*queued.mutation, queued.summary.position);
                if position.is_some_and(|position| self.entered_sessions.lacks_previous_call(position))
                    && admit_call(overlay, call, &call.to_origin(), time_ms) == Admission::WaitForPrevious
                    && self.may_previous_run(overlay, call)
                {
                    self.calls.park(now, queued, outbox);
                    continue;
                }
                position.inspect(|position| self.entered_sessions.insert_call(*position));
                self.release_successors(&queued);
                let profile = self.profiles.find_id(overlay.base().catalog(), &queued);
                (Work::Call(queued), profile)
            } else {
                break;
            };
            // An item without a profile is not offered to the workers.
            let profile = profile.filter(|_| !self.blamed_work.contains(|| work.get_id()));
            // An item that runs at once is charged afterwards. Any other is chosen before those ahead of it
            // have run, so each is charged in advance.
            let run_time = profile.and_then(|id| self.profiles.get_mut(id).run_time);
            let charged_time = run_time.filter(|_| self.window.len() > 0).unwrap_or_default();
            self.charge_work(work.get_flow_ids(), charged_time);
            let inputs = Inputs { time_ms, random_seed: self.draw_seed() };
            let item = Item { work, inputs, profile, charged_time, entered_at: now };
            if self.window.push_back(item, profile.map(|id| self.profiles.get_mut(id)), overlay, outbox) {
                return true;
            }
        }
        false
    }

    /// Adds the record of the window's next item, unless it is a duplicate, refused, too early or a cancelled task.
    pub fn execute_item(&mut self, now: Duration, pipeline: &mut Pipeline, outbox: &mut Outbox) {
        let overlay = &mut pipeline.overlay;
        let next_item = self.window.peek().expect("the window has an item");
        let mut first_task = None;
        if let Work::Task(position) = &next_item.work {
            first_task = overlay.find_due_task(None, next_item.inputs.time_ms);
            // A record has since scheduled a task ahead of this one.
            if let Some(earlier) = first_task.clone().filter(|first| first < position) {
                self.insert_item(
                    Work::Task(earlier),
                    Some(ProfileId::TASKS),
                    next_item.inputs,
                    next_item.entered_at,
                );
            }
        }
        let (item, last_seq) = (self.window.pop().expect("the window has an item"), overlay.last_seq());
        if let Work::Call(queued) = &item.work {
            outbox.record(Measurement::MutationDequeued(now.saturating_sub(queued.received_at)));
        }
        if std::mem::replace(&mut self.last_profile, item.profile) != item.profile {
            self.shared_until = now + SHARING_PERIOD;
        }
        let mut is_executed = false;
        let has_run = match &item.work {
            Work::Call(queued) => {
                let ending = self.execute_call(now, pipeline, (&item, Turn::First), queued, outbox);
                is_executed = ending.is_executed;
                ending.has_run
            }
            Work::Task(position) if first_task.as_ref() != Some(position) => false,
            Work::Task(_) if self.commit_attempt(overlay, &item, None) => false,
            Work::Task(position) => {
                let task = overlay.read_task_at(position).expect("each time index entry has its task");
                let id = WorkId::from_task(position);
                let error = if self.blamed_work.contains(|| id) {
                    overlay
                        .begin_task(item.inputs.time_ms, &task)
                        .commit_task(Err(CallError::from_node_crash()));
                    Some(CallError::from_node_crash())
                } else {
                    id.run_work(|| self.runner.run_task(overlay, item.inputs, &task))
                };
                if let Some(error) = error {
                    self.failure_log.log_task_failure(item.inputs.time_ms, &task.occurrence, &error);
                }
                true
            }
        };
        self.window.finish_item();
        if let Some(id) = item.profile.filter(|_| pipeline.overlay.last_seq() > last_seq) {
            self.profiles.get_mut(id).record_serial_counts(pipeline.overlay.get_last_serial_counts());
        }
        self.last_run = has_run.then(|| LastRun::new(&item, now));
        if let (Work::Call(queued), true) = (item.work, is_executed) {
            pipeline.answers.add_executed(&pipeline.overlay, queued);
        }
    }

    /// Gives a slow call another turn, ahead of the window.
    pub fn execute_slow_call(
        &mut self,
        (now, time_ms): (Duration, u64),
        pipeline: &mut Pipeline,
        (SlowCall { received, profile, random_seed, .. }, turn): (SlowCall, Turn),
        outbox: &mut Outbox,
    ) {
        let (work, inputs) = (Work::Call(received.clone()), Inputs { time_ms, random_seed });
        let item =
            Item { work, inputs, profile: Some(profile), charged_time: Duration::ZERO, entered_at: now };
        let is_serial = matches!(turn, Turn::Serial);
        let ending = self.execute_call(now, pipeline, (&item, turn), &received, outbox);
        if ending.has_run && is_serial {
            (self.last_run, self.has_run_slow_call) = (Some(LastRun::new(&item, now)), true);
        }
        if ending.is_executed {
            pipeline.answers.add_executed(&pipeline.overlay, received);
        }
    }

    /// Takes a call's turn. If that executes the call, the caller passes it to the pipeline's answers.
    fn execute_call(
        &mut self,
        now: Duration,
        Pipeline { overlay, answers, .. }: &mut Pipeline,
        (item, turn): (&Item, Turn),
        received: &ReceivedMutation,
        outbox: &mut Outbox,
    ) -> TurnEnding {
        let (call, origin) = (&*received.mutation, received.mutation.to_origin());
        let mut ending = TurnEnding { has_run: false, is_executed: false };
        match admit_call(overlay, call, &origin, item.inputs.time_ms) {
            Admission::AlreadyExecuted | Admission::Expired => {
                answers.add_decision(overlay, received.clone(), None)
            }
            _ if overlay.is_staged_call(&origin) => answers.add_decision(overlay, received.clone(), None),
            Admission::WaitForPrevious if self.may_previous_run(overlay, call) => {
                self.calls.park(now, received.clone(), outbox);
                return ending;
            }
            // Another attempt that is queued may still run, which a retryable refusal does not deny.
            _ if overlay.base().is_outcome_table_full(&origin, received.summary.is_admin) => {
                outbox.refuse(
                    received.address,
                    CallError::system(SystemCode::Overloaded, "the table of call outcomes is full"),
                );
                return ending;
            }
            _ if self.commit_attempt(overlay, item, Some(&origin)) => ending.is_executed = true,
            _ => {
                ending.has_run = true;
                match self.run_call(now, overlay, (item, turn), (received, origin), outbox) {
                    Ok(Progress::Postponed) => return ending,
                    // The record may only start the deploy.
                    Ok(Progress::Recorded) if &*call.name == DEPLOY_PROCEDURE => {
                        answers.add_decision(overlay, received.clone(), None);
                    }
                    Ok(Progress::Recorded) => ending.is_executed = true,
                    // A deploy has made an HTTP call's procedure a query since the call was routed.
                    Err(error)
                        if call.order.is_none()
                            && error.system_code() == Some(SystemCode::WrongProcedureKind) =>
                    {
                        outbox.redirect(received.address, false);
                    }
                    Err(error) => {
                        // After any other refusal the client sends the call again, with a new token or later.
                        let is_final = !error.is_temporary() && overlay.check_revocation(&call.auth).is_ok();
                        let error =
                            if self.has_other_attempt(received) { error.into_unknown() } else { error };
                        answers.add_decision(overlay, received.clone(), Some(error));
                        if !is_final {
                            return ending;
                        }
                        self.calls.record_refusal(call);
                    }
                }
            }
        }
        self.release_successors(received);
        ending
    }

    /// Returns whether another attempt of `received` awaits its turn, in which it may commit.
    fn has_other_attempt(&mut self, received: &ReceivedMutation) -> bool {
        let call = &*received.mutation;
        self.calls.has_attempt(received) || self.window.has_attempt(call) || self.slow_calls.has_attempt(call)
    }

    /// Returns the parked calls that `call` has held up to the queue. Each releases the next as it enters the window.
    fn release_successors(&mut self, call: &ReceivedMutation) {
        self.calls
            .take_successors(call)
            .into_iter()
            .rev()
            .for_each(|successor| self.calls.push_front(successor));
    }

    /// Returns whether the previous call of the session of `call` may still get an outcome. A revoked caller's will not.
    fn may_previous_run(&self, overlay: &Overlay, call: &Mutation) -> bool {
        !self.calls.is_previous_refused(call) && overlay.check_revocation(&call.auth).is_ok()
    }

    /// Takes the turn of an admitted call, or returns its refusal.
    fn run_call(
        &mut self,
        now: Duration,
        overlay: &mut Overlay,
        (&Item { inputs, profile, .. }, turn): (&Item, Turn),
        (received, origin): (&ReceivedMutation, CallOrigin),
        outbox: &mut Outbox,
    ) -> Result<Progress, CallError> {
        let call = &*received.mutation;
        let id = WorkId::from_call(call);
        let time_limit = if now < self.shared_until { SHARED_TIME_LIMIT } else { EXCLUSIVE_TIME_LIMIT };
        // Set if the call may move to a worker.
        let profile = profile.filter(|_| {
            self.slow_calls.max_running_count > 0
                && !matches!(turn, Turn::Serial)
                && !call.name.starts_with(RESERVED_PREFIX)
        });
        let max_trial_count = self.window.config.map_or(0, |config| config.max_slow_trial_count);
        let mut slow_call_count = profile.map(|id| &mut self.profiles.get_mut(id).slow_call_count);
        // `None` postpones the call.
        let (ending, conflict_count) = match turn {
            _ if self.blamed_work.contains(|| id) => {
                (Some(Ok(commit_failure(overlay, inputs, origin, CallError::from_node_crash()))), 0)
            }
            Turn::Returned { result, run_time, conflict_count } => {
                slow_call_count.filter(|_| run_time < time_limit).into_iter().for_each(|count| *count = 0);
                call.refusal.as_deref().cloned().map_or_else(|| overlay.check_revocation(&call.auth), Err)?;
                (commit_slow_result(overlay, inputs, origin, *result), conflict_count + 1)
            }
            Turn::First if slow_call_count.as_ref().is_some_and(|count| **count >= max_trial_count) => {
                (None, 0)
            }
            Turn::First | Turn::Serial => {
                let time_limit = profile.map(|_| time_limit);
                let ending =
                    match id.run_work(|| self.runner.run_call(overlay, inputs, call, origin, time_limit)) {
                        Ok(bug) => Some(Ok(bug)),
                        Err(Unrecorded::Refused(error)) => Some(Err(error)),
                        Err(Unrecorded::Overdue(_)) => None,
                    };
                if let Some(count) = &mut slow_call_count {
                    **count = if ending.is_none() { **count + 1 } else { 0 };
                }
                (ending, 0)
            }
        };
        let Some(ending) = ending else {
            let (received, profile) =
                (received.clone(), profile.expect("only a call with a profile is postponed"));
            let (random_seed, min_base_seq) = (inputs.random_seed, overlay.last_seq());
            self.slow_calls
                .push(SlowCall { received, profile, random_seed, conflict_count, min_base_seq }, outbox);
            return Ok(Progress::Postponed);
        };
        if let Some(error) = ending? {
            self.failure_log.log_call_failure(inputs.time_ms, &call.name, &error);
        }
        Ok(Progress::Recorded)
    }

    /// Makes `work` the next item, with the time and the age of its neighbour.
    fn insert_item(
        &mut self,
        work: Work,
        profile: Option<ProfileId>,
        neighbour: Inputs,
        entered_at: Duration,
    ) {
        let inputs = Inputs { random_seed: self.draw_seed(), ..neighbour };
        self.window.push_front(Item { work, inputs, profile, charged_time: Duration::ZERO, entered_at });
    }

    /// Commits a worker's result for `item` if there is a valid one, and returns whether it did.
    fn commit_attempt(&mut self, overlay: &mut Overlay, item: &Item, call: Option<&CallOrigin>) -> bool {
        let Some(attempt) = self.window.get_attempt() else { return false };
        let is_valid =
            attempt.as_ref().is_some_and(|speculation| overlay.commit_speculation(speculation, call));
        *if is_valid { &mut self.counts.valid_count } else { &mut self.counts.repeated_count } += 1;
        if let Some(id) = item.profile {
            self.profiles.get_mut(id).record_speculation(is_valid);
        }
        is_valid
    }
}

fn admit_call(overlay: &mut Overlay, call: &Mutation, origin: &CallOrigin, time_ms: u64) -> Admission {
    if call.epoch != overlay.base().epoch() {
        return Admission::Expired;
    }
    overlay.admit_prepared_call(
        origin,
        call.preparation.as_ref().map(|preparation| &preparation.admission),
        time_ms,
    )
}

/// Adds a record with only `error`, and returns that for the log.
fn commit_failure(
    overlay: &mut Overlay,
    inputs: Inputs,
    origin: CallOrigin,
    error: CallError,
) -> Option<CallError> {
    overlay.begin(inputs.time_ms).commit_call(origin, Err(error.clone()));
    Some(error)
}

/// Adds the record of a worker's `result` and returns any error for the log, or returns the call's refusal. With `None`,
/// the call must run again.
fn commit_slow_result(
    overlay: &mut Overlay,
    inputs: Inputs,
    origin: CallOrigin,
    SlowResult { speculation, ending, .. }: SlowResult,
) -> Option<Result<Option<CallError>, CallError>> {
    match ending {
        // Running it again would take the whole limit again.
        Err(Unrecorded::Overdue(error)) if error.outcome == ErrorOutcome::NotExecuted => Some(Err(error)),
        Err(Unrecorded::Overdue(error)) => Some(Ok(commit_failure(overlay, inputs, origin, error))),
        // No footprint shows that the refusal still holds.
        Err(Unrecorded::Refused(_)) => None,
        Ok(bug) => {
            overlay.commit_late_speculation(&speculation?, Some(&origin), inputs.time_ms).then_some(Ok(bug))
        }
    }
}
