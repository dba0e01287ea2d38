//! The workers that run entries on a committed version, and the jobs that they get.
//!
//! A *window job* holds upcoming entries. The executor never waits for it: it takes the job's entries from the front, and runs
//! any that has no valid result itself. The worker takes them from the back, so the two duplicate at most one.
//! A *slow job* holds one entry, whose result the worker sends back.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use curlew_btree::prefetch_value;
use curlew_script::run_with_memory_priority;
use curlew_state::{DueTask, Overlay, Prediction, Speculation, Speculator, TaskPosition, Version};
use curlew_types::{CallError, Catalog, Seq};

use super::blame::WorkId;
use super::runner::{Inputs, Runner, Unrecorded};
use super::table::{Entry, Work};
use crate::mutation::SharedMutation;
use crate::{ExecutorInput, LinkReceiver, Now, Outbox, Output, SharedInterpreter, StateMachine};

/// The executor has passed an offered call long before this.
const MAX_OFFER_TIME: Duration = Duration::from_millis(25);
/// How often a worker looks for a new application.
const PRELOAD_INTERVAL: Duration = Duration::from_secs(1);

enum SharedWork {
    Call(SharedMutation),
    Task(TaskPosition),
}

/// What a worker needs for one run of an entry.
pub(super) struct RunRequest {
    work: SharedWork,
    work_id: WorkId,
    inputs: Inputs,
    prediction: Prediction,
}

impl RunRequest {
    pub fn new(entry: &Entry, inputs: Inputs, prediction: Prediction) -> Self {
        let work = match &entry.work {
            Work::Call(received) => SharedWork::Call(received.mutation.clone()),
            Work::Task(task) => SharedWork::Task(task.position.clone()),
        };
        Self { work, work_id: entry.work_id, inputs, prediction }
    }
}

/// A worker's result for one offer, which is `None` if the executor may not use it.
type OfferResult = OnceLock<Option<Speculation>>;

struct WindowJob {
    base: Version,
    offers: Vec<RunRequest>,
    /// One for each of `offers`. The worker allocates them, so that the executor writes none of their cache lines.
    results: OnceLock<Box<[OfferResult]>>,
    /// The offers that the executor has reached.
    taken_count: AtomicUsize,
}

pub(super) struct SlowJob {
    pub id: u64,
    /// Whether other work waits for its result.
    pub has_reservation: bool,
    pub base: Version,
    pub request: RunRequest,
}

/// The result of a slow job.
pub struct SlowResult {
    pub(super) job_id: u64,
    /// The hash of the code that it ran.
    pub(super) bundle_hash: Option<u128>,
    pub(super) speculation: Option<Speculation>,
    /// The time that it saw, if it depends on that.
    pub(super) required_time_ms: Option<u64>,
    /// What the runner returned.
    pub(super) ending: Result<Option<CallError>, Unrecorded>,
    /// The attempt that it ran, if that was a task's.
    pub(super) task: Option<DueTask>,
    /// By the clock of the worker's interpreter.
    pub(super) run_time: Duration,
}

impl SlowResult {
    /// Returns the task's attempt that it ran and the time that this saw, if the result depends on that time.
    pub fn get_timed_task(&self) -> Option<(&DueTask, u64)> {
        self.task.as_ref().zip(self.required_time_ms)
    }

    pub(super) fn get_record_bytes(&self) -> usize {
        self.speculation.as_ref().map_or(0, Speculation::get_record_bytes)
    }

    pub(super) fn is_refusal(&self) -> bool {
        matches!(self.ending, Err(Unrecorded::Refused(_)))
    }
}

/// The input of a [`SpeculationWorker`].
pub struct SpeculationJob(JobKind);

enum JobKind {
    Window {
        /// It holds nothing once the executor has dropped the job.
        job: Weak<WindowJob>,
        /// Jobs that the executor has passed, and whose memory the worker frees.
        passed_jobs: Vec<JobHandle>,
    },
    Slow(Box<SlowJob>),
}

impl From<SlowJob> for SpeculationJob {
    fn from(job: SlowJob) -> Self {
        Self(JobKind::Slow(Box::new(job)))
    }
}

/// The executor's end of a window job. Dropping it cancels the job.
pub(super) struct JobHandle(Arc<WindowJob>);

impl JobHandle {
    pub fn new(
        base: Version,
        offers: Vec<RunRequest>,
        taken_count: usize,
        passed_jobs: Vec<Self>,
    ) -> (Self, SpeculationJob) {
        let job =
            Arc::new(WindowJob { base, offers, results: OnceLock::new(), taken_count: taken_count.into() });
        let input = SpeculationJob(JobKind::Window { job: Arc::downgrade(&job), passed_jobs });
        (Self(job), input)
    }

    pub fn get_base_seq(&self) -> Seq {
        self.0.base.seq()
    }

    /// Passes the next offer, and returns its result if a worker has finished it.
    pub fn take_offer(&self) -> Option<&Option<Speculation>> {
        let index = self.0.taken_count.load(Ordering::Relaxed);
        self.0.taken_count.store(index + 1, Ordering::Relaxed);
        self.0.results.get()?[index].get()
    }

    /// Returns whether every offer is taken.
    pub fn is_passed(&self) -> bool {
        self.0.taken_count.load(Ordering::Relaxed) == self.0.offers.len()
    }

    /// Starts to load the next results from the worker's cache: first a result, and two turns later what it points to.
    pub fn prefetch_results(&self) {
        let Some(results) = self.0.results.get() else { return };
        let index = self.0.taken_count.load(Ordering::Relaxed);
        if let Some(Some(speculation)) = results.get(index).and_then(OnceLock::get) {
            speculation.prefetch();
        }
        results.get(index + 2).inspect(|result| prefetch_value(*result));
    }
}

impl Drop for JobHandle {
    fn drop(&mut self) {
        self.0.taken_count.store(self.0.offers.len(), Ordering::Relaxed);
    }
}

/// Decides whether a worker's host writes a procedure's line to the log.
///
/// A line of an offered item is dropped, and the executor then runs the item itself. So the log shows each run that
/// counts, and no other. Only a slow call logs on a worker.
#[derive(Default)]
pub struct LogGate {
    is_open: Cell<bool>,
    has_dropped_line: Cell<bool>,
}

impl LogGate {
    /// Returns whether to write the line that the procedure has just logged.
    pub fn admit_line(&self) -> bool {
        self.has_dropped_line.set(!self.is_open.get());
        self.is_open.get()
    }
}

/// The state machine that runs [`SpeculationJob`]s. Several share one queue.
pub struct SpeculationWorker {
    runner: Runner,
    /// That of `runner`, for its clock.
    interpreter: SharedInterpreter,
    log_gate: Rc<LogGate>,
    preload: Option<Preload>,
}

/// Keeps a worker's interpreter loaded. Otherwise a new leader's workers would load the bundle, for tens of
/// milliseconds, just when the election has left it a backlog.
struct Preload {
    receiver: LinkReceiver,
    loaded_catalog: Arc<Catalog>,
    next_check_at: Duration,
}

impl SpeculationWorker {
    /// Creates a worker. The interpreter's host asks `log_gate` before it writes a line to the log.
    pub fn new(interpreter: SharedInterpreter, log_gate: Rc<LogGate>) -> Self {
        Self { runner: Runner::new(Rc::clone(&interpreter)), interpreter, log_gate, preload: None }
    }

    /// Makes the worker load each application that the node of `receiver` serves, ahead of its first job.
    pub fn enable_preload(&mut self, receiver: LinkReceiver) {
        self.preload =
            Some(Preload { receiver, loaded_catalog: Arc::default(), next_check_at: Duration::ZERO });
    }

    /// Returns the speculation of `request`, what the runner returned, and the attempt that it ran if it is a task.
    fn run_request(
        &mut self,
        speculator: &mut Speculator,
        RunRequest { work, work_id, inputs, prediction }: &RunRequest,
        time_limit: Duration,
    ) -> (Option<Speculation>, Result<Option<CallError>, Unrecorded>, Option<DueTask>) {
        let (mut ending, mut task) = (Ok(None), None);
        let execute = |overlay: &mut Overlay| match work {
            SharedWork::Call(call) => {
                ending = self.runner.run_call(overlay, *inputs, call, Some(time_limit));
            }
            SharedWork::Task(position) => {
                task = overlay.read_task_at(position);
                if let Some(task) = &task {
                    ending = self.runner.run_task(overlay, *inputs, task, Some(time_limit));
                }
            }
        };
        let speculation = work_id.run_work(|| speculator.run(prediction, execute));
        (speculation, ending, task)
    }

    fn run_slow_job(&mut self, SlowJob { id, base, request, .. }: SlowJob) -> SlowResult {
        self.log_gate.is_open.set(true);
        let (bundle_hash, started_at) =
            (base.bundle().map(|bundle| bundle.hash), self.interpreter.borrow().read_clock());
        let mut speculator = Speculator::new(base);
        let (speculation, ending, task) = self.run_request(&mut speculator, &request, Duration::MAX);
        self.log_gate.is_open.set(false);
        let required_time_ms = speculator.has_read_time().then_some(request.inputs.time_ms);
        let run_time = self.interpreter.borrow().read_clock().saturating_sub(started_at);
        SlowResult { job_id: id, bundle_hash, speculation, required_time_ms, ending, task, run_time }
    }

    fn run_offer(&mut self, speculator: &mut Speculator, offer: &RunRequest) -> Option<Speculation> {
        let (speculation, ending, _) = self.run_request(speculator, offer, MAX_OFFER_TIME);
        // A procedure's bug and a task's failure are logged too.
        let is_logged = self.log_gate.has_dropped_line.take() || matches!(ending, Ok(Some(_)));
        speculation.filter(|_| !is_logged)
    }
}

impl StateMachine for SpeculationWorker {
    type Input = SpeculationJob;

    fn handle_input(&mut self, _now: Now, SpeculationJob(job): SpeculationJob, outbox: &mut Outbox) {
        let job = match job {
            JobKind::Window { job, passed_jobs } => {
                drop(passed_jobs);
                job
            }
            JobKind::Slow(job) => {
                let result = Box::new(if job.has_reservation {
                    run_with_memory_priority(|| self.run_slow_job(*job))
                } else {
                    self.run_slow_job(*job)
                });
                return outbox.push(Output::Executor(ExecutorInput::SlowCallFinished(result)));
            }
        };
        let Some(job) = job.upgrade() else { return };
        let mut speculator = Speculator::new(job.base.clone());
        let results = job.results.get_or_init(|| job.offers.iter().map(|_| OnceLock::new()).collect());
        for (index, offer) in job.offers.iter().enumerate().rev() {
            if index < job.taken_count.load(Ordering::Relaxed) {
                return;
            }
            results[index].get_or_init(|| self.run_offer(&mut speculator, offer));
        }
    }

    fn run_step(&mut self, now: Now, _outbox: &mut Outbox) -> Option<Duration> {
        let preload = self.preload.as_mut()?;
        if now.monotonic >= preload.next_check_at {
            preload.next_check_at = now.monotonic + PRELOAD_INTERVAL;
            if let Some(version) = preload.receiver.get_serving_version(now.monotonic)
                && !Arc::ptr_eq(&preload.loaded_catalog, version.catalog())
            {
                preload.loaded_catalog = Arc::clone(version.catalog());
                self.runner.load_bundle(&version);
            }
        }
        Some(preload.next_check_at)
    }
}
