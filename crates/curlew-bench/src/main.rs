//! The command line of `curlew-bench`.

use std::net::TcpListener;
use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::builder::{PossibleValue, PossibleValuesParser, TypedValueParser};
use clap::{Parser, ValueEnum};
use curlew_bench::{
    Action, BroadcastSpec, BunOptions, Clock, ClosedLoop, FanOut, LoadShape, LocalOptions, LoopApplication,
    Overload, PoolOptions, Profile, SlowMachine, Transport, ValkeyOptions, Violations, WORKER_SUBCOMMAND,
    WorkerHost, Workload, format_fields, read_secret, run_on_urls, run_on_valkey, search_capacity,
    serve_worker,
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::{Map, Value};
use tokio::signal::unix::{SignalKind, signal};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The exit status of a run that ended without a result. A violation exits with 1.
const ERROR_EXIT_STATUS: u8 = 2;
const FAN_OUT_NAME: &str = "fan-out";
const FAN_OUT_LISTENER_COUNT: f64 = 10_000.0;
const FAN_OUT_DURATION_S: f64 = 30.0;
const TRANSFER_NAME: &str = "transfer";
const FORUM_NAME: &str = "forum";
const LOOP_ROW_COUNT: f64 = 100_000.0;
const LOOP_DURATION_S: f64 = 30.0;
const LOOP_CONNECTION_COUNT: u32 = 40;
const LOOP_IN_FLIGHT_COUNT: u32 = 100;
const LOOP_WORKER_COUNT: u32 = 4;

/// A profile of the dispatch workload, or one that has none of it.
#[derive(Clone, Copy)]
enum ProfileName {
    Dispatch(Profile),
    FanOut,
    ClosedLoop(LoopApplication),
}

fn build_profile_parser() -> impl TypedValueParser<Value = ProfileName> {
    let fan_out = PossibleValue::new(FAN_OUT_NAME)
        .help("One server process, and 10,000 listeners of 500 events a second");
    let transfer =
        PossibleValue::new(TRANSFER_NAME).help("Transfers between 100,000 accounts, uniform and then Zipf");
    let forum =
        PossibleValue::new(FORUM_NAME).help("Posts and votes in 100,000 threads, uniform and then Zipf");
    let names = Profile::value_variants()
        .iter()
        .filter_map(Profile::to_possible_value)
        .chain([fan_out, transfer, forum]);
    PossibleValuesParser::new(names).map(|name| match Profile::from_str(&name, false) {
        Ok(profile) => ProfileName::Dispatch(profile),
        Err(_) if name == TRANSFER_NAME => ProfileName::ClosedLoop(LoopApplication::Transfer),
        Err(_) if name == FORUM_NAME => ProfileName::ClosedLoop(LoopApplication::Forum),
        Err(_) => ProfileName::FanOut,
    })
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Peer {
    /// For peak, max-writes and transfer: a primary and replicas that sync every write.
    Valkey,
    /// For fan-out: Bun's WebSocket publish/subscribe. npm installs it beside this program if it is missing.
    Bun,
}

/// Runs the dispatch workload against a Curlew cluster, and checks every answer.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    #[arg(value_parser = build_profile_parser())]
    profile: ProfileName,
    /// Multiplies the rows, tasks, connections and call rate.
    #[arg(long, value_name = "F", default_value_t = 1.0, value_parser = parse_positive)]
    scale: f64,
    /// The measured time [default: 600 for failover, catch-up, rolling-restart and hot-room, 180 for gps, 150 for interference, 120 for capacity and national, 90 for overload, 30 for fan-out, transfer and forum, else 60].
    #[arg(long, value_name = "S", value_parser = parse_positive)]
    duration_s: Option<f64>,
    /// The seed of the data and the traffic.
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Prints the summary as one JSON object, on the last line.
    #[arg(long)]
    json: bool,
    /// The rows of all tables [default: 60,000,000 x scale, or 80,000,000 for national].
    #[arg(long, value_name = "N")]
    rows: Option<u32>,
    /// The live jobs, each with a timeout task [default: 400,000 x scale, or 3,600,000 for national].
    #[arg(long, value_name = "N")]
    tasks: Option<u32>,
    /// The drivers, dashboards and customers [default: 200,000 x scale, or 1,000,000 for national].
    #[arg(long, value_name = "N")]
    connections: Option<u32>,
    /// The calls a second [default: 25,000 x scale, or 300,000 for national].
    #[arg(long, value_name = "N", value_parser = parse_positive)]
    calls_per_s: Option<f64>,
    /// Multiplies the call rate alone [default: 1, but capacity searches for the highest that passes].
    #[arg(long, value_name = "F", value_parser = parse_positive)]
    multiple: Option<f64>,
    /// Makes max-writes hold this rate instead of searching.
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    writes_per_s: Option<u32>,
    /// The most open jobs, and the most drivers, in each zone's result in live-queries [default: 50].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=10_000))]
    board_rows: Option<u32>,
    /// The nodes to start [default: 5].
    #[arg(long, value_name = "N", conflicts_with = "url")]
    nodes: Option<std::num::NonZeroUsize>,
    /// Restores the zones, drivers and finished jobs from this directory, or seeds them and stores them there.
    #[arg(long, value_name = "DIR", conflicts_with = "url")]
    seed_cache: Option<PathBuf>,
    /// One more flag of every node, such as --node-argument=--log-retention=64MiB. May be repeated.
    #[arg(long, value_name = "FLAG", conflicts_with = "url")]
    node_argument: Vec<std::ffi::OsString>,
    /// Runs during the load: `deploy` (adds a field and an index), `deploy-rule` (changes an access function), `backup`, or any other shell command.
    #[arg(long, value_name = "ACTION", conflicts_with = "url", value_parser = parse_action)]
    action: Option<Action>,
    /// How long into the measured time the action starts.
    #[arg(long, value_name = "S", default_value_t = 30.0, requires = "action", value_parser = parse_positive)]
    action_at_s: f64,
    /// After the load, kills a node and times its start from disk.
    #[arg(long, conflicts_with = "url")]
    restart: bool,
    /// Make rolling-restart upgrade to this binary, go back, upgrade again and finalize
    #[arg(long, value_name = "PATH")]
    next_binary: Option<PathBuf>,
    /// How often the leader is killed and restarted [default: 1 for failover, else 0].
    #[arg(long, value_name = "N", conflicts_with = "url")]
    kills: Option<u32>,
    /// Makes --kills take a follower instead of the leader.
    #[arg(long, requires = "kills")]
    kill_followers: bool,
    /// Makes --kills pause the node for this long instead, which closes no connection.
    #[arg(long, value_name = "S", requires = "kills", value_parser = parse_positive)]
    pause_s: Option<f64>,
    /// Delays the kill of capacity or national until the leader writes a checkpoint.
    #[arg(long, conflicts_with = "url")]
    kill_in_checkpoint: bool,
    /// Gives the zones' rooms an access function that reads two tables, instead of a role.
    #[arg(long, conflicts_with = "peer")]
    table_access: bool,
    /// The standalone gateways to start [default: none up to 72,000 connections].
    #[arg(long, value_name = "N", conflicts_with = "url")]
    gateways: Option<u32>,
    /// Measures the nodes alone: each worker is a gateway, and its clients have no sockets.
    #[arg(long, conflicts_with_all = ["gateways", "peer"])]
    link_load: bool,
    /// A new directory in which the nodes' data and logs are kept [default: a temporary one].
    #[arg(long, value_name = "DIR", conflicts_with = "url")]
    data_dir: Option<PathBuf>,
    /// Uses this empty cluster instead of starting one, and injects no fault into it.
    #[arg(long, value_name = "URL,...", value_delimiter = ',', requires = "secret_file")]
    url: Vec<String>,
    /// The secret of the cluster at --url.
    #[arg(long, value_name = "FILE", requires = "url")]
    secret_file: Option<PathBuf>,
    /// Is read after the load, for the Unix times in seconds of the faults at --url [default: each election's].
    #[arg(long, value_name = "FILE", requires = "url")]
    fault_times_file: Option<PathBuf>,
    /// The curlew binary [default: $CURLEW_BIN, or the one beside this program].
    #[arg(long, value_name = "FILE")]
    curlew_binary: Option<PathBuf>,
    /// The load generator's workers [default: as many as the rate and the connections need].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1024))]
    workers: Option<u32>,
    /// Runs each worker as a process instead of a thread [default: above 18,000 connections].
    #[arg(long)]
    worker_processes: bool,
    /// Runs the workers on these hosts, each of which runs `curlew-bench worker --listen`.
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', requires = "url")]
    remote_workers: Vec<String>,
    /// Then runs the same load on this server, and reports it in the fields that start with peer_.
    #[arg(long, conflicts_with = "url")]
    peer: Option<Peer>,
    #[command(flatten)]
    valkey: ValkeyArguments,
    #[command(flatten)]
    overload: OverloadArguments,
    #[command(flatten)]
    broadcast: BroadcastArguments,
    #[command(flatten)]
    fan_out: FanOutArguments,
    #[command(flatten)]
    closed_loop: LoopArguments,
    #[command(flatten)]
    slow_machine: SlowMachine,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Options of --peer valkey")]
struct ValkeyArguments {
    /// The server's program.
    #[arg(long, value_name = "FILE", default_value = "valkey-server", requires = "peer")]
    valkey_binary: PathBuf,
    /// The io-threads of each server.
    #[arg(long, value_name = "N", default_value_t = 1, requires = "peer", value_parser = clap::value_parser!(u32).range(1..=128))]
    peer_io_threads: u32,
    /// Each worker's pipelined connections to each server, in peak and max-writes.
    #[arg(long, value_name = "N", default_value_t = 4, requires = "peer", value_parser = clap::value_parser!(u32).range(1..=512))]
    peer_connections: u32,
    /// The most rows that the peer holds in peak and max-writes.
    #[arg(long, value_name = "N", default_value_t = 2_000_000, requires = "peer")]
    peer_rows: u32,
    /// Runs only the peer.
    #[arg(long, requires = "peer")]
    peer_only: bool,
}

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "Options of overload")]
struct OverloadArguments {
    /// The calls a second that the servers sustain [default: a search finds them].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=10_000_000))]
    sustained_calls_per_s: Option<u32>,
    /// Retries the extra calls too, instead of sending them with `retry: false`.
    #[arg(long)]
    retry_all: bool,
    /// The cores that the nodes have together during the load, on Linux [default: one for each].
    #[arg(long, value_name = "N", conflicts_with = "url")]
    node_cores: Option<std::num::NonZeroUsize>,
}

#[derive(clap::Args, Default, PartialEq)]
#[command(
    next_help_heading = "Options of transfer and forum, which have 100,000 x scale --rows and 40 --connections"
)]
struct LoopArguments {
    /// The unanswered calls of each connection [default: 100].
    #[arg(long, value_name = "N")]
    in_flight: Option<u32>,
    /// The skew of the second half [default: 1].
    #[arg(long, value_name = "F")]
    zipf_exponent: Option<f64>,
}

#[derive(clap::Args, Default, PartialEq)]
#[command(next_help_heading = "Options of fan-out and hot-room")]
struct BroadcastArguments {
    /// The listeners [default: 10,000 x scale for fan-out, and 50,000 x scale for hot-room].
    #[arg(long, value_name = "N")]
    listeners: Option<u32>,
    /// The events a second, over all rooms [default: 500].
    #[arg(long, value_name = "N", value_parser = parse_positive)]
    events_per_s: Option<f64>,
    /// The size of an event's data [default: 100].
    #[arg(long, value_name = "N")]
    event_bytes: Option<u32>,
    /// The rooms, which share the listeners and the events [default: --rooms-per-listener].
    #[arg(long, value_name = "N")]
    rooms: Option<u32>,
    /// The rooms that each listener joins [default: 1].
    #[arg(long, value_name = "N")]
    rooms_per_listener: Option<u32>,
    /// The share of the listeners that repeatedly stop reading [default: 0.1 for hot-room, else 0].
    #[arg(long, value_name = "F")]
    stalled_share: Option<f64>,
    /// How the listeners receive events [default: msgpack].
    #[arg(long)]
    transport: Option<Transport>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Options of fan-out")]
struct FanOutArguments {
    /// Connects the clients over TLS, with a self-signed certificate.
    #[arg(long, conflicts_with = "url")]
    tls: bool,
    /// The peer's processes, each of which has one thread.
    #[arg(long, value_name = "N", default_value_t = 4, requires = "peer", value_parser = clap::value_parser!(u32).range(1..=256))]
    peer_processes: u32,
    /// How long the peer collects events before it publishes them together.
    #[arg(long, value_name = "MS", default_value_t = 65, requires = "peer")]
    peer_batch_ms: u32,
}

impl BroadcastArguments {
    fn build_spec(&self, default: &BroadcastSpec) -> BroadcastSpec {
        let rooms_per_listener = self.rooms_per_listener.unwrap_or(default.rooms_per_listener);
        BroadcastSpec {
            listener_count: self.listeners.unwrap_or(default.listener_count),
            room_count: self.rooms.unwrap_or(rooms_per_listener),
            rooms_per_listener,
            events_per_s: self.events_per_s.unwrap_or(default.events_per_s),
            event_bytes: self.event_bytes.unwrap_or(default.event_bytes),
            stalled_share: self.stalled_share.unwrap_or(default.stalled_share),
            transport: self.transport.unwrap_or(default.transport),
        }
    }
}

/// Runs workers for the coordinators that hold the cluster's secret and a copy of this program.
#[derive(Parser)]
#[command(bin_name = "curlew-bench worker")]
struct HostArguments {
    /// The address on which coordinators connect.
    #[arg(long, value_name = "HOST:PORT")]
    listen: String,
    /// The secret of the cluster under test.
    #[arg(long, value_name = "FILE")]
    secret_file: PathBuf,
}

impl HostArguments {
    fn serve_coordinators(&self) -> anyhow::Result<std::convert::Infallible> {
        let listener =
            TcpListener::bind(&self.listen).with_context(|| format!("listening on {}", self.listen))?;
        let program = std::env::current_exe().context("locating this program")?;
        let host = WorkerHost { secret: read_secret(&self.secret_file)?, program, clock: Clock::start() };
        eprintln!("listening on {}", listener.local_addr()?);
        Ok(host.serve_coordinators(&listener)?)
    }
}

fn parse_positive(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|value| *value > 0.0 && *value <= 1e9)
        .ok_or("expected a number above 0 and up to 1e9")
}

fn parse_action(text: &str) -> Result<Action, std::convert::Infallible> {
    Ok(match text {
        "deploy" => Action::Deploy,
        "deploy-rule" => Action::DeployRule,
        "backup" => Action::Backup,
        script => Action::Shell(script.to_owned()),
    })
}

impl Arguments {
    /// Returns the program of the workers' processes, or `None` if threads can hold the connections.
    fn find_worker_program(&self, connection_count: u32) -> anyhow::Result<Option<PathBuf>> {
        let uses_processes = self.worker_processes
            || !self.remote_workers.is_empty()
            || PoolOptions::needs_processes(connection_count);
        uses_processes.then(std::env::current_exe).transpose().context("locating this program")
    }

    /// Refuses the first flag that was given although the profile ignores it.
    fn check_flags(&self) -> anyhow::Result<()> {
        let profile = if let ProfileName::Dispatch(profile) = self.profile { Some(profile) } else { None };
        let is_fan_out = matches!(self.profile, ProfileName::FanOut);
        let is_transfer = matches!(self.profile, ProfileName::ClosedLoop(LoopApplication::Transfer));
        let is_closed_loop = matches!(self.profile, ProfileName::ClosedLoop(_));
        let uses_processes = self.worker_processes || !self.remote_workers.is_empty();
        for (flags, is_given, is_used) in [
            (
                "--rows, --connections or --nodes",
                self.rows.or(self.connections).is_some() || self.nodes.is_some(),
                !is_fan_out,
            ),
            (
                "--tasks, --kills or --calls-per-s",
                self.tasks.or(self.kills).is_some() || self.calls_per_s.is_some(),
                profile.is_some(),
            ),
            (
                "--action, --restart or --seed-cache",
                self.action.is_some() || self.restart || self.seed_cache.is_some(),
                profile.is_some(),
            ),
            (
                "--multiple or --fault-times-file",
                self.multiple.is_some() || self.fault_times_file.is_some(),
                profile.is_some(),
            ),
            (
                "--sustained-calls-per-s, --retry-all or --node-cores",
                self.overload != OverloadArguments::default(),
                profile == Some(Profile::Overload),
            ),
            (
                "--kill-in-checkpoint",
                self.kill_in_checkpoint,
                matches!(profile, Some(Profile::Capacity | Profile::National)),
            ),
            (
                "--target or --fault",
                self.slow_machine != SlowMachine::default(),
                profile == Some(Profile::SlowMachine),
            ),
            (
                "--kills, --action, --restart or --seed-cache",
                self.kills.is_some() || self.action.is_some() || self.restart || self.seed_cache.is_some(),
                profile != Some(Profile::SlowMachine),
            ),
            ("--board-rows", self.board_rows.is_some(), profile == Some(Profile::LiveQueries)),
            (
                "--link-load",
                self.link_load,
                matches!(
                    profile,
                    Some(Profile::National | Profile::Capacity | Profile::Peak | Profile::LiveQueries)
                ),
            ),
            ("--table-access", self.table_access, profile.is_some()),
            ("--node-argument", !self.node_argument.is_empty(), !is_fan_out),
            ("--writes-per-s", self.writes_per_s.is_some(), profile == Some(Profile::MaxWrites)),
            ("--worker-processes or --remote-workers", uses_processes, !is_closed_loop),
            ("--in-flight or --zipf-exponent", self.closed_loop != LoopArguments::default(), is_closed_loop),
            ("--tls or --peer bun", self.fan_out.tls || self.peer == Some(Peer::Bun), is_fan_out),
            (
                "--peer valkey",
                self.peer == Some(Peer::Valkey) || self.valkey.peer_only,
                is_transfer || matches!(profile, Some(Profile::Peak | Profile::MaxWrites)),
            ),
            (
                "options for listeners and events",
                self.broadcast != BroadcastArguments::default(),
                is_fan_out || profile == Some(Profile::HotRoom),
            ),
        ] {
            anyhow::ensure!(is_used || !is_given, "this profile does not take {flags}");
        }
        Ok(())
    }

    fn build_closed_loop(&self, application: LoopApplication) -> ClosedLoop {
        ClosedLoop {
            application,
            seed: self.seed,
            duration: Duration::from_secs_f64(self.duration_s.unwrap_or(LOOP_DURATION_S)),
            row_count: self.rows.unwrap_or((LOOP_ROW_COUNT * self.scale).round() as u32),
            zipf_exponent: self.closed_loop.zipf_exponent.unwrap_or(1.0),
            connection_count: self.connections.unwrap_or(LOOP_CONNECTION_COUNT),
            in_flight_count: self.closed_loop.in_flight.unwrap_or(LOOP_IN_FLIGHT_COUNT),
            worker_count: self.workers.unwrap_or(LOOP_WORKER_COUNT),
        }
    }

    fn build_fan_out(&self) -> anyhow::Result<FanOut> {
        let default = BroadcastSpec::with_listeners((FAN_OUT_LISTENER_COUNT * self.scale).round() as u32);
        let spec = self.broadcast.build_spec(&default);
        let duration = Duration::from_secs_f64(self.duration_s.unwrap_or(FAN_OUT_DURATION_S));
        let install_directory =
            std::env::current_exe().context("locating this program")?.with_file_name("bun");
        let FanOutArguments { tls, peer_processes: process_count, peer_batch_ms: batch_ms } = self.fan_out;
        let pool = PoolOptions {
            worker_count: self.workers.unwrap_or(
                FanOut::count_needed_workers(&spec, duration)?.max(self.remote_workers.len() as u32),
            ),
            program: self.find_worker_program(spec.listener_count)?,
            host_addresses: self.remote_workers.clone(),
            shows_progress: true,
        };
        let peer = self.peer.map(|_| BunOptions { install_directory, process_count, batch_ms });
        Ok(FanOut { seed: self.seed, duration, spec, uses_tls: tls, peer, pool })
    }

    fn build_workload(&self, profile: Profile) -> anyhow::Result<Workload> {
        let scaled = profile.build_workload(self.scale);
        let mut workload = Workload {
            hot_room: scaled.hot_room.as_ref().map(|default| self.broadcast.build_spec(default)),
            seed: self.seed,
            row_count: self.rows.unwrap_or(scaled.row_count),
            task_count: self.tasks.unwrap_or(scaled.task_count),
            connection_count: self.connections.unwrap_or(scaled.connection_count),
            calls_per_s: self.calls_per_s.unwrap_or(scaled.calls_per_s),
            duration: self.duration_s.map_or(scaled.duration, Duration::from_secs_f64),
            shape: match scaled.shape {
                LoadShape::Overload(_) => LoadShape::Overload(Overload {
                    sustained_calls_per_s: self.overload.sustained_calls_per_s,
                    retries_all: self.overload.retry_all,
                }),
                LoadShape::LiveQueries { board_row_count } => {
                    LoadShape::LiveQueries { board_row_count: self.board_rows.unwrap_or(board_row_count) }
                }
                shape => self.writes_per_s.map_or(shape, LoadShape::Writes),
            },
            multiple: self.multiple.unwrap_or(1.0),
            fault_times_file: self.fault_times_file.clone(),
            has_table_access: self.table_access,
            is_link_load: self.link_load,
            worker_count: self.workers,
            host_addresses: self.remote_workers.clone(),
            shows_progress: true,
            ..scaled
        };
        workload.worker_program = self.find_worker_program(workload.count_sockets())?;
        Ok(workload)
    }

    fn get_profile_name(&self) -> Value {
        match self.profile {
            ProfileName::Dispatch(profile) => serde_json::json!(profile),
            ProfileName::FanOut => FAN_OUT_NAME.into(),
            ProfileName::ClosedLoop(LoopApplication::Transfer) => TRANSFER_NAME.into(),
            ProfileName::ClosedLoop(LoopApplication::Forum) => FORUM_NAME.into(),
        }
    }

    /// Returns the summary's fields, Valkey's included, and Curlew's violations.
    async fn run_profile(&self) -> anyhow::Result<(Map<String, Value>, Violations)> {
        self.check_flags()?;
        let options = LocalOptions {
            kill_count: self.kills,
            kills_followers: self.kill_followers,
            pause: self.pause_s.map(Duration::from_secs_f64),
            kills_in_checkpoint: self.kill_in_checkpoint,
            node_core_count: self.overload.node_cores.map(usize::from),
            node_count: self.nodes.map(usize::from),
            node_arguments: self.node_argument.clone(),
            action: self.action.clone().map(|action| (action, Duration::from_secs_f64(self.action_at_s))),
            times_restart: self.restart,
            next_binary: self.next_binary.clone(),
            slow_machine: self.slow_machine,
            gateway_count: self.gateways,
            data_directory: self.data_dir.clone(),
            seed_cache: self.seed_cache.clone(),
        };
        if self.peer != Some(Peer::Valkey) {
            return self.run_curlew(&options).await;
        }
        let valkey = ValkeyOptions {
            program: self.valkey.valkey_binary.clone(),
            server_count: options.count_nodes(),
            io_thread_count: self.valkey.peer_io_threads,
            connection_count: self.valkey.peer_connections,
        };
        valkey.check_program()?;
        let (own_fields, violations) =
            if self.valkey.peer_only { Default::default() } else { self.run_curlew(&options).await? };
        let (peer_fields, peer_violations) = match self.profile {
            ProfileName::Dispatch(profile) => {
                let workload = self.build_workload(profile)?;
                let workload =
                    Workload { row_count: workload.row_count.min(self.valkey.peer_rows), ..workload };
                let summary = run_on_valkey(&workload, &valkey).await?;
                (summary.list_fields(), summary.violations)
            }
            _ => self.build_closed_loop(LoopApplication::Transfer).run_on_valkey(&valkey).await?,
        };
        let counts = ("violation_counts".to_owned(), serde_json::json!(peer_violations.counts));
        let peer_fields =
            peer_fields.into_iter().chain([counts]).map(|(name, value)| (format!("peer_{name}"), value));
        Ok((own_fields.into_iter().chain(peer_fields).collect(), violations))
    }

    async fn run_curlew(&self, options: &LocalOptions) -> anyhow::Result<(Map<String, Value>, Violations)> {
        let binary = self.curlew_binary.clone().map_or_else(curlew_launcher::find_curlew_binary, Ok)?;
        if let ProfileName::ClosedLoop(application) = self.profile {
            return Ok(match &self.secret_file {
                Some(secret_file) => {
                    self.build_closed_loop(application).run_on_urls(&self.url, secret_file, &binary).await?
                }
                None => self.build_closed_loop(application).run_locally(&binary, options).await?,
            });
        }
        let ProfileName::Dispatch(profile) = self.profile else {
            let fan_out = self.build_fan_out()?;
            let summary = match &self.secret_file {
                Some(secret_file) => fan_out.run_on_urls(&self.url, secret_file, &binary).await?,
                None => fan_out.run_locally(&binary, options).await?,
            };
            return Ok((summary.fields, summary.violations));
        };
        let workload = self.build_workload(profile)?;
        let is_capacity_search = profile == Profile::Capacity && self.multiple.is_none();
        let summary = match &self.secret_file {
            Some(_) if is_capacity_search => {
                anyhow::bail!("capacity needs --multiple with --url, because each run needs an empty cluster")
            }
            None if is_capacity_search => search_capacity(&workload, &binary, options).await?,
            Some(secret_file) => run_on_urls(&workload, &self.url, secret_file, &binary).await?,
            None => profile.run_locally(&workload, &binary, options).await?,
        };
        Ok((summary.list_fields(), summary.violations))
    }
}

fn run_program() -> anyhow::Result<ExitCode> {
    // A shell's soft limit is often 1,024 descriptors. If it cannot be lifted to the hard one, small runs still work.
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });
    if std::env::args_os().nth(1).is_some_and(|argument| argument == WORKER_SUBCOMMAND) {
        if std::env::args_os().len() > 2 {
            match HostArguments::parse_from(std::env::args_os().skip(1)).serve_coordinators()? {}
        }
        serve_worker()?;
        return Ok(ExitCode::SUCCESS);
    }
    let arguments = Arguments::parse();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (mut fields, violations) = runtime.block_on(async {
        let mut termination = signal(SignalKind::terminate())?;
        tokio::select! {
            result = arguments.run_profile() => result,
            // Dropping the run ends its nodes and deletes their data.
            _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
            _ = termination.recv() => Err(anyhow::anyhow!("terminated")),
        }
    })?;
    eprint!("{}", violations);
    if arguments.json {
        fields.shift_insert(0, "profile".to_owned(), arguments.get_profile_name());
        println!("{}", Value::Object(fields));
    } else {
        print!("{}", format_fields(&fields));
    }
    Ok(if violations.count_all() == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn main() -> ExitCode {
    run_program().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(ERROR_EXIT_STATUS)
    })
}
