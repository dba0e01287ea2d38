//! A real gateway on loopback in front of the model cluster, and minimal clients for it.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use curlew_gateway::token::read_unix_time_ms;
use curlew_gateway::{
    Connector, Gateway, GatewayConfig, GatewayHandle, GatewaySink, LinkSender, LinkSink, LinkTarget, Topology,
};
use curlew_protocol::link::LinkRequest;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tungstenite::{Message, WebSocket};

use crate::model::{Cluster, NodeLink, create_config, mint_token};

pub const TIMEOUT: Duration = Duration::from_secs(30);

struct ModelConnector {
    cluster: Arc<Mutex<Cluster>>,
    cluster_lead_ms: u64,
}

struct ModelSender {
    cluster: Arc<Mutex<Cluster>>,
    link: Arc<Mutex<NodeLink>>,
}

impl Connector for ModelConnector {
    fn connect(&self, target: LinkTarget, sink: Arc<dyn GatewaySink>) -> Box<dyn LinkSender> {
        let link = Arc::new(Mutex::new(NodeLink::new(&target)));
        let (cluster, weak_link) = (self.cluster.clone(), Arc::downgrade(&link));
        let lead_ms = self.cluster_lead_ms;
        thread::spawn(move || run_link(&cluster, lead_ms, &weak_link, &*sink));
        Box::new(ModelSender { cluster: self.cluster.clone(), link })
    }
}

fn run_link(
    cluster: &Mutex<Cluster>,
    cluster_lead_ms: u64,
    link: &Weak<Mutex<NodeLink>>,
    sink: &dyn LinkSink,
) {
    let started_at = Instant::now();
    while let Some(link) = link.upgrade() {
        let (mut cluster, mut link) = (cluster.lock(), link.lock());
        cluster.time_ms = read_unix_time_ms() + cluster_lead_ms;
        if cluster.nodes[link.node].is_down {
            return sink.close();
        }
        let responses = link.poll_responses(&cluster, started_at.elapsed(), true);
        drop((cluster, link));
        if responses.is_empty() { thread::sleep(Duration::from_millis(2)) } else { sink.deliver(responses) }
    }
}

impl LinkSender for ModelSender {
    fn send(&mut self, requests: Vec<LinkRequest>) {
        let (mut cluster, mut link) = (self.cluster.lock(), self.link.lock());
        requests.into_iter().for_each(|request| link.handle_request(&mut cluster, request));
    }
}

pub fn create_token(roles: &[&str], ttl: Duration) -> String {
    mint_token("ann", roles, read_unix_time_ms(), ttl)
}

pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within {TIMEOUT:?}");
        thread::sleep(Duration::from_millis(5));
    }
}

pub struct TestGateway {
    pub handle: Option<GatewayHandle>,
    pub address: SocketAddr,
    pub cluster: Arc<Mutex<Cluster>>,
}

impl TestGateway {
    pub fn start(configure: impl FnOnce(&mut GatewayConfig)) -> Self {
        Self::start_with_cluster_lead(0, configure)
    }

    /// Starts a gateway whose clock is `cluster_lead_ms` behind the cluster time.
    pub fn start_with_cluster_lead(cluster_lead_ms: u64, configure: impl FnOnce(&mut GatewayConfig)) -> Self {
        let mut config = GatewayConfig { shard_count: 2, ..create_config(Topology::Embedded) };
        configure(&mut config);
        let cluster = Arc::new(Mutex::new(Cluster::new()));
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let connector = ModelConnector { cluster: cluster.clone(), cluster_lead_ms };
        let handle = Gateway::start(config, listener, Arc::new(connector)).unwrap();
        Self { address: handle.get_local_address(), handle: Some(handle), cluster }
    }

    pub fn connect(&self) -> TcpStream {
        let stream = TcpStream::connect(self.address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream
    }

    /// Sends a request such as `GET /v1/status`, and reads the head of its response.
    pub fn send_request(&self, request_line: &str, headers: &[(&str, &str)], body: &[u8]) -> HttpResponse {
        let header_lines: String =
            headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")).collect();
        let head = format!(
            "{request_line} HTTP/1.1\r\nHost: test\r\nConnection: close\r\nContent-Length: {}\r\n{header_lines}\r\n",
            body.len()
        );
        let mut stream = self.connect();
        stream.write_all(&[head.as_bytes(), body].concat()).unwrap();
        HttpResponse::read(stream)
    }

    pub fn open_websocket(&self) -> TestSocket {
        TestSocket(tungstenite::client(format!("ws://{}/v1/ws", self.address), self.connect()).unwrap().0)
    }

    /// Opens a JSON WebSocket that is in `room`.
    pub fn open_listener(&self, room: &str) -> TestSocket {
        self.open_websocket().join_room(room)
    }
}

pub struct HttpResponse<S = TcpStream> {
    pub status: u16,
    pub headers: Vec<String>,
    reader: BufReader<BodyReader<S>>,
}

/// Decodes a body, and panics if a chunked one is malformed or lacks its last chunk.
struct BodyReader<S> {
    stream: BufReader<S>,
    is_chunked: bool,
    remaining_chunk_bytes: u64,
}

impl<S: Read> Read for BodyReader<S> {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        if !self.is_chunked {
            return self.stream.read(buffer);
        }
        let read_line = |stream: &mut BufReader<S>| stream.lines().next().expect("the body is truncated");
        if self.remaining_chunk_bytes == 0 {
            self.remaining_chunk_bytes = u64::from_str_radix(&read_line(&mut self.stream)?, 16).unwrap();
            self.is_chunked = self.remaining_chunk_bytes > 0;
        }
        let byte_count = self.stream.by_ref().take(self.remaining_chunk_bytes).read(buffer)?;
        self.remaining_chunk_bytes -= byte_count as u64;
        if self.remaining_chunk_bytes == 0 {
            assert_eq!(read_line(&mut self.stream)?, "");
        }
        Ok(byte_count)
    }
}

fn read_block(reader: &mut impl BufRead) -> Vec<String> {
    reader.lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect()
}

impl<S: Read> HttpResponse<S> {
    pub fn read(stream: S) -> Self {
        let mut reader = BufReader::new(stream);
        let headers = read_block(&mut reader);
        let is_chunked = headers.iter().any(|header| header == "transfer-encoding: chunked");
        let reader = BufReader::new(BodyReader { stream: reader, is_chunked, remaining_chunk_bytes: 0 });
        Self { status: headers[0].split(' ').nth(1).unwrap().parse().unwrap(), headers, reader }
    }

    pub fn into_json(mut self) -> (u16, Value) {
        let mut body = Vec::new();
        self.reader.read_to_end(&mut body).unwrap();
        (self.status, serde_json::from_slice(&body).unwrap())
    }

    /// Returns the status and the error code, as in `404 not_found`.
    pub fn into_error(self) -> String {
        let (status, body) = self.into_json();
        format!("{status} {}", body["error"]["code"].as_str().unwrap_or_default())
    }

    /// Returns the lines of the next Server-Sent Event, with `retry`'s value removed, or none at the end.
    pub fn read_event(&mut self) -> Vec<String> {
        let hide_retry = |line: String| if line.starts_with("retry: ") { "retry".to_owned() } else { line };
        read_block(&mut self.reader).into_iter().map(hide_retry).collect()
    }
}

pub struct TestSocket<S = TcpStream>(pub WebSocket<S>);

impl<S: Read + Write> TestSocket<S> {
    /// Says `hello` in JSON, and joins `room`.
    pub fn join_room(mut self, room: &str) -> Self {
        self.send_json(json!({ "hello": { "version": 2 } }));
        self.send_json(json!({ "join": { "id": 1, "rooms": [room] } }));
        self.read_json("welcome");
        self.read_json("joined");
        self
    }

    pub fn send_json(&mut self, frame: Value) {
        self.0.send(Message::text(frame.to_string())).unwrap();
    }

    /// Reads the next frame that is not a heartbeat, which must be named `name`, and returns its fields.
    #[track_caller]
    pub fn read_json(&mut self, name: &str) -> Value {
        loop {
            let mut frame: Value = serde_json::from_str(self.0.read().unwrap().to_text().unwrap()).unwrap();
            if name == "heartbeat" || frame.get("heartbeat").is_none() {
                assert!(frame.get(name).is_some(), "expected {name}, got {frame}");
                return frame[name].take();
            }
        }
    }

    /// Reads `events` frames until they have held `count` items, and returns the `seq` of each.
    #[track_caller]
    pub fn read_event_seqs(&mut self, count: usize) -> Vec<u64> {
        let mut seqs = Vec::new();
        while seqs.len() < count {
            let frame = self.read_json("events");
            seqs.extend(frame["items"].as_array().unwrap().iter().map(|item| item[0].as_u64().unwrap()));
        }
        seqs
    }

    #[track_caller]
    pub fn read_close_code(&mut self) -> u16 {
        match self.0.read().unwrap() {
            Message::Close(Some(frame)) => frame.code.into(),
            other => panic!("expected a close frame, got {other:?}"),
        }
    }
}
