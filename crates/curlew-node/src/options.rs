//! The flags of `curlew node` and `curlew gateway`.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use bytesize::ByteSize;
use curlew_consensus::Timeouts;
use curlew_gateway::OriginPattern;
use curlew_replica::{LOG_MEMORY_BYTES, MIN_WATCH_WORKER_COUNT, ReplicaConfig};
use curlew_state::{SizeLimit, StateConfig};
use curlew_types::NodeName;
use curlew_types::limits::{DEFAULT_MAX_CALLS_PER_S, DEFAULT_MAX_JOINS_PER_S, MAX_NAME_BYTES};

use crate::NodeError;
use crate::logging::LogFormat;
use crate::memory_limit::read_memory_limit_bytes;

/// Live queries get the node's memory divided by this, and so do the verdicts of rooms' access functions.
const WATCH_MEMORY_DIVISOR: u64 = 16;
/// Links' subscriptions to rooms get a node's memory divided by this.
const SUBSCRIPTION_MEMORY_DIVISOR: u64 = 16;

/// The flags of `curlew node`.
#[derive(Clone, Debug, clap::Args)]
pub struct NodeOptions {
    /// This node's name, which must be in --peers.
    #[arg(long, env = "CURLEW_NAME", value_parser = parse_name)]
    pub name: NodeName,
    /// The directory for the log and checkpoints. It is created if necessary.
    #[arg(long, env = "CURLEW_DATA_DIR", value_name = "DIR")]
    pub data_dir: PathBuf,
    /// The address for other nodes and for standalone gateways.
    #[arg(long, env = "CURLEW_PEER_LISTEN", value_name = "HOST:PORT", value_parser = parse_address)]
    pub peer_listen: String,
    /// Every node of the cluster, this one included, with its --peer-listen address as the others reach it.
    #[arg(long, env = "CURLEW_PEERS", value_name = "NAME=HOST:PORT,...", value_parser = parse_peers)]
    pub peers: BTreeMap<NodeName, String>,
    /// How much log is kept on disk for `curlew log`, for `curlew backup --follow`, and for nodes that catch up without a checkpoint.
    #[arg(long, env = "CURLEW_LOG_RETENTION", value_name = "SIZE", default_value = "1GiB")]
    pub log_retention: ByteSize,
    /// The age at which records leave the log, however small it is.
    #[arg(long, env = "CURLEW_LOG_RETENTION_TIME", value_name = "DURATION", default_value = "7d")]
    #[arg(value_parser = humantime::parse_duration)]
    pub log_retention_time: Duration,
    /// The memory that this node may use, which bounds the data, outcomes and history [default: the machine's, or its cgroup's if that is less].
    #[arg(long, env = "CURLEW_MEMORY_LIMIT", value_name = "SIZE")]
    pub memory_limit: Option<ByteSize>,
    /// The size of the rows, indexes, tasks and revocations that this node can hold. The cluster refuses growth past the least of its voters' [default: derived from the memory].
    #[arg(long, env = "CURLEW_MAX_DATA_SIZE", value_name = "SIZE")]
    pub max_data_size: Option<ByteSize>,
    /// The silence of the leader after which an election starts. Use the same value on every node.
    #[arg(long, env = "CURLEW_ELECTION_TIMEOUT_MS", value_name = "MS", default_value_t = 100)]
    #[arg(value_parser = clap::value_parser!(u64).range(30..=400))]
    pub election_timeout_ms: u64,
    /// Among the voters that are about as fast, one with the highest priority leads.
    #[arg(long, env = "CURLEW_LEADER_PRIORITY", value_name = "N", default_value_t = 0)]
    pub leader_priority: u32,
    /// The threads that run queries [default: half of the cores, from 2 to 16].
    #[arg(long, env = "CURLEW_QUERY_THREADS", value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=256))]
    pub query_threads: Option<u16>,
    /// The threads that run a leader's backlog of mutations and tasks in parallel, and its slow mutations [default: half the cores, from 2 to 8, but 0 on a single core].
    #[arg(long, env = "CURLEW_SPECULATION_THREADS", value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u16).range(0..=256))]
    pub speculation_threads: Option<u16>,
    /// Run every handler in QuickJS, which is slower than compiled code.
    #[arg(long, env = "CURLEW_NO_COMPILE", value_parser = clap::builder::FalseyValueParser::new())]
    pub no_compile: bool,
    /// The variables that the application reads as ctx.env, in the dotenv format. The file is reloaded when it changes.
    #[arg(long, env = "CURLEW_ENV_FILE", value_name = "FILE")]
    pub env_file: Option<PathBuf>,
    /// Like --env-file, but a missing file has no variables. `curlew dev` passes it.
    #[arg(long, value_name = "FILE", hide = true)]
    pub env_file_if_exists: Option<PathBuf>,
    /// A loopback, private or link-local network to which actions may send requests, such as 10.1.0.0/16. Repeat it for several.
    #[arg(long, env = "CURLEW_ALLOW_EGRESS", value_name = "CIDR", value_delimiter = ',')]
    #[arg(value_parser = curlew_egress::parse_network)]
    pub allow_egress: Vec<curlew_egress::IpNet>,
    /// The flags of the embedded gateway.
    #[command(flatten)]
    pub server: ServerOptions,
}

/// The flags of `curlew gateway`.
#[derive(Clone, Debug, clap::Args)]
pub struct GatewayOptions {
    /// The --peer-listen addresses of some or all of the nodes.
    #[arg(long, env = "CURLEW_NODES", value_name = "HOST:PORT,...", required = true)]
    #[arg(value_delimiter = ',', value_parser = parse_address)]
    pub nodes: Vec<String>,
    /// The name in this gateway's status and in the nodes' logs.
    #[arg(long, env = "CURLEW_NAME", value_parser = parse_name, default_value = "gateway")]
    pub name: NodeName,
    /// The directory in which the gateway remembers a recovery across restarts [default: $STATE_DIRECTORY, or curlew in $XDG_STATE_HOME].
    #[arg(long, env = "CURLEW_STATE_DIR", value_name = "DIR")]
    pub state_dir: Option<PathBuf>,
    /// The flags that it shares with an embedded gateway.
    #[command(flatten)]
    pub server: ServerOptions,
}

/// The flags of a gateway, embedded or standalone.
#[derive(Clone, Debug, clap::Args)]
pub struct ServerOptions {
    /// The address for clients: HTTP, WebSocket and Server-Sent Events.
    #[arg(long, env = "CURLEW_LISTEN", value_name = "HOST:PORT", value_parser = parse_address)]
    pub listen: String,
    /// The file that holds the output of `curlew secret`, or for a gateway of `curlew secret --gateway`. It is reloaded when it changes.
    #[arg(long, env = "CURLEW_SECRET_FILE", value_name = "FILE")]
    pub secret_file: PathBuf,
    /// This process's availability zone or region. Among nodes that are about as fast, a gateway prefers those of its zone.
    #[arg(long, env = "CURLEW_ZONE", value_name = "NAME", value_parser = parse_name)]
    pub zone: Option<Arc<str>>,
    /// The calls a second that one subject, or one address without a token, may make here. Admins are exempt.
    #[arg(long, env = "CURLEW_MAX_CALLS_PER_S", value_name = "COUNT", default_value_t = DEFAULT_MAX_CALLS_PER_S)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub max_calls_per_s: u32,
    /// The same limit for joins, resumes, watches and token refreshes.
    #[arg(long, env = "CURLEW_MAX_JOINS_PER_S", value_name = "COUNT", default_value_t = DEFAULT_MAX_JOINS_PER_S)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pub max_joins_per_s: u32,
    /// An origin whose web pages may use this process, such as https://app.example, http://localhost:* or *. Repeat it for several.
    #[arg(long, env = "CURLEW_ALLOW_ORIGIN", value_name = "ORIGIN", value_delimiter = ',')]
    pub allow_origin: Vec<OriginPattern>,
    /// The flags of an outside login service.
    #[command(flatten)]
    pub login: LoginOptions,
    /// The flags that decide whether clients use TLS.
    #[command(flatten)]
    pub tls: TlsOptions,
    /// The longest that a hot room's events are held to share a write. A lower value costs more CPU [default: 90].
    #[arg(long, env = "CURLEW_MAX_PACING_DELAY_MS", value_name = "MS")]
    #[arg(value_parser = clap::value_parser!(u64).range(0..=1000))]
    pub max_pacing_delay_ms: Option<u64>,
    /// The threads that serve WebSockets and event streams [default: by the cores and the limit on open files].
    #[arg(long, env = "CURLEW_GATEWAY_THREADS", value_name = "COUNT")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=256))]
    pub gateway_threads: Option<u16>,
    /// Write to clients with one system call each, even where the kernel offers io_uring.
    #[arg(long, env = "CURLEW_NO_IO_URING", value_parser = clap::builder::BoolishValueParser::new())]
    pub no_io_uring: bool,
    /// The time from which a call is logged as slow.
    #[arg(long, env = "CURLEW_SLOW_CALL_MS", value_name = "MS", default_value_t = 50)]
    pub slow_call_ms: u64,
    /// The format of the log on standard error.
    #[arg(long, env = "CURLEW_LOG_FORMAT", value_name = "FORMAT", value_enum, default_value_t = LogFormat::Text)]
    pub log_format: LogFormat,
    /// The least severe entries to log, such as `debug` or `info,curlew_consensus=debug`.
    #[arg(long, env = "CURLEW_LOG", value_name = "FILTER", default_value = "info")]
    pub log_level: String,
}

/// The flags that make a process accept an outside login service's tokens.
#[derive(Clone, Debug, clap::Args)]
pub struct LoginOptions {
    /// A JSON list of outside login services, each with issuer, jwksUrl and audience, and optionally rolesClaim, rolePrefix and subjectPrefix.
    #[arg(long, env = "CURLEW_LOGIN_FILE", value_name = "FILE")]
    pub login_file: Option<PathBuf>,
    /// The JSON Web Key Set of an outside login service. Its tokens never grant the admin role.
    #[arg(long, env = "CURLEW_JWKS_URL", value_name = "URL", requires_all = ["jwt_issuer", "jwt_audience"])]
    pub jwks_url: Option<reqwest::Url>,
    /// The `iss` that its tokens must have.
    #[arg(long, env = "CURLEW_JWT_ISSUER", value_name = "ISSUER", requires = "jwks_url")]
    pub jwt_issuer: Option<String>,
    /// An `aud` that its tokens must include. Repeat it to accept any of several.
    #[arg(long, env = "CURLEW_JWT_AUDIENCE", value_name = "AUDIENCE", requires = "jwks_url")]
    pub jwt_audience: Vec<String>,
    /// How often the key set is fetched again, and so how long a removed key stays valid.
    #[arg(long, env = "CURLEW_JWKS_REFRESH_S", value_name = "SECONDS", default_value_t = 60)]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=86_400))]
    pub jwks_refresh_s: u64,
}

/// The flags for TLS on the --listen address.
#[derive(Clone, Debug, clap::Args)]
pub struct TlsOptions {
    /// The PEM certificate chain with which clients must use TLS. It is reloaded when it changes, and on SIGHUP.
    #[arg(long, env = "CURLEW_TLS_CERT", value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,
    /// The PEM private key of --tls-cert.
    #[arg(long, env = "CURLEW_TLS_KEY", value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,
    /// Serve clients without TLS on an address other than loopback, such as behind a TLS proxy.
    #[arg(long, env = "CURLEW_ALLOW_PLAINTEXT", value_parser = clap::builder::BoolishValueParser::new())]
    pub allow_plaintext: bool,
}

impl NodeOptions {
    pub(crate) fn create_replica_config(&self) -> Result<ReplicaConfig, NodeError> {
        let peer_address =
            self.peers.get(&self.name).ok_or_else(|| NodeError::NameNotInPeers(self.name.clone()))?;
        let memory_bytes = self.read_memory_bytes().unwrap_or(u64::MAX);
        Ok(ReplicaConfig {
            client_url: build_client_url(
                &self.server.listen,
                peer_address,
                self.server.tls.tls_cert.is_some(),
            ),
            zone: self.server.zone.clone(),
            leader_priority: self.leader_priority,
            max_watch_bytes: (memory_bytes / WATCH_MEMORY_DIVISOR) as usize,
            max_subscription_bytes: (memory_bytes / SUBSCRIPTION_MEMORY_DIVISOR) as usize,
            timeouts: Timeouts::with_election_timeout(Duration::from_millis(self.election_timeout_ms)),
            log_retention_bytes: self.log_retention.as_u64(),
            log_retention_time: self.log_retention_time,
            size_limit: self.compute_size_limit(),
            query_worker_count: self.get_query_thread_count(),
            // The others belong to the executor, the inspector, the rechecker and the query worker that reads the links.
            interpreter_count: self.get_query_thread_count()
                + self.get_speculation_thread_count()
                + self.get_watch_thread_count()
                + 4,
            ..ReplicaConfig::new(self.name.clone(), self.peers.clone(), rand::random())
        })
    }

    /// Returns the memory that the node may use, if that is known.
    pub fn read_memory_bytes(&self) -> Option<u64> {
        self.memory_limit.map(|size| size.as_u64()).or_else(read_memory_limit_bytes)
    }

    fn compute_size_limit(&self) -> SizeLimit {
        let derived = self.read_memory_bytes().map_or(SizeLimit::NONE, |memory_bytes| {
            SizeLimit::from_memory(memory_bytes, LOG_MEMORY_BYTES, StateConfig::default())
        });
        self.max_data_size.map_or(derived, |size| SizeLimit { max_data_bytes: size.as_u64(), ..derived })
    }

    pub(crate) fn get_query_thread_count(&self) -> usize {
        self.query_threads.map_or_else(|| (count_cores() / 2).clamp(2, 16), usize::from)
    }

    pub(crate) fn get_watch_thread_count(&self) -> usize {
        (self.get_query_thread_count() / 2).max(MIN_WATCH_WORKER_COUNT)
    }

    pub(crate) fn get_speculation_thread_count(&self) -> usize {
        // On a single core, workers only take the executor's time, and preempt it until its calls seem slow.
        let choose_count = || if count_cores() == 1 { 0 } else { (count_cores() / 2).clamp(2, 8) };
        self.speculation_threads.map_or_else(choose_count, usize::from)
    }
}

pub(crate) fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

fn parse_name(text: &str) -> Result<NodeName, String> {
    let is_allowed = |character: char| character.is_ascii_alphanumeric() || "._-".contains(character);
    if !(1..=MAX_NAME_BYTES).contains(&text.len()) || !text.chars().all(is_allowed) {
        return Err(format!(
            "the name {text:?} must be 1 to {MAX_NAME_BYTES} letters, digits, '.', '_' or '-'"
        ));
    }
    Ok(text.into())
}

/// Returns the URL of `listen_address`, with the host of `peer_address` in place of a wildcard. Port 0 has no URL.
fn build_client_url(listen_address: &str, peer_address: &str, uses_tls: bool) -> Option<String> {
    let (host, port) = listen_address.rsplit_once(':').filter(|(_, port)| *port != "0")?;
    let is_wildcard = listen_address.parse::<SocketAddr>().is_ok_and(|address| address.ip().is_unspecified());
    let host = if is_wildcard { peer_address.rsplit_once(':')?.0 } else { host };
    Some(format!("{}://{host}:{port}", if uses_tls { "https" } else { "http" }))
}

fn parse_address(text: &str) -> Result<String, String> {
    match text.trim().rsplit_once(':') {
        Some((host, port)) if !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok() => {
            Ok(text.trim().to_owned())
        }
        _ => Err(format!("the address {text:?} must have the form HOST:PORT")),
    }
}

fn parse_peers(text: &str) -> Result<BTreeMap<NodeName, String>, String> {
    let mut peers = BTreeMap::new();
    for peer in text.split(',').map(str::trim).filter(|peer| !peer.is_empty()) {
        let (name, address) = peer
            .split_once('=')
            .ok_or_else(|| format!("the peer {peer:?} must have the form NAME=HOST:PORT"))?;
        let (name, address) = (parse_name(name.trim())?, parse_address(address)?);
        if peers.values().any(|other| *other == address) {
            return Err(format!("two peers have the address {address}"));
        }
        if peers.insert(name.clone(), address).is_some() {
            return Err(format!("two peers have the name {name}"));
        }
    }
    Ok(peers)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_url_takes_the_peer_host_only_for_a_wildcard() {
        for (listen_address, uses_tls, expected) in [
            ("10.0.0.1:7000", false, Some("http://10.0.0.1:7000")),
            ("0.0.0.0:7000", true, Some("https://db1:7000")),
            ("[::]:7000", false, Some("http://db1:7000")),
            ("127.0.0.1:0", false, None),
        ] {
            assert_eq!(build_client_url(listen_address, "db1:7100", uses_tls).as_deref(), expected);
        }
    }

    #[test]
    fn a_peer_list_may_have_spaces_and_a_trailing_comma() {
        let peers = parse_peers("n1=db1:7001, n2 = [::1]:7002,").unwrap();
        assert_eq!(
            peers,
            BTreeMap::from([("n1".into(), "db1:7001".into()), ("n2".into(), "[::1]:7002".into())])
        );
    }

    #[test]
    fn an_invalid_peer_list_is_refused_with_its_cause() {
        for (text, expected) in [
            ("db1:7001", "NAME=HOST:PORT"),
            ("n1=db1", "HOST:PORT"),
            ("n1=http://db1:7001", "HOST:PORT"),
            ("n 1=db1:7001", "letters, digits"),
            ("n1=db1:7001,n1=db2:7001", "two peers have the name n1"),
            ("n1=db1:7001,n2=db1:7001", "two peers have the address db1:7001"),
        ] {
            let message = parse_peers(text).unwrap_err();
            assert!(message.contains(expected), "{text}: {message}");
        }
    }
}
