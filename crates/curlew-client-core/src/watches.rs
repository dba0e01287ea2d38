//! The client's watched queries, and the replies of mutations that wait for them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::frame::{ClientFrame, WatchUpdate};
use curlew_protocol::patch::apply_patch;
use curlew_types::{CallError, CallResult, Cursor, Epoch, Payload, Seq};

use super::delay_probe::DelayProbe;
use super::interface::{Notification, Reply, RequestId, WatchItem, WatchSnapshot};
use crate::failure::{convert_error_body, is_access_timeout};

/// How long a mutation's reply waits for the live watches to reflect the mutation.
const MAX_REPLY_DELAY: Duration = Duration::from_millis(250);

type Notifications = VecDeque<Notification>;

struct Watch {
    name: Arc<str>,
    args: Payload,
    /// The refusals since the last result.
    failure_count: u32,
    /// When to send the watch, or `None` if the connection has it.
    send_at: Option<Duration>,
    /// What the application was last told.
    snapshot: Option<WatchSnapshot>,
}

struct HeldReply {
    id: RequestId,
    reply: Reply,
    deadline: Duration,
}

/// A watch is live while it is in `group`, the group has reached `min_live_seq`, and frames are not delayed.
#[derive(Default)]
pub(crate) struct Watches {
    watches: BTreeMap<RequestId, Watch>,
    /// The `send_at` and id of each watch that has one.
    unsent: BTreeSet<(Duration, RequestId)>,
    /// The sent watches that no frame has named yet.
    unanswered: BTreeSet<RequestId>,
    /// The watches that the gateway advances together.
    group: BTreeSet<RequestId>,
    group_cursor: Option<Cursor>,
    /// The newest mutation of this connection whose reply the application got while it had a watch.
    min_live_seq: Option<Seq>,
    /// In the order of their deadlines.
    held_replies: VecDeque<HeldReply>,
    probe: DelayProbe,
}

impl Watches {
    pub(crate) fn is_empty(&self) -> bool {
        self.watches.is_empty()
    }

    pub(crate) fn is_answer_owed(&self) -> bool {
        !self.unanswered.is_empty()
    }

    pub(crate) fn get_failure_count(&self, id: RequestId) -> Option<u32> {
        self.watches.get(&id).map(|watch| watch.failure_count)
    }

    pub(crate) fn insert_watch(&mut self, now: Duration, id: RequestId, name: Arc<str>, args: Payload) {
        if self.is_empty() {
            self.probe.restart_measurement(now);
        }
        let send_at = Some(Duration::ZERO);
        self.watches.insert(id, Watch { name, args, failure_count: 0, send_at, snapshot: None });
        self.unsent.insert((Duration::ZERO, id));
    }

    /// Returns whether the connection has the watch.
    pub(crate) fn remove_watch(&mut self, id: RequestId, notifications: &mut Notifications) -> bool {
        let Some(watch) = self.watches.remove(&id) else { return false };
        if let Some(send_at) = watch.send_at {
            self.unsent.remove(&(send_at, id));
        }
        self.unanswered.remove(&id);
        self.group.remove(&id);
        self.release_replies(notifications);
        watch.send_at.is_none()
    }

    pub(crate) fn end_watch(&mut self, id: RequestId, error: CallError, notifications: &mut Notifications) {
        let items = vec![(id, WatchItem::Ended(error))];
        notifications.push_back(Notification::Watches { live_cursor: None, items });
        self.remove_watch(id, notifications);
    }

    pub(crate) fn end_all(&mut self, error: &CallError, notifications: &mut Notifications) {
        while let Some(&id) = self.watches.keys().next() {
            self.end_watch(id, error.clone(), notifications);
        }
    }

    /// Sends a watch that the gateway has dropped again at `send_at`.
    pub(crate) fn schedule_retry(
        &mut self,
        id: RequestId,
        send_at: Duration,
        notifications: &mut Notifications,
    ) {
        let Some(watch) = self.watches.get_mut(&id).filter(|watch| watch.send_at.is_none()) else { return };
        watch.failure_count = watch.failure_count.saturating_add(1);
        watch.send_at = Some(send_at);
        self.unsent.insert((send_at, id));
        self.handle_behind(&[id], notifications);
    }

    /// Replaces the result of watch `id`, which waits for its retry, with `error`. Its cursor does not advance.
    pub(crate) fn report_refusal(
        &mut self,
        id: RequestId,
        error: CallError,
        epoch: Epoch,
        notifications: &mut Notifications,
    ) {
        let Some(watch) = self.watches.get_mut(&id) else { return };
        let cursor =
            watch.snapshot.as_ref().map_or(Cursor::end_of(epoch, Seq(0)), |snapshot| snapshot.cursor);
        let is_reported = |snapshot: &WatchSnapshot| snapshot.result.as_ref().is_err_and(is_access_timeout);
        if !watch.snapshot.as_ref().is_some_and(is_reported) {
            let snapshot =
                watch.snapshot.insert(WatchSnapshot { result: Err(error), cursor, is_live: false });
            let items = vec![(id, WatchItem::Snapshot(snapshot.clone()))];
            notifications.push_back(Notification::Watches { live_cursor: None, items });
        }
    }

    /// Returns the frame of the next watch that is due at `now`.
    pub(crate) fn pop_frame(&mut self, now: Duration, after: Option<Cursor>) -> Option<ClientFrame> {
        let &(_, id) = self.unsent.first().filter(|(send_at, _)| *send_at <= now)?;
        self.unsent.pop_first();
        self.unanswered.insert(id);
        let watch = self.watches.get_mut(&id).expect("an unsent watch exists");
        watch.send_at = None;
        Some(ClientFrame::Watch { id, name: watch.name.clone(), args: watch.args.clone(), after })
    }

    /// Queues every watch for the next connection, whose `after` includes every answered mutation.
    pub(crate) fn reset_connection(&mut self, notifications: &mut Notifications) {
        self.handle_behind(&self.list_group(), notifications);
        self.unanswered.clear();
        self.unsent = self.watches.keys().map(|&id| (Duration::ZERO, id)).collect();
        for watch in self.watches.values_mut() {
            (watch.send_at, watch.failure_count) = (Some(Duration::ZERO), 0);
        }
        (self.group_cursor, self.min_live_seq) = (None, None);
        self.probe.reset_connection();
    }

    /// Records a frame other than a heartbeat.
    pub(crate) fn record_traffic(&mut self) {
        self.probe.record_traffic();
    }

    /// Returns the id with which a ping that is sent anyway also measures the delay.
    pub(crate) fn start_probe(&mut self, now: Duration) -> Option<u64> {
        if self.is_empty() { None } else { self.probe.start_probe(now) }
    }

    /// Returns the id of the ping to send on the open connection, if one is due.
    pub(crate) fn check_probe(&mut self, now: Duration, notifications: &mut Notifications) -> Option<u64> {
        if self.is_empty() {
            None
        } else {
            self.update_probe(notifications, |probe| probe.handle_timeout(now))
        }
    }

    pub(crate) fn handle_probe_answer(
        &mut self,
        now: Duration,
        id: u64,
        is_behind: bool,
        notifications: &mut Notifications,
    ) {
        self.update_probe(notifications, |probe| probe.handle_answer(now, id, is_behind));
    }

    pub(crate) fn next_probe_timeout(&self) -> Option<Duration> {
        self.probe.next_timeout().filter(|_| !self.is_empty())
    }

    /// Applies a whole `results` frame, or none of it if an update does not fit its watch.
    pub(crate) fn handle_results(
        &mut self,
        cursor: Cursor,
        is_late: bool,
        updates: Vec<WatchUpdate>,
        notifications: &mut Notifications,
    ) -> Result<(), String> {
        let mut results = BTreeMap::new();
        for update in updates {
            if let Some(watch) = self.watches.get(&update.id) {
                let previous = watch.snapshot.as_ref().map(|snapshot| &snapshot.result);
                results.insert(update.id, apply_update(previous, update)?);
            }
        }
        let was_current = self.is_group_current();
        if !is_late {
            self.group_cursor = Some(cursor);
            self.group.extend(results.keys());
        }
        let is_live = !is_late && self.is_group_current();
        let mut items = Vec::with_capacity(results.len());
        for (id, result) in results {
            let snapshot = WatchSnapshot { result, cursor, is_live };
            let watch = self.watches.get_mut(&id).expect("a result has a watch");
            (watch.snapshot, watch.failure_count) = (Some(snapshot.clone()), 0);
            self.unanswered.remove(&id);
            items.push((id, WatchItem::Snapshot(snapshot)));
        }
        if is_live && !was_current {
            items.extend(self.set_liveness(&self.list_group(), true));
        }
        notifications.push_back(Notification::Watches { live_cursor: is_live.then_some(cursor), items });
        self.release_replies(notifications);
        Ok(())
    }

    pub(crate) fn handle_behind(&mut self, ids: &[RequestId], notifications: &mut Notifications) {
        for id in ids {
            self.group.remove(id);
            self.unanswered.remove(id);
        }
        self.report_stale(ids, notifications);
        self.release_replies(notifications);
    }

    /// Passes a mutation's stored outcome on when every watch reflects it, or is not live.
    pub(crate) fn handle_mutation_reply(
        &mut self,
        now: Duration,
        id: RequestId,
        reply: Reply,
        notifications: &mut Notifications,
    ) {
        if self.is_reflected(&reply) {
            self.deliver_reply(id, reply, notifications);
        } else {
            self.held_replies.push_back(HeldReply { id, reply, deadline: now + MAX_REPLY_DELAY });
        }
    }

    pub(crate) fn handle_timeout(&mut self, now: Duration, notifications: &mut Notifications) {
        let Some(held) = self.held_replies.front().filter(|held| now >= held.deadline) else { return };
        self.min_live_seq = held.reply.seq();
        self.report_stale(&self.list_group(), notifications);
        self.release_replies(notifications);
    }

    /// Unsent watches count only if the connection `can_send`.
    pub(crate) fn next_timeout(&self, can_send: bool) -> Option<Duration> {
        let send_at = self.unsent.first().filter(|_| can_send).map(|(send_at, _)| *send_at);
        self.held_replies.front().map(|held| held.deadline).into_iter().chain(send_at).min()
    }

    fn update_probe<T>(
        &mut self,
        notifications: &mut Notifications,
        update: impl FnOnce(&mut DelayProbe) -> T,
    ) -> T {
        let was_current = self.is_group_current();
        let output = update(&mut self.probe);
        let is_live = self.is_group_current();
        if is_live != was_current {
            let items = self.set_liveness(&self.list_group(), is_live);
            let live_cursor = self.group_cursor.filter(|_| is_live);
            notifications.push_back(Notification::Watches { live_cursor, items });
            self.release_replies(notifications);
        }
        output
    }

    fn list_group(&self) -> Vec<RequestId> {
        self.group.iter().copied().collect()
    }

    fn get_group_seq(&self) -> Option<Seq> {
        self.group_cursor.map(|cursor| cursor.position.seq)
    }

    fn is_group_current(&self) -> bool {
        self.get_group_seq() >= self.min_live_seq && !self.probe.is_delayed()
    }

    fn is_reflected(&self, reply: &Reply) -> bool {
        self.group.is_empty() || !self.is_group_current() || self.get_group_seq() >= reply.seq()
    }

    fn deliver_reply(&mut self, id: RequestId, reply: Reply, notifications: &mut Notifications) {
        if !self.watches.is_empty() {
            self.min_live_seq = self.min_live_seq.max(reply.seq());
        }
        notifications.push_back(Notification::Reply { id, reply });
    }

    fn release_replies(&mut self, notifications: &mut Notifications) {
        while self.held_replies.front().is_some_and(|held| self.is_reflected(&held.reply)) {
            let HeldReply { id, reply, .. } = self.held_replies.pop_front().expect("it was just read");
            self.deliver_reply(id, reply, notifications);
        }
    }

    fn report_stale(&mut self, ids: &[RequestId], notifications: &mut Notifications) {
        let items = self.set_liveness(ids, false);
        if !items.is_empty() {
            notifications.push_back(Notification::Watches { live_cursor: None, items });
        }
    }

    /// Returns the snapshots that change. Their watches are in the group, or have just left it.
    fn set_liveness(&mut self, ids: &[RequestId], is_live: bool) -> Vec<(RequestId, WatchItem)> {
        let update_snapshot = |id: &RequestId| {
            let snapshot = self.watches.get_mut(id)?.snapshot.as_mut();
            let snapshot = snapshot.filter(|snapshot| snapshot.is_live != is_live)?;
            (snapshot.is_live, snapshot.cursor) = (is_live, self.group_cursor?);
            Some((*id, WatchItem::Snapshot(snapshot.clone())))
        };
        ids.iter().filter_map(update_snapshot).collect()
    }
}

fn apply_update(previous: Option<&CallResult>, update: WatchUpdate) -> Result<CallResult, String> {
    let id = update.id;
    match (update, previous) {
        (WatchUpdate { error: Some(error), .. }, _) => Ok(Err(convert_error_body(error))),
        (WatchUpdate { result: Some(result), .. }, _) => Ok(Ok(result)),
        (WatchUpdate { patch: Some(patch), .. }, Some(Ok(previous))) => apply_patch(previous, &patch)
            .map(Ok)
            .map_err(|error| format!("the update of watch {id} does not apply: {error}")),
        (WatchUpdate { patch: None, .. }, Some(previous)) => Ok(previous.clone()),
        _ => Err(format!("the update of watch {id} refers to a result that the client does not have")),
    }
}
