//! One run from start to end: deploy, seed, connect, load while faults are injected, read back, check.

use std::path::Path;

use curlew_launcher::{LocalCluster, ServerProcess};
use curlew_types::{ADMIN_ROLE, ClusterSecret};
use futures_util::future::OptionFuture;
use serde_json::json;

use crate::app::encode_arguments;
use crate::broadcast::Broadcast;
use crate::broadcast::publisher::Destination;
use crate::broadcast::wire::Protocol;
use crate::broadcast::worker::ListenSetup;
use crate::caller::Caller;
use crate::checkpoints::CheckpointWatcher;
use crate::cluster::{ClusterAccess, POLL_INTERVAL, require_success};
use crate::dataset::{Dataset, DatasetSpec};
use crate::fault_cost::read_fault_times;
use crate::history::AnnouncementCache;
use crate::interference::Interference;
use crate::pool::{ClockDrift, PoolOptions, WorkerPool};
use crate::search::search_max_writes;
use crate::timeline::{Observations, Timeline};
use crate::usage::{MemoryGrowth, sum_rss_bytes};
use crate::worker::{Command, LoadPlan, Worker, WorkerResults};
use crate::{BenchError, Clock, LoadShape, Summary, ValkeyOptions, Workload, check_history};

/// Gives every worker time to receive the plan before its first call is due.
pub(crate) const START_DELAY_US: u64 = 100_000;
/// A timer burst's due time is in the seeded rows, so it is chosen before they are seeded. It allows
/// each live job this multiple of the time that a finished one took, and at least the minimum.
const LIVE_SEEDING_COST_FACTOR: u64 = 3;
const MIN_LIVE_SEEDING_COST_US: u64 = 60;
/// The application deletes old jobs in batches, which can catch up at this multiple of the rate of creation.
const DELETION_RATE_FACTOR: f64 = 2.0;
const MAX_DELETION_INTERVAL_MS: f64 = 100.0;
/// Above the peak's rate, batches become more frequent instead of larger.
const MAX_DELETION_BATCH_SIZE: f64 = 200.0;

/// Runs `workload` on `cluster`, which must be empty, while `inject_faults` runs.
///
/// Clients connect to the cluster's standalone gateways if it has any, and else to its nodes.
/// `inject_faults` starts with the warm-up, may outlast the load, and must leave every node running and
/// reachable. A server that exits by itself outside of it ends the run with an error.
pub async fn run_on_cluster<E: From<BenchError>>(
    workload: &Workload,
    cluster: &mut LocalCluster,
    inject_faults: impl AsyncFnOnce(&mut LocalCluster, &Timeline) -> Result<(), E>,
) -> Result<Summary, E> {
    let access = ClusterAccess::with_ca_file(
        &cluster.urls(),
        &read_secret(cluster.secret_file())?,
        cluster.ca_file(),
    )?;
    let client_urls = list_client_servers(cluster).iter().map(ServerProcess::url).collect();
    let sources = workload.build_sources(&[]);
    access.deploy_sources(cluster.create_command().get_program().as_ref(), &sources).await?;
    let process_ids = list_client_servers(cluster).iter().filter_map(ServerProcess::pid).collect();
    let preparation = Run::prepare(workload, access, client_urls, process_ids);
    let mut run = watch_for_exits(cluster, preparation).await?;
    let mut observations = run
        .run_load(async |timeline| {
            timeline.watch_processes(cluster);
            let directories = (0..cluster.nodes().len()).map(|index| cluster.data_directory(index));
            timeline.observations.borrow_mut().checkpoint_watchers =
                directories.map(CheckpointWatcher::new).collect();
            inject_faults(cluster, timeline).await
        })
        .await?;
    let gateway_process_ids: Vec<u32> = cluster.gateways().iter().filter_map(ServerProcess::pid).collect();
    observations.gateway_rss_bytes = sum_rss_bytes(&gateway_process_ids);
    Ok(watch_for_exits(cluster, run.finish(observations)).await?)
}

/// Runs `workload` on the empty cluster at `urls`, which others may disturb in any way meanwhile.
pub async fn run_on_urls(
    workload: &Workload,
    urls: &[String],
    secret_file: &Path,
    curlew_binary: &Path,
) -> Result<Summary, BenchError> {
    let access = ClusterAccess::new(urls, &read_secret(secret_file)?)?;
    workload.build_dataset_spec(0)?;
    access.deploy_sources(curlew_binary, &workload.build_sources(&[])).await?;
    let mut run = Run::prepare(workload, access, urls.to_vec(), Vec::new()).await?;
    let mut observations = run.run_load(async |_| Ok::<(), BenchError>(())).await?;
    if let Some(path) = &workload.fault_times_file {
        observations.crashes_us = read_fault_times(path)?;
    }
    observations.detects_faults = observations.crashes_us.is_empty();
    run.finish(observations).await
}

/// Starts the peer, and runs `workload` on it, without faults.
pub async fn run_on_valkey(workload: &Workload, options: &ValkeyOptions) -> Result<Summary, BenchError> {
    let cluster = options.start_cluster().await?;
    let run_workload = async {
        let mut run =
            Run::prepare(workload, cluster.access.clone(), cluster.access.list_urls(), Vec::new()).await?;
        let watch_processes = async |timeline: &Timeline| {
            timeline.observations.borrow_mut().servers.process_ids.extend(cluster.list_process_ids());
            Ok::<(), BenchError>(())
        };
        let observations = run.run_load(watch_processes).await?;
        run.finish(observations).await
    };
    tokio::select! {
        result = run_workload => result,
        result = cluster.run_tasks() => match result? {},
    }
}

/// Returns the standalone gateways if there are any, and else the nodes.
pub(crate) fn list_client_servers(cluster: &LocalCluster) -> &[ServerProcess] {
    if cluster.gateways().is_empty() { cluster.nodes() } else { cluster.gateways() }
}

/// Reads the cluster secret in the file at `path`.
pub fn read_secret(path: &Path) -> Result<ClusterSecret, BenchError> {
    let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
    text.and_then(|text| ClusterSecret::parse(&text).map_err(|error| error.to_string()))
        .map_err(|error| BenchError::InvalidOptions(format!("secret file {}: {error}", path.display())))
}

/// Runs `future`, unless one of `cluster`'s servers exits first.
pub(crate) async fn watch_for_exits<T>(
    cluster: &mut LocalCluster,
    future: impl Future<Output = Result<T, BenchError>>,
) -> Result<T, BenchError> {
    let mut future = std::pin::pin!(future);
    loop {
        cluster.nodes_mut().iter_mut().try_for_each(ServerProcess::check_alive)?;
        cluster.gateways_mut().iter_mut().try_for_each(ServerProcess::check_alive)?;
        if let Ok(result) = tokio::time::timeout(POLL_INTERVAL, &mut future).await {
            return result;
        }
    }
}

async fn connect_hot_room(
    workload: &Workload,
    clock: Clock,
    access: &ClusterAccess,
    urls: &[String],
) -> Result<Option<Broadcast>, BenchError> {
    let Some(spec) = workload.hot_room.clone() else { return Ok(None) };
    let options = PoolOptions {
        worker_count: spec.count_workers().max(workload.host_addresses.len() as u32),
        ..workload.build_pool_options()
    };
    let protocol = Protocol { transport: spec.transport, is_peer: false };
    let setup = ListenSetup { seed: workload.seed, spec, duration: workload.duration, protocol };
    Ok(Some(Broadcast::connect_listeners(clock, access, urls, setup, &options).await?))
}

struct Run<'a> {
    workload: &'a Workload,
    access: ClusterAccess,
    clock: Clock,
    dataset: Dataset,
    plan: LoadPlan,
    workers: WorkerPool<Worker>,
    hot_room: Option<Broadcast>,
    interference: Option<Interference>,
    rss_bytes_per_connection: Option<u64>,
    endpoint_count: usize,
}

impl<'a> Run<'a> {
    /// `client_process_ids` are the local processes behind `client_urls`.
    async fn prepare(
        workload: &'a Workload,
        access: ClusterAccess,
        client_urls: Vec<String>,
        client_process_ids: Vec<u32>,
    ) -> Result<Self, BenchError> {
        let clock = Clock::start();
        let spec = workload.build_dataset_spec(workload.preseeded_at_ms.unwrap_or(clock.read_ms()))?;
        let admin = Caller::connect(&access, None, "bench", ADMIN_ROLE);
        let (zones, _) =
            require_success("listZones", admin.query("listZones", encode_arguments(&json!({}))).await)?;
        if workload.preseeded_at_ms.is_none() && zones.to_json().is_ok_and(|text| text != "[]") {
            return Err(BenchError::InvalidOptions(
                "the cluster already holds dispatch rows, expected none".into(),
            ));
        }

        let mut workers =
            WorkerPool::start(clock, &access, &client_urls, &spec, &workload.build_pool_options())?;
        let seeding_start_us = clock.read_us();
        if workload.preseeded_at_ms.is_none() {
            workers.run_phase("seeding", Command::SeedStaticRows).await?;
        }
        let row_cost_us =
            (clock.read_us() - seeding_start_us) / u64::from(workload.row_count - workload.task_count);
        workers.run_phase("reserving memory", Command::ReserveHistory(workload.estimate_load())).await?;
        // The listeners join before any timeout exists, so that every one that fires is seen.
        let growth = MemoryGrowth::start(client_process_ids);
        // Retries of a failed step would only delay the search.
        let retries_overloaded = workload.shape != LoadShape::WriteSearch;
        let peer_addresses = if workload.is_link_load {
            let (_, leader) = access.wait_for_leader().await?;
            Some(leader.members.into_iter().map(|member| member.peer_address).collect())
        } else {
            None
        };
        workers.run_phase("connecting", Command::Connect { retries_overloaded, peer_addresses }).await?;
        let hot_room = connect_hot_room(workload, clock, &access, &client_urls).await?;
        let rss_bytes_per_connection = growth.measure_bytes_per_connection(workload.count_sockets());

        let interference = if workload.shape == LoadShape::Interference {
            let client_access =
                ClusterAccess::with_ca_file(&client_urls, &access.secret, access.ca_file.as_deref())?;
            Some(Interference::prepare(clock, client_access).await?)
        } else {
            None
        };

        let live_cost_us = (row_cost_us * LIVE_SEEDING_COST_FACTOR).max(MIN_LIVE_SEEDING_COST_US);
        let burst_start_us = clock.read_us() + live_cost_us * u64::from(workload.task_count) + START_DELAY_US;
        let burst_us = burst_start_us + workload.get_burst_delay_us();
        let live_origin_ms = if spec.has_timer_burst { burst_us / 1_000 } else { clock.read_ms() };
        workers.run_phase("seeding live jobs", Command::SeedLiveJobs { live_origin_ms }).await?;
        let dataset = Dataset::new(DatasetSpec { live_origin_ms, ..spec });

        if let LoadShape::LiveQueries { board_row_count } = workload.shape {
            workers.run_phase("starting watches", Command::StartWatches { board_row_count }).await?;
        }

        let deletions_per_ms = workload.get_creation_rate() * DELETION_RATE_FACTOR / 1_000.0;
        let interval_ms =
            (MAX_DELETION_BATCH_SIZE / deletions_per_ms).round().clamp(1.0, MAX_DELETION_INTERVAL_MS);
        let retention = json!({
            "retentionMs": dataset.compute_history_span_ms() + clock.read_ms() - spec.seeded_at_ms,
            "batchSize": (deletions_per_ms * interval_ms).ceil() as u32,
            "intervalMs": interval_ms as u32,
        });
        require_success("setRetention", admin.mutate("setRetention", encode_arguments(&retention)).await)?;

        let earliest_us = clock.read_us() + START_DELAY_US;
        let plan = workload.plan_load(if spec.has_timer_burst {
            earliest_us.max(burst_start_us)
        } else {
            earliest_us
        });
        if spec.has_timer_burst && burst_us < plan.measured_us.start {
            return Err(BenchError::Timeout("the seeding to end before the timer burst".to_owned()));
        }
        Ok(Self {
            workload,
            access,
            clock,
            dataset,
            plan,
            workers,
            hot_room,
            interference,
            rss_bytes_per_connection,
            endpoint_count: if workload.is_link_load { 1 } else { client_urls.len() },
        })
    }

    async fn run_load<E: From<BenchError>>(
        &mut self,
        inject_faults: impl AsyncFnOnce(&Timeline) -> Result<(), E>,
    ) -> Result<Observations, E> {
        let spec = &self.dataset.spec;
        let timeline = Timeline {
            clock: self.clock,
            access: self.access.clone(),
            measured_us: self.plan.measured_us.clone(),
            burst_us: spec.has_timer_burst.then_some(spec.live_origin_ms * 1_000),
            load_end: Default::default(),
            observations: Default::default(),
        };
        if self.workload.shows_progress && !self.plan.is_search {
            let [start_s, end_s] =
                [timeline.measured_us.start, timeline.measured_us.end].map(|time_us| time_us as f64 / 1e6);
            eprintln!("the measured time is from Unix time {start_s:.3} to {end_s:.3}");
        }
        let hot_process_ids = self.hot_room.iter().flat_map(|hot_room| hot_room.workers.list_process_ids());
        timeline.observations.borrow_mut().generator.process_ids =
            hot_process_ids.chain(self.workers.list_process_ids()).collect();
        let added_load = async {
            if let Some(interference) = &self.interference {
                let steps = interference.run_load(&timeline.measured_us).await;
                timeline.observations.borrow_mut().interference_steps = steps;
            }
            let Some(hot_room) = &mut self.hot_room else { return Ok(()) };
            Ok(hot_room
                .run_load(Destination::Cluster(self.access.clone()), timeline.measured_us.start)
                .await?)
        };
        let load = async {
            self.workers.run_phase("load", Command::RunLoad(self.plan.clone())).await?;
            if let LoadShape::Overload(overload) = self.workload.shape {
                let schedule = overload.run_load(self.clock, &mut self.workers, &mut self.plan).await?;
                timeline.observations.borrow_mut().overload_schedule = Some(schedule);
            } else if self.plan.is_search {
                let steps = search_max_writes(self.clock, &mut self.workers, &self.plan).await?;
                timeline.observations.borrow_mut().search_steps = steps;
            }
            timeline.load_end.notify_one();
            Ok(())
        };
        tokio::select! {
            result = futures_util::future::try_join3(load, added_load, inject_faults(&timeline)) => drop(result?),
            never = timeline.monitor_cluster() => match never {},
        }
        if self.plan.ends_with_faults {
            self.plan.measured_us.end = self.clock.read_us().max(self.plan.measured_us.start);
        }
        Ok(Observations {
            rss_bytes_per_connection: self.rss_bytes_per_connection,
            endpoint_count: self.endpoint_count,
            burst_us: timeline.burst_us,
            ..timeline.observations.into_inner()
        })
    }

    async fn finish(mut self, observations: Observations) -> Result<Summary, BenchError> {
        let hot_results = OptionFuture::from(self.hot_room.map(Broadcast::finish)).await.transpose()?;
        let end_job_id = self.workers.run_phase("draining", Command::Drain).await?.next_job_id;
        let read_command = Command::ReadFinalState { end_job_id };
        let final_seq = self.workers.run_phase("reading the final state", read_command).await?.final_seq;
        self.workers.run_phase("reading the streams", Command::Finish { final_seq }).await?;
        let mut clock_error_us = hot_results.as_ref().and_then(|hot| hot.clock_error_us);
        let mut results = WorkerResults::default();
        // Growing a vector would need its memory twice. The part of a reservation that stays unused costs none.
        let counters = self.workers.sum_counters();
        let write_count = counters.write_count as usize * 9 / 8;
        results.history.reads.reserve(counters.read_count as usize);
        results.history.writes.reserve(write_count);
        results.history.announcements.reserve(write_count);
        let mut announcement_cache = AnnouncementCache::new(write_count);
        let merge_results = |mut worker_results: WorkerResults, drift: Option<&ClockDrift>| {
            if let Some(drift) = drift {
                worker_results.history.convert_times(|time_us| drift.correct_time_us(time_us));
                clock_error_us = clock_error_us.max(Some(drift.compute_corrected_error_us()));
            }
            results.merge(worker_results, &mut announcement_cache);
        };
        self.workers.collect_results(Command::SendResults, merge_results).await?;
        drop(announcement_cache);
        results.history.clock_error_us = clock_error_us;
        results.history.isolations.clone_from(&observations.isolations);
        if self.workload.shows_progress {
            eprintln!("comparing the nodes' state hashes");
        }
        results.history.state_hashes = self.access.read_state_hashes().await?;
        if self.workload.shows_progress {
            let history = &results.history;
            eprintln!("checking {} writes and {} reads", history.writes.len(), history.reads.len());
        }
        let check_start_us = self.clock.read_us();
        let mut findings = check_history(&self.dataset, &results.history);
        hot_results.iter().for_each(|hot| findings.violations.merge(hot.listeners.violations.clone()));
        let summary =
            Summary::new(self.workload, &self.plan, &results, hot_results.as_ref(), findings, &observations);
        if self.workload.shows_progress {
            eprintln!("checking: done in {:.1} s", (self.clock.read_us() - check_start_us) as f64 / 1e6);
        }
        Ok(summary)
    }
}
