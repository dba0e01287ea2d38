//! What a leader sends each follower: entries from memory or from the WAL, and the commit index.

use std::time::Duration;

use curlew_storage::LogEntry;
use curlew_types::LogIndex;
use raft::ProgressState;

use crate::consensus::Consensus;
use crate::entry_reader::EntryReader;
use crate::log::Log;
use crate::membership::{LogPosition, RaftId};
use crate::message::{GroupMessage, WireEntry};

/// The unacknowledged bytes after which nothing more is sent to a follower.
const MAX_BYTES_IN_FLIGHT: u64 = 4 << 20;
/// The size of an append, unless its first entry alone is larger.
const MAX_APPEND_BYTES: u64 = 512 << 10;
/// The size of a probe, which has no entry if the first is larger. Probes are repeated, and often rejected.
const MAX_PROBE_BYTES: u64 = 64 << 10;
/// The time in which a fit follower acknowledges an append, besides its round trips and its transfer.
const APPEND_TIMEOUT: Duration = Duration::from_secs(5);
/// The round trips that finding the end of a follower's log may take.
const APPEND_ROUND_TRIP_COUNT: u32 = 8;
/// An append's timeout lets it arrive at this rate, so that a large record on a slow link is not taken for a lost one.
const MIN_APPEND_BYTES_PER_S: f64 = 65_536.0;

/// What the leader has sent one follower, beyond what `raft` tracks.
#[derive(Default)]
pub(crate) struct Replication {
    /// The latest round before the last append. Heartbeat responses up to it say nothing about that append.
    append_round: u64,
    sent_commit_index: u64,
    reader: EntryReader,
    /// The follower's acknowledged index while it is fit and behind, and the `run_time` by which that must grow.
    append_deadline: Option<(u64, Duration)>,
}

/// Whether the timeout of a follower's next append has expired.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum AppendState {
    InTransit,
    Overdue,
}

impl Replication {
    /// Returns the state of the append after `matched_index`, or `None` if the follower is unfit or not behind.
    pub fn get_append_state(&self, run_time: Duration, matched_index: u64) -> Option<AppendState> {
        let (index, deadline) = self.append_deadline?;
        let is_overdue = index == matched_index && run_time >= deadline;
        Some(if is_overdue { AppendState::Overdue } else { AppendState::InTransit })
    }

    /// Starts the timeout of the append after `matched_index`, unless it runs. An unfit follower has none, because
    /// its own disk may be the cause.
    pub fn update_append_deadline(
        &mut self,
        run_time: Duration,
        log: &Log,
        matched_index: u64,
        is_fit: bool,
        round_trip: Duration,
    ) {
        if !is_fit || matched_index >= log.get_last_index() {
            self.append_deadline = None;
        } else if self.append_deadline.is_none_or(|(index, _)| index != matched_index) {
            let size_bytes = (log.count_bytes(matched_index, u64::MAX).min(MAX_APPEND_BYTES))
                .max(log.count_bytes(matched_index, matched_index + 1));
            let transfer_time = Duration::from_secs_f64(size_bytes as f64 / MIN_APPEND_BYTES_PER_S);
            let timeout = APPEND_TIMEOUT + round_trip * APPEND_ROUND_TRIP_COUNT + transfer_time;
            self.append_deadline = Some((matched_index, run_time + timeout));
        }
    }

    /// Returns the entries from `first_index` that fit `max_bytes`, as far as their data is in memory.
    fn take_entries(&mut self, log: &Log, first_index: u64, max_bytes: u64) -> Vec<WireEntry> {
        (first_index..=log.get_last_index())
            .take_while(|&index| log.count_bytes(first_index - 1, index) <= max_bytes)
            .map_while(|index| self.reader.take_entry(log, index))
            .collect()
    }
}

impl Consensus {
    /// Answers an [`crate::Output::ReadWal`]. `entries` is empty if the read failed.
    pub fn handle_wal_read(&mut self, first_index: LogIndex, mut entries: Vec<LogEntry>) {
        let log = self.raft.store();
        // Two entries with the same index and term are the same entry.
        let is_expected = |(entry, index): &(&LogEntry, u64)| {
            entry.index.0 == *index
                && *index <= log.get_evicted_index()
                && log.contains(LogPosition { term: entry.term.0, index: *index })
        };
        entries.truncate(entries.iter().zip(first_index.0..).take_while(is_expected).count());
        self.needs_flush = true;
        if self.applier.reader.finish_read(first_index.0, &entries) {
            tracing::warn!(
                index = first_index.0,
                "cannot read the log to apply it; if this repeats, restart the node"
            );
        }
        let Some(leadership) = &mut self.leadership else { return };
        for replication in leadership.followers.values_mut().map(|follower| &mut follower.replication) {
            if replication.reader.finish_read(first_index.0, &entries) && first_index.0 > log.get_base().index
            {
                tracing::warn!(
                    index = first_index.0,
                    "the log is unreadable, and a checkpoint will replace it"
                );
                self.catch_up.unreadable_index = self.catch_up.unreadable_index.max(first_index.0);
            }
        }
    }

    /// Handles the follower `id`'s answer to the heartbeat of `round`, which tells whether its log held the
    /// last entry that it had been sent.
    pub(crate) fn check_follower_position(&mut self, id: RaftId, round: u64, is_missing_entries: bool) {
        let (term, commit_index) = (self.raft.term, self.get_commit_index());
        let Some(leadership) = &mut self.leadership else { return };
        let replication = &mut leadership.followers.entry(id).or_default().replication;
        let Some(progress) = self.raft.prs().get(id).filter(|_| round > replication.append_round) else {
            return;
        };
        let previous = self.raft.store().get_position(progress.next_idx - 1);
        let progress = self.raft.mut_prs().get_mut(id).expect("the id is a follower");
        match (progress.state, is_missing_entries, previous) {
            // The heartbeat may have overtaken the entries. An empty append travels behind them, and is
            // rejected only if they are lost. It also gets entries of an earlier term acknowledged, which no
            // heartbeat does before they commit. They would otherwise count as in flight for ever.
            (ProgressState::Replicate, _, Some(previous))
                if is_missing_entries || (progress.matched < previous.index && previous.term < term) =>
            {
                replication.append_round = leadership.round;
                let append = GroupMessage::Append {
                    previous,
                    previous_digest: self.get_log().get_digest(previous.index),
                    commit_index,
                    entries: Vec::new(),
                    may_defer_write: false,
                };
                self.send_to_id(id, term, append);
            }
            (ProgressState::Replicate, true, None) => progress.become_probe(),
            (ProgressState::Probe, true, _) => progress.resume(),
            // The probe's acknowledgement may be waiting for a slow disk, but the logs match.
            (ProgressState::Probe, false, _) => progress.state = ProgressState::Replicate,
            _ => {}
        }
    }

    /// Sends the follower `id` its new entries, or else the new commit index.
    pub(crate) fn replicate_to(&mut self, id: RaftId) {
        while let Some(append) = self.build_append(id) {
            self.send_to_id(id, self.raft.term, append);
        }
        let commit_index = self.get_commit_index();
        // While rounds overlap, the commit index rides on the next append or heartbeat. The last round of a
        // burst leaves nothing uncommitted, so its commit index is sent at once.
        if commit_index < self.get_log().get_last_index() {
            return;
        }
        let is_probing = self.raft.prs().get(id).expect("the id is a follower").state == ProgressState::Probe;
        let Some(leadership) = &mut self.leadership else { return };
        let replication = &mut leadership.followers.entry(id).or_default().replication;
        if std::mem::replace(&mut replication.sent_commit_index, commit_index) < commit_index && !is_probing {
            self.send_to_id(id, self.raft.term, GroupMessage::Commit { index: commit_index });
        }
    }

    /// Returns the next append for the follower `id`, if flow control allows one, and records it as sent.
    fn build_append(&mut self, id: RaftId) -> Option<GroupMessage> {
        let commit_index = self.get_commit_index();
        let leadership = self.leadership.as_mut()?;
        let replication = &mut leadership.followers.entry(id).or_default().replication;
        let (log, progress) = (self.raft.store(), self.raft.prs().get(id).expect("the id is a follower"));
        let previous = log.get_position(progress.next_idx - 1).filter(|_| !progress.is_paused())?;
        let is_probing = progress.state == ProgressState::Probe;
        let has_room = previous.index < log.get_last_index()
            && log.count_bytes(progress.matched, previous.index) < MAX_BYTES_IN_FLIGHT;
        if !is_probing && !has_room {
            return None;
        }
        let first_entry_bytes = log.count_bytes(previous.index, previous.index + 1);
        let max_bytes = if is_probing { MAX_PROBE_BYTES } else { MAX_APPEND_BYTES.max(first_entry_bytes) };
        let entries = replication.take_entries(log, previous.index + 1, max_bytes);
        if entries.is_empty() && !is_probing {
            self.outputs.extend(replication.reader.begin_read(log, self.run_time, previous.index + 1));
            return None;
        }
        let previous_digest = log.get_digest(previous.index);
        (replication.sent_commit_index, replication.append_round) = (commit_index, leadership.round);
        let progress = self.raft.mut_prs().get_mut(id).expect("the id is a follower");
        progress.update_state(previous.index + entries.len() as u64);
        // A follower that is catching up acknowledges at once, or flow control would slow it.
        let may_defer_write = previous.index >= commit_index && leadership.sync_quorum.may_defer_write(id);
        Some(GroupMessage::Append { previous, previous_digest, commit_index, entries, may_defer_write })
    }
}
