//! The writer of a map, and its immutable snapshots.

use crate::compact_bytes::CompactBytes;
use crate::{Cursor, Direction, KeyRange, Map, OrderError, SortedRun, TreeView};

/// The one writer of an ordered map.
#[derive(Default)]
pub struct Tree {
    map: Map,
}

/// The contents of a [`Tree`] at one moment. It is cheap to clone, and may outlive the tree.
#[derive(Clone, Default)]
pub struct Snapshot {
    map: Map,
}

impl Tree {
    /// Creates an empty tree.
    pub fn new() -> Self {
        Self::default()
    }

    /// Builds a tree from `runs`, which may be in any order but must not overlap.
    pub fn from_sorted_runs(mut runs: Vec<SortedRun>) -> Result<Self, OrderError> {
        runs.retain(|run| !run.entries.is_empty());
        runs.sort_by(|left, right| left.entries[0].0.cmp(&right.entries[0].0));
        let mut map = Map::new();
        for run in runs {
            if map.get_max().is_some_and(|(last_key, _)| *last_key >= run.entries[0].0) {
                return Err(OrderError::OverlappingRuns);
            }
            map.extend(run.entries);
        }
        Ok(Self { map })
    }

    /// Sets the value of `key`, and returns whether the key already had one.
    pub fn insert(&mut self, key: &[u8], value: &[u8]) -> bool {
        self.map.insert(CompactBytes::new(key), CompactBytes::new(value)).is_some()
    }

    /// Removes `key`, and returns whether it was present.
    pub fn remove(&mut self, key: &[u8]) -> bool {
        self.map.remove(key).is_some()
    }

    /// Returns the current contents. Later writes copy the nodes that the snapshot shares.
    ///
    /// The borrow is exclusive because a snapshot ends the writer's current version.
    pub fn take_snapshot(&mut self) -> Snapshot {
        Snapshot { map: self.map.clone() }
    }
}

macro_rules! implement_reads {
    ($name:ident) => {
        impl $name {
            /// Returns a borrowed reader, which has the same type for a tree and a snapshot.
            #[inline]
            pub fn as_view(&self) -> TreeView<'_> {
                TreeView { map: &self.map }
            }

            /// Returns the value of `key`.
            #[inline]
            pub fn get(&self, key: &[u8]) -> Option<&[u8]> {
                self.as_view().get(key)
            }

            /// Returns a cursor over the entries in `range`.
            pub fn range(&self, range: KeyRange<'_>, direction: Direction) -> Cursor<'_> {
                self.as_view().range(range, direction)
            }

            /// Returns the number of entries.
            pub fn len(&self) -> usize {
                self.map.len()
            }

            /// Returns whether there are no entries.
            pub fn is_empty(&self) -> bool {
                self.map.is_empty()
            }
        }
    };
}

implement_reads!(Tree);
implement_reads!(Snapshot);
