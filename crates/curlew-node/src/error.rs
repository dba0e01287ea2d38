//! The errors of a process.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;

use curlew_gateway::CertificateError;
use curlew_replica::BootError;
use curlew_types::NodeName;

use crate::disk::OpenDiskError;

/// Why a node or gateway could not start, or had to stop.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    /// `--peers` lacks `--name`.
    #[error("--peers must include this node's name, {0}")]
    NameNotInPeers(NodeName),
    /// `--secret-file` is unreadable or does not hold a secret.
    #[error("cannot read the secret from {path}: {reason}")]
    Secret {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// `--env-file` is unreadable or malformed.
    #[error("cannot read --env-file {path}: {reason}")]
    Environment {
        /// The file.
        path: PathBuf,
        /// What is wrong with it.
        reason: String,
    },
    /// The file in which the gateway remembers a recovery, or its directory, is unreadable or malformed.
    #[error("cannot read the gateway's stored epoch from {path}: {reason}")]
    EpochFile {
        /// The file or directory.
        path: PathBuf,
        /// What is wrong with it.
        reason: io::Error,
    },
    /// `--login-file` or `--jwks-url` cannot be used, for this reason.
    #[error("cannot use --login-file or --jwks-url: {0}")]
    KeySet(String),
    /// A socket cannot be opened.
    #[error("cannot listen on {address}: {reason}")]
    Listen {
        /// The `HOST:PORT`.
        address: String,
        /// The operating system's error.
        reason: io::Error,
    },
    /// `--listen` is beyond loopback, with neither TLS nor `--allow-plaintext`.
    #[error(
        "--listen {0} would carry tokens and data over the network in plain text; pass --tls-cert and \
         --tls-key, or --allow-plaintext if a proxy or a private network protects them"
    )]
    Plaintext(SocketAddr),
    /// `--tls-cert` or `--tls-key` cannot be used.
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    /// The data directory cannot be opened.
    #[error(transparent)]
    OpenDisk(#[from] OpenDiskError),
    /// The data directory cannot be loaded.
    #[error(transparent)]
    Boot(#[from] BootError),
    /// A thread or a signal handler cannot be started.
    #[error(transparent)]
    Io(#[from] io::Error),
    /// The running node met a failure after which it must not go on.
    #[error("the node has stopped: {0}")]
    Fatal(String),
}
