//! Turns the options of `scan` and `count` into a range of keys.

use super::ordered::UPPER_BOUND_BYTE;
use super::row::read_object_header;
use super::{ColumnId, IndexSchema, TableError, TableSchema};
use crate::TypeError;
use crate::msgpack::{Reader, Token};

/// The direction of a scan.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum ScanOrder {
    /// From the lowest key.
    #[default]
    Ascending,
    /// From the highest key.
    Descending,
}

/// A caller's scan options. Each is one native MessagePack value, or `None` if it is omitted.
#[derive(Clone, Copy, Debug, Default)]
pub struct ScanRange<'a> {
    /// An array of values for the first fields of the key.
    pub prefix: Option<&'a [u8]>,
    /// The inclusive lower bound of the field after the prefix.
    pub from: Option<&'a [u8]>,
    /// The exclusive upper bound of the field after the prefix.
    pub to: Option<&'a [u8]>,
    /// The direction, which decides the side that `after` bounds.
    pub order: ScanOrder,
    /// The last row of the previous page, as an object. Only the key's fields are read.
    pub after: Option<&'a [u8]>,
}

/// The keys `lower..upper` of a table or index. `lower` is never greater than `upper`.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ScanBounds {
    /// The inclusive lower bound.
    pub lower: Vec<u8>,
    /// The exclusive upper bound.
    pub upper: Vec<u8>,
}

impl TableSchema {
    /// Overwrites `bounds` with the keys of `range` in `index`, or in the table if that is `None`.
    pub fn write_scan_bounds(
        &self,
        index: Option<&IndexSchema>,
        range: &ScanRange<'_>,
        bounds: &mut ScanBounds,
    ) -> Result<(), TableError> {
        let index_columns = index.map_or(&[][..], |index| &index.columns);
        let columns = index_columns.iter().chain(&self.primary_key).copied();
        self.compute_bounds(columns, range, bounds).map_err(|error| self.locate_error(error))
    }

    fn compute_bounds(
        &self,
        columns: impl Iterator<Item = ColumnId> + Clone,
        range: &ScanRange<'_>,
        ScanBounds { lower, upper }: &mut ScanBounds,
    ) -> Result<(), TypeError> {
        let mut remaining_columns = columns.clone();
        lower.clear();
        if let Some(prefix) = range.prefix {
            self.encode_prefix(&mut remaining_columns, prefix, lower)
                .map_err(|error| error.in_field("prefix"))?;
        }
        upper.clone_from(lower);

        let bounded_column = remaining_columns.next();
        let encode_bound = |value: &[u8], output: &mut Vec<u8>| match bounded_column {
            Some(id) => self.encode_key_field(id, &mut Reader::new(value), output),
            None => Err(TypeError::new("no bound, because the prefix covers the whole key", "one")),
        };
        if let Some(from) = range.from {
            encode_bound(from, lower).map_err(|error| error.in_field("from"))?;
        }
        match range.to {
            Some(to) => encode_bound(to, upper).map_err(|error| error.in_field("to"))?,
            None => upper.push(UPPER_BOUND_BYTE),
        }

        if let Some(row) = range.after {
            let mut key = self.encode_object_key(columns, row).map_err(|error| error.in_field("after"))?;
            match range.order {
                ScanOrder::Ascending => {
                    key.push(0);
                    *lower = key.max(std::mem::take(lower));
                }
                ScanOrder::Descending => *upper = key.min(std::mem::take(upper)),
            }
        }
        if lower > upper {
            upper.clone_from(lower);
        }
        Ok(())
    }

    fn encode_prefix(
        &self,
        columns: &mut (impl Iterator<Item = ColumnId> + Clone),
        prefix: &[u8],
        output: &mut Vec<u8>,
    ) -> Result<(), TypeError> {
        let mut reader = Reader::new(prefix);
        let column_count = columns.clone().count();
        match reader.read_token()? {
            Token::Array(length) if length as usize <= column_count => columns
                .take(length as usize)
                .try_for_each(|id| self.encode_key_field(id, &mut reader, output)),
            token => Err(TypeError::from_token(format!("an array of length at most {column_count}"), token)),
        }
    }

    fn encode_object_key(
        &self,
        columns: impl Iterator<Item = ColumnId>,
        object: &[u8],
    ) -> Result<Vec<u8>, TypeError> {
        let mut key = Vec::new();
        for id in columns {
            let column = self.get_column(id);
            let mut value = find_field(object, &column.name)?
                .ok_or_else(|| TypeError::from_missing_field(&column.value_type).in_field(&column.name))?;
            self.encode_key_field(id, &mut value, &mut key)?;
        }
        Ok(key)
    }
}

/// Returns a reader at the value of the field `name` of `object`.
fn find_field<'a>(object: &'a [u8], name: &str) -> Result<Option<Reader<'a>>, TypeError> {
    let mut reader = Reader::new(object);
    for _ in 0..read_object_header(&mut reader)? {
        if reader.read_key()? == name {
            return Ok(Some(reader));
        }
        reader.skip_value()?;
    }
    Ok(None)
}
