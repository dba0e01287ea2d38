//! Reads CSV records in bounded memory, and counts their lines.
//!
//! `csv_core` parses those with quotes, and has no backslash escapes outside quotes.

use std::io::{BufRead, Chain};

use anyhow::{bail, ensure};
use csv_core::{ReadFieldResult, Reader, ReaderBuilder};
use curlew_types::limits::MAX_ROW_TEXT_BYTES;

use crate::nulls::BACKSLASH_NULL;
use crate::options::Escapes;
use crate::record::Record;

/// The position in a cell. `csv_core` accepts text after a closing quote, and does not report it.
#[derive(Clone, Copy, PartialEq)]
enum QuoteState {
    CellStart,
    Unquoted,
    Quoted,
    /// After a quote in a quoted cell, which closes the cell unless another quote follows.
    AfterQuote,
}

pub struct CsvReader<Input> {
    /// With a final line break, only a record whose quote is open can end at the end of the input.
    input: Chain<Input, &'static [u8]>,
    parser: Reader,
    delimiter: u8,
    /// Whether one space after a delimiter is dropped.
    is_padded: bool,
    escapes: Escapes,
    /// Whether the first line of a file with backslash escapes ends in CRLF. Otherwise a CR is text.
    has_crlf: Option<bool>,
    line: u64,
    previous_byte: u8,
    quote_state: QuoteState,
    stray_quote_line: Option<u64>,
    text: Vec<u8>,
}

impl<Input: BufRead> CsvReader<Input> {
    pub fn new(input: Input, delimiter: u8, is_padded: bool, escapes: Option<Escapes>) -> Self {
        Self {
            input: input.chain(&b"\n"[..]),
            parser: ReaderBuilder::new().delimiter(delimiter).build(),
            delimiter,
            is_padded,
            escapes: escapes.unwrap_or(Escapes::Quotes),
            has_crlf: None,
            line: 1,
            previous_byte: 0,
            quote_state: QuoteState::CellStart,
            stray_quote_line: None,
            text: vec![0; 1 << 10],
        }
    }

    /// Returns the next record that has any text, and the line on which it starts.
    pub fn read_filled_record(&mut self) -> anyhow::Result<Option<(u64, Record)>> {
        loop {
            match self.read_record()? {
                Some((_, record)) if record.is_blank() => {}
                next => return Ok(next),
            }
        }
    }

    /// Returns the next record, and the line on which it starts. An empty line is a record of one empty cell.
    pub fn read_record(&mut self) -> anyhow::Result<Option<(u64, Record)>> {
        if self.previous_byte == b'\r' && self.peek_byte()? == Some(b'\n') {
            self.consume_input(1)?;
        }
        let line = self.line;
        let record = match self.input.get_mut().0.fill_buf()?.first() {
            None => return Ok(None),
            Some(_) if self.escapes != Escapes::Quotes => self.parse_escaped_record()?,
            Some(b'\r' | b'\n') => {
                self.consume_input(1)?;
                Record { cell_ends: vec![(0, false)], ..Record::default() }
            }
            Some(_) => self.parse_record()?,
        };
        Ok(Some((line, record)))
    }

    fn peek_byte(&mut self) -> std::io::Result<Option<u8>> {
        Ok(self.input.fill_buf()?.first().copied())
    }

    /// Parses a record with backslash escapes. MySQL does not escape CR, so only LF ends a line.
    fn parse_escaped_record(&mut self) -> anyhow::Result<Record> {
        let (line, mut record, mut state) = (self.line, Record::default(), QuoteState::CellStart);
        let (mut is_escaped, mut is_literal, mut has_carriage_return) = (false, false, false);
        for _ in 0..MAX_ROW_TEXT_BYTES {
            let Some(byte) = self.peek_byte()? else {
                bail!("line {line}: the file ends in a quoted cell or an escape")
            };
            self.input.consume(1);
            self.line += u64::from(byte == b'\n');
            let text = match (byte, state) {
                // The marker of null stays as it is written.
                (b'N', _) if is_escaped => BACKSLASH_NULL.as_bytes(),
                _ if is_escaped => {
                    is_literal = true;
                    &[unescape_byte(byte)]
                }
                (b'\\', _) => {
                    is_escaped = true;
                    continue;
                }
                (b'"', QuoteState::CellStart) if self.escapes == Escapes::Both => {
                    (state, is_literal) = (QuoteState::Quoted, true);
                    continue;
                }
                (b'"', QuoteState::Quoted) => {
                    state = QuoteState::AfterQuote;
                    continue;
                }
                (_, QuoteState::Quoted) => &[byte],
                (b'\r', _) if self.has_crlf != Some(false) && self.peek_byte()? == Some(b'\n') => {
                    has_carriage_return = true;
                    continue;
                }
                (b'\n', _) => {
                    let is_consistent =
                        *self.has_crlf.get_or_insert(has_carriage_return) == has_carriage_return;
                    ensure!(
                        is_consistent || self.peek_byte()?.is_none(),
                        "line {line}: it ends in LF, but the first line ends in CRLF"
                    );
                    record.cell_ends.push((record.bytes.len() as u32, is_literal));
                    return Ok(record);
                }
                _ if byte == self.delimiter => {
                    record.cell_ends.push((record.bytes.len() as u32, is_literal));
                    (state, is_literal) = (QuoteState::CellStart, false);
                    continue;
                }
                _ => &[byte],
            };
            record.bytes.extend_from_slice(text);
            is_escaped = false;
            if state == QuoteState::AfterQuote {
                record.stray_quote_line.get_or_insert(self.line);
            }
            if state != QuoteState::Quoted {
                state = QuoteState::Unquoted;
            }
        }
        bail!("line {line}: the row is longer than {MAX_ROW_TEXT_BYTES} bytes")
    }

    fn parse_record(&mut self) -> anyhow::Result<Record> {
        let (line, mut input_bytes, mut text_bytes) = (self.line, 0, 0);
        let (mut cell_ends, mut padded_count, mut unpadded_count) = (Vec::new(), 0, 0);
        let mut is_quoted = self.peek_byte()? == Some(b'"');
        loop {
            let input = self.input.fill_buf()?;
            ensure!(
                !input.is_empty(),
                "line {line}: a quote is never closed; if quotes are text, pass --escapes backslashes"
            );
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
                    cell_ends.push((text_bytes as u32, is_quoted));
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
                    is_quoted = self.peek_byte()? == Some(b'"');
                }
                ReadFieldResult::Field { record_end: true } | ReadFieldResult::End => break,
            }
        }
        cell_ends.push((text_bytes as u32, is_quoted));
        Ok(Record {
            bytes: self.text[..text_bytes].to_vec(),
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

/// Returns what `byte` stands for after a backslash, in the output of PostgreSQL or MySQL.
fn unescape_byte(byte: u8) -> u8 {
    match byte {
        b'0' => 0,
        b'b' => 0x08,
        b'f' => 0x0c,
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'v' => 0x0b,
        _ => byte,
    }
}
