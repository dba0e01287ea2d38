//! The jobs that wait for a query worker, and the answers that wait to be written together.
//!
//! The workers share the queue, so any of them can take over the jobs and the answers behind a slow query.
//! Its lock is never held while a query runs or a socket is written. While queries are fast, a worker takes it only once
//! for each [`JobBatch`], also in a backlog: all workers then run, and would otherwise wait for each other.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::LinkResponse;
use curlew_queue::{Caller, FAIRNESS_DELAY, FairQueue, FlowIds, FlowItem};
use curlew_types::limits::{MAX_PENDING_BYTES, MAX_QUERY_WAIT_MS, MAX_WAITING_QUERIES};
use curlew_types::{CallError, SystemCode};
use parking_lot::Mutex;

use crate::allowed_tokens::AllowedTokens;
use crate::executor::BlamedWork;
use crate::query_batch::{FinishedJob, JobBatch};
use crate::query_worker::{QueryRequest, QueryWork};
use crate::{LinkId, Measurement, Outbox, Output, Queue, Stage, WorkId};

const MAX_WAIT: Duration = Duration::from_millis(MAX_QUERY_WAIT_MS);
/// The waiting jobs for each running worker past which waking another pays.
const JOBS_PER_WORKER: usize = 16;
/// With fewer queries in a status interval, a wait comes from slow queries, which would wait on any node.
const MIN_LOAD_QUERY_COUNT: u32 = 500;
/// How long an answer waits for others to share its write.
const MAX_ANSWER_DELAY: Duration = Duration::from_micros(500);
/// The jobs that a worker takes besides the one that it starts. They must start within [`MAX_ANSWER_DELAY`].
const MAX_BATCH_JOB_COUNT: usize = 48;
/// Each run has this share in the mean run time.
const RUN_TIME_WEIGHT_DIVISOR: u32 = 32;
/// With fewer waiting jobs the lock is hardly contended, and they stay available to every worker.
const MIN_BATCH_JOB_COUNT: usize = 4;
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
    /// When the earliest job of `answers`, or its batch, started.
    answered_at: Duration,
    /// A moving average, which sizes the batches.
    mean_run_time: Duration,
    /// An empty buffer for [`Self::drain_batches`].
    finished_jobs: Vec<FinishedJob>,
    waits: QueryWaits,
    blamed_work: BlamedWork,
    allowed_tokens: AllowedTokens,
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
    flow_ids: FlowIds,
    /// When it was queued, and once it runs, when it started.
    since: Duration,
    /// The jobs of a batch have that of the job before them.
    id: u64,
}

struct RunningJob {
    id: u64,
    link: LinkId,
    caller: Caller,
    started_at: Duration,
    /// While there is one, the job that runs may be a later one of it.
    batch: Option<JobBatch>,
}

impl Job {
    fn get_caller(&self) -> &Caller {
        self.request.auth.get_caller()
    }

    fn finish(&self, now: Duration, answer: Option<LinkResponse>) -> FinishedJob {
        let (link, run_time) = (self.request.work.get_link(), now.saturating_sub(self.since));
        FinishedJob { link, answer, flow_ids: self.flow_ids, run_time }
    }
}

impl FlowItem for Job {
    fn get_flow_ids(&self) -> FlowIds {
        self.flow_ids
    }

    fn is_urgent(&self) -> bool {
        self.request.share.is_urgent()
    }

    fn get_size_bytes(&self) -> usize {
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
            mean_run_time: Duration::ZERO,
            finished_jobs: Vec::new(),
            waits: QueryWaits::default(),
            blamed_work: BlamedWork::default(),
            allowed_tokens: AllowedTokens::default(),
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
            let flow_ids = FlowIds::new(&request.share, request.auth.get_caller());
            let job = Job { request, blamed_work: BlamedWork::default(), flow_ids, since: now, id: 0 };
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

    pub(crate) fn get_allowed_tokens(&self) -> AllowedTokens {
        self.0.lock().allowed_tokens.clone()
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
    /// `batch` is the worker's own.
    pub(crate) fn exchange_job(
        &self,
        now: Duration,
        finished: Option<(&Job, Option<LinkResponse>)>,
        batch: &JobBatch,
        outbox: &mut Outbox,
    ) -> Option<Job> {
        let (finished_id, mut finished) =
            finished.map(|(job, answer)| (job.id, job.finish(now, answer))).unzip();
        if finished.is_some()
            && let Some(job) = batch.start_job(now, &mut finished)
        {
            outbox.record(Measurement::StageFinished(Stage::QueryQueue, job.since));
            return Some(Job { since: now, ..job });
        }
        let state = &mut *self.0.lock();
        state.drain_batches(now, finished_id);
        state.mark_slow_callers(now);
        state.running.retain(|running| Some(running.id) != finished_id);
        match finished {
            Some(job) => state.finish_job(now.saturating_sub(job.run_time), job),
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
        if job.is_some() && !is_slow {
            state.fill_batch(now, batch);
        }
        if job.is_some() && (is_slow || state.waiting.get_size().0 > JOBS_PER_WORKER * state.running.len()) {
            state.wake_worker(outbox);
        }
        job
    }

    /// Refuses what has waited too long, and moves on what a slow query holds up while nothing else arrives.
    pub(crate) fn tick(&self, now: Duration, outbox: &mut Outbox) {
        let state = &mut *self.0.lock();
        state.drain_batches(now, None);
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
        self.prepare_job(now, &mut job);
        self.started_count += 1;
        (job.id, job.since) = (self.started_count, now);
        let (link, caller) = (job.request.work.get_link(), job.get_caller().clone());
        self.running.push(RunningJob { id: job.id, link, caller, started_at: now, batch: None });
        Some(job)
    }

    /// Records the wait of `job`, which leaves the queue.
    fn prepare_job(&mut self, now: Duration, job: &mut Job) {
        let backlog_count = self.waiting.count_item_backlog(job);
        if let QueryWork::Call(address) = &mut job.request.work {
            address.record_wait(now.saturating_sub(job.since), &job.request.share, backlog_count);
        }
        self.waits.query_count += 1;
        self.waits.total_wait += now.saturating_sub(job.since);
        job.blamed_work.clone_from(&self.blamed_work);
    }

    /// Moves the jobs that follow the one that has just started to `batch`. While no job has waited long, it takes only
    /// that job's link's, and leaves the others to the threads that have read them.
    fn fill_batch(&mut self, now: Duration, batch: &JobBatch) {
        let running = self.running.last().expect("a job has just started");
        let (id, link, is_fair) = (running.id, running.link, self.waiting.is_fair());
        let is_eligible = |state: &Self| {
            state.waiting.peek().is_some_and(|job| {
                (is_fair || job.request.work.get_link() == link && now < job.since + FAIRNESS_DELAY)
                    && !state.slow_callers.contains_key(job.get_caller())
            })
        };
        // A job that returns to the queue loses its position in the fair order, so a batch should end in time.
        let max_count = (MAX_ANSWER_DELAY / 2).div_duration_f32(self.mean_run_time) as usize;
        let max_count = if is_fair { max_count.min(MAX_BATCH_JOB_COUNT) } else { MAX_BATCH_JOB_COUNT };
        if self.waiting.get_size().0.min(max_count) < MIN_BATCH_JOB_COUNT || !is_eligible(self) {
            return;
        }
        self.running.last_mut().expect("a job has just started").batch = Some(batch.clone());
        let jobs = std::iter::from_fn(|| {
            let mut job = is_eligible(self).then(|| self.waiting.pop())??;
            self.prepare_job(now, &mut job);
            Some(Job { id, ..job })
        });
        batch.add_jobs(jobs.take(max_count), now + MAX_ANSWER_DELAY);
    }

    /// Takes back the jobs and the answers of every overdue batch, and of that of the job `finished_id`.
    fn drain_batches(&mut self, now: Duration, finished_id: Option<u64>) {
        for index in 0..self.running.len() {
            let RunningJob { id, caller, started_at, batch, .. } = &mut self.running[index];
            let is_due = finished_id == Some(*id) || now >= *started_at + MAX_ANSWER_DELAY;
            let Some(batch) = batch.take_if(|_| is_due) else { continue };
            let (batch_started_at, mut finished_jobs) =
                (*started_at, std::mem::take(&mut self.finished_jobs));
            if let Some(last_start) = batch.drain(|job| self.waiting.push_front(job), &mut finished_jobs) {
                (*caller, *started_at) = last_start;
            }
            finished_jobs.drain(..).for_each(|job| self.finish_job(batch_started_at, job));
            self.finished_jobs = finished_jobs;
        }
    }

    /// Charges `job`, and queues its answer as if it had waited since `started_at`.
    fn finish_job(&mut self, started_at: Duration, job: FinishedJob) {
        self.waiting.charge_flows(job.flow_ids, job.run_time);
        // One long run is more often a preempted thread than a change in the queries.
        let sample = job.run_time.min(MAX_ANSWER_DELAY);
        self.mean_run_time =
            (self.mean_run_time * (RUN_TIME_WEIGHT_DIVISOR - 1) + sample) / RUN_TIME_WEIGHT_DIVISOR;
        self.answered_at =
            if self.answers.is_empty() { started_at } else { self.answered_at.min(started_at) };
        self.answers.extend(job.answer.map(|answer| (job.link, answer)));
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
