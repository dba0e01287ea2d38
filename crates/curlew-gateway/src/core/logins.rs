//! Authenticates a WebSocket at `hello` and at each refresh. While the core's caller verifies a token, the
//! connection's later messages wait, so that they run in order and under the new identity. Those that follow
//! `hello` also wait for `welcome`, so that no reply precedes it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_protocol::Encoding;
use curlew_types::limits::MAX_REQUEST_BYTES;
use curlew_types::{CallError, SystemCode};
use tungstenite::protocol::frame::coding::CloseCode;

use super::connection::Phase;
use super::operations::{Operation, OperationKind};
use super::output::DisconnectReason;
use super::{ConnectionId, Core};
use crate::input_pool::Reservation;
use crate::rate_limits::{Caller, RequestClass};
use crate::token::Identity;

/// What a waiting message counts besides its bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 64;
const MAX_WAITING_BYTES: usize = 4 * MAX_REQUEST_BYTES;

/// The tokens that are being verified. A connection has at most one.
#[derive(Default)]
pub(super) struct Logins {
    pending: BTreeMap<ConnectionId, DeferredMessages>,
    unpolled_tokens: VecDeque<(ConnectionId, String)>,
}

#[derive(Default)]
pub(super) struct DeferredMessages {
    messages: Vec<(Encoding, Vec<u8>)>,
    size_bytes: usize,
    reservation: Reservation,
}

impl Logins {
    pub fn is_pending(&self, id: ConnectionId) -> bool {
        self.pending.contains_key(&id)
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
        let Some(deferred) = self.logins.pending.remove(&id) else { return };
        if self.connections.get(id).is_none_or(|connection| connection.phase == Phase::Closing) {
            return;
        }
        if let Err(error) = result.and_then(|identity| self.set_identity(id, identity)) {
            self.refuse_token(id, error);
        }
        self.handle_deferred_messages(id, deferred);
    }

    pub(super) fn handle_deferred_messages(&mut self, id: ConnectionId, deferred: DeferredMessages) {
        for (encoding, bytes) in deferred.messages {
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

    pub(super) fn authenticate_connection(
        &mut self,
        id: ConnectionId,
        token: String,
    ) -> Result<(), CallError> {
        if let Some(result) = self.config.tokens.verify_locally(&token, self.get_unix_time_ms(), false) {
            return self.set_identity(id, result?);
        }
        self.logins.pending.insert(id, DeferredMessages::default());
        self.logins.unpolled_tokens.push_back((id, token));
        Ok(())
    }

    /// Keeps a message of connection `id` until its token is verified, or else until its `welcome`.
    pub(super) fn defer_message(&mut self, id: ConnectionId, encoding: Encoding, bytes: &[u8]) {
        let connection = &mut self.connections[id];
        let deferred = match self.logins.pending.get_mut(&id) {
            Some(deferred) => deferred,
            None => connection.messages_before_welcome.get_or_insert_default(),
        };
        let identify_caller = || Caller::identify(&connection.identity.auth, connection.address);
        deferred.size_bytes += bytes.len() + MESSAGE_OVERHEAD_BYTES;
        if deferred.size_bytes <= MAX_WAITING_BYTES
            && self.input_pool.resize(&mut deferred.reservation, deferred.size_bytes, identify_caller)
        {
            deferred.messages.push((encoding, bytes.to_vec()));
        } else {
            *deferred = DeferredMessages::default();
            self.disconnect(id, DisconnectReason::Overloaded);
        }
    }

    fn set_identity(&mut self, id: ConnectionId, identity: Identity) -> Result<(), CallError> {
        let connection = &mut self.connections[id];
        if connection.phase == Phase::AwaitingHello {
            connection.identity = identity;
            self.admit_connection(id);
            return Ok(());
        }
        if identity.auth.subject != connection.identity.auth.subject {
            let message = "the new token must have the connection's subject";
            return Err(CallError::system(SystemCode::InvalidToken, message));
        }
        connection.identity = identity;
        self.update_timer(id);
        match self.count_request(id, RequestClass::Join) {
            Ok(()) => {
                self.enqueue_operation(id, Operation { kind: OperationKind::Recheck, rooms: Vec::new() })
            }
            Err(_) => self.disconnect(id, DisconnectReason::Overloaded),
        }
        Ok(())
    }
}
