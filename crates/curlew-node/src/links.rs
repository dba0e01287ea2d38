//! A node's end of its gateways' links: opening them, passing on their requests, and relaying them.

use std::sync::Arc;

use curlew_gateway::delegation::{Refusal, check_request};
use curlew_gateway::token::read_unix_time_ms;
use curlew_gateway::{LinkSender, LinkSink, TokenVerifier};
use curlew_protocol::link::LinkRequest;
use curlew_protocol::wire::RequestDecoder;
use curlew_replica::{LinkId, Outbox, Output, RouterInput};

use crate::credential_budget::{CredentialBudget, MAX_VALUE_COUNT, UNCOUNTED_BYTES};
use crate::dispatcher::Dispatcher;
use crate::link_ends::LinkEnds;
use crate::link_messages::send_messages;
use crate::remote_sink::RemoteSink;
use crate::restricted_link::RestrictedSink;
use crate::token_checks::serve_token_checks;
use crate::transport::{Connection, PolledConnection, Purpose};

/// An open link. Dropping it closes the link.
pub(crate) struct NodeLink {
    id: LinkId,
    ends: Arc<LinkEnds>,
    dispatcher: Arc<Dispatcher>,
    /// The encoded size of the requests since the reader last waited for the router.
    undrained_bytes: usize,
}

impl NodeLink {
    /// Opens a link whose responses go to `sink`.
    pub fn open(dispatcher: &Arc<Dispatcher>, sink: Arc<dyn LinkSink>) -> Self {
        let ends = Arc::new(LinkEnds::new(sink));
        let id = dispatcher.register_link(Arc::clone(&ends));
        dispatcher.wake_threads(dispatcher.deliver_input(Output::Router(RouterInput::LinkOpened(id))));
        Self { id, ends, dispatcher: Arc::clone(dispatcher), undrained_bytes: 0 }
    }

    /// Opens the link of `connection`, and tells the router which gateway it belongs to.
    fn open_remote(dispatcher: &Arc<Dispatcher>, connection: &Connection, sink: Arc<dyn LinkSink>) -> Self {
        let link = Self::open(dispatcher, sink);
        // The relaying node reports the gateway of a relayed link.
        if connection.get_purpose() != Purpose::RelayedLink {
            let (name, release) =
                (connection.get_remote_name().clone(), connection.get_remote_release().clone());
            let input = Output::Router(RouterInput::GatewayIdentified(link.id, name, release));
            dispatcher.wake_threads(dispatcher.deliver_input(input));
        }
        link
    }

    pub fn get_id(&self) -> LinkId {
        self.id
    }

    /// Counts delivered requests of `size_bytes`, and blocks for the router after each `max_undrained_bytes`.
    pub fn pace_reader(&mut self, size_bytes: usize, max_undrained_bytes: usize) {
        self.undrained_bytes += size_bytes;
        if self.undrained_bytes >= max_undrained_bytes {
            self.undrained_bytes = 0;
            self.dispatcher.router.wait_until_drained();
        }
    }

    /// See [`LinkReceiver::receive_requests`](curlew_replica::LinkReceiver::receive_requests).
    pub fn receive_requests(&self, requests: Vec<LinkRequest>, outbox: &mut Outbox) {
        match self.ends.relay.get() {
            Some(Some(leader)) => leader.lock().send_requests(requests),
            _ => self.dispatcher.receiver.receive_requests(
                self.dispatcher.read_clocks().monotonic,
                self.id,
                requests,
                outbox,
            ),
        }
    }
}

impl Drop for NodeLink {
    fn drop(&mut self) {
        self.ends.relay.get_or_init(|| None).iter().for_each(|leader| leader.lock().close());
        self.dispatcher.unregister_link(self.id);
        self.dispatcher
            .wake_threads(self.dispatcher.deliver_input(Output::Router(RouterInput::LinkClosed(self.id))));
    }
}

/// A link whose requests arrive on a thread that must not run queries: a shard of the embedded gateway.
pub(crate) struct HandOffLink {
    link: NodeLink,
    outbox: Outbox,
}

impl HandOffLink {
    pub fn open(dispatcher: &Arc<Dispatcher>, sink: Arc<dyn LinkSink>) -> Self {
        Self { link: NodeLink::open(dispatcher, sink), outbox: dispatcher.create_outbox() }
    }
}

impl LinkSender for HandOffLink {
    fn send(&mut self, requests: Vec<LinkRequest>) {
        let dispatcher = &self.link.dispatcher;
        dispatcher.receiver.count_embedded_calls(&requests);
        self.link.receive_requests(requests, &mut self.outbox);
        dispatcher.receiver.get_query_queue().wake_worker(&mut self.outbox);
        dispatcher.run_steps(dispatcher.deliver_outputs(&mut self.outbox));
    }
}

/// Serves a link that a gateway in another process has opened. It may block until the link closes.
pub(crate) fn serve_remote_link(
    dispatcher: &Arc<Dispatcher>,
    tokens: &TokenVerifier,
    budget: &Arc<CredentialBudget>,
    connection: Connection,
) {
    match connection.get_purpose() {
        Purpose::GatewayLink | Purpose::RelayedLink => {
            let link = NodeLink::open_remote(
                dispatcher,
                &connection,
                Arc::new(RemoteSink::new(connection.get_sender(), None)),
            );
            if let Err(error) = dispatcher.poller.add_link(PolledConnection::new(connection), link) {
                tracing::warn!(%error, "cannot poll a gateway's link");
            }
        }
        Purpose::TokenChecks => {
            let is_serving =
                || dispatcher.receiver.get_serving_version(dispatcher.read_clocks().monotonic).is_some();
            budget.serve_connection(connection, |connection| {
                serve_token_checks(tokens, budget, is_serving, connection)
            })
        }
        _ => budget.serve_connection(connection, |connection| {
            serve_restricted_link(dispatcher, tokens, budget, connection)
        }),
    }
}

/// Serves a link of the gateway credential on this thread, and verifies the token of each request.
fn serve_restricted_link(
    dispatcher: &Arc<Dispatcher>,
    tokens: &TokenVerifier,
    budget: &Arc<CredentialBudget>,
    connection: Connection,
) {
    let (sender, mut decoder) = (connection.get_sender(), RequestDecoder::new_restricted(MAX_VALUE_COUNT));
    let sink = RestrictedSink::new(RemoteSink::new(sender.clone(), Some(Arc::clone(budget))), tokens.clone());
    let mut link = NodeLink::open_remote(dispatcher, &connection, Arc::clone(&sink) as Arc<dyn LinkSink>);
    dispatcher.wake_threads(dispatcher.deliver_input(Output::Router(RouterInput::LinkRestricted(link.id))));
    let mut outbox = dispatcher.create_outbox();
    budget.receive_bytes(connection, |bytes| {
        let (mut requests, now_ms) = (decoder.decode_requests(bytes)?, read_unix_time_ms());
        requests.retain_mut(|request| {
            if !sink.admit_request(request) {
                sender.close();
                return false;
            }
            let Err(refusal) = check_request(tokens, request, now_ms) else { return true };
            match refusal {
                Refusal::Respond(response) => send_messages(&sender, &[response]),
                Refusal::Partial(response) => {
                    send_messages(&sender, &[response]);
                    return true;
                }
                Refusal::CloseLink => sender.close(),
            }
            false
        });
        link.receive_requests(requests, &mut outbox);
        dispatcher.receiver.get_query_queue().wake_worker(&mut outbox);
        dispatcher.wake_threads(dispatcher.deliver_outputs(&mut outbox));
        // The budget covers the decoded requests only until this closure returns.
        link.pace_reader(bytes.len(), UNCOUNTED_BYTES);
        Ok(())
    });
}
