//! Removes the values of dropped fields from the stored rows, which no reader notices.
//!
//! The deploy's own record clears the first rows, and paced records clear the others. Each names its range of keys, so a
//! replay on a backup, whose rows are cleared already, takes the same steps.

use curlew_btree::{Direction, KeyRange};
use curlew_types::{Catalog, TableId, TableSchema};

use super::backfill::count_row;
use crate::encoding::{decode_value, encode_value};
use crate::rows::get_table_tree;
use crate::store::{BUNDLE_TREE, ReadStore, Trees, WriteStore};

/// In `BUNDLE_TREE`, it and a table's id lead to the first key that has yet to be cleared.
const PROGRESS_PREFIX: &[u8] = b"uncleared_";

fn build_progress_key(table: TableId) -> Vec<u8> {
    [PROGRESS_PREFIX, &encode_value(&table)].concat()
}

/// Returns a table that has rows left to clear, and the key of the first.
pub(super) fn find_uncleared_table(store: &impl ReadStore) -> Option<(TableId, Vec<u8>)> {
    let cursor = store.range(BUNDLE_TREE, KeyRange::starting_at(PROGRESS_PREFIX), Direction::Ascending);
    let (key, start) = cursor.get_entry()?;
    Some((decode_value(key.strip_prefix(PROGRESS_PREFIX)?), start.to_vec()))
}

/// Returns the tables of which `new` drops a field that `old` has.
pub(crate) fn list_narrowed_tables<'a>(
    old: &'a Catalog,
    new: &'a Catalog,
) -> impl Iterator<Item = &'a TableSchema> {
    new.tables()
        .filter(|table| old.get_table_by_id(table.id).is_some_and(|old| table.has_dropped_field_of(old)))
}

/// Returns the end of a step from the key `start` of `table`, or `None` if it takes the rest. Subtracts its rows from
/// `row_count`.
pub(super) fn find_step_end(
    store: &impl ReadStore,
    table: TableId,
    start: &[u8],
    row_count: &mut usize,
) -> Option<Vec<u8>> {
    let mut cursor = store.range(get_table_tree(table), KeyRange::starting_at(start), Direction::Ascending);
    while *row_count > 0 {
        *row_count = row_count.saturating_sub(count_row(cursor.get_entry()?.1.len()));
        cursor.advance();
    }
    cursor.get_entry().map(|(key, _)| key.to_vec())
}

/// Clears the rows of `table` in `range`, and stores the progress. A later deploy may have dropped the table.
pub(super) fn clear_rows(trees: &mut Trees, catalog: &Catalog, table: TableId, range: KeyRange<'_>) {
    if let Some(schema) = catalog.get_table_by_id(table) {
        let (snapshot, mut cleared_row) = (trees.take_snapshot(), Vec::new());
        let mut cursor = snapshot.range(get_table_tree(table), range, Direction::Ascending);
        while let Some((key, row)) = cursor.get_entry() {
            cleared_row.clear();
            schema.clear_dropped_columns(row, &mut cleared_row);
            if cleared_row != row {
                trees.put(get_table_tree(table), key, &cleared_row);
            }
            cursor.advance();
        }
    }
    match range.end {
        Some(end) => trees.put(BUNDLE_TREE, &build_progress_key(table), end),
        None => trees.delete(BUNDLE_TREE, &build_progress_key(table)),
    }
}

/// Has every table with a dropped field cleared, since the first cluster version cleared none.
pub(super) fn schedule_all_tables(trees: &mut Trees, catalog: &Catalog) {
    for table in catalog.tables().filter(|table| table.has_dropped_column()) {
        trees.put(BUNDLE_TREE, &build_progress_key(table.id), &[]);
    }
}
