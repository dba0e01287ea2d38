//! The waker of one connection.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Wake;

use tokio::sync::mpsc;

/// Queues a connection's index when its socket or timer is ready. Each index is queued at most once.
pub struct ReadySignal {
    index: usize,
    is_queued: AtomicBool,
    queue: mpsc::UnboundedSender<usize>,
}

impl ReadySignal {
    pub fn new(index: usize, queue: mpsc::UnboundedSender<usize>) -> Self {
        Self { index, is_queued: false.into(), queue }
    }

    /// Lets the next wake-up queue the index again.
    pub fn mark_dequeued(&self) {
        self.is_queued.store(false, Ordering::Release);
    }
}

impl Wake for ReadySignal {
    fn wake(self: Arc<Self>) {
        if !self.is_queued.swap(true, Ordering::AcqRel) {
            // The receiver is gone only when the worker has ended.
            let _ = self.queue.send(self.index);
        }
    }
}
