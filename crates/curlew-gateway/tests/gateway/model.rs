//! A model of a cluster, which implements the nodes' side of the link.
//!
//! Its application has the mutation `emit` (arguments `{room, data}`), the mutation `reject`, and the
//! query `readSeq`. Rooms named `private…` need the role `member`, and `missing` does not exist.
//! The rule of rooms named `guarded…` reads [`Cluster::is_banned`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::token::TokenKey;
use curlew_gateway::{GatewayConfig, LinkTarget, TokenVerifier, Topology};
use curlew_protocol::access::{AccessCheck, AccessRequest, AccessResponse, AccessVerdict};
use curlew_protocol::flow_control::{Channel, Credits, STREAM_WINDOW_BYTES};
use curlew_protocol::link::{
    Authorization, Call, CallMode, LinkRequest, LinkResponse, LinkStatus, MemberStatus, NodeLoad, NodeStatus,
    Role, UnavailableReason,
};
use curlew_protocol::presence::PresenceChange;
use curlew_types::{
    Auth, CallError, CallId, CallResult, ClusterSecret, ClusterVersion, Cursor, Epoch, Event, Gap, GapReason,
    GapRooms, Payload, Position, Revocation, RoomAddress, Seq, SystemCode,
};
use serde_json::{Value, json};

use crate::watches::model::NodeWatches;

const CLUSTER_SIZE: usize = 3;
/// Small, so that streams and pages often end inside a record.
pub const MAX_EVENTS_PER_MESSAGE: usize = 50;

pub fn create_secret() -> ClusterSecret {
    ClusterSecret::generate([7; 32])
}

pub fn create_config(topology: Topology) -> GatewayConfig {
    GatewayConfig {
        shard_count: 1,
        ..GatewayConfig::new("gateway".into(), TokenVerifier::new(create_secret(), None), topology)
    }
}

pub fn create_standalone_topology() -> Topology {
    Topology::Standalone((0..CLUSTER_SIZE).map(|index| index.to_string().into()).collect())
}

pub fn mint_token(subject: &str, roles: &[&str], now_ms: u64, ttl: Duration) -> String {
    let roles: Vec<_> = roles.iter().map(|role| role.to_string()).collect();
    TokenKey::new(&create_secret()).mint(subject, &roles, now_ms, ttl).unwrap()
}

pub fn to_payload(value: Value) -> Payload {
    Payload::from_value(&value).unwrap()
}

pub fn to_addresses(rooms: &[&str]) -> Vec<RoomAddress> {
    rooms.iter().map(|&room| room.into()).collect()
}

#[derive(Clone, Default)]
pub struct Node {
    pub unavailable: Option<UnavailableReason>,
    pub is_sealed: bool,
    /// The record at which it has stopped applying.
    pub stopped_at: Option<Seq>,
    /// Its history holds the events after this record.
    pub history_start: Seq,
    /// Whether its links close, and cannot be opened.
    pub is_down: bool,
    /// Whether it reads and sends nothing.
    pub is_silent: bool,
    /// Whether it postpones calls and authorizations.
    pub is_busy: bool,
    /// Whether it refuses mutations without looking for their outcomes.
    pub is_overloaded: bool,
    pub zone: Option<Arc<str>>,
    pub load: NodeLoad,
    /// The delay of its responses.
    pub delay_ms: u64,
    /// The additional delay of its responses on a link that streams events.
    pub streaming_delay_ms: u64,
    /// Whether a link delivers no request from its first padded probe on.
    pub drops_large_packets: bool,
}

pub struct Cluster {
    /// What the gateway has reported, oldest first.
    pub presence_changes: Vec<PresenceChange>,
    /// That of the last report.
    pub presence_backlog_ms: u64,
    pub cluster_version: ClusterVersion,
    pub last_call: Option<Call>,
    pub epoch: Epoch,
    /// The cluster time, which the model's driver advances.
    pub time_ms: u64,
    /// Node 0 embeds the gateway. A node's peer address is its index.
    pub nodes: Vec<Node>,
    /// Each record's events.
    records: Vec<Vec<Event>>,
    pub outcomes: BTreeMap<CallId, (CallResult, Cursor)>,
    pub history_page_count: usize,
    pub is_banned: bool,
    /// The last access check that continued a search for a withdrawal.
    pub continued_check: Option<AccessCheck>,
    /// Whether an HTTP call with `sent_ms` 0 gets `call_expired`, instead of failing the test.
    pub refuses_expired_calls: bool,
    /// A request with an access check of this subject passes its time limit.
    pub slow_subject: Option<Arc<str>>,
    /// An authorization of more rooms exceeds its time limit.
    pub max_authorized_room_count: usize,
    revocations: Vec<Revocation>,
}

impl Cluster {
    pub fn new() -> Self {
        Self {
            epoch: Epoch(1),
            nodes: vec![Node::default(); CLUSTER_SIZE],
            records: Vec::new(),
            outcomes: BTreeMap::new(),
            time_ms: 0,
            history_page_count: 0,
            presence_changes: Vec::new(),
            presence_backlog_ms: 0,
            cluster_version: ClusterVersion::default(),
            last_call: None,
            is_banned: false,
            continued_check: None,
            refuses_expired_calls: false,
            slow_subject: None,
            max_authorized_room_count: usize::MAX,
            revocations: Vec::new(),
        }
    }

    /// Commits a record that revokes the tokens of `subject` that were issued by `time_ms`.
    pub fn revoke_subject(&mut self, subject: &str, time_ms: u64) {
        let seq = self.commit(&[], &json!(null)).position.seq;
        self.revocations.push(Revocation { subject: subject.into(), time_ms, seq });
    }

    pub fn check_revocation(&self, auth: &Auth) -> Result<(), CallError> {
        auth.check_revocation(|subject| {
            Some(self.revocations.iter().rfind(|revocation| *revocation.subject == *subject)?.time_ms)
        })
    }

    pub fn get_last_seq(&self) -> Seq {
        Seq(self.records.len() as u64)
    }

    /// The first node that works leads.
    fn get_role(&self, node: usize) -> Role {
        if self.nodes[node].is_sealed {
            return Role::Sealed;
        }
        let is_working = |node: &Node| {
            !node.is_down && !node.is_silent && node.unavailable.is_none() && node.stopped_at.is_none()
        };
        if self.nodes.iter().position(is_working) == Some(node) { Role::Leader } else { Role::Follower }
    }

    fn get_applied_seq(&self, node: usize) -> Seq {
        self.nodes[node].stopped_at.unwrap_or(self.get_last_seq())
    }

    /// Commits one record with an event for each of `rooms`.
    pub fn commit(&mut self, rooms: &[&str], data: &Value) -> Cursor {
        let (seq, data) = (self.get_last_seq().next(), Payload::from_value(data).unwrap());
        let create_event = |(index, room): (u32, &&str)| Event {
            position: Position { seq, index },
            room: (*room).into(),
            name: "changed".into(),
            data: data.clone(),
        };
        self.records.push((0..).zip(rooms).map(create_event).collect());
        Cursor::end_of(self.epoch, seq)
    }

    /// Returns the events after `start`, up to and including `end`.
    pub fn iterate_events(&self, start: Position, end: Position) -> impl Iterator<Item = &Event> {
        let events = self.records.iter().skip(start.seq.0.saturating_sub(1) as usize).flatten();
        events.skip_while(move |event| event.position <= start).take_while(move |event| event.position <= end)
    }

    /// Returns the events of `room` through record `seq`, newest first.
    pub fn iterate_last_events(&self, room: &str, seq: Seq) -> impl Iterator<Item = &Event> {
        self.records[..seq.0 as usize].iter().rev().flatten().filter(move |event| *event.room == *room)
    }

    fn read_page(
        &self,
        node: usize,
        rooms: &BTreeSet<RoomAddress>,
        start: Position,
        end: Position,
    ) -> (Vec<Gap>, Vec<Event>, Position) {
        let history_start = self.nodes[node].history_start;
        let gap = Gap { rooms: GapRooms::All, reason: GapReason::HistoryExpired, through: history_start };
        let gaps = Vec::from_iter((start < Position::end_of(history_start)).then_some(gap));
        let events = self.iterate_events(start.max(Position::end_of(history_start)), end);
        let events: Vec<_> = events
            .filter(|event| rooms.contains(&event.room))
            .take(MAX_EVENTS_PER_MESSAGE)
            .cloned()
            .collect();
        let through = events.get(MAX_EVENTS_PER_MESSAGE - 1).map_or(end, |event| event.position);
        (gaps, events, through)
    }

    fn run_mutation(&mut self, call_id: &CallId, call: &Call) -> (CallResult, Cursor) {
        if !self.outcomes.contains_key(call_id) {
            let arguments: Value = call.arguments.payload.to_value().unwrap();
            let outcome = if &*call.name == "reject" {
                (Err(CallError::app("not_open", "the job is not open", None)), self.commit(&[], &json!(null)))
            } else {
                let cursor = self.commit(&Vec::from_iter(arguments["room"].as_str()), &arguments["data"]);
                (Ok(to_payload(json!(call.auth.subject))), cursor)
            };
            self.outcomes.insert(call_id.clone(), outcome);
        }
        self.outcomes[call_id].clone()
    }

    fn create_status(&self, node: usize) -> LinkStatus {
        let create_member = |index: usize| MemberStatus {
            name: format!("n{index}").into(),
            peer_address: index.to_string(),
            client_url: None,
            environment_hash: None,
            voter: true,
            lost: false,
            replica: false,
            round_trip_us: None,
            zone: self.nodes[index].zone.clone(),
            role: Some(self.get_role(index)),
            applied_seq: Some(self.get_applied_seq(index)),
            ready: self.nodes[index].unavailable.is_none(),
        };
        let MemberStatus { name, zone, ready, .. } = create_member(node);
        let status = NodeStatus {
            name,
            zone,
            role: self.get_role(node),
            leader: (0..CLUSTER_SIZE)
                .find(|&index| self.get_role(index) == Role::Leader)
                .map(|index| create_member(index).name),
            term: 1,
            epoch: self.epoch,
            applied_seq: self.get_applied_seq(node),
            ready,
            detail: None,
            members: (0..CLUSTER_SIZE).map(create_member).collect(),
        };
        LinkStatus {
            cluster_version: self.cluster_version,
            unavailable: self.nodes[node].unavailable,
            cluster_id: Some(1),
            lineage: curlew_types::Lineage {
                cluster_id: 1,
                epoch: self.epoch,
                retired_epochs: (1..self.epoch.0).map(Epoch).collect(),
            },
            time_ms: self.time_ms,
            batch_interval_us: 0,
            load: self.nodes[node].load,
            node: status,
        }
    }
}

pub fn check_access(auth: &Auth, room: &str) -> Result<(), CallError> {
    if room == "missing" {
        Err(CallError::system(SystemCode::UnknownRoom, "no such room"))
    } else if room.starts_with("private") && !auth.roles.iter().any(|role| role == "member") {
        Err(CallError::system(SystemCode::AccessDenied, "members only"))
    } else {
        Ok(())
    }
}

/// A node's end of one link.
pub struct NodeLink {
    pub node: usize,
    pub rooms: BTreeSet<RoomAddress>,
    pub frontier: Option<Cursor>,
    pub watches: NodeWatches,
    has_stream_request: bool,
    unacknowledged_bytes: u64,
    /// The requests that wait for the node, each with the record that it must apply first.
    waiting: Vec<(LinkRequest, Seq)>,
    responses: Vec<LinkResponse>,
    /// When the last status was sent, and what it said.
    last_status: Option<(Duration, Option<UnavailableReason>)>,
}

impl NodeLink {
    pub fn new(target: &LinkTarget) -> Self {
        Self {
            node: if let LinkTarget::Remote(address) = target { address.parse().unwrap() } else { 0 },
            rooms: BTreeSet::new(),
            frontier: None,
            watches: NodeWatches::default(),
            has_stream_request: false,
            unacknowledged_bytes: 0,
            waiting: Vec::new(),
            responses: Vec::new(),
            last_status: None,
        }
    }

    pub fn handle_request(&mut self, cluster: &mut Cluster, request: LinkRequest) {
        let get_required_seq = |after: &Option<Cursor>| {
            let after = after.filter(|after| after.epoch == cluster.epoch);
            after.map_or(cluster.get_last_seq(), |after| after.position.seq.min(cluster.get_last_seq()))
        };
        match request {
            LinkRequest::Subscribe { id, rooms } => {
                self.rooms.extend(rooms);
                self.responses.push(LinkResponse::Subscribed { id });
            }
            LinkRequest::Unsubscribe { rooms } => {
                rooms.iter().for_each(|room| assert!(self.rooms.remove(room)))
            }
            LinkRequest::RelayToLeader | LinkRequest::ReportLoad(_) => {}
            LinkRequest::Presence(report) => {
                cluster.presence_backlog_ms = report.backlog_ms;
                cluster.presence_changes.extend(report.changes.into_iter().map(|(_, change)| change))
            }
            LinkRequest::Watch(request) => self.watches.handle_request(cluster, request),
            LinkRequest::Probe { id, padding, .. } => {
                self.responses.push(LinkResponse::Probed {
                    id,
                    applied_seq: cluster.get_applied_seq(self.node),
                    padding,
                });
            }
            LinkRequest::SpentCredits(credits) => self.responses.push(LinkResponse::ReturnedCredits(credits)),
            LinkRequest::CheckRevocation { id, auth } => {
                let result = cluster.check_revocation(&auth);
                self.responses.push(LinkResponse::RevocationChecked { id, result });
            }
            LinkRequest::Access(AccessRequest::Check { id, checks, .. }) => {
                let seq = cluster.get_applied_seq(self.node);
                let is_timed_out = checks.iter().any(|check| check.auth.subject == cluster.slow_subject);
                let create_verdict = |check: &AccessCheck| match () {
                    () if is_timed_out && cluster.slow_subject.is_some() => AccessVerdict::Failed,
                    () if cluster.is_banned || check_access(&check.auth, &check.room).is_err() => {
                        AccessVerdict::Refused(
                            check.through.min(Position::end_of(seq)),
                            check.through.seq.min(seq),
                            CallError::system(SystemCode::AccessDenied, "banned"),
                        )
                    }
                    () => AccessVerdict::AllowedThrough(seq),
                };
                let verdicts = checks.iter().map(create_verdict).collect();
                if let Some(check) = checks.iter().find(|check| check.search.is_some()) {
                    cluster.continued_check = Some(check.clone());
                }
                self.responses.push(LinkResponse::Access(AccessResponse::Checked { id, verdicts }));
            }
            LinkRequest::Access(request) => unreachable!("{request:?}: the model starts no watch"),
            LinkRequest::ReturnedCredits(Credits { channel: Channel::Watches, size_bytes }) => {
                self.watches.restore_credits(size_bytes)
            }
            LinkRequest::ReturnedCredits(Credits { size_bytes: window_bytes, .. }) => {
                assert!((1..=self.unacknowledged_bytes).contains(&window_bytes));
                self.unacknowledged_bytes -= window_bytes;
            }
            LinkRequest::ReadHistory { id, rooms, after, .. } => {
                let frontier = self.frontier.expect("ReadHistory must follow StreamStarted").position;
                let (gaps, events, through) =
                    cluster.read_page(self.node, &rooms.into_iter().collect(), after, frontier);
                cluster.history_page_count += 1;
                self.responses.push(LinkResponse::History { id, gaps, events, through });
            }
            LinkRequest::Admin { id, request, .. } => {
                let result = Ok(json!({ "node": self.node, "request": request }).to_string());
                self.responses.push(LinkResponse::Admin { id, result });
            }
            LinkRequest::StartStream { after, .. } => {
                assert!(!std::mem::replace(&mut self.has_stream_request, true), "a link streams only once");
                self.waiting.push((request, get_required_seq(&after)));
            }
            LinkRequest::Authorize { after, .. } => self.waiting.push((request, get_required_seq(&after))),
            LinkRequest::Call { id, ref call } => {
                match &cluster.last_call.insert(call.clone()).mode.clone() {
                    CallMode::Any { sent_ms: 0, .. } if cluster.refuses_expired_calls => {
                        let result = Err(CallError::system(SystemCode::CallExpired, "the call is too old"));
                        self.responses.push(LinkResponse::Reply {
                            id,
                            result,
                            cursor: None,
                            queue_delay_us: 0,
                            stage_times: None,
                        });
                    }
                    CallMode::Session { call_id, .. } | CallMode::Any { call_id, .. }
                        if &*call.name != "readSeq" =>
                    {
                        assert!(
                            !matches!(call.mode, CallMode::Any { sent_ms: ..1_000, .. }),
                            "no cluster time"
                        );
                        if cluster.get_role(self.node) != Role::Leader {
                            return self.responses.push(LinkResponse::Redirect { id, may_have_run: false });
                        }
                        if cluster.nodes[self.node].is_overloaded {
                            let result =
                                Err(CallError::system(SystemCode::Overloaded, "the node refuses the call"));
                            return self.responses.push(LinkResponse::Reply {
                                id,
                                result,
                                cursor: None,
                                queue_delay_us: 0,
                                stage_times: None,
                            });
                        }
                        let (_, cursor) = cluster.run_mutation(call_id, call);
                        self.waiting.push((request, cursor.position.seq));
                    }
                    _ => self.waiting.push((request, cluster.get_last_seq())),
                }
            }
        }
    }

    /// Returns what the node sends now. The stream advances only if `should_stream`.
    pub fn poll_responses(
        &mut self,
        cluster: &Cluster,
        now: Duration,
        should_stream: bool,
    ) -> Vec<LinkResponse> {
        let unavailable = cluster.nodes[self.node].unavailable;
        let is_status_due =
            |(sent_at, said)| now >= sent_at + Duration::from_millis(100) || said != unavailable;
        if self.last_status.is_none_or(is_status_due) {
            self.last_status = Some((now, unavailable));
            self.responses.insert(0, LinkResponse::Status(Box::new(cluster.create_status(self.node))));
        }
        if unavailable.is_none() {
            let version = Cursor::end_of(cluster.epoch, cluster.get_applied_seq(self.node));
            if self.frontier.is_some_and(|frontier| frontier.epoch != cluster.epoch) {
                self.start_stream(version);
            }
            let is_busy = cluster.nodes[self.node].is_busy;
            let is_due = |(_, seq): &mut (LinkRequest, Seq)| !is_busy && *seq <= version.position.seq;
            for (request, _) in self.waiting.extract_if(.., is_due).collect::<Vec<_>>() {
                self.answer_request(cluster, request, version);
            }
            if should_stream {
                let responses = self.watches.poll_responses(cluster, now, version);
                self.responses.extend(responses);
            }
            let should_stream = should_stream && self.unacknowledged_bytes < STREAM_WINDOW_BYTES;
            if let Some(frontier) =
                self.frontier.as_mut().filter(|frontier| should_stream && **frontier != version)
            {
                let (gaps, events, through) =
                    cluster.read_page(self.node, &self.rooms, frontier.position, version.position);
                let revocations = cluster.revocations.iter().filter(|revocation| {
                    let position = Position::end_of(revocation.seq);
                    frontier.position < position && position <= version.position
                });
                let revocations: Vec<_> = revocations.cloned().collect();
                self.responses
                    .extend((!revocations.is_empty()).then_some(LinkResponse::Revoked(revocations)));
                frontier.position = through;
                // Events count as large, so that a gateway that does not acknowledge exhausts the window.
                let window_bytes = events.len() as u64 * (STREAM_WINDOW_BYTES / 1_000);
                self.unacknowledged_bytes += window_bytes;
                self.responses.push(LinkResponse::Events { gaps, events: events.into(), frontier: through });
                let credits = Credits { channel: Channel::Stream, size_bytes: window_bytes };
                self.responses.extend((window_bytes > 0).then_some(LinkResponse::SpentCredits(credits)));
            }
        }
        std::mem::take(&mut self.responses)
    }

    fn start_stream(&mut self, frontier: Cursor) {
        self.frontier = Some(frontier);
        self.responses.push(LinkResponse::StreamStarted { frontier });
    }

    fn answer_request(&mut self, cluster: &Cluster, request: LinkRequest, version: Cursor) {
        let query_result = Ok(to_payload(json!(version.position.seq)));
        match request {
            LinkRequest::StartStream { after, .. } => {
                self.start_stream(after.filter(|after| after.epoch == version.epoch).unwrap_or(version));
            }
            LinkRequest::Authorize { id, auth, rooms, query, .. } => {
                let is_overdue = rooms.len() > cluster.max_authorized_room_count;
                let has_dependencies = rooms.iter().any(|room| room.starts_with("guarded"));
                let refuse = |room: RoomAddress| check_access(&auth, &room).err().map(|error| (room, error));
                let refused: Vec<_> = rooms.into_iter().filter_map(refuse).collect();
                let query_result = (query.is_some() && refused.is_empty()).then_some(query_result);
                let result = match cluster.check_revocation(&auth) {
                    Ok(()) if is_overdue => Err(CallError::system(SystemCode::TimeLimitExceeded, "too slow")),
                    result => result.map(|()| Authorization {
                        late_grants: Vec::new(),
                        ended_branches: Default::default(),
                        cursor: version,
                        refused,
                        has_dependencies,
                        query_result,
                    }),
                };
                self.responses.push(LinkResponse::Authorized { id, result });
            }
            LinkRequest::Call { id, call } => {
                let (result, cursor) = match &call.mode {
                    CallMode::Session { call_id, .. } | CallMode::Any { call_id, .. } => {
                        cluster.outcomes.get(call_id)
                    }
                    CallMode::Query { .. } => None,
                }
                .map_or((query_result, version), Clone::clone);
                self.responses.push(LinkResponse::Reply {
                    id,
                    result,
                    cursor: Some(cursor),
                    queue_delay_us: 0,
                    stage_times: None,
                });
            }
            other => unreachable!("{other:?} does not wait"),
        }
    }
}
