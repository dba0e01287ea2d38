//! Finds two rows of a file that share a primary or unique key, and references to no earlier row.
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
/// These follow every index's id, in this order.
const PRIMARY_KEY_ID: u64 = u64::MAX - 1;
const REFERENCE_ID: u64 = u64::MAX;

pub enum KeyKind {
    Unique(IndexId),
    Primary,
    /// The primary key of a row that this one refers to.
    Reference,
}

/// A key's hash, its kind's id and its line, each in big-endian order, so that equal keys sort by line.
pub struct RowKey([u8; KEY_BYTES]);

impl RowKey {
    pub fn new(kind: KeyKind, key: &[u8], line: u64) -> Self {
        let id = match kind {
            KeyKind::Unique(index) => index.0.into(),
            KeyKind::Primary => PRIMARY_KEY_ID,
            KeyKind::Reference => REFERENCE_ID,
        };
        let mut bytes = [0; KEY_BYTES];
        let (hash, numbers) = bytes.split_at_mut(HASH_BYTES);
        hash.copy_from_slice(&xxh3_128_with_seed(key, id.min(PRIMARY_KEY_ID)).to_be_bytes());
        numbers.copy_from_slice([id, line].map(u64::to_be_bytes).as_flattened());
        Self(bytes)
    }
}

/// Returns the kind's id and the line.
fn read_numbers(key: &[u8; KEY_BYTES]) -> [u64; 2] {
    [0, 1].map(|index| u64::from_be_bytes(key[HASH_BYTES..].as_chunks().0[index]))
}

pub struct KeyChecker([Option<BufWriter<File>>; PARTITION_COUNT]);

impl Default for KeyChecker {
    fn default() -> Self {
        Self(std::array::from_fn(|_| None))
    }
}

impl KeyChecker {
    pub fn insert(&mut self, RowKey(key): RowKey) -> anyhow::Result<()> {
        let file = match &mut self.0[usize::from(key[0]) % PARTITION_COUNT] {
            Some(file) => file,
            empty => empty.insert(BufWriter::new(tempfile::tempfile().context(TEMPORARY_FILE_CONTEXT)?)),
        };
        file.write_all(&key).context(TEMPORARY_FILE_CONTEXT)
    }

    /// Fails with the first line that repeats a key or lacks its target.
    pub fn check_keys(self, schema: &TableSchema) -> anyhow::Result<()> {
        let (mut first_violation, mut bytes) = (None, Vec::new());
        for file in self.0.into_iter().flatten() {
            let mut file = file.into_inner().context(TEMPORARY_FILE_CONTEXT)?;
            file.rewind()?;
            bytes.clear();
            file.read_to_end(&mut bytes)?;
            let keys = bytes.as_chunks_mut::<KEY_BYTES>().0;
            keys.sort_unstable();
            let groups = keys.chunk_by(|left, right| left[..HASH_BYTES] == right[..HASH_BYTES]);
            first_violation = groups.filter_map(find_violation).chain(first_violation).min();
        }
        let Some((line, id, other_line)) = first_violation else { return Ok(()) };
        match (schema.indexes.iter().find(|index| u64::from(index.id.0) == id), id) {
            (Some(index), _) => {
                bail!("line {line}: line {other_line} has the same fields in the unique index {}", index.name)
            }
            (None, PRIMARY_KEY_ID) => bail!("line {line}: line {other_line} has the same primary key"),
            _ if other_line == line => {
                bail!("line {line}: it refers to a row that is in neither {} nor the file", schema.name)
            }
            _ => bail!("line {line}: it refers to the row in line {other_line}, which must come first"),
        }
    }
}

/// Returns the first wrong line among equal keys, with its kind's id and the line of the group's first key.
fn find_violation(group: &[[u8; KEY_BYTES]]) -> Option<(u64, u64, u64)> {
    let [first_id, first_line] = read_numbers(&group[0]);
    let is_wrong = |&[id, line]: &[u64; 2]| match id {
        REFERENCE_ID => first_id == REFERENCE_ID || line < first_line,
        _ => line > first_line,
    };
    group.iter().map(read_numbers).filter(is_wrong).map(|[id, line]| (line, id, first_line)).min()
}
