//! A batch of records, which is the payload of one Raft entry, and its encoding.
//!
//! The encoding is a format version byte, the batch's id and its predecessor's as little-endian
//! 64-bit integers, and then the postcard encodings of the records until the end of the input.

mod compression;
mod view;

use curlew_types::{CallResult, Seq, Term};
use serde::{Deserialize, Serialize};

pub(crate) use self::view::{BatchView, EventView, OriginView, RecordView, ResultView, decode_view};
use crate::encoding::append_encoded;
use crate::record::{Effect, Origin, Record};

/// Version 5 has the same encoding, without [`Recurrence::Cron`](crate::Recurrence::Cron). Version 4 also lacks
/// address groups.
const FORMAT_VERSION: u8 = 6;
/// Version 2 has the same encoding, without the effects from [`Effect::SetSizeLimit`] on.
const MIN_FORMAT_VERSION: u8 = 2;
const HEADER_BYTES: usize = 1 + 4 * 8;

/// Names a batch, uniquely within the cluster's history. The default names the empty prefix.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BatchId {
    /// The term of the leader that executed the batch.
    pub term: Term,
    /// A number that the leader never uses twice in its term, even if it drops the overlay.
    pub number: u64,
}

/// The rules by which a batch is applied. Its format version selects them, so that a stored log replays to the state
/// that it first produced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum ApplyRules {
    /// Like `Version5`. Also, a backfill reads no extra rows for written ones,
    /// and failed tasks are evicted by the number of failures.
    Version3,
    /// An idempotency key's expired outcome leaves no fingerprint.
    Version5,
    #[default]
    Current,
}

impl ApplyRules {
    /// Returns the rules of the encoded `batch`, whose header has been checked.
    pub(crate) fn from_batch(batch: &[u8]) -> Self {
        match batch[0] {
            ..=3 => Self::Version3,
            4 | 5 => Self::Version5,
            _ => Self::Current,
        }
    }
}

/// Why bytes are not a batch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    /// Another release wrote the batch.
    #[error(
        "the batch has format version {0}, and this release reads only versions {MIN_FORMAT_VERSION} to {FORMAT_VERSION}"
    )]
    UnknownVersion(u8),
    /// The bytes are truncated or damaged.
    #[error("the batch is malformed")]
    Malformed,
}

/// Records with consecutive sequence numbers, which are valid only on top of `predecessor`.
#[derive(Clone, Debug, PartialEq)]
pub struct Batch<'a> {
    /// The batch's id.
    pub id: BatchId,
    /// The last batch of the state that the records were executed on.
    pub predecessor: BatchId,
    /// The records, which borrow their rows and events from the encoding.
    pub records: Vec<Record<'a>>,
}

impl<'a> Batch<'a> {
    /// Decodes only the batch's id and its predecessor's, in that order.
    pub fn decode_ids(bytes: &[u8]) -> Result<(BatchId, BatchId), BatchError> {
        let version = *bytes.first().ok_or(BatchError::Malformed)?;
        if !(MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) {
            return Err(BatchError::UnknownVersion(version));
        }
        let (words, _) = bytes.get(1..HEADER_BYTES).ok_or(BatchError::Malformed)?.as_chunks::<8>();
        let read_id = |index: usize| BatchId {
            term: Term(u64::from_le_bytes(words[index])),
            number: u64::from_le_bytes(words[index + 1]),
        };
        Ok((read_id(0), read_id(2)))
    }

    /// Decodes a batch without copying its rows.
    pub fn decode(bytes: &'a [u8]) -> Result<Self, BatchError> {
        let (id, predecessor) = Self::decode_ids(bytes)?;
        let mut records = Vec::new();
        let mut remaining = &bytes[HEADER_BYTES..];
        while !remaining.is_empty() {
            let (record, rest) = postcard::take_from_bytes(remaining).map_err(|_| BatchError::Malformed)?;
            records.push(record);
            remaining = rest;
        }
        Ok(Self { id, predecessor, records })
    }
}

/// The encoded effects of the record that is being executed.
#[derive(Default)]
pub(crate) struct EffectBuffer {
    effect_count: usize,
    bytes: Vec<u8>,
}

impl EffectBuffer {
    pub(crate) fn push(&mut self, effect: &Effect<'_>) {
        self.effect_count += 1;
        append_encoded(&mut self.bytes, effect);
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub(crate) fn clear(&mut self) {
        self.effect_count = 0;
        self.bytes.clear();
    }

    /// Appends the encoding of the [`Record`] with these effects to `output`, from its origin on.
    pub(crate) fn append_record_body(&self, origin: &Origin, result: &CallResult, output: &mut Vec<u8>) {
        // Postcard encodes a struct as its fields, and a list as its length and its elements.
        append_encoded(output, &(origin, result, self.effect_count));
        output.extend_from_slice(&self.bytes);
    }
}

/// Encodes a batch one record at a time.
pub(crate) struct BatchBuilder {
    bytes: Vec<u8>,
}

impl BatchBuilder {
    pub(crate) fn with_capacity(capacity_bytes: usize) -> Self {
        let mut bytes = Vec::with_capacity(capacity_bytes.max(HEADER_BYTES));
        bytes.resize(HEADER_BYTES, 0);
        Self { bytes }
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Appends a [`Record`]. `append_body` adds the bytes of [`EffectBuffer::append_record_body`].
    pub(crate) fn push_record(&mut self, seq: Seq, time_ms: u64, append_body: impl FnOnce(&mut Vec<u8>)) {
        append_encoded(&mut self.bytes, &(seq, time_ms));
        append_body(&mut self.bytes);
    }

    pub(crate) fn finish(mut self, id: BatchId, predecessor: BatchId) -> Vec<u8> {
        self.bytes[0] = FORMAT_VERSION;
        let words = [id.term.0, id.number, predecessor.term.0, predecessor.number].map(u64::to_le_bytes);
        self.bytes[1..HEADER_BYTES].copy_from_slice(words.as_flattened());
        // The log keeps the batch in memory, and its retention limit counts only the length.
        self.bytes.shrink_to_fit();
        self.bytes
    }
}
