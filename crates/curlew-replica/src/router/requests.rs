//! Handles the requests that the [`LinkReceiver`](crate::LinkReceiver) leaves to the router: it passes each to a
//! query worker or another machine, holds it behind a read barrier, or refuses it.

use std::sync::Arc;

use curlew_consensus::MemberRole;
use curlew_protocol::admin::{AdminRequest, RestoreRequest};
use curlew_protocol::flow_control::{Channel, Credits};
use curlew_protocol::link::{Call, LinkRequest, LinkResponse, Role, UnavailableReason, create_probe_padding};
use curlew_protocol::watch_link::{EvaluationId, Watch};
use curlew_queue::Share;
use curlew_types::limits::CALL_TIMEOUT_MS;
use curlew_types::{Arguments, Auth, CallError, Cursor, Epoch, RoomAddress, SystemCode, Term};
use rand::Rng;

use super::barriers::{Released, Usage};
use super::bulk::BulkRequest;
use super::streams::HistoryRequest;
use super::{Router, create_late_command_error, describe_reason};
use crate::LogQuery;
use crate::committed_log::{LogRead, LogRequest};
use crate::driver::AdminOperation;
use crate::query_worker::{QueryRequest, QueryWork, UnconfirmedAccess};
use crate::route::{Route, choose_call_route, choose_join_route, choose_read_route};
use crate::subscriptions::PermittedRead;
use crate::{DriverInput, LinkId, Now, Outbox, Output, ReceivedMutation, ReplyAddress, SubscriptionsInput};

/// The memory of the history reads that wait for the node's state. A gateway repeats those beyond it.
const MAX_WAITING_HISTORY_BYTES: usize = 16 << 20;

/// The executor's refusal of a mutation. It holds only if this node still led after the mutation arrived.
pub struct UnconfirmedRefusal {
    pub(crate) received: ReceivedMutation,
    pub(crate) error: CallError,
    pub(crate) term: Term,
}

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
        resumed_from: Option<Cursor>,
    },
    ReadLog {
        request: LogRequest,
        epoch: Option<Epoch>,
    },
    Bulk(BulkRequest),
    Refusal(Box<UnconfirmedRefusal>),
    Access(Box<UnconfirmedAccess>),
    Watch(Arc<Watch>),
    /// Its answer goes to the subscription machine, so its address is unused.
    WatchRefusal(EvaluationId, Arc<Auth>),
}

fn measure_join(rooms: &[RoomAddress], query: Option<&(Arc<str>, Arguments)>) -> usize {
    let room_bytes: usize = rooms.iter().map(|room| room.len()).sum();
    room_bytes + query.map_or(0, |(_, arguments)| arguments.payload.0.len())
}

impl Request {
    fn compute_usage(&self) -> Usage {
        let (auth, size_bytes) = match &self.kind {
            RequestKind::Call(call) => (&call.auth, call.arguments.payload.0.len()),
            RequestKind::Authorize { auth, rooms, query, .. } => (auth, measure_join(rooms, query.as_ref())),
            RequestKind::Access(access) => (&access.auth, measure_join(&access.rooms, access.call.as_ref())),
            RequestKind::Refusal(refusal) => {
                let mutation = &refusal.received.mutation;
                (&mutation.auth, mutation.arguments.payload.0.len())
            }
            RequestKind::Watch(watch) => (&watch.auth, watch.arguments.payload.0.len()),
            RequestKind::WatchRefusal(_, auth) => (auth, 0),
            // Only admins send these.
            RequestKind::ReadLog { .. } | RequestKind::Bulk(_) => return Usage::default(),
        };
        Usage { caller: auth.get_caller().clone(), size_bytes }
    }

    fn refuse(self, error: CallError, outbox: &mut Outbox) {
        match self.kind {
            RequestKind::Call(_) => outbox.refuse(self.address, error),
            RequestKind::Refusal(_) => outbox.redirect(self.address, false),
            RequestKind::Access(access) => access.work.refuse(error, outbox),
            RequestKind::Watch(watch) => outbox.push(Output::Subscriptions(SubscriptionsInput::Admit(
                self.address.link,
                watch.id,
                Err(error),
            ))),
            RequestKind::WatchRefusal(id, _) => {
                outbox.push(Output::Subscriptions(SubscriptionsInput::BarrierEnded(id, false)))
            }
            RequestKind::Authorize { .. } => outbox.refuse_authorization(self.address, error),
            RequestKind::ReadLog { .. } | RequestKind::Bulk(_) => outbox.refuse_admin(self.address, error),
        }
    }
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
            LinkRequest::Authorize { id, auth, rooms, query, after, resumed_from } => {
                (id, RequestKind::Authorize { auth, rooms, query, after, resumed_from })
            }
            LinkRequest::Admin { id, auth, request } => {
                if let Err(error) = self.version.check_revocation(&auth) {
                    return outbox.refuse_admin(ReplyAddress::new(link, id), error);
                }
                return self.handle_admin_request(now, ReplyAddress::new(link, id), request, outbox);
            }
            LinkRequest::SpentCredits(credits) => {
                return outbox.respond(link, LinkResponse::ReturnedCredits(credits));
            }
            LinkRequest::ReturnedCredits(Credits { channel, size_bytes }) => {
                return match channel {
                    Channel::Stream => self.streams.restore_credits(link, size_bytes),
                    Channel::Watches => {
                        outbox.push(Output::Subscriptions(SubscriptionsInput::Acknowledge(link, size_bytes)))
                    }
                    Channel::Requests | Channel::HotRooms => {}
                };
            }
            LinkRequest::Watch(request) => {
                match self.subscriptions.handle_watch_request(link, request, &self.version, outbox) {
                    Some(watch) => (watch.id.0, RequestKind::Watch(watch)),
                    None => return,
                }
            }
            LinkRequest::CheckRevocation { id, auth } => {
                let result = self.version.check_revocation(&auth);
                return outbox.respond(link, LinkResponse::RevocationChecked { id, result });
            }
            LinkRequest::StartStream { after, is_movable } => {
                if is_movable {
                    self.movable_streams.add_link(link);
                }
                self.subscriptions.open_stream(link, after, &self.version, outbox);
                return self.streams.request_start(link, after);
            }
            LinkRequest::Access(request) => {
                let needs_permits = self.streams.needs_permits(link);
                let Some(job) = self.subscriptions.handle_access_request(
                    link,
                    request,
                    needs_permits,
                    &self.version,
                    outbox,
                ) else {
                    return;
                };
                // A refused listener is told only once the frontier has reached its last event.
                self.streams.send_frontier(link, outbox);
                let auth = Arc::clone(&job.checks[0].auth);
                let (version, time_ms) = (self.version.clone(), self.members.get_time_ms(now));
                let (work, share) = (QueryWork::Access(job), Share::Joins);
                let request = QueryRequest {
                    work,
                    share,
                    version,
                    time_ms,
                    auth,
                    rooms: Vec::new(),
                    call: None,
                    is_time_confirmed: false,
                };
                return self.submit_job(now, request, outbox);
            }
            LinkRequest::Presence(report) => return self.integrations.forward_report(link, report, outbox),
            LinkRequest::ReportLoad(load) => {
                let summary = self.census.handle_report(now.monotonic, link, load);
                #[cfg(feature = "test-next-version")]
                if self.version.get_cluster_version().is_test_version() {
                    return outbox.respond(link, LinkResponse::NextLoads(summary));
                }
                return outbox.respond(link, LinkResponse::Loads(summary));
            }
            LinkRequest::Probe { id, padding, has_clients, is_avoiding } => {
                if is_avoiding {
                    self.movable_streams.record_avoidance(now.monotonic, link);
                }
                self.has_served_clients |= has_clients;
                let padding = create_probe_padding(!padding.is_empty());
                self.streams.send_frontier(link, outbox);
                return outbox
                    .respond(link, LinkResponse::Probed { id, applied_seq: self.version.seq(), padding });
            }
            LinkRequest::RelayToLeader => return self.relay_link(link, outbox),
            LinkRequest::Subscribe { id, rooms } => {
                return self.subscribe_rooms(link, id, rooms, outbox);
            }
            LinkRequest::Unsubscribe { rooms } => return self.unsubscribe_rooms(link, rooms, outbox),
            LinkRequest::ReadHistory { id, rooms, after, max_bytes } => {
                return self.deferred_history.push(HistoryRequest::new(link, id, rooms, after, max_bytes));
            }
        };
        let mut address = ReplyAddress::new(link, id);
        if let RequestKind::Call(call) = &kind {
            address = outbox.start_call(now.monotonic, address, self.version.catalog(), &call.name);
        }
        self.accept_request(now, Request { address, kind }, outbox);
    }

    fn relay_link(&mut self, link: LinkId, outbox: &mut Outbox) {
        let leader_name = self.consensus.leader.as_ref().filter(|leader| **leader != self.name);
        if let Some(leader) = self.consensus.members.iter().find(|member| Some(&member.name) == leader_name) {
            self.streams.close(link);
            outbox.push(Output::RelayLink(link, leader.peer_address.clone()));
        }
    }

    fn handle_admin_request(
        &mut self,
        now: Now,
        address: ReplyAddress,
        request: AdminRequest,
        outbox: &mut Outbox,
    ) {
        let deadline = self.command_deadlines.get_deadline(address.link, now);
        if request.is_command() && deadline.is_none() {
            return outbox.refuse_admin(address, create_late_command_error());
        }
        let operation = match request {
            AdminRequest::Init {} => AdminOperation::Initialize,
            AdminRequest::AddMember { name, peer_address } => AdminOperation::AddMember(name, peer_address),
            AdminRequest::AddReplica { name, peer_address } => AdminOperation::AddReplica(name, peer_address),
            AdminRequest::PromoteMember { name } => AdminOperation::SetRole(name, MemberRole::Voter),
            AdminRequest::DemoteMember { name } => AdminOperation::SetRole(name, MemberRole::Replica),
            AdminRequest::TransferLeader { name } => AdminOperation::TransferLeader(name),
            AdminRequest::RemoveMember { name } => AdminOperation::RemoveMember(name),
            AdminRequest::ReadmitMember { name } => AdminOperation::ReadmitMember(name),
            AdminRequest::Recover { lost, from, skip_damaged, latest_copies } => {
                AdminOperation::Recover { lost, from, skip_damaged, latest_copies }
            }
            AdminRequest::ReadLog { from, epoch, tables } => {
                let kind =
                    RequestKind::ReadLog { request: LogRequest::Lines(LogQuery { from, tables }), epoch };
                return self.accept_request(now, Request { address, kind }, outbox);
            }
            AdminRequest::Archive(request) => {
                let kind = RequestKind::ReadLog {
                    epoch: request.get_epoch(),
                    request: LogRequest::Archive(request),
                };
                return self.accept_request(now, Request { address, kind }, outbox);
            }
            AdminRequest::Backup(request) => {
                return self.accept_bulk_request(now, address, BulkRequest::Backup(request), outbox);
            }
            AdminRequest::Restore(mut request) => {
                // A time that is too early would leave actions that lost records have sent without `isUncertain`.
                if let RestoreRequest::Finish { time_ms: Some(time_ms), .. } = &mut request {
                    *time_ms = now.wall_ms.max(*time_ms);
                }
                return self.accept_bulk_request(now, address, BulkRequest::Restore(request), outbox);
            }
            AdminRequest::Table(request) => {
                return self.accept_bulk_request(now, address, BulkRequest::Table(request), outbox);
            }
            AdminRequest::GetUpgradeStatus {} | AdminRequest::FinalizeUpgrade {} => {
                let should_finalize = matches!(request, AdminRequest::FinalizeUpgrade {});
                let started = self.check_available().and_then(|()| {
                    self.upgrades.start_survey(now.monotonic, self.random.random(), address, should_finalize)
                });
                return started.unwrap_or_else(|error| outbox.refuse_admin(address, error));
            }
            AdminRequest::Verify {} => {
                return match self.check_available() {
                    Ok(()) => self.verifications.start(now.monotonic, address, self.random.random(), outbox),
                    Err(error) => outbox.refuse_admin(address, error),
                };
            }
        };
        outbox.push(Output::Driver(DriverInput::Admin(address, operation, deadline.unwrap_or_default())));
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
        let message = match self.unavailable {
            None => return Ok(()),
            Some(UnavailableReason::NoMajority) if self.consensus.role == Role::Sealed => {
                "the node is sealed by a forced recovery; use a ready node, or see `curlew status`"
            }
            Some(reason) => describe_reason(reason),
        };
        Err(CallError::system(SystemCode::Unavailable, message))
    }

    fn accept_request(&mut self, now: Now, request: Request, outbox: &mut Outbox) {
        let route = self.choose_route(&request, false);
        // Another node may lead although this one is unavailable.
        let route = match route {
            Route::Mutate => route,
            _ => self.check_available().map_or_else(Route::Refuse, |()| route),
        };
        self.follow_route(now, route, request, outbox);
    }

    /// Sends `refusal` after a read barrier.
    pub(super) fn confirm_refusal(&mut self, now: Now, refusal: UnconfirmedRefusal, outbox: &mut Outbox) {
        let request =
            Request { address: refusal.received.address, kind: RequestKind::Refusal(Box::new(refusal)) };
        self.follow_route(now, Route::Wait(None), request, outbox);
    }

    /// Runs the rules of `access` again after a read barrier.
    pub(super) fn confirm_access(&mut self, now: Now, access: Box<UnconfirmedAccess>, outbox: &mut Outbox) {
        let request = Request { address: access.work.get_address(), kind: RequestKind::Access(access) };
        self.accept_request(now, request, outbox);
    }

    /// Tells the subscription machine when a read barrier has passed.
    pub(super) fn confirm_watch_refusal(
        &mut self,
        now: Now,
        id: EvaluationId,
        auth: Arc<Auth>,
        outbox: &mut Outbox,
    ) {
        let (address, kind) = (ReplyAddress::new(LinkId(u64::MAX), 0), RequestKind::WatchRefusal(id, auth));
        self.accept_request(now, Request { address, kind }, outbox);
    }

    fn choose_route(&self, request: &Request, passed_barrier: bool) -> Route {
        match &request.kind {
            RequestKind::Call(call) => choose_call_route(&self.version, call, passed_barrier),
            RequestKind::Authorize { auth, rooms, query, after, .. } => {
                let query = query.as_ref().map(|(name, arguments)| (&**name, arguments));
                choose_join_route(&self.version, auth, rooms, query, *after, passed_barrier)
            }
            RequestKind::Watch(watch) => {
                let query = Some((&*watch.name, &watch.arguments));
                choose_join_route(&self.version, &watch.auth, &[], query, watch.after, passed_barrier)
            }
            RequestKind::Access(access) if access.epoch != self.version.epoch() => Route::Refuse(
                CallError::system(SystemCode::Unavailable, "the epoch changed during the request"),
            ),
            RequestKind::Access(access) if matches!(access.work, QueryWork::Authorize(..)) => {
                choose_join_route(&self.version, &access.auth, &[], None, None, passed_barrier)
            }
            RequestKind::ReadLog { .. }
            | RequestKind::Bulk(_)
            | RequestKind::Refusal(_)
            | RequestKind::WatchRefusal(..)
            | RequestKind::Access(_) => choose_read_route(&self.version, None, passed_barrier),
        }
    }

    fn follow_route(&mut self, now: Now, route: Route, request: Request, outbox: &mut Outbox) {
        match (route, request) {
            (Route::Refuse(error), request) => request.refuse(error, outbox),
            (Route::Wait(after), request) => match request.compute_usage() {
                usage if self.barriers.has_capacity_for(&usage.caller) => {
                    self.barriers.insert(now.monotonic, request, after, usage)
                }
                _ => {
                    request.refuse(create_overloaded_error("too many reads are waiting on this node"), outbox)
                }
            },
            (Route::Mutate, request) => outbox.redirect(request.address, false),
            (Route::Read, request) => self.start_read(now, request, outbox),
        }
    }

    fn send_refusal(&self, now: Now, refusal: UnconfirmedRefusal, outbox: &mut Outbox) {
        let UnconfirmedRefusal { received: ReceivedMutation { mutation, address, .. }, error, term } =
            refusal;
        if (self.consensus.role, self.consensus.term) != (Role::Leader, term) {
            return outbox.redirect(address, false);
        }
        // Another attempt may have committed during the barrier.
        let outcome = self.version.get_outcome(mutation.auth.subject.as_deref(), &mutation.call_id);
        if outcome.is_none()
            || !mutation.answer_from_state(&self.version, self.members.get_time_ms(now), address, outbox)
        {
            outbox.refuse(address, error);
        }
    }

    fn start_read(&mut self, now: Now, Request { address, kind }: Request, outbox: &mut Outbox) {
        let (version, time_ms) = (self.version.clone(), self.members.get_time_ms(now));
        let request = match kind {
            RequestKind::Call(call) => QueryRequest::from_call(address, call, version, time_ms),
            RequestKind::Authorize { auth, rooms, query, after, resumed_from } => {
                // The gateway sends `joined` only once its frontier has reached the version.
                self.streams.send_frontier(address.link, outbox);
                let (work, share) = (
                    QueryWork::Authorize(address, after.and_then(|after| after.branch), resumed_from),
                    Share::Joins,
                );
                QueryRequest {
                    work,
                    share,
                    version,
                    time_ms,
                    auth,
                    rooms,
                    call: query,
                    is_time_confirmed: false,
                }
            }
            RequestKind::Access(access) => {
                self.streams.send_frontier(address.link, outbox);
                let UnconfirmedAccess { work, time_ms, auth, rooms, call, .. } = *access;
                QueryRequest {
                    work,
                    share: Share::Joins,
                    version,
                    time_ms,
                    auth,
                    rooms,
                    call,
                    is_time_confirmed: true,
                }
            }
            RequestKind::Refusal(refusal) => return self.send_refusal(now, *refusal, outbox),
            RequestKind::Watch(watch) => {
                return outbox.push(Output::Subscriptions(SubscriptionsInput::Admit(
                    address.link,
                    watch.id,
                    Ok(()),
                )));
            }
            RequestKind::WatchRefusal(id, _) => {
                return outbox.push(Output::Subscriptions(SubscriptionsInput::BarrierEnded(id, true)));
            }
            RequestKind::Bulk(request) => return self.dispatch_bulk_request(address, request, outbox),
            RequestKind::ReadLog { request, epoch } => {
                if let Some(Err(error)) = epoch.map(|epoch| version.get_lineage().check_epoch(epoch)) {
                    return outbox.refuse_admin(address, error);
                }
                let read = LogRead::new(address, request, version, self.applied_index, time_ms);
                return outbox.push(Output::Driver(DriverInput::ReadLog(read)));
            }
        };
        self.submit_job(now, request, outbox);
    }

    fn submit_job(&self, now: Now, request: QueryRequest, outbox: &mut Outbox) {
        self.queries.submit(now.monotonic, [request], outbox);
        self.queries.wake_worker(outbox);
    }

    /// Moves on the requests that the inputs since the last step have made ready.
    pub(super) fn advance_requests(&mut self, now: Now, outbox: &mut Outbox) {
        while let Some(Released { request, passed_barrier }) =
            self.barriers.pop_released(self.applied_index, self.version.cursor())
        {
            self.follow_route(now, self.choose_route(&request, passed_barrier), request, outbox);
        }
        if let Some(id) = self.barriers.take_barrier_request() {
            outbox.push(Output::Driver(DriverInput::RequestBarrier(id)));
        }
        let mut waiting_bytes = 0;
        self.deferred_history.retain(|request| {
            if self.streams.can_read_history(request.link, &self.version) {
                if self.streams.needs_permits(request.link) {
                    let &HistoryRequest { link, id, ref rooms, after, max_bytes, .. } = request;
                    self.streams.send_frontier(link, outbox);
                    let read = PermittedRead { link, id, rooms: rooms.clone(), after, max_bytes };
                    outbox.push(Output::Subscriptions(SubscriptionsInput::ReadHistory(read)));
                } else {
                    self.streams.read_history(request, &self.version, outbox);
                }
                return false;
            }
            waiting_bytes += request.size_bytes;
            if waiting_bytes > MAX_WAITING_HISTORY_BYTES {
                outbox.respond(request.link, LinkResponse::AnswerDiscarded { id: request.id });
            }
            waiting_bytes <= MAX_WAITING_HISTORY_BYTES
        });
    }

    pub(super) fn expire_requests(&mut self, now: Now, outbox: &mut Outbox) {
        while let Some(request) = self.barriers.pop_expired(now.monotonic) {
            let message =
                format!("the node could not confirm within {CALL_TIMEOUT_MS} ms that it is up to date");
            request.refuse(CallError::system(SystemCode::Unavailable, message), outbox);
        }
        // The driver drops a barrier request when too many are pending.
        self.barriers.request_again();
    }

    /// Answers everything that waits, because the majority is lost and callers should go elsewhere.
    pub(super) fn abandon_requests(&mut self, outbox: &mut Outbox) {
        while let Some(request) = self.barriers.pop_expired(std::time::Duration::MAX) {
            request.refuse(self.check_available().expect_err("the node is unavailable"), outbox);
        }
        self.replies.redirect_all(outbox);
    }
}

fn create_overloaded_error(message: &str) -> CallError {
    CallError::system(SystemCode::Overloaded, message)
}
