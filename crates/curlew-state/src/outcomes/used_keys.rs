//! Remembers the idempotency keys whose outcomes have expired, so that a late retry is refused and does not run again.
//!
//! A key's *fingerprint* is a hash of it and its subject. It is added in the step that removes the key's outcome, so one of
//! the two always exists. A key does not run while it has a fingerprint, so it never gets a second one.
//!
//! Fingerprints use the part of the outcomes' budget that outcomes leave free, and the oldest are evicted first. See
//! `journal/key-fingerprints.md`.

use curlew_btree::{Forest, KeyRange};
use curlew_types::limits::USED_KEY_RETENTION_MS;

use super::get_key_retention_ms;
use crate::encoding::{build_numbered_key, split_numbered_key};
use crate::outcome_budget::OutcomeBytes;
use crate::store::{ReadStore, USED_KEYS_BY_TIME_TREE, USED_KEYS_TREE, WriteStore};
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

/// Adds the fingerprint of `root_key`, whose outcome expired at `expires_ms`.
pub(super) fn insert_fingerprint(trees: &mut Forest, config: &StateConfig, root_key: &[u8], expires_ms: u64) {
    let (fingerprint, commit_time_ms) =
        (compute_fingerprint(root_key), expires_ms.saturating_sub(get_key_retention_ms(config)));
    trees.put(USED_KEYS_TREE, &fingerprint, &[]);
    trees.put(USED_KEYS_BY_TIME_TREE, &build_numbered_key(commit_time_ms, &fingerprint), &[]);
}

/// Returns how many fingerprints fit beside outcomes of `outcome_bytes`.
pub(super) fn compute_max_count(config: &StateConfig, outcome_bytes: OutcomeBytes) -> u64 {
    let budget_bytes = config.max_outcome_table_bytes;
    budget_bytes.saturating_sub(outcome_bytes.small as u64).min(budget_bytes / 2) / ENTRY_BYTES
}

/// Removes up to `step_count` of the fingerprints that have expired by `time_ms` or are beyond the newest `max_count`.
pub(super) fn remove_old_fingerprints(trees: &mut Forest, time_ms: u64, max_count: u64, step_count: usize) {
    for _ in 0..step_count {
        let Some(index_key) = trees.get_first_key(USED_KEYS_BY_TIME_TREE, KeyRange::ALL) else { return };
        let (commit_time_ms, fingerprint) = split_numbered_key(&index_key);
        if time_ms < commit_time_ms.saturating_add(USED_KEY_RETENTION_MS)
            && trees.get_tree(USED_KEYS_TREE).len() as u64 <= max_count
        {
            return;
        }
        trees.delete(USED_KEYS_TREE, fingerprint);
        trees.delete(USED_KEYS_BY_TIME_TREE, &index_key);
    }
}

fn get_oldest_commit_time_ms(store: &impl ReadStore) -> Option<u64> {
    store.get_first_key(USED_KEYS_BY_TIME_TREE, KeyRange::ALL).map(|key| split_numbered_key(&key).0)
}

/// Returns the time at which the oldest fingerprint expires.
pub(super) fn get_next_expiry_ms(store: &impl ReadStore) -> Option<u64> {
    Some(get_oldest_commit_time_ms(store)?.saturating_add(USED_KEY_RETENTION_MS))
}

impl Version {
    /// Returns the size of the fingerprints of the idempotency keys whose outcomes have expired.
    pub fn count_fingerprint_bytes(&self) -> u64 {
        self.store().get_tree(USED_KEYS_TREE).len() as u64 * ENTRY_BYTES
    }

    /// Returns for how long after its commit the budget lets a key be remembered, at the mean rate of the keys since the
    /// oldest fingerprint. With a full budget, that is the age of that fingerprint.
    pub fn estimate_key_window_ms(&self) -> u64 {
        let max_count = compute_max_count(self.config(), self.metadata().outcome_bytes);
        let min_window_ms = get_key_retention_ms(self.config());
        let age_ms = get_oldest_commit_time_ms(self.store())
            .map_or(min_window_ms, |time_ms| self.time_ms().saturating_sub(time_ms));
        let count = self.store().get_tree(USED_KEYS_TREE).len().max(1) as u64;
        (age_ms.saturating_mul(max_count) / count).min(USED_KEY_RETENTION_MS).max(min_window_ms)
    }
}
