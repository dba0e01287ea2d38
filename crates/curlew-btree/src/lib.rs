//! Versioned ordered maps of byte keys to byte values: packed copy-on-write B+trees.
//!
//! One [`Forest`] is the only writer of a set of trees, and any thread may read the [`Snapshot`]s that
//! it hands out, without locks. Values are borrowed slices, and a [`Cursor`] lends each key only until
//! it moves, because keys are prefix-compressed. `journal/ordered-map.md` and `journal/state-in-place.md`
//! explain the design.
//!
//! # Safety
//! Every `unsafe` block relies on three invariants:
//! 1. A node is modified only in the version in which it was born, which no snapshot has. Only its atomic
//!    overrides, which are outside its bytes, change later. So do cells, as `cell_slots` describes.
//! 2. A node or a cell is retired once, when the forest stops referring to it, and is freed only when no
//!    snapshot between its birth and its retirement is left.
//! 3. The memory of a dropped forest is freed with its last snapshot.

#![allow(unsafe_code)]

mod cell;
mod cell_index;
mod cell_slots;
#[cfg(test)]
mod cell_tests;
mod cursor;
mod editor;
mod entry_buffer;
mod forest;
mod loader;
mod mapping;
mod memory;
mod node;
#[cfg(any(test, feature = "oracles"))]
pub mod oracles;
mod overrides;
mod prefetch;
mod region;
mod slab;
#[cfg(test)]
mod tests;
mod view;

// `cell_slots` takes its atomics from its parent module.
use std::sync::atomic;

pub use cell_index::set_hash_seed;
pub use cursor::{Cursor, Direction, KeyRange};
pub use editor::Change;
pub use forest::{Forest, Snapshot};
pub use loader::{ForestLoader, LoadError};
pub use mapping::supply_tree_memory;
pub use memory::{MemoryConfig, MemoryUsage};
pub use node::{prefetch_spare_capacity, prefetch_value};
pub use prefetch::FoundValues;
pub use region::{BufferWriter, SharedBuffer};
pub use view::{TreeId, TreeView};

/// The length of the longest key. Three keys must fit within a node's 16-bit offsets.
pub const MAX_KEY_BYTES: usize = 20 << 10;
