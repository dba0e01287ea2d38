//! Turns the text of a row into an object.

use anyhow::{Context, anyhow, bail, ensure};
use curlew_types::msgpack::{self, PendingHeader};
use curlew_types::{Column, Payload, Type};

use crate::bytes::convert_to_base64;
use crate::cell::{quote_cell, write_cell};
use crate::encoding::decode_text;
use crate::header::{Header, Heading, UNQUOTED_FILE_DELIMITERS, normalize_name};
use crate::nulls::{MARKERS, Meaning, NullRules};
use crate::observations::{ESCAPES_ADVICE, Observations};
use crate::options::ReadOptions;
use crate::record::{Cell, Record};
use crate::source::RowText;
use crate::text_export::AMBIGUOUS_EMPTY_CELL;
use crate::time::parse_time_ns;

const NANOSECONDS_PER_MILLISECOND: i128 = 1_000_000;

/// Decodes the rows of one file, on any thread.
#[derive(Clone)]
pub struct RowDecoder {
    /// `None` for JSON Lines.
    pub(crate) header: Option<Header>,
    pub(crate) options: ReadOptions,
}

impl RowDecoder {
    /// Returns whether the file's header names the field `name`. A row's object omits such a field if its cell asks for
    /// the default.
    pub fn has_heading(&self, name: &str) -> bool {
        let mut headings = self.header.iter().flat_map(|header| &header.headings);
        headings.any(|heading| heading.get_column().is_some_and(|column| *column.name == *name))
    }

    /// Appends the row at `line` as a MessagePack object in the JSON dialect. The table's schema must check it afterwards.
    pub fn write_object(
        &self,
        line: u64,
        text: &RowText,
        observations: &mut Observations,
        output: &mut Vec<u8>,
    ) -> anyhow::Result<()> {
        match text {
            RowText::Json(bytes) => self.write_json_object(decode_text(bytes)?, observations, output),
            RowText::Csv(record) => {
                let header = self.header.as_ref().expect("a CSV file has a header");
                CsvRow { header, options: &self.options, record, line, observations }.write_object(output)
            }
        }
    }

    fn write_json_object(
        &self,
        text: &str,
        observations: &mut Observations,
        output: &mut Vec<u8>,
    ) -> anyhow::Result<()> {
        let value = Payload::from_json(text.trim_end()).map_err(|error| {
            // The parser counts lines within the row.
            let reason = error.to_string().replace(" at line 1 column ", " at column ");
            anyhow!("expected one whole JSON object on each line: {reason}")
        })?;
        if self.options.ignore_column.is_empty() {
            output.extend_from_slice(&value.0);
        } else {
            let mut fields = msgpack::list_fields(&value.0).context("expected a JSON object")?;
            let ignored_names = self.options.ignore_column.iter().map(|name| name.trim());
            let is_ignored = |name: &str| ignored_names.clone().any(|ignored| ignored == name.trim());
            // Each row has its own fields, so a similar name may be a misspelling or another field.
            for ignored in ignored_names.clone() {
                let normalized = normalize_name(ignored);
                if !fields.iter().any(|(name, _)| name.trim() == ignored)
                    && let Some((name, _)) = fields
                        .iter()
                        .find(|(name, _)| !is_ignored(name) && normalize_name(name) == normalized)
                {
                    bail!(
                        "--ignore-column {ignored:?} may mean the field {name:?}; a JSON field needs its exact name"
                    );
                }
            }
            for (name, _) in fields.extract_if(.., |(name, _)| is_ignored(name)) {
                observations.add_ignored_heading(name.trim());
            }
            msgpack::write_fields(output, fields);
        }
        Ok(())
    }
}

struct CsvRow<'a> {
    header: &'a Header,
    options: &'a ReadOptions,
    record: &'a Record,
    line: u64,
    observations: &'a mut Observations,
}

impl CsvRow<'_> {
    fn write_object(&mut self, output: &mut Vec<u8>) -> anyhow::Result<()> {
        let Self { header, options, record, line, .. } = *self;
        if *record == header.record || header.is_repeated_by(record) || header.is_other_header(record) {
            ensure!(header.line > 0, "it is a header, but --columns is for a file without one");
            bail!("it repeats the header of line {}", header.line);
        }
        ensure!(
            options.has_backslash_escapes()
                || record.cell_ends[0].1
                || !record.bytes.starts_with("\u{feff}".as_bytes()),
            "it starts with a byte-order mark, as a concatenated file does; import each file by itself, or put the \
             cell in double quotes if the mark is text"
        );
        self.check_quotes()?;
        if options.escapes.is_none() {
            self.check_escapes()?;
            ensure!(!header.may_hold_empty_strings(record, options), AMBIGUOUS_EMPTY_CELL);
            self.observations.export_evidence.observe_row(header, options, record, line);
        }
        let cell_count = record.iter_cells().len();
        // A header of one column has no delimiter, so the assumed one may be wrong.
        ensure!(
            !(options.trailing_delimiter && header.headings.len() == 2 && cell_count == 1),
            "it does not end with {:?}, which --trailing-delimiter needs; pass the file's --delimiter",
            char::from(header.delimiter)
        );
        let create_count_error = || {
            let (expected_count, delimiter) = (header.headings.len(), char::from(header.delimiter));
            let advice = match options.escapes {
                None if delimiter == '\t' || record.bytes.contains(&b'\\') => {
                    format!("correct the row, or {ESCAPES_ADVICE}")
                }
                _ if options.has_backslash_escapes() => {
                    format!("{delimiter:?} in a cell needs a backslash before it")
                }
                _ => format!("a cell that holds {delimiter:?} needs double quotes around it"),
            };
            let may_have_trailing_delimiter = cell_count == expected_count + 1
                && !options.trailing_delimiter
                && record.iter_cells().last().is_some_and(Cell::is_blank);
            let hint = if may_have_trailing_delimiter {
                "; if every row ends with an extra delimiter, pass --trailing-delimiter"
            } else {
                ""
            };
            anyhow!("it has {cell_count} cells, and the header has {expected_count}; {advice}{hint}")
        };
        if cell_count < header.count_required_cells() {
            decode_text(&record.bytes)?;
            return Err(create_count_error());
        }
        self.check_padding()?;
        let null_rules = NullRules { options, has_quoted_header: header.is_quoted, line };
        let (object, mut field_count) = (PendingHeader::reserve(output), 0);
        for (index, cell) in record.iter_cells().enumerate() {
            let heading = header.headings.get(index);
            let Some(column) = heading.and_then(Heading::get_column) else {
                match heading {
                    Some(heading) => self.skip_cell(heading, index, cell)?,
                    None => return Err(create_count_error()),
                }
                continue;
            };
            let meaning = null_rules.classify_cell(cell, &column.value_type, self.observations);
            let meaning = meaning.with_context(|| column.name.to_string())?;
            if !matches!(meaning, Meaning::Missing) {
                msgpack::write_str(output, &column.name);
                field_count += 1;
            }
            match meaning {
                Meaning::Missing => {}
                Meaning::Null => msgpack::write_null(output),
                Meaning::Value => {
                    self.write_value(column, matches!(heading, Some(Heading::Time(_))), cell, output)?
                }
            }
        }
        object.finish_map(output, field_count);
        self.observations.check_cell_count(line, cell_count)
    }

    fn write_value(
        &mut self,
        column: &Column,
        is_time: bool,
        cell: Cell<'_>,
        output: &mut Vec<u8>,
    ) -> anyhow::Result<()> {
        let (base_type, is_nullable) = column.value_type.strip_modifiers();
        let result = if *base_type == Type::Bytes {
            convert_to_base64(cell.bytes, self.options).map(|text| msgpack::write_str(output, &text))
        } else if is_time {
            parse_time_ns(decode_text(cell.bytes)?.trim(), self.options.time_zone.as_ref()).map(|time_ns| {
                if time_ns % NANOSECONDS_PER_MILLISECOND != 0 {
                    self.observations.rounded_time.get_or_insert(self.line);
                }
                msgpack::write_int(output, time_ns.div_euclid(NANOSECONDS_PER_MILLISECOND) as i64);
            })
        } else {
            write_cell(&column.value_type, decode_text(cell.bytes)?, self.options, output)
        };
        // Such as `NaN`, `N/A` or MySQL's zero date.
        let may_be_null =
            || is_nullable && !cell.is_literal && !cell.bytes.iter().any(|byte| matches!(byte, b'1'..=b'9'));
        result.map_err(|error| {
            let hint = if may_be_null() { "; if it stands for null, pass it to --null" } else { "" };
            anyhow!("{}: {error:#}{hint}", column.name)
        })
    }

    /// Fails if skipping the cell at `index`, which belongs to no field, may lose a value.
    fn skip_cell(&mut self, heading: &Heading, index: usize, cell: Cell<'_>) -> anyhow::Result<()> {
        match heading {
            Heading::Ignored(text) => self.observations.add_ignored_heading(text),
            _ if cell.is_blank() => {}
            Heading::RowNumbers if cell.bytes.iter().all(u8::is_ascii_digit) => {
                self.observations.skipped_row_number.get_or_insert(self.line);
            }
            _ => bail!(
                "column {} has the value {}, but no heading; pass --ignore-column '' to leave it out{}",
                index + 1,
                quote_cell(decode_text(cell.bytes)?),
                if index == 0 { ", or --row-names FIELD to import it" } else { "" }
            ),
        }
        Ok(())
    }

    /// Refuses a leading space in a string if the file shows that it may be padding, but the header does not.
    fn check_padding(&self) -> anyhow::Result<()> {
        if self.header.is_padded || self.record.padded_count == 0 {
            return Ok(());
        }
        let (mut string_column, mut has_padded_value) = (None, false);
        for (cell, heading) in self.record.iter_cells().zip(&self.header.headings).skip(1) {
            match heading.get_column().filter(|_| cell.bytes.starts_with(b" ")) {
                Some(column) if *column.value_type.strip_modifiers().0 == Type::String => {
                    string_column = string_column.or(Some(column));
                }
                column => has_padded_value |= column.is_some(),
            }
        }
        match string_column {
            Some(column) if has_padded_value || self.header.record.padded_count > 0 => bail!(
                "{}: the space after the delimiter may be padding or part of the text; if it is padding, put one \
                 space after every delimiter of the header in line {}, and otherwise put the cell in double quotes",
                column.name,
                self.header.line
            ),
            _ => Ok(()),
        }
    }

    /// Refuses a cell whose first quote may be text. Reading it as quoted would drop quotes or merge rows.
    fn check_quotes(&self) -> anyhow::Result<()> {
        let Self { header, record, .. } = *self;
        if let Some(line) = record.stray_quote_line {
            bail!(
                "a cell starts with a double quote, but text follows the closing quote in line {line}; put the cell in \
                 double quotes and write each quote in it twice, or pass --escapes backslashes for PostgreSQL's text \
                 format or MySQL, or --escapes both for MySQL with ENCLOSED BY"
            );
        }
        ensure!(
            self.options.escapes.is_some()
                || !UNQUOTED_FILE_DELIMITERS.contains(&header.delimiter)
                || !record.has_row_on_each_line(
                    header.delimiter,
                    header.count_required_cells()..=header.headings.len()
                ),
            "a quoted cell has several lines, and each of them could be a row; {ESCAPES_ADVICE}"
        );
        Ok(())
    }

    /// Refuses or notes a cell that has another value if the file's writer escapes with backslashes.
    fn check_escapes(&mut self) -> anyhow::Result<()> {
        let delimiter = self.header.delimiter;
        let may_lack_quoting = self.header.may_lack_quoting();
        if !may_lack_quoting && !self.record.bytes.contains(&b'\\') {
            return Ok(());
        }
        for (cell, heading) in self.record.iter_cells().zip(&self.header.headings) {
            let Some(Column { name, value_type, .. }) = heading.get_column() else { continue };
            let has_escape = cell.bytes.ends_with(b"\\")
                || cell.bytes.windows(2).any(|pair| pair[0] == b'\\' && b"\\0bfnrtv\n".contains(&pair[1]));
            let is_quoted_string = cell.is_literal && *value_type.strip_modifiers().0 == Type::String;
            if may_lack_quoting {
                ensure!(
                    cell.is_literal || !has_escape,
                    "{name}: a backslash may be an escape or text; {ESCAPES_ADVICE}"
                );
                ensure!(
                    !is_quoted_string || needs_quotes(cell.bytes, delimiter),
                    "{name}: the double quotes around the cell may be part of its text; {ESCAPES_ADVICE}"
                );
            }
            if has_escape || (may_lack_quoting && is_quoted_string) {
                self.observations.possible_escape.get_or_insert(self.line);
            }
        }
        Ok(())
    }
}

/// Returns whether a writer that quotes only some cells has a reason to quote `text`.
fn needs_quotes(text: &[u8], delimiter: u8) -> bool {
    text.is_empty()
        || text.trim_ascii() != text
        || text.iter().any(|byte| *byte == delimiter || b"\",;\r\n".contains(byte))
        || MARKERS.iter().any(|marker| marker.as_bytes() == text)
}
