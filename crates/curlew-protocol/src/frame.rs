//! The frames of the WebSocket protocol. `docs/reference/protocol.md` specifies them for client authors.
//!
//! One WebSocket message holds one frame: an object whose only key is the frame's name. A text
//! message is JSON and a binary message is MessagePack; `hello` chooses the connection's encoding.

use std::ops::Not;
use std::sync::Arc;

use curlew_types::{
    Branch, CallError, Cursor, Epoch, ErrorOutcome, ErrorSource, GapReason, NodeName, Payload, RoomAddress,
    Seq, SessionId, inline,
};
use serde::{Deserialize, Serialize};

use crate::event_run::EventItem;
use crate::field_types::FieldTypes;
use crate::room_list::deserialize_rooms;

/// The version that `hello` carries.
pub const PROTOCOL_VERSION: u32 = 2;

fn get_empty_arguments() -> Payload {
    Payload::EMPTY_OBJECT
}

/// The additions to the protocol that a client chooses in `hello`. A gateway ignores those that it lacks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct Features {
    /// An `events` frame is `partial` if more events of its last record may follow.
    #[serde(skip_serializing_if = "Not::not")]
    pub record_ends: bool,
    /// In JSON, a `joined` with a result has `fieldTypes`.
    #[serde(skip_serializing_if = "Not::not")]
    pub field_types: bool,
    /// A large frame comes as `parts`, and one that the client is sending is answered by `progress`.
    #[serde(skip_serializing_if = "Not::not")]
    pub progress: bool,
    /// The gateway may send `move`.
    #[serde(skip_serializing_if = "Not::not")]
    pub moves: bool,
}

/// A frame from a client. Queries, mutations, joins, resumes and watches take their `id` from one counter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum ClientFrame {
    /// The first frame. Answered by `welcome`, `unavailable` or `closed`.
    Hello {
        /// [`PROTOCOL_VERSION`].
        version: u32,
        /// The caller's token, if it has one.
        #[serde(skip_serializing_if = "Option::is_none")]
        token: Option<String>,
        /// The additions that the client understands.
        #[serde(skip_serializing_if = "Option::is_none")]
        features: Option<Features>,
        /// From a `move`: a gateway with more connections refuses this one.
        #[serde(skip_serializing_if = "Option::is_none")]
        max_connections: Option<u64>,
        /// The newest epoch that the client has seen. A gateway whose epoch has not retired it refuses the connection.
        #[serde(skip_serializing_if = "Option::is_none")]
        epoch: Option<Epoch>,
    },
    /// Replaces the token with one for the same subject, and checks each room's access again.
    Authenticate {
        /// The new token.
        token: String,
    },
    /// Calls a query.
    Query {
        /// Echoed in `reply`.
        id: u64,
        /// The query's name.
        name: Arc<str>,
        /// Its arguments.
        #[serde(default = "get_empty_arguments", with = "inline")]
        args: Payload,
        /// The newest cursor that the client has seen. Without one, the node takes a read barrier.
        #[serde(skip_serializing_if = "Option::is_none")]
        after: Option<Cursor>,
    },
    /// Calls a mutation. A resend repeats every field except `previous` and `lowest`.
    Mutate {
        /// The call number, which starts at 1 and increases within `session`. Echoed in `reply`.
        id: u64,
        /// The mutation's name.
        name: Arc<str>,
        /// Its arguments.
        #[serde(default = "get_empty_arguments", with = "inline")]
        args: Payload,
        /// The client's session.
        session: SessionId,
        /// The epoch in which the call was first sent.
        epoch: Epoch,
        /// The client's estimate of cluster time at the call's first send.
        first_sent_ms: u64,
        /// The highest lower mutation `id` that the client still awaits, or 0.
        previous: u64,
        /// The lowest mutation `id` that the client still awaits.
        lowest: u64,
    },
    /// Joins all of `rooms` or none. Answered by `joined`, or by a `reply` with an error.
    Join {
        /// Echoed in the answer.
        id: u64,
        /// The rooms. Joining one that the connection is already in changes nothing for it.
        #[serde(deserialize_with = "deserialize_rooms")]
        rooms: Vec<RoomAddress>,
        /// A query whose result is taken exactly where the rooms' events start.
        #[serde(skip_serializing_if = "Option::is_none")]
        query: Option<JoinQuery>,
        /// As in `query`.
        #[serde(skip_serializing_if = "Option::is_none")]
        after: Option<Cursor>,
    },
    /// Joins `rooms` from `cursor` on. Allowed only while the connection is in no room. Answered by
    /// `left` for each room that is now refused and then `joined`, or by a `reply` with an error.
    Resume {
        /// Echoed in the answer.
        id: u64,
        /// The rooms whose `joined` arrived on earlier connections.
        #[serde(deserialize_with = "deserialize_rooms")]
        rooms: Vec<RoomAddress>,
        /// The cursor of the last `joined`, event or `heartbeat`.
        cursor: Cursor,
    },
    /// Leaves rooms. Events that were already sent still arrive. Not answered.
    Leave {
        /// The rooms.
        #[serde(deserialize_with = "deserialize_rooms")]
        rooms: Vec<RoomAddress>,
    },
    /// Keeps a query's result current. Answered by `results`, or by `unwatched`.
    Watch {
        /// Names the watch in later frames.
        id: u64,
        /// The query's name.
        name: Arc<str>,
        /// Its arguments.
        #[serde(default = "get_empty_arguments", with = "inline")]
        args: Payload,
        /// As in `query`, for the first result.
        #[serde(skip_serializing_if = "Option::is_none")]
        after: Option<Cursor>,
    },
    /// Ends a watch. Updates that were already sent still arrive. Not answered.
    Unwatch {
        /// The watch's `id`.
        id: u64,
    },
    /// Proves that the client is alive. Answered by `heartbeat`.
    Ping {
        /// Returned as the answer's `ping_id`, by which the client measures the delay of its stream.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        id: Option<u64>,
    },
    /// Answers a `move` that the client could not follow.
    Stay {},
}

/// The query that a join carries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct JoinQuery {
    /// The query's name.
    pub name: Arc<str>,
    /// Its arguments.
    #[serde(default = "get_empty_arguments", with = "inline")]
    pub args: Payload,
}

/// A frame from a gateway. `joined`, `events`, `gap`, `left` and `heartbeat` are in stream order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", rename_all_fields = "camelCase")]
pub enum ServerFrame {
    /// Accepts `hello`.
    Welcome {
        /// The node or gateway that serves the connection.
        name: NodeName,
        /// The cluster's epoch. The gateway ends the connection when it changes.
        epoch: Epoch,
        /// The branch that the client names in the cursors of items, until a `heartbeat` has another.
        #[serde(skip_serializing_if = "Option::is_none")]
        branch: Option<Branch>,
        /// The token's subject, which scopes the ids of mutations.
        #[serde(skip_serializing_if = "Option::is_none")]
        subject: Option<Arc<str>>,
        /// Cluster time.
        time_ms: u64,
        /// Each side sends a frame at least this often, and gives up after two silent intervals.
        heartbeat_ms: u64,
        /// When the token expires, in Unix milliseconds.
        #[serde(skip_serializing_if = "Option::is_none")]
        token_expires_ms: Option<u64>,
    },
    /// Accepts `authenticate`.
    Authenticated {
        /// When the new token expires, in Unix milliseconds.
        #[serde(skip_serializing_if = "Option::is_none")]
        token_expires_ms: Option<u64>,
    },
    /// Answers a call, or refuses a join or resume. It never advances the stream's cursor.
    Reply {
        /// The request's `id`.
        id: u64,
        /// The return value. Absent if there is an error.
        #[serde(default, skip_serializing_if = "Option::is_none", with = "inline::optional")]
        result: Option<Payload>,
        /// The error.
        #[serde(skip_serializing_if = "Option::is_none")]
        error: Option<ErrorBody>,
        /// The call's record, or the prefix that a query read. A mutation's reply has it exactly
        /// when it reports the stored outcome.
        #[serde(skip_serializing_if = "Option::is_none")]
        seq: Option<Seq>,
        /// The cursor at the end of `seq`.
        #[serde(skip_serializing_if = "Option::is_none")]
        cursor: Option<Cursor>,
    },
    /// Accepts a join or resume: every event of its rooms after `cursor` follows, or a gap notice.
    Joined {
        /// The request's `id`.
        id: u64,
        /// The result of the join's query, read at `seq`.
        #[serde(default, skip_serializing_if = "Option::is_none", with = "inline::optional")]
        result: Option<Payload>,
        /// The fields of the rows in `result` that JSON carries as text. See [`Features::field_types`].
        #[serde(skip_serializing_if = "Option::is_none")]
        field_types: Option<FieldTypes>,
        /// The record that `cursor` points into.
        seq: Seq,
        /// The stream's cursor.
        cursor: Cursor,
    },
    /// Consecutive committed events of one room.
    Events {
        /// Their room.
        room: RoomAddress,
        /// The events, in commit order. Each one's position in the connection's epoch is the stream's cursor.
        items: Vec<EventItem>,
        /// Whether more events of the last item's record may follow. See [`Features::record_ends`].
        #[serde(default, skip_serializing_if = "Not::not")]
        partial: bool,
    },
    /// Events of `rooms` up to `seq` may be missing. It does not advance the cursor.
    Gap {
        /// The affected rooms.
        rooms: Vec<RoomAddress>,
        /// Why they are missing.
        reason: GapReason,
        /// The last record whose events may be missing.
        seq: Seq,
    },
    /// The connection is no longer in `room`, because its access rule now refuses the caller.
    Left {
        /// The room.
        room: RoomAddress,
        /// The refusal.
        error: ErrorBody,
    },
    /// Advances all live watches of the connection to `seq`, and makes the watches of `updates` live.
    Results {
        /// The record at whose end the results hold.
        seq: Seq,
        /// The cursor at the end of `seq`. It is not the stream's cursor.
        cursor: Cursor,
        /// Whether the frame concerns only the watches of `updates`, which are not live.
        #[serde(default, skip_serializing_if = "Not::not")]
        late: bool,
        /// At most one update for each watch.
        updates: Vec<WatchUpdate>,
    },
    /// These watches are no longer live.
    Behind {
        /// The `id` of each watch.
        ids: Vec<u64>,
    },
    /// A watch was refused, or has ended.
    Unwatched {
        /// The watch's `id`.
        id: u64,
        /// The refusal.
        error: ErrorBody,
    },
    /// Proves that the gateway is alive, and advances the stream's cursor.
    Heartbeat {
        /// The record that `cursor` is the end of.
        #[serde(skip_serializing_if = "Option::is_none")]
        seq: Option<Seq>,
        /// The stream's cursor. Absent while the connection is in no room, or its stream is inside a record.
        #[serde(skip_serializing_if = "Option::is_none")]
        cursor: Option<Cursor>,
        /// Replaces the `branch` of `welcome`. Absent in the first branch.
        #[serde(skip_serializing_if = "Option::is_none")]
        branch: Option<Branch>,
        /// Cluster time.
        time_ms: u64,
        /// Whether the stream is delayed: the gateway's node is catching up, or the listener's events are overdue.
        #[serde(default, skip_serializing_if = "Not::not")]
        behind: bool,
        /// The `id` of the `ping` that it answers.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        ping_id: Option<u64>,
    },
    /// The next `count` messages, joined, are one frame. See [`Features::progress`].
    Parts {
        /// At least 2.
        count: u32,
    },
    /// More bytes of an incomplete message have arrived. See [`Features::progress`].
    Progress {
        /// The token expired during that message, and so has the one in `authenticate`. The client must send another.
        #[serde(default, skip_serializing_if = "Not::not")]
        needs_token: bool,
    },
    /// Advises the client to open another connection, and then to close this one. See [`Features::moves`].
    Move {
        /// `shutting_down`, `no_majority` or `unbalanced`.
        reason: String,
        /// Whether the answers to the connection's requests are not worth waiting for.
        #[serde(default, skip_serializing_if = "Not::not")]
        urgent: bool,
        /// What to pass in the other connection's `hello`.
        #[serde(skip_serializing_if = "Option::is_none")]
        max_connections: Option<u64>,
    },
    /// The gateway cannot serve now, and closes the connection. Resume on another node.
    Unavailable {
        /// Why, such as `no_majority` or `shutting_down`.
        reason: String,
    },
    /// The gateway closes the connection because of the client's token or one of its frames.
    Closed {
        /// Why.
        error: ErrorBody,
    },
}

/// One watch's part of a `results` frame. It has at most one of `result`, `patch` and `error`. Without any, the
/// watch's previous result or error still holds.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct WatchUpdate {
    /// The watch's `id`.
    pub id: u64,
    /// The whole result.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "inline::optional")]
    pub result: Option<Payload>,
    /// What [`apply_patch`](crate::patch::apply_patch) turns the watch's previous result into the new one with.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "inline::optional")]
    pub patch: Option<Payload>,
    /// The error of the query, which stays watched.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error: Option<ErrorBody>,
    /// In JSON, the fields of the new result's rows that are carried as text, if there are any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub field_types: Option<FieldTypes>,
}

/// An error as clients see it, in frames and in HTTP bodies.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ErrorBody {
    /// Who raised it.
    pub source: ErrorSource,
    /// The application's code, or a system code.
    pub code: Box<str>,
    /// A description.
    pub message: Box<str>,
    /// What it says about the call's effects.
    pub outcome: ErrorOutcome,
    /// The third argument of `AppError`.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "inline::optional")]
    pub data: Option<Payload>,
}

impl ErrorBody {
    /// Converts `error` for a caller. Only an admin sees its `admin_message`.
    pub fn new(error: CallError, is_admin: bool) -> Self {
        Self {
            source: error.source_kind,
            code: error.code,
            message: error.admin_message.filter(|_| is_admin).unwrap_or(error.message),
            outcome: error.outcome,
            data: error.data,
        }
    }
}
