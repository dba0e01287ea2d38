//! The procedures and tasks that an admin has paused.
//!
//! A pause is stored by name, so it outlasts any deploy. The tasks of a paused declaration stay as they are, and
//! the leader does not choose them.

use std::collections::BTreeSet;

use curlew_btree::{Direction, KeyRange};
use curlew_types::{Catalog, TaskSchema};

use crate::Effect;
use crate::store::{PAUSES_TREE, ReadStore, Trees, WriteStore};

/// The value of a pause that a restore or a recovery has set. That of an admin's pause is empty.
const RESTORE_PAUSE: &[u8] = &[1];
/// The value of a pause that both have set.
const RETAINED_PAUSE: &[u8] = &[2];

pub(crate) fn is_paused(store: &impl ReadStore, name: &str) -> bool {
    store.get(PAUSES_TREE, name.as_bytes()).is_some()
}

/// Without `keeps_cause`, it writes what release 0.4.0 does. A restored state has causes at either cluster version.
pub(crate) fn write_pause(store: &mut impl WriteStore, name: &str, is_paused: bool, keeps_cause: bool) {
    if is_paused {
        let is_restored =
            keeps_cause && store.get(PAUSES_TREE, name.as_bytes()).is_some_and(|value| !value.is_empty());
        store.put(PAUSES_TREE, name.as_bytes(), if is_restored { RETAINED_PAUSE } else { &[] });
    } else {
        store.delete(PAUSES_TREE, name.as_bytes());
    }
}

/// Pauses the action `name` for a restore or a recovery.
pub(crate) fn write_restore_pause(store: &mut impl WriteStore, name: &str) {
    let value = if is_paused_by_admin(store, name) { RETAINED_PAUSE } else { RESTORE_PAUSE };
    store.put(PAUSES_TREE, name.as_bytes(), value);
}

pub(crate) fn is_paused_by_admin(store: &impl ReadStore, name: &str) -> bool {
    store.get(PAUSES_TREE, name.as_bytes()).is_some_and(|value| value != RESTORE_PAUSE)
}

/// Returns whether only a restore or a recovery has paused `name`.
pub(crate) fn is_paused_by_restore(store: &impl ReadStore, name: &str) -> bool {
    store.get(PAUSES_TREE, name.as_bytes()) == Some(RESTORE_PAUSE)
}

/// Returns whether `name` is paused both by an admin and by a restore or a recovery.
pub(crate) fn is_pause_retained(store: &impl ReadStore, name: &str) -> bool {
    store.get(PAUSES_TREE, name.as_bytes()) == Some(RETAINED_PAUSE)
}

pub(crate) fn list_paused_names(store: &impl ReadStore) -> Vec<String> {
    let (mut names, mut cursor) = (Vec::new(), store.range(PAUSES_TREE, KeyRange::ALL, Direction::Ascending));
    while let Some((name, _)) = cursor.get_entry() {
        names.push(str::from_utf8(name).expect("a name is UTF-8").to_owned());
        cursor.advance();
    }
    names
}

/// Moves the pause of each task that a deploy renames to its new name.
pub(crate) fn rename_paused_tasks(trees: &mut Trees, old: &Catalog, new: &Catalog, keeps_cause: bool) {
    let names: Vec<_> = (old.tasks())
        .filter_map(|task| {
            let value = trees.get(PAUSES_TREE, task.name.as_bytes())?.to_vec();
            Some((
                &task.name,
                &new.get_task_by_id(task.id)?.name,
                if keeps_cause { value } else { Vec::new() },
            ))
        })
        .collect();
    // One task may take the old name of another.
    names.iter().for_each(|(old_name, ..)| trees.delete(PAUSES_TREE, old_name.as_bytes()));
    names.iter().for_each(|(_, new_name, value)| trees.put(PAUSES_TREE, new_name.as_bytes(), value));
}

/// Lists the paused tasks whose code a deploy of `new` may move, each with a task of `new` that is renamed from it or
/// has one of its earlier names. That is so if the deploy drops the task, or drops another one and restores all task names of that time.
/// `retained` lists the deployed catalogs.
fn list_displaced_paused_tasks<'a>(
    store: &impl ReadStore,
    (current, new): (&'a Catalog, &'a Catalog),
    retained: impl Iterator<Item = Catalog>,
) -> Vec<(&'a TaskSchema, &'a TaskSchema)> {
    let is_dropped = |task: &TaskSchema| new.get_task_by_id(task.id).is_none();
    let paused: Vec<_> = current.tasks().filter(|task| is_paused(store, &task.name)).collect();
    let mut displaced = Vec::new();
    if paused.is_empty() || !current.tasks().any(is_dropped) {
        return displaced;
    }
    // An action that becomes a task gets a new id.
    for &task in paused.iter().filter(|task| is_dropped(task)) {
        let is_successor = |added: &&TaskSchema| {
            added.renamed_from.as_ref() == Some(&task.name) && current.get_task_by_id(added.id).is_none()
        };
        displaced.extend(new.tasks().find(is_successor).map(|successor| (task, successor)));
    }
    for catalog in retained {
        let has_same_names = catalog.tasks().count() == new.tasks().count()
            && catalog.tasks().all(|task| new.get_task(&task.name).is_some());
        for &task in paused.iter().filter(|task| has_same_names || is_dropped(task)) {
            let successor = catalog.get_task_by_id(task.id).and_then(|earlier| new.get_task(&earlier.name));
            displaced.extend(
                successor.filter(|successor| successor.id != task.id).map(|successor| (task, successor)),
            );
        }
    }
    displaced
}

/// Refuses a deploy of `new` that displaces a paused task, and keeps an unpaused one under an earlier name of that task.
/// Catalogs do not show whether it is a rollback, which gives that name the paused code again.
pub(crate) fn check_reused_paused_names(
    store: &impl ReadStore,
    (current, new): (&Catalog, &Catalog),
    retained: impl Iterator<Item = Catalog>,
) -> Result<(), String> {
    for (task, TaskSchema { id, name, .. }) in list_displaced_paused_tasks(store, (current, new), retained) {
        if current.get_task(name).is_some_and(|kept| kept.id == *id) && !is_paused(store, name) {
            return Err(format!(
                "the paused task {} was named {name} before, and if this deploy is a rollback it would start under \
                 that name; run `curlew pause {name}` first, and resume it after the deploy if it should run",
                task.name
            ));
        }
    }
    Ok(())
}

/// Returns the effects that move the pause of each task that a deploy of `new` displaces to a task that it adds under
/// one of the displaced task's earlier names, as the rollback of a rename does.
pub(crate) fn list_rollback_pause_effects<'a>(
    store: &impl ReadStore,
    (current, new): (&'a Catalog, &'a Catalog),
    retained: impl Iterator<Item = Catalog>,
) -> Vec<Effect<'a>> {
    let (mut effects, mut moved_ids) = (Vec::new(), BTreeSet::new());
    for (task, added) in list_displaced_paused_tasks(store, (current, new), retained) {
        // A name keeps its pause, whose cause another effect would change.
        if current.get_task_by_id(added.id).is_none() && moved_ids.insert(task.id) && added.name != task.name
        {
            if new.get_task(&task.name).is_none() && new.get_procedure(&task.name).is_none() {
                effects.push(Effect::SetPaused { name: &task.name, is_paused: false });
            }
            effects.push(Effect::SetPaused { name: &added.name, is_paused: true });
        }
    }
    effects
}
