//! Runs the built-in procedures, with which admins inspect and change tasks and the deploy in progress.

use curlew_btree::{Direction, KeyRange};
use curlew_types::inline::Inline;
use curlew_types::limits::{MAX_LISTED_ARGUMENT_BYTES, MAX_ROWS_READ_PER_CALL, MAX_TASKS_PER_PAGE};
use curlew_types::{
    ACKNOWLEDGE_PROCEDURE, Auth, CANCEL_DEPLOY_PROCEDURE, CANCEL_TASK_PROCEDURE, CallError, CallResult,
    DESCRIBE_PROCEDURE, Dialect, GET_DEPLOY_PROGRESS_PROCEDURE, LIST_TASKS_PROCEDURE, ListTasksArguments,
    PAUSE_PROCEDURE, Payload, READ_ROWS_PROCEDURE, RESUME_PROCEDURE, RETRY_TASK_PROCEDURE,
    RUN_TASK_PROCEDURE, RunTaskArguments, SessionId, SystemCode, TaskArguments, TaskPage, TaskState,
    TaskSummary, check_payload, msgpack,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::tasks::{ScheduleOptions, record_task_write};
use super::{Transaction, create_invalid_value_error};
use crate::builtin_tables::BuiltinTable;
use crate::deploy::{DeployStep, read_progress};
use crate::encoding::{Key, build_numbered_key, decode_value, encode_value, split_numbered_key};
use crate::outcomes::get_last_call_number;
use crate::store::{ReadStore, TASKS_BY_TIME_TREE, TASKS_TREE};
use crate::tasks::read_task;
use crate::{Effect, Recurrence, Task, TaskKey};

/// The size at which a page takes no further task or row.
pub(super) const TARGET_PAGE_BYTES: usize = 1 << 20;
/// What encloses the arguments of a listed task: the page, its list and the task.
const LISTED_ARGUMENTS_DEPTH: usize = 3;

pub(super) fn create_arguments_error(message: impl ToString) -> CallError {
    CallError::system(SystemCode::InvalidArguments, message.to_string())
}

fn decode_arguments<'a, T: Deserialize<'a>>(arguments: &'a Payload) -> Result<T, CallError> {
    arguments.to_value().map_err(create_arguments_error)
}

pub(super) fn encode_result(result: &impl Serialize) -> CallResult {
    Payload::from_value(result).map_err(create_encoding_error)
}

fn create_encoding_error(error: impl ToString) -> CallError {
    create_invalid_value_error(error.to_string())
}

/// Encodes `value` for a result that nests it in `depth` arrays and objects. If that would pass the limit on
/// nesting, the result gets a string with its JSON text instead.
pub(super) fn encode_nested_value(value: &impl Serialize, depth: usize) -> CallResult {
    let mut bytes = Vec::new();
    msgpack::append_value(value, &mut bytes).map_err(create_encoding_error)?;
    match msgpack::validate_value_at_depth(&bytes, depth) {
        Ok(()) => Ok(Payload(bytes.into())),
        Err(_) => encode_result(&serde_json::to_string(value).map_err(create_encoding_error)?),
    }
}

/// Returns the key at which the page after the cursor `RUN_AT_MS/ID` starts, in the tree of `state`.
fn parse_page_cursor(state: TaskState, cursor: &str) -> Option<Key> {
    let (run_at_ms, id) = cursor.split_once('/')?;
    let task_key = encode_value(&TaskKey::from_id(id)?);
    let mut key = match state {
        TaskState::Pending => build_numbered_key(run_at_ms.parse().ok()?, &task_key),
        TaskState::Failed => Key::from_slice(&task_key),
    };
    key.push(0);
    Some(key)
}

/// Hashes what was scheduled. Attempts and the occurrences of a recurring task leave it unchanged.
fn compute_fingerprint(task: &Task) -> String {
    // An action's recurrence also holds the progress of its attempts.
    let recurrence = match (task.recurrence.get_interval_ms(), task.recurrence.get_cron()) {
        (Some(every_ms), _) => Recurrence::Interval { every_ms },
        (None, Some(cron)) => Recurrence::Cron(Box::new(cron.clone())),
        (None, None) => Recurrence::Once,
    };
    let due_ms = (recurrence == Recurrence::Once).then_some(task.due_ms);
    format!("{:016x}", xxh3_64(&encode_value(&(task.handler, &task.arguments, &recurrence, due_ms))))
}

impl Transaction<'_> {
    /// Runs the built-in procedure `name` with `arguments`, which match its declaration.
    pub fn run_builtin(&mut self, name: &str, arguments: &Payload) -> CallResult {
        match name {
            ACKNOWLEDGE_PROCEDURE => Ok(Payload::NULL),
            DESCRIBE_PROCEDURE => self.describe_application(),
            READ_ROWS_PROCEDURE => self.read_row_page(&decode_arguments(arguments)?),
            LIST_TASKS_PROCEDURE => encode_result(&self.list_tasks(&decode_arguments(arguments)?)?),
            RUN_TASK_PROCEDURE => self.schedule_declared_task(decode_arguments(arguments)?),
            PAUSE_PROCEDURE => self.set_paused(decode_arguments(arguments)?, true),
            RESUME_PROCEDURE => self.set_paused(decode_arguments(arguments)?, false),
            RETRY_TASK_PROCEDURE => {
                let is_retryable =
                    |task: &Task| task.run_at_ms.is_none() || (task.attempt > 1 && !task.is_parked());
                let (key, task) = self.find_task(arguments, is_retryable)?;
                if task.run_at_ms.is_some() && task.attempt == 1 {
                    let message = "no attempt at the task's current occurrence has failed";
                    return Err(CallError::system(SystemCode::FailedPrecondition, message));
                }
                if task.is_parked() {
                    let message = "an attempt at the action is already queued or in flight";
                    return Err(CallError::system(SystemCode::FailedPrecondition, message));
                }
                let task = Task { run_at_ms: Some(self.time_ms()), attempt: 1, ..task };
                record_task_write(self.source.get_overlay()?, key, Some(task));
                Ok(Payload::NULL)
            }
            CANCEL_TASK_PROCEDURE => {
                let is_cancellable =
                    |task: &Task| task.run_at_ms.is_none() || task.recurrence.get_claimed_key().is_none();
                let (key, task) = self.find_task(arguments, is_cancellable)?;
                if self.is_started_action(&key, &task) {
                    let message = "the action has started, so its handler must run";
                    return Err(CallError::system(SystemCode::FailedPrecondition, message));
                }
                record_task_write(self.source.get_overlay()?, key, None);
                Ok(Payload::NULL)
            }
            GET_DEPLOY_PROGRESS_PROCEDURE => {
                encode_result(&read_progress(&self.source).map(|progress| progress.summary))
            }
            CANCEL_DEPLOY_PROCEDURE => {
                let is_staged = read_progress(&self.source).is_some();
                if is_staged {
                    self.source.get_overlay()?.effects.push(&Effect::DeployStep(DeployStep::Cancel));
                }
                encode_result(&is_staged)
            }
            _ => Err(CallError::system(SystemCode::UnknownProcedure, format!("{name:?} is not built in"))),
        }
    }

    /// Runs [`GET_LAST_MUTATION_ID_PROCEDURE`](curlew_types::GET_LAST_MUTATION_ID_PROCEDURE) for `auth`.
    pub fn get_last_mutation_id(&self, auth: &Auth, arguments: &Payload) -> CallResult {
        #[derive(Deserialize)]
        struct SessionArguments {
            session: SessionId,
        }
        let SessionArguments { session } = decode_arguments(arguments)?;
        self.mark_private();
        encode_result(&get_last_call_number(&self.source, auth.subject.as_deref(), session))
    }

    fn schedule_declared_task(&mut self, RunTaskArguments { name, args }: RunTaskArguments) -> CallResult {
        let task = (self.catalog.get_task(&name)).ok_or_else(|| {
            create_arguments_error(format!("the application has no task named \"{name:.300}\""))
        })?;
        let args = if args == Payload::NULL { Payload::EMPTY_OBJECT } else { args };
        let args = check_payload(&task.args, &args.0, Dialect::Json)
            .map_err(|error| create_arguments_error(error.in_field("args")))?;
        self.schedule_task(task.id, &args.0, &ScheduleOptions::default()).map(|()| Payload::NULL)
    }

    /// A key also names the started actions that were scheduled with it. Of several tasks, the first eligible one is chosen.
    fn find_task(
        &self,
        arguments: &Payload,
        is_eligible: impl Fn(&Task) -> bool,
    ) -> Result<(TaskKey, Task), CallError> {
        let TaskArguments { id, fingerprint } = decode_arguments(arguments)?;
        let key = TaskKey::from_id(&id);
        let mut tasks =
            Vec::from_iter(key.clone().and_then(|key| read_task(&self.source, &key).map(|task| (key, task))));
        if let Some(TaskKey::Named(key)) = key {
            tasks.extend(self.list_claimed_occurrences(&key, MAX_TASKS_PER_PAGE));
        }
        let is_listed =
            |task: &Task| fingerprint.as_ref().is_none_or(|expected| *expected == compute_fingerprint(task));
        let found = tasks.into_iter().min_by_key(|(_, task)| (!is_listed(task), !is_eligible(task)));
        let message = match found {
            Some(found) if is_listed(&found.1) => return Ok(found),
            Some(_) => format!("the task with the id {id:.300} has changed since it was listed"),
            None => format!("there is no task with the id {id:.300}"),
        };
        Err(CallError::system(SystemCode::FailedPrecondition, message))
    }

    fn list_tasks(&self, arguments: &ListTasksArguments) -> Result<TaskPage, CallError> {
        let ListTasksArguments { state, name, key_prefix, after, limit, include_recurring } = arguments;
        let start = after.as_ref().map_or(Some(Key::new()), |after| parse_page_cursor(*state, after));
        let start = start.ok_or_else(|| create_arguments_error("args.after is not the next of a page"))?;
        let limit = limit.map_or(MAX_TASKS_PER_PAGE, |limit| (limit as usize).clamp(1, MAX_TASKS_PER_PAGE));
        let tree = if *state == TaskState::Pending { TASKS_BY_TIME_TREE } else { TASKS_TREE };
        let mut cursor = self.source.range(tree, KeyRange::starting_at(&start), Direction::Ascending);
        let (mut tasks, mut read_count, mut size_bytes) = (Vec::new(), 0, 0);
        while let Some((tree_key, _)) = cursor.get_entry() {
            let key: TaskKey = decode_value(if *state == TaskState::Pending {
                split_numbered_key(tree_key).1
            } else {
                tree_key
            });
            let task = read_task(&self.source, &key).expect("each time index entry has its task");
            let run_at_ms = task.run_at_ms.unwrap_or(0);
            let is_included = *include_recurring == Some(true) && task.has_failed_occurrence();
            let summary = self.summarize_task(&key, task)?;
            cursor.advance();
            read_count += 1;
            let has_prefix =
                |prefix: &String| summary.key.as_ref().is_some_and(|key| key.starts_with(prefix));
            if (summary.state == *state || is_included)
                && name.as_ref().is_none_or(|name| **name == *summary.name)
                && key_prefix.as_ref().is_none_or(has_prefix)
            {
                size_bytes += summary.args.0.len() + summary.last_error.as_ref().map_or(0, String::len);
                tasks.push(summary);
            }
            if tasks.len() == limit || read_count == MAX_ROWS_READ_PER_CALL || size_bytes >= TARGET_PAGE_BYTES
            {
                let next = cursor.get_entry().map(|_| format!("{run_at_ms}/{}", key.to_id()));
                return Ok(TaskPage { tasks, next });
            }
        }
        Ok(TaskPage { tasks, next: None })
    }

    /// Returns whether `task` is an occurrence that has been claimed, and whose handler is still to run.
    fn is_started_action(&self, key: &TaskKey, task: &Task) -> bool {
        if let Recurrence::ClaimedAction(_) = task.recurrence {
            return task.run_at_ms.is_some();
        }
        // During the first attempt at a task without a key, only its claim shows that it has started.
        let claim = encode_value(&(task.handler, key));
        let mut claims =
            self.source.range(BuiltinTable::ActionClaims.get_tree(), KeyRange::ALL, Direction::Ascending);
        while let Some((_, value)) = claims.get_entry().filter(|_| task.is_parked()) {
            if *value == *claim {
                return true;
            }
            claims.advance();
        }
        false
    }

    fn summarize_task(&self, key: &TaskKey, task: Task) -> Result<TaskSummary, CallError> {
        let schema = self.catalog().get_task_by_id(task.handler).expect("a stored task is declared");
        let (cron, arguments) =
            (task.recurrence.get_cron(), self.catalog.restore_names(task.arguments.clone()));
        Ok(TaskSummary {
            id: key.to_id(),
            fingerprint: compute_fingerprint(&task),
            key: key.as_str().or(task.recurrence.get_claimed_key()).map(String::from),
            name: schema.name.clone(),
            state: if task.run_at_ms.is_some() { TaskState::Pending } else { TaskState::Failed },
            args: if arguments.0.len() <= MAX_LISTED_ARGUMENT_BYTES {
                encode_nested_value(&Inline(&arguments.0), LISTED_ARGUMENTS_DEPTH)?
            } else {
                Payload::NULL
            },
            due_ms: task.due_ms,
            run_at_ms: task.run_at_ms.filter(|_| !task.is_parked()),
            attempt: task.attempt,
            every_ms: task.recurrence.get_interval_ms(),
            cron: cron.map(|cron| cron.expression.clone()),
            time_zone: cron.map(|cron| cron.time_zone.clone()),
            last_error: (task.last_error)
                .map(|error| format!("{}: {}", error.code, error.admin_message.unwrap_or(error.message))),
        })
    }
}
