//! The configuration and the outputs of [`ClientCore`](super::ClientCore).

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::frame::ClientFrame;
use curlew_types::{CallError, CallResult, Cursor, GapReason, NodeName, Payload, RoomAddress, Seq};

/// Names a query, a mutation, a watch or a join. A join's id also names its subscription.
pub type RequestId = u64;

/// Returns the protocol's name of a variant without fields, such as one of [`GapReason`], for bindings.
pub fn format_variant(variant: impl serde::Serialize) -> String {
    std::fmt::from_fn(|formatter| variant.serialize(formatter)).to_string()
}

/// The settings of a [`ClientCore`](super::ClientCore).
#[derive(Clone, Debug)]
pub struct CoreConfig {
    /// The index of the endpoint to try first, or `None` for a random one.
    pub first_endpoint_index: Option<usize>,
    /// The user to whom the calls belong, as a `sub` claim or as `ctx.auth.subject`. The default is the first token's.
    pub subject: Option<Arc<str>>,
    /// How long a call or join is retried before it fails. With `Duration::MAX`, the retry budget does
    /// not fail it either.
    pub call_timeout: Duration,
    /// Whether a request that a node refuses as `overloaded` is retried, within the retry budget. Otherwise
    /// it fails at once and starts no backoff.
    pub retries_overloaded: bool,
    /// The silence after which the client pings its node, so that it leaves a frozen one about 300 ms later.
    /// With `None`, a client that awaits no answer takes two of the node's heartbeat intervals for that,
    /// and one with a watch pings after 2 s.
    pub heartbeat_interval: Option<Duration>,
    /// The number of pending requests past which new ones fail with `overloaded`.
    pub max_pending_requests: usize,
    /// The total size of pending requests past which new ones fail with `overloaded`.
    pub max_pending_bytes: usize,
    /// Whether a saved mutation's outcome stays in the store until `ClientCore::acknowledge_outcome`. The two limits
    /// above also bound those outcomes, of which the oldest are deleted first.
    pub saves_outcomes: bool,
}

impl Default for CoreConfig {
    fn default() -> Self {
        Self {
            first_endpoint_index: None,
            subject: None,
            call_timeout: Duration::from_secs(30),
            retries_overloaded: true,
            heartbeat_interval: None,
            max_pending_requests: 16_384,
            max_pending_bytes: 64 << 20,
            saves_outcomes: false,
        }
    }
}

/// The settings of one query or mutation.
#[derive(Clone, Copy, Debug)]
pub struct RequestOptions {
    /// With `false`, the call is sent at most once, and fails at once during a backoff. Such a mutation
    /// still runs after the client's earlier ones, but later ones do not wait for it, and it never runs after
    /// one of them. That suits a value that the next call replaces.
    pub retry: bool,
}

impl Default for RequestOptions {
    fn default() -> Self {
        Self { retry: true }
    }
}

/// I/O that the core asks its caller to perform, in order.
#[derive(Clone, Debug, PartialEq)]
pub enum Command {
    /// Open a WebSocket, then call `handle_connected` or `handle_disconnected`.
    Connect {
        /// Which endpoint to connect to.
        endpoint_index: usize,
    },
    /// Send a frame on the open WebSocket.
    Send(ClientFrame),
    /// Drop the WebSocket, or the attempt to open it, and report nothing more about it.
    Close,
    /// Open a second WebSocket, then call `handle_standby_connected` or `handle_standby_disconnected`.
    ConnectStandby {
        /// Which endpoint to connect to.
        endpoint_index: usize,
    },
    /// Send a frame on the open standby WebSocket.
    SendStandby(ClientFrame),
    /// As `Close`, for the standby WebSocket.
    CloseStandby,
    /// As `Close`, and then treat the standby WebSocket, which may still be opening, as that of `Connect`.
    PromoteStandby,
    /// Ask the token provider, then call `handle_token`.
    FetchToken,
}

/// Something that the application should know. Those of subscriptions are in stream order.
#[derive(Clone, Debug, PartialEq)]
pub enum Notification {
    /// A query or mutation has ended.
    Reply {
        /// The call.
        id: RequestId,
        /// Its result.
        reply: Reply,
    },
    /// A join has ended. On success, the subscription's items follow.
    Joined {
        /// The join.
        id: RequestId,
        /// Where the subscription starts, or why it does not.
        result: Result<Joined, CallError>,
    },
    /// A subscription has an item. Subscriptions that share a room each get its events.
    Item {
        /// The subscription.
        id: RequestId,
        /// The item.
        item: SubscriptionItem,
    },
    /// Watches have changed together. Apply all items before showing any of them.
    Watches {
        /// Where every live watch now has its result, including those without an item. It is `None` if
        /// the live watches did not advance.
        live_cursor: Option<Cursor>,
        /// At most one item for each watch.
        items: Vec<(RequestId, WatchItem)>,
    },
    /// The client has moved without an outage. [`ConnectionState::Connected`] follows.
    Moved {
        /// The endpoint from which the later notifications come.
        endpoint_index: usize,
    },
    /// The connection state has changed.
    State(ConnectionState),
}

/// The final result of a call.
#[derive(Clone, Debug, PartialEq)]
pub struct Reply {
    /// The return value or error.
    pub result: CallResult,
    /// The end of the mutation's record, or of the prefix that the query read. A mutation has it
    /// exactly when `result` is its stored outcome.
    pub cursor: Option<Cursor>,
}

impl Reply {
    /// Returns the sequence number that `cursor` points into.
    pub fn seq(&self) -> Option<Seq> {
        self.cursor.map(|cursor| cursor.position.seq)
    }
}

impl From<CallError> for Reply {
    fn from(error: CallError) -> Self {
        Self { result: Err(error), cursor: None }
    }
}

/// The start of a subscription.
#[derive(Clone, Debug, PartialEq)]
pub struct Joined {
    /// The result of the join's query at `cursor`, if it had one.
    pub result: Option<Payload>,
    /// Every event after this cursor follows, or a gap notice.
    pub cursor: Cursor,
}

/// One element of a subscription's stream.
#[derive(Clone, Debug, PartialEq)]
pub enum SubscriptionItem {
    /// A committed event.
    Event(RoomEvent),
    /// Events may be missing. The subscription continues.
    Gap {
        /// The subscription's affected rooms.
        rooms: Vec<RoomAddress>,
        /// Why events are missing.
        reason: GapReason,
        /// The last record whose events may be missing.
        seq: Seq,
    },
    /// The subscription gets no more events of `room`, because access was withdrawn or the client
    /// was closed. It ends with its last room.
    Removed {
        /// The room.
        room: RoomAddress,
        /// The reason.
        error: CallError,
    },
}

/// A committed event, as a client sees it.
#[derive(Clone, Debug, PartialEq)]
pub struct RoomEvent {
    /// Its room.
    pub room: RoomAddress,
    /// Its declared name.
    pub name: Arc<str>,
    /// Its data.
    pub data: Payload,
    /// Its position, which includes its record's sequence number.
    pub cursor: Cursor,
    /// Whether it is the subscription's last event of its record, which is one transaction. A record's
    /// events become available together.
    pub is_record_end: bool,
}

/// One element of a watch's stream.
#[derive(Clone, Debug, PartialEq)]
pub enum WatchItem {
    /// The query's result has changed, or has started or stopped being live.
    Snapshot(WatchSnapshot),
    /// The watch gets no more results, because it was refused or the client was closed.
    Ended(CallError),
}

/// A watched query's result at one position of the log.
#[derive(Clone, Debug, PartialEq)]
pub struct WatchSnapshot {
    /// What the query returns or throws at `cursor`. A query that throws stays watched. So does one whose access
    /// function times out: the error is then `overloaded`, with the previous snapshot's `cursor` or `seq` 0.
    pub result: CallResult,
    /// The end of the record at which `result` holds.
    pub cursor: Cursor,
    /// Whether the result is being kept current, and reflects every mutation that this client has a reply to.
    /// It is `false` while the client reconnects, the query is behind, or results arrive over 1.5 s late.
    pub is_live: bool,
}

impl WatchSnapshot {
    /// Returns the sequence number that `cursor` points into.
    pub fn seq(&self) -> Seq {
        self.cursor.position.seq
    }
}

/// Whether the client is served.
#[derive(Clone, Debug, PartialEq)]
pub enum ConnectionState {
    /// The first connection is being opened.
    Connecting,
    /// A node has accepted the connection and resumed its rooms.
    Connected {
        /// The node's or gateway's name.
        node: NodeName,
        /// Its index among the endpoints.
        endpoint_index: usize,
    },
    /// The last connection or attempt failed, and another follows.
    Reconnecting {
        /// Why it failed.
        reason: String,
    },
    /// The client has stopped permanently.
    Closed {
        /// Why it stopped.
        error: CallError,
    },
}
