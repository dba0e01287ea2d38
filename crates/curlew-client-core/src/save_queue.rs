//! Tracks which changes of the saved state are durable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::Rng;

use crate::failure::draw_backoff;
use crate::saved_state::{Identity, SavedMutation, SavedOutcome, SavedState, StateChange};
use crate::{CoreConfig, RequestId};

/// How long the deletion of a mutation with an outcome waits, so that it shares the next mutation's write.
const DELETION_DELAY: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Changes {
    identity: Option<Identity>,
    mutations: BTreeMap<RequestId, Option<SavedMutation>>,
    outcomes: BTreeMap<RequestId, Option<SavedOutcome>>,
}

/// One write is in progress at a time, and the changes that arrive meanwhile share the next.
#[derive(Default)]
pub(crate) struct SaveQueue {
    queued: Changes,
    /// When to write `queued`. It is zero if that is due.
    write_at: Option<Duration>,
    writing: Option<Changes>,
    /// The mutations that the store may hold.
    stored_ids: BTreeSet<RequestId>,
    /// The size of each saved outcome that the application has not read, and the sum of those sizes.
    outcome_sizes: BTreeMap<RequestId, usize>,
    outcome_bytes: usize,
    /// The limits on their number and on that sum, if outcomes are saved.
    outcome_limits: Option<(usize, usize)>,
    failure_count: u32,
    retry_at: Option<Duration>,
}

impl SaveQueue {
    pub(crate) fn new(state: &SavedState, config: &CoreConfig) -> Self {
        Self {
            stored_ids: state.mutations.keys().copied().collect(),
            outcome_sizes: state.outcomes.iter().map(|(&id, outcome)| (id, outcome.count_bytes())).collect(),
            outcome_bytes: state.outcomes.values().map(SavedOutcome::count_bytes).sum(),
            outcome_limits: config
                .saves_outcomes
                .then_some((config.max_pending_requests, config.max_pending_bytes)),
            ..Self::default()
        }
    }

    /// Adds the outcome of mutation `id` to the write that deletes that mutation.
    pub(crate) fn save_outcome(&mut self, id: RequestId, create_outcome: impl FnOnce() -> SavedOutcome) {
        let Some((max_count, max_bytes)) = self.outcome_limits.filter(|_| self.may_be_stored(id)) else {
            return;
        };
        let outcome = create_outcome();
        while (self.outcome_sizes.len() >= max_count
            || self.outcome_bytes + outcome.count_bytes() > max_bytes)
            && let Some((&oldest_id, _)) = self.outcome_sizes.first_key_value()
        {
            self.delete_outcome(oldest_id);
        }
        self.outcome_bytes += outcome.count_bytes();
        self.outcome_sizes.insert(id, outcome.count_bytes());
        self.queued.outcomes.insert(id, Some(outcome));
    }

    /// Returns whether `id` had a saved outcome. If so, the caller must request the write.
    pub(crate) fn delete_outcome(&mut self, id: RequestId) -> bool {
        let Some(byte_count) = self.outcome_sizes.remove(&id) else { return false };
        self.outcome_bytes -= byte_count;
        self.queued.outcomes.insert(id, None);
        true
    }

    pub(crate) fn save_identity(&mut self, identity: Identity) {
        self.queued.identity = Some(identity);
        self.request_write();
    }

    pub(crate) fn save_mutation(&mut self, id: RequestId, mutation: SavedMutation) {
        self.queued.mutations.insert(id, Some(mutation));
        self.request_write();
    }

    pub(crate) fn request_write(&mut self) {
        self.write_at = Some(Duration::ZERO);
    }

    pub(crate) fn request_delayed_write(&mut self, now: Duration) {
        self.write_at.get_or_insert(now + DELETION_DELAY);
    }

    /// The caller must request the write.
    pub(crate) fn delete_mutation(&mut self, id: RequestId) {
        if self.may_be_stored(id) {
            self.queued.mutations.insert(id, None);
        } else {
            self.queued.mutations.remove(&id);
        }
    }

    pub(crate) fn may_be_stored(&self, id: RequestId) -> bool {
        self.stored_ids.contains(&id)
    }

    /// Returns the id from which outcomes must be kept, because the next client would ask for them.
    pub(crate) fn get_lowest_stored_id(&self) -> Option<RequestId> {
        self.stored_ids.first().copied()
    }

    pub(crate) fn has_unsaved_change(&self, id: RequestId) -> bool {
        self.writing.iter().chain([&self.queued]).any(|changes| changes.mutations.contains_key(&id))
    }

    fn has_queued_changes(&self) -> bool {
        self.queued.identity.is_some()
            || !self.queued.mutations.is_empty()
            || !self.queued.outcomes.is_empty()
    }

    pub(crate) fn start_write(&mut self) -> Option<Vec<StateChange>> {
        if self.writing.is_some() || self.retry_at.is_some() || !self.has_queued_changes() {
            return None;
        }
        self.write_at.take_if(|write_at| write_at.is_zero())?;
        let Changes { identity, mutations, outcomes } = self.writing.insert(std::mem::take(&mut self.queued));
        self.stored_ids.extend(mutations.keys());
        let mutations = mutations.iter().map(|(&id, mutation)| StateChange::Mutation(id, mutation.clone()));
        let outcomes = outcomes.iter().map(|(&id, outcome)| StateChange::Outcome(id, outcome.clone()));
        Some(
            identity
                .clone()
                .map(StateChange::Identity)
                .into_iter()
                .chain(mutations)
                .chain(outcomes)
                .collect(),
        )
    }

    pub(crate) fn finish_write(&mut self) {
        self.failure_count = 0;
        for (id, mutation) in self.writing.take().unwrap_or_default().mutations {
            if mutation.is_none() {
                self.stored_ids.remove(&id);
            }
        }
    }

    /// Queues the changes of the failed write again, under any later ones.
    pub(crate) fn retry_write(&mut self, now: Duration, rng: &mut impl Rng) {
        let mut later = std::mem::replace(&mut self.queued, self.writing.take().unwrap_or_default());
        self.queued.identity = later.identity.or(self.queued.identity.take());
        self.queued.mutations.append(&mut later.mutations);
        self.queued.outcomes.append(&mut later.outcomes);
        self.request_write();
        self.retry_at = Some(now + draw_backoff(rng, self.failure_count));
        self.failure_count = self.failure_count.saturating_add(1);
    }

    pub(crate) fn next_timeout(&self) -> Option<Duration> {
        self.retry_at.or(self.write_at.filter(|write_at| !write_at.is_zero()))
    }

    pub(crate) fn handle_timeout(&mut self, now: Duration) {
        self.retry_at.take_if(|retry_at| now >= *retry_at);
        if self.write_at.is_some_and(|write_at| now >= write_at) {
            self.request_write();
        }
    }
}
