//! The messages between peers. They are our own types, so no protobuf is ever parsed.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_protocol::admin::{ReadmitReport, RecoverReport};
use curlew_types::{ClusterVersion, NodeName};
use serde::{Deserialize, Serialize};

use crate::error::AdminError;
use crate::membership::{Fork, History, LogPosition, MemberRole, Membership, MembershipVersion, RaftId};
use crate::seal::Seal;

/// The random id of one run of a node's process.
pub(crate) type BootId = u64;

/// A message from one node to another. The transport may drop, delay, duplicate or reorder it, but reordering
/// costs retransmissions, so the messages for which [`Message::is_replication`] holds should share a connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Message {
    pub(crate) sender: Sender,
    pub(crate) body: Body,
}

impl Message {
    /// Returns whether the message is an append or must stay in order with the appends. The others, such as
    /// heartbeats and votes, belong on a connection where they wait for no entry.
    pub fn is_replication(&self) -> bool {
        use GroupMessage::{Append, AppendAccepted, AppendRejected, Commit, Tail};
        let Body::Group { message, .. } = &self.body else {
            return matches!(self.body, Body::Ping(Ping { follows_entries: true, .. }));
        };
        matches!(
            message,
            Append { .. } | AppendAccepted { .. } | AppendRejected { .. } | Commit { .. } | Tail(_)
        )
    }

    /// Returns the data of the message's entries, which the appends to all followers share with the log.
    pub fn list_entry_data_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        let entries = match &mut self.body {
            Body::Group { message: GroupMessage::Append { entries, .. }, .. } => entries.as_mut_slice(),
            _ => &mut [],
        };
        entries.iter_mut().map(|entry| &mut entry.data)
    }
}

/// The sender's id, and the sync counts by which its peers detect a rollback of its disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Sender {
    pub id: RaftId,
    pub boot_id: BootId,
    pub boot_sync_count: u64,
    pub sync_count: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Body {
    /// Traffic of the Raft group, which only one boot of one id may process.
    Group {
        to_id: RaftId,
        to_boot_id: BootId,
        term: u64,
        message: GroupMessage,
    },
    /// Asks for a `Report`. A node answers in every state.
    Probe(Probe),
    Report(Box<Report>),
    Join(JoinRequest),
    /// A step of an admin operation, for one boot of a node.
    Command {
        to_boot_id: BootId,
        /// The [`Report::sent_at`] of the receiver's report on which the sender acts.
        observed_at: Duration,
        command: Command,
    },
    Change(ChangeRequest),
    AdminResponse {
        request_id: u64,
        result: AdminResult,
    },
    Ping(Ping),
}

pub(crate) type AdminResult = Result<Option<AdminReport>, AdminError>;

/// What an admin operation reports besides its success.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AdminReport {
    /// The report of `member readmit`.
    Readmit(ReadmitReport),
    /// The report of `recover`.
    Recover(RecoverReport),
}

/// Measures the path between two voters.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Ping {
    /// The `run_time` of the node that measures.
    pub sent_at: Duration,
    pub is_answer: bool,
    /// Whether it travels on the connection of the log's entries.
    pub follows_entries: bool,
    /// By how much the sender's own pings on this path exceed its distance.
    pub queue_delay: Duration,
    /// The delay that the loss of the sender's packets on this path counts as.
    #[serde(default)]
    pub loss_delay: Duration,
    pub padding: String,
}

/// How fast the cluster would be under one voter's leadership.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Estimate {
    /// The round trip to the fastest quorum.
    pub quorum_delay: Duration,
    /// The round trip to the farthest member that serves clients.
    pub client_distance: Duration,
    pub priority: u32,
    /// The voter was recently slow or deposed as the leader, so it leads only in place of another slow one.
    pub is_on_probation: bool,
    /// One bit for each member, in name order, which is set if that member answers the voter. Release 0.4.0 sends none.
    #[serde(default)]
    pub reachable_mask: Option<u32>,
}

/// What a leader tells its successor about the handover.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Succession {
    /// The recent handovers for a better leader that are not known to have helped.
    pub handover_count: usize,
    /// The leader that made the last of them.
    pub predecessor_id: Option<RaftId>,
    /// An operator chose the successor.
    pub is_manual: bool,
    /// The commit index of the leader that hands over. Release 0.4.0 sends none.
    #[serde(default)]
    pub commit_index: u64,
    /// How long the voters may take to sync their votes. Release 0.4.0 sends none.
    #[serde(default)]
    pub write_allowance: Duration,
}

/// Asks the leader to admit `id` as a learner, if the sender's `Member::join_index` is unchanged.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct JoinRequest {
    pub id: RaftId,
    pub history: History,
    pub join_index: u64,
}

/// Asks the leader to make `change`, but only on top of `version`, so that a delayed request cannot undo a later one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ChangeRequest {
    pub request_id: u64,
    pub version: MembershipVersion,
    pub change: MemberChange,
}

/// What an admin operation asks of one node. Its sender repeats it until a report or a response shows its effect.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Command {
    Initialize,
    /// Seal, with this epoch as the successor.
    Seal {
        epoch: u64,
    },
    StartEpoch(RecoveryPlan),
    Readmit {
        request_id: u64,
    },
}

/// The epoch that a forced recovery starts on its bootstrap node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RecoveryPlan {
    pub history: History,
    /// The bootstrap node's [`Report::log_end`], for which it was chosen.
    pub log_end: (History, LogPosition),
    pub term: u64,
    pub retired_epochs: BTreeSet<u64>,
    pub formed_histories: BTreeSet<History>,
    /// The sealed members. The epoch has formed once they all vote.
    pub awaited_names: BTreeSet<NodeName>,
    pub may_lose_records: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum MemberChange {
    Add { name: NodeName, address: String, role: MemberRole },
    SetRole { name: NodeName, role: MemberRole },
    Remove { name: NodeName },
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum GroupMessage {
    Append {
        previous: LogPosition,
        /// The [`Fingerprint::digest`] of `previous`.
        previous_digest: Option<u64>,
        commit_index: u64,
        entries: Vec<WireEntry>,
        /// A quorum without the receiver syncs the entries at once, so it may write them with later ones.
        may_defer_write: bool,
    },
    AppendAccepted {
        index: u64,
    },
    AppendRejected {
        index: u64,
        hint: LogPosition,
    },
    VoteRequest {
        is_pre_vote: bool,
        is_handover: bool,
        last: LogPosition,
        commit: LogPosition,
        /// In a handover, its [`Succession::write_allowance`].
        #[serde(default)]
        write_allowance: Duration,
    },
    VoteResponse {
        is_pre_vote: bool,
        is_granted: bool,
        commit: LogPosition,
    },
    TimeoutNow(Succession),
    /// An operator asks the leader to hand over.
    HandoverRequest {
        successor_id: RaftId,
    },
    Heartbeat(Heartbeat),
    HeartbeatResponse(HeartbeatResponse),
    /// The commit index alone. It needs no response.
    Commit {
        index: u64,
    },
    /// A restarted node's answer to a heartbeat. It acknowledges nothing.
    FenceRequest,
    /// Tells a deposed leader the current term.
    StaleTerm,
    ReadRequest {
        sequence: u64,
    },
    ReadResponse {
        sequence: u64,
        index: u64,
    },
    /// Asks a voter for its entries after this index. 0 stands for its commit index.
    TailRequest {
        after_index: u64,
    },
    Tail(LogTail),
}

/// A part of a log that ends at `last`. If the requested entries are compacted, it has none, and `previous` is the log's base.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct LogTail {
    pub previous: Fingerprint,
    pub commit_index: u64,
    pub entries: Vec<WireEntry>,
    pub last: LogPosition,
}

/// A position, with what distinguishes two logs that have different entries up to it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Fingerprint {
    pub position: LogPosition,
    /// The hash of the last entry with data up to `position`, unless this process has never held that entry.
    pub digest: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct WireEntry {
    pub term: u64,
    pub is_membership: bool,
    pub data: Bytes,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// Increases with every broadcast, so a response proves that it was sent after a given moment.
    pub round: u64,
    /// The leader's last committed entry.
    pub commit: Fingerprint,
    pub position: FollowerPosition,
    /// The [`Fingerprint::digest`] of `position`.
    pub position_digest: Option<u64>,
    /// A time on the follower's clock at or after which a majority followed this leader.
    pub majority_proof_us: Option<u64>,
    /// A committed entry that the leader appended after the follower's boot.
    pub fence_index: Option<u64>,
    /// The shortest recent round trip to the follower, which is the distance without queues or losses.
    pub round_trip_us: u64,
    /// The leader steps down because a quorum without this follower gets no entries. That quorum campaigns first.
    pub must_postpone_campaign: bool,
}

/// What the leader believes about the follower's log.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum FollowerPosition {
    /// The next append continues after this entry.
    After(LogPosition),
    /// The leader's log starts after this entry, which the follower seems to lack.
    Compacted(LogPosition),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct HeartbeatResponse {
    pub round: u64,
    pub sent_at_us: u64,
    /// The follower's log is durable and equal to the leader's up to here.
    pub durable_index: u64,
    /// The follower lacks the entry of the heartbeat's `position`.
    pub is_missing_entries: bool,
    pub is_eligible: bool,
    /// The duration of the follower's last write, or the age of a pending one if that is longer.
    pub write_latency: Duration,
    /// Present if the follower votes, and its applier has caught up.
    pub estimate: Option<Estimate>,
}

/// How far a node's stored state can be relied on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Condition {
    /// It has never belonged to a cluster.
    #[default]
    Empty,
    /// Its log is damaged, was rolled back, or belongs to an id that is no longer a member.
    Damaged,
    /// Its log is complete as far as anyone knows, but its files are a copy.
    Copied,
    /// It passed the checks so far, and waits for a leader's confirmation.
    Quarantined,
    /// A leader confirmed it. It acknowledges entries, and votes once it holds the fence entry.
    CatchingUp,
    /// It takes part under its id.
    Trusted,
}

impl Condition {
    /// Returns whether the node may still use its Raft id.
    pub fn has_valid_id(self) -> bool {
        self == Self::Quarantined || self.acknowledges()
    }

    pub fn acknowledges(self) -> bool {
        matches!(self, Self::CatchingUp | Self::Trusted)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Probe {
    pub sent_at: Duration,
    /// Where to send the report, if the prober is not a member.
    pub address: String,
    /// Identifies the newest committed configuration that the prober knows of.
    pub membership_key: (History, LogPosition),
}

/// A node's answer to a probe.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub id: RaftId,
    pub boot_id: BootId,
    pub to_boot_id: BootId,
    pub probe_sent_at: Duration,
    /// The time on the sender's clock.
    pub sent_at: Duration,
    pub condition: Condition,
    pub seal: Option<Seal>,
    /// The seal and the log are on the sender's disk, if it has a WAL.
    pub is_durable: bool,
    /// The sender knows the prober's boot, and ignores every message of its earlier boots.
    pub knows_boot: bool,
    pub is_leader: bool,
    /// The sender is damaged only as far as it knows, because its device failed a read.
    pub has_read_error: bool,
    /// The sender's log has contradicted a leader's.
    pub is_forked: bool,
    pub term: u64,
    /// The history and position of the sender's last entry.
    pub log_end: (History, LogPosition),
    /// The history that the sender belongs to. Its log may still end in an ancestor.
    pub history: Option<History>,
    /// The last entry that the sender knows to be committed in `history`.
    pub commit: LogPosition,
    /// The sender's last entry that is committed or has data.
    pub last_significant: LogPosition,
    pub checkpoint_index: u64,
    /// The forks of the history of `log_end`.
    pub forks: Vec<Fork>,
    /// The id of the `recover` that is running on the sender.
    pub recovery_id: Option<u64>,
    /// Identifies the newest committed configuration that the sender knows of.
    pub membership_key: (History, LogPosition),
    /// That configuration, unless the prober has it.
    pub membership: Option<Arc<Membership>>,
    /// The names in the sender's `--peers`, if it is empty.
    pub configured_names: Vec<NodeName>,
    /// The sender is about to create a cluster, unless it sees another node that is.
    pub is_creating_cluster: bool,
    /// The highest sync count that the sender saw from earlier boots of the prober's id.
    pub remembered_sync_count: Option<(RaftId, u64)>,
    /// The time since the sender last streamed to a gateway with traffic, if it ever has.
    pub client_idle_time: Option<Duration>,
    /// The history, if it is known, and the last entry with data of a log that the sender could not resume.
    #[serde(default)]
    pub damaged_log_end: Option<(Option<History>, LogPosition)>,
    /// The names in the sender's `--peers` and last logged configuration that its newest committed one has never had.
    #[serde(default)]
    pub unconfirmed_names: BTreeSet<NodeName>,
    /// The sender's last entry with data, if its epoch serves, or did until an epoch that does not serve yet sealed the sender.
    #[serde(default)]
    pub served_log_end: Option<LogPosition>,
    /// See [`crate::node::Node::has_unused_epoch`].
    #[serde(default)]
    pub has_unused_epoch: bool,
    /// The sender votes, and a leader has confirmed its log since its start.
    #[serde(default)]
    pub is_confirmed: bool,
    /// See [`crate::trust::Trust::find_uncommitted_suffix`].
    #[serde(default)]
    pub uncommitted_after: Option<LogPosition>,
    /// See [`crate::node::Node::first_unconfirmed_seq`].
    #[serde(default)]
    pub first_unconfirmed_seq: Option<u64>,
    /// The newest cluster version that the sender supports. The default is that of release 0.4.0.
    #[serde(default)]
    pub max_cluster_version: ClusterVersion,
}

impl Report {
    /// Returns whether the sender may use its Raft id, and is not sealed.
    pub fn is_participating(&self) -> bool {
        self.condition.has_valid_id() && self.seal.is_none()
    }

    pub fn is_acknowledging(&self) -> bool {
        self.condition.acknowledges() && self.seal.is_none()
    }

    /// Returns whether the sender was serving an epoch that `forks` left, and holds data from after that fork.
    pub fn has_served_past(&self, forks: &[Fork]) -> bool {
        let fork = forks.iter().find(|fork| fork.history == self.log_end.0);
        fork.zip(self.served_log_end).is_some_and(|(fork, end)| end > fork.last)
    }

    pub fn get_successor(&self) -> Option<u64> {
        self.seal.as_ref()?.successor
    }
}
