//! The contents of an archive's files, apart from the range files of its bases.
//!
//! A file is 8 bytes of magic, a 32-bit version, a postcard value, and an XXH3-128 checksum of all that. The checksum is
//! seeded with the file's path, so a renamed or misplaced file never validates.

use bytes::Bytes;
use curlew_protocol::admin::BackupSummary;
use curlew_types::{Branch, Seq};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128_with_seed};

use crate::error::DecodeError;

const MAGIC: &[u8; 8] = b"CURLEWAR";
const FORMAT_VERSION: u32 = 1;

/// Commits a base, after its range files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BaseFile {
    /// The state that it holds.
    pub summary: BackupSummary,
    /// The checkpoint's manifest.
    pub manifest: Bytes,
    /// The hashes of the range files in that manifest.
    pub file_hashes: Vec<u128>,
}

/// Consecutive batches of records.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogFile {
    /// The batches, as the nodes' logs hold them.
    pub entries: Vec<Bytes>,
}

/// How far a timeline is known to reach. It exposes a missing last log file, and covers times without records.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct HeadFile {
    /// The last archived record.
    pub seq: Seq,
    /// Its branch.
    pub branch: Branch,
    /// A cluster time by which no later record had been acknowledged.
    pub time_ms: u64,
}

fn compute_checksum(path: &str, bytes: &[u8]) -> [u8; 16] {
    xxh3_128_with_seed(bytes, xxh3_64(path.as_bytes())).to_le_bytes()
}

/// Returns the contents of the file at `path`, which is relative to the archive.
pub fn encode_file(path: &str, value: &impl Serialize) -> Vec<u8> {
    let header = [&MAGIC[..], &FORMAT_VERSION.to_le_bytes()].concat();
    let mut bytes = postcard::to_io(value, header).expect("writing to a vector cannot fail");
    bytes.extend(compute_checksum(path, &bytes));
    bytes
}

/// Decodes the result of [`encode_file`], or says which check failed.
pub fn decode_file<T: DeserializeOwned>(path: &str, bytes: &[u8]) -> Result<T, DecodeError> {
    let (version, payload) = (bytes.split_last_chunk())
        .filter(|(covered, checksum)| compute_checksum(path, covered) == **checksum)
        .and_then(|(covered, _)| covered.strip_prefix(MAGIC)?.split_first_chunk())
        .ok_or_else(|| DecodeError::Damaged("its checksum does not match its contents and name".into()))?;
    match u32::from_le_bytes(*version) {
        FORMAT_VERSION => postcard::from_bytes(payload)
            .map_err(|error| DecodeError::Damaged(format!("it is malformed: {error}"))),
        version => Err(DecodeError::UnknownVersion(format!(
            "it has format version {version}, and this release reads only version {FORMAT_VERSION}"
        ))),
    }
}
