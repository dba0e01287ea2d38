//! Closes a restricted link on which the router's permits would not hold.

use std::sync::{Arc, OnceLock};

use curlew_gateway::{LinkSink, TokenVerifier};
use curlew_protocol::link::{LinkRequest, LinkResponse};

use crate::remote_sink::RemoteSink;

/// The sink of a restricted link. Its permits and live queries outlast the verification of their tokens, so it closes
/// the link when a key may have been removed. The gateway then presents its tokens again.
pub(crate) struct RestrictedSink {
    sink: RemoteSink,
    tokens: TokenVerifier,
    /// The generation of the keys before the link's first access check or live query.
    key_generation: OnceLock<u64>,
    /// Set once the link has asked for a relay. The leader trusts a relayed link, so it must carry only calls.
    relay_requested: OnceLock<()>,
}

impl RestrictedSink {
    pub fn new(sink: RemoteSink, tokens: TokenVerifier) -> Arc<Self> {
        Arc::new(Self { sink, tokens, key_generation: OnceLock::new(), relay_requested: OnceLock::new() })
    }

    /// Returns whether the link may send `request`, whose tokens have yet to be verified.
    pub fn admit_request(&self, request: &LinkRequest) -> bool {
        match request {
            LinkRequest::RelayToLeader => _ = self.relay_requested.set(()),
            LinkRequest::Access(_) | LinkRequest::Watch(_) => {
                self.key_generation.get_or_init(|| self.tokens.get_generation());
            }
            LinkRequest::StartStream { .. }
            | LinkRequest::Subscribe { .. }
            | LinkRequest::ReadHistory { .. } => {
                return self.relay_requested.get().is_none();
            }
            _ => {}
        }
        true
    }
}

impl LinkSink for RestrictedSink {
    fn deliver(&self, responses: Vec<LinkResponse>) {
        if self.key_generation.get().is_some_and(|generation| *generation != self.tokens.get_generation()) {
            return self.close();
        }
        self.sink.deliver(responses);
    }

    fn close(&self) {
        self.sink.close();
    }
}
