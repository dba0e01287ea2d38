//! The revoked subjects. Each has one entry, which its next revocation replaces.

use curlew_btree::{Direction, KeyRange};
use curlew_types::{Auth, CallError, Revocation, Seq};

use crate::encoding::{build_numbered_key, decode_value, encode_value, split_numbered_key};
use crate::size_limit::count_entry_bytes;
use crate::store::{REVOCATIONS_BY_SEQ_TREE, REVOCATIONS_TREE, ReadStore, WriteStore};
use crate::{Overlay, Version};

/// Stores a revocation's time, which is all that later calls on an overlay read, and returns it. That is
/// `time_ms`, or the time of the subject's previous revocation if it is later: no token becomes valid again.
pub(crate) fn write_pending_revocation(store: &mut impl WriteStore, subject: &str, time_ms: u64) -> u64 {
    let time_ms = time_ms.max(get_revocation_time_ms(store, subject).unwrap_or(0));
    store.put(REVOCATIONS_TREE, subject.as_bytes(), &encode_value(&time_ms));
    time_ms
}

/// Returns by how much revoking `subject` grows the data, at most. A later revocation only replaces numbers.
pub(crate) fn count_revocation_bytes(store: &impl ReadStore, subject: &str) -> i64 {
    /// The two values, each of a time and a record's number, and the number in one key.
    const MAX_NUMBER_BYTES: usize = 48;
    if get_revocation_time_ms(store, subject).is_some() {
        return 0;
    }
    count_entry_bytes(Some(subject.len())) + count_entry_bytes(Some(subject.len() + MAX_NUMBER_BYTES))
}

/// Applies the revocation of `subject` by record `seq`.
pub(crate) fn apply_revocation(store: &mut impl WriteStore, subject: &str, seq: Seq, time_ms: u64) {
    let key = subject.as_bytes();
    let previous_seq = store.get(REVOCATIONS_TREE, key).map(|value| decode_value::<(u64, Seq)>(value).1);
    if previous_seq == Some(seq) {
        return;
    }
    if let Some(previous_seq) = previous_seq {
        store.delete(REVOCATIONS_BY_SEQ_TREE, &build_numbered_key(previous_seq.0, key));
    }
    store.put(REVOCATIONS_TREE, key, &encode_value(&(time_ms, seq)));
    store.put(
        REVOCATIONS_BY_SEQ_TREE,
        &build_numbered_key(seq.0, key),
        &encode_value(&(time_ms, previous_seq)),
    );
}

fn check_revocation(store: &impl ReadStore, auth: &Auth) -> Result<(), CallError> {
    auth.check_revocation(|subject| get_revocation_time_ms(store, subject))
}

fn get_revocation_time_ms(store: &impl ReadStore, subject: &str) -> Option<u64> {
    store.get(REVOCATIONS_TREE, subject.as_bytes()).map(decode_value)
}

impl Overlay {
    /// Like [`Version::check_revocation`], with the pending records.
    pub fn check_revocation(&self, auth: &Auth) -> Result<(), CallError> {
        check_revocation(&self.store, auth)
    }
}

impl Version {
    /// Fails with `token_revoked` if the token of `auth` was revoked.
    pub fn check_revocation(&self, auth: &Auth) -> Result<(), CallError> {
        check_revocation(self.store(), auth)
    }

    /// Like [`Self::check_revocation`], but passes if the subject's last revocation is not before record `seq`.
    pub fn check_revocation_before(&self, auth: &Auth, seq: Seq) -> Result<(), CallError> {
        auth.check_revocation(|subject| {
            let (time_ms, revocation_seq): (u64, Seq) =
                decode_value(self.store().get(REVOCATIONS_TREE, subject.as_bytes())?);
            (revocation_seq < seq).then_some(time_ms)
        })
    }

    /// Returns the subjects that record `from` or a later one has revoked.
    pub fn list_revocations(&self, from: Seq) -> Vec<Revocation> {
        let (mut revocations, start) = (Vec::new(), from.0.to_be_bytes());
        let tree = self.store().get_tree(REVOCATIONS_BY_SEQ_TREE);
        tree.range(KeyRange::starting_at(&start), Direction::Ascending).for_each(|key, value| {
            let ((seq, subject), (time_ms, previous_seq)) =
                (split_numbered_key(key), decode_value::<(u64, Option<Seq>)>(value));
            // It may have replaced any number of others since `from`, so it takes effect as early as they could.
            let seq = if previous_seq >= Some(from) { from } else { Seq(seq) };
            let subject = str::from_utf8(subject).expect("a subject is UTF-8").into();
            revocations.push(Revocation { subject, time_ms, seq });
        });
        revocations
    }
}
