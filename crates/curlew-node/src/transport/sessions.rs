//! Remembers the key of each open connection, so that removing a secret also ends its holders' connections.

use std::net::{Shutdown, TcpStream};
use std::sync::{Arc, Weak};

use curlew_types::ClusterSecret;
use parking_lot::Mutex;

use super::TransportError;
use super::purpose::Purpose;

/// The open connections of one process. Clones share them.
#[derive(Clone, Default)]
pub struct OpenSessions(Arc<Mutex<Vec<OpenSession>>>);

struct OpenSession {
    socket: Weak<TcpStream>,
    purpose: Purpose,
    key: [u8; 32],
}

impl OpenSession {
    fn is_accepted(&self, secret: &ClusterSecret) -> bool {
        self.purpose.derive_keys(secret).contains(&self.key)
    }
}

impl OpenSessions {
    /// Fails if `key` was removed from `secret` during the handshake.
    pub(super) fn register_session(
        &self,
        secret: &ClusterSecret,
        socket: &Arc<TcpStream>,
        purpose: Purpose,
        key: [u8; 32],
    ) -> Result<(), TransportError> {
        let session = OpenSession { socket: Arc::downgrade(socket), purpose, key };
        let mut sessions = self.0.lock();
        if !session.is_accepted(secret) {
            return Err(TransportError::AuthenticationFailed);
        }
        sessions.retain(|session| session.socket.strong_count() > 0);
        sessions.push(session);
        Ok(())
    }

    /// Closes the connections whose key `secret` no longer accepts. Their dialers open new ones.
    pub fn close_retired_sessions(&self, secret: &ClusterSecret) {
        let mut sessions = self.0.lock();
        let retired = sessions.extract_if(.., |session| !session.is_accepted(secret));
        for socket in retired.filter_map(|session| session.socket.upgrade()) {
            // It fails only if the connection has already ended.
            let _ = socket.shutdown(Shutdown::Both);
        }
    }
}
