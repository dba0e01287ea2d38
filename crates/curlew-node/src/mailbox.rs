//! A state machine's queue of inputs, and the threads that sleep on it.
//!
//! A sleeper parks at once instead of spinning: a node has dozens of mostly idle threads, and their
//! spinning took more CPU than its work did (journal/thread-hand-offs.md).

use std::collections::VecDeque;
use std::thread::{self, Thread};
use std::time::Instant;

use parking_lot::Mutex;

/// Several workers may share one. It wakes the one that slept last, whose caches are warmest.
pub(crate) struct Mailbox<Input>(Mutex<Contents<Input>>);

struct Contents<Input> {
    inputs: VecDeque<Input>,
    sleepers: Vec<Thread>,
    /// A sleeper was woken and has not looked yet. It wakes the next one if it leaves inputs behind.
    is_waking: bool,
}

impl<Input> Default for Mailbox<Input> {
    fn default() -> Self {
        Self(Mutex::new(Contents { inputs: VecDeque::new(), sleepers: Vec::new(), is_waking: false }))
    }
}

impl<Input> Contents<Input> {
    fn choose_sleeper(&mut self) -> Option<Thread> {
        if self.is_waking || self.inputs.is_empty() {
            return None;
        }
        let sleeper = self.sleepers.pop()?;
        self.is_waking = true;
        Some(sleeper)
    }
}

impl<Input> Mailbox<Input> {
    pub fn send(&self, input: Input) {
        let mut contents = self.0.lock();
        contents.inputs.push_back(input);
        let sleeper = contents.choose_sleeper();
        drop(contents);
        sleeper.inspect(|sleeper| sleeper.unpark());
    }

    pub fn len(&self) -> usize {
        self.0.lock().inputs.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Moves up to `limit` inputs to `taken`, without waiting.
    pub fn take_inputs(&self, limit: usize, taken: &mut Vec<Input>) {
        let mut contents = self.0.lock();
        let count = limit.min(contents.inputs.len());
        taken.extend(contents.inputs.drain(..count));
        let sleeper = contents.choose_sleeper();
        drop(contents);
        sleeper.inspect(|sleeper| sleeper.unpark());
    }

    /// Sleeps until there is an input, or until `deadline`. Another worker may still take the input first.
    pub fn wait_for_input(&self, deadline: Option<Instant>) {
        let mut contents = self.0.lock();
        while contents.inputs.is_empty() {
            let timeout = deadline.map(|deadline| deadline.saturating_duration_since(Instant::now()));
            if timeout.is_some_and(|timeout| timeout.is_zero()) {
                return;
            }
            let current = thread::current();
            let id = current.id();
            contents.sleepers.push(current);
            drop(contents);
            timeout.map_or_else(thread::park, thread::park_timeout);
            contents = self.0.lock();
            match contents.sleepers.iter().rposition(|sleeper| sleeper.id() == id) {
                Some(index) => drop(contents.sleepers.remove(index)),
                None => contents.is_waking = false,
            }
        }
    }

    /// Returns the next input, or `None` at `deadline`. The mailbox must have no other receiver.
    pub fn receive(&self, deadline: Option<Instant>) -> Option<Input> {
        self.wait_for_input(deadline);
        self.0.lock().inputs.pop_front()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn an_empty_mailbox_times_out() {
        let mailbox = Mailbox::default();
        assert_eq!(mailbox.receive(Some(Instant::now() + std::time::Duration::from_millis(1))), None);
        mailbox.send(7);
        assert_eq!(mailbox.receive(Some(Instant::now())), Some(7));
    }

    /// Each worker blocks until all have an input, so an input that waits for a busy worker hangs the test.
    #[test]
    fn no_input_waits_while_a_worker_sleeps() {
        const WORKER_COUNT: usize = 4;
        const ROUND_COUNT: usize = 2_000;
        let (mailbox, barrier) = (Mailbox::default(), Barrier::new(WORKER_COUNT + 1));
        let run_worker = || {
            let mut taken = Vec::new();
            for round in 1..=ROUND_COUNT {
                while taken.len() < round {
                    mailbox.wait_for_input(None);
                    mailbox.take_inputs(1, &mut taken);
                }
                barrier.wait();
            }
            assert_eq!(taken, Vec::from_iter(0..ROUND_COUNT));
        };
        thread::scope(|scope| {
            (0..WORKER_COUNT).for_each(|_| drop(scope.spawn(run_worker)));
            for round in 0..ROUND_COUNT {
                (0..WORKER_COUNT).for_each(|_| mailbox.send(round));
                barrier.wait();
            }
        });
    }
}
