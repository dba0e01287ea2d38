//! The retained log in memory, which is also `raft`'s storage. The data of its older entries may be evicted,
//! and is then only in the WAL.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use curlew_storage::{DataSummary, LogEntry};
use curlew_types::{Epoch, LogIndex, Term};

use crate::config::ReadSeqRange;
use crate::membership::{CommittedEntry, EntryPayload, Fork, LogPosition, Membership};
use crate::message::{Fingerprint, WireEntry};

/// What an entry costs beyond its data, so that byte limits also bound the number of entries.
const ENTRY_OVERHEAD_BYTES: u64 = 64;
/// The kinds of entries in the WAL.
pub(crate) const DATA_KIND: u8 = 0;
pub(crate) const MEMBERSHIP_KIND: u8 = 1;

pub(crate) fn convert_entry(LogEntry { term, kind, data, .. }: LogEntry) -> WireEntry {
    WireEntry { term: term.0, is_membership: kind == MEMBERSHIP_KIND, data }
}

struct StoredEntry {
    entry: WireEntry,
    /// See [`Fingerprint::digest`].
    digest: Option<u64>,
    /// The size of this entry and all before it, from an arbitrary origin.
    end_offset: u64,
}

/// Every entry after `base`, whether or not it is durable yet.
#[derive(Default)]
pub(crate) struct Log {
    /// The last entry that was compacted away.
    base: LogPosition,
    base_offset: u64,
    base_digest: Option<u64>,
    entries: VecDeque<StoredEntry>,
    /// The entries up to this index have no data in memory. They are committed and durable.
    evicted_index: u64,
    /// The decoded configurations among `entries`, in index order.
    memberships: VecDeque<Arc<Membership>>,
}

impl Log {
    pub fn new(base: LogPosition) -> Self {
        Self { base, ..Self::default() }
    }

    pub fn get_base(&self) -> LogPosition {
        self.base
    }

    pub fn get_last_index(&self) -> u64 {
        self.base.index + self.entries.len() as u64
    }

    pub fn get_last(&self) -> LogPosition {
        let term = self.entries.back().map_or(self.base.term, |stored| stored.entry.term);
        LogPosition { term, index: self.get_last_index() }
    }

    fn get_stored(&self, index: u64) -> Option<&StoredEntry> {
        self.entries.get(usize::try_from(index.checked_sub(self.base.index + 1)?).ok()?)
    }

    /// Returns the last index whose data is not in memory.
    pub fn get_evicted_index(&self) -> u64 {
        self.evicted_index.max(self.base.index)
    }

    /// Frees the data of the entries up to `through_index`.
    pub fn evict(&mut self, through_index: u64) {
        for index in self.get_evicted_index() + 1..=through_index {
            self.entries[(index - self.base.index - 1) as usize].entry.data = Bytes::new();
            self.evicted_index = index;
        }
    }

    /// Returns the entry at `index`, which must be retained and not evicted.
    pub fn get_entry(&self, index: u64) -> &WireEntry {
        assert!(index > self.evicted_index, "entry {index} is evicted");
        &self.get_stored(index).expect("the entry is retained").entry
    }

    pub fn get_position(&self, index: u64) -> Option<LogPosition> {
        if index == self.base.index {
            return Some(self.base);
        }
        self.get_stored(index).map(|stored| LogPosition { term: stored.entry.term, index })
    }

    /// Returns [`Fingerprint::digest`] for `index`, which must be the base or retained.
    pub fn get_digest(&self, index: u64) -> Option<u64> {
        self.get_stored(index).map_or(self.base_digest, |stored| stored.digest)
    }

    pub fn get_fingerprint(&self, index: u64) -> Option<Fingerprint> {
        Some(Fingerprint { position: self.get_position(index)?, digest: self.get_digest(index) })
    }

    /// Returns the last entry after `min_index` that has data. Without one, it returns the position of `min_index`,
    /// or the base if that is later.
    pub fn find_last_nonempty(&self, min_index: u64) -> LogPosition {
        let min_index = min_index.max(self.base.index);
        let index = (min_index + 1..=self.get_last_index())
            .rfind(|&index| self.count_bytes(index - 1, index) > ENTRY_OVERHEAD_BYTES);
        self.get_position(index.unwrap_or(min_index)).expect("min_index is within the log")
    }

    /// Returns the data of the proposals after `index` that are in memory.
    fn list_data_after(&self, index: u64) -> impl DoubleEndedIterator<Item = &Bytes> {
        (index.max(self.get_evicted_index()) + 1..=self.get_last_index())
            .map(|index| self.get_entry(index))
            .filter(|entry| !entry.is_membership && !entry.data.is_empty())
            .map(|entry| &entry.data)
    }

    pub fn find_first_seq_after(&self, index: u64, read_seq_range: ReadSeqRange) -> Option<u64> {
        Some(read_seq_range(self.list_data_after(index).next()?)?.0)
    }

    pub fn find_last_seq(&self, read_seq_range: ReadSeqRange) -> Option<u64> {
        Some(read_seq_range(self.list_data_after(0).next_back()?)?.1)
    }

    /// Returns how many records of this log, which ends in the history of `own`, the history of `other` lacks, whose
    /// leader has `other_term`. It is `None` if the retained entries do not show it.
    pub fn count_records_outside(
        &self,
        own: &Membership,
        other: &Membership,
        other_term: u64,
        read_seq_range: ReadSeqRange,
    ) -> Option<u64> {
        let last_seq = self.find_last_seq(read_seq_range);
        let end = Fork { history: own.history, last: self.get_last(), last_seq };
        let (own_fork, other_fork) = own.forks.iter().chain([&end]).rev().find_map(|own_fork| {
            let other_fork = other.forks.iter().find(|fork| fork.history == own_fork.history);
            Some((own_fork, other_fork.or((other.history == own_fork.history).then_some(own_fork))?))
        })?;
        // A recovery committed this log's entries through `own_fork`, and a later leader may have replaced any of them.
        let other_last_term =
            if other.history == own_fork.history { other_term } else { other_fork.last.term };
        if *own_fork != end && own_fork.last.term < other_last_term {
            return None;
        }
        let shared = std::cmp::min_by_key(other_fork, own_fork, |fork| fork.last.index);
        // A later leader may have replaced the end of the log that `other` was recovered from.
        let is_shared =
            |index: &u64| self.get_position(*index).is_none_or(|own| own.term <= other_fork.last.term);
        let shared_index = (0..=shared.last.index).rfind(is_shared)?;
        // Only an entry of the same term proves that such a leader kept the entries before it.
        let witness = self.get_position(shared_index.max(self.get_base().index))?;
        if own_fork.last.term > other_fork.last.term && witness.term != other_fork.last.term {
            return None;
        }
        if shared_index < self.get_evicted_index() {
            return last_seq?.checked_sub(shared.last_seq.filter(|_| shared_index == shared.last.index)?);
        }
        let Some(first_data) = self.list_data_after(shared_index).next() else { return Some(0) };
        (last_seq? + 1).checked_sub(read_seq_range(first_data)?.0)
    }

    pub fn contains(&self, position: LogPosition) -> bool {
        self.get_position(position.index) == Some(position)
    }

    /// Returns the size of the retained entries after `after_index` up to `through_index`.
    pub fn count_bytes(&self, after_index: u64, through_index: u64) -> u64 {
        let get_offset = |index: u64| {
            self.get_stored(index.min(self.get_last_index()))
                .map_or(self.base_offset, |stored| stored.end_offset)
        };
        get_offset(through_index).saturating_sub(get_offset(after_index))
    }

    /// Returns the greatest index after which at least `byte_count` bytes remain, or the base.
    pub fn find_index_retaining(&self, byte_count: u64) -> u64 {
        let end_offset = self.entries.back().map_or(0, |stored| stored.end_offset);
        self.base.index
            + self.entries.partition_point(|stored| end_offset - stored.end_offset >= byte_count) as u64
    }

    pub fn get_memberships(&self) -> &VecDeque<Arc<Membership>> {
        &self.memberships
    }

    /// Returns the first configuration after `index`.
    pub fn find_membership_after(&self, index: u64) -> Option<&Arc<Membership>> {
        self.memberships
            .get(self.memberships.partition_point(|membership| membership.position.index <= index))
    }

    /// Stores `entry` at `index`, and drops what was there and after it.
    pub fn put(&mut self, index: u64, entry: WireEntry) {
        self.store_entry(index, DataSummary::compute(&entry.data), entry);
    }

    /// Appends an entry that is evicted, like all before it. Only a membership needs its data.
    pub fn push_evicted(&mut self, summary: DataSummary, entry: WireEntry) {
        let index = self.get_last_index() + 1;
        self.store_entry(index, summary, entry);
        self.evict(index);
    }

    fn store_entry(&mut self, index: u64, summary: DataSummary, entry: WireEntry) {
        assert!(
            self.get_evicted_index() < index && index <= self.get_last_index() + 1,
            "index {index} leaves a gap"
        );
        self.entries.truncate((index - self.base.index - 1) as usize);
        while self.memberships.back().is_some_and(|membership| membership.position.index >= index) {
            self.memberships.pop_back();
        }
        if entry.is_membership {
            let membership = Membership::decode(&entry.data).expect("the entry was validated");
            self.memberships.push_back(Arc::new(membership));
        }
        let start_offset = self.entries.back().map_or(self.base_offset, |stored| stored.end_offset);
        let end_offset = start_offset + summary.size_bytes + ENTRY_OVERHEAD_BYTES;
        let digest = if summary.size_bytes == 0 { self.get_digest(index - 1) } else { Some(summary.hash) };
        self.entries.push_back(StoredEntry { entry, digest, end_offset });
    }

    /// Drops the entries up to `through_index`, which must be retained.
    pub fn compact(&mut self, through_index: u64) {
        let stored = self.get_stored(through_index).expect("the entry is retained");
        let (term, end_offset) = (stored.entry.term, stored.end_offset);
        self.base_digest = stored.digest;
        self.entries.drain(..(through_index - self.base.index) as usize);
        self.memberships.retain(|membership| membership.position.index > through_index);
        self.base = LogPosition { term, index: through_index };
        self.base_offset = end_offset;
    }

    /// Returns `entry`, which is retained at `index`, as the applier sees it.
    pub fn build_committed_entry(&self, index: u64, entry: WireEntry) -> CommittedEntry {
        let membership =
            entry.is_membership.then(|| self.find_membership_after(index - 1).cloned()).flatten();
        let payload = match &membership {
            Some(membership) if membership.starts_epoch() => {
                EntryPayload::Epoch(Epoch(membership.history.epoch))
            }
            None if !entry.data.is_empty() => EntryPayload::Data(entry.data),
            _ => EntryPayload::Empty,
        };
        CommittedEntry { index: LogIndex(index), term: Term(entry.term), payload, membership }
    }
}

/// Returns whether `entry` can be stored at `index` after an entry of `previous_term`.
pub(crate) fn is_valid_entry(entry: &WireEntry, index: u64, previous_term: u64) -> bool {
    let position = LogPosition { term: entry.term, index };
    entry.term >= previous_term.max(1)
        && (!entry.is_membership
            || Membership::decode(&entry.data).is_some_and(|membership| membership.position == position))
}
