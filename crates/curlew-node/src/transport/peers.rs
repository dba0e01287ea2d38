//! Keeps a node connected to its peers, and routes messages to them by name.
//!
//! A connection carries both directions, so acknowledgements ride on replies, and a peer is reachable
//! the moment that it connects. Either end dials a connection that is missing. If both do so at once,
//! both connections stay open, and both ends send on the one that the lower name dialed.

use std::collections::BTreeMap;
use std::io;
use std::net::TcpListener;
use std::sync::{Arc, Once};
use std::time::{Duration, Instant};

use curlew_types::NodeName;
use parking_lot::{Condvar, Mutex};

use super::config::TransportConfig;
use super::handshake::{self, Session};
use super::lane::{CONNECTION_COUNT, ConnectionIndex, Lane};
use super::listener::Listener;
use super::purpose::Purpose;
use super::sender::spawn_thread;
use super::{Connection, MessageSender, OutgoingMessage, SendError, TransportError, exit_watch};

/// The time between dials doubles from the first value to the second.
const MIN_DIAL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_DIAL_INTERVAL: Duration = Duration::from_millis(250);

/// Receives what arrives at the peer port. Every method runs on a connection's own thread.
pub trait TransportHandler: Send + Sync + 'static {
    /// Reads a peer's connection or has a [`ConnectionPoller`](super::ConnectionPoller) do so. Blocks until it
    /// ends, and returns why.
    fn serve_peer_connection(&self, lane: Lane, connection: Connection) -> TransportError;

    /// Reports that the `Control` and `Replication` connections to `peer` have all closed or timed out, after
    /// their last message.
    fn handle_peer_disconnected(&self, peer: &NodeName);

    /// Reports a handshake with `peer` that found no common cluster version. Each further dial repeats it.
    fn handle_incompatible_peer(&self, _peer: &NodeName) {}

    /// Reports that a connected `peer` answers at `address`: its listed one, or else the one that it advertises.
    fn handle_verified_address(&self, _peer: &NodeName, _address: &str) {}

    /// Serves a gateway's link, usually by calling [`Connection::receive_messages`] on this thread.
    fn serve_gateway_link(&self, link: Connection);
}

/// A node's peer port and its connections. Dropping it closes them all, gateway links included.
///
/// Messages on one connection arrive in order while it lasts. Around a reconnect they may be lost
/// or reordered, but never duplicated.
pub struct PeerTransport {
    shared: Arc<SharedTransport>,
    _listener: Listener,
}

struct SharedTransport {
    config: TransportConfig,
    handler: Arc<dyn TransportHandler>,
    state: Mutex<TransportState>,
    /// Wakes the dialers when an address changes or a connection opens or closes.
    has_changed: Condvar,
}

#[derive(Default)]
struct TransportState {
    /// The listed peers. Each has one dialer thread for each connection.
    targets: BTreeMap<NodeName, Arc<DialTarget>>,
    /// The connected peers, listed or not.
    routes: BTreeMap<NodeName, Route>,
    gateway_links: Vec<MessageSender>,
    is_stopped: bool,
}

struct DialTarget {
    name: NodeName,
    address: String,
    last_error: Mutex<Option<String>>,
    /// Starts the dialers of `Lane::Bulk`'s further connections.
    bulk_dialers: Once,
}

#[derive(Default)]
struct Route {
    advertised_address: Option<String>,
    /// For each index, the connection that the lower name dialed, then the one that the higher dialed.
    senders: [[Option<MessageSender>; 2]; CONNECTION_COUNT],
    bulk_message_count: usize,
}

impl PeerTransport {
    /// Returns the configuration that it was started with.
    pub fn get_config(&self) -> &TransportConfig {
        &self.shared.config
    }

    /// Starts accepting peers and gateway links on `socket`.
    pub fn start(
        config: TransportConfig,
        socket: TcpListener,
        handler: Arc<dyn TransportHandler>,
    ) -> io::Result<Self> {
        let shared = Arc::new(SharedTransport {
            config,
            handler,
            state: Mutex::default(),
            has_changed: Condvar::new(),
        });
        let acceptor = Arc::clone(&shared);
        let listener = Listener::start(shared.config.clone(), socket, move |session| {
            acceptor.serve_session(session, false)
        })?;
        Ok(Self { shared, _listener: listener })
    }

    /// Replaces the list of peers to dial, given as name and `HOST:PORT`. This node's own name is ignored.
    ///
    /// Open connections stay open, and a peer that is not listed can still connect and be answered.
    pub fn set_peers(&self, peers: impl IntoIterator<Item = (NodeName, String)>) -> io::Result<()> {
        let mut addresses: BTreeMap<_, _> = peers.into_iter().collect();
        addresses.remove(&self.shared.config.name);
        let mut state = self.shared.state.lock();
        state.targets.retain(|name, target| addresses.get(name) == Some(&target.address));
        self.shared.has_changed.notify_all();
        addresses.retain(|name, _| !state.targets.contains_key(name));
        for (name, address) in addresses {
            let (last_error, bulk_dialers) = (Mutex::default(), Once::new());
            let target = Arc::new(DialTarget { name: name.clone(), address, last_error, bulk_dialers });
            for lane in Lane::ALL {
                self.spawn_dialer(&target, lane.get_first_connection())?;
            }
            let (shared, watched_target) = (Arc::clone(&self.shared), Arc::clone(&target));
            spawn_thread("net-exit-watch", move || shared.run_exit_watch(&watched_target))?;
            state.targets.insert(name, target);
        }
        Ok(())
    }

    fn spawn_dialer(&self, target: &Arc<DialTarget>, index: ConnectionIndex) -> io::Result<()> {
        let (shared, target) = (Arc::clone(&self.shared), Arc::clone(target));
        spawn_thread("net-dialer", move || shared.run_dialer(&target, index)).map(drop)
    }

    /// Sends `message` to `peer` without blocking. On an error the message is dropped.
    pub fn send(&self, peer: &str, lane: Lane, message: impl Into<OutgoingMessage>) -> Result<(), SendError> {
        let sender = match lane {
            Lane::Bulk => self.choose_bulk_sender(peer),
            _ => self.shared.state.lock().find_sender(peer, lane.get_first_connection()).cloned(),
        };
        sender.ok_or(SendError::Disconnected)?.send_or_drop(message.into())
    }

    /// Returns the open connections of `Lane::Bulk` in turn. The first call for `peer` dials all of them.
    fn choose_bulk_sender(&self, peer: &str) -> Option<MessageSender> {
        let indexes = Lane::Bulk.get_connection_range().map(ConnectionIndex);
        let target = self.shared.state.lock().targets.get(peer).cloned();
        if let Some(target) = &target {
            target.bulk_dialers.call_once(|| {
                if let Err(error) =
                    indexes.clone().skip(1).try_for_each(|index| self.spawn_dialer(target, index))
                {
                    tracing::warn!(%peer, %error, "cannot open more connections for a checkpoint transfer");
                }
            });
        }
        let mut state = self.shared.state.lock();
        let route = state.routes.get_mut(peer)?;
        route.bulk_message_count += 1;
        let turn = route.bulk_message_count;
        let senders = Vec::from_iter(indexes.filter_map(|index| state.find_sender(peer, index)));
        Some(senders[turn.checked_rem(senders.len())?].clone())
    }

    /// Sends `message` on [`Lane::Control`] to every connected peer that has room for it.
    pub fn broadcast(&self, message: &[u8]) {
        let peers: Vec<_> = self.shared.state.lock().routes.keys().cloned().collect();
        for peer in peers {
            let _ = self.send(&peer, Lane::Control, message.to_vec());
        }
    }

    /// Returns whether `lane` has an open connection to `peer`.
    pub fn is_connected(&self, peer: &str, lane: Lane) -> bool {
        self.shared.state.lock().find_sender(peer, lane.get_first_connection()).is_some()
    }

    /// Returns the address that a connected `peer` gave in its handshake.
    pub fn get_advertised_address(&self, peer: &str) -> Option<String> {
        self.shared.state.lock().routes.get(peer)?.advertised_address.clone()
    }

    /// Returns why the last dial to a listed, disconnected `peer` failed.
    pub fn get_dial_error(&self, peer: &str) -> Option<String> {
        let state = self.shared.state.lock();
        let is_connected = state.find_sender(peer, Lane::Control.get_first_connection()).is_some();
        let target = state.targets.get(peer).filter(|_| !is_connected)?;
        target.last_error.lock().clone()
    }
}

impl Drop for PeerTransport {
    fn drop(&mut self) {
        let mut state = self.shared.state.lock();
        state.is_stopped = true;
        state.targets.clear();
        let peer_senders = state.routes.values().flat_map(|route| route.senders.iter().flatten().flatten());
        peer_senders.chain(&state.gateway_links).for_each(MessageSender::close);
        self.shared.has_changed.notify_all();
    }
}

impl TransportState {
    fn is_current(&self, target: &Arc<DialTarget>) -> bool {
        self.targets.get(&target.name).is_some_and(|current| Arc::ptr_eq(current, target))
    }

    fn find_sender(&self, peer: &str, index: ConnectionIndex) -> Option<&MessageSender> {
        self.routes.get(peer)?.senders[index.0].iter().flatten().next()
    }

    /// Removes `sender` unless it was replaced, and returns whether that left `index` without a connection.
    fn remove_sender(&mut self, peer: &str, index: ConnectionIndex, sender: &MessageSender) -> bool {
        let Some(route) = self.routes.get_mut(peer) else { return false };
        let mut slots = route.senders[index.0].iter_mut();
        let was_removed = slots.any(|slot| slot.take_if(|other| other.is_same_connection(sender)).is_some());
        if route.senders.iter().flatten().all(Option::is_none) {
            self.routes.remove(peer);
        }
        was_removed && self.find_sender(peer, index).is_none()
    }
}

impl SharedTransport {
    fn run_dialer(&self, target: &Arc<DialTarget>, index: ConnectionIndex) {
        let mut dial_interval = MIN_DIAL_INTERVAL;
        let mut next_dial = Instant::now();
        while self.wait_until_dial_is_due(target, index, next_dial) {
            // An interval that counts from the start of an attempt adds nothing to one that timed out.
            next_dial = Instant::now() + dial_interval;
            let result = handshake::dial(
                &self.config,
                &target.address,
                Purpose::Peer(index),
                Some(target.name.clone()),
            )
            .and_then(|session| self.serve_session(session, true));
            let has_lasted = result.is_ok() && Instant::now() > next_dial;
            dial_interval =
                if has_lasted { MIN_DIAL_INTERVAL } else { MAX_DIAL_INTERVAL.min(dial_interval * 2) };
            if index.get_lane() == Lane::Control {
                target.record_error(result.err());
            }
        }
    }

    /// Closes the connections to `target` as soon as its process has died. A watch lasts no longer than the `Control`
    /// connection, so that one to an earlier process never closes the connections to its successor.
    ///
    /// Its dial also verifies the peer's address, which a connection that the peer has dialed does not.
    fn run_exit_watch(&self, target: &Arc<DialTarget>) {
        let dial = |address: &str| {
            handshake::dial(&self.config, address, Purpose::ExitWatch, Some(target.name.clone()))
        };
        let mut verified_address = None;
        loop {
            let mut state = self.state.lock();
            let control = loop {
                if !state.is_current(target) {
                    return;
                }
                match state.find_sender(&target.name, Lane::Control.get_first_connection()) {
                    Some(sender) => break sender.clone(),
                    None => self.has_changed.wait(&mut state),
                }
            };
            let advertised_address = state.routes[&target.name].advertised_address.clone();
            drop(state);
            let result = dial(&target.address);
            let is_new = |address: &String| verified_address.as_ref() != Some(address);
            let answering_address = match result {
                Ok(_) => Some(target.address.clone()).filter(is_new),
                Err(_) => advertised_address
                    .filter(|address| *address != target.address && is_new(address) && dial(address).is_ok()),
            };
            if let Some(address) = answering_address.filter(|_| self.state.lock().is_current(target)) {
                self.handler.handle_verified_address(&target.name, &address);
                verified_address = Some(address);
            }
            let is_obsolete = || control.is_closed() || !self.state.lock().is_current(target);
            if let Ok(session) = result
                && exit_watch::wait_for_close(&session.socket, self.config.keepalive_interval, is_obsolete)
                && let Some(route) = self.state.lock().routes.get(&target.name)
            {
                route.senders.iter().flatten().flatten().for_each(MessageSender::close);
            }
            std::thread::sleep(MAX_DIAL_INTERVAL);
        }
    }

    /// Waits until `index` has no connection and `next_dial` has passed. Returns false if `target` is obsolete.
    fn wait_until_dial_is_due(
        &self,
        target: &Arc<DialTarget>,
        index: ConnectionIndex,
        next_dial: Instant,
    ) -> bool {
        let mut state = self.state.lock();
        while state.is_current(target) {
            if state.find_sender(&target.name, index).is_some() {
                self.has_changed.wait(&mut state);
            } else if Instant::now() < next_dial {
                self.has_changed.wait_until(&mut state, next_dial);
            } else {
                return true;
            }
        }
        false
    }

    /// Registers the connection, and reads it on this thread until it ends.
    fn serve_session(&self, session: Session, is_dialer: bool) -> Result<(), TransportError> {
        let (purpose, advertised_address) = (session.purpose, session.remote.advertised_address.clone());
        if purpose == Purpose::ExitWatch {
            return Ok(exit_watch::hold_socket(&session.socket, self.config.idle_timeout)?);
        }
        if matches!(purpose, Purpose::Peer(_)) && session.remote.negotiate_version(&self.config).is_err() {
            self.handler.handle_incompatible_peer(&session.remote.name);
        }
        let connection = Connection::start(&self.config, session)?;
        let (peer, sender) = (connection.get_remote_name().clone(), connection.get_sender());
        let mut state = self.state.lock();
        if state.is_stopped {
            return Ok(());
        }
        let Purpose::Peer(index) = purpose else {
            state.gateway_links.retain(|link| !link.is_closed());
            state.gateway_links.push(sender);
            drop(state);
            self.handler.serve_gateway_link(connection);
            return Ok(());
        };
        let route = state.routes.entry(peer.clone()).or_default();
        route.advertised_address = advertised_address;
        let slot = usize::from(is_dialer != (self.config.name < peer));
        // An end dials only when it has no connection, so its earlier one is dead.
        if let Some(replaced) = route.senders[index.0][slot].replace(sender.clone()) {
            replaced.close();
        }
        drop(state);
        self.has_changed.notify_all();

        let lane = index.get_lane();
        tracing::debug!(%peer, ?lane, "connected to a peer");
        let reason = self.handler.serve_peer_connection(lane, connection);

        let mut state = self.state.lock();
        let is_disconnected = state.remove_sender(&peer, index, &sender) && !state.is_stopped;
        let has_consensus_lane = [Lane::Control, Lane::Replication]
            .into_iter()
            .any(|lane| state.find_sender(&peer, lane.get_first_connection()).is_some());
        drop(state);
        self.has_changed.notify_all();
        if is_disconnected && lane != Lane::Bulk && !has_consensus_lane {
            tracing::info!(%peer, %reason, "lost the connection to a peer");
            self.handler.handle_peer_disconnected(&peer);
        }
        Ok(())
    }
}

impl DialTarget {
    /// Stores the outcome of a dial, and logs a failure unless it repeats the previous one.
    fn record_error(&self, error: Option<TransportError>) {
        let message = error.map(|error| error.to_string());
        let mut last_error = self.last_error.lock();
        if let Some(error) = message.as_ref().filter(|_| message != *last_error) {
            tracing::warn!(peer = %self.name, address = %self.address, %error, "cannot connect to a peer");
        }
        *last_error = message;
    }
}
