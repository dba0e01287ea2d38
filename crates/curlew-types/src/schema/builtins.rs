//! The procedures that every cluster has, with their arguments and results. All but one are for admins.
//!
//! They are called, retried and logged like an application's procedures, but run no JavaScript.

use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use super::procedure::declare_internal_procedure;
use super::{Access, Field, Name, Procedure, ProcedureKind, Type};
use crate::{Payload, inline, internal_calls};

/// The role that may read tables, tasks, the log and metrics, and that changes nothing.
pub const READER_ROLE: &str = "curlew:reader";

/// Starts the names of built-in procedures and events.
pub const RESERVED_PREFIX: char = '$';
/// The event that carries a change of a published row.
pub const CHANGE_EVENT: &str = "$change";

/// A mutation that anybody may call, and that does nothing. Like any call of a session, it carries `lowest`,
/// which frees the session's earlier outcomes.
pub const ACKNOWLEDGE_PROCEDURE: &str = "$acknowledge";
/// A query that anybody may call or watch. It takes `{session}`, and returns the highest number of a mutation of that
/// session of the caller that has an outcome, or 0.
pub const GET_LAST_MUTATION_ID_PROCEDURE: &str = "$getLastMutationId";
/// A query that takes [`ListTasksArguments`] and returns a [`TaskPage`].
pub const LIST_TASKS_PROCEDURE: &str = "$listTasks";
/// A mutation that takes [`TaskArguments`], and runs a task whose last attempt failed again.
pub const RETRY_TASK_PROCEDURE: &str = "$retryTask";
/// A mutation that takes a declared task's `name` and its `args`, and schedules an occurrence without a key for now.
pub const RUN_TASK_PROCEDURE: &str = "$runTask";
/// A mutation that takes [`TaskArguments`], and removes the task.
pub const CANCEL_TASK_PROCEDURE: &str = "$cancelTask";
/// A mutation that takes [`PauseArguments`], pauses a procedure or task, and returns whether it was running.
pub const PAUSE_PROCEDURE: &str = "$pause";
/// A mutation that takes [`PauseArguments`], resumes a procedure or task, and returns whether it was paused.
pub const RESUME_PROCEDURE: &str = "$resume";
/// A query that returns the [`DeployProgress`] of the deploy in progress, or null.
pub const GET_DEPLOY_PROGRESS_PROCEDURE: &str = "$getDeployProgress";
/// A mutation that makes the deploy in progress fail, and returns whether there was one.
pub const CANCEL_DEPLOY_PROCEDURE: &str = "$cancelDeploy";
/// A query that returns the application's tables, procedures, rooms and tasks.
pub const DESCRIBE_PROCEDURE: &str = "$describe";
/// A query that takes [`ReadRowsArguments`], and returns `rows` and the `next` page's `after`.
pub const READ_ROWS_PROCEDURE: &str = "$readRows";

/// The arguments of [`READ_ROWS_PROCEDURE`].
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct ReadRowsArguments {
    /// The table's name.
    pub table: String,
    /// The index that orders the rows, or `None` for the primary key.
    pub index: Option<String>,
    /// An array of the values that the key's first fields must have.
    #[serde(with = "inline::optional")]
    pub prefix: Option<Payload>,
    /// Whether to start at the highest key.
    pub descending: Option<bool>,
    /// The `next` of the previous page.
    pub after: Option<bytes::Bytes>,
    /// The most rows in the page.
    pub limit: Option<i64>,
}

/// Whether a task will run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum TaskState {
    /// It waits for its first attempt, for a retry or for its next occurrence.
    Pending,
    /// Its last attempt failed, and it does not recur.
    Failed,
}

/// The arguments of [`LIST_TASKS_PROCEDURE`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ListTasksArguments {
    /// The tasks to list. Pending ones are ordered by the time of their next attempt.
    pub state: TaskState,
    /// Only the tasks with this exported name.
    pub name: Option<String>,
    /// Only the tasks whose key starts with this.
    pub key_prefix: Option<String>,
    /// The `next` of the previous page.
    pub after: Option<String>,
    /// The most tasks in the page.
    pub limit: Option<u64>,
    /// Whether the failed tasks include the pending ones whose previous occurrence used all its attempts.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub include_recurring: Option<bool>,
}

/// A page of tasks. It may be short or empty even if another follows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskPage {
    /// The tasks.
    pub tasks: Vec<TaskSummary>,
    /// The `after` of the next page, or `None` for the last page.
    pub next: Option<String>,
}

/// A scheduled task, as admins see it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct TaskSummary {
    /// `key:KEY`, or for a task without a key `seq:SEQ.INDEX` or `cron:NUMBER`. A started action with a key has
    /// `seq:SEQ.INDEX:KEY`.
    pub id: String,
    /// Differs for another task that is scheduled under the same key.
    pub fingerprint: String,
    /// The application's key.
    pub key: Option<String>,
    /// The exported name.
    pub name: Name,
    /// Whether it will run.
    pub state: TaskState,
    /// Its arguments, or null if they are too large to list.
    #[serde(with = "inline")]
    pub args: Payload,
    /// When the current occurrence is or was due.
    pub due_ms: u64,
    /// When the next attempt runs, or `None` if the task has failed, or is an action that is queued or in flight.
    pub run_at_ms: Option<u64>,
    /// The number of the next attempt, or of the last one of a failed task.
    pub attempt: u32,
    /// The interval at which it recurs.
    pub every_ms: Option<u64>,
    /// The cron expression by which it recurs.
    pub cron: Option<Name>,
    /// The time zone of `cron`.
    pub time_zone: Option<Name>,
    /// `CODE: MESSAGE` of the latest attempt, if that failed.
    pub last_error: Option<String>,
}

/// The arguments of [`RETRY_TASK_PROCEDURE`] and [`CANCEL_TASK_PROCEDURE`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskArguments {
    /// The task's [`TaskSummary::id`].
    pub id: String,
    /// The call fails unless this is the task's [`TaskSummary::fingerprint`].
    pub fingerprint: Option<String>,
}

/// The arguments of [`RUN_TASK_PROCEDURE`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunTaskArguments {
    /// The task's exported name.
    pub name: String,
    /// The task's arguments, in the JSON dialect.
    #[serde(with = "inline")]
    pub args: Payload,
}

/// The arguments of [`PAUSE_PROCEDURE`] and [`RESUME_PROCEDURE`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PauseArguments {
    /// The exported name of a query, mutation or task.
    pub name: String,
}

/// How far a deploy has got with the stored rows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct DeployProgress {
    /// What it is doing, such as `index jobs.byZone`.
    pub step: String,
    /// The rows that it has read, in all steps.
    pub read_row_count: u64,
    /// The rows that all steps had to read when the deploy began.
    pub total_row_count: u64,
}

static BUILTIN_PROCEDURES: LazyLock<Vec<Procedure>> = LazyLock::new(|| {
    let declare = |name: &str, kind, fields: Vec<Field>| Procedure {
        name: name.into(),
        kind,
        args: Type::Object(fields),
        returns: None,
        access: if kind == ProcedureKind::Query {
            Access::Roles(vec![READER_ROLE.into()])
        } else {
            Access::Admin
        },
    };
    let create_optional = |name, value_type| Field::new(name, Type::Nullable(Box::new(value_type)));
    let list_fields = vec![
        Field::new("state", Type::Enum(vec!["pending".into(), "failed".into()])),
        create_optional("name", Type::String),
        create_optional("keyPrefix", Type::String),
        create_optional("after", Type::String),
        create_optional("limit", Type::Int),
        create_optional("includeRecurring", Type::Bool),
    ];
    let read_fields = vec![
        Field::new("table", Type::String),
        create_optional("index", Type::String),
        create_optional("prefix", Type::Array(Box::new(Type::Json))),
        create_optional("descending", Type::Bool),
        create_optional("after", Type::Bytes),
        create_optional("limit", Type::Int),
    ];
    let task_fields = vec![Field::new("id", Type::String), create_optional("fingerprint", Type::String)];
    let run_fields = vec![Field::new("name", Type::String), create_optional("args", Type::Json)];
    vec![
        Procedure {
            access: Access::Public,
            ..declare(ACKNOWLEDGE_PROCEDURE, ProcedureKind::Mutation, Vec::new())
        },
        Procedure {
            access: Access::Public,
            ..declare(
                GET_LAST_MUTATION_ID_PROCEDURE,
                ProcedureKind::Query,
                vec![Field::new("session", Type::String)],
            )
        },
        declare(DESCRIBE_PROCEDURE, ProcedureKind::Query, Vec::new()),
        declare(READ_ROWS_PROCEDURE, ProcedureKind::Query, read_fields),
        declare(LIST_TASKS_PROCEDURE, ProcedureKind::Query, list_fields),
        declare(RUN_TASK_PROCEDURE, ProcedureKind::Mutation, run_fields),
        declare(RETRY_TASK_PROCEDURE, ProcedureKind::Mutation, task_fields.clone()),
        declare(CANCEL_TASK_PROCEDURE, ProcedureKind::Mutation, task_fields),
        declare(PAUSE_PROCEDURE, ProcedureKind::Mutation, vec![Field::new("name", Type::String)]),
        declare(RESUME_PROCEDURE, ProcedureKind::Mutation, vec![Field::new("name", Type::String)]),
        declare(GET_DEPLOY_PROGRESS_PROCEDURE, ProcedureKind::Query, Vec::new()),
        declare(CANCEL_DEPLOY_PROCEDURE, ProcedureKind::Mutation, Vec::new()),
        declare_internal_procedure(internal_calls::VERIFY_REQUEST_PROCEDURE, ProcedureKind::Query),
        declare_internal_procedure(internal_calls::LIST_ENDPOINTS_PROCEDURE, ProcedureKind::Query),
        declare_internal_procedure(internal_calls::CLAIM_ATTEMPTS_PROCEDURE, ProcedureKind::Mutation),
        declare_internal_procedure(internal_calls::FINISH_ATTEMPT_PROCEDURE, ProcedureKind::Mutation),
        declare_internal_procedure(internal_calls::SET_PRESENCE_PROCEDURE, ProcedureKind::Mutation),
        declare_internal_procedure(internal_calls::EXPIRE_RATE_WINDOWS_PROCEDURE, ProcedureKind::Mutation),
    ]
});

pub(super) fn find_builtin_procedure(name: &str) -> Option<&'static Procedure> {
    BUILTIN_PROCEDURES.iter().find(|procedure| *procedure.name == *name)
}
