//! The receiving half of a connection for an event loop, which reads it without blocking.

use std::io::ErrorKind;
use std::os::fd::{AsFd, BorrowedFd};

use rustix::buffer::spare_capacity;
use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};

use super::error::MAX_MESSAGE_BYTES;
use super::{Connection, TransportError};

/// One read takes at most about this, so that it does not hold up the loop's other sockets.
const READ_BUFFER_BYTES: usize = 128 << 10;
/// The capacity that is kept after a large message.
const RETAINED_PLAINTEXT_BYTES: usize = 2 * READ_BUFFER_BYTES;

/// A [`Connection`] without a thread or an idle timeout of its own. Dropping it closes it.
pub struct PolledConnection {
    connection: Connection,
    /// The start of a record whose end has not arrived.
    ciphertext: Vec<u8>,
    /// The start of a message whose end has not arrived.
    plaintext: Vec<u8>,
}

impl PolledConnection {
    /// Prepares a connection that has received nothing yet for an event loop.
    pub fn new(connection: Connection) -> Self {
        Self { connection, ciphertext: Vec::with_capacity(READ_BUFFER_BYTES), plaintext: Vec::new() }
    }

    /// Returns whether the start of a further message has been read.
    pub fn has_partial_message(&self) -> bool {
        !self.ciphertext.is_empty() || !self.plaintext.is_empty()
    }

    /// Makes one system call, and passes on the messages that it completes. Returns whether the socket may
    /// hold more, or why the connection has ended.
    pub fn read_messages(&mut self, mut handle_message: impl FnMut(&[u8])) -> Result<bool, TransportError> {
        // The socket stays in blocking mode for its writer thread.
        let has_more =
            match recv(&self.connection.socket, spare_capacity(&mut self.ciphertext), RecvFlags::DONTWAIT) {
                Ok((0, _)) => return Err(std::io::Error::from(ErrorKind::UnexpectedEof).into()),
                Ok(_) => self.ciphertext.len() == self.ciphertext.capacity(),
                Err(Errno::AGAIN) => return Ok(false),
                Err(Errno::INTR) => return Ok(true),
                Err(error) => return Err(std::io::Error::from(error).into()),
            };
        let consumed_bytes =
            self.connection.decoder.open_complete_records(&self.ciphertext, &mut self.plaintext)?;
        self.ciphertext.drain(..consumed_bytes);
        let mut input = &self.plaintext[..];
        while let Some((length, rest)) = input.split_first_chunk() {
            let length = u32::from_le_bytes(*length) as usize;
            if length > MAX_MESSAGE_BYTES {
                return Err(TransportError::MessageTooLarge(length));
            }
            let Some((message, rest)) = rest.split_at_checked(length) else { break };
            handle_message(message);
            input = rest;
        }
        let consumed_bytes = self.plaintext.len() - input.len();
        if consumed_bytes > 0 {
            self.plaintext.drain(..consumed_bytes);
            self.plaintext.shrink_to(RETAINED_PLAINTEXT_BYTES);
        }
        Ok(has_more)
    }
}

impl AsFd for PolledConnection {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.connection.socket.as_fd()
    }
}
