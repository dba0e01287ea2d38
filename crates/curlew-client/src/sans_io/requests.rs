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

/// An upper bound on a MessagePack frame's bytes apart from its names, rooms and arguments.
const FRAME_OVERHEAD_BYTES: usize = 256;
/// An upper bound on a MessagePack string's header.
const STRING_OVERHEAD_BYTES: usize = 5;
/// One of the connection's requests is reserved for the resume.
const WINDOW_SIZE: usize = MAX_REQUESTS_PER_CONNECTION - 1;
/// The most held mutations that a new one releases. A longer queue is a backlog, which each new call would resend.
const MAX_RELEASED_MUTATIONS: usize = 4;

pub(super) enum Body {
    Query { name: Arc<str>, args: Payload },
    Mutation { name: Arc<str>, args: Payload, first_sent_ms: Option<u64> },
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
    pub(super) fn check_frame_bytes(&self) -> Result<usize, CallError> {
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

pub(super) struct Request {
    pub(super) body: Body,
    /// Its deadline less the `transfer_time` of [`Requests`].
    base_deadline: Duration,
    pub(super) can_retry: bool,
    /// Whether it fails when the retry budget is spent, unless it may have run.
    needs_budget: bool,
    /// The attempts that the current connection has yet to answer.
    pub(super) unanswered_attempt_count: u32,
    /// The attempts, on any connection, that were not refused as `not_executed`.
    pub(super) unrefused_attempt_count: u32,
    /// The transient errors on the current connection.
    pub(super) failure_count: u32,
    pub(super) last_error: Option<Box<CallError>>,
}

impl Request {
    pub(super) fn may_have_run(&self) -> bool {
        matches!(self.body, Body::Mutation { .. }) && self.unrefused_attempt_count > 0
    }

    /// Returns whether the next mutation names this one as its `previous`.
    pub(super) fn is_awaited_by_successor(&self) -> bool {
        matches!(self.body, Body::Mutation { .. }) && self.can_retry
    }

    fn is_sent_mutation(&self) -> bool {
        matches!(self.body, Body::Mutation { first_sent_ms: Some(_), .. })
    }
}

/// What a frame takes from the connection and the session at the moment of its send.
pub(super) struct SendContext {
    pub(super) session: SessionId,
    pub(super) epoch: Epoch,
    pub(super) cluster_time_ms: u64,
    pub(super) after: Option<Cursor>,
    /// Joins wait while this is set, because a resume needs a connection that is in no room.
    pub(super) is_resuming: bool,
}

#[derive(Default)]
pub(super) struct Requests {
    last_id: RequestId,
    /// Ids and deadlines have the same order, since every request has the same timeout.
    pending: BTreeMap<RequestId, Box<Request>>,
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
}

impl Requests {
    pub(super) fn allocate_id(&mut self) -> RequestId {
        self.last_id += 1;
        self.last_id
    }

    pub(super) fn insert_request(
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
        let request = Request {
            needs_budget: !matches!(body, Body::Join { .. }) && config.call_timeout < Duration::MAX,
            body,
            base_deadline: now.saturating_add(config.call_timeout).saturating_sub(self.transfer_time),
            can_retry: options.retry,
            unanswered_attempt_count: 0,
            unrefused_attempt_count: 0,
            failure_count: 0,
            last_error: None,
        };
        self.check_backoff(now, &request)?;
        let id = self.allocate_id();
        if let Body::Mutation { .. } = request.body {
            self.mutation_ids.insert(id);
        }
        if request.is_awaited_by_successor() {
            self.ordered_ids.insert(id);
            self.release_held_mutations(request.body.get_procedure());
        }
        self.pending_bytes += frame_bytes;
        self.pending.insert(id, Box::new(request));
        self.mark_ready(id);
        Ok(id)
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

    pub(super) fn get_mut(&mut self, id: RequestId) -> Option<&mut Request> {
        self.pending.get_mut(&id).map(|request| &mut **request)
    }

    pub(super) fn pending_count(&self) -> usize {
        self.pending.len()
    }

    pub(super) fn remove_request(&mut self, id: RequestId) -> Option<Box<Request>> {
        let request = self.pending.remove(&id)?;
        self.pending_bytes -= request.body.estimate_frame_bytes();
        self.mutation_ids.remove(&id);
        self.ordered_ids.remove(&id);
        self.ready_queries.remove(&id);
        self.ready_mutations.remove(&id);
        self.ready_joins.remove(&id);
        self.backoffs.forget_request(request.body.get_procedure(), id);
        Some(request)
    }

    /// Ends the query or mutation that has got `result`.
    pub(super) fn finish_call(&mut self, now: Duration, id: RequestId, result: &CallResult) {
        let Some(request) = self.remove_request(id) else { return };
        if request.is_sent_mutation() {
            self.acknowledgement.record_result(now, result);
        }
        if let Some(held_id) = self.backoffs.record_admission(request.body.get_procedure()) {
            self.mark_ready(held_id);
        }
    }

    /// Resends the mutation that named `abandoned_id` as its `previous`, and so still waits for it.
    pub(super) fn resend_successor(&mut self, abandoned_id: RequestId) {
        if let Some(&id) = self.ordered_ids.range(abandoned_id..).next() {
            self.mark_ready(id);
        }
    }

    /// Starts the backoff of the refused request `id`. Returns whether it waits for that, or must fail.
    pub(super) fn schedule_retry(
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

    pub(super) fn release_due_retries(&mut self, now: Duration) {
        self.acknowledgement.handle_timeout(now);
        for id in self.backoffs.end_due_backoffs(now) {
            self.mark_ready(id);
        }
    }

    pub(super) fn record_transfer(&mut self, elapsed: Duration) {
        self.transfer_time += elapsed;
    }

    fn get_first_deadline(&self) -> Option<(RequestId, Duration)> {
        let (id, request) = self.pending.first_key_value()?;
        Some((*id, request.base_deadline.saturating_add(self.transfer_time)))
    }

    pub(super) fn find_expired(&self, now: Duration) -> Option<RequestId> {
        self.get_first_deadline().filter(|(_, deadline)| now >= *deadline).map(|(id, _)| id)
    }

    pub(super) fn list_ids(&self) -> Vec<RequestId> {
        self.pending.keys().copied().collect()
    }

    pub(super) fn list_sent_mutations(&self) -> Vec<RequestId> {
        self.mutation_ids.iter().copied().filter(|id| self.pending[id].is_sent_mutation()).collect()
    }

    pub(super) fn list_sent_without_retry(&self) -> Vec<RequestId> {
        let requests = self
            .pending
            .iter()
            .filter(|(_, request)| !request.can_retry && request.unanswered_attempt_count > 0);
        requests.map(|(&id, _)| id).collect()
    }

    pub(super) fn next_timeout(&self) -> Option<Duration> {
        let deadline = self.get_first_deadline().map(|(_, deadline)| deadline);
        [deadline, self.backoffs.next_timeout(), self.acknowledgement.next_timeout()]
            .into_iter()
            .flatten()
            .min()
    }

    pub(super) fn record_answer(&mut self) {
        self.unanswered_count = self.unanswered_count.saturating_sub(1);
    }

    pub(super) fn is_answer_owed(&self) -> bool {
        self.unanswered_count > 0
    }

    /// Queues every pending request for the next connection.
    pub(super) fn reset_connection(&mut self) {
        self.unanswered_count = 0;
        self.backoffs.reset_connection();
        for id in self.list_ids() {
            self.mark_ready(id);
        }
        for request in self.pending.values_mut() {
            (request.failure_count, request.unanswered_attempt_count) = (0, 0);
        }
    }

    /// Removes the lowest ready request that no backoff holds.
    fn pop_ready_id(&mut self, is_resuming: bool) -> Option<RequestId> {
        let mut mutation_id = self.ready_mutations.first().copied();
        loop {
            let join_id = self.ready_joins.first().copied().filter(|_| !is_resuming);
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
    pub(super) fn pop_frame(&mut self, context: &SendContext) -> Option<ClientFrame> {
        if self.unanswered_count >= WINDOW_SIZE {
            return None;
        }
        if self.acknowledgement == Acknowledgement::Due && self.mutation_ids.is_empty() {
            return Some(self.take_acknowledgement(context));
        }
        let id = self.pop_ready_id(context.is_resuming)?;
        if self.mutation_ids.first() == Some(&id) {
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
            Body::Mutation { name, args, first_sent_ms } => ClientFrame::Mutate {
                id,
                name: name.clone(),
                args: args.clone(),
                session: context.session,
                epoch: context.epoch,
                first_sent_ms: *first_sent_ms.get_or_insert(context.cluster_time_ms),
                previous: self.ordered_ids.range(..id).next_back().copied().unwrap_or(0),
                lowest: self.mutation_ids.first().copied().unwrap_or(id),
            },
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
