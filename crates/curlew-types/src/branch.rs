//! Tells apart the records that share an epoch and their sequence numbers.
//!
//! Disks that are all rolled back to snapshots look like disks after a power loss, so the cluster goes on in its epoch
//! and assigns sequence numbers again. The first record of every leader's term therefore starts a *branch* with a
//! random name. Cursors name their branch, which exposes those of records that were lost.

use serde::{Deserialize, Serialize};

/// The name of a run of consecutive records.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Branch(pub u32);

impl Branch {
    /// The branch that a cluster starts in.
    pub const FIRST: Self = Self(0);
    /// The least name of a later branch. No event's index reaches it.
    const MIN_RANDOM: u32 = 1 << 31;

    /// Returns a later branch that is named after the bits of `random`.
    pub const fn from_random(random: u64) -> Self {
        Self(Self::MIN_RANDOM + (random % (u32::MAX - Self::MIN_RANDOM) as u64) as u32)
    }

    /// Returns whether [`Self::from_random`] can return it.
    pub const fn is_random(self) -> bool {
        self.0 >= Self::MIN_RANDOM && self.0 < u32::MAX
    }
}
