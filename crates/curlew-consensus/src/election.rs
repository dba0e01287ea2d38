//! When a node campaigns, which vote requests it answers, and whether it is eligible to lead.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;

use crate::config::Timeouts;
use crate::context::Context;
use crate::group::RaftGroup;
use crate::membership::{NO_ID, RaftId};
use crate::message::{GroupMessage, Heartbeat, Succession};
use crate::stalls::Stall;

/// The recent term changes that do not yet lengthen the timeouts.
const FREE_TERM_CHANGE_COUNT: u32 = 3;
const MAX_BACKOFF_EXPONENT: u32 = 4;
/// The election timeouts under one leader after which one term change is forgotten.
const BACKOFF_DECAY_TIMEOUT_COUNT: u32 = 10;
/// The election timeouts for which an ineligible node lets the others campaign first.
const INELIGIBLE_DELAY_TIMEOUT_COUNT: u32 = 3;
/// How long a node with entries that did not reach a quorum lets that quorum campaign first, besides its election timeout.
const LOST_APPENDS_CAMPAIGN_DELAY: Duration = Duration::from_secs(5);
const MAX_WRITE_LATENCY_ALLOWANCE: Duration = Duration::from_secs(5);
/// The followers' timeouts differ by this fraction of the range of election timeouts: 5 ms by default.
const STAGGER_DIVISOR: u32 = 20;
/// The least election timeout in round trips to the leader. TCP takes up to three to resend a lost heartbeat.
const TIMEOUT_ROUND_TRIP_COUNT: u32 = 4;
/// The longest timeout that the round trip alone causes.
const MAX_ROUND_TRIP_TIMEOUT: Duration = Duration::from_millis(800);
/// The rise of a heartbeat's transit time from which the timers follow it, before the leader has measured it.
const MIN_TRANSIT_RISE: Duration = Duration::from_millis(125);
/// The shortest transit time rises by the elapsed time divided by this, which exceeds the drift of a slewed clock.
const TRANSIT_DRIFT_DIVISOR: u64 = 10;

/// The election timer. All times are `run_time`.
#[derive(Default)]
pub(crate) struct Election {
    timeouts: Timeouts,
    deadline: Duration,
    /// The earliest campaign in this term. Unlike `deadline`, a late message of the leader does not reset it.
    postponed_until: Duration,
    leader_heard_at: Duration,
    /// What the last leader measured to this node.
    leader_round_trip: Duration,
    /// The shortest transit time of this term's heartbeats plus the clocks' offset, and when that was updated.
    min_transit: Option<(i64, u64)>,
    write_latency: Duration,
    is_shutting_down: bool,
    observed_term: u64,
    recent_term_change_count: u32,
    backoff_changed_at: Duration,
    ineligible_until: Duration,
    campaign_started_at: Duration,
    /// What the log reports as the cause of the next campaign.
    cause: Option<CampaignCause>,
    /// The last pre-vote request that arrived while the leader seemed alive.
    ignored_request: Option<IgnoredRequest>,
    /// The term of the last leader that handed over to this node, and what it passed on.
    succession: (u64, Succession),
    /// The term that a handover starts, and its [`Succession::write_allowance`], until that term has a leader.
    handover_allowance: (u64, Duration),
    /// The [`Succession::handover_count`] with which this node stopped leading, until it hears another leader.
    own_handover_count: usize,
    /// The term and the message of each vote that arrived before this candidate's own was durable.
    early_votes: BTreeMap<RaftId, (u64, GroupMessage)>,
}

#[derive(Clone, Copy)]
enum CampaignCause {
    LeaderSilent,
    LeaderDisconnected,
}

pub(crate) struct IgnoredRequest {
    pub from: RaftId,
    pub term: u64,
    pub message: GroupMessage,
    arrived_at: Duration,
}

impl Election {
    pub fn new(timeouts: Timeouts) -> Self {
        Self { timeouts, ..Self::default() }
    }

    /// Campaigns soon, because the leader's connection closed. Returns the request of a follower that noticed sooner,
    /// which would otherwise lack this node's vote until its next campaign.
    pub fn record_disconnect(&mut self, run_time: Duration, group: &RaftGroup) -> Option<IgnoredRequest> {
        self.deadline = self.deadline.min(run_time + self.compute_stagger(group) / 2);
        self.cause = Some(CampaignCause::LeaderDisconnected);
        self.ignored_request.take().filter(|last| run_time < last.arrived_at + self.get_campaign_window())
    }

    /// Returns how long after its start a round of pre-votes counts as running.
    fn get_campaign_window(&self) -> Duration {
        self.apply_backoff(self.timeouts.min_election) / 4
    }

    /// Returns `timeout`, lengthened on a long link, and while terms change quickly, as they do on slow disks.
    fn apply_backoff(&self, timeout: Duration) -> Duration {
        let link_timeout =
            self.leader_round_trip.saturating_mul(TIMEOUT_ROUND_TRIP_COUNT).min(MAX_ROUND_TRIP_TIMEOUT);
        let backoff = timeout * (1 << self.recent_term_change_count.saturating_sub(FREE_TERM_CHANGE_COUNT));
        backoff.max(timeout.mul_f64(link_timeout.div_duration_f64(self.timeouts.min_election)))
    }

    pub fn get_max_timeout(&self) -> Duration {
        self.apply_backoff(self.timeouts.max_election)
    }

    /// Returns this node's offset among the leader's followers. The first follower waits only for the minimum
    /// timeout. If it is down or its log is behind, the next follows soon, and `admit_vote_message` keeps two
    /// campaigns from splitting the vote.
    fn compute_stagger(&self, group: &RaftGroup) -> Duration {
        let followers = group.get_membership().get_voters().filter(|(id, _)| *id != group.get_leader_id());
        let rank = followers.take_while(|(id, _)| *id != group.get_state().id).count();
        (self.timeouts.max_election - self.timeouts.min_election) * rank as u32 / STAGGER_DIVISOR
    }

    pub fn record_handover(&mut self, term: u64, succession: Succession) {
        self.succession = (term, succession);
        self.set_handover_allowance(term + 1, succession.write_allowance);
    }

    pub fn set_handover_allowance(&mut self, term: u64, write_allowance: Duration) {
        self.handover_allowance = (term, write_allowance);
    }

    /// Returns how long this term's election may wait for the other voters' disks.
    pub fn get_handover_allowance(&self) -> Duration {
        let (term, write_allowance) = self.handover_allowance;
        if term == self.observed_term { write_allowance } else { Duration::ZERO }
    }

    pub fn hold_early_vote(&mut self, from: RaftId, term: u64, message: GroupMessage) {
        self.early_votes.insert(from, (term, message));
    }

    pub fn take_early_votes(&mut self) -> BTreeMap<RaftId, (u64, GroupMessage)> {
        std::mem::take(&mut self.early_votes)
    }

    pub fn record_leadership_end(&mut self, handover_count: usize) {
        self.own_handover_count = handover_count;
    }

    /// Returns what this node inherits as the leader of `term`. A handover whose successor has lost still counts.
    pub fn get_succession(&self, term: u64) -> Succession {
        let own = Succession { handover_count: self.own_handover_count, ..Succession::default() };
        if self.succession.0 + 1 == term { self.succession.1 } else { own }
    }

    pub fn is_leader_silent(&self, run_time: Duration) -> bool {
        run_time >= self.leader_heard_at + self.get_max_timeout()
    }

    pub fn set_leader_round_trip(&mut self, round_trip: Duration) {
        self.leader_round_trip = round_trip;
    }

    /// Takes the round trip from `heartbeat`, or from its own delay. After a sudden rise, TCP sends one burst in each round
    /// trip until its window has grown, and the leader's measurement arrives only after several of those silences.
    pub fn record_heartbeat(&mut self, now_us: u64, heartbeat: &Heartbeat) {
        let transit_us = now_us.wrapping_sub(heartbeat.round) as i64;
        let min_transit_us = self.min_transit.map_or(transit_us, |(min_us, updated_at_us)| {
            transit_us.min(min_us.saturating_add_unsigned((now_us - updated_at_us) / TRANSIT_DRIFT_DIVISOR))
        });
        self.min_transit = Some((min_transit_us, now_us));
        let rise = Duration::from_micros(transit_us.abs_diff(min_transit_us));
        let measured = Duration::from_micros(heartbeat.round_trip_us);
        self.leader_round_trip = if rise >= MIN_TRANSIT_RISE { measured.max(rise * 2) } else { measured };
    }

    pub fn set_write_latency(&mut self, latency: Duration) {
        self.write_latency = latency;
    }

    pub fn record_leader_contact(&mut self, context: &mut Context, group: &RaftGroup) {
        self.own_handover_count = 0;
        if self.handover_allowance.0 <= group.get_term() {
            self.handover_allowance = Default::default();
        }
        let silence = context.run_time - std::mem::replace(&mut self.leader_heard_at, context.run_time);
        if self.cause.replace(CampaignCause::LeaderSilent).is_some() {
            context.stalls.record_stall(context.now, Stall::LinkDelay, silence);
        }
        let timeout = self.timeouts.min_election + self.compute_stagger(group);
        self.deadline = context.run_time + self.apply_backoff(timeout);
    }

    /// Restarts the timer with a random timeout, plus the two writes that an election waits for.
    pub fn restart_timer(&mut self, context: &mut Context) {
        let timeout = context.rng.random_range(self.timeouts.min_election..self.timeouts.max_election);
        let write_allowance =
            (self.write_latency * 2).max(self.get_handover_allowance()).min(MAX_WRITE_LATENCY_ALLOWANCE);
        self.deadline = context.run_time + self.apply_backoff(timeout) + write_allowance;
    }

    /// Gives a node that got this one's pre-vote time to win. Its log is at least as new, so a second
    /// campaign could only split the vote.
    pub fn defer_campaign(&mut self, run_time: Duration) {
        self.deadline = self.deadline.max(run_time + self.apply_backoff(self.timeouts.min_election) / 2);
    }

    /// Keeps a node with entries that did not reach a quorum from winning the next term, as its longer log would let it.
    pub fn postpone_campaign(&mut self) {
        self.postponed_until = self.deadline + LOST_APPENDS_CAMPAIGN_DELAY;
    }

    /// Returns whether `term` is new.
    pub fn observe_term(&mut self, context: &mut Context, term: u64) -> bool {
        if term == self.observed_term {
            return false;
        }
        if std::mem::replace(&mut self.observed_term, term) != 0 {
            self.recent_term_change_count =
                (self.recent_term_change_count + 1).min(FREE_TERM_CHANGE_COUNT + MAX_BACKOFF_EXPONENT);
        }
        (self.backoff_changed_at, self.postponed_until) = (context.run_time, Duration::ZERO);
        self.min_transit = None;
        self.restart_timer(context);
        true
    }

    pub fn get_deadline(&self, run_time: Duration) -> Duration {
        let delay_count = if self.has_stalled(run_time) { INELIGIBLE_DELAY_TIMEOUT_COUNT } else { 0 };
        self.deadline.max(self.postponed_until) + self.timeouts.max_election * delay_count
    }

    pub fn decay_backoff(&mut self, run_time: Duration, has_leader: bool) {
        let decay_period = self.apply_backoff(self.timeouts.min_election) * BACKOFF_DECAY_TIMEOUT_COUNT;
        if !has_leader {
            self.backoff_changed_at = run_time;
        } else if run_time >= self.backoff_changed_at + decay_period {
            self.recent_term_change_count = self.recent_term_change_count.saturating_sub(1);
            self.backoff_changed_at = run_time;
        }
    }

    /// Logs only the first campaign after each contact with a leader. A node that is cut off repeats it without end.
    pub fn start_campaign(&mut self, context: &mut Context, group: &mut RaftGroup) {
        let silence_ms = (context.run_time - self.leader_heard_at).as_millis();
        let cause = match self.cause.take() {
            Some(CampaignCause::LeaderSilent) => {
                Some(format!("the leader has been silent for {silence_ms} ms"))
            }
            Some(CampaignCause::LeaderDisconnected) => Some("the connection to the leader closed".to_owned()),
            None => self.campaign_started_at.is_zero().then(|| "no leader is known".to_owned()),
        };
        if let Some(cause) = cause {
            context.stalls.log_election_event(group.get_term(), "asking for pre-votes", &cause);
        }
        self.campaign_started_at = context.run_time;
        self.restart_timer(context);
        group.start_campaign();
    }

    /// Prepares `group` for a vote message, and returns whether to pass it on. Of two concurrent rounds of pre-votes,
    /// the newer log wins, and then the earlier voter.
    pub fn admit_vote_message(
        &mut self,
        run_time: Duration,
        group: &mut RaftGroup,
        from: RaftId,
        term: u64,
        message: &GroupMessage,
    ) -> bool {
        // The lease is shorter than the election timeout, because the followers heard the leader's last
        // message at slightly different times, and the first to campaign must not be ignored.
        let lease = self.apply_backoff(self.timeouts.min_election) * 6 / 10;
        let is_in_lease = group.is_leader() || run_time < self.leader_heard_at + lease;
        group.set_lease(is_in_lease);
        let GroupMessage::VoteRequest { is_pre_vote: true, last, .. } = message else { return true };
        let is_campaigning =
            group.is_pre_candidate() && run_time < self.campaign_started_at + self.get_campaign_window();
        if is_campaigning && term == group.get_term() + 1 {
            let own_id = group.get_state().id;
            let first = group.get_membership().get_voters().find(|(id, _)| [from, own_id].contains(id));
            match last.cmp(&group.get_log().get_last()) {
                // `raft` refuses it.
                Ordering::Less => {}
                Ordering::Equal if first.is_some_and(|(id, _)| id == own_id) => return false,
                Ordering::Equal | Ordering::Greater => group.become_follower(group.get_term(), NO_ID),
            }
        }
        if is_in_lease && group.get_leader_id() != NO_ID {
            let (message, arrived_at) = (message.clone(), run_time);
            self.ignored_request = Some(IgnoredRequest { from, term, message, arrived_at });
        }
        true
    }

    /// Keeps this node from ever leading again, because it is shutting down.
    pub fn begin_shutdown(&mut self) {
        self.is_shutting_down = true;
    }

    pub fn is_shutting_down(&self) -> bool {
        self.is_shutting_down
    }

    /// Makes this node ineligible for a while, so that leadership does not return to one that stalls intermittently.
    pub fn record_stall(&mut self, run_time: Duration) {
        self.ineligible_until = run_time + self.timeouts.stall;
    }

    pub fn has_stalled(&self, run_time: Duration) -> bool {
        run_time < self.ineligible_until
    }
}
