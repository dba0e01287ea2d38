//! The `async` API: handles that talk to a task, which owns the [`Driver`].

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::frame::JoinQuery;
use curlew_types::{CallError, Cursor, Payload, RoomAddress, SystemCode};
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use tokio::sync::mpsc::error::TrySendError;
use tokio::sync::{Semaphore, mpsc, oneshot, watch};
use tokio::time::Instant;

use crate::driver::{Driver, TokenSource};
use crate::endpoint::Endpoints;
use crate::watch::{Watch, WatchSender};
use curlew_client_core::{
    ConnectionState, CoreConfig, Joined, Notification, Reply, RequestId, RequestOptions, SubscriptionItem,
    WatchItem,
};

/// The time in each `READER_WAIT_PERIOD` for which the client's task may wait for a reader, and so delay replies.
const MAX_READER_WAIT: Duration = Duration::from_millis(200);
const READER_WAIT_PERIOD: Duration = Duration::from_secs(1);

/// The settings of a [`Client`].
#[derive(Clone)]
pub struct ClientOptions {
    /// Where its tokens come from.
    pub token: TokenSource,
    /// Its timeout and the limits of its request queue.
    pub core: CoreConfig,
    /// The unread items past which a subscription ends with `overloaded`.
    pub max_buffered_items: usize,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self { token: TokenSource::Anonymous, core: CoreConfig::default(), max_buffered_items: 65_536 }
    }
}

/// A connection to a cluster that moves between nodes by itself. Clones share it, and it closes
/// when the last clone, [`Subscription`] and [`Watch`] are dropped.
///
/// A request is queued when its method is called, not when its future is first polled, so
/// mutations run in the order of their calls. Dropping a call's future does not cancel it.
#[derive(Clone)]
pub struct Client {
    requests: mpsc::Sender<Request>,
    /// Unbounded so that `Drop` cannot fail. It holds at most one id per subscription.
    leaves: mpsc::UnboundedSender<RequestId>,
    state: watch::Receiver<ConnectionState>,
}

enum Request {
    Call {
        is_mutation: bool,
        name: Arc<str>,
        args: Payload,
        options: RequestOptions,
        reply: oneshot::Sender<Reply>,
    },
    Join {
        rooms: Vec<RoomAddress>,
        query: Option<JoinQuery>,
        join: PendingJoin,
    },
    Watch {
        name: Arc<str>,
        args: Payload,
        sender: WatchSender,
    },
}

struct PendingJoin {
    client: Client,
    result: oneshot::Sender<Result<Subscription, CallError>>,
}

impl Client {
    /// Starts connecting in the background. Must be called within a tokio runtime.
    pub fn new(endpoints: Endpoints, options: ClientOptions) -> Self {
        let (requests, request_receiver) = mpsc::channel(clamp_capacity(options.core.max_pending_requests));
        let (leaves, leave_receiver) = mpsc::unbounded_channel();
        let (state_sender, state) = watch::channel(ConnectionState::Connecting);
        let task = ClientTask {
            driver: Driver::new(endpoints, options.token.isolate_provider(), options.core),
            max_buffered_items: clamp_capacity(options.max_buffered_items),
            state: state_sender,
            calls: HashMap::new(),
            joins: HashMap::new(),
            subscriptions: HashMap::new(),
            watches: HashMap::new(),
            dropped_watches: FuturesUnordered::new(),
        };
        tokio::spawn(task.run(request_receiver, leave_receiver));
        Self { requests, leaves, state }
    }

    /// Calls a query. It sees every write and event that this client has seen.
    pub fn query(&self, name: &str, args: Payload) -> impl Future<Output = Reply> + Send + use<> {
        self.query_with_options(name, args, RequestOptions::default())
    }

    /// As [`query`](Self::query), with `options`.
    pub fn query_with_options(
        &self,
        name: &str,
        args: Payload,
        options: RequestOptions,
    ) -> impl Future<Output = Reply> + Send + use<> {
        self.submit_call(false, name, args, options)
    }

    /// Calls a mutation, which runs at most once and never before this client's earlier ones. When it
    /// resolves, each [`Watch`] of the client reflects it, or is not live.
    pub fn mutate(&self, name: &str, args: Payload) -> impl Future<Output = Reply> + Send + use<> {
        self.mutate_with_options(name, args, RequestOptions::default())
    }

    /// As [`mutate`](Self::mutate), with `options`.
    pub fn mutate_with_options(
        &self,
        name: &str,
        args: Payload,
        options: RequestOptions,
    ) -> impl Future<Output = Reply> + Send + use<> {
        self.submit_call(true, name, args, options)
    }

    /// Subscribes to all of `rooms` or none. `query` is read exactly where their events start.
    pub fn join(
        &self,
        rooms: Vec<RoomAddress>,
        query: Option<JoinQuery>,
    ) -> impl Future<Output = Result<Subscription, CallError>> + Send + use<> {
        let (result, receiver) = oneshot::channel();
        let join = PendingJoin { client: self.clone(), result };
        let submission = self.submit_request(Request::Join { rooms, query, join });
        async move {
            submission?;
            receiver.await.map_err(|_| create_stopped_error(SystemCode::Unavailable))?
        }
    }

    /// Keeps a query's result current, across reconnects.
    pub fn watch(&self, name: &str, args: Payload) -> Watch {
        let (sender, watch) = Watch::create_channel();
        let items = sender.items.clone();
        if let Err(error) = self.submit_request(Request::Watch { name: name.into(), args, sender }) {
            items.send_replace(Some(WatchItem::Ended(error)));
        }
        watch
    }

    /// Returns a receiver of the connection state.
    pub fn watch_state(&self) -> watch::Receiver<ConnectionState> {
        self.state.clone()
    }

    fn submit_call(
        &self,
        is_mutation: bool,
        name: &str,
        args: Payload,
        options: RequestOptions,
    ) -> impl Future<Output = Reply> + use<> {
        let (reply, receiver) = oneshot::channel();
        let submission =
            self.submit_request(Request::Call { is_mutation, name: name.into(), args, options, reply });
        async move {
            match submission {
                Ok(()) => {
                    receiver.await.unwrap_or_else(|_| create_stopped_error(SystemCode::OutcomeUnknown).into())
                }
                Err(error) => error.into(),
            }
        }
    }

    fn submit_request(&self, request: Request) -> Result<(), CallError> {
        self.requests.try_send(request).map_err(|error| match error {
            TrySendError::Full(_) => {
                let limit = self.requests.max_capacity();
                let message = format!("the client's queue is full (max_pending_requests is {limit})");
                CallError::system(SystemCode::Overloaded, message)
            }
            TrySendError::Closed(_) => create_stopped_error(SystemCode::Unavailable),
        })
    }
}

/// Returns the nearest capacity that a channel accepts.
fn clamp_capacity(capacity: usize) -> usize {
    capacity.clamp(1, Semaphore::MAX_PERMITS)
}

fn create_stopped_error(code: SystemCode) -> CallError {
    CallError::system(code, "the client's tokio runtime has stopped")
}

/// The stream of some rooms. Dropping it leaves them.
pub struct Subscription {
    id: RequestId,
    client: Client,
    joined: Joined,
    /// Closed at the latest after a `Removed` for every room.
    items: mpsc::Receiver<SubscriptionItem>,
    overflow: oneshot::Receiver<Vec<SubscriptionItem>>,
    last_items: std::vec::IntoIter<SubscriptionItem>,
}

impl Subscription {
    /// Returns the result of the join's query, if it had one.
    pub fn result(&self) -> Option<&Payload> {
        self.joined.result.as_ref()
    }

    /// Returns the cursor after which the events start.
    pub fn start_cursor(&self) -> Cursor {
        self.joined.cursor
    }

    /// Returns the next item, or `None` once every room was removed. Cancel-safe.
    pub async fn next_item(&mut self) -> Option<SubscriptionItem> {
        if let Some(item) = self.items.recv().await {
            return Some(item);
        }
        if let Ok(items) = self.overflow.try_recv() {
            self.last_items = items.into_iter();
        }
        self.last_items.next()
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        // The send fails only if the task has stopped, and its connection with it.
        let _ = self.client.leaves.send(self.id);
    }
}

/// The task's end of a [`Subscription`].
struct SubscriptionSender {
    items: mpsc::Sender<SubscriptionItem>,
    overflow: oneshot::Sender<Vec<SubscriptionItem>>,
    rooms: Vec<RoomAddress>,
    wait_budget: ReaderWaitBudget,
}

/// Lets a fast reader keep up with a backlog, while a slow one cannot throttle the connection.
#[derive(Default)]
struct ReaderWaitBudget {
    spent: Duration,
    /// `spent` extends the period, so that a reader that blocks the thread does not renew the budget.
    period_end: Option<Instant>,
}

impl ReaderWaitBudget {
    /// Starts a new period if the last one has ended by `now`, and returns the time that remains in it.
    fn renew_period(&mut self, now: Instant) -> Duration {
        if self.period_end.is_none_or(|period_end| now >= period_end + self.spent) {
            *self = Self { spent: Duration::ZERO, period_end: Some(now + READER_WAIT_PERIOD) };
        }
        MAX_READER_WAIT.saturating_sub(self.spent)
    }
}

/// A failed send to a handle means that the application dropped it, so those errors are ignored.
struct ClientTask {
    driver: Driver,
    max_buffered_items: usize,
    state: watch::Sender<ConnectionState>,
    calls: HashMap<RequestId, oneshot::Sender<Reply>>,
    joins: HashMap<RequestId, (Vec<RoomAddress>, PendingJoin)>,
    subscriptions: HashMap<RequestId, SubscriptionSender>,
    watches: HashMap<RequestId, watch::Sender<Option<WatchItem>>>,
    /// Each future ends with a watch's id when the application drops it.
    dropped_watches: FuturesUnordered<BoxFuture<'static, RequestId>>,
}

impl ClientTask {
    async fn run(
        mut self,
        mut requests: mpsc::Receiver<Request>,
        mut leaves: mpsc::UnboundedReceiver<RequestId>,
    ) {
        self.driver.check_for_suspension();
        let mut has_handles = true;
        while has_handles || !self.calls.is_empty() || !self.watches.is_empty() {
            tokio::select! {
                request = requests.recv(), if has_handles => {
                    has_handles = request.is_some();
                    // Take what is waiting, so that it shares one socket write.
                    let waiting_count = requests.len();
                    let waiting = std::iter::from_fn(|| requests.try_recv().ok()).take(waiting_count);
                    request.into_iter().chain(waiting).for_each(|request| self.handle_request(request));
                }
                Some(id) = leaves.recv() => {
                    self.subscriptions.remove(&id);
                    self.driver.core_mut().leave(id);
                }
                Some(id) = self.dropped_watches.next() => {
                    self.watches.remove(&id);
                    self.driver.core_mut().unwatch(id);
                }
                notification = self.driver.next_notification() => {
                    if let Notification::Item { id, .. } = &notification {
                        self.wait_for_reader(*id).await;
                    }
                    self.handle_notification(notification);
                }
            }
        }
    }

    /// If the queue of subscription `id` is full, waits until half of it is free or its budget is spent. One poll of
    /// this task can queue thousands of events, while tokio limits the reader to 128 in one of its own.
    async fn wait_for_reader(&mut self, id: RequestId) {
        let sender = self.subscriptions.get_mut(&id).filter(|sender| sender.items.capacity() == 0);
        let Some(SubscriptionSender { items, wait_budget, .. }) = sender else { return };
        let start = Instant::now();
        let remaining = wait_budget.renew_period(start);
        if remaining.is_zero() {
            return;
        }
        drop(tokio::time::timeout(remaining, items.reserve_many(items.max_capacity().div_ceil(2))).await);
        // Every reader has had this time. Charging each that is still behind keeps their waits from adding up.
        let elapsed = start.elapsed();
        for (&other_id, SubscriptionSender { items, wait_budget, .. }) in &mut self.subscriptions {
            if other_id == id || items.capacity() < items.max_capacity() {
                wait_budget.renew_period(start);
                wait_budget.spent += elapsed;
            }
        }
    }

    fn handle_request(&mut self, request: Request) {
        self.driver.check_for_suspension();
        let now = self.driver.now();
        let core = self.driver.core_mut();
        match request {
            Request::Call { is_mutation, name, args, options, reply } => {
                let result = if is_mutation {
                    core.mutate_with_options(now, name, args, options)
                } else {
                    core.query_with_options(now, name, args, options)
                };
                match result {
                    Ok(id) => drop(self.calls.insert(id, reply)),
                    Err(error) => drop(reply.send(error.into())),
                }
            }
            Request::Watch { name, args, sender: WatchSender { items, dropped } } => {
                match core.watch(now, name, args) {
                    Ok(id) => {
                        self.watches.insert(id, items);
                        self.dropped_watches.push(dropped.map(move |_| id).boxed());
                    }
                    Err(error) => drop(items.send_replace(Some(WatchItem::Ended(error)))),
                }
            }
            Request::Join { mut rooms, query, join } => {
                rooms.sort_unstable();
                rooms.dedup();
                match core.join(now, rooms.clone(), query) {
                    Ok(id) => drop(self.joins.insert(id, (rooms, join))),
                    Err(error) => drop(join.result.send(Err(error))),
                }
            }
        }
    }

    fn handle_notification(&mut self, notification: Notification) {
        match notification {
            Notification::Reply { id, reply } => {
                drop(self.calls.remove(&id).map(|sender| sender.send(reply)))
            }
            Notification::Joined { id, result } => {
                let Some((rooms, PendingJoin { client, result: sender })) = self.joins.remove(&id) else {
                    return;
                };
                let _ = sender.send(result.map(|joined| self.open_subscription(id, client, joined, rooms)));
            }
            Notification::Item { id, item } => self.deliver_item(id, item),
            Notification::Watches { items, .. } => {
                items.into_iter().for_each(|(id, item)| self.deliver_watch_item(id, item));
            }
            Notification::Moved { .. } => {}
            Notification::State(state) => drop(self.state.send_replace(state)),
        }
    }

    fn deliver_watch_item(&mut self, id: RequestId, item: WatchItem) {
        let Some(sender) = self.watches.get(&id) else { return };
        let has_ended = matches!(item, WatchItem::Ended(_));
        sender.send_replace(Some(item));
        if has_ended {
            self.watches.remove(&id);
        }
    }

    fn open_subscription(
        &mut self,
        id: RequestId,
        client: Client,
        joined: Joined,
        rooms: Vec<RoomAddress>,
    ) -> Subscription {
        let (item_sender, items) = mpsc::channel(self.max_buffered_items);
        let (overflow_sender, overflow) = oneshot::channel();
        let wait_budget = ReaderWaitBudget::default();
        self.subscriptions.insert(
            id,
            SubscriptionSender { items: item_sender, overflow: overflow_sender, rooms, wait_budget },
        );
        Subscription { id, client, joined, items, overflow, last_items: Vec::new().into_iter() }
    }

    /// Never waits for the application, whose next step may be to await a reply.
    fn deliver_item(&mut self, id: RequestId, item: SubscriptionItem) {
        let Some(sender) = self.subscriptions.get_mut(&id) else { return };
        let Ok(permit) = sender.items.try_reserve() else { return self.end_overflowed_subscription(id) };
        if let SubscriptionItem::Removed { room, .. } = &item {
            sender.rooms.retain(|other| other != room);
        }
        permit.send(item);
        if sender.rooms.is_empty() {
            self.subscriptions.remove(&id);
        }
    }

    fn end_overflowed_subscription(&mut self, id: RequestId) {
        self.driver.core_mut().leave(id);
        let Some(SubscriptionSender { items, overflow, rooms, .. }) = self.subscriptions.remove(&id) else {
            return;
        };
        let message =
            format!("the subscription has max_buffered_items ({}) unread items", self.max_buffered_items);
        let error = CallError::system(SystemCode::Overloaded, message);
        let removals = rooms.into_iter().map(|room| SubscriptionItem::Removed { room, error: error.clone() });
        let _ = overflow.send(removals.collect());
        // The reader looks at `overflow` when `items` closes, so it closes last.
        drop(items);
    }
}
