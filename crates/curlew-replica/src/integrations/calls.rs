//! Sends the calls of the [`Integrations`](super::Integrations) machine to its own node, and matches their replies.
//!
//! Every such mutation does nothing when it is repeated, so a failure of any kind is followed by a new call.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::link::{Call, CallMode, LinkRequest, LinkResponse, RequestId};
use curlew_types::internal_calls::{ClaimId, encode_arguments};
use curlew_types::limits::MAX_FORWARDED_CALL_AGE_MS;
use curlew_types::{Arguments, Auth, CallError, CallId, Cursor, Epoch, Payload, SystemCode};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde::Serialize;

use super::{INTEGRATIONS_LINK, Purpose};
use crate::{LinkReceiver, Outbox};

/// The executor no longer starts a call of this age.
const REPLY_TIMEOUT: Duration = Duration::from_millis(2 * MAX_FORWARDED_CALL_AGE_MS);

/// A call's return value and cursor, or its error.
pub(super) type Reply = Result<(Payload, Option<Cursor>), CallError>;

struct UnsentCall {
    name: Arc<str>,
    arguments: Arguments,
    /// The mode of a query. That of a mutation is chosen when it is sent.
    query_mode: Option<CallMode>,
    purpose: Purpose,
}

pub(super) struct CallQueue {
    auth: Arc<Auth>,
    random: ChaCha8Rng,
    last_id: RequestId,
    unsent: Vec<UnsentCall>,
    /// Each with the time at which it was sent. The dispatcher and the tracker bound their own calls.
    sent: BTreeMap<RequestId, (Duration, Purpose)>,
}

impl CallQueue {
    pub fn new(seed: [u8; 32]) -> Self {
        let (auth, random) = (Arc::new(Auth::create_for_leader()), ChaCha8Rng::from_seed(seed));
        Self { auth, random, last_id: 0, unsent: Vec::new(), sent: BTreeMap::new() }
    }

    pub fn draw_claim_id(&mut self) -> ClaimId {
        ClaimId(self.random.random())
    }

    pub fn push_mutation(&mut self, name: &str, arguments: &impl Serialize, purpose: Purpose) {
        let (name, arguments) = (name.into(), encode_arguments(arguments));
        self.unsent.push(UnsentCall { name, arguments, query_mode: None, purpose });
    }

    pub fn push_query(
        &mut self,
        name: &str,
        arguments: &impl Serialize,
        after: Option<Cursor>,
        purpose: Purpose,
    ) {
        let (name, arguments) = (name.into(), encode_arguments(arguments));
        self.unsent.push(UnsentCall {
            name,
            arguments,
            query_mode: Some(CallMode::Query { after }),
            purpose,
        });
    }

    pub fn send_calls(&mut self, now: Duration, epoch: Epoch, receiver: &LinkReceiver, outbox: &mut Outbox) {
        if self.unsent.is_empty() {
            return;
        }
        let (mut requests, sent_ms) = (Vec::with_capacity(self.unsent.len()), receiver.get_time_ms(now));
        for UnsentCall { name, arguments, query_mode, purpose } in self.unsent.drain(..) {
            let mode = query_mode.unwrap_or_else(|| {
                let call_id = CallId::Generated(self.random.random());
                CallMode::Any { call_id, fingerprint: 0, after: None, epoch, sent_ms }
            });
            self.last_id += 1;
            self.sent.insert(self.last_id, (now, purpose));
            let call = Call { auth: Arc::clone(&self.auth), name, arguments, mode, refusal: None };
            requests.push(LinkRequest::Call { id: self.last_id, call });
        }
        receiver.receive_requests(now, INTEGRATIONS_LINK, requests, outbox);
        receiver.get_query_queue().wake_worker(outbox);
    }

    /// Removes the calls that have not been sent, and returns the procedure and the purpose of each.
    #[cfg(test)]
    pub fn take_unsent_calls(&mut self) -> Vec<(Arc<str>, Purpose)> {
        self.unsent.drain(..).map(|call| (call.name, call.purpose)).collect()
    }

    /// Returns the call that `response` ends, if any.
    pub fn take_reply(&mut self, response: LinkResponse) -> Option<(Purpose, Reply)> {
        let (id, reply) = match response {
            LinkResponse::Reply { id, result, cursor, .. } => (id, result.map(|value| (value, cursor))),
            LinkResponse::Redirect { id, .. } => (id, Err(create_unknown_error())),
            _ => return None,
        };
        Some((self.sent.remove(&id)?.1, reply))
    }

    /// Gives up the oldest call if its reply is overdue.
    pub fn take_overdue_call(&mut self, now: Duration) -> Option<(Purpose, Reply)> {
        let oldest = self.sent.first_entry().filter(|oldest| oldest.get().0 + REPLY_TIMEOUT <= now)?;
        Some((oldest.remove().1, Err(create_unknown_error())))
    }

    /// Ignores the replies to all earlier calls.
    pub fn forget_calls(&mut self) {
        self.sent.clear();
    }
}

fn create_unknown_error() -> CallError {
    CallError::system(SystemCode::OutcomeUnknown, "the node did not answer its own call")
}
