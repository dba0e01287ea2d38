//! Checkpoints of ordered byte maps: a manifest, and compressed key-range files named by their content.

mod manifest;
mod range_file;
mod source;
mod store;
mod writer;

pub(crate) use self::manifest::compute_hash;
pub use self::source::CheckpointSource;
pub use manifest::{KeyBounds, Manifest, RangeInfo};
pub use range_file::RangeEntries;
pub use store::{Checkpoint, CheckpointStore};
pub use writer::{CheckpointConfig, CheckpointWriter, WriterStep};
