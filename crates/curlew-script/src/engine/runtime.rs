//! One QuickJS runtime: its creation, its snapshot, and entering it under the limits.

use std::cell::{Cell, RefCell};
use std::ffi::{CStr, c_int, c_void};
use std::io;
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::ptr::{self, NonNull};
use std::rc::Rc;
use std::time::Duration;

use corosensei::stack::DefaultStack;
use curlew_types::limits::MAX_CALL_STACK_BYTES;

use super::allocator::Allocator;
use super::arenas::CallArena;
use super::budget::{Budget, MAX_USED_BYTES};
use super::containment::Containment;
use super::memory::{Extent, Memory};
use super::shared_memory::Reservation;
use super::signals::SignalMask;
use super::timer::Timer;
use super::{Limit, Natives, Thrown, Value, callbacks, signals};
use crate::Host;

/// How far past the stack limit the engine's own check is. Its error is then created past the limit too.
const STACK_MARGIN_BYTES: usize = 128 << 10;
/// What a call may allocate before the cycle collector runs. A collection writes to every page of the snapshot.
const COLLECTION_THRESHOLD_BYTES: usize = 16 << 20;
/// More than a new runtime allocates, or the arenas of its calls. Neither can handle a failed allocation.
const SETUP_BYTES: usize = 2 << 20;
/// What one promise callback counts as against the time limit.
const WORK_PER_PROMISE_CALLBACK: usize = 1024;

/// The state that callbacks reach through the runtime's opaque pointers. It is outside the snapshot.
pub(super) struct Engine {
    runtime: Cell<*mut qjs::JSRuntime>,
    context: Cell<*mut qjs::JSContext>,
    pub(super) allocator: Allocator,
    extent: Rc<Extent>,
    reservation: Reservation,
    pub(super) budget: Budget,
    pub(super) natives: Cell<Option<NonNull<dyn Natives>>>,
    pub(super) containment: Containment,
    timer: Timer,
    /// The thread's mask outside any signal handler.
    pub(super) signal_mask: SignalMask,
    pub(super) plain_class: Cell<qjs::JSClassID>,
    /// The addresses of `Object.prototype` and `Array.prototype`.
    pub(super) plain_prototypes: Cell<[usize; 2]>,
    /// Whether a promise without a handler was rejected since the runtime was entered.
    pub(super) has_rejected_promise: Cell<bool>,
    /// How many of those promises still have no handler.
    pub(super) unhandled_rejection_count: Cell<u32>,
    /// Before the snapshot, the address of each such promise, with a reference to its reason.
    pub(super) unhandled_rejections: RefCell<Vec<(usize, qjs::JSValue)>>,
    pub(super) has_snapshot: Cell<bool>,
    pinned_values: RefCell<Vec<qjs::JSValue>>,
    pinned_atoms: RefCell<Vec<qjs::JSAtom>>,
    /// The text of each pinned atom, indexed by the engine's number for it. It omits possible array indexes.
    pub(super) atom_texts: RefCell<Vec<Option<Box<str>>>>,
}

impl Engine {
    pub(super) fn stop(&self, limit: Limit) {
        self.budget.record_limit(limit, self.allocator.get_used_bytes());
        if !self.runtime.get().is_null() {
            // Every function call now throws, which brings the next interrupt closer.
            // SAFETY: the runtime is live, and this only sets two of its fields.
            unsafe { qjs::JS_SetMaxStackSize(self.runtime.get(), 1) };
        }
    }

    fn allow_calls(&self) {
        // SAFETY: the runtime is live.
        unsafe {
            qjs::JS_SetMaxStackSize(self.runtime.get(), (MAX_CALL_STACK_BYTES + STACK_MARGIN_BYTES) as _)
        };
    }

    pub(super) fn charge_work(&self, work: usize) {
        if self.budget.is_overdue_after(work) {
            self.stop(Limit::Time);
        }
    }

    /// Handles the timer's tick if one is pending, and returns whether the running code must be abandoned.
    #[inline(always)]
    pub(super) fn handle_timer_tick(&self) -> bool {
        self.timer.take_tick() && self.budget.count_tick()
    }

    /// Waits for the shared memory that the running code lacks, or stops that code.
    #[cold]
    fn wait_for_memory(&self) {
        /// Other calls wait behind a run with less time. It is repeated on a worker, with the whole time limit.
        const MIN_REMAINING_TIME: Duration = Duration::from_millis(50);
        if self.budget.get_remaining_time() <= MIN_REMAINING_TIME {
            self.stop(Limit::Time);
        } else if !self.budget.exclude_time(|| self.reservation.wait_for_memory()) {
            self.stop(Limit::SharedMemory);
        }
    }

    /// Returns whether the allocator may grow to `used_bytes`. It never accepts more than `MAX_USED_BYTES`.
    pub(super) fn may_use(&self, used_bytes: usize) -> bool {
        if used_bytes > self.budget.get_allowed_bytes() {
            self.stop(Limit::Memory);
        }
        let end = self.allocator.get_start() + used_bytes;
        // Stopped code unwinds without the shared budget, within its own small allowance.
        if self.budget.get_exceeded_limit().is_none() && !self.reservation.extend_to(end) {
            self.wait_for_memory();
        }
        if used_bytes > self.budget.get_allowed_bytes() {
            return false;
        }
        // SAFETY: only a live runtime allocates, and it owns the memory.
        let is_accessible = unsafe { self.extent.extend_to(end) }.is_ok();
        if !is_accessible {
            self.stop(Limit::SharedMemory);
        }
        is_accessible
    }
}

/// A QuickJS runtime with one context. Dropping it unmaps its memory, so nothing in it is finalized.
pub(crate) struct Runtime {
    engine: Rc<Engine>,
    memory: Memory,
    stack: DefaultStack,
    /// They follow the snapshot in `memory`.
    call_arenas: Vec<CallArena>,
    /// The offset after the arenas, from which each call allocates.
    call_start: usize,
}

impl Runtime {
    pub(crate) fn new(host: Rc<dyn Host>) -> io::Result<Self> {
        signals::install_handlers();
        let (containment, stack) = Containment::new()?;
        // One half is for loading, and the other for a call.
        let memory = Memory::new(2 * MAX_USED_BYTES)?;
        let extent = memory.share_extent();
        // SAFETY: `memory` is live.
        unsafe { extent.extend_to(SETUP_BYTES) }?;
        let engine = Rc::new(Engine {
            extent,
            reservation: Reservation::default(),
            runtime: Cell::new(ptr::null_mut()),
            context: Cell::new(ptr::null_mut()),
            allocator: Allocator::new(memory.get_base()),
            budget: Budget::new(host),
            natives: Cell::new(None),
            containment,
            timer: Timer::new()?,
            signal_mask: SignalMask::prepare_thread(),
            plain_class: Cell::new(0),
            plain_prototypes: Cell::new([0; 2]),
            has_rejected_promise: Cell::new(false),
            unhandled_rejection_count: Cell::new(0),
            unhandled_rejections: RefCell::default(),
            has_snapshot: Cell::new(false),
            pinned_values: RefCell::default(),
            pinned_atoms: RefCell::default(),
            atom_texts: RefCell::default(),
        });
        let opaque = Rc::as_ptr(&engine).cast_mut().cast::<c_void>();
        let options = qjs::JSRuntimeOptions {
            version: qjs::JS_RUNTIME_OPTIONS_VERSION as c_int,
            malloc_functions: &callbacks::MALLOC_FUNCTIONS,
            malloc_opaque: opaque,
            random_bytes: Some(callbacks::fill_hash_seed),
            random_opaque: ptr::null_mut(),
        };
        // SAFETY: the engine outlives the runtime, whose memory is dropped with it. A new runtime needs far
        // less memory than is allowed, and the pointers are checked before use.
        unsafe {
            let runtime = qjs::JS_NewRuntime3(&options);
            assert!(!runtime.is_null(), "a new runtime fits in the memory limit");
            let context = qjs::JS_NewContext(runtime);
            assert!(!context.is_null(), "a new context fits in the memory limit");
            qjs::JS_SetContextOpaque(context, opaque);
            qjs::JS_SetInterruptHandler(runtime, Some(callbacks::handle_interrupt), opaque);
            qjs::JS_SetHostPromiseRejectionTracker(runtime, Some(callbacks::record_rejection), opaque);
            engine.runtime.set(runtime);
            engine.context.set(context);
        }
        let mut runtime = Self { engine, memory, stack, call_arenas: Vec::new(), call_start: 0 };
        runtime
            .run_on_stack(|scope| scope.verify_layout().and_then(|()| scope.record_plain_classes()))
            .expect("a few objects fit in the memory limit");
        Ok(runtime)
    }

    /// Returns whether the engine's code was abandoned for good. The runtime then runs nothing more, and must be replaced.
    pub(crate) fn is_abandoned(&self) -> bool {
        self.engine.containment.is_abandoned()
    }

    #[inline(always)]
    fn run_on_stack<T>(&mut self, run: impl for<'s> FnOnce(Scope<'s>) -> T) -> T {
        let engine = &*self.engine;
        let run_scope = || {
            // SAFETY: the runtime is live and belongs to this thread.
            unsafe { qjs::JS_UpdateStackTop(engine.runtime.get()) };
            engine.allow_calls();
            run(Scope::new(engine))
        };
        let run_with_ticks =
            || engine.timer.run_with_ticks(|| corosensei::on_stack(&mut self.stack, run_scope));
        self.memory.track_writes(|| signals::run_with_active_engine(engine, run_with_ticks))
    }

    /// Runs `run` until the host's clock passes `deadline`.
    ///
    /// Once there is a snapshot, everything that `run` does to the runtime is undone when it returns.
    pub(crate) fn enter<T>(
        &mut self,
        natives: &dyn Natives,
        deadline: Duration,
        run: impl for<'s> FnOnce(Scope<'s>) -> T,
    ) -> T {
        let engine = &*self.engine;
        assert!(engine.natives.get().is_none(), "a runtime is not used after a panic inside it");
        assert!(!self.is_abandoned(), "an abandoned runtime is not used again");
        engine.budget.reset(deadline);
        engine.has_rejected_promise.set(false);
        engine.unhandled_rejection_count.set(0);
        // SAFETY: only the lifetime changes. The pointer is cleared below, or else never read again.
        let natives =
            unsafe { std::mem::transmute::<NonNull<dyn Natives + '_>, NonNull<dyn Natives>>(natives.into()) };
        engine.natives.set(Some(natives));
        let result = self.run_on_stack(run);
        let engine = &*self.engine;
        engine.natives.set(None);

        // A timeout only interrupts the engine's writes to its own memory, which the restore undoes.
        if engine.has_snapshot.get() && engine.budget.get_exceeded_limit() == Some(Limit::Time) {
            engine.containment.clear_timeout();
        }
        if engine.has_snapshot.get() && !self.is_abandoned() {
            // SAFETY: `T` cannot hold a value of the scope, and pinned values and atoms are in the snapshot.
            unsafe {
                self.memory.restore_snapshot();
                self.call_arenas.iter().for_each(|arena| arena.reset());
                if let Some(base_end) = engine.reservation.get_base_end()
                    && engine.extent.get_length() > base_end
                {
                    self.memory.discard_pages(base_end);
                }
            }
            engine.reservation.release_memory();
            engine.allocator.reset(self.call_start);
        }
        result
    }

    /// Returns the memory that a snapshot would now hold.
    pub(crate) fn get_used_bytes(&self) -> usize {
        self.engine.allocator.get_used_bytes()
    }

    /// Returns the pages that each call restores.
    #[cfg(test)]
    pub(super) fn count_restored_pages(&self) -> usize {
        self.memory.count_writable_pages()
    }

    /// Makes the runtime's present state the one in which every later [`Self::enter`] starts. It includes any
    /// garbage that [`Scope::collect_garbage`] has not freed.
    pub(crate) fn take_snapshot(&mut self) -> io::Result<()> {
        let engine = &*self.engine;
        assert!(!engine.has_snapshot.replace(true));
        let runtime = engine.runtime.get();
        engine.budget.reset(Duration::MAX);
        // SAFETY: the runtime is live and idle.
        unsafe {
            qjs::JS_PostponeTableGrowth(runtime);
            let threshold = engine.allocator.get_used_bytes() + COLLECTION_THRESHOLD_BYTES;
            qjs::JS_SetGCThreshold(runtime, threshold as _);
            qjs::JS_MakeImmortal(runtime);
        }
        let snapshot_bytes = engine.allocator.get_used_bytes().next_multiple_of(self.memory.get_page_bytes());
        engine.allocator.reset(snapshot_bytes);
        // SAFETY: the memory is live.
        unsafe { engine.extent.extend_to(snapshot_bytes + SETUP_BYTES) }?;
        // SAFETY: the allocator has only returned blocks below `snapshot_bytes`, and now returns only others.
        self.call_arenas =
            unsafe { CallArena::create_all(runtime, self.memory.get_base().addr() + snapshot_bytes) };
        self.call_start = snapshot_bytes + engine.allocator.get_used_bytes();
        engine.allocator.reset(self.call_start);
        engine.reservation.set_call_start(self.call_start);
        self.memory.take_snapshot(snapshot_bytes)?;
        Ok(())
    }
}

/// A value that lives as long as its runtime.
#[derive(Clone, Copy)]
pub(crate) struct Pinned(usize);

/// An interned property name that lives as long as its runtime.
#[derive(Clone, Copy)]
pub(crate) struct Atom(usize);

/// Proof that a runtime is entered. Values cannot outlive it.
#[derive(Clone, Copy)]
pub(crate) struct Scope<'s> {
    pub(super) engine: &'s Engine,
    /// Makes `'s` invariant, so that values of two runtimes cannot be mixed.
    brand: std::marker::PhantomData<Cell<&'s ()>>,
}

impl<'s> Scope<'s> {
    pub(super) fn new(engine: &'s Engine) -> Self {
        Self { engine, brand: std::marker::PhantomData }
    }

    pub(super) fn get_context(self) -> *mut qjs::JSContext {
        self.engine.context.get()
    }

    fn record_plain_classes(self) -> Result<(), Thrown> {
        let (object, array) = (self.create_object()?, self.create_array(Vec::new())?);
        self.engine.plain_class.set(object.get_class());
        self.engine.plain_prototypes.set([object.get_prototype_address(), array.get_prototype_address()]);
        Ok(())
    }

    /// Ends the running code because it passed `limit`.
    pub(crate) fn stop(self, limit: Limit) -> Thrown {
        self.engine.stop(limit);
        // SAFETY: the context is live, and the new error is given to it.
        let error = unsafe { Value::from_call(self, || qjs::JS_NewError(self.get_context())) };
        error.map_or(Thrown, |error| {
            // SAFETY: the error is live.
            unsafe { qjs::JS_SetUncatchableError(self.get_context(), error.raw) };
            error.throw()
        })
    }

    /// Returns the limit that was passed, which decides the outcome whatever the code returned or caught.
    pub(crate) fn get_exceeded_limit(self) -> Option<Limit> {
        self.engine.budget.get_exceeded_limit()
    }

    /// Accounts for `work` elements, characters or bytes of native work, and throws if a limit is passed.
    pub(crate) fn charge_work(self, work: usize) -> Result<(), Thrown> {
        self.engine.charge_work(work);
        self.engine.budget.get_exceeded_limit().map_or(Ok(()), |limit| Err(self.stop(limit)))
    }

    /// Returns the exception that the last [`Thrown`] stands for, once the code that threw it has unwound.
    pub(crate) fn take_exception(self) -> Value<'s> {
        // Reading an error's `stack` is a call.
        self.engine.allow_calls();
        // SAFETY: the context is live and returns an owned value.
        let exception = unsafe { Value::from_call(self, || qjs::JS_GetException(self.get_context())) };
        exception.unwrap_or_else(|Thrown| self.create_undefined())
    }

    /// Frees the objects that only cycles refer to.
    pub(crate) fn collect_garbage(self) -> Result<(), Thrown> {
        // SAFETY: the runtime is live.
        self.engine.call_engine(|| unsafe { qjs::JS_RunGC(self.engine.runtime.get()) })
    }

    /// Returns whether a promise callback waits to run, or a promise was rejected.
    pub(crate) fn has_unfinished_promise(self) -> bool {
        // SAFETY: the runtime is live.
        self.engine.has_rejected_promise.get() || unsafe { qjs::JS_IsJobPending(self.engine.runtime.get()) }
    }

    /// Returns how many promises were rejected, and have got no handler since.
    pub(crate) fn count_unhandled_rejections(self) -> u32 {
        self.engine.unhandled_rejection_count.get()
    }

    /// Returns the reason of the first promise that was rejected before the snapshot, and has got no handler since.
    pub(crate) fn find_unhandled_rejection(self) -> Option<Value<'s>> {
        let &(_, reason) = self.engine.unhandled_rejections.borrow().first()?;
        // SAFETY: the list holds a reference to the reason.
        Some(unsafe { Value::from_borrowed(self, reason) })
    }

    /// Runs promise callbacks until none waits.
    pub(crate) fn run_promise_callbacks(self) -> Result<(), Thrown> {
        loop {
            let runtime = self.engine.runtime.get();
            // SAFETY: the runtime is live, and stores the job's context through the pointer.
            let run_job = || unsafe { qjs::JS_ExecutePendingJob(runtime, &mut ptr::null_mut()) };
            match self.engine.call_engine(run_job)? {
                0 => return Ok(()),
                ..0 => return Err(Thrown),
                1.. => self.charge_work(WORK_PER_PROMISE_CALLBACK)?,
            }
        }
    }

    /// Evaluates `code` as a strict script. Stack traces call it `file_name`.
    pub(crate) fn evaluate(self, code: &str, file_name: &CStr) -> Result<Value<'s>, Thrown> {
        let text = [code.as_bytes(), b"\0"].concat();
        let flags = (qjs::JS_EVAL_TYPE_GLOBAL | qjs::JS_EVAL_FLAG_STRICT) as c_int;
        // SAFETY: `text` has the terminator that the parser requires after `code.len()` bytes.
        unsafe {
            Value::from_call(self, || {
                qjs::JS_Eval(
                    self.get_context(),
                    text.as_ptr().cast(),
                    code.len() as _,
                    file_name.as_ptr(),
                    flags,
                )
            })
        }
    }

    /// Keeps `value` for later scopes. It panics after the snapshot, which a new value would not be in.
    pub(crate) fn pin_value(self, value: Value<'s>) -> Pinned {
        assert!(!self.engine.has_snapshot.get());
        let mut values = self.engine.pinned_values.borrow_mut();
        values.push(value.into_raw());
        Pinned(values.len() - 1)
    }

    /// Borrows a pinned value, without counting a reference.
    pub(crate) fn get_pinned(self, pinned: Pinned) -> impl Deref<Target = Value<'s>> {
        // SAFETY: the list holds a reference to each of its values, all of this runtime. The result never
        // releases it, and cannot be taken out of its opaque type.
        ManuallyDrop::new(unsafe { Value::from_owned(self, self.engine.pinned_values.borrow()[pinned.0]) })
    }

    /// Interns `name` for later scopes. It panics after the snapshot.
    pub(crate) fn pin_atom(self, name: &str) -> Result<Atom, Thrown> {
        assert!(!self.engine.has_snapshot.get());
        let atom = self.create_atom(name)?;
        // Only a name that starts with a digit can be an array index, which has no entry in the engine's table and
        // is enumerated before other names.
        if !name.starts_with(|first: char| first.is_ascii_digit()) {
            let index = atom as usize;
            let mut texts = self.engine.atom_texts.borrow_mut();
            if texts.len() <= index {
                texts.resize(index + 1, None);
            }
            texts[index] = Some(name.into());
        }
        let mut atoms = self.engine.pinned_atoms.borrow_mut();
        atoms.push(atom);
        Ok(Atom(atoms.len() - 1))
    }

    pub(super) fn get_raw_atom(self, atom: Atom) -> qjs::JSAtom {
        self.engine.pinned_atoms.borrow()[atom.0]
    }

    /// Returns a reference to the atom for `name`, which the caller frees or keeps.
    pub(super) fn create_atom(self, name: &str) -> Result<qjs::JSAtom, Thrown> {
        // `JS_NewAtomLen` first looks its bytes up as Latin-1, which would turn "é" into an existing "Ã©".
        let atom = if name.is_ascii() {
            // SAFETY: the context is live, and `name` has that length.
            self.engine.call_engine(|| unsafe {
                qjs::JS_NewAtomLen(self.get_context(), name.as_ptr().cast(), name.len() as _)
            })?
        } else {
            let text = self.create_string(name)?;
            // SAFETY: the context and the string are live.
            self.engine.call_engine(|| unsafe { qjs::JS_ValueToAtom(self.get_context(), text.raw) })?
        };
        if atom == qjs::JS_ATOM_NULL { Err(Thrown) } else { Ok(atom) }
    }

    /// Creates a function that calls [`Natives::call_native`] with `id`.
    pub(crate) fn create_native(self, id: usize, name: &CStr) -> Result<Value<'s>, Thrown> {
        let id = i16::try_from(id).expect("there are few native functions").into();
        let function: qjs::JSCClosure = Some(callbacks::dispatch_native);
        // SAFETY: the context is live, and the function uses no opaque pointer.
        unsafe {
            Value::from_call(self, || {
                qjs::JS_NewCClosure(self.get_context(), function, name.as_ptr(), None, 0, id, ptr::null_mut())
            })
        }
    }

    /// Creates the function [`callbacks::check_stack_of_error`].
    pub(crate) fn create_stack_check(self) -> Result<Value<'s>, Thrown> {
        let definition = qjs::JSClassDef {
            class_name: c"StackCheck".as_ptr(),
            finalizer: None,
            gc_mark: None,
            call: Some(callbacks::check_stack_of_error),
            exotic: ptr::null_mut(),
        };
        let mut class = 0;
        // SAFETY: the runtime is live and copies the definition.
        unsafe {
            qjs::JS_NewClassID(self.engine.runtime.get(), &mut class);
            if self.engine.call_engine(|| qjs::JS_NewClass(self.engine.runtime.get(), class, &definition))?
                < 0
            {
                return Err(self.stop(Limit::Memory));
            }
            Value::from_call(self, || qjs::JS_NewObjectClass(self.get_context(), class))
        }
    }
}
