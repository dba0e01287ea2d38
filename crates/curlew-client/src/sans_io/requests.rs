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
use super::{CoreConfig, RequestId};

/// An upper bound on a MessagePack frame's bytes apart from its names, rooms and arguments.
const FRAME_OVERHEAD_BYTES: usize = 256;
/// An upper bound on a MessagePack string's header.
const STRING_OVERHEAD_BYTES: usize = 5;
/// One of the connection's requests is reserved for the resume.
const WINDOW_SIZE: usize = MAX_REQUESTS_PER_CONNECTION - 1;
/// The mutations that are sent after a backoff. Each one that ends allows two more.
const RETRY_CREDIT: usize = 8;

pub(super) enum Body {
    Query { name: Arc<str>, args: Payload },
    Mutation { name: Arc<str>, args: Payload, first_sent_ms: Option<u64> },
    Join { rooms: Vec<RoomAddress>, query: Option<JoinQuery> },
}

impl Body {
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
    retry_at: Option<Duration>,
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
    ready_queries: BTreeSet<RequestId>,
    ready_mutations: BTreeSet<RequestId>,
    ready_joins: BTreeSet<RequestId>,
    retries: BTreeSet<(Duration, RequestId)>,
    /// When the refused mutations are retried. They run only in order, so they share one backoff, and no
    /// mutation is sent during it. Otherwise a node would get more attempts the more it refused.
    mutation_retry_at: Option<Duration>,
    /// The mutations that may be sent, once this connection has refused one.
    mutation_credit: Option<usize>,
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
        config: &CoreConfig,
    ) -> Result<RequestId, CallError> {
        let frame_bytes = body.estimate_frame_bytes();
        if frame_bytes > MAX_REQUEST_BYTES {
            let message =
                format!("the request has {frame_bytes} bytes, and the limit is {MAX_REQUEST_BYTES}");
            return Err(CallError::system(SystemCode::RequestTooLarge, message));
        }
        if self.pending.len() >= config.max_pending_requests
            || self.pending_bytes + frame_bytes > config.max_pending_bytes
        {
            let message = format!(
                "the client's queue is full (max_pending_requests is {}, max_pending_bytes is {})",
                config.max_pending_requests, config.max_pending_bytes
            );
            return Err(CallError::system(SystemCode::Overloaded, message));
        }
        let id = self.allocate_id();
        if let Body::Mutation { .. } = body {
            self.mutation_ids.insert(id);
        }
        let request = Request {
            body,
            base_deadline: now.saturating_add(config.call_timeout).saturating_sub(self.transfer_time),
            retry_at: None,
            unrefused_attempt_count: 0,
            failure_count: 0,
            last_error: None,
        };
        self.pending_bytes += frame_bytes;
        self.pending.insert(id, Box::new(request));
        self.mark_ready(id);
        Ok(id)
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
        if self.mutation_ids.remove(&id)
            && let Some(credit) = &mut self.mutation_credit
        {
            *credit = credit.saturating_add(2);
            // The next one was refused behind this one, so its own backoff starts now.
            if let Some(next) = self.mutation_ids.first().and_then(|id| self.pending.get_mut(id)) {
                next.failure_count = 0;
            }
        }
        self.ready_queries.remove(&id);
        self.ready_mutations.remove(&id);
        self.ready_joins.remove(&id);
        if let Some(retry_at) = request.retry_at {
            self.retries.remove(&(retry_at, id));
        }
        Some(request)
    }

    /// Ends the query or mutation that has got `result`.
    pub(super) fn finish_call(&mut self, now: Duration, id: RequestId, result: &CallResult) {
        if self.remove_request(id).is_some_and(|request| request.is_sent_mutation()) {
            self.acknowledgement.record_result(now, result);
        }
    }

    /// Resends the mutation that named `abandoned_id` as its `previous`, and so still waits for it.
    pub(super) fn resend_successor(&mut self, abandoned_id: RequestId) {
        if let Some(&id) = self.mutation_ids.range(abandoned_id..).next() {
            self.mark_ready(id);
        }
    }

    pub(super) fn schedule_retry(&mut self, id: RequestId, retry_at: Duration) {
        if let Some(request) = self.pending.get_mut(&id).filter(|request| request.retry_at.is_none()) {
            let is_mutation = matches!(request.body, Body::Mutation { .. });
            let retry_at =
                if is_mutation { *self.mutation_retry_at.get_or_insert(retry_at) } else { retry_at };
            request.retry_at = Some(retry_at);
            self.retries.insert((retry_at, id));
        }
    }

    pub(super) fn release_due_retries(&mut self, now: Duration) {
        self.acknowledgement.handle_timeout(now);
        while let Some(&(_, id)) = self.retries.first().filter(|(retry_at, _)| now >= *retry_at) {
            self.mark_ready(id);
        }
        if self.mutation_retry_at.take_if(|retry_at| now >= *retry_at).is_some() {
            self.mutation_credit = Some(RETRY_CREDIT);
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

    pub(super) fn next_timeout(&self) -> Option<Duration> {
        let deadline = self.get_first_deadline().map(|(_, deadline)| deadline);
        let retry_times =
            self.retries.first().map(|(retry_at, _)| *retry_at).into_iter().chain(self.mutation_retry_at);
        let timeout = deadline.map(|deadline| retry_times.fold(deadline, Duration::min));
        timeout.into_iter().chain(self.acknowledgement.next_timeout()).min()
    }

    pub(super) fn record_answer(&mut self) {
        self.unanswered_count = self.unanswered_count.saturating_sub(1);
    }

    pub(super) fn is_answer_owed(&self) -> bool {
        self.unanswered_count > 0
    }

    /// Queues every pending request for the next connection.
    pub(super) fn reset_connection(&mut self) {
        (self.unanswered_count, self.mutation_retry_at, self.mutation_credit) = (0, None, None);
        for id in self.list_ids() {
            self.mark_ready(id);
        }
        self.pending.values_mut().for_each(|request| request.failure_count = 0);
    }

    /// Returns the frame of the lowest ready request, if the window has room.
    ///
    /// A request that waits for its retry keeps its slot. Otherwise later mutations, which cannot
    /// run before it, could fill the window and block the retry.
    pub(super) fn pop_frame(&mut self, context: &SendContext) -> Option<ClientFrame> {
        if self.unanswered_count + self.retries.len() >= WINDOW_SIZE {
            return None;
        }
        if self.acknowledgement == Acknowledgement::Due && self.mutation_ids.is_empty() {
            return Some(self.take_acknowledgement(context));
        }
        let join_id = self.ready_joins.first().filter(|_| !context.is_resuming);
        let may_mutate = self.mutation_retry_at.is_none() && self.mutation_credit != Some(0);
        let mutation_id = self.ready_mutations.first().filter(|_| may_mutate);
        let id = *[join_id, mutation_id, self.ready_queries.first()].into_iter().flatten().min()?;
        self.ready_joins.remove(&id);
        self.ready_queries.remove(&id);
        if self.ready_mutations.remove(&id) {
            self.mutation_credit = self.mutation_credit.map(|credit| credit - 1);
        }
        if self.mutation_ids.first() == Some(&id) {
            // Its `lowest` frees every earlier outcome.
            self.acknowledgement = Acknowledgement::None;
        }
        self.unanswered_count += 1;
        let request = self.pending.get_mut(&id).expect("a ready request is pending");
        request.unrefused_attempt_count += 1;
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
                previous: self.mutation_ids.range(..id).next_back().copied().unwrap_or(0),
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
        let request = self.pending.get_mut(&id).expect("only a pending request becomes ready");
        if let Some(retry_at) = request.retry_at.take() {
            self.retries.remove(&(retry_at, id));
        }
        match request.body {
            Body::Join { .. } => self.ready_joins.insert(id),
            Body::Query { .. } => self.ready_queries.insert(id),
            Body::Mutation { .. } => self.ready_mutations.insert(id),
        };
    }
}
