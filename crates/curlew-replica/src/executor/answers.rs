//! Holds what the executor has decided about calls until the records behind each decision have committed.
//!
//! The router answers a call that added a record. A duplicate and a refusal add none, but were decided on the
//! overlay, so they wait here until every record that preceded the decision is applied.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_btree::prefetch_spare_capacity;
use curlew_state::Overlay;
use curlew_types::limits::CALL_TIMEOUT_MS;
use curlew_types::{CallError, Seq, Term};

use crate::router::{ExecutedMutation, UnconfirmedRefusal};
use crate::{Outbox, Output, ReceivedMutation, RouterInput};

const CALL_TIMEOUT: Duration = Duration::from_millis(CALL_TIMEOUT_MS);

struct Decision {
    /// The last record on the overlay.
    seq: Seq,
    received: ReceivedMutation,
    /// Without one, the state has the answer.
    refusal: Option<CallError>,
}

#[derive(Default)]
pub(super) struct Answers {
    /// The calls of the records that are not yet proposed.
    executed: Vec<ExecutedMutation>,
    decisions: VecDeque<Decision>,
    /// The attempts of the deploy in progress, which its last record answers.
    staged: Vec<ReceivedMutation>,
}

impl Answers {
    /// Returns the calls that wait although they have no record.
    pub fn count_decisions(&self) -> usize {
        self.decisions.len()
    }

    /// Notes that the overlay's last record is that of `received`.
    pub fn add_executed(&mut self, overlay: &Overlay, received: ReceivedMutation) {
        self.executed.push(ExecutedMutation(overlay.last_seq(), received));
        prefetch_spare_capacity(&self.executed, 1);
    }

    /// Notes that `received` is to get `refusal`, or without one what the overlay says of it.
    pub fn add_decision(
        &mut self,
        overlay: &Overlay,
        received: ReceivedMutation,
        refusal: Option<CallError>,
    ) {
        self.decisions.push_back(Decision { seq: overlay.last_seq(), received, refusal });
    }

    /// Passes the executed calls to the router. It must precede the proposal of their records.
    pub fn send_executed(&mut self, outbox: &mut Outbox) {
        if !self.executed.is_empty() {
            if let Some(now) = outbox.read_clock() {
                self.executed.iter_mut().for_each(|executed| executed.1.address.record_proposal(now));
            }
            let capacity = self.executed.len() * 3 / 2;
            let executed = std::mem::replace(&mut self.executed, Vec::with_capacity(capacity));
            outbox.push(Output::Router(RouterInput::Executed(executed)));
        }
    }

    /// Acts on the decisions whose records the base of `overlay` holds.
    pub fn release_decisions(
        &mut self,
        (now, time_ms): (Duration, u64),
        term: Term,
        overlay: &Overlay,
        outbox: &mut Outbox,
    ) {
        let (base, mut refusals) = (overlay.base(), Vec::new());
        let mut lookups = std::mem::take(&mut self.staged);
        while let Some(decision) = self.decisions.pop_front_if(|decision| decision.seq <= base.seq()) {
            match decision.refusal {
                Some(error) => refusals.push(UnconfirmedRefusal { received: decision.received, error, term }),
                None => lookups.push(decision.received),
            }
        }
        for received in lookups {
            let ReceivedMutation { mutation, address, received_at, .. } = &received;
            if overlay.is_staged_call(&mutation.as_origin()) && now < *received_at + CALL_TIMEOUT {
                self.staged.push(received);
            } else if !mutation.answer_from_state(base, time_ms, *address, outbox) {
                outbox.redirect(*address, true);
            }
        }
        if !refusals.is_empty() {
            outbox.push(Output::Router(RouterInput::Refused(refusals)));
        }
    }

    /// Returns every call to its gateway, because the overlay is dropped.
    pub fn redirect_all(self, outbox: &mut Outbox) {
        // A refusal that never committed says nothing, and its call has not run.
        let decisions =
            self.decisions.into_iter().map(|decision| (decision.received, decision.refusal.is_none()));
        let unproposed = self.executed.into_iter().map(|executed| (executed.1, false));
        let staged = self.staged.into_iter().map(|received| (received, true));
        for (received, may_have_run) in decisions.chain(unproposed).chain(staged) {
            outbox.redirect(received.address, may_have_run);
        }
        outbox.push(Output::Router(RouterInput::OverlayDropped));
    }
}
