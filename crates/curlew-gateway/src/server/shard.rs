//! A shard's thread: one event loop that moves bytes between its sockets, its links and its [`Core`].

use std::collections::{HashMap, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use curlew_protocol::admin::MAX_COMMAND_DELAY_MS;
use curlew_protocol::link::{Call, CallMode, LinkRequest, RequestId};
use curlew_types::{CallError, SystemCode};
use mio::{Events, Poll, Token};
use slotmap::{Key, KeyData, SecondaryMap};

use super::client_loss::LossSampler;
use super::cpu_budget::CpuBudget;
use super::input_age::InputAge;
use super::input_backlog::InputBacklog;
use super::lifecycle::LINGER_TIMEOUT;
use super::links::Links;
use super::mailbox::{
    AdminResponder, AnswerPool, CallResponder, Handover, Mailbox, MailboxSink, NewConnection, ShardMessage,
};
use super::metrics::ShardMetrics;
use super::socket::{ClientSocket, ReadBuffers};
use super::token_workers::TokenWorkers;
use super::write_batch::WriteBatch;
use super::write_threads::WriteThreads;
use super::writer::{Socket, Writer};
use crate::core::{ConnectionId, Core, DRAIN_REPLY_STALL_TIMEOUT, Output};
use crate::token::read_unix_time_ms;
use crate::{Connector, GatewayConfig, InputState};

/// No connection's or link's token is 0.
const WAKER_TOKEN: Token = Token(0);
const EVENT_CAPACITY: usize = 1024;
/// A turn must be able to finish more calls than it starts. Otherwise a saturated shard keeps taking calls whose
/// replies then wait on its links. See `journal/gateway-call-cost.md`.
const MAX_SOCKET_READS_PER_TURN: usize = 256;
const MAX_LINK_READS_PER_TURN: usize = 16;

pub(super) struct Shard {
    core: Core,
    started_at: Instant,
    poll: Poll,
    mailbox: Arc<Mailbox>,
    connector: Arc<dyn Connector>,
    token_workers: TokenWorkers,
    heartbeat_interval: Duration,
    stall_timeout: Duration,
    stop_deadline: Option<Instant>,

    links: Links,
    call_responders: HashMap<RequestId, (Arc<InputAge>, CallResponder)>,
    admin_responders: HashMap<RequestId, AdminResponder>,

    sockets: SecondaryMap<ConnectionId, Socket>,
    /// Sockets whose last frame is written. Closing one with unread input would reset it, and could
    /// discard that frame, so it is read until the client closes it or its deadline passes.
    lingering: HashMap<ConnectionId, Socket>,
    /// Each with its deadline, and the later one that applies while it has unsent bytes.
    linger_deadlines: VecDeque<(ConnectionId, Duration, Duration)>,
    /// The sockets that may have input.
    readable: VecDeque<ConnectionId>,
    input_backlog: InputBacklog,
    read_buffers: ReadBuffers,
    loss_sampler: LossSampler,
    allows_io_uring: bool,
    cpu_budget: CpuBudget,
    metrics: ShardMetrics,
}

impl Shard {
    pub fn new(
        config: GatewayConfig,
        connector: Arc<dyn Connector>,
        metrics: ShardMetrics,
        token_workers: TokenWorkers,
        loss_sampler: LossSampler,
        gateway_answer_bytes: Arc<AtomicUsize>,
    ) -> io::Result<Self> {
        let poll = Poll::new()?;
        let answer_pool = AnswerPool {
            shard_limit_bytes: config.queue_bytes / config.shard_count,
            gateway_limit_bytes: config.queue_bytes,
            gateway_bytes: gateway_answer_bytes,
        };
        Ok(Self {
            heartbeat_interval: config.heartbeat_interval,
            stall_timeout: config.stall_timeout,
            allows_io_uring: config.allows_io_uring,
            cpu_budget: CpuBudget::new(config.max_shard_cpu_share),
            core: Core::new(Duration::ZERO, read_unix_time_ms(), config, rand::random()),
            started_at: Instant::now(),
            mailbox: Arc::new(Mailbox::new(mio::Waker::new(poll.registry(), WAKER_TOKEN)?, answer_pool)),
            poll,
            connector,
            token_workers,
            stop_deadline: None,
            links: Links::default(),
            call_responders: HashMap::new(),
            admin_responders: HashMap::new(),
            sockets: SecondaryMap::new(),
            lingering: HashMap::new(),
            linger_deadlines: VecDeque::new(),
            readable: VecDeque::new(),
            input_backlog: InputBacklog::default(),
            read_buffers: ReadBuffers::new(),
            loss_sampler,
            metrics,
        })
    }

    pub fn get_mailbox(&self) -> Arc<Mailbox> {
        self.mailbox.clone()
    }

    pub fn run(mut self, write_threads: WriteThreads) {
        let mut events = Events::with_capacity(EVENT_CAPACITY);
        let mut messages = Vec::new();
        let mut writer = Writer::new(self.allows_io_uring, write_threads, self.mailbox.clone());
        while !self.should_stop() {
            let mut timeout = self.core.poll_timeout().saturating_sub(self.started_at.elapsed());
            if timeout.is_zero() || self.has_input() || !self.mailbox.request_wakeup() {
                timeout = Duration::ZERO;
            }
            if let Err(error) = self.poll.poll(&mut events, Some(timeout)) {
                assert_eq!(
                    error.kind(),
                    ErrorKind::Interrupted,
                    "cannot poll a gateway shard's sockets: {error}"
                );
            }
            self.mailbox.swap(&mut messages);
            let now = self.started_at.elapsed();
            self.core.set_unix_time(now, read_unix_time_ms());
            for event in &events {
                self.handle_event(now, event);
            }
            for message in messages.drain(..) {
                self.handle_message(now, message, &mut writer);
            }
            for _ in 0..MAX_LINK_READS_PER_TURN {
                self.links.read_links(now, &mut self.core);
            }
            self.read_sockets(now);
            if let Some(delay) =
                self.loss_sampler.finish_round(now, |id| self.sockets.get(id)?.get_descriptor())
            {
                self.core.set_client_delay(delay);
            }
            self.core.handle_timeout(now);
            // Calls go to the node before the writes to clients, which take much longer.
            self.dispatch_outputs(now);
            self.write_sockets(now, &mut writer);
            self.dispatch_outputs(now);
            self.expire_lingering_sockets(now);
            self.metrics.record_turn(now, &mut self.core, || self.started_at.elapsed());
            self.release_processor(now);
        }
    }

    fn has_input(&self) -> bool {
        !self.readable.is_empty() || self.links.has_input()
    }

    /// Ends the turn that began at `turn_start`.
    fn release_processor(&self, turn_start: Duration) {
        let next_work_at = self.core.poll_timeout();
        if next_work_at <= turn_start {
            // A sweep has more slices. Threads that wait for this processor, such as those of the commit
            // path, would otherwise wait for all of them.
            std::thread::yield_now();
        } else if let interval = self.core.get_input_interval()
            && !interval.is_zero()
            && !self.has_input()
        {
            let resume_at = next_work_at.min(turn_start + interval);
            std::thread::sleep(resume_at.saturating_sub(self.started_at.elapsed()));
        }
    }

    fn expire_lingering_sockets(&mut self, now: Duration) {
        while let Some((id, _, stall_deadline)) =
            self.linger_deadlines.pop_front_if(|(_, deadline, _)| *deadline <= now)
        {
            if now < stall_deadline
                && self
                    .lingering
                    .get(&id)
                    .is_some_and(|socket| socket.stream.iter().any(ClientSocket::is_delivering))
            {
                self.linger_deadlines.push_back((id, now + LINGER_TIMEOUT, stall_deadline));
            } else {
                self.lingering.remove(&id);
            }
        }
    }

    fn should_stop(&self) -> bool {
        let is_idle = || self.core.is_idle() && self.lingering.is_empty();
        self.stop_deadline.is_some_and(|deadline| is_idle() || Instant::now() >= deadline)
    }

    fn handle_event(&mut self, now: Duration, event: &mio::event::Event) {
        if event.token() == WAKER_TOKEN || self.links.handle_event(event) {
            return;
        }
        let id = ConnectionId::from(KeyData::from_ffi(event.token().0 as u64));
        let Some(socket) = self.sockets.get_mut(id).or_else(|| self.lingering.get_mut(&id)) else { return };
        socket.is_read_closed |= event.is_read_closed() || event.is_error();
        if (event.is_readable() || socket.is_read_closed) && !std::mem::replace(&mut socket.is_readable, true)
        {
            self.readable.push_back(id);
        }
        if event.is_writable()
            && let Some(stream) = &mut socket.stream
        {
            match stream.flush() {
                Ok(true) => self.core.handle_writable(now, id),
                Ok(false) => {}
                Err(_) => self.remove_socket(id),
            }
        }
    }

    fn handle_message(&mut self, now: Duration, message: ShardMessage, writer: &mut Writer) {
        match message {
            ShardMessage::Connection(connection) => self.add_connection(now, connection),
            ShardMessage::Call(call, options, input_age, input, responder) => {
                let id = input.run(|| self.core.start_call_with_options(now, call, options));
                self.call_responders.insert(id, (input_age, responder));
            }
            // Its caller may have given up, and repeated it elsewhere.
            ShardMessage::Admin(_, request, checked_at, responder)
                if request.is_command() && checked_at.elapsed().as_millis() > MAX_COMMAND_DELAY_MS.into() =>
            {
                let message =
                    format!("the command waited over {MAX_COMMAND_DELAY_MS} ms at the gateway; retry");
                drop(responder.send(Err(CallError::system(SystemCode::Unavailable, message))));
            }
            ShardMessage::Admin(auth, request, _, responder) => {
                self.admin_responders.insert(self.core.start_admin_request(now, auth, request), responder);
            }
            ShardMessage::CheckRevocation(auth, responder) => {
                self.admin_responders.insert(self.core.start_revocation_check(now, auth), responder);
            }
            // Here and below, a send fails only if the HTTP client has gone.
            ShardMessage::Status(responder) => drop(responder.send(self.core.get_status(now))),
            ShardMessage::LinkResponses(link, responses, answer_bytes) => {
                for response in responses {
                    self.core.handle_link_response(now, link, response);
                }
                self.mailbox.release_answers(answer_bytes);
            }
            ShardMessage::LinkOpened(link, reader) => {
                if let Err(error) = self.links.attach_reader(self.poll.registry(), link, reader) {
                    tracing::warn!(%error, "cannot poll a link's socket");
                    self.core.handle_link_closed(now, link);
                }
            }
            ShardMessage::LinkClosed(link) => self.core.handle_link_closed(now, link),
            ShardMessage::TokenResult(id, result) => self.core.handle_token_result(now, id, result),
            ShardMessage::Written(batch) => self.return_sockets(now, batch, writer),
            ShardMessage::Drain => {
                self.core.begin_drain(now);
                // The last bytes of a closed connection may be a reply's, so they get the time that the core gives one.
                self.stall_timeout = self.stall_timeout.min(DRAIN_REPLY_STALL_TIMEOUT);
                for (.., stall_deadline) in &mut self.linger_deadlines {
                    *stall_deadline = (now + self.stall_timeout).min(*stall_deadline);
                }
            }
            ShardMessage::Stop { deadline } => self.stop_deadline = Some(deadline),
        }
    }

    fn add_connection(&mut self, now: Duration, connection: NewConnection) {
        let NewConnection { socket: mut stream, permit, handover, early_input } = connection;
        // An event stream's client sends nothing, so only unacknowledged heartbeats show that it is gone.
        let user_timeout = matches!(handover, Handover::EventStream(_) | Handover::WatchStream(_))
            .then(|| 2 * self.heartbeat_interval);
        let id = match handover {
            Handover::WebSocket { handshake_response, address } => {
                self.core.open_websocket(now, address, &handshake_response)
            }
            Handover::EventStream(request) => self.core.open_event_stream(now, request),
            Handover::WatchStream(request) => self.core.open_watch_stream(now, request),
        };
        let token = Token(id.data().as_ffi() as usize);
        if let Err(error) = stream.register(self.poll.registry(), token, user_timeout) {
            tracing::warn!(%error, "cannot serve a client's socket");
            return self.core.remove_connection(id);
        }
        let is_readable = stream.is_encrypted();
        self.readable.extend(is_readable.then_some(id));
        let (stream, is_read_closed, has_missed_read) = (Some(stream), false, false);
        self.sockets
            .insert(id, Socket { stream, is_readable, is_read_closed, has_missed_read, _permit: permit });
        self.core.handle_bytes(now, id, &mut early_input.to_vec());
    }

    fn read_sockets(&mut self, now: Duration) {
        let has_backlog = self.readable.len() > MAX_SOCKET_READS_PER_TURN;
        self.core.set_overloaded(self.input_backlog.record_turn(now, has_backlog));
        for _ in 0..self.readable.len().min(MAX_SOCKET_READS_PER_TURN) {
            let id = self.readable.pop_front().expect("the loop is bounded by the queue's length");
            let Some(socket) = self.sockets.get_mut(id).or_else(|| self.lingering.get_mut(&id)) else {
                continue;
            };
            let Some(stream) = &mut socket.stream else {
                socket.has_missed_read = true;
                continue;
            };
            let (bytes, state) = stream.read(&mut self.read_buffers);
            if !bytes.is_empty() {
                self.core.handle_bytes(now, id, bytes);
            }
            socket.is_readable = state == InputState::Pending || socket.is_read_closed;
            if state == InputState::Closed {
                self.remove_socket(id);
            } else if socket.is_readable {
                self.readable.push_back(id);
            }
        }
    }

    fn write_sockets(&mut self, now: Duration, writer: &mut Writer) {
        self.core.set_busy(self.cpu_budget.is_exhausted(now));
        self.core.flush(now, |id, bytes, thread| {
            self.loss_sampler.record_write(now, id, || self.sockets.get(id)?.get_descriptor());
            writer.write(&mut self.sockets, id, bytes, thread)
        });
        for id in writer.finish(&mut self.sockets) {
            self.remove_socket(id);
        }
        for (id, size_bytes) in writer.take_unsent_sizes() {
            self.core.set_unsent_bytes(id, size_bytes);
        }
    }

    /// Takes back the sockets of a `batch` that another thread has written.
    fn return_sockets(&mut self, now: Duration, mut batch: WriteBatch, writer: &mut Writer) {
        for (id, stream) in batch.drain_sockets() {
            let Some(socket) = self.sockets.get_mut(id) else {
                // The core closes a lent connection only to reset it.
                stream.into_iter().for_each(ClientSocket::reset);
                continue;
            };
            socket.stream = stream;
            // The flush stands in for any writable event that arrived during the loan.
            if socket.stream.as_mut().is_some_and(|stream| stream.flush().is_ok()) {
                self.readable.extend(std::mem::take(&mut socket.has_missed_read).then_some(id));
                self.core
                    .set_unsent_bytes(id, socket.stream.as_ref().map_or(0, ClientSocket::measure_unsent));
                self.core.handle_returned(now, id);
            } else {
                self.remove_socket(id);
            }
        }
        writer.recycle_batch(batch);
    }

    fn remove_socket(&mut self, id: ConnectionId) {
        self.core.remove_connection(id);
        self.sockets.remove(id);
        self.lingering.remove(&id);
    }

    fn dispatch_outputs(&mut self, now: Duration) {
        while let Some((id, token)) = self.core.poll_token() {
            let mailbox = self.mailbox.clone();
            self.token_workers
                .submit_token(token, move |result| mailbox.push(ShardMessage::TokenResult(id, result)));
        }
        while let Some(output) = self.core.poll_output() {
            match output {
                Output::Connect { link, target } => {
                    let sink = Arc::new(MailboxSink { mailbox: self.mailbox.clone(), link });
                    self.links.add_link(link, self.connector.connect(target, sink));
                }
                Output::Send { link, mut requests } => {
                    self.expire_stale_calls(&mut requests);
                    self.links.send_requests(link, requests);
                }
                Output::Disconnect { link } => self.links.remove_link(link),
                Output::Close { connection, is_graceful } => self.close_socket(now, connection, is_graceful),
                Output::CallReply { request, result, cursor } => {
                    if let Some((_, responder)) = self.call_responders.remove(&request) {
                        responder.send_outcome(result, cursor);
                    }
                }
                Output::AdminReply { request, result } => {
                    drop(self.admin_responders.remove(&request).map(|responder| responder.send(result)));
                }
            }
        }
    }

    /// Makes the leader refuse the HTTP calls that the core has held through a pause, and may have stamped with a time
    /// from after it. The stamps are older than this check, so the leader itself detects a later pause.
    fn expire_stale_calls(&self, requests: &mut [LinkRequest]) {
        for request in requests {
            if let LinkRequest::Call { id, call: Call { mode: CallMode::Any { sent_ms, .. }, .. } } = request
                && self.call_responders.get(id).is_none_or(|(input_age, _)| input_age.is_stale())
            {
                *sent_ms = 0;
            }
        }
    }

    fn close_socket(&mut self, now: Duration, id: ConnectionId, is_graceful: bool) {
        let Some(mut socket) = self.sockets.remove(id) else { return };
        if !is_graceful {
            socket.stream.into_iter().for_each(ClientSocket::reset);
        } else if socket.stream.as_mut().is_some_and(|stream| stream.close_output().is_ok()) {
            self.lingering.insert(id, socket);
            self.linger_deadlines.push_back((id, now + LINGER_TIMEOUT, now + self.stall_timeout));
        }
    }
}
