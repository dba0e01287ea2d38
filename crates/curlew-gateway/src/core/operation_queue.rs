//! The data of a connection's unfinished joins, resumes, leaves and access checks.

use std::collections::VecDeque;
use std::sync::Arc;

use curlew_protocol::link::{Authorization, RequestId};
use curlew_types::{Arguments, Auth, CallError, Cursor, Position, RoomAddress, SystemCode};

use super::requests::measure_rooms;
use super::rooms::RoomKey;
use crate::input_pool::Reservation;

pub(super) enum OperationKind {
    Join {
        id: u64,
        query: Option<(Arc<str>, Arguments)>,
        after: Option<Cursor>,
    },
    Resume {
        id: u64,
        cursor: Cursor,
    },
    Leave,
    /// Checks the connection's rooms under its new identity, whose token arrived when the frontier was at `since`.
    Recheck {
        since: Position,
        /// A version with every record that had committed by then. The frontier may have lacked some.
        replaced_token_end: Position,
    },
}

impl OperationKind {
    pub fn is_recheck(&self) -> bool {
        matches!(self, Self::Recheck { .. })
    }
}

pub(super) struct Operation {
    pub kind: OperationKind,
    pub rooms: Vec<RoomAddress>,
}

impl Operation {
    pub fn measure(&self) -> usize {
        let query_bytes = match &self.kind {
            OperationKind::Join { query: Some((_, arguments)), .. } => arguments.payload.0.len(),
            _ => 0,
        };
        size_of::<Self>() + query_bytes + measure_rooms(&self.rooms)
    }
}

pub(super) struct RunningOperation {
    pub kind: OperationKind,
    /// The operation holds a reference to each.
    pub rooms: Vec<RoomKey>,
    /// The stream does not pass this position.
    pub hold: Position,
    pub auth: Arc<Auth>,
    /// The cursor that the next part's version must include.
    pub after: Option<Cursor>,
    /// The only request whose answer applies to this operation, or `None` once every room has its verdict.
    pub request_id: Option<RequestId>,
    /// The length of the prefix of `rooms` that `authorization` covers.
    pub checked_room_count: usize,
    /// The rooms in the awaited part.
    pub part_room_count: usize,
    pub authorization: Option<Authorization>,
    /// The share of the input pool that the query's result holds while the join waits for the stream.
    pub result_reservation: Reservation,
}

impl RunningOperation {
    /// Adds the authorization of the awaited part.
    pub fn add_part(&mut self, part: Authorization) {
        self.checked_room_count += self.part_room_count;
        self.part_room_count = self.part_room_count.min(self.rooms.len() - self.checked_room_count);
        self.after = Some(part.cursor);
        if let Some(authorization) = &mut self.authorization {
            authorization.refused.extend(part.refused);
            authorization.late_grants.extend(part.late_grants);
            authorization.has_dependencies |= part.has_dependencies;
        } else {
            self.authorization = Some(part);
        }
    }

    /// Returns whether it finishes only once the listener has its events through the hold. Those of a room that
    /// a new token loses were permitted by the old one.
    pub fn must_reach_hold(&self) -> bool {
        let has_refusal =
            self.authorization.as_ref().is_some_and(|authorization| !authorization.refused.is_empty());
        matches!(self.kind, OperationKind::Join { .. }) || (self.kind.is_recheck() && has_refusal)
    }

    /// Returns the error with which its complete authorization fails it, if there is one.
    pub fn find_error(&self, is_event_stream: bool) -> Option<&CallError> {
        let Authorization { refused, query_result, .. } = self.authorization.as_ref()?;
        let is_join = matches!(self.kind, OperationKind::Join { .. });
        // `EventSource` resumes with its first URL, which still names the rooms that it has left.
        let is_all_refused = refused.len() == self.rooms.len();
        let fails_operation = |error: &&CallError| {
            let is_unknown = error.system_code() == Some(SystemCode::UnknownRoom);
            is_join || (is_event_stream && (is_all_refused || is_unknown))
        };
        let room_error = refused.iter().map(|(_, error)| error).find(fails_operation);
        room_error.or(query_result.as_ref().and_then(|result| result.as_ref().err()))
    }
}

/// A connection's unfinished operations.
#[derive(Default)]
pub(super) struct OperationQueue {
    pub running: Option<RunningOperation>,
    pub waiting: VecDeque<Operation>,
    pub waiting_bytes: usize,
    /// The share of the input pool that `waiting` holds.
    pub reservation: Reservation,
}
