//! The outcome table, which makes each call commit at most once: its stored form, and admission.
//!
//! A key is a kind byte, the subject and the call id. A session's own entry has the key that
//! prefixes its outcomes' keys, and no other key prefixes another. It also holds the session's last outcome,
//! so most calls update one entry. That outcome *spills* into an entry of its own only if the client
//! still awaits it when the next call runs.
//!
//! The outcome of a caller without a subject is followed by one byte, its address group, and by two for its network,
//! if its record has those. It counts for each of them, as well as for all such callers.
//!
//! Every value starts with its expiry time. From that time on, admission ignores the entry, or for an idempotency key takes
//! it for the fingerprint that will replace it. So when an entry is actually removed affects no decision, and the
//! executor's overlay never has to remove any.

mod accounting;
mod key_subjects;
mod pending;
mod root_write;
mod used_keys;

use curlew_btree::{KeyRange, MAX_KEY_BYTES};
use curlew_types::{ACKNOWLEDGE_PROCEDURE, AddressGroup, CallId, CallResult, Seq, SessionCall, SessionId};
use serde::{Deserialize, Serialize};

pub(crate) use self::accounting::{OutcomeAccounting, get_next_expiry_ms};
pub use self::pending::PreparedAdmission;
pub(crate) use self::pending::RootIndex;
use crate::StateConfig;
use crate::encoding::{ByteBuffer, Key, Value, append_encoded, decode_value, encode_value};
use crate::outcome_budget::OutcomeBytes;
use crate::record::{CallOriginOf, StoredCaller, Text};
use crate::store::{OUTCOMES_TREE, ReadStore, SUBJECT_BYTES_TREE};

const SESSION_KIND: u8 = 0;
const KEY_KIND: u8 = 1;
const GENERATED_KIND: u8 = 2;

/// The keys of the outcomes of calls with an idempotency key.
pub(crate) const KEYED_OUTCOME_RANGE: KeyRange<'static> =
    KeyRange { start: &[KEY_KIND], end: Some(&[KEY_KIND + 1]) };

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
    append_root_key(&mut key, subject, call_id);
    key
}

#[inline]
fn append_root_key(output: &mut impl ByteBuffer, subject: Option<&str>, call_id: &CallId) {
    match call_id {
        CallId::Session { session, .. } => {
            append_encoded(output, &(SESSION_KIND, subject));
            output.push_bytes(&session.0.to_be_bytes());
        }
        CallId::Key(text) => append_encoded(output, &(KEY_KIND, subject, text)),
        CallId::Generated(id) => append_encoded(output, &(GENERATED_KIND, subject, id.to_be_bytes())),
    }
}

/// Returns whether `call_id` is a session's, and `root_key` is the key of that session of `subject`.
#[inline]
fn is_session_key(root_key: &[u8], subject: Option<&str>, call_id: &CallId) -> bool {
    let CallId::Session { session, .. } = call_id else { return false };
    postcard::take_from_bytes::<(u8, Option<&[u8]>)>(root_key).is_ok_and(|(prefix, rest)| {
        prefix == (SESSION_KIND, subject.map(str::as_bytes)) && rest == session.0.to_be_bytes()
    })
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
    time_ms.saturating_add(match call_id {
        CallId::Session { .. } => get_duplicate_window_ms(config.session_retention_ms),
        CallId::Generated(_) => get_resend_window_ms(config),
        CallId::Key(_) => get_key_retention_ms(config),
    })
}

/// A call that is admissible now is stamped at most `max_age_ms` ahead, and stays admissible for as long again. That
/// also covers the calls below a session's mark, whose stamps are unknown.
fn get_duplicate_window_ms(max_age_ms: u64) -> u64 {
    max_age_ms.saturating_mul(2).saturating_add(1)
}

/// A gateway's resend gets a new stamp.
fn get_resend_window_ms(config: &StateConfig) -> u64 {
    get_duplicate_window_ms(config.max_forwarded_call_age_ms).saturating_add(config.call_timeout_ms)
}

/// Returns how long after its commit the outcome of an idempotency key expires.
fn get_key_retention_ms(config: &StateConfig) -> u64 {
    let delay_ms = config.max_forwarded_call_age_ms.saturating_add(config.call_timeout_ms);
    get_resend_window_ms(config).max(config.idempotency_window_ms.saturating_add(delay_ms))
}

/// Returns whether `root_key` is that of an idempotency key which has an outcome, expired or not, or a fingerprint.
fn is_used_key(store: &impl ReadStore, root_key: &[u8]) -> bool {
    (root_key[0] == KEY_KIND && store.get(OUTCOMES_TREE, root_key).is_some())
        || used_keys::has_fingerprint(store, root_key)
}

impl crate::Version {
    /// Returns whether `call_id` is an idempotency key with which a call of `subject` is known to have committed.
    pub fn is_key_used(&self, subject: Option<&str>, call_id: &CallId) -> bool {
        is_used_key(self.store(), &build_root_key(subject, call_id))
    }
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

fn build_group_key(address_group: AddressGroup) -> Value {
    encode_value(&StoredCaller::<&str>::from_address_group(address_group))
}

pub(crate) fn get_address_group_bytes(store: &impl ReadStore, address_group: AddressGroup) -> OutcomeBytes {
    store.get(SUBJECT_BYTES_TREE, &build_group_key(address_group)).map(decode_value).unwrap_or_default()
}

/// Returns whether `call` belongs to a session that has an entry.
pub(crate) fn has_session(store: &impl ReadStore, call: &CallOriginOf<impl Text>) -> bool {
    let root_key = build_root_key(call.subject.as_deref(), &call.call_id);
    root_key[0] == SESSION_KIND && store.get(OUTCOMES_TREE, &root_key).is_some()
}

pub(crate) fn admit_call(
    store: &impl ReadStore,
    config: &StateConfig,
    call: &CallOriginOf<impl Text>,
    time_ms: u64,
) -> Admission {
    let root_key = build_root_key(call.subject.as_deref(), &call.call_id);
    match find_outcome(store, &root_key, &call.call_id, time_ms) {
        (_, Some(_)) => Admission::AlreadyExecuted,
        _ if is_used_key(store, &root_key) => Admission::Expired,
        (session, None) => admit_new_call(config, call, &root_key, session, time_ms),
    }
}

/// Returns whether the session of `call` has passed it, and no attempt of it has run.
///
/// An outcome from the session's low mark on is removed only by its expiry, which is after its call has become too old.
pub(crate) fn is_call_skipped(
    store: &impl ReadStore,
    config: &StateConfig,
    call: &CallOriginOf<impl Text>,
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

fn is_within_max_age(config: &StateConfig, call: &CallOriginOf<impl Text>, time_ms: u64) -> bool {
    call.first_sent_ms.abs_diff(time_ms) <= get_max_age_ms(config, &call.call_id)
}

/// Decides on a call that has no outcome.
fn admit_new_call(
    config: &StateConfig,
    call: &CallOriginOf<impl Text>,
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
