//! Names the input that a thread handles, so that an input in which a node crashed does not crash the next node too.
//!
//! An input's id covers what its retry repeats. Inputs that all clients share, such as a ping, a probe or the request that
//! opens a WebSocket, have none. A crash that one of them merely witnessed would otherwise refuse everybody.

use std::future::poll_fn;
use std::hash::{Hash, Hasher};
use std::pin::pin;

use curlew_types::{CallError, SystemCode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The host's record of its threads' work, and of the work in which nodes have crashed.
pub trait CrashRegistry: Send + Sync {
    /// Returns whether a node has recently crashed in the input `id`.
    fn is_blamed(&self, id: u64) -> bool;

    /// Sets the input that a crash of this thread blames, and returns the previous one.
    fn replace_running_input(&self, id: Option<u64>) -> Option<u64>;
}

/// Handles inputs under their ids. The default, of a gateway outside a node, computes none.
#[derive(Clone, Default)]
pub struct CrashGuard(Option<&'static dyn CrashRegistry>);

/// The registry and the id of an input that is not blamed, if it has an id.
#[derive(Clone, Copy, Default)]
pub(crate) struct AdmittedInput(Option<(&'static dyn CrashRegistry, u64)>);

/// Unlike xxh3's own hasher, it has no buffers to initialize for each frame.
struct InputHasher(u64);

impl Hasher for InputHasher {
    fn write(&mut self, bytes: &[u8]) {
        self.0 = xxh3_64_with_seed(bytes, self.0);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

impl CrashGuard {
    /// Creates the guard of a node's gateway. `registry` is static, so that the shards share no reference count.
    pub fn new(registry: &'static dyn CrashRegistry) -> Self {
        Self(Some(registry))
    }

    /// Fails if a node has crashed in the input with `content`. An input without content has no id.
    pub(crate) fn admit_input(&self, content: Option<impl Hash>) -> Result<AdmittedInput, CallError> {
        let (Some(registry), Some(content)) = (self.0, content) else { return Ok(AdmittedInput(None)) };
        let mut hasher = InputHasher(0);
        content.hash(&mut hasher);
        if registry.is_blamed(hasher.finish()) {
            let message =
                "a node crashed while its gateway handled this request, so the nodes refuse it for a time";
            return Err(CallError::system(SystemCode::Unavailable, message).into_unknown());
        }
        Ok(AdmittedInput(Some((registry, hasher.finish()))))
    }

    /// Returns the input that this thread handles, so that its later work can run under the same id.
    pub(crate) fn get_running_input(&self) -> AdmittedInput {
        AdmittedInput(self.0.and_then(|registry| {
            let id = registry.replace_running_input(None)?;
            registry.replace_running_input(Some(id));
            Some((registry, id))
        }))
    }
}

impl AdmittedInput {
    /// Runs `run`, during which a crash of this thread blames the input.
    pub(crate) fn run<T>(&self, run: impl FnOnce() -> T) -> T {
        let Some((registry, id)) = &self.0 else { return run() };
        let previous_id = registry.replace_running_input(Some(*id));
        let result = run();
        registry.replace_running_input(previous_id);
        result
    }

    /// The same for each poll of `future`.
    pub(crate) async fn run_future<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        poll_fn(|context| self.run(|| future.as_mut().poll(context))).await
    }
}
