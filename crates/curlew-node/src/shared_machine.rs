//! A state machine that the sender of an input may run, instead of waking the machine's thread.
//!
//! Waking a thread costs more than most steps, and adds as much latency. So a sender that has nothing else to
//! do runs the step itself: any sender for the router and the driver, whose steps are short, and a thread of
//! the peer loop for the log writer and the applier. The machine's own thread handles its timers, and takes
//! over whenever one step does not finish the work: a busy node therefore still runs all its machines in
//! parallel. See journal/thread-hand-offs.md and journal/peer-loop.md.

use std::sync::{Arc, OnceLock};
use std::thread::{self, Thread};
use std::time::Duration;

use curlew_replica::{Outbox, StateMachine};
use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::dispatcher::{Dispatcher, PendingSteps};
use crate::machine_thread::{MAX_INPUTS_PER_STEP, step_machine};
use crate::mailbox::Mailbox;
use crate::spawn::spawn_thread;

/// Starts `machine` and its own thread.
pub(crate) fn spawn_shared_machine<Machine: StateMachine + Send + 'static>(
    name: &str,
    machine: Machine,
    select_slot: fn(&Dispatcher) -> &SharedMachine<Machine>,
    dispatcher: &Arc<Dispatcher>,
) {
    let dispatcher = Arc::clone(dispatcher);
    spawn_thread(name, move || select_slot(&dispatcher).run(machine, &dispatcher));
}

pub(crate) struct SharedMachine<Machine: StateMachine> {
    /// Nothing sleeps on it. After sending, call `try_step` or `wake_thread`.
    pub mailbox: Mailbox<Machine::Input>,
    /// `None` until the machine starts.
    stepper: Mutex<Option<Stepper<Machine>>>,
    has_stepped: Condvar,
    thread: OnceLock<Thread>,
}

struct Stepper<Machine: StateMachine> {
    machine: Machine,
    inputs: Vec<Machine::Input>,
    outbox: Outbox,
    /// When the machine's own thread wakes without being unparked.
    thread_wakes_at: Duration,
}

impl<Machine: StateMachine> Default for SharedMachine<Machine> {
    fn default() -> Self {
        Self {
            mailbox: Mailbox::default(),
            stepper: Mutex::new(None),
            has_stepped: Condvar::new(),
            thread: OnceLock::new(),
        }
    }
}

impl<Machine: StateMachine> SharedMachine<Machine> {
    /// Has the machine's own thread run a step, unless another thread is running one.
    pub fn wake_thread(&self) {
        // Whoever holds the lock looks at the mailbox after releasing it, so no input is overlooked.
        if !self.stepper.is_locked() {
            self.unpark_thread();
        }
    }

    fn unpark_thread(&self) {
        // A thread that has not started yet begins with a step.
        self.thread.get().inspect(|thread| thread.unpark());
    }

    /// Runs one step on this thread, unless another thread is running one.
    pub fn try_step(&self, dispatcher: &Dispatcher) -> PendingSteps {
        let (pending, has_inputs) = self.try_step_keeping_inputs(dispatcher);
        if has_inputs {
            self.wake_thread();
        }
        pending
    }

    /// Like [`Self::try_step`], but also returns whether inputs remain. The caller must then run or wake the machine.
    pub fn try_step_keeping_inputs(&self, dispatcher: &Dispatcher) -> (PendingSteps, bool) {
        self.stepper.try_lock().map(|guard| self.run_locked_step(guard, dispatcher)).unwrap_or_default()
    }

    /// Blocks until other threads have handled the inputs that are now in the mailbox. The allocator keeps each thread's
    /// peak, so the many threads that call this must not run steps themselves.
    pub fn wait_until_drained(&self) {
        for _ in 0..self.mailbox.len().div_ceil(MAX_INPUTS_PER_STEP).max(1) {
            let mut guard = self.stepper.lock();
            if !self.mailbox.is_empty() {
                self.unpark_thread();
                self.has_stepped.wait(&mut guard);
            }
        }
    }

    fn run_locked_step(
        &self,
        mut guard: MutexGuard<'_, Option<Stepper<Machine>>>,
        dispatcher: &Dispatcher,
    ) -> (PendingSteps, bool) {
        // The machine's first step takes the inputs that were sent before it started.
        let Some(stepper) = guard.as_mut() else { return Default::default() };
        let (pending, wake_at) = stepper.run_step(&self.mailbox, dispatcher);
        let is_due_sooner = wake_at < stepper.thread_wakes_at;
        drop(guard);
        self.has_stepped.notify_all();
        if is_due_sooner {
            self.unpark_thread();
        }
        (pending, !self.mailbox.is_empty())
    }

    /// Makes this thread the machine's own, until the process exits.
    fn run(&self, machine: Machine, dispatcher: &Dispatcher) -> ! {
        self.thread.set(thread::current()).expect("a machine starts once");
        let (inputs, outbox) = (Vec::new(), dispatcher.create_outbox());
        *self.stepper.lock() = Some(Stepper { machine, inputs, outbox, thread_wakes_at: Duration::ZERO });
        loop {
            let mut guard = self.stepper.lock();
            let stepper = guard.as_mut().expect("the machine has started");
            let (pending, wake_at) = stepper.run_step(&self.mailbox, dispatcher);
            stepper.thread_wakes_at = wake_at;
            drop(guard);
            self.has_stepped.notify_all();
            if !self.mailbox.is_empty() || wake_at <= dispatcher.read_clocks().monotonic {
                dispatcher.wake_threads(pending);
                continue;
            }
            dispatcher.run_steps(pending);
            thread::park_timeout(wake_at.saturating_sub(dispatcher.read_clocks().monotonic));
        }
    }
}

impl<Machine: StateMachine> Stepper<Machine> {
    /// Returns the steps that this one's outputs call for, and when the machine wants its next.
    fn run_step(
        &mut self,
        mailbox: &Mailbox<Machine::Input>,
        dispatcher: &Dispatcher,
    ) -> (PendingSteps, Duration) {
        mailbox.take_inputs(MAX_INPUTS_PER_STEP, &mut self.inputs);
        let now = dispatcher.read_clocks();
        let wake_at = step_machine(&mut self.machine, now, &mut self.inputs, &mut self.outbox);
        // The outputs are delivered under the lock, which keeps those of consecutive steps in order.
        (dispatcher.deliver_outputs(&mut self.outbox), wake_at.unwrap_or(Duration::MAX))
    }
}
