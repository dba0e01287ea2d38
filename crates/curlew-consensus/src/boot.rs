//! Decides, from what is on the disk at start, how far a node can trust itself.

use std::sync::Arc;
use std::time::Duration;

use curlew_storage::{LoadLimit, LogEntry, SalvagedLog, Wal, WalContents, WalRecovery};
use curlew_types::{Epoch, LogIndex};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::api::{Output, WriteId};
use crate::applier::{Applier, CheckpointNeed};
use crate::cluster_match::explain_unconfirmed_cluster;
use crate::config::{Config, Timeouts};
use crate::context::Context;
use crate::election::Election;
use crate::error::StartError;
use crate::group::{GroupState, RaftGroup};
use crate::log::{DATA_KIND, Log, MEMBERSHIP_KIND, convert_entry, is_valid_entry};
use crate::membership::{AppliedState, CommittedEntry, History, LogPosition};
use crate::message::{Condition, Sender};
use crate::node::Node;
use crate::sealing::set_successor;
use crate::trust::{AbandonedFiles, Damage, Trust};
use crate::writes::{StoredState, Writes};

/// The latest checkpoint in the data directory at start.
#[derive(Clone, Debug)]
pub enum LocalCheckpoint {
    /// There is none. The applied state is empty.
    Absent,
    /// The caller has loaded it as its applied state.
    Intact(AppliedState),
    /// It is corrupt or incomplete. The applied state is empty.
    Damaged,
    /// The device failed to read it, so it may be intact. The applied state is empty.
    Unreadable,
}

/// What `Wal::open` found, without the open file.
#[derive(Clone, Debug)]
pub enum StoredLog {
    /// Nothing was ever synced.
    Empty,
    /// The log is whole, in the files that this node wrote.
    Intact(WalContents),
    /// The log is whole, but its files are copies.
    Copied(WalContents),
    /// Synced data is corrupt, missing or unreadable.
    Damaged {
        /// The damage, for operators.
        reason: String,
        /// The device failed to read the log, so it may be intact.
        is_unreadable: bool,
        /// What is intact, with the entries that continue the checkpoint.
        salvaged: SalvagedLog,
    },
}

impl StoredLog {
    /// Returns the limit that loads what a running node keeps in memory: the newest `memory_bytes` of the log, and
    /// whatever is not known to be committed.
    pub fn create_load_limit(checkpoint_index: LogIndex, memory_bytes: u64) -> LoadLimit {
        let read_commit_index = Self::decode_commit_index;
        LoadLimit { memory_bytes, checkpoint_index, read_commit_index, data_kind: DATA_KIND }
    }

    /// Returns all entries after the checkpoint of `applied`, and the stored commit index. That is a lower bound: later
    /// entries may have been acknowledged. The log must have been opened without a load limit. It returns `None` if the
    /// log does not connect to the checkpoint. Of a damaged log it returns the entries before the first gap.
    pub fn list_entries_after(&self, applied: &AppliedState) -> Option<(Vec<CommittedEntry>, LogIndex)> {
        let contents = match self {
            Self::Empty => return None,
            Self::Intact(contents) | Self::Copied(contents) => contents,
            Self::Damaged { salvaged, .. } => salvaged.find_run(applied.index)?,
        };
        let state = StoredState::decode(contents.state.as_deref()?).ok()??;
        let log = build_log(contents.clone()).filter(|log| {
            log.contains(applied.get_position()) && is_same_history(log, state.identity.history, applied)
        })?;
        let entries = (applied.index.0 + 1..=log.get_last_index())
            .map(|index| log.build_committed_entry(index, log.get_entry(index).clone()));
        Some((entries.collect(), LogIndex(state.commit_index).max(applied.index)))
    }

    /// Returns an entry that had committed when `state`, which are a log's state bytes, was written.
    pub fn decode_commit_index(state: &[u8]) -> LogIndex {
        LogIndex(StoredState::decode(state).ok().flatten().map_or(0, |state| state.commit_index))
    }

    /// Returns the epoch of the id that wrote `state`, which are a log's state bytes.
    pub fn decode_epoch(state: &[u8]) -> Option<Epoch> {
        Some(Epoch(StoredState::decode(state).ok()??.identity.history.epoch))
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
            WalRecovery::Damaged { reason, salvaged } => (
                None,
                Self::Damaged { reason: reason.to_string(), is_unreadable: reason.is_unreadable, salvaged },
            ),
        }
    }
}

/// Returns a node without data or id.
fn create_node(config: Config, now: Duration) -> Node {
    let mut rng = ChaCha8Rng::seed_from_u64(config.seed);
    let sender = Sender { boot_id: rng.random(), ..Sender::default() };
    let (run_time, peers, stalls, outputs) = Default::default();
    let mut context =
        Context { config, rng, now, run_time, sender, peers, stalls, outputs, needs_maintenance: true };
    context.peers.set_time(now);
    let state = GroupState { id: context.draw_raft_id(), ..GroupState::default() };
    let group = RaftGroup::new(state, Log::default(), Arc::default());
    let election = Election::new(context.config.timeouts);
    let (writes, leadership, freshness, reads, applier, trust, seal, paths, candidacy) = Default::default();
    Node {
        context,
        group,
        writes,
        election,
        leadership,
        freshness,
        reads,
        applier,
        trust,
        seal,
        paths,
        candidacy,
        tail_requests: Default::default(),
        unconfirmed_cluster_reason: None,
        first_unconfirmed_seq: None,
    }
}

pub(crate) fn boot_node(
    config: Config,
    log: StoredLog,
    checkpoint: LocalCheckpoint,
    now: Duration,
) -> Result<Node, StartError> {
    let Timeouts { heartbeat, min_election, max_election, .. } = config.timeouts;
    if heartbeat.is_zero() || heartbeat * 3 > min_election || min_election >= max_election {
        return Err(StartError::InvalidTimeouts(config.timeouts));
    }
    if !config.peers.contains_key(&config.name) {
        return Err(StartError::NameNotInPeers(config.name));
    }
    let state = match &log {
        StoredLog::Empty => None,
        StoredLog::Damaged { salvaged, .. } => salvaged.state.as_deref(),
        StoredLog::Intact(contents) | StoredLog::Copied(contents) => {
            if let Some(entry) = contents.entries.iter().find(|entry| entry.kind > MEMBERSHIP_KIND) {
                return Err(StartError::UnknownEntryKind(entry.kind));
            }
            contents.state.as_deref()
        }
    };
    let state = StoredState::decode(state.unwrap_or_default())?;
    let identity = state.as_ref().map(|state| state.identity.clone());
    let is_forked = state.as_ref().is_some_and(|state| state.is_forked)
        || matches!(&log, StoredLog::Damaged { salvaged, .. } if salvaged.has_fork_mark);
    let mut node = create_node(config, now);
    node.context.outputs.extend(is_forked.then_some(Output::SetForkMark(true)));
    node.seal.replace_seal(now, state.as_ref().and_then(|state| state.seal.clone()));

    let is_checkpoint_unreadable = matches!(checkpoint, LocalCheckpoint::Unreadable);
    let has_damaged_checkpoint = is_checkpoint_unreadable || matches!(checkpoint, LocalCheckpoint::Damaged);
    let has_read_error =
        is_checkpoint_unreadable || matches!(log, StoredLog::Damaged { is_unreadable: true, .. });
    let applied =
        if let LocalCheckpoint::Intact(applied) = checkpoint { applied } else { Default::default() };
    let is_copied = matches!(log, StoredLog::Copied(_));
    let abandoned_files = describe_abandoned_files(&log, state.as_ref(), &applied);
    let mut intact_prefix = None;
    let damage = match (log, state) {
        (StoredLog::Empty, _) if applied.index.0 == 0 && !has_damaged_checkpoint => {
            node.writes.abandon_wal();
            None
        }
        (StoredLog::Empty, _) => Some("its log is missing".to_owned()),
        (StoredLog::Damaged { reason, salvaged, .. }, _) => {
            // After a read error, a restart may load all of the log.
            intact_prefix = salvaged.find_run(applied.index).filter(|_| !has_read_error).cloned();
            Some(format!("its log is damaged: {reason}"))
        }
        (_, None) => Some("its log has no readable state".to_owned()),
        // The checkpoint may be ahead of this log, which must not continue beside it.
        (_, Some(state)) if is_checkpoint_unreadable && state.expects_checkpoint => {
            Some("its checkpoint cannot be read".to_owned())
        }
        (StoredLog::Intact(contents) | StoredLog::Copied(contents), Some(state)) => {
            resume_log(&mut node, state, contents, &applied, is_copied).err().map(str::to_owned)
        }
    };
    if let Some(mut reason) = damage {
        let is_restore_interrupted = applied.index.0 == 1 && identity.is_none() && !has_read_error;
        if is_restore_interrupted {
            reason += " (if a crash interrupted `curlew restore`, repeat it)";
        }
        if intact_prefix.and_then(|prefix| resume_prefix(&mut node, prefix, &applied)).is_none() {
            // Only the checkpoint is left. The stored id no longer vouches for it.
            node.trust = Trust::new(Condition::Damaged, identity.clone().filter(|_| applied.index.0 == 0), 0);
            node.restart_log_after(&applied);
        }
        // The damage may have hit every node. The files stay until a leader admits this one.
        node.writes.abandon_wal();
        node.writes.mark_unwritten(node.group.get_log().get_base().index + 1);
        node.distrust_id(Damage {
            reason,
            has_read_error,
            is_restore_interrupted,
            is_forked,
            has_damaged_checkpoint,
            abandoned_files,
        });
        // What is left may be from before the recovery that this node took part in.
        if let Some((own, loaded)) = identity.zip(node.get_own_history())
            && own.retired_epochs.contains(&loaded.epoch)
            && !node.seal.is_sealed()
        {
            set_successor(&mut node, own.history.epoch);
        }
    } else if has_damaged_checkpoint && !is_checkpoint_unreadable {
        // An unreadable one stays until the next checkpoint replaces it.
        node.applier.discard_state(&mut node.context);
    }
    node.observe_group();
    node.unconfirmed_cluster_reason = explain_unconfirmed_cluster(&node.context);
    match node.group.get_log_end_membership().find_name(node.context.sender.id) {
        Some(owner) if node.trust.get_condition().has_valid_id() && *owner != node.context.config.name => {
            Err(StartError::WrongName(owner.clone()))
        }
        _ => Ok(node),
    }
}

/// Returns what a node gives up if it cannot resume `log`, or `None` if it has already kept that log.
fn describe_abandoned_files(
    log: &StoredLog,
    state: Option<&StoredState>,
    applied: &AppliedState,
) -> Option<AbandonedFiles> {
    let history = state.map(|state| state.identity.history);
    let (last, is_end_unreadable) = match log {
        StoredLog::Empty => Default::default(),
        StoredLog::Damaged { salvaged, .. } => (salvaged.last_nonempty, salvaged.is_end_unreadable),
        StoredLog::Intact(contents) | StoredLog::Copied(contents) => {
            // A checkpoint of the successor replaces the data of another history only after that was kept.
            let successor = state.and_then(|state| state.seal.as_ref()?.successor);
            if successor == Some(applied.get_epoch().0) && history != Some(applied.membership.history) {
                return None;
            }
            let (evicted, loaded) = contents.entries.split_at(contents.evicted.len());
            let last = loaded.iter().rfind(|entry| !entry.data.is_empty()).or(evicted.last());
            (last.map_or(contents.base, LogEntry::get_position), false)
        }
    };
    let last_nonempty = LogPosition { term: last.term.0, index: last.index.0 };
    Some(AbandonedFiles { history, last_nonempty, is_end_unreadable })
}

/// Loads the entries of a damaged log that continue the checkpoint of `applied`, unless there are none. They are what an
/// older copy of the disk would hold, so they serve a forced recovery, and vouch for no id.
fn resume_prefix(node: &mut Node, prefix: WalContents, applied: &AppliedState) -> Option<()> {
    let (stored, last) = (StoredState::decode(prefix.state.as_deref()?).ok()??, prefix.entries.last()?);
    if prefix.entries.iter().any(|entry| entry.kind > MEMBERSHIP_KIND) {
        return None;
    }
    // The frame with a later state may be damaged.
    let (term, commit_index) = (stored.term.max(last.term.0), stored.commit_index.min(last.index.0));
    let state = StoredState { term, commit_index, expects_checkpoint: false, ..stored };
    resume_log(node, state, prefix, applied, false).ok()?;
    node.context.outputs.retain(|output| !matches!(output, Output::CompactWal { .. }));
    Some(())
}

/// Loads a whole log, or returns why it is of no use beside the checkpoint of `applied`.
fn resume_log(
    node: &mut Node,
    state: StoredState,
    contents: WalContents,
    applied: &AppliedState,
    is_copied: bool,
) -> Result<(), &'static str> {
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

    let covered_index = if is_connected { checkpoint.index } else { 0 };
    let commit_index = state.commit_index.max(log.get_evicted_index()).max(covered_index);
    let membership = (log.get_memberships().iter().rev())
        .find(|membership| (checkpoint.index..=commit_index).contains(&membership.position.index))
        .map_or_else(|| Arc::clone(&applied.membership), Arc::clone);
    let group_state = GroupState { id: state.identity.id, term: state.term, vote: state.vote, commit_index };
    node.group = RaftGroup::new(group_state, log, Arc::clone(&membership));
    node.writes = Writes::new(&node.group, is_copied);
    (node.context.sender.boot_sync_count, node.context.sender.sync_count) = (sync_count, sync_count);
    node.context.peers.set_sync_records(state.sync_records);
    node.trust = Trust::new(Condition::Quarantined, Some(state.identity), last.index);
    let build_damage =
        |reason: &str| Damage { reason: reason.into(), is_forked: state.is_forked, ..Damage::default() };
    if state.is_distrusted {
        node.trust.record_damage(Condition::Damaged, build_damage("its id was given up before this start"));
    } else if is_copied {
        node.trust.record_damage(Condition::Copied, build_damage("its files are copies, which may be old"));
    }
    node.learn_membership(&membership);
    node.applier = Applier::new(checkpoint.index);
    let need = CheckpointNeed::CatchUp { min_index: 0, write: WriteId::default() };
    node.applier.set_need(state.expects_checkpoint.then_some(need));
    if !is_connected {
        node.restart_log_after(applied);
    } else if let through @ 1.. = node.group.get_log().get_base().index {
        // The files may hold older entries, which the checkpoint covers and the caller did not load.
        node.context.outputs.push_back(Output::CompactWal { through: LogIndex(through) });
    }
    Ok(())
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
        let (index, entry) = (stored.index.0, convert_entry(stored));
        if index != last.index + 1 || !is_valid_entry(&entry, index, last.term) {
            return None;
        }
        match evicted.next() {
            Some(summary) => log.push_evicted(summary, entry),
            None => log.put(index, entry),
        }
    }
    Some(log)
}
