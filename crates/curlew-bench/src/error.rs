//! Why a run could not be carried out. A violated promise is a result, not an error.

use curlew_client::{EndpointsError, HttpError};
use curlew_launcher::LaunchError;
use curlew_types::CallError;

/// Why a run ended without a result.
#[derive(Debug, thiserror::Error)]
pub enum BenchError {
    /// The options contradict each other, or pass a limit.
    #[error("{0}")]
    InvalidOptions(String),
    /// A URL cannot be used.
    #[error(transparent)]
    Endpoints(#[from] EndpointsError),
    /// A local node could not be started or stopped.
    #[error(transparent)]
    Launch(#[from] LaunchError),
    /// `curlew deploy` failed, with this output.
    #[error("deploying the application failed: {0}")]
    Deploy(String),
    /// A call that prepares or ends the run failed.
    #[error("{name} failed: {error}")]
    Call {
        /// The procedure or operation.
        name: &'static str,
        /// Its error.
        error: CallError,
    },
    /// An HTTP request failed.
    #[error(transparent)]
    Http(#[from] HttpError),
    /// What the text describes did not happen in time.
    #[error("timed out waiting for {0}")]
    Timeout(String),
    /// A worker failed, with this description.
    #[error("a worker failed: {0}")]
    Worker(String),
    /// The peer could not be installed or started, for this reason.
    #[error("the peer failed: {0}")]
    Peer(String),
    /// A file, pipe or process operation failed.
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Refuses the options with `message`, unless `is_valid`.
pub(crate) fn require_option(is_valid: bool, message: String) -> Result<(), BenchError> {
    is_valid.then_some(()).ok_or(BenchError::InvalidOptions(message))
}
