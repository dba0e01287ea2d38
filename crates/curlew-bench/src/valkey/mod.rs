//! The peer of `peak`, `max-writes` and `transfer`: a Valkey primary with replicas, all syncing every write.
//!
//! `functions.lua` has the applications. [`connection`] and [`link`] give Valkey's answers the types of
//! Curlew's client, so that the traffic, the history and the checker are the same for both.

pub(crate) mod connection;
pub(crate) mod link;

use std::ffi::OsString;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use curlew_launcher::ReservedPort;
use curlew_types::ClusterSecret;
use serde::{Deserialize, Serialize};
use tokio::process::{Child, Command};

use self::connection::open_connection;
use crate::BenchError;
use crate::cluster::{ClusterAccess, POLL_INTERVAL, RECOVERY_TIMEOUT};

const FUNCTIONS: &str = include_str!("functions.lua");
const TASK_POLL_INTERVAL: Duration = Duration::from_millis(5);
/// No snapshot or rewrite forks during a run, and no replica or subscriber is cut off for lagging.
/// `hz` lets the timeout of [`request_acknowledgements`] fire on an idle server.
const SETTINGS: &[(&str, &str)] = &[
    ("--bind", "127.0.0.1"),
    ("--appendonly", "yes"),
    ("--appendfsync", "always"),
    ("--save", ""),
    ("--auto-aof-rewrite-percentage", "0"),
    ("--repl-diskless-sync-delay", "0"),
    ("--client-output-buffer-limit", "replica 0 0 0"),
    ("--client-output-buffer-limit", "pubsub 0 0 0"),
    ("--hz", "500"),
    ("--logfile", "valkey.log"),
];

/// How to run Valkey.
#[derive(Clone, Debug)]
pub struct ValkeyOptions {
    /// The `valkey-server` program. A bare name is looked up in `PATH`.
    pub program: PathBuf,
    /// The primary and its replicas.
    pub server_count: usize,
    /// The `io-threads` of each server.
    pub io_thread_count: u32,
    /// Each worker's connections to the primary, and to each replica, which its clients share.
    pub connection_count: u32,
}

/// What a worker needs to reach the servers.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct ValkeyAccess {
    /// The primary's comes first.
    pub addresses: Vec<SocketAddr>,
    pub connection_count: u32,
}

/// Running servers. Dropping it ends them.
pub(crate) struct ValkeyCluster {
    // Fields drop in this order: the processes end before their directory is deleted.
    servers: Vec<(Child, ReservedPort)>,
    _directory: tempfile::TempDir,
    pub access: ClusterAccess,
}

impl From<redis::RedisError> for BenchError {
    fn from(error: redis::RedisError) -> Self {
        Self::Peer(error.to_string())
    }
}

/// Makes the primary ask for its replicas' offsets every millisecond or two, until it ends.
///
/// A replica answers the request of a `WAITAOF` before it has synced the write. Without another request,
/// it reports that sync up to a second later. A `WAIT` for more replicas than exist always makes one.
async fn request_acknowledgements(
    primary_address: SocketAddr,
    server_count: usize,
) -> redis::RedisResult<()> {
    let mut primary = open_connection(primary_address, None).await?;
    loop {
        redis::cmd("WAIT").arg(server_count).arg(1).exec_async(&mut primary).await?;
    }
}

impl ValkeyOptions {
    /// Refuses a program that cannot be run, and says how to get one.
    pub fn check_program(&self) -> Result<(), BenchError> {
        let output = std::process::Command::new(&self.program).arg("--version").output();
        output.map(drop).map_err(|error| {
            BenchError::Peer(format!(
                "{}: {error}. Install Valkey 8 or later, for example with `micromamba create -p DIR -c conda-forge \
                 valkey-server`, and put DIR/bin in PATH or give --valkey-binary",
                self.program.display()
            ))
        })
    }

    fn spawn_server(
        &self,
        directory: &Path,
        port: u16,
        primary: Option<SocketAddr>,
    ) -> std::io::Result<Child> {
        std::fs::create_dir(directory)?;
        let mut command = Command::new(&self.program);
        command.args(SETTINGS.iter().flat_map(|(name, value)| [name, value]));
        command.args([OsString::from("--dir"), directory.into()]);
        command.args(["--port", &port.to_string(), "--io-threads", &self.io_thread_count.to_string()]);
        if let Some(primary) = primary {
            command.args(["--replicaof", &primary.ip().to_string(), &primary.port().to_string()]);
        }
        command.stdin(Stdio::null()).stdout(Stdio::null()).kill_on_drop(true).spawn()
    }

    /// Starts the servers, loads the functions, and waits until every replica has synced them.
    pub(crate) async fn start_cluster(&self) -> Result<ValkeyCluster, BenchError> {
        let directory = tempfile::tempdir()?;
        let (mut servers, mut addresses) = (Vec::new(), Vec::new());
        for index in 0..self.server_count {
            let (port, path) = (ReservedPort::reserve_any()?, directory.path().join(index.to_string()));
            let mut child = self.spawn_server(&path, port.address().port(), addresses.first().copied())?;
            while open_connection(port.address(), None).await.is_err() {
                if let Some(status) = child.try_wait()? {
                    let log = std::fs::read_to_string(path.join("valkey.log")).unwrap_or_default();
                    return Err(BenchError::Peer(format!("a server ended with {status}: {log}")));
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
            addresses.push(port.address());
            servers.push((child, port));
        }
        let mut primary = open_connection(addresses[0], None).await?;
        redis::cmd("FUNCTION").arg("LOAD").arg(FUNCTIONS).exec_async(&mut primary).await?;
        tokio::spawn(request_acknowledgements(addresses[0], self.server_count));
        let (replica_count, timeout_ms) = (self.server_count - 1, RECOVERY_TIMEOUT.as_millis() as u64);
        let (_, synced_count): (usize, usize) =
            redis::cmd("WAITAOF").arg(1).arg(replica_count).arg(timeout_ms).query_async(&mut primary).await?;
        if synced_count < replica_count {
            return Err(BenchError::Timeout("Valkey's replicas to sync".to_owned()));
        }
        let urls: Vec<String> = addresses.iter().map(|address| format!("http://{address}")).collect();
        let mut access = ClusterAccess::new(&urls, &ClusterSecret::generate(rand::random()))?;
        access.valkey = Some(ValkeyAccess { addresses, connection_count: self.connection_count }.into());
        Ok(ValkeyCluster { servers, _directory: directory, access })
    }
}

impl ValkeyCluster {
    pub fn list_process_ids(&self) -> Vec<u32> {
        self.servers.iter().filter_map(|(child, _)| child.id()).collect()
    }

    /// Runs the due timeouts and deletions until the primary fails.
    pub async fn run_tasks(&self) -> Result<std::convert::Infallible, BenchError> {
        let mut primary = open_connection(self.servers[0].1.address(), None).await?;
        loop {
            redis::cmd("FCALL").arg("runTasks").arg(0).exec_async(&mut primary).await?;
            tokio::time::sleep(TASK_POLL_INTERVAL).await;
        }
    }
}
