//! The kinds of broken promise, and their counts in one history.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// One fault can break thousands of later answers, so only this many of each kind are described.
const MAX_EXAMPLES_PER_KIND: u64 = 5;

/// A way to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ViolationKind {
    /// P1: an acknowledged write, or the cause of a delivered event, is not in the final state.
    LostWrite,
    /// P1: the final state holds a change that no committed call explains.
    UnexplainedState,
    /// P1: a call that was rejected or not executed had effects.
    RefusedCallHasEffects,
    /// P1: a call had effects twice.
    DuplicateEffect,
    /// P2: one sequence number names two records.
    ConflictingSeq,
    /// P2: a write is ordered before one that was answered before it was sent, or before its caller's
    /// earlier one.
    WriteOrder,
    /// P2: a write's or read's result differs from the state at its sequence number.
    WrongResult,
    /// P2: a read misses its caller's earlier write, or is older than its earlier read.
    StaleRead,
    /// P2: the committed state does not justify a rejection.
    UnjustifiedRejection,
    /// P2: the nodes' state hashes differ, or one is missing.
    StateHashMismatch,
    /// P3: an event was delivered that no committed change emitted to the listener's rooms after its join.
    PhantomEvent,
    /// P3: a listener got an event twice.
    DuplicateEvent,
    /// P3: a listener got events out of commit order.
    ReorderedEvent,
    /// P3: a listener missed an event without an earlier gap notice.
    MissingEvent,
    /// P4: a timeout committed twice, or after it was replaced or cancelled.
    StaleTimeout,
    /// P4: a timeout committed before it was due.
    EarlyTimeout,
    /// P4: a due timeout did not run.
    MissedTimeout,
    /// P5: a node acknowledged a write or emitted a new event while it was cut off from the majority.
    ServedWhileIsolated,
    /// Two drivers got one job.
    TwoDrivers,
    /// A frame was malformed, or carried an error that the workload cannot cause.
    UnexpectedFrame,
}

/// The violations in one history.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Violations {
    /// The number of violations of each kind.
    pub counts: BTreeMap<ViolationKind, u64>,
    /// Descriptions of the first few of each kind.
    pub examples: Vec<(ViolationKind, String)>,
}

impl Violations {
    /// Returns the number of violations.
    pub fn count_all(&self) -> u64 {
        self.counts.values().sum()
    }

    /// Adds the violations of `other`.
    pub fn merge(&mut self, other: Self) {
        for (kind, description) in other.examples {
            let example_count = self.examples.iter().filter(|example| example.0 == kind).count() as u64;
            self.examples.extend((example_count < MAX_EXAMPLES_PER_KIND).then_some((kind, description)));
        }
        other.counts.into_iter().for_each(|(kind, count)| *self.counts.entry(kind).or_default() += count);
    }

    /// Counts a violation, and keeps its `description` if it is among the first of its `kind`.
    pub fn add(&mut self, kind: ViolationKind, description: fmt::Arguments<'_>) {
        let count = self.counts.entry(kind).or_default();
        *count += 1;
        if *count <= MAX_EXAMPLES_PER_KIND {
            self.examples.push((kind, description.to_string()));
        }
    }
}

impl fmt::Display for Violations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.examples.iter().try_for_each(|(kind, description)| {
            writeln!(formatter, "{kind:?} (one of {}): {description}", self.counts[kind])
        })
    }
}
