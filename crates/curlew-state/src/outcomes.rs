//! The outcome table, which makes each call commit at most once: admission, storage and expiry.
//!
//! A key is a kind byte, the subject and the call id. A session's own entry has the key that
//! prefixes its outcomes' keys, and no other key prefixes another. Every value starts with its
//! expiry time, and admission ignores an entry from that time on. So when an entry is actually
//! removed affects no decision, and the executor's overlay never has to remove any.

use curlew_btree::{Change, Direction, Forest, KeyRange, MAX_KEY_BYTES};
use curlew_types::limits::MAX_REQUESTS_PER_CONNECTION;
use curlew_types::{CallId, CallResult, Seq, SessionCall};
use serde::{Deserialize, Serialize};

use crate::StateConfig;
use crate::encoding::{
    Key, Value, append_encoded, build_numbered_key, decode_value, encode_value, split_numbered_key,
};
use crate::record::CallOrigin;
use crate::store::{KeyList, OUTCOME_EXPIRY_TREE, OUTCOMES_TREE, ReadStore, SUBJECT_BYTES_TREE, WriteStore};

const SESSION_KIND: u8 = 0;
const KEY_KIND: u8 = 1;
const GENERATED_KIND: u8 = 2;

/// What an entry counts for beyond its key and value: its share of tree nodes and of the expiry index.
const ENTRY_OVERHEAD_BYTES: usize = 48;

/// Whether a call may run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// It has no outcome, and may run now.
    Run,
    /// It has an outcome. On an overlay, that outcome may not be committed yet.
    AlreadyExecuted,
    /// An earlier call of its session must get an outcome first.
    WaitForPrevious,
    /// It must not run, and its outcome, if it ever had one, is no longer kept.
    Expired,
}

/// The stored outcome of a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Outcome {
    /// The call's record.
    pub seq: Seq,
    /// The [`CallOrigin::fingerprint`] of the attempt that ran.
    pub fingerprint: u128,
    /// The return value or error.
    pub result: CallResult,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Session {
    highest_executed: u64,
    /// The client awaits no lower call, so none runs and none needs its outcome.
    low_mark: u64,
}

/// Returns the key of the call's session, or of its outcome if it has no session.
fn build_root_key(subject: Option<&str>, call_id: &CallId) -> Key {
    let mut key = Key::new();
    match call_id {
        CallId::Session { session, .. } => {
            append_encoded(&mut key, &(SESSION_KIND, subject, session.0.to_be_bytes()))
        }
        CallId::Key(text) => append_encoded(&mut key, &(KEY_KIND, subject, text)),
        CallId::Generated(id) => append_encoded(&mut key, &(GENERATED_KIND, subject, id.to_be_bytes())),
    }
    key
}

fn build_outcome_key(root_key: &Key, call_id: &CallId) -> Key {
    let mut key = root_key.clone();
    if let CallId::Session { number, .. } = call_id {
        key.extend_from_slice(&number.to_be_bytes());
    }
    key
}

/// Decodes the entry at `key`, unless it has expired by `time_ms`.
fn get_unexpired<'a, T: Deserialize<'a>>(store: &'a impl ReadStore, key: &[u8], time_ms: u64) -> Option<T> {
    let (expires_ms, entry): (u64, T) = decode_value(store.get(OUTCOMES_TREE, key)?);
    (expires_ms > time_ms).then_some(entry)
}

fn get_max_age_ms(config: &StateConfig, call_id: &CallId) -> u64 {
    match call_id {
        CallId::Session { .. } => config.session_retention_ms,
        CallId::Key(_) | CallId::Generated(_) => config.max_forwarded_call_age_ms,
    }
}

/// Returns the time from which no duplicate of a call that ran at `time_ms` can be admitted.
fn compute_expiry_ms(config: &StateConfig, call_id: &CallId, time_ms: u64) -> u64 {
    // A call that is admissible now is stamped at most one maximum age ahead, and stays admissible
    // for one more. That also covers the calls below a session's mark, whose stamps are unknown.
    let duplicate_window_ms = get_max_age_ms(config, call_id).saturating_mul(2).saturating_add(1);
    // A gateway's resend gets a new stamp.
    let resend_window_ms = duplicate_window_ms.saturating_add(config.call_timeout_ms);
    time_ms.saturating_add(match call_id {
        CallId::Session { .. } => duplicate_window_ms,
        CallId::Generated(_) => resend_window_ms,
        CallId::Key(_) => {
            let delay_ms = config.max_forwarded_call_age_ms.saturating_add(config.call_timeout_ms);
            resend_window_ms.max(config.idempotency_window_ms.saturating_add(delay_ms))
        }
    })
}

pub(crate) fn get_outcome(
    store: &impl ReadStore,
    subject: Option<&str>,
    call_id: &CallId,
    time_ms: u64,
) -> Option<Outcome> {
    get_unexpired(store, &build_outcome_key(&build_root_key(subject, call_id), call_id), time_ms)
}

pub(crate) fn get_subject_bytes(store: &impl ReadStore, subject: Option<&str>) -> u64 {
    store.get(SUBJECT_BYTES_TREE, &encode_value(&subject)).map_or(0, decode_value)
}

pub(crate) fn admit_call(
    store: &impl ReadStore,
    config: &StateConfig,
    call: &CallOrigin,
    time_ms: u64,
) -> Admission {
    let root_key = build_root_key(call.subject.as_deref(), &call.call_id);
    // Gateways refuse far shorter ids. Storing this one would stop every replica.
    if root_key.len() > MAX_KEY_BYTES / 2 {
        return Admission::Expired;
    }
    let has_outcome =
        || get_unexpired::<()>(store, &build_outcome_key(&root_key, &call.call_id), time_ms).is_some();
    let mut admission = Admission::Run;
    if let CallId::Session { number, .. } = call.call_id {
        let session: Option<Session> = get_unexpired(store, &root_key, time_ms);
        if let Some(Session { highest_executed, low_mark }) = session
            && number <= highest_executed
        {
            return if number >= low_mark && has_outcome() {
                Admission::AlreadyExecuted
            } else {
                Admission::Expired
            };
        }
        let Session { highest_executed, low_mark } = session.unwrap_or_default();
        if let Some(SessionCall { previous, lowest }) = call.order
            && previous > highest_executed
            && previous >= low_mark.max(lowest)
        {
            admission = Admission::WaitForPrevious;
        }
    } else if has_outcome() {
        return Admission::AlreadyExecuted;
    }
    let is_too_old_or_early = call.first_sent_ms.abs_diff(time_ms) > get_max_age_ms(config, &call.call_id);
    if is_too_old_or_early { Admission::Expired } else { admission }
}

/// Adds the keys that storing the outcome of `call` searches for first.
pub(crate) fn list_outcome_keys(call: &CallOrigin, keys: &mut KeyList) {
    keys.push_key(OUTCOMES_TREE, &build_root_key(call.subject.as_deref(), &call.call_id), ());
}

/// What [`store_outcome`] changed, for [`OutcomeAccounting::add_outcome`].
pub(crate) struct OutcomeWrite {
    root_key: Key,
    is_root_new: bool,
    expires_ms: u64,
    added_bytes: i64,
    /// The session's low mark, if the call has a session with older outcomes.
    low_mark: Option<u64>,
}

fn compute_entry_bytes(key: &[u8], value: &[u8]) -> i64 {
    (key.len() + value.len() + ENTRY_OVERHEAD_BYTES) as i64
}

/// Stores the outcome of an admitted call, and advances its session.
pub(crate) fn store_outcome(
    store: &mut impl WriteStore,
    config: &StateConfig,
    call: &CallOrigin,
    (seq, time_ms): (Seq, u64),
    result: &CallResult,
) -> OutcomeWrite {
    let root_key = build_root_key(call.subject.as_deref(), &call.call_id);
    let outcome_key = build_outcome_key(&root_key, &call.call_id);
    let expires_ms = compute_expiry_ms(config, &call.call_id, time_ms);
    let outcome_value = encode_value(&(expires_ms, seq, call.fingerprint, result));

    let mut added_bytes = 0;
    let mut replace_entry = |key: &[u8], old_value: Option<&[u8]>, value: Value| {
        added_bytes +=
            compute_entry_bytes(key, &value) - old_value.map_or(0, |old| compute_entry_bytes(key, old));
        Change::Put(value)
    };
    // A session that once expired may still hold an outcome with this number.
    let mut is_root_new = false;
    store.update(OUTCOMES_TREE, &outcome_key, |old_outcome| {
        is_root_new = old_outcome.is_none();
        replace_entry(&outcome_key, old_outcome, outcome_value)
    });
    let mut low_mark = None;
    if let CallId::Session { number, .. } = call.call_id {
        store.update(OUTCOMES_TREE, &root_key, |old_root| {
            // A mark above the call itself would free the outcome before the client can get it.
            let mut mark = call.order.map_or(0, |order| order.lowest.min(number));
            if let Some((old_expires_ms, session)) = old_root.map(decode_value::<(u64, Session)>)
                && old_expires_ms > time_ms
            {
                mark = mark.max(session.low_mark);
            }
            is_root_new = old_root.is_none();
            low_mark = old_root.map(|_| mark);
            let session = Session { highest_executed: number, low_mark: mark };
            replace_entry(&root_key, old_root, encode_value(&(expires_ms, session)))
        });
    }
    OutcomeWrite { root_key, is_root_new, expires_ms, added_bytes, low_mark }
}

/// Tracks the table's size and removes entries. Only the committed trees need it.
pub(crate) struct OutcomeAccounting<'a> {
    pub(crate) trees: &'a mut Forest,
    pub(crate) total_bytes: &'a mut u64,
}

impl OutcomeAccounting<'_> {
    /// Counts a stored outcome, schedules its expiry, and frees what its session no longer needs.
    pub(crate) fn add_outcome(&mut self, write: OutcomeWrite, time_ms: u64) {
        let OutcomeWrite { root_key, is_root_new, expires_ms, mut added_bytes, low_mark } = write;
        // An existing root keeps its earlier index entry, which `remove_expired` moves when it is due.
        if is_root_new {
            self.trees.put(OUTCOME_EXPIRY_TREE, &build_numbered_key(expires_ms, &root_key), &[]);
        }
        if let Some(low_mark) = low_mark {
            // A client that awaits no more calls than it may send has all of them freed at once.
            let mut budget = 2 * MAX_REQUESTS_PER_CONNECTION;
            added_bytes -= self.remove_session_outcomes(&root_key, &mut budget, |number, expires_ms| {
                number < low_mark || expires_ms <= time_ms
            });
        }
        self.add_subject_bytes(&root_key, added_bytes);
    }

    /// Removes entries that have expired by `time_ms`, in about `budget` steps.
    pub(crate) fn remove_expired(&mut self, time_ms: u64, mut budget: usize) {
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
            }
            self.trees.delete(OUTCOME_EXPIRY_TREE, &index_key);
            budget = budget.saturating_sub(1);
        }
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
        let mut removed_bytes = 0;
        if root_key[0] == SESSION_KIND {
            removed_bytes += self.remove_session_outcomes(root_key, budget, |_, _| true);
        }
        let is_complete = *budget > 0;
        if is_complete {
            removed_bytes +=
                self.trees.get(OUTCOMES_TREE, root_key).map_or(0, |root| compute_entry_bytes(root_key, root));
            self.trees.delete(OUTCOMES_TREE, root_key);
        }
        self.add_subject_bytes(root_key, -removed_bytes);
        is_complete
    }

    /// Removes a session's lowest outcomes while `should_remove(number, expires_ms)`. Returns their size.
    fn remove_session_outcomes(
        &mut self,
        session_key: &[u8],
        budget: &mut usize,
        should_remove: impl Fn(u64, u64) -> bool,
    ) -> i64 {
        let mut start = Key::from_slice(session_key);
        start.push(0);
        let mut keys = smallvec::SmallVec::<[Key; 2]>::new();
        let mut removed_bytes = 0;
        let mut cursor = self.trees.range(OUTCOMES_TREE, KeyRange::starting_at(&start), Direction::Ascending);
        while keys.len() < *budget
            && let Some((key, value)) = cursor.get_entry()
            && let Some(number) = key.strip_prefix(session_key)
            && should_remove(split_numbered_key(number).0, decode_value(value))
        {
            removed_bytes += compute_entry_bytes(key, value);
            keys.push(Key::from_slice(key));
            cursor.advance();
        }
        drop(cursor);
        *budget -= keys.len();
        for key in keys {
            self.trees.delete(OUTCOMES_TREE, &key);
        }
        removed_bytes
    }

    fn add_subject_bytes(&mut self, root_key: &[u8], added_bytes: i64) {
        if added_bytes == 0 {
            return;
        }
        let add = |bytes: u64| bytes.checked_add_signed(added_bytes).expect("only counted bytes are removed");
        *self.total_bytes = add(*self.total_bytes);
        let (_kind, subject): (u8, Option<&str>) = decode_value(root_key);
        self.trees.update(SUBJECT_BYTES_TREE, &encode_value(&subject), |value| {
            let bytes = add(value.map_or(0, decode_value));
            (bytes > 0).then(|| encode_value(&bytes)).into()
        });
    }
}

/// Returns the earliest time at which [`OutcomeAccounting::remove_expired`] has work.
pub(crate) fn get_next_expiry_ms(store: &impl ReadStore) -> Option<u64> {
    store.get_first_key(OUTCOME_EXPIRY_TREE, KeyRange::ALL).map(|key| split_numbered_key(&key).0)
}
