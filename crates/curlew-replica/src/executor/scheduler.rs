//! Chooses the next call or task for the window, and executes the item at its front.

use std::time::Duration;

use curlew_protocol::admin::DEPLOY_PROCEDURE;
use curlew_queue::FlowIds;
use curlew_state::{Admission, CallOrigin, Overlay};
use curlew_types::limits::MAX_PENDING_MUTATIONS;
use curlew_types::{CallError, RESERVED_PREFIX, Seq, SystemCode};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::SpeculationCounts;
use super::admitted::AdmittedWork;
use super::blame::BlamedWork;
use super::entered_sessions::EnteredSessions;
use super::large_records::MIN_LARGE_BYTES;
use super::pipeline::Pipeline;
use super::profiles::{Profile, ProfileId, Profiles};
use super::queue::CallQueue;
use super::runner::{Inputs, Runner};
use super::slow_calls::{SlowCall, SlowCalls, Turn};
use super::task_selector::{SearchBounds, SelectedTask, TaskSelector};
use super::turns::{Turns, WorkKind};
use super::window::{Item, Window, Work};
use crate::failure_log::FailureLog;
use crate::{Measurement, Mutation, Outbox, ReceivedMutation};

/// How long a mutation or task may run on this thread while other procedures or tasks use it too.
const SHARED_TIME_LIMIT: Duration = Duration::from_millis(5);
/// The same otherwise, as in a bulk load, which a worker would only slow down.
const EXCLUSIVE_TIME_LIMIT: Duration = Duration::from_millis(50);
/// The thread counts as shared for this long after it has changed between procedures.
const SHARING_PERIOD: Duration = Duration::from_secs(1);

/// What the turn of a call or task came to, if it was not refused.
enum Progress {
    /// With the error that is to be logged.
    Recorded(Option<CallError>),
    /// It is a slow call, and takes another turn.
    Postponed,
}

/// What a turn did.
#[derive(Clone, Copy, Default)]
struct TurnEnding {
    /// Whether the work was admitted, and no speculation of the window took its place.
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
    pub task_selector: TaskSelector,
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
            task_selector: TaskSelector::default(),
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
            let procedure = profile.filter(|_| flow_ids.is_some()).map(|id| &self.profiles.get_mut(id).name);
            outbox.record(Measurement::Executed { procedure, run_time });
            self.charge_work(flow_ids, run_time.saturating_sub(charged_time));
        }
        // The queue shares time fairly, which the window does only while its predictions hold.
        if self.window.is_stale(now) {
            let item_count = self.window.len();
            self.clear_window();
            // If waking the workers is what took so long, another full window would go stale too, and nothing would run.
            self.window.suspend_offers(item_count);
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
            let task = may_add_task.then(|| self.select_task(overlay, time_ms));
            let (work, profile) = if let Some((task, profile)) = task.flatten() {
                self.turns.pass_turn(WorkKind::Task);
                (Work::Task(task), Some(profile))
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

    fn select_task(&mut self, overlay: &mut Overlay, time_ms: u64) -> Option<(SelectedTask, ProfileId)> {
        let settled_ms = self.window.peek().map_or(time_ms, |item| item.inputs.time_ms);
        let bounds = SearchBounds { last_task: self.window.get_last_task(), time_ms, settled_ms };
        let has_backlog = |profile: &Profile| self.slow_calls.has_task_backlog(|| profile.get_task_share());
        let is_eligible = |handler| !self.profiles.get_task_profile(handler).is_some_and(has_backlog);
        let (task, handler) = self.task_selector.select_task(overlay, bounds, is_eligible)?;
        Some((task, self.profiles.find_task_id(overlay.base().catalog(), handler)))
    }

    /// Adds the record of the window's next item, unless it is a duplicate, refused, too early or a cancelled task.
    pub fn execute_item(&mut self, now: Duration, pipeline: &mut Pipeline, outbox: &mut Outbox) {
        let is_pending = self.put_earliest_task_first(&mut pipeline.overlay);
        let (item, last_seq) =
            (self.window.pop().expect("the window has an item"), pipeline.overlay.last_seq());
        if std::mem::replace(&mut self.last_profile, item.profile) != item.profile {
            self.shared_until = now + SHARING_PERIOD;
        }
        let ending = match &item.work {
            Work::Call(queued) => {
                outbox.record(Measurement::MutationDequeued(now.saturating_sub(queued.received_at)));
                self.execute_call(now, pipeline, (&item, Turn::First), queued, outbox)
            }
            Work::Task(_) if !is_pending => TurnEnding::default(),
            Work::Task(task) => self.execute_task(now, pipeline, (&item, Turn::First), task, outbox),
        };
        self.window.finish_item();
        self.last_run = ending.has_run.then(|| LastRun::new(&item, now));
        self.finish_turn(now, pipeline, (item, ending), last_seq);
    }

    /// If the window's next item is a task in order, puts any earlier task ahead of it. Returns false if the next
    /// item is then a task that is no longer pending.
    fn put_earliest_task_first(&mut self, overlay: &mut Overlay) -> bool {
        let &Item { ref work, inputs, entered_at, .. } = self.window.peek().expect("the window has an item");
        let position = match work {
            Work::Call(_) => return true,
            Work::Task(SelectedTask { position, is_in_order: true }) => position,
            Work::Task(SelectedTask { position, .. }) => {
                return overlay.get_runnable_handler(position).is_some();
            }
        };
        let Some(earliest) =
            overlay.find_due_task(None, inputs.time_ms).filter(|earliest| earliest <= position)
        else {
            return false;
        };
        // A record has since scheduled a task ahead of this one.
        if earliest < *position {
            let handler =
                overlay.get_runnable_handler(&earliest).expect("a due task is stored and not paused");
            let profile = Some(self.profiles.find_task_id(overlay.base().catalog(), handler));
            let work = Work::Task(SelectedTask { position: earliest, is_in_order: true });
            let inputs = Inputs { random_seed: self.draw_seed(), ..inputs };
            self.window.push_front(Item { work, inputs, profile, charged_time: Duration::ZERO, entered_at });
        }
        true
    }

    /// Notes the record of `item` if one follows `last_seq`, and passes an executed call on.
    fn finish_turn(
        &mut self,
        now: Duration,
        pipeline: &mut Pipeline,
        (item, ending): (Item, TurnEnding),
        last_seq: Seq,
    ) {
        let Pipeline { overlay, answers, large_records, .. } = pipeline;
        if overlay.last_seq() == last_seq {
            return;
        }
        large_records.insert_record(now, overlay.last_seq(), overlay.get_last_record_bytes());
        if let Some(profile) = item.profile.map(|id| self.profiles.get_mut(id)) {
            profile.record_serial_counts(overlay.get_last_serial_counts());
            profile.record_bytes = overlay.get_last_record_bytes();
        }
        if let (Work::Call(queued), true) = (item.work, ending.is_executed) {
            answers.add_executed(overlay, queued);
        }
    }

    /// Gives a slow call another turn, ahead of the window.
    pub fn execute_slow_call(
        &mut self,
        (now, time_ms): (Duration, u64),
        pipeline: &mut Pipeline,
        (call, turn): (SlowCall, Turn),
        outbox: &mut Outbox,
    ) {
        let time_ms = call.choose_time_ms(time_ms);
        let (work, inputs) = (call.work.clone(), Inputs { time_ms, random_seed: call.random_seed });
        let item =
            Item { work, inputs, profile: Some(call.profile), charged_time: Duration::ZERO, entered_at: now };
        let (is_serial, is_large) = (matches!(turn, Turn::Serial), matches!(turn, Turn::Large));
        let last_seq = pipeline.overlay.last_seq();
        let ending = match &item.work {
            Work::Call(received) => self.execute_call(now, pipeline, (&item, turn), received, outbox),
            Work::Task(task) if pipeline.overlay.get_runnable_handler(&task.position).is_none() => {
                TurnEnding::default()
            }
            Work::Task(task) => self.execute_task(now, pipeline, (&item, turn), task, outbox),
        };
        if ending.has_run && (is_serial || is_large) {
            (self.last_run, self.has_run_slow_call) = (Some(LastRun::new(&item, now)), is_serial);
        }
        if is_large && pipeline.overlay.last_seq() > last_seq {
            self.slow_calls.charge_record(&call, pipeline.overlay.get_last_record_bytes());
        }
        self.finish_turn(now, pipeline, (item, ending), last_seq);
    }

    /// Takes the turn of a task that is pending.
    fn execute_task(
        &mut self,
        now: Duration,
        pipeline: &mut Pipeline,
        (item, turn): (&Item, Turn),
        SelectedTask { position, .. }: &SelectedTask,
        outbox: &mut Outbox,
    ) -> TurnEnding {
        let overlay = &mut pipeline.overlay;
        if self.slow_calls.has_attempt(&item.work) {
            overlay.skip_task(position);
            return TurnEnding::default();
        }
        if self.commit_attempt(overlay, item, None) {
            return TurnEnding::default();
        }
        let task = overlay.read_task_at(position).expect("a pending task is stored");
        match self.run_work(now, pipeline, (item, turn), AdmittedWork::Task(&task), outbox) {
            Ok(Progress::Postponed) => pipeline.overlay.skip_task(position),
            Ok(Progress::Recorded(None)) => {}
            Ok(Progress::Recorded(Some(error))) => {
                self.failure_log.log_task_failure(item.inputs.time_ms, &task.occurrence, &error)
            }
            Err(_) => unreachable!("a task is never refused"),
        }
        TurnEnding { has_run: true, is_executed: false }
    }

    /// Takes a call's turn. If that executes the call, the caller passes it to the pipeline's answers.
    fn execute_call(
        &mut self,
        now: Duration,
        pipeline: &mut Pipeline,
        (item, turn): (&Item, Turn),
        received: &ReceivedMutation,
        outbox: &mut Outbox,
    ) -> TurnEnding {
        let (call, origin) = (&*received.mutation, received.mutation.to_origin());
        let (Pipeline { overlay, answers, .. }, mut ending) = (&mut *pipeline, TurnEnding::default());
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
                let progress =
                    self.run_work(now, pipeline, (item, turn), AdmittedWork::Call(call, origin), outbox);
                let Pipeline { overlay, answers, .. } = pipeline;
                if let Ok(Progress::Recorded(Some(error))) = &progress {
                    self.failure_log.log_call_failure(item.inputs.time_ms, &call.name, error);
                }
                match progress {
                    Ok(Progress::Postponed) => return ending,
                    // The record may only start the deploy.
                    Ok(Progress::Recorded(_)) if &*call.name == DEPLOY_PROCEDURE => {
                        answers.add_decision(overlay, received.clone(), None);
                    }
                    Ok(Progress::Recorded(_)) => ending.is_executed = true,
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
                        let has_other_attempt = self.has_other_attempt(&item.work, received);
                        answers.add_refusal(overlay, received.clone(), error, has_other_attempt);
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

    /// Returns whether another attempt of `received`, which is `work`, awaits its turn, in which it may commit.
    fn has_other_attempt(&mut self, work: &Work, received: &ReceivedMutation) -> bool {
        self.calls.has_attempt(received)
            || self.window.has_attempt(&received.mutation)
            || self.slow_calls.has_attempt(work)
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

    /// Takes the turn of admitted work, or returns its refusal.
    fn run_work(
        &mut self,
        now: Duration,
        Pipeline { overlay, large_records, .. }: &mut Pipeline,
        (item, turn): (&Item, Turn),
        work: AdmittedWork<'_>,
        outbox: &mut Outbox,
    ) -> Result<Progress, CallError> {
        let (id, inputs, is_shared) = (item.work.get_id(), item.inputs, now < self.shared_until);
        if self.blamed_work.contains(|| id) {
            return work
                .commit_failure(overlay, inputs.time_ms, CallError::from_node_crash())
                .map(Progress::Recorded);
        }
        let Some(profile_id) = item.profile else {
            let ending = id.run_work(|| work.run_work(&mut self.runner, overlay, inputs, None));
            return ending.expect("only a time limit abandons a run").map(Progress::Recorded);
        };
        let (profile, min_base_seq) = (self.profiles.get_mut(profile_id), overlay.last_seq());
        let create_slow_call = |profile: &Profile, conflict_count| SlowCall {
            work: item.work.clone(),
            share: if let Work::Call(queued) = &item.work {
                queued.share.clone()
            } else {
                profile.get_task_share()
            },
            profile: profile_id,
            random_seed: inputs.random_seed,
            conflict_count,
            min_base_seq,
        };
        let argument_bytes = if let Work::Call(queued) = &item.work { queued.summary.size_bytes } else { 0 };
        if matches!(turn, Turn::First)
            && is_shared
            && argument_bytes.max(profile.record_bytes) >= MIN_LARGE_BYTES
            && (!large_records.has_capacity(now) || self.slow_calls.has_large_calls())
        {
            self.slow_calls.push_large(create_slow_call(profile, 0), outbox);
            return Ok(Progress::Postponed);
        }
        let time_limit = if is_shared { SHARED_TIME_LIMIT } else { EXCLUSIVE_TIME_LIMIT };
        let may_move = self.slow_calls.max_running_count > 0
            && !matches!(turn, Turn::Serial)
            && !profile.name.starts_with(RESERVED_PREFIX);
        let max_trial_count = self.window.config.map_or(0, |config| config.max_slow_trial_count);
        // `None` postpones the work.
        let (ending, conflict_count) = match turn {
            Turn::Returned { result, run_time, conflict_count } => {
                if run_time < time_limit {
                    profile.slow_call_count = 0;
                } else {
                    self.failure_log.log_slow_run(inputs.time_ms, &profile.name, run_time, conflict_count);
                }
                (work.commit_slow_result(overlay, inputs.time_ms, *result), conflict_count + 1)
            }
            _ if may_move && profile.slow_call_count >= max_trial_count => (None, 0),
            _ => {
                let time_limit = may_move.then_some(time_limit);
                let ending = id.run_work(|| work.run_work(&mut self.runner, overlay, inputs, time_limit));
                if may_move {
                    profile.slow_call_count = if ending.is_none() { profile.slow_call_count + 1 } else { 0 };
                }
                (ending, 0)
            }
        };
        let Some(ending) = ending else {
            self.slow_calls.push(create_slow_call(profile, conflict_count), outbox);
            return Ok(Progress::Postponed);
        };
        ending.map(Progress::Recorded)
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
