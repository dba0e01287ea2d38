//! Packs checked rows into the arguments of import calls.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufReader, BufWriter, Read, Seek, Write};

use anyhow::Context;
use curlew_protocol::admin::ImportArguments;
use curlew_protocol::codec::{decode_link_message, encode_link_message};
use curlew_types::msgpack::Reader;
use curlew_types::{CallError, Column, Payload, TableSchema};
use serde::{Deserialize, Serialize};

use super::inputs::{Inputs, Location};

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

    /// Returns whether one of its rows may refer to a row of `earlier`.
    pub fn may_refer_to(&self, earlier: &Self, inputs: &Inputs) -> bool {
        let mut references = self.iter_schemas(inputs).flat_map(|schema| &schema.references);
        references.any(|reference| earlier.iter_schemas(inputs).any(|schema| schema.id == reference.target))
    }

    fn iter_schemas<'a>(&self, inputs: &'a Inputs) -> impl Iterator<Item = &'a TableSchema> {
        let file_indexes =
            BTreeSet::from_iter(self.locations.iter().map(|location| location.get_file_index()));
        file_indexes.into_iter().map(|index| &inputs.files[index].schema)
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
        let mut builders: [BatchBuilder; 2] = Default::default();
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

    /// Returns whether `row_count` more rows belong in this batch.
    pub fn has_capacity(&self, row_count: usize) -> bool {
        self.locations.len() + row_count <= MAX_BATCH_ROW_COUNT && self.size_bytes < TARGET_BATCH_BYTES
    }

    /// Returns the batch unless it is empty, and starts the next one.
    pub fn take_batch(&mut self, inputs: &Inputs) -> anyhow::Result<Option<Batch>> {
        let Self { tables, locations, joined_indexes, .. } = std::mem::take(self);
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
            ..Default::default()
        })?;
        Ok(Some(Batch { arguments, locations, joined_indexes }))
    }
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
