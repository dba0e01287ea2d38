//! Scheduled tasks: their stored form, and how an attempt changes them.
//!
//! The executor resolves every transition and records the resulting task, so applying a record needs
//! no retry policy or calendar. A new kind of [`Recurrence`] changes only the executor's side.

use std::sync::Arc;

use curlew_btree::{Direction, KeyRange};
use curlew_types::limits::{MAX_IDENTIFIER_BYTES, MAX_TASK_RETRY_DELAY_MS};
use curlew_types::{CallError, Catalog, ClusterVersion, CronSchedule, Payload, RetryPolicy, Seq, TaskId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::TaskOccurrence;
use crate::actions::{ClaimedAction, ScheduledAction};
use crate::batch::ApplyRules;
use crate::encoding::{build_numbered_key, decode_value, encode_value};
use crate::failed_tasks::{insert_failed_task, remove_failed_task};
use crate::size_limit::count_entry_bytes;
use crate::store::{ReadStore, TASKS_BY_TIME_TREE, TASKS_TREE, Trees, UNKEYED_ACTIONS_TREE, WriteStore};

/// A delayed task catches up only while fewer than this many of its later occurrences are due.
const MAX_CATCH_UP_COUNT: usize = 4;
/// The first byte of an encoded `TaskKey::Unkeyed`.
const UNKEYED_TAG: u8 = 1;

/// A task's key that owns its text.
pub type TaskKey = TaskKeyOf<Arc<str>>;
/// A task that owns its arguments.
pub type Task = TaskOf<Payload>;

/// Names a scheduled task.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum TaskKeyOf<S> {
    /// The key that the application chose.
    Named(S),
    /// A task without a key, named after the change that scheduled it.
    Unkeyed {
        /// The record that scheduled it, or the last one that the slow call which did so had seen.
        seq: Seq,
        /// The index among that record's task changes. A slow call's indexes follow all of those.
        index: u32,
    },
    /// The one task of a declaration with `cron`, which deploys schedule.
    Declared(TaskId),
    /// A claimed occurrence of an action that was scheduled with a key. It needs cluster version 2.
    Started {
        /// The application's key. It is the first field, so that a prefix finds its occurrences.
        key: S,
        /// The record that claimed it.
        seq: Seq,
        /// The index among that record's task changes.
        index: u32,
    },
}

impl TaskKey {
    /// Returns the application's key.
    pub fn as_str(&self) -> Option<&str> {
        match self {
            Self::Named(key) | Self::Started { key, .. } => Some(key),
            Self::Unkeyed { .. } | Self::Declared(_) => None,
        }
    }

    /// Returns the id by which admins name the task.
    pub fn to_id(&self) -> String {
        match self {
            Self::Named(key) => format!("key:{key}"),
            Self::Unkeyed { seq, index } => format!("seq:{seq}.{index}"),
            Self::Started { key, seq, index } => format!("seq:{seq}.{index}:{key}"),
            Self::Declared(handler) => format!("cron:{}", handler.0),
        }
    }

    /// Reverses [`Self::to_id`].
    pub fn from_id(id: &str) -> Option<Self> {
        match id.split_once(':')? {
            ("key", key) if key.len() <= MAX_IDENTIFIER_BYTES => Some(Self::Named(key.into())),
            ("seq", position) => {
                let (seq, index) = position.split_once('.')?;
                let seq = Seq(seq.parse().ok()?);
                match index.split_once(':') {
                    None => Some(Self::Unkeyed { seq, index: index.parse().ok()? }),
                    Some((_, key)) if key.len() > MAX_IDENTIFIER_BYTES => None,
                    Some((index, key)) => {
                        Some(Self::Started { key: key.into(), seq, index: index.parse().ok()? })
                    }
                }
            }
            ("cron", handler) => Some(Self::Declared(TaskId(handler.parse().ok()?))),
            _ => None,
        }
    }
}

/// When a task occurs again.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recurrence {
    /// Never.
    Once,
    /// At whole multiples of the interval after its first occurrence.
    Interval {
        /// The interval, which is not 0.
        every_ms: u64,
    },
    /// Like `Cron`, but stored by release 0.3.0 or earlier, so its due time may be one of
    /// [`CronSchedule::find_next_legacy_ms`].
    LegacyCron(Box<CronSchedule>),
    /// At the wall-clock times of the schedule.
    Cron(Box<CronSchedule>),
    /// As its interval or its schedule says. The task is an action.
    Action(Box<ScheduledAction>),
    /// Never. The task is one claimed occurrence of an action.
    ClaimedAction(Box<ClaimedAction>),
}

impl Recurrence {
    /// Returns the interval, if the task recurs at one.
    pub fn get_interval_ms(&self) -> Option<u64> {
        match self {
            Self::Interval { every_ms } => Some(*every_ms),
            Self::Action(action) => action.every_ms,
            _ => None,
        }
    }

    /// Returns the schedule, if the task recurs by one.
    pub fn get_cron(&self) -> Option<&CronSchedule> {
        match self {
            Self::Cron(cron) | Self::LegacyCron(cron) => Some(cron),
            Self::Action(action) => action.cron.as_ref(),
            _ => None,
        }
    }
}

/// A scheduled task.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TaskOf<A> {
    /// When the next attempt runs, or `None` if the task has failed for good. It is the first field
    /// so that the time index can be maintained without decoding the others.
    pub run_at_ms: Option<u64>,
    /// The declaration whose handler it runs.
    pub handler: TaskId,
    /// Its validated arguments.
    pub arguments: A,
    /// When the current occurrence is or was due.
    pub due_ms: u64,
    /// The number of the next attempt at that occurrence, or of the last if the task has failed.
    pub attempt: u32,
    /// When it occurs again.
    pub recurrence: Recurrence,
    /// The error of the latest attempt, if that failed and the size limit had capacity for the error.
    pub last_error: Option<Box<CallError>>,
    /// [`CronSchedule::find_revisable_offset_s`] of `due_ms`, by the zone data that gave that time. It needs
    /// [`ClusterVersion::SECOND`].
    pub due_offset_s: Option<i32>,
}

/// The encoding of a task's last two fields. Without an offset it equals that of `last_error` alone.
#[derive(Serialize, Deserialize)]
enum TaskTail<E> {
    Empty,
    Error(E),
    /// The offset has a fixed size, so that a task does not grow at a clock change.
    Offset([u8; 4], Option<E>),
}

impl<A: Serialize> Serialize for TaskOf<A> {
    #[inline]
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { run_at_ms, handler, arguments, due_ms, attempt, recurrence, last_error, due_offset_s } =
            self;
        let tail = match due_offset_s {
            Some(offset_s) => TaskTail::Offset(offset_s.to_le_bytes(), last_error.as_ref()),
            None => last_error.as_ref().map_or(TaskTail::Empty, TaskTail::Error),
        };
        (run_at_ms, handler, arguments, due_ms, attempt, recurrence, tail).serialize(serializer)
    }
}

impl<'de, A: Deserialize<'de>> Deserialize<'de> for TaskOf<A> {
    #[inline]
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let (run_at_ms, handler, arguments, due_ms, attempt, recurrence, tail) =
            Deserialize::deserialize(deserializer)?;
        let (last_error, due_offset_s) = match tail {
            TaskTail::Empty => (None, None),
            TaskTail::Error(error) => (Some(error), None),
            TaskTail::Offset(bytes, error) => (error, Some(i32::from_le_bytes(bytes))),
        };
        Ok(Self { run_at_ms, handler, arguments, due_ms, attempt, recurrence, last_error, due_offset_s })
    }
}

impl<A> TaskOf<A> {
    /// Returns a task before the first attempt at its occurrence of `due_ms`.
    pub(crate) fn new(handler: TaskId, arguments: A, due_ms: u64, recurrence: Recurrence) -> Self {
        let (run_at_ms, last_error, due_offset_s) = (Some(due_ms), None, None);
        Self { run_at_ms, handler, arguments, due_ms, attempt: 1, recurrence, last_error, due_offset_s }
    }

    /// Returns the task with its `due_offset_s`, if it needs one and `version` can store that.
    #[inline]
    pub(crate) fn add_due_offset(mut self, version: ClusterVersion) -> Self {
        if let Some(cron) = self.recurrence.get_cron()
            && self.due_offset_s.is_none()
            && version >= ClusterVersion::SECOND
        {
            self.due_offset_s = cron.find_revisable_offset_s(self.due_ms);
        }
        self
    }
}

/// An attempt that is ready to run.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DueTask {
    /// The attempt.
    pub occurrence: TaskOccurrence,
    /// The declaration whose handler it runs.
    pub handler: TaskId,
    /// The task's arguments, which are native and match the current declaration.
    pub arguments: Payload,
    /// The occurrence of an action whose handler is to run with a stored response.
    pub answered_action: Option<Box<ClaimedAction>>,
}

/// The stored tasks, in figures.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaskBacklog {
    /// The tasks that will run.
    pub pending_count: usize,
    /// The tasks that have used up their attempts.
    pub failed_count: usize,
    /// When the earliest pending attempt runs.
    pub next_run_at_ms: Option<u64>,
}

impl crate::Version {
    /// Counts the stored tasks, without reading them.
    pub fn get_task_backlog(&self) -> TaskBacklog {
        let pending = self.store().get_tree(TASKS_BY_TIME_TREE);
        let first = pending.range(KeyRange::starting_at(&[]), Direction::Ascending);
        TaskBacklog {
            pending_count: pending.len(),
            failed_count: self.store().get_tree(TASKS_TREE).len() - pending.len(),
            next_run_at_ms: first.get_entry().map(|(key, _)| crate::encoding::split_numbered_key(key).0),
        }
    }
}

impl Task {
    /// Returns whether it recurs, and waits for its next occurrence after every attempt at the previous one failed.
    pub(crate) fn has_failed_occurrence(&self) -> bool {
        self.last_error.is_some() && self.attempt == 1 && self.run_at_ms == Some(self.due_ms)
    }

    /// Returns the task at its first occurrence after `time_ms`, if it recurs. Occurrences that were
    /// missed by then coalesce into the one that has just run.
    pub(crate) fn advance_occurrence(self, time_ms: u64) -> Option<Self> {
        let due_ms = match (&self.recurrence, self.recurrence.get_interval_ms()) {
            (_, Some(every_ms)) => {
                let elapsed_in_interval_ms = time_ms.saturating_sub(self.due_ms) % every_ms;
                (time_ms - elapsed_in_interval_ms).saturating_add(every_ms)
            }
            (recurrence, _) => {
                let cron = recurrence.get_cron()?;
                // A legacy schedule that today's rule never matches would otherwise end.
                let is_legacy = matches!(recurrence, Recurrence::LegacyCron(_));
                let find_next_ms = |after_ms| match cron.find_next_ms(after_ms) {
                    Err(_) if is_legacy => cron.find_next_legacy_ms(after_ms).ok(),
                    result => result.ok(),
                };
                // New zone data may show the local time that has just run at a later time.
                let shift_s = self
                    .due_offset_s
                    .and_then(|offset_s| offset_s.checked_sub(cron.find_revisable_offset_s(self.due_ms)?));
                let revised_due_ms = self.due_ms.saturating_add(shift_s.unwrap_or(0).max(0) as u64 * 1000);
                find_next_ms(time_ms.max(revised_due_ms))?
            }
        };
        Some(Self::new(self.handler, self.arguments, due_ms, self.recurrence))
    }

    /// Like [`Self::advance_occurrence`], but it skips none while fewer than [`MAX_CATCH_UP_COUNT`] are due by `time_ms`.
    pub(crate) fn advance_without_skipping(self, time_ms: u64) -> Option<Self> {
        let next = self.clone().advance_occurrence(self.run_at_ms?);
        let occurrences =
            std::iter::successors(next.clone(), |task| task.clone().advance_occurrence(task.due_ms));
        let due_count =
            occurrences.take(MAX_CATCH_UP_COUNT).take_while(|task| task.due_ms <= time_ms).count();
        if due_count < MAX_CATCH_UP_COUNT { next } else { self.advance_occurrence(time_ms) }
    }

    /// Returns the task after an attempt failed at `time_ms`. The error's `data` is only in the attempt's record.
    pub(crate) fn record_failure(self, error: &CallError, time_ms: u64, retry: RetryPolicy) -> Self {
        let RetryPolicy { max_attempts, backoff_ms } = retry;
        let last_error = Some(Box::new(CallError { data: None, ..error.clone() }));
        // Each further attempt or occurrence could stop one more node.
        if error.is_node_crash() {
            return Self { run_at_ms: None, last_error, ..self };
        }
        if self.attempt < max_attempts {
            let delay_ms = backoff_ms.saturating_mul(2u64.saturating_pow(self.attempt - 1)).max(1);
            let run_at_ms =
                Some(time_ms.saturating_add(delay_ms.min(MAX_TASK_RETRY_DELAY_MS.max(backoff_ms))));
            return Self { run_at_ms, attempt: self.attempt + 1, last_error, ..self };
        }
        let next = self.clone().advance_occurrence(time_ms).unwrap_or(Self { run_at_ms: None, ..self });
        Self { last_error, ..next }
    }
}

pub(crate) fn read_task(store: &impl ReadStore, key: &TaskKey) -> Option<Task> {
    store.get(TASKS_TREE, &encode_value(key)).map(decode_value)
}

/// Returns up to `max_count` claimed occurrences of the actions that were scheduled with `key`. Only with `reads_unkeyed`
/// it includes those that cluster version 1 has claimed.
///
/// No record reports its writes to `UNKEYED_ACTIONS_TREE`. A tracked read needs none, because each entry begins after a
/// write to the task `TaskKey::Named(key)`, and ends with a write to its own task.
pub(crate) fn list_started_actions(
    store: &impl ReadStore,
    key: &str,
    max_count: usize,
    reads_unkeyed: bool,
) -> Vec<(TaskKey, Task)> {
    let encode_key = |seq| encode_value(&TaskKeyOf::Started { key, seq: Seq(seq), index: 0 });
    // The encodings of 0 and `u64::MAX` sort before and after those of all other numbers.
    let (start, end) = (encode_key(0), [&encode_key(u64::MAX)[..], &[0xff]].concat());
    let mut tasks = Vec::new();
    for tree in reads_unkeyed.then_some(UNKEYED_ACTIONS_TREE).into_iter().chain([TASKS_TREE]) {
        let mut cursor = store.range(tree, KeyRange::between(&start, &end), Direction::Ascending);
        while let Some((key, task)) = cursor.get_entry().filter(|_| tasks.len() < max_count) {
            match decode_value(key) {
                TaskKey::Started { seq, index, .. } if tree == UNKEYED_ACTIONS_TREE => {
                    let key = TaskKey::Unkeyed { seq, index };
                    tasks.extend(read_task(store, &key).map(|task| (key, task)));
                }
                key => tasks.push((key, decode_value(task))),
            }
            cursor.advance();
        }
    }
    tasks
}

/// Returns the key in `UNKEYED_ACTIONS_TREE` of the encoded `task` at the encoded `task_key`, if it needs an entry.
#[inline]
pub(crate) fn build_unkeyed_action_key(task_key: &[u8], task: Option<&[u8]>) -> Option<Vec<u8>> {
    let task = task.filter(|_| task_key.first() == Some(&UNKEYED_TAG))?;
    // These are the first six fields of `Task`.
    let (.., recurrence): (Option<u64>, TaskId, &[u8], u64, u32, Recurrence) = decode_value(task);
    let key = recurrence.get_claimed_key()?;
    let TaskKey::Unkeyed { seq, index } = decode_value(task_key) else { return None };
    Some(encode_value(&TaskKeyOf::Started { key, seq, index }).to_vec())
}

/// Builds the `UNKEYED_ACTIONS_TREE` of a loaded state.
pub(crate) fn index_unkeyed_actions(trees: &mut Trees) {
    let (mut index_keys, range) = (Vec::new(), KeyRange::between(&[UNKEYED_TAG], &[UNKEYED_TAG + 1]));
    (trees.get_tree(TASKS_TREE).range(range, Direction::Ascending))
        .for_each(|key, task| index_keys.extend(build_unkeyed_action_key(key, Some(task))));
    index_keys.iter().for_each(|key| trees.write_index_key(UNKEYED_ACTIONS_TREE, key, true));
}

/// Reads the task that a key of `TASKS_BY_TIME_TREE` ends with.
pub(crate) fn read_due_task(store: &impl ReadStore, catalog: &Catalog, encoded_key: &[u8]) -> DueTask {
    let Task { handler, arguments, due_ms, attempt, recurrence, .. } =
        decode_value(store.get(TASKS_TREE, encoded_key).expect("each time index entry has its task"));
    let name =
        catalog.get_task_by_id(handler).expect("a deploy removes the tasks that it strands").name.clone();
    DueTask {
        occurrence: TaskOccurrence { key: decode_value(encoded_key), name, due_ms, attempt },
        handler,
        arguments: catalog.restore_names(arguments),
        answered_action: recurrence.get_answered_action().cloned().map(Box::new),
    }
}

/// Replaces or removes a task and its index entries. Returns by how much that grows the data, at most.
pub(crate) fn write_task(store: &mut impl WriteStore, key: &TaskKey, task: Option<&Task>) -> i64 {
    write_encoded_task(store, &encode_value(key), task.map(encode_value).as_deref(), ApplyRules::Current)
}

/// Like [`write_task`], with the encodings of the key and the task.
pub(crate) fn write_encoded_task(
    store: &mut impl WriteStore,
    key: &[u8],
    task: Option<&[u8]>,
    rules: ApplyRules,
) -> i64 {
    let run_at_ms: Option<u64> = task.and_then(decode_value);
    let (mut old_run_at_ms, mut was_failed) = (None::<u64>, false);
    let count_bytes = |value: Option<&[u8]>, run_at_ms: Option<u64>| {
        count_entry_bytes(value.map(|value| key.len() + value.len()))
            + count_entry_bytes(run_at_ms.map(|_| size_of::<u64>() + key.len()))
    };
    let mut growth_bytes = count_bytes(task, run_at_ms);
    let (action_key, mut old_action_key) = (build_unkeyed_action_key(key, task), None);
    store.update(TASKS_TREE, key, |old_task| {
        old_action_key = build_unkeyed_action_key(key, old_task);
        old_run_at_ms = old_task.and_then(decode_value);
        was_failed = old_task.is_some() && old_run_at_ms.is_none();
        growth_bytes -= count_bytes(old_task, old_run_at_ms);
        task.into()
    });
    if action_key != old_action_key {
        old_action_key.iter().for_each(|key| store.write_index_key(UNKEYED_ACTIONS_TREE, key, false));
        action_key.iter().for_each(|key| store.write_index_key(UNKEYED_ACTIONS_TREE, key, true));
    }
    if let Some(run_at_ms) = old_run_at_ms {
        store.write_index_key(TASKS_BY_TIME_TREE, &build_numbered_key(run_at_ms, key), false);
    }
    if let Some(run_at_ms) = run_at_ms {
        store.write_index_key(TASKS_BY_TIME_TREE, &build_numbered_key(run_at_ms, key), true);
    }
    let is_failed = task.is_some() && run_at_ms.is_none();
    if was_failed && !is_failed {
        remove_failed_task(store, key);
    } else if is_failed && old_run_at_ms.is_some() && decode_value::<TaskKey>(key).as_str().is_none() {
        insert_failed_task(store, key, rules);
    }
    growth_bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_daily_task_runs_once_on_the_day_that_other_zone_data_moves_it() {
        const HOUR_MS: u64 = 3_600_000;
        const MIDNIGHT_MS: u64 = 20_000 * 24 * HOUR_MS;
        // The zone that scheduled the task stands for the data of another release.
        for stored_zone in ["Etc/GMT-1", "Etc/GMT-2", "Etc/GMT", "Etc/GMT+1"] {
            let create_cron =
                |zone: &str| CronSchedule { expression: "0 9 * * *".into(), time_zone: zone.into() };
            let due_ms = create_cron(stored_zone).find_next_ms(MIDNIGHT_MS).unwrap();
            let create_recurrence = |zone| Recurrence::Cron(Box::new(create_cron(zone)));
            let stored = Task::new(TaskId(1), Payload::NULL, due_ms, create_recurrence(stored_zone));
            let task = Task {
                recurrence: create_recurrence("Etc/GMT"),
                ..stored.add_due_offset(ClusterVersion::SECOND)
            };
            let next = task.advance_occurrence(due_ms + 5).unwrap();
            assert_eq!(next.due_ms, MIDNIGHT_MS + 33 * HOUR_MS, "{stored_zone}");
        }
    }
}
