//! A client's non-blocking socket on a shard, with or without TLS.

use std::io::{self, BufRead, ErrorKind, Read, Write};
use std::net::Shutdown;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::ServerConnection;
use socket2::SockRef;

use super::tcp_info::read_tcp_info;
use crate::InputState;

/// One turn of a shard's loop reads at most this from a socket, so that no client can monopolize it.
const READ_BUFFER_BYTES: usize = 64 << 10;
/// The plaintext that is encrypted for one system call, which is one record. Each client that reads more slowly than it
/// is written to holds this much of the output pool in its session.
const ENCRYPT_CHUNK_BYTES: usize = 16 << 10;

/// The scratch space for reading that a shard's sockets share.
pub(super) struct ReadBuffers {
    received: Box<[u8]>,
    decrypted: Vec<u8>,
}

impl ReadBuffers {
    pub fn new() -> Self {
        Self { received: vec![0; READ_BUFFER_BYTES].into(), decrypted: Vec::new() }
    }
}

pub(super) struct ClientSocket {
    stream: TcpStream,
    session: Option<Box<ServerConnection>>,
    /// The part of a batched send that the kernel refused. It precedes the session's records.
    unsent: Box<[u8]>,
    /// Whether the write side closes once everything is sent.
    is_closing: bool,
}

impl ClientSocket {
    /// Takes a non-blocking `stream`, and the `session` whose handshake was completed on it.
    pub fn new(stream: std::net::TcpStream, session: Option<ServerConnection>) -> Self {
        let mut session = session.map(Box::new);
        // `write` bounds the session's buffer by itself.
        session.iter_mut().for_each(|session| session.set_buffer_limit(None));
        Self { stream: TcpStream::from_std(stream), session, unsent: Box::default(), is_closing: false }
    }

    /// Returns whether input may be buffered where no readiness event reports it.
    pub fn is_encrypted(&self) -> bool {
        self.session.is_some()
    }

    /// Sets the socket's options and registers it. With `user_timeout`, the kernel closes it when sent data
    /// stays unacknowledged for that long.
    pub fn register(
        &mut self,
        registry: &Registry,
        token: Token,
        user_timeout: Option<Duration>,
    ) -> io::Result<()> {
        configure_socket(&self.stream, user_timeout)?;
        registry.register(&mut self.stream, token, Interest::READABLE | Interest::WRITABLE)
    }

    /// Makes one system call, and returns the client's next bytes, which may be none.
    pub fn read<'a>(&mut self, buffers: &'a mut ReadBuffers) -> (&'a mut [u8], InputState) {
        let (byte_count, state) = match self.stream.read(&mut buffers.received) {
            Ok(READ_BUFFER_BYTES) => (READ_BUFFER_BYTES, InputState::Pending),
            // A short read emptied the socket, which saves the read that would only say so.
            Ok(byte_count @ 1..) => (byte_count, InputState::Drained),
            Err(error) if error.kind() == ErrorKind::WouldBlock => (0, InputState::Drained),
            Err(error) if error.kind() == ErrorKind::Interrupted => (0, InputState::Pending),
            Ok(0) | Err(_) => (0, InputState::Closed),
        };
        let received = &mut buffers.received[..byte_count];
        let Some(session) = &mut self.session else { return (received, state) };
        buffers.decrypted.clear();
        let is_open = decrypt_records(session, received, &mut buffers.decrypted).unwrap_or(false);
        // The input may have called for a record, such as an alert.
        let is_open = self.flush().is_ok() && is_open;
        (&mut buffers.decrypted, if is_open { state } else { InputState::Closed })
    }

    /// Returns how many of `bytes` were accepted. After a short write, a writable event follows.
    pub fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let mut accepted_bytes = 0;
        while accepted_bytes < bytes.len() && self.flush()? {
            let rest = &bytes[accepted_bytes..];
            accepted_bytes += match &mut self.session {
                Some(session) => session.writer().write(&rest[..rest.len().min(ENCRYPT_CHUNK_BYTES)])?,
                None => match write_once(|| self.stream.write(rest))? {
                    Some(byte_count) => byte_count,
                    None => break,
                },
            };
        }
        self.flush()?;
        Ok(accepted_bytes)
    }

    /// Returns whether bytes that were accepted have not reached the kernel.
    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty() || self.session.as_ref().is_some_and(|session| session.wants_write())
    }

    /// Returns an upper bound of those bytes.
    pub fn measure_unsent(&self) -> usize {
        let has_records = self.session.as_ref().is_some_and(|session| session.wants_write());
        self.unsent.len() + if has_records { ENCRYPT_CHUNK_BYTES } else { 0 }
    }

    /// Returns whether there are such bytes, or the kernel holds some for a client that has not stopped acknowledging.
    pub fn is_delivering(&self) -> bool {
        self.has_unsent()
            || read_tcp_info(self.as_fd()).is_some_and(|info| {
                (info.unsent_bytes > 0 || info.unacknowledged_count > 0) && !info.is_stalled
            })
    }

    /// Returns the part of `buffer` that must be sent for its part `plaintext`, after appending that if the
    /// socket is encrypted. The caller sends it before any other use.
    pub fn encode(&mut self, buffer: &mut Vec<u8>, plaintext: Range<usize>) -> io::Result<Range<usize>> {
        let Some(session) = &mut self.session else { return Ok(plaintext) };
        let start = buffer.len();
        session.writer().write_all(&buffer[plaintext])?;
        while session.wants_write() {
            session.write_tls(buffer)?;
        }
        Ok(start..buffer.len())
    }

    /// Takes over the end of the output of [`Self::encode`], which the caller has not sent.
    pub fn send_remainder(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty()
            && let Some(byte_count) = write_once(|| self.stream.write(bytes))?
        {
            bytes = &bytes[byte_count..];
        }
        self.unsent = bytes.into();
        Ok(())
    }

    /// Sends the bytes that were accepted but have not reached the kernel, and returns whether none remains.
    pub fn flush(&mut self) -> io::Result<bool> {
        while !self.unsent.is_empty() {
            let Some(byte_count) = write_once(|| self.stream.write(&self.unsent))? else { return Ok(false) };
            self.unsent = self.unsent[byte_count..].into();
        }
        while let Some(session) = self.session.as_mut().filter(|session| session.wants_write()) {
            if write_once(|| session.write_tls(&mut self.stream))?.is_none() {
                return Ok(false);
            }
        }
        if std::mem::take(&mut self.is_closing) {
            self.stream.shutdown(Shutdown::Write)?;
        }
        Ok(true)
    }

    /// Closes the write side, after everything that was accepted.
    pub fn close_output(&mut self) -> io::Result<()> {
        self.session.iter_mut().for_each(|session| session.send_close_notify());
        self.is_closing = true;
        self.flush().map(drop)
    }

    /// Closes the socket with a reset, which frees the kernel's buffers at once.
    pub fn reset(self) {
        // If the option fails, an ordinary close follows.
        drop(SockRef::from(&self.stream).set_linger(Some(Duration::ZERO)));
    }
}

impl AsFd for ClientSocket {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.stream.as_fd()
    }
}

/// Returns the number of bytes written, or `None` if the socket is full.
fn write_once(mut write: impl FnMut() -> io::Result<usize>) -> io::Result<Option<usize>> {
    loop {
        return match write() {
            Ok(0) => Err(ErrorKind::WriteZero.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => Ok(None),
            Err(error) if error.kind() == ErrorKind::Interrupted => continue,
            result => result.map(Some),
        };
    }
}

/// Appends the plaintext that the session holds and that `received` completes. Returns whether the client's
/// side is still open.
fn decrypt_records(
    session: &mut ServerConnection,
    mut received: &[u8],
    output: &mut Vec<u8>,
) -> io::Result<bool> {
    loop {
        let state = session.process_new_packets().map_err(io::Error::other)?;
        let mut reader = session.reader();
        while let Ok(chunk @ [_, ..]) = reader.fill_buf() {
            let byte_count = chunk.len();
            output.extend_from_slice(chunk);
            reader.consume(byte_count);
        }
        if state.peer_has_closed() {
            return Ok(false);
        }
        if received.is_empty() {
            // rustls shrinks the buffer that a large record has grown only when it next tries to read.
            drop(session.read_tls(&mut BlockedReader));
            return Ok(true);
        }
        session.read_tls(&mut received)?;
    }
}

struct BlockedReader;

impl Read for BlockedReader {
    fn read(&mut self, _buffer: &mut [u8]) -> io::Result<usize> {
        Err(ErrorKind::WouldBlock.into())
    }
}

/// Bounds what the kernel queues for a stalled client. Unlike a small `SO_SNDBUF`, the low-water mark does
/// not limit the bytes in flight, so it costs a distant client no bandwidth.
#[cfg(target_os = "linux")]
fn configure_socket(stream: &TcpStream, user_timeout: Option<Duration>) -> io::Result<()> {
    const MAX_UNSENT_BYTES: u32 = 32 << 10;
    let socket = SockRef::from(stream);
    socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES)?;
    user_timeout.map_or(Ok(()), |timeout| socket.set_tcp_user_timeout(Some(timeout)))
}

/// Other systems keep their default send buffers and retransmission timeouts.
#[cfg(not(target_os = "linux"))]
fn configure_socket(_stream: &TcpStream, _user_timeout: Option<Duration>) -> io::Result<()> {
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;
    use std::sync::Arc;

    use rustls::pki_types::PrivatePkcs8KeyDer;
    use rustls::{ClientConfig, ClientConnection, RootCertStore, ServerConfig};

    use super::*;

    #[test]
    #[allow(deprecated, reason = "ring is the only provider that is built")]
    fn a_blocked_tls_socket_holds_and_counts_one_record() {
        const MAX_PLAINTEXT_BYTES: usize = 16 << 10;
        let pair = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
        let mut roots = RootCertStore::empty();
        roots.add(pair.cert.der().clone()).unwrap();
        let client_config = ClientConfig::builder().with_root_certificates(roots).with_no_client_auth();
        let key = PrivatePkcs8KeyDer::from(pair.signing_key.serialize_der()).into();
        let server_config = ServerConfig::builder()
            .with_no_client_auth()
            .with_single_cert(vec![pair.cert.der().clone()], key);
        let mut client =
            ClientConnection::new(Arc::new(client_config), "localhost".try_into().unwrap()).unwrap();
        let mut server = ServerConnection::new(Arc::new(server_config.unwrap())).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut client_stream = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (mut stream, _) = listener.accept().unwrap();
        std::thread::scope(|scope| {
            scope.spawn(|| client.complete_io(&mut client_stream).unwrap());
            server.complete_io(&mut stream).unwrap();
        });

        stream.set_nonblocking(true).unwrap();
        let (mut socket, bytes) = (ClientSocket::new(stream, Some(server)), vec![0; 1 << 20]);
        while !socket.has_unsent() {
            socket.write(&bytes).unwrap();
        }
        assert_eq!(socket.measure_unsent(), MAX_PLAINTEXT_BYTES);
        let state = socket.session.unwrap().process_new_packets().unwrap();
        assert!(state.tls_bytes_to_write() <= MAX_PLAINTEXT_BYTES + 256);
    }
}
