//! Authenticates a WebSocket at `hello` and at each refresh. A token takes effect only once it has passed every
//! check. The connection's later messages wait until then, so that they run in order and under the new identity.
//! Those that follow `hello` also wait for `welcome`, so that no reply precedes it.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_protocol::Encoding;
use curlew_types::limits::MAX_REQUEST_BYTES;
use curlew_types::{CallError, SystemCode};
use tungstenite::protocol::frame::coding::CloseCode;

use super::connection::{Connection, Phase};
use super::operations::{Operation, OperationKind};
use super::output::DisconnectReason;
use super::{ConnectionId, Core};
use crate::input_pool::Reservation;
use crate::rate_limits::{Caller, RequestClass};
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
}

/// A token that has not taken effect yet, by the check that it awaits. A connection has at most one.
pub(super) enum PendingToken {
    /// The core's caller verifies its signature.
    Signature,
    /// Its issue time is ahead of the clock until the given monotonic time.
    IssueTime(Identity, Duration),
    /// An [`OperationKind::Recheck`] asks a node whether it was revoked.
    Revocation(Identity),
}

#[derive(Default)]
pub(super) struct DeferredMessages {
    messages: VecDeque<(Encoding, Vec<u8>)>,
    size_bytes: usize,
    reservation: Reservation,
}

impl Connection {
    pub fn is_deferring_messages(&self) -> bool {
        self.pending_token.is_some() || self.phase == Phase::AwaitingStream
    }

    /// Returns the identity that replaces `identity` if a node finds no revocation of it.
    pub fn get_next_identity(&self) -> Option<&Identity> {
        match self.pending_token.as_deref()? {
            PendingToken::Revocation(identity) => Some(identity),
            _ => None,
        }
    }

    /// Applies `check` to its identity, and to the next one.
    pub fn check_identities(
        &self,
        check: impl Fn(&Identity) -> Result<(), CallError>,
    ) -> Result<(), CallError> {
        [&self.identity].into_iter().chain(self.get_next_identity()).try_for_each(check)
    }

    /// Returns when the issue time of the pending token is reached, if the token awaits that.
    pub fn get_activation_time(&self) -> Option<Duration> {
        match self.pending_token.as_deref()? {
            PendingToken::IssueTime(_, activation_time) => Some(*activation_time),
            _ => None,
        }
    }
}

impl DisconnectReason {
    /// Returns the reason that makes a client retry, if `error` refuses its token only temporarily.
    pub(crate) fn from_token_error(error: &CallError) -> Option<Self> {
        match error.system_code()? {
            SystemCode::Overloaded => Some(Self::Overloaded),
            SystemCode::Unavailable => Some(Self::Unreachable),
            _ => None,
        }
    }
}

impl Core {
    /// Returns a token to pass to [`TokenVerifier::verify`](crate::TokenVerifier::verify), on another thread.
    /// There is none unless the verifier has an authority. [`Core::handle_token_result`] must follow.
    pub fn poll_token(&mut self) -> Option<(ConnectionId, String)> {
        self.logins.unpolled_tokens.pop_front()
    }

    /// Reports the verification of the token of connection `id`.
    pub fn handle_token_result(
        &mut self,
        now: Duration,
        id: ConnectionId,
        result: Result<Identity, CallError>,
    ) {
        self.now = now;
        // A connection that is closing or revoked has no pending token.
        let Some(connection) = self.connections.get_mut(id) else { return };
        if connection.pending_token.take().is_none() {
            return;
        }
        if let Err(error) = result.and_then(|identity| self.accept_verified_identity(id, identity)) {
            self.refuse_token(id, error);
        }
    }

    /// Closes the connections whose tokens were signed with a key that has since been removed.
    pub(super) fn close_connections_of_removed_keys(&mut self) {
        let generation = self.config.tokens.get_generation();
        if std::mem::replace(&mut self.logins.key_generation, generation) == generation {
            return;
        }
        for id in self.connections.keys().collect::<Vec<_>>() {
            if let Err(error) =
                self.connections[id].check_identities(|identity| self.config.tokens.check_key(identity))
            {
                self.close_with_error(id, error, CloseCode::Policy);
            }
        }
    }

    /// Continues with the token of connection `id`, whose issue time is now reached.
    pub(super) fn activate_token(&mut self, id: ConnectionId) {
        if let Some(PendingToken::IssueTime(identity, _)) = self.connections[id].pending_token.as_deref() {
            self.handle_token_result(self.now, id, Ok(identity.clone()));
        }
    }

    /// Makes the next identity of connection `id` take effect, because a node has found no revocation of it.
    pub(super) fn install_next_identity(&mut self, id: ConnectionId) {
        let connection = &mut self.connections[id];
        if let Some(identity) = connection.get_next_identity().cloned() {
            (connection.identity, connection.pending_token) = (identity, None);
            self.update_timer(id);
        }
    }

    /// Handles the deferred messages of connection `id`, until one of them starts another token check.
    pub(super) fn handle_deferred_messages(&mut self, id: ConnectionId) {
        while let connection = &mut self.connections[id]
            && !connection.is_deferring_messages()
            && let Some(deferred) = &mut connection.deferred_messages
        {
            let Some((encoding, bytes)) = deferred.messages.pop_front() else {
                connection.deferred_messages = None;
                return;
            };
            deferred.size_bytes -= bytes.len() + MESSAGE_OVERHEAD_BYTES;
            deferred.reservation.shrink_to(deferred.size_bytes);
            self.handle_data(id, encoding, &bytes);
        }
    }

    /// Ends connection `id`, whose token is invalid or could not be checked.
    pub(super) fn refuse_token(&mut self, id: ConnectionId, error: CallError) {
        match DisconnectReason::from_token_error(&error) {
            Some(reason) => self.disconnect(id, reason),
            None => self.close_with_error(id, error, CloseCode::Policy),
        }
    }

    pub(super) fn authenticate_connection(&mut self, id: ConnectionId, token: String) {
        if let Some(result) = self.config.tokens.verify_locally(&token, self.get_unix_time_ms(), false) {
            if let Err(error) = result.and_then(|identity| self.accept_verified_identity(id, identity)) {
                self.refuse_token(id, error);
            }
        } else {
            self.connections[id].pending_token = Some(Box::new(PendingToken::Signature));
            self.logins.unpolled_tokens.push_back((id, token));
        }
    }

    /// Keeps a message of connection `id` until its pending token takes effect, and until its `welcome`.
    pub(super) fn defer_message(&mut self, id: ConnectionId, encoding: Encoding, bytes: &[u8]) {
        let connection = &mut self.connections[id];
        let deferred = connection.deferred_messages.get_or_insert_default();
        let identify_caller = || Caller::identify(&connection.identity.auth, connection.address);
        deferred.size_bytes += bytes.len() + MESSAGE_OVERHEAD_BYTES;
        if deferred.size_bytes <= MAX_WAITING_BYTES
            && self.input_pool.resize(&mut deferred.reservation, deferred.size_bytes, identify_caller)
        {
            deferred.messages.push_back((encoding, bytes.to_vec()));
        } else {
            self.disconnect(id, DisconnectReason::Overloaded);
        }
    }

    /// Starts the next check of `identity`, whose signature is valid.
    fn accept_verified_identity(&mut self, id: ConnectionId, identity: Identity) -> Result<(), CallError> {
        self.config.tokens.check_key(&identity)?;
        let delay = self.config.tokens.get_activation_delay(&identity, self.get_unix_time_ms())?;
        let connection = &mut self.connections[id];
        let is_hello = connection.phase == Phase::AwaitingHello;
        if !is_hello && identity.auth.subject != connection.identity.auth.subject {
            let message = "the new token must have the connection's subject";
            return Err(CallError::system(SystemCode::InvalidToken, message));
        }
        if !delay.is_zero() {
            connection.heard_at = self.now;
            connection.pending_token = Some(Box::new(PendingToken::IssueTime(identity, self.now + delay)));
            self.update_timer(id);
        } else if is_hello {
            connection.identity = identity;
            self.admit_connection(id);
        } else {
            self.count_request(id, RequestClass::Join)?;
            self.connections[id].pending_token = Some(Box::new(PendingToken::Revocation(identity)));
            self.enqueue_operation(id, Operation { kind: OperationKind::Recheck, rooms: Vec::new() });
        }
        Ok(())
    }
}
