//! Checks the promises while a run goes on, against each epoch's committed order.
//!
//! An entry counts as committed once any node's driver hands it to its applier. That precedes
//! whatever a client can see of it, so each reply and event is checked when it arrives. A committed
//! entry that is lost shows when another takes its index.

mod access;
mod calls;
mod commands;
mod directories;
mod epochs;
mod history;
mod live_list;
mod model;
mod monitor;
mod orders;
mod recovery;
mod restore;
mod size_limit;
mod steadiness;
mod streams;
mod task_starts;
mod waiting_tasks;
mod watched_queries;
mod watches;

use std::collections::BTreeMap;

use curlew_consensus::{AppliedState, CommittedEntry, EntryPayload, Status};
use curlew_replica::WorkId;
use curlew_state::{StateConfig, Version};
use curlew_types::internal_calls::ClaimId;
use curlew_types::{Cursor, Epoch, LogIndex, Seq, Term};

use self::calls::CallTable;
pub(crate) use self::calls::{CallIndex, ReadFloor};
#[cfg(test)]
pub(crate) use self::directories::{
    HeldRecords, copy_files, list_kept_cursors, list_kept_prefixes, load_end_cursor,
};
pub(crate) use self::epochs::EpochSource;
use self::epochs::{EpochRecord, measure_common_prefix};
use self::history::History;
pub(crate) use self::live_list::DEPLOY_ROOM;
#[cfg(test)]
pub(crate) use self::orders::ORDER_COUNT;
use self::recovery::RecoveryCheck;
pub(crate) use self::restore::BackupPosition;
pub(crate) use self::streams::StreamCheck;
pub(crate) use self::task_starts::TaskStarts;
pub(crate) use self::waiting_tasks::WaitingTasks;
pub(crate) use self::watched_queries::{WatchedCall, WatchedQuery};
pub(crate) use self::watches::WatchCheck;
#[cfg(test)]
pub(crate) use self::watches::WatchResult;
use crate::config::Config;
use crate::coverage::{Coverage, Path};
use crate::host::MAX_CLOCK_ERROR_MS;
use crate::world::HostId;

/// Names a log entry, and with it the whole prefix that it ends. The default is the empty prefix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct EntryId {
    pub epoch: Epoch,
    pub index: LogIndex,
    pub term: Term,
}

impl From<&AppliedState> for EntryId {
    fn from(applied: &AppliedState) -> Self {
        Self { epoch: applied.get_epoch(), index: applied.index, term: applied.term }
    }
}

pub(crate) struct Checker {
    pub calls: CallTable,
    pub coverage: Coverage,
    /// Whether a fault has happened that the cluster survives by starting a new epoch.
    pub may_change_epoch: bool,
    /// Whether members or their disks were lost, so that a new epoch may lack records that only they held.
    pub is_loss_accepted: bool,
    /// The calls, tasks and queries inside which a node has crashed.
    pub crashed_work: Vec<WorkId>,
    /// The end of the record that committed last.
    pub newest_cursor: Option<Cursor>,
    /// The empty history, then one for each epoch and for each branch that a forced recovery made.
    histories: Vec<History>,
    epochs: BTreeMap<Epoch, EpochRecord>,
    /// Each value that `newest_cursor` has had.
    commit_order: Vec<Cursor>,
    recovery: RecoveryCheck,
    /// Whether a node with data was no member when an epoch started, and so stayed in an earlier one.
    has_former_members: bool,
    /// The history that each entry first committed in, and the entry before it.
    entries: BTreeMap<EntryId, (usize, EntryId)>,
    /// The backup from which a node may found a cluster.
    restored_backup: Option<BackupPosition>,
    /// The first history of the last restore, or 0.
    restored_history_index: usize,
    state_config: StateConfig,
    pub keeps_all_history: bool,
}

impl Checker {
    pub fn new(config: &Config) -> Self {
        Self {
            calls: CallTable::default(),
            coverage: Coverage::default(),
            may_change_epoch: false,
            is_loss_accepted: false,
            crashed_work: Vec::new(),
            newest_cursor: None,
            histories: vec![History::new(
                config.speculation.is_some_and(|config| config.max_slow_trial_count == 0),
            )],
            epochs: BTreeMap::new(),
            commit_order: Vec::new(),
            recovery: RecoveryCheck::default(),
            has_former_members: false,
            entries: BTreeMap::from([(EntryId::default(), (0, EntryId::default()))]),
            restored_backup: None,
            restored_history_index: 0,
            state_config: config.state,
            keeps_all_history: config.keeps_all_history(),
        }
    }

    #[cfg(test)]
    pub fn get_last_seq(&self, epoch: Epoch) -> Seq {
        self.get_history(epoch).get_last_seq()
    }

    fn set_newest_cursor(&mut self, cursor: Cursor) {
        self.newest_cursor = Some(cursor);
        self.commit_order.push(cursor);
    }

    fn get_entry(&self, id: EntryId) -> &(CommittedEntry, Version) {
        let (history_index, _) =
            self.entries.get(&id).unwrap_or_else(|| panic!("P2: {id:?} has not committed"));
        let history = &self.histories[*history_index];
        &history.entries[history.count_entries_through(id.index) - 1]
    }

    pub fn describe_entry(&self, id: EntryId) -> String {
        let (entry, version) = self.get_entry(id);
        let members =
            entry.membership.as_ref().map_or(String::new(), |membership| format!(": {membership:?}"));
        format!("entry {} of term {}, through {}{members}", id.index, id.term, version.cursor())
    }

    /// Notes that `host`, which has `status`, commits `entry` after `last`, and advances `last`. Returns whether it is
    /// the first to.
    pub fn record_entry(
        &mut self,
        host: HostId,
        status: &Status,
        last: &mut EntryId,
        entry: &CommittedEntry,
        time_ms: u64,
    ) -> bool {
        assert_eq!(entry.index, last.index.next(), "P2: n{host} commits an entry out of order");
        let epoch = if let EntryPayload::Epoch(epoch) = entry.payload { epoch } else { last.epoch };
        let id = EntryId { epoch, index: entry.index, term: entry.term };
        let parent = std::mem::replace(last, id);
        let entry = &decompress_entry(entry);
        // A recovery commits the rest of its log too, whatever the old epoch's leader makes of those entries.
        let is_of_own_epoch = status.membership.get_epoch() == epoch;
        if let Some((_, expected_parent)) = self.entries.get(&id) {
            let is_same = parent == *expected_parent && *entry == self.get_entry(id).0;
            assert!(is_same, "P2: n{host} commits {id:?} with other contents, or after another entry");
            if is_of_own_epoch && status.has_majority {
                self.confirm_entry(host, id);
            }
            return false;
        }
        let (mut history_index, _) = self.entries[&parent];
        let entry_count = self.histories[history_index].count_entries_through(parent.index);
        if epoch != parent.epoch || self.histories[history_index].entries.len() > entry_count {
            history_index = self.branch_history(history_index, entry_count);
        }
        if epoch != parent.epoch {
            assert!(
                self.may_change_epoch || self.epochs.is_empty(),
                "n{host} starts the epoch {epoch} without cause"
            );
            self.coverage.record_if(!self.epochs.is_empty(), Path::EpochChanged);
            self.add_epoch(epoch, history_index, entry.membership.as_ref());
        }
        let history = &mut self.histories[history_index];
        let previous_seq = history.get_last_seq();
        history.append_entry(entry, self.state_config, &self.calls, &mut self.coverage);
        self.entries.insert(id, (history_index, parent));
        if let Some(record) = history.records.last().filter(|_| history.get_last_seq() > previous_seq) {
            // Each node rounds its clock's offset to a millisecond.
            let lead_ms = record.time_ms as i64 - time_ms as i64;
            assert!(
                lead_ms <= MAX_CLOCK_ERROR_MS + 2,
                "P4: cluster time is {lead_ms} ms ahead of the true time"
            );
        }
        if is_of_own_epoch {
            self.confirm_entry(host, id);
        }
        true
    }

    /// Notes that a quorum of its epoch has committed the entry `id`, which no entry of that epoch may then replace.
    fn confirm_entry(&mut self, host: HostId, id: EntryId) {
        let record = self.epochs.get_mut(&id.epoch).expect("the epoch has started");
        let (history_index, _) = self.entries[&id];
        let (history, current) = (&self.histories[history_index], &self.histories[record.history_index]);
        let entry_count = history.count_entries_through(id.index);
        let is_shared = |count: usize| {
            count == 0
                || current.entries.get(count - 1).is_some_and(|own| own.0 == history.entries[count - 1].0)
        };
        if history_index != record.history_index && !is_shared(entry_count) {
            assert!(
                entry_count > record.confirmed_entry_count && is_shared(record.confirmed_entry_count),
                "P1: n{host} commits {id:?} in place of another committed entry"
            );
            record.history_index = history_index;
        }
        if entry_count > record.confirmed_entry_count {
            let (entry, version) = &history.entries[entry_count - 1];
            record.confirmed_entry_count = entry_count;
            record.is_formed |= entry.membership.as_ref().is_some_and(|membership| !membership.is_forming());
            if matches!(entry.payload, EntryPayload::Data(_)) {
                let cursor = Cursor::end_of(id.epoch, version.seq());
                self.coverage.record_if(self.has_unretired_epoch(id.epoch), Path::CommitBesideNewEpoch);
                self.set_newest_cursor(cursor);
            }
        }
    }

    /// Adds a history that holds the first `entry_count` entries of another.
    fn branch_history(&mut self, parent_index: usize, entry_count: usize) -> usize {
        let parent = &self.histories[parent_index];
        let mut history = History::new(parent.has_slow_calls);
        history.restored_entry_count = parent.restored_entry_count;
        for (entry, _) in &parent.entries[..entry_count] {
            history.append_entry(entry, self.state_config, &self.calls, &mut Coverage::default());
        }
        self.histories.push(history);
        self.histories.len() - 1
    }

    /// Checks that `version` is the state after the entry `id`.
    pub fn check_state(&self, host: HostId, id: EntryId, version: &Version) {
        if id != EntryId::default() {
            let is_equal = version.compute_hash() == self.get_entry(id).1.compute_hash();
            assert!(
                is_equal,
                "P2: the state of n{host} at {} differs from a replay of the log",
                version.cursor()
            );
        }
    }

    /// Checks that the final `epoch` holds every record that ever committed, or since a restore.
    pub fn check_nothing_is_lost(&mut self, epoch: Epoch) {
        let last = self.get_history(epoch);
        let is_prefix = |history: &History| measure_common_prefix(history, last) == history.records.len();
        let is_complete = self.histories[self.restored_history_index..].iter().all(is_prefix);
        assert!(
            is_complete || self.is_loss_accepted,
            "P1: the epoch {epoch} lacks records of an earlier one"
        );
        self.coverage.record_if(!is_complete, Path::RecordsLostInRecovery);
    }

    /// Returns when the earliest pending task of `epoch` is to run.
    pub fn get_next_task_time_ms(&self, epoch: Epoch) -> Option<u64> {
        self.get_history(epoch).model.find_next_task(|_| true).map(|(_, run_at_ms)| run_at_ms)
    }

    /// Returns whether a deploy is in progress in the epoch that committed last.
    pub fn has_committed_claim(&self, claim: ClaimId) -> bool {
        self.histories.iter().any(|history| history.claims.contains(&claim.0[..]))
    }

    pub fn has_staged_deploy(&self) -> bool {
        self.newest_cursor.is_some_and(|cursor| self.get_history(cursor.epoch).model.has_staged_deploy())
    }

    /// Returns the history and the number of its entries that give the state with `hash`, which ends with record `seq`.
    pub fn find_state(&self, seq: Seq, hash: &str) -> Option<(usize, usize)> {
        let is_match = |(_, version): &(_, Version)| {
            version.seq() == seq && format!("{:032x}", version.compute_hash()) == hash
        };
        let mut histories = self.histories.iter().enumerate();
        histories.find_map(|(index, history)| Some((index, history.entries.iter().position(is_match)? + 1)))
    }
}

fn decompress_entry(entry: &CommittedEntry) -> CommittedEntry {
    let mut entry = entry.clone();
    if let EntryPayload::Data(bytes) = &mut entry.payload {
        *bytes = curlew_state::Batch::decompress(bytes).expect("a committed batch can be decompressed");
    }
    entry
}
