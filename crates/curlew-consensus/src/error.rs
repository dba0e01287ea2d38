//! Why a node cannot start, and why it refuses a request.

use curlew_types::{LogIndex, NodeName};
use serde::{Deserialize, Serialize};

use crate::config::Timeouts;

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

/// A request was refused and has no effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refused {
    /// The term and generation are not those of [`crate::Status::writable`].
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
    /// `add_member` or `add_replica` found the name in the other role.
    #[error("{0} is already a member, in the other role; `curlew member promote` and `demote` change a role")]
    RoleDiffers(NodeName),
    /// `transfer_leadership` names a member that does not vote.
    #[error("{0} is a replica, which cannot lead; `curlew member promote {0}` makes it a voter")]
    ReplicaCannotLead(NodeName),
    /// `add_member` got a name or address that is empty or too long, or the cluster is at its size limit.
    #[error("a member needs a name and an address of 1 to 256 bytes, and a cluster has at most 32 members")]
    InvalidMember,
    /// `remove_member` does not know the name.
    #[error("{0} is not a member")]
    UnknownMember(NodeName),
    /// `remove_member` or `set_member_role` would stop the cluster.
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
    /// `recover` or `member readmit` stopped after it may have changed members.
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
    /// `recover` found intact entries that it cannot continue, after a gap or beside a damaged checkpoint.
    #[error(
        "the damaged files of {names} hold records that the newest usable log, on {source_name}, lacks; repair those \
         files and restart, or add `--skip-damaged` to continue without those records; they then stay in kept \
         files, for `curlew log --data-dir`"
    )]
    DamagedLogIsNewer {
        /// The damaged members.
        names: String,
        /// The member with the newest usable log.
        source_name: NodeName,
    },
    /// `leader transfer` ran on a node that could not send its request. Another node may.
    #[error("this node follows no leader: {0}")]
    NoLeader(String),
}
