//! The catalog that is in force while a deploy's indexes are built.
//!
//! It is the old catalog with the new indexes, which writes maintain like any other. No scan can name
//! them and they refuse no duplicate, so the old application runs as before.

use super::Catalog;
use crate::IndexSchema;

impl Catalog {
    /// Returns this catalog with the indexes that `target` adds to its tables.
    pub fn add_staged_indexes(&self, target: &Self) -> Self {
        let mut staged = Self { last_id: target.last_id, ..self.clone() };
        for table in staged.tables.values_mut() {
            let Some(new_table) = target.get_table_by_id(table.id) else { continue };
            table.staged_columns = new_table.columns[table.columns.len()..].to_vec();
            for index in &new_table.indexes {
                if table.get_index_by_id(index.id).is_none() {
                    table.indexes.push(IndexSchema { is_unique: false, is_staged: true, ..index.clone() });
                }
            }
        }
        staged
    }

    /// Returns whether an application sees no difference between the catalogs, so that staging a deploy
    /// does not make every interpreter load the old bundle again.
    pub fn has_same_declarations(&self, other: &Self) -> bool {
        let [own, other] =
            [self, other].map(|catalog| Self { last_id: 0, ..catalog.remove_staged_indexes() });
        own == other
    }

    /// Reverses [`Self::add_staged_indexes`], except that the target's ids stay allocated.
    pub fn remove_staged_indexes(&self) -> Self {
        let mut catalog = self.clone();
        for table in catalog.tables.values_mut() {
            table.staged_columns.clear();
            table.indexes.retain(|index| !index.is_staged);
        }
        catalog
    }
}
