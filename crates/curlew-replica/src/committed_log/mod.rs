//! Reads the committed log from disk, for lagging members, `/v1/log` and archives, and bounds what is retained of it.
//! See `journal/committed-log.md`.

mod archive_reads;
mod batches;
mod holds;
mod retention;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use curlew_consensus::Membership;
use curlew_protocol::admin::{ArchiveRequest, LogHead};
use curlew_state::Version;
use curlew_storage::{Disk, WalReader};
use curlew_types::{CallError, Epoch, LogIndex, NodeName, Seq, SystemCode};

use self::archive_reads::{ArchiveReads, BatchRead, answer_member};
pub(crate) use self::batches::{BatchReader, LogWindow, read_seq_range};
pub(crate) use self::retention::LogStanding;
use self::retention::Retention;
use crate::log_page::LogQuery;
use crate::{
    DriverInput, InspectorInput, Now, Outbox, Output, PeerMessage, ReplicaConfig, ReplyAddress, StateMachine,
};

/// The size of the entries that one read for a member returns.
const MEMBER_READ_BYTES: usize = 16 << 20;
/// The admins' reads that may wait. Each pins a version.
const MAX_WAITING_READS: usize = 256;

/// An admin's read of the log, which has passed its read barrier.
pub struct LogRead {
    pub(crate) address: ReplyAddress,
    pub(crate) request: LogRequest,
    pub(crate) version: Version,
    /// The last entry of `version`.
    pub(crate) applied_index: LogIndex,
    /// The cluster time at the end of the barrier.
    time_ms: u64,
    /// Whether the node's log has entries after `applied_index`. Their records may precede `time_ms`.
    has_later_entries: bool,
    /// See [`LogHead::ended_epochs`].
    ended_epochs: Vec<(Epoch, Seq)>,
}

impl LogRead {
    pub(crate) fn new(
        address: ReplyAddress,
        request: LogRequest,
        version: Version,
        applied_index: LogIndex,
        time_ms: u64,
    ) -> Self {
        let time_ms = time_ms.max(version.time_ms());
        Self {
            address,
            request,
            version,
            applied_index,
            time_ms,
            has_later_entries: false,
            ended_epochs: Vec::new(),
        }
    }

    /// Adds what only consensus knows: the configuration, and the last entry of the node's log.
    pub(crate) fn add_log_status(&mut self, membership: &Membership, last_index: LogIndex) {
        self.has_later_entries = last_index > self.applied_index;
        if membership.get_epoch() == self.version.epoch() {
            self.ended_epochs.extend(membership.list_ended_epochs().map(|(epoch, seq)| (epoch, Seq(seq))));
        }
    }
}

pub(crate) enum LogRequest {
    Lines(LogQuery),
    Archive(ArchiveRequest),
}

/// An input of the [`CommittedLog`].
pub enum CommittedLogInput {
    /// The data directory, which has the stored holds.
    LoadHolds(Arc<dyn Disk>),
    /// The router's periodic report.
    SetStanding(LogStanding),
    /// A member needs the batches from a record on for an archive, through at most this entry.
    BatchesRequested(NodeName, Seq, LogIndex),
    /// A member's batches from a record on.
    BatchesReceived(NodeName, Seq, Vec<Bytes>),
    /// The log writer has opened or created a log.
    Open(WalReader),
    /// A follower or the applier needs the entries from this one, which the driver has evicted.
    ReadEntries(LogIndex),
    /// An admin's read, the entries that it may see, and the cluster's members.
    Read(LogRead, LogWindow, Vec<NodeName>),
    /// The archive with this id lacks the entries from this one.
    Hold(u32, LogIndex),
    /// Compaction may have retired segments.
    Compacted,
    /// The log or a checkpoint waits for disk space.
    DiskFull,
}

/// The state machine that reads the log's segments, and removes the retired ones.
pub struct CommittedLog {
    name: NodeName,
    reader: Option<BatchReader>,
    archive_reads: ArchiveReads,
    retention: Retention,
    /// They run before `admin_reads`.
    member_reads: VecDeque<LogIndex>,
    admin_reads: VecDeque<(LogRead, LogWindow, Vec<NodeName>)>,
}

fn create_unavailable_error(reason: impl std::fmt::Display) -> CallError {
    CallError::system(SystemCode::Unavailable, format!("this node cannot read its log: {reason}"))
}

impl CommittedLog {
    /// Creates the machine, which has no log until [`CommittedLogInput::Open`].
    pub fn new(config: &ReplicaConfig) -> Self {
        Self {
            name: config.name.clone(),
            reader: None,
            archive_reads: ArchiveReads::default(),
            retention: Retention::new(config.log_retention_bytes, config.log_retention_time),
            member_reads: VecDeque::new(),
            admin_reads: VecDeque::new(),
        }
    }

    fn read_for_member(&mut self, first_index: LogIndex, outbox: &mut Outbox) {
        let result =
            self.reader.as_mut().map(|reader| reader.wal_mut().read_entries(first_index, MEMBER_READ_BYTES));
        // Compaction may have removed the segment. Consensus knows whether the entries are still needed.
        let entries =
            result.transpose().inspect_err(|error| tracing::info!(%error, "cannot read the log back"));
        outbox.push(Output::Driver(DriverInput::WalRead(
            first_index,
            entries.ok().flatten().unwrap_or_default(),
        )));
    }

    fn answer_read(
        &mut self,
        now: Duration,
        LogRead { address, request, version, time_ms, has_later_entries, ended_epochs, .. }: LogRead,
        window: &LogWindow,
        members: &[NodeName],
        outbox: &mut Outbox,
    ) -> Result<(), CallError> {
        let reader = self.reader.as_mut().ok_or_else(|| create_unavailable_error("it has none yet"))?;
        match request {
            LogRequest::Lines(query) => {
                let batches =
                    query.read_batches(reader, window, &version).map_err(create_unavailable_error)?;
                outbox.push(Output::Inspector(InspectorInput::FormatLog {
                    address,
                    query,
                    version,
                    batches,
                }));
            }
            LogRequest::Archive(ArchiveRequest::GetHead {}) => {
                let lineage = version.get_lineage();
                let head = LogHead {
                    cluster_id: lineage.cluster_id,
                    cursor: version.cursor(),
                    ended_branches: version.read_ended_branches(),
                    time_ms,
                    retired_epochs: Some(lineage.retired_epochs.clone()),
                    ended_epochs,
                    restored_at_ms: version.read_restore_time_ms(),
                };
                outbox.answer_admin(address, &head);
            }
            LogRequest::Archive(ArchiveRequest::HoldLog { id, from }) => {
                let index = if from > version.seq() {
                    LogIndex(window.last_index.0 + 1)
                } else {
                    // Without the record, this node asks the others to keep all that they have.
                    reader.find_index(window, from).map_err(create_unavailable_error)?.unwrap_or_default()
                };
                members.iter().for_each(|member| outbox.send(member, PeerMessage::HoldLog { id, index }));
                outbox.acknowledge_admin(address, Ok(()));
            }
            LogRequest::Archive(ArchiveRequest::ReadBatches { after, max_version }) => {
                // The next record may have the time of the last one.
                let time_ms = if has_later_entries { version.time_ms().saturating_sub(1) } else { time_ms };
                let read = BatchRead { address, after, max_version, version, time_ms };
                let others = members.iter().filter(|member| **member != self.name).cloned().collect();
                self.archive_reads.start_read(now, read, (reader, window), others, outbox);
            }
        }
        Ok(())
    }
}

impl StateMachine for CommittedLog {
    type Input = CommittedLogInput;

    fn handle_input(&mut self, now: Now, input: CommittedLogInput, outbox: &mut Outbox) {
        match input {
            CommittedLogInput::Open(wal) => {
                for (read, ..) in self.admin_reads.drain(..) {
                    outbox.refuse_admin(read.address, create_unavailable_error("it has been replaced"));
                }
                self.reader = Some(BatchReader::new(wal));
                self.retention.handle_new_log();
            }
            CommittedLogInput::ReadEntries(first_index) => {
                self.member_reads.retain(|waiting| *waiting != first_index);
                self.member_reads.push_back(first_index);
            }
            CommittedLogInput::Read(read, ..)
                if self.admin_reads.len() + self.archive_reads.count_waiting() >= MAX_WAITING_READS =>
            {
                let message = format!("{MAX_WAITING_READS} reads of the log are waiting on this node");
                outbox.refuse_admin(read.address, CallError::system(SystemCode::Overloaded, message));
            }
            CommittedLogInput::Read(read, window, members) => {
                self.admin_reads.push_back((read, window, members))
            }
            CommittedLogInput::Hold(id, index) => {
                if let Err(error) = self.retention.set_hold(now.monotonic, id, index) {
                    outbox.push(Output::Fatal(format!("cannot sync the data directory: {error}")));
                }
            }
            CommittedLogInput::LoadHolds(disk) => self.retention.holds.set_disk(disk),
            CommittedLogInput::SetStanding(standing) => self.retention.standing = standing,
            CommittedLogInput::BatchesRequested(member, from, last_index) => {
                if let Some(reader) = &mut self.reader {
                    answer_member(reader, &member, from, last_index, outbox);
                }
            }
            CommittedLogInput::BatchesReceived(member, from, batches) => {
                self.archive_reads.handle_batches(&member, from, &batches, outbox)
            }
            CommittedLogInput::Compacted => self.retention.handle_compaction(),
            CommittedLogInput::DiskFull => self.retention.handle_full_disk(),
        }
    }

    fn run_step(&mut self, now: Now, outbox: &mut Outbox) -> Option<Duration> {
        if let Some(first_index) = self.member_reads.pop_front() {
            self.read_for_member(first_index, outbox);
        } else if let Some((read, window, members)) = self.admin_reads.pop_front() {
            let address = read.address;
            let result = self.answer_read(now.monotonic, read, &window, &members, outbox);
            result.unwrap_or_else(|error| outbox.refuse_admin(address, error));
        }
        let check_at = self
            .reader
            .as_mut()
            .and_then(|reader| self.retention.enforce_limits(now.monotonic, reader, outbox));
        let check_at =
            check_at.into_iter().chain(self.archive_reads.expire_reads(now.monotonic, outbox)).min();
        let has_reads = !self.member_reads.is_empty() || !self.admin_reads.is_empty();
        if has_reads { Some(now.monotonic) } else { check_at }
    }
}
