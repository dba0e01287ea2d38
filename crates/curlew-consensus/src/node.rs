//! The parts of one node, and the rules that involve several of them. The protocols above it take a [`Node`].

use std::sync::Arc;
use std::time::Duration;

use curlew_types::NodeName;

use crate::api::Output;
use crate::applier::{Activity, Applier, CheckpointNeed};
use crate::candidacy::Candidacy;
use crate::cluster_match::is_preferred_cluster;
use crate::context::Context;
use crate::election::Election;
use crate::group::{GroupState, RaftGroup};
use crate::leader::Leadership;
use crate::log::Log;
use crate::membership::{AppliedState, Fork, History, MemberRole, Membership, NO_ID};
use crate::message::{Body, Condition, Estimate, GroupMessage, Report};
use crate::paths::Paths;
use crate::peers::Reports;
use crate::reads::{Freshness, Reads};
use crate::seal::SealState;
use crate::tail_requests::TailRequests;
use crate::trust::{Damage, Trust};
use crate::writes::{StoredState, Writes};

/// Each part owns its state. Whoever changes `group` calls [`Node::observe_group`] afterwards.
pub(crate) struct Node {
    pub context: Context,
    pub group: RaftGroup,
    pub writes: Writes,
    pub election: Election,
    pub leadership: Option<Leadership>,
    pub freshness: Freshness,
    pub reads: Reads,
    pub applier: Applier,
    pub trust: Trust,
    pub tail_requests: TailRequests,
    pub seal: SealState,
    pub paths: Paths,
    pub candidacy: Candidacy,
    /// `explain_unconfirmed_cluster` as of the last maintenance, which follows every report. Each status needs it.
    pub unconfirmed_cluster_reason: Option<String>,
    /// The first record that was not known to be committed when this boot last started a recovered epoch.
    pub first_unconfirmed_seq: Option<u64>,
}

impl Node {
    /// Passes whatever has happened in `group` to the other parts.
    pub fn observe_group(&mut self) {
        let changes = self.group.take_changes();
        self.writes.record_changes(&changes);
        if changes.has_committed_membership {
            self.learn_membership(&Arc::clone(self.group.get_membership()));
        }
        let Self { context, group, writes, election, leadership, freshness, .. } = self;
        context.sender.id = group.get_state().id;
        if election.observe_term(context, group.get_term()) {
            writes.drop_messages_before(group.get_term());
        }
        freshness.record_progress(leadership.as_ref().and_then(Leadership::get_majority_proof), 0);
        let cause = match leadership {
            Some(leadership) => leadership.explain_end(group),
            None => group.is_leader().then_some("a majority voted for this node"),
        };
        if let Some(cause) = cause {
            context.stalls.log_election_event(group.get_term(), "leadership changed", cause);
            if let Some(ended) = leadership {
                election.record_leadership_end(ended.get_handover_count());
                if ended.has_failed() {
                    self.candidacy.record_failed_leadership(context.run_time, Duration::ZERO);
                }
            }
            election.set_leader_round_trip(Duration::ZERO);
            election.restart_timer(context);
            let (timeout, proof_at) = (election.get_max_timeout(), freshness.get_majority_proof());
            *leadership = group.is_leader().then(|| {
                self.candidacy.record_leadership(context.run_time);
                self.trust.record_leadership(group);
                let succession = election.get_succession(group.get_term());
                Leadership::new(context.run_time, group, timeout, proof_at, succession)
            });
            context.needs_maintenance = true;
        }
        while let Some((to_id, term, mut message)) = group.pop_message() {
            if let GroupMessage::VoteRequest { is_handover: true, write_allowance, .. } = &mut message {
                *write_allowance = election.get_handover_allowance();
            }
            match message {
                GroupMessage::AppendAccepted { .. }
                // A successor syncs its own vote while the voters sync theirs. See `voting::count_early_votes`.
                | GroupMessage::VoteRequest { is_pre_vote: false, is_handover: false, .. }
                | GroupMessage::VoteResponse { is_pre_vote: false, is_granted: true, .. } => {
                    writes.send_when_durable(context, group, to_id, term, message);
                }
                GroupMessage::VoteResponse { is_pre_vote: true, is_granted: true, .. } => {
                    election.defer_campaign(context.run_time);
                    context.send_to_id(to_id, term, message);
                }
                _ => context.send_to_id(to_id, term, message),
            }
        }
    }

    /// Sends, writes and emits whatever the last batch of inputs caused.
    pub fn flush_outputs(&mut self) {
        let Self { context, group, leadership, reads, .. } = self;
        let (leader_id, term) = (group.get_leader_id(), group.get_term());
        if leader_id != NO_ID
            && let Some(sequence) = reads.poll_request(context, term)
        {
            match leadership {
                Some(leadership) => leadership.enqueue_read(context.sender, sequence),
                None => context.send_to_id(leader_id, term, GroupMessage::ReadRequest { sequence }),
            }
        }
        // A sole voter leads before its term is durable. After a crash it could lead that term again.
        if let Some(leadership) = leadership.as_mut().filter(|_| self.writes.is_vote_durable(group)) {
            leadership.replicate_log(context, group);
            while let Some(read) = leadership.pop_confirmed_read(group) {
                let (to_id, to_boot_id, index) =
                    (read.reader.id, read.reader.boot_id, group.get_commit_index());
                if to_id == leader_id {
                    reads.complete_barriers(context, read.sequence, index);
                } else if let Some(name) = group.get_membership().find_name(to_id) {
                    // Sequence numbers restart with the reader, so only the boot that asked may get this.
                    let message = GroupMessage::ReadResponse { sequence: read.sequence, index };
                    context.send(name, Body::Group { to_id, to_boot_id, term, message });
                }
            }
        }
        self.flush_write();
        // A checkpoint of a damaged log's intact entries would replace files that are not yet kept.
        let has_wal = self.writes.is_identity_durable() && !self.writes.is_wal_abandoned();
        if self.applier.get_activity() == Activity::Applying && has_wal {
            self.applier.emit_committed(&mut self.context, &self.group);
        }
    }

    pub fn flush_write(&mut self) {
        let Some(identity) = self.trust.get_identity() else { return };
        let GroupState { term, vote, commit_index, .. } = self.group.get_state();
        let write = self.writes.poll_write(&self.context, &self.group, || StoredState {
            identity: identity.clone(),
            is_distrusted: self.trust.get_condition() == Condition::Damaged,
            is_forked: self.trust.get_damage().is_forked,
            seal: self.seal.get_seal().cloned(),
            term,
            vote,
            commit_index,
            expects_checkpoint: matches!(self.applier.get_need(), Some(CheckpointNeed::CatchUp { .. })),
            sync_records: self.context.peers.get_sync_records().clone(),
        });
        self.context.outputs.extend(write);
    }

    /// Replaces the log, which does not contain the checkpoint's last entry, with an empty one.
    pub fn restart_log_after(&mut self, applied: &AppliedState) {
        let (base, GroupState { id, term, vote, .. }) = (applied.get_position(), self.group.get_state());
        let vote = if base.term > term { NO_ID } else { vote };
        let state = GroupState { id, term: term.max(base.term), vote, commit_index: base.index };
        self.group = RaftGroup::new(state, Log::new(base), Arc::clone(&applied.membership));
        self.learn_membership(&applied.membership);
        self.applier = Applier::new(base.index);
        self.writes.restart_wal();
    }

    /// Gives up the stored id. The log stays, in case a forced recovery needs it.
    pub fn distrust_id(&mut self, damage: Damage) {
        tracing::warn!("this node must rejoin under a new id: {}", damage.reason);
        self.trust.record_damage(Condition::Damaged, damage);
        self.stop_participating();
    }

    /// Takes this node out of its history until an operator readmits it. Its data may hold the only copy of
    /// acknowledged writes.
    pub fn mark_forked(&mut self, index: u64) {
        let reason = format!("its log contradicts the leader's at index {index}");
        self.distrust_id(Damage { reason, is_forked: true, ..Damage::default() });
        self.context.outputs.push_back(Output::SetForkMark(true));
    }

    pub fn stop_participating(&mut self) {
        self.applier.set_need(None);
        self.writes.drop_messages_before(u64::MAX);
        self.writes.mark_state_changed();
        self.group.become_follower(self.group.get_term(), NO_ID);
        self.observe_group();
        self.freshness = Freshness::default();
    }

    /// Returns the epoch that this node belongs to, unless it has no data.
    pub fn get_own_history(&self) -> Option<History> {
        let logged = Some(self.group.get_log_end_membership()).filter(|logged| !logged.is_empty());
        self.trust.get_identity().map(|identity| identity.history).or(logged.map(|logged| logged.history))
    }

    /// Adopts a committed configuration as the newest one, if it is newer and of the epoch that this node follows.
    pub fn learn_membership(&mut self, other: &Arc<Membership>) {
        let (own, Context { config, peers, .. }) = (self.get_own_history(), &self.context);
        let newest = peers.get_newest();
        let is_later = newest.history == other.history && newest.position.index < other.position.index;
        let is_newer = if other.is_empty()
            || own.is_some_and(|own| own.cluster_id != other.history.cluster_id)
        {
            false
        } else if own.is_none() && !config.peers.keys().any(|name| other.members.contains_key(name)) {
            // It concerns only a former use of this node's address, and so do the configurations before it.
            if is_later {
                self.context.peers.set_newest(&Arc::default());
            }
            false
        } else if newest.is_empty() || newest.history == other.history {
            newest.is_empty() || is_later
        } else if newest.history.cluster_id != other.history.cluster_id {
            is_preferred_cluster(&self.context, other)
        } else if let Some(epoch) = self.seal.get_successor().or(own.map(|own| own.epoch)) {
            other.history.epoch == epoch
        } else {
            // A node without data loses nothing in any epoch.
            let has_participant = |history| peers.is_reported(history, Report::is_participating);
            (other.contains_epoch(newest.history.epoch) && (other.is_formed() || other.awaits(&config.name)))
                || (has_participant(other.history) && !has_participant(newest.history))
        };
        if is_newer {
            self.context.peers.set_newest(other);
        }
        self.context.needs_maintenance = true;
    }

    /// Returns the last record of the log, or else of the applied state if no later one is evicted.
    pub fn find_last_seq(&self) -> Option<u64> {
        let log = self.group.get_log();
        let is_applied = self.applier.get_indexes().applied >= log.get_evicted_index();
        log.find_last_seq(self.context.config.read_seq_range)
            .or(self.applier.applied_seq.filter(|_| is_applied))
    }

    /// A node without a WAL stores no seal. It has no id either, so it cannot acknowledge anything.
    pub fn is_seal_durable(&self) -> bool {
        (self.writes.is_wal_abandoned() || self.writes.is_everything_durable(&self.group))
            && self.applier.get_activity() != Activity::Installing
    }

    pub fn has_majority(&self) -> bool {
        let membership = self.group.get_membership();
        self.freshness.get_proof_expiry().is_some_and(|expiry| self.context.now < expiry)
            || (self.group.is_leader()
                && membership.is_sole_voter(self.context.sender.id)
                && membership.is_formed())
    }

    /// Returns whether every quorum of a recovered epoch includes this node, which holds no record of it, and has not served it
    /// since its start. Giving up such an epoch loses no write.
    pub fn has_unused_epoch(&self) -> bool {
        let logged = self.group.get_log_end_membership();
        let condition = self.trust.get_condition();
        let is_inactive = self.seal.get_seal().map_or(condition == Condition::Quarantined, |seal| {
            let is_starting = seal.successor == Some(logged.history.epoch);
            condition.has_valid_id() && !is_starting && !seal.formed_histories.contains(&logged.history)
        });
        let lacks_records = |fork: &Fork| {
            let (log, start_index) = (self.group.get_log(), logged.get_start_index());
            let last_index = log.find_last_nonempty(0).index;
            // The second voter's admission adds configurations, and may give it a checkpoint.
            let ends_without_batch =
                last_index == logged.position.index || last_index == log.get_base().index;
            last_index == start_index
                || (ends_without_batch && fork.last_seq.is_some() && self.find_last_seq() == fork.last_seq)
        };
        is_inactive
            && logged.is_formed()
            // The configuration after a joint one may commit without this node.
            && !logged.is_joint()
            && !logged.has_quorum(|id, _| id != self.context.sender.id)
            && logged.forks.last().is_some_and(lacks_records)
    }

    pub fn is_settled_voter(&self) -> bool {
        let (membership, id) = (self.group.get_membership(), self.context.sender.id);
        // A voter that stays in the configuration is not unsettled by another member's replacement.
        let is_promoting = membership.is_joint() && !membership.outgoing_voters.contains_key(&id);
        let is_promoted = membership.is_voter(id) && !is_promoting && self.writes.is_promotion_durable();
        self.may_vote() && is_promoted && !membership.is_forming()
    }

    /// Returns whether this node is an admitted replica of an epoch that has formed.
    pub fn is_settled_replica(&self) -> bool {
        let membership = self.group.get_membership();
        let is_admitted = membership.members.get(&self.context.config.name).is_some_and(|member| {
            member.role == MemberRole::Replica && member.learner_id == Some(self.context.sender.id)
        });
        self.may_vote() && is_admitted && !membership.is_forming()
    }

    pub fn is_settled(&self) -> bool {
        self.is_settled_voter() || self.is_settled_replica()
    }

    pub fn compute_estimate(&self) -> Estimate {
        self.candidacy.compute_estimate(&self.context, &self.paths, &self.group, |id| {
            match &self.leadership {
                Some(leadership) => leadership.is_responsive(&self.context, id),
                None => id == self.group.get_leader_id(),
            }
        })
    }

    pub fn may_vote(&self) -> bool {
        self.trust.get_condition() == Condition::Trusted && !self.seal.is_sealed()
    }

    /// Returns whether the disk and the applier have kept up lately, and the node is not shutting down.
    pub fn is_eligible(&self) -> bool {
        self.may_vote()
            && !self.election.is_shutting_down()
            && !self.election.has_stalled(self.context.run_time)
    }

    pub fn get_leader_name(&self) -> Option<NodeName> {
        if self.group.is_leader() {
            return Some(self.context.config.name.clone());
        }
        self.context.peers.find_boot(self.group.get_leader_id()).map(|(name, _)| name)
    }

    /// Returns this node's report to itself.
    pub fn build_report(&self) -> Report {
        let Self { context, group, trust, .. } = self;
        let (log, logged) = (group.get_log(), group.get_log_end_membership());
        let is_empty = trust.get_condition() == Condition::Empty;
        Report {
            id: context.sender.id,
            boot_id: context.sender.boot_id,
            sent_at: context.now,
            condition: trust.get_condition(),
            seal: self.seal.get_seal().cloned(),
            is_durable: self.is_seal_durable(),
            is_leader: group.is_leader(),
            has_read_error: trust.get_damage().has_read_error,
            is_forked: trust.get_damage().is_forked,
            term: group.get_term(),
            log_end: (logged.history, log.get_last()),
            history: self.get_own_history(),
            commit: log.get_position(group.get_commit_index()).expect("the commit index is within the log"),
            last_significant: log.find_last_nonempty(group.get_commit_index()),
            checkpoint_index: self.applier.get_indexes().checkpoint,
            forks: logged.forks.clone(),
            membership_key: context.peers.get_newest().get_key(),
            configured_names: context.config.peers.keys().filter(|_| is_empty).cloned().collect(),
            client_idle_time: self.candidacy.get_client_idle_time(context.run_time),
            damaged_log_end: trust
                .get_damage()
                .abandoned_files
                .map(|files| (files.history, files.last_nonempty)),
            unconfirmed_names: (context.config.peers.keys().chain(logged.members.keys()))
                .filter(|name| !context.peers.get_newest().has_had_name(name))
                .cloned()
                .collect(),
            served_log_end: (self.has_majority() || self.seal.is_contested())
                .then(|| log.find_last_nonempty(0)),
            has_unused_epoch: self.has_unused_epoch(),
            is_confirmed: self.may_vote() && !trust.is_unconfirmed(),
            uncommitted_after: trust.find_uncommitted_suffix(group),
            first_unconfirmed_seq: self.first_unconfirmed_seq,
            ..Report::default()
        }
    }

    /// Returns this node's own report, and the current ones that answer probes sent at or after `since`.
    pub fn collect_reports(&self, since: Duration) -> Reports {
        let reports = self.context.peers.get_current_reports(since);
        let own = (self.context.config.name.clone(), self.build_report());
        reports.map(|(name, report)| (name.clone(), report.clone())).chain([own]).collect()
    }

    /// Returns the members that have no report, or the configured peers if no members are known.
    pub fn list_silent_names(&self, reports: &Reports) -> Vec<NodeName> {
        let members = &self.context.peers.get_newest().members;
        let names = members.keys().chain(self.context.config.peers.keys().filter(|_| members.is_empty()));
        names.filter(|name| !reports.contains_key(*name)).cloned().collect()
    }
}
