//! An *archive*: copies of the state, called *bases*, and the log after them, in a directory or an S3 bucket.
//!
//! A *timeline* holds consecutive records of one history, with its bases. A gap in the log, a recovery, a restore and a
//! rollback each start the next timeline. `docs/internals/storage-format.md` describes the files, and `journal/archive.md` the design.

mod checked;
mod error;
mod files;
mod identity;
mod lock;
mod names;
mod parity;
mod plan;
mod point;
mod prune;
mod scrub;
mod sharing;
mod store;
#[cfg(test)]
mod tests;
mod time_check;
mod timeline;

pub use error::{ArchiveError, DecodeError};
pub use files::{BaseFile, HeadFile, LogFile, decode_file, encode_file};
pub use lock::WriterLock;
pub use names::{BaseName, LogName, TimelineName, format_range_path};
pub use parity::{ParityFile, ParityGroup};
pub use plan::{RestorePlan, plan_restore};
pub use point::{Point, format_time};
pub use prune::{Cutoff, PrunePlan, plan_prune};
pub use scrub::{ArchivePosition, Defect, LogRecords, Scrubber};
pub use sharing::RangePaths;
pub use store::{Store, Target};
pub use timeline::{Timeline, list_timelines};
