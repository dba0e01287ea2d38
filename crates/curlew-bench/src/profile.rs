//! The named profiles: each is a load shape, a cluster and a schedule of faults.

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::time::Duration;

use curlew_launcher::{ClusterConfig, LocalCluster, ServerProcess};
use futures_util::future::OptionFuture;

use crate::affinity::{Confinement, count_cores_per_node, start_on_cores};
use crate::checkpoints::is_writing_checkpoint;
use crate::cluster::{POLL_INTERVAL, RECOVERY_TIMEOUT, find_leader};
use crate::error::require_option;
use crate::live_queries::DEFAULT_BOARD_ROW_COUNT;
use crate::run::watch_for_exits;
use crate::seed_cache::start_seeded_cluster;
use crate::slow_machine::{SlowMachine, run_slow_machine};
use crate::workload::{MASS_DISCONNECT_FRACTION, MAX_SOCKETS_PER_PROCESS};
use crate::{
    Action, BenchError, BroadcastSpec, LoadShape, Mix, Overload, Summary, Timeline, Workload, run_on_cluster,
};

const CLUSTER_SIZE: usize = 5;
pub(crate) const MIN_FAULT_TOLERANT_SIZE: usize = 3;
/// Linux's `connect` searches the 14,116 even source ports before the odd ones, so it is slow once one
/// destination has more connections than that. This leaves room for those that were just closed.
const CONNECTIONS_PER_GATEWAY: u32 = 12_000;
/// How long a killed node stays down.
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// How long after the load its last calls are taken to have been answered.
const LAST_ANSWER_DELAY: Duration = Duration::from_secs(2);
/// The parts of `catch-up`'s duration at which a follower is paused and resumed, and one is wiped.
const PAUSE_FRACTIONS: [f64; 2] = [0.05, 0.3];
/// A leader keeps the log that a follower needs for 10 s after it last heard from it, whatever the retention.
const MIN_PAUSE: Duration = Duration::from_secs(15);
const WIPE_FRACTION: f64 = 0.6;
/// Far below the size of a write's record, so that the pause outlasts a log of this much per write.
const RETAINED_BYTES_PER_PAUSED_WRITE: f64 = 40.0;
/// The part of `gps`'s duration for which a follower is down.
const GPS_RESTART_FRACTION: f64 = 1.0 / 3.0;
/// The part of `live-queries`' duration after which a follower is killed.
const FOLLOWER_KILL_FRACTION: f64 = 0.75;
/// Gateways within the nodes would share their confinement.
const MIN_OVERLOAD_GATEWAY_COUNT: u32 = 2;
const HOT_LISTENER_COUNT: f64 = 50_000.0;
const HOT_STALLED_SHARE: f64 = 0.1;
/// What a node logs when it has fetched a checkpoint from another.
const CHECKPOINT_INSTALL_MESSAGE: &str = "installing a checkpoint";

/// A benchmark of `docs/internals/benchmark.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, serde::Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Profile {
    /// A multiple of the peak load, with the leader killed midway and left down.
    Capacity,
    /// A million clients, with a position from each driver every 4 s. The leader is killed midway and left down.
    National,
    /// The peak load, without faults.
    Peak,
    /// The peak load while the leader is killed, and then a fifth of the clients are disconnected.
    Failover,
    /// The writes alone. Searches for the highest rate with a write p99 within 25 ms.
    MaxWrites,
    /// Ten times the peak's calls, the added writes being location updates, while a follower is down and then catches up.
    Gps,
    /// The peak load, and a location update from every driver each second.
    Locations,
    /// Twice and four times the calls that nodes on a few cores sustain, and then the peak load.
    Overload,
    /// The peak load, beside slow mutations, endless ones, 1 MB writes and 7 MB records in turn.
    Interference,
    /// The peak load while each node and then each gateway gets SIGTERM and is restarted.
    RollingRestart,
    /// The peak load while one follower is paused past log retention, and then one is wiped.
    CatchUp,
    /// The peak load while all timeouts fall due at once, and the leader is killed midway.
    TimerBurst,
    /// The peak load, and one room with 50,000 listeners of 500 events a second, a tenth of them stalled.
    HotRoom,
    /// The peak load, while every client watches queries. A follower is killed and left down.
    LiveQueries,
    /// The peak load while one server's network or CPU is slow. It needs Linux and root.
    SlowMachine,
}

/// How to run a profile's own cluster. The defaults suit the profile and the workload.
#[derive(Clone, Debug, Default)]
pub struct LocalOptions {
    /// How often the leader is killed and restarted, at even intervals: once in `failover`, else never.
    pub kill_count: Option<u32>,
    /// Whether those kills take a follower instead, which moves gateways to other nodes without an election.
    pub kills_followers: bool,
    /// How long those nodes are paused, instead of being killed.
    pub pause: Option<Duration>,
    /// Whether the kill of `capacity` waits until the leader writes a checkpoint.
    pub kills_in_checkpoint: bool,
    /// The nodes: five unless given.
    pub node_count: Option<usize>,
    /// The cores that all nodes share in `overload`: four unless given.
    pub node_core_count: Option<usize>,
    /// The standalone gateways. There are none while the nodes can hold all connections.
    pub gateway_count: Option<u32>,
    /// A new directory for the nodes' data and logs, which is kept. Otherwise a temporary one.
    pub data_directory: Option<PathBuf>,
    /// A directory of backups, from which the zones, drivers and finished jobs are restored if it has them.
    pub seed_cache: Option<PathBuf>,
    /// Further flags of every node.
    pub node_arguments: Vec<OsString>,
    /// What an administrator does, and how long into the measured time.
    pub action: Option<(Action, Duration)>,
    /// Whether a node is killed and restarted after the load, to time its start from disk.
    pub times_restart: bool,
    /// The binary of the next release, to which `rolling-restart` upgrades.
    pub next_binary: Option<std::path::PathBuf>,
    /// The fault of `slow-machine`.
    pub slow_machine: SlowMachine,
}

impl LocalOptions {
    /// Returns the number of nodes.
    pub fn count_nodes(&self) -> usize {
        self.node_count.unwrap_or(CLUSTER_SIZE)
    }

    pub(crate) fn build_cluster_config(&self, curlew_binary: &Path) -> ClusterConfig {
        let config = ClusterConfig::new(curlew_binary, self.count_nodes());
        ClusterConfig {
            directory: self.data_directory.clone(),
            node_arguments: self.node_arguments.clone(),
            timeout: RECOVERY_TIMEOUT,
            ..config
        }
    }

    /// Starts the standalone gateways for `connection_count` connections, and waits until they are ready.
    pub(crate) fn start_gateways(
        &self,
        cluster: &mut LocalCluster,
        connection_count: u32,
    ) -> Result<(), BenchError> {
        for _ in
            0..self.gateway_count.unwrap_or(count_needed_gateways(connection_count, cluster.nodes().len()))
        {
            cluster.add_gateway(Vec::new())?;
        }
        Ok(cluster.wait_until_ready()?)
    }
}

impl Profile {
    /// Returns the profile's workload at `scale`, for its default duration.
    pub fn build_workload(self, scale: f64) -> Workload {
        let (shape, duration_s) = match self {
            Self::Capacity | Self::National => (LoadShape::Capacity, 120),
            Self::Peak | Self::SlowMachine => (LoadShape::Steady, 60),
            Self::Failover => (LoadShape::MassDisconnect, 600),
            Self::MaxWrites => (LoadShape::WriteSearch, 60),
            Self::Gps => (LoadShape::Gps, 180),
            Self::Interference => (LoadShape::Interference, 150),
            Self::Locations => (LoadShape::Locations, 60),
            Self::Overload => (LoadShape::Overload(Overload::default()), 90),
            Self::RollingRestart | Self::CatchUp | Self::HotRoom => (LoadShape::Steady, 600),
            Self::LiveQueries => (LoadShape::LiveQueries { board_row_count: DEFAULT_BOARD_ROW_COUNT }, 60),
            Self::TimerBurst => (LoadShape::TimerBurst, 60),
        };
        let listener_count = (HOT_LISTENER_COUNT * scale).round() as u32;
        let hot_room = (self == Self::HotRoom).then(|| BroadcastSpec {
            stalled_share: HOT_STALLED_SHARE,
            ..BroadcastSpec::with_listeners(listener_count)
        });
        let mix = if self == Self::National { Mix::National } else { Mix::Dispatch };
        Workload { shape, hot_room, ..Workload::with_mix(mix, scale, Duration::from_secs(duration_s)) }
    }

    /// Starts nodes of `curlew_binary`, and runs `workload` on them with the profile's faults.
    pub async fn run_locally(
        self,
        workload: &Workload,
        curlew_binary: &Path,
        options: &LocalOptions,
    ) -> Result<Summary, BenchError> {
        workload.build_dataset_spec(0)?;
        if self == Self::SlowMachine {
            return run_slow_machine(workload, curlew_binary, options).await;
        }
        let has_own_faults = matches!(
            self,
            Self::Capacity
                | Self::National
                | Self::CatchUp
                | Self::TimerBurst
                | Self::Gps
                | Self::RollingRestart
        );
        require_option(
            options.kill_count.is_none() || !(has_own_faults || self == Self::Overload),
            "the profile schedules its own faults, so it takes no number of kills".to_owned(),
        )?;
        require_option(
            options.action.as_ref().is_none_or(|(_, delay)| *delay < workload.duration),
            format!("the action is due after the load, expected within {:?}", workload.duration),
        )?;
        let kills_follower = self == Self::LiveQueries && options.kill_count.is_none();
        let mut config = options.build_cluster_config(curlew_binary);
        require_option(
            config.node_count >= MIN_FAULT_TOLERANT_SIZE || !(has_own_faults || kills_follower),
            format!(
                "nodes is {}, expected {MIN_FAULT_TOLERANT_SIZE} or more for the profile's faults",
                config.node_count
            ),
        )?;
        if self == Self::CatchUp {
            let pause_s = workload.duration.as_secs_f64() * (PAUSE_FRACTIONS[1] - PAUSE_FRACTIONS[0]);
            let retention_bytes =
                (workload.get_write_rate() * pause_s * RETAINED_BYTES_PER_PAUSED_WRITE).ceil();
            config.node_arguments.push(format!("--log-retention={retention_bytes}").into());
        }
        let node_core_count = options.node_core_count.unwrap_or(config.node_count);
        let start_core_count =
            (self == Self::Overload).then(|| count_cores_per_node(node_core_count, config.node_count));
        let (mut cluster, preseeded_at_ms) = match &options.seed_cache {
            Some(directory) => {
                let (cluster, seeded_at_ms) =
                    start_seeded_cluster(config, start_core_count, workload, directory).await?;
                (cluster, Some(seeded_at_ms))
            }
            None => (start_on_cores(start_core_count, || Ok(LocalCluster::start(config)?))?, None),
        };
        let workload = &Workload { preseeded_at_ms, ..workload.clone() };
        let needed_count = count_needed_gateways(workload.count_sockets(), cluster.nodes().len());
        let overload_count = (self == Self::Overload).then_some(needed_count.max(MIN_OVERLOAD_GATEWAY_COUNT));
        let options =
            &LocalOptions { gateway_count: options.gateway_count.or(overload_count), ..options.clone() };
        options.start_gateways(&mut cluster, workload.count_sockets())?;
        let kill_count = options.kill_count.unwrap_or((self == Self::Failover).into());
        let mut action = match &options.action {
            Some((action, delay)) => {
                Some((action.prepare_command(workload, &cluster, curlew_binary)?, *delay))
            }
            None => None,
        };
        run_on_cluster(workload, &mut cluster, async |cluster, timeline| {
            let faults = async {
                match self {
                    Self::Capacity | Self::National => {
                        keep_leader_down(cluster, timeline, options.kills_in_checkpoint).await
                    }
                    Self::CatchUp => pause_and_wipe_followers(cluster, timeline).await,
                    Self::TimerBurst => {
                        kill_leader_during_burst(cluster, timeline, workload.task_count).await
                    }
                    Self::Overload => confine_nodes(cluster, timeline, node_core_count).await,
                    Self::Gps => keep_follower_down(cluster, timeline).await,
                    Self::RollingRestart => {
                        restart_servers_in_turn(cluster, timeline, options.next_binary.as_deref()).await
                    }
                    Self::LiveQueries if kills_follower => {
                        timeline.sleep_until_fraction(FOLLOWER_KILL_FRACTION).await;
                        let index = find_follower(cluster, timeline, 1).await?;
                        keep_node_down(cluster, timeline, index).await
                    }
                    _ => kill_nodes(cluster, timeline, kill_count, options).await,
                }
            };
            let action = action.as_mut().map(|(action, delay)| action.run_command(timeline, *delay));
            tokio::try_join!(faults, async { OptionFuture::from(action).await.transpose() })?;
            if options.times_restart {
                time_restart(cluster, timeline).await?;
            }
            Ok(())
        })
        .await
    }
}

/// Returns 0 if `node_count` nodes can hold all connections. Unless there is only one server, it leaves
/// room for the clients of one that fails.
pub(crate) fn count_needed_gateways(connection_count: u32, node_count: usize) -> u32 {
    let fits_on_nodes = connection_count.div_ceil(MAX_SOCKETS_PER_PROCESS) < node_count.max(2) as u32;
    if fits_on_nodes { 0 } else { connection_count.div_ceil(CONNECTIONS_PER_GATEWAY) + 1 }
}

/// Kills the leader with SIGKILL, restarts it, and waits until it has caught up.
pub async fn kill_and_restart_leader(
    cluster: &mut LocalCluster,
    timeline: &Timeline,
) -> Result<(), BenchError> {
    let (index, _) = timeline.access.wait_for_leader().await?;
    kill_and_restart_node(cluster, timeline, index).await
}

async fn kill_and_restart_node(
    cluster: &mut LocalCluster,
    timeline: &Timeline,
    index: usize,
) -> Result<(), BenchError> {
    cluster.nodes_mut()[index].check_alive()?;
    timeline.record_crash();
    cluster.nodes_mut()[index].kill()?;
    tokio::time::sleep(RESTART_DELAY).await;
    start_and_catch_up(cluster, timeline, index).await
}

async fn pause_and_resume_node(
    cluster: &mut LocalCluster,
    timeline: &Timeline,
    index: usize,
    pause: Duration,
) -> Result<(), BenchError> {
    timeline.record_crash();
    cluster.nodes_mut()[index].pause()?;
    tokio::time::sleep(pause).await;
    cluster.nodes_mut()[index].resume()?;
    watch_for_exits(cluster, timeline.measure_catch_up(index)).await
}

async fn start_and_catch_up(
    cluster: &mut LocalCluster,
    timeline: &Timeline,
    index: usize,
) -> Result<(), BenchError> {
    cluster.nodes_mut()[index].start()?;
    timeline.watch_processes(cluster);
    watch_for_exits(cluster, timeline.measure_catch_up(index)).await
}

/// A kill waits for the last killed node to catch up, and is skipped if the load has ended by then.
async fn kill_nodes(
    cluster: &mut LocalCluster,
    timeline: &Timeline,
    kill_count: u32,
    options: &LocalOptions,
) -> Result<(), BenchError> {
    for kill in 1..=kill_count {
        timeline
            .sleep_until_fraction(MASS_DISCONNECT_FRACTION * f64::from(kill) / f64::from(kill_count + 1))
            .await;
        if timeline.is_load_running() {
            let index = find_follower(cluster, timeline, options.kills_followers.into()).await?;
            match options.pause {
                Some(pause) => pause_and_resume_node(cluster, timeline, index, pause).await?,
                None => kill_and_restart_node(cluster, timeline, index).await?,
            }
        }
    }
    Ok(())
}

/// Returns the index of the node `offset` after the leader.
async fn find_follower(
    cluster: &LocalCluster,
    timeline: &Timeline,
    offset: usize,
) -> Result<usize, BenchError> {
    let (leader_index, _) = timeline.access.wait_for_leader().await?;
    Ok((leader_index + offset) % cluster.nodes().len())
}

/// Kills the leader midway, and leaves it down during the load.
async fn keep_leader_down(
    cluster: &mut LocalCluster,
    timeline: &Timeline,
    waits_for_checkpoint: bool,
) -> Result<(), BenchError> {
    timeline.sleep_until_fraction(0.5).await;
    let index = loop {
        let (index, _) = timeline.access.wait_for_leader().await?;
        if !waits_for_checkpoint || is_writing_checkpoint(&cluster.data_directory(index)) {
            break index;
        }
        require_option(
            timeline.is_load_running(),
            "the leader wrote no checkpoint in the second half, expected one: raise --duration-s".to_owned(),
        )?;
        tokio::time::sleep(POLL_INTERVAL).await;
    };
    keep_node_down(cluster, timeline, index).await
}

/// Kills the node at `index`, and restarts it only after the load, so that its state can be compared.
async fn keep_node_down(
    cluster: &mut LocalCluster,
    timeline: &Timeline,
    index: usize,
) -> Result<(), BenchError> {
    timeline.record_crash();
    cluster.nodes_mut()[index].kill()?;
    timeline.sleep_until_fraction(1.0).await;
    tokio::time::sleep(LAST_ANSWER_DELAY).await;
    start_and_catch_up(cluster, timeline, index).await
}

/// Kills a follower as the warm-up starts, and restarts it during the load.
async fn keep_follower_down(cluster: &mut LocalCluster, timeline: &Timeline) -> Result<(), BenchError> {
    let index = find_follower(cluster, timeline, 1).await?;
    cluster.nodes_mut()[index].kill()?;
    timeline.sleep_until_fraction(GPS_RESTART_FRACTION).await;
    start_and_catch_up(cluster, timeline, index).await
}

/// Gives the nodes `core_count` cores together, and the other processes the rest, until the load ends.
async fn confine_nodes(
    cluster: &LocalCluster,
    timeline: &Timeline,
    core_count: usize,
) -> Result<(), BenchError> {
    let [node_ids, mut other_ids] = [cluster.nodes(), cluster.gateways()]
        .map(|servers| Vec::from_iter(servers.iter().filter_map(ServerProcess::pid)));
    other_ids.extend(&timeline.observations.borrow().generator.process_ids);
    let _confinement = Confinement::start(&node_ids, &other_ids, core_count)?;
    timeline.load_end.notified().await;
    Ok(())
}

/// After the load, kills a follower or the only node, and times its start from disk. The final read follows it.
async fn time_restart(cluster: &mut LocalCluster, timeline: &Timeline) -> Result<(), BenchError> {
    timeline.sleep_until_fraction(1.0).await;
    tokio::time::sleep(LAST_ANSWER_DELAY).await;
    let index = find_follower(cluster, timeline, 1).await?;
    cluster.nodes_mut()[index].kill()?;
    let start_us = timeline.clock.read_us();
    cluster.nodes_mut()[index].start()?;
    timeline.watch_processes(cluster);
    watch_for_exits(cluster, timeline.access.wait_for_catch_up(index)).await?;
    timeline.observations.borrow_mut().restart_us = Some(timeline.clock.read_us() - start_us);
    Ok(())
}

/// Restarts the leader first, so that later restarts may meet its successor, and the standalone gateways last.
/// The restarts take the first half of the load, and the gateways even out their connections in the second.
/// With `next_binary`, three rounds go to that binary, back and forward again, and the upgrade is then finalized.
async fn restart_servers_in_turn(
    cluster: &mut LocalCluster,
    timeline: &Timeline,
    next_binary: Option<&Path>,
) -> Result<(), BenchError> {
    let (first_index, _) = timeline.access.wait_for_leader().await?;
    let node_count = cluster.nodes().len();
    let server_count = node_count + cluster.gateways().len();
    let turn_count = server_count * if next_binary.is_some() { 3 } else { 1 };
    for turn in 0..turn_count {
        timeline.sleep_until_fraction((turn as f64 + 0.1) / turn_count as f64 / 2.0).await;
        require_option(
            timeline.is_load_running(),
            format!("the load ended after {turn} of {turn_count} restarts: raise --duration-s"),
        )?;
        timeline.record_crash();
        let binary = next_binary.filter(|_| turn / server_count != 1).map(Path::to_owned);
        if let Some(index) = (turn % server_count).checked_sub(node_count) {
            cluster.gateways_mut()[index].binary = binary;
            cluster.gateways_mut()[index].terminate(RECOVERY_TIMEOUT)?;
            cluster.start_all()?;
            timeline.watch_processes(cluster);
        } else {
            let index = (first_index + turn % server_count) % node_count;
            cluster.nodes_mut()[index].binary = binary;
            cluster.nodes_mut()[index].terminate(RECOVERY_TIMEOUT)?;
            start_and_catch_up(cluster, timeline, index).await?;
        }
    }
    if next_binary.is_some() {
        require_option(
            timeline.is_load_running(),
            "the load ended before the upgrade was finalized: raise --duration-s".to_owned(),
        )?;
        eprintln!("finalized {}", cluster.run_admin_command(["upgrade", "finalize"])?);
    }
    Ok(())
}

async fn pause_and_wipe_followers(cluster: &mut LocalCluster, timeline: &Timeline) -> Result<(), BenchError> {
    timeline.sleep_until_fraction(PAUSE_FRACTIONS[0]).await;
    let index = find_follower(cluster, timeline, 1).await?;
    let install_count = count_checkpoint_installs(cluster, index)?;
    timeline.record_crash();
    cluster.nodes_mut()[index].pause()?;
    // The follower's socket still takes some records, but not those of several seconds.
    tokio::time::sleep(MIN_PAUSE / 3).await;
    let (leader_index, leader) = timeline.access.wait_for_leader().await?;
    let leader_log_file = cluster.nodes()[leader_index].log_file().to_owned();
    let log_offset = std::fs::read(&leader_log_file)?.len();
    tokio::join!(timeline.sleep_until_fraction(PAUSE_FRACTIONS[1]), tokio::time::sleep(MIN_PAUSE * 2 / 3));
    // A log is compacted only after a checkpoint, and those of a large state are minutes apart.
    wait_for_checkpoint(&leader_log_file, log_offset).await?;
    timeline.access.wait_for_compaction(leader.applied_seq).await?;
    cluster.nodes_mut()[index].resume()?;
    watch_for_exits(cluster, timeline.measure_catch_up(index)).await?;
    require_checkpoint_install(cluster, timeline, index, install_count)?;

    timeline.sleep_until_fraction(WIPE_FRACTION).await;
    let index = find_follower(cluster, timeline, 2).await?;
    let install_count = count_checkpoint_installs(cluster, index)?;
    timeline.record_crash();
    cluster.wipe_node(index)?;
    start_and_catch_up(cluster, timeline, index).await?;
    require_checkpoint_install(cluster, timeline, index, install_count)
}

/// Waits until a node has started and finished a checkpoint after `log_offset` of its `log_file`. Until then it may
/// keep records on disk that it no longer lists, because they have left its memory.
async fn wait_for_checkpoint(log_file: &Path, log_offset: usize) -> Result<(), BenchError> {
    let deadline = tokio::time::Instant::now() + 2 * RECOVERY_TIMEOUT;
    while tokio::time::Instant::now() < deadline {
        let log = String::from_utf8_lossy(&std::fs::read(log_file)?[log_offset..]).into_owned();
        if log.split_once("writing a checkpoint").is_some_and(|(_, rest)| rest.contains("wrote a checkpoint"))
        {
            return Ok(());
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    Err(BenchError::Timeout("the leader to write a checkpoint".to_owned()))
}

fn count_checkpoint_installs(cluster: &LocalCluster, index: usize) -> std::io::Result<usize> {
    let log = std::fs::read(cluster.nodes()[index].log_file())?;
    Ok(String::from_utf8_lossy(&log).matches(CHECKPOINT_INSTALL_MESSAGE).count())
}

/// Records the installs of the node at `index` beyond `earlier_count`. Without one, the run shows nothing.
fn require_checkpoint_install(
    cluster: &LocalCluster,
    timeline: &Timeline,
    index: usize,
    earlier_count: usize,
) -> Result<(), BenchError> {
    let install_count = count_checkpoint_installs(cluster, index)? - earlier_count;
    timeline.observations.borrow_mut().checkpoint_install_counts.push(install_count);
    let name = cluster.nodes()[index].name();
    require_option(
        install_count > 0,
        format!("{name} caught up without a checkpoint transfer, expected one: raise --duration-s"),
    )
}

/// Kills the leader once it has committed as many records since the burst as half of the tasks.
async fn kill_leader_during_burst(
    cluster: &mut LocalCluster,
    timeline: &Timeline,
    task_count: u32,
) -> Result<(), BenchError> {
    timeline.clock.sleep_until(timeline.burst_us.unwrap_or_default()).await;
    let (_, leader) = timeline.access.wait_for_leader().await?;
    let halfway_seq = leader.applied_seq.0 + u64::from(task_count / 2);
    let is_halfway =
        |statuses: &[_]| find_leader(statuses).filter(|(_, leader)| leader.applied_seq.0 >= halfway_seq);
    timeline.access.wait_for_statuses("half of the timeouts to run", is_halfway).await?;
    kill_and_restart_leader(cluster, timeline).await
}
