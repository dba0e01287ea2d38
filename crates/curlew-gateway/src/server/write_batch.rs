//! Writes to distinct sockets, which any thread can make. A batch owns its sockets, so no other thread uses them.
//!
//! A batched write counts as accepted before it is sent. What the kernel then refuses stays with its socket,
//! which accepts nothing more until that is sent.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsFd;

use super::send_ring::{MAX_SEND_COUNT, SendRing};
use super::socket::ClientSocket;
use crate::core::ConnectionId;

/// A batch takes no further write past this size.
const MAX_BATCH_BYTES: usize = 512 << 10;

struct Write {
    id: ConnectionId,
    socket: ClientSocket,
    /// Its part of the batch's bytes. Listeners at the same position in a room share theirs.
    range: Range<usize>,
    has_failed: bool,
}

#[derive(Default)]
pub(super) struct WriteBatch {
    bytes: Vec<u8>,
    writes: Vec<Write>,
}

impl WriteBatch {
    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    pub fn is_full(&self) -> bool {
        self.writes.len() == MAX_SEND_COUNT || self.bytes.len() >= MAX_BATCH_BYTES
    }

    /// Adds a write to `socket`, which must have no unsent bytes.
    pub fn push_write(&mut self, id: ConnectionId, socket: ClientSocket, bytes: &[u8]) {
        let previous_range = self.writes.last().map(|write| write.range.clone());
        let range = previous_range.filter(|range| self.bytes[range.clone()] == *bytes).unwrap_or_else(|| {
            self.bytes.extend_from_slice(bytes);
            self.bytes.len() - bytes.len()..self.bytes.len()
        });
        self.writes.push(Write { id, socket, range, has_failed: false });
    }

    /// Makes the writes, with one system call for each `chunk_size` if there is a `ring`.
    pub fn send_all(&mut self, mut ring: Option<&mut SendRing>, chunk_size: usize) {
        let plaintext_bytes = self.bytes.len();
        for writes in self.writes.chunks_mut(chunk_size) {
            send_chunk(ring.as_deref_mut(), writes, &mut self.bytes);
            self.bytes.truncate(plaintext_bytes);
        }
    }

    /// Empties the batch, and returns each connection's socket unless it has failed.
    pub fn drain_sockets(&mut self) -> impl Iterator<Item = (ConnectionId, Option<ClientSocket>)> {
        self.bytes.clear();
        self.writes.drain(..).map(|write| (write.id, (!write.has_failed).then_some(write.socket)))
    }
}

fn send_chunk(ring: Option<&mut SendRing>, writes: &mut [Write], bytes: &mut Vec<u8>) {
    for write in writes.iter_mut() {
        let range = write.socket.encode(bytes, write.range.clone());
        (write.has_failed, write.range) = (range.is_err(), range.unwrap_or_default());
    }
    let mut results: [io::Result<usize>; MAX_SEND_COUNT] = std::array::from_fn(|_| Ok(0));
    // A plain send is cheaper for a lone write.
    if let Some(ring) = ring.filter(|_| writes.len() > 1) {
        let sends = writes.iter().map(|write| (write.socket.as_fd(), &bytes[write.range.clone()]));
        ring.send_all(sends, |index, result| results[index] = result);
    }
    for (write, result) in writes.iter_mut().zip(results) {
        let sent_bytes = match result {
            Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => Ok(0),
            result => result,
        };
        let send_rest = |sent_bytes| write.socket.send_remainder(&bytes[write.range.clone()][sent_bytes..]);
        write.has_failed |= sent_bytes.and_then(send_rest).is_err();
    }
}
