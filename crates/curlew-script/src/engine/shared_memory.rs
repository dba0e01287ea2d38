//! The one budget from which all of a process's running calls take the memory beyond their runtimes' bases.
//!
//! One call at a time may leave the budget and grow to its own limit. The others that find it empty wait for their turn
//! to do so, which cannot deadlock, because that call needs nothing more.
//! Queries cannot take the last part of the budget, which is reserved for mutations and tasks.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::ThreadId;
use std::time::Duration;

use curlew_types::limits::MAX_CALL_MEMORY_BYTES;

use super::memory::EXTENT_STEP_BYTES;

/// The budget is the node's memory divided by this.
const MEMORY_DIVISOR: u64 = 8;
/// A runtime's base is the budget divided by this.
const BASE_DIVISOR: usize = 32;
const MAX_BASE_BYTES: usize = 16 << 20;
/// The write reserve is half of the budget, and at most this.
const MAX_WRITE_RESERVE_BYTES: usize = 4 * MAX_CALL_MEMORY_BYTES;
/// How long a call waits to leave the budget. Its reply must still arrive within the call timeout.
const MAX_EXEMPTION_WAIT: Duration = Duration::from_secs(8);

static BUDGET_BYTES: AtomicUsize = AtomicUsize::new(usize::MAX);
static RESERVED_BYTES: AtomicUsize = AtomicUsize::new(0);
static EXEMPTION: Mutex<Exemption> =
    Mutex::new(Exemption { is_taken: false, waiting_threads: VecDeque::new() });
static EXEMPTION_CHANGED: Condvar = Condvar::new();

thread_local! {
    static IS_QUERY_THREAD: Cell<bool> = const { Cell::new(false) };
    static IS_EXECUTOR_THREAD: Cell<bool> = const { Cell::new(false) };
}

/// The right to leave the budget.
struct Exemption {
    is_taken: bool,
    waiting_threads: VecDeque<ThreadId>,
}

fn lock_exemption() -> MutexGuard<'static, Exemption> {
    EXEMPTION.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Takes the exemption in its turn, and returns whether that came within `timeout`.
fn take_exemption(timeout: Duration) -> bool {
    let (mut exemption, thread_id) = (lock_exemption(), std::thread::current().id());
    let index = if IS_EXECUTOR_THREAD.get() { 0 } else { exemption.waiting_threads.len() };
    exemption.waiting_threads.insert(index, thread_id);
    let must_wait =
        |exemption: &mut Exemption| exemption.is_taken || exemption.waiting_threads[0] != thread_id;
    let (mut exemption, _) = EXEMPTION_CHANGED
        .wait_timeout_while(exemption, timeout, must_wait)
        .unwrap_or_else(PoisonError::into_inner);
    let has_turn = !must_wait(&mut exemption);
    exemption.is_taken |= has_turn;
    exemption.waiting_threads.retain(|waiting| *waiting != thread_id);
    EXEMPTION_CHANGED.notify_all();
    has_turn
}

/// Limits the running calls of the process to a share of `memory_bytes` and one call's limit. Call it before any bundle is loaded.
pub fn limit_call_memory(memory_bytes: u64) {
    let budget_bytes = usize::try_from(memory_bytes / MEMORY_DIVISOR).unwrap_or(usize::MAX);
    BUDGET_BYTES.store(budget_bytes, Ordering::Relaxed);
}

/// Excludes the calls of the current thread from the part of the budget that is reserved for mutations and tasks.
pub fn mark_query_thread() {
    IS_QUERY_THREAD.set(true);
}

/// Lets the calls of the current thread, for which all writes wait, go first when the budget is empty.
pub fn mark_executor_thread() {
    IS_EXECUTOR_THREAD.set(true);
}

/// Returns the result of `run`, whose calls go first like the executor's, because writes wait for them too.
pub fn run_with_memory_priority<T>(run: impl FnOnce() -> T) -> T {
    let had_priority = IS_EXECUTOR_THREAD.replace(true);
    let result = run();
    IS_EXECUTOR_THREAD.set(had_priority);
    result
}

/// Returns the total of all reservations up to which a call of the current thread may extend its own.
fn get_thread_budget_bytes() -> usize {
    let budget_bytes = BUDGET_BYTES.load(Ordering::Relaxed);
    let write_reserve_bytes = (budget_bytes / 2).min(MAX_WRITE_RESERVE_BYTES);
    if IS_QUERY_THREAD.get() { budget_bytes - write_reserve_bytes } else { budget_bytes }
}

/// Returns the memory past its snapshot that a runtime uses without the budget, and keeps between calls.
fn get_base_bytes() -> usize {
    (BUDGET_BYTES.load(Ordering::Relaxed) / BASE_DIVISOR).min(MAX_BASE_BYTES)
}

/// The part of the budget that one runtime holds.
#[derive(Default)]
pub(super) struct Reservation {
    /// The offset at which the runtime's base ends, once it has a snapshot.
    base_end: Cell<Option<usize>>,
    reserved_bytes: Cell<usize>,
    /// Whether the running call is the one that has left the budget.
    is_exempt: Cell<bool>,
}

impl Reservation {
    /// Makes the memory count that lies more than the base past the offset `call_start`.
    pub(super) fn set_call_start(&self, call_start: usize) {
        self.base_end.set(Some((call_start + get_base_bytes()).next_multiple_of(EXTENT_STEP_BYTES)));
    }

    /// Reserves the runtime's memory up to the offset `end`, and returns whether the call may use it.
    #[inline]
    pub(super) fn extend_to(&self, end: usize) -> bool {
        let required_bytes = self.base_end.get().map_or(0, |base_end| end.saturating_sub(base_end));
        if required_bytes <= self.reserved_bytes.get() || self.is_exempt.get() {
            return true;
        }
        let required_bytes = required_bytes.next_multiple_of(EXTENT_STEP_BYTES);
        let added_bytes = required_bytes - self.reserved_bytes.get();
        let add_bytes = |total_bytes: usize| {
            Some(total_bytes + added_bytes).filter(|&sum| sum <= get_thread_budget_bytes())
        };
        let is_reserved =
            RESERVED_BYTES.fetch_update(Ordering::Relaxed, Ordering::Relaxed, add_bytes).is_ok();
        if is_reserved {
            self.reserved_bytes.set(required_bytes);
        }
        is_reserved || self.leave_budget(Duration::ZERO)
    }

    /// Waits until the call may grow without the budget, and returns whether it may.
    pub(super) fn wait_for_memory(&self) -> bool {
        self.leave_budget(MAX_EXEMPTION_WAIT)
    }

    #[cold]
    fn leave_budget(&self, timeout: Duration) -> bool {
        if take_exemption(timeout) {
            self.release_memory();
            self.is_exempt.set(true);
        }
        self.is_exempt.get()
    }

    /// Returns the offset at which the base ends.
    pub(super) fn get_base_end(&self) -> Option<usize> {
        self.base_end.get()
    }

    /// Returns the reserved memory to the budget, and ends any exemption.
    pub(super) fn release_memory(&self) {
        if self.is_exempt.take() {
            lock_exemption().is_taken = false;
            EXEMPTION_CHANGED.notify_all();
        }
        if self.reserved_bytes.get() > 0 {
            RESERVED_BYTES.fetch_sub(self.reserved_bytes.take(), Ordering::Relaxed);
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.release_memory();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_run_with_priority_waits_ahead_of_earlier_calls() {
        assert!(take_exemption(Duration::from_secs(60)));
        let wait_for_turn = || take_exemption(Duration::from_secs(60));
        let wait_until_queued = |thread_count| {
            while lock_exemption().waiting_threads.len() < thread_count {
                std::thread::yield_now();
            }
        };
        let release_exemption = || {
            lock_exemption().is_taken = false;
            EXEMPTION_CHANGED.notify_all();
        };
        let earlier = std::thread::spawn(wait_for_turn);
        wait_until_queued(1);
        let later =
            std::thread::spawn(move || (run_with_memory_priority(wait_for_turn), IS_EXECUTOR_THREAD.get()));
        wait_until_queued(2);
        release_exemption();
        assert_eq!(later.join().unwrap(), (true, false));
        assert_eq!(lock_exemption().waiting_threads, [earlier.thread().id()]);
        release_exemption();
        assert!(earlier.join().unwrap());
        release_exemption();
    }
}
