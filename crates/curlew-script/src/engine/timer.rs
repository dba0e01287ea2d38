//! The process's timer thread, which interrupts any runtime that stays entered from one tick to the next.
//!
//! Entering and leaving a runtime only write a counter, so a short call makes no system call and gets no signal.

use std::ffi::c_int;
use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

/// It is ignored by default, debuggers pass it on, and only a socket's owner (`F_SETOWN`) gets it otherwise.
pub(super) const TIMER_SIGNAL: c_int = libc::SIGURG;
const TICK_MS: u64 = 25;

static RUNNING_TIME_MS: AtomicU64 = AtomicU64::new(0);
static REGISTRY: Mutex<Registry> = Mutex::new(Registry { has_thread: false, entries: Vec::new() });

/// Returns the time since the process first loaded a bundle, in steps of 25 ms. It stands still while the process is
/// paused, so a [`Host`](crate::Host) that uses it does not fail the calls that a pause interrupted.
pub fn read_running_time() -> Duration {
    Duration::from_millis(RUNNING_TIME_MS.load(Ordering::Relaxed))
}

struct Registry {
    has_thread: bool,
    entries: Vec<RegistryEntry>,
}

struct RegistryEntry {
    /// A `pthread_t`.
    thread: usize,
    state: Arc<TimerState>,
    /// The value of `transition_count` at the previous tick.
    last_transition_count: u64,
}

/// It fills a cache line, because each call writes it.
#[derive(Default)]
#[repr(align(128))]
struct TimerState {
    /// Counts entries into the runtime and exits from it, so it is odd while the runtime is entered.
    transition_count: AtomicU64,
    has_tick: AtomicBool,
}

/// One runtime's registration with the timer thread. It must stay on the thread that created it.
pub(super) struct Timer(Arc<TimerState>);

impl Timer {
    pub(super) fn new() -> io::Result<Self> {
        let mut registry = lock_registry();
        if !registry.has_thread {
            std::thread::Builder::new().name("call-timer".to_owned()).spawn(run_timer_thread)?;
            registry.has_thread = true;
        }
        let state = Arc::<TimerState>::default();
        // SAFETY: `pthread_self` has no preconditions.
        let thread = unsafe { libc::pthread_self() } as usize;
        registry.entries.push(RegistryEntry { thread, state: Arc::clone(&state), last_transition_count: 0 });
        Ok(Self(state))
    }

    /// Runs `run`, during which this thread gets [`TIMER_SIGNAL`] at each tick but the first.
    #[inline]
    pub(super) fn run_with_ticks<T>(&self, run: impl FnOnce() -> T) -> T {
        struct Stop<'a>(&'a AtomicU64, u64);
        impl Drop for Stop<'_> {
            fn drop(&mut self) {
                self.0.store(self.1, Ordering::Relaxed);
            }
        }
        let count = self.0.transition_count.load(Ordering::Relaxed);
        self.0.transition_count.store(count + 1, Ordering::Relaxed);
        let _stop = Stop(&self.0.transition_count, count + 2);
        run()
    }

    /// Returns whether there was a tick since this last returned `true`.
    #[inline(always)]
    pub(super) fn take_tick(&self) -> bool {
        self.0.has_tick.load(Ordering::Relaxed) && self.0.has_tick.swap(false, Ordering::Relaxed)
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        lock_registry().entries.retain(|entry| !Arc::ptr_eq(&entry.state, &self.0));
    }
}

fn lock_registry() -> MutexGuard<'static, Registry> {
    REGISTRY.lock().unwrap_or_else(PoisonError::into_inner)
}

fn run_timer_thread() {
    loop {
        std::thread::sleep(Duration::from_millis(TICK_MS));
        RUNNING_TIME_MS.fetch_add(TICK_MS, Ordering::Relaxed);
        for entry in &mut lock_registry().entries {
            let count = entry.state.transition_count.load(Ordering::Relaxed);
            if std::mem::replace(&mut entry.last_transition_count, count) == count && count % 2 == 1 {
                entry.state.has_tick.store(true, Ordering::Relaxed);
                // SAFETY: the thread was inside its runtime, and drops that before it exits, which needs this lock.
                unsafe { libc::pthread_kill(entry.thread as libc::pthread_t, TIMER_SIGNAL) };
            }
        }
    }
}
