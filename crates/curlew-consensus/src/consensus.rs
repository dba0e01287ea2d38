//! The state of one node, and the loop that turns its inputs into outputs.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use curlew_types::{LogIndex, NodeName};
use raft::Raft;
use rand_chacha::ChaCha8Rng;

use crate::admin::Operation;
use crate::api::{Config, Output};
use crate::checkpoint::CatchUp;
use crate::election::Election;
use crate::entry_reader::EntryReader;
use crate::epochs::{KeptFiles, Readmission};
use crate::founding::Founding;
use crate::leader::Leadership;
use crate::log::Log;
use crate::membership::{CommittedEntry, Membership};
use crate::message::{Body, BootId, Condition, Message, Sender};
use crate::peers::Peers;
use crate::reads::Reads;
use crate::rejoin::{Identity, Rejoin};
use crate::seal::SealState;
use crate::stalls::Stalls;
use crate::writes::Writes;

/// The bytes of committed entries that may wait in the caller's queue to the applier.
pub(crate) const MAX_UNAPPLIED_BYTES: u64 = 32 << 20;
/// A node whose log lacks more committed entries than this is catching up.
const MAX_MISSING_ENTRY_COUNT: u64 = 256;
/// After a pause of this length, peers may have closed their links to this node.
const MIN_LONG_PAUSE: Duration = Duration::from_secs(1);

/// One node's part in consensus.
pub struct Consensus {
    pub(crate) config: Config,
    pub(crate) rng: ChaCha8Rng,
    pub(crate) boot_id: BootId,
    /// The latest time that the caller passed in.
    pub(crate) now: Duration,
    /// `now` without the time for which this process was paused. Timers that suspect a peer run on
    /// it, so that a node does not blame others for its own silence.
    pub(crate) run_time: Duration,
    /// The `run_time` of the last long pause, or zero. The links to peers may have had to connect since.
    pub(crate) resumed_at: Duration,
    next_tick_at: Duration,

    pub(crate) raft: Raft<Log>,
    pub(crate) condition: Condition,
    pub(crate) identity: Option<Identity>,
    /// The configuration at the commit index, which is the one that `raft` uses.
    pub(crate) membership: Arc<Membership>,
    /// The newest committed configuration that any node has reported. Never older than `membership`.
    pub(crate) newest_membership: Arc<Membership>,
    /// When this boot learned of `newest_membership`, which had committed by then.
    pub(crate) membership_learned_at: Duration,
    pub(crate) leadership: Option<Leadership>,
    pub(crate) writable_generation: u64,
    pub(crate) leader_commit_index: u64,
    /// A time at or after which a majority followed a leader.
    pub(crate) majority_proof_at: Option<Duration>,
    pub(crate) is_shutting_down: bool,

    pub(crate) seal: SealState,
    pub(crate) kept_files: KeptFiles,
    pub(crate) readmission: Option<Readmission>,
    pub(crate) applier: ApplierProgress,
    pub(crate) catch_up: CatchUp,
    pub(crate) election: Election,
    pub(crate) founding: Founding,
    pub(crate) operations: BTreeMap<u64, Operation>,
    pub(crate) peers: Peers,
    pub(crate) reads: Reads,
    pub(crate) rejoin: Rejoin,
    pub(crate) stalls: Stalls,
    pub(crate) writes: Writes,

    pub(crate) outputs: VecDeque<Output>,
    pub(crate) needs_flush: bool,
    /// Something changed that the slow protocols should react to before the next tick.
    pub(crate) needs_maintenance: bool,
}

/// How far the caller's applier has got.
#[derive(Default)]
pub(crate) struct ApplierProgress {
    pub emitted_index: u64,
    pub applied_index: u64,
    /// Supplies the entries after `emitted_index`.
    pub reader: EntryReader,
    /// The `run_time` since which the applier has had work and made no progress.
    pub waiting_since: Duration,
    /// `Output::DiscardAppliedState` is not yet confirmed.
    pub is_discarding: bool,
    /// A checkpoint that could not be loaded is still on disk, and must be discarded before a new log is created.
    pub has_damaged_checkpoint: bool,
}

impl ApplierProgress {
    pub fn starting_at(index: u64) -> Self {
        Self { emitted_index: index, applied_index: index, ..Self::default() }
    }
}

impl Consensus {
    /// Processes a message from the peer `from`, whose name the transport has authenticated.
    pub fn handle_message(&mut self, now: Duration, from: &NodeName, message: Message) {
        self.advance_time(now);
        // A node shows its id to nobody until the id is durable.
        if *from == self.config.name || !self.is_identity_durable() {
            return;
        }
        let Message { sender, body } = message;
        match body {
            Body::Probe(probe) => self.handle_probe(from, sender, probe),
            Body::Report(report) => self.handle_report(from, sender, *report),
            _ if !self.is_from_running_boot(from, sender) => {}
            Body::Group { to_id, to_boot_id, term, message } => {
                let is_rolled_back = self.record_sync_count(from, sender);
                let is_addressee = (to_id, to_boot_id) == (self.raft.id, self.boot_id);
                if is_addressee && !is_rolled_back && self.condition.has_valid_id() && !self.seal.is_sealed()
                {
                    self.handle_group_message(from, sender, term, message);
                }
            }
            Body::Join { id, history, join_index } => self.handle_join(from, id, history, join_index),
            Body::Command { to_boot_id, observed_at, command } if to_boot_id == self.boot_id => {
                self.handle_command(from, sender, observed_at, command);
            }
            Body::ChangeRequest { request_id, version, change } => {
                if let Some(result) = self.change_members(request_id, version, &change) {
                    let result = result.map(|()| None);
                    self.send(from, Body::AdminResponse { to_boot_id: sender.boot_id, request_id, result });
                }
            }
            Body::AdminResponse { to_boot_id, request_id, result } if to_boot_id == self.boot_id => {
                self.finish_operation(request_id, result);
            }
            Body::Command { .. } | Body::AdminResponse { .. } => {}
        }
    }

    /// Runs the timers that are due. Pass in all waiting messages first.
    pub fn handle_timeout(&mut self, now: Duration) {
        self.advance_time(now);
        if self.run_time >= self.next_tick_at {
            self.next_tick_at = self.run_time + self.config.timeouts.heartbeat;
            self.needs_maintenance = true;
            self.writes.set_deferral(None);
            self.tick_leader();
        }
        self.tick_election();
    }

    /// Returns the time at which to call [`Self::handle_timeout`]. It is at most one heartbeat away.
    pub fn poll_timeout(&self) -> Duration {
        let deadline = self.get_campaign_deadline().map_or(self.next_tick_at, |at| at.min(self.next_tick_at));
        self.now + deadline.saturating_sub(self.run_time)
    }

    /// Returns the next thing to do. Drain it after each batch of inputs: whatever the batch caused
    /// is combined into one write and one append for each peer.
    pub fn poll_output(&mut self) -> Option<Output> {
        if std::mem::take(&mut self.needs_flush) {
            self.flush();
        }
        self.outputs.pop_front()
    }

    /// Notes that the applier has applied every entry up to `index`.
    pub fn handle_applied(&mut self, index: LogIndex) {
        let applier = &mut self.applier;
        if !applier.is_discarding && index.0 > applier.applied_index {
            assert!(index.0 <= applier.emitted_index, "index {index} was applied before it was committed");
            applier.applied_index = index.0;
            applier.waiting_since = self.run_time;
            self.needs_flush |= applier.emitted_index < self.raft.raft_log.committed;
        }
    }

    /// Returns the committed entries in memory from `first_index`, or from the oldest one if that is later.
    pub fn read_committed(&self, first_index: LogIndex) -> impl Iterator<Item = CommittedEntry> {
        let log = self.get_log();
        (first_index.0.max(log.get_evicted_index() + 1)..=self.get_commit_index())
            .map(|index| log.build_committed_entry(index, log.get_entry(index).clone()))
    }

    /// Returns the size of the log in memory.
    pub fn get_retained_bytes(&self) -> u64 {
        self.count_log_bytes_after(LogIndex(self.get_log().get_evicted_index()))
    }

    /// Returns the size of the log after `index`, evicted entries included.
    pub fn count_log_bytes_after(&self, index: LogIndex) -> u64 {
        self.get_log().count_bytes(index.0, u64::MAX)
    }

    /// Returns whether this node's applier or log is far behind the leader's commit index.
    pub fn is_catching_up(&self) -> bool {
        let log = self.get_log();
        log.count_bytes(self.applier.applied_index, self.get_commit_index()) > MAX_UNAPPLIED_BYTES
            || self.leader_commit_index > log.get_last_index() + MAX_MISSING_ENTRY_COUNT
    }

    /// Returns whether the applier has entries that it has not yet reported as applied.
    pub fn is_applier_busy(&self) -> bool {
        self.applier.applied_index < self.applier.emitted_index
    }

    /// Hands leadership over if another voter can take it, and never takes it again. The node keeps
    /// voting and replicating, so the caller exits once [`crate::Status::leader`] is another node.
    pub fn begin_shutdown(&mut self, now: Duration) {
        self.advance_time(now);
        self.is_shutting_down = true;
        self.needs_maintenance = true;
    }

    pub(crate) fn assemble(config: Config, mut rng: ChaCha8Rng, raft: Raft<Log>, now: Duration) -> Self {
        Self {
            boot_id: rand::Rng::random(&mut rng),
            rejoin: Rejoin::new(&mut rng),
            config,
            rng,
            now,
            run_time: Duration::ZERO,
            resumed_at: Duration::ZERO,
            next_tick_at: Duration::ZERO,
            raft,
            condition: Condition::Empty,
            identity: None,
            membership: Arc::default(),
            newest_membership: Arc::default(),
            membership_learned_at: Duration::ZERO,
            leadership: None,
            writable_generation: 0,
            leader_commit_index: 0,
            majority_proof_at: None,
            is_shutting_down: false,
            seal: SealState::default(),
            kept_files: KeptFiles::Absent,
            readmission: None,
            applier: ApplierProgress::default(),
            catch_up: CatchUp::default(),
            election: Election::default(),
            founding: Founding::default(),
            operations: BTreeMap::new(),
            peers: Peers::default(),
            reads: Reads::default(),
            stalls: Stalls::default(),
            writes: Writes::default(),
            outputs: VecDeque::new(),
            needs_flush: true,
            needs_maintenance: true,
        }
    }

    pub(crate) fn advance_time(&mut self, now: Duration) {
        // A running node is called at least once per heartbeat, so a longer gap was a pause.
        let gap = now.saturating_sub(self.now);
        if gap >= MIN_LONG_PAUSE {
            self.resumed_at = self.run_time;
        }
        self.run_time += gap.min(self.config.timeouts.heartbeat * 2);
        self.now += gap;
        self.stalls.loop_gap.record(self.now, gap);
        self.needs_flush = true;
    }

    pub(crate) fn get_now_us(&self) -> u64 {
        self.now.as_micros() as u64
    }

    pub(crate) fn get_log(&self) -> &Log {
        self.raft.store()
    }

    pub(crate) fn get_commit_index(&self) -> u64 {
        self.raft.raft_log.committed
    }

    pub(crate) fn get_sender(&self) -> Sender {
        Sender {
            id: self.raft.id,
            boot_id: self.boot_id,
            boot_sync_count: self.writes.boot_sync_count,
            sync_count: self.writes.sync_count,
        }
    }

    pub(crate) fn send(&mut self, to: &NodeName, body: Body) {
        let message = Message { sender: self.get_sender(), body };
        self.outputs.push_back(Output::Send { to: to.clone(), message });
    }

    fn flush(&mut self) {
        if std::mem::take(&mut self.needs_maintenance) {
            self.run_maintenance();
        }
        self.send_read_request();
        self.flush_leader();
        self.flush_write();
        self.emit_committed();
    }

    /// Advances the protocols that are not on the path of a proposal.
    fn run_maintenance(&mut self) {
        self.publish_peers();
        self.update_fitness();
        if self.is_identity_durable() {
            self.maintain_seal();
            self.maintain_identity();
            self.maintain_operations();
            self.maintain_founding();
        }
        self.maintain_members();
        self.maintain_handover();
        self.maintain_catch_up();
        self.probe_peers();
    }

    fn emit_committed(&mut self) {
        if self.applier.is_discarding || self.catch_up.is_installing || !self.is_identity_durable() {
            return;
        }
        let log = self.raft.store();
        let ApplierProgress { emitted_index, applied_index, .. } = self.applier;
        let entries: Vec<_> = (emitted_index + 1..=self.get_commit_index())
            .take_while(|index| log.count_bytes(applied_index, index - 1) < MAX_UNAPPLIED_BYTES)
            .map_while(|index| {
                Some(log.build_committed_entry(index, self.applier.reader.take_entry(log, index)?))
            })
            .collect();
        let next_index = emitted_index + entries.len() as u64 + 1;
        self.outputs.extend(self.applier.reader.begin_read(log, self.run_time, next_index));
        if entries.is_empty() {
            return;
        }
        if emitted_index == applied_index {
            self.applier.waiting_since = self.run_time;
        }
        self.applier.emitted_index += entries.len() as u64;
        self.outputs.push_back(Output::Committed(entries));
    }
}
