//! The administrative requests that move data in bulk: backup, restore, export and import.
//!
//! A backup, a restore and an export are sessions on one node, so all their requests must reach it.

use bytes::Bytes;
use curlew_types::{ColumnId, IndexId, Seq, TableId};
use serde::{Deserialize, Serialize};

use super::binary::Binary;

/// The built-in, admin-only mutation that writes rows. It takes [`ImportArguments`]. If a row is
/// refused, the error's `data` is its index.
pub const IMPORT_PROCEDURE: &str = "$import";

/// The size of a chunk of a backup's file. In base64 it fits in a request.
pub const BACKUP_CHUNK_BYTES: usize = 2 << 20;

/// Names a backup or an export on its node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BulkSessionId(pub u32);

/// A step of a backup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum BackupRequest {
    /// Starts a checkpoint that holds every write acknowledged so far. Responds [`BulkSessionId`].
    Begin {},
    /// Responds [`BackupStatus`].
    GetStatus(BulkSessionId),
    /// Reads up to [`BACKUP_CHUNK_BYTES`] of a file. Responds [`Binary`].
    ReadChunk {
        /// The backup.
        id: BulkSessionId,
        /// The index of the file's range in the manifest.
        range_index: usize,
        /// The offset in the file.
        offset: u64,
    },
    /// Lets the node delete the files. Responds `{}`.
    End(BulkSessionId),
}

/// The response to [`BackupRequest::GetStatus`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum BackupStatus {
    /// The node is writing a checkpoint.
    Writing {
        /// The size of its files so far.
        finished_bytes: u64,
        /// The size of the previous checkpoint.
        estimated_bytes: u64,
    },
    /// The files can be read.
    Ready {
        /// The state that they hold.
        summary: BackupSummary,
        /// The checkpoint's manifest file.
        manifest: Binary,
    },
}

/// Describes the state in a backup.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct BackupSummary {
    /// Its last record.
    pub seq: Seq,
    /// That record's cluster time.
    pub time_ms: u64,
    /// Its hash, in hexadecimal.
    pub state_hash: String,
}

/// A step of a restore. Only a node that belongs to no cluster accepts one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum RestoreRequest {
    /// Starts a restore, in place of any other. Responds the indexes of the ranges that the node lacks.
    Begin {
        /// The backup's manifest file.
        manifest: Binary,
    },
    /// Replaces `Begin` for a manifest that is larger than a chunk. It responds `null`, and for the last part as `Begin` does.
    WriteManifest {
        /// The offset in the manifest file. 0 discards the earlier parts.
        offset: u64,
        /// The size of that file.
        total_bytes: u64,
        /// The bytes.
        data: Binary,
    },
    /// Sends the next part of a file. Responds `{}`.
    WriteChunk {
        /// The index of the file's range in the manifest.
        range_index: usize,
        /// The offset in the file.
        offset: u64,
        /// The bytes.
        data: Binary,
    },
    /// Loads the files, and creates the cluster from them if they hold this state. Responds `{}`.
    Finish {
        /// The expected state.
        summary: BackupSummary,
        /// Whether every declared task is paused in the cluster's first state.
        pause_tasks: bool,
        /// How many serial keys each table skips.
        skipped_key_count: u64,
        /// Whether those count from the start of the block of keys that a table is in, and not from its highest key.
        is_from_block_start: bool,
        /// The time of the restore by the command's clock. The cluster stores it, or the node's time if that is later.
        time_ms: Option<u64>,
    },
}

/// A read of tables.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum TableRequest {
    /// Pins the current version. Responds [`TableSnapshot`].
    Open {
        /// The tables' names, or none for all tables.
        tables: Vec<String>,
        /// Whether to read the node's copy as it is, without a read barrier.
        local: bool,
    },
    /// Responds [`RowPage`].
    ReadRows {
        /// The snapshot.
        id: BulkSessionId,
        /// Any table of the snapshot's version.
        table: TableId,
        /// [`RowPage::next_key`] of the previous page, or empty for the first.
        start_key: Binary,
    },
    /// Unpins the version. Responds `{}`.
    Close(BulkSessionId),
    /// Runs [`IMPORT_PROCEDURE`] after a read barrier, and discards its writes. Responds an [`ImportCheck`].
    CheckImport {
        /// [`ImportArguments`], as MessagePack.
        arguments: Binary,
        /// All tables of the import. A reference to a missing row of any other table is an error.
        tables: Vec<TableId>,
        /// Whether the caller can split the call. It then gets only a quarter of the time limit, so that its commit
        /// is within the limit on a slower or busier node too.
        is_divisible: bool,
    },
}

/// How long a [command](super::AdminRequest::is_command) may take to reach its gateway, and again to start on its node.
pub const MAX_COMMAND_DELAY_MS: u64 = 5_000;

impl super::AdminRequest {
    /// Returns whether it changes the cluster. It has no idempotency key, so a delayed one must not run.
    pub fn is_command(&self) -> bool {
        match self {
            Self::ReadLog { .. }
            | Self::Archive(_)
            | Self::Backup(_)
            | Self::Table(_)
            | Self::Verify {}
            | Self::GetUpgradeStatus {} => false,
            Self::Restore(request) => matches!(request, RestoreRequest::Finish { .. }),
            _ => true,
        }
    }

    /// Returns whether the role `curlew:reader` may send it. That role reads the log and the tables, and nothing else.
    pub fn is_for_readers(&self) -> bool {
        matches!(
            self,
            Self::ReadLog { .. }
                | Self::Table(
                    TableRequest::Open { .. } | TableRequest::ReadRows { .. } | TableRequest::Close(_)
                )
        )
    }
}

/// The response to [`TableRequest::Open`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TableSnapshot {
    /// Names the snapshot.
    pub id: BulkSessionId,
    /// Its last record.
    pub seq: Seq,
    /// The requested tables, in the request's order.
    pub tables: Vec<TableSummary>,
}

/// One table of a [`TableSnapshot`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TableSummary {
    /// The rows in the table.
    pub row_count: u64,
    /// The highest serial key that the table has stored or reserved, or 0.
    pub highest_serial: i64,
    /// The table's `TableSchema`, in the encoding of a link.
    pub schema: Binary,
}

/// The response to [`TableRequest::ReadRows`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct RowPage {
    /// Stored rows in the order of their primary keys, each as a byte string in the encoding of a link.
    pub rows: Binary,
    /// Where the next page starts, unless this is the last.
    pub next_key: Option<Binary>,
}

/// The response to [`TableRequest::CheckImport`]: what the caller needs to check its calls against each other.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ImportCheck {
    /// What the import's other calls must write.
    pub required_rows: Vec<RequiredRow>,
    /// For each row that lacks a field which a stored row could supply: its index, each unique index, and its key there.
    pub unique_keys: Vec<(usize, IndexId, Binary)>,
    /// The ascending indexes of the rows that replace a stored row of a referenced table.
    pub stored_row_indexes: Vec<usize>,
}

/// A row that the import must write no later than a checked call commits.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct RequiredRow {
    /// The index of the call's row that depends on it.
    pub row_index: usize,
    /// Its table.
    pub table: TableId,
    /// Its encoded primary key.
    pub key: Binary,
    /// The unique index in which it is stored with the fields of the call's row. `None` for the target of a reference.
    pub unique_index: Option<IndexId>,
}

/// The arguments of [`IMPORT_PROCEDURE`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ImportArguments {
    /// Whether a row's fields replace those of an existing row with its primary key, instead of being refused.
    pub replace: bool,
    /// Each table's name, and its rows as consecutive MessagePack objects. A table may appear several times.
    pub tables: Vec<(String, Bytes)>,
    /// Table names, each with the highest serial key that later calls write. Assigned keys continue above it.
    #[serde(default)]
    pub reserved_serials: Vec<(String, i64)>,
    /// Tables, each with its [`TableSummary::highest_serial`] when the import began. A stored row with a higher serial
    /// key is another writer's, and is not replaced.
    #[serde(default)]
    pub initial_serials: Vec<(TableId, i64)>,
    /// Table names, each with its id when the import began. The call is refused if a deploy has given the name to
    /// another table.
    #[serde(default)]
    pub table_ids: Vec<(String, TableId)>,
    /// The same for fields: the table's name, the field's name and its id.
    #[serde(default)]
    pub column_ids: Vec<(String, String, ColumnId)>,
}
