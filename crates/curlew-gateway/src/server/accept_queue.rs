//! Bounds how long each connection has waited in the listener's accept queue, even if that is never empty.

use std::collections::VecDeque;
use std::os::fd::AsFd;
use std::time::Duration;

use curlew_protocol::http::ClockReading;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::TcpListener;

use super::tcp_info::read_tcp_info;

/// The time between two samples of the queue's length.
pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);

/// The queue is in arrival order, so a connection arrived after each sample whose connections were accepted before it.
pub(super) struct AcceptQueue {
    /// It omits the connections that failed, which only makes later ones seem older.
    accepted_count: u64,
    /// The time of each sample, and the `accepted_count` at which all of its connections have been accepted.
    samples: VecDeque<(ClockReading, u64)>,
    sampled_at: ClockReading,
    opened_after: ClockReading,
}

impl AcceptQueue {
    pub fn new() -> Self {
        let now = ClockReading::now();
        Self { accepted_count: 0, samples: VecDeque::new(), sampled_at: now, opened_after: now }
    }

    /// Records the length of the queue of `listener`, if [`SAMPLE_INTERVAL`] has passed.
    pub fn sample_length(&mut self, listener: &TcpListener) {
        // The clock is read first, so that the length includes the connections of a pause between the two.
        let now = ClockReading::now();
        if now.duration_since(self.sampled_at) < SAMPLE_INTERVAL {
            return;
        }
        let length = if is_queue_empty(listener) { Some(0) } else { read_queue_length(listener) };
        let Some(end_count) = length.map(|length| self.accepted_count + length) else { return };
        // This bounds `samples` by the queue's capacity while nothing is accepted.
        while self.samples.pop_back_if(|(_, previous_end_count)| *previous_end_count >= end_count).is_some() {
        }
        self.samples.push_back((now, end_count));
        self.sampled_at = now;
    }

    /// Counts an accepted connection, and returns a time at which it was not yet in the queue.
    pub fn record_accept(&mut self) -> ClockReading {
        while let Some((sampled_at, _)) =
            self.samples.pop_front_if(|(_, end_count)| *end_count <= self.accepted_count)
        {
            self.opened_after = sampled_at;
        }
        self.accepted_count += 1;
        self.opened_after
    }
}

/// Asks the kernel, because the runtime's record of the listener's readiness can be from before a pause.
fn is_queue_empty(listener: &TcpListener) -> bool {
    poll(&mut [PollFd::new(listener, PollFlags::IN)], Some(&Timespec::default())) == Ok(0)
}

/// Returns the length of a queue that is not empty, if the kernel reports it.
fn read_queue_length(listener: &TcpListener) -> Option<u64> {
    read_tcp_info(listener.as_fd()).map(|info| info.unacknowledged_count.into()).filter(|length| *length > 0)
}
