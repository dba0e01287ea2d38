//! Measures the age of a shard's event stream.
//!
//! A link that delivers bytes can still be far behind its node. A probe's answer queues behind the same backlog,
//! and names the node's last record. Once that record has arrived, the stream is as new as the probe.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_protocol::link::RequestId;
use curlew_types::{Position, Seq};

/// How long events may wait on the link, or in the shard, before their listeners are behind.
const MAX_DELAY: Duration = Duration::from_secs(1);
/// The least time between two probes, and between two samples of the frontier.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(200);

struct Probe {
    /// `None` if it must be sent again, because another stream has started.
    id: Option<RequestId>,
    first_sent_at: Duration,
    /// Its answer.
    applied_seq: Option<Seq>,
}

#[derive(Default)]
pub(super) struct StreamFreshness {
    /// Frontiers, each with a time by which it had arrived. Oldest first.
    arrivals: VecDeque<(Duration, Position)>,
    probe: Option<Probe>,
    next_probe_at: Duration,
    was_last_probe_late: bool,
    /// Until this time, no check has had the time to show what the stream missed during a pause of the process.
    unmeasured_until: Duration,
}

impl StreamFreshness {
    /// Returns whether the stream trails its node by `MAX_DELAY`, as far as the probes show.
    pub fn is_late(&self, now: Duration) -> bool {
        self.was_last_probe_late
            || self.probe.as_ref().is_some_and(|probe| now >= probe.first_sent_at + MAX_DELAY)
    }

    pub fn record_pause(&mut self, now: Duration, pause: Duration) {
        if pause >= MAX_DELAY {
            self.unmeasured_until = now + MAX_DELAY;
        }
    }

    /// Returns whether a long pause has just ended. `tick_delay` shows one that is not recorded yet.
    pub fn follows_pause(&self, now: Duration, tick_delay: Duration) -> bool {
        now < self.unmeasured_until || tick_delay >= MAX_DELAY
    }

    /// Returns the frontier of `MAX_DELAY` ago.
    pub fn get_overdue_position(&self, now: Duration) -> Option<Position> {
        self.arrivals.iter().rfind(|(time, _)| now >= *time + MAX_DELAY).map(|(_, position)| *position)
    }

    /// Returns the id of a probe to send, if one is due.
    pub fn start_probe(
        &mut self,
        now: Duration,
        allocate_id: impl FnOnce() -> RequestId,
    ) -> Option<RequestId> {
        if now < self.next_probe_at || self.probe.as_ref().is_some_and(|probe| probe.id.is_some()) {
            return None;
        }
        self.next_probe_at = now + SAMPLE_INTERVAL;
        let probe = self.probe.get_or_insert(Probe { id: None, first_sent_at: now, applied_seq: None });
        Some(*probe.id.insert(allocate_id()))
    }

    pub fn record_answer(&mut self, now: Duration, id: RequestId, applied_seq: Seq) {
        if let Some(probe) = self.probe.as_mut().filter(|probe| probe.id == Some(id)) {
            probe.applied_seq = Some(applied_seq);
            self.finish_probe(now);
        }
    }

    pub fn record_stream_start(&mut self, now: Duration, frontier: Position) {
        if let Some(probe) = &mut self.probe {
            (probe.id, probe.applied_seq) = (None, None);
        }
        // Only a new epoch moves the frontier back.
        self.arrivals.retain(|(_, position)| *position <= frontier);
        self.record_frontier(now, frontier);
    }

    pub fn record_frontier(&mut self, now: Duration, frontier: Position) {
        match self.arrivals.back_mut() {
            Some((time, position)) if now <= *time => *position = frontier.max(*position),
            _ => self.arrivals.push_back((now + SAMPLE_INTERVAL, frontier)),
        }
        while self.arrivals.get(1).is_some_and(|(time, _)| now >= *time + MAX_DELAY) {
            self.arrivals.pop_front();
        }
        self.finish_probe(now);
    }

    fn finish_probe(&mut self, now: Duration) {
        let Some(&(_, frontier)) = self.arrivals.back() else { return };
        let has_arrived =
            |probe: &mut Probe| probe.applied_seq.is_some_and(|seq| frontier >= Position::end_of(seq));
        if let Some(probe) = self.probe.take_if(has_arrived) {
            self.was_last_probe_late = now >= probe.first_sent_at + MAX_DELAY;
        }
    }
}
