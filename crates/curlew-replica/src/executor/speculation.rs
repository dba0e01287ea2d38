//! Workers that run the executor's upcoming calls and tasks on a committed version.
//!
//! The executor never waits for a worker. It takes a job's items from the front, and runs any that has no
//! valid result itself. The worker takes them from the back, so the two duplicate at most one item.

use std::cell::Cell;
use std::rc::Rc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use curlew_state::{Overlay, Speculation, Speculator, TaskPosition, Version};
use curlew_types::Seq;
use parking_lot::Mutex;

use super::blame::WorkId;
use super::runner::{Inputs, Runner};
use crate::{Mutation, Now, Outbox, SharedInterpreter, StateMachine};

pub(super) enum OfferedWork {
    Call(Arc<Mutation>),
    Task(TaskPosition),
}

/// What a worker made of an offer.
#[derive(Default)]
pub(super) enum Attempt {
    /// No worker has finished it.
    #[default]
    Missing,
    /// It has no result that the executor may use.
    Discarded,
    Finished(Box<Speculation>),
}

pub(super) struct Offer {
    pub work: OfferedWork,
    pub inputs: Inputs,
    /// The number that its record gets if each item before it adds one.
    pub expected_seq: Seq,
    pub attempt: Mutex<Attempt>,
}

struct Job {
    base: Version,
    offers: Vec<Offer>,
    /// The offers that the executor has reached.
    taken_count: AtomicUsize,
}

/// The input of a [`SpeculationWorker`]. It holds nothing once the executor has passed the job.
pub struct SpeculationJob(Weak<Job>);

/// The executor's end of a job. Dropping it cancels the job.
pub(super) struct JobHandle(Arc<Job>);

impl JobHandle {
    pub fn new(base: Version, offers: Vec<Offer>) -> (Self, SpeculationJob) {
        let job = Arc::new(Job { base, offers, taken_count: AtomicUsize::new(0) });
        let input = SpeculationJob(Arc::downgrade(&job));
        (Self(job), input)
    }

    pub fn get_base_seq(&self) -> Seq {
        self.0.base.seq()
    }

    pub fn is_exhausted(&self) -> bool {
        self.0.taken_count.load(Ordering::Relaxed) == self.0.offers.len()
    }

    /// Takes the attempt of the next offer.
    pub fn take_attempt(&self) -> Attempt {
        let index = self.0.taken_count.load(Ordering::Relaxed);
        self.0.taken_count.store(index + 1, Ordering::Relaxed);
        std::mem::take(&mut self.0.offers[index].attempt.lock())
    }
}

impl Drop for JobHandle {
    fn drop(&mut self) {
        self.0.taken_count.store(self.0.offers.len(), Ordering::Relaxed);
    }
}

/// The state machine that runs [`SpeculationJob`]s. Several share one queue.
pub struct SpeculationWorker {
    runner: Runner,
    has_logged: Rc<Cell<bool>>,
}

impl SpeculationWorker {
    /// Creates a worker. The interpreter's host sets `has_logged` instead of writing a line to the log.
    /// The executor then runs the procedure itself, so the log shows each run that counts, and no other.
    pub fn new(interpreter: SharedInterpreter, has_logged: Rc<Cell<bool>>) -> Self {
        Self { runner: Runner::new(interpreter), has_logged }
    }

    fn run_offer(&mut self, speculator: &mut Speculator, offer: &Offer) -> Attempt {
        let mut has_failed = false;
        let execute = |overlay: &mut Overlay| match &offer.work {
            OfferedWork::Call(call) => {
                has_failed = self
                    .runner
                    .run_call(overlay, offer.inputs, call, call.to_origin())
                    .is_ok_and(|bug| bug.is_some());
            }
            OfferedWork::Task(position) => {
                if let Some(task) = overlay.read_task_at(position) {
                    has_failed = self.runner.run_task(overlay, offer.inputs, &task).is_some();
                }
            }
        };
        let id = match &offer.work {
            OfferedWork::Call(call) => WorkId::from_call(call),
            OfferedWork::Task(position) => WorkId::from_task(position),
        };
        let speculation = id.run_work(|| speculator.run(offer.expected_seq, execute));
        // A procedure's bug and a task's failure are logged too.
        let is_logged = self.has_logged.take() || has_failed;
        speculation.filter(|_| !is_logged).map(Box::new).map_or(Attempt::Discarded, Attempt::Finished)
    }
}

impl StateMachine for SpeculationWorker {
    type Input = SpeculationJob;

    fn handle_input(&mut self, _now: Now, SpeculationJob(job): SpeculationJob, _outbox: &mut Outbox) {
        let Some(job) = job.upgrade() else { return };
        let mut speculator = Speculator::new(job.base.clone());
        for (index, offer) in job.offers.iter().enumerate().rev() {
            if index < job.taken_count.load(Ordering::Relaxed) {
                return;
            }
            let attempt = self.run_offer(&mut speculator, offer);
            *offer.attempt.lock() = attempt;
        }
    }
}
