//! The pending queries, mutations and joins, and the order in which they are sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::frame::{ClientFrame, JoinQuery};
use curlew_types::limits::{MAX_REQUEST_BYTES, MAX_REQUESTS_PER_CONNECTION};
use curlew_types::{
    ACKNOWLEDGE_PROCEDURE, CallError, CallResult, Cursor, Epoch, Payload, RoomAddress, SessionId, SystemCode,
};

use super::acknowledgement::Acknowledgement;
use super::backoffs::Backoffs;
use super::{CoreConfig, RequestId, RequestOptions};
use crate::failure::BackoffCause;
use crate::save_queue::SaveQueue;
use crate::saved_state::{FirstSend, SavedMutation, SavedOutcome, SavedState};

/// An upper bound on a MessagePack frame's bytes apart from its names, rooms and arguments.
const FRAME_OVERHEAD_BYTES: usize = 256;
/// An upper bound on a MessagePack string's header.
const STRING_OVERHEAD_BYTES: usize = 5;
/// One of the connection's requests is reserved for the resume.
const WINDOW_SIZE: usize = MAX_REQUESTS_PER_CONNECTION - 1;
/// The most held mutations that a new one releases. A longer queue is a backlog, which each new call would resend.
const MAX_RELEASED_MUTATIONS: usize = 4;

pub(crate) enum Body {
    Query { name: Arc<str>, args: Payload },
    Mutation { name: Arc<str>, args: Payload, first_send: Option<FirstSend> },
    Join { rooms: Vec<RoomAddress>, query: Option<JoinQuery> },
}

impl Body {
    /// Returns the name of its backoff. The joins without a query share one.
    fn get_procedure(&self) -> &str {
        match self {
            Self::Query { name, .. } | Self::Mutation { name, .. } => name,
            Self::Join { query, .. } => query.as_ref().map_or("", |query| &query.name),
        }
    }

    /// Returns the size of the request's frame, unless a node would refuse it.
    pub(crate) fn check_frame_bytes(&self) -> Result<usize, CallError> {
        let frame_bytes = self.estimate_frame_bytes();
        if frame_bytes > MAX_REQUEST_BYTES {
            let message =
                format!("the request has {frame_bytes} bytes, and the limit is {MAX_REQUEST_BYTES}");
            return Err(CallError::system(SystemCode::RequestTooLarge, message));
        }
        Ok(frame_bytes)
    }

    fn estimate_frame_bytes(&self) -> usize {
        FRAME_OVERHEAD_BYTES
            + match self {
                Self::Query { name, args } | Self::Mutation { name, args, .. } => name.len() + args.0.len(),
                Self::Join { rooms, query } => {
                    rooms.iter().map(|room| room.len() + STRING_OVERHEAD_BYTES).sum::<usize>()
                        + query.as_ref().map_or(0, |query| query.name.len() + query.args.0.len())
                }
            }
    }
}

pub(crate) struct Request {
    pub(crate) body: Body,
    /// Its deadline less the `transfer_time` of [`Requests`].
    base_deadline: Duration,
    timeout: Duration,
    pub(crate) can_retry: bool,
    /// Whether it fails when the retry budget is spent, unless it may have run.
    needs_budget: bool,
    /// The attempts that the current connection has yet to answer.
    pub(crate) unanswered_attempt_count: u32,
    /// The attempts, on any connection, that were not refused as `not_executed`.
    pub(crate) unrefused_attempt_count: u32,
    /// The transient errors on the current connection.
    pub(crate) failure_count: u32,
    pub(crate) last_error: Option<Box<CallError>>,
}

impl Request {
    pub(crate) fn may_have_run(&self) -> bool {
        matches!(self.body, Body::Mutation { .. }) && self.unrefused_attempt_count > 0
    }

    /// Returns whether the next mutation names this one as its `previous`.
    pub(crate) fn is_awaited_by_successor(&self) -> bool {
        matches!(self.body, Body::Mutation { .. }) && self.can_retry
    }

    fn is_sent_mutation(&self) -> bool {
        matches!(self.body, Body::Mutation { first_send: Some(_), .. })
    }

    pub(crate) fn take_timeout_error(&mut self) -> CallError {
        self.last_error.take().map(|error| *error).unwrap_or_else(|| {
            let message = format!("no node answered within the call's timeout ({:?})", self.timeout);
            CallError::system(SystemCode::Unavailable, message)
        })
    }

    fn get_session(&self, context: &SendContext) -> SessionId {
        match self.body {
            Body::Mutation { first_send: Some(first_send), .. } => first_send.session,
            _ => context.session,
        }
    }
}

/// What a frame takes from the connection and the session at the moment of its send.
pub(crate) struct SendContext {
    pub(crate) session: SessionId,
    pub(crate) epoch: Epoch,
    pub(crate) cluster_time_ms: u64,
    pub(crate) after: Option<Cursor>,
    /// Joins wait while this is set, because a resume needs a connection that is in no room.
    pub(crate) is_resuming: bool,
}

impl SendContext {
    fn create_first_send(&self) -> FirstSend {
        FirstSend { session: self.session, epoch: self.epoch, time_ms: self.cluster_time_ms }
    }
}

#[derive(Default)]
pub(crate) struct Requests {
    last_id: RequestId,
    pending: BTreeMap<RequestId, Box<Request>>,
    /// The `base_deadline` and id of each pending request that can time out.
    deadlines: BTreeSet<(Duration, RequestId)>,
    pending_bytes: usize,
    mutation_ids: BTreeSet<RequestId>,
    /// Those of them that can be retried. Only these are named as `previous`.
    ordered_ids: BTreeSet<RequestId>,
    ready_queries: BTreeSet<RequestId>,
    /// They run only in order, so the backoff of the first holds all of them.
    ready_mutations: BTreeSet<RequestId>,
    ready_joins: BTreeSet<RequestId>,
    backoffs: Backoffs,
    /// The frames that the current connection has yet to answer, those of ended requests included.
    unanswered_count: usize,
    acknowledgement: Acknowledgement,
    /// The total time for which large messages were moving. It does not count towards any timeout.
    transfer_time: Duration,
    /// With a store, the mutations of `ordered_ids` are saved.
    save_queue: Option<Box<SaveQueue>>,
    /// The saved mutations that have no `first_send`.
    unprepared_ids: BTreeSet<RequestId>,
    /// While saves are deferred, the pending mutations that are kept out of the store.
    deferred_ids: Option<BTreeSet<RequestId>>,
    are_restored_timeouts_stopped: bool,
    /// The `unproven_issuer` of new mutations.
    unproven_issuer: Option<Arc<str>>,
    /// That of each restored mutation that has one, until the first `welcome`.
    pub(crate) restored_issuers: Vec<(RequestId, Arc<str>)>,
    /// How many mutations have failed while they were kept out of the store.
    pub(crate) deferred_failure_count: u64,
}

impl Requests {
    pub(crate) fn allocate_id(&mut self) -> RequestId {
        self.last_id += 1;
        self.last_id
    }

    pub(crate) fn insert_request(
        &mut self,
        now: Duration,
        body: Body,
        options: RequestOptions,
        config: &CoreConfig,
    ) -> Result<RequestId, CallError> {
        let frame_bytes = body.check_frame_bytes()?;
        if self.pending.len() >= config.max_pending_requests
            || self.pending_bytes + frame_bytes > config.max_pending_bytes
        {
            let message = format!(
                "the client's queue is full (max_pending_requests is {}, max_pending_bytes is {})",
                config.max_pending_requests, config.max_pending_bytes
            );
            return Err(CallError::system(SystemCode::Overloaded, message));
        }
        let request = self.create_request(now, body, config.call_timeout, options);
        self.check_backoff(now, &request)?;
        let (id, is_ordered) = (self.allocate_id(), request.is_awaited_by_successor());
        if is_ordered {
            self.release_held_mutations(request.body.get_procedure());
        }
        self.add_request(id, request);
        if is_ordered {
            self.save_mutation(id, None);
        }
        Ok(id)
    }

    fn create_request(
        &self,
        now: Duration,
        body: Body,
        timeout: Duration,
        options: RequestOptions,
    ) -> Request {
        Request {
            needs_budget: !matches!(body, Body::Join { .. }) && timeout < Duration::MAX,
            body,
            base_deadline: now.saturating_add(timeout).saturating_sub(self.transfer_time),
            timeout,
            can_retry: options.retry,
            unanswered_attempt_count: 0,
            unrefused_attempt_count: 0,
            failure_count: 0,
            last_error: None,
        }
    }

    fn add_request(&mut self, id: RequestId, request: Request) {
        if let Body::Mutation { .. } = request.body {
            self.mutation_ids.insert(id);
        }
        if request.is_awaited_by_successor() {
            self.ordered_ids.insert(id);
        }
        self.pending_bytes += request.body.estimate_frame_bytes();
        self.deadlines.insert((request.base_deadline, id));
        self.pending.insert(id, Box::new(request));
        self.mark_ready(id);
    }

    /// Starts saving. The store may be an old copy, so each of its mutations may have run.
    pub(crate) fn restore_mutations(&mut self, now: Duration, state: SavedState, config: &CoreConfig) {
        assert_eq!(self.last_id, 0, "a state must be restored before the first request");
        self.save_queue = Some(Box::new(SaveQueue::new(&state, config)));
        self.last_id = state.outcomes.last_key_value().map_or(0, |(&id, _)| id);
        for (id, SavedMutation { name, args, timeout, first_send, unproven_issuer }) in state.mutations {
            self.restored_issuers.extend(unproven_issuer.map(|issuer| (id, issuer)));
            let body = Body::Mutation { name, args, first_send };
            let request = self.create_request(now, body, timeout, RequestOptions::default());
            self.add_request(id, Request { unrefused_attempt_count: 1, ..request });
            self.unprepared_ids.extend(first_send.is_none().then_some(id));
            self.last_id = self.last_id.max(id);
        }
    }

    pub(crate) fn get_save_queue(&mut self) -> Option<&mut SaveQueue> {
        self.save_queue.as_deref_mut()
    }

    /// Removes the saved mutations without deleting them from the store, and returns their ids.
    pub(crate) fn remove_saved_mutations(&mut self) -> BTreeSet<RequestId> {
        let Some(mut queue) = self.save_queue.take() else { return BTreeSet::new() };
        let ids = self.ordered_ids.clone();
        ids.iter().for_each(|&id| drop(self.remove_request(id)));
        // The last write does not wait for a backoff.
        queue.handle_timeout(Duration::MAX);
        self.save_queue = Some(queue);
        ids
    }

    /// Saves a `first_send` for the mutations that fit the window. Each of the others could expire before its send.
    pub(crate) fn prepare_first_sends(&mut self, context: &SendContext) {
        while self.ordered_ids.len() - self.unprepared_ids.len() < WINDOW_SIZE
            && let Some(id) = self.unprepared_ids.pop_first()
        {
            self.save_mutation(id, Some(context.create_first_send()));
        }
    }

    /// Sets the `unproven_issuer` of this client's mutations, also of those that preceded its first token.
    pub(crate) fn set_unproven_issuer(&mut self, issuer: Option<&Arc<str>>) {
        if std::mem::replace(&mut self.unproven_issuer, issuer.cloned()).is_some() || issuer.is_none() {
            return;
        }
        // No request has been sent, so only a restored mutation has an attempt.
        for id in self.ordered_ids.clone() {
            if !self.pending[&id].may_have_run() {
                self.save_mutation(id, None);
            }
        }
    }

    /// Keeps new mutations out of the store if `is_deferred`, and otherwise saves those that were kept out.
    pub(crate) fn set_saves_deferred(&mut self, is_deferred: bool) {
        if is_deferred {
            self.deferred_ids.get_or_insert_default();
            return;
        }
        for id in self.deferred_ids.take().unwrap_or_default() {
            self.save_mutation(id, None);
        }
    }

    /// Stops the timeouts of the restored mutations if `is_stopped`, and otherwise starts stopped ones anew.
    pub(crate) fn set_restored_timeouts_stopped(&mut self, now: Duration, is_stopped: bool) {
        if std::mem::replace(&mut self.are_restored_timeouts_stopped, is_stopped) == is_stopped {
            return;
        }
        // No request has been sent, so only a restored mutation has an attempt.
        for (&id, request) in
            self.pending.iter_mut().filter(|(_, request)| request.unrefused_attempt_count > 0)
        {
            self.deadlines.remove(&(request.base_deadline, id));
            if !is_stopped {
                request.base_deadline =
                    now.saturating_add(request.timeout).saturating_sub(self.transfer_time);
                self.deadlines.insert((request.base_deadline, id));
            }
        }
    }

    pub(crate) fn find_deferred_mutation(&self) -> Option<RequestId> {
        self.deferred_ids.as_ref()?.first().copied()
    }

    fn save_mutation(&mut self, id: RequestId, new_first_send: Option<FirstSend>) {
        let Some(queue) = &mut self.save_queue else { return };
        let request = self.pending.get_mut(&id).map(|request| &mut **request);
        let Some(Request { body: Body::Mutation { name, args, first_send }, timeout, .. }) = request else {
            unreachable!("only a pending mutation is saved");
        };
        *first_send = new_first_send;
        self.unprepared_ids.extend(first_send.is_none().then_some(id));
        if let Some(deferred_ids) = &mut self.deferred_ids {
            deferred_ids.insert(id);
            return;
        }
        let mutation = SavedMutation {
            name: name.clone(),
            args: args.clone(),
            timeout: *timeout,
            first_send: *first_send,
            unproven_issuer: self.unproven_issuer.clone(),
        };
        queue.save_mutation(id, mutation);
    }

    /// Returns whether mutation `id` waits for its write, or for an earlier session, since only a session has an order.
    fn is_held_by_store(&self, id: RequestId, context: &SendContext) -> bool {
        let Some(queue) = &self.save_queue else { return false };
        let oldest_id = self.mutation_ids.first().unwrap_or(&id);
        self.unprepared_ids.contains(&id)
            || queue.has_unsaved_change(id)
            || self.pending[&id].get_session(context) != self.pending[oldest_id].get_session(context)
    }

    /// Lets the mutations that an overload holds go ahead of a new one of `procedure`, whose credit the gateway lends them.
    fn release_held_mutations(&mut self, procedure: &str) {
        if self.ready_mutations.len() > MAX_RELEASED_MUTATIONS || self.backoffs.is_running(procedure) {
            return;
        }
        for id in &self.ready_mutations {
            if !self.backoffs.grant_permit(self.pending[id].body.get_procedure()) {
                break;
            }
        }
    }

    /// Refuses a new request that would have to wait for a backoff, and may not.
    fn check_backoff(&mut self, now: Duration, request: &Request) -> Result<(), CallError> {
        let procedure = request.body.get_procedure();
        let message = if request.can_retry {
            if !request.needs_budget || self.backoffs.pay_for_wait(now, procedure) {
                return Ok(());
            }
            "the procedure is in a backoff, and the client's retry budget is spent"
        } else {
            let first_id =
                self.ready_mutations.first().filter(|_| matches!(request.body, Body::Mutation { .. }));
            let is_queue_held =
                first_id.is_some_and(|id| self.backoffs.is_running(self.pending[id].body.get_procedure()));
            if !is_queue_held && !self.backoffs.is_running(procedure) {
                return Ok(());
            }
            "the call would wait for a backoff, and has retry: false"
        };
        Err(CallError::system(SystemCode::Overloaded, message))
    }

    pub(crate) fn get_mut(&mut self, id: RequestId) -> Option<&mut Request> {
        self.pending.get_mut(&id).map(|request| &mut **request)
    }

    pub(crate) fn get_frame_bytes(&self, id: RequestId) -> Option<usize> {
        self.pending.get(&id).map(|request| request.body.estimate_frame_bytes())
    }

    pub(crate) fn pending_count(&self) -> usize {
        self.pending.len()
    }

    pub(crate) fn remove_request(&mut self, id: RequestId) -> Option<Box<Request>> {
        let request = self.pending.remove(&id)?;
        self.pending_bytes -= request.body.estimate_frame_bytes();
        self.mutation_ids.remove(&id);
        self.deadlines.remove(&(request.base_deadline, id));
        if self.ordered_ids.remove(&id)
            && let Some(queue) = &mut self.save_queue
        {
            queue.delete_mutation(id);
            self.unprepared_ids.remove(&id);
            if let Some(deferred_ids) = &mut self.deferred_ids {
                self.deferred_failure_count += u64::from(deferred_ids.remove(&id));
            }
        }
        self.ready_queries.remove(&id);
        self.ready_mutations.remove(&id);
        self.ready_joins.remove(&id);
        self.backoffs.forget_request(request.body.get_procedure(), id);
        Some(request)
    }

    /// Keeps the outcome of the removed `request` for the next client, if that request was a saved mutation.
    pub(crate) fn save_outcome(
        &mut self,
        id: RequestId,
        request: &Request,
        result: &CallResult,
        cursor: Option<Cursor>,
    ) {
        if let (Some(queue), Body::Mutation { name, args, .. }) = (&mut self.save_queue, &request.body) {
            queue.save_outcome(id, || SavedOutcome::new(name.clone(), args.clone(), result.clone(), cursor));
        }
    }

    /// Ends the query or mutation that has got `result`.
    pub(crate) fn finish_call(
        &mut self,
        now: Duration,
        id: RequestId,
        result: &CallResult,
        cursor: Option<Cursor>,
    ) {
        let Some(request) = self.remove_request(id) else { return };
        self.save_outcome(id, &request, result, cursor);
        if request.is_sent_mutation() {
            self.acknowledgement.record_result(now, result);
            if let Some(queue) = &mut self.save_queue {
                queue.request_delayed_write(now);
            }
        }
        if let Some(held_id) = self.backoffs.record_admission(request.body.get_procedure()) {
            self.mark_ready(held_id);
        }
    }

    /// Resends the mutation that named `abandoned_id` as its `previous`, and so still waits for it.
    pub(crate) fn resend_successor(&mut self, abandoned_id: RequestId) {
        if let Some(&id) = self.ordered_ids.range(abandoned_id..).next() {
            self.mark_ready(id);
        }
    }

    /// Starts the backoff of the refused request `id`. Returns whether it waits for that, or must fail.
    pub(crate) fn schedule_retry(
        &mut self,
        now: Duration,
        id: RequestId,
        (delay, cause): (Duration, BackoffCause),
    ) -> bool {
        let request = self.pending.get_mut(&id).expect("a refused request is pending");
        // A mutation behind a refused one is refused for that reason, which says nothing of its procedure.
        let is_behind_refusal = matches!(request.body, Body::Mutation { .. })
            && self.ready_mutations.first().is_some_and(|&first_id| first_id < id);
        let procedure = request.body.get_procedure();
        if !is_behind_refusal {
            request.failure_count += 1;
            self.backoffs.start_backoff(now, procedure, delay, cause);
        }
        let is_free = is_behind_refusal || !request.needs_budget || request.may_have_run();
        let is_retried = request.can_retry && (is_free || self.backoffs.pay_for_wait(now, procedure));
        if is_retried {
            self.mark_ready(id);
        }
        is_retried
    }

    pub(crate) fn release_due_retries(&mut self, now: Duration) {
        self.acknowledgement.handle_timeout(now);
        if let Some(queue) = &mut self.save_queue {
            queue.handle_timeout(now);
        }
        for id in self.backoffs.end_due_backoffs(now) {
            self.mark_ready(id);
        }
    }

    pub(crate) fn record_transfer(&mut self, elapsed: Duration) {
        self.transfer_time += elapsed;
    }

    fn get_first_deadline(&self) -> Option<(RequestId, Duration)> {
        let (base_deadline, id) = self.deadlines.first()?;
        Some((*id, base_deadline.saturating_add(self.transfer_time)))
    }

    pub(crate) fn find_expired(&self, now: Duration) -> Option<RequestId> {
        self.get_first_deadline().filter(|(_, deadline)| now >= *deadline).map(|(id, _)| id)
    }

    pub(crate) fn list_ids(&self) -> Vec<RequestId> {
        self.pending.keys().copied().collect()
    }

    pub(crate) fn list_sent_mutations(&self) -> Vec<RequestId> {
        self.mutation_ids.iter().copied().filter(|id| self.pending[id].is_sent_mutation()).collect()
    }

    pub(crate) fn list_sent_without_retry(&self) -> Vec<RequestId> {
        let requests = self
            .pending
            .iter()
            .filter(|(_, request)| !request.can_retry && request.unanswered_attempt_count > 0);
        requests.map(|(&id, _)| id).collect()
    }

    pub(crate) fn next_timeout(&self) -> Option<Duration> {
        let deadline = self.get_first_deadline().map(|(_, deadline)| deadline);
        let save_timeout = self.save_queue.as_ref().and_then(|queue| queue.next_timeout());
        [deadline, save_timeout, self.backoffs.next_timeout(), self.acknowledgement.next_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    pub(crate) fn record_answer(&mut self) {
        self.unanswered_count = self.unanswered_count.saturating_sub(1);
    }

    pub(crate) fn is_answer_owed(&self) -> bool {
        self.unanswered_count > 0
    }

    /// Queues every pending request for the next connection.
    pub(crate) fn reset_connection(&mut self) {
        self.unanswered_count = 0;
        self.backoffs.reset_connection();
        for id in self.list_ids() {
            self.mark_ready(id);
            // The client may now stay offline for so long that this `first_send` would expire unused.
            let request = &self.pending[&id];
            if self.save_queue.is_some()
                && request.can_retry
                && request.is_sent_mutation()
                && !request.may_have_run()
            {
                self.save_mutation(id, None);
            }
        }
        for request in self.pending.values_mut() {
            (request.failure_count, request.unanswered_attempt_count) = (0, 0);
        }
    }

    /// Removes the lowest ready request that no backoff holds.
    fn pop_ready_id(&mut self, context: &SendContext) -> Option<RequestId> {
        let mut mutation_id =
            self.ready_mutations.first().copied().filter(|&id| !self.is_held_by_store(id, context));
        loop {
            let join_id = self.ready_joins.first().copied().filter(|_| !context.is_resuming);
            let id =
                [join_id, mutation_id, self.ready_queries.first().copied()].into_iter().flatten().min()?;
            let procedure = self.pending[&id].body.get_procedure();
            self.ready_joins.remove(&id);
            self.ready_queries.remove(&id);
            if self.backoffs.take_permit(procedure) {
                self.ready_mutations.remove(&id);
                return Some(id);
            }
            if mutation_id.take_if(|mutation_id| *mutation_id == id).is_none() {
                self.backoffs.hold_request(procedure, id);
            }
        }
    }

    /// Returns the frame of the lowest ready request, if the window has room.
    pub(crate) fn pop_frame(&mut self, context: &SendContext) -> Option<ClientFrame> {
        if self.unanswered_count >= WINDOW_SIZE {
            return None;
        }
        let lowest_stored_id = self.save_queue.as_ref().and_then(|queue| queue.get_lowest_stored_id());
        let lowest = self.mutation_ids.first().copied().into_iter().chain(lowest_stored_id).min();
        if self.acknowledgement == Acknowledgement::Due && lowest.is_none() {
            return Some(self.take_acknowledgement(context));
        }
        let id = self.pop_ready_id(context)?;
        if lowest == Some(id) {
            // Its `lowest` frees every earlier outcome.
            self.acknowledgement = Acknowledgement::None;
        }
        self.unanswered_count += 1;
        let request = self.pending.get_mut(&id).expect("a ready request is pending");
        request.unrefused_attempt_count += 1;
        request.unanswered_attempt_count += 1;
        let after = context.after;
        Some(match &mut request.body {
            Body::Query { name, args } => {
                ClientFrame::Query { id, name: name.clone(), args: args.clone(), after }
            }
            Body::Join { rooms, query } => {
                ClientFrame::Join { id, rooms: rooms.clone(), query: query.clone(), after }
            }
            Body::Mutation { name, args, first_send } => {
                let FirstSend { session, epoch, time_ms } =
                    *first_send.get_or_insert(context.create_first_send());
                ClientFrame::Mutate {
                    id,
                    name: name.clone(),
                    args: args.clone(),
                    session,
                    epoch,
                    first_sent_ms: time_ms,
                    previous: self.ordered_ids.range(..id).next_back().copied().unwrap_or(0),
                    lowest: lowest.unwrap_or(id),
                }
            }
        })
    }

    /// Returns a mutation that awaits no earlier one. No request is pending for it, so its reply is dropped.
    fn take_acknowledgement(&mut self, context: &SendContext) -> ClientFrame {
        self.acknowledgement = Acknowledgement::None;
        self.unanswered_count += 1;
        let id = self.allocate_id();
        ClientFrame::Mutate {
            id,
            name: ACKNOWLEDGE_PROCEDURE.into(),
            args: Payload::EMPTY_OBJECT,
            session: context.session,
            epoch: context.epoch,
            first_sent_ms: context.cluster_time_ms,
            previous: 0,
            lowest: id,
        }
    }

    fn mark_ready(&mut self, id: RequestId) {
        let request = &self.pending[&id];
        self.backoffs.forget_request(request.body.get_procedure(), id);
        match request.body {
            Body::Join { .. } => self.ready_joins.insert(id),
            Body::Query { .. } => self.ready_queries.insert(id),
            Body::Mutation { .. } => self.ready_mutations.insert(id),
        };
    }
}
