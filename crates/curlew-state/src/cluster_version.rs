//! The replicated cluster version, which selects the formats that every node writes. It only rises.

use curlew_types::{ClusterVersion, Payload, Seq};

use crate::{Effect, Origin, Overlay, Version};

/// The key of the version in `METADATA_TREE`. It is absent at [`ClusterVersion::FIRST`], and no format may move it.
pub(crate) const CLUSTER_VERSION_KEY: &[u8] = b"c";

impl Version {
    /// Returns the cluster version.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.metadata().cluster_version
    }

    /// Returns the cluster version of the records that a leader adds to this state. A cluster without a record has nothing that
    /// an older release must read, so it starts at the latest version, which the format of its first batch then sets.
    pub fn get_version_of_next_record(&self) -> ClusterVersion {
        if self.seq() == Seq(0) { ClusterVersion::LATEST } else { self.get_cluster_version() }
    }
}

impl Overlay {
    /// Returns the cluster version whose format and rules the next record has.
    pub fn get_cluster_version(&self) -> ClusterVersion {
        self.base().get_version_of_next_record()
    }

    /// Adds a record that raises the cluster version to `version`, unless one has been applied. Batches keep the
    /// previous format until that record is applied, so a truncated record leaves nothing that an older release cannot read.
    pub fn commit_cluster_version(&mut self, time_ms: u64, version: ClusterVersion) {
        if version > self.get_cluster_version() {
            self.effects.push(&Effect::RaiseClusterVersion(version));
            self.append_record(time_ms, &Origin::Time, &Ok(Payload::NULL));
        }
    }
}
