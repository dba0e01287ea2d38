//! Reads the values of a stored row one by one.

use crate::msgpack::Reader;

pub(super) const VALID_ROW: &str = "a stored row matches its table's schema";

/// Returns the next column's stored value, or `None` at the end of the row.
#[inline(always)]
pub(super) fn read_stored_value<'a>(row: &mut Reader<'a>) -> Option<&'a [u8]> {
    (!row.is_empty()).then(|| row.skip_trusted_value().expect(VALID_ROW))
}
