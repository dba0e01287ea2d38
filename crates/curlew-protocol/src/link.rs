//! The link between a gateway and a node: a reliable, ordered pair of message streams that carries
//! many clients' requests, and one *event stream* for the rooms that the gateway subscribes to.
//!
//! The event stream has a *frontier*: the position through which the node has sent every event of
//! every subscribed room, or a gap notice for it. The frontier never moves backwards within a link.

use std::sync::Arc;

use curlew_queue::Share;
use curlew_types::{
    ACKNOWLEDGE_PROCEDURE, Arguments, Auth, CallError, CallId, CallResult, ClusterVersion, Cursor,
    EndedBranches, Epoch, Event, Gap, Lineage, NodeName, Position, RESERVED_PREFIX, Revocation, RoomAddress,
    Seq, SessionCall, ShapeTable,
};
use serde::{Deserialize, Serialize};

use crate::access::{AccessRequest, AccessResponse, AccessVerdict};
use crate::admin::{AdminRequest, IMPORT_PROCEDURE};
use crate::flow_control::Credits;
use crate::permits::PermitResponse;
use crate::presence::{PresenceReport, PresenceRequest};
pub use crate::request_id::RequestId;
use crate::watch_link::{WatchRequest, WatchResponse};
use crate::wire::{EventList, binary};

/// How often a node sends [`LinkResponse::Status`].
pub const STATUS_INTERVAL_MS: u64 = 100;

/// How often a gateway's shard sends [`LinkRequest::ReportLoad`].
pub const LOAD_REPORT_INTERVAL_MS: u64 = 1_000;

/// The size of a probe's padding. It exceeds an Ethernet MTU, so a padded probe includes a full-size packet.
const PROBE_PADDING_BYTES: usize = 1_500;

/// Returns the `padding` of a [`LinkRequest::Probe`] or a [`LinkResponse::Probed`].
pub fn create_probe_padding(is_padded: bool) -> String {
    " ".repeat(if is_padded { PROBE_PADDING_BYTES } else { 0 })
}

/// A message from a gateway.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LinkRequest {
    /// Starts the event stream, once per link. Answered by `StreamStarted` when the node is
    /// available and has applied `after`. The node replays the history from there for the rooms
    /// that are subscribed by then, so a gateway that switches nodes sends `Subscribe` first.
    StartStream {
        /// The frontier of the gateway's previous link, or `None` to start at the present.
        after: Option<Cursor>,
        /// Whether the gateway prefers no node, so that the stream counts in [`NodeLoad::stream_count`].
        is_movable: bool,
    },
    /// Adds rooms to the event stream. Answered by `Subscribed`. It checks no access, so a restricted link needs a
    /// [permit](crate::permits) too.
    Subscribe {
        /// Echoed in the response.
        id: RequestId,
        /// The rooms.
        rooms: Vec<RoomAddress>,
    },
    /// Removes rooms from the event stream.
    Unsubscribe {
        /// The rooms.
        rooms: Vec<RoomAddress>,
    },
    /// Calls a procedure. Answered by `Reply` or `Redirect`.
    Call {
        /// Echoed in the response.
        id: RequestId,
        /// The call.
        call: Call,
    },
    /// Checks access to rooms and runs a query, both on one version. Answered by `Authorized`.
    Authorize {
        /// Echoed in the response.
        id: RequestId,
        /// The caller.
        auth: Arc<Auth>,
        /// The rooms.
        rooms: Vec<RoomAddress>,
        /// The query, which runs only if every room is allowed.
        query: Option<(Arc<str>, Arguments)>,
        /// The version includes this cursor. Without one, or if it is of another epoch or ahead of
        /// the node, the version includes everything that committed before the request.
        after: Option<Cursor>,
        /// The cursor of a resume. See [`Authorization::late_grants`].
        #[serde(default)]
        resumed_from: Option<Cursor>,
    },
    /// Reads a page of the history, up to the frontier at most. Answered by `History`, in stream
    /// order. Allowed only after `StreamStarted`. On a restricted link, the page ends with the first of its rooms' permits.
    ReadHistory {
        /// Echoed in the response.
        id: RequestId,
        /// The rooms.
        rooms: Vec<RoomAddress>,
        /// The page starts after this position of the stream's epoch.
        after: Position,
        /// The page ends at the first event that takes its data past this size.
        max_bytes: u32,
    },
    /// An admin's request. The gateway has checked the role. Answered by `Admin`.
    Admin {
        /// Echoed in the response.
        id: RequestId,
        /// The caller, whose token may have been revoked.
        auth: Arc<Auth>,
        /// The request.
        request: AdminRequest,
    },
    /// Checks a token against the revocations that the node has applied. Answered by `RevocationChecked`
    /// ahead of any later request, even if the node does not serve.
    CheckRevocation {
        /// Echoed in the response.
        id: RequestId,
        /// The caller.
        auth: Arc<Auth>,
    },
    /// Checks listeners' access again. Allowed only after `StreamStarted`.
    Access(AccessRequest),
    /// Starts, stops or acknowledges live queries.
    Watch(WatchRequest),
    /// Answers the leader's `Presence`.
    Presence(PresenceReport),
    /// Reports the gateway's load to the leader. Answered by `Loads`.
    ReportLoad(GatewayLoad),
    /// Makes a follower pass every later message of the link to and from the node that it now follows. It must
    /// be the link's first request, and the next must wait for a `Status` of that leader.
    RelayToLeader,
    /// Asks how far the node has applied. Answered by `Probed`, after the event stream through there.
    Probe {
        /// Echoed in the response.
        id: RequestId,
        /// Ignored bytes, which expose a path that drops large packets.
        padding: String,
        /// Whether the link carries the stream of a shard with traffic. The leadership stays near such nodes.
        has_clients: bool,
        /// Whether the shard has lately moved its stream away, because this node was slow.
        #[serde(default)]
        is_avoiding: bool,
    },
    /// Answered by `ReturnedCredits` at once, even if the node does not serve.
    SpentCredits(Credits),
    /// Answers `SpentCredits`.
    ReturnedCredits(Credits),
}

/// A procedure call.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    /// The caller.
    pub auth: Arc<Auth>,
    /// The procedure's name.
    pub name: Arc<str>,
    /// Its arguments.
    pub arguments: Arguments,
    /// How the node runs it.
    pub mode: CallMode,
    /// Why the gateway refuses this attempt for good. The leader still has to look for another attempt of
    /// the call, and to let the next call of its session run.
    pub refusal: Option<Box<CallError>>,
}

/// How long a call was in each stage of the node that answered it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StageTimes {
    /// The wait for the executor or a query worker.
    pub queue_us: u32,
    /// The rest of a query's time, or a mutation's time from then until its record was proposed.
    pub run_us: u32,
    /// The time from then until that record was applied.
    pub commit_us: u32,
}

impl Call {
    /// Returns the share of a node's time that the call counts against, if its procedure exists.
    pub fn get_share(&self) -> Share {
        // These two are sent in bulk, by programs that do not wait for each other.
        let is_bulk = || [IMPORT_PROCEDURE, ACKNOWLEDGE_PROCEDURE].contains(&&*self.name);
        if !self.auth.is_admin() {
            Share::Calls(Arc::clone(&self.name))
        } else if self.name.starts_with(RESERVED_PREFIX) && !is_bulk() {
            Share::Commands
        } else {
            Share::AdminCalls(Arc::clone(&self.name))
        }
    }
}

/// How a node runs a [`Call`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum CallMode {
    /// As a query, on a version chosen as for [`LinkRequest::Authorize`].
    Query {
        /// The newest cursor that the caller has seen.
        #[serde(with = "binary")]
        after: Option<Cursor>,
    },
    /// As a session's mutation.
    Session {
        /// A [`CallId::Session`].
        call_id: CallId,
        /// Its relation to the session's other calls.
        order: SessionCall,
        /// The epoch of its first send.
        #[serde(with = "binary")]
        epoch: Epoch,
        /// The cluster time of its first send.
        first_sent_ms: u64,
    },
    /// As whichever kind the procedure is, for HTTP.
    Any {
        /// A mutation's [`CallId::Key`] or [`CallId::Generated`]. A gateway resends a mutation on
        /// another link only within `CALL_TIMEOUT_MS` of the first send, and in the same epoch.
        call_id: CallId,
        /// A hash of the name and the arguments if the id is a key, which tells a retry from a reuse of it.
        fingerprint: u128,
        /// The cursor for a query.
        #[serde(with = "binary")]
        after: Option<Cursor>,
        /// The epoch of the gateway's event stream, which the gateway sets when it sends the call.
        #[serde(with = "binary")]
        epoch: Epoch,
        /// The cluster time of this attempt, which the gateway sets whenever it sends the call. An
        /// attempt that the network delays must not run after its duplicate's outcome has expired.
        sent_ms: u64,
    },
}

/// A message from a node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LinkResponse {
    /// Sent first, on every change of `unavailable`, and every [`STATUS_INTERVAL_MS`].
    Status(Box<LinkStatus>),
    /// The event stream starts, or restarts because the epoch changed. Subscriptions are kept.
    StreamStarted {
        /// The frontier: `StartStream`'s `after` if it is of this history, or else the present.
        frontier: Cursor,
    },
    /// The next part of the event stream. Also sent without events, to advance the frontier.
    Events {
        /// Notices that precede `events`.
        gaps: Vec<Gap>,
        /// The subscribed rooms' events after the previous frontier, in order.
        events: EventList,
        /// The new frontier.
        frontier: Position,
    },
    /// Every `Events` after this message includes the rooms.
    Subscribed {
        /// The request's id.
        id: RequestId,
    },
    /// Answers `Call`.
    Reply {
        /// The request's id.
        id: RequestId,
        /// The return value or error.
        result: CallResult,
        /// The end of the mutation's record, or of the prefix that the query read. A mutation has
        /// it exactly when `result` is its stored outcome.
        cursor: Option<Cursor>,
        /// How long the call waited in the node's queue, or 0 if few calls of its procedure were waiting.
        /// The gateway sizes its credits for that procedure by it.
        queue_delay_us: u32,
        /// Set if the call failed, or was on the node for 10 ms or more.
        stage_times: Option<StageTimes>,
    },
    /// Answers a `Call` that only the leader can answer, because this node does not lead or has ceased to.
    Redirect {
        /// The request's id.
        id: RequestId,
        /// Whether this attempt may have committed, or may still commit.
        may_have_run: bool,
    },
    /// Says that a `Call` waits for an earlier call of its session, and not for the executor. Its answer follows later.
    Parked {
        /// The request's id.
        id: RequestId,
    },
    /// Answers `Authorize`. Its version is at or after the frontier at which the node read the
    /// request. It is not in stream order: the frontier may be before or after that version.
    Authorized {
        /// The request's id.
        id: RequestId,
        /// The verdicts, or why there are none.
        result: Result<Authorization, CallError>,
    },
    /// Answers `ReadHistory`.
    History {
        /// The request's id.
        id: RequestId,
        /// Notices that precede `events`.
        gaps: Vec<Gap>,
        /// The rooms' events after the request's position, in order.
        events: Vec<Event>,
        /// The position through which the page is complete. If it equals the frontier, the event
        /// stream continues the page.
        through: Position,
    },
    /// Answers `Admin`.
    Admin {
        /// The request's id.
        id: RequestId,
        /// The JSON text of the response body.
        result: Result<String, CallError>,
    },
    /// Part of the event stream: it precedes every event after the record of any of these revocations.
    /// A stream repeats those of the record at which it starts.
    Revoked(Vec<Revocation>),
    /// Asks for the subjects that are connected to the shard.
    Presence(Arc<PresenceRequest>),
    /// Answers `ReportLoad`.
    Loads(LoadSummary),
    /// Answers `CheckRevocation`.
    RevocationChecked {
        /// The request's id.
        id: RequestId,
        /// Why the token is refused, if it is.
        result: Result<(), CallError>,
    },
    /// Part of the event stream: a verdict on listeners' access, or the end of one.
    Access(AccessResponse),
    /// Part of the event stream of a restricted link, from `ClusterVersion::SECOND` on.
    Permit(PermitResponse),
    /// The results of live queries. They are in order among themselves, and independent of the event stream.
    Watch(WatchResponse),
    /// Answers `Probe`.
    Probed {
        /// The request's id.
        id: RequestId,
        /// The last record that the node has applied.
        applied_seq: Seq,
        /// Ignored bytes, if the request had any.
        padding: String,
    },
    /// Answered by `ReturnedCredits`, once the gateway has processed the earlier messages.
    SpentCredits(Credits),
    /// Answers `SpentCredits`.
    ReturnedCredits(Credits),
    /// Replaces a `Reply`, an `Authorized` or a `History` for which the link's queue had no capacity. The request
    /// has run. It also answers a `ReadHistory` that would have to wait behind too many others.
    AnswerDiscarded {
        /// The request's id.
        id: RequestId,
    },
    /// The next part of the text of a large `Admin` result. `Admin` carries the last part.
    AdminPart(String),
    /// Part of the event stream: the end of a version in a new branch. It precedes every frontier in that branch.
    BranchChanged(Cursor),
    /// The shapes that later replies and events may name. It follows the first status and each deploy, if there are any.
    Shapes(Arc<ShapeTable>),
    /// Replaces `Loads` in the test version.
    #[cfg(feature = "test-next-version")]
    NextLoads(LoadSummary),
    /// The subjects of a presence report whose tokens the node has not accepted. The shard reports them again.
    UnverifiedSubjects(Vec<Arc<str>>),
}

impl LinkResponse {
    /// Returns the small message that a node may send instead of this one while the link is congested, if the
    /// gateway can ask again. The event stream has none: its window bounds it.
    pub fn create_substitute(&self) -> Option<Self> {
        match self {
            Self::Reply { id, .. } | Self::Authorized { id, .. } | Self::History { id, .. } => {
                Some(Self::AnswerDiscarded { id: *id })
            }
            Self::Access(AccessResponse::Checked { id, verdicts }) => {
                let postpone_refusal = |verdict: &AccessVerdict| match verdict {
                    AccessVerdict::Refused(..) => AccessVerdict::Postponed,
                    verdict => verdict.clone(),
                };
                let verdicts = verdicts.iter().map(postpone_refusal).collect();
                Some(Self::Access(AccessResponse::Checked { id: *id, verdicts }))
            }
            _ => None,
        }
    }
}

/// The result of [`LinkRequest::Authorize`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Authorization {
    /// The end of the version that was read.
    pub cursor: Cursor,
    /// The branch of the request's cursor, if it has ended. The gateway checks the cursor of a resume by it.
    pub ended_branches: EndedBranches,
    /// The rooms that the caller may not join.
    pub refused: Vec<(RoomAddress, CallError)>,
    /// The allowed rooms that refused the caller after the cursor of its resume, each with the last record that it may
    /// not read.
    #[serde(default)]
    pub late_grants: Vec<(RoomAddress, Seq)>,
    /// Whether the access function of an allowed room read the state or the time.
    pub has_dependencies: bool,
    /// The query's result, if it ran.
    pub query_result: Option<CallResult>,
}

/// A node's state, as its gateways see it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkStatus {
    /// Why the node refuses calls and pauses its event stream, or `None` if it serves.
    pub unavailable: Option<UnavailableReason>,
    /// The cluster of which the node knows itself to be a member. `init` and `restore` draw it, and a recovery keeps it.
    pub cluster_id: Option<u64>,
    /// The epoch that the node has applied, and those that it has retired.
    pub lineage: Lineage,
    /// The cluster version that the node has applied. A gateway that lacks it closes the link.
    pub cluster_version: ClusterVersion,
    /// The node's estimate of cluster time, which is not before its last record's.
    pub time_ms: u64,
    /// The least time between two batches of calls on a link, which bounds the messages that the node reads.
    pub batch_interval_us: u32,
    /// The node's load.
    pub load: NodeLoad,
    /// The body of `GET /v1/status`.
    pub node: NodeStatus,
}

/// The load that gateways put on a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeLoad {
    /// The node's movable event streams.
    pub stream_count: u32,
    /// The mean wait for a worker of the queries that started in the last status interval, or 0 if they were few.
    pub query_wait_us: u32,
    /// Whether this link's stream may now move to a node with fewer streams. A node's streams take turns, because
    /// all of them would otherwise react to the same counts.
    pub is_balancing_turn: bool,
    /// The delay that the packet loss on most of the node's paths to its peers counts as.
    #[serde(default)]
    pub loss_delay_us: u32,
    /// Whether shards have repeatedly left the node. It may be slow only under load, so balancing avoids it.
    #[serde(default)]
    pub is_avoided: bool,
}

/// The load of one gateway process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayLoad {
    /// A random number that the process's shards share.
    pub gateway_id: u64,
    /// Whether it runs inside a node. Gateways are compared only with those of their kind.
    pub is_embedded: bool,
    /// The connections of all its shards.
    pub connection_count: u64,
    /// The paths of the reporting shard.
    #[serde(default)]
    pub health: GatewayHealth,
}

/// How a shard's paths to the nodes compare with their own past.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GatewayHealth {
    /// The mean delay beyond the paths' shortest round trips, unless the shard is idle.
    pub excess_delay_us: Option<u64>,
    /// Whether that delay is large and has lasted.
    pub is_slow: bool,
    /// Whether the shard still follows a [`HealthVerdict::Withdraw`].
    pub is_withdrawn: bool,
    /// Whether it has lately withdrawn. It may be slow only with clients, so balancing sends it none.
    #[serde(default)]
    pub is_on_probation: bool,
}

/// What the leader concludes from comparing a gateway with the others.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum HealthVerdict {
    /// The gateway is no slower than the others.
    #[default]
    Unchanged,
    /// It should report that it is not ready, and move its clients.
    Withdraw,
    /// It must serve, because too few others do.
    Serve,
}

/// The recent loads of the gateways of one kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoadSummary {
    /// How many have reported.
    pub gateway_count: u64,
    /// The connections of the emptiest.
    pub min_connection_count: Option<u64>,
    /// Changes when one of them starts or stops reporting.
    pub membership_hash: u64,
    /// The verdict on the gateway that reported.
    pub verdict: HealthVerdict,
}

/// Why a node does not serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum UnavailableReason {
    /// `curlew init` has not run.
    Uninitialized,
    /// It has had no proof of a live majority for `MAJORITY_TIMEOUT_MS`. Listeners must be told.
    NoMajority,
    /// It is in touch with a majority but behind it. Its gateway switches to another node if it
    /// can, and otherwise keeps its listeners, which the stream serves once the node has caught up.
    CatchingUp,
    /// It is about to exit, or was removed from the cluster.
    ShuttingDown,
}

/// The body of `GET /v1/status`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct NodeStatus {
    /// The node's name.
    pub name: NodeName,
    /// Its `--zone`, if it has one.
    pub zone: Option<Arc<str>>,
    /// Its role.
    pub role: Role,
    /// The leader's name, if it knows one.
    pub leader: Option<NodeName>,
    /// Its Raft term.
    pub term: u64,
    /// The cluster's epoch, as far as it has applied.
    pub epoch: Epoch,
    /// The last record that it has applied.
    pub applied_seq: Seq,
    /// Whether it is a caught-up voter or replica in touch with a majority.
    pub ready: bool,
    /// What it is waiting for, if it is not ready.
    pub detail: Option<String>,
    /// The members that it knows of.
    pub members: Vec<MemberStatus>,
}

/// What a process does in the cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// It orders and executes mutations.
    Leader,
    /// It votes, and follows a leader.
    Follower,
    /// It seeks election.
    Candidate,
    /// It follows a leader, and does not vote yet.
    Learner,
    /// It follows a leader and serves reads, but never votes.
    Replica,
    /// It does not yet trust its disk.
    Recovering,
    /// It has stopped for a recovery, and takes no part until `curlew recover` or `curlew member readmit` moves it.
    Sealed,
    /// It belongs to no cluster yet.
    Uninitialized,
    /// It is a standalone gateway.
    Gateway,
}

/// One member of the cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct MemberStatus {
    /// The node's name.
    pub name: NodeName,
    /// Its `HOST:PORT` for peers and gateways.
    pub peer_address: String,
    /// The URL for clients that it reported.
    #[serde(default)]
    pub client_url: Option<String>,
    /// Whether it votes.
    pub voter: bool,
    /// Whether it is a replica, which never votes.
    #[serde(default)]
    pub replica: bool,
    /// The reporting node's recent round trip to it, with queues and retransmissions.
    #[serde(default)]
    pub round_trip_us: Option<u64>,
    /// Whether a forced recovery left it out, and it has not rejoined.
    #[serde(default)]
    pub lost: bool,
    /// The `--zone` that it last reported.
    pub zone: Option<Arc<str>>,
    /// A keyed hash of the variables of its `--env-file`, if it has reported any.
    #[serde(default)]
    pub environment_hash: Option<u32>,
    /// Its role when it last reported, or `None` if the reporting node has not heard from it lately.
    pub role: Option<Role>,
    /// The last record that it reported as applied.
    pub applied_seq: Option<Seq>,
    /// Whether it reported that it is ready.
    pub ready: bool,
}
