//! Checks the rows of a file against the table's schema, and collects their keys.

use std::borrow::Cow;
use std::sync::Arc;

use anyhow::Context;
use curlew_tabular::{Chunk, Observations, RowDecoder, RowText};
use curlew_types::msgpack::{self, PendingHeader};
use curlew_types::{Column, Dialect, Payload, TableSchema, Type};
use serde_json::{Value, json};

use super::batch::{Batch, BatchBuilder};
use super::inputs::{Inputs, Location};
use super::keys::{KeyKind, RowKey};

#[derive(Default)]
pub struct EncodedChunk {
    pub batches: Vec<Batch>,
    /// The primary and unique keys of the rows, and their references to imported tables.
    pub keys: Vec<RowKey>,
    /// The first row that has a serial primary key, and the first that leaves it to be assigned.
    pub serial_locations: [Option<Location>; 2],
    /// The highest serial primary key that a row gives.
    pub highest_serial: Option<i64>,
    pub observations: Observations,
}

pub struct BatchEncoder {
    inputs: Arc<Inputs>,
    file_index: usize,
    decoder: RowDecoder,
    /// A value for each required field that a stored row may supply, so that the given fields can be checked without it.
    placeholders: Vec<(String, Payload)>,
}

#[derive(Default)]
struct Buffers {
    given_object: Vec<u8>,
    object: Vec<u8>,
    row: Vec<u8>,
    key: Vec<u8>,
}

impl BatchEncoder {
    pub fn new(inputs: Arc<Inputs>, file_index: usize, decoder: RowDecoder) -> anyhow::Result<Self> {
        let schema = &inputs.files[file_index].schema;
        let columns = schema.columns().filter(|column| {
            inputs.allows_partial_rows(file_index)
                && column.value_type.get_missing_value().is_none()
                && !schema.primary_key().iter().any(|id| schema.get_column(*id) == *column)
        });
        let create_entry = |column: &Column| {
            Ok((
                column.name.to_string(),
                Payload::from_json(create_placeholder(&column.value_type).to_string())?,
            ))
        };
        let placeholders = columns.map(create_entry).collect::<anyhow::Result<_>>()?;
        Ok(Self { inputs, file_index, decoder, placeholders })
    }

    pub fn encode_chunk(&self, chunk: &Chunk) -> anyhow::Result<EncodedChunk> {
        let (mut encoded, mut buffers) = (EncodedChunk::default(), Buffers::default());
        let mut builder = BatchBuilder::default();
        for (index, (line, text)) in chunk.iter().enumerate() {
            self.encode_row(*line, text, &mut buffers, &mut encoded)
                .with_context(|| format!("line {line}"))?;
            builder.add_row(&self.inputs, Location::new(self.file_index, *line), &buffers.object);
            if !builder.has_capacity(1) || index + 1 == chunk.len() {
                encoded.batches.extend(builder.take_batch(&self.inputs)?);
            }
        }
        Ok(encoded)
    }

    /// Leaves the checked row in `buffers.object`. With `--replace`, it lacks the fields that the file does not give.
    fn encode_row(
        &self,
        line: u64,
        text: &RowText,
        buffers: &mut Buffers,
        encoded: &mut EncodedChunk,
    ) -> anyhow::Result<()> {
        let (location, schema) =
            (Location::new(self.file_index, line), &self.inputs.files[self.file_index].schema);
        let Buffers { given_object, object, row, .. } = buffers;
        given_object.clear();
        row.clear();
        self.decoder.write_object(line, text, &mut encoded.observations, given_object)?;
        let given_fields = self.inputs.replace.then(|| msgpack::list_fields(given_object)).flatten();
        let mut absent_names =
            given_fields.as_ref().map_or(Vec::new(), |fields| self.list_absent_names(schema, fields));
        let checked_object = match given_fields.filter(|_| !absent_names.is_empty()) {
            Some(mut fields) => {
                let placeholders =
                    self.placeholders.iter().filter(|(name, _)| absent_names.contains(&&**name));
                fields.extend(placeholders.map(|(name, value)| (&**name, &value.0[..])));
                let mut completed_object = Vec::new();
                msgpack::write_fields(&mut completed_object, fields);
                Cow::from(completed_object)
            }
            None => Cow::from(&given_object[..]),
        };
        let mut lacks_serial = false;
        let assign_placeholder = || {
            lacks_serial = true;
            1
        };
        schema.encode_row(&checked_object, Dialect::Json, assign_placeholder, row)?;
        if schema.has_serial_key() {
            encoded.serial_locations[usize::from(lacks_serial)].get_or_insert(location);
        }
        if lacks_serial {
            absent_names.push(&schema.get_column(schema.primary_key()[0]).name);
        } else {
            encoded.highest_serial = encoded.highest_serial.max(schema.read_serial(row));
        }
        object.clear();
        let (header, mut field_count) = (PendingHeader::reserve(object), 0);
        for (column, value) in
            schema.read_fields(row).filter(|(column, _)| !absent_names.contains(&&*column.name))
        {
            msgpack::write_str(object, &column.name);
            object.extend_from_slice(&value);
            field_count += 1;
        }
        header.finish_map(object, field_count);
        self.collect_keys(location, &absent_names, buffers, &mut encoded.keys)
    }

    /// Returns the names of the fields that are neither in `given_fields` nor in the file's header.
    fn list_absent_names<'a>(&self, schema: &'a TableSchema, given_fields: &[(&str, &[u8])]) -> Vec<&'a str> {
        if given_fields.len() == schema.columns().count() {
            return Vec::new();
        }
        let is_given =
            |name: &str| given_fields.iter().any(|field| field.0 == name) || self.decoder.has_heading(name);
        schema.columns().map(|column| &*column.name).filter(|name| !is_given(name)).collect()
    }

    /// Appends the keys of `buffers.row` that do not depend on a stored row or an assigned serial key.
    fn collect_keys(
        &self,
        location: Location,
        absent_names: &[&str],
        buffers: &mut Buffers,
        keys: &mut Vec<RowKey>,
    ) -> anyhow::Result<()> {
        let (file, Buffers { row, key, .. }) = (&self.inputs.files[self.file_index], buffers);
        let (schema, first_key_column) = (&file.schema, file.schema.primary_key()[0]);
        let is_absent = |column| absent_names.contains(&&*schema.get_column(column).name);
        let lacks_serial = is_absent(first_key_column);
        key.clear();
        schema.write_primary_key(row, key)?;
        if !lacks_serial {
            keys.push(RowKey::new(KeyKind::Primary, schema.id.0, key, location));
        }
        let has_keys_from_node = !lacks_serial && !absent_names.is_empty() && file.needs_node_check();
        for index in schema.indexes.iter().filter(|_| !has_keys_from_node) {
            key.clear();
            let layout = schema.write_index_key(index, row, key)?;
            let has_placeholder = lacks_serial && index.columns.contains(&first_key_column);
            if index.is_unique && !layout.has_null && !has_placeholder {
                keys.push(RowKey::new(KeyKind::Unique, index.id.0, &key[..layout.fields_length], location));
            }
        }
        for reference in &schema.references {
            if self.inputs.has_table(reference.target)
                && !is_absent(reference.column)
                && let Some(key) = schema.read_target_key(reference, row)
            {
                keys.push(RowKey::new(KeyKind::Reference, reference.target.0, &key, location));
            }
        }
        Ok(())
    }
}

/// Returns a small value of `value_type`, in the JSON dialect.
fn create_placeholder(value_type: &Type) -> Value {
    match value_type {
        Type::Int | Type::Serial | Type::Float => json!(1),
        Type::BigInt => json!("1"),
        Type::String | Type::Bytes => json!(""),
        Type::Bool => json!(false),
        Type::Json | Type::Nullable(_) => Value::Null,
        Type::Enum(values) => json!(values.first()),
        Type::Array(_) => json!([]),
        Type::Object(fields) => {
            fields.iter().map(|field| (&*field.name, create_placeholder(&field.value_type))).collect()
        }
        Type::Default { inner, .. } => create_placeholder(inner),
    }
}
