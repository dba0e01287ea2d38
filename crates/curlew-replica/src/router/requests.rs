//! Decides where each of a link's requests goes: to the leader, to a query worker, behind a read
//! barrier, or straight back as a refusal.

use std::sync::Arc;

use curlew_protocol::admin::AdminRequest;
use curlew_protocol::link::{Call, CallMode, LinkRequest, LinkResponse};
use curlew_state::{Admission, Version};
use curlew_types::limits::CALL_TIMEOUT_MS;
use curlew_types::{
    Arguments, Auth, CallError, CallId, Cursor, Epoch, ProcedureKind, RoomAddress, Seq, SessionCall,
    SystemCode,
};
use rand::Rng;

use super::barriers::Released;
use super::bulk::BulkRequest;
use super::mutations::Resolution;
use super::streams::HistoryRequest;
use super::{Router, UncheckedCall, Verdict, describe_reason};
use crate::driver::AdminOperation;
use crate::query_worker::{QueryRequest, QueryWork};
use crate::{DriverInput, ForwardedCall, LinkId, Now, Outbox, Output, PeerMessage, ReplyAddress};

/// The requests that may wait for a read barrier.
const MAX_WAITING_REQUESTS: usize = 65_536;
/// The arguments in one message to the leader, so that it delays Raft's messages little.
const TARGET_FORWARD_BYTES: usize = 256 << 10;

/// A request that may have to wait until the node has applied more.
pub(super) struct Request {
    address: ReplyAddress,
    kind: RequestKind,
}

enum RequestKind {
    Call(Call),
    Authorize {
        auth: Arc<Auth>,
        rooms: Vec<RoomAddress>,
        query: Option<(Arc<str>, Arguments)>,
        after: Option<Cursor>,
    },
    ReadLog {
        from: Option<Seq>,
    },
    Bulk(BulkRequest),
}

impl Request {
    fn refuse(self, error: CallError, outbox: &mut Outbox) {
        match self.kind {
            RequestKind::Call(_) => outbox.refuse(self.address, error),
            RequestKind::Authorize { .. } => outbox.refuse_authorization(self.address, error),
            RequestKind::ReadLog { .. } | RequestKind::Bulk(_) => outbox.refuse_admin(self.address, error),
        }
    }
}

/// What the router's version lets a request do.
enum Route {
    /// Answer it from the version.
    Read,
    /// Wait for a read barrier, or until the node has applied the cursor.
    Wait(Option<Cursor>),
    /// Have a query worker check it, and route it again.
    Check,
    /// Forward it as a mutation, unless it has an outcome.
    Mutate(MutationId),
    Refuse(CallError),
}

struct MutationId {
    call_id: CallId,
    order: Option<SessionCall>,
    epoch: Epoch,
    first_sent_ms: u64,
    fingerprint: u128,
}

impl Router {
    pub(super) fn handle_link_request(
        &mut self,
        now: Now,
        link: LinkId,
        request: LinkRequest,
        outbox: &mut Outbox,
    ) {
        let (id, kind) = match request {
            LinkRequest::Call { id, call } => (id, RequestKind::Call(call)),
            LinkRequest::Authorize { id, auth, rooms, query, after } => {
                (id, RequestKind::Authorize { auth, rooms, query, after })
            }
            LinkRequest::Admin { id, auth, request } => {
                if let Err(error) = self.version.check_revocation(&auth) {
                    return outbox.refuse_admin(ReplyAddress { link, id, call: None }, error);
                }
                return self.handle_admin_request(
                    now,
                    ReplyAddress { link, id, call: None },
                    request,
                    outbox,
                );
            }
            LinkRequest::CheckRevocation { id, auth } => {
                let result = self.version.check_revocation(&auth);
                return outbox.respond(link, LinkResponse::RevocationChecked { id, result });
            }
            LinkRequest::StartStream { after } => {
                self.watches.open_link(link, after, &self.version, outbox);
                return self.streams.request_start(link, after);
            }
            LinkRequest::Access(request) => {
                let Some(job) = self.watches.handle_request(link, request, &self.version, outbox) else {
                    return;
                };
                // A refused listener is told only once the frontier has reached its last event.
                self.streams.send_frontier(link, outbox);
                let auth = Arc::clone(&job.checks[0].auth);
                return self.submit_job(now, QueryWork::Access(job), auth, Vec::new(), None, outbox);
            }
            LinkRequest::Subscribe { id, rooms } => return self.streams.subscribe(link, id, rooms, outbox),
            LinkRequest::Unsubscribe { rooms } => return self.streams.unsubscribe(link, &rooms),
            LinkRequest::Acknowledge { window_bytes } => return self.streams.acknowledge(link, window_bytes),
            LinkRequest::ReadHistory { id, rooms, after, max_bytes } => {
                return self.deferred_history.push(HistoryRequest { link, id, rooms, after, max_bytes });
            }
        };
        let call = match &kind {
            RequestKind::Call(call) => outbox.start_call(now.monotonic, self.version.catalog(), &call.name),
            _ => None,
        };
        self.accept_request(now, Request { address: ReplyAddress { link, id, call }, kind }, outbox);
    }

    fn handle_admin_request(
        &mut self,
        now: Now,
        address: ReplyAddress,
        request: AdminRequest,
        outbox: &mut Outbox,
    ) {
        let operation = match request {
            AdminRequest::Init {} => AdminOperation::Initialize,
            AdminRequest::AddMember { name, peer_address } => AdminOperation::AddMember(name, peer_address),
            AdminRequest::RemoveMember { name } => AdminOperation::RemoveMember(name),
            AdminRequest::Recover {} => AdminOperation::Recover,
            AdminRequest::ReadLog { from } => {
                return self.accept_request(
                    now,
                    Request { address, kind: RequestKind::ReadLog { from } },
                    outbox,
                );
            }
            AdminRequest::Backup(request) => {
                return self.accept_bulk_request(now, address, BulkRequest::Backup(request), outbox);
            }
            AdminRequest::Restore(request) => {
                return self.accept_bulk_request(now, address, BulkRequest::Restore(request), outbox);
            }
            AdminRequest::Table(request) => {
                return self.accept_bulk_request(now, address, BulkRequest::Table(request), outbox);
            }
            AdminRequest::Verify {} => {
                return match self.check_available() {
                    Ok(()) => self.verifications.start(now.monotonic, address, self.random.random(), outbox),
                    Err(error) => outbox.refuse_admin(address, error),
                };
            }
        };
        outbox.push(Output::Driver(DriverInput::Admin(address, operation)));
    }

    fn accept_bulk_request(
        &mut self,
        now: Now,
        address: ReplyAddress,
        request: BulkRequest,
        outbox: &mut Outbox,
    ) {
        if request.needs_barrier() {
            self.accept_request(now, Request { address, kind: RequestKind::Bulk(request) }, outbox);
        } else {
            self.dispatch_bulk_request(address, request, outbox);
        }
    }

    fn check_available(&self) -> Result<(), CallError> {
        self.unavailable
            .map_or(Ok(()), |reason| Err(CallError::system(SystemCode::Unavailable, describe_reason(reason))))
    }

    fn accept_request(&mut self, now: Now, request: Request, outbox: &mut Outbox) {
        match self.check_available() {
            Ok(()) => self.route_request(now, request, false, outbox),
            Err(error) => request.refuse(error, outbox),
        }
    }

    fn route_request(&mut self, now: Now, request: Request, passed_barrier: bool, outbox: &mut Outbox) {
        let route = match &request.kind {
            RequestKind::Call(call) => self.choose_call_route(call, passed_barrier, None),
            RequestKind::Authorize { after, .. } => self.choose_read_route(*after, passed_barrier),
            RequestKind::ReadLog { .. } | RequestKind::Bulk(_) => {
                self.choose_read_route(None, passed_barrier)
            }
        };
        self.follow_route(now, route, request, passed_barrier, outbox);
    }

    pub(super) fn handle_verdict(
        &mut self,
        now: Now,
        unchecked: UncheckedCall,
        verdict: Verdict,
        outbox: &mut Outbox,
    ) {
        let UncheckedCall { address, call, passed_barrier } = unchecked;
        let route = match self.check_available() {
            Ok(()) => self.choose_call_route(&call, passed_barrier, Some(verdict)),
            Err(error) => Route::Refuse(error),
        };
        self.follow_route(
            now,
            route,
            Request { address, kind: RequestKind::Call(call) },
            passed_barrier,
            outbox,
        );
    }

    fn follow_route(
        &mut self,
        now: Now,
        route: Route,
        request: Request,
        passed_barrier: bool,
        outbox: &mut Outbox,
    ) {
        // A read is checked on the version that it reads.
        let route = match (&route, &request.kind) {
            // An earlier attempt that has not committed by now never will, because the leader refuses it too.
            (Route::Mutate(id), RequestKind::Call(Call { auth, .. })) => {
                match (
                    self.version.check_revocation(auth),
                    self.version.get_outcome(auth.subject.as_deref(), &id.call_id),
                ) {
                    (Ok(()), _) => route,
                    (Err(_), None) if !passed_barrier => Route::Wait(None),
                    (Err(error), None) => Route::Refuse(error),
                    (Err(_), Some(outcome)) => (self.version.check_revocation_before(auth, outcome.seq))
                        .map_or_else(|error| Route::Refuse(error.into_unknown()), |()| route),
                }
            }
            (Route::Read, RequestKind::Call(Call { auth, .. }) | RequestKind::Authorize { auth, .. }) => {
                self.version.check_revocation(auth).map_or_else(Route::Refuse, |()| route)
            }
            _ => route,
        };
        match (route, request) {
            (Route::Refuse(error), request) => request.refuse(error, outbox),
            (Route::Wait(_), request) if self.barriers.len() >= MAX_WAITING_REQUESTS => {
                request.refuse(create_overloaded_error("too many reads are waiting on this node"), outbox);
            }
            (Route::Wait(after), request) => self.barriers.insert(now.monotonic, request, after),
            (Route::Mutate(id), Request { address, kind: RequestKind::Call(call) }) => {
                self.accept_mutation(now, address, call, id, outbox);
            }
            (Route::Check, Request { address, kind: RequestKind::Call(call) }) => {
                let (auth, procedure) =
                    (Arc::clone(&call.auth), (Arc::clone(&call.name), call.arguments.clone()));
                let work = QueryWork::Check(Box::new(UncheckedCall { address, call, passed_barrier }));
                self.submit_job(now, work, auth, Vec::new(), Some(procedure), outbox);
            }
            (Route::Mutate(_) | Route::Check, _) => unreachable!("only a call is routed as a mutation"),
            (Route::Read, request) => self.start_read(now, request, outbox),
        }
    }

    fn choose_read_route(&self, after: Option<Cursor>, passed_barrier: bool) -> Route {
        let end = self.version.cursor();
        let after = after.filter(|after| after.epoch == end.epoch);
        let has_applied = after.is_some_and(|after| after.position <= end.position);
        if passed_barrier || has_applied { Route::Read } else { Route::Wait(after) }
    }

    fn choose_call_route(&self, call: &Call, passed_barrier: bool, verdict: Option<Verdict>) -> Route {
        let catalog = self.version.catalog();
        let is_query =
            || catalog.get_procedure(&call.name).is_some_and(|found| found.kind == ProcedureKind::Query);
        let (call_id, after, sent_ms) = match &call.mode {
            // A procedure that this node does not know may come from a deploy that it has not applied.
            CallMode::Query { after } => {
                return self.choose_read_route(after.filter(|_| is_query()), passed_barrier);
            }
            &CallMode::Session { ref call_id, order, epoch, first_sent_ms } => {
                return Route::Mutate(MutationId {
                    call_id: call_id.clone(),
                    order: Some(order),
                    epoch,
                    first_sent_ms,
                    fingerprint: 0,
                });
            }
            CallMode::Any { call_id, after, sent_ms } => (call_id, *after, *sent_ms),
        };
        let has_outcome = || self.version.get_outcome(call.auth.subject.as_deref(), call_id).is_some();
        if is_query() && !(matches!(call_id, CallId::Key(_)) && has_outcome()) {
            return self.choose_read_route(after, passed_barrier);
        }
        // An invalid call is refused here, so that it neither loads the log nor uses up its key. But
        // a retry must get its stored outcome, and this node may lack that or the newest deploy.
        let Verdict { validity, fingerprint } = match verdict {
            Some(verdict) => verdict,
            None if call.arguments.payload.0.len() > self.max_inline_check_bytes => return Route::Check,
            None => Verdict::compute(catalog, call),
        };
        match validity {
            Err(error) if !has_outcome() => {
                if passed_barrier {
                    Route::Refuse(error)
                } else {
                    Route::Wait(None)
                }
            }
            _ => Route::Mutate(MutationId {
                call_id: call_id.clone(),
                order: None,
                epoch: self.version.epoch(),
                first_sent_ms: sent_ms,
                fingerprint,
            }),
        }
    }

    fn accept_mutation(
        &mut self,
        now: Now,
        address: ReplyAddress,
        call: Call,
        id: MutationId,
        outbox: &mut Outbox,
    ) {
        let Call { auth, name, arguments, .. } = call;
        let MutationId { call_id, order, epoch, first_sent_ms, fingerprint } = id;
        let call = ForwardedCall { auth, name, arguments, call_id, order, epoch, first_sent_ms, fingerprint };
        let time_ms = self.members.get_time_ms(now);
        let lacks_previous_outcome =
            || self.version.admit_call(&call.to_origin(), time_ms) == Admission::WaitForPrevious;
        let is_blocked = self.mutations.is_blocked(&call, lacks_previous_outcome);
        if let Some(resolution) = resolve_from_state(&self.version, &call, time_ms) {
            resolution.send(address, fingerprint, outbox);
        } else if let Err(message) = self.mutations.check_admission(now.monotonic, &call, is_blocked) {
            outbox.refuse(address, create_overloaded_error(message));
        } else if self.version.is_outcome_table_full(&call.to_origin(), call.auth.is_admin()) {
            outbox.refuse(address, create_overloaded_error("the table of call outcomes is full"));
        } else {
            self.mutations.insert(now.monotonic, address, call, is_blocked);
        }
    }

    fn start_read(&mut self, now: Now, Request { address, kind }: Request, outbox: &mut Outbox) {
        let (work, auth, rooms, query) = match kind {
            RequestKind::Call(Call { auth, name, arguments, .. }) => {
                (QueryWork::Call(address), auth, Vec::new(), Some((name, arguments)))
            }
            RequestKind::Authorize { auth, rooms, query, .. } => {
                // The gateway sends `joined` only once its frontier has reached the version.
                self.streams.send_frontier(address.link, outbox);
                (QueryWork::Authorize(address), auth, rooms, query)
            }
            RequestKind::Bulk(request) => return self.dispatch_bulk_request(address, request, outbox),
            RequestKind::ReadLog { from } => {
                return outbox.push(Output::Driver(DriverInput::ReadLog(
                    address,
                    from,
                    self.version.clone(),
                )));
            }
        };
        self.submit_job(now, work, auth, rooms, query, outbox);
    }

    fn submit_job(
        &self,
        now: Now,
        work: QueryWork,
        auth: Arc<Auth>,
        rooms: Vec<RoomAddress>,
        call: Option<(Arc<str>, Arguments)>,
        outbox: &mut Outbox,
    ) {
        let (version, time_ms) = (self.version.clone(), self.members.get_time_ms(now));
        self.queries.submit(
            now.monotonic,
            QueryRequest { work, version, time_ms, auth, rooms, call },
            outbox,
        );
    }

    /// Moves on the requests that the inputs since the last step have made ready.
    pub(super) fn advance_requests(&mut self, now: Now, outbox: &mut Outbox) {
        while let Some(Released { request, passed_barrier }) =
            self.barriers.pop_released(self.applied_index, self.version.cursor())
        {
            self.route_request(now, request, passed_barrier, outbox);
        }
        if let Some(id) = self.barriers.take_barrier_request() {
            outbox.push(Output::Driver(DriverInput::RequestBarrier(id)));
        }
        self.forward_mutations(outbox);
        self.deferred_history.retain(|request| {
            let is_readable = self.streams.can_read_history(request.link, &self.version);
            if is_readable {
                self.streams.read_history(request, &self.version, outbox);
            }
            !is_readable
        });
    }

    fn forward_mutations(&mut self, outbox: &mut Outbox) {
        // Without a leader they are dropped here, and all are sent again when there is one.
        let unsent = self.mutations.take_unsent();
        let Some(leader) = &self.consensus.leader else { return };
        let mut calls = unsent.into_iter().peekable();
        while calls.peek().is_some() {
            let mut message_bytes = 0;
            let take_call = || {
                let call = calls.next_if(|_| message_bytes < TARGET_FORWARD_BYTES)?;
                message_bytes += call.size_bytes();
                Some(call)
            };
            outbox.send(leader, PeerMessage::Forward(std::iter::from_fn(take_call).collect()));
        }
    }

    /// Answers the pending mutations whose records the router never saw, as after a checkpoint install.
    pub(super) fn resolve_mutations_from_state(&mut self, now: Now, outbox: &mut Outbox) {
        let time_ms = self.members.get_time_ms(now);
        self.mutations.resolve_each(
            now.monotonic,
            |call| resolve_from_state(&self.version, call, time_ms),
            outbox,
        );
    }

    pub(super) fn expire_requests(&mut self, now: Now, outbox: &mut Outbox) {
        while let Some(request) = self.barriers.pop_expired(now.monotonic) {
            let message =
                format!("the node could not confirm within {CALL_TIMEOUT_MS} ms that it is up to date");
            request.refuse(CallError::system(SystemCode::Unavailable, message), outbox);
        }
        let time_ms = self.members.get_time_ms(now);
        let timeout =
            Resolution::unknown(SystemCode::OutcomeUnknown, "the call's outcome did not arrive in time");
        let resolve = |call: &ForwardedCall| resolve_from_state(&self.version, call, time_ms);
        self.mutations.handle_timeouts(now.monotonic, &timeout, resolve, outbox);
        // The driver drops a barrier request when too many are pending.
        self.barriers.request_again();
    }

    /// Answers everything that waits, because the majority is lost and callers should go elsewhere.
    pub(super) fn abandon_requests(&mut self, now: Now, outbox: &mut Outbox) {
        while let Some(request) = self.barriers.pop_expired(std::time::Duration::MAX) {
            request.refuse(self.check_available().expect_err("the node is unavailable"), outbox);
        }
        let message = "the node lost touch with the majority after it forwarded the call";
        self.mutations.resolve_each(
            now.monotonic,
            |_| Some(Resolution::unknown(SystemCode::OutcomeUnknown, message)),
            outbox,
        );
    }
}

/// Returns the answer to `call` if `version` shows that the leader will not run it.
fn resolve_from_state(version: &Version, call: &ForwardedCall, time_ms: u64) -> Option<Resolution> {
    if version.epoch() == Epoch::default() {
        return None;
    }
    if version.epoch() != call.epoch {
        let message = "the call was first sent before the cluster was restored or recovered";
        return Some(Resolution::unknown(SystemCode::CallExpired, message));
    }
    match version.admit_call(&call.to_origin(), time_ms) {
        Admission::Run | Admission::WaitForPrevious => None,
        Admission::AlreadyExecuted => {
            let outcome = version.get_outcome(call.auth.subject.as_deref(), &call.call_id)?;
            Some(Resolution::from_outcome(call.epoch, outcome))
        }
        Admission::Expired => {
            let message = "the call is too old to run, and its outcome is no longer kept";
            Some(Resolution::unknown(SystemCode::CallExpired, message))
        }
    }
}

fn create_overloaded_error(message: &str) -> CallError {
    CallError::system(SystemCode::Overloaded, message)
}
