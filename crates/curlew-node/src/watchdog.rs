//! Starts the threads that run application code, and replaces one that the interpreter cannot stop.
//!
//! It also keeps their clock, by counting its own ticks. That clock stands still while the process
//! is paused, so a pause does not fail the calls that were running.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use curlew_replica::{
    Activity, Executor, ExecutorWork, QueryWork, QueryWorker, SharedInterpreter, SpeculationConfig,
    SpeculationWorker,
};
use curlew_script::{Host, Interpreter, LogLevel};
use curlew_types::limits::MAX_CALL_DURATION_MS;

use crate::dispatcher::Dispatcher;
use crate::machine_thread::{run_machine, spawn_thread};

/// One step can take a call's whole time limit. The next must take all that arrived meanwhile, or the
/// mailbox would grow without bound, and a change of permit would wait behind it.
const MAX_EXECUTOR_INPUTS_PER_STEP: usize = 1 << 20;
const TICK_MS: u64 = 25;
/// The interpreter stops a call at its limit, except inside some builtins. This leaves it time to.
const ABANDON_AFTER_MS: u64 = MAX_CALL_DURATION_MS * 3 / 2;

#[derive(Clone)]
struct Watchdog {
    dispatcher: Arc<Dispatcher>,
    clock_ms: Arc<AtomicU64>,
    has_speculation_workers: bool,
}

/// A worker, and the work in which the watchdog last saw it.
struct WatchedWorker<Work> {
    activity: Activity<Work>,
    /// The work's id, and when it was first seen.
    running: Option<(u64, u64)>,
}

/// Starts the executor, the other workers and their watchdog.
pub(crate) fn spawn_workers(
    dispatcher: &Arc<Dispatcher>,
    query_thread_count: usize,
    speculation_thread_count: usize,
) {
    let watchdog = Watchdog {
        dispatcher: Arc::clone(dispatcher),
        clock_ms: Arc::default(),
        has_speculation_workers: speculation_thread_count > 0,
    };
    let mut executor = watchdog.spawn_executor(None);
    let mut query_workers: Vec<_> = (0..query_thread_count).map(|_| watchdog.spawn_query_worker()).collect();
    let mut speculation_workers: Vec<_> =
        (0..speculation_thread_count).map(|_| watchdog.spawn_speculation_worker()).collect();
    spawn_thread("watchdog", move || {
        let mut outbox = watchdog.dispatcher.create_outbox();
        loop {
            std::thread::sleep(Duration::from_millis(TICK_MS));
            let now_ms = watchdog.clock_ms.fetch_add(TICK_MS, Ordering::Relaxed);
            if let Some(work) = executor.abandon_if_stuck(now_ms) {
                executor = watchdog.spawn_executor(Some(work));
            }
            for worker in &mut speculation_workers {
                if worker.abandon_if_stuck(now_ms).is_some() {
                    *worker = watchdog.spawn_speculation_worker();
                }
            }
            for worker in &mut query_workers {
                if let Some(work) = worker.abandon_if_stuck(now_ms) {
                    work.fail_as_abandoned(&mut outbox);
                    *worker = watchdog.spawn_query_worker();
                }
            }
            watchdog.dispatcher.wake_threads(watchdog.dispatcher.deliver_outputs(&mut outbox));
        }
    });
}

impl<Work> WatchedWorker<Work> {
    fn abandon_if_stuck(&mut self, now_ms: u64) -> Option<Work> {
        let running_id = self.activity.get_running_id()?;
        let since_ms =
            self.running.filter(|(id, _)| *id == running_id).map_or(now_ms, |(_, since_ms)| since_ms);
        self.running = Some((running_id, since_ms));
        let work = (now_ms - since_ms >= ABANDON_AFTER_MS).then(|| self.activity.abandon(running_id))??;
        tracing::warn!("replacing a thread that is stuck in application code");
        Some(work)
    }
}

impl Watchdog {
    fn spawn_worker<Work: Send + 'static>(
        &self,
        name: &str,
        run: impl FnOnce(WorkerHost<Work>, Activity<Work>, &Watchdog) + Send + 'static,
    ) -> WatchedWorker<Work> {
        let activity = Activity::default();
        let (watchdog, worker_activity) = (self.clone(), activity.clone());
        spawn_thread(name, move || {
            let (clock_ms, activity) = (Arc::clone(&watchdog.clock_ms), worker_activity.clone());
            run(WorkerHost { clock_ms, activity, has_logged: None }, worker_activity, &watchdog);
        });
        WatchedWorker { activity, running: None }
    }

    fn spawn_executor(&self, abandoned_work: Option<ExecutorWork>) -> WatchedWorker<ExecutorWork> {
        self.spawn_worker(
            "executor",
            |host, activity, Watchdog { dispatcher, has_speculation_workers, .. }| {
                let mut executor = Executor::new(host.create_interpreter(), activity.clone(), rand::random());
                if *has_speculation_workers {
                    executor.enable_speculation(SpeculationConfig::default());
                }
                let mut outbox = dispatcher.create_outbox();
                if let Some(work) = abandoned_work {
                    executor.take_over(dispatcher.read_clocks(), work, &mut outbox);
                }
                let mailbox = &dispatcher.mailboxes.executor;
                run_machine(executor, mailbox, MAX_EXECUTOR_INPUTS_PER_STEP, outbox, dispatcher, || {
                    activity.is_abandoned()
                });
            },
        )
    }

    fn spawn_speculation_worker(&self) -> WatchedWorker<ExecutorWork> {
        self.spawn_worker("speculator", |host, activity, Watchdog { dispatcher, .. }| {
            let has_logged = Rc::default();
            let host = WorkerHost { has_logged: Some(Rc::clone(&has_logged)), ..host };
            let worker = SpeculationWorker::new(host.create_interpreter(), activity.clone(), has_logged);
            let mailbox = &dispatcher.mailboxes.speculation_workers;
            run_machine(worker, mailbox, 1, dispatcher.create_outbox(), dispatcher, || {
                activity.is_abandoned()
            });
        })
    }

    fn spawn_query_worker(&self) -> WatchedWorker<QueryWork> {
        self.spawn_worker("query-worker", |host, activity, Watchdog { dispatcher, .. }| {
            let worker = QueryWorker::new(host.create_interpreter(), activity.clone(), rand::random());
            let mailbox = &dispatcher.mailboxes.query_workers;
            run_machine(worker, mailbox, 1, dispatcher.create_outbox(), dispatcher, || {
                activity.is_abandoned()
            });
        })
    }
}

struct WorkerHost<Work> {
    clock_ms: Arc<AtomicU64>,
    activity: Activity<Work>,
    /// If there is one, it is set instead of writing to the log.
    has_logged: Option<Rc<Cell<bool>>>,
}

impl<Work: 'static> WorkerHost<Work> {
    fn create_interpreter(self) -> SharedInterpreter {
        Rc::new(RefCell::new(Interpreter::new(self)))
    }
}

impl<Work> Host for WorkerHost<Work> {
    fn read_clock(&self) -> Duration {
        Duration::from_millis(self.clock_ms.load(Ordering::Relaxed))
    }

    /// A join runs one access function for each room, each with a time limit of its own. Without
    /// this, an abandoned worker would run all the rest beside its replacement.
    fn is_interrupted(&self) -> bool {
        self.activity.is_abandoned()
    }

    fn write_log(&self, level: LogLevel, source: &str, text: &str) {
        if let Some(has_logged) = &self.has_logged {
            return has_logged.set(true);
        }
        // Both formats escape line breaks and control characters, so the text cannot forge a log line.
        tracing::info!(target: "application", severity = ?level, source, text);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_interpreter_of_an_abandoned_worker_is_interrupted() {
        let host = WorkerHost { clock_ms: Arc::default(), activity: Activity::default(), has_logged: None };
        host.activity.run((), || {
            assert!(!host.is_interrupted());
            host.activity.abandon(host.activity.get_running_id().unwrap());
            assert!(host.is_interrupted());
        });
    }
}
