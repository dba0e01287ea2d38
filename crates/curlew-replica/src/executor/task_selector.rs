//! Chooses the next due task, so that a backlog of tasks does not delay the others.
//!
//! Without a backlog, tasks run in the order of their times. During one, three cursors over the time index take turns:
//! one at the earliest task, one at the tasks that have just become due, and one at the tasks of other declarations than
//! the backlog's. The last two may pass over a task, which the first then reaches. See `journal/task-bursts.md`.

use curlew_state::{Overlay, TaskPosition, TaskSearch};
use curlew_types::TaskId;

/// There is a backlog once the earliest task has been this late for this long.
const BACKLOG_DELAY_MS: u64 = 5;
/// Tasks that are later than this when a backlog begins, as after an outage, keep their order.
const MAX_OVERTAKING_LATENESS_MS: u64 = 1_000;
/// After this many tasks of one millisecond, the recent cursor leaves the rest of them if it is late itself.
const MAX_TASKS_PER_MILLISECOND: u32 = 32;
const MAX_RECENT_LATENESS_MS: u64 = 20;

/// A due task that awaits its turn.
#[derive(Clone)]
pub(super) struct SelectedTask {
    pub position: TaskPosition,
    /// Whether it runs only as the earliest due task.
    pub is_in_order: bool,
}

/// What [`TaskSelector::select_task`] needs to know of the window.
#[derive(Clone, Copy)]
pub(super) struct SearchBounds<'a> {
    /// The window's last task that is in order.
    pub last_task: Option<&'a TaskPosition>,
    pub time_ms: u64,
    /// No item of the window has an earlier time, so none schedules a task before it.
    pub settled_ms: u64,
}

struct Cursor {
    position: TaskPosition,
    /// It has passed every task before this time.
    finished_ms: u64,
}

impl Cursor {
    fn new(position: TaskPosition) -> Self {
        Self { position, finished_ms: 0 }
    }

    fn find_task(
        &mut self,
        overlay: &Overlay,
        end_ms: u64,
        is_eligible: impl Fn(TaskId) -> bool,
    ) -> Option<(SelectedTask, TaskId)> {
        if self.finished_ms < end_ms {
            match overlay.find_next_task(&mut self.position, end_ms, is_eligible) {
                TaskSearch::Found(handler) => {
                    return Some((
                        SelectedTask { position: self.position.clone(), is_in_order: false },
                        handler,
                    ));
                }
                TaskSearch::Finished => self.finished_ms = end_ms,
                TaskSearch::Unfinished => {}
            }
        }
        None
    }
}

struct Backlog {
    /// The declaration of the earliest task when the backlog began.
    handler: TaskId,
    recent: Cursor,
    /// The tasks that `recent` has taken of its current millisecond.
    recent_count: u32,
    other: Cursor,
}

impl Backlog {
    fn new(earliest: &TaskPosition, handler: TaskId, time_ms: u64) -> Self {
        let start = TaskPosition::before_time(time_ms.saturating_sub(MAX_OVERTAKING_LATENESS_MS));
        let recent = Cursor::new(TaskPosition::before_time(earliest.get_run_at_ms() + 1).max(start.clone()));
        Self { handler, recent, recent_count: 0, other: Cursor::new(start.max(earliest.clone())) }
    }

    fn find_recent_task(
        &mut self,
        overlay: &Overlay,
        bounds: SearchBounds<'_>,
        is_eligible: impl Fn(TaskId) -> bool,
    ) -> Option<(SelectedTask, TaskId)> {
        let last_ms = self.recent.position.get_run_at_ms();
        let found = self.recent.find_task(overlay, bounds.settled_ms, is_eligible);
        if found.is_none() && self.recent.finished_ms >= bounds.settled_ms {
            return None;
        }
        let run_at_ms = self.recent.position.get_run_at_ms();
        self.recent_count = if run_at_ms == last_ms { self.recent_count + 1 } else { 1 };
        if self.recent_count >= MAX_TASKS_PER_MILLISECOND
            && run_at_ms + MAX_RECENT_LATENESS_MS < bounds.time_ms
        {
            (self.recent.position, self.recent_count) = (TaskPosition::before_time(run_at_ms + 1), 0);
        }
        found
    }
}

#[derive(Default)]
pub(super) struct TaskSelector {
    /// Since when the earliest task has always been late.
    late_since_ms: Option<u64>,
    backlog: Option<Backlog>,
    turn_count: u64,
    /// Set if the last search found the earliest task not eligible.
    retry_time_ms: Option<u64>,
}

impl TaskSelector {
    /// Returns the next task whose declaration `is_eligible`, with that declaration.
    pub fn select_task(
        &mut self,
        overlay: &mut Overlay,
        bounds: SearchBounds<'_>,
        is_eligible: impl Fn(TaskId) -> bool,
    ) -> Option<(SelectedTask, TaskId)> {
        const CURSOR_COUNT: u64 = 3;
        if self.backlog.is_none() {
            return self.find_earliest_task(overlay, bounds, &is_eligible);
        }
        (0..CURSOR_COUNT).find_map(|_| {
            self.turn_count += 1;
            match (self.turn_count % CURSOR_COUNT, &mut self.backlog) {
                (1, Some(backlog)) => backlog.find_recent_task(overlay, bounds, &is_eligible),
                (2, Some(Backlog { handler, recent, other, .. })) => {
                    let end_ms = recent.position.get_run_at_ms().min(bounds.settled_ms);
                    other.find_task(overlay, end_ms, |found| found != *handler && is_eligible(found))
                }
                _ => self.find_earliest_task(overlay, bounds, &is_eligible),
            }
        })
    }

    /// Returns the time before which another search is futile, although a task is due.
    pub fn get_retry_time_ms(&self) -> Option<u64> {
        let is_searching =
            |backlog: &Backlog| backlog.other.finished_ms < backlog.recent.position.get_run_at_ms();
        self.retry_time_ms.filter(|_| !self.backlog.as_ref().is_some_and(is_searching))
    }

    fn find_earliest_task(
        &mut self,
        overlay: &mut Overlay,
        SearchBounds { last_task, time_ms, .. }: SearchBounds<'_>,
        is_eligible: impl Fn(TaskId) -> bool,
    ) -> Option<(SelectedTask, TaskId)> {
        self.retry_time_ms = None;
        let Some(position) = overlay.find_due_task(last_task, time_ms) else {
            (self.late_since_ms, self.backlog) = (None, None);
            return None;
        };
        let handler = overlay.get_runnable_handler(&position).expect("a due task is stored and not paused");
        if position.get_run_at_ms() + BACKLOG_DELAY_MS > time_ms {
            (self.late_since_ms, self.backlog) = (None, None);
        } else if *self.late_since_ms.get_or_insert(time_ms) + BACKLOG_DELAY_MS <= time_ms {
            let backlog = self.backlog.get_or_insert_with(|| Backlog::new(&position, handler, time_ms));
            for cursor in [&mut backlog.recent, &mut backlog.other] {
                if cursor.position < position {
                    cursor.position = position.clone();
                }
            }
        }
        if !is_eligible(handler) {
            self.retry_time_ms = Some(time_ms + 1);
            return None;
        }
        Some((SelectedTask { position, is_in_order: true }, handler))
    }
}
