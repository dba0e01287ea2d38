//! A process group that is killed when the launcher's process ends, however it ends.

use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use crate::LaunchError;
use crate::error::IoContext;

/// Waits for the end of its standard input, and then kills its own process group. It ignores the
/// SIGHUP that the kernel sends to an orphaned group with a stopped member.
const WATCHDOG_SCRIPT: &str = "trap '' HUP INT TERM; read -r line; kill -s KILL 0";

/// Creates `curlew` commands that join the group of a watchdog process.
///
/// Only this process holds the watchdog's input pipe, so the kernel closes it even after SIGKILL.
/// Unlike `PR_SET_PDEATHSIG`, that is portable and does not depend on which thread spawned a child.
#[derive(Debug)]
pub(crate) struct ProcessGroup {
    binary: PathBuf,
    watchdog: Child,
}

impl ProcessGroup {
    pub(crate) fn new(binary: &Path) -> Result<Self, LaunchError> {
        let watchdog = Command::new("/bin/sh")
            .args(["-c", WATCHDOG_SCRIPT])
            .process_group(0)
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .describe_action(|| "start the watchdog with /bin/sh".into())?;
        Ok(Self { binary: binary.into(), watchdog })
    }

    /// Returns a command that inherits no `CURLEW_*` variable, which could name another cluster.
    pub(crate) fn create_command(&self, binary: Option<&Path>) -> Command {
        let mut command = Command::new(binary.unwrap_or(&self.binary));
        command.process_group(self.watchdog.id().cast_signed()).stdin(Stdio::null());
        for (name, _) in
            std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"CURLEW_"))
        {
            command.env_remove(name);
        }
        command
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // `wait` closes the pipe first. It fails only if the watchdog was already reaped.
        let _ = self.watchdog.wait();
    }
}
