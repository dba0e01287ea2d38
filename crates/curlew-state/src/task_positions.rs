//! Reads the time index of the tasks, for a leader that chooses their order.

use curlew_btree::{Direction, KeyRange};
use curlew_types::TaskId;

use crate::encoding::{Key, decode_value, split_numbered_key};
use crate::pauses::is_paused;
use crate::store::{ReadStore, TASKS_BY_TIME_TREE, TASKS_TREE};
use crate::{Overlay, Task};

/// A task's attempt, by its position in the order in which attempts run.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TaskPosition(pub(crate) Key);

impl TaskPosition {
    /// Returns the position that follows every attempt before `time_ms`, and precedes every other.
    pub fn before_time(time_ms: u64) -> Self {
        Self(Key::from_slice(&time_ms.to_be_bytes()))
    }

    /// Returns when the attempt is to run.
    pub fn get_run_at_ms(&self) -> u64 {
        split_numbered_key(&self.0).0
    }
}

impl Overlay {
    /// Returns the declaration of the attempt at `position`, unless its task was removed or moved.
    pub fn get_task_handler(&self, position: &TaskPosition) -> Option<TaskId> {
        let (run_at_ms, key) = split_numbered_key(&position.0);
        // These are the first two fields of `Task`.
        let (stored_ms, handler): (Option<u64>, TaskId) = decode_value(self.store.get(TASKS_TREE, key)?);
        (stored_ms == Some(run_at_ms)).then_some(handler)
    }

    /// Like [`Overlay::get_task_handler`], but it returns `None` for a paused task too.
    pub fn get_runnable_handler(&self, position: &TaskPosition) -> Option<TaskId> {
        self.get_task_handler(position).filter(|handler| !self.is_task_paused(*handler))
    }

    /// Returns when the task at `position` occurs after that attempt, if it recurs.
    pub fn find_next_occurrence_ms(&self, position: &TaskPosition) -> Option<u64> {
        let (run_at_ms, key) = split_numbered_key(&position.0);
        decode_value::<Task>(self.store.get(TASKS_TREE, key)?).advance_occurrence(run_at_ms)?.run_at_ms
    }

    /// Returns whether an admin has paused the declared task `handler`.
    pub fn is_task_paused(&self, handler: TaskId) -> bool {
        let schema = self.base().catalog().get_task_by_id(handler).expect("a stored task is declared");
        is_paused(&self.store, &schema.name)
    }

    /// Returns the pending attempts at and after `start` in their order, each with its declaration.
    pub fn list_tasks_from(
        &self,
        start: &TaskPosition,
    ) -> impl Iterator<Item = (TaskPosition, TaskId)> + use<'_> {
        let mut keys =
            self.store.range(TASKS_BY_TIME_TREE, KeyRange::starting_at(&start.0), Direction::Ascending);
        std::iter::from_fn(move || {
            let position = TaskPosition(Key::from_slice(keys.get_entry()?.0));
            keys.advance();
            let handler = self.get_task_handler(&position).expect("each time index entry has its task");
            Some((position, handler))
        })
    }

    /// Returns the given time and the declaration of the attempt at `position`, if a task has scheduled it for a time
    /// before its own.
    pub fn find_postponed_task(&self, position: &TaskPosition) -> Option<(u64, TaskId)> {
        let (run_at_ms, key) = split_numbered_key(&position.0);
        // These are the first five fields of `Task`.
        let (stored_ms, handler, _, due_ms, attempt): (Option<u64>, TaskId, &[u8], u64, u32) =
            decode_value(self.store.get(TASKS_TREE, key)?);
        (stored_ms == Some(run_at_ms) && attempt == 1 && due_ms + 1 < run_at_ms).then_some((due_ms, handler))
    }

    /// Returns the attempts at `time_ms` that a task has scheduled for a time before its own, in the order of those times.
    /// It reads at most `max_count` attempts.
    pub fn list_postponed_tasks(&self, time_ms: u64, max_count: usize) -> Vec<(TaskPosition, TaskId)> {
        let (start, end) = (time_ms.to_be_bytes(), time_ms.saturating_add(1).to_be_bytes());
        let mut keys =
            self.store.range(TASKS_BY_TIME_TREE, KeyRange::between(&start, &end), Direction::Ascending);
        let mut tasks = Vec::new();
        for _ in 0..max_count {
            let Some((position, _)) = keys.get_entry() else { break };
            let position = TaskPosition(Key::from_slice(position));
            if let Some((due_ms, handler)) = self.find_postponed_task(&position) {
                tasks.push((due_ms, position, handler));
            }
            keys.advance();
        }
        tasks.sort_unstable();
        tasks.into_iter().map(|(_, position, handler)| (position, handler)).collect()
    }

    /// Returns the positions that transactions have given to tasks since the last call, even if that was undone.
    ///
    /// The first call returns `None`, and so does the first after a deploy, which can change any task.
    pub fn take_task_writes(&mut self) -> Option<impl Iterator<Item = TaskPosition> + use<>> {
        Some(self.store.take_task_keys()?.into_iter().map(TaskPosition))
    }
}
