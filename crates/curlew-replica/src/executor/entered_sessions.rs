//! Remembers the call of each recent session that entered the window last.
//!
//! It only decides when a call is checked against its session's order. The check in the call's turn always follows, so
//! two sessions may share a slot.

use crate::mutation::SessionPosition;

const SLOT_COUNT: usize = 4 * super::window::MAX_ITEM_COUNT;

pub(super) struct EnteredSessions(Box<[(u64, u64)]>);

impl Default for EnteredSessions {
    fn default() -> Self {
        Self(vec![(0, 0); SLOT_COUNT].into())
    }
}

impl EnteredSessions {
    pub fn insert_call(&mut self, SessionPosition { session_hash, number, .. }: SessionPosition) {
        self.0[session_hash as usize % SLOT_COUNT] = (session_hash, number);
    }

    /// Returns whether the call names a previous call that its client awaits and that is not known to have entered.
    pub fn lacks_previous_call(
        &self,
        SessionPosition { session_hash, awaited_number, .. }: SessionPosition,
    ) -> bool {
        let (entered_hash, entered_number) = self.0[session_hash as usize % SLOT_COUNT];
        awaited_number > 0 && (entered_hash != session_hash || entered_number < awaited_number)
    }
}
