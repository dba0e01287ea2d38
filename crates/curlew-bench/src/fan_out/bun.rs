//! Installs and runs the peer of `fan-out`: Bun's WebSocket publish/subscribe, which is uWebSockets.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Stdio;

use curlew_launcher::TlsFiles;
use serde_json::json;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, Command};

use crate::{BenchError, Transport};

const PACKAGE: &str = "bun@1.5.0";
const SERVER_SCRIPT: &str = include_str!("bun-server.js");

/// How to run Bun.
#[derive(Clone, Debug)]
pub struct BunOptions {
    /// Where npm's `bun` package is installed, if it is not there yet.
    pub install_directory: PathBuf,
    /// The processes, each with one thread and an equal share of the listeners.
    pub process_count: u32,
    /// How often each publishes the events that have arrived. With 0, it publishes them at once.
    pub batch_ms: u32,
}

/// One running process. Dropping it ends the process.
pub(super) struct BunProcess {
    pub child: Child,
    pub listener_address: SocketAddr,
    pub publisher_address: SocketAddr,
}

impl BunOptions {
    /// Returns the `bun` program, after installing it if it is missing.
    pub(super) async fn install_program(&self) -> Result<PathBuf, BenchError> {
        let program = self.install_directory.join("node_modules/.bin/bun");
        if program.exists() {
            return Ok(program);
        }
        std::fs::create_dir_all(&self.install_directory)?;
        let mut command = Command::new("npm");
        command.args(["install", "--no-package-lock", "--no-audit", PACKAGE, "--prefix"]);
        let reason = match command.arg(&self.install_directory).kill_on_drop(true).output().await {
            Ok(output) if output.status.success() => return Ok(program),
            Ok(output) => String::from_utf8_lossy(&output.stderr).into_owned(),
            Err(error) => error.to_string(),
        };
        Err(BenchError::Peer(format!("`npm install {PACKAGE}`: {reason}")))
    }

    /// Starts one process of `program`, and waits until it listens.
    pub(super) async fn start_process(
        &self,
        program: &Path,
        transport: Transport,
        certificate: Option<&TlsFiles>,
    ) -> Result<BunProcess, BenchError> {
        let script = tempfile::Builder::new().suffix(".js").tempfile()?;
        std::fs::write(&script, SERVER_SCRIPT)?;
        let settings = json!({
            "isText": transport == Transport::Json,
            "batchMs": self.batch_ms,
            "certificateFile": certificate.map(|certificate| certificate.certificate_file.to_string_lossy()),
            "keyFile": certificate.map(|certificate| certificate.key_file.to_string_lossy()),
        });
        let mut command = Command::new(program);
        command.arg(script.path()).arg(settings.to_string()).stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut child = command.kill_on_drop(true).spawn()?;
        let mut line = String::new();
        BufReader::new(child.stdout.as_mut().expect("stdout is piped")).read_line(&mut line).await?;
        let parse_address = |port: &str| Some(SocketAddr::from((Ipv4Addr::LOCALHOST, port.parse().ok()?)));
        let addresses = line.trim().split_once(' ');
        let (listener_address, publisher_address) = addresses
            .and_then(|(first, second)| parse_address(first).zip(parse_address(second)))
            .ok_or_else(|| BenchError::Peer(format!("it printed {line:?}, expected two ports")))?;
        Ok(BunProcess { child, listener_address, publisher_address })
    }
}
