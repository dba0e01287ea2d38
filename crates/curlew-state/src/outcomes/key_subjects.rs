//! Orders the fingerprints of idempotency keys by subject, so that the subject with the most loses its own first.
//!
//! A subject has three entries in `KEY_SUBJECTS_TREE`, each of which starts with its kind.

use curlew_btree::{Forest, KeyRange};

use crate::encoding::{Key, decode_value, encode_value, split_numbered_key};
use crate::store::{KEY_SUBJECTS_TREE, ReadStore, USED_KEYS_BY_SUBJECT_TREE, WriteStore};

/// The subject follows, and the value is its count and the commit time of its oldest key.
const SUMMARY_KIND: u8 = 0;
/// The complement of the count follows, then that time, and then the subject.
const BY_COUNT_KIND: u8 = 1;
/// That time follows, and then the subject.
const BY_TIME_KIND: u8 = 2;

/// The keys of one subject.
#[derive(Clone, Copy)]
pub(super) struct SubjectKeys {
    subject_hash: u64,
    pub count: u64,
    pub oldest_time_ms: u64,
}

fn build_key(kind: u8, numbers: &[u64]) -> Key {
    [kind].into_iter().chain(numbers.iter().flat_map(|number| number.to_be_bytes())).collect()
}

impl SubjectKeys {
    fn read_summary(store: &impl ReadStore, subject_hash: u64) -> Option<Self> {
        let (count, oldest_time_ms) =
            decode_value(store.get(KEY_SUBJECTS_TREE, &build_key(SUMMARY_KIND, &[subject_hash]))?);
        Some(Self { subject_hash, count, oldest_time_ms })
    }

    fn find_first(store: &impl ReadStore, kind: u8) -> Option<Self> {
        let key = store.get_first_key(KEY_SUBJECTS_TREE, KeyRange::between(&[kind], &[kind + 1]))?;
        Self::read_summary(store, u64::from_be_bytes(*key.last_chunk()?))
    }

    /// Returns the subject with the most keys. Among equals, it is the one with the oldest key.
    pub fn find_largest(store: &impl ReadStore) -> Option<Self> {
        Self::find_first(store, BY_COUNT_KIND)
    }

    /// Returns the subject with the oldest key.
    pub fn find_oldest(store: &impl ReadStore) -> Option<Self> {
        Self::find_first(store, BY_TIME_KIND)
    }

    fn build_index_keys(self) -> [Key; 2] {
        [
            build_key(BY_COUNT_KIND, &[!self.count, self.oldest_time_ms, self.subject_hash]),
            build_key(BY_TIME_KIND, &[self.oldest_time_ms, self.subject_hash]),
        ]
    }

    /// Stores this summary in place of `old`, or removes the subject if it has no keys.
    fn write_summary(self, trees: &mut Forest, old: Option<Self>) {
        old.into_iter()
            .flat_map(Self::build_index_keys)
            .for_each(|key| WriteStore::delete(trees, KEY_SUBJECTS_TREE, &key));
        let key = build_key(SUMMARY_KIND, &[self.subject_hash]);
        if self.count == 0 {
            return WriteStore::delete(trees, KEY_SUBJECTS_TREE, &key);
        }
        trees.put(KEY_SUBJECTS_TREE, &key, &encode_value(&(self.count, self.oldest_time_ms)));
        for key in self.build_index_keys() {
            trees.put(KEY_SUBJECTS_TREE, &key, &[]);
        }
    }

    /// Removes the subject's oldest key, and returns its commit time followed by its fingerprint.
    pub fn remove_oldest_key(self, trees: &mut Forest) -> Key {
        let prefix = self.subject_hash.to_be_bytes();
        let find_first_key =
            |trees: &Forest| trees.get_first_key(USED_KEYS_BY_SUBJECT_TREE, KeyRange::starting_at(&prefix));
        let key = find_first_key(trees).expect("a subject with a summary has a key");
        trees.delete(USED_KEYS_BY_SUBJECT_TREE, &key);
        // After the subject's last key, the time is another subject's, and is not stored.
        let oldest_time_ms =
            find_first_key(trees).map_or(0, |next| split_numbered_key(&next[prefix.len()..]).0);
        Self { count: self.count - 1, oldest_time_ms, ..self }.write_summary(trees, Some(self));
        Key::from_slice(&key[prefix.len()..])
    }
}

/// Adds a key of the subject `subject_key`. `index_key` is its commit time followed by its fingerprint.
pub(super) fn insert_key(trees: &mut Forest, subject_key: &[u8], index_key: &[u8]) {
    // The hash is cryptographic, so that a caller cannot choose a subject that counts as another.
    let (subject_hash, _) = split_numbered_key(blake3::hash(subject_key).as_bytes());
    let key = Key::from_iter(subject_hash.to_be_bytes().into_iter().chain(index_key.iter().copied()));
    trees.put(USED_KEYS_BY_SUBJECT_TREE, &key, &[]);
    let (old, (time_ms, _)) = (SubjectKeys::read_summary(trees, subject_hash), split_numbered_key(index_key));
    let (count, oldest_time_ms) =
        old.map_or((1, time_ms), |old| (old.count + 1, old.oldest_time_ms.min(time_ms)));
    SubjectKeys { subject_hash, count, oldest_time_ms }.write_summary(trees, old);
}
