//! Connects a [`ClientCore`] to tokio's sockets and timers.

use std::fmt::Display;
use std::future::poll_fn;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, UNIX_EPOCH};

use curlew_protocol::frame::{ClientFrame, ServerFrame};
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, TryFutureExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, Sleep};

use crate::endpoint::Endpoints;
use crate::socket::Socket;
use curlew_client_core::{ClientCore, Command, CoreConfig, Notification, RequestId, SocketError};

const MAX_EARLY_WAKE_UP: Duration = Duration::from_secs(1);

type TokenFuture = BoxFuture<'static, Result<String, String>>;

/// Where a client's tokens come from.
#[derive(Clone, Default)]
pub enum TokenSource {
    /// The client has no token.
    #[default]
    Anonymous,
    /// One token. The client closes when it expires.
    Fixed(String),
    /// A function that is called at the start, before each expiry and upon `token_expired` or `invalid_token`.
    Provider(Arc<dyn Fn() -> TokenFuture + Send + Sync>),
}

impl TokenSource {
    /// Wraps an `async` function, whose tokens must all have one subject. Its errors are retried.
    pub fn from_provider<F, E>(fetch_token: impl Fn() -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<String, E>> + Send + 'static,
        E: Display,
    {
        Self::Provider(Arc::new(move || fetch_token().map_err(|error| error.to_string()).boxed()))
    }

    /// Runs each call of the provider in its own task, so that one that blocks or panics does not stop the client's.
    pub(crate) fn isolate_provider(self) -> Self {
        let Self::Provider(fetch_token) = self else { return self };
        Self::from_provider(move || {
            // Dropping the set cancels the call.
            let (mut tasks, fetch_token) = (JoinSet::new(), fetch_token.clone());
            tasks.spawn(async move { fetch_token().await });
            async move { tasks.join_next().await.expect("a task was spawned").map_err(|error| error.to_string())? }
        })
    }
}

enum Transport {
    Absent,
    Connecting(BoxFuture<'static, Result<Socket, SocketError>>),
    Open(Socket),
}

impl Transport {
    fn connect(endpoints: &Endpoints, attempt_counts: &mut [usize], endpoint_index: usize) -> Self {
        let attempt_index = attempt_counts[endpoint_index];
        attempt_counts[endpoint_index] += 1;
        Self::Connecting(Socket::connect(endpoints.clone(), endpoint_index, attempt_index).boxed())
    }

    /// Returns the next frame, or `None` when the socket has opened.
    fn poll_input(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<ServerFrame>, SocketError>> {
        match self {
            Self::Absent => Poll::Pending,
            Self::Connecting(future) => future.poll_unpin(context).map_ok(|socket| {
                *self = Self::Open(socket);
                None
            }),
            Self::Open(socket) => socket.poll_frame(context).map_ok(Some),
        }
    }
}

/// A core with its socket and timer. It makes progress only while it is polled.
pub struct Driver {
    core: ClientCore,
    endpoints: Endpoints,
    /// The connections that were started to each endpoint.
    attempt_counts: Box<[usize]>,
    token_source: TokenSource,
    token_future: Option<TokenFuture>,
    transport: Transport,
    standby: Option<Box<Transport>>,
    origin: Instant,
    timer: Pin<Box<Sleep>>,
}

impl Driver {
    /// Creates a driver with a random session. Must be called within a tokio runtime.
    pub fn new(endpoints: Endpoints, token_source: TokenSource, config: CoreConfig) -> Self {
        let (endpoint_count, seed) = (endpoints.urls().len(), rand::random());
        let core = match &token_source {
            TokenSource::Anonymous => ClientCore::new(config, endpoint_count, None, seed),
            TokenSource::Fixed(token) => ClientCore::new(config, endpoint_count, Some(token.clone()), seed),
            TokenSource::Provider(_) => ClientCore::with_token_provider(config, endpoint_count, seed),
        };
        let origin = Instant::now();
        let timer = Box::pin(tokio::time::sleep_until(origin));
        Self {
            core,
            endpoints,
            attempt_counts: vec![0; endpoint_count].into(),
            token_source,
            token_future: None,
            transport: Transport::Absent,
            standby: None,
            origin,
            timer,
        }
    }

    /// Returns the `now` to pass to the core.
    pub fn now(&self) -> Duration {
        self.origin.elapsed()
    }

    /// Returns the core, for making requests. The next poll sends them.
    pub fn core_mut(&mut self) -> &mut ClientCore {
        &mut self.core
    }

    /// Reconnects if the machine has slept since the last call. See [`ClientCore::check_wall_clock`].
    pub fn check_for_suspension(&mut self) {
        self.core.check_wall_clock(self.now(), UNIX_EPOCH.elapsed().unwrap_or_default());
    }

    /// Runs the connection until the core has a notification. Cancel-safe.
    pub async fn next_notification(&mut self) -> Notification {
        poll_fn(|context| self.poll_notification(context)).await
    }

    /// The polling form of [`next_notification`](Self::next_notification).
    pub fn poll_notification(&mut self, context: &mut Context<'_>) -> Poll<Notification> {
        self.poll_observed_notification(context, |_| {})
    }

    /// As [`poll_notification`](Self::poll_notification), and calls `observe_attempt` for each attempt of a
    /// query or mutation that it sends.
    pub fn poll_observed_notification(
        &mut self,
        context: &mut Context<'_>,
        mut observe_attempt: impl FnMut(RequestId),
    ) -> Poll<Notification> {
        loop {
            self.run_commands(&mut observe_attempt);
            if let Transport::Open(socket) = &mut self.transport
                && let Poll::Ready(Err(error)) = socket.poll_write(context)
            {
                self.report_failure(&error);
                continue;
            }
            if let Some(notification) = self.core.poll_notification() {
                return Poll::Ready(notification);
            }
            if self.poll_token(context) {
                continue;
            }
            // The socket comes first, so that a process that was stalled does not blame the node.
            // The timer is polled regardless, so that a flood of events cannot starve it.
            // So is the standby, once the commands that concern it have run.
            let mut has_received = self.poll_transport(context);
            if self.standby.is_some() {
                self.run_commands(&mut observe_attempt);
                has_received |= self.poll_standby(context);
            }
            if !self.poll_timer(context) && !has_received {
                return Poll::Pending;
            }
        }
    }

    fn run_commands(&mut self, observe_attempt: &mut impl FnMut(RequestId)) {
        while let Some(command) = self.core.poll_command() {
            match (command, &mut self.transport) {
                (Command::Connect { endpoint_index }, transport) => {
                    *transport =
                        Transport::connect(&self.endpoints, &mut self.attempt_counts, endpoint_index);
                }
                (Command::Send(frame), Transport::Open(socket)) => {
                    if let ClientFrame::Query { id, .. } | ClientFrame::Mutate { id, .. } = frame {
                        observe_attempt(id);
                    }
                    if let Err(error) = socket.queue_frame(&frame) {
                        self.report_failure(&error);
                    }
                }
                (Command::Send(_), _) => {}
                (Command::Close, transport) => *transport = Transport::Absent,
                (Command::ConnectStandby { endpoint_index }, _) => {
                    self.standby = Some(Box::new(Transport::connect(
                        &self.endpoints,
                        &mut self.attempt_counts,
                        endpoint_index,
                    )));
                }
                (Command::SendStandby(frame), _) => {
                    if let Some(Transport::Open(socket)) = self.standby.as_deref_mut()
                        && socket.queue_frame(&frame).is_err()
                    {
                        self.core.handle_standby_disconnected(self.now());
                    }
                }
                (Command::CloseStandby, _) => self.standby = None,
                (Command::PromoteStandby, transport) => {
                    *transport = *self.standby.take().expect("the core promotes only an open standby");
                }
                (Command::FetchToken, _) => {
                    if let TokenSource::Provider(fetch_token) = &self.token_source {
                        self.token_future = Some(fetch_token());
                    }
                }
            }
        }
    }

    /// Returns whether the core got an input, as do the other `poll_` functions below.
    fn poll_token(&mut self, context: &mut Context<'_>) -> bool {
        let Some(Poll::Ready(token)) = self.token_future.as_mut().map(|future| future.poll_unpin(context))
        else {
            return false;
        };
        self.token_future = None;
        self.core.handle_token(self.now(), token);
        true
    }

    fn poll_transport(&mut self, context: &mut Context<'_>) -> bool {
        let Poll::Ready(input) = self.transport.poll_input(context) else { return false };
        match input {
            Ok(None) => self.core.handle_connected(),
            Ok(Some(frame)) => self.core.handle_frame(self.now(), frame),
            Err(error) => self.report_failure(&error),
        }
        true
    }

    fn poll_standby(&mut self, context: &mut Context<'_>) -> bool {
        let Some(standby) = self.standby.as_deref_mut() else { return false };
        let is_writable = match standby {
            Transport::Open(socket) => !matches!(socket.poll_write(context), Poll::Ready(Err(_))),
            Transport::Absent | Transport::Connecting(_) => true,
        };
        match is_writable.then(|| standby.poll_input(context)) {
            Some(Poll::Pending) => return false,
            Some(Poll::Ready(Ok(None))) => self.core.handle_standby_connected(),
            Some(Poll::Ready(Ok(Some(frame)))) => self.core.handle_standby_frame(self.now(), frame),
            Some(Poll::Ready(Err(_))) | None => self.core.handle_standby_disconnected(self.now()),
        }
        true
    }

    /// Leaves the timer alone if the core's timeout moved only a little later: most frames postpone it,
    /// and an early wake-up is harmless.
    fn poll_timer(&mut self, context: &mut Context<'_>) -> bool {
        let Some(timeout) = self.core.next_timeout() else { return false };
        let deadline = self.origin + timeout;
        let tolerance = if self.timer.is_elapsed() { Duration::ZERO } else { MAX_EARLY_WAKE_UP };
        if deadline < self.timer.deadline() || deadline > self.timer.deadline() + tolerance {
            self.timer.as_mut().reset(deadline);
        }
        let is_due = self.timer.poll_unpin(context).is_ready();
        if is_due {
            self.core.handle_timeout(self.now());
        }
        is_due
    }

    fn report_failure(&mut self, error: &SocketError) {
        self.transport = Transport::Absent;
        self.core.handle_disconnected(self.now(), error.to_string());
    }
}
