//! The life of a live query: it is admitted, runs, is invalidated by a write, and runs again in a round.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::watch_link::{EvaluationId, Watch, WatchId};
use curlew_state::{RecentWrites, TreeSet, Version};
use curlew_types::limits::ACCESS_TIME_VALIDITY_MS;
use curlew_types::{CallError, SystemCode};

use super::RecordWrites;
use super::evaluation::Scope;
use super::queue::WatchQueue;
use super::rounds::{ROUND_INTERVAL, RoundStart, Rounds};
use super::watch_table::{WatchCounts, WatchKey, WatchTable};
use super::worker::{Outcome, Run};
use crate::{LinkId, Outbox, Output, RouterInput};

/// How often an evaluation runs if it has read the time, or had no result.
const RERUN_INTERVAL: Duration = Duration::from_millis(ACCESS_TIME_VALIDITY_MS);
/// The least time between two messages with the results that missed their round.
const SEND_INTERVAL: Duration = Duration::from_millis(2);
/// The watches that one step starts or removes, and the jobs that it queues. Event streams may wait behind a step.
const MAX_ITEMS_PER_STEP: usize = 512;

/// A round whose links are told nothing until its fast jobs have finished, or the next round is due.
struct OpenRound {
    start: RoundStart,
    job_count: usize,
}

pub(super) struct LiveQueries {
    table: WatchTable,
    rounds: Rounds,
    queue: WatchQueue,
    /// The version of the current round, while any watch exists.
    round_version: Option<Version>,
    open_round: Option<OpenRound>,
    /// The records and the jobs of the current round.
    round_item_count: u64,
    /// The runs that have arrived since the last step.
    handled_run_count: usize,
    /// Whether a deploy has followed the current round.
    has_deployed: bool,
    /// The evaluations that are valid in the current round, and not in the next.
    invalidated: Vec<EvaluationId>,
    /// Each watch that may start, and the number of the first round in which it may.
    admitted: VecDeque<(WatchKey, u64)>,
    /// The watches of closed links.
    abandoned: Vec<WatchKey>,
    /// When an evaluation may begin to lag, or be due for a rerun.
    timers: BinaryHeap<Reverse<(Duration, EvaluationId)>>,
    /// Whether a link may lack something of the current round.
    has_unsent_changes: bool,
    next_send_at: Duration,
}

impl LiveQueries {
    pub fn new(max_bytes: usize, queue: WatchQueue) -> Self {
        Self {
            table: WatchTable::new(max_bytes),
            rounds: Rounds::default(),
            queue,
            round_version: None,
            open_round: None,
            round_item_count: 0,
            handled_run_count: 0,
            has_deployed: false,
            invalidated: Vec::new(),
            admitted: VecDeque::new(),
            abandoned: Vec::new(),
            timers: BinaryHeap::new(),
            has_unsent_changes: false,
            next_send_at: Duration::ZERO,
        }
    }

    pub fn get_counts(&self) -> WatchCounts {
        self.table.get_counts()
    }

    pub fn get_trees(&self) -> TreeSet {
        self.table.get_trees()
    }

    pub fn reserve_watch(&mut self, link: LinkId, watch: Arc<Watch>) {
        self.table.reserve_watch(link, watch);
    }

    /// Starts the watch in the next round, whose version includes all that the router had applied.
    pub fn admit_watch(&mut self, key: WatchKey, result: Result<(), CallError>) {
        match result {
            Ok(()) => self.admitted.push_back((key, self.rounds.get_next_number())),
            Err(error) => self.table.end_watch(key, &error),
        }
    }

    pub fn stop_watches(&mut self, link: LinkId, ids: Vec<WatchId>) {
        ids.into_iter().for_each(|id| self.has_unsent_changes |= self.table.remove_watch((link, id)));
    }

    pub fn close_link(&mut self, link: LinkId) {
        self.abandoned.extend(self.table.close_link(link));
    }

    pub fn acknowledge(&mut self, link: LinkId, window_bytes: u64) {
        self.has_unsent_changes |= self.table.acknowledge(link, window_bytes);
    }

    pub fn end_all_watches(&mut self) {
        let error =
            CallError::system(SystemCode::Unavailable, "the node has replaced its state or started an epoch");
        self.table.list_watches().into_iter().for_each(|key| self.table.end_watch(key, &error));
        self.release_versions();
    }

    fn release_versions(&mut self) {
        (self.admitted, self.timers) = Default::default();
        if self.round_version.take().is_some() {
            self.queue.clear();
        }
    }

    pub fn handle_writes(&mut self, now: Duration, writes: &RecordWrites) {
        let Some(round) = self.rounds.get_current() else { return };
        self.has_deployed |= writes.deploy_seq.is_some();
        let ids = match writes.deploy_seq {
            Some(_) => self.table.list_evaluations(),
            None => writes
                .records
                .iter()
                .flat_map(|(_, written_keys)| self.table.take_readers(written_keys))
                .collect(),
        };
        ids.into_iter().for_each(|id| self.invalidate(now, id, round, now));
    }

    /// Ends a valid result after `last_valid_round`, at the time `since`, and schedules its rerun.
    fn invalidate(&mut self, now: Duration, id: EvaluationId, last_valid_round: RoundStart, since: Duration) {
        let Some((_, evaluation)) = self.table.get_evaluation(id).filter(|(_, found)| found.is_valid())
        else {
            return;
        };
        self.timers.push(Reverse((evaluation.invalidate(now, last_valid_round, since), id)));
        self.rounds.schedule_run(now, id, evaluation.get_level(), last_valid_round.number);
        self.invalidated.push(id);
    }

    /// Schedules an evaluation that has no valid result for a round that has yet to start.
    fn retry_in_next_round(&mut self, now: Duration, id: EvaluationId) {
        if let Some((_, evaluation)) = self.table.get_evaluation(id) {
            self.rounds.schedule_run(now, id, evaluation.get_level(), u64::MAX);
        }
    }

    fn schedule_rerun(&mut self, rerun_at: Duration, id: EvaluationId) {
        if let Some((_, evaluation)) = self.table.get_evaluation(id) {
            evaluation.set_rerun_time(rerun_at);
            self.timers.push(Reverse((rerun_at, id)));
        }
    }

    pub fn handle_barrier(&mut self, now: Duration, id: EvaluationId, has_passed: bool) {
        if has_passed {
            self.retry_in_next_round(now, id);
        } else if let Some((_, evaluation)) = self.table.get_evaluation(id) {
            evaluation.set_refusal_time(None);
            self.schedule_rerun(now + RERUN_INTERVAL, id);
        }
    }

    pub fn handle_run(&mut self, now: Duration, run: Run, recent_writes: &RecentWrites, outbox: &mut Outbox) {
        let Run { job, round, time_ms, run_time, reads, outcome, is_volatile } = run;
        self.handled_run_count += 1;
        if let Some(open) =
            self.open_round.as_mut().filter(|open| Some(open.start.number) == job.awaiting_round)
        {
            open.job_count -= 1;
        }
        let id = job.id;
        let Some((_, evaluation)) = self.table.get_evaluation(id) else { return };
        evaluation.finish_job(now, run_time);
        self.has_unsent_changes = true;
        if job.must_split(&reads)
            && !self.table.split_evaluation(id, Scope::from_reads(&reads), &mut self.rounds)
        {
            return;
        }
        let (_, evaluation) = self.table.get_evaluation(id).expect("the evaluation was kept");
        match outcome {
            Outcome::Unchanged => evaluation.confirm_result(round),
            Outcome::Changed(result, patch) => evaluation.replace_result(round, result, patch),
            Outcome::Refused(error) => {
                self.table.refuse_watches(id, round, &error);
                return self.retry_in_next_round(now, id);
            }
            Outcome::UnconfirmedRefusal => {
                evaluation.set_refusal_time(Some(time_ms));
                return outbox.push(Output::Router(RouterInput::ConfirmRefusal(
                    id,
                    Arc::clone(&job.key.request.auth),
                )));
            }
            Outcome::PrivateAndOverdue => return self.retry_in_next_round(now, id),
            Outcome::Inconclusive => return self.schedule_rerun(now + RERUN_INTERVAL, id),
        }
        // Records commit while a query runs, and are matched only against the read sets that are registered.
        if !recent_writes.is_unchanged_since(round.cursor.position.seq, &reads) {
            self.invalidate(now, id, round, round.started_at);
        } else if is_volatile {
            self.schedule_rerun(now + RERUN_INTERVAL, id);
        }
        self.table.register_result(id, reads);
        self.table.mark_changed(id);
        if job.key.scope == Scope::Access && job.previous_result.is_none() {
            self.table.bind_allowed_watches(id, &mut self.rounds);
        }
    }

    fn fire_timers(&mut self, now: Duration) {
        for _ in 0..MAX_ITEMS_PER_STEP {
            let Some(&Reverse((_, id))) = self.timers.peek().filter(|Reverse((due_at, _))| *due_at <= now)
            else {
                return;
            };
            self.timers.pop();
            let (Some((_, evaluation)), Some(round)) =
                (self.table.get_evaluation(id), self.rounds.get_current())
            else {
                continue;
            };
            let (is_lagging, is_valid) = (evaluation.update_lag(now), evaluation.is_valid());
            match evaluation.take_due_rerun(now) {
                true if is_valid => self.invalidate(now, id, round, now),
                true => self.retry_in_next_round(now, id),
                false => {}
            }
            if is_lagging {
                self.table.mark_changed(id);
                self.has_unsent_changes = true;
            }
        }
    }

    fn get_next_round_start(&self, version: &Version) -> Option<Duration> {
        let has_advanced =
            self.round_version.as_ref().is_some_and(|current| current.cursor() != version.cursor());
        let has_new_watch =
            self.admitted.back().is_some_and(|&(_, number)| number == self.rounds.get_next_number());
        self.rounds.get_next_start(has_advanced || has_new_watch)
    }

    fn start_round(&mut self, now: Duration, version: &Version) {
        // A watch ends before its link hears of a cursor at which its caller lacks access.
        if std::mem::take(&mut self.has_deployed) {
            self.table.check_watches(self.table.list_watches(), version);
        }
        self.table.end_expired_watches(version);
        self.round_item_count = 0;
        if let Some(previous) = self.round_version.replace(version.clone()) {
            self.round_item_count = version.seq().0 - previous.seq().0;
            self.table.check_revocations(previous.seq(), version);
        }
        let (start, level) = self.rounds.start_round(now, version.cursor());
        self.queue.set_round(start, level, version);
        std::mem::take(&mut self.invalidated).into_iter().for_each(|id| self.table.mark_changed(id));
        self.open_round = Some(OpenRound { start, job_count: 0 });
    }

    fn has_startable_watch(&self) -> bool {
        self.admitted.front().is_some_and(|&(_, number)| number < self.rounds.get_next_number())
    }

    fn start_watches(&mut self) {
        let Some(version) = &self.round_version else { return };
        let startable_count =
            self.admitted.partition_point(|&(_, number)| number < self.rounds.get_next_number());
        for (key, _) in self.admitted.drain(..startable_count.min(MAX_ITEMS_PER_STEP)) {
            self.table.start_watch(key, version, &mut self.rounds);
        }
    }

    fn queue_jobs(&mut self, now: Duration, outbox: &mut Outbox) {
        // A fast job that no round waited for could keep missing the versions of the other fast jobs.
        if self.open_round.is_none() && self.rounds.find_due_level() == Some(0) {
            let start = self.rounds.get_current().filter(|start| now < start.started_at + ROUND_INTERVAL);
            self.open_round = start.map(|start| OpenRound { start, job_count: 0 });
            self.rounds.set_finished(None);
        }
        let (mut jobs, open_number) = (Vec::new(), self.open_round.as_ref().map(|open| open.start.number));
        for id in std::iter::from_fn(|| self.rounds.pop_due_evaluation()).take(MAX_ITEMS_PER_STEP) {
            let Some((key, evaluation)) = self.table.get_evaluation(id) else { continue };
            jobs.push(evaluation.start_job(now, id, key.clone(), open_number));
        }
        if let Some(open) = &mut self.open_round {
            open.job_count += jobs.iter().filter(|(job, _)| job.awaiting_round.is_some()).count();
        }
        self.round_item_count += jobs.len() as u64;
        if !jobs.is_empty() || self.handled_run_count > 0 {
            self.queue.submit(jobs, std::mem::take(&mut self.handled_run_count), outbox);
        }
    }

    /// Returns when the links are next to be brought up to date.
    fn get_next_send(&self) -> Option<Duration> {
        match &self.open_round {
            Some(OpenRound { job_count: 0, .. }) if self.rounds.find_due_level() != Some(0) => {
                Some(Duration::ZERO)
            }
            Some(open) => Some(open.start.started_at + ROUND_INTERVAL),
            None => self.has_unsent_changes.then_some(self.next_send_at),
        }
    }

    fn send_due_rounds(&mut self, now: Duration, outbox: &mut Outbox) {
        if self.get_next_send().is_some_and(|send_at| send_at <= now) {
            if self.open_round.take().is_some_and(|open| open.job_count == 0) {
                self.rounds
                    .set_finished(Some(self.round_item_count + self.table.count_active_links() as u64));
            }
            self.next_send_at = now + SEND_INTERVAL;
            self.has_unsent_changes =
                self.rounds.get_current().is_some_and(|round| self.table.send_rounds(round, outbox));
        }
    }

    /// Does a bounded amount of work, and returns when more is due. `version` is the newest.
    pub fn run_step(&mut self, now: Duration, version: &Version, outbox: &mut Outbox) -> Option<Duration> {
        for key in self.abandoned.split_off(self.abandoned.len().saturating_sub(MAX_ITEMS_PER_STEP)) {
            self.table.remove_watch(key);
        }
        self.fire_timers(now);
        if self.get_next_round_start(version).is_some_and(|start_at| start_at <= now) {
            self.send_due_rounds(now, outbox);
            self.start_round(now, version);
        }
        self.start_watches();
        self.queue_jobs(now, outbox);
        self.has_unsent_changes |= self.table.send_endings(outbox);
        self.send_due_rounds(now, outbox);
        if self.table.get_counts().watch_count == 0 {
            self.release_versions();
        }
        if self.has_startable_watch() || self.rounds.find_due_level().is_some() || !self.abandoned.is_empty()
        {
            return Some(now);
        }
        let next_timer_at = self.timers.peek().map(|&Reverse((due_at, _))| due_at);
        [self.get_next_round_start(version), self.get_next_send(), next_timer_at].into_iter().flatten().min()
    }
}
