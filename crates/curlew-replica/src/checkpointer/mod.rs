//! Owns the checkpoint files: writes this node's, serves them to peers, and fetches a peer's.

mod fetch;
mod stored;

use std::time::Duration;

use curlew_consensus::AppliedState;
use curlew_state::Version;
use curlew_storage::{
    CheckpointConfig, CheckpointStore, CheckpointWriter, StorageError, TransferRequest, TransferResponse,
    TransferServer, WriterStep,
};
use curlew_types::{LogIndex, NodeName};

use self::fetch::Fetch;
pub use self::stored::RunParallel;
pub(crate) use self::stored::{LoadCheckpointError, StoredCheckpoint, summarize_checkpoint};
use self::stored::{VersionSource, encode_metadata};
use crate::{ApplierInput, DriverInput, Now, Outbox, Output, PeerMessage, ReplicaConfig, StateMachine};

/// How long a superseded checkpoint's files are kept after a peer last asked for one of them.
const PIN_TIMEOUT: Duration = Duration::from_secs(20);

/// An input of the [`Checkpointer`].
pub enum CheckpointerInput {
    /// Writes a checkpoint of a version, which ends at a durable entry.
    Write(Version, AppliedState),
    /// Starts to fetch a checkpoint, or updates the running fetch.
    Fetch {
        /// The lowest index that is of use.
        min_index: LogIndex,
        /// The peers that can serve one, best first.
        peers: Vec<NodeName>,
    },
    /// Stops the running fetch.
    CancelFetch,
    /// Commits the fetched checkpoint with this state, and has the applier load it.
    Install(AppliedState),
    /// Deletes the checkpoint, and has the applier empty its state.
    Discard,
    /// A peer asks for a part of this node's checkpoint.
    Request(NodeName, TransferRequest),
    /// A peer answers this node's request.
    Response(NodeName, TransferResponse),
}

/// The state machine that owns the checkpoint files.
pub struct Checkpointer {
    store: CheckpointStore,
    config: CheckpointConfig,
    bytes_per_s: u64,
    run_parallel: RunParallel,
    server: TransferServer,
    /// The checkpoint that is being written, and the time of its next step.
    write: Option<(CheckpointWriter<VersionSource>, Duration)>,
    fetch: Option<Fetch>,
}

impl Checkpointer {
    pub(crate) fn new(store: CheckpointStore, config: &ReplicaConfig, run_parallel: RunParallel) -> Self {
        Self {
            server: TransferServer::new(&store, PIN_TIMEOUT),
            store,
            config: config.checkpoint,
            bytes_per_s: config.checkpoint_bytes_per_s,
            run_parallel,
            write: None,
            fetch: None,
        }
    }

    fn try_handle_input(
        &mut self,
        now: Duration,
        input: CheckpointerInput,
        outbox: &mut Outbox,
    ) -> Result<(), LoadCheckpointError> {
        match input {
            CheckpointerInput::Write(version, applied) => {
                let (source, metadata) = (VersionSource(version), encode_metadata(&applied).into());
                self.write = Some((
                    CheckpointWriter::new(&self.store, source, applied.index, metadata, self.config)?,
                    now,
                ));
            }
            CheckpointerInput::Fetch { min_index, peers } => match &mut self.fetch {
                Some(fetch) => fetch.renew_request(now, min_index, peers),
                None => self.fetch = Some(Fetch::new(now, &self.store, min_index, peers)),
            },
            // Its files stay until the next checkpoint, so that another fetch can reuse them.
            CheckpointerInput::CancelFetch => self.fetch = None,
            CheckpointerInput::Install(applied) => self.install_fetched(&applied, outbox)?,
            CheckpointerInput::Discard => {
                (self.write, self.fetch) = (None, None);
                self.server = TransferServer::new(&self.store, PIN_TIMEOUT);
                self.store.discard_current()?;
                outbox.push(Output::Applier(ApplierInput::ReplaceState(None)));
            }
            CheckpointerInput::Request(from, request) => {
                outbox.send(&from, PeerMessage::TransferResponse(self.server.handle_request(now, &request)?));
                if let Some(damage) = self.server.take_damage() {
                    tracing::warn!(%damage, "this node's checkpoint is damaged, and will be written again");
                    outbox.push(Output::Driver(DriverInput::CheckpointDamaged));
                }
            }
            CheckpointerInput::Response(from, response) => {
                if let Some(fetch) = &mut self.fetch {
                    fetch.handle_response(now, &from, response);
                }
            }
        }
        Ok(())
    }

    fn install_fetched(&mut self, applied: &AppliedState, outbox: &mut Outbox) -> Result<(), StorageError> {
        self.write = None;
        let fetch = self.fetch.take().filter(|fetch| fetch.has_received(applied));
        match fetch.map_or(Ok(None), |mut fetch| fetch.receiver.commit()) {
            Ok(Some(checkpoint)) => {
                tracing::info!(index = applied.index.0, "installing a checkpoint");
                let checkpoint = StoredCheckpoint { checkpoint, run_parallel: self.run_parallel };
                outbox.push(Output::Applier(ApplierInput::ReplaceState(Some(checkpoint))));
            }
            Err(error) if !error.is_disk_full() => return Err(error),
            Ok(None) | Err(_) => outbox.push(Output::Driver(DriverInput::InstallFailed)),
        }
        Ok(())
    }

    /// Writes one range if the throttle allows it, and returns when to write the next.
    fn step_write(&mut self, now: Duration, outbox: &mut Outbox) -> Result<Option<Duration>, StorageError> {
        let Some((writer, step_at)) = &mut self.write else { return Ok(None) };
        if now < *step_at {
            return Ok(Some(*step_at));
        }
        let summary = match writer.step() {
            Ok(WriterStep::Advanced { scanned_bytes, .. }) => {
                // The pinned version holds more memory the longer it is kept, so past the limit the
                // checkpoint runs at full speed.
                let is_urgent = writer.source().0.store().is_pin_limit_exceeded();
                let throttled_bytes = if is_urgent { 0 } else { scanned_bytes };
                *step_at = now + Duration::from_secs_f64(throttled_bytes as f64 / self.bytes_per_s as f64);
                return Ok(Some(*step_at));
            }
            Ok(WriterStep::Committed(checkpoint)) => {
                let summary = summarize_checkpoint(&checkpoint);
                tracing::info!(
                    index = summary.index.0,
                    size_bytes = summary.size_bytes,
                    "wrote a checkpoint"
                );
                Some(summary)
            }
            Ok(WriterStep::Superseded) => None,
            Err(error @ (StorageError::DiskFull { .. } | StorageError::Damaged(_))) => {
                tracing::warn!(%error, "cannot write a checkpoint, and will try again");
                None
            }
            Err(error) => return Err(error),
        };
        self.write = None;
        outbox.push(Output::Driver(DriverInput::CheckpointWritten(summary)));
        Ok(None)
    }

    fn try_run_step(
        &mut self,
        now: Duration,
        outbox: &mut Outbox,
    ) -> Result<Option<Duration>, LoadCheckpointError> {
        self.server.expire_pins(now)?;
        self.fetch.take_if(|fetch| fetch.is_obsolete(now));
        let unpin_at = self.server.get_lowest_pinned_index().map(|_| now + PIN_TIMEOUT);
        let fetch_at = self.fetch.as_mut().map_or(Ok(None), |fetch| fetch.run_step(now, outbox))?;
        Ok([unpin_at, fetch_at, self.step_write(now, outbox)?].into_iter().flatten().min())
    }
}

fn stop_on_error<T: Default>(result: Result<T, LoadCheckpointError>, outbox: &mut Outbox) -> T {
    result.unwrap_or_else(|error| {
        outbox.push(Output::Fatal(format!("cannot maintain checkpoints: {error}")));
        T::default()
    })
}

impl StateMachine for Checkpointer {
    type Input = CheckpointerInput;

    fn handle_input(&mut self, now: Now, input: CheckpointerInput, outbox: &mut Outbox) {
        stop_on_error(self.try_handle_input(now.monotonic, input, outbox), outbox);
    }

    fn run_step(&mut self, now: Now, outbox: &mut Outbox) -> Option<Duration> {
        stop_on_error(self.try_run_step(now.monotonic, outbox), outbox)
    }
}
