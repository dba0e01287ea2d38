//! Every node's side of a deploy that changes or removes declarations of tasks, if it cannot rewrite them in one record.
//!
//! Its backfill copies all tasks, as the deploy leaves them, to two staged trees, and copies again those that are written
//! behind it. The deploy's last record puts these trees in place of the current ones, or removes them.

use curlew_btree::{Direction, KeyRange, Snapshot};
use curlew_types::DeployPlan;
use curlew_types::limits::MAX_RECORD_BYTES;

use super::backfill::count_row;
use super::tasks::TaskMigration;
use crate::encoding::{build_numbered_key, decode_value};
use crate::failed_tasks::remove_failed_task;
use crate::size_limit::count_entry_bytes;
use crate::store::{
    FAILURE_ORDER_TREE, ReadStore, STAGED_TASKS_BY_TIME_TREE, STAGED_TASKS_TREE, TASKS_BY_TIME_TREE,
    TASKS_TREE, TreeId, Trees, WriteStore,
};

/// Each staged tree, and the tree that it replaces.
const TREE_PAIRS: [(TreeId, TreeId); 2] =
    [(STAGED_TASKS_TREE, TASKS_TREE), (STAGED_TASKS_BY_TIME_TREE, TASKS_BY_TIME_TREE)];

/// Copies tasks at the end of one batch.
pub(super) struct TaskCopier<'a> {
    migration: TaskMigration<'a>,
    /// What the new defaults have added to the tasks that the batch wrote. No limit of their calls has counted it.
    added_bytes: usize,
}

impl<'a> TaskCopier<'a> {
    pub(super) fn new(plan: &'a DeployPlan) -> Self {
        Self { migration: TaskMigration::new(plan), added_bytes: 0 }
    }

    /// Makes the staged task at `key` what the deploy leaves of `task`, and returns its length.
    fn copy_task(&self, trees: &mut Trees, key: &[u8], task: Option<&[u8]>) -> Result<usize, String> {
        let task = match task {
            Some(task) => {
                self.migration.migrate_task(key, task).map_err(|error| error.message.to_string())?
            }
            None => None,
        };
        let read_index_key = |task: &[u8]| Some(build_numbered_key(decode_value::<Option<u64>>(task)?, key));
        if let Some(index_key) = trees.get(STAGED_TASKS_TREE, key).and_then(read_index_key) {
            trees.delete(STAGED_TASKS_BY_TIME_TREE, &index_key);
        }
        let Some(task) = task else {
            trees.delete(STAGED_TASKS_TREE, key);
            return Ok(0);
        };
        trees.put(STAGED_TASKS_TREE, key, &task);
        if let Some(index_key) = read_index_key(&task) {
            trees.put(STAGED_TASKS_BY_TIME_TREE, &index_key, &[]);
        }
        Ok(task.len())
    }

    /// Copies the task at `key` again, which the batch has written.
    pub(super) fn copy_written_task(&mut self, trees: &mut Trees, key: &[u8]) -> Result<(), String> {
        let task = trees.get(TASKS_TREE, key).map(<[u8]>::to_vec);
        let size_bytes = self.copy_task(trees, key, task.as_deref())?;
        self.added_bytes += size_bytes.saturating_sub(task.map_or(0, |task| task.len()));
        if self.added_bytes > MAX_RECORD_BYTES {
            return Err(format!(
                "the new defaults add over {MAX_RECORD_BYTES} bytes to the tasks that were scheduled at one time during the deploy"
            ));
        }
        Ok(())
    }

    /// Copies tasks from `start` on that count as `row_count` rows. Returns their number, and the key of the next.
    pub(super) fn copy_tasks(
        &self,
        trees: &mut Trees,
        start: &[u8],
        row_count: usize,
    ) -> Result<(u64, Option<Vec<u8>>), String> {
        let snapshot = trees.take_snapshot();
        let mut cursor = snapshot.range(TASKS_TREE, KeyRange::starting_at(start), Direction::Ascending);
        let (mut task_count, mut counted_rows) = (0, 0);
        while let Some((key, task)) = cursor.get_entry().filter(|_| counted_rows < row_count) {
            counted_rows += count_row(self.copy_task(trees, key, Some(task))?.max(task.len()));
            task_count += 1;
            cursor.advance();
        }
        Ok((task_count, cursor.get_entry().map(|(key, _)| key.to_vec())))
    }
}

/// Returns by how much the staged tasks are larger than the current ones. It only grows as more are copied.
pub(super) fn count_staged_growth(trees: &Snapshot) -> i64 {
    let count_bytes = |id| {
        let tree = trees.get_tree(id);
        tree.entry_bytes() as i64 + tree.len() as i64 * count_entry_bytes(Some(0))
    };
    TREE_PAIRS.iter().map(|&(staged, current)| count_bytes(staged) - count_bytes(current)).sum()
}

pub(super) fn remove_staged_tasks(trees: &mut Trees) {
    TREE_PAIRS.iter().for_each(|&(staged, _)| trees.remove_tree(staged));
}

/// Puts the staged tasks in place of the current ones.
pub(super) fn install_staged_tasks(trees: &mut Trees) {
    TREE_PAIRS.iter().for_each(|&(staged, current)| trees.get_forest(current).move_tree(staged, current));
    let snapshot = trees.take_snapshot();
    snapshot.get_tree(FAILURE_ORDER_TREE).range(KeyRange::ALL, Direction::Ascending).for_each(|_, key| {
        if snapshot.get(TASKS_TREE, key).is_none() {
            remove_failed_task(trees, key);
        }
    });
}
