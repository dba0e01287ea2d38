//! The mutations that this node has accepted and whose outcome it has not yet applied.
//!
//! The leader never replies. The outcome is in the call's record, so the node that accepted the call
//! answers when it applies that record, and forwards the call again until then.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use curlew_state::Outcome;
use curlew_types::limits::CALL_TIMEOUT_MS;
use curlew_types::{CallError, CallId, CallResult, Cursor, Epoch, SystemCode};

use crate::call::{ForwardedCall, create_key_reused_error};
use crate::message::{Outbox, ReplyAddress};

/// Past either limit the node refuses mutations. They also bound the leader's queue.
pub(crate) const MAX_PENDING_MUTATIONS: usize = 32_768;
pub(crate) const MAX_PENDING_MUTATION_BYTES: usize = 64 << 20;
/// The wait before a call is forwarded again to the same leader. It doubles each time.
const FIRST_RESEND_DELAY: Duration = Duration::from_millis(250);

type CallKey = (Option<Arc<str>>, CallId);

#[derive(Default)]
pub(super) struct PendingMutations {
    /// By arrival number, so that a session's calls are forwarded again in their order.
    by_arrival: BTreeMap<u64, Pending>,
    arrivals: HashMap<CallKey, u64>,
    last_arrival: u64,
    waiter_count: usize,
    argument_bytes: usize,
    /// The arrival numbers to forward at the next flush.
    unsent: Vec<u64>,
}

struct Pending {
    call: Arc<ForwardedCall>,
    waiters: Vec<Waiter>,
    resend_at: Duration,
    resend_delay: Duration,
}

struct Waiter {
    address: ReplyAddress,
    fingerprint: u128,
    deadline: Duration,
}

/// How to answer a pending mutation.
pub(super) struct Resolution {
    result: CallResult,
    /// The outcome's record and the fingerprint of the call that it answers, if it is stored.
    stored: Option<(Cursor, u128)>,
}

impl Resolution {
    pub fn from_outcome(epoch: Epoch, outcome: Outcome) -> Self {
        Self {
            result: outcome.result,
            stored: Some((Cursor::end_of(epoch, outcome.seq), outcome.fingerprint)),
        }
    }

    pub fn unknown(code: SystemCode, message: &str) -> Self {
        Self { result: Err(CallError::system(code, message)), stored: None }
    }

    pub fn send(&self, address: ReplyAddress, fingerprint: u128, outbox: &mut Outbox) {
        match self.stored {
            Some((_, stored)) if stored != fingerprint => outbox.refuse(address, create_key_reused_error()),
            stored => outbox.reply(address, self.result.clone(), stored.map(|(cursor, _)| cursor)),
        }
    }
}

impl PendingMutations {
    pub fn is_empty(&self) -> bool {
        self.by_arrival.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.waiter_count >= MAX_PENDING_MUTATIONS || self.argument_bytes >= MAX_PENDING_MUTATION_BYTES
    }

    pub fn insert(&mut self, now: Duration, address: ReplyAddress, call: ForwardedCall) {
        let deadline = now + Duration::from_millis(CALL_TIMEOUT_MS);
        let waiter = Waiter { address, fingerprint: call.fingerprint, deadline };
        let arrival = *self.arrivals.entry(get_call_key(&call)).or_insert(self.last_arrival + 1);
        self.last_arrival = self.last_arrival.max(arrival);
        self.waiter_count += 1;
        self.argument_bytes += call.arguments.payload.0.len();
        // The newest attempt replaces an older one, since it may await fewer earlier calls.
        let mut waiters = self.by_arrival.remove(&arrival).map_or_else(Vec::new, |older| {
            self.argument_bytes -= older.call.arguments.payload.0.len();
            older.waiters
        });
        waiters.push(waiter);
        let (resend_at, resend_delay) = (now + FIRST_RESEND_DELAY, FIRST_RESEND_DELAY);
        self.by_arrival.insert(arrival, Pending { call: Arc::new(call), waiters, resend_at, resend_delay });
        self.unsent.push(arrival);
    }

    /// Answers the call `key`, if it is pending.
    pub fn resolve(&mut self, key: &CallKey, resolve: impl FnOnce() -> Resolution, outbox: &mut Outbox) {
        if let Some(&arrival) = self.arrivals.get(key) {
            self.answer(arrival, &resolve(), outbox);
        }
    }

    /// Answers each pending call for which `resolve` has an answer.
    pub fn resolve_each(
        &mut self,
        mut resolve: impl FnMut(&ForwardedCall) -> Option<Resolution>,
        outbox: &mut Outbox,
    ) {
        let resolved: Vec<_> = (self.by_arrival.iter())
            .filter_map(|(&arrival, pending)| Some((arrival, resolve(&pending.call)?)))
            .collect();
        for (arrival, resolution) in resolved {
            self.answer(arrival, &resolution, outbox);
        }
    }

    /// Sends `timeout` to the waiters whose deadline has passed, and schedules the resends that are
    /// due, unless `resolve` has an answer for them.
    pub fn handle_timeouts(
        &mut self,
        now: Duration,
        timeout: &Resolution,
        mut resolve: impl FnMut(&ForwardedCall) -> Option<Resolution>,
        outbox: &mut Outbox,
    ) {
        let mut finished = Vec::new();
        for (&arrival, pending) in &mut self.by_arrival {
            for waiter in pending.waiters.extract_if(.., |waiter| waiter.deadline <= now) {
                timeout.send(waiter.address, waiter.fingerprint, outbox);
                self.waiter_count -= 1;
            }
            if pending.waiters.is_empty() {
                finished.push((arrival, None));
            } else if pending.resend_at <= now {
                pending.resend_delay *= 2;
                pending.resend_at = now + pending.resend_delay;
                match resolve(&pending.call) {
                    Some(resolution) => finished.push((arrival, Some(resolution))),
                    None => self.unsent.push(arrival),
                }
            }
        }
        for (arrival, resolution) in finished {
            self.answer(arrival, resolution.as_ref().unwrap_or(timeout), outbox);
        }
    }

    /// Schedules every call for the next flush, because the leader changed.
    pub fn resend_all(&mut self, now: Duration) {
        self.unsent.clear();
        for (&arrival, pending) in &mut self.by_arrival {
            pending.resend_delay = FIRST_RESEND_DELAY;
            pending.resend_at = now + FIRST_RESEND_DELAY;
            self.unsent.push(arrival);
        }
    }

    pub fn take_unsent(&mut self) -> Vec<Arc<ForwardedCall>> {
        let unsent = self.unsent.drain(..);
        unsent.filter_map(|arrival| Some(Arc::clone(&self.by_arrival.get(&arrival)?.call))).collect()
    }

    fn answer(&mut self, arrival: u64, resolution: &Resolution, outbox: &mut Outbox) {
        let pending = self.by_arrival.remove(&arrival).expect("the arrival number is pending");
        self.arrivals.remove(&get_call_key(&pending.call));
        self.waiter_count -= pending.waiters.len();
        self.argument_bytes -= pending.call.arguments.payload.0.len();
        for waiter in pending.waiters {
            resolution.send(waiter.address, waiter.fingerprint, outbox);
        }
    }
}

fn get_call_key(call: &ForwardedCall) -> CallKey {
    (call.auth.subject.clone(), call.call_id.clone())
}
