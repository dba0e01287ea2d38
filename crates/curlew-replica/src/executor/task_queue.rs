//! Reads the due tasks from the time index, and holds them in bounded memory.

use std::collections::BTreeSet;

use curlew_state::{Overlay, TaskPosition};
use curlew_types::TaskId;

/// The positions that one queue holds in memory.
pub(super) const MAX_LISTED_COUNT: usize = 1024;

/// Passes each due entry of the time index once.
pub(super) struct TaskScanner {
    /// It has passed every entry before this one.
    next: TaskPosition,
    /// No entry from `next` on has an earlier time.
    next_ms: u64,
}

impl Default for TaskScanner {
    fn default() -> Self {
        Self { next: TaskPosition::before_time(0), next_ms: 0 }
    }
}

impl TaskScanner {
    /// Returns a lower bound on the time of the entries that it has not passed.
    pub fn get_next_time_ms(&self) -> u64 {
        self.next_ms
    }

    /// Notes a new entry at `position`, and returns whether the scanner has already passed that position.
    pub fn record_write(&mut self, position: &TaskPosition) -> bool {
        let has_passed = *position < self.next;
        if !has_passed {
            self.next_ms = self.next_ms.min(position.get_run_at_ms());
        }
        has_passed
    }

    /// Passes the entries before `time_ms` without reading them.
    pub fn skip_to(&mut self, time_ms: u64) {
        if self.next.get_run_at_ms() < time_ms {
            (self.next, self.next_ms) = (TaskPosition::before_time(time_ms), self.next_ms.max(time_ms));
        }
    }

    /// Calls `visit` for at most `max_count` entries that are due by `time_ms`, and returns their number.
    pub fn scan_tasks(
        &mut self,
        overlay: &Overlay,
        time_ms: u64,
        max_count: usize,
        mut visit: impl FnMut(TaskPosition, TaskId),
    ) -> usize {
        if self.next_ms > time_ms {
            return 0;
        }
        let mut count = 0;
        self.next_ms = u64::MAX;
        for (position, handler) in overlay.list_tasks_from(&self.next) {
            if position.get_run_at_ms() > time_ms {
                self.next_ms = position.get_run_at_ms();
                break;
            } else if count == max_count {
                (self.next_ms, self.next) = (position.get_run_at_ms(), position);
                return count;
            }
            visit(position, handler);
            count += 1;
        }
        self.next = TaskPosition::before_time(time_ms.saturating_add(1));
        count
    }
}

/// Tasks of one declaration, in their order. It may hold tasks that have since been removed.
#[derive(Default)]
pub(super) struct TaskQueue {
    listed: BTreeSet<TaskPosition>,
    /// The first and the last position of the others, which follow `listed` and are read from the time index again.
    unlisted: Option<(TaskPosition, TaskPosition)>,
}

impl TaskQueue {
    /// Returns a lower bound on its positions, unless it is empty.
    pub fn get_start(&self) -> Option<&TaskPosition> {
        self.listed.first().or(self.unlisted.as_ref().map(|(first, _)| first))
    }

    pub fn is_empty(&self) -> bool {
        self.get_start().is_none()
    }

    /// Returns whether it may hold more than `count` tasks.
    pub fn is_longer_than(&self, count: usize) -> bool {
        self.listed.len() > count || self.unlisted.is_some()
    }

    /// Returns whether `position` is listed, or in the range that [`Self::refill`] will read.
    pub fn may_contain(&self, position: &TaskPosition) -> bool {
        self.listed.contains(position)
            || self.unlisted.as_ref().is_some_and(|(first, last)| (first..=last).contains(&position))
    }

    pub fn insert(&mut self, position: TaskPosition) {
        if let Some((_, last)) = self.unlisted.as_mut().filter(|(first, _)| *first <= position) {
            *last = position.max(last.clone());
            return;
        }
        self.listed.insert(position);
        if self.listed.len() > MAX_LISTED_COUNT {
            let first = self.listed.pop_last().expect("the set is full");
            let last = self.unlisted.take().map_or_else(|| first.clone(), |(_, last)| last);
            self.unlisted = Some((first, last));
        }
    }

    /// Removes its first task. It returns `None` too if [`Self::refill`] must find that task first.
    pub fn pop_first(&mut self) -> Option<TaskPosition> {
        self.listed.pop_first()
    }

    /// Removes `position` if it is listed.
    pub fn remove(&mut self, position: &TaskPosition) {
        self.listed.remove(position);
    }

    /// Lists more tasks of `handler` if few are listed. Returns the number of entries read, at most `max_count`.
    pub fn refill(&mut self, overlay: &Overlay, handler: TaskId, max_count: usize) -> usize {
        let is_needed = max_count > 0 && self.listed.len() < MAX_LISTED_COUNT / 2;
        let Some((first, last)) = self.unlisted.take_if(|_| is_needed) else { return 0 };
        let mut count = 0;
        for (position, other) in overlay.list_tasks_from(&first) {
            if position > last {
                break;
            } else if count == max_count || self.listed.len() == MAX_LISTED_COUNT {
                self.unlisted = Some((position, last));
                break;
            }
            self.listed.extend((other == handler).then_some(position));
            count += 1;
        }
        count
    }
}
