//! Checks a manifest on its own, and normalizes its defaults.

use std::collections::BTreeSet;

use super::check::check_value_at_depth;
use super::deploy_error::{Validation, require};
use super::integrations::Integration;
use super::references::validate_references;
use super::room::ADDRESS_SEPARATOR;
use super::{
    Access, CHANGE_EVENT, DEPLOYS_ROOM, Endpoint, Field, Manifest, Name, Procedure, ProcedureKind,
    RESERVED_PREFIX, Room, RoomKey, TableDefinition, TaskDefinition, Type,
};
use crate::limits::{
    MAX_ACTION_CONCURRENCY, MAX_ACTION_TIMEOUT_MS, MAX_ENUM_VALUES, MAX_FIELDS_PER_TYPE, MAX_NAME_BYTES,
    MAX_NESTING_DEPTH, MAX_PRESENCE_DECLARATIONS, MAX_PRESENCE_GRACE_MS, MAX_RATE_LIMIT_WINDOW_MS,
};
use crate::{DeployError, Dialect, Payload};

pub(super) fn validate_manifest(manifest: &mut Manifest) -> Validation {
    validate_names("app", "export", manifest.list_export_names(), usize::MAX)?;
    validate_integrations(manifest)?;
    validate_names("app", "room", manifest.rooms.iter().map(|room| &room.address_name), usize::MAX)?;
    manifest.tables.iter_mut().try_for_each(validate_table)?;
    validate_references(manifest)?;
    manifest.rooms.iter_mut().try_for_each(validate_room)?;
    for procedure in &mut manifest.procedures {
        let name = &procedure.name;
        require(!name.starts_with(RESERVED_PREFIX), name, || {
            format!("names that start with {RESERVED_PREFIX} are reserved")
        })?;
        validate_arguments(name, &mut procedure.args)?;
        if let Some(returns) = &mut procedure.returns {
            validate_type(&format!("{name}.returns"), returns, 0)?;
        }
    }
    manifest.tasks.iter_mut().try_for_each(validate_task)
}

fn validate_task(task: &mut TaskDefinition) -> Validation {
    validate_arguments(&task.name, &mut task.args)?;
    require(task.retry.max_attempts > 0, &task.name, || "retry.maxAttempts must be at least 1".into())?;
    let Some(cron) = &task.cron else { return Ok(()) };
    let refuse_task = |reason| DeployError::InvalidDeclaration { path: task.name.to_string(), reason };
    cron.find_next_ms(0).map_err(|error| refuse_task(error.to_string()))?;
    super::check_payload(&task.args, &Payload::EMPTY_OBJECT.0, Dialect::Native)
        .map(drop)
        .map_err(|error| refuse_task(format!("a task with cron runs without arguments, but {error}")))
}

fn validate_names<'a>(
    path: &str,
    kind: &str,
    names: impl Iterator<Item = &'a Name>,
    max_count: usize,
) -> Validation {
    let mut seen_names = BTreeSet::new();
    for name in names {
        require((1..=MAX_NAME_BYTES).contains(&name.len()), path, || {
            format!("one {kind} name has {} bytes, expected 1 to {MAX_NAME_BYTES}", name.len())
        })?;
        // Assigning `__proto__` changes a JavaScript object's prototype instead of adding a property.
        require(&**name != "__proto__" && !name.contains(char::is_control), path, || {
            format!("{name:?} is not a valid {kind} name")
        })?;
        require(seen_names.insert(name), path, || format!("the {kind} name {name:?} is used twice"))?;
        require(seen_names.len() <= max_count, path, || {
            format!("more than {max_count} {kind} names are declared")
        })?;
    }
    Ok(())
}

fn validate_arguments(name: &str, args: &mut Type) -> Validation {
    let path = format!("{name}.args");
    require(matches!(args, Type::Object(_)), &path, || format!("expected an object type, got {args}"))?;
    validate_type(&path, args, 0)
}

/// Checks a type whose values are nested in `depth` arrays and objects.
fn validate_type(path: &str, value_type: &mut Type, depth: usize) -> Validation {
    require(depth <= MAX_NESTING_DEPTH, path, || {
        format!("the type is nested more than {MAX_NESTING_DEPTH} levels deep")
    })?;
    match value_type {
        Type::Enum(values) => {
            require((1..=MAX_ENUM_VALUES).contains(&values.len()), path, || {
                format!("the enum has {} values, expected 1 to {MAX_ENUM_VALUES}", values.len())
            })?;
            let mut seen_values = BTreeSet::new();
            values.iter().try_for_each(|value| {
                require(seen_values.insert(value), path, || format!("the enum value {value:?} is used twice"))
            })
        }
        Type::Nullable(inner) => validate_type(path, inner, depth),
        Type::Array(inner) => validate_type(&format!("{path}[]"), inner, depth + 1),
        Type::Object(fields) => validate_fields(path, "field", fields, depth + 1),
        Type::Default { inner, value } => {
            validate_type(path, inner, depth)?;
            let mut normalized = Vec::new();
            check_value_at_depth(inner, &value.0, Dialect::Json, depth, &mut normalized).map_err(
                |error| DeployError::InvalidDeclaration {
                    path: path.into(),
                    reason: format!("invalid default: {error}"),
                },
            )?;
            *value = Payload(normalized.into());
            Ok(())
        }
        _ => Ok(()),
    }
}

fn validate_fields(path: &str, kind: &str, fields: &mut [Field], depth: usize) -> Validation {
    validate_names(path, kind, fields.iter().map(|field| &field.name), MAX_FIELDS_PER_TYPE)?;
    fields
        .iter_mut()
        .try_for_each(|field| validate_type(&format!("{path}.{}", field.name), &mut field.value_type, depth))
}

fn validate_table(table: &mut TableDefinition) -> Validation {
    validate_fields(&table.name, "field", &mut table.fields, 1)?;
    let key_names = table.primary_key.field_names();
    validate_key_fields(&format!("{}.primaryKey", table.name), table, key_names, false)?;
    for field in table.fields.iter().filter(|field| *field.value_type.strip_modifiers().0 == Type::Serial) {
        let is_primary_key = field.value_type == Type::Serial && key_names == [field.name.clone()];
        require(is_primary_key, &format!("{}.{}", table.name, field.name), || {
            "t.serial() must be the table's whole primary key, without a default".into()
        })?;
    }
    validate_names(&table.name, "index", table.indexes.iter().map(|index| &index.name), MAX_FIELDS_PER_TYPE)?;
    table.indexes.iter().try_for_each(|index| {
        validate_key_fields(&format!("{}.indexes.{}", table.name, index.name), table, &index.fields, true)
    })
}

fn validate_key_fields(path: &str, table: &TableDefinition, names: &[Name], allow_null: bool) -> Validation {
    require(!names.is_empty(), path, || "expected at least one field".into())?;
    validate_names(path, "field", names.iter(), MAX_FIELDS_PER_TYPE)?;
    for name in names {
        let field = table.fields.iter().find(|field| field.name == *name);
        require(field.is_some(), path, || format!("the table has no field {name:?}"))?;
        if let Some(Field { value_type, .. }) = field {
            let (base_type, is_nullable) = value_type.strip_modifiers();
            let is_scalar = !matches!(base_type, Type::Json | Type::Array(_) | Type::Object(_));
            require(is_scalar && (allow_null || !is_nullable), path, || {
                format!("the field {name:?} has type {value_type}, which cannot be part of this key")
            })?;
        }
    }
    Ok(())
}

fn validate_room(room: &mut Room) -> Validation {
    let name = &room.name;
    require(!room.address_name.contains(ADDRESS_SEPARATOR), name, || {
        format!("the room name {:?} contains {ADDRESS_SEPARATOR:?}", room.address_name)
    })?;
    require(*room.address_name != *DEPLOYS_ROOM, name, || {
        format!("the room name {DEPLOYS_ROOM} is reserved")
    })?;
    require(room.get_event(CHANGE_EVENT).is_none(), name, || {
        format!("the event name {CHANGE_EVENT} is reserved")
    })?;
    if let RoomKey::Typed(key_type) = &mut room.key {
        let path = format!("{name}.key");
        validate_type(&path, key_type, 0)?;
        let is_supported = matches!(
            key_type,
            Type::Int | Type::Serial | Type::BigInt | Type::String | Type::Enum(_) | Type::Bool
        );
        require(is_supported, &path, || {
            format!("expected int, bigint, string, enum or bool, got {key_type}")
        })?;
    }
    validate_fields(&format!("{name}.events"), "event", &mut room.events, 0)
}

fn validate_integrations(manifest: &Manifest) -> Validation {
    let (mut endpoints, mut presence_count) = (Vec::<(&Name, &Endpoint)>::new(), 0);
    for (name, integration) in &manifest.integrations {
        let require_range = |option: &str, value: Option<u64>, min: u64, max: u64| {
            require(value.is_none_or(|value| (min..=max).contains(&value)), name, || {
                format!("{option} is {}, expected {min} to {max}", value.unwrap_or_default())
            })
        };
        for (kind, _) in integration.list_callbacks() {
            let callback_name = kind.format_name(name);
            require(manifest.list_export_names().all(|other| **other != *callback_name), name, || {
                format!("another export has the reserved name {callback_name:?}")
            })?;
        }
        match integration {
            Integration::Action(limits) => {
                let is_task = manifest.tasks.iter().any(|task| task.name == *name);
                require(is_task, name, || "an action must be declared as a task too".into())?;
                require_range("timeoutMs", limits.timeout_ms, 1, MAX_ACTION_TIMEOUT_MS)?;
                require_range("concurrency", limits.concurrency, 1, MAX_ACTION_CONCURRENCY)?;
                require_range(
                    "concurrencyPerOrigin",
                    limits.concurrency_per_origin,
                    1,
                    MAX_ACTION_CONCURRENCY,
                )?;
            }
            Integration::Endpoint(endpoint) => {
                endpoint.validate_route(name)?;
                for (other_name, other) in &endpoints {
                    require(!endpoint.has_same_route(other), name, || {
                        format!("the endpoint {other_name} has the same method and path")
                    })?;
                }
                endpoints.push((name, endpoint));
            }
            Integration::Presence(presence) => {
                presence_count += 1;
                require_range("graceMs", presence.grace_ms, 0, MAX_PRESENCE_GRACE_MS)?;
                require_range("the number of presences", Some(presence_count), 1, MAX_PRESENCE_DECLARATIONS)?;
                require(presence.roles.as_ref().is_none_or(|roles| !roles.is_empty()), name, || {
                    "roles is empty; omit it to count every connection with a token".into()
                })?;
            }
            Integration::RateLimit(limit) => {
                let is_eligible = |procedure: &Procedure| {
                    procedure.name == *name
                        && procedure.kind == ProcedureKind::Mutation
                        && procedure.access != Access::Public
                };
                require(manifest.procedures.iter().any(is_eligible), name, || {
                    "rateLimit counts by subject, so it requires a mutation whose access is not \"public\""
                        .into()
                })?;
                require_range("rateLimit.count", Some(limit.count), 1, u32::MAX.into())?;
                require_range("rateLimit.windowMs", Some(limit.window_ms), 1, MAX_RATE_LIMIT_WINDOW_MS)?;
            }
        }
    }
    Ok(())
}
