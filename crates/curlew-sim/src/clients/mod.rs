//! The simulated clients, and the load that they generate.

mod backup;
mod guest;
mod http;
mod listener;
mod operator;
mod operator_repair;
#[cfg(test)]
mod scripted;
mod session;
mod watch_stream;
mod watches;

use std::sync::Arc;
use std::time::Duration;

use curlew_client::RequestOptions;
use curlew_types::Auth;
use rand::Rng;

pub(crate) use self::backup::Backup;
pub(crate) use self::http::{HttpClient, RETRY_WINDOW};
pub(crate) use self::listener::Listener;
pub(crate) use self::operator_repair::Repair;
pub(crate) use self::session::Session;
use crate::application::{Mutation, draw_rooms};
use crate::check::WatchedCall;
use crate::host::{SocketAddress, SocketOwner};
use crate::random::Draw;
use crate::world::{HostId, World};

#[derive(Default)]
pub(crate) struct Clients {
    pub sessions: Vec<Session>,
    pub http: Vec<HttpClient>,
    pub listeners: Vec<Listener>,
    pub watch_streams: Vec<watch_stream::WatchStream>,
    /// The calls from which random watches are drawn.
    watched_calls: Vec<WatchedCall>,
    #[cfg(test)]
    pub scripted: Vec<scripted::ScriptedClient>,
    /// The HTTP calls and admin requests that have not ended.
    pub pending_request_count: usize,
    pub is_load_running: bool,
    /// Until this time, the sessions' provider returns tokens that have expired.
    pub stale_tokens_until: Duration,
}

impl Clients {
    pub fn list_sockets(&self) -> Vec<SocketAddress> {
        let listener_sockets = self.listeners.iter().map(|listener| listener.socket);
        let session_sockets =
            self.sessions.iter().flat_map(|session| [session.socket, session.standby_socket]);
        let watch_sockets = self.watch_streams.iter().map(|stream| stream.socket);
        session_sockets.chain(listener_sockets).chain(watch_sockets).flatten().collect()
    }

    pub fn is_idle(&self) -> bool {
        self.pending_request_count == 0
            && self.sessions.iter().all(|session| session.core.pending_count() == 0)
    }
}

pub(crate) fn create_auth(subject: &str, role: &str) -> Arc<Auth> {
    Arc::new(Auth { subject: Some(subject.into()), roles: vec![role.to_owned()], ..Auth::ANONYMOUS })
}

impl World {
    /// Returns the servers that clients know of: the first members, the replica and the standalone gateways.
    pub fn list_endpoints(&self) -> Vec<HostId> {
        (0..self.servers.len())
            .filter(|host| *host != self.config.member_count || self.faults.replica.is_some())
            .collect()
    }

    fn draw_endpoint(&mut self) -> HostId {
        let endpoints = self.list_endpoints();
        self.random.draw_item(&endpoints)
    }

    /// Adds the configured clients, which make random requests while `is_load_running`.
    pub fn start_load(&mut self) {
        self.clients.is_load_running = true;
        for _ in 0..self.config.session_count {
            let index = self.add_session(self.list_endpoints());
            self.repeat_under_load(move |world| world.make_session_request(index));
        }
        for _ in 0..self.config.http_client_count {
            let index = self.add_http_client(crate::application::USER_ROLE);
            self.repeat_under_load(move |world| world.make_http_request(index));
        }
        for _ in 0..self.config.listener_count {
            let rooms = draw_rooms(&mut self.random);
            self.add_listener(rooms);
        }
        for number in 0..self.config.listener_count {
            let rooms = draw_rooms(&mut self.random);
            self.add_guest(number, rooms);
        }
    }

    /// Makes the sessions and one HTTP client of `start_load` send random requests again.
    pub fn resume_load(&mut self) {
        self.clients.is_load_running = true;
        for index in 0..self.clients.sessions.len() {
            self.repeat_under_load(move |world| world.make_session_request(index));
        }
        self.repeat_under_load(|world| world.make_http_request(operator::OPERATOR + 1));
    }

    fn repeat_under_load(&mut self, make_request: impl Fn(&mut Self) + 'static) {
        let think_time =
            self.random.draw_millis(self.config.max_think_time_ms / 16, self.config.max_think_time_ms);
        self.schedule_after(think_time, move |world| {
            if world.clients.is_load_running {
                // Bursts fill the overlay, and give a session several calls in flight.
                let request_count =
                    if world.random.random_bool(0.15) { world.random.random_range(2..6) } else { 1 };
                (0..request_count).for_each(|_| make_request(world));
                world.repeat_under_load(make_request);
            }
        });
    }

    fn make_session_request(&mut self, index: usize) {
        let subscription_count = self.clients.sessions[index].count_subscriptions();
        let options = RequestOptions { retry: self.random.random_bool(0.8) };
        match self.random.random_range(0..20) {
            0..4 => self.query_in_session(index, options),
            4..7 if subscription_count < 2 => {
                let (rooms, has_query) = (draw_rooms(&mut self.random), self.random.random_bool(0.7));
                self.join_rooms(index, rooms, has_query);
            }
            7 if subscription_count > 1 => self.leave_subscription(index),
            _ => {
                let mutation = Mutation::draw(&mut self.random);
                self.mutate_in_session_with(index, mutation, options);
            }
        }
    }

    fn make_http_request(&mut self, index: usize) {
        let gateway = self.draw_endpoint();
        if self.random.random_bool(0.45) {
            let has_cursor = self.random.random_bool(0.3);
            self.query_over_http(index, gateway, has_cursor);
        } else {
            let (mutation, has_key) = (Mutation::draw(&mut self.random), self.random.random_bool(0.8));
            self.mutate_over_http(index, gateway, mutation, has_key);
        }
    }

    fn create_socket(&mut self, owner: SocketOwner, client: HostId, gateway: HostId) -> SocketAddress {
        SocketAddress { id: self.allocate_id(), owner, client, gateway }
    }

    fn is_socket_open(&self, socket: SocketAddress) -> bool {
        let current = match socket.owner {
            SocketOwner::Session(index) if self.clients.sessions[index].is_standby(socket) => return true,
            SocketOwner::Session(index) => self.clients.sessions[index].socket,
            SocketOwner::Listener(index) => self.clients.listeners[index].socket,
            SocketOwner::WatchStream(index) => self.clients.watch_streams[index].socket,
            #[cfg(test)]
            SocketOwner::Scripted(_) => return true,
        };
        current.is_some_and(|current| current.id == socket.id)
    }

    pub fn receive_bytes(&mut self, socket: SocketAddress, bytes: &[u8]) {
        match socket.owner {
            _ if !self.is_socket_open(socket) => {}
            SocketOwner::Session(index) => self.receive_frames(index, socket, bytes),
            SocketOwner::Listener(index) => self.receive_event_stream(index, bytes),
            SocketOwner::WatchStream(index) => self.receive_watch_stream(index, bytes),
            #[cfg(test)]
            SocketOwner::Scripted(index) => self.clients.scripted[index].receive_bytes(bytes),
        }
    }

    pub fn handle_socket_closed(&mut self, socket: SocketAddress) {
        match socket.owner {
            _ if !self.is_socket_open(socket) => {}
            SocketOwner::Session(index) if self.clients.sessions[index].is_standby(socket) => {
                self.disconnect_standby(index)
            }
            SocketOwner::Session(index) => self.disconnect_session(index),
            SocketOwner::Listener(index) => self.reconnect_listener(index),
            SocketOwner::WatchStream(index) => self.reconnect_watch_stream(index),
            #[cfg(test)]
            SocketOwner::Scripted(_) => {}
        }
    }

    /// Returns the delay before a request is tried again.
    fn draw_retry_delay(&mut self) -> Duration {
        self.random.draw_millis(50, 600)
    }
}
