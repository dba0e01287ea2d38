//! Writes and reads the records of a batch. Every reader of the log goes through [`RecordReader`].
//!
//! A record is the postcard encoding of its number, time, origin, result and list of effects. A row that the call both
//! writes and returns is stored once, in the result.

use std::ops::Range;

use curlew_btree::prefetch_spare_capacity;
use curlew_types::{
    CallResult, ClusterVersion, ErrorOutcome, ErrorSource, SHAPE_HEADER_BYTES, Seq, VersionRange,
};
use serde::Deserialize;
use serde_bytes::Bytes;

use super::{BatchError, BatchId, HEADER_BYTES, choose_format_version, is_test_format};
use crate::encoding::append_encoded;
use crate::record::{Effect, OriginOf, Text};
use crate::tasks::{TaskKeyOf, TaskOf};

/// The first byte of an encoded [`Effect::WriteTask`].
const WRITE_TASK_TAG: u8 = 3;
/// Starts the table and key of an [`Effect::WriteRow`] whose row is the record's packed result without its header.
const WRITE_RETURNED_ROW_TAG: u8 = 0x7f;
/// A result is compared with this many of its record's first rows.
const MAX_COMPARED_ROW_COUNT: usize = 16;

type ErrorView<'a> = (ErrorSource, &'a str, &'a str, ErrorOutcome, Option<&'a Bytes>, Option<&'a str>);
/// A `CallResult` that borrows from its encoding.
pub(crate) type ResultView<'a> = Result<&'a Bytes, ErrorView<'a>>;

/// What precedes a record's effects. Its origin holds texts as `S`.
pub(super) struct RecordHead<'a, S> {
    pub seq: Seq,
    pub time_ms: u64,
    pub origin: OriginOf<S>,
    /// The encoded `CallResult`.
    pub result: &'a [u8],
    pub has_failed: bool,
    pub effect_count: usize,
}

/// An effect. A task and its key are checked and left encoded, because the state stores the same bytes.
pub(super) enum EffectView<'a> {
    WriteTask { key: &'a [u8], task: Option<&'a [u8]> },
    Other(Effect<'a>),
}

/// Reads each record's head and then its effects, which borrow from the batch.
pub(super) struct RecordReader<'a> {
    remaining: &'a [u8],
    format_version: u8,
    /// What [`WRITE_RETURNED_ROW_TAG`] refers to in the current record.
    returned_row: Option<&'a [u8]>,
}

impl<'a> RecordReader<'a> {
    /// Starts at the first record of `batch`, whose header has been checked.
    pub(super) fn new(batch: &'a [u8]) -> Self {
        Self { remaining: &batch[HEADER_BYTES..], format_version: batch[0], returned_row: None }
    }

    pub(super) fn count_remaining_bytes(&self) -> usize {
        self.remaining.len()
    }

    /// Returns `None` at the end of the batch.
    #[inline]
    pub(super) fn read_head<S: Deserialize<'a>>(&mut self) -> Result<Option<RecordHead<'a, S>>, BatchError> {
        if self.remaining.is_empty() {
            return Ok(None);
        }
        let (seq, time_ms, origin) = if is_test_format(self.format_version) {
            self.take_value().map(|(time_ms, seq, origin)| (seq, time_ms, origin))?
        } else {
            self.take_value()?
        };
        let (decoded_result, result) = self.take_encoded::<ResultView<'_>>()?;
        self.returned_row = decoded_result.ok().and_then(|value| value.get(SHAPE_HEADER_BYTES..));
        let (has_failed, effect_count) = (decoded_result.is_err(), self.take_value()?);
        Ok(Some(RecordHead { seq, time_ms, origin, result, has_failed, effect_count }))
    }

    #[inline]
    pub(super) fn read_effect(&mut self) -> Result<EffectView<'a>, BatchError> {
        if let Some(rest) = self.remaining.strip_prefix(&[WRITE_TASK_TAG]) {
            self.remaining = rest;
            let (_, key) = self.take_encoded::<TaskKeyOf<&str>>()?;
            let (task, encoded) = self.take_encoded::<Option<TaskOf<&Bytes>>>()?;
            return Ok(EffectView::WriteTask { key, task: task.map(|_| &encoded[1..]) });
        }
        if let Some(rest) = self.remaining.strip_prefix(&[WRITE_RETURNED_ROW_TAG]) {
            self.remaining = rest;
            let (table, key) = self.take_value::<(_, &Bytes)>()?;
            let row = Some(self.returned_row.ok_or(BatchError::Malformed)?);
            return Ok(EffectView::Other(Effect::WriteRow { table, key, row }));
        }
        match self.take_value()? {
            // Its tag is not in the shortest form, which no encoder writes.
            Effect::WriteTask { .. } => Err(BatchError::Malformed),
            effect @ Effect::RaiseClusterVersion(version) => {
                VersionRange::SUPPORTED.check_version(version)?;
                Ok(EffectView::Other(effect))
            }
            effect => Ok(EffectView::Other(effect)),
        }
    }

    #[inline]
    fn take_value<T: Deserialize<'a>>(&mut self) -> Result<T, BatchError> {
        let (value, rest) = postcard::take_from_bytes(self.remaining).map_err(|_| BatchError::Malformed)?;
        self.remaining = rest;
        Ok(value)
    }

    /// Returns the next value with its encoding.
    #[inline]
    fn take_encoded<T: Deserialize<'a>>(&mut self) -> Result<(T, &'a [u8]), BatchError> {
        let start = self.remaining;
        Ok((self.take_value()?, &start[..start.len() - self.remaining.len()]))
    }
}

/// The encoded effects of the record that is being executed.
#[derive(Default)]
pub(crate) struct EffectBuffer {
    effect_count: usize,
    bytes: Vec<u8>,
    rows: Vec<RowLocation>,
}

/// Offsets into [`EffectBuffer::bytes`], of an effect that writes a row.
struct RowLocation {
    tag_offset: usize,
    key_end: usize,
    row: Range<usize>,
}

impl EffectBuffer {
    #[inline]
    pub(crate) fn push(&mut self, effect: &Effect<'_>) {
        self.effect_count += 1;
        let tag_offset = self.bytes.len();
        match *effect {
            // The row, which may be large, goes straight to the buffer. It follows what precedes a deletion's `None`.
            Effect::WriteRow { table, key, row: Some(row) } => {
                append_encoded(&mut self.bytes, &Effect::WriteRow { table, key, row: None });
                self.bytes.pop();
                let key_end = self.bytes.len();
                append_encoded(&mut self.bytes, &Some(row.len()));
                if self.rows.len() < MAX_COMPARED_ROW_COUNT {
                    self.rows.push(RowLocation {
                        tag_offset,
                        key_end,
                        row: self.bytes.len()..self.bytes.len() + row.len(),
                    });
                }
                self.bytes.extend_from_slice(row);
            }
            _ => append_encoded(&mut self.bytes, effect),
        }
    }

    /// Adds the [`Effect::WriteTask`] with the encoded `key` and `task`.
    pub(crate) fn push_task_write(&mut self, key: &[u8], task: Option<&[u8]>) {
        self.effect_count += 1;
        self.bytes.push(WRITE_TASK_TAG);
        self.bytes.extend_from_slice(key);
        self.bytes.push(task.is_some().into());
        self.bytes.extend_from_slice(task.unwrap_or_default());
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    pub(crate) fn clear(&mut self) {
        self.effect_count = 0;
        self.bytes.clear();
        self.rows.clear();
    }

    /// Appends the encoding of the record with these effects to `output`, from its origin on.
    pub(crate) fn append_record_body(
        &self,
        origin: &OriginOf<impl Text>,
        result: &CallResult,
        output: &mut Vec<u8>,
    ) {
        // Postcard encodes a struct as its fields, and a list as its length and its elements.
        append_encoded(output, &(origin, result, self.effect_count));
        let returned_row = result.as_ref().ok().and_then(|value| value.0.get(SHAPE_HEADER_BYTES..));
        let Some(location) =
            self.rows.iter().find(|location| returned_row == self.bytes.get(location.row.clone()))
        else {
            return output.extend_from_slice(&self.bytes);
        };
        let start = output.len();
        output.extend_from_slice(&self.bytes[..location.key_end]);
        output[start + location.tag_offset] = WRITE_RETURNED_ROW_TAG;
        output.extend_from_slice(&self.bytes[location.row.end..]);
    }
}

/// Encodes a batch one record at a time.
pub(crate) struct BatchBuilder {
    bytes: Vec<u8>,
}

impl BatchBuilder {
    pub(crate) fn new(version: ClusterVersion, capacity_bytes: usize) -> Self {
        let mut bytes = Vec::with_capacity(capacity_bytes.max(HEADER_BYTES));
        bytes.resize(HEADER_BYTES, 0);
        bytes[0] = choose_format_version(version);
        Self { bytes }
    }

    pub(crate) fn has_format_of(&self, version: ClusterVersion) -> bool {
        self.bytes[0] == choose_format_version(version)
    }

    pub(crate) fn size_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Appends a record. `append_body` adds the bytes of [`EffectBuffer::append_record_body`].
    pub(crate) fn push_record(&mut self, seq: Seq, time_ms: u64, append_body: impl FnOnce(&mut Vec<u8>)) {
        let start = self.bytes.len();
        if is_test_format(self.bytes[0]) {
            append_encoded(&mut self.bytes, &(time_ms, seq));
        } else {
            append_encoded(&mut self.bytes, &(seq, time_ms));
        }
        append_body(&mut self.bytes);
        prefetch_spare_capacity(&self.bytes, self.bytes.len() - start);
    }

    pub(crate) fn finish(mut self, id: BatchId, predecessor: BatchId) -> Vec<u8> {
        let words = [id.term.0, id.number, predecessor.term.0, predecessor.number].map(u64::to_le_bytes);
        self.bytes[1..HEADER_BYTES].copy_from_slice(words.as_flattened());
        // The log keeps the batch in memory, and its retention limit counts only the length.
        self.bytes.shrink_to_fit();
        self.bytes
    }
}
