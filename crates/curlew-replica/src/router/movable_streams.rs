//! Counts the standalone gateways' event streams, and gives them turns to move to a node with fewer streams.
//!
//! Only a gateway knows which nodes are near it, so the gateway decides. See `journal/path-selection.md`.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_protocol::link::STATUS_INTERVAL_MS;

use crate::LinkId;

/// Every second status carries a turn, so that the target of one move reports its new count before the next move.
const MIN_TURN_INTERVAL: Duration = Duration::from_millis(STATUS_INTERVAL_MS * 3 / 2);
/// How long one probe marks this node as avoided. A shard with traffic probes ten times as often.
const AVOIDANCE_DURATION: Duration = Duration::from_millis(STATUS_INTERVAL_MS * 10);

#[derive(Default)]
pub(super) struct MovableStreams {
    /// The link with the next turn is first.
    links: VecDeque<LinkId>,
    next_turn_at: Duration,
    avoided_until: Duration,
}

impl MovableStreams {
    pub fn add_link(&mut self, link: LinkId) {
        self.remove_link(link);
        self.links.push_back(link);
    }

    pub fn remove_link(&mut self, link: LinkId) {
        self.links.retain(|other| *other != link);
    }

    pub fn get_stream_count(&self) -> u32 {
        self.links.len() as u32
    }

    /// Notes that a shard avoids this node, because the node was slow while it had that shard's stream.
    pub fn record_avoidance(&mut self, now: Duration) {
        self.avoided_until = now + AVOIDANCE_DURATION;
    }

    pub fn is_avoided(&self, now: Duration) -> bool {
        now < self.avoided_until
    }

    /// Returns the link whose turn it is, if a turn is due.
    pub fn take_turn(&mut self, now: Duration) -> Option<LinkId> {
        let link = self.links.pop_front_if(|_| now >= self.next_turn_at)?;
        self.links.push_back(link);
        self.next_turn_at = now + MIN_TURN_INTERVAL;
        Some(link)
    }
}
