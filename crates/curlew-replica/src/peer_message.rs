//! The messages between nodes, their encoding, and the machine that receives each.

use bytes::Bytes;
use curlew_protocol::CodecError;
use curlew_protocol::link::Role;
use curlew_protocol::wire::{Layout, append_message, take_message};
use curlew_state::{EventHashes, SizeLimit};
use curlew_storage::{TransferRequest, TransferResponse};
use curlew_types::{ClusterVersion, Cursor, LogIndex, NodeName, Release, Seq};
use serde::{Deserialize, Serialize};

use crate::cluster_clock::ClockReport;
use crate::{
    CheckpointerInput, CommittedLogInput, DriverInput, ExecutorInput, HandoverMessage, IntegrationsInput,
    Output, RouterInput, WorkId,
};

/// A message between nodes. Any of them may be lost, delayed or repeated.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum PeerMessage {
    /// For the peer's consensus.
    Consensus(curlew_consensus::Message),
    /// Asks the leader for a verify marker.
    CommitMarker {
        /// The id for the marker to carry.
        marker_id: u128,
    },
    /// The sender's periodic report.
    MemberReport(MemberReport),
    /// Asks for the state's hash at a marker.
    GetHash {
        /// The end of the marker's record.
        cursor: Cursor,
    },
    /// Answers `GetHash`.
    Hash {
        /// The end of the marker's record.
        cursor: Cursor,
        /// The hash.
        hash: StateHash,
    },
    /// Asks for a part of the peer's checkpoint.
    TransferRequest(TransferRequest),
    /// Answers `TransferRequest`.
    TransferResponse(TransferResponse),
    /// The sender is writing a checkpoint, so the receiver should postpone its own.
    WritingCheckpoint,
    /// The sender is crashing, and was running this call or task.
    Blame(WorkId),
    /// An archive lacks the log from an entry on, so the receiver should retain that.
    HoldLog {
        /// Names the archive.
        id: u32,
        /// The entry.
        index: LogIndex,
    },
    /// Asks for the releases of the receiver and of its gateways.
    GetReleases {
        /// Echoed in the answer.
        survey_id: u64,
    },
    /// Answers `GetReleases`.
    Releases(ReleaseReport),
    /// Asks the leader to finalize an upgrade.
    RaiseClusterVersion(VersionRaise),
    /// Asks for batches that an archive needs and the sender lacks. It needs [`ClusterVersion::SECOND`].
    ReadBatches {
        /// The first record.
        from: Seq,
        /// The last entry that the sender has applied.
        last_index: LogIndex,
    },
    /// Answers `ReadBatches`, unless the sender cannot read its log.
    Batches {
        /// The first record.
        from: Seq,
        /// The batches from that record on, which need not be committed. There are none if the log lacks it.
        batches: Vec<Bytes>,
    },
    /// Concerns the attempts of actions that outlast a leadership. It needs [`ClusterVersion::SECOND`].
    Handover(HandoverMessage),
    /// Replaces `Releases` in the test version.
    #[cfg(feature = "test-next-version")]
    NextReleases(ReleaseReport),
}

/// A member's answer to a survey of `curlew upgrade`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReleaseReport {
    pub(crate) survey_id: u64,
    pub(crate) cluster_version: ClusterVersion,
    pub(crate) release: Release,
    pub(crate) gateways: Vec<(NodeName, Release)>,
}

impl From<ReleaseReport> for PeerMessage {
    fn from(report: ReleaseReport) -> Self {
        #[cfg(feature = "test-next-version")]
        if report.cluster_version.is_test_version() {
            return Self::NextReleases(report);
        }
        Self::Releases(report)
    }
}

/// A cluster version that every process supported in a survey.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VersionRaise {
    pub(crate) version: ClusterVersion,
    /// The cluster time at which the survey expires, so that a delayed message raises nothing.
    pub(crate) deadline_ms: u64,
}

/// What a node tells the others about itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemberReport {
    pub(crate) cluster_id: Option<u64>,
    pub(crate) wall_ms: u64,
    pub(crate) role: Role,
    pub(crate) applied_seq: Seq,
    pub(crate) is_ready: bool,
    pub(crate) client_url: Option<String>,
    pub(crate) size_limit: SizeLimit,
    /// The memory that a bundle's top level may use on it.
    pub(crate) max_top_level_bytes: u64,
    pub(crate) environment_hash: Option<u32>,
    pub(crate) release: Release,
    pub(crate) zone: Option<std::sync::Arc<str>>,
    /// Whether it knows that the compiler of `release` is wrong for some call.
    #[serde(default)]
    pub(crate) has_compiler_mismatch: bool,
    #[serde(default)]
    pub(crate) clock: ClockReport,
}

/// A node's hash of its state at a marker.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StateHash {
    Computing,
    Computed(u128, EventHashes),
}

impl PeerMessage {
    /// Returns the message's bytes.
    pub fn encode(&self) -> Vec<u8> {
        let (mut bytes, entry_data) = self.clone().encode_parts();
        entry_data.iter().for_each(|data| bytes.extend_from_slice(data));
        bytes
    }

    /// Returns the message's bytes as a head and the data of its log entries, which is shared and not copied.
    pub fn encode_parts(mut self) -> (Vec<u8>, Vec<Bytes>) {
        let entry_data = Vec::from_iter(self.list_entry_data_mut().map(std::mem::take));
        let mut head = Vec::with_capacity(256);
        let layout = if self.is_replication() { Layout::Positional } else { Layout::Tagged };
        append_message(layout, &self, &mut head);
        for data in &entry_data {
            head = postcard::to_extend(&data.len(), head).expect("a length is serializable");
        }
        (head, entry_data)
    }

    fn list_entry_data_mut(&mut self) -> impl Iterator<Item = &mut Bytes> {
        let message = if let Self::Consensus(message) = self { Some(message) } else { None };
        message.into_iter().flat_map(curlew_consensus::Message::list_entry_data_mut)
    }

    /// Decodes the result of [`Self::encode`].
    pub fn decode(mut rest: &[u8]) -> Result<Self, CodecError> {
        let mut message: Self = take_message(&mut rest)?;
        let mut lengths = vec![0; message.list_entry_data_mut().count()];
        for length in &mut lengths {
            (*length, rest) = postcard::take_from_bytes(rest).map_err(CodecError::from_cause)?;
        }
        for (data, length) in message.list_entry_data_mut().zip(lengths) {
            *data = Bytes::copy_from_slice(
                rest.split_off(..length)
                    .ok_or_else(|| CodecError::from_cause("the input ends inside a log entry"))?,
            );
        }
        Ok(message)
    }

    /// Returns whether the message must stay in order with log entries, and so may wait behind them.
    pub fn is_replication(&self) -> bool {
        matches!(self, Self::Consensus(message) if message.is_replication())
    }

    /// Returns whether the message belongs on a connection of its own, where it cannot delay Raft.
    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::TransferRequest(_) | Self::TransferResponse(_) | Self::Batches { .. })
            || matches!(self, Self::Handover(HandoverMessage::Finish(_)))
    }

    /// Turns a message that the member `from` sent into the input of the machine that handles it.
    pub fn route(self, from: NodeName) -> Output {
        match self {
            Self::Consensus(message) => Output::Driver(DriverInput::Peer(from, message)),
            Self::CommitMarker { marker_id } => Output::Executor(ExecutorInput::CommitMarker(marker_id)),
            Self::GetReleases { survey_id } => {
                Output::Router(RouterInput::ReleasesRequested(from, survey_id))
            }
            Self::Releases(report) => Output::Router(RouterInput::ReleasesReported(from, report)),
            #[cfg(feature = "test-next-version")]
            Self::NextReleases(report) => Self::Releases(report).route(from),
            Self::RaiseClusterVersion(raise) => Output::Executor(ExecutorInput::RaiseClusterVersion(raise)),
            Self::Blame(id) => Output::Executor(ExecutorInput::Blame(id)),
            Self::MemberReport(report) => Output::Router(RouterInput::MemberReported(from, report)),
            Self::GetHash { cursor } => Output::Router(RouterInput::HashRequested(from, cursor)),
            Self::Hash { cursor, hash } => Output::Router(RouterInput::HashReported(from, cursor, hash)),
            Self::HoldLog { id, index } => Output::CommittedLog(CommittedLogInput::Hold(id, index)),
            Self::ReadBatches { from: seq, last_index } => {
                Output::CommittedLog(CommittedLogInput::BatchesRequested(from, seq, last_index))
            }
            Self::Batches { from: seq, batches } => {
                Output::CommittedLog(CommittedLogInput::BatchesReceived(from, seq, batches))
            }
            Self::Handover(message) => Output::Integrations(IntegrationsInput::Handover(from, message)),
            Self::WritingCheckpoint => Output::Driver(DriverInput::PeerWritingCheckpoint(from)),
            Self::TransferRequest(request) => Output::Checkpointer(CheckpointerInput::Request(from, request)),
            Self::TransferResponse(response) => {
                Output::Checkpointer(CheckpointerInput::Response(from, response))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn an_unknown_field_of_a_control_message_is_ignored() {
        #[derive(Serialize)]
        enum NewerMessage {
            CommitMarker { priority: u8, marker_id: u128 },
        }
        let mut bytes = Vec::new();
        append_message(Layout::Tagged, &NewerMessage::CommitMarker { priority: 1, marker_id: 7 }, &mut bytes);
        assert!(matches!(PeerMessage::decode(&bytes), Ok(PeerMessage::CommitMarker { marker_id: 7 })));
    }

    proptest! {
        #![proptest_config(ProptestConfig {
            cases: 4096,
            rng_seed: proptest::test_runner::RngSeed::Fixed(1),
            ..ProptestConfig::default()
        })]

        #[test]
        fn whatever_decodes_survives_a_round_trip(variant in 0u8..9, body in prop::collection::vec(0u8..6, 0..96)) {
            let header = [Layout::Positional as u8, body.len() as u8 + 1, 0, 0, 0, variant];
            if let Ok(message) = PeerMessage::decode(&[&header, &body[..]].concat()) {
                let bytes = message.encode();
                prop_assert_eq!(PeerMessage::decode(&bytes).unwrap().encode(), bytes);
            }
        }
    }
}
