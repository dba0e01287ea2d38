//! The event loop that reads the peers' connections, and runs what their messages cause.
//!
//! Its threads all wait on one `epoll`. The thread that reads an append runs the driver, syncs the log and sends
//! the acknowledgement. The thread that learns of a commit applies the entries and runs the router. So no step of
//! a round waits for another thread to wake. See journal/peer-loop.md.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::TokenVerifier;
use curlew_replica::{DriverInput, Output, PeerMessage};
use curlew_types::NodeName;

use crate::credential_budget::CredentialBudget;
use crate::dispatcher::{Dispatcher, PendingSteps};
use crate::links::serve_remote_link;
use crate::spawn::spawn_thread;
use crate::transport::{Connection, ConnectionPoller, Lane, TransportError, TransportHandler};

/// Only one thread at a time runs each of the log writer, the applier and the router. With one more, heartbeats
/// and votes wait for none of them.
const THREAD_COUNT: usize = 4;

/// Passes what arrives at the peer port to the machines.
pub(crate) struct PeerLoop {
    dispatcher: Arc<Dispatcher>,
    tokens: TokenVerifier,
    budget: Arc<CredentialBudget>,
    poller: ConnectionPoller,
    idle_timeout: Duration,
}

impl PeerLoop {
    /// Starts the loop's threads, which run until the process exits.
    pub fn start(
        dispatcher: &Arc<Dispatcher>,
        tokens: TokenVerifier,
        budget: CredentialBudget,
        idle_timeout: Duration,
    ) -> io::Result<Arc<Self>> {
        let (dispatcher, poller) = (Arc::clone(dispatcher), ConnectionPoller::new()?);
        let peer_loop = Arc::new(Self { dispatcher, tokens, budget: Arc::new(budget), poller, idle_timeout });
        for _ in 0..THREAD_COUNT {
            let peer_loop = Arc::clone(&peer_loop);
            spawn_thread("peer-loop", move || peer_loop.run_thread());
        }
        Ok(peer_loop)
    }

    fn run_thread(&self) -> ! {
        loop {
            let mut pending = PendingSteps::default();
            let loss_delays = self
                .poller
                .read_messages(|peer, message| pending = pending.merge(self.deliver_message(peer, message)));
            for (peer, delay) in loss_delays {
                let input = Output::Driver(DriverInput::PeerLossDelay(peer, delay));
                pending = pending.merge(self.dispatcher.deliver_input(input));
            }
            self.dispatcher.run_blocking_steps(pending);
        }
    }

    fn deliver_message(&self, peer: &NodeName, message: &[u8]) -> PendingSteps {
        match PeerMessage::decode(message) {
            Ok(message) => self.dispatcher.deliver_input(message.route(peer.clone())),
            Err(error) => {
                tracing::warn!(%peer, %error, "dropped a peer's message");
                PendingSteps::default()
            }
        }
    }
}

impl TransportHandler for PeerLoop {
    fn serve_peer_connection(&self, lane: Lane, connection: Connection) -> TransportError {
        if lane != Lane::Bulk {
            return self.poller.serve_connection(connection, self.idle_timeout);
        }
        // A checkpoint's connections are decrypted in parallel, and delay no round.
        let peer = connection.get_remote_name().clone();
        connection
            .receive_messages(|message| self.dispatcher.wake_threads(self.deliver_message(&peer, &message)))
    }

    fn handle_peer_disconnected(&self, peer: &NodeName) {
        let input = Output::Driver(DriverInput::PeerDisconnected(peer.clone()));
        self.dispatcher.wake_threads(self.dispatcher.deliver_input(input));
    }

    fn handle_incompatible_peer(&self, peer: &NodeName) {
        let input = Output::Driver(DriverInput::PeerIncompatible(peer.clone()));
        self.dispatcher.wake_threads(self.dispatcher.deliver_input(input));
    }

    fn handle_verified_address(&self, peer: &NodeName, address: &str) {
        let input = Output::Driver(DriverInput::PeerAddressVerified(peer.clone(), address.to_owned()));
        self.dispatcher.wake_threads(self.dispatcher.deliver_input(input));
    }

    fn serve_gateway_link(&self, link: Connection) {
        serve_remote_link(&self.dispatcher, &self.tokens, &self.budget, link);
    }
}
