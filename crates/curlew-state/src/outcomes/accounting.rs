//! Stores outcomes in the committed trees, counts their size, and removes them.

use curlew_btree::{Change, Direction, Forest, KeyRange};
use curlew_types::AddressGroup;
use curlew_types::limits::{MAX_REQUESTS_PER_CONNECTION, MAX_SMALL_RESULT_BYTES};
use serde::Deserialize;

use super::root_write::{BatchCalls, CallRecord, Cleanup, RootWrite};
use super::{
    KEY_KIND, SESSION_KIND, Session, StoredOutcome, build_group_key, build_spilled_key, split_value,
    used_keys,
};
use crate::StateConfig;
use crate::batch::{ApplyRules, RecordView, ResultView};
use crate::encoding::{Key, build_numbered_key, decode_value, encode_value, split_numbered_key};
use crate::outcome_budget::OutcomeBytes;
use crate::store::{
    OUTCOME_EXPIRY_TREE, OUTCOMES_TREE, ReadStore, SUBJECT_BYTES_TREE, WriteStore, write_prefetched,
};

/// What an entry counts for beyond its key and value: its share of tree nodes and of the expiry index.
const ENTRY_OVERHEAD_BYTES: usize = 48;
/// An entry with a longer value is large. The fields around a result take less than the margin.
const MAX_SMALL_VALUE_BYTES: usize = MAX_SMALL_RESULT_BYTES + 128;
/// What a session's entry counts for at least, so that most calls leave their subject's total unchanged.
const MIN_SESSION_BYTES: usize = 192;

/// A change in the size of one subject's entries.
#[derive(Default)]
struct SizeChange {
    bytes: OutcomeBytes,
    /// The part of `bytes` for each address group, and for each network.
    group_bytes: Vec<(AddressGroup, OutcomeBytes)>,
}

/// What an entry counts for, and its address group.
type EntrySize = (OutcomeBytes, Option<AddressGroup>);

impl SizeChange {
    fn add_entry(&mut self, (bytes, address_group): EntrySize) {
        self.bytes += bytes;
        let Some(address_group) = address_group else { return };
        self.add_group_bytes(address_group, bytes);
        if address_group.network.is_some() {
            self.add_group_bytes(AddressGroup { network: None, ..address_group }, bytes);
        }
    }

    fn add_group_bytes(&mut self, address_group: AddressGroup, bytes: OutcomeBytes) {
        match self.group_bytes.iter_mut().find(|(group, _)| *group == address_group) {
            Some((_, group_bytes)) => *group_bytes += bytes,
            None => self.group_bytes.push((address_group, bytes)),
        }
    }

    fn remove_entry(&mut self, (bytes, address_group): EntrySize) {
        self.add_entry((OutcomeBytes::ZERO - bytes, address_group));
    }
}

/// Returns the address group at the end of `value`, in which a `Head` precedes the outcome.
fn find_address_group<'a, Head: Deserialize<'a>>(key: &[u8], value: &'a [u8]) -> Option<AddressGroup> {
    let has_subject = key[1] != 0;
    if has_subject {
        return None;
    }
    let (&index, rest) = split_value::<(Head, StoredOutcome<ResultView<'_>>)>(value).1.split_first()?;
    Some(AddressGroup { index, network: rest.first_chunk().copied().map(u16::from_le_bytes) })
}

fn compute_entry_bytes(key: &[u8], value: &[u8]) -> OutcomeBytes {
    let size_bytes = (key.len() + value.len() + ENTRY_OVERHEAD_BYTES) as i64;
    if value.len() > MAX_SMALL_VALUE_BYTES {
        OutcomeBytes { small: 0, large: size_bytes }
    } else {
        OutcomeBytes { small: size_bytes, large: 0 }
    }
}

/// Measures an entry that holds no session.
fn measure_outcome(key: &[u8], value: &[u8]) -> EntrySize {
    (compute_entry_bytes(key, value), find_address_group::<u64>(key, value))
}

fn measure_root(key: &[u8], value: &[u8]) -> EntrySize {
    if key[0] != SESSION_KIND {
        return measure_outcome(key, value);
    }
    let mut bytes = compute_entry_bytes(key, value);
    if bytes.large == 0 {
        bytes.small = bytes.small.max(MIN_SESSION_BYTES as i64);
    }
    (bytes, find_address_group::<(u64, Session)>(key, value))
}

/// Tracks the table's size and removes entries. Only the committed trees need it.
pub(crate) struct OutcomeAccounting<'a> {
    pub(crate) trees: &'a mut Forest,
    pub(crate) total_bytes: &'a mut OutcomeBytes,
}

impl OutcomeAccounting<'_> {
    /// Stores the outcome of each call among `records`.
    pub(crate) fn store_outcomes(&mut self, config: &StateConfig, records: &[RecordView<'_>]) {
        let (calls, mut write, mut subjects) = (BatchCalls::new(records), RootWrite::default(), Vec::new());
        let groups = calls.list_groups();
        write_prefetched(
            self.trees,
            groups.iter().map(|&(key, calls)| (OUTCOMES_TREE, key, calls)),
            |trees, _, root_key, calls| {
                let mut accounting = OutcomeAccounting { trees, total_bytes: self.total_bytes };
                let added_bytes = accounting.store_calls(config, root_key, calls, &mut write);
                if added_bytes != OutcomeBytes::ZERO {
                    subjects.push((SUBJECT_BYTES_TREE, get_subject_key(root_key), added_bytes));
                }
            },
        );
        write_prefetched(self.trees, subjects.iter().copied(), |trees, _, subject_key, added_bytes| {
            OutcomeAccounting { trees, total_bytes: self.total_bytes }.count_bytes(subject_key, added_bytes);
        });
    }

    /// Stores the outcomes of `calls`, which share `root_key`, schedules their expiry, and frees what their session no
    /// longer needs. Returns the bytes that the caller must count for their subject.
    #[inline]
    fn store_calls(
        &mut self,
        config: &StateConfig,
        root_key: &[u8],
        calls: &[CallRecord<'_>],
        write: &mut RootWrite,
    ) -> OutcomeBytes {
        let mut change = SizeChange::default();
        let has_old_root = self.trees.update(OUTCOMES_TREE, root_key, |old_root| {
            old_root.inspect(|old_root| change.remove_entry(measure_root(root_key, old_root)));
            write.compute(config, root_key, old_root, calls);
            Change::Put(&write.root)
        });
        change.add_entry(measure_root(root_key, &write.root));
        // An existing root keeps its earlier index entry, which `remove_expired` moves when it is due.
        if !has_old_root {
            self.trees.put(OUTCOME_EXPIRY_TREE, &build_numbered_key(write.first_expires_ms, root_key), &[]);
        }
        let spills = write.list_spills();
        spills.iter().for_each(|(key, value)| change.add_entry(measure_outcome(key, value)));
        if self.are_keys_unused(&spills) {
            self.trees.insert_entries(OUTCOMES_TREE, &spills);
        } else {
            for (key, value) in spills {
                self.trees.update(OUTCOMES_TREE, key, |old_value| {
                    old_value.inspect(|old_value| change.remove_entry(measure_outcome(key, old_value)));
                    Change::Put(value)
                });
            }
        }
        if let Some(Cleanup { low_mark, time_ms, count }) = write.cleanup {
            // A client that awaits no more calls than it may send has all of them freed at once.
            let mut budget = 2 * MAX_REQUESTS_PER_CONNECTION * count;
            self.remove_session_outcomes(root_key, &mut budget, &mut change, |number, expires_ms| {
                number < low_mark || expires_ms <= time_ms
            });
        }
        self.count_group_bytes(&change);
        change.bytes
    }

    /// Returns true only if `spills` are several, and replace neither each other nor a stored outcome. A session that once
    /// expired may still hold outcomes with their numbers.
    fn are_keys_unused(&self, spills: &[(&[u8], &[u8])]) -> bool {
        let [(first_key, _), .., (last_key, _)] = spills else { return false };
        spills.is_sorted_by(|left, right| left.0 < right.0)
            && self
                .trees
                .get_first_key(OUTCOMES_TREE, KeyRange::starting_at(first_key))
                .is_none_or(|key| key[..] > **last_key)
    }

    /// Removes entries that have expired by `time_ms`, in about `budget` steps.
    pub(crate) fn remove_expired(
        &mut self,
        config: &StateConfig,
        rules: ApplyRules,
        time_ms: u64,
        budget: usize,
    ) {
        self.remove_expired_roots(config, rules, time_ms, budget);
        let max_count = used_keys::compute_max_count(config, *self.total_bytes);
        used_keys::remove_old_fingerprints(self.trees, time_ms, max_count, budget);
    }

    fn remove_expired_roots(
        &mut self,
        config: &StateConfig,
        rules: ApplyRules,
        time_ms: u64,
        mut budget: usize,
    ) {
        while budget > 0
            && let Some(index_key) = self.trees.get_first_key(OUTCOME_EXPIRY_TREE, KeyRange::ALL)
            && let (indexed_ms, root_key) = split_numbered_key(&index_key)
            && indexed_ms <= time_ms
        {
            let root = self.trees.get(OUTCOMES_TREE, root_key).expect("each expiry index entry has its root");
            let expires_ms: u64 = decode_value(root);
            if expires_ms > time_ms {
                self.trees.put(OUTCOME_EXPIRY_TREE, &build_numbered_key(expires_ms, root_key), &[]);
            } else if !self.remove_root(root_key, &mut budget) {
                return;
            } else if root_key[0] == KEY_KIND && rules >= ApplyRules::Version6 {
                let subject_key = (rules > ApplyRules::Version6).then(|| get_subject_key(root_key));
                used_keys::insert_fingerprint(self.trees, config, (root_key, subject_key), expires_ms);
            }
            self.trees.delete(OUTCOME_EXPIRY_TREE, &index_key);
            budget = budget.saturating_sub(1);
        }
    }

    /// Replaces the counts by those of the stored entries.
    pub(crate) fn count_entries(&mut self) {
        *self.total_bytes = OutcomeBytes::ZERO;
        self.trees.remove_tree(SUBJECT_BYTES_TREE);
        let (snapshot, mut root_key) = (self.trees.take_snapshot(), Key::new());
        snapshot.get_tree(OUTCOMES_TREE).range(KeyRange::ALL, Direction::Ascending).for_each(|key, value| {
            let is_spilled = !root_key.is_empty() && key.starts_with(&root_key);
            let mut change = SizeChange::default();
            if is_spilled {
                change.add_entry(measure_outcome(key, value));
            } else {
                root_key = Key::from_slice(key);
                change.add_entry(measure_root(key, value));
            }
            self.count_change(key, &change);
        });
    }

    /// Builds the expiry index of a table that has no sessions.
    pub(crate) fn index_entries(&mut self) {
        let snapshot = self.trees.take_snapshot();
        snapshot.get_tree(OUTCOMES_TREE).range(KeyRange::ALL, Direction::Ascending).for_each(|key, value| {
            self.trees.put(OUTCOME_EXPIRY_TREE, &build_numbered_key(decode_value(value), key), &[]);
        });
    }

    /// Removes every session with its outcomes.
    pub(crate) fn remove_all_sessions(&mut self) {
        let mut index_keys = Vec::new();
        self.trees.get_tree(OUTCOME_EXPIRY_TREE).range(KeyRange::ALL, Direction::Ascending).for_each(
            |index_key, _| {
                if split_numbered_key(index_key).1[0] == SESSION_KIND {
                    index_keys.push(Key::from_slice(index_key));
                }
            },
        );
        let mut budget = usize::MAX;
        for index_key in index_keys {
            self.remove_root(split_numbered_key(&index_key).1, &mut budget);
            self.trees.delete(OUTCOME_EXPIRY_TREE, &index_key);
        }
    }

    /// Removes a root, after its session's outcomes. Returns false if `budget` ran out first.
    fn remove_root(&mut self, root_key: &[u8], budget: &mut usize) -> bool {
        let mut change = SizeChange::default();
        if root_key[0] == SESSION_KIND {
            self.remove_session_outcomes(root_key, budget, &mut change, |_, _| true);
        }
        let is_complete = *budget > 0;
        if is_complete {
            if let Some(root) = self.trees.get(OUTCOMES_TREE, root_key) {
                change.remove_entry(measure_root(root_key, root));
            }
            self.trees.delete(OUTCOMES_TREE, root_key);
        }
        self.count_change(root_key, &change);
        is_complete
    }

    /// Removes a session's lowest spilled outcomes while `should_remove(number, expires_ms)`. Notes them in `change`.
    fn remove_session_outcomes(
        &mut self,
        session_key: &[u8],
        budget: &mut usize,
        change: &mut SizeChange,
        should_remove: impl Fn(u64, u64) -> bool,
    ) {
        let mut start = Key::from_slice(session_key);
        start.push(0);
        let mut last_number = None;
        let mut cursor = self.trees.range(OUTCOMES_TREE, KeyRange::starting_at(&start), Direction::Ascending);
        while *budget > 0
            && let Some((key, value)) = cursor.get_entry()
            && let Some((number, _)) = key.strip_prefix(session_key).map(split_numbered_key)
            && should_remove(number, decode_value(value))
        {
            change.remove_entry(measure_outcome(key, value));
            (last_number, *budget) = (Some(number), *budget - 1);
            cursor.advance();
        }
        drop(cursor);
        if let Some(number) = last_number {
            let mut end = build_spilled_key(session_key, number);
            end.push(0);
            self.trees.remove_range(OUTCOMES_TREE, KeyRange::between(&start, &end));
        }
    }

    fn count_change(&mut self, root_key: &[u8], change: &SizeChange) {
        if change.bytes != OutcomeBytes::ZERO {
            self.count_bytes(get_subject_key(root_key), change.bytes);
        }
        self.count_group_bytes(change);
    }

    fn count_group_bytes(&mut self, change: &SizeChange) {
        for (address_group, bytes) in
            change.group_bytes.iter().filter(|(_, bytes)| *bytes != OutcomeBytes::ZERO)
        {
            self.update_count(&build_group_key(*address_group), *bytes);
        }
    }

    fn count_bytes(&mut self, subject_key: &[u8], added_bytes: OutcomeBytes) {
        *self.total_bytes = add_counted_bytes(*self.total_bytes, added_bytes);
        self.update_count(subject_key, added_bytes);
    }

    fn update_count(&mut self, key: &[u8], added_bytes: OutcomeBytes) {
        self.trees.update(SUBJECT_BYTES_TREE, key, |value| {
            let bytes = add_counted_bytes(value.map_or(OutcomeBytes::ZERO, decode_value), added_bytes);
            (bytes != OutcomeBytes::ZERO).then(|| encode_value(&bytes)).into()
        });
    }
}

fn add_counted_bytes(mut bytes: OutcomeBytes, added_bytes: OutcomeBytes) -> OutcomeBytes {
    bytes += added_bytes;
    assert!(bytes.small >= 0 && bytes.large >= 0, "only counted bytes are removed");
    bytes
}

/// Returns the encoded subject that follows the kind in `root_key`, which is its key in `SUBJECT_BYTES_TREE`.
fn get_subject_key(root_key: &[u8]) -> &[u8] {
    let (_, call_id) = split_value::<(u8, Option<&[u8]>)>(root_key);
    &root_key[1..root_key.len() - call_id.len()]
}

/// Returns the earliest time at which [`OutcomeAccounting::remove_expired`] has work.
pub(crate) fn get_next_expiry_ms(store: &impl ReadStore) -> Option<u64> {
    let outcome_expiry_ms =
        store.get_first_key(OUTCOME_EXPIRY_TREE, KeyRange::ALL).map(|key| split_numbered_key(&key).0);
    outcome_expiry_ms.into_iter().chain(used_keys::get_next_expiry_ms(store)).min()
}
