//! Finds a CSV file's header and delimiter from the table's field names, and turns records into objects.

use anyhow::{Context, anyhow, bail, ensure};
use curlew_types::msgpack::{self, PendingHeader};
use curlew_types::{Column, TableSchema, Type, find_time_zone};
use jiff::tz::TimeZone;

use super::cell::{quote_cell, write_cell};
use super::csv::{CsvReader, Record};
use super::time::parse_time_ms;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The delimiters of tools that quote no cell, such as `psql` and `mysql --batch`.
const UNQUOTED_FILE_DELIMITERS: [u8; 2] = *b"\t|";
/// The rows that may stand above the header.
const MAX_TITLE_ROW_COUNT: usize = 30;

#[derive(Clone, Default, clap::Args)]
pub struct CsvOptions {
    /// Read the floats of a CSV file as 1,5 instead of 1.5
    #[arg(long)]
    pub decimal_comma: bool,
    /// Leave out the CSV column with this heading; repeat it for several
    #[arg(long, value_name = "HEADING")]
    pub ignore_column: Vec<String>,
    /// Read the times in the CSV column with this heading, such as 2030-01-31 09:30, as Unix milliseconds; repeat it for several
    #[arg(long, value_name = "HEADING")]
    pub time_column: Vec<String>,
    /// The IANA time zone of the times in a --time-column that have no UTC offset
    #[arg(long, value_name = "ZONE", requires = "time_column", value_parser = find_time_zone)]
    pub time_zone: Option<TimeZone>,
}

impl CsvOptions {
    /// Returns the options without the time columns that are fields of `all_tables` but not of `table`.
    pub fn select_for_table<'a>(
        &self,
        table: &TableSchema,
        all_tables: impl Iterator<Item = &'a TableSchema> + Clone,
    ) -> Self {
        let mut options = self.clone();
        options.time_column.retain(|name| {
            let has_field = |schema: &TableSchema| !find_columns(schema, name).is_empty();
            has_field(table) || !all_tables.clone().any(has_field)
        });
        options
    }
}

#[derive(Clone)]
enum Heading {
    Field(Column),
    /// An `int` field whose cells are dates or times.
    Time(Column),
    /// Its cells must be empty too.
    Empty,
    Ignored,
}

#[derive(Clone)]
pub struct Header {
    pub delimiter: u8,
    /// Whether one space after a delimiter belongs to the delimiter, in every row of the file.
    pub is_padded: bool,
    pub line: u64,
    pub has_title: bool,
    has_decimal_comma: bool,
    time_zone: Option<TimeZone>,
    record: Record,
    headings: Vec<Heading>,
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

/// Returns whether exactly one space follows the delimiters of `header`, as in a typed file.
fn is_padded(header: &Record) -> bool {
    header.padded_count > 0
        && header.unpadded_count == 0
        && !header.iter_cells().any(|cell| cell.starts_with("  "))
}

impl Header {
    /// The header is the first row of `start` that names the most fields, with any delimiter.
    pub fn find(start: &[u8], schema: &TableSchema, options: &CsvOptions) -> anyhow::Result<Self> {
        let header = Self::find_with_padding(start, schema, options, false)?;
        if is_padded(&header.record) {
            Self::find_with_padding(start, schema, options, true)
        } else {
            Ok(header)
        }
    }

    fn find_with_padding(
        start: &[u8],
        schema: &TableSchema,
        options: &CsvOptions,
        is_padded: bool,
    ) -> anyhow::Result<Self> {
        let (mut best, mut best_count, mut first_error) = (None, 0, None);
        for delimiter in DELIMITERS {
            let (mut reader, mut records) = (CsvReader::new(start, delimiter, is_padded), Vec::new());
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
        let (has_decimal_comma, time_zone) = (options.decimal_comma, options.time_zone.clone());
        let headings = resolve_headings(&record, schema, options).with_context(|| format!("line {line}"))?;
        Ok(Self {
            delimiter,
            is_padded,
            line,
            has_title: !titles.is_empty(),
            has_decimal_comma,
            time_zone,
            record,
            headings,
        })
    }

    /// Refuses a leading space in a string if the file shows that it may be padding, but the header does not.
    fn check_padding(&self, record: &Record) -> anyhow::Result<()> {
        if self.is_padded || record.padded_count == 0 {
            return Ok(());
        }
        let (mut string_column, mut has_padded_value) = (None, false);
        for (cell, heading) in record.iter_cells().zip(&self.headings).skip(1) {
            match heading {
                _ if !cell.starts_with(' ') => {}
                Heading::Field(column) if *column.value_type.strip_modifiers().0 == Type::String => {
                    string_column = string_column.or(Some(column));
                }
                Heading::Field(_) | Heading::Time(_) => has_padded_value = true,
                Heading::Empty | Heading::Ignored => {}
            }
        }
        match string_column {
            Some(column) if has_padded_value || self.record.padded_count > 0 => bail!(
                "{}: the space after the delimiter may be padding or part of the text; if it is padding, put one \
                 space after every delimiter of the header in line {}, and otherwise put the cell in double quotes",
                column.name,
                self.line
            ),
            _ => Ok(()),
        }
    }

    /// A row may omit the cells under the empty headings at the header's end.
    fn count_required_cells(&self) -> usize {
        self.headings
            .iter()
            .rposition(|heading| !matches!(heading, Heading::Empty))
            .map_or(0, |index| index + 1)
    }

    /// Refuses a cell whose first quote may be text. Reading it as quoted would drop quotes or merge rows.
    fn check_quotes(&self, record: &Record) -> anyhow::Result<()> {
        const ADVICE: &str = "if a cell's text starts with a double quote, put the cell in double quotes and write \
                              each quote in it twice";
        if let Some(line) = record.stray_quote_line {
            bail!(
                "a cell starts with a double quote, but text follows the closing quote in line {line}; {ADVICE}"
            );
        }
        ensure!(
            !UNQUOTED_FILE_DELIMITERS.contains(&self.delimiter)
                || !record
                    .has_row_on_each_line(self.delimiter, self.count_required_cells()..=self.headings.len()),
            "a quoted cell has several lines, and each of them could be a row; {ADVICE}, and otherwise save the file \
             with commas as delimiters"
        );
        Ok(())
    }

    /// Appends `record` as a MessagePack object in the JSON dialect.
    pub fn write_object(&self, record: &Record, output: &mut Vec<u8>) -> anyhow::Result<()> {
        ensure!(*record != self.record, "it repeats the header of line {}", self.line);
        self.check_quotes(record)?;
        let cell_count = record.iter_cells().len();
        let create_count_error = || {
            let (expected_count, delimiter) = (self.headings.len(), char::from(self.delimiter));
            anyhow!(
                "it has {cell_count} cells, and the header has {expected_count}; a cell that holds {delimiter:?} \
                 needs double quotes around it"
            )
        };
        if cell_count < self.count_required_cells() {
            return Err(create_count_error());
        }
        let (object, mut field_count) = (PendingHeader::reserve(output), 0);
        self.check_padding(record)?;
        for (index, cell) in record.iter_cells().enumerate() {
            match self.headings.get(index) {
                Some(Heading::Ignored) => {}
                Some(Heading::Field(column) | Heading::Time(column)) if is_missing(column, cell) => {}
                Some(Heading::Time(column)) => {
                    let time_ms = parse_time_ms(cell.trim(), self.time_zone.as_ref());
                    msgpack::write_str(output, &column.name);
                    msgpack::write_int(output, time_ms.with_context(|| column.name.to_string())?);
                    field_count += 1;
                }
                Some(Heading::Field(column)) => {
                    msgpack::write_str(output, &column.name);
                    write_cell(&column.value_type, cell, self.has_decimal_comma, output)
                        .with_context(|| column.name.to_string())?;
                    field_count += 1;
                }
                _ if cell.trim().is_empty() => {}
                Some(Heading::Empty) => {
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

fn resolve_headings(
    header: &Record,
    schema: &TableSchema,
    options: &CsvOptions,
) -> anyhow::Result<Vec<Heading>> {
    let (mut headings, mut columns) = (Vec::new(), Vec::new());
    for text in header.iter_cells() {
        let quoted = quote_cell(text.trim());
        headings.push(match find_columns(schema, text)[..] {
            _ if options.ignore_column.iter().any(|ignored| ignored.trim() == text.trim()) => {
                Heading::Ignored
            }
            [] if text.trim().is_empty() => Heading::Empty,
            [] => bail!(
                "the heading {quoted} is no field of {}, which has {}; rename it, or pass --ignore-column",
                schema.name,
                list_field_names(schema.columns())
            ),
            [column] if columns.contains(&column) => bail!("two columns have the heading {quoted}"),
            [column] if options.time_column.iter().any(|name| find_columns(schema, name) == [column]) => {
                let is_int = *column.value_type.strip_modifiers().0 == Type::Int;
                ensure!(
                    is_int,
                    "--time-column needs an int field, but {} is {}",
                    column.name,
                    column.value_type
                );
                columns.push(column);
                Heading::Time(column.clone())
            }
            [column] => {
                columns.push(column);
                Heading::Field(column.clone())
            }
            ref matches => {
                bail!(
                    "the heading {quoted} could be any of the fields {}",
                    list_field_names(matches.iter().copied())
                )
            }
        });
    }
    for name in &options.time_column {
        let is_heading = matches!(find_columns(schema, name)[..], [column] if columns.contains(&column));
        ensure!(is_heading, "--time-column {} is none of the file's headings", quote_cell(name));
    }
    let is_required = |column: &Column| {
        column.value_type != Type::Serial && column.value_type.get_missing_value().is_none()
    };
    let missing = schema.columns().filter(|column| is_required(column) && !columns.contains(column));
    let missing_names = list_field_names(missing);
    ensure!(missing_names.is_empty(), "the header lacks the required fields {missing_names}");
    Ok(headings)
}
