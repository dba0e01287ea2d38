//! Splits a file into rows that know their line numbers.

use std::io::{BufRead, Read};
use std::path::Path;

use anyhow::{bail, ensure};
use curlew_types::TableSchema;
use curlew_types::limits::MAX_ROW_TEXT_BYTES;

use super::csv::{CsvReader, Record};
use super::encoding::{decode_text, open_text};
use super::header::{CsvOptions, Header};

/// The text that one thread encodes at a time.
const TARGET_CHUNK_BYTES: usize = 1 << 20;
/// The start of a CSV file, in which its header must be.
const MAX_HEADER_OFFSET_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Csv,
    Jsonl,
}

impl Format {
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

pub enum RowText {
    Json(String),
    Csv(Record),
}

/// Consecutive rows, each with the line on which it starts.
pub type Chunk = Vec<(u64, RowText)>;

pub enum RowSource {
    Jsonl { input: Box<dyn BufRead>, line_count: u64 },
    Csv { reader: Box<CsvReader<Box<dyn BufRead>>>, header: Header },
}

impl RowSource {
    pub fn open(
        file: impl Read + 'static,
        format: Format,
        schema: &TableSchema,
        csv_options: &CsvOptions,
    ) -> anyhow::Result<Self> {
        let mut input = open_text(file)?;
        if let Format::Jsonl = format {
            return Ok(Self::Jsonl { input, line_count: 0 });
        }
        let mut start = Vec::new();
        input.by_ref().take(MAX_HEADER_OFFSET_BYTES).read_to_end(&mut start)?;
        let header = Header::find(&start, schema, csv_options)?;
        let input: Box<dyn BufRead> = Box::new(std::io::Cursor::new(start).chain(input));
        let mut reader = Box::new(CsvReader::new(input, header.delimiter, header.is_padded));
        while reader.read_record()?.is_some_and(|(line, _)| line < header.line) {}
        Ok(Self::Csv { reader, header })
    }

    pub fn get_header(&self) -> Option<Header> {
        if let Self::Csv { header, .. } = self { Some(header.clone()) } else { None }
    }

    pub fn describe_skipped_lines(&self) -> Option<String> {
        let header = self.get_header().filter(|header| header.has_title)?;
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
        match self {
            Self::Csv { reader, .. } => {
                Ok(reader.read_record()?.map(|(line, record)| (line, RowText::Csv(record))))
            }
            Self::Jsonl { input, line_count } => loop {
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
                    return Ok(Some((*line_count, RowText::Json(decode_text(bytes, *line_count)?))));
                }
            },
        }
    }
}
