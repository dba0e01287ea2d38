//! Access to a row by column: the values that an engine writes, and the offsets by which it reads.

use std::borrow::Cow;
use std::ops::Range;

use smallvec::SmallVec;

use super::stored_value::read_stored_value;
use super::{ColumnId, TableSchema};
use crate::msgpack::Reader;

/// The unchecked values of some columns of a new row or a patch. It is reused from row to row.
#[derive(Debug, Default)]
pub struct ColumnValues {
    bytes: Vec<u8>,
    /// By column. An empty range marks a column without a value.
    ranges: Vec<Range<usize>>,
}

impl ColumnValues {
    /// Removes all values.
    #[inline]
    pub fn clear(&mut self) {
        const MAX_KEPT_BYTES: usize = 128 << 10;
        self.bytes.clear();
        self.bytes.shrink_to(MAX_KEPT_BYTES);
        self.ranges.clear();
    }

    /// Sets `column` to the one MessagePack value that `append_value` appends, and returns that function's result.
    #[inline]
    pub fn set_value<T>(&mut self, column: ColumnId, append_value: impl FnOnce(&mut Vec<u8>) -> T) -> T {
        let (index, start) = (column.0 as usize, self.bytes.len());
        let result = append_value(&mut self.bytes);
        while self.ranges.len() <= index {
            self.ranges.push(0..0);
        }
        self.ranges[index] = start..self.bytes.len();
        result
    }

    #[inline]
    pub(super) fn get_value(&self, index: usize) -> Option<&[u8]> {
        self.ranges.get(index).filter(|range| !range.is_empty()).map(|range| &self.bytes[range.clone()])
    }
}

/// The unchecked fields of a new row or a patch.
#[derive(Clone, Copy, Debug)]
pub enum RowInput<'a> {
    /// Values of live columns.
    Columns(&'a ColumnValues),
    /// A MessagePack object.
    Object(&'a [u8]),
}

impl<'a> From<&'a ColumnValues> for RowInput<'a> {
    fn from(values: &'a ColumnValues) -> Self {
        Self::Columns(values)
    }
}

impl<'a, T: AsRef<[u8]> + ?Sized> From<&'a T> for RowInput<'a> {
    fn from(object: &'a T) -> Self {
        Self::Object(object.as_ref())
    }
}

/// A stored row whose columns are found once, and only as far as they are needed.
pub struct RowColumns<'a> {
    values: SmallVec<[&'a [u8]; 16]>,
    remaining: Reader<'a>,
}

impl<'a> RowColumns<'a> {
    /// Wraps the stored `row`.
    #[inline]
    pub fn new(row: &'a [u8]) -> Self {
        Self { values: SmallVec::new(), remaining: Reader::new(row) }
    }

    /// Returns what the row stores for `column`, or `None` if it ends before that.
    #[inline]
    pub(super) fn get_stored_value(&mut self, column: ColumnId) -> Option<&'a [u8]> {
        while self.values.len() <= column.0 as usize {
            self.values.push(read_stored_value(&mut self.remaining)?);
        }
        Some(self.values[column.0 as usize])
    }

    /// Returns whether both rows store the same bytes for `columns`.
    #[inline]
    pub fn has_same_values(&mut self, other: &mut RowColumns<'_>, columns: &[ColumnId]) -> bool {
        columns.iter().all(|&column| self.get_stored_value(column) == other.get_stored_value(column))
    }
}

/// Copies of the rows that a call has read, each with the offsets of its columns. It holds less than 4 GiB.
#[derive(Debug, Default)]
pub struct RowBuffer {
    bytes: Vec<u8>,
    /// For each row, its own range and then that of each column's value, which is empty if the row ends before it.
    ranges: Vec<[u32; 2]>,
}

/// A row of a [`RowBuffer`], until that is cleared.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowHandle(u32);

impl RowBuffer {
    /// Removes all rows, and keeps the memory.
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.ranges.clear();
    }

    /// Returns the memory that the rows take.
    pub fn size_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.ranges[..])
    }

    /// Copies the stored `row` of `table`.
    pub fn push_row(&mut self, table: &TableSchema, row: &[u8]) -> RowHandle {
        let (handle, mut offset) = (RowHandle(self.ranges.len() as u32), self.bytes.len() as u32);
        self.bytes.extend_from_slice(row);
        self.ranges.push([offset, self.bytes.len() as u32]);
        let mut reader = Reader::new(row);
        self.ranges.extend(table.columns.iter().map(|column| {
            let (stored, start) = (read_stored_value(&mut reader), offset);
            offset += stored.map_or(0, <[u8]>::len) as u32;
            if column.upgrade_type.is_some()
                && !column.is_dropped
                && let Cow::Owned(upgraded) = column.read_value(stored)
            {
                self.bytes.extend_from_slice(&upgraded);
                return [self.bytes.len() - upgraded.len(), self.bytes.len()].map(|offset| offset as u32);
            }
            [start, offset]
        }));
        assert!(u32::try_from(self.bytes.len()).is_ok(), "a call's memory limit bounds its rows");
        handle
    }

    /// Returns the stored row.
    #[inline]
    pub fn get_row(&self, row: RowHandle) -> &[u8] {
        self.get_bytes(row.0)
    }

    /// Returns the native value of the live `column` of `row`, which is a row of `table`.
    #[inline]
    pub fn get_field<'a>(&'a self, table: &'a TableSchema, row: RowHandle, column: ColumnId) -> &'a [u8] {
        let stored = self.get_bytes(row.0 + 1 + column.0);
        table.columns[column.0 as usize].resolve_value(Some(stored).filter(|stored| !stored.is_empty()))
    }

    #[inline]
    fn get_bytes(&self, range_index: u32) -> &[u8] {
        let [start, end] = self.ranges[range_index as usize];
        &self.bytes[start as usize..end as usize]
    }
}
