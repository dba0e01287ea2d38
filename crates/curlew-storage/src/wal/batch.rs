//! What is appended to the log, and what is read from it at startup.

use bytes::Bytes;
use curlew_types::{LogIndex, Term};
use serde::{Deserialize, Serialize};

/// One Raft log entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// The entry's index.
    pub index: LogIndex,
    /// The term in which the entry was proposed.
    pub term: Term,
    /// The entry's type, which the log does not interpret.
    pub kind: u8,
    /// The entry's contents.
    pub data: Bytes,
}

impl LogEntry {
    /// Returns the entry's index and term.
    pub fn get_position(&self) -> LogPosition {
        LogPosition { index: self.index, term: self.term }
    }
}

/// The index and term of an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogPosition {
    /// The entry's index.
    pub index: LogIndex,
    /// The entry's term.
    pub term: Term,
}

/// An atomic change to the log. The fields take effect in their order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalBatch {
    /// Discards every entry, and continues the log after this position.
    pub reset: Option<LogPosition>,
    /// Consecutive entries. They replace any suffix of the log from their first index.
    pub entries: Vec<LogEntry>,
    /// Replaces the opaque hard state.
    pub state: Option<Bytes>,
}

impl WalBatch {
    /// Returns whether the batch changes nothing.
    pub fn is_empty(&self) -> bool {
        self.reset.is_none() && self.entries.is_empty() && self.state.is_none()
    }

    pub(super) fn get_last_position(&self) -> Option<LogPosition> {
        self.entries.last().map(LogEntry::get_position).or(self.reset)
    }
}

/// The durable contents of a log.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WalContents {
    /// The position before the first entry. Compaction removes whole segments, so it may be lower than
    /// the index that was passed to [`Wal::compact`].
    pub base: LogPosition,
    /// The consecutive entries after `base`.
    pub entries: Vec<LogEntry>,
    /// One for each of the leading `entries` that are past the [`LoadLimit`]. Those of its `data_kind` have no data.
    pub evicted: Vec<DataSummary>,
    /// The last state, if any batch had one.
    pub state: Option<Bytes>,
    /// The number of completed syncs. It is at least the last value that [`Wal::sync`] returned.
    pub sync_count: u64,
}

impl WalContents {
    /// Returns the position of the last entry, or the base.
    pub fn get_last(&self) -> LogPosition {
        self.entries.last().map_or(self.base, LogEntry::get_position)
    }

    pub(super) fn get_position(&self, index: LogIndex) -> Option<LogPosition> {
        match index.0.checked_sub(self.base.index.0)? {
            0 => Some(self.base),
            count => self.entries.get(usize::try_from(count - 1).ok()?).map(LogEntry::get_position),
        }
    }
}

/// What stays in memory of an entry's data.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DataSummary {
    /// The data's size.
    pub size_bytes: u64,
    /// Its XXH3-64 hash.
    pub hash: u64,
}

impl DataSummary {
    /// Summarizes `data`.
    pub fn compute(data: &[u8]) -> Self {
        Self { size_bytes: data.len() as u64, hash: xxhash_rust::xxh3::xxh3_64(data) }
    }
}
