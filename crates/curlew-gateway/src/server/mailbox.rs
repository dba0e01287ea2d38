//! Carries messages from other threads to a shard.
//!
//! The senders bound it: a link's events by its window, its other responses by the shard's pending
//! requests, and HTTP requests by the limit on connections.

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use curlew_protocol::admin::AdminRequest;
use curlew_protocol::http::ClockReading;
use curlew_protocol::link::{Call, LinkResponse, NodeStatus};
use curlew_types::{Auth, CallError, CallResult, Cursor};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::input_age::InputAge;
use super::socket::ClientSocket;
use super::write_batch::WriteBatch;
use crate::core::{ConnectionId, EventStreamRequest, HttpCallOptions, LinkId, WatchStreamRequest};
use crate::token::Identity;
use crate::{GatewaySink, LinkReader, LinkSink};

/// What an HTTP connection becomes when a shard takes it.
pub(super) enum Handover {
    WebSocket { handshake_response: Vec<u8>, address: std::net::IpAddr },
    EventStream(EventStreamRequest),
    WatchStream(WatchStreamRequest),
}

pub(super) struct NewConnection {
    pub socket: ClientSocket,
    /// Counts it against the limit on connections.
    pub permit: OwnedSemaphorePermit,
    pub handover: Handover,
    /// What the HTTP server had read beyond the request.
    pub early_input: Bytes,
}

pub(super) type CallResponder = oneshot::Sender<(CallResult, Option<Cursor>)>;
pub(super) type AdminResponder = oneshot::Sender<Result<String, CallError>>;

pub(super) enum ShardMessage {
    Connection(NewConnection),
    /// The call comes with its `traceparent`.
    Call(Call, HttpCallOptions, Arc<InputAge>, CallResponder),
    /// With the time at which the request's age was last checked.
    Admin(Arc<Auth>, AdminRequest, ClockReading, AdminResponder),
    CheckRevocation(Arc<Auth>, AdminResponder),
    Status(oneshot::Sender<NodeStatus>),
    LinkResponses(LinkId, Vec<LinkResponse>),
    LinkOpened(LinkId, Box<dyn LinkReader>),
    LinkClosed(LinkId),
    TokenResult(ConnectionId, Result<Identity, CallError>),
    /// Another thread has made these writes, and returns their sockets.
    Written(WriteBatch),
    Drain,
    /// Exit when idle, or at `deadline`.
    Stop {
        deadline: Instant,
    },
}

#[derive(Default)]
struct MailboxState {
    messages: Vec<ShardMessage>,
    /// Whether the shard may be asleep. A busy one finds its messages without a system call.
    needs_wakeup: bool,
}

pub(super) struct Mailbox {
    state: Mutex<MailboxState>,
    waker: mio::Waker,
}

impl Mailbox {
    pub fn new(waker: mio::Waker) -> Self {
        Self { state: Mutex::default(), waker }
    }

    pub fn push(&self, message: ShardMessage) {
        let mut state = self.state.lock();
        state.messages.push(message);
        let needs_wakeup = std::mem::take(&mut state.needs_wakeup);
        drop(state);
        // If the wake-up fails, the shard's next tick finds the message.
        if needs_wakeup && let Err(error) = self.waker.wake() {
            tracing::warn!(%error, "cannot wake a gateway shard");
        }
    }

    /// Returns whether the shard may sleep because no message waits. If so, the next one wakes it.
    pub fn request_wakeup(&self) -> bool {
        let mut state = self.state.lock();
        state.needs_wakeup = state.messages.is_empty();
        state.needs_wakeup
    }

    /// Exchanges the waiting messages for the empty `messages`, whose capacity is then reused.
    pub fn swap(&self, messages: &mut Vec<ShardMessage>) {
        let mut state = self.state.lock();
        state.needs_wakeup = false;
        std::mem::swap(&mut state.messages, messages);
    }

    /// Sends the message that `create_message` makes, and awaits its answer.
    pub async fn request<T>(&self, create_message: impl FnOnce(oneshot::Sender<T>) -> ShardMessage) -> T {
        let (sender, receiver) = oneshot::channel();
        self.push(create_message(sender));
        receiver.await.expect("a shard answers every request, and outlives the HTTP server")
    }
}

pub(super) struct MailboxSink {
    pub mailbox: Arc<Mailbox>,
    pub link: LinkId,
}

impl LinkSink for MailboxSink {
    fn deliver(&self, responses: Vec<LinkResponse>) {
        self.mailbox.push(ShardMessage::LinkResponses(self.link, responses));
    }

    fn close(&self) {
        self.mailbox.push(ShardMessage::LinkClosed(self.link));
    }
}

impl GatewaySink for MailboxSink {
    fn attach_reader(&self, reader: Box<dyn LinkReader>) {
        self.mailbox.push(ShardMessage::LinkOpened(self.link, reader));
    }
}
