//! The simulator's command line.

mod directed_bugs;
mod plant;
mod planted_bugs;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Instant;

use clap::Parser;
use curlew_sim::{THREAD_STACK_BYTES, has_split, run_seed, run_seeds};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A range with this many seeds must reach every fault and every recovery path.
const FULL_COVERAGE_SEED_COUNT: u64 = 2000;

/// Simulates Curlew clusters under faults, and checks every promise.
#[derive(Parser)]
enum Command {
    /// Runs a range of seeds, and prints how often each fault and recovery path occurred.
    Run {
        /// The first seed.
        #[arg(long, default_value_t = 0)]
        first: u64,
        /// The number of seeds.
        #[arg(long, default_value_t = FULL_COVERAGE_SEED_COUNT)]
        count: u64,
        /// The number of threads [default: one for each core].
        #[arg(long)]
        threads: Option<usize>,
        /// The number of failures after which no more seeds start.
        #[arg(long, default_value_t = 10)]
        max_failures: usize,
        /// Skip the seeds that do not split and recover their cluster.
        #[arg(long)]
        only_splits: bool,
    },
    /// Runs one seed, and prints its trace with the nodes' logs.
    Replay {
        /// The seed.
        seed: u64,
        /// Also print the messages between nodes, and between gateways and nodes.
        #[arg(long)]
        messages: bool,
    },
    /// Plants each known bug in a copy of the source, and prints the first seed or the test that catches it.
    Plant {
        /// The bugs to plant [default: all].
        names: Vec<String>,
        /// The directory for the copy and its build [default: a temporary one]. Reusing one saves the first build.
        #[arg(long)]
        scratch_directory: Option<PathBuf>,
        /// The number of seeds after which a bug counts as missed.
        #[arg(long, default_value_t = 20_000)]
        count: u64,
        /// The number of threads [default: one for each core].
        #[arg(long)]
        threads: Option<usize>,
    },
}

fn run_range(seeds: impl Iterator<Item = u64> + Send, thread_count: usize, max_failure_count: usize) -> bool {
    let started_at = Instant::now();
    let sweep = run_seeds(seeds, thread_count, max_failure_count);
    print!("{}", sweep.coverage);
    sweep.failures.iter().for_each(|failure| println!("{failure}"));
    println!(
        "{} seeds passed and {} failed in {:.1?}: {} events, {:.0?} of simulated time, trace hash {:016x}",
        sweep.passed_count,
        sweep.failures.len(),
        started_at.elapsed(),
        sweep.event_count,
        sweep.duration,
        sweep.trace_hash,
    );
    let missing = sweep.coverage.list_missing();
    let lacks_coverage = sweep.passed_count >= FULL_COVERAGE_SEED_COUNT && !missing.is_empty();
    if lacks_coverage {
        println!("never reached: {}", missing.join(", "));
    }
    sweep.failures.is_empty() && !lacks_coverage
}

fn replay_seed(seed: u64, has_messages: bool) -> anyhow::Result<bool> {
    let level = if has_messages { tracing::Level::DEBUG } else { tracing::Level::INFO };
    tracing_subscriber::fmt().with_max_level(level).without_time().with_target(false).with_ansi(false).init();
    let thread =
        std::thread::Builder::new().stack_size(THREAD_STACK_BYTES).spawn(move || run_seed(seed, true))?;
    let result = thread.join().expect("a run catches its panics");
    match &result {
        Ok(report) => println!("seed {seed} passed, with the trace hash {:016x}", report.trace_hash),
        Err(failure) => println!("{failure}"),
    }
    Ok(result.is_ok())
}

fn count_threads(requested: Option<usize>) -> usize {
    requested.unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from)).max(1)
}

fn main() -> anyhow::Result<ExitCode> {
    let has_passed = match Command::parse() {
        Command::Run { first, count, threads, max_failures, only_splits } => {
            let seeds = (first..first.saturating_add(count)).filter(|&seed| !only_splits || has_split(seed));
            run_range(seeds, count_threads(threads), max_failures)
        }
        Command::Replay { seed, messages } => replay_seed(seed, messages)?,
        Command::Plant { names, scratch_directory, count, threads } => {
            plant::plant_bugs(&names, scratch_directory, count, count_threads(threads))?
        }
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
