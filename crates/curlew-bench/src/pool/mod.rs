//! Starts the workers, as threads, as processes or on other machines, and takes them through the phases together.

mod channel;
mod drift;
mod remote;

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::thread;

use curlew_types::ClusterSecret;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::sync::mpsc;

pub(crate) use self::drift::ClockDrift;
use self::remote::RemoteHost;
pub use self::remote::WorkerHost;
use crate::broadcast::worker::{ListenSetup, ListenWorker};
use crate::cluster::ClusterAccess;
use crate::error::require_option;
use crate::valkey::ValkeyAccess;
use crate::worker::{Counters, Partition, Watermarks, Worker};
use crate::workload::MAX_SOCKETS_PER_PROCESS;
use crate::{BenchError, Clock, DatasetSpec};

/// The argument that makes `curlew-bench` serve as a worker on its standard input and output.
pub const WORKER_SUBCOMMAND: &str = "worker";
pub(crate) const PROGRESS_INTERVAL_US: u64 = 1_000_000;
const PROGRESS_LINE_INTERVAL_US: u64 = 5_000_000;
/// The results that may be in transit at once. Each is in memory twice, as bytes and decoded.
const MAX_COLLECTING_COUNT: usize = 4;

type ReportSender<K> = mpsc::UnboundedSender<(usize, Report<<K as WorkerKind>::Results>)>;

/// Where the workers of one load run.
#[derive(Clone, Debug)]
pub struct PoolOptions {
    /// The number of workers.
    pub worker_count: u32,
    /// The `curlew-bench` binary, to run each worker as a process of it. `None` runs them as threads.
    pub program: Option<PathBuf>,
    /// The addresses of the worker hosts that share the workers, if they do not run here. Each must run a copy
    /// of `program`.
    pub host_addresses: Vec<String>,
    /// Whether to print progress to standard error.
    pub shows_progress: bool,
}

impl PoolOptions {
    /// Returns whether one process cannot hold `connection_count` connections.
    pub fn needs_processes(connection_count: u32) -> bool {
        connection_count > MAX_SOCKETS_PER_PROCESS
    }

    /// Refuses a `connection_count` of which one process would hold too many.
    pub(crate) fn check_socket_count(&self, connection_count: u32) -> Result<(), BenchError> {
        let socket_count = connection_count / self.program.as_ref().map_or(1, |_| self.worker_count);
        require_option(
            socket_count <= MAX_SOCKETS_PER_PROCESS,
            format!(
                "a load process would hold {socket_count} sockets, expected at most {MAX_SOCKETS_PER_PROCESS}"
            ),
        )
    }
}

/// What every kind of worker needs to start.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct WorkerContext {
    pub urls: Vec<String>,
    pub secret_text: String,
    pub ca_file: Option<PathBuf>,
    pub valkey: Option<std::sync::Arc<ValkeyAccess>>,
    pub clock: Clock,
    pub partition: Partition,
}

impl WorkerContext {
    pub fn create_access(&self) -> Result<ClusterAccess, BenchError> {
        let secret =
            ClusterSecret::parse(&self.secret_text).map_err(|error| BenchError::Worker(error.to_string()))?;
        let mut access = ClusterAccess::with_ca_file(&self.urls, &secret, self.ca_file.as_deref())?;
        access.valkey.clone_from(&self.valkey);
        Ok(access)
    }
}

/// Tells a worker's process which load to generate.
#[derive(Serialize, Deserialize)]
pub(crate) enum Assignment {
    Dispatch(DatasetSpec),
    Listen(ListenSetup),
}

/// A message from a worker. Each command is answered by `Done`, and the last one by `Results`.
#[derive(Serialize, Deserialize)]
pub(crate) enum Report<Results> {
    Progress(Counters),
    Done(Watermarks),
    Results(Box<Results>),
    Failed(String),
}

/// A kind of load, which exchanges only serializable messages with the coordinator.
pub(crate) trait WorkerKind: 'static {
    type Setup: Clone + Send;
    type Command: Clone + Send + Serialize + DeserializeOwned;
    type Results: Send + Serialize + DeserializeOwned;

    fn build_assignment(setup: Self::Setup) -> Assignment;

    /// Runs a worker on the calling thread, until it has sent its results or `commands` is closed.
    fn run_worker(
        context: WorkerContext,
        setup: Self::Setup,
        commands: mpsc::Receiver<Self::Command>,
        send_report: impl Fn(Report<Self::Results>) + Clone + 'static,
    ) -> Result<(), BenchError>;
}

fn write_message(output: impl Write, message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    let mut output = BufWriter::new(output);
    output.write_all(&(bytes.len() as u64).to_le_bytes())?;
    output.write_all(&bytes)?;
    output.flush()
}

/// Both ends run one program, so the messages need no version.
fn read_message<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let mut length_bytes = [0; 8];
    input.read_exact(&mut length_bytes)?;
    let mut bytes = Vec::new();
    input.take(u64::from_le_bytes(length_bytes)).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

/// Runs the calling process as a worker, until its results are sent or its standard input ends.
pub fn serve_worker() -> io::Result<()> {
    match read_message(&mut io::stdin())? {
        (context, Assignment::Dispatch(spec)) => serve_commands::<Worker>(context, spec),
        (context, Assignment::Listen(setup)) => serve_commands::<ListenWorker>(context, setup),
    }
    Ok(())
}

fn serve_commands<K: WorkerKind>(context: WorkerContext, setup: K::Setup) {
    let (command_sender, commands) = mpsc::channel(1);
    thread::spawn(move || {
        while read_message(&mut io::stdin())
            .is_ok_and(|command| command_sender.blocking_send(command).is_ok())
        {}
    });
    // A failed write means that the coordinator has ended, which also ends the commands.
    run_and_report::<K>(context, setup, commands, |report| drop(write_message(io::stdout().lock(), &report)));
}

/// Runs a worker, and reports its failure or panic.
fn run_and_report<K: WorkerKind>(
    context: WorkerContext,
    setup: K::Setup,
    commands: mpsc::Receiver<K::Command>,
    send_report: impl Fn(Report<K::Results>) + Clone + 'static,
) {
    let run = std::panic::AssertUnwindSafe(|| K::run_worker(context, setup, commands, send_report.clone()));
    match std::panic::catch_unwind(run) {
        Ok(Ok(())) => {}
        Ok(Err(error)) => send_report(Report::Failed(error.to_string())),
        Err(_) => send_report(Report::Failed("it panicked".to_owned())),
    }
}

/// Starts a worker's process, whose standard input and output carry its further messages.
fn spawn_process(program: &Path, context: WorkerContext, assignment: Assignment) -> io::Result<Child> {
    let mut command = std::process::Command::new(program);
    let mut child = command.arg(WORKER_SUBCOMMAND).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    write_message(child.stdin.as_mut().expect("stdin is piped"), &(context, assignment))?;
    Ok(child)
}

/// Writes `commands` to a worker's `input`, and passes on the reports in its `output`.
fn relay_messages<K: WorkerKind>(
    mut input: impl Write + Send + 'static,
    output: impl Read + Send + 'static,
    index: usize,
    mut commands: mpsc::Receiver<K::Command>,
    reports: ReportSender<K>,
) {
    let mut output = BufReader::new(output);
    thread::spawn(move || {
        while commands.blocking_recv().is_some_and(|command| write_message(&mut input, &command).is_ok()) {}
    });
    thread::spawn(move || {
        loop {
            let report = read_message(&mut output)
                .unwrap_or_else(|error| Report::Failed(format!("its process stopped reporting: {error}")));
            let is_last = matches!(report, Report::Results(_) | Report::Failed(_));
            if reports.send((index, report)).is_err() || is_last {
                break;
            }
        }
    });
}

/// All workers of one load. Dropping it ends them.
pub(crate) struct WorkerPool<K: WorkerKind> {
    clock: Clock,
    commands: Vec<mpsc::Sender<K::Command>>,
    /// A worker adds one report a second, and the queue is read in every phase.
    reports: mpsc::UnboundedReceiver<(usize, Report<K::Results>)>,
    processes: Vec<Child>,
    hosts: Vec<RemoteHost>,
    counters: Vec<Counters>,
    shows_progress: bool,
    /// Each with its worker's index.
    results: Vec<(usize, K::Results)>,
}

impl<K: WorkerKind> WorkerPool<K> {
    /// Starts the workers, whose clients connect to `urls`.
    pub fn start(
        clock: Clock,
        access: &ClusterAccess,
        urls: &[String],
        setup: &K::Setup,
        options: &PoolOptions,
    ) -> io::Result<Self> {
        let (report_sender, reports) = mpsc::unbounded_channel();
        let (commands, processes, counters, results) = Default::default();
        let connect_host = |address: &String| {
            let program =
                options.program.as_ref().ok_or_else(|| io::Error::other("worker hosts need a program"))?;
            RemoteHost::connect(address, &access.secret, program, clock)
        };
        let hosts = options.host_addresses.iter().map(connect_host).collect::<io::Result<_>>()?;
        let shows_progress = options.shows_progress;
        let mut pool = Self { clock, commands, reports, processes, hosts, counters, shows_progress, results };
        for index in 0..options.worker_count as usize {
            let (command_sender, commands) = mpsc::channel(1);
            pool.commands.push(command_sender);
            pool.counters.push(Counters::default());
            let partition = Partition { index: index as u32, count: options.worker_count };
            let (secret_text, ca_file) = (access.secret.expose_text(), access.ca_file.clone());
            let context = WorkerContext {
                urls: urls.to_vec(),
                secret_text,
                ca_file,
                valkey: access.valkey.clone(),
                clock,
                partition,
            };
            let (setup, reports) = (setup.clone(), report_sender.clone());
            if let Some(host) = pool.hosts.iter().cycle().nth(index) {
                let (input, output) = host.start_worker(urls, partition, K::build_assignment(setup))?;
                relay_messages::<K>(input, output, index, commands, reports);
            } else if let Some(program) = &options.program {
                let mut child = spawn_process(program, context, K::build_assignment(setup))?;
                let (input, output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
                relay_messages::<K>(input, output, index, commands, reports);
                pool.processes.push(child);
            } else {
                thread::spawn(move || {
                    run_and_report::<K>(context, setup, commands, move |report| {
                        drop(reports.send((index, report)))
                    });
                });
            }
        }
        Ok(pool)
    }

    /// Has every worker run `command`, while it shows their progress under `label`.
    pub async fn run_phase(&mut self, label: &str, command: K::Command) -> Result<Watermarks, BenchError> {
        for sender in &self.commands {
            // A worker that has ended has reported why.
            let _ = sender.send(command.clone()).await;
        }
        let start_us = self.clock.read_us();
        let mut last_line = (start_us, self.sum_counters());
        let mut maximum = Watermarks::default();
        let mut done_count = 0;
        while done_count < self.commands.len() {
            let (index, report) = self.receive_report().await?;
            done_count += usize::from(!matches!(report, Report::Progress(_)));
            match report {
                Report::Progress(counters) => self.counters[index] = counters,
                Report::Done(marks) => {
                    maximum.next_job_id = maximum.next_job_id.max(marks.next_job_id);
                    maximum.final_seq = maximum.final_seq.max(marks.final_seq);
                    maximum.has_aborted |= marks.has_aborted;
                }
                Report::Results(results) => self.results.push((index, *results)),
                Report::Failed(description) => return Err(BenchError::Worker(description)),
            }
            let now_us = self.clock.read_us();
            if self.shows_progress && now_us >= last_line.0 + PROGRESS_LINE_INTERVAL_US {
                let totals = self.sum_counters();
                let rates = describe_rates(&last_line.1, &totals, now_us - last_line.0);
                eprintln!("{label}: {} s{rates}", (now_us - start_us) / 1_000_000);
                last_line = (now_us, totals);
            }
        }
        if self.shows_progress {
            eprintln!("{label}: done in {:.1} s", (self.clock.read_us() - start_us) as f64 / 1e6);
        }
        Ok(maximum)
    }

    async fn receive_report(&mut self) -> Result<(usize, Report<K::Results>), BenchError> {
        self.reports.recv().await.ok_or_else(|| BenchError::Worker("all workers have ended".to_owned()))
    }

    /// Has a few workers at a time answer `command` with their results. Passes each to `merge_results`, with
    /// its worker's clock drift if it is remote.
    pub async fn collect_results(
        mut self,
        command: K::Command,
        mut merge_results: impl FnMut(K::Results, Option<&ClockDrift>),
    ) -> Result<(), BenchError> {
        let drifts = self.measure_drifts()?;
        let (mut sent_count, mut merged_count) = (0, 0);
        while merged_count < self.commands.len() {
            while sent_count < self.commands.len().min(merged_count + MAX_COLLECTING_COUNT) {
                // A worker that has ended has reported why.
                let _ = self.commands[sent_count].send(command.clone()).await;
                sent_count += 1;
            }
            match self.receive_report().await? {
                (index, Report::Results(results)) => {
                    merge_results(*results, drifts.iter().cycle().nth(index));
                    merged_count += 1;
                }
                (_, Report::Failed(description)) => return Err(BenchError::Worker(description)),
                (_, Report::Progress(_) | Report::Done(_)) => {}
            }
        }
        Ok(())
    }

    fn measure_drifts(&self) -> io::Result<Vec<ClockDrift>> {
        self.hosts.iter().map(RemoteHost::measure_drift).collect()
    }

    /// Returns the ids of this process and of the workers' processes.
    pub fn list_process_ids(&self) -> Vec<u32> {
        self.processes.iter().map(Child::id).chain([std::process::id()]).collect()
    }

    /// Returns the workers' totals as last reported.
    pub fn sum_counters(&self) -> Counters {
        self.counters
            .iter()
            .fold(Counters::default(), |sum, counters| sum.combine(*counters, u64::wrapping_add))
    }

    /// Returns the results that the last command brought, each with its worker's clock drift if it is remote.
    pub fn into_results(mut self) -> io::Result<Vec<(K::Results, Option<ClockDrift>)>> {
        let drifts = self.measure_drifts()?;
        let add_drift = |(index, results)| (results, drifts.iter().cycle().nth(index).cloned());
        Ok(self.results.drain(..).map(add_drift).collect())
    }
}

fn describe_rates(before: &Counters, after: &Counters, elapsed_us: u64) -> String {
    let compute_rate =
        |get_field: fn(&Counters) -> u64| (get_field(after) - get_field(before)) * 1_000_000 / elapsed_us;
    let figures = [
        (compute_rate(|counters| counters.bulk_row_count), "rows/s"),
        (compute_rate(|counters| counters.write_count), "writes/s"),
        (compute_rate(|counters| counters.read_count), "reads/s"),
        (compute_rate(|counters| counters.delivery_count), "deliveries/s"),
        (after.pending_call_count, "unanswered"),
    ];
    figures.iter().filter(|(value, _)| *value > 0).map(|(value, unit)| format!(", {value} {unit}")).collect()
}

impl<K: WorkerKind> Drop for WorkerPool<K> {
    fn drop(&mut self) {
        for process in &mut self.processes {
            // Errors mean that the process has already ended.
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}
