//! The jobs that wait for a query worker: their order, and which of them are refused.
//!
//! The router and the workers share the queue. The host carries only a [`QueryJob`] for each job, so
//! the choice of job is made as late as possible. A query has no effects, so it can be refused then too.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_types::limits::{
    MAX_PENDING_BYTES, MAX_QUERY_WAIT_MS, MAX_WAITING_QUERIES, OVERLOAD_GRACE_MS, TARGET_QUEUE_DELAY_MS,
};
use curlew_types::{CallError, SystemCode};
use parking_lot::Mutex;

use crate::fair_queue::{Caller, FAIRNESS_DELAY, FairQueue, QueueItem};
use crate::query_worker::QueryRequest;
use crate::{Measurement, Outbox, Output, Queue, Stage};

const TARGET_DELAY: Duration = Duration::from_millis(TARGET_QUEUE_DELAY_MS);
/// A queue this short is not overload, however slow its jobs are.
const MIN_OVERLOAD_JOB_COUNT: usize = 64;
/// A caller with a job that runs this long counts as slow.
const SLOW_RUN_TIME: Duration = Duration::from_millis(50);
/// It does so for this many times the run time, so that a worker that merely lost its core costs little.
const SLOW_RETENTION_FACTOR: u32 = 4;

/// The input of a [`QueryWorker`](crate::QueryWorker): permission to take one job from the queue.
pub struct QueryJob(pub(crate) QueryQueue);

#[derive(Clone)]
pub(crate) struct QueryQueue(Arc<Mutex<QueueState>>);

struct QueueState {
    waiting: FairQueue<WaitingJob>,
    running: Vec<RunningJob>,
    started_count: u64,
    /// When each stops counting as slow. Each entry cost a worker `SLOW_RUN_TIME`, which bounds their number.
    slow_callers: BTreeMap<Caller, Duration>,
    /// The workers that slow callers may occupy together.
    max_slow_count: usize,
    /// Whether a worker left a slow caller's job in the queue, so that jobs outnumber [`QueryJob`]s.
    has_skipped_jobs: bool,
    /// Since when `waiting` has been longer than `MIN_OVERLOAD_JOB_COUNT`, or has shed jobs.
    backlog_since: Option<Duration>,
    last_shed_at: Duration,
}

struct WaitingJob {
    request: QueryRequest,
    queued_at: Duration,
}

struct RunningJob {
    id: u64,
    caller: Caller,
    started_at: Duration,
}

impl QueueItem for WaitingJob {
    fn get_caller(&self) -> &Caller {
        self.request.auth.get_caller()
    }

    fn size_bytes(&self) -> usize {
        let room_bytes: usize = self.request.rooms.iter().map(|room| room.len()).sum();
        room_bytes + self.request.call.as_ref().map_or(0, |(_, arguments)| arguments.payload.0.len())
    }
}

impl QueryQueue {
    pub fn new(worker_count: usize) -> Self {
        Self(Arc::new(Mutex::new(QueueState {
            waiting: FairQueue::default(),
            running: Vec::new(),
            started_count: 0,
            slow_callers: BTreeMap::new(),
            max_slow_count: (worker_count - worker_count.div_ceil(4)).max(1),
            has_skipped_jobs: false,
            backlog_since: None,
            last_shed_at: Duration::ZERO,
        })))
    }

    pub fn submit(&self, now: Duration, request: QueryRequest, outbox: &mut Outbox) {
        let mut state = self.0.lock();
        if !state.waiting.has_capacity_for(request.auth.get_caller(), MAX_WAITING_QUERIES, MAX_PENDING_BYTES)
        {
            return request.work.refuse(create_overloaded_error(), outbox);
        }
        state.waiting.push_back(WaitingJob { request, queued_at: now });
        self.wake_worker(outbox);
    }

    fn wake_worker(&self, outbox: &mut Outbox) {
        outbox.push(Output::QueryWorker(QueryJob(self.clone())));
    }

    /// Returns the next job and its id for [`Self::finish_job`]. Refuses those that have waited too long.
    pub fn start_job(&self, now: Duration, outbox: &mut Outbox) -> Option<(u64, QueryRequest)> {
        let state = &mut *self.0.lock();
        let may_run_slow = state.has_worker_for_slow_caller(now);
        let is_delayed = |job: &WaitingJob| now >= job.queued_at + FAIRNESS_DELAY;
        if !may_run_slow || state.waiting.peek().is_some_and(is_delayed) {
            state.waiting.enable_fairness();
        }
        let max_wait = state.update_max_wait(now);
        while let Some(WaitingJob { request, queued_at }) =
            state.waiting.pop(|caller| may_run_slow || !state.slow_callers.contains_key(caller))
        {
            if now >= queued_at + max_wait {
                state.last_shed_at = now;
                request.work.refuse(create_overloaded_error(), outbox);
                continue;
            }
            outbox.record(Measurement::StageFinished(Stage::QueryQueue, queued_at));
            state.started_count += 1;
            let (id, caller) = (state.started_count, request.auth.get_caller().clone());
            state.running.push(RunningJob { id, caller, started_at: now });
            return Some((id, request));
        }
        state.has_skipped_jobs = state.waiting.len() > 0;
        None
    }

    pub fn finish_job(&self, now: Duration, id: u64, outbox: &mut Outbox) {
        let mut state = self.0.lock();
        state.mark_slow_callers(now);
        if let Some(index) = state.running.iter().position(|job| job.id == id) {
            let job = state.running.swap_remove(index);
            state.waiting.charge(&job.caller, now.saturating_sub(job.started_at));
        }
        if state.has_skipped_jobs {
            self.wake_worker(outbox);
        }
    }

    /// Forgets what has expired, and revives the skipped jobs of callers that are no longer slow.
    pub fn tick(&self, now: Duration, outbox: &mut Outbox) {
        let mut state = self.0.lock();
        state.mark_slow_callers(now);
        state.slow_callers.retain(|_, slow_until| now < *slow_until);
        state.update_max_wait(now);
        outbox.record(Measurement::QueueSize(Queue::Queries, state.waiting.get_size()));
        if state.has_skipped_jobs {
            self.wake_worker(outbox);
        }
    }
}

impl QueueState {
    fn mark_slow_callers(&mut self, now: Duration) {
        for job in self.running.iter().filter(|job| now >= job.started_at + SLOW_RUN_TIME) {
            let slow_until = self.slow_callers.entry(job.caller.clone()).or_default();
            *slow_until = (*slow_until).max(now + (now - job.started_at) * SLOW_RETENTION_FACTOR);
        }
    }

    fn has_worker_for_slow_caller(&mut self, now: Duration) -> bool {
        self.mark_slow_callers(now);
        let slow_jobs = self.running.iter().filter(|job| self.slow_callers.contains_key(&job.caller));
        slow_jobs.count() < self.max_slow_count
    }

    /// Returns how long a job may have waited: long in a burst, and short once a backlog has lasted.
    fn update_max_wait(&mut self, now: Duration) -> Duration {
        let grace = Duration::from_millis(OVERLOAD_GRACE_MS);
        let is_long = self.waiting.len() > MIN_OVERLOAD_JOB_COUNT;
        if is_long {
            self.backlog_since.get_or_insert(now);
        } else if now >= self.last_shed_at + grace {
            self.backlog_since = None;
        }
        let is_overloaded = is_long && self.backlog_since.is_some_and(|since| now >= since + grace);
        if is_overloaded { TARGET_DELAY } else { Duration::from_millis(MAX_QUERY_WAIT_MS) }
    }
}

fn create_overloaded_error() -> CallError {
    CallError::system(SystemCode::Overloaded, "too many queries are waiting on this node")
}
