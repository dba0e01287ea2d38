//! The flags that say how to read a file.

use curlew_types::{TableSchema, find_time_zone};
use jiff::tz::TimeZone;

use crate::header::find_columns;

/// How a cell holds a delimiter, a line break or a quote.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Escapes {
    /// In double quotes, with each quote written twice, as in CSV. A backslash is text
    Quotes,
    /// After a backslash, as in PostgreSQL's text format, `mysql --batch` and INTO OUTFILE. A quote is text
    Backslashes,
    /// After a backslash, in cells that may be in double quotes, as with MySQL's ENCLOSED BY
    Both,
}

/// How the cells of `bytes` fields are written.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum BytesEncoding {
    /// As `curlew export` writes them
    Base64,
    /// Hexadecimal digits, optionally after \x or 0x
    Hex,
    /// The bytes themselves, as MySQL writes them
    Raw,
}

/// How to read a file.
#[derive(Clone, Default, clap::Args)]
pub struct ReadOptions {
    /// Read an unquoted CSV cell with this text as null, such as NULL, '\N', NA or ''; repeat it for several
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    pub null: Vec<String>,
    /// Read an unquoted CSV cell with this text, such as '', as its field's default
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    pub default: Option<String>,
    /// The delimiter of a CSV file: a comma, a semicolon, | or `tab` [default: the one that fits the headings]
    #[arg(long, value_parser = parse_delimiter)]
    pub delimiter: Option<u8>,
    /// Each row of a CSV file ends with a delimiter that its header lacks
    #[arg(long)]
    pub trailing_delimiter: bool,
    /// How a CSV cell holds a delimiter, a line break or a quote [default: quotes, unless that is ambiguous]
    #[arg(long, value_enum)]
    pub escapes: Option<Escapes>,
    /// How the CSV cells of bytes fields are written [default: base64, or by the prefix \x, 0x or b']
    #[arg(long, value_enum)]
    pub bytes: Option<BytesEncoding>,
    /// Read the floats of a CSV file as 1,5 instead of 1.5
    #[arg(long)]
    pub decimal_comma: bool,
    /// The headings of a CSV file that has no header
    #[arg(long, value_name = "HEADING,...", value_delimiter = ',')]
    pub columns: Vec<String>,
    /// The line of a CSV file's header; all lines above it are skipped
    #[arg(long, value_name = "LINE", conflicts_with = "columns", value_parser = clap::value_parser!(u64).range(1..))]
    pub header_line: Option<u64>,
    /// Read a first CSV column without a heading, such as R's row names or pandas' index, into this field
    #[arg(long, value_name = "FIELD")]
    pub row_names: Option<String>,
    /// Leave out the CSV column or JSON field with this name; repeat it for several
    #[arg(long, value_name = "HEADING")]
    pub ignore_column: Vec<String>,
    /// Read the times in the CSV column with this heading, such as 2030-01-31 09:30, as Unix milliseconds; repeat it for several
    #[arg(long, value_name = "HEADING")]
    pub time_column: Vec<String>,
    /// The IANA time zone of the times in a --time-column that have no UTC offset
    #[arg(long, value_name = "ZONE", requires = "time_column", value_parser = find_time_zone)]
    pub time_zone: Option<TimeZone>,
}

fn parse_delimiter(text: &str) -> Result<u8, &'static str> {
    match text {
        "tab" | "\\t" | "\t" => Ok(b'\t'),
        "," | ";" | "|" => Ok(text.as_bytes()[0]),
        _ => Err("expected ',', ';', '|' or tab"),
    }
}

impl ReadOptions {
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

    pub(crate) fn has_backslash_escapes(&self) -> bool {
        matches!(self.escapes, Some(Escapes::Backslashes | Escapes::Both))
    }
}
