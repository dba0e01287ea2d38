//! What a deploy does to scheduled tasks.

use std::collections::BTreeMap;

use curlew_btree::{Direction, KeyRange};
use curlew_types::limits::MAX_OUTPUT_BYTES_PER_CALL;
use curlew_types::{CallError, Catalog, DeployPlan, Dialect, Payload, TaskChange, check_payload};

use super::refuse_deploy;
use crate::encoding::{decode_value, encode_value};
use crate::store::{ReadStore, TASKS_TREE, Trees};
use crate::tasks::{read_task, write_task};
use crate::{Effect, Overlay, Recurrence, Task, TaskKey};

/// Returns `task` with its arguments normalized for `catalog`, or why it could not run there.
fn migrate_task(task: Task, catalog: &Catalog) -> Result<Task, String> {
    let schema = catalog.get_task_by_id(task.handler).ok_or("it is no longer declared")?;
    match check_payload(&schema.args, &task.arguments.0, Dialect::Native) {
        Ok(arguments) => Ok(Task { arguments, ..task }),
        Err(error) => Err(format!("its arguments no longer fit ({error})")),
    }
}

impl Overlay {
    /// Fails if [`migrate_tasks`] would remove a task without permission, or grow the tasks past a limit.
    pub(super) fn check_tasks(&self, plan: &DeployPlan) -> Result<(), CallError> {
        if plan.changed_tasks.is_empty() && plan.dropped_tasks.iter().all(|change| change.is_drop_allowed) {
            return Ok(());
        }
        let changes: BTreeMap<_, _> =
            plan.dropped_tasks.iter().chain(&plan.changed_tasks).map(|change| (change.id, change)).collect();
        let mut tasks = self.base().store().range(TASKS_TREE, KeyRange::ALL, Direction::Ascending);
        let mut growth_bytes = 0;
        while let Some((key, value)) = tasks.get_entry() {
            let task: Task = decode_value(value);
            if let Some(change) = changes.get(&task.handler) {
                let migrated = check_migration(&decode_value(key), task, change, &plan.catalog)?;
                growth_bytes +=
                    migrated.map_or(0, |task| encode_value(&task).len() as i64) - value.len() as i64;
                // Every node rewrites the tasks in this order, so the running total must fit too.
                if !self.has_capacity_for_growth(growth_bytes) {
                    return Err(self.size_limit.create_error());
                }
            }
            tasks.advance();
        }
        Ok(())
    }
}

/// Returns `task` as the deploy of `catalog` leaves it, or the error that refuses that deploy.
fn check_migration(
    key: &TaskKey,
    task: Task,
    change: &TaskChange,
    catalog: &Catalog,
) -> Result<Option<Task>, CallError> {
    let (name, state) = (&change.name, if task.run_at_ms.is_some() { "is pending" } else { "has failed" });
    let max_argument_bytes = task.arguments.0.len().max(MAX_OUTPUT_BYTES_PER_CALL);
    match migrate_task(task, catalog) {
        // The record of a failed attempt holds the arguments.
        Ok(task) if task.arguments.0.len() > max_argument_bytes => Err(refuse_deploy(format!(
            "the task {name} {state} and its arguments would have {} bytes with the new defaults, expected at most {MAX_OUTPUT_BYTES_PER_CALL}",
            task.arguments.0.len()
        ))),
        Err(reason) if !change.is_drop_allowed && !matches!(key, TaskKey::Declared(_)) => {
            Err(refuse_deploy(format!(
                "the task {name} {state} and {reason}; to cancel such tasks, deploy with --allow-drop {name}"
            )))
        }
        result => Ok(result.ok()),
    }
}

/// Rewrites the tasks whose declarations changed, and removes those that could no longer run.
pub(super) fn migrate_tasks(trees: &mut Trees, old: &Catalog, new: &Catalog) {
    let changed_ids: Vec<_> = old
        .tasks()
        .filter(|task| new.get_task_by_id(task.id).is_none_or(|new_task| new_task.args != task.args))
        .map(|task| task.id)
        .collect();
    if changed_ids.is_empty() {
        return;
    }
    let snapshot = trees.take_snapshot();
    snapshot.get_tree(TASKS_TREE).range(KeyRange::ALL, Direction::Ascending).for_each(|key, value| {
        let task: Task = decode_value(value);
        if changed_ids.contains(&task.handler) {
            write_task(trees, &decode_value(key), migrate_task(task, new).ok().as_ref());
        }
    });
}

/// Returns the effects that schedule the tasks which `catalog` declares with `cron`, and remove those
/// that it no longer does. An unchanged schedule keeps its next occurrence, even if that is overdue.
pub(super) fn list_cron_effects<'a>(
    store: &'a impl ReadStore,
    catalog: &'a Catalog,
    time_ms: u64,
) -> impl Iterator<Item = Effect<'static>> + 'a {
    catalog.tasks().filter_map(move |schema| {
        let key = TaskKey::Declared(schema.id);
        let stored = read_task(store, &key);
        let task = schema.cron.as_ref().and_then(|cron| {
            let arguments = check_payload(&schema.args, &Payload::EMPTY_OBJECT.0, Dialect::Native).ok()?;
            Some(match stored.clone().filter(|task| task.recurrence.get_cron() == Some(cron)) {
                Some(task) if task.arguments == arguments => task,
                Some(task) => {
                    // Nothing reads a stored error's data, which may have megabytes.
                    let last_error =
                        task.last_error.map(|error| Box::new(CallError { data: None, ..*error }));
                    Task { arguments, last_error, ..task }
                }
                None => {
                    let due_ms = cron.find_next_ms(time_ms).ok()?;
                    let recurrence = Recurrence::Cron(Box::new(cron.clone()));
                    let (run_at_ms, handler) = (Some(due_ms), schema.id);
                    Task { run_at_ms, handler, arguments, due_ms, attempt: 1, recurrence, last_error: None }
                }
            })
        });
        (task != stored).then_some(Effect::WriteTask { key, task })
    })
}
