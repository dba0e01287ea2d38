//! Shows committed records as the JSON lines of `curlew log`.

use curlew_types::{CallError, CallId, Catalog, Cursor, Seq, SystemCode, TableId, TableSchema};
use serde_json::{Value, json};

use crate::deploy::find_catalog;
use crate::encoding::decode_value;
use crate::{Effect, Origin, Record, Version};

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
        let (mut mutations, mut events) = (Vec::new(), Vec::new());
        for effect in &record.effects {
            match *effect {
                Effect::WriteRow { table, key, row } => {
                    let schema = self.find_table(record.seq, table)?;
                    let key = convert_to_json(&schema.key_to_payload(key).0);
                    let row = row.map(|row| convert_to_json(&schema.row_to_payload(row).0));
                    mutations.push(json!({ "table": schema.name, "key": key, "row": row }));
                }
                Effect::Emit { room, name, data } => {
                    events.push(json!({ "room": room, "name": name, "data": convert_to_json(data) }));
                }
                Effect::AdvanceSerial { .. }
                | Effect::WriteTask { .. }
                | Effect::Deploy { .. }
                | Effect::DeployStep(_) => {}
            }
        }
        let (procedure, subject, call_id, task) = match &record.origin {
            Origin::Call(call) => {
                (Some(&call.procedure), call.subject.as_ref(), Some(format_call_id(&call.call_id)), None)
            }
            Origin::Task(task) => {
                let occurrence =
                    json!({ "key": task.key.as_str(), "dueMs": task.due_ms, "attempt": task.attempt });
                (Some(&task.name), None, None, Some(occurrence))
            }
            Origin::Time | Origin::VerifyMarker { .. } | Origin::DeployStep => (None, None, None, None),
        };
        let (outcome, (detail_name, detail)) = match &record.result {
            Ok(result) => (json!("committed"), ("result", convert_to_json(&result.0))),
            Err(error) => {
                let message = error.admin_message.as_ref().unwrap_or(&error.message);
                let data = error.data.as_ref().map(|data| convert_to_json(&data.0));
                let detail = json!({ "source": error.source_kind, "code": error.code, "message": message, "data": data });
                (json!(error.outcome), ("error", detail))
            }
        };
        let line = json!({
            "seq": record.seq,
            "cursor": Cursor::end_of(self.version.epoch(), record.seq),
            "timeMs": record.time_ms,
            "procedure": procedure,
            "subject": subject,
            "callId": call_id,
            "task": task,
            "outcome": outcome,
            detail_name: detail,
            "mutations": mutations,
            "events": events,
        });
        Ok(line.to_string())
    }

    fn find_table(&mut self, seq: Seq, table: TableId) -> Result<&TableSchema, CallError> {
        let create_error = || {
            CallError::system(
                SystemCode::LogCompacted,
                format!("the schema of record {seq} is no longer retained"),
            )
        };
        let (deploy_seq, encoded_catalog) =
            find_catalog(self.version.store(), seq).ok_or_else(create_error)?;
        self.catalog.take_if(|(cached_seq, _)| *cached_seq != deploy_seq);
        let (_, catalog) = self.catalog.get_or_insert_with(|| (deploy_seq, decode_value(encoded_catalog)));
        catalog.get_table_by_id(table).ok_or_else(create_error)
    }
}

/// A value that has no JSON form, such as a row nested past the depth limit by its own object, is
/// shown as the reason instead of hiding the rest of the log.
fn convert_to_json(value: &[u8]) -> Value {
    serde_json::to_value(curlew_types::inline::Inline(value))
        .unwrap_or_else(|error| Value::String(error.to_string()))
}

fn format_call_id(call_id: &CallId) -> String {
    match call_id {
        CallId::Session { session, number } => format!("{session}:{number}"),
        CallId::Key(key) => key.to_string(),
        CallId::Generated(id) => format!("{id:032x}"),
    }
}
