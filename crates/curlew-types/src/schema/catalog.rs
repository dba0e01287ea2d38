//! The deployed schema. Only [`plan_deploy`](super::plan_deploy) builds one, so it is always valid.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::builtins::find_builtin_procedure;
use super::deploy_rooms::{DEPLOY_ROOM, DEPLOYS_ROOM};
use super::endpoint::Endpoint;
use super::integrations::{ActionLimits, Callback, Integration, Integrations, Presence, RateLimit};
use super::room::ADDRESS_SEPARATOR;
use super::types::NameMap;
use super::{CronSchedule, Name, Procedure, RetryPolicy, Room, Type};
use crate::http::InboundRequest;
use crate::limits::MAX_IDENTIFIER_BYTES;
use crate::{CallError, Payload, ShapeTable, SystemCode, TableId, TableSchema};

/// Identifies a task declaration across renames. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TaskId(pub u32);

/// A deployed task.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaskSchema {
    /// Its stable id.
    pub id: TaskId,
    /// The export's name.
    pub name: Name,
    /// The type of its arguments.
    pub args: Type,
    /// How a failed occurrence is retried.
    pub retry: RetryPolicy,
    /// When it recurs by itself, from the deploy on.
    pub cron: Option<CronSchedule>,
    /// The rename that has been applied already.
    pub renamed_from: Option<Name>,
}

/// The tables, rooms, procedures and tasks of the deployed application. The default is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Catalog {
    /// Sorted by id.
    pub(super) tables: NameMap<TableSchema>,
    /// Sorted by id.
    pub(super) tasks: NameMap<TaskSchema>,
    pub(super) procedures: NameMap<Procedure>,
    /// By export name.
    pub(super) rooms: NameMap<Room>,
    /// The index in `rooms` for each address name.
    pub(super) room_indexes: NameMap<u32>,
    /// The last id assigned. Tables, indexes and tasks share the counter, which starts at 1.
    pub(super) last_id: u32,
    pub(super) integrations: Integrations,
    pub(super) shapes: Arc<ShapeTable>,
}

impl Catalog {
    /// Returns the tables, by ascending id.
    pub fn tables(&self) -> impl ExactSizeIterator<Item = &TableSchema> {
        self.tables.values()
    }

    /// Returns the tasks, by ascending id.
    pub fn tasks(&self) -> impl ExactSizeIterator<Item = &TaskSchema> {
        self.tasks.values()
    }

    /// Returns the queries and mutations, in the manifest's order.
    pub fn procedures(&self) -> impl ExactSizeIterator<Item = &Procedure> {
        self.procedures.values()
    }

    /// Returns the rooms, in the manifest's order.
    pub fn rooms(&self) -> impl ExactSizeIterator<Item = &Room> {
        self.rooms.values()
    }

    /// Returns the shapes of this deploy and of all earlier ones.
    pub fn shapes(&self) -> &Arc<ShapeTable> {
        &self.shapes
    }

    /// Returns the table exported as `name`.
    pub fn get_table(&self, name: &str) -> Option<&TableSchema> {
        self.tables.get(name)
    }

    /// Returns the table with `id`.
    pub fn get_table_by_id(&self, id: TableId) -> Option<&TableSchema> {
        let index = self.tables.binary_search_by_key(&id, |_, table| table.id).ok()?;
        Some(&self.tables[index])
    }

    /// Returns the task exported as `name`.
    pub fn get_task(&self, name: &str) -> Option<&TaskSchema> {
        self.tasks.get(name)
    }

    /// Returns the task with `id`.
    pub fn get_task_by_id(&self, id: TaskId) -> Option<&TaskSchema> {
        let index = self.tasks.binary_search_by_key(&id, |_, task| task.id).ok()?;
        Some(&self.tasks[index])
    }

    /// Returns the query or mutation exported as `name`, or the built-in one, or the callback.
    pub fn get_procedure(&self, name: &str) -> Option<&Procedure> {
        let find_callback = || self.get_callback(name).map(|callback| &callback.procedure);
        self.procedures.get(name).or_else(find_callback).or_else(|| find_builtin_procedure(name))
    }

    /// Returns the room exported as `name`.
    pub fn get_room(&self, name: &str) -> Option<&Room> {
        self.rooms.get(name)
    }

    /// Returns the room of `address` and its native key, which is null for a room without a key.
    pub fn parse_room_address(&self, address: &str) -> Result<(&Room, Payload), CallError> {
        let create_error = |message: String| CallError::system(SystemCode::UnknownRoom, message);
        if address.len() > MAX_IDENTIFIER_BYTES {
            return Err(create_error(format!(
                "the room address is longer than {MAX_IDENTIFIER_BYTES} bytes"
            )));
        }
        let (name, key_text) =
            address.split_once(ADDRESS_SEPARATOR).map_or((address, None), |(name, key)| (name, Some(key)));
        if name == DEPLOYS_ROOM {
            return Ok((self.get_deploy_room(key_text)?, Payload::NULL));
        }
        let Some(&index) = self.room_indexes.get(name) else {
            return Err(create_error(format!("the application has no room named {name:?}")));
        };
        let room = &self.rooms[index as usize];
        let key = room.parse_key(key_text).ok_or_else(|| {
            create_error(format!("invalid room address {address:?}: expected {}", room.describe_address()))
        })?;
        Ok((room, key))
    }

    pub(super) fn allocate_id(&mut self) -> u32 {
        self.last_id += 1;
        self.last_id
    }
}

impl Catalog {
    /// Returns whether the application declares any [`Integration`].
    #[inline]
    pub fn has_integrations(&self) -> bool {
        !self.integrations.declarations.is_empty()
    }

    /// Returns the integrations with their export names, in the manifest's order.
    pub fn list_integrations(&self) -> impl Iterator<Item = (&Name, &Integration)> {
        self.integrations.declarations.iter()
    }

    /// Returns the integration of the export `name`.
    #[inline]
    pub fn get_integration(&self, name: &str) -> Option<&Integration> {
        self.integrations.declarations.get(name)
    }

    /// Returns the limits of the task `id`, if it is an action.
    #[inline]
    pub fn get_action(&self, id: TaskId) -> Option<&ActionLimits> {
        let task = self.has_integrations().then(|| self.get_task_by_id(id))??;
        if let Integration::Action(limits) = self.get_integration(&task.name)? { Some(limits) } else { None }
    }

    /// Returns the presence declarations with their export names, in the manifest's order.
    pub fn list_presences(&self) -> impl Iterator<Item = (&Name, &Presence)> {
        self.list_integrations().filter_map(|(name, integration)| match integration {
            Integration::Presence(presence) => Some((name, presence)),
            _ => None,
        })
    }

    /// Returns the presence whose export name is `name`.
    pub fn get_presence(&self, name: &str) -> Option<&Presence> {
        if let Integration::Presence(presence) = self.get_integration(name)? { Some(presence) } else { None }
    }

    /// Returns the rate limit of the mutation `name`.
    #[inline]
    pub fn get_rate_limit(&self, name: &str) -> Option<RateLimit> {
        if let Integration::RateLimit(limit) = self.get_integration(name)? { Some(*limit) } else { None }
    }

    /// Returns the callbacks of all integrations.
    pub fn list_callbacks(&self) -> impl Iterator<Item = &Callback> {
        self.integrations.callbacks.values()
    }

    /// Returns the callback whose procedure is `name`.
    #[inline]
    pub fn get_callback(&self, name: &str) -> Option<&Callback> {
        self.integrations.callbacks.get(name)
    }
}

impl Catalog {
    /// Returns the endpoints with their export names.
    pub fn list_endpoints(&self) -> impl Iterator<Item = (&Name, &Endpoint)> {
        self.list_integrations().filter_map(|(name, integration)| match integration {
            Integration::Endpoint(endpoint) => Some((name, endpoint)),
            _ => None,
        })
    }

    /// Returns the endpoint of `request` with its export name.
    pub fn find_endpoint(&self, request: &InboundRequest) -> Result<(&Name, &Endpoint), CallError> {
        Endpoint::find_match(self.list_endpoints(), request).ok_or_else(|| {
            CallError::system(
                SystemCode::NotFound,
                "the application has no endpoint with this method and path",
            )
        })
    }
}

impl Catalog {
    /// Returns the addresses of the rooms that get an event when a deploy replaces this catalog.
    pub fn list_deploy_rooms(&self) -> impl Iterator<Item = String> {
        let tables = self.tables().filter(|table| table.is_published);
        Self::list_deploy_addresses(tables.map(|table| &*table.name))
    }

    /// Returns the addresses of the rooms that tell the lists of the tables with `table_names` to reload.
    pub fn list_deploy_addresses<'a>(
        table_names: impl IntoIterator<Item = &'a str>,
    ) -> impl Iterator<Item = String> {
        let addresses =
            table_names.into_iter().map(|name| format!("{DEPLOYS_ROOM}{ADDRESS_SEPARATOR}{name}"));
        [DEPLOYS_ROOM.to_owned()].into_iter().chain(addresses)
    }

    /// Returns the room whose key is `table_name`. It exists only while that table is published, so that a
    /// join fails where it would otherwise wait for changes that never come.
    fn get_deploy_room(&self, table_name: Option<&str>) -> Result<&'static Room, CallError> {
        match table_name {
            Some(name) if self.get_table(name).is_none_or(|table| !table.is_published) => {
                let message = format!("the application publishes no table named {name:?}");
                Err(CallError::system(SystemCode::UnknownRoom, message))
            }
            _ => Ok(&DEPLOY_ROOM),
        }
    }
}
