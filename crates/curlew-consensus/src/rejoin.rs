//! How a node joins an epoch under a new id: with an empty or distrusted disk, or sealed, on an operator's command.

use std::sync::Arc;
use std::time::Duration;

use curlew_protocol::admin::{ReadmitReport, ReadmittedHistory};
use curlew_types::{Epoch, Seq};

use crate::api::Output;
use crate::applier::{Activity, CheckpointNeed};
use crate::cluster_match::explain_cluster_ambiguity;
use crate::error::AdminError;
use crate::group::GroupState;
use crate::kept_files::{keep_abandoned_files, keep_files, remove_repaired_files};
use crate::membership::{Fork, History, Membership, NO_ID, RaftId};
use crate::message::{Body, Condition, JoinRequest};
use crate::node::Node;
use crate::seal::KeptFiles;
use crate::sealing;
use crate::trust::{Damage, Identity, Trust};

const JOIN_RETRY_INTERVAL: Duration = Duration::from_millis(40);

type ReadmitResult = Result<ReadmitReport, AdminError>;

#[derive(Default)]
pub(crate) struct Rejoin {
    /// The id under which this boot asks to join a history. It is stored only once a leader has admitted it.
    next_id: Option<(History, RaftId)>,
    next_join_at: Duration,
    /// The id under which this boot has removed the files of earlier repairs.
    repaired_id: RaftId,
    /// The request id of the last `member readmit`, when it arrived, and its result.
    readmission: Option<(u64, Duration, Option<ReadmitResult>)>,
}

impl Rejoin {
    /// Gives up an id that is no longer a member, ends a quarantine, or joins under a new id.
    pub fn maintain_identity(&mut self, node: &mut Node) {
        let newest = node.context.peers.get_newest();
        if let Some(own) = node.trust.get_identity().filter(|_| node.trust.get_condition().has_valid_id())
            && newest.history == own.history
            && newest.get_version() >= own.admitted_version
            && !newest.contains_id(own.id)
        {
            node.distrust_id(Damage { reason: "its id is no longer a member".into(), ..Damage::default() });
        }
        if node.trust.get_condition() == Condition::Trusted {
            node.trust.observe_leader(&node.group);
        } else if node.trust.get_condition().has_valid_id() {
            let (reports, was_unused) = (node.collect_reports(Duration::ZERO), node.has_unused_epoch());
            if let Some(reason) = node.trust.poll_quarantine(&node.context, &node.group, &reports) {
                tracing::info!("this node votes again: {reason}");
                if node.trust.is_unconfirmed() {
                    sealing::seal_beside_serving_rival(node, was_unused);
                }
                if node.group.get_leader_id() == NO_ID {
                    node.election.restart_timer(&mut node.context);
                }
            } else if was_unused
                && !node.seal.is_sealed()
                && node.context.run_time >= node.context.config.timeouts.quarantine
            {
                // The other voter is down or has given the epoch up, so the quarantine would never end.
                sealing::seal_beside_serving_rival(node, was_unused);
            }
        }
        if self.repaired_id != node.context.sender.id && remove_repaired_files(node) {
            self.repaired_id = node.context.sender.id;
        }
        let needs_id = node.seal.is_sealed() || !node.trust.get_condition().has_valid_id();
        if needs_id && node.applier.get_activity() == Activity::Applying {
            self.join_epoch(node);
        }
    }

    fn join_epoch(&mut self, node: &mut Node) {
        node.applier.set_need(None);
        let (newest, own) = (Arc::clone(node.context.peers.get_newest()), node.get_own_history());
        let is_excluded = node.seal.is_sealed() || node.trust.get_damage().is_forked;
        let is_intended = own
            .map_or_else(|| explain_cluster_ambiguity(&node.context).is_none(), |own| own == newest.history);
        let may_join = node.seal.may_enter(&newest) || (is_intended && !is_excluded);
        let Some(member) = newest.members.get(&node.context.config.name).filter(|_| may_join) else { return };
        let (history, join_index) = (newest.history, member.join_index);
        // A leader addresses a node by its id alone, so no two histories may contain the same one.
        self.next_id.take_if(|(previous, _)| *previous != history);
        let (_, id) = *self.next_id.get_or_insert_with(|| (history, node.context.draw_raft_id()));
        if !is_log_compatible(node, &newest) {
            let need = CheckpointNeed::Replacement { history, min_index: newest.get_start_index() };
            let need = keep_files(node).map(|_| need);
            node.applier.set_need(need);
        } else if member.learner_id != Some(id) {
            let context = &mut node.context;
            if let Some(leader) =
                context.peers.find_reported_leader().filter(|_| context.now >= self.next_join_at)
            {
                self.next_join_at = context.now + JOIN_RETRY_INTERVAL;
                context.send(&leader, Body::Join(JoinRequest { id, history, join_index }));
            }
        } else if node.group.get_commit_index() >= join_index {
            // The entry that admits this id is newer than anything in this log.
            node.mark_forked(join_index);
        } else if !keep_abandoned_files(node, Some((history, join_index))) {
            // The next two steps remove files.
        } else if node.trust.get_damage().has_damaged_checkpoint {
            let damage = Damage { has_damaged_checkpoint: false, ..node.trust.get_damage().clone() };
            node.trust.record_damage(Condition::Damaged, damage);
            node.applier.discard_state(&mut node.context);
        } else {
            // A new id has made no promises. Its log is like that of any follower that is behind.
            let (term, commit_index) = (node.group.get_log().get_last().term, node.group.get_commit_index());
            let membership = Arc::clone(node.group.get_membership());
            node.group.restart(GroupState { id, term, vote: NO_ID, commit_index }, membership);
            self.next_id = None;
            adopt_id(node, &newest);
        }
    }

    /// Returns the result of a `member readmit` of this node, or `None` while the requester has to ask again.
    pub fn poll_readmission(&mut self, node: &mut Node, request_id: u64) -> Option<ReadmitResult> {
        self.readmission.take_if(|(last_id, ..)| *last_id != request_id);
        let (_, started_at, result) = self.readmission.get_or_insert((request_id, node.context.now, None));
        if result.is_none() {
            *result = advance_readmission(node, *started_at).transpose();
        }
        result.clone().filter(|result| result.is_err() || !node.seal.is_sealed() || node.is_seal_durable())
    }
}

/// Stores the id that the group has just started under, and that `membership` contains, as this node's id.
pub(crate) fn adopt_id(node: &mut Node, membership: &Membership) {
    let (id, history) = (node.group.get_state().id, membership.history);
    tracing::info!(id, epoch = %Epoch(history.epoch), "joining under a new id");
    let (admitted_version, retired_epochs) = (membership.get_version(), membership.retired_epochs.clone());
    let identity = Identity { id, history, admitted_version, retired_epochs };
    node.context.outputs.push_back(Output::SetForkMark(false));
    node.trust = Trust::new(Condition::Trusted, Some(identity), node.trust.get_boot_last_index());
    node.stop_participating();
    sealing::maintain_seal(node);
    node.seal.set_kept_files(KeptFiles::Absent);
    node.writes.mark_identity_changed(&mut node.context);
    node.flush_write();
}

/// Returns whether the committed part of the log is a prefix of the history of `membership`, and
/// the rest is either part of that history or of no consequence to it.
fn is_log_compatible(node: &Node, membership: &Membership) -> bool {
    let (history, last) = (node.group.get_log_end_membership().history, node.group.get_log().get_last());
    // A log can end in an ancestor of its own history, with entries that only a recovery committed.
    // So a shared ancestor proves nothing. Entries of one term, which had one leader, do.
    let is_prefix =
        |fork: &Fork| fork.history == history && fork.last.term == last.term && last.index <= fork.last.index;
    // A readmitted node's log is never continued, because its kept files are links to it.
    let is_continued = node.get_own_history() == Some(membership.history)
        || (membership.is_forming() && membership.forks.iter().any(is_prefix));
    last.index == 0 || (is_continued && !node.trust.get_damage().is_forked)
}

/// Returns [`ReadmitReport::history`].
fn describe_history(node: &Node, next_epoch: Epoch) -> Option<ReadmittedHistory> {
    let (mut branches, current) = node.applier.branches.clone()?;
    branches.push(current, Seq(node.applier.applied_seq?));
    Some(ReadmittedHistory { branches, last_seq: Seq(node.find_last_seq()?), next_epoch })
}

fn advance_readmission(node: &mut Node, started_at: Duration) -> Result<Option<ReadmitReport>, AdminError> {
    let (name, &Damage { is_forked, has_read_error, .. }) =
        (node.context.config.name.clone(), node.trust.get_damage());
    if !node.seal.is_sealed() && !is_forked && !sealing::is_forming_beside_leader(node) {
        return Err(AdminError::NotSealed(name));
    }
    let Some(target) = sealing::find_serving_membership(node).cloned() else { return Ok(None) };
    let has_failed = matches!(node.seal.get_kept_files(), KeptFiles::Failed(at) if *at >= started_at);
    if !target.members.contains_key(&name) {
        return Err(AdminError::UnknownMember(name));
    } else if has_read_error {
        return Err(AdminError::ReadError(name.to_string()));
    } else if has_failed || node.writes.is_disk_full() {
        return Err(AdminError::DiskFull(name));
    }
    sealing::update_seal(node, |_| {});
    let mut report = ReadmitReport { missing_record_count: Some(0), ..ReadmitReport::default() };
    if node.get_own_history().is_some_and(|own| own != target.history) || is_forked {
        let kept_prefix @ Some(_) = keep_files(node) else { return Ok(None) };
        let (log, logged) = (node.group.get_log(), node.group.get_log_end_membership());
        let reports = node.context.peers.get_recent_reports().map(|(_, report)| report);
        let target_terms =
            reports.filter(|report| report.membership_key.0 == target.history).map(|report| report.term);
        let count = log.count_records_outside(
            logged,
            &target,
            target_terms.fold(0, u64::max),
            node.context.config.read_seq_range,
        );
        let is_countable = !is_forked && !node.writes.is_wal_abandoned();
        let history =
            if is_countable && count.is_none() { describe_history(node, target.get_epoch()) } else { None };
        report = ReadmitReport { kept_prefix, missing_record_count: count.filter(|_| is_countable), history };
    }
    sealing::admit_to_epoch(node, target.history.epoch);
    node.learn_membership(&target);
    Ok(Some(report))
}
