//! Whether a node campaigns, which logs it votes for, and when it gives up leading.

use std::time::Duration;

use curlew_types::NodeName;

use crate::applier::Activity;
use crate::cluster_match::explain_unconfirmed_cluster;
use crate::membership::{LogPosition, NO_ID, RaftId};
use crate::message::GroupMessage;
use crate::node::Node;
use crate::placement::Cause;
use crate::stalls::Stall;

/// How much faster a successor's writes must be than those of a leader with a slow disk. A write waits for one
/// sync or two, so equal disks can differ by half of this.
const MIN_SUCCESSOR_SPEEDUP: u32 = 4;

/// Returns a peer that answers, and reports a committed position after `last`.
pub(crate) fn find_later_commit(node: &Node, last: LogPosition) -> Option<&NodeName> {
    let mut reports = node.context.peers.get_recent_reports().filter(|(_, report)| report.commit > last);
    Some(reports.find(|(_, report)| !report.is_forked && report.history == node.get_own_history())?.0)
}

/// Lists the other voters that answer, each with the last entry of its log that may have committed.
///
/// A former leader knows which of its entries it did not commit. A later leader can have committed them, but only with an
/// entry of its own term. So they are left out if an answering voter with an intact disk would hold that entry: if every
/// voter answers, since fewer than half are rolled back, or if the confirmed ones are a quorum.
pub(crate) fn list_voter_logs(node: &Node) -> impl Iterator<Item = (LogPosition, RaftId)> {
    let reports = (node.context.peers.get_recent_reports().map(|(_, report)| report))
        .filter(|report| report.is_participating() && node.group.get_membership().is_voter(report.id));
    let (newest, find_report) =
        (node.context.peers.get_newest(), |id| reports.clone().find(|other| other.id == id));
    let is_answering = |id| id == node.context.sender.id || find_report(id).is_some();
    let sees_every_commit = (!newest.is_joint() && newest.get_voters().all(|(id, _)| is_answering(id)))
        || newest.has_quorum(|id, _| find_report(id).is_some_and(|report| report.is_confirmed));
    reports.map(move |report| {
        (report.uncommitted_after.filter(|_| sees_every_commit).unwrap_or(report.log_end.1), report.id)
    })
}

/// Returns whether this node may vote for a log that ends at `last`, which may be its own. If its disk is old, it
/// has forgotten entries that it acknowledged. So it never votes for a log behind a reported commit, which cannot
/// win without a rollback. Holders may not know of a commit, so at first it goes by the voters' whole logs too.
fn may_support_log(node: &Node, last: LogPosition) -> bool {
    find_later_commit(node, last).is_none()
        && !(node.trust.is_unconfirmed() && list_voter_logs(node).any(|(other, _)| other > last))
}

pub(crate) fn may_campaign(node: &Node) -> bool {
    !node.group.is_leader()
        && node.may_vote()
        && node.group.get_membership().has_vote(node.context.sender.id)
        && !node.election.is_shutting_down()
        && node.applier.get_activity() != Activity::Installing
        // `raft` asserts that a new leader's log is durable. A completed write ends this wait.
        && node.writes.is_everything_durable(&node.group)
        && may_support_log(node, node.group.get_log().get_last())
}

pub(crate) fn get_campaign_deadline(node: &Node) -> Option<Duration> {
    may_campaign(node).then(|| match node.group.get_membership().is_sole_voter(node.context.sender.id) {
        true => Duration::ZERO,
        false => node.election.get_deadline(node.context.run_time),
    })
}

pub(crate) fn handle_vote_message(node: &mut Node, from: RaftId, term: u64, message: GroupMessage) {
    match message {
        GroupMessage::VoteResponse { is_pre_vote: false, is_granted: true, .. }
            if term == node.group.get_term() && !node.writes.is_vote_durable(&node.group) =>
        {
            return node.election.hold_early_vote(from, term, message);
        }
        GroupMessage::VoteRequest { is_handover: true, write_allowance, .. }
            if term >= node.group.get_term() =>
        {
            node.election.set_handover_allowance(term, write_allowance);
        }
        _ => {}
    }
    let is_unsupported =
        matches!(message, GroupMessage::VoteRequest { last, .. } if !may_support_log(node, last));
    let (run_time, previous_vote) = (node.context.run_time, node.group.get_state().vote);
    if node.may_vote()
        && !is_unsupported
        && node.election.admit_vote_message(run_time, &mut node.group, from, term, &message)
    {
        node.group.step(from, term, message);
        node.observe_group();
        if node.group.get_state().vote != previous_vote {
            node.election.restart_timer(&mut node.context);
        }
    }
}

/// Counts the votes that waited for this candidate's own to be durable. A node that led before that could crash, forget
/// its vote, and elect a second leader of the term.
pub(crate) fn count_early_votes(node: &mut Node) {
    for (from, (term, message)) in node.election.take_early_votes() {
        handle_vote_message(node, from, term, message);
    }
}

pub(crate) fn handle_leader_disconnected(node: &mut Node) {
    let ignored_request = node.election.record_disconnect(node.context.run_time, &node.group);
    // Only a node whose log is durable can campaign.
    node.writes.set_deferral(None);
    // A node that still knows a leader ignores pre-votes.
    node.group.set_leader_id(NO_ID);
    if let Some(request) = ignored_request {
        handle_vote_message(node, request.from, request.term, request.message);
    }
}

/// Notes whether this node has stalled, and makes a leader that is not eligible hand over.
pub(crate) fn update_eligibility(node: &mut Node) {
    let Node { context, group, writes, applier, election, leadership, .. } = node;
    let (run_time, timeout) = (context.run_time, context.config.timeouts.stall);
    context.stalls.record_stall(context.now, Stall::WriteLatency, writes.get_pending_age(run_time));
    let is_disk_stalled = writes.is_disk_full() || writes.get_pending_age(run_time) >= timeout;
    node.unconfirmed_cluster_reason = explain_unconfirmed_cluster(context);
    if is_disk_stalled || applier.is_stalled(context, group) || node.unconfirmed_cluster_reason.is_some() {
        election.record_stall(run_time);
    }
    let Some(leadership) = leadership else { return };
    let cause = match election.is_shutting_down() {
        true => "this node is stopping",
        false if is_disk_stalled => "this node's disk is full or stalled",
        false if election.has_stalled(run_time) => "this node's applier, executor or disk has stalled",
        false => return,
    };
    // A successor whose disk is as slow would hand over again before it has served.
    let latency = writes.get_latency(run_time);
    let is_slow = latency >= timeout && !writes.is_disk_full() && !election.is_shutting_down();
    let max_write_latency = if is_slow { latency / MIN_SUCCESSOR_SPEEDUP } else { Duration::MAX };
    leadership.start_handover(context, group, max_write_latency, cause);
    if !election.is_shutting_down() {
        leadership.mark_handover_as_stall();
    }
}

/// Makes a leader hand over to a voter that is clearly faster, or about as fast with a higher priority.
pub(crate) fn place_leadership(node: &mut Node) {
    let Some(own) = node.leadership.as_ref().map(|_| node.compute_estimate()) else { return };
    let Node { context, group, paths, election, candidacy, leadership: Some(leadership), .. } = node else {
        return;
    };
    if leadership.compare_candidates(context, group, paths, own) == Some(Cause::Slow) {
        candidacy.record_failed_leadership(context.run_time, own.quorum_delay);
        // With the longest log, this node would win an election that its successor loses.
        election.record_stall(context.run_time);
    }
}
