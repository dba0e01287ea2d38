//! Reads the catalogs that earlier deploys have left.

use curlew_btree::{Direction, KeyRange};
use curlew_types::{Catalog, Name};

use crate::encoding::decode_value;
use crate::store::{CATALOGS_TREE, ReadStore};

/// Decodes the retained catalogs one at a time, newest first.
pub(super) fn list_retained_catalogs(store: &impl ReadStore) -> impl Iterator<Item = Catalog> {
    let mut cursor = store.range(CATALOGS_TREE, KeyRange::ALL, Direction::Descending);
    std::iter::from_fn(move || {
        let catalog = decode_value(cursor.get_entry()?.1);
        cursor.advance();
        Some(catalog)
    })
}

/// Returns the names that the retained catalogs give to one declaration, newest first. `get_name` finds it in a catalog.
pub(super) fn list_former_names(
    store: &impl ReadStore,
    get_name: impl Fn(&Catalog) -> Option<&Name>,
) -> Vec<Name> {
    let mut names =
        Vec::from_iter(list_retained_catalogs(store).map_while(|catalog| get_name(&catalog).cloned()));
    names.dedup();
    names
}
