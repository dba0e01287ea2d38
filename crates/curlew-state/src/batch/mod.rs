//! A batch of records, which is the payload of one Raft entry, and its encoding.
//!
//! The encoding is a format version byte, the batch's id and its predecessor's as little-endian
//! 64-bit integers, and then the postcard encodings of the records until the end of the input.

mod codec;
mod compression;
mod view;

use curlew_types::{ClusterVersion, HAS_TEST_VERSION, Seq, Term, UnsupportedVersion};
use serde::{Deserialize, Serialize};

pub(crate) use self::codec::{BatchBuilder, EffectBuffer, ResultView};
use self::codec::{EffectView, RecordHead, RecordReader};
pub(crate) use self::view::{BatchView, EventView, OriginView, RecordView, decode_view};
use crate::encoding::decode_value;
use crate::record::{Effect, Record};

/// The format of [`ClusterVersion::SECOND`].
const FORMAT_VERSION: u8 = 7;
/// The format of [`ClusterVersion::FIRST`]. Version 5 has the same encoding, without
/// [`Recurrence::Cron`](crate::Recurrence::Cron). Version 4 also lacks address groups.
const FIRST_CLUSTER_FORMAT_VERSION: u8 = 6;
/// Version 2 has the same encoding, without the effects from [`Effect::SetSizeLimit`] on.
const MIN_FORMAT_VERSION: u8 = 2;
const HEADER_BYTES: usize = 1 + 4 * 8;
/// The format of the test version, in which a record's time precedes its number.
const TEST_FORMAT_VERSION: u8 = 0x70;

fn choose_format_version(version: ClusterVersion) -> u8 {
    match version {
        _ if version.is_test_version() => TEST_FORMAT_VERSION,
        ClusterVersion::FIRST => FIRST_CLUSTER_FORMAT_VERSION,
        _ => FORMAT_VERSION,
    }
}

#[inline]
fn is_test_format(format_version: u8) -> bool {
    HAS_TEST_VERSION && format_version == TEST_FORMAT_VERSION
}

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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum ApplyRules {
    /// Like `Version5`. Also, a backfill reads no extra rows for written ones,
    /// and failed tasks are evicted by the number of failures.
    Version3,
    /// An idempotency key's expired outcome leaves no fingerprint.
    Version5,
    /// The rules of [`ClusterVersion::FIRST`].
    Version6,
    /// The rules of [`ClusterVersion::SECOND`].
    #[default]
    Current,
}

impl ApplyRules {
    /// Returns the rules of the encoded `batch`, whose header has been checked.
    pub(crate) fn from_batch(batch: &[u8]) -> Self {
        match batch[0] {
            ..=3 => Self::Version3,
            4 | 5 => Self::Version5,
            FIRST_CLUSTER_FORMAT_VERSION => Self::Version6,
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
    /// The batch finalizes an upgrade to a newer release.
    #[error(transparent)]
    ClusterVersion(#[from] UnsupportedVersion),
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
        if !(MIN_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) && !is_test_format(version) {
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
        let (mut reader, mut records) = (RecordReader::new(bytes), Vec::new());
        while let Some(RecordHead { seq, time_ms, origin, result, effect_count, .. }) = reader.read_head()? {
            let read_effect = |_| {
                Ok(match reader.read_effect()? {
                    EffectView::WriteTask { key, task } => {
                        Effect::WriteTask { key: decode_value(key), task: task.map(decode_value) }
                    }
                    EffectView::Other(effect) => effect,
                })
            };
            let effects = (0..effect_count).map(read_effect).collect::<Result<_, BatchError>>()?;
            records.push(Record { seq, time_ms, origin, result: decode_value(result), effects });
        }
        Ok(Self { id, predecessor, records })
    }

    /// Returns the start of the encoded batch `bytes` that holds its records through `last_seq`. It is a batch itself.
    pub fn cut_after(bytes: &[u8], last_seq: Seq) -> Result<Vec<u8>, BatchError> {
        Self::decode_ids(bytes)?;
        let (mut reader, mut end) = (RecordReader::new(bytes), HEADER_BYTES);
        while let Some(head) = reader.read_head::<&str>()?.filter(|head| head.seq <= last_seq) {
            (0..head.effect_count).try_for_each(|_| reader.read_effect().map(drop))?;
            end = bytes.len() - reader.count_remaining_bytes();
        }
        Ok(bytes[..end].to_vec())
    }

    /// Encodes the batch in the current format version.
    pub fn encode(&self) -> Vec<u8> {
        let (mut builder, mut buffer) =
            (BatchBuilder::new(ClusterVersion::LATEST, 0), EffectBuffer::default());
        for Record { seq, time_ms, origin, result, effects } in &self.records {
            buffer.clear();
            effects.iter().for_each(|effect| buffer.push(effect));
            builder.push_record(*seq, *time_ms, |output| buffer.append_record_body(origin, result, output));
        }
        builder.finish(self.id, self.predecessor)
    }
}
