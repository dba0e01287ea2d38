//! Authenticates a WebSocket at `hello` and at each refresh. A token takes effect only once it has passed every
//! check. The connection's later messages wait until then, so that they run in order and under the new identity.
//! Those that follow `hello` also wait for `welcome`, so that no reply precedes it.

use std::time::Duration;

use curlew_protocol::link::{Authorization, STATUS_INTERVAL_MS};
use curlew_types::{Auth, CallError, SystemCode};
use tungstenite::protocol::frame::coding::CloseCode;

use super::connection::{Connection, Phase};
use super::frames::MIN_PROGRESS_BYTES;
use super::login_state::{PendingToken, Suspension};
use super::operation_queue::{Operation, OperationKind};
use super::output::{ConnectionId, DisconnectReason};
use super::shard::ShardState;
use super::{admission, closing, deadlines, frames, operations};
use crate::token::{Identity, check_expiry, create_expiry_error};

pub(super) fn poll_token(shard: &mut ShardState) -> Option<(ConnectionId, String)> {
    shard.logins.pop_token()
}

pub(super) fn handle_token_result(
    shard: &mut ShardState,
    now: Duration,
    id: ConnectionId,
    result: Result<Identity, CallError>,
) {
    shard.now = now;
    // A connection that is closing or revoked has no pending token.
    let Some(connection) = shard.connections.get_mut(id) else { return };
    if connection.pending_token.take().is_none() {
        return;
    }
    if let Err(error) = result.and_then(|identity| admission::accept_verified_identity(shard, id, identity)) {
        closing::refuse_token(shard, id, error);
    }
    frames::handle_deferred_messages(shard, id);
}

/// Closes connection `id`, whose token has expired. It is suspended instead if a large message is arriving, or if its
/// next token waits for its issue time.
pub(super) fn handle_token_deadline(shard: &mut ShardState, id: ConnectionId) {
    let connection = &mut shard.connections[id];
    let activation_time = connection.get_activation_time();
    let deadline = activation_time.unwrap_or_default().max(shard.now) + shard.config.hello_timeout;
    if let (Some(suspension), Some(_)) = (&mut connection.suspension, activation_time) {
        suspension.deadline = deadline;
        return;
    }
    let can_suspend = connection.features.progress
        && (connection.reader.get_buffered_bytes() >= MIN_PROGRESS_BYTES || activation_time.is_some())
        && connection.phase == Phase::Open
        && !connection.is_revoked
        && connection.suspension.is_none();
    match shard.stream.get_frontier().filter(|_| can_suspend) {
        Some(frontier) => {
            let since = (connection.get_recheck_start())
                .or(connection.get_refresh().map(|(_, since)| since))
                .unwrap_or(frontier.position);
            connection.suspension = Some(Box::new(Suspension {
                since,
                deadline,
                input_at: shard.now,
                idle_time: Duration::ZERO,
                token_due_ms: shard.upstream.get_cluster_time_ms(shard.now),
                backlog_end_ms: None,
            }));
            operations::interrupt_operation(shard, id);
        }
        None => closing::close_with_error(shard, id, create_expiry_error(), CloseCode::Policy),
    }
}

/// Closes the connections whose tokens were signed with a key that has since been removed.
pub(super) fn close_connections_of_removed_keys(shard: &mut ShardState) {
    let generation = shard.config.tokens.get_generation();
    if shard.logins.replace_key_generation(generation) == generation {
        return;
    }
    for id in shard.connections.keys().collect::<Vec<_>>() {
        if let Err(error) =
            shard.connections[id].check_identities(|identity| shard.config.tokens.check_key(identity))
        {
            closing::close_with_error(shard, id, error, CloseCode::Policy);
        }
    }
}

/// Passes the cluster time to the verifier, and checks the tokens that were accepted by another time.
pub(super) fn update_token_time(shard: &mut ShardState) {
    if !shard.upstream.has_cluster_time() {
        return;
    }
    let (cluster_time_ms, unix_time_ms) =
        (shard.upstream.get_cluster_time_ms(shard.now), shard.get_unix_time_ms());
    shard.config.tokens.record_cluster_time(cluster_time_ms, unix_time_ms);
    let lead_ms = cluster_time_ms.saturating_sub(unix_time_ms);
    let previous_lead_ms = shard.logins.replace_cluster_lead(lead_ms);
    if previous_lead_ms.is_none() {
        refuse_early_tokens(shard, cluster_time_ms);
    }
    // The delay of statuses varies, which must not cause a pass over all connections.
    if lead_ms > previous_lead_ms.unwrap_or(0) + STATUS_INTERVAL_MS {
        shard.calls.fail_matching_held_calls(DisconnectReason::Unreachable, |call| {
            check_expiry(call.auth.get_expiry_time_ms(), cluster_time_ms).is_err()
        });
        for id in shard.connections.keys().collect::<Vec<_>>() {
            deadlines::update_timer(shard, id);
        }
    }
}

/// Refuses the connections and calls whose tokens were issued after the first known `cluster_time_ms`. Until
/// then only this process's clock has judged them, and nothing has run under them.
fn refuse_early_tokens(shard: &mut ShardState, cluster_time_ms: u64) {
    let is_early = |auth: &Auth| !auth.is_admin() && auth.get_issue_time_ms() > cluster_time_ms;
    shard.calls.fail_matching_held_calls(DisconnectReason::Unreachable, |call| is_early(&call.auth));
    for id in shard.connections.keys().collect::<Vec<_>>() {
        if is_early(&shard.connections[id].identity.auth) {
            closing::disconnect(shard, id, DisconnectReason::Unreachable);
        }
    }
}

/// Continues with the token of connection `id`, whose issue time is now reached.
pub(super) fn activate_token(shard: &mut ShardState, id: ConnectionId) {
    if let Some(PendingToken::IssueTime(identity, _) | PendingToken::DistantIssueTime(identity, _)) =
        shard.connections[id].pending_token.as_deref()
    {
        handle_token_result(shard, shard.now, id, Ok(identity.clone()));
    }
}

/// Makes the next identity of connection `id` take effect, if the node has found no revocation of it.
pub(super) fn handle_refresh_check(
    shard: &mut ShardState,
    id: ConnectionId,
    result: Result<Authorization, CallError>,
) {
    // A connection that is closing or revoked has no next identity, and never gets another.
    let Some((identity, since)) = shard.connections.get(id).and_then(Connection::get_refresh) else {
        return;
    };
    let identity = identity.clone();
    let version = match result {
        Ok(authorization) => authorization.cursor,
        Err(error) if error.system_code() == Some(SystemCode::TokenRevoked) => {
            return closing::close_revoked_connection(shard, id, error);
        }
        Err(error) => return closing::close_after_refusal(shard, id, error),
    };
    if shard.stream.get_frontier().is_none_or(|frontier| frontier.epoch != version.epoch) {
        return closing::disconnect(shard, id, DisconnectReason::EpochChanged);
    }
    let connection = &mut shard.connections[id];
    (connection.identity, connection.pending_token) = (identity, None);
    shard.presence.set_identity(id, &connection.identity.auth);
    connection.caller_hash =
        shard.config.rate_limits.hash_caller(&connection.identity.auth, connection.address);
    shard.watches.replace_auth(shard.now, id, &connection.identity.auth);
    if connection.suspension.take().is_some() {
        let listener = &connection.listener;
        for membership in listener.iterate_rooms().filter_map(|room| listener.find_membership(room)) {
            shard.grants.resume_check(membership);
        }
    }
    deadlines::update_timer(shard, id);
    let kind = OperationKind::Recheck { since, replaced_token_end: version.position };
    operations::enqueue_operation(shard, id, Operation { kind, rooms: Vec::new() });
    frames::handle_deferred_messages(shard, id);
}
