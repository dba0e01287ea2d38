//! The calls that await an answer: which node each goes to and when, what is resent after a switch, and
//! what each caller may be told.
//!
//! A query goes to the node that streams the shard's events, and a mutation to the leader. See [`Routes`].

mod batches;
mod call_log;
mod credits;
mod demand;
mod hedges;
mod sessions;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::{Call, CallMode, LinkRequest, RequestId, StageTimes};
use curlew_queue::Share;
use curlew_types::limits::CALL_TIMEOUT_MS;
use curlew_types::{CallError, CallId, CallResult, Cursor, ErrorOutcome, SystemCode};

use self::batches::LinkBatches;
use self::call_log::{CallLog, CallTrace, FinishedCall};
use self::credits::{CreditWindow, TARGET_DELAY};
use self::hedges::QueryHedges;
use self::sessions::{SessionOrder, get_session_keys};
use super::output::ConnectionId;
use super::output::{DisconnectReason, LinkId};
use super::requests::{REQUEST_OVERHEAD_BYTES, REQUEST_TIMEOUT};
use crate::crash_guard::AdmittedInput;

/// How long after its arrival a call may be sent. Nodes rely on it to deduplicate generated ids.
const RESEND_WINDOW: Duration = Duration::from_millis(CALL_TIMEOUT_MS);
/// The wait before a call goes again to the node that has just returned it.
const REDIRECT_DELAY: Duration = Duration::from_millis(10);
/// How long the shard remembers which names are mutations. A deploy can change that.
const MUTATION_NAME_LIFETIME: Duration = Duration::from_secs(10);

/// The links on which calls are sent now.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Routes {
    pub reader: Option<LinkId>,
    /// The link that gets a copy of a query which `reader` is slow to answer.
    pub hedge: Option<LinkId>,
    pub leader: Option<LinkId>,
}

/// The final answer to a call.
pub(super) struct Answer {
    pub id: RequestId,
    /// The WebSocket and its frame's id, or `None` for an HTTP call.
    pub frame: Option<(ConnectionId, u64)>,
    pub result: CallResult,
    pub cursor: Option<Cursor>,
    pub is_query: bool,
    /// The mean delay to suggest, if the shard itself has refused the call as excess.
    pub retry_after_ms: Option<u32>,
}

/// Where a call comes from.
pub(super) struct CallSource {
    /// See [`Answer::frame`].
    pub frame: Option<(ConnectionId, u64)>,
    /// See [`batches`].
    pub is_sequential: bool,
    pub http_options: Option<HttpCallOptions>,
    /// The frame or the HTTP request, which a crash in the call's answer blames.
    pub input: AdmittedInput,
}

/// The optional headers of an HTTP call.
#[derive(Debug, Default)]
pub struct HttpCallOptions {
    /// What a log line about the call shows of the caller's trace.
    pub traceparent: Option<Box<str>>,
    /// Whether the caller states that no other attempt with the call's idempotency key may run.
    pub is_only_attempt: bool,
}

struct PendingCall {
    call: Call,
    frame: Option<(ConnectionId, u64)>,
    created_at: Duration,
    attempt: Attempt,
    needs_leader: bool,
    /// See [`batches`].
    is_sequential: bool,
    /// Whether an earlier attempt may have committed, or may still commit.
    may_have_run: bool,
    /// Whether the caller may have sent its idempotency key in another HTTP request. That one can be in any gateway or
    /// socket buffer, and can run once the cause of a refusal has ended, so no node can rule it out.
    may_have_other_request: bool,
    trace: CallTrace,
    input: AdmittedInput,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Attempt {
    AwaitingRoute,
    AwaitingCredit,
    Sent {
        link: LinkId,
        sent_at: Duration,
        /// The calls of its procedure that were in flight with it, if that procedure has a window.
        in_flight_count: u32,
        /// False once the leader has parked it.
        holds_credit: bool,
    },
}

impl PendingCall {
    fn size_bytes(&self) -> usize {
        REQUEST_OVERHEAD_BYTES + self.call.arguments.payload.0.len()
    }

    fn get_share(&self) -> Share {
        self.call.get_share()
    }
}

#[derive(Default)]
pub(super) struct CallTable {
    /// Ids increase, so their order is that of arrival and of timeout. A box keeps the map from moving large values.
    pending: BTreeMap<RequestId, Box<PendingCall>>,
    size_bytes: usize,
    routes: Routes,
    /// Only the procedures for which a node has lately reported a queue have one.
    windows: BTreeMap<Share, CreditWindow>,
    sessions: SessionOrder,
    /// The procedures that HTTP callers have called as mutations, which saves their calls a redirect.
    mutation_names: BTreeSet<Arc<str>>,
    mutation_names_expire_at: Duration,
    /// When to send the calls that await a route, although the routes have not changed.
    resend_at: Option<Duration>,
    batches: LinkBatches,
    hedges: QueryHedges,
    answers: VecDeque<Answer>,
    shed_counts: BTreeMap<Share, u64>,
    log: CallLog,
    /// The time of the last call, reply or step, at which `log` takes a call to have ended.
    now: Duration,
}

impl CallTable {
    pub fn new(slow_call_time: Duration) -> Self {
        Self { log: CallLog::new(slow_call_time), ..Self::default() }
    }

    /// Returns the calls and their bytes.
    pub fn get_size(&self) -> (usize, usize) {
        (self.pending.len(), self.size_bytes)
    }

    pub fn contains(&self, id: RequestId) -> bool {
        self.pending.contains_key(&id)
    }

    /// Returns the input that brought call `id`, if it is pending.
    pub fn get_input(&self, id: RequestId) -> Option<AdmittedInput> {
        self.pending.get(&id).map(|pending| pending.input)
    }

    /// Sets the least time between two batches on `link`.
    pub fn set_link_interval(&mut self, link: LinkId, interval: Duration) {
        self.batches.set_interval(link, interval);
    }

    /// Removes the requests that are due on one link.
    pub fn take_batch(&mut self, now: Duration) -> Option<(LinkId, Vec<LinkRequest>)> {
        self.batches.take_batch(now)
    }

    /// Returns the calls that were refused as excess since the last call of this function.
    pub fn take_shed_counts(&mut self) -> BTreeMap<Share, u64> {
        std::mem::take(&mut self.shed_counts)
    }

    pub fn pop_answer(&mut self) -> Option<Answer> {
        self.answers.pop_front()
    }

    /// Takes a call, which gets exactly one [`Answer`]. It is refused at once if there is a `refusal`.
    pub fn submit_call(
        &mut self,
        now: Duration,
        id: RequestId,
        call: Call,
        CallSource { frame, is_sequential, http_options, input }: CallSource,
        refusal: Option<CallError>,
    ) {
        self.now = now;
        let needs_leader = match call.mode {
            CallMode::Query { .. } => false,
            CallMode::Session { .. } => true,
            CallMode::Any { .. } => self.mutation_names.contains(&call.name),
        };
        self.sessions.forget_refusal(frame, &call);
        let attempt = Attempt::AwaitingRoute;
        let HttpCallOptions { traceparent, is_only_attempt } = http_options.unwrap_or_default();
        let has_key = matches!(call.mode, CallMode::Any { call_id: CallId::Key(_), .. });
        let pending = PendingCall {
            call,
            frame,
            created_at: now,
            attempt,
            needs_leader,
            is_sequential,
            may_have_run: false,
            may_have_other_request: has_key && !is_only_attempt,
            trace: CallTrace { traceparent, ..CallTrace::default() },
            input,
        };
        self.size_bytes += pending.size_bytes();
        self.pending.insert(id, Box::new(pending));
        match refusal {
            Some(error) => self.answer_call(id, Err(error), None, None),
            None => self.route_call(now, id, false),
        }
    }

    /// Sends call `id`, unless it must wait for a route or, without `has_credit`, for a credit.
    fn route_call(&mut self, now: Duration, id: RequestId, has_credit: bool) {
        let pending = self.pending.get_mut(&id).expect("a routed call is pending");
        self.sessions.remove_queued(pending.frame, &pending.call, id);
        self.sessions.skip_refused_previous(pending.frame, &mut pending.call);
        pending.attempt = Attempt::AwaitingRoute;
        let route = if pending.needs_leader { self.routes.leader } else { self.routes.reader };
        let Some(link) = route.filter(|_| now < pending.created_at + RESEND_WINDOW) else { return };
        // A call that may have run must learn its outcome, so it is never excess.
        if !(self.windows.is_empty() || has_credit || pending.may_have_run)
            && let Some(window) =
                self.windows.get_mut(&pending.get_share()).filter(|window| !window.is_open())
        {
            window.push_call(now, id, pending.call.auth.get_caller().clone());
            pending.attempt = Attempt::AwaitingCredit;
            return self.sessions.insert_queued(pending.frame, &pending.call, id);
        }
        // A call lends its credit to the earlier calls of its session, which the leader would wait for.
        let mut chain = Vec::new();
        let mut previous_key = get_session_keys(pending.frame, &pending.call).and_then(|keys| keys.previous);
        while let Some(previous_id) = previous_key.and_then(|key| self.sessions.take_queued(key)) {
            let previous = &self.pending[&previous_id];
            previous_key = get_session_keys(previous.frame, &previous.call).and_then(|keys| keys.previous);
            chain.push(previous_id);
        }
        // The leader would hold it, and its credit, until the client sends the refused call again.
        let is_blocked = previous_key.is_some_and(|key| self.sessions.is_refused(key));
        for id in chain.into_iter().rev().chain([id]) {
            if is_blocked {
                let error =
                    CallError::system(SystemCode::Overloaded, "the session's previous mutation was refused");
                self.answer_call(id, Err(error), None, Some(TARGET_DELAY.as_millis() as u32));
            } else {
                self.send_call(now, id, link);
            }
        }
    }

    fn send_call(&mut self, now: Duration, id: RequestId, link: LinkId) {
        let pending = self.pending.get_mut(&id).expect("a sent call is pending");
        let window = find_window(&mut self.windows, pending);
        if window.as_ref().is_some_and(|window| window.has_standing_backlog(now)) {
            self.batches.record_backlog(now, link);
        }
        let in_flight_count = window.map_or(0, CreditWindow::take_credit);
        pending.attempt = Attempt::Sent { link, sent_at: now, in_flight_count, holds_credit: true };
        pending.trace.sent_at = Some(now);
        pending.trace.attempt_count = pending.trace.attempt_count.saturating_add(1);
        // An HTTP call may turn out to be a mutation.
        if matches!(pending.call.mode, CallMode::Query { .. }) {
            self.hedges.record_query(now, id);
        }
        self.batches.push_request(
            link,
            LinkRequest::Call { id, call: pending.call.clone() },
            pending.is_sequential,
        );
    }

    /// Sends a copy of each overdue query to another node. The first answer that has read a version counts.
    fn hedge_queries(&mut self, now: Duration) {
        while let Some(id) = self.hedges.pop_overdue(now) {
            // A procedure with a window is overloaded already.
            if let Some((pending, hedge_link)) = self.pending.get(&id).zip(self.routes.hedge)
                && matches!(pending.attempt, Attempt::Sent { link, .. } if link != hedge_link)
                && find_window(&mut self.windows, pending).is_none()
                && self.hedges.spend_budget()
            {
                let hedge = pending.call.clone();
                self.batches.push_request(hedge_link, LinkRequest::Call { id, call: hedge }, false);
                // Only the first attempt is tracked.
                self.batches.count_answer(hedge_link);
            }
        }
    }

    /// Ends the attempt of call `id`, if it has one at a node. `may_have_run` speaks of that attempt.
    fn end_attempt(&mut self, id: RequestId, may_have_run: bool) {
        let pending = self.pending.get_mut(&id).expect("a call with an attempt is pending");
        self.sessions.remove_queued(pending.frame, &pending.call, id);
        if let Attempt::Sent { link, holds_credit, .. } =
            std::mem::replace(&mut pending.attempt, Attempt::AwaitingRoute)
        {
            self.batches.count_answer(link);
            pending.may_have_run |= may_have_run && !matches!(pending.call.mode, CallMode::Query { .. });
            if holds_credit && let Some(window) = find_window(&mut self.windows, pending) {
                window.return_credit();
            }
        }
    }

    /// Follows a change of the links. A route that is `None` only holds new calls: the calls at its node
    /// are resent when another link takes the route, or when theirs closes.
    pub fn set_routes(&mut self, now: Duration, routes: Routes) {
        let previous = std::mem::replace(&mut self.routes, routes);
        if (previous.reader, previous.leader) != (routes.reader, routes.leader) {
            self.recall_calls(|pending, link| {
                if pending.needs_leader { routes.leader } else { routes.reader }
                    .is_some_and(|route| route != link)
            });
            self.resend_calls(now);
        }
    }

    pub fn handle_link_closed(&mut self, now: Duration, closed_link: LinkId) {
        self.batches.remove_link(closed_link);
        if self.recall_calls(|_, link| link == closed_link) {
            self.resend_at = Some(now);
        }
    }

    /// Returns whether any call was at a link that `is_lost` to it.
    fn recall_calls(&mut self, is_lost: impl Fn(&PendingCall, LinkId) -> bool) -> bool {
        let ids = self.list_ids(
            |pending| matches!(pending.attempt, Attempt::Sent { link, .. } if is_lost(pending, link)),
        );
        ids.iter().for_each(|&id| self.end_attempt(id, true));
        !ids.is_empty()
    }

    /// Sends the calls that await a route, oldest first, which keeps each session's order.
    fn resend_calls(&mut self, now: Duration) {
        self.resend_at = None;
        for id in self.list_ids(|pending| pending.attempt == Attempt::AwaitingRoute) {
            self.route_call(now, id, false);
        }
    }

    fn list_ids(&self, matches: impl Fn(&PendingCall) -> bool) -> Vec<RequestId> {
        self.pending.iter().filter(|(_, pending)| matches(pending)).map(|(&id, _)| id).collect()
    }

    fn is_sent_on(&self, id: RequestId, expected_link: LinkId) -> bool {
        let attempt = self.pending.get(&id).map(|pending| pending.attempt);
        matches!(attempt, Some(Attempt::Sent { link, .. }) if link == expected_link)
    }

    /// Handles a node's statement that only the leader can answer call `id`.
    pub fn handle_redirect(&mut self, now: Duration, link: LinkId, id: RequestId, may_have_run: bool) {
        if !self.is_sent_on(id, link) {
            return;
        }
        self.end_attempt(id, may_have_run);
        self.pending.get_mut(&id).expect("a sent call is pending").needs_leader = true;
        if self.routes.leader == Some(link) {
            self.resend_at.get_or_insert(now + REDIRECT_DELAY);
        } else {
            self.route_call(now, id, false);
        }
    }

    /// Handles a node's statement that call `id` has run, but `link` had no capacity for its reply. A query fails
    /// with `error`. Any other call may have committed, so it is sent again for its stored outcome.
    pub fn handle_discarded_reply(&mut self, now: Duration, link: LinkId, id: RequestId, error: CallError) {
        if !self.is_sent_on(id, link) {
            return;
        }
        if matches!(self.pending[&id].call.mode, CallMode::Query { .. }) {
            return self.answer_call(id, Err(error), None, None);
        }
        self.end_attempt(id, true);
        self.resend_at.get_or_insert(now + REDIRECT_DELAY);
    }

    /// Frees the credit of call `id`, which may wait at the leader for seconds without causing any load.
    pub fn handle_parked(&mut self, parking_link: LinkId, id: RequestId) {
        if let Some(pending) = self.pending.get_mut(&id)
            && let Attempt::Sent { link, holds_credit, .. } = &mut pending.attempt
            && *link == parking_link
            && std::mem::take(holds_credit)
            && let Some(window) = find_window(&mut self.windows, pending)
        {
            window.return_unused_credit();
        }
    }

    /// Handles the answer of a node, and returns the call's age if that has ended it.
    pub fn handle_reply(
        &mut self,
        now: Duration,
        (link, id): (LinkId, RequestId),
        (result, cursor): (CallResult, Option<Cursor>),
        queue_delay: Duration,
        stage_times: Option<StageTimes>,
    ) -> Option<Duration> {
        let pending = self.pending.get_mut(&id)?;
        (self.now, pending.trace.stage_times) = (now, stage_times);
        let (is_query, attempt) = (matches!(pending.call.mode, CallMode::Query { .. }), pending.attempt);
        let age = now.saturating_sub(pending.created_at);
        if matches!(pending.call.mode, CallMode::Any { .. }) && pending.needs_leader && cursor.is_some() {
            self.mutation_names.insert(Arc::clone(&pending.call.name));
        }
        if self.is_sent_on(id, link) {
            if is_query && let Attempt::Sent { sent_at, .. } = attempt {
                self.hedges.record_answer(id, now.saturating_sub(sent_at));
            }
            self.resize_window(now, id, queue_delay);
            self.end_attempt(id, false);
        } else if cursor.is_none() {
            // It refuses a hedge or an attempt that was recalled, and says nothing of the present one.
            return None;
        }
        let has_stopped_serving = self.routes.reader != Some(link)
            && cursor.is_none()
            && result.as_ref().is_err_and(|error| error.system_code() == Some(SystemCode::Unavailable));
        if has_stopped_serving && !self.pending[&id].needs_leader {
            self.route_call(now, id, false);
            return None;
        }
        self.answer_call(id, result, cursor, None);
        Some(age)
    }

    fn resize_window(&mut self, now: Duration, id: RequestId, queue_delay: Duration) {
        if queue_delay > TARGET_DELAY && find_window(&mut self.windows, &self.pending[&id]).is_none() {
            let (share, mut sent_count) = (self.pending[&id].get_share(), 0);
            for pending in self.pending.values_mut().filter(|pending| pending.get_share() == share) {
                if let Attempt::Sent { in_flight_count, holds_credit: true, .. } = &mut pending.attempt {
                    sent_count += 1;
                    *in_flight_count = sent_count;
                }
            }
            self.windows.insert(share, CreditWindow::new(now, sent_count));
        }
        let pending = &self.pending[&id];
        if let Attempt::Sent { sent_at, in_flight_count, holds_credit: true, .. } = pending.attempt
            && let Some(window) = find_window(&mut self.windows, pending)
        {
            window.resize(now, in_flight_count, now.saturating_sub(sent_at), queue_delay);
        }
    }

    /// Refuses the calls that no node has.
    pub fn fail_held_calls(&mut self, reason: DisconnectReason) {
        self.fail_matching_held_calls(reason, |_| true);
    }

    pub fn fail_matching_held_calls(&mut self, reason: DisconnectReason, matches: impl Fn(&Call) -> bool) {
        for id in self.list_ids(|pending| pending.attempt == Attempt::AwaitingRoute && matches(&pending.call))
        {
            self.answer_call(id, Err(reason.to_error()), None, None);
        }
    }

    pub fn fail_all_calls(&mut self, reason: DisconnectReason) {
        while let Some(&id) = self.pending.keys().next() {
            self.answer_call(id, Err(reason.to_error()), None, None);
        }
    }

    /// Sends the calls for which credits have returned, and refuses those that have waited too long.
    pub fn advance(&mut self, now: Duration) {
        self.now = now;
        if self.resend_at.is_some_and(|resend_at| now >= resend_at) {
            self.resend_calls(now);
        }
        self.hedge_queries(now);
        for share in self.windows.keys().cloned().collect::<Vec<_>>() {
            self.advance_window(now, &share);
        }
        while let Some((&id, pending)) = self.pending.first_key_value()
            && now >= pending.created_at + REQUEST_TIMEOUT
        {
            self.answer_call(id, Err(DisconnectReason::Unreachable.to_error()), None, None);
        }
        if now >= self.mutation_names_expire_at {
            self.mutation_names_expire_at = now + MUTATION_NAME_LIFETIME;
            self.mutation_names.clear();
        }
        self.sessions.expire_refusals(now);
    }

    fn advance_window(&mut self, now: Duration, share: &Share) {
        // A window's queue keeps the ids of the calls that were since lent a credit or answered.
        let is_waiting = |pending: &BTreeMap<RequestId, Box<PendingCall>>, id| {
            pending.get(&id).is_some_and(|call| call.attempt == Attempt::AwaitingCredit)
        };
        while let Some(id) = self.windows.get_mut(share).and_then(CreditWindow::pop_call) {
            if is_waiting(&self.pending, id) {
                self.route_call(now, id, true);
            }
        }
        let window = self.windows.get_mut(share).expect("only this function removes a window");
        let excess = window.take_excess(now, |id| is_waiting(&self.pending, id));
        let retry_after_ms = window.get_retry_after_ms();
        if window.is_idle(now) {
            self.windows.remove(share);
        }
        for id in excess {
            if is_waiting(&self.pending, id) {
                *self.shed_counts.entry(share.clone()).or_default() += 1;
                let message = "the cluster gets more calls of this procedure than it can run";
                self.answer_call(
                    id,
                    Err(CallError::system(SystemCode::Overloaded, message)),
                    None,
                    Some(retry_after_ms),
                );
            }
        }
    }

    /// Returns when [`Self::advance`] next has work without an input, apart from timeouts of many seconds.
    pub fn get_next_time(&self, now: Duration) -> Option<Duration> {
        let shed_times = self.windows.values().filter_map(CreditWindow::get_shed_time);
        shed_times
            .chain(self.resend_at)
            .chain(self.hedges.get_next_time())
            .chain(self.batches.get_next_time(now))
            .min()
    }

    fn answer_call(
        &mut self,
        id: RequestId,
        result: CallResult,
        mut cursor: Option<Cursor>,
        retry_after_ms: Option<u32>,
    ) {
        self.end_attempt(id, true);
        let pending = self.pending.remove(&id).expect("an answered call is pending");
        self.size_bytes -= pending.size_bytes();
        let mut result = result.map_err(|error| {
            if cursor.is_some() {
                return error;
            }
            if !pending.may_have_run && error.system_code() == Some(SystemCode::Overloaded) {
                self.sessions.record_refusal(pending.frame, &pending.call);
            }
            // A refusal without a cursor describes one attempt, and says nothing of an earlier one.
            let hides_earlier_attempt = pending.may_have_run && error.refuses_only_attempt();
            if !hides_earlier_attempt {
                self.sessions.record_final_refusal(pending.frame, &pending.call, &error);
                return error;
            }
            let message = format!(
                "the call was forwarded and may commit, but its outcome did not arrive ({})",
                error.code
            );
            CallError::system(SystemCode::OutcomeUnknown, message)
        });
        // A key that another call has used refuses every request of this one.
        if let Err(error) = &mut result
            && error.outcome == ErrorOutcome::NotExecuted
            && pending.may_have_other_request
            && error.system_code() != Some(SystemCode::IdempotencyKeyReused)
        {
            (error.outcome, cursor) = (ErrorOutcome::Unknown, None);
        }
        let PendingCall { ref call, frame, created_at, ref trace, .. } = *pending;
        let (frame_id, error) = (frame.map(|(_, frame_id)| frame_id), result.as_ref().err());
        self.log.record_call(self.now, &FinishedCall { call, frame_id, created_at, trace, error, cursor });
        let is_query = matches!(pending.call.mode, CallMode::Query { .. });
        self.answers.push_back(Answer { id, frame: pending.frame, result, cursor, is_query, retry_after_ms });
    }
}

fn find_window<'a>(
    windows: &'a mut BTreeMap<Share, CreditWindow>,
    pending: &PendingCall,
) -> Option<&'a mut CreditWindow> {
    if windows.is_empty() { None } else { windows.get_mut(&pending.get_share()) }
}
