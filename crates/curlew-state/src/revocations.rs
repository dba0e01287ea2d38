//! The revoked subjects. Each has one entry, which its next revocation replaces.

use curlew_btree::{Direction, KeyRange};
use curlew_types::{Auth, CallError, Revocation, Seq};

use crate::batch::ApplyRules;
use crate::encoding::{build_numbered_key, decode_value, encode_value, split_numbered_key};
use crate::size_limit::count_entry_bytes;
use crate::store::{REVOCATIONS_BY_SEQ_TREE, REVOCATIONS_TREE, ReadStore, WriteStore};
use crate::{Overlay, Version};

/// How many earlier revocations of a subject its entry keeps apart.
const MAX_EARLIER_REVOCATION_COUNT: usize = 4;

/// Returns a subject's revocations, oldest first. Each is a time, and the first record that may have revoked through it.
fn list_subject_revocations(store: &impl ReadStore, key: &[u8]) -> Vec<(u64, Seq)> {
    let Some(value) = store.get(REVOCATIONS_TREE, key) else { return Vec::new() };
    let ((time_ms, seq), rest) =
        postcard::take_from_bytes::<(u64, Seq)>(value).expect("a revocation starts with a time and a record");
    if !rest.is_empty() {
        return [decode_value(rest), vec![(time_ms, seq)]].concat();
    }
    // `ClusterVersion::FIRST` keeps only the fact that there were earlier ones.
    let index_value = store.get(REVOCATIONS_BY_SEQ_TREE, &build_numbered_key(seq.0, key));
    let has_earlier = index_value.is_some_and(|value| decode_value::<(u64, Option<Seq>)>(value).1.is_some());
    vec![(time_ms, if has_earlier { Seq(0) } else { seq })]
}

/// Stores a revocation's time, which is all that later calls on an overlay read, and returns it. That is
/// `time_ms`, or the time of the subject's previous revocation if it is later: no token becomes valid again.
pub(crate) fn write_pending_revocation(store: &mut impl WriteStore, subject: &str, time_ms: u64) -> u64 {
    let time_ms = time_ms.max(get_revocation_time_ms(store, subject).unwrap_or(0));
    store.put(REVOCATIONS_TREE, subject.as_bytes(), &encode_value(&time_ms));
    time_ms
}

/// Returns by how much revoking `subject` grows the data, at most. A later revocation is never refused, and adds only
/// the numbers of up to [`MAX_EARLIER_REVOCATION_COUNT`] earlier ones.
pub(crate) fn count_revocation_bytes(store: &impl ReadStore, subject: &str) -> i64 {
    /// The two values, each of a time and a record's number, and the number in one key.
    const MAX_NUMBER_BYTES: usize = 48;
    if get_revocation_time_ms(store, subject).is_some() {
        return 0;
    }
    count_entry_bytes(Some(subject.len())) + count_entry_bytes(Some(subject.len() + MAX_NUMBER_BYTES))
}

/// Applies the revocation of `subject` by record `seq`.
pub(crate) fn apply_revocation(
    store: &mut impl WriteStore,
    subject: &str,
    seq: Seq,
    time_ms: u64,
    rules: ApplyRules,
) {
    let key = subject.as_bytes();
    let previous_seq = store.get(REVOCATIONS_TREE, key).map(|value| decode_value::<(u64, Seq)>(value).1);
    if previous_seq == Some(seq) {
        return;
    }
    let mut value = encode_value(&(time_ms, seq)).to_vec();
    if let Some(previous_seq) = previous_seq {
        if rules == ApplyRules::Current {
            let mut earlier = list_subject_revocations(store, key);
            if earlier.len() > MAX_EARLIER_REVOCATION_COUNT {
                // The later time with the earlier record refuses every token that either did.
                earlier[0].1 = earlier.remove(0).1;
            }
            value.extend_from_slice(&encode_value(&earlier));
        }
        store.delete(REVOCATIONS_BY_SEQ_TREE, &build_numbered_key(previous_seq.0, key));
    }
    store.put(REVOCATIONS_TREE, key, &value);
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

    /// Like [`Self::check_revocation`], with only the revocations that may precede record `seq`.
    pub fn check_revocation_before(&self, auth: &Auth, seq: Seq) -> Result<(), CallError> {
        auth.check_revocation(|subject| {
            let revocations = list_subject_revocations(self.store(), subject.as_bytes()).into_iter();
            revocations.filter(|(_, revocation_seq)| *revocation_seq < seq).map(|(time_ms, _)| time_ms).max()
        })
    }

    /// Returns the time of the first revocation of the token of `auth`, and the first record that may have made it.
    pub fn find_first_revocation(&self, auth: &Auth) -> Option<(u64, Seq)> {
        let revocations = list_subject_revocations(self.store(), auth.subject.as_deref()?.as_bytes());
        revocations.into_iter().find(|&(time_ms, _)| auth.check_revocation(|_| Some(time_ms)).is_err())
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
