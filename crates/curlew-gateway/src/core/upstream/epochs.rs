//! Keeps a shard from going back to an epoch that a recovery has retired, or over to one that may lack its writes.
//!
//! A gateway never seals itself or a node. It follows an epoch that retires its own, and uses no node of any other.
//! Each shard has its own links, so the first one that meets a new epoch tells the others.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use curlew_protocol::link::{LinkStatus, UnavailableReason};
use curlew_types::{Epoch, Lineage};

/// The newest epoch that any shard of one gateway has followed.
#[derive(Debug, Default)]
pub struct SharedEpoch {
    lineage: Mutex<Option<Lineage>>,
    /// Counts the changes of `lineage`, so that a shard can check for one without the lock.
    revision: AtomicU64,
}

pub(super) struct FollowedEpoch {
    lineage: Option<Lineage>,
    shared: Arc<SharedEpoch>,
    /// The last revision of `shared` that the shard has read.
    shared_revision: u64,
}

/// Returns whether `next` is of the cluster of `current`, and neither is nor has retired its epoch.
fn lacks_epoch(next: &Lineage, current: &Lineage) -> bool {
    next.cluster_id == current.cluster_id && !next.contains_epoch(current.epoch)
}

impl FollowedEpoch {
    pub fn new(shared: Arc<SharedEpoch>) -> Self {
        Self { lineage: None, shared, shared_revision: 0 }
    }

    /// Follows the epoch of another shard, if that has retired this shard's. Returns the epoch that it has left.
    pub fn follow_other_shards(&mut self) -> Option<Epoch> {
        let revision = self.shared.revision.load(Ordering::Acquire);
        if std::mem::replace(&mut self.shared_revision, revision) == revision {
            return None;
        }
        let newest = self.shared.lineage.lock().expect("no holder panics").clone()?;
        let is_successor =
            |own: &Lineage| newest.cluster_id == own.cluster_id && newest.contains_epoch(own.epoch);
        if self.lineage.as_ref().is_none_or(is_successor) { self.replace_lineage(newest) } else { None }
    }

    /// Returns the previous epoch, if it differs.
    fn replace_lineage(&mut self, lineage: Lineage) -> Option<Epoch> {
        let epoch = lineage.epoch;
        self.lineage.replace(lineage).map(|previous| previous.epoch).filter(|previous| *previous != epoch)
    }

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
            Some(lineage @ Lineage { epoch, .. }) if lacks_epoch(&status.lineage, lineage) => {
                status.unavailable = Some(UnavailableReason::NoMajority);
                status.node.ready = false;
                status.node.detail = Some(format!(
                    "the gateway has served epoch {epoch}, which the epoch of {} has not retired",
                    status.node.name
                ));
                None
            }
            _ => {
                let mut newest = self.shared.lineage.lock().expect("no holder panics");
                if newest.as_ref().is_none_or(|newest| !lacks_epoch(&status.lineage, newest)) {
                    *newest = Some(status.lineage.clone());
                    self.shared.revision.fetch_add(1, Ordering::Release);
                }
                drop(newest);
                self.replace_lineage(status.lineage.clone())
            }
        }
    }
}
