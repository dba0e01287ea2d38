//! Carries out a core's writes: gathers them into batches, and sends those or hands them to other threads.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;

use slotmap::SecondaryMap;
use tokio::sync::OwnedSemaphorePermit;

use super::mailbox::Mailbox;
use super::send_ring::{MAX_SEND_COUNT, SendRing};
use super::socket::ClientSocket;
use super::write_batch::WriteBatch;
use super::write_threads::WriteThreads;
use crate::core::{ConnectionId, WriteResult, WriteThread};

/// Larger writes go to their socket directly, which bounds what a stalled one holds.
const MAX_BATCHED_WRITE_BYTES: usize = 16 << 10;
/// A hot room's thread takes this much of a write, which covers a listener's whole batch of events.
const MAX_HOT_WRITE_BYTES: usize = 128 << 10;
const MAX_SPARE_BATCH_COUNT: usize = 8;

type Sockets = SecondaryMap<ConnectionId, Socket>;

pub(super) struct Writer {
    ring: Option<SendRing>,
    threads: WriteThreads,
    mailbox: Arc<Mailbox>,
    /// The batch that is being filled, and the thread that will send it.
    batch: WriteBatch,
    batch_thread: WriteThread,
    spare_batches: Vec<WriteBatch>,
    failed_ids: Vec<ConnectionId>,
    /// The sockets that a write has left with unsent bytes, and how many.
    unsent_sizes: Vec<(ConnectionId, usize)>,
}

impl Writer {
    /// Call it on the shard's thread. Lent sockets return through `mailbox`.
    pub fn new(allows_io_uring: bool, threads: WriteThreads, mailbox: Arc<Mailbox>) -> Self {
        Self {
            ring: SendRing::open_if(allows_io_uring),
            threads,
            mailbox,
            batch: WriteBatch::default(),
            batch_thread: WriteThread::Shard,
            spare_batches: Vec::new(),
            failed_ids: Vec::new(),
            unsent_sizes: Vec::new(),
        }
    }

    /// Writes `bytes` to connection `id`, on `thread` if possible. [`Self::finish`] must follow before any socket
    /// is otherwise used.
    pub fn write(
        &mut self,
        sockets: &mut Sockets,
        id: ConnectionId,
        bytes: &[u8],
        thread: WriteThread,
    ) -> WriteResult {
        // The core writes to no lent connection, so a missing socket is in the shard's own batch, or has failed.
        if thread != self.batch_thread || self.batch.is_full() || sockets[id].stream.is_none() {
            self.submit_batch(sockets);
            self.batch_thread = thread;
        }
        let stream = &mut sockets[id].stream;
        let is_batchable = thread == WriteThread::HotRoom || bytes.len() <= MAX_BATCHED_WRITE_BYTES;
        if let Some(socket) = stream.take_if(|socket| is_batchable && !socket.has_unsent()) {
            let byte_count = bytes.len().min(MAX_HOT_WRITE_BYTES);
            self.batch.push_write(id, socket, &bytes[..byte_count]);
            let is_lent = thread != WriteThread::Shard;
            return if is_lent { WriteResult::Lent(byte_count) } else { WriteResult::Accepted(byte_count) };
        }
        let byte_count = stream.as_mut().and_then(|socket| socket.write(bytes).ok());
        self.failed_ids.extend(byte_count.is_none().then_some(id));
        self.unsent_sizes.extend(find_unsent_size(id, stream.as_ref()));
        WriteResult::Accepted(byte_count.unwrap_or(0))
    }

    /// Submits the last batch, and returns the connections whose sockets have failed.
    pub fn finish(&mut self, sockets: &mut Sockets) -> Vec<ConnectionId> {
        self.submit_batch(sockets);
        std::mem::take(&mut self.failed_ids)
    }

    /// Returns the sockets that the writes since the last call have left with unsent bytes, and how many.
    pub fn take_unsent_sizes(&mut self) -> Vec<(ConnectionId, usize)> {
        std::mem::take(&mut self.unsent_sizes)
    }

    /// Keeps the memory of an empty `batch` for a later one.
    pub fn recycle_batch(&mut self, batch: WriteBatch) {
        self.spare_batches.extend((self.spare_batches.len() < MAX_SPARE_BATCH_COUNT).then_some(batch));
    }

    fn submit_batch(&mut self, sockets: &mut Sockets) {
        if self.batch.is_empty() {
            return;
        }
        if self.batch_thread != WriteThread::Shard {
            let batch = std::mem::replace(&mut self.batch, self.spare_batches.pop().unwrap_or_default());
            return self.threads.submit_batch(self.batch_thread, batch, self.mailbox.clone());
        }
        self.batch.send_all(self.ring.as_mut(), MAX_SEND_COUNT);
        for (id, stream) in self.batch.drain_sockets() {
            self.failed_ids.extend(stream.is_none().then_some(id));
            self.unsent_sizes.extend(find_unsent_size(id, stream.as_ref()));
            sockets[id].stream = stream;
        }
    }
}

fn find_unsent_size(id: ConnectionId, socket: Option<&ClientSocket>) -> Option<(ConnectionId, usize)> {
    socket.filter(|socket| socket.has_unsent()).map(|socket| (id, socket.measure_unsent()))
}

pub(super) struct Socket {
    /// `None` while it is in a [`WriteBatch`].
    pub stream: Option<ClientSocket>,
    /// Whether it is in the shard's `readable`, or has missed a read.
    pub is_readable: bool,
    /// Whether the client has closed its side. No further event reports the end of its data.
    pub is_read_closed: bool,
    /// Whether it left `readable` unread, because `stream` was lent.
    pub has_missed_read: bool,
    pub _permit: OwnedSemaphorePermit,
}

impl Socket {
    pub fn get_descriptor(&self) -> Option<BorrowedFd<'_>> {
        self.stream.as_ref().map(AsFd::as_fd)
    }
}
