//! What a deploy does to the tasks that are declared with `cron`. It drops no due occurrence without permission.

use std::collections::BTreeSet;

use curlew_types::{
    CallError, Catalog, CronSchedule, DeployPlan, Dialect, Payload, SystemCode, TaskChange, TaskSchema,
    check_payload,
};

use super::catalog_history::list_former_names;
use crate::actions::ScheduledAction;
use crate::tasks::read_task;
use crate::{Effect, Overlay, Recurrence, Task, TaskKey};

/// An occurrence that is not paused, and has been due for less than this, may be removed with its declaration. It would not
/// exist had the deploy come that much earlier, and a frequent task nearly always has one.
const MIN_PROTECTED_DELAY_MS: u64 = 5_000;

fn is_due(task: &Task, time_ms: u64) -> bool {
    task.run_at_ms.is_some() && task.due_ms <= time_ms
}

/// Returns whether `task` waits for a date that only the day rule of release 0.3.0 matches.
fn has_legacy_due_time(task: &Task) -> bool {
    let Recurrence::LegacyCron(cron) = &task.recurrence else { return false };
    let find_first_ms =
        |rule: fn(&CronSchedule, u64) -> _| Result::ok(rule(cron, task.due_ms.saturating_sub(1)));
    task.run_at_ms.is_some()
        && find_first_ms(CronSchedule::find_next_ms) != find_first_ms(CronSchedule::find_next_legacy_ms)
}

/// Returns the arguments of the declared task of `schema`, unless one is required.
fn create_arguments(schema: &TaskSchema) -> Option<Payload> {
    check_payload(&schema.args, &Payload::EMPTY_OBJECT.0, Dialect::Native).ok()
}

/// Returns `recurrence` with the schedule `cron`. An action keeps its seed, and so its occurrence's idempotency key.
fn replace_schedule(recurrence: Recurrence, cron: Option<&CronSchedule>) -> Recurrence {
    match recurrence {
        _ if recurrence.get_cron() == cron => recurrence,
        Recurrence::Action(action) => {
            Recurrence::Action(Box::new(ScheduledAction { cron: cron.cloned(), ..*action }))
        }
        _ => cron.map_or(Recurrence::Once, |cron| Recurrence::Cron(Box::new(cron.clone()))),
    }
}

impl Overlay {
    /// Lists the due occurrence of each declaration that a deploy of `new` drops, with the one that it adds in its place.
    /// That has another id if an action becomes a task.
    fn list_displaced_occurrences<'a>(
        &self,
        time_ms: u64,
        new: &'a Catalog,
    ) -> Vec<(Task, Option<&'a TaskSchema>)> {
        let current = self.base().catalog();
        let dropped = current.tasks().filter(|old| new.get_task_by_id(old.id).is_none());
        let find_occurrence = |old: &TaskSchema| {
            let task =
                read_task(&self.store, &TaskKey::Declared(old.id)).filter(|task| is_due(task, time_ms))?;
            let names =
                list_former_names(self.base().store(), |catalog| Some(&catalog.get_task_by_id(old.id)?.name));
            let renamed = new.tasks().filter(|added| added.renamed_from.as_ref() == Some(&old.name));
            let successor =
                (renamed.chain(names.iter().filter_map(|name| new.get_task(name)))).find(|added| {
                    current.get_task_by_id(added.id).is_none() && create_arguments(added).is_some()
                });
            Some((task, successor))
        };
        let mut occurrences = Vec::from_iter(dropped.filter_map(find_occurrence));
        // A declaration has one task, so it continues only the first of several.
        let mut successor_ids = BTreeSet::new();
        for (_, successor) in &mut occurrences {
            successor.take_if(|successor| !successor_ids.insert(successor.id));
        }
        occurrences
    }

    /// Fails if a deploy of `plan` at `time_ms` would drop a due occurrence of a declared task without permission.
    pub fn check_due_occurrences(&self, time_ms: u64, plan: &DeployPlan) -> Result<(), CallError> {
        let time_ms = time_ms.max(self.time_ms());
        let displaced = self.list_displaced_occurrences(time_ms, &plan.catalog);
        let undeclared =
            displaced.into_iter().filter(|(_, successor)| successor.is_none()).map(|(task, _)| task);
        let unfit = (plan.catalog.tasks().filter(|schema| create_arguments(schema).is_none()))
            .filter_map(|schema| read_task(&self.store, &TaskKey::Declared(schema.id)))
            .filter(|task| is_due(task, time_ms));
        for task in undeclared.chain(unfit) {
            let is_waiting =
                self.is_task_paused(task.handler) || task.due_ms + MIN_PROTECTED_DELAY_MS <= time_ms;
            let mut changes = plan.dropped_tasks.iter().chain(&plan.changed_tasks);
            if is_waiting
                && let Some(TaskChange { id, name, is_drop_allowed: false, .. }) =
                    changes.find(|change| change.id == task.handler)
            {
                let problem = match plan.catalog.get_task_by_id(*id) {
                    Some(_) => "which has no arguments; give each argument a default".into(),
                    None => {
                        format!("and is no longer declared; if it was renamed, add renamedFrom: {name:?}")
                    }
                };
                let message = format!(
                    "the task {name} has a due occurrence {problem}, or to cancel the occurrence, deploy with --allow-drop {name}"
                );
                return Err(CallError::system(SystemCode::InvalidDeploy, message));
            }
        }
        Ok(())
    }

    /// Returns the effects that schedule the tasks which `catalog` declares with `cron`, and remove those that it no longer
    /// does. An unchanged schedule keeps its next occurrence, and any declaration keeps one that is due.
    pub(super) fn list_cron_effects(&self, time_ms: u64, catalog: &Catalog) -> Vec<Effect<'static>> {
        let time_ms = time_ms.max(self.time_ms());
        let displaced = self.list_displaced_occurrences(time_ms, catalog);
        let create_effect = |schema: &TaskSchema| {
            let (key, cron, handler) = (TaskKey::Declared(schema.id), schema.cron.as_ref(), schema.id);
            let stored = read_task(&self.store, &key);
            let is_kept = |task: &Task| {
                is_due(task, time_ms)
                    || cron.is_some() && task.recurrence.get_cron() == cron && !has_legacy_due_time(task)
            };
            let task = create_arguments(schema).and_then(|arguments| {
                if let Some(mut task) = stored.clone().filter(is_kept) {
                    task.due_offset_s.take_if(|_| task.recurrence.get_cron() != cron);
                    task.recurrence = replace_schedule(task.recurrence, cron);
                    if Some(&task) != stored.as_ref() || task.arguments != arguments {
                        // Nothing reads a stored error's data, which may have megabytes.
                        task.last_error.iter_mut().for_each(|error| error.data = None);
                    }
                    return Some(Task { arguments, ..task });
                }
                let due_ms = match displaced
                    .iter()
                    .find(|(_, added)| added.is_some_and(|added| added.id == handler))
                {
                    Some((task, _)) => task.due_ms,
                    None => cron?.find_next_ms(time_ms).ok()?,
                };
                let task = Task::new(handler, arguments, due_ms, replace_schedule(Recurrence::Once, cron));
                Some(task.add_due_offset(self.get_cluster_version()))
            });
            (task != stored).then_some(Effect::WriteTask { key, task })
        };
        Vec::from_iter(catalog.tasks().filter_map(create_effect))
    }
}
