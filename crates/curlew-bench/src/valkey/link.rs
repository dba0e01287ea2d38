//! A workload's clients on Valkey. A worker's clients share its connections, as behind an application server.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;
use std::task::{Poll, Waker};

use curlew_client::{ConnectionState, Joined, Notification, RequestId, RoomEvent, SubscriptionItem};
use curlew_types::{Cursor, Payload, Position, RoomAddress, Seq, inline};
use parking_lot::Mutex;
use redis::aio::MultiplexedConnection;
use redis::{PushInfo, PushKind, RedisResult, Value};
use serde::Deserialize;
use tokio::sync::OnceCell;

use super::ValkeyAccess;
use super::connection::{Call, Connection, EPOCH, build_error, open_connection};

/// The id of a client's first request, which joins its rooms.
const SUBSCRIPTION_ID: RequestId = 1;

/// What has arrived for one client. It grows only while the client is away.
struct Mailbox {
    notifications: Mutex<VecDeque<Notification>>,
    waker: Waker,
}

impl Mailbox {
    fn push_notification(&self, notification: Notification) {
        self.notifications.lock().push_back(notification);
        self.waker.wake_by_ref();
    }
}

type Members = Mutex<HashMap<RoomAddress, Vec<Arc<Mailbox>>>>;

/// A published message: the sequence number, the index in the record, the name and the data.
#[derive(Deserialize)]
struct Message(Seq, u32, Arc<str>, #[serde(with = "inline")] Payload);

/// Passes a message on to its room's members. The checker reports one that is malformed as missing.
fn deliver_message(members: &Members, push: &PushInfo) -> Option<()> {
    let (PushKind::Message, [Value::BulkString(room), Value::BulkString(bytes)]) =
        (&push.kind, &push.data[..])
    else {
        return None;
    };
    let Message(seq, index, name, data) = curlew_types::msgpack::from_slice(bytes).ok()?;
    let cursor = Cursor { branch: None, epoch: EPOCH, position: Position { seq, index } };
    let event =
        RoomEvent { room: str::from_utf8(room).ok()?.into(), name, data, cursor, is_record_end: true };
    for mailbox in members.lock().get(&event.room)? {
        let item = SubscriptionItem::Event(event.clone());
        mailbox.push_notification(Notification::Item { id: SUBSCRIPTION_ID, item });
    }
    Some(())
}

/// One worker's connections. Mutations go to the primary, and queries and subscriptions to the replicas.
pub struct ConnectionPool {
    writers: Vec<Connection>,
    readers: Vec<Connection>,
    subscriber_address: std::net::SocketAddr,
    subscriber: OnceCell<MultiplexedConnection>,
    members: Arc<Members>,
}

impl ConnectionPool {
    pub fn open(access: &ValkeyAccess, worker_index: usize) -> Self {
        let (addresses, count) = (&access.addresses, access.connection_count as usize);
        let replicas = 1.min(addresses.len() - 1)..addresses.len();
        let reader_indexes = replicas.clone().cycle().take(count * replicas.len());
        Self {
            writers: (0..count).map(|_| Connection::open(addresses, 0)).collect(),
            readers: reader_indexes.map(|index| Connection::open(addresses, index)).collect(),
            subscriber_address: addresses[replicas.start + worker_index % replicas.len()],
            subscriber: OnceCell::new(),
            members: Arc::default(),
        }
    }

    /// Subscribes to `rooms`, and returns the sequence number up to which all messages have been delivered.
    async fn subscribe_rooms(&self, rooms: &[RoomAddress]) -> RedisResult<Seq> {
        let members = self.members.clone();
        let handle_push = Box::new(move |push| _ = deliver_message(&members, &push));
        let connection =
            self.subscriber.get_or_try_init(|| open_connection(self.subscriber_address, Some(handle_push)));
        let mut connection = connection.await?.clone();
        for room in rooms {
            connection.subscribe(&**room).await?;
        }
        let seq: Option<u64> = redis::cmd("GET").arg("seq").query_async(&mut connection).await?;
        Ok(Seq(seq.unwrap_or(0)))
    }
}

/// One client.
pub struct ValkeyLink {
    pool: Arc<ConnectionPool>,
    /// Chooses the connections, so that the client's calls stay in order.
    index: usize,
    subject: String,
    mailbox: Arc<Mailbox>,
    last_id: RequestId,
    /// Where the stream was at the last join.
    pub cursor: Option<Cursor>,
}

impl ValkeyLink {
    pub fn new(pool: Arc<ConnectionPool>, index: usize, subject: String, waker: Waker) -> Self {
        let mailbox = Arc::new(Mailbox { notifications: Mutex::default(), waker });
        Self { pool, index, subject, mailbox, last_id: 0, cursor: None }
    }

    pub fn submit_call(&mut self, is_mutation: bool, name: &'static str, arguments: Payload) -> RequestId {
        self.last_id += 1;
        let (id, mailbox) = (self.last_id, self.mailbox.clone());
        let handle_reply =
            Box::new(move |reply| mailbox.push_notification(Notification::Reply { id, reply }));
        let connections = if is_mutation { &self.pool.writers } else { &self.pool.readers };
        let call = Call { is_mutation, name, arguments, subject: self.subject.clone(), handle_reply };
        connections[self.index % connections.len()].submit_call(call);
        id
    }

    /// The first request subscribes to `rooms`. A later one only advances the cursor.
    pub fn join_rooms(&mut self, mut rooms: Vec<RoomAddress>) -> RequestId {
        self.last_id += 1;
        let (id, mailbox, pool) = (self.last_id, self.mailbox.clone(), self.pool.clone());
        rooms.retain(|_| id == SUBSCRIPTION_ID);
        rooms
            .iter()
            .for_each(|room| pool.members.lock().entry(room.clone()).or_default().push(mailbox.clone()));
        tokio::spawn(async move {
            let result = match pool.subscribe_rooms(&rooms).await {
                Ok(seq) => Ok(Joined { result: None, cursor: Cursor::end_of(EPOCH, seq) }),
                Err(error) => Err(build_error(&error)),
            };
            mailbox.push_notification(Notification::Joined { id, result });
        });
        id
    }

    /// Ends an absence. The mailbox has kept what arrived meanwhile.
    pub fn reconnect(&self) {
        let state = ConnectionState::Connected { node: "valkey".into(), endpoint_index: 0 };
        self.mailbox.push_notification(Notification::State(state));
    }

    pub fn poll_notification(&mut self) -> Poll<Notification> {
        let notification = self.mailbox.notifications.lock().pop_front();
        if let Some(Notification::Joined { result: Ok(joined), .. }) = &notification {
            self.cursor = Some(joined.cursor);
        }
        notification.map_or(Poll::Pending, Poll::Ready)
    }
}
