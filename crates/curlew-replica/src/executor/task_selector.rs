//! Chooses the next due task, so that a backlog of tasks does not delay the others.
//!
//! Each due task is in a queue of its declaration, ahead of the scanner, or with the scheduler, which returns it unless
//! it has added its record. Without a backlog, the earliest task runs next. During one, every second turn goes to the
//! declarations in rotation. See `journal/bugs/tasks-wait-for-backlogs.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Duration;

use curlew_state::{Overlay, TaskPosition};
use curlew_types::TaskId;

use super::postponed_tasks::PostponedTasks;
use super::task_queue::{MAX_LISTED_COUNT, TaskQueue, TaskScanner};

/// There is a backlog once the earliest task has been this late for this long.
const BACKLOG_DELAY_MS: u64 = 5;
/// Tasks that are later than this when a backlog begins, as after an outage, keep their order.
const MAX_OVERTAKING_LATENESS_MS: u64 = 1_000;
/// This many due tasks of one declaration keep their order among themselves.
const MAX_ORDERED_COUNT: usize = 32;
/// A scan reads one index entry for each microsecond since the last one, within these bounds.
const MIN_SCAN_COUNT: usize = 256;
const MAX_SCAN_COUNT: usize = 2_048;
/// About the rate at which a scan reads entries.
const ENTRIES_PER_US: u64 = 3;
/// The least delay before a task that the size limit has blocked runs again.
const MIN_RETRY_DELAY_MS: u64 = 1_000;
/// While a declaration's attempts are blocked, each retry delays the next by this many times their run time.
const RETRY_DELAY_FACTOR: u64 = 10;

/// Why a task was selected.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum TaskOrder {
    /// It runs only as the earliest task.
    Earliest,
    /// It may overtake a backlog.
    Overtaking,
    /// It is the first, by its given time, of the tasks that a task has scheduled for past times in its millisecond.
    Postponed,
    /// The size limit has blocked it before.
    Retry,
}

/// A due task that awaits its turn.
#[derive(Clone)]
pub(super) struct SelectedTask {
    pub position: TaskPosition,
    pub handler: TaskId,
    pub order: TaskOrder,
}

/// The due tasks of one declaration.
#[derive(Default)]
struct Declaration {
    due: TaskQueue,
    /// The latest tasks that may overtake `due`. Each is also in `due`, or ahead of the scanner.
    recent: BTreeSet<TaskPosition>,
    /// Whether `recent` had the last turn.
    was_recent_turn: bool,
    /// The tasks that the size limit has blocked. From `next_pass_ms` on, they replace `retries` once that is empty.
    blocked: TaskQueue,
    next_pass_ms: u64,
    retries: TaskQueue,
    /// The cluster time in microseconds before which `retries` has no turn.
    next_retry_us: u64,
    /// By how much each retry delays the next. It is 0 once a retry has committed.
    retry_interval_us: u64,
}

impl Declaration {
    fn is_empty(&self) -> bool {
        self.due.is_empty() && self.recent.is_empty() && self.get_retry_time_ms().is_none()
    }

    fn get_retry_time_ms(&self) -> Option<u64> {
        let (queue, retry_ms) = if self.retries.is_empty() {
            (&self.blocked, self.next_pass_ms)
        } else {
            (&self.retries, self.next_retry_us / 1_000)
        };
        // A blocked attempt adds no record, so cluster time may have moved back before it was due.
        Some(retry_ms.max(queue.get_start()?.get_run_at_ms()))
    }

    fn insert_due(&mut self, position: TaskPosition) {
        if self.due.get_start().is_some_and(|start| start.get_run_at_ms() < position.get_run_at_ms()) {
            self.insert_recent(position.clone());
        }
        self.due.insert(position);
    }

    fn insert_recent(&mut self, position: TaskPosition) {
        self.recent.insert(position);
        if self.recent.len() > MAX_LISTED_COUNT {
            self.recent.pop_first();
        }
    }

    fn pop_due(&mut self) -> Option<TaskPosition> {
        self.due.pop_first().inspect(|position| _ = self.recent.remove(position))
    }

    /// Removes a task whose time is from `start_ms` through `time_ms`. In a long queue, every second one is recent.
    fn pop_overtaking(&mut self, start_ms: u64, time_ms: u64) -> Option<TaskPosition> {
        let is_in_range = |position: &&TaskPosition| (start_ms..=time_ms).contains(&position.get_run_at_ms());
        let first_ms = self.due.get_start().map(TaskPosition::get_run_at_ms);
        let has_due = self.due.get_start().filter(is_in_range).is_some();
        // A few recent tasks keep their order. Many are a backlog themselves, which the latest must not wait for.
        let mut recent = self.recent.range(TaskPosition::before_time(start_ms)..);
        let recent = if self.recent.len() > MAX_ORDERED_COUNT { recent.next_back() } else { recent.next() };
        let recent = recent.filter(is_in_range).filter(|position| first_ms != Some(position.get_run_at_ms()));
        let is_recent_turn = !has_due || !self.was_recent_turn && self.due.is_longer_than(MAX_ORDERED_COUNT);
        let recent = recent.filter(|_| is_recent_turn).cloned();
        self.was_recent_turn = recent.is_some();
        let Some(position) = recent else { return has_due.then(|| self.pop_due())? };
        self.recent.remove(&position);
        self.due.remove(&position);
        Some(position)
    }

    fn pop_retry(&mut self, time_ms: u64) -> Option<TaskPosition> {
        self.get_retry_time_ms().filter(|retry_ms| *retry_ms <= time_ms)?;
        if self.retries.is_empty() {
            std::mem::swap(&mut self.retries, &mut self.blocked);
        }
        // The delay starts now, or many retries would be selected before the first is blocked again.
        let position = self.retries.pop_first()?;
        if self.retry_interval_us > 0 {
            self.next_retry_us =
                self.next_retry_us.max(time_ms.saturating_mul(1_000)).saturating_add(self.retry_interval_us);
        }
        Some(position)
    }
}

#[derive(Default)]
pub(super) struct TaskSelector {
    scanner: TaskScanner,
    /// While `scanner` is behind, this one finds the recent tasks past it.
    recent_scanner: TaskScanner,
    scanned_at: Duration,
    declarations: BTreeMap<TaskId, Declaration>,
    /// Since when the earliest task has always been late.
    late_since_ms: Option<u64>,
    /// Whether the last selected task was the earliest.
    was_earliest_turn: bool,
    /// The declaration that had the last turn of the rotation.
    last_handler: Option<TaskId>,
    postponed: PostponedTasks,
}

impl TaskSelector {
    /// Takes note of the tasks that were scheduled since the last call. It must precede the other methods in a step.
    pub fn read_task_writes(&mut self, overlay: &mut Overlay) {
        let Some(positions) = overlay.take_task_writes() else { return *self = Self::default() };
        for position in positions {
            let (is_due, is_recent) =
                (self.scanner.record_write(&position), self.recent_scanner.record_write(&position));
            if let Some(handler) =
                (is_due || is_recent).then(|| overlay.get_task_handler(&position)).flatten()
            {
                let declaration = self.declarations.entry(handler).or_default();
                if is_due { declaration.insert_due(position) } else { declaration.insert_recent(position) }
            }
        }
    }

    /// Moves a bounded number of due tasks into the queues, and returns about how long that took.
    pub fn scan_tasks(&mut self, overlay: &Overlay, now: Duration, time_ms: u64) -> Duration {
        let Self { scanner, recent_scanner, declarations, scanned_at, .. } = self;
        let time_ms = time_ms.max(overlay.time_ms());
        let elapsed_us = now.saturating_sub(std::mem::replace(scanned_at, now)).as_micros() as usize;
        let max_count = elapsed_us.clamp(MIN_SCAN_COUNT, MAX_SCAN_COUNT);
        let mut count = scanner.scan_tasks(overlay, time_ms, max_count, |position, handler| {
            declarations.entry(handler).or_default().insert_due(position)
        });
        if scanner.get_next_time_ms() <= time_ms {
            let start_ms = time_ms.saturating_sub(MAX_OVERTAKING_LATENESS_MS);
            recent_scanner.skip_to(start_ms.max(scanner.get_next_time_ms() + 1));
            count += recent_scanner.scan_tasks(overlay, time_ms, MIN_SCAN_COUNT, |position, handler| {
                declarations.entry(handler).or_default().insert_recent(position)
            });
            // The rest of a burst is left to `scanner`.
            if recent_scanner.get_next_time_ms() <= time_ms {
                recent_scanner.skip_to(recent_scanner.get_next_time_ms() + 1);
            }
        }
        let mut refill_count = 0;
        declarations.retain(|handler, declaration| {
            for queue in [&mut declaration.due, &mut declaration.retries] {
                // Each queue advances, however many others need the scan.
                refill_count += queue.refill(
                    overlay,
                    *handler,
                    max_count.saturating_sub(refill_count).max(MAX_ORDERED_COUNT),
                );
            }
            if declaration.due.is_empty() && scanner.get_next_time_ms() > time_ms {
                declaration.recent.clear();
            }
            !declaration.is_empty()
        });
        Duration::from_micros((count + refill_count) as u64 / ENTRIES_PER_US)
    }

    /// Removes the next task whose declaration `is_eligible`.
    pub fn select_task(
        &mut self,
        overlay: &Overlay,
        time_ms: u64,
        is_eligible: impl Fn(TaskId) -> bool,
    ) -> Option<SelectedTask> {
        let time_ms = time_ms.max(overlay.time_ms());
        let earliest =
            self.find_earliest(&is_eligible).map(|(start, handler)| (start.get_run_at_ms(), handler));
        let earliest_ms = earliest.map_or(self.scanner.get_next_time_ms(), |(run_at_ms, _)| run_at_ms);
        let is_late = earliest_ms.saturating_add(BACKLOG_DELAY_MS) <= time_ms;
        self.late_since_ms = is_late.then(|| self.late_since_ms.unwrap_or(time_ms));
        let pop_earliest =
            |selector: &mut Self| selector.pop_earliest(earliest.filter(|_| earliest_ms <= time_ms)?.1);
        let task = if self.was_earliest_turn {
            self.pop_in_rotation(time_ms, is_eligible).or_else(|| pop_earliest(self))
        } else {
            pop_earliest(self).or_else(|| self.pop_in_rotation(time_ms, is_eligible))
        }?;
        self.was_earliest_turn = task.order == TaskOrder::Earliest;
        Some(task)
    }

    /// Returns a task whose declaration `is_eligible` and that must precede `task`, which is about to run.
    pub fn select_earlier_task(
        &mut self,
        overlay: &Overlay,
        SelectedTask { position, order, .. }: &SelectedTask,
        is_eligible: impl Fn(TaskId) -> bool,
    ) -> Option<SelectedTask> {
        match order {
            TaskOrder::Earliest => {
                if let Some((_, handler)) =
                    self.find_earliest(&is_eligible).filter(|(start, _)| *start < position)
                {
                    return self.pop_earliest(handler);
                }
                self.postponed.remove_lists_before(position.get_run_at_ms());
            }
            // It may overtake a backlog, but not the other postponed tasks of its millisecond.
            TaskOrder::Overtaking if overlay.find_postponed_task(position).is_some() => {}
            TaskOrder::Overtaking | TaskOrder::Postponed | TaskOrder::Retry => return None,
        }
        let is_blocked = |other: &TaskPosition, handler| {
            let declaration = self.declarations.get(&handler);
            declaration
                .is_some_and(|tasks| tasks.blocked.may_contain(other) || tasks.retries.may_contain(other))
        };
        let (earlier, handler) = self.postponed.pop_first(overlay, position, is_eligible, is_blocked)?;
        (earlier != *position).then_some(SelectedTask {
            position: earlier,
            handler,
            order: TaskOrder::Postponed,
        })
    }

    fn find_earliest(&self, is_eligible: impl Fn(TaskId) -> bool) -> Option<(&TaskPosition, TaskId)> {
        let starts =
            self.declarations.iter().filter_map(|(handler, tasks)| Some((tasks.due.get_start()?, *handler)));
        starts.filter(|(_, handler)| is_eligible(*handler)).min()
    }

    fn pop_earliest(&mut self, handler: TaskId) -> Option<SelectedTask> {
        let position = self.declarations.get_mut(&handler)?.pop_due()?;
        Some(SelectedTask { position, handler, order: TaskOrder::Earliest })
    }

    /// Returns the earliest time of the tasks that may overtake, if there is a backlog at `time_ms`.
    fn get_overtaking_start_ms(&self, time_ms: u64) -> Option<u64> {
        let late_since_ms = self.late_since_ms.filter(|since_ms| since_ms + BACKLOG_DELAY_MS <= time_ms)?;
        Some(late_since_ms.saturating_sub(MAX_OVERTAKING_LATENESS_MS))
    }

    /// Removes a retry, or a task that overtakes a backlog, from the next declaration that has one.
    fn pop_in_rotation(
        &mut self,
        time_ms: u64,
        is_eligible: impl Fn(TaskId) -> bool,
    ) -> Option<SelectedTask> {
        let start_ms = self.get_overtaking_start_ms(time_ms);
        let pop_task = |(&handler, declaration): (&TaskId, &mut Declaration)| {
            let has_turn = start_ms.is_some() || declaration.get_retry_time_ms().is_some();
            if !has_turn || !is_eligible(handler) {
                return None;
            }
            let retry = declaration.pop_retry(time_ms).map(|position| (position, TaskOrder::Retry));
            let (position, order) = retry
                .or_else(|| Some((declaration.pop_overtaking(start_ms?, time_ms)?, TaskOrder::Overtaking)))?;
            Some(SelectedTask { position, handler, order })
        };
        let after_last = (self.last_handler.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let task = self.declarations.range_mut(after_last).find_map(pop_task);
        let task = task.or_else(|| self.declarations.iter_mut().find_map(pop_task))?;
        self.last_handler = Some(task.handler);
        Some(task)
    }

    /// Takes back a selected task that has not run, unless it was removed or moved.
    pub fn return_task(&mut self, overlay: &Overlay, task: &SelectedTask) {
        if let Some(handler) = overlay.get_task_handler(&task.position) {
            self.declarations.entry(handler).or_default().insert_due(task.position.clone());
            self.postponed.return_task(&task.position);
        }
    }

    /// Takes back a task that the size limit blocked at `time_ms`, after it had run for about `run_time`.
    pub fn block_task(&mut self, task: &SelectedTask, time_ms: u64, run_time: Duration) {
        let declaration = self.declarations.entry(task.handler).or_default();
        if declaration.blocked.is_empty() {
            declaration.next_pass_ms = time_ms + MIN_RETRY_DELAY_MS;
        }
        declaration.blocked.insert(task.position.clone());
        declaration.retry_interval_us = run_time.as_micros() as u64 * RETRY_DELAY_FACTOR;
    }

    /// Notes that `task` has added its record. After a retry, its declaration's other blocked tasks probably fit too.
    pub fn finish_task(&mut self, task: &SelectedTask) {
        if task.order == TaskOrder::Retry
            && let Some(declaration) = self.declarations.get_mut(&task.handler)
        {
            (declaration.next_retry_us, declaration.retry_interval_us) = (0, 0);
        }
    }

    /// Returns the cluster time from which there is a task to scan, or one to select whose declaration `is_eligible`.
    pub fn get_next_time_ms(&self, is_eligible: impl Fn(TaskId) -> bool) -> Option<u64> {
        let declarations = self.declarations.iter().filter(|(handler, _)| is_eligible(**handler));
        let times_ms = declarations.flat_map(|(_, declaration)| {
            [declaration.due.get_start().map(TaskPosition::get_run_at_ms), declaration.get_retry_time_ms()]
        });
        times_ms
            .flatten()
            .chain([self.scanner.get_next_time_ms()])
            .min()
            .filter(|time_ms| *time_ms < u64::MAX)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_retry(run_at_ms: u64) -> SelectedTask {
        SelectedTask {
            position: TaskPosition::before_time(run_at_ms),
            handler: TaskId(1),
            order: TaskOrder::Retry,
        }
    }

    /// Returns a selector in which 40 retries of 300 ms were blocked at the time 5 s.
    fn block_slow_retries() -> TaskSelector {
        let mut selector = TaskSelector::default();
        (0..40).for_each(|run_at_ms| {
            selector.block_task(&create_retry(run_at_ms), 5_000, Duration::from_millis(300))
        });
        selector
    }

    fn count_retries(selector: &mut TaskSelector, time_ms: u64) -> usize {
        let declaration = selector.declarations.get_mut(&TaskId(1)).unwrap();
        std::iter::from_fn(|| declaration.pop_retry(time_ms)).count()
    }

    #[test]
    fn blocked_slow_tasks_take_a_tenth_of_a_workers_time() {
        let mut selector = block_slow_retries();
        let retry_count: usize = (5_000..35_000).map(|time_ms| count_retries(&mut selector, time_ms)).sum();
        assert_eq!(300 * retry_count, 3_000);
    }

    #[test]
    fn a_retry_that_commits_ends_the_delays_of_the_others() {
        let mut selector = block_slow_retries();
        assert_eq!([5_999, 6_000].map(|time_ms| count_retries(&mut selector, time_ms)), [0, 1]);
        selector.finish_task(&create_retry(0));
        assert_eq!(count_retries(&mut selector, 6_300), 39);
    }

    #[test]
    fn a_blocked_task_is_not_retried_before_it_is_due_after_cluster_time_has_moved_back() {
        let mut declaration = Declaration::default();
        let positions = [5_000, 5_001].map(TaskPosition::before_time);
        positions.iter().for_each(|position| declaration.blocked.insert(position.clone()));
        assert_eq!(declaration.pop_retry(6_000).as_ref(), Some(&positions[0]));
        assert_eq!((declaration.pop_retry(4_000), declaration.get_retry_time_ms()), (None, Some(5_001)));
        assert_eq!(declaration.pop_retry(5_001).as_ref(), Some(&positions[1]));
    }
}
