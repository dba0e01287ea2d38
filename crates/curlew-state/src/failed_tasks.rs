//! Bounds the number of failed tasks without a key. No application code can name such a task, so nothing else would.

use curlew_btree::KeyRange;
use curlew_types::limits::MAX_FAILED_UNKEYED_TASKS;

use crate::batch::ApplyRules;
use crate::encoding::{decode_value, encode_value};
use crate::store::{
    FAILED_TASKS_TREE, FAILURE_NUMBERS_TREE, FAILURE_ORDER_TREE, STAGED_TASKS_TREE, TASKS_TREE, WriteStore,
};
use crate::{Recurrence, Task};

/// Returns the number of the next failure, and how many tasks `FAILURE_ORDER_TREE` holds.
fn read_counters(store: &impl WriteStore) -> (u64, u32) {
    store.get(FAILURE_NUMBERS_TREE, &[]).map(decode_value).unwrap_or_default()
}

/// Notes that the unkeyed task at `encoded_key` has failed for good. Past the limit, it removes the oldest such task.
/// A recurring task does not count, and is never removed. Neither is an action, which holds its origin's only response.
pub(crate) fn insert_failed_task(store: &mut impl WriteStore, encoded_key: &[u8], rules: ApplyRules) {
    if rules == ApplyRules::Version3 {
        return replace_oldest_failure(store, encoded_key);
    }
    // Only a node's crash fails a task that has further occurrences, and removing it would end them unnoticed.
    let task: Option<Task> = store.get(TASKS_TREE, encoded_key).map(decode_value);
    if task.is_some_and(|task| task.recurrence != Recurrence::Once) {
        return;
    }
    if read_counters(store).1 >= MAX_FAILED_UNKEYED_TASKS {
        let number = store.get_first_key(FAILURE_ORDER_TREE, KeyRange::ALL).expect("the count is not 0");
        let oldest_key = store.get(FAILURE_ORDER_TREE, &number).expect("the key was just found").to_vec();
        [TASKS_TREE, STAGED_TASKS_TREE].into_iter().for_each(|tree| store.delete(tree, &oldest_key));
        remove_failed_task(store, &oldest_key);
    }
    let (number, task_count) = read_counters(store);
    store.put(FAILURE_ORDER_TREE, &number.to_be_bytes(), encoded_key);
    store.put(FAILURE_NUMBERS_TREE, encoded_key, &encode_value(&number));
    store.put(FAILURE_NUMBERS_TREE, &[], &encode_value(&(number + 1, task_count + 1)));
}

/// Notes that the task at `encoded_key` is no longer failed.
pub(crate) fn remove_failed_task(store: &mut impl WriteStore, encoded_key: &[u8]) {
    let Some(number) = store.get(FAILURE_NUMBERS_TREE, encoded_key).map(decode_value::<u64>) else { return };
    let (next_number, task_count) = read_counters(store);
    store.delete(FAILURE_ORDER_TREE, &number.to_be_bytes());
    store.delete(FAILURE_NUMBERS_TREE, encoded_key);
    store.put(FAILURE_NUMBERS_TREE, &[], &encode_value(&(next_number, task_count - 1)));
}

/// Gives the unkeyed task that has just failed the ring's next slot, and removes the task that had it.
/// A task that is retried or cancelled keeps its slot, so the ring may hold far fewer failed tasks than its size.
fn replace_oldest_failure(store: &mut impl WriteStore, encoded_key: &[u8]) {
    let slot: u32 = store.get(FAILED_TASKS_TREE, &[]).map_or(0, decode_value);
    let oldest_key = store.get(FAILED_TASKS_TREE, &slot.to_be_bytes()).filter(|key| *key != encoded_key);
    let has_failed = |key: &&[u8]| store.get(TASKS_TREE, key).map(decode_value::<Option<u64>>) == Some(None);
    if let Some(oldest_key) = oldest_key.filter(has_failed).map(<[u8]>::to_vec) {
        store.delete(TASKS_TREE, &oldest_key);
    }
    store.put(FAILED_TASKS_TREE, &slot.to_be_bytes(), encoded_key);
    store.put(FAILED_TASKS_TREE, &[], &encode_value(&((slot + 1) % MAX_FAILED_UNKEYED_TASKS)));
}
