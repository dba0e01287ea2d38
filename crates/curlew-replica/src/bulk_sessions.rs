//! The backups or exports that a node has open. Their number is bounded, and idle ones expire.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::admin::BulkSessionId;
use curlew_types::limits::{BULK_SESSION_TIMEOUT_MS, MAX_BULK_SESSIONS};
use curlew_types::{CallError, SystemCode};

pub(crate) const BULK_SESSION_TIMEOUT: Duration = Duration::from_millis(BULK_SESSION_TIMEOUT_MS);

pub(crate) struct BulkSessions<Session> {
    /// What a session is called in messages.
    kind: &'static str,
    /// Each with the time at which it expires.
    sessions: BTreeMap<BulkSessionId, (Session, Duration)>,
}

impl<Session> BulkSessions<Session> {
    pub fn new(kind: &'static str) -> Self {
        Self { kind, sessions: BTreeMap::new() }
    }

    pub fn insert(&mut self, now: Duration, id: BulkSessionId, session: Session) -> Result<(), CallError> {
        if self.sessions.len() >= MAX_BULK_SESSIONS {
            let message = format!("this node already has {MAX_BULK_SESSIONS} {}s in progress", self.kind);
            return Err(CallError::system(SystemCode::Overloaded, message));
        }
        self.sessions.insert(id, (session, now + BULK_SESSION_TIMEOUT));
        Ok(())
    }

    /// Returns a session, and restarts its timeout.
    pub fn renew(&mut self, now: Duration, id: BulkSessionId) -> Result<&mut Session, CallError> {
        let Some((session, expires_at)) = self.sessions.get_mut(&id) else {
            return Err(create_precondition_error(format!(
                "the {} is not open on this node: it was idle for {BULK_SESSION_TIMEOUT:?}, the node has \
                 restarted, replaced its state or needed the memory, or the request reached another node",
                self.kind
            )));
        };
        *expires_at = now + BULK_SESSION_TIMEOUT;
        Ok(session)
    }

    pub fn remove(&mut self, id: BulkSessionId) {
        self.sessions.remove(&id);
    }

    pub fn clear(&mut self) {
        self.sessions.clear();
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Session> {
        self.sessions.values_mut().map(|(session, _)| session)
    }

    /// Removes the sessions that have expired, and returns when the next one does.
    pub fn remove_expired(&mut self, now: Duration) -> Option<Duration> {
        self.sessions.retain(|_, (_, expires_at)| now < *expires_at);
        self.sessions.values().map(|(_, expires_at)| *expires_at).min()
    }
}

pub(crate) fn create_precondition_error(reason: impl ToString) -> CallError {
    CallError::system(SystemCode::FailedPrecondition, reason.to_string())
}
