//! Keeps a shard from going back to an epoch that a recovery has retired, or over to one that may lack its writes.
//!
//! A gateway never seals itself or a node. It follows an epoch that retires its own, and uses no node of any other.
//! Each shard has its own links, so the first one that meets a new epoch tells the others.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use curlew_protocol::link::{LinkStatus, UnavailableReason};
use curlew_types::{Epoch, Lineage};

/// Keeps the recovered epochs that a gateway has followed across its restarts.
pub trait EpochStore: std::fmt::Debug + Send + Sync {
    /// Returns the epochs that earlier processes stored, of any cluster.
    fn get_initial_lineages(&self) -> &[Lineage];

    /// Makes `lineage` durable. No shard serves its epoch before this returns.
    fn store_lineage(&self, lineage: &Lineage);
}

/// The newest epoch that any shard of one gateway has followed.
#[derive(Debug, Default)]
pub struct SharedEpoch {
    store: Option<Box<dyn EpochStore>>,
    lineage: Mutex<Option<Lineage>>,
    /// Counts the changes of `lineage`, so that a shard can check for one without the lock.
    revision: AtomicU64,
}

impl SharedEpoch {
    /// Creates the value for a gateway that remembers its epoch in `store`.
    pub fn with_store(store: Box<dyn EpochStore>) -> Self {
        Self { store: Some(store), ..Self::default() }
    }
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

    /// Returns why the node of `status` must not be used, if it lacks an epoch that the gateway has served.
    pub fn explain_refusal(&self, status: &LinkStatus) -> Option<String> {
        let stored = self.shared.store.iter().flat_map(|store| store.get_initial_lineages());
        let served = self.lineage.iter().chain(stored).find(|served| lacks_epoch(&status.lineage, served))?;
        Some(format!(
            "the gateway has served epoch {}, which the epoch of {} has not retired; if that recovery was abandoned, \
             delete the gateway's file node-gateway-*.json, and restart it",
            served.epoch, status.node.name
        ))
    }

    /// Follows the epoch of `status`, which is from a node of the shard's cluster, or else marks that node as
    /// unavailable. Returns the epoch that the shard has left, if it has.
    pub fn review_status(&mut self, status: &mut LinkStatus) -> Option<Epoch> {
        // Only a node that serves is sure to be in an epoch that has formed.
        if status.unavailable.is_some() || self.lineage.as_ref() == Some(&status.lineage) {
            return None;
        }
        if let Some(detail) = self.explain_refusal(status) {
            status.unavailable = Some(UnavailableReason::NoMajority);
            (status.node.ready, status.node.detail) = (false, Some(detail));
            return None;
        }
        let (lineage, mut newest) = (&status.lineage, self.shared.lineage.lock().expect("no holder panics"));
        if newest.as_ref().is_none_or(|newest| newest != lineage && !lacks_epoch(lineage, newest)) {
            // A cluster's first epoch excludes no other.
            if let Some(store) = self.shared.store.as_ref().filter(|_| !lineage.retired_epochs.is_empty()) {
                store.store_lineage(lineage);
            }
            *newest = Some(lineage.clone());
            self.shared.revision.fetch_add(1, Ordering::Release);
        }
        drop(newest);
        self.replace_lineage(lineage.clone())
    }
}
