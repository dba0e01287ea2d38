//! Keeps each backup, restore and export on the node where it began, though the gateway moves to another.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_protocol::admin::{
    AdminRequest, BackupRequest, BulkSessionId, RestoreRequest, TableRequest, TableSnapshot,
};
use curlew_types::limits::BULK_SESSION_TIMEOUT_MS;

use crate::LinkTarget;

/// A node ends an idle session before the gateway forgets it.
const IDLE_TIMEOUT: Duration = Duration::from_millis(2 * BULK_SESSION_TIMEOUT_MS);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum SessionKind {
    Backup,
    Restore,
    Export,
}

/// The part of a request in a session. A restore has no id, because a node has only one.
#[derive(Clone, Copy)]
pub(crate) enum SessionStep {
    Begin(SessionKind),
    Continue(SessionKind, Option<BulkSessionId>),
}

impl SessionStep {
    /// Returns `None` for a request that any node can answer.
    pub fn from_request(request: &AdminRequest) -> Option<Self> {
        Some(match request {
            AdminRequest::Backup(BackupRequest::Begin {}) => Self::Begin(SessionKind::Backup),
            AdminRequest::Backup(
                BackupRequest::GetStatus(id) | BackupRequest::ReadChunk { id, .. } | BackupRequest::End(id),
            ) => Self::Continue(SessionKind::Backup, Some(*id)),
            AdminRequest::Restore(
                RestoreRequest::Begin { .. } | RestoreRequest::WriteManifest { offset: 0, .. },
            ) => Self::Begin(SessionKind::Restore),
            AdminRequest::Restore(_) => Self::Continue(SessionKind::Restore, None),
            AdminRequest::Table(TableRequest::Open { .. }) => Self::Begin(SessionKind::Export),
            AdminRequest::Table(TableRequest::ReadRows { id, .. } | TableRequest::Close(id)) => {
                Self::Continue(SessionKind::Export, Some(*id))
            }
            _ => return None,
        })
    }
}

/// The node of each session, and the time of its last request.
#[derive(Default)]
pub(super) struct BulkTargets(BTreeMap<(SessionKind, Option<BulkSessionId>), (LinkTarget, Duration)>);

impl BulkTargets {
    /// Returns the node of the session that `step` continues, and restarts its timeout.
    pub fn renew_target(&mut self, now: Duration, step: SessionStep) -> Option<LinkTarget> {
        let SessionStep::Continue(kind, id) = step else { return None };
        let (target, used_at) = self.0.get_mut(&(kind, id))?;
        *used_at = now;
        Some(target.clone())
    }

    /// Remembers the session that `step` has begun, if `target` answered it with the JSON `response`.
    pub fn record_response(&mut self, now: Duration, step: SessionStep, target: LinkTarget, response: &str) {
        let SessionStep::Begin(kind) = step else { return };
        let id = match kind {
            SessionKind::Backup => serde_json::from_str(response).ok(),
            SessionKind::Restore => None,
            SessionKind::Export => {
                serde_json::from_str::<TableSnapshot>(response).ok().map(|snapshot| snapshot.id)
            }
        };
        self.0.retain(|_, (_, used_at)| now < *used_at + IDLE_TIMEOUT);
        self.0.insert((kind, id), (target, now));
    }
}
