//! An administrator's action during the load, whose cost to the clients is measured.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use curlew_launcher::LocalCluster;
use tempfile::TempDir;
use tokio::process::Command;

use crate::error::require_option;
use crate::{BenchError, Timeline, app};

/// Each text of `tables.ts` that the deploy extends, and what it puts after it.
const SCHEMA_ADDITIONS: [(&str, &str); 2] = [
    ("  deadlineMs: t.int(),\n", "  priority: t.int().default(0),\n"),
    ("    byDriver: { fields: [\"driverId\"] },\n", "    byFee: { fields: [\"feeCents\"] },\n"),
];

/// What an administrator does during the load.
#[derive(Clone, Debug)]
pub enum Action {
    /// Deploys the application with one more field and one more index of `jobs`.
    Deploy,
    /// Takes a backup, which is deleted afterwards.
    Backup,
    /// Runs this with `sh -c`. `CURLEW_BIN`, `CURLEW_URL` and `CURLEW_SECRET_FILE` are set.
    Shell(String),
}

/// An action's command, and the directory of its files.
pub(crate) struct PreparedAction {
    command: Command,
    _directory: TempDir,
}

impl Action {
    pub(crate) fn prepare_command(
        &self,
        cluster: &LocalCluster,
        curlew_binary: &Path,
    ) -> Result<PreparedAction, BenchError> {
        let directory = tempfile::tempdir_in(cluster.directory())?;
        let mut command = Command::from(cluster.create_command());
        match self {
            Self::Deploy => {
                app::write_sources(directory.path())?;
                let path = directory.path().join("tables.ts");
                let mut text = std::fs::read_to_string(&path)?;
                for (anchor, addition) in SCHEMA_ADDITIONS {
                    let offset = text.find(anchor).expect("tables.ts has the anchors");
                    text.insert_str(offset + anchor.len(), addition);
                }
                std::fs::write(path, text)?;
                command.arg("deploy").arg(directory.path());
            }
            Self::Backup => drop(command.arg("backup").arg(directory.path().join("backup"))),
            Self::Shell(script) => {
                command = Command::new("sh");
                command.args(["-c", script]).env("CURLEW_BIN", curlew_binary).env_remove("CURLEW_TOKEN");
            }
        }
        command.env("CURLEW_URL", cluster.urls().join(",")).env("CURLEW_SECRET_FILE", cluster.secret_file());
        // Standard output is the summary's.
        command.stdin(Stdio::null()).stdout(std::io::stderr()).kill_on_drop(true);
        Ok(PreparedAction { command, _directory: directory })
    }
}

impl PreparedAction {
    /// Runs the command `delay` into the measured time, and records when it ran.
    pub async fn run_command(&mut self, timeline: &Timeline, delay: Duration) -> Result<(), BenchError> {
        timeline.clock.sleep_until(timeline.measured_us.start + delay.as_micros() as u64).await;
        let start_us = timeline.clock.read_us();
        let status = self.command.status().await?;
        timeline.observations.borrow_mut().action_us = Some(start_us..timeline.clock.read_us());
        require_option(status.success(), format!("the action ended with {status}"))
    }
}
