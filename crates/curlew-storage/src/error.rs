//! The errors of the log and of checkpoints.

use std::io;

/// A file does not hold what was durably written to it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("file {file_name} is damaged: {detail}")]
pub struct Damage {
    /// The damaged or missing file.
    pub file_name: String,
    /// The check that failed.
    pub detail: String,
    /// Whether the device failed to read the file, whose contents may therefore be intact.
    pub is_unreadable: bool,
}

/// A storage operation failed.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The disk or the quota is full. Nothing durable was harmed, and the operation may be retried.
    #[error("the disk is full: cannot write file {file_name}")]
    DiskFull {
        /// The file that could not be written.
        file_name: String,
    },
    /// A sync failed, so the kernel may have dropped written data. The node must stop.
    #[error("cannot sync {file_name}: {source}")]
    SyncFailed {
        /// The file, or `.` for the directory.
        file_name: String,
        /// The operating system's error.
        source: io::Error,
    },
    /// Any other operation failed.
    #[error("cannot access {file_name}: {source}")]
    Io {
        /// The file, or `.` for the directory.
        file_name: String,
        /// The operating system's error.
        source: io::Error,
    },
    /// A file is corrupt, unreadable or missing.
    #[error(transparent)]
    Damaged(#[from] Damage),
    /// The directory holds a file that Curlew did not write. Nothing was changed.
    #[error(
        "the data directory holds {file_name:?}, which is not a Curlew file; use an empty directory or move the file"
    )]
    ForeignFile {
        /// The first such file.
        file_name: String,
    },
    /// A file was written in a format that this build does not know. Nothing was changed.
    #[error(
        "file {file_name} has format version {version}, but this build reads only version {supported_version}"
    )]
    UnknownVersion {
        /// The file.
        file_name: String,
        /// The version in the file.
        version: u32,
        /// The version that this build reads and writes.
        supported_version: u32,
    },
}

impl StorageError {
    /// Returns whether the operation may be retried once the disk has free space.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::DiskFull { .. })
    }

    pub(crate) fn damaged(file_name: impl ToString, detail: impl Into<String>) -> Self {
        Self::Damaged(Damage {
            file_name: file_name.to_string(),
            detail: detail.into(),
            is_unreadable: false,
        })
    }

    pub(crate) fn from_io(file_name: impl ToString, source: io::Error) -> Self {
        let file_name = file_name.to_string();
        match source.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => Self::DiskFull { file_name },
            io::ErrorKind::NotFound => Self::damaged(file_name, "the file is missing"),
            io::ErrorKind::UnexpectedEof => Self::damaged(file_name, "the file is truncated"),
            io::ErrorKind::InvalidData => {
                let detail = format!("it cannot be read: {source}; if that was temporary, restart the node");
                Self::Damaged(Damage { file_name, detail, is_unreadable: true })
            }
            _ => Self::Io { file_name, source },
        }
    }
}

pub(crate) type Result<T> = std::result::Result<T, StorageError>;
