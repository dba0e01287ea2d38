//! Checks rows against the table's schema, and packs them into the arguments of import calls.

use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Seek, Write};
use std::sync::Arc;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use curlew_protocol::admin::ImportArguments;
use curlew_protocol::codec::{decode_link_message, encode_link_message};
use curlew_types::msgpack::{self, PendingHeader, Reader};
use curlew_types::{CallError, Column, Dialect, Payload, TableId, Type};
use serde::{Deserialize, Serialize};

use super::header::Header;
use super::inputs::{Inputs, Location};
use super::keys::{KeyKind, RowKey};
use super::source::{Chunk, RowText};

/// One call takes the executor about a millisecond, and other calls run in between.
const MAX_BATCH_ROW_COUNT: usize = 500;
const TARGET_BATCH_BYTES: usize = 128 << 10;
pub const TEMPORARY_FILE_CONTEXT: &str =
    "cannot use a temporary file; set TMPDIR to a directory with free space";

/// One import call.
#[derive(Serialize, Deserialize)]
pub struct Batch {
    pub arguments: Payload,
    /// The location of each row. There is at least one.
    pub locations: Vec<Location>,
    /// The sorted indexes of the rows that must commit in one record with the row before them.
    joined_indexes: Vec<usize>,
}

impl Batch {
    /// Names the line of the row that a node refused.
    pub fn describe_error(&self, error: &CallError, inputs: &Inputs) -> String {
        let data = error.data.as_ref().filter(|_| error.system_code().is_some());
        let row_index = data.and_then(|data| data.to_value::<usize>().ok());
        let message = error.admin_message.as_ref().unwrap_or(&error.message);
        let first_line = inputs.describe_location(self.locations[0]);
        match (row_index.and_then(|index| self.locations.get(index)), self.locations.len()) {
            (Some(location), _) => format!("{}: {message}", inputs.describe_location(*location)),
            (None, 1) => format!("{first_line}: {message}"),
            (None, row_count) => format!("{first_line}, in a record of {row_count} rows: {message}"),
        }
    }

    /// Calls `visit_row` with the location and the MessagePack object of each row.
    pub fn visit_rows(
        &self,
        mut visit_row: impl FnMut(Location, &[u8]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut locations = self.locations.iter();
        for (_, rows) in self.arguments.to_value::<ImportArguments>()?.tables {
            let mut reader = Reader::new(&rows);
            while !reader.is_empty() {
                visit_row(*locations.next().expect("each row has a location"), reader.skip_value()?)?;
            }
        }
        Ok(())
    }

    /// Returns whether its rows may commit in several records.
    pub fn is_divisible(&self) -> bool {
        self.list_split_indexes().next().is_some()
    }

    /// Returns the indexes of the rows, other than the first, that may start a record.
    fn list_split_indexes(&self) -> impl Iterator<Item = usize> {
        (1..self.locations.len()).filter(|&index| !self.is_joined(index))
    }

    fn is_joined(&self, index: usize) -> bool {
        self.joined_indexes.binary_search(&index).is_ok()
    }

    /// Returns its rows as two batches of similar row counts, or `None` if all must commit in one record.
    pub fn split_rows(&self, inputs: &Inputs) -> anyhow::Result<Option<[Self; 2]>> {
        let row_count = self.locations.len();
        let Some(split_index) = self.list_split_indexes().min_by_key(|index| index.abs_diff(row_count / 2))
        else {
            return Ok(None);
        };
        let ImportArguments { deferred_targets, .. } = self.arguments.to_value()?;
        let mut builders = [deferred_targets.clone(), deferred_targets]
            .map(|deferred_targets| BatchBuilder { deferred_targets, ..BatchBuilder::default() });
        let mut index = 0;
        self.visit_rows(|location, object| {
            let builder = &mut builders[usize::from(index >= split_index)];
            if self.is_joined(index) {
                builder.join_next_row();
            }
            builder.add_row(inputs, location, object);
            index += 1;
            Ok(())
        })?;
        let [first, second] = builders.map(|mut builder| builder.take_batch(inputs));
        Ok(first?.zip(second?).map(<[Self; 2]>::from))
    }
}

/// Collects the rows of one batch.
#[derive(Default)]
pub struct BatchBuilder {
    tables: Vec<(String, Vec<u8>)>,
    locations: Vec<Location>,
    joined_indexes: Vec<usize>,
    deferred_targets: Vec<(TableId, Bytes)>,
    size_bytes: usize,
}

impl BatchBuilder {
    pub fn add_row(&mut self, inputs: &Inputs, location: Location, object: &[u8]) {
        let name = &*inputs.get_schema(location).name;
        match self.tables.last_mut() {
            Some((last_name, rows)) if last_name == name => rows.extend_from_slice(object),
            _ => self.tables.push((name.to_owned(), object.to_vec())),
        }
        self.locations.push(location);
        self.size_bytes += object.len();
    }

    /// Keeps the next row in one record with the previous one.
    pub fn join_next_row(&mut self) {
        self.joined_indexes.push(self.locations.len());
    }

    pub fn defer_target(&mut self, table: TableId, key: Vec<u8>) {
        self.size_bytes += key.len();
        self.deferred_targets.push((table, key.into()));
    }

    /// Returns whether `row_count` more rows belong in this batch.
    pub fn has_capacity(&self, row_count: usize) -> bool {
        self.locations.len() + row_count <= MAX_BATCH_ROW_COUNT && self.size_bytes < TARGET_BATCH_BYTES
    }

    /// Returns the batch unless it is empty, and starts the next one.
    pub fn take_batch(&mut self, inputs: &Inputs) -> anyhow::Result<Option<Batch>> {
        let Self { tables, locations, joined_indexes, deferred_targets, .. } = std::mem::take(self);
        if locations.is_empty() {
            return Ok(None);
        }
        let schemas = inputs.files.iter().map(|file| &file.schema);
        let column_ids = (schemas.filter(|schema| tables.iter().any(|(name, _)| **name == *schema.name)))
            .flat_map(|schema| {
                schema.columns().filter_map(|Column { name, .. }| {
                    Some((schema.name.to_string(), name.to_string(), schema.find_column_id(name)?))
                })
            })
            .collect();
        let tables = tables.into_iter().map(|(name, rows)| (name, rows.into())).collect();
        let guarded_files = inputs.files.iter().filter(|file| inputs.replace && file.schema.has_serial_key());
        let arguments = Payload::from_value(&ImportArguments {
            replace: inputs.replace,
            initial_serials: guarded_files.map(|file| (file.schema.id, file.initial_serial)).collect(),
            table_ids: inputs
                .files
                .iter()
                .map(|file| (file.schema.name.to_string(), file.schema.id))
                .collect(),
            column_ids,
            tables,
            deferred_targets,
            ..Default::default()
        })?;
        Ok(Some(Batch { arguments, locations, joined_indexes }))
    }
}

#[derive(Default)]
pub struct EncodedChunk {
    pub batches: Vec<Batch>,
    /// The primary and unique keys of the rows, and their references to imported tables.
    pub keys: Vec<RowKey>,
    /// The first row that has a serial primary key, and the first that leaves it to be assigned.
    pub serial_locations: [Option<Location>; 2],
    /// The highest serial primary key that a row gives.
    pub highest_serial: Option<i64>,
}

pub struct BatchEncoder {
    pub inputs: Arc<Inputs>,
    pub file_index: usize,
    pub header: Option<Header>,
}

#[derive(Default)]
struct Buffers {
    object: Vec<u8>,
    row: Vec<u8>,
    key: Vec<u8>,
}

impl BatchEncoder {
    pub fn encode_chunk(&self, chunk: &Chunk) -> anyhow::Result<EncodedChunk> {
        let (mut encoded, mut buffers) = (EncodedChunk::default(), Buffers::default());
        let mut builder = BatchBuilder::default();
        for (index, (line, text)) in chunk.iter().enumerate() {
            let location = Location::new(self.file_index, *line);
            self.encode_row(location, text, &mut buffers, &mut encoded)
                .with_context(|| format!("line {line}"))?;
            builder.add_row(&self.inputs, location, &buffers.object);
            if !builder.has_capacity(1) || index + 1 == chunk.len() {
                encoded.batches.extend(builder.take_batch(&self.inputs)?);
            }
        }
        Ok(encoded)
    }

    /// Leaves the checked row in `buffers.object`.
    fn encode_row(
        &self,
        location: Location,
        text: &RowText,
        buffers: &mut Buffers,
        encoded: &mut EncodedChunk,
    ) -> anyhow::Result<()> {
        let (schema, Buffers { object, row, key }) = (self.inputs.get_schema(location), buffers);
        object.clear();
        row.clear();
        match text {
            RowText::Csv(record) => {
                self.header.as_ref().expect("a CSV file has a header").write_object(record, object)?
            }
            RowText::Json(text) => object.extend_from_slice(&parse_json_line(text)?.0),
        }
        let mut lacks_serial = false;
        let assign_placeholder = || {
            lacks_serial = true;
            1
        };
        schema.encode_row(object, Dialect::Json, assign_placeholder, row)?;
        if schema.has_serial_key() {
            encoded.serial_locations[usize::from(lacks_serial)].get_or_insert(location);
        }
        key.clear();
        schema.write_primary_key(row, key)?;
        if !lacks_serial {
            encoded.highest_serial = encoded.highest_serial.max(schema.read_serial(row));
            encoded.keys.push(RowKey::new(KeyKind::Primary, schema.id.0, key, location));
        }
        for index in &schema.indexes {
            key.clear();
            let layout = schema.write_index_key(index, row, key)?;
            let has_placeholder = lacks_serial && index.columns.contains(&schema.primary_key()[0]);
            if index.is_unique && !layout.has_null && !has_placeholder {
                encoded.keys.push(RowKey::new(
                    KeyKind::Unique,
                    index.id.0,
                    &key[..layout.fields_length],
                    location,
                ));
            }
        }
        for reference in schema.references.iter().filter(|reference| self.inputs.has_table(reference.target))
        {
            if let Some(key) = schema.read_target_key(reference, row) {
                encoded.keys.push(RowKey::new(KeyKind::Reference, reference.target.0, &key, location));
            }
        }
        object.clear();
        let (header, mut field_count) = (PendingHeader::reserve(object), 0);
        for (column, value) in
            schema.read_fields(row).filter(|(column, _)| !lacks_serial || column.value_type != Type::Serial)
        {
            msgpack::write_str(object, &column.name);
            object.extend_from_slice(&value);
            field_count += 1;
        }
        header.finish_map(object, field_count);
        Ok(())
    }
}

fn parse_json_line(text: &str) -> anyhow::Result<Payload> {
    Payload::from_json(text.trim_end()).map_err(|error| {
        // The parser counts lines within the row.
        let reason = error.to_string().replace(" at line 1 column ", " at column ");
        anyhow!("expected one whole JSON object on each line: {reason}")
    })
}

/// The checked batches, in a temporary file.
pub struct Spool {
    file: BufWriter<File>,
    batch_count: u64,
    pub row_count: u64,
    /// Whether the order of its rows may differ from the reading order.
    pub is_reordered: bool,
}

impl Spool {
    pub fn create(is_reordered: bool) -> anyhow::Result<Self> {
        let file = BufWriter::new(tempfile::tempfile().context(TEMPORARY_FILE_CONTEXT)?);
        Ok(Self { file, batch_count: 0, row_count: 0, is_reordered })
    }

    pub fn append(&mut self, batch: &Batch) -> anyhow::Result<()> {
        let mut bytes = Vec::with_capacity(2 * TARGET_BATCH_BYTES);
        encode_link_message(batch, &mut bytes);
        self.batch_count += 1;
        self.row_count += batch.locations.len() as u64;
        let result =
            self.file.write_all(&bytes.len().to_ne_bytes()).and_then(|()| self.file.write_all(&bytes));
        result.context(TEMPORARY_FILE_CONTEXT)
    }

    pub fn read_batches(&mut self) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Batch>>> {
        self.file.flush().context(TEMPORARY_FILE_CONTEXT)?;
        let mut file = BufReader::new(self.file.get_ref());
        file.rewind()?;
        Ok((0..self.batch_count).map(move |_| {
            let mut length = [0; size_of::<usize>()];
            file.read_exact(&mut length)?;
            let mut bytes = vec![0; usize::from_ne_bytes(length)];
            file.read_exact(&mut bytes)?;
            Ok(decode_link_message(&bytes)?)
        }))
    }
}
