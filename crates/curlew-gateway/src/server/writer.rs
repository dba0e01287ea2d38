//! Carries out a core's writes: in batches if there is a [`SendRing`], and otherwise one at a time.
//!
//! A batched write counts as accepted before it is sent. What the kernel then refuses stays with its socket,
//! which accepts nothing more until that is sent.

use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsFd;

use slotmap::SecondaryMap;

use super::send_ring::{MAX_SEND_COUNT, SendRing};
use super::shard::Socket;
use crate::core::ConnectionId;

/// Larger writes go to their socket directly, which bounds what a stalled one holds.
const MAX_BATCHED_WRITE_BYTES: usize = 16 << 10;

type Sockets = SecondaryMap<ConnectionId, Socket>;

pub(super) struct Writer {
    ring: Option<SendRing>,
    bytes: Vec<u8>,
    /// Each batched write's connection, and its part of `bytes`.
    sends: Vec<(ConnectionId, Range<usize>)>,
    failed_ids: Vec<ConnectionId>,
}

impl Writer {
    pub fn new(allows_io_uring: bool) -> Self {
        let log_refusal =
            |error: &io::Error| tracing::info!(%error, "io_uring is unavailable; using plain sends");
        let ring = allows_io_uring.then(|| SendRing::new().inspect_err(log_refusal).ok()).flatten();
        Self { ring, bytes: Vec::new(), sends: Vec::new(), failed_ids: Vec::new() }
    }

    /// Returns how many of `bytes` connection `id` accepted. [`Self::finish`] must follow before any socket
    /// is otherwise used.
    pub fn write(&mut self, sockets: &mut Sockets, id: ConnectionId, bytes: &[u8]) -> usize {
        if self.sends.len() == MAX_SEND_COUNT || self.sends.iter().any(|(batched_id, _)| *batched_id == id) {
            self.submit_sends(sockets);
        }
        let (socket, start) = (&mut sockets[id].stream, self.bytes.len());
        let result = if self.ring.is_some() && bytes.len() <= MAX_BATCHED_WRITE_BYTES && !socket.has_unsent()
        {
            socket.encode(bytes, &mut self.bytes).map(|()| {
                self.sends.push((id, start..self.bytes.len()));
                bytes.len()
            })
        } else {
            socket.write(bytes)
        };
        result.unwrap_or_else(|_| {
            self.failed_ids.push(id);
            0
        })
    }

    /// Sends the batch, and returns the connections whose sockets have failed.
    pub fn finish(&mut self, sockets: &mut Sockets) -> Vec<ConnectionId> {
        self.submit_sends(sockets);
        std::mem::take(&mut self.failed_ids)
    }

    fn submit_sends(&mut self, sockets: &mut Sockets) {
        let Some(ring) = self.ring.as_mut().filter(|_| !self.sends.is_empty()) else { return };
        let mut remainders = Vec::new();
        let sends =
            self.sends.iter().map(|(id, range)| (sockets[*id].stream.as_fd(), &self.bytes[range.clone()]));
        ring.send_all(sends, |index, result| {
            let (id, range) = self.sends[index].clone();
            match result {
                Ok(sent_bytes) if sent_bytes == range.len() => {}
                Ok(sent_bytes) => remainders.push((id, range.start + sent_bytes..range.end)),
                Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::Interrupted) => {
                    remainders.push((id, range));
                }
                Err(_) => self.failed_ids.push(id),
            }
        });
        for (id, range) in remainders {
            if sockets[id].stream.send_remainder(&self.bytes[range]).is_err() {
                self.failed_ids.push(id);
            }
        }
        self.sends.clear();
        self.bytes.clear();
    }
}
