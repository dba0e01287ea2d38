//! Checkpoints of ordered byte maps: a manifest, and compressed key-range files named by their content.

mod manifest;
mod range_file;
mod store;
mod writer;

pub use manifest::{KeyBounds, Manifest, RangeInfo};
pub use range_file::RangeEntries;
pub(crate) use range_file::compute_hash;
pub use store::{Checkpoint, CheckpointStore};
pub use writer::{CheckpointConfig, CheckpointSource, CheckpointWriter, WriterStep};
