//! A deployed table's schema, and the encodings of its rows and keys.
//!
//! Methods append to the caller's buffer and leave it unchanged when they fail. A `row` parameter is a
//! stored row of the table, under this schema or an earlier one; anything else panics. Values from
//! callers (objects, patches, keys, scan options) are MessagePack, and may be malformed.

mod columns;
mod encoder;
mod key;
mod ordered;
mod reference;
mod row;
mod row_size;
mod scan;
mod stored_value;

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_KEY_BYTES, MAX_ROW_BYTES};
use crate::{Name, Payload, SystemCode, Type, TypeError};
pub use columns::{ColumnValues, RowBuffer, RowColumns, RowHandle, RowInput};
pub use encoder::RowEncoder;
pub use key::IndexKeyLayout;
pub use row::RowFields;
pub use row_size::{RowSize, RowSizer};
pub use scan::{ScanBounds, ScanOrder, ScanRange};

/// Identifies a table across renames. It is never reused, and equals no [`IndexId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableId(pub u32);

/// Identifies an index among those of all tables. It is never reused, and equals no [`TableId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct IndexId(pub u32);

/// A column's position in its table's rows. It survives renames and is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ColumnId(pub u32);

/// A deployed table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TableSchema {
    /// Its stable id.
    pub id: TableId,
    /// The export's name.
    pub name: Name,
    /// Its secondary indexes, in declared order.
    pub indexes: Vec<IndexSchema>,
    /// Its `t.ref` fields.
    pub references: Vec<Reference>,
    /// The `t.ref` fields that refer to it.
    pub referrers: Vec<Reference>,
    /// Whether a `publish` function maps its rows to rooms.
    pub is_published: bool,
    /// Every column that it has ever had, by [`ColumnId`].
    pub(crate) columns: Vec<Column>,
    /// The columns that the deploy in progress adds after those. No row holds them yet.
    pub(crate) staged_columns: Vec<Column>,
    pub(crate) primary_key: Vec<ColumnId>,
    pub(crate) has_tuple_key: bool,
    /// The rename that has been applied already.
    pub renamed_from: Option<Name>,
}

/// A deployed secondary index.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSchema {
    /// Its stable id.
    pub id: IndexId,
    /// Its name within the table.
    pub name: Name,
    /// Whether two rows may not have the same fields, unless one of the fields is null.
    pub is_unique: bool,
    /// Whether it belongs to the deploy in progress. Writes maintain it, but it may lack older rows.
    pub is_staged: bool,
    /// The columns that it orders by, before the primary key.
    pub columns: Vec<ColumnId>,
}

/// A field of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Column {
    /// Its name.
    pub name: Name,
    /// Its declared type.
    pub value_type: Type,
    /// A dropped column keeps its position. Reads skip it, and writes store null.
    pub(crate) is_dropped: bool,
    /// The rename that has been applied already.
    pub(crate) renamed_from: Option<Name>,
    /// Its value in rows that were written before it was added: its default at that time.
    pub(crate) absent_value: Option<Payload>,
    /// For an enum, each value and its encoding, by the ordinal that rows store. Append-only.
    pub(crate) enum_values: Vec<(Name, Payload)>,
    /// Set once a deploy adds a nested field. Reads normalize stored values with it to fill that field.
    pub(crate) upgrade_type: Option<Type>,
}

/// Why a row, key or scan is refused.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TableError {
    /// A value does not match its type. The path starts with the table's name.
    #[error(transparent)]
    Type(#[from] TypeError),
    /// The encoded row is too large.
    #[error("a row of {table} has {bytes} bytes, expected at most {MAX_ROW_BYTES}")]
    RowTooLarge {
        /// The table.
        table: Name,
        /// The row's size.
        bytes: usize,
    },
    /// The encoded primary key, or an index's fields, are too large.
    #[error("a key of {key} has {bytes} bytes, expected at most {MAX_KEY_BYTES}")]
    KeyTooLarge {
        /// `table` or `table.index`.
        key: String,
        /// The key's size.
        bytes: usize,
    },
}

impl TableError {
    /// Returns the code with which the call is rejected.
    pub fn code(&self) -> SystemCode {
        match self {
            Self::Type(_) => SystemCode::InvalidValue,
            Self::RowTooLarge { .. } | Self::KeyTooLarge { .. } => SystemCode::LimitExceeded,
        }
    }
}

impl TableSchema {
    /// Returns the live columns, in the order in which [`Self::read_fields`] yields their values.
    pub fn columns(&self) -> impl Iterator<Item = &Column> + Clone {
        self.columns.iter().filter(|column| !column.is_dropped)
    }

    /// Returns the id of the live column named `name`.
    pub fn find_column_id(&self, name: &str) -> Option<ColumnId> {
        let index = self.columns.iter().position(|column| !column.is_dropped && *column.name == *name)?;
        Some(ColumnId(index as u32))
    }

    /// Returns the column with `id`, which this table's indexes and primary key refer to.
    pub fn get_column(&self, id: ColumnId) -> &Column {
        let index = id.0 as usize;
        self.columns.get(index).unwrap_or_else(|| &self.staged_columns[index - self.columns.len()])
    }

    /// Returns whether a caller gives the primary key as an array.
    pub fn has_tuple_key(&self) -> bool {
        self.has_tuple_key
    }

    /// Returns the primary key's columns.
    pub fn primary_key(&self) -> &[ColumnId] {
        &self.primary_key
    }

    /// Returns the index named `name`.
    pub fn get_index(&self, name: &str) -> Option<&IndexSchema> {
        self.indexes.iter().find(|index| *index.name == *name && !index.is_staged)
    }

    /// Returns the index with `id`.
    pub fn get_index_by_id(&self, id: IndexId) -> Option<&IndexSchema> {
        self.indexes.iter().find(|index| index.id == id)
    }

    /// Returns whether a call's writes to the table need work when it commits.
    #[inline]
    pub fn is_tracked(&self) -> bool {
        self.is_published || !self.references.is_empty() || !self.referrers.is_empty()
    }

    /// Returns whether the primary key is a `t.serial()`.
    pub fn has_serial_key(&self) -> bool {
        self.get_column(self.primary_key[0]).value_type == Type::Serial
    }

    /// Returns the ids of the live columns `names`, which manifest validation has checked.
    pub(crate) fn resolve_columns(&self, names: &[Name]) -> Vec<ColumnId> {
        names.iter().map(|name| self.find_column_id(name).expect("a key's fields are declared")).collect()
    }

    /// Prepends the table's name to the path of `error`.
    #[cold]
    fn locate_error(&self, error: TypeError) -> TableError {
        error.in_field(&self.name).into()
    }
}

/// What deleting a row does to the rows that refer to it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub enum OnDelete {
    /// The call is rejected if any remains when it commits.
    #[default]
    Restrict,
    /// They are deleted too.
    Cascade,
    /// Their field is set to null.
    SetNull,
}

/// A deployed `t.ref` field. Each of its values is null or the primary key of a row of `target`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reference {
    /// The table that has the field.
    pub table: TableId,
    /// The field.
    pub column: ColumnId,
    /// The index whose first column is `column`, or `None` if the primary key starts with it.
    pub index: Option<IndexId>,
    /// The table that it refers to.
    pub target: TableId,
    /// What deleting a row of `target` does.
    pub on_delete: OnDelete,
}
