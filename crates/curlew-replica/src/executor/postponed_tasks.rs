//! Orders the tasks that a task has scheduled for past times. They share the next millisecond, in which the time index
//! orders them only by key.

use std::collections::{BTreeMap, BTreeSet};

use curlew_state::{Overlay, TaskPosition};
use curlew_types::TaskId;
use curlew_types::limits::MAX_TASK_CHANGES_PER_CALL;

/// The tasks of one millisecond that are searched.
const MAX_SEARCHED_COUNT: usize = 2 * MAX_TASK_CHANGES_PER_CALL;
/// The milliseconds whose lists are kept while earlier tasks interrupt them.
const MAX_LIST_COUNT: usize = 16;

struct TaskList {
    /// In the order of their due times. Each is in its declaration's queue too.
    tasks: std::vec::IntoIter<(TaskPosition, TaskId)>,
    /// The declarations whose tasks it has passed while they were not eligible.
    skipped_handlers: BTreeSet<TaskId>,
}

/// By millisecond.
#[derive(Default)]
pub(super) struct PostponedTasks(BTreeMap<u64, TaskList>);

impl PostponedTasks {
    /// Removes the first task of the millisecond of `position`, which is about to run, whose declaration `is_eligible`.
    ///
    /// It omits each task that `is_blocked`. The state still has those, so each reread list would run them again, and
    /// `position` might never have its turn.
    pub fn pop_first(
        &mut self,
        overlay: &Overlay,
        position: &TaskPosition,
        is_eligible: impl Fn(TaskId) -> bool,
        is_blocked: impl Fn(&TaskPosition, TaskId) -> bool,
    ) -> Option<(TaskPosition, TaskId)> {
        let run_at_ms = position.get_run_at_ms();
        let is_current = |list: &TaskList| !list.skipped_handlers.iter().any(|handler| is_eligible(*handler));
        if !self.0.get(&run_at_ms).is_some_and(is_current) {
            self.0.remove(&run_at_ms);
            if self.0.len() == MAX_LIST_COUNT {
                self.0.pop_last();
            }
            let tasks = overlay.list_postponed_tasks(run_at_ms, MAX_SEARCHED_COUNT).into_iter();
            self.0.insert(run_at_ms, TaskList { tasks, skipped_handlers: BTreeSet::new() });
        }
        let TaskList { tasks, skipped_handlers } = self.0.get_mut(&run_at_ms)?;
        let is_pending = |(other, handler): &(TaskPosition, TaskId)| {
            !is_blocked(other, *handler) && overlay.get_task_handler(other) == Some(*handler)
        };
        tasks.filter(is_pending).find(|(_, handler)| {
            let is_found = is_eligible(*handler);
            skipped_handlers.extend((!is_found).then_some(*handler));
            is_found
        })
    }

    /// Frees the lists of the milliseconds before `run_at_ms`.
    pub fn remove_lists_before(&mut self, run_at_ms: u64) {
        self.0.retain(|time_ms, _| *time_ms >= run_at_ms);
    }

    /// Notes that the task at `position` has had its turn without running.
    pub fn return_task(&mut self, position: &TaskPosition) {
        self.0.remove(&position.get_run_at_ms());
    }
}
