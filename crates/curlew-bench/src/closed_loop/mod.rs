//! Runs as many mutations of one small application as the cluster commits, on uniform rows and then on Zipf ones.

mod application;
mod load;

use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use curlew_launcher::{LocalCluster, ServerProcess};
use curlew_types::ADMIN_ROLE;
use serde_json::{Map, Value, json};

pub(crate) use self::application::{Answer, Application, list_batches, order_answers, read_query};
use self::load::{Load, Records};
use crate::caller::Caller;
use crate::check::check_state_hashes;
use crate::cluster::ClusterAccess;
use crate::error::require_option;
use crate::forum::Forum;
use crate::latency::Latencies;
use crate::run::{list_client_servers, read_secret, watch_for_exits};
use crate::summary::{compute_rate, list_percentiles};
use crate::threads::KernelMeter;
use crate::transfer::Transfers;
use crate::usage::{ProcessUsage, SAMPLE_INTERVAL};
use crate::worker::Partition;
use crate::workload::{MAX_SOCKETS_PER_PROCESS, WARM_UP_US};
use crate::{BenchError, Clock, LocalOptions, ValkeyOptions, Violations};

const MAX_ROW_COUNT: u32 = 100_000_000;
/// With more skew, nearly every draw of a payee is the payer.
const MAX_ZIPF_EXPONENT: f64 = 4.0;

/// The application of a [`ClosedLoop`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LoopApplication {
    /// Transfers between two accounts.
    Transfer,
    /// Posts and votes in threads.
    Forum,
}

/// The parameters of a `transfer` or `forum` run.
#[derive(Clone, Debug)]
pub struct ClosedLoop {
    /// What it runs.
    pub application: LoopApplication,
    /// The seed of the rows' ranks and of the calls.
    pub seed: u64,
    /// The measured time, half of it for each distribution. It follows a warm-up of 3 s.
    pub duration: Duration,
    /// The accounts or threads.
    pub row_count: u32,
    /// The skew of the second half.
    pub zipf_exponent: f64,
    /// The connections, which are spread over the servers.
    pub connection_count: u32,
    /// The unanswered calls of each connection.
    pub in_flight_count: u32,
    /// The threads that share the connections.
    pub worker_count: u32,
}

/// The fields that `docs/internals/benchmark.md` defines, and the violations.
type Findings = (Map<String, Value>, Violations);

impl ClosedLoop {
    fn check_options(&self) -> Result<(), BenchError> {
        let max_in_flight_count = curlew_types::limits::MAX_REQUESTS_PER_CONNECTION as u32;
        for (name, count, range) in [
            ("rows", self.row_count, 2..=MAX_ROW_COUNT),
            ("connections", self.connection_count, 1..=MAX_SOCKETS_PER_PROCESS),
            ("in-flight", self.in_flight_count, 1..=max_in_flight_count),
        ] {
            require_option(range.contains(&count), format!("{name} is {count}, expected {range:?}"))?;
        }
        require_option(
            (0.0..=MAX_ZIPF_EXPONENT).contains(&self.zipf_exponent),
            format!("zipf-exponent is {}, expected 0 to {MAX_ZIPF_EXPONENT}", self.zipf_exponent),
        )
    }

    /// Starts nodes of `curlew_binary`, and runs the calls on them.
    pub async fn run_locally(
        &self,
        curlew_binary: &Path,
        options: &LocalOptions,
    ) -> Result<Findings, BenchError> {
        self.check_options()?;
        let mut cluster = LocalCluster::start(options.build_cluster_config(curlew_binary))?;
        options.start_gateways(&mut cluster, self.connection_count)?;
        let urls: Vec<String> = list_client_servers(&cluster).iter().map(ServerProcess::url).collect();
        let access = ClusterAccess::new(&urls, &read_secret(cluster.secret_file())?)?;
        let process_ids =
            cluster.nodes().iter().chain(cluster.gateways()).filter_map(ServerProcess::pid).collect();
        self.deploy_application(&access, curlew_binary).await?;
        watch_for_exits(&mut cluster, self.run_and_check(&access, process_ids)).await
    }

    /// Runs the calls on the empty cluster at `urls`.
    pub async fn run_on_urls(
        &self,
        urls: &[String],
        secret_file: &Path,
        curlew_binary: &Path,
    ) -> Result<Findings, BenchError> {
        self.check_options()?;
        let access = ClusterAccess::new(urls, &read_secret(secret_file)?)?;
        self.deploy_application(&access, curlew_binary).await?;
        self.run_and_check(&access, Vec::new()).await
    }

    /// Starts the peer, and runs the calls on it.
    pub async fn run_on_valkey(&self, options: &ValkeyOptions) -> Result<Findings, BenchError> {
        self.check_options()?;
        let cluster = options.start_cluster().await?;
        self.run_and_check(&cluster.access, cluster.list_process_ids()).await
    }

    async fn deploy_application(
        &self,
        access: &ClusterAccess,
        curlew_binary: &Path,
    ) -> Result<(), BenchError> {
        let source = match self.application {
            LoopApplication::Transfer => Transfers::SOURCE,
            LoopApplication::Forum => Forum::SOURCE,
        };
        access.deploy_sources(curlew_binary, &[("app.ts", source)]).await
    }

    async fn run_and_check(
        &self,
        access: &ClusterAccess,
        process_ids: Vec<u32>,
    ) -> Result<Findings, BenchError> {
        match self.application {
            LoopApplication::Transfer => self.run_application::<Transfers>(access, process_ids).await,
            LoopApplication::Forum => self.run_application::<Forum>(access, process_ids).await,
        }
    }

    async fn run_application<App: Application>(
        &self,
        access: &ClusterAccess,
        process_ids: Vec<u32>,
    ) -> Result<Findings, BenchError> {
        App::seed_rows(&Caller::connect(access, None, "bench", ADMIN_ROLE), self.row_count).await?;

        let clock = Clock::start();
        let start_us = clock.read_us() + WARM_UP_US;
        let measured_us = start_us..start_us + self.duration.as_micros() as u64;
        let middle_us = measured_us.start.midpoint(measured_us.end);
        let kernel_meter = KernelMeter::start(clock);
        let usages = [process_ids, vec![std::process::id()]].map(ProcessUsage::new);
        let (options, load_access, zipf_us) = (self.clone(), access.clone(), middle_us..measured_us.end);
        let (sender, receiver) = tokio::sync::oneshot::channel();
        std::thread::spawn(move || {
            drop(sender.send(options.run_threads::<App>(&load_access, clock, zipf_us, usages)))
        });
        let (mut records, [servers, generator]) =
            receiver.await.map_err(|_| BenchError::Worker("it panicked".to_owned()))??;
        let server_cores = kernel_meter.add_kernel_cores(servers.compute_core_count(&measured_us));

        let mut violations = Violations::default();
        order_answers(&mut records.answers, &mut violations);
        // A new connection reads behind a read barrier.
        let admin = Caller::connect(access, None, "bench", ADMIN_ROLE);
        App::check_answers(&admin, self.row_count, &records.answers, &mut violations).await?;
        check_state_hashes(&access.read_state_hashes().await?, &mut violations);

        let Value::Object(mut fields) = json!({
            "seed": self.seed,
            "duration_s": self.duration.as_secs_f64(),
            "row_count": self.row_count,
            "zipf_exponent": self.zipf_exponent,
            "connection_count": self.connection_count,
            "in_flight_count": self.in_flight_count,
            "violation_count": violations.count_all(),
            "server_cores": server_cores,
            "max_rss_bytes": servers.max_rss_bytes,
            "generator_cores": generator.compute_core_count(&measured_us),
        }) else {
            unreachable!("the literal is an object")
        };
        fields.retain(|_, value| !value.is_null());
        for (prefix, interval_us) in
            [("uniform_", start_us..middle_us), ("zipf_", middle_us..measured_us.end), ("", measured_us)]
        {
            let measurements = measure_interval(&records, &interval_us).into_iter();
            fields.extend(measurements.map(|(name, value)| (format!("{prefix}{name}"), value)));
        }
        Ok((fields, violations))
    }

    /// Runs the load, and samples `usages` meanwhile.
    fn run_threads<App: Application>(
        &self,
        access: &ClusterAccess,
        clock: Clock,
        zipf_us: Range<u64>,
        mut usages: [ProcessUsage; 2],
    ) -> Result<(Records<App>, [ProcessUsage; 2]), BenchError> {
        let (load, count) = (&Load::new(self, clock, zipf_us), self.worker_count);
        std::thread::scope(|scope| {
            let spawn_worker =
                |index| scope.spawn(move || load.run_connections(access, Partition { index, count }));
            let threads: Vec<_> = (0..count).map(spawn_worker).collect();
            while !threads.iter().all(|thread| thread.is_finished()) {
                usages.iter_mut().for_each(|usage| usage.record_sample(clock.read_us()));
                std::thread::sleep(SAMPLE_INTERVAL);
            }
            let mut results =
                threads.into_iter().map(|thread| thread.join().expect("a worker does not panic"));
            let records =
                results.try_fold(Records::default(), |all, records| records.map(|new| all.merge(new)))?;
            Ok((records, usages))
        })
    }
}

/// Returns the rates of the answers that arrived in `interval_us`, and their latencies.
fn measure_interval(records: &Records<impl Application>, interval_us: &Range<u64>) -> Map<String, Value> {
    let (mut latencies, mut commit_count) = (Latencies::default(), 0);
    for answer in records.answers.iter().filter(|answer| interval_us.contains(&answer.received_us)) {
        latencies.record_duration(answer.received_us - answer.sent_us);
        commit_count += u64::from(answer.result.is_some());
    }
    let failed_count =
        records.refusals_us.iter().filter(|sent_us| interval_us.contains(sent_us)).count() as u64;
    let mut fields = Map::new();
    fields.insert("writes_per_s".into(), compute_rate(latencies.count_samples(), interval_us).into());
    fields.insert("commits_per_s".into(), compute_rate(commit_count, interval_us).into());
    fields.insert("failed_write_count".into(), failed_count.into());
    latencies.record_failures(failed_count);
    fields.extend(list_percentiles([("write", &latencies)]));
    fields
}
