//! The command line of `curlew-bench`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Context;
use clap::Parser;
use curlew_bench::{LocalOptions, Profile, Summary, WORKER_SUBCOMMAND, Workload, run_on_urls, serve_worker};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The exit status of a run that ended without a result. A violation exits with 1.
const ERROR_EXIT_STATUS: u8 = 2;

/// Runs the dispatch workload against a Curlew cluster, and checks every answer.
#[derive(Parser)]
#[command(version)]
struct Arguments {
    profile: Profile,
    /// Multiplies the rows, tasks, connections and call rate.
    #[arg(long, value_name = "F", default_value_t = 1.0, value_parser = parse_positive)]
    scale: f64,
    /// The measured time [default: 600 for failover and catch-up, else 60].
    #[arg(long, value_name = "S", value_parser = parse_positive)]
    duration_s: Option<f64>,
    /// The seed of the data and the traffic.
    #[arg(long, value_name = "N", default_value_t = 1)]
    seed: u64,
    /// Prints the summary as one JSON object, on the last line.
    #[arg(long)]
    json: bool,
    /// The rows of all tables [default: 60,000,000 x scale].
    #[arg(long, value_name = "N")]
    rows: Option<u32>,
    /// The live jobs, each with a timeout task [default: 400,000 x scale].
    #[arg(long, value_name = "N")]
    tasks: Option<u32>,
    /// The drivers and dashboards [default: 200,000 x scale].
    #[arg(long, value_name = "N")]
    connections: Option<u32>,
    /// The calls a second, a fifth of them writes [default: 25,000 x scale].
    #[arg(long, value_name = "N", value_parser = parse_positive)]
    calls_per_s: Option<f64>,
    /// How often the leader is killed and restarted [default: 1 for failover, else 0].
    #[arg(long, value_name = "N", conflicts_with = "url")]
    kills: Option<u32>,
    /// The standalone gateways to start [default: none up to 72,000 connections].
    #[arg(long, value_name = "N", conflicts_with = "url")]
    gateways: Option<u32>,
    /// A new directory in which the nodes' data and logs are kept [default: a temporary one].
    #[arg(long, value_name = "DIR", conflicts_with = "url")]
    data_dir: Option<PathBuf>,
    /// Uses this empty cluster instead of starting one, and injects no fault into it.
    #[arg(long, value_name = "URL,...", value_delimiter = ',', requires = "secret_file")]
    url: Vec<String>,
    /// The secret of the cluster at --url.
    #[arg(long, value_name = "FILE", requires = "url")]
    secret_file: Option<PathBuf>,
    /// The curlew binary [default: $CURLEW_BIN, or the one beside this program].
    #[arg(long, value_name = "FILE")]
    curlew_binary: Option<PathBuf>,
    /// The load generator's workers [default: as many as the rate and the connections need].
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1024))]
    workers: Option<u32>,
    /// Runs each worker as a process instead of a thread [default: above 18,000 connections].
    #[arg(long)]
    worker_processes: bool,
}

fn parse_positive(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|value| *value > 0.0 && *value <= 1e9)
        .ok_or("expected a number above 0 and up to 1e9")
}

impl Arguments {
    fn build_workload(&self) -> anyhow::Result<Workload> {
        let scaled = self.profile.build_workload(self.scale);
        let mut workload = Workload {
            seed: self.seed,
            row_count: self.rows.unwrap_or(scaled.row_count),
            task_count: self.tasks.unwrap_or(scaled.task_count),
            connection_count: self.connections.unwrap_or(scaled.connection_count),
            calls_per_s: self.calls_per_s.unwrap_or(scaled.calls_per_s),
            duration: self.duration_s.map_or(scaled.duration, Duration::from_secs_f64),
            worker_count: self.workers,
            shows_progress: true,
            ..scaled
        };
        if self.worker_processes || workload.needs_worker_processes() {
            workload.worker_program = Some(std::env::current_exe().context("locating this program")?);
        }
        Ok(workload)
    }

    async fn run_profile(&self) -> anyhow::Result<Summary> {
        let workload = self.build_workload()?;
        let binary = self.curlew_binary.clone().map_or_else(curlew_launcher::find_curlew_binary, Ok)?;
        let options = LocalOptions {
            kill_count: self.kills,
            gateway_count: self.gateways,
            data_directory: self.data_dir.clone(),
        };
        Ok(match &self.secret_file {
            Some(secret_file) => run_on_urls(&workload, &self.url, secret_file, &binary).await?,
            None => self.profile.run_locally(&workload, &binary, &options).await?,
        })
    }
}

fn run_program() -> anyhow::Result<ExitCode> {
    if std::env::args_os().nth(1).is_some_and(|argument| argument == WORKER_SUBCOMMAND) {
        serve_worker()?;
        return Ok(ExitCode::SUCCESS);
    }
    let arguments = Arguments::parse();
    // A shell's soft limit is often 1,024 descriptors. If it cannot be lifted to the hard one, small runs still work.
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let summary = runtime.block_on(async {
        tokio::select! {
            result = arguments.run_profile() => result,
            // Dropping the run ends its nodes and deletes their data.
            _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
        }
    })?;
    eprint!("{}", summary.violations);
    if arguments.json {
        let mut fields = summary.list_fields();
        fields.shift_insert(0, "profile".to_owned(), serde_json::to_value(arguments.profile)?);
        println!("{}", serde_json::Value::Object(fields));
    } else {
        print!("{summary}");
    }
    Ok(if summary.violation_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn main() -> ExitCode {
    run_program().unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(ERROR_EXIT_STATUS)
    })
}
