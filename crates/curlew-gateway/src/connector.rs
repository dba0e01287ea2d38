//! How a gateway reaches nodes. The process that hosts it supplies the transport.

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
    fn connect(&self, target: LinkTarget, sink: Arc<dyn LinkSink>) -> Box<dyn LinkSender>;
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
