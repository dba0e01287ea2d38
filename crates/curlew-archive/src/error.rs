//! The errors of an archive.

/// An archive cannot be read or written, or lacks the requested point.
#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    /// The store failed a request. It may succeed later.
    #[error("cannot access {location}: {reason}")]
    Store {
        /// The file or directory, with the target.
        location: String,
        /// The store's error.
        reason: String,
    },
    /// A file is missing, or does not hold what was written to it.
    #[error("the file {location} is damaged: {reason}")]
    Damaged {
        /// The file, with the target.
        location: String,
        /// The check that failed.
        reason: String,
    },
    /// Reads of one file fail repeatedly while the target answers, as on a bad sector.
    #[error("the file {location} is unreadable: {reason}")]
    Unreadable {
        /// The file, with the target.
        location: String,
        /// The store's error.
        reason: String,
    },
    /// A newer release wrote an intact file.
    #[error("cannot read {location}: {reason}; run the newer release")]
    UnknownVersion {
        /// The file, with the target.
        location: String,
        /// It names both versions.
        reason: String,
    },
    /// The target is no archive of this release.
    #[error("{0}")]
    InvalidTarget(String),
    /// Another process writes to this target.
    #[error("another `curlew backup` is writing to {0}")]
    Locked(String),
    /// No timeline, or more than one, has the requested point.
    #[error("{0}")]
    Point(String),
}

impl ArchiveError {
    /// Returns whether one file is unusable. Another file may stand in for it, but it is no proof that a file is unneeded.
    pub fn is_file_failure(&self) -> bool {
        matches!(self, Self::Damaged { .. } | Self::Unreadable { .. })
    }
}

/// Why the contents of a file were refused.
#[derive(Debug, PartialEq, Eq)]
pub enum DecodeError {
    /// They are not what was written.
    Damaged(String),
    /// They are intact, and of a newer format.
    UnknownVersion(String),
}

pub(crate) type Result<T> = std::result::Result<T, ArchiveError>;
