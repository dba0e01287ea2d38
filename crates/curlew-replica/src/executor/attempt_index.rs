//! Counts the attempts of each call in the executor's queue, so that a refusal can look for another one.
//!
//! Only refusals need the counts. The first one builds them, and they are dropped once maintaining them has cost
//! about as much as building them again. Without refusals, a queue pays nothing.

use std::collections::HashMap;

use curlew_queue::FairQueue;

use super::blame::WorkId;
use crate::{Mutation, ReceivedMutation};

#[derive(Default)]
pub(super) struct AttemptIndex {
    /// Never iterated, so its order cannot affect behaviour. No count is 0.
    counts: Option<HashMap<WorkId, usize>>,
    /// The attempts that have left the queue since the last lookup.
    removed_count: usize,
}

impl AttemptIndex {
    /// Notes that `mutation` has entered the queue.
    pub fn insert_attempt(&mut self, mutation: &Mutation) {
        if let Some(counts) = &mut self.counts {
            *counts.entry(WorkId::from_call(mutation)).or_default() += 1;
        }
    }

    /// Notes that `mutation` has left the queue.
    pub fn remove_attempt(&mut self, mutation: &Mutation) {
        let Some(counts) = &mut self.counts else { return };
        let id = WorkId::from_call(mutation);
        let count = counts.remove(&id).expect("each queued attempt is counted");
        counts.extend((count > 1).then_some((id, count - 1)));
        self.removed_count += 1;
        if self.removed_count > counts.len() {
            self.counts = None;
        }
    }

    /// Returns whether `queue`, whose changes this index is told of, holds an attempt of `mutation`.
    pub fn has_attempt(&mut self, queue: &FairQueue<ReceivedMutation>, mutation: &Mutation) -> bool {
        self.removed_count = 0;
        if self.counts.is_none() {
            self.counts = Some(HashMap::new());
            queue.visit_items(|queued| self.insert_attempt(&queued.mutation));
        }
        self.counts.as_ref().is_some_and(|counts| counts.contains_key(&WorkId::from_call(mutation)))
    }
}
