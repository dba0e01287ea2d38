//! Describes the epoch of a prefix of the log to the layers above consensus.

use curlew_types::{Epoch, Lineage};

use crate::AppliedState;

impl AppliedState {
    /// Returns the epoch that the prefix ends in, with the epochs that it has retired.
    pub fn get_lineage(&self) -> Lineage {
        let retired_epochs = self.membership.forks.iter().map(|fork| Epoch(fork.history.epoch)).collect();
        Lineage { cluster_id: self.get_cluster_id(), epoch: self.get_epoch(), retired_epochs }
    }
}
