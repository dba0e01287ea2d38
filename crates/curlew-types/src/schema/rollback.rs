//! Plans the return to an earlier application. Its source cannot name the renames that have followed it.

use super::{Catalog, DeployError, DeployPlan, Manifest, Name, Type, plan_deploy};

/// Like [`plan_deploy`], for the `manifest` that was deployed as `earlier`. Each table, field and task continues the
/// data that it had then, whatever that data's name in `current`.
pub fn plan_rollback(
    current: &Catalog,
    earlier: &Catalog,
    mut manifest: Manifest,
    allow_drop: &[String],
) -> Result<DeployPlan, DeployError> {
    let original = manifest.clone();
    let find_rename =
        |name: &Name, current_name: Option<&Name>| current_name.filter(|other| *other != name).cloned();
    for definition in &mut manifest.tables {
        let tables = (earlier.get_table(&definition.name))
            .and_then(|old| Some((old, current.get_table_by_id(old.id)?)));
        definition.renamed_from = find_rename(&definition.name, tables.map(|(_, table)| &table.name));
        for field in &mut definition.fields {
            let mut columns = tables.iter().flat_map(|(old, table)| old.columns.iter().zip(&table.columns));
            let columns = columns.find(|(old, column)| old.name == field.name && !column.is_dropped);
            field.renamed_from = find_rename(&field.name, columns.map(|(_, column)| &column.name));
        }
    }
    for definition in &mut manifest.tasks {
        let task = earlier.get_task(&definition.name).and_then(|old| current.get_task_by_id(old.id));
        definition.renamed_from = find_rename(&definition.name, task.map(|task| &task.name));
    }
    // An exchange of two names equals its own reversal, which would otherwise count as applied.
    let mut current = current.clone();
    set_applied_renames(&Manifest::default(), &mut current);
    for table in current.tables.values_mut() {
        let earlier_columns = earlier.get_table_by_id(table.id).into_iter().flat_map(|old| &old.columns);
        for (old, column) in earlier_columns.zip(&mut table.columns) {
            copy_nested_renames(&old.value_type, &mut column.value_type);
        }
    }
    let mut plan = plan_deploy(&current, manifest, allow_drop)?;
    set_applied_renames(&original, &mut plan.catalog);
    Ok(plan)
}

/// Gives each declaration of `target` the `renamedFrom` that `source` has for its name, or none. A later deploy of `source`
/// then applies none of them, even to a declaration that the rollback has created again.
fn set_applied_renames(source: &Manifest, target: &mut Catalog) {
    for table in target.tables.values_mut() {
        let definition = source.tables.iter().find(|definition| definition.name == table.name);
        table.renamed_from = definition.and_then(|definition| definition.renamed_from.clone());
        for column in &mut table.columns {
            let field =
                definition.and_then(|table| table.fields.iter().find(|field| field.name == column.name));
            column.renamed_from = field.and_then(|field| field.renamed_from.clone());
        }
    }
    for task in target.tasks.values_mut() {
        let definition = source.tasks.iter().find(|definition| definition.name == task.name);
        task.renamed_from = definition.and_then(|definition| definition.renamed_from.clone());
    }
}

/// Gives each nested field of `target` the `renamedFrom` that it has in `source`. None has moved data, so none is refused.
fn copy_nested_renames(source: &Type, target: &mut Type) {
    match (source.strip_modifiers().0, target) {
        (_, Type::Nullable(inner) | Type::Default { inner, .. }) => copy_nested_renames(source, inner),
        (Type::Array(source_element), Type::Array(element)) => copy_nested_renames(source_element, element),
        (Type::Object(source_fields), Type::Object(fields)) => {
            for field in fields {
                if let Some(source_field) = source_fields.iter().find(|other| other.name == field.name) {
                    field.renamed_from.clone_from(&source_field.renamed_from);
                    copy_nested_renames(&source_field.value_type, &mut field.value_type);
                }
            }
        }
        _ => {}
    }
}
