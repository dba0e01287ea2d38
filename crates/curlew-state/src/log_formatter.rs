//! Shows committed records as the JSON lines of `curlew log`.

use curlew_types::{CallError, CallId, Catalog, Cursor, Seq, SystemCode};
use serde::Serialize;
use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use crate::deploy::find_catalog;
use crate::encoding::decode_value;
use crate::{Effect, Origin, Record, Version};

/// Rows, events and results are serialized directly. A tree of `Value`s would take most of the time.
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
    result: Option<Box<RawValue>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<Value>,
    mutations: Vec<LoggedMutation<'a>>,
    events: Vec<LoggedEvent<'a>>,
}

#[derive(Serialize)]
struct LoggedMutation<'a> {
    table: &'a str,
    key: Box<RawValue>,
    row: Option<Box<RawValue>>,
}

#[derive(Serialize)]
struct LoggedEvent<'a> {
    room: &'a str,
    name: &'a str,
    data: Box<RawValue>,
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

    /// Returns `record` as one line of JSON, for admins. It fails with `log_compacted` if so many
    /// deploys have followed that the record's catalog is no longer kept.
    pub fn format_record(&mut self, record: &Record<'_>) -> Result<String, CallError> {
        let cursor = Cursor::end_of(self.version.epoch(), record.seq);
        let has_rows = record.effects.iter().any(|effect| matches!(effect, Effect::WriteRow { .. }));
        let catalog = if has_rows { self.load_catalog(record.seq) } else { None };
        let (mut mutations, mut events) = (Vec::new(), Vec::new());
        for effect in &record.effects {
            match *effect {
                Effect::WriteRow { table, key, row } => {
                    let schema =
                        catalog.and_then(|catalog| catalog.get_table_by_id(table)).ok_or_else(|| {
                            let message =
                                format!("the schema of record {} is no longer retained", record.seq);
                            CallError::system(SystemCode::LogCompacted, message)
                        })?;
                    let key = convert_to_json(&schema.key_to_payload(key).0);
                    let row = row.map(|row| convert_to_json(&schema.row_to_payload(row).0));
                    mutations.push(LoggedMutation { table: &schema.name, key, row });
                }
                Effect::Emit { room, name, data } => {
                    events.push(LoggedEvent { room, name, data: convert_to_json(data) });
                }
                Effect::AdvanceSerial { .. }
                | Effect::Revoke { .. }
                | Effect::RevokeThrough { .. }
                | Effect::WriteTask { .. }
                | Effect::SetSizeLimit(_)
                | Effect::SetPaused { .. }
                | Effect::Deploy { .. }
                | Effect::DeployStep(_) => {}
            }
        }
        let (procedure, subject, call_id, task) = match &record.origin {
            Origin::Call(call) => {
                (Some(&*call.procedure), call.subject.as_deref(), Some(format_call_id(&call.call_id)), None)
            }
            Origin::Task(task) => {
                let occurrence =
                    json!({ "key": task.key.as_str(), "dueMs": task.due_ms, "attempt": task.attempt });
                (Some(&*task.name), None, None, Some(occurrence))
            }
            Origin::Time | Origin::VerifyMarker { .. } | Origin::DeployStep => (None, None, None, None),
        };
        let (outcome, result, error) = match &record.result {
            Ok(result) => (json!("committed"), Some(convert_to_json(&result.0)), None),
            Err(error) => {
                let message = error.admin_message.as_ref().unwrap_or(&error.message);
                let data = error.data.as_ref().map(|data| convert_to_json(&data.0));
                let detail = json!({ "source": error.source_kind, "code": error.code, "message": message, "data": data });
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
        };
        Ok(serde_json::to_string(&line).expect("a log line holds only valid JSON"))
    }

    /// Returns the catalog under which record `seq` ran, if it is retained.
    fn load_catalog(&mut self, seq: Seq) -> Option<&Catalog> {
        let (deploy_seq, encoded_catalog) = find_catalog(self.version.store(), seq)?;
        self.catalog.take_if(|(cached_seq, _)| *cached_seq != deploy_seq);
        Some(&self.catalog.get_or_insert_with(|| (deploy_seq, decode_value(encoded_catalog))).1)
    }
}

/// A value that has no JSON form, such as a row nested past the depth limit by its own object, is
/// shown as the reason instead of hiding the rest of the log.
fn convert_to_json(value: &[u8]) -> Box<RawValue> {
    to_raw_value(&curlew_types::inline::Inline(value))
        .or_else(|error| to_raw_value(&error.to_string()))
        .expect("a string is valid JSON")
}

fn format_call_id(call_id: &CallId) -> String {
    match call_id {
        CallId::Session { session, number } => format!("{session}:{number}"),
        CallId::Key(key) => key.to_string(),
        CallId::Generated(id) => format!("{id:032x}"),
    }
}
