//! The types that callers pass to and get from [`Consensus`](crate::Consensus).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_protocol::admin::ReadmitReport;
use curlew_protocol::link::Role;
use curlew_storage::WalBatch;
use curlew_types::{LogIndex, NodeName, Term};
use serde::{Deserialize, Serialize};

use crate::membership::{AppliedState, CommittedEntry, Membership};
use crate::message::Message;

/// The settings of one node.
#[derive(Clone, Debug)]
pub struct Config {
    /// This node's name.
    pub name: NodeName,
    /// The `--peers` list, with this node in it. An address here overrides the membership's.
    pub peers: BTreeMap<NodeName, String>,
    /// The source of Raft ids, boot ids and epochs. **It must differ at every start of every node.**
    pub seed: u64,
    /// The timers.
    pub timeouts: Timeouts,
    /// Lets `member readmit` count the records that the cluster lacks.
    pub read_seq_range: ReadSeqRange,
}

/// Returns the first and the last sequence number of the records in an entry's data.
pub type ReadSeqRange = fn(&Bytes) -> Option<(u64, u64)>;

/// The timers of one node. All nodes of a cluster should use the same values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Timeouts {
    /// How often a leader sends heartbeats. At most a third of `min_election`.
    pub heartbeat: Duration,
    /// The silence after which the first follower campaigns.
    pub min_election: Duration,
    /// The silence by which every follower has campaigned.
    pub max_election: Duration,
    /// How long a restarted node that reaches a majority waits for a leader to confirm it.
    pub quarantine: Duration,
    /// How long a write or a committed entry may be pending before a leader hands over.
    pub stall: Duration,
    /// How long an admin operation may take.
    pub admin: Duration,
}

impl Default for Timeouts {
    fn default() -> Self {
        Self::with_election_timeout(Duration::from_millis(100))
    }
}

impl Timeouts {
    /// Returns the default timers, with those of elections scaled to `min_election`.
    pub fn with_election_timeout(min_election: Duration) -> Self {
        Self {
            heartbeat: (min_election / 5).min(Duration::from_millis(100)),
            min_election,
            max_election: min_election * 2,
            quarantine: Duration::from_secs(3).max(min_election * 6),
            stall: Duration::from_secs(1),
            admin: Duration::from_secs(10),
        }
    }
}

/// The latest checkpoint in the data directory at start.
#[derive(Clone, Debug)]
pub enum LocalCheckpoint {
    /// There is none. The applied state is empty.
    Absent,
    /// The caller has loaded it as its applied state.
    Intact(AppliedState),
    /// It is corrupt or incomplete. The applied state is empty.
    Damaged,
    /// The device failed to read it, so it may be intact. The applied state is empty.
    Unreadable,
}

/// The node cannot start.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    /// The timers contradict each other.
    #[error("timeouts must satisfy 0 < 3 * heartbeat <= min_election < max_election, but are {0:?}")]
    InvalidTimeouts(Timeouts),
    /// The node's own name is not among its peers.
    #[error("the peer list does not contain this node's name, {0}")]
    NameNotInPeers(NodeName),
    /// The data directory is that of another member.
    #[error("the data directory belongs to the member {0}")]
    WrongName(NodeName),
    /// Another release wrote the log.
    #[error("the consensus state in the write-ahead log has the unknown version {0}")]
    UnknownStateVersion(u8),
    /// Another release wrote an entry of the log.
    #[error("the write-ahead log holds an entry of the unknown kind {0}")]
    UnknownEntryKind(u8),
}

/// Names one [`Output::Write`]. Ids increase.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct WriteId(pub u64);

/// Something that the caller must do. The outputs that concern the WAL must run in their order.
#[derive(Debug)]
pub enum Output {
    /// Send `message` to a peer, or drop it if there is no connection.
    Send {
        /// The peer.
        to: NodeName,
        /// The message.
        message: Message,
    },
    /// Append `batch` to the WAL, sync it, and call `handle_write_completed`.
    Write {
        /// The id to report.
        id: WriteId,
        /// What to append.
        batch: WalBatch,
    },
    /// Call `Wal::compact`. It may overtake a write that waits for disk space.
    CompactWal {
        /// The last entry that may be deleted.
        through: LogIndex,
    },
    /// Run `Wal::plan_read`, and pass its entries to `handle_wal_read`. A read may be lost.
    ReadWal {
        /// The first entry to read.
        first_index: LogIndex,
    },
    /// Drop the open WAL, if any, and call `Wal::create`. Earlier writes need not complete.
    CreateWal,
    /// Call `Wal::adopt_files`, before any later write completes.
    AdoptWalFiles,
    /// Apply these consecutive entries, and call `handle_applied`. They may not be durable locally
    /// yet: commit no checkpoint past [`Status::durable_index`].
    Committed(Vec<CommittedEntry>),
    /// A state that has applied `index` holds everything committed before the barrier was requested.
    ReadBarrier {
        /// The id of the request.
        id: u64,
        /// The index to wait for.
        index: LogIndex,
    },
    /// Fetch a checkpoint, unless a transfer is running. This repeats every second while it is needed.
    FetchCheckpoint {
        /// The lowest index that is of use.
        min_index: LogIndex,
        /// Whether the local checkpoint is of a superseded history, so that its index is no lower bound.
        is_current_superseded: bool,
        /// The peers that hold such a checkpoint, best first.
        peers: Vec<NodeName>,
    },
    /// Keep the log and the checkpoint under other names, and call `handle_files_kept`.
    KeepFiles {
        /// Identifies the data: its epoch and its last index.
        label: String,
    },
    /// Abort any checkpoint write or transfer, delete all checkpoints durably, reset the applied state
    /// to empty, and then call `handle_applied_state_discarded`.
    DiscardAppliedState,
    /// The complete set of peers to keep connections to, with their addresses.
    Peers(BTreeMap<NodeName, String>),
    /// An admin operation has finished.
    AdminResult {
        /// The id of the operation.
        id: u64,
        /// Its result. Only `readmit_member` has a report.
        result: Result<Option<ReadmitReport>, AdminError>,
    },
}

/// A period in which this node accepts proposals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Writable {
    /// The leader's term.
    pub term: Term,
    /// Changes after any refused proposal, handover attempt or change of leadership.
    pub generation: u64,
    /// The end of the log when the generation began. Apply it before computing a proposal.
    pub last_index: LogIndex,
}

/// A node's view of the cluster.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Status {
    /// What it does.
    pub role: Role,
    /// The leader, if it knows one.
    pub leader: Option<NodeName>,
    /// Its term.
    pub term: Term,
    /// The newest committed configuration that it knows of, unless it has no cluster and may not join that one.
    pub membership: Arc<Membership>,
    /// The cluster of which it is a member. On a directory that `--peers` contradicts, it is a random id, so that the
    /// node's gateway and its peers all take it for a node of another cluster.
    pub cluster_id: Option<u64>,
    /// The last entry of its log that it knows to be committed.
    pub commit_index: LogIndex,
    /// The highest commit index that it has heard from a leader, or its own.
    pub leader_commit_index: LogIndex,
    /// The last committed entry that is durable on its own disk.
    pub durable_index: LogIndex,
    /// Whether a majority followed a leader within the last `MAJORITY_TIMEOUT_MS`.
    pub has_majority: bool,
    /// Whether it votes, in a configuration that is not changing voters.
    pub is_settled_voter: bool,
    /// Whether it was removed from the cluster. It takes no part until it is added again.
    pub is_removed: bool,
    /// What it waits for, unless it is a settled voter with a majority and a working disk.
    pub not_ready_reason: Option<String>,
    /// Present while it accepts proposals.
    pub writable: Option<Writable>,
}

/// A request was refused and has no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// The term and generation are not those of [`Status::writable`].
    #[error("this node does not accept proposals in that term and generation")]
    NotWritable,
    /// Too much is pending.
    #[error("too many proposals or read barriers are pending")]
    Overloaded,
}

/// A checkpoint must not be installed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CheckpointRefused {
    /// The node can catch up from the log.
    #[error("this node does not need a checkpoint")]
    NotNeeded,
    /// The leader's log does not reach back to the checkpoint.
    #[error("the checkpoint is older than index {min_index}")]
    TooOld {
        /// The lowest index that is of use.
        min_index: LogIndex,
    },
    /// It comes from another cluster, or from entries that a forced recovery dropped.
    #[error("the checkpoint is not part of this cluster's history")]
    WrongHistory,
}

/// An admin operation failed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum AdminError {
    /// `initialize` found a node that holds data.
    #[error("node {0} already belongs to a cluster")]
    AlreadyInitialized(NodeName),
    /// `initialize` found a node that was started with other names in `--peers`.
    #[error("node {0} has a different peer list")]
    PeerListMismatch(NodeName),
    /// `add_member` found the name at another address.
    #[error("{0} is already a member, with a different address")]
    NameTaken(NodeName),
    /// `add_member` got a name or address that is empty or too long, or the cluster is at its size limit.
    #[error("a member needs a name and an address of 1 to 256 bytes, and a cluster has at most 32 members")]
    InvalidMember,
    /// `remove_member` does not know the name.
    #[error("{0} is not a member")]
    UnknownMember(NodeName),
    /// `remove_member` would stop the cluster.
    #[error("removing {0} would leave no reachable majority of voters")]
    WouldLoseMajority(NodeName),
    /// `recover` found a majority that can elect a leader.
    #[error("a majority of the members is intact, so the cluster needs no forced recovery")]
    RecoveryNotNeeded,
    /// `recover` found members that neither answer nor are named as lost.
    #[error(
        "no answer from {names}; start them if you can; otherwise `curlew recover --accept-data-loss {flags}` \
         gives up every write that only they hold"
    )]
    MembersSilent {
        /// The members.
        names: String,
        /// The flags that name them.
        flags: String,
    },
    /// `recover` got an answer from a member that is named as lost.
    #[error("{0} is named in --lost, but answers; take it out of --lost, or stop it")]
    LostMemberAnswers(NodeName),
    /// `recover` found logs of which none continues all others.
    #[error(
        "the members' epochs have diverged: {0}; add `--from NAME` to continue the epoch of that member; \
         the other members keep their files for `curlew export --data-dir`"
    )]
    EpochsDiverged(String),
    /// `recover` cannot start from the node in `--from`.
    #[error("--from names {0}, which is no member that answers with a readable log or checkpoint")]
    NoSourceLog(NodeName),
    /// `recover` found another run of itself.
    #[error("another `curlew recover` is running on {0}")]
    RecoveryRunning(NodeName),
    /// `recover` stopped after it had sealed members.
    #[error(
        "another command or a fault changed {0} during the recovery; members may be sealed, so repeat the command"
    )]
    RecoveryInterrupted(NodeName),
    /// `readmit_member` found a node that needs no permission.
    #[error("{0} is not sealed, so it takes part or rejoins without `curlew member readmit`")]
    NotSealed(NodeName),
    /// `readmit_member` has not heard from the node.
    #[error("no answer from {0}; start it, and repeat the command")]
    MemberSilent(NodeName),
    /// `readmit_member` could not keep the node's files.
    #[error(
        "{0} stays sealed, because its disk has no space to keep its files; free some, and repeat the command"
    )]
    DiskFull(NodeName),
    /// `recover` found members whose data may be intact.
    #[error(
        "a read error keeps the data of {0} from loading; restart each once its device works, and nothing is lost; \
         if the error is permanent, delete the unreadable files before the restart"
    )]
    ReadError(String),
    /// `recover` found members that are running, and whose reports it cannot read.
    #[error("another release is running on {0}; stop all nodes, and start them with one release")]
    OtherRelease(String),
    /// `recover` found nothing to start from.
    #[error("no reachable member holds a readable log or checkpoint")]
    NothingToRecover,
    /// Too many operations are pending on this node.
    #[error("too many admin operations are pending")]
    Overloaded,
    /// The operation did not finish in time. It may still take effect.
    #[error("the operation timed out and may still take effect: {0}")]
    TimedOut(String),
    /// `begin_restore` has not heard from these nodes.
    #[error("no answer from {0}; a restore needs every node in --peers")]
    NotAnswering(String),
    /// `begin_restore` has yet to learn whether a cluster exists or is being created.
    #[error("the node is still asking whether a cluster exists")]
    Discovering,
}
