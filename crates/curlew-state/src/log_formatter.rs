//! Shows committed records as the JSON lines of `curlew log`.

use std::borrow::Cow;

use bytes::Bytes;
use curlew_types::inline::Inline;
use curlew_types::msgpack::{self, Reader, validate_value};
use curlew_types::{CallError, Catalog, Cursor, ErrorSource, Seq, SystemCode, TableId};
use serde::{Serialize, Serializer};
use serde_json::{Value, json};

use crate::deploy::{find_catalog, find_catalog_retention_start};
use crate::encoding::decode_value;
use crate::{Effect, Origin, Record, Version};

/// An application's values are serialized directly, and never parsed again: the parsers of `Value` and `RawValue`
/// refuse some valid JSON, such as an object with one of their private keys.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct LogLine<'a> {
    seq: Seq,
    cursor: Cursor,
    time_ms: u64,
    procedure: Option<&'a str>,
    subject: Option<&'a str>,
    call_id: Option<String>,
    task: Option<Value>,
    outcome: Value,
    #[serde(skip_serializing_if = "Option::is_none")]
    result: Option<LoggedValue<Cow<'a, [u8]>>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<LoggedError<'a>>,
    mutations: Vec<LoggedMutation<'a>>,
    events: Vec<LoggedEvent<'a>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    revoked_subjects: Vec<&'a str>,
}

#[derive(Serialize)]
struct LoggedMutation<'a> {
    table: Cow<'a, str>,
    key: LoggedValue<Bytes>,
    row: Option<LoggedValue<Bytes>>,
}

/// Returns `bytes` as a value, which JSON shows in base64.
fn encode_bytes(bytes: &[u8]) -> Vec<u8> {
    let mut value = Vec::new();
    msgpack::write_bin(&mut value, bytes);
    value
}

impl LoggedMutation<'_> {
    /// Shows a write without its schema: the table's id, the stored key, and the row's values in their stored order.
    fn create_unnamed(table: TableId, key: &[u8], row: Option<&[u8]>) -> Self {
        let row = row.map(|row| {
            let (mut reader, mut values) = (Reader::new(row), Vec::new());
            msgpack::write_array_len(
                &mut values,
                std::iter::from_fn(|| reader.skip_value().ok()).count() as u32,
            );
            values.extend_from_slice(row);
            LoggedValue(values.into())
        });
        Self { table: format!("#{}", table.0).into(), key: LoggedValue(encode_bytes(key).into()), row }
    }
}

#[derive(Serialize)]
struct LoggedEvent<'a> {
    room: &'a str,
    name: &'a str,
    data: LoggedValue<Cow<'a, [u8]>>,
}

#[derive(Serialize)]
struct LoggedError<'a> {
    source: ErrorSource,
    code: &'a str,
    message: &'a str,
    data: Option<LoggedValue<&'a [u8]>>,
}

/// The bytes of a MessagePack value. If it has no JSON form, it is shown as the reason instead of hiding the rest
/// of the log.
struct LoggedValue<T>(T);

impl<T: AsRef<[u8]>> Serialize for LoggedValue<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match validate_value(self.0.as_ref()) {
            Ok(()) => Inline(self.0.as_ref()).serialize(serializer),
            Err(error) => serializer.collect_str(&error),
        }
    }
}

/// Formats records that a version has applied, with the table and field names of their own time.
pub struct LogFormatter<'a> {
    version: &'a Version,
    /// The catalog that was last needed, and its deploy's record.
    catalog: Option<(Seq, Catalog)>,
}

impl<'a> LogFormatter<'a> {
    /// Creates a formatter for records up to `version`'s last.
    pub fn new(version: &'a Version) -> Self {
        Self { version, catalog: None }
    }

    /// Returns a record from which on every record's catalog is retained.
    pub fn find_min_seq(&self) -> Seq {
        find_catalog_retention_start(self.version.store()).unwrap_or(Seq(1))
    }

    /// Returns `record` as one line of JSON, for admins. It fails with `log_compacted` if so many
    /// deploys have followed that the record's catalog is no longer kept.
    pub fn format_record(&mut self, record: &Record<'_>) -> Result<String, CallError> {
        let cursor = self.version.get_record_cursor(record.seq);
        let shapes = self.version.catalog().shapes();
        // Without its shape, which only damaged files lack, a packed value does not even show where an object ends.
        let restore_names =
            |value| LoggedValue(shapes.unpack_value(value).unwrap_or_else(|_| encode_bytes(value).into()));
        let has_rows = record.effects.iter().any(|effect| matches!(effect, Effect::WriteRow { .. }));
        // A catalog that was not evicted can be missing only from damaged files.
        let store = self.version.store();
        let catalog = if has_rows { self.load_catalog(record.seq) } else { None };
        let is_catalog_lost = has_rows && catalog.is_none() && find_catalog_retention_start(store).is_none();
        let (mut mutations, mut events, mut revoked_subjects) = (Vec::new(), Vec::new(), Vec::new());
        for effect in &record.effects {
            match *effect {
                Effect::WriteRow { table, key, row } if is_catalog_lost => {
                    mutations.push(LoggedMutation::create_unnamed(table, key, row));
                }
                Effect::WriteRow { table, key, row } => {
                    let schema =
                        catalog.and_then(|catalog| catalog.get_table_by_id(table)).ok_or_else(|| {
                            let message =
                                format!("the schema of record {} is no longer retained", record.seq);
                            CallError::system(SystemCode::LogCompacted, message)
                        })?;
                    let key = LoggedValue(schema.key_to_payload(key).0);
                    let row = row.map(|row| LoggedValue(schema.row_to_payload(row).0));
                    mutations.push(LoggedMutation { table: Cow::Borrowed(&schema.name), key, row });
                }
                Effect::Emit { room, name, data } => {
                    events.push(LoggedEvent { room, name, data: restore_names(data) });
                }
                Effect::Revoke { subject } | Effect::RevokeThrough { subject, .. } => {
                    revoked_subjects.push(subject)
                }
                Effect::AdvanceSerial { .. }
                | Effect::WriteTask { .. }
                | Effect::SetSizeLimit(_)
                | Effect::RaiseClusterVersion(_)
                | Effect::SetPaused { .. }
                | Effect::WriteBuiltinEntry { .. }
                | Effect::Deploy { .. }
                | Effect::DeployStep(_) => {}
            }
        }
        let (procedure, subject, call_id, task) = match &record.origin {
            Origin::Call(call) => {
                (Some(&*call.procedure), call.subject.as_deref(), Some(call.call_id.to_string()), None)
            }
            Origin::Task(task) => {
                let occurrence =
                    json!({ "key": task.key.as_str(), "dueMs": task.due_ms, "attempt": task.attempt });
                (Some(&*task.name), None, None, Some(occurrence))
            }
            Origin::Time | Origin::VerifyMarker { .. } | Origin::DeployStep => (None, None, None, None),
        };
        let (outcome, result, error) = match &record.result {
            Ok(result) => (json!("committed"), Some(restore_names(&result.0)), None),
            Err(error) => {
                let message = error.admin_message.as_ref().unwrap_or(&error.message);
                let data = error.data.as_ref().map(|data| LoggedValue(&*data.0));
                let detail = LoggedError { source: error.source_kind, code: &error.code, message, data };
                (json!(error.outcome), None, Some(detail))
            }
        };
        let (seq, time_ms) = (record.seq, record.time_ms);
        let line = LogLine {
            seq,
            cursor,
            time_ms,
            procedure,
            subject,
            call_id,
            task,
            outcome,
            result,
            error,
            mutations,
            events,
            revoked_subjects,
        };
        Ok(serde_json::to_string(&line).expect("each value of a log line is validated"))
    }

    /// Returns the last deploy from record `from` on that took one of `names` from another table than the one that has it
    /// now, with that name.
    pub fn find_table_replacement(&mut self, names: &[String], from: Seq) -> Option<(String, Seq)> {
        let (version, mut seq) = (self.version, self.version.seq());
        let get_id = |catalog: &Catalog, name: &str| catalog.get_table(name).map(|table| table.id);
        while let Some((deploy_seq, _)) =
            find_catalog(version.store(), seq).filter(|(deploy_seq, _)| *deploy_seq >= from)
        {
            seq = Seq(deploy_seq.0.checked_sub(1)?);
            let catalog = self.load_catalog(seq)?;
            let is_replaced = |name: &&String| {
                get_id(catalog, name).is_some_and(|id| Some(id) != get_id(version.catalog(), name))
            };
            if let Some(name) = names.iter().find(is_replaced) {
                return Some((name.clone(), deploy_seq));
            }
        }
        None
    }

    /// Returns the catalog under which record `seq` ran, if it is retained.
    fn load_catalog(&mut self, seq: Seq) -> Option<&Catalog> {
        let (deploy_seq, encoded_catalog) = find_catalog(self.version.store(), seq)?;
        self.catalog.take_if(|(cached_seq, _)| *cached_seq != deploy_seq);
        Some(&self.catalog.get_or_insert_with(|| (deploy_seq, decode_value(encoded_catalog))).1)
    }
}
