//! Scheduling, cancelling and consuming tasks.

use curlew_types::limits::MAX_IDENTIFIER_BYTES;
use curlew_types::msgpack::MAX_SAFE_INTEGER;
use curlew_types::{
    CallError, ClusterVersion, CronSchedule, DEFAULT_TIME_ZONE, Dialect, TaskId, check_value,
};

use super::actions::{create_action_recurrence, queue_occurrence};
use super::{Buffers, Resource, Source, Transaction, convert_type_error, create_invalid_value_error};
use crate::batch::ApplyRules;
use crate::encoding::{Value, decode_value, encode_value};
use crate::store::{ReadStore, TASKS_TREE, UNKEYED_ACTIONS_TREE};
use crate::tasks::{TaskKeyOf, TaskOf, list_started_actions, read_task, write_encoded_task};
use crate::{Overlay, Recurrence, Task, TaskKey, TaskOccurrence, Version};

/// When a task runs. Without `at_ms` and `delay_ms`, it first runs after `every_ms`, or else at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ScheduleOptions<'a> {
    /// Replaces any task with this key.
    pub key: Option<&'a str>,
    /// The cluster time of the first occurrence. It excludes `delay_ms`.
    pub at_ms: Option<u64>,
    /// The time from now until the first occurrence.
    pub delay_ms: Option<u64>,
    /// The interval at which the task recurs.
    pub every_ms: Option<u64>,
    /// The cron expression by which the task recurs. It excludes the times above.
    pub cron: Option<&'a str>,
    /// The time zone of `cron`.
    pub time_zone: Option<&'a str>,
}

impl ScheduleOptions<'_> {
    /// Returns when the first occurrence is due, and how the task recurs.
    fn resolve_times(&self, time_ms: u64) -> Result<(u64, Recurrence), CallError> {
        let refuse_options = |message: &str| Err(create_invalid_value_error(message.into()));
        if let Some(expression) = self.cron {
            if self.at_ms.or(self.delay_ms).or(self.every_ms).is_some() {
                return refuse_options("a task with cron takes no atMs, delayMs or everyMs");
            }
            let time_zone = self.time_zone.unwrap_or(DEFAULT_TIME_ZONE).into();
            let cron = Box::new(CronSchedule { expression: expression.into(), time_zone });
            return match cron.find_next_ms(time_ms) {
                Ok(due_ms) => Ok((due_ms, Recurrence::Cron(cron))),
                Err(error) => refuse_options(&error.to_string()),
            };
        } else if self.time_zone.is_some() {
            return refuse_options("a task's timeZone requires cron");
        }
        let due_ms = match (self.at_ms, self.delay_ms) {
            (Some(_), Some(_)) => return refuse_options("a task takes atMs or delayMs, not both"),
            (Some(at_ms), None) => at_ms,
            (None, delay_ms) => time_ms.saturating_add(delay_ms.or(self.every_ms).unwrap_or(0)),
        };
        if due_ms.max(self.every_ms.unwrap_or(0)) > MAX_SAFE_INTEGER as u64 {
            return refuse_options("a task's due time and everyMs must be below 2^53");
        }
        match self.every_ms {
            Some(0) => refuse_options("a task's everyMs must be at least 1"),
            Some(every_ms) => Ok((due_ms, Recurrence::Interval { every_ms })),
            None => Ok((due_ms, Recurrence::Once)),
        }
    }
}

fn encode_key(key: &str) -> Result<Value, CallError> {
    if key.len() > MAX_IDENTIFIER_BYTES {
        let message = format!("a task key has {} bytes, expected at most {MAX_IDENTIFIER_BYTES}", key.len());
        return Err(create_invalid_value_error(message));
    }
    Ok(encode_value(&TaskKeyOf::Named(key)))
}

pub(super) fn record_task_write(overlay: &mut Overlay, key: TaskKey, task: Option<Task>) {
    let task = task.map(|task| task.add_due_offset(overlay.get_cluster_version()));
    record_encoded_task_write(overlay, &encode_value(&key), task.as_ref().map(encode_value).as_deref());
}

fn record_encoded_task_write(overlay: &mut Overlay, key: &[u8], task: Option<&[u8]>) {
    overlay.growth_bytes += write_encoded_task(&mut overlay.store, key, task, ApplyRules::Current);
    overlay.effects.push_task_write(key, task);
}

fn read_occurring_task(overlay: &Overlay, occurrence: &TaskOccurrence, time_ms: u64) -> Task {
    let is_occurring = |task: &Task| {
        (task.due_ms, task.attempt) == (occurrence.due_ms, occurrence.attempt)
            && task.run_at_ms.is_some_and(|run_at_ms| run_at_ms <= time_ms)
    };
    read_task(&overlay.store, &occurrence.key)
        .filter(is_occurring)
        .expect("only a task's due attempt may run")
}

/// Replaces the consumption of `occurrence`, which has been rolled back, by its retry or failure.
pub(super) fn record_failure(
    overlay: &mut Overlay,
    occurrence: &TaskOccurrence,
    error: &CallError,
    time_ms: u64,
) {
    let task = read_occurring_task(overlay, occurrence, time_ms);
    let schema = overlay.base().catalog().get_task_by_id(task.handler).expect("a stored task is declared");
    overlay.store.track_time_read();
    let mut task = task.record_failure(error, time_ms, schema.retry);
    record_task_write(overlay, occurrence.key.clone(), Some(task.clone()));
    // A failure cannot be refused, so it takes no further space at the size limit. Its record still has the error.
    if !overlay.has_capacity_for_growth(overlay.growth_bytes) {
        overlay.roll_back();
        task.last_error = None;
        record_task_write(overlay, occurrence.key.clone(), Some(task));
    }
}

impl Transaction<'_> {
    /// Consumes the occurrence before the handler runs, so that the handler's own changes to its key
    /// take precedence.
    pub(crate) fn consume_occurrence(&mut self, occurrence: &TaskOccurrence, may_catch_up: bool) {
        let overlay = self.source.get_overlay().expect("a task's transaction is writable");
        // An occurrence that falls due during a slow run is not missed, although the run's time may follow it.
        let start_ms = overlay.slow_run.map_or(self.time_ms, |run| run.start_ms);
        let task = read_occurring_task(overlay, occurrence, start_ms);
        if self.catalog.get_action(task.handler).is_some() && task.recurrence.get_answered_action().is_none()
        {
            queue_occurrence(overlay, &occurrence.key, task, start_ms);
        } else {
            let next = if may_catch_up {
                task.advance_without_skipping(start_ms)
            } else {
                task.advance_occurrence(start_ms)
            };
            record_task_write(overlay, occurrence.key.clone(), next);
        }
        (self.occurrence, self.may_catch_up) = (Some(occurrence.clone()), may_catch_up);
    }

    /// Schedules the declared task `handler` with the object `arguments`.
    pub fn schedule_task(
        &mut self,
        handler: TaskId,
        arguments: &[u8],
        options: &ScheduleOptions<'_>,
    ) -> Result<(), CallError> {
        let overlay = self.source.get_overlay()?;
        let schema = self.catalog.get_task_by_id(handler).ok_or_else(|| {
            create_invalid_value_error(format!("the application has no task with id {}", handler.0))
        })?;
        let Buffers { value, packed, .. } = &mut *self.buffers;
        value.clear();
        check_value(&schema.args, arguments, Dialect::Native, value)
            .map_err(|error| convert_type_error(error.in_field(&schema.name)))?;
        overlay.store.track_time_read();
        let (due_ms, mut recurrence) = options.resolve_times(self.time_ms)?;
        let index = self.usage.get_count(Resource::TaskChanges) as u32;
        if self.catalog.get_action(handler).is_some() {
            recurrence = create_action_recurrence(overlay, &recurrence, self.time_ms, index);
        }
        let create_key = || Ok(encode_value(&overlay.create_task_key(index)));
        let key = options.key.map_or_else(create_key, encode_key)?;
        self.usage.charge_output(Resource::TaskChanges, options.key.map_or(0, str::len) + value.len())?;
        let arguments = serde_bytes::Bytes::new(self.catalog.shapes().pack_value(value, packed));
        // A task's successor queues behind the tasks that are already due, or a task that keeps rescheduling
        // itself in the past would starve them. It also waits for the next millisecond, or a chain of them
        // would fill the log as fast as the executor runs.
        let run_at_ms = Some(if self.occurrence.is_some() { due_ms.max(self.time_ms + 1) } else { due_ms });
        let task = TaskOf { run_at_ms, ..TaskOf::new(handler, arguments, due_ms, recurrence) }
            .add_due_offset(overlay.get_cluster_version());
        record_encoded_task_write(overlay, &key, Some(&encode_value(&task)));
        Ok(())
    }

    /// Removes the pending or failed task with `key`, and returns whether there was one.
    pub fn cancel_task(&mut self, key: &str) -> Result<bool, CallError> {
        let overlay = self.source.get_overlay()?;
        let task_key = encode_key(key)?;
        self.usage.charge_output(Resource::TaskChanges, key.len())?;
        let exists = overlay.store.get(TASKS_TREE, &task_key).is_some();
        if exists {
            record_encoded_task_write(overlay, &task_key, None);
        }
        Ok(exists)
    }

    /// Returns up to `max_count` claimed occurrences of the actions that were scheduled with `key`.
    pub(super) fn list_claimed_occurrences(&self, key: &str, max_count: usize) -> Vec<(TaskKey, Task)> {
        // Only cluster version 1 adds entries, so a later empty tree need not enlarge the read set.
        let may_have_entries = |version: &Version| {
            version.get_cluster_version() < ClusterVersion::SECOND
                || !version.store().get_tree(UNKEYED_ACTIONS_TREE).is_empty()
        };
        let reads_unkeyed = match &self.source {
            Source::Version(version, _) => may_have_entries(version),
            Source::Overlay(overlay) => may_have_entries(overlay.base()),
            Source::Past(_) => true,
        };
        list_started_actions(&self.source, key, max_count, reads_unkeyed)
    }

    /// Returns the pending or failed task with `key`. It counts as reading one row. A running task
    /// finds its next occurrence under its own key, if it has one. Without a task, it returns a started action with that key.
    pub fn get_task(&mut self, key: &str) -> Result<Option<Task>, CallError> {
        let task_key = encode_key(key)?;
        self.usage.charge(Resource::RowsRead, 1)?;
        let find_started_action = || {
            self.catalog
                .has_integrations()
                .then(|| self.list_claimed_occurrences(key, 1))?
                .pop()
                .map(|(_, task)| task)
        };
        Ok(self
            .source
            .get(TASKS_TREE, &task_key)
            .map(decode_value::<Task>)
            .or_else(find_started_action)
            .map(|task| Task { arguments: self.catalog.restore_names(task.arguments), ..task }))
    }
}
