//! The jobs that wait for a query worker, and the answers that wait to be written together.
//!
//! The workers share the queue, so any of them can take over the jobs and the answers behind a slow query.
//! Its lock is never held while a query runs or a socket is written.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::LinkResponse;
use curlew_queue::{Caller, FAIRNESS_DELAY, FairQueue, QueueItem, Share};
use curlew_types::limits::{MAX_PENDING_BYTES, MAX_QUERY_WAIT_MS, MAX_WAITING_QUERIES};
use curlew_types::{CallError, SystemCode};
use parking_lot::Mutex;

use crate::executor::BlamedWork;
use crate::query_worker::{QueryRequest, QueryWork};
use crate::{LinkId, Measurement, Outbox, Output, Queue, Stage, WorkId};

const MAX_WAIT: Duration = Duration::from_millis(MAX_QUERY_WAIT_MS);
/// The waiting jobs for each running worker past which waking another pays.
const JOBS_PER_WORKER: usize = 16;
/// With fewer queries in a status interval, a wait comes from slow queries, which would wait on any node.
const MIN_LOAD_QUERY_COUNT: u32 = 500;
/// How long an answer waits for others to share its write.
const MAX_ANSWER_DELAY: Duration = Duration::from_micros(500);
/// A caller with a job that runs this long counts as slow.
const SLOW_RUN_TIME: Duration = Duration::from_millis(50);
/// It does so for this many times the run time, so that a worker that merely lost its core costs little.
const SLOW_RETENTION_FACTOR: u32 = 4;

/// The queue of one node's [`QueryWorker`](crate::QueryWorker)s. A clone shares it.
#[derive(Clone)]
pub struct QueryQueue(Arc<Mutex<QueueState>>);

struct QueueState {
    waiting: FairQueue<Job>,
    running: Vec<RunningJob>,
    max_running_count: usize,
    started_count: u64,
    /// Whether a worker was woken and none has come since.
    is_waking: bool,
    /// When each stops counting as slow. Each entry cost a worker `SLOW_RUN_TIME`, which bounds their number.
    slow_callers: BTreeMap<Caller, Duration>,
    answers: Vec<(LinkId, LinkResponse)>,
    /// When the first of `answers` was added.
    answered_at: Duration,
    waits: QueryWaits,
    blamed_work: BlamedWork,
}

/// The jobs that have started, and how long they had waited.
#[derive(Default)]
struct QueryWaits {
    query_count: u32,
    total_wait: Duration,
}

pub(crate) struct Job {
    pub request: QueryRequest,
    /// The work that was blamed when the job started.
    pub blamed_work: BlamedWork,
    /// When it was queued, and once it runs, when it started.
    since: Duration,
    id: u64,
}

struct RunningJob {
    id: u64,
    link: LinkId,
    caller: Caller,
    started_at: Duration,
}

impl QueueItem for Job {
    fn get_share(&self) -> &Share {
        &self.request.share
    }

    fn get_caller(&self) -> &Caller {
        self.request.auth.get_caller()
    }

    fn size_bytes(&self) -> usize {
        let room_bytes: usize = self.request.rooms.iter().map(|room| room.len()).sum();
        room_bytes + self.request.call.as_ref().map_or(0, |(_, arguments)| arguments.payload.0.len())
    }
}

impl QueryQueue {
    pub(crate) fn new(max_running_count: usize) -> Self {
        Self(Arc::new(Mutex::new(QueueState {
            waiting: FairQueue::default(),
            running: Vec::new(),
            max_running_count,
            started_count: 0,
            is_waking: false,
            slow_callers: BTreeMap::new(),
            answers: Vec::new(),
            answered_at: Duration::ZERO,
            waits: QueryWaits::default(),
            blamed_work: BlamedWork::default(),
        })))
    }

    /// Queues `requests`. The caller then runs a worker itself, or calls [`Self::wake_worker`].
    pub(crate) fn submit(
        &self,
        now: Duration,
        requests: impl IntoIterator<Item = QueryRequest>,
        outbox: &mut Outbox,
    ) {
        let waiting = &mut self.0.lock().waiting;
        for request in requests {
            let job = Job { request, blamed_work: BlamedWork::default(), since: now, id: 0 };
            if waiting.has_capacity_for(&job, MAX_WAITING_QUERIES, MAX_PENDING_BYTES) {
                waiting.push_back(job);
            } else {
                refuse_job(job, outbox);
            }
        }
    }

    /// Makes the query or access function `id`, in which a node has crashed, fail instead of running.
    pub fn add_blame(&self, now: Duration, id: WorkId) {
        self.0.lock().blamed_work.insert(now, id);
    }

    pub(crate) fn get_blamed_work(&self) -> BlamedWork {
        self.0.lock().blamed_work.clone()
    }

    /// Returns the mean wait of the jobs that have started since the last call, or zero for fewer than
    /// `MIN_LOAD_QUERY_COUNT` jobs.
    pub(crate) fn take_mean_wait(&self) -> Duration {
        let QueryWaits { query_count, total_wait } = std::mem::take(&mut self.0.lock().waits);
        if query_count < MIN_LOAD_QUERY_COUNT { Duration::ZERO } else { total_wait / query_count }
    }

    /// Wakes a worker if a job waits and may start.
    pub fn wake_worker(&self, outbox: &mut Outbox) {
        self.0.lock().wake_worker(outbox);
    }

    /// Takes a worker's `finished` job and its answer, and returns its next job. Sends the answers that are due.
    pub(crate) fn exchange_job(
        &self,
        now: Duration,
        finished: Option<(&Job, Option<LinkResponse>)>,
        outbox: &mut Outbox,
    ) -> Option<Job> {
        let state = &mut *self.0.lock();
        state.mark_slow_callers(now);
        match finished {
            Some((job, answer)) => state.finish_job(now, job, answer),
            None => state.is_waking = false,
        }
        let job = state.start_job(now, outbox);
        let is_slow = job.as_ref().is_some_and(|job| state.slow_callers.contains_key(job.get_caller()));
        if is_slow || now >= state.answered_at + MAX_ANSWER_DELAY {
            state.send_answers(|_| true, outbox);
        } else if job.is_none() {
            // The worker that runs a link's last job writes all of that link's answers.
            let running = std::mem::take(&mut state.running);
            state.send_answers(|link| running.iter().all(|job| job.link != link), outbox);
            state.running = running;
        }
        if job.is_some() && (is_slow || state.waiting.get_size().0 > JOBS_PER_WORKER * state.running.len()) {
            state.wake_worker(outbox);
        }
        job
    }

    /// Refuses what has waited too long, and moves on what a slow query holds up while nothing else arrives.
    pub(crate) fn tick(&self, now: Duration, outbox: &mut Outbox) {
        let state = &mut *self.0.lock();
        state.mark_slow_callers(now);
        state.blamed_work.remove_expired(now);
        state.slow_callers.retain(|_, slow_until| now < *slow_until);
        for job in state.waiting.take_expired(|job| now >= job.since + MAX_WAIT) {
            refuse_job(job, outbox);
        }
        outbox.record(Measurement::QueueSize(Queue::Queries, state.waiting.get_size()));
        state.send_answers(|_| true, outbox);
        state.is_waking = false;
        state.wake_worker(outbox);
    }
}

impl QueueState {
    fn wake_worker(&mut self, outbox: &mut Outbox) {
        if !self.is_waking && !self.waiting.is_empty() && self.running.len() < self.max_running_count {
            self.is_waking = true;
            outbox.push(Output::QueryWorker);
        }
    }

    fn start_job(&mut self, now: Duration, outbox: &mut Outbox) -> Option<Job> {
        if self.running.len() >= self.max_running_count {
            return None;
        }
        // Slow callers together leave a quarter of the workers to the others.
        let max_slow_count = (self.max_running_count - self.max_running_count.div_ceil(4)).max(1);
        let is_slow = |caller: &Caller| self.slow_callers.contains_key(caller);
        let may_run_slow = self.running.iter().filter(|job| is_slow(&job.caller)).count() < max_slow_count;
        if !may_run_slow || self.waiting.peek().is_some_and(|job| now >= job.since + FAIRNESS_DELAY) {
            self.waiting.enable_fairness();
        }
        let mut job = self.waiting.pop_eligible(|job| may_run_slow || !is_slow(job.get_caller()))?;
        outbox.record(Measurement::StageFinished(Stage::QueryQueue, job.since));
        if let QueryWork::Call(address) = &mut job.request.work {
            address.record_wait(
                now.saturating_sub(job.since),
                &job.request.share,
                self.waiting.count_backlog(&job.request.share),
            );
        }
        self.waits.query_count += 1;
        self.waits.total_wait += now.saturating_sub(job.since);
        self.started_count += 1;
        (job.id, job.since) = (self.started_count, now);
        job.blamed_work.clone_from(&self.blamed_work);
        let (link, caller) = (job.request.work.get_link(), job.get_caller().clone());
        self.running.push(RunningJob { id: job.id, link, caller, started_at: now });
        Some(job)
    }

    fn finish_job(&mut self, now: Duration, job: &Job, answer: Option<LinkResponse>) {
        self.running.retain(|running| running.id != job.id);
        self.waiting.charge(job, now.saturating_sub(job.since));
        if self.answers.is_empty() {
            self.answered_at = job.since;
        }
        self.answers.extend(answer.map(|answer| (job.request.work.get_link(), answer)));
    }

    fn send_answers(&mut self, is_due: impl Fn(LinkId) -> bool, outbox: &mut Outbox) {
        for (link, answer) in self.answers.extract_if(.., |(link, _)| is_due(*link)) {
            outbox.respond(link, answer);
        }
    }

    fn mark_slow_callers(&mut self, now: Duration) {
        for job in self.running.iter().filter(|job| now >= job.started_at + SLOW_RUN_TIME) {
            let slow_until = self.slow_callers.entry(job.caller.clone()).or_default();
            *slow_until = (*slow_until).max(now + (now - job.started_at) * SLOW_RETENTION_FACTOR);
        }
    }
}

fn refuse_job(job: Job, outbox: &mut Outbox) {
    let error = CallError::system(SystemCode::Overloaded, "too many queries are waiting on this node");
    job.request.work.refuse(error, outbox);
}
