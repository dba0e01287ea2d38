//! The row encoding: one normalized MessagePack value for each column, concatenated without names.
//!
//! A column of an enum type holds the value's ordinal, or its string if a patch copied the default
//! of an added column. A row ends before the columns that were added after it was written.

use std::borrow::Cow;

use super::stored_value::{VALID_ROW, read_stored_value};
use super::{Column, ColumnId, RowInput, RowSizer, TableError, TableSchema};
use crate::limits::MAX_ROW_BYTES;
use crate::msgpack::{self, PendingHeader, Reader, Token, append_prefix};
use crate::schema::check::{Checker, append_atomically, get_missing_value, visit_fields};
use crate::{Dialect, Payload, Type, TypeError, check_value};

/// The depth of a column's value within the row's object.
const COLUMN_DEPTH: usize = 1;

impl Column {
    /// Returns the native value for what a row holds in this column, or for a row that ends before it.
    #[inline]
    pub(super) fn resolve_value<'a>(&'a self, stored: Option<&'a [u8]>) -> &'a [u8] {
        let Some(stored) = stored else { return &self.absent_value.as_ref().expect(VALID_ROW).0 };
        if !self.enum_values.is_empty()
            && let Ok(Token::Int(ordinal)) = Reader::new(stored).read_token()
        {
            return &self.enum_values[ordinal as usize].1.0;
        }
        stored
    }

    /// Like [`Self::resolve_value`], and fills in the nested fields that were added after the value was stored.
    #[inline(always)]
    pub(super) fn read_value<'a>(&'a self, stored: Option<&'a [u8]>) -> Cow<'a, [u8]> {
        let value = self.resolve_value(stored);
        self.upgrade_type
            .as_ref()
            .map_or(Cow::Borrowed(value), |upgrade_type| upgrade_value(upgrade_type, value))
    }

    /// Like [`Self::resolve_value`], for a column of a key.
    #[inline]
    pub(super) fn read_scalar<'a>(&'a self, stored: Option<&'a [u8]>) -> Token<'a> {
        Reader::new(self.resolve_value(stored)).read_token().expect(VALID_ROW)
    }

    /// Checks the next value of `reader` and appends its stored form.
    #[inline]
    fn write_value(&self, reader: &mut Reader<'_>, checker: &mut Checker<'_>) -> Result<(), TypeError> {
        match self.enum_values.iter().position(|(value, _)| reader.skip_string(value)) {
            Some(ordinal) => {
                msgpack::write_int(checker.output, ordinal as i64);
                Ok(())
            }
            None => checker.check_next(&self.value_type, reader, COLUMN_DEPTH),
        }
    }
}

#[cold]
fn upgrade_value<'a>(upgrade_type: &Type, value: &'a [u8]) -> Cow<'a, [u8]> {
    let mut upgraded = Vec::new();
    // Added defaults can take a value past the size limit. It is then read as it was stored.
    let result = check_value(upgrade_type, value, Dialect::Native, &mut upgraded);
    result.map_or(Cow::Borrowed(value), |()| Cow::Owned(upgraded))
}

/// The live columns of a row, each with its native value.
///
/// A value is owned only in a column whose nested object type has gained a field.
#[derive(Clone, Debug)]
pub struct RowFields<'a> {
    columns: std::slice::Iter<'a, Column>,
    row: Reader<'a>,
}

impl<'a> Iterator for RowFields<'a> {
    type Item = (&'a Column, Cow<'a, [u8]>);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let column = self.columns.next()?;
            let stored = read_stored_value(&mut self.row);
            if !column.is_dropped {
                return Some((column, column.read_value(stored)));
            }
        }
    }
}

impl TableSchema {
    /// Checks `fields` and appends their row. `next_serial` is called if a `t.serial()` field is missing.
    pub fn encode_row<'a>(
        &self,
        fields: impl Into<RowInput<'a>>,
        dialect: Dialect,
        mut next_serial: impl FnMut() -> i64,
        output: &mut Vec<u8>,
    ) -> Result<(), TableError> {
        self.write_columns(fields.into(), dialect, output, |column, value, checker| match value {
            Some(reader) => column.write_value(reader, checker),
            None if column.is_dropped => {
                msgpack::write_null(checker.output);
                Ok(())
            }
            None if column.value_type == Type::Serial => {
                let mut serial = [rmp::Marker::I64.to_u8(); 9];
                serial[1..].copy_from_slice(&next_serial().to_be_bytes());
                column.write_value(&mut Reader::new(&serial), checker)
            }
            None => column.write_value(&mut Reader::new(get_missing_value(&column.value_type)?), checker),
        })
    }

    /// Appends `row` with the fields of `patch` replaced. The patch may repeat the primary
    /// key's fields, but not change them. A row that grows must fit the limit with its added nested fields.
    pub fn patch_row<'a>(
        &self,
        row: &[u8],
        patch: impl Into<RowInput<'a>>,
        dialect: Dialect,
        output: &mut Vec<u8>,
    ) -> Result<(), TableError> {
        append_atomically(output, |output| {
            let start = output.len();
            self.write_patched_columns(row, patch.into(), dialect, output)?;
            let patched = &output[start..];
            // A row that an earlier release let pass the limit can still be changed, if it does not grow.
            if patched.len() > row.len() && self.columns.iter().any(|column| column.upgrade_type.is_some()) {
                self.check_row_bytes(RowSizer::new(self).measure_row(patched).row_bytes)?;
            }
            Ok(())
        })
    }

    /// Fails if a row of `bytes` is past the limit.
    #[inline]
    pub fn check_row_bytes(&self, bytes: usize) -> Result<(), TableError> {
        if bytes > MAX_ROW_BYTES {
            return Err(TableError::RowTooLarge { table: self.name.clone(), bytes });
        }
        Ok(())
    }

    #[inline]
    fn write_patched_columns(
        &self,
        row: &[u8],
        patch: RowInput<'_>,
        dialect: Dialect,
        output: &mut Vec<u8>,
    ) -> Result<(), TableError> {
        // The unchanged columns since the last changed one are copied together.
        let (mut reader, mut uncopied, mut next_id) = (Reader::new(row), row, 0);
        self.write_columns(
            patch,
            dialect,
            output,
            #[inline(always)]
            |column, value, checker| {
                let (id, unchanged_length) = (ColumnId(next_id), uncopied.len() - reader.remaining().len());
                next_id += 1;
                let stored = read_stored_value(&mut reader);
                if value.is_none() && stored.is_some() && !column.is_dropped {
                    if reader.is_empty() {
                        checker.output.extend_from_slice(std::mem::take(&mut uncopied));
                    }
                    return Ok(());
                }
                append_prefix(checker.output, uncopied, unchanged_length);
                uncopied = reader.remaining();
                match value {
                    Some(value) => {
                        let start = checker.output.len();
                        column.write_value(value, checker)?;
                        if self.primary_key.contains(&id) && !is_same_scalar(stored, &checker.output[start..])
                        {
                            return Err(TypeError::new(
                                "the row's primary key, which cannot change",
                                "another value",
                            ));
                        }
                    }
                    None if column.is_dropped => msgpack::write_null(checker.output),
                    None => checker.output.extend_from_slice(column.resolve_value(None)),
                }
                Ok(())
            },
        )
    }

    /// Calls `write_column` for every column, dropped ones included, with its value in `fields`.
    #[inline]
    fn write_columns(
        &self,
        fields: RowInput<'_>,
        dialect: Dialect,
        output: &mut Vec<u8>,
        mut write_column: impl FnMut(&Column, Option<&mut Reader<'_>>, &mut Checker<'_>) -> Result<(), TypeError>,
    ) -> Result<(), TableError> {
        let mut write_row = |output: &mut Vec<u8>| {
            let mut checker = Checker::new(dialect, output);
            let mut reader = match fields {
                RowInput::Object(object) => Reader::new(object),
                RowInput::Columns(values) => {
                    for (index, column) in self.columns.iter().enumerate() {
                        write_column(column, values.get_value(index).map(Reader::new).as_mut(), &mut checker)
                            .map_err(|error| error.in_field(&column.name))?;
                    }
                    return Ok(());
                }
            };
            let entry_count = read_object_header(&mut reader)?;
            visit_fields(
                &self.columns,
                |column| (!column.is_dropped).then_some(&column.name),
                entry_count,
                &mut reader,
                |column, value| write_column(column, value, &mut checker),
            )?;
            Ok(reader.expect_end()?)
        };
        append_atomically(output, |output| {
            let start = output.len();
            write_row(output).map_err(|error| self.locate_error(error))?;
            self.check_row_bytes(output.len() - start)
        })
    }

    /// Iterates the live columns of `row`.
    #[inline]
    pub fn read_fields<'a>(&'a self, row: &'a [u8]) -> RowFields<'a> {
        RowFields { columns: self.columns.iter(), row: Reader::new(row) }
    }

    /// Appends `row` as a native object.
    pub fn write_object(&self, row: &[u8], output: &mut Vec<u8>) {
        let header = PendingHeader::reserve(output);
        let mut field_count = 0;
        for (column, value) in self.read_fields(row) {
            msgpack::write_str(output, &column.name);
            output.extend_from_slice(&value);
            field_count += 1;
        }
        header.finish_map(output, field_count);
    }

    /// Returns `row` as a native object.
    pub fn row_to_payload(&self, row: &[u8]) -> Payload {
        let mut object = Vec::with_capacity(2 * row.len());
        self.write_object(row, &mut object);
        Payload(object.into())
    }

    /// Returns the primary key of `row` if it is a `t.serial()`, whether assigned or given by the caller.
    pub fn read_serial(&self, row: &[u8]) -> Option<i64> {
        match self.has_serial_key().then(|| self.read_scalar(row, self.primary_key[0]))? {
            Token::Int(serial) => Some(serial),
            token => panic!("{VALID_ROW}, but its serial is {token:?}"),
        }
    }

    /// Returns the native value of a key's column.
    #[inline]
    pub(super) fn read_scalar<'a>(&'a self, row: &'a [u8], id: ColumnId) -> Token<'a> {
        let mut reader = Reader::new(row);
        let stored = std::iter::from_fn(|| read_stored_value(&mut reader)).nth(id.0 as usize);
        Reader::new(self.get_column(id).resolve_value(stored)).read_token().expect(VALID_ROW)
    }
}

/// Compares tokens instead of bytes, because the float keys 0 and -0 are equal.
fn is_same_scalar(stored: Option<&[u8]>, written: &[u8]) -> bool {
    stored.is_some_and(|stored| Reader::new(stored).read_token() == Reader::new(written).read_token())
}

/// Reads the header of a caller's row object, and returns its entry count.
pub(super) fn read_object_header(reader: &mut Reader<'_>) -> Result<u32, TypeError> {
    match reader.read_token()? {
        Token::Map(entry_count) => Ok(entry_count),
        token => Err(TypeError::from_token("an object", token)),
    }
}
