//! Counts the standalone gateways' event streams, and gives them turns to move to a node with fewer streams.
//!
//! Only a gateway knows which nodes are near it, so the gateway decides. See `journal/path-selection.md`.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use curlew_protocol::link::STATUS_INTERVAL_MS;

use crate::LinkId;

/// Every second status carries a turn, so that the target of one move reports its new count before the next move.
const MIN_TURN_INTERVAL: Duration = Duration::from_millis(STATUS_INTERVAL_MS * 3 / 2);
/// How long one probe shows that its shard avoids this node. A shard with traffic probes ten times as often.
const AVOIDANCE_DURATION: Duration = Duration::from_millis(STATUS_INTERVAL_MS * 10);
/// Shards that leave within this time of each other have seen one delay, which may be over.
const EPISODE_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct MovableStreams {
    /// The link with the next turn is first.
    links: VecDeque<LinkId>,
    next_turn_at: Duration,
    /// Since and until when each link's shard avoids this node.
    avoidances: BTreeMap<LinkId, Range<Duration>>,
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

    /// Notes that the shard of `link` avoids this node, because the node was slow while it had that shard's stream.
    pub fn record_avoidance(&mut self, now: Duration, link: LinkId) {
        self.avoidances.retain(|_, period| now < period.end);
        self.avoidances.entry(link).or_insert(now..now).end = now + AVOIDANCE_DURATION;
    }

    /// Returns whether shards have left this node at clearly different times, so that it was slow more than once.
    pub fn is_avoided(&self, now: Duration) -> bool {
        let start_times =
            self.avoidances.values().filter(|period| now < period.end).map(|period| period.start);
        start_times
            .clone()
            .min()
            .zip(start_times.max())
            .is_some_and(|(first, last)| last >= first + EPISODE_DURATION)
    }

    /// Returns the link whose turn it is, if a turn is due.
    pub fn take_turn(&mut self, now: Duration) -> Option<LinkId> {
        let link = self.links.pop_front_if(|_| now >= self.next_turn_at)?;
        self.links.push_back(link);
        self.next_turn_at = now + MIN_TURN_INTERVAL;
        Some(link)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Probes from each of `start_times_ms` until 5 s, and returns whether the node is avoided then, and 1 s later.
    fn check_avoidance(start_times_ms: &[u64]) -> [bool; 2] {
        let mut streams = MovableStreams::default();
        for time_ms in (0..=5_000).step_by(100) {
            for (index, _) in (0..).zip(start_times_ms).filter(|(_, start_ms)| time_ms >= **start_ms) {
                streams.record_avoidance(Duration::from_millis(time_ms), LinkId(index));
            }
        }
        [5, 6].map(|time_s| streams.is_avoided(Duration::from_secs(time_s)))
    }

    #[test]
    fn a_node_is_avoided_from_its_second_slow_period_until_the_shards_stop_avoiding_it() {
        assert_eq!(check_avoidance(&[0, 100, 900]), [false, false]);
        assert_eq!(check_avoidance(&[0, 100, 2_000]), [true, false]);
    }
}
