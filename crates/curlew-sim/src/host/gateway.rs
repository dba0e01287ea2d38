//! Hosts a gateway's core: its links to nodes, its clients' sockets and their HTTP requests.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::LazyLock;
use std::time::Duration;

use curlew_gateway::core::{self, ConnectionId, Core, WriteResult, WriteThread};
use curlew_gateway::{GatewayConfig, LinkTarget, RateLimits, TokenVerifier, Topology};
use curlew_protocol::flow_control::Channel;
use curlew_protocol::link::{Call, CallMode, LinkRequest, LinkResponse, RequestId};
use curlew_protocol::wire::{RequestDecoder, RequestEncoder, append_response, decode_responses};
use curlew_replica::{LinkId, RouterInput};
use curlew_types::ClusterSecret;
use rand::Rng;

use super::{ThreadKind, parse_host};
use crate::coverage::Path;
use crate::random::Draw;
use crate::world::{HostId, World};

pub(crate) static SECRET: LazyLock<ClusterSecret> = LazyLock::new(|| ClusterSecret::generate([7; 32]));

type Input = Box<dyn FnOnce(&mut Gateway, Duration)>;
/// Takes the core's `CallReply` or `AdminReply` at the client, or `None` if the connection failed.
type Responder = Box<dyn FnOnce(&mut World, Option<core::Output>)>;

/// The gateway's end of a link.
#[derive(Clone, Copy)]
pub(super) struct LinkAddress {
    host: HostId,
    process_id: u64,
    link: core::LinkId,
    /// The node that relays the link, if one does.
    relay: Option<HostId>,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum SocketOwner {
    Session(usize),
    Listener(usize),
    WatchStream(usize),
    /// A scenario's own WebSocket.
    #[cfg(test)]
    Scripted(usize),
}

/// Both ends of a client's socket.
#[derive(Clone, Copy, Debug)]
pub(crate) struct SocketAddress {
    pub id: u64,
    pub owner: SocketOwner,
    pub client: HostId,
    pub gateway: HostId,
}

pub(crate) struct Socket {
    pub address: SocketAddress,
    pub opened_at: Duration,
    /// Whether it is a WebSocket of which no frame has arrived, and so no listener yet.
    pub awaits_hello: bool,
    /// The bytes that it still accepts, while its client does not read.
    pub capacity_bytes: Option<usize>,
    /// When a write last fell short.
    pub blocked_at: Option<Duration>,
    /// Whether a write to it waits for another thread.
    is_lent: bool,
}

pub(crate) struct Gateway {
    pub core: Core,
    /// Its status when the monitor last saw it ready.
    pub ready_status: Option<curlew_protocol::link::NodeStatus>,
    pub sockets: BTreeMap<ConnectionId, Socket>,
    /// The connections that their clients closed in the current step. The core may have closed them too.
    closed_connections: BTreeSet<ConnectionId>,
    inbox: VecDeque<Input>,
    /// The node of each link, and the link's id there.
    links: BTreeMap<core::LinkId, (HostId, LinkId)>,
    /// Both ends of the encoding of each link's requests.
    codecs: BTreeMap<core::LinkId, (RequestEncoder, RequestDecoder)>,
    requests: BTreeMap<RequestId, (HostId, Responder)>,
    stream_node: Option<HostId>,
    /// The link on which each query was first sent.
    query_links: BTreeMap<RequestId, core::LinkId>,
}

impl Gateway {
    /// Returns the node of the latest event stream.
    #[cfg(test)]
    pub fn get_stream_node(&self) -> Option<HostId> {
        self.stream_node
    }

    pub fn find_connection(&self, socket_id: u64) -> Option<ConnectionId> {
        self.sockets.iter().find(|(_, socket)| socket.address.id == socket_id).map(|(&id, _)| id)
    }
}

impl World {
    pub(super) fn create_gateway(&mut self, host: HostId, is_embedded: bool) -> Gateway {
        let is_listed = |node: &HostId| self.config.lists_spare || self.faults.members.contains(node);
        let addresses = self.get_nodes().filter(is_listed).map(|node| self.servers[node].name.clone());
        let topology =
            if is_embedded { Topology::Embedded } else { Topology::Standalone(addresses.collect()) };
        let mut config = GatewayConfig {
            shard_count: 1,
            heartbeat_interval: self.config.heartbeat_interval,
            stall_timeout: self.config.stall_timeout,
            max_drain_spread: Duration::from_millis(100),
            min_connection_surplus: self.config.min_connection_surplus,
            history_bytes_per_s: self.config.history_bytes_per_s,
            rate_limits: RateLimits::new(self.config.max_requests_per_s, self.config.max_requests_per_s),
            link_window_bytes: self.config.link_window_bytes,
            room_buffer_bytes: self.config.room_buffer_bytes,
            ..GatewayConfig::new(
                self.servers[host].name.clone(),
                TokenVerifier::new(SECRET.clone(), None),
                topology,
            )
        };
        if self.config.has_hot_rooms {
            config.hot_delivery_count = self.random.draw_item(&[0, 2, 256]);
            config.paced_writes_per_s = self.random.draw_item(&[20, 10_000]);
            config.coalescing_delivery_count = 1;
            config.max_pacing_delay = Duration::from_millis(20);
            config.max_shard_write_count = self.random.draw_item(&[0, 0, 1]);
            config.min_hot_window_bytes = self.random.draw_item(&[16, 64 << 10]);
        }
        let core = Core::new(Duration::ZERO, self.read_clocks(host).wall_ms, config, self.random.random());
        let (sockets, closed_connections, inbox, links, requests) = Default::default();
        Gateway {
            core,
            ready_status: None,
            sockets,
            closed_connections,
            inbox,
            links,
            requests,
            codecs: BTreeMap::new(),
            stream_node: None,
            query_links: BTreeMap::new(),
        }
    }

    pub fn record_ready_status(&mut self, host: HostId) {
        let now = self.read_clocks(host).monotonic;
        let Some(process) = &mut self.servers[host].process else { return };
        let status = process.gateway.core.get_status(now);
        if status.ready {
            process.gateway.ready_status = Some(status);
        }
    }

    pub fn is_gateway_ready(&self, host: HostId) -> bool {
        let (process, now) = (self.servers[host].process.as_ref(), self.read_clocks(host).monotonic);
        process.is_some_and(|process| process.gateway.core.get_status(now).ready)
    }

    /// Queues `input` for the gateway's thread, if the process is running.
    pub fn push_gateway_input(&mut self, host: HostId, input: impl FnOnce(&mut Gateway, Duration) + 'static) {
        if let Some(process) = &mut self.servers[host].process {
            process.gateway.inbox.push_back(Box::new(input));
            self.wake_thread(host, ThreadKind::Gateway);
        }
    }

    pub(super) fn step_gateway(&mut self, host: HostId) {
        let (clocks, world_now) = (self.read_clocks(host), self.now);
        let now = clocks.monotonic;
        let is_busy = self.config.has_hot_rooms && self.random.random_bool(0.8);
        let process = self.servers[host].process.as_mut().expect("the process is running");
        let (process_id, gateway) = (process.id, &mut process.gateway);
        gateway.core.set_unix_time(now, clocks.wall_ms);
        gateway.closed_connections.clear();
        while let Some(input) = gateway.inbox.pop_front() {
            input(gateway, now);
        }
        gateway.core.handle_timeout(now);
        gateway.core.set_busy(is_busy);
        let mut writes = Vec::new();
        gateway.core.flush(now, |id, bytes, thread| {
            let socket = gateway.sockets.get_mut(&id).expect("the core writes to open sockets only");
            let written_bytes = bytes.len().min(socket.capacity_bytes.unwrap_or(usize::MAX));
            socket.capacity_bytes =
                socket.capacity_bytes.map(|capacity_bytes| capacity_bytes - written_bytes);
            socket.blocked_at = (written_bytes < bytes.len()).then_some(world_now).or(socket.blocked_at);
            assert!(!socket.is_lent, "two threads write to {id:?}");
            socket.is_lent = thread != WriteThread::Shard && written_bytes == bytes.len();
            writes.push((socket.address, socket.is_lent.then_some(thread), bytes[..written_bytes].to_vec()));
            if socket.is_lent {
                WriteResult::Lent(written_bytes)
            } else {
                WriteResult::Accepted(written_bytes)
            }
        });
        let outputs: Vec<_> = std::iter::from_fn(|| gateway.core.poll_output()).collect();
        let wake_at = gateway.core.poll_timeout();
        for (socket, thread, bytes) in writes {
            self.hash_bytes(&bytes);
            match thread {
                None => self.send_to_client(socket, bytes),
                Some(thread) => self.lend_socket(socket, process_id, thread, bytes),
            }
        }
        outputs.into_iter().for_each(|output| self.handle_gateway_output(host, process_id, output));
        self.set_timer(host, ThreadKind::Gateway, wake_at);
    }

    fn send_to_client(&mut self, socket: SocketAddress, bytes: Vec<u8>) {
        self.send_on_stream(socket.gateway, socket.client, move |world| world.receive_bytes(socket, &bytes));
    }

    /// Lets another thread of the gateway make a write, some time later.
    fn lend_socket(&mut self, socket: SocketAddress, process_id: u64, thread: WriteThread, bytes: Vec<u8>) {
        let is_hot = thread == WriteThread::HotRoom;
        self.checker.coverage.record(if is_hot { Path::HotRoomWrite } else { Path::OverflowWrite });
        let delay = Duration::from_micros(self.random.draw_scaled(10, if is_hot { 20_000 } else { 2_000 }));
        self.schedule_after(delay, move |world| {
            let process = world.find_process(socket.gateway, process_id);
            let Some(id) = process.and_then(|process| process.gateway.find_connection(socket.id)) else {
                return;
            };
            world.send_to_client(socket, bytes);
            world.push_gateway_input(socket.gateway, move |gateway, now| {
                gateway.sockets.entry(id).and_modify(|socket| socket.is_lent = false);
                gateway.core.handle_returned(now, id);
            });
        });
    }

    fn handle_gateway_output(&mut self, host: HostId, process_id: u64, output: core::Output) {
        let link_id = LinkId(self.allocate_id());
        let gateway = &mut self.servers[host].process.as_mut().expect("the process is running").gateway;
        match output {
            core::Output::Connect { link, target } => {
                let node = if let LinkTarget::Remote(address) = &target { parse_host(address) } else { host };
                gateway.links.insert(link, (node, link_id));
                let address = LinkAddress { host, process_id, link, relay: None };
                self.send_on_stream(host, node, move |world| world.accept_link(node, link_id, address));
            }
            core::Output::Send { link, requests } => {
                let (node, link_id) = gateway.links[&link];
                let (encoder, decoder) = gateway.codecs.entry(link).or_default();
                let requests = decoder
                    .decode_requests(&encoder.encode_requests(requests))
                    .expect("a gateway's requests can be decoded");
                for request in &requests {
                    if matches!(request, LinkRequest::StartStream { .. }) {
                        gateway.stream_node = Some(node);
                    }
                    if let LinkRequest::Call { id, call: Call { mode: CallMode::Query { .. }, .. } } = request
                    {
                        let first_link = *gateway.query_links.entry(*id).or_insert(link);
                        let is_hedge = first_link != link && gateway.links.contains_key(&first_link);
                        self.checker.coverage.record_if(is_hedge, Path::QueryHedged);
                    }
                    self.checker
                        .coverage
                        .record_if(matches!(request, LinkRequest::Probe { .. }), Path::NodesProbed);
                    let is_switch = matches!(request, LinkRequest::StartStream { after: Some(_), .. });
                    self.checker.coverage.record_if(is_switch, Path::GatewaySwitch);
                    let is_history_read = matches!(request, LinkRequest::ReadHistory { .. });
                    self.checker.coverage.record_if(is_history_read, Path::HistoryRead);
                    self.checker.coverage.record_if(matches!(request, LinkRequest::SpentCredits(credits) if credits.channel == Channel::HotRooms), Path::NetworkProbed);
                }
                if self.is_tracing {
                    tracing::debug!(
                        "{:?} gateway {host} -> n{node}: {:.600}",
                        self.now,
                        format!("{requests:?}")
                    );
                }
                self.send_link_requests(
                    node,
                    link_id,
                    LinkAddress { host, process_id, link, relay: None },
                    requests,
                );
            }
            core::Output::Disconnect { link } => {
                let (node, link_id) = gateway.links.remove(&link).expect("the core closes open links only");
                gateway.codecs.remove(&link);
                self.close_link_at_node(host, node, link_id);
            }
            core::Output::Close { connection, is_graceful } => {
                if let Some(socket) = gateway.sockets.remove(&connection) {
                    assert!(
                        !(is_graceful && socket.is_lent),
                        "the core closes {connection:?} ahead of its write"
                    );
                    self.close_socket_at_client(socket.address);
                } else {
                    let is_closed_by_client = gateway.closed_connections.remove(&connection);
                    assert!(is_closed_by_client, "the core closes {connection:?}, which is not open");
                }
            }
            core::Output::CallReply { request, .. } | core::Output::AdminReply { request, .. } => {
                let (client, respond) = gateway.requests.remove(&request).expect("a request has one reply");
                self.send_on_stream(host, client, move |world| respond(world, Some(output)));
            }
        }
    }

    fn send_link_requests(
        &mut self,
        node: HostId,
        link_id: LinkId,
        address: LinkAddress,
        requests: Vec<LinkRequest>,
    ) {
        self.send_on_stream(address.relay.unwrap_or(address.host), node, move |world| {
            match world.servers[node].get_replica() {
                Some(replica) if let Some(&leader) = replica.relays.get(&link_id) => {
                    world.send_link_requests(
                        leader,
                        link_id,
                        LinkAddress { relay: Some(node), ..address },
                        requests,
                    );
                }
                Some(replica) if replica.links.contains_key(&link_id) => {
                    world.deliver_link_input(node, RouterInput::LinkRequests(link_id, requests));
                }
                Some(_) => world.close_link_at_gateway(node, address),
                None => {}
            }
        });
    }

    pub(super) fn relay_link(&mut self, node: HostId, link_id: LinkId, leader: HostId) {
        let replica = self.servers[node].get_replica_mut().expect("the node is running");
        let Some(&address) = replica.links.get(&link_id) else { return };
        replica.relays.insert(link_id, leader);
        self.checker.coverage.record(Path::LinkRelayed);
        let address = LinkAddress { relay: Some(node), ..address };
        self.send_on_stream(node, leader, move |world| world.accept_link(leader, link_id, address));
    }

    fn accept_link(&mut self, node: HostId, link_id: LinkId, address: LinkAddress) {
        match self.servers[node]
            .get_replica_mut()
            .filter(|replica| replica.is_booted() || address.host == node)
        {
            Some(replica) => {
                replica.links.insert(link_id, address);
                self.deliver_link_input(node, RouterInput::LinkOpened(link_id));
                // The first standalone gateway needs permits, like one with a gateway credential.
                if address.host == self.config.member_count + 1 && address.relay.is_none() {
                    self.deliver_link_input(node, RouterInput::LinkRestricted(link_id));
                }
            }
            None => self.close_link_at_gateway(node, address),
        }
    }

    pub(super) fn send_link_response(
        &mut self,
        node: HostId,
        link_id: LinkId,
        address: LinkAddress,
        response: LinkResponse,
    ) {
        let LinkAddress { host, process_id, link, relay } = address;
        if let Some(relay) = relay {
            return self.send_on_stream(node, relay, move |world| {
                if world.servers[relay]
                    .get_replica()
                    .is_some_and(|replica| replica.relays.contains_key(&link_id))
                {
                    world.send_link_response(
                        relay,
                        link_id,
                        LinkAddress { relay: None, ..address },
                        response,
                    );
                } else {
                    world.close_link_at_node(relay, node, link_id);
                }
            });
        }
        let probability = self.config.answer_discard_probability;
        let substitute = response
            .create_substitute()
            .filter(|_| node != host && probability > 0.0 && self.random.random_bool(probability));
        let response = substitute.unwrap_or(response);
        if self.is_tracing && !matches!(response, LinkResponse::Status(_)) {
            tracing::debug!("{:?} n{node} -> gateway {host}: {:.600}", self.now, format!("{response:?}"));
        }
        let mut bytes = Vec::new();
        append_response(&response, &mut bytes);
        self.send_on_stream(node, host, move |world| {
            if world.find_process(host, process_id).is_none() {
                return world.close_link_at_node(host, node, link_id);
            }
            world.push_gateway_input(host, move |gateway, now| {
                for response in decode_responses(&bytes).expect("a node's response can be decoded") {
                    gateway.core.handle_link_response(now, link, response);
                }
            });
        });
    }

    pub(super) fn close_link_at_gateway(&mut self, node: HostId, address: LinkAddress) {
        let LinkAddress { host, process_id, link, relay } = address;
        if let Some(relay) = relay {
            let address = LinkAddress { relay: None, ..address };
            return self
                .send_on_stream(node, relay, move |world| world.close_link_at_gateway(relay, address));
        }
        self.send_on_stream(node, host, move |world| {
            if world.find_process(host, process_id).is_some() {
                world
                    .push_gateway_input(host, move |gateway, now| gateway.core.handle_link_closed(now, link));
            }
        });
    }

    fn close_link_at_node(&mut self, host: HostId, node: HostId, link_id: LinkId) {
        self.send_on_stream(host, node, move |world| {
            let Some(replica) = world.servers[node].get_replica_mut() else { return };
            let leader = replica.relays.remove(&link_id);
            if replica.links.remove(&link_id).is_some() {
                world.deliver_link_input(node, RouterInput::LinkClosed(link_id));
            }
            leader.inspect(|&leader| world.close_link_at_node(node, leader, link_id));
        });
    }

    /// Tells the other end of each socket of a killed gateway.
    pub(super) fn close_gateway_sockets(&mut self, host: HostId, gateway: Gateway) {
        gateway.links.into_values().for_each(|(node, link_id)| self.close_link_at_node(host, node, link_id));
        gateway.sockets.into_values().for_each(|socket| self.close_socket_at_client(socket.address));
        for (client, respond) in gateway.requests.into_values() {
            self.send_on_stream(host, client, move |world| respond(world, None));
        }
    }

    /// Connects a client. `open` adds the connection to the core.
    pub fn open_socket(
        &mut self,
        address: SocketAddress,
        open: impl FnOnce(&mut Core, Duration) -> ConnectionId + 'static,
    ) {
        self.send_on_stream(address.client, address.gateway, move |world| {
            if world.servers[address.gateway].process.is_none() {
                return world.close_socket_at_client(address);
            }
            let awaits_hello = matches!(address.owner, SocketOwner::Session(_));
            let socket = Socket {
                address,
                opened_at: world.now,
                awaits_hello,
                capacity_bytes: None,
                blocked_at: None,
                is_lent: false,
            };
            world.push_gateway_input(address.gateway, move |gateway, now| {
                gateway.sockets.insert(open(&mut gateway.core, now), socket);
            });
        });
    }

    /// Runs `input` at the gateway's end of a socket, unless that has closed.
    pub fn send_on_socket(
        &mut self,
        address: SocketAddress,
        input: impl FnOnce(&mut Gateway, Duration, ConnectionId) + 'static,
    ) {
        self.send_on_stream(address.client, address.gateway, move |world| {
            world.push_gateway_input(address.gateway, move |gateway, now| {
                if let Some(connection) = gateway.find_connection(address.id) {
                    input(gateway, now, connection);
                }
            });
        });
    }

    pub fn close_socket_at_gateway(&mut self, address: SocketAddress) {
        self.send_on_socket(address, |gateway, _, connection| {
            gateway.core.remove_connection(connection);
            gateway.sockets.remove(&connection);
            gateway.closed_connections.insert(connection);
        });
    }

    pub fn close_socket_at_client(&mut self, address: SocketAddress) {
        self.send_on_stream(address.gateway, address.client, move |world| {
            world.handle_socket_closed(address)
        });
    }

    /// Sends an HTTP request, which `start` passes to the core. `respond` may never be called.
    pub fn send_request(
        &mut self,
        client: HostId,
        gateway: HostId,
        start: impl FnOnce(&mut Core, Duration) -> RequestId + 'static,
        respond: impl FnOnce(&mut Self, Option<core::Output>) + 'static,
    ) {
        self.send_on_stream(client, gateway, move |world| {
            if world.servers[gateway].process.is_none() {
                return world.send_on_stream(gateway, client, move |world| respond(world, None));
            }
            world.push_gateway_input(gateway, move |gateway, now| {
                gateway.requests.insert(start(&mut gateway.core, now), (client, Box::new(respond)));
            });
        });
    }
}
