//! The `curlew` binary: parses the command line and runs one command. `docs/reference/cli.md` is its manual.

mod admin_session;
mod allocator;
mod archived_revocations;
mod backup_directory;
mod backup_source;
mod commands;
mod connection;
mod data_directory;
mod embedded_sources;
mod file_transfers;
mod local;
mod local_interpreter;
mod output;
mod progress;
mod serial_blocks;
mod stop_signals;
mod table_snapshot;
mod timeline_forks;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::{
    backup, call, codegen, demo, deploy, dev, export, import, init, leader, listen, log, member, new, pause,
    recover, restore, secret, status, task, test, token, upgrade, vendor, verify,
};

const _: () = assert!(
    !curlew_types::HAS_TEST_VERSION,
    "only the example curlew_next may have the feature test-next-version"
);

/// A replicated store for data and server logic, which pushes changes to its clients.
#[derive(Parser)]
#[command(name = "curlew", version)]
enum Command {
    /// Run five nodes, the dispatch example with simulated couriers, and a live dashboard
    Demo(demo::Options),
    /// Create a small application with tests and a page
    New(new::Options),
    /// Run a local cluster, and deploy an application on every save
    Dev(dev::Options),
    /// Run an application's tests, without a cluster
    Test(test::Options),
    /// Write an application's typed calls and rooms for TypeScript, Python or Kotlin
    Codegen(codegen::Options),
    /// Write the sources of @curlew/server and @curlew/client into an application
    Vendor(vendor::Options),
    /// Print a new cluster secret
    Secret(secret::Options),
    /// Run one node in the foreground
    Node(curlew_node::NodeOptions),
    /// Run a standalone gateway in the foreground
    Gateway(curlew_node::GatewayOptions),
    /// Create the cluster from its empty nodes
    Init(init::Options),
    /// Bundle an application, and commit its code and schema
    Deploy(deploy::Options),
    /// Print a token signed with the cluster secret
    Token(token::Options),
    /// Call a query or mutation, and print its result
    Call(call::Options),
    /// Print the events of rooms as JSON Lines
    Listen(listen::Options),
    /// Show the cluster's members
    Status(status::Options),
    /// Print committed records as JSON Lines
    Log(log::Options),
    /// Compare the state hashes of all nodes
    Verify(verify::Options),
    /// Load tables from CSV or JSON Lines files
    Import(import::Options),
    /// Write tables as JSON Lines, all at one sequence number
    Export(export::Options),
    /// Copy the running cluster's data and application to a directory or S3, once or continuously
    Backup(backup::Options),
    /// Create the cluster from a backup or a point in time, in place of `init`
    Restore(restore::Options),
    /// Move the leadership
    Leader(leader::Options),
    /// List, add, promote or remove members
    Member(member::Options),
    /// List, run, retry or cancel scheduled tasks
    Task(task::Options),
    /// Stop running a procedure or task
    Pause(pause::PauseOptions),
    /// Run a paused procedure or task again
    Resume(pause::ResumeOptions),
    /// Show the processes' releases, or finalize a rolling upgrade
    Upgrade(upgrade::Options),
    /// Restart a cluster that has permanently lost its majority
    Recover(recover::Options),
}

fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Demo(options) => run_async(demo::run(options)),
        Command::Dev(options) => run_async(dev::run(options)),
        Command::Test(options) => test::run(options),
        Command::New(options) => new::run(options),
        Command::Codegen(options) => codegen::run(options),
        Command::Vendor(options) => vendor::run(options),
        Command::Secret(options) => secret::run(options),
        Command::Node(options) => {
            allocator::retain_freed_memory();
            options.read_memory_bytes().map(allocator::release_memory_near_limit).transpose()?;
            Ok(curlew_node::run_node(options)?)
        }
        Command::Gateway(options) => Ok(curlew_node::run_gateway(options)?),
        Command::Init(options) => run_async(init::run(options)),
        Command::Deploy(options) => run_async(deploy::run(options)),
        Command::Token(options) => token::run(options),
        Command::Call(options) => run_async(call::run(options)),
        Command::Listen(options) => run_async(listen::run(options)),
        Command::Status(options) => run_async(status::run(options)),
        Command::Log(options) => run_async(log::run(options)),
        Command::Verify(options) => run_async(verify::run(options)),
        Command::Import(options) => run_on_all_cores(import::run(options)),
        Command::Export(options) => run_on_all_cores(export::run(options)),
        Command::Backup(options) => run_on_all_cores(backup::run(options)),
        Command::Restore(options) => run_on_all_cores(restore::run(options)),
        Command::Leader(options) => run_async(leader::run(options)),
        Command::Member(options) => run_async(member::run(options)),
        Command::Task(options) => run_async(task::run(options)),
        Command::Pause(options) => run_async(pause::run_pause(options)),
        Command::Resume(options) => run_async(pause::run_resume(options)),
        Command::Upgrade(options) => run_async(upgrade::run(options)),
        Command::Recover(options) => run_async(recover::run(options)),
    }
}

fn run_async(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(command)
}

fn run_on_all_cores(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    tokio::runtime::Runtime::new()?.block_on(command)
}

fn main() -> ExitCode {
    let command = Command::parse();
    let is_server = matches!(command, Command::Node(_) | Command::Gateway(_));
    let error = run_command(command).err().filter(|error| !error.is::<output::OutputClosed>());
    let message = error.map(|error| output::escape_control_characters(&format!("error: {error:#}")));
    match &message {
        _ if is_server => curlew_node::finish_logging(message.as_deref()),
        Some(message) => output::print_notice(message),
        None => {}
    }
    if message.is_some() { ExitCode::FAILURE } else { ExitCode::SUCCESS }
}
