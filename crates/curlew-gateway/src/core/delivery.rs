//! Writes to connections: their own frames from their outboxes, and events from the shared buffers.

use std::time::Duration;

use curlew_protocol::link::LinkRequest;

use super::connection::Phase;
use super::output::{ConnectionId, Output};
use super::schedule::{Entry, FlushState, Priority, WriteThread};
use super::shard::ShardState;
use super::{closing, deadlines, history, listeners, operations, watch_frames};

/// The writes to hot rooms' listeners that one [`Core::flush`] makes at least, if they are due. Input is read
/// between flushes, so this bounds how long a sweep delays a reply.
const SLICE_WRITE_COUNT: usize = 32;
/// A write of a backlog is a whole batch, and costs as much as this many paced ones.
const BACKLOG_WRITE_COST: usize = 4;
/// Once the urgent writes of a flush have queued this much, the others wait for the next flush, so that a large event
/// or result with many recipients does not stop the shard's input.
const MAX_URGENT_BYTES: usize = 16 << 20;

/// What became of a write of [`Core::flush`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteResult {
    /// The socket accepted this many bytes. After a short write, the connection gets no more until
    /// [`Core::handle_writable`].
    Accepted(usize),
    /// Another thread will send this many bytes. The connection gets no more until [`Core::handle_returned`],
    /// so only one thread at a time writes to it.
    Lent(usize),
}

trait WriteFn: FnMut(ConnectionId, &[u8], WriteThread) -> WriteResult {}

impl<F: FnMut(ConnectionId, &[u8], WriteThread) -> WriteResult> WriteFn for F {}

pub(super) fn set_busy(shard: &mut ShardState, is_busy: bool) {
    shard.flush_queue.is_shard_busy = is_busy;
}

pub(super) fn flush(
    shard: &mut ShardState,
    now: Duration,
    mut write: impl FnMut(ConnectionId, &[u8], WriteThread) -> WriteResult,
) {
    shard.now = now;
    shard.flush_queue.release_coalesced(now);
    let (overflow_count, mut urgent_count) = (shard.flush_queue.count_overflow_writes(), 0);
    let start_bytes = shard.output_pool.appended_bytes;
    while shard.output_pool.appended_bytes.wrapping_sub(start_bytes) < MAX_URGENT_BYTES
        && let Some(entry) = shard.flush_queue.pop_urgent()
    {
        let thread = if urgent_count < overflow_count { WriteThread::Overflow } else { WriteThread::Shard };
        flush_connection(shard, entry, thread, &mut write);
        urgent_count += 1;
    }
    // The slice grows with the urgent work, so that replies cannot starve the others.
    let slice_count = SLICE_WRITE_COUNT.max(urgent_count);
    flush_backlogs(shard, slice_count / BACKLOG_WRITE_COST, &mut write);
    flush_hot_listeners(shard, slice_count, &mut write);
    history::request_history_pages(shard);
}

fn flush_backlogs(shard: &mut ShardState, mut remaining_count: usize, write: &mut impl WriteFn) {
    while remaining_count > 0
        && let Some(entry) = shard.flush_queue.pop_backlog()
    {
        let Some(connection) = shard.connections.get(entry.id) else { continue };
        if shard.rooms.iterate_unread_heat(&connection.listener).any(|is_hot| is_hot) {
            shard.flush_queue.push_hot_backlog(entry);
        } else {
            flush_connection(shard, entry, WriteThread::Shard, write);
            remaining_count -= 1;
        }
    }
}

fn flush_hot_listeners(shard: &mut ShardState, slice_count: usize, write: &mut impl WriteFn) {
    let thread = shard.flush_queue.choose_hot_thread();
    // A write for another thread takes the shard less than half of the time.
    let slice_count = if thread == WriteThread::Shard { slice_count } else { 2 * slice_count };
    let mut flush_entry = |shard: &mut ShardState, entry| {
        let written_bytes = flush_connection(shard, entry, thread, write);
        shard.flush_queue.hot_window.record_write(written_bytes);
    };
    // Listeners that catch up get one write beside the others, so that neither kind can starve the other.
    let is_sweep_due = shard.flush_queue.get_paced_time(shard.now) == Some(shard.now);
    let backlog_count = match () {
        () if is_sweep_due => 1,
        () if shard.flush_queue.has_idle_hot_threads() => slice_count / BACKLOG_WRITE_COST,
        () => 0,
    };
    for _ in 0..backlog_count {
        let Some(entry) = shard.flush_queue.pop_hot_backlog() else { break };
        flush_entry(shard, entry);
    }
    for _ in 0..slice_count {
        let Some(entry) = shard.flush_queue.pop_paced(shard.now) else { break };
        flush_entry(shard, entry);
    }
}

/// Returns a probe for the hot rooms' window, if one is due. An embedded gateway's stream crosses no network.
pub(super) fn take_probe(shard: &mut ShardState) -> Option<Output> {
    let window = &mut shard.flush_queue.hot_window;
    window.set_link(shard.stream.get_link().filter(|_| !shard.upstream.is_embedded()));
    let (link, credits) = window.take_probe(shard.now)?;
    Some(Output::Send { link, requests: vec![LinkRequest::SpentCredits(credits)] })
}

pub(super) fn set_unsent_bytes(shard: &mut ShardState, id: ConnectionId, size_bytes: usize) {
    if let Some(connection) = shard.connections.get_mut(id) {
        connection.outbox.set_unsent_bytes(&mut shard.output_pool, size_bytes);
    }
}

pub(super) fn handle_writable(shard: &mut ShardState, now: Duration, id: ConnectionId) {
    shard.now = now;
    set_unsent_bytes(shard, id, 0);
    if let Some(connection) = shard.connections.get_mut(id)
        && connection.flush_state == FlushState::Blocked
    {
        connection.flush_state = FlushState::Idle;
        shard.flush_queue.push(now, id, &mut connection.flush_state, Priority::Backlog);
    }
}

pub(super) fn handle_returned(shard: &mut ShardState, now: Duration, id: ConnectionId) {
    shard.now = now;
    if let Some(connection) = shard.connections.get_mut(id)
        && let Some(priority) = shard.flush_queue.end_loan(&mut connection.flush_state)
    {
        shard.flush_queue.push(now, id, &mut connection.flush_state, priority);
    }
}

/// Returns the bytes that were written.
fn flush_connection(
    shard: &mut ShardState,
    entry: Entry,
    thread: WriteThread,
    write: &mut impl WriteFn,
) -> usize {
    let id = entry.id;
    let Some(connection) =
        shard.connections.get(id).filter(|connection| entry.is_current(connection.flush_state))
    else {
        return 0;
    };
    // While hot rooms' listeners wait, a reply takes no such events along, and leaves their turn as it is.
    let kept_state = match connection.flush_state {
        FlushState::Promoted(priority, ticket)
            if shard.flush_queue.is_hot_output_full()
                && connection.listener.has_unread()
                && shard.rooms.iterate_unread_heat(&connection.listener).all(|is_hot| is_hot) =>
        {
            Some(FlushState::Queued(priority, ticket))
        }
        _ => None,
    };
    let (limit, thread) =
        if kept_state.is_some() { (None, WriteThread::Shard) } else { (shard.get_stream_limit(id), thread) };
    watch_frames::queue_watch_frames(shard, id);
    let (mut written_bytes, mut is_lent) = (0, false);
    let is_written = listeners::write_through(shard, id, limit, &mut |id, bytes| {
        (written_bytes, is_lent) = match write(id, bytes, thread) {
            WriteResult::Accepted(byte_count) => (byte_count, false),
            WriteResult::Lent(byte_count) => (byte_count, true),
        };
        written_bytes
    });
    let connection = &mut shard.connections[id];
    let is_closing = connection.phase == Phase::Closing;
    let is_drained = is_written && connection.outbox.is_empty();
    connection.has_unsent_reply &= !connection.outbox.is_empty();
    if is_lent {
        assert!(thread != WriteThread::Shard, "a write for the shard's thread was lent to another");
        let priority = (is_closing || !is_drained).then_some(Priority::Backlog);
        shard.flush_queue.lend_connection(&mut connection.flush_state, thread, priority);
    } else if is_drained {
        connection.flush_state = kept_state.unwrap_or(FlushState::Idle);
        if is_closing {
            closing::finish_connection(shard, id, true);
        }
    } else if is_written {
        connection.flush_state = FlushState::Idle;
        shard.flush_queue.push(shard.now, id, &mut connection.flush_state, Priority::Backlog);
    } else {
        connection.flush_state = FlushState::Blocked;
        shard.statistics.stalled_count += usize::from(connection.stalled_since.is_none());
        connection.stalled_since.get_or_insert(shard.now);
        deadlines::update_timer(shard, id);
    }
    if !is_closing && kept_state.is_none() {
        if is_drained {
            operations::advance_operations(shard, id);
            listeners::continue_stream(shard, id, Priority::Backlog);
        } else if written_bytes > 0 {
            listeners::queue_events_behind_frames(shard, id);
            operations::advance_operations(shard, id);
        }
    }
    if watch_frames::needs_watch_frames(shard, id) {
        shard.flush_queue.push(shard.now, id, &mut shard.connections[id].flush_state, Priority::Backlog);
    }
    written_bytes
}
