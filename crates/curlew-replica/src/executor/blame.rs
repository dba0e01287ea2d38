//! Identifies the request or task that a thread is running, and remembers those during which a node crashed.

use std::cell::Cell;
use std::collections::VecDeque;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;

use curlew_state::TaskPosition;
use curlew_types::{CallError, SystemCode};
use serde::{Deserialize, Serialize};

use crate::{Mutation, Outbox, ReceivedMutation};

/// How long after a crash its request or task fails instead of running. An idempotency key is kept as long.
pub const BLAME_RETENTION: Duration = Duration::from_secs(600);
const MAX_BLAMED_COUNT: usize = 64;

thread_local! {
    /// It has no destructor, so a signal handler can read it.
    static RUNNING_WORK: Cell<Option<WorkId>> = const { Cell::new(None) };
}

/// A hash that identifies a request, or one attempt of a task, on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkId(pub u64);

impl WorkId {
    /// Returns the id of the search for this call's stored outcome. Unlike a blamed call, one whose search is blamed
    /// cannot even get the record of a failure.
    pub(crate) fn to_search_id(self) -> Self {
        Self(!self.0)
    }

    /// Returns the request or task that this thread is running. A signal handler may call it.
    pub fn get_running() -> Option<Self> {
        RUNNING_WORK.get()
    }

    /// Sets what [`Self::get_running`] returns on this thread, and returns the previous value.
    pub fn replace_running(id: Option<Self>) -> Option<Self> {
        RUNNING_WORK.replace(id)
    }

    pub(crate) fn from_call(call: &Mutation) -> Self {
        Self::from_hash((&call.auth.subject, &call.call_id))
    }

    /// The position holds the attempt's time, so an attempt that an operator starts later has another id.
    pub(super) fn from_task(position: &TaskPosition) -> Self {
        Self::from_hash(position)
    }

    /// A read has no id of its own, so `value` holds what a retry of it repeats.
    pub(crate) fn from_hash(value: impl Hash) -> Self {
        Self(BuildHasherDefault::<DefaultHasher>::default().hash_one(value))
    }

    /// Runs `run`, during which [`Self::get_running`] returns this id.
    pub(crate) fn run_work<T>(self, run: impl FnOnce() -> T) -> T {
        let previous_id = Self::replace_running(Some(self));
        let result = run();
        Self::replace_running(previous_id);
        result
    }
}

/// The work that must fail instead of running, each with the time when that ends. An entry outlives its failure's
/// record, which may be lost before it commits.
#[derive(Clone, Default)]
pub struct BlamedWork(VecDeque<(WorkId, Duration)>);

impl BlamedWork {
    /// Blames `id` from `now` on.
    pub fn insert(&mut self, now: Duration, id: WorkId) {
        if self.0.len() == MAX_BLAMED_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((id, now + BLAME_RETENTION));
    }

    /// Returns whether no work is blamed.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Forgets the blames that have ended by `now`.
    pub fn remove_expired(&mut self, now: Duration) {
        self.0.retain(|(_, expires_at)| now < *expires_at);
    }

    /// Calls `get_id` only if any work is blamed.
    pub fn contains(&self, get_id: impl FnOnce() -> WorkId) -> bool {
        let id = (!self.0.is_empty()).then(get_id);
        self.0.iter().any(|(blamed, _)| Some(*blamed) == id)
    }

    /// Removes each of `calls` whose search is blamed. Its outcome stays unknown, and its caller may send it again.
    pub(crate) fn refuse_blamed_searches(&self, calls: &mut Vec<ReceivedMutation>, outbox: &mut Outbox) {
        for call in calls.extract_if(.., |call| self.contains(|| call.summary.work_id.to_search_id())) {
            let message =
                "a node crashed in the search for this call's outcome, so the nodes refuse it for a time";
            outbox.refuse(call.address, CallError::system(SystemCode::Overloaded, message).into_unknown());
        }
    }

    /// Runs `run` as the work `id`, or fails without running it if that work is blamed.
    pub fn run_unless_blamed<T>(
        &self,
        id: WorkId,
        run: impl FnOnce() -> Result<T, CallError>,
    ) -> Result<T, CallError> {
        if self.contains(|| id) { Err(CallError::from_node_crash()) } else { id.run_work(run) }
    }
}
