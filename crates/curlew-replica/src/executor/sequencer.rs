//! Takes one entry's *turn*: admits it, and then adds its record, refuses it, or makes it wait for a resource.
//!
//! An entry may take several turns, and each makes every check of the first.

use std::time::Duration;

use curlew_protocol::admin::DEPLOY_PROCEDURE;
use curlew_state::{Admission, CallOriginOf, Overlay, Speculation, SpeculationError};
use curlew_types::limits::MAX_PENDING_MUTATIONS;
use curlew_types::{CallError, ErrorOutcome, SystemCode};

use super::blame::BlamedWork;
use super::large_records::{MIN_LARGE_BYTES, estimate_record_time};
use super::pipeline::{Pipeline, Step};
use super::profiles::Profiles;
use super::reruns::RerunCause;
use super::runner::{Runner, Unrecorded};
use super::slow_runs::{FinishedRun, MAX_RUN_TIME, SlowRuns};
use super::table::{CallTable, EntryId, Resource, Work};
use super::task_selector::TaskSelector;
use crate::Mutation;
use crate::failure_log::FailureLog;

/// How long a mutation or task may run on this thread while other procedures or tasks use it too.
const SHARED_TIME_LIMIT: Duration = Duration::from_millis(5);
/// The same otherwise, as in a bulk load, which a worker would only slow down.
const EXCLUSIVE_TIME_LIMIT: Duration = Duration::from_millis(50);
/// A refusal waits for other attempts until this long after its arrival, and then has the outcome `unknown`.
const MAX_REFUSAL_WAIT: Duration = Duration::from_secs(1);

/// What became of the work that was offered to the speculation workers and that they finished in time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpeculationCounts {
    /// It was committed as it was.
    pub valid_count: u64,
    /// The executor ran it again.
    pub repeated_count: u64,
}

/// Why an entry takes a turn.
#[derive(Clone, Copy)]
pub(super) enum Turn<'a> {
    /// It has not run yet, apart from any result that a worker has for it in the window.
    First(Option<&'a Option<Speculation>>),
    /// It has waited for bandwidth.
    Large,
    /// Its slow run has finished.
    Finished(&'a FinishedRun),
    /// It runs to its end on this thread.
    Serial,
}

/// The result of an admitted entry's turn.
enum Verdict {
    /// With the error that is to be logged.
    Recorded(Option<CallError>),
    Refused(CallError),
    Deferred(Resource),
}

/// The state that a turn reads and changes, apart from the pipeline.
pub(super) struct Sequencer {
    pub table: CallTable,
    pub slow_runs: SlowRuns,
    pub tasks: TaskSelector,
    pub profiles: Profiles,
    pub runner: Runner,
    pub blamed_work: BlamedWork,
    pub counts: SpeculationCounts,
    /// Whether a call or task has had its last turn, with or without a record, since this was last cleared.
    pub has_finished_work: bool,
    /// Until then, several procedures or tasks count as using this thread.
    pub shared_until: Duration,
    failure_log: FailureLog,
}

impl Sequencer {
    pub fn new(runner: Runner) -> Self {
        Self {
            table: CallTable::new(MAX_PENDING_MUTATIONS),
            slow_runs: SlowRuns::default(),
            tasks: TaskSelector::default(),
            profiles: Profiles::default(),
            runner,
            blamed_work: BlamedWork::default(),
            counts: SpeculationCounts::default(),
            has_finished_work: false,
            shared_until: Duration::ZERO,
            failure_log: FailureLog::default(),
        }
    }

    /// Takes the turn of the scheduled entry `id`, and returns whether it ran on this thread.
    pub fn take_turn(&mut self, step: &mut Step<'_>, id: EntryId, turn: Turn<'_>) -> bool {
        let is_admitted = match self.table[id].work {
            Work::Call(_) => self.admit_call(step, id),
            Work::Task(_) => self.admit_task(&step.pipeline.overlay, id, turn),
        };
        if !is_admitted {
            return false;
        }
        let last_seq = step.pipeline.overlay.last_seq();
        let verdict = match turn {
            _ if self.blamed_work.contains(|| self.table[id].work_id) => {
                Some(self.commit_failure(&mut step.pipeline.overlay, id, CallError::from_node_crash()))
            }
            Turn::First(Some(result)) if self.commit_offer(step, id, result) => Some(Verdict::Recorded(None)),
            Turn::Finished(run) => Some(self.use_slow_result(step, run)),
            _ => self.predict_deferral(step, id, turn).map(Verdict::Deferred),
        };
        let has_run = verdict.is_none();
        let verdict = verdict.unwrap_or_else(|| self.run_entry(step, id, turn));
        let has_record = step.pipeline.overlay.last_seq() > last_seq;
        if has_record {
            self.measure_record(step, id, turn);
        }
        self.has_finished_work |= !matches!(verdict, Verdict::Deferred(_));
        match (verdict, &self.table[id].work) {
            (Verdict::Deferred(resource), _) => self.defer_entry(step, id, resource),
            (Verdict::Recorded(error), Work::Call(_)) => self.finish_call(step.pipeline, id, error),
            (Verdict::Refused(error), Work::Call(_)) => self.refuse_call(step, id, error),
            (_, Work::Task(task)) if has_record => {
                self.tasks.finish_task(task);
                self.table.remove_entry(id);
            }
            (_, Work::Task(_)) => self.block_task(id, turn),
        }
        has_run
    }

    /// Returns whether the call `id` must wait for the previous call of its session.
    pub fn must_wait_for_previous(&self, overlay: &mut Overlay, id: EntryId, time_ms: u64) -> bool {
        self.table[id].get_call().is_some_and(|received| {
            let call = &*received.mutation;
            self.decide_admission(overlay, call, &call.as_origin(), time_ms) == Admission::WaitForPrevious
        })
    }

    fn decide_admission(
        &self,
        overlay: &mut Overlay,
        call: &Mutation,
        origin: &CallOriginOf<&str>,
        time_ms: u64,
    ) -> Admission {
        if call.epoch != overlay.base().epoch() {
            return Admission::Expired;
        }
        let prepared = call.preparation.as_ref().map(|preparation| &preparation.admission);
        match overlay.admit_prepared_call(origin, prepared, time_ms) {
            // The previous call will never get an outcome.
            Admission::WaitForPrevious
                if self.table.is_previous_refused(call) || overlay.check_revocation(&call.auth).is_err() =>
            {
                Admission::Run
            }
            admission => admission,
        }
    }

    /// Returns whether the call may add its record now. Otherwise its turn has ended.
    fn admit_call(&mut self, step: &mut Step<'_>, id: EntryId) -> bool {
        let (Pipeline { overlay, answers, .. }, entry) = (&mut *step.pipeline, &self.table[id]);
        let received = entry.get_call().expect("the entry is a call's");
        let origin = &received.mutation.as_origin();
        let admission = self.decide_admission(overlay, &received.mutation, origin, entry.inputs.time_ms);
        if matches!(admission, Admission::AlreadyExecuted | Admission::Expired)
            || overlay.is_staged_call(origin)
        {
            self.table.release_successors(id, true);
            answers.add_decision(overlay, self.table.remove_call(id), None);
        } else if admission == Admission::WaitForPrevious {
            self.table.park_call(step.now, id, step.outbox);
        } else if overlay.base().is_outcome_table_full(origin, received.summary.is_admin) {
            // Another attempt may still run, which a retryable refusal does not deny.
            let error = CallError::system(SystemCode::Overloaded, "the table of call outcomes is full");
            step.outbox.refuse(self.table.remove_call(id).address, error);
        } else {
            return true;
        }
        false
    }

    /// The same for a task. One that may not run returns to the selector, unless another entry has it.
    fn admit_task(&mut self, overlay: &Overlay, id: EntryId, turn: Turn<'_>) -> bool {
        if self.table.has_deferred_attempt(id) {
            self.table.remove_entry(id);
            return false;
        }
        let is_suspended = matches!(turn, Turn::First(_)) && self.slow_runs.are_tasks_suspended();
        if let Work::Task(task) = &mut self.table[id].work
            && let Some(handler) = overlay.get_runnable_handler(&task.position).filter(|_| !is_suspended)
        {
            task.handler = handler;
            return true;
        }
        self.return_entry(overlay, id);
        false
    }

    /// Returns a scheduled entry that has not run: a call to the front of the queue, and a task to the selector.
    pub fn return_entry(&mut self, overlay: &Overlay, id: EntryId) {
        if let Work::Task(task) = &self.table[id].work {
            self.tasks.return_task(overlay, task);
            self.table.remove_entry(id);
        } else {
            self.table.requeue_call(id);
        }
    }

    /// Returns the time after which an entry leaves this thread, unless it must stay.
    fn get_time_limit(&self, now: Duration, id: EntryId, turn: Turn<'_>) -> Option<Duration> {
        let may_leave = self.slow_runs.has_workers()
            && !matches!(turn, Turn::Serial)
            && !self.profiles.get_profile(self.table[id].profile?).is_builtin;
        may_leave.then_some(if now < self.shared_until { SHARED_TIME_LIMIT } else { EXCLUSIVE_TIME_LIMIT })
    }

    fn is_predicted_slow(&self, id: EntryId) -> bool {
        let entry = &self.table[id];
        entry.profile.is_some_and(|profile| self.profiles.is_slow_for(profile, || entry.get_caller()))
    }

    /// Returns whether the entry must run here before it may be deferred. Later tasks overtake a deferred one, so a task
    /// is deferred by a prediction only behind another of its declaration, or after many failed trials.
    fn needs_trial(&self, now: Duration, id: EntryId) -> bool {
        let entry = &self.table[id];
        entry.get_call().is_none()
            && entry.profile.is_some_and(|profile| self.profiles.get_profile(profile).has_trial_budget(now))
            && self.table.count_deferred(entry.flow_ids) == 0
            && !self.slow_runs.list_entries().any(|other| self.table[other].profile == entry.profile)
    }

    /// Returns whether the entry would have to wait for bandwidth if its record is large.
    fn lacks_bandwidth(&self, step: &Step<'_>, turn: Turn<'_>) -> bool {
        matches!(turn, Turn::First(_))
            && step.now < self.shared_until
            && (!step.pipeline.large_records.has_capacity(step.now)
                || self.table.count_queued(Resource::Bandwidth) > 0)
    }

    /// Returns whether the arguments of the entry, or the last record of its procedure, are large.
    fn is_predicted_large(&self, id: EntryId) -> bool {
        let entry = &self.table[id];
        let argument_bytes = entry.get_call().map_or(0, |received| received.summary.size_bytes);
        entry.profile.is_some_and(|profile| {
            argument_bytes.max(self.profiles.get_profile(profile).record_bytes) >= MIN_LARGE_BYTES
        })
    }

    /// Returns what the entry must wait for without running here, by the last runs of its procedure.
    fn predict_deferral(&self, step: &Step<'_>, id: EntryId, turn: Turn<'_>) -> Option<Resource> {
        if self.is_predicted_large(id) && self.lacks_bandwidth(step, turn) && !self.needs_trial(step.now, id)
        {
            return Some(Resource::Bandwidth);
        }
        let is_slow =
            self.is_predicted_slow(id) && !(self.profiles.has_trials() && self.needs_trial(step.now, id));
        (is_slow && self.get_time_limit(step.now, id, turn).is_some()).then_some(Resource::Worker)
    }

    /// Runs the entry on this thread.
    fn run_entry(&mut self, step: &mut Step<'_>, id: EntryId, turn: Turn<'_>) -> Verdict {
        self.runner.defers_large_task = self.is_predicted_large(id) && self.lacks_bandwidth(step, turn);
        let is_predicted_slow = self.is_predicted_slow(id);
        // The long limit would add much to each run of a task that stays slow.
        let shorten_trial = |limit| if is_predicted_slow { SHARED_TIME_LIMIT } else { limit };
        let time_limit = self.get_time_limit(step.now, id, turn).map(shorten_trial);
        let (entry, overlay) = (&self.table[id], &mut step.pipeline.overlay);
        self.runner.reservation = self.slow_runs.get_reservation().filter(|_| time_limit.is_some()).cloned();
        let ending = entry.work_id.run_work(|| match &entry.work {
            Work::Call(received) => {
                self.runner.run_call(overlay, entry.inputs, &received.mutation, time_limit)
            }
            Work::Task(selected) => {
                let task = overlay.read_task_at(&selected.position).expect("an admitted task is stored");
                let (last_seq, ending) =
                    (overlay.last_seq(), self.runner.run_task(overlay, entry.inputs, &task, time_limit));
                if let (Ok(Some(error)), true) = (&ending, overlay.last_seq() > last_seq) {
                    self.failure_log.log_task_failure(entry.inputs.time_ms, &task.occurrence, error);
                }
                ending
            }
        });
        let is_prediction_confirmed = match ending {
            Err(Unrecorded::Overdue(_)) => is_predicted_slow,
            Err(Unrecorded::Large) => true,
            _ => false,
        };
        if let Some(profile) = entry.profile.filter(|_| is_prediction_confirmed) {
            self.profiles.get_mut(profile).record_failed_trial(step.now);
        }
        if let Some(profile) = time_limit.and(entry.profile).map(|profile| self.profiles.get_mut(profile)) {
            match ending {
                Err(Unrecorded::Overdue(_)) => profile.record_slow_call(entry.get_caller()),
                Err(Unrecorded::Reserved) => {}
                _ => profile.slow_callers.clear(),
            }
        }
        match ending {
            Ok(error) => Verdict::Recorded(error),
            Err(Unrecorded::Refused(error)) => Verdict::Refused(error),
            Err(Unrecorded::Overdue(_)) => Verdict::Deferred(Resource::Worker),
            Err(Unrecorded::Reserved) => Verdict::Deferred(Resource::ReservedKeys),
            Err(Unrecorded::Large) => Verdict::Deferred(Resource::Bandwidth),
        }
    }

    /// Adds the record of a worker's run if it is what running the entry now would produce.
    fn commit_speculation(
        &self,
        overlay: &mut Overlay,
        id: EntryId,
        speculation: &Speculation,
    ) -> Result<(), SpeculationError> {
        if self.slow_runs.get_reservation().is_some_and(|reservation| speculation.has_written_to(reservation))
        {
            return Err(SpeculationError::Conflict);
        }
        let origin = self.table[id].get_call().map(|received| received.mutation.as_origin());
        overlay.commit_late_speculation(speculation, origin.as_ref(), self.table[id].inputs.time_ms)
    }

    /// Commits the `result` of a window job if it is valid, and returns whether it did.
    fn commit_offer(&mut self, step: &mut Step<'_>, id: EntryId, result: &Option<Speculation>) -> bool {
        let (overlay, entry) = (&mut step.pipeline.overlay, &self.table[id]);
        let speculation = result.as_ref().filter(|_| entry.inputs.time_ms >= overlay.time_ms());
        let is_valid =
            speculation.is_some_and(|speculation| self.commit_speculation(overlay, id, speculation).is_ok());
        *if is_valid { &mut self.counts.valid_count } else { &mut self.counts.repeated_count } += 1;
        self.profiles
            .get_mut(entry.profile.expect("only work with a profile is offered"))
            .record_speculation(is_valid);
        is_valid
    }

    /// Commits the result of `run` or returns its refusal, or else prepares the entry's next run.
    fn use_slow_result(&mut self, step: &mut Step<'_>, run: &FinishedRun) -> Verdict {
        let (overlay, result) = (&mut step.pipeline.overlay, &*run.result);
        let is_slow = self
            .get_time_limit(step.now, run.entry, Turn::Finished(run))
            .is_none_or(|limit| run.duration >= limit);
        let (last_seq, verdict) = (overlay.last_seq(), self.commit_slow_result(overlay, run));
        let entry = &mut self.table[run.entry];
        let profile = self.profiles.get_mut(entry.profile.expect("only work with a profile is slow"));
        let (reruns, time_ms) = (entry.reruns.get_or_insert_default(), entry.inputs.time_ms);
        if is_slow {
            self.failure_log.log_slow_run(time_ms, &profile.name, run.duration, reruns.conflict_count);
        } else {
            profile.slow_callers.clear();
        }
        if result.required_time_ms.is_some() && result.speculation.is_some() && reruns.is_first_run() {
            profile.record_timed_run(run.get_expected_duration());
        }
        if let (Work::Task(selected), Some(task), true) =
            (&entry.work, &result.task, overlay.last_seq() > last_seq)
        {
            if let Some(start_ms) = result.required_time_ms.and(reruns.first_start_ms) {
                profile.record_timed_task(selected.position.get_run_at_ms(), start_ms, overlay.time_ms());
            }
            if let Ok(Verdict::Recorded(Some(error))) = &verdict {
                self.failure_log.log_task_failure(time_ms, &task.occurrence, error);
            }
        }
        verdict.unwrap_or_else(|cause| {
            reruns.add_run(
                cause,
                run.get_expected_duration(),
                result.speculation.as_ref(),
                overlay.base().catalog(),
                &mut profile.conflicts,
            );
            Verdict::Deferred(if reruns.is_exclusive() { Resource::Exclusion } else { Resource::Worker })
        })
    }

    fn commit_slow_result(&self, overlay: &mut Overlay, run: &FinishedRun) -> Result<Verdict, RerunCause> {
        let (id, result) = (run.entry, &*run.result);
        let is_call = self.table[id].get_call().is_some();
        match &self.table[id].work {
            Work::Call(received) => {
                if let Err(refusal) = received.mutation.check_caller(overlay) {
                    return Ok(Verdict::Refused(refusal));
                }
            }
            // Another task may have replaced it at the same time and key.
            Work::Task(task) if overlay.read_task_at(&task.position) != result.task => {
                return Err(RerunCause::Conflict);
            }
            Work::Task(_) => {}
        }
        if result.bundle_hash != overlay.base().bundle().map(|bundle| bundle.hash) {
            return Err(RerunCause::Deploy);
        }
        match (result.ending.clone(), &result.speculation) {
            (Err(Unrecorded::Refused(error)), _)
                if run.has_lead && result.required_time_ms.is_some() && !error.is_temporary() =>
            {
                Err(RerunCause::PredictedRefusal)
            }
            // A refusal has no effects, and held on a version that followed the call's arrival and its predecessors.
            (Err(Unrecorded::Refused(error)), _) => Ok(Verdict::Refused(error)),
            // Running it again would take the whole limit again.
            (Err(Unrecorded::Overdue(error)), _) if error.outcome == ErrorOutcome::NotExecuted && is_call => {
                Ok(Verdict::Refused(error))
            }
            (Err(Unrecorded::Overdue(error)), _) => Ok(self.commit_failure(overlay, id, error)),
            (Err(Unrecorded::Reserved | Unrecorded::Large), _) | (Ok(_), None) => Err(RerunCause::Conflict),
            (Ok(error), Some(speculation)) => match self.commit_speculation(overlay, id, speculation) {
                Ok(()) => Ok(Verdict::Recorded(error)),
                Err(SpeculationError::Conflict) => Err(RerunCause::Conflict),
                Err(SpeculationError::MissedTime) => Err(RerunCause::MissedTime),
                Err(SpeculationError::Limit(error)) if !is_call => Ok(Verdict::Refused(error)),
                Err(SpeculationError::Limit(error)) => Ok(self.commit_failure(overlay, id, error)),
            },
        }
    }

    /// Adds the record of a run that failed with `error`, unless its rate limit refuses the call.
    fn commit_failure(&self, overlay: &mut Overlay, id: EntryId, error: CallError) -> Verdict {
        let time_ms = self.table[id].inputs.time_ms;
        match &self.table[id].work {
            Work::Call(received) => {
                let (call, mut transaction) = (&*received.mutation, overlay.begin(time_ms));
                // The run's reads are not validated, and other calls may have used up the limit since.
                if let (Some(limit), Some(subject)) =
                    (transaction.catalog().get_rate_limit(&call.name), &call.auth.subject)
                    && let Err(refusal) = transaction.check_rate_limit(&call.name, subject, limit)
                    && refusal.outcome == ErrorOutcome::NotExecuted
                {
                    return Verdict::Refused(refusal);
                }
                transaction.commit_call(call.as_origin(), Err(error.clone()))
            }
            Work::Task(selected) => {
                let task = overlay.read_task_at(&selected.position).expect("an admitted task is stored");
                overlay.begin_task(time_ms, &task).commit_task(Err(error.clone()))
            }
        };
        Verdict::Recorded(Some(error))
    }

    /// Notes the size and the serial keys of the overlay's last record, which is that of `id`.
    fn measure_record(&mut self, step: &mut Step<'_>, id: EntryId, turn: Turn<'_>) {
        let Pipeline { overlay, large_records, .. } = &mut *step.pipeline;
        let size_bytes = overlay.get_last_record_bytes();
        large_records.insert_record(step.now, overlay.last_seq(), size_bytes);
        if let Some(profile) = self.table[id].profile.map(|profile| self.profiles.get_mut(profile)) {
            profile.record_serial_counts(overlay.get_last_serial_counts());
            profile.record_bytes = size_bytes;
        }
        if matches!(turn, Turn::Large) {
            self.table.charge_flows(
                Resource::Bandwidth,
                self.table[id].flow_ids,
                estimate_record_time(size_bytes),
            );
        }
    }

    fn defer_entry(&mut self, step: &mut Step<'_>, id: EntryId, resource: Resource) {
        let (overlay, is_task) = (&step.pipeline.overlay, self.table[id].get_call().is_none());
        match resource {
            Resource::Worker => {
                self.table[id].reruns.get_or_insert_default().min_base_seq = overlay.last_seq()
            }
            Resource::ReservedKeys => self.slow_runs.record_delay(is_task),
            _ => {}
        }
        if is_task && resource == Resource::ReservedKeys {
            self.return_entry(overlay, id);
        } else {
            self.table.enqueue_entry(id, resource, step.outbox);
        }
    }

    /// Passes on a call that has added the overlay's last record. `error` is logged if it is a bug of the application.
    fn finish_call(
        &mut self,
        Pipeline { overlay, answers, .. }: &mut Pipeline,
        id: EntryId,
        error: Option<CallError>,
    ) {
        self.table.release_successors(id, true);
        let (has_profile, received) = (self.table[id].profile.is_some(), self.table.remove_call(id));
        if let Some(error) = error {
            self.failure_log.log_call_failure(overlay.time_ms(), &received.mutation.name, &error);
        }
        if !has_profile && &*received.mutation.name == DEPLOY_PROCEDURE {
            // The record may only start the deploy.
            answers.add_decision(overlay, received, None);
        } else {
            answers.add_executed(overlay, received);
        }
    }

    fn refuse_call(&mut self, step: &mut Step<'_>, id: EntryId, error: CallError) {
        let Pipeline { overlay, answers, .. } = &mut *step.pipeline;
        let call = &*self.table[id].get_call().expect("the entry is a call's").mutation;
        // A deploy has made an HTTP call's procedure a query since the call was routed.
        if call.order.is_none() && error.system_code() == Some(SystemCode::WrongProcedureKind) {
            return step.outbox.redirect(self.table.remove_call(id).address, false);
        }
        // An exception in the access function is a refusal too.
        self.failure_log.log_call_failure(overlay.time_ms(), &call.name, &error);
        // After any other refusal the client sends the call again, with a new token or later.
        if !error.is_temporary() && overlay.check_revocation(&call.auth).is_ok() {
            self.table.record_final_refusal(id);
        }
        for (received, error) in self.table.add_refusal(id, error) {
            answers.add_decision(overlay, received, Some(error));
        }
    }

    /// Decides the refusals whose call another attempt has committed, and those that have waited too long for one.
    pub fn decide_refusals(&mut self, now: Duration, Pipeline { overlay, answers, .. }: &mut Pipeline) {
        for id in self.table.list_refusals() {
            let received = self.table[id].get_call().expect("only a call is refused");
            if overlay.admit_call(&received.mutation.as_origin(), overlay.time_ms())
                == Admission::AlreadyExecuted
            {
                answers.add_decision(overlay, self.table.take_refusal(id).0, None);
            } else if now >= received.received_at + MAX_REFUSAL_WAIT {
                let (received, error) = self.table.take_refusal(id);
                answers.add_decision(overlay, received, Some(error.into_unknown()));
            }
        }
    }

    /// Returns a task whose run has added no record to the selector, which retries it later.
    fn block_task(&mut self, id: EntryId, turn: Turn<'_>) {
        let entry = &self.table[id];
        let run_time = match turn {
            Turn::Finished(run) => Some(run.duration.min(MAX_RUN_TIME)),
            _ => entry.profile.and_then(|profile| self.profiles.get_profile(profile).run_time),
        };
        let time_ms = entry.inputs.time_ms;
        if let Work::Task(task) = self.table.remove_entry(id) {
            self.tasks.block_task(&task, time_ms, run_time.unwrap_or_default());
        }
    }
}
