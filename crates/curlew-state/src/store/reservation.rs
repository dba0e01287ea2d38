//! What a speculation read, in a form against which other records' writes are checked before they commit.

use super::TreeId;
use super::footprint::Footprint;
use super::write_log::Write;

/// With more scans than this, each counts as a read of its whole tree, so that a check stays short.
const MAX_RANGE_COUNT: usize = 64;

/// The keys and ranges that must stay unchanged if a repetition of a speculation is to be valid.
pub struct Reservation {
    /// Sorted.
    key_hashes: Vec<u64>,
    /// A tree, an inclusive start and an exclusive end.
    ranges: Vec<(TreeId, Vec<u8>, Option<Vec<u8>>)>,
}

impl Reservation {
    pub(crate) fn new(footprint: &Footprint) -> Self {
        let mut key_hashes = Vec::from_iter(footprint.list_read_hashes());
        key_hashes.sort_unstable();
        let has_many_ranges = footprint.list_read_ranges().nth(MAX_RANGE_COUNT).is_some();
        let mut ranges = Vec::from_iter(footprint.list_read_ranges().map(|(tree, range)| {
            if has_many_ranges {
                (tree, Vec::new(), None)
            } else {
                (tree, range.start.to_vec(), range.end.map(<[u8]>::to_vec))
            }
        }));
        ranges.sort_unstable();
        ranges.dedup();
        Self { key_hashes, ranges }
    }

    pub(super) fn covers_write(&self, write: &Write<'_>) -> bool {
        self.key_hashes.binary_search(&write.hash).is_ok()
            || self.ranges.iter().any(|(tree, start, end)| {
                *tree == write.tree
                    && **start <= *write.key
                    && end.as_deref().is_none_or(|end| write.key < end)
            })
    }

    /// Returns whether `footprint` writes to a reserved key or range.
    pub(crate) fn covers_footprint(&self, footprint: &Footprint) -> bool {
        footprint.list_writes(curlew_types::Seq(0)).any(|write| self.covers_write(&write))
    }
}
