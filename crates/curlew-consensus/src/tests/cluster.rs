//! A seeded cluster that checks agreement, leadership and read freshness at every step.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use curlew_protocol::admin::{ReadmitReport, RecoverReport};
use curlew_storage::{LogEntry, StorageError, Wal};
use curlew_types::{Epoch, LogIndex, NodeName};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::node::{Checkpoint, Node, Process, State, WAL_CONFIG};
use crate::applier::{Activity, CheckpointNeed};
use crate::membership::{History, LogPosition, RaftId};
use crate::message::{Body, Condition, GroupMessage};
use crate::peers::DISCOVERY_DURATION;
use crate::{AdminError, AdminReport, Consensus, Message, Output, Status};

pub const fn milliseconds(count: u64) -> Duration {
    Duration::from_millis(count)
}

pub const fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

/// What the network does with one message.
#[derive(PartialEq)]
pub enum Route {
    Deliver,
    Drop,
    /// Keep it until `release_held_messages`.
    Hold,
}

/// What a slow network does to the TCP connections of one link, in one direction.
#[derive(Clone, Copy, Debug)]
pub enum LinkFault {
    Delay(Duration),
    /// This share of the messages waits for a retransmission timeout.
    Timeouts(f64),
    BytesPerSecond(f64),
    /// A larger message blocks its connection for good.
    MaxMessageBytes(usize),
    /// Messages leave only in the first 40 ms of each such period, as while a congestion window is too small.
    Bursts(Duration),
}

type Filter = Box<dyn Fn(usize, usize, Option<&GroupMessage>) -> Route>;

enum Event {
    Deliver {
        from: usize,
        bytes: Vec<u8>,
    },
    Disconnected {
        from: usize,
    },
    Timer,
    Sync,
    Apply,
    WalRead(LogIndex, Vec<LogEntry>),
    /// A checkpoint has arrived from a peer.
    Fetched(State),
    Installed(State),
    Discarded,
    FilesKept(String),
}

pub struct Cluster {
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub nodes: Vec<Node>,
    /// Each event's node, and the start of that node that it is meant for, if it is not a message.
    events: BTreeMap<(Duration, u64), (usize, Option<u64>, Event)>,
    next_id: u64,

    pub latency: Range<Duration>,
    /// The share of messages that is lost, and the share that is repeated out of order.
    pub loss_rate: f64,
    pub duplication_rate: f64,
    /// The rate of each connection. Replication has a connection of its own.
    pub link_bytes_per_s: f64,
    /// The conditions of single links, by sender and receiver.
    pub link_faults: BTreeMap<(usize, usize), LinkFault>,
    pub blocked_links: BTreeSet<(usize, usize)>,
    pub filter: Filter,
    /// The steps of admin operations to this node are held like those of [`Route::Hold`].
    pub held_command_target: Option<usize>,
    /// The reports of these nodes lack `served_log_end`, as those of release 0.4.0 do.
    pub old_report_senders: Vec<usize>,
    pub transfer_duration: Duration,
    held_messages: Vec<(usize, usize, Vec<u8>)>,
    link_busy_until: BTreeMap<(usize, usize, bool), Duration>,

    /// The state hash after each committed entry, by `get_history_key` and index.
    pub hashes: BTreeMap<(u64, LogIndex), u64>,
    proposal_count: u64,
    /// Entries may be lost, so only nodes of the same epoch must agree, and barriers are not checked.
    pub accepts_data_loss: bool,
    /// A rolled-back node took part without a leader's confirmation, and a leader then contradicted what that node
    /// had forgotten. Nothing is promised from then on.
    pub is_outside_fault_model: bool,
    /// Each node that took part in that way, with what it had promised.
    forgotten_promises: Vec<(usize, (u64, LogPosition))>,
    /// A test has rolled back a vote on purpose, so a term may have two leaders.
    pub allows_two_leaders: bool,
    leaders: BTreeMap<(u64, u64), usize>,
    /// The history of each Raft id in an applied configuration.
    id_histories: BTreeMap<RaftId, History>,
    /// The highest committed index at each pending barrier's request.
    pending_barriers: BTreeMap<u64, LogIndex>,
    pub barrier_results: BTreeMap<u64, LogIndex>,
    pub admin_results: BTreeMap<u64, Result<(), AdminError>>,
    pub readmit_reports: BTreeMap<u64, ReadmitReport>,
    pub recover_report: RecoverReport,
    /// How often each recovery path and each kind of message occurred.
    pub counts: BTreeMap<&'static str, u64>,
}

pub fn get_name(index: usize) -> NodeName {
    format!("n{index}").into()
}

pub fn parse_name(name: &str) -> usize {
    name[1..].parse().unwrap()
}

impl Cluster {
    /// Starts `node_count` empty nodes that list each other, and runs them until `init` need not wait.
    pub fn start_empty(node_count: usize, seed: u64) -> Self {
        let mut cluster = Self {
            now: Duration::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
            nodes: Vec::new(),
            events: BTreeMap::new(),
            next_id: 0,
            latency: Duration::from_micros(50)..Duration::from_micros(300),
            loss_rate: 0.0,
            duplication_rate: 0.0,
            link_bytes_per_s: f64::INFINITY,
            link_faults: BTreeMap::new(),
            blocked_links: BTreeSet::new(),
            filter: Box::new(|_, _, _| Route::Deliver),
            held_command_target: None,
            old_report_senders: Vec::new(),
            transfer_duration: milliseconds(50),
            held_messages: Vec::new(),
            link_busy_until: BTreeMap::new(),
            hashes: BTreeMap::new(),
            proposal_count: 0,
            accepts_data_loss: false,
            is_outside_fault_model: false,
            forgotten_promises: Vec::new(),
            allows_two_leaders: false,
            leaders: BTreeMap::new(),
            id_histories: BTreeMap::new(),
            pending_barriers: BTreeMap::new(),
            barrier_results: BTreeMap::new(),
            admin_results: BTreeMap::new(),
            readmit_reports: BTreeMap::new(),
            recover_report: RecoverReport::default(),
            counts: BTreeMap::new(),
        };
        (0..node_count).for_each(|_| _ = cluster.add_node(0..node_count));
        cluster.run_for(DISCOVERY_DURATION);
        cluster
    }

    /// Starts an initialized cluster in which every node is ready.
    pub fn start(node_count: usize, seed: u64) -> Self {
        let mut cluster = Self::start_empty(node_count, seed);
        assert_eq!(cluster.run_admin(node_count - 1, Consensus::initialize), Ok(()));
        cluster.wait_until_converged();
        cluster
    }

    /// Starts another empty node, whose `--peers` are itself and `peer_indexes`.
    pub fn add_node(&mut self, peer_indexes: Range<usize>) -> usize {
        let index = self.nodes.len();
        let peers = peer_indexes.chain([index]).map(|peer| (get_name(peer), format!("host{peer}"))).collect();
        self.nodes.push(Node::new(get_name(index), peers, self.rng.random()));
        self.restart(index);
        index
    }

    /// Starts a node, after cutting its power if it is running.
    pub fn restart(&mut self, index: usize) {
        self.nodes[index].crash();
        self.nodes[index].start(self.now, self.rng.random());
        self.call(index, |_, _| {});
    }

    /// Crashes a node, and closes its connections.
    pub fn kill(&mut self, index: usize) {
        self.nodes[index].crash();
        for peer in self.get_others(&[index]) {
            // The transport reports a disconnect once both connections have closed.
            let replication_end = self.link_busy_until.get(&(index, peer, true)).copied().unwrap_or_default();
            let control_end = self.link_busy_until.entry((index, peer, false)).or_default();
            *control_end = replication_end.max(*control_end);
            self.schedule_in_order((index, peer, false), 0, Event::Disconnected { from: index });
        }
    }

    pub fn get_others(&self, excluded: &[usize]) -> Vec<usize> {
        (0..self.nodes.len()).filter(|index| !excluded.contains(index)).collect()
    }

    /// Blocks every link between `side` and the other nodes.
    pub fn isolate(&mut self, side: &[usize]) {
        for other in self.get_others(side) {
            self.blocked_links.extend(side.iter().flat_map(|&index| [(index, other), (other, index)]));
        }
    }

    pub fn heal(&mut self) {
        self.blocked_links.clear();
        self.filter = Box::new(|_, _, _| Route::Deliver);
        (self.loss_rate, self.duplication_rate) = (0.0, 0.0);
    }

    pub fn release_held_messages(&mut self) {
        self.release_oldest_held_messages(self.held_messages.len());
    }

    pub fn release_oldest_held_messages(&mut self, count: usize) {
        for (from, to, bytes) in Vec::from_iter(self.held_messages.drain(..count)) {
            self.schedule(Duration::ZERO, to, Event::Deliver { from, bytes });
        }
    }

    pub fn get_process(&self, index: usize) -> &Process {
        self.nodes[index].process.as_ref().expect("the node is running")
    }

    pub fn get_status(&self, index: usize) -> Status {
        self.get_process(index).consensus.get_status()
    }

    pub fn get_condition(&self, index: usize) -> Condition {
        self.get_process(index).consensus.get_node().trust.get_condition()
    }

    pub fn get_raft_id(&self, index: usize) -> u64 {
        self.get_process(index).consensus.get_node().group.get_state().id
    }

    pub fn get_epoch(&self, index: usize) -> Epoch {
        self.get_process(index).state.applied.get_epoch()
    }

    pub fn get_running(&self) -> Vec<usize> {
        (0..self.nodes.len()).filter(|&index| self.nodes[index].process.is_some()).collect()
    }

    pub fn is_ready(&self, index: usize) -> bool {
        self.nodes[index].process.is_some() && self.get_status(index).not_ready_reason.is_none()
    }

    pub fn has_unready_node(&self) -> bool {
        (0..self.nodes.len()).any(|index| !self.is_ready(index))
    }

    /// Returns the writable node of the highest term.
    pub fn find_leader(&self) -> Option<usize> {
        let terms =
            self.get_running().into_iter().map(|index| Some((self.get_status(index).writable?.term, index)));
        terms.flatten().max().map(|(_, index)| index)
    }

    pub fn get_leader(&self) -> usize {
        self.find_leader().expect("there is a leader")
    }

    pub fn get_committed_index(&self) -> LogIndex {
        let key = self.find_leader().map_or(0, |leader| self.get_history_key(leader));
        self.hashes
            .range((key, LogIndex(0))..=(key, LogIndex(u64::MAX)))
            .last()
            .map_or(LogIndex(0), |((_, index), _)| *index)
    }

    fn get_history_key(&self, index: usize) -> u64 {
        let identity = self
            .get_process(index)
            .consensus
            .get_node()
            .trust
            .get_identity()
            .filter(|_| self.accepts_data_loss);
        identity.map_or(0, |identity| identity.history.epoch)
    }

    pub fn get_count(&self, name: &str) -> u64 {
        self.counts.get(name).copied().unwrap_or(0)
    }

    pub fn count(&mut self, name: &'static str) {
        *self.counts.entry(name).or_default() += 1;
    }

    fn draw_id(&mut self) -> u64 {
        self.next_id += 1;
        self.next_id
    }

    /// Proposes unique data at a node, if it is writable.
    pub fn propose(&mut self, index: usize) -> Option<LogIndex> {
        let data = Bytes::from((self.proposal_count + 1).to_le_bytes().repeat(8));
        let log_index = self.call(index, |consensus, now| {
            let writable = consensus.get_status().writable?;
            consensus.propose(now, writable.term, writable.generation, data).ok()
        })??;
        self.proposal_count += 1;
        Some(log_index)
    }

    /// Commits `entry_count` entries, one after the other.
    pub fn commit(&mut self, entry_count: usize) {
        for _ in 0..entry_count {
            self.wait_until("a leader exists", |cluster| cluster.find_leader().is_some());
            let index = self.propose(self.get_leader()).expect("the leader is writable");
            self.wait_until("the entry commits", |cluster| cluster.get_committed_index() >= index);
        }
    }

    pub fn request_barrier(&mut self, index: usize) -> u64 {
        let id = self.draw_id();
        self.pending_barriers.insert(id, self.get_committed_index());
        self.call(index, |consensus, now| consensus.request_read_barrier(now, id).unwrap());
        id
    }

    pub fn start_admin(
        &mut self,
        index: usize,
        operation: impl FnOnce(&mut Consensus, Duration, u64),
    ) -> u64 {
        let id = self.draw_id();
        self.call(index, |consensus, now| operation(consensus, now, id));
        id
    }

    pub fn wait_for_admin(&mut self, id: u64) -> Result<(), AdminError> {
        self.wait_until("the operation finishes", |cluster| cluster.admin_results.contains_key(&id));
        self.admin_results[&id].clone()
    }

    pub fn run_admin(
        &mut self,
        index: usize,
        operation: impl FnOnce(&mut Consensus, Duration, u64),
    ) -> Result<(), AdminError> {
        let id = self.start_admin(index, operation);
        self.wait_for_admin(id)
    }

    /// Writes a checkpoint if the applied state is durable, and compacts the log to `retention_bytes`.
    pub fn write_checkpoint(&mut self, index: usize, retention_bytes: u64) {
        let node = &mut self.nodes[index];
        let Some(Process { consensus, state, .. }) = &node.process else { return };
        let checkpoint_index = state.applied.index;
        let is_replacing_state = consensus.get_node().applier.get_activity() != Activity::Applying;
        if checkpoint_index.0 > 0
            && checkpoint_index <= consensus.get_status().durable_index
            && !is_replacing_state
        {
            node.checkpoint = Checkpoint::Intact(state.clone());
            self.call(index, |consensus, _| consensus.compact(checkpoint_index, retention_bytes));
        }
    }

    pub fn run_for(&mut self, duration: Duration) {
        self.run_until(duration, |_| false);
    }

    /// Runs until `condition` holds, which is checked every millisecond, and returns whether it does.
    pub fn run_until(&mut self, timeout: Duration, condition: impl Fn(&Self) -> bool) -> bool {
        let deadline = self.now + timeout;
        while !condition(self) {
            if self.now >= deadline || self.is_outside_fault_model {
                return false;
            }
            let step_end = deadline.min(self.now + milliseconds(1));
            while let Some(entry) = self.events.first_entry().filter(|entry| entry.key().0 <= step_end) {
                let ((time, _), (index, start_count, event)) = entry.remove_entry();
                self.now = time;
                self.dispatch(index, start_count, event);
            }
            self.now = step_end;
        }
        true
    }

    /// Returns the simulated time that it took for `condition` to hold.
    #[track_caller]
    pub fn wait_until(&mut self, description: &str, condition: impl Fn(&Self) -> bool) -> Duration {
        let started_at = self.now;
        assert!(
            self.run_until(seconds(60), condition),
            "timed out until {description}:\n{}",
            self.describe()
        );
        self.now - started_at
    }

    /// Returns whether every running member is ready and has applied everything that was committed.
    pub fn is_converged(&self) -> bool {
        let Some(leader) = self.find_leader() else { return false };
        let membership = self.get_status(leader).membership;
        let is_settled = !membership.is_joint()
            && self.get_process(leader).consensus.get_node().group.get_log().get_last_index()
                == self.get_committed_index().0;
        is_settled
            && membership.get_members().map(|member| parse_name(member.name)).all(|index| {
                self.nodes[index].process.as_ref().is_none_or(|process| {
                    self.is_ready(index) && process.state.applied.index == self.get_committed_index()
                })
            })
    }

    #[track_caller]
    pub fn wait_until_converged(&mut self) {
        self.wait_until("the cluster converges", Self::is_converged);
    }

    pub fn describe(&self) -> String {
        let describe_node = |index: usize| {
            let Status { role, term, leader, commit_index, not_ready_reason, .. } = self.get_status(index);
            let Process { consensus, state, .. } = self.get_process(index);
            format!(
                "n{index} {role:?} id {} term {term} leader {leader:?} log {:?}..{:?} commit {commit_index} \
                 applied {} {not_ready_reason:?}\n",
                consensus.get_node().group.get_state().id,
                consensus.get_node().group.get_log().get_base(),
                consensus.get_node().group.get_log().get_last(),
                state.applied.index,
            )
        };
        self.get_running().into_iter().map(describe_node).collect()
    }

    fn schedule(&mut self, delay: Duration, index: usize, event: Event) {
        let start_count = (!matches!(event, Event::Deliver { .. })).then_some(self.nodes[index].start_count);
        let id = self.draw_id();
        self.events.insert((self.now + delay, id), (index, start_count, event));
    }

    fn dispatch(&mut self, index: usize, start_count: Option<u64>, event: Event) {
        let node = &mut self.nodes[index];
        let Some(process) =
            node.process.as_mut().filter(|_| start_count.is_none_or(|count| count == node.start_count))
        else {
            return;
        };
        if node.paused_until > self.now {
            let delay = node.paused_until - self.now;
            return self.schedule(delay, index, event);
        }
        let (consensus, now) = (&mut process.consensus, self.now - process.started_at);
        let previous_condition = consensus.get_node().trust.get_condition();
        match event {
            Event::Deliver { from, bytes } => {
                consensus.handle_message(now, &get_name(from), postcard::from_bytes(&bytes).unwrap());
            }
            Event::Disconnected { from } => consensus.handle_peer_disconnected(now, &get_name(from)),
            Event::Timer => {
                process.timer_at.take_if(|at| *at <= self.now);
                consensus.handle_timeout(now);
                if consensus.get_node().applier.get_indexes().unreadable == 0 && consensus.needs_checkpoint()
                {
                    self.write_checkpoint(index, u64::MAX);
                }
            }
            Event::Sync => {
                process.is_sync_scheduled = false;
                match (process.unsynced_write, process.wal.as_mut().unwrap().sync()) {
                    (_, Err(StorageError::DiskFull { .. })) => consensus.handle_disk_full(now),
                    (Some(id), result) => {
                        process.unsynced_write = None;
                        consensus.handle_write_completed(now, id, result.unwrap());
                    }
                    (None, result) => _ = result.unwrap(),
                }
            }
            Event::Apply => self.apply_entries(index),
            Event::WalRead(first_index, entries) => consensus.handle_wal_read(first_index, entries),
            Event::Fetched(state) => {
                process.is_fetching = false;
                if consensus.begin_checkpoint_install(&state.applied).is_ok() {
                    process.unapplied.clear();
                    node.checkpoint = Checkpoint::Intact(state.clone());
                    self.schedule(milliseconds(20), index, Event::Installed(state));
                }
            }
            Event::Installed(state) => {
                let is_replacement = matches!(
                    consensus.get_node().applier.get_need(),
                    Some(CheckpointNeed::Replacement { .. })
                );
                assert!(
                    !is_replacement || std::mem::take(&mut process.has_kept_files),
                    "n{index} replaced its data without keeping it"
                );
                consensus.install_checkpoint(now, &state.applied);
                consensus.record_applied_seq(state.last_seq);
                process.state = state;
                self.count(if is_replacement { "state replaced" } else { "checkpoint installed" });
            }
            Event::FilesKept(label) => {
                process.has_kept_files = node.can_keep_files;
                process.has_abandoned_files &= !node.can_keep_files;
                node.kept_labels.extend(node.can_keep_files.then(|| label.clone()));
                consensus.handle_files_kept(now, node.can_keep_files.then_some(label));
            }
            Event::Discarded => {
                node.checkpoint = Checkpoint::Absent;
                consensus.handle_applied_state_discarded(now);
                self.count("state discarded");
            }
        }
        self.call(index, |_, _| {});
        self.observe_condition(index, previous_condition);
    }

    fn observe_condition(&mut self, index: usize, previous: Condition) {
        let consensus = &self.get_process(index).consensus;
        let holds_fence = !consensus.get_node().trust.is_unconfirmed();
        let path = match (previous, consensus.get_node().trust.get_condition()) {
            (Condition::Trusted, Condition::Trusted) => return,
            (Condition::Quarantined | Condition::CatchingUp, Condition::Trusted) if holds_fence => {
                "confirmed by a fence"
            }
            (Condition::Quarantined | Condition::CatchingUp, Condition::Trusted) => {
                if self.nodes[index].is_rolled_back {
                    self.forgotten_promises.push((index, self.nodes[index].promised));
                    self.count("old disk resumed without a leader");
                }
                "resumed without a leader"
            }
            (Condition::Empty, Condition::Trusted) => "joined with an empty disk",
            (Condition::Damaged, Condition::Trusted) => "rejoined after damage",
            (Condition::Copied, Condition::Trusted) => "rejoined from a copy",
            (Condition::Quarantined, Condition::Damaged) => return self.count("id given up"),
            _ => return,
        };
        self.nodes[index].is_rolled_back = false;
        self.count(path);
    }

    /// Updates what node `index` has promised, and notes whether it now breaks a promise that a rollback erased.
    fn track_promises(&mut self, index: usize) {
        let Node { process: Some(Process { consensus, .. }), promised, .. } = &mut self.nodes[index] else {
            return;
        };
        let (term, log) = (consensus.get_node().group.get_term(), consensus.get_node().group.get_log());
        *promised = (promised.0.max(term), promised.1.max(log.get_last()));
        let is_following = consensus.get_node().trust.get_condition() == Condition::Trusted
            && consensus.get_node().group.get_leader_id() != crate::membership::NO_ID;
        let is_elected = consensus.get_writable().is_some()
            && self.leaders.get(&(consensus.get_node().group.get_membership().history.epoch, term))
                != Some(&index);
        let find_inherited_end = || {
            (0..=log.get_last_index())
                .rev()
                .map_while(|index| log.get_position(index))
                .find(|last| last.term < term)
        };
        self.is_outside_fault_model |=
            self.forgotten_promises.iter().any(|&(owner, (promised_term, promised_last))| {
                (owner == index && is_following && term < promised_term)
                    || (is_elected && (term <= promised_term || find_inherited_end() < Some(promised_last)))
            });
    }

    fn apply_entries(&mut self, index: usize) {
        let key = self.get_history_key(index);
        let process = self.nodes[index].process.as_mut().unwrap();
        while let Some(entry) = process.unapplied.pop_front() {
            process.state.apply(&entry);
            process.consensus.handle_applied(entry.index);
            process.consensus.record_applied_seq(process.state.last_seq);
            let membership = &process.state.applied.membership;
            for (id, name) in membership.get_ids().filter(|_| membership.position.index == entry.index.0) {
                let expected = *self.id_histories.entry(id).or_insert(membership.history);
                assert_eq!(membership.history, expected, "two histories contain id {id} of {name}");
            }
            if !self.accepts_data_loss || process.state.applied.get_epoch().0 == key {
                let expected = *self.hashes.entry((key, entry.index)).or_insert(process.state.hash);
                assert_eq!(process.state.hash, expected, "n{index} disagrees at index {}", entry.index);
            }
        }
    }

    /// Passes an input to a node if it is running and not paused, and carries out its outputs.
    pub fn call<T>(&mut self, index: usize, input: impl FnOnce(&mut Consensus, Duration) -> T) -> Option<T> {
        let node = &mut self.nodes[index];
        let process = node.process.as_mut().filter(|_| node.paused_until <= self.now)?;
        let result = input(&mut process.consensus, self.now - process.started_at);
        while let Some(output) = self.nodes[index].process.as_mut()?.consensus.poll_output() {
            self.handle_output(index, output);
        }
        self.track_promises(index);
        let node = &mut self.nodes[index];
        let (sync_latency, process) = (node.sync_latency, node.process.as_mut()?);
        let has_one_leader = !self.allows_two_leaders && !self.is_outside_fault_model;
        if let Some(writable) = process.consensus.get_writable().filter(|_| has_one_leader) {
            let key = (process.consensus.get_node().group.get_membership().history.epoch, writable.term.0);
            assert_eq!(
                *self.leaders.entry(key).or_insert(index),
                index,
                "term {} has two leaders",
                writable.term
            );
        }
        let timer_at = (process.started_at + process.consensus.poll_timeout()).max(self.now);
        let needs_timer = process.timer_at.is_none_or(|at| timer_at < at);
        let needs_sync =
            process.unsynced_write.is_some() && !std::mem::replace(&mut process.is_sync_scheduled, true);
        if needs_timer {
            process.timer_at = Some(timer_at);
            self.schedule(timer_at - self.now, index, Event::Timer);
        }
        if needs_sync {
            self.schedule(sync_latency, index, Event::Sync);
        }
        Some(result)
    }

    fn handle_output(&mut self, index: usize, output: Output) {
        let node = &mut self.nodes[index];
        let process = node.process.as_mut().unwrap();
        match output {
            Output::Send { to, message } => self.send(index, parse_name(&to), message),
            Output::Write { id, batch } => {
                process.wal.as_mut().unwrap().append(&batch);
                process.unsynced_write = Some(id);
            }
            Output::CompactWal { through } => process.wal.as_mut().unwrap().compact(through).unwrap(),
            Output::ReadWal { first_index } => {
                let mut reader = process.wal.as_ref().unwrap().create_reader();
                let entries = reader.read_entries(first_index, usize::MAX).unwrap_or_default();
                self.count(if entries.is_empty() { "WAL read failed" } else { "WAL read" });
                self.schedule(milliseconds(2), index, Event::WalRead(first_index, entries));
            }
            Output::CreateWal => {
                assert!(
                    !std::mem::take(&mut process.has_abandoned_files),
                    "n{index} replaces a damaged log without keeping it"
                );
                process.wal = None;
                node.disk.set_capacity_bytes(None);
                process.wal = Some(Wal::create(node.disk.to_shared(), WAL_CONFIG).unwrap());
            }
            Output::SetForkMark(is_set) => drop(curlew_storage::set_fork_mark(node.disk.to_shared(), is_set)),
            Output::AdoptWalFiles => {
                node.disk.set_capacity_bytes(None);
                process.wal.as_mut().unwrap().adopt_files().unwrap();
            }
            Output::Committed(entries) => {
                let (was_idle, delay) = (process.unapplied.is_empty(), node.apply_latency);
                process.unapplied.extend(entries);
                if was_idle {
                    self.schedule(delay, index, Event::Apply);
                }
            }
            Output::ReadBarrier { id, index: barrier_index } => {
                let expected =
                    self.pending_barriers.remove(&id).filter(|_| !self.accepts_data_loss).unwrap_or_default();
                assert!(
                    barrier_index >= expected,
                    "n{index} got barrier {barrier_index} after {expected} committed"
                );
                assert_eq!(self.barrier_results.insert(id, barrier_index), None);
            }
            Output::FetchCheckpoint { peers, .. } if !process.is_fetching => {
                self.fetch_checkpoint(index, &peers)
            }
            Output::DiscardAppliedState => {
                process.state = State::default();
                process.unapplied.clear();
                process.is_fetching = false;
                self.events
                    .retain(|_, (target, _, event)| *target != index || !matches!(event, Event::Fetched(_)));
                self.schedule(milliseconds(20), index, Event::Discarded);
            }
            Output::AdminResult { id, result } => {
                let result = result.map(|report| {
                    self.readmit_reports.extend(report.and_then(|report| match report {
                        AdminReport::Readmit(report) => Some((id, report)),
                        AdminReport::Recover(report) => {
                            self.recover_report = report;
                            None
                        }
                    }))
                });
                assert_eq!(self.admin_results.insert(id, result), None);
            }
            Output::KeepFiles { label, .. } => self.schedule(milliseconds(5), index, Event::FilesKept(label)),
            Output::RemoveKeptFiles { label_prefix } => {
                node.kept_labels.retain(|label| !label.starts_with(&label_prefix))
            }
            Output::FetchCheckpoint { .. } | Output::Peers(_) => {}
        }
    }

    fn fetch_checkpoint(&mut self, index: usize, peers: &[NodeName]) {
        let state = peers.iter().find_map(|peer| match &self.nodes[parse_name(peer)].checkpoint {
            Checkpoint::Intact(state)
                if self.get_process(index).consensus.check_checkpoint(&state.applied).is_ok() =>
            {
                Some(state.clone())
            }
            _ => None,
        });
        if let Some(state) = state {
            self.nodes[index].process.as_mut().unwrap().is_fetching = true;
            self.count("checkpoint fetched");
            self.schedule(self.transfer_duration, index, Event::Fetched(state));
        }
    }

    fn send(&mut self, from: usize, to: usize, mut message: Message) {
        if let Body::Report(report) = &mut message.body
            && self.old_report_senders.contains(&from)
        {
            report.served_log_end = None;
        }
        let group_message =
            if let Body::Group { message, .. } = &message.body { Some(message) } else { None };
        match group_message {
            None | Some(GroupMessage::Heartbeat(_) | GroupMessage::HeartbeatResponse(_)) => {}
            Some(_) => self.count("message other than a heartbeat"),
        }
        match group_message {
            Some(GroupMessage::Commit { .. }) => self.count("commit message"),
            Some(GroupMessage::Append { entries, .. }) => {
                entries.iter().for_each(|_| self.count("entry sent"))
            }
            _ => {}
        }
        let is_held = self.held_command_target == Some(to) && matches!(message.body, Body::Command { .. });
        let route = if is_held { Route::Hold } else { (self.filter)(from, to, group_message) };
        let is_lost = to >= self.nodes.len()
            || self.blocked_links.contains(&(from, to))
            || self.rng.random_bool(self.loss_rate);
        if route == Route::Drop || is_lost {
            return;
        }
        let bytes = postcard::to_stdvec(&message).unwrap();
        if route == Route::Hold {
            return self.held_messages.push((from, to, bytes));
        }
        if self.rng.random_bool(self.duplication_rate) {
            let delay = self.rng.random_range(Duration::ZERO..seconds(2));
            self.schedule(delay, to, Event::Deliver { from, bytes: bytes.clone() });
        }
        self.schedule_in_order(
            (from, to, message.is_replication()),
            bytes.len(),
            Event::Deliver { from, bytes },
        );
    }

    /// A `connection` is its sender, its receiver, and whether it carries replication.
    fn schedule_in_order(&mut self, connection: (usize, usize, bool), size_bytes: usize, event: Event) {
        let busy_until = self.link_busy_until.entry(connection).or_default();
        let (mut latency, mut bytes_per_s) =
            (self.rng.random_range(self.latency.clone()), self.link_bytes_per_s);
        match self.link_faults.get(&(connection.0, connection.1)) {
            Some(&LinkFault::Delay(delay)) => latency += delay,
            Some(&LinkFault::Timeouts(share)) if self.rng.random_bool(share) => latency += milliseconds(200),
            Some(&LinkFault::Bursts(period)) => {
                let phase = Duration::from_nanos((self.now.as_nanos() % period.as_nanos()) as u64);
                if phase >= milliseconds(40) {
                    latency += period - phase;
                }
            }
            Some(&LinkFault::BytesPerSecond(rate)) => bytes_per_s = rate,
            Some(&LinkFault::MaxMessageBytes(max_bytes)) if size_bytes > max_bytes => {
                latency += seconds(3600)
            }
            _ => {}
        }
        *busy_until =
            (*busy_until).max(self.now + latency) + Duration::from_secs_f64(size_bytes as f64 / bytes_per_s);
        let delay = *busy_until - self.now;
        self.schedule(delay, connection.1, event);
    }
}

impl Cluster {
    /// Adds a replica, and returns its index once it is ready.
    pub fn add_ready_replica(&mut self) -> usize {
        let index = self.add_node(0..3);
        let (name, address) = (get_name(index), format!("host{index}"));
        let result = self.run_admin(0, |consensus, now, id| consensus.add_replica(now, id, name, address));
        assert_eq!(result, Ok(()));
        self.wait_until_converged();
        index
    }

    /// Gives every link of node `index` a round trip of 60 ms.
    pub fn make_node_distant(&mut self, index: usize) {
        let fault = LinkFault::Delay(milliseconds(30));
        for other in self.get_others(&[index]) {
            self.link_faults.extend([((index, other), fault), ((other, index), fault)]);
        }
    }

    /// Proposes an entry every 20 ms for `duration`, and returns whether `condition` held at any time.
    pub fn run_load_until(&mut self, duration: Duration, condition: impl Fn(&Self) -> bool) -> bool {
        (0..duration.as_millis() / 20).any(|_| {
            if let Some(leader) = self.find_leader() {
                self.propose(leader);
            }
            self.run_until(milliseconds(20), &condition)
        })
    }
}
