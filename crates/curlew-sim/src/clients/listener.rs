//! A Server-Sent Events listener, which resumes from its last event id on any gateway.

use std::sync::Arc;
use std::time::Duration;

use curlew_gateway::core::EventStreamRequest;
use curlew_gateway::token::Identity;
use curlew_types::{Auth, Cursor, Payload, RoomAddress};
use serde_json::{Value, json};

use super::create_auth;
use super::guest::Guest;
use crate::application::USER_ROLE;
use crate::check::{ReadFloor, StreamCheck};
use crate::coverage::Path;
use crate::host::{SocketAddress, SocketOwner};
use crate::world::{HostId, World, trace};

pub(crate) struct Listener {
    pub socket: Option<SocketAddress>,
    /// `None` until it has joined.
    pub stream: Option<StreamCheck>,
    /// How far its stream had got whenever its token was revoked.
    pub revoked_cursors: Vec<Cursor>,
    pub guest: Option<Guest>,
    pub rooms: Vec<RoomAddress>,
    host: HostId,
    /// What a first join on the current socket must include.
    floor: ReadFloor,
    unparsed: String,
    heard_at: Duration,
}

impl World {
    pub fn add_listener(&mut self, rooms: Vec<RoomAddress>) {
        self.start_listener(None, rooms);
    }

    pub fn add_guest(&mut self, number: usize, rooms: Vec<RoomAddress>) {
        self.start_listener(Some(Guest::new(number)), rooms);
    }

    fn start_listener(&mut self, guest: Option<Guest>, rooms: Vec<RoomAddress>) {
        let (host, floor, heard_at) = (self.network.add_host(), ReadFloor(None), self.now);
        let listener = Listener {
            socket: None,
            stream: None,
            revoked_cursors: Vec::new(),
            guest,
            host,
            rooms,
            floor,
            unparsed: String::new(),
            heard_at,
        };
        self.clients.listeners.push(listener);
        self.connect_listener(self.clients.listeners.len() - 1);
    }

    fn connect_listener(&mut self, index: usize) {
        let gateway = self.draw_endpoint();
        let socket =
            self.create_socket(SocketOwner::Listener(index), self.clients.listeners[index].host, gateway);
        let expires_ms = Some(self.get_time_ms() + self.config.token_lifetime.as_millis() as u64);
        let claims = Payload::from_value(&json!({"iat_ms": self.get_time_ms()})).expect("JSON is a value");
        let listener = &mut self.clients.listeners[index];
        let auth = listener
            .guest
            .as_ref()
            .map_or_else(|| create_auth("listener", USER_ROLE), |guest| guest.create_auth());
        let auth = Arc::new(Auth { claims, ..Auth::clone(&auth) });
        (listener.socket, listener.heard_at) = (Some(socket), self.now);
        listener.floor = ReadFloor(self.checker.newest_cursor);
        listener.unparsed.clear();
        let request = EventStreamRequest {
            marks_record_ends: false,
            is_chunked: false,
            identity: Identity { auth, expires_ms, key_fingerprint: None },
            rooms: listener.rooms.clone(),
            after: listener.stream.as_ref().map(|stream| stream.cursor),
        };
        trace!(self, "listener {index} -> {}: after {:?}", self.servers[gateway].name, request.after);
        self.checker.coverage.record_if(request.after.is_some(), Path::Resume);
        self.open_socket(socket, |core, now| core.open_event_stream(now, request));
        self.watch_silence(index, socket);
    }

    fn watch_silence(&mut self, index: usize, socket: SocketAddress) {
        let deadline = self.clients.listeners[index].heard_at + 2 * self.config.heartbeat_interval;
        match () {
            () if !self.is_socket_open(socket) => {}
            () if self.now >= deadline => self.reconnect_listener(index),
            () => self.schedule_after(deadline - self.now, move |world| world.watch_silence(index, socket)),
        }
    }

    pub(super) fn reconnect_listener(&mut self, index: usize) {
        let socket = self.clients.listeners[index].socket.take().expect("the socket is open");
        self.close_socket_at_gateway(socket);
        if let Some(guest) = &mut self.clients.listeners[index].guest {
            (guest.joined_seq, guest.due_left_rooms) = (None, Vec::new());
            guest.resume_gap_rooms.clear();
        }
        let delay = self.draw_retry_delay();
        self.schedule_after(delay, move |world| world.connect_listener(index));
    }

    pub(super) fn receive_event_stream(&mut self, index: usize, bytes: &[u8]) {
        let listener = &mut self.clients.listeners[index];
        listener.heard_at = self.now;
        let mut text = std::mem::take(&mut listener.unparsed);
        text.push_str(str::from_utf8(bytes).expect("the application's events are ASCII"));
        let mut rest = text.as_str();
        while let Some((block, tail)) = rest.split_once("\n\n") {
            self.check_stream_event(index, block);
            rest = tail;
        }
        self.clients.listeners[index].unparsed = rest.to_owned();
    }

    /// Checks one event. The lines of the response's head are unknown fields to it.
    fn check_stream_event(&mut self, index: usize, block: &str) {
        trace!(self, "listener {index} <- {:.300}", format!("{block:?}"));
        let get_field = |name| block.lines().find_map(|line| line.strip_prefix(name));
        let cursor: Option<Cursor> =
            get_field("id: ").map(|id| id.parse().expect("an event's id is a cursor"));
        let mut data: Value =
            serde_json::from_str(get_field("data: ").unwrap_or_default()).expect("data is JSON");
        if self.check_guest_event(index, get_field("event: ").unwrap_or_default(), cursor, &data) {
            return;
        }
        let (listener, checker) = (&mut self.clients.listeners[index], &mut self.checker);
        match (get_field("event: ").unwrap_or_default(), cursor, &mut listener.stream) {
            ("joined", Some(cursor), None) => {
                checker.check_fresh_read(listener.floor, None, Some(cursor));
                listener.stream = Some(StreamCheck::new(listener.rooms.clone(), cursor));
            }
            ("joined" | "heartbeat", Some(cursor), Some(stream)) => stream.check_cursor(checker, cursor),
            ("message", Some(cursor), Some(stream)) => {
                let payload = Payload::from_value(&data["data"]).expect("JSON is a value");
                stream.check_event(checker, data["room"].as_str().unwrap_or_default(), &payload, cursor);
            }
            ("gap", None, Some(stream)) => {
                let fields = Value::from_iter(["rooms", "reason", "seq"].map(|name| data[name].take()));
                let (rooms, reason, seq) =
                    serde_json::from_value(fields).expect("a gap notice has its fields");
                stream.check_gap(checker, rooms, reason, seq);
            }
            ("closed", ..) if data["code"] == "token_expired" => checker.coverage.record(Path::TokenExpired),
            ("closed", _, Some(stream)) if data["code"] == "token_revoked" => {
                listener.revoked_cursors.push(stream.cursor)
            }
            ("unavailable", ..) | ("heartbeat", None, _) => {}
            _ => panic!("listener {index} got an unexpected event: {block:?}"),
        }
    }
}
