//! The writes that the caller has been asked to make, and the messages that wait for them.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use curlew_storage::{LogEntry, WalBatch};
use curlew_types::{LogIndex, Term};
use serde::{Deserialize, Serialize};

use crate::api::{Output, WriteId};
use crate::context::Context;
use crate::error::StartError;
use crate::group::{Changes, RaftGroup};
use crate::log::{DATA_KIND, MEMBERSHIP_KIND};
use crate::membership::{LogPosition, NO_ID, RaftId};
use crate::message::GroupMessage;
use crate::peers::SyncRecord;
use crate::seal::Seal;
use crate::stalls::Stall;
use crate::trust::Identity;

/// Versions 1 to 3 lack the retired epochs and the seal. Version 2 implies `is_forked`, and version 3 appends it.
const STATE_VERSION: u8 = 4;
/// How often a write of entries also refreshes the commit index and the peers' sync counts.
const STATE_REFRESH_INTERVAL: Duration = Duration::from_millis(20);
/// How long entries that the leader does not wait for are collected into one write.
const MAX_WRITE_DEFERRAL: Duration = Duration::from_millis(8);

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
        Ok(state.ok().filter(|state| state.identity.id != NO_ID))
    }
}

#[derive(Default)]
pub(crate) struct Writes {
    /// The WAL does not hold the log in memory. Nothing is written until a new id replaces it.
    is_wal_abandoned: bool,
    /// The next write has to carry the state, even if the term and vote are unchanged.
    is_state_changed: bool,
    /// The next write restarts the WAL after the log's base.
    needs_reset: bool,
    first_unwritten_index: Option<u64>,
    /// The term and vote of the latest write, and that write.
    written_vote: (u64, RaftId),
    vote_write: WriteId,
    identity_write: WriteId,
    /// The write that records the end of the joint configuration that made this node a voter.
    promotion_write: WriteId,
    /// The WAL's files are copies, which become this node's own once `identity_write` completes.
    are_files_copied: bool,
    next_state_refresh_at: Duration,
    /// Until then, unwritten entries wait for later ones. No timer but the tick ends that.
    deferred_until: Option<Duration>,

    issued: WriteId,
    completed: WriteId,
    pending: VecDeque<PendingWrite>,
    held_messages: VecDeque<HeldMessage>,

    /// How long the oldest of the writes that completed last had been pending.
    last_group_latency: Option<Duration>,
    is_disk_full: bool,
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

fn get_vote(group: &RaftGroup) -> (u64, RaftId) {
    (group.get_term(), group.get_state().vote)
}

impl Writes {
    /// Starts from a WAL that holds the log, term and vote of `group`.
    pub fn new(group: &RaftGroup, are_files_copied: bool) -> Self {
        Self { written_vote: get_vote(group), are_files_copied, ..Self::default() }
    }

    /// Lets the unwritten entries wait, if the first of them arrived at `deferred_at`. `None` ends their wait.
    pub fn set_deferral(&mut self, deferred_at: Option<Duration>) {
        if deferred_at.is_none() || self.first_unwritten_index.is_none() {
            self.deferred_until = deferred_at.map(|deferred_at| deferred_at + MAX_WRITE_DEFERRAL);
        }
    }

    /// Makes the next write carry the state, and returns that write.
    pub fn mark_state_changed(&mut self) -> WriteId {
        self.is_state_changed = true;
        WriteId(self.issued.0 + 1)
    }

    pub fn get_completed(&self) -> WriteId {
        self.completed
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

    pub fn record_changes(&mut self, changes: &Changes) {
        if let Some(index) = changes.first_index {
            self.mark_unwritten(index);
        }
        // If every node forgot that a configuration has committed, the next election would need a majority of the
        // previous voters, whose disks may be gone.
        self.is_state_changed |= changes.has_committed_membership;
        if changes.is_promoted {
            self.promotion_write = self.mark_state_changed();
        }
    }

    pub fn record_disk_full(&mut self) {
        self.is_disk_full = true;
    }

    pub fn is_disk_full(&self) -> bool {
        self.is_disk_full
    }

    pub fn get_pending_age(&self, run_time: Duration) -> Duration {
        self.pending.front().map_or(Duration::ZERO, |write| run_time - write.issued_at)
    }

    /// Returns the duration of the last write, or the age of a pending one if that is longer. Before its first
    /// write a node must not pass for fast.
    pub fn get_latency(&self, run_time: Duration) -> Duration {
        self.last_group_latency.unwrap_or(Duration::MAX).max(self.get_pending_age(run_time))
    }

    pub fn is_identity_durable(&self) -> bool {
        self.identity_write <= self.completed
    }

    pub fn is_promotion_durable(&self) -> bool {
        self.promotion_write <= self.completed
    }

    pub fn is_vote_durable(&self, group: &RaftGroup) -> bool {
        self.written_vote == get_vote(group) && self.vote_write <= self.completed
    }

    fn has_unwritten_state(&self, group: &RaftGroup) -> bool {
        self.is_state_changed || self.needs_reset || self.written_vote != get_vote(group)
    }

    /// Returns the write after which the present log, term and vote are durable.
    fn get_covering_write(&self, group: &RaftGroup) -> WriteId {
        let has_changes = self.has_unwritten_state(group) || self.first_unwritten_index.is_some();
        WriteId(self.issued.0 + u64::from(has_changes))
    }

    pub fn is_everything_durable(&self, group: &RaftGroup) -> bool {
        self.get_covering_write(group) <= self.completed
    }

    /// Sends a message once the present log, term and vote are durable.
    pub fn send_when_durable(
        &mut self,
        context: &mut Context,
        group: &RaftGroup,
        to_id: RaftId,
        term: u64,
        message: GroupMessage,
    ) {
        let write = self.get_covering_write(group);
        if write <= self.completed {
            return context.send_to_id(to_id, term, message);
        }
        let held = HeldMessage { write, to_id, term, message };
        self.held_messages.pop_back_if(|previous| previous.write == write && held.supersedes(previous));
        self.held_messages.push_back(held);
    }

    pub fn drop_messages_before(&mut self, term: u64) {
        self.held_messages.retain(|held| held.term >= term);
    }

    /// Sends the messages whose writes have completed. Returns whether one of them is part of an election.
    pub fn release_messages(&mut self, context: &mut Context) -> bool {
        let mut has_vote = false;
        while let Some(held) = self.held_messages.pop_front_if(|held| held.write <= self.completed) {
            let next = self.held_messages.front();
            if !next.is_some_and(|next| next.write <= self.completed && next.supersedes(&held)) {
                has_vote |= !matches!(held.message, GroupMessage::AppendAccepted { .. });
                context.send_to_id(held.to_id, held.term, held.message);
            }
        }
        has_vote
    }

    /// Notes that every write up to `id` is durable. Returns the last index and the latency of the last of them.
    pub fn complete_writes(&mut self, context: &mut Context, id: WriteId) -> Option<(u64, Duration)> {
        assert!(id <= self.issued, "write {} was never issued", id.0);
        let latency = *self.last_group_latency.insert(self.get_pending_age(context.run_time));
        context.stalls.record_stall(context.now, Stall::WriteLatency, latency);
        if self.completed < self.identity_write && self.identity_write <= id {
            // Earlier counts may be those of a discarded WAL.
            (context.sender.boot_sync_count, context.sender.sync_count) = (0, 0);
            if std::mem::take(&mut self.are_files_copied) {
                context.outputs.push_back(Output::AdoptWalFiles);
                // Until the files are adopted, a restart gives the id up, so it is not durable yet.
                self.identity_write = self.mark_state_changed();
            }
            context.probe_now();
        }
        (self.completed, self.is_disk_full) = (self.completed.max(id), false);
        let last = std::iter::from_fn(|| self.pending.pop_front_if(|write| write.id <= id)).last()?;
        Some((last.last_index, context.run_time - last.issued_at))
    }

    /// Makes the next write store a new identity, in a new WAL if the old one was abandoned.
    pub fn mark_identity_changed(&mut self, context: &mut Context) {
        if std::mem::take(&mut self.is_wal_abandoned) {
            context.outputs.push_back(Output::CreateWal);
        }
        self.identity_write = self.mark_state_changed();
    }

    /// Returns the write of everything that has changed, unless it may wait.
    pub fn poll_write(
        &mut self,
        context: &Context,
        group: &RaftGroup,
        build_state: impl FnOnce() -> StoredState,
    ) -> Option<Output> {
        let has_unwritten_state = self.has_unwritten_state(group);
        self.deferred_until.take_if(|until| context.now >= *until || has_unwritten_state);
        let (id, log) = (self.get_covering_write(group), group.get_log());
        if self.deferred_until.is_some() || self.is_wal_abandoned || id == self.issued {
            return None;
        }
        if self.written_vote != get_vote(group) {
            (self.written_vote, self.vote_write) = (get_vote(group), id);
        }
        let LogPosition { term, index } = log.get_base();
        let reset = std::mem::take(&mut self.needs_reset)
            .then_some(curlew_storage::LogPosition { index: LogIndex(index), term: Term(term) });
        let last_index = log.get_last_index();
        let entries: Vec<_> = (self.first_unwritten_index.take().unwrap_or(u64::MAX)..=last_index)
            .map(|index| {
                let entry = log.get_entry(index);
                let kind = if entry.is_membership { MEMBERSHIP_KIND } else { DATA_KIND };
                LogEntry { index: LogIndex(index), term: Term(entry.term), kind, data: entry.data.clone() }
            })
            .collect();
        // A log with a configuration must also record that the previous one committed. Otherwise this
        // node could campaign, after a restart, in a configuration that is two changes old.
        let needs_state = has_unwritten_state
            || context.now >= self.next_state_refresh_at
            || entries.iter().any(|entry| entry.kind == MEMBERSHIP_KIND);
        let state = needs_state.then(|| {
            self.next_state_refresh_at = context.now + STATE_REFRESH_INTERVAL;
            build_state().encode()
        });
        (self.issued, self.is_state_changed) = (id, false);
        self.pending.push_back(PendingWrite { id, last_index, issued_at: context.run_time });
        Some(Output::Write { id, batch: WalBatch { reset, entries, state } })
    }
}

impl HeldMessage {
    /// Returns whether this message makes `earlier` redundant.
    fn supersedes(&self, earlier: &Self) -> bool {
        use GroupMessage::AppendAccepted;
        (self.to_id, self.term) == (earlier.to_id, earlier.term)
            && match (&self.message, &earlier.message) {
                (AppendAccepted { index }, AppendAccepted { index: earlier_index }) => index >= earlier_index,
                (message, earlier_message) => message == earlier_message,
            }
    }
}
