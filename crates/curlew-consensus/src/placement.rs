//! Decides when a leader hands over to a voter with better paths or a higher priority. See `journal/leader-placement.md`.

use std::cmp::{Ordering, Reverse};
use std::time::Duration;

use curlew_paths::{Evidence, is_clearly_slower, is_within_margin};

use crate::membership::RaftId;
use crate::message::{Estimate, Succession};

/// The delay of a member that answers no probe.
pub(crate) const UNREACHABLE_DELAY: Duration = Duration::from_secs(2);
/// How much slower than a candidate a leader may be to keep a member in service. A path that answers no ping exceeds it.
const MAX_DELAY_FOR_MEMBER: Duration = Duration::from_millis(200);
/// How long another voter must be nearer to the clients, or have a higher priority, before it gets the leadership.
const PREFERENCE_CONFIRMATION_PERIOD: Duration = Duration::from_secs(3);
/// How long a member must answer another voter and not the leader. A brief fault of a follower moves no leadership.
const UNREACHABLE_CONFIRMATION_PERIOD: Duration = Duration::from_secs(15);
/// By how much two nodes' measurements of equal distances can differ for that long.
const DISTANCE_ERROR: Duration = Duration::from_millis(5);
/// How long a leader that an operator chose ignores the other voters' distances and priorities.
const MANUAL_CHOICE_DURATION: Duration = Duration::from_secs(60);
/// The least time before the next handover, by [`Succession::handover_count`]. Under overload every leader looks slower
/// than its idle followers, so the wait grows quickly.
const HANDOVER_WAITS: [Duration; 4] =
    [Duration::ZERO, Duration::from_secs(5), Duration::from_secs(80), Duration::from_secs(600)];
/// Each such period without a cause to hand over lowers [`Succession::handover_count`] by 1.
const DECAY_PERIOD: Duration = Duration::from_secs(30);
/// The time after which a predecessor's delay no longer includes the load that it had as the leader.
const UNLOADING_DURATION: Duration = Duration::from_secs(2);

/// A caught-up voter that could lead.
#[derive(Clone, Copy)]
pub(crate) struct Candidate {
    pub id: RaftId,
    pub matched_index: u64,
    pub estimate: Estimate,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Cause {
    Slow,
    Distant,
    Priority,
    /// The successor reaches a member that the leader does not.
    UnreachableMember,
}

/// All times are `run_time`.
#[derive(Default)]
pub(crate) struct Placement {
    succession: Succession,
    /// When this leader started, or last tried to hand over.
    changed_at: Duration,
    decay_starts_at: Duration,
    evidence: Evidence,
    preference_since: Option<Duration>,
    /// Since when a candidate has reached more members than this leader, without being slower.
    unreachable_since: Option<Duration>,
    /// Whether that candidate is slower than this leader.
    connected_evidence: Evidence,
    /// When an operator last chose this leader.
    manual_choice_at: Option<Duration>,
}

impl Estimate {
    /// Returns the time from the farthest gateway's call to its result.
    pub fn compute_call_delay(&self) -> Duration {
        self.quorum_delay.saturating_add(self.client_distance)
    }
}

impl Placement {
    pub fn new(run_time: Duration, succession: Succession) -> Self {
        let manual_choice_at = succession.is_manual.then_some(run_time);
        Self {
            succession,
            changed_at: run_time,
            decay_starts_at: run_time,
            manual_choice_at,
            ..Self::default()
        }
    }

    pub fn record_manual_choice(&mut self, run_time: Duration) {
        self.manual_choice_at = Some(run_time);
    }

    /// Returns what the successor of the leader `own_id` inherits from a handover for a [`Cause`].
    pub fn get_succession(&self, own_id: RaftId) -> Succession {
        Succession { predecessor_id: Some(own_id), is_manual: false, ..self.succession }
    }

    /// Stops counting the last handover if it has helped, which it has if the predecessor is slow even without load.
    pub fn review_predecessor(
        &mut self,
        run_time: Duration,
        own: Estimate,
        compute_delay: impl FnOnce(RaftId) -> Option<Duration>,
    ) {
        if let Some(id) =
            self.succession.predecessor_id.take_if(|_| run_time >= self.changed_at + UNLOADING_DURATION)
            && self.evidence.is_empty()
            && compute_delay(id).is_none_or(|delay| is_clearly_slower(delay, own.quorum_delay))
        {
            self.succession.handover_count = self.succession.handover_count.saturating_sub(1);
        }
    }

    /// Returns the candidate to which the leader with the estimate `own` should now hand over.
    pub fn choose_successor(
        &mut self,
        run_time: Duration,
        own: Estimate,
        candidates: &[Candidate],
    ) -> Option<(Candidate, Cause)> {
        let best = choose_best(candidates.iter());
        let best_quorum_delay = best
            .filter(|best| best.estimate.compute_call_delay() < own.compute_call_delay())
            .map_or(own.quorum_delay, |best| best.estimate.quorum_delay);
        let is_slow = self.evidence.record_delays(run_time, own.quorum_delay, best_quorum_delay);
        let may_prefer = self.manual_choice_at.is_none_or(|at| run_time >= at + MANUAL_CHOICE_DURATION);
        let preferred = find_preferred(own, candidates).filter(|_| may_prefer);
        self.preference_since = preferred.map(|_| self.preference_since.unwrap_or(run_time));
        let is_confirmed =
            self.preference_since.is_some_and(|since| run_time >= since + PREFERENCE_CONFIRMATION_PERIOD);
        // A slow successor would delay every call for the sake of one member.
        let connected = find_better_connected(own, candidates).filter(|best| {
            !self.connected_evidence.record_delays(run_time, best.estimate.quorum_delay, own.quorum_delay)
        });
        self.unreachable_since = connected.map(|_| self.unreachable_since.unwrap_or(run_time));
        let connected = connected.filter(|_| {
            may_prefer
                && self.connected_evidence.is_empty()
                && self
                    .unreachable_since
                    .is_some_and(|since| run_time >= since + UNREACHABLE_CONFIRMATION_PERIOD)
        });
        let choice = (best.filter(|_| is_slow).map(|best| (best, Cause::Slow)))
            .or(connected.map(|best| (best, Cause::UnreachableMember)))
            .or(preferred.filter(|_| is_confirmed));

        let count = &mut self.succession.handover_count;
        *count = (*count).min(HANDOVER_WAITS.len() - 1);
        if choice.is_some() {
            self.decay_starts_at = run_time;
        } else if run_time >= self.decay_starts_at + DECAY_PERIOD {
            (*count, self.decay_starts_at) = (count.saturating_sub(1), run_time);
        }
        let choice = choice.filter(|_| run_time >= self.changed_at + HANDOVER_WAITS[*count])?;
        (*count, self.changed_at) = (*count + 1, run_time);
        Some(choice)
    }
}

/// Makes a member that the leader with the estimate `own` reaches the farthest from each candidate that does not,
/// unless the leader is far slower than that candidate.
pub(crate) fn count_unreachable_members(own: Estimate, candidates: &mut [Candidate]) {
    for Candidate { estimate, .. } in candidates {
        let is_far_slower = is_clearly_slower(own.quorum_delay, estimate.quorum_delay)
            && own.quorum_delay - estimate.quorum_delay > MAX_DELAY_FOR_MEMBER;
        if !is_far_slower
            && own.reachable_mask.zip(estimate.reachable_mask).is_some_and(|(own, other)| own & !other != 0)
        {
            estimate.client_distance = UNREACHABLE_DELAY;
        }
    }
}

/// Returns the candidate with the highest priority, and then the longest log, among those that are about the fastest.
fn choose_best<'a>(candidates: impl Iterator<Item = &'a Candidate> + Clone) -> Option<Candidate> {
    let best_delay = candidates.clone().map(|candidate| candidate.estimate.compute_call_delay()).min()?;
    let fast =
        candidates.filter(|candidate| is_within_margin(candidate.estimate.compute_call_delay(), best_delay));
    let get_rank = |&&Candidate { estimate, matched_index, .. }: &&Candidate| {
        (!estimate.is_on_probation, estimate.priority, matched_index, Reverse(estimate.compute_call_delay()))
    };
    fast.max_by_key(get_rank).copied()
}

/// Returns the best candidate that reaches every member that the leader with the estimate `own` does, and another.
fn find_better_connected(own: Estimate, candidates: &[Candidate]) -> Option<Candidate> {
    let own_mask = own.reachable_mask?;
    choose_best(candidates.iter().filter(|Candidate { estimate, .. }| {
        !estimate.is_on_probation
            && estimate.reachable_mask.is_some_and(|mask| mask != own_mask && mask & own_mask == own_mask)
    }))
}

fn find_preferred(own: Estimate, candidates: &[Candidate]) -> Option<(Candidate, Cause)> {
    let own_delay = own.compute_call_delay();
    let best = choose_best(candidates.iter().filter(|Candidate { estimate, .. }| {
        !estimate.is_on_probation && is_within_margin(estimate.compute_call_delay(), own_delay)
    }))?;
    let best_delay = best.estimate.compute_call_delay();
    let is_distant = match best.estimate.priority.cmp(&own.priority) {
        Ordering::Greater => return Some((best, Cause::Priority)),
        Ordering::Equal => !is_within_margin(own_delay, best_delay.saturating_add(DISTANCE_ERROR)),
        // The second margin keeps the leadership from returning for its priority.
        Ordering::Less => is_clearly_slower(own_delay, best_delay),
    };
    is_distant.then_some((best, Cause::Distant))
}
