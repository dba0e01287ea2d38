//! Decides whether another node is clearly ahead of the one that streams a shard's events.
//!
//! Silence alone proves nothing: the cluster may be idle, electing or busy, or the network slow. So a stream that is
//! quiet for longer than usual only starts a *comparison*, which probes all nodes at once. The stream moves if another
//! node has answered several of its own round trips ago, while the streaming node has either not answered, or applied
//! nothing while a follower applied more and more. A healthy stream sends no probe. See `journal/stream-moves.md`.

use std::time::Duration;

use curlew_protocol::link::{LinkRequest, RequestId, STATUS_INTERVAL_MS};
use curlew_types::Seq;

use super::link::Link;
use crate::core::output::{LinkId, Output, OutputQueue};

/// A comparison starts after twice the longest recent gap in the stream, within these bounds.
const MIN_QUIET_PERIOD: Duration = Duration::from_millis(30);
const MAX_QUIET_PERIOD: Duration = Duration::from_millis(STATUS_INTERVAL_MS + 40);
/// A gap is remembered for one to two of these periods.
const GAP_PERIOD: Duration = Duration::from_secs(2);
/// A comparison lasts this many of the fastest standby's round trips, which covers one retransmission on a slow link.
pub(super) const ROUND_TRIP_COUNT: u32 = 4;
const MIN_COMPARISON_DURATION: Duration = Duration::from_millis(30);
/// Each move doubles a comparison's duration, until there has been none for this long.
const BACKOFF_LIFETIME: Duration = Duration::from_secs(10);
const MAX_BACKOFF_EXPONENT: u32 = 4;
const CHECK_INTERVAL: Duration = Duration::from_millis(5);

struct Probe {
    link: LinkId,
    sent_at: Duration,
    /// The round trip, and the record that the node had applied.
    answer: Option<(Duration, Seq)>,
    /// Whether the node had applied more when it answered the second probe.
    has_advanced: bool,
}

struct Comparison {
    id: RequestId,
    started_at: Duration,
    next_check_at: Duration,
    probes: Vec<Probe>,
    has_second_probe: bool,
    is_node_alive: bool,
}

/// A standby that is to take over the stream, and why.
pub(super) struct Verdict {
    pub link: LinkId,
    pub cause: &'static str,
}

#[derive(Default)]
pub(super) struct StreamWatchdog {
    advanced_at: Duration,
    /// When the next comparison starts, unless the node is heard before.
    quiet_until: Duration,
    /// The longest gaps of the current and of the previous period.
    max_gaps: [Duration; 2],
    gap_period_ends_at: Duration,
    comparison: Option<Comparison>,
    last_probe_id: RequestId,
    backoff_exponent: u32,
    backoff_ends_at: Duration,
}

impl StreamWatchdog {
    /// Starts to watch a new stream.
    pub fn reset(&mut self, now: Duration) {
        (self.max_gaps, self.gap_period_ends_at) = ([Duration::ZERO, MAX_QUIET_PERIOD], now + GAP_PERIOD);
        self.advanced_at = now;
        self.record_progress(now);
    }

    /// Returns an id that no probe has had.
    pub fn allocate_probe_id(&mut self) -> RequestId {
        self.last_probe_id += 1;
        self.last_probe_id
    }

    /// Notes that the streaming node's router is alive. That is all that a stream with few events shows.
    pub fn record_status(&mut self, now: Duration) {
        if self.measure_quiet_period(now) == MAX_QUIET_PERIOD {
            self.quiet_until = now + MAX_QUIET_PERIOD;
        }
        if let Some(comparison) = &mut self.comparison {
            comparison.is_node_alive = true;
        }
    }

    /// Notes that the stream has advanced.
    pub fn record_progress(&mut self, now: Duration) {
        self.quiet_until = now + self.measure_quiet_period(now);
        (self.advanced_at, self.comparison) = (now, None);
    }

    fn measure_quiet_period(&mut self, now: Duration) -> Duration {
        if now >= self.gap_period_ends_at {
            (self.max_gaps, self.gap_period_ends_at) = ([Duration::ZERO, self.max_gaps[0]], now + GAP_PERIOD);
        }
        self.max_gaps[0] = self.max_gaps[0].max(now.saturating_sub(self.advanced_at).min(MAX_QUIET_PERIOD));
        (self.max_gaps[0].max(self.max_gaps[1]) * 2).clamp(MIN_QUIET_PERIOD, MAX_QUIET_PERIOD)
    }

    /// Records a standby's answer to the probe `id`.
    pub fn record_answer(&mut self, now: Duration, link: LinkId, id: RequestId, applied_seq: Seq) {
        let comparison = self.comparison.as_mut().filter(|comparison| comparison.id == id);
        if let Some(probe) =
            comparison.and_then(|comparison| comparison.probes.iter_mut().find(|probe| probe.link == link))
        {
            let (_, first_seq) =
                *probe.answer.get_or_insert((now.saturating_sub(probe.sent_at), applied_seq));
            probe.has_advanced = applied_seq > first_seq;
        }
    }

    pub fn get_next_check_time(&self) -> Duration {
        self.comparison.as_ref().map_or(self.quiet_until, |comparison| comparison.next_check_at)
    }

    /// Starts or continues a comparison of `stream_link`, whose frontier is in record `frontier_seq`, with `standbys`,
    /// which are in order of preference. The caller has read all links up to `now`.
    pub fn check_stream(
        &mut self,
        now: Duration,
        (stream_link, frontier_seq): (LinkId, Seq),
        standbys: &[&Link],
        outputs: &mut OutputQueue,
    ) -> Option<Verdict> {
        let mut send_probe =
            |link, id| outputs.push(Output::Send { link, requests: vec![LinkRequest::Probe { id }] });
        let comparison = self.comparison.get_or_insert_with(|| {
            self.last_probe_id += 1;
            send_probe(stream_link, self.last_probe_id);
            Comparison {
                id: self.last_probe_id,
                started_at: now,
                next_check_at: now,
                probes: Vec::new(),
                has_second_probe: false,
                is_node_alive: false,
            }
        });
        comparison.next_check_at = now + CHECK_INTERVAL;
        let find_standby = |probe: &Probe| standbys.iter().find(|link| link.id == probe.link);
        comparison.probes.retain(|probe| find_standby(probe).is_some());
        for link in standbys {
            if comparison.probes.iter().all(|probe| probe.link != link.id) {
                send_probe(link.id, comparison.id);
                comparison.probes.push(Probe {
                    link: link.id,
                    sent_at: now,
                    answer: None,
                    has_advanced: false,
                });
            }
        }

        if now >= self.backoff_ends_at {
            self.backoff_exponent = 0;
        }
        let round_trip = comparison.probes.iter().filter_map(|probe| Some(probe.answer?.0)).min();
        let duration = round_trip.map_or(MAX_QUIET_PERIOD, |round_trip| round_trip * ROUND_TRIP_COUNT);
        let duration = duration.max(MIN_COMPARISON_DURATION) * (1 << self.backoff_exponent);
        let is_ahead = |probe: &Probe| {
            probe.answer.is_some_and(|(_, seq)| seq > frontier_seq)
                && find_standby(probe).is_some_and(|link| !link.is_leader())
        };
        // A stream without events for the shard's rooms shows its progress only when it is asked.
        if now >= comparison.started_at + duration / 2
            && comparison.is_node_alive
            && !std::mem::replace(&mut comparison.has_second_probe, true)
            && comparison.probes.iter().any(is_ahead)
        {
            comparison.started_at = now - duration / 2;
            let ahead_links =
                comparison.probes.iter().filter(|probe| is_ahead(probe)).map(|probe| probe.link);
            ahead_links.chain([stream_link]).for_each(|link| send_probe(link, comparison.id));
        }
        if now < comparison.started_at + duration {
            return None;
        }

        // After a leader's death one follower may know of more commits than another, but neither advances.
        let is_better = |probe: &Probe| match comparison.is_node_alive {
            true => probe.has_advanced && is_ahead(probe),
            false => probe.answer.is_some(),
        };
        let better_link = standbys.iter().find(|link| {
            link.is_healthy(now)
                && comparison.probes.iter().any(|probe| probe.link == link.id && is_better(probe))
        });
        let cause = if comparison.is_node_alive { "the node applies nothing" } else { "the node is silent" };
        let verdict = better_link.map(|link| Verdict { link: link.id, cause });
        if verdict.is_some() {
            self.backoff_exponent = MAX_BACKOFF_EXPONENT.min(self.backoff_exponent + 1);
            self.backoff_ends_at = now + BACKOFF_LIFETIME;
        } else if comparison.is_node_alive {
            (self.comparison, self.quiet_until) = (None, now + self.measure_quiet_period(now));
        }
        verdict
    }
}
