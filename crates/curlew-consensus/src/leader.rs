//! What a leader does: proposals, replication, heartbeats and handover.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use curlew_types::{LogIndex, NodeName, Term};
use raft::StateRole;
use raft::eraftpb::{self, Entry, MessageType};

use crate::api::{Refused, Writable};
use crate::consensus::Consensus;
use crate::membership::RaftId;
use crate::message::{BootId, FollowerPosition, GroupMessage, Heartbeat, HeartbeatResponse, Sender};
use crate::reads::PendingRead;
use crate::replication::{AppendState, Replication};
use crate::sync_quorum::SyncQuorum;

/// The bytes that are not yet committed and locally durable, at which proposals are refused.
const MAX_PENDING_PROPOSAL_BYTES: u64 = 256 << 20;
/// The maximum election timeouts without word from a quorum after which a leader steps down.
const CHECK_QUORUM_TIMEOUT_COUNT: u32 = 3;
/// A follower's round trip falls at once, and rises by this share of each longer one's excess.
const ROUND_TRIP_RISE_DIVISOR: u64 = 32;

/// How much faster a successor's writes must be than those of a leader with a slow disk. A write waits for one
/// sync or two, so equal disks can differ by half of this.
const MIN_SUCCESSOR_SPEEDUP: u32 = 4;

/// The state of one term as leader. All times are `run_time`.
#[derive(Default)]
pub(crate) struct Leadership {
    term: u64,
    started_at: Duration,
    /// The latest heartbeat round. Rounds are this node's clock in microseconds, made unique.
    pub round: u64,
    /// The latest round that a quorum has answered.
    pub confirmed_round: u64,
    pub followers: BTreeMap<RaftId, Follower>,
    pub sync_quorum: SyncQuorum,
    pub pending_reads: VecDeque<PendingRead>,
    /// The entry that confirms each recent request to change members, by request id and configuration index.
    pub confirmation_indexes: BTreeMap<(u64, u64), u64>,
    /// The id that each name asked to join under, and the `join_index` that it saw.
    pub pending_joins: BTreeMap<NodeName, (RaftId, u64)>,
    generation_start_index: u64,
    /// When the running handover is aborted, or else the earliest start of the next one.
    handover_deadline: Duration,
    is_handing_over: bool,
    /// The cause of stepping down is [`Consensus::are_appends_lost`].
    has_lost_appends: bool,
    /// [`Consensus::is_awaiting_appends`] as of the last heartbeat.
    is_awaiting_appends: bool,
}

#[derive(Default)]
pub(crate) struct Follower {
    boot_id: BootId,
    heard_at: Option<Duration>,
    answered_round: u64,
    /// See [`Heartbeat::round_trip_us`].
    round_trip_us: u64,
    /// The follower's clock when it sent its latest response, and this node's when that arrived.
    clock_sample_us: Option<(u64, u64)>,
    pub replication: Replication,
    fence_index: Option<u64>,
    pub is_fit_to_lead: bool,
    write_latency: Duration,
}

impl Consensus {
    /// Appends `data` to the log if `term` and `generation` are those of [`crate::Status::writable`].
    ///
    /// A refusal ends the generation, so every later proposal that was computed on top of the refused
    /// one is refused too. Nothing is ever forwarded. Empty `data` commits as `EntryPayload::Empty`.
    pub fn propose(
        &mut self,
        now: Duration,
        term: Term,
        generation: u64,
        data: Bytes,
    ) -> Result<LogIndex, Refused> {
        self.advance_time(now);
        if self
            .get_writable()
            .is_none_or(|writable| (writable.term, writable.generation) != (term, generation))
        {
            return Err(Refused::NotWritable);
        }
        if self.get_log().count_bytes(self.get_durable_index(), u64::MAX) >= MAX_PENDING_PROPOSAL_BYTES {
            self.start_generation();
            return Err(Refused::Overloaded);
        }
        self.choose_sync_quorum();
        Ok(LogIndex(self.append_entry(Entry { data, ..Entry::default() })))
    }

    pub(crate) fn get_writable(&self) -> Option<Writable> {
        let leadership = self.leadership.as_ref()?;
        (!leadership.is_handing_over && !self.membership.is_forming()).then_some(Writable {
            term: Term(leadership.term),
            generation: self.writable_generation,
            last_index: LogIndex(leadership.generation_start_index),
        })
    }

    fn start_generation(&mut self) {
        self.writable_generation += 1;
        if let Some(leadership) = &mut self.leadership {
            leadership.generation_start_index = self.raft.raft_log.last_index();
        }
    }

    pub(crate) fn observe_leadership(&mut self) {
        let led_term = (self.raft.state == StateRole::Leader).then_some(self.raft.term);
        if led_term == self.leadership.as_ref().map(|leadership| leadership.term) {
            return;
        }
        let cause = match &self.leadership {
            _ if led_term.is_some() => "a majority voted for this node",
            Some(leadership) if leadership.has_lost_appends => {
                "a majority answers heartbeats, but no majority gets entries"
            }
            Some(leadership) if leadership.is_handing_over => "this node handed over",
            Some(leadership) if leadership.term < self.raft.term => "another node started an election",
            _ if self.membership.is_voter(self.raft.id) => {
                "no majority answered, or this node gave up its id"
            }
            _ => "this node is no longer a voter",
        };
        self.log_election_event("leadership changed", cause);
        self.leadership =
            led_term.map(|term| Leadership { term, started_at: self.run_time, ..Leadership::default() });
        self.start_generation();
        self.election.leader_round_trip = Duration::ZERO;
        self.restart_election_timer();
        self.needs_maintenance = true;
    }

    /// Handles a message that only a leader cares about, in this node's term.
    pub(crate) fn handle_follower_message(&mut self, sender: Sender, message: GroupMessage) {
        let Some(leadership) = &mut self.leadership else { return };
        let follower = leadership.followers.entry(sender.id).or_default();
        if follower.boot_id != sender.boot_id {
            *follower = Follower { boot_id: sender.boot_id, ..Follower::default() };
        }
        if matches!(message, GroupMessage::AppendAccepted { .. } | GroupMessage::HeartbeatResponse(_)) {
            follower.heard_at = Some(self.run_time);
        }
        match message {
            GroupMessage::AppendAccepted { index } => self.acknowledge(sender.id, index),
            GroupMessage::AppendRejected { index, .. } => self.handle_rejection(sender.id, index, message),
            GroupMessage::HeartbeatResponse(response) => self.handle_heartbeat_response(sender.id, response),
            GroupMessage::FenceRequest if follower.fence_index.is_none() && !leadership.is_handing_over => {
                follower.fence_index = Some(self.raft.raft_log.last_index() + 1);
                self.append_entry(Entry::default());
            }
            GroupMessage::ReadRequest { sequence } => self.enqueue_read(sender.id, sender.boot_id, sequence),
            _ => {}
        }
    }

    fn acknowledge(&mut self, id: RaftId, index: u64) {
        if index <= self.get_log().get_last_index() {
            self.step_raft(id, self.raft.term, GroupMessage::AppendAccepted { index });
        }
    }

    fn handle_rejection(&mut self, id: RaftId, rejected_index: u64, message: GroupMessage) {
        let last_index = self.get_log().get_last_index();
        let Some(progress) = self.raft.mut_prs().get_mut(id) else { return };
        if rejected_index == 0 || rejected_index > last_index {
            return;
        }
        // `raft` ignores the rejection of an acknowledged index as stale, and would never repair a
        // log that went backwards. Forgetting an acknowledgement is always safe.
        if rejected_index <= progress.matched {
            progress.matched = 0;
            progress.become_probe();
            progress.next_idx = rejected_index + 1;
        }
        self.step_raft(id, self.raft.term, message);
    }

    fn handle_heartbeat_response(&mut self, id: RaftId, response: HeartbeatResponse) {
        // A follower with committed entries beyond this log has forked from it, and gets no proof of a majority.
        if response.durable_index > self.get_log().get_last_index() {
            return;
        }
        let now_us = self.get_now_us();
        let Some(leadership) = &mut self.leadership else { return };
        let Some(follower) = leadership.followers.get_mut(&id) else { return };
        if response.round <= follower.answered_round || response.round > leadership.round {
            return;
        }
        follower.answered_round = response.round;
        let round_trip_us = now_us.saturating_sub(response.round);
        self.stalls.link_delay.record(self.now, Duration::from_micros(round_trip_us));
        let excess_us = round_trip_us.saturating_sub(follower.round_trip_us);
        follower.round_trip_us =
            round_trip_us.min(follower.round_trip_us + excess_us / ROUND_TRIP_RISE_DIVISOR);
        follower.clock_sample_us = Some((response.sent_at_us, now_us));
        (follower.is_fit_to_lead, follower.write_latency) = (response.is_fit_to_lead, response.write_latency);
        if let Some(progress) = self.raft.prs().get(id) {
            follower.replication.update_append_deadline(
                self.run_time,
                self.raft.store(),
                progress.matched,
                response.is_fit_to_lead,
                Duration::from_micros(follower.round_trip_us),
            );
        }
        self.check_follower_position(id, response.round, response.is_missing_entries);
        let Some(progress) = self.raft.prs().get(id) else { return };
        // This also replaces a lost acknowledgement.
        if response.durable_index > progress.matched {
            self.acknowledge(id, response.durable_index);
        } else if self.raft.lead_transferee == Some(id) && progress.matched == self.get_log().get_last_index()
        {
            // `raft` asks only once, and a successor ignores that while it applies a configuration.
            self.raft.send_timeout_now(id);
            self.observe_raft();
        }
        self.confirm_round();
    }

    fn confirm_round(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        let round = self.membership.compute_quorum_value(|id, _| match leadership.followers.get(&id) {
            _ if id == self.raft.id => leadership.round,
            Some(follower) => follower.answered_round,
            None => 0,
        });
        if round > leadership.confirmed_round {
            leadership.confirmed_round = round;
            if !self.membership.is_forming() {
                self.majority_proof_at = self.majority_proof_at.max(Some(Duration::from_micros(round)));
            }
        }
    }

    /// Returns whether `id` is this leader, or a follower that has acknowledged something lately.
    pub(crate) fn is_responsive(&self, id: RaftId) -> bool {
        let heard_at =
            self.leadership.as_ref().and_then(|leadership| leadership.followers.get(&id)?.heard_at);
        id == self.raft.id || heard_at.is_some_and(|at| self.run_time < at + self.get_check_quorum_timeout())
    }

    fn get_check_quorum_timeout(&self) -> Duration {
        self.apply_backoff(self.config.timeouts.max_election) * CHECK_QUORUM_TIMEOUT_COUNT
    }

    pub(crate) fn tick_leader(&mut self) {
        let Some(leadership) = &mut self.leadership else { return };
        leadership.followers.retain(|id, _| self.membership.contains_id(*id));
        let started_at = leadership.started_at;
        let is_established = self.run_time >= started_at + self.get_check_quorum_timeout();
        if is_established && !self.membership.has_quorum(|id, _| self.is_responsive(id)) {
            self.become_follower(self.raft.term, raft::INVALID_ID);
        } else if is_established
            && self.are_appends_lost()
            && let Some(leadership) = &mut self.leadership
        {
            leadership.has_lost_appends = true;
            self.broadcast_heartbeat();
            self.become_follower(self.raft.term, raft::INVALID_ID);
            self.postpone_campaign();
        } else {
            // A leader that has committed may hand over, since its successor's links may be faster.
            let is_awaiting_appends = !self.raft.commit_to_current_term() && self.are_appends_in_transit();
            if let Some(leadership) = &mut self.leadership {
                leadership.is_awaiting_appends = is_awaiting_appends;
            }
            self.broadcast_heartbeat();
        }
    }

    /// Returns whether this leader cannot commit, because too few of the followers that answer heartbeats get entries.
    /// No handover reaches the others, and they refuse every candidate until the heartbeats stop.
    fn are_appends_lost(&self) -> bool {
        !(self.membership).has_quorum(|id, _| {
            self.is_responsive(id) && self.get_append_state(id) != Some(AppendState::Overdue)
        })
    }

    /// Returns whether no quorum has the whole log, but one will if the appends that are not yet overdue arrive.
    fn are_appends_in_transit(&self) -> bool {
        let last_index = self.get_log().get_last_index();
        let has_log = |id| {
            id == self.raft.id
                || self.raft.prs().get(id).is_some_and(|progress| progress.matched >= last_index)
        };
        !self.membership.has_quorum(|id, _| has_log(id))
            && (self.membership)
                .has_quorum(|id, _| has_log(id) || self.get_append_state(id) == Some(AppendState::InTransit))
    }

    /// Returns the state of the next append to the follower `id`, if that follower is responsive, fit and behind.
    fn get_append_state(&self, id: RaftId) -> Option<AppendState> {
        let follower = self.leadership.as_ref()?.followers.get(&id).filter(|_| self.is_responsive(id))?;
        follower.replication.get_append_state(self.run_time, self.raft.prs().get(id)?.matched)
    }

    /// Returns whether this leader's first commit waits for appends whose timeouts still run. The caller must
    /// not count that time towards [`Self::report_stall`], because a handover restarts the transfers and the timeouts.
    pub fn is_awaiting_appends(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.is_awaiting_appends)
    }

    pub(crate) fn get_follower_ids(&self) -> Vec<RaftId> {
        let mut ids: Vec<_> =
            self.raft.prs().iter().map(|(id, _)| *id).filter(|id| *id != self.raft.id).collect();
        ids.sort_unstable();
        ids
    }

    fn broadcast_heartbeat(&mut self) {
        if !self.is_vote_durable() {
            return;
        }
        let (now_us, commit_index) = (self.get_now_us(), self.get_commit_index());
        let Some(leadership) = &mut self.leadership else { return };
        leadership.round = now_us.max(leadership.round + 1);
        let (round, has_lost_appends) = (leadership.round, leadership.has_lost_appends);
        self.confirm_round();
        let commit =
            self.get_log().get_fingerprint(commit_index).expect("the commit index is within the log");
        let proof_us = self.majority_proof_at.map(|at| at.as_micros() as u64);
        for id in self.get_follower_ids() {
            let (position, position_digest) = self.get_follower_position(id);
            let running_boot_id = self.peers.find_boot(id).map(|(_, boot_id)| boot_id);
            let follower = (self.leadership.as_ref())
                .and_then(|leadership| leadership.followers.get(&id))
                .filter(|follower| Some(follower.boot_id) == running_boot_id);
            // The follower's clock had passed `sent_us` when ours read `received_us`. So this bound
            // holds however long the heartbeat is delayed.
            let majority_proof_us = follower.and_then(|follower| {
                let (sent_us, received_us) = follower.clock_sample_us?;
                sent_us.checked_add(proof_us?)?.checked_sub(received_us)
            });
            let fence_index =
                follower.and_then(|follower| follower.fence_index).filter(|index| *index <= commit_index);
            let round_trip_us = follower.map_or(0, |follower| follower.round_trip_us);
            let heartbeat = Heartbeat {
                round,
                commit,
                position,
                position_digest,
                majority_proof_us,
                fence_index,
                round_trip_us,
                must_postpone_campaign: has_lost_appends
                    && self.get_append_state(id) != Some(AppendState::Overdue),
            };
            self.send_to_id(id, self.raft.term, GroupMessage::Heartbeat(heartbeat));
        }
    }

    /// Returns the position from which the follower `id` continues, and its digest.
    fn get_follower_position(&self, id: RaftId) -> (FollowerPosition, Option<u64>) {
        let progress = self.raft.prs().get(id).expect("the id is a follower");
        let (log, index) = (self.get_log(), progress.next_idx - 1);
        let position = log
            .get_position(index)
            .map_or(FollowerPosition::Compacted(log.get_base()), FollowerPosition::After);
        (position, log.get_digest(index.max(log.get_base().index)))
    }

    /// Sends each follower its new entries, or else the new commit index, and serves read barriers.
    pub(crate) fn flush_leader(&mut self) {
        if self.leadership.is_none() || !self.is_vote_durable() {
            return;
        }
        for id in self.get_follower_ids() {
            self.replicate_to(id);
        }
        if self.leadership.as_ref().is_some_and(Leadership::needs_round) {
            self.broadcast_heartbeat();
        }
        self.answer_reads();
    }

    pub(crate) fn is_handing_over(&self) -> bool {
        self.leadership.as_ref().is_some_and(|leadership| leadership.is_handing_over)
    }

    pub(crate) fn maintain_handover(&mut self) {
        let pause = self.config.timeouts.max_election;
        let Some(leadership) = &mut self.leadership else { return };
        if leadership.is_handing_over && self.run_time >= leadership.handover_deadline {
            leadership.is_handing_over = false;
            leadership.handover_deadline = self.run_time + pause;
            self.raft.abort_leader_transfer();
            self.start_generation();
        } else if !self.is_fit_to_lead() {
            // A successor whose disk is as slow would hand over again before it has served.
            let latency = self.get_write_latency();
            let is_slow =
                latency >= self.config.timeouts.stall && !self.writes.is_disk_full && !self.is_shutting_down;
            self.start_handover_within(if is_slow { latency / MIN_SUCCESSOR_SPEEDUP } else { Duration::MAX });
        }
    }

    /// Passes leadership to the fit voter with the longest log, if there is one.
    pub(crate) fn start_handover(&mut self) {
        self.start_handover_within(Duration::MAX);
    }

    /// Like `start_handover`, among the voters whose writes take at most `max_write_latency`.
    fn start_handover_within(&mut self, max_write_latency: Duration) {
        let Some(leadership) = &self.leadership else { return };
        if leadership.is_handing_over || self.run_time < leadership.handover_deadline {
            return;
        }
        let Some((_, _, successor_id)) = (leadership.followers.iter())
            .filter(|(id, follower)| follower.is_fit_to_lead && self.membership.is_voter(**id))
            .filter(|(id, follower)| self.is_responsive(**id) && follower.write_latency <= max_write_latency)
            .filter_map(|(id, follower)| {
                Some((self.raft.prs().get(*id)?.matched, follower.answered_round, *id))
            })
            .max()
        else {
            return;
        };
        let deadline = self.run_time + self.apply_backoff(self.config.timeouts.max_election);
        if let Some(leadership) = &mut self.leadership {
            (leadership.is_handing_over, leadership.handover_deadline) = (true, deadline);
            // The successor must report its fitness again before it is chosen a second time.
            leadership.followers.entry(successor_id).or_default().is_fit_to_lead = false;
        }
        self.start_generation();
        self.log_election_event("handing over", self.describe_handover_cause());
        let command = eraftpb::Message {
            msg_type: MessageType::MsgTransferLeader,
            from: successor_id,
            ..eraftpb::Message::default()
        };
        self.raft.step(command).expect("a leader accepts MsgTransferLeader");
        self.observe_raft();
    }
}
