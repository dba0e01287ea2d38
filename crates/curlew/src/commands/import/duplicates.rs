//! Finds two rows of a file that share a primary or unique key.
//!
//! The keys' hashes are partitioned into temporary files, and only one partition is in memory at a time.

use std::fs::File;
use std::io::{BufWriter, Read, Seek, Write};

use anyhow::{Context, bail};
use curlew_types::{IndexId, TableSchema};
use xxhash_rust::xxh3::xxh3_128_with_seed;

use super::batch::TEMPORARY_FILE_CONTEXT;

const PARTITION_COUNT: usize = 128;
const HASH_BYTES: usize = 16;
const KEY_BYTES: usize = HASH_BYTES + 8 + 8;
/// Stands for the primary key among the indexes' ids.
const PRIMARY_KEY_ID: u64 = u64::MAX;

/// A key's hash, its index's id and its line, each in big-endian order, so that equal keys sort by line.
pub struct RowKey([u8; KEY_BYTES]);

impl RowKey {
    pub fn new(index: Option<IndexId>, key: &[u8], line: u64) -> Self {
        let (id, mut bytes) = (index.map_or(PRIMARY_KEY_ID, |index| index.0.into()), [0; KEY_BYTES]);
        let (hash, numbers) = bytes.split_at_mut(HASH_BYTES);
        hash.copy_from_slice(&xxh3_128_with_seed(key, id).to_be_bytes());
        numbers.copy_from_slice([id, line].map(u64::to_be_bytes).as_flattened());
        Self(bytes)
    }
}

/// Returns the index's id and the line.
fn read_numbers(key: &[u8; KEY_BYTES]) -> [u64; 2] {
    [0, 1].map(|index| u64::from_be_bytes(key[HASH_BYTES..].as_chunks().0[index]))
}

pub struct DuplicateFinder([Option<BufWriter<File>>; PARTITION_COUNT]);

impl Default for DuplicateFinder {
    fn default() -> Self {
        Self(std::array::from_fn(|_| None))
    }
}

impl DuplicateFinder {
    pub fn insert(&mut self, RowKey(key): RowKey) -> anyhow::Result<()> {
        let file = match &mut self.0[usize::from(key[0]) % PARTITION_COUNT] {
            Some(file) => file,
            empty => empty.insert(BufWriter::new(tempfile::tempfile().context(TEMPORARY_FILE_CONTEXT)?)),
        };
        file.write_all(&key).context(TEMPORARY_FILE_CONTEXT)
    }

    /// Fails with the first line that repeats a key.
    pub fn check_unique(self, schema: &TableSchema) -> anyhow::Result<()> {
        let (mut first_duplicate, mut bytes) = (None, Vec::new());
        for file in self.0.into_iter().flatten() {
            let mut file = file.into_inner().context(TEMPORARY_FILE_CONTEXT)?;
            file.rewind()?;
            bytes.clear();
            file.read_to_end(&mut bytes)?;
            let keys = bytes.as_chunks_mut::<KEY_BYTES>().0;
            keys.sort_unstable();
            let pairs =
                keys.array_windows().filter(|[left, right]| left[..HASH_BYTES] == right[..HASH_BYTES]);
            let duplicates = pairs.map(|[left, right]| (read_numbers(right)[1], read_numbers(left)));
            first_duplicate = duplicates.chain(first_duplicate).min();
        }
        let Some((line, [id, earlier_line])) = first_duplicate else { return Ok(()) };
        match schema.indexes.iter().find(|index| u64::from(index.id.0) == id) {
            Some(index) => bail!(
                "line {line}: line {earlier_line} has the same fields in the unique index {}",
                index.name
            ),
            None => bail!("line {line}: line {earlier_line} has the same primary key"),
        }
    }
}
