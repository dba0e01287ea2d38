//! What callers get from [`Consensus`](crate::Consensus).

use std::collections::BTreeMap;
use std::sync::Arc;

use curlew_protocol::link::Role;
use curlew_storage::WalBatch;
use curlew_types::{LogIndex, NodeName, Term};

use crate::error::AdminError;
use crate::membership::{CommittedEntry, Membership};
use crate::message::{AdminReport, Message};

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
    /// Run `WalReader::read_entries`, and pass its entries to `handle_wal_read`. A read may be lost.
    ReadWal {
        /// The first entry to read.
        first_index: LogIndex,
    },
    /// Drop the open WAL, if any, and call `Wal::create`. Earlier writes need not complete.
    CreateWal,
    /// Call `Wal::adopt_files`, before any later write completes.
    AdoptWalFiles,
    /// Call `set_fork_mark`. The log holds the same mark, so a failure needs only a warning.
    SetForkMark(bool),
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
        /// The kept files must be readable through this entry. If they are not, write a checkpoint first.
        applied_index: LogIndex,
    },
    /// Remove the kept files whose label starts with `label_prefix`. This node's committed log covers them.
    RemoveKeptFiles {
        /// Identifies the repairs within one epoch.
        label_prefix: String,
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
        /// Its result. Only `readmit_member` and `recover` have a report.
        result: Result<Option<AdminReport>, AdminError>,
    },
}

/// A period in which this node accepts proposals.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Writable {
    /// The leader's term.
    pub term: Term,
    /// Changes within a term after any refused proposal or handover attempt.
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
    /// The epoch of its own data, which `membership` may not show.
    pub data_epoch: Option<curlew_types::Epoch>,
    /// Whether it has a seal, which the `role` of a removed or rejoining node does not show.
    pub has_seal: bool,
    /// The last entry of its log that it knows to be committed.
    pub commit_index: LogIndex,
    /// The highest commit index that it has heard from a leader, or its own.
    pub leader_commit_index: LogIndex,
    /// The last committed entry that is durable on its own disk.
    pub durable_index: LogIndex,
    /// Whether a majority followed a leader within the last `MAJORITY_TIMEOUT_MS`.
    pub has_majority: bool,
    /// Whether it has its role: it votes in a configuration that is not promoting it, or it is an admitted replica.
    pub is_settled: bool,
    /// Whether it was removed from the cluster. It takes no part until it is added again.
    pub is_removed: bool,
    /// What it waits for, unless it is a settled voter with a majority and a working disk.
    pub not_ready_reason: Option<String>,
    /// Present while it accepts proposals.
    pub writable: Option<Writable>,
}
