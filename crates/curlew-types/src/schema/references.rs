//! Checks the `t.ref` fields of a manifest, gives each an index, and links them in the catalog.

use super::deploy_error::{Validation, require};
use super::{Catalog, IndexDefinition, Manifest, Name, PrimaryKey, TableDefinition, Type};
use crate::{OnDelete, Reference};

/// Starts the name of an index that exists only to find the rows that refer to a key.
const IMPLICIT_INDEX_PREFIX: &str = "$ref:";

fn find_type<'a>(table: &'a TableDefinition, name: &Name) -> Option<&'a Type> {
    table.fields.iter().find(|field| field.name == *name).map(|field| &field.value_type)
}

pub(super) fn validate_references(manifest: &Manifest) -> Validation {
    for table in &manifest.tables {
        for reference in &table.references {
            let path = format!("{}.{}", table.name, reference.field);
            let key_type =
                manifest.tables.iter().find(|target| target.name == reference.table).and_then(|target| {
                    match &target.primary_key {
                        PrimaryKey::Field(name) => Some(find_type(target, name)?.strip_modifiers().0),
                        PrimaryKey::Tuple(_) => None,
                    }
                });
            let key_type =
                key_type.map(|key_type| if *key_type == Type::Serial { &Type::Int } else { key_type });
            let (base_type, is_nullable) =
                find_type(table, &reference.field).map(Type::strip_modifiers).unzip();
            require(key_type.is_some() && key_type == base_type, &path, || {
                format!("expected a table {} whose primary key is one field of this type", reference.table)
            })?;
            require(reference.on_delete != OnDelete::SetNull || is_nullable == Some(true), &path, || {
                "onDelete \"setNull\" requires t.nullable(t.ref(..))".into()
            })?;
        }
    }
    Ok(())
}

/// Adds an index for each reference whose field starts neither the primary key nor a declared index.
pub(super) fn add_implicit_indexes(table: &mut TableDefinition) {
    for field in table.references.iter().map(|reference| &reference.field) {
        let is_first = |names: &[Name]| names[0] == *field;
        if !is_first(table.primary_key.field_names())
            && !table.indexes.iter().any(|index| is_first(&index.fields))
        {
            let name = format!("{IMPLICIT_INDEX_PREFIX}{field}").into();
            table.indexes.push(IndexDefinition { name, fields: vec![field.clone()], unique: false });
        }
    }
}

/// Stores each reference in its own table and in its target.
pub(super) fn link_references(catalog: &mut Catalog, definitions: &[TableDefinition]) {
    for definition in definitions {
        for declared in &definition.references {
            let table = &catalog.tables[&definition.name];
            let column = table.resolve_columns(std::slice::from_ref(&declared.field))[0];
            let index = table.indexes.iter().find(|index| index.columns[0] == column);
            let reference = Reference {
                table: table.id,
                column,
                index: index.filter(|_| table.primary_key[0] != column).map(|index| index.id),
                target: catalog.tables[&declared.table].id,
                on_delete: declared.on_delete,
            };
            catalog.tables[&definition.name].references.push(reference);
            catalog.tables[&declared.table].referrers.push(reference);
        }
    }
}

/// Adds a line for each reference that only one of the catalogs has, or whose `onDelete` differs.
pub(super) fn describe_reference_changes(old: &Catalog, new: &Catalog, descriptions: &mut Vec<String>) {
    for table in new.tables() {
        for reference in &table.references {
            let verb = match old.find_reference(reference) {
                None => "add",
                Some(previous) if previous.on_delete != reference.on_delete => "change onDelete of",
                Some(_) => continue,
            };
            descriptions.push(format!("{verb} {}", new.describe_reference(reference)));
        }
    }
    let references = old.tables().flat_map(|table| &table.references);
    let dropped = references.filter(|reference| new.find_reference(reference).is_none());
    descriptions.extend(dropped.map(|reference| format!("drop {}", old.describe_reference(reference))));
}

impl Catalog {
    /// Returns the reference that links the same column to the same table as `other`.
    pub fn find_reference(&self, other: &Reference) -> Option<&Reference> {
        let references = &self.get_table_by_id(other.table)?.references;
        references
            .iter()
            .find(|reference| (reference.column, reference.target) == (other.column, other.target))
    }

    /// Returns `reference TABLE.FIELD to TARGET` for one of this catalog's references.
    pub fn describe_reference(&self, reference: &Reference) -> String {
        let [table, target] = [reference.table, reference.target]
            .map(|id| self.get_table_by_id(id).expect("a reference links tables of its catalog"));
        format!("reference {}.{} to {}", table.name, table.get_column(reference.column).name, target.name)
    }
}
