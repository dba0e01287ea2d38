//! The evaluations that wait for a watch worker, and the versions that they run on.
//!
//! A job is in one of four *lanes*, by its last run time. A lane has a time limit, past which its job moves to the
//! next lane, and it leaves a quarter of the workers to each faster lane. Within a lane, time is shared by query and then
//! by caller. So a slow query delays none of a faster lane.

use std::sync::{Arc, Weak};
use std::time::Duration;

use curlew_protocol::watch_link::EvaluationId;
use curlew_queue::{Caller, FairQueue, QueueItem, Share};
use curlew_state::{ReadSet, Version};
use curlew_types::CallResult;
use parking_lot::Mutex;

use super::evaluation::{EvaluationKey, Scope};
use super::rounds::{LEVEL_COUNT, RoundStart};
use crate::{Outbox, Output};

/// The last lane has the limit of every call.
const LANE_TIME_LIMITS: [Duration; 4] =
    [Duration::from_millis(10), Duration::from_millis(100), Duration::from_millis(400), Duration::MAX];
const LANE_COUNT: usize = LANE_TIME_LIMITS.len();
/// Each lane needs a worker that no slower lane may use.
pub const MIN_WATCH_WORKER_COUNT: usize = LANE_COUNT;
/// The waiting jobs of the first lane for each of its running ones, past which waking another worker pays.
const JOBS_PER_WORKER: usize = 16;
/// No job starts while this many runs wait for the subscription machine. A backlog so stays in the fair queues, and not
/// in that machine's mailbox, where every other result would wait behind it.
const MAX_UNHANDLED_RUNS: usize = 128;
/// About what a run costs the subscription machine. That can exceed the run time, so it counts against the query's share.
const RUN_OVERHEAD: Duration = Duration::from_micros(25);

/// Returns the lane whose limit is at least twice `run_time`.
pub(super) fn choose_lane(run_time: Duration) -> usize {
    LANE_TIME_LIMITS.iter().take_while(|&&limit| 2 * run_time > limit).count()
}

/// What a worker needs for one run. Dropping it cancels the run.
pub(super) struct Job {
    pub id: EvaluationId,
    pub key: EvaluationKey,
    pub level: usize,
    pub previous_result: Option<CallResult>,
    /// The time to run at instead of the present, if a read barrier has passed since that time.
    pub confirmed_time_ms: Option<u64>,
    /// The round that waits for this run.
    pub awaiting_round: Option<u64>,
}

impl Job {
    /// Returns whether a run with `reads` shows that the evaluation serves too many watches.
    pub fn must_split(&self, reads: &ReadSet) -> bool {
        let inputs = reads.get_inputs();
        (self.key.scope == Scope::Shared && inputs.is_private)
            || (self.key.scope < Scope::Unique && inputs.has_read_random)
    }
}

struct QueuedJob {
    job: Weak<Job>,
    share: Share,
    caller: Caller,
}

impl QueueItem for QueuedJob {
    fn get_share(&self) -> &Share {
        &self.share
    }

    fn get_caller(&self) -> &Caller {
        &self.caller
    }

    fn size_bytes(&self) -> usize {
        0
    }
}

/// A job that a worker has taken.
pub(super) struct Assignment {
    pub job: Arc<Job>,
    pub round: RoundStart,
    pub version: Version,
    lane: usize,
    queued: QueuedJob,
}

impl Assignment {
    /// Returns the time after which the run moves to the next lane, unless it is in the last.
    pub fn get_time_limit(&self) -> Option<Duration> {
        (self.lane + 1 < LANE_COUNT).then_some(LANE_TIME_LIMITS[self.lane])
    }
}

/// The queue of one node's [`WatchWorker`](super::WatchWorker)s. A clone shares it.
#[derive(Clone)]
pub struct WatchQueue(Arc<Mutex<QueueState>>);

#[derive(Default)]
struct QueueState {
    worker_count: usize,
    lanes: [FairQueue<QueuedJob>; LANE_COUNT],
    running_counts: [usize; LANE_COUNT],
    unhandled_run_count: usize,
    /// The last round of each level, while it is recent. Level 0 always has one while any job waits.
    rounds: [Option<(RoundStart, Version)>; LEVEL_COUNT],
}

impl WatchQueue {
    /// Creates the queue of `worker_count` workers, which are at least [`MIN_WATCH_WORKER_COUNT`].
    pub fn new(worker_count: usize) -> Self {
        assert!(
            worker_count >= MIN_WATCH_WORKER_COUNT,
            "{worker_count} watch workers cannot serve every lane"
        );
        Self(Arc::new(Mutex::new(QueueState { worker_count, ..QueueState::default() })))
    }

    /// Makes the jobs through `level` run on `version` from now on, also those that already wait.
    pub(super) fn set_round(&self, round: RoundStart, level: usize, version: &Version) {
        let rounds = &mut self.0.lock().rounds;
        rounds[..=level].fill(Some((round, version.clone())));
        for (level, other) in rounds.iter_mut().enumerate() {
            other.take_if(|(other, _)| !other.is_recent(round.started_at, level));
        }
    }

    /// Drops every job and version.
    pub(super) fn clear(&self) {
        let state = &mut *self.0.lock();
        (state.lanes, state.rounds) = Default::default();
    }

    /// Queues each job in its lane. The machine has handled `handled_run_count` runs since the last call.
    pub(super) fn submit(&self, jobs: Vec<(Arc<Job>, usize)>, handled_run_count: usize, outbox: &mut Outbox) {
        let state = &mut *self.0.lock();
        let needs_worker = !jobs.is_empty() || state.unhandled_run_count >= MAX_UNHANDLED_RUNS;
        state.unhandled_run_count -= handled_run_count;
        for (job, lane) in jobs {
            let request = &job.key.request;
            // First runs have one share together, so the watches of a failed node do not delay the reruns here.
            let share = if job.previous_result.is_some() {
                Share::Calls(Arc::clone(&request.name))
            } else {
                Share::Joins
            };
            let caller = request.auth.get_caller().clone();
            state.lanes[lane].push_back(QueuedJob { job: Arc::downgrade(&job), share, caller });
        }
        if needs_worker && state.find_open_lane().is_some() {
            outbox.push(Output::WatchWorker);
        }
    }

    /// Returns the next job, and wakes another worker if the others should not wait for this one.
    pub(super) fn start_job(&self, outbox: &mut Outbox) -> Option<Assignment> {
        let state = &mut *self.0.lock();
        let (lane, queued, job) = loop {
            let lane = state.find_open_lane()?;
            state.lanes[lane].enable_fairness();
            let queued = state.lanes[lane].pop().expect("an open lane has a job");
            if let Some(job) = queued.job.upgrade() {
                break (lane, queued, job);
            }
        };
        let (round, version) = state.rounds[..=job.level].iter().flatten().next_back()?.clone();
        state.running_counts[lane] += 1;
        let has_backlog = state.lanes[0].get_size().0 > JOBS_PER_WORKER * state.running_counts[0];
        if state.find_open_lane().is_some_and(|lane| lane > 0 || has_backlog) {
            outbox.push(Output::WatchWorker);
        }
        Some(Assignment { job, round, version, lane, queued })
    }

    /// Charges `run_time` for `assignment`, and queues it in the next lane if it `is_overdue`.
    pub(super) fn finish_job(&self, assignment: Assignment, run_time: Duration, is_overdue: bool) {
        let Assignment { lane, queued, .. } = assignment;
        let state = &mut *self.0.lock();
        state.running_counts[lane] -= 1;
        state.lanes[lane].charge(&queued, run_time + RUN_OVERHEAD);
        if is_overdue {
            state.lanes[lane + 1].push_back(queued);
        } else {
            state.unhandled_run_count += 1;
        }
    }
}

impl QueueState {
    /// Returns the slowest lane that has a job and may start it.
    fn find_open_lane(&self) -> Option<usize> {
        if self.unhandled_run_count >= MAX_UNHANDLED_RUNS {
            return None;
        }
        let has_free_worker = |&lane: &usize| {
            self.running_counts[lane..].iter().sum::<usize>()
                < self.worker_count * (LANE_COUNT - lane) / LANE_COUNT
        };
        (0..LANE_COUNT).take_while(has_free_worker).filter(|&lane| !self.lanes[lane].is_empty()).last()
    }
}
