//! Finds a CSV file's header and delimiter from the table's field names.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use anyhow::{Context, anyhow, bail, ensure};
use curlew_types::{Column, TableSchema, Type};

use crate::cell::{quote_cell, write_cell};
use crate::csv::CsvReader;
use crate::encoding::decode_text;
use crate::nulls::is_textual;
use crate::options::ReadOptions;
use crate::record::Record;
use crate::text_export::EXPORT_MARKERS;

/// The delimiters of tools that quote no cell, such as `psql` and `mysql --batch`.
pub const UNQUOTED_FILE_DELIMITERS: [u8; 2] = *b"\t|";
/// The rows that may stand above the header.
const MAX_TITLE_ROW_COUNT: usize = 30;

#[derive(Clone)]
pub enum Heading {
    Field(Column),
    /// An `int` field whose cells are dates or times.
    Time(Column),
    /// Its cells must be empty too.
    Empty,
    /// An empty first heading, in a file whose other columns hold the primary key. R and pandas number the rows in it.
    RowNumbers,
    /// It has this text.
    Ignored(String),
}

impl Heading {
    pub fn get_column(&self) -> Option<&Column> {
        if let Self::Field(column) | Self::Time(column) = self { Some(column) } else { None }
    }
}

#[derive(Clone, Default)]
pub struct Header {
    pub delimiter: u8,
    /// Whether one space after a delimiter belongs to the delimiter, in every row of the file.
    pub is_padded: bool,
    /// Whether every heading is quoted.
    pub is_quoted: bool,
    /// 0 if `--columns` gives the headings.
    pub line: u64,
    pub has_title: bool,
    /// Whether the flags and the start of the file leave it open that it is a [text export](crate::text_export).
    pub may_be_text_export: bool,
    pub record: Record,
    pub headings: Vec<Heading>,
    /// The normalized names of the table's fields and of the ignored columns.
    pub valid_names: Vec<String>,
}

/// Returns the delimiters to try. The first one applies to a file with one column.
fn list_delimiters(options: &ReadOptions) -> impl Iterator<Item = u8> {
    let delimiters = if options.has_backslash_escapes() { *b"\t,;|" } else { *b",;\t|" };
    delimiters.into_iter().filter(|delimiter| options.delimiter.is_none_or(|given| given == *delimiter))
}

/// Makes `Driver ID`, `driver_id` and `driverId` equal.
pub fn normalize_name(name: &str) -> String {
    iter_significant_characters(name).collect::<String>().to_lowercase()
}

fn iter_significant_characters(name: &str) -> impl Iterator<Item = char> {
    name.chars().filter(|character| !character.is_whitespace() && !"_-\"\u{feff}".contains(*character))
}

/// Returns the field with exactly the name `heading`, or else those that equal it after normalizing.
pub fn find_columns<'a>(schema: &'a TableSchema, heading: &str) -> Vec<&'a Column> {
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

/// Returns whether exactly one space follows the delimiters of `header`, as in a typed file.
fn is_padded(header: &Record) -> bool {
    header.padded_count > 0
        && header.unpadded_count == 0
        && !header.iter_cells().any(|cell| cell.bytes.starts_with(b"  "))
}

impl Header {
    /// The header is the first row of `start` that names the most fields, with any delimiter, or that of `--header-line`.
    pub fn find(start: &[u8], schema: &TableSchema, options: &ReadOptions) -> anyhow::Result<Self> {
        let mut header = if options.columns.is_empty() {
            Self::find_with_padding(start, schema, options, false)?
        } else {
            Self::create_from_columns(start, schema, options)?
        };
        if is_padded(&header.record) {
            header = Self::find_with_padding(start, schema, options, true)?;
        }
        let field_names = schema.columns().map(|column| &*column.name);
        let names = field_names.chain(options.ignore_column.iter().map(String::as_str));
        header.valid_names = names.map(normalize_name).collect();
        Ok(header)
    }

    /// The delimiter is the only one that gives each of the first rows a cell for each of `--columns`.
    fn create_from_columns(
        start: &[u8],
        schema: &TableSchema,
        options: &ReadOptions,
    ) -> anyhow::Result<Self> {
        let names: Vec<_> = options.columns.iter().map(String::as_str).collect();
        let count_matching_rows = |delimiter| {
            let mut reader = CsvReader::new(start, delimiter, false, options.escapes);
            let records = std::iter::from_fn(|| reader.read_filled_record().ok()?).take(MAX_TITLE_ROW_COUNT);
            records
                .take_while(|(_, record)| {
                    record.iter_cells().len() == names.len() + usize::from(options.trailing_delimiter)
                })
                .count()
        };
        let mut candidates: Vec<_> =
            list_delimiters(options).map(|delimiter| (delimiter, count_matching_rows(delimiter))).collect();
        if names.len() > 1 && candidates.len() > 1 && !start.is_empty() {
            candidates.sort_by_key(|&(_, row_count)| Reverse(row_count));
            ensure!(
                candidates[0].1 > candidates[1].1,
                "line 1: expected exactly one delimiter that gives the {} cells of --columns; check --columns and --escapes, or pass --delimiter",
                names.len()
            );
        }
        let headings = resolve_headings(names, schema, options).context("--columns")?;
        Ok(Self { delimiter: candidates[0].0, headings, ..Self::default() })
    }

    fn find_with_padding(
        start: &[u8],
        schema: &TableSchema,
        options: &ReadOptions,
        is_padded: bool,
    ) -> anyhow::Result<Self> {
        let (mut best, mut best_score, mut first_error) = (None, (0, Reverse(0)), None);
        for delimiter in list_delimiters(options) {
            let mut reader = CsvReader::new(start, delimiter, is_padded, options.escapes);
            let read_record =
                || reader.read_filled_record().map_err(|error| first_error.get_or_insert(error)).ok()?;
            let records = std::iter::from_fn(read_record)
                .skip_while(|(line, _)| options.header_line.is_some_and(|first_line| *line < first_line));
            let records: Vec<_> = records.take(MAX_TITLE_ROW_COUNT + 2).collect();
            for (index, (line, record)) in records.iter().enumerate().take(MAX_TITLE_ROW_COUNT + 1) {
                if options.header_line.is_some_and(|header_line| *line != header_line) {
                    break;
                }
                let texts = record.iter_cells().filter_map(|cell| str::from_utf8(cell.bytes).ok());
                let names = BTreeSet::from_iter(
                    texts.filter_map(|text| Some(&find_columns(schema, text).first()?.name)),
                );
                let score = (names.len(), Reverse(*line));
                if score > best_score {
                    (best, best_score) = (Some((delimiter, records.clone(), index)), score);
                }
            }
        }
        let Some((delimiter, records, index)) = best else {
            let names = list_field_names(schema.columns());
            let message = format!(
                "line {}: the file has no header row that names the fields of {}: {names}; add one, or pass --columns",
                options.header_line.unwrap_or(1),
                schema.name
            );
            return Err(first_error.map_or(anyhow!(message.clone()), |error| error.context(message)));
        };
        let (titles, (line, record)) = (&records[..index], records[index].clone());
        let is_quoted = record.iter_cells().all(|cell| cell.is_literal);
        let omits_first_heading =
            is_quoted && records.get(index + 1).is_some_and(|(_, row)| has_row_name(row, &record));
        let names = omits_first_heading
            .then_some(Ok(""))
            .into_iter()
            .chain(record.iter_cells().map(|cell| decode_text(cell.bytes)));
        let headings =
            names.collect::<Result<_, _>>().and_then(|names| resolve_headings(names, schema, options));
        let headings = headings.with_context(|| format!("line {line}"))?;
        if let Some((other_line, _)) =
            titles.iter().find(|(_, title)| !is_title(title, &headings, schema, options))
        {
            bail!(
                "line {other_line}: it may be a row or another header, but is above the header in line {line}; import \
                 concatenated files one by one, or pass --header-line {line} to skip every line above the header"
            );
        }
        Ok(Self {
            delimiter,
            is_padded,
            is_quoted,
            line,
            has_title: !titles.is_empty() || options.header_line > Some(1),
            record,
            headings,
            ..Self::default()
        })
    }

    /// Fails unless it names each of `columns` that a row must give.
    pub fn check_required_fields<'a>(&self, columns: impl Iterator<Item = &'a Column>) -> anyhow::Result<()> {
        let missing_names = list_field_names(columns.filter(|column| {
            column.value_type != Type::Serial
                && column.value_type.get_missing_value().is_none()
                && !self.headings.iter().any(|heading| heading.get_column() == Some(column))
        }));
        ensure!(
            missing_names.is_empty(),
            "line {}: the header lacks the required fields {missing_names}",
            self.line.max(1)
        );
        Ok(())
    }

    /// Returns whether each field's cell in `record` names another one of the file's fields, in any order.
    pub fn is_repeated_by(&self, record: &Record) -> bool {
        let normalize = |text| iter_significant_characters(text).flat_map(char::to_lowercase);
        let columns = self.headings.iter().filter_map(Heading::get_column);
        let mut names = BTreeSet::new();
        let cells =
            record.iter_cells().zip(&self.headings).filter(|(_, heading)| heading.get_column().is_some());
        for (cell, _) in cells {
            let text = str::from_utf8(cell.bytes).unwrap_or_default();
            let Some(column) = columns.clone().find(|column| normalize(&column.name).eq(normalize(text)))
            else {
                return false;
            };
            names.insert(&column.name);
        }
        // One cell is little evidence, so quotes make it a value.
        names.len() == columns.count()
            && (names.len() > 1 || (names.len() == 1 && !record.iter_cells().any(|cell| cell.is_literal)))
    }

    /// Returns whether `record` has several filled cells, and each is a different one of `valid_names`.
    pub fn is_other_header(&self, record: &Record) -> bool {
        let mut names = BTreeSet::new();
        let has_only_names = record.iter_cells().filter(|cell| !cell.is_blank()).all(|cell| {
            let Ok(text) = str::from_utf8(cell.bytes) else { return false };
            let normalize = || iter_significant_characters(text).flat_map(char::to_lowercase);
            let name = self.valid_names.iter().find(|name| !name.is_empty() && name.chars().eq(normalize()));
            name.is_some_and(|name| names.insert(name))
        });
        has_only_names && names.len() > 1
    }

    /// A row may omit the cells under the empty headings at the header's end.
    pub fn count_required_cells(&self) -> usize {
        self.headings
            .iter()
            .rposition(|heading| !matches!(heading, Heading::Empty))
            .map_or(0, |index| index + 1)
    }

    /// Returns whether `record` only separates rows. A program's export has no such records, and may have rows of nulls.
    pub fn is_spacing(&self, record: &Record, options: &ReadOptions) -> bool {
        let is_export = !options.null.is_empty()
            || options.has_backslash_escapes()
            || matches!(record.cell_ends[..], [(_, true)]);
        record.is_blank()
            && !(record.cell_ends.len() == self.headings.len()
                && (is_export || self.may_hold_empty_strings(record, options)))
    }

    /// Returns whether a text export can have this header, and be read with `options`.
    pub fn fits_text_export(&self, options: &ReadOptions) -> bool {
        options.escapes.is_none()
            && options.null.iter().all(|marker| EXPORT_MARKERS.contains(&marker.as_str()))
            && options.default.as_deref() != Some("")
            && !options.decimal_comma
            && !self.has_title
            && !self.is_padded
            && !self.headings.iter().any(|heading| matches!(heading, Heading::Empty | Heading::RowNumbers))
    }

    /// Returns whether the writer may be one that quotes no cell.
    pub fn may_lack_quoting(&self) -> bool {
        UNQUOTED_FILE_DELIMITERS.contains(&self.delimiter) && !self.is_quoted
    }

    /// Returns whether an empty cell may be a text export's empty string.
    pub fn has_ambiguous_empty_cells(&self, options: &ReadOptions) -> bool {
        self.may_be_text_export && options.null.is_empty()
    }

    /// Returns whether `record` may be a spreadsheet's spacing, or a text export's row of empty strings.
    pub fn may_hold_empty_strings(&self, record: &Record, options: &ReadOptions) -> bool {
        let is_text = |column: &Column| is_textual(column.value_type.strip_modifiers().0);
        record.bytes.is_empty()
            && self.headings.len() > 1
            && self.has_ambiguous_empty_cells(options)
            && self.headings.iter().all(|heading| heading.get_column().is_some_and(is_text))
    }
}

/// Returns whether `record` is a single text that is neither a heading nor a row under `headings`, with any delimiter.
fn is_title(record: &Record, headings: &[Heading], schema: &TableSchema, options: &ReadOptions) -> bool {
    let text = String::from_utf8_lossy(&record.bytes);
    if text.strip_prefix("sep=").is_some_and(|delimiter| delimiter.len() <= 1) {
        return true;
    }
    let has_invalid_cell = headings.iter().enumerate().any(|(index, heading)| {
        let Heading::Field(Column { value_type, .. }) = heading else { return false };
        let is_filled = record.iter_cells().nth(index).is_some_and(|cell| !cell.is_blank());
        let cell = if is_filled { &*text } else { "" };
        value_type.get_missing_value().is_none()
            && (is_filled || *value_type != Type::Serial)
            && write_cell(value_type, cell, options, &mut Vec::new()).is_err()
    });
    has_invalid_cell
        && record.count_filled_cells() == 1
        && !text.contains([',', ';', '\t', '|'])
        && find_columns(schema, &text).is_empty()
}

/// Returns whether `--ignore-column name` means `heading`, which is one of `headings`. An exact spelling has precedence.
fn matches_heading(name: &str, heading: &str, headings: &[&str], schema: &TableSchema) -> bool {
    if headings.iter().any(|other| other.trim() == name.trim()) {
        return heading.trim() == name.trim();
    }
    let normalized = normalize_name(name);
    let (named_columns, columns) = (find_columns(schema, name), find_columns(schema, heading));
    !normalized.is_empty()
        && normalized == normalize_name(heading)
        && (columns.is_empty() || columns.iter().any(|column| named_columns.contains(column)))
}

/// Returns whether `row` starts with a quoted cell that `header` has no heading for, as R's `write.table` writes it.
fn has_row_name(row: &Record, header: &Record) -> bool {
    let cells: Vec<_> = row.iter_cells().collect();
    cells.len() == header.cell_ends.len() + 1
        && cells[0].is_literal
        // An empty last cell may be an extra column. R quotes it, but does not quote numbers.
        && cells.last().is_some_and(|last| !last.is_blank() || (last.is_literal && cells.iter().any(|cell| !cell.is_literal)))
}

fn resolve_headings<'a>(
    mut names: Vec<&'a str>,
    schema: &TableSchema,
    options: &'a ReadOptions,
) -> anyhow::Result<Vec<Heading>> {
    if let Some(field) = &options.row_names {
        ensure!(names[0].trim().is_empty(), "--row-names needs a first column without a heading");
        names[0] = field;
    }
    let (mut headings, mut columns) = (Vec::new(), Vec::new());
    for &text in &names {
        let quoted = quote_cell(text.trim());
        let heading_columns = find_columns(schema, text);
        let ignored_names: Vec<_> = (options.ignore_column.iter().map(|name| name.trim()))
            .filter(|name| matches_heading(name, text, &names, schema))
            .collect();
        // A third spelling, such as `_id` for `id`, may mean a column that this file lacks.
        if let (Some(name), [column, ..]) = (ignored_names.first(), &heading_columns[..]) {
            ensure!(
                ignored_names.iter().any(|name| *name == text.trim() || **name == *column.name),
                "--ignore-column {name:?} may mean the heading {quoted}; pass that exact heading, or remove the flag"
            );
        }
        headings.push(match heading_columns[..] {
            _ if !ignored_names.is_empty() => Heading::Ignored(text.trim().into()),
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
    let has_primary_key = schema.primary_key().iter().all(|id| columns.contains(&schema.get_column(*id)));
    if has_primary_key && matches!(headings[0], Heading::Empty) {
        headings[0] = Heading::RowNumbers;
    }
    Ok(headings)
}
