//! Orders mutations and tasks, and adds their records to the leader's overlay one at a time.
//!
//! Each call and task has one entry in the `table`. The `scheduler` moves entries into the `window`, and gives each its turn.
//! In that turn the `sequencer` commits a worker's result if it is valid, and otherwise runs the entry itself.
//! An entry that takes long there, or that has a large record, waits in the table again: see `slow_runs`.
//!
//! Nothing that it computes from the overlay leaves the leader before it commits: see `answers`.

mod answers;
mod blame;
mod deploy;
mod large_records;
mod pipeline;
mod postponed_tasks;
mod profiles;
mod reruns;
mod runner;
mod scheduler;
mod sequencer;
mod slots;
mod slow_runs;
mod table;
mod task_queue;
mod task_selector;
mod window;
mod worker;

use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use curlew_state::{DeployAdvance, SizeLimit, Version};
use curlew_types::{LogIndex, NodeName, Release, Term};

pub use self::blame::{BLAME_RETENTION, BlamedWork, WorkId};
use self::pipeline::{Pipeline, Step};
use self::runner::Runner;
use self::scheduler::Scheduler;
pub use self::sequencer::SpeculationCounts;
use self::table::CallTable;
pub use self::window::SpeculationConfig;
pub use self::worker::{LogGate, SlowResult, SpeculationJob, SpeculationWorker};
use crate::cluster_clock::ClockOffset;
use crate::peer_message::VersionRaise;
use crate::{
    DriverInput, Measurement, Now, Outbox, Output, Queue, ReceivedMutation, SharedInterpreter, StateMachine,
};

const MAX_QUEUED_MARKERS: usize = 64;
/// Ends a step even if the interpreter's clock stands still.
const MAX_TURNS_PER_STEP: usize = 256;

/// An input of the [`Executor`].
pub enum ExecutorInput {
    /// This node may execute, or must stop. Either drops the overlay.
    SetPermit(Option<Permit>),
    /// The applier has published a version that ends at this index. Sent only while there is a permit.
    /// The duration is how long the next committed entry has waited for the applier.
    Published(Version, LogIndex, Duration),
    /// The interval between the batches of the node's links, which the executor's batches follow too.
    SetBatchInterval(Duration),
    /// The router's newest estimate of cluster time. It arrives periodically.
    SetClock(ClockOffset),
    /// By how many milliseconds that estimate may be behind. It precedes each `SetClock`.
    SetClockLag(u64),
    /// The size limit to commit. The router repeats it until it is applied.
    SetSizeLimit(SizeLimit),
    /// The memory that a new bundle's top level may use on the smallest member. It precedes each `SetClock`.
    SetMaxTopLevelBytes(u64),
    /// The member, if any, whose release keeps new bundles from being deployed. It precedes each `SetClock`.
    SetUpgradingMember(Option<(NodeName, Release)>),
    /// The cluster version to commit. The surveying router repeats it until it is applied.
    RaiseClusterVersion(VersionRaise),
    /// Mutations from gateways.
    Calls(Vec<ReceivedMutation>),
    /// A worker has run a call that is too slow for the executor's thread.
    SlowCallFinished(Box<SlowResult>),
    /// A request for a verify marker with this id.
    CommitMarker(u128),
    /// Loads this version's bundle, so that the node's first call as the leader does not wait for that.
    LoadBundle(Version),
    /// A node crashed while it ran this call or task, which therefore commits as a failure instead of running.
    Blame(WorkId),
}

/// The driver's permission to execute. It ends when any of its batches is refused.
#[derive(Clone, Copy, Debug)]
pub struct Permit {
    /// The leader's term.
    pub term: Term,
    /// Unique within the process, and therefore within the term.
    pub generation: u32,
    /// The end of the log when the permit was issued. The overlay starts on the state at this index.
    pub start_index: LogIndex,
}

/// The state machine that runs mutations and tasks.
pub struct Executor {
    phase: Phase,
    scheduler: Scheduler,
    /// That of the scheduler's runner, for its clock.
    interpreter: SharedInterpreter,
    /// See [`Self::set_step_time`].
    step_time: Duration,
    clock: Option<ClockOffset>,
    batch_interval: Duration,
    marker_ids: VecDeque<u128>,
    size_limit: Option<SizeLimit>,
    version_raise: Option<VersionRaise>,
    /// Whether the running pipeline has yet to call [`curlew_state::Overlay::commit_recovery_serial_skip`].
    may_need_serial_skip: bool,
    version_to_load: Option<Version>,
}

enum Phase {
    Stopped,
    /// The log is not yet applied through the permit's start.
    Starting(Permit),
    Running(Box<Pipeline>),
}

impl Executor {
    /// The argument of [`Self::set_step_time`] in a node. A new call waits this long to enter the fair queue.
    pub const STEP_TIME: Duration = Duration::from_micros(150);

    /// Creates a stopped executor. `seed` must be secret, and never be used again.
    pub fn new(interpreter: SharedInterpreter, seed: [u8; 32]) -> Self {
        Self {
            phase: Phase::Stopped,
            scheduler: Scheduler::new(Runner::new(Rc::clone(&interpreter)), seed),
            interpreter,
            step_time: Duration::ZERO,
            clock: None,
            batch_interval: Duration::ZERO,
            marker_ids: VecDeque::new(),
            size_limit: None,
            version_raise: None,
            may_need_serial_skip: false,
            version_to_load: None,
        }
    }

    /// Makes a new executor send jobs to the host's [`SpeculationWorker`]s.
    pub fn enable_speculation(&mut self, config: SpeculationConfig) {
        self.scheduler.enable_speculation(config);
    }

    /// Makes each step take turns until it has lasted `step_time` by the interpreter's clock. A new executor's step has one turn.
    pub fn set_step_time(&mut self, step_time: Duration) {
        self.step_time = step_time;
    }

    /// Lowers the number of mutations that may wait in a new executor's queue.
    pub fn limit_queue(&mut self, max_count: usize) {
        self.scheduler.sequencer.table = CallTable::new(max_count);
    }

    /// Returns the counts since the executor was created.
    pub fn get_speculation_counts(&self) -> SpeculationCounts {
        self.scheduler.sequencer.counts
    }

    /// Drops the overlay, and returns every call to its gateway, which sends it to whichever node then leads.
    fn replace_phase(&mut self, phase: Phase, outbox: &mut Outbox) {
        if let Phase::Running(pipeline) = std::mem::replace(&mut self.phase, phase) {
            pipeline.answers.redirect_all(outbox);
            self.scheduler.redirect_all(outbox);
        }
    }

    fn handle_version(
        &mut self,
        now: Duration,
        version: Version,
        index: LogIndex,
        apply_delay: Duration,
        outbox: &mut Outbox,
    ) {
        match &mut self.phase {
            Phase::Starting(permit) if index >= permit.start_index => {
                self.may_need_serial_skip = true;
                self.phase =
                    Phase::Running(Box::new(Pipeline::new(*permit, version, self.scheduler.draw_branch())));
            }
            Phase::Running(pipeline) => {
                pipeline.overlay.set_oldest_speculation(self.scheduler.get_oldest_base_seq(version.seq()));
                if !pipeline.advance(now, version, apply_delay) {
                    self.replace_phase(Phase::Stopped, outbox);
                    outbox.push(Output::Driver(DriverInput::OverlayLost));
                }
            }
            Phase::Starting(_) | Phase::Stopped => {}
        }
    }

    /// Ends the waits that have lasted too long, and reports the executor's state.
    fn expire_work(&mut self, now: Duration, outbox: &mut Outbox) {
        let sequencer = &mut self.scheduler.sequencer;
        match self.phase {
            Phase::Stopped => sequencer.table.redirect_all(outbox),
            _ => sequencer.table.refuse_expired(now, outbox),
        }
        sequencer.blamed_work.remove_expired(now);
        outbox.record(Measurement::QueueSize(Queue::Executor, sequencer.table.get_waiting_size()));
        // A refusal or a blocked attempt adds no record, but shows that the executor has not stalled.
        let has_finished_work = std::mem::take(&mut sequencer.has_finished_work);
        if let Phase::Running(pipeline) = &mut self.phase {
            sequencer.decide_refusals(now, pipeline);
            if pipeline.overlay.is_drained() && (has_finished_work || sequencer.table.has_only_held_entries())
            {
                outbox.push(Output::Driver(DriverInput::ExecutorIdle));
            }
        }
    }

    /// Takes a step of the running executor, and returns when to take the next.
    fn run_pipeline(
        &mut self,
        now: Duration,
        clock: ClockOffset,
        pipeline: &mut Pipeline,
        outbox: &mut Outbox,
    ) -> Option<Duration> {
        let time_ms = clock.to_time_ms(now);
        pipeline.answers.release_decisions((now, time_ms), pipeline.permit.term, &pipeline.overlay, outbox);
        if !outbox.is_empty() {
            return Some(now);
        }
        let step = &mut Step { now, time_ms, pipeline, outbox };
        if self.execute_batch(step) {
            step.pipeline.add_busy_time(step.now - now);
            pipeline.note_record(now);
            return Some(now);
        }
        let mut proposal_time = pipeline.get_proposal_time(now, self.batch_interval, false);
        if proposal_time.take_if(|due_at| now >= *due_at).is_some() {
            pipeline.propose_batches(now, outbox);
        }
        // Work that could not run waits for the overlay to shrink, and so does everything behind it.
        let get_task_time_ms = || self.scheduler.get_next_task_time_ms(&pipeline.overlay);
        let time_ms =
            self.scheduler.is_idle().then(|| pipeline.get_next_work_time_ms(get_task_time_ms)).flatten();
        let turn_time = self.scheduler.sequencer.slow_runs.get_next_wake_time(now, clock);
        let pause_end = Some(pipeline.large_records.get_pause_end()).filter(|end| *end > now);
        [time_ms.map(|time_ms| clock.to_monotonic(time_ms)), proposal_time, turn_time, pause_end]
            .into_iter()
            .flatten()
            .min()
    }

    /// Adds records until the step has an output or has used its time. Returns whether it made progress.
    fn execute_batch(&mut self, step: &mut Step<'_>) -> bool {
        if !step.pipeline.has_capacity() {
            return false;
        }
        let (started_at, first_reading) = (step.now, self.interpreter.borrow().read_clock());
        // A job leaves when the step ends, so no code runs in that step.
        if self.scheduler.prepare_work(step) {
            return true;
        }
        let proposal_time = step.pipeline.get_proposal_time(started_at, self.batch_interval, true);
        let deadline = (started_at + self.step_time).min(proposal_time.unwrap_or(Duration::MAX));
        for turn_index in 0..MAX_TURNS_PER_STEP {
            if deadline > started_at {
                // One reading ends a run and starts the next. The step's last run ends at the next step's time.
                step.now = started_at + self.interpreter.borrow().read_clock().saturating_sub(first_reading);
                if turn_index > 0 && step.now >= deadline {
                    break;
                }
                self.scheduler.charge_last_run(step.now, step.outbox);
            }
            if !self.execute_next(step) {
                return turn_index > 0;
            }
            let may_continue =
                step.now < deadline && step.outbox.is_empty() && self.scheduler.has_scheduled_entry();
            if !may_continue || !step.pipeline.has_capacity() || step.pipeline.overlay.has_full_batch() {
                break;
            }
        }
        true
    }

    /// Adds at most one record. Returns whether it made progress.
    fn execute_next(&mut self, step: &mut Step<'_>) -> bool {
        let time_ms = self.scheduler.get_next_record_time_ms(step);
        // Any other record, even a deploy's, would end the condition for it.
        if step.pipeline.overlay.commit_legacy_serial_skip(time_ms) {
            return true;
        }
        // The skip waits for the first call or task, because consensus gives up a recovery only while it has no record.
        if self.may_need_serial_skip && self.scheduler.has_scheduled_entry() {
            self.may_need_serial_skip = false;
            // While cluster time stands still, separate recoveries have the same `time_ms`, but not the same estimate.
            if step.pipeline.overlay.commit_recovery_serial_skip(time_ms.min(step.time_ms)) {
                return true;
            }
        }
        if self.scheduler.is_deploy_next(&step.pipeline.overlay) {
            return step.pipeline.overlay.is_drained() && self.scheduler.take_first_turn(step);
        }
        let overlay = &mut step.pipeline.overlay;
        match overlay.advance_deploy(time_ms) {
            DeployAdvance::Idle => {}
            advance => return advance == DeployAdvance::Recorded,
        }
        if let Some(marker_id) = self.marker_ids.pop_front() {
            overlay.commit_verify_marker(time_ms, marker_id);
        } else if let Some(limit) = self.size_limit.take() {
            overlay.commit_size_limit(time_ms, limit);
        } else if let Some(raise) = self.version_raise.take().filter(|raise| time_ms < raise.deadline_ms) {
            overlay.commit_cluster_version(time_ms, raise.version);
        } else if !self.scheduler.take_next_turn(step, time_ms) {
            let overlay = &mut step.pipeline.overlay;
            if overlay.get_time_record_due_ms().is_none_or(|due_ms| due_ms > time_ms) {
                return false;
            }
            overlay.commit_time(time_ms);
        }
        true
    }
}

impl StateMachine for Executor {
    type Input = ExecutorInput;

    fn handle_input(&mut self, now: Now, input: ExecutorInput, outbox: &mut Outbox) {
        match input {
            ExecutorInput::SetPermit(permit) => {
                self.size_limit = None;
                self.replace_phase(permit.map_or(Phase::Stopped, Phase::Starting), outbox);
            }
            ExecutorInput::Published(version, index, apply_delay) => {
                self.handle_version(now.monotonic, version, index, apply_delay, outbox)
            }
            ExecutorInput::SetBatchInterval(interval) => self.batch_interval = interval,
            ExecutorInput::SetClock(clock) => {
                self.clock = Some(clock);
                self.expire_work(now.monotonic, outbox);
            }
            // Without a permit they wait for the next `SetClock`, since a new leader is about to get one.
            ExecutorInput::Calls(mut calls) => {
                let sequencer = &mut self.scheduler.sequencer;
                sequencer.blamed_work.refuse_blamed_searches(&mut calls, outbox);
                sequencer.table.insert_calls(calls, outbox)
            }
            ExecutorInput::SlowCallFinished(result) => {
                let sequencer = &mut self.scheduler.sequencer;
                sequencer.slow_runs.finish_run(now.monotonic, result, &mut sequencer.table)
            }
            ExecutorInput::CommitMarker(marker_id) => {
                // The router repeats the request.
                if self.marker_ids.len() < MAX_QUEUED_MARKERS {
                    self.marker_ids.push_back(marker_id);
                }
            }
            ExecutorInput::SetClockLag(lag_ms) => self.scheduler.clock_lag_ms = lag_ms,
            ExecutorInput::SetSizeLimit(limit) => self.size_limit = Some(limit),
            ExecutorInput::SetMaxTopLevelBytes(max_bytes) => {
                self.scheduler.sequencer.runner.max_top_level_bytes = max_bytes
            }
            ExecutorInput::SetUpgradingMember(member) => {
                self.scheduler.sequencer.runner.upgrading_member = member
            }
            ExecutorInput::RaiseClusterVersion(raise) => self.version_raise = Some(raise),
            ExecutorInput::LoadBundle(version) => self.version_to_load = Some(version),
            ExecutorInput::Blame(id) => self.scheduler.sequencer.blamed_work.insert(now.monotonic, id),
        }
    }

    fn get_next_input_time(&self, now: Duration) -> Duration {
        let Phase::Running(pipeline) = &self.phase else { return Duration::ZERO };
        pipeline.get_next_input_time(now, self.batch_interval)
    }

    fn run_step(&mut self, now: Now, outbox: &mut Outbox) -> Option<Duration> {
        let now = now.monotonic;
        self.scheduler.charge_last_run(now, outbox);
        // Outputs leave when the step ends, so a batch that is due takes a step in which no code runs.
        if let Phase::Running(pipeline) = &mut self.phase
            && pipeline.get_proposal_time(now, self.batch_interval, true).is_some_and(|due_at| now >= due_at)
        {
            pipeline.propose_batches(now, outbox);
            return Some(now);
        }
        if let Some(version) = self.version_to_load.take() {
            self.scheduler.sequencer.runner.load_bundle(&version);
            return Some(now);
        }
        let clock = self.clock?;
        let mut phase = std::mem::replace(&mut self.phase, Phase::Stopped);
        let wake_at = match &mut phase {
            Phase::Running(pipeline) => self.run_pipeline(now, clock, pipeline, outbox),
            Phase::Starting(_) | Phase::Stopped => None,
        };
        self.phase = phase;
        wake_at
    }
}
