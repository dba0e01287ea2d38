//! Runs one of the replica's state machines on a thread.

use std::sync::Arc;
use std::time::Duration;

use curlew_replica::{Now, Outbox, StateMachine};

use crate::dispatcher::{Dispatcher, Mailboxes};
use crate::mailbox::Mailbox;
use crate::spawn::spawn_thread;

/// The inputs that a machine takes before it gets a step, so that a flood of them cannot starve its timers.
pub(crate) const MAX_INPUTS_PER_STEP: usize = 256;

/// Runs `machine` on a new thread until the process exits.
pub(crate) fn spawn_machine<Machine: StateMachine + Send + 'static>(
    name: &str,
    machine: Machine,
    select_mailbox: fn(&Mailboxes) -> &Mailbox<Machine::Input>,
    dispatcher: &Arc<Dispatcher>,
) {
    let dispatcher = Arc::clone(dispatcher);
    spawn_thread(name, move || {
        let mailbox = select_mailbox(&dispatcher.mailboxes);
        run_machine(machine, mailbox, MAX_INPUTS_PER_STEP, &dispatcher);
    });
}

/// Runs `machine` on this thread until the process exits. It takes up to `input_limit` inputs at a time.
pub(crate) fn run_machine<Machine: StateMachine>(
    mut machine: Machine,
    mailbox: &Mailbox<Machine::Input>,
    input_limit: usize,
    dispatcher: &Dispatcher,
) {
    let (mut inputs, mut outbox) = (Vec::new(), dispatcher.create_outbox());
    loop {
        mailbox.take_inputs(input_limit, &mut inputs);
        let now = dispatcher.read_clocks();
        let wake_at = step_machine(&mut machine, now, &mut inputs, &mut outbox);
        let pending = dispatcher.deliver_outputs(&mut outbox);
        if wake_at.is_some_and(|wake_at| wake_at <= now.monotonic) || !mailbox.is_empty() {
            dispatcher.wake_threads(pending);
        } else {
            dispatcher.run_steps(pending);
            let input_time = machine.get_next_input_time(now.monotonic).min(wake_at.unwrap_or(Duration::MAX));
            if input_time > now.monotonic {
                std::thread::sleep(input_time.saturating_sub(dispatcher.read_clocks().monotonic));
            }
            mailbox.wait_for_input(wake_at.and_then(|wake_at| dispatcher.to_instant(wake_at)));
        }
    }
}

/// Passes `inputs` to `machine` and runs a step. Returns when it wants the next.
pub(crate) fn step_machine<Machine: StateMachine>(
    machine: &mut Machine,
    now: Now,
    inputs: &mut Vec<Machine::Input>,
    outbox: &mut Outbox,
) -> Option<Duration> {
    inputs.drain(..).for_each(|input| machine.handle_input(now, input, outbox));
    machine.run_step(now, outbox)
}
