//! Room events, and notices that some are missing.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Payload, Position, Seq};

/// A room's address: `NAME:KEY`, or `NAME` for a room without a key.
pub type RoomAddress = Arc<str>;

/// A committed event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// Its record, and its index among that record's events.
    pub position: Position,
    /// The room that it was emitted to.
    pub room: RoomAddress,
    /// The event's declared name.
    pub name: Arc<str>,
    /// The event's data.
    pub data: Payload,
}

/// Says that the events of `rooms` up to the end of record `through` may be missing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gap {
    /// The affected rooms.
    pub rooms: GapRooms,
    /// Why the events are missing.
    pub reason: GapReason,
    /// The last record whose events may be missing.
    pub through: Seq,
}

/// The rooms that a [`Gap`] affects.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GapRooms {
    /// Every room of the reader.
    All,
    /// Only these rooms.
    Listed(Vec<RoomAddress>),
}

/// Why events are missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GapReason {
    /// The history no longer holds them, or the listener has lost access to it.
    HistoryExpired,
    /// The cursor is from before a restore or a forced recovery.
    EpochChanged,
    /// The cursor points past the last committed record, so the cluster never issued it.
    UnknownCursor,
}
