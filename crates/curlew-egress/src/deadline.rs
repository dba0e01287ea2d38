//! The time after which a node may start no request.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;

/// A time that its clones share. It is never overdue until it is set.
#[derive(Clone, Default)]
pub struct SendDeadline(Arc<Mutex<Option<Instant>>>);

impl SendDeadline {
    /// Moves the deadline to `time`.
    pub fn set_time(&self, time: Instant) {
        *self.0.lock() = Some(time);
    }

    pub(crate) fn is_overdue(&self) -> bool {
        self.0.lock().is_some_and(|time| time < Instant::now())
    }
}
