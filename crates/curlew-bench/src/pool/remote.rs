//! Workers on other machines. A worker host accepts a description of a load, never a command or a path,
//! and runs it as a process of its own program on a clock that follows the coordinator's.

use std::io;
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::Duration;

use curlew_types::ClusterSecret;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::channel::{ChannelReader, ChannelWriter, Side, open_channel};
use super::drift::{ClockDrift, ClockShift};
use super::{Assignment, WorkerContext, read_message, spawn_process, write_message};
use crate::Clock;
use crate::worker::Partition;

/// How long either side waits for the other before a worker has started.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_CONNECTION_COUNT: usize = 256;
const CLOCK_PROBE_INTERVAL: Duration = Duration::from_secs(5);
const CLOCK_PROBE_COUNT: usize = 64;

/// The host's first message is the hash of its program. These follow.
#[derive(Serialize, Deserialize)]
enum Request {
    /// Answered by the host's time.
    ReadClock,
    /// From here on, the channel carries the worker's commands and reports.
    StartWorker { urls: Vec<String>, partition: Partition, clock_shift_us: i64, assignment: Assignment },
}

/// Messages and row digests have no version, so both sides must run the same program.
fn hash_program(program: &Path) -> io::Result<u64> {
    Ok(xxhash_rust::xxh3::xxh3_64(&std::fs::read(program)?))
}

/// A machine that runs workers for the coordinators that hold its secret.
pub struct WorkerHost {
    /// The secret of the cluster under test.
    pub secret: ClusterSecret,
    /// The `curlew-bench` binary.
    pub program: PathBuf,
    /// The machine's clock, which need not agree with any other.
    pub clock: Clock,
}

impl WorkerHost {
    /// Serves the coordinators that connect to `listener`, until accepting fails.
    pub fn serve_coordinators(self, listener: &TcpListener) -> io::Result<std::convert::Infallible> {
        let program_hash = hash_program(&self.program)?;
        let host = Arc::new(self);
        loop {
            let (stream, address) = listener.accept()?;
            if Arc::strong_count(&host) > MAX_CONNECTION_COUNT {
                eprintln!("{address}: refused, because {MAX_CONNECTION_COUNT} connections are open");
                continue;
            }
            let host = host.clone();
            thread::spawn(move || match host.serve_connection(stream, program_hash) {
                Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => eprintln!("{address}: {error}"),
                _ => {}
            });
        }
    }

    fn serve_connection(&self, stream: TcpStream, program_hash: u64) -> io::Result<()> {
        stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
        let (mut writer, mut reader) = open_channel(stream, &self.secret, Side::Host)?;
        write_message(&mut writer, &program_hash)?;
        let mut child = loop {
            match read_message(&mut reader)? {
                Request::ReadClock => write_message(&mut writer, &self.clock.read_us())?,
                Request::StartWorker { urls, partition, clock_shift_us, assignment } => {
                    let (secret_text, clock) =
                        (self.secret.expose_text(), self.clock.shift_by(clock_shift_us));
                    let context =
                        WorkerContext { urls, secret_text, ca_file: None, valkey: None, clock, partition };
                    reader.stream.set_read_timeout(None)?;
                    break spawn_process(&self.program, context, assignment)?;
                }
            }
        };
        let (mut input, mut output) = child.stdin.take().zip(child.stdout.take()).expect("both are piped");
        // The end of the coordinator's stream closes the worker's input, which ends the worker.
        thread::spawn(move || io::copy(&mut reader, &mut input));
        let result = io::copy(&mut output, &mut writer);
        drop(output);
        child.wait().and(result).map(drop)
    }
}

/// A worker host, as its coordinator sees it.
#[derive(Clone)]
pub(super) struct RemoteHost {
    address: String,
    secret: ClusterSecret,
    clock: Clock,
    /// A thread adds a shift every [`CLOCK_PROBE_INTERVAL`], until this is dropped.
    drift: Arc<Mutex<ClockDrift>>,
}

/// Opens a channel to the host at `address`, and returns it with the hash of the host's program.
fn connect_channel(address: &str, secret: &ClusterSecret) -> io::Result<(ChannelWriter, ChannelReader, u64)> {
    let connect = || {
        let stream = TcpStream::connect(address)?;
        stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
        let (writer, mut reader) = open_channel(stream, secret, Side::Coordinator)?;
        read_message(&mut reader).map(|program_hash| (writer, reader, program_hash))
    };
    connect().map_err(|error| io::Error::other(format!("the worker host {address}: {error}")))
}

fn estimate_clock_shift(
    writer: &mut ChannelWriter,
    reader: &mut ChannelReader,
    clock: Clock,
) -> io::Result<ClockShift> {
    let mut best = ClockShift { at_us: 0, shift_us: 0, error_us: u64::MAX };
    for _ in 0..CLOCK_PROBE_COUNT {
        let sent_us = clock.read_us();
        write_message(&mut *writer, &Request::ReadClock)?;
        let host_us: u64 = read_message(reader)?;
        // Each reading is rounded down to a microsecond.
        let error_us = (clock.read_us() - sent_us).div_ceil(2) + 1;
        if error_us < best.error_us {
            let at_us = sent_us + error_us;
            best = ClockShift { at_us, shift_us: at_us.wrapping_sub(host_us) as i64, error_us };
        }
    }
    Ok(best)
}

impl RemoteHost {
    /// Checks that the host at `address` holds `secret` and runs `program`, and compares its clock.
    pub fn connect(address: &str, secret: &ClusterSecret, program: &Path, clock: Clock) -> io::Result<Self> {
        let (mut writer, mut reader, program_hash) = connect_channel(address, secret)?;
        if program_hash != hash_program(program)? {
            let message = format!(
                "the worker host {address} runs another build, expected a copy of {}",
                program.display()
            );
            return Err(io::Error::other(message));
        }
        let drift =
            Arc::new(Mutex::new(ClockDrift(vec![estimate_clock_shift(&mut writer, &mut reader, clock)?])));
        let host = Self { address: address.to_owned(), secret: secret.clone(), clock, drift };
        let prober = host.clone();
        thread::spawn(move || {
            while Arc::strong_count(&prober.drift) > 1 {
                // A missing shift only widens the error bound.
                drop(prober.measure_drift());
                thread::sleep(CLOCK_PROBE_INTERVAL);
            }
        });
        Ok(host)
    }

    /// Starts a worker, and returns the channel of its commands and reports.
    pub fn start_worker(
        &self,
        urls: &[String],
        partition: Partition,
        assignment: Assignment,
    ) -> io::Result<(ChannelWriter, ChannelReader)> {
        let (mut writer, reader, _) = connect_channel(&self.address, &self.secret)?;
        let clock_shift_us = self.drift.lock().0[0].shift_us;
        write_message(
            &mut writer,
            &Request::StartWorker { urls: urls.to_vec(), partition, clock_shift_us, assignment },
        )?;
        reader.stream.set_read_timeout(None)?;
        Ok((writer, reader))
    }

    /// Compares the clocks once more, and returns the drift so far.
    pub fn measure_drift(&self) -> io::Result<ClockDrift> {
        let (mut writer, mut reader, _) = connect_channel(&self.address, &self.secret)?;
        // Holding the lock keeps the shifts in order of time.
        let mut drift = self.drift.lock();
        drift.0.push(estimate_clock_shift(&mut writer, &mut reader, self.clock)?);
        Ok(drift.clone())
    }
}
