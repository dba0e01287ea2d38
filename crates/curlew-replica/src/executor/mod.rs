//! Runs mutations and tasks, one at a time, on the leader's overlay.
//!
//! Its only output is batches for the driver. It answers no caller, so nothing that it computes
//! from the overlay can leave the leader before it commits.

mod deploy;
mod queue;
mod turns;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::admin::DEPLOY_PROCEDURE;
use curlew_script::CallContext;
use curlew_state::{Admission, BatchId, CallOrigin, DueTask, Overlay, TaskOccurrence, Version};
use curlew_types::{CallError, LogIndex, ProcedureKind, Seq, Term};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub(crate) use self::deploy::check_deploy_call;
use self::queue::{CallQueue, QueuedCall};
use self::turns::{Turns, WorkKind};
use crate::call::{check_call, create_abandoned_error};
use crate::cluster_clock::ClockOffset;
use crate::{Activity, DriverInput, ForwardedCall, Now, Outbox, Output, SharedInterpreter, StateMachine};

/// Calls wait while this much is executed and not yet applied.
const MAX_PENDING_RECORDS: u64 = 16_384;
const MAX_PENDING_BYTES: usize = 16 << 20;
/// Tasks wait sooner, so that a burst of them does not put a deep pipeline in front of every call.
const MAX_PENDING_RECORDS_FOR_TASKS: u64 = 512;
/// While more work is ready, records are batched for this long, so that execution and replication overlap.
const MAX_BATCH_AGE: Duration = Duration::from_micros(250);
const MAX_QUEUED_MARKERS: usize = 64;
/// The failed attempts of tasks that the node's log shows in one second. `curlew log` has all of them.
const MAX_LOGGED_FAILURES_PER_S: u32 = 10;

/// An input of the [`Executor`].
pub enum ExecutorInput {
    /// This node may execute, or must stop. Either drops the overlay.
    SetPermit(Option<Permit>),
    /// The applier has published a version that ends at this index. Sent only while there is a permit.
    Published(Version, LogIndex),
    /// The router's newest estimate of cluster time. It arrives periodically.
    SetClock(ClockOffset),
    /// Forwarded mutations.
    Calls(Vec<Arc<ForwardedCall>>),
    /// A request for a verify marker with this id.
    CommitMarker(u128),
    /// Loads this version's bundle, so that the node's first call as the leader does not wait for that.
    LoadBundle(Version),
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

/// What an executor was running when it was abandoned.
pub enum ExecutorWork {
    /// A mutation or a deploy.
    Call(Arc<ForwardedCall>),
    /// A task.
    Task(TaskOccurrence),
    /// The top level of a bundle, for [`ExecutorInput::LoadBundle`].
    Load,
}

/// The state machine that runs mutations and tasks.
pub struct Executor {
    runner: Runner,
    phase: Phase,
    clock: Option<ClockOffset>,
    calls: CallQueue,
    marker_ids: VecDeque<u128>,
    turns: Turns,
    version_to_load: Option<Version>,
}

enum Phase {
    Stopped,
    /// The log is not yet applied through the permit's start.
    Starting(Permit),
    Running(Box<Pipeline>),
}

/// The records that are executed and not yet applied.
struct Pipeline {
    permit: Permit,
    overlay: Overlay,
    batch_count: u32,
    /// The last record and the size of each proposed batch that is not yet applied.
    batch_sizes: VecDeque<(Seq, usize)>,
    pending_bytes: usize,
    /// When the first record of the open batch was executed.
    batch_started_at: Option<Duration>,
}

/// Runs application code under the watchdog.
struct Runner {
    interpreter: SharedInterpreter,
    activity: Activity<ExecutorWork>,
    random: ChaCha8Rng,
    /// Work that hung this executor's predecessor. It fails instead of running again.
    abandoned_work: Option<ExecutorWork>,
    /// A second of cluster time, and the attempts of tasks that failed in it.
    recent_failures: (u64, u32),
}

impl Executor {
    /// Creates a stopped executor. `seed` must be secret, and never be used again.
    pub fn new(interpreter: SharedInterpreter, activity: Activity<ExecutorWork>, seed: [u8; 32]) -> Self {
        Self {
            runner: Runner {
                interpreter,
                activity,
                random: ChaCha8Rng::from_seed(seed),
                abandoned_work: None,
                recent_failures: (0, 0),
            },
            phase: Phase::Stopped,
            clock: None,
            calls: CallQueue::default(),
            marker_ids: VecDeque::new(),
            turns: Turns::default(),
            version_to_load: None,
        }
    }

    /// Takes over from an executor that was abandoned while it ran `work`. That work commits as a
    /// failure, so that it does not hang the next executor or the next leader too.
    pub fn take_over(&mut self, now: Now, work: ExecutorWork, outbox: &mut Outbox) {
        if let ExecutorWork::Call(call) = &work {
            self.calls.push(QueuedCall::new(now.monotonic, Arc::clone(call)));
            self.turns.pass_turn(WorkKind::Call);
        }
        self.runner.abandoned_work = Some(work);
        outbox.push(Output::Driver(DriverInput::OverlayLost));
    }

    fn handle_version(&mut self, version: Version, index: LogIndex, outbox: &mut Outbox) {
        match &mut self.phase {
            Phase::Starting(permit) if index >= permit.start_index => {
                self.phase = Phase::Running(Box::new(Pipeline::new(*permit, version)));
            }
            Phase::Running(pipeline) => {
                if !pipeline.advance(version) {
                    self.phase = Phase::Stopped;
                    outbox.push(Output::Driver(DriverInput::OverlayLost));
                }
            }
            Phase::Starting(_) | Phase::Stopped => {}
        }
    }

    /// Adds at most one record. Returns whether it took any work from its queues.
    fn execute_next(&mut self, now: Duration, time_ms: u64) -> bool {
        let Phase::Running(pipeline) = &mut self.phase else { return false };
        if !pipeline.has_capacity() {
            return false;
        }
        let overlay = &mut pipeline.overlay;
        // A deploy waits at the head of the queue, and holds everything else up, until the overlay drains.
        let may_run_task = match self.calls.peek() {
            Some(call) if &*call.name == DEPLOY_PROCEDURE && call.auth.is_admin() => {
                if !overlay.is_drained() {
                    return false;
                }
                false
            }
            Some(_) => self.turns.is_turn_of_tasks(),
            None => overlay.pending_record_count() < MAX_PENDING_RECORDS_FOR_TASKS,
        };
        if let Some(marker_id) = self.marker_ids.pop_front() {
            overlay.commit_verify_marker(time_ms, marker_id);
        } else if let Some(task) = may_run_task.then(|| overlay.get_due_task(time_ms)).flatten() {
            self.turns.start_work(now, WorkKind::Task);
            self.runner.run_task(overlay, time_ms, &task);
        } else if let Some(queued) = self.calls.pop() {
            self.turns.start_work(now, WorkKind::Call);
            let origin = queued.call.to_origin();
            let is_same_epoch = queued.call.epoch == overlay.base().epoch();
            match if is_same_epoch { overlay.admit_call(&origin, time_ms) } else { Admission::Expired } {
                Admission::Run => {
                    self.runner.run_call(overlay, time_ms, &queued.call, origin);
                    self.calls.release_successor(&queued.call);
                }
                Admission::WaitForPrevious => self.calls.park(queued),
                // The node that forwarded it finds the answer in its own state.
                Admission::AlreadyExecuted | Admission::Expired => self.calls.release_successor(&queued.call),
            }
        } else if overlay.get_time_record_due_ms().is_some_and(|due_ms| due_ms <= time_ms) {
            overlay.commit_time(time_ms);
        } else {
            return false;
        }
        true
    }
}

impl Runner {
    fn run_call(
        &mut self,
        overlay: &mut Overlay,
        time_ms: u64,
        call: &Arc<ForwardedCall>,
        origin: CallOrigin,
    ) {
        let was_abandoned = (self.abandoned_work)
            .take_if(|work| matches!(work, ExecutorWork::Call(hung) if hung.to_origin() == origin))
            .is_some();
        if was_abandoned {
            overlay.begin(time_ms).commit_call(origin, Err(create_abandoned_error()));
            return;
        }
        let (work, interpreter) = (ExecutorWork::Call(Arc::clone(call)), &mut *self.interpreter.borrow_mut());
        if &*call.name == DEPLOY_PROCEDURE {
            let describe_bundle = || {
                let arguments = check_deploy_call(&call.auth, &call.arguments)?;
                let manifest = interpreter.describe_bundle(&arguments.code, &arguments.source_map)?;
                Ok((arguments, manifest))
            };
            if let Some(bundle) = self.activity.run(work, describe_bundle) {
                deploy::commit_deploy(overlay, time_ms, origin, bundle);
            }
            return;
        }
        let catalog = Arc::clone(overlay.base().catalog());
        let mut transaction = overlay.begin(time_ms);
        let run_procedure = || {
            let (procedure, arguments) =
                check_call(&catalog, ProcedureKind::Mutation, &call.auth, &call.name, &call.arguments)?;
            let context = CallContext { auth: &call.auth, random_seed: self.random.random() };
            interpreter.run_procedure(&mut transaction, procedure, &arguments, &context)
        };
        if let Some(result) = self.activity.run(work, run_procedure) {
            transaction.commit_call(origin, result);
        }
    }

    fn run_task(&mut self, overlay: &mut Overlay, time_ms: u64, task: &DueTask) {
        let was_abandoned = (self.abandoned_work)
            .take_if(|work| matches!(work, ExecutorWork::Task(hung) if *hung == task.occurrence))
            .is_some();
        let mut transaction = overlay.begin_task(time_ms, task);
        let run_handler = || {
            if was_abandoned {
                return Err(create_abandoned_error());
            }
            self.interpreter.borrow_mut().run_task(&mut transaction, task, self.random.random())
        };
        let Some(result) = self.activity.run(ExecutorWork::Task(task.occurrence.clone()), run_handler) else {
            return;
        };
        if let Err(error) = &result {
            self.log_task_failure(time_ms, &task.occurrence, error);
        }
        transaction.commit_task(result);
    }

    fn log_task_failure(&mut self, time_ms: u64, occurrence: &TaskOccurrence, error: &CallError) {
        let (time_s, failure_count) = &mut self.recent_failures;
        if std::mem::replace(time_s, time_ms / 1000) != *time_s {
            *failure_count = 0;
        }
        *failure_count = failure_count.saturating_add(1);
        if *failure_count <= MAX_LOGGED_FAILURES_PER_S {
            let TaskOccurrence { name, attempt, .. } = occurrence;
            let message = error.admin_message.as_ref().unwrap_or(&error.message);
            tracing::warn!(task = ?name, attempt, code = ?error.code, error = ?message, "a task failed");
        } else if *failure_count == MAX_LOGGED_FAILURES_PER_S + 1 {
            tracing::warn!("more tasks failed in this second; `curlew log` shows all of them");
        }
    }

    fn load_bundle(&mut self, version: &Version) {
        let load = || self.interpreter.borrow_mut().load_bundle(version);
        if let Some(Err(error)) = self.activity.run(ExecutorWork::Load, load) {
            tracing::warn!(%error, "cannot load the application");
        }
    }
}

impl Pipeline {
    fn new(permit: Permit, base: Version) -> Self {
        let (overlay, batch_sizes) = (Overlay::new(base), VecDeque::new());
        Self { permit, overlay, batch_count: 0, batch_sizes, pending_bytes: 0, batch_started_at: None }
    }

    fn has_capacity(&self) -> bool {
        !self.overlay.is_deploy_pending()
            && self.overlay.pending_record_count() < MAX_PENDING_RECORDS
            && self.pending_bytes < MAX_PENDING_BYTES
    }

    /// Returns false if `version` is not a continuation by this pipeline's own batches.
    fn advance(&mut self, version: Version) -> bool {
        while let Some((_, size_bytes)) =
            self.batch_sizes.pop_front_if(|(last_seq, _)| *last_seq <= version.seq())
        {
            self.pending_bytes -= size_bytes;
        }
        self.overlay.advance(version)
    }

    /// Sends the executed records to the driver.
    fn propose_batches(&mut self, outbox: &mut Outbox) {
        self.batch_started_at = None;
        let Permit { term, generation, .. } = self.permit;
        while self.overlay.has_batch() {
            self.batch_count += 1;
            let id = BatchId { term, number: u64::from(generation) << 32 | u64::from(self.batch_count) };
            let batch = self.overlay.take_batch(id).expect("the overlay has a batch");
            self.pending_bytes += batch.bytes.len();
            self.batch_sizes.push_back((batch.last_seq, batch.bytes.len()));
            outbox.push(Output::Driver(DriverInput::Propose { generation, batch: batch.bytes.into() }));
        }
    }

    /// Returns the cluster time at which there is work even without an input.
    fn get_next_work_time_ms(&mut self) -> Option<u64> {
        // With records pending, applying them is the input that makes a waiting task runnable.
        let may_run_task =
            self.has_capacity() && self.overlay.pending_record_count() < MAX_PENDING_RECORDS_FOR_TASKS;
        let task_time_ms = may_run_task.then(|| self.overlay.get_next_task_time_ms()).flatten();
        task_time_ms.into_iter().chain(self.overlay.get_time_record_due_ms()).min()
    }
}

impl StateMachine for Executor {
    type Input = ExecutorInput;

    fn handle_input(&mut self, now: Now, input: ExecutorInput, outbox: &mut Outbox) {
        match input {
            ExecutorInput::SetPermit(permit) => self.phase = permit.map_or(Phase::Stopped, Phase::Starting),
            ExecutorInput::Published(version, index) => self.handle_version(version, index, outbox),
            ExecutorInput::SetClock(clock) => {
                self.clock = Some(clock);
                self.calls.remove_expired(now.monotonic);
            }
            // A node that does not lead keeps them too: it may be about to learn that it does.
            ExecutorInput::Calls(calls) => {
                calls.into_iter().for_each(|call| self.calls.push(QueuedCall::new(now.monotonic, call)));
            }
            ExecutorInput::CommitMarker(marker_id) => {
                if self.marker_ids.len() < MAX_QUEUED_MARKERS {
                    self.marker_ids.push_back(marker_id);
                }
            }
            ExecutorInput::LoadBundle(version) => self.version_to_load = Some(version),
        }
    }

    fn run_step(&mut self, now: Now, outbox: &mut Outbox) -> Option<Duration> {
        let now = now.monotonic;
        self.calls.charge_caller(now, self.turns.finish_work(now));
        // Outputs leave when the step ends, so a batch that is due takes a step in which no code runs.
        if let Phase::Running(pipeline) = &mut self.phase
            && pipeline.batch_started_at.is_some_and(|started_at| now >= started_at + MAX_BATCH_AGE)
        {
            pipeline.propose_batches(outbox);
            return Some(now);
        }
        if let Some(version) = self.version_to_load.take() {
            self.runner.load_bundle(&version);
            return Some(now);
        }
        let clock = self.clock?;
        let had_abandoned_work = self.runner.abandoned_work.is_some();
        let has_executed = self.execute_next(now, clock.to_time_ms(now));
        let Phase::Running(pipeline) = &mut self.phase else { return None };
        // If the next work hung too, this failure would be lost with the overlay, and the two would
        // hang one executor after another.
        let has_failed_abandoned_work = had_abandoned_work && self.runner.abandoned_work.is_none();
        if !has_executed || has_failed_abandoned_work {
            pipeline.propose_batches(outbox);
        } else if pipeline.overlay.has_batch() {
            pipeline.batch_started_at.get_or_insert(now);
        }
        if has_executed {
            return Some(now);
        }
        // A call that could not run waits for the overlay to shrink, and so does everything behind it.
        let time_ms = self.calls.peek().is_none().then(|| pipeline.get_next_work_time_ms()).flatten()?;
        Some(clock.to_monotonic(time_ms))
    }
}
