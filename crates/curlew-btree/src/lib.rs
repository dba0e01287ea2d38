//! The versioned ordered map of byte keys to byte values.
//!
//! One [`Tree`] is the only writer, and any thread may read the [`Snapshot`]s that it hands out.
//! The API exposes no stored object: values are borrowed slices, and a [`Cursor`] lends each key
//! only until it moves. That leaves the node layout free to pack entries and compress keys.

mod compact_bytes;
mod sorted_run;
mod tree;
mod view;

pub use sorted_run::{OrderError, SortedRun};
pub use tree::{Snapshot, Tree};
pub use view::{Cursor, Direction, KeyRange, TreeView};

type Map = imbl::OrdMap<compact_bytes::CompactBytes, compact_bytes::CompactBytes>;
