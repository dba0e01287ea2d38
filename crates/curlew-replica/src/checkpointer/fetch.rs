//! Fetches a peer's checkpoint, loads it while it arrives, and changes the source when one fails.

use std::time::Duration;

use curlew_consensus::AppliedState;
use curlew_storage::{
    CheckpointStore, RangeConsumer, ReceiverConfig, ReceiverStep, StorageError, TransferReceiver,
    TransferResponse,
};
use curlew_types::parallel::RunParallel;
use curlew_types::{LogIndex, NodeName};

use super::stored::{CheckpointLoad, LoadCheckpointError, Replacement, decode_metadata};
use crate::{DriverInput, Outbox, Output, PeerMessage};

/// A source that has been silent for this long is replaced, if there is another.
const MAX_SOURCE_SILENCE: Duration = Duration::from_secs(5);
/// Consensus asks every second while it needs a checkpoint. After this much silence it does not.
const MAX_REQUEST_AGE: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A node has no memory for two whole states. So a checkpoint is loaded while it arrives only if it has at least this many
/// times the size of the node's own data. Any other is loaded from disk, after the applier has freed that data.
const MIN_STREAMED_SIZE_FACTOR: u64 = 8;

pub(super) struct Fetch {
    pub receiver: TransferReceiver,
    /// The ranges of the receiver's target that are already in memory.
    load: Option<Box<CheckpointLoad>>,
    /// The size of the node's own checkpoint and of the log after it.
    local_bytes: u64,
    source: NodeName,
    /// The newest request: the peers that can serve, the lowest useful index, and when it came.
    peers: Vec<NodeName>,
    min_index: LogIndex,
    requested_at: Duration,
    /// The index of the last checkpoint that the driver was told of.
    offered_index: Option<LogIndex>,
    /// Whether the driver has been told that all files are here. It answers with an install or a cancel.
    is_complete: bool,
    resume_at: Duration,
}

impl Fetch {
    pub fn new(
        now: Duration,
        store: &CheckpointStore,
        min_index: LogIndex,
        peers: Vec<NodeName>,
        uncovered_log_bytes: u64,
    ) -> Self {
        let source = peers.first().expect("consensus names at least one source").clone();
        tracing::info!(%source, min_index = min_index.0, "fetching a checkpoint");
        let receiver = TransferReceiver::new(store, min_index, ReceiverConfig::default(), now);
        let (offered_index, is_complete) = (None, false);
        let checkpoint_bytes =
            store.get_current().map_or(0, |current| current.get_manifest().get_total_bytes());
        Self {
            receiver,
            load: None,
            local_bytes: checkpoint_bytes + uncovered_log_bytes,
            source,
            peers,
            min_index,
            requested_at: now,
            offered_index,
            is_complete,
            resume_at: now,
        }
    }

    pub fn renew_request(&mut self, now: Duration, min_index: LogIndex, peers: Vec<NodeName>) {
        (self.min_index, self.peers, self.requested_at) = (min_index, peers, now);
        // The log has been compacted past the checkpoint in transfer. Its files are reused.
        if !self.is_complete && self.offered_index.is_some_and(|index| index < min_index) {
            self.change_source(now);
        }
    }

    pub fn is_obsolete(&self, now: Duration) -> bool {
        !self.is_complete && now > self.requested_at + MAX_REQUEST_AGE
    }

    pub fn has_received(&self, applied: &AppliedState) -> bool {
        let is_expected = |target| decode_metadata(target).is_ok_and(|actual| actual == *applied);
        self.is_complete && self.receiver.get_target().is_some_and(is_expected)
    }

    /// Makes the received checkpoint the current one. See [`TransferReceiver::commit`] for `None` and for the errors.
    pub fn commit_checkpoint(
        mut self,
        run_parallel: RunParallel,
    ) -> Result<Option<Replacement>, StorageError> {
        Ok(self.receiver.commit()?.map(|checkpoint| {
            match self.load.filter(|load| load.is_of_checkpoint(&checkpoint)) {
                Some(load) => Replacement::Stored(load, run_parallel),
                None => Replacement::from_checkpoint(checkpoint, run_parallel),
            }
        }))
    }

    fn step_receiver(
        &mut self,
        now: Duration,
        run_parallel: RunParallel,
    ) -> Result<ReceiverStep, StorageError> {
        if let Some(target) = self.receiver.get_target()
            && self.load.as_ref().is_none_or(|load| !load.is_of_checkpoint(target))
        {
            let fits_memory =
                self.local_bytes <= target.get_manifest().get_total_bytes() / MIN_STREAMED_SIZE_FACTOR;
            self.load = fits_memory.then(|| Box::new(CheckpointLoad::new(target.clone())));
        }
        let add_range = self
            .load
            .as_deref()
            .map(|load| move |range_index, entries| load.add_range(range_index, &entries));
        self.receiver.step_in_parallel(
            now,
            run_parallel,
            add_range.as_ref().map(|add_range| add_range as RangeConsumer<'_>),
        )
    }

    pub fn handle_response(&mut self, now: Duration, from: &NodeName, response: TransferResponse) {
        if *from == self.source {
            self.receiver.handle_response(now, response);
        }
    }

    fn change_source(&mut self, now: Duration) {
        let next_index = self.peers.iter().position(|peer| *peer == self.source).map_or(0, |index| index + 1);
        self.source = self.peers[next_index % self.peers.len()].clone();
        self.offered_index = None;
        self.receiver.restart(now, self.min_index);
    }

    /// Does one piece of the transfer, and returns when to do the next.
    pub fn run_step(
        &mut self,
        now: Duration,
        run_parallel: RunParallel,
        outbox: &mut Outbox,
    ) -> Result<Option<Duration>, LoadCheckpointError> {
        if self.is_complete || now < self.resume_at {
            return Ok((!self.is_complete).then_some(self.resume_at));
        }
        match self.step_receiver(now, run_parallel) {
            Ok(ReceiverStep::Send(request)) => {
                outbox.send(&self.source, PeerMessage::TransferRequest(request))
            }
            Ok(ReceiverStep::Advanced) => self.offer_new_target(outbox)?,
            Ok(ReceiverStep::Waiting { deadline }) => {
                let has_alternative = self.peers.iter().any(|peer| *peer != self.source);
                if !has_alternative || self.receiver.get_progress(now).silence < MAX_SOURCE_SILENCE {
                    return Ok(Some(deadline));
                }
                self.change_source(now);
            }
            Ok(ReceiverStep::SourceUnavailable) => {
                self.change_source(now);
                self.resume_at = now + RETRY_DELAY;
            }
            Ok(ReceiverStep::Complete(checkpoint)) => {
                self.is_complete = true;
                outbox.push(Output::Driver(DriverInput::CheckpointReceived(decode_metadata(&checkpoint)?)));
            }
            Err(error) if error.is_disk_full() => self.resume_at = now + RETRY_DELAY,
            Err(error) => return Err(error.into()),
        }
        Ok(Some(now))
    }

    /// Lets the driver refuse a checkpoint before its files are transferred.
    fn offer_new_target(&mut self, outbox: &mut Outbox) -> Result<(), LoadCheckpointError> {
        if let Some(target) = self.receiver.get_target()
            && target.get_manifest().index >= self.min_index
            && self.offered_index.replace(target.get_manifest().index) != self.offered_index
        {
            outbox.push(Output::Driver(DriverInput::CheckpointOffered(decode_metadata(target)?)));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use curlew_state::{BatchId, CallOrigin, Overlay, State, Version};
    use curlew_storage::{CheckpointConfig, CheckpointWriter, Disk, MemoryDisk, TransferServer, WriterStep};
    use curlew_types::parallel::run_serially;
    use curlew_types::{CallId, Payload, Term};

    use super::super::stored::{VersionSource, encode_metadata};
    use super::*;

    /// Returns a state with the outcomes of `call_count` calls, and a server of its checkpoint.
    fn create_source(call_count: u64) -> (Version, TransferServer) {
        let mut state = State::new();
        let mut overlay = Overlay::new(state.publish());
        for number in 0..call_count {
            let call = CallOrigin {
                subject: None,
                address_group: None,
                call_id: CallId::Generated(number.into()),
                order: None,
                first_sent_ms: 0,
                procedure: "run".into(),
                fingerprint: 0,
            };
            overlay.begin(0).commit_call(call, Ok(Payload::from_value(&"x".repeat(100)).unwrap()));
        }
        state.apply_batch(&overlay.take_batch(BatchId { term: Term(1), number: 1 }).unwrap().bytes).unwrap();
        let (version, store) = (state.publish(), CheckpointStore::new(MemoryDisk::new(0).to_shared()));
        let (source, metadata) =
            (VersionSource(version.clone()), encode_metadata(&AppliedState::default()).into());
        let config = CheckpointConfig { target_range_bytes: 1_000 };
        let mut writer =
            CheckpointWriter::new(&store, source, LogIndex(call_count), metadata, config).unwrap();
        while matches!(writer.step().unwrap(), WriterStep::Advanced { .. }) {}
        (version, TransferServer::new(&store, MAX_REQUEST_AGE))
    }

    fn receive_checkpoint(fetch: &mut Fetch, server: &mut TransferServer) {
        let now = Duration::ZERO;
        loop {
            match fetch.step_receiver(now, run_serially).unwrap() {
                ReceiverStep::Send(request) => {
                    fetch.receiver.handle_response(now, server.handle_request(now, &request).unwrap())
                }
                ReceiverStep::Advanced => {}
                ReceiverStep::Complete(_) => return,
                step => panic!("the transfer stopped at {step:?}"),
            }
        }
    }

    fn start_fetch(disk: &MemoryDisk, uncovered_log_bytes: u64) -> Fetch {
        let store = CheckpointStore::new(disk.to_shared());
        Fetch::new(Duration::ZERO, &store, LogIndex(0), vec!["n2".into()], uncovered_log_bytes)
    }

    #[test]
    fn only_a_node_with_little_data_loads_a_checkpoint_while_it_arrives() {
        let (expected, mut server) = create_source(100);
        for (uncovered_log_bytes, is_streamed) in [(0, true), (1 << 20, false)] {
            let disk = MemoryDisk::new(0);
            let mut fetch = start_fetch(&disk, uncovered_log_bytes);
            receive_checkpoint(&mut fetch, &mut server);
            let replacement = fetch.commit_checkpoint(run_serially).unwrap().unwrap();
            // Only ranges that are already in memory can be loaded after this.
            disk.list_files().unwrap().iter().for_each(|name| disk.remove_file(name).unwrap());
            let hash = replacement.load().ok().map(|(mut state, _)| state.publish().compute_hash());
            assert_eq!(hash, is_streamed.then(|| expected.compute_hash()));
        }
    }

    #[test]
    fn a_change_of_source_loads_exactly_the_last_checkpoint() {
        for call_count in [60, 100, 140] {
            let mut fetch = start_fetch(&MemoryDisk::new(0), 0);
            receive_checkpoint(&mut fetch, &mut create_source(100).1);
            fetch.change_source(Duration::ZERO);
            let (expected, mut server) = create_source(call_count);
            receive_checkpoint(&mut fetch, &mut server);
            let (mut state, _) = fetch.commit_checkpoint(run_serially).unwrap().unwrap().load().unwrap();
            assert_eq!(state.publish().compute_hash(), expected.compute_hash());
        }
    }
}
