//! Bounds the memory of the copies of applications' top levels that a process's interpreters hold.
//!
//! A deploy's check does not cover a node that joins later, or that restarts with less memory. There, an interpreter whose
//! copy does not fit loads it for each request, as the one *overflow* of the budget.

use std::sync::{Arc, Once};
use std::time::Duration;

use curlew_types::limits::MAX_CALL_MEMORY_BYTES;
use curlew_types::{CallError, SystemCode};
use parking_lot::{Condvar, Mutex};

/// How long a load waits for the overflow. Its reply must still arrive within the call timeout.
const MAX_OVERFLOW_WAIT: Duration = Duration::from_secs(4);

/// The memory for the top levels of some interpreters.
pub struct TopLevelBudget {
    /// An interpreter keeps an earlier bundle only while its copies fit this size.
    share_bytes: usize,
    max_bytes: usize,
    usage: Mutex<Usage>,
    usage_changed: Condvar,
    warning: Once,
}

#[derive(Default)]
struct Usage {
    reserved_bytes: usize,
    has_overflow: bool,
}

/// The right to hold one copy.
pub(crate) struct TopLevelPermit {
    budget: Arc<TopLevelBudget>,
    /// It is `None` for the overflow.
    reserved_bytes: Option<usize>,
}

impl TopLevelBudget {
    /// Creates a budget of `max_bytes`, of which `share_bytes` are meant for each interpreter.
    pub fn new(share_bytes: usize, max_bytes: usize) -> Arc<Self> {
        let (usage, usage_changed) = Default::default();
        Arc::new(Self { share_bytes, max_bytes, usage, usage_changed, warning: Once::new() })
    }

    /// Reserves the greatest size of a top level, or else waits to become the overflow.
    pub(crate) fn acquire_permit(self: &Arc<Self>) -> Result<TopLevelPermit, CallError> {
        let has_capacity = |usage: &Usage| usage.reserved_bytes + MAX_CALL_MEMORY_BYTES <= self.max_bytes;
        let must_wait = |usage: &mut Usage| usage.has_overflow && !has_capacity(usage);
        let mut usage = self.usage.lock();
        if self.usage_changed.wait_while_for(&mut usage, must_wait, MAX_OVERFLOW_WAIT).timed_out() {
            let message = "the node lacks the memory for another copy of the application's top level";
            return Err(CallError::system(SystemCode::Overloaded, message));
        }
        let reserved_bytes = has_capacity(&usage).then_some(MAX_CALL_MEMORY_BYTES);
        usage.reserved_bytes += reserved_bytes.unwrap_or(0);
        usage.has_overflow |= reserved_bytes.is_none();
        Ok(TopLevelPermit { budget: Arc::clone(self), reserved_bytes })
    }
}

impl TopLevelPermit {
    /// Reserves `size_bytes`, the measured size of the copy, unless this is the overflow and they do not fit.
    pub(crate) fn set_size(&mut self, size_bytes: usize) {
        let (budget, mut usage) = (&self.budget, self.budget.usage.lock());
        if self.is_overflow() && usage.reserved_bytes + size_bytes > budget.max_bytes {
            if size_bytes > budget.share_bytes {
                budget.warning.call_once(|| {
                    tracing::warn!(
                        size_bytes,
                        max_bytes = budget.share_bytes,
                        "the copies of the application's top level do not fit, so some threads load it for each request; \
                         give this node more memory, or fewer --query-threads and --speculation-threads"
                    );
                });
            }
            return;
        }
        self.release(&mut usage);
        usage.reserved_bytes += size_bytes;
        self.reserved_bytes = Some(size_bytes);
    }

    /// Returns whether the copy must be dropped at the end of the request.
    pub(crate) fn is_overflow(&self) -> bool {
        self.reserved_bytes.is_none()
    }

    /// Returns whether two copies of this size fit one interpreter's share.
    pub(crate) fn fits_half_share(&self) -> bool {
        self.reserved_bytes.is_some_and(|size_bytes| size_bytes <= self.budget.share_bytes / 2)
    }

    fn release(&self, usage: &mut Usage) {
        usage.reserved_bytes -= self.reserved_bytes.unwrap_or(0);
        usage.has_overflow &= !self.is_overflow();
        self.budget.usage_changed.notify_all();
    }
}

impl Drop for TopLevelPermit {
    fn drop(&mut self) {
        self.release(&mut self.budget.usage.lock());
    }
}
