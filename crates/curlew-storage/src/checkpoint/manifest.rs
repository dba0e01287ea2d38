//! The manifest, which lists the files of one checkpoint.

use bytes::Bytes;
use curlew_types::LogIndex;
use serde::{Deserialize, Serialize};

use crate::envelope::Enveloped;
use crate::error::{Result, StorageError};
use crate::file_name::FileName;

/// Bounds a range file and its uncompressed entries, and so what a manifest can make a reader allocate.
pub(super) const MAX_RANGE_BYTES: u64 = 256 << 20;

/// The description of one checkpoint.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The last log entry that the checkpoint covers.
    pub index: LogIndex,
    /// The caller's bytes, which storage does not interpret.
    pub metadata: Bytes,
    /// Sorted by tree and start key. A tree's ranges cover all keys, and an empty tree has none.
    pub ranges: Vec<RangeInfo>,
}

/// One key range of one tree, and the file that holds its entries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RangeInfo {
    /// The tree.
    pub tree: u32,
    /// The inclusive lower bound. The range ends where the tree's next range starts.
    pub start_key: Bytes,
    /// The hash of the file, which is also its name.
    pub file_hash: u128,
    /// The size of the file.
    pub file_bytes: u64,
    /// The hash of the uncompressed entries, which detects an unchanged range without compressing it.
    pub entries_hash: u128,
}

impl RangeInfo {
    /// Fails with [`StorageError::Damaged`] unless `contents` are those of the range's file.
    pub fn check_contents(&self, contents: &[u8]) -> Result<()> {
        if compute_hash(contents) == self.file_hash {
            return Ok(());
        }
        Err(StorageError::damaged(
            FileName::Range(self.file_hash),
            "the contents do not match the hash in the name",
        ))
    }
}

/// A half-open range of keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct KeyBounds<'a> {
    /// The inclusive lower bound.
    pub start: &'a [u8],
    /// The exclusive upper bound, if there is one.
    pub end: Option<&'a [u8]>,
}

impl KeyBounds<'_> {
    /// Returns whether `key` is within the bounds.
    pub fn contains(&self, key: &[u8]) -> bool {
        self.start <= key && self.end.is_none_or(|end| key < end)
    }
}

impl Enveloped for Manifest {
    const MAGIC: [u8; 8] = *b"CURLEWCM";
}

impl Manifest {
    /// Returns the total size of the ranges' files.
    pub fn get_total_bytes(&self) -> u64 {
        self.ranges.iter().map(|range| range.file_bytes).sum()
    }

    pub(super) fn get_bounds(&self, range_index: usize) -> KeyBounds<'_> {
        let range = &self.ranges[range_index];
        let next = self.ranges.get(range_index + 1).filter(|next| next.tree == range.tree);
        KeyBounds { start: &range.start_key, end: next.map(|next| &*next.start_key) }
    }

    /// Decodes the contents of a manifest file.
    pub fn decode_and_validate(bytes: &[u8]) -> Result<Self> {
        let manifest = Self::decode(FileName::Manifest, bytes)?;
        let mut previous: Option<&RangeInfo> = None;
        for (range_index, range) in manifest.ranges.iter().enumerate() {
            let is_in_order = match previous.replace(range) {
                Some(previous) if previous.tree == range.tree => previous.start_key < range.start_key,
                previous => {
                    range.start_key.is_empty() && previous.is_none_or(|previous| previous.tree < range.tree)
                }
            };
            if !is_in_order || !(1..=MAX_RANGE_BYTES).contains(&range.file_bytes) {
                return Err(StorageError::damaged(
                    FileName::Manifest,
                    format!("range {range_index} is invalid"),
                ));
            }
        }
        Ok(manifest)
    }
}

/// Returns 128 bits of BLAKE3. Equal hashes are taken for equal contents, and users choose the contents,
/// so the hash must be cryptographic.
pub(crate) fn compute_hash(bytes: &[u8]) -> u128 {
    u128::from_be_bytes(blake3::hash(bytes).as_bytes().as_chunks().0[0])
}
