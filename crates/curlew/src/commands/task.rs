//! `curlew task`: lists, runs, retries and cancels scheduled tasks.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use curlew_client::HttpClient;
use curlew_types::{
    CANCEL_TASK_PROCEDURE, LIST_TASKS_PROCEDURE, ListTasksArguments, Payload, RETRY_TASK_PROCEDURE,
    RUN_TASK_PROCEDURE, RunTaskArguments, TaskArguments, TaskPage, TaskState, TaskSummary,
};

use super::call::call_builtin;
use super::pause::fetch_paused_names;
use crate::connection::ConnectionOptions;
use crate::output::{format_table, print_notice, print_result};

/// The last millisecond of the year 9999, after which RFC 3339 has no dates.
const MAX_FORMATTED_TIME_MS: u64 = 253_402_300_799_999;

#[derive(clap::Args)]
pub struct Options {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    connection: ConnectionOptions,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show the failed tasks, and then the pending ones in the order in which they run
    List(ListOptions),
    /// Schedule a declared task for now, in addition to its other occurrences
    Run {
        /// The task's exported name
        name: String,
        /// Its arguments as a JSON object
        #[arg(default_value = "{}")]
        json: String,
    },
    /// Run a task whose last attempt failed now, with all of its attempts
    Retry(TaskSelector),
    /// Remove a pending or failed task
    Cancel(TaskSelector),
}

#[derive(clap::Args)]
struct ListOptions {
    /// Show only failed tasks
    #[arg(long, conflicts_with = "pending")]
    failed: bool,
    /// Show only pending tasks
    #[arg(long)]
    pending: bool,
    /// Show only the tasks with this exported name
    #[arg(long)]
    name: Option<String>,
    /// Show only the tasks whose key starts with this
    #[arg(long, value_name = "PREFIX")]
    key_prefix: Option<String>,
    /// Show at most this many tasks
    #[arg(long, value_name = "N", default_value_t = 100)]
    limit: usize,
    /// Print JSON Lines, with each task's arguments
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
struct TaskSelector {
    /// The task's key
    key: Option<String>,
    /// The task's ID in `curlew task list`, which a task without a key has too
    #[arg(long)]
    id: Option<String>,
}

pub async fn run(options: Options) -> anyhow::Result<()> {
    let client = options.connection.resolve()?.create_http_client()?;
    let (procedure, verb, TaskSelector { key, id }) = match options.action {
        Action::List(options) => return print_tasks(&client, &options).await,
        Action::Run { name, json } => {
            let args = Payload::from_json(json).context("the arguments are not valid JSON")?;
            let arguments = RunTaskArguments { name, args };
            call_builtin::<()>(&client, RUN_TASK_PROCEDURE, &arguments).await?;
            return print_result(format_args!("scheduled {}", arguments.name));
        }
        Action::Retry(selector) => (RETRY_TASK_PROCEDURE, "retrying", selector),
        Action::Cancel(selector) => (CANCEL_TASK_PROCEDURE, "cancelled", selector),
    };
    let id = id.or(key.map(|key| format!("key:{key}"))).expect("clap requires one of them");
    call_builtin::<()>(&client, procedure, &TaskArguments { id: id.clone(), fingerprint: None }).await?;
    print_result(format_args!("{verb} {}", id.escape_debug()))
}

async fn print_tasks(client: &HttpClient, options: &ListOptions) -> anyhow::Result<()> {
    // One more than the limit shows whether the list is complete.
    let mut tasks = fetch_tasks(client, options, options.limit.saturating_add(1)).await?;
    let has_more = tasks.len() > options.limit;
    tasks.truncate(options.limit);
    if options.json {
        tasks.iter().try_for_each(|task| print_result(serde_json::to_string(task)?))?;
    } else {
        let paused_names = fetch_paused_names(client).await?;
        let format_row =
            |task: &TaskSummary| format_row(task, paused_names.iter().any(|name| **name == *task.name));
        let header = ["ID", "NAME", "NEXT ATTEMPT", "ATTEMPT", "RECURS", "LAST ERROR"].map(String::from);
        print_result(format_table(
            &std::iter::once(header).chain(tasks.iter().map(format_row)).collect::<Vec<_>>(),
        ))?;
    }
    if has_more {
        print_notice(format_args!("there are more than {} tasks; raise --limit to see them", options.limit));
    }
    Ok(())
}

async fn fetch_tasks(
    client: &HttpClient,
    options: &ListOptions,
    max_count: usize,
) -> anyhow::Result<Vec<TaskSummary>> {
    let mut tasks = Vec::new();
    let states = [(TaskState::Failed, options.pending), (TaskState::Pending, options.failed)];
    for (state, _) in states.into_iter().filter(|(_, is_excluded)| !is_excluded) {
        let (name, key_prefix) = (options.name.clone(), options.key_prefix.clone());
        let mut arguments =
            ListTasksArguments { state, name, key_prefix, after: None, limit: None, include_recurring: None };
        while tasks.len() < max_count {
            arguments.limit = u32::try_from(max_count - tasks.len()).ok().map(u64::from);
            let page: TaskPage = call_builtin(client, LIST_TASKS_PROCEDURE, &arguments).await?;
            tasks.extend(page.tasks);
            let Some(next) = page.next else { break };
            arguments.after = Some(next);
        }
    }
    Ok(tasks)
}

fn format_row(task: &TaskSummary, is_paused: bool) -> [String; 6] {
    let next_attempt = match task.run_at_ms {
        None if task.state == TaskState::Failed => "failed".into(),
        None => "in progress".into(),
        Some(time_ms) if time_ms > MAX_FORMATTED_TIME_MS => format!("{time_ms} ms"),
        Some(time_ms) => {
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(time_ms)).to_string()
        }
    };
    let name = format!("{}{}", task.name, if is_paused { " (paused)" } else { "" });
    let interval = task
        .every_ms
        .map(|every_ms| format!("every {}", humantime::format_duration(Duration::from_millis(every_ms))));
    let cron = task
        .cron
        .as_ref()
        .zip(task.time_zone.as_ref())
        .map(|(cron, time_zone)| format!("{cron} {time_zone}"));
    let error = task.last_error.as_deref().and_then(|error| error.lines().next()).unwrap_or_default();
    let recurrence = interval.or(cron).unwrap_or_default();
    // Keys and errors hold callers' text, which must not be able to send commands to a terminal.
    [&task.id, &*name, &next_attempt, &task.attempt.to_string(), &recurrence, error]
        .map(|cell| cell.replace(char::is_control, "\u{fffd}"))
}
