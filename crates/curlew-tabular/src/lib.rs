//! Reads the CSV and JSON Lines files of people and programs as a table's rows.
//!
//! A cell with two valid readings is refused, with the option that chooses one. `docs/reference/import-formats.md` has the rules.

mod bytes;
mod cell;
mod csv;
mod encoding;
mod header;
mod ignored_columns;
mod nulls;
mod observations;
mod options;
mod postgres_array;
mod python_literal;
mod record;
mod row;
mod source;
mod text_export;
mod time;

pub use ignored_columns::IgnoredColumns;
pub use observations::Observations;
pub use options::{BytesEncoding, Escapes, ReadOptions};
pub use row::RowDecoder;
pub use source::{Chunk, Format, RowSource, RowText};
