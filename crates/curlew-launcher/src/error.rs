//! The launcher's error type.

use std::io;
use std::path::PathBuf;
use std::process::ExitStatus;

/// Why a local cluster cannot be started or changed.
#[derive(Debug, thiserror::Error)]
pub enum LaunchError {
    /// A file, socket or process operation failed.
    #[error("cannot {action}: {error}")]
    Io {
        /// The operation and its subject.
        action: String,
        /// The operating system's error.
        error: io::Error,
    },
    /// No `curlew` binary is next to the running executable.
    #[error("{} does not exist; run `cargo build -p curlew` with the same profile, or set CURLEW_BIN", .0.display())]
    BinaryNotFound(PathBuf),
    /// The configuration is invalid, or does not match the cluster's directory.
    #[error("{0}")]
    InvalidConfig(String),
    /// A `curlew` client command failed.
    #[error("`curlew {command}` failed: {stderr}")]
    CommandFailed {
        /// The subcommand.
        command: String,
        /// Its standard error.
        stderr: String,
    },
    /// A node or gateway exited by itself.
    #[error("{name} exited ({status}); its log ends with:\n{log_tail}")]
    ProcessExited {
        /// The process's name.
        name: String,
        /// How it exited.
        status: ExitStatus,
        /// The last lines of its log.
        log_tail: String,
    },
    /// A condition did not hold within the timeout.
    #[error("timed out waiting for {0}")]
    Timeout(String),
}

/// Adds the failed operation to an I/O error.
pub(crate) trait IoContext<T> {
    fn describe_action(self, describe: impl FnOnce() -> String) -> Result<T, LaunchError>;
}

impl<T, E: Into<io::Error>> IoContext<T> for Result<T, E> {
    fn describe_action(self, describe: impl FnOnce() -> String) -> Result<T, LaunchError> {
        self.map_err(|error| LaunchError::Io { action: describe(), error: error.into() })
    }
}
