//! The keys on both sides of a reference.

use super::ordered::{UPPER_BOUND_BYTE, write_scalar};
use super::{Reference, ScanBounds, TableSchema};
use crate::msgpack::Token;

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
