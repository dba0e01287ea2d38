//! The tasks of the HTTP connections, and their limit.
//!
//! Three quarters of the limit are for connections that may stay open. The others serve one request each, and are
//! evicted at the limit, so that clients which hold them cannot keep new clients out.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::future::poll_fn;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Wake, Waker};
use std::time::{Duration, Instant};

use tokio::task::{AbortHandle, Id, JoinError, JoinSet};

use crate::rate_limits::get_network;

/// A younger connection is not evicted, so that many prompt clients that arrive together only wait their turn.
const MIN_EVICTION_AGE: Duration = Duration::from_secs(1);

/// Whether a connection waits for its client. One that waits for the outcome of its call does not.
pub(super) struct BlockedState {
    pub is_read_blocked: AtomicBool,
    pub is_write_blocked: AtomicBool,
    /// When the connection was accepted, or last left a queue of the gateway. It is `None` in such a queue.
    started_at: Mutex<Option<Instant>>,
}

impl BlockedState {
    /// Returns the state of a connection whose task has not run yet.
    pub fn new() -> Self {
        let [is_read_blocked, is_write_blocked] = [false; 2].map(AtomicBool::new);
        Self { is_read_blocked, is_write_blocked, started_at: Mutex::new(Some(Instant::now())) }
    }

    /// Runs `wait`, which is for a resource of the gateway. That time does not count against the client.
    pub async fn track_queueing<T>(&self, wait: impl Future<Output = T>) -> T {
        *self.started_at.lock().expect("no holder panics") = None;
        let output = wait.await;
        *self.started_at.lock().expect("no holder panics") = Some(Instant::now());
        output
    }

    /// Runs a TLS `handshake`. It counts as blocked while it is pending, but not once it only waits for a thread.
    pub async fn track_handshake<T>(self: &Arc<Self>, handshake: impl Future<Output = T>) -> T {
        let mut handshake = pin!(handshake);
        let output = poll_fn(|context| {
            self.is_read_blocked.store(true, Ordering::Relaxed);
            let waker = HandshakeWaker { state: Arc::clone(self), task: context.waker().clone() };
            handshake.as_mut().poll(&mut Context::from_waker(&Arc::new(waker).into()))
        });
        let output = output.await;
        self.is_read_blocked.store(false, Ordering::Relaxed);
        output
    }

    /// Returns the connection's start, if it may be evicted at `now`.
    fn find_evictable_start(&self, now: Instant) -> Option<Instant> {
        let started_at = *self.started_at.lock().expect("no holder panics");
        started_at.filter(|started_at| now >= *started_at + MIN_EVICTION_AGE && self.is_blocked())
    }

    fn is_blocked(&self) -> bool {
        self.is_read_blocked.load(Ordering::Relaxed) || self.is_write_blocked.load(Ordering::Relaxed)
    }
}

struct HandshakeWaker {
    state: Arc<BlockedState>,
    task: Waker,
}

impl Wake for HandshakeWaker {
    fn wake(self: Arc<Self>) {
        self.state.is_read_blocked.store(false, Ordering::Relaxed);
        self.task.wake_by_ref();
    }
}

struct ShortLivedConnection {
    network: IpAddr,
    blocked_state: Arc<BlockedState>,
    task: AbortHandle,
}

pub(super) struct HttpConnections {
    max_count: usize,
    tasks: JoinSet<()>,
    short_lived: HashMap<Id, ShortLivedConnection>,
}

impl HttpConnections {
    pub fn new(max_count: usize) -> Self {
        Self { max_count, tasks: JoinSet::new(), short_lived: HashMap::new() }
    }

    pub fn is_full(&self) -> bool {
        self.tasks.len() >= self.max_count
    }

    /// Returns whether a further connection may stay open.
    pub fn has_lasting_capacity(&mut self) -> bool {
        while let Some(result) = self.tasks.try_join_next_with_id() {
            self.remove_task(result);
        }
        self.tasks.len() - self.short_lived.len() < self.max_count / 4 * 3
    }

    pub fn spawn_lasting(&mut self, task: impl Future<Output = ()> + Send + 'static) {
        self.tasks.spawn(task);
    }

    pub fn spawn_short_lived(
        &mut self,
        task: impl Future<Output = ()> + Send + 'static,
        address: IpAddr,
        blocked_state: Arc<BlockedState>,
    ) {
        let (task, network) = (self.tasks.spawn(task), get_network(address));
        self.short_lived.insert(task.id(), ShortLivedConnection { network, blocked_state, task });
    }

    /// Waits until a connection has ended. Returns `None` if there is none.
    pub async fn join_next(&mut self) -> Option<()> {
        let result = self.tasks.join_next_with_id().await?;
        self.remove_task(result);
        Some(())
    }

    fn remove_task(&mut self, result: Result<(Id, ()), JoinError>) {
        self.short_lived.remove(&result.map_or_else(|error| error.id(), |(id, ())| id));
    }

    pub async fn abort_tasks(mut self) {
        self.tasks.shutdown().await;
    }

    /// Closes short-lived connections that wait for their clients, the oldest first. It spares each address
    /// that has less than half as many as the address with the most.
    pub fn evict_connections(&self) {
        let mut counts = HashMap::<IpAddr, usize>::new();
        self.short_lived.values().for_each(|connection| *counts.entry(connection.network).or_default() += 1);
        let (largest_count, now) = (counts.values().copied().max().unwrap_or(0), Instant::now());
        let mut candidates = Vec::from_iter(self.short_lived.values().filter_map(|connection| {
            let (count, started_at) =
                (counts[&connection.network], connection.blocked_state.find_evictable_start(now)?);
            (2 * count >= largest_count).then_some(((Reverse(count), started_at), &connection.task))
        }));
        candidates.sort_by_key(|(order, _)| *order);
        candidates.iter().take(self.max_count.div_ceil(8)).for_each(|(_, task)| task.abort());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_handshake_is_blocked_only_while_it_waits_for_its_client() {
        let (state, (sender, receiver)) = (Arc::new(BlockedState::new()), tokio::sync::oneshot::channel());
        let mut handshake = pin!(state.track_handshake(receiver));
        let mut poll_handshake = || handshake.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        assert!(!state.is_blocked());
        assert!(poll_handshake().is_pending() && state.is_blocked());
        sender.send(()).unwrap();
        assert!(!state.is_blocked());
        assert!(poll_handshake().is_ready() && !state.is_blocked());
    }

    #[test]
    fn a_handshake_is_not_evicted_for_its_time_in_a_queue() {
        let (state, (sender, receiver)) = (Arc::new(BlockedState::new()), tokio::sync::oneshot::channel());
        let mut handshake = pin!(state.track_handshake(async {
            state.track_queueing(receiver).await.unwrap();
            std::future::pending::<()>().await;
        }));
        let mut poll_handshake = || handshake.as_mut().poll(&mut Context::from_waker(Waker::noop()));
        assert!(poll_handshake().is_pending());
        assert_eq!(state.find_evictable_start(Instant::now() + 10 * MIN_EVICTION_AGE), None);
        let dequeued_at = Instant::now();
        sender.send(()).unwrap();
        assert!(poll_handshake().is_pending());
        assert!(state.find_evictable_start(Instant::now() + MIN_EVICTION_AGE) >= Some(dequeued_at));
    }
}
