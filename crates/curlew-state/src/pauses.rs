//! The procedures and tasks that an admin has paused.
//!
//! A pause is stored by name, so it outlasts any deploy. The tasks of a paused declaration stay as they are, and
//! the overlay steps over them when it searches for a due task.

use curlew_btree::{Direction, KeyRange};
use curlew_types::{Catalog, TaskId};

use crate::encoding::{Key, decode_value, split_numbered_key};
use crate::store::{PAUSES_TREE, PendingStore, ReadStore, TASKS_BY_TIME_TREE, TASKS_TREE, Trees, WriteStore};

/// The paused tasks that one search for the first due task steps over. The next search continues from there, so a
/// large backlog does not hold up calls.
const MAX_FIRST_SEARCH_STEPS: usize = 1024;
/// The same for a search past a task that has yet to run, whose progress cannot be kept.
const MAX_LOOKAHEAD_STEPS: usize = 16;

pub(crate) fn is_paused(store: &impl ReadStore, name: &str) -> bool {
    store.get(PAUSES_TREE, name.as_bytes()).is_some()
}

pub(crate) fn write_pause(store: &mut impl WriteStore, name: &str, is_paused: bool) {
    if is_paused {
        store.put(PAUSES_TREE, name.as_bytes(), &[]);
    } else {
        store.delete(PAUSES_TREE, name.as_bytes());
    }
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
pub(crate) fn rename_paused_tasks(trees: &mut Trees, old: &Catalog, new: &Catalog) {
    let names: Vec<_> = (old.tasks().filter(|task| is_paused(trees, &task.name)))
        .filter_map(|task| Some((&task.name, &new.get_task_by_id(task.id)?.name)))
        .collect();
    // One task may take the old name of another.
    names.iter().for_each(|(old_name, _)| write_pause(trees, old_name, false));
    names.iter().for_each(|(_, new_name)| write_pause(trees, new_name, true));
}

/// Returns whether the task that `index_key` of `TASKS_BY_TIME_TREE` ends with is paused.
pub(crate) fn is_task_paused(store: &PendingStore, index_key: &[u8]) -> bool {
    if store.range(PAUSES_TREE, KeyRange::ALL, Direction::Ascending).get_entry().is_none() {
        return false;
    }
    let task = store.get(TASKS_TREE, split_numbered_key(index_key).1);
    // These are the first two fields of `Task`.
    let (_, handler): (Option<u64>, TaskId) = decode_value(task.expect("each time index entry has its task"));
    let schema = store.base().catalog().get_task_by_id(handler).expect("a stored task is declared");
    is_paused(store, &schema.name)
}

/// Returns the first key of `TASKS_BY_TIME_TREE` after `after` and before `end` whose task is not paused.
///
/// It returns `None` too if many paused tasks precede that key. The earliest task that the store has not skipped is
/// then still due, so the executor searches again.
pub(crate) fn find_runnable_task(store: &mut PendingStore, after: Option<&Key>, end: &[u8]) -> Option<Key> {
    let is_due = |key: &Key| key.as_slice() < end;
    let Some(after) = after else {
        for _ in 0..MAX_FIRST_SEARCH_STEPS {
            let key = store.find_first_task_key().filter(is_due)?;
            if !is_task_paused(store, &key) {
                return Some(key);
            }
            store.skip_first_task();
        }
        return None;
    };
    let mut key = after.clone();
    for _ in 0..MAX_LOOKAHEAD_STEPS {
        key.push(0);
        key = store.get_first_key(TASKS_BY_TIME_TREE, KeyRange::starting_at(&key)).filter(is_due)?;
        if !is_task_paused(store, &key) {
            return Some(key);
        }
    }
    None
}
