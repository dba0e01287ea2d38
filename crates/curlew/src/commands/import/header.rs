//! Finds a CSV file's header and delimiter from the table's field names, and turns records into objects.

use anyhow::{Context, anyhow, bail, ensure};
use curlew_types::msgpack::{self, PendingHeader};
use curlew_types::{Column, TableSchema, Type};

use super::cell::{quote_cell, write_cell};
use super::csv::{CsvReader, Record};

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The rows that may stand above the header.
const MAX_TITLE_ROW_COUNT: usize = 30;

#[derive(Clone)]
pub struct Header {
    pub delimiter: u8,
    pub line: u64,
    pub has_title: bool,
    has_decimal_comma: bool,
    record: Record,
    /// The field of each cell, or `None` below an empty heading.
    columns: Vec<Option<Column>>,
}

/// Makes `Driver ID`, `driver_id` and `driverId` equal.
fn normalize_name(name: &str) -> String {
    name.chars()
        .filter(|character| !character.is_whitespace() && !"_-\"".contains(*character))
        .collect::<String>()
        .to_lowercase()
}

/// Returns the field with exactly the name `heading`, or else those that equal it after normalizing.
fn find_columns<'a>(schema: &'a TableSchema, heading: &str) -> Vec<&'a Column> {
    match schema.columns().find(|column| *column.name == *heading.trim()) {
        Some(column) => vec![column],
        None => {
            let heading = normalize_name(heading);
            schema
                .columns()
                .filter(|column| !heading.is_empty() && normalize_name(&column.name) == heading)
                .collect()
        }
    }
}

fn list_field_names<'a>(columns: impl IntoIterator<Item = &'a Column>) -> String {
    columns.into_iter().map(|column| &*column.name).collect::<Vec<_>>().join(", ")
}

fn count_filled_cells(record: &Record) -> usize {
    record.iter_cells().filter(|cell| !cell.trim().is_empty()).count()
}

impl Header {
    /// The header is the first row of `start` that names the most fields, with any delimiter.
    pub fn find(start: &[u8], schema: &TableSchema, has_decimal_comma: bool) -> anyhow::Result<Self> {
        let (mut best, mut best_count, mut first_error) = (None, 0, None);
        for delimiter in DELIMITERS {
            let (mut reader, mut records) = (CsvReader::new(start, delimiter), Vec::new());
            while records.len() <= MAX_TITLE_ROW_COUNT
                && let Ok(Some((line, record))) =
                    reader.read_record().map_err(|error| first_error.get_or_insert(error))
            {
                let count = record.iter_cells().filter(|cell| !find_columns(schema, cell).is_empty()).count();
                records.push((line, record));
                if count > best_count {
                    (best, best_count) = (Some((delimiter, records.clone())), count);
                }
            }
        }
        let Some((delimiter, mut titles)) = best else {
            let names = list_field_names(schema.columns());
            let message = format!(
                "line 1: the file has no header row that names the fields of {}: {names}",
                schema.name
            );
            return Err(first_error.map_or(anyhow!(message.clone()), |error| error.context(message)));
        };
        let (line, record) = titles.pop().expect("the header is the last of the records");
        let min_data_cell_count = count_filled_cells(&record).max(3);
        if let Some((title_line, _)) =
            titles.iter().find(|(_, title)| count_filled_cells(title) >= min_data_cell_count)
        {
            bail!("line {title_line}: it has as many cells as a row, but is above the header in line {line}");
        }
        let columns = resolve_columns(&record, schema).with_context(|| format!("line {line}"))?;
        Ok(Self { delimiter, line, has_title: !titles.is_empty(), has_decimal_comma, record, columns })
    }

    /// Appends `record` as a MessagePack object in the JSON dialect.
    pub fn write_object(&self, record: &Record, output: &mut Vec<u8>) -> anyhow::Result<()> {
        ensure!(*record != self.record, "it repeats the header of line {}", self.line);
        let cell_count = record.iter_cells().len();
        let create_count_error = || {
            let (expected_count, delimiter) = (self.columns.len(), char::from(self.delimiter));
            anyhow!(
                "it has {cell_count} cells, and the header has {expected_count}; a cell that holds {delimiter:?} \
                 needs double quotes around it"
            )
        };
        if self.columns.iter().skip(cell_count).any(Option::is_some) {
            return Err(create_count_error());
        }
        let (object, mut field_count) = (PendingHeader::reserve(output), 0);
        for (index, cell) in record.iter_cells().enumerate() {
            match self.columns.get(index) {
                Some(Some(column)) if is_missing(column, cell) => {}
                Some(Some(column)) => {
                    msgpack::write_str(output, &column.name);
                    write_cell(&column.value_type, cell, self.has_decimal_comma, output)
                        .with_context(|| column.name.to_string())?;
                    field_count += 1;
                }
                _ if cell.trim().is_empty() => {}
                Some(None) => {
                    bail!("column {} has the value {}, but no heading", index + 1, quote_cell(cell))
                }
                None => return Err(create_count_error()),
            }
        }
        object.finish_map(output, field_count);
        Ok(())
    }
}

/// An empty cell is a missing field, unless the field is required and can be empty.
fn is_missing(column: &Column, cell: &str) -> bool {
    match column.value_type.strip_modifiers().0 {
        Type::String | Type::Bytes => cell.is_empty() && column.value_type.get_missing_value().is_some(),
        _ => cell.trim().is_empty(),
    }
}

fn resolve_columns(header: &Record, schema: &TableSchema) -> anyhow::Result<Vec<Option<Column>>> {
    let mut columns = Vec::new();
    for heading in header.iter_cells() {
        let column = match find_columns(schema, heading)[..] {
            [] if heading.trim().is_empty() => None,
            [] => {
                let names = list_field_names(schema.columns());
                bail!(
                    "the heading {} is no field of {}, which has: {names}",
                    quote_cell(heading),
                    schema.name
                )
            }
            [column] => Some(column.clone()),
            ref matches => {
                let names = list_field_names(matches.iter().copied());
                bail!("the heading {} could be any of the fields {names}", quote_cell(heading))
            }
        };
        ensure!(
            column.is_none() || !columns.contains(&column),
            "two columns have the heading {}",
            quote_cell(heading)
        );
        columns.push(column);
    }
    let is_required = |column: &Column| {
        column.value_type != Type::Serial && column.value_type.get_missing_value().is_none()
    };
    let missing = schema
        .columns()
        .filter(|column| is_required(column) && !columns.iter().flatten().any(|found| found == *column));
    let missing_names = list_field_names(missing);
    ensure!(missing_names.is_empty(), "the header lacks the required fields {missing_names}");
    Ok(columns)
}
