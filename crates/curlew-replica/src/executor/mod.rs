//! Orders mutations and tasks, and adds their records to the leader's overlay one at a time.
//!
//! Work passes from the call queue and the due tasks into the window, and from its front onto the overlay.
//! There the executor commits a worker's speculation if it is valid, and otherwise runs the work itself.
//! Work that takes long there, or that must wait for being large, moves to `slow_calls`.
//!
//! Nothing that it computes from the overlay leaves the leader before it commits: see `answers`.

mod admitted;
mod answers;
mod attempt_index;
mod blame;
mod contended_calls;
mod deploy;
mod entered_sessions;
mod large_records;
mod pipeline;
mod postponed_tasks;
mod profiles;
mod queue;
mod reruns;
mod runner;
mod scheduler;
mod slow_calls;
mod speculation;
mod task_queue;
mod task_selector;
mod turns;
mod window;

use std::collections::VecDeque;
use std::time::Duration;

use curlew_state::{DeployAdvance, SizeLimit, Version};
use curlew_types::{LogIndex, Term};

pub(crate) use self::blame::BlamedWork;
pub use self::blame::{BLAME_RETENTION, WorkId};
use self::pipeline::Pipeline;
use self::queue::CallQueue;
use self::runner::Runner;
use self::scheduler::Scheduler;
pub use self::slow_calls::SlowResult;
pub use self::speculation::{LogGate, SpeculationJob, SpeculationWorker};
use self::task_selector::TaskSelector;
pub use self::window::SpeculationConfig;
use self::window::{Item, Window, Work};
use crate::cluster_clock::ClockOffset;
use crate::{
    DriverInput, Measurement, Now, Outbox, Output, Queue, ReceivedMutation, SharedInterpreter, StateMachine,
};

const MAX_QUEUED_MARKERS: usize = 64;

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
    /// The size limit to commit. The router repeats it until it is applied.
    SetSizeLimit(SizeLimit),
    /// The memory that a new bundle's top level may use on the smallest member. It precedes each `SetClock`.
    SetMaxTopLevelBytes(u64),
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

/// What became of the work that was offered to the speculation workers and that they finished in time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SpeculationCounts {
    /// It was committed as it was.
    pub valid_count: u64,
    /// The executor ran it again.
    pub repeated_count: u64,
}

/// The state machine that runs mutations and tasks.
pub struct Executor {
    phase: Phase,
    scheduler: Scheduler,
    clock: Option<ClockOffset>,
    batch_interval: Duration,
    marker_ids: VecDeque<u128>,
    size_limit: Option<SizeLimit>,
    version_to_load: Option<Version>,
}

enum Phase {
    Stopped,
    /// The log is not yet applied through the permit's start.
    Starting(Permit),
    Running(Box<Pipeline>),
}

impl Executor {
    /// Creates a stopped executor. `seed` must be secret, and never be used again.
    pub fn new(interpreter: SharedInterpreter, seed: [u8; 32]) -> Self {
        Self {
            phase: Phase::Stopped,
            scheduler: Scheduler::new(Runner::new(interpreter), seed),
            clock: None,
            batch_interval: Duration::ZERO,
            marker_ids: VecDeque::new(),
            size_limit: None,
            version_to_load: None,
        }
    }

    /// Makes a new executor send jobs to the host's [`SpeculationWorker`]s.
    pub fn enable_speculation(&mut self, config: SpeculationConfig) {
        self.scheduler.window = Window::new(config);
        self.scheduler.slow_calls.max_running_count = config.slow_worker_count;
    }

    /// Lowers the number of mutations that may wait in a new executor's queue.
    pub fn limit_queue(&mut self, max_count: usize) {
        self.scheduler.calls = CallQueue::new(max_count);
    }

    /// Returns the counts since the executor was created.
    pub fn get_speculation_counts(&self) -> SpeculationCounts {
        self.scheduler.counts
    }

    /// Drops the overlay, and returns every call to its gateway, which sends it to whichever node then leads.
    fn replace_phase(&mut self, phase: Phase, outbox: &mut Outbox) {
        // A speculation is valid only on the overlay that it was offered from, and so is a refusal.
        self.scheduler.clear_window(None);
        self.scheduler.task_selector = TaskSelector::default();
        if let Phase::Running(pipeline) = std::mem::replace(&mut self.phase, phase) {
            pipeline.answers.redirect_all(outbox);
            self.scheduler.slow_calls.redirect_all(outbox);
            self.scheduler.calls.redirect_all(outbox);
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
                self.phase =
                    Phase::Running(Box::new(Pipeline::new(*permit, version, self.scheduler.draw_branch())));
            }
            Phase::Running(pipeline) => {
                let Scheduler { window, slow_calls, .. } = &self.scheduler;
                let base_seqs = [window.get_oldest_base_seq(), slow_calls.get_oldest_base_seq(version.seq())];
                pipeline.overlay.set_oldest_speculation(base_seqs.into_iter().flatten().min());
                if !pipeline.advance(now, version, apply_delay) {
                    self.replace_phase(Phase::Stopped, outbox);
                    outbox.push(Output::Driver(DriverInput::OverlayLost));
                }
            }
            Phase::Starting(_) | Phase::Stopped => {}
        }
    }

    /// Adds at most one record. Returns whether it made progress.
    fn execute_next(&mut self, now: Duration, time_ms: u64, outbox: &mut Outbox) -> bool {
        let Phase::Running(pipeline) = &mut self.phase else { return false };
        if !pipeline.has_capacity() {
            return false;
        }
        // A job leaves when the step ends, so no code runs in that step.
        let Scheduler { slow_calls, profiles, .. } = &mut self.scheduler;
        if !slow_calls.is_empty() && slow_calls.start_run((now, time_ms), pipeline, profiles, outbox)
            || self.scheduler.fill_window(now, time_ms, pipeline, outbox)
        {
            return true;
        }
        let (overlay, next_item) = (&mut pipeline.overlay, self.scheduler.window.peek());
        // A deploy waits at the front, and holds everything else up, until the overlay drains.
        if let Some(Item { work: Work::Call(ReceivedMutation { mutation, .. }), profile: None, .. }) =
            next_item
            && deploy::is_new_deploy(overlay, mutation)
            && !overlay.is_drained()
        {
            return false;
        }
        let time_ms = next_item.map_or(time_ms, |item| item.inputs.time_ms);
        let time_ms = self.scheduler.slow_calls.limit_time_ms(time_ms);
        match overlay.advance_deploy(time_ms) {
            DeployAdvance::Idle => {}
            advance => return advance == DeployAdvance::Recorded,
        }
        if let Some(marker_id) = self.marker_ids.pop_front() {
            overlay.commit_verify_marker(time_ms, marker_id);
        } else if let Some(limit) = self.size_limit.take() {
            overlay.commit_size_limit(time_ms, limit);
        } else if let Some((call, turn)) = self.scheduler.slow_calls.pop_turn(
            now,
            time_ms.max(overlay.time_ms()),
            pipeline.large_records.has_capacity(now),
        ) {
            self.scheduler.execute_slow_call((now, time_ms), pipeline, (call, turn), outbox);
        } else if self.scheduler.window.peek().is_some() {
            self.scheduler.execute_item(now, pipeline, outbox);
        } else if overlay.get_time_record_due_ms().is_some_and(|due_ms| due_ms <= time_ms) {
            overlay.commit_time(time_ms);
        } else {
            return false;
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
                match self.phase {
                    Phase::Stopped => self.scheduler.calls.redirect_all(outbox),
                    _ => self.scheduler.calls.refuse_expired(now.monotonic, outbox),
                }
                self.scheduler.slow_calls.refuse_expired(now.monotonic, outbox);
                self.scheduler.blamed_work.remove_expired(now.monotonic);
                if let Phase::Running(pipeline) = &mut self.phase {
                    pipeline.answers.decide_held_refusals(now.monotonic, &pipeline.overlay);
                }
                outbox.record(Measurement::QueueSize(Queue::Executor, self.scheduler.calls.get_size()));
                // A refusal or a blocked attempt adds no record, but shows that the executor has not stalled.
                let has_finished_work = std::mem::take(&mut self.scheduler.has_finished_work);
                if let Phase::Running(pipeline) = &self.phase
                    && pipeline.overlay.is_drained()
                    && (has_finished_work || self.scheduler.is_idle() && self.scheduler.slow_calls.is_empty())
                {
                    outbox.push(Output::Driver(DriverInput::ExecutorIdle));
                }
            }
            // Without a permit they wait for the next `SetClock`, since a new leader is about to get one.
            ExecutorInput::Calls(calls) => {
                calls.into_iter().for_each(|call| self.scheduler.calls.push(call, outbox))
            }
            ExecutorInput::SlowCallFinished(result) => {
                self.scheduler.slow_calls.finish_run(now.monotonic, result)
            }
            ExecutorInput::CommitMarker(marker_id) => {
                // The router repeats the request.
                if self.marker_ids.len() < MAX_QUEUED_MARKERS {
                    self.marker_ids.push_back(marker_id);
                }
            }
            ExecutorInput::SetSizeLimit(limit) => self.size_limit = Some(limit),
            ExecutorInput::SetMaxTopLevelBytes(max_bytes) => {
                self.scheduler.runner.max_top_level_bytes = max_bytes
            }
            ExecutorInput::LoadBundle(version) => self.version_to_load = Some(version),
            ExecutorInput::Blame(id) => self.scheduler.blamed_work.insert(now.monotonic, id),
        }
    }

    fn run_step(&mut self, now: Now, outbox: &mut Outbox) -> Option<Duration> {
        let now = now.monotonic;
        let overlay = if let Phase::Running(pipeline) = &self.phase { Some(&pipeline.overlay) } else { None };
        self.scheduler.start_step(now, overlay, outbox);
        let batch_interval = self.batch_interval.max(self.scheduler.calls.get_min_batch_interval(now));
        // Outputs leave when the step ends, so a batch that is due takes a step in which no code runs.
        if let Phase::Running(pipeline) = &mut self.phase
            && pipeline.get_proposal_time(batch_interval, true).is_some_and(|due_at| now >= due_at)
        {
            pipeline.propose_batches(now, outbox);
            return Some(now);
        }
        if let Some(version) = self.version_to_load.take() {
            self.scheduler.runner.load_bundle(&version);
            return Some(now);
        }
        let clock = self.clock?;
        if let Phase::Running(pipeline) = &mut self.phase {
            let Pipeline { permit, overlay, answers, .. } = &mut **pipeline;
            answers.release_decisions((now, clock.to_time_ms(now)), permit.term, overlay, outbox);
        }
        if !outbox.is_empty() {
            return Some(now);
        }
        let has_executed = self.execute_next(now, clock.to_time_ms(now), outbox);
        let Phase::Running(pipeline) = &mut self.phase else { return None };
        if has_executed {
            pipeline.note_record(now);
            return Some(now);
        }
        let mut proposal_time = pipeline.get_proposal_time(batch_interval, false);
        if proposal_time.take_if(|due_at| now >= *due_at).is_some() {
            pipeline.propose_batches(now, outbox);
        }
        // Work that could not run waits for the overlay to shrink, and so does everything behind it.
        let get_task_time_ms = || self.scheduler.get_next_task_time_ms(&pipeline.overlay);
        let time_ms =
            self.scheduler.is_idle().then(|| pipeline.get_next_work_time_ms(get_task_time_ms)).flatten();
        let turn_time = self.scheduler.slow_calls.get_next_turn_time(now, clock);
        let pause_end = Some(pipeline.large_records.get_pause_end()).filter(|end| *end > now);
        [time_ms.map(|time_ms| clock.to_monotonic(time_ms)), proposal_time, turn_time, pause_end]
            .into_iter()
            .flatten()
            .min()
    }
}
