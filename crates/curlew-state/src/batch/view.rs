//! Decodes a batch for the applier: its effects are sorted by kind, and borrow from the encoding.
//!
//! Results, tasks and task keys are checked and left encoded, because the trees store the same bytes. The types
//! here mirror those of `record`, field by field, and a test compares the two decoders.

use std::ops::Range;

use curlew_types::{CallId, ErrorOutcome, ErrorSource, Position, Seq, SessionCall, TableId, TaskId};
use serde::Deserialize;
use serde_bytes::Bytes;

use super::{ApplyRules, BatchError, HEADER_BYTES};
use crate::record::StoredCaller;
use crate::{DeployStep, Effect, Recurrence};

/// The first byte of an encoded [`Effect::WriteTask`].
const WRITE_TASK_TAG: u8 = 3;
/// Sizes the lists of a batch, so that most are not reallocated.
const TYPICAL_RECORD_BYTES: usize = 256;

/// A [`Record`](crate::Record) without its effects.
pub(crate) struct RecordView<'a> {
    pub(crate) seq: Seq,
    pub(crate) time_ms: u64,
    pub(crate) origin: OriginView<'a>,
    /// The encoded `CallResult`.
    pub(crate) result: &'a [u8],
    pub(crate) has_failed: bool,
    /// Indexes of [`BatchView::events`].
    pub(crate) events: Range<usize>,
}

/// An [`Origin`](crate::Origin).
#[derive(Deserialize)]
pub(crate) enum OriginView<'a> {
    Call(#[serde(borrow)] CallView<'a>),
    Task(#[serde(borrow)] OccurrenceView<'a>),
    Time,
    VerifyMarker { id: u128 },
    DeployStep,
}

/// A [`CallOrigin`](crate::CallOrigin).
#[derive(Deserialize)]
pub(crate) struct CallView<'a> {
    #[serde(borrow)]
    pub(crate) caller: StoredCaller<&'a str>,
    pub(crate) call_id: CallId,
    pub(crate) order: Option<SessionCall>,
    _first_sent_ms: u64,
    _procedure: &'a str,
    pub(crate) fingerprint: u128,
}

/// A [`TaskOccurrence`](crate::TaskOccurrence).
#[derive(Deserialize)]
pub(crate) struct OccurrenceView<'a> {
    _key: TaskKeyView<'a>,
    pub(crate) name: &'a str,
    pub(crate) due_ms: u64,
    pub(crate) attempt: u32,
}

#[derive(Deserialize)]
#[expect(dead_code, reason = "its encoding is only checked")]
enum TaskKeyView<'a> {
    Named(&'a str),
    Unkeyed(Seq, u32),
    Declared(TaskId),
}

type ErrorView<'a> = (ErrorSource, &'a str, &'a str, ErrorOutcome, Option<&'a Bytes>, Option<&'a str>);
/// A `CallResult`.
pub(crate) type ResultView<'a> = Result<&'a Bytes, ErrorView<'a>>;
type TaskView<'a> = (Option<u64>, TaskId, &'a Bytes, u64, u32, Recurrence, Option<ErrorView<'a>>);

/// An [`Effect::WriteRow`].
pub(crate) struct RowWrite<'a> {
    pub(crate) record_index: usize,
    pub(crate) table: TableId,
    pub(crate) key: &'a [u8],
    pub(crate) row: Option<&'a [u8]>,
}

/// An [`Effect::WriteTask`], whose key and task are encoded.
pub(crate) struct TaskWrite<'a> {
    pub(crate) record_index: usize,
    pub(crate) key: &'a [u8],
    pub(crate) task: Option<&'a [u8]>,
    /// Those of its own batch, which may be applied together with batches of another version.
    pub(crate) rules: ApplyRules,
}

/// An [`Effect::Emit`].
pub(crate) struct EventView<'a> {
    pub(crate) position: Position,
    pub(crate) time_ms: u64,
    pub(crate) room: &'a str,
    pub(crate) name: &'a str,
    pub(crate) data: &'a [u8],
}

/// The records of a batch. Only the very first effect may replace the catalog, since a deploy waits for a drained
/// overlay. Once `other_effects` is applied, the lists can therefore be applied in any order, or at the same time.
#[derive(Default)]
pub(crate) struct BatchView<'a> {
    /// Those of its first batch.
    pub(crate) rules: ApplyRules,
    pub(crate) records: Vec<RecordView<'a>>,
    pub(crate) row_writes: Vec<RowWrite<'a>>,
    pub(crate) task_writes: Vec<TaskWrite<'a>>,
    pub(crate) events: Vec<EventView<'a>>,
    /// Each with the index of its record.
    pub(crate) other_effects: Vec<(usize, Effect<'a>)>,
}

impl<'a> BatchView<'a> {
    /// Returns whether it changes how later rows, outcomes or events are applied.
    pub(crate) fn has_schema_or_limit_change(&self) -> bool {
        (self.other_effects.iter()).any(|(_, effect)| {
            matches!(effect, Effect::Deploy { .. } | Effect::DeployStep(_) | Effect::SetSizeLimit(_))
        })
    }

    pub(crate) fn has_verify_marker(&self) -> bool {
        self.records.iter().any(|record| matches!(record.origin, OriginView::VerifyMarker { .. }))
    }

    /// Adds the records of `next`, which is the following batch.
    pub(crate) fn append_batch(&mut self, mut next: Self) {
        let (record_count, event_count) = (self.records.len(), self.events.len());
        for RecordView { events, .. } in &mut next.records {
            *events = events.start + event_count..events.end + event_count;
        }
        next.row_writes.iter_mut().for_each(|write| write.record_index += record_count);
        next.task_writes.iter_mut().for_each(|write| write.record_index += record_count);
        next.other_effects.iter_mut().for_each(|(record_index, _)| *record_index += record_count);
        self.records.append(&mut next.records);
        self.row_writes.append(&mut next.row_writes);
        self.task_writes.append(&mut next.task_writes);
        self.events.append(&mut next.events);
        self.other_effects.append(&mut next.other_effects);
    }
}

/// The bytes that are not decoded yet.
struct Reader<'a>(&'a [u8]);

impl<'a> Reader<'a> {
    #[inline]
    fn take_value<T: Deserialize<'a>>(&mut self) -> Result<T, BatchError> {
        let (value, rest) = postcard::take_from_bytes(self.0).map_err(|_| BatchError::Malformed)?;
        self.0 = rest;
        Ok(value)
    }

    /// Returns the next value with its encoding.
    #[inline]
    fn take_encoded<T: Deserialize<'a>>(&mut self) -> Result<(T, &'a [u8]), BatchError> {
        let start = self.0;
        Ok((self.take_value()?, &start[..start.len() - self.0.len()]))
    }

    /// Returns the encoded key and task of the next effect, if that is a task's.
    fn take_task_write(
        &mut self,
        record_index: usize,
        rules: ApplyRules,
    ) -> Result<Option<TaskWrite<'a>>, BatchError> {
        let Some(rest) = self.0.strip_prefix(&[WRITE_TASK_TAG]) else { return Ok(None) };
        self.0 = rest;
        let (_, key) = self.take_encoded::<TaskKeyView<'_>>()?;
        let (task, encoded) = self.take_encoded::<Option<TaskView<'_>>>()?;
        Ok(Some(TaskWrite { record_index, key, task: task.map(|_| &encoded[1..]), rules }))
    }
}

/// Decodes the records of `bytes`, whose header has been checked.
pub(crate) fn decode_view(bytes: &[u8]) -> Result<BatchView<'_>, BatchError> {
    let (mut reader, rules) = (Reader(&bytes[HEADER_BYTES..]), ApplyRules::from_batch(bytes));
    let capacity = bytes.len().min(1 << 20) / TYPICAL_RECORD_BYTES;
    let mut batch = BatchView {
        rules,
        records: Vec::with_capacity(capacity),
        row_writes: Vec::with_capacity(capacity),
        events: Vec::with_capacity(capacity),
        ..BatchView::default()
    };
    while !reader.0.is_empty() {
        let (seq, time_ms, origin) = reader.take_value()?;
        let (decoded_result, result) = reader.take_encoded::<ResultView<'_>>()?;
        let mut event_count = 0;
        for effect_index in 0..reader.take_value::<usize>()? {
            let record_index = batch.records.len();
            if let Some(write) = reader.take_task_write(record_index, rules)? {
                batch.task_writes.push(write);
                continue;
            }
            match reader.take_value()? {
                Effect::WriteRow { table, key, row } => {
                    batch.row_writes.push(RowWrite { record_index, table, key, row });
                }
                Effect::Emit { room, name, data } => {
                    let position = Position { seq, index: event_count as u32 };
                    batch.events.push(EventView { position, time_ms, room, name, data });
                    event_count += 1;
                }
                Effect::Deploy { .. } | Effect::DeployStep(DeployStep::Stage { .. })
                    if (record_index, effect_index) != (0, 0) =>
                {
                    return Err(BatchError::Malformed);
                }
                // Its tag is not in the shortest form, which no encoder writes.
                Effect::WriteTask { .. } => return Err(BatchError::Malformed),
                effect => batch.other_effects.push((record_index, effect)),
            }
        }
        let events = batch.events.len() - event_count..batch.events.len();
        let has_failed = decoded_result.is_err();
        batch.records.push(RecordView { seq, time_ms, origin, result, has_failed, events });
    }
    Ok(batch)
}

#[cfg(test)]
mod tests {
    use curlew_types::{CallError, Payload};

    use super::*;
    use crate::encoding::encode_value;
    use crate::{Origin, Record, Task, TaskKey, TaskOccurrence};

    #[test]
    fn tasks_and_results_keep_the_encoding_of_their_owned_types() {
        let mut error = CallError::app("code", "message", Some(Payload::EMPTY_OBJECT));
        error.admin_message = Some("detail".into());
        let task = Task {
            run_at_ms: Some(300),
            handler: TaskId(200),
            arguments: Payload::NULL,
            due_ms: 1 << 40,
            attempt: 2,
            recurrence: Recurrence::Interval { every_ms: 1_000 },
            last_error: Some(Box::new(error.clone())),
        };
        let keys = [
            TaskKey::Named("key".into()),
            TaskKey::Unkeyed { seq: Seq(900), index: 1 },
            TaskKey::Declared(TaskId(7)),
        ];
        for (key, result) in keys.into_iter().zip([Err(error), Ok(Payload::NULL)].into_iter().cycle()) {
            let occurrence = TaskOccurrence { key: key.clone(), name: "name".into(), due_ms: 5, attempt: 3 };
            let effects = [Some(task.clone()), None].map(|task| Effect::WriteTask { key: key.clone(), task });
            let record = Record {
                seq: Seq(1),
                time_ms: 2,
                origin: Origin::Task(occurrence),
                result,
                effects: effects.into(),
            };
            let bytes = [&[0; HEADER_BYTES][..], &encode_value(&record)].concat();

            let batch = decode_view(&bytes).unwrap();
            assert_eq!(batch.records[0].result, &encode_value(&record.result)[..]);
            let (key, task) = (encode_value(&key), encode_value(&task));
            let writes = Vec::from_iter(batch.task_writes.iter().map(|write| (write.key, write.task)));
            assert_eq!(writes, [(&key[..], Some(&task[..])), (&key[..], None)]);
            assert!((HEADER_BYTES + 1..bytes.len()).all(|length| decode_view(&bytes[..length]).is_err()));
        }
    }
}
