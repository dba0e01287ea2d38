//! One `epoll` for many connections, which several threads read.
//!
//! A connection is disarmed from the moment that a thread gets its event until that thread has read it. So its
//! messages stay in order, no thread waits for another, and a thread may block between two calls of
//! [`ConnectionPoller::read_messages`] while the others go on reading every connection.

use std::collections::HashMap;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use curlew_gateway::read_tcp_info;
use curlew_paths::LossMeter;
use curlew_types::NodeName;
use parking_lot::{Condvar, Mutex, RwLock};
use rustix::event::epoll;

use super::{Connection, PolledConnection, TransportError};

const EVENT_FLAGS: epoll::EventFlags = epoll::EventFlags::IN.union(epoll::EventFlags::ONESHOT);
/// The connections that one thread reads after one wake-up.
const MAX_EVENT_COUNT: usize = 8;

/// Reads connections on the threads that call [`Self::read_messages`].
pub struct ConnectionPoller {
    epoll: OwnedFd,
    registrations: RwLock<HashMap<u64, Arc<Registration>>>,
    registration_count: AtomicU64,
}

struct Registration {
    remote_name: NodeName,
    reader: Mutex<Reader>,
    has_ended: Condvar,
}

struct Reader {
    /// The connection, or why it has ended.
    connection: Result<PolledConnection, TransportError>,
    read_at: Instant,
    opened_at: Instant,
    loss_meter: LossMeter,
}

impl Reader {
    /// Returns the connection's loss delay, if a sample is due and that delay is not zero.
    fn sample_loss(&mut self) -> Option<Duration> {
        let now = self.read_at - self.opened_at;
        let connection = self.connection.as_ref().ok().filter(|_| self.loss_meter.is_sample_due(now))?;
        let info = read_tcp_info(connection.as_fd())?;
        let delay = self.loss_meter.record_counts(now, info.segments, info.retransmission_timeout);
        (!delay.is_zero()).then_some(delay)
    }
}

impl ConnectionPoller {
    /// Creates a poller without connections.
    pub fn new() -> io::Result<Self> {
        Ok(Self {
            epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?,
            registrations: RwLock::default(),
            registration_count: AtomicU64::new(0),
        })
    }

    /// Has the poller's threads read `connection`. Blocks until it ends or is silent for `idle_timeout`, and
    /// returns why it ended. No message of it is passed on afterwards.
    pub fn serve_connection(&self, connection: Connection, idle_timeout: Duration) -> TransportError {
        let (remote_name, sender) = (connection.get_remote_name().clone(), connection.get_sender());
        let token = self.registration_count.fetch_add(1, Ordering::Relaxed);
        let (opened_at, loss_meter) = (Instant::now(), LossMeter::default());
        let reader =
            Reader { connection: Err(TransportError::Closed), read_at: opened_at, opened_at, loss_meter };
        let registration =
            Arc::new(Registration { remote_name, reader: Mutex::new(reader), has_ended: Condvar::new() });
        self.registrations.write().insert(token, Arc::clone(&registration));
        let mut reader = registration.reader.lock();
        let connection = PolledConnection::new(connection);
        reader.connection =
            epoll::add(&self.epoll, &connection, epoll::EventData::new_u64(token), EVENT_FLAGS)
                .map(|()| connection)
                .map_err(|error| io::Error::from(error).into());
        let reason = loop {
            let read_at = reader.read_at;
            let is_silent = |reader: &mut Reader| reader.connection.is_ok() && reader.read_at == read_at;
            // The last third starts only when this thread runs, so a pause of this process is no silence.
            registration.has_ended.wait_while_until(&mut reader, is_silent, read_at + idle_timeout * 2 / 3);
            registration.has_ended.wait_while_for(&mut reader, is_silent, idle_timeout / 3);
            if is_silent(&mut reader) {
                self.end_connection(&mut reader, TransportError::TimedOut);
            }
            if let Err(reason) = &mut reader.connection {
                break std::mem::replace(reason, TransportError::Closed);
            }
        };
        drop(reader);
        self.registrations.write().remove(&token);
        // Dropping the connection has closed the sender too, which hides no failure of its own.
        sender.take_close_reason().filter(|error| !matches!(error, TransportError::Closed)).unwrap_or(reason)
    }

    /// Blocks until a connection is readable, and passes on the messages that one read of each readable
    /// connection completes, with the name of their sender. Returns the new loss delays of those connections.
    pub fn read_messages(
        &self,
        mut handle_message: impl FnMut(&NodeName, &[u8]),
    ) -> Vec<(NodeName, Duration)> {
        let mut loss_delays = Vec::new();
        let mut events = [MaybeUninit::uninit(); MAX_EVENT_COUNT];
        let events = match epoll::wait(&self.epoll, &mut events, None) {
            Ok((events, _)) => events,
            Err(rustix::io::Errno::INTR) => return loss_delays,
            Err(error) => panic!("cannot poll the connections: {error}"),
        };
        for token in events.iter().map(|event: &epoll::Event| event.data) {
            let Some(registration) = self.registrations.read().get(&token.u64()).cloned() else { continue };
            let mut reader = registration.reader.lock();
            reader.read_at = Instant::now();
            let Ok(connection) = &mut reader.connection else { continue };
            let result =
                connection.read_messages(|message| handle_message(&registration.remote_name, message));
            // Arming a socket that holds more bytes raises its next event at once.
            let result = result.and_then(|_| {
                Ok(epoll::modify(&self.epoll, &*connection, token, EVENT_FLAGS).map_err(io::Error::from)?)
            });
            if let Err(reason) = result {
                self.end_connection(&mut reader, reason);
                registration.has_ended.notify_one();
            }
            loss_delays.extend(reader.sample_loss().map(|delay| (registration.remote_name.clone(), delay)));
        }
        loss_delays
    }

    fn end_connection(&self, reader: &mut Reader, reason: TransportError) {
        if let Ok(connection) = &reader.connection {
            // Senders keep the socket open for a while. If this fails, its last event finds no connection.
            let _ = epoll::delete(&self.epoll, connection);
        }
        reader.connection = Err(reason);
    }
}
