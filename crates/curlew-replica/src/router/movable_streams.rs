//! Counts the standalone gateways' event streams, and gives them turns to move to a node with fewer streams.
//!
//! Only a gateway knows which nodes are near it, so the gateway decides. See `journal/path-selection.md`.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_protocol::link::STATUS_INTERVAL_MS;

use crate::LinkId;

/// Every second status carries a turn, so that the target of one move reports its new count before the next move.
const MIN_TURN_INTERVAL: Duration = Duration::from_millis(STATUS_INTERVAL_MS * 3 / 2);
/// How long a node reports a lost stream. The period doubles if it loses another within `MIN_LOSS_PERIOD` of the end.
const MIN_LOSS_PERIOD: Duration = Duration::from_secs(30);
const MAX_LOSS_PERIOD: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(super) struct MovableStreams {
    /// The link with the next turn is first.
    links: VecDeque<LinkId>,
    next_turn_at: Duration,
    /// The link that had the last turn, if the node had several streams then.
    turn_link: Option<LinkId>,
    loss_period: Duration,
    loss_period_ends_at: Duration,
}

impl MovableStreams {
    pub fn add_link(&mut self, link: LinkId) {
        self.links.retain(|other| *other != link);
        self.links.push_back(link);
    }

    /// Removes the stream of `link`, if it has one. Streams are expected to leave unless the node `is_ready_follower`.
    pub fn remove_link(&mut self, now: Duration, link: LinkId, is_ready_follower: bool) {
        let Some(index) = self.links.iter().position(|other| *other == link) else { return };
        self.links.remove(index);
        if is_ready_follower && self.turn_link != Some(link) && !self.has_lost_streams(now) {
            let is_repeated = now < self.loss_period_ends_at + MIN_LOSS_PERIOD;
            let period = if is_repeated { self.loss_period * 2 } else { Duration::ZERO };
            self.loss_period = period.clamp(MIN_LOSS_PERIOD, MAX_LOSS_PERIOD);
            self.loss_period_ends_at = now + self.loss_period;
        }
    }

    /// See [`NodeLoad::has_lost_streams`](curlew_protocol::link::NodeLoad::has_lost_streams).
    pub fn has_lost_streams(&self, now: Duration) -> bool {
        now < self.loss_period_ends_at
    }

    pub fn get_stream_count(&self) -> u32 {
        self.links.len() as u32
    }

    /// Returns the link whose turn it is, if a turn is due.
    pub fn take_turn(&mut self, now: Duration) -> Option<LinkId> {
        let link = self.links.pop_front_if(|_| now >= self.next_turn_at)?;
        self.links.push_back(link);
        self.next_turn_at = now + MIN_TURN_INTERVAL;
        self.turn_link = (self.links.len() > 1).then_some(link);
        Some(link)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_period_of_a_repeated_loss_doubles_is_capped_and_resets() {
        let (mut streams, mut now) = (MovableStreams::default(), Duration::ZERO);
        let periods_s = [1, 1, 1, 1, 1, 1, 30].map(|healthy_s| {
            now += Duration::from_secs(healthy_s);
            streams.add_link(LinkId(0));
            streams.remove_link(now, LinkId(0), true);
            let lost_at = now;
            while streams.has_lost_streams(now) {
                now += Duration::from_secs(1);
            }
            (now - lost_at).as_secs()
        });
        assert_eq!(periods_s, [30, 60, 120, 240, 300, 300, 30]);
    }
}
