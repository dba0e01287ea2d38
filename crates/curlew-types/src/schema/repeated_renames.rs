//! Detects a `renamedFrom` that a rollback to an older source would apply a second time.

use std::collections::BTreeMap;

use super::{Catalog, DeployError, Name};
use crate::{TableId, Type};

/// A set of declarations with distinct names.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Namespace {
    Tables,
    Tasks,
    Fields(TableId),
}

/// A table, task or top-level field.
struct Declaration<'a> {
    namespace: Namespace,
    /// Identifies its data within `namespace`, across renames.
    id: usize,
    name: &'a Name,
    renamed_from: Option<&'a Name>,
    /// Set for a field.
    value_type: Option<&'a Type>,
}

fn list_declarations(catalog: &Catalog) -> Vec<Declaration<'_>> {
    let mut declarations = Vec::new();
    let mut add_declaration = |namespace, id, name, renamed_from, value_type| {
        declarations.push(Declaration {
            namespace,
            id,
            name,
            renamed_from: Option::as_ref(renamed_from),
            value_type,
        });
    };
    for table in catalog.tables() {
        add_declaration(Namespace::Tables, table.id.0 as usize, &table.name, &table.renamed_from, None);
        for (index, column) in table.columns.iter().enumerate().filter(|(_, column)| !column.is_dropped) {
            add_declaration(
                Namespace::Fields(table.id),
                index,
                &column.name,
                &column.renamed_from,
                Some(&column.value_type),
            );
        }
    }
    for task in catalog.tasks() {
        add_declaration(Namespace::Tasks, task.id.0 as usize, &task.name, &task.renamed_from, None);
    }
    declarations
}

/// Fails if replacing `current` with `target` repeats, on other data, a rename that one of `earlier_catalogs` has
/// applied. The source alone does not tell that from a new rename, unless a field has another type than it had then.
/// `earlier_catalogs` is read only if there is a rename.
pub fn check_repeated_renames(
    current: &Catalog,
    target: &Catalog,
    earlier_catalogs: impl Iterator<Item = Catalog>,
) -> Result<(), DeployError> {
    let current_ids: BTreeMap<_, _> =
        list_declarations(current).iter().map(|old| ((old.namespace, old.name), old.id)).collect();
    let declarations = list_declarations(target);
    let mut renames = BTreeMap::new();
    for &Declaration { namespace, id, name, renamed_from, value_type } in &declarations {
        if let Some(former_name) = renamed_from.filter(|former_name| *former_name != name)
            && current_ids.get(&(namespace, former_name)) == Some(&id)
        {
            renames.insert((namespace, name), (id, former_name, value_type));
        }
    }
    if renames.is_empty() {
        return Ok(());
    }
    for catalog in earlier_catalogs {
        for Declaration { namespace, id: earlier_id, name, renamed_from, value_type: earlier_type } in
            list_declarations(&catalog)
        {
            // Data that was renamed back keeps its id, and may take the same rename again.
            if let Some(&(id, former_name, value_type)) = renames.get(&(namespace, name))
                && renamed_from == Some(former_name)
                && earlier_id != id
                && earlier_type == value_type
            {
                let table =
                    if let Namespace::Fields(id) = namespace { target.get_table_by_id(id) } else { None };
                let path = table.map_or_else(|| name.to_string(), |table| format!("{}.{name}", table.name));
                return Err(DeployError::RepeatedRename { path, former_name: former_name.clone() });
            }
        }
    }
    Ok(())
}
