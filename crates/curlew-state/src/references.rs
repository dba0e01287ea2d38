//! Finds the rows at both ends of a reference, for transactions and for deploys.

use curlew_btree::{Direction, KeyRange};
use curlew_types::{Catalog, Reference, TableId, TableSchema};

use crate::rows::{get_index_tree, get_table_tree, read_row};
use crate::store::ReadStore;

/// Returns a table that a reference of `catalog` links.
pub(crate) fn get_linked_table(catalog: &Catalog, table: TableId) -> &TableSchema {
    catalog.get_table_by_id(table).expect("a reference links tables of its catalog")
}

/// Returns the primary keys of the first `max_count` rows that refer to `target_key`.
pub(crate) fn list_referring_keys(
    store: &impl ReadStore,
    catalog: &Catalog,
    reference: &Reference,
    target_key: &[u8],
    max_count: usize,
) -> Vec<Vec<u8>> {
    let table = get_linked_table(catalog, reference.table);
    let index = reference.index.and_then(|id| table.get_index_by_id(id));
    let tree = reference.index.map_or(get_table_tree(table.id), get_index_tree);
    let bounds = Reference::compute_bounds(target_key);
    let mut cursor = store.range(tree, KeyRange::between(&bounds.lower, &bounds.upper), Direction::Ascending);
    let mut keys = Vec::new();
    while let Some((key, _)) = cursor.get_entry().filter(|_| keys.len() < max_count) {
        keys.push(index.map_or(key, |index| table.extract_primary_key(index, key)).to_vec());
        cursor.advance();
    }
    keys
}

/// A row that refers to one that does not exist.
pub(crate) struct DanglingReference<'a> {
    pub(crate) reference: &'a Reference,
    key: Vec<u8>,
    pub(crate) target_key: Vec<u8>,
}

impl<'a> DanglingReference<'a> {
    /// Checks `reference` in the `row` at `key` of `table`.
    pub(crate) fn find_in_row(
        store: &impl ReadStore,
        table: &TableSchema,
        reference: &'a Reference,
        (key, row): (&[u8], &[u8]),
    ) -> Option<Self> {
        let target_key = table.read_target_key(reference, row)?;
        let is_missing = read_row(store, reference.target, &target_key).is_none();
        is_missing.then(|| Self { reference, key: key.to_vec(), target_key })
    }

    /// Checks what a write to `key` of `table` can have broken: the row's own references if it exists,
    /// and otherwise those to it. `is_checked` selects the references.
    pub(crate) fn find_after_write(
        store: &impl ReadStore,
        catalog: &Catalog,
        (table, key): (&'a TableSchema, &[u8]),
        is_checked: impl Fn(&&Reference) -> bool,
    ) -> Option<Self> {
        match read_row(store, table.id, key) {
            Some(row) => (table.references.iter().filter(is_checked))
                .find_map(|reference| Self::find_in_row(store, table, reference, (key, row))),
            None => table.referrers.iter().filter(is_checked).find_map(|reference| {
                let referring_key = list_referring_keys(store, catalog, reference, key, 1).pop()?;
                Some(Self { reference, key: referring_key, target_key: key.to_vec() })
            }),
        }
    }

    /// Names both keys, which only admins may see.
    pub(crate) fn describe(&self, catalog: &Catalog) -> String {
        let key = get_linked_table(catalog, self.reference.table).format_key(&self.key);
        let target_key = get_linked_table(catalog, self.reference.target).format_key(&self.target_key);
        format!("the row with key {key} refers to {target_key}, which does not exist")
    }
}
