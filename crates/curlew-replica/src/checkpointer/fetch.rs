//! Fetches a peer's checkpoint, and changes the source when one fails.

use std::time::Duration;

use curlew_consensus::AppliedState;
use curlew_storage::{CheckpointStore, ReceiverConfig, ReceiverStep, TransferReceiver, TransferResponse};
use curlew_types::{LogIndex, NodeName};

use super::stored::{LoadCheckpointError, decode_metadata};
use crate::{DriverInput, Outbox, Output, PeerMessage};

/// A source that has been silent for this long is replaced, if there is another.
const MAX_SOURCE_SILENCE: Duration = Duration::from_secs(5);
/// Consensus asks every second while it needs a checkpoint. After this much silence it does not.
const MAX_REQUEST_AGE: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(250);

pub(super) struct Fetch {
    pub receiver: TransferReceiver,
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
    pub fn new(now: Duration, store: &CheckpointStore, min_index: LogIndex, peers: Vec<NodeName>) -> Self {
        let source = peers.first().expect("consensus names at least one source").clone();
        tracing::info!(%source, min_index = min_index.0, "fetching a checkpoint");
        let receiver = TransferReceiver::new(store, min_index, ReceiverConfig::default(), now);
        let (offered_index, is_complete) = (None, false);
        Self {
            receiver,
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
        outbox: &mut Outbox,
    ) -> Result<Option<Duration>, LoadCheckpointError> {
        if self.is_complete || now < self.resume_at {
            return Ok((!self.is_complete).then_some(self.resume_at));
        }
        match self.receiver.step(now) {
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
