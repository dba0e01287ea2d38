//! How a gateway reaches nodes. The process that hosts it supplies the transport.

use std::os::fd::AsFd;
use std::sync::Arc;

use curlew_protocol::link::{LinkRequest, LinkResponse};

/// The node at the other end of a link.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum LinkTarget {
    /// The node that embeds the gateway.
    Local,
    /// The node with this `HOST:PORT` peer address.
    Remote(Arc<str>),
}

/// Opens links. Each shard of a gateway holds its own, and may hold several to one node.
pub trait Connector: Send + Sync {
    /// Starts to open a link, without blocking. A failure is reported by [`LinkSink::close`].
    fn connect(&self, target: LinkTarget, sink: Arc<dyn GatewaySink>) -> Box<dyn LinkSender>;
}

/// The gateway's end of a link. Dropping it closes the link.
pub trait LinkSender: Send {
    /// Queues `requests` without blocking, also while the link is still opening. They are delivered
    /// in order, or the link closes.
    fn send(&mut self, requests: Vec<LinkRequest>);
}

/// Receives a link's responses. It is callable from any thread, never blocks, and wakes the gateway.
pub trait LinkSink: Send + Sync {
    /// Passes the next responses to the gateway.
    fn deliver(&self, responses: Vec<LinkResponse>);

    /// Reports that the link has closed or could not be opened. Later calls have no effect.
    fn close(&self);
}

/// A gateway's own [`LinkSink`], which can also read a link's socket on the gateway's thread.
pub trait GatewaySink: LinkSink {
    /// Hands over the receiving half of a link that has opened. It takes the place of [`LinkSink::deliver`].
    fn attach_reader(&self, reader: Box<dyn LinkReader>);
}

/// The receiving half of a link, which the gateway reads whenever its descriptor becomes readable.
pub trait LinkReader: AsFd + Send {
    /// Reads once without blocking, and passes on the responses that are then complete.
    fn read_responses(&mut self, handle_response: &mut dyn FnMut(LinkResponse)) -> InputState;

    /// Returns whether the start of a further response has been read.
    fn has_partial_response(&self) -> bool;
}

/// What follows the bytes of a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InputState {
    /// Nothing until the next readiness event.
    Drained,
    /// Possibly more input.
    Pending,
    /// The end of the connection.
    Closed,
}
