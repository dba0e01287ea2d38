//! The log's settings.

use curlew_types::LogIndex;

/// The sizes of segments. Each is twice as large as the previous one, so a new node starts quickly.
#[derive(Clone, Copy, Debug)]
pub struct WalConfig {
    /// The size of the first segment.
    pub initial_segment_bytes: u64,
    /// The size at which segments stop growing.
    pub max_segment_bytes: u64,
}

impl Default for WalConfig {
    fn default() -> Self {
        Self { initial_segment_bytes: 1 << 20, max_segment_bytes: 32 << 20 }
    }
}

/// The old entries that [`Wal::open_with_limit`] does not load. They stay on disk.
#[derive(Clone, Copy, Debug)]
pub struct LoadLimit {
    /// The newest entries of this total size are loaded.
    pub memory_bytes: u64,
    /// The older entries up to this index are left out of [`WalContents`].
    pub checkpoint_index: LogIndex,
    /// Returns, for a state, the index up to which the remaining older entries are listed without their data.
    pub read_commit_index: fn(&[u8]) -> LogIndex,
    /// Listed entries of any other kind keep their data.
    pub data_kind: u8,
}

impl LoadLimit {
    /// Loads every entry.
    pub const NONE: Self = Self {
        memory_bytes: u64::MAX,
        checkpoint_index: LogIndex(0),
        read_commit_index: |_| LogIndex(0),
        data_kind: 0,
    };
}
