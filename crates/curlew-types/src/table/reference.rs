//! References from a column to the primary key of a table.

use serde::{Deserialize, Serialize};

use super::ordered::{UPPER_BOUND_BYTE, write_scalar};
use super::{ColumnId, IndexId, ScanBounds, TableId, TableSchema};
use crate::msgpack::Token;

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

impl Reference {
    /// Returns the keys, in `index` or the table, of the rows that refer to the encoded `target_key`.
    pub fn compute_bounds(target_key: &[u8]) -> ScanBounds {
        ScanBounds { lower: target_key.to_vec(), upper: [target_key, &[UPPER_BOUND_BYTE]].concat() }
    }
}

impl TableSchema {
    /// Returns the encoded primary key that `row` refers to, or `None` if the field is null.
    pub fn read_target_key(&self, reference: &Reference, row: &[u8]) -> Option<Vec<u8>> {
        let token = Some(self.read_scalar(row, reference.column)).filter(|token| *token != Token::Null)?;
        let mut key = Vec::new();
        write_scalar(&mut key, token);
        Some(key)
    }
}
