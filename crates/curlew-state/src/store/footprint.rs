//! What a speculative transaction read and wrote, packed for another thread to validate and install.

use curlew_btree::KeyRange;
use curlew_types::Seq;

use super::TreeId;
use super::write_log::{Write, hash_key};

/// The length that stands for an absent second part.
const ABSENT_LENGTH: u32 = u32::MAX;
/// The size of the ranges that one speculation lists. Past it, a scan counts as a read of its whole tree.
const MAX_RANGE_LIST_BYTES: usize = 1 << 20;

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

/// The reads of the open record that its own writes did not answer.
#[derive(Default)]
pub(super) struct ReadSet {
    /// Two keys with one hash only cause a needless conflict.
    key_hashes: Vec<[u8; 8]>,
    ranges: Vec<u8>,
    /// Where the last scan's range starts in `ranges`, unless that scan counts as a read of its whole tree.
    last_range_offset: Option<usize>,
    /// The trees that `ranges` lists whole.
    whole_trees: Vec<TreeId>,
    /// The keys whose predicted values were read, with those values.
    predictions: Vec<u8>,
    pub has_read_seq: bool,
    pub has_read_time: bool,
}

impl ReadSet {
    pub fn add_key(&mut self, tree: TreeId, key: &[u8]) {
        let hash = hash_key(tree, key).to_le_bytes();
        // A procedure usually reads a row and then updates it.
        if !self.key_hashes.iter().rev().take(4).any(|other| *other == hash) {
            self.key_hashes.push(hash);
        }
    }

    pub fn add_range(&mut self, tree: TreeId, range: KeyRange<'_>) {
        let length = self.ranges.len();
        let is_listed = length + range.start.len() + range.end.map_or(0, <[u8]>::len) <= MAX_RANGE_LIST_BYTES;
        self.last_range_offset = is_listed.then_some(length);
        if is_listed {
            append_access(&mut self.ranges, (tree, range.start, range.end));
        } else if !self.whole_trees.contains(&tree) {
            self.whole_trees.push(tree);
            append_access(&mut self.ranges, (tree, &[], None));
        }
    }

    pub fn replace_last_range(&mut self, tree: TreeId, range: KeyRange<'_>) {
        if let Some(offset) = self.last_range_offset {
            self.ranges.truncate(offset);
            self.add_range(tree, range);
        }
    }

    pub fn add_prediction(&mut self, prediction: Access<'_>) {
        append_access(&mut self.predictions, prediction);
    }

    pub fn clear(&mut self) {
        self.key_hashes.clear();
        self.ranges.clear();
        self.whole_trees.clear();
        self.predictions.clear();
        (self.last_range_offset, self.has_read_seq, self.has_read_time) = (None, false, false);
    }
}

/// The keys, ranges and predictions that were read, the writes and the encoded record, in one allocation.
pub(crate) struct Footprint {
    bytes: Box<[u8]>,
    ranges_offset: usize,
    predictions_offset: usize,
    writes_offset: usize,
    record_offset: usize,
}

impl Footprint {
    pub(super) fn new<'a>(
        reads: &ReadSet,
        writes: impl Iterator<Item = Write<'a>> + Clone,
        record: &[u8],
    ) -> Self {
        /// A write's hash and the header of its access.
        const WRITE_HEADER_BYTES: usize = 8 + 12;
        let count_bytes =
            |write: Write<'_>| WRITE_HEADER_BYTES + write.key.len() + write.value.map_or(0, <[u8]>::len);
        let ranges_offset = reads.key_hashes.as_flattened().len();
        let predictions_offset = ranges_offset + reads.ranges.len();
        let writes_offset = predictions_offset + reads.predictions.len();
        let record_offset = writes_offset + writes.clone().map(count_bytes).sum::<usize>();
        let mut bytes = Vec::with_capacity(record_offset + record.len());
        for part in [reads.key_hashes.as_flattened(), &reads.ranges, &reads.predictions] {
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

    pub(super) fn list_read_hashes(&self) -> impl Iterator<Item = u64> {
        self.bytes[..self.ranges_offset].as_chunks().0.iter().copied().map(u64::from_le_bytes)
    }

    pub(super) fn list_read_ranges(&self) -> impl Iterator<Item = (TreeId, KeyRange<'_>)> {
        list_accesses(&self.bytes[self.ranges_offset..self.predictions_offset])
            .map(|(tree, start, end)| (tree, KeyRange { start, end }))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scans_past_the_size_of_the_list_count_as_reads_of_their_whole_trees() {
        let (mut reads, bound) = (ReadSet::default(), vec![7; 100_000]);
        for tree in [40, 41].repeat(50) {
            reads.add_range(tree, KeyRange::between(&bound, &bound));
            reads.replace_last_range(tree, KeyRange::between(&bound, &bound[1..]));
        }
        let footprint = Footprint::new(&reads, std::iter::empty(), &[]);
        assert!(footprint.get_bytes().len() <= MAX_RANGE_LIST_BYTES, "{}", footprint.get_bytes().len());
        let whole_ranges =
            footprint.list_read_ranges().filter(|(_, range)| range.start.is_empty() && range.end.is_none());
        assert_eq!(Vec::from_iter(whole_ranges.map(|(tree, _)| tree)), [41, 40]);
    }
}
