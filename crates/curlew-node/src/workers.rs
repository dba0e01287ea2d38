//! Starts the threads that run application code, each with an interpreter of its own.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use curlew_replica::{Executor, QueryWorker, SharedInterpreter, SpeculationConfig, SpeculationWorker};
use curlew_script::{Host, Interpreter, LogLevel, read_running_time};

use crate::dispatcher::Dispatcher;
use crate::machine_thread::{run_machine, spawn_thread};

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
        let mut executor = Executor::new(create_interpreter(None), rand::random());
        if speculation_thread_count > 0 {
            executor.enable_speculation(SpeculationConfig::default());
        }
        run_machine(executor, &dispatcher.mailboxes.executor, MAX_EXECUTOR_INPUTS_PER_STEP, dispatcher);
    });
    for _ in 0..=query_thread_count {
        spawn_worker("query-worker", dispatcher, |dispatcher| {
            let worker = QueryWorker::new(
                dispatcher.receiver.get_query_queue().clone(),
                create_interpreter(None),
                rand::random(),
            );
            dispatcher.poller.run_thread(worker, dispatcher);
        });
    }
    for _ in 0..speculation_thread_count {
        spawn_worker("speculator", dispatcher, |dispatcher| {
            let has_logged = Rc::default();
            let worker = SpeculationWorker::new(create_interpreter(Some(Rc::clone(&has_logged))), has_logged);
            run_machine(worker, &dispatcher.mailboxes.speculation_workers, 1, dispatcher);
        });
    }
}

fn spawn_worker(name: &str, dispatcher: &Arc<Dispatcher>, run: impl FnOnce(&Dispatcher) + Send + 'static) {
    let dispatcher = Arc::clone(dispatcher);
    spawn_thread(name, move || run(&dispatcher));
}

/// Creates an interpreter for this thread. It sets any `has_logged` instead of writing to the log.
fn create_interpreter(has_logged: Option<Rc<Cell<bool>>>) -> SharedInterpreter {
    Rc::new(RefCell::new(Interpreter::new(WorkerHost { has_logged })))
}

struct WorkerHost {
    has_logged: Option<Rc<Cell<bool>>>,
}

impl Host for WorkerHost {
    fn read_clock(&self) -> Duration {
        read_running_time()
    }

    fn write_log(&self, level: LogLevel, source: &str, text: &str) {
        if let Some(has_logged) = &self.has_logged {
            return has_logged.set(true);
        }
        // Both formats escape line breaks and control characters, so the text cannot forge a log line.
        tracing::info!(target: "application", severity = ?level, source, text);
    }
}
