//! Carries messages from other threads to a shard.
//!
//! The senders bound it: a link's events by its window, its small answers by the shard's pending
//! requests, and HTTP requests by the limit on connections. It bounds the larger answers itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use bytes::Bytes;
use curlew_protocol::admin::AdminRequest;
use curlew_protocol::http::ClockReading;
use curlew_protocol::link::{Call, LinkResponse, NodeStatus};
use curlew_types::{Auth, CallError, CallResult, Cursor, Event};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use super::body::reserve_response_bytes;
use super::input_age::InputAge;
use super::socket::ClientSocket;
use super::write_batch::WriteBatch;
use crate::core::{
    ConnectionId, EventStreamRequest, HttpCallOptions, LinkId, REQUEST_OVERHEAD_BYTES, WatchStreamRequest,
};
use crate::crash_guard::AdmittedInput;
use crate::input_pool::{InputPool, Reservation};
use crate::rate_limits::Caller;
use crate::response::{measure_error, measure_result};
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

/// Returns the outcome of an HTTP call, which counts against the pool for responses until an HTTP thread takes it.
pub(super) struct CallResponder {
    pub sender: oneshot::Sender<(CallResult, Option<Cursor>, Reservation)>,
    pub pool: InputPool,
    pub caller: Option<Caller>,
}

impl CallResponder {
    pub fn send_outcome(self, result: CallResult, cursor: Option<Cursor>) {
        let outcome = match reserve_response_bytes(&self.pool, measure_result(&result), self.caller) {
            Ok(reservation) => (result, cursor, reservation),
            Err(error) => (Err(error), None, Reservation::default()),
        };
        // A send fails only if the HTTP client has gone.
        drop(self.sender.send(outcome));
    }
}

pub(super) type AdminResponder = oneshot::Sender<Result<String, CallError>>;

pub(super) enum ShardMessage {
    Connection(NewConnection),
    /// The call comes with its `traceparent`.
    Call(Call, HttpCallOptions, Arc<InputAge>, AdmittedInput, CallResponder),
    /// With the time at which the request's age was last checked.
    Admin(Arc<Auth>, AdminRequest, ClockReading, AdminResponder),
    CheckRevocation(Arc<Auth>, AdminResponder),
    Status(oneshot::Sender<NodeStatus>),
    /// With the size for [`Mailbox::release_answers`].
    LinkResponses(LinkId, Vec<LinkResponse>, usize),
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
    /// The size of the larger answers that the shard has not yet handled.
    answer_bytes: AtomicUsize,
    answer_pool: AnswerPool,
}

/// Bounds the larger answers in the mailboxes of all shards. As in the output pool, a shard can always use its equal
/// part, and more while the shards together are within the limit.
pub(super) struct AnswerPool {
    pub shard_limit_bytes: usize,
    pub gateway_limit_bytes: usize,
    /// The sum of [`Mailbox::answer_bytes`] over the shards.
    pub gateway_bytes: Arc<AtomicUsize>,
}

/// Returns the size of the results, errors and events in `response`, unless its pending request accounts for as much.
fn measure_answer(response: &LinkResponse) -> usize {
    let size_bytes = match response {
        LinkResponse::Reply { result, .. } => measure_result(result),
        LinkResponse::Authorized { result: Err(error), .. } => measure_error(error),
        LinkResponse::Authorized { result: Ok(authorization), .. } => {
            let refusal_bytes: usize =
                authorization.refused.iter().map(|(_, error)| measure_error(error)).sum();
            refusal_bytes + authorization.query_result.as_ref().map_or(0, measure_result)
        }
        LinkResponse::History { events, .. } => {
            events.iter().map(|event| size_of::<Event>() + event.data.0.len()).sum()
        }
        _ => 0,
    };
    if size_bytes > REQUEST_OVERHEAD_BYTES { size_bytes } else { 0 }
}

impl Mailbox {
    pub fn new(waker: mio::Waker, answer_pool: AnswerPool) -> Self {
        Self { state: Mutex::default(), waker, answer_bytes: AtomicUsize::new(0), answer_pool }
    }

    /// Counts an answer of `size_bytes`, unless it would take over half of what is free while others wait. Large answers
    /// are thus discarded before small ones, as on a link to another process.
    fn reserve_answer(&self, size_bytes: usize) -> bool {
        let AnswerPool { shard_limit_bytes, gateway_limit_bytes, gateway_bytes } = &self.answer_pool;
        let total_bytes = gateway_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        let queued_bytes = self.answer_bytes.fetch_add(size_bytes, Ordering::Relaxed);
        let has_capacity = queued_bytes == 0
            || queued_bytes + 2 * size_bytes <= *shard_limit_bytes
            || total_bytes + 2 * size_bytes <= *gateway_limit_bytes;
        if !has_capacity {
            self.release_answers(size_bytes);
        }
        has_capacity
    }

    /// Ends the count of the `size_bytes` of a [`ShardMessage::LinkResponses`] that was handled.
    pub fn release_answers(&self, size_bytes: usize) {
        if size_bytes > 0 {
            self.answer_bytes.fetch_sub(size_bytes, Ordering::Relaxed);
            self.answer_pool.gateway_bytes.fetch_sub(size_bytes, Ordering::Relaxed);
        }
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
    fn deliver(&self, mut responses: Vec<LinkResponse>) {
        let mut reserved_bytes = 0;
        for response in &mut responses {
            match measure_answer(response) {
                0 => {}
                size_bytes if self.mailbox.reserve_answer(size_bytes) => reserved_bytes += size_bytes,
                _ => {
                    *response = response.create_substitute().expect("the gateway can ask again for an answer")
                }
            }
        }
        self.mailbox.push(ShardMessage::LinkResponses(self.link, responses, reserved_bytes));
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

#[cfg(test)]
mod tests {
    use curlew_types::Payload;

    use super::*;

    fn create_result(size_bytes: usize) -> CallResult {
        Ok(Payload::from_value(&"x".repeat(size_bytes)).unwrap())
    }

    /// Returns the mailbox of one of `shard_count` shards that share a pool of 1 MB.
    fn create_mailbox(shard_count: usize, gateway_bytes: Arc<AtomicUsize>) -> Mailbox {
        let waker = mio::Waker::new(mio::Poll::new().unwrap().registry(), mio::Token(0)).unwrap();
        let (shard_limit_bytes, gateway_limit_bytes) = (1_000_000 / shard_count, 1_000_000);
        Mailbox::new(waker, AnswerPool { shard_limit_bytes, gateway_limit_bytes, gateway_bytes })
    }

    #[test]
    fn a_mailbox_uses_the_part_of_the_pool_that_the_others_leave_and_always_has_its_own() {
        let gateway_bytes = Arc::default();
        let mailboxes = [(); 2].map(|()| create_mailbox(4, Arc::clone(&gateway_bytes)));
        let fill_mailbox = |mailbox: &Mailbox| (0..).take_while(|_| mailbox.reserve_answer(50_000)).count();
        assert_eq!(mailboxes.each_ref().map(fill_mailbox), [19, 4]);
        mailboxes[0].release_answers(19 * 50_000);
        assert_eq!(fill_mailbox(&mailboxes[1]), 15);
    }

    #[test]
    fn a_full_mailbox_discards_large_answers_until_the_shard_has_handled_the_others() {
        let mailbox = Arc::new(create_mailbox(1, Arc::default()));
        let sink = MailboxSink { mailbox: Arc::clone(&mailbox), link: LinkId(1) };
        let create_reply = |size_bytes| LinkResponse::Reply {
            id: 1,
            result: create_result(size_bytes),
            cursor: None,
            queue_delay_us: 0,
            stage_times: None,
        };
        for (sizes, expected) in [
            (vec![300_000, 300_000, 300_000, 100_000], vec![true, true, false, true]),
            (vec![2_000_000, 100_000, 100], vec![true, false, true]),
        ] {
            sizes.into_iter().for_each(|size_bytes| sink.deliver(vec![create_reply(size_bytes)]));
            let mut messages = Vec::new();
            mailbox.swap(&mut messages);
            let handle_message = |message| {
                let ShardMessage::LinkResponses(_, responses, size_bytes) = message else { unreachable!() };
                mailbox.release_answers(size_bytes);
                responses != [LinkResponse::AnswerDiscarded { id: 1 }]
            };
            assert_eq!(messages.into_iter().map(handle_message).collect::<Vec<_>>(), expected);
        }
    }

    #[test]
    fn results_that_wait_for_an_http_thread_count_against_the_pool() {
        let pool = InputPool::new(1_000_000);
        let send_result = || {
            let ((sender, mut receiver), caller) = (oneshot::channel(), Some(Caller::Subject("ann".into())));
            CallResponder { sender, pool: pool.clone(), caller }.send_outcome(create_result(400_000), None);
            receiver.try_recv().unwrap()
        };
        let outcomes = [(); 3].map(|()| send_result());
        assert_eq!(outcomes.each_ref().map(|(result, ..)| result.is_ok()), [true, true, false]);
        drop(outcomes);
        assert!(send_result().0.is_ok());
    }
}
