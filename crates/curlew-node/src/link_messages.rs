//! Sends and receives the messages of a link between two processes.

use curlew_protocol::CodecError;
use curlew_protocol::link::LinkRequest;
use curlew_protocol::wire::{Layout, RequestEncoder, append_message};
use serde::Serialize;

use crate::transport::{Connection, MessageSender, Purpose};

/// Link messages are packed into one transport message until it has this size. The sending thread writes such a
/// message itself, and it has far fewer values than a node accepts from the gateway credential.
const TARGET_MESSAGE_BYTES: usize = 48 << 10;
const INITIAL_MESSAGE_BYTES: usize = 8 << 10;

/// Sends the requests of one link to another process.
pub(crate) struct RequestSender {
    sender: MessageSender,
    encoder: RequestEncoder,
}

impl RequestSender {
    pub fn new(connection: &Connection) -> Self {
        let is_restricted = connection.get_purpose() == Purpose::RestrictedLink;
        let encoder =
            if is_restricted { RequestEncoder::new_restricted() } else { RequestEncoder::default() };
        Self { sender: connection.get_sender(), encoder }
    }

    pub fn send_requests(&mut self, requests: Vec<LinkRequest>) {
        encode_and_send_messages(&self.sender, requests, |request, bytes| {
            self.encoder.append_request(request, bytes)
        });
    }

    pub fn close(&self) {
        self.sender.close();
    }
}

/// Sends control messages.
pub(crate) fn send_messages<Message: Serialize>(sender: &MessageSender, messages: &[Message]) {
    encode_and_send_messages(sender, messages, |message, bytes| {
        append_message(Layout::Tagged, message, bytes)
    });
}

/// Sends `messages`. `encode` appends one message to the bytes that have yet to be sent.
pub(crate) fn encode_and_send_messages<Message>(
    sender: &MessageSender,
    messages: impl IntoIterator<Item = Message>,
    mut encode: impl FnMut(Message, &mut Vec<u8>),
) {
    let (mut bytes, mut messages) =
        (Vec::with_capacity(INITIAL_MESSAGE_BYTES), messages.into_iter().peekable());
    while let Some(message) = messages.next() {
        encode(message, &mut bytes);
        let is_complete = messages.peek().is_none() || bytes.len() >= TARGET_MESSAGE_BYTES;
        // A failed send closes the connection, which its reader reports.
        if is_complete && sender.send(std::mem::take(&mut bytes)).is_err() {
            return;
        }
    }
}

/// Passes each transport message's messages to `handle_batch`, until `connection` ends.
pub(crate) fn receive_messages<Message>(
    connection: Connection,
    decode: fn(&[u8]) -> Result<Vec<Message>, CodecError>,
    mut handle_batch: impl FnMut(Vec<Message>),
) {
    let (remote, sender) = (connection.get_remote_name().clone(), connection.get_sender());
    let reason = connection.receive_messages(|bytes| match decode(&bytes) {
        Ok(messages) if !sender.is_closed() => handle_batch(messages),
        Ok(_) => {}
        Err(error) => {
            tracing::warn!(%remote, %error, "closing a gateway link after an unreadable message");
            sender.close();
        }
    });
    tracing::debug!(%remote, %reason, "a gateway link has closed");
}
