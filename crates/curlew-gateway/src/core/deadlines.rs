//! Computes a connection's deadlines, and keeps its timer at the earliest.

use std::time::Duration;

use curlew_types::limits::MAX_UNREAD_REPLY_BYTES;

use super::connection::{Connection, Phase};
use super::output::ConnectionId;
use super::shard::ShardState;
use crate::wire::Format;

/// How long a stalled connection delays a drain.
const DRAIN_STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The same if it awaits a reply. A socket that is read at 10 KB/s accepts bytes only every few seconds.
pub(crate) const DRAIN_REPLY_STALL_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns when a connection that gets a heartbeat now needs the next. That is slightly after the next
/// ping of an idle client, whose answer then takes its place. Many connections share each such time.
pub(super) fn get_next_heartbeat_time(shard: &ShardState) -> Duration {
    let (interval, step) = (shard.config.heartbeat_interval, shard.config.heartbeat_interval / 100);
    let time = shard.now + interval + 2 * step;
    time - Duration::from_nanos((time.as_nanos() % step.as_nanos().max(1)) as u64)
}

/// Moves the timer of connection `id` forward to its earliest deadline. A timer whose deadline has
/// since moved back fires early and is set again, so ordinary traffic never touches the timers.
pub(super) fn update_timer(shard: &mut ShardState, id: ConnectionId) {
    let connection = &shard.connections[id];
    let is_live = connection.phase != Phase::Closing;
    let deadlines = [
        get_stall_deadline(shard, connection),
        get_silence_deadline(shard, connection),
        get_token_deadline(shard, connection),
        connection.get_activation_time(),
        connection.last_events.as_ref().map(|last_events| last_events.deadline),
        (is_live && connection.outbox.len() > MAX_UNREAD_REPLY_BYTES).then_some(shard.now),
        is_live.then_some(connection.heartbeat_at),
        connection.drain_at.filter(|&drain_at| drain_at > shard.now),
    ];
    if let Some(deadline) = deadlines.into_iter().flatten().min()
        && deadline < connection.timer_at
    {
        shard.timers.remove(&(connection.timer_at, id));
        shard.timers.insert((deadline, id));
        shard.connections[id].timer_at = deadline;
    }
}

pub(super) fn get_stall_deadline(shard: &ShardState, connection: &Connection) -> Option<Duration> {
    let max_timeout = match shard.moves.is_draining() {
        false => Duration::MAX,
        true if connection.call_count > 0 || connection.has_unsent_reply => DRAIN_REPLY_STALL_TIMEOUT,
        true => DRAIN_STALL_TIMEOUT,
    };
    let timeout = shard.config.stall_timeout.min(max_timeout);
    Some(connection.stalled_since? + timeout)
}

pub(super) fn get_silence_deadline(shard: &ShardState, connection: &Connection) -> Option<Duration> {
    match connection.phase {
        Phase::Closing => None,
        _ if connection.format == Format::EventStream => None,
        Phase::AwaitingHello => Some(connection.heard_at + shard.config.hello_timeout),
        Phase::AwaitingStream | Phase::Open => {
            Some(connection.heard_at + 2 * shard.config.heartbeat_interval)
        }
    }
}

pub(super) fn get_token_deadline(shard: &ShardState, connection: &Connection) -> Option<Duration> {
    let expires_ms = connection.identity.expires_ms.filter(|_| connection.phase != Phase::Closing)?;
    if let Some(suspension) = &connection.suspension {
        return Some(suspension.deadline);
    }
    Some(
        shard.now.saturating_add(Duration::from_millis(expires_ms.saturating_sub(shard.get_token_time_ms()))),
    )
}
