//! Carries the revocations that follow a point of an archive into the state of that point.

use std::collections::BTreeMap;

use curlew_types::Seq;

use crate::encoding::{build_numbered_key, decode_value, encode_value};
use crate::store::{REVOCATIONS_BY_SEQ_TREE, REVOCATIONS_TREE, ReadStore, Trees, WriteStore};
use crate::{Effect, Record};

/// The time through which each subject's tokens are revoked, in any of several histories.
#[derive(Clone, Default, PartialEq)]
pub struct RevocationTimes(BTreeMap<Vec<u8>, u64>);

impl RevocationTimes {
    fn add_revocation(&mut self, subject: &[u8], time_ms: u64) {
        let stored_ms = self.0.entry(subject.to_vec()).or_default();
        *stored_ms = time_ms.max(*stored_ms);
    }

    /// Adds an entry of [`REVOCATIONS_TREE`].
    pub fn add_entry(&mut self, key: &[u8], value: &[u8]) {
        self.add_revocation(key, decode_value(value));
    }

    /// Adds the revocations of `record`.
    pub fn add_record(&mut self, record: &Record<'_>) {
        for effect in &record.effects {
            match *effect {
                Effect::Revoke { subject } => self.add_revocation(subject.as_bytes(), record.time_ms),
                Effect::RevokeThrough { subject, time_ms } => {
                    self.add_revocation(subject.as_bytes(), time_ms.max(record.time_ms))
                }
                _ => {}
            }
        }
    }

    /// Removes the subject of an entry of [`REVOCATIONS_TREE`], unless its time here is later.
    pub fn remove_covered(&mut self, key: &[u8], value: &[u8]) {
        if self.0.get(key).is_some_and(|time_ms| *time_ms <= decode_value(value)) {
            self.0.remove(key);
        }
    }

    /// Replaces each time after `max_time_ms` by `time_ms`, and returns how many subjects that changes.
    pub fn replace_later_times(&mut self, max_time_ms: u64, time_ms: u64) -> usize {
        let later_times = self.0.values_mut().filter(|stored_ms| **stored_ms > max_time_ms);
        later_times.map(|stored_ms| *stored_ms = time_ms).count()
    }

    /// Returns whether it has no subject.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Stores those that `trees` lack as revocations of record 0, which precedes every call. Returns how many they are.
    pub(crate) fn write_missing(&self, trees: &mut Trees) -> usize {
        let mut subject_count = 0;
        for (subject, &time_ms) in &self.0 {
            match trees.get(REVOCATIONS_TREE, subject).map(decode_value::<(u64, Seq)>) {
                Some((stored_ms, _)) if stored_ms >= time_ms => continue,
                Some((_, seq)) => trees.delete(REVOCATIONS_BY_SEQ_TREE, &build_numbered_key(seq.0, subject)),
                None => {}
            }
            trees.put(REVOCATIONS_TREE, subject, &encode_value(&(time_ms, Seq(0))));
            trees.put(
                REVOCATIONS_BY_SEQ_TREE,
                &build_numbered_key(0, subject),
                &encode_value(&(time_ms, None::<Seq>)),
            );
            subject_count += 1;
        }
        subject_count
    }
}
