//! Ends the connections whose tokens were revoked. Nodes refuse those tokens' later requests, so a gateway
//! remembers no revocation.

use std::collections::BTreeMap;

use curlew_protocol::link::LinkRequest;
use curlew_types::{CallError, Revocation};
use tungstenite::protocol::frame::coding::CloseCode;

use super::connection::{Connection, Phase};
use super::output::DisconnectReason;
use super::requests::Requester;
use super::{ConnectionId, Core};

impl Core {
    /// Asks the node whether the token of connection `id` was revoked. The stream reports later revocations.
    pub(super) fn start_hello_check(&mut self, id: ConnectionId) {
        let (request_id, auth) = (self.requests.allocate_id(), self.connections[id].identity.auth.clone());
        let request = LinkRequest::CheckRevocation { id: request_id, auth };
        if self.submit_request(request_id, request, Requester::Hello(id)).is_err() {
            self.disconnect(id, DisconnectReason::Overloaded);
        }
    }

    pub(super) fn handle_hello_check(&mut self, id: ConnectionId, result: Result<(), CallError>) {
        if self.connections.get(id).is_none_or(|connection| connection.phase == Phase::Closing) {
            return;
        }
        match result {
            Ok(()) => self.welcome_or_await_stream(id),
            Err(error) => self.refuse_token(id, error),
        }
    }

    pub(super) fn handle_revocations(&mut self, revocations: &[Revocation]) {
        // A subject's later entry has the later time, and replaces the earlier one.
        let times_ms: BTreeMap<&str, u64> =
            revocations.iter().map(|revocation| (&*revocation.subject, revocation.time_ms)).collect();
        let check = |connection: &Connection| {
            // A node may have checked the next identity on a version before the revocation.
            connection.check_identities(|identity| {
                identity.auth.check_revocation(|subject| times_ms.get(subject).copied())
            })
        };
        let open_connections =
            self.connections.iter().filter(|(_, connection)| connection.phase != Phase::Closing);
        let revoked: Vec<_> =
            open_connections.filter_map(|(id, connection)| Some((id, check(connection).err()?))).collect();
        for (id, error) in revoked {
            // The buffered events come first, such as one that tells the user why.
            self.queue_buffered_events(id);
            self.close_revoked_connection(id, error);
        }
    }

    /// Closes connection `id` once its calls are answered. One of them may have caused the revocation.
    pub(super) fn close_revoked_connection(&mut self, id: ConnectionId, error: CallError) {
        let connection = &mut self.connections[id];
        if connection.phase == Phase::Open && connection.call_count > 0 {
            connection.is_revoked = true;
            (connection.pending_token, connection.deferred_messages) = (None, None);
            self.release_rooms(id);
            self.watches.remove_connection(id);
        } else {
            self.close_with_error(id, error, CloseCode::Policy);
        }
    }
}
