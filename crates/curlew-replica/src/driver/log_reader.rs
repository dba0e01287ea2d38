//! Finds the retained batches that hold a range of records.

use bytes::Bytes;
use curlew_consensus::{Consensus, EntryPayload};
use curlew_state::Batch;
use curlew_types::{LogIndex, Seq};

use crate::inspector::{collect_page_batches, get_first_seq};

fn read_batches(consensus: &Consensus, first_index: u64) -> impl Iterator<Item = (LogIndex, Bytes)> {
    consensus.read_committed(LogIndex(first_index)).filter_map(|entry| match entry.payload {
        EntryPayload::Data(bytes) => {
            Some((entry.index, Batch::decompress(&bytes).expect("a committed batch can be decompressed")))
        }
        EntryPayload::Empty | EntryPayload::Epoch(_) => None,
    })
}

/// Returns the first and the last sequence number of the batch in a log entry's `data`.
pub(crate) fn read_seq_range(data: &Bytes) -> Option<(u64, u64)> {
    let bytes = Batch::decompress(data).ok()?;
    let records = Batch::decode(&bytes).ok()?.records;
    Some((records.first()?.seq.0, records.last()?.seq.0))
}

/// Returns a page of batches, from the last one that starts at or before `from`, or else the oldest.
pub(super) fn find_batches(consensus: &Consensus, from: Option<Seq>) -> Vec<Bytes> {
    let (mut low, mut high) = (0, consensus.get_status().commit_index.0);
    while let Some(from) = from.filter(|_| low < high) {
        let middle = high - (high - low) / 2;
        match read_batches(consensus, middle).next() {
            Some((index, bytes)) if index.0 <= high && get_first_seq(&bytes) <= from => low = index.0,
            _ => high = middle - 1,
        }
    }
    collect_page_batches(read_batches(consensus, low).map(|(_, bytes)| bytes))
}
