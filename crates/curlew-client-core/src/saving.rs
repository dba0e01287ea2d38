//! The part of [`ClientCore`]'s API that saves mutations.
//!
//! Two steps wait for the store. A mutation is sent only once its [`FirstSend`](crate::FirstSend) is durable, so
//! no client sends it under another name. It is reported as `not_executed` only once its deletion is durable, so no
//! later client sends it.

use std::time::Duration;

use curlew_types::{CallError, ErrorOutcome, SystemCode};

use crate::saved_state::{SavedState, StateChange};
use crate::subject::ClientSubject;
use crate::token::read_claims;
use crate::{ClientCore, Notification, RequestId};

impl ClientCore {
    /// Makes a new client save its mutations, and send those of `state` before its own. Each of those ends with a
    /// [`Notification::Reply`] for its id, as does each saved outcome. The caller must then poll
    /// [`start_save`](Self::start_save).
    ///
    /// It fails if the client's subject is unknown, or is not that of `state`.
    ///
    /// # Panics
    ///
    /// If the client has made a request.
    pub fn restore_state(&mut self, now: Duration, state: SavedState) -> Result<(), CallError> {
        let create_error = |message| Err(CallError::system(SystemCode::InvalidToken, message));
        let token = self.token.get_value();
        let subject = self.config.subject.clone().or_else(|| Some(read_claims(token.as_deref()?)?.sub));
        if subject.is_none() && (token.is_some() || self.token.has_provider()) {
            return create_error("a client that saves mutations must know its user: set the option subject");
        }
        let mut restored = ClientSubject::from_option(self.config.subject.clone());
        let is_same_user = restored.accept_name(subject)
            && state.identity.as_ref().is_none_or(|identity| restored.accept_identity(identity))
            && token.is_none_or(|token| restored.accept_token(&token));
        if !is_same_user {
            return create_error("the saved state belongs to another subject: use one store for each user");
        }
        self.subject = restored;
        self.epoch = state.identity.as_ref().map(|identity| identity.epoch).unwrap_or_default();
        self.needs_read_barrier = true;
        let has_new_identity = state.identity != Some(self.subject.create_identity(self.epoch));
        self.withheld_outcomes =
            state.outcomes.iter().map(|(&id, outcome)| (id, outcome.to_reply())).collect();
        self.requests.restore_mutations(now, state, &self.config);
        self.apply_verification(now);
        if has_new_identity {
            self.save_identity();
        }
        Ok(())
    }

    /// Until the client has proved to be the state's owner, what earlier clients saved neither times out nor is
    /// reported. New mutations wait for that proof too, because the next client would send them as that owner. A client
    /// that gets no token, because its provider fails or it closes first, has only the choice of store to go by. If the
    /// state has no issuer, the owner could not save while offline, so each mutation is saved with its token's issuer.
    pub(crate) fn apply_verification(&mut self, now: Duration) {
        let is_unverified = self.subject.is_unverified();
        let is_token_expected =
            !self.subject.has_token() && self.token.is_missing() && !self.token.has_repeated_fetch();
        self.requests.set_restored_timeouts_stopped(now, is_unverified);
        self.requests.set_unproven_issuer(self.subject.get_unproven_issuer());
        self.requests
            .set_saves_deferred(self.subject.has_other_issuer() || (is_unverified && is_token_expected));
        if !is_unverified {
            let outcomes = std::mem::take(&mut self.withheld_outcomes);
            self.notifications
                .extend(outcomes.into_iter().map(|(id, reply)| Notification::Reply { id, reply }));
        }
    }

    /// Fails the restored mutations of other issuers than this client's, which a `welcome` has proved.
    pub(crate) fn abandon_mutations_of_other_issuers(&mut self) {
        for (id, issuer) in std::mem::take(&mut self.requests.restored_issuers) {
            if Some(&issuer) != self.subject.get_token_issuer() {
                let message = format!("the call was saved with a token of another issuer, {issuer:?}");
                self.abandon_request(id, CallError::system(SystemCode::InvalidToken, message));
            }
        }
    }

    /// Returns whether the token has another issuer than the saved state, so that this may be another user's.
    pub fn has_other_issuer(&self) -> bool {
        self.subject.has_other_issuer()
    }

    /// Reports that the application has read the outcome of call `id`, which then leaves the store.
    pub fn acknowledge_outcome(&mut self, now: Duration, id: RequestId) {
        let is_closed = self.is_closed();
        if !self.withheld_outcomes.contains_key(&id)
            && let Some(queue) = self.requests.get_save_queue()
            && queue.delete_outcome(id)
        {
            if is_closed { queue.request_write() } else { queue.request_delayed_write(now) }
        }
    }

    /// Returns whether mutations are kept out of the store until the client has proved to be its owner.
    pub fn has_deferred_mutations(&self) -> bool {
        self.requests.find_deferred_mutation().is_some()
    }

    /// Returns how many of those mutations have failed, and so were never saved.
    pub fn get_deferred_failure_count(&self) -> u64 {
        self.requests.deferred_failure_count
    }

    /// Returns whether the client has closed with such a mutation.
    pub fn has_closed_with_unsaved_mutations(&self) -> bool {
        self.has_closed_with_unsaved_mutations
    }

    /// Returns changes to write atomically and durably, if any are due. Then call [`finish_save`](Self::finish_save).
    pub fn start_save(&mut self) -> Option<Vec<StateChange>> {
        self.requests.get_save_queue()?.start_write()
    }

    /// Reports the end of a write. One that failed may have taken effect, and is repeated after a backoff.
    pub fn finish_save(&mut self, now: Duration, is_saved: bool) {
        let Some(queue) = self.requests.get_save_queue() else { return };
        if is_saved {
            queue.finish_write();
        } else {
            queue.retry_write(now, &mut self.rng);
        }
        for (id, error) in std::mem::take(&mut self.unsaved_failures) {
            self.report_failure(id, error, is_saved);
        }
        self.flush_requests(now);
    }

    pub(crate) fn save_identity(&mut self) {
        if let Some(queue) = self.requests.get_save_queue() {
            queue.save_identity(self.subject.create_identity(self.epoch));
        }
    }

    /// Reports a call's failure without a stored outcome. With `can_wait`, that may wait for the next write.
    pub(crate) fn report_failure(&mut self, id: RequestId, mut error: CallError, can_wait: bool) {
        let queue = self.requests.get_save_queue().filter(|queue| queue.may_be_stored(id));
        let may_be_stored = queue.map(|queue| queue.request_write()).is_some();
        if may_be_stored && error.outcome != ErrorOutcome::Unknown {
            if can_wait {
                return self.unsaved_failures.push((id, error));
            }
            error = create_saved_error(&error);
        }
        self.notifications.push_back(Notification::Reply { id, reply: error.into() });
    }

    /// Fails the mutations that are kept out of the store, because the client closes.
    pub(crate) fn abandon_deferred_mutations(&mut self, cause: &CallError) {
        while let Some(id) = self.requests.find_deferred_mutation() {
            self.has_closed_with_unsaved_mutations = true;
            self.abandon_request(id, cause.clone());
        }
    }

    /// Ends the pending mutations, which stay saved for the next client unless their saves are deferred.
    pub(crate) fn close_saved_mutations(&mut self, cause: &CallError) {
        if !self.subject.has_token() {
            self.requests.set_saves_deferred(false);
        }
        self.abandon_deferred_mutations(cause);
        for &id in self.withheld_outcomes.keys() {
            let message = format!("the outcome stays saved for the owner of the store ({cause})");
            let reply = CallError::system(SystemCode::OutcomeUnknown, message).into();
            self.notifications.push_back(Notification::Reply { id, reply });
        }
        for id in self.requests.remove_saved_mutations() {
            self.notifications.push_back(Notification::Reply { id, reply: create_saved_error(cause).into() });
        }
    }
}

fn create_saved_error(cause: &CallError) -> CallError {
    let message = format!("the call is saved, and may run after a restart ({cause})");
    CallError::system(SystemCode::OutcomeUnknown, message)
}
