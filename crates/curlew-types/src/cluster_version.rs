//! The version of everything that two processes must agree on, and the range of versions that a build supports.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Whether this build also supports a made-up next version. The `curlew` binary does not compile if it does.
pub const HAS_TEST_VERSION: bool = cfg!(feature = "test-next-version");

/// Numbers the sets of messages and stored formats. No process sends or stores anything that is newer than the
/// replicated version, which `curlew upgrade finalize` raises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClusterVersion(pub u32);

impl ClusterVersion {
    /// The version of the releases whose handshake has no version range.
    pub const UNVERSIONED: Self = Self(0);
    /// The version of release 0.4.0, and of a state that stores none.
    pub const FIRST: Self = Self(1);
    /// The version of release 0.5.0.
    pub const SECOND: Self = Self(2);
    /// The version of this release, and of each cluster that it creates.
    pub const LATEST: Self = Self::SECOND;

    /// Returns the version after this one.
    pub const fn get_next(self) -> Self {
        Self(self.0.saturating_add(1))
    }

    /// Returns whether the formats of the made-up next version apply. It is constant outside the test build.
    #[inline]
    pub const fn is_test_version(self) -> bool {
        HAS_TEST_VERSION && self.0 > Self::LATEST.0
    }
}

impl Default for ClusterVersion {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for ClusterVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// An inclusive range of cluster versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionRange {
    /// The oldest version.
    pub min: ClusterVersion,
    /// The newest version.
    pub max: ClusterVersion,
}

impl VersionRange {
    /// The versions that this build supports.
    pub const SUPPORTED: Self = Self {
        min: ClusterVersion::FIRST,
        max: if HAS_TEST_VERSION { ClusterVersion::LATEST.get_next() } else { ClusterVersion::LATEST },
    };

    /// Fails if `version` is newer than this range.
    pub fn check_version(self, version: ClusterVersion) -> Result<(), UnsupportedVersion> {
        if version <= self.max { Ok(()) } else { Err(UnsupportedVersion { version, supported: self }) }
    }

    /// Returns the range that contains only `version`.
    pub const fn from_version(version: ClusterVersion) -> Self {
        Self { min: version, max: version }
    }

    /// Returns the newest version that is in both ranges, or `None` if they are disjoint.
    pub fn negotiate_version(self, other: Self) -> Option<ClusterVersion> {
        Some(self.max.min(other.max)).filter(|version| *version >= self.min.max(other.min))
    }
}

impl fmt::Display for VersionRange {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.min == self.max {
            write!(formatter, "{}", self.min)
        } else {
            write!(formatter, "{} to {}", self.min, self.max)
        }
    }
}

/// What one process runs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Release {
    /// The number that `curlew --version` prints.
    pub number: String,
    /// The cluster versions that it supports.
    pub versions: VersionRange,
}

impl Release {
    /// Returns the release of this build.
    pub fn get_current() -> Self {
        let suffix = if HAS_TEST_VERSION { "+next" } else { "" };
        Self { number: format!("{}{suffix}", env!("CARGO_PKG_VERSION")), versions: VersionRange::SUPPORTED }
    }
}

/// A process is too old for its cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "an upgrade to cluster version {version} was finalized, and this binary supports only cluster version {supported}; run the newer release"
)]
pub struct UnsupportedVersion {
    version: ClusterVersion,
    supported: VersionRange,
}
