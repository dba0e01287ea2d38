//! Keeps each watch registered with the active link's node, through refusals, new tokens and new links.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::watch_link::{Binding, Watch, WatchId, WatchRequest};
use curlew_types::{Arguments, Auth, CallError, Cursor, SystemCode};
use slotmap::SlotMap;

use super::WatchKey;
use crate::core::output::ConnectionId;
use crate::core::requests::REQUEST_TIMEOUT;

/// A new link gets every watch again. Pacing them lets the shard, and the link's other requests, run in between.
const STARTS_PER_INTERVAL: usize = 256;
const START_INTERVAL: Duration = Duration::from_millis(1);
/// The delay after a watch's first temporary refusal. It doubles with each further one.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const EXPIRED_TOKEN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_COUNT: u8 = 7;
const MAX_STOPS_PER_REQUEST: usize = 4_096;
/// What a watch counts besides its name and arguments.
const WATCH_OVERHEAD_BYTES: usize = 384;

/// A query that a client asks to watch.
#[derive(Debug)]
pub struct WatchedQuery {
    /// The query's name.
    pub name: Arc<str>,
    /// Its arguments.
    pub arguments: Arguments,
    /// The cursor that the first result includes. Without one, it includes every earlier commit.
    pub after: Option<Cursor>,
}

impl WatchedQuery {
    pub(super) fn get_size_bytes(&self) -> usize {
        WATCH_OVERHEAD_BYTES + self.name.len() + self.arguments.payload.0.len()
    }
}

/// A watch's connection, and its `id` in that connection's frames.
#[derive(Clone, Copy)]
pub(in crate::core) struct Watcher {
    pub connection: ConnectionId,
    pub frame_id: u64,
}

#[derive(Clone, Copy)]
enum LinkState {
    /// It is to be sent at this time.
    Queued(Duration),
    Sent(WatchId),
    Bound(Binding),
}

struct Registration {
    watcher: Watcher,
    auth: Arc<Auth>,
    query: WatchedQuery,
    state: LinkState,
    /// When it fails, until it is first bound.
    deadline: Option<Duration>,
    /// The refusals since it was last bound.
    retry_count: u8,
}

#[derive(Default)]
pub(super) struct Registrations {
    by_key: SlotMap<WatchKey, Registration>,
    /// The sent and the bound watches. Never iterated, so its order cannot affect behaviour.
    keys_by_id: HashMap<WatchId, WatchKey>,
    last_id: WatchId,
    queued: BTreeSet<(Duration, WatchKey)>,
    deadlines: BTreeSet<(Duration, WatchKey)>,
    stopped_ids: Vec<WatchId>,
    /// No watch is sent before this time.
    paused_until: Duration,
}

impl Registrations {
    pub fn count_watches(&self) -> usize {
        self.by_key.len()
    }

    pub fn list_keys(&self) -> Vec<WatchKey> {
        self.by_key.keys().collect()
    }

    pub fn find_key(&self, id: WatchId) -> Option<WatchKey> {
        self.keys_by_id.get(&id).copied()
    }

    pub fn get_watcher(&self, key: WatchKey) -> Watcher {
        self.by_key[key].watcher
    }

    pub fn get_binding(&self, key: WatchKey) -> Option<&Binding> {
        if let LinkState::Bound(binding) = &self.by_key[key].state { Some(binding) } else { None }
    }

    pub fn add_watch(
        &mut self,
        now: Duration,
        watcher: Watcher,
        auth: Arc<Auth>,
        query: WatchedQuery,
    ) -> WatchKey {
        let (state, deadline) = (LinkState::Queued(now), now + REQUEST_TIMEOUT);
        let key = self.by_key.insert(Registration {
            watcher,
            auth,
            query,
            state,
            deadline: Some(deadline),
            retry_count: 0,
        });
        self.queued.insert((now, key));
        self.deadlines.insert((deadline, key));
        key
    }

    pub fn remove_watch(&mut self, key: WatchKey) -> WatchedQuery {
        self.stop_watch(key);
        self.remove_deadline(key);
        self.by_key.remove(key).expect("the watch was just stopped").query
    }

    fn remove_deadline(&mut self, key: WatchKey) {
        if let Some(deadline) = self.by_key[key].deadline.take() {
            self.deadlines.remove(&(deadline, key));
        }
    }

    /// Returns a watch that no node has answered in time. The caller must remove it.
    pub fn find_expired_key(&self, now: Duration) -> Option<WatchKey> {
        self.deadlines.first().filter(|&&(deadline, _)| now >= deadline).map(|&(_, key)| key)
    }

    fn stop_watch(&mut self, key: WatchKey) {
        match self.by_key[key].state {
            LinkState::Queued(start_at) => drop(self.queued.remove(&(start_at, key))),
            LinkState::Sent(id) | LinkState::Bound(Binding { watch: id, .. }) => {
                self.stopped_ids.extend(self.keys_by_id.remove(&id).map(|_| id));
            }
        }
    }

    /// Forgets `id`, which the node has ended, and returns its watch. The caller must restart or remove that.
    pub fn take_ended_key(&mut self, id: WatchId) -> Option<WatchKey> {
        self.keys_by_id.remove(&id)
    }

    /// Forgets what the previous link was sent. The caller must restart every watch.
    pub fn forget_link(&mut self) {
        (self.keys_by_id, self.stopped_ids) = Default::default();
    }

    /// Returns whether `binding` precedes a cursor that watch `key` had reached, whose record a rollback has thus lost.
    pub fn is_rolled_back(&self, key: WatchKey, binding: &Binding) -> bool {
        let Registration { deadline, query, .. } = &self.by_key[key];
        deadline.is_none() && query.after.is_some_and(|after| binding.since.position < after.position)
    }

    pub fn bind_watch(&mut self, key: WatchKey, binding: Binding) {
        self.remove_deadline(key);
        let Registration { state, query, retry_count, .. } = &mut self.by_key[key];
        (*state, query.after, *retry_count) = (LinkState::Bound(binding), None, 0);
    }

    pub fn set_auth(&mut self, key: WatchKey, auth: Arc<Auth>) {
        self.by_key[key].auth = auth;
    }

    /// Sends watch `key` again at `start_at`, under a new id. If it is bound, it continues from `link_cursor`.
    pub fn restart_watch(&mut self, key: WatchKey, start_at: Duration, link_cursor: Option<Cursor>) {
        self.stop_watch(key);
        let registration = &mut self.by_key[key];
        if let LinkState::Bound(Binding { since, .. }) = registration.state {
            registration.query.after =
                link_cursor.filter(|cursor| cursor.position > since.position).or(Some(since));
        }
        registration.state = LinkState::Queued(start_at);
        self.queued.insert((start_at, key));
    }

    /// Returns the delay after which watch `key` is sent again, or `None` if its client is to get `error`.
    pub fn take_retry_delay(&mut self, key: WatchKey, error: &CallError) -> Option<Duration> {
        let registration = &mut self.by_key[key];
        let is_moving = registration.deadline.is_none() && matches!(registration.state, LinkState::Sent(_));
        let is_retried = match error.system_code()? {
            SystemCode::Unavailable => true,
            // The connection closes with that error, unless it is suspended until it has a new token.
            SystemCode::TokenExpired => return Some(EXPIRED_TOKEN_RETRY_DELAY),
            // The node may still count the previous id against its budgets.
            SystemCode::Overloaded | SystemCode::LimitExceeded => is_moving,
            _ => false,
        };
        (is_retried && registration.retry_count < MAX_RETRY_COUNT).then(|| {
            registration.retry_count += 1;
            FIRST_RETRY_DELAY * (1 << (registration.retry_count - 1))
        })
    }

    /// Returns when [`Self::send_requests`] next has a watch to send.
    pub fn get_next_start_time(&self) -> Option<Duration> {
        self.queued.first().map(|&(start_at, _)| start_at.max(self.paused_until))
    }

    /// Passes the due requests to `send`. Starts precede stops, so that a restart keeps its shared evaluation.
    pub fn send_requests(&mut self, now: Duration, mut send: impl FnMut(WatchRequest)) {
        let mut start_count = 0;
        while self.get_next_start_time().is_some_and(|start_at| start_at <= now)
            && let Some((_, key)) = self.queued.pop_first()
        {
            self.last_id.0 += 1;
            let (id, Registration { auth, query, state, .. }) = (self.last_id, &mut self.by_key[key]);
            *state = LinkState::Sent(id);
            self.keys_by_id.insert(id, key);
            let (auth, name, arguments) =
                (Arc::clone(auth), Arc::clone(&query.name), query.arguments.clone());
            send(WatchRequest::Start(Watch { id, auth, name, arguments, after: query.after }));
            start_count += 1;
            if start_count == STARTS_PER_INTERVAL {
                self.paused_until = now + START_INTERVAL;
            }
        }
        for ids in std::mem::take(&mut self.stopped_ids).chunks(MAX_STOPS_PER_REQUEST) {
            send(WatchRequest::Stop(ids.to_vec()));
        }
    }
}
