//! What a speculative transaction read and wrote, packed for another thread to validate and install.

use curlew_types::Seq;

use super::TreeId;
use super::write_log::Write;
use crate::read_set::{ReadInputs, ReadSet, TrackedReads, TreeSet};

/// The length that stands for an absent second part.
const ABSENT_LENGTH: u32 = u32::MAX;

/// A tree, a key, and a second part: a range's end or a write's value.
pub(crate) type Access<'a> = (TreeId, &'a [u8], Option<&'a [u8]>);

pub(crate) fn append_access(bytes: &mut Vec<u8>, (tree, key, second): Access<'_>) {
    let header = [tree, key.len() as u32, second.map_or(ABSENT_LENGTH, |second| second.len() as u32)];
    bytes.extend_from_slice(header.map(u32::to_le_bytes).as_flattened());
    bytes.extend_from_slice(key);
    bytes.extend_from_slice(second.unwrap_or_default());
}

/// Removes the access at the start of `bytes`.
#[inline]
fn take_access<'a>(bytes: &mut &'a [u8]) -> Option<Access<'a>> {
    let mut read_word = || Some(u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?));
    let (tree, key_length, second_length) = (read_word()?, read_word()?, read_word()?);
    let key = bytes.split_off(..key_length as usize)?;
    let second = (second_length != ABSENT_LENGTH).then(|| bytes.split_off(..second_length as usize));
    Some((tree, key, second.flatten()))
}

pub(crate) fn list_accesses(mut bytes: &[u8]) -> impl Iterator<Item = Access<'_>> {
    std::iter::from_fn(move || take_access(&mut bytes))
}

/// The keys, ranges and predictions that were read, the writes and the encoded record, in one allocation.
pub(crate) struct PackedRun {
    bytes: Box<[u8]>,
    ranges_offset: usize,
    predictions_offset: usize,
    writes_offset: usize,
    record_offset: usize,
}

impl PackedRun {
    pub(super) fn new<'a>(
        reads: TrackedReads<'_>,
        predictions: &[u8],
        writes: impl Iterator<Item = Write<'a>> + Clone,
        record: &[u8],
    ) -> Self {
        /// A write's hash and the header of its access.
        const WRITE_HEADER_BYTES: usize = 8 + 12;
        let count_bytes =
            |write: Write<'_>| WRITE_HEADER_BYTES + write.key.len() + write.value.map_or(0, <[u8]>::len);
        let ranges_offset = reads.key_hashes.len();
        let predictions_offset = ranges_offset + reads.ranges.len();
        let writes_offset = predictions_offset + predictions.len();
        let record_offset = writes_offset + writes.clone().map(count_bytes).sum::<usize>();
        let mut bytes = Vec::with_capacity(record_offset + record.len());
        for part in [reads.key_hashes, reads.ranges, predictions] {
            bytes.extend_from_slice(part);
        }
        for Write { hash, tree, key, value, .. } in writes {
            bytes.extend_from_slice(&hash.to_le_bytes());
            append_access(&mut bytes, (tree, key, value));
        }
        assert_eq!(bytes.len(), record_offset);
        bytes.extend_from_slice(record);
        Self { bytes: bytes.into(), ranges_offset, predictions_offset, writes_offset, record_offset }
    }

    pub(super) fn get_reads(&self) -> TrackedReads<'_> {
        let (key_hashes, ranges) = self.bytes[..self.predictions_offset].split_at(self.ranges_offset);
        TrackedReads { key_hashes, ranges }
    }

    pub(crate) fn create_read_set(&self) -> ReadSet {
        ReadSet::new(self.get_reads(), TreeSet::ALL, ReadInputs::default())
    }

    /// Returns whether the run writes to a key that `reads` covers.
    pub(crate) fn has_written_to(&self, reads: &ReadSet) -> bool {
        self.list_writes(Seq(0)).any(|write| reads.covers_key(write.hash, write.tree, write.key))
    }

    pub(super) fn list_read_predictions(&self) -> impl Iterator<Item = Access<'_>> {
        list_accesses(&self.bytes[self.predictions_offset..self.writes_offset])
    }

    /// Returns the writes, as those of record `seq`.
    pub(super) fn list_writes(&self, seq: Seq) -> impl Iterator<Item = Write<'_>> {
        let mut bytes = &self.bytes[self.writes_offset..self.record_offset];
        std::iter::from_fn(move || {
            let hash = u64::from_le_bytes(*bytes.split_off(..8)?.first_chunk()?);
            let (tree, key, value) = take_access(&mut bytes)?;
            Some(Write { seq, hash, tree, key, value })
        })
    }

    pub(crate) fn list_written_keys(&self, tree: TreeId) -> impl Iterator<Item = &[u8]> {
        self.list_writes(Seq(0)).filter(move |write| write.tree == tree).map(|write| write.key)
    }

    pub(crate) fn get_record(&self) -> &[u8] {
        &self.bytes[self.record_offset..]
    }

    pub(crate) fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }
}
