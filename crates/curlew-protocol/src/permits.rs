//! The link messages by which a node limits a gateway credential to the rooms that its users may read.
//!
//! From `ClusterVersion::SECOND` on, a restricted link's `Subscribe` adds no room to its stream. The room is *paused*
//! until an [`AccessCheck`](crate::access::AccessCheck) with `missing_after` gives the link a *permit* for it. The node
//! then sends the missing events, and continues the room in the stream. One permit serves all listeners of the room.

use curlew_types::{Gap, Position, RoomAddress};
use serde::{Deserialize, Serialize};

use crate::request_id::RequestId;
use crate::wire::EventList;

/// A node's message about a link's permits. It is part of the event stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum PermitResponse {
    /// Replaces `Subscribed`. The rooms are paused at the frontier, and have no permit.
    Required {
        /// The request's id.
        id: RequestId,
    },
    /// The cluster version has risen, so every room is paused at the frontier, and has no permit.
    RequiredForAll,
    /// The node has no memory for the permits of these rooms, which are paused at the frontier.
    Evicted(Vec<RoomAddress>),
    /// Each room is paused at its position, because the access behind its permit may have ended. The next `Events`
    /// passes those positions. The permits still cover the history through them.
    Ended(Vec<(RoomAddress, Position)>),
    /// Precedes the verdicts of the checks that have caused the pages.
    Pages(Vec<RoomPage>),
}

/// The next missing events of a paused room. The link's permit covers the room's history through `through`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoomPage {
    /// The room.
    pub room: RoomAddress,
    /// Notices that precede `events`. They concern only `room`.
    pub gaps: Vec<Gap>,
    /// The events, which may start before the position at which the room is paused.
    pub events: EventList,
    /// The position at which the room is now paused.
    pub through: Position,
    /// Whether the pause has ended instead. `through` is then the frontier.
    pub is_last: bool,
}
