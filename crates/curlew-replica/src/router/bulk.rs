//! Passes the steps of backups, restores, exports and imports to the machines that carry them out.

use curlew_protocol::admin::{BackupRequest, BulkSessionId, RestoreRequest, TableRequest};
use curlew_protocol::link::Role;
use curlew_types::{CallError, Epoch, LogIndex, SystemCode};
use rand::Rng;

use super::Router;
use crate::bulk_sessions::create_precondition_error;
use crate::{CheckpointerInput, InspectorInput, Outbox, Output, ReplyAddress};

pub(super) enum BulkRequest {
    Backup(BackupRequest),
    Restore(RestoreRequest),
    Table(TableRequest),
}

impl BulkRequest {
    /// Returns whether it must see every write that was acknowledged before it.
    pub fn needs_barrier(&self) -> bool {
        matches!(
            self,
            Self::Backup(BackupRequest::Begin {})
                | Self::Table(TableRequest::Open { local: false, .. } | TableRequest::CheckImport { .. })
        )
    }
}

impl Router {
    pub(super) fn dispatch_bulk_request(
        &mut self,
        address: ReplyAddress,
        request: BulkRequest,
        outbox: &mut Outbox,
    ) {
        let (new_id, role) = (BulkSessionId(self.random.random()), self.consensus.role);
        let has_state = self.version.epoch() != Epoch::default();
        // Consensus decides at the last step whether this state is that of an interrupted restore.
        let may_repeat_restore = role == Role::Recovering && self.applied_index == LogIndex(1);
        let output = match request {
            BulkRequest::Backup(request) => {
                let min_cursor = self.version.cursor();
                Output::Checkpointer(CheckpointerInput::Backup { address, request, new_id, min_cursor })
            }
            BulkRequest::Restore(request) if role == Role::Uninitialized || may_repeat_restore => {
                Output::Checkpointer(CheckpointerInput::Restore(address, request))
            }
            BulkRequest::Restore(_) if has_state || role != Role::Recovering => {
                let message =
                    format!("node {} already belongs to a cluster; a restore needs empty nodes", self.name);
                return outbox.refuse_admin(address, create_precondition_error(message));
            }
            BulkRequest::Table(request) if has_state => {
                let version = self.version.clone();
                Output::Inspector(InspectorInput::ReadTable { address, request, new_id, version })
            }
            BulkRequest::Restore(_) | BulkRequest::Table(_) => {
                let reason = self.consensus.not_ready_reason.as_deref().unwrap_or("it has loaded no state");
                let message = format!("node {} is not ready: {reason}", self.name);
                return outbox.refuse_admin(address, CallError::system(SystemCode::Unavailable, message));
            }
        };
        outbox.push(output);
    }
}
