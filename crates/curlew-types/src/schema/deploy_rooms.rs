//! The built-in rooms to which each deploy sends an event.
//!
//! A deploy can change what a query returns without writing a row, so whoever keeps a query's result current
//! must load it again. An event tells exactly those listeners, at the deploy's position in their streams and
//! in the history, and costs the others nothing.

use std::sync::LazyLock;

use super::{Access, Room, RoomKey};

/// The name in the rooms' addresses. It is an address by itself, and with a published table's name as its key.
pub const DEPLOYS_ROOM: &str = "$deploys";
/// The event of those rooms. Its data is null.
pub const DEPLOY_EVENT: &str = "$deploy";

pub(super) static DEPLOY_ROOM: LazyLock<Room> = LazyLock::new(|| Room {
    name: DEPLOYS_ROOM.into(),
    address_name: DEPLOYS_ROOM.into(),
    key: RoomKey::Untyped,
    events: Vec::new(),
    access: Access::Public,
});
