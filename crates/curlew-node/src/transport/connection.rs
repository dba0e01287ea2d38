//! An established connection, and its receiving loop.

use std::io::BufReader;
use std::net::TcpStream;
use std::sync::Arc;

use curlew_types::{ClusterVersion, NodeName, Release};

use super::config::TransportConfig;
use super::handshake::Session;
use super::purpose::Purpose;
use super::record::Decoder;
use super::{MessageSender, TransportError};

const READ_BUFFER_BYTES: usize = 128 << 10;

/// A reliable, ordered, authenticated stream of messages in both directions. Dropping it closes it.
pub struct Connection {
    pub(super) socket: Arc<TcpStream>,
    remote_name: NodeName,
    remote_release: Release,
    purpose: Purpose,
    version: ClusterVersion,
    pub(super) decoder: Decoder,
    sender: MessageSender,
}

impl Connection {
    pub(super) fn start(config: &TransportConfig, session: Session) -> Result<Self, TransportError> {
        let Session { socket, remote, encoder, decoder, purpose } = session;
        let version = remote.negotiate_version(config)?;
        socket.set_read_timeout(Some(config.idle_timeout))?;
        let sender = MessageSender::start(config, Arc::clone(&socket), encoder)?;
        Ok(Self {
            socket,
            remote_release: remote.get_release(),
            remote_name: remote.name,
            purpose,
            version,
            decoder,
            sender,
        })
    }

    /// Returns the name of the node or gateway at the other end.
    pub fn get_remote_name(&self) -> &NodeName {
        &self.remote_name
    }

    /// Returns the release of the other end.
    pub fn get_remote_release(&self) -> &Release {
        &self.remote_release
    }

    /// Returns what the connection was authenticated for.
    pub fn get_purpose(&self) -> Purpose {
        self.purpose
    }

    /// Returns the newest cluster version that both ends support.
    pub fn get_version(&self) -> ClusterVersion {
        self.version
    }

    /// Blocks until the next message arrives.
    pub fn receive_message(&mut self) -> Result<Vec<u8>, TransportError> {
        self.decoder.read_message(&mut &*self.socket)
    }

    /// Returns a handle that sends on this connection, or closes it.
    pub fn get_sender(&self) -> MessageSender {
        self.sender.clone()
    }

    /// Calls `handle_message` on this thread for each message until the connection ends, and returns why
    /// it ended. While `handle_message` blocks, the other end's queue fills.
    pub fn receive_messages(self, handle_message: impl FnMut(Vec<u8>)) -> TransportError {
        self.receive_admitted_messages(|_| Ok(()), handle_message)
    }

    /// Like [`Self::receive_messages`]. `admit_length` gets each message's length before its body is read, and its
    /// result is dropped after `handle_message`.
    pub fn receive_admitted_messages<Guard>(
        mut self,
        mut admit_length: impl FnMut(usize) -> Result<Guard, TransportError>,
        mut handle_message: impl FnMut(Vec<u8>),
    ) -> TransportError {
        let mut input = BufReader::with_capacity(READ_BUFFER_BYTES, &*self.socket);
        let mut read_message = || {
            let length = self.decoder.read_length(&mut input)?;
            Ok((admit_length(length)?, self.decoder.read_body(&mut input, length)?))
        };
        loop {
            match read_message() {
                Ok((_guard, message)) => handle_message(message),
                Err(error) => return self.sender.take_close_reason().unwrap_or(error),
            }
        }
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.sender.close();
    }
}
