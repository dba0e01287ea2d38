//! A cluster of local node and gateway processes.

use std::collections::BTreeMap;
use std::ffi::{OsStr, OsString};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use curlew_client::{Endpoints, HttpClient};
use curlew_protocol::link::{NodeStatus, Role};
use curlew_types::ADMIN_ROLE;

use crate::directory::{ClusterDirectory, NodePorts};
use crate::error::IoContext;
use crate::group::ProcessGroup;
use crate::process::POLL_INTERVAL;
use crate::{LaunchError, NetworkHost, ReservedPort, ServerProcess, TlsFiles};

/// The part of `NodeStatus::detail` that says that every member answers, and a majority has whole, copied logs.
const COPIED_MAJORITY_DETAIL: &str = "a majority runs on copied files";

/// The settings of a [`LocalCluster`].
#[derive(Clone, Debug)]
pub struct ClusterConfig {
    /// The `curlew` binary.
    pub binary: PathBuf,
    /// The number of nodes.
    pub node_count: usize,
    /// Holds the secret, data directories and logs. A directory of an earlier run is reopened.
    /// With `None`, a temporary one is used and deleted on drop.
    pub directory: Option<PathBuf>,
    /// The first node's client port. The others follow it. With `None`, free ports are chosen.
    pub first_client_port: Option<u16>,
    /// Flags for every node. [`ServerProcess::extra_arguments`] changes one node's.
    pub node_arguments: Vec<OsString>,
    /// Whether nodes and gateways require TLS, with a new certificate: [`LocalCluster::ca_file`].
    pub has_tls: bool,
    /// Whether [`LocalCluster::start_all`] runs `curlew recover` if the nodes run on copied files. No member may
    /// exist outside `directory`.
    pub recovers_copies: bool,
    /// The servers that do not run on loopback, by name.
    pub hosts: BTreeMap<String, NetworkHost>,
    /// How long the `wait_*` methods wait.
    pub timeout: Duration,
}

impl ClusterConfig {
    /// Returns the settings of a temporary cluster.
    pub fn new(binary: impl Into<PathBuf>, node_count: usize) -> Self {
        Self {
            binary: binary.into(),
            node_count,
            directory: None,
            first_client_port: None,
            node_arguments: Vec::new(),
            has_tls: false,
            recovers_copies: false,
            hosts: BTreeMap::new(),
            timeout: Duration::from_secs(120),
        }
    }
}

/// Nodes and gateways on loopback. They are killed when it is dropped or its process dies.
/// Nodes are indexed from 0, and node 0 is named `n1`.
#[derive(Debug)]
pub struct LocalCluster {
    // Fields drop in this order: the processes end before their directory is deleted.
    nodes: Vec<ServerProcess>,
    gateways: Vec<ServerProcess>,
    group: Arc<ProcessGroup>,
    peer_ports: Vec<ReservedPort>,
    /// By the index of the dialing node and the index of the dialed node.
    peer_overrides: BTreeMap<(usize, usize), SocketAddr>,
    directory: ClusterDirectory,
    hosts: BTreeMap<String, NetworkHost>,
    recovers_copies: bool,
    timeout: Duration,
}

impl LocalCluster {
    /// Starts the nodes, creates the cluster if it is new, and waits until every node is ready.
    pub fn start(config: ClusterConfig) -> Result<Self, LaunchError> {
        let mut cluster = Self::prepare(config)?;
        cluster.start_all()?;
        Ok(cluster)
    }

    /// Reserves the directory and ports but starts no node, so that flags and proxies can be set first.
    pub fn prepare(config: ClusterConfig) -> Result<Self, LaunchError> {
        if config.node_count == 0 {
            return Err(LaunchError::InvalidConfig("node_count is 0, expected at least 1".into()));
        }
        let directory = ClusterDirectory::open(config.directory.as_deref())?;
        let ports = directory.reserve_ports(config.node_count, config.first_client_port)?;
        let group = Arc::new(ProcessGroup::new(&config.binary)?);
        let addresses = config.hosts.values().map(|host| host.address.to_string());
        let tls_files =
            config.has_tls.then(|| TlsFiles::generate_with_names(&directory.path, addresses)).transpose()?;
        let create_node = |(index, NodePorts { client, peer }): (usize, NodePorts)| {
            let mut node =
                ServerProcess::new(format!("n{}", index + 1), client, &directory.path, group.clone());
            node.extra_arguments.clone_from(&config.node_arguments);
            node.tls_files.clone_from(&tls_files);
            node.host = config.hosts.get(node.name()).cloned();
            (node, peer)
        };
        let (nodes, peer_ports) = ports.into_iter().enumerate().map(create_node).unzip();
        let (gateways, peer_overrides) = Default::default();
        let mut cluster = Self {
            nodes,
            gateways,
            group,
            peer_ports,
            peer_overrides,
            directory,
            hosts: config.hosts,
            recovers_copies: config.recovers_copies,
            timeout: config.timeout,
        };
        (0..config.node_count).for_each(|index| cluster.update_node_arguments(index));
        Ok(cluster)
    }

    /// Starts every stopped process, and waits until all are ready. It runs `curlew init` if all nodes are empty,
    /// and `curlew recover` as [`ClusterConfig::recovers_copies`] allows.
    pub fn start_all(&mut self) -> Result<(), LaunchError> {
        self.nodes.iter_mut().chain(&mut self.gateways).try_for_each(ServerProcess::start)?;
        let (node_count, recovers_copies) = (self.nodes.len(), self.recovers_copies);
        let command = self.wait_for_statuses("every node to start", |statuses| -> Option<&[&str]> {
            let matches_all_nodes = |predicate: fn(&NodeStatus) -> bool| {
                statuses[..node_count].iter().all(|status| status.as_ref().is_some_and(predicate))
            };
            if matches_all_nodes(|status| status.role == Role::Uninitialized) {
                Some(&["init"])
            } else if recovers_copies
                && matches_all_nodes(|status| {
                    // An interrupted recovery leaves sealed nodes.
                    status.role == Role::Sealed
                        || status
                            .detail
                            .as_ref()
                            .is_some_and(|detail| detail.contains(COPIED_MAJORITY_DETAIL))
                })
            {
                Some(&["recover", "--accept-data-loss", "--latest-copies"])
            } else {
                statuses.iter().flatten().any(|status| status.ready).then_some(&[])
            }
        })?;
        if !command.is_empty() {
            self.run_admin_command(command)?;
        }
        self.wait_until_ready()
    }

    /// Makes node `from_index` dial `address` to reach node `to_index`, from its next start on.
    pub fn override_peer_address(&mut self, from_index: usize, to_index: usize, address: SocketAddr) {
        self.peer_overrides.insert((from_index, to_index), address);
        self.update_node_arguments(from_index);
    }

    fn update_node_arguments(&mut self, index: usize) {
        let format_peer = |(to_index, peer): (usize, &ServerProcess)| {
            let address = self.peer_overrides.get(&(index, to_index)).copied();
            format!("{}={}", peer.name(), address.unwrap_or(self.peer_address(to_index)))
        };
        let peers: Vec<String> = self.nodes.iter().enumerate().map(format_peer).collect();
        let flags = [
            ("--name", self.nodes[index].name().into()),
            ("--data-dir", self.data_directory(index).into()),
            ("--peer-listen", self.peer_address(index).to_string().into()),
            ("--peers", peers.join(",").into()),
        ];
        self.nodes[index].arguments = self.build_server_arguments("node", &self.nodes[index], flags);
    }

    fn build_server_arguments<const COUNT: usize>(
        &self,
        command: &str,
        server: &ServerProcess,
        flags: [(&str, OsString); COUNT],
    ) -> Vec<OsString> {
        let common_flags =
            [("--listen", server.address().to_string().into()), ("--secret-file", self.secret_file().into())];
        let flags = flags.into_iter().chain(common_flags).flat_map(|(flag, value)| [flag.into(), value]);
        std::iter::once(command.into()).chain(flags).collect()
    }

    /// Starts a standalone gateway, and returns its index. [`Self::wait_until_ready`] waits for it.
    pub fn add_gateway(&mut self, extra_arguments: Vec<OsString>) -> Result<usize, LaunchError> {
        let index = self.gateways.len();
        let port = ReservedPort::reserve_any()?;
        let mut gateway =
            ServerProcess::new(format!("g{}", index + 1), port, self.directory(), self.group.clone());
        gateway.host = self.hosts.get(gateway.name()).cloned();
        let nodes: Vec<String> =
            (0..self.nodes.len()).map(|index| self.peer_address(index).to_string()).collect();
        gateway.arguments =
            self.build_server_arguments("gateway", &gateway, [("--nodes", nodes.join(",").into())]);
        gateway.extra_arguments = extra_arguments;
        gateway.environment.push(("CURLEW_STATE_DIR".into(), self.directory().join(gateway.name()).into()));
        gateway.tls_files = self.tls_files().cloned();
        gateway.start()?;
        self.gateways.push(gateway);
        Ok(index)
    }

    /// Returns the nodes.
    pub fn nodes(&self) -> &[ServerProcess] {
        &self.nodes
    }

    /// Returns the nodes, to signal or restart them.
    pub fn nodes_mut(&mut self) -> &mut [ServerProcess] {
        &mut self.nodes
    }

    /// Returns the standalone gateways.
    pub fn gateways(&self) -> &[ServerProcess] {
        &self.gateways
    }

    /// Returns the standalone gateways, to signal or restart them.
    pub fn gateways_mut(&mut self) -> &mut [ServerProcess] {
        &mut self.gateways
    }

    /// Returns the nodes' base URLs.
    pub fn urls(&self) -> Vec<String> {
        self.nodes.iter().map(ServerProcess::url).collect()
    }

    /// Returns the certificate and key of every node and gateway, if they require TLS.
    pub fn tls_files(&self) -> Option<&TlsFiles> {
        self.nodes[0].tls_files.as_ref()
    }

    /// Returns the certificate that clients must trust, if the cluster requires TLS.
    pub fn ca_file(&self) -> Option<&Path> {
        self.nodes[0].ca_file()
    }

    /// Returns the address on which node `index` listens for peers and gateways.
    pub fn peer_address(&self, index: usize) -> SocketAddr {
        self.nodes[index].get_host_address(&self.peer_ports[index])
    }

    /// Returns the cluster's directory.
    pub fn directory(&self) -> &Path {
        &self.directory.path
    }

    /// Returns the data directory of node `index`.
    pub fn data_directory(&self, index: usize) -> PathBuf {
        self.directory().join(self.nodes[index].name())
    }

    /// Returns the file that holds the cluster secret.
    pub fn secret_file(&self) -> &Path {
        &self.directory.secret_file
    }

    /// Kills node `index` and deletes its data directory. The node stays stopped.
    pub fn wipe_node(&mut self, index: usize) -> Result<(), LaunchError> {
        self.nodes[index].kill()?;
        let path = self.data_directory(index);
        std::fs::remove_dir_all(&path).describe_action(|| format!("delete {}", path.display()))
    }

    /// Returns a `curlew` command without arguments or `CURLEW_*` variables, which ends with the cluster.
    pub fn create_command(&self) -> Command {
        self.group.create_command(None)
    }

    /// Runs a client command as an admin against the active nodes, and returns its standard output.
    pub fn run_admin_command(
        &self,
        arguments: impl IntoIterator<Item = impl AsRef<OsStr>>,
    ) -> Result<String, LaunchError> {
        let urls: Vec<String> =
            self.nodes.iter().filter(|node| node.is_active()).map(ServerProcess::url).collect();
        let mut command = self.create_command();
        command.envs(self.ca_file().map(|path| ("CURLEW_CA_FILE", path)));
        self.run_with_secret(command.args(arguments).args(["--url", &urls.join(",")]))
    }

    fn run_with_secret(&self, command: &mut Command) -> Result<String, LaunchError> {
        let name = command.get_args().next().unwrap_or_default().display().to_string();
        let output = command.arg("--secret-file").arg(self.secret_file()).output();
        let output = output.describe_action(|| format!("run `curlew {name}`"))?;
        let decode_text = |bytes: &[u8]| String::from_utf8_lossy(bytes).trim_end().to_owned();
        if output.status.success() {
            Ok(decode_text(&output.stdout))
        } else {
            Err(LaunchError::CommandFailed { command: name, stderr: decode_text(&output.stderr) })
        }
    }

    /// Deploys the application in `app_directory`, and returns the output of `curlew deploy`.
    pub fn deploy(&self, app_directory: &Path) -> Result<String, LaunchError> {
        self.run_admin_command([OsStr::new("deploy"), app_directory.as_os_str()])
    }

    /// Returns a token that is valid for a day. Each call runs `curlew token`.
    pub fn mint_token(&self, subject: &str, roles: &[&str]) -> Result<String, LaunchError> {
        let mut command = self.create_command();
        command.args(["token", "--ttl=24h"]).arg(format!("--subject={subject}"));
        self.run_with_secret(command.args(roles.iter().map(|role| format!("--role={role}"))))
    }

    /// Returns a token with the `admin` role, as [`Self::mint_token`] does.
    pub fn mint_admin_token(&self) -> Result<String, LaunchError> {
        self.mint_token(ADMIN_ROLE, &[ADMIN_ROLE])
    }

    /// Returns each node's status, or `None` for one that is stopped, is paused or does not answer.
    pub fn get_statuses(&self) -> Result<Vec<Option<NodeStatus>>, LaunchError> {
        fetch_statuses(self.nodes.iter().collect())
    }

    /// Waits until a ready node leads the highest term that any active node knows, and returns its index.
    pub fn wait_for_leader(&mut self) -> Result<usize, LaunchError> {
        self.wait_for_statuses("a leader", |statuses| {
            let highest_term = statuses.iter().flatten().map(|status| status.term).max()?;
            let is_leader = |status: &NodeStatus| {
                status.role == Role::Leader && status.ready && status.term == highest_term
            };
            statuses.iter().position(|status| status.as_ref().is_some_and(is_leader))
        })
    }

    /// Waits until every node and gateway that is neither stopped nor paused is ready.
    pub fn wait_until_ready(&mut self) -> Result<(), LaunchError> {
        let active_count =
            self.nodes.iter().chain(&self.gateways).filter(|server| server.is_active()).count();
        self.wait_for_statuses("every process to be ready", |statuses| {
            (statuses.iter().flatten().filter(|status| status.ready).count() == active_count).then_some(())
        })
    }

    /// Polls the statuses of the nodes, followed by those of the gateways, until `check` returns a value.
    /// It fails at once if a process exits by itself. `condition` describes `check` in a timeout's error.
    pub fn wait_for_statuses<T>(
        &mut self,
        condition: &str,
        mut check: impl FnMut(&[Option<NodeStatus>]) -> Option<T>,
    ) -> Result<T, LaunchError> {
        let deadline = Instant::now() + self.timeout;
        loop {
            self.nodes.iter_mut().chain(&mut self.gateways).try_for_each(ServerProcess::check_alive)?;
            let servers = self.nodes.iter().chain(&self.gateways);
            let statuses = fetch_statuses(servers.clone().collect())?;
            if let Some(value) = check(&statuses) {
                return Ok(value);
            }
            if Instant::now() >= deadline {
                let states: Vec<String> = servers
                    .zip(&statuses)
                    .map(|(server, status)| describe_state(server, status.as_ref()))
                    .collect();
                return Err(LaunchError::Timeout(format!("{condition}: {}", states.join("; "))));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

fn describe_state(server: &ServerProcess, status: Option<&NodeStatus>) -> String {
    let name = server.name();
    match status {
        Some(NodeStatus { role, detail: Some(detail), .. }) => format!("{name} is {role:?} ({detail})"),
        Some(NodeStatus { role, .. }) => format!("{name} is {role:?}"),
        None => format!("{name} does not answer"),
    }
}

/// Uses a thread and a runtime of its own, because the caller may be inside another runtime.
fn fetch_statuses(servers: Vec<&ServerProcess>) -> Result<Vec<Option<NodeStatus>>, LaunchError> {
    let fetch_status = async |server: &&ServerProcess| {
        let endpoints = Endpoints::parse_with_ca_file([server.url()], server.ca_file())
            .ok()
            .filter(|_| server.is_active())?;
        HttpClient::new(endpoints, None).ok()?.get_status().await.ok()
    };
    let fetch_all = || {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        runtime.map(|runtime| {
            runtime.block_on(futures_util::future::join_all(servers.iter().map(&fetch_status)))
        })
    };
    std::thread::scope(|scope| scope.spawn(fetch_all).join().expect("fetching a status does not panic"))
        .describe_action(|| "start a runtime".into())
}
