//! The interface of one node, which passes each input to the part or protocol that it concerns.

use std::time::Duration;

use bytes::Bytes;
use curlew_storage::LogEntry;
use curlew_types::{Branch, ClusterVersion, EndedBranches, LogIndex, NodeName, Term};

use crate::admin::{Operations, Request};
use crate::api::{Output, Status, WriteId};
use crate::applier::{Activity, CheckpointNeed, MAX_UNAPPLIED_BYTES};
use crate::boot::{LocalCheckpoint, StoredLog, boot_node};
use crate::bootstrap::{Bootstrap, start_recovered_epoch};
use crate::config::Config;
use crate::error::{AdminError, CheckpointRefused, Refused, StartError};
use crate::leader::Leadership;
use crate::membership::{AppliedState, CommittedEntry, LogPosition, MemberRole, NO_ID};
use crate::message::{AdminReport, Body, Command, Condition, GroupMessage, MemberChange, Message, Sender};
use crate::node::Node;
use crate::reconfiguration::Reconfiguration;
use crate::recovery::Recovery;
use crate::rejoin::Rejoin;
use crate::seal::KeptFiles;
use crate::stalls::Stall;
use crate::trust::{Damage, Trust};
use crate::{discovery, follower, majority_proof, sealing, status, tail_fetch, voting};

/// A node whose log lacks more committed entries than this is catching up.
const MAX_MISSING_ENTRY_COUNT: u64 = 256;
/// After a pause of this length, peers may have closed their links to this node.
const MIN_LONG_PAUSE: Duration = Duration::from_secs(1);

/// One node's part in consensus.
pub struct Consensus {
    node: Node,
    bootstrap: Bootstrap,
    operations: Operations,
    reconfiguration: Reconfiguration,
    rejoin: Rejoin,
    next_tick_at: Duration,
    needs_flush: bool,
}

impl Consensus {
    /// Starts a node from its disk. It emits the committed entries after `checkpoint`.
    pub fn new(
        config: Config,
        log: StoredLog,
        checkpoint: LocalCheckpoint,
        now: Duration,
    ) -> Result<Self, StartError> {
        let node = boot_node(config, log, checkpoint, now)?;
        let (bootstrap, operations, reconfiguration, rejoin, next_tick_at) = Default::default();
        Ok(Self { node, bootstrap, operations, reconfiguration, rejoin, next_tick_at, needs_flush: true })
    }

    /// Returns whether the start continues the WAL that it found. Otherwise [`Output::CreateWal`] precedes any write.
    pub fn has_resumed_wal(&self) -> bool {
        !self.node.writes.is_wal_abandoned()
    }

    /// Returns the state as of the latest input. It does not allocate while the node is ready.
    pub fn get_status(&self) -> Status {
        status::build_status(&self.node)
    }

    /// Returns the last entry of its log, which may be neither durable nor committed.
    pub fn get_last_index(&self) -> LogIndex {
        LogIndex(self.node.group.get_log().get_last().index)
    }

    /// Returns the time at which to call [`Self::handle_timeout`]. It is at most one heartbeat away.
    pub fn poll_timeout(&self) -> Duration {
        let handover_deadline = self.node.leadership.as_ref().and_then(Leadership::get_handover_deadline);
        let deadline =
            voting::get_campaign_deadline(&self.node).or(handover_deadline).unwrap_or(Duration::MAX);
        let (now, run_time) = (self.node.context.now, self.node.context.run_time);
        let proof_expiry = self.node.freshness.get_proof_expiry().filter(|expiry| *expiry > now);
        (now + deadline.min(self.next_tick_at).saturating_sub(run_time))
            .min(proof_expiry.unwrap_or(Duration::MAX))
    }

    /// Returns the next thing to do. Drain it after each batch of inputs: whatever the batch caused
    /// is combined into one write and one append for each peer.
    pub fn poll_output(&mut self) -> Option<Output> {
        loop {
            if std::mem::take(&mut self.needs_flush) {
                if std::mem::take(&mut self.node.context.needs_maintenance) {
                    self.run_maintenance();
                }
                self.node.flush_outputs();
            }
            match self.node.context.outputs.pop_front()? {
                Output::Send { to, message } if to == self.node.context.config.name => {
                    self.handle_admin_message(&to, message.body);
                }
                output => return Some(output),
            }
        }
    }

    /// Runs the timers that are due. Pass in all waiting messages first.
    pub fn handle_timeout(&mut self, now: Duration) {
        self.advance_time(now);
        let (run_time, node) = (self.node.context.run_time, &mut self.node);
        if run_time >= self.next_tick_at {
            let heartbeat = node.context.config.timeouts.heartbeat;
            self.next_tick_at = run_time + heartbeat.min(majority_proof::compute_renewal_interval(node));
            node.context.needs_maintenance = true;
            node.writes.set_deferral(None);
            if node.writes.is_identity_durable() {
                node.paths.handle_tick(&mut node.context, &node.group);
            }
            if let Node { context, group, writes, election, leadership: Some(leadership), .. } = node
                && writes.is_vote_durable(group)
            {
                let has_lost_appends = leadership.handle_tick(context, group, election.get_max_timeout());
                node.observe_group();
                if has_lost_appends {
                    node.election.postpone_campaign();
                }
            }
        }
        if let Some(leadership) = &mut node.leadership {
            leadership.expire_handover(&node.context, &node.group);
        }
        node.election.decay_backoff(run_time, node.group.get_leader_id() != NO_ID);
        if voting::get_campaign_deadline(node).is_some_and(|deadline| run_time >= deadline) {
            node.election.start_campaign(&mut node.context, &mut node.group);
            node.observe_group();
        }
    }

    /// Processes a message from the peer `from`, whose name the transport has authenticated.
    pub fn handle_message(&mut self, now: Duration, from: &NodeName, message: Message) {
        self.advance_time(now);
        let (node, sender) = (&mut self.node, message.sender);
        if let Some(leadership) = &mut node.leadership {
            leadership.record_contact(node.context.run_time, sender.id);
        }
        match message.body {
            // A node shows its id to nobody until the id is durable.
            _ if *from == node.context.config.name || !node.writes.is_identity_durable() => {}
            Body::Probe(probe) => {
                let mut report = node.build_report();
                report.is_creating_cluster = self.bootstrap.is_creating_cluster();
                report.recovery_id = self.operations.find_recovery_id();
                report.max_cluster_version = node.context.config.max_cluster_version;
                discovery::answer_probe(node, from, sender, probe, report);
            }
            Body::Report(report) => discovery::handle_report(node, from, sender, &report),
            _ if !node.context.peers.is_running_boot(from, sender) => {}
            Body::Group { to_id, to_boot_id, term, message } => {
                let is_rolled_back = node.context.peers.record_sync_count(from, sender);
                let is_addressee =
                    (to_id, to_boot_id) == (node.context.sender.id, node.context.sender.boot_id);
                let is_participating = node.trust.get_condition().has_valid_id() && !node.seal.is_sealed();
                // `raft` takes term 0 for a local command, and adds to terms without checking for overflow.
                if is_addressee && is_participating && !is_rolled_back && (1..=u64::MAX / 2).contains(&term) {
                    handle_group_message(node, sender, term, message);
                    node.observe_group();
                }
            }
            Body::Ping(ping) => node.paths.handle_ping(&mut node.context, &node.group, from, ping),
            Body::Join(request) => self.reconfiguration.handle_join(node, from, request),
            body => self.handle_admin_message(from, body),
        }
    }

    /// Notes that the connection to `peer` closed. If it leads, its followers campaign at once, one
    /// after the other. While it is alive the others refuse them, so a false notice is harmless.
    pub fn handle_peer_disconnected(&mut self, now: Duration, peer: &NodeName) {
        let node = self.advance_time(now);
        if !node.group.is_leader() && node.get_leader_name().as_ref() == Some(peer) {
            voting::handle_leader_disconnected(node);
        }
    }

    /// Notes that `peer` sent a message that only another release can read.
    pub fn handle_incompatible_peer(&mut self, now: Duration, peer: NodeName) {
        self.advance_time(now).context.peers.record_incompatible(peer);
    }

    /// Notes that every write up to `id` is durable, and that the WAL then counted `sync_count` syncs.
    pub fn handle_write_completed(&mut self, now: Duration, id: WriteId, sync_count: u64) {
        let node = self.advance_time(now);
        let was_vote_durable = node.writes.is_vote_durable(&node.group);
        let Some((last_index, latency)) = node.writes.complete_writes(&mut node.context, id) else { return };
        node.context.sender.sync_count = node.context.sender.sync_count.max(sync_count);
        node.election.set_write_latency(latency);
        node.group.record_persisted(last_index);
        node.observe_group();
        let has_own_vote = node.group.get_state().vote == node.context.sender.id
            && !was_vote_durable
            && node.writes.is_vote_durable(&node.group);
        if node.writes.release_messages(&mut node.context) || has_own_vote {
            // The election can only now proceed.
            node.election.restart_timer(&mut node.context);
        }
        voting::count_early_votes(node);
    }

    /// Notes that a write failed for lack of space. The caller retries it until it completes.
    pub fn handle_disk_full(&mut self, now: Duration) {
        self.advance_time(now).writes.record_disk_full();
        self.node.context.needs_maintenance = true;
    }

    /// Answers an [`Output::ReadWal`]. `entries` is empty if the read failed.
    pub fn handle_wal_read(&mut self, LogIndex(first_index): LogIndex, mut entries: Vec<LogEntry>) {
        let (log, leadership) = (self.node.group.get_log(), self.node.leadership.as_mut());
        // Two entries with the same index and term are the same entry.
        let is_expected = |(entry, index): &(&LogEntry, u64)| {
            entry.index.0 == *index
                && *index <= log.get_evicted_index()
                && log.contains(LogPosition { term: entry.term.0, index: *index })
        };
        entries.truncate(entries.iter().zip(first_index..).take_while(is_expected).count());
        let has_failed = leadership.is_some_and(|leadership| leadership.finish_read(first_index, &entries));
        self.node.applier.finish_read(
            first_index,
            &entries,
            has_failed && first_index > log.get_base().index,
        );
        tail_fetch::finish_read(&mut self.node, first_index, &entries);
        self.needs_flush = true;
    }

    /// Answers an [`Output::KeepFiles`] with the prefix of the kept files, or `None` if the disk is full.
    pub fn handle_files_kept(&mut self, now: Duration, prefix: Option<String>) {
        let Node { context, seal, .. } = self.advance_time(now);
        if matches!(seal.get_kept_files(), KeptFiles::Requested { .. }) {
            let failure = KeptFiles::Failed(context.now);
            seal.set_kept_files(prefix.map_or(failure, KeptFiles::Kept));
        }
    }

    /// Notes the last record of the applied state. Call it after the start, an install and [`Self::handle_applied`].
    pub fn record_applied_seq(&mut self, seq: u64) {
        self.node.applier.applied_seq = Some(seq).filter(|seq| *seq > 0);
    }

    /// Notes the branches of the applied state. Call it after the start, an install and each change of `current`.
    pub fn record_branches(&mut self, ended: EndedBranches, current: Option<Branch>) {
        self.node.applier.branches = current.map(|current| (ended, current));
    }

    /// Notes that the applier has applied every entry up to `index`.
    pub fn handle_applied(&mut self, index: LogIndex) {
        self.node.applier.record_applied(self.node.context.run_time, index.0);
        self.needs_flush |= self.node.applier.get_indexes().emitted < self.node.group.get_commit_index();
    }

    /// Notes the cluster version of the applied state. Call it before each [`Self::handle_applied`].
    pub fn set_cluster_version(&mut self, version: ClusterVersion) {
        self.node.applier.set_cluster_version(version);
    }

    /// Notes that the batch of the committed entry `index` was executed on another state than this node's.
    pub fn handle_skipped_batch(&mut self, index: LogIndex) {
        // An entry that predates this node's start or admission replays as it did on every node.
        let Node { context, trust, .. } = &self.node;
        let member = context.peers.get_newest().members.get(&context.config.name);
        let replayed_index = trust.get_boot_last_index().max(member.map_or(0, |member| member.join_index));
        if trust.get_condition().has_valid_id() && index.0 > replayed_index {
            self.node.mark_forked(index.0);
        }
    }

    /// Confirms an [`Output::DiscardAppliedState`]. No `handle_applied` for the old state may follow.
    pub fn handle_applied_state_discarded(&mut self, now: Duration) {
        self.advance_time(now).applier.set_activity(Activity::Applying);
        self.node.context.needs_maintenance = true;
    }

    /// Appends `data` to the log if `term` and `generation` are those of [`crate::Status::writable`].
    ///
    /// A refusal ends the generation, so every later proposal that was computed on top of the refused
    /// one is refused too. Nothing is ever forwarded. Empty `data` commits as `EntryPayload::Empty`.
    pub fn propose(
        &mut self,
        now: Duration,
        term: Term,
        generation: u64,
        data: Bytes,
    ) -> Result<LogIndex, Refused> {
        let Node { context, group, leadership, .. } = self.advance_time(now);
        let leadership = leadership.as_mut().ok_or(Refused::NotWritable)?;
        if leadership.get_writable(group).is_none_or(|own| (own.term, own.generation) != (term, generation)) {
            return Err(Refused::NotWritable);
        }
        let index = leadership.propose(context.now, group, data)?;
        self.node.observe_group();
        Ok(LogIndex(index))
    }

    /// Asks for an [`Output::ReadBarrier`] with this `id`. It is retried until a leader answers, and
    /// barriers complete in the order of their requests.
    pub fn request_read_barrier(&mut self, now: Duration, id: u64) -> Result<(), Refused> {
        self.advance_time(now).reads.push_barrier(id)
    }

    /// Returns the committed entries in memory from `first_index`, or from the oldest one if that is later.
    pub fn read_committed(&self, first_index: LogIndex) -> impl Iterator<Item = CommittedEntry> {
        let log = self.node.group.get_log();
        (first_index.0.max(log.get_evicted_index() + 1)..=self.node.group.get_commit_index())
            .map(|index| log.build_committed_entry(index, log.get_entry(index).clone()))
    }

    /// Returns the first entry that is not compacted.
    pub fn get_first_index(&self) -> LogIndex {
        LogIndex(self.node.group.get_log().get_base().index + 1)
    }

    /// Returns the size of the log after `index`, evicted entries included.
    pub fn count_log_bytes_after(&self, index: LogIndex) -> u64 {
        self.node.group.get_log().count_bytes(index.0, u64::MAX)
    }

    /// Returns whether this node's applier or log is far behind the leader's commit index.
    pub fn is_catching_up(&self) -> bool {
        let (log, applied_index) = (self.node.group.get_log(), self.node.applier.get_indexes().applied);
        log.count_bytes(applied_index, self.node.group.get_commit_index()) > MAX_UNAPPLIED_BYTES
            || self.node.freshness.get_leader_commit_index() > log.get_last_index() + MAX_MISSING_ENTRY_COUNT
    }

    /// Returns whether the applier has entries that it has not yet reported as applied.
    pub fn is_applier_busy(&self) -> bool {
        self.node.applier.get_indexes().applied < self.node.applier.get_indexes().emitted
    }

    /// Returns whether this leader's first commit waits for appends whose timeouts still run. The caller must
    /// not count that time towards [`Self::report_stall`], because a handover restarts the transfers and the timeouts.
    pub fn is_awaiting_appends(&self) -> bool {
        self.node.leadership.as_ref().is_some_and(|leadership| leadership.is_awaiting_appends())
    }

    /// Reports that this node is not making progress. A leader hands over at its next timeout.
    pub fn report_stall(&mut self) {
        self.node.election.record_stall(self.node.context.run_time);
    }

    /// Hands leadership over if another voter can take it, and never takes it again. The node keeps
    /// voting and replicating, so the caller exits once [`crate::Status::leader`] is another node.
    pub fn begin_shutdown(&mut self, now: Duration) {
        self.advance_time(now).election.begin_shutdown();
        self.node.context.needs_maintenance = true;
    }

    /// Notes a durable checkpoint at `checkpoint_index`, and drops the entries that it covers, except
    /// for the newest `retention_bytes` and what a peer that is catching up still needs. Call it after
    /// every checkpoint. Repeating it frees what was kept for a peer.
    pub fn compact(&mut self, checkpoint_index: LogIndex, retention_bytes: u64) {
        let Node { context, group, applier, writes, seal, trust, .. } = &mut self.node;
        // Such a log may hold the only copy of its records.
        let is_excluded = seal.is_sealed() || trust.get_damage().is_forked;
        let retention_bytes = if is_excluded { u64::MAX } else { retention_bytes };
        if applier.get_activity() == Activity::Applying && !writes.is_wal_abandoned() {
            applier.compact_log(context, group, checkpoint_index.0, retention_bytes);
        }
    }

    /// Frees the memory of the committed, durable entries before the newest `memory_bytes` of the log. They are
    /// read from the WAL for the applier or a follower that needs them.
    pub fn evict_entries(&mut self, memory_bytes: u64) {
        let Node { group, writes, .. } = &mut self.node;
        // The intact entries of a damaged log are only in memory, until the first write of a new WAL.
        if writes.is_wal_abandoned() || !writes.is_identity_durable() {
            return;
        }
        let through_index = group.get_durable_index().min(group.get_log().find_index_retaining(memory_bytes));
        group.get_log_mut().evict(through_index);
    }

    /// Returns whether this node needs a later checkpoint than it has: in place of an entry that is unreadable
    /// in the WAL, or as the first of its epoch, which replaces the data of readmitted peers.
    pub fn needs_checkpoint(&self) -> bool {
        self.node.applier.needs_checkpoint(&self.node.context, &self.node.group)
    }

    /// Returns whether the checkpoint of `state` could be installed now. Ask before transferring it.
    pub fn check_checkpoint(&self, state: &AppliedState) -> Result<(), CheckpointRefused> {
        let Node { context, group, applier, writes, .. } = &self.node;
        applier.check_checkpoint(context, group, writes.get_completed(), state)
    }

    /// Call this before replacing the applied state. After `Ok`, no entry is committed until
    /// [`Self::install_checkpoint`] or [`Self::cancel_checkpoint_install`].
    pub fn begin_checkpoint_install(&mut self, state: &AppliedState) -> Result<(), CheckpointRefused> {
        self.check_checkpoint(state).map(|()| self.node.applier.set_activity(Activity::Installing))
    }

    /// Abandons an install that has changed neither the applied state nor the latest checkpoint.
    pub fn cancel_checkpoint_install(&mut self) {
        self.node.applier.set_activity(Activity::Applying);
        (self.bootstrap, self.needs_flush) = (Bootstrap::default(), true);
    }

    /// Continues after the checkpoint of `state`, which is now the applied state and durable.
    pub fn install_checkpoint(&mut self, now: Duration, state: &AppliedState) {
        let node = self.advance_time(now);
        assert!(node.applier.get_activity() == Activity::Installing, "no install has begun");
        node.context.outputs.retain(|output| !matches!(output, Output::Committed(_)));
        if let Some(CheckpointNeed::Replacement { .. }) = node.applier.get_need() {
            // The WAL stays until a new id replaces it. A start finds that it does not connect to the checkpoint.
            let reason = "a checkpoint of the cluster has replaced its data".to_owned();
            node.trust = Trust::default();
            node.trust.record_damage(Condition::Damaged, Damage { reason, ..Damage::default() });
            node.seal.set_kept_files(KeptFiles::Absent);
            node.writes.abandon_wal();
        }
        let leader_id = node.group.get_leader_id();
        node.restart_log_after(state);
        node.group.set_leader_id(leader_id);
    }

    /// Ends an install whose checkpoint has replaced the previous one, but is damaged. The applied state is empty.
    pub fn handle_checkpoint_lost(&mut self, now: Duration) {
        self.install_checkpoint(now, &AppliedState::default());
        self.node.writes.abandon_wal();
        let reason = "the checkpoint that it received is damaged".to_owned();
        self.node.distrust_id(Damage { reason, has_damaged_checkpoint: true, ..Damage::default() });
    }

    /// Returns the metadata for the checkpoint of a backup that ended in `backup_term`, if every node in
    /// `--peers` answers and is empty. After `Ok` this node joins no cluster until
    /// [`Self::finish_restore`] or [`Self::cancel_checkpoint_install`]. After [`AdminError::Discovering`], call it again.
    pub fn begin_restore(&mut self, now: Duration, backup_term: Term) -> Result<AppliedState, AdminError> {
        self.advance_time(now);
        self.bootstrap.begin_restore(&mut self.node, backup_term)
    }

    /// Starts the cluster on the checkpoint of `state`, which is now the applied state and durable.
    pub fn finish_restore(&mut self, now: Duration, state: &AppliedState) {
        self.advance_time(now);
        self.bootstrap.finish_restore(&mut self.node, state);
    }

    /// Creates the cluster from the nodes in `--peers`, which must all answer and be empty.
    /// It succeeds when this node votes and has a leader.
    pub fn initialize(&mut self, now: Duration, id: u64) {
        self.start_operation(now, id, Request::Initialize);
    }

    /// Adds a name to the membership. The node of that name then joins and becomes a voter by itself.
    pub fn add_member(&mut self, now: Duration, id: u64, name: NodeName, address: String) {
        self.start_operation(
            now,
            id,
            Request::Change(MemberChange::Add { name, address, role: MemberRole::Voter }),
        );
    }

    /// Adds a member that holds the data and never votes.
    pub fn add_replica(&mut self, now: Duration, id: u64, name: NodeName, address: String) {
        self.start_operation(
            now,
            id,
            Request::Change(MemberChange::Add { name, address, role: MemberRole::Replica }),
        );
    }

    /// Makes a replica a voter once it has caught up, or a voter a replica.
    pub fn set_member_role(&mut self, now: Duration, id: u64, name: NodeName, role: MemberRole) {
        self.start_operation(now, id, Request::Change(MemberChange::SetRole { name, role }));
    }

    /// Moves the leadership to the voter `name`. It succeeds when this node follows that voter.
    pub fn transfer_leadership(&mut self, now: Duration, id: u64, name: NodeName) {
        self.start_operation(now, id, Request::Transfer(name));
    }

    /// Notes that this node streams to a gateway with traffic, so that the leader should be near it.
    pub fn record_clients(&mut self) {
        self.node.candidacy.record_clients(self.node.context.run_time);
    }

    /// Returns the recent round trip to the peer `name`, with queues and retransmissions, unless that peer is silent.
    pub fn compute_peer_delay(&self, name: &NodeName) -> Option<Duration> {
        let own_delay = (*name == self.node.context.config.name).then_some(Duration::ZERO);
        own_delay.or(self.node.paths.compute_delay(self.node.context.run_time, name))
    }

    /// Returns the shortest and the longest recent round trip from this leader to a majority. Both are zero on a follower.
    pub fn get_majority_round_trips(&self) -> (Duration, Duration) {
        self.node.leadership.as_ref().and_then(Leadership::get_round_trip_range).unwrap_or_default()
    }

    /// Notes that a connection to `peer` loses packets, which counts as `delay`. Repeat it while the loss lasts.
    pub fn record_loss_delay(&mut self, peer: &NodeName, delay: Duration) {
        self.node.paths.record_loss_delay(self.node.context.run_time, peer, delay);
    }

    /// Returns the delay that the packet loss on most of this node's paths counts as.
    pub fn compute_loss_delay(&self) -> Duration {
        self.node.paths.compute_common_loss_delay(self.node.context.run_time)
    }

    /// Removes a member. A leader hands over before it is removed.
    pub fn remove_member(&mut self, now: Duration, id: u64, name: NodeName) {
        self.start_operation(now, id, Request::Change(MemberChange::Remove { name }));
    }

    /// Lets the sealed member `name` join the epoch that has a leader, once it has kept its files.
    pub fn readmit_member(&mut self, now: Duration, id: u64, name: NodeName) {
        self.start_operation(now, id, Request::Readmit(name));
    }

    /// Starts a new epoch from the newest log among the members that are not `lost`, or among those in the epoch of
    /// `from`. **Committed entries that only the others hold are lost.** It succeeds when the first entry is durable.
    /// Unless `skip_damaged`, it is refused while a member's damaged files hold entries that this log lacks.
    /// Unless `latest_copies`, copied files count as logs that may lack entries.
    pub fn recover(
        &mut self,
        now: Duration,
        id: u64,
        lost: Vec<NodeName>,
        from: Option<NodeName>,
        skip_damaged: bool,
        latest_copies: bool,
    ) {
        let recovery = Recovery::new(lost, from, skip_damaged, latest_copies);
        self.start_operation(now, id, Request::Recover(Box::new(recovery)));
    }

    fn start_operation(&mut self, now: Duration, id: u64, request: Request) {
        self.advance_time(now);
        self.operations.start_operation(&mut self.node.context, id, request);
    }

    #[cfg(test)]
    pub(crate) fn get_node(&self) -> &Node {
        &self.node
    }

    /// Notes the time of an input, and returns the node for that input to change.
    pub(crate) fn advance_time(&mut self, now: Duration) -> &mut Node {
        let context = &mut self.node.context;
        // A running node is called at least once per heartbeat, so a longer gap was a pause.
        let gap = now.saturating_sub(context.now);
        if gap >= MIN_LONG_PAUSE {
            self.operations.record_pause(context.run_time);
        }
        context.run_time += gap.min(context.config.timeouts.heartbeat * 2);
        context.now += gap;
        context.peers.set_time(context.now);
        context.stalls.record_stall(context.now, Stall::LoopGap, gap);
        self.needs_flush = true;
        &mut self.node
    }

    /// Handles a step of an admin operation that runs on the node `from`, which may be this one.
    fn handle_admin_message(&mut self, from: &NodeName, body: Body) {
        let (boot_id, node) = (self.node.context.sender.boot_id, &mut self.node);
        self.needs_flush = true;
        let response = match body {
            Body::Change(request) => {
                let result = self.reconfiguration.change_members(node, &request);
                result.map(|result| (request.request_id, result.map(|()| None)))
            }
            Body::Command { to_boot_id, observed_at, command } => match command {
                _ if to_boot_id != boot_id || !node.seal.is_current(node.context.now, observed_at) => return,
                _ if node.applier.get_activity() != Activity::Applying => return,
                Command::Initialize => return self.bootstrap.request_initialization(&mut node.context),
                Command::Seal { epoch } => return sealing::admit_to_epoch(node, epoch),
                Command::StartEpoch(plan) => return start_recovered_epoch(node, plan),
                Command::Readmit { request_id } => self
                    .rejoin
                    .poll_readmission(node, request_id)
                    .map(|result| (request_id, result.map(|report| Some(AdminReport::Readmit(report))))),
            },
            // Request ids are random, so no other boot has used this one.
            Body::AdminResponse { request_id, result } => {
                return self.operations.finish_operation(&mut node.context, request_id, result);
            }
            _ => return,
        };
        if let Some((request_id, result)) = response {
            node.context.send(from, Body::AdminResponse { request_id, result });
        }
    }

    /// Advances the protocols that are not on the path of a proposal.
    fn run_maintenance(&mut self) {
        let node = &mut self.node;
        let addresses = node.context.peers.poll_addresses(&node.context.config);
        node.context.outputs.extend(addresses.map(Output::Peers));
        if node.writes.is_identity_durable() {
            sealing::maintain_seal(node);
            self.rejoin.maintain_identity(node);
        }
        if node.writes.is_identity_durable() && node.applier.get_activity() == Activity::Applying {
            self.bootstrap.maintain_initialization(node);
        }
        self.operations.maintain_operations(node);
        self.reconfiguration.maintain_members(node);
        voting::update_eligibility(node);
        voting::place_leadership(node);
        tail_fetch::request_tail(node);
        node.applier.request_checkpoint(
            &mut node.context,
            &node.group,
            &node.paths,
            node.writes.get_completed(),
        );
        if node.writes.is_identity_durable() {
            discovery::probe_peers(node, !self.operations.is_empty());
        }
    }
}

fn handle_group_message(node: &mut Node, sender: Sender, term: u64, message: GroupMessage) {
    let Node { context, group, leadership, .. } = node;
    match message {
        GroupMessage::VoteRequest { .. } | GroupMessage::VoteResponse { .. } => {
            voting::handle_vote_message(node, sender.id, term, message);
        }
        GroupMessage::Heartbeat(_) if term < group.get_term() => {
            context.send_to_id(sender.id, group.get_term(), GroupMessage::StaleTerm);
        }
        // An index that a leader confirmed stays valid after its term.
        GroupMessage::ReadResponse { sequence, index } => {
            // The reader waits for this index, which would otherwise ride on the next append.
            group.commit_through(LogPosition { term, index });
            node.reads.complete_barriers(context, sequence, index);
        }
        GroupMessage::TailRequest { after_index } => tail_fetch::send_tail(node, sender.id, after_index),
        GroupMessage::Tail(tail) => tail_fetch::handle_tail(node, sender.id, term, tail),
        _ if term < group.get_term() => {}
        GroupMessage::Append { .. }
        | GroupMessage::Heartbeat(_)
        | GroupMessage::Commit { .. }
        | GroupMessage::TimeoutNow(_) => follower::handle_leader_message(node, sender.id, term, message),
        // A removed node's term means nothing to this group.
        _ if group.is_leader() && !group.get_membership().contains_id(sender.id) => {}
        _ if term > group.get_term() => group.become_follower(term, NO_ID),
        _ if let Some(leadership) = leadership => leadership.handle_message(context, group, sender, message),
        _ => {}
    }
}
