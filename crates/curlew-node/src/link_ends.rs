//! The destinations of one link's messages.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use curlew_gateway::LinkSink;
use curlew_protocol::wire::decode_responses;
use parking_lot::Mutex;

use crate::link_messages::{RequestSender, receive_messages};
use crate::transport::{TransportConfig, dial_relayed_link};

/// Where a link's responses go, and its requests if this node only relays it.
pub(crate) struct LinkEnds {
    pub sink: Arc<dyn LinkSink>,
    /// `None` once the link has closed without having been relayed.
    pub relay: OnceLock<Option<Mutex<RequestSender>>>,
    has_relay_thread: AtomicBool,
}

impl LinkEnds {
    pub fn new(sink: Arc<dyn LinkSink>) -> Self {
        Self { sink, relay: OnceLock::new(), has_relay_thread: AtomicBool::new(false) }
    }

    /// Connects the link to the node at `address`, on a thread that lasts as long as the link.
    pub fn start_relay(self: Arc<Self>, config: TransportConfig, address: String) {
        if self.has_relay_thread.swap(true, Ordering::Relaxed) {
            return;
        }
        let sink = Arc::clone(&self.sink);
        let run_relay = move || {
            match dial_relayed_link(&config, &address) {
                Ok(connection) if self.relay.set(Some(RequestSender::new(&connection).into())).is_ok() => {
                    receive_messages(connection, decode_responses, |responses| self.sink.deliver(responses));
                }
                Ok(_) => {}
                Err(error) => tracing::debug!(%address, %error, "cannot relay a link to the leader"),
            }
            self.sink.close();
        };
        if let Err(error) = std::thread::Builder::new().name("link-relay".to_owned()).spawn(run_relay) {
            tracing::warn!(%error, "cannot start the thread of a relayed link");
            sink.close();
        }
    }
}
