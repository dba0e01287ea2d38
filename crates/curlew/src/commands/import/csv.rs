//! Reads CSV records in bounded memory. `csv_core` parses them, and this file counts their lines.

use std::io::{BufRead, Chain};
use std::ops::RangeInclusive;

use anyhow::{bail, ensure};
use csv_core::{ReadFieldResult, Reader, ReaderBuilder};
use curlew_types::limits::MAX_ROW_TEXT_BYTES;

use super::encoding::decode_text;

/// The unquoted cells of one row.
#[derive(Clone, PartialEq)]
pub struct Record {
    text: String,
    cell_ends: Vec<usize>,
    /// The delimiters that a space follows.
    pub padded_count: usize,
    /// The delimiters that the text of an unquoted cell follows directly.
    pub unpadded_count: usize,
    /// The line of the first closing quote that does not end its cell.
    pub stray_quote_line: Option<u64>,
}

/// The position in a cell. `csv_core` accepts text after a closing quote, and does not report it.
#[derive(Clone, Copy, PartialEq)]
enum QuoteState {
    CellStart,
    Unquoted,
    Quoted,
    /// After a quote in a quoted cell, which closes the cell unless another quote follows.
    AfterQuote,
}

impl Record {
    pub fn iter_cells(&self) -> impl ExactSizeIterator<Item = &str> + Clone {
        let get_start = |index: usize| index.checked_sub(1).map_or(0, |previous| self.cell_ends[previous]);
        (0..self.cell_ends.len()).map(move |index| &self.text[get_start(index)..self.cell_ends[index]])
    }

    /// Returns whether it has several lines, and each is a row or blank if quotes are read as text. A row has at least
    /// the lowest of `cell_counts` cells, and those after the highest are blank.
    pub fn has_row_on_each_line(&self, delimiter: u8, cell_counts: RangeInclusive<usize>) -> bool {
        if !self.text.contains(['\r', '\n']) {
            return false;
        }
        let delimiter = char::from(delimiter);
        let text = self.iter_cells().collect::<Vec<_>>().join(&delimiter.to_string());
        let is_blank_after = |line: &str, cell_count| {
            line.split(delimiter).skip(cell_count).all(|cell| cell.trim().is_empty())
        };
        let is_row = |line: &str| {
            line.split(delimiter).count() >= *cell_counts.start() && is_blank_after(line, *cell_counts.end())
        };
        let mut lines = text.split(['\r', '\n']).filter(|line| !line.is_empty());
        lines.clone().filter(|line| is_row(line)).count() > 1
            && lines.all(|line| is_row(line) || is_blank_after(line, 0))
    }

    pub fn get_size_bytes(&self) -> usize {
        self.text.len() + size_of_val(&self.cell_ends[..])
    }
}

pub struct CsvReader<Input> {
    /// With a final line break, only a record whose quote is open can end at the end of the input.
    input: Chain<Input, &'static [u8]>,
    parser: Reader,
    delimiter: u8,
    /// Whether one space after a delimiter is dropped.
    is_padded: bool,
    line: u64,
    previous_byte: u8,
    quote_state: QuoteState,
    stray_quote_line: Option<u64>,
    text: Vec<u8>,
}

impl<Input: BufRead> CsvReader<Input> {
    pub fn new(input: Input, delimiter: u8, is_padded: bool) -> Self {
        Self {
            input: input.chain(&b"\n"[..]),
            parser: ReaderBuilder::new().delimiter(delimiter).build(),
            delimiter,
            is_padded,
            line: 1,
            previous_byte: 0,
            quote_state: QuoteState::CellStart,
            stray_quote_line: None,
            text: vec![0; 1 << 10],
        }
    }

    /// Returns the next record that has any text, and the line on which it starts.
    pub fn read_record(&mut self) -> anyhow::Result<Option<(u64, Record)>> {
        loop {
            match self.input.fill_buf()?.first() {
                None => return Ok(None),
                Some(b'\r' | b'\n') => self.consume_input(1)?,
                Some(_) => {
                    let (line, record) = (self.line, self.parse_record()?);
                    if !record.text.trim().is_empty() {
                        return Ok(Some((line, record)));
                    }
                }
            }
        }
    }

    fn parse_record(&mut self) -> anyhow::Result<Record> {
        let (line, mut input_bytes, mut text_bytes) = (self.line, 0, 0);
        let (mut cell_ends, mut padded_count, mut unpadded_count) = (Vec::new(), 0, 0);
        loop {
            let input = self.input.fill_buf()?;
            ensure!(!input.is_empty(), "line {line}: a quote is never closed");
            let (result, read_bytes, written_bytes) =
                self.parser.read_field(input, &mut self.text[text_bytes..]);
            self.consume_input(read_bytes)?;
            (input_bytes, text_bytes) = (input_bytes + read_bytes, text_bytes + written_bytes);
            match result {
                _ if input_bytes > MAX_ROW_TEXT_BYTES => {
                    bail!(
                        "line {line}: the row is longer than {MAX_ROW_TEXT_BYTES} bytes, or a quote is never closed"
                    )
                }
                ReadFieldResult::InputEmpty => {}
                ReadFieldResult::OutputFull => self.text.resize(2 * self.text.len(), 0),
                ReadFieldResult::Field { record_end: false } => {
                    cell_ends.push(text_bytes);
                    match self.input.fill_buf()?.first() {
                        Some(b' ') => {
                            padded_count += 1;
                            self.consume_input(usize::from(self.is_padded))?;
                            self.quote_state = QuoteState::CellStart;
                        }
                        Some(byte) if ![self.delimiter, b'"', b'\r', b'\n'].contains(byte) => {
                            unpadded_count += 1
                        }
                        _ => {}
                    }
                }
                ReadFieldResult::Field { record_end: true } | ReadFieldResult::End => break,
            }
        }
        cell_ends.push(text_bytes);
        let text = decode_text(self.text[..text_bytes].to_vec(), line)?;
        ensure!(
            cell_ends.iter().all(|&end| text.is_char_boundary(end)),
            "line {line}: the text is not UTF-8"
        );
        Ok(Record {
            text,
            cell_ends,
            padded_count,
            unpadded_count,
            stray_quote_line: self.stray_quote_line.take(),
        })
    }

    /// A line ends in LF, CRLF or CR.
    fn consume_input(&mut self, byte_count: usize) -> std::io::Result<()> {
        for &byte in &self.input.fill_buf()?[..byte_count] {
            self.quote_state = match (self.quote_state, byte) {
                (QuoteState::Quoted, b'"') => QuoteState::AfterQuote,
                (QuoteState::Quoted, _) | (QuoteState::CellStart | QuoteState::AfterQuote, b'"') => {
                    QuoteState::Quoted
                }
                _ if [self.delimiter, b'\r', b'\n'].contains(&byte) => QuoteState::CellStart,
                (state, _) => {
                    if state == QuoteState::AfterQuote {
                        self.stray_quote_line.get_or_insert(self.line);
                    }
                    QuoteState::Unquoted
                }
            };
            self.line += u64::from(byte == b'\r' || (byte == b'\n' && self.previous_byte != b'\r'));
            self.previous_byte = byte;
        }
        self.input.consume(byte_count);
        Ok(())
    }
}
