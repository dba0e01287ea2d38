//! Counts the large records that are not yet applied.
//!
//! Records never overtake one another, so every byte in the pipeline delays all later calls. Work with a large record
//! therefore waits, before it is ordered, until the previous large records have been applied.

use std::collections::VecDeque;

use curlew_types::Seq;

/// A record of this size is large.
pub(super) const MIN_LARGE_BYTES: usize = 64 << 10;
/// No large record is added while this much of them is pending.
const MAX_PENDING_BYTES: usize = 512 << 10;

/// The number and the size of each. The limit on pending bytes keeps them few.
#[derive(Default)]
pub(super) struct LargeRecords(VecDeque<(Seq, usize)>);

impl LargeRecords {
    /// Counts the record `seq` if it is large.
    pub fn insert_record(&mut self, seq: Seq, size_bytes: usize) {
        self.0.extend((size_bytes >= MIN_LARGE_BYTES).then_some((seq, size_bytes)));
    }

    pub fn remove_through(&mut self, applied_seq: Seq) {
        self.0.retain(|(seq, _)| *seq > applied_seq);
    }

    pub fn is_full(&self) -> bool {
        self.0.iter().map(|(_, size_bytes)| size_bytes).sum::<usize>() >= MAX_PENDING_BYTES
    }
}
