//! The short run of jobs that one query worker takes from the shared queue at once. See `journal/query-path.md`.
//!
//! Its lock is contended only when another thread takes back what a slow query holds up.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::LinkResponse;
use curlew_queue::{Caller, FlowIds};
use parking_lot::Mutex;

use crate::LinkId;
use crate::query_queue::Job;

/// What the queue has yet to learn of a job that has run.
pub(crate) struct FinishedJob {
    pub link: LinkId,
    pub answer: Option<LinkResponse>,
    pub flow_ids: FlowIds,
    pub run_time: Duration,
}

/// The jobs that follow a worker's running job, and the finished ones. A clone shares it.
#[derive(Clone, Default)]
pub(crate) struct JobBatch(Arc<Mutex<BatchState>>);

#[derive(Default)]
struct BatchState {
    jobs: VecDeque<Job>,
    finished_jobs: Vec<FinishedJob>,
    /// No further job starts from then on.
    deadline: Duration,
    /// The caller and the start of the last job that has started.
    last_start: Option<(Caller, Duration)>,
}

impl JobBatch {
    /// Fills the empty batch with `jobs`, which may start until `deadline`.
    pub fn add_jobs(&self, jobs: impl Iterator<Item = Job>, deadline: Duration) {
        let state = &mut *self.0.lock();
        state.jobs.extend(jobs);
        state.deadline = deadline;
    }

    /// Returns the next job if one may start at `now`, and then takes the `previous` one.
    pub fn start_job(&self, now: Duration, previous: &mut Option<FinishedJob>) -> Option<Job> {
        let state = &mut *self.0.lock();
        let job = state.jobs.pop_front_if(|_| now < state.deadline)?;
        state.finished_jobs.extend(previous.take());
        state.last_start = Some((job.request.auth.get_caller().clone(), now));
        Some(job)
    }

    /// Empties the batch, passing on its unstarted jobs from the last to the first. Returns the caller and the start of
    /// the last job that it has started.
    pub fn drain(
        &self,
        return_job: impl FnMut(Job),
        finished_jobs: &mut Vec<FinishedJob>,
    ) -> Option<(Caller, Duration)> {
        let state = &mut *self.0.lock();
        state.jobs.drain(..).rev().for_each(return_job);
        finished_jobs.append(&mut state.finished_jobs);
        state.last_start.take()
    }
}
