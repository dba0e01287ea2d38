//! What a speculative transaction read and wrote, packed for another thread to validate and install.

use curlew_btree::KeyRange;

use super::TreeId;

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

pub(crate) fn list_accesses(mut bytes: &[u8]) -> impl Iterator<Item = Access<'_>> {
    std::iter::from_fn(move || {
        let mut read_word = || Some(u32::from_le_bytes(*bytes.split_off(..4)?.first_chunk()?));
        let (tree, key_length, second_length) = (read_word()?, read_word()?, read_word()?);
        let key = bytes.split_off(..key_length as usize)?;
        let second = (second_length != ABSENT_LENGTH).then(|| bytes.split_off(..second_length as usize));
        Some((tree, key, second.flatten()))
    })
}

/// The reads of the open record that its own writes did not answer.
#[derive(Default)]
pub(super) struct ReadSet {
    keys: Vec<u8>,
    /// Where the last of `keys` starts. A procedure usually reads a row and then updates it.
    last_key_offset: usize,
    ranges: Vec<u8>,
    pub has_read_seq: bool,
}

impl ReadSet {
    pub fn add_key(&mut self, tree: TreeId, key: &[u8]) {
        if list_accesses(&self.keys[self.last_key_offset..]).next() != Some((tree, key, None)) {
            self.last_key_offset = self.keys.len();
            append_access(&mut self.keys, (tree, key, None));
        }
    }

    pub fn add_range(&mut self, tree: TreeId, range: KeyRange<'_>) {
        append_access(&mut self.ranges, (tree, range.start, range.end));
    }

    pub fn clear(&mut self) {
        self.keys.clear();
        self.ranges.clear();
        (self.last_key_offset, self.has_read_seq) = (0, false);
    }
}

/// The keys and ranges that were read, and then the writes, in one allocation.
pub(crate) struct Footprint {
    bytes: Vec<u8>,
    ranges_offset: usize,
    writes_offset: usize,
}

impl Footprint {
    pub(super) fn new<'a>(reads: &ReadSet, writes: impl Iterator<Item = Access<'a>>) -> Self {
        /// Holds the writes of a typical call.
        const WRITE_CAPACITY_BYTES: usize = 768;
        let (ranges_offset, writes_offset) = (reads.keys.len(), reads.keys.len() + reads.ranges.len());
        let mut bytes = Vec::with_capacity(writes_offset + WRITE_CAPACITY_BYTES);
        bytes.extend_from_slice(&reads.keys);
        bytes.extend_from_slice(&reads.ranges);
        writes.for_each(|write| append_access(&mut bytes, write));
        Self { bytes, ranges_offset, writes_offset }
    }

    pub(super) fn list_read_keys(&self) -> impl Iterator<Item = (TreeId, &[u8])> {
        list_accesses(&self.bytes[..self.ranges_offset]).map(|(tree, key, _)| (tree, key))
    }

    pub(super) fn list_read_ranges(&self) -> impl Iterator<Item = (TreeId, KeyRange<'_>)> {
        list_accesses(&self.bytes[self.ranges_offset..self.writes_offset])
            .map(|(tree, start, end)| (tree, KeyRange { start, end }))
    }

    pub(super) fn list_writes(&self) -> impl Iterator<Item = Access<'_>> {
        list_accesses(&self.bytes[self.writes_offset..])
    }
}
