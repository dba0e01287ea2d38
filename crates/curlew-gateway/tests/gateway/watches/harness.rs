//! A simulation whose clients watch queries, and check each frame against the query's result at its `seq`.

use std::collections::BTreeMap;
use std::time::Duration;

use curlew_gateway::{GatewayConfig, Topology};
use curlew_protocol::frame::{ClientFrame, ServerFrame, WatchUpdate};
use curlew_protocol::patch::apply_patch;
use curlew_types::{Cursor, Payload, Seq};
use serde_json::json;

use super::model::ListQuery;
use crate::model::{Cluster, create_config, mint_token};
use crate::simulation::{START_UNIX_TIME_MS, Simulation};

pub fn create_token(subject: &str, roles: &[&str]) -> String {
    mint_token(subject, roles, START_UNIX_TIME_MS, Duration::from_secs(600))
}

/// Returns settings without heartbeats, whose writes would hide a lost wake-up.
pub fn create_quiet_config() -> GatewayConfig {
    GatewayConfig { heartbeat_interval: Duration::from_secs(3_600), ..create_config(Topology::Embedded) }
}

pub struct ClientWatch {
    pub query: ListQuery,
    /// The result, or the error's code.
    pub value: Option<Result<Payload, Box<str>>>,
    pub seq: Seq,
    pub is_live: bool,
}

#[derive(Default)]
pub struct WatchClient {
    pub subject: String,
    pub watches: BTreeMap<u64, ClientWatch>,
    /// The newest `seq` of a mutation's reply on this connection.
    pub replied_seq: Seq,
    transcript: Vec<String>,
}

impl WatchClient {
    fn handle_frame(&mut self, cluster: &Cluster, frame: ServerFrame) {
        let line = match frame {
            ServerFrame::Results { seq, cursor, late, updates } => {
                assert_eq!(cursor.position.seq, seq);
                let ids: Vec<_> = updates.iter().map(|update| update.id).collect();
                let forms: String =
                    updates.into_iter().map(|update| self.apply_update(update, late)).collect();
                for (id, watch) in
                    self.watches.iter_mut().filter(|(id, watch)| ids.contains(id) || (watch.is_live && !late))
                {
                    assert!(std::mem::replace(&mut watch.seq, seq) <= seq, "watch {id} went back to {seq}");
                    watch.check_value(cluster, seq, &self.subject);
                }
                format!("{} {seq}{forms}", if late { "late" } else { "results" })
            }
            ServerFrame::Behind { ids } => {
                for (id, watch) in self.watches.iter_mut().filter(|(id, _)| ids.contains(id)) {
                    assert!(std::mem::take(&mut watch.is_live), "watch {id} was not live");
                }
                format!("behind {ids:?}")
            }
            ServerFrame::Unwatched { id, error } => {
                self.watches.remove(&id);
                format!("unwatched {id} {}", error.code)
            }
            ServerFrame::Reply { seq: Some(seq), .. } => {
                self.replied_seq = self.replied_seq.max(seq);
                format!("reply {seq}")
            }
            ServerFrame::Authenticated { .. } => "authenticated".to_owned(),
            ServerFrame::Unavailable { reason } => format!("unavailable {reason}"),
            ServerFrame::Closed { error } => format!("closed {}", error.code),
            _ => return,
        };
        self.transcript.push(line);
    }

    /// Applies `update`, and describes it.
    fn apply_update(&mut self, update: WatchUpdate, is_late: bool) -> String {
        let Some(watch) = self.watches.get_mut(&update.id) else { return String::new() };
        assert!(!(is_late && watch.is_live), "a live watch got the late {update:?}");
        let (form, value) = match (update.result, update.patch, update.error, watch.value.take()) {
            (Some(result), None, None, _) => ("whole", Ok(result)),
            (None, Some(patch), None, Some(Ok(base))) => ("patch", Ok(apply_patch(&base, &patch).unwrap())),
            (None, None, Some(error), _) => ("error", Err(error.code)),
            (None, None, None, Some(value)) => ("same", value),
            invalid => panic!("the update does not fit its base: {invalid:?}"),
        };
        (watch.value, watch.is_live) = (Some(value), !is_late);
        format!(" {}:{form}", update.id)
    }
}

impl ClientWatch {
    pub fn check_value(&self, cluster: &Cluster, seq: Seq, subject: &str) {
        assert!(!self.query.is_refused(cluster, seq, Some(subject)), "{subject} has no access at {seq}");
        let expected = self.query.run(cluster, seq, Some(subject)).map_err(|error| error.code);
        assert!(self.value == Some(expected), "{:?} has a wrong result at {seq}", self.query);
    }
}

pub struct Harness {
    pub simulation: Simulation,
    pub clients: Vec<WatchClient>,
}

impl Harness {
    /// Connects `client_count` clients, whose subjects are `user0`, `user1` and so on.
    pub fn new(config: GatewayConfig, seed: u64, client_count: usize) -> Self {
        let mut harness = Self { simulation: Simulation::new(config, seed), clients: Vec::new() };
        for subject in (0..client_count).map(|index| format!("user{index}")) {
            harness.simulation.add_client(Some(create_token(&subject, &["member"])));
            harness.clients.push(WatchClient { subject, ..WatchClient::default() });
        }
        harness.run_for_ms(20);
        harness
    }

    /// Commits a record with an event in each of `rooms`, which is large enough for a patch to pay.
    pub fn commit(&mut self, rooms: &[&str]) {
        self.simulation.cluster.commit(rooms, &json!("x".repeat(50)));
    }

    /// Commits to `rooms` every 10 ms.
    pub fn write_for_ms(&mut self, rooms: &[&str], duration_ms: u64) {
        for _ in 0..duration_ms / 10 {
            self.commit(rooms);
            self.run_for_ms(10);
        }
    }

    pub fn watch_query(&mut self, index: usize, query: ListQuery) -> u64 {
        self.watch_after(index, query, None)
    }

    fn watch_after(&mut self, index: usize, query: ListQuery, min_seq: Option<Seq>) -> u64 {
        let Simulation { clients, cluster, .. } = &mut self.simulation;
        clients[index].last_id += 1;
        let (id, args) = (clients[index].last_id, Payload::from_value(&query).unwrap());
        let (seq, after) = (
            min_seq.unwrap_or(cluster.get_last_seq()),
            min_seq.map(|seq| Cursor::end_of(cluster.epoch, seq)),
        );
        self.clients[index].watches.insert(id, ClientWatch { query, value: None, seq, is_live: false });
        self.simulation.send_bytes(index, &ClientFrame::Watch { id, name: "list".into(), args, after });
        id
    }

    pub fn unwatch_query(&mut self, index: usize, id: u64) {
        self.clients[index].watches.remove(&id);
        self.simulation.send_bytes(index, &ClientFrame::Unwatch { id });
    }

    /// Replaces the client's connection, and sends its watches again.
    pub fn reconnect(&mut self, index: usize) {
        self.simulation.reconnect(index, Some(create_token(&self.clients[index].subject, &["member"])));
        for watch in std::mem::take(&mut self.clients[index].watches).into_values() {
            self.watch_after(index, watch.query, Some(watch.seq.max(self.clients[index].replied_seq)));
        }
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        self.simulation.run_for_ms(duration_ms);
        for (client, socket) in self.clients.iter_mut().zip(&mut self.simulation.clients) {
            socket.frames.drain(..).for_each(|frame| client.handle_frame(&self.simulation.cluster, frame));
        }
    }

    /// Runs for `duration_ms`, and describes the frames that client `index` got since the last call.
    pub fn read_transcript(&mut self, index: usize, duration_ms: u64) -> Vec<String> {
        self.run_for_ms(duration_ms);
        std::mem::take(&mut self.clients[index].transcript)
    }

    pub fn count_node_watches(&self) -> usize {
        self.simulation.get_streaming_link().unwrap().watches.count_watches()
    }

    /// Checks that every watch is live, has the result of the last record, and is known to reflect its client's mutations.
    pub fn check_all_current(&self) {
        let cluster = &self.simulation.cluster;
        for client in &self.clients {
            for (id, watch) in &client.watches {
                assert!(
                    watch.is_live && watch.seq >= client.replied_seq,
                    "watch {id} of {} is behind",
                    client.subject
                );
                watch.check_value(cluster, cluster.get_last_seq(), &client.subject);
            }
        }
    }
}
