//! What the interpreters of one node share: the compiled programs, the switch, the counts of runs, and the sampler.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use curlew_compiler::Program;
use parking_lot::Mutex;

use super::{SampledCall, contain_panic};
use crate::source_map::BUNDLE_FILE_NAME;

/// The bundles that stay loaded. Around a deploy, queries alternate between the old and the new one.
pub(crate) const MAX_LOADED_BUNDLES: usize = 2;

/// A program, or why none of the bundle's functions compiles.
pub(crate) type CompileResult = Result<Arc<Program>, &'static str>;
type Sampler = Box<dyn Fn(SampledCall) + Send + Sync>;

/// The runs of procedures, tasks and rooms' access functions, by engine.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct RunCounts<Count = u64> {
    /// Those that compiled code finished.
    pub compiled: Count,
    /// Those that compiled code started, and QuickJS ran again.
    pub bailed_out: Count,
    /// Those that only QuickJS ran.
    pub quickjs: Count,
}

/// The counts of one interpreter, on a cache line of their own.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct RunCounters(RunCounts<AtomicU64>);

impl RunCounters {
    pub(crate) fn increment_count(&self, select_count: impl FnOnce(&RunCounts<AtomicU64>) -> &AtomicU64) {
        let count = select_count(&self.0);
        count.store(count.load(Ordering::Relaxed) + 1, Ordering::Relaxed);
    }
}

/// Compiles each bundle once for the interpreters that share it.
#[derive(Default)]
pub struct Compiler {
    is_disabled: AtomicBool,
    has_mismatch: AtomicBool,
    /// By the bundle's hash. The newest is last.
    programs: Mutex<Vec<(u128, Arc<OnceLock<CompileResult>>)>>,
    counters: Mutex<Vec<Arc<RunCounters>>>,
    sampler: OnceLock<Sampler>,
    mismatch_listener: OnceLock<Box<dyn Fn() + Send + Sync>>,
}

impl Compiler {
    /// Unless `is_enabled`, it compiles nothing, and every call runs in QuickJS.
    pub fn new(is_enabled: bool) -> Arc<Self> {
        Arc::new(Self { is_disabled: (!is_enabled).into(), ..Self::default() })
    }

    /// Returns whether calls may run compiled code.
    pub fn is_enabled(&self) -> bool {
        !self.is_disabled.load(Ordering::Relaxed)
    }

    /// Makes every later call run in QuickJS.
    pub fn disable(&self) {
        self.is_disabled.store(true, Ordering::Relaxed);
    }

    /// Disables compiled code, because a recheck on this node or on another has found it to differ from QuickJS.
    pub fn record_mismatch(&self) {
        self.disable();
        if !self.has_mismatch.swap(true, Ordering::Relaxed)
            && let Some(listener) = self.mismatch_listener.get()
        {
            listener();
        }
    }

    /// Has the first [`Self::record_mismatch`] call `listener`, on its thread. Only the first `listener` is kept.
    pub fn set_mismatch_listener(&self, listener: impl Fn() + Send + Sync + 'static) {
        self.mismatch_listener.get_or_init(|| Box::new(listener));
    }

    /// Returns whether [`Self::record_mismatch`] was called.
    pub fn has_mismatch(&self) -> bool {
        self.has_mismatch.load(Ordering::Relaxed)
    }

    /// Passes a sample of the calls that compiled code finishes to `sampler`, on the thread of each. Only the first is kept.
    pub fn set_sampler(&self, sampler: impl Fn(SampledCall) + Send + Sync + 'static) {
        self.sampler.get_or_init(|| Box::new(sampler));
    }

    /// Returns the runs of all interpreters so far.
    pub fn count_runs(&self) -> RunCounts {
        let counters = self.counters.lock();
        let sum_counts = |select_count: fn(&RunCounts<AtomicU64>) -> &AtomicU64| {
            counters.iter().map(|counters| select_count(&counters.0).load(Ordering::Relaxed)).sum()
        };
        RunCounts {
            compiled: sum_counts(|counts| &counts.compiled),
            bailed_out: sum_counts(|counts| &counts.bailed_out),
            quickjs: sum_counts(|counts| &counts.quickjs),
        }
    }

    pub(crate) fn add_counters(&self) -> Arc<RunCounters> {
        let counters = Arc::<RunCounters>::default();
        self.counters.lock().push(counters.clone());
        counters
    }

    pub(crate) fn get_sampler(&self) -> Option<&Sampler> {
        self.sampler.get()
    }

    /// Returns the program of the bundle with `hash`. The first caller compiles it, and the others wait for that.
    pub(crate) fn compile_bundle(
        &self,
        hash: u128,
        dump_heap: impl FnOnce() -> Option<Vec<u8>>,
    ) -> CompileResult {
        let mut programs = self.programs.lock();
        let cell = programs.iter().find(|(known_hash, _)| *known_hash == hash).map(|(_, cell)| cell.clone());
        let cell = cell.unwrap_or_else(|| {
            if programs.len() == MAX_LOADED_BUNDLES {
                programs.remove(0);
            }
            programs.push_mut((hash, Arc::default())).1.clone()
        });
        drop(programs);
        let compile = || {
            let dump = dump_heap().ok_or("a top level that is too large")?;
            let result = contain_panic(|| Program::compile(&dump, &BUNDLE_FILE_NAME.to_string_lossy()));
            result.unwrap_or(Err("a defect of the compiler")).map(Arc::new)
        };
        cell.get_or_init(compile).clone()
    }
}
