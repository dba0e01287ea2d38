//! Catches up without a leader, from a voter that has a newer log and cannot win an election.
//!
//! An unconfirmed node supports only the newest log, because any of its entries may have committed with an
//! acknowledgement that this node has forgotten. If that log's node cannot lead, as with a stalled disk, the unconfirmed
//! nodes copy the entries that they lack, or a checkpoint and the entries after it, and can then lead themselves.
//!
//! The copy is safe because it equals a late append of the leader that wrote the newer log's last entry. That leader
//! had every entry that this node's older log can have helped to commit. Nothing is acknowledged.

use std::cmp::Reverse;

use curlew_storage::LogEntry;
use curlew_types::LogIndex;

use crate::api::Output;
use crate::applier::Activity;
use crate::follower::{find_contradiction, is_valid_append, update_checkpoint_need};
use crate::log::convert_entry;
use crate::membership::{LogPosition, NO_ID, RaftId};
use crate::message::{FollowerPosition, GroupMessage, LogTail, WireEntry};
use crate::node::Node;
use crate::voting::list_voter_logs;

/// The size of one part of a tail, unless its first entry alone is larger.
const MAX_PART_BYTES: u64 = 512 << 10;
/// A fetch pauses while this much of the log is not on the disk.
const MAX_UNWRITTEN_BYTES: u64 = 32 << 20;

/// Returns whether this node has no leader, and a newer log can keep it from electing one.
fn may_fetch(node: &Node) -> bool {
    let run_time = node.context.run_time;
    node.trust.is_unconfirmed()
        && node.may_vote()
        && !node.group.is_leader()
        && node.election.is_leader_silent(run_time)
        && node.applier.get_activity() == Activity::Applying
}

pub(crate) fn request_tail(node: &mut Node) {
    if !may_fetch(node) {
        return;
    }
    let own_last = node.group.get_log().get_last();
    let mut sources = Vec::from_iter(list_voter_logs(node).filter(|(last, _)| *last > own_last));
    if !sources.is_empty() && node.trust.poll_tail_request(node.context.run_time) {
        // The disk that keeps the newest voter from leading may fail its reads too, so the voters take turns.
        sources.sort_by_key(|source| Reverse(*source));
        let (_, id) = sources[node.tail_requests.fetch_count % sources.len()];
        node.tail_requests.fetch_count += 1;
        send_request(node, id, node.group.get_commit_index());
    }
}

fn send_request(node: &mut Node, id: RaftId, after_index: u64) {
    let log = node.group.get_log();
    if log.count_bytes(node.group.get_persisted_index(), log.get_last_index()) < MAX_UNWRITTEN_BYTES {
        // Every voter has the first entry.
        let after_index = after_index.max(1);
        node.tail_requests.awaited = Some((id, after_index));
        node.trust.postpone_tail_request(node.context.run_time);
        node.context.send_to_id(id, node.group.get_term(), GroupMessage::TailRequest { after_index });
    }
}

pub(crate) fn send_tail(node: &mut Node, to_id: RaftId, after_index: u64) {
    let log = node.group.get_log();
    let after_index = if after_index == 0 { node.group.get_commit_index() } else { after_index };
    if after_index < log.get_base().index {
        send_part(node, to_id, log.get_base().index, Vec::new());
    } else if after_index >= log.get_evicted_index() {
        let indexes = (after_index.saturating_add(1)..=log.get_last_index())
            .take_while(|&index| is_in_part(node, after_index, index));
        let entries = indexes.map(|index| log.get_entry(index).clone()).collect();
        send_part(node, to_id, after_index, entries);
    } else if node.group.get_membership().is_voter(to_id) {
        node.tail_requests.waiting_for_wal.insert(to_id, after_index);
        node.context.outputs.push_back(Output::ReadWal { first_index: LogIndex(after_index + 1) });
    }
}

/// Answers the requests that wait for the checked `entries` of a read from `first_index`.
pub(crate) fn finish_read(node: &mut Node, first_index: u64, entries: &[LogEntry]) {
    let waiting = &mut node.tail_requests.waiting_for_wal;
    for (to_id, after_index) in Vec::from_iter(waiting.extract_if(.., |_, index| *index + 1 == first_index)) {
        let part = entries.iter().take_while(|entry| is_in_part(node, after_index, entry.index.0));
        let part = Vec::from_iter(part.cloned().map(convert_entry));
        if !part.is_empty() {
            send_part(node, to_id, after_index, part);
        }
    }
}

fn is_in_part(node: &Node, after_index: u64, index: u64) -> bool {
    index == after_index + 1 || node.group.get_log().count_bytes(after_index, index) <= MAX_PART_BYTES
}

fn send_part(
    Node { context, group, .. }: &mut Node,
    to_id: RaftId,
    after_index: u64,
    entries: Vec<WireEntry>,
) {
    let Some(previous) = group.get_log().get_fingerprint(after_index) else { return };
    let tail = LogTail {
        previous,
        commit_index: group.get_commit_index(),
        entries,
        last: group.get_log().get_last(),
    };
    context.send_to_id(to_id, group.get_term(), GroupMessage::Tail(tail));
}

pub(crate) fn handle_tail(node: &mut Node, from: RaftId, term: u64, tail: LogTail) {
    let LogTail { previous, commit_index, entries, last } = tail;
    let (previous, previous_digest, own_last) =
        (previous.position, previous.digest, node.group.get_log().get_last());
    if last <= own_last || !may_fetch(node) || !node.group.get_membership().is_voter(from) {
        return;
    }
    // A repeated or late part is stored, but does not start a second sequence of requests.
    let is_awaited =
        node.tail_requests.awaited.is_some_and(|(id, index)| id == from && index <= previous.index);
    let Some(end_term) = entries.last().map(|entry| entry.term) else {
        if is_awaited && previous.index <= commit_index {
            let was_behind = node.group.get_commit_index() < previous.index;
            update_checkpoint_need(node, FollowerPosition::Compacted(previous));
            node.observe_group();
            if was_behind && node.group.get_log().contains(previous) {
                send_request(node, from, previous.index);
            }
        }
        return;
    };
    if !node.group.get_log().contains(previous) || !is_valid_append(term, previous, &entries) {
        return;
    }
    let end = LogPosition { term: end_term, index: previous.index + entries.len() as u64 };
    let is_extension = previous == own_last
        || (previous.index + 1..)
            .zip(&entries)
            .any(|(index, entry)| own_last == LogPosition { term: entry.term, index });
    let append =
        GroupMessage::Append { previous, previous_digest, commit_index, entries, may_defer_write: false };
    if !node.group.get_log().contains(end) && find_contradiction(node, &append).is_none() {
        // A new term keeps a leader that is only cut off from relying on this node's replaced entries.
        let next_term = term.max(node.group.get_term()) + u64::from(!is_extension);
        node.applier.set_need(None);
        node.group.become_follower(next_term, NO_ID);
        node.group.step(from, next_term, append);
        while node.group.pop_message().is_some() {}
        node.group.set_leader_id(NO_ID);
        node.observe_group();
    }
    if is_awaited && end < last {
        send_request(node, from, end.index);
    }
}
