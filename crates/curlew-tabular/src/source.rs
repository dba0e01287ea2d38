//! Splits a file into rows that know their line numbers.

use std::io::{BufRead, Read};
use std::path::Path;

use anyhow::{bail, ensure};
use curlew_types::TableSchema;
use curlew_types::limits::MAX_ROW_TEXT_BYTES;

use crate::csv::CsvReader;
use crate::encoding::open_text;
use crate::header::{Header, Heading};
use crate::options::ReadOptions;
use crate::record::Record;
use crate::row::RowDecoder;

/// The text that one thread encodes at a time.
const TARGET_CHUNK_BYTES: usize = 1 << 20;
/// The start of a CSV file, in which its header must be.
const MAX_HEADER_OFFSET_BYTES: u64 = 256 << 10;

/// The kind of a file.
#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    /// Delimited cells
    Csv,
    /// One JSON object on each line
    Jsonl,
}

impl Format {
    /// Returns the format that the extension of `path` names.
    pub fn from_extension(path: &Path) -> anyhow::Result<Self> {
        match path.extension().unwrap_or_default().to_ascii_lowercase().to_str() {
            Some("csv" | "tsv") => Ok(Self::Csv),
            Some("jsonl" | "ndjson") => Ok(Self::Jsonl),
            _ => bail!(
                "{} ends in neither .csv nor .jsonl; pass --format csv or --format jsonl",
                path.display()
            ),
        }
    }
}

/// One row, which a [`RowDecoder`] decodes.
pub enum RowText {
    /// A line.
    Json(Vec<u8>),
    /// Its cells.
    Csv(Record),
}

/// Consecutive rows, each with the line on which it starts.
pub type Chunk = Vec<(u64, RowText)>;

enum RowReader {
    Jsonl { input: Box<dyn BufRead>, line_count: u64 },
    Csv(Box<CsvReader<Box<dyn BufRead>>>),
}

/// The rows of one file.
pub struct RowSource {
    reader: RowReader,
    decoder: RowDecoder,
}

impl RowSource {
    /// Reads `file` through its header. If `allows_partial_rows`, the header needs no field but the primary key's.
    pub fn open(
        file: impl Read + 'static,
        format: Format,
        schema: &TableSchema,
        options: ReadOptions,
        allows_partial_rows: bool,
    ) -> anyhow::Result<Self> {
        let (mut input, has_byte_order_mark) = open_text(file)?;
        if let Format::Jsonl = format {
            return Ok(Self {
                reader: RowReader::Jsonl { input, line_count: 0 },
                decoder: RowDecoder { header: None, options },
            });
        }
        let mut start = Vec::new();
        input.by_ref().take(MAX_HEADER_OFFSET_BYTES).read_to_end(&mut start)?;
        let mut header = Header::find(&start, schema, &options)?;
        header.may_be_text_export = !has_byte_order_mark && header.fits_text_export(&options);
        header.headings.extend(options.trailing_delimiter.then_some(Heading::Empty));
        if allows_partial_rows {
            header.check_required_fields(schema.primary_key().iter().map(|id| schema.get_column(*id)))?;
        } else {
            header.check_required_fields(schema.columns())?;
        }
        let input: Box<dyn BufRead> = Box::new(std::io::Cursor::new(start).chain(input));
        let mut reader = Box::new(CsvReader::new(input, header.delimiter, header.is_padded, options.escapes));
        while header.line > 0 && reader.read_record()?.is_some_and(|(line, _)| line < header.line) {}
        Ok(Self { reader: RowReader::Csv(reader), decoder: RowDecoder { header: Some(header), options } })
    }

    /// Returns the decoder of its rows.
    pub fn get_decoder(&self) -> &RowDecoder {
        &self.decoder
    }

    /// Returns a notice if the file has text above its header.
    pub fn describe_skipped_lines(&self) -> Option<String> {
        let header = self.decoder.header.as_ref().filter(|header| header.has_title)?;
        Some(format!("skipping the text above the header in line {}", header.line))
    }

    /// Returns the next rows that are not empty, or `None` at the end of the file.
    pub fn read_chunk(&mut self) -> anyhow::Result<Option<Chunk>> {
        let (mut chunk, mut chunk_bytes) = (Vec::new(), 0);
        while chunk_bytes < TARGET_CHUNK_BYTES {
            let Some((line, row)) = self.read_row()? else { break };
            chunk_bytes += size_of::<RowText>()
                + match &row {
                    RowText::Json(text) => text.len(),
                    RowText::Csv(record) => record.get_size_bytes(),
                };
            chunk.push((line, row));
        }
        Ok((!chunk.is_empty()).then_some(chunk))
    }

    fn read_row(&mut self) -> anyhow::Result<Option<(u64, RowText)>> {
        let RowDecoder { header, options } = &self.decoder;
        match &mut self.reader {
            RowReader::Csv(reader) => loop {
                let Some((line, record)) = reader.read_record()? else { return Ok(None) };
                if !header.as_ref().is_some_and(|header| header.is_spacing(&record, options)) {
                    return Ok(Some((line, RowText::Csv(record))));
                }
            },
            RowReader::Jsonl { input, line_count } => loop {
                let mut bytes = Vec::new();
                if input.take(MAX_ROW_TEXT_BYTES as u64 + 1).read_until(b'\n', &mut bytes)? == 0 {
                    return Ok(None);
                }
                *line_count += 1;
                ensure!(
                    bytes.len() <= MAX_ROW_TEXT_BYTES,
                    "line {line_count}: it is longer than {MAX_ROW_TEXT_BYTES} bytes; each row needs its own line"
                );
                if !bytes.trim_ascii().is_empty() {
                    return Ok(Some((*line_count, RowText::Json(bytes))));
                }
            },
        }
    }
}
