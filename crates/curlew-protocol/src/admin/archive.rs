//! The administrative requests with which `curlew backup --follow` copies the log. Any node can answer them.

use curlew_types::{Branch, ClusterVersion, Cursor, EndedBranches, Epoch, Seq};
use serde::{Deserialize, Serialize};

use super::Binary;

/// A request of an archive. Each passes a read barrier.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum ArchiveRequest {
    /// Responds [`LogHead`].
    GetHead {},
    /// Has every member keep its log from a record on, beyond its retention but within the limits of a hold. It replaces
    /// the earlier hold with that id. Responds `{}`.
    HoldLog {
        /// Names the archive.
        id: u32,
        /// The first record that the archive lacks.
        from: Seq,
    },
    /// Responds [`BatchPage`].
    ReadBatches {
        /// The end of the last batch that the archive has.
        after: Cursor,
        /// The newest cluster version whose batches the caller reads. Release 0.4.0 sends none.
        #[serde(default)]
        max_version: Option<ClusterVersion>,
    },
}

impl ArchiveRequest {
    /// Returns the epoch of the records that the archive has, if the request continues them.
    pub fn get_epoch(&self) -> Option<Epoch> {
        if let Self::ReadBatches { after, .. } = self { Some(after.epoch) } else { None }
    }
}

/// The history that a node has applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct LogHead {
    /// The id that `init` or `restore` drew.
    pub cluster_id: u64,
    /// The end of the last record.
    pub cursor: Cursor,
    /// The branches before that of `cursor`.
    pub ended_branches: EndedBranches,
    /// The cluster time of the answer.
    pub time_ms: u64,
    /// The epochs that the epoch of `cursor` has retired. Release 0.4.0 omits them.
    #[serde(default)]
    pub retired_epochs: Option<Vec<Epoch>>,
    /// The epochs that this history has passed through, each with the last record that a recovery kept of it.
    #[serde(default)]
    pub ended_epochs: Vec<(Epoch, Seq)>,
    /// When the cluster was restored, by the clock of that command. Release 0.4.0 did not store it.
    #[serde(default)]
    pub restored_at_ms: Option<u64>,
}

impl LogHead {
    /// Returns whether the history holds the record of `cursor`, in the same epoch.
    pub fn contains_cursor(&self, cursor: Cursor) -> bool {
        cursor.epoch == self.cursor.epoch
            && cursor.position <= self.cursor.position
            && !self.ended_branches.excludes_cursor(self.cursor.branch, cursor)
    }

    /// Returns whether the history has passed through `branch`, as a cluster that was restored from it has.
    pub fn has_records_of(&self, branch: Branch) -> bool {
        self.contains_cursor(Cursor { branch: Some(branch), ..Cursor::end_of(self.cursor.epoch, Seq(0)) })
    }
}

/// The response to [`ArchiveRequest::ReadBatches`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum BatchPage {
    /// The next batches, if there are any.
    Batches {
        /// The log's entries as they are stored, each as a byte string in the encoding of a link.
        entries: Binary,
        /// The node's last applied record.
        applied_seq: Seq,
        /// A cluster time through which the node's log has no later record.
        time_ms: u64,
    },
    /// No member has the next record, for this reason. A node of release 0.4.0 speaks only for itself.
    Missing(String),
    /// A member may have the next record, but it has not answered or cannot read its log.
    Unconfirmed(String),
    /// The cluster version is newer than `max_version`. The text names both.
    NewerVersion(String),
    /// A restore, a recovery or a rollback has ended the history of the cursor.
    OtherHistory,
}
