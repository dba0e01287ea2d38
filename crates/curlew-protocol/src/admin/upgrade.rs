//! The response of `curlew upgrade`.

use curlew_types::{ClusterVersion, NodeName, Release};
use serde::{Deserialize, Serialize};

/// Starts the message with which a deploy is refused during an upgrade.
pub const UPGRADE_IN_PROGRESS: &str = "an upgrade is in progress";

/// The cluster version, and the release of each process.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct UpgradeStatus {
    /// The cluster version.
    pub cluster_version: ClusterVersion,
    /// Each member that is not lost, with its release if it answered.
    pub members: Vec<(NodeName, Option<Release>)>,
    /// The standalone gateways that have a link to any of them. Those with equal names and releases are listed once.
    pub gateways: Vec<(NodeName, Release)>,
}

impl UpgradeStatus {
    /// Returns the version that finalizing leads to, which is the current one if no process supports the next.
    ///
    /// # Errors
    /// A message that names each process which prevents it.
    pub fn choose_final_version(&self) -> Result<ClusterVersion, String> {
        let next = self.cluster_version.get_next();
        let processes = (self.members.iter().map(|(name, release)| (name, release.as_ref())))
            .chain(self.gateways.iter().map(|(name, release)| (name, Some(release))));
        let has_upgrade =
            processes.clone().filter_map(|(_, release)| release).any(|release| release.versions.max >= next);
        let obstacles = Vec::from_iter(processes.filter_map(|(name, release)| {
            match release {
                None => Some(format!("{name} does not answer")),
                Some(Release { number, versions }) => (has_upgrade && versions.max < next)
                    .then(|| format!("{name} runs release {number}, which lacks cluster version {next}")),
            }
        }));
        if !obstacles.is_empty() {
            return Err(format!("cannot finalize: {}", obstacles.join("; ")));
        }
        Ok(if has_upgrade { next } else { self.cluster_version })
    }
}
