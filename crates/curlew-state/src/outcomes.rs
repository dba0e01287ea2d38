//! The outcome table, which makes each call commit at most once: admission, storage and expiry.
//!
//! A key is a kind byte, the subject and the call id. A session's own entry has the key that
//! prefixes its outcomes' keys, and no other key prefixes another. It also holds the session's last outcome,
//! so most calls update one entry. That outcome *spills* into an entry of its own only if the client
//! still awaits it when the next call runs.
//!
//! The outcome of a caller without a subject is followed by one byte, its address group, if its record has one.
//! It counts for that group as well as for all such callers.
//!
//! Every value starts with its
//! expiry time, and admission ignores an entry from that time on. So when an entry is actually
//! removed affects no decision, and the executor's overlay never has to remove any.

mod pending;

use curlew_btree::{Change, Direction, Forest, KeyRange, MAX_KEY_BYTES};
use curlew_types::limits::{MAX_REQUESTS_PER_CONNECTION, MAX_SMALL_RESULT_BYTES};
use curlew_types::{ACKNOWLEDGE_PROCEDURE, CallId, CallResult, Seq, SessionCall, SessionId};
use serde::{Deserialize, Serialize};

pub use self::pending::PreparedAdmission;
pub(crate) use self::pending::RootIndex;
use crate::StateConfig;
use crate::batch::{OriginView, RecordView, ResultView};
use crate::encoding::{
    Key, Value, append_encoded, build_numbered_key, decode_value, encode_value, split_numbered_key,
};
use crate::outcome_budget::OutcomeBytes;
use crate::record::{CallOrigin, StoredCaller};
use crate::store::{KeyList, OUTCOME_EXPIRY_TREE, OUTCOMES_TREE, ReadStore, SUBJECT_BYTES_TREE, WriteStore};

const SESSION_KIND: u8 = 0;
const KEY_KIND: u8 = 1;
const GENERATED_KIND: u8 = 2;

/// What an entry counts for beyond its key and value: its share of tree nodes and of the expiry index.
const ENTRY_OVERHEAD_BYTES: usize = 48;
/// An entry with a longer value is large. The fields around a result take less than the margin.
const MAX_SMALL_VALUE_BYTES: usize = MAX_SMALL_RESULT_BYTES + 128;
/// What a session's entry counts for at least, so that most calls leave their subject's total unchanged.
const MIN_SESSION_BYTES: usize = 192;
/// A session that always has calls in flight frees its spilled outcomes once in this many spills.
const SPILLS_PER_CLEANUP: u64 = 8;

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

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Session {
    highest_executed: u64,
    /// The client awaits no lower call, so none runs and none needs its outcome.
    low_mark: u64,
    /// The outcomes that have spilled since the client last awaited none.
    spill_count: u64,
}

impl Session {
    /// Returns the session after its call `number` at `time_ms`. `old` is the session before, with its expiry time.
    fn advance(old: Option<(u64, Self)>, number: u64, order: Option<SessionCall>, time_ms: u64) -> Self {
        // A mark above the call itself would free the outcome before the client can get it.
        let mut low_mark = order.map_or(0, |order| order.lowest.min(number));
        let mut spill_count = 0;
        if let Some((_, old)) = old.filter(|(expires_ms, _)| *expires_ms > time_ms) {
            low_mark = low_mark.max(old.low_mark);
            spill_count = if old.highest_executed >= low_mark { old.spill_count + 1 } else { 0 };
        }
        Self { highest_executed: number, low_mark, spill_count }
    }

    /// Returns whether the last call made the outcome before it spill.
    fn has_spilled(self) -> bool {
        self.spill_count > 0
    }
}

/// The stored form of an [`Outcome`], which ends the value of its entry or of its session's.
type StoredOutcome<R> = (Seq, [u8; 16], R);

/// Returns the key of the call's session, or of its outcome if it has no session.
pub(crate) fn build_root_key(subject: Option<&str>, call_id: &CallId) -> Key {
    let mut key = Key::new();
    match call_id {
        CallId::Session { session, .. } => {
            append_encoded(&mut key, &(SESSION_KIND, subject));
            key.extend_from_slice(&session.0.to_be_bytes());
        }
        CallId::Key(text) => append_encoded(&mut key, &(KEY_KIND, subject, text)),
        CallId::Generated(id) => append_encoded(&mut key, &(GENERATED_KIND, subject, id.to_be_bytes())),
    }
    key
}

fn build_spilled_key(session_key: &[u8], number: u64) -> Key {
    let mut key = Key::from_slice(session_key);
    key.extend_from_slice(&number.to_be_bytes());
    key
}

/// Decodes the start of `bytes`, and returns the rest too.
fn split_value<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> (T, &'a [u8]) {
    postcard::take_from_bytes(bytes).expect("the outcome table holds only values that this module encoded")
}

/// Returns what follows the expiry time of the entry at `key`, unless it has expired by `time_ms`.
fn get_unexpired<'a>(store: &'a impl ReadStore, key: &[u8], time_ms: u64) -> Option<&'a [u8]> {
    let (expires_ms, entry) = split_value::<u64>(store.get(OUTCOMES_TREE, key)?);
    (expires_ms > time_ms).then_some(entry)
}

/// Returns the call's session if it has one, and its stored outcome.
fn find_outcome<'a>(
    store: &'a impl ReadStore,
    root_key: &[u8],
    call_id: &CallId,
    time_ms: u64,
) -> (Option<Session>, Option<&'a [u8]>) {
    let root = get_unexpired(store, root_key, time_ms);
    let (Some(root), &CallId::Session { number, .. }) = (root, call_id) else { return (None, root) };
    let (session, last_outcome) = split_value::<Session>(root);
    let outcome = if number == session.highest_executed {
        Some(last_outcome)
    } else if (session.low_mark..session.highest_executed).contains(&number) {
        get_unexpired(store, &build_spilled_key(root_key, number), time_ms)
    } else {
        None
    };
    (Some(session), outcome)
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
    let (_, outcome) = find_outcome(store, &build_root_key(subject, call_id), call_id, time_ms);
    let (seq, fingerprint, result): StoredOutcome<CallResult> = decode_value(outcome?);
    Some(Outcome { seq, fingerprint: u128::from_le_bytes(fingerprint), result })
}

/// Returns the highest number of a call of `subject`'s `session` that has run, or 0 if the session is not stored.
pub(crate) fn get_last_call_number(store: &impl ReadStore, subject: Option<&str>, session: SessionId) -> u64 {
    let value = store.get(OUTCOMES_TREE, &build_root_key(subject, &CallId::Session { session, number: 0 }));
    value.map_or(0, |value| split_value::<(u64, Session)>(value).0.1.highest_executed)
}

pub(crate) fn get_subject_bytes(store: &impl ReadStore, subject: Option<&str>) -> OutcomeBytes {
    store.get(SUBJECT_BYTES_TREE, &encode_value(&subject)).map(decode_value).unwrap_or_default()
}

fn build_group_key(address_group: u8) -> Value {
    encode_value(&StoredCaller::<&str>::AddressGroup(address_group))
}

pub(crate) fn get_address_group_bytes(store: &impl ReadStore, address_group: u8) -> OutcomeBytes {
    store.get(SUBJECT_BYTES_TREE, &build_group_key(address_group)).map(decode_value).unwrap_or_default()
}

/// Returns whether `call` belongs to a session that has an entry.
pub(crate) fn has_session(store: &impl ReadStore, call: &CallOrigin) -> bool {
    let root_key = build_root_key(call.subject.as_deref(), &call.call_id);
    root_key[0] == SESSION_KIND && store.get(OUTCOMES_TREE, &root_key).is_some()
}

pub(crate) fn admit_call(
    store: &impl ReadStore,
    config: &StateConfig,
    call: &CallOrigin,
    time_ms: u64,
) -> Admission {
    let root_key = build_root_key(call.subject.as_deref(), &call.call_id);
    match find_outcome(store, &root_key, &call.call_id, time_ms) {
        (_, Some(_)) => Admission::AlreadyExecuted,
        (session, None) => admit_new_call(config, call, &root_key, session, time_ms),
    }
}

/// Returns whether the session of `call` has passed it, and no attempt of it has run.
///
/// An outcome from the session's low mark on is removed only by its expiry, which is after its call has become too old.
pub(crate) fn is_call_skipped(
    store: &impl ReadStore,
    config: &StateConfig,
    call: &CallOrigin,
    time_ms: u64,
) -> bool {
    let CallId::Session { number, .. } = call.call_id else { return false };
    let root_key = build_root_key(call.subject.as_deref(), &call.call_id);
    let (Some(session), None) = find_outcome(store, &root_key, &call.call_id, time_ms) else { return false };
    // Only its session keeps it from running, so that must not expire before the call is too old.
    let last_admissible_ms = call.first_sent_ms.saturating_add(get_max_age_ms(config, &call.call_id));
    (session.low_mark..session.highest_executed).contains(&number)
        && is_within_max_age(config, call, time_ms)
        && get_unexpired(store, &root_key, last_admissible_ms).is_some()
}

fn is_within_max_age(config: &StateConfig, call: &CallOrigin, time_ms: u64) -> bool {
    call.first_sent_ms.abs_diff(time_ms) <= get_max_age_ms(config, &call.call_id)
}

/// Decides on a call that has no outcome.
fn admit_new_call(
    config: &StateConfig,
    call: &CallOrigin,
    root_key: &[u8],
    session: Option<Session>,
    time_ms: u64,
) -> Admission {
    // Gateways refuse far shorter ids. Storing this one would stop every replica.
    if root_key.len() > MAX_KEY_BYTES / 2 {
        return Admission::Expired;
    }
    // Anybody may acknowledge, so doing that must not create an entry.
    if session.is_none() && &*call.procedure == ACKNOWLEDGE_PROCEDURE {
        return Admission::Expired;
    }
    let mut admission = Admission::Run;
    if let CallId::Session { number, .. } = call.call_id {
        if session.is_some_and(|session| number <= session.highest_executed) {
            return Admission::Expired;
        }
        let Session { highest_executed, low_mark, .. } = session.unwrap_or_default();
        if let Some(SessionCall { previous, lowest }) = call.order
            && previous > highest_executed
            && previous >= low_mark.max(lowest)
        {
            admission = Admission::WaitForPrevious;
        }
    }
    if is_within_max_age(config, call, time_ms) { admission } else { Admission::Expired }
}

/// What the outcome table keeps of a call's record.
struct CallRecord<'a> {
    call_id: &'a CallId,
    order: Option<SessionCall>,
    fingerprint: u128,
    seq: Seq,
    time_ms: u64,
    /// The encoded [`CallResult`].
    result: &'a [u8],
    address_group: Option<u8>,
}

/// A change in the size of one subject's entries.
#[derive(Default)]
struct SizeChange {
    bytes: OutcomeBytes,
    /// The part of `bytes` for each address group.
    group_bytes: Vec<(u8, OutcomeBytes)>,
}

/// What an entry counts for, and its address group.
type EntrySize = (OutcomeBytes, Option<u8>);

impl SizeChange {
    fn add_entry(&mut self, (bytes, address_group): EntrySize) {
        self.bytes += bytes;
        let Some(address_group) = address_group else { return };
        match self.group_bytes.iter_mut().find(|(group, _)| *group == address_group) {
            Some((_, group_bytes)) => *group_bytes += bytes,
            None => self.group_bytes.push((address_group, bytes)),
        }
    }

    fn remove_entry(&mut self, (bytes, address_group): EntrySize) {
        self.add_entry((OutcomeBytes::ZERO - bytes, address_group));
    }
}

/// What [`write_outcome`] changed, for [`OutcomeAccounting::add_outcome`].
struct OutcomeWrite {
    is_root_new: bool,
    expires_ms: u64,
    change: SizeChange,
    /// The session's low mark, if the spilled outcomes below it are to be freed now.
    low_mark: Option<u64>,
}

/// Returns the address group at the end of `value`, in which a `Head` precedes the outcome.
fn find_address_group<'a, Head: Deserialize<'a>>(key: &[u8], value: &'a [u8]) -> Option<u8> {
    let has_subject = key[1] != 0;
    if has_subject {
        return None;
    }
    split_value::<(Head, StoredOutcome<ResultView<'_>>)>(value).1.first().copied()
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

/// Stores the outcome of an admitted call, and advances its session.
fn write_outcome(
    store: &mut impl WriteStore,
    config: &StateConfig,
    root_key: &[u8],
    call: &CallRecord<'_>,
) -> OutcomeWrite {
    let time_ms = call.time_ms;
    let expires_ms = compute_expiry_ms(config, call.call_id, time_ms);
    let (mut is_root_new, mut change, mut low_mark, mut spilled) = (false, SizeChange::default(), None, None);
    let mut value = Value::new();
    append_encoded(&mut value, &expires_ms);
    store.update(OUTCOMES_TREE, root_key, |old_root| {
        if let CallId::Session { number, .. } = *call.call_id {
            let old_root = old_root.map(split_value::<(u64, Session)>);
            let session = Session::advance(old_root.map(|(old, _)| old), number, call.order, time_ms);
            if let Some(((old_expires_ms, old), old_outcome)) = old_root {
                if session.has_spilled() {
                    spilled =
                        Some((old.highest_executed, [&encode_value(&old_expires_ms), old_outcome].concat()));
                }
                if old.spill_count > 0 && session.spill_count.is_multiple_of(SPILLS_PER_CLEANUP) {
                    low_mark = Some(session.low_mark);
                }
            }
            append_encoded(&mut value, &session);
        }
        let outcome_head: StoredOutcome<()> = (call.seq, call.fingerprint.to_le_bytes(), ());
        append_encoded(&mut value, &outcome_head);
        value.extend_from_slice(call.result);
        value.extend(call.address_group);
        is_root_new = old_root.is_none();
        change.add_entry(measure_root(root_key, &value));
        if let Some(old_root) = old_root {
            change.remove_entry(measure_root(root_key, old_root));
        }
        Change::Put(&value)
    });
    if let Some((number, value)) = spilled {
        let key = build_spilled_key(root_key, number);
        // A session that once expired may still hold an outcome with this number.
        store.update(OUTCOMES_TREE, &key, |old_value| {
            change.add_entry(measure_outcome(&key, &value));
            if let Some(old_value) = old_value {
                change.remove_entry(measure_outcome(&key, old_value));
            }
            Change::Put(&value)
        });
    }
    OutcomeWrite { is_root_new, expires_ms, change, low_mark }
}

/// Tracks the table's size and removes entries. Only the committed trees need it.
pub(crate) struct OutcomeAccounting<'a> {
    pub(crate) trees: &'a mut Forest,
    pub(crate) total_bytes: &'a mut OutcomeBytes,
}

impl OutcomeAccounting<'_> {
    /// Stores the outcome of each call among `records`.
    pub(crate) fn store_outcomes(&mut self, config: &StateConfig, records: &[RecordView<'_>]) {
        let mut calls = KeyList::default();
        for record in records {
            if let OriginView::Call(call) = &record.origin {
                let (RecordView { seq, time_ms, result, .. }, order, fingerprint) =
                    (record, call.order, call.fingerprint);
                let (subject, address_group) = call.caller.into_parts();
                let record = CallRecord {
                    call_id: &call.call_id,
                    order,
                    fingerprint,
                    seq: *seq,
                    time_ms: *time_ms,
                    result,
                    address_group,
                };
                calls.push_key(OUTCOMES_TREE, &build_root_key(subject, &call.call_id), record);
            }
        }
        let mut subjects = KeyList::default();
        calls.visit_prefetched(self.trees, |trees, _, root_key, call| {
            let write = write_outcome(trees, config, root_key, call);
            let mut accounting = OutcomeAccounting { trees, total_bytes: self.total_bytes };
            let added_bytes = accounting.add_outcome(root_key, write, call.time_ms);
            if added_bytes != OutcomeBytes::ZERO {
                subjects.push_key(SUBJECT_BYTES_TREE, get_subject_key(root_key), added_bytes);
            }
        });
        subjects.visit_prefetched(self.trees, |trees, _, subject_key, added_bytes| {
            OutcomeAccounting { trees, total_bytes: self.total_bytes }.count_bytes(subject_key, *added_bytes);
        });
    }

    /// Schedules the expiry of a stored outcome, and frees what its session no longer needs. Returns the bytes
    /// that the caller must count for its subject.
    fn add_outcome(&mut self, root_key: &[u8], write: OutcomeWrite, time_ms: u64) -> OutcomeBytes {
        let OutcomeWrite { is_root_new, expires_ms, mut change, low_mark } = write;
        // An existing root keeps its earlier index entry, which `remove_expired` moves when it is due.
        if is_root_new {
            self.trees.put(OUTCOME_EXPIRY_TREE, &build_numbered_key(expires_ms, root_key), &[]);
        }
        if let Some(low_mark) = low_mark {
            // A client that awaits no more calls than it may send has all of them freed at once.
            let mut budget = 2 * MAX_REQUESTS_PER_CONNECTION;
            self.remove_session_outcomes(root_key, &mut budget, &mut change, |number, expires_ms| {
                number < low_mark || expires_ms <= time_ms
            });
        }
        self.count_group_bytes(&change);
        change.bytes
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
    store.get_first_key(OUTCOME_EXPIRY_TREE, KeyRange::ALL).map(|key| split_numbered_key(&key).0)
}
