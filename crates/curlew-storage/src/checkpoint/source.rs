//! What a checkpoint is written from.

use std::ops::ControlFlow;

use super::manifest::KeyBounds;

/// An immutable set of ordered byte maps, called trees.
pub trait CheckpointSource {
    /// Returns the ids of the trees, in any order. Empty trees may be left out.
    fn get_tree_ids(&self) -> Vec<u32>;

    /// Calls `visit` with each key and value of `tree` within `bounds`, in ascending order, until it breaks.
    fn scan_range(
        &self,
        tree: u32,
        bounds: KeyBounds<'_>,
        visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<()>,
    );

    /// Returns a version that a later source gets in [`CheckpointSource::is_range_unchanged`]. The store
    /// holds it in memory only, and forgets it when it installs a transferred checkpoint.
    fn get_version(&self) -> Option<u64> {
        None
    }

    /// Returns true only if no entry within `bounds` was added, changed or removed since the source that
    /// had `version`. Otherwise the range is scanned, and is still shared if its hash is the same.
    fn is_range_unchanged(&self, _tree: u32, _bounds: KeyBounds<'_>, _version: u64) -> bool {
        false
    }
}
