//! The stored form of actions, which are tasks that send an HTTP request before their handler runs.
//!
//! | State | Task | Other entry | Left by |
//! |---|---|---|---|
//! | Scheduled, or waiting to retry | Due at its time | | An ordinary run of the task, without code |
//! | Queued | Parked | In `ActionQueue` | The leader's claim, once the action has capacity |
//! | Claimed | Parked, under a key that no application can replace | In `ActionClaims` | The attempt's outcome |
//! | Answered, if the handler failed | Due, with the response | | An ordinary run of the task |
//!
//! Cancelling or replacing a queued task leaves its entry in the queue, and the claim then finds no parked task.

use std::sync::Arc;

use curlew_types::http::{ActionResponse, AttemptOutcome, HttpResponse, find_header};
use curlew_types::internal_calls::{ClaimId, QueueKey};
use curlew_types::limits::MAX_ACTION_RETRY_AFTER_MS;
use curlew_types::{CallError, CronSchedule, Seq, TaskId};
use serde::{Deserialize, Serialize};

use crate::builtin_tables::BuiltinTable;
use crate::encoding::{Key, build_numbered_key, decode_value, encode_value, split_numbered_key};
use crate::store::ReadStore;
use crate::{Recurrence, Task, TaskKey, Version, pauses};

/// The `run_at_ms` of a *parked* task, which waits for the leader and not for a time. No due time is this late.
pub(crate) const PARKED_RUN_AT_MS: u64 = 1 << 53;

/// In `ActionValues`, the salt of the seeds that tasks get only when they fall due.
pub(crate) const SALT_KEY: &[u8] = b"s";
/// In `ActionValues`, the size of the outcomes that were stored past the size limit, since a claim found the data within it.
pub(crate) const EXCESS_BYTES_KEY: &[u8] = b"e";

/// An action that the application can still cancel.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScheduledAction {
    /// With an occurrence's due time, it gives that occurrence's idempotency key.
    pub(crate) seed: [u8; 16],
    pub(crate) every_ms: Option<u64>,
    pub(crate) cron: Option<CronSchedule>,
}

/// An occurrence from its first claim until its handler commits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimedAction {
    pub(crate) idempotency_key: [u8; 16],
    /// The key under which the application scheduled it.
    pub key: Option<Arc<str>>,
    /// Whether an earlier attempt may have taken effect without saying so.
    pub(crate) is_uncertain: bool,
    /// The final response, which is stored only if the handler could not commit with it at once.
    pub response: Option<ActionResponse>,
}

/// What follows an attempt.
pub(crate) enum Verdict {
    /// Another attempt, after at least the delay in milliseconds. The text says why.
    Retry(String, u64),
    /// The same attempt again.
    Repeat,
    /// The handler.
    Final(ActionResponse),
}

impl ScheduledAction {
    /// Returns the stored form of an action that recurs by `recurrence`. No other action has `unique_input`.
    pub(crate) fn create_recurrence(recurrence: &Recurrence, unique_input: &impl Serialize) -> Recurrence {
        let (every_ms, cron) = (recurrence.get_interval_ms(), recurrence.get_cron().cloned());
        Recurrence::Action(Box::new(Self { seed: hash_value(unique_input), every_ms, cron }))
    }

    /// Returns the occurrence of the task `key` that is due at `due_ms`.
    pub(crate) fn create_occurrence(&self, key: &TaskKey, due_ms: u64) -> ClaimedAction {
        let (idempotency_key, key) = (hash_value(&(self.seed, due_ms)), key.as_str().map(Arc::from));
        ClaimedAction { idempotency_key, key, is_uncertain: false, response: None }
    }
}

pub(crate) fn hash_value(value: &impl Serialize) -> [u8; 16] {
    *blake3::hash(&encode_value(value)).as_bytes().first_chunk().expect("a hash has 32 bytes")
}

impl ClaimedAction {
    /// Returns the value of the `Idempotency-Key` header, in the form of a random UUID.
    pub(crate) fn format_idempotency_key(&self) -> String {
        uuid::Builder::from_random_bytes(self.idempotency_key).into_uuid().to_string()
    }

    /// Notes the `outcome` of an attempt that ended at `time_ms`, and decides what follows it. `last_error` is that of
    /// the previous attempt.
    pub(crate) fn judge_attempt(
        &mut self,
        outcome: AttemptOutcome,
        last_error: Option<&CallError>,
        time_ms: u64,
        is_last: bool,
    ) -> Verdict {
        // Some proxies answer 503 for a request that they have forwarded, which the origin's 409 then reveals.
        let follows_503 = last_error.is_some_and(mentions_503);
        let create_retry = |reason: String, delay_ms| match follows_503 && reason != describe_status(503) {
            true => Verdict::Retry(format!("{reason}; earlier, {}", describe_status(503)), delay_ms),
            false => Verdict::Retry(reason, delay_ms),
        };
        self.is_uncertain |= match &outcome {
            AttemptOutcome::Answered(HttpResponse { status: 409, .. }) => follows_503,
            // Only 501 and 503 say that the request was not run.
            AttemptOutcome::Answered(response) => matches!(response.status, 500 | 502 | 504..),
            AttemptOutcome::Unanswered(_) | AttemptOutcome::Oversized(_) => true,
            AttemptOutcome::NotSent(_) | AttemptOutcome::Forbidden(_) | AttemptOutcome::Abandoned => false,
        };
        // A 409 may say that the origin is still working on the uncertain attempt.
        let is_retried = |status| matches!(status, 408 | 429 | 500..) || (status == 409 && self.is_uncertain);
        let (HttpResponse { status, headers, body }, error) = match outcome {
            AttemptOutcome::Answered(response) if is_retried(response.status) && !is_last => {
                let delay_ms = find_header(&response.headers, "retry-after")
                    .and_then(|text| parse_retry_after_ms(text, time_ms));
                let reason = describe_status(response.status);
                return create_retry(reason, delay_ms.unwrap_or(0).min(MAX_ACTION_RETRY_AFTER_MS));
            }
            AttemptOutcome::Answered(response) => (response, None),
            AttemptOutcome::Abandoned => return Verdict::Repeat,
            AttemptOutcome::NotSent(reason) | AttemptOutcome::Unanswered(reason) if !is_last => {
                return create_retry(reason, 0);
            }
            AttemptOutcome::NotSent(reason)
            | AttemptOutcome::Unanswered(reason)
            | AttemptOutcome::Forbidden(reason)
            | AttemptOutcome::Oversized(reason) => (HttpResponse::default(), Some(reason)),
        };
        // These outcomes say nothing of the earlier request, and hide its 503 from the handler.
        self.is_uncertain |= follows_503 && matches!(status, 0 | 408 | 429 | 501);
        Verdict::Final(ActionResponse { status, headers, body, error, is_uncertain: self.is_uncertain })
    }
}

/// Returns the value of [`EXCESS_BYTES_KEY`].
pub(crate) fn read_excess_bytes(store: &impl ReadStore) -> u64 {
    store.get(BuiltinTable::ActionValues.get_tree(), EXCESS_BYTES_KEY).map_or(0, decode_value)
}

/// Returns whether the attempt that failed with `error`, or an earlier one, got status 503.
pub(crate) fn mentions_503(error: &CallError) -> bool {
    error.message.ends_with(&describe_status(503))
}

fn describe_status(status: u16) -> String {
    format!("the origin answered with status {status}")
}

/// Returns the delay from `time_ms` on that a `Retry-After` header asks for, in seconds or as a date.
fn parse_retry_after_ms(text: &str, time_ms: u64) -> Option<u64> {
    let seconds = text.parse::<f64>().ok().filter(|seconds| seconds.is_finite() && *seconds >= 0.0);
    seconds.map(|seconds| (seconds * 1000.0).ceil() as u64).or_else(|| {
        let since_epoch = httpdate::parse_http_date(text).ok()?.duration_since(std::time::UNIX_EPOCH).ok()?;
        Some((since_epoch.as_millis() as u64).saturating_sub(time_ms))
    })
}

impl Task {
    /// Returns whether it is an action that is queued or claimed.
    pub fn is_parked(&self) -> bool {
        self.run_at_ms == Some(PARKED_RUN_AT_MS)
    }
}

impl Recurrence {
    /// Returns the key under which the application scheduled the action, if this is a claimed occurrence.
    pub(crate) fn get_claimed_key(&self) -> Option<&str> {
        if let Self::ClaimedAction(action) = self { action.key.as_deref() } else { None }
    }

    /// Returns the occurrence of an action, if only its handler is left to run.
    pub(crate) fn get_answered_action(&self) -> Option<&ClaimedAction> {
        if let Self::ClaimedAction(action) = self { action.response.as_ref().and(Some(action)) } else { None }
    }
}

/// Returns the key of the occurrence of `action` that record `seq` queues. So a queue grows only at its end.
pub(crate) fn build_queue_key(action: TaskId, seq: Seq) -> Key {
    build_numbered_key(action.0.into(), &seq.0.to_be_bytes())
}

/// Returns the action of a `key` that the queue holds.
pub(crate) fn read_queued_action(key: &[u8]) -> TaskId {
    TaskId(split_numbered_key(key).0 as u32)
}

impl Version {
    /// Returns the lowest id from `min_id` on that has a queue entry. A deploy may have dropped that action.
    pub fn find_queued_action(&self, min_id: TaskId) -> Option<TaskId> {
        let read_id = |key: &[u8], _: &[u8]| Some(read_queued_action(key));
        BuiltinTable::ActionQueue
            .list_entries(self.store(), &u64::from(min_id.0).to_be_bytes(), 1, read_id)
            .pop()
    }

    /// Returns up to `max_count` entries of the queue of `action` that follow `after`, oldest first.
    pub fn list_queued_occurrences(
        &self,
        action: TaskId,
        after: Option<&QueueKey>,
        max_count: usize,
    ) -> Vec<QueueKey> {
        let prefix = u64::from(action.0).to_be_bytes();
        let start = after.map_or(prefix.to_vec(), |after| [&after.0[..], &[0]].concat());
        let copy_key = |key: &[u8], _: &[u8]| key.starts_with(&prefix).then(|| QueueKey(key.to_vec().into()));
        BuiltinTable::ActionQueue.list_entries(self.store(), &start, max_count, copy_key)
    }

    /// Returns whether the queue still has the entry `key`.
    pub fn is_occurrence_queued(&self, key: &QueueKey) -> bool {
        ReadStore::get(self.store(), BuiltinTable::ActionQueue.get_tree(), &key.0).is_some()
    }

    /// Returns whether the attempt `claim` is claimed, and has not ended.
    pub fn has_claim(&self, claim: ClaimId) -> bool {
        ReadStore::get(self.store(), BuiltinTable::ActionClaims.get_tree(), &claim.0).is_some()
    }

    /// Returns every claimed attempt with its action.
    pub fn list_claims(&self) -> Vec<(ClaimId, TaskId)> {
        let decode = |key: &[u8], value: &[u8]| Some((decode_value(key), decode_value(value)));
        BuiltinTable::ActionClaims.list_entries(self.store(), &[], usize::MAX, decode)
    }

    /// Returns the number of queued occurrences, and that of claimed attempts.
    pub fn count_actions(&self) -> (usize, usize) {
        let count_entries = |table: BuiltinTable| self.store().get_tree(table.get_tree()).len();
        (count_entries(BuiltinTable::ActionQueue), count_entries(BuiltinTable::ActionClaims))
    }

    /// Returns whether the export `name` is paused.
    pub fn is_paused(&self, name: &str) -> bool {
        pauses::is_paused(self.store(), name)
    }

    /// Returns whether the leader may have work for integrations: the application declares one, or has left entries.
    pub fn has_integration_state(&self) -> bool {
        use BuiltinTable::{ActionClaims, ActionQueue, OnlineSubjects, RateWindows};
        let has_entries = |table: BuiltinTable| {
            self.store().get_first_key(table.get_tree(), curlew_btree::KeyRange::ALL).is_some()
        };
        self.catalog().has_integrations()
            || [ActionQueue, ActionClaims, OnlineSubjects, RateWindows].into_iter().any(has_entries)
    }
}
