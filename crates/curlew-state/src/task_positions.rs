//! Finds and skips due tasks out of their order, for a leader that runs some of them ahead of a backlog or on a worker.

use curlew_btree::{Direction, KeyRange};
use curlew_types::TaskId;

use crate::Overlay;
use crate::encoding::{Key, decode_value, split_numbered_key};
use crate::pauses::is_task_paused;
use crate::store::{ReadStore, TASKS_BY_TIME_TREE, TASKS_TREE};

/// The attempts that one [`Overlay::find_next_task`] steps over.
const MAX_SEARCH_STEPS: usize = 32;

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

/// How an [`Overlay::find_next_task`] ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TaskSearch {
    /// The cursor is at an attempt of this declaration.
    Found(TaskId),
    /// It has used up its steps.
    Unfinished,
    /// No eligible attempt is left before the end.
    Finished,
}

impl Overlay {
    /// Returns the declaration of the attempt at `position`, unless its task was removed, moved or paused.
    pub fn get_runnable_handler(&self, position: &TaskPosition) -> Option<TaskId> {
        self.read_runnable_handler(&position.0)
    }

    fn read_runnable_handler(&self, index_key: &[u8]) -> Option<TaskId> {
        let (run_at_ms, key) = split_numbered_key(index_key);
        // These are the first two fields of `Task`.
        let (stored_ms, handler): (Option<u64>, TaskId) = decode_value(self.store.get(TASKS_TREE, key)?);
        (stored_ms == Some(run_at_ms) && !is_task_paused(&self.store, index_key)).then_some(handler)
    }

    /// Moves `cursor` towards the next attempt before `end_ms` that is not paused and whose declaration `is_eligible`.
    pub fn find_next_task(
        &self,
        cursor: &mut TaskPosition,
        end_ms: u64,
        is_eligible: impl Fn(TaskId) -> bool,
    ) -> TaskSearch {
        if self.is_deploy_pending() || cursor.get_run_at_ms() >= end_ms {
            return TaskSearch::Finished;
        }
        let (mut start, end) = (cursor.0.clone(), end_ms.to_be_bytes());
        start.push(0);
        let mut keys =
            self.store.range(TASKS_BY_TIME_TREE, KeyRange::between(&start, &end), Direction::Ascending);
        for _ in 0..MAX_SEARCH_STEPS {
            let Some((key, _)) = keys.get_entry() else { return TaskSearch::Finished };
            cursor.0 = Key::from_slice(key);
            if let Some(handler) = self.read_runnable_handler(key).filter(|handler| is_eligible(*handler)) {
                return TaskSearch::Found(handler);
            }
            keys.advance();
        }
        TaskSearch::Unfinished
    }

    /// If the attempt at `position` is the first, makes [`Overlay::find_due_task`] step over it. A write of an earlier
    /// attempt undoes that.
    pub fn skip_task(&mut self, position: &TaskPosition) {
        if self.store.find_first_task_key().as_ref() == Some(&position.0) {
            self.store.skip_first_task();
        }
    }
}
