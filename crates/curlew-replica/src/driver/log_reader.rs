//! Finds the retained batches that hold a range of records.

use bytes::Bytes;
use curlew_consensus::{Consensus, EntryPayload};
use curlew_state::Batch;
use curlew_types::{LogIndex, Seq};

/// A page ends with the batch that takes it past this size.
const TARGET_PAGE_BYTES: usize = 512 << 10;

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

fn get_first_seq(bytes: &[u8]) -> Seq {
    Batch::decode(bytes).expect("a committed batch can be decoded").records[0].seq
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
    let mut page_bytes = 0;
    let take_batch = |(_, bytes): (LogIndex, Bytes)| {
        let is_full = page_bytes >= TARGET_PAGE_BYTES;
        page_bytes += bytes.len();
        (!is_full).then_some(bytes)
    };
    read_batches(consensus, low).map_while(take_batch).collect()
}
