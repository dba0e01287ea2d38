//! Starts the threads that run application code, each with an interpreter of its own.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use curlew_replica::{
    Executor, Inspector, LogGate, QueryWorker, ReplicaConfig, SharedInterpreter, SpeculationConfig,
    SpeculationWorker, StateMachine, Subscriptions, WatchQueue, WatchWorker,
};
use curlew_script::{
    Host, Interpreter, LogLevel, mark_executor_thread, mark_query_thread, read_running_time,
};
use curlew_types::Environment;
use curlew_types::parallel::RunParallel;

use crate::dispatcher::Dispatcher;
use crate::machine_thread::{MAX_INPUTS_PER_STEP, run_machine, spawn_machine};
use crate::spawn::spawn_thread;

/// One step can take a call's whole time limit. The next must take all that arrived meanwhile, or the
/// mailbox would grow without bound, and a change of permit would wait behind it.
const MAX_EXECUTOR_INPUTS_PER_STEP: usize = 1 << 20;

/// Starts the executor and the other workers.
pub(crate) fn spawn_workers(
    dispatcher: &Arc<Dispatcher>,
    query_thread_count: usize,
    speculation_thread_count: usize,
) {
    spawn_worker("executor", dispatcher, move |dispatcher| {
        mark_executor_thread();
        #[cfg(target_os = "linux")]
        crate::core_reservation::spawn_core_reservation();
        let host = WorkerHost { clock: Some(PreciseClock::start()), log_gate: None };
        let interpreter = Interpreter::with_compiler(host, Arc::clone(&dispatcher.compiler))
            .with_top_level_budget(Arc::clone(&dispatcher.top_level_budgets.executor));
        let mut executor = Executor::new(Rc::new(RefCell::new(interpreter)), rand::random());
        executor.set_step_time(Executor::STEP_TIME);
        executor.enable_speculation(SpeculationConfig::for_workers(speculation_thread_count));
        run_machine(executor, &dispatcher.mailboxes.executor, MAX_EXECUTOR_INPUTS_PER_STEP, dispatcher);
    });
    for _ in 0..=query_thread_count {
        spawn_worker("query-worker", dispatcher, |dispatcher| {
            mark_query_thread();
            let worker = QueryWorker::new(
                dispatcher.receiver.get_query_queue().clone(),
                create_interpreter(dispatcher, None, None),
                rand::random(),
            );
            dispatcher.poller.run_thread(worker, dispatcher);
        });
    }
    for _ in 0..speculation_thread_count {
        spawn_worker("speculator", dispatcher, |dispatcher| {
            let log_gate = Rc::default();
            let mut worker = SpeculationWorker::new(
                create_interpreter(dispatcher, Some(PreciseClock::start()), Some(Rc::clone(&log_gate))),
                log_gate,
            );
            worker.enable_preload(dispatcher.receiver.clone());
            run_machine(worker, &dispatcher.mailboxes.speculation_workers, 1, dispatcher);
        });
    }
}

/// Starts the subscription machine and its `worker_count` workers.
pub(crate) fn spawn_subscriptions(dispatcher: &Arc<Dispatcher>, config: &ReplicaConfig, worker_count: usize) {
    let queue = WatchQueue::new(worker_count);
    let machine = Subscriptions::new(config, dispatcher.receiver.clone(), queue.clone());
    spawn_machine("subscriptions", machine, |mailboxes| &mailboxes.subscriptions, dispatcher);
    for queue in std::iter::repeat_n(queue, worker_count) {
        spawn_worker("watch-worker", dispatcher, move |dispatcher| {
            mark_query_thread();
            let interpreter = create_interpreter(dispatcher, Some(PreciseClock::start()), None);
            let mut worker =
                WatchWorker::new(queue, dispatcher.receiver.clone(), interpreter, rand::random());
            let (mailbox, mut outbox) = (&dispatcher.mailboxes.watch_workers, dispatcher.create_outbox());
            loop {
                // A busy worker takes no input, because each is meant to wake an idle one.
                mailbox.wait_for_input(None);
                mailbox.take_inputs(usize::MAX, &mut Vec::new());
                while worker.run_step(dispatcher.read_clocks(), &mut outbox).is_some() {
                    dispatcher.wake_threads(dispatcher.deliver_outputs(&mut outbox));
                }
                dispatcher.wake_threads(dispatcher.deliver_outputs(&mut outbox));
            }
        });
    }
}

/// Starts the inspector, which hashes on the threads of `run_parallel`.
pub(crate) fn spawn_inspector(dispatcher: &Arc<Dispatcher>, run_parallel: RunParallel) {
    spawn_worker("inspector", dispatcher, move |dispatcher| {
        let inspector = Inspector::new(run_parallel, create_interpreter(dispatcher, None, None));
        run_machine(inspector, &dispatcher.mailboxes.inspector, MAX_INPUTS_PER_STEP, dispatcher);
    });
}

fn spawn_worker(name: &str, dispatcher: &Arc<Dispatcher>, run: impl FnOnce(&Dispatcher) + Send + 'static) {
    let dispatcher = Arc::clone(dispatcher);
    spawn_thread(name, move || run(&dispatcher));
}

/// Creates an interpreter for this thread.
fn create_interpreter(
    dispatcher: &Dispatcher,
    clock: Option<PreciseClock>,
    log_gate: Option<Rc<LogGate>>,
) -> SharedInterpreter {
    let interpreter =
        Interpreter::with_compiler(WorkerHost { clock, log_gate }, Arc::clone(&dispatcher.compiler));
    Rc::new(RefCell::new(
        interpreter.with_top_level_budget(Arc::clone(&dispatcher.top_level_budgets.workers)),
    ))
}

/// Measures a limit of a few milliseconds, for which the steps of [`read_running_time`] are too long. Like
/// that, it hardly advances while the process is paused. A signal handler may read it.
struct PreciseClock {
    started_at: Instant,
    last_reading_ns: AtomicU64,
    paused_ns: AtomicU64,
}

impl PreciseClock {
    fn start() -> Self {
        Self { started_at: Instant::now(), last_reading_ns: AtomicU64::new(0), paused_ns: AtomicU64::new(0) }
    }

    fn read_time(&self) -> Duration {
        /// A running call reads the clock at least at each tick of the engine's timer, so a longer gap is a pause.
        const MAX_GAP_NS: u64 = 60_000_000;
        let reading_ns = self.started_at.elapsed().as_nanos() as u64;
        if reading_ns.saturating_sub(self.last_reading_ns.load(Ordering::Relaxed)) <= MAX_GAP_NS {
            // An atomic exchange would wait for all of the last call's stores.
            self.last_reading_ns.store(reading_ns, Ordering::Relaxed);
        } else {
            let gap_ns =
                reading_ns.saturating_sub(self.last_reading_ns.fetch_max(reading_ns, Ordering::Relaxed));
            self.paused_ns.fetch_add(gap_ns.saturating_sub(MAX_GAP_NS), Ordering::Relaxed);
        }
        Duration::from_nanos(reading_ns.saturating_sub(self.paused_ns.load(Ordering::Relaxed)))
    }
}

struct WorkerHost {
    clock: Option<PreciseClock>,
    log_gate: Option<Rc<LogGate>>,
}

impl Host for WorkerHost {
    fn read_clock(&self) -> Duration {
        self.clock.as_ref().map_or_else(read_running_time, PreciseClock::read_time)
    }

    fn get_environment(&self) -> Arc<Environment> {
        crate::environment_file::get_environment()
    }

    fn write_log(&self, level: LogLevel, source: &str, text: &str) {
        if self.log_gate.as_ref().is_some_and(|gate| !gate.admit_line()) {
            return;
        }
        // Both formats escape line breaks and control characters, so the text cannot forge a log line.
        tracing::info!(target: "application", severity = ?level, source, text);
    }
}
