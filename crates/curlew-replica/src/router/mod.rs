//! Serves the gateways' links with everything that follows from applied records: events, replies and statuses.
//!
//! This file holds the inputs and the node's availability. `requests` decides where a request goes.

mod barriers;
mod bulk;
mod census;
mod command_deadlines;
mod lag;
mod members;
mod movable_streams;
mod replies;
mod requests;
mod restricted_links;
mod streams;
mod subscribers;
mod top_level_limit;
mod upgrades;
mod verification;

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::{
    LinkRequest, LinkResponse, LinkStatus, MemberStatus, NodeLoad, NodeStatus, Role, STATUS_INTERVAL_MS,
    UnavailableReason,
};
use curlew_protocol::watch_link::EvaluationId;
use curlew_protocol::wire::BorrowedEvent;
use curlew_script::Compiler;
use curlew_state::{AppliedRecords, EventHashes, ReportedEvent, SizeLimit, State, Version};
use curlew_types::limits::MAJORITY_TIMEOUT_MS;
use curlew_types::{
    Auth, CallError, Catalog, ClusterVersion, Cursor, Epoch, LogIndex, NodeName, Position, Release,
    RoomAddress, Term,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use self::barriers::Barriers;
use self::census::GatewayCensus;
use self::command_deadlines::CommandDeadlines;
pub(crate) use self::command_deadlines::create_late_command_error;
use self::lag::LagMonitor;
use self::members::Members;
use self::movable_streams::MovableStreams;
pub(crate) use self::replies::ExecutedMutation;
use self::replies::PendingReplies;
use self::requests::Request;
pub(crate) use self::requests::UnconfirmedRefusal;
use self::streams::{HistoryRequest, Streams};
use self::top_level_limit::TopLevelLimits;
use self::upgrades::{ClusterView, Upgrades};
use self::verification::Verifications;
use crate::committed_log::{CommittedLogInput, LogStanding};
use crate::integrations::IntegrationFeed;
use crate::link_receiver::ServingState;
use crate::peer_message::{MemberReport, ReleaseReport, StateHash};
use crate::query_queue::QueryQueue;
use crate::query_worker::UnconfirmedAccess;
use crate::subscriptions::SubscriptionFeed;
use crate::{
    AccessResults, ApplierInput, DriverInput, ExecutorInput, InspectorInput, LinkId, LinkReceiver,
    Measurement, Now, Outbox, Output, PeerMessage, Queue, ReplicaConfig, StateMachine,
};

const TICK_INTERVAL: Duration = Duration::from_millis(STATUS_INTERVAL_MS);

/// An input of the [`Router`].
pub enum RouterInput {
    /// A gateway has connected.
    LinkOpened(LinkId),
    /// The link that has just opened has the gateway credential. It precedes the link's requests.
    LinkRestricted(LinkId),
    /// These rooms have left the stream of a restricted link, each once for a time that the router has added it.
    PermitsEnded(LinkId, Vec<RoomAddress>),
    /// The handshake of an open link has named a standalone gateway and its release.
    GatewayIdentified(LinkId, NodeName, Release),
    /// A gateway's next requests.
    LinkRequests(LinkId, Vec<LinkRequest>),
    /// A gateway has disconnected.
    LinkClosed(LinkId),
    /// The executor has run these mutations, and is about to propose their records.
    Executed(Vec<ExecutedMutation>),
    /// The executor has refused these mutations, on records that have since committed.
    Refused(Vec<UnconfirmedRefusal>),
    /// The executor has dropped its overlay, so the numbers of its records say nothing any more.
    OverlayDropped,
    /// A query worker has checked listeners' access.
    AccessChecked(AccessResults),
    /// A query worker needs a read barrier before it refuses a listener.
    ConfirmAccess(Box<UnconfirmedAccess>),
    /// The subscription machine needs a read barrier before an access function refuses this watcher.
    ConfirmRefusal(EvaluationId, Arc<Auth>),
    /// The subscription machine watches nothing, after this many requests.
    SubscriptionsIdle(u64),
    /// The process is about to exit, so gateways should move to other nodes.
    BeginShutdown,
    /// The node's `--env-file` has this [`MemberStatus::environment_hash`].
    SetEnvironmentHash(Option<u32>),
    /// The node's interpreters share this compiler.
    SetCompiler(Arc<Compiler>),
    /// The driver's periodic view of consensus.
    Consensus(Box<ConsensusView>),
    /// The read barrier with this id holds at this index.
    BarrierReached(u64, LogIndex),
    /// The applier has published a version.
    Applied {
        /// The version.
        version: Version,
        /// The last entry that it holds.
        index: LogIndex,
        /// The records since the previous version, or `None` if it was loaded from a checkpoint.
        records: Option<AppliedRecords>,
    },
    /// The applier is about to replace its state, and waits until the router has let go of it.
    ReleaseState,
    /// A member runs the survey of releases with this id.
    ReleasesRequested(NodeName, u64),
    /// A member answers this node's survey.
    ReleasesReported(NodeName, ReleaseReport),
    /// A member's periodic report.
    MemberReported(NodeName, MemberReport),
    /// A member asks for this node's hash at a marker.
    HashRequested(NodeName, Cursor),
    /// A member's hash at a marker.
    HashReported(NodeName, Cursor, StateHash),
    /// This node's hash at a marker.
    HashComputed(Cursor, Result<(u128, EventHashes), CallError>),
}

/// What the router needs to know of consensus.
pub struct ConsensusView {
    pub(crate) observed_at: Duration,
    pub(crate) cluster_id: Option<u64>,
    pub(crate) epoch: Epoch,
    pub(crate) role: Role,
    pub(crate) leader: Option<NodeName>,
    pub(crate) term: Term,
    pub(crate) members: Vec<MemberStatus>,
    pub(crate) leader_commit_index: LogIndex,
    /// While this node accepts proposals, the end of the log when that began.
    pub(crate) writable_after: Option<LogIndex>,
    pub(crate) has_majority: bool,
    pub(crate) is_settled: bool,
    pub(crate) is_removed: bool,
    pub(crate) not_ready_reason: Option<String>,
    pub(crate) loss_delay: Duration,
    pub(crate) majority_round_trips: (Duration, Duration),
}

/// The state machine that serves the gateways' links. It starts before the disk is read.
pub struct Router {
    name: NodeName,
    client_url: Option<String>,
    zone: Option<Arc<str>>,
    random: ChaCha8Rng,
    consensus: Box<ConsensusView>,
    version: Version,
    applied_index: LogIndex,
    /// The catalog of the last deploy whose bundle the executor was asked to load.
    loaded_catalog: Arc<Catalog>,
    unavailable: Option<UnavailableReason>,
    is_shutting_down: bool,
    next_tick_at: Duration,
    /// See [`LinkStatus::batch_interval_us`].
    batch_interval: Duration,
    lag: LagMonitor,
    members: Members,
    /// The size limit that this node can hold.
    size_limit: SizeLimit,
    top_level_limits: TopLevelLimits,
    barriers: Barriers<Request>,
    replies: PendingReplies,
    queries: QueryQueue,
    receiver: LinkReceiver,
    streams: Streams,
    movable_streams: MovableStreams,
    /// See [`NodeLoad::query_wait_us`].
    query_wait: Duration,
    /// Whether a gateway with traffic has probed its stream since the last tick.
    has_served_clients: bool,
    subscriptions: SubscriptionFeed,
    integrations: IntegrationFeed,
    /// See [`MemberStatus::environment_hash`].
    environment_hash: Option<u32>,
    compiler: Arc<Compiler>,
    /// History reads that wait until the node's state reaches their stream's frontier again.
    deferred_history: Vec<HistoryRequest>,
    verifications: Verifications,
    release: Release,
    upgrades: Upgrades,
    census: GatewayCensus,
    command_deadlines: CommandDeadlines,
}

impl Router {
    /// Creates a router that refuses requests until it hears from the driver and the applier.
    pub fn new(config: &ReplicaConfig) -> Self {
        let describe_peer = |(name, address): (&NodeName, &String)| MemberStatus {
            name: name.clone(),
            peer_address: address.clone(),
            ..MemberStatus::default()
        };
        let consensus = Box::new(ConsensusView {
            observed_at: Duration::ZERO,
            cluster_id: None,
            epoch: Epoch::default(),
            role: Role::Recovering,
            leader: None,
            term: Term(0),
            members: config.peers.iter().map(describe_peer).collect(),
            leader_commit_index: LogIndex(0),
            writable_after: None,
            has_majority: false,
            is_settled: false,
            is_removed: false,
            not_ready_reason: Some("reading the data directory".to_owned()),
            loss_delay: Duration::ZERO,
            majority_round_trips: Default::default(),
        });
        let queries = QueryQueue::new(config.query_worker_count);
        Self {
            name: config.name.clone(),
            client_url: config.client_url.clone(),
            zone: config.zone.clone(),
            random: ChaCha8Rng::from_seed(config.derive_seed("router")),
            consensus,
            version: State::new().publish(),
            applied_index: LogIndex(0),
            loaded_catalog: Arc::default(),
            unavailable: Some(UnavailableReason::NoMajority),
            is_shutting_down: false,
            next_tick_at: Duration::ZERO,
            batch_interval: Duration::ZERO,
            lag: LagMonitor::default(),
            members: Members::default(),
            size_limit: config.size_limit,
            top_level_limits: TopLevelLimits::new(config.interpreter_count),
            barriers: Barriers::new(),
            replies: PendingReplies::default(),
            receiver: LinkReceiver::new(queries.clone()),
            queries,
            streams: Streams::new(config.max_subscription_bytes),
            movable_streams: MovableStreams::default(),
            query_wait: Duration::ZERO,
            has_served_clients: false,
            subscriptions: SubscriptionFeed::default(),
            integrations: IntegrationFeed::default(),
            environment_hash: None,
            compiler: Compiler::new(false),
            deferred_history: Vec::new(),
            verifications: Verifications::default(),
            release: config.release.clone(),
            upgrades: Upgrades::default(),
            census: GatewayCensus::default(),
            command_deadlines: CommandDeadlines::default(),
        }
    }

    /// Returns the entry for the requests of this router's links.
    pub fn get_receiver(&self) -> LinkReceiver {
        self.receiver.clone()
    }

    /// Lets the receiver serve from the current version. The step's outputs, and any cursor in them, follow it.
    fn publish_state(&self) {
        let proof_expires_at = self.consensus.observed_at + Duration::from_millis(MAJORITY_TIMEOUT_MS);
        self.receiver.publish_state(self.members.get_clock().map(|clock| ServingState {
            version: self.version.clone(),
            clock,
            is_leader: self.consensus.role == Role::Leader,
            available_until: if self.unavailable.is_none() { proof_expires_at } else { Duration::ZERO },
        }));
    }

    fn handle_consensus(&mut self, now: Now, view: Box<ConsensusView>) {
        if view.has_majority {
            self.lag.record_commit(view.observed_at, view.leader_commit_index);
        }
        let previous = std::mem::replace(&mut self.consensus, view);
        if previous.is_settled != self.consensus.is_settled {
            self.next_tick_at = now.monotonic;
        }
        if (&previous.leader, previous.term) != (&self.consensus.leader, self.consensus.term) {
            // The other gateways and members learn of the change at once.
            self.next_tick_at = now.monotonic;
        }
    }

    /// Answers the calls and streams the events of `records`, which end with `self.version`.
    fn handle_records(&mut self, now: Now, previous: Cursor, records: AppliedRecords, outbox: &mut Outbox) {
        let end = self.version.cursor();
        if self.unavailable != Some(UnavailableReason::NoMajority) {
            self.streams.queue_revocations(&self.version);
            self.streams.dispatch(
                previous,
                end,
                records.list_events().map(|ReportedEvent { position, room, name, data }| BorrowedEvent {
                    position,
                    room,
                    name,
                    data,
                }),
            );
        }
        // Every node applies every attempt, and only the leader counts it.
        let is_leader = self.consensus.role == Role::Leader;
        for record in records.iter() {
            if is_leader && let Some(task) = &record.decode_task() {
                outbox.record(Measurement::TaskCommitted(task));
                self.integrations.record_task(&self.version, task);
            }
            if let Some(marker_id) = record.get_verify_marker() {
                assert_eq!(record.seq, self.version.seq(), "the applier publishes right after a marker");
                self.verifications.handle_marker(now.monotonic, marker_id, &self.version);
            }
            if self.replies.get_size().0 == 0 {
                continue;
            }
            let cursor = if previous.branch == end.branch {
                Cursor { position: Position::end_of(record.seq), ..end }
            } else {
                self.version.get_record_cursor(record.seq)
            };
            self.replies.handle_record(cursor, record.decode_call(), outbox);
        }
    }

    /// Only the router sends packed values, so these precede every one that names them.
    fn send_shapes(&self, link: LinkId, outbox: &mut Outbox) {
        let shapes = self.version.catalog().shapes();
        if !shapes.is_empty() {
            outbox.respond(link, LinkResponse::Shapes(Arc::clone(shapes)));
        }
    }

    fn release_state(&mut self, outbox: &mut Outbox) {
        self.version = State::new().publish();
        self.applied_index = LogIndex(0);
        self.lag.reset();
        self.barriers.reset();
        self.verifications.release_versions();
        self.subscriptions.release_version(outbox);
        outbox.push(Output::Inspector(InspectorInput::ReleaseState));
        outbox.push(Output::Applier(ApplierInput::StateReleased));
    }

    fn find_unavailable_reason(&self, now: Now) -> Option<UnavailableReason> {
        let view_age = now.monotonic.saturating_sub(self.consensus.observed_at);
        if self.is_shutting_down || self.consensus.is_removed {
            Some(UnavailableReason::ShuttingDown)
        } else if self.consensus.role == Role::Uninitialized {
            Some(UnavailableReason::Uninitialized)
        } else if !self.consensus.has_majority || view_age > Duration::from_millis(MAJORITY_TIMEOUT_MS) {
            Some(UnavailableReason::NoMajority)
        } else if !self.lag.is_caught_up()
            || self.members.get_clock().is_none()
            || self.version.epoch() == Epoch::default()
            || self.version.epoch() != self.consensus.epoch
        {
            Some(UnavailableReason::CatchingUp)
        } else {
            None
        }
    }

    /// Tells the gateways of a change in availability, before any refusal that follows from it.
    fn update_availability(&mut self, now: Now, outbox: &mut Outbox) {
        self.lag.update(now.monotonic, self.applied_index);
        let unavailable = self.find_unavailable_reason(now);
        if unavailable == self.unavailable {
            return;
        }
        match unavailable {
            Some(reason) => tracing::info!(?reason, "the node is unavailable"),
            None => tracing::info!(applied_seq = self.version.seq().0, "the node is available"),
        }
        self.unavailable = unavailable;
        self.send_reports(now, outbox);
        if unavailable == Some(UnavailableReason::NoMajority) {
            self.abandon_requests(outbox);
        }
    }

    fn is_ready(&self) -> bool {
        self.unavailable.is_none() && self.consensus.is_settled
    }

    fn create_status(&self, now: Now) -> Box<LinkStatus> {
        let detail = self.consensus.not_ready_reason.clone();
        let node = NodeStatus {
            name: self.name.clone(),
            zone: self.zone.clone(),
            role: self.consensus.role,
            leader: self.consensus.leader.clone(),
            term: self.consensus.term.0,
            epoch: self.version.epoch(),
            applied_seq: self.version.seq(),
            ready: self.is_ready(),
            detail: detail.or_else(|| self.unavailable.map(|reason| describe_reason(reason).to_owned())),
            members: self
                .consensus
                .members
                .iter()
                .map(|member| self.members.describe(member, self.consensus.leader.as_ref()))
                .collect(),
        };
        let time_ms = self.members.get_time_ms(now).max(self.version.time_ms());
        Box::new(LinkStatus {
            unavailable: self.unavailable,
            cluster_id: self.consensus.cluster_id,
            lineage: self.version.get_lineage().clone(),
            cluster_version: self.version.get_cluster_version(),
            time_ms,
            batch_interval_us: self.batch_interval.as_micros() as u32,
            load: NodeLoad {
                stream_count: self.movable_streams.get_stream_count(),
                query_wait_us: self.query_wait.as_micros() as u32,
                is_balancing_turn: false,
                loss_delay_us: self.consensus.loss_delay.as_micros() as u32,
                is_avoided: self.movable_streams.is_avoided(now.monotonic),
            },
            node,
        })
    }

    fn record_report(&mut self, now: Now, name: NodeName, report: MemberReport) {
        // A node with `--no-compile` or another release does not repeat the mismatch, so a rolling restart can clear it.
        if report.has_compiler_mismatch && report.release == self.release && self.compiler.is_enabled() {
            tracing::warn!(
                member = &*name,
                "a member reports a compiler mismatch, so this node runs everything in QuickJS"
            );
            self.compiler.record_mismatch();
        }
        self.top_level_limits.insert_limit(name.clone(), report.max_top_level_bytes);
        self.members.insert(now, name, report);
    }

    /// Reports to the other members and to the gateways.
    fn send_reports(&mut self, now: Now, outbox: &mut Outbox) {
        let report = MemberReport {
            cluster_id: self.consensus.cluster_id,
            wall_ms: now.wall_ms,
            role: self.consensus.role,
            applied_seq: self.version.seq(),
            is_ready: self.is_ready(),
            client_url: self.client_url.clone(),
            size_limit: self.size_limit,
            environment_hash: self.environment_hash,
            release: self.release.clone(),
            max_top_level_bytes: self.top_level_limits.compute_node_limit_bytes(self.size_limit.memory_bytes),
            zone: self.zone.clone(),
            has_compiler_mismatch: self.compiler.has_mismatch(),
            clock: self.members.create_clock_report(now),
        };
        for member in self.consensus.members.iter().filter(|member| member.name != self.name) {
            outbox.send(&member.name, PeerMessage::MemberReport(report.clone()));
        }
        self.record_report(now, self.name.clone(), report);
        let ConsensusView { members, is_settled, .. } = &*self.consensus;
        if let Some(clock) = self.members.update_clock(now, members, *is_settled, self.version.time_ms()) {
            let limit_bytes =
                self.top_level_limits.choose_limit_bytes(members, self.version.size_limit().memory_bytes);
            outbox.push(Output::Executor(ExecutorInput::SetMaxTopLevelBytes(limit_bytes)));
            let member = self.members.find_upgrading_member(
                members,
                &self.release,
                self.version.get_version_of_next_record(),
            );
            outbox.push(Output::Executor(ExecutorInput::SetUpgradingMember(member)));
            let lag_ms = clock.estimate_lag_ms(now, self.consensus.majority_round_trips);
            outbox.push(Output::Executor(ExecutorInput::SetClockLag(lag_ms)));
            outbox.push(Output::Executor(ExecutorInput::SetClock(clock)));
        }
        if self.consensus.role == Role::Leader
            && self.is_ready()
            && let Some(limit) = self.members.choose_size_limit(members, self.version.size_limit())
        {
            outbox.push(Output::Executor(ExecutorInput::SetSizeLimit(limit)));
        }
        let status = self.create_status(now);
        let turn_link = self.movable_streams.take_turn(now.monotonic);
        for link in self.streams.links().collect::<Vec<_>>() {
            let mut status = status.clone();
            status.load.is_balancing_turn = turn_link == Some(link);
            self.streams.send_frontier(link, outbox);
            outbox.respond(link, LinkResponse::Status(status));
            if let Some(request) = self.integrations.get_presence_request() {
                outbox.respond(link, LinkResponse::Presence(request));
            }
        }
    }

    fn tick(&mut self, now: Now, outbox: &mut Outbox) {
        self.next_tick_at = now.monotonic + TICK_INTERVAL;
        let interval = self.receiver.measure_batch_interval(now.monotonic);
        if std::mem::replace(&mut self.batch_interval, interval) != interval {
            outbox.push(Output::Executor(ExecutorInput::SetBatchInterval(interval)));
        }
        let is_caught_up = self.consensus.writable_after.is_some_and(|index| index <= self.applied_index);
        let term =
            (self.consensus.role == Role::Leader).then_some((self.consensus.epoch, self.consensus.term));
        self.integrations.handle_tick(term, is_caught_up, &self.version, &mut self.random, outbox);
        let ConsensusView { leader, members, .. } = &*self.consensus;
        self.integrations.report_succession(&self.name, leader.as_ref(), members, &self.version, outbox);
        self.query_wait = self.queries.take_mean_wait();
        self.send_reports(now, outbox);
        if std::mem::take(&mut self.has_served_clients) {
            outbox.push(Output::Driver(DriverInput::ClientsServed));
        }
        self.expire_requests(now, outbox);
        self.queries.tick(now.monotonic, outbox);
        outbox.record(Measurement::QueueSize(Queue::Mutations, self.replies.get_size()));
        let time_ms = self.members.get_time_ms(now);
        let standing = match (self.consensus.role, self.unavailable) {
            (Role::Sealed, _) => LogStanding::Sealed,
            (_, Some(_)) => LogStanding::Unavailable,
            (_, None) => LogStanding::Serving(time_ms),
        };
        outbox.push(Output::CommittedLog(CommittedLogInput::SetStanding(standing)));
        outbox.record(Measurement::State(&self.version, time_ms));
        outbox.record(Measurement::ClockOffset(now.wall_ms.wrapping_sub(time_ms).cast_signed()));
        let leader = self.consensus.leader.as_ref();
        let (version, members) = (self.version.get_cluster_version(), &self.consensus.members);
        // A member of an earlier version would not keep its version pinned meanwhile.
        let first_member = (version > ClusterVersion::FIRST).then_some(&self.name);
        self.verifications.tick(now.monotonic, leader, members, first_member, outbox);
        let cluster = ClusterView { version, time_ms: time_ms.max(self.version.time_ms()), leader, members };
        self.upgrades.advance_requests(now.monotonic, &cluster, outbox);
        // A node that is catching up would load every deploy in the log that it replays.
        if self.unavailable.is_none() && !Arc::ptr_eq(&self.loaded_catalog, self.version.catalog()) {
            self.loaded_catalog = Arc::clone(self.version.catalog());
            outbox.push(Output::Executor(ExecutorInput::LoadBundle(self.version.clone())));
        }
    }
}

fn describe_reason(reason: UnavailableReason) -> &'static str {
    match reason {
        UnavailableReason::Uninitialized => "the cluster is not initialized; run `curlew init`",
        UnavailableReason::NoMajority => "the node is not in touch with a majority",
        UnavailableReason::CatchingUp => "the node is catching up",
        UnavailableReason::ShuttingDown => "the node is shutting down or was removed from the cluster",
    }
}

impl StateMachine for Router {
    type Input = RouterInput;

    fn handle_input(&mut self, now: Now, input: RouterInput, outbox: &mut Outbox) {
        match input {
            RouterInput::LinkOpened(link) => {
                self.update_availability(now, outbox);
                self.streams.open(link);
                self.command_deadlines.add_link(link, now);
                outbox.respond(link, LinkResponse::Status(self.create_status(now)));
                self.send_shapes(link, outbox);
            }
            RouterInput::LinkRestricted(link) => {
                outbox.push(Output::Applier(ApplierInput::KeepRecentEvents));
                self.streams.restrict_link(link);
                self.require_permits(outbox);
            }
            RouterInput::PermitsEnded(link, rooms) => self.streams.unsubscribe(link, &rooms),
            RouterInput::LinkRequests(link, requests) => {
                self.update_availability(now, outbox);
                requests.into_iter().for_each(|request| self.handle_link_request(now, link, request, outbox));
            }
            RouterInput::GatewayIdentified(link, name, release) => {
                self.upgrades.add_gateway(link, name, release)
            }
            RouterInput::LinkClosed(link) => {
                self.upgrades.remove_link(link);
                self.command_deadlines.remove_link(link);
                self.streams.close(link);
                self.movable_streams.remove_link(link);
                self.subscriptions.close_link(link, outbox);
                self.integrations.close_link(link, outbox);
                self.deferred_history.retain(|request| request.link != link);
            }
            RouterInput::Executed(executed) => self.replies.insert_all(executed),
            RouterInput::Refused(refusals) => {
                refusals.into_iter().for_each(|refusal| self.confirm_refusal(now, refusal, outbox));
            }
            RouterInput::OverlayDropped => self.replies.redirect_all(outbox),
            RouterInput::AccessChecked(results) => self.handle_access_results(results, outbox),
            RouterInput::ConfirmAccess(access) => self.confirm_access(now, access, outbox),
            RouterInput::ConfirmRefusal(id, auth) => self.confirm_watch_refusal(now, id, auth, outbox),
            RouterInput::SubscriptionsIdle(request_count) => {
                self.subscriptions.deactivate(request_count, outbox)
            }
            RouterInput::BeginShutdown => {
                self.is_shutting_down = true;
                outbox.push(Output::Driver(DriverInput::BeginShutdown));
            }
            RouterInput::SetEnvironmentHash(hash) => self.environment_hash = hash,
            RouterInput::SetCompiler(compiler) => self.compiler = compiler,
            RouterInput::Consensus(view) => self.handle_consensus(now, view),
            RouterInput::BarrierReached(id, index) => self.barriers.record_barrier(id, index),
            RouterInput::Applied { version, index, mut records } => {
                let has_new_shapes =
                    !Arc::ptr_eq(self.version.catalog().shapes(), version.catalog().shapes());
                let previous = std::mem::replace(&mut self.version, version).cursor();
                if has_new_shapes {
                    self.streams.links().for_each(|link| self.send_shapes(link, outbox));
                }
                self.applied_index = index;
                self.require_permits(outbox);
                if previous.epoch != self.version.epoch() {
                    // An index of the previous history may be beyond the end of this one's log.
                    self.barriers.reset();
                }
                self.subscriptions.handle_version(previous, &self.version, records.as_mut(), outbox);
                match records.filter(|_| previous.epoch == self.version.epoch()) {
                    Some(records) => self.handle_records(now, previous, records, outbox),
                    None => self.replies.redirect_all(outbox),
                }
            }
            RouterInput::ReleaseState => self.release_state(outbox),
            // Another cluster's node has no say in the clock or the size limit, and is no ready member.
            RouterInput::MemberReported(_, MemberReport { cluster_id: Some(id), .. })
                if self.consensus.cluster_id.is_some_and(|own_id| own_id != id) => {}
            RouterInput::MemberReported(name, report) => self.record_report(now, name, report),
            RouterInput::HashRequested(from, cursor) => {
                if let Some(hash) = self.verifications.get_hash(cursor, outbox) {
                    outbox.send(&from, PeerMessage::Hash { cursor, hash });
                }
            }
            RouterInput::HashReported(from, cursor, hash) => {
                self.verifications.handle_member_hash(now.monotonic, &from, cursor, hash);
            }
            RouterInput::ReleasesRequested(from, survey_id) => {
                let (release, gateways) = (self.release.clone(), self.upgrades.list_gateways());
                let cluster_version = self.version.get_cluster_version();
                outbox.send(&from, ReleaseReport { survey_id, cluster_version, release, gateways }.into());
            }
            RouterInput::ReleasesReported(from, report) => self.upgrades.handle_report(from, report),
            RouterInput::HashComputed(cursor, result) => {
                self.verifications.handle_local_hash(cursor, result, outbox)
            }
        }
    }

    fn run_step(&mut self, now: Now, outbox: &mut Outbox) -> Option<Duration> {
        self.update_availability(now, outbox);
        if now.monotonic >= self.next_tick_at {
            self.tick(now, outbox);
        }
        self.advance_requests(now, outbox);
        let has_more_history = self.unavailable != Some(UnavailableReason::NoMajority)
            && self.streams.advance(&self.version, self.unavailable.is_none(), outbox);
        self.streams.send_events(outbox);
        self.subscriptions.forward_responses(outbox);
        self.integrations.finish_step(outbox);
        self.publish_state();
        Some(if has_more_history { now.monotonic } else { self.next_tick_at })
    }
}
