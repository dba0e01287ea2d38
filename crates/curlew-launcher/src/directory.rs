//! A local cluster's directory: its lock, its secret, and the ports that it keeps across runs.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use curlew_types::ClusterSecret;
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempDir};

use crate::error::IoContext;
use crate::{LaunchError, ReservedPort};

const LAYOUT_VERSION: u32 = 1;

/// The contents of `cluster.json`.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Layout {
    version: u32,
    #[serde(default)]
    nodes: Vec<StoredPorts>,
}

#[derive(Serialize, Deserialize)]
struct StoredPorts {
    client: u16,
    peer: u16,
}

/// One node's ports.
pub(crate) struct NodePorts {
    pub(crate) client: ReservedPort,
    pub(crate) peer: ReservedPort,
}

/// A directory that only this launcher uses.
#[derive(Debug)]
pub(crate) struct ClusterDirectory {
    pub(crate) path: PathBuf,
    pub(crate) secret_file: PathBuf,
    _lock: File,
    _temporary: Option<TempDir>,
}

impl ClusterDirectory {
    /// Opens or creates `path`. Without one, it creates a directory that is deleted on drop.
    pub(crate) fn open(path: Option<&Path>) -> Result<Self, LaunchError> {
        let (path, temporary) = match path {
            Some(path) => (path.to_owned(), None),
            None => {
                let temporary = TempDir::with_prefix("curlew-")
                    .describe_action(|| "create a temporary directory".into())?;
                (temporary.path().to_owned(), Some(temporary))
            }
        };
        let describe_open = || format!("open the directory {}", path.display());
        let path =
            fs::create_dir_all(&path).and_then(|()| path.canonicalize()).describe_action(describe_open)?;
        let lock = File::create(path.join("cluster.lock"))
            .describe_action(|| format!("write to {}", path.display()))?;
        lock.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => {
                LaunchError::InvalidConfig(format!("another local cluster is running in {}", path.display()))
            }
            TryLockError::Error(error) => {
                LaunchError::Io { action: format!("lock {}", path.display()), error }
            }
        })?;
        let secret_file = path.join("secret");
        if !secret_file.exists() {
            write_private_file(
                &secret_file,
                ClusterSecret::generate(rand::random()).expose_text().as_bytes(),
            )?;
        }
        Ok(Self { path, secret_file, _lock: lock, _temporary: temporary })
    }

    /// Reserves and stores each node's ports. Peer ports never change, because the cluster's
    /// membership records them. A client port is the requested one, the previous one, or any free one.
    pub(crate) fn reserve_ports(
        &self,
        node_count: usize,
        first_client_port: Option<u16>,
    ) -> Result<Vec<NodePorts>, LaunchError> {
        let layout_file = self.path.join("cluster.json");
        let stored_ports = read_layout(&layout_file, node_count)?;
        let reserve_node_ports = |index: usize| {
            let stored = stored_ports.get(index);
            let client = match first_client_port {
                Some(first) => {
                    let port = u16::try_from(usize::from(first) + index).ok().filter(|_| first > 0);
                    let reason =
                        || format!("{node_count} consecutive ports from {first} are not within 1 to 65535");
                    ReservedPort::reserve(port.ok_or_else(|| LaunchError::InvalidConfig(reason()))?)?
                }
                None => stored
                    .and_then(|stored| ReservedPort::reserve(stored.client).ok())
                    .map_or_else(ReservedPort::reserve_any, Ok)?,
            };
            let peer =
                stored.map_or_else(ReservedPort::reserve_any, |stored| ReservedPort::reserve(stored.peer))?;
            Ok(NodePorts { client, peer })
        };
        let ports = (0..node_count).map(reserve_node_ports).collect::<Result<Vec<_>, LaunchError>>()?;
        let nodes = ports.iter().map(|ports| StoredPorts {
            client: ports.client.address().port(),
            peer: ports.peer.address().port(),
        });
        let layout = Layout { version: LAYOUT_VERSION, nodes: nodes.collect() };
        write_private_file(&layout_file, &serde_json::to_vec(&layout).expect("a layout is valid JSON"))?;
        Ok(ports)
    }
}

/// Returns the stored ports, or none for a new cluster.
fn read_layout(path: &Path, node_count: usize) -> Result<Vec<StoredPorts>, LaunchError> {
    let layout: Layout = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(Vec::new()),
        result => result
            .and_then(|text| Ok(serde_json::from_slice(&text)?))
            .describe_action(|| format!("read {}", path.display()))?,
    };
    let reason = if layout.version != LAYOUT_VERSION {
        format!("has format version {}, expected {LAYOUT_VERSION}", layout.version)
    } else if layout.nodes.len() != node_count {
        format!(
            "describes a cluster of {} nodes, not {node_count}; use another directory",
            layout.nodes.len()
        )
    } else {
        return Ok(layout.nodes);
    };
    Err(LaunchError::InvalidConfig(format!("{} {reason}", path.display())))
}

/// Atomically replaces `path` with a file of mode 0600.
pub fn write_private_file(path: &Path, contents: &[u8]) -> Result<(), LaunchError> {
    let write_file = || -> io::Result<()> {
        let mut file = NamedTempFile::new_in(path.parent().unwrap_or(Path::new(".")))?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        Ok(())
    };
    write_file().describe_action(|| format!("write {}", path.display()))
}
