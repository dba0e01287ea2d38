//! Remembers the idempotency keys whose outcomes have expired, so that a late retry is refused and does not run again.
//!
//! A key's *fingerprint* is a hash of it and its subject. It is added in the step that removes the key's outcome, so one of
//! the two always exists. A key does not run while it has a fingerprint, so it never gets a second one.
//!
//! Fingerprints use the part of the outcomes' budget that outcomes leave free, and the subject with the most loses its
//! oldest first. Those that were added at cluster version 1 have no subject, and count as one. See `journal/key-fingerprints.md`.

use curlew_btree::{Forest, KeyRange};
use curlew_types::limits::USED_KEY_RETENTION_MS;

use super::get_key_retention_ms;
use super::key_subjects::{self, SubjectKeys};
use crate::encoding::{build_numbered_key, split_numbered_key};
use crate::outcome_budget::OutcomeBytes;
use crate::store::{
    KEY_SUBJECTS_TREE, ReadStore, TreeId, USED_KEYS_BY_TIME_TREE, USED_KEYS_TREE, WriteStore,
};
use crate::{StateConfig, Version};

/// With a full budget, one new key in 10^21 has the fingerprint of another.
const FINGERPRINT_BYTES: usize = 12;
/// What a fingerprint counts for: its two entries and their share of tree nodes.
const ENTRY_BYTES: u64 = 48;

/// The hash is cryptographic, so that a caller cannot choose a key that blocks another subject's.
fn compute_fingerprint(root_key: &[u8]) -> [u8; FINGERPRINT_BYTES] {
    *blake3::hash(root_key).as_bytes().first_chunk().expect("a hash is longer than a fingerprint")
}

pub(super) fn has_fingerprint(store: &impl ReadStore, root_key: &[u8]) -> bool {
    root_key[0] == super::KEY_KIND && store.get(USED_KEYS_TREE, &compute_fingerprint(root_key)).is_some()
}

/// Adds the fingerprint of `root_key`, whose outcome expired at `expires_ms`. `subject_key` is `None` at cluster version 1.
pub(super) fn insert_fingerprint(
    trees: &mut Forest,
    config: &StateConfig,
    (root_key, subject_key): (&[u8], Option<&[u8]>),
    expires_ms: u64,
) {
    let fingerprint = compute_fingerprint(root_key);
    let index_key = build_numbered_key(expires_ms.saturating_sub(get_key_retention_ms(config)), &fingerprint);
    trees.put(USED_KEYS_TREE, &fingerprint, &[]);
    match subject_key {
        Some(subject_key) => key_subjects::insert_key(trees, subject_key, &index_key),
        None => WriteStore::put(trees, USED_KEYS_BY_TIME_TREE, &index_key, &[]),
    }
}

/// Returns the number of fingerprints that the trees count for, given each tree's length. A subject counts for two.
fn count_entries(get_length: impl Fn(TreeId) -> usize) -> u64 {
    (get_length(USED_KEYS_TREE) + get_length(KEY_SUBJECTS_TREE) / 3 * 2) as u64
}

/// Returns how many fingerprints fit beside outcomes of `outcome_bytes`.
pub(super) fn compute_max_count(config: &StateConfig, outcome_bytes: OutcomeBytes) -> u64 {
    let budget_bytes = config.max_outcome_table_bytes;
    budget_bytes.saturating_sub(outcome_bytes.small as u64).min(budget_bytes / 2) / ENTRY_BYTES
}

/// Removes up to `step_count` of the fingerprints that have expired by `time_ms` or do not fit in `max_count`.
pub(super) fn remove_old_fingerprints(trees: &mut Forest, time_ms: u64, max_count: u64, step_count: usize) {
    let is_expired = |commit_time_ms: u64| time_ms >= commit_time_ms.saturating_add(USED_KEY_RETENTION_MS);
    for _ in 0..step_count {
        // `None` stands for the fingerprints without a subject.
        let subject = if get_oldest_shared_time_ms(trees).is_some_and(is_expired) {
            None
        } else if let Some(subject) =
            SubjectKeys::find_oldest(trees).filter(|keys| is_expired(keys.oldest_time_ms))
        {
            Some(subject)
        } else if count_entries(|tree| trees.get_tree(tree).len()) > max_count {
            find_evicted_subject(trees, trees.get_tree(USED_KEYS_BY_TIME_TREE).len())
        } else {
            return;
        };
        let index_key = match subject {
            Some(subject) => subject.remove_oldest_key(trees),
            None => {
                let key =
                    trees.get_first_key(USED_KEYS_BY_TIME_TREE, KeyRange::ALL).expect("no subject has more");
                trees.delete(USED_KEYS_BY_TIME_TREE, &key);
                key
            }
        };
        trees.delete(USED_KEYS_TREE, split_numbered_key(&index_key).1);
    }
}

/// Returns the subject that a full budget evicts from, unless the `shared_count` fingerprints without one are more.
fn find_evicted_subject(store: &impl ReadStore, shared_count: usize) -> Option<SubjectKeys> {
    SubjectKeys::find_largest(store).filter(|keys| keys.count > shared_count as u64)
}

/// Returns the commit time of the oldest fingerprint without a subject.
fn get_oldest_shared_time_ms(store: &impl ReadStore) -> Option<u64> {
    store.get_first_key(USED_KEYS_BY_TIME_TREE, KeyRange::ALL).map(|key| split_numbered_key(&key).0)
}

/// Returns the time at which the oldest fingerprint expires.
pub(super) fn get_next_expiry_ms(store: &impl ReadStore) -> Option<u64> {
    let subject_time_ms = SubjectKeys::find_oldest(store).map(|keys| keys.oldest_time_ms);
    let time_ms = subject_time_ms.into_iter().chain(get_oldest_shared_time_ms(store)).min()?;
    Some(time_ms.saturating_add(USED_KEY_RETENTION_MS))
}

impl Version {
    /// Returns the size of the fingerprints of the idempotency keys whose outcomes have expired.
    pub fn count_fingerprint_bytes(&self) -> u64 {
        count_entries(|tree| self.store().get_tree(tree).len()) * ENTRY_BYTES
    }

    /// Returns for how long after its commit the budget lets a key of the busiest subject be remembered, at the mean rate
    /// of the keys since that subject's oldest fingerprint. With a full budget, that is the age of that fingerprint.
    pub fn estimate_key_window_ms(&self) -> u64 {
        let max_count = compute_max_count(self.config(), self.metadata().outcome_bytes);
        let min_window_ms = get_key_retention_ms(self.config());
        // Once a subject has about as many as those without one, both lose keys, and the subject's are the newer.
        let shared_count = self.store().get_tree(USED_KEYS_BY_TIME_TREE).len();
        let subject = find_evicted_subject(self.store(), shared_count / 2);
        let age_ms =
            (subject.map(|keys| keys.oldest_time_ms).or_else(|| get_oldest_shared_time_ms(self.store())))
                .map_or(min_window_ms, |time_ms| self.time_ms().saturating_sub(time_ms));
        let count = count_entries(|tree| self.store().get_tree(tree).len()).max(1);
        (age_ms.saturating_mul(max_count) / count).min(USED_KEY_RETENTION_MS).max(min_window_ms)
    }
}
