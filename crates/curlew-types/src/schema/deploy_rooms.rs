//! The built-in rooms to which each deploy sends an event.
//!
//! A deploy can change what a query returns without writing a row, so whoever keeps a query's result current
//! must load it again. An event tells exactly those listeners, at the deploy's position in their streams and
//! in the history, and costs the others nothing.

use std::sync::LazyLock;

use super::room::ADDRESS_SEPARATOR;
use super::{Access, Catalog, Room, RoomKey};
use crate::{CallError, SystemCode};

/// The name in the rooms' addresses. It is an address by itself, and with a published table's name as its key.
pub const DEPLOYS_ROOM: &str = "$deploys";
/// The event of those rooms. Its data is null.
pub const DEPLOY_EVENT: &str = "$deploy";

static ROOM: LazyLock<Room> = LazyLock::new(|| Room {
    name: DEPLOYS_ROOM.into(),
    address_name: DEPLOYS_ROOM.into(),
    key: RoomKey::Untyped,
    events: Vec::new(),
    access: Access::Public,
});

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
    pub(super) fn get_deploy_room(&self, table_name: Option<&str>) -> Result<&'static Room, CallError> {
        match table_name {
            Some(name) if self.get_table(name).is_none_or(|table| !table.is_published) => {
                let message = format!("the application publishes no table named {name:?}");
                Err(CallError::system(SystemCode::UnknownRoom, message))
            }
            _ => Ok(&ROOM),
        }
    }
}
