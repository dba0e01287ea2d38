//! Reads CSV records in bounded memory. `csv_core` parses them, and this file counts their lines.

use std::io::{BufRead, Chain};

use anyhow::{bail, ensure};
use csv_core::{ReadRecordResult, Reader, ReaderBuilder};
use curlew_types::limits::MAX_ROW_TEXT_BYTES;

use super::source::decode_text;

/// The unquoted cells of one row.
#[derive(Clone, PartialEq)]
pub struct Record {
    text: String,
    cell_ends: Vec<usize>,
}

impl Record {
    pub fn iter_cells(&self) -> impl ExactSizeIterator<Item = &str> + Clone {
        let get_start = |index: usize| index.checked_sub(1).map_or(0, |previous| self.cell_ends[previous]);
        (0..self.cell_ends.len()).map(move |index| &self.text[get_start(index)..self.cell_ends[index]])
    }

    pub fn get_size_bytes(&self) -> usize {
        self.text.len() + size_of_val(&self.cell_ends[..])
    }
}

pub struct CsvReader<Input> {
    /// With a final line break, only a record whose quote is open can end at the end of the input.
    input: Chain<Input, &'static [u8]>,
    parser: Reader,
    line: u64,
    previous_byte: u8,
    text: Vec<u8>,
    cell_ends: Vec<usize>,
}

impl<Input: BufRead> CsvReader<Input> {
    pub fn new(input: Input, delimiter: u8) -> Self {
        Self {
            input: input.chain(&b"\n"[..]),
            parser: ReaderBuilder::new().delimiter(delimiter).build(),
            line: 1,
            previous_byte: 0,
            text: vec![0; 1 << 10],
            cell_ends: vec![0; 64],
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
        let (line, mut input_bytes, mut text_bytes, mut cell_count) = (self.line, 0, 0, 0);
        loop {
            let input = self.input.fill_buf()?;
            ensure!(!input.is_empty(), "line {line}: a quote is never closed");
            let (result, read_bytes, written_bytes, end_count) = self.parser.read_record(
                input,
                &mut self.text[text_bytes..],
                &mut self.cell_ends[cell_count..],
            );
            self.consume_input(read_bytes)?;
            (input_bytes, text_bytes, cell_count) =
                (input_bytes + read_bytes, text_bytes + written_bytes, cell_count + end_count);
            match result {
                _ if input_bytes > MAX_ROW_TEXT_BYTES => {
                    bail!(
                        "line {line}: the row is longer than {MAX_ROW_TEXT_BYTES} bytes, or a quote is never closed"
                    )
                }
                ReadRecordResult::InputEmpty => {}
                ReadRecordResult::OutputFull => self.text.resize(2 * self.text.len(), 0),
                ReadRecordResult::OutputEndsFull => self.cell_ends.resize(2 * self.cell_ends.len(), 0),
                ReadRecordResult::Record | ReadRecordResult::End => break,
            }
        }
        let (text, cell_ends) =
            (decode_text(self.text[..text_bytes].to_vec(), line)?, &self.cell_ends[..cell_count]);
        ensure!(
            cell_ends.iter().all(|&end| text.is_char_boundary(end)),
            "line {line}: the text is not UTF-8"
        );
        Ok(Record { text, cell_ends: cell_ends.to_vec() })
    }

    /// A line ends in LF, CRLF or CR.
    fn consume_input(&mut self, byte_count: usize) -> std::io::Result<()> {
        for &byte in &self.input.fill_buf()?[..byte_count] {
            self.line += u64::from(byte == b'\r' || (byte == b'\n' && self.previous_byte != b'\r'));
            self.previous_byte = byte;
        }
        self.input.consume(byte_count);
        Ok(())
    }
}
