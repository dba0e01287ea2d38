//! A gateway whose links are real, and whose connections are queues in memory.

use std::collections::VecDeque;
use std::net::Ipv4Addr;
use std::sync::{Arc, mpsc};
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use curlew_gateway::core::{ConnectionId, Core, LinkId, Output, WriteResult};
use curlew_gateway::token::read_unix_time_ms;
use curlew_gateway::{
    Connector, FrameDecoder, GatewayConfig, GatewaySink, InputState, LinkReader, LinkSender, LinkSink,
    TokenVerifier, Topology,
};
use curlew_protocol::Encoding;
use curlew_protocol::frame::{ClientFrame, ServerFrame};
use curlew_protocol::link::LinkResponse;
use curlew_types::{ClusterSecret, NodeName};
use foldhash::HashMap;

enum LinkEvent {
    Opened(Box<dyn LinkReader>),
    Responses(Vec<LinkResponse>),
    Closed,
}

/// Passes a link's events from the connector's threads to the worker's.
struct ChannelSink {
    link: LinkId,
    events: mpsc::Sender<(LinkId, LinkEvent)>,
}

impl ChannelSink {
    fn send_event(&self, event: LinkEvent) {
        // The receiver is gone only when the worker has ended.
        let _ = self.events.send((self.link, event));
    }
}

impl LinkSink for ChannelSink {
    fn deliver(&self, responses: Vec<LinkResponse>) {
        self.send_event(LinkEvent::Responses(responses));
    }

    fn close(&self) {
        self.send_event(LinkEvent::Closed);
    }
}

impl GatewaySink for ChannelSink {
    fn attach_reader(&self, reader: Box<dyn LinkReader>) {
        self.send_event(LinkEvent::Opened(reader));
    }
}

/// What the gateway has written to one connection, and its client has yet to read.
struct Inbox {
    decoder: FrameDecoder,
    frames: VecDeque<ServerFrame>,
    is_closed: bool,
    waker: Waker,
}

pub struct WorkerGateway {
    core: Core,
    started_at: Instant,
    connector: Arc<dyn Connector>,
    senders: HashMap<LinkId, Box<dyn LinkSender>>,
    readers: HashMap<LinkId, Box<dyn LinkReader>>,
    event_sender: mpsc::Sender<(LinkId, LinkEvent)>,
    events: mpsc::Receiver<(LinkId, LinkEvent)>,
    inboxes: HashMap<ConnectionId, Inbox>,
}

impl WorkerGateway {
    /// Creates a standalone gateway of the nodes at `peer_addresses`.
    pub fn new(name: NodeName, secret: &ClusterSecret, peer_addresses: Vec<String>) -> Self {
        let topology = Topology::Standalone(peer_addresses.into_iter().map(Arc::from).collect());
        let config = GatewayConfig {
            shard_count: 1,
            // Pacing delays deliveries to save socket writes, and there are none.
            hot_delivery_count: u32::MAX,
            max_pacing_delay: Duration::ZERO,
            // A client has no other gateway to move to.
            min_connection_surplus: u32::MAX.into(),
            ..GatewayConfig::new(name.clone(), TokenVerifier::new(secret.clone(), None), topology)
        };
        let (event_sender, events) = mpsc::channel();
        Self {
            core: Core::new(Duration::ZERO, read_unix_time_ms(), config, rand::random()),
            started_at: Instant::now(),
            connector: curlew_node::create_remote_connector(name, secret.clone()),
            senders: HashMap::default(),
            readers: HashMap::default(),
            event_sender,
            events,
            inboxes: HashMap::default(),
        }
    }

    /// Returns the `now` of the gateway's core and of its clients' cores.
    pub fn read_clock(&self) -> Duration {
        self.started_at.elapsed()
    }

    /// Opens a connection, whose frames and end wake `waker`.
    pub(super) fn open_connection(&mut self, now: Duration, waker: Waker) -> ConnectionId {
        let id = self.core.open_websocket(now, Ipv4Addr::LOCALHOST.into(), &[]);
        let inbox =
            Inbox { decoder: FrameDecoder::default(), frames: VecDeque::new(), is_closed: false, waker };
        self.inboxes.insert(id, inbox);
        id
    }

    pub(super) fn close_connection(&mut self, id: ConnectionId) {
        self.core.remove_connection(id);
        self.inboxes.remove(&id);
    }

    pub(super) fn send_frame(&mut self, now: Duration, id: ConnectionId, frame: ClientFrame) {
        self.core.handle_frame(now, id, Encoding::MessagePack, frame);
    }

    /// Returns the next frame of the open connection `id`, or `None` if the gateway has closed it.
    pub(super) fn poll_frame(&mut self, id: ConnectionId) -> Poll<Option<ServerFrame>> {
        let inbox = self.inboxes.get_mut(&id).expect("an inbox lasts until its client closes the connection");
        let frame = inbox.frames.pop_front();
        if inbox.frames.is_empty() {
            // A million idle connections must not keep their buffers.
            inbox.frames = VecDeque::new();
        }
        if frame.is_some() || inbox.is_closed { Poll::Ready(frame) } else { Poll::Pending }
    }

    /// Reads the links, does what is due, and writes to the links and the connections. It never blocks.
    pub fn run_turn(&mut self) {
        let now = self.read_clock();
        self.core.set_unix_time(now, read_unix_time_ms());
        self.read_links(now);
        self.core.handle_timeout(now);
        self.dispatch_outputs();
        self.core.flush(now, |id, bytes, _| {
            let inbox = self.inboxes.get_mut(&id).expect("the core writes to open connections only");
            inbox.frames.extend(inbox.decoder.decode(bytes).expect("the core writes valid frames"));
            inbox.waker.wake_by_ref();
            WriteResult::Accepted(bytes.len())
        });
        self.dispatch_outputs();
    }

    fn read_links(&mut self, now: Duration) {
        let core = &mut self.core;
        for (link, event) in self.events.try_iter().filter(|(link, _)| self.senders.contains_key(link)) {
            match event {
                LinkEvent::Opened(reader) => drop(self.readers.insert(link, reader)),
                LinkEvent::Responses(responses) => {
                    responses.into_iter().for_each(|response| core.handle_link_response(now, link, response));
                }
                LinkEvent::Closed => core.handle_link_closed(now, link),
            }
        }
        self.readers.retain(|&link, reader| {
            let state = reader.read_responses(&mut |response| core.handle_link_response(now, link, response));
            if state == InputState::Closed {
                core.handle_link_closed(now, link);
            }
            state != InputState::Closed
        });
    }

    fn dispatch_outputs(&mut self) {
        while let Some(output) = self.core.poll_output() {
            match output {
                Output::Connect { link, target } => {
                    let sink = Arc::new(ChannelSink { link, events: self.event_sender.clone() });
                    self.senders.insert(link, self.connector.connect(target, sink));
                }
                Output::Send { link, requests } => {
                    self.senders.get_mut(&link).expect("the core sends on open links only").send(requests);
                }
                Output::Disconnect { link } => {
                    self.senders.remove(&link);
                    self.readers.remove(&link);
                }
                Output::Close { connection, .. } => {
                    if let Some(inbox) = self.inboxes.get_mut(&connection) {
                        inbox.is_closed = true;
                        inbox.waker.wake_by_ref();
                    }
                }
                Output::CallReply { .. } | Output::AdminReply { .. } => {
                    unreachable!("{output:?} answers an HTTP request, and none is made")
                }
            }
        }
    }
}
