//! The functions that QuickJS calls: allocation, interrupts and native functions.

use std::ffi::{c_int, c_void};
use std::ptr;

use curlew_types::limits::MAX_CALL_STACK_BYTES;

use super::allocator::Allocator;
use super::runtime::Engine;
use super::{Limit, Scope, Thrown, Value};

/// The frames in an error's `stack`.
const STACK_TRACE_FRAMES: i32 = 16;

/// The implementation of the functions that [`Scope::create_native`] creates.
pub(crate) trait Natives {
    /// Runs the function `id`. It may be reentered through any getter that it triggers.
    fn call_native<'s>(
        &self,
        scope: Scope<'s>,
        id: usize,
        arguments: Arguments<'s>,
    ) -> Result<Value<'s>, Thrown>;
}

/// What becomes of the result of a native function.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ResultUse {
    /// The application's code may read it.
    Read,
    /// It is dropped at once.
    Dropped,
    /// It becomes the result of [`Value::call_handler`], and no code runs before that returns.
    Returned,
}

/// The arguments of a native function.
#[derive(Clone, Copy)]
pub(crate) struct Arguments<'s> {
    scope: Scope<'s>,
    values: &'s [qjs::JSValue],
    pub(crate) result_use: ResultUse,
}

impl<'s> Arguments<'s> {
    /// # Safety
    /// The parameters must be those of a running call from `context`.
    unsafe fn from_call(
        context: *mut qjs::JSContext,
        count: c_int,
        values: *const qjs::JSValue,
        magic: c_int,
    ) -> Self {
        let result_use = match magic & !c_int::from(u16::MAX) {
            qjs::JS_CALL_FLAG_RESULT_UNUSED => ResultUse::Dropped,
            qjs::JS_CALL_FLAG_RESULT_RETURNED => ResultUse::Returned,
            _ => ResultUse::Read,
        };
        // SAFETY: the context's opaque pointer is its engine, and the caller keeps the values alive.
        unsafe {
            let scope = Scope::new(&*qjs::JS_GetContextOpaque(context).cast::<Engine>());
            Self {
                scope,
                result_use,
                values: if count == 0 { &[] } else { std::slice::from_raw_parts(values, count as usize) },
            }
        }
    }

    /// Returns argument `index`, or `undefined`.
    pub(crate) fn get(self, index: usize) -> Value<'s> {
        // SAFETY: the arguments are alive during the call.
        unsafe {
            Value::from_borrowed(self.scope, self.values.get(index).copied().unwrap_or(qjs::JS_UNDEFINED))
        }
    }
}

pub(super) static MALLOC_FUNCTIONS: qjs::JSMallocFunctions = qjs::JSMallocFunctions {
    js_calloc: Some(allocate_zeroed),
    js_malloc: Some(allocate),
    js_free: Some(free),
    js_realloc: Some(reallocate),
    js_malloc_usable_size: Some(get_usable_bytes),
};

unsafe extern "C" fn allocate(engine: *mut c_void, length: qjs::size_t) -> *mut c_void {
    // SAFETY: a null block is allowed.
    unsafe { reallocate(engine, ptr::null_mut(), length) }
}

unsafe extern "C" fn allocate_zeroed(
    engine: *mut c_void,
    count: qjs::size_t,
    size: qjs::size_t,
) -> *mut c_void {
    let length = count.saturating_mul(size);
    // SAFETY: a block that is not null has `length` bytes.
    unsafe {
        let block = allocate(engine, length);
        if !block.is_null() {
            block.cast::<u8>().write_bytes(0, length as usize);
        }
        block
    }
}

unsafe extern "C" fn reallocate(engine: *mut c_void, block: *mut c_void, length: qjs::size_t) -> *mut c_void {
    // SAFETY: the engine calls this with its opaque pointer, `block` is null or live, and `may_use` stays inside the
    // memory.
    unsafe {
        let engine = &*engine.cast::<Engine>();
        let may_use = |used_bytes| engine.may_use(used_bytes);
        engine.call_host(|| {
            if block.is_null() {
                engine.allocator.allocate(length as usize, may_use).cast()
            } else {
                engine.allocator.reallocate(block.cast(), length as usize, may_use).cast()
            }
        })
    }
}

unsafe extern "C" fn free(engine: *mut c_void, block: *mut c_void) {
    if !block.is_null() {
        // SAFETY: the engine calls this with its opaque pointer, and frees only its live blocks.
        unsafe {
            let engine = &*engine.cast::<Engine>();
            engine.call_host(|| engine.allocator.free(block.cast()));
        }
    }
}

unsafe extern "C" fn get_usable_bytes(block: *const c_void) -> qjs::size_t {
    // SAFETY: QuickJS asks only about its live blocks.
    if block.is_null() { 0 } else { unsafe { Allocator::get_usable_bytes(block.cast()) as qjs::size_t } }
}

/// Seeds the engine's hash tables with a constant, since it would otherwise ask the operating system.
pub(super) unsafe extern "C" fn fill_hash_seed(_: *mut c_void, bytes: *mut u8, length: qjs::size_t) -> c_int {
    use rand::{RngCore, SeedableRng};
    // SAFETY: QuickJS passes a buffer of `length` bytes, which is initialized before it is borrowed.
    let bytes = unsafe {
        bytes.write_bytes(0, length as usize);
        std::slice::from_raw_parts_mut(bytes, length as usize)
    };
    rand_chacha::ChaCha8Rng::seed_from_u64(0).fill_bytes(bytes);
    0
}

pub(super) unsafe extern "C" fn handle_interrupt(_: *mut qjs::JSContext, engine: *mut c_void) -> c_int {
    // SAFETY: the engine calls this with its opaque pointer.
    unsafe {
        let engine = &*engine.cast::<Engine>();
        engine.call_host(|| engine.charge_work(usize::MAX));
        engine.budget.get_exceeded_limit().is_some().into()
    }
}

pub(super) unsafe extern "C" fn record_rejection(
    context: *mut qjs::JSContext,
    promise: qjs::JSValue,
    reason: qjs::JSValue,
    is_handled: bool,
    engine: *mut c_void,
) {
    // SAFETY: the opaque pointer is the engine.
    let engine = unsafe { &*engine.cast::<Engine>() };
    engine.has_rejected_promise.set(true);
    // The engine calls this again when a rejected promise gets its first handler.
    engine
        .unhandled_rejection_count
        .update(|count| count.saturating_add_signed(if is_handled { -1 } else { 1 }));
    if engine.has_snapshot.get() {
        return;
    }
    // SAFETY: the engine passes live values. The promise refers to its reason too, so releasing that frees nothing.
    let record = || unsafe {
        let (mut rejections, address) =
            (engine.unhandled_rejections.borrow_mut(), qjs::JS_VALUE_GET_PTR(promise).addr());
        if !is_handled {
            rejections.push((address, qjs::JS_DupValue(context, reason)));
        } else if let Some(index) = rejections.iter().rposition(|rejection| rejection.0 == address) {
            qjs::JS_FreeValue(context, rejections.remove(index).1);
        }
    };
    // SAFETY: this frame has nothing to drop.
    unsafe { engine.call_host(record) };
}

/// The `valueOf` of the engine's `Error.stackTraceLimit`, which the engine calls whenever it creates an error.
///
/// A stack overflow is an ordinary `RangeError`, and this is the only place where it can be seen before a
/// `catch`. It is a class's call hook because the engine calls no other function on a full stack.
pub(super) unsafe extern "C" fn check_stack_of_error(
    context: *mut qjs::JSContext,
    _function: qjs::JSValue,
    _this: qjs::JSValue,
    _count: c_int,
    _values: *mut qjs::JSValue,
    _flags: c_int,
) -> qjs::JSValue {
    // SAFETY: the context's opaque pointer is its engine.
    let engine = unsafe { &*qjs::JS_GetContextOpaque(context).cast::<Engine>() };
    if engine.containment.is_in_engine() && engine.containment.get_stack_depth() > MAX_CALL_STACK_BYTES {
        // SAFETY: the engine calls this function.
        unsafe { engine.call_host(|| engine.stop(Limit::Stack)) };
    }
    qjs::JS_MKVAL(qjs::JS_TAG_INT, STACK_TRACE_FRAMES)
}

pub(super) unsafe extern "C" fn dispatch_native(
    context: *mut qjs::JSContext,
    _this: qjs::JSValue,
    count: c_int,
    values: *mut qjs::JSValue,
    magic: c_int,
    _opaque: *mut c_void,
) -> qjs::JSValue {
    // SAFETY: these are the parameters of this call.
    let arguments = unsafe { Arguments::from_call(context, count, values, magic) };
    let scope = arguments.scope;
    let natives = scope.engine.natives.get().expect("code runs only inside `Runtime::enter`");
    // SAFETY: the engine calls this function, and `Runtime::enter` borrows the natives for as long as they are set.
    unsafe {
        scope.engine.call_host(|| {
            let result = natives.as_ref().call_native(scope, usize::from(magic as u16), arguments);
            result.map_or(qjs::JS_EXCEPTION, Value::into_raw)
        })
    }
}
