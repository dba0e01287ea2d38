//! Converts a stored row straight to the bytes that a handler gives by returning its object.

use smallvec::SmallVec;

use super::TableSchema;
use super::stored_value::{VALID_ROW, read_stored_value};
use crate::limits::MAX_NESTING_DEPTH;
use crate::msgpack::{self, PaddedBytes, Reader, Token, append_prefix};

/// Encodes the returned rows of one table.
pub struct RowEncoder {
    /// The encoded name of each column, or `None` for a dropped one.
    names: Vec<Option<PaddedBytes>>,
    live_count: u32,
    may_reorder_columns: bool,
}

/// An object lists the names that are array indexes first.
fn may_be_array_index(name: &[u8]) -> bool {
    name.first().is_some_and(u8::is_ascii_digit)
}

impl RowEncoder {
    /// Prepares to encode rows of `table`.
    pub fn new(table: &TableSchema) -> Self {
        let names = table
            .columns
            .iter()
            .map(|column| (!column.is_dropped).then(|| PaddedBytes::encode_str(&column.name)));
        Self {
            names: names.collect(),
            live_count: table.columns().count() as u32,
            may_reorder_columns: table.columns().any(|column| may_be_array_index(column.name.as_bytes())),
        }
    }

    /// Appends `row` as the object that is nested in `depth` arrays and objects of a result. Returns false, and
    /// appends nothing, if JavaScript may reorder or merge its names, or if it is nested too deeply.
    pub fn write_row(&self, table: &TableSchema, row: &[u8], depth: usize, output: &mut Vec<u8>) -> bool {
        if self.may_reorder_columns || depth >= MAX_NESTING_DEPTH {
            return false;
        }
        let (start, mut reader) = (output.len(), Reader::new(row));
        msgpack::write_map_len(output, self.live_count);
        for (name, column) in self.names.iter().zip(&table.columns) {
            let (remaining, stored) = (reader.remaining(), read_stored_value(&mut reader));
            let Some(name) = name else { continue };
            name.append_to(output);
            match stored {
                // An integer, a string or null is stored in its shortest form.
                Some(value @ [0x00..=0x7f | 0xa0..=0xc3 | 0xcc..=0xdb | 0xe0..=0xff, ..])
                    if column.enum_values.is_empty() =>
                {
                    append_prefix(output, remaining, value.len());
                }
                Some(&[0xcb, ref bits @ ..]) => {
                    msgpack::write_number(output, f64::from_be_bytes(bits.try_into().expect(VALID_ROW)));
                }
                _ if append_value(&mut Reader::new(&column.read_value(stored)), depth + 1, output) => {}
                _ => {
                    output.truncate(start);
                    return false;
                }
            }
        }
        true
    }
}

/// Appends the next value of `reader` as decoding it to JavaScript and encoding that would, or else returns false.
fn append_value(reader: &mut Reader<'_>, depth: usize, output: &mut Vec<u8>) -> bool {
    if let Some(text) = reader.read_string_bytes() {
        msgpack::write_utf8(output, text);
        return true;
    }
    match reader.read_token().expect(VALID_ROW) {
        Token::Float(number) => msgpack::write_number(output, number),
        Token::Array(_) | Token::Map(_) if depth == MAX_NESTING_DEPTH => return false,
        Token::Array(length) => {
            msgpack::write_array_len(output, length);
            return (0..length).all(|_| append_value(reader, depth + 1, output));
        }
        Token::Map(length) => {
            msgpack::write_map_len(output, length);
            let mut names = SmallVec::<[&[u8]; 16]>::new();
            for _ in 0..length {
                let name = reader.read_string_bytes().expect(VALID_ROW);
                msgpack::write_utf8(output, name);
                if may_be_array_index(name) || !append_value(reader, depth + 1, output) {
                    return false;
                }
                names.push(name);
            }
            names.sort_unstable();
            return names.windows(2).all(|pair| pair[0] != pair[1]);
        }
        token => msgpack::write_token(output, token),
    }
    true
}
