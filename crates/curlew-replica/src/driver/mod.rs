//! Connects consensus to the other machines. It runs no application code and touches no disk, so
//! nothing slow can delay a heartbeat.

mod checkpoint_policy;
mod checkpoints;
mod stall;

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use bytes::Bytes;
use curlew_consensus::{
    AdminError, AdminReport, AppliedState, Consensus, EntryPayload, MemberRole, Message,
    Output as ConsensusOutput, Status, Writable, WriteId,
};
use curlew_protocol::link::{MemberStatus, Role};
use curlew_state::{Batch, BatchId, Version};
use curlew_storage::LogEntry;
use curlew_types::{
    Branch, CallError, ClusterVersion, EndedBranches, LogIndex, NodeName, Seq, SystemCode, Term,
};

use self::checkpoints::CheckpointScheduler;
pub(crate) use self::checkpoints::CheckpointSummary;
use self::stall::StallDetector;
use crate::checkpointer::{KeepRequest, VerifiedBackup};
use crate::committed_log::{LogRead, LogRequest, LogWindow};
use crate::executor::Permit;
use crate::router::ConsensusView;
use crate::{
    ApplierInput, CheckpointerInput, CommittedLogInput, ExecutorInput, LogWriterInput, Measurement, Now,
    Outbox, Output, PeerMessage, ReplicaConfig, ReplyAddress, RouterInput, Stage, StateMachine,
};

/// How often the router hears of the leader's commit index. Other changes reach it at once.
const VIEW_INTERVAL: Duration = Duration::from_millis(25);
/// What an entry costs in the log besides its data.
const ENTRY_OVERHEAD_BYTES: u64 = 64;

/// An input of the [`Driver`].
pub enum DriverInput {
    /// A peer's message.
    Peer(NodeName, Message),
    /// The connection to a peer has closed.
    PeerDisconnected(NodeName),
    /// This peer has answered a dial to this address.
    PeerAddressVerified(NodeName, String),
    /// A peer has sent a message of another release.
    PeerIncompatible(NodeName),
    /// A connection to a peer loses packets, which counts as this delay.
    PeerLossDelay(NodeName, Duration),
    /// The executor's next batch.
    Propose {
        /// The permit under which it was executed.
        generation: u32,
        /// The encoded batch.
        batch: Bytes,
    },
    /// The executor has lost its overlay, and needs a new permit.
    OverlayLost,
    /// The executor has no waiting work and no pending record. It repeats this periodically.
    ExecutorIdle,
    /// The log is durable through a write.
    WriteCompleted {
        /// The write.
        id: WriteId,
        /// The log's count of completed syncs.
        sync_count: u64,
    },
    /// Answers [`CommittedLogInput::ReadEntries`] of this index. There are no entries if the read failed.
    WalRead(LogIndex, Vec<LogEntry>),
    /// A write waits for disk space.
    DiskFull,
    /// The applier has applied this entry, and its state has this cluster version and last record.
    Applied(LogIndex, ClusterVersion, Seq),
    /// The applier's state has left these branches, and is in that one.
    BranchChanged(EndedBranches, Option<Branch>),
    /// The batch of this entry was executed on another state than the applier's.
    BatchSkipped(LogIndex),
    /// The router asks for a read barrier with this id.
    RequestBarrier(u64),
    /// An admin reads the log.
    ReadLog(LogRead),
    /// The records through this entry are past the log's retention time.
    LogExpired(LogIndex),
    /// An admin asks for a change to the cluster, which must start by this time.
    Admin(ReplyAddress, AdminOperation, Duration),
    /// This node streams to a gateway with traffic.
    ClientsServed,
    /// The process is about to exit.
    BeginShutdown,
    /// Answers [`ApplierInput::PinVersion`].
    VersionPinned(Version, AppliedState),
    /// A checkpoint is durable, or has failed.
    CheckpointWritten(Option<CheckpointSummary>),
    /// The latest checkpoint has turned out to be damaged.
    CheckpointDamaged,
    /// A transfer of this checkpoint has started.
    CheckpointOffered(AppliedState),
    /// All files of this checkpoint have arrived.
    CheckpointReceived(AppliedState),
    /// Answers [`CheckpointerInput::KeepFiles`] with their prefix, or `None` if the disk is full.
    FilesKept(Option<String>),
    /// The received checkpoint could not be committed.
    InstallFailed,
    /// An install or a discard has ended, with the state at this entry.
    StateReplaced(AppliedState, Seq),
    /// A backup needs a new checkpoint.
    CheckpointRequested,
    /// A peer is writing a checkpoint.
    PeerWritingCheckpoint(NodeName),
    /// An admin has sent a backup to found the cluster on.
    BackupVerified(ReplyAddress, VerifiedBackup),
}

/// An admin's request that consensus carries out.
pub enum AdminOperation {
    /// Creates the cluster.
    Initialize,
    /// Adds the member with this name and peer address.
    AddMember(NodeName, String),
    /// Adds the replica with this name and peer address.
    AddReplica(NodeName, String),
    /// Promotes or demotes the member with this name.
    SetRole(NodeName, MemberRole),
    /// Moves the leadership to the voter with this name.
    TransferLeader(NodeName),
    /// Removes the member with this name.
    RemoveMember(NodeName),
    /// Lets the sealed member with this name rejoin.
    ReadmitMember(NodeName),
    /// Starts a new epoch.
    Recover {
        /// The members that take no part.
        lost: Vec<NodeName>,
        /// The member whose epoch continues.
        from: Option<NodeName>,
        /// Whether to give up the records that only damaged files hold.
        skip_damaged: bool,
        /// Whether copied files count as complete.
        latest_copies: bool,
    },
}

/// The state machine that owns consensus.
pub struct Driver {
    consensus: Consensus,
    checkpoints: CheckpointScheduler,
    /// `--peers`, which overrides the membership's addresses for gateways as it does for peer connections.
    configured_addresses: BTreeMap<NodeName, String>,
    /// Where each peer last answered. It overrides a stored address, which may be wrong or stale.
    verified_addresses: BTreeMap<NodeName, String>,
    execution: Option<Execution>,
    stall_detector: StallDetector,
    permit_count: u32,
    admin_requests: HashMap<u64, ReplyAddress>,
    admin_request_count: u64,
    /// The status that the router last heard of, and when.
    reported: Option<(Status, Duration)>,
    is_shutting_down: bool,
    /// The last term whose leader this node has known.
    last_led_term: Term,
}

/// The executor's current permit, and what it has proposed under it.
struct Execution {
    writable: Writable,
    generation: u32,
    last_index: LogIndex,
    last_batch_id: Option<BatchId>,
    /// The one round that is being timed: its last entry, and when it was proposed.
    timed_round: Option<(LogIndex, Duration)>,
}

impl Driver {
    pub(crate) fn new(
        consensus: Consensus,
        latest: CheckpointSummary,
        config: &ReplicaConfig,
        seed: u64,
    ) -> Self {
        Self {
            consensus,
            checkpoints: CheckpointScheduler::new(latest, config, seed),
            configured_addresses: config.peers.clone(),
            verified_addresses: BTreeMap::new(),
            execution: None,
            stall_detector: StallDetector::default(),
            permit_count: 0,
            admin_requests: HashMap::new(),
            admin_request_count: 0,
            reported: None,
            is_shutting_down: false,
            last_led_term: Term(0),
        }
    }

    /// Returns consensus's view of the cluster.
    pub fn get_status(&self) -> Status {
        self.consensus.get_status()
    }

    fn propose(&mut self, now: Duration, generation: u32, batch: Bytes) {
        // A batch of an ended permit was executed on records that may never commit.
        let Some(execution) = self.execution.as_mut().filter(|current| current.generation == generation)
        else {
            return;
        };
        let (id, predecessor) = Batch::decode_ids(&batch).expect("the executor's batch can be decoded");
        let expected = execution.last_batch_id.replace(id).unwrap_or(predecessor);
        assert_eq!(predecessor, expected, "batch {id:?} does not follow the last proposed batch");
        // A refusal ends consensus's generation, and `update_permit` then ends the permit.
        if let Ok(index) =
            self.consensus.propose(now, id.term, execution.writable.generation, Batch::compress(batch))
        {
            execution.last_index = index;
            execution.timed_round.get_or_insert((index, now));
        }
    }

    /// Issues a permit that starts once the log is applied through `start_index`, or ends the permit.
    fn replace_permit(&mut self, next: Option<(Writable, LogIndex)>, outbox: &mut Outbox) {
        self.permit_count += 1;
        let generation = self.permit_count;
        self.execution = next.map(|(writable, last_index)| Execution {
            writable,
            generation,
            last_index,
            last_batch_id: None,
            timed_round: None,
        });
        let permit =
            next.map(|(writable, start_index)| Permit { term: writable.term, generation, start_index });
        outbox.push(Output::Executor(ExecutorInput::SetPermit(permit)));
        outbox.push(Output::Applier(ApplierInput::SetExecutorSubscription(permit.is_some())));
    }

    fn update_permit(&mut self, writable: Option<Writable>, outbox: &mut Outbox) {
        if writable != self.execution.as_ref().map(|execution| execution.writable) {
            self.replace_permit(writable.map(|writable| (writable, writable.last_index)), outbox);
        }
    }

    fn start_admin_operation(&mut self, now: Duration, address: ReplyAddress, operation: AdminOperation) {
        self.admin_request_count += 1;
        let id = self.admin_request_count;
        self.admin_requests.insert(id, address);
        match operation {
            AdminOperation::Initialize => self.consensus.initialize(now, id),
            AdminOperation::AddMember(name, peer_address) => {
                self.consensus.add_member(now, id, name, peer_address)
            }
            AdminOperation::AddReplica(name, address) => self.consensus.add_replica(now, id, name, address),
            AdminOperation::SetRole(name, role) => self.consensus.set_member_role(now, id, name, role),
            AdminOperation::TransferLeader(name) => self.consensus.transfer_leadership(now, id, name),
            AdminOperation::RemoveMember(name) => self.consensus.remove_member(now, id, name),
            AdminOperation::ReadmitMember(name) => self.consensus.readmit_member(now, id, name),
            AdminOperation::Recover { lost, from, skip_damaged, latest_copies } => {
                self.consensus.recover(now, id, lost, from, skip_damaged, latest_copies)
            }
        }
    }

    /// Passes `read` to the committed log, with the entries that are not yet on this node's disk.
    fn forward_log_read(&self, mut read: LogRead, outbox: &mut Outbox) {
        let status = self.consensus.get_status();
        read.add_log_status(&status.membership, self.consensus.get_last_index());
        let window = LogWindow {
            first_index: match read.request {
                LogRequest::Lines(_) => self.checkpoints.find_first_retained_index(&self.consensus),
                LogRequest::Archive(_) => LogIndex(0),
            },
            last_index: read.applied_index,
            unsynced: self.consensus.read_committed(LogIndex(status.durable_index.0 + 1)).collect(),
        };
        let members = status.membership.get_members().map(|member| member.name.clone()).collect();
        outbox.push(Output::CommittedLog(CommittedLogInput::Read(read, window, members)));
    }

    fn route_output(&mut self, output: ConsensusOutput, outbox: &mut Outbox) {
        let output = match output {
            ConsensusOutput::Send { to, message } => Output::Peer(to, PeerMessage::Consensus(message)),
            ConsensusOutput::Write { id, batch } => Output::LogWriter(LogWriterInput::Write(id, batch)),
            ConsensusOutput::CompactWal { through } => Output::LogWriter(LogWriterInput::Compact(through)),
            ConsensusOutput::ReadWal { first_index } => {
                Output::CommittedLog(CommittedLogInput::ReadEntries(first_index))
            }
            ConsensusOutput::CreateWal => Output::LogWriter(LogWriterInput::Create),
            ConsensusOutput::AdoptWalFiles => Output::LogWriter(LogWriterInput::AdoptFiles),
            ConsensusOutput::SetForkMark(is_set) => Output::LogWriter(LogWriterInput::SetForkMark(is_set)),
            ConsensusOutput::Committed(entries) => {
                for entry in &entries {
                    let data_bytes = if let EntryPayload::Data(data) = &entry.payload {
                        Batch::get_decompressed_size(data)
                    } else {
                        0
                    };
                    self.checkpoints.add_log_bytes(data_bytes as u64 + ENTRY_OVERHEAD_BYTES);
                }
                Output::Applier(ApplierInput::Entries(entries))
            }
            ConsensusOutput::ReadBarrier { id, index } => {
                Output::Router(RouterInput::BarrierReached(id, index))
            }
            ConsensusOutput::Peers(peers) => Output::SetPeers(peers),
            ConsensusOutput::FetchCheckpoint { min_index, is_current_superseded, peers } => {
                return self.checkpoints.fetch(min_index, is_current_superseded, peers, outbox);
            }
            ConsensusOutput::KeepFiles { label, applied_index } => {
                Output::Checkpointer(CheckpointerInput::KeepFiles(KeepRequest { label, applied_index }))
            }
            ConsensusOutput::RemoveKeptFiles { label_prefix } => {
                Output::Checkpointer(CheckpointerInput::RemoveKeptFiles(label_prefix))
            }
            ConsensusOutput::DiscardAppliedState => return self.checkpoints.discard(outbox),
            ConsensusOutput::AdminResult { id, result } => {
                let address = self.admin_requests.remove(&id).expect("an admin operation has one result");
                return match result.map_err(|error| convert_admin_error(&error)) {
                    Ok(Some(AdminReport::Readmit(report))) => outbox.answer_admin(address, &report),
                    Ok(Some(AdminReport::Recover(report))) => outbox.answer_admin(address, &report),
                    result => outbox.acknowledge_admin(address, result.map(drop)),
                };
            }
        };
        outbox.push(output);
    }

    fn report_status(&mut self, now: Duration, status: Status, outbox: &mut Outbox) {
        if let Some((previous, reported_at)) = &self.reported {
            let has_changed = (previous.role, previous.term, &previous.leader)
                != (status.role, status.term, &status.leader);
            if status.leader.is_some() && status.term > self.last_led_term {
                self.last_led_term = status.term;
                outbox.record(Measurement::LeaderElected);
            }
            if has_changed {
                tracing::info!(role = ?status.role, term = status.term.0, leader = status.leader.as_deref(), "the role or leader changed");
            } else if previous.has_majority == status.has_majority && now < *reported_at + VIEW_INTERVAL {
                return;
            }
        }
        let members = status.membership.get_members().map(|member| MemberStatus {
            name: member.name.clone(),
            peer_address: self
                .configured_addresses
                .get(member.name)
                .or(self.verified_addresses.get(member.name))
                .map_or(member.address, String::as_str)
                .to_owned(),
            voter: member.is_voter,
            replica: member.role == MemberRole::Replica,
            round_trip_us: self
                .consensus
                .compute_peer_delay(member.name)
                .map(|delay| delay.as_micros() as u64),
            lost: member.is_lost,
            ..MemberStatus::default()
        });
        outbox.push(Output::Router(RouterInput::Consensus(Box::new(ConsensusView {
            observed_at: now,
            cluster_id: status.cluster_id,
            epoch: status.membership.get_epoch(),
            role: status.role,
            leader: status.leader.clone(),
            term: status.term,
            members: members.collect(),
            leader_commit_index: status.leader_commit_index,
            writable_after: status.writable.map(|writable| writable.last_index),
            has_majority: status.has_majority,
            is_settled: status.is_settled,
            is_removed: status.is_removed,
            not_ready_reason: status.not_ready_reason.clone(),
            loss_delay: self.consensus.compute_loss_delay(),
            majority_round_trips: self.consensus.get_majority_round_trips(),
        }))));
        self.reported = Some((status, now));
    }

    /// Returns whether exiting now stalls nobody: another node leads, or none could.
    fn has_handed_over(status: &Status) -> bool {
        let voter_count = status.membership.get_members().filter(|member| member.is_voter).count();
        voter_count <= 1 || !status.has_majority || (status.role != Role::Leader && status.leader.is_some())
    }
}

fn convert_admin_error(error: &AdminError) -> CallError {
    let code = match error {
        AdminError::Overloaded => SystemCode::Overloaded,
        AdminError::NotAnswering(_) | AdminError::NoLeader(_) => SystemCode::Unavailable,
        AdminError::TimedOut(_) | AdminError::RecoveryInterrupted(_) => SystemCode::OutcomeUnknown,
        _ => SystemCode::FailedPrecondition,
    };
    CallError::system(code, error.to_string())
}

impl StateMachine for Driver {
    type Input = DriverInput;

    fn handle_input(&mut self, now: Now, input: DriverInput, outbox: &mut Outbox) {
        let (now, consensus) = (now.monotonic, &mut self.consensus);
        match input {
            DriverInput::Peer(from, message) => consensus.handle_message(now, &from, message),
            DriverInput::PeerDisconnected(peer) => consensus.handle_peer_disconnected(now, &peer),
            DriverInput::PeerAddressVerified(peer, address) => {
                self.verified_addresses.insert(peer, address);
            }
            DriverInput::PeerLossDelay(peer, delay) => consensus.record_loss_delay(&peer, delay),
            DriverInput::PeerIncompatible(peer) => consensus.handle_incompatible_peer(now, peer),
            DriverInput::Propose { generation, batch } => self.propose(now, generation, batch),
            DriverInput::OverlayLost => {
                let next =
                    self.execution.as_ref().map(|execution| (execution.writable, execution.last_index));
                self.replace_permit(next, outbox);
            }
            DriverInput::WriteCompleted { id, sync_count } => {
                consensus.handle_write_completed(now, id, sync_count)
            }
            DriverInput::WalRead(first_index, entries) => consensus.handle_wal_read(first_index, entries),
            DriverInput::DiskFull => consensus.handle_disk_full(now),
            DriverInput::Applied(..) | DriverInput::BatchSkipped(_)
                if self.checkpoints.is_replacing_state() => {}
            DriverInput::BatchSkipped(index) => consensus.handle_skipped_batch(index),
            DriverInput::Applied(index, cluster_version, seq) => {
                self.stall_detector.record_progress(now);
                consensus.set_cluster_version(cluster_version);
                consensus.handle_applied(index);
                consensus.record_applied_seq(seq.0);
            }
            DriverInput::BranchChanged(ended, current) => consensus.record_branches(ended, current),
            DriverInput::ExecutorIdle => self.stall_detector.record_progress(now),
            // The router asks again if too many barriers are pending.
            DriverInput::RequestBarrier(id) => drop(consensus.request_read_barrier(now, id)),
            DriverInput::ReadLog(read) => self.forward_log_read(read, outbox),
            DriverInput::LogExpired(index) => self.checkpoints.handle_log_expired(index),
            DriverInput::Admin(address, _, deadline) if now > deadline => {
                outbox.refuse_admin(address, crate::router::create_late_command_error())
            }
            DriverInput::Admin(address, operation, _) => self.start_admin_operation(now, address, operation),
            DriverInput::ClientsServed => consensus.record_clients(),
            DriverInput::BeginShutdown => {
                self.is_shutting_down = true;
                consensus.begin_shutdown(now);
            }
            DriverInput::VersionPinned(version, applied) => self.checkpoints.handle_pinned(version, applied),
            DriverInput::CheckpointWritten(summary) => self.checkpoints.handle_written(now, summary, outbox),
            DriverInput::CheckpointDamaged => self.checkpoints.request_rewrite(),
            DriverInput::CheckpointOffered(applied) => {
                self.checkpoints.handle_offered(consensus, &applied, outbox)
            }
            DriverInput::CheckpointReceived(applied) => {
                self.checkpoints.handle_received(consensus, applied, outbox)
            }
            DriverInput::CheckpointRequested => self.checkpoints.request_checkpoint(),
            DriverInput::PeerWritingCheckpoint(peer) => self.checkpoints.handle_peer_writing(now, peer),
            DriverInput::BackupVerified(address, backup) => {
                self.checkpoints.begin_restore(now, consensus, (address, backup), outbox)
            }
            DriverInput::FilesKept(prefix) => consensus.handle_files_kept(now, prefix),
            DriverInput::InstallFailed => self.checkpoints.handle_install_failed(consensus, outbox),
            DriverInput::StateReplaced(applied, seq) => {
                self.checkpoints.handle_state_replaced(now, consensus, &applied, outbox);
                consensus.record_applied_seq(seq.0);
            }
        }
    }

    fn run_step(&mut self, now: Now, outbox: &mut Outbox) -> Option<Duration> {
        let now = now.monotonic;
        if now >= self.consensus.poll_timeout() {
            self.consensus.handle_timeout(now);
        }
        while let Some(output) = self.consensus.poll_output() {
            self.route_output(output, outbox);
        }
        let status = self.consensus.get_status();
        self.update_permit(status.writable, outbox);
        let is_progress_expected = status.role == Role::Leader && !self.consensus.is_awaiting_appends();
        if self.stall_detector.check_stall(now, is_progress_expected) {
            self.consensus.report_stall();
        }
        if let Some(execution) = &mut self.execution
            && let Some((_, started_at)) =
                execution.timed_round.take_if(|(index, _)| *index <= status.commit_index)
        {
            outbox.record(Measurement::StageFinished(Stage::Replicate, started_at));
        }
        self.checkpoints.advance(now, &mut self.consensus, &status, outbox);
        if self.is_shutting_down && Self::has_handed_over(&status) {
            self.is_shutting_down = false;
            outbox.push(Output::ReadyToExit);
        }
        self.report_status(now, status, outbox);
        Some(self.consensus.poll_timeout())
    }
}
