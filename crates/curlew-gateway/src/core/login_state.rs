//! The tokens that have not taken effect yet, and the messages that wait for them.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_protocol::Encoding;
use curlew_types::Position;
use curlew_types::limits::MAX_REQUEST_BYTES;

use super::output::ConnectionId;
use crate::input_pool::Reservation;
use crate::token::Identity;

/// What a waiting message counts besides its bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 64;
const MAX_WAITING_BYTES: usize = 4 * MAX_REQUEST_BYTES;

#[derive(Default)]
pub(super) struct Logins {
    /// The tokens that the core's caller has yet to poll.
    unpolled_tokens: VecDeque<(ConnectionId, String)>,
    /// The verifier's generation when the connections' keys were last checked.
    key_generation: u64,
    /// How far the cluster time was ahead of this process's clock at the last status, once it is known.
    cluster_lead_ms: Option<u64>,
}

impl Logins {
    pub fn push_token(&mut self, id: ConnectionId, token: String) {
        self.unpolled_tokens.push_back((id, token));
    }

    pub fn pop_token(&mut self) -> Option<(ConnectionId, String)> {
        self.unpolled_tokens.pop_front()
    }

    /// Returns the previous generation.
    pub fn replace_key_generation(&mut self, generation: u64) -> u64 {
        std::mem::replace(&mut self.key_generation, generation)
    }

    /// Returns the previous lead.
    pub fn replace_cluster_lead(&mut self, lead_ms: u64) -> Option<u64> {
        self.cluster_lead_ms.replace(lead_ms)
    }
}

/// A token that has not taken effect yet, by the check that it awaits. A connection has at most one.
pub(super) enum PendingToken {
    /// The core's caller verifies its signature.
    Signature,
    /// Its issue time is ahead of the clock until the given monotonic time.
    IssueTime(Identity, Duration),
    /// The same for a refresh whose delay is too long for messages to wait. They run under the old token.
    DistantIssueTime(Identity, Duration),
    /// A node checks whether it was revoked. The check began when the frontier was at the given position.
    Revocation(Identity, Position),
}

/// The state of a connection whose token expired during a large message, behind which its `authenticate` waits, or
/// before the issue time of its next token. It gets no later event, and its messages are deferred, until a new
/// token takes effect.
pub(super) struct Suspension {
    /// The frontier at the expiry, or at an earlier refresh whose checks had not finished.
    pub since: Position,
    /// When the connection closes. The time that messages take to arrive postpones it, and the time between them
    /// does not: `authenticate` can wait behind a backlog, but a client that is between messages has none.
    pub deadline: Duration,
    /// When its bytes last arrived, or else when it began.
    pub input_at: Duration,
    /// The time between messages before those bytes. It also postpones the deadline if they prove to be a backlog.
    pub idle_time: Duration,
    /// The cluster time at which the client last needed a token: at the expiry, or at `needsToken`.
    pub token_due_ms: u64,
    /// The cluster time at which the first deferred message, or the last mutation from before `token_due_ms`, arrived.
    /// A token that the client had by then is still queued.
    pub backlog_end_ms: Option<u64>,
}

#[derive(Default)]
pub(super) struct DeferredMessages {
    messages: VecDeque<(Encoding, Vec<u8>)>,
    size_bytes: usize,
    pub reservation: Reservation,
}

impl DeferredMessages {
    /// Keeps a message, and returns `true`, if it is within the limit and `reserve` accepts the new total size.
    pub fn push_message(
        &mut self,
        encoding: Encoding,
        bytes: &[u8],
        reserve: impl FnOnce(&mut Reservation, usize) -> bool,
    ) -> bool {
        self.size_bytes += bytes.len() + MESSAGE_OVERHEAD_BYTES;
        let has_capacity =
            self.size_bytes <= MAX_WAITING_BYTES && reserve(&mut self.reservation, self.size_bytes);
        self.messages.extend(has_capacity.then(|| (encoding, bytes.to_vec())));
        has_capacity
    }

    pub fn pop_message(&mut self) -> Option<(Encoding, Vec<u8>)> {
        let (encoding, bytes) = self.messages.pop_front()?;
        self.size_bytes -= bytes.len() + MESSAGE_OVERHEAD_BYTES;
        self.reservation.shrink_to(self.size_bytes);
        Some((encoding, bytes))
    }
}
