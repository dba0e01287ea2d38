//! One node or gateway process, which keeps its address across restarts.

use std::ffi::OsString;
use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rustix::process::{Pid, Signal, kill_process};

use crate::error::IoContext;
use crate::group::ProcessGroup;
use crate::{LaunchError, NetworkHost, ReservedPort, TlsFiles};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(20);
const LOG_TAIL_BYTES: u64 = 4096;

/// A node or a standalone gateway. Dropping it kills the process.
#[derive(Debug)]
pub struct ServerProcess {
    /// The binary that replaces the cluster's, from the next start on.
    pub binary: Option<PathBuf>,
    /// Flags that follow the launcher's own, from the next start on.
    pub extra_arguments: Vec<OsString>,
    /// Environment variables, from the next start on.
    pub environment: Vec<(OsString, OsString)>,
    pub(crate) arguments: Vec<OsString>,
    /// The certificate that it presents, if it requires TLS.
    pub(crate) tls_files: Option<TlsFiles>,
    /// Where it runs, unless that is loopback.
    pub(crate) host: Option<NetworkHost>,
    name: String,
    client_port: ReservedPort,
    log_file: PathBuf,
    group: Arc<ProcessGroup>,
    child: Option<Child>,
    is_paused: bool,
}

impl ServerProcess {
    pub(crate) fn new(
        name: String,
        client_port: ReservedPort,
        directory: &Path,
        group: Arc<ProcessGroup>,
    ) -> Self {
        Self {
            binary: None,
            extra_arguments: Vec::new(),
            environment: Vec::new(),
            arguments: Vec::new(),
            tls_files: None,
            host: None,
            log_file: directory.join(format!("{name}.log")),
            name,
            client_port,
            group,
            child: None,
            is_paused: false,
        }
    }

    /// Returns its name: `n1`, `n2`, ... for nodes, and `g1`, `g2`, ... for gateways.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Returns its address for clients.
    pub fn address(&self) -> SocketAddr {
        self.get_host_address(&self.client_port)
    }

    /// Returns the address of `port` on its host.
    pub(crate) fn get_host_address(&self, port: &ReservedPort) -> SocketAddr {
        self.host.as_ref().map_or(port.address(), |host| (host.address, port.address().port()).into())
    }

    /// Returns its base URL for clients, without a trailing slash.
    pub fn url(&self) -> String {
        format!("{}://{}", if self.tls_files.is_some() { "https" } else { "http" }, self.address())
    }

    /// Returns the certificate that its clients must trust, if it requires TLS.
    pub fn ca_file(&self) -> Option<&Path> {
        self.tls_files.as_ref().map(|files| files.certificate_file.as_path())
    }

    /// Returns the file that its standard output and error are appended to.
    pub fn log_file(&self) -> &Path {
        &self.log_file
    }

    /// Returns its process id, unless it is known to have exited.
    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// Returns whether it was started, is not paused, and is not known to have exited.
    pub fn is_active(&self) -> bool {
        self.child.is_some() && !self.is_paused
    }

    /// Starts it, unless it is running. It does not wait until the process is ready.
    pub fn start(&mut self) -> Result<(), LaunchError> {
        self.poll_exit()?;
        if self.child.is_some() {
            return Ok(());
        }
        let spawn = || {
            let log = File::options().create(true).append(true).open(&self.log_file)?;
            let mut command = self.group.create_command(self.binary.as_deref());
            command.args(&self.arguments);
            if let Some(files) = &self.tls_files {
                command.arg("--tls-cert").arg(&files.certificate_file).arg("--tls-key").arg(&files.key_file);
            } else if self.host.is_some() {
                command.arg("--allow-plaintext");
            }
            command.args(&self.extra_arguments).envs(self.environment.iter().cloned());
            command.stdout(log.try_clone()?).stderr(log);
            if let Some(host) = &self.host { host.spawn_process(&mut command) } else { command.spawn() }
        };
        self.child = Some(spawn().describe_action(|| format!("start {}", self.name))?);
        self.is_paused = false;
        Ok(())
    }

    /// Kills it if it is running, and starts it.
    pub fn restart(&mut self) -> Result<(), LaunchError> {
        self.kill()?;
        self.start()
    }

    /// Sends SIGKILL if it is running, and waits until it has exited.
    pub fn kill(&mut self) -> Result<(), LaunchError> {
        let Some(mut child) = self.child.take() else { return Ok(()) };
        child.kill().and_then(|()| child.wait()).map(drop).describe_action(|| format!("kill {}", self.name))
    }

    /// Sends SIGTERM, and waits up to `timeout` until it has exited.
    pub fn terminate(&mut self, timeout: Duration) -> Result<ExitStatus, LaunchError> {
        self.send_signal(Signal::TERM)?;
        self.resume()?;
        let deadline = Instant::now() + timeout;
        loop {
            if let Some(status) = self.poll_exit()? {
                return Ok(status);
            }
            if Instant::now() >= deadline {
                return Err(LaunchError::Timeout(format!("{} to exit after SIGTERM", self.name)));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Sends SIGSTOP.
    pub fn pause(&mut self) -> Result<(), LaunchError> {
        self.send_signal(Signal::STOP).map(|()| self.is_paused = true)
    }

    /// Sends SIGHUP, on which a process with TLS reloads its certificate.
    pub fn reload_certificate(&self) -> Result<(), LaunchError> {
        self.send_signal(Signal::HUP)
    }

    /// Sends SIGCONT.
    pub fn resume(&mut self) -> Result<(), LaunchError> {
        self.send_signal(Signal::CONT).map(|()| self.is_paused = false)
    }

    /// Returns the exit status, once, if the process has exited other than through [`Self::kill`].
    pub fn poll_exit(&mut self) -> Result<Option<ExitStatus>, LaunchError> {
        let Some(child) = &mut self.child else { return Ok(None) };
        let status = child.try_wait().describe_action(|| format!("wait for {}", self.name))?;
        Ok(status.inspect(|_| self.child = None))
    }

    /// Fails, with the end of its log, if [`Self::poll_exit`] finds that the process has exited.
    pub fn check_alive(&mut self) -> Result<(), LaunchError> {
        self.poll_exit()?.map_or(Ok(()), |status| {
            Err(LaunchError::ProcessExited {
                name: self.name.clone(),
                status,
                log_tail: self.read_log_tail(),
            })
        })
    }

    /// Returns the last few kilobytes of its log, or why they cannot be read.
    pub fn read_log_tail(&self) -> String {
        let read_tail = || {
            let mut file = File::open(&self.log_file)?;
            file.seek(SeekFrom::Start(file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES)))?;
            let mut tail = Vec::new();
            file.read_to_end(&mut tail).map(|_| String::from_utf8_lossy(&tail).trim_end().to_owned())
        };
        read_tail().unwrap_or_else(|error| format!("cannot read {}: {error}", self.log_file.display()))
    }

    /// The child is not reaped while it is held, so its pid cannot belong to another process.
    fn send_signal(&self, signal: Signal) -> Result<(), LaunchError> {
        let pid = self.child.as_ref().map(Pid::from_child).ok_or(rustix::io::Errno::SRCH);
        pid.and_then(|pid| kill_process(pid, signal)).describe_action(|| format!("signal {}", self.name))
    }
}

impl Drop for ServerProcess {
    fn drop(&mut self) {
        // If this fails, the group's watchdog kills the process.
        let _ = self.kill();
    }
}
