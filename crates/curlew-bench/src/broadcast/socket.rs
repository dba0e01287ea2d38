//! A listener's non-blocking connection, over TCP or TLS.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use mio::net::TcpStream;
use rustix::net::sockopt;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};

/// A stalled listener's share of the kernel's memory, which would otherwise grow as the generator's doing.
const STALLING_RECEIVE_BUFFER_BYTES: usize = 64 << 10;

/// Where listeners connect.
pub struct Server {
    pub address: SocketAddr,
    pub host: String,
    pub tls: Option<(Arc<ClientConfig>, ServerName<'static>)>,
}

pub struct Socket {
    pub stream: TcpStream,
    tls: Option<Box<ClientConnection>>,
    /// What a plain socket has not accepted yet.
    output: Vec<u8>,
}

/// Turns the errors that mean "later" into `None`.
fn ignore_blocking<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::NotConnected) => Ok(None),
        result => result.map(Some),
    }
}

impl Socket {
    pub fn connect(server: &Server, will_stall: bool) -> io::Result<Self> {
        let stream = TcpStream::connect(server.address)?;
        stream.set_nodelay(true)?;
        // Closing with a reset frees the source port at once, for the next run.
        sockopt::set_socket_linger(&stream, Some(Duration::ZERO))?;
        if will_stall {
            sockopt::set_socket_recv_buffer_size(&stream, STALLING_RECEIVE_BUFFER_BYTES)?;
        }
        let tls = server.tls.clone().map(|(config, name)| ClientConnection::new(config, name).map(Box::new));
        Ok(Self { stream, tls: tls.transpose().map_err(io::Error::other)?, output: Vec::new() })
    }

    pub fn has_output(&self) -> bool {
        self.tls.as_ref().map_or(!self.output.is_empty(), |tls| tls.wants_write())
    }

    /// Queues `bytes`, and writes as much of the queue as the socket accepts.
    pub fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        if let Some(tls) = &mut self.tls {
            tls.set_buffer_limit(None);
            tls.writer().write_all(bytes)?;
            while tls.wants_write() && ignore_blocking(tls.write_tls(&mut self.stream))?.is_some() {}
            return Ok(());
        }
        self.output.extend_from_slice(bytes);
        while !self.output.is_empty() {
            let Some(length) = ignore_blocking(self.stream.write(&self.output))? else { break };
            self.output = self.output.split_off(length);
        }
        Ok(())
    }

    /// Reads once, and returns the plaintext and whether the socket may hold more. The end of the stream is
    /// an error.
    pub fn receive_bytes<'a>(&mut self, buffers: &'a mut ReadBuffers) -> io::Result<(&'a [u8], bool)> {
        let length = match ignore_blocking(self.stream.read(&mut buffers.received))? {
            Some(0) => return Err(ErrorKind::UnexpectedEof.into()),
            length => length.unwrap_or(0),
        };
        let (mut received, has_more) = (&buffers.received[..length], length == buffers.received.len());
        let Some(tls) = &mut self.tls else { return Ok((received, has_more)) };
        buffers.decrypted.clear();
        while !received.is_empty() && tls.read_tls(&mut received)? > 0 {
            tls.process_new_packets().map_err(io::Error::other)?;
            ignore_blocking(tls.reader().read_to_end(&mut buffers.decrypted))?;
        }
        if tls.wants_write() {
            self.send_bytes(&[])?;
        }
        Ok((&buffers.decrypted, has_more))
    }
}

/// The buffers that all sockets of a worker share, so that they stay in the processor's cache.
pub struct ReadBuffers {
    received: Vec<u8>,
    decrypted: Vec<u8>,
}

impl Default for ReadBuffers {
    fn default() -> Self {
        Self { received: vec![0; 128 << 10], decrypted: Vec::new() }
    }
}
