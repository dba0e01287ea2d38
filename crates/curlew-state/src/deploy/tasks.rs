//! What a deploy does to scheduled tasks.

use std::borrow::Cow;
use std::collections::BTreeMap;

use curlew_btree::{Direction, KeyRange};
use curlew_types::limits::MAX_OUTPUT_BYTES_PER_CALL;
use curlew_types::{CallError, Catalog, DeployPlan, Dialect, TaskChange, TaskId, check_payload};

use super::backfill::count_row;
use super::refuse_deploy;
use crate::encoding::{decode_value, encode_value};
use crate::store::{ReadStore, TASKS_TREE, Trees};
use crate::tasks::{read_task, write_task};
use crate::{BuiltinTable, Overlay, Recurrence, Task, TaskKey};

/// Returns `task` with its arguments normalized for `catalog`, or why it could not run there.
fn migrate_task(task: Task, catalog: &Catalog) -> Result<Task, String> {
    let schema = catalog.get_task_by_id(task.handler).ok_or("it is no longer declared")?;
    match check_payload(&schema.args, &catalog.restore_names(task.arguments.clone()).0, Dialect::Native) {
        Ok(arguments) => Ok(Task { arguments, ..task }),
        Err(error) => Err(format!("its arguments no longer fit ({error})")),
    }
}

/// What a deploy makes of each stored task.
pub(super) struct TaskMigration<'a> {
    changes: BTreeMap<TaskId, &'a TaskChange>,
    catalog: &'a Catalog,
}

impl<'a> TaskMigration<'a> {
    pub(super) fn new(plan: &'a DeployPlan) -> Self {
        let changes = plan.dropped_tasks.iter().chain(&plan.changed_tasks).map(|change| (change.id, change));
        Self { changes: changes.collect(), catalog: &plan.catalog }
    }

    /// Returns the encoded `task` at `key` as the deploy leaves it, or the error that refuses the deploy.
    pub(super) fn migrate_task<'t>(
        &self,
        key: &[u8],
        task: &'t [u8],
    ) -> Result<Option<Cow<'t, [u8]>>, CallError> {
        // These are the first two fields of `Task`.
        let (_, handler): (Option<u64>, TaskId) = decode_value(task);
        let Some(change) = self.changes.get(&handler) else { return Ok(Some(task.into())) };
        let migrated = check_migration(&decode_value(key), decode_value(task), change, self.catalog)?;
        Ok(migrated.map(|task| encode_value(&task).to_vec().into()))
    }
}

impl Overlay {
    /// Fails if `plan` would remove a task without permission, or grow the tasks past a limit. It reads only the first
    /// tasks, which count as `max_row_count` rows.
    pub(super) fn check_tasks(&self, plan: &DeployPlan, max_row_count: usize) -> Result<(), CallError> {
        let migration = TaskMigration::new(plan);
        if migration.changes.is_empty() {
            return Ok(());
        }
        let mut tasks = self.base().store().range(TASKS_TREE, KeyRange::ALL, Direction::Ascending);
        let (mut growth_bytes, mut row_count) = (0, 0);
        while let Some((key, task)) = tasks.get_entry().filter(|_| row_count < max_row_count) {
            let size_bytes = migration.migrate_task(key, task)?.map_or(0, |task| task.len());
            growth_bytes += size_bytes as i64 - task.len() as i64;
            // Every node rewrites the tasks in this order, so the running total must fit too.
            if !self.has_capacity_for_growth(growth_bytes) {
                return Err(self.size_limit.create_error());
            }
            row_count += count_row(size_bytes.max(task.len()));
            tasks.advance();
        }
        Ok(())
    }

    /// Fails if `plan` would remove an action's occurrence whose request is in flight, without permission. During the first
    /// attempt at a task without a key, only its claim shows that it has started.
    pub(super) fn check_claimed_attempts(&self, plan: &DeployPlan) -> Result<(), CallError> {
        let (migration, store) = (TaskMigration::new(plan), self.base().store());
        if !migration.changes.values().any(|change| change.keeps_started) {
            return Ok(());
        }
        let decode_claim = |_: &[u8], claim: &[u8]| Some(decode_value::<(TaskId, TaskKey)>(claim));
        for (id, key) in BuiltinTable::ActionClaims.list_entries(store, &[], usize::MAX, decode_claim) {
            if let Some(change) = migration.changes.get(&id).filter(|change| change.keeps_started)
                && let Some(task) = read_task(store, &key)
                && let Err(reason) = migrate_task(task, &plan.catalog)
            {
                return Err(refuse_started_drop(change, &reason));
            }
        }
        Ok(())
    }

    /// Fails if the staged `plan` would remove a started occurrence without permission, of an action that its backfill has not
    /// checked. A deploy that was staged at the first cluster version lists no actions, so this reads every task.
    pub(super) fn check_unlisted_actions(&self, plan: &DeployPlan) -> Result<(), CallError> {
        let is_unlisted = |change: &TaskChange| {
            !change.keeps_started
                && self.base().catalog().get_action(change.id).is_some()
                && !plan.may_drop_started(&change.name)
        };
        let list_unlisted = |changes: &[TaskChange]| {
            let changes = changes.iter().filter(|change| is_unlisted(change));
            Vec::from_iter(changes.map(|change| TaskChange { keeps_started: true, ..change.clone() }))
        };
        let (dropped_tasks, changed_tasks) =
            (list_unlisted(&plan.dropped_tasks), list_unlisted(&plan.changed_tasks));
        if dropped_tasks.is_empty() && changed_tasks.is_empty() {
            return Ok(());
        }
        let plan = &DeployPlan { dropped_tasks, changed_tasks, ..plan.clone() };
        self.check_claimed_attempts(plan)?;
        let migration = TaskMigration::new(plan);
        let mut tasks = self.base().store().range(TASKS_TREE, KeyRange::ALL, Direction::Ascending);
        while let Some((key, task)) = tasks.get_entry() {
            migration.migrate_task(key, task)?;
            tasks.advance();
        }
        Ok(())
    }
}

fn refuse_started_drop(TaskChange { name, .. }: &TaskChange, reason: &str) -> CallError {
    refuse_deploy(format!(
        "the action {name} has a started occurrence, whose handler is still to run, and {reason}; stop scheduling it and \
         deploy once its attempts have ended, or to lose that handler, deploy with --allow-drop {name}.started"
    ))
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
    let is_started = matches!(task.recurrence, Recurrence::ClaimedAction(_)) && task.run_at_ms.is_some();
    match migrate_task(task, catalog) {
        // The record of a failed attempt holds the arguments.
        Ok(task) if task.arguments.0.len() > max_argument_bytes => Err(refuse_deploy(format!(
            "the task {name} {state} and its arguments would have {} bytes with the new defaults, expected at most {MAX_OUTPUT_BYTES_PER_CALL}",
            task.arguments.0.len()
        ))),
        Err(reason) if is_started && change.keeps_started => Err(refuse_started_drop(change, &reason)),
        Err(reason) if !change.is_drop_allowed && !matches!(key, TaskKey::Declared(_)) => {
            Err(refuse_deploy(format!(
                "the task {name} {state} and {reason}; to cancel such tasks, deploy with --allow-drop {name}"
            )))
        }
        result => Ok(result.ok()),
    }
}

/// Returns the declarations of `old` that `new` removes, or whose arguments it changes.
pub(super) fn list_changed_ids(old: &Catalog, new: &Catalog) -> Vec<TaskId> {
    old.tasks()
        .filter(|task| new.get_task_by_id(task.id).is_none_or(|new_task| new_task.args != task.args))
        .map(|task| task.id)
        .collect()
}

/// Rewrites the tasks with `changed_ids` for `new`, and removes those that could no longer run.
pub(super) fn migrate_tasks(trees: &mut Trees, changed_ids: &[TaskId], new: &Catalog) {
    let snapshot = trees.take_snapshot();
    snapshot.get_tree(TASKS_TREE).range(KeyRange::ALL, Direction::Ascending).for_each(|key, value| {
        let task: Task = decode_value(value);
        if changed_ids.contains(&task.handler) {
            write_task(trees, &decode_value(key), migrate_task(task, new).ok().as_ref());
        }
    });
}
