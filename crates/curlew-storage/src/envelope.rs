//! The versioned, checksummed wrapper around file headers and manifests.
//!
//! Its layout is the same in every format version, and the checksum covers the version. That
//! distinguishes a file from a newer build, which is refused, from a flipped bit, which is repaired.

use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::error::{Result, StorageError};
use crate::file_name::FileName;

/// The version of every file in the data directory.
const FORMAT_VERSION: u32 = 1;

const HEADER_BYTES: usize = 16;
const CHECKSUM_BYTES: usize = 8;

/// A value that is stored in an envelope.
pub(crate) trait Enveloped: Serialize + DeserializeOwned {
    const MAGIC: [u8; 8];

    fn encode(&self) -> Vec<u8> {
        let payload = postcard::to_stdvec(self).expect("storage headers are serializable");
        let length = u32::try_from(payload.len()).expect("an envelope's payload is below 4 GiB");
        let mut bytes =
            [&Self::MAGIC[..], &FORMAT_VERSION.to_le_bytes(), &length.to_le_bytes(), &payload].concat();
        bytes.extend_from_slice(&xxh3_64(&bytes).to_le_bytes());
        bytes
    }

    /// Decodes the envelope at the start of `bytes`, which were read from `file_name`.
    fn decode(file_name: FileName, bytes: &[u8]) -> Result<Self> {
        Ok(Self::decode_prefix(file_name, bytes)?.0)
    }

    /// Like [`Enveloped::decode`], and also returns the bytes after the envelope.
    fn decode_prefix(file_name: FileName, bytes: &[u8]) -> Result<(Self, &[u8])> {
        let (version, payload) = split_envelope(Self::MAGIC, bytes)
            .ok_or_else(|| StorageError::damaged(file_name, "the header's checksum does not match"))?;
        if version != FORMAT_VERSION {
            let file_name = file_name.to_string();
            return Err(StorageError::UnknownVersion {
                file_name,
                version,
                supported_version: FORMAT_VERSION,
            });
        }
        let value = postcard::from_bytes(payload)
            .map_err(|error| StorageError::damaged(file_name, format!("the header is malformed: {error}")))?;
        Ok((value, &bytes[HEADER_BYTES + payload.len() + CHECKSUM_BYTES..]))
    }
}

fn split_envelope(magic: [u8; 8], bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (version, rest) = bytes.strip_prefix(&magic)?.split_first_chunk()?;
    let length = u32::from_le_bytes(*rest.first_chunk()?) as usize;
    let (covered, rest) = bytes.split_at_checked(HEADER_BYTES.checked_add(length)?)?;
    let checksum = u64::from_le_bytes(*rest.first_chunk::<CHECKSUM_BYTES>()?);
    (checksum == xxh3_64(covered)).then(|| (u32::from_le_bytes(*version), &covered[HEADER_BYTES..]))
}
