//! Reports the connections that a test has opened to the leader's own tracker of presence.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::presence::{ListId, PresenceChange, PresenceReport, PresenceRequest};
use curlew_replica::{LinkId, PresenceCall, PresenceTracker};
use curlew_state::Version;
use curlew_types::internal_calls::{SetPresenceArguments, encode_result};
use curlew_types::{Auth, CallResult, Catalog};

/// Each connection has a link of its own.
pub struct TestPresence {
    tracker: PresenceTracker,
    presence_count: u8,
    link_count: u64,
    /// The calls that the tracker has made, last first.
    calls: Vec<PresenceCall>,
}

impl TestPresence {
    pub fn new(catalog: &Catalog) -> Self {
        let request = PresenceRequest::new(0, catalog);
        let presence_count = request.presences.len() as u8;
        let tracker = PresenceTracker::new(Duration::ZERO, Arc::new(request));
        Self { tracker, presence_count, link_count: 0, calls: Vec::new() }
    }

    fn report_change(&mut self, link: LinkId, change: PresenceChange, time_ms: u64) {
        let changes = (0..self.presence_count).map(|index| (index, change.clone())).collect();
        let list = ListId { shard_id: link.0, number: 0 };
        let report = PresenceReport { generation: 0, list, changes, backlog_ms: 0 };
        self.tracker.handle_report(Duration::from_millis(time_ms), None, link, report);
    }

    pub fn open_connection(&mut self, auth: &Arc<Auth>, time_ms: u64) -> LinkId {
        self.link_count += 1;
        self.report_change(LinkId(self.link_count), PresenceChange::Connected(Arc::clone(auth)), time_ms);
        LinkId(self.link_count)
    }

    pub fn close_connection(&mut self, link: LinkId, auth: &Auth, time_ms: u64) {
        if let Some(subject) = auth.subject.clone() {
            self.report_change(link, PresenceChange::Disconnected(subject), time_ms);
        }
        self.tracker.close_link(Duration::from_millis(time_ms), link);
    }

    /// Returns the time from which [`Self::take_call`] may have a call.
    pub fn get_next_time_ms(&self) -> Option<u64> {
        self.tracker.get_next_check_time().map(|check_at| check_at.as_millis() as u64)
    }

    /// Returns the next call that is due at `time_ms`. Its result goes to [`Self::finish_call`].
    pub fn take_call(&mut self, version: &Version, time_ms: u64) -> Option<PresenceCall> {
        if self.calls.is_empty() && self.get_next_time_ms()? <= time_ms {
            self.calls
                .extend(self.tracker.take_calls(Duration::from_millis(time_ms), version).into_iter().rev());
        }
        match self.calls.pop()? {
            // A test deploys once, so it has no dropped presence.
            call @ PresenceCall::Builtin(SetPresenceArguments::Transfer { .. }) => {
                self.finish_call(call, &Ok(encode_result(&None::<()>)), time_ms);
                self.take_call(version, time_ms)
            }
            call => Some(call),
        }
    }

    pub fn finish_call(&mut self, call: PresenceCall, result: &CallResult, time_ms: u64) {
        self.calls.extend(self.tracker.handle_reply(Duration::from_millis(time_ms), call, result));
    }
}
