//! Relates an epoch to the other epochs of its cluster.
//!
//! An epoch's upper bits are a tag of its cluster. A node can therefore tell three kinds of other epochs apart: one that
//! its own has retired, one of another cluster, as before a restore, and one of its own cluster that it does not know.
//! The last may hold acknowledged writes that the node lacks, so a client that comes from it gets no data.

use serde::{Deserialize, Serialize};

use crate::{CallError, Epoch, SystemCode};

/// The bits of an epoch that are those of its cluster's id. The other 40 are random.
const CLUSTER_TAG_MASK: u64 = u64::MAX << 40;

impl Epoch {
    /// Returns a new epoch of the cluster `cluster_id`. It is never 0, the epoch of the empty state.
    pub fn from_random(cluster_id: u64, random: u64) -> Self {
        Self(cluster_id & CLUSTER_TAG_MASK | (random & !CLUSTER_TAG_MASK).max(1))
    }
}

/// An epoch, with its cluster and the epochs that it replaces.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lineage {
    /// The id that `init` or `restore` drew.
    pub cluster_id: u64,
    /// The current epoch. One that an earlier release started has no cluster tag.
    pub epoch: Epoch,
    /// The epochs that the current one has retired.
    pub retired_epochs: Vec<Epoch>,
}

impl Lineage {
    /// Returns whether `epoch` is the current epoch or a retired one.
    pub fn contains_epoch(&self, epoch: Epoch) -> bool {
        epoch == self.epoch || self.retired_epochs.contains(&epoch)
    }

    /// Returns whether a release without cluster tags has recovered the cluster, and so started two of its epochs.
    pub fn has_untagged_recovery(&self) -> bool {
        let epochs = self.retired_epochs.iter().chain([&self.epoch]);
        epochs.filter(|epoch| (epoch.0 ^ self.cluster_id) & CLUSTER_TAG_MASK != 0).nth(1).is_some()
    }

    /// Checks that a client that has seen `epoch` may be served in the current epoch.
    ///
    /// # Errors
    /// `unknown_epoch` if `epoch` has this cluster's tag, and is neither current nor retired.
    pub fn check_epoch(&self, epoch: Epoch) -> Result<(), CallError> {
        if self.contains_epoch(epoch) || (epoch.0 ^ self.cluster_id) & CLUSTER_TAG_MASK != 0 {
            return Ok(());
        }
        let message = format!(
            "the request comes from epoch {epoch} of this cluster, which this node's epoch {} has not retired; \
             use a node that took part in the latest recovery",
            self.epoch
        );
        Err(CallError::system(SystemCode::UnknownEpoch, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CLUSTER_ID: u64 = 0x1234_5678_9abc_def0;

    #[test]
    fn only_an_unretired_epoch_of_the_same_cluster_is_refused() {
        let [retired, current, unknown] = [1, 2, 3].map(|random| Epoch::from_random(CLUSTER_ID, random));
        let (untagged, foreign) = (Epoch(77), Epoch::from_random(!CLUSTER_ID, 3));
        for epoch in [current, untagged] {
            let lineage = Lineage { cluster_id: CLUSTER_ID, epoch, retired_epochs: vec![retired] };
            for accepted in [epoch, retired, untagged, foreign] {
                assert_eq!(lineage.check_epoch(accepted), Ok(()));
            }
            let error = lineage.check_epoch(unknown).unwrap_err();
            assert_eq!(error.system_code(), Some(SystemCode::UnknownEpoch));
        }
    }

    #[test]
    fn a_new_epoch_is_never_that_of_the_empty_state() {
        assert_ne!(Epoch::from_random(0, 0), Epoch::default());
    }
}
