//! Administrative requests and their responses.
//!
//! Over HTTP a request is `POST /v1/admin` with an [`AdminRequest`] as its JSON body, such as
//! `{"init": {}}`. Success is status 200 with the documented response, and failure is the error
//! body of a call. A deploy is a mutation instead: see [`DEPLOY_PROCEDURE`].

mod archive;
mod binary;
mod bulk;
mod log_reader;
mod upgrade;

use curlew_types::{Branch, Cursor, EndedBranches, Epoch, NodeName, Seq};
use serde::{Deserialize, Serialize};

pub use self::archive::{ArchiveRequest, BatchPage, LogHead};
pub use self::binary::Binary;
pub use self::bulk::*;
pub use self::log_reader::LogReader;
pub use self::upgrade::{UPGRADE_IN_PROGRESS, UpgradeStatus};

/// The built-in, admin-only mutation that deploys. It takes [`DeployArguments`] and returns
/// [`DeployReport`].
pub const DEPLOY_PROCEDURE: &str = "$deploy";

/// A request that only an admin may make.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum AdminRequest {
    /// Creates the cluster from its empty nodes. Responds `{}`.
    Init {},
    /// Hashes every member's state at one sequence number. Responds [`VerifyReport`].
    Verify {},
    /// Reads retained committed records. Responds [`LogPage`].
    ReadLog {
        /// The first record to return, or `None` for the oldest retained one.
        from: Option<Seq>,
        /// The epoch of the records that the caller has read. One that the node has not retired gets `unknown_epoch`.
        #[serde(default)]
        epoch: Option<Epoch>,
        /// The tables whose changes are returned. With none, every record is returned whole.
        #[serde(default)]
        tables: Vec<String>,
    },
    /// Adds a node as a learner, which votes once it has caught up. Responds `{}`.
    AddMember {
        /// The node's name.
        name: NodeName,
        /// Its `HOST:PORT` for peers.
        peer_address: String,
    },
    /// Adds a node that holds the data and never votes. Responds `{}`.
    AddReplica {
        /// The node's name.
        name: NodeName,
        /// Its `HOST:PORT` for peers.
        peer_address: String,
    },
    /// Makes a replica a voter, once it has caught up. Responds `{}`.
    PromoteMember {
        /// The node's name.
        name: NodeName,
    },
    /// Makes a voter a replica. Responds `{}`.
    DemoteMember {
        /// The node's name.
        name: NodeName,
    },
    /// Moves the leadership to a voter. Responds `{}` once it leads.
    TransferLeader {
        /// The node's name.
        name: NodeName,
    },
    /// Removes a member. Responds `{}`.
    RemoveMember {
        /// The node's name.
        name: NodeName,
    },
    /// Lets a sealed member join the running epoch, after it has kept its files. Responds [`ReadmitReport`].
    ReadmitMember {
        /// The node's name.
        name: NodeName,
    },
    /// Seals the members that are not lost, and starts a new epoch from their newest log, though acknowledged
    /// writes may be missing from it. Responds [`RecoverReport`].
    Recover {
        /// The members whose writes are given up. Every other member must answer, and none of these may.
        #[serde(default)]
        lost: Vec<NodeName>,
        /// The member whose epoch continues, if the members' epochs have diverged.
        #[serde(default)]
        from: Option<NodeName>,
        /// Whether to continue although a member's damaged files hold records that the chosen log lacks.
        #[serde(default)]
        skip_damaged: bool,
        /// Whether the members' copied files are known to be their latest, so that they lose no record.
        #[serde(default)]
        latest_copies: bool,
    },
    /// A step of `curlew backup`.
    Backup(BackupRequest),
    /// A step of `curlew backup --follow`.
    Archive(ArchiveRequest),
    /// A step of `curlew restore`.
    Restore(RestoreRequest),
    /// A step of `curlew export` or `curlew import`.
    Table(TableRequest),
    /// Asks each member for its release and those of its gateways. Responds [`UpgradeStatus`].
    GetUpgradeStatus {},
    /// Raises the cluster version, if all of them support the next. Responds [`UpgradeStatus`].
    FinalizeUpgrade {},
}

/// The arguments of [`DEPLOY_PROCEDURE`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct DeployArguments {
    /// The bundle's JavaScript.
    pub code: String,
    /// The bundle's source map.
    pub source_map: String,
    /// The tables, `table.field`s and tasks whose data the deploy may drop.
    pub allow_drop: Vec<String>,
    /// Whether to report the changes without making them.
    pub dry_run: bool,
    /// Whether to deploy the previous application instead of `code`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub rollback: bool,
}

/// The result of [`DEPLOY_PROCEDURE`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct DeployReport {
    /// One description for each change.
    pub changes: Vec<String>,
    /// One description for each change that can break a client of the previous application.
    pub breaking_changes: Vec<String>,
    /// The stored rows that the deploy reads, to build indexes and check references.
    pub backfill_row_count: u64,
}

/// The response to [`AdminRequest::ReadmitMember`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ReadmitReport {
    /// The prefix of the kept files in the node's data directory, or `None` if the node's data is not replaced.
    pub kept_prefix: Option<String>,
    /// How many of the node's records the cluster lacks, or `None` if the logs no longer show that.
    pub missing_record_count: Option<u64>,
    /// What [`Self::count_records_outside`] needs in place of that count.
    #[serde(default)]
    pub history: Option<ReadmittedHistory>,
}

/// The records that a readmitted node gives up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ReadmittedHistory {
    /// The branches through its last applied record.
    pub branches: EndedBranches,
    /// The last record of its log.
    pub last_seq: Seq,
    /// The epoch that it joins.
    pub next_epoch: Epoch,
}

impl ReadmitReport {
    /// Counts the node's records that the history of `page` lacks, if the branches show where the two diverge.
    pub fn count_records_outside(&self, page: LogPage) -> Option<u64> {
        let ReadmittedHistory { branches, last_seq, .. } =
            self.history.as_ref().filter(|history| history.next_epoch == page.epoch)?;
        let mut cluster_branches = page.ended_branches;
        cluster_branches.push(page.branch?, page.applied_seq);
        let shared_seq = branches.find_last_shared_seq(&cluster_branches)?;
        // The branches of records that the node has not applied are unknown.
        let is_certain = shared_seq == *last_seq || Some(shared_seq) < branches.get_last_seq();
        last_seq.0.checked_sub(shared_seq.0).filter(|_| is_certain)
    }
}

/// The response to [`AdminRequest::Recover`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct RecoverReport {
    /// The last record that the new epoch has kept, or `None` if the retained log holds no record.
    pub last_seq: Option<Seq>,
    /// The end of the record before those that the recovery committed, if the lost members may have replaced them.
    /// It has the new epoch, and no branch.
    #[serde(default)]
    pub confirmed_end: Option<Cursor>,
    /// The replicas that became voters, because no voter was left.
    pub promoted: Vec<NodeName>,
    /// Whether the new epoch may lack acknowledged records. It then skips serial keys and pauses every action.
    #[serde(default)]
    pub may_lack_records: bool,
}

/// The response to [`AdminRequest::Verify`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VerifyReport {
    /// The sequence number at which the states were hashed.
    pub seq: Seq,
    /// The hash of each member that is not lost, or `None` if it reported none in time.
    pub hashes: Vec<(NodeName, Option<String>)>,
    /// The members that a recovery left out, and that have not rejoined.
    #[serde(default)]
    pub lost: Vec<NodeName>,
    /// `None` if no member reported a hash, or if one no longer has all events of any record.
    #[serde(default)]
    pub events: Option<VerifiedEvents>,
}

/// The hashes of the latest stored events that all members of a [`VerifyReport`] have.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct VerifiedEvents {
    /// The record before the first whose events were hashed.
    pub after_seq: Seq,
    /// The hash of each member that reported one.
    pub hashes: Vec<(NodeName, String)>,
}

impl VerifiedEvents {
    /// Returns whether all members reported the same hash.
    pub fn are_hashes_equal(&self) -> bool {
        self.hashes.windows(2).all(|pair| pair[0].1 == pair[1].1)
    }
}

/// The response to [`AdminRequest::ReadLog`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct LogPage {
    /// The records, each as one line of JSON.
    pub lines: Vec<String>,
    /// The `from` of the next page.
    pub next: Seq,
    /// The node's last applied record.
    pub applied_seq: Seq,
    /// The history that the sequence numbers belong to.
    pub epoch: Epoch,
    /// The branch of record `applied_seq`.
    pub branch: Option<Branch>,
    /// The branches before it.
    #[serde(default)]
    pub ended_branches: EndedBranches,
    /// A requested name that another table has had since the page's start, and the last deploy that took it from one.
    /// The pages lack that table's changes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaced_table: Option<(String, Seq)>,
}
