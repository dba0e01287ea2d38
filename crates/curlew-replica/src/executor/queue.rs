//! The forwarded calls that wait for the executor.
//!
//! Dropping one is always safe: the node that accepted it forwards it again until it has an outcome.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::limits::{CALL_TIMEOUT_MS, MAX_PENDING_BYTES, MAX_PENDING_MUTATIONS};
use curlew_types::{CallId, SessionId};

use crate::ForwardedCall;
use crate::fair_queue::{Caller, FAIRNESS_DELAY, FairQueue, QueueItem};

/// Room for everything that the nodes of a typical cluster hold, and for their repeats.
const MAX_CALLS: usize = 8 * MAX_PENDING_MUTATIONS;
const MAX_BYTES: usize = 8 * MAX_PENDING_BYTES;
/// After this time nobody waits for the call any more.
const MAX_WAIT: Duration = Duration::from_millis(CALL_TIMEOUT_MS);

type SessionKey = (SessionId, Option<Arc<str>>);

#[derive(Default)]
pub(super) struct CallQueue {
    ready: FairQueue<QueuedCall>,
    /// Calls that arrived ahead of an earlier call of their session, by session and number.
    parked: BTreeMap<(SessionKey, u64), QueuedCall>,
    parked_bytes: usize,
}

#[derive(Clone)]
pub(super) struct QueuedCall {
    pub call: Arc<ForwardedCall>,
    pub deadline: Duration,
}

impl QueuedCall {
    pub fn new(now: Duration, call: Arc<ForwardedCall>) -> Self {
        Self { call, deadline: now + MAX_WAIT }
    }

    /// Returns the time since the call reached the executor.
    pub fn get_age(&self, now: Duration) -> Duration {
        (now + MAX_WAIT).saturating_sub(self.deadline)
    }
}

impl QueueItem for QueuedCall {
    fn get_caller(&self) -> &Caller {
        self.call.auth.get_caller()
    }

    fn size_bytes(&self) -> usize {
        self.call.size_bytes()
    }
}

fn get_session_position(call: &ForwardedCall) -> Option<(SessionKey, u64)> {
    let CallId::Session { session, number } = call.call_id else { return None };
    Some(((session, call.auth.subject.clone()), number))
}

impl CallQueue {
    pub fn push(&mut self, queued: QueuedCall) {
        let (max_count, max_bytes) =
            (MAX_CALLS.saturating_sub(self.parked.len()), MAX_BYTES.saturating_sub(self.parked_bytes));
        if self.ready.has_capacity_for(queued.get_caller(), max_count, max_bytes) {
            self.ready.push_back(queued);
        }
    }

    /// Returns the calls and their bytes.
    pub fn get_size(&self) -> (usize, usize) {
        let (ready_count, ready_bytes) = self.ready.get_size();
        (ready_count + self.parked.len(), ready_bytes + self.parked_bytes)
    }

    pub fn peek(&self) -> Option<&ForwardedCall> {
        self.ready.peek().map(|queued| &*queued.call)
    }

    pub fn pop(&mut self) -> Option<QueuedCall> {
        self.ready.pop(|_| true)
    }

    /// Makes a call that was taken out the next of its caller to be popped.
    pub fn push_front(&mut self, queued: QueuedCall) {
        self.ready.push_front(queued);
    }

    /// Charges `run_time` to the caller of `queued`.
    pub fn charge_caller(&mut self, now: Duration, queued: &QueuedCall, run_time: Duration) {
        if self.ready.peek().is_some_and(|next| now + MAX_WAIT >= next.deadline + FAIRNESS_DELAY) {
            self.ready.enable_fairness();
        }
        self.ready.charge(queued.get_caller(), run_time);
    }

    /// Holds a call until `take_successor` is called for an earlier call of its session.
    pub fn park(&mut self, queued: QueuedCall) {
        let position = get_session_position(&queued.call).expect("only a session's call waits for another");
        self.parked_bytes += queued.size_bytes();
        if let Some(replaced) = self.parked.insert(position, queued) {
            self.parked_bytes -= replaced.size_bytes();
        }
    }

    /// Removes the parked call that follows `call` in its session.
    pub fn take_successor(&mut self, call: &ForwardedCall) -> Option<QueuedCall> {
        let position = (!self.parked.is_empty()).then(|| get_session_position(call)).flatten()?;
        let end = (position.0.clone(), u64::MAX);
        let (_, successor) = self.parked.extract_if(position..=end, |_, _| true).next()?;
        self.parked_bytes -= successor.size_bytes();
        Some(successor)
    }

    pub fn remove_expired(&mut self, now: Duration) {
        while self.ready.peek().is_some_and(|queued| queued.deadline <= now) {
            self.ready.pop(|_| true);
        }
        for (_, expired) in self.parked.extract_if(.., |_, queued| queued.deadline <= now) {
            self.parked_bytes -= expired.size_bytes();
        }
    }
}
