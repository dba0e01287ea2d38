//! What the state machines tell their host about their work. Nothing that they decide depends on it.

use std::sync::Arc;
use std::time::Duration;

use curlew_btree::MemoryUsage;
use curlew_state::{AppliedTask, Version};
use curlew_types::{CallError, Procedure};

use crate::WatchCounts;

/// Receives the measurements of one machine, on the thread that runs its step.
pub trait Observer: Send {
    /// Returns the number by which [`CallStart`] names `procedure`. Every observer of a node understands it.
    fn identify_procedure(&mut self, procedure: &Procedure) -> u32;

    /// Returns the monotonic time, or zero if the observer has no clock.
    fn read_clock(&self) -> Duration {
        Duration::ZERO
    }

    /// Takes one measurement.
    fn record(&mut self, measurement: Measurement<'_>);
}

/// A step that calls pass through.
#[derive(Clone, Copy, Debug)]
pub enum Stage {
    /// From proposing a round until it commits.
    Replicate,
    /// Appending to the log and syncing it.
    Sync,
    /// Applying entries and publishing their version.
    Apply,
    /// Waiting for a query worker.
    QueryQueue,
}

/// A queue of calls.
#[derive(Clone, Copy, Debug)]
pub enum Queue {
    /// The mutations that this node has executed and not answered.
    Mutations,
    /// The mutations that wait for the executor.
    Executor,
    /// The jobs that wait for a query worker.
    Queries,
}

/// The arrival of a call at the router.
#[derive(Clone, Copy, Debug)]
pub struct CallStart {
    /// From [`Observer::identify_procedure`], or `None` if no deployed procedure has the call's name.
    pub procedure_id: Option<u32>,
    /// The monotonic time.
    pub accepted_at: Duration,
}

/// Something that a machine did, or its current state. Points in time are monotonic.
pub enum Measurement<'a> {
    /// A stage that began at this time ends now.
    StageFinished(Stage, Duration),
    /// The executor has reached a mutation, this long after it arrived there.
    MutationDequeued(Duration),
    /// The executor ran a task or a mutation on its own thread.
    Executed {
        /// The name of the mutation, if it is a deployed one.
        procedure: Option<&'a Arc<str>>,
        /// How long it ran.
        run_time: Duration,
    },
    /// A query worker's job that began at this time ends now. Only a query has a [`CallStart`].
    QueryFinished(Option<CallStart>, Duration),
    /// A watch worker ran the handler or the access function of this query, for this long.
    WatchEvaluated(&'a str, Duration),
    /// The size of the live queries, several times a second while there are any.
    Watches(WatchCounts),
    /// A call is answered, this long after it arrived.
    CallAnswered(CallStart, Duration, Option<&'a CallError>),
    /// An attempt at a task has committed under this node's leadership.
    TaskCommitted(&'a AppliedTask),
    /// A queue's items and bytes. The router and the executor report theirs several times a second.
    QueueSize(Queue, (usize, usize)),
    /// The router's current version and cluster time, several times a second.
    State(&'a Version, u64),
    /// The milliseconds by which this node's wall clock is ahead of cluster time.
    ClockOffset(i64),
    /// The memory of the applier's trees.
    Memory(MemoryUsage),
    /// This node has learned of a new leader.
    LeaderElected,
    /// A checkpoint's write ended after this time, with its size in bytes unless it failed.
    CheckpointWritten(Duration, Option<u64>),
    /// The node has begun to install a peer's checkpoint.
    CheckpointReceived,
    /// The log could not be written, because the disk is full.
    DiskFull,
}
