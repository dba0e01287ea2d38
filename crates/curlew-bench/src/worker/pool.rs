//! Starts the workers, as threads or as processes, and takes them through the phases together.

use std::io::{self, BufReader, BufWriter, Read, Write};
use std::path::Path;
use std::process::{Child, Stdio};
use std::thread;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::mpsc;

use super::{Command, Counters, Report, Watermarks, WorkerResults, WorkerSetup, run_worker};
use crate::{BenchError, Clock};

/// The argument that makes `curlew-bench` serve as a worker on its standard input and output.
pub const WORKER_SUBCOMMAND: &str = "worker";
const PROGRESS_LINE_INTERVAL_US: u64 = 5_000_000;

type ReportSender = mpsc::UnboundedSender<(usize, Report)>;

fn write_message(output: impl Write, message: &impl Serialize) -> io::Result<()> {
    let bytes = postcard::to_stdvec(message).map_err(io::Error::other)?;
    let mut output = BufWriter::new(output);
    output.write_all(&(bytes.len() as u64).to_le_bytes())?;
    output.write_all(&bytes)?;
    output.flush()
}

/// Both ends of a pipe are one binary, so the messages need no version.
fn read_message<T: DeserializeOwned>(input: &mut impl Read) -> io::Result<T> {
    let mut length_bytes = [0; 8];
    input.read_exact(&mut length_bytes)?;
    let mut bytes = Vec::new();
    input.take(u64::from_le_bytes(length_bytes)).read_to_end(&mut bytes)?;
    postcard::from_bytes(&bytes).map_err(io::Error::other)
}

/// Runs the calling process as a worker, until its results are sent or its standard input ends.
pub fn serve_worker() -> io::Result<()> {
    let setup = read_message(&mut io::stdin())?;
    let (command_sender, commands) = mpsc::channel(1);
    thread::spawn(move || {
        while read_message(&mut io::stdin())
            .is_ok_and(|command| command_sender.blocking_send(command).is_ok())
        {}
    });
    // A failed write means that the coordinator has ended, which also ends the commands.
    run_worker(setup, commands, |report| drop(write_message(io::stdout().lock(), &report)));
    Ok(())
}

fn spawn_thread(index: usize, setup: WorkerSetup, commands: mpsc::Receiver<Command>, reports: ReportSender) {
    thread::spawn(move || {
        let send_report = move |report| drop(reports.send((index, report)));
        let run = std::panic::AssertUnwindSafe(|| run_worker(setup, commands, send_report.clone()));
        if std::panic::catch_unwind(run).is_err() {
            send_report(Report::Failed("it panicked".to_owned()));
        }
    });
}

fn spawn_process(
    program: &Path,
    index: usize,
    setup: &WorkerSetup,
    mut commands: mpsc::Receiver<Command>,
    reports: ReportSender,
) -> io::Result<Child> {
    let mut command = std::process::Command::new(program);
    let mut child = command.arg(WORKER_SUBCOMMAND).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    let mut input = child.stdin.take().expect("stdin is piped");
    let mut output = BufReader::new(child.stdout.take().expect("stdout is piped"));
    write_message(&mut input, setup)?;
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
    Ok(child)
}

/// All workers of a run. Dropping it ends them.
pub(crate) struct WorkerPool {
    clock: Clock,
    commands: Vec<mpsc::Sender<Command>>,
    /// A worker adds one report a second, and the queue is read in every phase.
    reports: mpsc::UnboundedReceiver<(usize, Report)>,
    processes: Vec<Child>,
    counters: Vec<Counters>,
    shows_progress: bool,
    results: WorkerResults,
}

impl WorkerPool {
    /// Starts one worker for each of `setups`: a process of `program`, or without one a thread.
    pub fn start(
        clock: Clock,
        setups: impl Iterator<Item = WorkerSetup>,
        program: Option<&Path>,
        shows_progress: bool,
    ) -> io::Result<Self> {
        let (report_sender, reports) = mpsc::unbounded_channel();
        let (commands, processes, counters, results) = Default::default();
        let mut pool = Self { clock, commands, reports, processes, counters, shows_progress, results };
        for (index, setup) in setups.enumerate() {
            let (command_sender, commands) = mpsc::channel(1);
            pool.commands.push(command_sender);
            pool.counters.push(Counters::default());
            match program {
                Some(program) => {
                    pool.processes.push(spawn_process(
                        program,
                        index,
                        &setup,
                        commands,
                        report_sender.clone(),
                    )?);
                }
                None => spawn_thread(index, setup, commands, report_sender.clone()),
            }
        }
        Ok(pool)
    }

    /// Has every worker run `command`, while it shows their progress under `label`.
    pub async fn run_phase(&mut self, label: &str, command: Command) -> Result<Watermarks, BenchError> {
        for sender in &self.commands {
            // A worker that has ended has reported why.
            let _ = sender.send(command.clone()).await;
        }
        let start_us = self.clock.read_us();
        let mut last_line = (start_us, self.sum_counters());
        let mut maximum = Watermarks::default();
        let mut done_count = 0;
        while done_count < self.commands.len() {
            let (index, report) = self
                .reports
                .recv()
                .await
                .ok_or_else(|| BenchError::Worker("all workers have ended".to_owned()))?;
            done_count += usize::from(!matches!(report, Report::Progress(_)));
            match report {
                Report::Progress(counters) => self.counters[index] = counters,
                Report::Done(marks) => {
                    maximum.next_job_id = maximum.next_job_id.max(marks.next_job_id);
                    maximum.final_seq = maximum.final_seq.max(marks.final_seq);
                }
                Report::Results(results) => {
                    self.results.history.merge(results.history);
                    self.results.read_latencies.merge(&results.read_latencies);
                    self.results.failed_read_count += results.failed_read_count;
                }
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

    /// Returns the ids of this process and of the workers' processes.
    pub fn list_process_ids(&self) -> Vec<u32> {
        self.processes.iter().map(Child::id).chain([std::process::id()]).collect()
    }

    fn sum_counters(&self) -> Counters {
        let sum = |get_field: fn(&Counters) -> u64| self.counters.iter().map(get_field).sum();
        Counters {
            bulk_row_count: sum(|counters| counters.bulk_row_count),
            write_count: sum(|counters| counters.write_count),
            read_count: sum(|counters| counters.read_count),
            delivery_count: sum(|counters| counters.delivery_count),
            pending_call_count: sum(|counters| counters.pending_call_count),
        }
    }

    /// Returns the merged results that [`Command::Finish`] brought.
    pub fn into_results(mut self) -> WorkerResults {
        std::mem::take(&mut self.results)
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

impl Drop for WorkerPool {
    fn drop(&mut self) {
        for process in &mut self.processes {
            // Errors mean that the process has already ended.
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}
