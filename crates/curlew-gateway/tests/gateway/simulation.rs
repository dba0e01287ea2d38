//! Runs one core between simulated clients and the model cluster, in steps of simulated time.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use curlew_gateway::GatewayConfig;
use curlew_gateway::core::{ConnectionId, Core, LinkId, Output, WriteResult, WriteThread};
use curlew_protocol::Encoding;
use curlew_protocol::codec::encode_link_message;
use curlew_protocol::frame::{ClientFrame, Features, JoinQuery, PROTOCOL_VERSION};
use curlew_protocol::link::{LinkRequest, LinkResponse};
use curlew_types::{Payload, RoomAddress, SessionId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use serde_json::json;
use tungstenite::protocol::frame::Frame;
use tungstenite::protocol::frame::coding::{Data, OpCode};

use crate::client::Client;
use crate::model::{Cluster, NodeLink, to_addresses, to_payload};

pub const START_UNIX_TIME_MS: u64 = 1_700_000_000_000;
const STEP: Duration = Duration::from_millis(1);

/// Each queue is in order, with the earliest time at which each message arrives.
struct SimulatedLink {
    node_link: NodeLink,
    requests: VecDeque<(Duration, LinkRequest)>,
    responses: VecDeque<(Duration, LinkResponse)>,
}

pub struct Simulation {
    pub now: Duration,
    pub core: Core,
    pub cluster: Cluster,
    pub clients: Vec<Client>,
    pub rng: ChaCha8Rng,
    pub max_link_delay_ms: u64,
    /// The chance that a node advances a link's stream in one step.
    pub stream_probability: f64,
    pub stream_start_count: usize,
    /// The most encoded bytes of requests that one link has held at once.
    pub max_queued_request_bytes: usize,
    /// Returns what the gateway gets for each response of a node.
    pub map_response: Box<dyn FnMut(LinkResponse) -> Vec<LinkResponse>>,
    /// The answers to HTTP calls and admin requests.
    pub http_replies: Vec<Output>,
    /// The chance that a hot room's thread, and that an overflow thread, makes a waiting write in one step.
    pub write_probabilities: (f64, f64),
    /// The rate of a queue through which all of the gateway's output passes, if there is one.
    pub network_bytes_per_ms: Option<usize>,
    /// When that queue is empty. Only requests wait for it, and clients get their bytes at once.
    pub network_idle_at: Duration,
    lent_writes: BTreeMap<ConnectionId, (WriteThread, Vec<u8>)>,
    links: BTreeMap<LinkId, SimulatedLink>,
}

impl Simulation {
    pub fn new(config: GatewayConfig, seed: u64) -> Self {
        Self {
            now: Duration::ZERO,
            core: Core::new(Duration::ZERO, START_UNIX_TIME_MS, config, seed),
            cluster: Cluster::new(),
            clients: Vec::new(),
            rng: ChaCha8Rng::seed_from_u64(seed),
            max_link_delay_ms: 0,
            stream_probability: 1.0,
            stream_start_count: 0,
            max_queued_request_bytes: 0,
            map_response: Box::new(|response| vec![response]),
            http_replies: Vec::new(),
            write_probabilities: (1.0, 1.0),
            network_bytes_per_ms: None,
            network_idle_at: Duration::ZERO,
            lent_writes: BTreeMap::new(),
            links: BTreeMap::new(),
        }
    }

    /// Returns the node's end of the link that carries the event stream.
    pub fn get_streaming_link(&self) -> Option<&NodeLink> {
        self.links.values().map(|link| &link.node_link).find(|link| link.frontier.is_some())
    }

    /// Returns the links to `node`.
    pub fn list_links(&self, node: usize) -> Vec<LinkId> {
        self.links.iter().filter(|(_, link)| link.node_link.node == node).map(|(&id, _)| id).collect()
    }

    pub fn get_link_count(&self) -> usize {
        self.links.len()
    }

    pub fn run_for_ms(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now += STEP;
            self.run_links();
            self.core.handle_timeout(self.now);
            loop {
                self.flush_core();
                self.dispatch_outputs();
                self.run_write_threads();
                if self.core.poll_timeout() > self.now {
                    break;
                }
                self.core.handle_timeout(self.now);
            }
        }
    }

    fn flush_core(&mut self) {
        self.core.flush(self.now, |connection, bytes, thread| {
            assert!(!self.lent_writes.contains_key(&connection), "two threads write to {connection:?}");
            if let Some(bytes_per_ms) = self.network_bytes_per_ms {
                let duration = STEP.mul_f64(bytes.len() as f64 / bytes_per_ms as f64);
                self.network_idle_at = self.network_idle_at.max(self.now) + duration;
            }
            let client =
                self.clients.iter_mut().find(|client| client.connection == Some(connection)).unwrap();
            if thread == WriteThread::Shard || client.capacity_bytes < bytes.len() {
                return WriteResult::Accepted(client.receive(&self.cluster, bytes));
            }
            // A thread takes only the start of a large write.
            let byte_count = bytes.len().min(30_000);
            self.lent_writes.insert(connection, (thread, bytes[..byte_count].to_vec()));
            WriteResult::Lent(byte_count)
        });
    }

    fn run_write_threads(&mut self) {
        self.lent_writes.retain(|&connection, (thread, bytes)| {
            let (hot_probability, overflow_probability) = self.write_probabilities;
            let probability =
                if *thread == WriteThread::HotRoom { hot_probability } else { overflow_probability };
            if !self.rng.random_bool(probability) {
                return true;
            }
            if let Some(client) = self.clients.iter_mut().find(|client| client.connection == Some(connection))
            {
                // The socket keeps what its client cannot take yet.
                client.capacity_bytes = client.capacity_bytes.max(bytes.len());
                client.receive(&self.cluster, bytes);
            }
            self.core.handle_returned(self.now, connection);
            false
        });
    }

    fn run_links(&mut self) {
        let now = self.now;
        self.cluster.time_ms = START_UNIX_TIME_MS + now.as_millis() as u64;
        for (&id, link) in &mut self.links {
            let node = &self.cluster.nodes[link.node_link.node];
            if node.is_down {
                self.core.handle_link_closed(now, id);
                continue;
            }
            let streaming_delay_ms = link.node_link.frontier.map_or(0, |_| node.streaming_delay_ms);
            let node_delay = Duration::from_millis(node.delay_ms + streaming_delay_ms);
            let drops_large_packets = node.drops_large_packets;
            let is_dropped = |request: &LinkRequest| {
                drops_large_packets
                    && matches!(request, LinkRequest::Probe { padding, .. } if !padding.is_empty())
            };
            if !node.is_silent {
                while let Some((_, request)) =
                    link.requests.pop_front_if(|(due_at, request)| *due_at <= now && !is_dropped(request))
                {
                    link.node_link.handle_request(&mut self.cluster, request);
                }
                let should_stream = self.rng.random_bool(self.stream_probability);
                let responses = link.node_link.poll_responses(&self.cluster, now, should_stream);
                for response in responses.into_iter().flat_map(&mut self.map_response) {
                    let delay = Duration::from_millis(self.rng.random_range(0..=self.max_link_delay_ms));
                    link.responses.push_back((now + delay + node_delay, response));
                }
            }
            while let Some((_, response)) = link.responses.pop_front_if(|(due_at, _)| *due_at <= now) {
                self.stream_start_count +=
                    usize::from(matches!(response, LinkResponse::StreamStarted { .. }));
                self.core.handle_link_response(now, id, response);
            }
        }
    }

    fn dispatch_outputs(&mut self) {
        while let Some(output) = self.core.poll_output() {
            match output {
                Output::Connect { link, target } => {
                    let (requests, responses) = Default::default();
                    self.links.insert(
                        link,
                        SimulatedLink { node_link: NodeLink::new(&target), requests, responses },
                    );
                }
                Output::Send { link, requests } => {
                    let due_at = self.now.max(self.network_idle_at)
                        + Duration::from_millis(self.rng.random_range(0..=self.max_link_delay_ms));
                    let queue = &mut self.links.get_mut(&link).unwrap().requests;
                    queue.extend(requests.into_iter().map(|request| (due_at, request)));
                    let mut bytes = Vec::new();
                    queue.iter().for_each(|(_, request)| encode_link_message(request, &mut bytes));
                    self.max_queued_request_bytes = self.max_queued_request_bytes.max(bytes.len());
                }
                Output::Disconnect { link } => assert!(self.links.remove(&link).is_some()),
                Output::Close { connection, is_graceful } => {
                    assert!(
                        !(is_graceful && self.lent_writes.contains_key(&connection)),
                        "a write is cut off"
                    );
                    for client in &mut self.clients {
                        client.connection.take_if(|id| *id == connection);
                    }
                }
                Output::CallReply { .. } | Output::AdminReply { .. } => self.http_replies.push(output),
            }
        }
    }

    /// Adds a client, connects it, and returns its index.
    pub fn add_client(&mut self, token: Option<String>) -> usize {
        let index = self.clients.len();
        let features = Features { record_ends: index % 3 < 2, ..Features::default() };
        self.clients.push(Client::new([Encoding::Json, Encoding::MessagePack][index % 2], features));
        self.reconnect(index, token);
        index
    }

    /// Replaces the client's connection, and resumes its rooms.
    pub fn reconnect(&mut self, index: usize, token: Option<String>) {
        let client = &mut self.clients[index];
        if let Some(connection) = client.connection {
            self.core.remove_connection(connection);
        }
        client.attach(self.core.open_websocket(self.now, [127, 0, 0, 1].into(), &[]));
        let (rooms, cursor): (Vec<_>, _) = (client.rooms.iter().cloned().collect(), client.cursor);
        let features = Some(client.features);
        self.send(
            index,
            ClientFrame::Hello {
                version: PROTOCOL_VERSION,
                token,
                features,
                max_connections: None,
                epoch: None,
            },
        );
        if let Some(cursor) = cursor.filter(|_| !rooms.is_empty()) {
            let id = self.register_join(index, &rooms);
            self.clients[index].resume_id = Some(id);
            self.send(index, ClientFrame::Resume { id, rooms, cursor });
        }
    }

    pub fn send(&mut self, index: usize, frame: ClientFrame) {
        let client = &self.clients[index];
        if let Some(connection) = client.connection {
            self.core.handle_frame(self.now, connection, client.encoding, frame);
        }
    }

    /// Sends `frame` as the bytes of a WebSocket message.
    pub fn send_bytes(&mut self, index: usize, frame: &ClientFrame) {
        self.send_encoded(index, &mut self.encode_message(index, frame));
    }

    /// Sends `bytes`, which may be any part of a WebSocket message.
    pub fn send_encoded(&mut self, index: usize, bytes: &mut [u8]) {
        if let Some(connection) = self.clients[index].connection {
            self.core.handle_bytes(self.now, connection, bytes);
        }
    }

    /// Returns `frame` as a WebSocket message of client `index`.
    pub fn encode_message(&self, index: usize, frame: &ClientFrame) -> Vec<u8> {
        let encoding = self.clients[index].encoding;
        let (mut payload, mut bytes) = (Vec::new(), Vec::new());
        encoding.encode(frame, &mut payload).unwrap();
        let data = if encoding == Encoding::Json { Data::Text } else { Data::Binary };
        let mut message = Frame::message(payload, OpCode::Data(data), true);
        message.header_mut().mask = Some([1, 2, 3, 4]);
        message.format(&mut bytes).unwrap();
        bytes
    }

    /// Runs for `duration_ms`, and returns the transcript of client `index`.
    pub fn read_transcript(&mut self, index: usize, duration_ms: u64) -> Vec<String> {
        self.run_for_ms(duration_ms);
        self.clients[index].take_transcript()
    }

    pub fn register_join(&mut self, index: usize, rooms: &[RoomAddress]) -> u64 {
        let client = &mut self.clients[index];
        client.last_id += 1;
        client.joins.insert(client.last_id, rooms.to_vec());
        client.last_id
    }

    /// Joins `rooms` with a query, whose result the client compares with the position of `joined`.
    pub fn join(&mut self, index: usize, rooms: &[&str]) {
        let rooms = to_addresses(rooms);
        let id = self.register_join(index, &rooms);
        let query = Some(JoinQuery { name: "readSeq".into(), args: Payload::EMPTY_OBJECT });
        let after = self.clients[index].cursor.filter(|_| self.rng.random());
        self.send(index, ClientFrame::Join { id, rooms, query, after });
    }

    pub fn leave(&mut self, index: usize, room: &str) {
        self.clients[index].leave(&room.into());
        self.send(index, ClientFrame::Leave { rooms: to_addresses(&[room]) });
    }

    /// Calls the mutation `emit` in the session whose id is `index`.
    pub fn call_emit(&mut self, index: usize, room: &str) {
        self.clients[index].last_id += 1;
        let frame = ClientFrame::Mutate {
            id: self.clients[index].last_id,
            name: "emit".into(),
            args: to_payload(json!({ "room": room })),
            session: SessionId(index as u128),
            epoch: self.cluster.epoch,
            first_sent_ms: 0,
            previous: 0,
            lowest: 1,
        };
        self.send(index, frame);
    }

    pub fn set_capacity(&mut self, index: usize, capacity_bytes: usize) {
        self.clients[index].capacity_bytes = capacity_bytes;
        if let Some(connection) = self.clients[index].connection.filter(|_| capacity_bytes > 0) {
            self.core.handle_writable(self.now, connection);
        }
    }
}
