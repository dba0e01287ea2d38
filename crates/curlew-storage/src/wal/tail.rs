//! Tracks the end of the durable log, and the segments from which a replay could start.

use std::collections::VecDeque;

use curlew_types::LogIndex;

use super::batch::{LogPosition, WalBatch};
use super::segment::SegmentStart;

/// The summary of the durable frames. Writing and replaying update it in the same way.
#[derive(Default)]
pub(super) struct LogTail {
    /// The last entry and the last state.
    pub end: SegmentStart,
    pub sync_count: u64,
    /// Segments from which a replay gives a correct suffix of the log, in ascending order.
    replay_starts: VecDeque<ReplayStart>,
}

struct ReplayStart {
    segment: u64,
    /// The last index that only earlier segments hold, or 0 if a reset has discarded their entries.
    base_index: LogIndex,
}

impl LogTail {
    pub fn begin_segment(&mut self, segment: u64) {
        self.replay_starts.push_back(ReplayStart { segment, base_index: self.end.last.index });
    }

    pub fn apply_batch(&mut self, batch: &WalBatch) {
        if batch.reset.is_some() {
            self.replay_starts.iter_mut().for_each(|start| start.base_index = LogIndex(0));
        }
        if let Some(first) = batch.entries.first() {
            // Such a segment's header names an entry that has now been replaced.
            while self.replay_starts.pop_back_if(|start| start.base_index >= first.index).is_some() {}
        }
        self.end.last = batch.get_last_position().unwrap_or(self.end.last);
        if batch.state.is_some() {
            self.end.state.clone_from(&batch.state);
        }
    }

    /// Returns the last segment from which a replay gives every entry after `through`.
    pub fn find_first_needed_segment(&mut self, through: LogIndex) -> Option<u64> {
        let position = self.replay_starts.iter().rposition(|start| start.base_index <= through)?;
        self.replay_starts.drain(..position);
        Some(self.replay_starts[0].segment)
    }

    /// Returns the base that a replay from the first needed segment has, unless a reset follows it.
    pub fn get_first_base_index(&self) -> LogIndex {
        self.replay_starts.front().map_or(LogIndex(0), |start| start.base_index)
    }
}

/// The indexes that the next batch may replace or extend.
#[derive(Clone, Copy)]
pub(super) struct IndexRange {
    pub base_index: LogIndex,
    pub last_index: LogIndex,
}

impl IndexRange {
    /// Returns the range after `batch`, or `None` if `batch` would leave a gap or replace the base.
    pub fn advance(self, batch: &WalBatch) -> Option<Self> {
        let reset_range = |LogPosition { index, .. }| Self { base_index: index, last_index: index };
        let range = batch.reset.map_or(self, reset_range);
        let Some(first) = batch.entries.first() else { return Some(range) };
        let is_valid = first.index > range.base_index
            && first.index.0 - 1 <= range.last_index.0
            && batch.entries.windows(2).all(|pair| pair[0].index.0.checked_add(1) == Some(pair[1].index.0));
        is_valid.then_some(Self { last_index: batch.entries.last()?.index, ..range })
    }
}
