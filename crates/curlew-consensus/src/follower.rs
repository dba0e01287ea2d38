//! What a node does with its leader's messages.

use std::time::Duration;

use crate::applier::{Activity, CheckpointNeed};
use crate::leader::MAX_SUCCESSOR_LAG_BYTES;
use crate::log::is_valid_entry;
use crate::majority_proof;
use crate::membership::{LogPosition, RaftId};
use crate::message::{
    Condition, Fingerprint, FollowerPosition, GroupMessage, Heartbeat, HeartbeatResponse, WireEntry,
};
use crate::node::Node;
use crate::voting::may_campaign;

/// Handles a message that only a leader sends. `term` is at least this node's term.
pub(crate) fn handle_leader_message(node: &mut Node, leader_id: RaftId, term: u64, message: GroupMessage) {
    if term == node.group.get_term() && node.group.is_leader() {
        tracing::warn!("id {leader_id} also leads term {term}, so a voter's disk was rolled back");
    }
    if let Some(index) = find_contradiction(node, &message) {
        return node.mark_forked(index);
    }
    if term > node.group.get_term() || !node.group.is_follower() {
        node.group.become_follower(term, leader_id);
        node.observe_group();
    }
    node.group.set_leader_id(leader_id);
    if let GroupMessage::Heartbeat(heartbeat) = &message {
        node.election.record_heartbeat(node.context.get_now_us(), heartbeat);
    }
    node.election.record_leader_contact(&mut node.context, &node.group);
    match message {
        GroupMessage::Heartbeat(heartbeat) => handle_heartbeat(node, heartbeat),
        _ if !node.trust.get_condition().acknowledges() => {}
        GroupMessage::Commit { index } => learn_leader_commit(node, index),
        GroupMessage::Append { previous, commit_index, ref entries, may_defer_write, .. } => {
            node.writes.set_deferral(may_defer_write.then_some(node.context.now));
            node.freshness.record_progress(None, commit_index);
            if node.applier.get_activity() != Activity::Installing && is_valid_append(term, previous, entries)
            {
                node.group.step(leader_id, term, message);
            }
        }
        GroupMessage::TimeoutNow(succession) if may_campaign(node) => {
            learn_leader_commit(node, succession.commit_index);
            node.election.record_handover(term, succession);
            node.group.step(leader_id, term, message);
        }
        _ => {}
    }
}

/// Commits up to the leader's commit index, as far as this log provably equals the leader's: an
/// entry of the leader's term came from that leader, and so did all before it. `raft`'s own
/// heartbeat trusts the leader's record of this log instead, and panics if the log went backwards.
fn learn_leader_commit(Node { group, freshness, .. }: &mut Node, leader_commit_index: u64) {
    freshness.record_progress(None, leader_commit_index);
    let index = leader_commit_index.min(group.get_log().get_last_index());
    group.commit_through(LogPosition { term: group.get_term(), index });
}

/// Answers at once: nothing in the response depends on a pending write.
fn handle_heartbeat(node: &mut Node, heartbeat: Heartbeat) {
    let (leader_id, term, now) = (node.group.get_leader_id(), node.group.get_term(), node.context.now);
    if heartbeat.must_postpone_campaign {
        node.election.postpone_campaign();
    }
    let has_committed = heartbeat.commit.position.index > node.freshness.get_leader_commit_index();
    node.trust.observe_heartbeat(node.context.run_time, has_committed, heartbeat.fence_index);
    learn_leader_commit(node, heartbeat.commit.position.index);
    if node.trust.get_condition() == Condition::Quarantined {
        return node.context.send_to_id(leader_id, term, GroupMessage::FenceRequest);
    }
    let proof_at = heartbeat.majority_proof_us.map(|time_us| Duration::from_micros(time_us).min(now));
    if let Some(proof_at) = proof_at {
        node.freshness.record_leader_proof(&node.context, term, proof_at);
        majority_proof::renew_from_probes(node);
    }

    let is_missing_entries = update_checkpoint_need(node, heartbeat.position);
    let persisted_index = node.group.get_persisted_index();
    let is_from_leader = node.group.get_log().contains(LogPosition { term, index: persisted_index });
    let unapplied_bytes =
        node.group.get_log().count_bytes(node.applier.get_indexes().applied, node.group.get_commit_index());
    let is_candidate = node.is_settled_voter()
        && unapplied_bytes <= MAX_SUCCESSOR_LAG_BYTES
        && !node.paths.follows_pause(&node.context);
    let response = HeartbeatResponse {
        round: heartbeat.round,
        sent_at_us: node.context.get_now_us(),
        durable_index: if is_from_leader { persisted_index } else { node.group.get_durable_index() },
        is_missing_entries,
        is_eligible: node.is_eligible(),
        write_latency: node.writes.get_latency(node.context.run_time),
        estimate: is_candidate.then(|| node.compute_estimate()),
    };
    node.context.send_to_id(leader_id, term, GroupMessage::HeartbeatResponse(response));
}

/// Returns whether this node lacks the entry at `position`, and asks for a checkpoint if the leader has compacted it.
pub(crate) fn update_checkpoint_need(
    Node { group, applier, writes, .. }: &mut Node,
    position: FollowerPosition,
) -> bool {
    match position {
        FollowerPosition::After(last)
            if last.index > group.get_commit_index() && !group.get_log().contains(last) => {}
        FollowerPosition::After(_) => {
            applier.set_need(None);
            return false;
        }
        FollowerPosition::Compacted(base) => {
            group.commit_through(base);
            let write = (base.index > group.get_commit_index()).then(|| match applier.get_need() {
                Some(CheckpointNeed::CatchUp { write, .. }) => write,
                _ => writes.mark_state_changed(),
            });
            applier.set_need(write.map(|write| CheckpointNeed::CatchUp { min_index: base.index, write }));
        }
    }
    true
}

/// Returns the index at which a leader's `message` contradicts this node's log, if it does.
///
/// Raft takes two entries of one index and term for the same entry, and never questions a committed one. A disk
/// that was rolled back without a trace breaks both: a term can get a second leader, and a leader can lack
/// committed entries. So every position that a leader names carries a digest of the log's contents.
pub(crate) fn find_contradiction(node: &Node, message: &GroupMessage) -> Option<u64> {
    let (log, own_commit_index) = (node.group.get_log(), node.group.get_commit_index());
    let check = |expected: Fingerprint, leader_commit_index: u64| {
        let index = expected.position.index;
        let actual = log.get_fingerprint(index)?;
        let is_contradiction = if actual.position == expected.position {
            actual.digest.zip(expected.digest).is_some_and(|(actual, expected)| actual != expected)
        } else {
            index <= own_commit_index.min(leader_commit_index)
        };
        is_contradiction.then_some(index)
    };
    match message {
        GroupMessage::Append { previous, previous_digest, commit_index, entries, .. } => {
            // `raft` would keep its own entry of the same term, and acknowledge it as the leader's.
            let is_different = |own: &WireEntry, entry: &WireEntry| own.term == entry.term && own != entry;
            let different = (entries.iter().zip(previous.index.saturating_add(1)..=log.get_last_index()))
                .find(|&(entry, index)| {
                    index > own_commit_index && is_different(log.get_entry(index), entry)
                });
            let expected = Fingerprint { position: *previous, digest: *previous_digest };
            check(expected, *commit_index).or(different.map(|(_, index)| index))
        }
        GroupMessage::Heartbeat(heartbeat) => {
            let (FollowerPosition::After(position) | FollowerPosition::Compacted(position)) =
                heartbeat.position;
            let commit_index = heartbeat.commit.position.index;
            // The fence was appended after this boot, and a quarantined node accepts no entry.
            let is_quarantined = node.trust.get_condition() == Condition::Quarantined;
            check(heartbeat.commit, commit_index)
                .or_else(|| check(Fingerprint { position, digest: heartbeat.position_digest }, commit_index))
                .or(heartbeat.fence_index.filter(|index| is_quarantined && *index <= own_commit_index))
        }
        _ => None,
    }
}

/// Returns whether a leader of `term` could have sent `entries` after `previous`.
pub(crate) fn is_valid_append(term: u64, previous: LogPosition, entries: &[WireEntry]) -> bool {
    // `raft` gives term 0 to every index outside its log, so it would match such a position.
    if (previous.term == 0) != (previous.index == 0) || previous.index > u64::MAX / 2 {
        return false;
    }
    let mut previous_term = previous.term;
    entries.iter().zip(previous.index + 1..).all(|(entry, index)| {
        entry.term <= term && is_valid_entry(entry, index, std::mem::replace(&mut previous_term, entry.term))
    })
}
