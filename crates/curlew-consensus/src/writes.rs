//! The writes that the caller has been asked to make, and the messages that wait for them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use curlew_storage::{LogEntry, WalBatch};
use curlew_types::{LogIndex, Term};
use serde::{Deserialize, Serialize};

use crate::api::{Output, StartError, WriteId};
use crate::consensus::Consensus;
use crate::membership::{LogPosition, RaftId};
use crate::message::{Condition, GroupMessage};
use crate::peers::SyncRecord;
use crate::rejoin::Identity;
use crate::seal::Seal;

/// Versions 1 to 3 lack the retired epochs and the seal. Version 2 implies `is_forked`, and version 3 appends it.
const STATE_VERSION: u8 = 4;
/// How often a write of entries also refreshes the commit index and the peers' sync counts.
const STATE_REFRESH_INTERVAL: Duration = Duration::from_millis(20);
/// How long entries that the leader does not wait for are collected into one write.
const MAX_WRITE_DEFERRAL: Duration = Duration::from_millis(8);
pub(crate) const DATA_KIND: u8 = 0;
pub(crate) const MEMBERSHIP_KIND: u8 = 1;

/// The WAL's state bytes, after one byte of `STATE_VERSION`. The skipped fields follow the others.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredState {
    pub identity: Identity,
    /// The id failed a check. More syncs must not make it pass the next time.
    pub is_distrusted: bool,
    /// The log has contradicted a leader's.
    #[serde(skip)]
    pub is_forked: bool,
    #[serde(skip)]
    pub seal: Option<Seal>,
    pub term: u64,
    pub vote: RaftId,
    /// A lower bound.
    pub commit_index: u64,
    pub expects_checkpoint: bool,
    pub sync_records: BTreeMap<RaftId, SyncRecord>,
}

impl StoredState {
    fn encode(&self) -> Bytes {
        let fields = (self, self.is_forked, &self.identity.retired_epochs, &self.seal);
        postcard::to_extend(&fields, vec![STATE_VERSION]).expect("the state is serializable").into()
    }

    /// Returns `None` for bytes that are not a state.
    pub fn decode(bytes: &[u8]) -> Result<Option<Self>, StartError> {
        let state = match bytes.split_first() {
            Some((&version @ (1 | 2), rest)) => {
                postcard::from_bytes(rest).map(|state| Self { is_forked: version == 2, ..state })
            }
            Some((3, rest)) => {
                postcard::from_bytes(rest).map(|(state, is_forked)| Self { is_forked, ..state })
            }
            Some((&STATE_VERSION, rest)) => {
                postcard::from_bytes(rest).map(|(state, is_forked, retired_epochs, seal): (Self, _, _, _)| {
                    Self { identity: Identity { retired_epochs, ..state.identity }, is_forked, seal, ..state }
                })
            }
            Some((&version, _)) => return Err(StartError::UnknownStateVersion(version)),
            None => return Ok(None),
        };
        Ok(state.ok().filter(|state| state.identity.id != raft::INVALID_ID))
    }
}

#[derive(Default)]
pub(crate) struct Writes {
    /// The WAL does not hold the log in memory. Nothing is written until a new id replaces it.
    is_wal_abandoned: bool,
    /// The next write has to carry the state, even if the term and vote are unchanged.
    pub is_state_changed: bool,
    /// The next write restarts the WAL after the log's base.
    needs_reset: bool,
    first_unwritten_index: Option<u64>,
    /// The term and vote of the latest write, and that write.
    written_vote: (u64, RaftId),
    vote_write: WriteId,
    identity_write: WriteId,
    /// The write that records the end of the joint configuration that made this node a voter.
    pub promotion_write: WriteId,
    /// The WAL's files are copies, which become this node's own once `identity_write` completes.
    pub are_files_copied: bool,
    next_state_refresh_at: Duration,
    /// Until then, unwritten entries wait for later ones. No timer but the tick ends that.
    deferred_until: Option<Duration>,

    issued: WriteId,
    completed: WriteId,
    pending: VecDeque<PendingWrite>,
    held_messages: VecDeque<HeldMessage>,

    pub boot_sync_count: u64,
    pub sync_count: u64,
    pub last_latency: Duration,
    /// How long the oldest of the writes that completed last had been pending.
    last_group_latency: Duration,
    pub is_disk_full: bool,
}

struct PendingWrite {
    id: WriteId,
    /// The log is durable up to here once the write completes. Lowered when entries are replaced.
    last_index: u64,
    issued_at: Duration,
}

struct HeldMessage {
    write: WriteId,
    to_id: RaftId,
    term: u64,
    message: GroupMessage,
}

impl Writes {
    /// Starts from a WAL that holds the log in memory, with this term, vote and sync count.
    pub fn resume(&mut self, term: u64, vote: RaftId, sync_count: u64) {
        self.written_vote = (term, vote);
        (self.boot_sync_count, self.sync_count) = (sync_count, sync_count);
    }

    /// Lets the unwritten entries wait, if the first of them arrived at `deferred_at`. `None` ends their wait.
    pub fn set_deferral(&mut self, deferred_at: Option<Duration>) {
        if deferred_at.is_none() || self.first_unwritten_index.is_none() {
            self.deferred_until = deferred_at.map(|deferred_at| deferred_at + MAX_WRITE_DEFERRAL);
        }
    }

    pub fn get_next_id(&self) -> WriteId {
        WriteId(self.issued.0 + 1)
    }

    pub fn is_completed(&self, id: WriteId) -> bool {
        id <= self.completed
    }

    pub fn is_wal_abandoned(&self) -> bool {
        self.is_wal_abandoned
    }

    pub fn abandon_wal(&mut self) {
        self.is_wal_abandoned = true;
        self.are_files_copied = false;
        self.restart_wal();
    }

    pub fn restart_wal(&mut self) {
        self.mark_unwritten(1);
        self.first_unwritten_index = None;
        self.needs_reset = true;
    }

    /// Notes that the log changed from `index` on.
    pub fn mark_unwritten(&mut self, index: u64) {
        self.first_unwritten_index = Some(self.first_unwritten_index.map_or(index, |first| first.min(index)));
        for write in self.pending.iter_mut().rev().take_while(|write| write.last_index >= index) {
            write.last_index = index - 1;
        }
    }

    /// Makes it durable that a configuration has committed. If every node forgot that in a power
    /// loss, the next election would need a majority of the previous voters, whose disks may be gone.
    pub fn record_membership_commit(&mut self, is_promoted: bool) {
        self.is_state_changed = true;
        if is_promoted {
            self.promotion_write = self.get_next_id();
        }
    }

    pub fn drop_messages_before(&mut self, term: u64) {
        self.held_messages.retain(|held| held.term >= term);
    }
}

impl Consensus {
    /// Notes that every write up to `id` is durable, and that the WAL then counted `sync_count` syncs.
    pub fn handle_write_completed(&mut self, now: Duration, id: WriteId, sync_count: u64) {
        self.advance_time(now);
        self.writes.last_group_latency = self.get_pending_write_age();
        let writes = &mut self.writes;
        assert!(id <= writes.issued, "write {} was never issued", id.0);
        let mut persisted_index = 0;
        while let Some(write) = writes.pending.pop_front_if(|write| write.id <= id) {
            persisted_index = write.last_index;
            writes.last_latency = self.run_time - write.issued_at;
            self.stalls.write_latency.record(self.now, writes.last_latency);
        }
        let completes_identity = writes.completed < writes.identity_write && writes.identity_write <= id;
        writes.completed = writes.completed.max(id);
        writes.is_disk_full = false;
        if completes_identity {
            // Earlier counts may be those of a discarded WAL.
            (writes.boot_sync_count, writes.sync_count) = (0, 0);
            if std::mem::take(&mut writes.are_files_copied) {
                self.outputs.push_back(Output::AdoptWalFiles);
                // Until the files are adopted, a restart gives the id up, so it is not durable yet.
                writes.identity_write = writes.get_next_id();
                writes.is_state_changed = true;
            }
            self.probe_now();
        }
        self.writes.sync_count = self.writes.sync_count.max(sync_count);
        if let Some(LogPosition { term, index }) = self.get_log().get_position(persisted_index) {
            self.raft.on_persist_entries(index, term);
            self.observe_raft();
        }
        self.release_messages();
    }

    /// Notes that a write failed for lack of space. The caller retries it until it completes.
    pub fn handle_disk_full(&mut self, now: Duration) {
        self.advance_time(now);
        self.writes.is_disk_full = true;
        self.needs_maintenance = true;
    }

    pub(crate) fn get_pending_write_age(&self) -> Duration {
        self.writes.pending.front().map_or(Duration::ZERO, |write| self.run_time - write.issued_at)
    }

    /// Returns the duration of the last write, or the age of a pending one if that is longer.
    pub(crate) fn get_write_latency(&self) -> Duration {
        self.writes.last_group_latency.max(self.get_pending_write_age())
    }

    pub(crate) fn is_disk_stalled(&self) -> bool {
        self.writes.is_disk_full || self.get_pending_write_age() >= self.config.timeouts.stall
    }

    pub(crate) fn is_identity_durable(&self) -> bool {
        self.writes.is_completed(self.writes.identity_write)
    }

    fn is_vote_written(&self) -> bool {
        self.writes.written_vote == (self.raft.term, self.raft.vote)
    }

    pub(crate) fn is_vote_durable(&self) -> bool {
        self.is_vote_written() && self.writes.is_completed(self.writes.vote_write)
    }

    fn has_unwritten_state(&self) -> bool {
        self.writes.is_state_changed || self.writes.needs_reset || !self.is_vote_written()
    }

    fn has_unwritten_changes(&self) -> bool {
        self.has_unwritten_state() || self.writes.first_unwritten_index.is_some()
    }

    pub(crate) fn is_everything_durable(&self) -> bool {
        !self.has_unwritten_changes() && self.writes.pending.is_empty()
    }

    /// Sends a message once the present log, term and vote are durable.
    pub(crate) fn send_when_durable(&mut self, to_id: RaftId, term: u64, message: GroupMessage) {
        let write = if self.has_unwritten_changes() { self.writes.get_next_id() } else { self.writes.issued };
        let held = HeldMessage { write, to_id, term, message };
        if self.writes.is_completed(write) {
            return self.send_to_id(to_id, term, held.message);
        }
        self.writes
            .held_messages
            .pop_back_if(|previous| previous.write == write && held.supersedes(previous));
        self.writes.held_messages.push_back(held);
    }

    fn release_messages(&mut self) {
        let completed = self.writes.completed;
        while let Some(held) = self.writes.held_messages.pop_front_if(|held| held.write <= completed) {
            let next = self.writes.held_messages.front();
            if next.is_some_and(|next| next.write <= completed && next.supersedes(&held)) {
                continue;
            }
            if !matches!(held.message, GroupMessage::AppendAccepted { .. }) {
                // The election can only now proceed.
                self.restart_election_timer();
            }
            self.send_to_id(held.to_id, held.term, held.message);
        }
    }

    /// Writes a new identity at once, into a new WAL if the old one was abandoned.
    pub(crate) fn write_identity(&mut self) {
        if std::mem::take(&mut self.writes.is_wal_abandoned) {
            self.outputs.push_back(Output::CreateWal);
        }
        self.writes.identity_write = self.writes.get_next_id();
        self.writes.is_state_changed = true;
        self.flush_write();
    }

    pub(crate) fn flush_write(&mut self) {
        if self.writes.deferred_until.is_some_and(|until| self.now < until) && !self.has_unwritten_state() {
            return;
        }
        self.writes.deferred_until = None;
        let Some(identity) =
            self.identity.as_ref().filter(|_| !self.writes.is_wal_abandoned && self.has_unwritten_changes())
        else {
            return;
        };
        let id = self.writes.get_next_id();
        let is_vote_changed = !self.is_vote_written();
        let (writes, log) = (&mut self.writes, self.raft.store());
        if is_vote_changed {
            (writes.written_vote, writes.vote_write) = ((self.raft.term, self.raft.vote), id);
        }
        let LogPosition { term, index } = log.get_base();
        let reset = std::mem::take(&mut writes.needs_reset)
            .then_some(curlew_storage::LogPosition { index: LogIndex(index), term: Term(term) });
        let entries: Vec<_> = (writes.first_unwritten_index.take().unwrap_or(u64::MAX)
            ..=log.get_last_index())
            .map(|index| {
                let entry = log.get_entry(index);
                let kind = if entry.is_membership { MEMBERSHIP_KIND } else { DATA_KIND };
                LogEntry { index: LogIndex(index), term: Term(entry.term), kind, data: entry.data.clone() }
            })
            .collect();
        // A log with a configuration must also record that the previous one committed. Otherwise this
        // node could campaign, after a restart, in a configuration that is two changes old.
        let needs_state = std::mem::take(&mut writes.is_state_changed)
            || is_vote_changed
            || reset.is_some()
            || self.now >= writes.next_state_refresh_at
            || entries.iter().any(|entry| entry.kind == MEMBERSHIP_KIND);
        let state = needs_state.then(|| {
            writes.next_state_refresh_at = self.now + STATE_REFRESH_INTERVAL;
            let state = StoredState {
                identity: identity.clone(),
                is_distrusted: self.condition == Condition::Damaged,
                is_forked: self.rejoin.is_forked,
                seal: self.seal.get_seal().cloned(),
                term: self.raft.term,
                vote: self.raft.vote,
                commit_index: self.raft.raft_log.committed,
                expects_checkpoint: self.catch_up.expectation_write.is_some(),
                sync_records: self.peers.sync_records.clone(),
            };
            state.encode()
        });
        writes.issued = id;
        writes.pending.push_back(PendingWrite {
            id,
            last_index: log.get_last_index(),
            issued_at: self.run_time,
        });
        self.outputs.push_back(Output::Write { id, batch: WalBatch { reset, entries, state } });
    }
}

impl HeldMessage {
    /// Returns whether this message makes `earlier` redundant.
    fn supersedes(&self, earlier: &Self) -> bool {
        (self.to_id, self.term) == (earlier.to_id, earlier.term)
            && match (&self.message, &earlier.message) {
                (
                    GroupMessage::AppendAccepted { index },
                    GroupMessage::AppendAccepted { index: earlier_index },
                ) => index >= earlier_index,
                (message, earlier_message) => message == earlier_message,
            }
    }
}
