//! The process's signal handlers: for writes to a snapshot, for faults, and for the timer's ticks.
//!
//! They run on the alternate signal stack that Rust gives each thread, because the engine's stack may be full.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::mem::MaybeUninit;
use std::ptr;
use std::sync::OnceLock;

use super::runtime::Engine;
use super::timer::TIMER_SIGNAL;
use super::{Limit, memory};

/// The signals with which a thread crashes. A write to a read-only page raises one of the first two.
const FAULT_SIGNALS: [c_int; 5] = [libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGFPE, libc::SIGABRT];
/// The `si_code` of `kill`. That of a faulting instruction is positive, and that of `raise` is negative.
const SENT_TO_PROCESS_CODE: c_int = 0;

static PREVIOUS_ACTIONS: OnceLock<[libc::sigaction; FAULT_SIGNALS.len()]> = OnceLock::new();
static CRASH_HANDLER: OnceLock<fn()> = OnceLock::new();

thread_local! {
    /// The innermost engine that this thread has entered. It has no destructor, so a signal handler can read it.
    static ACTIVE_ENGINE: Cell<*const Engine> = const { Cell::new(ptr::null()) };
}

/// Makes a thread call `handler` when it crashes outside the engine's code, just before the process stops. A signal
/// that is sent to the whole process does not count. `handler` runs in a signal handler, so it must neither lock nor
/// allocate. Only the first one that is set is used.
pub fn set_crash_handler(handler: fn()) {
    install_handlers();
    CRASH_HANDLER.get_or_init(|| handler);
}

pub(super) fn install_handlers() {
    PREVIOUS_ACTIONS.get_or_init(|| {
        install_handler(TIMER_SIGNAL, handle_timer_signal);
        FAULT_SIGNALS.map(|signal| install_handler(signal, handle_fault_signal))
    });
}

/// The standard signals that a thread blocks, one bit for each.
#[derive(Clone, Copy)]
pub(super) struct SignalMask(u32);

impl SignalMask {
    /// Unblocks the signals of this module, because a process inherits its parent's mask. Returns the thread's mask.
    pub(super) fn prepare_thread() -> Self {
        // SAFETY: all zeros are the empty set, and the calls only read and write these two sets.
        unsafe {
            let mut signals: libc::sigset_t = MaybeUninit::zeroed().assume_init();
            for signal in FAULT_SIGNALS.into_iter().chain([TIMER_SIGNAL]) {
                libc::sigaddset(&mut signals, signal);
            }
            libc::pthread_sigmask(libc::SIG_UNBLOCK, &signals, ptr::null_mut());
            libc::pthread_sigmask(libc::SIG_BLOCK, ptr::null(), &mut signals);
            Self::from_set(&signals)
        }
    }

    fn from_set(signals: &libc::sigset_t) -> Self {
        // SAFETY: `sigismember` only reads the set.
        let is_member = |signal: &c_int| unsafe { libc::sigismember(signals, *signal) } == 1;
        Self((1..32).filter(is_member).map(|signal| 1 << signal).sum())
    }

    /// Returns whether `context` is inside the handler of another signal, which blocks that signal while it runs.
    fn is_inside_handler(self, context: &libc::ucontext_t) -> bool {
        Self::from_set(&context.uc_sigmask).0 & !self.0 != 0
    }
}

/// Runs `run`, during which a signal to this thread may abandon `engine`.
#[inline]
pub(super) fn run_with_active_engine<T>(engine: &Engine, run: impl FnOnce() -> T) -> T {
    struct RestorePrevious(*const Engine);
    impl Drop for RestorePrevious {
        fn drop(&mut self) {
            ACTIVE_ENGINE.set(self.0);
        }
    }
    let _previous = RestorePrevious(ACTIVE_ENGINE.replace(engine));
    run()
}

/// Returns the action that `handler` replaces.
fn install_handler(
    signal: c_int,
    handler: unsafe extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void),
) -> libc::sigaction {
    // SAFETY: all zeros are a valid `sigaction`, and the handler has the signature that `SA_SIGINFO` requires.
    unsafe {
        let mut action: libc::sigaction = MaybeUninit::zeroed().assume_init();
        let mut previous_action = action;
        action.sa_sigaction = handler as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
        // A tick must not abandon the handler that is saving a page, and the alternate stack may have no room for a
        // second signal's frame.
        libc::sigfillset(&mut action.sa_mask);
        FAULT_SIGNALS.into_iter().for_each(|signal| _ = libc::sigdelset(&mut action.sa_mask, signal));
        assert_eq!(
            libc::sigaction(signal, &action, &mut previous_action),
            0,
            "signal {signal} accepts a handler"
        );
        previous_action
    }
}

/// Returns the engine whose code the signal interrupted, if it did.
///
/// # Safety
/// The caller must be a signal handler, and not keep the result.
unsafe fn find_interrupted_engine<'a>() -> Option<&'a Engine> {
    // SAFETY: the pointer is set only while `run_with_active_engine` borrows the engine.
    unsafe { ACTIVE_ENGINE.get().as_ref() }.filter(|engine| engine.containment.is_in_engine())
}

/// # Safety
/// `engine` must be from [`find_interrupted_engine`], and `context` be the parameter of the running handler.
unsafe fn abandon_from_handler(engine: &Engine, limit: Limit, context: *mut c_void) -> ! {
    // SAFETY: the kernel passes a valid context. The handler will not return, so this restores the signal mask in its
    // place. The frames of the handlers own nothing.
    unsafe {
        let jump_point = engine.mark_abandoned(limit);
        let mask = &raw const (*context.cast::<libc::ucontext_t>()).uc_sigmask;
        libc::pthread_sigmask(libc::SIG_SETMASK, mask, ptr::null_mut());
        jump_point.long_jump(0)
    }
}

/// Outside the engine's code the tick stays pending, and the running callback handles it when it returns. So it does
/// when another signal's handler has interrupted the engine, because a jump would skip the rest of that handler.
unsafe extern "C" fn handle_timer_signal(_: c_int, _: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: this is a signal handler. The interrupted code is the engine's, which holds no lock and no borrow of the
    // host's, so the host's clock can be read.
    unsafe {
        if let Some(engine) = find_interrupted_engine()
            && !engine.signal_mask.is_inside_handler(&*context.cast())
            && engine.handle_timer_tick()
        {
            abandon_from_handler(engine, Limit::Time, context);
        }
    }
}

unsafe extern "C" fn handle_fault_signal(signal: c_int, info: *mut libc::siginfo_t, context: *mut c_void) {
    // SAFETY: this is a signal handler, and the kernel passes a valid `info`, whose code says which fields are set.
    unsafe {
        let code = (*info).si_code;
        let address = (code > SENT_TO_PROCESS_CODE).then(|| (*info).si_addr().addr());
        if FAULT_SIGNALS[..2].contains(&signal) && address.is_some_and(memory::handle_write_fault) {
            return;
        }
        let is_raised_here = code < SENT_TO_PROCESS_CODE && (*info).si_pid() == libc::getpid();
        if let Some(engine) = find_interrupted_engine().filter(|_| address.is_some() || is_raised_here) {
            let is_overflow = address.is_some_and(|address| engine.containment.is_guard_address(address));
            abandon_from_handler(engine, if is_overflow { Limit::Stack } else { Limit::Fault }, context);
        }
        if let Some(handler) = CRASH_HANDLER.get().filter(|_| code != SENT_TO_PROCESS_CODE) {
            handler();
        }
        let index = FAULT_SIGNALS.iter().position(|&known| known == signal);
        if let (Some(actions), Some(index), Some(_)) = (PREVIOUS_ACTIONS.get(), index, address) {
            // The instruction faults again on return, into the previous handler.
            libc::sigaction(signal, &actions[index], ptr::null_mut());
        } else {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}
