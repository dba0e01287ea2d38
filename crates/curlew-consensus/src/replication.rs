//! What a leader sends one follower: entries from memory or from the WAL, and the commit index.

use std::time::Duration;

use curlew_storage::LogEntry;

use crate::context::Context;
use crate::entry_reader::EntryReader;
use crate::group::RaftGroup;
use crate::log::Log;
use crate::membership::{LogPosition, RaftId};
use crate::message::{GroupMessage, WireEntry};

/// The unacknowledged bytes after which nothing more is sent to a follower.
const MAX_BYTES_IN_FLIGHT: u64 = 4 << 20;
/// The size of an append, unless its first entry alone is larger.
const MAX_APPEND_BYTES: u64 = 512 << 10;
/// The size of a probe, which has no entry if the first is larger. Probes are repeated, and often rejected.
const MAX_PROBE_BYTES: u64 = 64 << 10;
/// The time in which an eligible follower acknowledges an append, besides its round trips and its transfer.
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
    /// The follower's acknowledged index while it is eligible and behind, and the `run_time` by which that must grow.
    append_deadline: Option<(u64, Duration)>,
}

/// Whether the timeout of a follower's next append has expired.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum AppendState {
    InTransit,
    Overdue,
}

impl Replication {
    /// Returns the state of the append after `matched_index`, or `None` if the follower is ineligible or not behind.
    pub fn get_append_state(&self, run_time: Duration, matched_index: u64) -> Option<AppendState> {
        let (index, deadline) = self.append_deadline?;
        let is_overdue = index == matched_index && run_time >= deadline;
        Some(if is_overdue { AppendState::Overdue } else { AppendState::InTransit })
    }

    /// Starts the timeout of the append after `matched_index`, unless it runs. An ineligible follower has none, because
    /// its own disk may be the cause.
    pub fn update_deadline(
        &mut self,
        run_time: Duration,
        log: &Log,
        matched_index: u64,
        is_eligible: bool,
        round_trip: Duration,
    ) {
        if !is_eligible || matched_index >= log.get_last_index() {
            self.append_deadline = None;
        } else if self.append_deadline.is_none_or(|(index, _)| index != matched_index) {
            let size_bytes = (log.count_bytes(matched_index, u64::MAX).min(MAX_APPEND_BYTES))
                .max(log.count_bytes(matched_index, matched_index + 1));
            let transfer_time = Duration::from_secs_f64(size_bytes as f64 / MIN_APPEND_BYTES_PER_S);
            let timeout = APPEND_TIMEOUT + round_trip * APPEND_ROUND_TRIP_COUNT + transfer_time;
            self.append_deadline = Some((matched_index, run_time + timeout));
        }
    }

    /// See [`EntryReader::finish_read`].
    pub fn finish_read(&mut self, first_index: u64, entries: &[LogEntry]) -> bool {
        self.reader.finish_read(first_index, entries)
    }

    /// Handles the follower's answer to the heartbeat of `round`, which tells whether its log held the last entry
    /// that it had been sent.
    pub fn check_position(&mut self, channel: &mut Channel, round: u64, is_missing_entries: bool) {
        let Some(progress) = channel.group.get_progress(channel.id) else { return };
        let is_unacknowledged =
            |sent: LogPosition| progress.matched_index < sent.index && sent.term < channel.group.get_term();
        match channel.group.get_log().get_position(progress.sent_index) {
            _ if round <= self.append_round => {}
            // The heartbeat may have overtaken the entries. An empty append travels behind them, and is
            // rejected only if they are lost. It also gets entries of an earlier term acknowledged, which no
            // heartbeat does before they commit. They would otherwise count as in flight for ever.
            Some(sent) if !progress.is_probing && (is_missing_entries || is_unacknowledged(sent)) => {
                self.send_append(channel, sent, Vec::new(), false);
            }
            // A probe's acknowledgement may be waiting for a slow disk, although the logs match.
            _ => channel.group.record_position(channel.id, !is_missing_entries),
        }
    }

    /// Sends the follower its new entries, or else the new commit index.
    pub fn replicate_log(&mut self, channel: &mut Channel, may_defer_write: bool) {
        let commit_index = channel.group.get_commit_index();
        while let Some((previous, entries)) = self.take_append(channel) {
            self.sent_commit_index = commit_index;
            channel.group.record_append(channel.id, previous.index + entries.len() as u64);
            // A follower that is catching up acknowledges at once, or flow control would slow it.
            self.send_append(channel, previous, entries, may_defer_write && previous.index >= commit_index);
        }
        // While rounds overlap, the commit index rides on the next append or heartbeat. The last round of a
        // burst leaves nothing uncommitted, so its commit index is sent at once.
        let Channel { context, group, id, .. } = channel;
        if commit_index == group.get_log().get_last_index()
            && std::mem::replace(&mut self.sent_commit_index, commit_index) < commit_index
            && group.get_progress(*id).is_some_and(|progress| !progress.is_probing)
        {
            context.send_to_id(*id, group.get_term(), GroupMessage::Commit { index: commit_index });
        }
    }

    /// Returns the next entries and their predecessor, if flow control allows an append.
    fn take_append(&mut self, channel: &mut Channel) -> Option<(LogPosition, Vec<WireEntry>)> {
        let Channel { context, group, id, .. } = channel;
        let (log, progress) = (group.get_log(), group.get_progress(*id)?);
        let previous = log.get_position(progress.sent_index).filter(|_| !progress.is_paused)?;
        let has_capacity = previous.index < log.get_last_index()
            && log.count_bytes(progress.matched_index, previous.index) < MAX_BYTES_IN_FLIGHT;
        let max_bytes = match progress.is_probing {
            true => MAX_PROBE_BYTES,
            false if has_capacity => {
                MAX_APPEND_BYTES.max(log.count_bytes(previous.index, previous.index + 1))
            }
            false => return None,
        };
        let entries: Vec<_> = (previous.index + 1..=log.get_last_index())
            .take_while(|&index| log.count_bytes(previous.index, index) <= max_bytes)
            .map_while(|index| self.reader.take_entry(log, index))
            .collect();
        if entries.is_empty() && !progress.is_probing {
            context.outputs.extend(self.reader.begin_read(log, context.run_time, previous.index + 1));
            return None;
        }
        Some((previous, entries))
    }

    fn send_append(
        &mut self,
        channel: &mut Channel,
        previous: LogPosition,
        entries: Vec<WireEntry>,
        may_defer_write: bool,
    ) {
        let Channel { context, group, id, round } = channel;
        self.append_round = *round;
        let previous_digest = group.get_log().get_digest(previous.index);
        let commit_index = group.get_commit_index();
        let append =
            GroupMessage::Append { previous, previous_digest, commit_index, entries, may_defer_write };
        context.send_to_id(*id, group.get_term(), append);
    }
}

/// What a leader needs to send to the follower `id`, during the heartbeat round `round`.
pub(crate) struct Channel<'a> {
    pub context: &'a mut Context,
    pub group: &'a mut RaftGroup,
    pub id: RaftId,
    pub round: u64,
}
