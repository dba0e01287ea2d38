//! Detects HTTP requests that may have waited through a pause of the process or its machine.
//!
//! Their callers may have completed them elsewhere, so long ago that the stored outcomes have expired. A socket does not
//! say when its bytes were sent. But the timeouts of a running gateway bound the time between two transfers on a
//! connection, so a longer gap is a pause.

use std::time::Duration;

use curlew_protocol::http::ClockReading;
use curlew_types::{CallError, SystemCode};
use parking_lot::Mutex;

/// Bounds the age of one connection's input.
pub(super) struct InputAge {
    max_gap: Duration,
    /// The last transfer before any gap above `max_gap`.
    transferred_at: Mutex<ClockReading>,
}

impl InputAge {
    /// `opened_after` is a time at which the connection was not yet in the accept queue.
    pub fn new(opened_after: ClockReading, max_gap: Duration) -> Self {
        Self { max_gap, transferred_at: Mutex::new(opened_after) }
    }

    /// Notes a read or a write. A stale connection stays stale.
    pub fn record_transfer(&self) {
        let (now, mut transferred_at) = (ClockReading::now(), self.transferred_at.lock());
        if now.duration_since(*transferred_at) <= self.max_gap {
            *transferred_at = now;
        }
    }

    pub fn is_stale(&self) -> bool {
        self.transferred_at.lock().elapsed() > self.max_gap
    }

    pub fn check_request(&self) -> Result<(), CallError> {
        if self.is_stale() {
            let message =
                format!("the request may have waited at the gateway for over {:?}; retry", self.max_gap);
            return Err(CallError::system(SystemCode::Unavailable, message));
        }
        Ok(())
    }
}
