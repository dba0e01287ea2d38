//! The sessions' mutations that have not reached the leader, and that their successors would wait for there.
//! Without overload there are none.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use curlew_protocol::link::{Call, CallMode, RequestId};
use curlew_types::{CallId, SessionId};

use crate::core::ConnectionId;

/// A refusal is remembered for between one and two of these. Forgetting one only makes a successor wait at
/// the leader, so this bounds the memory by the shard's throughput.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(1);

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

    pub fn forget_refusal(&mut self, frame: Option<(ConnectionId, u64)>, call: &Call) {
        if let Some(keys) = get_session_keys(frame, call) {
            for refused in &mut self.refused {
                refused.remove(&keys.own);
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
        }
    }
}
