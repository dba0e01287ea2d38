//! The forwarded calls that wait for the executor.
//!
//! Dropping one is always safe: the node that accepted it forwards it again until it has an outcome.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use curlew_types::limits::CALL_TIMEOUT_MS;
use curlew_types::{CallId, SessionId};

use crate::ForwardedCall;
use crate::router::{MAX_PENDING_MUTATION_BYTES, MAX_PENDING_MUTATIONS};

/// Room for everything that the nodes of a typical cluster hold, and for their repeats.
const MAX_CALLS: usize = 8 * MAX_PENDING_MUTATIONS;
const MAX_BYTES: usize = 8 * MAX_PENDING_MUTATION_BYTES;
/// After this time nobody waits for the call any more.
const MAX_WAIT: Duration = Duration::from_millis(CALL_TIMEOUT_MS);

type SessionKey = (SessionId, Option<Arc<str>>);

#[derive(Default)]
pub(super) struct CallQueue {
    ready: VecDeque<QueuedCall>,
    /// Calls that arrived ahead of an earlier call of their session, by session and number.
    parked: BTreeMap<(SessionKey, u64), QueuedCall>,
    size_bytes: usize,
}

pub(super) struct QueuedCall {
    pub call: Arc<ForwardedCall>,
    pub deadline: Duration,
}

impl QueuedCall {
    pub fn new(now: Duration, call: Arc<ForwardedCall>) -> Self {
        Self { call, deadline: now + MAX_WAIT }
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
        if self.ready.len() + self.parked.len() < MAX_CALLS && self.size_bytes < MAX_BYTES {
            self.size_bytes += queued.size_bytes();
            self.ready.push_back(queued);
        }
    }

    pub fn peek(&self) -> Option<&ForwardedCall> {
        self.ready.front().map(|queued| &*queued.call)
    }

    pub fn pop(&mut self) -> Option<QueuedCall> {
        let queued = self.ready.pop_front()?;
        self.size_bytes -= queued.size_bytes();
        Some(queued)
    }

    /// Holds a call until `release_successor` is called for an earlier call of its session.
    pub fn park(&mut self, queued: QueuedCall) {
        let position = get_session_position(&queued.call).expect("only a session's call waits for another");
        self.size_bytes += queued.size_bytes();
        if let Some(replaced) = self.parked.insert(position, queued) {
            self.size_bytes -= replaced.size_bytes();
        }
    }

    /// Makes the parked call that follows `call` in its session the next to be popped.
    pub fn release_successor(&mut self, call: &ForwardedCall) {
        let Some(position) = (!self.parked.is_empty()).then(|| get_session_position(call)).flatten() else {
            return;
        };
        let end = (position.0.clone(), u64::MAX);
        if let Some((_, successor)) = self.parked.extract_if(position..=end, |_, _| true).next() {
            self.ready.push_front(successor);
        }
    }

    pub fn remove_expired(&mut self, now: Duration) {
        while self.ready.front().is_some_and(|queued| queued.deadline <= now) {
            self.pop();
        }
        for (_, expired) in self.parked.extract_if(.., |_, queued| queued.deadline <= now) {
            self.size_bytes -= expired.size_bytes();
        }
    }
}
