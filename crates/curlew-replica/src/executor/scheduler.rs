//! Chooses the next call or task for the window, and executes the item at its front.

use std::rc::Rc;
use std::time::Duration;

use curlew_protocol::admin::DEPLOY_PROCEDURE;
use curlew_queue::FlowIds;
use curlew_state::{Admission, CallOrigin, Overlay};
use curlew_types::limits::{MAX_CALL_DURATION_MS, MAX_PENDING_MUTATIONS};
use curlew_types::{Branch, CallError, RESERVED_PREFIX, Seq, SystemCode, TaskId};
use rand::{RngCore, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::SpeculationCounts;
use super::admitted::{AdmittedWork, Interruption};
use super::blame::BlamedWork;
use super::entered_sessions::EnteredSessions;
use super::large_records::MIN_LARGE_BYTES;
use super::pipeline::Pipeline;
use super::profiles::{Profile, ProfileId, Profiles};
use super::queue::CallQueue;
use super::reruns::Reruns;
use super::runner::{Inputs, Runner};
use super::slow_calls::{SlowCall, SlowCalls, Turn};
use super::task_selector::{SelectedTask, TaskOrder, TaskSelector};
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
    /// It is a task that has written to the reservation.
    Suspended,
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
    /// Whether a call or task has had its last turn, with or without a record, since this was last cleared.
    pub has_finished_work: bool,
    pub profiles: Profiles,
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
            has_finished_work: false,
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

    pub fn start_step(&mut self, now: Duration, overlay: Option<&Overlay>, outbox: &mut Outbox) {
        if let Some(LastRun { profile, flow_ids, charged_time, started_at }) = self.last_run.take() {
            // Time must pass even on a simulated clock.
            let run_time = now.saturating_sub(started_at).max(Duration::from_micros(1));
            if let Some(id) = profile {
                self.profiles.get_mut(id).record_run(run_time);
            }
            if std::mem::take(&mut self.has_run_slow_call) && started_at < self.shared_until {
                self.slow_calls.contended.pause_turns(now, run_time);
            }
            let procedure = profile.filter(|_| flow_ids.is_some()).map(|id| &self.profiles.get_mut(id).name);
            outbox.record(Measurement::Executed { procedure, run_time });
            self.charge_work(flow_ids, run_time.saturating_sub(charged_time));
        }
        // The queue shares time fairly, which the window does only while its predictions hold.
        if self.window.is_stale(now) {
            let item_count = self.window.len();
            self.clear_window(overlay);
            // If waking the workers is what took so long, another full window would go stale too, and nothing would run.
            self.window.suspend_offers(item_count);
        }
    }

    /// Returns the window's calls to the queue, and its tasks to the selector unless the overlay is dropped.
    pub fn clear_window(&mut self, overlay: Option<&Overlay>) {
        for work in self.window.take_work().rev() {
            match (work, overlay) {
                (Work::Call(queued), _) => self.calls.push_front(queued),
                (Work::Task(task), Some(overlay)) => self.task_selector.return_task(overlay, &task),
                (Work::Task(_), None) => {}
            }
        }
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

    pub fn draw_branch(&mut self) -> Branch {
        Branch::from_random(self.random.next_u64())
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
        self.task_selector.read_task_writes(&mut pipeline.overlay);
        let may_scan = !self.window.is_full() && self.may_add_task(pipeline);
        let scan_time = may_scan.then(|| self.task_selector.scan_tasks(&pipeline.overlay, now, time_ms));
        let has_job = self.add_items(now, time_ms, pipeline, outbox);
        self.turns.charge(WorkKind::Task, scan_time.unwrap_or_default());
        has_job
    }

    fn may_add_task(&self, pipeline: &Pipeline) -> bool {
        match self.calls.peek() {
            _ if self.slow_calls.contended.are_tasks_suspended() => false,
            Some(_) => self.turns.is_turn_of_tasks(),
            None => pipeline.has_capacity_for_task(self.window.len()),
        }
    }

    fn add_items(
        &mut self,
        now: Duration,
        time_ms: u64,
        pipeline: &mut Pipeline,
        outbox: &mut Outbox,
    ) -> bool {
        while !self.window.is_full() {
            let may_add_task = self.may_add_task(pipeline);
            let overlay = &mut pipeline.overlay;
            let is_eligible = create_task_filter(overlay, &self.profiles, &self.slow_calls);
            let task = may_add_task.then(|| self.task_selector.select_task(overlay, time_ms, is_eligible));
            let (work, profile) = if let Some(task) = task.flatten() {
                self.turns.pass_turn(WorkKind::Task);
                let profile = self.profiles.find_task_id(overlay.base().catalog(), task.handler);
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
                self.release_successors(&queued, false);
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
            let may_catch_up = profile.is_some_and(|id| self.profiles.may_catch_up(id, &work, time_ms));
            let inputs = Inputs { time_ms, random_seed: self.draw_seed(), may_catch_up };
            let item = Item { work, inputs, profile, charged_time, entered_at: now };
            if self.window.push_back(item, profile.map(|id| self.profiles.get_mut(id)), overlay, outbox) {
                return true;
            }
        }
        false
    }

    /// Returns the cluster time from which the tasks have work for this thread.
    pub fn get_next_task_time_ms(&self, overlay: &Overlay) -> Option<u64> {
        if self.slow_calls.contended.are_tasks_suspended() {
            return None;
        }
        self.task_selector.get_next_time_ms(create_task_filter(overlay, &self.profiles, &self.slow_calls))
    }

    /// Adds the record of the window's next item, unless it is a duplicate, refused, too early or a cancelled task.
    pub fn execute_item(&mut self, now: Duration, pipeline: &mut Pipeline, outbox: &mut Outbox) {
        if !self.slow_calls.contended.are_tasks_suspended() {
            self.put_earliest_task_first(&pipeline.overlay);
        }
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
            Work::Task(task) => self.execute_task(now, pipeline, (&item, Turn::First), task, outbox),
        };
        self.window.finish_item();
        self.last_run = ending.has_run.then(|| LastRun::new(&item, now));
        self.finish_turn(now, pipeline, (item, ending), last_seq);
    }

    /// If the window's next item was selected as the earliest task, puts ahead of it one that was scheduled for an
    /// earlier time.
    fn put_earliest_task_first(&mut self, overlay: &Overlay) {
        let &Item { ref work, inputs, entered_at, .. } = self.window.peek().expect("the window has an item");
        let Work::Task(SelectedTask { position, order: TaskOrder::Earliest, .. }) = work else { return };
        let is_eligible = create_task_filter(overlay, &self.profiles, &self.slow_calls);
        let Some(task) = self.task_selector.select_earlier_task(overlay, position, is_eligible) else {
            return;
        };
        let profile = Some(self.profiles.find_task_id(overlay.base().catalog(), task.handler));
        let work = Work::Task(task);
        let may_catch_up = profile.is_some_and(|id| self.profiles.may_catch_up(id, &work, inputs.time_ms));
        let inputs = Inputs { random_seed: self.draw_seed(), may_catch_up, ..inputs };
        self.window.push_front(Item { work, inputs, profile, charged_time: Duration::ZERO, entered_at });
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
        let time_ms = call.choose_time_ms(time_ms).max(turn.get_min_time_ms());
        let may_catch_up = self.profiles.may_catch_up(call.profile, &call.work, time_ms);
        let (work, inputs) =
            (call.work.clone(), Inputs { time_ms, random_seed: call.random_seed, may_catch_up });
        let item =
            Item { work, inputs, profile: Some(call.profile), charged_time: Duration::ZERO, entered_at: now };
        let (is_serial, is_large) = (matches!(turn, Turn::Serial), matches!(turn, Turn::Large));
        let (last_seq, is_returned) = (pipeline.overlay.last_seq(), matches!(turn, Turn::Returned { .. }));
        let ending = match &item.work {
            Work::Call(received) => self.execute_call(now, pipeline, (&item, turn), received, outbox),
            Work::Task(task) => self.execute_task(now, pipeline, (&item, turn), task, outbox),
        };
        if ending.has_run && !is_returned {
            (self.last_run, self.has_run_slow_call) = (Some(LastRun::new(&item, now)), is_serial);
        }
        if is_large && pipeline.overlay.last_seq() > last_seq {
            self.slow_calls.charge_record(&call, pipeline.overlay.get_last_record_bytes());
        }
        self.finish_turn(now, pipeline, (item, ending), last_seq);
    }

    /// Takes a task's turn, and returns the task to the selector if it is then neither finished nor a slow call.
    fn execute_task(
        &mut self,
        now: Duration,
        pipeline: &mut Pipeline,
        (item, turn): (&Item, Turn),
        selected: &SelectedTask,
        outbox: &mut Outbox,
    ) -> TurnEnding {
        let (last_seq, overlay) = (pipeline.overlay.last_seq(), &mut pipeline.overlay);
        if self.slow_calls.has_attempt(&item.work) {
            return TurnEnding::default();
        }
        let is_suspended = matches!(turn, Turn::First) && self.slow_calls.contended.are_tasks_suspended();
        let Some(handler) = overlay.get_runnable_handler(&selected.position).filter(|_| !is_suspended) else {
            self.task_selector.return_task(overlay, selected);
            return TurnEnding::default();
        };
        if self.commit_attempt(overlay, item, None) {
            return TurnEnding::default();
        }
        let task = overlay.read_task_at(&selected.position).expect("a pending task is stored");
        let worker_time = match turn {
            // Any more was a wait for memory.
            Turn::Returned { run_time, .. } => {
                Some(run_time.min(Duration::from_millis(MAX_CALL_DURATION_MS)))
            }
            _ => None,
        };
        let progress = self.run_work(now, pipeline, (item, turn), AdmittedWork::Task(&task), outbox);
        // A refusal adds no record, which blocks the task.
        match progress.unwrap_or(Progress::Recorded(None)) {
            Progress::Postponed => return TurnEnding { has_run: true, is_executed: false },
            Progress::Suspended => {
                self.task_selector.return_task(&pipeline.overlay, selected);
                return TurnEnding { has_run: true, is_executed: false };
            }
            Progress::Recorded(_) if pipeline.overlay.last_seq() == last_seq => {
                let run_time = worker_time.or_else(|| self.profiles.get_mut(item.profile?).run_time);
                let blocked = SelectedTask { handler, ..selected.clone() };
                self.task_selector.block_task(&blocked, item.inputs.time_ms, run_time.unwrap_or_default());
            }
            Progress::Recorded(None) => {}
            Progress::Recorded(Some(error)) => {
                self.failure_log.log_task_failure(item.inputs.time_ms, &task.occurrence, &error)
            }
        }
        self.has_finished_work = true;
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
                self.has_finished_work |= !matches!(progress, Ok(Progress::Postponed));
                match progress {
                    Ok(Progress::Postponed | Progress::Suspended) => return ending,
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
        self.release_successors(received, true);
        ending
    }

    /// Returns whether another attempt of `received`, which is `work`, awaits its turn, in which it may commit.
    fn has_other_attempt(&mut self, work: &Work, received: &ReceivedMutation) -> bool {
        self.calls.has_attempt(received)
            || self.window.has_attempt(&received.mutation)
            || self.slow_calls.has_attempt(work)
    }

    /// Returns the parked calls that `call` has held up to the queue. Each releases the next as it enters the window.
    fn release_successors(&mut self, call: &ReceivedMutation, is_decided: bool) {
        self.calls
            .take_successors(call, is_decided)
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
        self.runner.reservation = None;
        let Some(profile_id) = item.profile else {
            let ending = id.run_work(|| work.run_work(&mut self.runner, overlay, inputs, None));
            return ending
                .expect("only a time limit or a reservation interrupts a run")
                .map(Progress::Recorded);
        };
        let (profile, min_base_seq) = (self.profiles.get_mut(profile_id), overlay.last_seq());
        let create_slow_call = |profile: &Profile, reruns| SlowCall {
            work: item.work.clone(),
            share: if let Work::Call(queued) = &item.work {
                queued.share.clone()
            } else {
                profile.get_task_share()
            },
            profile: profile_id,
            random_seed: inputs.random_seed,
            reruns,
            min_base_seq,
        };
        let argument_bytes = if let Work::Call(queued) = &item.work { queued.summary.size_bytes } else { 0 };
        if matches!(turn, Turn::First)
            && is_shared
            && argument_bytes.max(profile.record_bytes) >= MIN_LARGE_BYTES
            && (!large_records.has_capacity(now) || self.slow_calls.has_large_calls())
        {
            self.slow_calls.push_large(create_slow_call(profile, Reruns::default()), outbox);
            return Ok(Progress::Postponed);
        }
        let time_limit = if is_shared { SHARED_TIME_LIMIT } else { EXCLUSIVE_TIME_LIMIT };
        let may_move = self.slow_calls.max_running_count > 0
            && !matches!(turn, Turn::Serial)
            && !profile.name.starts_with(RESERVED_PREFIX);
        let max_trial_count = self.window.config.map_or(0, |config| config.max_slow_trial_count);
        let caller = item.work.get_caller();
        let reservation = self.slow_calls.contended.get_reservation();
        // An error postpones the work.
        let ending = match turn {
            Turn::Returned { result, run_time, reruns, .. } => {
                if run_time < time_limit {
                    profile.slow_callers.clear();
                } else {
                    self.failure_log.log_slow_run(
                        inputs.time_ms,
                        &profile.name,
                        run_time,
                        reruns.conflict_count,
                    );
                }
                if result.required_time_ms.is_some() && result.speculation.is_some() && reruns.is_first_run()
                {
                    profile.record_timed_run(run_time);
                }
                let ending =
                    work.commit_slow_result(overlay, inputs.time_ms, &result, reservation.map(Rc::as_ref));
                if let (Work::Task(task), Some(start_ms)) = (&item.work, reruns.first_start_ms)
                    && result.required_time_ms.is_some()
                    && overlay.last_seq() > min_base_seq
                {
                    profile.record_timed_task(task.position.get_run_at_ms(), start_ms, overlay.time_ms());
                }
                ending.map_err(|cause| reruns.add_run(cause, run_time, &result, &mut profile.conflicts))
            }
            _ if may_move && profile.is_slow_for(caller, max_trial_count) => Err(Reruns::default()),
            _ => {
                let time_limit = may_move.then_some(time_limit);
                self.runner.reservation = reservation.filter(|_| may_move).cloned();
                let ending = id.run_work(|| work.run_work(&mut self.runner, overlay, inputs, time_limit));
                match ending {
                    Err(Interruption::TimeLimit) => profile.slow_callers.push(caller.clone()),
                    Err(Interruption::Reservation) => {
                        let is_task = matches!(item.work, Work::Task(_));
                        self.slow_calls.contended.record_delay(is_task);
                        if is_task {
                            return Ok(Progress::Suspended);
                        }
                        self.slow_calls.push_held(create_slow_call(profile, Reruns::default()), outbox);
                        return Ok(Progress::Postponed);
                    }
                    Ok(_) if may_move => profile.slow_callers.clear(),
                    Ok(_) => {}
                }
                ending.map_err(|_| Reruns::default())
            }
        };
        match ending {
            Ok(ending) => ending.map(Progress::Recorded),
            Err(reruns) => {
                self.slow_calls.push(create_slow_call(profile, reruns), outbox);
                Ok(Progress::Postponed)
            }
        }
    }

    /// Commits a worker's result for `item` if there is a valid one, and returns whether it did.
    fn commit_attempt(&mut self, overlay: &mut Overlay, item: &Item, call: Option<&CallOrigin>) -> bool {
        let Some(attempt) = self.window.get_attempt() else { return false };
        let reservation = self.slow_calls.contended.get_reservation();
        let is_valid = attempt.as_ref().is_some_and(|speculation| {
            !reservation.is_some_and(|reservation| speculation.has_written_to(reservation))
                && overlay.commit_speculation(speculation, call)
        });
        *if is_valid { &mut self.counts.valid_count } else { &mut self.counts.repeated_count } += 1;
        if let Some(id) = item.profile {
            self.profiles.get_mut(id).record_speculation(is_valid);
        }
        is_valid
    }
}

/// Returns whether tasks of a declaration may be selected: it is not paused, and few of them wait as slow calls.
fn create_task_filter(
    overlay: &Overlay,
    profiles: &Profiles,
    slow_calls: &SlowCalls,
) -> impl Fn(TaskId) -> bool + Copy {
    move |handler| {
        let has_backlog = |profile: &Profile| slow_calls.has_task_backlog(|| profile.get_task_share());
        !overlay.is_task_paused(handler) && !profiles.get_task_profile(handler).is_some_and(has_backlog)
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
