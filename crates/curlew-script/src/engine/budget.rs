//! Decides when running code has passed its limit on time, memory or stack.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use curlew_types::limits::MAX_CALL_MEMORY_BYTES;

use crate::Host;
use crate::host::exclude_wait;

/// The work between two readings of the clock. A unit is one element, character or byte.
const WORK_PER_CHECK: usize = 64 * 1024;
/// What stopped code may still allocate while it unwinds. The engine's out-of-memory paths are its least
/// tested, so small requests keep succeeding.
const UNWIND_BYTES: usize = 8 << 20;
/// The timer's ticks after which code that has passed a limit is abandoned. Until then it can stop by an exception,
/// which gives its error a stack trace.
const UNWIND_TICK_COUNT: u32 = 3;
/// The most that loading or one call uses, unwinding included.
pub(super) const MAX_USED_BYTES: usize = MAX_CALL_MEMORY_BYTES + UNWIND_BYTES;

/// A limit that stops a call.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Limit {
    Time,
    Memory,
    /// The memory that the process's running calls share.
    SharedMemory,
    Stack,
    /// The engine's code crashed.
    Fault,
    /// A limit on rows, events, tasks or output, whose error the caller of the engine holds.
    Output,
}

/// The limits of the code that is running. Once one is passed, that stays the outcome whatever the code catches.
pub(super) struct Budget {
    host: Rc<dyn Host>,
    deadline: Cell<Duration>,
    unchecked_work: Cell<usize>,
    allowed_bytes: Cell<usize>,
    exceeded_limit: Cell<Option<Limit>>,
    /// The timer's ticks since a limit was passed.
    late_tick_count: Cell<u32>,
}

impl Budget {
    pub(super) fn new(host: Rc<dyn Host>) -> Self {
        Self {
            host,
            deadline: Cell::new(Duration::MAX),
            unchecked_work: Cell::new(0),
            allowed_bytes: Cell::new(MAX_CALL_MEMORY_BYTES),
            exceeded_limit: Cell::new(None),
            late_tick_count: Cell::new(0),
        }
    }

    pub(super) fn reset(&self, deadline: Duration) {
        self.deadline.set(deadline);
        self.unchecked_work.set(0);
        self.allowed_bytes.set(MAX_CALL_MEMORY_BYTES);
        self.exceeded_limit.set(None);
        self.late_tick_count.set(0);
    }

    pub(super) fn get_exceeded_limit(&self) -> Option<Limit> {
        self.exceeded_limit.get()
    }

    pub(super) fn get_allowed_bytes(&self) -> usize {
        self.allowed_bytes.get()
    }

    /// Records that code which has `used_bytes` passed `limit`, unless it already passed one.
    pub(super) fn record_limit(&self, limit: Limit, used_bytes: usize) {
        if self.exceeded_limit.get().is_none() {
            self.exceeded_limit.set(Some(limit));
            self.allowed_bytes.set(used_bytes + UNWIND_BYTES);
        }
    }

    /// Counts a tick of the timer, and returns whether the code must be abandoned.
    #[cold]
    pub(super) fn count_tick(&self) -> bool {
        let is_late = self.exceeded_limit.get().is_some() || self.is_overdue();
        self.late_tick_count.set(self.late_tick_count.get() + u32::from(is_late));
        self.late_tick_count.get() >= UNWIND_TICK_COUNT
    }

    pub(super) fn get_remaining_time(&self) -> Duration {
        self.deadline.get().saturating_sub(self.host.read_clock())
    }

    /// Runs `wait`, whose duration does not count against any time limit.
    pub(super) fn exclude_time<T>(&self, wait: impl FnOnce() -> T) -> T {
        let (deadline, started_at) = (self.deadline.replace(Duration::MAX), self.host.read_clock());
        let result = wait();
        exclude_wait(self.host.read_clock().saturating_sub(started_at));
        self.deadline.set(deadline);
        result
    }

    fn is_overdue(&self) -> bool {
        self.host.read_clock() > self.deadline.get()
    }

    /// Adds `work`, and returns whether the time is up. It asks the host only after enough work.
    pub(super) fn is_overdue_after(&self, work: usize) -> bool {
        self.unchecked_work.set(self.unchecked_work.get().saturating_add(work));
        if self.unchecked_work.get() < WORK_PER_CHECK {
            return false;
        }
        self.unchecked_work.set(0);
        self.is_overdue()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::LogLevel;
    use crate::host::HostWithoutWaits;

    struct ManualHost(Rc<Cell<Duration>>);

    impl Host for ManualHost {
        fn read_clock(&self) -> Duration {
            self.0.get()
        }

        fn write_log(&self, _: LogLevel, _: &str, _: &str) {}
    }

    #[test]
    fn a_wait_for_memory_moves_no_deadline_closer() {
        let (clock, deadline) = (Rc::new(Cell::new(Duration::ZERO)), Duration::from_secs(1));
        let budget = Budget::new(Rc::new(HostWithoutWaits(ManualHost(Rc::clone(&clock)))));
        budget.reset(deadline);
        budget.exclude_time(|| {
            clock.set(5 * deadline);
            assert!(!budget.is_overdue());
        });
        // A call's next function starts with the same deadline.
        budget.reset(deadline);
        assert_eq!(budget.get_remaining_time(), deadline);
    }
}
