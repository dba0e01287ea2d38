//! Decides, from what is on the disk at start, how far a node can trust itself.

use std::sync::Arc;
use std::time::Duration;

use curlew_storage::{LoadLimit, Wal, WalContents, WalRecovery};
use curlew_types::LogIndex;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

use crate::api::{Config, LocalCheckpoint, Output, StartError, Timeouts, WriteId};
use crate::consensus::{ApplierProgress, Consensus};
use crate::group::{build_hard_state, build_raft};
use crate::log::{Log, is_valid_entry};
use crate::membership::{AppliedState, CommittedEntry, History, LogPosition, Membership};
use crate::message::{Condition, WireEntry};
use crate::rejoin::draw_raft_id;
use crate::writes::{DATA_KIND, MEMBERSHIP_KIND, StoredState};

/// What `Wal::open` found, without the open file.
#[derive(Clone, Debug)]
pub enum StoredLog {
    /// Nothing was ever synced.
    Empty,
    /// The log is whole, in the files that this node wrote.
    Intact(WalContents),
    /// The log is whole, but its files are copies.
    Copied(WalContents),
    /// Synced data is corrupt or missing.
    Damaged {
        /// The damage, for operators.
        reason: String,
        /// The last readable state bytes.
        state: Option<bytes::Bytes>,
    },
    /// The device failed to read the log, so it may be intact.
    Unreadable {
        /// The error, for operators.
        reason: String,
        /// The last readable state bytes.
        state: Option<bytes::Bytes>,
    },
}

impl StoredLog {
    /// Returns the limit that loads what a running node keeps in memory: the newest `memory_bytes` of the log, and
    /// whatever is not known to be committed.
    pub fn create_load_limit(checkpoint_index: LogIndex, memory_bytes: u64) -> LoadLimit {
        let read_commit_index = |bytes: &[u8]| {
            LogIndex(StoredState::decode(bytes).ok().flatten().map_or(0, |state| state.commit_index))
        };
        LoadLimit { memory_bytes, checkpoint_index, read_commit_index, data_kind: DATA_KIND }
    }

    /// Returns all entries after the checkpoint of `applied`, and the stored commit index. That is a lower bound: later
    /// entries may have been acknowledged. The log must have been opened without a load limit. It returns `None` if the
    /// log is damaged, or does not connect to the checkpoint.
    pub fn list_entries_after(&self, applied: &AppliedState) -> Option<(Vec<CommittedEntry>, LogIndex)> {
        let (Self::Intact(contents) | Self::Copied(contents)) = self else { return None };
        let state = StoredState::decode(contents.state.as_deref()?).ok()??;
        let log = build_log(contents.clone()).filter(|log| {
            log.contains(applied.get_position()) && is_same_history(log, state.identity.history, applied)
        })?;
        let entries = (applied.index.0 + 1..=log.get_last_index())
            .map(|index| log.build_committed_entry(index, log.get_entry(index).clone()));
        Some((entries.collect(), LogIndex(state.commit_index).max(applied.index)))
    }

    /// Returns the data of every proposal in the log, which must have been opened without a load limit.
    pub fn list_proposals(&self) -> Vec<bytes::Bytes> {
        let (Self::Intact(contents) | Self::Copied(contents)) = self else { return Vec::new() };
        let proposals =
            contents.entries.iter().filter(|entry| entry.kind == DATA_KIND && !entry.data.is_empty());
        proposals.map(|entry| entry.data.clone()).collect()
    }

    /// Separates the open log, if there is one, from its contents. Without one,
    /// [`crate::Output::CreateWal`] precedes the first write.
    pub fn split(recovery: WalRecovery) -> (Option<Wal>, Self) {
        match recovery {
            WalRecovery::Empty => (None, Self::Empty),
            WalRecovery::Intact(wal, contents) => (Some(wal), Self::Intact(contents)),
            WalRecovery::Copied(wal, contents) => (Some(wal), Self::Copied(contents)),
            WalRecovery::Damaged { reason, state } if reason.is_unreadable => {
                (None, Self::Unreadable { reason: reason.to_string(), state })
            }
            WalRecovery::Damaged { reason, state } => {
                (None, Self::Damaged { reason: reason.to_string(), state })
            }
        }
    }
}

impl Consensus {
    /// Starts a node from its disk. It emits the committed entries after `checkpoint`.
    pub fn new(
        config: Config,
        log: StoredLog,
        checkpoint: LocalCheckpoint,
        now: Duration,
    ) -> Result<Self, StartError> {
        let Timeouts { heartbeat, min_election, max_election, .. } = config.timeouts;
        if heartbeat.is_zero() || heartbeat * 3 > min_election || min_election >= max_election {
            return Err(StartError::InvalidTimeouts(config.timeouts));
        }
        if !config.peers.contains_key(&config.name) {
            return Err(StartError::NameNotInPeers(config.name));
        }
        let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
        let raft = build_raft(
            draw_raft_id(&mut rng),
            Log::default(),
            build_hard_state(0, 0, 0),
            &Membership::default(),
        );
        let mut node = Self::assemble(config, rng, raft, now);

        let is_checkpoint_unreadable = matches!(checkpoint, LocalCheckpoint::Unreadable);
        let is_checkpoint_damaged =
            is_checkpoint_unreadable || matches!(checkpoint, LocalCheckpoint::Damaged);
        let has_read_error = is_checkpoint_unreadable || matches!(log, StoredLog::Unreadable { .. });
        let applied =
            if let LocalCheckpoint::Intact(applied) = checkpoint { applied } else { AppliedState::default() };
        let is_copied = matches!(log, StoredLog::Copied(_));
        let damage = match log {
            StoredLog::Empty if applied.index.0 == 0 && !is_checkpoint_damaged => {
                node.writes.abandon_wal();
                None
            }
            StoredLog::Empty => Some("its log is missing".to_owned()),
            StoredLog::Damaged { reason, state } | StoredLog::Unreadable { reason, state } => {
                if let Some(state) = StoredState::decode(&state.unwrap_or_default())? {
                    node.load_identity(&state);
                }
                Some(format!("its log is damaged: {reason}"))
            }
            StoredLog::Intact(contents) | StoredLog::Copied(contents) => {
                if let Some(entry) =
                    contents.entries.iter().find(|entry| ![DATA_KIND, MEMBERSHIP_KIND].contains(&entry.kind))
                {
                    return Err(StartError::UnknownEntryKind(entry.kind));
                }
                match StoredState::decode(contents.state.as_deref().unwrap_or_default())? {
                    // The checkpoint may be ahead of this log, which must not continue beside it.
                    Some(state) if is_checkpoint_unreadable && state.expects_checkpoint => {
                        node.load_identity(&state);
                        Some("its checkpoint cannot be read".to_owned())
                    }
                    Some(state) => node.resume(state, contents, &applied, is_copied).err().map(str::to_owned),
                    None => Some("its log has no readable state".to_owned()),
                }
            }
        };
        if let Some(mut reason) = damage {
            node.rejoin.has_read_error = has_read_error;
            node.rejoin.is_restore_interrupted =
                applied.index.0 == 1 && node.identity.is_none() && !has_read_error;
            if node.rejoin.is_restore_interrupted {
                reason += " (if a crash interrupted `curlew restore`, repeat it)";
            }
            // Only the checkpoint is left. The stored id no longer vouches for it.
            let identity = node.identity.take_if(|_| applied.index.0 > 0);
            node.restart_log_after(&applied);
            node.writes.abandon_wal();
            node.distrust(Condition::Damaged, reason);
            // The checkpoint may be from before the recovery that this node took part in.
            if let Some(identity) = identity.filter(|own| own.retired_epochs.contains(&applied.get_epoch().0))
                && !node.seal.is_sealed()
            {
                node.seal_for(identity.history.epoch);
            }
        }
        if let Some(owner) = node.get_log_end_membership().find_name(node.raft.id)
            && node.condition.has_valid_id()
            && *owner != node.config.name
        {
            return Err(StartError::WrongName(owner.clone()));
        }
        if is_checkpoint_damaged && node.writes.is_wal_abandoned() {
            // The damage may have hit every node. The files stay until a leader admits this one.
            node.applier.has_damaged_checkpoint = true;
        } else if is_checkpoint_damaged && !is_checkpoint_unreadable {
            // An unreadable one stays until the next checkpoint replaces it.
            node.discard_applied_state();
        }
        node.observe_raft();
        Ok(node)
    }

    fn load_identity(&mut self, state: &StoredState) {
        self.identity = Some(state.identity.clone());
        self.seal.replace_seal(self.now, state.seal.clone());
    }

    /// Loads a whole log, or returns why it is of no use beside the checkpoint of `applied`.
    fn resume(
        &mut self,
        state: StoredState,
        contents: WalContents,
        applied: &AppliedState,
        is_copied: bool,
    ) -> Result<(), &'static str> {
        self.load_identity(&state);
        let checkpoint = applied.get_position();
        if checkpoint.index > 0 && applied.get_cluster_id() != state.identity.history.cluster_id {
            return Err("its log and its checkpoint are of different clusters");
        }
        let sync_count = contents.sync_count;
        let log = build_log(contents).ok_or("its log holds an invalid entry")?;
        let last = log.get_last();
        if state.commit_index > last.index || state.term < last.term {
            return Err("its log contradicts its state");
        }
        let is_connected = log.contains(checkpoint) && is_same_history(&log, state.identity.history, applied);
        let is_install_interrupted = state.expects_checkpoint && checkpoint.index > state.commit_index;
        if !is_connected && !is_install_interrupted {
            return Err("its log does not connect to an intact checkpoint");
        }

        (self.rejoin.is_forked, self.rejoin.boot_last_index) = (state.is_forked, last.index);
        self.peers.sync_records = state.sync_records;
        self.writes.resume(state.term, state.vote, sync_count);
        self.writes.are_files_copied = is_copied;
        let commit_index = state.commit_index.max(log.get_evicted_index()).max(if is_connected {
            checkpoint.index
        } else {
            0
        });
        let membership = (log.get_memberships().iter().rev())
            .find(|membership| (checkpoint.index..=commit_index).contains(&membership.position.index))
            .map_or_else(|| Arc::clone(&applied.membership), Arc::clone);
        self.rebuild_raft(
            state.identity.id,
            log,
            build_hard_state(state.term, state.vote, commit_index),
            membership,
        );
        self.applier = ApplierProgress::starting_at(checkpoint.index);
        self.catch_up.checkpoint_index = checkpoint.index;
        self.catch_up.expectation_write = state.expects_checkpoint.then_some(WriteId::default());
        if !is_connected {
            self.restart_log_after(applied);
        } else if let through @ 1.. = self.get_log().get_base().index {
            // The files may hold older entries, which the checkpoint covers and the caller did not load.
            self.outputs.push_back(Output::CompactWal { through: LogIndex(through) });
        }
        (self.condition, self.rejoin.distrust_reason) = if state.is_distrusted {
            (Condition::Damaged, "its id was given up before this start".to_owned())
        } else if is_copied {
            (Condition::Copied, "its files are copies, which may be old".to_owned())
        } else {
            (Condition::Quarantined, String::new())
        };
        Ok(())
    }
}

/// Returns whether `log`, which an id of `history` wrote, can be the log of the checkpoint of `applied`. A
/// checkpoint that has replaced superseded data may end at an index and term that the old log has too.
fn is_same_history(log: &Log, history: History, applied: &AppliedState) -> bool {
    let actual = applied.membership.history;
    match log.get_memberships().iter().rfind(|membership| membership.position.index <= applied.index.0) {
        Some(membership) => membership.history == actual,
        None => applied.index.0 == 0 || actual == history || actual.recovery_count < history.recovery_count,
    }
}

fn build_log(contents: WalContents) -> Option<Log> {
    let mut log = Log::new(LogPosition { term: contents.base.term.0, index: contents.base.index.0 });
    let mut evicted = contents.evicted.into_iter();
    for stored in contents.entries {
        let last = log.get_last();
        let entry = WireEntry {
            term: stored.term.0,
            is_membership: stored.kind == MEMBERSHIP_KIND,
            data: stored.data,
        };
        if stored.index.0 != last.index + 1 || !is_valid_entry(&entry, stored.index.0, last.term) {
            return None;
        }
        match evicted.next() {
            Some(summary) => log.push_evicted(summary, entry),
            None => log.put(stored.index.0, entry),
        }
    }
    Some(log)
}
