//! The live queries of a WebSocket session, and the load that starts and ends all watches.

use std::collections::BTreeMap;

use curlew_client::{RequestId, WatchItem, WatchSnapshot};
use curlew_protocol::frame::ServerFrame;
use curlew_types::Cursor;
use rand::Rng;

use crate::check::{Checker, ReadFloor, WatchCheck, WatchedCall};
use crate::coverage::{Coverage, Path};
use crate::host::{SocketAddress, ThreadKind};
use crate::random::Draw;
use crate::world::{World, trace};

const MAX_WATCHES_PER_SESSION: usize = 5;
const WATCH_THREADS: [ThreadKind; 3] =
    [ThreadKind::FirstWatchWorker, ThreadKind::SecondWatchWorker, ThreadKind::Subscriptions];

struct Watch {
    check: WatchCheck,
    is_live: bool,
}

/// What a session's application has been told of its watches.
#[derive(Default)]
pub(crate) struct SessionWatches {
    watches: BTreeMap<RequestId, Watch>,
    /// What every live watch must include: each mutation with a reply, and each earlier `live_cursor`.
    live_floor: ReadFloor,
}

impl SessionWatches {
    /// Returns the last result of watch `id` and whether it is live, unless it has none or has ended.
    #[cfg(test)]
    pub fn get_snapshot(&self, id: RequestId) -> Option<(&crate::check::WatchResult, bool)> {
        let watch = self.watches.get(&id)?;
        Some((watch.check.get_result()?, watch.is_live))
    }

    /// Checks that every live watch includes `cursor`, now and from now on.
    pub(super) fn raise_live_floor(&mut self, checker: &Checker, cursor: Option<Cursor>) {
        checker.raise_floor(&mut self.live_floor, cursor);
        for (id, watch) in self.watches.iter().filter(|(_, watch)| watch.is_live) {
            assert!(
                checker.includes_floor(watch.check.get_floor(), self.live_floor),
                "watch {id} is live at {:?}, although its client has a reply or a live result at {:?}",
                watch.check.get_floor().0,
                self.live_floor.0
            );
        }
    }
}

pub(super) fn record_watch_frame(coverage: &mut Coverage, frame: &ServerFrame) {
    coverage.record_if(matches!(frame, ServerFrame::Behind { .. }), Path::WatchBehind);
    if let ServerFrame::Results { late, updates, .. } = frame {
        coverage.record_if(*late, Path::WatchLateResult);
        coverage.record_if(updates.iter().any(|update| update.patch.is_some()), Path::WatchPatched);
    }
}

impl World {
    /// Makes the sessions and some event streams watch a few calls, so that callers often share one.
    pub fn start_watch_load(&mut self) {
        let call_count = self.random.draw_scaled(1, 16);
        self.clients.watched_calls = (0..call_count).map(|_| WatchedCall::draw(&mut self.random)).collect();
        // A session that mutates learns from its replies that it is behind. This one relies on its gateway.
        self.add_session(self.list_endpoints());
        for index in 0..self.clients.sessions.len() {
            for _ in 0..self.random.random_range(0..MAX_WATCHES_PER_SESSION) {
                self.watch_random_call(index);
            }
            self.schedule_watch_change(index);
        }
        for _ in 0..self.random.random_range(0..=2) {
            let call = self.draw_watched_call();
            self.add_watch_stream(self.list_endpoints(), call);
        }
        if self.random.random_bool(0.3) {
            self.schedule_watch_delay();
        }
    }

    /// Delays the threads of live queries now and then, since no simulated query takes time.
    fn schedule_watch_delay(&mut self) {
        let delay = self.random.draw_millis(50, 1_000);
        self.schedule_after(delay, |world| {
            if !world.clients.is_load_running {
                return;
            }
            let host = world.random.draw_item(&world.faults.members);
            let kinds = &WATCH_THREADS[..world.random.random_range(1..=WATCH_THREADS.len())];
            let duration = world.random.draw_millis(200, 4_000);
            trace!(world, "{kinds:?} of n{host} are delayed for {duration:?}");
            if world.random.random_bool(0.5) {
                world.stall_threads(host, kinds, duration);
            } else {
                world.slow_threads(host, kinds, duration);
            }
            world.schedule_watch_delay();
        });
    }

    pub(super) fn draw_watched_call(&mut self) -> WatchedCall {
        let call = self.random.draw_item(&self.clients.watched_calls);
        WatchedCall { caller: self.random.random_range(0..3), ..call }
    }

    fn watch_random_call(&mut self, index: usize) {
        let call = WatchedCall { caller: index, ..self.draw_watched_call() };
        self.watch_in_session(call);
    }

    fn schedule_watch_change(&mut self, index: usize) {
        let delay = self.random.draw_millis(20, 2_000);
        self.schedule_after(delay, move |world| {
            if world.clients.is_load_running {
                let watch_index = world.random.random_range(0..MAX_WATCHES_PER_SESSION);
                if let Some(&id) = world.clients.sessions[index].watches.watches.keys().nth(watch_index) {
                    world.unwatch_in_session(index, id);
                } else {
                    world.watch_random_call(index);
                }
            }
            world.schedule_watch_change(index);
        });
    }

    /// Watches `call` in the session whose index is its caller.
    pub fn watch_in_session(&mut self, call: WatchedCall) -> RequestId {
        let (session, (name, arguments)) = (&mut self.clients.sessions[call.caller], call.encode());
        let id = session.core.watch(self.now, name.into(), arguments).expect("the call is valid");
        let check = WatchCheck::new(call, session.floor);
        session.watches.watches.insert(id, Watch { check, is_live: false });
        trace!(self, "session {} watches {call:?} as {id}", call.caller);
        self.drive_session(call.caller);
        id
    }

    pub fn unwatch_in_session(&mut self, index: usize, id: RequestId) {
        let session = &mut self.clients.sessions[index];
        session.watches.watches.remove(&id);
        session.core.unwatch(id);
        self.drive_session(index);
    }

    pub(super) fn check_watch_items(
        &mut self,
        index: usize,
        live_cursor: Option<Cursor>,
        items: Vec<(RequestId, WatchItem)>,
    ) {
        let now_ms = self.get_time_ms();
        let (session, checker) = (&mut self.clients.sessions[index], &mut self.checker);
        let watches = &mut session.watches.watches;
        for (id, item) in items {
            let watch = watches.get_mut(&id).unwrap_or_else(|| panic!("session {index} has no watch {id}"));
            match item {
                WatchItem::Snapshot(WatchSnapshot { result, cursor, is_live }) => {
                    let result = result.map(|value| value.to_value().expect("the results are JSON"));
                    let result = result.map_err(|error| error.code.to_string());
                    watch.check.check_result(checker, result, cursor, now_ms);
                    assert!(
                        !is_live || live_cursor == Some(cursor),
                        "watch {id} is live by itself at {cursor}"
                    );
                    watch.is_live = is_live;
                    checker.raise_floor(&mut session.floor, Some(cursor));
                }
                WatchItem::Ended(error) => {
                    watch.check.check_refusal(checker, &error.code);
                    watches.remove(&id);
                }
            }
        }
        if let Some(cursor) = live_cursor {
            for watch in watches.values_mut().filter(|watch| watch.is_live) {
                watch.check.check_cursor(checker, cursor);
            }
        }
        session.watches.raise_live_floor(checker, live_cursor);
    }

    /// Returns whether the gateway of `socket` runs undisturbed, and its frames reach the client.
    fn can_notify_client(&self, socket: SocketAddress) -> bool {
        let Some(process) = &self.servers[socket.gateway].process else { return false };
        let connection = process.gateway.find_connection(socket.id);
        connection.is_some_and(|id| process.gateway.sockets[&id].capacity_bytes.is_none())
            && process.get_fault_end(&[ThreadKind::Gateway]) <= self.read_clocks(socket.gateway).monotonic
            && self.network.get_closed_at(socket.gateway, socket.client).is_none()
    }

    /// Checks that no watch stays live while it misses a commit, unless its gateway cannot tell the client.
    pub fn check_watch_staleness(&mut self) {
        for index in 0..self.clients.sessions.len() {
            let is_reachable =
                self.clients.sessions[index].socket.is_some_and(|socket| self.can_notify_client(socket));
            for watch in self.clients.sessions[index].watches.watches.values_mut() {
                watch.check.check_staleness(&self.checker, self.now, watch.is_live && is_reachable);
            }
        }
    }

    /// Returns whether every watch is live, and has the result of `target` or of a later cursor.
    pub fn are_watches_current(&self, target: Cursor) -> bool {
        let mut watches = self.clients.sessions.iter().flat_map(|session| session.watches.watches.values());
        watches
            .all(|watch| watch.is_live && watch.check.is_current(&self.checker, target, self.get_time_ms()))
            && self.are_watch_streams_current(target)
    }
}
