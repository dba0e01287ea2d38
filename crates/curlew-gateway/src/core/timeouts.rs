//! Acts on the connections' deadlines that have passed.

use std::time::Duration;

use curlew_types::limits::MAX_UNREAD_REPLY_BYTES;

use super::output::{ConnectionId, DisconnectReason};
use super::shard::ShardState;
use super::{closing, deadlines, heartbeats, listeners, logins};

pub(super) fn fire_timers(shard: &mut ShardState) {
    logins::close_connections_of_removed_keys(shard);
    while let Some(&(timer_at, id)) = shard.timers.first()
        && timer_at <= shard.now
    {
        shard.timers.pop_first();
        shard.connections[id].timer_at = Duration::MAX;
        check_deadlines(shard, id);
        if shard.connections.contains_key(id) {
            deadlines::update_timer(shard, id);
        }
    }
}

fn check_deadlines(shard: &mut ShardState, id: ConnectionId) {
    let connection = &shard.connections[id];
    let now = shard.now;
    let has_passed = |deadline: Option<Duration>| deadline.is_some_and(|deadline| now >= deadline);
    if has_passed(deadlines::get_stall_deadline(shard, connection)) {
        shard.statistics.count_disconnection("stalled");
        closing::finish_connection(shard, id, false);
    } else if has_passed(deadlines::get_token_deadline(shard, connection)) {
        logins::handle_token_deadline(shard, id);
    } else if has_passed(deadlines::get_silence_deadline(shard, connection)) {
        closing::disconnect(shard, id, DisconnectReason::HeartbeatTimeout);
    } else if connection.outbox.len() > MAX_UNREAD_REPLY_BYTES {
        closing::disconnect(shard, id, DisconnectReason::SlowConsumer);
    } else {
        let is_token_due = has_passed(connection.get_activation_time());
        if now >= connection.heartbeat_at {
            heartbeats::send_heartbeat(shard, id);
        }
        if is_token_due {
            logins::activate_token(shard, id);
        }
        listeners::end_revoked_stream(shard, id);
        closing::close_if_drained(shard, id);
    }
}
