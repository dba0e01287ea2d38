//! The transitions of an action's occurrence: queueing it, claiming an attempt, and finishing that attempt.

use curlew_types::http::ActionResponse;
use curlew_types::internal_calls::{ClaimArguments, FinishArguments, RequestArguments};
use curlew_types::{CallError, ClusterVersion, Payload, SystemCode, TaskId};

use super::tasks::record_task_write;
use super::{Resource, Transaction};
use crate::actions::{
    ClaimedAction, EXCESS_BYTES_KEY, PARKED_RUN_AT_MS, SALT_KEY, ScheduledAction, Verdict, build_queue_key,
    mentions_503, read_excess_bytes, read_queued_action,
};
use crate::builtin_tables::BuiltinTable;
use crate::encoding::{decode_value, encode_value};
use crate::response_budget::count_stored_bytes;
use crate::restored_actions::may_have_lost_attempt;
use crate::size_limit::count_entry_bytes;
use crate::store::ReadStore;
use crate::tasks::read_task;
use crate::{Effect, Overlay, Recurrence, Task, TaskKey, TaskOccurrence};

/// A record claims no further attempt once it holds this many bytes of arguments.
const MAX_COPIED_ARGUMENT_BYTES: usize = 256 << 10;

/// The inputs of an action's callback, besides the response.
pub struct ActionInputs {
    /// The value of `ctx.task`.
    pub occurrence: TaskOccurrence,
    /// The action's arguments.
    pub arguments: Payload,
    /// The value of the `Idempotency-Key` header.
    pub idempotency_key: String,
}

/// A queued or claimed occurrence.
struct ParkedOccurrence {
    key: TaskKey,
    task: Task,
    action: ClaimedAction,
}

/// Puts `value` at `key` of `table`, or deletes the entry, as a part of the open record.
pub(crate) fn record_entry_write(
    overlay: &mut Overlay,
    table: BuiltinTable,
    key: &[u8],
    value: Option<&[u8]>,
) {
    let count_bytes = |value: Option<&[u8]>| count_entry_bytes(value.map(|value| key.len() + value.len()));
    overlay.growth_bytes += count_bytes(value) - count_bytes(overlay.store.get(table.get_tree(), key));
    table.write_entry(&mut overlay.store, key, value);
    overlay.effects.push(&Effect::WriteBuiltinEntry { table, key, value });
}

/// Returns the stored form of `recurrence` for an action that is task change `index` of the open record at `time_ms`.
///
/// Its seed derives from the epoch, which is random, and from the change's position in that epoch. So a second run
/// of the call stores the same seed, whichever engine runs it.
pub(super) fn create_action_recurrence(
    overlay: &Overlay,
    recurrence: &Recurrence,
    time_ms: u64,
    index: u32,
) -> Recurrence {
    let position = (overlay.base().epoch().0, time_ms, overlay.create_task_key(index));
    ScheduledAction::create_recurrence(recurrence, &position)
}

/// Parks the due `task` of an action at `time_ms`, and adds it to the action's queue.
pub(super) fn queue_occurrence(overlay: &mut Overlay, key: &TaskKey, mut task: Task, time_ms: u64) {
    // A deploy schedules the task of a declaration with `cron` without a seed, and can turn a task into an action.
    if !matches!(task.recurrence, Recurrence::Action(_) | Recurrence::ClaimedAction(_)) {
        task.recurrence = match overlay.store.get(BuiltinTable::ActionValues.get_tree(), SALT_KEY) {
            // A restored copy has the same values.
            Some(salt) => {
                ScheduledAction::create_recurrence(&task.recurrence, &(salt, key, task.handler, task.due_ms))
            }
            None => {
                overlay.store.track_time_read();
                create_action_recurrence(overlay, &task.recurrence, time_ms, 0)
            }
        };
    }
    let (growth_bytes, is_recurring) = (
        overlay.growth_bytes,
        task.recurrence.get_interval_ms().is_some() || task.recurrence.get_cron().is_some(),
    );
    let queue_key = build_queue_key(task.handler, overlay.last_seq().next());
    record_entry_write(overlay, BuiltinTable::ActionQueue, &queue_key, Some(&encode_value(key)));
    record_task_write(overlay, key.clone(), Some(Task { run_at_ms: Some(PARKED_RUN_AT_MS), ..task }));
    // The size limit admitted the task, which only its queue's entry can remove. Each claim of a recurring one adds a copy.
    if !is_recurring {
        overlay.growth_bytes = growth_bytes;
    }
}

impl Transaction<'_> {
    pub(super) fn write_builtin_entry(
        &mut self,
        table: BuiltinTable,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<(), CallError> {
        self.source.get_overlay().map(|overlay| record_entry_write(overlay, table, key, value))
    }

    fn read_parked_occurrence(&self, (id, key): (TaskId, TaskKey)) -> Option<ParkedOccurrence> {
        let task = read_task(&self.source, &key).filter(|task| task.is_parked() && task.handler == id)?;
        let action = match &task.recurrence {
            Recurrence::Action(scheduled) => scheduled.create_occurrence(&key, task.due_ms),
            Recurrence::ClaimedAction(claimed) => ClaimedAction::clone(claimed),
            _ => return None,
        };
        Some(ParkedOccurrence { key, task, action })
    }

    fn find_occurrence(&self, arguments: &RequestArguments) -> Option<ParkedOccurrence> {
        self.read_parked_occurrence(match arguments {
            RequestArguments::Queued(key) => {
                let task_key = decode_value(self.source.get(BuiltinTable::ActionQueue.get_tree(), &key.0)?);
                (read_queued_action(&key.0), task_key)
            }
            RequestArguments::Claimed(claim) => {
                decode_value(self.source.get(BuiltinTable::ActionClaims.get_tree(), &claim.0)?)
            }
        })
    }

    fn create_inputs(&self, ParkedOccurrence { key, task, action }: &ParkedOccurrence) -> ActionInputs {
        let name = self.catalog.get_task_by_id(task.handler).expect("a stored task is declared").name.clone();
        let key = action.key.clone().map_or_else(|| key.clone(), TaskKey::Named);
        ActionInputs {
            occurrence: TaskOccurrence { key, name, due_ms: task.due_ms, attempt: task.attempt },
            arguments: self.catalog.restore_names(task.arguments.clone()),
            idempotency_key: action.format_idempotency_key(),
        }
    }

    /// Returns the inputs of the request callback, unless the occurrence has been cancelled or has moved on.
    pub fn read_action_inputs(&self, arguments: &RequestArguments) -> Option<ActionInputs> {
        self.find_occurrence(arguments).map(|parked| self.create_inputs(&parked))
    }

    /// Claims an attempt at each occurrence of `claims` that is still queued, unless its action is paused or the
    /// record has become large.
    pub fn claim_attempts(&mut self, claims: ClaimArguments) -> Result<(), CallError> {
        let (mut copied_bytes, overlay) = (0, self.source.get_overlay()?);
        if read_excess_bytes(&overlay.store) > 0 && overlay.has_capacity_for_growth(1) {
            record_entry_write(overlay, BuiltinTable::ActionValues, EXCESS_BYTES_KEY, None);
        }
        for (queue_key, claim) in claims {
            if copied_bytes > MAX_COPIED_ARGUMENT_BYTES {
                break;
            }
            let parked = self.find_occurrence(&RequestArguments::Queued(queue_key.clone()));
            let (time_ms, index) = (self.time_ms(), self.usage.get_count(Resource::TaskChanges) as u32);
            self.usage.charge(Resource::TaskChanges, 1)?;
            let overlay = self.source.get_overlay()?;
            if parked.as_ref().is_some_and(|parked| overlay.is_task_paused(parked.task.handler)) {
                continue;
            }
            record_entry_write(overlay, BuiltinTable::ActionQueue, &queue_key.0, None);
            let Some(ParkedOccurrence { mut key, task, action }) = parked else { continue };
            let (id, next) = (task.handler, task.clone().advance_occurrence(time_ms));
            // A task that no application can replace, and that does not recur, is its own occurrence.
            if next.is_some() || !matches!(key, TaskKey::Unkeyed { .. } | TaskKey::Started { .. }) {
                copied_bytes += task.arguments.0.len();
                record_task_write(overlay, key, next);
                key = match (overlay.create_task_key(index), action.key.clone()) {
                    (TaskKey::Unkeyed { seq, index }, Some(key))
                        if overlay.get_cluster_version() >= ClusterVersion::SECOND =>
                    {
                        TaskKey::Started { key, seq, index }
                    }
                    (key, _) => key,
                };
                let recurrence = Recurrence::ClaimedAction(Box::new(action));
                record_task_write(overlay, key.clone(), Some(Task { recurrence, ..task }));
            }
            record_entry_write(
                overlay,
                BuiltinTable::ActionClaims,
                &claim.0,
                Some(&encode_value(&(id, key))),
            );
        }
        Ok(())
    }

    /// Ends a claimed attempt, or does nothing if that has ended already. After the last attempt, it removes the
    /// occurrence and returns the handler's inputs if `runs_handler`, and otherwise stores the response.
    pub fn finish_attempt(
        &mut self,
        FinishArguments { claim, outcome, .. }: FinishArguments,
        runs_handler: bool,
    ) -> Result<Option<(ActionInputs, ActionResponse)>, CallError> {
        let (parked, time_ms) = (self.find_occurrence(&RequestArguments::Claimed(claim)), self.time_ms());
        self.write_builtin_entry(BuiltinTable::ActionClaims, &claim.0, None)?;
        let Some(parked) = parked else { return Ok(None) };
        let mut inputs = self.create_inputs(&parked);
        let ParkedOccurrence { key, mut task, mut action } = parked;
        let retry = self.catalog.get_task_by_id(task.handler).expect("a stored task is declared").retry;
        let overlay = self.source.get_overlay()?;
        action.is_uncertain |= may_have_lost_attempt(overlay.base(), task.due_ms);
        let stored_bytes = count_stored_bytes(&outcome);
        match action.judge_attempt(
            outcome,
            task.last_error.as_deref(),
            time_ms,
            task.attempt >= retry.max_attempts,
        ) {
            Verdict::Retry(reason, min_delay_ms) => {
                task =
                    task.record_failure(&CallError::system(SystemCode::Unavailable, reason), time_ms, retry);
                task.run_at_ms =
                    task.run_at_ms.max(Some(time_ms + min_delay_ms)).min(Some(PARKED_RUN_AT_MS - 1));
                // The record without the handler is exempt from the size limit, so it omits the error at that limit.
                let error_bytes = encode_value(&task.last_error).len() as i64;
                let omitted_error = task
                    .last_error
                    .take_if(|_| !runs_handler && !overlay.has_capacity_for_growth(error_bytes));
                action.is_uncertain |= omitted_error.is_some_and(|error| mentions_503(&error));
            }
            Verdict::Repeat => task.run_at_ms = Some(time_ms),
            Verdict::Final(response) if runs_handler => {
                record_task_write(overlay, key, None);
                inputs.occurrence.attempt = 1;
                return Ok(Some((inputs, response)));
            }
            Verdict::Final(response) => {
                if overlay.get_cluster_version() >= ClusterVersion::SECOND
                    && !overlay.has_capacity_for_growth(stored_bytes as i64)
                {
                    let excess_bytes = encode_value(&(read_excess_bytes(&overlay.store) + stored_bytes));
                    record_entry_write(
                        overlay,
                        BuiltinTable::ActionValues,
                        EXCESS_BYTES_KEY,
                        Some(&excess_bytes),
                    );
                }
                action.response = Some(response);
                task = Task { run_at_ms: Some(time_ms), attempt: 1, last_error: None, ..task };
            }
        }
        let recurrence = Recurrence::ClaimedAction(Box::new(action));
        record_task_write(overlay, key, Some(Task { recurrence, ..task }));
        Ok(None)
    }
}
