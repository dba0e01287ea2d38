//! The size that a stored row has with the nested fields that were added after it was written.
//!
//! Defaults can make that form thousands of times larger, so it is measured without being built.

use rustc_hash::FxHashMap;

use super::stored_value::{VALID_ROW, read_stored_value};
use super::{Column, TableSchema};
use crate::Type;
use crate::msgpack::{self, Reader, Token};

impl TableSchema {
    /// Returns a length by which neither size in a row's [`RowSize`] exceeds the stored row. There is none if a nested field
    /// was added, which reads fill in for each element of an array.
    pub fn get_max_added_bytes(&self) -> Option<usize> {
        /// The longest header of a map or a string.
        const HEADER_BYTES: usize = 5;
        let count_bytes = |column: &Column| {
            let values = column.enum_values.iter().map(|(_, value)| value).chain(&column.absent_value);
            let value_bytes = values.map(|value| value.0.len()).max().unwrap_or(0);
            column.upgrade_type.is_none().then_some(HEADER_BYTES + column.name.len() + value_bytes)
        };
        Some(HEADER_BYTES + self.columns.iter().map(count_bytes).sum::<Option<usize>>()?)
    }
}

/// The sizes of a row with all of its defaults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowSize {
    /// The length of the row that [`TableSchema::encode_row`] makes of the object.
    pub row_bytes: usize,
    /// The length of the object, which is [`TableSchema::row_to_payload`].
    pub object_bytes: usize,
}

/// Measures the rows of one table, each in time proportional to its stored length and the column count.
pub struct RowSizer<'a> {
    columns: Vec<ColumnSizer<'a>>,
    /// The object's header and field names.
    object_overhead_bytes: usize,
}

struct ColumnSizer<'a> {
    column: &'a Column,
    value_sizer: ValueSizer<'a>,
    /// The length of the native value of a row that ends before the column.
    absent_bytes: usize,
}

enum ValueSizer<'a> {
    /// No field can be missing.
    Unchanged,
    Array(Box<Self>),
    Object {
        /// Each field's sizer, and the length of its missing value.
        fields: FxHashMap<&'a str, (Self, usize)>,
        /// The length of an object in which every field is missing.
        default_bytes: usize,
    },
}

fn count_token_bytes(token: Token<'_>) -> usize {
    let mut encoded = Vec::new();
    msgpack::write_token(&mut encoded, token);
    encoded.len()
}

/// Returns the length of an object with the fields `names`, without its values.
fn count_overhead_bytes<'a>(names: impl Iterator<Item = &'a str> + Clone) -> usize {
    let header = Token::Map(names.clone().count() as u32);
    names.map(Token::Str).chain([header]).map(count_token_bytes).sum()
}

impl<'a> ValueSizer<'a> {
    fn new(value_type: &'a Type) -> Self {
        match value_type.strip_modifiers().0 {
            Type::Array(element_type) => Self::Array(Box::new(Self::new(element_type))),
            Type::Object(declared_fields) => {
                let mut default_bytes =
                    count_overhead_bytes(declared_fields.iter().map(|field| &*field.name));
                let mut fields = FxHashMap::default();
                for field in declared_fields {
                    let missing_bytes = field.value_type.get_missing_value().map_or(0, <[u8]>::len);
                    default_bytes += missing_bytes;
                    fields.insert(&*field.name, (Self::new(&field.value_type), missing_bytes));
                }
                Self::Object { fields, default_bytes }
            }
            _ => Self::Unchanged,
        }
    }

    /// Skips the next value of `reader`, and returns its length with the missing fields.
    fn measure_value(&self, reader: &mut Reader<'_>) -> usize {
        if matches!(self, Self::Unchanged) {
            return reader.skip_trusted_value().expect(VALID_ROW).len();
        }
        let remaining_bytes = reader.remaining().len();
        let token = reader.read_token().expect(VALID_ROW);
        let token_bytes = remaining_bytes - reader.remaining().len();
        match (self, token) {
            (Self::Array(element_sizer), Token::Array(length)) => {
                token_bytes + (0..length).map(|_| element_sizer.measure_value(reader)).sum::<usize>()
            }
            (Self::Object { fields, default_bytes }, Token::Map(entry_count)) => {
                (0..entry_count).fold(*default_bytes, |total_bytes, _| {
                    let (sizer, missing_bytes) = &fields[reader.read_key().expect(VALID_ROW)];
                    total_bytes + sizer.measure_value(reader) - missing_bytes
                })
            }
            _ => token_bytes,
        }
    }
}

impl<'a> RowSizer<'a> {
    /// Prepares to measure rows of `table`, in time proportional to its declaration.
    pub fn new(table: &'a TableSchema) -> Self {
        let create_sizer = |column: &'a Column| {
            let value_sizer = column.upgrade_type.as_ref().map_or(ValueSizer::Unchanged, ValueSizer::new);
            let absent_value = column.absent_value.as_ref().filter(|_| !column.is_dropped);
            let absent_bytes =
                absent_value.map_or(0, |value| value_sizer.measure_value(&mut Reader::new(&value.0)));
            ColumnSizer { column, value_sizer, absent_bytes }
        };
        let live_columns = table.columns.iter().filter(|column| !column.is_dropped);
        Self {
            columns: table.columns.iter().map(create_sizer).collect(),
            object_overhead_bytes: count_overhead_bytes(live_columns.map(|column| &*column.name)),
        }
    }

    /// Returns the sizes of the stored `row`.
    pub fn measure_row(&self, row: &[u8]) -> RowSize {
        let mut row = Reader::new(row);
        let mut size = RowSize { row_bytes: 0, object_bytes: self.object_overhead_bytes };
        for ColumnSizer { column, value_sizer, absent_bytes } in &self.columns {
            let stored = read_stored_value(&mut row);
            if column.is_dropped {
                // It is written as a null.
                size.row_bytes += 1;
                continue;
            }
            let value = column.resolve_value(stored);
            let value_bytes =
                stored.map_or(*absent_bytes, |_| value_sizer.measure_value(&mut Reader::new(value)));
            let ordinal = column.enum_values.iter().position(|(_, encoded)| *encoded.0 == *value);
            size.row_bytes +=
                ordinal.map_or(value_bytes, |index| count_token_bytes(Token::Int(index as i64)));
            size.object_bytes += value_bytes;
        }
        size
    }
}
