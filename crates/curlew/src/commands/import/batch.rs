//! Checks rows against the table's schema, and packs them into the arguments of import calls.

use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Seek, Write};

use anyhow::{Context, anyhow};
use curlew_protocol::admin::ImportArguments;
use curlew_protocol::codec::{decode_link_message, encode_link_message};
use curlew_types::msgpack::{self, PendingHeader};
use curlew_types::{CallError, Dialect, Payload, TableSchema, Type};
use serde::{Deserialize, Serialize};

use super::header::Header;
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
    /// The line of each row. There is at least one.
    pub lines: Vec<u64>,
}

impl Batch {
    pub fn describe_lines(&self) -> String {
        format!("lines {} to {}", self.lines[0], self.lines[self.lines.len() - 1])
    }

    /// Names the line of the row that a node refused.
    pub fn describe_error(&self, error: &CallError) -> String {
        let row_index = error.data.as_ref().and_then(|data| data.to_value::<usize>().ok());
        let message = error.admin_message.as_ref().unwrap_or(&error.message);
        match row_index.and_then(|index| self.lines.get(index)) {
            Some(line) => format!("line {line}: {message}"),
            None => format!("{}: {message}", self.describe_lines()),
        }
    }
}

#[derive(Default)]
pub struct EncodedChunk {
    pub batches: Vec<Batch>,
    /// The primary and unique keys of the rows.
    pub keys: Vec<RowKey>,
    /// The first line that has a serial primary key, and the first that leaves it to be assigned.
    pub serial_lines: [Option<u64>; 2],
}

pub struct BatchEncoder {
    pub schema: TableSchema,
    pub header: Option<Header>,
    pub replace: bool,
}

#[derive(Default)]
struct Buffers {
    object: Vec<u8>,
    row: Vec<u8>,
    key: Vec<u8>,
    /// The objects of the open batch.
    rows: Vec<u8>,
}

impl BatchEncoder {
    pub fn encode_chunk(&self, chunk: &Chunk) -> anyhow::Result<EncodedChunk> {
        let (mut encoded, mut buffers, mut lines) = (EncodedChunk::default(), Buffers::default(), Vec::new());
        for (index, (line, text)) in chunk.iter().enumerate() {
            self.encode_row(*line, text, &mut buffers, &mut encoded)
                .with_context(|| format!("line {line}"))?;
            lines.push(*line);
            if lines.len() == MAX_BATCH_ROW_COUNT
                || buffers.rows.len() >= TARGET_BATCH_BYTES
                || index + 1 == chunk.len()
            {
                let rows = std::mem::take(&mut buffers.rows).into();
                let arguments =
                    ImportArguments { table: self.schema.name.to_string(), replace: self.replace, rows };
                encoded.batches.push(Batch {
                    arguments: Payload::from_value(&arguments)?,
                    lines: std::mem::take(&mut lines),
                });
            }
        }
        Ok(encoded)
    }

    fn encode_row(
        &self,
        line: u64,
        text: &RowText,
        buffers: &mut Buffers,
        encoded: &mut EncodedChunk,
    ) -> anyhow::Result<()> {
        let (schema, Buffers { object, row, key, rows }) = (&self.schema, buffers);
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
            encoded.serial_lines[usize::from(lacks_serial)].get_or_insert(line);
        }
        key.clear();
        schema.write_primary_key(row, key)?;
        if !lacks_serial {
            encoded.keys.push(RowKey::new(KeyKind::Primary, key, line));
        }
        for index in &schema.indexes {
            key.clear();
            let layout = schema.write_index_key(index, row, key)?;
            let has_placeholder = lacks_serial && index.columns.contains(&schema.primary_key()[0]);
            if index.is_unique && !layout.has_null && !has_placeholder {
                encoded.keys.push(RowKey::new(KeyKind::Unique(index.id), &key[..layout.fields_length], line));
            }
        }
        let (header, mut field_count) = (PendingHeader::reserve(rows), 0);
        for (column, value) in
            schema.read_fields(row).filter(|(column, _)| !lacks_serial || column.value_type != Type::Serial)
        {
            msgpack::write_str(rows, &column.name);
            rows.extend_from_slice(&value);
            field_count += 1;
        }
        header.finish_map(rows, field_count);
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
}

impl Spool {
    pub fn create() -> anyhow::Result<Self> {
        let file = BufWriter::new(tempfile::tempfile().context(TEMPORARY_FILE_CONTEXT)?);
        Ok(Self { file, batch_count: 0, row_count: 0 })
    }

    pub fn append(&mut self, batch: &Batch) -> anyhow::Result<()> {
        let mut bytes = Vec::with_capacity(2 * TARGET_BATCH_BYTES);
        encode_link_message(batch, &mut bytes);
        self.batch_count += 1;
        self.row_count += batch.lines.len() as u64;
        let result =
            self.file.write_all(&bytes.len().to_ne_bytes()).and_then(|()| self.file.write_all(&bytes));
        result.context(TEMPORARY_FILE_CONTEXT)
    }

    pub fn read_batches(self) -> anyhow::Result<impl Iterator<Item = anyhow::Result<Batch>>> {
        let mut file = BufReader::new(self.file.into_inner().context(TEMPORARY_FILE_CONTEXT)?);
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
