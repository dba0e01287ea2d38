//! The watches that `live-queries` adds to the peak, and the records of what they showed.
//!
//! A client watches one query for each of its rooms: `listDriverJobs` for a driver's, and `getZoneBoard` for a
//! zone's. A [`Room`](crate::app::Room) therefore also names a query. [`watcher`] records the results,
//! [`model`] computes the expected ones, [`check`] compares the two, and [`summary`] reports the delays.

mod board;
pub(crate) mod check;
pub(crate) mod model;
pub(crate) mod summary;
#[cfg(test)]
mod tests;
pub(crate) mod watcher;

use curlew_types::Seq;
use serde::{Deserialize, Serialize};

use crate::app::Extension;
use crate::history::Digest;

pub(crate) const EXTENSION: Extension =
    Extension { file_name: "zone-board.ts", text: include_str!("zone-board.ts") };

/// The default `limit` of `getZoneBoard`.
pub(crate) const DEFAULT_BOARD_ROW_COUNT: u32 = 50;

/// One thing that the client library told a client with watches.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WatchRecord {
    /// When it was told.
    pub received_us: u64,
    /// What it was told.
    pub notice: WatchNotice,
}

/// The content of a [`WatchRecord`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum WatchNotice {
    /// A watch has a new result, or has started or stopped being live.
    Snapshot {
        /// The watch, as an index into the listener's rooms.
        index: u16,
        /// The record at which the result holds.
        seq: Seq,
        /// The result, or `None` if load or a fault made the query fail.
        result: Option<Digest>,
        /// Whether later [`Self::LiveCursor`] notices apply to the watch.
        is_live: bool,
    },
    /// Every live watch has its result at this record.
    LiveCursor(Seq),
    /// The client's own mutation was answered from this record.
    MutationReply(Seq),
}
