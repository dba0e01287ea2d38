//! Ends the connections whose tokens were revoked. Nodes refuse those tokens' later requests, so a gateway
//! remembers no revocation.

use std::collections::BTreeMap;

use curlew_types::{CallError, Position, Revocation};

use super::connection::{Connection, Phase};
use super::output::ConnectionId;
use super::shard::ShardState;
use super::{admission, closing, frames, listeners};

pub(super) fn handle_hello_check(shard: &mut ShardState, id: ConnectionId, result: Result<(), CallError>) {
    if shard.connections.get(id).is_none_or(|connection| connection.phase == Phase::Closing) {
        return;
    }
    match result {
        Ok(()) => admission::welcome_or_await_stream(shard, id),
        Err(error) => closing::refuse_token(shard, id, error),
    }
    frames::handle_deferred_messages(shard, id);
}

pub(super) fn handle_revocations(shard: &mut ShardState, revocations: &[Revocation]) {
    // A subject's later entry has the later time, and replaces the earlier one.
    let times_ms: BTreeMap<&str, u64> =
        revocations.iter().map(|revocation| (&*revocation.subject, revocation.time_ms)).collect();
    let check = |connection: &Connection| {
        // A node may have checked the next identity on a version before the revocation.
        connection.check_identities(|identity| {
            identity.auth.check_revocation(|subject| times_ms.get(subject).copied())
        })
    };
    let open_connections =
        shard.connections.iter().filter(|(_, connection)| connection.phase != Phase::Closing);
    let revoked: Vec<_> =
        open_connections.filter_map(|(id, connection)| Some((id, check(connection).err()?))).collect();
    for (id, error) in revoked {
        // The buffered events come first, such as one that tells the user why.
        listeners::queue_buffered_events(shard, id);
        match find_held_end(shard, id) {
            Some(end) => closing::await_last_events(shard, id, Some(end)),
            None => closing::close_revoked_connection(shard, id, error),
        }
    }
}

/// Returns the frontier at the first revocation of connection `id`, if an access check or a pause holds events before it.
fn find_held_end(shard: &ShardState, id: ConnectionId) -> Option<Position> {
    let (connection, frontier) = (&shard.connections[id], shard.stream.get_frontier()?.position);
    let end = match &connection.last_events {
        Some(last_events) => last_events.through.unwrap_or(frontier),
        None => connection.can_await_last_events().then_some(frontier)?,
    };
    let is_held = shard.grants.get_hold(connection.listener.get_unread()).is_some_and(|hold| hold < end)
        || shard.rooms.iterate_pauses(&connection.listener).any(|pause| pause.position < end);
    (is_held && listeners::has_pending_events(shard, id, end)).then_some(end)
}
