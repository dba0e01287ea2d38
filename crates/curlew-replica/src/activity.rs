//! Lets a watchdog on another thread take over from a worker that is stuck in the interpreter.

use std::sync::Arc;

use parking_lot::Mutex;

/// What one worker is running. The worker and its watchdog each hold a clone.
///
/// Exactly one of them reports the work's result: the worker if it finishes first, and the watchdog
/// if it abandons the worker first.
#[derive(Debug)]
pub struct Activity<Work>(Arc<Mutex<Slot<Work>>>);

#[derive(Debug)]
struct Slot<Work> {
    work: Option<Work>,
    started_count: u64,
    is_abandoned: bool,
}

impl<Work> Default for Activity<Work> {
    fn default() -> Self {
        Self(Arc::new(Mutex::new(Slot { work: None, started_count: 0, is_abandoned: false })))
    }
}

impl<Work> Clone for Activity<Work> {
    fn clone(&self) -> Self {
        Self(Arc::clone(&self.0))
    }
}

impl<Work> Activity<Work> {
    /// Runs `run_user_code`, and returns its result unless the worker was abandoned meanwhile.
    pub fn run<T>(&self, work: Work, run_user_code: impl FnOnce() -> T) -> Option<T> {
        {
            let mut slot = self.0.lock();
            slot.work = Some(work);
            slot.started_count += 1;
        }
        let result = run_user_code();
        self.0.lock().work.take().map(|_| result)
    }

    /// Returns a number that identifies the running work, or `None` if the worker runs no user code.
    pub fn get_running_id(&self) -> Option<u64> {
        let slot = self.0.lock();
        slot.work.is_some().then_some(slot.started_count)
    }

    /// Abandons the worker if it is still running the work `running_id`, and returns that work.
    pub fn abandon(&self, running_id: u64) -> Option<Work> {
        let mut slot = self.0.lock();
        let is_same_work = slot.started_count == running_id;
        let work = slot.work.take_if(|_| is_same_work)?;
        slot.is_abandoned = true;
        Some(work)
    }

    /// Returns whether the worker was abandoned. If so, its thread must exit and send nothing more.
    pub fn is_abandoned(&self) -> bool {
        self.0.lock().is_abandoned
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_abandoned_worker_loses_its_result() {
        let activity = Activity::default();
        let result = activity.run("sort", || {
            let running_id = activity.get_running_id().unwrap();
            assert_eq!(activity.abandon(running_id), Some("sort"));
        });
        assert_eq!(result, None);
        assert!(activity.is_abandoned());
    }

    #[test]
    fn finished_work_cannot_be_abandoned() {
        let activity = Activity::default();
        let first_id = activity.run("first", || activity.get_running_id().unwrap()).unwrap();
        assert_eq!(activity.run("second", || activity.abandon(first_id)), Some(None));
        assert!(!activity.is_abandoned());
    }
}
