//! Runs one of the replica's state machines on a thread.

use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError};
use curlew_replica::{Outbox, StateMachine};

use crate::dispatcher::Dispatcher;

/// The inputs that a machine takes before it gets a step, so that a flood of them cannot starve its timers.
const MAX_INPUTS_PER_STEP: usize = 256;

/// Starts a thread that the node cannot run without.
pub(crate) fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) {
    let builder =
        std::thread::Builder::new().name(name.to_owned()).stack_size(curlew_script::THREAD_STACK_BYTES);
    builder.spawn(run).unwrap_or_else(|error| panic!("cannot start the {name} thread: {error}"));
}

/// Runs `machine` on a new thread until the process exits.
pub(crate) fn spawn_machine<Machine>(
    name: &str,
    machine: Machine,
    inbox: Receiver<Machine::Input>,
    dispatcher: &Arc<Dispatcher>,
) where
    Machine: StateMachine<Input: Send> + Send + 'static,
{
    let dispatcher = Arc::clone(dispatcher);
    spawn_thread(name, move || {
        run_machine(machine, &inbox, MAX_INPUTS_PER_STEP, dispatcher.create_outbox(), &dispatcher, || false);
    });
}

/// Runs `machine` on this thread until `is_abandoned`. It takes up to `input_limit` inputs at a time.
pub(crate) fn run_machine<Machine: StateMachine>(
    mut machine: Machine,
    inbox: &Receiver<Machine::Input>,
    input_limit: usize,
    mut outbox: Outbox,
    dispatcher: &Dispatcher,
    is_abandoned: impl Fn() -> bool,
) {
    let mut wake_at = Some(Duration::ZERO);
    let mut now = dispatcher.read_clocks();
    loop {
        let first_input = match wake_at {
            Some(wake_at) if wake_at <= now.monotonic => {
                inbox.try_recv().map_err(|_| RecvTimeoutError::Timeout)
            }
            Some(wake_at) => inbox.recv_timeout(wake_at.saturating_sub(dispatcher.read_clocks().monotonic)),
            None => inbox.recv().map_err(RecvTimeoutError::from),
        };
        if matches!(first_input, Err(RecvTimeoutError::Disconnected)) {
            return;
        }
        now = dispatcher.read_clocks();
        for input in first_input.into_iter().chain(inbox.try_iter()).take(input_limit) {
            machine.handle_input(now, input, &mut outbox);
        }
        wake_at = machine.run_step(now, &mut outbox);
        if is_abandoned() {
            return;
        }
        dispatcher.dispatch_outputs(&mut outbox);
    }
}
