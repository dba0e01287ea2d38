//! Keeps a shard from going back to an epoch that a recovery has retired, or over to one that may lack its writes.
//!
//! A gateway never seals itself or a node. It follows an epoch that retires its own, and uses no node of any other.

use curlew_protocol::link::{LinkStatus, UnavailableReason};
use curlew_types::{Epoch, Lineage};

#[derive(Default)]
pub(super) struct FollowedEpoch {
    lineage: Option<Lineage>,
}

impl FollowedEpoch {
    pub fn get_lineage(&self) -> Option<&Lineage> {
        self.lineage.as_ref()
    }

    /// Follows the epoch of `status`, which is from a node of the shard's cluster, or else marks that node as
    /// unavailable. Returns the epoch that the shard has left, if it has.
    pub fn review_status(&mut self, status: &mut LinkStatus) -> Option<Epoch> {
        // Only a node that serves is sure to be in an epoch that has formed.
        if status.unavailable.is_some() {
            return None;
        }
        match &self.lineage {
            Some(lineage) if *lineage == status.lineage => None,
            Some(Lineage { cluster_id, epoch, .. })
                if *cluster_id == status.lineage.cluster_id && !status.lineage.contains_epoch(*epoch) =>
            {
                status.unavailable = Some(UnavailableReason::NoMajority);
                status.node.ready = false;
                status.node.detail = Some(format!(
                    "the gateway has served epoch {epoch}, which the epoch of {} has not retired",
                    status.node.name
                ));
                None
            }
            _ => {
                let previous = self.lineage.replace(status.lineage.clone())?;
                (previous.epoch != status.lineage.epoch).then_some(previous.epoch)
            }
        }
    }
}
