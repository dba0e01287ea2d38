//! Remembers the call of each recent session that entered the window last.
//!
//! It only decides when a call is checked against its session's order. The check in the call's turn always follows, so
//! two sessions may share a slot.

use curlew_types::{CallId, SessionId};

use crate::Mutation;

const SLOT_COUNT: usize = 4 * super::window::MAX_ITEM_COUNT;

pub(super) struct EnteredSessions(Box<[(u64, u64)]>);

impl Default for EnteredSessions {
    fn default() -> Self {
        Self(vec![(0, 0); SLOT_COUNT].into())
    }
}

/// Returns the slot of `session`, and the tag that tells it from most others there.
fn find_slot(SessionId(session): SessionId) -> (usize, u64) {
    let tag = session as u64 ^ (session >> 64) as u64;
    ((tag.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as usize % SLOT_COUNT, tag)
}

impl EnteredSessions {
    pub fn insert_call(&mut self, call: &Mutation) {
        if let CallId::Session { session, number } = call.call_id {
            let (index, tag) = find_slot(session);
            self.0[index] = (tag, number);
        }
    }

    /// Returns whether `call` names a previous call that its client awaits and that is not known to have entered.
    pub fn lacks_previous_call(&self, call: &Mutation) -> bool {
        let (&CallId::Session { session, .. }, Some(order)) = (&call.call_id, call.order) else {
            return false;
        };
        let (index, tag) = find_slot(session);
        let (entered_tag, entered_number) = self.0[index];
        order.previous >= order.lowest.max(1) && (entered_tag != tag || entered_number < order.previous)
    }
}
