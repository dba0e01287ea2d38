//! Lists the changes of a deploy that can break clients which were written for the current catalog.

use super::{Access, Catalog, Field, Procedure, Room, RoomKey, Type};
use crate::TableSchema;

/// The way in which values travel.
#[derive(Clone, Copy, PartialEq)]
enum Flow {
    /// An old client sends a value of the old type, which the new type must accept.
    FromClient,
    /// An old client receives a value of the new type. It ignores fields that it does not know.
    ToClient,
}

/// Returns one line for each such change.
pub(super) fn list_breaking_changes(old: &Catalog, new: &Catalog) -> Vec<String> {
    let mut changes = Vec::new();
    for procedure in old.procedures() {
        match new.procedures.get(&procedure.name) {
            Some(new_procedure) => compare_procedures(procedure, new_procedure, &mut changes),
            None => changes.push(format!("procedure {} no longer exists", procedure.name)),
        }
    }
    for (_, endpoint) in old.list_endpoints() {
        if !new.list_endpoints().any(|(_, new_endpoint)| new_endpoint.has_same_route(endpoint)) {
            changes.push(format!("endpoint {} {} no longer exists", endpoint.method, endpoint.path));
        }
    }
    for room in old.rooms() {
        match new.rooms().find(|new_room| new_room.address_name == room.address_name) {
            Some(new_room) => compare_rooms(room, new_room, &mut changes),
            None => changes.push(format!("room {} no longer exists", room.address_name)),
        }
    }
    for table in old.tables() {
        let new_table = new.get_table_by_id(table.id).or_else(|| new.get_table(&table.name));
        if table.is_published && !new_table.is_some_and(|new| new.is_published && new.name == table.name) {
            changes.push(format!("table {} is no longer published under that name", table.name));
        }
        if let Some(new_table) = new_table.filter(|new| table.is_published && new.is_published)
            && let [old_key, new_key] = [table, new_table].map(describe_primary_key)
            && old_key != new_key
        {
            changes.push(format!("the primary key of {} changes from {old_key} to {new_key}", table.name));
        }
        // Procedures without `returns` may return any row.
        if let Some(new_table) = new_table {
            let path = format!("rows of {}", table.name);
            compare_fields(&path, &list_fields(table), &list_fields(new_table), Flow::ToClient, &mut changes);
        }
    }
    changes
}

fn describe_primary_key(table: &TableSchema) -> String {
    let names = Vec::from_iter(table.primary_key().iter().map(|&id| &*table.get_column(id).name)).join(", ");
    if table.has_tuple_key { format!("[{names}]") } else { names }
}

fn list_fields(table: &TableSchema) -> Vec<Field> {
    table.columns().map(|column| Field::new(&column.name, column.value_type.clone())).collect()
}

fn compare_procedures(old: &Procedure, new: &Procedure, changes: &mut Vec<String>) {
    let name = &old.name;
    if old.kind != new.kind {
        changes.push(format!("procedure {name} changes between query and mutation"));
    }
    compare_access(&format!("procedure {name}"), &old.access, &new.access, changes);
    compare_types(&format!("{name}.args"), &old.args, &new.args, Flow::FromClient, changes);
    match (&old.returns, &new.returns) {
        (Some(old_type), Some(new_type)) => {
            compare_types(&format!("{name}.returns"), old_type, new_type, Flow::ToClient, changes);
        }
        (Some(_), None) => changes.push(format!("{name}.returns is no longer declared")),
        (None, _) => {}
    }
}

fn compare_rooms(old: &Room, new: &Room, changes: &mut Vec<String>) {
    let path = format!("room {}", old.address_name);
    compare_access(&path, &old.access, &new.access, changes);
    match (&old.key, &new.key) {
        (RoomKey::Typed(old_type), RoomKey::Typed(new_type)) => {
            compare_types(&format!("{path}.key"), old_type, new_type, Flow::FromClient, changes);
        }
        (RoomKey::None, RoomKey::None) | (RoomKey::Untyped | RoomKey::Typed(_), RoomKey::Untyped) => {}
        _ => changes.push(format!("{path}: its address is now {}", new.describe_address())),
    }
    compare_fields(&format!("{path}.events"), &old.events, &new.events, Flow::ToClient, changes);
}

fn compare_access(path: &str, old: &Access, new: &Access, changes: &mut Vec<String>) {
    let is_as_wide = match (old, new) {
        (Access::Admin, _) | (_, Access::Public) | (Access::Function, Access::Function) => true,
        (Access::Roles(old_roles), Access::Roles(roles)) => old_roles.iter().all(|role| roles.contains(role)),
        _ => false,
    };
    if !is_as_wide {
        changes.push(format!("{path}: its access rule may refuse callers that it allowed"));
    }
}

fn compare_types(path: &str, old: &Type, new: &Type, flow: Flow, changes: &mut Vec<String>) {
    let (sent, expected) = if flow == Flow::FromClient { (old, new) } else { (new, old) };
    let ((sent_base, may_be_null), (expected_base, allows_null)) =
        (sent.strip_modifiers(), expected.strip_modifiers());
    let is_compatible = match (old.strip_modifiers().0, new.strip_modifiers().0) {
        _ if may_be_null && !allows_null && *expected_base != Type::Json => false,
        (Type::Array(old_item), Type::Array(new_item)) => {
            return compare_types(&format!("{path}[]"), old_item, new_item, flow, changes);
        }
        (Type::Object(old_fields), Type::Object(new_fields)) => {
            return compare_fields(path, old_fields, new_fields, flow, changes);
        }
        _ => match (sent_base, expected_base) {
            (Type::Enum(values), Type::Enum(known)) => values.iter().all(|value| known.contains(value)),
            (Type::Enum(_), Type::String) | (Type::Int | Type::Serial, Type::Int | Type::Float) => true,
            (_, Type::Json) => !matches!(sent_base, Type::BigInt | Type::Bytes),
            _ => sent_base == expected_base,
        },
    };
    if !is_compatible {
        changes.push(format!("{path}: the type changes from {old} to {new}"));
    }
}

fn compare_fields(path: &str, old: &[Field], new: &[Field], flow: Flow, changes: &mut Vec<String>) {
    let is_required = |field: &Field| field.value_type.get_missing_value().is_none();
    for field in old {
        match new.iter().find(|new_field| new_field.name == field.name) {
            Some(new_field) => {
                let field_path = format!("{path}.{}", field.name);
                compare_types(&field_path, &field.value_type, &new_field.value_type, flow, changes);
            }
            None => changes.push(format!("{path}.{} no longer exists", field.name)),
        }
    }
    for field in new.iter().filter(|field| flow == Flow::FromClient && is_required(field)) {
        if !old.iter().any(|old_field| old_field.name == field.name && is_required(old_field)) {
            changes.push(format!("{path}.{} is now required", field.name));
        }
    }
}
