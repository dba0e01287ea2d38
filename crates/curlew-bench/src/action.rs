//! An administrator's action during the load, whose cost to the clients is measured.

use std::path::Path;
use std::process::Stdio;
use std::time::Duration;

use curlew_launcher::LocalCluster;
use tempfile::TempDir;
use tokio::process::Command;

use crate::app::{SourceEdit, write_files};
use crate::error::require_option;
use crate::{BenchError, Timeline, Workload};

const SCHEMA_EDITS: &[SourceEdit] = &[
    ("tables.ts", "  deadlineMs: t.int(),\n", "  deadlineMs: t.int(),\n  priority: t.int().default(0),\n"),
    ("tables.ts", "    byDriver: {", "    byFee: { fields: [\"feeCents\"] },\n    byDriver: {"),
];
/// Changes the access function of `driver`, but none of its verdicts.
const RULE_EDITS: &[SourceEdit] =
    &[("rooms.ts", "ctx.auth.subject === driverId", "driverId === ctx.auth.subject")];

/// What an administrator does during the load.
#[derive(Clone, Debug)]
pub enum Action {
    /// Deploys the application with one more field and one more index of `jobs`.
    Deploy,
    /// Deploys other code and the same schema, so that every listener's access function runs again at once.
    DeployRule,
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
        workload: &Workload,
        cluster: &LocalCluster,
        curlew_binary: &Path,
    ) -> Result<PreparedAction, BenchError> {
        let directory = tempfile::tempdir_in(cluster.directory())?;
        let mut command = Command::from(cluster.create_command());
        match self {
            Self::Deploy | Self::DeployRule => {
                let edits = if matches!(self, Self::Deploy) { SCHEMA_EDITS } else { RULE_EDITS };
                write_files(directory.path(), &workload.build_sources(edits))?;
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
