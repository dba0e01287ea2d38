//! The mutations that this node has accepted and whose outcome it has not yet applied.
//!
//! The leader never replies. The outcome is in the call's record, so the node that accepted the call
//! answers when it applies that record, and forwards the call again until then.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::admin::DEPLOY_PROCEDURE;
use curlew_state::Outcome;
use curlew_types::limits::CALL_TIMEOUT_MS;
use curlew_types::{CallError, CallId, CallResult, Cursor, Epoch, SystemCode};

use super::admission::AdmissionControl;
use crate::AdmissionConfig;
use crate::call::{ForwardedCall, create_key_reused_error};
use crate::message::{Outbox, ReplyAddress};

/// The wait before a call is forwarded again to the same leader. It doubles each time.
const FIRST_RESEND_DELAY: Duration = Duration::from_millis(250);
const CALL_TIMEOUT: Duration = Duration::from_millis(CALL_TIMEOUT_MS);

type CallKey = (Option<Arc<str>>, CallId);

pub(super) struct PendingMutations {
    /// By arrival number, so that a session's calls are forwarded again in their order.
    by_arrival: BTreeMap<u64, Pending>,
    arrivals: HashMap<CallKey, u64>,
    last_arrival: u64,
    admission: AdmissionControl,
    /// The previous calls of the blocked ones. Admitting one drains the queue, so no delay refuses it.
    awaited: HashSet<CallKey>,
    /// The arrival numbers to forward at the next flush.
    unsent: Vec<u64>,
}

struct Pending {
    call: Arc<ForwardedCall>,
    waiters: Vec<Waiter>,
    resend_at: Duration,
    resend_delay: Duration,
    was_blocked: bool,
}

struct Waiter {
    address: ReplyAddress,
    fingerprint: u128,
    size_bytes: usize,
    accepted_at: Duration,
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
    pub fn new(config: AdmissionConfig) -> Self {
        let (by_arrival, arrivals, last_arrival, awaited, unsent) = Default::default();
        Self { by_arrival, arrivals, last_arrival, admission: AdmissionControl::new(config), awaited, unsent }
    }

    pub fn get_size(&self) -> (usize, usize) {
        self.admission.get_size()
    }

    pub fn is_empty(&self) -> bool {
        self.by_arrival.is_empty()
    }

    /// Returns whether `call` cannot run before its client sends an earlier call of its session again.
    /// `lacks_previous_outcome` looks its previous call up in the state.
    pub fn is_blocked(&self, call: &ForwardedCall, lacks_previous_outcome: impl FnOnce() -> bool) -> bool {
        get_previous_key(call).is_some_and(|key| {
            let previous = self.arrivals.get(&key).map(|arrival| &self.by_arrival[arrival]);
            previous.map_or_else(lacks_previous_outcome, |previous| previous.was_blocked)
        })
    }

    /// Returns why `call` is refused, if it is.
    pub fn check_admission(
        &mut self,
        now: Duration,
        call: &ForwardedCall,
        is_blocked: bool,
    ) -> Result<(), &'static str> {
        // Blocked calls must never take the capacity that the calls which they wait for need.
        if is_blocked && (self.admission.is_half_full() || self.admission.is_shedding(now)) {
            return Err("the node is overloaded, and has not accepted the session's previous mutation");
        }
        let is_awaited = |key| self.awaited.contains(&key) && !self.arrivals.contains_key(&key);
        let is_deploy = &*call.name == DEPLOY_PROCEDURE && call.auth.is_admin();
        if is_deploy || (!self.awaited.is_empty() && is_awaited(get_call_key(call))) {
            self.admission.check_share(call.auth.get_caller())
        } else {
            self.admission.check_caller(now, call.auth.get_caller())
        }
    }

    pub fn insert(&mut self, now: Duration, address: ReplyAddress, call: ForwardedCall, is_blocked: bool) {
        let size_bytes = call.size_bytes();
        let waiter = Waiter { address, fingerprint: call.fingerprint, size_bytes, accepted_at: now };
        let arrival = *self.arrivals.entry(get_call_key(&call)).or_insert(self.last_arrival + 1);
        self.last_arrival = self.last_arrival.max(arrival);
        self.admission.add_call(now, call.auth.get_caller(), size_bytes);
        // The newest attempt replaces an older one, since it may await fewer earlier calls.
        let mut waiters = self.by_arrival.remove(&arrival).map_or_else(Vec::new, |older| {
            self.forget_previous(&older.call);
            older.waiters
        });
        waiters.push(waiter);
        self.awaited.extend(is_blocked.then(|| get_previous_key(&call)).flatten());
        let (resend_at, resend_delay) = (now + FIRST_RESEND_DELAY, FIRST_RESEND_DELAY);
        self.by_arrival.insert(
            arrival,
            Pending { call: Arc::new(call), waiters, resend_at, resend_delay, was_blocked: is_blocked },
        );
        self.unsent.push(arrival);
    }

    /// Answers the call `key`, if it is pending.
    pub fn resolve(
        &mut self,
        now: Duration,
        key: &CallKey,
        resolve: impl FnOnce() -> Resolution,
        outbox: &mut Outbox,
    ) {
        if let Some(&arrival) = self.arrivals.get(key) {
            self.answer(now, arrival, &resolve(), outbox);
        }
    }

    /// Answers each pending call for which `resolve` has an answer.
    pub fn resolve_each(
        &mut self,
        now: Duration,
        mut resolve: impl FnMut(&ForwardedCall) -> Option<Resolution>,
        outbox: &mut Outbox,
    ) {
        let resolved: Vec<_> = (self.by_arrival.iter())
            .filter_map(|(&arrival, pending)| Some((arrival, resolve(&pending.call)?)))
            .collect();
        for (arrival, resolution) in resolved {
            self.answer(now, arrival, &resolution, outbox);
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
            for waiter in pending.waiters.extract_if(.., |waiter| waiter.accepted_at + CALL_TIMEOUT <= now) {
                timeout.send(waiter.address, waiter.fingerprint, outbox);
                self.admission.remove_call(
                    now,
                    pending.call.auth.get_caller(),
                    waiter.size_bytes,
                    waiter.accepted_at,
                );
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
            self.answer(now, arrival, resolution.as_ref().unwrap_or(timeout), outbox);
        }
    }

    /// Schedules every call for the next flush, because the leader changed.
    pub fn resend_all(&mut self, now: Duration) {
        self.admission.restart_measurement(now);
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

    fn forget_previous(&mut self, call: &ForwardedCall) {
        if !self.awaited.is_empty()
            && let Some(key) = get_previous_key(call)
        {
            self.awaited.remove(&key);
        }
    }

    fn answer(&mut self, now: Duration, arrival: u64, resolution: &Resolution, outbox: &mut Outbox) {
        let pending = self.by_arrival.remove(&arrival).expect("the arrival number is pending");
        self.arrivals.remove(&get_call_key(&pending.call));
        self.forget_previous(&pending.call);
        for waiter in pending.waiters {
            self.admission.remove_call(
                now,
                pending.call.auth.get_caller(),
                waiter.size_bytes,
                waiter.accepted_at,
            );
            resolution.send(waiter.address, waiter.fingerprint, outbox);
        }
    }
}

fn get_call_key(call: &ForwardedCall) -> CallKey {
    (call.auth.subject.clone(), call.call_id.clone())
}

fn get_previous_key(call: &ForwardedCall) -> Option<CallKey> {
    let CallId::Session { session, .. } = call.call_id else { return None };
    let number = call.order.map(|order| order.previous).filter(|&previous| previous > 0)?;
    Some((call.auth.subject.clone(), CallId::Session { session, number }))
}
