//! A Server-Sent Events client of one live query, which reconnects to any of its gateways.

use std::time::Duration;

use curlew_gateway::core::{WatchStreamRequest, WatchedQuery};
use curlew_gateway::token::Identity;
use curlew_types::{Arguments, Cursor, Dialect};
use serde_json::Value;

use super::create_auth;
use crate::application::USER_ROLE;
use crate::check::{ReadFloor, WatchCheck, WatchedCall};
use crate::coverage::Path;
use crate::host::{SocketAddress, SocketOwner};
use crate::random::Draw;
use crate::world::{HostId, World, trace};

pub(crate) struct WatchStream {
    pub socket: Option<SocketAddress>,
    /// That of its last socket, or `None` if that was refused.
    pub check: Option<WatchCheck>,
    last_event_id: Option<Cursor>,
    call: WatchedCall,
    host: HostId,
    endpoints: Vec<HostId>,
    unparsed: String,
    heard_at: Duration,
}

impl World {
    pub fn add_watch_stream(&mut self, endpoints: Vec<HostId>, call: WatchedCall) {
        let (host, unparsed) = (self.network.add_host(), String::new());
        let stream = WatchStream {
            socket: None,
            check: None,
            last_event_id: None,
            call,
            host,
            endpoints,
            unparsed,
            heard_at: self.now,
        };
        self.clients.watch_streams.push(stream);
        self.connect_watch_stream(self.clients.watch_streams.len() - 1);
    }

    fn connect_watch_stream(&mut self, index: usize) {
        let &WatchStream { call, host, ref endpoints, .. } = &self.clients.watch_streams[index];
        let gateway = self.random.draw_item(endpoints);
        let socket = self.create_socket(SocketOwner::WatchStream(index), host, gateway);
        let stream = &mut self.clients.watch_streams[index];
        (stream.socket, stream.heard_at, stream.unparsed) = (Some(socket), self.now, String::new());
        stream.check = Some(WatchCheck::without_cursor(call, &self.checker));
        let (name, payload) = call.encode();
        let request = WatchStreamRequest {
            identity: Identity {
                auth: create_auth(&format!("stream-{}", call.caller), USER_ROLE),
                expires_ms: Some(self.get_time_ms() + self.config.token_lifetime.as_millis() as u64),
                key_fingerprint: None,
            },
            query: WatchedQuery {
                name: name.into(),
                arguments: Arguments { payload, dialect: Dialect::Json },
                after: None,
            },
            is_chunked: false,
            previous_epoch: self.clients.watch_streams[index].last_event_id.map(|cursor| cursor.epoch),
        };
        trace!(self, "watch stream {index} -> {}: {call:?}", self.servers[gateway].name);
        self.open_socket(socket, |core, now| core.open_watch_stream(now, request));
        self.schedule_silence_check(index, socket);
    }

    /// Reconnects once `socket` has been silent for two heartbeat intervals.
    fn schedule_silence_check(&mut self, index: usize, socket: SocketAddress) {
        let heard_at = self.clients.watch_streams[index].heard_at;
        self.schedule_after(
            (heard_at + 2 * self.config.heartbeat_interval).saturating_sub(self.now),
            move |world| {
                if world.clients.watch_streams[index].heard_at == heard_at {
                    world.handle_socket_closed(socket);
                } else if world.is_socket_open(socket) {
                    world.schedule_silence_check(index, socket);
                }
            },
        );
    }

    pub(super) fn reconnect_watch_stream(&mut self, index: usize) {
        let socket = self.clients.watch_streams[index].socket.take().expect("the socket is open");
        self.close_socket_at_gateway(socket);
        if self.clients.watch_streams[index].check.is_none() && !self.clients.watched_calls.is_empty() {
            self.clients.watch_streams[index].call = self.draw_watched_call();
        }
        let delay = self.draw_retry_delay();
        self.schedule_after(delay, move |world| world.connect_watch_stream(index));
    }

    pub(super) fn receive_watch_stream(&mut self, index: usize, bytes: &[u8]) {
        let stream = &mut self.clients.watch_streams[index];
        stream.heard_at = self.now;
        stream.unparsed.push_str(str::from_utf8(bytes).expect("the application's results are ASCII"));
        let refusal =
            stream.unparsed.strip_prefix("HTTP/1.1 4").and_then(|response| response.split_once("\r\n\r\n"));
        if let Some(body) = refusal.and_then(|(_, body)| serde_json::from_str::<Value>(body).ok()) {
            return self.check_watch_event(index, "closed", None, body["error"].clone());
        }
        let complete_bytes = stream.unparsed.rfind("\n\n").map_or(0, |offset| offset + 2);
        let text = String::from_iter(stream.unparsed.drain(..complete_bytes));
        for block in text.split_terminator("\n\n") {
            let [name, id, data] = ["event: ", "id: ", "data: "]
                .map(|field| block.lines().find_map(|line| line.strip_prefix(field)));
            let data = serde_json::from_str(data.unwrap_or_default()).expect("data is JSON");
            let cursor = id.map(|id| id.parse().expect("an event's id is a cursor"));
            self.check_watch_event(index, name.unwrap_or_default(), cursor, data);
        }
    }

    fn check_watch_event(&mut self, index: usize, name: &str, cursor: Option<Cursor>, mut data: Value) {
        trace!(self, "watch stream {index} <- {name} {data}");
        let now_ms = self.get_time_ms();
        let (stream, checker) = (&mut self.clients.watch_streams[index], &mut self.checker);
        let check = stream.check.as_mut().expect("no event follows a refusal");
        let get_code = |error: &Value| error["code"].as_str().expect("an error has a code").to_owned();
        assert!(
            cursor.is_none_or(|cursor| data["seq"] == cursor.position.seq.0),
            "{data} has the id {cursor:?}"
        );
        if let Some(cursor) = cursor {
            checker.check_read(ReadFloor(stream.last_event_id.replace(cursor)), None, Some(cursor));
        }
        match (name, cursor) {
            ("result", Some(cursor)) => {
                check.check_result(checker, Ok(data["result"].take()), cursor, now_ms)
            }
            ("error", Some(cursor)) => {
                check.check_result(checker, Err(get_code(&data["error"])), cursor, now_ms)
            }
            ("heartbeat", Some(cursor)) => {
                check.check_cursor(checker, cursor);
                checker.coverage.record(Path::WatchHeartbeat);
            }
            ("closed", None) if data["code"] == "token_expired" => {
                checker.coverage.record(Path::TokenExpired)
            }
            ("closed", None) => {
                check.check_refusal(checker, &get_code(&data));
                stream.check = None;
            }
            ("unavailable", None) => {}
            _ => panic!("watch stream {index} got an unexpected event: {name} {data} at {cursor:?}"),
        }
    }

    /// Returns whether every stream that is not refused has the result of `target` or of a later cursor.
    pub(super) fn are_watch_streams_current(&self, target: Cursor) -> bool {
        let mut checks = self.clients.watch_streams.iter().flat_map(|stream| &stream.check);
        checks.all(|check| check.is_current(&self.checker, target, self.get_time_ms()))
    }
}
