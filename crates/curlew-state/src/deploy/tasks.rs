//! What a deploy does to scheduled tasks.

use curlew_btree::{Direction, KeyRange};
use curlew_types::{CallError, Catalog, DeployPlan, Dialect, Payload, check_payload};

use super::refuse_deploy;
use crate::encoding::decode_value;
use crate::store::{ReadStore, TASKS_TREE, Trees};
use crate::tasks::{read_task, write_task};
use crate::{Effect, Recurrence, Task, TaskKey};

/// Returns `task` with its arguments normalized for `catalog`, or why it could not run there.
fn migrate_task(task: Task, catalog: &Catalog) -> Result<Task, String> {
    let schema = catalog.get_task_by_id(task.handler).ok_or("it is no longer declared")?;
    match check_payload(&schema.args, &task.arguments.0, Dialect::Native) {
        Ok(arguments) => Ok(Task { arguments, ..task }),
        Err(error) => Err(format!("its arguments no longer fit ({error})")),
    }
}

pub(super) fn check_tasks(store: &impl ReadStore, plan: &DeployPlan) -> Result<(), CallError> {
    let guarded: Vec<_> = plan
        .dropped_tasks
        .iter()
        .chain(&plan.changed_tasks)
        .filter(|change| !change.is_drop_allowed)
        .collect();
    let mut tasks = store.range(TASKS_TREE, KeyRange::ALL, Direction::Ascending);
    while let Some((key, value)) = tasks.get_entry().filter(|_| !guarded.is_empty()) {
        let task: Task = decode_value(value);
        if let Some(change) = guarded.iter().find(|change| change.id == task.handler)
            && let state = if task.run_at_ms.is_some() { "is pending" } else { "has failed" }
            && !matches!(decode_value(key), TaskKey::Declared(_))
            && let Err(reason) = migrate_task(task, &plan.catalog)
        {
            let name = &change.name;
            return Err(refuse_deploy(format!(
                "the task {name} {state} and {reason}; to cancel such tasks, deploy with --allow-drop {name}"
            )));
        }
        tasks.advance();
    }
    Ok(())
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
                Some(task) => Task { arguments, ..task },
                None => {
                    let due_ms = cron.find_next_ms(time_ms).ok()?;
                    let recurrence = Recurrence::Cron(Box::new(cron.clone()));
                    let (run_at_ms, handler) = (Some(due_ms), schema.id);
                    Task { run_at_ms, handler, arguments, due_ms, attempt: 1, recurrence, last_error: None }
                }
            })
        });
        (task.is_some() || stored.is_some()).then_some(Effect::WriteTask { key, task })
    })
}
