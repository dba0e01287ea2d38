//! One term as leader: proposals, heartbeats, the confirmation of reads, and handover.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use curlew_storage::LogEntry;
use curlew_types::limits::MAJORITY_TIMEOUT_MS;
use curlew_types::{LogIndex, Term};

use crate::api::Writable;
use crate::clock_offset::{ClockOffset, Exchange};
use crate::context::Context;
use crate::error::Refused;
use crate::group::RaftGroup;
use crate::membership::{NO_ID, RaftId};
use crate::message::{
    BootId, Estimate, FollowerPosition, GroupMessage, Heartbeat, HeartbeatResponse, Sender, Succession,
};
use crate::paths::Paths;
use crate::placement::{Candidate, Cause, Placement, count_unreachable_members};
use crate::replication::{AppendState, Channel, Replication};
use crate::stalls::Stall;

/// The bytes that are not yet committed and locally durable, at which proposals are refused.
const MAX_PENDING_PROPOSAL_BYTES: u64 = 256 << 20;
/// The maximum election timeouts without word from a quorum after which a leader steps down.
const CHECK_QUORUM_TIMEOUT_COUNT: u32 = 3;
/// The least time without an acknowledgement for which a follower behind a delay counts towards that quorum.
const DELAYED_FOLLOWER_TIMEOUT: Duration = Duration::from_millis(1500);
const MIN_LATE_ROUND_TRIP: Duration = Duration::from_millis(250);
/// A follower's round trip falls at once, and rises by this share of each longer one's excess.
const ROUND_TRIP_RISE_DIVISOR: u64 = 32;
/// Shorter than the second in which cluster time follows a longer delay, and longer than it takes to follow a shorter one.
const ROUND_TRIP_WINDOW: Duration = Duration::from_millis(700);
/// The round trips that stay past that window, so that the shortest is never that of one stall.
const MIN_ROUND_TRIP_COUNT: usize = 4;
/// The requests that a leader holds. A dropped one is retried.
const MAX_PENDING_READS: usize = 4096;
/// With rounds further apart, syncs cost little, and no next round would soon replace a slow follower.
const MAX_ROUND_INTERVAL: Duration = Duration::from_millis(2);
/// With more uncommitted entries ahead of a proposal, the quorum is too slow, and every follower syncs.
const MAX_UNCOMMITTED_COUNT: u64 = 1;
/// The bytes of the log that a voter may lack, and again have yet to apply, if it is to take over by choice.
pub(crate) const MAX_SUCCESSOR_LAG_BYTES: u64 = 4 << 20;

/// All times are `run_time`.
#[derive(Default)]
pub(crate) struct Leadership {
    term: u64,
    started_at: Duration,
    /// The longest election timeout, with its backoff.
    election_timeout: Duration,
    /// The latest heartbeat round. Rounds are this node's clock in microseconds, made unique.
    round: u64,
    /// The latest round that a quorum has answered.
    confirmed_round: u64,
    /// How long that took, if it was since the last tick.
    confirmed_round_trip: Option<Duration>,
    /// The time and the `confirmed_round_trip` of each tick within [`ROUND_TRIP_WINDOW`].
    recent_round_trips: VecDeque<(Duration, Duration)>,
    /// A time on this node's clock at or after which a majority followed a leader.
    majority_proof_at: Option<Duration>,
    /// The next value of `majority_proof_at`, which waits until the commit index is known to be complete.
    pending_proof_at: Option<Duration>,
    /// The last entry of an earlier term, if this node has had a proof since its start.
    inherited_index: Option<u64>,
    followers: BTreeMap<RaftId, Follower>,
    /// When the newest proposal arrived, on this node's clock.
    proposed_at: Option<Duration>,
    /// The followers that the newest proposal does not need.
    deferring_ids: Vec<RaftId>,
    pending_reads: VecDeque<PendingRead>,
    generation: u64,
    generation_start_index: u64,
    placement: Placement,
    handover: Option<Handover>,
    /// When the running handover is aborted, or else the earliest start of the next one.
    handover_deadline: Duration,
    /// This leader steps down because no quorum gets its entries.
    has_lost_appends: bool,
    /// See [`crate::Consensus::is_awaiting_appends`]. It is as of the last heartbeat.
    is_awaiting_appends: bool,
}

#[derive(Clone, Copy, Default)]
struct Handover {
    successor_id: RaftId,
    succession: Succession,
    /// When the successor campaigns without the rest of the log, which a slow leader may never deliver. The calls in
    /// those uncommitted entries are resent.
    catch_up_deadline: Option<Duration>,
    /// Until then, the successor campaigns only once the whole log has committed. It can then serve without another sync.
    commit_deadline: Duration,
    /// This leader's disk, applier or executor has stalled.
    is_for_stall: bool,
}

#[derive(Default)]
struct Follower {
    boot_id: BootId,
    /// When its last acknowledgement arrived.
    heard_at: Option<Duration>,
    /// When its last message of any kind arrived.
    contacted_at: Duration,
    /// Its last answer took [`MIN_LATE_ROUND_TRIP`] or more.
    has_answered_late: bool,
    answered_round: u64,
    /// See [`Heartbeat::round_trip_us`].
    round_trip_us: u64,
    clock_offset: Option<ClockOffset>,
    replication: Replication,
    fence_index: Option<u64>,
    is_eligible: bool,
    write_latency: Duration,
    estimate: Option<Estimate>,
}

/// A request that the leader holds until a round after `after_round` is confirmed. So a duplicated or delayed request
/// never gets a stale index.
pub(crate) struct PendingRead {
    after_round: u64,
    pub reader: Sender,
    pub sequence: u64,
}

fn list_follower_ids(group: &RaftGroup) -> Vec<RaftId> {
    let mut ids = Vec::from_iter(group.get_membership().get_ids().map(|(id, _)| id));
    ids.retain(|id| *id != group.get_state().id);
    ids.sort_unstable();
    ids.dedup();
    ids
}

impl Leadership {
    pub fn new(
        run_time: Duration,
        group: &RaftGroup,
        election_timeout: Duration,
        majority_proof_at: Option<Duration>,
        succession: Succession,
    ) -> Self {
        let (term, generation_start_index) = (group.get_term(), group.get_log().get_last_index());
        let leadership = Self { term, started_at: run_time, election_timeout, ..Self::default() };
        Self {
            pending_proof_at: majority_proof_at,
            // `raft` has appended this term's empty entry.
            inherited_index: majority_proof_at.map(|_| generation_start_index - 1),
            generation_start_index,
            placement: Placement::new(run_time, succession),
            ..leadership
        }
    }

    /// Returns why this term as leader has ended, if it has.
    pub fn explain_end(&self, group: &RaftGroup) -> Option<&'static str> {
        Some(match group.get_term() == self.term {
            true if group.is_leader() => return None,
            _ if self.has_lost_appends => "a majority answers heartbeats, but no majority gets entries",
            _ if self.is_handing_over() => "this node handed over",
            false => "another node started an election",
            true if group.get_membership().is_voter(group.get_state().id) => {
                "no majority answered, or this node was sealed or gave up its id"
            }
            true => "this node is no longer a voter",
        })
    }

    pub fn get_majority_proof(&self) -> Option<Duration> {
        self.majority_proof_at
    }

    pub fn get_round_trip_range(&self) -> Option<(Duration, Duration)> {
        // A longer one was a pause, or no node served meanwhile.
        let limit = Duration::from_millis(MAJORITY_TIMEOUT_MS);
        let round_trips = self.recent_round_trips.iter().map(|(_, round_trip)| limit.min(*round_trip));
        round_trips.clone().min().zip(round_trips.max())
    }

    pub fn is_awaiting_appends(&self) -> bool {
        self.is_awaiting_appends
    }

    pub fn is_handing_over(&self) -> bool {
        self.handover.is_some()
    }

    /// Returns whether this leader, whose term has ended, was deposed or had stalled.
    pub fn has_failed(&self) -> bool {
        self.handover.is_none_or(|handover| handover.is_for_stall)
    }

    /// Marks the running handover, unless it is for slowness, which has its own penalty.
    pub fn mark_handover_as_stall(&mut self) {
        if let Some(handover) = &mut self.handover {
            handover.is_for_stall = handover.catch_up_deadline.is_none();
        }
    }

    /// Returns the [`Succession::handover_count`] of the running handover.
    pub fn get_handover_count(&self) -> usize {
        self.handover.map_or(0, |handover| handover.succession.handover_count)
    }

    pub fn get_handover_deadline(&self) -> Option<Duration> {
        self.handover.map(|_| self.handover_deadline)
    }

    pub fn is_round_in_flight(&self) -> bool {
        self.confirmed_round < self.round
    }

    pub fn get_writable(&self, group: &RaftGroup) -> Option<Writable> {
        let (generation, last_index) = (self.generation, LogIndex(self.generation_start_index));
        (!self.is_handing_over() && !group.get_membership().is_forming()).then_some(Writable {
            term: Term(self.term),
            generation,
            last_index,
        })
    }

    fn start_generation(&mut self, group: &RaftGroup) {
        self.generation += 1;
        self.generation_start_index = group.get_log().get_last_index();
    }

    pub fn propose(&mut self, now: Duration, group: &mut RaftGroup, data: Bytes) -> Result<u64, Refused> {
        if group.get_log().count_bytes(group.get_durable_index(), u64::MAX) >= MAX_PENDING_PROPOSAL_BYTES {
            self.start_generation(group);
            return Err(Refused::Overloaded);
        }
        self.choose_sync_quorum(now, group);
        Ok(group.append_entry(false, data))
    }

    /// Chooses the followers that sync the next entry at once.
    ///
    /// A sync is most of a round's cost, and a commit needs only a majority of them. While rounds are frequent and
    /// commit promptly, the followers outside the fastest majority sync several rounds together. They still receive
    /// and apply each at once, and acknowledge nothing before it is durable. See journal/peer-loop.md.
    fn choose_sync_quorum(&mut self, now: Duration, group: &RaftGroup) {
        let (own_id, mut ids) = (group.get_state().id, list_follower_ids(group));
        ids.sort_by_key(|id| Reverse(group.get_matched_index(*id)));
        let is_quorum =
            |ids: &[RaftId]| group.get_membership().has_quorum(|id, _| id == own_id || ids.contains(&id));
        let needed_count = (0..ids.len()).find(|count| is_quorum(&ids[..*count])).unwrap_or(ids.len());
        let is_prompt = group.get_log().get_last_index() - group.get_commit_index() <= MAX_UNCOMMITTED_COUNT;
        let is_frequent = self.proposed_at.replace(now).is_some_and(|at| now <= at + MAX_ROUND_INTERVAL);
        self.deferring_ids = if is_prompt && is_frequent { ids.split_off(needed_count) } else { Vec::new() };
    }

    /// Handles a follower's message of this term.
    pub fn handle_message(
        &mut self,
        context: &mut Context,
        group: &mut RaftGroup,
        sender: Sender,
        message: GroupMessage,
    ) {
        let follower = self.followers.entry(sender.id).or_default();
        if follower.boot_id != sender.boot_id {
            *follower = Follower { boot_id: sender.boot_id, ..Follower::default() };
        }
        let is_acknowledgement =
            matches!(message, GroupMessage::AppendAccepted { .. } | GroupMessage::HeartbeatResponse(_));
        follower.heard_at = is_acknowledgement.then_some(context.run_time).or(follower.heard_at);
        match message {
            GroupMessage::HeartbeatResponse(response) => {
                self.handle_response(Channel { context, group, id: sender.id, round: self.round }, response);
            }
            GroupMessage::FenceRequest if follower.fence_index.is_none() && self.handover.is_none() => {
                follower.fence_index = Some(group.append_entry(false, Bytes::new()));
            }
            GroupMessage::ReadRequest { sequence } => self.enqueue_read(sender, sequence),
            GroupMessage::HandoverRequest { successor_id } => {
                self.handle_handover_request(context, group, successor_id)
            }
            _ => group.step(sender.id, self.term, message),
        }
        self.publish_majority_proof(group);
        if let Some(handover) = self.handover.filter(|_| is_acknowledgement) {
            self.request_campaign(context, group, handover);
        }
    }

    fn handle_response(&mut self, mut channel: Channel, response: HeartbeatResponse) {
        let Channel { context, group, id, .. } = &mut channel;
        let (log, matched_index, now_us) =
            (group.get_log(), group.get_matched_index(*id), context.get_now_us());
        let follower = self.followers.entry(*id).or_default();
        // A follower with committed entries beyond this log has forked from it, and gets no proof of a majority.
        let is_forked = response.durable_index > log.get_last_index();
        if is_forked || response.round <= follower.answered_round || response.round > self.round {
            return;
        }
        follower.answered_round = response.round;
        let round_trip_us = now_us.saturating_sub(response.round);
        context.stalls.record_stall(context.now, Stall::LinkDelay, Duration::from_micros(round_trip_us));
        follower.has_answered_late = Duration::from_micros(round_trip_us) >= MIN_LATE_ROUND_TRIP;
        let rise_us = round_trip_us.saturating_sub(follower.round_trip_us) / ROUND_TRIP_RISE_DIVISOR;
        follower.round_trip_us = round_trip_us.min(follower.round_trip_us + rise_us);
        let exchange = Exchange {
            leader_sent_us: response.round,
            follower_sent_us: response.sent_at_us,
            leader_received_us: now_us,
        };
        follower.clock_offset = Some(ClockOffset::from_exchange(follower.clock_offset, exchange));
        (follower.is_eligible, follower.write_latency) = (response.is_eligible, response.write_latency);
        follower.estimate = response.estimate;
        let (replication, round_trip) =
            (&mut follower.replication, Duration::from_micros(follower.round_trip_us));
        replication.update_deadline(context.run_time, log, matched_index, response.is_eligible, round_trip);
        replication.check_position(&mut channel, response.round, response.is_missing_entries);
        // This also replaces a lost acknowledgement.
        if response.durable_index > matched_index {
            let message = GroupMessage::AppendAccepted { index: response.durable_index };
            channel.group.step(channel.id, self.term, message);
        }
        let previous_round = self.confirmed_round;
        self.confirm_round(channel.group);
        if self.confirmed_round > previous_round {
            self.confirmed_round_trip =
                Some(Duration::from_micros(now_us.saturating_sub(self.confirmed_round)));
        }
    }

    fn confirm_round(&mut self, group: &RaftGroup) {
        let round = group.get_membership().compute_quorum_value(|id, _| match self.followers.get(&id) {
            _ if id == group.get_state().id => self.round,
            Some(follower) => follower.answered_round,
            None => 0,
        });
        if round > self.confirmed_round && group.is_leader() {
            self.confirmed_round = round;
            if !group.get_membership().is_forming() {
                self.pending_proof_at = self.pending_proof_at.max(Some(Duration::from_micros(round)));
                self.publish_majority_proof(group);
            }
        }
    }

    /// A node with a proof serves its state as current. While an inherited entry is not known to have committed, a
    /// leader's commit index may lack entries that its predecessor acknowledged.
    fn publish_majority_proof(&mut self, group: &RaftGroup) {
        let has_inherited_commits =
            self.inherited_index.is_some_and(|index| index <= group.get_commit_index());
        let proof_at =
            self.pending_proof_at.take_if(|_| has_inherited_commits || group.has_committed_in_term());
        self.majority_proof_at = self.majority_proof_at.max(proof_at);
    }

    /// Returns whether `id` is this leader, or a follower that has acknowledged something lately.
    pub fn is_responsive(&self, context: &Context, id: RaftId) -> bool {
        let heard_at = self.followers.get(&id).and_then(|follower| follower.heard_at);
        let timeout = self.election_timeout * CHECK_QUORUM_TIMEOUT_COUNT;
        id == context.sender.id || heard_at.is_some_and(|at| context.run_time < at + timeout)
    }

    pub fn record_contact(&mut self, run_time: Duration, id: RaftId) {
        if let Some(follower) = self.followers.get_mut(&id) {
            follower.contacted_at = run_time;
        }
    }

    /// Returns whether the acknowledgements of `id` may be in transit. After a rise of the round trip, the follower's other
    /// messages arrive first, and acknowledgements then arrive late and in bursts.
    fn is_delayed(&self, run_time: Duration, id: RaftId) -> bool {
        self.followers.get(&id).is_some_and(|follower| {
            follower.heard_at.is_some_and(|heard_at| {
                run_time < heard_at + DELAYED_FOLLOWER_TIMEOUT
                    && (follower.has_answered_late
                        || follower.contacted_at >= heard_at + MIN_LATE_ROUND_TRIP / 2)
            })
        })
    }

    /// Sends heartbeats, or steps down if this leader cannot commit. Returns whether it has stepped down although a
    /// quorum answers. No handover reaches the followers that get no entries, and they refuse every candidate until the
    /// heartbeats stop.
    pub fn handle_tick(&mut self, context: &mut Context, group: &mut RaftGroup, timeout: Duration) -> bool {
        self.election_timeout = timeout;
        while self.recent_round_trips.len() > MIN_ROUND_TRIP_COUNT
            && context.run_time >= self.recent_round_trips[0].0 + ROUND_TRIP_WINDOW
        {
            self.recent_round_trips.pop_front();
        }
        self.recent_round_trips
            .extend(self.confirmed_round_trip.take().map(|round_trip| (context.run_time, round_trip)));
        let membership = group.get_membership();
        let is_responsive = |id| self.is_responsive(context, id) || self.is_delayed(context.run_time, id);
        let is_in = |id, state| self.get_append_state(context, group, id) == Some(state);
        let has_log =
            |id| id == context.sender.id || group.get_matched_index(id) >= group.get_log().get_last_index();
        let must_step_down = context.run_time >= self.started_at + timeout * CHECK_QUORUM_TIMEOUT_COUNT
            && !membership.has_quorum(|id, _| is_responsive(id) && !is_in(id, AppendState::Overdue));
        let has_lost_appends = must_step_down && membership.has_quorum(|id, _| is_responsive(id));
        // A leader that has committed may hand over, since its successor's links may be faster.
        self.is_awaiting_appends = !group.has_committed_in_term()
            && !membership.has_quorum(|id, _| has_log(id))
            && membership.has_quorum(|id, _| has_log(id) || is_in(id, AppendState::InTransit));
        self.has_lost_appends = has_lost_appends;
        if has_lost_appends || !must_step_down {
            self.broadcast_heartbeat(context, group);
        }
        if must_step_down {
            group.become_follower(self.term, NO_ID);
        }
        has_lost_appends
    }

    /// Returns the state of the next append to the follower `id`, if that follower is responsive, eligible and behind.
    fn get_append_state(&self, context: &Context, group: &RaftGroup, id: RaftId) -> Option<AppendState> {
        let follower = self.followers.get(&id).filter(|_| self.is_responsive(context, id))?;
        follower.replication.get_append_state(context.run_time, group.get_matched_index(id))
    }

    fn broadcast_heartbeat(&mut self, context: &mut Context, group: &RaftGroup) {
        self.followers.retain(|id, _| group.get_membership().contains_id(*id));
        self.round = context.get_now_us().max(self.round + 1);
        self.confirm_round(group);
        let (log, commit_index) = (group.get_log(), group.get_commit_index());
        let commit = log.get_fingerprint(commit_index).expect("the commit index is within the log");
        let proof_us = self.majority_proof_at.map(|at| at.as_micros() as u64);
        for id in list_follower_ids(group) {
            let sent_index = group.get_progress(id).expect("the id is a follower").sent_index;
            let boot_id = context.peers.find_boot(id).map(|(_, boot_id)| boot_id);
            let follower = self.followers.get(&id).filter(|follower| Some(follower.boot_id) == boot_id);
            let heartbeat = Heartbeat {
                round: self.round,
                commit,
                position: (log.get_position(sent_index))
                    .map_or(FollowerPosition::Compacted(log.get_base()), FollowerPosition::After),
                position_digest: log.get_digest(sent_index.max(log.get_base().index)),
                // This bound holds however long the heartbeat is delayed.
                majority_proof_us: follower
                    .and_then(|follower| follower.clock_offset?.to_follower_time_us(proof_us?)),
                fence_index: follower
                    .and_then(|known| known.fence_index)
                    .filter(|index| *index <= commit_index),
                round_trip_us: follower.map_or(0, |follower| follower.round_trip_us),
                must_postpone_campaign: self.has_lost_appends
                    && self.get_append_state(context, group, id) != Some(AppendState::Overdue),
            };
            context.send_to_id(id, self.term, GroupMessage::Heartbeat(heartbeat));
        }
    }

    /// Sends each follower its new entries, or else the new commit index. Starts a round if a read waits for one.
    pub fn replicate_log(&mut self, context: &mut Context, group: &mut RaftGroup) {
        self.publish_majority_proof(group);
        let round = self.round;
        for id in list_follower_ids(group) {
            let replication = &mut self.followers.entry(id).or_default().replication;
            replication
                .replicate_log(&mut Channel { context, group, id, round }, self.deferring_ids.contains(&id));
        }
        let is_awaited =
            round == 0 || self.pending_reads.back().is_some_and(|read| read.after_round == round);
        if is_awaited && !self.is_round_in_flight() {
            self.broadcast_heartbeat(context, group);
        }
    }

    /// Passes a read of the WAL to the followers. Returns whether one awaited it, and it failed.
    pub fn finish_read(&mut self, first_index: u64, entries: &[LogEntry]) -> bool {
        let replications = self.followers.values_mut().map(|follower| &mut follower.replication);
        replications.fold(false, |has_failed, next| next.finish_read(first_index, entries) | has_failed)
    }

    pub fn enqueue_read(&mut self, reader: Sender, sequence: u64) {
        let same_round_read = (self.pending_reads.iter_mut().rev())
            .take_while(|read| read.after_round == self.round)
            .find(|read| (read.reader.id, read.reader.boot_id) == (reader.id, reader.boot_id));
        if let Some(read) = same_round_read {
            read.sequence = read.sequence.max(sequence);
        } else if self.pending_reads.len() < MAX_PENDING_READS {
            self.pending_reads.push_back(PendingRead { after_round: self.round, reader, sequence });
        }
    }

    /// Returns the next read that the commit index answers.
    pub fn pop_confirmed_read(&mut self, group: &RaftGroup) -> Option<PendingRead> {
        // Until an entry of its own term commits, a leader's commit index may lag its predecessor's.
        let is_current = || group.has_committed_in_term() && !group.get_membership().is_forming();
        self.pending_reads.pop_front_if(|read| read.after_round < self.confirmed_round && is_current())
    }

    /// Aborts a handover that is overdue.
    pub fn expire_handover(&mut self, context: &Context, group: &RaftGroup) {
        if self.handover.take_if(|_| context.run_time >= self.handover_deadline).is_some() {
            self.handover_deadline = context.run_time + context.config.timeouts.max_election;
            self.start_generation(group);
        }
    }

    /// Returns the voters that may take over, unless no handover may start now.
    fn list_successors(&self, context: &Context, group: &RaftGroup) -> Vec<(RaftId, &Follower)> {
        let may_start = !self.is_handing_over() && context.run_time >= self.handover_deadline;
        (self.followers.iter().map(|(id, follower)| (*id, follower)))
            .filter(|(id, follower)| may_start && follower.is_eligible && self.is_responsive(context, *id))
            .filter(|(id, _)| group.get_membership().is_voter(*id))
            .collect()
    }

    /// Returns those of [`Self::list_successors`] that could take over at once.
    fn list_candidates(&self, context: &Context, group: &RaftGroup) -> Vec<Candidate> {
        let create_candidate = |(id, follower): (RaftId, &Follower)| {
            let matched_index = group.get_matched_index(id);
            let lag_bytes = group.get_log().count_bytes(matched_index, group.get_commit_index());
            let is_caught_up =
                lag_bytes <= MAX_SUCCESSOR_LAG_BYTES && matched_index >= group.get_log().get_base().index;
            // The estimate of a voter that has just fallen silent still looks good.
            let is_current =
                follower.heard_at.is_some_and(|at| context.run_time < at + self.election_timeout / 2);
            Some(Candidate {
                id,
                matched_index,
                estimate: follower.estimate.filter(|_| is_caught_up && is_current)?,
            })
        };
        self.list_successors(context, group).into_iter().filter_map(create_candidate).collect()
    }

    /// Passes leadership to the eligible voter with the longest log, if one has writes within `max_write_latency`.
    pub fn start_handover(
        &mut self,
        context: &mut Context,
        group: &RaftGroup,
        max_write_latency: Duration,
        cause: &str,
    ) {
        let successor = (self.list_successors(context, group).into_iter())
            .filter(|(_, follower)| follower.write_latency <= max_write_latency)
            .max_by_key(|(id, follower)| {
                let priority = follower.estimate.map(|estimate| estimate.priority);
                (group.get_matched_index(*id), follower.answered_round, priority)
            });
        if let Some((successor_id, _)) = successor {
            self.begin_handover(context, group, Handover { successor_id, ..Handover::default() }, cause);
        }
    }

    /// Hands over if a voter would be a better leader than this node with the estimate `own`, and returns why.
    pub fn compare_candidates(
        &mut self,
        context: &mut Context,
        group: &RaftGroup,
        paths: &Paths,
        own: Estimate,
    ) -> Option<Cause> {
        let (run_time, membership) = (context.run_time, group.get_membership());
        self.placement
            .review_predecessor(run_time, own, |id| paths.compute_delay(run_time, membership.find_name(id)?));
        let mut candidates = self.list_candidates(context, group);
        count_unreachable_members(own, &mut candidates);
        let (successor, cause) = self.placement.choose_successor(run_time, own, &candidates)?;
        let (name, estimate) = (membership.find_name(successor.id)?, successor.estimate);
        let description = match cause {
            Cause::Slow => format!(
                "this node's round trip to a quorum is {} ms, and that of {name} is {} ms",
                own.quorum_delay.as_millis(),
                estimate.quorum_delay.as_millis()
            ),
            Cause::Distant => format!(
                "the farthest gateway's calls take {} ms, and would take {} ms through {name}",
                own.compute_call_delay().as_millis(),
                estimate.compute_call_delay().as_millis()
            ),
            Cause::UnreachableMember => format!("{name} reaches a member that this node does not"),
            Cause::Priority => format!("{name} has the higher --leader-priority {}", estimate.priority),
        };
        let handover = Handover {
            successor_id: successor.id,
            succession: self.placement.get_succession(context.sender.id),
            catch_up_deadline: (cause == Cause::Slow).then(|| run_time + self.election_timeout / 4),
            ..Handover::default()
        };
        self.begin_handover(context, group, handover, &description);
        Some(cause)
    }

    fn handle_handover_request(&mut self, context: &mut Context, group: &RaftGroup, successor_id: RaftId) {
        if successor_id == context.sender.id {
            self.placement.record_manual_choice(context.run_time);
        } else if self.list_candidates(context, group).iter().any(|candidate| candidate.id == successor_id) {
            let succession = Succession { is_manual: true, ..Succession::default() };
            let handover = Handover { successor_id, succession, ..Handover::default() };
            self.begin_handover(context, group, handover, "an operator ran `curlew leader transfer`");
        }
    }

    fn begin_handover(
        &mut self,
        context: &mut Context,
        group: &RaftGroup,
        mut handover: Handover,
        cause: &str,
    ) {
        // The last entry can wait for the write before it, and then for its own.
        let latencies =
            self.list_successors(context, group).into_iter().map(|(_, voter)| voter.write_latency);
        let write_allowance = latencies.max().unwrap_or_default().min(context.config.timeouts.stall) * 2;
        handover.succession.write_allowance = write_allowance;
        handover.commit_deadline = context.run_time + write_allowance;
        // The successor must report its eligibility again before it is chosen a second time.
        self.followers.entry(handover.successor_id).or_default().is_eligible = false;
        (self.handover, self.handover_deadline) =
            (Some(handover), handover.commit_deadline + self.election_timeout);
        self.start_generation(group);
        context.stalls.log_election_event(self.term, "handing over", cause);
        self.request_campaign(context, group, handover);
    }

    /// This is repeated, because a successor ignores it while it writes, or applies a configuration.
    fn request_campaign(&self, context: &mut Context, group: &RaftGroup, handover: Handover) {
        let (last_index, commit_index) = (group.get_log().get_last_index(), group.get_commit_index());
        let has_log = group.get_matched_index(handover.successor_id) == last_index;
        let awaits_commit = commit_index < last_index
            && handover.catch_up_deadline.is_none()
            && context.run_time < handover.commit_deadline;
        let is_overdue = handover.catch_up_deadline.is_some_and(|deadline| context.run_time >= deadline);
        // This node does not vote for a shorter log than its own.
        let has_other_quorum = || {
            group.get_membership().has_quorum(|id, name| {
                id != context.sender.id
                    && self.is_responsive(context, id)
                    && context.peers.is_voting(id, name)
            })
        };
        if group.is_leader() && !awaits_commit && (has_log || (is_overdue && has_other_quorum())) {
            context.send_to_id(
                handover.successor_id,
                self.term,
                GroupMessage::TimeoutNow(Succession { commit_index, ..handover.succession }),
            );
        }
    }
}
