//! The layout of a range file: a header, then one LZ4 block of entries in key order.

use serde::{Deserialize, Serialize};

use super::manifest::{KeyBounds, MAX_RANGE_BYTES};
use crate::envelope::Enveloped;
use crate::error::{Result, StorageError};
use crate::file_name::FileName;

/// LZ4 cannot expand a block by more than this factor.
const MAX_COMPRESSION_RATIO: u64 = 255;

#[derive(Serialize, Deserialize)]
struct RangeHeader {
    uncompressed_bytes: u64,
}

impl Enveloped for RangeHeader {
    const MAGIC: [u8; 8] = *b"CURLEWCR";
}

pub(super) fn append_entry(entries: &mut Vec<u8>, key: &[u8], value: &[u8]) {
    postcard::to_io(&(key.len(), value.len()), &mut *entries).expect("writing to a vector cannot fail");
    entries.extend_from_slice(key);
    entries.extend_from_slice(value);
}

fn take_entry<'a>(entries: &mut &'a [u8]) -> Option<(&'a [u8], &'a [u8])> {
    let ((key_length, value_length), rest) = postcard::take_from_bytes(entries).ok()?;
    let (key, rest) = rest.split_at_checked(key_length)?;
    let (value, rest) = rest.split_at_checked(value_length)?;
    *entries = rest;
    Some((key, value))
}

pub(super) fn encode_file(entries: &[u8]) -> Vec<u8> {
    let mut file = RangeHeader { uncompressed_bytes: entries.len() as u64 }.encode();
    let header_bytes = file.len();
    file.resize(header_bytes + lz4_flex::block::get_maximum_output_size(entries.len()), 0);
    assert!(file.len() as u64 <= MAX_RANGE_BYTES, "a range of {} bytes is too large", entries.len());
    let block_bytes = lz4_flex::block::compress_into(entries, &mut file[header_bytes..]);
    file.truncate(header_bytes + block_bytes.expect("the output has the maximum size"));
    file
}

/// The verified entries of one range.
pub struct RangeEntries(Vec<u8>);

impl RangeEntries {
    pub(super) fn decode(name: FileName, file: &[u8], bounds: KeyBounds<'_>) -> Result<Self> {
        let (RangeHeader { uncompressed_bytes }, block) = RangeHeader::decode_prefix(name, file)?;
        let report_malformed = || StorageError::damaged(name, "the entries are malformed");
        if uncompressed_bytes > MAX_RANGE_BYTES.min(block.len() as u64 * MAX_COMPRESSION_RATIO) {
            return Err(report_malformed());
        }
        let mut entries = vec![0; uncompressed_bytes as usize];
        if lz4_flex::block::decompress_into(block, &mut entries).ok() != Some(entries.len()) {
            return Err(report_malformed());
        }
        let mut rest = entries.as_slice();
        let is_sorted = std::iter::from_fn(|| take_entry(&mut rest))
            .try_fold(None, |previous, (key, _)| {
                (previous < Some(key) && bounds.contains(key)).then_some(Some(key))
            })
            .is_some();
        if is_sorted && rest.is_empty() { Ok(Self(entries)) } else { Err(report_malformed()) }
    }

    /// Returns each key and value, in strictly ascending order of key.
    pub fn iter(&self) -> impl Iterator<Item = (&[u8], &[u8])> {
        let mut rest = self.0.as_slice();
        std::iter::from_fn(move || take_entry(&mut rest))
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    /// The file hash normally stops these inputs, so the decoder is tested directly.
    #[test]
    fn mutated_files_decode_to_sorted_entries_or_fail() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let bounds = KeyBounds { start: &[1], end: Some(&[40]) };
        let mut entries = Vec::new();
        (1..40).for_each(|key| append_entry(&mut entries, &[key], &vec![key; key.into()]));
        assert_eq!(
            RangeEntries::decode(FileName::Range(0), &encode_file(&entries), bounds).unwrap().iter().count(),
            39
        );
        for round in 0..20_000 {
            let mut mutate = |mut bytes: Vec<u8>| {
                for _ in 0..1 << random.random_range(0..8) {
                    let offset = random.random_range(0..bytes.len());
                    bytes[offset] = random.random();
                }
                bytes
            };
            let file = if round % 2 == 0 {
                mutate(encode_file(&entries))
            } else {
                encode_file(&mutate(entries.clone()))
            };
            if let Ok(decoded) = RangeEntries::decode(FileName::Range(0), &file, bounds) {
                assert!(decoded.iter().is_sorted_by(|left, right| left.0 < right.0));
                assert!(decoded.iter().all(|(key, _)| bounds.contains(key)));
            }
        }
    }

    #[test]
    fn an_impossible_uncompressed_size_is_refused() {
        let file = [RangeHeader { uncompressed_bytes: u64::MAX }.encode(), vec![0; 100]].concat();
        let result = RangeEntries::decode(FileName::Range(0), &file, KeyBounds { start: &[], end: None });
        assert!(matches!(result, Err(StorageError::Damaged(_))));
    }
}
