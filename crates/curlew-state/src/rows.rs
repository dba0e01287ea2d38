//! Reads and writes rows together with their index entries.

use std::ops::Range;

use curlew_btree::KeyRange;
use curlew_types::msgpack::MAX_SAFE_INTEGER;
use curlew_types::{IndexId, IndexSchema, RowColumns, TableError, TableId, TableSchema};

use crate::encoding::{decode_value, encode_value};
use crate::size_limit::count_entry_bytes;
use crate::store::{FIRST_APPLICATION_TREE, ReadStore, SERIALS_TREE, TreeId, WriteStore};

/// Returns the tree that maps the table's primary keys to its rows.
pub(crate) fn get_table_tree(table: TableId) -> TreeId {
    FIRST_APPLICATION_TREE + table.0
}

/// Returns the tree of the index's keys. Each ends with its row's primary key, and has no value.
pub(crate) fn get_index_tree(index: IndexId) -> TreeId {
    FIRST_APPLICATION_TREE + index.0
}

/// How one index changes. The ranges point into [`IndexChanges::keys`].
struct IndexChange {
    index: IndexId,
    removed_key: Option<Range<usize>>,
    added_key: Option<Range<usize>>,
    /// The part of `added_key` that no other row's key may start with.
    unique_prefix: Option<Range<usize>>,
}

/// The index entries that replacing one row removes and adds. It is reused from row to row.
#[derive(Default)]
pub(crate) struct IndexChanges {
    keys: Vec<u8>,
    changes: Vec<IndexChange>,
    /// The lengths of the old row and of the new row.
    row_lengths: [Option<usize>; 2],
}

impl IndexChanges {
    /// Sets the changes to those of replacing `old_row` by `new_row`, which has the same primary key.
    pub(crate) fn compute(
        &mut self,
        schema: &TableSchema,
        old_row: Option<&[u8]>,
        new_row: Option<&[u8]>,
    ) -> Result<(), TableError> {
        self.keys.clear();
        self.changes.clear();
        self.row_lengths = [old_row, new_row].map(|row| row.map(<[u8]>::len));
        let (mut old_row, mut new_row) = (old_row.map(RowColumns::new), new_row.map(RowColumns::new));
        for index in &schema.indexes {
            if let (Some(old_row), Some(new_row)) = (&mut old_row, &mut new_row)
                && old_row.has_same_values(new_row, &index.columns)
            {
                continue;
            }
            let mut append_key = |row: &mut RowColumns<'_>| {
                let start = self.keys.len();
                schema
                    .write_index_key_from_columns(index, row, &mut self.keys)
                    .map(|layout| (start..self.keys.len(), layout))
            };
            let removed_key = old_row.as_mut().map(&mut append_key).transpose()?.map(|(key, _)| key);
            let (added_key, layout) = new_row.as_mut().map(&mut append_key).transpose()?.unzip();
            if self.get_key(&removed_key) == self.get_key(&added_key) {
                continue;
            }
            let layout = layout.filter(|layout| index.is_unique && !layout.has_null);
            let unique_prefix = added_key
                .as_ref()
                .zip(layout)
                .map(|(key, layout)| key.start..key.start + layout.fields_length);
            self.changes.push(IndexChange { index: index.id, removed_key, added_key, unique_prefix });
        }
        Ok(())
    }

    /// Returns a unique index in which another row already has the new row's fields, and that row's key.
    pub(crate) fn find_conflict<'a>(
        &self,
        store: &impl ReadStore,
        schema: &'a TableSchema,
    ) -> Option<(&'a IndexSchema, Vec<u8>)> {
        self.changes.iter().find_map(|change| {
            // The row's own old entry cannot match: equal fields would have made the keys equal.
            let prefix = self.get_key(&change.unique_prefix)?;
            let key = store.get_first_key(get_index_tree(change.index), KeyRange::starting_at(prefix))?;
            let primary_key = key.strip_prefix(prefix)?.to_vec();
            Some((schema.get_index_by_id(change.index)?, primary_key))
        })
    }

    /// Returns by how much the changes grow the data, with the row at `primary_key`.
    pub(crate) fn compute_growth_bytes(&self, primary_key: &[u8]) -> i64 {
        let [old_bytes, new_bytes] =
            self.row_lengths.map(|length| count_entry_bytes(length.map(|length| primary_key.len() + length)));
        let count_bytes = |key: &Option<Range<usize>>| count_entry_bytes(key.as_ref().map(Range::len));
        let count_growth =
            |change: &IndexChange| count_bytes(&change.added_key) - count_bytes(&change.removed_key);
        new_bytes - old_bytes + self.changes.iter().map(count_growth).sum::<i64>()
    }

    /// Returns each removed or added key, with its index's tree and whether it is added.
    pub(crate) fn list_writes(&self) -> impl Iterator<Item = (TreeId, &[u8], bool)> {
        self.changes.iter().flat_map(|change| {
            let keys = [(&change.removed_key, false), (&change.added_key, true)].into_iter();
            keys.filter_map(|(range, is_added)| {
                Some((get_index_tree(change.index), self.get_key(range)?, is_added))
            })
        })
    }

    fn get_key(&self, range: &Option<Range<usize>>) -> Option<&[u8]> {
        range.clone().map(|range| &self.keys[range])
    }
}

pub(crate) fn read_row<'a>(store: &'a impl ReadStore, table: TableId, key: &[u8]) -> Option<&'a [u8]> {
    store.get(get_table_tree(table), key)
}

/// Writes or deletes the row at `key`. `index_changes` must have been computed for this replacement.
pub(crate) fn write_row(
    store: &mut impl WriteStore,
    table: TableId,
    key: &[u8],
    row: Option<&[u8]>,
    index_changes: &IndexChanges,
) {
    match row {
        Some(row) => store.put(get_table_tree(table), key, row),
        None => store.delete(get_table_tree(table), key),
    }
    for (tree, key, is_added) in index_changes.list_writes() {
        store.write_index_key(tree, key, is_added);
    }
}

/// The id under which [`SERIALS_TREE`] holds the serial key that a new table starts after. No table has it.
pub(crate) const FUTURE_TABLES: TableId = TableId(u32::MAX);

/// Returns the highest serial key that `table` has ever held, or 0.
pub(crate) fn read_serial(store: &impl ReadStore, table: TableId) -> i64 {
    store.get(SERIALS_TREE, &table.0.to_be_bytes()).map_or(0, decode_value)
}

pub(crate) fn write_serial(store: &mut impl WriteStore, table: TableId, serial: i64) {
    store.put(SERIALS_TREE, &table.0.to_be_bytes(), &encode_value(&serial));
}

/// The serial keys that a restore or a recovery leaves to the records that it loses.
pub const SERIAL_BLOCK_KEY_COUNT: u64 = 1 << 32;

/// Raises the highest serial key of `table` by `key_count`. A table whose keys are that near to their limit
/// skips half of the remaining ones instead, so that it still takes inserts.
pub(crate) fn skip_serial_keys(store: &mut impl WriteStore, table: TableId, key_count: u64) {
    let serial = read_serial(store, table);
    let skipped_count = i64::try_from(key_count).unwrap_or(i64::MAX).min((MAX_SAFE_INTEGER - serial) / 2);
    write_serial(store, table, serial + skipped_count);
}

/// Like [`skip_serial_keys`], but a `key_count` beyond half of the remaining keys wraps around to one block. Two restores
/// of one state then still give different keys.
pub(crate) fn skip_serial_keys_wrapping(store: &mut impl WriteStore, table: TableId, key_count: u64) {
    let max_count = (MAX_SAFE_INTEGER - read_serial(store, table)) as u64 / 2;
    let wrapped_count = if key_count > max_count && max_count > SERIAL_BLOCK_KEY_COUNT {
        SERIAL_BLOCK_KEY_COUNT + (key_count - SERIAL_BLOCK_KEY_COUNT) % (max_count - SERIAL_BLOCK_KEY_COUNT)
    } else {
        key_count
    };
    skip_serial_keys(store, table, wrapped_count);
}

/// Returns how many serial keys a state has skipped in all restores and recoveries, if the entry with `key`
/// and `value` is the one of [`SERIALS_TREE`] that holds this count.
pub fn decode_skipped_key_count(key: &[u8], value: &[u8]) -> Option<u64> {
    (key == FUTURE_TABLES.0.to_be_bytes()).then(|| decode_value::<i64>(value) as u64)
}

/// Makes the new `table` start after the skipped keys. Lost records may have created it before, and assigned those.
pub(crate) fn initialize_serial(store: &mut impl WriteStore, table: TableId) {
    if let serial @ 1.. = read_serial(store, FUTURE_TABLES) {
        write_serial(store, table, serial);
    }
}

pub(crate) fn delete_serial(store: &mut impl WriteStore, table: TableId) {
    store.delete(SERIALS_TREE, &table.0.to_be_bytes());
}
