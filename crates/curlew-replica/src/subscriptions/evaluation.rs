//! One function that watches share: its identity, its last result, and the rounds in which that is valid.

use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::watch_link::{EvaluationId, MAX_WATCH_LAG_MS, ResultChange, Watch};
use curlew_state::{ReadInputs, ReadSet};
use curlew_types::{Auth, CallResult, Cursor, Payload};

use super::queue::{Job, choose_lane};
use super::rounds::{RoundStart, choose_level};

const MAX_LAG: Duration = Duration::from_millis(MAX_WATCH_LAG_MS);

/// Each scope of a handler serves fewer watches than the one before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Scope {
    /// A handler that has read neither its caller nor a random number.
    Shared,
    /// A handler, for one identity.
    Private,
    /// A handler that has read a random number, for one watch. Visitors without a token share an identity.
    Unique,
    /// An access function, for one identity.
    Access,
}

impl Scope {
    /// Returns the widest scope of a handler whose run has made `reads`.
    pub fn from_reads(reads: &ReadSet) -> Self {
        match reads.get_inputs() {
            ReadInputs { has_read_random: true, .. } => Self::Unique,
            ReadInputs { is_private: true, .. } => Self::Private,
            _ => Self::Shared,
        }
    }
}

/// Equal for the watches that one evaluation can serve.
#[derive(Clone)]
pub(super) struct EvaluationKey {
    pub scope: Scope,
    /// Any one of those watches.
    pub request: Arc<Watch>,
}

impl EvaluationKey {
    fn get_identity(&self) -> Option<&Auth> {
        (self.scope != Scope::Shared).then_some(&self.request.auth)
    }

    /// Identifies the watch of a [`Scope::Unique`]. A watch's id is unique only within its link.
    fn get_watch_address(&self) -> Option<*const Watch> {
        (self.scope == Scope::Unique).then_some(Arc::as_ptr(&self.request))
    }
}

impl PartialEq for EvaluationKey {
    fn eq(&self, other: &Self) -> bool {
        let [left, right] = [self, other]
            .map(|key| (key.scope, &key.request.name, &key.request.arguments, key.get_identity()));
        left == right && self.get_watch_address() == other.get_watch_address()
    }
}

impl Eq for EvaluationKey {}

impl Hash for EvaluationKey {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let identity = self.get_identity().map(|auth| (auth.get_caller(), &auth.claims));
        (self.scope, &self.request.name, &self.request.arguments.payload, identity).hash(hasher);
        self.get_watch_address().hash(hasher);
    }
}

/// An interval of cursors, as a link hears of it.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Validity {
    pub from: Cursor,
    pub through: Option<Cursor>,
    pub is_lagging: bool,
}

struct StoredResult {
    result: CallResult,
    /// Builds `result` from that of the previous revision.
    patch: Option<Payload>,
    /// Counts the evaluation's distinct results, from 1.
    revision: u64,
    valid_from: Cursor,
}

/// The end of a result's validity.
struct Invalidation {
    last_valid_round: RoundStart,
    lags_at: Duration,
    is_lagging: bool,
}

/// An evaluation without a valid result is always scheduled exactly once: for a round, a job, a timer or a barrier.
#[derive(Default)]
pub(super) struct Evaluation {
    stored: Option<StoredResult>,
    invalidation: Option<Invalidation>,
    /// The job that waits or runs, and when it was queued.
    job: Option<(Arc<Job>, Duration)>,
    run_time: Duration,
    /// How long the last job took with its wait, and when it ended.
    latency: Duration,
    finished_at: Duration,
    level: usize,
    /// The time of a refusal for which a read barrier was requested.
    refusal_time_ms: Option<u64>,
    /// When it runs again although nothing is written.
    rerun_at: Option<Duration>,
}

pub(super) fn measure_result(result: &CallResult) -> usize {
    result.as_ref().map_or_else(|error| error.size_bytes(), |value| value.0.len())
}

impl Evaluation {
    pub fn has_result(&self) -> bool {
        self.stored.is_some()
    }

    pub fn is_valid(&self) -> bool {
        self.has_result() && self.invalidation.is_none()
    }

    pub fn is_lagging(&self) -> bool {
        self.invalidation.as_ref().is_some_and(|invalidation| invalidation.is_lagging)
    }

    pub fn get_level(&self) -> usize {
        self.level
    }

    /// Returns the size of the result and its patch.
    pub fn get_size_bytes(&self) -> usize {
        let measure = |stored: &StoredResult| {
            measure_result(&stored.result) + stored.patch.as_ref().map_or(0, |patch| patch.0.len())
        };
        self.stored.as_ref().map_or(0, measure)
    }

    /// Returns the result's revision and its validity in the round `round_number`.
    pub fn get_revision(&self, round_number: u64) -> Option<(u64, Validity)> {
        let stored = self.stored.as_ref()?;
        let ended = self.invalidation.as_ref().filter(|ended| ended.last_valid_round.number < round_number);
        let through = ended.map(|ended| ended.last_valid_round.cursor);
        Some((stored.revision, Validity { from: stored.valid_from, through, is_lagging: self.is_lagging() }))
    }

    /// Returns the result for a link that has `known_revision`, which is 0 if it has none.
    pub fn create_change(&self, known_revision: u64) -> ResultChange {
        match self.stored.as_ref().filter(|stored| stored.revision != known_revision) {
            None => ResultChange::Unchanged,
            Some(StoredResult { patch: Some(patch), revision, .. }) if *revision == known_revision + 1 => {
                ResultChange::Patch(patch.clone())
            }
            Some(stored) => ResultChange::Whole(stored.result.clone()),
        }
    }

    /// Returns the next job and its lane. `open_round` waits for it if it is fast.
    pub fn start_job(
        &mut self,
        now: Duration,
        id: EvaluationId,
        key: EvaluationKey,
        open_round: Option<u64>,
    ) -> (Arc<Job>, usize) {
        let job = Arc::new(Job {
            id,
            key,
            level: self.level,
            previous_result: self.stored.as_ref().map(|stored| stored.result.clone()),
            confirmed_time_ms: self.refusal_time_ms.take(),
            awaiting_round: open_round.filter(|_| self.level == 0),
        });
        self.job = Some((Arc::clone(&job), now));
        (job, choose_lane(self.run_time))
    }

    pub fn finish_job(&mut self, now: Duration, run_time: Duration) {
        let (_, queued_at) = self.job.take().expect("a finished run has a job");
        (self.run_time, self.latency, self.finished_at) = (run_time, now.saturating_sub(queued_at), now);
    }

    /// Takes the new result of a run in `round`.
    pub fn replace_result(&mut self, round: RoundStart, result: CallResult, patch: Option<Payload>) {
        let revision = self.stored.as_ref().map_or(1, |stored| stored.revision + 1);
        (self.stored, self.invalidation) =
            (Some(StoredResult { result, patch, revision, valid_from: round.cursor }), None);
    }

    /// Notes that a run in `round` has repeated the result. Its interval continues unless it has missed a round.
    pub fn confirm_result(&mut self, round: RoundStart) {
        if let (Some(stored), Some(invalidation)) = (&mut self.stored, self.invalidation.take())
            && invalidation.last_valid_round.number + 1 < round.number
        {
            stored.valid_from = round.cursor;
        }
    }

    /// Ends the validity of the result after `last_valid_round`, at the time `since`. Returns when it will lag.
    pub fn invalidate(&mut self, now: Duration, last_valid_round: RoundStart, since: Duration) -> Duration {
        // Waiting for a worker counts only while the evaluation is invalidated about as fast as it runs.
        let is_busy = now <= self.finished_at + self.latency;
        self.level = choose_level(if is_busy { self.latency } else { self.run_time });
        self.invalidation =
            Some(Invalidation { last_valid_round, lags_at: since + MAX_LAG, is_lagging: false });
        self.rerun_at = None;
        since + MAX_LAG
    }

    /// Returns whether the evaluation has begun to lag by `now`.
    pub fn update_lag(&mut self, now: Duration) -> bool {
        let is_due =
            |invalidation: &&mut Invalidation| !invalidation.is_lagging && now >= invalidation.lags_at;
        self.invalidation.as_mut().filter(is_due).map(|invalidation| invalidation.is_lagging = true).is_some()
    }

    /// Makes the next job run at `time_ms`, on the newest version.
    pub fn set_refusal_time(&mut self, time_ms: Option<u64>) {
        (self.refusal_time_ms, self.level) = (time_ms, 0);
    }

    pub fn set_rerun_time(&mut self, rerun_at: Duration) {
        self.rerun_at = Some(rerun_at);
    }

    /// Returns whether the time of a rerun has come.
    pub fn take_due_rerun(&mut self, now: Duration) -> bool {
        self.rerun_at.take_if(|rerun_at| now >= *rerun_at).is_some()
    }
}
