//! The sending half of a connection.
//!
//! A sender that finds the connection idle encrypts and writes on its own thread, without blocking.
//! Otherwise it queues the message, and the connection's writer thread sends many in one write.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, MutexGuard};
use rustix::net::SendFlags;

use super::config::TransportConfig;
use super::error::MAX_MESSAGE_BYTES;
use super::record::{Encoder, MAX_PLAINTEXT_BYTES};
use super::{SendError, TransportError};

/// Larger messages are encrypted on the writer thread, so they do not hold up the caller.
const MAX_DIRECT_MESSAGE_BYTES: usize = 64 << 10;
/// The writer thread writes when it has encrypted this much.
const WRITE_BATCH_BYTES: usize = 256 << 10;
/// The memory of a queued message apart from its bytes, so that empty messages are bounded too.
const QUEUE_OVERHEAD_BYTES: usize = 32;

/// Apple's systems lack `MSG_NOSIGNAL`. The standard library sets a socket option there instead.
#[cfg(target_vendor = "apple")]
const DIRECT_SEND_FLAGS: SendFlags = SendFlags::DONTWAIT;
#[cfg(not(target_vendor = "apple"))]
const DIRECT_SEND_FLAGS: SendFlags = SendFlags::DONTWAIT.union(SendFlags::NOSIGNAL);

/// A message, whose end may be shared with other messages instead of copied into each.
pub struct OutgoingMessage {
    /// The first bytes.
    pub head: Vec<u8>,
    /// The bytes that follow them.
    pub shared_parts: Vec<Bytes>,
}

impl From<Vec<u8>> for OutgoingMessage {
    fn from(head: Vec<u8>) -> Self {
        Self { head, shared_parts: Vec::new() }
    }
}

impl OutgoingMessage {
    fn list_parts(&self) -> impl Iterator<Item = &[u8]> {
        std::iter::once(&self.head[..]).chain(self.shared_parts.iter().map(|part| &part[..]))
    }

    fn len(&self) -> usize {
        self.list_parts().map(<[u8]>::len).sum()
    }
}

/// Sends messages on one connection, from any thread. Clones refer to the same connection.
#[derive(Clone)]
pub struct MessageSender(Arc<SharedSender>);

struct SharedSender {
    socket: Arc<TcpStream>,
    max_queue_bytes: usize,
    state: Mutex<SenderState>,
    /// Wakes the writer thread.
    has_work: Condvar,
    /// Wakes the threads that wait until the queue is empty.
    has_drained: Condvar,
}

struct SenderState {
    /// The thread that takes the encoder has the sole right to write to the socket.
    encoder: Option<Encoder>,
    queue: VecDeque<OutgoingMessage>,
    queued_bytes: usize,
    /// The size of the messages that the writer thread has taken from `queue`, and not yet written.
    writing_bytes: usize,
    /// Whether anything was sent in the current keepalive interval.
    has_sent: bool,
    is_closed: bool,
    close_reason: Option<TransportError>,
}

impl MessageSender {
    pub(super) fn start(
        config: &TransportConfig,
        socket: Arc<TcpStream>,
        encoder: Encoder,
    ) -> io::Result<Self> {
        let state = Mutex::new(SenderState {
            encoder: Some(encoder),
            queue: VecDeque::new(),
            queued_bytes: 0,
            writing_bytes: 0,
            has_sent: false,
            is_closed: false,
            close_reason: None,
        });
        let max_queue_bytes = config.max_queue_bytes;
        let sender = Self(Arc::new(SharedSender {
            socket,
            max_queue_bytes,
            state,
            has_work: Condvar::new(),
            has_drained: Condvar::new(),
        }));
        let (writer, keepalive_interval) = (sender.clone(), config.keepalive_interval);
        spawn_thread("net-writer", move || {
            if let Err(error) = writer.run_writer(keepalive_interval) {
                writer.close_with_reason(error.into());
            }
        })?;
        Ok(sender)
    }

    /// Sends `message` without blocking. If it fails, the connection is closed, so the receiver always
    /// gets a prefix of the messages.
    pub fn send(&self, message: Vec<u8>) -> Result<(), SendError> {
        let (message, mut state) = (OutgoingMessage::from(message), self.0.state.lock());
        match self.check_capacity(&state, &message) {
            Ok(()) => self.write_or_enqueue(state, message),
            Err(error) => {
                self.close_locked(&mut state, TransportError::SendFailed(error));
                Err(error)
            }
        }
    }

    /// Like [`MessageSender::send`], but a failure drops only `message`.
    pub(super) fn send_or_drop(&self, message: OutgoingMessage) -> Result<(), SendError> {
        let state = self.0.state.lock();
        self.check_capacity(&state, &message)?;
        self.write_or_enqueue(state, message)
    }

    /// Returns the size of the messages that wait for the socket.
    pub fn get_queued_bytes(&self) -> usize {
        self.0.state.lock().queued_bytes
    }

    /// Returns the size of the queued messages and of those that are being written.
    pub fn get_unsent_bytes(&self) -> usize {
        let state = self.0.state.lock();
        state.queued_bytes + state.writing_bytes
    }

    /// Returns the limit of [`Self::get_queued_bytes`].
    pub fn get_max_queue_bytes(&self) -> usize {
        self.0.max_queue_bytes
    }

    /// Blocks until no message is queued, which also holds once the connection has ended.
    pub fn wait_until_drained(&self) {
        self.0.has_drained.wait_while(&mut self.0.state.lock(), |state| !state.queue.is_empty());
    }

    /// Closes the connection and drops its queued messages.
    pub fn close(&self) {
        self.close_with_reason(TransportError::Closed);
    }

    /// Returns whether the connection has ended.
    pub fn is_closed(&self) -> bool {
        self.0.state.lock().is_closed
    }

    pub(crate) fn is_same_connection(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Returns why this half closed the connection, if it did.
    pub(super) fn take_close_reason(&self) -> Option<TransportError> {
        self.0.state.lock().close_reason.take()
    }

    fn close_with_reason(&self, reason: TransportError) {
        self.close_locked(&mut self.0.state.lock(), reason);
    }

    fn close_locked(&self, state: &mut SenderState, reason: TransportError) {
        if !std::mem::replace(&mut state.is_closed, true) {
            state.close_reason = Some(reason);
            state.queue = VecDeque::new();
            (state.queued_bytes, state.writing_bytes) = (0, 0);
            // This wakes a blocked reader and writer. It fails only if the socket is already dead.
            let _ = self.0.socket.shutdown(Shutdown::Both);
            self.0.has_work.notify_one();
            self.0.has_drained.notify_all();
        }
    }

    fn check_capacity(&self, state: &SenderState, message: &OutgoingMessage) -> Result<(), SendError> {
        if state.is_closed {
            Err(SendError::Disconnected)
        } else if message.len() > MAX_MESSAGE_BYTES {
            Err(SendError::MessageTooLarge(message.len()))
        } else if !state.queue.is_empty() && state.queued_bytes + message.len() > self.0.max_queue_bytes {
            Err(SendError::QueueFull)
        } else {
            Ok(())
        }
    }

    fn write_or_enqueue(
        &self,
        mut state: MutexGuard<'_, SenderState>,
        mut message: OutgoingMessage,
    ) -> Result<(), SendError> {
        state.has_sent = true;
        let may_write = state.queue.is_empty() && message.len() <= MAX_DIRECT_MESSAGE_BYTES;
        if let Some(mut encoder) = state.encoder.take_if(|encoder| may_write && encoder.output.is_empty()) {
            let result = MutexGuard::unlocked(&mut state, || self.write_directly(&mut encoder, &message));
            state.encoder = Some(encoder);
            if let Err(error) = result {
                self.close_locked(&mut state, error.into());
                return Err(SendError::Disconnected);
            }
        } else {
            // The queue counts only the length, and the allocator does not shrink a block by less than half.
            if message.head.capacity() > message.head.len() + message.head.len() / 8 {
                message.head = message.head.clone();
            }
            state.queued_bytes += message.len() + QUEUE_OVERHEAD_BYTES;
            state.queue.push_back(message);
        }
        if state.has_writer_work() {
            self.0.has_work.notify_one();
        }
        Ok(())
    }

    /// Writes as much as the socket accepts at once, and leaves the rest in `encoder.output`.
    fn write_directly(&self, encoder: &mut Encoder, message: &OutgoingMessage) -> io::Result<()> {
        encoder.begin_message(message.len());
        message.list_parts().for_each(|part| encoder.append_bytes(part));
        encoder.seal_record();
        let written_bytes = match rustix::net::send(&self.0.socket, &encoder.output, DIRECT_SEND_FLAGS) {
            Err(rustix::io::Errno::AGAIN | rustix::io::Errno::INTR) => 0,
            result => result?,
        };
        encoder.output.drain(..written_bytes);
        Ok(())
    }

    fn run_writer(&self, keepalive_interval: Duration) -> io::Result<()> {
        let mut batch = Vec::new();
        let mut state = self.0.state.lock();
        while !state.is_closed {
            if !state.has_writer_work() {
                let has_timed_out = self.0.has_work.wait_for(&mut state, keepalive_interval).timed_out();
                if !has_timed_out || std::mem::take(&mut state.has_sent) {
                    continue;
                }
            }
            let Some(mut encoder) = state.encoder.take() else { continue };
            let start_bytes = state.queued_bytes;
            while start_bytes - state.queued_bytes < WRITE_BATCH_BYTES
                && let Some(message) = state.queue.pop_front()
            {
                state.queued_bytes -= message.len() + QUEUE_OVERHEAD_BYTES;
                batch.push(message);
            }
            if state.queue.is_empty() {
                self.0.has_drained.notify_all();
            }
            state.writing_bytes = start_bytes - state.queued_bytes;
            MutexGuard::unlocked(&mut state, || self.write_batch(&mut encoder, &mut batch))?;
            (state.encoder, state.writing_bytes) = (Some(encoder), 0);
        }
        Ok(())
    }

    /// Writes the encoder's leftover output and then `batch`. An empty batch gives a keepalive.
    fn write_batch(&self, encoder: &mut Encoder, batch: &mut Vec<OutgoingMessage>) -> io::Result<()> {
        let flush_output =
            |encoder: &mut Encoder| (&*self.0.socket).write_all(encoder.output.drain(..).as_slice());
        // Growing in steps would leave this thread a huge page for each of the allocator's size classes.
        encoder.output.reserve(if batch.is_empty() { 0 } else { 3 * WRITE_BATCH_BYTES });
        for message in batch.drain(..) {
            encoder.begin_message(message.len());
            for part in message.list_parts().flat_map(|part| part.chunks(MAX_PLAINTEXT_BYTES)) {
                encoder.append_bytes(part);
                if encoder.output.len() >= WRITE_BATCH_BYTES {
                    flush_output(encoder)?;
                }
            }
        }
        encoder.seal_record();
        flush_output(encoder)
    }
}

impl SenderState {
    fn has_writer_work(&self) -> bool {
        self.encoder.as_ref().is_some_and(|encoder| !encoder.output.is_empty() || !self.queue.is_empty())
    }
}

pub(super) fn spawn_thread(
    name: &str,
    run: impl FnOnce() + Send + 'static,
) -> io::Result<std::thread::JoinHandle<()>> {
    std::thread::Builder::new().name(name.to_owned()).spawn(run)
}
