//! Derives a table's new schema from its old one, so that no stored row has to be rewritten.

use std::collections::BTreeMap;

use super::{DeployError, Field, Name, PrimaryKey, TableDefinition, Type};
use crate::table::Column;
use crate::{Payload, TableId, TableSchema, msgpack};

/// Returns the schema of a new table, without indexes.
pub(super) fn create_table(id: TableId, definition: &TableDefinition) -> TableSchema {
    let columns = definition.fields.iter().map(|field| create_column(field, None)).collect();
    assemble_table(id, definition, columns)
}

/// Returns the schema that reads `old`'s rows as `definition` declares them, without indexes.
pub(super) fn evolve_table(
    old: &TableSchema,
    definition: &TableDefinition,
    allow_drop: &[String],
    descriptions: &mut Vec<String>,
) -> Result<TableSchema, DeployError> {
    let format_path = |field_name: &str| format!("{}.{field_name}", definition.name);
    let format_old_path = |index: usize| format!("{}.{}", old.name, old.columns[index].name);
    let is_drop_allowed = |index: usize| allow_drop.contains(&format_old_path(index));
    let live_indexes: Vec<usize> =
        (0..old.columns.len()).filter(|&index| !old.columns[index].is_dropped).collect();
    let sources = match_renames(
        live_indexes.iter().map(|&index| (&old.columns[index].name, &old.columns[index].renamed_from)),
        definition.fields.iter().map(|field| (&field.name, &field.renamed_from)),
    )?;

    let mut columns = old.columns.clone();
    columns.iter_mut().for_each(|column| column.is_dropped = true);
    // A field that is removed while one of its type is added has probably been renamed.
    let added_fields = definition.fields.iter().zip(&sources).filter(|(_, source)| source.is_none());
    let removed_columns = (live_indexes.iter().enumerate())
        .filter(|(position, _)| !sources.contains(&Some(*position)))
        .map(|(_, &index)| &old.columns[index]);
    let suggest_rename = |field: &Field, column: &Column| {
        let (path, previous_name) = (format_path(&field.name), &column.name);
        evolve_column(column, field).ok().map(|_| {
            format!("; if {path} is the renamed field {previous_name}, add .renamedFrom({previous_name:?}) to its type")
        })
    };
    for (field, source) in definition.fields.iter().zip(&sources) {
        let path = format_path(&field.name);
        if let Some(index) = source.map(|source| live_indexes[source]) {
            match evolve_column(&old.columns[index], field) {
                Ok(column) => {
                    describe_column_change(&path, &old.columns[index], &column, descriptions);
                    columns[index] = column;
                    continue;
                }
                Err(_) if is_drop_allowed(index) => {}
                Err(reason) => {
                    let can_replace = field.value_type.get_missing_value().is_some();
                    let name = if can_replace { format_old_path(index) } else { old.name.to_string() };
                    return Err(DeployError::DropNotAllowed { reason: format!("{path}: {reason}"), name });
                }
            }
        }
        let absent_value =
            field.value_type.get_missing_value().ok_or_else(|| DeployError::DropNotAllowed {
                reason: format!(
                    "{path}: a field that is added to an existing table must be nullable or have a default{}",
                    removed_columns
                        .clone()
                        .find_map(|column| suggest_rename(field, column))
                        .unwrap_or_default()
                ),
                name: old.name.to_string(),
            })?;
        columns.push(create_column(field, Some(Payload::copy_from_slice(absent_value))));
        descriptions.push(format!("add field {path}: {}", field.value_type));
    }
    for index in live_indexes.iter().copied().filter(|&index| columns[index].is_dropped) {
        let path = format_old_path(index);
        if !is_drop_allowed(index) {
            let hint = added_fields.clone().find_map(|(field, _)| suggest_rename(field, &columns[index]));
            let reason = format!("the field {path} is no longer declared{}", hint.unwrap_or_default());
            return Err(DeployError::DropNotAllowed { reason, name: path });
        }
        descriptions.push(format!("drop field {path} and its data"));
    }

    let table = assemble_table(old.id, definition, columns);
    if table.primary_key != old.primary_key {
        let reason = format!("{}: the primary key cannot change", definition.name);
        return Err(DeployError::DropNotAllowed { reason, name: old.name.to_string() });
    }
    Ok(table)
}

impl TableSchema {
    /// Returns whether a column was added or has gained a nested field since `old`, which is an earlier schema of this table.
    pub fn has_added_field(&self, old: &Self) -> bool {
        self.columns.len() > old.columns.len()
            || (self.columns.iter().zip(&old.columns))
                .any(|(new, old)| count_nested_fields(&new.value_type) > count_nested_fields(&old.value_type))
    }

    /// Returns whether a deploy has dropped a column, whose values older rows may still hold.
    pub fn has_dropped_column(&self) -> bool {
        self.columns.iter().any(|column| column.is_dropped)
    }

    /// Returns whether it has dropped a field of `old`, which is an earlier schema of the same table.
    pub fn has_dropped_field_of(&self, old: &Self) -> bool {
        self.columns.iter().zip(&old.columns).any(|(new, old)| new.is_dropped && !old.is_dropped)
    }

    /// Appends the stored `row` with null in each dropped column.
    pub fn clear_dropped_columns(&self, row: &[u8], output: &mut Vec<u8>) {
        let mut reader = msgpack::Reader::new(row);
        for column in &self.columns {
            if reader.is_empty() {
                return;
            }
            let value = reader.skip_trusted_value().expect("a stored row matches its table's schema");
            if column.is_dropped { msgpack::write_null(output) } else { output.extend_from_slice(value) }
        }
    }
}

fn count_nested_fields(value_type: &Type) -> usize {
    match value_type.strip_modifiers().0 {
        Type::Array(element) => count_nested_fields(element),
        Type::Object(fields) => fields.iter().map(|field| 1 + count_nested_fields(&field.value_type)).sum(),
        _ => 0,
    }
}

fn assemble_table(id: TableId, definition: &TableDefinition, columns: Vec<Column>) -> TableSchema {
    let mut table = TableSchema {
        id,
        name: definition.name.clone(),
        indexes: Vec::new(),
        references: Vec::new(),
        referrers: Vec::new(),
        is_published: definition.is_published,
        columns,
        staged_columns: Vec::new(),
        primary_key: Vec::new(),
        has_tuple_key: matches!(definition.primary_key, PrimaryKey::Tuple(_)),
        renamed_from: definition.renamed_from.clone(),
    };
    table.primary_key = table.resolve_columns(definition.primary_key.field_names());
    table
}

fn create_column(field: &Field, absent_value: Option<Payload>) -> Column {
    let mut column = Column {
        name: field.name.clone(),
        value_type: field.value_type.clone(),
        is_dropped: false,
        renamed_from: field.renamed_from.clone(),
        absent_value,
        enum_values: Vec::new(),
        upgrade_type: None,
    };
    append_enum_values(&mut column);
    column
}

/// Gives each enum value that has no ordinal the next one.
fn append_enum_values(column: &mut Column) {
    let Type::Enum(values) = column.value_type.strip_modifiers().0 else { return };
    for value in values {
        if column.enum_values.iter().all(|(known, _)| known != value) {
            let mut encoded = Vec::new();
            msgpack::write_str(&mut encoded, value);
            column.enum_values.push((value.clone(), Payload(encoded.into())));
        }
    }
}

/// Refuses a nested `renamedFrom` that would have to move data. One that `old` has too is left from an earlier deploy.
fn check_nested_renames(old: &Type, new: &Type) -> Result<(), String> {
    match (old.strip_modifiers().0, new.strip_modifiers().0) {
        (Type::Array(old_element), Type::Array(new_element)) => check_nested_renames(old_element, new_element),
        (Type::Object(old_fields), Type::Object(new_fields)) => new_fields.iter().try_for_each(|field| {
            let find_old_field = |name: &Name| old_fields.iter().find(|old_field| old_field.name == *name);
            let old_field = find_old_field(&field.name);
            if let Some(source) = field.renamed_from.as_ref().and_then(find_old_field)
                && source.name != field.name
                && old_field.is_none_or(|old_field| old_field.renamed_from != field.renamed_from)
            {
                return Err(format!(
                    "the nested field {:?} cannot be renamed to {:?}, because renamedFrom applies only to a table's \
                     own fields",
                    source.name, field.name
                ));
            }
            old_field.map_or(Ok(()), |old_field| check_nested_renames(&old_field.value_type, &field.value_type))
        }),
        _ => Ok(()),
    }
}

fn evolve_column(old: &Column, field: &Field) -> Result<Column, String> {
    check_nested_renames(&old.value_type, &field.value_type)?;
    let mut has_added_field = old.upgrade_type.is_some();
    let stored_type = old.upgrade_type.as_ref().unwrap_or(&old.value_type);
    let upgrade_type = merge_types(stored_type, &field.value_type, &mut has_added_field)?;
    let mut column = Column {
        name: field.name.clone(),
        value_type: field.value_type.clone(),
        renamed_from: field.renamed_from.clone(),
        upgrade_type: has_added_field.then_some(upgrade_type),
        ..old.clone()
    };
    append_enum_values(&mut column);
    Ok(column)
}

fn describe_column_change(path: &str, old: &Column, new: &Column, descriptions: &mut Vec<String>) {
    if old.name != new.name {
        descriptions.push(format!("rename field {} to {path}", old.name));
    }
    if old.value_type != new.value_type {
        descriptions.push(format!("change the type or default of field {path}: {}", new.value_type));
    }
}

/// Returns a type that turns every value stored under `old` into a value of `new`, or why there is
/// none. A nested field keeps the default that it was added with, so that old rows never change.
fn merge_types(old: &Type, new: &Type, has_added_field: &mut bool) -> Result<Type, String> {
    let ((old_base, was_nullable), (new_base, is_nullable)) = (old.strip_modifiers(), new.strip_modifiers());
    let describe_mismatch = || format!("the type cannot change from {old} to {new}");
    let merged = match (old_base, new_base) {
        _ if was_nullable && !is_nullable => return Err(describe_mismatch()),
        (Type::Enum(old_values), Type::Enum(new_values)) => {
            match old_values.iter().find(|value| !new_values.contains(value)) {
                Some(value) => return Err(format!("the enum value {value:?} is no longer declared")),
                None => new_base.clone(),
            }
        }
        (Type::Array(old_element), Type::Array(new_element)) => {
            Type::Array(Box::new(merge_types(old_element, new_element, has_added_field)?))
        }
        (Type::Object(old_fields), Type::Object(new_fields)) => {
            Type::Object(merge_fields(old_fields, new_fields, has_added_field)?)
        }
        (Type::Serial, Type::Int) => Type::Int,
        _ if old_base == new_base => new_base.clone(),
        _ => return Err(describe_mismatch()),
    };
    let inner = Box::new(if is_nullable { Type::Nullable(Box::new(merged)) } else { merged });
    let Some(old_default) = old.get_missing_value() else { return Ok(*inner) };
    // The old default may itself lack a field that is added now.
    let value = super::check_payload(&inner, old_default, crate::Dialect::Native)
        .map_err(|error| error.to_string())?;
    Ok(Type::Default { inner, value })
}

fn merge_fields(
    old_fields: &[Field],
    new_fields: &[Field],
    has_added_field: &mut bool,
) -> Result<Vec<Field>, String> {
    let find_index = |fields: &[Field], name: &Name| fields.iter().position(|field| field.name == *name);
    if let Some(removed) = old_fields.iter().find(|field| find_index(new_fields, &field.name).is_none()) {
        return Err(format!("the nested field {:?} cannot be removed or renamed", removed.name));
    }
    let merge_field = |field: &Field| {
        let value_type = match find_index(old_fields, &field.name) {
            Some(index) => merge_types(&old_fields[index].value_type, &field.value_type, has_added_field)
                .map_err(|reason| format!("{}: {reason}", field.name))?,
            None if field.value_type.get_missing_value().is_some() => {
                *has_added_field = true;
                field.value_type.clone()
            }
            None => {
                return Err(format!(
                    "the added nested field {:?} must be nullable or have a default",
                    field.name
                ));
            }
        };
        Ok(Field::new(&field.name, value_type))
    };
    new_fields.iter().map(merge_field).collect()
}

/// Returns, for each new `(name, renamed_from)`, the index of the old declaration that it continues.
///
/// A `renamedFrom` may stay in the source after its deploy, even when the former name is reused, so
/// it is ignored if the old declaration of the same name already carries it, and keeps that name.
pub(super) fn match_renames<'a>(
    old: impl Iterator<Item = (&'a Name, &'a Option<Name>)>,
    new: impl Iterator<Item = (&'a Name, &'a Option<Name>)> + Clone,
) -> Result<Vec<Option<usize>>, DeployError> {
    let old: BTreeMap<_, _> =
        old.enumerate().map(|(index, (name, renamed_from))| (name, (index, renamed_from))).collect();
    let mut is_claimed = vec![false; old.len()];
    let declarations = Vec::from_iter(new.clone());
    let mut sources = vec![None; declarations.len()];
    // The declarations with an applied `renamedFrom`, by the old one that they continue unless another claims it.
    let mut applied_indexes = BTreeMap::new();
    let mut pending_indexes = Vec::new();
    for (index, (name, renamed_from)) in declarations.iter().enumerate().rev() {
        match old.get(name).filter(|(_, applied)| applied == renamed_from) {
            Some((old_index, _)) => _ = applied_indexes.insert(*old_index, index),
            None => pending_indexes.push(index),
        }
    }
    while let Some(index) = pending_indexes.pop() {
        let (name, renamed_from) = declarations[index];
        let Some(&(old_index, _)) = renamed_from.as_ref().and_then(|former| old.get(former)) else {
            continue;
        };
        if std::mem::replace(&mut is_claimed[old_index], true) {
            let reason = "another declaration has the same renamedFrom".into();
            return Err(DeployError::InvalidDeclaration { path: name.to_string(), reason });
        }
        sources[index] = Some(old_index);
        pending_indexes.extend(applied_indexes.remove(&old_index));
    }
    for ((name, _), source) in new.zip(&mut sources).filter(|(_, source)| source.is_none()) {
        *source = old.get(name).map(|(index, _)| *index).filter(|index| !is_claimed[*index]);
    }
    Ok(sources)
}
