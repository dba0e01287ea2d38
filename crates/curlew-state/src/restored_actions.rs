//! What a restore or a lossy recovery means for actions: the records that it gave up may have sent any occurrence that
//! was due by then.

use curlew_types::{Catalog, Name, TaskSchema};

use crate::Version;
use crate::builtin_tables::BuiltinTable;
use crate::encoding::{decode_value, encode_value};
use crate::pauses::{is_pause_retained, is_paused, is_paused_by_restore};
use crate::store::{METADATA_TREE, RESTORE_TIME_KEY, ReadStore, Trees};

const TABLE: BuiltinTable = BuiltinTable::ActionValues;
/// In [`TABLE`], the time of the first record after the last lossy recovery. The value is empty until that record.
const RECOVERY_TIME_KEY: &[u8] = b"r";

/// Notes a lossy recovery, whose entry has no time.
pub(crate) fn mark_recovery(trees: &mut Trees) {
    TABLE.write_entry(trees, RECOVERY_TIME_KEY, Some(&[]));
}

/// Stores `time_ms` as the time of the marked recovery, if that has none yet.
pub(crate) fn set_recovery_time(trees: &mut Trees, time_ms: u64) {
    if trees.get(TABLE.get_tree(), RECOVERY_TIME_KEY).is_some_and(<[u8]>::is_empty) {
        TABLE.write_entry(trees, RECOVERY_TIME_KEY, Some(&encode_value(&time_ms)));
    }
}

/// Returns whether lost records may have made an attempt at an occurrence that is due at `due_ms`.
pub(crate) fn may_have_lost_attempt(version: &Version, due_ms: u64) -> bool {
    let recovery_time = ReadStore::get(version.store(), TABLE.get_tree(), RECOVERY_TIME_KEY);
    recovery_time.is_some_and(|value| value.is_empty() || due_ms < decode_value(value))
        || version.read_restore_time_ms().is_some_and(|time_ms| due_ms < time_ms)
}

/// Lists the actions that a deploy of `new` adds and must pause, because no admin has let the cluster send requests. That is
/// each of them while an action has the pause of a restore or a recovery. A restored application without a running action
/// may have no such pause, and there it is each that continues the occurrences of a task.
pub(crate) fn list_actions_to_pause<'a>(
    store: &impl ReadStore,
    current: &Catalog,
    new: &'a Catalog,
) -> Vec<&'a Name> {
    let actions = Vec::from_iter(current.tasks().filter(|task| current.get_action(task.id).is_some()));
    // `curlew resume` keeps a pause that an admin has set too, so only a running action shows that it was called.
    let has_running_action = actions.iter().any(|task| !is_paused(store, &task.name));
    let has_restore_pause = actions.iter().any(|TaskSchema { name, .. }| {
        is_paused_by_restore(store, name) || (is_pause_retained(store, name) && !has_running_action)
    });
    let may_be_copy = !has_running_action && store.get(METADATA_TREE, RESTORE_TIME_KEY).is_some();
    let needs_pause = |task: &&TaskSchema| match current.get_task_by_id(task.id) {
        Some(old) => (has_restore_pause || may_be_copy) && !is_paused(store, &old.name),
        None => has_restore_pause && !is_paused(store, &task.name),
    };
    let is_added =
        |task: &&TaskSchema| new.get_action(task.id).is_some() && current.get_action(task.id).is_none();
    new.tasks().filter(is_added).filter(needs_pause).map(|task| &task.name).collect()
}
