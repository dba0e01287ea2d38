//! The declarations of an application, as extracted from its bundle. They are not yet validated.

use serde::{Deserialize, Serialize};

use super::procedure::Procedure;
use super::{CronSchedule, Field, Integration, Name, Room, Type};
use crate::OnDelete;

/// Everything that `app.ts` exports, except code. In its JSON, optional fields may be absent.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Manifest {
    /// The tables.
    pub tables: Vec<TableDefinition>,
    /// The rooms.
    pub rooms: Vec<Room>,
    /// The queries and mutations.
    pub procedures: Vec<Procedure>,
    /// The tasks.
    pub tasks: Vec<TaskDefinition>,
    /// The actions, endpoints, presences and rate limits, each with its export's name.
    pub integrations: Vec<(Name, Integration)>,
}

/// A `table(...)` declaration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct TableDefinition {
    /// The export's name.
    pub name: Name,
    /// The fields, in declared order.
    pub fields: Vec<Field>,
    /// The primary key.
    pub primary_key: PrimaryKey,
    /// The secondary indexes.
    #[serde(default)]
    pub indexes: Vec<IndexDefinition>,
    /// The fields that are a `t.ref`. Each has the type of its target's primary key.
    #[serde(default)]
    pub references: Vec<ReferenceDefinition>,
    /// Whether it has a `publish` function.
    #[serde(default)]
    pub is_published: bool,
    /// The table's name in the previous deploy.
    pub renamed_from: Option<Name>,
}

/// A `t.ref(...)` field of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct ReferenceDefinition {
    /// The field.
    pub field: Name,
    /// The table that it refers to.
    pub table: Name,
    /// What deleting a row of that table does.
    #[serde(default)]
    pub on_delete: OnDelete,
}

/// A table's primary key. Its JSON is `{"field": "id"}` or `{"tuple": ["city", "id"]}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum PrimaryKey {
    /// One field. Callers pass its value as the key.
    Field(Name),
    /// A list of fields. Callers pass an array as the key.
    Tuple(Vec<Name>),
}

impl PrimaryKey {
    /// Returns the names of the key's fields.
    pub fn field_names(&self) -> &[Name] {
        match self {
            Self::Field(name) => std::slice::from_ref(name),
            Self::Tuple(names) => names,
        }
    }
}

/// A secondary index's declaration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IndexDefinition {
    /// Its name within the table.
    pub name: Name,
    /// The fields that it orders by, before the primary key.
    pub fields: Vec<Name>,
    /// Whether two rows may not have the same fields, unless one of the fields is null.
    #[serde(default)]
    pub unique: bool,
}

/// A `task(...)` declaration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
pub struct TaskDefinition {
    /// The export's name.
    pub name: Name,
    /// The type of its arguments: an object.
    pub args: Type,
    /// How a failed occurrence is retried.
    #[serde(default)]
    pub retry: RetryPolicy,
    /// When it recurs by itself, from the deploy on.
    pub cron: Option<CronSchedule>,
    /// The task's name in the previous deploy.
    pub renamed_from: Option<Name>,
}

/// How a task that throws is retried.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default, deny_unknown_fields)]
pub struct RetryPolicy {
    /// The attempts at one occurrence, including the first.
    pub max_attempts: u32,
    /// The delay before the second attempt.
    pub backoff_ms: u64,
}

impl Default for RetryPolicy {
    fn default() -> Self {
        Self { max_attempts: 5, backoff_ms: 1_000 }
    }
}

impl Manifest {
    /// Returns the name of every export.
    pub(super) fn list_export_names(&self) -> impl Iterator<Item = &Name> {
        let standalone = (self.integrations.iter()).filter(|(_, integration)| {
            matches!(integration, Integration::Endpoint(_) | Integration::Presence(_))
        });
        (self.tables.iter().map(|table| &table.name))
            .chain(self.rooms.iter().map(|room| &room.name))
            .chain(self.procedures.iter().map(|procedure| &procedure.name))
            .chain(self.tasks.iter().map(|task| &task.name))
            .chain(standalone.map(|(name, _)| name))
    }
}
