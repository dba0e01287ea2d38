//! When a node campaigns, and whether it is fit to lead.

use std::cmp::Ordering;
use std::time::Duration;

use curlew_types::NodeName;
use raft::StateRole;
use raft::eraftpb::{self, MessageType};
use rand::Rng;

use crate::consensus::{Consensus, MAX_UNAPPLIED_BYTES};
use crate::group::ELECTION_TICK_COUNT;
use crate::membership::{LogPosition, RaftId};
use crate::message::{Condition, GroupMessage};

/// The recent term changes that do not yet lengthen the timeouts.
const FREE_TERM_CHANGE_COUNT: u32 = 3;
const MAX_BACKOFF_EXPONENT: u32 = 4;
/// The election timeouts under one leader after which one term change is forgotten.
const BACKOFF_DECAY_TIMEOUT_COUNT: u32 = 10;
/// The election timeouts for which an unfit node lets the others campaign first.
const UNFIT_DELAY_TIMEOUT_COUNT: u32 = 3;
/// How long a node with entries that did not reach a quorum lets that quorum campaign first, besides its election timeout.
const LOST_APPENDS_CAMPAIGN_DELAY: Duration = Duration::from_secs(5);
const MAX_WRITE_LATENCY_ALLOWANCE: Duration = Duration::from_secs(5);
/// The followers' timeouts differ by this fraction of the range of election timeouts: 5 ms by default.
const STAGGER_DIVISOR: u32 = 20;
/// The least election timeout in round trips to the leader. TCP takes up to three to resend a lost heartbeat.
const TIMEOUT_ROUND_TRIP_COUNT: u32 = 4;
/// The longest timeout that the round trip alone causes.
const MAX_ROUND_TRIP_TIMEOUT: Duration = Duration::from_millis(800);

/// The election timer. All times are `run_time`.
#[derive(Default)]
pub(crate) struct Election {
    deadline: Duration,
    /// The earliest campaign in this term. Unlike `deadline`, a late message of the leader does not reset it.
    postponed_until: Duration,
    leader_heard_at: Duration,
    /// What the last leader measured to this node.
    pub leader_round_trip: Duration,
    observed_term: u64,
    recent_term_change_count: u32,
    backoff_changed_at: Duration,
    unfit_until: Duration,
    campaign_started_at: Duration,
    /// What the log reports as the cause of the next campaign.
    cause: Option<CampaignCause>,
    /// The last pre-vote request that arrived while the leader seemed alive.
    ignored_request: Option<IgnoredRequest>,
}

#[derive(Clone, Copy)]
enum CampaignCause {
    LeaderSilent,
    LeaderDisconnected,
}

struct IgnoredRequest {
    from: RaftId,
    term: u64,
    message: GroupMessage,
    arrived_at: Duration,
}

impl Consensus {
    /// Notes that the connection to `peer` closed. If it leads, its followers campaign at once, one
    /// after the other. While it is alive the others refuse them, so a false notice is harmless.
    pub fn handle_peer_disconnected(&mut self, now: Duration, peer: &NodeName) {
        self.advance_time(now);
        if self.leadership.is_none() && self.get_leader_name().as_ref() == Some(peer) {
            self.election.deadline = self.election.deadline.min(self.run_time + self.compute_stagger() / 2);
            self.election.cause = Some(CampaignCause::LeaderDisconnected);
            // Only a node whose log is durable can campaign.
            self.writes.set_deferral(None);
            // A node that still knows a leader ignores pre-votes.
            self.raft.leader_id = raft::INVALID_ID;
            // A follower that noticed sooner would otherwise lack this node's vote until its next campaign.
            if let Some(request) = self.election.ignored_request.take()
                && self.run_time < request.arrived_at + self.get_campaign_window()
            {
                self.handle_vote_message(request.from, request.term, request.message);
            }
        }
    }

    /// Returns how long after its start a round of pre-votes counts as running.
    fn get_campaign_window(&self) -> Duration {
        self.apply_backoff(self.config.timeouts.min_election) / 4
    }

    /// Returns `timeout`, lengthened on a long link, and while terms change quickly, as they do on slow disks.
    pub(crate) fn apply_backoff(&self, timeout: Duration) -> Duration {
        let round_trip_timeout =
            self.election.leader_round_trip.min(MAX_ROUND_TRIP_TIMEOUT / TIMEOUT_ROUND_TRIP_COUNT)
                * TIMEOUT_ROUND_TRIP_COUNT;
        let backoff =
            timeout * (1 << self.election.recent_term_change_count.saturating_sub(FREE_TERM_CHANGE_COUNT));
        backoff.max(timeout.mul_f64(round_trip_timeout.div_duration_f64(self.config.timeouts.min_election)))
    }

    /// Returns this node's offset among the leader's followers. The first follower waits only for the minimum
    /// timeout. If it is down or its log is behind, the next follows soon, and `resolve_rivalry` keeps two
    /// campaigns from splitting the vote.
    fn compute_stagger(&self) -> Duration {
        let followers = self.membership.get_voters().filter(|(id, _)| *id != self.raft.leader_id);
        let rank = followers.take_while(|(id, _)| *id != self.raft.id).count();
        let timeouts = &self.config.timeouts;
        (timeouts.max_election - timeouts.min_election) * rank as u32 / STAGGER_DIVISOR
    }

    pub(crate) fn note_leader_contact(&mut self) {
        if self.election.cause.replace(CampaignCause::LeaderSilent).is_some() {
            self.stalls.link_delay.record(self.now, self.run_time - self.election.leader_heard_at);
        }
        self.election.leader_heard_at = self.run_time;
        let timeout = self.config.timeouts.min_election + self.compute_stagger();
        self.election.deadline = self.run_time + self.apply_backoff(timeout);
    }

    /// Restarts the timer with a random timeout, plus the two writes that an election waits for.
    pub(crate) fn restart_election_timer(&mut self) {
        let timeouts = self.config.timeouts;
        let timeout = self.rng.random_range(timeouts.min_election..timeouts.max_election);
        let write_allowance = (self.writes.last_latency * 2).min(MAX_WRITE_LATENCY_ALLOWANCE);
        self.election.deadline = self.run_time + self.apply_backoff(timeout) + write_allowance;
    }

    /// Gives a node that got this one's pre-vote time to win. Its log is at least as new, so a rival
    /// campaign could only split the vote.
    pub(crate) fn defer_campaign(&mut self) {
        let delay = self.apply_backoff(self.config.timeouts.min_election) / 2;
        self.election.deadline = self.election.deadline.max(self.run_time + delay);
    }

    /// Keeps a node with entries that did not reach a quorum from winning the next term, as its longer log would let it.
    pub(crate) fn postpone_campaign(&mut self) {
        self.election.postponed_until = self.election.deadline + LOST_APPENDS_CAMPAIGN_DELAY;
    }

    pub(crate) fn observe_term(&mut self) {
        if self.raft.term == self.election.observed_term {
            return;
        }
        let election = &mut self.election;
        if std::mem::replace(&mut election.observed_term, self.raft.term) != 0 {
            election.recent_term_change_count =
                (election.recent_term_change_count + 1).min(FREE_TERM_CHANGE_COUNT + MAX_BACKOFF_EXPONENT);
        }
        election.backoff_changed_at = self.run_time;
        election.postponed_until = Duration::ZERO;
        self.writes.drop_messages_before(self.raft.term);
        self.restart_election_timer();
    }

    pub(crate) fn may_campaign(&self) -> bool {
        self.condition == Condition::Trusted
            && self.raft.promotable()
            && self.raft.state != StateRole::Leader
            && !self.is_shutting_down
            && !self.catch_up.is_installing
            && !self.seal.is_sealed()
            && self.may_support_log(self.get_log().get_last())
    }

    pub(crate) fn get_campaign_deadline(&self) -> Option<Duration> {
        // `raft` asserts that a new leader's log is durable. A completed write ends this wait.
        if !self.may_campaign() || !self.is_everything_durable() {
            return None;
        }
        let deadline = self.election.deadline.max(self.election.postponed_until);
        Some(if self.is_sole_voter() {
            Duration::ZERO
        } else if self.is_fit_to_lead() {
            deadline
        } else {
            deadline + self.config.timeouts.max_election * UNFIT_DELAY_TIMEOUT_COUNT
        })
    }

    pub(crate) fn is_sole_voter(&self) -> bool {
        self.membership.get_voters().all(|(id, _)| id == self.raft.id)
            && self.membership.has_quorum(|id, _| id == self.raft.id)
    }

    pub(crate) fn tick_election(&mut self) {
        let decay_period =
            self.apply_backoff(self.config.timeouts.min_election) * BACKOFF_DECAY_TIMEOUT_COUNT;
        if self.raft.leader_id == raft::INVALID_ID {
            self.election.backoff_changed_at = self.run_time;
        } else if self.run_time >= self.election.backoff_changed_at + decay_period {
            self.election.recent_term_change_count = self.election.recent_term_change_count.saturating_sub(1);
            self.election.backoff_changed_at = self.run_time;
        }
        if self.get_campaign_deadline().is_some_and(|deadline| self.run_time >= deadline) {
            self.log_campaign_cause();
            self.election.campaign_started_at = self.run_time;
            self.restart_election_timer();
            let command = eraftpb::Message { msg_type: MessageType::MsgHup, ..eraftpb::Message::default() };
            self.raft.step(command).expect("raft accepts MsgHup in every state");
            self.observe_raft();
        }
    }

    /// Logs the first campaign after each contact with a leader. A node that is cut off repeats it without end.
    fn log_campaign_cause(&mut self) {
        let silence_ms = (self.run_time - self.election.leader_heard_at).as_millis();
        let cause = match self.election.cause.take() {
            Some(CampaignCause::LeaderSilent) => format!("the leader has been silent for {silence_ms} ms"),
            Some(CampaignCause::LeaderDisconnected) => "the connection to the leader closed".to_owned(),
            None if self.election.campaign_started_at.is_zero() => "no leader is known".to_owned(),
            None => return,
        };
        self.log_election_event("asking for pre-votes", &cause);
    }

    /// Decides between this node's running round of pre-votes and that of `rival_id`, whose log ends at
    /// `rival_last`. The newer log wins, and then the earlier voter. Returns whether to answer the rival.
    fn resolve_rivalry(&mut self, rival_id: RaftId, rival_last: LogPosition) -> bool {
        let first_id =
            self.membership.get_voters().map(|(id, _)| id).find(|id| [rival_id, self.raft.id].contains(id));
        match rival_last.cmp(&self.get_log().get_last()) {
            // `raft` refuses it.
            Ordering::Less => true,
            Ordering::Equal if first_id == Some(self.raft.id) => false,
            Ordering::Equal | Ordering::Greater => {
                self.become_follower(self.raft.term, raft::INVALID_ID);
                true
            }
        }
    }

    pub(crate) fn handle_vote_message(&mut self, from: RaftId, term: u64, message: GroupMessage) {
        let is_unsupported =
            matches!(message, GroupMessage::VoteRequest { last, .. } if !self.may_support_log(last));
        if self.condition != Condition::Trusted || is_unsupported {
            return;
        }
        // The lease is shorter than the election timeout, because the followers heard the leader's last
        // message at slightly different times, and the first to campaign must not be ignored.
        let lease = self.apply_backoff(self.config.timeouts.min_election) * 6 / 10;
        let is_in_lease = self.leadership.is_some() || self.run_time < self.election.leader_heard_at + lease;
        self.raft.election_elapsed = if is_in_lease { 0 } else { ELECTION_TICK_COUNT };
        if let GroupMessage::VoteRequest { is_pre_vote: true, last, .. } = message {
            let is_campaigning = self.raft.state == StateRole::PreCandidate
                && self.run_time < self.election.campaign_started_at + self.get_campaign_window();
            if is_campaigning && term == self.raft.term + 1 && !self.resolve_rivalry(from, last) {
                return;
            }
            if is_in_lease && self.raft.leader_id != raft::INVALID_ID {
                let (message, arrived_at) = (message.clone(), self.run_time);
                self.election.ignored_request = Some(IgnoredRequest { from, term, message, arrived_at });
            }
        }
        let previous_vote = self.raft.vote;
        self.step_raft(from, term, message);
        if self.raft.vote != previous_vote {
            self.restart_election_timer();
        }
    }

    /// Returns whether the disk and the applier have kept up lately, and the node is not shutting down.
    pub(crate) fn is_fit_to_lead(&self) -> bool {
        self.condition == Condition::Trusted
            && !self.is_shutting_down
            && self.run_time >= self.election.unfit_until
    }

    pub(crate) fn describe_handover_cause(&self) -> &'static str {
        if self.is_shutting_down {
            "this node is stopping"
        } else if self.is_disk_stalled() {
            "this node's disk is full or stalled"
        } else if !self.is_fit_to_lead() {
            "this node's applier, executor or disk has stalled"
        } else {
            "this node is leaving the voters"
        }
    }

    pub(crate) fn update_fitness(&mut self) {
        let stall_timeout = self.config.timeouts.stall;
        let applier = &self.applier;
        let is_applier_behind = applier.applied_index < applier.emitted_index
            && (self.run_time >= applier.waiting_since + stall_timeout * 2
                || self.get_log().count_bytes(applier.emitted_index, self.get_commit_index())
                    > MAX_UNAPPLIED_BYTES);
        if is_applier_behind || self.is_disk_stalled() || self.explain_unconfirmed_cluster().is_some() {
            self.report_stall();
        }
    }

    /// Reports that this node is not making progress. A leader hands over at its next timeout.
    pub fn report_stall(&mut self) {
        // The margin keeps leadership from returning to a node that stalls intermittently.
        self.election.unfit_until = self.run_time + self.config.timeouts.stall;
    }
}
