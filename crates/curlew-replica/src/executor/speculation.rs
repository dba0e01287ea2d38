//! Workers that run the executor's upcoming calls and tasks on a committed version.
//!
//! The executor never waits for a worker. It takes a job's items from the front, and runs any that has no
//! valid result itself. The worker takes them from the back, so the two duplicate at most one item.
//!
//! The same workers run the calls of `slow_calls`, whose results they send back.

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
use super::slow_calls::SlowResult;
use crate::{ExecutorInput, LinkReceiver, Mutation, Now, Outbox, Output, SharedInterpreter, StateMachine};

/// The executor has passed an offered call long before this.
const MAX_OFFER_TIME: Duration = Duration::from_millis(25);
/// How often a worker looks for a new application.
const PRELOAD_INTERVAL: Duration = Duration::from_secs(1);

pub(super) enum OfferedWork {
    Call(Arc<Mutation>),
    Task(TaskPosition),
}

impl OfferedWork {
    fn get_id(&self) -> WorkId {
        match self {
            Self::Call(call) => WorkId::from_call(call),
            Self::Task(position) => WorkId::from_task(position),
        }
    }
}

/// What a worker made of an offer: `None` if it has no result that the executor may use.
pub(super) type Attempt = Option<Speculation>;

pub(super) struct Offer {
    pub work: OfferedWork,
    pub inputs: Inputs,
    pub prediction: Prediction,
    pub attempt: OnceLock<Attempt>,
}

struct Job {
    base: Version,
    offers: Vec<Offer>,
    /// The offers that the executor has reached.
    taken_count: AtomicUsize,
}

/// The input of a [`SpeculationWorker`].
pub struct SpeculationJob(JobKind);

enum JobKind {
    Window {
        /// It holds nothing once the executor has dropped the job.
        job: Weak<Job>,
        /// Jobs that the executor has passed, and whose memory the worker frees.
        passed_jobs: Vec<JobHandle>,
    },
    Slow(Box<SlowJob>),
}

pub(super) struct SlowJob {
    pub id: u64,
    /// Whether other work waits for its result.
    pub has_reservation: bool,
    pub base: Version,
    pub work: OfferedWork,
    pub inputs: Inputs,
    pub prediction: Prediction,
}

impl From<SlowJob> for SpeculationJob {
    fn from(job: SlowJob) -> Self {
        Self(JobKind::Slow(Box::new(job)))
    }
}

/// The executor's end of a job. Dropping it cancels the job.
pub(super) struct JobHandle(Arc<Job>);

impl JobHandle {
    pub fn new(base: Version, offers: Vec<Offer>, passed_jobs: Vec<Self>) -> (Self, SpeculationJob) {
        let job = Arc::new(Job { base, offers, taken_count: AtomicUsize::new(0) });
        let input = SpeculationJob(JobKind::Window { job: Arc::downgrade(&job), passed_jobs });
        (Self(job), input)
    }

    pub fn get_base_seq(&self) -> Seq {
        self.0.base.seq()
    }

    /// Passes the next offer.
    pub fn take_offer(&self) {
        self.0.taken_count.store(self.0.taken_count.load(Ordering::Relaxed) + 1, Ordering::Relaxed);
    }

    /// Returns the attempt of the offer that was taken last, if a worker has finished it.
    pub fn get_taken_attempt(&self) -> Option<&Attempt> {
        self.0.offers[self.0.taken_count.load(Ordering::Relaxed) - 1].attempt.get()
    }

    /// Returns the offers that are not yet taken.
    pub fn list_offers(&self) -> &[Offer] {
        &self.0.offers[self.0.taken_count.load(Ordering::Relaxed)..]
    }
}

/// Starts to load the results of the next `offers` from the workers' caches: first an offer, and a turn later what it
/// points to.
pub(super) fn prefetch_attempts<'a>(mut offers: impl Iterator<Item = &'a Offer>) {
    if let Some(Some(speculation)) = offers.next().and_then(|offer| offer.attempt.get()) {
        speculation.prefetch();
    }
    offers.next().inspect(|offer| prefetch_value(&offer.attempt));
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
        Self { runner: Runner::new(interpreter), log_gate, preload: None }
    }

    /// Makes the worker load each application that the node of `receiver` serves, ahead of its first job.
    pub fn enable_preload(&mut self, receiver: LinkReceiver) {
        self.preload =
            Some(Preload { receiver, loaded_catalog: Arc::default(), next_check_at: Duration::ZERO });
    }

    /// Returns the speculation of `work`, what the runner returned, and the attempt that it ran if it is a task.
    fn run_work(
        &mut self,
        speculator: &mut Speculator,
        (work, inputs, prediction): (&OfferedWork, Inputs, &Prediction),
        time_limit: Duration,
    ) -> (Option<Speculation>, Result<Option<CallError>, Unrecorded>, Option<DueTask>) {
        let (mut ending, mut task) = (Ok(None), None);
        let execute = |overlay: &mut Overlay| match work {
            OfferedWork::Call(call) => {
                ending = self.runner.run_call(overlay, inputs, call, call.to_origin(), Some(time_limit));
            }
            OfferedWork::Task(position) => {
                task = overlay.read_task_at(position);
                if let Some(task) = &task {
                    ending = self.runner.run_task(overlay, inputs, task, Some(time_limit));
                }
            }
        };
        let speculation = work.get_id().run_work(|| speculator.run(prediction, execute));
        (speculation, ending, task)
    }

    fn run_slow_call(&mut self, SlowJob { id, base, work, inputs, prediction, .. }: SlowJob) -> SlowResult {
        self.log_gate.is_open.set(true);
        let bundle_hash = base.bundle().map(|bundle| bundle.hash);
        let mut speculator = Speculator::new(base);
        let (speculation, ending, task) =
            self.run_work(&mut speculator, (&work, inputs, &prediction), Duration::MAX);
        self.log_gate.is_open.set(false);
        let required_time_ms = speculator.has_read_time().then_some(inputs.time_ms);
        let is_final_refusal = matches!(&ending, Err(Unrecorded::Refused(error)) if !error.is_temporary());
        let refusal_reads =
            (is_final_refusal && required_time_ms.is_some()).then(|| speculator.capture_reads());
        SlowResult { job_id: id, bundle_hash, speculation, required_time_ms, refusal_reads, ending, task }
    }

    fn run_offer(&mut self, speculator: &mut Speculator, offer: &Offer) -> Attempt {
        let (speculation, ending, _) =
            self.run_work(speculator, (&offer.work, offer.inputs, &offer.prediction), MAX_OFFER_TIME);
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
                    run_with_memory_priority(|| self.run_slow_call(*job))
                } else {
                    self.run_slow_call(*job)
                });
                return outbox.push(Output::Executor(ExecutorInput::SlowCallFinished(result)));
            }
        };
        let Some(job) = job.upgrade() else { return };
        let mut speculator = Speculator::new(job.base.clone());
        for (index, offer) in job.offers.iter().enumerate().rev() {
            if index < job.taken_count.load(Ordering::Relaxed) {
                return;
            }
            offer.attempt.get_or_init(|| self.run_offer(&mut speculator, offer));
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
