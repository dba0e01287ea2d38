//! Detects a stream that has stopped, from one or two rounds of probes instead of a whole window of them.
//!
//! Silence alone proves nothing: the cluster may be idle, electing or busy, or the network slow. So a stream that is
//! quiet for longer than usual only starts a *comparison*, which brings the next round forward. The stream moves if
//! another node answered several of its own round trips ago, while the streaming node has either not answered, or
//! sent none of the records that the others have. See `journal/stream-moves.md`.

use std::time::Duration;

use curlew_protocol::link::STATUS_INTERVAL_MS;
use curlew_types::Seq;

use super::changes::{Cause, Verdict};
use super::link::Link;

/// A comparison starts after twice the longest recent gap in the stream, within these bounds.
const MIN_QUIET_PERIOD: Duration = Duration::from_millis(30);
const MAX_QUIET_PERIOD: Duration = Duration::from_millis(STATUS_INTERVAL_MS + 40);
/// A gap is remembered for one to two of these periods.
const GAP_PERIOD: Duration = Duration::from_secs(2);
/// A comparison lasts this many of the fastest standby's round trips, which covers one retransmission on a slow link.
const ROUND_TRIP_COUNT: u32 = 4;
const MIN_COMPARISON_DURATION: Duration = Duration::from_millis(30);
/// The limit of the backoff's effect on a comparison with a node that answers.
const MAX_BACKOFF_FACTOR: u32 = 16;
const CHECK_INTERVAL: Duration = Duration::from_millis(5);

struct Comparison {
    started_at: Duration,
    next_check_at: Duration,
    second_round_at: Option<Duration>,
    is_node_alive: bool,
}

#[derive(Clone, Copy)]
pub(super) struct StreamProgress {
    /// Whether the active link has started its stream.
    pub has_started: bool,
    /// The last record that the stream has delivered.
    pub last_seq: Seq,
    /// The age of the next record.
    pub lag: Duration,
}

/// What a comparison needs next.
pub(super) enum StallAction {
    StartRound,
    MoveStream(Verdict),
}

#[derive(Default)]
pub(super) struct StallDetector {
    advanced_at: Duration,
    /// When the next comparison starts, unless the node is heard before.
    quiet_until: Duration,
    /// The longest gaps of the current and of the previous period.
    max_gaps: [Duration; 2],
    gap_period_ends_at: Duration,
    comparison: Option<Comparison>,
}

impl StallDetector {
    /// Starts to watch a new stream.
    pub fn reset(&mut self, now: Duration) {
        (self.max_gaps, self.gap_period_ends_at) = ([Duration::ZERO, MAX_QUIET_PERIOD], now + GAP_PERIOD);
        self.advanced_at = now;
        self.record_progress(now);
    }

    /// Notes that the streaming node's router is alive. That suffices for a stream with few events, if it
    /// `has_newest_record`.
    pub fn record_status(&mut self, now: Duration, has_newest_record: bool) {
        if self.measure_quiet_period(now) == MAX_QUIET_PERIOD && has_newest_record {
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
        self.max_gaps[0] = self.max_gaps[0].max(self.get_gap(now).min(MAX_QUIET_PERIOD));
        (self.max_gaps[0].max(self.max_gaps[1]) * 2).clamp(MIN_QUIET_PERIOD, MAX_QUIET_PERIOD)
    }

    /// Returns the time since the stream last advanced.
    pub fn get_gap(&self, now: Duration) -> Duration {
        now.saturating_sub(self.advanced_at)
    }

    pub fn is_comparing(&self) -> bool {
        self.comparison.is_some()
    }

    pub fn get_next_check_time(&self) -> Duration {
        self.comparison.as_ref().map_or(self.quiet_until, |comparison| comparison.next_check_at)
    }

    /// Starts or continues a comparison of `active` with `standbys`, which are in order of preference, if one is due.
    /// `backoff_factor` has no effect on the verdict about a silent node.
    pub fn check_stream(
        &mut self,
        now: Duration,
        active: &Link,
        progress: StreamProgress,
        standbys: &[&Link],
        backoff_factor: u32,
    ) -> Option<StallAction> {
        if now < self.get_next_check_time() {
            return None;
        }
        let next_check_at = now + CHECK_INTERVAL;
        let Some(comparison) = &mut self.comparison else {
            self.comparison = Some(Comparison {
                started_at: now,
                next_check_at,
                second_round_at: None,
                is_node_alive: false,
            });
            return Some(StallAction::StartRound);
        };
        comparison.next_check_at = next_check_at;
        let started_at = comparison.started_at;
        let get_first_answer = |link: &Link| link.meter.iterate_answers(started_at).next();
        let choose_link = |cause, is_better: &dyn Fn(&Link) -> bool| {
            let link = standbys.iter().find(|link| link.is_serving(now) && is_better(link))?;
            Some(StallAction::MoveStream(Verdict { link: link.id, cause }))
        };
        let round_trip = standbys.iter().filter_map(|link| Some(get_first_answer(link)?.round_trip)).min();
        let duration = round_trip.map_or(MAX_QUIET_PERIOD, |round_trip| round_trip * ROUND_TRIP_COUNT);
        let duration = duration.max(MIN_COMPARISON_DURATION);
        let get_first_seq = |link: &Link| get_first_answer(link).map(|answer| answer.applied_seq);
        if !comparison.is_node_alive {
            return choose_link(Cause::Silent, &|link| get_first_seq(link) >= Some(progress.last_seq))
                .or_else(|| choose_link(Cause::Silent, &|link| get_first_seq(link).is_some()))
                .filter(|_| now >= started_at + duration);
        }

        let duration = duration * backoff_factor.min(MAX_BACKOFF_FACTOR);
        let is_ahead = |link: &Link| get_first_seq(link) > Some(progress.last_seq);
        let second_round_at = comparison.second_round_at;
        let has_expired = now >= second_round_at.unwrap_or(started_at) + duration;
        if has_expired && second_round_at.is_none() && standbys.iter().any(|link| is_ahead(link)) {
            comparison.second_round_at = Some(now);
            return Some(StallAction::StartRound);
        }
        if has_expired {
            (self.comparison, self.quiet_until) = (None, now + self.measure_quiet_period(now));
        }
        // A node sends its stream's progress ahead of its answer. Until that answer, the link may merely be resending
        // a segment.
        if active.meter.iterate_answers(second_round_at?).next().is_none() && progress.has_started {
            return None;
        }

        // After a leader's death one follower may know of more commits than another, but neither advances. And under
        // load every follower trails the leader.
        let has_advanced = |link: &Link| {
            link.meter
                .iterate_answers(started_at)
                .any(|answer| Some(answer.applied_seq) > get_first_seq(link))
        };
        let serving_links = standbys.iter().filter(|link| link.is_serving(now));
        let trails_majority = progress.lag >= MAX_QUIET_PERIOD + duration
            && serving_links.clone().filter(|link| is_ahead(link)).count() * 2 > serving_links.count();
        choose_link(Cause::Stalled, &|link| {
            is_ahead(link) && (trails_majority || (has_advanced(link) && !link.is_leader()))
        })
    }
}
