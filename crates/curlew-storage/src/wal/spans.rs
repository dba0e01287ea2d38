//! Tracks which file holds each durable entry, in a few bytes for each segment.
//!
//! A segment is *live* while the marker lists it. Compaction *retires* it: the file gets a name that states its entries,
//! and only a start without a checkpoint that covers it reads it again.

use std::collections::VecDeque;

use curlew_types::LogIndex;

use super::batch::WalBatch;
use crate::file_name::FileName;

/// The entries of the log that one segment holds. The file may also hold entries that were replaced since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SegmentSpan {
    /// The first entry. It is `last_index + 1` if there is none.
    pub first_index: LogIndex,
    /// The last entry.
    pub last_index: LogIndex,
    /// The offset at which the durable frames end.
    pub used_bytes: u64,
    /// The segment's number, until it is retired.
    number: Option<u64>,
}

impl SegmentSpan {
    /// Returns whether the log no longer needs the segment to start.
    pub fn is_retired(&self) -> bool {
        self.number.is_none()
    }

    pub(super) fn is_empty(&self) -> bool {
        self.first_index > self.last_index
    }

    pub(super) fn get_file_name(&self) -> FileName {
        self.number.map_or_else(|| self.get_retired_name(), FileName::Segment)
    }

    pub(super) fn get_retired_name(&self) -> FileName {
        let (first_index, last_index) = (self.first_index.0, self.last_index.0);
        FileName::RetiredSegment { first_index, last_index, used_bytes: self.used_bytes }
    }
}

/// The retired segments and then the live ones that have a frame, each in ascending order.
#[derive(Default)]
pub(super) struct Spans(VecDeque<SegmentSpan>);

impl Spans {
    /// Starts with the retired segments among the sorted `names`.
    pub fn from_retired_files(names: &[FileName]) -> Self {
        let spans = names.iter().filter_map(|name| {
            let FileName::RetiredSegment { first_index, last_index, used_bytes } = *name else { return None };
            let (first_index, last_index) = (LogIndex(first_index), LogIndex(last_index));
            Some(SegmentSpan { first_index, last_index, used_bytes, number: None })
        });
        Self(spans.collect())
    }

    /// Adds the segment `number`, whose first frame follows the entry at `last_index`.
    pub fn begin_segment(&mut self, number: u64, last_index: LogIndex) {
        let first_index = LogIndex(last_index.0.saturating_add(1));
        self.0.push_back(SegmentSpan { first_index, last_index, used_bytes: 0, number: Some(number) });
    }

    /// Adds a durable frame of the last segment, which holds `batches` and ends at `end_offset`.
    pub fn add_frame(&mut self, batches: &[WalBatch], end_offset: usize) {
        for batch in batches {
            if let Some(base) = batch.reset {
                self.discard_live_entries(base.index);
            }
            let Some((first, last)) = batch.entries.first().zip(batch.entries.last()) else { continue };
            let is_replaced = |span: &&mut SegmentSpan| span.last_index >= first.index;
            for span in self.list_live_mut().take_while(is_replaced) {
                span.first_index = span.first_index.min(first.index);
                span.last_index = LogIndex(first.index.0.saturating_sub(1));
            }
            self.0.back_mut().expect("a frame is in a segment").last_index = last.index;
        }
        self.0.back_mut().expect("a frame is in a segment").used_bytes = end_offset as u64;
    }

    /// Empties the live segments, because the log restarts after `base_index`.
    pub fn discard_live_entries(&mut self, base_index: LogIndex) {
        for span in self.list_live_mut() {
            (span.first_index, span.last_index) = (LogIndex(base_index.0.saturating_add(1)), base_index);
        }
    }

    /// Returns the live segments, newest first.
    fn list_live_mut(&mut self) -> impl Iterator<Item = &mut SegmentSpan> {
        self.0.iter_mut().rev().take_while(|span| !span.is_retired())
    }

    pub fn get_live(&self, number: u64) -> Option<SegmentSpan> {
        self.0.iter().rfind(|span| span.number == Some(number)).copied()
    }

    /// Notes that the file of the live segment `renamed` now has its retired name.
    pub fn mark_retired(&mut self, renamed: SegmentSpan) {
        if let Some(span) = self.list_live_mut().find(|span| span.number == renamed.number) {
            *span = SegmentSpan { number: None, ..renamed };
        }
    }

    pub fn remove_file(&mut self, name: FileName) {
        self.0.retain(|span| span.get_file_name() != name);
    }

    /// Returns the segments that a gap separates from the log's end, and those after the last gap.
    pub fn split_at_last_gap(&mut self) -> (&[SegmentSpan], &[SegmentSpan]) {
        let spans = &*self.0.make_contiguous();
        let is_gap =
            |pair: &[SegmentSpan]| pair[0].last_index.0.checked_add(1) != Some(pair[1].first_index.0);
        spans.split_at(spans.windows(2).rposition(is_gap).map_or(0, |position| position + 1))
    }
}
