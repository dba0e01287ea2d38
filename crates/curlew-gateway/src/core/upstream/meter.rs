//! Measures the delay of one link with probes.
//!
//! A probe and its answer queue behind the link's data. An unanswered probe counts with its present age, so the
//! estimate of a congested link rises before any answer arrives.

use std::collections::VecDeque;
use std::time::Duration;

use curlew_paths::Delay;
use curlew_protocol::link::{LinkRequest, RequestId, create_probe_padding};
use curlew_types::Seq;

use super::timeline::RecordTimeline;

/// The probes from which a delay is estimated.
const WINDOW_LENGTH: usize = 8;
/// Fewer probes give no estimate.
const MIN_PROBE_COUNT: usize = 4;
/// One probe in this many is padded. A link is ordered, so the loss of that probe delays all later ones.
const PADDING_PERIOD: usize = MIN_PROBE_COUNT;
/// The most that one probe adds to a mean.
const MAX_ROUND_TRIP: Duration = Duration::from_secs(1);

/// What a probe tells the node about the shard's use of it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum PathRole {
    ServesClients,
    /// The stream has lately left it because it was slow.
    Avoided,
    Other,
}

#[derive(Clone, Copy, Default)]
pub(super) struct ProbeAnswer {
    pub round_trip: Duration,
    sent_at: Duration,
    reported_delay: Duration,
    pub applied_seq: Seq,
}

struct Probe {
    id: RequestId,
    sent_at: Duration,
    answer: Option<ProbeAnswer>,
}

#[derive(Default)]
pub(super) struct PathMeter {
    /// Oldest first.
    probes: VecDeque<Probe>,
    sent_count: usize,
}

impl PathMeter {
    /// Returns the probe of round `id`, unless it was sent already or the whole window is unanswered.
    pub fn start_probe(&mut self, now: Duration, id: RequestId, role: PathRole) -> Option<LinkRequest> {
        if self.probes.back().is_some_and(|probe| probe.id == id) {
            return None;
        }
        if self.has_full_window() {
            self.probes.pop_front_if(|probe| probe.answer.is_some())?;
        }
        self.probes.push_back(Probe { id, sent_at: now, answer: None });
        let padding = create_probe_padding(self.sent_count.is_multiple_of(PADDING_PERIOD));
        self.sent_count += 1;
        let (has_clients, is_avoiding) = (role == PathRole::ServesClients, role == PathRole::Avoided);
        Some(LinkRequest::Probe { id, padding, has_clients, is_avoiding })
    }

    /// Records the answer to probe `id`. `reported_delay` is the node's query wait plus its loss delay.
    pub fn record_answer(
        &mut self,
        now: Duration,
        id: RequestId,
        applied_seq: Seq,
        reported_delay: Duration,
    ) {
        if let Some(Probe { sent_at, answer, .. }) = self.probes.iter_mut().find(|probe| probe.id == id) {
            let round_trip = now.saturating_sub(*sent_at);
            *answer = Some(ProbeAnswer { round_trip, sent_at: *sent_at, reported_delay, applied_seq });
        }
    }

    pub fn has_full_window(&self) -> bool {
        self.probes.len() == WINDOW_LENGTH
    }

    /// Returns the answers to the probes that were sent at or after `start_time`, oldest first.
    pub fn iterate_answers(&self, start_time: Duration) -> impl Iterator<Item = ProbeAnswer> {
        self.probes.iter().filter(move |probe| probe.sent_at >= start_time).filter_map(|probe| probe.answer)
    }

    /// Returns the round trips of a full window, unless the probes have stopped.
    pub fn list_round_trips(&self, now: Duration) -> Option<[Duration; WINDOW_LENGTH]> {
        let last = self.probes.back().filter(|_| self.has_full_window())?;
        let get_round_trip = |index: usize| {
            let Probe { sent_at, answer, .. } = self.probes[index];
            answer.map_or(now.saturating_sub(sent_at), |answer| answer.round_trip).min(MAX_ROUND_TRIP)
        };
        (last.answer.is_none() || now < last.sent_at + MAX_ROUND_TRIP)
            .then(|| std::array::from_fn(get_round_trip))
    }

    pub fn estimate_round_trip(&self, now: Duration) -> Option<Delay> {
        self.estimate_delay(now, |answer| answer.round_trip)
    }

    /// Returns the age of the oldest record that the node lacked when a probe was sent, plus its reported delay.
    pub fn estimate_node_delay(&self, now: Duration, timeline: &RecordTimeline) -> Option<Delay> {
        self.estimate_delay(now, |answer| {
            timeline.compute_age(answer.sent_at, answer.applied_seq) + answer.reported_delay
        })
    }

    fn estimate_delay(&self, now: Duration, get_sample: impl Fn(ProbeAnswer) -> Duration) -> Option<Delay> {
        let probe_count = self.probes.len();
        if probe_count < MIN_PROBE_COUNT {
            return None;
        }
        let (mut samples, mut latest) = ([Duration::ZERO; WINDOW_LENGTH], ProbeAnswer::default());
        for (sample, probe) in samples.iter_mut().zip(&self.probes) {
            let round_trip = latest.round_trip.max(now.saturating_sub(probe.sent_at));
            *sample = get_sample(probe.answer.unwrap_or(ProbeAnswer { round_trip, ..latest }));
            latest = probe.answer.unwrap_or(latest);
        }
        samples[..probe_count].sort_unstable();
        Some(Delay { low: samples[(probe_count - 1) / 2], high: samples[probe_count * 2 / 3] })
    }
}
