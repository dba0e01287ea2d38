//! The sessions' mutations that the leader does not have, and that their successors would wait for there.
//! Without overload or refusals there are none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use curlew_protocol::link::{Call, CallMode, RequestId};
use curlew_types::{CallError, CallId, ErrorOutcome, SessionId};

use crate::core::output::ConnectionId;

/// A refusal is remembered for between one and two of these. Forgetting one only makes a successor wait at
/// the leader, so this bounds the memory by the shard's throughput.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);
/// Refusals in the order of their numbers need one step each, and those in the opposite order form a chain. Leaving a
/// chain early has the effect of forgetting a refusal.
const MAX_CHAIN_STEP_COUNT: usize = 64;

/// A mutation's connection, session and number.
pub(super) type MutationKey = (ConnectionId, SessionId, u64);

pub(super) struct SessionKeys {
    own: MutationKey,
    pub previous: Option<MutationKey>,
}

pub(super) fn get_session_keys(frame: Option<(ConnectionId, u64)>, call: &Call) -> Option<SessionKeys> {
    let CallMode::Session { call_id: CallId::Session { session, number }, order, .. } = call.mode else {
        return None;
    };
    let (connection, _) = frame?;
    let previous = (order.previous > 0).then_some((connection, session, order.previous));
    Some(SessionKeys { own: (connection, session, number), previous })
}

#[derive(Default)]
pub(super) struct SessionOrder {
    /// The mutations that await a credit.
    queued: BTreeMap<MutationKey, RequestId>,
    /// The mutations that were refused as `overloaded` and have not arrived again: the newer and the older.
    refused: [BTreeSet<MutationKey>; 2],
    /// The mutations that were refused for good, each with its own `previous`: the newer and the older.
    abandoned: [BTreeMap<MutationKey, u64>; 2],
    next_expiry_at: Duration,
}

impl SessionOrder {
    pub fn insert_queued(&mut self, frame: Option<(ConnectionId, u64)>, call: &Call, id: RequestId) {
        self.queued.extend(get_session_keys(frame, call).map(|keys| (keys.own, id)));
    }

    pub fn remove_queued(&mut self, frame: Option<(ConnectionId, u64)>, call: &Call, id: RequestId) {
        if !self.queued.is_empty()
            && let Some(keys) = get_session_keys(frame, call)
            && self.queued.get(&keys.own) == Some(&id)
        {
            self.queued.remove(&keys.own);
        }
    }

    pub fn take_queued(&mut self, key: MutationKey) -> Option<RequestId> {
        self.queued.remove(&key)
    }

    pub fn record_refusal(&mut self, frame: Option<(ConnectionId, u64)>, call: &Call) {
        self.refused[0].extend(get_session_keys(frame, call).map(|keys| keys.own));
    }

    /// Notes that the client stops awaiting `call`, if `error` makes it do so. After status 401 it may fetch a token instead.
    pub fn record_final_refusal(
        &mut self,
        frame: Option<(ConnectionId, u64)>,
        call: &Call,
        error: &CallError,
    ) {
        if error.outcome == ErrorOutcome::NotExecuted
            && !error.is_temporary()
            && error.http_status() != 401
            && let Some(SessionKeys { own, previous }) = get_session_keys(frame, call)
        {
            self.abandoned[0].insert(own, self.find_awaited_number(previous));
        }
    }

    /// Returns the number of `key`, or that of the last mutation before it that was not refused for good, or 0.
    fn find_awaited_number(&self, key: Option<MutationKey>) -> u64 {
        let Some((connection, session, mut number)) = key else { return 0 };
        for _ in 0..MAX_CHAIN_STEP_COUNT {
            match self.abandoned.iter().find_map(|calls| calls.get(&(connection, session, number))) {
                Some(previous) => number = *previous,
                None => break,
            }
        }
        number
    }

    /// Lowers the `previous` of `call` past the mutations that were refused for good, which only one leader knows of.
    pub fn skip_refused_previous(&self, frame: Option<(ConnectionId, u64)>, call: &mut Call) {
        if self.abandoned.iter().any(|calls| !calls.is_empty())
            && let Some(keys) = get_session_keys(frame, call)
            && let CallMode::Session { order, .. } = &mut call.mode
        {
            order.previous = self.find_awaited_number(keys.previous);
        }
    }

    pub fn forget_refusal(&mut self, frame: Option<(ConnectionId, u64)>, call: &Call) {
        if let Some(keys) = get_session_keys(frame, call) {
            for refused in &mut self.refused {
                refused.remove(&keys.own);
            }
            for abandoned in &mut self.abandoned {
                abandoned.remove(&keys.own);
            }
        }
    }

    pub fn is_refused(&self, key: MutationKey) -> bool {
        self.refused.iter().any(|refused| refused.contains(&key))
    }

    pub fn expire_refusals(&mut self, now: Duration) {
        if now >= self.next_expiry_at {
            self.next_expiry_at = now + REFUSAL_LIFETIME;
            self.refused[1] = std::mem::take(&mut self.refused[0]);
            self.abandoned[1] = std::mem::take(&mut self.abandoned[0]);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_chain_of_refusals_is_followed_for_a_limited_number_of_steps() {
        let (mut order, create_key) =
            (SessionOrder::default(), |number| (ConnectionId::default(), SessionId(1), number));
        order.abandoned[0].extend((2..=1_000).map(|number| (create_key(number), number - 1)));
        assert_eq!(order.find_awaited_number(Some(create_key(10))), 1);
        assert_eq!(order.find_awaited_number(Some(create_key(1_000))), 1_000 - MAX_CHAIN_STEP_COUNT as u64);
    }
}
