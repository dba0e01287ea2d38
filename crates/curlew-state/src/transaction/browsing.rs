//! The built-in queries with which admins browse the application's declarations and rows.

use std::collections::BTreeMap;

use bytes::Bytes;
use curlew_types::inline::Inline;
use curlew_types::limits::MAX_ROWS_PER_PAGE;
use curlew_types::{
    CallError, CallResult, ColumnId, Dialect, Payload, ReadRowsArguments, RoomKey, ScanOrder, ScanRange,
    TableSchema, Type, check_payload, inline, msgpack,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::builtins::{TARGET_PAGE_BYTES, create_arguments_error, encode_nested_value, encode_result};
use super::{ScanOptions, Source, Transaction};
use crate::pauses::{is_pause_retained, is_paused_by_restore, list_paused_names};

/// What encloses a listed row's field: the page, its list and the row.
const LISTED_FIELD_DEPTH: usize = 3;
/// What encloses a described type at most: the description, its tables, the table, its fields and the field.
const DESCRIBED_TYPE_DEPTH: usize = 5;

#[derive(Serialize, Deserialize)]
#[serde(transparent)]
struct InlineValue(#[serde(with = "inline")] Payload);

#[derive(Serialize)]
struct RowPage {
    rows: Vec<InlineValue>,
    /// The key fields of the last row, as MessagePack.
    next: Option<Bytes>,
}

fn describe_type(value_type: &Type) -> Result<InlineValue, CallError> {
    encode_nested_value(&json!(value_type), DESCRIBED_TYPE_DEPTH).map(InlineValue)
}

fn describe_table(table: &TableSchema, row_count: usize) -> Result<Value, CallError> {
    let list_names = |ids: &[ColumnId]| Vec::from_iter(ids.iter().map(|id| &table.get_column(*id).name));
    let fields = table
        .columns()
        .map(|column| Ok(json!({ "name": column.name, "type": describe_type(&column.value_type)? })));
    let indexes = (table.indexes.iter().filter(|index| !index.is_staged))
        .map(|index| json!({ "name": index.name, "fields": list_names(&index.columns) }));
    Ok(json!({
        "name": table.name,
        "rowCount": row_count,
        "fields": fields.collect::<Result<Vec<_>, CallError>>()?,
        "primaryKey": list_names(table.primary_key()),
        "indexes": Vec::from_iter(indexes),
    }))
}

/// Returns the stored `row` as an object for a page.
fn encode_listed_row(table: &TableSchema, row: &[u8]) -> CallResult {
    let mut object = Vec::new();
    msgpack::write_map_len(&mut object, table.columns().count() as u32);
    for (column, value) in table.read_fields(row) {
        msgpack::write_str(&mut object, &column.name);
        object.extend_from_slice(&encode_nested_value(&Inline(&value), LISTED_FIELD_DEPTH)?.0);
    }
    Ok(Payload(object.into()))
}

/// Converts a prefix from JSON, in which a bigint and bytes are strings, to the types of `key_columns`.
fn convert_prefix(table: &TableSchema, key_columns: &[ColumnId], prefix: &Payload) -> CallResult {
    let values: Vec<InlineValue> = prefix.to_value().map_err(create_arguments_error)?;
    if values.len() > key_columns.len() {
        let message =
            format!("args.prefix has {} values, but the key has {}", values.len(), key_columns.len());
        return Err(create_arguments_error(message));
    }
    let convert_value = |(InlineValue(value), id): (&InlineValue, &ColumnId)| {
        let column = table.get_column(*id);
        let converted = check_payload(&column.value_type, &value.0, Dialect::Json);
        converted.map(InlineValue).map_err(|error| create_arguments_error(error.in_field(&column.name)))
    };
    encode_result(&values.iter().zip(key_columns).map(convert_value).collect::<Result<Vec<_>, _>>()?)
}

fn extract_key_fields(
    table: &TableSchema,
    key_columns: &[ColumnId],
    row: &Payload,
) -> Result<Bytes, CallError> {
    let mut fields: BTreeMap<String, InlineValue> = row.to_value().map_err(create_arguments_error)?;
    fields.retain(|name, _| key_columns.iter().any(|id| *table.get_column(*id).name == **name));
    Ok(encode_result(&fields)?.0)
}

impl Transaction<'_> {
    pub(super) fn describe_application(&self) -> CallResult {
        let version = match &self.source {
            Source::Version(version, _) => version,
            Source::Past(state) => &state.version,
            Source::Overlay(overlay) => overlay.base(),
        };
        let catalog = version.catalog();
        let tables = catalog.tables().map(|table| describe_table(table, version.get_rows(table.id).len()));
        let procedures = (catalog.procedures()).map(
            |procedure| Ok(json!({ "name": procedure.name, "kind": procedure.kind, "args": describe_type(&procedure.args)? })),
        );
        let rooms = (catalog.rooms())
            .map(|room| json!({ "addressName": room.address_name, "hasKey": room.key != RoomKey::None }));
        let actions = catalog.tasks().filter(|task| catalog.get_action(task.id).is_some());
        let paused = list_paused_names(&self.source);
        encode_result(&json!({
            "tables": tables.collect::<Result<Vec<_>, _>>()?,
            "procedures": procedures.collect::<Result<Vec<_>, CallError>>()?,
            "rooms": Vec::from_iter(rooms),
            "tasks": Vec::from_iter(catalog.tasks().map(|task| &task.name)),
            "actions": Vec::from_iter(actions.map(|task| &task.name)),
            "paused": paused,
            "restorePauses": Vec::from_iter(paused.iter().filter(|name| is_paused_by_restore(&self.source, name))),
            "retainedPauses": Vec::from_iter(paused.iter().filter(|name| is_pause_retained(&self.source, name))),
        }))
    }

    pub(super) fn read_row_page(&mut self, arguments: &ReadRowsArguments) -> CallResult {
        let ReadRowsArguments { table, index, prefix, descending, after, limit } = arguments;
        let catalog = self.catalog.clone();
        let table = (catalog.get_table(table)).ok_or_else(|| {
            create_arguments_error(format!("the application has no table named {table:.300}"))
        })?;
        let index_schema = index.as_deref().and_then(|name| table.get_index(name));
        let key_columns =
            [index_schema.map_or(&[][..], |index| &index.columns), table.primary_key()].concat();
        let prefix = prefix.as_ref().filter(|prefix| **prefix != Payload::NULL);
        let prefix = prefix.map(|prefix| convert_prefix(table, &key_columns, prefix)).transpose()?;
        let range = ScanRange {
            prefix: prefix.as_ref().map(|prefix| &*prefix.0),
            order: if *descending == Some(true) { ScanOrder::Descending } else { ScanOrder::Ascending },
            after: after.as_deref(),
            ..ScanRange::default()
        };
        let limit =
            limit.map_or(MAX_ROWS_PER_PAGE, |limit| limit.clamp(1, MAX_ROWS_PER_PAGE as i64) as usize);
        // One more than the limit shows whether another page follows.
        let stored_rows =
            self.scan(table.id, &ScanOptions { index: index.as_deref(), range, limit: Some(limit + 1) })?;
        let (mut rows, mut size_bytes) = (Vec::new(), 0);
        while rows.len() < limit.min(stored_rows.len()) && size_bytes < TARGET_PAGE_BYTES {
            let object = encode_listed_row(table, stored_rows[rows.len()])?;
            size_bytes += object.0.len();
            rows.push(InlineValue(object));
        }
        let last_row = rows.last().filter(|_| rows.len() < stored_rows.len());
        let next =
            last_row.map(|InlineValue(row)| extract_key_fields(table, &key_columns, row)).transpose()?;
        encode_result(&RowPage { rows, next })
    }
}
