//! Runs the engine's C code so that it can be abandoned at any instruction, after a fault or past a limit.
//!
//! Every call into the engine sets a jump point, and every callback clears it while it runs. Abandoning jumps to the
//! innermost one, so it skips only C frames, and the call returns [`Thrown`]. The engine's state is then inconsistent,
//! so each later call returns [`Thrown`] without running. The Rust frames above return normally, and the callback that
//! contains them jumps to the next jump point. No destructor is skipped, and no lock or borrow stays held.
//!
//! The C library functions that the engine calls neither lock nor allocate. `Atomics` would, so `prelude/builtins.js`
//! removes it, and so would `localtime_r`, which a patch of `curlew-quickjs` removes.

use std::cell::Cell;
use std::io;
use std::ptr;
use std::sync::atomic::{AtomicPtr, Ordering, compiler_fence};

use corosensei::stack::{DefaultStack, Stack};
use curlew_types::limits::MAX_CALL_STACK_BYTES;
use sjlj2::JumpPoint;

use super::runtime::Engine;
use super::{Limit, Thrown};

/// The inaccessible end of the stack. It is larger than any frame that the engine does not check, so none skips it.
const GUARD_BYTES: usize = 256 << 10;
/// The depth beyond which no callback starts. Only recursion that the engine does not check gets there.
const MAX_CALLBACK_DEPTH_BYTES: usize = 2 * MAX_CALL_STACK_BYTES;
/// The stack that remains for a callback. An overflow inside one would stop the process.
const CALLBACK_STACK_BYTES: usize = 2 << 20;

/// Where one runtime's code runs, and where it continues when it is abandoned.
pub(super) struct Containment {
    /// The address of the top of the stack.
    stack_base: usize,
    /// The lowest address of the stack's guard.
    stack_limit: usize,
    /// The innermost jump point if the thread is running the engine's code, and otherwise null.
    jump_point: AtomicPtr<()>,
    is_abandoned: Cell<bool>,
    /// Whether the code has crashed, which may have damaged more than restoring the snapshot repairs.
    has_crashed: Cell<bool>,
}

impl Containment {
    /// Also returns the stack on which the engine must run.
    pub(super) fn new() -> io::Result<(Self, DefaultStack)> {
        let stack = DefaultStack::new(MAX_CALLBACK_DEPTH_BYTES + CALLBACK_STACK_BYTES + GUARD_BYTES)?;
        let (stack_base, stack_limit) = (stack.base().get(), stack.limit().get());
        // SAFETY: the range is the start of the new mapping, which nothing uses yet.
        if unsafe { libc::mprotect(stack_limit as *mut _, GUARD_BYTES, libc::PROT_NONE) } != 0 {
            return Err(io::Error::last_os_error());
        }
        let (jump_point, is_abandoned) = (AtomicPtr::default(), Cell::new(false));
        Ok((Self { stack_base, stack_limit, jump_point, is_abandoned, has_crashed: Cell::new(false) }, stack))
    }

    pub(super) fn is_abandoned(&self) -> bool {
        self.is_abandoned.get()
    }

    /// Lets the engine run again if it was abandoned without a crash. The caller must then restore the snapshot.
    pub(super) fn clear_timeout(&self) {
        self.is_abandoned.set(self.has_crashed.get());
    }

    /// Returns whether the thread is running the engine's code, and so may be abandoned.
    pub(super) fn is_in_engine(&self) -> bool {
        !self.jump_point.load(Ordering::Relaxed).is_null()
    }

    pub(super) fn is_guard_address(&self, address: usize) -> bool {
        address.wrapping_sub(self.stack_limit) < GUARD_BYTES
    }

    /// Returns the bytes of the engine's stack that are in use at the caller's frame.
    #[inline(always)]
    pub(super) fn get_stack_depth(&self) -> usize {
        let marker = 0_u8;
        self.stack_base.wrapping_sub(std::hint::black_box(&raw const marker).addr())
    }

    /// The fences keep the surrounding memory accesses on their side of the store, as a signal handler sees them.
    #[inline(always)]
    fn set_jump_point(&self, jump_point: *mut ()) {
        compiler_fence(Ordering::SeqCst);
        self.jump_point.store(jump_point, Ordering::Relaxed);
        compiler_fence(Ordering::SeqCst);
    }
}

impl Engine {
    /// Runs `call`, which only calls the engine. Being `Copy`, it owns nothing that a jump could leak.
    #[inline(always)]
    pub(super) fn call_engine<T: Copy>(&self, call: impl FnOnce() -> T + Copy) -> Result<T, Thrown> {
        let containment = &self.containment;
        if containment.is_abandoned() {
            return Err(Thrown);
        }
        let outcome = sjlj2::catch_long_jump(move |jump_point| {
            containment.set_jump_point(jump_point.as_raw());
            let result = call();
            containment.set_jump_point(ptr::null_mut());
            result
        });
        outcome.continue_value().ok_or(Thrown)
    }

    /// Runs `callback`, during which the engine is not abandoned. It may be just before and just after.
    ///
    /// # Safety
    /// The caller must be a function that the engine called, and own nothing with a destructor.
    #[inline(always)]
    pub(super) unsafe fn call_host<T: Copy>(&self, callback: impl FnOnce() -> T + Copy) -> T {
        let containment = &self.containment;
        let jump_point = containment.jump_point.load(Ordering::Relaxed);
        // Creating a runtime allocates without a jump point.
        let may_abandon = !jump_point.is_null();
        if may_abandon && containment.get_stack_depth() > MAX_CALLBACK_DEPTH_BYTES {
            // SAFETY: the jump point is set, and the caller's frame may be skipped.
            unsafe { self.mark_abandoned(Limit::Stack).long_jump(0) };
        }
        containment.set_jump_point(ptr::null_mut());
        let result = callback();
        let must_abandon = may_abandon && (containment.is_abandoned() || self.handle_timer_tick());
        containment.set_jump_point(jump_point);
        if must_abandon {
            // SAFETY: as above.
            unsafe { self.mark_abandoned(Limit::Time).long_jump(0) };
        }
        result
    }

    /// Returns the jump point of the innermost [`Self::call_engine`], to which the caller must jump. `limit` becomes the
    /// outcome, unless one was already passed.
    ///
    /// # Safety
    /// [`Containment::is_in_engine`] must hold.
    #[cold]
    pub(super) unsafe fn mark_abandoned(&self, limit: Limit) -> JumpPoint<'_> {
        let jump_point = self.containment.jump_point.load(Ordering::Relaxed);
        self.containment.set_jump_point(ptr::null_mut());
        self.containment.is_abandoned.set(true);
        self.containment.has_crashed.set(self.containment.has_crashed.get() || limit != Limit::Time);
        self.budget.record_limit(limit, 0);
        // SAFETY: a jump point is set only while its `catch_long_jump` runs.
        unsafe { JumpPoint::from_raw(jump_point) }
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;
    use std::sync::atomic::AtomicBool;
    use std::time::Duration;

    use super::*;
    use crate::engine::{Arguments, Natives, Runtime, Scope, Value};
    use crate::{Host, LogLevel, read_running_time};

    struct SilentHost;

    impl Host for SilentHost {
        fn read_clock(&self) -> Duration {
            Duration::ZERO
        }

        fn write_log(&self, _: LogLevel, _: &str, _: &str) {}
    }

    /// A native function that holds a reference while it calls `fault` as the engine's code.
    struct FaultingNative {
        fault: fn(),
        resource: Rc<()>,
    }

    impl Natives for FaultingNative {
        fn call_native<'s>(&self, scope: Scope<'s>, _: usize, _: Arguments<'s>) -> Result<Value<'s>, Thrown> {
            let _reference = Rc::clone(&self.resource);
            // Even a callback that ignores the failure does not return to the engine.
            let _ = scope.engine.call_engine(self.fault);
            Ok(scope.create_null())
        }
    }

    /// The snapshots have every fill level of the tables of shapes and atoms, in steps that one call spans.
    #[test]
    fn no_call_grows_a_table_of_the_snapshot() {
        const MAX_PAGE_COUNT: usize = 24;
        let natives = FaultingNative { fault: || {}, resource: Rc::default() };
        let run_script = |runtime: &mut Runtime, prefix: &str, count: usize| {
            let code = format!(
                "var kept = Array.from({{ length: {count} }}, (_, index) => ({{ ['{prefix}' + index]: 0 }}));"
            );
            runtime.enter(&natives, Duration::MAX, |scope| assert!(scope.evaluate(&code, c"test").is_ok()));
        };
        for count in (1_000..2_200).step_by(16) {
            let mut runtime = Runtime::new(Rc::new(SilentHost)).unwrap();
            run_script(&mut runtime, "old", count);
            runtime.enter(&natives, Duration::MAX, |scope| {
                assert!(scope.evaluate("var other = kept", c"test").is_ok())
            });
            runtime.take_snapshot().unwrap();
            run_script(&mut runtime, "new", 16);
            let page_count = runtime.count_restored_pages();
            assert!(page_count <= MAX_PAGE_COUNT, "a call after {count} shapes writes to {page_count} pages");
        }
    }

    /// Runs `code` as the engine's code after a limit was passed, and checks that it is abandoned.
    fn check_abandonment(code: fn()) {
        let natives = FaultingNative { fault: code, resource: Rc::default() };
        Runtime::new(Rc::new(SilentHost)).unwrap().enter(&natives, Duration::MAX, |scope| {
            scope.engine.stop(Limit::Time);
            assert!(scope.engine.call_engine(code).is_err());
        });
    }

    /// Spins for about `duration_ms` of the timer's time.
    fn spin_for(duration_ms: u64) {
        let end = read_running_time() + Duration::from_millis(duration_ms);
        while read_running_time() < end {}
    }

    #[test]
    fn a_thread_that_inherits_a_full_signal_mask_is_still_interrupted() {
        // SAFETY: the set is initialized before it is read.
        unsafe {
            let mut signals = std::mem::zeroed();
            libc::sigfillset(&mut signals);
            libc::pthread_sigmask(libc::SIG_BLOCK, &signals, ptr::null_mut());
        }
        check_abandonment(|| spin_for(30_000));
    }

    #[test]
    fn a_tick_does_not_abandon_the_handler_of_another_signal() {
        static HAS_HANDLER_RETURNED: AtomicBool = AtomicBool::new(false);
        extern "C" fn handle_signal(_: libc::c_int) {
            spin_for(250);
            HAS_HANDLER_RETURNED.store(true, Ordering::Relaxed);
        }
        // SAFETY: the handler uses only atomics.
        unsafe { libc::signal(libc::SIGUSR1, handle_signal as *const () as usize) };
        check_abandonment(|| {
            // SAFETY: the signal has a handler.
            unsafe { libc::raise(libc::SIGUSR1) };
            spin_for(30_000);
        });
        assert!(HAS_HANDLER_RETURNED.load(Ordering::Relaxed));
    }

    #[test]
    fn a_fault_in_the_engine_is_contained_and_skips_no_destructor() {
        let faults: [fn(); 2] = [
            // SAFETY: the first page is never mapped, so the write faults before it has an effect.
            || unsafe { ptr::without_provenance_mut::<u8>(8).write_volatile(0) },
            || std::process::abort(),
        ];
        // The second round shows that the first left no signal blocked.
        for fault in [faults, faults].concat() {
            let natives = FaultingNative { fault, resource: Rc::default() };
            let mut runtime = Runtime::new(Rc::new(SilentHost)).unwrap();
            let limit = runtime.enter(&natives, Duration::MAX, |scope| {
                let function = scope.evaluate("(run) => { try { run() } finally { for (;;); } }", c"test");
                assert!(function.unwrap().call([&scope.create_native(0, c"run").unwrap()]).is_err());
                assert!(scope.create_object().is_err());
                scope.get_exceeded_limit()
            });
            assert_eq!((limit, runtime.is_abandoned()), (Some(Limit::Fault), true));
            assert_eq!(Rc::strong_count(&natives.resource), 1);
        }
    }
}
